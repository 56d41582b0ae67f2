//! A new member that fetches the log before it counts toward the quorum.

use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::{
    Group, assert_command_fails, create_request, reserve_base_port, run_command, run_json_command, wait_until,
};

/// Replica 4 runs in the harness's slot of replica 3, which stays down, so the next quorum needs its vote.
#[test]
fn learner_fetches_a_pruned_log_and_is_then_added() {
    let mut group = Group::start(
        "--set snapshots.retention_s=0 --set snapshots.interval_blocks=16 --set snapshots.segment_bytes=1048576",
    );
    let path = group.get_path().to_owned();
    assert!(group.stop_replica(3, Signal::SIGTERM));
    wait_until("the first message is pruned", || {
        let mut request = create_request(&[0; 100_000]);
        request["expires_at_ms"] =
            (std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1_500).into();
        group.post_message(0, &request);
        (0..3).all(|replica| group.get(replica, "/v1/status").1["first_index"].as_u64() > Some(0))
    });

    let key = run_command(&path, "keygen --output-file learner.key");
    let (api_port, peer_port) = (group.base_port + 3, reserve_base_port());
    let member = format!("4,{},127.0.0.1:{peer_port},localhost:{api_port}", key.trim());
    let propose = "member propose --config replica-0/config.toml";
    assert_command_fails(&path, &format!("{propose} --add {member}"), "--add-learner");
    let initialize = "replica init --group group.toml --key-file learner.key --output-directory replica-3 \
                      --settings-from replica-0/config.toml";
    std::fs::remove_dir_all(path.join("replica-3")).unwrap();
    assert_command_fails(&path, initialize, "--learner");
    assert_command_fails(&path, &format!("{initialize} --learner"), "no open proposal");
    let proposal = run_json_command(&path, &format!("{propose} --add-learner {member}"));
    assert_eq!(run_json_command(&path, &format!("{initialize} --learner"))["replica"], 4);
    // Without a retention period, the learner would rightly lack a message that precedes the snapshot which it restores.
    let config_path = path.join("replica-3/config.toml");
    let config = std::fs::read_to_string(&config_path).unwrap();
    assert!(config.contains("retention_s = 0"), "{config}");
    std::fs::write(config_path, config.replace("retention_s = 0", "retention_s = 3600")).unwrap();

    group.start_replica(3);
    wait_until("the learner says what it waits for", || {
        group.get(3, "/v1/status").1["problem"]["message"]
            .as_str()
            .is_some_and(|text| text.contains("approval"))
    });
    assert_eq!(group.post_message(3, &create_request(b"early")).0, 503);
    group.stop_replica(3, Signal::SIGKILL);
    let approve = |replica| {
        let id = proposal["id"].as_str().unwrap();
        run_json_command(&path, &format!("member approve --config replica-{replica}/config.toml {id}"))
    };
    assert_eq!([1, 2].map(|replica| approve(replica)["state"].clone()), ["pending", "learning"]);
    let saved = group.save_message(0, &create_request(b"the quorum is still three"));
    let pending = run_json_command(&path, "member pending --group group.toml");
    assert_eq!((&pending["epoch"], &pending["proposals"][0]["awaited_learners"]), (&json!(0), &json!([4])));

    group.start_replica(3);
    wait_until("the learner is a ready member", || group.get(3, "/readyz").0 == 200);
    let (_, status) = group.get(3, "/v1/status");
    assert_eq!(
        (&status["replica"], &status["epoch"], &status["role"]),
        (&json!(4), &json!(1), &json!("voter"))
    );
    assert!(status["first_index"].as_u64() > Some(0), "{status}");
    let (_, page) = group.get(3, &format!("/v1/messages?from_index={}", saved["index"]));
    assert_eq!(page["messages"][0]["message_id"], saved["message_id"]);
    group.save_message(3, &create_request(b"four of five"));
    group.stop_replica(3, Signal::SIGKILL);
    group.start_replica(3);
    wait_until("the restarted member is ready", || group.get(3, "/readyz").0 == 200);
}

/// Returns a group that has exchanged replica 3, which keeps running, for an absent one. `group.toml` has epoch 0.
fn start_group_with_removed_replica() -> Group {
    let group = Group::start("");
    let (key, port) = (run_command(group.get_path(), "keygen --output-file 4.key"), reserve_base_port());
    group.adopt_changes(&format!("--remove 3 --add 4,{},127.0.0.1:{port},127.0.0.1:{port}", key.trim()), 3);
    wait_until("three members are ready in epoch 1", || {
        let mut statuses = (0..3).map(|replica| group.get(replica, "/v1/status").1);
        statuses.all(|status| status["epoch"] == 1 && status["is_ready"] == true)
    });
    group
}

#[test]
fn learner_reuses_the_id_of_a_removed_member_that_its_group_file_lists() {
    let mut group = start_group_with_removed_replica();
    let path = group.get_path().to_owned();
    group.stop_replica(3, Signal::SIGKILL);
    std::fs::remove_dir_all(path.join("replica-3")).unwrap();
    let key = run_command(&path, "keygen --output-file learner.key");
    let member =
        format!("3,{},127.0.0.1:{},127.0.0.1:{}", key.trim(), reserve_base_port(), group.base_port + 3);
    let proposal = run_json_command(
        &path,
        &format!("member propose --config replica-0/config.toml --add-learner {member}"),
    );
    assert_eq!(group.read_epochs().get_newest().epoch.number, 0);
    run_command(
        &path,
        "replica init --learner --group group.toml --key-file learner.key --output-directory replica-3",
    );
    group.start_replica(3);
    wait_until("the learner answers", || group.get(3, "/v1/status").0 == 200);
    for replica in 1..3 {
        let id = proposal["id"].as_str().unwrap();
        run_command(&path, &format!("member approve --config replica-{replica}/config.toml {id}"));
    }
    wait_until("the learner is a ready member", || group.get(3, "/readyz").0 == 200);
}
