//! Backups, recovery from the loss of more than `f` disks, and key rotation that keeps the data directory.

use std::{fs, sync::Mutex};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use stockade_types::Digest;

use crate::{
    harness::*,
    recovery::{compile_library, damage_pattern, list_segments},
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_large_message},
};

pub const PLAN_OPTIONS: &str = "--plan recovery.plan --backup";

pub fn back_up_replica(group: &Group, replica: usize, name: &str) -> Value {
    let arguments = format!("backup create --config replica-{replica}/config.toml --output-directory {name}");
    run_json_command(group.get_path(), &arguments)
}

pub fn stop_all(group: &mut Group) {
    for replica in 0..REPLICA_COUNT {
        group.stop_replica(replica, Signal::SIGKILL);
    }
}

pub fn delete_data(group: &Group, replica: usize) {
    fs::remove_dir_all(group.get_path().join(format!("replica-{replica}/data"))).unwrap();
}

pub fn format_step(step: &str, replica: usize, backup: &str) -> String {
    format!("recovery {step} --config replica-{replica}/config.toml {PLAN_OPTIONS} {backup}")
}

/// Returns the output of a command that completes its work, and then fails because its input lacks intact blocks.
#[track_caller]
pub fn run_with_lost_blocks(group: &Group, arguments: &str) -> String {
    let output = create_command(group.get_path(), arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    let names_blocks = message.contains("lacks an intact, certified copy of the blocks");
    assert!(output.status.code() == Some(1) && names_blocks, "{arguments}: {}: {message}", output.status);
    String::from_utf8(output.stdout).unwrap()
}

/// Signs both rounds with replicas 0 to 2.
fn sign_recovery(group: &Group, backup: &str) {
    for replica in [0, 1, 2, 0, 1, 2] {
        assert_command_fails(group.get_path(), &format_step("apply", 3, backup), "sign it first");
        run_command(group.get_path(), &format_step("sign", replica, backup));
    }
}

/// Signs the plan, applies it to all replicas, and returns the first report.
pub fn complete_recovery(group: &Group, backup: &str) -> Value {
    sign_recovery(group, backup);
    let apply_plan = |replica| run_json_command(group.get_path(), &format_step("apply", replica, backup));
    (0..REPLICA_COUNT).map(apply_plan).collect::<Vec<_>>().remove(0)
}

/// Checks that `reply` verifies offline with the group file, and that `log` has its message at its index.
pub fn check_receipt(group: &Group, log: &[Value], reply: &Value) {
    assert_eq!(log[reply["index"].as_u64().unwrap() as usize]["message_id"], reply["message_id"]);
    fs::write(group.get_path().join("reply.json"), reply.to_string()).unwrap();
    run_command(group.get_path(), "verify --group group.toml reply.json");
}

#[test]
fn recovers_every_receipt_after_losing_half_of_the_disks_under_load() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    fs::copy(group.get_path().join("group.toml"), group.get_path().join("client.toml")).unwrap();
    let replies = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for replica in (0..REPLICA_COUNT).cycle().take(12) {
            let (group, replies) = (&group, &replies);
            scope.spawn(move || {
                loop {
                    match group.post_message(replica, &create_request(&[replica as u8; 300])) {
                        (0, _) => return,
                        (200, reply) => replies.lock().unwrap().push(reply),
                        _ => {}
                    }
                }
            });
        }
        // The replicas are killed also after a failure, since only that ends the submitting threads.
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            wait_until("100 messages are saved", || replies.lock().unwrap().len() >= 100);
            assert!(back_up_replica(&group, 3, "running")["end_index"].as_u64() > Some(0));
            assert_command_fails(
                group.get_path(),
                "backup restore --config replica-0/config.toml --backup running",
                "in use",
            );
        }));
        (0..REPLICA_COUNT).rev().for_each(|replica| group.signal_replica(replica, Signal::SIGKILL));
        result.unwrap();
    });
    stop_all(&mut group);
    [2, 3].into_iter().for_each(|replica| delete_data(&group, replica));
    (0..2).for_each(|replica| drop(back_up_replica(&group, replica, &format!("backup-{replica}"))));
    let arguments = format!("recovery plan --group group.toml {PLAN_OPTIONS} running backup-0 backup-1");
    let backup = run_json_command(group.get_path(), &arguments)["backup"].as_str().unwrap().to_owned();
    let report = complete_recovery(&group, &backup);
    assert_eq!(
        (&report["is_lossless"], &report["intact_members"]),
        (&json!(true), &json!([0, 1])),
        "{report}"
    );

    group.start_all();
    let end_index = report["end_index"].as_u64().unwrap() as usize;
    for replica in 0..REPLICA_COUNT {
        assert_eq!(group.save_message(replica, &create_request(b"new"))["index"], end_index + replica);
    }
    let (log, replies) = (group.read_common_log(end_index + REPLICA_COUNT), replies.into_inner().unwrap());
    for reply in &replies {
        assert_eq!(log[reply["index"].as_u64().unwrap() as usize]["message_id"], reply["message_id"]);
    }
    let newest = replies.iter().max_by_key(|reply| reply["index"].as_u64()).unwrap();
    check_receipt(&group, &log, newest);
    let (status, reply) = group.get(3, &format!("/v1/messages/{}", newest["message_id"].as_str().unwrap()));
    assert_eq!(status, 200, "{reply}");
    check_receipt(&group, &log, &reply);
    run_command(group.get_path(), "submit --group client.toml old-group-file");

    // A replica that later starts empty verifies the recovery's blocks like any others.
    group.stop_replica(1, Signal::SIGKILL);
    assert_eq!(run_json_command(group.get_path(), &format_step("apply", 1, &backup))["is_changed"], false);
    delete_data(&group, 1);
    group.start_replica(1);
    group.wait_until_ready();
    assert!(group.read_common_log(log.len()) == log);
    assert_eq!(group.get(0, "/v1/evidence").1["proofs"], json!([]));
}

#[test]
fn recovers_from_an_old_backup_and_reports_what_is_lost() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let kept = group.save_message(0, &create_request(b"kept"));
    let height = kept["height"].as_u64().unwrap();
    wait_until("the block is synced", || group.get(0, "/v1/status").1["height"].as_u64() > Some(height + 1));
    back_up_replica(&group, 0, "old");
    group.save_message(0, &create_request(b"lost"));
    group.adopt_changes("--parameter block_interval_ms=20", 3);
    run_command(group.get_path(), "group update --group group.toml");
    fs::copy(group.get_path().join("group.toml"), group.get_path().join("client.toml")).unwrap();
    stop_all(&mut group);

    let arguments =
        format!("recovery plan --group group.toml --parameter block_interval_ms=5 {PLAN_OPTIONS} old");
    assert_command_fails(group.get_path(), &arguments, "--discard-later-epochs");
    let text = run_command(group.get_path(), &format!("{arguments} --discard-later-epochs"));
    assert!(text.contains("May be lost: every message with index 1 or more"), "{text}");
    assert_command_fails(group.get_path(), &format_step("sign", 0, "old"), "that the plan lacks");
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    let report = complete_recovery(&group, "old");
    assert_eq!((&report["is_lossless"], &report["discarded_epoch"]), (&json!(false), &json!(1)), "{report}");

    group.start_all();
    assert_eq!(group.save_message(2, &create_request(b"new"))["index"], 1);
    assert_eq!(group.read_epochs().get_newest().epoch.parameters.block_interval_ms, 5);
    check_receipt(&group, &group.read_common_log(2), &kept);

    // A client that knows the discarded epoch follows the recovery.
    assert_eq!(run_json_command(group.get_path(), "submit --group client.toml newer")["index"], 2);
    run_command(group.get_path(), "group update --group client.toml");
    let updated = stockade_types::GroupFile::read_from(&group.get_path().join("client.toml")).unwrap().epochs;
    assert_eq!(updated.get_proofs()[0], group.read_epochs().get_proofs()[0]);
}

