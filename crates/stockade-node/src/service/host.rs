//! The event loop's side of the service and snapshot threads. No method waits for either.

use std::{
    convert::Infallible,
    ops::Range,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use stockade_replica::{
    CatchUpBlocker, CatchUpStatus, Input, Precedence, Protocol, ServiceInput, ServiceOutput,
    SnapshotManifest, StorageInput, StoredHistory,
};
use stockade_results::serve_request_without_service;
use stockade_storage::{Reader, Writer};
use stockade_sync::FollowerNeeds;
use stockade_types::{
    BlockProof, DeliverySummary, Digest, EpochChain, FinalBlock, HistoryReader, Now, ResultRequest,
    SecretKey, is_bug_planted,
};

use super::{
    Application, ArtifactEvent, Message, ServiceHandle, ServiceSetupError, ServiceStatus,
    attachment::{Attachment, Service},
    lock,
    notification::ServiceNotification,
    pin_writer::PinWriter,
    result_mirror::ResultMirror,
    results::{Results, StatedResults},
    snapshots::{Retention, SNAPSHOT_DIRECTORY, SnapshotJobs, SnapshotStore},
};
use crate::{DriverHandle, NodeConfig, notifier::Notifier};

/// Stored blocks, snapshots and results, for peers' requests.
pub(crate) struct ServedHistory(Reader, Arc<SnapshotStore>, Option<Arc<Results>>);

impl HistoryReader for ServedHistory {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.0.read_final_block(height)
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        self.0.read_batches(height, batch_indexes)
    }

    fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.0.read_unverified_summary(height)
    }

    fn read_pinned_summary(&self, height: u64) -> Option<DeliverySummary> {
        self.0.read_pinned_summary(height)
    }

    fn read_proof(&self, height: u64) -> Option<BlockProof> {
        self.0.read_proof(height)
    }

    fn read_snapshot_part(&self, digest: Digest, chunk_index: Option<u32>) -> Option<Vec<u8>> {
        self.1.read_part(digest, chunk_index)
    }

    fn read_result_response(&self, request: ResultRequest) -> Option<Vec<u8>> {
        match &self.2 {
            Some(results) => Some(results.serve_request(request)),
            None => serve_request_without_service(request),
        }
    }
}

/// See [`ServiceInput::FirstNeededHeight`]. `manifests` are those of the certified snapshots on the disk.
fn find_first_needed_height(
    applied_height: u64,
    manifests: &[Arc<SnapshotManifest>],
    history: &StoredHistory,
) -> u64 {
    let with_state = manifests.iter().filter(|manifest| manifest.service_bytes.is_some());
    match with_state.map(|manifest| manifest.height).max() {
        Some(height) => height.max(applied_height).saturating_add(1),
        // A restore can allow pruning before its snapshot is listed here.
        None if manifests.is_empty() => {
            applied_height.saturating_add(1).min(history.held_ranges.get_first_height().unwrap_or(1))
        }
        // The group's snapshots lack the service's state. Unconfirmed records can be derived only from height 1.
        None => 1,
    }
}

pub(crate) struct ServiceHost {
    reader: Reader,
    store: Arc<SnapshotStore>,
    jobs: SnapshotJobs,
    retention: Option<Retention>,
    /// `None` at a follower.
    pin_writer: Option<PinWriter>,
    catch_up: CatchUpStatus,
    follower_needs: Arc<Mutex<FollowerNeeds>>,
    attachment: Option<Attachment>,
    /// Replaces `attachment` at a follower without a service.
    mirror: Option<ResultMirror>,
}

impl Drop for ServiceHost {
    /// The next node may use the data directory as soon as this one has returned.
    fn drop(&mut self) {
        self.attachment = None;
        self.jobs.stop_thread();
    }
}

