//! Three groups from one manifest, with mutual TLS. Each host is a loopback address with its own state directory.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, User, geteuid},
};
use serde_json::{Value, json};
use stockade_client::{Client, ClientConfig, ClientTlsConfig, TlsCertificate, TlsIdentity};
use stockade_test_support::ChildProcess;
use stockade_types::{Change, GroupFile, ReplicaId, encode};

use crate::harness::{
    Group, assert_command_fails, create_command, get_binary_path, run_command, run_json_command, wait_until,
};
use crate::membership::create_old_proposal;

const GROUP_NAMES: [&str; 3] = ["orders", "payments", "votes"];
const MANIFEST: &str = "--manifest fleet/fleet.toml";
const CREATE: &str = "fleet create --manifest fleet/fleet.toml --authority-directory private";

struct Fleet {
    replicas: BTreeMap<(usize, &'static str), ChildProcess>,
    /// Owns the directory and the ports, so it is dropped last.
    reservation: Group,
}

impl Fleet {
    fn new() -> Self {
        let fleet = Self { reservation: Group::new(), replicas: BTreeMap::new() };
        let user = User::from_uid(geteuid()).unwrap().unwrap().name;
        let hosts: String =
            (0..5).map(|host| format!("host{host}.address = \"127.0.0.{}\"\n", host + 1)).collect();
        let text = format!(
            r#"user = "{user}"
state_directory = "../state/{{host}}"
base_port = {}
[hosts]
{hosts}
[defaults]
hosts = ["host0", "host1", "host2", "host3"]
settings.snapshots.retention_s = 3600
limits.CPUQuota = "50%"
[groups.orders]
[groups.payments]
settings.max_disk_bytes = 1_000_000_000
[groups.votes]
"#,
            fleet.reservation.base_port
        );
        fs::create_dir(fleet.get_path().join("fleet")).unwrap();
        fs::write(fleet.get_path().join("fleet/fleet.toml"), text).unwrap();
        fleet
    }

    /// Runs the three set-up commands for four hosts.
    fn install() -> Self {
        let fleet = Self::new();
        (0..4).for_each(|host| _ = fleet.run_on_host("keygen", host));
        run_command(fleet.get_path(), CREATE);
        (0..4).for_each(|host| _ = fleet.apply_manifest(host));
        fleet
    }

    fn get_path(&self) -> &Path {
        self.reservation.get_path()
    }

    fn read_file(&self, path: &str) -> String {
        fs::read_to_string(self.get_path().join(path)).unwrap()
    }

    fn edit_manifest(&self, original: &str, replacement: &str) {
        let text = self.read_file("fleet/fleet.toml");
        assert!(text.contains(original), "{original}");
        fs::write(self.get_path().join("fleet/fleet.toml"), text.replace(original, replacement)).unwrap();
    }

    #[track_caller]
    fn run_on_host(&self, command: &str, host: usize) -> Value {
        run_json_command(self.get_path(), &format!("fleet {command} {MANIFEST} --host host{host}"))
    }

    /// Returns the state of each instance.
    #[track_caller]
    fn apply_manifest(&self, host: usize) -> Vec<Value> {
        list_states(&self.run_on_host(&format!("apply --unit-directory units/host{host}"), host))
    }

    /// Starts a host's replicas as their units specify.
    fn start_host(&mut self, host: usize) {
        self.start_instances(host, &GROUP_NAMES);
    }