#[test]
fn members_start_after_a_second_recovery_from_one_backup() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    // A block that the backup has only as prepared lies above `end_index`.
    let height = group.save_message(0, &create_request(b"kept"))["height"].as_u64().unwrap();
    wait_until("the block is synced", || group.get(0, "/v1/status").1["height"].as_u64() > Some(height + 1));
    back_up_replica(&group, 0, "old");
    for options in ["", "--discard-later-epochs"] {
        stop_all(&mut group);
        (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
        let arguments = format!("recovery plan --group group.toml {PLAN_OPTIONS} old {options}");
        run_command(group.get_path(), arguments.trim_end());
        let end_index = complete_recovery(&group, "old")["end_index"].clone();
        fs::remove_file(group.get_path().join("recovery.plan")).unwrap();
        group.start_all();
        assert_eq!(group.save_message(2, &create_request(b"new"))["index"], end_index);
    }
}

/// With `has_lost_epoch`, the second plan's backup has an epoch that the first recovery abandoned.
fn check_second_plan(has_lost_epoch: bool) {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    group.save_message(0, &create_request(b"kept"));
    back_up_replica(&group, 0, "old");
    if has_lost_epoch {
        group.adopt_changes("--parameter block_interval_ms=20", 3);
    }
    let height = group.save_message(0, &create_request(b"lost"))["height"].as_u64().unwrap();
    wait_until("the block is synced", || group.get(0, "/v1/status").1["height"].as_u64() > Some(height + 1));
    back_up_replica(&group, 0, "later");
    let old_group_file = fs::read(path.join("group.toml")).unwrap();
    let plan_arguments = format!("recovery plan --group group.toml {PLAN_OPTIONS} old");
    stop_all(&mut group);
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    run_command(&path, &plan_arguments);
    complete_recovery(&group, "old");
    group.start_all();
    group.save_message(3, &create_request(b"after the first recovery"));

    for replica in 0..3 {
        group.stop_replica(replica, Signal::SIGKILL);
        delete_data(&group, replica);
    }
    fs::write(path.join("group.toml"), old_group_file).unwrap();
    for backup in ["old", "later"] {
        fs::remove_file(path.join("recovery.plan")).unwrap();
        run_command(&path, &plan_arguments.replace("old", backup));
        assert_command_fails(&path, &format_step("sign", 0, backup), "has started epoch 1");
    }

    // Without the TLS options, the signer of a group with TLS could not ask that member.
    let config_path = path.join("replica-1/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    let tls = "\n[api.tls]\ncertificate_file = \"api.pem\"\nkey_file = \"api.key\"\n";
    fs::write(config_path, config + tls).unwrap();
    assert_command_fails(&path, &format_step("sign", 1, "later"), "pass --tls-ca-file");
    // A failed TLS handshake does not show that the member is stopped.
    let authority = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    fs::write(path.join("authority.pem"), authority.cert.pem()).unwrap();
    let arguments = format!("{} --tls-ca-file authority.pem", format_step("sign", 1, "later"));
    assert_command_fails(&path, &arguments, "could not be asked for a later recovery");
    run_command(&path, &format!("{} --force", format_step("sign", 0, "later")));
}

#[test]
fn signs_no_second_plan_while_a_member_of_the_first_recovery_is_reachable() {
    check_second_plan(false);
}

#[test]
fn signs_no_second_plan_from_an_abandoned_epoch_while_a_recovered_member_is_reachable() {
    check_second_plan(true);
}

#[test]
fn signs_no_second_plan_while_a_recovered_member_runs_at_the_address_of_the_plan() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    group.save_message(0, &create_request(b"kept"));
    stop_all(&mut group);
    back_up_replica(&group, 0, "old");
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    let (old_group_file, config_path) =
        (fs::read(path.join("group.toml")).unwrap(), path.join("replica-3/config.toml"));
    let [old_address, address] = [1, 2].map(|host| format!("127.0.0.{host}:{}", group.base_port + 3));
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace(&old_address, &address))
        .unwrap();
    let change = format!("--address 3,127.0.0.1:{},{address}", group.base_port + 7);
    let plan_arguments = format!("recovery plan --group group.toml {change} {PLAN_OPTIONS} old");
    run_command(&path, &plan_arguments);
    complete_recovery(&group, "old");
    group.start_replica(3);
    wait_until("member 3 listens", || std::net::TcpStream::connect(&address).is_ok());

    delete_data(&group, 0);
    fs::write(path.join("group.toml"), old_group_file).unwrap();
    fs::remove_file(path.join("recovery.plan")).unwrap();
    run_command(&path, &plan_arguments);
    assert_command_fails(&path, &format_step("sign", 0, "old"), "has started epoch 1");
}

#[test]
fn restores_one_replica_and_rotates_a_key_without_a_download() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    group.save_message(0, &create_request(b"first"));
    back_up_replica(&group, 0, "backup");
    group.stop_replica(2, Signal::SIGKILL);
    let arguments = "backup restore --config replica-2/config.toml --backup backup";
    assert_eq!(run_json_command(&path, arguments)["was_empty"], false);
    delete_data(&group, 2);
    run_command(&path, arguments);
    group.start_replica(2);
    group.wait_until_ready();

    let public_key =
        run_json_command(&path, "keygen --output-file new.key")["public_key"].as_str().unwrap().to_owned();
    group.adopt_changes(&format!("--rekey 3,{public_key}"), 3);
    group.stop_replica(3, Signal::SIGKILL);
    fs::rename(path.join("new.key"), path.join("replica-3/replica.key")).unwrap();
    let arguments = "replica adopt-key --config replica-3/config.toml";
    assert_command_fails(&path, arguments, "group update");
    let epoch = run_json_command(&path, "group update --group group.toml")["epoch"].clone();
    assert_command_fails(&path, "run --config replica-3/config.toml", "adopt-key");
    for is_changed in [true, false] {
        assert_eq!(run_json_command(&path, arguments)["is_changed"], is_changed);
    }
    assert_eq!(back_up_replica(&group, 3, "rotated")["end_index"], 1);
    group.start_replica(3);
    group.wait_until_ready();
    assert_eq!(group.save_message(3, &create_request(b"second"))["index"], 1);
    assert_eq!(group.get(3, "/v1/status").1["epoch"], epoch, "the replica rejoined");
    group.read_common_log(2);
}

