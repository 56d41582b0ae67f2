//! No operation leaves the group without a quorum, or a member without the group's settings, unless it is forced.

use std::{
    fs,
    net::UdpSocket,
    os::unix::process::ExitStatusExt,
    process::{Command, Stdio},
};

use nix::sys::signal::Signal;
use stockade_node::NodeConfig;

use crate::harness::{
    Group, assert_command_fails, create_command, create_request, get_binary_path, run_command,
    run_json_command, wait_until,
};

#[test]
fn at_most_one_of_two_concurrent_drains_is_safe() {
    let group = Group::start_with_delay(|_, _| 150);
    let path = group.get_path();
    let leader = group.get(0, "/v1/status").1["leader"].as_u64().unwrap() as usize;
    let drains = [1, 2].map(|offset| format!("drain --config replica-{}/config.toml", (leader + offset) % 4));
    let start_drain = |drain: &String| {
        let mut command = create_command(path, &format!("{drain} --timeout-s 4"));
        command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let results = drains.each_ref().map(start_drain).map(|mut child| child.wait().unwrap().success());
    assert_ne!(results, [true, true]);
    run_command(path, &format!("{} --undo", drains[1]));
    assert_eq!(run_json_command(path, &drains[0])["is_safe_to_stop"], true);
}

#[test]
fn one_of_simultaneous_drains_succeeds_and_the_others_end() {
    let group = Group::start("");
    let start_drain = |replica| {
        let arguments = format!("drain --timeout-s 15 --config replica-{replica}/config.toml");
        create_command(group.get_path(), &arguments)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    };
    let results = [0, 1, 2, 3].map(start_drain).map(|mut child| child.wait().unwrap().success());
    assert_eq!(results.iter().filter(|is_safe| **is_safe).count(), 1, "{results:?}");
    for (replica, is_safe) in results.into_iter().enumerate() {
        wait_until("only the successful drain lasts", || {
            group.get(replica, "/v1/status").1["is_draining"] == is_safe
        });
    }
}

#[test]
fn drain_is_not_safe_while_the_others_lack_a_link() {
    // No datagram between replicas 2 and 3 arrives within the test.
    let group =
        Group::start_with_delay(|sender, receiver| if sender + receiver == 5 { 1_000_000 } else { 0 });
    assert_command_fails(
        group.get_path(),
        "drain --config replica-1/config.toml --timeout-s 5",
        "lack links",
    );
}

#[test]
fn drain_is_not_safe_while_the_others_lack_their_services() {
    let mut group = Group::initialize("--set service.socket_path=service.sock");
    let path = &group.get_path().to_owned();
    let config_path = path.join("replica-1/config.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(config_path, config.replace("socket_path = \"service.sock\"", "")).unwrap();
    (0..4).for_each(|replica| group.start_replica(replica));
    wait_until("the only entry replica is ready", || group.get(1, "/readyz").0 == 200);
    assert_command_fails(path, "drain --config replica-1/config.toml --timeout-s 5", "their service");
    run_command(path, "drain --config replica-2/config.toml --timeout-s 60");
}

