//! Members can cause an epoch change every 30 s by rejoining, and a replica keeps every epoch.

use std::sync::Arc;

use stockade_consensus::Phase;
use stockade_simulator::adversaries::sign_vote;
use stockade_types::{testing::TestGroup, *};

fn create_next_proof(group: &TestGroup, previous: &Membership) -> EpochProof {
    let (group_id, number) = (previous.group_id, previous.epoch.number + 1);
    let epoch = Epoch { number, previous: previous.epoch_digest, ..previous.epoch.clone() };
    let closing_header = BlockHeader {
        format_version: FORMAT_VERSION,
        group_id,
        epoch: number - 1,
        view: 0,
        height: number,
        parent: Digest::ZERO,
        timestamp_ms: 0,
        backlog_bytes: 0,
        cut: Vec::new(),
        next_epoch: Some(epoch.compute_digest()),
    };
    let block =
        BlockRef { epoch: number - 1, view: 0, height: number, digest: closing_header.compute_digest() };
    let signatures = previous.members.iter().map(|signer| {
        let vote =
            sign_vote(&group.keys[signer.to_index()], group_id, Phase::Commit, block, Some(Digest::ZERO));
        CommitSignature { signer, attests_summary: true, signature: vote.signature }
    });
    let certificate = Certificate { block, summary: Digest::ZERO, signatures: signatures.collect() };
    EpochProof { closing_header, certificate, epoch }
}

#[test]
fn epoch_with_unchanged_keys_adds_no_key_table() {
    let group = TestGroup::new(40);
    let (mut epochs, proof) = (group.epochs.clone(), Arc::new(create_next_proof(&group, &group.membership)));
    // The first check initializes static tables.
    epochs.verify_certificate(&proof.certificate).unwrap();
    let allocations = allocation_counter::measure(|| epochs.append_proof(proof.clone()).unwrap());
    assert!(allocations.bytes_current < 10_000, "{allocations:?}");
}