    fn start_instances(&mut self, host: usize, names: &[&'static str]) {
        for &name in names {
            let unit = self.read_file(&format!("units/host{host}/stockade@{name}.service.d/fleet.conf"));
            let get_value = |prefix| unit.lines().rev().find_map(|line| line.strip_prefix(prefix)).unwrap();
            let arguments = get_value("ExecStart=\"stockade\"").replace('"', "") + " --stop-on-stdin-close";
            let log = File::create(self.get_path().join(format!("{name}-{host}.log"))).unwrap();
            let mut command = create_command(Path::new(get_value("WorkingDirectory=")), &arguments);
            self.replicas
                .insert((host, name), ChildProcess::start(command.stdin(Stdio::piped()).stderr(log)));
        }
    }

    fn stop_host(&mut self, host: usize) {
        self.replicas.retain(|key, _| key.0 != host);
    }

    fn wait_until_healthy(&self, epoch: u64) {
        let arguments = format!("status --json --profile monitor/profile.toml {}", format_group_options());
        wait_until("all groups are healthy", || {
            let output = create_command(self.get_path(), &arguments).output().unwrap();
            let report: Value = serde_json::from_slice(&output.stdout).unwrap();
            let mut groups = report["groups"].as_array().unwrap().iter();
            groups.all(|group| group["verdict"] == "healthy" && group["epoch"] == epoch)
        });
    }
}

fn format_group_options() -> String {
    GROUP_NAMES.map(|name| format!("--group fleet/groups/{name}.toml")).join(" ")
}

fn list_states(result: &Value) -> Vec<Value> {
    result["instances"].as_array().unwrap().iter().map(|instance| instance["state"].clone()).collect()
}

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| list_files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn followers_come_up_with_tls_on_a_host_without_members() {
    let mut fleet = Fleet::new();
    let (path, port) = (&fleet.get_path().to_owned(), fleet.reservation.base_port);
    let followers = format!(
        "[followers.archive]\ngroup = 'orders'\nhost = 'host4'\nport = {port}\n\
         [followers.edge]\ngroup = 'orders'\nhost = 'host0'\nport = {port}\nupstreams = ['archive']\n\
         settings.snapshots.retention_s = 60\n[groups.votes]"
    );
    fleet.edit_manifest("[groups.votes]", &followers);
    (0..5).for_each(|host| _ = fleet.run_on_host("keygen", host));
    run_command(path, CREATE);
    (1..4).for_each(|host| _ = fleet.apply_manifest(host));
    assert_eq!([fleet.apply_manifest(4), fleet.apply_manifest(4)], [["created"], ["unchanged"]]);
    assert_eq!(fleet.apply_manifest(0), ["created"; 4]);
    assert!(fleet.read_file("units/host4/stockade.target").contains("stockade@archive.follower.service"));
    assert!(fleet.read_file("fleet/targets/followers/orders.json").contains(&format!("127.0.0.5:{port}")));

    (0..4).for_each(|host| fleet.start_instances(host, &["orders"]));
    fleet.start_instances(4, &["archive.follower"]);
    fleet.start_instances(0, &["edge.follower"]);
    let options = "--profile state/host0/profile.toml --group fleet/groups/orders.toml";
    wait_until("the edge follows the archive", || {
        create_command(path, &format!("submit hello {options}")).output().unwrap().status.success()
            && fleet.read_file("edge.follower-0.log").contains(&format!(r#""upstream":"127.0.0.5:{port}""#))
    });
    let arguments = format!("subscribe --count 1 --follower https://127.0.0.1:{port} {options}");
    assert!(run_command(path, &arguments).contains("hello"));

    for (original, replacement, expected) in [
        ("['archive']", "['edge']", "upstream \"edge\" is not another follower of group \"orders\""),
        ("['edge']", "[]\nsettings.key_file = 'a'", "key_file"),
    ] {
        fleet.edit_manifest(original, replacement);
        assert_command_fails(path, CREATE, expected);
    }
}

/// Returns a healthy fleet with a client directory for each of the roles `monitor` and `write`.
fn start_fleet_with_clients() -> Fleet {
    let mut fleet = Fleet::install();
    let path = &fleet.get_path().to_owned();
    for role in ["monitor", "write"] {
        let options =
            format!("--authority-directory private --name {role} --role {role} --output-directory {role}");
        run_command(path, &format!("fleet issue-client {MANIFEST} {options}"));
    }
    (0..4).for_each(|host| fleet.start_host(host));
    fleet.wait_until_healthy(0);
    fleet
}

#[test]
fn three_groups_come_up_with_tls_and_follow_the_manifest() {
    let mut fleet = start_fleet_with_clients();
    let path = &fleet.get_path().to_owned();
    let submit = |name: &str| format!("submit hello --timeout-s 60 --group fleet/groups/{name}.toml");
    assert_command_fails(path, &submit("votes"), "--tls-ca-file");
    assert_command_fails(path, &format!("{} --profile monitor/profile.toml", submit("votes")), "monitor");
    for name in GROUP_NAMES {
        assert_eq!(
            run_json_command(path, &format!("{} --profile write/profile.toml", submit(name)))["index"],
            0
        );
    }

    // One change of every group replaces a dead host and sets a parameter. The hosts approve it at once.
    fleet.stop_host(3);
    fleet.edit_manifest("\"host3\"]", "\"host4\"]\nparameters.block_interval_ms = 50");
    fleet.run_on_host("keygen", 4);
    assert_eq!(run_json_command(path, CREATE)["groups"][0]["state"], "needs_approval");
    let apply = format!("fleet apply {MANIFEST} --host host4 --unit-directory units/host4");
    assert_command_fails(path, &apply, "run `stockade fleet approve`");
    assert_command_fails(path, &format!("fleet approve {MANIFEST} --host host0"), "pass --allow-unreachable");
    assert_eq!(
        list_states(&fleet.run_on_host("approve --allow-unreachable --dry-run", 0)),
        ["not_signed"; 3]
    );
    std::thread::scope(|scope| {
        let fleet = &fleet;
        (0..3).for_each(|host| {
            drop(scope.spawn(move || fleet.run_on_host("approve --allow-unreachable", host)))
        });
    });
    wait_until("the new host is a member", || {
        create_command(path, &apply).output().unwrap().status.success()
    });
    fleet.start_host(4);
    fleet.wait_until_healthy(1);
    assert_eq!(list_states(&fleet.run_on_host("approve", 4)), ["unchanged"; 3]);
    let read = "subscribe --count 1 --replica 3 --group fleet/groups/payments.toml --profile state/host4/profile.toml";
    assert!(run_command(path, read).contains("hello"));
    let doctor = format!("doctor --interval-s 0.1 --profile monitor/profile.toml {}", format_group_options());
    let report = run_command(path, &doctor);
    assert!(GROUP_NAMES.iter().all(|name| report.contains(&format!("{name}: "))), "{report}");

    run_command(path, &format!("group update --profile monitor/profile.toml {}", format_group_options()));
    assert_eq!(run_json_command(path, CREATE)["groups"][0]["state"], "unchanged");
    let targets: Value = serde_json::from_str(&fleet.read_file("fleet/targets/payments.json")).unwrap();
    let address = format!("127.0.0.5:{}", fleet.reservation.base_port + 1);
    assert_eq!(targets[3], json!({"targets": [address], "labels": {"group": "payments", "replica": "3"}}));

    let initialize = "replica init --group fleet/groups/votes.toml --key-file state/host4/votes/replica.key \
                      --output-directory manual";
    assert_command_fails(path, initialize, "pass the TLS options");
    let expected = "lacks api.tls and snapshots.retention_s";
    assert_command_fails(path, &format!("{initialize} --profile monitor/profile.toml"), expected);

    let initialize = format!(
        "{initialize} --profile monitor/profile.toml --set api.tls.certificate_file=a --set api.tls.key_file=b"
    );
    let expected = "snapshots.retention_s = 1, but the members have 3600";
    assert_command_fails(path, &format!("{initialize} --set snapshots.retention_s=1"), expected);

    // An outdated manifest must not bring a removed key back.
    fleet.edit_manifest("\"host4\"]", "\"host3\"]");
    assert_command_fails(
        path,
        &format!("fleet approve {MANIFEST} --host host0"),
        "was removed from the group",
    );
}

#[test]
fn an_added_host_catches_up_before_it_becomes_a_member() {
    let mut fleet = Fleet::install();
    let path = &fleet.get_path().to_owned();
    let options = "--authority-directory private --name monitor --role monitor --output-directory monitor";
    run_command(path, &format!("fleet issue-client {MANIFEST} {options}"));
    (0..4).for_each(|host| fleet.start_host(host));
    fleet.wait_until_healthy(0);
    fleet.edit_manifest("\"host3\"]", "\"host3\", \"host4\"]");
    fleet.run_on_host("keygen", 4);
    run_command(path, CREATE);
    for (host, expected) in [(0, "pending"), (1, "pending"), (2, "learning"), (3, "learning")] {
        assert_eq!(list_states(&fleet.run_on_host("approve", host)), [expected; 3]);
    }
    assert_eq!(fleet.apply_manifest(4), ["created"; 3]);
    fleet.wait_until_healthy(0);
    fleet.start_host(4);
    fleet.wait_until_healthy(1);
    assert_eq!(fleet.apply_manifest(4), ["unchanged"; 3]);
}

#[test]
fn approve_cancels_a_learner_that_the_manifest_no_longer_lists() {
    let mut fleet = Fleet::install();
    let path = &fleet.get_path().to_owned();
    let options = "--authority-directory private --name monitor --role monitor --output-directory monitor";
    run_command(path, &format!("fleet issue-client {MANIFEST} {options}"));
    (0..4).for_each(|host| fleet.start_host(host));
    fleet.wait_until_healthy(0);
    fleet.edit_manifest("\"host3\"]", "\"host3\", \"host4\"]");
    fleet.run_on_host("keygen", 4);
    run_command(path, CREATE);
    (0..3).for_each(|host| _ = fleet.run_on_host("approve", host));
    assert_eq!(fleet.apply_manifest(4), ["created"; 3]);

    fleet.edit_manifest(", \"host4\"]", "]");
    fleet.stop_host(0);
    assert_command_fails(path, &format!("fleet approve {MANIFEST} --host host0"), "another member reports");
    for (host, expected) in [(1, "pending"), (2, "pending"), (3, "adopted")] {
        assert_eq!(list_states(&fleet.run_on_host("approve", host)), [expected; 3]);
    }
    fleet.start_host(0);
    fleet.wait_until_healthy(1);
    assert_eq!(list_states(&fleet.run_on_host("approve", 3)), ["unchanged"; 3]);
    for name in GROUP_NAMES {
        let arguments = format!(
            "member pending --replica 3 --group fleet/groups/{name}.toml --profile state/host0/profile.toml"
        );
        assert_eq!(run_json_command(path, &arguments)["proposals"], json!([]));
    }
}

#[test]
fn late_replacement_waits_until_the_new_host_applies_the_manifest() {
    let mut fleet = Fleet::install();
    let path = &fleet.get_path().to_owned();
    let options = "--authority-directory private --name monitor --role monitor --output-directory monitor";
    run_command(path, &format!("fleet issue-client {MANIFEST} {options}"));
    (0..4).for_each(|host| fleet.start_host(host));
    fleet.wait_until_healthy(0);
    fleet.edit_manifest("\"host3\"]", "\"host4\"]");
    let instances = &fleet.run_on_host("keygen", 4)["instances"];
    run_command(path, CREATE);

    let [authority, certificate, key] = ["server-ca.pem", "client.pem", "host.key"]
        .map(|name| fleet.read_file(&format!("state/host0/tls.d/{name}")));
    let tls = ClientTlsConfig::new()
        .ca_certificate(TlsCertificate::from_pem(authority))
        .identity(TlsIdentity::from_pem(certificate, key));
    for name in GROUP_NAMES {
        let epochs = GroupFile::read_from(&path.join(format!("fleet/groups/{name}.toml"))).unwrap().epochs;
        let address = format!("127.0.0.5:{}", instances[name]["port"]);
        let change = Change::Replace {
            replica: ReplicaId::from_index(3),
            public_key: instances[name]["public_key"].as_str().unwrap().parse().unwrap(),
            peer_address: address.clone(),
            api_address: address,
        };
        let (_, record) = create_old_proposal(
            &path.join(format!("state/host0/{name}/replica.key")),
            epochs.get_group_id(),
            change,
        );
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client =
                Client::new(epochs, ClientConfig { tls: Some(tls.clone()), ..ClientConfig::default() });
            client.submit_record(ReplicaId::from_index(0), encode(&record).into()).await.unwrap();
        });
        let arguments =
            format!("member pending --group fleet/groups/{name}.toml --profile state/host0/profile.toml");
        wait_until("the proposal is open", || run_json_command(path, &arguments)["proposals"] != json!([]));
    }
    for (host, expected) in [(1, "pending"), (2, "confirming"), (0, "confirming")] {
        assert_eq!(list_states(&fleet.run_on_host("approve", host)), [expected; 3]);
    }
    fleet.wait_until_healthy(0);
    fleet.stop_host(3);
    assert_eq!(fleet.apply_manifest(4), ["created"; 3]);
    fleet.start_host(4);
    fleet.wait_until_healthy(1);
}

#[test]
fn commands_can_be_repeated_and_never_give_a_used_key_a_voting_disk() {
    let fleet = Fleet::install();
    let path = fleet.get_path();
    for file in list_files(path.join("fleet")) {
        let text = fs::read_to_string(&file).unwrap();
        assert!(!text.contains("PRIVATE KEY") && !text.contains("secret-key"), "{}", file.display());
    }
    let unit = fleet.read_file("units/host0/stockade@votes.service.d/fleet.conf");
    assert!(unit.contains("MemoryMax=") && unit.contains("CPUQuota=50%"), "{unit}");
    let group_file = fleet.read_file("fleet/groups/orders.toml");
    assert_eq!(fleet.run_on_host("keygen", 0)["generated"], json!([]));
    assert_eq!(fleet.apply_manifest(0), ["unchanged"; 3]);

    // A new group comes first by name, and takes a new port.
    fleet.edit_manifest(
        "[groups.votes]",
        "[groups.audit]\nservice_command = [\"ledger\"]\n[groups.votes]\nlimits.Nice = 1",
    );
    assert_command_fails(path, CREATE, "run `stockade fleet keygen`");
    (0..4).for_each(|host| _ = fleet.run_on_host("keygen", host));
    assert_command_fails(path, &CREATE.replace("private", "other"), "does not hold the authority");
    run_command(path, CREATE);
    assert_eq!(fleet.read_file("fleet/groups/orders.toml"), group_file);
    assert_eq!(fleet.apply_manifest(0), ["created", "unchanged", "unchanged", "changed"]);
    let config = fleet.read_file("state/host0/audit/config.toml");
    assert!(
        config.contains("service.sock") && config.contains(&format!(":{}", fleet.reservation.base_port + 3))
    );
    assert!(fleet.read_file("units/host0/stockade-service@audit.service").contains("ExecStart=\"ledger\""));

    // The host has lost everything but the key.
    fs::remove_dir_all(path.join("state/host0/orders/data")).unwrap();
    fs::remove_file(path.join("state/host0/orders/config.toml")).unwrap();
    assert_eq!(fleet.apply_manifest(0)[1], "created");
    assert!(!path.join("state/host0/orders/data").exists());
}

#[test]
fn another_hosts_name_changes_no_key_and_no_certificate() {
    let fleet = Fleet::install();
    let path = fleet.get_path();
    let read_files =
        || ["fleet/hosts/host0.toml", "state/host1/tls.d/server.pem"].map(|name| fleet.read_file(name));
    let expected = read_files();
    fleet.edit_manifest("{host}", "host1");
    for command in ["keygen", "apply --unit-directory units", "approve"] {
        let arguments = format!("fleet {command} {MANIFEST} --host host0");
        assert_command_fails(path, &arguments, "holds the keys that hosts/host1.toml publishes");
    }
    // Without that file, only the certificates and the published keys show the mistake.
    fs::rename(path.join("fleet/hosts/host1.toml"), path.join("host1.toml")).unwrap();
    let apply = format!("fleet apply {MANIFEST} --host host0 --unit-directory units");
    assert_command_fails(path, &apply, "do not fit this host");
    fleet.edit_manifest("state/host1", "state/unmounted");
    assert_command_fails(path, &format!("fleet keygen {MANIFEST} --host host0"), "--replace-keys");
    assert_eq!(read_files(), expected);

    fs::copy(path.join("fleet/hosts/host0.toml"), path.join("fleet/hosts/host1.toml")).unwrap();
    assert_command_fails(path, CREATE, "for both 127.0.0.1");
}

#[test]
fn keygen_publishes_a_rotated_key_that_only_the_replicas_group_file_has() {
    let mut fleet = start_fleet_with_clients();
    let path = &fleet.get_path().to_owned();
    let profile = "--profile write/profile.toml";
    let key = run_command(path, "keygen --output-file new.key").trim().to_owned();
    let propose = format!("member propose --config state/host0/orders/config.toml --rekey 3,{key} {profile}");
    let id = run_json_command(path, &propose)["id"].as_str().unwrap().to_owned();
    fleet.stop_host(3);
    for host in 1..3 {
        run_command(
            path,
            &format!("member approve --force --config state/host{host}/orders/config.toml {id} {profile}"),
        );
    }
    fs::rename(path.join("new.key"), path.join("state/host3/orders/replica.key")).unwrap();
    assert_command_fails(path, &format!("fleet keygen {MANIFEST} --host host3"), "stockade group update");
    let update = &format!("group update --group state/host3/orders/group.toml {profile}");
    wait_until("the epoch is stored", || run_json_command(path, update)["epoch"] == 1);
    assert_eq!(fleet.run_on_host("keygen", 3)["instances"]["orders"]["public_key"], key);
}

#[test]
fn apply_keeps_a_recovery_that_discarded_an_epoch_of_the_fleets_group_file() {
    let mut fleet = Fleet::install();
    let path = &fleet.get_path().to_owned();
    let (group, profile) = ("--group fleet/groups/orders.toml", "--profile state/host0/profile.toml");
    let format_config = |host| format!("--config state/host{host}/orders/config.toml");
    let options = "--authority-directory private --name monitor --role monitor --output-directory monitor";
    run_command(path, &format!("fleet issue-client {MANIFEST} {options}"));
    (0..4).for_each(|host| fleet.start_host(host));
    fleet.wait_until_healthy(0);
    run_command(path, &format!("submit {group} {profile} hello"));
    run_command(path, &format!("backup create {} --output-directory backup", format_config(0)));
    fleet.edit_manifest("[groups.orders]", "[groups.orders]\nparameters.block_interval_ms = 30");
    (0..3).for_each(|host| _ = fleet.run_on_host("approve", host));
    let update = &format!("group update {group} {profile}");
    wait_until("the epoch is stored", || run_json_command(path, update)["epoch"] == 1);
    for host in 0..4 {
        fleet.stop_host(host);
        fs::remove_dir_all(path.join(format!("state/host{host}/orders/data"))).unwrap();
    }
    let plan = "--backup backup --plan recovery.plan";
    run_command(path, &format!("recovery plan {group} {plan} --discard-later-epochs"));
    for host in [0, 1, 2, 0, 1, 2] {
        run_command(path, &format!("recovery sign {} {plan}", format_config(host)));
    }
    run_command(path, &format!("recovery apply {} {plan}", format_config(0)));
    let recovered_text = fleet.read_file("state/host0/orders/group.toml");
    assert_eq!(fleet.apply_manifest(0), ["unchanged"; 3]);
    assert_eq!(fleet.read_file("state/host0/orders/group.toml"), recovered_text);

    fleet.apply_manifest(1);
    fs::write(path.join("fleet/groups/orders.toml"), recovered_text).unwrap();
    let apply = format!("fleet apply {MANIFEST} --host host1 --unit-directory units/host1");
    assert_command_fails(path, &apply, "run `stockade recovery apply` for this replica");
}

#[test]
fn a_restored_key_gets_no_voting_disk_in_place_of_a_new_one() {
    let fleet = Fleet::install();
    let (path, key) = (fleet.get_path(), fleet.read_file("state/host0/orders/replica.key"));
    fs::remove_dir_all(path.join("state/host0")).unwrap();
    fs::remove_file(path.join("fleet/hosts/host0.toml")).unwrap();
    fleet.edit_manifest("[groups.payments]\nsettings.max_disk_bytes = 1_000_000_000\n[groups.votes]", "");
    fleet.run_on_host("keygen", 0);
    fs::write(path.join("state/host0/orders/replica.key"), key).unwrap();
    fleet.run_on_host("keygen", 0);
    run_command(path, CREATE);
    assert_eq!(fleet.apply_manifest(0), ["created"]);
    assert!(!path.join("state/host0/orders/data").exists());
}

#[test]
fn overlapping_and_interrupted_commands_leave_every_data_directory() {
    let fleet = Fleet::new();
    let path = fleet.get_path();
    let names: Vec<_> = (0..20).map(|index| format!("group{index}")).collect();
    fleet.edit_manifest(
        "[groups.votes]",
        &names.iter().map(|name| format!("[groups.{name}]\n")).collect::<String>(),
    );
    // The first write of a key fails, as on a full disk.
    fs::create_dir_all(path.join("state/host0")).unwrap();
    let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" fleet keygen {MANIFEST} --host host0");
    let mut shell = std::process::Command::new("sh");
    assert!(
        !shell
            .args(["-c", &script])
            .arg(get_binary_path())
            .current_dir(path)
            .output()
            .unwrap()
            .status
            .success()
    );
    (0..4).for_each(|host| _ = fleet.run_on_host("keygen", host));
    // The PEM files of a second `create` have a byte order mark.
    run_command(path, CREATE);
    let authority = "fleet/certificates/write-ca.pem";
    fs::write(path.join(authority), format!("\u{feff}{}", fleet.read_file(authority))).unwrap();
    run_command(path, CREATE);

