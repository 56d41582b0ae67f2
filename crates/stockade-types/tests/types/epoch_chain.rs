//! A group of 13 removes one member at every tenth height, until the removed keys are a quorum of epoch 0. Others grow.

use std::sync::Arc;

use stockade_types::{testing::TestGroup, *};

use crate::fixture::{create_epoch_proof, sign_certificate};

const REMOVED_COUNT: usize = 9;

fn create_shrunk_chain(group: &TestGroup) -> EpochChain {
    let mut epochs = group.epochs.clone();
    for removed_count in 1..=REMOVED_COUNT {
        let members: Vec<_> = (removed_count..13).collect();
        let proof =
            create_epoch_proof(group, &epochs.get_newest().epoch, &members, 10 * removed_count as u64);
        epochs.append_proof(proof).unwrap();
    }
    epochs
}

#[test]
fn branch_forged_by_removed_keys_is_rejected_by_anyone_who_knows_a_later_epoch() {
    let group = TestGroup::new(13);
    let mut forged_chain = group.epochs.clone();
    for height in 1..=12 {
        let proof = create_epoch_proof(&group, &forged_chain.get_newest().epoch, &[0, 1, 2, 3], height);
        forged_chain.append_proof(proof).unwrap();
    }
    let mut epochs = group.epochs.clone();
    for genuine_proof in create_shrunk_chain(&group).get_proofs() {
        epochs.append_proof(genuine_proof.clone()).unwrap();
        for forged_proof in forged_chain.get_proofs() {
            let result = epochs.append_proof(forged_proof.clone());
            assert!(matches!(result, Err(EpochChainError::Branch(_) | EpochChainError::NotNext { .. })));
        }
        assert_eq!(epochs.get_newest().epoch, genuine_proof.epoch);
    }
}

#[test]
fn removed_keys_certify_no_height_after_their_epoch() {
    let group = TestGroup::new(13);
    let epochs = create_shrunk_chain(&group);
    for epoch in (0..=10).chain([u64::MAX]) {
        for height in [0, 11, 20, 21, 90, 91, u64::MAX] {
            let block = BlockRef { epoch, view: 0, height, digest: Digest::ZERO };
            let certificate = sign_certificate(&group, 0..REMOVED_COUNT, block, Digest::ZERO);
            assert!(epochs.verify_certificate(&certificate).is_err(), "epoch={epoch} height={height}");
        }
    }
}

#[test]
fn certificates_count_only_between_the_closing_heights_of_their_epoch() {
    let group = TestGroup::new(13);
    let epochs = create_shrunk_chain(&group);
    let list_accepted_heights = |digest: Digest| {
        let is_accepted = |&height: &u64| {
            let block = BlockRef { epoch: 1, view: 0, height, digest };
            epochs.verify_certificate(&sign_certificate(&group, 1..13, block, Digest::ZERO)).is_ok()
        };
        (0..30).filter(is_accepted).collect::<Vec<_>>()
    };
    // The closing header names the blocks at heights 19 and 20.
    let closing_header = &epochs.get_proofs()[1].closing_header;
    assert_eq!(list_accepted_heights(Digest::ZERO), Vec::from_iter(11..=18));
    assert_eq!(list_accepted_heights(closing_header.parent), Vec::from_iter(11..=19));
    assert_eq!(list_accepted_heights(closing_header.compute_digest()), Vec::from_iter((11..=18).chain([20])));
}

#[test]
fn ignores_known_proofs_and_rejects_gaps_and_substituted_epochs() {
    let group = TestGroup::new(13);
    let proofs = create_shrunk_chain(&group).get_proofs().to_vec();
    let mut epochs = group.epochs.clone();
    assert_eq!(
        epochs.append_proof(proofs[1].clone()),
        Err(EpochChainError::NotNext { epoch: 2, newest_known: 0 })
    );
    let mut substituted_proof = proofs[0].clone();
    Arc::make_mut(&mut substituted_proof).epoch.members.pop();
    assert_eq!(epochs.append_proof(substituted_proof), Err(EpochChainError::NotNamed(1)));
    for _ in 0..2 {
        assert_eq!(epochs.append_proof(proofs[0].clone()), Ok(()));
    }
    assert_eq!(epochs.get_proofs(), &proofs[..1]);
}

/// Returns the fewest signatures with which a certificate of a group that has since grown neither rests on nor needs
/// retired keys.
fn count_required_signatures(old_count: usize, new_count: usize) -> [Option<usize>; 2] {
    let (group, grown) = (TestGroup::new(old_count), TestGroup::new(new_count));
    let mut epochs = group.epochs.clone();
    let epoch =
        Epoch { number: 1, previous: group.membership.epoch_digest, ..grown.membership.epoch.clone() };
    epochs.append_proof(group.create_epoch_proof(epoch).into()).unwrap();
    let block = BlockRef { epoch: 0, view: 0, height: 1, digest: Digest::ZERO };
    [EpochChain::rests_on_retired_keys, EpochChain::needs_retired_keys].map(|is_weak| {
        (1..=old_count)
            .find(|&count| !is_weak(&epochs, &sign_certificate(&group, 0..count, block, Digest::ZERO)))
    })
}

#[test]
fn certificate_of_a_closed_epoch_must_outweigh_the_hostile_members_of_the_grown_group() {
    assert_eq!(count_required_signatures(4, 6), [Some(2), Some(3)]);
    assert_eq!(count_required_signatures(4, 7), [Some(3), Some(4)]);
    assert_eq!(count_required_signatures(4, 10), [Some(4), None]);
    assert_eq!(count_required_signatures(13, 16), [Some(6), Some(10)]);
    assert_eq!(count_required_signatures(13, 28), [Some(10), None]);
    assert_eq!(count_required_signatures(13, 40), [None, None]);
}
