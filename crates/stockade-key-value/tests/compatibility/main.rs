//! Opens groups that earlier releases wrote and left killed under load. `create_fixture.py` describes their content.

mod results;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use stockade_node::{NodeConfig, load_identity};
use stockade_recovery::{Backup, RecoveryError, restore_backup, restore_trusted_backup};
use stockade_storage::IdLookup;
use stockade_test_support::{ChildProcess, wait_for_value_within};
use stockade_types::{Digest, GroupFile, Receipt};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
struct Fixture {
    name: &'static str,
    /// The certified epochs fix eight ports from this one. A listener on the next port reserves them.
    base_port: u16,
    /// The newest epoch that the files prove.
    epoch: u64,
}

impl Fixture {
    fn reserve_ports(self) -> TcpListener {
        wait_for_value_within(TIMEOUT, "the ports", || {
            TcpListener::bind(("127.0.0.1", self.base_port + 8)).ok()
        })
    }

    fn is_pruned(self) -> bool {
        self.name.ends_with("pruned") || self.is_backfilled()
    }

    fn is_backfilled(self) -> bool {
        self.name.ends_with("backfilled")
    }

    fn has_whole_log(self, replica: u16) -> bool {
        replica == 0 || !self.is_pruned() || (replica == 3 && self.is_backfilled())
    }

    /// Snapshots are stored with their signatures since storage version 2.
    fn has_signed_snapshots(self) -> bool {
        self.name.starts_with("96fea77")
    }

    fn has_pending_epoch(self) -> bool {
        self.name.ends_with("pending")
    }
}

const FIRST_PRUNED: Fixture = Fixture { name: "171778e-pruned", base_port: 8900, epoch: 2 };
const FIRST_PENDING: Fixture = Fixture { name: "171778e-pending", base_port: 8910, epoch: 0 };
const SECOND_PRUNED: Fixture = Fixture { name: "66b9789-pruned", base_port: 8920, epoch: 2 };
const SECOND_PENDING: Fixture = Fixture { name: "66b9789-pending", base_port: 8930, epoch: 0 };
const SECOND_RECOVERED: Fixture = Fixture { name: "66b9789-recovered", base_port: 8940, epoch: 1 };
const THIRD_PRUNED: Fixture = Fixture { name: "96fea77-pruned", base_port: 8950, epoch: 2 };
const THIRD_PENDING: Fixture = Fixture { name: "96fea77-pending", base_port: 8960, epoch: 0 };
const THIRD_RECOVERED: Fixture = Fixture { name: "96fea77-recovered", base_port: 8970, epoch: 2 };
const THIRD_BACKFILLED: Fixture = Fixture { name: "96fea77-backfilled", base_port: 8980, epoch: 2 };

struct SavedMessage {
    request: Value,
    payload: Vec<u8>,
    message_id: Digest,
    index: u64,
    height: u64,
    receipt: Receipt,
}

fn decode_base64(value: &Value) -> Vec<u8> {
    BASE64_STANDARD.decode(value.as_str().unwrap()).unwrap()
}

fn extract_fixture(fixture: Fixture) -> (TempDir, Vec<SavedMessage>) {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let archive = format!("{}/tests/compatibility/{}.tar.gz", env!("CARGO_MANIFEST_DIR"), fixture.name);
    assert!(Command::new("tar").args(["-xzf", &archive]).current_dir(&directory).status().unwrap().success());
    let replies: Vec<Value> =
        serde_json::from_slice(&fs::read(directory.path().join("receipts.json")).unwrap()).unwrap();
    let parse_reply = |reply: Value| SavedMessage {
        payload: decode_base64(&reply["payload"]),
        message_id: reply["message_id"].as_str().unwrap().parse().unwrap(),
        index: reply["index"].as_u64().unwrap(),
        height: reply["height"].as_u64().unwrap(),
        receipt: borsh::from_slice(&decode_base64(&reply["receipt"])).unwrap(),
        request: json!({"payload": reply["payload"], "nonce": "", "expires_at_ms": reply["expires_at_ms"]}),
    };
    let messages: Vec<_> = replies.into_iter().map(parse_reply).collect();
    assert!(messages.len() >= 75, "message count {}", messages.len());
    (directory, messages)
}

fn get_config_path(directory: &Path, replica: u16) -> std::path::PathBuf {
    directory.join(format!("replica-{replica}/config.toml"))
}

