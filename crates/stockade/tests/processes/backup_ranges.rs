//! Recoveries and restores of logs with gaps, plans from edited or unverified backups, and `verify --confirm`.

use std::{fs, os::unix::process::ExitStatusExt, process::Command, sync::Arc};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use stockade_node::read_key_file;
use stockade_storage::{LogImport, StorageConfig, open_copy};
use stockade_types::*;

use crate::{
    disaster::{
        PLAN_OPTIONS, back_up_replica, check_receipt, complete_recovery, delete_data, format_step,
        run_with_lost_blocks, stop_all,
    },
    harness::*,
    recovery::damage_pattern,
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_large_message},
    retired_keys::growth::forge_receipt,
};

pub const ARCHIVE: usize = 3;

/// Starts a group in which every member but the archive prunes. The archive has no snapshot setting.
fn start_group_with_archive() -> Group {
    start_group_with_archive_and_options("")
}

pub fn start_group_with_archive_and_options(options: &str) -> Group {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS} {options}"));
    let path = group.get_path().join(format!("replica-{ARCHIVE}/config.toml"));
    let config = fs::read_to_string(&path).unwrap();
    fs::write(path, config.replace("retention_s = 0", "").replace("interval_blocks = 16", "")).unwrap();
    group.start_all();
    group
}

/// Saves a message that expires soon, so that it delays no pruning.
pub fn save_expiring_message(group: &Group, payload: &[u8]) -> Value {
    let mut request = create_request(payload);
    request["expires_at_ms"] = (std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 4_000).into();
    group.save_message(0, &request)
}

pub fn wait_until_pruned(group: &Group, height: u64) {
    wait_until("the members with retention have pruned the height", || {
        post_large_message(group);
        (0..ARCHIVE).all(|replica| fetch_status_number(group, replica, "first_height") > height)
    });
}

/// A backup ends at the last sync, which precedes the vote for the second block after `reply`.
pub fn wait_until_synced(group: &Group, replica: usize, reply: &Value) {
    let height = reply["height"].as_u64().unwrap();
    wait_until("the block is synced", || fetch_status_number(group, replica, "height") > height + 1);
}

pub fn wait_until_served(group: &Group, replica: usize, reply: &Value) {
    wait_until("the replica serves the message", || {
        let (_, page) = group.get(replica, &format!("/v1/messages?from_index={}&limit=1", reply["index"]));
        page["messages"][0]["message_id"] == reply["message_id"]
    });
}

fn format_plan(arguments: &str) -> String {
    format!("recovery plan --group group.toml {PLAN_OPTIONS} {arguments}")
}

