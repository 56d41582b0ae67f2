//! A replica whose standard error is a full pipe.

use std::{io::Write, process::Stdio};

use nix::{
    fcntl::{FcntlArg, fcntl},
    sys::signal::Signal,
};

use crate::harness::{Group, REPLICA_COUNT, create_request, wait_until};

#[test]
fn replica_votes_and_stops_while_standard_error_is_blocked() {
    let mut group = Group::initialize("");
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity_bytes = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
    writer.write_all(&vec![b'\n'; capacity_bytes as usize]).unwrap();
    group.start_replica_with_stderr(0, Stdio::from(writer));
    // Without replica 3, every certificate needs the vote of replica 0.
    (1..3).for_each(|replica| group.start_replica(replica));
    wait_until("replica 0 is ready", || group.get(0, "/readyz").0 == 200);
    group.save_message(0, &create_request(b"message"));
    assert!(group.stop_replica(0, Signal::SIGTERM));
}

#[test]
fn each_member_logs_why_it_left_a_view() {
    let mut group = Group::start("");
    let leader = group.get(0, "/v1/status").1["leader"].as_u64().unwrap() as usize;
    group.stop_replica(leader, Signal::SIGKILL);
    for replica in (0..REPLICA_COUNT).filter(|&replica| replica != leader) {
        wait_until("the log names the leader and the cause", || {
            let log =
                std::fs::read_to_string(group.get_path().join(format!("replica-{replica}.log"))).unwrap();
            log.lines()
                .any(|line| line.contains("left view") && line.contains(&format!("leader={leader} cause=")))
        });
    }
}
