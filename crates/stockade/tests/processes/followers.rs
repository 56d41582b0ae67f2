//! Followers of a group, with ordinary faults.

use std::{
    fs,
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use stockade_client::{Client, ClientConfig, Lookup};
use stockade_test_support::wait_for_value;
use stockade_types::{Digest, READ_LEASE_DURATION, ReplicaId};

use crate::{
    backup_ranges::{
        ARCHIVE, save_expiring_message, start_group_with_archive_and_options, wait_until_pruned,
        wait_until_served, wait_until_synced,
    },
    data_directories::read_log,
    disaster::{PLAN_OPTIONS, back_up_replica, check_receipt, complete_recovery, delete_data, stop_all},
    harness::*,
    recovery::damage_pattern,
    retention::{SNAPSHOT_OPTIONS, fetch_status_number, post_expiring_message, post_large_message},
    retired_keys::replace_key,
};

/// The launcher's ids of two followers, which are above the members' peer ports.
pub const FOLLOWER: usize = 8;
pub const SECOND_FOLLOWER: usize = 9;

impl Group {
    pub fn get_address(&self, id: usize) -> String {
        format!("127.0.0.1:{}", self.base_port + id as u16)
    }

    fn format_follow_command(&self, id: usize, group_file: &str) -> String {
        format!(
            "follow --group {group_file} --data-directory replica-{id}/data --listen {}",
            self.get_address(id)
        )
    }

    /// The follower has its own copy of the group file, which is never updated.
    pub fn launch_follower(&mut self, id: usize, options: &str) {
        self.launch_follower_with_environment(id, options, &[]);
    }

    pub fn launch_follower_with_environment(&mut self, id: usize, options: &str, variables: &[(&str, &str)]) {
        let group_file = format!("follower-{id}.toml");
        if !self.get_path().join(&group_file).exists() {
            fs::copy(self.get_path().join("group.toml"), self.get_path().join(&group_file)).unwrap();
        }
        let arguments =
            format!("{} --stop-on-stdin-close {options}", self.format_follow_command(id, &group_file));
        let (mut command, log) = (create_command(self.get_path(), &arguments), self.open_log(id));
        self.launch_replica(id, command.envs(variables.iter().copied()).stdin(Stdio::piped()).stderr(log));
    }

    pub fn start_follower(&mut self, id: usize, options: &str) {
        self.launch_follower(id, options);
        wait_until("the follower is ready", || self.get(id, "/readyz").0 == 200);
    }

    pub fn get_follower_status(&self, id: usize) -> Value {
        self.get(id, "/v1/status").1["follower"].take()
    }

    /// Returns the follower's messages up to the end of its log, or `None` if it refuses a read.
    pub fn read_follower_log(&self, id: usize, options: &str) -> Option<Vec<Value>> {
        let mut messages = Vec::new();
        loop {
            let (_, page) = self.get(id, &format!("/v1/messages?from_index={}{options}", messages.len()));
            match page["messages"].as_array()? {
                page if page.is_empty() => return Some(messages),
                page => messages.extend(page.iter().cloned()),
            }
        }
    }

    /// No message may be saved during the call.
    #[track_caller]
    pub fn check_follower_log(&self, id: usize, message_count: usize) {
        let log = wait_for_value("the follower serves its log", || self.read_follower_log(id, ""));
        assert!(log == self.read_common_log(message_count), "the follower has {} other messages", log.len());
    }

    fn back_up_follower(&self, id: usize, name: &str) -> Value {
        let arguments = format!(
            "backup create --group group.toml --data-directory replica-{id}/data --output-directory {name}"
        );
        run_json_command(self.get_path(), &arguments)
    }
}

fn format_lookup(reply: &Value) -> String {
    format!("/v1/messages/{}", reply["message_id"].as_str().unwrap())
}

#[test]
fn follower_serves_verified_reads_and_feeds_another_follower() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let first = group.save_message(0, &create_request(b"first"));
    group.start_follower(FOLLOWER, "");
    group.start_follower(SECOND_FOLLOWER, &format!("--upstream http://{}", group.get_address(FOLLOWER)));
    group.save_message(1, &create_request(&vec![7; 2 << 20]));
    let last = group.save_message(2, &create_request(b"last"));
    // No wait precedes it: a negative answer needs a read barrier at the members.
    let (_, lookup) = group.get(SECOND_FOLLOWER, &format_lookup(&last));
    assert_eq!(lookup["status"], "saved", "{lookup}");
    check_receipt(&group, &group.read_common_log(3), &lookup);
    [FOLLOWER, SECOND_FOLLOWER].into_iter().for_each(|id| group.check_follower_log(id, 3));
    assert_eq!(group.get(FOLLOWER, &format!("/v1/messages/{}", Digest::ZERO)).1["status"], "unknown");
    wait_until("the first follower is the source", || {
        group.get_follower_status(SECOND_FOLLOWER)["upstream"] == group.get_address(FOLLOWER)
    });

    let (_, status) = group.get(FOLLOWER, "/v1/status");
    assert_eq!((&status["role"], &status["replica"]), (&json!("follower"), &Value::Null), "{status}");
    let (code, reply) = group.post_message(FOLLOWER, &create_request(b"refused"));
    assert!(code == 403 && reply["error"]["message"].as_str().unwrap().contains("follower"), "{reply}");

    let metrics = ureq::get(format!("http://{}/metrics", group.get_address(FOLLOWER))).call().unwrap();
    let metrics = metrics.into_body().read_to_string().unwrap();
    assert!(metrics.contains("stockade_follower_saved_messages_total{group=\"stockade\"} 3"), "{metrics}");
    let is_of_member = |line: &str| line.starts_with("stockade_") && !line.starts_with("stockade_follower_");
    assert!(!metrics.lines().any(is_of_member), "{metrics}");

    // Without members, only the follower can answer.
    stop_all(&mut group);
    let arguments = format!(
        "subscribe --group group.toml --count 1 --allow-stale --follower {}",
        group.get_address(FOLLOWER)
    );
    assert_eq!(run_json_command(group.get_path(), &arguments)["message_id"], first["message_id"]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = ClientConfig {
            followers: vec![group.get_address(FOLLOWER)],
            allow_stale: true,
            ..Default::default()
        };
        let client = Client::new(group.read_epochs(), config);
        assert_eq!(client.read_messages(2, 0).await.unwrap()[0].message.get_payload(), "last");
        let message_id = last["message_id"].as_str().unwrap().parse().unwrap();
        assert!(matches!(client.lookup_message(message_id, None).await.unwrap(), Lookup::Saved(_)));
        assert!(client.lookup_message(Digest::ZERO, None).await.is_err(), "a follower's claim was believed");
    });
}