    // The link keeps the marker's identity.
    let marker_path = path.join("state/host0/orders/key-is-unused");
    fs::hard_link(&marker_path, path.join("marker")).unwrap();
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(|| fleet.apply_manifest(0)))));
    assert!(names.iter().all(|name| path.join(format!("state/host0/{name}/data/log")).exists()));

    // A command was killed between the data directory and the configuration.
    fs::rename(path.join("marker"), marker_path).unwrap();
    fs::remove_file(path.join("state/host0/orders/config.toml")).unwrap();
    assert_eq!(fleet.apply_manifest(0)[names.len()], "created");
}

#[test]
fn restored_state_directory_gets_no_voting_data_directory() {
    let fleet = Fleet::new();
    let path = fleet.get_path();
    (0..4).for_each(|host| _ = fleet.run_on_host("keygen", host));
    assert!(
        Command::new("cp").args(["-a", "state/host0", "copy"]).current_dir(path).status().unwrap().success()
    );
    run_command(path, CREATE);
    fleet.apply_manifest(0);
    fs::remove_dir_all(path.join("state/host0")).unwrap();
    fs::rename(path.join("copy"), path.join("state/host0")).unwrap();
    let arguments = format!("fleet apply {MANIFEST} --host host0 --unit-directory units/host0");
    assert_command_fails(path, &arguments, "key-is-unused is not the file that `fleet keygen` wrote");
    for name in GROUP_NAMES {
        fs::remove_file(path.join(format!("state/host0/{name}/key-is-unused"))).unwrap();
    }
    fleet.apply_manifest(0);
    assert!(!path.join("state/host0/orders/data/log").exists());
}

