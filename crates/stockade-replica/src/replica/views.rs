//! The view change: from suspicions to leave votes, and from reports to the start of the next view.
//!
//! Invariant: a replica enters a view only after a quorum voted to leave the views below it. Leave votes are
//! irrevocable, synced and part of every status, and `f + 1` of them make a replica add its own. So once one honest
//! replica enters a view, all do, even if the attackers then go silent.
//! Memory: one report and one offer of [`MAX_ANCESTORS`] proposals per member.

use std::{collections::BTreeMap, sync::Arc};

use stockade_consensus::{BlockId, NewView, PathError, Report, ReportCollector, select_largest};
use stockade_types::{
    Channel, Instant, MAX_PROTECTED_FRAME_BYTES, PrepareCertificate, Proposal, Reason, ReplicaId,
};

use super::{Replica, durability::Effect, ingress::Verdict, suspicion::Cause};
use crate::{
    Role,
    pipeline::CommitVote,
    wire::{Control, Frame, SuspicionKind},
};

/// A member that lacks more blocks than this fetches the older ones.
const MAX_ANCESTORS: usize = 6;

#[derive(Debug, Default)]
pub(super) struct ViewState {
    /// The synced value of the voter's next view.
    pub published_next_view: u64,
    /// Whether a suspicion or a leave vote changed since the rules last ran.
    pub has_news: bool,
    /// The height from which the current view continues.
    pub base_height: u64,
    /// Until when the replica waits for a quorum on the highest view that an honest member voted for.
    entry_deadline: Option<Instant>,
    collector: ReportCollector,
    /// The replica's synced report for the current view.
    report: Option<Report>,
    /// The start of the current view, if this replica leads it.
    new_view: Option<Arc<NewView>>,
    /// Unverified proposals, by sender, that the anchor of a starting view may need.
    offered_ancestors: BTreeMap<ReplicaId, Vec<Arc<Proposal>>>,
}

impl Replica {
    pub(super) fn advance_view(&mut self) {
        if self.suspicion.review_at.is_some_and(|review_at| self.is_due(review_at)) {
            self.watch_leader();
        }
        if std::mem::take(&mut self.views.has_news) {
            self.count_leave_votes();
        }
        let is_unstarted = self.voter.get_anchor(self.get_final_block()).is_none();
        if is_unstarted && self.get_leader() == self.id && self.role == Role::Voter {
            self.start_own_view();
        }
    }

    fn count_leave_votes(&mut self) {
        let (epoch, thresholds) = (self.membership.epoch.number, self.membership.thresholds);
        let others = self.get_other_members().iter().map(|member| self.get_peer(member).position);
        let positions: Vec<_> = others
            .chain([self.get_position()])
            .filter(|position| position.epoch == epoch && position.is_voter)
            .collect();
        let next_views = || positions.iter().map(|position| position.next_view);
        // Early suspicions travel while the timeout runs out, which takes one round off the view change.
        let is_timed_out = self.suspicion.cause == Some(Cause::Silent);
        let suspicions = positions.iter().map(|position| match position.suspicion_kind {
            SuspicionKind::Early if !is_timed_out => position.next_view,
            _ => position.suspected_until.max(position.next_view),
        });
        // A proof convinces every member, so it needs no round of suspicions.
        let is_proved = self.complaints.convicted.contains(self.get_leader())
            && self.voter.get_next_view() == self.voter.get_view();
        // Among a quorum's choices, the `f + 1`-th highest lies between honest ones, so colluders cannot name a leader.
        let suspicions: Vec<_> = suspicions.filter(|&view| view > self.voter.get_view()).collect();
        let is_suspected = suspicions.len() >= thresholds.quorum;
        let joined_view = select_largest(next_views(), thresholds.one_honest);
        let next_view = (select_largest(suspicions, thresholds.one_honest).filter(|_| is_suspected))
            .max(joined_view)
            .max(is_proved.then_some(self.suspicion.suspected_until));
        if let Some(next_view) =
            next_view.filter(|&view| self.role == Role::Voter && view > self.voter.get_next_view())
        {
            self.voter.vote_to_leave(next_view);
            self.run_after_sync(Effect::Leave(next_view));
        }
        let allowed_view = select_largest(next_views(), thresholds.quorum).unwrap_or(0);
        if allowed_view > self.voter.get_view() && joined_view > Some(allowed_view) {
            // Colluders can complete a quorum for a lower view than the one for which more votes are on their way.
            let timeout = self.timing.round_trip + 4 * self.timing.noise;
            let deadline = *self.views.entry_deadline.get_or_insert(self.now.instant + timeout);
            if !self.is_due(deadline) {
                self.views.has_news = true;
                return;
            }
        }
        self.enter_view(allowed_view);
    }

