//! Operator changes, and a proven fault with its reinstatement.

use std::{
    fs,
    net::{TcpListener, UdpSocket},
    path::Path,
    time::UNIX_EPOCH,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::sys::signal::Signal;
use serde_json::json;
use stockade_node::read_key_file;
use stockade_types::{
    BlockRef, Change, ChangeProposal, Digest, PrepareStatement, Proof, Record, ReplicaId, encode,
};

use crate::harness::{
    Group, assert_command_fails, create_request, reserve_base_port, run_command, run_json_command, wait_until,
};

fn create_prepare_proof(group: &Group, signer: usize) -> Record {
    let key = read_key_file(&group.get_path().join(format!("replica-{signer}/replica.key"))).unwrap();
    let [first, second] = [1, 2].map(|digest_byte| {
        let statement = PrepareStatement {
            block: BlockRef { epoch: 0, view: 0, height: 1, digest: Digest([digest_byte; 32]) },
        };
        (statement, key.sign_statement(group.read_epochs().get_group_id(), &statement))
    });
    Record::Proof(Proof::Prepare { signer: ReplicaId::from_index(signer), first, second })
}

#[test]
fn operators_reinstate_rekey_add_and_remove_members() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    let wait_for_state = |group: &Group, replica: usize, state: &str| {
        wait_until(state, || group.get(0, "/v1/status").1["members"][replica]["state"] == state);
    };
    let save_through_replica_3 = |group: &Group, epoch: u64| {
        wait_until("replica 3 is ready in the new epoch", || {
            let (_, status) = group.get(3, "/v1/status");
            status["epoch"] == epoch && status["is_ready"] == true
        });
        group.save_message(3, &create_request(b"message"));
    };
    let generate_key =
        |name: &str| run_command(&path, &format!("keygen --output-file {name}.key")).trim().to_owned();
    assert_command_fails(&path, "member propose --config replica-0/config.toml --remove 3", "member count 3");

    let proof =
        json!({"record": BASE64_STANDARD.encode(encode(&create_prepare_proof(&group, 3)))}).to_string();
    assert_eq!(group.send_request(0, "/v1/records", Some(proof.as_bytes())).0, 200);
    wait_for_state(&group, 3, "disconnected");
    fs::write(path.join("sanction.json"), group.get(0, "/v1/evidence").1["sanctions"][0].to_string())
        .unwrap();
    assert_eq!(run_json_command(&path, "verify --group group.toml sanction.json")["replica"], 3);

    // The reinstatement is epoch 1, and the rejoin that follows it is epoch 2.
    group.adopt_changes("--reinstate 3", 3);
    save_through_replica_3(&group, 2);
    assert_eq!(group.send_request(0, "/v1/records", Some(proof.as_bytes())).0, 400);

    group.adopt_changes(&format!("--rekey 3,{}", generate_key("second")), 3);
    assert_command_fails(
        &path,
        "member propose --config replica-3/config.toml --reinstate 1",
        "not the key of a member",
    );
    group.stop_replica(3, Signal::SIGTERM);
    fs::remove_dir_all(path.join("replica-3")).unwrap();
    run_command(&path, "group update --group group.toml");
    run_command(&path, "replica init --group group.toml --key-file second.key --output-directory replica-3");
    group.start_replica(3);
    save_through_replica_3(&group, 3);

    // The added member does not run, so the quorum of four needs the vote of the new key.
    let (peer_socket, api_listener) =
        (UdpSocket::bind("127.0.0.1:0").unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = format!("{},{}", peer_socket.local_addr().unwrap(), api_listener.local_addr().unwrap());
    group.adopt_changes(&format!("--add 4,{},{addresses}", generate_key("added")), 3);
    save_through_replica_3(&group, 4);
    group.adopt_changes("--remove 4", 4);
    wait_for_state(&group, 4, "removed");
    assert_eq!(run_json_command(&path, "member pending --group group.toml")["proposals"], json!([]));
    group.read_common_log(3);
}

/// Returns the id of a proposal that replica 0 made six days ago, and its approval.
pub fn create_old_proposal(key_path: &Path, group_id: Digest, change: Change) -> (Digest, Record) {
    let (proposer, created_at_ms) =
        (ReplicaId::from_index(0), UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 6 * 86_400_000);
    let proposal = ChangeProposal { base_epoch: 0, proposer, created_at_ms, changes: vec![change] };
    (
        proposal.compute_digest(),
        Record::create_approval(&read_key_file(key_path).unwrap(), group_id, proposer, proposal),
    )
}

#[test]
fn late_key_rotation_waits_for_the_confirmation_of_the_new_key() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    let public_key = run_command(&path, "keygen --output-file new.key").trim().parse().unwrap();
    let change = Change::Rekey { replica: ReplicaId::from_index(3), public_key };
    let (id, record) =
        create_old_proposal(&path.join("replica-0/replica.key"), group.read_epochs().get_group_id(), change);
    let body = json!({"record": BASE64_STANDARD.encode(encode(&record))}).to_string();
    assert_eq!(group.send_request(0, "/v1/records", Some(body.as_bytes())).0, 200);
    wait_until("the proposal is open", || {
        run_json_command(&path, "member pending --group group.toml")["proposals"] != json!([])
    });
    let confirm = format!("member confirm --group group.toml {id} --key-file");
    assert_command_fails(&path, &format!("{confirm} new.key"), "has 1 of 3 approvals");
    let states = [1, 2].map(|replica| {
        run_json_command(&path, &format!("member approve --config replica-{replica}/config.toml {id}"))["state"].clone()
    });
    assert_eq!(states, ["pending", "confirming"]);
    assert_command_fails(&path, &format!("{confirm} replica-3/replica.key"), "no member with public key");

    // The old key still votes, so the group tolerates a fault.
    group.stop_replica(2, Signal::SIGKILL);
    group.save_message(3, &create_request(b"epoch 0"));
    assert_command_fails(&path, &format!("{confirm} new.key"), "needs a quorum of 3");
    group.start_replica(2);
    group.wait_until_ready();

    assert_eq!(run_json_command(&path, &format!("{confirm} new.key"))["epoch"], 1);
    run_command(&path, "group update --group group.toml");
    group.stop_replica(3, Signal::SIGINT);
    fs::rename(path.join("new.key"), path.join("replica-3/replica.key")).unwrap();
    run_command(&path, "replica adopt-key --config replica-3/config.toml");
    group.start_replica(3);
    group.wait_until_ready();
    group.save_message(3, &create_request(b"epoch 1"));
}

