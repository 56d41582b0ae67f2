//! Groups that prune their logs, and archives within them.

use std::fs;

use nix::sys::signal::Signal;

use crate::harness::{
    Group, assert_command_fails, create_request, run_command, run_json_command, wait_until,
};

pub const SNAPSHOT_OPTIONS: &str = "--set snapshots.interval_blocks=16 --set snapshots.segment_bytes=1048576";

/// Fills a tenth of a segment with a message that expires soon.
pub fn post_large_message(group: &Group) {
    post_expiring_message(group, &[0; 100_000]);
}

/// Returns whether the message was saved.
pub fn post_expiring_message(group: &Group, payload: &[u8]) -> bool {
    let mut request = create_request(payload);
    request["expires_at_ms"] = (std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1_500).into();
    group.post_message(0, &request).0 == 200
}

pub fn fetch_status_number(group: &Group, replica: usize, name: &str) -> u64 {
    group.get(replica, "/v1/status").1[name].as_u64().unwrap()
}

#[test]
fn only_archive_is_named_by_a_drain_and_refuses_a_pruned_backup() {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    let path = group.get_path().to_owned();
    for replica in [2, 3] {
        let config_path = path.join(format!("replica-{replica}/config.toml"));
        fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
            .unwrap();
    }
    group.start_all();
    wait_until("the members with retention have pruned", || {
        post_large_message(&group);
        (0..2).all(|replica| fetch_status_number(&group, replica, "first_index") > 0)
    });
    run_command(&path, "backup create --config replica-0/config.toml --output-directory pruned");
    let is_only_archive = |replica| {
        let report = run_json_command(&path, &format!("drain --undo --config replica-{replica}/config.toml"));
        report["is_only_archive"].as_bool().unwrap()
    };
    wait_until("each archive knows the other", || !(0..4).any(is_only_archive));

    assert!(group.stop_replica(3, Signal::SIGTERM));
    fs::remove_dir_all(path.join("replica-3/data")).unwrap();
    let restore = "backup restore --config replica-3/config.toml --backup pruned";
    assert_command_fails(&path, restore, "has no snapshots.retention_s");
    run_command(&path, &format!("{restore} --allow-pruned"));
    // With retention it fetches no earlier block.
    let config_path = path.join("replica-3/config.toml");
    let archive_config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, archive_config.replace("[snapshots]", "[snapshots]\nretention_s = 0")).unwrap();
    group.start_replica(3);
    group.wait_until_ready();
    let output = run_command(&path, "drain --config replica-2/config.toml");
    assert!(output.contains("Do not discard its disk"), "{output}");
    assert!(!is_only_archive(0));
    assert!(is_only_archive(2));

    // Each archive in turn gets the whole log from the other one.
    assert!(group.stop_replica(3, Signal::SIGTERM));
    fs::write(&config_path, archive_config).unwrap();
    group.start_replica(3);
    wait_until("replica 3 has fetched the earlier blocks", || !is_only_archive(2));
    group.wait_until_ready();
    let fetch_first_message =
        |group: &Group| group.get(2, "/v1/messages?from_index=0&limit=1").1["messages"][0].clone();
    let expected = fetch_first_message(&group);
    assert!(expected.is_object());
    run_command(&path, "backup create --config replica-3/config.toml --output-directory fetched");
    for restore in [None, Some("backup restore --config replica-2/config.toml --backup fetched")] {
        assert!(group.stop_replica(2, Signal::SIGTERM));
        fs::remove_dir_all(path.join("replica-2/data")).unwrap();
        restore.map(|command| run_command(&path, command));
        group.start_replica(2);
        group.wait_until_ready();
        wait_until("replica 2 serves the first message", || fetch_first_message(&group) == expected);
    }
}

/// Replicas 0 and 1 are archives without a configured interval.
#[test]
fn prunes_while_one_of_f_plus_one_members_that_take_snapshots_is_down() {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    for replica in [0, 1] {
        let config_path = group.get_path().join(format!("replica-{replica}/config.toml"));
        let config = fs::read_to_string(&config_path).unwrap();
        fs::write(config_path, config.replace("retention_s = 0", "").replace("interval_blocks = 16", ""))
            .unwrap();
    }
    group.start_all();
    assert!(group.stop_replica(3, Signal::SIGTERM));
    let [height, timestamp_ms] =
        ["height", "block_timestamp_ms"].map(|name| fetch_status_number(&group, 0, name));
    wait_until("ten snapshot intervals and ten message lifetimes have passed", || {
        post_large_message(&group);
        fetch_status_number(&group, 2, "height") > height + 160
            && fetch_status_number(&group, 2, "block_timestamp_ms") > timestamp_ms + 15_000
    });
    assert!(fetch_status_number(&group, 2, "first_index") > 0, "replica 2 prunes no expired block");
}

