//! Finds the main lanes that carry more than repairs could deliver. They take the certified path.
//!
//! Rationale: a lane is heavy if it exceeds its fair share while members lack batches, or if it is busy and its batches
//! have recently reached a quorum late. A stalling lane has a low rate, so the first rule alone would miss it.
//! Invariant: the wait on the certified path causes neither a stall nor a higher rate. The unordered bytes that it adds
//! keep a lane heavy for at most [`STALL_LIFETIME`].

use std::time::Duration;

use stockade_consensus::compute_fair_share;
use stockade_types::{Instant, LaneId, ReplicaId};

use super::MemberWatch;
use crate::replica::Replica;

const MIN_HEAVY_LANE_BYTES: u64 = 256 << 10;
const HEAVY_LANE_DURATION: Duration = Duration::from_secs(1);
/// Short enough for recovery within 30 s of a partial partition.
const STALL_LIFETIME: Duration = Duration::from_secs(15);

impl MemberWatch {
    pub(super) fn mark_heavy(&mut self, now: Instant) {
        self.heavy_until = now + HEAVY_LANE_DURATION;
    }

    pub(super) fn record_stall(&mut self, now: Instant, unordered_bytes: u64) {
        if unordered_bytes > MIN_HEAVY_LANE_BYTES / 2 {
            self.stall_expires_at = now + STALL_LIFETIME;
        }
    }
}

impl Replica {
    /// Returns `false` while the whole group waits or recovers, when a stall says nothing about its lane.
    pub(super) fn is_group_timely(&self) -> bool {
        self.get_paced_interval() == self.get_block_interval() && !self.is_recovering_from_outage()
    }

    /// The certified path itself adds unordered bytes, so this counts only those that the lane's rate explains.
    fn get_lane_demand(&self, owner: ReplicaId) -> u64 {
        let unordered_ms = (self.timing.round_trip * 3 / 2 + self.get_block_interval()).as_millis() as u64;
        let bytes_per_s = self.lane_watch.members[owner.to_index()].advertised_bytes_per_s;
        self.get_lane(LaneId::main_of(owner)).get_chain_bytes().min(bytes_per_s * unordered_ms / 1_000)
    }

    /// Returns the max-min fair share of the demands, or `None` unless members lack batches.
    fn compute_demand_limit(&self) -> Option<u64> {
        if !self.are_adverts_prompt() && !self.get_peer(self.get_leader()).position.are_adverts_prompt {
            return None;
        }
        let half_commit_time = self.timing.round_trip + self.get_block_interval();
        let total_bytes = (self.membership.epoch.parameters.capacity_bytes_per_s / 1_000)
            .saturating_mul(half_commit_time.as_millis() as u64);
        // Voters excuse a wait somewhat before the leader imposes it.
        let total_bytes = if self.get_leader() == self.id { total_bytes } else { total_bytes / 4 * 3 };
        let demands = self.membership.members.iter().map(|owner| self.get_lane_demand(owner)).collect();
        Some(compute_fair_share(demands, total_bytes).max(MIN_HEAVY_LANE_BYTES))
    }

    pub(super) fn update_heavy_lanes(&mut self) {
        let (now, demand_limit) = (self.now.instant, self.compute_demand_limit());
        let busy_bytes = MIN_HEAVY_LANE_BYTES + self.get_exempt_bytes();
        for owner in self.membership.members.iter() {
            let demand = self.get_lane_demand(owner);
            let is_busy =
                demand.max(self.get_lane(LaneId::main_of(owner)).get_stored_bytes() / 2) > busy_bytes;
            let member = &mut self.lane_watch.members[owner.to_index()];
            if demand_limit.is_some_and(|limit| demand > limit) || (is_busy && now < member.stall_expires_at)
            {
                member.mark_heavy(now);
            }
        }
    }
}