/// Returns a running group in which the last `COUNT` members advertise the returned sockets.
fn start_group_with_wrong_addresses<const COUNT: usize>() -> (Group, [UdpSocket; COUNT]) {
    let group = Group::start("");
    let silent_sockets = [(); COUNT].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let epochs = group.read_epochs();
    for (member, socket) in epochs.get_newest().epoch.members[4 - COUNT..].iter().zip(&silent_sockets) {
        let addresses = format!("{},{}", socket.local_addr().unwrap(), member.api_address);
        group.adopt_changes(&format!("--address {},{addresses}", member.replica), 3);
    }
    (group, silent_sockets)
}

/// The change is adopted although nobody has reached the new addresses.
#[test]
fn group_survives_a_restart_after_its_members_advertised_wrong_addresses() {
    let (mut group, _silent_sockets) = start_group_with_wrong_addresses::<4>();
    (0..4).for_each(|replica| _ = group.stop_replica(replica, Signal::SIGINT));
    (0..4).for_each(|replica| group.start_replica(replica));
    let is_ready = (0..100).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        (0..4).any(|replica| group.get(replica, "/readyz").0 == 200)
    });
    assert!(is_ready, "the group has no quorum after the restart");
}

#[test]
fn doctor_reports_advertised_addresses_at_which_no_member_listens() {
    let (group, _silent_sockets) = start_group_with_wrong_addresses::<2>();
    let expected = "members 2, 3 do not answer at their advertised peer addresses";
    wait_until("replica 0 warns", || group.get(0, "/v1/status").1["warnings"].to_string().contains(expected));
    let report = run_command(group.get_path(), "doctor --group group.toml");
    assert!(report.contains("DEGRADED") && report.contains(expected), "{report}");
}

#[test]
fn group_update_reads_the_data_directory_if_no_listed_address_answers() {
    let mut group = Group::start("");
    let (path, new_base_port) = (group.get_path().to_owned(), reserve_base_port());
    let members = group.read_epochs().get_newest().epoch.members.clone();
    let get_new_address = |replica: usize| format!("127.0.0.1:{}", new_base_port + replica as u16);
    let changes: String = (0..4)
        .map(|replica| {
            format!(" --address {replica},{},{}", members[replica].peer_address, get_new_address(replica))
        })
        .collect();
    let proposal =
        run_json_command(&path, &format!("member propose --config replica-0/config.toml{changes}"));
    for replica in 1..3 {
        run_command(
            &path,
            &format!(
                "member approve --config replica-{replica}/config.toml {}",
                proposal["id"].as_str().unwrap()
            ),
        );
    }
    wait_until("every replica has the epoch", || {
        (0..4).all(|replica| group.get(replica, "/v1/status").1["epoch"] == 1)
    });
    group.save_message(0, &create_request(b"syncs the epoch"));
    for (replica, member) in members.iter().enumerate() {
        group.stop_replica(replica, Signal::SIGINT);
        let config_path = path.join(format!("replica-{replica}/config.toml"));
        let config = fs::read_to_string(&config_path).unwrap();
        fs::write(config_path, config.replace(&member.api_address, &get_new_address(replica))).unwrap();
    }
    group.base_port = new_base_port;
    group.start_all();
    assert_command_fails(&path, "group update --group group.toml", "with --config");
    let result = run_json_command(&path, "group update --group group.toml --config replica-0/config.toml");
    assert_eq!((&result["previous_epoch"], &result["epoch"]), (&json!(0), &json!(1)));
    run_command(&path, "member pending --group group.toml");
}

#[test]
fn member_that_missed_the_key_rotation_of_all_others_follows_its_group_file() {
    let mut group = Group::start("");
    let path = group.get_path().to_owned();
    let first_group_file = fs::read(path.join("group.toml")).unwrap();
    // The commands would wait for a stopped replica 3, so it takes part, and then loses its data.
    (0..3).for_each(|replica| crate::retired_keys::replace_key(&mut group, replica));
    group.stop_replica(3, Signal::SIGINT);
    fs::remove_dir_all(path.join("replica-3/data")).unwrap();
    let newest_group_file = fs::read(path.join("group.toml")).unwrap();
    fs::write(path.join("group.toml"), first_group_file).unwrap();
    group.start_replica(3);
    wait_until("replica 3 runs without a quorum", || {
        group.get(3, "/v1/status").1["problem"]["cause"] == "no_quorum"
    });
    fs::write(path.join("group.toml"), newest_group_file).unwrap();
    group.wait_until_ready();
    group.save_message(3, &create_request(b"message"));
}
