//! The thread that feeds stored blocks and clients' queries to the service.
//!
//! Invariants:
//! - The service gets exactly the block after the height that it last reported or applied, or a certified snapshot
//!   above that height if the block is pruned or stays damaged or unconfirmed. Without such a snapshot, the unconfirmed
//!   records of a log that starts at height 1 are derived by execution.
//! - A service without state restores a certified snapshot if the disk has one, so a restart costs no replay of the whole
//!   log, and the blocks below that snapshot never run under another release.
//! - A service whose state is of another group, or above the log, gets nothing.
//! - While the log ends with a recovery, the service passes the height of a required snapshot only once that is stored.
//!
//! Memory: one block, and one [`LogExecutor`] during that execution.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use stockade_recovery::LogExecutor;
use stockade_replica::{ServiceInput, SnapshotManifest, StateSample};
use stockade_storage::{ReadError, Reader};
use stockade_types::{Digest, FinalBlock, MemberSet};

use super::{
    Application, MAX_QUERY_RESULT_BYTES, QueryError, ServiceAnswer, ServiceBlock, ServiceCallError,
    ServiceState, lock,
    progress::Progress,
    results::PartialOutcome,
    snapshots::{SnapshotJobs, SnapshotStore},
    status::Outage,
};
use crate::driver::Notifier;

pub(super) const OVERSIZED_ANSWER: ServiceCallError =
    ServiceCallError::TooLarge { name: "the service's answer", limit_bytes: MAX_QUERY_RESULT_BYTES };
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The longest wait for storage before the thread checks whether it should stop.
const STORAGE_TIMEOUT: Duration = Duration::from_millis(100);
/// Blocks, queries and the stop request end this wait early.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Peers get this long to repair a damaged block, which keeps its results, before a snapshot replaces it.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3);
/// After a start, peers get this long to certify the stored snapshots before one is downloaded.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(1);
/// Members compare the state after the first block of each such period of block time.
const SAMPLE_PERIOD_MS: u64 = 1_000;
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct Applier {
    pub application: Arc<dyn Application>,
    pub group_id: Digest,
    pub reader: Reader,
    pub store: Arc<SnapshotStore>,
    pub jobs: SnapshotJobs,
    pub progress: Arc<Progress>,
    pub notifier: Notifier,
    /// The next block's height, and since when it has been unreadable.
    pub unreadable_since: Option<(u64, Instant)>,
    pub executor: LogExecutor,
}

/// Also returns the block's epoch.
fn read_service_block(reader: &Reader, height: u64) -> Result<(ServiceBlock, u64), ReadError> {
    build_service_block(reader, &*reader.read_block(height)?)
}

fn build_service_block(reader: &Reader, block: &FinalBlock) -> Result<(ServiceBlock, u64), ReadError> {
    let height = block.header.height;
    // The holder that supplied the record can have falsified `entry_replicas`.
    if block.is_unconfirmed() {
        return Err(ReadError::Damaged { height });
    }
    let messages = reader.read_messages(height, 0..block.messages.len(), usize::MAX)?;
    let lanes = block.messages.iter().filter_map(|message| block.get_message_lane(message));
    let service_block = ServiceBlock {
        height,
        timestamp_ms: block.summary.timestamp_ms,
        first_index: block.summary.first_index,
        messages,
        entry_replicas: lanes.map(|lane| lane.get_owner()).collect(),
    };
    Ok((service_block, block.header.epoch))
}

impl Applier {
    pub fn run_until_stopped(mut self) {
        self.progress.applier_thread.get_or_init(thread::current);
        let mut logged: Option<(ServiceState, Instant)> = None;
        while self.progress.is_running() {
            let Err(outage) = self.attach_service().and_then(|()| self.apply_blocks()) else { return };
            if logged.is_none_or(|(state, at)| state != outage.state || at.elapsed() >= ERROR_LOG_INTERVAL) {
                logged = Some((outage.state, Instant::now()));
                tracing::warn!("{}; the replica replies busy and retries", outage.message);
            }
            lock(&self.progress.health).outage = Some(outage);
            thread::sleep(RETRY_DELAY);
        }
    }

