//! The leader's part: proposes a cut of the lanes at most once per block interval.
//!
//! Rationale: a main lane's tip is proposed as soon as the leader holds it, which saves a one-way delay. Bulk lanes,
//! and lanes that have delayed voters, are proposed only once a quorum advertises them.

use std::{sync::Arc, time::Duration};

use stockade_consensus::{BlockId, CutScheduler, LaneCandidates};
use stockade_types::{Batch, BlockHeader, Channel, FORMAT_VERSION, Instant, LaneId, LaneTip, Proposal};

use super::{Replica, durability::Effect};
use crate::{Role, wire::Frame};

/// The leader stops while this many blocks are not final.
pub(super) const MAX_PIPELINE_DEPTH: usize = 32;
/// An idle leader proposes an empty block this often, so that block time advances and messages expire.
pub(super) const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// Covers a late wake-up for sealing.
const SEAL_MARGIN: Duration = Duration::from_millis(4);

#[derive(Debug, Default)]
pub(super) struct Proposer {
    scheduler: CutScheduler,
    /// The start of the block interval in which the last block was proposed.
    interval_start: Instant,
    /// Batches that are not proposed before the given time; at most one entry per unordered batch.
    delayed_batches: Vec<(Instant, LaneId, u64)>,
}

impl Replica {
    /// Returns the tips on the replica's chain of `lane` that can follow the pipeline's last block.
    pub(super) fn get_unproposed_tips(&self, lane_id: LaneId) -> impl Iterator<Item = LaneTip> {
        let (previous, lane) = (self.pipeline.end.lane_tips[lane_id.to_index()], self.get_lane(lane_id));
        let window_end = previous.offset + self.membership.epoch.parameters.get_window_bytes(lane_id);
        let is_linked = lane
            .get_chain_batch(previous.sequence + 1)
            .is_some_and(|batch| batch.to_parent_tip() == previous);
        let batches = lane
            .get_chain_after(previous.sequence)
            .take_while(move |batch| is_linked && batch.header.offset <= window_end);
        batches.filter(|batch| batch.is_message_boundary()).map(|batch| batch.to_tip())
    }

    /// A voter that lost a batch votes on the other members' adverts, which take two one-way delays to reach it. On
    /// lossy links the leader therefore delays the batches of its own lane, and of nearby owners, by the difference.
    /// A dispersed batch takes two one-way delays too.
    fn get_nearby_delay(&self, lane: LaneId) -> Duration {
        let owner = lane.get_owner();
        let is_delayed =
            self.get_leader() == self.id && (self.is_dispersed_lane(lane) || self.are_links_lossy());
        let owner_round_trip =
            if owner == self.id { Duration::ZERO } else { self.get_peer(owner).round_trip };
        if is_delayed {
            self.timing.own_round_trip.saturating_sub(owner_round_trip) / 2
        } else {
            Duration::ZERO
        }
    }

    pub(super) fn delay_nearby_batch(&mut self, batch: &Batch) {
        let (now, delay) = (self.now.instant, self.get_nearby_delay(batch.header.lane));
        self.proposer.delayed_batches.retain(|delayed| now < delayed.0);
        if !delay.is_zero() {
            self.proposer.delayed_batches.push((now + delay, batch.header.lane, batch.header.sequence));
        }
    }

    /// Returns when the leader seals its own next batch, so that the batch's delay ends just before a block.
    pub(super) fn choose_leader_seal_time(&self) -> Instant {
        let (interval, delay) = (self.get_paced_interval(), self.get_nearby_delay(LaneId::main_of(self.id)));
        let next_block_at = self.proposer.interval_start + interval;
        if delay.is_zero() {
            return next_block_at;
        }
        let lead_us = (delay + SEAL_MARGIN).as_micros() % interval.as_micros();
        let seal_at = Instant(next_block_at.0.saturating_sub(lead_us as u64));
        if seal_at > self.now.instant { seal_at } else { seal_at + interval }
    }

