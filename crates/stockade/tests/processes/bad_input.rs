//! Each mistake gets an error that names it, and the running group is unaffected.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    time::{Duration, Instant},
};

use nix::sys::signal::Signal;
use serde_json::json;
use stockade_node::{NodeConfig, read_key_file};
use stockade_transport::{Event, Limits, PeerConfig, Transport, TransportConfig, TransportError};
use stockade_types::{MAX_PAYLOAD_BYTES, WIRE_VERSION};

use crate::harness::{Group, TIMEOUT, assert_command_fails, create_request, run_command, wait_until};

#[test]
fn bad_requests_are_refused_and_save_nothing() {
    let group = Group::start("");
    for (body, expected_status, expected_code) in [
        ("{\"payload\": ".to_owned(), 400, "invalid"),
        (json!({"payload": "not base64!"}).to_string(), 400, "invalid"),
        (json!({"payload": "", "expires_at_ms": u64::MAX}).to_string(), 400, "invalid"),
        (create_request(&vec![0; MAX_PAYLOAD_BYTES + 1]).to_string(), 413, "too_large"),
    ] {
        let (status, reply) = group.send_request(0, "/v1/messages", Some(body.as_bytes()));
        assert_eq!((status, &reply["error"]["code"]), (expected_status, &json!(expected_code)), "{reply}");
    }
    assert_eq!(group.save_message(0, &create_request(b"valid"))["index"], 0);
    let (status, reply) = group.post_message(0, &json!({"payload": "", "expires_at_ms": 1}));
    assert_eq!((status, &reply["error"]["code"]), (410, &json!("expired")), "{reply}");

    let base_port = group.base_port;
    run_command(
        group.get_path(),
        &format!("init --replicas 4 --output-directory other --base-port {base_port}"),
    );
    assert_command_fails(group.get_path(), "submit --group other/group.toml text", "group_mismatch");
}

#[test]
fn run_names_each_mistake_and_leaves_the_running_replica_intact() {
    let group = Group::start("");
    let (path, base_port) = (group.get_path(), group.base_port);
    group.save_message(0, &create_request(b"before"));
    run_command(path, &format!("init --replicas 4 --output-directory other --base-port {base_port}"));
    fs::copy(path.join("replica-0/replica.key"), path.join("public.key")).unwrap();
    fs::set_permissions(path.join("public.key"), fs::Permissions::from_mode(0o644)).unwrap();

    let original = fs::read_to_string(path.join("replica-0/config.toml")).unwrap();
    let with_new_directory = original.replace("\"data\"", "\"new-data\"");
    for (text, expected) in [
        (original.clone(), "data directory replica-0/data is already in use"),
        (original.replace("max_memory_bytes", "max_memroy_bytes"), "max_memroy_bytes"),
        (original.replace("replica.key", "../public.key"), "chmod 600"),
        (original.replace("../group.toml", "../other/group.toml"), "describes another group"),
        (
            with_new_directory.replace("replica.key", "../replica-1/replica.key"),
            "does not list for replica 0",
        ),
        (with_new_directory.replace("4294967296", "1000"), "max_memory_bytes 1000 is below"),
        (with_new_directory.clone(), &format!("api_listen_address 127.0.0.1:{base_port}")),
        (
            with_new_directory.replace(&format!(":{base_port}"), ":0"),
            &format!("127.0.0.1:{} is already in use", base_port + 4),
        ),
    ] {
        fs::write(path.join("replica-0/changed.toml"), text).unwrap();
        assert_command_fails(path, "run --config replica-0/changed.toml", expected);
    }
    assert_command_fails(path, "init --replicas 4 --output-directory .", "already exists");

    assert_eq!(group.save_message(0, &create_request(b"after"))["index"], 1);
    group.read_common_log(2);
}

/// Takes the address and id of replica 3 with `secret_key`, and returns whether a member accepts a link.
fn try_to_connect(group: &Group, secret_key: [u8; 32], timeout: Duration) -> bool {
    let config = NodeConfig::read_from(&group.get_path().join("replica-3/config.toml")).unwrap();
    // A process that a concurrent test is spawning holds the previous call's socket until it executes its program.
    let mut bound = None;
    wait_until("the peer address is free", || {
        match Transport::bind(TransportConfig {
            local_id: config.replica,
            secret_key,
            group_id: config.group_id.0,
            wire_version: WIRE_VERSION,
            listen_address: config.peer_listen_address,
            limits: Limits::default(),
        }) {
            Err(TransportError::AddressInUse { .. }) => {}
            result => bound = Some(result.unwrap()),
        }
        bound.is_some()
    });
    let mut transport = bound.unwrap();
    let members = group.read_epochs().get_newest().epoch.members.clone().into_iter();
    let peers = members.map(|member| PeerConfig {
        id: member.replica,
        public_key: member.public_key.0,
        address: member.peer_address,
    });
    transport.set_peers(&peers.collect::<Vec<_>>());
    let deadline = Instant::now() + timeout;
    while Instant::now() < deadline {
        transport.flush(Instant::now());
        transport.wait(deadline);
        if std::iter::from_fn(|| transport.poll_event()).any(|event| matches!(event, Event::Frame { .. })) {
            return true;
        }
    }
    false
}

#[test]
fn only_a_member_key_receives_frames_from_the_peer_network() {
    let mut group = Group::start("");
    group.stop_replica(3, Signal::SIGTERM);
    assert!(!try_to_connect(&group, [7; 32], Duration::from_secs(2)));
    let member_key = read_key_file(&group.get_path().join("replica-3/replica.key")).unwrap();
    assert!(try_to_connect(&group, member_key.to_seed(), TIMEOUT));
}
