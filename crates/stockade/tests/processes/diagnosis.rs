//! What the commands tell an operator about a healthy group and about an outage.

use std::{
    fs::{self, File},
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    time::Instant,
};

use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    sys::signal::Signal,
    unistd::Pid,
};
use stockade_test_support::ChildProcess;

use crate::harness::{
    Group, REPLICA_COUNT, TIMEOUT, assert_command_fails, create_command, create_request, run_command,
    run_json_command, wait_until,
};
use crate::retention::{fetch_status_number, post_large_message, start_group_with_archives};

#[test]
fn doctor_passes_an_idle_group_with_a_short_interval() {
    let group = Group::start("--name idle");
    for _ in 0..3 {
        let report = run_command(group.get_path(), "doctor --group group.toml --interval-s 0.01");
        assert!(report.starts_with("idle: ") && report.contains("progress: yes"), "{report}");
    }
}

#[test]
fn status_and_doctor_name_a_missing_service() {
    let mut group = Group::initialize("--set service.socket_path=service.sock");
    (0..REPLICA_COUNT).for_each(|replica| group.start_replica(replica));
    let expected = "service_unavailable at 0, 1, 2, 3";
    wait_until("status names the cause", || {
        let output = create_command(group.get_path(), "status --group group.toml").output().unwrap();
        let headline = format!("stockade: STALLED, {expected}");
        !output.status.success() && output.stdout.starts_with(headline.as_bytes())
    });
    assert_command_fails(group.get_path(), "doctor --group group.toml --interval-s 0.1", expected);
}

#[test]
fn subscribe_reports_an_outage_and_its_end() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    group.save_message(0, &create_request(b"first"));
    let mut command = create_command(&path, "subscribe --group group.toml --count 2");
    let output = File::create(path.join("output")).unwrap();
    let _subscriber =
        ChildProcess::start(command.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output));
    let wait_for_text =
        |text: &str| wait_until(text, || fs::read_to_string(path.join("output")).unwrap().contains(text));
    wait_for_text("first");
    (0..REPLICA_COUNT).for_each(|replica| _ = group.stop_replica(replica, Signal::SIGKILL));
    wait_for_text("no replica serves the log");
    group.start_all();
    group.save_message(0, &create_request(b"second"));
    wait_for_text("serves the log again");
    wait_for_text("second");
}

#[test]
fn new_subscriber_waits_while_no_member_accepts_connections() {
    let mut group = Group::initialize("");
    let path = group.get_path().to_owned();
    let mut command = create_command(&path, "subscribe --group group.toml --count 1");
    let output = File::create(path.join("output")).unwrap();
    let _subscriber =
        ChildProcess::start(command.stdin(Stdio::null()).stdout(output.try_clone().unwrap()).stderr(output));
    let wait_for_text =
        |text: &str| wait_until(text, || fs::read_to_string(path.join("output")).unwrap().contains(text));
    wait_for_text("no replica serves the log");
    group.start_all();
    group.save_message(0, &create_request(b"first"));
    wait_for_text("first");
}

#[test]
fn subscribe_announces_no_retry_before_a_final_error() {
    let (group, other) = (Group::start(""), Group::initialize(""));
    wait_until("every replica listens", || {
        (0..REPLICA_COUNT).all(|replica| group.get(replica, "/v1/status").0 == 200)
    });
    // This group file names the running replicas' addresses, and other keys.
    let text = (0..REPLICA_COUNT)
        .fold(fs::read_to_string(other.get_path().join("group.toml")).unwrap(), |text, replica| {
            text.replace(&other.get_address(replica), &group.get_address(replica))
        });
    fs::write(other.get_path().join("group.toml"), text).unwrap();
    let output = create_command(other.get_path(), "subscribe --group group.toml").output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.starts_with("error: "), "{stderr}");
    assert!(!stderr.contains("retrying"), "{stderr}");
}

#[test]
fn suggested_leader_order_moves_a_distant_leader_last_and_can_be_applied() {
    let group =
        Group::start_with_delay(|sender, receiver| if sender == 0 || receiver == 0 { 150 } else { 0 });
    let mut suggestion = serde_json::Value::Null;
    wait_until("the round trips are measured", || {
        suggestion = run_json_command(group.get_path(), "group suggest-leaders --group group.toml");
        suggestion["leader_order"][3] == 0
    });
    let command = suggestion["command"].as_str().unwrap();
    group.adopt_changes(command.strip_prefix("stockade member propose --config config.toml ").unwrap(), 3);
    wait_until("the first entry leads", || {
        group.get(1, "/v1/status").1["leader"] == suggestion["leader_order"][0]
    });
}

