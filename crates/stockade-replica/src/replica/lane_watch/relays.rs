//! Chooses the members from which a lane is also requested after its owner has skipped this replica.

use std::time::Duration;

use stockade_consensus::select_largest;
use stockade_types::{BatchHeader, Instant, LaneId, MAX_BATCH_BODY_BYTES, MemberSet, ReplicaId};

use super::{Backoff, LATE_REPORT_DURATION, LaneWatch};
use crate::{peer::REPAIR_BYTES_PER_S, replica::Replica};

/// How long a lane whose owner skipped this replica is also requested from relays.
const RELAY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(5), factor: 6, maximum: Duration::from_secs(600) };
/// One relay may be hostile or be skipped itself.
const RELAY_COUNT: usize = 2;
const MAX_COPIED_BATCH_BYTES: u64 = 6_000;
/// More lanes would exceed the signature checks that one member may cause.
const MAX_LANES_PER_RELAY: usize = 3;
/// Each batch that another member supplies adds 1 to its lane's score, and each that the owner sends in order takes
/// off the first value. From the second on, the lane is reported as obstructing.
const DIRECT_BATCH_SCORE: u32 = 3;
const MAX_REPAIR_SCORE: u32 = 6;

impl LaneWatch {
    /// The owner has skipped this replica for a whole watch interval, so any relays are still needed.
    pub fn record_skipped_lane(&mut self, now: Instant, owner: ReplicaId) {
        let member = &mut self.members[owner.to_index()];
        member.late_until = now + LATE_REPORT_DURATION;
        if now < member.relay.until {
            member.relay.until = member.relay.until.max(now + RELAY_BACKOFF.initial);
        }
    }

    pub fn get_relayed_lanes(&self, relay: ReplicaId) -> impl Iterator<Item = LaneId> {
        self.relayed_members
            .iter()
            .filter(move |owner| self.members[owner.to_index()].relays.contains(relay))
            .map(LaneId::main_of)
    }
}

impl Replica {
    /// Returns the unordered bytes beyond which a lane exceeds a relay's quota. Its batches would only delay that
    /// member's responses, which share their stream.
    pub(in crate::replica) fn get_max_relayed_bytes(&self) -> u64 {
        let commit_time = 2 * (self.timing.round_trip + self.get_block_interval());
        (REPAIR_BYTES_PER_S * commit_time.as_millis() as u64 / 1_000).max(4 * MAX_BATCH_BODY_BYTES as u64)
    }

    /// Called for each request. By the time of its response, the adverts of other skipped members may have arrived too.
    pub(in crate::replica) fn record_early_holders(&mut self, lane: LaneId, sequence: u64) {
        let index = lane.get_owner().to_index();
        if !lane.is_bulk() && sequence > self.lane_watch.members[index].early_holders.0 {
            self.lane_watch.members[index].early_holders = (sequence, self.get_lane_holders(lane, sequence));
        }
    }

    /// Called after a response with batches of `lane`. If one was new, the standing requests have failed.
    pub(in crate::replica) fn handle_fetched_lane(&mut self, lane: LaneId, is_any_new: bool) {
        if is_any_new {
            self.replace_relays(lane, true);
        }
    }

    /// Called after a relay delivered a new batch. A relay that is itself skipped delivers after the proposal.
    pub(in crate::replica) fn check_relay_delay(&mut self, lane: LaneId) {
        let allowed = self.timing.round_trip / 4 + 2 * self.timing.noise;
        let mut overdue =
            self.pipeline.blocks.iter().take_while(|block| self.now.instant - block.added_at > allowed);
        if overdue
            .any(|block| block.entries.iter().any(|entry| entry.tip.lane == lane && entry.batches.is_err()))
        {
            self.replace_relays(lane, false);
        }
    }

