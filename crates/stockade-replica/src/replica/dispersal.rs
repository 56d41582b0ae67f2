//! The owner's part of dispersal: a run of batches is erasure-coded, and each member forwards one shard of it.
//!
//! Rationale: a direct push costs the owner `n - 1` copies. Dispersal costs every member 5/3 of a copy and one more
//! hop, so it is used only for a large message and for a main lane that would fill its owner's uplink.
//! Invariant: if a quorum does not advertise a dispersed run in time, the owner pushes it directly.
//! Memory: one sequence number per unordered batch.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use stockade_consensus::select_largest;
use stockade_gossip::TokenBucket;
use stockade_types::{
    Batch, Channel, Instant, LaneId, MAX_PROTECTED_FRAME_BYTES, MemberSet, ReplicaId, encode,
};

use super::Replica;
use crate::{
    erasure::{MAX_RUN_BYTES, MIN_RELAY_COUNT, Manifest, compute_shard_digest, encode_shards},
    wire::{Frame, Shard},
};

/// A main lane is dispersed while direct pushes would take more than this share of the uplink.
const MAX_DIRECT_UPLINK_PERCENT: u64 = 60;
/// It stays dispersed for this long after it last exceeded that share.
const HOT_DURATION: Duration = Duration::from_secs(1);
/// A dispersed lane may admit this fraction of the uplink, whose shards fit the relays' budget of half an uplink.
const DISPERSED_UPLINK_DIVISOR: u64 = 4;
/// After a failed dispersal the owner pushes directly for this long.
const FAILURE_BACKOFF: Duration = Duration::from_secs(10);
/// A bulk run waits this long for the last members' credit, since those that it leaves out have to fetch.
const CREDIT_GRACE: Duration = Duration::from_millis(50);
/// Busy main lanes get parity while the group orders less than this, which filler cannot reach at the default capacity.
const MAX_PARITY_BYTES_PER_S: u64 = 40_000_000;
/// The group must also order less than this fraction of the uplink, which shards load more than pushes do.
const PUSH_PARITY_UPLINK_DIVISOR: u64 = 3;
const SHARD_PARITY_UPLINK_DIVISOR: u64 = 5;
/// Half of the default quota of a link.
const MAX_PARITY_LANE_BYTES_PER_S: u64 = 6_000_000;
/// Idle links carry too few frames to show loss, so a lane's first shards get parity for this long.
const LOSS_DETECTION_TIME: Duration = Duration::from_secs(2);
const RATE_SAMPLES_PER_S: u64 = 5;
const RATE_SAMPLE_INTERVAL: Duration = Duration::from_millis(1_000 / RATE_SAMPLES_PER_S);
/// The samples over which each lane averages the group's traffic. Large messages come in clusters.
const RATE_SAMPLE_COUNTS: [u64; 2] = [5, 25];

#[derive(Debug, Default)]
struct OwnLane {
    /// Each batch up to this one is either in `sequences` or left to direct pushes.
    decided_sequence: u64,
    /// The unordered batches that travel by dispersal.
    sequences: BTreeSet<u64>,
    sent_sequence: u64,
    /// Since when a quorum's credit covers the next run.
    covered_since: Option<Instant>,
    /// The highest sequence that a quorum advertises, and since when a higher one is outstanding.
    settled: (u64, Instant),
}

#[derive(Debug, Default)]
pub(super) struct Dispersal {
    incarnation: Option<u64>,
    /// The main lane and the bulk lane.
    lanes: [OwnLane; 2],
    direct_budget: Option<TokenBucket>,
    hot_since: Instant,
    hot_until: Instant,
    disabled_until: Instant,
    has_enough_relays: bool,
    /// The sum of all lanes' final offsets, and when it was taken.
    offset_sample: (u64, Instant),
    /// Moving averages, for the main lane and for the bulk lane.
    group_bytes_per_s: [u64; 2],
}

