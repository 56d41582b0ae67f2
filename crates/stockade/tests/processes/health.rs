//! A replica that cannot save a message says why, and one that may be behind denies nothing.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use stockade_test_support::ChildProcess;

use crate::harness::{Group, assert_command_fails, create_command, create_request, wait_until};

/// Starts a replica with `host_faults.c` preloaded.
fn start_faulty_replica(group: &Group, replica: usize) -> ChildProcess {
    let library = group.get_path().join(format!("host_faults_{replica}.so"));
    fs::write(library.with_extension("c"), include_str!("host_faults.c")).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(library.with_extension("c"));
    assert!(compiler.status().unwrap().success());
    let arguments = format!("run --stop-on-stdin-close --config replica-{replica}/config.toml");
    let mut command = create_command(group.get_path(), &arguments);
    ChildProcess::start(command.env("LD_PRELOAD", &library).stdin(Stdio::piped()).stderr(Stdio::null()))
}

/// Sends a GET, which waits in the socket while the replica is paused.
fn send_get(group: &Group, replica: usize, path: &str) -> TcpStream {
    let mut stream = TcpStream::connect(("127.0.0.1", group.base_port + replica as u16)).unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    stream
}

fn read_response(mut stream: TcpStream) -> String {
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// Waits until the probe, the status document and the metrics of `replica` all name `cause`.
fn wait_for_cause(group: &Group, replica: usize, cause: &str) {
    let metric_suffix = format!(",cause=\"{cause}\"}} 1");
    wait_until(&format!("every interface names {cause}"), || {
        let (status, probe) = group.get(replica, "/readyz");
        let document = group.get(replica, "/v1/status").1;
        json!([status, probe["error"]["cause"], document["is_ready"], document["problem"]["cause"]])
            == json!([503, cause, false, cause])
            && read_response(send_get(group, replica, "/metrics")).contains(&metric_suffix)
    });
}

fn wait_for_refusal(group: &Group, replica: usize, expected_status: u16, cause: &str) {
    wait_until(&format!("a refusal names {cause}"), || {
        let (status, reply) = group.post_message(replica, &create_request(b"refused"));
        status == expected_status && reply["error"]["cause"] == cause
    });
}

/// Returns the requests to which a replica that lacks the message of `receipt` could give a negative answer.
fn list_message_paths(receipt: &Value) -> [String; 3] {
    [
        format!("/v1/messages/{}", receipt["message_id"].as_str().unwrap()),
        format!("/v1/messages?from_index={}", receipt["index"]),
        format!("/v1/blocks/{}", receipt["height"]),
    ]
}

#[track_caller]
fn assert_no_denial(path: &str, response: &str) {
    let is_denial = response.contains(r#""unknown""#) || response.contains(r#""messages":[]"#);
    assert!(matches!(&response[9..12], "200" | "503") && !is_denial, "{path}: {response}");
}

fn wait_for_receipt(group: &Group, replica: usize) -> Value {
    let mut reply = (0, Value::Null);
    wait_until("a message is saved", || {
        reply = group.post_message(replica, &create_request(b"saved"));
        reply.0 == 200
    });
    reply.1
}

/// Waits until `replicas` have the message of `receipt`, and fails if one denies it meanwhile.
fn wait_for_message(group: &Group, replicas: &[usize], receipt: &Value) {
    let paths = list_message_paths(receipt);
    wait_until("the replicas have the message", || {
        for &replica in replicas {
            paths
                .iter()
                .for_each(|path| assert_no_denial(path, &read_response(send_get(group, replica, path))));
        }
        replicas.iter().all(|&replica| group.get(replica, &paths[0]).1["status"] == "saved")
    });
}

#[test]
fn missing_service_and_missing_quorum_are_named() {
    let mut group = Group::initialize("");
    let config_path = group.get_path().join("replica-0/config.toml");
    let table = "\n[service]\nsocket_path = \"absent.sock\"\n";
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + table).unwrap();
    (0..4).for_each(|replica| group.start_replica(replica));
    wait_for_cause(&group, 0, "service_unavailable");
    wait_for_refusal(&group, 0, 429, "service_unavailable");

    group.stop_replica(0, Signal::SIGKILL);
    wait_until("the lost member is named", || {
        let verdict = group.get(1, "/v1/status").1["verdict"].take();
        verdict["state"] == "degraded" && verdict["message"].as_str().unwrap().contains("member 0")
    });
    group.stop_replica(3, Signal::SIGKILL);
    wait_for_cause(&group, 1, "no_quorum");
    wait_for_refusal(&group, 1, 503, "no_quorum");
    assert_eq!(group.get(1, "/v1/status").1["verdict"]["state"], "stalled");
}

#[test]
fn stalled_sync_and_wrong_clock_are_named() {
    let mut group = Group::initialize("");
    (0..3).for_each(|replica| group.start_replica(replica));
    let _replica = start_faulty_replica(&group, 3);
    group.wait_until_ready();
    for (file_name, status, cause) in
        [("stall-sync", 429, "sync_stalled"), ("wrong-clock", 503, "wrong_clock")]
    {
        fs::write(group.get_path().join(file_name), "").unwrap();
        wait_for_cause(&group, 3, cause);
        wait_for_refusal(&group, 3, status, cause);
        fs::remove_file(group.get_path().join(file_name)).unwrap();
        wait_until("the replica is ready again", || group.get(3, "/readyz").0 == 200);
    }
}

#[test]
fn member_with_a_stalled_sync_is_not_counted_as_a_vote() {
    let mut group = Group::initialize("");
    (0..3).for_each(|replica| group.start_replica(replica));
    let _replica = start_faulty_replica(&group, 3);
    group.wait_until_ready();
    let path = group.get_path();
    fs::write(path.join("stall-sync"), "").unwrap();
    wait_for_cause(&group, 3, "sync_stalled");
    assert_command_fails(path, "drain --config replica-1/config.toml --timeout-s 4", "would be -1");
    wait_until("the failed drain has ended", || group.get(1, "/readyz").0 == 200);
    let output = create_command(path, "doctor --json --group group.toml --interval-s 0.1").output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["spare_vote_count"], 0);
}