#[test]
fn follower_that_is_killed_or_paused_under_load_never_denies_a_saved_message() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    group.start_follower(FOLLOWER, "");
    let (is_running, port) = (AtomicBool::new(true), group.base_port);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let body = create_request(&[1; 20_000]).to_string();
            while is_running.load(Ordering::Relaxed) {
                stockade_test_support::send_request(port, "/v1/messages", Some(body.as_bytes()), TIMEOUT);
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            for round in 0..8 {
                let is_killed = round % 2 == 0;
                match is_killed {
                    true => _ = group.stop_replica(FOLLOWER, Signal::SIGKILL),
                    false => group.signal_replica(FOLLOWER, Signal::SIGSTOP),
                }
                let reply = group.save_message(1, &create_request(b"missed"));
                match is_killed {
                    true => group.launch_follower(FOLLOWER, ""),
                    false => group.signal_replica(FOLLOWER, Signal::SIGCONT),
                }
                let path = format!("/v1/messages?from_index={}&limit=1", reply["index"]);
                let path = if round < 4 { format_lookup(&reply) } else { path };
                let answer = wait_for_value("the follower answers", || {
                    Some(group.get(FOLLOWER, &path)).filter(|(code, _)| ![0, 503].contains(code))
                });
                let message = if round < 4 { &answer.1 } else { &answer.1["messages"][0] };
                assert_eq!(message["index"], reply["index"], "{answer:?}");
            }
        }));
        is_running.store(false, Ordering::Relaxed);
        result.unwrap();
    });
    let last = group.save_message(0, &create_request(b"last"));
    group.check_follower_log(FOLLOWER, last["index"].as_u64().unwrap() as usize + 1);
}

