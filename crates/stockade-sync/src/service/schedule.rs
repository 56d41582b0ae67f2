//! Decides after which blocks a replica takes a snapshot.
//!
//! Invariant: a replica inherits an interval only if a correct member without a service is configured with it. Its own
//! snapshots have no service state, so they would dispute those of members with a service.
//! Rationale: a certificate needs `f + 1` signers, so one outage stops all pruning unless `2f + 1` members take snapshots.
//! Memory: two states of the replica, while the log ends with a recovery.

use std::{collections::BTreeMap, num::NonZeroU64};

use stockade_types::{FinalBlock, MemberSet, Membership, ReplicaId};

use super::{Certifier, ServiceOutput, SnapshotSource};
use crate::tuning::plan::MAX_LIVE_LAG_BLOCKS;
use crate::tuning::schedule::{
    MIN_SNAPSHOT_PERIOD_MS, NOMINAL_BLOCK_INTERVAL_MS, ON_DEMAND_SNAPSHOT_INTERVAL_BLOCKS,
    SLOW_BLOCK_INTERVAL_MS,
};
use crate::{PeerInventory, SnapshotPolicy};

#[derive(Debug, Default)]
pub(crate) struct SnapshotSchedule {
    pub policy: SnapshotPolicy,
    /// Whether a linked peer claims a height below a block that this replica and `q - 1` peers have lost.
    pub is_snapshot_demanded: bool,
    /// See [`crate::CatchUp::with_recovery_snapshots`].
    pub recovery_snapshots: Vec<SnapshotSource>,
}

impl SnapshotSchedule {
    /// Adopts, replaces or drops the inherited interval. It is kept during an outage of the members that state it.
    pub fn inherit_interval(
        &mut self,
        peers: &PeerInventory,
        membership: &Membership,
        replica: ReplicaId,
    ) -> Option<ServiceOutput> {
        if matches!(self.policy, SnapshotPolicy::Configured { .. }) {
            return None;
        }
        let (mut counts, mut service_count) = (BTreeMap::<NonZeroU64, usize>::new(), 0);
        let mut unconfigured_members = MemberSet::EMPTY.with(replica);
        for (peer, inventory) in
            peers.iter_inventories().filter(|(peer, _)| membership.members.contains(*peer))
        {
            match inventory.snapshot_policy {
                SnapshotPolicy::Configured { has_service: true, .. } => service_count += 1,
                SnapshotPolicy::Configured { interval_blocks, .. } => {
                    *counts.entry(interval_blocks).or_default() += 1
                }
                SnapshotPolicy::Inherited { .. } | SnapshotPolicy::None => {
                    _ = unconfigured_members.insert(peer)
                }
            }
        }
        let (one_honest, previous) = (membership.thresholds.one_honest, self.policy.get_interval_blocks());
        let stated = counts.into_iter().find(|&(_, count)| count >= one_honest).map(|(interval, _)| interval);
        let is_obsolete =
            service_count >= one_honest || (membership.members - unconfigured_members).is_empty();
        let interval_blocks = stated.or(previous).filter(|_| !is_obsolete);
        if interval_blocks == previous {
            return None;
        }
        tracing::info!(interval_blocks, "inherited the snapshot interval of the other members");
        self.policy = SnapshotPolicy::from_inherited_interval(interval_blocks);
        Some(ServiceOutput::StoreInheritedInterval(interval_blocks))
    }

    /// Returns the snapshots of a recovery that are due at the delivered `height`, each once.
    pub fn take_recovery_snapshots(&mut self, height: u64, certifier: &Certifier) -> Vec<ServiceOutput> {
        if self.recovery_snapshots.last().is_some_and(|source| source.height != height) {
            self.recovery_snapshots.clear();
        }
        if self.policy == SnapshotPolicy::None {
            return Vec::new();
        }
        let sources =
            self.recovery_snapshots.drain(..).filter(|source| !certifier.has_snapshot_at(source.height));
        sources.map(|source| ServiceOutput::CreateSnapshot(source.into())).collect()
    }

    pub fn is_snapshot_due(
        &self,
        block: &FinalBlock,
        parent_timestamp_ms: u64,
        group_height: u64,
        certifier: &Certifier,
    ) -> bool {
        let demanded_interval = self.is_snapshot_demanded.then_some(ON_DEMAND_SNAPSHOT_INTERVAL_BLOCKS);
        let Some(interval_blocks) = self.policy.get_interval_blocks().map(u64::from).or(demanded_interval)
        else {
            return false;
        };
        let (height, timestamp_ms) = (block.header.height, block.header.timestamp_ms);
        let period_ms = interval_blocks.saturating_mul(NOMINAL_BLOCK_INTERVAL_MS).max(MIN_SNAPSHOT_PERIOD_MS);
        let ends_period = height > 1
            && timestamp_ms / period_ms > parent_timestamp_ms / period_ms
            && timestamp_ms - parent_timestamp_ms >= SLOW_BLOCK_INTERVAL_MS;
        // A snapshot that the group has already replaced is of no use, unless a peer waits for its certificate.
        let needs_signature = certifier.needs_signature_at(height);
        let lag_blocks = group_height.saturating_sub(height);
        (height.is_multiple_of(interval_blocks) && (needs_signature || lag_blocks < interval_blocks))
            || (ends_period && (needs_signature || lag_blocks <= MAX_LIVE_LAG_BLOCKS))
    }
}
