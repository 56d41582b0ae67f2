//! Starts on data directories that are file copies, or whose damage the replica must find or get past by itself.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
};

use nix::sys::signal::Signal;
use stockade_types::Digest;

use crate::{
    harness::{Group, assert_command_fails, create_request, get_binary_path, run_json_command, wait_until},
    recovery::damage_pattern,
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_expiring_message, post_large_message},
};

/// Stops `replica`, and replaces its data directory by a file copy, as a move to another file system does.
fn move_directory(group: &mut Group, replica: usize) {
    assert!(group.stop_replica(replica, Signal::SIGTERM));
    let [data, copy] =
        ["data", "copy"].map(|name| group.get_path().join(format!("replica-{replica}/{name}")));
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    fs::remove_dir_all(&data).unwrap();
    fs::rename(copy, data).unwrap();
}

fn start_group_with_message() -> Group {
    let group = Group::start("");
    group.save_message(3, &create_request(b"first"));
    group
}

/// Checks that every member votes and has the whole log, and returns the epoch.
fn check_group(group: &Group) -> u64 {
    group.wait_until_ready();
    group.save_message(3, &create_request(b"second"));
    group.read_common_log(2);
    fetch_status_number(group, 3, "epoch")
}

#[test]
fn replica_on_a_file_copy_rejoins_once() {
    let mut group = start_group_with_message();
    move_directory(&mut group, 3);
    group.start_replica(3);
    group.wait_until_ready();
    assert!(group.stop_replica(3, Signal::SIGTERM));
    group.start_replica(3);
    assert_eq!(check_group(&group), 1);
}

#[test]
fn whole_group_on_file_copies_continues_without_a_rejoin() {
    let mut group = start_group_with_message();
    (0..4).for_each(|replica| move_directory(&mut group, replica));
    (0..3).for_each(|replica| group.start_replica(replica));
    wait_until("three replicas are ready", || (0..3).all(|replica| group.get(replica, "/readyz").0 == 200));
    assert_eq!(fetch_status_number(&group, 0, "epoch"), 0);
    // The last member is alone with its copy.
    group.start_replica(3);
    assert_eq!(check_group(&group), 1);
}

#[test]
fn file_copy_without_a_quorum_of_other_members_votes_only_after_its_adoption() {
    let mut group = start_group_with_message();
    (2..4).for_each(|replica| move_directory(&mut group, replica));
    let arguments = "replica adopt-directory --config replica-3/config.toml";
    // The first start writes a new segment, which must not hide the copy from the second.
    for _ in 0..2 {
        group.start_replica(3);
        wait_until("the status names the remedy", || {
            group.get(3, "/v1/status").1["problem"]["message"]
                .as_str()
                .is_some_and(|text| text.contains("adopt-directory"))
        });
        assert_command_fails(group.get_path(), arguments, "already in use");
        assert!(group.stop_replica(3, Signal::SIGTERM));
    }
    assert_eq!(run_json_command(group.get_path(), arguments)["is_changed"], true);
    assert_eq!(run_json_command(group.get_path(), arguments)["is_changed"], false);
    group.start_replica(3);
    wait_until("replica 3 is ready", || group.get(3, "/readyz").0 == 200);
    assert_eq!(fetch_status_number(&group, 3, "epoch"), 0);
    group.start_replica(2);
    assert_eq!(check_group(&group), 1);
}

pub fn read_log(group: &Group, replica: usize) -> String {
    fs::read_to_string(group.get_path().join(format!("replica-{replica}.log"))).unwrap()
}

fn edit_config(group: &Group, replica: usize, edit: impl FnOnce(String) -> String) {
    let path = group.get_path().join(format!("replica-{replica}/config.toml"));
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
}