#[test]
fn subscription_leaves_a_paused_or_killed_follower_without_a_gap_or_a_repeat() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    [FOLLOWER, SECOND_FOLLOWER].into_iter().for_each(|id| group.start_follower(id, ""));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let followers = [FOLLOWER, SECOND_FOLLOWER].map(|id| group.get_address(id)).into();
    let client = Client::new(group.read_epochs(), ClientConfig { followers, ..Default::default() });
    let mut subscription = client.subscribe(0);
    let mut check_next_message = |group: &Group, payload: &str| {
        group.save_message(0, &create_request(payload.as_bytes()));
        let page = runtime.block_on(tokio::time::timeout(TIMEOUT, subscription.receive_messages()));
        let page = page.unwrap().unwrap();
        assert_eq!(Vec::from_iter(page.iter().map(|entry| entry.message.get_payload())), [payload]);
    };
    check_next_message(&group, "both run");
    group.signal_replica(FOLLOWER, Signal::SIGSTOP);
    check_next_message(&group, "one is paused");
    group.stop_replica(SECOND_FOLLOWER, Signal::SIGKILL);
    check_next_message(&group, "the other is killed");
    group.signal_replica(FOLLOWER, Signal::SIGCONT);
    check_next_message(&group, "one has resumed");
}

#[test]
fn follower_with_a_full_disk_denies_no_message_and_continues_with_more_space() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    let settings = format!("max_disk_bytes = {}", 32 << 20);
    fs::write(group.get_path().join("settings.toml"), settings).unwrap();
    group.start_follower(FOLLOWER, "--config settings.toml");
    wait_until("the follower's disk is full", || {
        group.save_message(0, &create_request(&vec![7; 2 << 20]));
        group.get(FOLLOWER, "/readyz").1["error"]["cause"] == "disk_full"
    });
    let reply = group.save_message(0, &create_request(b"not stored"));
    assert_eq!(group.get(FOLLOWER, &format_lookup(&reply)).0, 503);
    assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    group.start_follower(FOLLOWER, "");
    group.check_follower_log(FOLLOWER, reply["index"].as_u64().unwrap() as usize + 1);
}

#[test]
fn new_follower_starts_from_a_snapshot_after_key_rotations() {
    let mut group = Group::start(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    fs::copy(group.get_path().join("group.toml"), group.get_path().join("follower-8.toml")).unwrap();
    wait_until("every member has pruned", || {
        post_large_message(&group);
        (0..REPLICA_COUNT).all(|replica| fetch_status_number(&group, replica, "first_height") > 1)
    });
    (0..3).for_each(|replica| replace_key(&mut group, replica));
    group.start_follower(FOLLOWER, "");
    wait_until_served(&group, FOLLOWER, &group.save_message(3, &create_request(b"after the rotations")));
}

#[test]
fn follower_without_a_quorum_refuses_reads_and_says_why() {
    let mut group = Group::start("");
    group.start_follower(FOLLOWER, "");
    wait_until_served(&group, FOLLOWER, &group.save_message(0, &create_request(b"saved")));
    (2..4).for_each(|replica| group.signal_replica(replica, Signal::SIGSTOP));
    assert_eq!(group.get(FOLLOWER, "/v1/messages?from_index=1").0, 503, "it has stated the end of the log");
    std::thread::sleep(READ_LEASE_DURATION);
    let (code, reply) = group.get(FOLLOWER, "/v1/messages");
    assert!(code == 503 && reply["error"]["message"].as_str().unwrap().contains("allow_stale"), "{reply}");
    assert_eq!(group.get(FOLLOWER, "/readyz").1["error"]["cause"], "no_quorum");
    assert_eq!(group.get(FOLLOWER, "/v1/messages?allow_stale=true").1["next_index"], 1);
    (2..4).for_each(|replica| group.signal_replica(replica, Signal::SIGCONT));
    group.wait_until_ready();
    group.check_follower_log(FOLLOWER, 1);
}

/// The lost tail stands for a power loss.
#[test]
fn follower_repairs_a_lost_tail_and_a_damaged_block() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    group.start_follower(FOLLOWER, "");
    group.save_message(0, &create_request(b"a payload that is damaged"));
    wait_until_served(&group, FOLLOWER, &group.save_message(0, &create_request(b"a payload in the tail")));
    group.stop_replica(FOLLOWER, Signal::SIGKILL);
    assert!(damage_pattern(&group, FOLLOWER, b"a payload that is damaged") > 0);
    let path = crate::recovery::list_segments(&group, FOLLOWER).into_iter().max().unwrap();
    let mut content = fs::read(&path).unwrap();
    let offset = content.windows(21).position(|bytes| bytes == b"a payload in the tail").unwrap();
    content[offset / 512 * 512..].fill(0);
    fs::write(path, content).unwrap();
    group.start_follower(FOLLOWER, "");
    group.check_follower_log(FOLLOWER, 2);
}

