//! Vectors of result proofs.

use std::sync::Arc;

use serde_json::{Value, json};
use stockade_types::*;

use crate::fixture::{Fixture, check_result, edit_copy, to_replica};

/// Describes the proof of the result at index 102, in a block whose five messages have the indexes 100 to 104.
#[derive(Clone)]
pub struct ResultSpec {
    pub block_epoch: u64,
    pub height: u64,
    pub signing_epoch: u64,
    pub signing_id: Digest,
    pub signers: Vec<usize>,
    /// The further blocks of the statement.
    pub earlier_block_count: u64,
}

const RESULT: &[u8] = b"result 2";

fn create_proof(fixture: &Fixture, spec: &ResultSpec) -> ResultProof {
    let ids: Vec<_> = (0..5).map(|number| fixture.create_message(number).get_id()).collect();
    let leaves = (0..)
        .zip(&ids)
        .map(|(number, &id)| compute_result_leaf(100 + number, id, format!("result {number}").as_bytes()));
    let (tree, header) =
        (MerkleTree::from_leaves(leaves.collect()), fixture.create_header(spec.block_epoch, spec.height));
    let summary = DeliverySummary {
        previous: Digest([8; 32]),
        height: spec.height,
        block: header.compute_digest(),
        timestamp_ms: header.timestamp_ms,
        first_index: 100,
        message_count: 5,
        root: MerkleTree::from_leaves(ids.clone()).get_root(),
    };
    let create_earlier_block =
        |height| BlockResults { height, summary_digest: Digest([3; 32]), root: Digest([4; 32]) };
    let mut blocks =
        Vec::from_iter((spec.height - spec.earlier_block_count..spec.height).map(create_earlier_block));
    blocks.push(BlockResults::new(&summary, tree.get_root()));
    let (statement, position) = (ResultStatement::from_blocks(&blocks), blocks.len() - 1);
    let sign = |&signer: &usize| {
        (
            to_replica(signer),
            fixture.get_key(spec.signing_epoch, signer).sign_statement(spec.signing_id, &statement),
        )
    };
    let certificate = ResultCertificate {
        epoch: spec.signing_epoch,
        statement,
        signatures: spec.signers.iter().map(sign).collect(),
    };
    let path = BlockResults::build_tree(&blocks).get_path(position);
    ResultProof {
        format_version: FORMAT_VERSION,
        inclusion: Inclusion { message_id: ids[2], index: 102, path: tree.get_path(2) },
        proof: Arc::new(BlockResultProof {
            summary,
            root: tree.get_root(),
            position: position as u32,
            path,
            certificate,
        }),
    }
}

fn describe_case(
    epochs: &EpochChain,
    name: &str,
    (result, proof): (&[u8], ResultProof),
    expected_error: Option<&str>,
) -> Value {
    let is_valid = check_result(name, &proof.verify(epochs, result), expected_error);
    let mut vector = json!({"name": name, "is_valid": is_valid, "result": hex::encode(result), "result_proof": hex::encode(encode(&proof))});
    if is_valid {
        let rests_on_retired_keys = proof.proof.certificate.rests_on_retired_keys(epochs);
        assert_eq!(rests_on_retired_keys, name.contains("retired"), "case {name:?}");
        vector["message_id"] = json!(proof.inclusion.message_id);
        vector["index"] = json!(proof.inclusion.index);
        vector["height"] = json!(proof.proof.summary.height);
        vector["rests_on_retired_keys"] = json!(rests_on_retired_keys);
    }
    vector
}

fn create_spec(fixture: &Fixture) -> ResultSpec {
    let (signing_id, signers) = (fixture.group_id, vec![4, 2, 3]);
    ResultSpec { block_epoch: 0, height: 5, signing_epoch: 0, signing_id, signers, earlier_block_count: 0 }
}