#[test]
fn leaving_hosts_approve_and_the_leader_order_is_kept() {
    let mut fleet = Fleet::new();
    let path = &fleet.get_path().to_owned();
    fleet.edit_manifest("\"host3\"]", "\"host3\", \"host4\"]");
    (0..5).for_each(|host| _ = fleet.run_on_host("keygen", host));
    run_command(path, CREATE);
    (0..5).for_each(|host| _ = fleet.apply_manifest(host));
    let options = "--authority-directory private --name monitor --role monitor --output-directory monitor";
    run_command(path, &format!("fleet issue-client {MANIFEST} {options}"));
    (0..5).for_each(|host| fleet.start_host(host));
    fleet.wait_until_healthy(0);
    run_command(path, "drain --timeout-s 60 --config state/host0/votes/config.toml");
    run_command(path, "drain --undo --config state/host0/votes/config.toml");

    let check = "config check --config state/host0/votes/config.toml";
    let get_memory_bytes = || run_json_command(path, check)["worst_case"]["memory_bytes"].as_u64().unwrap();
    let first_memory_bytes = get_memory_bytes();
    let settings = "]\nleader_order = [0, 1, 2, 3]\nparameters.max_live_messages = 20_000_000";
    fleet.edit_manifest(", \"host4\"]", settings);
    for (host, expected) in
        [(4, "pending"), (0, "pending"), (1, "pending"), (2, "adopted"), (4, "not_member")]
    {
        assert_eq!(list_states(&fleet.run_on_host("approve", host)), [expected; 3]);
    }
    fleet.wait_until_healthy(1);
    assert_eq!(list_states(&fleet.run_on_host("approve", 3)), ["unchanged"; 3]);
    assert!(get_memory_bytes() > first_memory_bytes, "the group file is outdated, but the replica is not");

    wait_until("the departed replicas are disabled", || {
        fleet.apply_manifest(4);
        !fleet.read_file("units/host4/stockade.target").contains("Wants=")
    });

    let submit =
        "submit hello --timeout-s 5 --group fleet/groups/votes.toml --profile state/host4/profile.toml";
    fleet.stop_host(4);
    run_command(path, &submit.replace("-s 5", "-s 60"));
    fleet.edit_manifest("host4.address", "# host4.address");
    run_command(path, CREATE);
    (0..4).for_each(|host| _ = fleet.apply_manifest(host));
    for child in fleet.replicas.values() {
        kill(Pid::from_raw(child.id() as i32), Signal::SIGHUP).unwrap();
    }
    wait_until("the host that has left is refused", || {
        !create_command(path, submit).output().unwrap().status.success()
    });
    run_command(path, &submit.replace("host4", "host0").replace("-s 5", "-s 60"));
}