#[test]
fn refuses_a_plan_that_the_members_could_not_run() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    group.save_message(0, &create_request(b"first"));
    stop_all(&mut group);
    fs::create_dir_all(path.join("backup/lost+found")).unwrap();
    back_up_replica(&group, 0, "backup");
    assert_command_fails(
        &path,
        "backup create --config replica-1/config.toml --output-directory backup",
        "not empty",
    );
    let arguments = format!("recovery plan --group group.toml {PLAN_OPTIONS} backup --parameter");
    assert_command_fails(
        &path,
        &format!("{arguments} block_interval_ms=1000"),
        "block_interval_ms 1000 exceeds",
    );
    assert!(!path.join("recovery.plan").exists() && !path.join("recovery.plan.backup").exists());
    run_command(&path, &format!("{arguments} max_live_messages=1000000000"));
    assert_command_fails(&path, &format_step("sign", 0, "backup"), "exceeds this replica's limits");
}

#[test]
fn refuses_a_backup_into_a_locked_directory_and_a_plan_with_a_learner() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    group.save_message(0, &create_request(b"first"));
    stop_all(&mut group);
    fs::create_dir(path.join("backup")).unwrap();
    let directory = fs::File::open(path.join("backup")).unwrap();
    directory.lock().unwrap();
    let create = "backup create --config replica-0/config.toml --output-directory backup";
    assert_command_fails(&path, create, "another command is writing to it");
    assert_eq!(fs::read_dir(path.join("backup")).unwrap().count(), 0);
    directory.unlock().unwrap();
    run_command(&path, create);

    let key = run_command(&path, "keygen --output-file learner.key");
    let member = format!("4,{},127.0.0.1:1,127.0.0.1:2", key.trim());
    let plan = format!("recovery plan --group group.toml {PLAN_OPTIONS} backup");
    assert_command_fails(
        &path,
        &format!("{plan} --add-learner {member}"),
        "--add-learner needs a running group",
    );
    assert!(!path.join("recovery.plan").exists());
    run_command(&path, &format!("{plan} --add {member}"));
}