#[test]
fn follower_passes_key_rotations_with_its_old_group_file() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    fs::copy(group.get_path().join("group.toml"), group.get_path().join("follower-9.toml")).unwrap();
    group.start_follower(FOLLOWER, "");
    for replica in 0..3 {
        group.save_message(3, &create_request(b"before a rotation"));
        replace_key(&mut group, replica);
    }
    group.save_message(3, &create_request(b"after the rotations"));
    group.check_follower_log(FOLLOWER, 4);
    assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    group.start_follower(FOLLOWER, "");
    group.start_follower(SECOND_FOLLOWER, &format!("--upstream {}", group.get_address(FOLLOWER)));
    group.check_follower_log(SECOND_FOLLOWER, 4);
    let epoch = fetch_status_number(&group, SECOND_FOLLOWER, "epoch");
    assert!(epoch >= 3, "epoch={epoch}");
    // The backup of a running follower ends at its last sync, whose epoch may have only retired keys.
    assert!(group.stop_replica(SECOND_FOLLOWER, Signal::SIGTERM));
    assert_eq!(group.back_up_follower(SECOND_FOLLOWER, "backup")["is_state_verified"], true);
}

#[test]
fn follower_of_a_group_without_a_service_denies_results_like_a_member() {
    let mut group = Group::start("");
    group.start_follower(FOLLOWER, "");
    let index = &group.save_message(0, &create_request(b"saved"))["index"];
    for path in [format!("/v1/results/{index}"), "/v1/messages?results=true".into()] {
        for id in [0, FOLLOWER] {
            let (_, reply) = group.get(id, &path);
            assert_eq!(reply["error"]["code"], "not_found", "id={id}, path={path}: {reply}");
        }
    }
}

#[test]
fn follower_that_missed_the_change_of_every_address_continues_with_an_upstream_or_a_new_group_file() {
    const FIRST_MOVED_ID: usize = 10;
    let mut group = Group::start("--parameter block_interval_ms=10");
    for id in [FOLLOWER, SECOND_FOLLOWER] {
        group.start_follower(id, "");
        assert!(group.stop_replica(id, Signal::SIGTERM));
    }
    let epochs = group.read_epochs();
    let changes = epochs.get_newest().epoch.members.iter().enumerate().map(|(replica, member)| {
        format!("--address {replica},{},{}", member.peer_address, group.get_address(FIRST_MOVED_ID + replica))
    });
    group.adopt_changes(&Vec::from_iter(changes).join(" "), 3);
    stop_all(&mut group);
    for replica in 0..REPLICA_COUNT {
        let path = group.get_path().join(format!("replica-{replica}/config.toml"));
        let [old, new] = [replica, FIRST_MOVED_ID + replica].map(|id| group.get_address(id));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old, &new)).unwrap();
        group.start_replica(replica);
    }
    wait_until("a moved member is ready", || group.get(FIRST_MOVED_ID, "/readyz").0 == 200);
    let reply = group.save_message(FIRST_MOVED_ID, &create_request(b"after the move"));

    group.launch_follower(FOLLOWER, "");
    wait_until("the follower names the cause", || {
        group.get(FOLLOWER, "/readyz").1["error"]["cause"] == "no_quorum"
            && group.get_follower_status(FOLLOWER)["confirmation_error"].is_string()
    });
    run_command(group.get_path(), "group update --group follower-8.toml --config replica-0/config.toml");
    wait_until_served(&group, FOLLOWER, &reply);

    group.start_follower(SECOND_FOLLOWER, &format!("--upstream {}", group.get_address(FOLLOWER)));
    wait_until_served(&group, SECOND_FOLLOWER, &reply);
}