pub fn create_result_vectors(fixture: &Fixture) -> Vec<Value> {
    let spec = create_spec(fixture);
    let vary_spec = |edit: &dyn Fn(&mut ResultSpec)| create_proof(fixture, &edit_copy(&spec, edit));
    let (single, listed) = (create_proof(fixture, &spec), vary_spec(&|spec| spec.earlier_block_count = 2));
    let edit_block = |proof: &ResultProof, edit: &dyn Fn(&mut BlockResultProof)| {
        edit_copy(proof, |proof| edit(Arc::make_mut(&mut proof.proof)))
    };
    let cases = [
        ("statement of one block", single.clone(), None),
        ("statement of three blocks", listed.clone(), None),
        (
            "signed in a later epoch, with a new key",
            vary_spec(&|spec| (spec.signing_epoch, spec.signers) = (2, vec![1, 2])),
            None,
        ),
        ("two retired keys and one current key", vary_spec(&|spec| spec.signers = vec![0, 1, 2]), None),
        (
            "unknown format version",
            edit_copy(&single, |proof| proof.format_version = 2),
            Some("format_version"),
        ),
        ("wrong index", edit_copy(&single, |proof| proof.inclusion.index += 1), Some("Merkle path")),
        (
            "wrong message id",
            edit_copy(&single, |proof| proof.inclusion.message_id.0[0] ^= 1),
            Some("Merkle path"),
        ),
        (
            "edited summary",
            edit_block(&single, &|block| block.summary.timestamp_ms += 1),
            Some("does not include"),
        ),
        ("wrong position", edit_block(&listed, &|block| block.position = 1), Some("does not include")),
        ("two of three signatures", vary_spec(&|spec| spec.signers.truncate(2)), Some("needs 3")),
        ("repeated signer", vary_spec(&|spec| spec.signers[2] = 4), Some("repeated")),
        (
            "removed signer",
            vary_spec(&|spec| (spec.signing_epoch, spec.signers[0]) = (1, 0)),
            Some("not a member"),
        ),
        (
            "invalid signature beyond f + 1",
            edit_block(&vary_spec(&|spec| spec.signers.push(6)), &|block| {
                block.certificate.signatures[3].1.0[32] ^= 1
            }),
            Some("invalid signature"),
        ),
        (
            "signing id of another group",
            vary_spec(&|spec| spec.signing_id = Digest([5; 32])),
            Some("invalid signature"),
        ),
        (
            "block after the epoch closed",
            vary_spec(&|spec| (spec.block_epoch, spec.height) = (1, 11)),
            Some("outside epoch"),
        ),
        ("other block at the closing height", vary_spec(&|spec| spec.height = 10), Some("ancestor")),
        ("unknown epoch", vary_spec(&|spec| spec.signing_epoch = 3), Some("newest known")),
    ];
    let vectors =
        cases.map(|(name, proof, error)| describe_case(&fixture.epochs, name, (RESULT, proof), error));
    let changed =
        describe_case(&fixture.epochs, "changed result", (b"result 3", single), Some("Merkle path"));
    vectors.into_iter().chain([changed]).collect()
}

/// `epochs` has a recovery that kept a block at height 5, replaced that at height 6, and closed epoch 1 at height 12.
pub fn create_recovered_result_vectors(fixture: &Fixture, epochs: &EpochChain) -> Vec<Value> {
    let (spec, new_id) = (create_spec(fixture), epochs.get_newest().signing_id);
    let later = ResultSpec { block_epoch: 2, height: 13, signing_epoch: 2, ..spec.clone() };
    let cases = [
        ("kept block", spec.clone(), None),
        (
            "lost block at the height of a kept block",
            ResultSpec { height: 6, ..spec.clone() },
            Some("ancestor"),
        ),
        (
            "lost block above the closing block",
            ResultSpec { block_epoch: 1, signing_epoch: 1, ..later.clone() },
            Some("outside epoch"),
        ),
        ("lost block of an epoch with a reused number", later.clone(), Some("invalid signature")),
        ("block after the recovery", ResultSpec { signing_id: new_id, ..later }, None),
    ];
    cases
        .map(|(name, spec, error)| describe_case(epochs, name, (RESULT, create_proof(fixture, &spec)), error))
        .into()
}