    fn collect_candidates(&self) -> Vec<LaneCandidates> {
        let lanes = self.get_other_members().with(self.id).iter().flat_map(LaneId::both_of);
        let candidates = lanes.filter_map(|lane| {
            let delayed = self
                .proposer
                .delayed_batches
                .iter()
                .filter(|delayed| delayed.1 == lane && self.now.instant < delayed.0);
            let highest_sequence = delayed
                .fold(self.lane_watch.get_proposable_sequence(self.now.instant, lane), |highest, delayed| {
                    highest.min(delayed.2 - 1)
                });
            let tips: Vec<_> =
                self.get_unproposed_tips(lane).take_while(|tip| tip.sequence <= highest_sequence).collect();
            (!tips.is_empty())
                .then(|| LaneCandidates { previous: self.pipeline.end.lane_tips[lane.to_index()], tips })
        });
        candidates.collect()
    }

    pub(super) fn propose_block(&mut self) {
        let end = BlockId { height: self.pipeline.end.height, digest: self.pipeline.end.digest };
        if self.role != Role::Voter
            || self.get_leader() != self.id
            || self.voter.get_anchor(self.get_final_block()) != Some(end)
        {
            return;
        }
        let is_first_in_view = self.voter.get_last_prepare_in_view().is_none();
        if self.pipeline.end.is_closed {
            if let Some(closing) = self.pipeline.blocks.back().filter(|_| is_first_in_view) {
                self.sign_proposal(closing.proposal.header.clone());
            }
            return;
        }
        let (now, interval_start) = (self.now.instant, self.proposer.interval_start);
        let interval = self.get_paced_interval();
        if !is_first_in_view
            && (self.pipeline.blocks.len() >= MAX_PIPELINE_DEPTH || !self.is_due(interval_start + interval))
        {
            return;
        }
        let next_epoch = self.governance.get_pending_epoch().map(|epoch| epoch.compute_digest());
        let candidates = self.collect_candidates();
        let parameters = &self.membership.epoch.parameters;
        // A late wake-up shifts neither the cadence nor the timestamp that shows it, unless the leader was idle.
        let is_punctual = now < interval_start + interval + interval / 4;
        let next_start = if is_punctual { now.min(interval_start + interval) } else { now };
        let time_ms = self.group_clock.get_proposal_time_ms(self.now);
        let timestamp_ms = (time_ms.saturating_sub((now - next_start).as_millis() as u64))
            .max(self.pipeline.end.get_earliest_timestamp(parameters));
        let backlog_bytes = self.pipeline.end.get_backlog_at(timestamp_ms, parameters);
        let (mut cut, backlog_bytes) =
            self.proposer.scheduler.choose_cut(&candidates, backlog_bytes, &self.membership);
        let backlog_bytes = backlog_bytes - self.remove_unsigned_tips(&mut cut);
        // Tips that wait for capacity get empty blocks, which show the voters progress and the draining backlog.
        if candidates.is_empty()
            && next_epoch.is_none()
            && !is_first_in_view
            && now < interval_start + IDLE_BLOCK_INTERVAL
        {
            return;
        }
        self.proposer.interval_start = next_start;
        self.sign_proposal(BlockHeader {
            format_version: FORMAT_VERSION,
            group_id: self.membership.group_id,
            epoch: self.membership.epoch.number,
            view: self.voter.get_view(),
            height: end.height + 1,
            parent: end.digest,
            timestamp_ms,
            backlog_bytes,
            cut,
            next_epoch,
        });
    }

    fn sign_proposal(&mut self, header: BlockHeader) {
        let block = BlockId { height: header.height, digest: header.compute_digest() };
        let Some(vote) = self.voter.sign_prepare(block, header.parent, self.get_final_block(), &self.blocks)
        else {
            return;
        };
        let proposal = Arc::new(Proposal {
            view: self.voter.get_view(),
            header,
            signature: vote.signature,
            digest: block.digest,
        });
        self.store_proposal(proposal.clone());
        self.run_after_sync(Effect::Proposal(proposal));
        self.run_after_sync(Effect::Vote(vote));
        self.update_pipeline();
    }

    pub(super) fn publish_proposal(&mut self, proposal: Arc<Proposal>) {
        let frame = Frame::Proposal(proposal).encode();
        for peer in self.select_members(|peer| peer.link.is_some()).iter() {
            // With `f` members silent, one voter that misses a proposal delays every voter by a round trip.
            let copy_count = if self.get_peer(peer).needs_redundancy(self.now.instant) { 2 } else { 1 };
            (0..copy_count).for_each(|_| self.send_frame(peer, Channel::Protected, frame.clone()));
        }
    }
}
