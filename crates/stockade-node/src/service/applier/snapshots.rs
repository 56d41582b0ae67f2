//! When the service creates and restores snapshots.
//!
//! Invariant: the results up to a snapshot are durable before it, since a service that restores it skips their blocks.

use std::{
    io::Read,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use stockade_replica::{ServiceInput, SnapshotManifest};
use stockade_storage::ReadError;
use stockade_types::is_bug_planted;

use super::{Applier, RETRY_DELAY, STORAGE_TIMEOUT, blocks::describe_store_failure};
use crate::service::{
    ServiceError, ServiceState, lock, results::ProofBarrier, snapshots::SnapshotStore, state::Outage,
};

/// Peers get this long to repair a damaged block, which keeps its results, before a snapshot replaces it.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3);
/// After a start, peers get this long to certify the stored snapshots before one is downloaded.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(1);

impl Applier {
    /// Returns whether a certified snapshot at `min_height` or above has the state of a service.
    pub(super) fn has_service_snapshot(&self, min_height: u64) -> bool {
        self.list_certified_snapshots(min_height).iter().any(|manifest| manifest.service_bytes.is_some())
    }

    /// Returns the stored ones from `min_height`, best first.
    pub(super) fn list_certified_snapshots(&self, min_height: u64) -> Vec<Arc<SnapshotManifest>> {
        let ids = lock(&self.progress.health).catch_up.certified_snapshots.clone();
        let ids = ids.into_iter().filter(|id| id.height >= min_height);
        ids.filter_map(|id| self.store.get_manifest(id)).collect()
    }

    /// A diverged service's snapshot is not signed. Only a required snapshot can fail the call, and it needs no
    /// `timestamp_ms`.
    pub(super) fn create_due_snapshot(
        &mut self,
        height: u64,
        timestamp_ms: Option<u64>,
    ) -> Result<(), Outage> {
        let is_allowed =
            |_: &_| !self.jobs.is_creating() && lock(&self.progress.health).get_diverged_height().is_none();
        let checkpoint = self.progress.take_checkpoint(height);
        let is_required = checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.is_required);
        let is_selected = checkpoint.is_some()
            && timestamp_ms.is_some_and(|ms| lock(&self.jobs.schedule).select_checkpoint(Instant::now(), ms));
        if !is_required && !is_selected {
            return Ok(());
        }
        while is_required && self.jobs.is_creating() && self.progress.is_running() {
            thread::sleep(RETRY_DELAY);
        }
        let Some(checkpoint) = checkpoint.filter(is_allowed) else { return Ok(()) };
        self.results.store.sync_results().map_err(describe_store_failure)?;
        if self.has_service_snapshot(0) && !self.jobs.is_creating() {
            self.local_snapshots.delete_all();
        }
        let previous_id = self.store.list_ids().into_iter().rfind(|id| id.height < height);
        let heights = previous_id.map_or(0, |id| id.height) + 1..=height;
        let open_state = || {
            let state = self.application.create_snapshot(height)?;
            let barrier = ProofBarrier { results: self.results.clone(), heights };
            // Each member of a recovery has restored, fetched or recomputed its results; see `missed_results`.
            Ok::<_, ServiceError>(Some(if is_required || is_bug_planted("snapshot_precedes_result_proofs") {
                state
            } else {
                Box::new(state.chain(barrier))
            }))
        };
        let result = self.jobs.create_snapshot(checkpoint.clone(), open_state).map_err(|error| {
            let message = format!("the service fails to create a snapshot at height {height}: {error}");
            Outage::new(ServiceState::Failing, message)
        });
        // The required heights are the last two of a recovery. A log that grows beyond them gets later snapshots.
        let is_awaited = || {
            is_required && self.progress.is_running() && self.progress.get_delivered_height() <= height + 1
        };
        while is_awaited() && self.jobs.is_creating() {
            self.answer_queries(height);
            thread::park_timeout(STORAGE_TIMEOUT);
        }
        if is_awaited() && self.store.list_ids().iter().all(|id| id.height != height) {
            self.progress.add_checkpoint(checkpoint);
            let message = format!("the recovery's snapshot at height {height} cannot be stored");
            return result.and(Err(Outage::new(ServiceState::Failing, message)));
        }
        // If the failure has closed the connection, the next block shows it.
        result.inspect_err(|outage| tracing::warn!("{}", outage.message)).ok();
        Ok(())
    }

    /// Restores a certified snapshot that includes the unreadable block at `height`, or asks for its download.
    pub(super) fn restore_snapshot(&mut self, height: u64, error: ReadError) -> Result<(), Outage> {
        let blocked_duration = self.record_blocked_height(height);
        let is_unconfirmed = matches!(error, ReadError::Damaged { .. })
            && self.reader.read_block(height).is_ok_and(|block| block.is_unconfirmed());
        let cause = match is_unconfirmed {
            true => "that block's record came from one holder, and is not confirmed".to_owned(),
            false => error.to_string(),
        };
        let outage = Outage::new(
            ServiceState::Restoring,
            format!(
                "the service waits for a certified snapshot with its state, because it needs height {height}: {cause}"
            ),
        );
        if !matches!(error, ReadError::Pruned { .. }) && blocked_duration < REPAIR_TIMEOUT {
            return Err(outage);
        }
        self.restore_or_request_snapshot(height, blocked_duration, outage)
    }

    /// Restores a certified snapshot above all blocks whose versions the service lacks, or asks for its download.
    /// Fails with `outage`, which is about the block at `height`, if the service lacks the newest version.
    pub(super) fn skip_unsupported_blocks(&mut self, height: u64, mut outage: Outage) -> Result<(), Outage> {
        let Some(min_height) = self.find_last_unsupported_height() else { return Err(outage) };
        outage.message += &format!(", or wait for a certified snapshot at height {min_height} or above");
        let blocked_duration = self.record_blocked_height(height);
        self.restore_or_request_snapshot(min_height, blocked_duration, outage)
    }

    /// Returns for how long the block at `height` has kept the service from continuing.
    fn record_blocked_height(&mut self, height: u64) -> Duration {
        self.blocked_since.take_if(|since| since.0 != height);
        self.blocked_since.get_or_insert((height, Instant::now())).1.elapsed()
    }

    /// Fails with `outage` until the disk has a restorable snapshot at `min_height` or above.
    fn restore_or_request_snapshot(
        &mut self,
        min_height: u64,
        blocked_duration: Duration,
        mut outage: Outage,
    ) -> Result<(), Outage> {
        // The service could not continue from a snapshot that a block of an unsupported version follows.
        let min_height = (min_height.max(self.reader.get_first_height() - 1))
            .max(self.find_last_unsupported_height().unwrap_or(0));
        let mut manifests = self.list_certified_snapshots(min_height);
        manifests.sort_by_cached_key(|manifest| self.skips_disputed_results(manifest));
        for manifest in &manifests {
            if self.load_snapshot(manifest)? {
                return Ok(());
            }
        }
        if self.results.prover.get_signer().is_none()
            && let Some((store, manifest)) = self.find_local_snapshot()
            && manifest.height >= min_height
        {
            match self.restore_state(&store, &manifest) {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                // It may be damaged or of another service, so the members are asked too.
                Err(failure) => outage = failure,
            }
        }
        // A follower gets a later snapshot only on request.
        manifests.retain(|manifest| {
            manifest.service_bytes.is_some()
                || self.results.prover.get_signer().is_some()
                || is_bug_planted("follower_waits_beside_stateless_snapshot")
        });
        if blocked_duration >= CERTIFICATE_TIMEOUT
            && manifests.iter().all(|manifest| self.is_restorable(manifest))
        {
            self.notifier.send_service_input(ServiceInput::NeedSnapshot(Some(min_height)));
        }
        Err(outage)
    }

    /// Gives a service at height 0 the best snapshot that it can restore. Returns `false` if it has to replay the log.
    ///
    /// A restore skips the comparison of the stored results below the snapshot, so it then needs a quorum's snapshot:
    /// those members have compared their results, except the last second's.
    pub(super) fn restore_initial_state(&mut self) -> bool {
        if self.results.store.get_last_height() > 0
            && !lock(&self.progress.health).catch_up.has_confirmed_snapshot
        {
            return false;
        } else if self.needs_pinned_replay() {
            return self.restore_pinned_snapshot();
        }
        let mut manifests = self.list_certified_snapshots(1);
        manifests.retain(|manifest| !self.skips_disputed_results(manifest));
        manifests.iter().any(|manifest| {
            // If the failure has closed the connection, the first block fails too, and the next connection tries again.
            self.load_snapshot(manifest).inspect_err(|outage| tracing::warn!("{}", outage.message))
                == Ok(true)
        })
    }

    /// Returns whether a diverged service that restores the snapshot would not compare results that may be the wrong ones.
    fn skips_disputed_results(&self, manifest: &SnapshotManifest) -> bool {
        self.result_history.is_repairing
            && !is_bug_planted("repair_skips_disputed_results")
            && !matches!(self.results.prover.find_first_unconfirmed_height(manifest.height), Ok(None))
    }

    fn is_restorable(&self, manifest: &SnapshotManifest) -> bool {
        manifest.service_bytes.is_some() && manifest.height <= self.progress.get_delivered_height()
    }

    /// Like [`Self::restore_state`], and ends any dispute about the replaced state.
    fn load_snapshot(&mut self, manifest: &Arc<SnapshotManifest>) -> Result<bool, Outage> {
        let is_restored = self.restore_state(&self.store.clone(), manifest)?;
        if is_restored {
            self.forget_state_above(0)?;
            self.result_history.is_repairing = false;
        }
        Ok(is_restored)
    }

    /// Replaces the service's state. Returns `false` if the snapshot is not restorable or cannot be opened.
    pub(super) fn restore_state(
        &mut self,
        store: &SnapshotStore,
        manifest: &Arc<SnapshotManifest>,
    ) -> Result<bool, Outage> {
        let Some(size_bytes) = manifest.service_bytes.filter(|_| self.is_restorable(manifest)) else {
            return Ok(false);
        };
        self.check_version(manifest.height + 1)?;
        let Ok(mut state) = store.open_service_state(manifest) else { return Ok(false) };
        let height = manifest.height;
        let message = format!("the service is restoring the snapshot at height {height}");
        lock(&self.progress.health).outage = Some(Outage::new(ServiceState::Restoring, message));
        self.application.restore_snapshot(height, size_bytes, &mut state).map_err(|error| {
            let message = format!("the service fails to restore the snapshot at height {height}: {error}");
            Outage::new(ServiceState::Failing, message)
        })?;
        tracing::info!(height, size_bytes, "the service restored a snapshot");
        self.recorder.reset_chain();
        self.results.set_next_index(None);
        self.results.record_skipped_height(height);
        self.result_history.base_height = height;
        self.progress.set_applied_height(height);
        Ok(true)
    }
}