impl ServiceHost {
    /// Attaches `embedded`, or else the service at `service.socket_path`, if there is one. A follower has no key.
    pub fn start(
        config: &NodeConfig,
        identity: (Option<&SecretKey>, &EpochChain),
        embedded: Option<(Arc<dyn Application>, ServiceHandle)>,
        reader: Reader,
        notifier: &Notifier,
    ) -> Result<Self, ServiceSetupError> {
        // Damage can set the final height of an existing log back to 0.
        let log_height = match is_bug_planted("damaged_log_counts_as_new") {
            true => reader.get_final_height(),
            false => reader.get_stored_height(),
        };
        if identity.0.is_none() && log_height == 0 {
            super::mark_service_unchecked(&config.data_directory)?;
        }
        let service = Service::from_config(config, identity.0.map(|_| config.replica), embedded, &reader)?;
        let path = config.data_directory.join(SNAPSHOT_DIRECTORY);
        let (stored_snapshots, store) = SnapshotStore::open(path.clone())
            .and_then(|store| Ok((store.describe_snapshots()?, Arc::new(store))))
            .map_err(|cause| ServiceSetupError::SnapshotDirectory { path, cause })?;
        let retention_s = config.snapshots.retention_s;
        let jobs = SnapshotJobs::start(store.clone(), reader.clone(), notifier.clone())?;
        let start_retention = |retention_s| Retention::start(reader.clone(), retention_s, notifier.clone());
        let retention = retention_s.map(start_retention).transpose()?;
        let settings = config.snapshots.to_settings(service.is_some(), store.read_inherited_interval());
        notifier.send_storage_input(StorageInput::Settings(settings));
        stored_snapshots.into_iter().for_each(|input| notifier.send_storage_input(input));

        let start_mirror = || ResultMirror::start(config, identity.1, &reader, notifier);
        let mirror = (service.is_none() && identity.0.is_none()).then(start_mirror).transpose()?;
        let pin_writer =
            identity.0.map(|_| PinWriter::start(reader.clone(), notifier.clone())).transpose()?;
        let mut host = Self {
            reader,
            store,
            jobs,
            retention,
            pin_writer,
            catch_up: CatchUpStatus::default(),
            follower_needs: Arc::default(),
            attachment: None,
            mirror,
        };
        notifier.send_storage_input(host.describe_scrub());
        notifier.send_storage_input(StorageInput::History(host.describe_history()));
        let stores = (&host.reader, &host.store, &host.jobs);
        host.attachment = service
            .map(|service| Attachment::start(service, config, identity, stores, notifier))
            .transpose()?;
        if let Some((retention, attachment)) = host.retention.as_ref().zip(host.attachment.as_ref()) {
            retention.attach_results(&attachment.results);
        }
        Ok(host)
    }

    fn get_results(&self) -> Option<&Arc<Results>> {
        let mirrored = self.mirror.as_ref().map(|mirror| &mirror.results);
        self.attachment.as_ref().map(|attachment| &attachment.results).or(mirrored)
    }

    /// For a follower.
    pub fn record_stated_results(&self, stated: StatedResults) {
        self.get_results().inspect(|results| results.record_stated_results(stated, self.has_service()));
    }

    /// For a follower: a quorum has confirmed since `started_at` that no epoch follows `epoch`.
    pub fn record_confirmed_epoch(&self, epoch: u64, started_at: std::time::Instant) {
        self.get_results().inspect(|results| *lock(&results.confirmed_epoch) = Some((epoch, started_at)));
    }

    /// For a follower: returns the height below which its service needs no block, also if it loses its state.
    pub fn get_first_replayed_height(&self) -> u64 {
        let progress = self.attachment.as_ref().map(|attachment| &attachment.progress);
        progress.map_or(u64::MAX, |progress| {
            progress.get_first_replayed_height(self.reader.get_disk_usage().has_spare_space)
        })
    }

    /// For a follower whose log ends at `height`. The channel closes after one attempt.
    pub fn fetch_newest_results(&self, height: u64) -> std::io::Result<tokio::sync::oneshot::Receiver<()>> {
        let (completion, receiver) = tokio::sync::oneshot::channel();
        if let Some(results) = self.get_results().cloned() {
            super::spawn_thread("newest-results", move || {
                results.wait_for_newest_results(height);
                drop(completion);
            })?;
        }
        Ok(receiver)
    }

    pub fn get_snapshot_store(&self) -> Arc<SnapshotStore> {
        self.store.clone()
    }

    pub fn create_history_reader(&self) -> ServedHistory {
        ServedHistory(self.reader.clone(), self.store.clone(), self.get_results().cloned())
    }

