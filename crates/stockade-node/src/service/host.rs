//! The event loop's side of the service and snapshot threads. No method waits for either.

use std::{
    ops::Range,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use bytes::Bytes;
use stockade_recovery::LogExecutor;
use stockade_replica::{
    Admission, Input, Protocol, ServiceInput, ServiceOutput, StoredHistory, SyncBlocker, SyncStatus,
};
use stockade_storage::{Reader, Writer};
use stockade_types::{Digest, EpochChain, FinalBlock, HistoryReader, Now};

use super::{
    Application, ArtifactEvent, Message, ServiceGateway, ServiceHandle, ServiceSetupError, ServiceState,
    ServiceStatus, SlotId,
    admission::{MAX_SCREENED_BYTES, Screening, start_admission, start_validation},
    applier::Applier,
    findings::{FINDINGS_FILE, Findings},
    grpc::RemoteApplication,
    lock,
    progress::Progress,
    snapshots::{Retention, SNAPSHOT_DIRECTORY, SnapshotJobs, SnapshotStore},
    spawn_thread,
};
use crate::{
    DriverHandle, MemoryBudget, NodeConfig, NodeEvent,
    driver::{Notification, Notifier},
};

const BUSY: Admission = Admission::Busy { retry_after: Duration::from_millis(200) };
/// A ready replica soon has every block that any correct service can have applied. A service that stays above its
/// growing log for this long has therefore applied other blocks.
const AHEAD_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) enum ServiceNotification {
    Input(ServiceInput),
    /// The [`ServiceHandle`] has requests.
    Requests,
    Screened(Vec<Screening>),
    Prune {
        height: u64,
    },
}

impl Notifier {
    pub(super) fn send_service_input(&self, input: ServiceInput) {
        self.send_notification(Notification::Service(ServiceNotification::Input(input)));
    }
}

struct Attachment {
    handle: ServiceHandle,
    progress: Arc<Progress>,
    /// Since when, and from which delivered height, the service has been above the log of a ready replica.
    ahead_since: Option<(Instant, u64)>,
    findings_path: PathBuf,
    stored_findings: Findings,
    screenings: mpsc::Sender<Screening>,
    screened_bytes: usize,
    validations: mpsc::Sender<(SlotId, Digest, Bytes)>,
    /// Of an embedded service, so that no block is applied after the node has returned.
    joined_thread: Option<JoinHandle<()>>,
}

impl Attachment {
    /// Repeats a failed write at the next call.
    fn store_findings(&mut self) {
        let findings = self.progress.get_findings();
        if findings != self.stored_findings && findings.write_to(&self.findings_path).is_ok() {
            self.stored_findings = findings;
        }
    }

    fn detect_foreign_state(&mut self, is_ready_and_ahead: bool) {
        let height = self.progress.get_delivered_height();
        self.ahead_since = is_ready_and_ahead.then(|| self.ahead_since.unwrap_or((Instant::now(), height)));
        let applied_height = self.progress.get_applied_height();
        if self.ahead_since.is_some_and(|since| since.0.elapsed() >= AHEAD_TIMEOUT && height > since.1 + 1)
            && applied_height > height
        {
            lock(&self.progress.health).foreign_height = Some(applied_height);
        }
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.progress.stop_applier();
        self.progress.wait_for_applied_block();
        self.handle.close_subscriptions();
        self.joined_thread.take().map(JoinHandle::join);
    }
}

/// Stored blocks and snapshots, for peers' requests.
pub(crate) struct ServedHistory(Reader, Arc<SnapshotStore>);

impl HistoryReader for ServedHistory {
    fn read_final_block(&self, height: u64) -> Option<Arc<FinalBlock>> {
        self.0.read_final_block(height)
    }

    fn read_batches(&self, height: u64, batch_indexes: Range<usize>) -> Option<Vec<Bytes>> {
        self.0.read_batches(height, batch_indexes)
    }

    fn read_snapshot_part(&self, digest: Digest, chunk_index: Option<u32>) -> Option<Vec<u8>> {
        self.1.read_part(digest, chunk_index)
    }
}