    /// Asks for the service's height, and checks that its state is a prefix of this replica's log.
    fn attach_service(&self) -> Result<(), Outage> {
        let describe_error = |error| Outage::new(ServiceState::Down, format!("the service is down: {error}"));
        let group_id = self.application.bind_group(self.group_id).map_err(describe_error)?;
        if group_id != self.group_id {
            let message =
                format!("the service holds the state of group {group_id}, not of group {}", self.group_id);
            return Err(Outage::new(ServiceState::Foreign, message));
        }
        let height = self.application.get_applied_height().map_err(describe_error)?;
        if height < self.progress.get_applied_height() {
            self.forget_state_above(height);
        }
        self.progress.set_applied_height(height);
        let (log_height, mut health) = (self.progress.get_delivered_height(), lock(&self.progress.health));
        health.foreign_height.take_if(|foreign_height| *foreign_height != height);
        if health.foreign_height.is_some() {
            let message = format!(
                "the service reported height {height} before the group had reached it, so its state comes from another \
                 group or log; reset its state"
            );
            return Err(Outage::new(ServiceState::Foreign, message));
        }
        if height > log_height {
            let message = format!("the service's height {height} is above the log's height {log_height}");
            return Err(Outage::new(ServiceState::Ahead, message));
        }
        if health
            .outage
            .take_if(|outage| !matches!(outage.state, ServiceState::Failing | ServiceState::Restoring))
            .is_some()
        {
            tracing::info!(applied_height = height, "the service is attached");
        }
        Ok(())
    }

    /// Only `height` 0 ends a dispute, since the service may have stored any later state after it diverged.
    fn forget_state_above(&self, height: u64) {
        self.progress.results.send_modify(|results| results.truncate_above(height));
        if height == 0 {
            let mut health = lock(&self.progress.health);
            health.obsolete_snapshot_height = health.sync.disputed_snapshot_height;
            // The replica reports only changes, and may not have reported a stored finding yet.
            health.sync.diverged_height = None;
            drop(health);
            self.notifier.send_service_input(ServiceInput::ServiceReset);
        }
    }

    /// Returns `Ok` once the thread should stop.
    fn apply_blocks(&mut self) -> Result<(), Outage> {
        let mut parent_timestamp_ms = None;
        while self.progress.is_running() {
            let height = self.progress.get_applied_height() + 1;
            self.answer_queries(height - 1);
            // The required checkpoints are added before the applier is resumed.
            let is_paused = self.progress.is_paused();
            if self.progress.has_required_checkpoint(height - 1) {
                self.create_due_snapshot(height - 1, None)?;
                lock(&self.progress.health).outage = None;
                continue;
            }
            if self.progress.get_delivered_height() < height || is_paused {
                let pause = lock(&self.progress.queries).get_pause(Instant::now());
                thread::park_timeout(if pause.is_zero() { IDLE_TIMEOUT } else { pause });
                continue;
            }
            if !self.reader.wait_for_height(height, STORAGE_TIMEOUT) {
                continue;
            }
            parent_timestamp_ms = match self.read_next_block(height) {
                Ok(_) if height == 1 && self.restore_initial_state() => None,
                Ok((block, epoch)) => {
                    self.apply_block(&block, epoch, parent_timestamp_ms).map(|()| Some(block.timestamp_ms))?
                }
                Err(error) => self.restore_snapshot(height, error).map(|()| None)?,
            };
            if self.unreadable_since.take().is_some() {
                self.notifier.send_service_input(ServiceInput::NeedSnapshot(None));
            }
            lock(&self.progress.health).outage = None;
        }
        Ok(())
    }

    fn read_next_block(&mut self, height: u64) -> Result<(ServiceBlock, u64), ReadError> {
        let is_derivable = || {
            let (first_height, unconfirmed_count, _) = self.reader.get_log_start();
            let last_repair_height = self.reader.get_unconfirmed_repairs().into_iter().max().unwrap_or(0);
            first_height <= 1 && height <= unconfirmed_count.max(last_repair_height)
        };
        if !is_derivable() || self.has_service_snapshot(height) {
            self.executor.discard_state();
        } else if let Some(block) =
            self.executor.derive_record(&self.reader, height, || self.progress.is_running() && is_derivable())
        {
            return build_service_block(&self.reader, &block);
        }
        read_service_block(&self.reader, height)
    }

    /// Returns whether a certified snapshot at `min_height` or above has the state of a service.
    fn has_service_snapshot(&self, min_height: u64) -> bool {
        self.list_certified_snapshots(min_height).iter().any(|manifest| manifest.service_bytes.is_some())
    }

    /// Returns the stored ones from `min_height`, best first.
    fn list_certified_snapshots(&self, min_height: u64) -> Vec<Arc<SnapshotManifest>> {
        let ids = lock(&self.progress.health).sync.certified_snapshots.clone();
        let ids = ids.into_iter().filter(|id| id.height >= min_height);
        ids.filter_map(|id| self.store.get_manifest(id)).collect()
    }

