//! Vectors of receipts and epoch chains.

use std::sync::Arc;

use serde_json::{Value, json};
use stockade_types::*;

use crate::{
    fixture::{Fixture, check_result, edit_copy},
    results::create_recovered_result_vectors,
};

/// Describes a receipt for one of five messages of a block, which get the indexes 100 to 104.
#[derive(Clone)]
struct ReceiptSpec {
    epoch: u64,
    height: u64,
    leaf_index: usize,
    descendant_count: u64,
    signers: Vec<usize>,
    attester_count: usize,
}

fn create_receipt(fixture: &Fixture, spec: &ReceiptSpec) -> Receipt {
    let ids: Vec<_> = (0..5).map(|number| fixture.create_message(number).get_id()).collect();
    let tree = MerkleTree::from_leaves(ids.clone());
    let mut summaries: Vec<DeliverySummary> = Vec::new();
    for height in spec.height..=spec.height + spec.descendant_count {
        let header = fixture.create_header(spec.epoch, height);
        let previous = summaries.last().map_or(Digest([8; 32]), DeliverySummary::compute_digest);
        let (first_index, message_count, root) =
            if summaries.is_empty() { (100, 5, tree.get_root()) } else { (105, 0, Digest::ZERO) };
        let (block, timestamp_ms) = (header.compute_digest(), header.timestamp_ms);
        summaries.push(DeliverySummary {
            previous,
            height,
            block,
            timestamp_ms,
            first_index,
            message_count,
            root,
        });
    }
    let last = summaries.last().unwrap();
    let block = BlockRef { epoch: spec.epoch, view: 3, height: last.height, digest: last.block };
    let certificate =
        fixture.create_certificate(block, last.compute_digest(), &spec.signers, spec.attester_count);
    let (message_id, path) = (ids[spec.leaf_index], tree.get_path(spec.leaf_index));
    let inclusion = Inclusion { message_id, index: 100 + spec.leaf_index as u64, path };
    Receipt {
        format_version: FORMAT_VERSION,
        inclusion,
        proof: Arc::new(BlockProof { summaries, certificate }),
    }
}

pub fn create_receipt_vectors(fixture: &Fixture) -> Vec<Value> {
    let spec = ReceiptSpec {
        epoch: 0,
        height: 5,
        leaf_index: 2,
        descendant_count: 0,
        signers: vec![5, 1, 2, 3, 4],
        attester_count: 3,
    };
    let vary_spec = |edit: &dyn Fn(&mut ReceiptSpec)| create_receipt(fixture, &edit_copy(&spec, edit));
    let (direct, chained) = (create_receipt(fixture, &spec), vary_spec(&|spec| spec.descendant_count = 2));
    let edit_proof = |receipt: &Receipt, edit: &dyn Fn(&mut BlockProof)| {
        edit_copy(receipt, |receipt| edit(Arc::make_mut(&mut receipt.proof)))
    };
    let resign_other_block = |proof: &mut BlockProof| {
        let block = BlockRef { digest: Digest([1; 32]), ..proof.certificate.block };
        proof.certificate = fixture.create_certificate(block, proof.certificate.summary, &spec.signers, 3);
    };
    let cases = [
        ("certified block", direct.clone(), None),
        ("last leaf, which has no sibling", vary_spec(&|spec| spec.leaf_index = 4), None),
        ("certified descendant", chained.clone(), None),
        ("epoch 2, with a new key", vary_spec(&|spec| (spec.epoch, spec.height) = (2, 21)), None),
        (
            "unknown format version",
            edit_copy(&direct, |receipt| receipt.format_version = 2),
            Some("format_version"),
        ),
        ("wrong index", edit_copy(&direct, |receipt| receipt.inclusion.index += 1), Some("Merkle path")),
        (
            "index beyond the block",
            edit_copy(&direct, |receipt| receipt.inclusion.index += 8),
            Some("Merkle path"),
        ),
        (
            "wrong message id",
            edit_copy(&direct, |receipt| receipt.inclusion.message_id.0[0] ^= 1),
            Some("Merkle path"),
        ),
        (
            "path too long",
            edit_copy(&direct, |receipt| receipt.inclusion.path.push(Digest::ZERO)),
            Some("Merkle path"),
        ),
        ("no summary", edit_proof(&direct, &|proof| proof.summaries.clear()), Some("chain")),
        ("gap in the summaries", edit_proof(&chained, &|proof| _ = proof.summaries.remove(1)), Some("chain")),
        ("edited summary", edit_proof(&direct, &|proof| proof.summaries[0].timestamp_ms += 1), Some("chain")),
        ("certificate of another block", edit_proof(&direct, &resign_other_block), Some("chain")),
        ("four of five signatures", vary_spec(&|spec| spec.signers.truncate(4)), Some("quorum")),
        ("repeated signer", vary_spec(&|spec| spec.signers[4] = 1), Some("repeated")),
        ("two of three attestations", vary_spec(&|spec| spec.attester_count = 2), Some("attestations")),
        (
            "attestation that was not signed",
            edit_proof(&direct, &|proof| proof.certificate.signatures[4].attests_summary = true),
            Some("invalid signature"),
        ),
        (
            "invalid signature beyond the quorum",
            edit_proof(&vary_spec(&|spec| spec.signers.push(6)), &|proof| {
                proof.certificate.signatures[5].signature.0[32] ^= 1
            }),
            Some("invalid signature"),
        ),
        (
            "removed signer",
            vary_spec(&|spec| (spec.epoch, spec.height, spec.signers[0]) = (1, 11, 0)),
            Some("not a member"),
        ),
        ("height after the epoch closed", vary_spec(&|spec| spec.height = 11), Some("outside epoch")),
        (
            "height before the epoch began",
            vary_spec(&|spec| (spec.epoch, spec.height) = (1, 10)),
            Some("outside epoch"),
        ),
        ("unknown epoch", vary_spec(&|spec| (spec.epoch, spec.height) = (3, 31)), Some("newest known")),
    ];
    (cases.into_iter())
        .map(|(name, receipt, expected_error)| {
            let result = receipt.verify(&fixture.epochs);
            let mut vector = json!({"name": name, "is_valid": check_result(name, &result, expected_error),
                                    "receipt": hex::encode(encode(&receipt))});
            if let Ok(summary) = result {
                vector["message_id"] = json!(receipt.inclusion.message_id);
                vector["index"] = json!(receipt.inclusion.index);
                vector["height"] = json!(summary.height);
            }
            vector
        })
        .collect()
}