#[test]
fn follower_keeps_what_the_members_prune_and_returns_it_through_a_backup() {
    let mut group = Group::start(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    group.start_follower(FOLLOWER, "");
    let reply = save_expiring_message(&group, b"archived");
    let height = reply["height"].as_u64().unwrap();
    wait_until("every member has pruned the message", || {
        post_large_message(&group);
        (0..REPLICA_COUNT).all(|replica| fetch_status_number(&group, replica, "first_height") > height)
    });
    let arguments =
        format!("subscribe --group group.toml --count 1 --follower {}", group.get_address(FOLLOWER));
    assert_eq!(run_json_command(group.get_path(), &arguments)["message_id"], reply["message_id"]);

    // A new follower starts at a snapshot, states its gap, and fills it once it has a source.
    group.start_follower(SECOND_FOLLOWER, "");
    let (code, refusal) = group.get(SECOND_FOLLOWER, "/v1/messages?from_index=0");
    assert_eq!((code, &refusal["error"]["code"]), (410, &json!("pruned")), "{refusal}");
    assert_ne!(group.get(SECOND_FOLLOWER, &format_lookup(&reply)).1["status"], "unknown");
    wait_until("the status has the gap", || {
        group.get_follower_status(SECOND_FOLLOWER)["missing_ranges"][0][0] == 1
    });
    assert_eq!(group.get(SECOND_FOLLOWER, "/v1/status").1["verdict"]["state"], "degraded");
    group.stop_replica(SECOND_FOLLOWER, Signal::SIGKILL);
    group.start_follower(SECOND_FOLLOWER, &format!("--upstream {}", group.get_address(FOLLOWER)));
    wait_until("the gap is filled", || {
        group.get_follower_status(SECOND_FOLLOWER)["missing_ranges"] == json!([])
    });
    wait_until_served(&group, SECOND_FOLLOWER, &reply);

    for (id, replica) in [(FOLLOWER, 2), (SECOND_FOLLOWER, 3)] {
        assert_eq!(group.back_up_follower(id, &format!("backup-{id}"))["first_height"], 1);
        assert!(group.stop_replica(replica, Signal::SIGTERM));
        let path = group.get_path().join(format!("replica-{replica}/config.toml"));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("retention_s = 0", "")).unwrap();
        let arguments = format!("backup restore --config replica-{replica}/config.toml --backup backup-{id}");
        let report = run_json_command(group.get_path(), &arguments);
        assert_eq!(report["held_ranges"][0][0], 1, "{report}");
        group.start_replica(replica);
        wait_until_served(&group, replica, &reply);
    }
}

#[test]
fn follower_that_is_the_only_archive_is_restored_from_its_own_backup() {
    let mut group = Group::start(&format!("--set snapshots.retention_s=0 {SNAPSHOT_OPTIONS}"));
    group.start_follower(FOLLOWER, "");
    let reply = save_expiring_message(&group, b"archived");
    let height = reply["height"].as_u64().unwrap();
    wait_until("every member has pruned the message", || {
        post_large_message(&group);
        (0..REPLICA_COUNT).all(|replica| fetch_status_number(&group, replica, "first_height") > height)
    });
    group.back_up_follower(FOLLOWER, "backup");
    group.stop_replica(FOLLOWER, Signal::SIGKILL);
    let path = group.get_path().to_owned();
    delete_data(&group, FOLLOWER);
    fs::write(path.join("settings.toml"), "[snapshots]\nsegment_bytes = 1048576").unwrap();
    let command = "backup restore --config settings.toml --backup backup";
    assert_command_fails(&path, command, "settings of a follower");
    let command = format!("{command} --group group.toml --data-directory replica-{FOLLOWER}/data");
    for was_empty in [true, false] {
        assert_eq!(run_json_command(&path, &command)["was_empty"], was_empty);
        assert!(path.join(format!("replica-{FOLLOWER}/data/unchecked-service.json")).exists());
        group.start_follower(FOLLOWER, "--config settings.toml");
        wait_until_served(&group, FOLLOWER, &reply);
        wait_until_served(&group, FOLLOWER, &group.save_message(0, &create_request(b"after the restore")));
        assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    }
}

