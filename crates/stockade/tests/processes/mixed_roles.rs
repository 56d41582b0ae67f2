//! Groups in which only some members prune, take snapshots or run a service.

use std::{
    fs,
    io::Read,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
};

use nix::sys::signal::Signal;
use stockade_node::{Application, NodeConfig, ServiceBlock, ServiceError, ServiceHandle, run_service};

use crate::{
    harness::{Group, run_command, wait_until},
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_large_message},
};

/// Returns a stopped group in which replica 2 has neither `retention_s` nor `interval_blocks`.
fn initialize_group_with_archive() -> Group {
    let group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    let config_path = group.get_path().join("replica-2/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(config_path, config.replace("retention_s = 0", "").replace("interval_blocks = 16", ""))
        .unwrap();
    group
}

fn post_until_pruned(group: &Group) {
    wait_until("replicas 0 and 1 have pruned a message", || {
        post_large_message(group);
        (0..2).all(|replica| fetch_status_number(group, replica, "first_index") > 0)
    });
}

#[test]
fn archive_stores_the_inherited_interval_and_its_backup_has_snapshots() {
    let mut group = initialize_group_with_archive();
    group.start_all();
    post_until_pruned(&group);
    (0..4).for_each(|replica| assert!(group.stop_replica(replica, Signal::SIGTERM)));
    run_command(group.get_path(), "backup create --config replica-2/config.toml --output-directory copy");
    let paths =
        fs::read_dir(group.get_path().join("copy/snapshots")).unwrap().map(|entry| entry.unwrap().path());
    assert!(paths.filter(|path| path.extension().is_some_and(|name| name == "standing")).count() >= 2);

    group.start_replica(2);
    wait_until("the archive has the interval without a peer", || {
        group.get(2, "/v1/status").1["effective_interval_blocks"] == 16
    });
}

/// Counts the messages. It has no snapshot to restore, since it is the only service of its group.
#[derive(Default)]
struct MessageCounter {
    applied_height: AtomicU64,
    message_count: AtomicU64,
}

impl Application for MessageCounter {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(self.applied_height.load(Ordering::Relaxed))
    }

    fn apply_block(&self, block: &ServiceBlock) -> Result<(), ServiceError> {
        let message_count = self.message_count.fetch_add(block.messages.len() as u64, Ordering::Relaxed);
        assert_eq!(message_count, block.first_index, "the service has missed a message");
        self.applied_height.store(block.height, Ordering::Relaxed);
        Ok(())
    }

    fn create_snapshot(&self, _: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        Ok(Box::new(std::io::empty()))
    }

    fn restore_snapshot(&self, height: u64, _: u64, _: &mut dyn Read) -> Result<(), ServiceError> {
        Err(format!("unexpected restore at height {height}").into())
    }
}

#[test]
fn keeps_the_replay_from_a_paused_archive_if_the_snapshot_lacks_the_state_of_the_service() {
    let mut group = initialize_group_with_archive();
    (0..3).for_each(|replica| group.start_replica(replica));
    wait_until("replica 0 is ready", || group.get(0, "/readyz").0 == 200);
    post_until_pruned(&group);
    group.signal_replica(2, Signal::SIGSTOP);
    let height = fetch_status_number(&group, 0, "height");

    let config = NodeConfig::read_from(&group.get_path().join("replica-3/config.toml")).unwrap();
    let (counter, handle) = (Arc::new(MessageCounter::default()), ServiceHandle::default());
    let (node_counter, node_handle) = (counter.clone(), handle.clone());
    let node = thread::spawn(move || run_service(&config, node_counter, &node_handle));
    wait_until("the group advances with the vote of replica 3", || {
        fetch_status_number(&group, 0, "height") > height + 8
    });
    assert_eq!(counter.message_count.load(Ordering::Relaxed), 0);

    group.signal_replica(2, Signal::SIGCONT);
    let message_count = fetch_status_number(&group, 0, "message_count");
    wait_until("the service has every message", || {
        counter.message_count.load(Ordering::Relaxed) == message_count
            && group.get(3, "/v1/status").1["service_state"] == "current"
    });
    handle.stop_node();
    node.join().unwrap().unwrap();
}

/// The records of the outage come from one archive, so the replica must derive them from height 1.
#[test]
fn only_service_continues_after_an_outage_whose_blocks_only_one_archive_has() {
    let mut group = initialize_group_with_archive();
    (0..3).for_each(|replica| group.start_replica(replica));
    let config = NodeConfig::read_from(&group.get_path().join("replica-3/config.toml")).unwrap();
    let counter = Arc::new(MessageCounter::default());
    wait_until("replica 0 is ready", || group.get(0, "/readyz").0 == 200);
    for is_disk_lost in [false, false, true] {
        if is_disk_lost {
            fs::remove_dir_all(&config.data_directory).unwrap();
        }
        let height = fetch_status_number(&group, 0, "height") + 32;
        wait_until("replicas 0 and 1 have pruned the service's next block", || {
            post_large_message(&group);
            (0..2).all(|replica| fetch_status_number(&group, replica, "first_height") > height)
        });
        let (message_count, handle) =
            (fetch_status_number(&group, 0, "message_count"), ServiceHandle::default());
        let (node_config, node_counter, node_handle) = (config.clone(), counter.clone(), handle.clone());
        let node = thread::spawn(move || run_service(&node_config, node_counter, &node_handle));
        wait_until("the service has every message", || {
            counter.message_count.load(Ordering::Relaxed) >= message_count && group.get(3, "/readyz").0 == 200
        });
        handle.stop_node();
        node.join().unwrap().unwrap();
    }
}