    pub(super) fn publish_leave(&mut self, next_view: u64) {
        self.views.published_next_view = self.views.published_next_view.max(next_view);
        self.views.has_news = true;
        self.outbox.mark_urgent();
    }

    pub(super) fn enter_view(&mut self, view: u64) {
        let (previous_leader, previous_view) = (self.get_leader(), self.voter.get_view());
        if self.voter.enter_view(view) {
            tracing::debug!(view, cause = ?self.suspicion.cause, "entered a view");
            self.record_view_end(previous_leader, previous_view);
            self.reset_view_state();
            self.announce_view();
        }
    }

    /// Drops everything that belongs to the previous view.
    pub(super) fn reset_view_state(&mut self) {
        self.previous_view_votes = self.votes.enter_view(self.voter.get_view());
        self.outbox.clear_votes();
        self.outbox.mark_urgent();
        self.pipeline.blocks.iter_mut().for_each(|block| block.commit_vote = CommitVote::Unsigned);
        self.views.base_height =
            self.voter.get_anchor(self.get_final_block()).map_or(0, |anchor| anchor.height);
        self.views.entry_deadline = None;
        (self.views.report, self.views.new_view, self.views.has_news) = (None, None, true);
        self.peers.iter_mut().filter_map(|peer| peer.link.as_mut()).for_each(|link| link.repeated_at = None);
        self.suspicion.start_view(self.now.instant);
        self.leader_delay = Default::default();
    }

    /// Publishes what the signing state says about the current view: after entering it, and after a restart.
    pub(super) fn announce_view(&mut self) {
        if self.role != Role::Voter {
            return;
        }
        self.run_after_sync(Effect::Leave(self.voter.get_next_view()));
        if let Some(report) = self.voter.sign_report() {
            self.run_after_sync(Effect::Report(report));
        }
        if let Some(vote) = self.voter.repeat_last_prepare() {
            self.run_after_sync(Effect::Vote(vote));
        }
    }

    pub(super) fn publish_report(&mut self, report: Report) {
        self.views.collector.insert_report(self.id, report.clone());
        self.views.report = Some(report);
        self.repeat_view_start();
    }

    /// Sends the report to the leader, or the view's start to the voters, until they show that they have started.
    pub(super) fn repeat_view_start(&mut self) {
        let (position, leader) = (self.get_position(), self.get_leader());
        if let Some(report) = self.views.report.clone().filter(|_| !position.has_anchor)
            && self.take_repeat_turn(leader)
        {
            self.send_ancestors(leader, report.prepared.as_deref());
            self.send_view_frame(leader, Control::Report(report));
        }
        if let Some(new_view) = self.views.new_view.clone() {
            let unstarted = self.select_members(|peer| {
                peer.position.epoch == position.epoch
                    && (peer.position.view, peer.position.has_anchor) < (position.view, true)
            });
            for peer in unstarted.iter() {
                if self.take_repeat_turn(peer) {
                    self.send_ancestors(peer, new_view.prepared.as_deref());
                    self.send_view_frame(peer, Control::NewView(new_view.clone()));
                }
            }
        }
    }

    /// With `f` members silent the view needs every such frame, so a lossy link also gets a copy with parity.
    fn send_view_frame(&mut self, peer_id: ReplicaId, body: Control) {
        let (now, peer) = (self.now.instant, &mut self.peers[peer_id.to_index()]);
        if peer.needs_redundancy(now)
            && let Some(credit) = peer.link.as_mut().and_then(|link| link.credit.spend_credit(now))
        {
            let frame = Frame::Control { credit, body: body.clone() }.encode();
            let channel =
                if frame.len() <= MAX_PROTECTED_FRAME_BYTES { Channel::Protected } else { Channel::Control };
            self.send_frame(peer_id, channel, frame);
        }
        self.send_control(peer_id, body);
    }

