//! No decoder panics, and each value has exactly one encoding.

use std::{fmt::Debug, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use proptest::{prelude::*, sample::Index, test_runner::TestRunner};
use stockade_types::{testing::TestGroup, *};

use crate::fixture::{create_config, create_epoch_proof, create_receipt, draw_bytes};

/// Draws damaged copies of `encoding`. Runs of `0xFF` turn lengths and counters into their extreme values.
fn draw_mutation(encoding: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let edit = (0..4, any::<Index>(), any::<u8>());
    prop::collection::vec(edit, 1..4).prop_map(move |edits| {
        let mut bytes = encoding.clone();
        for (kind, index, value) in edits {
            let offset = index.index(bytes.len() + 1);
            match kind {
                0 => bytes.truncate(offset),
                1 => bytes.insert(offset, value),
                2 => bytes.iter_mut().skip(offset).take(8).for_each(|byte| *byte = 0xFF),
                _ => bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte = value),
            }
        }
        bytes
    })
}

fn check_mutations(encoding: Vec<u8>, check: impl Fn(&[u8])) {
    let inputs = prop_oneof![9 => draw_mutation(encoding), 1 => draw_bytes(300)];
    let result = TestRunner::new(create_config(1000)).run(&inputs, |bytes| {
        check(&bytes);
        Ok(())
    });
    result.unwrap();
}

/// Checks the round trip of `value`, and passes each other value that a mutation decodes to `check_changed`.
fn check_codec<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(
    value: &T,
    check_changed: impl Fn(T),
) {
    assert_eq!(&borsh::from_slice::<T>(&encode(value)).unwrap(), value);
    check_mutations(encode(value), |bytes| {
        if let Ok(decoded) = borsh::from_slice::<T>(bytes) {
            assert_eq!(encode(&decoded), bytes);
            if decoded != *value {
                check_changed(decoded);
            }
        }
    });
}

fn seal_batch(group: &TestGroup, content: BatchContent) -> Batch {
    let lane = LaneId(matches!(content, BatchContent::Fragment { .. }).into());
    Batch::seal(group.epochs.get_group_id(), &group.keys[0], 0, LaneTip::empty(lane), content)
}

#[test]
fn changed_receipts_and_epoch_proofs_do_not_verify() {
    let group = TestGroup::new(4);
    check_codec(&create_receipt(&group), |receipt| assert!(receipt.verify(&group.epochs).is_err()));
    let proof = create_epoch_proof(&group, &group.membership.epoch, &[0, 1, 2, 3], 10);
    check_codec(&proof, |proof| {
        // The chain ignores a proof of a known epoch, so success is judged by growth.
        let mut epochs = group.epochs.clone();
        assert!(epochs.append_proof(proof).is_err() || epochs.get_proofs().is_empty());
    });
    check_codec(&proof.epoch, |epoch| {
        if let Ok(membership) = Membership::new(Digest::ZERO, epoch) {
            assert!(membership.members.contains(membership.get_leader(u64::MAX)));
        }
    });
}

#[test]
fn stored_values_round_trip() {
    let group = TestGroup::new(4);
    let proof = create_epoch_proof(&group, &group.membership.epoch, &[0, 1, 2, 3], 10);
    let (block, tip) =
        (proof.certificate.block, seal_batch(&group, BatchContent::Messages(Vec::new())).to_tip());
    let header = BlockHeader { cut: vec![tip], ..proof.closing_header.clone() };
    let sign_prepare = |index: usize| {
        let signature = group.keys[index].sign_statement(header.group_id, &PrepareStatement { block });
        (ReplicaId::from_index(index), signature)
    };
    let prepared = Arc::new(PrepareCertificate { block, signatures: (0..3).map(sign_prepare).collect() });
    assert_eq!(prepared.verify(&group.membership), Ok(()));
    check_codec(&prepared, |changed| assert!(changed.verify(&group.membership).is_err()));

    let proposal = Proposal {
        view: 1,
        digest: header.compute_digest(),
        header: header.clone(),
        signature: sign_prepare(0).1,
    };
    check_codec(&proposal, |changed| assert_eq!(changed.digest, changed.header.compute_digest()));
    let signing_state = SigningState {
        incarnation: Some(1),
        last_prepare: Some(block),
        prepared: Some(prepared),
        lane_tips: vec![tip],
        ..SigningState::default()
    };
    check_codec(&signing_state, drop);
    let final_block = FinalBlock {
        header,
        summary: create_receipt(&group).proof.summaries[0],
        certificate: Some(Arc::new(proof.certificate.clone())),
        batches: vec![tip],
        messages: vec![DeliveredMessage { id: tip.digest, expires_at_ms: 5, batch_index: 0, entry_index: 0 }],
        records: vec![(ReplicaId::from_index(1), Bytes::from_static(b"record"))],
        next_epoch: Some(proof.epoch.clone()),
    };
    check_codec(&final_block, drop);
    check_codec(&Checkpoint { height: 9, replay_from_height: 2, state: Bytes::from_static(b"state") }, drop);
    check_codec(&HistoryRequest::Batches { height: 9, first_entry: 1, entry_count: 2 }, drop);
    check_codec(&group.membership.members, |changed| assert_eq!(changed.iter().count(), changed.len()));
    check_codec(&ReplicaId::from_index(3), |changed| assert!(changed.to_index() < MAX_MEMBERS));
}

