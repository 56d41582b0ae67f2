//! The production set-up, in which only public keys are exchanged.

use stockade_types::GroupFile;

use crate::harness::{
    Group, REPLICA_COUNT, assert_command_fails, create_request, run_command, run_json_command,
};

#[test]
fn group_from_separate_keys_and_host_names_saves_a_message() {
    let mut group = Group::new();
    let path = group.get_path();
    let mut members = String::new();
    for replica in 0..REPLICA_COUNT as u16 {
        let public_key = run_command(path, &format!("keygen --output-file {replica}.key"));
        let (api_port, peer_port) = (group.base_port + replica, group.base_port + 4 + replica);
        members += &format!(" --member {},localhost:{peer_port},127.0.0.1:{api_port}", public_key.trim());
    }
    assert_command_fails(path, "keygen --output-file 0.key", "already exists");
    assert_command_fails(
        path,
        &format!("group create {}", members.replace("localhost", "0.0.0.0")),
        "peer_address",
    );
    assert_command_fails(
        path,
        &format!("group create {members} --parameter block_interval=5"),
        "block_interval",
    );
    let created = run_json_command(path, &format!("group create {members} --leader-order 2,1"));
    assert_eq!(created["thresholds"]["quorum"], 3);
    let epochs = GroupFile::read_from(&path.join("group.toml")).unwrap().epochs;
    assert_eq!(epochs.get_genesis().epoch.parameters.lane_window_bytes, 4 << 20);

    for replica in 0..REPLICA_COUNT as u16 {
        let arguments = format!(
            "replica init --group group.toml --key-file {replica}.key --output-directory replica-{replica} \
             --peer-listen-address 127.0.0.1:{}",
            group.base_port + 4 + replica
        );
        assert_eq!(run_json_command(path, &arguments)["replica"], replica);
        assert_command_fails(path, &arguments, "already exists");
    }
    assert_eq!(run_json_command(path, "config check --config replica-2/config.toml")["replica"], 2);
    assert_command_fails(path, "group check --group group.toml", "has replicas [0, 1, 2, 3]");
    run_command(path, "keygen --output-file other.key");
    assert_command_fails(
        path,
        "replica init --group group.toml --key-file other.key --output-directory other",
        "no member's key",
    );

    group.start_all();
    assert_eq!(group.save_message(0, &create_request(b"hello"))["index"], 0);
}

#[test]
fn every_command_has_an_example() {
    let directory = std::env::temp_dir();
    let mut commands = vec![String::new()];
    while let Some(command) = commands.pop() {
        let help = run_command(&directory, &format!("{command} --help"));
        assert!(help.contains("Example"), "stockade {command} --help has no example");
        let entries = help.lines().skip_while(|&line| line != "Commands:").skip(1);
        let names = entries.map_while(|line| line.split_whitespace().next()).filter(|&name| name != "help");
        commands.extend(names.map(|name| format!("{command} {name}")));
    }
}
