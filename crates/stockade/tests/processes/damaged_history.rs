//! Groups in which fewer than `f + 1` members have an intact copy of an old block.

use std::{fs, path::PathBuf, process::Stdio};

use base64::{Engine, engine::general_purpose::STANDARD};
use nix::sys::signal::Signal;
use stockade_types::Digest;

use crate::{
    disaster::run_with_lost_blocks,
    harness::{Group, assert_command_fails, create_command, run_command, run_json_command, wait_until},
    recovery::{compile_library, damage_pattern, list_segments},
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_expiring_message, post_large_message},
};

const FIRST_PAYLOAD: &[u8] = b"the payload of the first message";
const FIRST_MESSAGE_PATH: &str = "/v1/messages?from_index=0&limit=1";

/// Returns the id of the message at index 0. Only its block's record contains that id.
fn save_first_message(group: &Group) -> Digest {
    wait_until("the first message is saved", || {
        post_expiring_message(group, FIRST_PAYLOAD);
        group.get(3, FIRST_MESSAGE_PATH).1["messages"][0].is_object()
    });
    serde_json::from_value(group.get(3, FIRST_MESSAGE_PATH).1["messages"][0]["message_id"].clone()).unwrap()
}

fn post_until_pruned(group: &Group, first_archive: usize, has_pruned: impl Fn(usize) -> bool) {
    wait_until("the members with retention have pruned", || {
        post_large_message(group);
        // An archive that falls behind the pruned blocks gets a gap.
        let height = fetch_status_number(group, 0, "height");
        wait_until("the archives have the message", || {
            (first_archive..4).all(|replica| fetch_status_number(group, replica, "height") >= height)
        });
        (0..first_archive).all(&has_pruned)
    });
}

/// Returns a group in which only the replicas from `first_archive` on store the first message, and that message's id.
fn start_pruned_group(first_archive: usize) -> (Group, Digest) {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    for replica in first_archive..4 {
        let config_path = group.get_path().join(format!("replica-{replica}/config.toml"));
        fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
            .unwrap();
    }
    group.start_all();
    let message_id = save_first_message(&group);
    post_until_pruned(&group, first_archive, |replica| {
        fetch_status_number(&group, replica, "first_index") > 0
    });
    (group, message_id)
}

/// The restart empties the replica's block cache.
fn restart_with_damage(group: &mut Group, replica: usize, pattern: &[u8]) {
    assert!(group.stop_replica(replica, Signal::SIGTERM));
    assert!(damage_pattern(group, replica, pattern) > 0);
    group.start_replica(replica);
    group.wait_until_ready();
}

fn replace_disk(group: &mut Group, replica: usize) {
    assert!(group.stop_replica(replica, Signal::SIGTERM));
    fs::remove_dir_all(group.get_path().join(format!("replica-{replica}/data"))).unwrap();
    group.start_replica(replica);
    group.wait_until_ready();
}

fn wait_for_first_message(group: &Group, replica: usize, message_id: Digest) {
    wait_until("the replica serves the first message", || {
        group.get(replica, FIRST_MESSAGE_PATH).1["messages"][0]["message_id"] == serde_json::json!(message_id)
            && fetch_status_number(group, replica, "damaged_block_count") == 0
    });
}

#[test]
fn archive_repairs_a_batch_and_a_record_from_the_only_other_archive_and_passes_them_on() {
    let (mut group, message_id) = start_pruned_group(2);
    for pattern in [FIRST_PAYLOAD, &message_id.0] {
        restart_with_damage(&mut group, 3, pattern);
        wait_for_first_message(&group, 3, message_id);
    }
    replace_disk(&mut group, 2);
    wait_for_first_message(&group, 2, message_id);
}