impl Dispersal {
    /// Returns whether the own batch travels by dispersal, so that it is not pushed.
    pub fn is_dispersed(&self, lane: LaneId, sequence: u64) -> bool {
        self.lanes[usize::from(lane.is_bulk())].sequences.contains(&sequence)
    }
}

impl Replica {
    /// Returns whether new batches of an own lane, `pending_bytes` in all, are dispersed.
    pub(super) fn is_dispersal_preferred(&self, lane: LaneId, pending_bytes: u64) -> bool {
        let (now, state) = (self.now.instant, &self.dispersal);
        let is_faster = if lane.is_bulk() {
            let extra_hop = self.timing.own_round_trip / 2 + Duration::from_millis(10);
            // A direct push that overtook a dispersed run would not extend the receiver's chain.
            !state.lanes[1].sequences.is_empty()
                || self.get_transmission_time(pending_bytes * self.get_other_members().len() as u64)
                    > extra_hop
        } else {
            now < state.hot_until
        };
        let is_affordable = state.group_bytes_per_s[usize::from(lane.is_bulk())]
            <= self.config.uplink_bytes_per_s / DISPERSED_UPLINK_DIVISOR;
        is_faster && is_affordable && state.has_enough_relays && now >= state.disabled_until
    }

    /// Returns what a message costs of the admission rate, which is the uplink divided by the number of peers.
    pub(super) fn get_admission_charge(&self, lane: LaneId, charge_bytes: u64) -> u64 {
        if self.is_dispersal_preferred(lane, charge_bytes) {
            charge_bytes * DISPERSED_UPLINK_DIVISOR / (self.membership.thresholds.member_count as u64 - 1)
        } else {
            charge_bytes
        }
    }

    /// Returns whether the group's load is so low that loss does not mean congestion, even if one lane is busy.
    fn is_group_load_light(&self, uplink_divisor: u64) -> bool {
        self.dispersal.group_bytes_per_s[0]
            <= MAX_PARITY_BYTES_PER_S.min(self.config.uplink_bytes_per_s / uplink_divisor)
    }

    /// Returns whether the uplink has room for the own main lane's pushes as datagrams, which are not paced.
    pub(super) fn is_parity_affordable(&self) -> bool {
        // The group's rate counts only ordered bytes, so it stays low while datagrams overload the group.
        let commit_time = 3 * self.timing.round_trip;
        let lane = LaneId::main_of(self.id);
        let max_unadvertised_bytes = MAX_PARITY_LANE_BYTES_PER_S * commit_time.as_millis() as u64 / 1_000;
        self.is_group_load_light(PUSH_PARITY_UPLINK_DIVISOR)
            && (self.get_unordered_bytes(lane) < max_unadvertised_bytes
                || self.get_lane(lane).get_head().offset
                    < self.find_quorum_offset(lane) + max_unadvertised_bytes)
            && (self.now.instant >= self.dispersal.hot_until || self.is_dispersal_preferred(lane, 0))
    }

    fn get_transmission_time(&self, size_bytes: u64) -> Duration {
        Duration::from_micros(size_bytes * 1_000_000 / self.config.uplink_bytes_per_s.max(1))
    }

    pub(super) fn disperse_batches(&mut self) {
        let incarnation = self.lane_watch.incarnations[self.id.to_index()];
        if std::mem::replace(&mut self.dispersal.incarnation, incarnation) != incarnation {
            self.dispersal.lanes = Default::default();
        }
        for lane in LaneId::both_of(self.id) {
            self.classify_batches(lane);
            while self.disperse_next_run(lane).is_some() {}
        }
    }