#[test]
fn calls_a_message_expired_after_the_blocks_of_a_longer_lifetime_are_pruned() {
    let group = Group::start(&format!(
        "--parameter max_lifetime_ms=12000 --set snapshots.retention_s=12 {SNAPSHOT_OPTIONS}"
    ));
    let fetch_timestamp_ms =
        |height: u64| group.get(0, &format!("/v1/blocks/{height}")).1["header"]["timestamp_ms"].as_u64();
    group.adopt_changes("--parameter max_lifetime_ms=10000", 3);
    wait_until("epoch 0 is closed", || fetch_status_number(&group, 0, "epoch") > 0);
    let closed_at_ms = fetch_status_number(&group, 0, "block_timestamp_ms");

    let mut states = Vec::new();
    wait_until("two lookups are answered without a pruning between them", || {
        post_large_message(&group);
        let first_height = fetch_status_number(&group, 0, "first_height");
        let final_ms = fetch_status_number(&group, 0, "block_timestamp_ms");
        let Some(first_ms) = fetch_timestamp_ms(first_height)
            .filter(|&first_ms| first_ms > closed_at_ms + 2_000 && first_ms + 10_001 < final_ms)
        else {
            return false;
        };
        let replies = [10_000, 10_001].map(|lifetime_ms| {
            group
                .get(0, &format!("/v1/messages/{}?expires_at_ms={}", "0".repeat(64), first_ms + lifetime_ms))
                .1
        });
        let get_state =
            |reply: serde_json::Value| reply.get("status").unwrap_or(&reply["error"]["code"]).clone();
        states = replies.map(get_state).to_vec();
        fetch_timestamp_ms(first_height).is_some() && states.iter().all(|state| state != "unavailable")
    });
    assert_eq!(states, ["pruned", "expired"]);
}

/// Replica 4 never starts, so the new epoch needs replicas 0 to 2.
#[test]
fn only_archive_is_removed_only_by_force_and_drains_once_a_quorum_is_ready() {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    let (path, port) = (group.get_path().to_owned(), crate::harness::reserve_base_port());
    let config_path = path.join("replica-3/config.toml");
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
        .unwrap();
    group.start_all();
    wait_until("the members with retention have pruned", || {
        post_large_message(&group);
        // An archive that falls behind the pruned blocks cannot catch up.
        let height = fetch_status_number(&group, 0, "height");
        wait_until("the archive has the message", || fetch_status_number(&group, 3, "height") >= height);
        (0..3).all(|replica| fetch_status_number(&group, replica, "first_index") > 0)
    });
    let key = run_command(&path, "keygen --output-file 4.key");
    let member = format!("{},127.0.0.1:{port},127.0.0.1:{port}", key.trim());
    let propose = "member propose --config replica-0/config.toml";
    for changes in ["--replace 3", "--remove 3 --add 4"] {
        assert_command_fails(&path, &format!("{propose} {changes},{member}"), "it is the only archive");
    }
    for (changes, has_warning) in [("--remove 3 --add-learner 4", true), ("--replace 2", false)] {
        let preview = run_json_command(&path, &format!("{propose} --dry-run {changes},{member}")).to_string();
        assert_eq!(preview.contains("it is the only archive"), has_warning, "{preview}");
    }
    let proposal = run_json_command(&path, &format!("{propose} --force --remove 3 --add 4,{member}"));
    for replica in 1..3 {
        let id = proposal["id"].as_str().unwrap();
        run_command(&path, &format!("member approve --force --config replica-{replica}/config.toml {id}"));
    }
    let output = run_command(&path, "drain --config replica-3/config.toml --timeout-s 90");
    assert!(output.contains("safe to stop") && output.contains("Do not discard its disk"), "{output}");
    assert_eq!(group.get(3, "/v1/messages?from_index=0&limit=1").1["messages"][0]["index"], 0);

    group.stop_replica(2, Signal::SIGKILL);
    let arguments = "drain --config replica-3/config.toml --timeout-s 1";
    assert_command_fails(&path, arguments, "not safe to stop according to the members' APIs");
}