    pub fn describe_history(&self) -> StoredHistory {
        // In this order, a first height from before a snapshot was installed has a final height from before it too.
        let final_height = self.reader.get_final_height();
        StoredHistory {
            first_height: self.reader.get_first_height(),
            final_height,
            stored_height: self.reader.get_stored_height(),
            // In this order, the findings include those of every block that is reported as held.
            held_ranges: self.reader.get_held_ranges(),
            damaged_ranges: self.reader.get_damaged_ranges(),
            unconfirmed_ranges: self.reader.get_unconfirmed_ranges(),
            expired_height: self.retention.as_ref().map_or(0, Retention::get_expired_height),
            min_pinned_height: self.retention.as_ref().map_or(0, Retention::get_min_pinned_height),
            is_space_low: self.reader.get_disk_usage().is_space_low,
        }
    }

    fn describe_scrub(&self) -> StorageInput {
        StorageInput::Scrub { is_pending: !self.reader.has_finished_first_scrub() }
    }

    pub fn count_damaged_blocks(&self) -> usize {
        self.reader.get_damaged_ranges().count_heights() as usize
    }

    /// Also tells the replica which blocks are stored, and which members the service has reported.
    pub fn refresh_status(&mut self, now: Now, protocol: &mut impl Protocol) -> ServiceStatus {
        self.reader.set_scrub_awaited(self.catch_up.blocker == Some(CatchUpBlocker::Scrub));
        // In this order, `history` has all damage that a finished scrub has found, before the replica learns of its end.
        let (scrub, history) = (self.describe_scrub(), self.describe_history());
        if self.reader.has_failed_read() {
            protocol.handle_input(now, Input::Storage(StorageInput::ReadFailed));
        }
        protocol.handle_input(now, Input::Storage(StorageInput::History(history.clone())));
        protocol.handle_input(now, Input::Storage(scrub));
        let has_spare_space = self.reader.get_disk_usage().has_spare_space;
        protocol.handle_input(now, Input::Storage(StorageInput::SpareSpace(has_spare_space)));
        let follower_needs = std::mem::take(&mut *lock(&self.follower_needs));
        protocol.handle_input(now, Input::Storage(StorageInput::FollowerNeeds(follower_needs)));
        let status = ServiceStatus {
            follower_needs: self.follower_needs.clone(),
            snapshot_heights: self.store.list_ids().iter().map(|id| id.height).collect(),
            certified_snapshot_height: self.catch_up.certified_snapshots.iter().map(|id| id.height).max(),
            effective_interval_blocks: self.catch_up.snapshot_interval_blocks.map(u64::from),
            disputed_snapshot_height: self.catch_up.disputed_snapshot_height,
            first_height: history.first_height,
            expired_height: history.expired_height,
            missing_retained_block_count: self.catch_up.missing_retained_block_count,
            archive_peers: self.catch_up.archive_peers,
            sync_error: self.catch_up.blocker.map(|blocker| blocker.to_string()),
            snapshot_store: Some(self.store.clone()),
            ..ServiceStatus::default()
        };
        if let Some(mirror) = &self.mirror {
            return mirror.refresh_status(status);
        }
        let Some(attachment) = &mut self.attachment else { return status };
        let manifests: Vec<_> =
            self.catch_up.certified_snapshots.iter().filter_map(|&id| self.store.get_manifest(id)).collect();
        let height = find_first_needed_height(attachment.progress.get_applied_height(), &manifests, &history);
        let missed_results = lock(&attachment.progress.health).missed_results.clone();
        // No replay passes a gap in the log.
        let pinned_height = missed_results
            .map(|missed| missed.first_replayed_height)
            .filter(|&height| has_spare_space && history.first_height <= height);
        let height = height.min(pinned_height.unwrap_or(u64::MAX));
        protocol.handle_input(now, Input::Service(ServiceInput::FirstNeededHeight(height)));
        attachment.refresh_status(now, protocol, status)
    }

    /// Called after each step of the protocol.
    pub fn resume_applier(&self) {
        self.attachment.iter().for_each(|attachment| attachment.progress.set_paused(false));
    }

    pub fn record_delivery(&self, summary: &DeliverySummary) {
        if let Some(attachment) = &self.attachment {
            lock(&attachment.progress.backlog).record_delivery(summary);
            attachment.progress.set_delivered_height(summary.height);
        }
    }

    pub fn set_epochs(&self, epochs: &EpochChain) {
        self.attachment.iter().for_each(|attachment| lock(&attachment.epochs).clone_from(epochs));
    }

    pub fn has_service(&self) -> bool {
        self.attachment.is_some()
    }