    /// Saves a member that the old leader skipped or showed a fork the round trip of a fetch.
    fn send_ancestors(&mut self, peer_id: ReplicaId, prepared: Option<&PrepareCertificate>) {
        let Some(block) = prepared.map(|certificate| BlockId::from(certificate.block)) else { return };
        let peer = self.get_peer(peer_id);
        let last_prepare = peer.statements.prepare.map(|(statement, _)| BlockId::from(statement.block));
        if last_prepare
            .is_some_and(|last| last.height >= block.height && self.pipeline.find_index(last).is_some())
        {
            return;
        }
        let chain = std::iter::successors(self.blocks.get_proposal(block), |child| {
            let height = child.header.height.checked_sub(1)?;
            self.blocks.get_proposal(BlockId { height, digest: child.header.parent })
        });
        let unfinalized = chain.take_while(|proposal| proposal.header.height > peer.position.height);
        let proposals: Vec<_> = unfinalized.take(MAX_ANCESTORS).cloned().collect();
        if !proposals.is_empty() {
            self.send_view_frame(peer_id, Control::Ancestors(proposals));
        }
    }

    pub(super) fn handle_ancestors(&mut self, peer: ReplicaId, proposals: Vec<Arc<Proposal>>) {
        let max_cut_length = 2 * self.membership.thresholds.member_count;
        if !self.get_peer(peer).is_hostile
            && proposals.len() <= MAX_ANCESTORS
            && proposals.iter().all(|proposal| proposal.header.cut.len() <= max_cut_length)
        {
            self.views.offered_ancestors.insert(peer, proposals);
        }
        if let Some(anchor) = self.fetching.missing_block.and(self.voter.get_anchor(self.get_final_block())) {
            self.adopt_ancestors(anchor);
        }
    }

    /// Stores the offered proposals that lie on the path to `anchor`. Any others cost no signature check.
    fn adopt_ancestors(&mut self, anchor: BlockId) {
        for (peer, proposals) in std::mem::take(&mut self.views.offered_ancestors) {
            for proposal in proposals {
                let missing = PathError::Missing(proposal.to_block_ref().into());
                if self.blocks.resolve_path(self.get_final_block(), anchor).err() == Some(missing)
                    && let Err(reason) = self.accept_proposal(proposal)
                {
                    self.blame_member(peer, reason);
                }
            }
        }
    }

    pub(super) fn handle_report(&mut self, peer: ReplicaId, report: Report) {
        let signature_count = report.prepared.as_ref().map_or(0, |certificate| certificate.signatures.len());
        if self.is_current_member(peer, report.epoch)
            && report.view >= self.voter.get_view()
            && signature_count <= self.membership.thresholds.member_count
            && self.charge_consensus_checks(peer, 1 + signature_count / 2)
        {
            self.views.collector.insert_report(peer, report);
        }
    }

    fn start_own_view(&mut self) {
        let mut forgers = Vec::new();
        let new_view =
            self.views.collector.form_new_view(self.voter.get_view(), &self.membership, &mut forgers);
        forgers.into_iter().for_each(|forger| self.blame_member(forger, Reason::InvalidSignature));
        if let Some(new_view) = new_view {
            self.adopt_new_view(&new_view);
            self.views.new_view = Some(Arc::new(new_view));
            self.repeat_view_start();
        }
    }

    pub(super) fn handle_new_view(&mut self, peer: ReplicaId, new_view: &NewView) -> Verdict {
        let position = self.get_position();
        // Another member could attach a higher certificate to the same reports, and so split the voters.
        if peer == self.membership.get_leader(new_view.view)
            && self.is_current_member(peer, new_view.epoch)
            && (position.view, position.has_anchor) < (new_view.view, true)
            && self.charge_consensus_checks(peer, self.membership.thresholds.member_count)
        {
            new_view.verify(&self.membership).map_err(|_| Reason::InvalidSignature)?;
            self.enter_view(new_view.view);
            self.adopt_new_view(new_view);
        }
        Ok(())
    }

    fn adopt_new_view(&mut self, new_view: &NewView) {
        self.voter.observe_new_view(new_view);
        self.views.base_height = new_view.prepared.as_ref().map_or(0, |certificate| certificate.block.height);
        if let Some(certificate) = &new_view.prepared {
            self.adopt_ancestors(certificate.block.into());
        }
    }
}
