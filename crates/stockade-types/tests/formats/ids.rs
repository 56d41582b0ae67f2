//! Vectors of encodings, digests and signatures.

use serde_json::{Value, json};
use stockade_types::*;

use crate::fixture::{Fixture, START_MS, edit_copy, to_replica};

pub fn create_group_vector(fixture: &Fixture) -> Value {
    json!({
        "group_id": fixture.group_id,
        "genesis_encoding": hex::encode(encode(&fixture.epochs.get_genesis().epoch)),
        "genesis_file": GroupFile { epochs: fixture.genesis_chain.clone() }.to_toml(),
        "file_with_epochs": GroupFile { epochs: fixture.epochs.clone() }.to_toml(),
    })
}

pub fn create_signature_vectors(fixture: &Fixture) -> Vec<Value> {
    let block = BlockRef { epoch: 0, view: 1, height: 2, digest: Digest([3; 32]) };
    let (statement, signature) = fixture.sign_statement(0, 0, PrepareStatement { block });
    let (_, commit_signature) = fixture.sign_statement(0, 0, CommitStatement { block, summary: None });
    let public_key = fixture.get_key(0, 0).get_public_key();
    let identity_key = PublicKey(edit_copy(&[0; 32], |bytes| bytes[0] = 1));
    let point_of_order_8 = "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a";
    let group_order = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";
    let create_signature = |scalar: &str| format!("{point_of_order_8}{scalar}").parse::<Signature>().unwrap();
    let cases = [
        ("prepare vote", public_key, signature, true),
        ("signature of another domain", public_key, commit_signature, false),
        ("valid only under the cofactored equation", identity_key, create_signature(&"00".repeat(32)), true),
        ("S equals the group order", identity_key, create_signature(group_order), false),
    ];
    let signed_bytes = hex::encode(statement.to_signed_bytes(fixture.group_id));
    (cases.into_iter())
        .map(|(name, public_key, signature, is_valid)| {
            assert_eq!(
                public_key.verify_statement(fixture.group_id, &statement, &signature),
                is_valid,
                "{name}"
            );
            json!({"name": name, "is_valid": is_valid, "public_key": public_key, "statement": statement,
                   "signed_bytes": signed_bytes, "signature": signature})
        })
        .collect()
}

pub fn create_message_vectors(fixture: &Fixture) -> Vec<Value> {
    let inputs: [(&[u8], u64, &[u8]); 3] =
        [(b"", 0, b""), (b"nonce", START_MS, b"hello"), (&[0xff; 32], 1, &[7; 300])];
    (inputs.into_iter())
        .map(|(nonce, expires_at_ms, payload)| {
            let message = Message::new(fixture.group_id, nonce, expires_at_ms, payload).unwrap();
            json!({"nonce": hex::encode(nonce), "expires_at_ms": expires_at_ms, "payload": hex::encode(payload),
                   "encoding": hex::encode(message.get_encoding()), "message_id": message.get_id()})
        })
        .collect()
}

pub fn create_merkle_vectors(fixture: &Fixture) -> Vec<Value> {
    ([0, 1, 2, 3, 6].into_iter())
        .map(|leaf_count| {
            let leaves: Vec<_> =
                (0..leaf_count).map(|number| fixture.create_message(number).get_id()).collect();
            let tree = MerkleTree::from_leaves(leaves.clone());
            let paths: Vec<_> = (0..leaves.len()).map(|leaf_index| tree.get_path(leaf_index)).collect();
            json!({"leaves": leaves, "root": tree.get_root(), "paths": paths})
        })
        .collect()
}

pub fn create_batch_vectors(fixture: &Fixture) -> Vec<Value> {
    let (owner, key) = (to_replica(3), fixture.get_key(0, 3));
    let seal_batch = |parent, content| Batch::seal(fixture.group_id, key, 0, parent, content);
    let [main_start, bulk_start] = LaneId::both_of(owner).map(LaneTip::empty);
    let messages = seal_batch(
        main_start,
        BatchContent::Messages([0, 1].map(|number| fixture.create_message(number)).into()),
    );
    let rejoin = Record::create_rejoin(key, fixture.epochs.get_genesis(), owner, Digest([5; 32]));
    let record = seal_batch(messages.to_tip(), BatchContent::Record(encode(&rejoin).into()));
    let large_message = fixture.create_message(2).get_encoding().clone();
    let fragment =
        seal_batch(bulk_start, BatchContent::Fragment { bytes: large_message.slice(..9), is_last: false });
    let last_fragment = seal_batch(
        fragment.to_tip(),
        BatchContent::Fragment { bytes: large_message.slice(9..), is_last: true },
    );
    ([messages, record, fragment, last_fragment].into_iter())
        .map(|batch| {
            assert_eq!(Batch::decode(fixture.group_id, batch.encoding.clone()).as_ref(), Ok(&batch));
            json!({"encoding": hex::encode(&batch.encoding), "digest": batch.digest, "charge_bytes": batch.charge_bytes,
                   "signed_bytes": hex::encode(batch.to_statement().to_signed_bytes(fixture.group_id))})
        })
        .collect()
}
