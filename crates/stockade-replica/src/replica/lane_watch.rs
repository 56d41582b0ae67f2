//! Compares each lane with the peers' adverts: finds batches that this replica lacks, tips that a quorum holds,
//! lanes that delay voters, and lanes that the leader omits.
//!
//! Invariant: every conclusion needs `f + 1` members, so colluders alone can neither start a fetch nor move an
//! honest lane to the certified path.
//! Memory: O(1) per lane.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use stockade_consensus::{Lane, get_hard_backlog_limit, get_soft_backlog_limit, select_largest};
use stockade_gossip::Advert;
use stockade_types::{
    BULK_WINDOW_BYTES, BatchHeader, Digest, Instant, LaneId, MAX_BATCH_BODY_BYTES, MAX_MEMBERS, MemberSet,
    ReplicaId, Signature,
};

use super::Replica;
use crate::{peer::Peer, pipeline::Entry, timing::Timing};

/// A lane that delayed a vote is reported as late for this long.
const LATE_REPORT_DURATION: Duration = Duration::from_millis(1_500);
/// The first stay on the certified path, short enough for recovery after a partition. It grows eightfold.
const CERTIFIED_PATH_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(20), factor: 8, maximum: Duration::from_secs(1_280) };
/// How long a lane whose owner skipped this replica is also requested from relays.
const RELAY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(5), factor: 6, maximum: Duration::from_secs(600) };
/// Penalties start anew for a member that was not heard for this long.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// One relay may be hostile or be skipped itself.
const RELAY_COUNT: usize = 2;
/// More lanes would exceed the signature checks that one member may cause.
const MAX_LANES_PER_RELAY: usize = 3;
const BULK_BYTES_PER_ROUND_TRIP: u64 = 256 << 10;
/// Bulk lanes wait for capacity, so their omission counts only after this time.
const BULK_OMISSION_TIMEOUT: Duration = Duration::from_secs(10);

struct Backoff {
    initial: Duration,
    factor: u32,
    maximum: Duration,
}

/// A measure that lasts longer each time that it is needed again soon.
#[derive(Clone, Copy, Debug, Default)]
struct Penalty {
    until: Instant,
    duration: Duration,
}