#[test]
fn start_fails_if_a_unit_does_not_start() {
    let fleet = Fleet::install();
    let path = fleet.get_path();
    let script =
        "#!/bin/sh\necho \"$@\" >> calls\ncase \"$*\" in start*stockade@votes.service*) exit 1; esac\n";
    fs::write(path.join("script"), script).unwrap();
    // A file that this process has opened for writing may not be executable while another test forks.
    let mut install = std::process::Command::new("install");
    assert!(install.args(["script", "systemctl"]).current_dir(path).status().unwrap().success());
    let arguments = format!("fleet apply {MANIFEST} --host host0 --unit-directory units/host0 --start");
    let output = create_command(path, &arguments).env("PATH", path).output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("a unit did not start")
    );
    assert!(fleet.read_file("calls").starts_with("daemon-reload\nenable --now stockade.target\n"));
}

#[test]
fn mistakes_in_the_manifest_are_named() {
    let fleet = Fleet::new();
    let (path, original) = (fleet.get_path(), fleet.read_file("fleet/fleet.toml"));
    for (text, replacement, expected) in [
        ("\"host3\"]", "\"host0\"]", "host \"host0\" has 2 members"),
        ("\"host3\"]", "\"host9\"]", "host \"host9\" is not in"),
        (", \"host3\"]", "]", "hosts has 3 entries"),
        ("127.0.0.2", "127.0.0.1", "have the same address"),
        ("127.0.0.2", "127.0.0.2:7000", "without a port"),
        ("groups.votes", "groups.\"../votes\"", "lowercase letters"),
        ("retention_s", "retention", "unknown field `retention`"),
        ("max_disk_bytes", "replica", "settings.replica is generated"),
        ("CPUQuota", "ExecStart", "\"ExecStart\" is not one of"),
        ("50%", "half", "CPUQuota = \"half\" is not"),
        ("../state", "state", "must hold no private key"),
        ("base_port", "format_version = 2\nbase_port", "format_version 2"),
    ] {
        fs::write(path.join("fleet/fleet.toml"), original.replace(text, replacement)).unwrap();
        assert_command_fails(path, &format!("fleet keygen {MANIFEST} --host host0"), expected);
    }
    assert_eq!(list_files(path.into()).len(), 1);
}

