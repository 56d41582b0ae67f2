//! Expected failures for rows of `docs/known-issues.md` about single commands.

use std::{
    process::Stdio,
    time::{Duration, Instant},
};

use crate::harness::{Group, TIMEOUT, create_command};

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
