use std::sync::Arc;

use stockade_types::{testing::TestGroup, *};

use crate::fixture::{create_receipt, sign_certificate};

fn verify_changed_proof(group: &TestGroup, change: impl FnOnce(&mut BlockProof)) -> Result<(), ReceiptError> {
    let mut receipt = create_receipt(group);
    change(Arc::make_mut(&mut receipt.proof));
    receipt.verify(&group.epochs).map(drop)
}

#[test]
fn rejects_a_change_of_any_byte() {
    let group = TestGroup::new(4);
    let receipt = create_receipt(&group);
    assert_eq!(receipt.verify(&group.epochs).unwrap().height, 7);
    let encoding = encode(&receipt);
    for offset in 0..encoding.len() {
        for mask in [0x01, 0x80] {
            let mut changed = encoding.clone();
            changed[offset] ^= mask;
            let is_accepted =
                borsh::from_slice::<Receipt>(&changed).is_ok_and(|r| r.verify(&group.epochs).is_ok());
            assert!(!is_accepted, "offset={offset} mask={mask}");
        }
    }
}

#[test]
fn rejects_missing_repeated_and_reordered_summaries() {
    let group = TestGroup::new(4);
    for indexes in [&[][..], &[0], &[0, 1], &[0, 2], &[1, 2], &[1, 0, 2], &[0, 0, 1, 2], &[0, 1, 2, 2]] {
        let result = verify_changed_proof(&group, |proof| {
            proof.summaries = indexes.iter().map(|&index| proof.summaries[index]).collect();
        });
        assert!(result.is_err(), "indexes={indexes:?}");
    }
}

#[test]
fn requires_a_quorum_of_distinct_members_and_one_honest_attestation() {
    for member_count in [4, 6, 13, 15, 40] {
        let group = TestGroup::new(member_count);
        let Thresholds { quorum, one_honest, .. } = group.membership.thresholds;
        let verify_signers = |signers: Vec<usize>, attester_count: usize| {
            verify_changed_proof(&group, |BlockProof { certificate, .. }| {
                *certificate = sign_certificate(&group, signers, certificate.block, certificate.summary);
                let statement = CommitStatement { block: certificate.block, summary: None };
                for vote in certificate.signatures.iter_mut().skip(attester_count) {
                    vote.attests_summary = false;
                    vote.signature = group.keys[vote.signer.to_index()]
                        .sign_statement(group.epochs.get_group_id(), &statement);
                }
            })
        };
        assert_eq!(verify_signers((0..quorum).collect(), one_honest), Ok(()));
        let too_few_attestations =
            CertificateError::TooFewAttestations { attester_count: one_honest - 1, required: one_honest };
        assert_eq!(verify_signers((0..quorum).collect(), one_honest - 1), Err(too_few_attestations.into()));
        let too_few_signatures = CertificateError::TooFewSignatures { signer_count: quorum - 1, quorum };
        assert_eq!(verify_signers((1..quorum).collect(), quorum), Err(too_few_signatures.into()));
        let repeated_signer = CertificateError::InvalidSigner(ReplicaId::from_index(1));
        assert_eq!(verify_signers((1..quorum).chain([1]).collect(), quorum), Err(repeated_signer.into()));
    }
}

#[test]
fn rejects_a_prepare_signature_in_place_of_a_commit_signature() {
    let group = TestGroup::new(4);
    let result = verify_changed_proof(&group, |BlockProof { certificate, .. }| {
        let statement = PrepareStatement { block: certificate.block };
        certificate.signatures[0].attests_summary = false;
        certificate.signatures[0].signature =
            group.keys[0].sign_statement(group.epochs.get_group_id(), &statement);
    });
    assert_eq!(result, Err(CertificateError::InvalidSignature.into()));
}

#[test]
fn rejects_a_receipt_of_another_group_with_the_same_keys() {
    let other_group =
        TestGroup::with_parameters(4, Parameters { block_interval_ms: 50, ..Parameters::default() });
    let receipt = create_receipt(&other_group);
    assert_eq!(receipt.verify(&TestGroup::new(4).epochs), Err(CertificateError::InvalidSignature.into()));
}