    /// Decides for each newly published batch whether it is dispersed.
    fn classify_batches(&mut self, lane: LaneId) {
        let (now, index) = (self.now.instant, usize::from(lane.is_bulk()));
        let published_sequence = self.own_lanes.published_sequences[index];
        let decided_sequence =
            std::mem::replace(&mut self.dispersal.lanes[index].decided_sequence, published_sequence);
        if decided_sequence >= published_sequence {
            return;
        }
        let batches = (self.lanes[lane.to_index()].get_chain_after(decided_sequence))
            .take_while(|batch| batch.header.sequence <= published_sequence);
        let (sequences, charges): (Vec<u64>, Vec<u64>) =
            batches.map(|batch| (batch.header.sequence, batch.charge_bytes)).unzip();
        let pending_bytes = charges.iter().sum::<u64>();
        if !lane.is_bulk() {
            let (rate, peer_count) = (
                self.config.uplink_bytes_per_s / 100 * MAX_DIRECT_UPLINK_PERCENT,
                self.get_other_members().len() as u64,
            );
            // The switch must come before the optimistic window opens, or the queued copies get the lane reported.
            let burst = rate / 10;
            let budget = self.dispersal.direct_budget.get_or_insert_with(|| TokenBucket::new(rate, burst));
            if !budget.try_consume(now, pending_bytes * peer_count) {
                if now >= self.dispersal.hot_until {
                    self.dispersal.hot_since = now;
                }
                self.dispersal.hot_until = now + HOT_DURATION;
            }
        }
        if self.is_dispersal_preferred(lane, pending_bytes) {
            self.dispersal.lanes[index].sequences.extend(sequences);
        }
    }

    /// Sends the shards of the next run. `None` if there is no run, or if too few members have granted credit for it.
    fn disperse_next_run(&mut self, lane: LaneId) -> Option<()> {
        let (now, index) = (self.now.instant, usize::from(lane.is_bulk()));
        let state = &self.dispersal.lanes[index];
        let first =
            self.get_lane(lane).get_chain_batch(*state.sequences.range(state.sent_sequence + 1..).next()?)?;
        let (start_offset, incarnation) = (first.to_parent_tip().offset, first.header.incarnation);
        let run: Vec<Arc<Batch>> = (self.get_lane(lane).get_chain_after(first.header.sequence - 1))
            .take_while(|batch| {
                state.sequences.contains(&batch.header.sequence)
                    && batch.header.offset - start_offset <= MAX_RUN_BYTES
            })
            .cloned()
            .collect();
        let last = run.last()?.header;
        let relays = self.select_relays(lane, last.offset);
        if relays.len() < MIN_RELAY_COUNT.max(self.membership.thresholds.quorum - 1) {
            return None;
        }
        if lane.is_bulk() && relays != self.select_relays(lane, 0) {
            let covered_since = *self.dispersal.lanes[index].covered_since.get_or_insert(now);
            self.is_due(covered_since + CREDIT_GRACE).then_some(())?;
        }
        let state = &mut self.dispersal.lanes[index];
        (state.sent_sequence, state.covered_since) = (last.sequence, None);

        let run = encode(&run.iter().map(|batch| &batch.encoding).collect::<Vec<_>>());
        let run_bytes = run.len() as u32;
        let shards = encode_shards(run, relays.len());
        let shard_digests = shards.iter().map(|shard| compute_shard_digest(shard)).collect();
        let manifest = Arc::new(Manifest { incarnation, start_offset, run_bytes, relays, shard_digests });
        let channel = if lane.is_bulk() { Channel::Bulk } else { Channel::Batch };
        for (relay, bytes) in relays.iter().zip(shards) {
            let shard = Shard { lane, end_offset: last.offset, manifest: Some(manifest.clone()), bytes };
            let frame = Frame::Shard(shard).encode();
            let has_parity = self.needs_shard_parity(lane, self.dispersal.hot_since, relay, &frame);
            if has_parity {
                self.send_frame(relay, Channel::Protected, frame.clone());
            }
            // A member that lacks the manifest can restore nothing, so a lossy link carries both copies.
            if !has_parity || self.get_peer(relay).is_lossy(now) {
                self.send_frame(relay, channel, frame);
            }
        }
        Some(())
    }

