//! Standing requests for proposals, which any voter can supply.
//!
//! Rationale: a voter that the leader skips would fetch each proposal three one-way delays late. A relay's copy is
//! one late. A stalled block shows that the leader may be skipping others, so it starts the request too, and a
//! leader that rotates its victims finds them prepared.
//! Invariant: a relayed proposal is verified before it is sent, and is charged to the requester's relay budget.

use std::{sync::Arc, time::Duration};

use stockade_types::{Channel, Instant, MemberSet, Proposal, ReplicaId};

use super::Replica;
use crate::wire::Frame;

/// A relay may be hostile or be skipped itself.
const RELAY_COUNT: usize = 3;
const CATCH_UP_BLOCKS: usize = 4;
/// The request lasts this long after the last sign of a late proposal, and ends with the view.
const REQUEST_DURATION: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct ProposalRelays {
    members: MemberSet,
    /// The epoch and view of the request.
    view: (u64, u64),
    until: Instant,
    chosen_at: Instant,
    /// The relays that have sent a proposal at `newest_height`, as it was then, since they were chosen.
    prompt_members: MemberSet,
    newest_height: u64,
}

impl Replica {
    pub(super) fn is_proposal_relay(&self, peer: ReplicaId) -> bool {
        let relays = &self.proposal_relays;
        relays.members.contains(peer)
            && self.now.instant < relays.until
            && relays.view == (self.membership.epoch.number, self.voter.get_view())
    }

    /// Starts or extends the request. If `has_failed`, a proposal had to be fetched, so late relays are replaced.
    pub(super) fn request_proposal_relays(&mut self, candidates: MemberSet, has_failed: bool) {
        let (now, leader) = (self.now.instant, self.get_leader());
        let current: MemberSet =
            self.proposal_relays.members.iter().filter(|&peer| self.is_proposal_relay(peer)).collect();
        let is_settled = now - self.proposal_relays.chosen_at > 2 * self.timing.round_trip;
        if leader != self.id && (current.is_empty() || (has_failed && is_settled)) {
            let kept = current & std::mem::take(&mut self.proposal_relays.prompt_members);
            (current - kept).iter().for_each(|relay| self.fetcher.record_stall(now, relay));
            let candidates = (candidates & self.get_timely_voters()).without(leader) - current;
            self.proposal_relays.members =
                kept | self.fetcher.choose_holders(now, candidates, RELAY_COUNT - kept.len());
            self.proposal_relays.newest_height = 0;
            self.proposal_relays.view = (self.membership.epoch.number, self.voter.get_view());
            self.proposal_relays.chosen_at = now;
            self.outbox.mark_urgent();
        }
        self.proposal_relays.until = now + REQUEST_DURATION;
    }

    pub(super) fn record_relayed_proposal(&mut self, relay: ReplicaId, height: u64) {
        let relays = &mut self.proposal_relays;
        if height >= relays.newest_height {
            relays.newest_height = height;
            relays.prompt_members.insert(relay);
        }
    }

    pub(super) fn watch_pipeline_age(&mut self) {
        let Some(block) =
            self.pipeline.blocks.front().filter(|block| block.proposal.view == self.voter.get_view())
        else {
            return;
        };
        let (age, round_trip, noise) =
            (self.now.instant - block.added_at, self.timing.round_trip, self.timing.noise);
        // A prepare vote arrives one hop after the proposal, so its absence shows a skipped voter despite the noise.
        let lacks_needed_prepare = || {
            let (timely, quorum) =
                (self.get_timely_voters().with(self.id), self.membership.thresholds.quorum);
            let preparers = self.votes.get_preparers(block.proposal.header.height, block.proposal.digest);
            timely.len() >= quorum && (timely & preparers).len() < quorum
        };
        if age > round_trip * 3 / 2 + Duration::from_millis(30) + 4 * noise
            || (age > round_trip + Duration::from_millis(15) + noise && lacks_needed_prepare())
        {
            self.request_proposal_relays(self.get_other_members(), false);
        }
    }

    /// Passes a new proposal of the current view to the members that asked for it.
    pub(super) fn relay_proposal(&mut self, proposal: &Arc<Proposal>) {
        let requesters =
            self.select_members(|peer| peer.link.as_ref().is_some_and(|link| link.requests_proposals));
        requesters.iter().for_each(|peer| self.send_relayed_proposal(peer, proposal.clone()));
    }

    /// Covers the proposals that were made while the request of `peer` was on its way.
    pub(super) fn start_proposal_relay(&mut self, peer: ReplicaId) {
        let recent = self.pipeline.blocks.iter().rev().take(CATCH_UP_BLOCKS).rev();
        for proposal in recent.map(|block| block.proposal.clone()).collect::<Vec<_>>() {
            self.send_relayed_proposal(peer, proposal);
        }
    }

    fn send_relayed_proposal(&mut self, peer_id: ReplicaId, proposal: Arc<Proposal>) {
        let is_needed = self.get_peer(peer_id).position.height < proposal.header.height;
        if is_needed && self.get_leader() != self.id && !self.durability.is_unsynced_proposal(&proposal) {
            let frame = Frame::Proposal(proposal).encode();
            if self.peers[peer_id.to_index()].relay_budget.try_consume(self.now.instant, frame.len() as u64) {
                self.send_frame(peer_id, Channel::Protected, frame);
            }
        }
    }
}
