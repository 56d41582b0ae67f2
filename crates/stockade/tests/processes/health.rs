//! A replica that cannot save a message says why, and one that may be behind denies nothing.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Stdio},
};

use nix::sys::signal::Signal;
use serde_json::json;

use crate::harness::{Group, create_command, create_request, wait_until};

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
fn stalled_sync_is_named() {
    let mut group = Group::initialize("");
    let (source, library) = (include_str!("host_faults.c"), group.get_path().join("host_faults.so"));
    fs::write(library.with_extension("c"), source).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(library.with_extension("c"));
    assert!(compiler.status().unwrap().success());
    (0..3).for_each(|replica| group.start_replica(replica));
    let mut command =
        create_command(group.get_path(), "run --stop-on-stdin-close --config replica-3/config.toml");
    let mut child =
        command.env("LD_PRELOAD", &library).stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    group.wait_until_ready();
    fs::write(group.get_path().join("stall-sync"), "").unwrap();
    wait_for_cause(&group, 3, "sync_stalled");
    wait_for_refusal(&group, 3, 429, "sync_stalled");
    fs::remove_file(group.get_path().join("stall-sync")).unwrap();
    group.wait_until_ready();
    child.kill().and_then(|()| child.wait()).unwrap();
}