/// Returns a stopped group with two backups: `archive`, which has the returned message, and `pruned`, which starts above its
/// end. Only member 0 has its disk.
fn lose_disks_after_an_old_archive_backup() -> (Group, Value) {
    let mut group = start_group_with_archive();
    let reply = save_expiring_message(&group, b"archived");
    wait_until_synced(&group, ARCHIVE, &reply);
    let end_height = back_up_replica(&group, ARCHIVE, "archive")["certified_height"].as_u64().unwrap();
    wait_until_pruned(&group, end_height + 8);
    stop_all(&mut group);
    back_up_replica(&group, 0, "pruned");
    (1..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    (group, reply)
}

#[test]
fn recovered_archive_serves_a_backup_that_ends_below_the_pruned_log() {
    let (mut group, reply) = lose_disks_after_an_old_archive_backup();
    let path = group.get_path().to_owned();
    let report = run_json_command(&path, &format_plan("pruned archive"));
    let ranges = report["backup_report"]["verified_ranges"].as_array().unwrap();
    assert_eq!((ranges.len(), &ranges[0][0]), (2, &json!(1)), "{report}");
    let unsigned_plan = fs::read(path.join("recovery.plan")).unwrap();
    let gap = [ranges[0][1].as_u64().unwrap() + 1, ranges[1][0].as_u64().unwrap() - 1];
    let text = run_command(&path, &format_step("sign", 3, report["backup"].as_str().unwrap()));
    assert!(text.contains(&format!("Missing: blocks {} to {} ", gap[0], gap[1])), "{text}");
    fs::write(path.join("recovery.plan"), unsigned_plan).unwrap();
    let applied = complete_recovery(&group, report["backup"].as_str().unwrap());
    assert_eq!(applied["missing_ranges"], json!([gap]));
    assert_command_fails(
        &path,
        &format_step("apply", ARCHIVE, "pruned"),
        "is not the one that `recovery plan` named",
    );
    group.start_all();
    wait_until_served(&group, ARCHIVE, &reply);
    group.save_message(ARCHIVE, &create_request(b"new"));

    // A backup of the recovered archive keeps the gap, and so does a restore from it.
    assert!(group.stop_replica(ARCHIVE, Signal::SIGTERM));
    assert_eq!(back_up_replica(&group, ARCHIVE, "later")["verified_ranges"][0], ranges[0]);
    delete_data(&group, ARCHIVE);
    run_command(&path, "backup restore --config replica-3/config.toml --backup later --allow-pruned");
    group.start_replica(ARCHIVE);
    wait_until_served(&group, ARCHIVE, &reply);
}

#[test]
fn restore_adds_an_old_backup_to_a_recovered_archive() {
    let (mut group, reply) = lose_disks_after_an_old_archive_backup();
    let path = group.get_path().to_owned();
    run_command(&path, &format_plan("pruned"));
    complete_recovery(&group, "pruned");
    group.start_all();
    let new_reply = group.save_message(ARCHIVE, &create_request(b"new"));
    let epoch = fetch_status_number(&group, ARCHIVE, "epoch");
    assert!(group.stop_replica(ARCHIVE, Signal::SIGTERM));
    let report = run_json_command(&path, "backup restore --config replica-3/config.toml --backup archive");
    assert_eq!((&report["was_empty"], &report["added_ranges"][0][0]), (&json!(false), &json!(1)), "{report}");
    group.start_replica(ARCHIVE);
    group.wait_until_ready();
    [reply, new_reply].iter().for_each(|reply| wait_until_served(&group, ARCHIVE, reply));
    assert_eq!(fetch_status_number(&group, ARCHIVE, "epoch"), epoch, "the archive has rejoined");
}

#[test]
fn pruning_members_get_only_the_retained_blocks_from_the_backup_of_an_archive() {
    let mut group = start_group_with_archive();
    let reply = save_expiring_message(&group, b"archived");
    // The second wait ends only after two more snapshots, which the archive takes at the inherited interval.
    wait_until_pruned(&group, reply["height"].as_u64().unwrap());
    wait_until_pruned(&group, fetch_status_number(&group, ARCHIVE, "height"));
    stop_all(&mut group);
    back_up_replica(&group, ARCHIVE, "archive");
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    run_command(group.get_path(), &format_plan("archive"));
    for replica in [0, 1, 2, 0, 1, 2] {
        run_command(group.get_path(), &format_step("sign", replica, "archive"));
    }
    for replica in 0..REPLICA_COUNT {
        // Without the option, a member that may embed a service gets the whole log if that fits.
        let arguments = format_step("apply", replica, "archive --embedded-service false");
        let first_height = run_json_command(group.get_path(), &arguments)["first_height"].as_u64();
        assert_eq!(first_height > reply["height"].as_u64(), replica != ARCHIVE, "replica={replica}");
    }
    group.start_all();
    wait_until_served(&group, ARCHIVE, &reply);
}

#[test]
fn plan_refuses_an_unverified_checkpoint_unless_it_is_allowed() {
    let (mut group, payload) =
        (Group::start("--parameter block_interval_ms=10"), b"payload of the lost batch");
    let path = group.get_path().to_owned();
    wait_until_synced(&group, 0, &group.save_message(0, &create_request(payload)));
    stop_all(&mut group);
    assert!(damage_pattern(&group, 0, payload) > 0);
    assert_command_fails(
        &path,
        "backup create --config replica-0/config.toml --output-directory damaged",
        "damage",
    );
    assert_command_fails(&path, &format_plan("damaged"), "--allow-unverified-state");
    assert!(!path.join("recovery.plan").exists());
    let plan_output = run_with_lost_blocks(&group, &format_plan("damaged --allow-unverified-state"));
    for output in [plan_output, run_command(&path, &format_step("sign", 0, "damaged"))] {
        assert!(output.contains("Unverified: the checkpoint"), "{output}");
    }
}

/// Writes the log of backup `name` again with valid checksums. `edit_record` returns `false` to leave a block damaged.
fn edit_backup(group: &Group, name: &str, edit_record: impl Fn(&mut FinalBlock) -> bool) {
    let (directory, group_id) = (group.get_path().join(name), group.read_epochs().get_group_id());
    let reader = open_copy(&directory, group_id).unwrap().reader;
    let read_records = |height| {
        let mut block = Arc::unwrap_or_clone(reader.read_block(height).unwrap());
        let encodings = reader.read_batches(height, 0..block.batches.len()).unwrap().into_iter();
        let batches =
            encodings.map(|encoding| LogRecord::Batch(Batch::decode(group_id, encoding).unwrap().into()));
        (height, edit_record(&mut block).then(|| batches.chain([LogRecord::Final(block.into())]).collect()))
    };
    let records = Vec::from_iter((1..=reader.get_stored_height()).map(read_records));
    let import = LogImport::start(&StorageConfig::new(directory, group_id, PublicKey([0; 32]))).unwrap();
    import.write_log((1, 0), &[], records.into_iter()).unwrap();
    import.install_log().unwrap();
}

/// Damage ends the verification of the edited backup below its edit, and the honest backup repairs that damage.
#[test]
fn edited_backup_does_not_block_a_plan() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    let first = group.save_message(0, &create_request(b"first"));
    wait_until_synced(&group, 0, &first);
    let short_height = back_up_replica(&group, 0, "short")["certified_height"].as_u64().unwrap();
    let replies = [&b"second"[..], b"third"].map(|payload| group.save_message(0, &create_request(payload)));
    (1..=2).for_each(|replica| wait_until_synced(&group, replica, &replies[1]));
    stop_all(&mut group);
    back_up_replica(&group, 1, "edited");
    back_up_replica(&group, 2, "complete");
    let edited_height = replies[1]["height"].as_u64().unwrap();
    edit_backup(&group, "edited", |block| {
        if block.summary.height == edited_height {
            block.messages[0].expires_at_ms += 1;
        }
        block.summary.height != short_height
    });
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));

    let arguments = "recovery plan --group group.toml --plan short.plan --backup edited short --json";
    let report: Value = serde_json::from_str(&run_with_lost_blocks(&group, arguments)).unwrap();
    assert!(path.join("short.plan").exists());
    assert_eq!((&report["end_index"], &report["unverified_parts"]), (&json!(2), &json!([])), "{report}");
    let report = run_json_command(&path, &format_plan("edited short complete"));
    complete_recovery(&group, report["backup"].as_str().unwrap());
    group.start_all();
    let log = group.read_common_log(3);
    replies.iter().chain([&first]).for_each(|reply| check_receipt(&group, &log, reply));
    assert_eq!(log[2]["expires_at_ms"], replies[1]["expires_at_ms"]);
}