#[test]
fn continues_the_intact_blocks_of_a_pruned_log_without_a_usable_checkpoint_or_snapshot() {
    let mut group = Group::start(&format!("--parameter block_interval_ms=10 {SNAPSHOT_OPTIONS}"));
    (0..40).for_each(|_| post_large_message(&group));
    // The message stays live, so the replay range of every later checkpoint has its block.
    let mut request = create_request(b"live");
    request["expires_at_ms"] = (std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 140_000).into();
    let reply = group.save_message(0, &request);
    let message_id: Digest = serde_json::from_value(reply["message_id"].clone()).unwrap();
    let index = reply["index"].as_u64().unwrap();
    wait_until("the other messages have expired", || {
        fetch_status_number(&group, 0, "live_message_count") == 1
    });
    let height = fetch_status_number(&group, 0, "height");
    wait_until("three more snapshots are taken", || {
        post_expiring_message(&group, b"filler");
        fetch_status_number(&group, 3, "height") > height + 48
    });
    for replica in 0..4 {
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        edit_config(&group, replica, |text| text.replace("[snapshots]", "[snapshots]\nretention_s = 0"));
    }
    group.start_all();
    wait_until("the members have pruned every earlier checkpoint", || {
        post_expiring_message(&group, b"filler");
        (0..4).all(|replica| fetch_status_number(&group, replica, "first_index") == index)
    });
    for replica in 0..4 {
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        fs::remove_dir_all(group.get_path().join(format!("replica-{replica}/data/snapshots"))).unwrap();
        edit_config(&group, replica, |text| {
            text.replace("interval_blocks = 16", "interval_blocks = 1000000")
        });
    }
    assert!(damage_pattern(&group, 3, &message_id.0) > 0);
    group.start_all();
    let log = read_log(&group, 3);
    assert!(log.contains("no usable checkpoint or snapshot") && log.contains("is usable again"), "{log}");
    assert!(log.contains("stored block is damaged"), "{log}");
    group.save_message(3, &create_request(b"last"));
}

#[test]
fn scrub_finds_damage_although_the_replica_restarts_more_often_than_a_pass_takes() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    (0..25).for_each(|_| post_large_message(&group));
    let payload = b"the payload that is damaged";
    assert!(post_expiring_message(&group, payload));
    let height = fetch_status_number(&group, 0, "height");
    wait_until("replica 3 has the message", || fetch_status_number(&group, 3, "height") >= height);
    (0..4).for_each(|replica| assert!(group.stop_replica(replica, Signal::SIGTERM)));
    edit_config(&group, 3, |text| format!("scrub_bytes_per_s = 500000\n{text}"));
    assert_eq!(damage_pattern(&group, 3, payload), 1);
    // No peer runs, so nothing repairs the block. Each process is killed after the first step of its scrub.
    let position_path = group.get_path().join("replica-3/data/scrub");
    // The findings are durable before the position advances. The log line about them may still be queued.
    let read_findings = |group: &Group| fs::read(group.get_path().join("replica-3/data/findings")).unwrap();
    let initial_findings = read_findings(&group);
    let is_found = (0..10).any(|_| {
        let position = fs::read(&position_path).unwrap();
        group.start_replica(3);
        wait_until("the scrub advances", || fs::read(&position_path).unwrap() != position);
        group.stop_replica(3, Signal::SIGKILL);
        read_findings(&group) != initial_findings
    });
    assert!(is_found, "10 steps of 500 kB have not reached the damage at 2.5 MB");
    edit_config(&group, 3, |text| text.replace("scrub_bytes_per_s = 500000", "scrub_bytes_per_s = 1"));
    group.start_replica(3);
    wait_until("the next process reports the damage", || {
        group.get(3, "/v1/status").1["damaged_block_count"] == 1
    });
}

#[test]
fn snapshots_are_private_in_an_existing_data_directory() {
    let mut group = Group::initialize("");
    let directory = group.get_path().join("replica-0/data");
    fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", r#"umask 022; exec "$0" run --stop-on-stdin-close --config replica-0/config.toml"#]);
    command.arg(get_binary_path()).current_dir(group.get_path());
    command.stdin(Stdio::piped()).stderr(group.open_log(0));
    group.launch_replica(0, &mut command);
    let snapshot_directory = directory.join("snapshots");
    wait_until("the replica has its snapshot directory", || snapshot_directory.exists());
    let is_private = [directory, snapshot_directory]
        .iter()
        .any(|path| path.metadata().unwrap().permissions().mode() & 0o077 == 0);
    assert!(is_private, "other users can read the snapshots");
}
