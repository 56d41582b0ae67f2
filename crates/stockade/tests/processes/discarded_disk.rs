//! `drain --discard-disk` succeeds only if the disk holds no only copy.

use std::fs;

use nix::sys::signal::Signal;

use crate::{
    harness::{Group, assert_command_fails, run_command, run_json_command, wait_until},
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_large_message},
};

#[test]
fn disk_is_discarded_only_after_another_archive_has_each_of_its_blocks() {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    let path = group.get_path().to_owned();
    let make_archive = |replica: usize| {
        let config_path = path.join(format!("replica-{replica}/config.toml"));
        fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
            .unwrap();
    };
    make_archive(3);
    group.start_all();
    wait_until("the members with retention have pruned", || {
        post_large_message(&group);
        (0..3).all(|replica| fetch_status_number(&group, replica, "first_index") > 0)
    });
    let format_drain =
        |replica: usize| format!("drain --discard-disk --config replica-{replica}/config.toml");
    let assert_is_dispensable = |replica: usize| {
        assert_eq!(run_json_command(&path, &format_drain(replica))["sole_ranges"], serde_json::json!([]));
        run_command(&path, &format!("drain --undo --config replica-{replica}/config.toml"));
    };
    assert_command_fails(&path, &format!("{} --timeout-s 2", format_drain(3)), "would lose the blocks 1 to ");
    wait_until("the failed drain is undone", || group.get(3, "/v1/status").1["is_draining"] == false);
    assert_is_dispensable(0);

    assert!(group.stop_replica(2, Signal::SIGTERM));
    make_archive(2);
    group.start_replica(2);
    assert_is_dispensable(3);
    assert_eq!(group.get(2, "/v1/messages?from_index=0&limit=1").1["messages"][0]["index"], 0);
}
