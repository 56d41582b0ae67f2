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
            bytes: TokenBucket::new(bytes_per_s, BURST_BYTES.max(bytes_per_s.saturating_mul(2))),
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

    pub(super) fn handle_shard(&mut self, peer: ReplicaId, mut shard: Shard) -> Verdict {
        match (shard.manifest.take(), peer == shard.lane.get_owner()) {
            (Some(manifest), true) => return self.handle_manifest(manifest, shard),
            (None, false) => {}
            _ => return Err(Reason::MalformedFrame),
        }
        let lane = shard.lane;
        if self.reassembly.runs.contains_key(&(lane, shard.end_offset)) {
            self.add_shard(peer, shard);
        } else if shard.end_offset > self.get_lane(lane).get_head().offset {
            let early = self.reassembly.early_shards.entry(peer).or_default();
            early.push_back((self.now.instant, shard));
            while early.iter().map(|(_, shard)| shard.bytes.len() + EARLY_SHARD_CHARGE_BYTES).sum::<usize>()
                > MAX_EARLY_BYTES
            {
                early.pop_front();
            }
        }
        Ok(())
    }

    fn handle_manifest(&mut self, manifest: Arc<Manifest>, shard: Shard) -> Verdict {
        let (now, lane, end_offset) = (self.now.instant, shard.lane, shard.end_offset);
        let owner = lane.get_owner();
        let Some(link) = &self.get_peer(owner).link else { return Ok(()) };
        if end_offset > *link.granted_offsets.get(&lane).ok_or(Reason::UnrequestedDelivery)? {
            return Err(Reason::CreditOverrun);
        }
        if !manifest.is_well_formed(end_offset) {
            return Err(Reason::MalformedFrame);
        }
        let index = manifest.verify_shard(self.id, &shard.bytes).ok_or(Reason::WrongDigest)?;
        let newest = self.reassembly.newest_runs.get(&lane).map_or((0, 0), |newest| newest.0);
        // A restarted owner may repeat a run, and its view of the members may be an epoch apart.
        if self.lane_watch.incarnations[owner.to_index()] != Some(manifest.incarnation)
            || (manifest.incarnation, manifest.start_offset) < newest
            || end_offset <= self.get_lane(lane).get_final_tip().offset
            || !self.charge_relay_budget(owner, (shard.bytes.len() * manifest.relays.len()) as u64)
        {
            return Ok(());
        }
        self.reassembly.newest_runs.insert(lane, ((manifest.incarnation, end_offset), now));
        // The leader gets a main lane directly.
        let skipped = if lane.is_bulk() { owner } else { self.get_leader() };
        let requesters = self.select_members(|peer| {
            peer.is_responsive(now)
                && peer.link.as_ref().is_some_and(|link| !link.standing_requests.is_empty())
        });
        let frame = Frame::Shard(shard.clone()).encode();
        for receiver in (manifest.relays & requesters).without(owner).without(skipped).iter() {
            self.send_frame(receiver, Channel::Bulk, frame.clone());
        }

        let runs = self.reassembly.runs.range((lane, 0)..=(lane, u64::MAX));
        let used_bytes = runs.map(|(_, run)| u64::from(run.manifest.run_bytes)).sum::<u64>()
            + self.get_lane(lane).get_stored_bytes();
        if used_bytes > self.membership.epoch.parameters.get_window_bytes(lane) + MAX_RUN_BYTES {
            return Ok(());
        }
        let (checked_relays, shards) = (MemberSet::EMPTY.with(self.id), vec![(index, shard.bytes)]);
        self.reassembly
            .runs
            .insert((lane, end_offset), Run { manifest, received_at: now, checked_relays, shards });
        let mut early_shards = Vec::new();
        for (&relay, shards) in &mut self.reassembly.early_shards {
            let index =
                shards.iter().position(|(_, shard)| (shard.lane, shard.end_offset) == (lane, end_offset));
            early_shards
                .extend(index.and_then(|index| shards.remove(index)).map(|(_, shard)| (relay, shard)));
        }
        early_shards.into_iter().for_each(|(relay, shard)| self.add_shard(relay, shard));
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
                batches
                    .into_iter()
                    .try_for_each(|encoding| self.handle_credited_batch(owner, encoding, false))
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