#[test]
fn backup_fails_and_names_the_blocks_whose_messages_have_no_certificate() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    wait_until_synced(&group, 0, &group.save_message(0, &create_request(b"uncertified")));
    stop_all(&mut group);
    let height = back_up_replica(&group, 0, "backup")["held_ranges"][0][1].clone();
    edit_backup(&group, "backup", |block| {
        block.certificate = None;
        true
    });
    delete_data(&group, 0);
    fs::rename(path.join("backup"), path.join("replica-0/data")).unwrap();
    let arguments = "backup create --config replica-0/config.toml --output-directory uncertified";
    assert_command_fails(
        &path,
        arguments,
        &format!("no certificate for the 1 messages in blocks 1 to {height}"),
    );
}

#[test]
fn confirms_a_saved_receipt_but_none_that_a_recovery_has_lost() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    fs::copy(path.join("group.toml"), path.join("client.toml")).unwrap();
    let kept = group.save_message(0, &create_request(b"kept"));
    wait_until_synced(&group, 0, &kept);
    back_up_replica(&group, 0, "old");
    let lost = group.save_message(0, &create_request(b"lost"));
    fs::write(path.join("kept.json"), kept.to_string()).unwrap();
    fs::write(path.join("lost.json"), lost.to_string()).unwrap();
    let format_confirmation = |name| format!("verify --group client.toml --confirm {name}.json");
    assert_eq!(run_json_command(&path, &format_confirmation("lost"))["is_confirmed"], true);
    stop_all(&mut group);
    assert_command_fails(&path, &format_confirmation("kept"), "no quorum confirms");

    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    run_command(&path, &format_plan("old"));
    complete_recovery(&group, "old");
    group.start_all();
    run_command(&path, "verify --group client.toml lost.json");
    assert_command_fails(&path, &format_confirmation("lost"), "does not verify");
    assert_eq!(run_json_command(&path, &format_confirmation("kept"))["is_confirmed"], true);
}

/// Writes `evidence.json`, with two prepare votes of `signer` for one view and height of epoch 0.
fn write_equivocation(group: &Group, signer: usize) -> Proof {
    let key = read_key_file(&group.get_path().join(format!("replica-{signer}/replica.key"))).unwrap();
    let epochs = group.read_epochs();
    let [first, second] = [Digest::ZERO, Digest([1; 32])].map(|digest| {
        let statement = PrepareStatement { block: BlockRef { epoch: 0, view: 0, height: 1, digest } };
        (statement, key.sign_statement(epochs.get_genesis().signing_id, &statement))
    });
    let proof = Proof::Prepare { signer: ReplicaId::from_index(signer), first, second };
    let document = EvidenceDocument::new(Evidence::Proof(proof.clone().into()), &epochs);
    fs::write(group.get_path().join("evidence.json"), json!(document).to_string()).unwrap();
    proof
}

