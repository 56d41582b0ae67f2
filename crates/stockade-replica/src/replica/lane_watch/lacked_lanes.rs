//! Finds the busy main lanes that some member reports and gets long after a quorum, and makes those heavy that relays cannot carry.
//!
//! Rationale: colluders that vote complete every quorum without the `f` members that their lanes skip. No vote is
//! delayed, but those members fall behind and their clients wait. On the certified path such a lane waits for them.
//! Invariant: colluders that hide adverts cannot make a lane heavy that carries at most an `f`-th of the relayed rate.

use std::time::Duration;

use stockade_consensus::{compute_fair_share, select_largest};
use stockade_types::{LaneId, MemberSet, Parameters, ReplicaId};

use super::{Backoff, MemberWatch, certified_path::SLICE_BYTES};
use crate::{
    peer::{Peer, REPAIR_BYTES_PER_S},
    replica::Replica,
};

/// What relays can carry to one member in time for the proposals: of one lane, per honest holder, and in all.
const RELAYED_LANE_BYTES_PER_S: u64 = REPAIR_BYTES_PER_S / 5 * 4;
const RELAYED_HOLDER_BYTES_PER_S: u64 = REPAIR_BYTES_PER_S / 3;
const MAX_RELAYED_BYTES_PER_S: u64 = 12_000_000;
const LACKED_DURATION: Duration = Duration::from_secs(2);
const CONFIRMATION_DELAY: Duration = Duration::from_millis(2_500);
const RATE_LIMIT_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(3), factor: 8, maximum: Duration::from_secs(1_280) };
/// A lane with more unordered bytes is watched before its rate is known.
const MIN_WATCHED_BYTES: u64 = 128 << 10;

impl MemberWatch {
    /// The advertised rate rises slowly, so a sample far above it counts too.
    fn estimate_rate(&self) -> u64 {
        self.advertised_bytes_per_s.max(self.recent_bytes_per_s / 5 * 3)
    }
}

impl Replica {
    /// A member that lacks the final batches of more than `f` owners is lagging or hostile, so no wait helps it.
    pub(super) fn update_lagging_members(&mut self) {
        let is_lagging = |peer: &Peer| {
            let lanes = self.membership.members.iter().map(|owner| self.get_lane(LaneId::main_of(owner)));
            (lanes.map(|lane| lane.get_final_tip()))
                .filter(|tip| peer.get_advertised_sequence(tip) < tip.sequence)
                .nth(self.membership.thresholds.max_faulty)
                .is_some()
        };
        self.lane_watch.lagging_members = self.select_members(|peer| peer.is_late_voter && is_lagging(peer));
    }

    /// Returns the other members whose adverts the certified path waits for.
    pub(super) fn get_awaited_members(&self) -> MemberSet {
        self.select_members(|peer| peer.is_responsive(self.now.instant)) - self.lane_watch.lagging_members
    }

    /// A group with a larger capacity is set up for faster lanes, which one member must not be able to slow down.
    fn scale_by_capacity(&self, bytes_per_s: u64) -> u64 {
        let capacity_bytes_per_s = self.membership.epoch.parameters.capacity_bytes_per_s;
        let percent = capacity_bytes_per_s / (Parameters::default().capacity_bytes_per_s / 100);
        (bytes_per_s / 100).saturating_mul(percent.max(100))
    }

    fn get_relayed_rate(&self) -> u64 {
        let bytes_per_s = RELAYED_HOLDER_BYTES_PER_S * self.membership.thresholds.max_faulty as u64;
        self.scale_by_capacity(bytes_per_s.clamp(RELAYED_LANE_BYTES_PER_S, MAX_RELAYED_BYTES_PER_S))
    }

    /// Returns the rate at which relays can carry each of `f` main lanes.
    fn get_assured_lane_rate(&self) -> u64 {
        self.get_relayed_rate() / self.membership.thresholds.max_faulty.max(1) as u64
    }

    /// Returns whether a member that `lane` skips has to fetch large ranges of it. A stalling lane has a low rate.
    pub(super) fn has_large_fetches(&self, lane: LaneId) -> bool {
        self.is_busy_lane(lane.get_owner()) || self.get_unproposed_bytes(lane) > 4 * SLICE_BYTES
    }

    fn is_busy_lane(&self, owner: ReplicaId) -> bool {
        self.lane_watch.members[owner.to_index()].estimate_rate() > self.get_assured_lane_rate()
    }

    /// Returns the time in which a full window must be ordered, for a lane of `bytes_per_s` to lose a backlog.
    fn get_window_duration(&self, bytes_per_s: u64) -> Duration {
        // Messages can use about five sixths of a window, and the backlog needs a fifth of the rate.
        Duration::from_millis(
            self.membership.epoch.parameters.lane_window_bytes * 2 / 3 * 1_000 / bytes_per_s,
        )
    }

    /// Returns the time from admission to finality on the certified path, without its wait.
    fn get_certified_latency(&self) -> Duration {
        3 * self.timing.round_trip + 2 * self.get_block_interval()
    }