/// Replica 3 is down while the others recover from an older backup. With `has_damaged_block`, damage sets its start
/// back to a height that the recovery keeps.
fn check_missed_recovery(has_lost_epoch: bool, has_damaged_block: bool) {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    let get_height = |group: &Group| group.get(0, "/v1/status").1["height"].as_u64().unwrap();
    let kept_id =
        has_damaged_block.then(|| group.save_message(0, &create_request(b"kept"))["message_id"].clone());
    back_up_replica(&group, 0, "old");
    if has_lost_epoch {
        group.adopt_changes("--parameter block_interval_ms=20", 3);
    }
    let height = get_height(&group);
    wait_until("the log passes the heights of the recovery's blocks", || {
        group.save_message(3, &create_request(b"lost"));
        get_height(&group) > height + 10
    });
    fs::write(path.join("lost.json"), group.save_message(3, &create_request(b"lost")).to_string()).unwrap();
    stop_all(&mut group);
    if let Some(kept_id) = kept_id {
        // Only the final record contains the id.
        assert!(damage_pattern(&group, 3, &serde_json::from_value::<Digest>(kept_id).unwrap().0) > 0);
    }

    let config_path = path.join("replica-3/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::copy(path.join("group.toml"), path.join("old.toml")).unwrap();
    (0..3).for_each(|replica| delete_data(&group, replica));
    run_command(&path, &format!("recovery plan --group group.toml {PLAN_OPTIONS} old"));
    for (step, replica) in
        ["sign", "sign", "apply"].into_iter().flat_map(|step| [0, 1, 2].map(|id| (step, id)))
    {
        run_command(&path, &format_step(step, replica, "old"));
    }
    assert_command_fails(&path, "verify --group group.toml lost.json", "lost.json");

    let run_arguments = "run --config replica-3/config.toml";
    let expected = if has_lost_epoch && !has_damaged_block {
        "conflicts with the known epoch"
    } else {
        "abandoned the stored log"
    };
    assert_command_fails(&path, run_arguments, expected);
    fs::write(&config_path, config.replace("group.toml", "old.toml")).unwrap();
    for replica in [3, 0, 1, 2] {
        group.start_replica(replica);
    }
    wait_until("replica 3 stops", || path.join("replica-3/data/abandoned").exists());
    assert!(!group.stop_replica(3, Signal::SIGKILL));
    assert_command_fails(&path, run_arguments, "know a recovery that abandoned");
    for replica in 0..3 {
        wait_until("the replica is ready", || group.get(replica, "/readyz").0 == 200);
        let peers = group.get(replica, "/v1/status").1["peers"].clone();
        assert!(
            peers.as_array().unwrap().iter().all(|peer| peer["has_violated_protocol"] == false),
            "{peers}"
        );
    }

    // A rejoin, a change and a receipt use the signatures of the recovered history.
    delete_data(&group, 3);
    group.start_replica(3);
    group.wait_until_ready();
    group.adopt_changes("--parameter block_interval_ms=15", 3);
    let reply = group.save_message(3, &create_request(b"new"));
    run_command(&path, "group update --group group.toml");
    let message_count = reply["index"].as_u64().unwrap() as usize + 1;
    check_receipt(&group, &group.read_common_log(message_count), &reply);
}

#[test]
fn member_that_missed_a_recovery_stops_without_being_blamed() {
    check_missed_recovery(false, false);
}

#[test]
fn signatures_of_a_lost_epoch_are_invalid_in_the_recovered_epoch_of_that_number() {
    check_missed_recovery(true, false);
}

#[test]
fn member_that_missed_a_recovery_stops_although_damage_sets_it_back_to_a_kept_height() {
    check_missed_recovery(false, true);
}

#[test]
fn member_of_a_lost_epoch_stops_although_damage_sets_it_back_to_a_kept_height() {
    check_missed_recovery(true, true);
}

/// Replica 3 misses a recovery, and its log is put back to a prefix of the recovered one. Its snapshots remain.
fn check_abandoned_snapshot(is_of_later_epoch: bool) {
    let mut group = Group::start("--parameter block_interval_ms=10 --set snapshots.interval_blocks=16");
    let path = group.get_path().to_owned();
    let get_status = |group: &Group, key: &str| group.get(3, "/v1/status").1[key].as_u64();
    group.save_message(3, &create_request(b"kept"));
    let mut base_height = back_up_replica(&group, 3, "old")["certified_height"].as_u64().unwrap();
    let create_plan = || run_command(&path, &format!("recovery plan --group group.toml {PLAN_OPTIONS} old"));
    if is_of_later_epoch {
        // The plan precedes the block time of the snapshots.
        create_plan();
        group.adopt_changes("--parameter block_interval_ms=11", 3);
        wait_until("replica 3 is in epoch 1", || get_status(&group, "epoch") == Some(1));
        base_height = get_status(&group, "height").unwrap();
    }
    // The prepared blocks and the recovery's own blocks follow the backup's.
    wait_until("a snapshot is above the heights of the recovery", || {
        group.save_message(3, &create_request(b"lost"));
        get_status(&group, "certified_snapshot_height") > Some(base_height + 40)
    });
    stop_all(&mut group);
    fs::rename(path.join("replica-3/data/snapshots"), path.join("snapshots")).unwrap();
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    run_command(&path, "backup restore --config replica-3/config.toml --backup old");
    fs::remove_dir_all(path.join("replica-3/data/snapshots")).unwrap();
    fs::rename(path.join("snapshots"), path.join("replica-3/data/snapshots")).unwrap();

    fs::copy(path.join("group.toml"), path.join("old.toml")).unwrap();
    if !is_of_later_epoch {
        create_plan();
    }
    for step in ["sign", "sign", "apply"] {
        (0..3).for_each(|replica| drop(run_command(&path, &format_step(step, replica, "old"))));
    }
    let config_path = path.join("replica-3/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, config.replace("group.toml", "old.toml")).unwrap();
    (0..REPLICA_COUNT).for_each(|replica| group.start_replica(replica));
    let marker_path = path.join("replica-3/data/abandoned");
    wait_until("replica 3 stops", || marker_path.exists());
    assert!(!group.stop_replica(3, Signal::SIGKILL));

    fs::remove_file(marker_path).and_then(|()| fs::write(&config_path, config)).unwrap();
    assert_command_fails(&path, "run --config replica-3/config.toml", "abandoned the stored log");
}

#[test]
fn member_that_missed_a_recovery_stops_if_only_a_snapshot_remains_of_the_abandoned_blocks() {
    check_abandoned_snapshot(false);
}

#[test]
fn member_that_missed_a_recovery_stops_if_its_snapshot_of_an_abandoned_epoch_is_later_than_the_plan() {
    check_abandoned_snapshot(true);
}

#[test]
fn empty_member_catches_up_after_a_recovery_that_lost_a_batch() {
    let (mut group, payload) =
        (Group::start("--parameter block_interval_ms=10"), b"payload of the lost batch");
    let get_height = |group: &Group, replica| group.get(replica, "/v1/status").1["height"].as_u64();
    let lost_height = group.save_message(0, &create_request(payload))["height"].as_u64();
    let later_height = group.save_message(0, &create_request(b"later"))["height"].as_u64();
    wait_until("the blocks are synced", || get_height(&group, 0) > later_height.map(|height| height + 1));
    stop_all(&mut group);
    assert!(damage_pattern(&group, 0, payload) > 0);
    (1..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    let arguments = "backup create --config replica-0/config.toml --output-directory damaged";
    assert_command_fails(group.get_path(), arguments, "usable except for damage");
    run_with_lost_blocks(
        &group,
        &format!("recovery plan --group group.toml {PLAN_OPTIONS} damaged --allow-unverified-state"),
    );
    sign_recovery(&group, "damaged");
    (0..REPLICA_COUNT)
        .for_each(|replica| _ = run_with_lost_blocks(&group, &format_step("apply", replica, "damaged")));
    delete_data(&group, 3);
    (0..REPLICA_COUNT).for_each(|replica| group.start_replica(replica));

    wait_until("the group makes blocks", || get_height(&group, 0) > later_height.map(|height| height + 8));
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(5);
    while get_height(&group, 3) <= lost_height {
        assert!(
            std::time::Instant::now() < deadline,
            "the empty member does not pass the block whose batch is lost"
        );
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

#[test]
fn recovers_every_message_from_two_backups_of_which_one_lacks_its_first_block() {
    let (mut group, payload) =
        (Group::start("--parameter block_interval_ms=10"), b"payload of the damaged block");
    let replies =
        [&b"first"[..], payload, b"last"].map(|payload| group.save_message(0, &create_request(payload)));
    let log = group.read_common_log(replies.len());
    let synced_height = replies[2]["height"].as_u64().map(|height| height + 1);
    wait_until("the blocks are synced", || {
        (0..2).all(|replica| group.get(replica, "/v1/status").1["height"].as_u64() > synced_height)
    });
    let parse_digest = |value: &Value| serde_json::from_value::<Digest>(value.clone()).unwrap().0;
    let group_id = parse_digest(&group.get(0, "/v1/status").1["group_id"]);
    (0..REPLICA_COUNT).for_each(|replica| assert!(group.stop_replica(replica, Signal::SIGTERM)));
    // The height and the parent of the first header, in its record and its proposal.
    assert!(damage_pattern(&group, 0, &[&1u64.to_le_bytes()[..], &group_id].concat()) > 0);
    assert!(damage_pattern(&group, 1, payload) > 0);
    assert!(damage_pattern(&group, 1, &parse_digest(&replies[1]["message_id"])) > 0);
    for replica in 0..2 {
        let arguments = format!(
            "backup create --config replica-{replica}/config.toml --output-directory backup-{replica}"
        );
        assert_command_fails(group.get_path(), &arguments, "usable except for damage");
    }
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    let arguments = format!("recovery plan --group group.toml {PLAN_OPTIONS} backup-0 backup-1");
    let report = run_json_command(group.get_path(), &arguments);
    assert_eq!((&report["end_index"], &report["omitted_block_counts"]), (&json!(3), &json!({})));
    complete_recovery(&group, report["backup"].as_str().unwrap());
    group.start_all();
    let recovered_log = group.read_common_log(log.len());
    replies.iter().for_each(|reply| check_receipt(&group, &recovered_log, reply));
}

#[test]
fn ends_the_recovered_log_below_a_lost_batch_on_request() {
    let (mut group, payload) =
        (Group::start("--parameter block_interval_ms=10"), b"payload of the lost batch");
    let kept = group.save_message(0, &create_request(b"kept"));
    let lost_height = group.save_message(0, &create_request(payload))["height"].as_u64();
    wait_until("the block is synced", || {
        group.get(0, "/v1/status").1["height"].as_u64() > lost_height.map(|height| height + 1)
    });
    stop_all(&mut group);
    assert!(damage_pattern(&group, 0, payload) > 0);
    let arguments = "backup create --config replica-0/config.toml --output-directory damaged";
    assert_command_fails(group.get_path(), arguments, "usable except for damage");
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    let arguments =
        format!("recovery plan --group group.toml --damaged-blocks discard {PLAN_OPTIONS} damaged");
    let report = run_json_command(group.get_path(), &arguments);
    assert_eq!((&report["end_index"], &report["backup_report"]["damaged_heights"]), (&json!(1), &json!([])));
    complete_recovery(&group, report["backup"].as_str().unwrap());
    group.start_all();
    assert_eq!(group.save_message(1, &create_request(b"new"))["index"], 1);
    check_receipt(&group, &group.read_common_log(2), &kept);
}

#[test]
fn plans_from_a_pruned_log_without_the_snapshot_of_its_service_only_on_request() {
    let mut group = Group::start(
        "--set snapshots.retention_s=0 --set snapshots.interval_blocks=16 --set snapshots.segment_bytes=1048576",
    );
    let path = group.get_path().to_owned();
    wait_until("the first message is pruned", || {
        let mut request = create_request(&[0; 100_000]);
        request["expires_at_ms"] =
            (std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1_500).into();
        group.post_message(0, &request);
        group.get(0, "/v1/status").1["first_index"].as_u64() > Some(0)
    });
    (0..REPLICA_COUNT).for_each(|replica| assert!(group.stop_replica(replica, Signal::SIGTERM)));
    back_up_replica(&group, 0, "pruned");
    // Each manifest gets `service_bytes`, which its signatures do not cover.
    for entry in fs::read_dir(path.join("pruned/snapshots")).unwrap() {
        let manifest_path = entry.unwrap().path();
        if manifest_path.extension().is_some_and(|extension| extension == "manifest") {
            let mut fields: (u16, [u64; 3], Option<u64>, Vec<Digest>) =
                borsh::from_slice(&fs::read(&manifest_path).unwrap()).unwrap();
            fields.2 = Some(0);
            fs::write(manifest_path, borsh::to_vec(&fields).unwrap()).unwrap();
        }
    }
    let format_plan = |option| format!("recovery plan --group group.toml {option} {PLAN_OPTIONS} pruned");
    for option in ["", "--damaged-blocks discard"] {
        assert_command_fails(&path, &format_plan(option), "no service could restore its state");
    }
    assert_command_fails(&path, &format_plan("--damaged-blocks keep"), "--allow-unverified-state");
    let report = run_json_command(&path, &format_plan("--damaged-blocks keep --allow-unverified-state"));
    assert_eq!(report["backup_report"]["lacks_snapshot"], true);
}

#[test]
fn apply_reports_the_pruned_blocks_that_an_archive_lacks() {
    let mut group = Group::start(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    let path = group.get_path().to_owned();
    wait_until("the first message is pruned", || {
        post_large_message(&group);
        fetch_status_number(&group, 0, "first_index") > 0
    });
    (0..REPLICA_COUNT).for_each(|replica| assert!(group.stop_replica(replica, Signal::SIGTERM)));
    let first_height = back_up_replica(&group, 0, "pruned")["first_height"].as_u64().unwrap();
    (1..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    let config_path = path.join("replica-3/config.toml");
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
        .unwrap();
    run_command(&path, &format!("recovery plan --group group.toml {PLAN_OPTIONS} pruned"));
    for replica in [1, 2, 3, 1, 2, 3] {
        run_command(&path, &format_step("sign", replica, "pruned"));
    }
    for (replica, expected) in [(2, false), (3, true)] {
        let output = run_command(&path, &format_step("apply", replica, "pruned"));
        assert_eq!(
            output.contains(&format!("lacks the blocks at heights 1 to {}", first_height - 1)),
            expected,
            "{output}"
        );
    }
}

#[test]
fn member_that_was_marked_as_abandoned_starts_after_applying_the_plan() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    group.save_message(0, &create_request(b"kept"));
    stop_all(&mut group);
    back_up_replica(&group, 0, "backup");
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    // A start with an empty disk and the group file of a discarded epoch leaves this file.
    let marker_path = path.join("replica-3/data/abandoned");
    fs::create_dir(marker_path.parent().unwrap()).unwrap();
    fs::write(&marker_path, []).unwrap();
    run_command(&path, &format!("recovery plan --group group.toml {PLAN_OPTIONS} backup"));
    complete_recovery(&group, "backup");
    assert!(!marker_path.exists());
    group.start_all();
    group.save_message(3, &create_request(b"recovered"));

    // A later recovery may have abandoned the blocks that follow this plan.
    stop_all(&mut group);
    fs::write(&marker_path, []).unwrap();
    run_command(&path, &format_step("apply", 3, "backup"));
    assert!(marker_path.exists());
}

/// Starts a group with the backup `old`, and returns the reply for a message that this backup lacks.
fn start_group_with_old_backup() -> (Group, Value) {
    let group = Group::start("--parameter block_interval_ms=10");
    let height = group.save_message(0, &create_request(b"kept"))["height"].as_u64().unwrap();
    wait_until("the block is synced", || group.get(0, "/v1/status").1["height"].as_u64() > Some(height + 1));
    back_up_replica(&group, 0, "old");
    let lost = group.save_message(0, &create_request(b"lost"));
    (group, lost)
}

/// Deletes the data of replicas 0 to 2, which then sign a plan for the backup `old`.
fn sign_recovery_of_three_replicas(group: &mut Group, options: &str) {
    for replica in 0..3 {
        group.stop_replica(replica, Signal::SIGKILL);
        delete_data(group, replica);
    }
    run_command(group.get_path(), &format!("recovery plan --group group.toml {PLAN_OPTIONS} old {options}"));
    for replica in [0, 1, 2, 0, 1, 2] {
        run_command(group.get_path(), &format_step("sign", replica, "old"));
    }
}

/// Recovers replicas 0 to 2 from the backup `old`. The process at index 3 keeps running.
fn recover_three_replicas(group: &mut Group, options: &str) {
    sign_recovery_of_three_replicas(group, options);
    for replica in 0..3 {
        run_command(group.get_path(), &format_step("apply", replica, "old"));
    }
    (0..3).for_each(|replica| group.start_replica(replica));
    wait_until("three replicas are ready", || (0..3).all(|replica| group.get(replica, "/readyz").0 == 200));
}

fn serves_message(group: &Group, replica: usize, reply: &Value) -> bool {
    let (_, page) = group.get(replica, &format!("/v1/messages?from_index={}", reply["index"]));
    let (_, lookup) = group.get(replica, &format!("/v1/messages/{}", reply["message_id"].as_str().unwrap()));
    page["messages"][0]["message_id"] == reply["message_id"] || lookup["status"] == "saved"
}

/// Generates the key `{replica}.key`, and returns a value for `--add-learner` or `--replace`.
fn create_member(group: &Group, replica: usize, api_port: u16) -> String {
    let key = run_command(group.get_path(), &format!("keygen --output-file {replica}.key"));
    format!("{replica},{},127.0.0.1:{},localhost:{api_port}", key.trim(), reserve_base_port())
}

/// Learner 4 runs at index 3 of the harness. It stays a learner, because learner 5 never starts.
#[test]
fn learner_serves_no_message_that_a_recovery_abandoned() {
    let (mut group, lost) = start_group_with_old_backup();
    let path = group.get_path().to_owned();
    group.stop_replica(3, Signal::SIGTERM);
    fs::remove_dir_all(path.join("replica-3")).unwrap();
    let changes = [(4, group.base_port + 3), (5, reserve_base_port())]
        .map(|(replica, api_port)| format!("--add-learner {}", create_member(&group, replica, api_port)))
        .join(" ");
    let proposal =
        run_json_command(&path, &format!("member propose --config replica-0/config.toml {changes}"));
    for replica in 1..3 {
        let id = proposal["id"].as_str().unwrap();
        run_command(&path, &format!("member approve --config replica-{replica}/config.toml {id}"));
    }
    run_command(
        &path,
        "replica init --learner --group group.toml --key-file 4.key --output-directory replica-3",
    );
    group.start_replica(3);
    wait_until("the learner has the message", || {
        group.get(3, "/v1/status").1["certified_height"].as_u64() > lost["height"].as_u64()
    });
    assert!(serves_message(&group, 3, &lost), "the learner serves no reads");
    recover_three_replicas(&mut group, "");
    assert!(!serves_message(&group, 3, &lost));
    let mut retry = create_request(b"lost");
    for field in ["nonce", "expires_at_ms"] {
        retry[field] = lost[field].clone();
    }
    let (status, reply) = group.post_message(3, &retry);
    assert_eq!(status, 503, "{reply}");

    run_command(&path, "drain --config replica-3/config.toml --timeout-s 90");
    group.stop_replica(2, Signal::SIGKILL);
    let arguments = "drain --config replica-3/config.toml --timeout-s 1";
    assert_command_fails(&path, arguments, "is not a member, and is not safe to stop");
}

#[test]
fn member_that_a_recovery_replaced_serves_no_abandoned_message() {
    let (mut group, lost) = start_group_with_old_backup();
    wait_until("replica 3 has the message", || serves_message(&group, 3, &lost));
    let options = format!("--replace {}", create_member(&group, 3, reserve_base_port()));
    recover_three_replicas(&mut group, &options);
    for number in 0..20 {
        group.save_message(0, &create_request(&[number]));
    }
    // The members reply to its next dial.
    wait_until("replica 3 stops", || group.get_path().join("replica-3/data/abandoned").exists());
    assert!(!serves_message(&group, 3, &lost), "the replaced member serves an abandoned message");
}

/// Returns the new `peer_listen_address`.
fn change_listen_address(group: &Group, replica: u16) -> String {
    let config_path = group.get_path().join(format!("replica-{replica}/config.toml"));
    let old_address = stockade_node::NodeConfig::read_from(&config_path).unwrap().peer_listen_address;
    let new_address = format!("127.0.0.1:{}", reserve_base_port());
    let config = fs::read_to_string(&config_path).unwrap();
    let format_setting = |address: &str| format!("peer_listen_address = \"{address}\"");
    let config = config.replace(&format_setting(&old_address.to_string()), &format_setting(&new_address));
    fs::write(&config_path, config).unwrap();
    new_address
}

/// Recovers replicas 0 to 2 at new peer addresses, and replaces member 3, whose replica dials the former ones.
fn recover_at_new_addresses(group: &mut Group, extra_options: &str) {
    let mut options = format!("--replace {}{extra_options}", create_member(group, 3, reserve_base_port()));
    for replica in 0..3 {
        let new_address = change_listen_address(group, replica);
        options += &format!(" --address {replica},{new_address},127.0.0.1:{}", group.base_port + replica);
    }
    recover_three_replicas(group, &options);
    // An idle group makes a block per second, and replica 3 dials about as often.
    let get_height = || group.get(0, "/v1/status").1["height"].as_u64().unwrap();
    let start_height = get_height();
    wait_until("the group makes blocks", || get_height() >= start_height + 5);
}

#[test]
fn replaced_member_serves_no_abandoned_message_if_the_recovery_moved_the_other_members() {
    let (mut group, lost) = start_group_with_old_backup();
    wait_until("replica 3 has the message", || serves_message(&group, 3, &lost));
    recover_at_new_addresses(&mut group, "");
    assert!(!serves_message(&group, 3, &lost), "the replaced member serves an abandoned message");
    wait_until("replica 3 stops", || group.get_path().join("replica-3/data/abandoned").exists());
}

#[test]
fn replaced_member_stops_if_it_returns_after_an_epoch_change_and_a_second_recovery() {
    let (mut group, lost) = start_group_with_old_backup();
    wait_until("replica 3 has the message", || serves_message(&group, 3, &lost));
    group.stop_replica(3, Signal::SIGTERM);
    let genesis_file = fs::read(group.get_path().join("group.toml")).unwrap();
    recover_at_new_addresses(&mut group, "");
    group.adopt_changes("--parameter block_interval_ms=11", 3);
    wait_until("replica 0 is in epoch 2", || group.get(0, "/v1/status").1["epoch"] == 2);
    group.save_message(0, &create_request(b"second"));
    back_up_replica(&group, 0, "second");
    let path = group.get_path().to_owned();
    fs::remove_dir_all(path.join("old")).unwrap();
    fs::rename(path.join("second"), path.join("old")).unwrap();
    fs::remove_file(path.join("recovery.plan")).unwrap();
    recover_three_replicas(&mut group, "");
    // The replicas of the harness share one group file.
    fs::write(path.join("group.toml"), genesis_file).unwrap();
    group.start_replica(3);
    wait_until("replica 3 stops", || path.join("replica-3/data/abandoned").exists());
}

/// Only the discarded epoch has the address of replica 3.
#[test]
fn replaced_member_serves_no_abandoned_message_at_an_address_of_a_discarded_epoch() {
    let (mut group, lost) = start_group_with_old_backup();
    group.stop_replica(3, Signal::SIGTERM);
    let new_address = change_listen_address(&group, 3);
    group.start_replica(3);
    group.adopt_changes(&format!("--address 3,{new_address},127.0.0.1:{}", group.base_port + 3), 3);
    wait_until("replica 3 is in epoch 1", || group.get(3, "/v1/status").1["epoch"] == 1);
    wait_until("replica 3 has the message", || serves_message(&group, 3, &lost));
    run_command(group.get_path(), "group update --config replica-3/config.toml --group group.toml");
    recover_at_new_addresses(&mut group, " --discard-later-epochs");
    assert!(!serves_message(&group, 3, &lost), "the replaced member serves an abandoned message");
}

/// Only member 0 keeps its key, and replica 3 reaches it.
#[test]
fn replaced_member_serves_no_abandoned_message_if_the_recovery_kept_only_f_keys() {
    let (mut group, lost) = start_group_with_old_backup();
    wait_until("replica 3 has the message", || serves_message(&group, 3, &lost));
    let options =
        [1, 2, 3].map(|replica| format!("--replace {}", create_member(&group, replica, reserve_base_port())));
    sign_recovery_of_three_replicas(&mut group, &options.join(" "));
    run_command(group.get_path(), &format_step("apply", 0, "old"));
    group.start_replica(0);
    wait_until("replica 0 is in the recovered epoch", || group.get(0, "/v1/status").1["epoch"] == 1);
    // Replica 3 dials about once per second.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(!serves_message(&group, 3, &lost), "the replaced member serves an abandoned message");
}

/// No packet passes between replica 3 and the members.
#[test]
fn replaced_member_serves_no_abandoned_message_while_it_is_cut_off() {
    let (mut group, lost) = start_group_with_old_backup();
    group.stop_replica(3, Signal::SIGTERM);
    change_listen_address(&group, 3);
    group.start_replica(3);
    wait_until("replica 3 has the message", || serves_message(&group, 3, &lost));
    recover_at_new_addresses(&mut group, "");
    assert!(!serves_message(&group, 3, &lost), "the replaced member serves an abandoned message");
}

/// The signers know no recovery yet, so their statuses equal those of members that have lost their disks.
#[test]
fn signers_that_start_before_they_apply_the_plan_grant_no_read_lease() {
    let (mut group, lost) = start_group_with_old_backup();
    wait_until("replica 3 has the message", || serves_message(&group, 3, &lost));
    sign_recovery_of_three_replicas(&mut group, "");
    assert!(!serves_message(&group, 3, &lost), "a lease outlasts the last signature");
    (0..3).for_each(|replica| group.start_replica(replica));
    wait_until("replica 3 receives the signers' statuses", || {
        let peers = group.get(3, "/v1/status").1["peers"].clone();
        peers.as_array().unwrap().iter().all(|peer| peer["silence_ms"].as_u64().is_some_and(|ms| ms < 500))
    });
    assert!(!serves_message(&group, 3, &lost), "the signers renew the lease");
}

#[test]
fn status_follows_a_recovery_that_reuses_or_lowers_the_epoch_number() {
    let (mut group, _) = start_group_with_old_backup();
    let path = group.get_path().to_owned();
    for epoch in 1..=2 {
        group.adopt_changes(&format!("--parameter block_interval_ms={}", 10 + epoch), 3);
        wait_until("all replicas are in the epoch", || {
            (0..REPLICA_COUNT).all(|replica| group.get(replica, "/v1/status").1["epoch"] == epoch)
        });
        group.wait_until_ready();
        run_command(&path, "group update --group group.toml");
        fs::copy(path.join("group.toml"), path.join(format!("epoch-{epoch}.toml"))).unwrap();
    }
    group.stop_replica(3, Signal::SIGKILL);
    let api_port = reserve_base_port();
    let options = format!("--discard-later-epochs --replace {}", create_member(&group, 3, api_port));
    recover_three_replicas(&mut group, &options);
    for epoch in 1..=2 {
        // The exit status depends on readiness, which this test does not check.
        let arguments = format!("status --json --timeout-s 60 --group epoch-{epoch}.toml");
        let output = create_command(&path, &arguments).output().unwrap();
        let status = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["groups"][0];
        assert_eq!(status["epoch"], 1);
        assert_eq!(status["replicas"][3]["api_address"], format!("localhost:{api_port}"));

        let file = format!("epoch-{epoch}.toml");
        run_command(&path, &format!("group update --config replica-0/config.toml --group {file}"));
        assert_eq!(fs::read(path.join(file)).unwrap(), fs::read(path.join("group.toml")).unwrap());
    }
}

#[test]
fn disk_with_a_bad_sector_signs_as_intact_and_votes_after_the_recovery() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    let replies: Vec<_> =
        (0..20).map(|index| group.save_message(0, &create_request(&[index; 10_000]))).collect();
    let log = group.read_common_log(replies.len());
    (0..REPLICA_COUNT).for_each(|replica| assert!(group.stop_replica(replica, Signal::SIGTERM)));
    [2, 3].into_iter().for_each(|replica| delete_data(&group, replica));
    fs::hard_link(list_segments(&group, 0).iter().max().unwrap(), path.join("failing-segment")).unwrap();
    let library = compile_library(&group, include_str!("bad_sector.c"));
    let run_with_bad_sector = |arguments: &str| {
        let output = create_command(&path, arguments).env("LD_PRELOAD", &library).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    back_up_replica(&group, 0, "backup-0");
    back_up_replica(&group, 1, "backup-1");
    let arguments = format!("recovery plan --group group.toml {PLAN_OPTIONS} backup-0 backup-1");
    let backup = run_json_command(&path, &arguments)["backup"].as_str().unwrap().to_owned();
    for step in ["sign", "sign", "apply"] {
        for replica in 0..3 {
            let (is_success, text) = run_with_bad_sector(&format_step(step, replica, &backup));
            assert!(is_success, "{step} fails at replica {replica}: {text}");
            assert!(step == "sign" || text.contains("Lost: no message with a receipt"), "{text}");
        }
    }
    assert!(path.join("replica-0/data/replaced-log-1").exists());
    (0..3).for_each(|replica| group.start_replica(replica));
    wait_until("three replicas are ready", || (0..3).all(|replica| group.get(replica, "/readyz").0 == 200));
    group.start_replica(3);
    assert!(group.read_common_log(log.len()) == log);
}

#[test]
fn members_prune_a_recovered_archive_that_has_no_snapshot_and_exceeds_their_disk_limit() {
    let group = recover_archive_without_snapshots(|group| drop(complete_recovery(group, "archive")));
    assert_eq!(back_up_replica(&group, 1, "pruned")["is_state_verified"], true);
}

#[test]
fn members_without_a_service_get_only_the_retained_blocks_of_an_archive_that_has_no_snapshot() {
    let mut group = recover_archive_without_snapshots(|group| {
        sign_recovery(group, "archive");
        for replica in 0..REPLICA_COUNT {
            let arguments = format_step("apply", replica, "archive --embedded-service false");
            let first_height = run_json_command(group.get_path(), &arguments)["first_height"].as_u64();
            assert_eq!(first_height > Some(1), replica > 0, "replica={replica}");
        }
    });
    wait_until("a snapshot is certified", || {
        group.get(1, "/v1/status").1["certified_snapshot_height"].is_u64()
    });
    assert_eq!(back_up_replica(&group, 1, "pruned")["is_state_verified"], true);
    group.stop_replica(3, Signal::SIGKILL);
    delete_data(&group, 3);
    group.start_replica(3);
    group.wait_until_ready();
}

/// The archive is replica 0, and exceeds the `max_disk_bytes` of the others.
fn recover_archive_without_snapshots(sign_and_apply: impl FnOnce(&Group)) -> Group {
    const MAX_DISK_BYTES: u64 = 16 << 20;
    let mut group = Group::start("--parameter block_interval_ms=5 --set snapshots.segment_bytes=1048576");
    let path = group.get_path().to_owned();
    let get_status =
        |group: &Group, replica, key: &str| group.get(replica, "/v1/status").1[key].as_u64().unwrap();
    let save_until = |payload: &[u8], key: &str, minimum: u64| {
        let (mut expires_at_ms, mut value) = (0, 0);
        while value < minimum {
            wait_until("the log grows", || {
                let mut request = create_request(payload);
                expires_at_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 3_000;
                request["expires_at_ms"] = expires_at_ms.into();
                group.post_message(0, &request);
                std::mem::replace(&mut value, get_status(&group, 0, key)) < value
            });
        }
        expires_at_ms
    };
    let expires_at_ms = save_until(&[7; 1 << 20], "disk_used_bytes", MAX_DISK_BYTES + (4 << 20));
    save_until(b"small", "block_timestamp_ms", expires_at_ms + 1_000);
    // Pruning also needs a checkpoint after that expiry, and every 512th block has one.
    save_until(b"small", "height", (get_status(&group, 0, "height") + 1).next_multiple_of(512) + 8);
    stop_all(&mut group);
    back_up_replica(&group, 0, "archive");
    for replica in 0..REPLICA_COUNT {
        delete_data(&group, replica);
    }
    for replica in 1..REPLICA_COUNT {
        let config_path = path.join(format!("replica-{replica}/config.toml"));
        let config =
            fs::read_to_string(&config_path).unwrap().replace("[snapshots]", "[snapshots]\nretention_s = 0");
        let other_lines: Vec<_> = config.lines().filter(|line| !line.starts_with("max_disk_bytes")).collect();
        fs::write(config_path, format!("max_disk_bytes = {MAX_DISK_BYTES}\n{}", other_lines.join("\n")))
            .unwrap();
    }
    run_command(&path, &format!("recovery plan --group group.toml {PLAN_OPTIONS} archive"));
    sign_and_apply(&group);
    group.start_all();
    group.save_message(1, &create_request(b"new"));
    assert_eq!(get_status(&group, 0, "first_height"), 1);
    assert!((1..REPLICA_COUNT).all(|replica| get_status(&group, replica, "first_height") > 1));
    group
}

#[test]
fn backup_and_restore_sync_the_parent_of_each_new_directory() {
    let (mut group, _) = start_group_with_old_backup();
    stop_all(&mut group);
    let (path, library) = (group.get_path(), compile_library(&group, include_str!("logged_sync.c")));
    let config_path = path.join("replica-1/config.toml");
    fs::write(
        &config_path,
        fs::read_to_string(&config_path).unwrap().replace("\"data\"", "\"../disk/new/data\""),
    )
    .unwrap();
    for (arguments, parents) in [
        ("backup create --config replica-0/config.toml --output-directory new/backup", [".", "new"]),
        ("backup restore --config replica-1/config.toml --backup old", [".", "disk"]),
    ] {
        let output = create_command(path, arguments).env("LD_PRELOAD", &library).output().unwrap();
        let text = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{text}");
        for parent in parents {
            let inode = std::os::unix::fs::MetadataExt::ino(&fs::metadata(path.join(parent)).unwrap());
            assert!(text.contains(&format!("synced inode {inode}\n")), "{arguments} does not sync {parent}");
        }
    }
}

#[test]
fn adopt_key_syncs_a_data_directory_that_already_has_the_key() {
    let group = Group::initialize("");
    let (path, library) = (group.get_path(), compile_library(&group, include_str!("logged_sync.c")));
    let arguments = "replica adopt-key --config replica-0/config.toml";
    let output = create_command(path, arguments).env("LD_PRELOAD", &library).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(text.contains("already belongs"), "{text}");
    let inode = std::os::unix::fs::MetadataExt::ino(&fs::metadata(path.join("replica-0/data")).unwrap());
    assert!(text.contains(&format!("synced inode {inode}\n")), "the data directory is not synced: {text}");
}

#[test]
fn no_command_succeeds_with_a_backup_that_has_lost_a_file() {
    let mut group = Group::start("--set snapshots.interval_blocks=16");
    let path = group.get_path().to_owned();
    wait_until("a snapshot is certified", || {
        group.save_message(0, &create_request(b"message"));
        group.get(0, "/v1/status").1["certified_snapshot_height"].as_u64() > Some(0)
    });
    stop_all(&mut group);
    back_up_replica(&group, 0, "backup");
    fs::remove_dir_all(path.join("backup/snapshots")).unwrap();
    let missing_file = "the missing or truncated file snapshots/";
    assert_command_fails(&path, "backup verify --group group.toml --backup backup", missing_file);
    delete_data(&group, 1);
    assert_command_fails(
        &path,
        "backup restore --config replica-1/config.toml --backup backup",
        missing_file,
    );

    let name = format!("results/{:020}.statements", 1);
    fs::create_dir(path.join("replica-0/data/results")).unwrap();
    fs::write(path.join("replica-0/data").join(&name), [1; 100]).unwrap();
    assert_command_fails(
        &path,
        "backup create --config replica-0/config.toml --output-directory second",
        &name,
    );
    assert_command_fails(&path, "backup verify --group group.toml --backup second", &name);
}

#[test]
fn one_silent_member_does_not_block_recovery_sign() {
    let mut group = Group::start("");
    wait_until("a message is saved", || group.post_message(0, &create_request(b"saved")).0 == 200);
    stop_all(&mut group);
    back_up_replica(&group, 0, "backup");
    run_command(group.get_path(), &format!("recovery plan --group group.toml {PLAN_OPTIONS} backup"));
    let bind_port = |replica| std::net::TcpListener::bind(("127.0.0.1", group.base_port + replica)).unwrap();
    let _silent_member = bind_port(3);
    run_command(group.get_path(), &format_step("sign", 0, "backup"));

    let _second_member = bind_port(2);
    let arguments = format_step("sign", 1, "backup");
    assert_command_fails(group.get_path(), &arguments, "could not be asked for a later recovery");
    assert_command_fails(
        group.get_path(),
        &format!("{arguments} --ignore-address other:1"),
        "not the api_address",
    );
    run_command(group.get_path(), &format!("{arguments} --ignore-address 127.0.0.1:{}", group.base_port + 2));
}

#[test]
fn restore_fails_while_the_directory_lacks_a_block_that_is_damaged_in_the_backup() {
    let (mut group, payload) =
        (Group::start("--parameter block_interval_ms=10"), b"payload of the lost batch");
    let height = group.save_message(0, &create_request(payload))["height"].as_u64().unwrap();
    let get_height = |replica| group.get(replica, "/v1/status").1["height"].as_u64();
    wait_until("the blocks are synced", || (0..2).all(|replica| get_height(replica) > Some(height + 1)));
    stop_all(&mut group);
    assert!(damage_pattern(&group, 0, payload) > 0);
    let arguments = "backup create --config replica-0/config.toml --output-directory damaged";
    assert_command_fails(group.get_path(), arguments, "usable except for damage");
    back_up_replica(&group, 1, "intact");
    delete_data(&group, 3);

    let format_restore = |backup| {
        format!("backup restore --config replica-3/config.toml --allow-unverified-state --backup {backup}")
    };
    assert!(run_with_lost_blocks(&group, &format_restore("damaged")).contains("Restored"));
    assert!(run_with_lost_blocks(&group, &format_restore("damaged")).contains("already had a log"));
    for backup in ["intact", "damaged"] {
        run_command(group.get_path(), &format_restore(backup));
    }
}

/// Backs up replica 3, rotates the keys of replicas 0 and 1, and loses every disk before the next backup. Each new key
/// stays in `replica-N/new.key`. Returns the group and a receipt.
fn lose_disks_after_two_rotations() -> (Group, Value) {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let path = group.get_path().to_owned();
    let reply = group.save_message(3, &create_request(b"saved"));
    stop_all(&mut group);
    back_up_replica(&group, 3, "old");
    group.start_all();
    let format_option = |replica| {
        let key = run_json_command(&path, &format!("keygen --output-file replica-{replica}/new.key"));
        format!("--rekey {replica},{}", key["public_key"].as_str().unwrap())
    };
    group.adopt_changes_with_options(&[0, 1].map(format_option).join(" "), "--force", 3);
    run_command(&path, "group update --group group.toml");
    stop_all(&mut group);
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    (group, reply)
}

fn replace_rotated_keys(group: &Group) {
    for directory in [0, 1].map(|replica| group.get_path().join(format!("replica-{replica}"))) {
        fs::rename(directory.join("new.key"), directory.join("replica.key")).unwrap();
    }
}

const ROTATED_PLAN: &str = "recovery plan --group group.toml --discard-later-epochs --allow-unverified-state --plan recovery.plan --backup old";

#[test]
fn former_keys_recover_an_earlier_backup_into_an_epoch_with_the_current_keys() {
    let (mut group, reply) = lose_disks_after_two_rotations();
    let path = group.get_path().to_owned();
    let options = run_json_command(&path, ROTATED_PLAN)["rekey_options"].as_str().unwrap().to_owned();
    fs::remove_file(path.join("recovery.plan")).unwrap();
    assert_eq!(run_json_command(&path, &format!("{ROTATED_PLAN} {options}"))["rekey_options"], "");
    sign_recovery(&group, "old");
    replace_rotated_keys(&group);
    (0..REPLICA_COUNT).for_each(|replica| drop(run_command(&path, &format_step("apply", replica, "old"))));
    group.start_all();
    group.save_message(0, &create_request(b"new"));
    assert_eq!(group.read_common_log(2)[0]["message_id"], reply["message_id"]);
}

#[test]
#[should_panic(expected = "recovery sign --config replica-0")]
fn current_keys_recover_a_backup_from_before_f_plus_one_rotations() {
    let (group, _) = lose_disks_after_two_rotations();
    replace_rotated_keys(&group);
    run_command(group.get_path(), ROTATED_PLAN);
    sign_recovery(&group, "old");
}
