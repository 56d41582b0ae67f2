//! Decides which tips the leader proposes at once, and which only after the members have advertised them.
//!
//! Rationale: every voter that lacks a proposed batch delays the block. A tip is therefore proposed at once only if
//! the owner sent it to the leader, and only within the lane's *optimistic window*: a bound on the bytes that no quorum
//! has advertised. The window follows the lane's rate, so a sudden burst to the leader alone waits by itself. Bytes that
//! reach a quorum only slowly were fetched, not sent by their owner, so they never enlarge the window.

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::{Lane, select_largest};
use stockade_types::{Instant, LaneId, LaneTip, MemberSet, Parameters};

use super::{LaneWatch, Unproposed, fetch_targets::COALESCING_HALF_TRIPS};
use crate::{peer::Peer, replica::Replica};

/// What a member that the owner skipped can be expected to fetch.
const FETCHED_BYTES_PER_ROUND_TRIP: u64 = 256 << 10;
/// The further wait for voters without which no quorum is timely. Each stalling holder costs them one.
const NEEDED_VOTER_ROUND_TRIPS: u32 = 3;
/// The optimistic window of an idle lane: one full batch, and half of what backup pushes can send at once.
const MIN_OPTIMISTIC_WINDOW_BYTES: u64 = 64 << 10;
const RATE_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A sample counts as at most three times the lane's rate and this much, so that one burst earns no large window.
const RATE_STEP_BYTES_PER_S: u64 = 1_000_000;

const MAX_QUORUM_WAITS: usize = 16;

/// The time that the other members get to fetch a tip that a quorum holds.
#[derive(Debug)]
pub(super) struct QuorumWait {
    tip: LaneTip,
    since: Instant,
    until: Instant,
    /// Replaces `until` while a voter that the quorum needs lacks the tip, which colluders alone cannot cause.
    needed_until: Instant,
}

impl LaneWatch {
    /// Returns whether the rules let the leader wait for adverts of `lane`.
    pub fn is_certified_lane(&self, now: Instant, lane: LaneId) -> bool {
        let owner = lane.get_owner();
        lane.is_bulk()
            || self.forgers.contains(owner)
            || self.members[owner.to_index()].has_needed_victim
            || now < self.members[owner.to_index()].bursting_until
            || now < self.members[owner.to_index()].heavy_until
            || now < self.members[owner.to_index()].certified_path.until
    }

    /// Returns whether any of the main lanes of `owners` is proposed without adverts.
    pub fn has_optimistic_lane(&self, now: Instant, owners: MemberSet) -> bool {
        owners.iter().any(|owner| !self.is_certified_lane(now, LaneId::main_of(owner)))
    }

    /// Returns the highest sequence of `lane` that a leader may propose.
    pub fn get_proposable_sequence(&self, now: Instant, lane: LaneId) -> u64 {
        let certified_sequence = self.unproposed.get(&lane).map_or(0, |state| state.certified_sequence);
        if self.is_certified_lane(now, lane) {
            certified_sequence
        } else {
            certified_sequence.max(self.members[lane.get_owner().to_index()].optimistic_sequence)
        }
    }
}

/// Returns the highest sequence of the replica's chain of `lane` that `peer` has advertised, or 0.
fn get_matched_sequence(peer: &Peer, lane: &Lane) -> u64 {
    let final_tip = lane.get_final_tip();
    let is_match = |sequence: &u64| {
        lane.get_chain_batch(*sequence).is_some_and(|batch| peer.has_advertised(&batch.to_tip()))
    };
    let recent = peer
        .link
        .iter()
        .flat_map(|link| link.adverts.get_recent_sequences(final_tip.lane.0, final_tip.sequence));
    Some(peer.get_advertised_sequence(&final_tip))
        .filter(is_match)
        .or_else(|| recent.filter(is_match).max())
        .unwrap_or(0)
}

impl Replica {
    /// Returns the bytes of a main lane that never count as a burst: half of what its window exceeds the default.
    ///
    /// Such a group is set up for heavy lanes, whose waits would end in blocks so large that every member falls behind.
    pub(super) fn get_exempt_bytes(&self) -> u64 {
        let window_bytes = self.membership.epoch.parameters.lane_window_bytes;
        window_bytes.saturating_sub(Parameters::default().lane_window_bytes) / 2
    }

    /// Returns the bytes of a main lane that may be proposed beyond the batches that a quorum advertises.
    pub(in crate::replica) fn get_optimistic_window(&self, lane: LaneId) -> u64 {
        // An advert arrives within two hops, and waits for a sync and for a datagram.
        let advert_delay = self.timing.round_trip + 2 * self.get_block_interval() + self.timing.noise;
        let bytes_per_s = self.lane_watch.members[lane.get_owner().to_index()].advertised_bytes_per_s;
        MIN_OPTIMISTIC_WINDOW_BYTES
            + self.get_exempt_bytes()
            + bytes_per_s * advert_delay.as_millis() as u64 / 1_000
    }