    /// Returns the longest wait that leaves a main lane with a full window its share of the relayed rate.
    pub(super) fn get_max_wait(&self, lane: LaneId) -> Duration {
        let window_bytes = self.membership.epoch.parameters.lane_window_bytes;
        let is_backlogged = |lane: &LaneId| self.get_lane(*lane).get_chain_bytes() > window_bytes / 2;
        if !is_backlogged(&lane) {
            return Duration::MAX;
        }
        let lane_count = self.membership.members.iter().map(LaneId::main_of).filter(is_backlogged).count();
        let bytes_per_s = self.get_relayed_rate()
            / lane_count.clamp(1, self.membership.thresholds.max_faulty.max(1)) as u64;
        (self.get_window_duration(bytes_per_s.min(RELAYED_LANE_BYTES_PER_S)))
            .saturating_sub(self.get_certified_latency())
            .max(self.timing.round_trip / 2)
    }

    fn watch_lacking_members(&mut self, owner: ReplicaId) {
        let now = self.now.instant;
        let (sequence, since) = self.lane_watch.members[owner.to_index()].quorum_sequence;
        if now - since < self.timing.round_trip + self.get_block_interval() + 2 * self.timing.noise {
            return;
        }
        let final_tip = self.get_lane(LaneId::main_of(owner)).get_final_tip();
        let get_sequence = |member| self.get_peer(member).get_advertised_sequence(&final_tip);
        let own_sequence = self.get_lane(final_tip.lane).get_head().sequence;
        let held_sequences = self.get_awaited_members().iter().map(|member| (member, get_sequence(member)));
        let is_group_timely = self.is_group_timely();
        let lacking_members: MemberSet = (held_sequences.chain([(self.id, own_sequence)]))
            .filter_map(|(member, held)| (is_group_timely && held < sequence).then_some(member))
            .collect();
        let sequences = self.get_other_members().iter().map(get_sequence);
        let quorum_sequence = select_largest(sequences, self.membership.thresholds.quorum - 1).unwrap_or(0);
        let is_limited = now < self.lane_watch.members[owner.to_index()].rate_limit.until;
        // Loss and a member's own recovery delay its adverts too, but then the owner's batches still reach it.
        let mut reporters = self.select_members(|peer| {
            // A victim that has fallen far behind reports nothing.
            peer.position.obstructing_lanes.contains(owner) || (is_limited && peer.is_late_voter)
        });
        if self.lane_watch.obstructing_lanes.contains(owner) {
            reporters.insert(self.id);
        }
        let member = &mut self.lane_watch.members[owner.to_index()];
        member.quorum_sequence = (quorum_sequence, now);
        // One sample can be a retransmission.
        if !(std::mem::replace(&mut member.lacking_members, lacking_members) & lacking_members & reporters)
            .is_empty()
        {
            member.lacked_until = now + LACKED_DURATION;
        } else {
            member.supplied_at = now;
        }
    }

    pub(super) fn limit_lacked_lanes(&mut self) {
        let (now, owners) = (self.now.instant, self.membership.members);
        let is_any_busy = owners.iter().any(|owner| self.is_busy_lane(owner));
        for owner in owners.iter() {
            if is_any_busy || self.get_lane(LaneId::main_of(owner)).get_chain_bytes() > MIN_WATCHED_BYTES {
                self.watch_lacking_members(owner);
            }
        }
        if !is_any_busy {
            return;
        }
        let is_lacked = |member: &MemberWatch| now < member.lacked_until.max(member.rate_limit.until);
        let lacked = self.lane_watch.members.iter().filter(|member| is_lacked(member));
        let limit =
            compute_fair_share(lacked.map(MemberWatch::estimate_rate).collect(), self.get_relayed_rate())
                .min(self.scale_by_capacity(RELAYED_LANE_BYTES_PER_S))
                .max(self.get_assured_lane_rate());
        if self.get_window_duration(limit) < self.get_certified_latency() {
            // Even without a wait the lane would carry less than the limit, so an honest one would never lose its backlog.
            return;
        }
        let is_excessive = |member: &MemberWatch| is_lacked(member) && member.estimate_rate() > limit;
        let members = &mut self.lane_watch.members;
        // Repeated losses can stall an honest lane's stream. The first lane therefore counts only after a delay, or with a second one.
        let is_confirmed = members.iter().filter(|member| is_excessive(member)).count() > 1
            || members.iter().any(|member| {
                member.rate_limit.is_recent(now, &RATE_LIMIT_BACKOFF)
                    || (is_excessive(member) && now - member.supplied_at > CONFIRMATION_DELAY)
            });
        for member in members.iter_mut().filter(|member| is_confirmed && is_excessive(member)) {
            member.mark_heavy(now);
            if now < member.lacked_until {
                member.rate_limit.impose_penalty(now, &RATE_LIMIT_BACKOFF);
            }
        }
    }
}