pub fn create_epoch_chain_vectors(fixture: &Fixture) -> Vec<Value> {
    let [first, second] = [0, 1].map(|index| EpochProof::clone(&fixture.epochs.get_proofs()[index]));
    let certify_edit = |edit: &dyn Fn(&mut Epoch)| fixture.create_epoch_proof(edit_copy(&first.epoch, edit));
    let branch = certify_edit(&|epoch| epoch.leader_order.reverse());
    let cases = [
        ("two epochs", vec![first.clone(), second.clone()], None),
        ("repeated proof", vec![first.clone(), first.clone()], None),
        ("skipped epoch", vec![second], Some("does not follow")),
        ("certified branch below the newest epoch", vec![first.clone(), branch], Some("conflicts")),
        (
            "wrong previous digest",
            vec![certify_edit(&|epoch| epoch.previous = Digest::ZERO)],
            Some("does not follow"),
        ),
        (
            "certified epoch of three members",
            vec![certify_edit(&|epoch| epoch.members.truncate(3))],
            Some("member count"),
        ),
        ("edited epoch", vec![edit_copy(&first, |proof| proof.epoch.name.push('x'))], Some("does not name")),
        (
            "edited header",
            vec![edit_copy(&first, |proof| proof.closing_header.view += 1)],
            Some("does not name"),
        ),
        (
            "no quorum",
            vec![edit_copy(&first, |proof| proof.certificate.signatures.truncate(4))],
            Some("quorum"),
        ),
    ];
    (cases.into_iter())
        .map(|(name, proofs, expected_error)| {
            let mut epochs = fixture.genesis_chain.clone();
            let result = proofs.iter().try_for_each(|proof| epochs.append_proof(Arc::new(proof.clone())));
            let encodings: Vec<_> = proofs.iter().map(|proof| hex::encode(encode(proof))).collect();
            let mut vector = json!({"name": name, "is_valid": check_result(name, &result, expected_error), "encodings": encodings});
            if result.is_ok() {
                vector["proofs"] = json!(proofs);
                vector["newest_epoch_digest"] = json!(epochs.get_newest().epoch_digest);
            }
            vector
        })
        .collect()
}

