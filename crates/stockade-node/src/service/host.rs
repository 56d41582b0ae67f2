//! The event loop's side of the service and snapshot threads. No method waits for either.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering, mpsc},
    thread::JoinHandle,
    time::Duration,
};

use bytes::Bytes;
use serde::Serialize;
use stockade_replica::{Admission, Input, Protocol, ServiceInput, ServiceOutput};
use stockade_storage::{Reader, Writer};
use stockade_types::{Digest, FinalBlock, HistoryReader, Now};

use super::{
    Application, ArtifactEvent, Message, ServiceHandle, ServiceSetupError, SlotId,
    admission::{MAX_SCREENED_BYTES, Screening, start_admission, start_validation},
    applier::{Applier, Progress},
    grpc::RemoteApplication,
    snapshots::{SnapshotJobs, SnapshotStore},
    spawn_thread,
};
use crate::{
    DriverHandle, NodeConfig, NodeEvent,
    driver::{Notification, Notifier},
};

const BUSY: Admission = Admission::Busy { retry_after: Duration::from_millis(200) };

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

/// The state of the service and of the snapshots, for the API.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ServiceStatus {
    /// `None` without a service. While it is `false`, the replica replies busy.
    pub is_service_current: Option<bool>,
    pub service_applied_height: Option<u64>,
    /// Of the complete snapshots on this replica's disk.
    pub snapshot_heights: Vec<u64>,
}

struct Attachment {
    handle: ServiceHandle,
    progress: Arc<Progress>,
    max_lag_blocks: u64,
    screenings: mpsc::Sender<Screening>,
    screened_bytes: usize,
    validations: mpsc::Sender<(SlotId, Digest, Bytes)>,
    /// Of an embedded service, so that no block is applied after the node has returned.
    joined_thread: Option<JoinHandle<()>>,
}

impl Attachment {
    fn is_current(&self) -> bool {
        let Progress { delivered_height, applied_height, is_attached, .. } = &*self.progress;
        let lag_blocks =
            delivered_height.load(Ordering::Relaxed).saturating_sub(applied_height.load(Ordering::Relaxed));
        is_attached.load(Ordering::Relaxed) && lag_blocks <= self.max_lag_blocks
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.progress.is_stopped.store(true, Ordering::Relaxed);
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
    attachment: Option<Attachment>,
}

impl ServiceHost {
    /// Attaches `embedded`, or else the service at `service.socket_path`, if there is one.
    pub fn start(
        config: &NodeConfig,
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
                    Arc::new(RemoteApplication::start(path, artifact_path, &handle)?) as Arc<dyn Application>,
                    handle,
                ))
            }
            (None, embedded) => embedded,
        };
        let path = config.data_directory.join("snapshots");
        let store = SnapshotStore::open(path.clone());
        let store = Arc::new(store.map_err(|cause| ServiceSetupError::SnapshotDirectory { path, cause })?);
        let retention_s = config.snapshots.retention_s;
        let jobs = SnapshotJobs::start(store.clone(), reader.clone(), retention_s, notifier.clone())?;
        let interval_blocks = config.snapshots.get_interval_blocks(service.is_some());
        notifier.send_service_input(ServiceInput::ConfigureSnapshots {
            interval_blocks,
            has_retention: retention_s.is_some(),
        });
        notifier.send_service_input(ServiceInput::FirstHeight(reader.get_first_height()));
        store
            .list_ids()
            .into_iter()
            .for_each(|id| notifier.send_service_input(ServiceInput::SnapshotStored(id)));

        let mut host = Self { reader, store, jobs, attachment: None };
        if let Some((application, handle)) = service {
            let progress = Arc::<Progress>::default();
            progress.delivered_height.store(host.reader.get_final_height(), Ordering::Release);
            handle.connect_event_loop(notifier.clone());
            let attachment = host.attachment.insert(Attachment {
                handle,
                progress: progress.clone(),
                max_lag_blocks: config.service.max_lag_blocks.get(),
                screenings: start_admission(application.clone(), notifier.clone())?,
                screened_bytes: 0,
                validations: start_validation(application.clone(), notifier.clone())?,
                joined_thread: None,
            });
            let (reader, store, jobs) = (host.reader.clone(), host.store.clone(), host.jobs.clone());
            let applier = Applier { application, reader, store, jobs, progress };
            let thread = spawn_thread("service-apply", || applier.run_until_stopped())?;
            attachment.joined_thread = is_embedded.then_some(thread);
        }
        Ok(host)
    }

    pub fn create_history_reader(&self) -> ServedHistory {
        ServedHistory(self.reader.clone(), self.store.clone())
    }

    /// Also tells the replica how far the log is pruned.
    pub fn refresh_status(&self, now: Now, protocol: &mut impl Protocol) -> ServiceStatus {
        protocol.handle_input(now, Input::Service(ServiceInput::FirstHeight(self.reader.get_first_height())));
        let attachment = self.attachment.as_ref();
        ServiceStatus {
            is_service_current: attachment.map(Attachment::is_current),
            service_applied_height: attachment
                .map(|service| service.progress.applied_height.load(Ordering::Relaxed)),
            snapshot_heights: self.store.list_ids().iter().map(|id| id.height).collect(),
        }
    }

    pub fn record_delivery(&self, height: u64) {
        if let Some(attachment) = &self.attachment {
            attachment.progress.delivered_height.store(height, Ordering::Release);
        }
    }

    pub fn has_service(&self) -> bool {
        self.attachment.is_some()
    }

    /// Passes a submission to the service, or refuses it at once if the service lags.
    pub fn screen_messages(&mut self, token: u64, messages: Vec<Message>, api: &DriverHandle) {
        let screening = Screening { token, messages, rejections: None };
        let has_room =
            |service: &&mut Attachment| service.is_current() && service.screened_bytes <= MAX_SCREENED_BYTES;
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
                    let is_judged = screening.rejections.is_some();
                    report_admissions(screening, api, |message| match is_judged {
                        true => protocol.submit_message(now, message),
                        false => BUSY,
                    });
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
            (output, _) => self.jobs.execute_output(output),
        }
    }
}

/// Reports the service's rejections, and the result of `admit_message` for each run of the other messages.
fn report_admissions(
    screening: Screening,
    api: &DriverHandle,
    mut admit_message: impl FnMut(Message) -> Admission,
) {
    let (mut reasons, mut rejections) = (screening.rejections.unwrap_or_default(), Vec::new());
    let (mut token, mut admissions) = (screening.token, Vec::new());
    for (index, message) in screening.messages.into_iter().enumerate() {
        let Some(reason) = reasons.remove(&index) else {
            admissions.push((message.get_id(), admit_message(message)));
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