#[test]
fn follower_with_retention_prunes_and_restarts() {
    let mut group = start_group_with_archive_and_options("--parameter block_interval_ms=5");
    let settings = "\u{feff}[snapshots]\r\nretention_s = 0\r\nsegment_bytes = 1048576\r\n";
    fs::write(group.get_path().join("settings.toml"), settings).unwrap();
    group.start_follower(FOLLOWER, "--config settings.toml");
    wait_until_pruned(&group, 1);
    wait_until("the follower has pruned", || {
        post_large_message(&group);
        fetch_status_number(&group, FOLLOWER, "first_index") > 0
    });
    group.stop_replica(FOLLOWER, Signal::SIGKILL);
    group.start_follower(FOLLOWER, "--config settings.toml");
    let reply = group.save_message(ARCHIVE, &create_request(b"after the restart"));
    wait_until_served(&group, FOLLOWER, &reply);
    assert!(fetch_status_number(&group, FOLLOWER, "first_index") > 0, "it has fetched expired blocks");
}

#[test]
fn follower_with_retention_repairs_the_replay_range_of_its_only_checkpoint() {
    let mut group = Group::start("--parameter block_interval_ms=5 --parameter max_lifetime_ms=600000");
    fs::write(
        group.get_path().join("settings.toml"),
        "[snapshots]\nretention_s = 0\nsegment_bytes = 1048576",
    )
    .unwrap();
    group.start_follower(FOLLOWER, "--config settings.toml");
    (0..30).for_each(|_| wait_until("a message is saved", || post_expiring_message(&group, &[0; 100_000])));
    // It outlives the test, so each checkpoint replays its block.
    let mut request = create_request(b"unexpired");
    request["expires_at_ms"] = (UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 500_000).into();
    let reply = group.save_message(0, &request);
    while fetch_status_number(&group, 0, "height") < reply["height"].as_u64().unwrap().next_multiple_of(512) {
        post_expiring_message(&group, b"filler");
    }
    wait_until("the follower has pruned", || {
        post_expiring_message(&group, b"filler");
        fetch_status_number(&group, FOLLOWER, "first_index") > 0
    });
    assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    let message_id: Digest = reply["message_id"].as_str().unwrap().parse().unwrap();
    assert!(damage_pattern(&group, FOLLOWER, &message_id.0) > 0);
    // The first height that a service reports deletes it.
    let marker_path = group.get_path().join(format!("replica-{FOLLOWER}/data/unchecked-service.json"));
    fs::remove_file(&marker_path).unwrap();
    group.launch_follower(FOLLOWER, "--config settings.toml");
    wait_until("the follower has restarted from its checkpoint", || {
        read_log(&group, FOLLOWER).contains("is usable again")
    });
    assert!(!marker_path.exists(), "the follower took its damaged log for a new one");
    wait_until_served(&group, FOLLOWER, &group.save_message(0, &create_request(b"after the repair")));
    assert!(
        group.get(FOLLOWER, "/v1/status").1["held_ranges"][0][0].as_u64() > Some(1),
        "it has copied pruned blocks"
    );
}

#[test]
fn block_stream_continues_after_a_proof_that_the_client_has_extended() {
    let group = Group::start("--parameter block_interval_ms=10");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, source) =
            (Client::new(group.read_epochs(), ClientConfig::default()), ReplicaId::from_index(0));
        let first_height = fetch_status_number(&group, 0, "height") + 1;
        // It gets a proof with each new block, whereas a later stream gets one for many.
        let mut stream = client.subscribe_blocks(source, first_height..=u64::MAX).await.unwrap();
        (0..20).for_each(|_| drop(group.save_message(0, &create_request(b"next"))));
        for height in first_height..first_height + 10 {
            client.subscribe_blocks(source, height..=u64::MAX).await.unwrap().receive_block().await.unwrap();
        }
        for height in first_height..first_height + 20 {
            assert_eq!(stream.receive_block().await.unwrap().record.header.height, height);
        }
    });
}