#[test]
fn apply_installs_denied_keys_on_a_departing_host() {
    let fleet = Fleet::install();
    fleet.edit_manifest("\"host3\"]", "\"host4\"]");
    fleet.run_on_host("keygen", 4);
    let certificate = fleet.read_file("state/host0/tls.d/client.pem");
    fs::write(fleet.get_path().join("fleet/certificates/denied-keys.pem"), &certificate).unwrap();
    run_command(fleet.get_path(), CREATE);
    let denies_key = |host| {
        fleet.apply_manifest(host);
        fleet.read_file(&format!("state/host{host}/tls.d/denied-keys.pem")).contains(certificate.trim())
    };
    assert!(denies_key(2));
    assert!(denies_key(3), "the departing host lacks the denied key");
}

#[test]
fn group_that_leaves_the_manifest_is_no_prometheus_target() {
    let fleet = Fleet::install();
    fleet.edit_manifest("[groups.votes]", "");
    run_command(fleet.get_path(), CREATE);
    let targets = fs::read_to_string(fleet.get_path().join("fleet/targets/votes.json")).unwrap_or_default();
    assert!(!targets.contains("127.0.0.1"), "the removed group is still a target");
}

#[test]
fn create_accepts_an_authority_whose_file_ends_with_a_blank_line() {
    let fleet = Fleet::install();
    fs::write(fleet.get_path().join("private/server.pem"), fleet.read_file("private/server.pem") + "\n")
        .unwrap();
    run_command(fleet.get_path(), CREATE);
}