    /// Returns the offset up to which this replica holds a lane and a quorum of timely voters advertises it.
    fn find_quorum_offset(&self, lane: LaneId) -> u64 {
        let lane = self.get_lane(lane);
        let final_tip = lane.get_final_tip();
        let advertised = (self.select_members(|peer| !peer.is_late_voter).iter())
            .map(|member| self.get_peer(member).get_advertised_sequence(&final_tip));
        let sequence = select_largest(advertised, self.membership.thresholds.quorum - 1).unwrap_or(0);
        lane.get_chain_batch(sequence.min(lane.get_head().sequence))
            .map_or(final_tip.offset, |batch| batch.header.offset)
    }

    /// Returns whether the batches of a main lane that no quorum advertises exceed its optimistic window, or have stalled.
    fn is_bursting_lane(&self, lane: LaneId) -> bool {
        let stalled_offset = self.lane_watch.members[lane.get_owner().to_index()].stalled_offset;
        if self.pipeline.end.lane_tips[lane.to_index()].offset + self.get_exempt_bytes() < stalled_offset {
            return true;
        }
        let start_offset =
            self.get_lane(lane).get_head().offset.saturating_sub(self.get_optimistic_window(lane));
        self.get_lane(lane).get_final_tip().offset < start_offset
            && self.find_quorum_offset(lane) < start_offset
    }

    /// Returns the highest sequence of `lane` that this replica, as the leader, proposes without adverts.
    fn find_optimistic_sequence(&self, lane: LaneId) -> u64 {
        // A burst that a quorum has only just advertised still gets the wait for the other members.
        let proposed_offset = self.pipeline.end.lane_tips[lane.to_index()].offset;
        if self.lane_watch.is_certified_lane(self.now.instant, lane)
            || self.get_lane(lane).get_head().offset > proposed_offset + 4 * self.get_optimistic_window(lane)
            || self.is_bursting_lane(lane)
        {
            0
        } else if lane.get_owner() == self.id {
            u64::MAX
        } else {
            self.lane_watch.members[lane.get_owner().to_index()].direct_sequence
        }
    }

    pub(super) fn is_head_optimistic(&self, lane: LaneId) -> bool {
        self.find_optimistic_sequence(lane) >= self.get_lane(lane).get_head().sequence
    }

    /// Called for each stored batch of `lane`, and on each tick. A new leader's first block has no bound.
    pub(in crate::replica) fn update_optimistic_sequence(&mut self, lane: LaneId) {
        if !lane.is_bulk() {
            self.lane_watch.members[lane.get_owner().to_index()].optimistic_sequence =
                if self.get_leader() == self.id { self.find_optimistic_sequence(lane) } else { u64::MAX };
        }
    }

    pub(super) fn update_optimistic_windows(&mut self) {
        let elapsed = self.now.instant - self.lane_watch.rates_sampled_at;
        if elapsed >= RATE_SAMPLE_INTERVAL {
            self.lane_watch.rates_sampled_at = self.now.instant;
            let stall_timeout = 2 * (self.timing.round_trip + self.get_block_interval() + self.timing.noise);
            let is_group_timely = self.is_group_timely();
            for owner in self.membership.members.iter() {
                let lane = LaneId::main_of(owner);
                let (offset, head_offset) =
                    (self.find_quorum_offset(lane), self.get_lane(lane).get_head().offset);
                let member = &mut self.lane_watch.members[owner.to_index()];
                let (awaited_offset, since) = member.awaited_offset;
                if offset.max(self.pipeline.end.lane_tips[lane.to_index()].offset)
                    >= awaited_offset.min(head_offset)
                {
                    member.awaited_offset = (head_offset, self.now.instant);
                } else if self.now.instant - since > stall_timeout {
                    member.stalled_offset = head_offset;
                    if is_group_timely {
                        member.record_stall(self.now.instant, self.lanes[lane.to_index()].get_stored_bytes());
                    }
                }
                // The head falls if a block orders another fork.
                member.stalled_offset = member.stalled_offset.min(head_offset);
                member.sampled_offset = member.sampled_offset.max(member.stalled_offset);
                let added_bytes =
                    offset.saturating_sub(std::mem::replace(&mut member.sampled_offset, offset));
                let (rate, sample) = (
                    member.advertised_bytes_per_s,
                    added_bytes.saturating_mul(1_000) / elapsed.as_millis() as u64,
                );
                member.advertised_bytes_per_s = (rate + sample.min(3 * rate + RATE_STEP_BYTES_PER_S)) / 2;
            }
        }
        // The owner sees the same adverts as the leader, so it knows when its lane has to wait.
        if self.get_leader() != self.id && self.is_bursting_lane(LaneId::main_of(self.id)) {
            self.lane_watch.members[self.id.to_index()].bursting_until =
                self.now.instant + 3 * self.timing.round_trip;
        }
        self.membership
            .members
            .iter()
            .for_each(|owner| self.update_optimistic_sequence(LaneId::main_of(owner)));
    }

    /// Returns the time that `size_bytes` of a main lane add to a fetch.
    pub(super) fn get_fetch_duration(&self, size_bytes: u64) -> Duration {
        self.timing.round_trip.mul_f64(size_bytes as f64 / FETCHED_BYTES_PER_ROUND_TRIP as f64)
    }