impl Penalty {
    fn impose_penalty(&mut self, now: Instant, backoff: &Backoff) {
        if now >= self.until {
            let is_repeated = now - self.until < backoff.maximum.min(self.duration * backoff.factor * 2);
            self.duration = if is_repeated {
                (self.duration * backoff.factor).min(backoff.maximum)
            } else {
                backoff.initial
            };
            self.until = now + self.duration;
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct MemberWatch {
    late_until: Instant,
    certified_path: Penalty,
    relay: Penalty,
    relays: MemberSet,
    relays_chosen_at: Instant,
    /// The sequence whose absence started the relays, and `relay` before that.
    relay_trigger: Option<(u64, Penalty)>,
    /// The highest sequence of the main lane that was stored from a response, whose signatures a holder may have altered.
    fetched_sequence: u64,
}

/// A lane with tips that no block in the pipeline names.
#[derive(Clone, Copy, Debug)]
struct Unproposed {
    /// The lane's sequence at the end of the pipeline, and the start of the omission timeout.
    proposed: (u64, Instant),
    /// Since when the lane has had that sequence in this view.
    waiting_since: Instant,
    /// Whether the rules have allowed the leader to delay the lane at any time since.
    may_wait: bool,
    /// A sequence that a quorum holds, and since when.
    quorum: Option<(u64, Instant)>,
    /// The highest sequence that the certified path allows.
    certified_sequence: u64,
}

#[derive(Debug)]
pub(super) struct LaneWatch {
    /// The incarnation of each member of the current epoch, by replica id.
    pub incarnations: [Option<u64>; MAX_MEMBERS],
    /// Members of which a batch with an invalid signature was seen. All their batches are verified from then on.
    pub forgers: MemberSet,
    /// The batches whose signatures were verified last.
    pub verified_batches: VecDeque<(Digest, Signature)>,
    pub late_lanes: MemberSet,
    pub is_any_lane_omitted: bool,
    /// The members whose main lane has a tip that a quorum holds and that the leader should have proposed.
    pub overdue_lanes: MemberSet,
    members: [MemberWatch; MAX_MEMBERS],
    relayed_members: MemberSet,
    /// Lanes with an advert above the own chain.
    advertised_ahead: BTreeSet<LaneId>,
    /// The sequence that `f + 1` members advertise and this replica lacks, with the time to start fetching it.
    fetch_targets: BTreeMap<LaneId, (u64, Instant)>,
    unproposed: BTreeMap<LaneId, Unproposed>,
}

impl Default for LaneWatch {
    fn default() -> Self {
        Self {
            incarnations: [None; MAX_MEMBERS],
            forgers: MemberSet::EMPTY,
            verified_batches: VecDeque::new(),
            late_lanes: MemberSet::EMPTY,
            is_any_lane_omitted: false,
            overdue_lanes: MemberSet::EMPTY,
            members: [MemberWatch::default(); MAX_MEMBERS],
            relayed_members: MemberSet::EMPTY,
            advertised_ahead: BTreeSet::new(),
            fetch_targets: BTreeMap::new(),
            unproposed: BTreeMap::new(),
        }
    }
}

impl LaneWatch {
    pub fn clear_member_state(&mut self, member: ReplicaId) {
        self.members[member.to_index()] = MemberWatch::default();
        self.forgers.remove(member);
        self.fetch_targets.retain(|lane, _| lane.get_owner() != member);
        self.unproposed.retain(|lane, _| lane.get_owner() != member);
    }

    /// A stored batch has an invalid signature. That counts against its owner only if the owner's link delivered it.
    pub fn record_forged_batch(&mut self, header: BatchHeader) {
        let owner = header.lane.get_owner();
        if !header.lane.is_bulk() && header.sequence > self.members[owner.to_index()].fetched_sequence {
            self.forgers.insert(owner);
        }
    }

    pub fn record_fetched_batch(&mut self, header: BatchHeader) {
        let member = &mut self.members[header.lane.get_owner().to_index()];
        if !header.lane.is_bulk() {
            member.fetched_sequence = member.fetched_sequence.max(header.sequence);
        }
    }

    /// The owner has skipped this replica for a whole watch interval, so any relays are still needed.
    pub fn record_skipped_lane(&mut self, now: Instant, owner: ReplicaId) {
        let member = &mut self.members[owner.to_index()];
        member.late_until = now + LATE_REPORT_DURATION;
        if now < member.relay.until {
            member.relay.until = member.relay.until.max(now + RELAY_BACKOFF.initial);
        }
    }

    pub fn record_advert(&mut self, lane: &Lane, advert: Advert) {
        if advert.sequence.wrapping_sub(lane.get_head().sequence as u32) as i32 > 0 {
            self.advertised_ahead.insert(LaneId(advert.slot));
        }
    }

    pub fn get_fetch_targets(&self, now: Instant) -> impl Iterator<Item = (LaneId, u64)> {
        self.fetch_targets
            .iter()
            .filter(move |(_, target)| now >= target.1)
            .map(|(&lane, target)| (lane, target.0))
    }

    pub fn get_relayed_lanes(&self, relay: ReplicaId) -> impl Iterator<Item = LaneId> {
        self.relayed_members
            .iter()
            .filter(move |owner| self.members[owner.to_index()].relays.contains(relay))
            .map(LaneId::main_of)
    }

    pub fn is_certified_lane(&self, now: Instant, lane: LaneId) -> bool {
        let owner = lane.get_owner();
        lane.is_bulk()
            || self.forgers.contains(owner)
            || now < self.members[owner.to_index()].certified_path.until
    }

    /// Returns the highest sequence of `lane` that a leader may propose.
    pub fn get_proposable_sequence(&self, now: Instant, lane: LaneId) -> u64 {
        if self.is_certified_lane(now, lane) {
            self.unproposed.get(&lane).map_or(0, |state| state.certified_sequence)
        } else {
            u64::MAX
        }
    }

    /// Notes that a vote no longer waits for `entry`. Only a tip that turned out to exist counts against its lane,
    /// so a leader cannot frame a lane by inventing tips.
    pub fn end_blocking(&mut self, now: Instant, entry: &mut Entry, timing: &Timing) {
        let tolerated = Duration::from_millis(20) + timing.round_trip / 8 + 2 * timing.noise;
        if entry.blocking_since.take().is_some_and(|since| now - since > tolerated) {
            tracing::debug!(tip = ?entry.tip, "a lane delayed a vote");
            self.members[entry.tip.lane.get_owner().to_index()].late_until = now + LATE_REPORT_DURATION;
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
    pub(super) fn watch_lanes(&mut self) {
        self.update_penalties();
        self.update_fetch_targets();
        (self.lane_watch.is_any_lane_omitted, self.lane_watch.overdue_lanes) = Default::default();
        for lane in self.get_other_members().with(self.id).iter().flat_map(LaneId::both_of) {
            self.watch_unproposed_tips(lane);
        }
    }

    fn update_penalties(&mut self) {
        let now = self.now.instant;
        let mut report_counts = [0; MAX_MEMBERS];
        let reporters = self.select_members(|peer| peer.is_responsive(now));
        let reports = reporters
            .iter()
            .map(|member| self.get_peer(member).position.late_lanes)
            .chain([self.lane_watch.late_lanes]);
        reports.flat_map(MemberSet::iter).for_each(|owner| report_counts[owner.to_index()] += 1);
        let watch = &mut self.lane_watch;
        (watch.late_lanes, watch.relayed_members) = Default::default();
        for owner in self.membership.members.iter() {
            let member = &mut watch.members[owner.to_index()];
            // A member that was paused or cut off must be back to full service soon after it returns.
            if owner != self.id && !self.peers[owner.to_index()].is_heard_within(now, ABSENCE_TIMEOUT) {
                member.certified_path = Penalty::default();
            }
            if report_counts[owner.to_index()] >= self.membership.thresholds.one_honest {
                member.certified_path.impose_penalty(now, &CERTIFIED_PATH_BACKOFF);
            }
            if now < member.late_until {
                watch.late_lanes.insert(owner);
            }
            if now < member.relay.until {
                watch.relayed_members.insert(owner);
            }
        }
    }

    fn update_fetch_targets(&mut self) {
        let lanes = &self.lanes;
        self.lane_watch
            .fetch_targets
            .retain(|lane, target| target.0 > lanes[lane.to_index()].get_head().sequence);
        for lane_id in std::mem::take(&mut self.lane_watch.advertised_ahead) {
            let (lane, members) = (self.get_lane(lane_id), self.get_other_members());
            let advertised = members
                .iter()
                .map(|member| self.get_peer(member).get_advertised_sequence(&lane.get_final_tip()));
            let target = select_largest(advertised, self.membership.thresholds.one_honest).unwrap_or(0);
            if target > lane.get_head().sequence {
                // The owner's copies of a large message finish at different times, so the own one may still be coming.
                let grace = self.get_reorder_grace()
                    + if lane_id.is_bulk() {
                        self.timing.round_trip + Duration::from_millis(100)
                    } else {
                        Duration::ZERO
                    };
                self.lane_watch.fetch_targets.entry(lane_id).or_insert((target, self.now.instant + grace));
                self.lane_watch.advertised_ahead.insert(lane_id);
            }
        }
    }

    /// Called after a response with batches of `lane`. If one was new, the standing requests have failed.
    pub(super) fn handle_fetched_lane(&mut self, lane: LaneId, is_any_new: bool) {
        if is_any_new {
            self.replace_relays(lane, true);
        }
    }

    /// Called after a relay delivered a new batch. A relay that is itself skipped delivers after the proposal.
    pub(super) fn check_relay_delay(&mut self, lane: LaneId) {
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
        let has_just_caught_up = now < self.fetching.history_until + Duration::from_secs(1);
        let mut member = self.lane_watch.members[owner.to_index()];
        let is_relayed = now < member.relay.until;
        let is_settled =
            now - member.relays_chosen_at >= 4 * self.timing.round_trip + Duration::from_millis(200);
        if lane.is_bulk() || owner == self.id || has_just_caught_up || (is_relayed && !is_settled) {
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
        let [early, others] = [newest_sequence, head.sequence].map(|sequence| {
            let holders =
                responsive.without(self.get_leader()).iter().filter(|&peer| get_sequence(peer) >= sequence);
            holders
                .filter(|&peer| self.lane_watch.get_relayed_lanes(peer).count() < MAX_LANES_PER_RELAY)
                .collect::<MemberSet>()
        });
        // Early adverts may be lies, so one relay is the best-ranked of all holders.
        let first =
            self.fetcher.choose_holders(now, early, RELAY_COUNT - usize::from(have_stalled && is_relayed));
        member.relays = first | self.fetcher.choose_holders(now, others - first, RELAY_COUNT - first.len());
        member.relays_chosen_at = now;
        self.lane_watch.members[owner.to_index()] = member;
        self.lane_watch.relayed_members.insert(owner);
    }

    /// Called for each batch that arrives from its owner. Ends the lane's relays if the owner was only slow.
    ///
    /// Relays triple a lane's traffic, so on a replica that is short of CPU they would make every other lane late too.
    pub(super) fn handle_direct_batch(&mut self, header: BatchHeader) {
        let member = &mut self.lane_watch.members[header.lane.get_owner().to_index()];
        let is_trigger =
            |trigger: &mut (u64, Penalty)| !header.lane.is_bulk() && trigger.0 == header.sequence;
        if let Some((_, previous)) = member.relay_trigger.take_if(is_trigger) {
            member.relay = previous;
        }
    }

    fn watch_unproposed_tips(&mut self, lane_id: LaneId) {
        let now = self.now.instant;
        let Some(first_tip) = self.get_unproposed_tips(lane_id).next() else {
            self.lane_watch.unproposed.remove(&lane_id);
            if let Some(sequence) = self.find_contradicted_tip(lane_id) {
                self.lane_watch.fetch_targets.entry(lane_id).or_insert((sequence, now));
            }
            return;
        };
        let proposed_sequence = self.pipeline.end.lane_tips[lane_id.to_index()].sequence;
        let initial = Unproposed {
            proposed: (proposed_sequence, now),
            waiting_since: now,
            may_wait: false,
            quorum: None,
            certified_sequence: 0,
        };
        let mut state = self.lane_watch.unproposed.get(&lane_id).copied().unwrap_or(initial);
        if state.proposed.0 != proposed_sequence || state.proposed.1 < self.suspicion.view_started_at {
            (state.proposed, state.waiting_since, state.may_wait) = (initial.proposed, now, false);
        }
        let (round_trip, owner) = (self.timing.round_trip, lane_id.get_owner());
        let is_certified_lane = self.lane_watch.is_certified_lane(now, lane_id);
        let is_overdue =
            now - state.proposed.1 > round_trip + self.get_block_interval() + 2 * self.timing.noise;
        if is_overdue || (self.get_leader() == self.id && is_certified_lane) {
            self.update_certified_sequence(lane_id, &mut state);
        }
        // A leader that the owner skipped needs one round trip for a fetch, and another if the holders stall.
        // A lane that skips this replica may skip the leader too.
        state.may_wait |= is_certified_lane
            || self.lane_watch.relayed_members.contains(owner)
            || self.is_ordering_congested();
        let may_wait = state.may_wait;
        let timeout = if lane_id.is_bulk() {
            BULK_OMISSION_TIMEOUT
        } else if may_wait {
            self.scale_timeout(6 * round_trip + Duration::from_millis(700) + 2 * self.timing.noise)
        } else {
            self.scale_timeout(round_trip * 7 / 2 + 2 * self.get_block_interval() + 2 * self.timing.noise)
        };
        // The leader may hold another fork of a convicted lane, and cannot fetch a batch with an invalid signature.
        let is_excused = (self.lane_watch.forgers | self.complaints.convicted).contains(owner);
        if state.certified_sequence < first_tip.sequence
            || now - state.waiting_since < self.get_capacity_allowance()
        {
            // The timeout counts from when a quorum held the tip and the group had capacity for it.
            state.proposed.1 =
                state.proposed.1.max(Instant(now.0.saturating_sub((timeout * 2 / 5).as_micros() as u64)));
        } else if !is_excused {
            if is_overdue && !may_wait {
                self.lane_watch.overdue_lanes.insert(owner);
            }
            let newest = self.get_lane(lane_id).get_chain_after(proposed_sequence).next_back();
            let omitted = newest.filter(|_| now - state.proposed.1 > timeout).cloned();
            self.lane_watch.is_any_lane_omitted |=
                omitted.is_some_and(|batch| self.verify_relayed_batch(&batch));
        }
        self.lane_watch.unproposed.insert(lane_id, state);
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

    /// A sequence is certified once every responsive member holds it, or a quorum has held it for a bounded wait.
    fn update_certified_sequence(&mut self, lane_id: LaneId, state: &mut Unproposed) {
        let (now, lane) = (self.now.instant, self.get_lane(lane_id));
        let responsive = self.select_members(|peer| peer.is_responsive(now));
        let matched: Vec<u64> =
            responsive.iter().map(|member| get_matched_sequence(self.get_peer(member), lane)).collect();
        let quorum_sequence =
            select_largest(matched.iter().copied(), self.membership.thresholds.quorum - 1).unwrap_or(0);
        let unanimous_sequence = matched.iter().copied().min().unwrap_or(0).min(quorum_sequence);
        let wait = if lane_id.is_bulk() {
            // A member that the owner skipped fetches the message in several round trips.
            let unordered_bytes = lane.get_head().offset.saturating_sub(lane.get_final_tip().offset);
            (2 + (unordered_bytes / BULK_BYTES_PER_ROUND_TRIP) as u32) * self.timing.round_trip
                + Duration::from_millis(100)
        } else if self.lane_watch.is_certified_lane(now, lane_id) {
            2 * self.timing.round_trip
        } else {
            self.timing.round_trip / 2
        };
        let aged =
            state.quorum.take_if(|(_, since)| now - *since >= wait).map_or(0, |(sequence, _)| sequence);
        state.certified_sequence = state.certified_sequence.max(unanimous_sequence).max(aged);
        if quorum_sequence > state.certified_sequence {
            state.quorum.get_or_insert((quorum_sequence, now));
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
            self.lane_watch.fetch_targets.entry(lane_id).or_insert((forked_sequence, now));
        }
    }
}
