//! Retained blocks across lost disks, and retention on a full disk.

use std::{
    fs,
    io::Read,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use serde_json::Value;
use stockade_key_value::KeyValueStore;
use stockade_node::{Application, BlockOutcome, NodeConfig, ServiceBlock, ServiceError, load_identity};
use stockade_recovery::*;
use stockade_storage::EMBEDDED_SERVICE_FILE;
use stockade_types::Digest;

use crate::harness::{Group, Node, create_request, decode_result, enable_retention, wait_until};

fn start_nodes(group: &Group) -> Vec<Node> {
    (0..4).map(|replica| group.start_node(replica, Arc::new(KeyValueStore::default()))).collect()
}

#[test]
fn replica_with_an_empty_disk_is_ready_only_with_the_retained_blocks() {
    let mut group = Group::create(4, enable_retention);
    let nodes = start_nodes(&group);
    group.write_until_pruned(0..4, 0);
    drop(nodes);
    group.configs.iter_mut().for_each(|config| config.snapshots.retention_s = Some(3_600));
    let mut nodes = start_nodes(&group);
    let payloads = ["set small value".into(), format!("set large {}", "x".repeat(1_500_000))];
    let saved =
        payloads.each_ref().map(|payload| group.post_until_answered(0, &create_request(payload, 60_000)).1);
    wait_until("every snapshot includes the messages", || {
        group.save_message(0, "delete filler");
        (0..4).all(|replica| {
            group.get_status(replica)["snapshot_heights"][0].as_u64() > saved[1]["height"].as_u64()
        })
    });
    let path = format!("/v1/messages?from_index={}&limit=2", saved[0]["index"]);
    let list_payloads = |replica| {
        let (status, page) = group.get(replica, &path);
        assert_eq!(status, 200, "{page}");
        Vec::from_iter(page["messages"].as_array().unwrap().iter().map(|message| message["payload"].clone()))
    };
    let expected = list_payloads(0);

    for replica in [3, 2] {
        drop(nodes.remove(replica));
        fs::remove_dir_all(&group.configs[replica].data_directory).unwrap();
        nodes.insert(replica, group.start_node(replica, Arc::new(KeyValueStore::default())));
        wait_until("the replica is ready", || group.get(replica, "/readyz").0 == 200);
        assert!(list_payloads(replica) == expected);
        for message in &saved {
            let path = format!("/v1/messages/{}", message["message_id"].as_str().unwrap());
            wait_until("the message has a receipt", || {
                group.get(replica, &path).1["index"] == message["index"]
            });
        }
    }
}

/// A group with full disks is idle, and can free them only behind new snapshots.
#[test]
fn idle_group_prunes_without_reaching_the_snapshot_interval() {
    const INTERVAL_BLOCKS: u64 = 250;
    let group = Group::create(4, |config| {
        enable_retention(config);
        config.snapshots.interval_blocks = Some(INTERVAL_BLOCKS);
    });
    let _nodes = start_nodes(&group);
    for _ in 0..4 {
        group.save_message(0, &format!("set large {}", "x".repeat(600_000)));
    }
    wait_until("the replica has pruned", || group.get_status(0)["first_index"].as_u64() > Some(0));
    assert!(group.get_status(0)["height"].as_u64() < Some(INTERVAL_BLOCKS));
}

const SMALL_DISK_BYTES: u64 = 16 << 20;

/// Returns a group that prunes nothing, in which the replicas from `first_small_replica` have small disks.
fn create_group_with_small_disks(first_small_replica: usize) -> Group {
    let mut group = Group::create(4, enable_retention);
    for (replica, config) in group.configs.iter_mut().enumerate() {
        config.snapshots.retention_s = Some(3_600);
        config.max_disk_bytes = (replica >= first_small_replica).then_some(SMALL_DISK_BYTES);
    }
    group
}

#[test]
fn replica_that_a_full_disk_has_paused_becomes_ready_once_its_blocks_expire() {
    let mut group = create_group_with_small_disks(3);
    let nodes = start_nodes(&group);
    wait_until("the small disk is full", || {
        group.save_message(0, &format!("set large {}", "x".repeat(500_000)));
        group.get_status(3)["disk_used_bytes"].as_u64() > Some(SMALL_DISK_BYTES - SMALL_DISK_BYTES / 32)
    });
    let saved = group.save_message(0, "set key value");
    drop(nodes);
    group.configs.iter_mut().for_each(|config| config.snapshots.retention_s = Some(0));
    let _nodes = start_nodes(&group);
    wait_until("the replica is ready", || {
        group.save_message(0, &format!("set filler {}", "x".repeat(10_000)));
        group.get(3, "/readyz").0 == 200
    });
    let reply = group.query_until_answered(3, "key", saved["height"].as_u64().unwrap()).1;
    assert_eq!(decode_result(&reply), "value");
}

#[test]
fn pruning_replica_with_an_empty_disk_rejoins_archives_that_exceed_its_disk() {
    let mut group = Group::create(4, enable_retention);
    group.configs[..2].iter_mut().for_each(|config| config.snapshots.retention_s = None);
    group.configs[3].max_disk_bytes = Some(SMALL_DISK_BYTES);
    let mut nodes = start_nodes(&group);
    group.save_message(3, "set key value");
    drop(nodes.pop());
    fs::remove_dir_all(&group.configs[3].data_directory).unwrap();
    wait_until("the archives exceed the small disk", || {
        group.save_message(0, &format!("set large {}", "x".repeat(500_000)));
        group.get_status(0)["disk_used_bytes"].as_u64() > Some(SMALL_DISK_BYTES * 3 / 2)
    });
    let height = group.save_message(0, "delete large")["height"].as_u64().unwrap();
    wait_until("every snapshot is above the blocks that fit on the small disk", || {
        group.save_message(0, "delete filler");
        (0..3).all(|replica| {
            let status = group.get_status(replica);
            let heights = status["snapshot_heights"].as_array().into_iter().flatten();
            heights.filter_map(|height| height.as_u64()).min() > Some(height)
        })
    });
    nodes.push(group.start_node(3, Arc::new(KeyValueStore::default())));
    wait_until("the replica is ready", || group.get(3, "/readyz").0 == 200);
    assert_eq!(decode_result(&group.query_until_answered(3, "key", height).1), "value");
}

#[test]
fn member_with_free_space_replies_busy_while_f_plus_one_peers_have_little() {
    let group = create_group_with_small_disks(2);
    let _nodes = start_nodes(&group);
    let post_message = |payload: &str| group.post_message(0, &create_request(payload, 2_000)).0;
    wait_until("the small disks are down to their reserves", || {
        post_message(&format!("set large {}", "x".repeat(200_000)));
        (2..4).all(|replica| group.get_status(replica)["is_space_low"] == true)
    });
    wait_until("the member replies busy", || (0..20).all(|_| post_message("set key value") == 429));
    wait_until("the member names the cause", || group.get(0, "/readyz").1["error"]["cause"] == "disk_full");
    // Each of these reads needs a barrier, which costs the members with small disks a block.
    let (started_at, mut answer_count) = (std::time::Instant::now(), 0);
    wait_until("six reads are answered", || {
        answer_count += usize::from(group.get(0, "/v1/messages?from_index=1000000").0 == 200);
        answer_count == 6
    });
    assert!(started_at.elapsed().as_millis() > 1_500, "barriers are not limited to one per second");
}

/// Deletes all disks but the first `kept_count`, and recovers the stopped group from backups without snapshots.
fn recover_without_snapshots(group: &Group, kept_count: usize) {
    recover_group(group, kept_count, |backup| fs::remove_dir_all(backup.join("snapshots")).unwrap());
}

/// Like [`recover_without_snapshots`], but passes the directory of each backup to `edit_backup`.
pub fn recover_group(group: &Group, kept_count: usize, edit_backup: impl Fn(&std::path::Path)) {
    let load_member = |config: &NodeConfig| {
        let (key, known_epochs) = load_identity(config).unwrap();
        LocalMember {
            replica: config.replica,
            storage: config.to_storage_config(key.get_public_key()),
            key,
            retention_s: config.snapshots.retention_s,
            has_service: None,
            known_epochs,
            clock_ms: std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
        }
    };
    let members: Vec<_> = group.configs.iter().map(load_member).collect();
    let LocalMember { known_epochs, clock_ms, .. } = &members[0];
    let back_up_member = |LocalMember { storage, replica, .. }: &LocalMember| {
        let backup_directory = storage.directory.with_file_name(format!("backup-{replica}"));
        create_backup(storage, &backup_directory).unwrap();
        edit_backup(&backup_directory);
        Backup::open(&backup_directory, known_epochs).unwrap()
    };
    let backups: Vec<_> = members[..kept_count.max(1)].iter().map(back_up_member).collect();
    members[kept_count..].iter().for_each(|member| fs::remove_dir_all(&member.storage.directory).unwrap());
    let options = PlanOptions {
        known_epochs,
        discards_later_epochs: false,
        unverified_policy: UnverifiedPolicy::Refuse,
        member_backups: &backups,
        timestamp_ms: *clock_ms,
    };
    let (plan, backup) = create_plan(&backups, options, |_| Ok::<_, RecoveryError>(Vec::new())).unwrap();
    let mut recovery = Recovery::resume(backup, plan).unwrap();
    for index in [0, 1, 2, 0, 1, 2] {
        sign_plan(&mut recovery, backup, &members[index], Digest::ZERO, false).unwrap();
    }
    for member in &members {
        assert_eq!(apply_plan(&recovery, backup, member).unwrap(), ApplyOutcome::Recovered);
    }
}

#[test]
fn services_replay_a_recovered_log_that_exceeds_the_disk_limit_before_it_is_pruned() {
    check_recovery_above_disk_limit(0, 0);
}

#[test]
fn recovery_above_the_disk_limit_of_two_members_completes_if_the_other_services_replay_first() {
    check_recovery_above_disk_limit(2, 0);
}

#[test]
fn recovery_above_the_disk_limit_of_two_members_completes_if_the_others_have_earlier_snapshots() {
    check_recovery_above_disk_limit(2, 2);
}

/// Returns a stopped group, and the reply for `key`. The first `unlimited_count` replicas have no `max_disk_bytes`.
fn recover_above_disk_limit(unlimited_count: usize, kept_count: usize) -> (Group, Value) {
    let mut group = Group::create(4, enable_retention);
    group.configs.iter_mut().for_each(|config| config.snapshots.retention_s = None);
    let nodes = start_nodes(&group);
    let saved = group.save_message(0, "set key value");
    while group.get_status(0)["disk_used_bytes"].as_u64().unwrap() < SMALL_DISK_BYTES + (2 << 20) {
        group.save_message(0, &format!("set large {}", "x".repeat(500_000)));
    }
    wait_until("the messages have expired", || group.get_status(0)["live_message_count"] == 0);
    let height = group.get_status(0)["height"].as_u64();
    wait_until("a checkpoint follows that expiry", || {
        group.save_message(0, "delete filler");
        group.get_status(0)["snapshot_heights"][0].as_u64() > height
    });
    drop(nodes);
    assert!(group.configs[0].data_directory.join(EMBEDDED_SERVICE_FILE).exists());
    for config in &mut group.configs[unlimited_count..] {
        (config.snapshots.retention_s, config.max_disk_bytes) = (Some(0), Some(SMALL_DISK_BYTES));
    }
    recover_without_snapshots(&group, kept_count);
    (group, saved)
}

/// The first `unlimited_count` replicas replay the log before the others start.
fn check_recovery_above_disk_limit(unlimited_count: usize, kept_count: usize) {
    let (group, saved) = recover_above_disk_limit(unlimited_count, kept_count);
    let mut nodes = Vec::new();
    for replica in 0..4 {
        nodes.push(group.start_node(replica, Arc::new(KeyValueStore::default())));
        if replica < unlimited_count {
            wait_until("the service has replayed the log", || {
                let status = group.get_status(replica);
                status["height"].as_u64() > Some(0) && status["service_applied_height"] == status["height"]
            });
        }
    }
    group.save_message(0, "delete filler");
    for replica in 0..4 {
        let reply = group.query_until_answered(replica, "key", saved["height"].as_u64().unwrap()).1;
        assert_eq!(decode_result(&reply), "value");
    }
}

/// Keeps its state across restarts of its replica.
#[derive(Default)]
struct DurableStore {
    store: KeyValueStore,
    allows_snapshots: AtomicBool,
    has_refused_snapshot: AtomicBool,
}

impl Application for DurableStore {
    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        self.store.get_applied_height()
    }

    fn execute_block(&self, block: &ServiceBlock) -> Result<BlockOutcome, ServiceError> {
        self.store.execute_block(block)
    }

    fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        if !self.allows_snapshots.load(Ordering::Relaxed) {
            self.has_refused_snapshot.store(true, Ordering::Relaxed);
            return Err("allows_snapshots is false".into());
        }
        self.store.create_snapshot(height)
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
fn recovery_above_the_disk_limit_completes_after_failed_snapshots_and_restarts() {
    let (group, _) = recover_above_disk_limit(0, 0);
    let services: [Arc<DurableStore>; 4] = Default::default();
    let start_node = |replica: usize| group.start_node(replica, services[replica].clone());
    let mut nodes: Vec<_> = (0..4).map(start_node).collect();
    wait_until("every service has refused a snapshot", || {
        services.iter().all(|service| service.has_refused_snapshot.load(Ordering::Relaxed))
    });
    // Each quorum has a replica that restarts and one that does not.
    nodes.truncate(2);
    services.iter().for_each(|service| service.allows_snapshots.store(true, Ordering::Relaxed));
    nodes.extend((2..4).map(start_node));
    group.save_message(0, "delete filler");
}
