//! The relay's part of dispersal: forwards the own shard of a run, and restores the run from the others' shards.
//!
//! Invariant: each offset of a lane is forwarded at most once, within the credit granted to its owner, and is charged
//! to the owner's relay budget. A shard that contradicts the manifest is blamed on nobody, since either the owner or
//! the relay may have lied. Restored batches are what the owner's link committed to, and count as its pushes.
//! Memory: a lane's incomplete runs count toward its window; [`MAX_EARLY_BYTES`] per relay.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use stockade_gossip::TokenBucket;
use stockade_types::{Batch, Channel, Instant, LaneId, MemberSet, Reason, ReplicaId};

use super::{Replica, ingress::Verdict};
use crate::{
    erasure::{MAX_RUN_BYTES, Manifest, get_data_shard_count},
    wire::{Frame, Shard},
};

/// A run that is incomplete after this time is dropped; its owner has pushed it by then.
const RUN_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds one relay's shards that overtook their manifest, each with [`EARLY_SHARD_CHARGE_BYTES`] added.
const MAX_EARLY_BYTES: usize = 384 << 10;
const EARLY_SHARD_CHARGE_BYTES: usize = 4 << 10;
/// Runs per second of all owners together, and of each owner beyond that. A run costs a frame per member.
const SHARED_RUNS_PER_S: u64 = 200;
const GUARANTEED_RUNS_PER_S: u64 = 3;
/// Covers the shards of two of the largest messages.
const BURST_BYTES: u64 = 8 << 20;

#[derive(Debug)]
struct RelayBudget {
    bytes: TokenBucket,
    runs: TokenBucket,
}

impl RelayBudget {
    fn new(bytes_per_s: u64, runs_per_s: u64) -> Self {
        Self {
            bytes: TokenBucket::new(bytes_per_s, BURST_BYTES.max(bytes_per_s / 2)),
            runs: TokenBucket::new(runs_per_s, (runs_per_s / 2).max(10)),
        }
    }

    fn try_consume(&mut self, now: Instant, size_bytes: u64) -> bool {
        self.runs.get_available(now) > 0
            && self.bytes.try_consume(now, size_bytes)
            && self.runs.try_consume(now, 1)
    }
}

#[derive(Debug)]
struct Run {
    manifest: Arc<Manifest>,
    received_at: Instant,
    /// The relays whose one shard has been checked.
    checked_relays: MemberSet,
    shards: Vec<(usize, Bytes)>,
}

#[derive(Debug, Default)]
pub(super) struct Reassembly {
    /// By lane and end offset.
    runs: BTreeMap<(LaneId, u64), Run>,
    /// Per lane: the incarnation and end offset of the newest manifest, and when it arrived.
    newest_runs: BTreeMap<LaneId, ((u64, u64), Instant)>,
    /// By relay, oldest first.
    early_shards: BTreeMap<ReplicaId, VecDeque<(Instant, Shard)>>,
    /// Half of the uplink, for any owner.
    shared_budget: Option<RelayBudget>,
    /// A quarter of the uplink in equal parts, which other owners cannot spend.
    guaranteed_budgets: BTreeMap<ReplicaId, RelayBudget>,
}

impl Replica {
    /// Returns whether the lane's batches currently take two hops to the members other than the leader.
    pub(super) fn is_dispersed_lane(&self, lane: LaneId) -> bool {
        if lane.get_owner() == self.id {
            return self.is_dispersal_preferred(lane, 0);
        }
        self.reassembly.newest_runs.get(&lane).is_some_and(|newest| self.now.instant - newest.1 < RUN_TIMEOUT)
    }