/// The long block interval keeps the log below the first periodic checkpoint.
fn start_group_with_small_follower() -> Group {
    let mut group = Group::start("--parameter block_interval_ms=200");
    let settings =
        format!("max_disk_bytes = {}\n[snapshots]\nretention_s = 0\nsegment_bytes = 1048576", 16 << 20);
    fs::write(group.get_path().join("settings.toml"), settings).unwrap();
    group.start_follower(FOLLOWER, "--config settings.toml");
    group
}

#[test]
fn follower_with_retention_prunes_a_disk_that_is_full_of_expired_blocks() {
    let group = start_group_with_small_follower();
    for _ in 0..40 {
        wait_until("a message is saved", || post_expiring_message(&group, &vec![7; 400_000]));
    }
    wait_until_served(&group, FOLLOWER, &group.save_message(0, &create_request(b"beyond max_disk_bytes")));
    assert!(fetch_status_number(&group, FOLLOWER, "first_index") > 0);
}

#[test]
fn follower_with_retention_prunes_a_full_disk_once_its_newest_messages_have_expired() {
    let group = start_group_with_small_follower();
    let expires_at = SystemTime::now() + Duration::from_secs(30);
    let expires_at_ms = expires_at.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    for byte in 0..7 {
        let mut request = create_request(&vec![byte; 2 << 20]);
        request["expires_at_ms"] = expires_at_ms.into();
        group.save_message(0, &request);
    }
    let is_disk_full = || group.get(FOLLOWER, "/readyz").1["error"]["cause"] == "disk_full";
    wait_until("the follower's disk is full", is_disk_full);
    std::thread::sleep(
        expires_at.duration_since(SystemTime::now()).unwrap_or_default() + Duration::from_secs(5),
    );
    assert!(!is_disk_full(), "the follower has not pruned 5 s after expires_at_ms");
}

#[test]
fn follower_that_has_pruned_a_full_disk_restarts_with_its_deduplication_table() {
    let mut group = start_group_with_small_follower();
    let expires_at = SystemTime::now() + Duration::from_secs(25);
    let expires_at_ms = expires_at.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let mut replies = Vec::new();
    for byte in 0..12 {
        let mut request = create_request(&vec![byte; 1 << 20]);
        request["expires_at_ms"] = expires_at_ms.into();
        replies.push(group.save_message(0, &request));
    }
    wait_until("the follower's disk is full", || {
        group.get(FOLLOWER, "/readyz").1["error"]["cause"] == "disk_full"
    });
    let full_height = fetch_status_number(&group, FOLLOWER, "height");
    // Without members, it stays at the height of its checkpoint.
    stop_all(&mut group);
    wait_until("the follower has pruned", || fetch_status_number(&group, FOLLOWER, "first_index") > 0);
    assert!(SystemTime::now() + Duration::from_secs(1) > expires_at, "it has pruned unexpired messages");
    let lookup = group.get(
        FOLLOWER,
        &format!("{}?allow_stale=true&expires_at_ms={expires_at_ms}", format_lookup(&replies[0])),
    );
    assert_eq!(lookup.1["error"]["code"], "pruned", "{lookup:?}");
    let live_message_count = fetch_status_number(&group, FOLLOWER, "live_message_count");
    group.stop_replica(FOLLOWER, Signal::SIGKILL);
    group.launch_follower(FOLLOWER, "--config settings.toml");
    wait_until("the follower has started", || group.get(FOLLOWER, "/v1/status").0 == 200);
    assert!(fetch_status_number(&group, FOLLOWER, "height") >= full_height);
    assert_eq!(fetch_status_number(&group, FOLLOWER, "live_message_count"), live_message_count);
    assert!(live_message_count > 0);

    group.start_all();
    let reply = group.save_message(0, &create_request(b"after the restart"));
    assert_eq!(reply["index"], replies.len());
    wait_until_served(&group, FOLLOWER, &reply);
}

