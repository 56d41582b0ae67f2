//! The example's binary: replay, retention and state sync across kills.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    process::{ChildStdout, Command, Stdio},
};

use stockade_test_support::ChildProcess;

use crate::harness::{
    Group, create_request, decode_result, enable_retention, retry_until_answered, wait_until,
};

/// Dropping it kills the process.
struct Process(ChildProcess, BufReader<ChildStdout>);

impl Process {
    fn start(group: &Group, replica: usize) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_stockade-key-value"));
        command
            .arg("--config")
            .arg(&group.config_paths[replica])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        let mut child = ChildProcess::start(command.stderr(group.open_log(replica)));
        let output = BufReader::new(child.stdout.take().unwrap());
        Self(child, output)
    }

    #[track_caller]
    fn wait_for_value(&mut self, key: &str, expected: &str) {
        wait_until(&format!("{key} is {expected}"), || {
            writeln!(self.0.stdin.as_ref().unwrap(), "get {key}").unwrap();
            self.1.by_ref().lines().next().unwrap().unwrap() == format!("{expected:?}")
        });
    }
}

#[test]
fn store_survives_kills_pruning_and_a_lost_disk() {
    let group = Group::create(4, enable_retention);
    let mut processes: Vec<_> = (0..4).map(|replica| Process::start(&group, replica)).collect();

    let early = group.save_message(0, "set color green");
    let (status, reply) = group.post_until_answered(1, &create_request("paint it", 10_000));
    assert_eq!(status, 400);
    assert!(reply["error"]["message"].as_str().unwrap().contains("set KEY VALUE"), "{reply}");

    let replaced = group.save_message(0, "set color green");
    assert_eq!(
        [&early, &replaced].map(|saved| group.wait_for_result(1, &saved["index"])),
        ["created", "replaced"]
    );
    let height = group.get_status(0)["height"].as_u64().unwrap() + 2;
    let (_, reply) = group.query_until_answered(0, "color", height);
    assert!(reply["height"].as_u64() >= Some(height) && decode_result(&reply) == "green", "{reply}");
    assert_eq!(group.query_until_answered(0, "absent", 0).1["error"]["code"], "invalid");
    assert_eq!(group.query_until_answered(0, &"x".repeat(65_537), 0).1["error"]["code"], "too_large");

    processes.pop();
    processes.push(Process::start(&group, 3));
    processes[3].wait_for_value("color", "green");

    // The rejoin starts an epoch whose closing block is pruned later.
    let data_directory = &group.configs[3].data_directory;
    processes.pop();
    fs::remove_dir_all(data_directory).unwrap();
    processes.push(Process::start(&group, 3));
    let rejoined = group.save_message(3, "set size large");
    processes.pop();
    fs::remove_dir_all(data_directory).unwrap();
    let log_directory = group.configs[0].data_directory.join("log");
    let oldest_segment = log_directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).min().unwrap();
    group.write_until_pruned(0..3, rejoined["index"].as_u64().unwrap());
    wait_until("the oldest segment is deleted", || !oldest_segment.exists());

    let (status, reply) = group.get(0, &format!("/v1/messages?from_index={}", early["index"]));
    assert_eq!((status, reply["error"]["code"].as_str()), (410, Some("pruned")));
    assert!(reply["error"]["first_index"].as_u64() > early["index"].as_u64(), "{reply}");
    let mut early_request = create_request("set color green", 0);
    early_request["expires_at_ms"] = early["expires_at_ms"].clone();
    assert_eq!(
        group.post_until_answered(0, &early_request).1["error"]["code"],
        "pruned",
        "it was saved, not expired"
    );

    // The message is live and precedes every snapshot that the group still has.
    let live_request = create_request("set shape round", 120_000);
    let live = group.post_until_answered(0, &live_request).1;
    wait_until("every snapshot includes the live message", || {
        group.save_message(0, "delete filler");
        (0..3).all(|replica| {
            group.get_status(replica)["snapshot_heights"][0].as_u64() > live["height"].as_u64()
        })
    });
    for _ in ["restores from its peers", "restarts from the restored state"] {
        processes.truncate(3);
        processes.push(Process::start(&group, 3));
        processes[3].wait_for_value("color", "green");
        // The replica has the message's block if it is among those that it fetches below the snapshot.
        let (status, retried) = group.post_until_answered(3, &live_request);
        let index = if status == 200 { &retried["index"] } else { &retried["error"]["index"] };
        assert_eq!(*index, live["index"], "{retried}");
        let (id, expiry_ms) = (live["message_id"].as_str().unwrap(), &live["expires_at_ms"]);
        let path = format!("/v1/messages/{id}?expires_at_ms={expiry_ms}");
        let lookup = retry_until_answered(|| group.get(3, &path)).1;
        for reply in [&retried, &lookup] {
            let error = &reply["error"];
            let is_pruned =
                error["code"] == "pruned" && error["first_index"].as_u64() > live["index"].as_u64();
            assert!(reply["index"] == live["index"] || is_pruned, "{reply}");
        }
        let saved = group.save_message(0, "set size small");
        wait_until("the restored replica continues with history", || {
            group.get_status(3)["service_applied_height"].as_u64() >= saved["height"].as_u64()
        });
    }
    group.save_message(3, "set size medium");

    processes.clear();
    processes.extend((0..4).map(|replica| Process::start(&group, replica)));
    for process in &mut processes {
        process.wait_for_value("size", "medium");
        process.wait_for_value("shape", "round");
    }
}
