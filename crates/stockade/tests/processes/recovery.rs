//! Damaged, full, failing and stale disks.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::PathBuf,
    process::{Command, Stdio},
};

use nix::sys::signal::Signal;
use stockade_types::Digest;

use crate::harness::{Group, REPLICA_COUNT, create_command, create_request, wait_until};

const MAX_DISK_BYTES: u64 = 16 << 20;
/// The reserve is a quarter of the limit, and a replica stops writing when an eighth of the reserve is left.
const PAUSE_BYTES: u64 = MAX_DISK_BYTES - MAX_DISK_BYTES / 32;

pub fn list_segments(group: &Group, replica: usize) -> Vec<PathBuf> {
    let directory = group.get_path().join(format!("replica-{replica}/data/log"));
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// Inverts a byte in every stored copy of `pattern`, and returns the number of copies.
pub fn damage_pattern(group: &Group, replica: usize, pattern: &[u8]) -> usize {
    let mut copy_count = 0;
    for path in list_segments(group, replica) {
        // The rest of the sparse file is unwritten.
        let mut content = Vec::new();
        std::io::Read::read_to_end(
            &mut std::io::Read::take(File::open(&path).unwrap(), 4 << 20),
            &mut content,
        )
        .unwrap();
        let file = File::options().write(true).open(&path).unwrap();
        for (offset, _) in content.windows(pattern.len()).enumerate().filter(|(_, bytes)| *bytes == pattern) {
            file.write_all_at(&[!pattern[0]], offset as u64).unwrap();
            copy_count += 1;
        }
    }
    copy_count
}

/// Compiles the C `source`, and returns the path for `LD_PRELOAD`.
pub fn compile_library(group: &Group, source: &str) -> std::path::PathBuf {
    let library = group.get_path().join("preloaded.so");
    fs::write(library.with_extension("c"), source).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(library.with_extension("c"));
    assert!(compiler.status().unwrap().success());
    library
}

#[test]
fn damage_in_adjacent_blocks_of_every_replica_is_repaired_while_the_group_votes() {
    let group = Group::start("");
    let payloads: Vec<_> = (0..12).map(|index| format!("payload number {index:02}")).collect();
    let receipts: Vec<_> =
        payloads.iter().map(|payload| group.save_message(0, &create_request(payload.as_bytes()))).collect();
    let expected = group.read_common_log(payloads.len());
    for replica in 0..REPLICA_COUNT {
        for index in 3 * replica..3 * replica + 3 {
            assert!(damage_pattern(&group, replica, payloads[index].as_bytes()) > 0);
            // Only the final record contains the id.
            let id: Digest = serde_json::from_value(receipts[index]["message_id"].clone()).unwrap();
            assert!(damage_pattern(&group, replica, &id.0) > 0);
        }
        let (status, reply) = group.get(replica, &format!("/v1/messages?from_index={}", 3 * replica));
        assert!(status >= 500 && reply.to_string().contains("damaged"), "{status}: {reply}");
    }
    wait_until("every replica returns the whole log", || {
        (0..REPLICA_COUNT).all(|replica| {
            let (_, page) = group.get(replica, "/v1/messages?from_index=0&limit=1000");
            page["messages"].as_array() == Some(&expected)
        })
    });
    group.save_message(1, &create_request(b"after the repair"));
    assert_eq!(group.get(0, "/v1/status").1["epoch"], 0);
}

#[test]
fn failed_sync_stops_the_replica_with_an_error_and_a_restart_recovers() {
    let mut group = Group::initialize("");
    let library = compile_library(&group, include_str!("failing_sync.c"));
    (0..3).for_each(|replica| group.start_replica(replica));
    let mut command =
        create_command(group.get_path(), "run --stop-on-stdin-close --config replica-3/config.toml");
    let mut child =
        command.env("LD_PRELOAD", &library).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let _stdin = child.stdin.take();
    group.wait_until_ready();
    group.save_message(3, &create_request(b"first"));

    fs::write(group.get_path().join("fail-sync"), "").unwrap();
    wait_until("the replica stops", || child.try_wait().unwrap().is_some());
    let output = child.wait_with_output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && log.contains("cannot sync") && log.contains(".segment"),
        "{log}"
    );
    group.save_message(0, &create_request(b"second"));
    group.start_replica(3);
    group.wait_until_ready();
    group.read_common_log(2);
}