/// A recovery has appended prepared blocks at heights 5 and 6, completed the pending epoch 1, and started epoch 2.
pub fn create_recovery_vector(fixture: &Fixture) -> Value {
    let kept_blocks = vec![
        KeptBlock { height: 5, digest: fixture.create_header(0, 5).compute_digest() },
        KeptBlock { height: 6, digest: Digest([6; 32]) },
    ];
    let epoch = Epoch { format_version: RECOVERED_EPOCH_VERSION, kept_blocks, ..fixture.create_successor(1) };
    let next_epoch = Some(epoch.compute_digest());
    let closing_header = BlockHeader { view: RECOVERY_VIEW, next_epoch, ..fixture.create_header(1, 12) };
    let block =
        BlockRef { epoch: 1, view: RECOVERY_VIEW, height: 12, digest: closing_header.compute_digest() };
    let certificate = fixture.create_certificate(block, Digest([9; 32]), &[1, 2, 3, 4, 5], 3);
    let proof = Arc::new(EpochProof { closing_header, certificate, epoch });
    let mut epochs = fixture.genesis_chain.clone();
    epochs.append_proof(fixture.epochs.get_proofs()[0].clone()).unwrap();
    epochs.append_proof(proof.clone()).unwrap();
    let cases = [
        ("block below the kept blocks", 4, None),
        ("kept block", 5, None),
        ("lost block at the height of a kept block", 6, Some("ancestor")),
    ];
    let receipts = cases.map(|(name, height, expected_error)| {
        let signers = vec![1, 2, 3, 4, 5];
        let spec =
            ReceiptSpec { epoch: 0, height, leaf_index: 2, descendant_count: 0, signers, attester_count: 3 };
        let receipt = create_receipt(fixture, &spec);
        json!({"name": name, "is_valid": check_result(name, &receipt.verify(&epochs), expected_error),
               "receipt": hex::encode(encode(&receipt)), "message_id": receipt.inclusion.message_id,
               "index": receipt.inclusion.index, "height": height})
    });
    json!({"proof": *proof, "encoding": hex::encode(encode(&proof)), "receipts": receipts,
           "results": create_recovered_result_vectors(fixture, &epochs),
           "group_file": GroupFile { epochs }.to_toml()})
}

/// A group that starts with extended parameters, and a group to which a recovery gives them.
pub fn create_extended_parameter_vectors(fixture: &Fixture) -> Vec<Value> {
    let parameters =
        Parameters { provisioned_bytes_per_s: 9_000_000, service_version: 2, ..Parameters::default() };
    let (mut genesis, mut epoch) = (fixture.epochs.get_genesis().epoch.clone(), fixture.create_successor(1));
    genesis.set_parameters(parameters.clone());
    epoch.set_parameters(parameters);
    epoch.mark_recovered(vec![KeptBlock { height: 6, digest: Digest([6; 32]) }]);
    let next_epoch = Some(epoch.compute_digest());
    let closing_header = BlockHeader { view: RECOVERY_VIEW, next_epoch, ..fixture.create_header(1, 12) };
    let block =
        BlockRef { epoch: 1, view: RECOVERY_VIEW, height: 12, digest: closing_header.compute_digest() };
    let certificate = fixture.create_certificate(block, Digest([9; 32]), &[1, 2, 3, 4, 5], 3);
    let mut recovered = fixture.genesis_chain.clone();
    recovered.append_proof(fixture.epochs.get_proofs()[0].clone()).unwrap();
    recovered.append_proof(Arc::new(EpochProof { closing_header, certificate, epoch })).unwrap();
    assert_ne!(recovered.get_newest().signing_id, fixture.group_id);
    let describe_chain = |epochs: EpochChain| {
        let newest = epochs.get_newest().clone();
        assert_eq!(newest.epoch.format_version, EXTENDED_EPOCH_VERSION);
        let group_file = GroupFile { epochs }.to_toml();
        assert_eq!(GroupFile::from_toml(&group_file).unwrap().epochs.get_newest().epoch, newest.epoch);
        json!({"group_file": group_file, "epoch": newest.epoch, "encoding": hex::encode(encode(&newest.epoch)),
               "signing_id": newest.signing_id})
    };
    [EpochChain::from_genesis(genesis).unwrap(), recovered].map(describe_chain).into()
}

#[test]
fn epoch_of_an_earlier_version_cannot_have_extended_parameters() {
    let mut genesis = Fixture::new().epochs.get_genesis().epoch.clone();
    genesis.parameters.service_version = 2;
    assert_eq!(EpochChain::from_genesis(genesis).unwrap_err(), EpochError::ExtendedParameters(1));
}

#[test]
fn refuses_kept_blocks_that_the_digest_of_version_1_does_not_cover() {
    let fixture = Fixture::new();
    let mut proof = EpochProof::clone(&fixture.epochs.get_proofs()[0]);
    proof.epoch.kept_blocks.push(KeptBlock { height: 5, digest: Digest::ZERO });
    let error = fixture.genesis_chain.clone().append_proof(Arc::new(proof)).unwrap_err();
    assert!(error.to_string().contains("kept_blocks"), "{error}");
}
