//! Valid values to start from, and a seeded property runner.

use std::sync::Arc;

use proptest::{
    prelude::*,
    test_runner::{Config, RngSeed},
};
use stockade_types::{testing::TestGroup, *};

pub fn create_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

pub fn draw_bytes(max_length: usize) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(any::<u8>(), 0..=max_length)
}

pub fn create_leaves(leaf_count: u64) -> Vec<Digest> {
    (0..leaf_count).map(|index| Digest::of_value("test/leaf", &index)).collect()
}

pub fn sign_certificate(
    group: &TestGroup,
    signers: impl IntoIterator<Item = usize>,
    block: BlockRef,
    summary: Digest,
) -> Certificate {
    let statement = CommitStatement { block, summary: Some(summary) };
    let signatures = signers.into_iter().map(|index| CommitSignature {
        signer: ReplicaId::from_index(index),
        attests_summary: true,
        signature: group.keys[index].sign_statement(group.epochs.get_group_id(), &statement),
    });
    Certificate { block, summary, signatures: signatures.collect() }
}

/// Returns the proof that the lowest quorum of `previous` adopted `members` at `height`.
pub fn create_epoch_proof(
    group: &TestGroup,
    previous: &Epoch,
    members: &[usize],
    height: u64,
) -> Arc<EpochProof> {
    let epoch = Epoch {
        number: previous.number + 1,
        previous: previous.compute_digest(),
        leader_order: members.iter().map(|&index| ReplicaId::from_index(index)).collect(),
        members: members.iter().map(|&index| group.membership.epoch.members[index].clone()).collect(),
        ..previous.clone()
    };
    let closing_header = BlockHeader {
        format_version: FORMAT_VERSION,
        group_id: group.epochs.get_group_id(),
        epoch: previous.number,
        view: 0,
        height,
        parent: Digest([1; 32]),
        timestamp_ms: height,
        backlog_bytes: 0,
        cut: Vec::new(),
        next_epoch: Some(epoch.compute_digest()),
    };
    let block = BlockRef { epoch: previous.number, view: 0, height, digest: closing_header.compute_digest() };
    let quorum = Thresholds::from_member_count(previous.members.len()).quorum;
    let signers = previous.members.iter().take(quorum).map(|member| member.replica.to_index());
    let certificate = sign_certificate(group, signers, block, Digest::ZERO);
    Arc::new(EpochProof { closing_header, certificate, epoch })
}

/// Returns a receipt for index 105, in a block of 11 messages that the second block after it certifies.
pub fn create_receipt(group: &TestGroup) -> Receipt {
    let leaves = create_leaves(11);
    let tree = MerkleTree::from_leaves(leaves.clone());
    let mut summaries = vec![DeliverySummary {
        previous: Digest([2; 32]),
        height: 7,
        block: Digest([7; 32]),
        timestamp_ms: 1000,
        first_index: 100,
        message_count: 11,
        root: tree.get_root(),
    }];
    for height in [8, 9] {
        let parent = summaries[summaries.len() - 1];
        summaries.push(DeliverySummary {
            previous: parent.compute_digest(),
            height,
            block: Digest([height as u8; 32]),
            first_index: parent.get_end_index(),
            message_count: 0,
            root: Digest::ZERO,
            ..parent
        });
    }
    let block = BlockRef { epoch: 0, view: 3, height: 9, digest: summaries[2].block };
    let certificate = group.create_certificate(block, summaries[2].compute_digest());
    Receipt {
        format_version: FORMAT_VERSION,
        inclusion: Inclusion { message_id: leaves[5], index: 105, path: tree.get_path(5) },
        proof: Arc::new(BlockProof { summaries, certificate }),
    }
}