    fn apply_block(
        &self,
        block: &ServiceBlock,
        epoch: u64,
        parent_timestamp_ms: Option<u64>,
    ) -> Result<(), Outage> {
        let (height, started_at) = (block.height, Instant::now());
        lock(&self.progress.health).applying_since = Some(started_at);
        // A stop waits for this call only if it saw `applying_since`.
        let outcome = match self.progress.is_running() {
            true => self.application.execute_block(block),
            false => Err("the replica stops".into()),
        };
        lock(&self.progress.health).applying_since = None;
        let outcome = outcome.map(|outcome| PartialOutcome { outcome, dropped_count: 0 });
        let outcome = outcome.or_else(|error| error.downcast().map(|partial| *partial));
        let PartialOutcome { mut outcome, dropped_count } = outcome.map_err(|error| {
            Outage::new(
                ServiceState::Failing,
                format!("the service fails on the block at height {height}: {error}"),
            )
        })?;
        self.notifier.latencies.record_latency(crate::latency::Stage::Service, started_at.elapsed());
        self.progress.set_applied_height(height);
        let reported: MemberSet = outcome.reported_replicas.iter().copied().collect();
        let reports = reported.iter().filter(|member| block.entry_replicas.contains(member));
        lock(&self.progress.reports).extend(reports.map(|member| (member, (epoch, block.timestamp_ms))));
        let (result_count, message_count) = (dropped_count + outcome.results.len(), block.messages.len());
        if result_count != 0 && result_count != message_count {
            tracing::warn!(
                height,
                result_count,
                message_count,
                "the service's results are not one per message"
            );
            outcome.results.clear();
        }
        self.progress.results.send_if_modified(|results| results.append_block(block, &outcome.results));
        let is_sampled = parent_timestamp_ms
            .is_some_and(|ms| ms / SAMPLE_PERIOD_MS < block.timestamp_ms / SAMPLE_PERIOD_MS);
        if let Some(digest) = outcome.state_digest.filter(|_| is_sampled) {
            let digest = Digest::of_parts("stockade/service-state", [&digest[..]]);
            self.notifier.send_service_input(ServiceInput::StateSample(StateSample { height, digest }));
        }
        self.create_due_snapshot(height, Some(block.timestamp_ms))
    }