fn check_stored_files(fixture: Fixture) {
    let (directory, messages) = extract_fixture(fixture);
    let epochs = GroupFile::read_from(&directory.path().join("group.toml")).unwrap().epochs;
    assert_eq!(epochs.get_newest().epoch.number, fixture.epoch);
    for SavedMessage { receipt, message_id, index, height, .. } in &messages {
        assert_eq!(receipt.verify(&epochs).unwrap().height, *height);
        assert_eq!((receipt.inclusion.message_id, receipt.inclusion.index), (*message_id, *index));
    }
    let (mut unfinalized_batch_count, mut has_closing_proposal) = (0, false);
    for replica in 0..4 {
        let config = NodeConfig::read_from(&get_config_path(directory.path(), replica)).unwrap();
        let storage_config = config.to_storage_config(load_identity(&config).unwrap().0.get_public_key());
        let storage = stockade_storage::open(&storage_config, drop).unwrap();
        let (recovered, reader) = (storage.recovered, storage.reader);
        let expected_epochs = epochs.get_proofs().iter().map(|proof| &proof.epoch);
        assert!(recovered.epoch_proofs.iter().map(|proof| &proof.epoch).eq(expected_epochs));
        assert_eq!(storage.replay.last().unwrap().header.height, reader.get_stored_height());
        assert_eq!(reader.get_first_height() == 1, fixture.has_whole_log(replica));
        let is_unconfirmed = reader.read_block(reader.get_first_height()).unwrap().is_unconfirmed();
        assert_eq!(is_unconfirmed, replica == 3 && fixture.is_backfilled());
        has_closing_proposal |= recovered.proposals.iter().any(|proposal| {
            proposal.header.next_epoch.is_some() && proposal.header.height > reader.get_final_height()
        });
        assert!(recovered.checkpoint.is_some());
        let prepared = recovered.signing_state.unwrap().prepared.unwrap();
        prepared.verify(epochs.get_newest()).unwrap();
        if prepared.block.height > reader.get_final_height() {
            assert!(recovered.proposals.iter().any(|proposal| proposal.digest == prepared.block.digest));
            unfinalized_batch_count += recovered.batches.len();
        }
        let stored_heights = reader.get_first_height()..=reader.get_final_height();
        let stored_messages = messages.iter().filter(|message| stored_heights.contains(&message.height));
        assert!(stored_messages.clone().count() >= 40, "replica {replica}");
        for &SavedMessage { ref payload, message_id, index, height, .. } in stored_messages {
            let offset = (index - reader.read_block(height).unwrap().summary.first_index) as usize;
            assert!(reader.read_messages(height, offset..offset + 1, 1).unwrap()[0].get_payload() == payload);
            let find_message =
                || Some(reader.find_message(message_id)).filter(|&lookup| lookup != IdLookup::Incomplete);
            assert_eq!(
                wait_for_value_within(TIMEOUT, "the id index", find_message),
                IdLookup::Found { height, index }
            );
        }
    }
    assert!(unfinalized_batch_count > 0);
    assert_eq!(has_closing_proposal, fixture.has_pending_epoch());
}

#[test]
fn reads_the_group_file_receipts_and_logs() {
    for fixture in [FIRST_PRUNED, FIRST_PENDING, SECOND_PRUNED, SECOND_PENDING, SECOND_RECOVERED] {
        eprintln!("fixture {}", fixture.name);
        check_stored_files(fixture);
    }
}

#[test]
fn reads_the_group_file_receipts_and_logs_of_storage_version_2() {
    for fixture in [THIRD_PRUNED, THIRD_PENDING, THIRD_RECOVERED, THIRD_BACKFILLED] {
        eprintln!("fixture {}", fixture.name);
        check_stored_files(fixture);
    }
}

struct ReplicaProcess(ChildProcess);

impl ReplicaProcess {
    fn start(directory: &Path, replica: u16) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_stockade-key-value"));
        command.arg("--config").arg(get_config_path(directory, replica));
        Self(ChildProcess::start(command.stdin(Stdio::piped()).stdout(Stdio::piped())))
    }

    fn query_store(&mut self, query: &str) -> String {
        writeln!(self.0.stdin.as_mut().unwrap(), "{query}").unwrap();
        BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()
    }
}

/// Repeats the request until it succeeds. A final refusal fails the test.
#[track_caller]
fn send_request(port: u16, path: &str, body: Option<&Value>) -> Value {
    let (description, body) = (format!("port {port} answers {path}"), body.map(Value::to_string));
    wait_for_value_within(TIMEOUT, &description, || {
        let (status, reply) =
            stockade_test_support::send_request(port, path, body.as_ref().map(String::as_bytes), TIMEOUT);
        assert!(!(400..=428).contains(&status), "port={port}, path={path}, status={status}: {reply}");
        (status == 200).then_some(reply)
    })
}