fn create_long_lived_request() -> Value {
    let expires_at_ms = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() + 140_000) as u64;
    json!({"payload": "", "expires_at_ms": expires_at_ms})
}

#[test]
fn full_deduplication_table_is_named() {
    let group = Group::start("");
    let fill_table = || {
        for _ in 0..17 {
            wait_until("a message is saved", || group.post_message(0, &create_long_lived_request()).0 == 200);
        }
    };
    std::thread::scope(|scope| (0..64).for_each(|_| _ = scope.spawn(fill_table)));
    let change = "--parameter max_live_messages=1000";
    wait_until("the status counts the messages", || {
        group.get(0, "/v1/status").1["live_message_count"].as_u64() > Some(1000)
    });
    let proposal = format!("member propose --config replica-0/config.toml {change}");
    crate::harness::assert_command_fails(
        group.get_path(),
        &proposal,
        "max_live_messages 1000 does not exceed",
    );
    group.adopt_changes_with_options(change, "--force", 3);
    wait_for_cause(&group, 0, "deduplication_full");
    wait_until("the reply names the cause", || {
        group.post_message(0, &create_long_lived_request()).1["error"]["cause"] == "deduplication_full"
    });
}

#[test]
fn replica_that_throttles_a_client_at_the_deduplication_limit_stays_ready() {
    let (group, start) = (Group::start("--parameter max_live_messages=1000"), std::sync::OnceLock::new());
    let exceed_limit = || {
        wait_until("the limit has applied for 2 s", || {
            let (_, reply) = group.post_message(0, &create_long_lived_request());
            assert_ne!(reply["error"]["cause"], "deduplication_full");
            reply["error"]["cause"] == "deduplication_table"
                && start.get_or_init(std::time::Instant::now).elapsed() > Duration::from_secs(2)
                && group.get(0, "/readyz").0 == 200
        });
    };
    std::thread::scope(|scope| (0..32).for_each(|_| _ = scope.spawn(exceed_limit)));
}

#[test]
fn resumed_replica_denies_no_message_that_was_saved_during_its_pause() {
    let group = Group::start("");
    group.signal_replica(3, Signal::SIGSTOP);
    std::thread::sleep(Duration::from_secs(3));
    let receipt = wait_for_receipt(&group, 1);
    let paths = list_message_paths(&receipt);
    let queued = paths.each_ref().map(|path| send_get(&group, 3, path));
    group.signal_replica(3, Signal::SIGCONT);
    paths.iter().zip(queued).for_each(|(path, stream)| assert_no_denial(path, &read_response(stream)));
    wait_for_message(&group, &[3], &receipt);
}

#[test]
fn restarted_replicas_deny_no_message_whose_receipt_only_a_stopped_one_issued() {
    let mut group = Group::initialize("");
    group.start_replica(0);
    let voters = [1, 2].map(|replica| start_faulty_replica(&group, replica));
    wait_until("replica 0 is ready", || group.get(0, "/readyz").0 == 200);
    // The voters sync their votes, but are killed before they write the final block.
    fs::write(group.get_path().join("delay-writes"), "").unwrap();
    let receipt = wait_for_receipt(&group, 0);
    drop(voters);
    group.stop_replica(0, Signal::SIGKILL);

    // Slow writes also prolong the time until they finalize it again.
    let _replicas = [1, 2, 3].map(|replica| start_faulty_replica(&group, replica));
    wait_until("the APIs listen", || (1..4).all(|replica| group.get(replica, "/livez").0 == 200));
    wait_for_message(&group, &[1, 2, 3], &receipt);
}