#[test]
fn doctor_names_a_client_key_that_does_not_match_its_certificate() {
    let fleet = Fleet::install();
    let arguments = "doctor --group fleet/groups/orders.toml --profile state/host0/profile.toml \
                     --tls-key-file state/host1/tls.d/host.key";
    let output = create_command(fleet.get_path(), arguments).output().unwrap();
    assert!(!String::from_utf8_lossy(&output.stdout).contains("UNREACHABLE"), "doctor blames the group");
    assert_command_fails(fleet.get_path(), arguments, "host.key");
}

#[test]
fn departing_host_is_renewed_and_enabled_while_it_is_a_member() {
    let fleet = Fleet::install();
    let certificate = fleet.read_file("state/host3/tls.d/server.pem");
    fleet.edit_manifest("\"host3\"]", "\"host4\"]");
    fleet.edit_manifest("[groups.votes]", "");
    fleet.run_on_host("keygen", 4);
    run_command(fleet.get_path(), CREATE);
    fleet.apply_manifest(3);
    assert_ne!(fleet.read_file("state/host3/tls.d/server.pem"), certificate);
    let target = fleet.read_file("units/host3/stockade.target");
    assert!(target.contains("stockade@orders.service") && !target.contains("votes"), "{target}");
}

#[test]
fn create_refuses_malformed_denied_keys_and_accepts_thousands() {
    let fleet = Fleet::install();
    let (path, denied_path) = (fleet.get_path(), fleet.get_path().join("fleet/certificates/denied-keys.pem"));
    let certificate = fleet.read_file("state/host1/tls.d/client.pem");
    fs::write(&denied_path, &certificate[..100]).unwrap();
    assert_command_fails(path, CREATE, "denied-keys.pem");
    let apply = format!("fleet apply {MANIFEST} --host host0 --unit-directory units/host0");
    let output = create_command(path, &apply).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(error.contains("denied-keys.pem") && !error.contains("keygen"), "{error}");
    fs::write(&denied_path, certificate.repeat(3_000)).unwrap();
    run_command(path, CREATE);
    fleet.apply_manifest(0);
}