    fn replace_relays(&mut self, lane: LaneId, have_stalled: bool) {
        let (now, owner) = (self.now.instant, lane.get_owner());
        let mut member = self.lane_watch.members[owner.to_index()];
        let is_relayed = now < member.relay.until;
        let is_settled =
            now - member.relays_chosen_at >= 4 * self.timing.round_trip + Duration::from_millis(200);
        if self.lane_watch.is_certified_lane(now, lane)
            || owner == self.id
            || self.has_just_caught_up()
            || (is_relayed && !is_settled)
        {
            return;
        }
        if is_relayed && have_stalled {
            member.relays.iter().for_each(|relay| self.fetcher.record_stall(now, relay));
        }
        if !is_relayed {
            member.relay_trigger = Some((self.get_lane(lane).get_head().sequence, member.relay));
        }
        member.relay.impose_penalty(now, &RELAY_BACKOFF);
        self.lane_watch.members[owner.to_index()].relays = MemberSet::EMPTY;
        // The members that the owner serves itself are the ones that advertise its newest batches.
        let head = self.get_lane(lane).get_head();
        let get_sequence = |peer: ReplicaId| self.get_peer(peer).get_advertised_sequence(&head);
        let responsive = self.select_members(|peer| peer.is_responsive(now)).without(owner);
        let rank = self.membership.thresholds.one_honest / 2 + 1;
        let newest_sequence =
            select_largest(responsive.iter().map(get_sequence), rank).unwrap_or(0).max(head.sequence);
        // Copies of large batches would fill the relays' uplinks. They get parity instead.
        let (relay_count, max_lane_count) =
            match self.lane_watch.estimate_batch_bytes(lane) > MAX_COPIED_BATCH_BYTES {
                true => (1, MAX_LANES_PER_RELAY - 1),
                false => (RELAY_COUNT, MAX_LANES_PER_RELAY),
            };
        let [early, others] = [newest_sequence, head.sequence].map(|sequence| {
            let holders =
                responsive.without(self.get_leader()).iter().filter(|&peer| get_sequence(peer) >= sequence);
            holders
                .filter(|&peer| self.lane_watch.get_relayed_lanes(peer).count() < max_lane_count)
                .collect::<MemberSet>()
        });
        let earliest = others & member.early_holders.1;
        let is_known = member.early_holders.0 >= head.sequence && !earliest.is_empty();
        let early = if is_known { earliest } else { early };
        // Early adverts may be lies, so one relay is the best-ranked of all holders.
        let first =
            self.fetcher.choose_holders(now, early, relay_count - usize::from(have_stalled && is_relayed));
        member.relays = first | self.fetcher.choose_holders(now, others - first, relay_count - first.len());
        member.relays_chosen_at = now;
        self.lane_watch.members[owner.to_index()] = member;
        self.lane_watch.relayed_members.insert(owner);
    }

    /// Called for each stored batch. Reports a lane that depends on repairs for longer than two retransmissions take.
    ///
    /// Backup pushes hide the delays of such a lane until their budgets are spent, and overload the leader meanwhile.
    pub(in crate::replica) fn watch_batch_source(&mut self, header: BatchHeader) {
        let (now, owner) = (self.now.instant, header.lane.get_owner());
        if header.lane.is_bulk()
            || owner == self.id
            || header.sequence <= self.lane_watch.members[owner.to_index()].direct_sequence
        {
            return;
        }
        let is_excused = !self.is_ready
            || self.own_lanes.is_space_low
            || self.has_just_caught_up()
            || !self.get_peer(owner).is_responsive(now)
            || now < self.lane_watch.members[owner.to_index()].dispersed_until;
        let member = &mut self.lane_watch.members[owner.to_index()];
        let (score, since) = member.repair_score;
        member.repair_score = match score {
            _ if is_excused => (0, now),
            0 => (1, now),
            _ => ((score + 1).min(MAX_REPAIR_SCORE), since),
        };
        if member.repair_score.0 == MAX_REPAIR_SCORE
            && now - since > self.timing.round_trip * 5 / 2 + 2 * self.timing.noise
        {
            member.obstructing_until = now + LATE_REPORT_DURATION;
        }
    }

    /// Called for each batch that arrives from its owner. Ends the lane's relays if the owner was only slow.
    ///
    /// Relays triple a lane's traffic, so on a replica that is short of CPU they would make every other lane late too.
    pub(in crate::replica) fn handle_direct_batch(&mut self, header: BatchHeader) {
        let member = &mut self.lane_watch.members[header.lane.get_owner().to_index()];
        if header.lane.is_bulk() {
            return;
        }
        let is_in_order = header.sequence == member.direct_sequence.saturating_add(1);
        member.repair_score.0 =
            member.repair_score.0.saturating_sub(if is_in_order { DIRECT_BATCH_SCORE } else { 0 });
        member.direct_sequence = member.direct_sequence.max(header.sequence);
        if let Some((_, previous)) = member.relay_trigger.take_if(|trigger| trigger.0 == header.sequence) {
            member.relay = previous;
        }
    }
}
