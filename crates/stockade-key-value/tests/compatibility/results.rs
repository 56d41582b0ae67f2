//! The results, the gap, the follower and the backups that 0b23896e wrote.

use std::{
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::Command,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use stockade_test_support::{ChildProcess, wait_for_value_within};
use stockade_types::{EpochChain, GroupFile, ResultProof};
use tempfile::TempDir;

use crate::{
    Fixture, ReplicaProcess, SavedMessage, TIMEOUT, decode_base64, extract_fixture, get_config_path,
    send_request,
};

const FIXTURE: Fixture = Fixture { name: "0b23896e-gap", base_port: 9000, epoch: 0 };
/// The offset of the follower's port.
const FOLLOWER: u16 = 9;

type Heights = &'static [RangeInclusive<u64>];

// The blocks that the release reported as verified.
const STOPPED_HEIGHTS: Heights = &[1..=342];
const PRUNED_HEIGHTS: Heights = &[325..=395];
const GAP_HEIGHTS: Heights = &[1..=40, 325..=395];
const FOLLOWER_HEIGHTS: Heights = &[1..=370];
const ALL_HEIGHTS: Heights = &[1..=u64::MAX];
const BACKUPS: [(&str, Heights); 3] =
    [("backup", GAP_HEIGHTS), ("pruned-backup", PRUNED_HEIGHTS), ("follower-backup", FOLLOWER_HEIGHTS)];

struct Group {
    directory: TempDir,
    messages: Vec<SavedMessage>,
    /// The release's replies for the first of `messages`, in the same order.
    results: Vec<Value>,
}

impl Group {
    fn extract() -> Self {
        let (directory, messages) = extract_fixture(FIXTURE);
        let results = fs::read(directory.path().join("results.json")).unwrap();
        Self { directory, messages, results: serde_json::from_slice(&results).unwrap() }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn read_epochs(&self) -> EpochChain {
        GroupFile::read_from(&self.get_path("group.toml")).unwrap().epochs
    }

    fn create_command(&self, arguments: &str) -> Command {
        let binary = Path::new(env!("CARGO_BIN_EXE_stockade-key-value")).with_file_name("stockade");
        let mut command = Command::new(binary);
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> Value {
        let output = self.create_command(arguments).arg("--json").output().unwrap();
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn start_replica(&self, replica: u16) -> ReplicaProcess {
        ReplicaProcess::start(self.directory.path(), replica)
    }

    fn start_follower(&self) -> ChildProcess {
        let port = FIXTURE.base_port + FOLLOWER;
        let arguments =
            format!("follow --group group.toml --data-directory follower --listen 127.0.0.1:{port}");
        ChildProcess::start(&mut self.create_command(&arguments))
    }

    fn delete_result_files(&self, replica: u16, extension: &str) {
        let entries = fs::read_dir(self.get_path(&format!("replica-{replica}/data/results"))).unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        let paths: Vec<_> = paths.filter(|path| path.extension().unwrap() == extension).collect();
        assert!(!paths.is_empty(), "replica {replica} has no {extension}");
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    }

    /// Checks each saved message of `heights` at the process `id`, and its result and proof if the release served them.
    fn check_history(&self, id: u16, heights: Heights, allow_stale: bool) {
        let (epochs, mut result_count) = (self.read_epochs(), 0);
        let wait_for_field = |path: String, pointer: &str| {
            let path = format!("{path}allow_stale={allow_stale}");
            wait_for_value_within(TIMEOUT, &format!("process {id} has {pointer} at {path}"), || {
                let (_, reply) =
                    stockade_test_support::send_request(FIXTURE.base_port + id, &path, None, TIMEOUT);
                reply.pointer(pointer).is_some_and(Value::is_string).then_some(reply)
            })
        };
        for (position, message) in self.messages.iter().enumerate() {
            let SavedMessage { index, height, .. } = message;
            if !heights.iter().any(|range| range.contains(height)) {
                continue;
            }
            let page =
                wait_for_field(format!("/v1/messages?from_index={index}&limit=1&"), "/messages/0/payload");
            assert!(
                decode_base64(&page["messages"][0]["payload"]) == message.payload,
                "id={id}, index={index}"
            );
            if let Some(expected) = self.results.get(position) {
                let reply = wait_for_field(format!("/v1/results/{index}?"), "/result_proof");
                assert_eq!((&reply["result"], &reply["height"]), (&expected["result"], &expected["height"]));
                verify_result(&epochs, message, &reply);
                result_count += 1;
            }
        }
        assert!(result_count >= 10, "id={id}, result_count={result_count}");
    }

    /// Starts every process, saves a message, and checks that each process obtains `heights`.
    fn continue_group(&self, heights: Heights) {
        let (mut replicas, _follower) =
            ([0, 1, 2, 3].map(|id| self.start_replica(id)), self.start_follower());
        let request = json!({"payload": BASE64_STANDARD.encode("set upgraded yes")});
        send_request(FIXTURE.base_port + 3, "/v1/messages", Some(&request));
        [0, 1, 2, 3, FOLLOWER].into_iter().for_each(|id| self.check_history(id, heights, false));
        for replica in &mut replicas {
            wait_for_value_within(TIMEOUT, "the service", || {
                (replica.query_store("get upgraded") == "\"yes\"").then_some(())
            });
            assert_eq!(replica.query_store("get key-4"), "\"vvvvvvvvvv\"");
        }
    }
}

#[track_caller]
fn verify_result(epochs: &EpochChain, message: &SavedMessage, reply: &Value) {
    let proof: ResultProof = borsh::from_slice(&decode_base64(&reply["result_proof"])).unwrap();
    proof.verify(epochs, &decode_base64(&reply["result"])).unwrap();
    assert_eq!((proof.inclusion.index, proof.inclusion.message_id), (message.index, message.message_id));
}

#[test]
fn verifies_the_receipts_result_proofs_and_backups() {
    let group = Group::extract();
    let epochs = group.read_epochs();
    for message in &group.messages {
        assert_eq!(message.receipt.verify(&epochs).unwrap().height, message.height);
    }
    assert!(group.results.len() >= 200, "result count {}", group.results.len());
    for (message, reply) in group.messages.iter().zip(&group.results) {
        verify_result(&epochs, message, reply);
    }
    fs::write(group.get_path("result.json"), group.results[0].to_string()).unwrap();
    group.run_command("verify --group group.toml result.json");

    for (name, heights) in BACKUPS {
        let report = group.run_command(&format!("backup verify --group group.toml --backup {name}"));
        let expected = Vec::from_iter(heights.iter().map(|range| [range.start(), range.end()]));
        assert_eq!(report["verified_ranges"], json!(expected), "{name}: {report}");
        assert_eq!(report["damaged_result_block_count"], 0, "{name}: {report}");
        assert_eq!(report["unverified_parts"], json!([]), "{name}: {report}");
    }
}

/// A process that runs alone has only its own files, so a proof needs a stored certificate.
#[test]
fn serves_the_stored_blocks_results_and_proofs_without_peers() {
    let (group, _reservation) = (Group::extract(), FIXTURE.reserve_ports());
    for (replica, heights) in [(0, STOPPED_HEIGHTS), (1, PRUNED_HEIGHTS), (3, GAP_HEIGHTS)] {
        let _process = group.start_replica(replica);
        group.check_history(replica, heights, true);
    }
    let _process = group.start_follower();
    group.check_history(FOLLOWER, FOLLOWER_HEIGHTS, true);
}

#[test]
fn continues_the_group_and_its_follower_and_fills_the_gaps() {
    let (group, _reservation) = (Group::extract(), FIXTURE.reserve_ports());
    group.continue_group(ALL_HEIGHTS);
}

#[test]
fn pruned_members_sign_the_results_of_an_archive_with_their_kept_roots() {
    let (group, _reservation) = (Group::extract(), FIXTURE.reserve_ports());
    (0..3).for_each(|replica| group.delete_result_files(replica, "certificates"));
    for replica in [1, 2] {
        // Pruning deletes a segment of results only after 8,192 blocks.
        group.delete_result_files(replica, "results");
        let path = get_config_path(group.directory.path(), replica);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace("[snapshots]\n", "[snapshots]\nretention_s = 0\n")).unwrap();
    }
    let _processes = [0, 1, 2].map(|replica| group.start_replica(replica));
    group.check_history(0, &[1..=300], false);
}

#[test]
fn restores_each_backup_with_its_results_and_proofs() {
    let (group, _reservation) = (Group::extract(), FIXTURE.reserve_ports());
    let restore_backup = |name: &str, heights| {
        group.run_command(&format!(
            "backup restore --config replica-3/config.toml --allow-pruned --backup {name}"
        ));
        let _process = group.start_replica(3);
        group.check_history(3, heights, true);
    };
    restore_backup("follower-backup", &[1..=395]);
    for (name, heights) in BACKUPS {
        fs::remove_dir_all(group.get_path("replica-3/data")).unwrap();
        restore_backup(name, heights);
    }
}

#[test]
fn recovers_the_group_from_the_backups_alone() {
    let (group, _reservation) = (Group::extract(), FIXTURE.reserve_ports());
    (0..4)
        .for_each(|replica| fs::remove_dir_all(group.get_path(&format!("replica-{replica}/data"))).unwrap());
    let (names, options) = (BACKUPS.map(|(name, _)| name).join(" "), "--plan recovery.plan --backup");
    let plan = group.run_command(&format!("recovery plan --group group.toml {options} {names}"));
    let backup = plan["backup"].as_str().unwrap();
    for step in ["sign", "sign", "apply"] {
        for replica in 0..4 {
            group.run_command(&format!(
                "recovery {step} --config replica-{replica}/config.toml {options} {backup}"
            ));
        }
    }
    group.continue_group(&[1..=395]);
}