#[test]
fn replica_rejoins_after_every_file_is_overwritten() {
    let mut group = Group::start("");
    group.save_message(3, &create_request(b"first"));
    assert!(group.stop_replica(3, Signal::SIGTERM));
    let directory = group.get_path().join("replica-3/data");
    let entries = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    for path in entries.filter(|path| path.is_file()).chain(list_segments(&group, 3)) {
        fs::write(path, [0xA5; 10_000]).unwrap();
    }
    group.start_replica(3);
    group.wait_until_ready();
    group.save_message(3, &create_request(b"second"));
    group.read_common_log(2);
    assert!(directory.join("unreadable-log-1").is_dir());
}

#[test]
fn stale_backup_is_exposed_although_the_whole_group_restarts() {
    let mut group = Group::start("");
    group.save_message(3, &create_request(b"first"));
    group.stop_replica(3, Signal::SIGKILL);
    let [data, backup] = ["replica-3/data", "backup"].map(|name| group.get_path().join(name));
    assert!(Command::new("cp").arg("-a").args([&data, &backup]).status().unwrap().success());
    group.start_replica(3);
    group.wait_until_ready();
    // Every quorum now includes replica 3, which signs only votes.
    group.stop_replica(2, Signal::SIGKILL);
    group.save_message(0, &create_request(b"second"));
    for replica in [0, 1, 3] {
        group.stop_replica(replica, Signal::SIGKILL);
    }
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&backup, &data).unwrap();
    // The start then cannot tell the copy from a device that was rolled back.
    crate::harness::run_command(group.get_path(), "replica adopt-directory --config replica-3/config.toml");
    group.start_all();
    let status = group.get(3, "/v1/status").1;
    assert_eq!(status["epoch"], 1, "{status}");
    group.save_message(3, &create_request(b"third"));
    group.read_common_log(3);
}

#[test]
fn replica_at_max_disk_bytes_replies_busy_and_stops_writing() {
    let mut group = Group::initialize("");
    let config_path = group.get_path().join("replica-3/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    let other_lines: Vec<_> = config.lines().filter(|line| !line.starts_with("max_disk_bytes")).collect();
    fs::write(&config_path, format!("max_disk_bytes = {MAX_DISK_BYTES}\n{}", other_lines.join("\n")))
        .unwrap();
    group.start_all();
    let get_used_bytes = |group: &Group| group.get(3, "/v1/status").1["disk_used_bytes"].as_u64().unwrap();
    let mut message_count = 0;
    // The reserve is smaller than a burst, so each message is measured before the next one is sent.
    while let used_bytes @ ..=PAUSE_BYTES = get_used_bytes(&group) {
        let payload_bytes = ((MAX_DISK_BYTES - used_bytes) / 3).min(2 << 20);
        group.save_message(0, &create_request(&vec![7; payload_bytes as usize]));
        message_count += 1;
        wait_until("the replica has measured the message", || {
            get_used_bytes(&group) > (used_bytes + payload_bytes).min(PAUSE_BYTES)
        });
    }
    wait_until("the replica is not ready", || group.get(3, "/readyz").0 != 200);
    assert_eq!(group.post_message(3, &create_request(b"refused")).0, 429);
    let paused_count = group.get(3, "/v1/status").1["message_count"].as_u64().unwrap();
    group.save_message(0, &create_request(&vec![7; 1 << 20]));
    assert!(group.stop_replica(3, Signal::SIGTERM));
    group.start_replica(3);
    wait_until("the replica replies busy", || group.post_message(3, &create_request(b"refused")).0 == 429);
    let stored_count = group.get(3, "/v1/status").1["message_count"].as_u64().unwrap();
    assert!(
        (paused_count..=message_count).contains(&stored_count),
        "{stored_count} of {message_count} messages"
    );
    assert!(get_used_bytes(&group) <= MAX_DISK_BYTES, "the replica exceeds max_disk_bytes");

    assert!(group.stop_replica(3, Signal::SIGTERM));
    fs::write(&config_path, config).unwrap();
    group.start_replica(3);
    group.wait_until_ready();
    assert_eq!(group.save_message(3, &create_request(b"admitted"))["index"], message_count + 1);
}