pub(crate) struct ServiceHost {
    reader: Reader,
    store: Arc<SnapshotStore>,
    jobs: SnapshotJobs,
    retention: Option<Retention>,
    sync: SyncStatus,
    attachment: Option<Attachment>,
}

impl ServiceHost {
    /// Attaches `embedded`, or else the service at `service.socket_path`, if there is one.
    pub fn start(
        config: &NodeConfig,
        epochs: &EpochChain,
        embedded: Option<(Arc<dyn Application>, ServiceHandle)>,
        reader: Reader,
        notifier: &Notifier,
    ) -> Result<Self, ServiceSetupError> {
        let is_embedded = embedded.is_some();
        let service = match (&config.service.socket_path, embedded) {
            (Some(path), Some(_)) => return Err(ServiceSetupError::TwoServices(path.clone())),
            (Some(path), None) => {
                let (handle, artifact_path) =
                    (ServiceHandle::default(), config.service.artifact_socket_path.as_deref());
                Some((
                    Arc::new(RemoteApplication::start(
                        path,
                        artifact_path,
                        &config.data_directory,
                        &handle,
                        reader.clone(),
                    )?) as Arc<dyn Application>,
                    handle,
                ))
            }
            (None, embedded) => embedded,
        };
        let path = config.data_directory.join(SNAPSHOT_DIRECTORY);
        let (stored_snapshots, store) = SnapshotStore::open(path.clone())
            .and_then(|store| Ok((store.describe_snapshots()?, Arc::new(store))))
            .map_err(|cause| ServiceSetupError::SnapshotDirectory { path, cause })?;
        let retention_s = config.snapshots.retention_s;
        let jobs = SnapshotJobs::start(store.clone(), reader.clone(), notifier.clone())?;
        let start_retention = |retention_s| Retention::start(reader.clone(), retention_s, notifier.clone());
        let retention = retention_s.map(start_retention).transpose()?;
        let interval_blocks = config.snapshots.get_interval_blocks(service.is_some());
        notifier.send_service_input(ServiceInput::ConfigureSnapshots {
            interval_blocks,
            has_retention: retention_s.is_some(),
        });
        notifier.send_service_input(ServiceInput::LostMembers(
            config.snapshots.lost_members.iter().copied().collect(),
        ));
        stored_snapshots.into_iter().for_each(|input| notifier.send_service_input(input));

        let mut host = Self { reader, store, jobs, retention, sync: SyncStatus::default(), attachment: None };
        notifier.send_service_input(host.describe_scrub());
        notifier.send_service_input(ServiceInput::StoredHistory(host.describe_history()));
        if let Some((application, handle)) = service {
            let findings_path = config.data_directory.join(FINDINGS_FILE);
            let findings = Findings::read_from(&findings_path)
                .map_err(|cause| ServiceSetupError::Findings { path: findings_path.clone(), cause })?;
            if let Some(height) = findings.diverged_height {
                notifier.send_service_input(ServiceInput::ServiceDiverged { height });
            }
            let progress = Arc::new(Progress::new(
                config.service.max_lag_blocks.get(),
                host.reader.get_final_height(),
                findings,
            ));
            // The protocol's first step may require snapshots of stored blocks, which the service must not pass before.
            progress.set_paused(true);
            handle
                .limit_artifact_bytes(MemoryBudget::get_spare_artifact_bytes(config, epochs.get_newest()))?;
            handle.connect_event_loop(notifier.clone());
            let attachment = host.attachment.insert(Attachment {
                handle,
                progress: progress.clone(),
                ahead_since: None,
                findings_path,
                stored_findings: findings,
                screenings: start_admission(application.clone(), progress.clone(), notifier.clone())?,
                screened_bytes: 0,
                validations: start_validation(application.clone(), notifier.clone())?,
                joined_thread: None,
            });
            let (reader, store, jobs) = (host.reader.clone(), host.store.clone(), host.jobs.clone());
            let (group_id, notifier) = (config.group_id, notifier.clone());
            let applier = Applier {
                application,
                group_id,
                reader,
                store,
                jobs,
                progress,
                notifier,
                unreadable_since: None,
                executor: LogExecutor::new(epochs.get_genesis().clone()),
            };
            let thread = spawn_thread("service-apply", || applier.run_until_stopped())?;
            attachment.joined_thread = is_embedded.then_some(thread);
        }
        Ok(host)
    }