#[test]
fn former_key_of_a_rebuilt_host_is_denied() {
    let fleet = Fleet::install();
    let path = fleet.get_path();
    fs::rename(path.join("state/host3"), path.join("lost")).unwrap();
    fleet.run_on_host("keygen --replace-keys", 3);
    (0..2).for_each(|_| _ = run_command(path, CREATE));
    let former_key = rcgen::KeyPair::from_pem(&fleet.read_file("lost/tls.d/host.key")).unwrap();
    assert_eq!(fleet.read_file("fleet/certificates/denied-keys.pem"), former_key.public_key_pem());
}

#[test]
fn repeated_issue_client_renews_only_the_same_client() {
    let fleet = Fleet::install();
    let options = "--authority-directory private --name alice --role read --output-directory client";
    let arguments = format!("fleet issue-client {MANIFEST} {options}");
    let [first, second] = [(); 2].map(|()| {
        run_command(fleet.get_path(), &arguments);
        (fleet.read_file("client/client.key"), fleet.read_file("client/client.pem"))
    });
    assert!(first.0 == second.0 && first.1 != second.1);
    for (original, replacement) in [("alice", "bob"), ("read", "write")] {
        assert_command_fails(fleet.get_path(), &arguments.replace(original, replacement), "already exists");
    }
    fs::write(fleet.get_path().join("fleet/certificates/denied-keys.pem"), first.1).unwrap();
    assert_command_fails(fleet.get_path(), &arguments, "client.key is denied in");
}

/// The members accept only the renewed certificate, as they do after the expiry of the former one.
#[test]
fn follower_calls_the_members_with_a_reloaded_certificate() {
    let mut fleet = Fleet::new();
    let (path, port) = (&fleet.get_path().to_owned(), fleet.reservation.base_port);
    let follower =
        format!("[followers.archive]\ngroup = 'orders'\nhost = 'host4'\nport = {port}\n[groups.votes]");
    fleet.edit_manifest("[groups.votes]", &follower);
    (0..5).for_each(|host| _ = fleet.run_on_host("keygen", host));
    run_command(path, CREATE);
    fleet.apply_manifest(4);
    fleet.start_instances(4, &["archive.follower"]);
    wait_until("the follower has started", || fleet.read_file("archive.follower-4.log").contains("started"));

    for name in ["private/write.key", "private/write.pem", "fleet/certificates/write-ca.pem"] {
        fs::remove_file(path.join(name)).unwrap();
    }
    run_command(path, CREATE);
    (0..5).for_each(|host| _ = fleet.apply_manifest(host));
    (0..4).for_each(|host| fleet.start_instances(host, &["orders"]));
    kill(Pid::from_raw(fleet.replicas[&(4, "archive.follower")].id() as i32), Signal::SIGHUP).unwrap();
    let options = "--profile state/host0/profile.toml --group fleet/groups/orders.toml";
    wait_until("the follower copies from a member", || {
        create_command(path, &format!("submit hello {options}")).output().unwrap().status.success()
            && fleet.read_file("archive.follower-4.log").contains(r#""upstream":"#)
    });
    let arguments = format!("subscribe --count 1 --follower https://127.0.0.5:{port} {options}");
    assert!(run_command(path, &arguments).contains("hello"));
}

#[test]
#[should_panic(expected = "a host writes to a group that it has no instance of")]
fn certificate_of_a_host_is_valid_only_in_its_groups() {
    let mut fleet = Fleet::new();
    let path = &fleet.get_path().to_owned();
    fleet.edit_manifest("[groups.votes]", "[groups.votes]\nhosts = ['host0', 'host1', 'host2', 'host4']");
    (0..5).for_each(|host| _ = fleet.run_on_host("keygen", host));
    run_command(path, CREATE);
    (0..5).for_each(|host| _ = fleet.apply_manifest(host));
    (0..4).for_each(|host| fleet.start_instances(host, &["orders"]));
    let is_saved = |host| {
        let options = format!("--group fleet/groups/orders.toml --profile state/host{host}/profile.toml");
        create_command(path, &format!("submit hello --timeout-s 60 {options}"))
            .output()
            .unwrap()
            .status
            .success()
    };
    wait_until("the group saves messages", || is_saved(0));
    assert!(!is_saved(4), "a host writes to a group that it has no instance of");
}

/// The edit needs only write access to a host's copy of the public directory, and none to `--authority-directory`.
#[test]
#[should_panic(expected = "an edit without the authority is signed")]
fn approve_signs_no_manifest_that_was_edited_after_create() {
    let fleet = start_fleet_with_clients();
    fleet.edit_manifest("[groups.votes]", "[groups.votes]\nparameters.block_interval_ms = 50");
    let arguments = format!("fleet approve {MANIFEST} --host host0");
    let output = create_command(fleet.get_path(), &arguments).output().unwrap();
    assert!(
        !String::from_utf8_lossy(&output.stdout).contains("Approvals: 1"),
        "an edit without the authority is signed"
    );
}
