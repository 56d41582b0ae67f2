//! Keeps one snapshot, and the blocks after it, for the peers that are using it.
//!
//! Invariant: a pin ends when no peer states its height, at its deadline, or when spare disk space runs out. Grants go
//! round-robin, so a hostile member delays another's pin, and pruning, by one deadline: at most [`MAX_WRITER_DURATION`].
//! Rationale: consecutive snapshots share no chunk, so a download cannot continue with the next one.
//! Memory: one counter per member.

use std::{collections::BTreeMap, time::Duration};

use stockade_types::{Instant, ReplicaId};

use crate::SnapshotUse;
use crate::tuning::pin::{BASE_DURATION, MAX_WRITER_DURATION, MIN_BYTES_PER_S};

#[derive(Clone, Copy, Debug)]
struct Grant {
    snapshot_use: SnapshotUse,
    duration: Duration,
    started_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct SnapshotPin {
    grant: Option<Grant>,
    /// The peer of the current or the last grant.
    grantee: Option<ReplicaId>,
    /// By peer: twice the duration of its last grant as a writer that expired.
    writer_durations: BTreeMap<ReplicaId, Duration>,
}

impl SnapshotPin {
    pub fn get_height(&self) -> Option<u64> {
        self.grant.map(|grant| grant.snapshot_use.get_height())
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.writer_durations.remove(&peer);
    }

    /// Ends or grants the pin. A pin that has expired is not granted again in the same call, so that the caller can delete
    /// its snapshot. `get_size_bytes` returns the size of the held snapshot at a height.
    pub fn update_grant(
        &mut self,
        now: Instant,
        uses: &BTreeMap<ReplicaId, SnapshotUse>,
        get_size_bytes: impl Fn(u64) -> Option<u64>,
        has_spare_space: bool,
    ) {
        let is_used = |height| uses.values().any(|snapshot_use| snapshot_use.get_height() == height);
        let is_needed = |height| has_spare_space && is_used(height) && get_size_bytes(height).is_some();
        self.grant.take_if(|grant| !is_needed(grant.snapshot_use.get_height()));
        if let Some(grant) = self.grant.take_if(|grant| now - grant.started_at >= grant.duration) {
            if let (SnapshotUse::Write { .. }, Some(peer)) = (grant.snapshot_use, self.grantee) {
                self.writer_durations.insert(peer, (2 * grant.duration).min(MAX_WRITER_DURATION));
            }
            return;
        }
        if self.grant.is_some() || !has_spare_space {
            return;
        }
        let requests = uses.iter().filter_map(|(&peer, &snapshot_use)| {
            Some((peer, snapshot_use, get_size_bytes(snapshot_use.get_height())?))
        });
        let next_request = requests.min_by_key(|&(peer, ..)| (Some(peer) <= self.grantee, peer));
        let Some((peer, snapshot_use, size_bytes)) = next_request else { return };
        let duration = BASE_DURATION + Duration::from_secs(size_bytes / MIN_BYTES_PER_S);
        let duration = match (snapshot_use, self.writer_durations.get(&peer)) {
            (SnapshotUse::Write { .. }, Some(&writer_duration)) => duration.max(writer_duration),
            _ => duration,
        };
        (self.grant, self.grantee) = (Some(Grant { snapshot_use, duration, started_at: now }), Some(peer));
    }
}