/// Of seven members, two could stop if replica 6 had its service.
#[test]
fn one_of_two_simultaneous_drains_succeeds_beside_a_service_outage() {
    let group = Group::new();
    let path = group.get_path();
    let base_port = group.base_port;
    run_command(
        path,
        &format!(
            "init --replicas 7 --output-directory . --base-port {base_port} --set service.socket_path=service.sock"
        ),
    );
    for replica in 0..6 {
        let config_path = path.join(format!("replica-{replica}/config.toml"));
        let config = fs::read_to_string(&config_path).unwrap();
        fs::write(config_path, config.replace("socket_path = \"service.sock\"", "")).unwrap();
    }
    let start_command = |arguments: &str, replica: usize| {
        let mut command =
            create_command(path, &format!("{arguments} --config replica-{replica}/config.toml"));
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let replicas: Vec<_> =
        (0..7).map(|replica| start_command("run --stop-on-stdin-close", replica)).collect();
    wait_until("every member votes", || {
        [2, 3].into_iter().all(|replica| {
            let arguments = format!("peers --json --group group.toml --replica {replica}");
            let output = create_command(path, &arguments).output().unwrap();
            let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            (0..6).all(|peer| report["peers"][peer]["is_voting"] == true)
        })
    });
    let drains = [2, 3].map(|replica| start_command("drain --timeout-s 15", replica));
    let results = drains.map(|mut child| child.wait().unwrap().success());
    assert_eq!(results.iter().filter(|is_safe| **is_safe).count(), 1, "{results:?}");
    replicas.into_iter().for_each(|mut child| _ = child.wait().unwrap());
}

#[test]
fn learner_can_be_drained() {
    let group = Group::start("");
    let path = &group.get_path().to_owned();
    let key = run_command(path, "keygen --output-file learner.key");
    let port = crate::harness::reserve_base_port();
    let member = format!("4,{},127.0.0.1:{},127.0.0.1:{port}", key.trim(), port + 1);
    // The second learner never starts, so the first one stays a learner.
    let other = describe_new_member(&group, 5, &mut Vec::new());
    let proposal = run_json_command(
        path,
        &format!(
            "member propose --config replica-0/config.toml --add-learner {member} --add-learner {other}"
        ),
    );
    for replica in 1..3 {
        run_command(
            path,
            &format!(
                "member approve --config replica-{replica}/config.toml {}",
                proposal["id"].as_str().unwrap()
            ),
        );
    }
    run_command(
        path,
        "replica init --learner --group group.toml --key-file learner.key --output-directory learner",
    );
    let mut command = create_command(path, "run --stop-on-stdin-close --config learner/config.toml");
    let mut learner = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the learner has started", || path.join("learner/admin.sock").exists());
    run_command(path, "drain --config learner/config.toml --timeout-s 60");
    learner.wait().unwrap();
}

fn describe_new_member(group: &Group, replica: usize, sockets: &mut Vec<UdpSocket>) -> String {
    let key = run_command(group.get_path(), &format!("keygen --output-file {replica}.key"));
    sockets.push(UdpSocket::bind("127.0.0.1:0").unwrap());
    let address = sockets.last().unwrap().local_addr().unwrap();
    format!("{replica},{},{address},127.0.0.1:{}", key.trim(), group.base_port + replica as u16)
}

#[test]
fn change_that_leaves_no_running_quorum_is_refused_unless_forced() {
    let mut group = Group::start("");
    let (path, mut sockets) = (&group.get_path().to_owned(), Vec::new());
    let addition = format!("--add {}", describe_new_member(&group, 8, &mut sockets));
    let propose = "member propose --config replica-0/config.toml";
    let id = run_json_command(path, &format!("{propose} {addition}"))["id"].as_str().unwrap().to_owned();

    // The proposal was harmless when it was made.
    group.stop_replica(3, Signal::SIGKILL);
    wait_until("replica 3 is missed", || {
        run_json_command(path, "peers --group group.toml --replica 1")["peers"][2]["is_voting"] == false
    });
    let approve = format!("member approve --config replica-1/config.toml {id}");
    assert_command_fails(path, &approve, "needs a quorum of 4, but only replicas 0, 1, 2 are available");
    let rekey = format!("{propose} --rekey 2,{}", run_command(path, "keygen --output-file new.key"));
    assert_command_fails(path, &rekey, "needs a quorum of 3, but only replicas 0, 1 are available");
    assert_eq!(
        run_json_command(path, "member pending --group group.toml")["proposals"][0]["approvers"],
        serde_json::json!([0])
    );

    let forced = run_json_command(path, &format!("{approve} --force"));
    assert!(
        forced["approvers"][1] == 1 && forced["warnings"][0].as_str().unwrap().contains("quorum"),
        "{forced}"
    );
    group.save_message(0, &create_request(b"still saved"));
}

#[test]
fn parameters_that_cannot_work_are_refused() {
    let group = Group::start("");
    let path = group.get_path();
    for (assignment, expected) in [
        ("block_interval_ms=1000", "block_interval_ms 1000 exceeds 500"),
        ("capacity_bytes_per_s=100000", "capacity_bytes_per_s 100000 is below"),
        // Replicas would run on, and then fail at their next start.
        ("max_live_messages=1000000000", "max_memory_bytes"),
        ("capacity_bytes_per_s=50000000", "uplink_bytes_per_s 125000000 is below"),
    ] {
        let command = format!("member propose --config replica-0/config.toml --parameter {assignment}");
        assert_command_fails(path, &command, expected);
    }
    assert_command_fails(
        path,
        "init --replicas 4 --output-directory new --parameter block_interval_ms=1000",
        "exceeds",
    );

    group.adopt_changes("--parameter block_interval_ms=50", 3);
    wait_until("the parameter is shown", || {
        run_json_command(path, "group show --group group.toml")["parameters"]["block_interval_ms"] == 50
    });
}

#[test]
fn replacement_member_cannot_silently_lack_the_service() {
    let mut group =
        Group::initialize("--set service.socket_path=service.sock --set snapshots.retention_s=3600");
    let (path, mut sockets) = (&group.get_path().to_owned(), Vec::new());
    // No service listens, so the members vote but are not ready. A change must be possible in that state too.
    (0..3).for_each(|replica| group.start_replica(replica));
    wait_until("only the service is missing", || {
        (0..3).all(|replica| group.get(replica, "/v1/status").1["problem"]["cause"] == "service_unavailable")
    });
    let changes = format!("--replace {}", describe_new_member(&group, 3, &mut sockets));
    group.adopt_changes_with_options(&changes, "--allow-unreachable", 3);
    wait_until("the epoch is stored", || {
        run_json_command(path, "group update --group group.toml")["epoch"] == 1
    });
    assert_command_fails(path, "config check --config replica-3/config.toml", "but replica 3 has");

    let initialize = "replica init --group group.toml --key-file 3.key --output-directory new";
    assert_command_fails(path, initialize, "lacks service.socket_path");
    assert!(!path.join("new").exists());
    run_command(path, &format!("{initialize} --settings-from replica-0/config.toml"));
    let config = NodeConfig::from_toml(&fs::read_to_string(path.join("new/config.toml")).unwrap()).unwrap();
    assert_eq!(
        (config.service.socket_path, config.snapshots.retention_s),
        (Some("service.sock".into()), Some(3600))
    );
    assert_eq!((config.replica.to_index(), config.key_file), (3, "../3.key".into()));
}

#[test]
fn checks_the_memory_of_the_stored_epoch_before_it_converts_a_directory() {
    let mut group = Group::start("");
    let (path, check) = (&group.get_path().to_owned(), "config check --config replica-0/config.toml");
    let memory_bytes = run_json_command(path, check)["worst_case"]["memory_bytes"].as_u64().unwrap();
    group.adopt_changes("--parameter max_live_messages=20000000", 3);
    wait_until("the epoch starts", || group.get(0, "/v1/status").1["epoch"] == 1);
    // The replica syncs its log before it sends this batch.
    group.save_message(0, &create_request(b"in epoch 1"));
    group.stop_replica(0, Signal::SIGKILL);

    let config_path = path.join("replica-0/config.toml");
    let config = NodeConfig::from_toml(&fs::read_to_string(&config_path).unwrap()).unwrap();
    fs::write(config_path, NodeConfig { max_memory_bytes: memory_bytes, ..config }.to_toml().unwrap())
        .unwrap();
    // Each page of the identity starts with its checksum, a magic number and the storage version.
    let identity_path = path.join("replica-0/data/identity");
    let mut content = fs::read(&identity_path).unwrap()[8..4096].to_vec();
    content[8] = 1;
    let identity = [&xxhash_rust::xxh3::xxh3_64(&content).to_le_bytes()[..], &content].concat().repeat(2);
    fs::write(&identity_path, &identity).unwrap();

    for arguments in [check, "run --config replica-0/config.toml"] {
        assert_command_fails(path, arguments, "max_memory_bytes");
        assert!(fs::read(&identity_path).unwrap() == identity, "`{arguments}` converted the directory");
    }
}

#[test]
fn drain_names_no_only_archive_in_a_group_without_snapshots() {
    let group = Group::start("");
    let report = run_json_command(group.get_path(), "drain --config replica-1/config.toml");
    assert_eq!(report["is_only_archive"], false);
}

#[test]
fn drain_that_fails_on_a_paused_replica_is_undone() {
    let group = Group::start("");
    let is_draining = || group.get(1, "/v1/status").1["is_draining"].as_bool();
    let arguments = "drain --config replica-1/config.toml --min-spare-votes 1 --timeout-s 600";
    let mut drain = create_command(group.get_path(), arguments).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the replica drains", || is_draining() == Some(true));
    group.signal_replica(1, Signal::SIGSTOP);
    assert_eq!(drain.wait().unwrap().code(), Some(1));
    group.signal_replica(1, Signal::SIGCONT);
    wait_until("the drain is undone", || is_draining() == Some(false));
}

#[test]
fn interrupted_drain_is_undone() {
    let group = Group::start("");
    let is_draining = || group.get(1, "/v1/status").1["is_draining"].as_bool();
    for signal in [Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP] {
        let arguments = "drain --config replica-1/config.toml --min-spare-votes 1 --timeout-s 600";
        // The test process may have inherited ignored signals.
        let mut command = Command::new("env");
        command.arg("--default-signal").arg(get_binary_path()).args(arguments.split(' '));
        let mut drain = command.current_dir(group.get_path()).stderr(Stdio::null()).spawn().unwrap();
        wait_until("the replica drains", || is_draining() == Some(true));
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(drain.id() as i32), signal).unwrap();
        assert_eq!(drain.wait().unwrap().signal(), Some(signal as i32), "signal={signal}");
        wait_until("the drain is undone", || is_draining() == Some(false));
    }
}
