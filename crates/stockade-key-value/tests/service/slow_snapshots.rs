//! Snapshots that take longer than their interval.

use std::{
    io::Read,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use stockade_key_value::KeyValueStore;
use stockade_node::{Application, BlockOutcome, ServiceBlock, ServiceError};
use stockade_replica::{Output, ServiceOutput};

use crate::harness::{Group, enable_retention, wait_until};

const INTERVAL_BLOCKS: u64 = 32;

/// Finishes each snapshot only once it has applied three more intervals, or its replica has stopped.
#[derive(Default)]
struct SlowStore {
    store: KeyValueStore,
    applied_height: Arc<AtomicU64>,
}

struct DelayedReader {
    state: Box<dyn Read + Send>,
    applied_height: Arc<AtomicU64>,
    min_height: u64,
}

impl Read for DelayedReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        while self.applied_height.load(Ordering::Relaxed) < self.min_height {
            thread::sleep(Duration::from_millis(10));
        }
        self.state.read(buffer)
    }
}

impl Drop for SlowStore {
    fn drop(&mut self) {
        self.applied_height.store(u64::MAX, Ordering::Relaxed);
    }
}

impl Application for SlowStore {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        self.store.get_applied_height()
    }

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        self.applied_height.store(block.height, Ordering::Relaxed);
        self.store.execute_block(block)
    }

    fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        let (state, applied_height) = (self.store.create_snapshot(height)?, self.applied_height.clone());
        Ok(Box::new(DelayedReader { state, applied_height, min_height: height + 3 * INTERVAL_BLOCKS }))
    }

    fn restore_snapshot(
        &self,
        height: u64,
        size_bytes: u64,
        snapshot: &mut dyn Read,
    ) -> Result<(), ServiceError> {
        self.store.restore_snapshot(height, size_bytes, snapshot)
    }
}

#[test]
fn prunes_while_every_quorum_has_a_service_that_finishes_three_intervals_later() {
    let group = Group::create(4, |config| {
        enable_retention(config);
        config.snapshots.interval_blocks = Some(INTERVAL_BLOCKS);
    });
    let start_node = |replica| match replica {
        0 | 1 => group.start_node(replica, Arc::new(KeyValueStore::default())),
        _ => group.start_node(replica, Arc::new(SlowStore::default())),
    };
    let _nodes: Vec<_> = (0..4).map(start_node).collect();
    wait_until("the first snapshots are replaced", || {
        group.save_message(0, "delete filler")["height"].as_u64() > Some(8 * INTERVAL_BLOCKS)
    });
    group.write_until_pruned(0..4, group.save_message(0, "delete filler")["index"].as_u64().unwrap());
}

/// The three holders need over 4 s for the snapshot, and replace each of theirs sooner.
#[test]
fn new_member_restores_the_first_snapshot_although_its_download_exceeds_the_interval() {
    let mut group = Group::create(4, |config| {
        enable_retention(config);
        config.snapshots.interval_blocks = Some(INTERVAL_BLOCKS);
        config.transport.sync_bytes_per_s = Some(500_000);
    });
    group.is_pace_enabled = false;
    let _holders: Vec<_> =
        (0..3).map(|replica| group.start_node(replica, Arc::new(KeyValueStore::default()))).collect();
    for key in 0..8 {
        group.save_message(0, &format!("set {key} {}", "x".repeat(1_000_000)));
    }
    group.write_until_pruned(0..3, group.save_message(0, "delete filler")["index"].as_u64().unwrap());

    let (store, (sender, heights)) = (Arc::new(KeyValueStore::default()), std::sync::mpsc::channel());
    let _late = group.start_filtered_node(3, store.clone(), move |output| {
        if let Output::Service(ServiceOutput::OpenDownload(manifest)) = &output {
            sender.send(manifest.height).ok();
        }
        Some(output)
    });
    let mut group_height = 0;
    wait_until("the new member has restored a snapshot", || {
        group_height = group.save_message(0, "delete filler")["height"].as_u64().unwrap();
        store.get_value("7").is_some()
    });
    let heights: Vec<_> = heights.try_iter().collect();
    assert_eq!(heights.len(), 1, "heights={heights:?}");
    assert!(group_height > heights[0] + 3 * INTERVAL_BLOCKS, "the download outlasted no snapshot");
    wait_until("the new member is ready", || group.get(3, "/readyz").0 == 200);
}

/// Every holder has the whole log, whose replay would take over a minute.
#[test]
fn member_restores_a_snapshot_if_its_replay_does_not_gain_on_the_group() {
    let group = Group::create(4, |config| {
        config.snapshots.retention_s = Some(3600);
        config.snapshots.interval_blocks = Some(INTERVAL_BLOCKS);
        config.transport.sync_bytes_per_s = Some(100_000);
    });
    let _holders: Vec<_> =
        (0..3).map(|replica| group.start_node(replica, Arc::new(KeyValueStore::default()))).collect();
    for index in 0..24 {
        group.save_message(0, &format!("set large {index}{}", "x".repeat(1_000_000)));
    }
    group.save_message(0, "delete large");
    group.save_message(0, "set last 1");

    let (store, (sender, heights)) = (Arc::new(KeyValueStore::default()), std::sync::mpsc::channel());
    let _late = group.start_filtered_node(3, store.clone(), move |output| {
        if let Output::Service(ServiceOutput::OpenDownload(manifest)) = &output {
            sender.send(manifest.height).ok();
        }
        Some(output)
    });
    wait_until("the late member has the last value", || {
        group.save_message(0, "delete filler");
        store.get_value("last").is_some()
    });
    assert!(heights.try_recv().is_ok(), "the late member downloaded no snapshot");
}