#[test]
fn follower_continues_after_a_recovery_unless_that_has_abandoned_its_blocks() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    [FOLLOWER, SECOND_FOLLOWER].into_iter().for_each(|id| group.start_follower(id, ""));
    let kept = group.save_message(0, &create_request(b"kept"));
    wait_until_served(&group, FOLLOWER, &kept);
    assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    wait_until_synced(&group, 0, &group.save_message(0, &create_request(b"also kept")));
    back_up_replica(&group, 0, "old");
    let lost = group.save_message(0, &create_request(b"lost"));
    // The recovered log stays shorter during the test, so only its epochs show that these blocks are abandoned.
    let replies = Vec::from_iter((0..200).map(|_| group.save_message(0, &create_request(b"also lost"))));
    wait_until_served(&group, SECOND_FOLLOWER, replies.last().unwrap());
    stop_all(&mut group);
    group.launch_follower(FOLLOWER, "");
    run_command(group.get_path(), &format!("recovery plan --group group.toml {PLAN_OPTIONS} old"));
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    complete_recovery(&group, "old");
    assert_eq!(group.get(SECOND_FOLLOWER, &format_lookup(&lost)).0, 503);

    group.start_all();
    assert_eq!(group.save_message(1, &create_request(b"new"))["index"], lost["index"]);
    group.check_follower_log(FOLLOWER, 3);
    wait_until("the follower with the abandoned block has stopped", || {
        let (code, reply) = group.get(SECOND_FOLLOWER, &format_lookup(&lost));
        assert_ne!(code, 200, "{reply}");
        code == 0
    });
    assert!(!group.stop_replica(SECOND_FOLLOWER, Signal::SIGCONT));
    let command = group.format_follow_command(SECOND_FOLLOWER, "follower-9.toml");
    assert_command_fails(group.get_path(), &command, "a recovery has abandoned blocks");
    delete_data(&group, SECOND_FOLLOWER);
    group.start_follower(SECOND_FOLLOWER, &format!("--upstream {}", group.get_address(FOLLOWER)));
    group.check_follower_log(SECOND_FOLLOWER, 3);
}

#[test]
fn follower_restarts_after_a_recovery_that_discarded_an_epoch_of_its_group_file() {
    let mut group = Group::start("--parameter block_interval_ms=10");
    wait_until_synced(&group, 0, &group.save_message(0, &create_request(b"kept")));
    back_up_replica(&group, 0, "old");
    group.adopt_changes("--parameter block_interval_ms=20", 3);
    run_command(group.get_path(), "group update --group group.toml");
    fs::copy(group.get_path().join("group.toml"), group.get_path().join("follower-8.toml")).unwrap();
    stop_all(&mut group);
    let plan = format!("recovery plan --group group.toml {PLAN_OPTIONS} old --discard-later-epochs");
    run_command(group.get_path(), &plan);
    (0..REPLICA_COUNT).for_each(|replica| delete_data(&group, replica));
    complete_recovery(&group, "old");
    group.start_all();
    for payload in [b"first", b"later"] {
        group.start_follower(FOLLOWER, "");
        wait_until_served(&group, FOLLOWER, &group.save_message(1, &create_request(payload)));
        assert!(group.stop_replica(FOLLOWER, Signal::SIGTERM));
    }
}

#[test]
fn follow_names_the_cause_of_bad_input() {
    let group = Group::initialize("");
    let (path, command) = (group.get_path(), group.format_follow_command(FOLLOWER, "group.toml"));
    assert_command_fails(path, &group.format_follow_command(0, "group.toml"), "belongs to a member");
    assert_command_fails(path, &format!("{command} --upstream https://host:1"), "--tls-ca-file is not set");
    assert_command_fails(path, &format!("{command} --upstream http://host"), "is not http://HOST:PORT");
    assert_command_fails(path, &command.replace("127.0.0.1", "0.0.0.0"), "allow_plaintext");
    for (settings, expected) in [
        ("[snapshots]\ninterval_blocks = 64", "only a member"),
        ("key_file = 'a'", "key_file"),
        ("[snapshots]\nretention_s = -1", "line 2, column 15"),
    ] {
        fs::write(path.join("settings.toml"), settings).unwrap();
        assert_command_fails(path, &format!("{command} --config settings.toml"), expected);
    }
    assert!(!path.join("replica-8").exists(), "a refused start has created the data directory");
}