#[test]
fn doctor_names_the_member_that_uses_up_the_capacity() {
    let group = Group::start("--parameter capacity_bytes_per_s=1_000_000");
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                let deadline = Instant::now() + TIMEOUT;
                while !is_finished.load(Ordering::Relaxed) && Instant::now() < deadline {
                    group.post_message(2, &create_request(&[0; 20_000]));
                }
            });
        }
        wait_until("doctor names replica 2", || {
            let output = create_command(group.get_path(), "doctor --group group.toml --interval-s 1")
                .output()
                .unwrap();
            String::from_utf8_lossy(&output.stdout).lines().next().unwrap().contains("likely fillers 2")
        });
        is_finished.store(true, Ordering::Relaxed);
    });
    let peers = run_json_command(group.get_path(), "peers --group group.toml");
    assert!(peers["peers"][2]["ordered_bytes"].as_u64() > Some(100_000), "{peers}");
}

#[test]
fn every_stage_has_a_latency_histogram() {
    let group = Group::start("");
    (0..REPLICA_COUNT).for_each(|replica| _ = group.save_message(replica, &create_request(b"message")));
    // One of the replicas is the leader. The tests of the services cover the stage `service`.
    for replica in 0..REPLICA_COUNT {
        wait_until("each stage has a sample", || {
            let url = format!("http://127.0.0.1:{}/metrics", group.base_port + replica as u16);
            let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
            let metrics = agent.get(url).call().unwrap().body_mut().read_to_string().unwrap();
            ["admission", "to_leader", "ordering", "sync"].iter().all(|stage| {
                let mut counts =
                    metrics.lines().filter(|line| line.starts_with("stockade_stage_latency_seconds_count"));
                counts.any(|line| line.contains(&format!("stage=\"{stage}\"")) && !line.ends_with(" 0"))
            })
        });
    }
}

#[test]
fn doctor_names_the_member_that_waits_for_a_core() {
    let group = Group::start("");
    let (allowed_cores, mut shared_core) = (sched_getaffinity(Pid::this()).unwrap(), CpuSet::new());
    shared_core
        .set((0..CpuSet::count()).rfind(|&core| allowed_cores.is_set(core) == Ok(true)).unwrap())
        .unwrap();
    // The event loop is the process's main thread. In the idle class it gets under 3% of a busy core.
    sched_setaffinity(group.get_pid(2), &shared_core).unwrap();
    let pid = group.get_pid(2).to_string();
    assert!(Command::new("chrt").args(["--idle", "--pid", "0", &pid]).status().unwrap().success());
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            sched_setaffinity(Pid::from_raw(0), &shared_core).unwrap();
            let deadline = Instant::now() + TIMEOUT;
            while !is_finished.load(Ordering::Relaxed) && Instant::now() < deadline {
                std::hint::spin_loop();
            }
        });
        wait_until("doctor names replica 2", || {
            group.post_message(0, &create_request(b"load"));
            let output =
                create_command(group.get_path(), "doctor --group group.toml --interval-s 0.1").output();
            let report = String::from_utf8(output.unwrap().stdout).unwrap();
            report.contains("hosts too small at")
                && report
                    .lines()
                    .any(|line| line.starts_with("  replica 2: the event loop") && line.contains("add cores"))
        });
        is_finished.store(true, Ordering::Relaxed);
    });
}

#[test]
fn only_archive_with_a_gap_is_degraded_and_exports_the_gap() {
    let mut group = start_group_with_archives(&[3]);
    group.save_message(3, &create_request(b"first"));
    assert!(group.stop_replica(3, Signal::SIGTERM));
    let end_height = fetch_status_number(&group, 0, "height") + 1;
    wait_until("the other members have pruned the archive's next block", || {
        post_large_message(&group);
        (0..3).all(|replica| fetch_status_number(&group, replica, "first_height") > end_height + 1)
    });
    group.start_replica(3);
    group.wait_until_ready();
    wait_until("doctor names the gap", || {
        let output = create_command(group.get_path(), "doctor --group group.toml").output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.contains("DEGRADED") && text.contains("the log has a gap")
    });
    let url = format!("http://127.0.0.1:{}/metrics", group.base_port + 3);
    let metrics = ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap();
    let get_value = |name: &str| -> f64 {
        let line = metrics.lines().find(|line| line.starts_with(name)).unwrap();
        line.rsplit(' ').next().unwrap().parse().unwrap()
    };
    assert!(get_value("stockade_missing_retained_blocks") > 0.0);
    assert_eq!(get_value("stockade_first_index"), 0.0);
}
