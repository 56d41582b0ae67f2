//! Decides which tips the leader proposes at once, and which only after the members have advertised them.
//!
//! Rationale: every voter that lacks a proposed batch delays the block. A tip is therefore proposed at once only if
//! the owner sent it to the leader, and only within the lane's *optimistic window*: a bound on the bytes that no quorum
//! has advertised. The window follows the lane's rate, so a sudden burst to the leader alone waits by itself. Bytes that
//! reach a quorum only slowly were fetched, not sent by their owner, so they never enlarge the window.

use std::time::Duration;

use stockade_consensus::{Lane, select_largest};
use stockade_types::{Instant, LaneId, LaneTip, MemberSet, Parameters, ReplicaId};

use super::{LaneWatch, Unproposed, fetch_targets::COALESCING_HALF_TRIPS};
use crate::{
    peer::{Peer, get_assured_response_rate},
    replica::{MAX_TICK_INTERVAL, Replica},
};

/// What a member that owners skip can be expected to fetch of all lanes together, if the holders' quotas allow it.
const FETCHED_BYTES_PER_ROUND_TRIP: u64 = 1_200_000;
/// The further wait for voters without which no quorum is timely. Each stalling holder costs them one.
const NEEDED_VOTER_ROUND_TRIPS: u32 = 3;
/// The optimistic window of an idle lane: one full batch, and half of what backup pushes can send at once.
const MIN_OPTIMISTIC_WINDOW_BYTES: u64 = 64 << 10;
const RATE_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A sample counts as at most three times the lane's rate and this much, so that one burst earns no large window.
const RATE_STEP_BYTES_PER_S: u64 = 1_000_000;

/// A wait covers about this much of a main lane, so a correct leader proposes some of any backlog within a bounded time.
pub(super) const SLICE_BYTES: u64 = 256 << 10;
/// With its extension, a wait stays below the omission timeout of a bulk lane.
const MAX_BULK_FETCH_DURATION: Duration = Duration::from_millis(2_500);
/// A wait that ends early leaves up to this much to the next one, since responses arrive out of order.
const SAVED_ROUND_TRIPS: u32 = 4;
const MAX_QUORUM_WAITS: usize = 16;

/// The time that the other members get to fetch a tip that a quorum holds.
#[derive(Debug)]
pub(super) struct QuorumWait {
    tip: LaneTip,
    since: Instant,
    until: Instant,
    /// The least time from the end of the previous wait, whose batches are fetched first.
    spacing: Duration,
    /// Added to `until` while a voter that the quorum needs lacks the tip, which colluders alone cannot cause.
    extension: Duration,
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

    /// Returns the bytes per second of `owner`'s main lane that have recently reached a quorum in time.
    pub fn get_advertised_rate(&self, owner: ReplicaId) -> u64 {
        self.members[owner.to_index()].advertised_bytes_per_s
    }

