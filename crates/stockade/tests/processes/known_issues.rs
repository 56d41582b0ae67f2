//! Expected failures for rows of `docs/known-issues.md` about single commands.

use std::{
    net::TcpListener,
    process::Stdio,
    time::{Duration, Instant},
};

use crate::{
    disaster::{PLAN_OPTIONS, back_up_replica, format_step, stop_all},
    harness::{Group, TIMEOUT, create_command, create_request, run_command, wait_until},
};

#[test]
#[should_panic(expected = "but could not be asked for a later recovery")]
fn one_silent_member_does_not_block_recovery_sign() {
    let mut group = Group::start("");
    wait_until("a message is saved", || group.post_message(0, &create_request(b"saved")).0 == 200);
    stop_all(&mut group);
    back_up_replica(&group, 0, "backup");
    run_command(group.get_path(), &format!("recovery plan --group group.toml {PLAN_OPTIONS} backup"));
    let _silent_member = TcpListener::bind(("127.0.0.1", group.base_port + 3)).unwrap();
    run_command(group.get_path(), &format_step("sign", 0, "backup"));
}

#[test]
#[should_panic(expected = "subscribe exits during the outage")]
fn new_subscriber_waits_while_no_member_accepts_connections() {
    let group = Group::initialize("");
    let mut command = create_command(group.get_path(), "subscribe --group group.toml");
    let (mut subscriber, deadline) =
        (command.stderr(Stdio::piped()).spawn().unwrap(), Instant::now() + TIMEOUT);
    while subscriber.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
    subscriber.kill().unwrap();
    let output = subscriber.wait_with_output().unwrap();
    if output.status.code().is_some() {
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("unavailable"), "{message}");
        panic!("subscribe exits during the outage");
    }
}