#[test]
fn replacement_of_a_stopped_member_warns_unless_an_archive_remains() {
    for (archive, expects_warning) in [(3, true), (2, false)] {
        let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
        let (path, port) = (group.get_path().to_owned(), crate::harness::reserve_base_port());
        let config_path = path.join(format!("replica-{archive}/config.toml"));
        fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
            .unwrap();
        group.start_all();
        assert!(group.stop_replica(3, Signal::SIGTERM));
        group.save_message(0, &create_request(b"without replica 3"));
        wait_until("replica 2 is ready", || group.get(2, "/v1/status").1["is_ready"] == true);
        let key = run_command(&path, "keygen --output-file 3.key");
        let member = format!("3,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim());
        let option = if expects_warning { " --allow-unreachable" } else { "" };
        let arguments = format!("member propose --config replica-0/config.toml --replace {member}{option}");
        let output = run_command(&path, &arguments);
        assert_eq!(output.contains("the only copy of the old blocks"), expects_warning, "{output}");
    }
}

#[test]
fn refuses_to_remove_a_stopped_only_archive() {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    let (config_path, port) =
        (group.get_path().join("replica-3/config.toml"), crate::harness::reserve_base_port());
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
        .unwrap();
    group.start_all();
    assert!(group.stop_replica(3, Signal::SIGTERM));
    group.save_message(0, &create_request(b"without replica 3"));
    let key = run_command(group.get_path(), "keygen --output-file 4.key");
    let member = format!("4,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim());
    let (path, expected) = (group.get_path(), "the only copy of the old blocks");
    let propose = format!("member propose --config replica-0/config.toml --remove 3 --add {member}");
    assert_command_fails(path, &propose, expected);
    let mut outcome = run_json_command(path, &format!("{propose} --allow-unreachable"));
    for replica in 1..3 {
        let id = outcome["id"].as_str().unwrap();
        let approve = format!("member approve --config replica-{replica}/config.toml {id}");
        assert_command_fails(path, &approve, expected);
        outcome = run_json_command(path, &format!("{approve} --allow-unreachable"));
    }
    assert_eq!(outcome["state"], "adopted");
}

/// Starts a group in which only `archives` have no `retention_s`.
pub fn start_group_with_archives(archives: &[usize]) -> Group {
    let mut group = Group::initialize(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    for replica in archives {
        let config_path = group.get_path().join(format!("replica-{replica}/config.toml"));
        fs::write(&config_path, fs::read_to_string(&config_path).unwrap().replace("retention_s = 0", ""))
            .unwrap();
    }
    group.start_all();
    group
}

/// Returns the value of `--add` or `--replace` for a member that never starts.
fn create_member_argument(group: &Group, replica: usize) -> String {
    let key = run_command(group.get_path(), &format!("keygen --output-file {replica}.key"));
    let port = crate::harness::reserve_base_port();
    format!("{replica},{},127.0.0.1:{port},127.0.0.1:{port}", key.trim())
}

#[test]
fn drain_counts_no_draining_or_killed_archive_as_a_copy() {
    let mut group = start_group_with_archives(&[2, 3]);
    let path = group.get_path().to_owned();
    let wait_for_archive = |group: &Group, replica| {
        let height = fetch_status_number(group, 0, "height");
        wait_until("the archive has the message", || fetch_status_number(group, replica, "height") >= height);
    };
    wait_until("the members with retention have pruned", || {
        post_large_message(&group);
        (2..4).for_each(|replica| wait_for_archive(&group, replica));
        (0..2).all(|replica| fetch_status_number(&group, replica, "first_index") > 0)
    });
    let drain = "drain --config replica-2/config.toml";
    // A drain that lacks spare votes fails, but prints its report.
    let is_only_archive = || {
        let output =
            crate::harness::create_command(&path, &format!("{drain} --json --timeout-s 1")).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["is_only_archive"] == true
    };
    wait_until("replica 3 is a holder", || {
        run_json_command(&path, &format!("{drain} --undo"))["is_only_archive"] == false
    });
    run_command(&path, "drain --config replica-3/config.toml --timeout-s 90");
    wait_until("the draining archive is not counted", is_only_archive);
    run_command(&path, "drain --config replica-3/config.toml --undo");
    wait_until("replica 3 is counted again", || {
        run_json_command(&path, &format!("{drain} --timeout-s 90"))["is_only_archive"] == false
    });
    group.stop_replica(3, Signal::SIGKILL);
    group.save_message(0, &create_request(b"without replica 3"));
    wait_for_archive(&group, 2);
    assert!(is_only_archive(), "the killed archive is counted");
}

#[test]
fn refuses_to_replace_an_archive_while_the_other_one_is_draining() {
    let group = start_group_with_archives(&[2, 3]);
    run_command(group.get_path(), "drain --config replica-3/config.toml --timeout-s 90");
    let propose = format!(
        "member propose --config replica-0/config.toml --replace {}",
        create_member_argument(&group, 2)
    );
    assert_command_fails(group.get_path(), &propose, "it is the only archive");
}

#[test]
fn failed_quorum_check_does_not_hide_the_only_archive() {
    let group = start_group_with_archives(&[3]);
    let [first, second] = [4, 5].map(|replica| create_member_argument(&group, replica));
    let propose =
        format!("member propose --config replica-0/config.toml --remove 3 --add {first} --add {second}");
    assert_command_fails(group.get_path(), &propose, "it is the only archive");
    let output = run_command(group.get_path(), &format!("{propose} --force"));
    assert!(output.contains("needs a quorum") && output.contains("it is the only archive"), "{output}");
}

#[test]
fn refusal_names_a_departing_archive_if_no_remaining_member_answers() {
    let mut group = start_group_with_archives(&[3]);
    for replica in 0..3 {
        group.stop_replica(replica, Signal::SIGKILL);
    }
    let propose = format!(
        "member propose --config replica-3/config.toml --replace {}",
        create_member_argument(&group, 3)
    );
    assert_command_fails(group.get_path(), &propose, "replica 3 may be the only archive");
}

#[test]
fn removed_replica_reports_its_removal_after_a_group_update() {
    let mut group = start_group_with_unnoticed_removal();
    assert!(group.stop_replica(3, Signal::SIGTERM));
    run_command(group.get_path(), "group update --group group.toml");
    group.start_replica(3);
    wait_until("replica 3 reports its removal", || {
        let cause = group.get(3, "/v1/status").1["problem"]["cause"].clone();
        assert!(cause != "no_quorum", "the removed replica reports no_quorum");
        cause == "not_voter"
    });
}

/// Returns a group whose replica 3 runs in epoch 0, and that has removed it.
fn start_group_with_unnoticed_removal() -> Group {
    let (mut group, port) = (Group::start(""), crate::harness::reserve_base_port());
    group.save_message(3, &create_request(b"with replica 3"));
    assert!(group.stop_replica(3, Signal::SIGTERM));
    group.save_message(0, &create_request(b"without replica 3"));
    let key = run_command(group.get_path(), "keygen --output-file 4.key");
    group.adopt_changes(&format!("--remove 3 --add 4,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim()), 3);
    group.start_replica(3);
    wait_until("replica 3 runs in epoch 0", || group.get(3, "/v1/status").1["epoch"] == 0);
    group
}

#[test]
fn replaced_host_drains_although_its_id_is_still_a_member() {
    let (group, port) = (Group::start(""), crate::harness::reserve_base_port());
    let key = run_command(group.get_path(), "keygen --output-file 3.key");
    group.adopt_changes(&format!("--replace 3,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim()), 3);
    let report = run_json_command(group.get_path(), "drain --config replica-3/config.toml --timeout-s 60");
    assert!(report["is_safe_to_stop"] == true && report["is_only_archive"] == false, "{report}");
}

#[test]
fn replica_that_does_not_know_of_its_removal_drains() {
    let group = start_group_with_unnoticed_removal();
    let report = run_json_command(group.get_path(), "drain --config replica-3/config.toml --timeout-s 90");
    assert!(report["is_safe_to_stop"] == true && report["is_only_archive"] == false, "{report}");
}

#[test]
fn replica_learns_of_its_removal_without_an_updated_group_file() {
    let group = start_group_with_unnoticed_removal();
    wait_until("replica 3 reports its removal", || {
        let problem = group.get(3, "/v1/status").1["problem"].clone();
        problem["cause"] == "not_voter" && problem.to_string().contains("a later epoch lacks its key")
    });
    assert_eq!(group.get(3, "/v1/messages?from_index=0&limit=1").0, 503);
    assert_eq!(
        group.get(3, "/v1/messages?from_index=0&limit=1&allow_stale=true").1["messages"][0]["index"],
        0
    );
}

#[test]
fn member_without_an_interval_gets_a_snapshot_for_its_pruned_log() {
    let mut group = Group::start(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    let path = group.get_path().to_owned();
    wait_until("every member has pruned", || {
        post_large_message(&group);
        (0..4).all(|replica| fetch_status_number(&group, replica, "first_index") > 0)
    });
    assert!(group.stop_replica(3, Signal::SIGTERM));
    // A restore omits the snapshots of an earlier release.
    fs::remove_dir_all(path.join("replica-3/data/snapshots")).unwrap();
    let config_path = path.join("replica-3/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, config.replace("retention_s = 0", "").replace("interval_blocks = 16", ""))
        .unwrap();
    group.start_replica(3);
    wait_until("replica 3 has a certified snapshot of a stored block", || {
        let status = group.get(3, "/v1/status").1;
        let height = status["certified_snapshot_height"].as_u64();
        height.is_some_and(|height| status["certified_height"].as_u64() > Some(height + 1))
    });
    assert!(group.stop_replica(3, Signal::SIGTERM));
    let report =
        run_json_command(&path, "backup create --config replica-3/config.toml --output-directory backup");
    assert_eq!(report["is_state_verified"], true);
    // It downloads one, and may take more once it has inherited the interval.
    assert!(!report["snapshot_heights"].as_array().unwrap().is_empty(), "{report}");
}
