//! The event loop's side of an attached service: it starts the service's threads, and exchanges state with them.
//!
//! Invariant: no method waits for the service, except that dropping the attachment waits for the running block.
//! Memory: the bounds of [`Progress`] and [`Screener`].

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use bytes::Bytes;
use stockade_recovery::LogExecutor;
use stockade_replica::{Input, Protocol, ServiceInput};
use stockade_results::ResultRecorder;
use stockade_storage::Reader;
use stockade_types::{Digest, EpochChain, Now, ReplicaId, SecretKey};

use super::{
    Application, ServiceGateway, ServiceHandle, ServiceNotification, ServiceSetupError, ServiceState,
    ServiceStatus, SlotId,
    admission::start_validation,
    applier::{Applier, LocalSnapshots, ReplayPin, ResultHistory, StateOrigin},
    findings::{FINDINGS_FILE, Findings},
    grpc::RemoteApplication,
    lock,
    progress::Progress,
    results::Results,
    screener::Screener,
    snapshots::{SnapshotJobs, SnapshotStore},
    spawn_thread,
};
use crate::{
    MemoryBudget, NodeConfig,
    notifier::{Notification, Notifier},
};

/// A ready replica soon has every block that any correct service can have applied. A service that stays above its
/// growing log for this long has therefore applied other blocks.
const AHEAD_TIMEOUT: Duration = Duration::from_secs(3);

/// A service that no thread calls yet.
pub(super) struct Service {
    application: Arc<dyn Application>,
    handle: ServiceHandle,
    is_embedded: bool,
}

impl Service {
    /// Returns `embedded`, or else the service at `service.socket_path`, if there is one.
    pub fn from_config(
        config: &NodeConfig,
        replica: Option<ReplicaId>,
        embedded: Option<(Arc<dyn Application>, ServiceHandle)>,
        reader: &Reader,
    ) -> Result<Option<Self>, ServiceSetupError> {
        match (&config.service.socket_path, embedded) {
            (Some(path), Some(_)) => Err(ServiceSetupError::TwoServices(path.clone())),
            (Some(path), None) => {
                let handle = ServiceHandle::default();
                let application = Arc::new(RemoteApplication::start(
                    path,
                    config.service.artifact_socket_path.as_deref(),
                    (&config.data_directory, replica),
                    &handle,
                    reader.clone(),
                )?);
                Ok(Some(Self { application, handle, is_embedded: false }))
            }
            (None, embedded) => {
                Ok(embedded.map(|(application, handle)| Self { application, handle, is_embedded: true }))
            }
        }
    }
}

pub(super) struct Attachment {
    pub handle: ServiceHandle,
    pub progress: Arc<Progress>,
    pub results: Arc<Results>,
    pub epochs: Arc<Mutex<EpochChain>>,
    pub screener: Screener,
    pub validations: mpsc::Sender<(SlotId, Digest, Bytes)>,
    /// Since when, and from which delivered height, the service has been above the log of a ready replica.
    ahead_since: Option<(Instant, u64)>,
    findings_path: PathBuf,
    stored_findings: Findings,
    /// Of an embedded service, so that no block is applied after the node has returned.
    joined_thread: Option<JoinHandle<()>>,
    result_threads: Vec<JoinHandle<()>>,
}