    /// A diverged service's snapshot is not signed. Only a required snapshot can fail the call, and it needs no
    /// `timestamp_ms`.
    fn create_due_snapshot(&self, height: u64, timestamp_ms: Option<u64>) -> Result<(), Outage> {
        let is_allowed =
            |_: &_| !self.jobs.is_creating() && lock(&self.progress.health).sync.diverged_height.is_none();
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
        let open_state = || self.application.create_snapshot(height).map(Some);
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
    fn restore_snapshot(&mut self, height: u64, error: ReadError) -> Result<(), Outage> {
        let (_, since) =
            self.unreadable_since.filter(|since| since.0 == height).unwrap_or((height, Instant::now()));
        self.unreadable_since = Some((height, since));
        let outage = Outage::new(
            ServiceState::Restoring,
            format!(
                "the service waits for a certified snapshot with its state, because it needs height {height}: {error}"
            ),
        );
        if !matches!(error, ReadError::Pruned { .. }) && since.elapsed() < REPAIR_TIMEOUT {
            return Err(outage);
        }
        let min_height = height.max(self.reader.get_first_height() - 1);
        let manifests = self.list_certified_snapshots(min_height);
        for manifest in &manifests {
            if self.load_snapshot(manifest)? {
                return Ok(());
            }
        }
        if since.elapsed() >= CERTIFICATE_TIMEOUT
            && manifests.iter().all(|manifest| self.is_restorable(manifest))
        {
            self.notifier.send_service_input(ServiceInput::NeedSnapshot(Some(min_height)));
        }
        Err(outage)
    }

    /// Gives a service at height 0 the best snapshot that it can restore. Returns `false` if it has to replay the log.
    fn restore_initial_state(&mut self) -> bool {
        self.list_certified_snapshots(1).iter().any(|manifest| {
            // If the failure has closed the connection, the first block fails too, and the next connection tries again.
            self.load_snapshot(manifest).inspect_err(|outage| tracing::warn!("{}", outage.message))
                == Ok(true)
        })
    }

    fn is_restorable(&self, manifest: &SnapshotManifest) -> bool {
        manifest.service_bytes.is_some() && manifest.height <= self.progress.get_delivered_height()
    }

    /// Replaces the service's state. Returns `false` if the snapshot is not restorable or cannot be opened.
    fn load_snapshot(&mut self, manifest: &Arc<SnapshotManifest>) -> Result<bool, Outage> {
        let Some(size_bytes) = manifest.service_bytes.filter(|_| self.is_restorable(manifest)) else {
            return Ok(false);
        };
        let Ok(mut state) = self.store.open_service_state(manifest) else { return Ok(false) };
        let height = manifest.height;
        let message = format!("the service is restoring the snapshot at height {height}");
        lock(&self.progress.health).outage = Some(Outage::new(ServiceState::Restoring, message));
        self.application.restore_snapshot(height, size_bytes, &mut state).map_err(|error| {
            let message = format!("the service fails to restore the snapshot at height {height}: {error}");
            Outage::new(ServiceState::Failing, message)
        })?;
        tracing::info!(height, size_bytes, "the service restored a snapshot");
        self.forget_state_above(0);
        self.progress.set_applied_height(height);
        Ok(true)
    }

    fn answer_queries(&self, height: u64) {
        loop {
            let started_at = Instant::now();
            let Some(pending) = lock(&self.progress.queries).pop_query(started_at, height) else { return };
            let answer = match self.application.query_state(&pending.query) {
                Ok(result) if result.len() > MAX_QUERY_RESULT_BYTES => Err(OVERSIZED_ANSWER),
                Ok(result) => Ok(ServiceAnswer { height, result }),
                Err(QueryError::Unsupported) => Err(ServiceCallError::Unsupported("queries")),
                Err(QueryError::Invalid(reason)) => Err(ServiceCallError::InvalidQuery(reason)),
                Err(QueryError::Failed(error))
                    if matches!(error.downcast_ref(), Some(ServiceCallError::TooLarge { .. })) =>
                {
                    Err(OVERSIZED_ANSWER)
                }
                Err(QueryError::Failed(error)) => {
                    Err(ServiceCallError::Unavailable(format!("the service fails on the query: {error}")))
                }
            };
            lock(&self.progress.queries).charge_time(started_at, started_at.elapsed());
            pending.reply.send(answer).ok();
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::{
        io::Read,
        sync::{Mutex, mpsc},
    };

    use stockade_replica::SnapshotSource;
    use stockade_storage::StorageConfig;
    use stockade_types::{
        BlockHeader, DeliverySummary, FORMAT_VERSION, FinalBlock, LogRecord, MerkleTree, PublicKey,
    };

    use super::*;
    use crate::service::ServiceError;

    pub fn create_first_block() -> FinalBlock {
        let header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id: Digest::ZERO,
            epoch: 0,
            view: 0,
            height: 1,
            parent: Digest::ZERO,
            timestamp_ms: 0,
            backlog_bytes: 0,
            cut: Vec::new(),
            next_epoch: None,
        };
        let summary = DeliverySummary {
            previous: Digest::ZERO,
            height: 1,
            block: header.compute_digest(),
            timestamp_ms: 0,
            first_index: 0,
            message_count: 0,
            root: MerkleTree::from_leaves(Vec::new()).get_root(),
        };
        let (certificate, batches, messages, records, next_epoch) = Default::default();
        FinalBlock { header, summary, certificate, batches, messages, records, next_epoch }
    }

    pub fn create_second_block() -> FinalBlock {
        let mut block = create_first_block();
        (block.header.height, block.header.parent) = (2, block.summary.block);
        block.summary.previous = block.summary.compute_digest();
        (block.summary.height, block.summary.block) = (2, block.header.compute_digest());
        block
    }

    #[test]
    fn refuses_an_unconfirmed_record_at_the_start_of_the_log() {
        let block = create_first_block();
        for (block, expected) in
            [(block.to_unconfirmed(), Err(ReadError::Damaged { height: 1 })), (block, Ok(1))]
        {
            let directory = tempfile::tempdir().unwrap();
            let config = StorageConfig::new(directory.path(), Digest::ZERO, PublicKey([0; 32]));
            let storage = stockade_storage::open(&config, drop).unwrap();
            storage.writer.append(LogRecord::Final(block.into()));
            assert!(storage.reader.wait_for_height(1, Duration::from_secs(60)));
            assert_eq!(read_service_block(&storage.reader, 1).map(|(block, _)| block.height), expected);
        }
    }

    /// Records the heights of its snapshots, and stops the applier at block 2.
    struct DurableService {
        applied_height: u64,
        progress: Arc<Progress>,
        snapshot_heights: Mutex<Vec<u64>>,
    }

    impl Application for DurableService {
        fn get_applied_height(&self) -> Result<u64, ServiceError> {
            Ok(self.applied_height)
        }

        fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError> {
            if block.height == 2 {
                self.progress.stop_applier();
            }
            Ok(())
        }

        fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
            lock(&self.snapshot_heights).push(height);
            Ok(Box::new(std::io::empty()))
        }

        fn restore_snapshot(&self, height: u64, _: u64, _: &mut dyn Read) -> Result<(), ServiceError> {
            Err(format!("unexpected restore at height {height}").into())
        }
    }

    /// Returns an applier of two blocks with a checkpoint at height 1, its service, and the writer of its storage.
    fn create_applier(
        directory: &tempfile::TempDir,
        second_block: FinalBlock,
        applied_height: u64,
        is_required: bool,
    ) -> (Applier, Arc<DurableService>, stockade_storage::Writer) {
        let config = StorageConfig::new(directory.path(), Digest::ZERO, PublicKey([0; 32]));
        let storage = stockade_storage::open(&config, drop).unwrap();
        for block in [create_first_block(), second_block] {
            storage.writer.append(LogRecord::Final(block.into()));
        }
        let progress = Arc::new(Progress::new(100, 2, Default::default()));
        let source =
            SnapshotSource { height: 1, state: Default::default(), replay_from_height: Some(1), is_required };
        progress.add_checkpoint(source.into());
        let service = Arc::new(DurableService {
            applied_height,
            progress: progress.clone(),
            snapshot_heights: Mutex::default(),
        });
        let store = Arc::new(SnapshotStore::open(directory.path().join("snapshots")).unwrap());
        let notifier =
            Notifier { sender: mpsc::channel().0, waker: Arc::default(), latencies: Default::default() };
        let applier = Applier {
            application: service.clone(),
            group_id: Digest::ZERO,
            reader: storage.reader.clone(),
            jobs: SnapshotJobs::start(store.clone(), storage.reader.clone(), notifier.clone()).unwrap(),
            store,
            progress,
            notifier,
            unreadable_since: None,
            executor: LogExecutor::new(
                stockade_types::testing::TestGroup::new(4).epochs.get_genesis().clone(),
            ),
        };
        (applier, service, storage.writer)
    }

    /// Starts an applier without stored snapshots, and with a checkpoint at height 1.
    fn list_snapshot_heights(
        applied_height: u64,
        is_required: bool,
        snapshot_duration: Duration,
    ) -> Vec<u64> {
        let directory = tempfile::tempdir().unwrap();
        let (mut applier, service, _writer) =
            create_applier(&directory, create_second_block(), applied_height, is_required);
        let now = Instant::now();
        (0..2).for_each(|_| lock(&applier.jobs.schedule).record_snapshot(now, now + snapshot_duration));
        applier.attach_service().and_then(|()| applier.apply_blocks()).unwrap();
        lock(&service.snapshot_heights).clone()
    }

    #[test]
    fn takes_a_required_snapshot_that_a_restart_interrupted() {
        assert_eq!(list_snapshot_heights(0, true, Duration::ZERO), [1]);
        assert_eq!(list_snapshot_heights(1, true, Duration::ZERO), [1], "no snapshot if applied_height is 1");
    }

    #[test]
    #[should_panic(expected = "the service is current 60 s behind the log")]
    fn service_that_is_a_minute_behind_is_lagging() {
        let (directory, mut second_block) = (tempfile::tempdir().unwrap(), create_second_block());
        (second_block.header.timestamp_ms, second_block.summary.timestamp_ms) = (60_000, 60_000);
        second_block.summary.block = second_block.header.compute_digest();
        let (mut applier, _, _writer) = create_applier(&directory, second_block, 0, false);
        assert!(applier.reader.wait_for_height(2, Duration::from_secs(60)));
        applier.attach_service().unwrap();
        let (block, epoch) = applier.read_next_block(1).unwrap();
        applier.apply_block(&block, epoch, None).unwrap();
        assert!(applier.progress.find_outage().is_some(), "the service is current 60 s behind the log");
    }

    #[test]
    fn slow_service_takes_only_required_snapshots_inside_a_window() {
        let duration = Duration::from_secs(3600);
        assert_eq!(list_snapshot_heights(0, false, Duration::ZERO), [1]);
        assert_eq!(list_snapshot_heights(0, true, duration), [1]);
        assert!(list_snapshot_heights(0, false, duration).is_empty());
    }
}
