//! Keeps one snapshot, and the blocks after it, for the peers that are using it.
//!
//! Invariant: a pin ends when no peer states its height, at its deadline, or when spare disk space runs out. Grants go
//! round-robin, and wait for a peer whose snapshot was deleted during another's pin. So a hostile member delays pruning by
//! one deadline, which is at most [`MAX_WRITER_DURATION`], and another's pin by two.
//! Rationale: consecutive snapshots share no chunk, so a download cannot continue with the next one.
//! Memory: one duration per member.

use std::{collections::BTreeMap, time::Duration};

use stockade_types::{Instant, ReplicaId, is_bug_planted};

use crate::SnapshotUse;
use crate::tuning::pin::{BASE_DURATION, MAX_WRITER_DURATION, MIN_BYTES_PER_S};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum GrantState {
    /// The peer's snapshot was deleted. The grant waits until it states one that is held.
    Reserved,
    Pinned,
}

#[derive(Clone, Copy, Debug)]
struct Grant {
    peer: ReplicaId,
    state: GrantState,
    snapshot_use: SnapshotUse,
    duration: Duration,
    started_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct SnapshotPin {
    grant: Option<Grant>,
    /// The peer of the current or the last grant.
    last_peer: Option<ReplicaId>,
    /// By peer: twice the duration of its last grant as a writer that expired.
    writer_durations: BTreeMap<ReplicaId, Duration>,
}

impl SnapshotPin {
    pub fn get_height(&self) -> Option<u64> {
        self.grant
            .filter(|grant| grant.state == GrantState::Pinned)
            .map(|grant| grant.snapshot_use.get_height())
    }

    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.writer_durations.remove(&peer);
    }

    /// Ends or grants the pin. A pin that has expired is not granted again in the same call, so that the caller can delete
    /// its snapshot. `sizes_bytes` has the size of each held snapshot, by height.
    pub fn update_grant(
        &mut self,
        now: Instant,
        uses: &BTreeMap<ReplicaId, SnapshotUse>,
        sizes_bytes: &BTreeMap<u64, u64>,
        has_spare_space: bool,
    ) {
        let is_held = |snapshot_use: &SnapshotUse| sizes_bytes.contains_key(&snapshot_use.get_height());
        let is_needed = |grant: &Grant| {
            let is_stated = uses.values().any(|other| other.get_height() == grant.snapshot_use.get_height());
            grant.state == GrantState::Reserved || (is_stated && is_held(&grant.snapshot_use))
        };
        self.grant.take_if(|grant| !has_spare_space || !is_needed(grant));
        if let Some(grant) = self.grant.take_if(|grant| now - grant.started_at >= grant.duration) {
            if matches!(grant.snapshot_use, SnapshotUse::Write { .. }) {
                self.writer_durations.insert(grant.peer, (2 * grant.duration).min(MAX_WRITER_DURATION));
            }
            return;
        }
        // A later height is that of a snapshot which this replica has yet to write.
        let newest_height = sizes_bytes.keys().next_back().copied();
        let requests =
            uses.iter().filter(|(_, snapshot_use)| Some(snapshot_use.get_height()) <= newest_height);
        let request = match self.grant {
            None if has_spare_space && !is_bug_planted("snapshot_in_use_is_deleted") => {
                requests.min_by_key(|&(&peer, _)| (Some(peer) <= self.last_peer, peer))
            }
            Some(Grant { state: GrantState::Reserved, peer, .. }) => {
                uses.get_key_value(&peer).filter(|(_, snapshot_use)| is_held(snapshot_use))
            }
            _ => None,
        };
        let Some((&peer, &snapshot_use)) = request else { return };
        let size_bytes = sizes_bytes.get(&snapshot_use.get_height());
        let duration = BASE_DURATION + Duration::from_secs(size_bytes.unwrap_or(&0) / MIN_BYTES_PER_S);
        let duration = match (snapshot_use, self.writer_durations.get(&peer)) {
            (SnapshotUse::Write { .. }, Some(&writer_duration)) => duration.max(writer_duration),
            _ => duration,
        };
        let state = if size_bytes.is_some() { GrantState::Pinned } else { GrantState::Reserved };
        (self.grant, self.last_peer) =
            (Some(Grant { peer, state, snapshot_use, duration, started_at: now }), Some(peer));
    }
}