#[test]
fn confirms_evidence_once_the_log_has_ordered_it() {
    let group = Group::start("--parameter block_interval_ms=10");
    let (record, arguments) =
        (Record::Proof(write_equivocation(&group, 3)), "verify --group group.toml --confirm evidence.json");
    assert_command_fails(group.get_path(), arguments, "0 current members list a sanction");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = stockade_client::Client::new(group.read_epochs(), Default::default());
        client.submit_record(ReplicaId::from_index(0), encode(&record).into()).await.unwrap();
    });
    wait_until("two members have the sanction", || {
        (0..2).all(|replica| group.get(replica, "/v1/evidence").1["sanctions"][0]["replica"] == 3)
    });
    assert_eq!(run_json_command(group.get_path(), arguments)["is_confirmed"], true);
}

#[test]
fn confirms_no_evidence_that_a_removed_members_key_signs_later() {
    let group = Group::start("--parameter block_interval_ms=10");
    let (path, port) = (group.get_path(), reserve_base_port());
    let key = run_command(path, "keygen --output-file 4.key");
    let changes = format!("--remove 3 --add 4,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim());
    group.adopt_changes_with_options(&changes, "--force", 3);
    run_command(path, "group update --group group.toml");
    write_equivocation(&group, 3);
    assert_command_fails(path, "verify --group group.toml evidence.json", "retired keys of replicas 3.");
    assert_command_fails(
        path,
        "verify --group group.toml --confirm evidence.json",
        "0 current members list a sanction",
    );
}

#[test]
fn confirms_no_receipt_that_a_quorum_of_retired_keys_has_forged() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let (path, reply) = (group.get_path().to_owned(), group.save_message(0, &create_request(b"saved")));
    for number in 0..4 {
        group.save_message(0, &create_request(&[number]));
    }
    stop_all(&mut group);
    back_up_replica(&group, 3, "backup");
    let key_paths = [0, 1, 2].map(|replica| path.join(format!("replica-{replica}/replica.key")));
    let retired_keys = key_paths.each_ref().map(|key_path| read_key_file(key_path).unwrap());
    let changes = String::from_iter((0..3).map(|replica| {
        format!(
            " --rekey {replica},{}",
            run_command(&path, &format!("keygen --output-file {replica}.key")).trim()
        )
    }));
    run_command(&path, &format_plan(&format!("backup{changes}")));
    for replica in [0, 1, 2, 0, 1, 2] {
        run_command(&path, &format_step("sign", replica, "backup"));
    }
    for (replica, key_path) in key_paths.iter().enumerate() {
        fs::rename(path.join(format!("{replica}.key")), key_path).unwrap();
    }
    for replica in 0..REPLICA_COUNT {
        run_command(&path, &format_step("apply", replica, "backup"));
    }
    group.start_all();

    let forged = forge_receipt(&group, &retired_keys, &reply);
    for (name, document) in [("forged.json", forged), ("saved.json", reply)] {
        fs::write(path.join(name), document.to_string()).unwrap();
    }
    assert_command_fails(&path, "verify --group group.toml forged.json", "retired keys of replicas 0");
    assert_command_fails(
        &path,
        "verify --group group.toml --confirm forged.json",
        "its log has another block",
    );
    assert_eq!(
        run_json_command(&path, "verify --group group.toml --confirm saved.json")["is_confirmed"],
        true
    );
}

#[test]
fn repeats_a_backup_and_a_plan_that_were_killed_after_their_first_file() {
    let (group, _) = lose_disks_after_an_old_archive_backup();
    let path = group.get_path();
    let create_arguments =
        "backup create --config replica-0/config.toml --output-directory repeated".to_owned();
    let plan_arguments = format_plan("pruned archive");
    for (arguments, name) in [(create_arguments, "repeated"), (plan_arguments, "recovery.plan.backup")] {
        // The first write beyond `ulimit -f` kills the process with SIGXFSZ.
        let script = format!("ulimit -c 0 -f 8; exec {} {arguments}", env!("CARGO_BIN_EXE_stockade"));
        let output = Command::new("bash").args(["-c", &script]).current_dir(path).output().unwrap();
        assert_eq!(output.status.signal(), Some(Signal::SIGXFSZ as i32), "{output:?}");
        let other_path = path.join(name).join("notes.txt");
        fs::write(&other_path, "no part of a backup").unwrap();
        assert_command_fails(path, &arguments, "is not empty");
        fs::remove_file(other_path).unwrap();
        run_command(path, &arguments);
        let verify_arguments = format!("backup verify --group group.toml --backup {name}");
        run_command(path, &verify_arguments);
        let create_arguments =
            format!("backup create --config replica-0/config.toml --output-directory {name}");
        assert_command_fails(path, &create_arguments, "is not empty");
        run_command(path, &verify_arguments);
    }
}