    /// Returns for how long `lane` has had unproposed tips and no progress, while no quorum is known to hold one.
    pub fn get_waiting_time(&self, now: Instant, lane: LaneId) -> Duration {
        let state = self
            .unproposed
            .get(&lane)
            .filter(|state| state.waits.is_empty() && state.certified_sequence <= state.proposed.0);
        state.map_or(Duration::ZERO, |state| now - state.waiting_since)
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
    pub(in crate::replica) fn get_exempt_bytes(&self) -> u64 {
        let window_bytes = self.membership.epoch.parameters.lane_window_bytes;
        window_bytes.saturating_sub(Parameters::for_new_group().lane_window_bytes) / 2
    }

    /// Returns the bytes of a main lane that may be proposed beyond the batches that a quorum advertises.
    pub(in crate::replica) fn get_optimistic_window(&self, lane: LaneId) -> u64 {
        // An advert arrives within two hops, and waits for a sync and for a datagram.
        let advert_delay = self.timing.round_trip + 2 * self.get_block_interval() + self.timing.noise;
        let bytes_per_s = self.lane_watch.get_advertised_rate(lane.get_owner());
        MIN_OPTIMISTIC_WINDOW_BYTES
            + self.get_exempt_bytes()
            + bytes_per_s * advert_delay.as_millis() as u64 / 1_000
    }

    /// Returns the offset up to which this replica holds a lane and a quorum of timely voters advertises it.
    pub(in crate::replica) fn find_quorum_offset(&self, lane: LaneId) -> u64 {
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
            self.update_lagging_members();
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
                member.recent_bytes_per_s = sample;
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

    /// Returns the bytes of a lane's chain that no block in the pipeline names.
    pub(super) fn get_unproposed_bytes(&self, lane: LaneId) -> u64 {
        let proposed_offset = self.pipeline.end.lane_tips[lane.to_index()].offset;
        self.get_lane(lane).get_head().offset.saturating_sub(proposed_offset)
    }

    /// Returns the time that `size_bytes` of one lane add to a fetch, while the lanes of `f` owners share its rate.
    pub(super) fn get_fetch_duration(&self, size_bytes: u64) -> Duration {
        let thresholds = self.membership.thresholds;
        let owner_count = thresholds.max_faulty.max(1) as u64;
        let lanes = self.membership.members.iter().flat_map(LaneId::both_of);
        let competing_bytes: u64 = lanes.map(|lane| self.get_unproposed_bytes(lane).min(size_bytes)).sum();
        let total_bytes = competing_bytes.clamp(size_bytes, owner_count * size_bytes) as f64;
        let assured_bytes_per_s = owner_count * get_assured_response_rate(thresholds);
        (self.timing.round_trip.mul_f64(total_bytes / FETCHED_BYTES_PER_ROUND_TRIP as f64))
            .max(Duration::from_secs_f64(total_bytes / assured_bytes_per_s as f64))
    }

    /// Returns the wait for the batches after `start` up to `tip`.
    fn create_quorum_wait(&self, start: LaneTip, tip: LaneTip) -> QuorumWait {
        let (now, round_trip) = (self.now.instant, self.timing.round_trip);
        let (duration, fetch_duration) = if tip.lane.is_bulk() {
            // A member that the owner skipped fetches the message in several round trips.
            let size_bytes = self.get_lane(tip.lane).get_chain_bytes();
            let fetch_duration = (self.get_fetch_duration(size_bytes).min(MAX_BULK_FETCH_DURATION))
                .max((size_bytes / SLICE_BYTES) as u32 * round_trip);
            (2 * round_trip + fetch_duration + Duration::from_millis(100), fetch_duration)
        } else {
            let exempt_offset =
                self.pipeline.end.lane_tips[tip.lane.to_index()].offset + self.get_exempt_bytes();
            let fetch_duration =
                self.get_fetch_duration(tip.offset.saturating_sub(start.offset.max(exempt_offset)));
            let duration = match self.lane_watch.is_certified_lane(now, tip.lane) {
                true => 2 * round_trip + fetch_duration.max(COALESCING_HALF_TRIPS * round_trip / 2),
                false => round_trip / 2 + fetch_duration,
            };
            // Most responses with a busy lane's batches then lose a packet, and some lose it again.
            let needs_retransmission = self.has_large_fetches(tip.lane) && self.are_links_lossy();
            let duration = duration + 3 * u32::from(needs_retransmission) * round_trip;
            (duration.min(self.get_max_wait(tip.lane)), fetch_duration)
        };
        QuorumWait {
            tip,
            since: now,
            until: now + duration,
            spacing: if tip.lane.is_bulk() { Duration::ZERO } else { fetch_duration },
            extension: 2 * fetch_duration + NEEDED_VOTER_ROUND_TRIPS * round_trip,
        }
    }

    /// Waits overlap, because a lane must keep its throughput while a member withholds its adverts.
    fn start_quorum_waits(&self, quorum_tip: LaneTip, state: &mut Unproposed) {
        let (lane, waits) = (self.get_lane(quorum_tip.lane), &mut state.waits);
        let proposed_tip = self.pipeline.end.lane_tips[quorum_tip.lane.to_index()];
        let certified_tip = (lane.get_chain_batch(state.certified_sequence.max(proposed_tip.sequence)))
            .map_or(proposed_tip, |batch| batch.to_tip());
        while waits.len() < MAX_QUORUM_WAITS {
            let start = waits.back().map_or(certified_tip, |wait| wait.tip);
            let end_offset = start.offset + SLICE_BYTES + self.get_exempt_bytes();
            let slice_end = (lane.get_chain_after(start.sequence).map(|batch| batch.to_tip()))
                .take_while(|tip| !tip.lane.is_bulk() && tip.sequence <= quorum_tip.sequence)
                .find(|tip| tip.offset >= end_offset);
            let is_early =
                waits.back().is_some_and(|wait| self.now.instant < wait.since + self.timing.round_trip / 2);
            if start.sequence >= quorum_tip.sequence || (is_early && slice_end.is_none()) {
                return;
            }
            waits.push_back(self.create_quorum_wait(start, slice_end.unwrap_or(quorum_tip)));
        }
    }

    /// A sequence is certified once every timely voter holds it, or a quorum has held it for a bounded wait.
    pub(super) fn update_certified_sequence(&mut self, lane_id: LaneId, state: &mut Unproposed) {
        let (now, lane) = (self.now.instant, self.get_lane(lane_id));
        let responsive = self.select_members(|peer| peer.is_responsive(now));
        // The owner's adverts may all be beyond the credit that it has here.
        let get_sequence = |member| match member == lane_id.get_owner() && !lane_id.is_bulk() {
            true => lane.get_head().sequence,
            false => get_matched_sequence(self.get_peer(member), lane),
        };
        let matched: Vec<u64> = responsive.iter().map(get_sequence).collect();
        let quorum_sequence =
            select_largest(matched.iter().copied(), self.membership.thresholds.quorum - 1).unwrap_or(0);
        let awaited_members = self.get_awaited_members();
        let awaited = responsive.iter().zip(&matched).filter(|&(member, _)| awaited_members.contains(member));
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
                || now >= if is_needed_voter_fetching { wait.until + wait.extension } else { wait.until }
        };
        while let Some(wait) = state.waits.pop_front_if(has_ended) {
            state.certified_sequence = state.certified_sequence.max(wait.tip.sequence);
            // The time until a tick notices the end must not add up over the slices.
            let ended_at = if now - wait.until > MAX_TICK_INTERVAL {
                now
            } else {
                wait.until.min(now + SAVED_ROUND_TRIPS * self.timing.round_trip)
            };
            if let Some(next) = state.waits.front_mut() {
                next.until = next.until.max(ended_at + next.spacing);
            }
        }
        if let Some(batch) =
            lane.get_chain_batch(quorum_sequence).filter(|_| quorum_sequence > state.certified_sequence)
        {
            self.start_quorum_waits(batch.to_tip(), state);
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