#[test]
fn records_round_trip_and_changed_proofs_do_not_verify() {
    let group = TestGroup::new(4);
    let (key, group_id) = (&group.keys[0], group.epochs.get_group_id());
    let [replica, accused] = [0, 1].map(ReplicaId::from_index);
    let [first, second] = [&b"first"[..], b"second"].map(|body| {
        let batch = seal_batch(&group, BatchContent::Record(Bytes::from_static(body)));
        (batch.to_statement(), batch.signature)
    });
    let proof = Proof::Batch { first, second };
    assert!(proof.verify(&group.epochs).is_ok());
    check_codec(&proof, |changed| assert!(changed.verify(&group.epochs).is_err()));

    let complaint = ComplaintStatement::new(0, replica, accused, Reason::WrongDigest, 1000);
    let changes =
        vec![Change::SetAddresses { replica, peer_address: "a:1".into(), api_address: "a:2".into() }];
    let proposal = ChangeProposal { base_epoch: 0, proposer: replica, created_at_ms: 1000, changes };
    let proposal_id = proposal.compute_digest();
    let confirmation = ConfirmationStatement { replica, proposer: replica, proposal_id, created_at_ms: 1000 };
    for record in [
        Record::Proof(proof),
        Record::Complaint(complaint.sign_with(key, &group.membership)),
        Record::create_rejoin(key, &group.membership, replica, Digest([4; 32])),
        Record::create_approval(key, group_id, replica, proposal),
        Record::create_confirmation(key, group_id, confirmation),
    ] {
        assert_eq!(Record::decode(&encode(&record)).as_ref(), Ok(&record));
        check_mutations(encode(&record), |bytes| {
            assert!(Record::decode(bytes).ok().is_none_or(|decoded| encode(&decoded) == bytes));
        });
    }
}

#[test]
fn changed_batches_have_another_digest_or_an_invalid_signature() {
    let group = TestGroup::new(4);
    let group_id = group.epochs.get_group_id();
    let messages =
        [&b""[..], b"payload"].map(|payload| Message::new(group_id, b"nonce", 5, payload).unwrap());
    let bytes = Bytes::from_static(b"opaque body");
    for content in [
        BatchContent::Messages(messages.into()),
        BatchContent::Record(bytes.clone()),
        BatchContent::Fragment { bytes, is_last: true },
    ] {
        let batch = seal_batch(&group, content);
        assert_eq!(Batch::decode(group_id, batch.encoding.clone()).as_ref(), Ok(&batch));
        assert!(batch.verify_signature(&group.membership));
        check_mutations(batch.encoding.to_vec(), |bytes| {
            if let Ok(decoded) = Batch::decode(group_id, Bytes::copy_from_slice(bytes)) {
                let is_same_content =
                    (decoded.header, decoded.get_body()) == (batch.header, batch.get_body());
                assert_eq!(decoded.digest == batch.digest, is_same_content);
                assert_eq!(decoded.verify_signature(&group.membership), decoded == batch);
                assert!(decoded.to_parent_tip().sequence < decoded.header.sequence);
            }
        });
    }
}

#[test]
fn changed_messages_have_another_id() {
    let message = Message::new(Digest::ZERO, b"nonce", 5, b"payload").unwrap();
    check_mutations(message.get_encoding().to_vec(), |bytes| {
        if let Ok(decoded) = Message::split_from(Digest::ZERO, &mut Bytes::copy_from_slice(bytes)) {
            let (nonce, payload) = (decoded.get_nonce(), decoded.get_payload());
            assert_eq!(
                Message::new(Digest::ZERO, nonce, decoded.get_expiry_ms(), &payload).as_ref(),
                Ok(&decoded)
            );
            assert_eq!(
                decoded.get_id() == message.get_id(),
                decoded.get_encoding() == message.get_encoding()
            );
        }
    });
    assert_ne!(Message::new(Digest([1; 32]), b"nonce", 5, b"payload").unwrap().get_id(), message.get_id());
}

#[test]
fn changed_group_files_are_rejected_or_describe_the_same_group() {
    let group = TestGroup::new(4);
    let mut epochs = group.epochs.clone();
    epochs.append_proof(create_epoch_proof(&group, &group.membership.epoch, &[0, 1, 2, 3], 10)).unwrap();
    check_mutations(GroupFile { epochs: epochs.clone() }.to_toml().into_bytes(), |bytes| {
        if let Ok(file) = GroupFile::from_toml(&String::from_utf8_lossy(bytes)) {
            assert_eq!(file.epochs.get_group_id(), epochs.get_group_id());
            assert!(epochs.get_proofs().starts_with(file.epochs.get_proofs()));
        }
    });
}

proptest! {
    #![proptest_config(create_config(200))]

    #[test]
    fn messages_round_trip_through_fragments(
        nonce in draw_bytes(MAX_NONCE_BYTES),
        expires_at_ms: u64,
        payload in draw_bytes(2000),
        fragment_bytes in 200..3000_usize,
    ) {
        let group = TestGroup::new(4);
        let group_id = group.epochs.get_group_id();
        let message = Message::new(group_id, &nonce, expires_at_ms, &payload).unwrap();
        let fragments: Vec<_> = (message.get_encoding().chunks(fragment_bytes))
            .map(|part| BatchContent::Fragment { bytes: Bytes::copy_from_slice(part), is_last: false })
            .map(|content| Arc::new(seal_batch(&group, content)))
            .collect();
        let assembled = assemble_message(group_id, &fragments).unwrap();
        prop_assert_eq!((assembled.get_nonce(), assembled.get_expiry_ms()), (&nonce[..], expires_at_ms));
        prop_assert_eq!((assembled.get_id(), assembled.get_payload()), (message.get_id(), payload.into()));
        prop_assert_eq!(assemble_message(group_id, &fragments[..fragments.len() - 1]), None);
    }
}