impl Attachment {
    pub fn start(
        Service { application, handle, is_embedded }: Service,
        config: &NodeConfig,
        (key, epochs): (Option<&SecretKey>, &EpochChain),
        (reader, store, jobs): (&Reader, &Arc<SnapshotStore>, &SnapshotJobs),
        notifier: &Notifier,
    ) -> Result<Self, ServiceSetupError> {
        let findings_path = config.data_directory.join(FINDINGS_FILE);
        let findings = Findings::read_from(&findings_path)
            .map_err(|cause| ServiceSetupError::Findings { path: findings_path.clone(), cause })?;
        if let Some(height) = findings.diverged_height {
            let refuted_height = findings.refuted_height;
            notifier.send_service_input(ServiceInput::ServiceDiverged { height, refuted_height });
        }
        let progress = Arc::new(Progress::new(&config.service, reader.get_final_height(), findings));
        let replay_pin = ReplayPin::open(&config.data_directory, &progress)?;
        // Before its first block, the service needs to know which snapshots are certified, and which are required.
        progress.set_paused(true);
        notifier.send_notification(Notification::Service(ServiceNotification::Attached));
        handle.limit_artifact_bytes(MemoryBudget::get_spare_artifact_bytes(config, epochs.get_newest()))?;
        handle.connect_event_loop(notifier.clone());
        let (results, result_threads) =
            Results::start(config, (key, epochs), reader.clone(), progress.clone(), notifier.clone())?;
        notifier
            .send_service_input(ServiceInput::ResultsLoaded { last_height: results.store.get_last_height() });
        let mut attachment = Self {
            handle,
            progress: progress.clone(),
            results: results.clone(),
            epochs: Arc::new(epochs.clone().into()),
            screener: Screener::start(application.clone(), progress.clone(), notifier.clone())?,
            validations: start_validation(application.clone(), notifier.clone())?,
            ahead_since: None,
            findings_path,
            stored_findings: findings,
            joined_thread: None,
            result_threads,
        };
        let applier = Applier {
            application,
            group_id: config.group_id,
            reader: reader.clone(),
            store: store.clone(),
            jobs: jobs.clone(),
            progress,
            notifier: notifier.clone(),
            blocked_since: None,
            recorder: ResultRecorder::new(results.store.clone()),
            results,
            epochs: attachment.epochs.clone(),
            announced_version: None,
            result_history: ResultHistory::default(),
            local_snapshots: LocalSnapshots::open(&config.data_directory),
            replay_pin,
            state_origin: StateOrigin::new(&config.data_directory),
            executor: LogExecutor::new(epochs.get_genesis().clone()),
        };
        let thread = spawn_thread("service-apply", || applier.run_until_stopped())?;
        attachment.joined_thread = is_embedded.then_some(thread);
        Ok(attachment)
    }

    /// Adds the service's fields to `status`, and tells the replica its capacity and which members it has reported.
    pub fn refresh_status(
        &mut self,
        now: Now,
        protocol: &mut impl Protocol,
        status: ServiceStatus,
    ) -> ServiceStatus {
        let reports = std::mem::take(&mut *lock(&self.progress.reports));
        for (member, (epoch, timestamp_ms)) in reports {
            protocol.handle_input(now, Input::InadmissibleMessage { member, epoch, timestamp_ms });
        }
        protocol.handle_input(now, Input::ServiceCapacity(self.progress.get_capacity()));
        let outage = self.progress.find_outage();
        let state = outage.as_ref().map_or(ServiceState::Current, |outage| outage.state);
        self.detect_foreign_state(state == ServiceState::Ahead && protocol.get_status(now).is_ready);
        self.store_findings();
        self.results.set_expired_height(status.expired_height);
        let awaited_result_height = self.results.check_awaited_height();
        let unapplied_height = outage.as_ref().map(|_| self.progress.get_delivered_height());
        let input = ServiceInput::AwaitedResultHeight(unapplied_height.or(awaited_result_height));
        protocol.handle_input(now, Input::Service(input));
        // A service that has yet to give a result may never give one.
        let missed_results = lock(&self.progress.health).missed_results.clone();
        let missed_results = missed_results.filter(|_| !self.results.store.is_empty());
        ServiceStatus {
            awaited_result_height,
            missed_result_heights: missed_results.map(|missed| missed.heights).unwrap_or_default(),
            held_results: Some(self.results.get_held_results()),
            is_service_current: Some(outage.is_none()),
            service_state: Some(state),
            service_error: outage.map(|outage| outage.message),
            service_applied_height: Some(self.progress.get_applied_height()),
            supported_service_versions: Some(lock(&self.progress.health).supported_versions.clone()),
            gateway: Some(ServiceGateway {
                progress: self.progress.clone(),
                results: self.results.clone(),
                has_service: true,
            }),
            ..status
        }
    }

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
        self.joined_thread.take().map(JoinHandle::join);
        self.store_findings();
        self.results.stop_threads();
        self.result_threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
