//! `stockade dev`: its report, its exit status, and what it leaves behind.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Stdio},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use crate::harness::{Group, create_command, run_json_command, wait_until};

fn is_empty(directory: &Path) -> bool {
    directory.read_dir().unwrap().next().is_none()
}

/// Starts `dev` and returns it with the process ids of its replicas, once they are ready.
fn start_dev(group: &Group) -> (Child, Vec<Pid>) {
    let arguments = format!("dev --data-directory . --base-port {}", group.base_port);
    let mut dev = create_command(group.get_path(), &arguments)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(dev.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    let banner = lines.take_while(|line| !line.starts_with("Ctrl-C"));
    let process_ids =
        banner.filter_map(|line| Some(Pid::from_raw(line.split_once(" pid ")?.1.parse().unwrap()))).collect();
    (dev, process_ids)
}

#[test]
fn reports_the_load_and_deletes_its_data() {
    let group = Group::new();
    let report =
        run_json_command(group.get_path(), "dev --replicas 4 --rate 200 --duration-s 1 --data-directory .");
    assert!(
        report["saved_count"] == 200 && report["checked_message_count"] == 200 && report["busy_count"] == 0,
        "{report}"
    );
    for name in ["p50_ms", "p99_ms", "cpu_cores_per_replica", "peak_rss_bytes"] {
        assert!(report[name].as_f64().unwrap() > 0.0, "{name} in {report}");
    }
    assert!(report["saved_per_s"].as_f64().unwrap() <= 200.0, "{report}");
    assert!(is_empty(group.get_path()));
}

#[test]
fn fails_if_a_replica_has_died() {
    let group = Group::new();
    let (dev, replicas) = start_dev(&group);
    kill(replicas[2], Signal::SIGKILL).unwrap();
    kill(Pid::from_raw(dev.id() as i32), Signal::SIGINT).unwrap();
    let output = dev.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("replica 2 ended with signal: 9"), "{output:?}");
    assert!(is_empty(group.get_path()));
}

#[test]
fn leaves_no_replica_and_no_data_when_killed() {
    let group = Group::new();
    let (mut dev, _) = start_dev(&group);
    assert_eq!(group.get(3, "/livez").0, 200);
    dev.kill().and_then(|()| dev.wait()).unwrap();
    wait_until("the data is deleted", || is_empty(group.get_path()));
    assert!((0..4).all(|replica| group.get(replica, "/livez").0 == 0));
}