    /// Call it only if [`Self::has_service`].
    pub fn screen_messages(
        &mut self,
        now: Now,
        token: u64,
        messages: Vec<Message>,
        precedence: Precedence,
        recipients: (&mut impl Protocol, &DriverHandle),
    ) {
        if let Some(attachment) = &mut self.attachment {
            attachment.screener.screen_messages(now, token, messages, precedence, recipients);
        }
    }

    /// See [`super::screener::Screener::release_deferred_messages`].
    pub fn release_deferred_messages(
        &mut self,
        now: Now,
        is_admitting: bool,
        recipients: (&mut impl Protocol, &DriverHandle),
    ) {
        if let Some(attachment) = &mut self.attachment {
            attachment.screener.release_deferred_messages(now, is_admitting, recipients);
        }
    }

    pub fn handle_notification(
        &mut self,
        now: Now,
        notification: ServiceNotification,
        (protocol, writer, api): (&mut impl Protocol, &Writer, &DriverHandle),
    ) {
        match (notification, &mut self.attachment) {
            (ServiceNotification::Input(input), _) => protocol.handle_input(now, Input::Service(input)),
            (ServiceNotification::Storage(input), _) => protocol.handle_input(now, Input::Storage(input)),
            (ServiceNotification::Prune { height }, _) => {
                self.get_results().inspect(|results| results.allow_pruning(height));
                writer.prune_below(height);
            }
            (ServiceNotification::Attached, _) => protocol.handle_input(now, Input::ServiceAttached),
            (ServiceNotification::Requests, Some(attachment)) => {
                for input in attachment.handle.take_inputs() {
                    protocol.handle_input(now, Input::Service(input));
                }
            }
            (ServiceNotification::Screened(screenings), Some(attachment)) => {
                for screening in screenings {
                    attachment.screener.finish_screening(now, screening, (protocol, api));
                }
            }
            (_, None) => {}
        }
    }

    pub fn execute_output(&mut self, output: ServiceOutput, writer: &Writer) {
        match (output, &self.attachment) {
            (ServiceOutput::CreateSnapshot(checkpoint), Some(attachment)) => {
                attachment.results.has_new_snapshot.store(true, std::sync::atomic::Ordering::Relaxed);
                attachment.progress.add_checkpoint(checkpoint)
            }
            (ServiceOutput::CreateSnapshot(checkpoint), None) => {
                let Ok(()) = self.jobs.create_snapshot(checkpoint, || Ok::<_, Infallible>(None));
            }
            (ServiceOutput::InstallCheckpoint { checkpoint, epoch_proofs, first_index }, _) => {
                self.attachment
                    .iter()
                    .for_each(|attachment| attachment.progress.set_delivered_height(checkpoint.height));
                writer.install_checkpoint(checkpoint, epoch_proofs, first_index);
            }
            (ServiceOutput::ValidateArtifact { slot, digest, body }, Some(attachment)) => {
                attachment.validations.send((slot, digest, body)).ok();
            }
            (ServiceOutput::ArtifactChanged { slot, body }, Some(attachment)) => {
                attachment.handle.record_change(ArtifactEvent { slot, body });
            }
            (ServiceOutput::ResultGroup(group), _) => {
                _ = self.get_results().map(|results| results.set_group(*group))
            }
            (ServiceOutput::ResultSignatures { peer, signatures }, Some(attachment)) => {
                attachment.results.add_signatures(peer, signatures)
            }
            (ServiceOutput::ResultResponse { peer, request, body }, _) => {
                _ = self.get_results().map(|results| results.handle_response(peer, request, body))
            }
            (ServiceOutput::StorePins { pins, summaries }, _) => {
                _ = self.pin_writer.as_ref().map(|writer| writer.store_pins(pins, summaries))
            }
            (ServiceOutput::AllowPruning { height }, _) => {
                self.retention.iter().for_each(|retention| retention.allow_pruning(height))
            }
            (ServiceOutput::Status(status), attachment) => {
                if let Some(height) =
                    status.diverged_height.filter(|_| self.catch_up.diverged_height.is_none())
                {
                    tracing::error!(
                        height,
                        "the service has diverged from f + 1 members, and answers nothing"
                    );
                }
                attachment
                    .iter()
                    .for_each(|attachment| attachment.progress.set_catch_up_status(status.clone()));
                self.catch_up = status;
            }
            (output, _) => self.jobs.execute_output(output),
        }
    }
}
