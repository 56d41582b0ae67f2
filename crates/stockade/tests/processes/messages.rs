//! Payload sizes, retries, overload, and the client commands.

use std::{
    fs,
    net::TcpListener,
    time::{Duration, Instant, SystemTime},
};

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use stockade_client::{Client, ClientConfig, ClientError, SubmitOptions};
use stockade_types::MAX_PAYLOAD_BYTES;

use crate::harness::{
    Group, REPLICA_COUNT, assert_command_fails, create_request, run_command, run_json_command, wait_until,
};

#[test]
fn every_replica_returns_payloads_of_every_size() {
    let group = Group::start("");
    let sizes = [0, 1, 32 << 10, 200_000, MAX_PAYLOAD_BYTES];
    let requests =
        sizes.map(|size| create_request(&(0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>()));
    for (index, request) in requests.iter().enumerate() {
        assert_eq!(group.save_message(index % REPLICA_COUNT, request)["index"], index);
    }
    for (entry, request) in group.read_common_log(sizes.len()).iter().zip(&requests) {
        assert!(entry["payload"] == request["payload"], "payload at index {} differs", entry["index"]);
    }
}

#[test]
fn one_message_gets_one_index_at_every_replica_and_after_a_restart() {
    let mut group = Group::start("");
    let expires_at_ms =
        (SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(120)).as_millis() as u64;
    let request = json!({"payload": "b25jZQ==", "nonce": "AQI=", "expires_at_ms": expires_at_ms});
    let save_everywhere = |group: &Group| {
        std::thread::scope(|scope| {
            let request = &request;
            let threads =
                [0, 1, 2, 3].map(|replica| scope.spawn(move || group.save_message(replica, request)));
            threads.map(|thread| thread.join().unwrap()["index"].clone())
        })
    };
    assert_eq!(save_everywhere(&group), [0; REPLICA_COUNT]);
    for (replica, signal) in
        [Signal::SIGTERM, Signal::SIGINT, Signal::SIGTERM, Signal::SIGINT].into_iter().enumerate()
    {
        assert!(group.stop_replica(replica, signal), "replica {replica} did not stop cleanly");
    }
    group.start_all();
    assert_eq!(save_everywhere(&group), [0; REPLICA_COUNT]);
    assert_eq!(group.save_message(1, &create_request(b"next"))["index"], 1);
}

#[test]
fn overload_gets_busy_replies_that_stop_with_it() {
    let group = Group::start("--parameter capacity_bytes_per_s=1000000 --parameter lane_window_bytes=524288");
    let report = run_json_command(
        group.get_path(),
        "load --group group.toml --rate 500 --payload-bytes 20000 --duration-s 1",
    );
    let get_count = |name: &str| report[name].as_u64().unwrap() as usize;
    assert!(get_count("busy_count") > 0 && get_count("saved_count") > 0, "{report}");
    assert_eq!(get_count("busy_count") + get_count("saved_count"), 500);

    for replica in 0..REPLICA_COUNT {
        wait_until("busy replies stop", || group.post_message(replica, &create_request(b"probe")).0 == 200);
    }
    let report = run_json_command(group.get_path(), "load --group group.toml --rate 100 --duration-s 0.3");
    assert!(report["busy_reply_count"] == 0 && report["saved_count"] == 30, "{report}");
}

#[test]
fn commands_submit_read_and_verify_a_message() {
    let group = Group::start("");
    let path = group.get_path();
    let submitted = run_json_command(path, "submit --group group.toml first");
    let posted = group.save_message(2, &create_request(b"second"));
    let lines = run_command(path, "subscribe --group group.toml --count 2 --json");
    let log: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(
        [&log[0]["message_id"], &log[1]["message_id"]],
        [&submitted["message_id"], &posted["message_id"]]
    );
    assert_eq!(log[1]["payload"], BASE64_STANDARD.encode("second"));
    let status = run_json_command(path, "status --timeout-s 60 --group group.toml group.toml");
    assert_eq!(status["groups"][1]["replicas"].as_array().unwrap().len(), REPLICA_COUNT);

    let write_document =
        |document: &Value| fs::write(path.join("receipt.json"), format!("\u{feff}{document:#}\r\n")).unwrap();
    let verify = "verify --group group.toml receipt.json";
    for (reply, payload) in [(&submitted, "first"), (&posted, "second")] {
        write_document(reply);
        let result = run_json_command(path, &format!("{verify} --payload {payload}"));
        assert!(result["index"] == reply["index"] && result["is_payload_checked"] == true, "{result}");
    }
    assert_command_fails(
        path,
        &format!("{verify} --payload first"),
        "the id of nonce, expires_at_ms and payload",
    );
    run_command(path, "init --replicas 4 --output-directory other");
    assert_command_fails(path, "verify --group other/group.toml receipt.json", "does not verify");

    fs::write(path.join("receipt.json"), posted.to_string().replacen('{', r#"{"index": 7,"#, 1)).unwrap();
    assert_command_fails(path, verify, "duplicate field `index`");

    let mut damaged = BASE64_STANDARD.decode(posted["receipt"].as_str().unwrap()).unwrap();
    let index = damaged.len() - 20;
    damaged[index] ^= 1;
    for (field, value, expected) in [
        ("index", json!(0), "index is 0, but the receipt proves 1"),
        ("height", json!(0), "height is 0"),
        ("epoch", json!(1), "epoch is 1"),
        ("timestamp_ms", json!(0), "timestamp_ms is 0"),
        ("signature_count", json!(1), "signature_count is 1"),
        ("message_id", submitted["message_id"].clone(), "message_id is"),
        ("receipt", BASE64_STANDARD.encode(damaged).into(), "signature"),
    ] {
        let mut document = posted.clone();
        document[field] = value;
        write_document(&document);
        assert_command_fails(path, verify, expected);
    }
}

/// The search for later epochs may otherwise take 2 s. One attempt within that time suffices on a loaded machine.
#[test]
fn timeout_of_submit_also_limits_the_search_for_later_epochs() {
    let group = Group::initialize("");
    let _silent_listeners =
        [0, 1, 2, 3].map(|replica| TcpListener::bind(("127.0.0.1", group.base_port + replica)).unwrap());
    let is_within_timeout = |_| {
        let started_at = Instant::now();
        assert_command_fails(group.get_path(), "submit --group group.toml --timeout-s 0.1 text", "--nonce");
        started_at.elapsed() < Duration::from_secs(2)
    };
    assert!((0..10).any(is_within_timeout));
}

/// `create_message` is synchronous, and the expiry is part of the message's id.
#[tokio::test]
async fn first_message_of_a_client_is_valid_after_the_lifetime_was_lowered() {
    let group = Group::start("");
    let client = Client::new(group.read_epochs(), ClientConfig::default());
    group.adopt_changes("--parameter max_lifetime_ms=10000", 3);
    wait_until("every replica has the new epoch", || {
        (0..REPLICA_COUNT).all(|replica| group.get(replica, "/v1/status").1["epoch"] == 1)
    });
    let result =
        client.submit_message(client.create_message(b"first").unwrap(), SubmitOptions::default()).await;
    assert!(
        !matches!(result, Err(ClientError::Invalid(_))),
        "the expiry follows the group file's max_lifetime_ms: {result:?}"
    );
    result.unwrap();
}