#[test]
fn damaged_archive_makes_no_other_archive_discardable_and_blocks_no_empty_archive() {
    let (mut group, message_id) = start_pruned_group(2);
    // Neither has the whole block, so neither is repaired.
    assert!(group.stop_replica(3, Signal::SIGTERM));
    assert!(damage_pattern(&group, 3, &message_id.0) > 0 && damage_pattern(&group, 3, FIRST_PAYLOAD) > 0);
    assert!(damage_pattern(&group, 2, FIRST_PAYLOAD) > 0);
    group.start_replica(3);
    group.wait_until_ready();
    let (path, port) = (group.get_path().to_owned(), crate::harness::reserve_base_port());
    wait_until("replica 2 is the only archive", || {
        run_json_command(&path, "drain --undo --config replica-2/config.toml")["is_only_archive"] == true
    });
    let key = run_command(&path, "keygen --output-file 2.key");
    let member = format!("2,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim());
    let propose = format!("member propose --config replica-0/config.toml --replace {member}");
    assert_command_fails(&path, &propose, "it is the only archive");
    run_command(&path, &propose.replace("--replace 2", "--dry-run --remove 3 --add-learner 4"));

    replace_disk(&mut group, 2);
    let retained_height = fetch_status_number(&group, 0, "first_height");
    wait_until("replica 2 has fetched pruned blocks", || {
        fetch_status_number(&group, 2, "first_height") < retained_height
    });
}

/// Returns a group whose only archive, replica 3, has a damaged record or batch above the first message, and that message's id.
fn start_group_with_damaged_only_archive(is_record_damaged: bool) -> (Group, Digest) {
    start_group_with_damaged_message(b"the payload of a later message", is_record_damaged)
}

/// A restore refuses a batch below a lost one of its lane. In the main lane a barrier can precede the message in its
/// block, so the message is large enough for the bulk lane.
fn start_group_with_damaged_bulk_batch() -> (Group, Digest) {
    start_group_with_damaged_message(&b"the payload of a later message".repeat(1_200), false)
}

fn start_group_with_damaged_message(payload: &[u8], is_record_damaged: bool) -> (Group, Digest) {
    let (mut group, message_id) = start_pruned_group(3);
    wait_until("the later message is saved", || post_expiring_message(&group, payload));
    let height = fetch_status_number(&group, 0, "height") + 1;
    post_until_pruned(&group, 3, |replica| fetch_status_number(&group, replica, "first_height") > height);
    let later = (0..fetch_status_number(&group, 3, "message_count"))
        .map(|index| {
            group.get(3, &format!("/v1/messages?from_index={index}&limit=1")).1["messages"][0].clone()
        })
        .find(|message| message["payload"] == STANDARD.encode(payload))
        .unwrap();
    let later_id: Digest = serde_json::from_value(later["message_id"].clone()).unwrap();
    restart_with_damage(&mut group, 3, if is_record_damaged { &later_id.0 } else { payload });
    wait_until("the archive has found the damage", || {
        fetch_status_number(&group, 3, "damaged_block_count") > 0
    });
    (group, message_id)
}

#[test]
fn damaged_only_archive_is_removed_only_beside_a_learner_and_a_backup_keeps_its_blocks() {
    let (mut group, message_id) = start_group_with_damaged_bulk_batch();
    let (path, port) = (group.get_path().to_owned(), crate::harness::reserve_base_port());
    let key = run_command(&path, "keygen --output-file 4.key");
    let learner = format!("4,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim());
    let propose = "member propose --config replica-0/config.toml --remove 3";
    let expected = "it is the only archive of the blocks 1 to ";
    assert_command_fails(&path, &format!("{propose} --add {learner}"), expected);
    let proposal = run_json_command(&path, &format!("{propose} --add-learner {learner}"));
    assert!(proposal["warnings"].to_string().contains(expected), "{proposal}");
    let approve =
        format!("member approve --config replica-1/config.toml {}", proposal["id"].as_str().unwrap());
    assert!(run_command(&path, &approve).contains(expected));
    assert_command_fails(
        &path,
        "drain --discard-disk --timeout-s 2 --config replica-3/config.toml",
        "would lose the blocks 1 to ",
    );
    assert_eq!(
        run_json_command(&path, "drain --undo --config replica-3/config.toml")["is_only_archive"],
        true
    );

    assert_command_fails(
        &path,
        "backup create --config replica-3/config.toml --output-directory copy",
        "is usable except for damage",
    );
    assert!(group.stop_replica(3, Signal::SIGTERM));
    fs::remove_dir_all(path.join("replica-3/data")).unwrap();
    run_with_lost_blocks(&group, "backup restore --config replica-3/config.toml --backup copy");
    group.start_replica(3);
    wait_until("the restored archive serves the first message", || {
        group.get(3, FIRST_MESSAGE_PATH).1["messages"][0]["message_id"] == serde_json::json!(message_id)
    });
}

/// Returns a group whose stopped replica 2 is a new archive that has replayed the first message from the damaged only
/// archive, and that message's id. Replica 1 is stopped too.
fn start_group_with_partial_replay() -> (Group, Digest) {
    let (mut group, message_id) = start_group_with_damaged_only_archive(false);
    (0..3).for_each(|replica| assert!(group.stop_replica(replica, Signal::SIGTERM)));
    let directory = group.get_path().join("replica-2");
    let config_path = directory.join("config.toml");
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
        .unwrap();
    fs::remove_dir_all(directory.join("data")).unwrap();
    // Only `f` running members lack the damaged block, so no download starts.
    group.start_replica(2);
    wait_until("replica 2 has replayed the first message", || {
        group.get(2, "/v1/status").1["message_count"].as_u64() > Some(0)
    });
    assert!(group.stop_replica(2, Signal::SIGTERM));
    group.start_replica(0);
    (group, message_id)
}

#[test]
fn new_archive_proves_and_backs_up_the_last_block_of_its_stalled_replay() {
    let (mut group, _) = start_group_with_partial_replay();
    assert!(group.stop_replica(3, Signal::SIGTERM));
    group.start_replica(2);
    wait_until("replica 2 has started", || group.get(2, "/v1/status").1["message_count"].as_u64() > Some(0));
    let height = fetch_status_number(&group, 2, "height");
    let (status, block) = group.get(2, &format!("/v1/blocks/{height}?allow_stale=true"));
    assert_eq!(status, 200, "height={height}, block={block}");
    let output =
        run_command(group.get_path(), "backup create --config replica-2/config.toml --output-directory copy");
    assert!(output.contains(&format!("in blocks 1 to {height},")), "output={output}");
}

#[test]
fn new_archive_keeps_its_replayed_blocks_if_their_source_loses_them() {
    let (mut group, message_id) = start_group_with_partial_replay();
    assert!(group.stop_replica(3, Signal::SIGTERM));
    assert!(damage_pattern(&group, 3, FIRST_PAYLOAD) > 0);
    [3, 1, 2].into_iter().for_each(|replica| group.start_replica(replica));
    group.wait_until_ready();
    let page = group.get(2, FIRST_MESSAGE_PATH).1;
    assert_eq!(page["messages"][0]["message_id"], serde_json::json!(message_id), "page={page}");
}

#[test]
fn archive_that_restarts_during_its_stalled_first_replay_fetches_the_whole_log() {
    let (mut group, message_id) = start_group_with_partial_replay();
    (1..3).for_each(|replica| group.start_replica(replica));
    group.wait_until_ready();
    wait_until("replica 2 serves the first message", || {
        group.get(2, FIRST_MESSAGE_PATH).1["messages"][0]["message_id"] == serde_json::json!(message_id)
    });
}

/// Returns a stopped learner without retention, whose approved promotion removes replica 3.
fn initialize_archive_learner(group: &Group) -> Group {
    let learner = Group::new();
    let (path, learner_path) = (group.get_path().to_owned(), learner.get_path().to_owned());
    let key = run_command(&learner_path, "keygen --output-file 4.key");
    let member = format!("4,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim(), port = learner.base_port);
    let proposal = run_json_command(
        &path,
        &format!("member propose --config replica-0/config.toml --remove 3 --add-learner {member} --force"),
    );
    for approver in [1, 2] {
        let id = proposal["id"].as_str().unwrap();
        run_command(&path, &format!("member approve --config replica-{approver}/config.toml {id} --force"));
    }
    fs::copy(path.join("group.toml"), learner_path.join("group.toml")).unwrap();
    fs::copy(path.join("replica-3/config.toml"), learner_path.join("archive.toml")).unwrap();
    run_command(
        &learner_path,
        "replica init --group group.toml --key-file 4.key --output-directory replica-0 \
         --settings-from archive.toml --learner",
    );
    learner
}

fn assert_learner_is_not_promoted(group: &Group, learner: &Group) {
    for block_count in [1, 200] {
        let height = fetch_status_number(group, 0, "height") + block_count;
        wait_until("the learner follows the log", || {
            post_expiring_message(group, b"later");
            assert_eq!(fetch_status_number(group, 0, "epoch"), 0, "the promotion removed the archive");
            learner.get(0, "/v1/status").1["height"].as_u64() >= Some(height)
        });
    }
}

#[test]
fn learner_keeps_the_history_of_an_only_archive_that_is_stopped_at_its_start() {
    let (mut group, message_id) = start_pruned_group(3);
    let mut learner = initialize_archive_learner(&group);
    assert!(group.stop_replica(3, Signal::SIGTERM));
    learner.start_replica(0);
    assert_learner_is_not_promoted(&group, &learner);

    group.start_replica(3);
    wait_until("the learner is a ready member", || learner.get(0, "/readyz").0 == 200);
    wait_for_first_message(&learner, 0, message_id);
}

#[test]
fn learner_waits_for_the_blocks_that_the_only_archive_fails_to_read() {
    let (mut group, _) = start_pruned_group(3);
    let height = fetch_status_number(&group, 0, "height") + 100;
    post_until_pruned(&group, 3, |replica| fetch_status_number(&group, replica, "first_height") > height);
    let (library, link) =
        (compile_library(&group, include_str!("bad_sector.c")), group.get_path().join("failing-segment"));
    assert!(group.stop_replica(3, Signal::SIGTERM));
    let mut command =
        create_command(group.get_path(), "run --stop-on-stdin-close --config replica-3/config.toml");
    let log = group.open_log(3);
    group.launch_replica(3, command.env("LD_PRELOAD", library).stdin(Stdio::piped()).stderr(log));
    group.wait_until_ready();
    let is_full = |path: &PathBuf| path.metadata().is_ok_and(|metadata| metadata.len() > 500_000);
    fs::hard_link(list_segments(&group, 3).into_iter().filter(is_full).min().unwrap(), &link).unwrap();

    let mut learner = initialize_archive_learner(&group);
    learner.start_replica(0);
    wait_until("the learner waits for the unreadable block", || {
        assert_ne!(learner.get(0, "/readyz").0, 200, "the learner is promoted without the block");
        has_sync_error(&learner, 0, "has had read errors")
    });
    fs::remove_file(link).unwrap();
    wait_until("the learner is a ready member", || learner.get(0, "/readyz").0 == 200);
    assert_eq!(fetch_status_number(&learner, 0, "first_height"), 1);
    assert_eq!(fetch_status_number(&learner, 0, "damaged_block_count"), 0);
}

#[test]
fn learner_repairs_a_restored_block_before_it_replaces_the_only_archive() {
    let (group, message_id) = start_pruned_group(3);
    let mut learner = initialize_archive_learner(&group);
    run_command(group.get_path(), "backup create --config replica-3/config.toml --output-directory copy");
    fs::rename(group.get_path().join("copy"), learner.get_path().join("copy")).unwrap();
    run_command(learner.get_path(), "backup restore --config replica-0/config.toml --backup copy");
    assert!(damage_pattern(&learner, 0, FIRST_PAYLOAD) > 0);
    learner.start_replica(0);
    wait_until("the learner is a ready member", || learner.get(0, "/readyz").0 == 200);
    wait_for_first_message(&learner, 0, message_id);
}

/// The learner's first message is damaged. A later block is damaged at both the learner and the only archive.
fn initialize_learner_with_two_damaged_blocks(group: &Group) -> Group {
    let learner = initialize_archive_learner(group);
    assert_command_fails(
        group.get_path(),
        "backup create --config replica-3/config.toml --output-directory copy",
        "is usable except for damage",
    );
    fs::rename(group.get_path().join("copy"), learner.get_path().join("copy")).unwrap();
    run_with_lost_blocks(&learner, "backup restore --config replica-0/config.toml --backup copy");
    assert!(damage_pattern(&learner, 0, FIRST_PAYLOAD) > 0);
    learner
}

#[test]
fn learner_repairs_a_block_below_the_damage_of_the_only_archive_before_it_replaces_it() {
    let (group, message_id) = start_group_with_damaged_bulk_batch();
    let mut learner = initialize_learner_with_two_damaged_blocks(&group);
    learner.start_replica(0);
    wait_until("the learner is a ready member with the first message", || {
        learner.get(0, "/readyz").0 == 200
            && learner.get(0, FIRST_MESSAGE_PATH).1["messages"][0]["message_id"]
                == serde_json::json!(message_id)
    });
}

#[test]
fn learner_replaces_an_only_archive_with_which_it_shares_two_damaged_blocks() {
    let (mut group, _) = start_group_with_damaged_bulk_batch();
    let mut learner = initialize_learner_with_two_damaged_blocks(&group);
    restart_with_damage(&mut group, 3, FIRST_PAYLOAD);
    learner.start_replica(0);
    wait_until("the learner is a ready member", || learner.get(0, "/readyz").0 == 200);
}

/// Replica 3, the only archive, is stopped, and the others have pruned its next block.
fn start_group_with_outdated_archive() -> (Group, Digest) {
    let (mut group, message_id) = start_pruned_group(3);
    assert!(group.stop_replica(3, Signal::SIGTERM));
    // The archive can have stored blocks that were not final yet.
    let height = fetch_status_number(&group, 0, "height") + 32;
    wait_until("the other members have pruned the archive's next block", || {
        post_large_message(&group);
        (0..3).all(|replica| fetch_status_number(&group, replica, "first_height") > height)
    });
    (group, message_id)
}

fn has_sync_error(group: &Group, replica: usize, pattern: &str) -> bool {
    group.get(replica, "/v1/status").1["sync_error"].as_str().is_some_and(|text| text.contains(pattern))
}

#[test]
fn only_archive_catches_up_after_the_others_have_pruned_its_next_block() {
    let (mut group, message_id) = start_group_with_outdated_archive();
    group.start_replica(3);
    group.wait_until_ready();
    wait_for_first_message(&group, 3, message_id);
    assert!(group.stop_replica(1, Signal::SIGTERM));
    wait_until("a message is saved with the archive's vote", || post_expiring_message(&group, b"later"));
}

#[test]
fn archive_serves_both_sides_of_its_gap_and_names_the_next_index() {
    let (mut group, message_id) = start_group_with_outdated_archive();
    group.start_replica(3);
    group.wait_until_ready();
    wait_for_first_message(&group, 3, message_id);
    wait_until("the archive saves a message above the gap", || {
        group.post_message(3, &crate::harness::create_request(b"later")).0 == 200
    });
    let read_page = |index: &serde_json::Value| group.get(3, &format!("/v1/messages?from_index={index}")).1;
    let mut next_index = serde_json::json!(0);
    let error = loop {
        let page = read_page(&next_index);
        let Some(messages) = page["messages"].as_array() else { break page["error"].clone() };
        assert_eq!(messages[0]["index"], next_index);
        next_index = page["next_index"].clone();
    };
    assert!(error["code"] == "pruned" && error["first_index"].as_u64() > next_index.as_u64(), "{error}");
    assert_eq!(read_page(&error["first_index"])["messages"][0]["index"], error["first_index"]);
    let ranges = group.get(3, "/v1/status").1["held_ranges"].clone();
    assert!(ranges[0][0] == 1 && ranges[0][1].as_u64() < error["first_height"].as_u64(), "{ranges}");
    assert!(ranges[1].is_array(), "{ranges}");
    assert_eq!(group.get(3, &format!("/v1/messages/{message_id}")).1["status"], "saved");
    // An absence is established only once the fetched blocks are indexed.
    let mut error = serde_json::Value::Null;
    wait_until("the lookup covers every held block", || {
        error = group.get(3, &format!("/v1/messages/{}", Digest::ZERO)).1["error"].clone();
        !error["message"].to_string().contains("not indexed yet")
    });
    assert_eq!(error["code"], "pruned", "{error}");
}

#[test]
fn learner_links_with_a_departing_archive_whose_next_block_is_pruned() {
    let (mut group, message_id) = start_group_with_outdated_archive();
    let mut learner = initialize_archive_learner(&group);
    group.start_replica(3);
    learner.start_replica(0);
    let height = fetch_status_number(&group, 0, "height") + 200;
    wait_until("the learner is a ready member", || {
        post_expiring_message(&group, b"later");
        assert!(
            learner.get(0, "/v1/status").1["height"].as_u64() < Some(height)
                || !has_sync_error(&learner, 0, "has no link with replica 3"),
            "the learner has no link with the running archive"
        );
        learner.get(0, "/readyz").0 == 200
    });
    wait_for_first_message(&learner, 0, message_id);
}

#[test]
fn learner_fetches_the_blocks_below_a_damaged_batch_of_the_only_archive() {
    let (group, message_id) = start_group_with_damaged_only_archive(false);
    let mut learner = initialize_archive_learner(&group);
    for _ in 0..2 {
        learner.start_replica(0);
        wait_until("the learner is a ready member with the first message and the damage", || {
            learner.get(0, "/readyz").0 == 200
                && learner.get(0, FIRST_MESSAGE_PATH).1["messages"][0]["message_id"]
                    == serde_json::json!(message_id)
                && fetch_status_number(&learner, 0, "damaged_block_count") > 0
        });
        learner.stop_replica(0, Signal::SIGKILL);
    }
    assert_command_fails(
        learner.get_path(),
        "backup create --config replica-0/config.toml --output-directory copy",
        "is usable except for damage",
    );
}

#[test]
fn learner_fetches_the_blocks_below_a_damaged_record_of_the_only_archive() {
    let (group, message_id) = start_group_with_damaged_only_archive(true);
    let mut learner = initialize_archive_learner(&group);
    for _ in 0..2 {
        learner.start_replica(0);
        wait_until("the learner is a ready member", || learner.get(0, "/readyz").0 == 200);
        let page = learner.get(0, FIRST_MESSAGE_PATH).1;
        assert_eq!(page["messages"][0]["message_id"], serde_json::json!(message_id), "page={page}");
        learner.stop_replica(0, Signal::SIGKILL);
    }
}

#[test]
fn archive_learner_that_lacks_blocks_is_promoted_only_once_the_departing_archive_is_declared_lost() {
    let (mut group, _) = start_pruned_group(3);
    let mut learner = initialize_archive_learner(&group);
    assert!(group.stop_replica(3, Signal::SIGTERM));
    learner.start_replica(0);
    let setting = "lost_members = [3]";
    wait_until("the learner names the setting", || {
        learner.get(0, "/v1/status").1["problem"]["message"]
            .as_str()
            .is_some_and(|text| text.contains(setting))
    });
    assert_learner_is_not_promoted(&group, &learner);

    learner.stop_replica(0, Signal::SIGKILL);
    let config_path = learner.get_path().join("replica-0/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(config_path, config.replace("[snapshots]", &format!("[snapshots]\n{setting}"))).unwrap();
    learner.start_replica(0);
    wait_until("the learner is a ready member", || learner.get(0, "/readyz").0 == 200);
}

#[test]
fn empty_member_joins_a_group_without_snapshots_that_has_lost_an_old_record() {
    let mut group = Group::start(&format!("--parameter max_lifetime_ms=10000 {SNAPSHOT_OPTIONS}"));
    let message_id = save_first_message(&group);
    // The snapshots cause checkpoints, whose replay range must start above the damage.
    let saved_at_ms = fetch_status_number(&group, 3, "block_timestamp_ms");
    wait_until("the message has expired", || {
        fetch_status_number(&group, 0, "block_timestamp_ms") > saved_at_ms + 11_000
    });
    let height = fetch_status_number(&group, 0, "height");
    wait_until("each replica has a later checkpoint", || {
        post_expiring_message(&group, b"later");
        (0..4).all(|replica| fetch_status_number(&group, replica, "height") > height + 32)
    });
    for replica in 0..4 {
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        assert!(damage_pattern(&group, replica, &message_id.0) > 0);
        let directory = group.get_path().join(format!("replica-{replica}"));
        let config = fs::read_to_string(directory.join("config.toml")).unwrap();
        assert!(config.contains("interval_blocks = 16"));
        fs::write(directory.join("config.toml"), config.replace("interval_blocks = 16", "")).unwrap();
        fs::remove_dir_all(directory.join("data/snapshots")).unwrap();
    }
    group.start_all();
    replace_disk(&mut group, 3);
    assert!(fetch_status_number(&group, 3, "first_index") > 0);
    assert!(group.stop_replica(3, Signal::SIGTERM));
    group.start_replica(3);
    group.wait_until_ready();
}