    pub fn create_history_reader(&self) -> ServedHistory {
        ServedHistory(self.reader.clone(), self.store.clone())
    }

    fn describe_history(&self) -> StoredHistory {
        // In this order, a first height from before a snapshot was installed has a final height from before it too.
        let final_height = self.reader.get_final_height();
        let (first_height, unconfirmed_count, parent_summary) = self.reader.get_log_start();
        StoredHistory {
            first_height,
            unconfirmed_count,
            parent_summary,
            final_height,
            stored_height: self.reader.get_stored_height(),
            expired_height: self.retention.as_ref().map_or(0, Retention::get_expired_height),
            is_space_low: self.reader.get_disk_usage().is_space_low,
        }
    }

    fn describe_scrub(&self) -> ServiceInput {
        // In this order, the heights include all damage that a finished scrub has found.
        let is_pending = !self.reader.has_finished_first_scrub();
        ServiceInput::Scrub { is_pending, damaged_heights: self.reader.get_damaged_heights() }
    }

    /// Also tells the replica which blocks are stored, and which members the service has reported.
    pub fn refresh_status(&mut self, now: Now, protocol: &mut impl Protocol) -> ServiceStatus {
        self.reader.set_scrub_awaited(self.sync.blocker == Some(SyncBlocker::Scrub));
        // In this order, the damage includes the omitted batches of the blocks in `history`.
        let history = self.describe_history();
        protocol.handle_input(now, Input::Service(self.describe_scrub()));
        protocol.handle_input(now, Input::Service(ServiceInput::StoredHistory(history)));
        let status = ServiceStatus {
            snapshot_heights: self.store.list_ids().iter().map(|id| id.height).collect(),
            certified_snapshot_height: self.sync.certified_snapshots.iter().map(|id| id.height).max(),
            disputed_snapshot_height: self.sync.disputed_snapshot_height,
            first_height: history.first_height,
            missing_retained_block_count: self.sync.missing_retained_block_count,
            archive_peers: self.sync.archive_peers,
            sync_error: self.sync.blocker.map(|blocker| blocker.to_string()),
            ..ServiceStatus::default()
        };
        let Some(attachment) = &mut self.attachment else { return status };
        let reports = std::mem::take(&mut *lock(&attachment.progress.reports));
        for (member, (epoch, timestamp_ms)) in reports {
            protocol.handle_input(now, Input::InadmissibleMessage { member, epoch, timestamp_ms });
        }
        let outage = attachment.progress.find_outage();
        let state = outage.as_ref().map_or(ServiceState::Current, |outage| outage.state);
        attachment.detect_foreign_state(state == ServiceState::Ahead && protocol.get_status(now).is_ready);
        attachment.store_findings();
        ServiceStatus {
            is_service_current: Some(outage.is_none()),
            service_state: Some(state),
            service_error: outage.map(|outage| outage.message),
            service_applied_height: Some(attachment.progress.get_applied_height()),
            gateway: Some(ServiceGateway(attachment.progress.clone())),
            ..status
        }
    }

    /// Called after each step of the protocol.
    pub fn resume_applier(&self) {
        self.attachment.iter().for_each(|attachment| attachment.progress.set_paused(false));
    }

    pub fn record_delivery(&self, height: u64) {
        if let Some(attachment) = &self.attachment {
            attachment.progress.set_delivered_height(height);
        }
    }

    pub fn has_service(&self) -> bool {
        self.attachment.is_some()
    }