    /// Returns whether a shard is sent as protected datagrams. On a stream, a loss also delays the following runs.
    pub(super) fn needs_shard_parity(
        &self,
        lane: LaneId,
        dispersed_since: Instant,
        receiver: ReplicaId,
        frame: &[u8],
    ) -> bool {
        let (now, receiver) = (self.now.instant, self.get_peer(receiver));
        !lane.is_bulk()
            && frame.len() <= MAX_PROTECTED_FRAME_BYTES
            && (receiver.is_lossy(now) || now - dispersed_since < LOSS_DETECTION_TIME)
            && !receiver.is_congested()
            && self.is_group_load_light(SHARD_PARITY_UPLINK_DIVISOR)
    }

    /// Returns the responsive members whose standing request for `lane` covers `offset`.
    fn select_relays(&self, lane: LaneId, offset: u64) -> MemberSet {
        self.select_members(|peer| {
            let request = peer.link.as_ref().and_then(|link| link.standing_requests.get(&lane));
            peer.is_responsive(self.now.instant)
                && request.is_some_and(|request| request.limit_offset >= offset)
        })
    }

    pub(super) fn watch_dispersal(&mut self) {
        let now = self.now.instant;
        let (sampled_offset, sampled_at) = self.dispersal.offset_sample;
        if now - sampled_at >= RATE_SAMPLE_INTERVAL {
            let offset = self.lanes.iter().map(|lane| lane.get_final_tip().offset).fold(0, u64::wrapping_add);
            let relay_count = self.select_relays(LaneId::main_of(self.id), 0).len();
            let (state, uplink_bytes_per_s) = (&mut self.dispersal, self.config.uplink_bytes_per_s);
            // The bound keeps a start or a catch-up from counting as seconds of overload.
            let added_bytes =
                offset.saturating_sub(sampled_offset).min(uplink_bytes_per_s / RATE_SAMPLES_PER_S);
            for (average, count) in state.group_bytes_per_s.iter_mut().zip(RATE_SAMPLE_COUNTS) {
                *average = *average / count * (count - 1) + added_bytes * RATE_SAMPLES_PER_S / count;
            }
            state.offset_sample = (offset, now);
            state.has_enough_relays =
                relay_count >= MIN_RELAY_COUNT.max(self.membership.thresholds.quorum - 1);
        }
        for lane in LaneId::both_of(self.id) {
            self.watch_dispersed_lane(lane);
        }
    }

    /// Leaves the lane to direct pushes if a quorum's adverts have stopped short of its dispersed batches.
    fn watch_dispersed_lane(&mut self, lane: LaneId) {
        let (now, index) = (self.now.instant, usize::from(lane.is_bulk()));
        let final_tip = self.get_lane(lane).get_final_tip();
        let state = &mut self.dispersal.lanes[index];
        state.sequences.retain(|&sequence| sequence > final_tip.sequence);
        let Some(&last_sequence) = state.sequences.last() else {
            state.settled.1 = now;
            return;
        };
        let members = self.get_other_members().iter();
        let advertised = members.map(|member| self.get_peer(member).get_advertised_sequence(&final_tip));
        let settled_sequence = select_largest(advertised, self.membership.thresholds.quorum - 1)
            .unwrap_or(0)
            .max(final_tip.sequence);
        let timeout = 3 * self.timing.round_trip
            + Duration::from_millis(300)
            + 2 * self.timing.noise
            + self.get_transmission_time(4 * self.get_unordered_bytes(lane));
        let state = &mut self.dispersal.lanes[index];
        if settled_sequence > state.settled.0 || settled_sequence >= last_sequence {
            state.settled = (settled_sequence, now);
        } else if now - state.settled.1 > timeout {
            tracing::debug!(?lane, settled_sequence, "a dispersal timed out");
            state.sequences.clear();
            (self.dispersal.disabled_until, self.push_due_at) = (now + FAILURE_BACKOFF, now);
            let links = self.peers.iter_mut().filter_map(|peer| peer.link.as_mut());
            for request in links.filter_map(|link| link.standing_requests.get_mut(&lane)) {
                request.sent_sequence = 0;
            }
        }
    }
}
