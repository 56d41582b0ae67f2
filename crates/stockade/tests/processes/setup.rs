//! The production set-up, in which only public keys are exchanged.

use std::{fs, os::unix::fs::PermissionsExt};

use stockade_types::GroupFile;

use crate::harness::{
    Group, REPLICA_COUNT, assert_command_fails, create_command, create_request, run_command, run_json_command,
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
    let weak_member = format!("--member {},localhost:1,localhost:1", "0".repeat(64));
    assert_command_fails(path, &format!("group create {members} {weak_member}"), "small order");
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

    // The paths in config.toml are relative, so the files can be moved together.
    assert!(
        !fs::read_to_string(path.join("replica-0/config.toml")).unwrap().contains(path.to_str().unwrap())
    );
    group.start_all();
    assert_eq!(group.save_message(0, &create_request(b"hello"))["index"], 0);
}

#[test]
fn init_quotes_a_path_with_a_space_in_its_commands() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(directory.path(), "init --replicas 4 --output-directory");
    let text = String::from_utf8(command.arg("team's group").output().unwrap().stdout).unwrap();
    assert!(text.contains(r"--config 'team'\''s group/replica-0/config.toml'"), "{text}");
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

#[test]
fn errors_never_quote_a_key_file() {
    let group = Group::initialize("");
    let key = "replica-0/replica.key";
    let text = fs::read_to_string(group.get_path().join(key)).unwrap();
    let secret = text.trim().rsplit(':').next().unwrap();
    for arguments in [
        format!("replica init --group {key} --key-file group.toml --output-directory other"),
        format!("group create --members-file {key}"),
        format!("status --group group.toml --profile {key}"),
        format!("verify --group group.toml {key}"),
        format!("run --config {key}"),
        format!("fleet create --manifest {key}"),
    ] {
        let output = create_command(group.get_path(), &arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(key) && !message.contains(&secret[..16]), "{arguments}: {message}");
    }
}

#[test]
fn failed_init_leaves_nothing_and_keeps_existing_files() {
    let group = Group::new();
    let path = group.get_path();
    // The second replica finds that the shared data directory belongs to the first.
    let shared = format!("--set data_directory={}/shared", path.display());
    assert_command_fails(path, &format!("init --replicas 4 --output-directory new/local {shared}"), "shared");
    assert!(!path.join("new").exists());

    fs::create_dir_all(path.join("local/replica-2")).unwrap();
    fs::write(path.join("local/replica-2/replica.key"), "existing").unwrap();
    assert_command_fails(path, "init --replicas 4 --output-directory local", "already exists");
    assert_eq!(path.join("local").read_dir().unwrap().count(), 1);
    assert_eq!(fs::read_to_string(path.join("local/replica-2/replica.key")).unwrap(), "existing");
}

#[test]
fn config_check_compares_the_link_and_estimates_the_disk() {
    let group = Group::initialize("--set max_disk_bytes=1_000_000_000 --set snapshots.retention_s=600");
    let (path, check) = (group.get_path(), "config check --config replica-0/config.toml");
    let disk = &run_json_command(path, check)["disk"];
    assert_eq!(disk["bytes_per_day"].as_u64().unwrap() / 1_000_000_000, 217);
    assert!(disk["seconds_until_full"].as_u64().unwrap() < 400, "{disk}");
    assert!(run_json_command(path, &format!("{check} --rate 10"))["disk"]["seconds_until_full"].is_null());

    run_command(path, "init --replicas 4 --output-directory slow --set uplink_bytes_per_s=37_500_000");
    assert_command_fails(
        path,
        "config check --config slow/replica-0/config.toml",
        "that a leader needs: 85333333 for capacity_bytes_per_s 32000000",
    );
}

#[test]
fn options_override_the_environment_which_overrides_the_profile() {
    let group = Group::new();
    let path = group.get_path();
    for name in ["profile", "environment", "option"] {
        run_command(
            path,
            &format!(
                "init --replicas 4 --output-directory {name} --name {name} --base-port {}",
                group.base_port
            ),
        );
    }
    fs::write(path.join("profile/client.toml"), "\u{feff}group = \"group.toml\"\r\n").unwrap();
    let get_name = |options: &str, variables: &[(&str, &str)]| {
        let mut command = create_command(path, &format!("group show --json {options}"));
        let output = command.envs(variables.iter().copied()).output().unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["name"].clone()
    };
    let variables =
        [("STOCKADE_PROFILE", "profile/client.toml"), ("STOCKADE_GROUP", "environment/group.toml")];
    assert_eq!(get_name("--profile profile/client.toml", &[]), "profile");
    assert_eq!(get_name("", &variables[..1]), "profile");
    assert_eq!(get_name("", &variables), "environment");
    assert_eq!(get_name("--group option/group.toml", &variables), "option");
}

#[test]
fn plaintext_api_beyond_loopback_is_an_explicit_choice() {
    let group = Group::initialize("");
    let (path, options) = (group.get_path(), "--output-directory public --api-listen-address 0.0.0.0:7000");
    let command = format!("replica init --group group.toml --key-file replica-0/replica.key {options}");
    assert_command_fails(path, &command, "allow_plaintext");
    assert!(!path.join("public").exists());
    run_command(path, &format!("{command} --set api.allow_plaintext=true"));
    assert_eq!(fs::metadata(path.join("public")).unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn config_check_loads_the_tls_files() {
    let group = Group::initialize("--set api.tls.certificate_file=api.pem --set api.tls.key_file=api.key");
    let (path, check) = (group.get_path(), "config check --config replica-0/config.toml");
    assert_command_fails(path, check, "api.pem");
    let [first, second] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["localhost".into()]).unwrap());
    fs::write(path.join("replica-0/api.pem"), first.cert.pem()).unwrap();
    fs::write(path.join("replica-0/api.key"), second.signing_key.serialize_pem()).unwrap();
    assert_command_fails(path, check, "api.key");
    fs::write(path.join("replica-0/api.key"), first.signing_key.serialize_pem()).unwrap();
    assert_eq!(run_json_command(path, check)["verdict"], "passed");
}

#[test]
fn wrong_key_does_not_bind_a_new_volume() {
    let group = Group::initialize("");
    let path = group.get_path();
    fs::remove_dir_all(path.join("replica-0/data")).unwrap();
    fs::create_dir_all(path.join("replica-0/data/lost+found")).unwrap();
    fs::copy(path.join("replica-1/replica.key"), path.join("replica-0/replica.key")).unwrap();
    assert_command_fails(path, "run --config replica-0/config.toml", "replica.key");
    assert_eq!(fs::read_dir(path.join("replica-0/data")).unwrap().count(), 1);
}

#[test]
fn init_refuses_a_directory_that_another_command_is_writing() {
    let group = Group::new();
    let directory = fs::File::open(group.get_path()).unwrap();
    directory.lock().unwrap();
    let arguments = "init --replicas 4 --output-directory .";
    assert_command_fails(group.get_path(), arguments, "another command is writing to it");
}
