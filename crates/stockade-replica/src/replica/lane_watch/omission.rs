//! Detects that the leader omits a lane whose tip a quorum holds.

use std::time::Duration;

use stockade_consensus::{get_hard_backlog_limit, get_soft_backlog_limit};
use stockade_types::{BULK_WINDOW_BYTES, Instant, LaneId, MAX_BATCH_BODY_BYTES};

use super::{Unproposed, certified_path::SLICE_BYTES, fetch_targets::MAX_DEFERRAL};
use crate::replica::Replica;

/// Bulk lanes wait for capacity, so their omission counts only after this time.
const BULK_OMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// What a leader that the owner skipped can be expected to fetch, however small the batches are.
const FETCHED_BATCHES_PER_ROUND_TRIP: u64 = 64;

impl Replica {
    pub(super) fn watch_unproposed_tips(&mut self, lane_id: LaneId) {
        let now = self.now.instant;
        let Some(first_tip) = self.get_unproposed_tips(lane_id).next() else {
            self.lane_watch.unproposed.remove(&lane_id);
            if let Some(sequence) = self.find_contradicted_tip(lane_id) {
                self.lane_watch.add_fork_target(now, lane_id, sequence);
            }
            return;
        };
        let proposed_sequence = self.pipeline.end.lane_tips[lane_id.to_index()].sequence;
        let initial = Unproposed {
            proposed: (proposed_sequence, now),
            waiting_since: now,
            may_wait: false,
            fetch_allowance: Duration::ZERO,
            waits: Default::default(),
            certified_sequence: 0,
        };
        let capacity_allowance = self.get_capacity_allowance();
        let mut state = self.lane_watch.unproposed.remove(&lane_id).unwrap_or(initial);
        if state.proposed.0 != proposed_sequence || state.proposed.1 < self.suspicion.view_started_at {
            (state.proposed, state.waiting_since, state.may_wait) = ((proposed_sequence, now), now, false);
            state.fetch_allowance = Duration::ZERO;
        }
        let (round_trip, owner) = (self.timing.round_trip, lane_id.get_owner());
        let is_certified_lane = self.lane_watch.is_certified_lane(now, lane_id);
        // Colluders can report a lane to the leader alone, whose wait then looks like an omission. That works once.
        let has_long_timeout = is_certified_lane || now < self.succession.omissions_excused_until;
        let is_overdue =
            now - state.proposed.1 > round_trip + self.get_block_interval() + 2 * self.timing.noise;
        if is_overdue || (self.get_leader() == self.id && !self.is_head_optimistic(lane_id)) {
            self.update_certified_sequence(lane_id, &mut state);
        }
        if is_overdue && !lane_id.is_bulk() {
            // Colluders may advertise to all but the leader, whose quorum then needs the members that defer their fetch.
            let deferral = if has_long_timeout { MAX_DEFERRAL } else { Duration::ZERO };
            state.fetch_allowance =
                state.fetch_allowance.max(self.get_fetch_allowance(lane_id, &state) + deferral);
        }
        // A leader that the owner skipped needs one round trip for a fetch, and another if the holders stall.
        // A lane that skips this replica may skip the leader too.
        state.may_wait |= is_certified_lane
            || self.lane_watch.relayed_members.contains(owner)
            || self.is_ordering_congested();
        let may_wait = state.may_wait;
        let timeout = if lane_id.is_bulk() {
            BULK_OMISSION_TIMEOUT
        } else if may_wait || has_long_timeout {
            self.scale_timeout(6 * round_trip + Duration::from_millis(700) + 2 * self.timing.noise)
        } else {
            self.scale_timeout(round_trip * 7 / 2 + 2 * self.get_block_interval() + 2 * self.timing.noise)
        };
        // The leader may hold another fork of a convicted lane, and cannot fetch a batch with an invalid signature.
        let is_excused = (self.lane_watch.forgers | self.complaints.convicted).contains(owner);
        if state.certified_sequence < first_tip.sequence || now - state.waiting_since < capacity_allowance {
            // The timeout counts from when a quorum held the tip and the group had capacity for it.
            state.proposed.1 =
                state.proposed.1.max(Instant(now.0.saturating_sub((timeout * 2 / 5).as_micros() as u64)));
        } else if !is_excused {
            if is_overdue && !may_wait {
                self.lane_watch.overdue_lanes.insert(owner);
            }
            let newest = self.get_lane(lane_id).get_chain_after(proposed_sequence).next_back();
            let omitted =
                newest.filter(|_| now - state.proposed.1 > timeout + state.fetch_allowance).cloned();
            self.lane_watch.is_any_lane_omitted |=
                omitted.is_some_and(|batch| self.verify_relayed_batch(&batch));
        }
        self.lane_watch.unproposed.insert(lane_id, state);
    }

    /// Returns how long a correct leader may wait for the fetches of a main lane's unproposed batches, and fetch them.
    ///
    /// Colluders can hide their adverts from the leader alone, so it may wait although this replica sees no need.
    fn get_fetch_allowance(&self, lane_id: LaneId, state: &Unproposed) -> Duration {
        let (lane, round_trip) = (self.get_lane(lane_id), self.timing.round_trip);
        let (head, proposed) = (lane.get_head(), self.pipeline.end.lane_tips[lane_id.to_index()]);
        let fetch_duration = self.get_fetch_duration(
            self.get_unproposed_bytes(lane_id).min(2 * SLICE_BYTES + self.get_exempt_bytes()),
        );
        let leader_sequence = self.get_peer(self.get_leader()).get_advertised_sequence(&lane.get_final_tip());
        if leader_sequence < state.certified_sequence.max(proposed.sequence + 1) {
            let batch_count = head.sequence.saturating_sub(proposed.sequence);
            2 * fetch_duration + (2 + (batch_count / FETCHED_BATCHES_PER_ROUND_TRIP) as u32) * round_trip
        } else if self.now.instant - state.waiting_since < 3 * round_trip + 2 * self.get_block_interval() {
            fetch_duration
        } else {
            // The leader's wait has begun, and later batches do not prolong it.
            Duration::ZERO
        }
    }

    /// Returns how long a correct leader may omit a lane because the group is at its capacity: one round of fair
    /// queueing, at the half of the capacity that guaranteed shares leave.
    fn get_capacity_allowance(&self) -> Duration {
        let parameters = &self.membership.epoch.parameters;
        if self.pipeline.end.backlog_bytes <= get_soft_backlog_limit(parameters) / 2 {
            return Duration::ZERO;
        }
        let get_turn_bytes =
            |lane: &LaneId| if lane.is_bulk() { BULK_WINDOW_BYTES } else { MAX_BATCH_BODY_BYTES as u64 };
        let round_bytes = get_hard_backlog_limit(parameters)
            + self.lane_watch.unproposed.keys().map(get_turn_bytes).sum::<u64>();
        Duration::from_millis(2_000 * round_bytes / parameters.capacity_bytes_per_s)
    }
}