    /// Waits overlap, because a lane must keep its throughput while a member withholds its adverts.
    fn start_quorum_wait(&self, tip: LaneTip, waits: &mut VecDeque<QuorumWait>) {
        let (now, round_trip) = (self.now.instant, self.timing.round_trip);
        if waits.len() >= MAX_QUORUM_WAITS
            || waits
                .back()
                .is_some_and(|last| last.tip.sequence >= tip.sequence || now < last.since + round_trip / 2)
        {
            return;
        }
        let (until, backlog_until) = if tip.lane.is_bulk() {
            // A member that the owner skipped fetches the message in several round trips.
            let unordered_bytes = self.get_lane(tip.lane).get_chain_bytes();
            let until = now
                + (2 + (unordered_bytes / FETCHED_BYTES_PER_ROUND_TRIP) as u32) * round_trip
                + Duration::from_millis(100);
            // Other messages compete for the same holders.
            (until, until + 2 * self.get_fetch_duration(unordered_bytes))
        } else {
            let half_trip_count =
                if self.lane_watch.is_certified_lane(now, tip.lane) { 4 + COALESCING_HALF_TRIPS } else { 1 };
            let exempt_offset =
                self.pipeline.end.lane_tips[tip.lane.to_index()].offset + self.get_exempt_bytes();
            let (start_offset, previous_until) =
                waits.back().map_or((0, now), |last| (last.tip.offset, last.until));
            let added_bytes = tip.offset.saturating_sub(start_offset.max(exempt_offset));
            // A member fetches this tip together with the rest of the lane's backlog.
            let backlog_bytes =
                self.get_lane(tip.lane).get_stored_bytes().saturating_sub(self.get_exempt_bytes());
            let earliest = now + half_trip_count * round_trip / 2;
            (
                earliest.max(previous_until) + self.get_fetch_duration(added_bytes),
                earliest + self.get_fetch_duration(backlog_bytes),
            )
        };
        let needed_until = until.max(backlog_until) + NEEDED_VOTER_ROUND_TRIPS * round_trip;
        waits.push_back(QuorumWait { tip, since: now, until, needed_until });
    }

    /// A sequence is certified once every timely voter holds it, or a quorum has held it for a bounded wait.
    pub(super) fn update_certified_sequence(&mut self, lane_id: LaneId, state: &mut Unproposed) {
        let (now, lane) = (self.now.instant, self.get_lane(lane_id));
        let responsive = self.select_members(|peer| peer.is_responsive(now));
        let matched: Vec<u64> =
            responsive.iter().map(|member| get_matched_sequence(self.get_peer(member), lane)).collect();
        let quorum_sequence =
            select_largest(matched.iter().copied(), self.membership.thresholds.quorum - 1).unwrap_or(0);
        // A late voter is lagging or hostile, so a wait would not help it.
        let awaited =
            responsive.iter().zip(&matched).filter(|&(member, _)| !self.get_peer(member).is_late_voter);
        let unanimous_sequence =
            awaited.map(|(_, &sequence)| sequence).min().unwrap_or(0).min(quorum_sequence);
        state.certified_sequence = state.certified_sequence.max(unanimous_sequence);
        // Colluders may advertise without voting. Then the block would wait for the members that are still fetching.
        let timely_voters = self.get_timely_voters();
        let has_ended = |wait: &mut QuorumWait| {
            let holders =
                responsive.iter().zip(&matched).filter(|(_, matched)| **matched >= wait.tip.sequence);
            let missing_voters = timely_voters - holders.map(|(member, _)| member).collect::<MemberSet>();
            let is_needed_voter_fetching = !missing_voters.is_empty()
                && (timely_voters - missing_voters).len() + 1 < self.membership.thresholds.quorum;
            wait.tip.sequence <= unanimous_sequence
                || now >= if is_needed_voter_fetching { wait.needed_until } else { wait.until }
        };
        while let Some(wait) = state.waits.pop_front_if(has_ended) {
            state.certified_sequence = state.certified_sequence.max(wait.tip.sequence);
        }
        if let Some(batch) =
            lane.get_chain_batch(quorum_sequence).filter(|_| quorum_sequence > state.certified_sequence)
        {
            self.start_quorum_wait(batch.to_tip(), &mut state.waits);
        }
        // Adverts that contradict the own chain mean a fork, and the other version completes a proof.
        let contradicted = responsive.iter().zip(&matched).map(|(member, &matched_sequence)| {
            let advertised = self.get_peer(member).get_advertised_sequence(&lane.get_final_tip());
            if matched_sequence == 0 && advertised > lane.get_final_tip().sequence {
                advertised.min(lane.get_head().sequence)
            } else {
                0
            }
        });
        let forked_sequence =
            select_largest(contradicted, self.membership.thresholds.one_honest).unwrap_or(0);
        if forked_sequence > 0 && !self.complaints.convicted.contains(lane_id.get_owner()) {
            self.lane_watch.add_fork_target(now, lane_id, forked_sequence);
        }
    }
}