    /// Chunk relay: a shard is a whole batch, which its relay forwards to every member.
    pub(super) fn handle_shard(&mut self, peer: ReplicaId, mut shard: Shard) -> Verdict {
        let (now, lane, owner) = (self.now.instant, shard.lane, shard.lane.get_owner());
        let header = Batch::decode_header(&shard.bytes).map_err(|_| Reason::MalformedFrame)?;
        let manifest = shard.manifest.take().filter(|_| peer == owner);
        if header.lane != lane
            || header.sequence <= self.get_lane(lane).get_final_tip().sequence
            || (manifest.is_none() && self.get_lane(lane).get_batches_at(header.sequence).next().is_some())
        {
            return Ok(());
        }
        let batch = Batch::decode(self.membership.group_id, shard.bytes.clone())
            .map_err(|_| Reason::MalformedFrame)?;
        if !batch.verify_signature(&self.membership) {
            return Err(Reason::InvalidSignature);
        }
        self.accept_batch(Arc::new(batch), self.membership.epoch.parameters.get_window_bytes(lane));
        let newest = self.reassembly.newest_runs.entry(lane).or_default();
        newest.1 = now;
        if header.sequence > self.lanes[lane.to_index()].get_head().sequence {
            let grace = if lane.is_bulk() { self.timing.round_trip } else { self.timing.round_trip / 4 };
            self.lane_watch.add_fetch_target(lane, header.sequence, now + grace);
        }
        let Some(manifest) = manifest.filter(|_| (header.incarnation, header.offset) > newest.0) else {
            return Ok(());
        };
        newest.0 = (header.incarnation, header.offset);
        if self.charge_relay_budget(owner, (shard.bytes.len() * manifest.relays.len()) as u64) {
            let skipped = if lane.is_bulk() { owner } else { self.get_leader() };
            let frame = Frame::Shard(shard).encode();
            for receiver in
                (manifest.relays & self.get_other_members()).without(owner).without(skipped).iter()
            {
                self.send_frame(receiver, Channel::Bulk, frame.clone());
            }
        }
        Ok(())
    }

    fn charge_relay_budget(&mut self, owner: ReplicaId, size_bytes: u64) -> bool {
        let (now, uplink_bytes_per_s) = (self.now.instant, self.config.uplink_bytes_per_s);
        let guaranteed_bytes_per_s = uplink_bytes_per_s / 4 / self.membership.thresholds.member_count as u64;
        let is_hostile = self.get_peer(owner).is_hostile;
        let Reassembly { shared_budget, guaranteed_budgets, .. } = &mut self.reassembly;
        let shared =
            shared_budget.get_or_insert_with(|| RelayBudget::new(uplink_bytes_per_s / 2, SHARED_RUNS_PER_S));
        let guaranteed = (guaranteed_budgets.entry(owner))
            .or_insert_with(|| RelayBudget::new(guaranteed_bytes_per_s, GUARANTEED_RUNS_PER_S));
        !is_hostile && (shared.try_consume(now, size_bytes) || guaranteed.try_consume(now, size_bytes))
    }

    /// Adds a forwarded shard to its run, and stores the run's batches once enough shards have arrived.
    fn add_shard(&mut self, relay: ReplicaId, Shard { lane, end_offset, bytes, .. }: Shard) {
        let Some(run) = self.reassembly.runs.get_mut(&(lane, end_offset)) else { return };
        if !run.checked_relays.insert(relay) {
            return;
        }
        run.shards.extend(run.manifest.verify_shard(relay, &bytes).map(|index| (index, bytes)));
        if run.shards.len() < get_data_shard_count(run.manifest.relays.len()) {
            return;
        }
        let batches = run.manifest.decode_batches(&run.shards);
        self.reassembly.runs.remove(&(lane, end_offset));
        let owner = lane.get_owner();
        let is_in_run = |encoding: &Bytes| {
            Batch::decode_header(encoding)
                .is_ok_and(|header| header.lane == lane && header.offset <= end_offset)
        };
        let verdict = batches
            .filter(|batches| batches.iter().all(is_in_run))
            .ok_or(Reason::MalformedFrame)
            .and_then(|batches| {
                batches.into_iter().try_for_each(|encoding| self.accept_pushed_batch(owner, encoding, false))
            });
        if let Err(reason) = verdict {
            self.blame_member(owner, reason);
        }
    }

    pub(super) fn expire_runs(&mut self) {
        let (now, lanes, state) = (self.now.instant, &self.lanes, &mut self.reassembly);
        let is_needed = |lane: LaneId, end_offset, received_at| {
            end_offset > lanes[lane.to_index()].get_head().offset && now - received_at < RUN_TIMEOUT
        };
        state.runs.retain(|&(lane, end_offset), run| is_needed(lane, end_offset, run.received_at));
        state.early_shards.retain(|_, shards| {
            shards.retain(|(received_at, shard)| is_needed(shard.lane, shard.end_offset, *received_at));
            !shards.is_empty()
        });
    }
}