/// Replaces the data of replica 3 with the fixture's backup.
fn restore_from_backup(directory: &Path, fixture: Fixture) {
    let epochs = GroupFile::read_from(&directory.join("group.toml")).unwrap().epochs;
    let backup = Backup::open(&directory.join("backup"), &epochs).unwrap();
    let report = backup.verify().unwrap();
    assert_eq!(
        (report.epoch, report.first_height > 1),
        (fixture.epoch, fixture.is_pruned() && !fixture.is_backfilled())
    );
    assert!(report.damaged_heights.is_empty() && report.rebuilt_heights.is_empty(), "{report:?}");
    assert!(report.damaged_snapshot_heights.is_empty() && !report.lacks_snapshot, "{report:?}");
    assert!(report.end_index - report.first_index >= 40 && !report.snapshot_heights.is_empty(), "{report:?}");
    let config = NodeConfig::read_from(&get_config_path(directory, 3)).unwrap();
    let target = config.to_storage_config(load_identity(&config).unwrap().0.get_public_key());
    fs::remove_dir_all(&target.directory).unwrap();
    let result = restore_backup(&backup, &target);
    assert_eq!(report.is_state_verified, !fixture.is_pruned() || fixture.has_signed_snapshots());
    if !report.is_state_verified {
        assert!(report.is_state_replayed, "{report:?}");
        assert!(matches!(result, Err(RecoveryError::Unverified { .. })), "{result:?}");
        restore_trusted_backup(&backup, &target).unwrap();
    } else {
        result.unwrap();
    }
    let reader = stockade_storage::open(&target, drop).unwrap().reader;
    assert_eq!(
        (reader.get_first_height(), reader.get_final_height()),
        (report.first_height, report.certified_height)
    );
}

/// Checks every receipt and the service's state on all replicas, after each has saved a new message.
fn continue_group(fixture: Fixture, restores_backup: bool) {
    let (directory, messages) = extract_fixture(fixture);
    if restores_backup {
        restore_from_backup(directory.path(), fixture);
    }
    let expected_epoch = fixture.epoch + u64::from(fixture.has_pending_epoch()) + u64::from(restores_backup);
    let send_request =
        |replica, path: &str, body: Option<&Value>| send_request(fixture.base_port + replica, path, body);
    let _reservation = fixture.reserve_ports();
    let mut processes: Vec<_> =
        (0..4).map(|replica| ReplicaProcess::start(directory.path(), replica)).collect();
    // Each entry replica continues its old lane.
    for replica in 0..4 {
        let request = json!({"payload": BASE64_STANDARD.encode(format!("set upgraded-{replica} yes"))});
        let index = send_request(replica, "/v1/messages", Some(&request))["index"].as_u64().unwrap();
        assert!(messages.iter().all(|message| message.index < index));
    }
    for (replica, process) in (0..).zip(&mut processes) {
        wait_for_value_within(TIMEOUT, "the service", || {
            (process.query_store("get upgraded-3") == "\"yes\"").then_some(())
        });
        let status = send_request(replica, "/v1/status", None);
        assert_eq!(status["epoch"], expected_epoch, "only a restored replica may rejoin");
        assert!(
            status["sanctions"].as_array().unwrap().iter().all(|sanction| sanction["class"] == "statistical"),
            "{status}"
        );
        for message in &messages {
            // The services of replicas 1 to 3 get the pruned messages from a snapshot.
            let (key, value) = str::from_utf8(&message.payload[4..]).unwrap().split_once(' ').unwrap();
            assert!(process.query_store(&format!("get {key}")).trim_matches('"') == value, "{key}");
            if fixture.has_whole_log(replica) || Some(message.index) >= status["first_index"].as_u64() {
                let page = send_request(
                    replica,
                    &format!("/v1/messages?from_index={}&limit=1", message.index),
                    None,
                );
                assert!(decode_base64(&page["messages"][0]["payload"]) == message.payload, "{key}");
                let reply = send_request(replica, "/v1/messages", Some(&message.request));
                assert_eq!(reply["index"], message.index);
            }
        }
    }
}

#[test]
fn continues_the_group_with_every_receipt_and_the_service_state() {
    continue_group(FIRST_PRUNED, false);
    continue_group(SECOND_PRUNED, false);
}

#[test]
fn starts_the_epoch_that_was_pending() {
    continue_group(FIRST_PENDING, false);
    continue_group(SECOND_PENDING, false);
}

#[test]
fn continues_a_group_that_had_been_recovered() {
    continue_group(SECOND_RECOVERED, false);
}

#[test]
fn restores_a_replica_from_a_backup() {
    for fixture in [SECOND_RECOVERED, SECOND_PENDING, SECOND_PRUNED] {
        continue_group(fixture, true);
    }
}

#[test]
fn continues_and_restores_a_pruned_group_of_storage_version_2() {
    continue_group(THIRD_PRUNED, false);
    continue_group(THIRD_PRUNED, true);
}

#[test]
fn continues_and_restores_a_group_of_storage_version_2_with_a_pending_epoch() {
    continue_group(THIRD_PENDING, false);
    continue_group(THIRD_PENDING, true);
}

#[test]
fn continues_and_restores_a_recovered_group_of_storage_version_2() {
    continue_group(THIRD_RECOVERED, false);
    continue_group(THIRD_RECOVERED, true);
}

#[test]
fn continues_and_restores_a_group_of_storage_version_2_with_an_earlier_log() {
    continue_group(THIRD_BACKFILLED, false);
    continue_group(THIRD_BACKFILLED, true);
}
