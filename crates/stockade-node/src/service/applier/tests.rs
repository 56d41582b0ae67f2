//! The applier on two stored blocks.

use std::{
    io::Read,
    sync::{Mutex, mpsc},
};

use stockade_replica::SnapshotSource;
use stockade_storage::{ReadError, StorageConfig};
use stockade_types::{
    BlockHeader, DeliverySummary, FORMAT_VERSION, FinalBlock, LogRecord, MerkleTree, PublicKey, ReplicaId,
    testing::TestGroup,
};

use super::{blocks::read_service_block, *};
use crate::{
    NodeConfig,
    service::{ServiceBlock, ServiceError},
};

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
    for (block, expected) in [(block.to_unconfirmed(), Err(ReadError::Damaged { height: 1 })), (block, Ok(1))]
    {
        let directory = tempfile::tempdir().unwrap();
        let config = StorageConfig::new(directory.path(), Digest::ZERO, PublicKey([0; 32]));
        let storage = stockade_storage::open(&config, drop).unwrap();
        storage.writer.append(LogRecord::Final(block.into()));
        assert!(storage.reader.wait_for_height(1, Duration::from_secs(60)));
        assert_eq!(
            read_service_block(&storage.reader, 1, TestGroup::new(4).membership)
                .map(|block| block.summary.height),
            expected
        );
    }
}

/// Records the heights of its snapshots, and stops the applier at block 2.
struct DurableService {
    applied_height: u64,
    progress: Arc<Progress>,
    snapshot_heights: Mutex<Vec<u64>>,
    repeatable_block_count: Mutex<u64>,
    block_heights: Mutex<Vec<u64>>,
}

impl Application for DurableService {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(self.applied_height)
    }

    fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError> {
        lock(&self.block_heights).push(block.height);
        if block.height == 2 {
            self.progress.stop_applier();
        }
        Ok(())
    }

    fn count_repeatable_blocks(&self) -> u64 {
        *lock(&self.repeatable_block_count)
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
    let head = second_block.summary;
    for block in [create_first_block(), second_block] {
        storage.writer.append(LogRecord::Final(block.into()));
    }
    let progress = Arc::new(Progress::new(&Default::default(), 2, Default::default()));
    lock(&progress.backlog).record_delivery(&head);
    let source =
        SnapshotSource { height: 1, state: Default::default(), replay_from_height: Some(1), is_required };
    progress.add_checkpoint(source.into());
    let service = Arc::new(DurableService {
        applied_height,
        progress: progress.clone(),
        snapshot_heights: Mutex::default(),
        repeatable_block_count: Mutex::default(),
        block_heights: Mutex::default(),
    });
    let store = Arc::new(SnapshotStore::open(directory.path().join("snapshots")).unwrap());
    let notifier =
        Notifier { sender: mpsc::channel().0, waker: Arc::default(), latencies: Default::default() };
    let address = ([127, 0, 0, 1], 1).into();
    let config = NodeConfig {
        data_directory: directory.path().into(),
        ..NodeConfig::new(Digest::ZERO, ReplicaId::from_index(0), address, address)
    };
    let group = stockade_types::testing::TestGroup::new(4);
    let (identity, reader) = ((Some(&group.keys[0]), &group.epochs), storage.reader.clone());
    let (results, _) = Results::start(&config, identity, reader, progress.clone(), notifier.clone()).unwrap();
    let applier = Applier {
        recorder: ResultRecorder::new(results.store.clone()),
        local_snapshots: LocalSnapshots::open(&results.data_directory),
        replay_pin: ReplayPin::open(&results.data_directory, &progress).unwrap(),
        state_origin: StateOrigin::new(&results.data_directory),
        results,
        application: service.clone(),
        group_id: Digest::ZERO,
        reader: storage.reader.clone(),
        jobs: SnapshotJobs::start(store.clone(), storage.reader.clone(), notifier.clone()).unwrap(),
        store,
        progress,
        notifier,
        blocked_since: None,
        executor: LogExecutor::new(group.epochs.get_genesis().clone()),
        epochs: Arc::new(group.epochs.into()),
        announced_version: None,
        result_history: ResultHistory::default(),
    };
    (applier, service, storage.writer)
}

/// Starts an applier without stored snapshots, and with a checkpoint at height 1.
fn list_snapshot_heights(applied_height: u64, is_required: bool, snapshot_duration: Duration) -> Vec<u64> {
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
fn service_that_is_a_minute_behind_is_lagging() {
    let (directory, mut second_block) = (tempfile::tempdir().unwrap(), create_second_block());
    (second_block.header.timestamp_ms, second_block.summary.timestamp_ms) = (60_000, 60_000);
    second_block.summary.block = second_block.header.compute_digest();
    let (mut applier, _, _writer) = create_applier(&directory, second_block, 0, false);
    assert!(applier.reader.wait_for_height(2, Duration::from_secs(60)));
    applier.attach_service().unwrap();
    let block = applier.read_next_block(1).unwrap();
    applier.apply_block(&block, None).unwrap();
    assert!(applier.progress.find_outage().is_some(), "the service is current 60 s behind the log");
}

#[test]
fn service_gets_no_block_of_a_version_that_it_lacks() {
    let directory = tempfile::tempdir().unwrap();
    let (mut applier, _, _writer) = create_applier(&directory, create_second_block(), 0, false);
    let parameters = stockade_types::Parameters { service_version: 2, ..Default::default() };
    *lock(&applier.epochs) = TestGroup::with_parameters(4, parameters).epochs;
    let outage = applier.attach_service().and_then(|()| applier.apply_blocks()).unwrap_err();
    assert_eq!((outage.state, applier.progress.get_applied_height()), (ServiceState::UnsupportedVersion, 0));
    assert!(outage.message.contains("height 1 has service_version 2, but the service supports only [1]"));
}

#[test]
fn service_repeats_no_block_of_a_version_that_it_lacks() {
    for (service_version, expected_heights) in [(1, vec![1]), (2, vec![])] {
        let directory = tempfile::tempdir().unwrap();
        let (mut applier, service, _writer) = create_applier(&directory, create_second_block(), 1, false);
        assert!(applier.reader.wait_for_height(2, Duration::from_secs(60)));
        let parameters = stockade_types::Parameters { service_version, ..Default::default() };
        *lock(&applier.epochs) = TestGroup::with_parameters(4, parameters).epochs;
        *lock(&service.repeatable_block_count) = 64;
        assert_eq!(applier.attach_service().is_ok(), service_version == 1);
        assert_eq!(*lock(&service.block_heights), expected_heights);
    }
}

#[test]
fn slow_service_takes_only_required_snapshots_inside_a_window() {
    let duration = Duration::from_secs(3600);
    assert_eq!(list_snapshot_heights(0, false, Duration::ZERO), [1]);
    assert_eq!(list_snapshot_heights(0, true, duration), [1]);
    assert!(list_snapshot_heights(0, false, duration).is_empty());
}
