//! Keeps an unsigned snapshot of the own service where no certified one can stand in for it.
//!
//! Invariants:
//! - A member has one from its first message until a snapshot is certified, to recompute the results that it misses.
//! - A pruning follower keeps the blocks after its newest one, since the members may not run its service, unless it
//!   has diverged.
//! - One is restored only into the log that it was taken from, and not after the service has diverged from the members.
//!
//! Disk: one snapshot, and a second while it is written.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, atomic::Ordering, mpsc},
    time::{Duration, Instant},
};

use stockade_replica::SnapshotManifest;
use stockade_types::{DeliverySummary, Digest, is_bug_planted};

use super::Applier;
use crate::service::{ServiceError, snapshots::SnapshotStore};

/// Below the data directory.
const DIRECTORY: &str = "initial-state";
/// A member's block waits this long for the write, which then continues during later blocks.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// A failed attempt can close the service's connection.
const MAX_MEMBER_ATTEMPTS: usize = 3;
/// After an attempt, a follower waits for this time plus [`PAUSE_FACTOR`] times that attempt's duration.
const MIN_PAUSE: Duration = Duration::from_secs(5);
const PAUSE_FACTOR: u32 = 3;

pub(in crate::service) struct LocalSnapshots {
    directory: PathBuf,
    /// `None` while the directory is missing or unreadable.
    store: Option<Arc<SnapshotStore>>,
    /// The start of the running write, and a channel that closes at its end.
    write: Option<(Instant, mpsc::Receiver<()>)>,
    attempt_count: usize,
    /// Of the newest attempt.
    attempted_height: Option<u64>,
    /// Whether the service has attached since that attempt.
    has_new_connection: bool,
    next_attempt_at: Instant,
}

impl LocalSnapshots {
    pub fn open(data_directory: &std::path::Path) -> Self {
        let directory = data_directory.join(DIRECTORY);
        Self {
            store: directory
                .exists()
                .then(|| SnapshotStore::open(directory.clone()).ok().map(Arc::new))
                .flatten(),
            directory,
            write: None,
            attempt_count: 0,
            attempted_height: None,
            has_new_connection: false,
            next_attempt_at: Instant::now(),
        }
    }

    fn get_height(&self) -> Option<u64> {
        self.store.as_ref()?.list_ids().last().map(|id| id.height)
    }

    /// Returns whether the running write, if there is one, has ended within `timeout`.
    fn wait_for_write(&mut self, timeout: Duration) -> bool {
        let has_ended = |(_, completion): &mut (_, mpsc::Receiver<()>)| {
            completion.recv_timeout(timeout) != Err(mpsc::RecvTimeoutError::Timeout)
        };
        if let Some((started_at, _)) = self.write.take_if(has_ended) {
            self.next_attempt_at = Instant::now() + MIN_PAUSE + PAUSE_FACTOR * started_at.elapsed();
        }
        self.write.is_none()
    }

    pub fn record_new_connection(&mut self) {
        self.has_new_connection = true;
    }

    pub fn delete_all(&mut self) {
        self.wait_for_write(Duration::MAX);
        (self.store, self.attempted_height, self.attempt_count) = (None, None, 0);
        fs::remove_dir_all(&self.directory).ok();
    }
}

impl Applier {
    /// Returns `None` if the log has neither that block nor the next.
    fn read_summary_digest(&self, height: u64) -> Option<Digest> {
        let read_summary = |height| self.reader.read_block(height).ok().map(|block| block.summary);
        (read_summary(height + 1).map(|summary| summary.previous))
            .or_else(|| Some(read_summary(height)?.compute_digest()))
    }

    /// Returns the newest one, unless a recovery has abandoned its block. It waits for the running write.
    pub(super) fn find_local_snapshot(&mut self) -> Option<(Arc<SnapshotStore>, Arc<SnapshotManifest>)> {
        self.local_snapshots.wait_for_write(Duration::MAX);
        let store = self.local_snapshots.store.clone()?;
        let manifest = store.get_manifest(*store.list_ids().last()?)?;
        let summary_digest = store.read_replica_state(&manifest).ok()?;
        // Earlier releases stored no digest, and only the state before the first message.
        let is_in_log = summary_digest.is_empty()
            || self.read_summary_digest(manifest.height).is_some_and(|digest| digest.0[..] == summary_digest);
        is_in_log.then_some((store, manifest))
    }

    /// The service has applied the block at `height`, and no later one.
    fn start_local_snapshot(&mut self, height: u64) {
        let Some(summary_digest) = self.read_summary_digest(height) else { return };
        let (local, started_at) = (&mut self.local_snapshots, Instant::now());
        (local.attempted_height, local.has_new_connection) = (Some(height), false);
        (local.attempt_count, local.next_attempt_at) = (local.attempt_count + 1, started_at + MIN_PAUSE);
        let mut start_write = || -> Result<_, ServiceError> {
            // A service that restores the snapshot skips these blocks.
            self.results.store.sync_results()?;
            let store = match local.store.clone() {
                Some(store) => store,
                None => local.store.insert(SnapshotStore::open(local.directory.clone())?.into()).clone(),
            };
            let state = self.application.create_snapshot(height)?;
            Ok(self.jobs.store_local_snapshot(store, (height, summary_digest), state))
        };
        match start_write() {
            Ok(completion) => local.write = Some((started_at, completion)),
            Err(error) => tracing::warn!(height, %error, "cannot store the service's state"),
        }
    }

    /// Call it before the service applies `block`. A failure costs only the replay.
    pub(super) fn store_member_snapshot(&mut self, block: &DeliverySummary) {
        let (local, height) = (&mut self.local_snapshots, block.height - 1);
        // An attempt that has closed the connection itself is not repeated.
        local.has_new_connection &= local.attempted_height != Some(height);
        let is_due = local.attempted_height.is_none()
            || (local.has_new_connection && local.attempt_count < MAX_MEMBER_ATTEMPTS);
        // The certifications of the stored snapshots are unknown just after a start.
        if is_due
            && block.message_count > 0
            && self.results.prover.get_signer().is_some()
            && local.wait_for_write(Duration::ZERO)
            && local.get_height().is_none()
            && (block.first_index == 0 || self.store.list_ids().is_empty())
            && !self.has_service_snapshot(0)
            && !self.progress.is_disputed()
        {
            self.start_local_snapshot(height);
            self.local_snapshots.wait_for_write(WRITE_TIMEOUT);
        }
    }

    /// Replaces a follower's snapshot once it keeps expired blocks, and tells the event loop which blocks it needs.
    pub(super) fn update_follower_snapshot(&mut self, applied_height: u64) {
        if self.results.prover.get_signer().is_some() || !self.local_snapshots.wait_for_write(Duration::ZERO)
        {
            return;
        }
        let local = &self.local_snapshots;
        let height = local.get_height();
        // A service that cannot create snapshots must not fill the disk.
        let is_waived = (local.attempted_height > height
            && (height.is_none() || !self.reader.get_disk_usage().has_spare_space))
            || is_bug_planted("follower_prunes_above_its_snapshot");
        let first_height = if is_waived { u64::MAX } else { height.unwrap_or(0) + 1 };
        self.progress.first_replayed_height.store(first_height, Ordering::Relaxed);
        if height.unwrap_or(0) < self.results.get_expired_height().min(applied_height)
            && Instant::now() >= local.next_attempt_at
            && !self.progress.is_disputed()
        {
            self.start_local_snapshot(applied_height);
        }
    }
}
