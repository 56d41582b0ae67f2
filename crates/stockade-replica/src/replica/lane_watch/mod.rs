//! Compares each lane with the peers' adverts: finds batches that this replica lacks, tips that a quorum holds,
//! lanes that delay voters, and lanes that the leader omits.
//!
//! Invariant: every conclusion needs `f + 1` members that report or do not vote, so colluders alone can neither
//! start a fetch nor move an honest lane to the certified path. The exception is a heavy lane: one member can make
//! adverts prompt, filler can lower the fair share, and one member can claim to lack a busy lane.
//! Memory: O(1) per lane.

mod certified_path;
mod fetch_targets;
mod heavy_lanes;
mod lacked_lanes;
mod omission;
mod relays;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use stockade_types::{
    BatchHeader, Digest, Instant, LaneId, MAX_BATCH_BODY_BYTES, MAX_MEMBERS, MemberSet, ReplicaId, Signature,
};

use self::{certified_path::QuorumWait, fetch_targets::FetchTarget};
use super::Replica;
use crate::{pipeline::Entry, timing::Timing};

/// A lane that delayed a vote is reported as late for this long.
const LATE_REPORT_DURATION: Duration = Duration::from_millis(1_500);
/// A lane delays votes *repeatedly* once the delays exceed this fraction of the time, by that fraction of
/// `MAX_DELAY_DEBT`. One delay counts as at most `MAX_COUNTED_DELAY`, so it takes five.
const DELAY_SHARE_DIVISOR: u32 = 10;
const MAX_DELAY_DEBT: Duration = Duration::from_millis(1_500);
const MAX_COUNTED_DELAY: Duration = Duration::from_millis(36);
/// The first stay on the certified path, short enough for recovery after a partition. It grows eightfold.
const CERTIFIED_PATH_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(20), factor: 8, maximum: Duration::from_secs(1_280) };
/// Penalties start anew for a member that was not heard for this long.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(2);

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
    /// Returns whether the measure is in force, or would count as repeated.
    fn is_recent(&self, now: Instant, backoff: &Backoff) -> bool {
        now - self.until < backoff.maximum.min(self.duration * backoff.factor * 2)
    }

    fn impose_penalty(&mut self, now: Instant, backoff: &Backoff) {
        if now >= self.until {
            self.duration = if self.is_recent(now, backoff) {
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
    /// Since when `f + 1` members report the lane as late.
    reported_since: Option<Instant>,
    /// When the short delays that the lane has caused no longer count against it.
    delay_repaid_at: Instant,
    obstructing_until: Instant,
    dispersed_until: Instant,
    /// The voters that the lane obstructed while a quorum needed them, and how long that counts.
    victims: MemberSet,
    victims_penalty: Penalty,
    /// Whether a quorum of timely voters still needs one of `victims`.
    has_needed_victim: bool,
    certified_path: Penalty,
    relay: Penalty,
    relays: MemberSet,
    relays_chosen_at: Instant,
    /// The highest requested sequence of the main lane, and the members that advertised it before the request.
    early_holders: (u64, MemberSet),
    /// The sequence whose absence started the relays, and `relay` before that.
    relay_trigger: Option<(u64, Penalty)>,
    /// The highest sequence of the main lane that was stored from a response, whose signatures a holder may have altered.
    fetched_sequence: u64,
    /// The highest sequence of the main lane that the owner itself delivered.
    direct_sequence: u64,
    /// Rises with each batch that others supplied and falls with the owner's, and since when it is not zero.
    repair_score: (u32, Instant),
    /// The highest sequence of the main lane that this replica, as the leader, proposes without adverts.
    optimistic_sequence: u64,
    /// The offset of the main lane that a quorum advertised at the last sample, and its recent growth.
    sampled_offset: u64,
    advertised_bytes_per_s: u64,
    /// The growth during the last sample alone.
    recent_bytes_per_s: u64,
    /// An offset of the main lane that is neither proposed nor advertised by a quorum, and since when it is held.
    awaited_offset: (u64, Instant),
    /// The main lane's head when `awaited_offset` was last overdue.
    stalled_offset: u64,
    /// A moving average of the size of the main lane's batches.
    batch_bytes: u64,
    /// Set only for this replica while it follows: until when the leader may delay its lane for a burst.
    bursting_until: Instant,
    /// Until when the main lane counts as too heavy for repairs.
    heavy_until: Instant,
    /// Until when a stall keeps the main lane heavy whenever it is busy.
    stall_expires_at: Instant,
    /// Until when fetches of the main lane are not deferred, because a block has named a batch whose fetch was.
    prompt_fetch_until: Instant,
    /// A sequence of the main lane that a quorum advertises, and since when.
    quorum_sequence: (u64, Instant),
    /// The members that lacked the previous such sequence.
    lacking_members: MemberSet,
    /// Until when an awaited member counts as lacking batches of the main lane.
    lacked_until: Instant,
    /// The last sample in which no member did.
    supplied_at: Instant,
    /// Keeps the main lane within the rate that relays can carry.
    rate_limit: Penalty,
}

/// A lane with tips that no block in the pipeline names.
#[derive(Debug)]
struct Unproposed {
    /// The lane's sequence at the end of the pipeline, and the start of the omission timeout.
    proposed: (u64, Instant),
    /// Since when the lane has had that sequence in this view.
    waiting_since: Instant,
    /// Whether the rules have allowed the leader to delay the lane at any time since.
    may_wait: bool,
    /// What the omission timeout grows by, for the leader's fetch of the tips and its wait for the other members.
    fetch_allowance: Duration,
    /// In ascending order of their tips.
    waits: VecDeque<QuorumWait>,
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
    pub obstructing_lanes: MemberSet,
    pub is_any_lane_omitted: bool,
    /// The members whose main lane has a tip that a quorum holds and that the leader should have proposed.
    pub overdue_lanes: MemberSet,
    members: [MemberWatch; MAX_MEMBERS],
    pub relayed_members: MemberSet,
    lagging_members: MemberSet,
    rates_sampled_at: Instant,
    /// Per lane: a superset of the members that advertise a batch above the own chain.
    advertised_ahead: BTreeMap<LaneId, MemberSet>,
    fetch_targets: BTreeMap<LaneId, FetchTarget>,
    unproposed: BTreeMap<LaneId, Unproposed>,
}

impl Default for LaneWatch {
    fn default() -> Self {
        Self {
            incarnations: [None; MAX_MEMBERS],
            forgers: MemberSet::EMPTY,
            verified_batches: VecDeque::new(),
            late_lanes: MemberSet::EMPTY,
            obstructing_lanes: MemberSet::EMPTY,
            is_any_lane_omitted: false,
            overdue_lanes: MemberSet::EMPTY,
            members: [MemberWatch::default(); MAX_MEMBERS],
            relayed_members: MemberSet::EMPTY,
            lagging_members: MemberSet::EMPTY,
            rates_sampled_at: Instant::default(),
            advertised_ahead: BTreeMap::new(),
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

    pub fn record_batch_size(&mut self, lane: LaneId, size_bytes: u64) {
        if !lane.is_bulk() {
            let average = &mut self.members[lane.get_owner().to_index()].batch_bytes;
            *average = average.midpoint(size_bytes);
        }
    }

    /// Returns the likely size of a batch that only adverts name.
    pub fn estimate_batch_bytes(&self, lane: LaneId) -> u64 {
        if lane.is_bulk() {
            MAX_BATCH_BODY_BYTES as u64
        } else {
            self.members[lane.get_owner().to_index()].batch_bytes.clamp(4_000, MAX_BATCH_BODY_BYTES as u64)
        }
    }

    pub fn record_fetched_batch(&mut self, header: BatchHeader) {
        let member = &mut self.members[header.lane.get_owner().to_index()];
        if !header.lane.is_bulk() {
            member.fetched_sequence = member.fetched_sequence.max(header.sequence);
        }
    }

    /// Notes that a vote no longer waits for `entry`. Only a tip that turned out to exist counts against its lane,
    /// so a leader cannot frame a lane by inventing tips.
    pub fn end_blocking(&mut self, now: Instant, entry: &mut Entry, timing: &Timing) {
        let Some(delay) = entry.blocking_since.take().map(|since| now - since) else { return };
        let member = &mut self.members[entry.tip.lane.get_owner().to_index()];
        let short_delay = Duration::from_millis(4) + timing.round_trip / 12 + timing.noise / 2;
        // Shards and the proposal both take two hops, so a dispersed lane often delays a vote a little.
        if delay > short_delay * if now < member.dispersed_until { 2 } else { 1 } {
            let debt = delay.min(MAX_COUNTED_DELAY) * DELAY_SHARE_DIVISOR;
            member.delay_repaid_at = (member.delay_repaid_at.max(now) + debt).min(now + 2 * MAX_DELAY_DEBT);
        }
        let is_repeated = member.delay_repaid_at > now + MAX_DELAY_DEBT;
        if is_repeated || delay > Duration::from_millis(20) + timing.round_trip / 8 + 2 * timing.noise {
            tracing::debug!(tip = ?entry.tip, ?delay, is_repeated, "a lane delayed a vote");
            member.late_until = now + LATE_REPORT_DURATION;
        }
        if is_repeated && delay > 2 * short_delay {
            member.obstructing_until = now + LATE_REPORT_DURATION;
        }
    }

    /// Notes that a run of `owner`'s main lane was restored from shards.
    pub fn record_restored_run(&mut self, now: Instant, owner: ReplicaId) {
        self.members[owner.to_index()].dispersed_until = now + LATE_REPORT_DURATION;
    }
}

impl Replica {
    pub(super) fn watch_lanes(&mut self) {
        self.update_penalties();
        self.update_needed_victims();
        self.update_heavy_lanes();
        self.limit_lacked_lanes();
        self.update_fetch_targets();
        self.update_optimistic_windows();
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
        let (max_relayed_bytes, watch) = (self.get_max_relayed_bytes(), &mut self.lane_watch);
        (watch.late_lanes, watch.relayed_members) = Default::default();
        for owner in self.membership.members.iter() {
            let member = &mut watch.members[owner.to_index()];
            // A member that was paused or cut off must be back to full service soon after it returns.
            if owner != self.id && !self.peers[owner.to_index()].is_heard_within(now, ABSENCE_TIMEOUT) {
                (member.certified_path, member.victims_penalty, member.rate_limit) = Default::default();
            }
            // With the colluders' reports, one delay at one honest member reaches `f + 1`. So few reports must last.
            let (report_count, thresholds) = (report_counts[owner.to_index()], self.membership.thresholds);
            member.reported_since =
                member.reported_since.or(Some(now)).filter(|_| report_count >= thresholds.one_honest);
            if report_count > thresholds.one_honest + thresholds.max_faulty / 4
                || member.reported_since.is_some_and(|since| now - since > 2 * LATE_REPORT_DURATION)
            {
                member.certified_path.impose_penalty(now, &CERTIFIED_PATH_BACKOFF);
            }
            if now < member.late_until {
                watch.late_lanes.insert(owner);
            }
            // A lane on the certified path leaves time for fetches, which need fewer packets and no signature checks.
            let lane = LaneId::main_of(owner);
            if now < member.relay.until
                && !watch.is_certified_lane(now, lane)
                && self.lanes[lane.to_index()].get_stored_bytes() <= max_relayed_bytes
            {
                watch.relayed_members.insert(owner);
            }
        }
    }

    /// `f` victims are too few for a penalty, but a quorum needs them if the colluders withhold their votes. A lane
    /// therefore also takes the certified path while its victims and the members without timely votes exceed `f`.
    fn update_needed_victims(&mut self) {
        let (now, one_honest) = (self.now.instant, self.membership.thresholds.one_honest);
        let timely_voters = self.get_timely_voters();
        let absent_voters = self.membership.members.without(self.id) - timely_voters;
        let is_recovering = self.is_recovering_from_outage();
        let watch = &mut self.lane_watch;
        let owners = self.membership.members.iter();
        watch.obstructing_lanes = owners
            .filter(|owner| !is_recovering && now < watch.members[owner.to_index()].obstructing_until)
            .collect();
        let mut victims = BTreeMap::<ReplicaId, MemberSet>::new();
        let reports = timely_voters
            .iter()
            .map(|voter| (voter, self.peers[voter.to_index()].position.obstructing_lanes));
        for (voter, owners) in reports.chain([(self.id, watch.obstructing_lanes)]) {
            owners.iter().for_each(|owner| _ = victims.entry(owner).or_default().insert(voter));
        }
        let has_victims = watch.has_optimistic_lane(now, victims.keys().copied().collect());
        for owner in self.membership.members.iter() {
            let member = &mut watch.members[owner.to_index()];
            if let Some(&victims) =
                victims.get(&owner).filter(|&&victims| (victims | absent_voters).len() >= one_honest)
            {
                member.victims =
                    if now < member.victims_penalty.until { member.victims | victims } else { victims };
                member.victims_penalty.impose_penalty(now, &CERTIFIED_PATH_BACKOFF);
            }
            member.has_needed_victim =
                now < member.victims_penalty.until && (member.victims | absent_voters).len() >= one_honest;
        }
        // Victims that are too few for the certified path depend on backup pushes.
        if has_victims && self.get_leader() == self.id {
            self.make_adverts_prompt();
        }
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::LaneTip;

    use super::*;

    /// Returns whether a lane is late after it has delayed a vote by 20 ms at each of 50 intervals.
    fn is_late_after_short_delays(interval_ms: u64) -> bool {
        let (mut watch, mut timing) = (LaneWatch::default(), Timing::default());
        timing.round_trip = Duration::from_millis(100);
        let tip = LaneTip::empty(LaneId::main_of(ReplicaId::from_index(0)));
        for since in (1..=50).map(|step| Instant(step * interval_ms * 1_000)) {
            let mut entry =
                Entry { previous: tip, tip, batches: Ok(Vec::new()), blocking_since: Some(since) };
            watch.end_blocking(since + Duration::from_millis(20), &mut entry, &timing);
        }
        watch.members[0].late_until > Instant(0)
    }

    #[test]
    fn short_delays_count_only_if_they_take_a_tenth_of_the_time() {
        assert!(is_late_after_short_delays(80));
        assert!(!is_late_after_short_delays(250));
    }
}
