//! A group of four grows to ten, whose `f` hostile members can be a quorum of its first epoch.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use stockade_node::read_key_file;
use stockade_types::*;

use crate::{
    backup_ranges::{
        save_expiring_message, start_group_with_archive_and_options, wait_until_pruned, wait_until_served,
    },
    harness::*,
};

/// The launcher's ids of members 4 to 9, which are above the first members' peer ports.
const LEARNER_IDS: std::ops::Range<usize> = 8..14;
const FOLLOWER: usize = 14;

/// The new members have the settings of member 0.
fn grow_to_ten_members(group: &mut Group) {
    let (path, peer_base_port) = (group.get_path().to_owned(), reserve_base_port());
    let changes = String::from_iter(LEARNER_IDS.map(|id| {
        let key = run_command(&path, &format!("keygen --output-file {id}.key"));
        let (peer_port, address) = (peer_base_port + id as u16, group.get_address(id));
        format!(" --add-learner {},{},127.0.0.1:{peer_port},{address}", id - REPLICA_COUNT, key.trim())
    }));
    let proposal =
        run_json_command(&path, &format!("member propose --config replica-0/config.toml{changes}"));
    for approver in [1, 2] {
        let id = proposal["id"].as_str().unwrap();
        run_command(&path, &format!("member approve --config replica-{approver}/config.toml {id}"));
    }
    for id in LEARNER_IDS {
        let options = format!("--key-file {id}.key --output-directory replica-{id}");
        run_command(
            &path,
            &format!(
                "replica init --learner --group group.toml --settings-from replica-0/config.toml {options}"
            ),
        );
        group.start_replica(id);
    }
    wait_until("the learners are ready members", || {
        LEARNER_IDS.into_iter().all(|id| {
            let (_, status) = group.get(id, "/v1/status");
            status["epoch"].as_u64() >= Some(1) && status["is_ready"] == true
        })
    });
    run_command(&path, "group update --group group.toml");
    assert_eq!(group.read_epochs().get_newest().thresholds.max_faulty, 3);
}

fn read_member_key(group: &Group, replica: usize) -> SecretKey {
    read_key_file(&group.get_path().join(format!("replica-{replica}/replica.key"))).unwrap()
}

/// Returns the document of another message in the block of `reply`, which members 0 to 2 have signed with their keys.
pub fn forge_receipt(group: &Group, keys: &[SecretKey; 3], reply: &Value) -> Value {
    let mut receipt: Receipt =
        borsh::from_slice(&BASE64_STANDARD.decode(reply["receipt"].as_str().unwrap()).unwrap()).unwrap();
    let message_id = Digest([7; 32]);
    let root = MerkleTree::from_leaves(vec![message_id]).get_root();
    let summary = DeliverySummary { root, message_count: 1, ..receipt.proof.summaries[0] };
    let block = BlockRef { epoch: 0, view: 0, height: summary.height, digest: summary.block };
    let statement = CommitStatement { block, summary: Some(summary.compute_digest()) };
    let signing_id = group.read_epochs().get_genesis().signing_id;
    let signatures = Vec::from_iter(keys.iter().enumerate().map(|(index, key)| CommitSignature {
        signer: ReplicaId::from_index(index),
        attests_summary: true,
        signature: key.sign_statement(signing_id, &statement),
    }));
    let certificate = Certificate { block, summary: summary.compute_digest(), signatures };
    receipt.proof = BlockProof { summaries: vec![summary], certificate }.into();
    receipt.inclusion = Inclusion { message_id, index: summary.first_index, path: Vec::new() };
    json!({"receipt": BASE64_STANDARD.encode(encode(&receipt))})
}

/// Returns a complaint certificate of epoch 0 against member 0, which members 1 and 2 have signed.
fn forge_evidence(group: &Group) -> Value {
    let (epochs, accused) = (group.read_epochs(), ReplicaId::from_index(0));
    let (class, reason, timestamp_ms) = (Class::Blamable, Reason::WrongDigest, 1_000);
    let complaints = Vec::from_iter([1, 2].map(|replica| {
        let (accuser, expires_at_ms) = (ReplicaId::from_index(replica), timestamp_ms + 1_000);
        let statement =
            ComplaintStatement { epoch: 0, accuser, accused, class, reason, timestamp_ms, expires_at_ms };
        let signature = read_member_key(group, replica).sign_statement(epochs.get_group_id(), &statement);
        Complaint { statement, signature }
    }));
    let certificate = ComplaintCertificate { epoch: 0, timestamp_ms, accused, class, complaints };
    json!(EvidenceDocument::new(Evidence::ComplaintCertificate(certificate), &epochs))
}

/// Only the archive, member 3, keeps the first message.
#[test]
fn grown_group_proves_its_pruned_history_and_nothing_that_f_of_its_first_members_sign() {
    let mut group = start_group_with_archive_and_options("");
    let (path, reply) = (group.get_path().to_owned(), save_expiring_message(&group, b"archived"));
    wait_until_pruned(&group, reply["height"].as_u64().unwrap());
    let forged = forge_receipt(&group, &[0, 1, 2].map(|replica| read_member_key(&group, replica)), &reply);
    for (name, document) in [("saved", &reply), ("forged", &forged), ("evidence", &forge_evidence(&group))] {
        fs::write(path.join(format!("{name}.json")), document.to_string()).unwrap();
        run_command(&path, &format!("verify --group group.toml {name}.json"));
    }
    grow_to_ten_members(&mut group);

    assert_command_fails(&path, "verify --group group.toml evidence.json", "could be all of its accusers");
    assert_command_fails(
        &path,
        "verify --group group.toml --confirm evidence.json",
        "0 current members list",
    );
    assert_command_fails(&path, "verify --group group.toml forged.json", "the group has grown since");
    assert_command_fails(
        &path,
        "verify --group group.toml --confirm forged.json",
        "its log has another block",
    );

    let result = run_json_command(&path, "verify --group group.toml --confirm saved.json");
    assert_eq!([&result["needs_confirmation"], &result["is_confirmed"]], [true; 2]);
    let message = run_json_command(&path, "subscribe --group group.toml --from-index 0 --count 1");
    assert_eq!(message["message_id"], reply["message_id"]);
    group.start_follower(FOLLOWER, "");
    wait_until_served(&group, FOLLOWER, &reply);
}