    /// Passes a submission to the service, or refuses it at once if the service is not current.
    pub fn screen_messages(&mut self, token: u64, messages: Vec<Message>, api: &DriverHandle) {
        let screening = Screening::new(token, messages, std::time::Instant::now());
        let has_room = |service: &&mut Attachment| {
            service.progress.find_outage().is_none() && service.screened_bytes <= MAX_SCREENED_BYTES
        };
        let refused = match self.attachment.as_mut().filter(has_room) {
            Some(attachment) => {
                attachment.screened_bytes += screening.get_charged_bytes();
                attachment.screenings.send(screening).err().map(|error| error.0)
            }
            None => Some(screening),
        };
        if let Some(screening) = refused {
            report_admissions(screening, api, |_| BUSY);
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
            (ServiceNotification::Prune { height }, _) => writer.prune_below(height),
            (ServiceNotification::Requests, Some(attachment)) => {
                for input in attachment.handle.take_inputs() {
                    protocol.handle_input(now, Input::Service(input));
                }
            }
            (ServiceNotification::Screened(screenings), Some(attachment)) => {
                for screening in screenings {
                    attachment.screened_bytes -= screening.get_charged_bytes();
                    report_admissions(screening, api, |message| protocol.submit_message(now, message));
                }
            }
            (_, None) => {}
        }
    }

    pub fn execute_output(&mut self, output: ServiceOutput, writer: &Writer) {
        match (output, &self.attachment) {
            (ServiceOutput::CreateSnapshot(checkpoint), Some(attachment)) => {
                attachment.progress.add_checkpoint(checkpoint)
            }
            (ServiceOutput::CreateSnapshot(checkpoint), None) => self.jobs.create_snapshot(checkpoint, None),
            (ServiceOutput::InstallCheckpoint { checkpoint, epoch_proofs, first_index }, _) => {
                self.record_delivery(checkpoint.height);
                writer.install_checkpoint(checkpoint, epoch_proofs, first_index);
            }
            (ServiceOutput::ValidateArtifact { slot, digest, body }, Some(attachment)) => {
                attachment.validations.send((slot, digest, body)).ok();
            }
            (ServiceOutput::ArtifactChanged { slot, body }, Some(attachment)) => {
                attachment.handle.record_change(ArtifactEvent { slot, body });
            }
            (ServiceOutput::PrependBlock(retained), _) => {
                writer.prepend_block(retained.block, retained.batches)
            }
            (ServiceOutput::AllowPruning { height }, _) => {
                self.retention.iter().for_each(|retention| retention.allow_pruning(height))
            }
            (ServiceOutput::Status(status), attachment) => {
                if let Some(height) = status.diverged_height.filter(|_| self.sync.diverged_height.is_none()) {
                    tracing::error!(
                        height,
                        "the service has diverged from f + 1 members, and answers nothing until it is reset"
                    );
                }
                attachment.iter().for_each(|attachment| attachment.progress.set_sync_status(status.clone()));
                self.sync = status;
            }
            (output, _) => self.jobs.execute_output(output),
        }
    }
}

/// Reports the service's rejections, and the result of `admit_message` for each run of the other messages.
/// A message that the service has not judged gets a busy reply.
fn report_admissions(
    screening: Screening,
    api: &DriverHandle,
    mut admit_message: impl FnMut(Message) -> Admission,
) {
    let (mut reasons, mut rejections) = (screening.rejections, Vec::new());
    let (mut token, mut admissions) = (screening.token, Vec::new());
    for (index, message) in screening.messages.into_iter().enumerate() {
        let Some(reason) = reasons.remove(&index) else {
            let is_judged = index < screening.judged_count;
            admissions.push((message.get_id(), if is_judged { admit_message(message) } else { BUSY }));
            continue;
        };
        if !admissions.is_empty() {
            api.push_event(NodeEvent::Admissions { token, admissions: std::mem::take(&mut admissions) });
        }
        rejections.push((screening.token + index as u64, message.get_id(), reason));
        token = screening.token + index as u64 + 1;
    }
    if !admissions.is_empty() {
        api.push_event(NodeEvent::Admissions { token, admissions });
    }
    if !rejections.is_empty() {
        api.push_event(NodeEvent::Rejections(rejections));
    }
}
