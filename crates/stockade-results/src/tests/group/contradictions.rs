//! Members that have stored different results for one block.

use stockade_types::{HeightRanges, MemberSet, ReplicaId};

use super::{BLOCK_COUNT, Behavior, Group, MEMBER_COUNT, list_result_heights};
use crate::{
    Contradiction, LogPosition, ResultHolding, ResultProver, ResultReconciler, copy_proven_results,
    copy_results, copy_trusted_results, tests::Replica,
};

const WRONG_HEIGHT: u64 = 12;

fn get_contradiction(group: &Group, index: usize) -> Option<Contradiction> {
    group.members[index].reconciler.get_contradiction()
}

fn create_contradiction(is_refuted: bool) -> Option<Contradiction> {
    let refuted_height = is_refuted.then_some(WRONG_HEIGHT);
    Some(Contradiction { first_height: WRONG_HEIGHT, last_height: WRONG_HEIGHT, refuted_height })
}

#[test]
fn f_plus_one_members_contradict_a_result_and_a_quorum_refutes_it() {
    for right_count in 0..MEMBER_COUNT {
        // Each holder lacks other blocks, so no two sign the same statement.
        let mut group = Group::new(|index, height| {
            let has_block = index <= right_count && height != 20 + index as u64;
            has_block.then_some(u8::from(index == 0 && height == WRONG_HEIGHT))
        });
        group.members[right_count + 1..].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
        group.run_for(40);
        let expected = create_contradiction(right_count >= 5).filter(|_| right_count >= 3);
        assert_eq!(get_contradiction(&group, 0), expected, "right_count={right_count}");
        assert!((1..MEMBER_COUNT).all(|index| get_contradiction(&group, index).is_none()));
    }
}

#[test]
fn f_members_contradict_no_result() {
    for behavior in [Behavior::FalseService, Behavior::RandomBytes] {
        let mut group = Group::new(|index, _| Some(u8::from(index > 4)));
        group.members[5..].iter_mut().for_each(|member| member.behavior = behavior);
        group.members[3..5].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
        group.run_for(60);
        assert!((0..3).all(|index| get_contradiction(&group, index).is_none()), "{behavior:?}");
    }
}

#[test]
fn split_lasts_through_silence_and_restarts_until_one_side_withdraws() {
    let mut group = Group::new(|index, height| Some(u8::from(index > 3 && height == WRONG_HEIGHT)));
    group.run_for(10);
    let expected = create_contradiction(false);
    (0..MEMBER_COUNT).for_each(|index| assert_eq!(get_contradiction(&group, index), expected));

    group.restart_members();
    group.members.iter_mut().for_each(|member| member.reconciler.restore_contradiction(expected));
    group.members[..4].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
    group.run_for(30);
    (4..MEMBER_COUNT).for_each(|index| assert_eq!(get_contradiction(&group, index), expected));

    group.members[..4].iter_mut().for_each(|member| member.behavior = Behavior::Honest);
    for member in &group.members[4..] {
        assert_eq!(
            member.replica.store.withdraw_results(WRONG_HEIGHT).unwrap(),
            WRONG_HEIGHT..=BLOCK_COUNT - 1
        );
    }
    group.run_for(10);
    (0..MEMBER_COUNT).for_each(|index| assert_eq!(get_contradiction(&group, index), None));
    assert!(group.list_proven_heights(0).contains(&WRONG_HEIGHT));
}

#[test]
fn refuted_member_keeps_the_later_results_that_a_quorum_has_signed() {
    let mut group = Group::new(|index, height| Some(u8::from(index == 0 && height == WRONG_HEIGHT)));
    group.run_for(30);
    assert_eq!(get_contradiction(&group, 0), create_contradiction(true));
    let withdrawn_heights = group.members[0].prover.suspend_unconfirmed_results(WRONG_HEIGHT).unwrap();
    assert_eq!(withdrawn_heights, (WRONG_HEIGHT..=WRONG_HEIGHT).into());
    group.run_for(5);
    assert_eq!(get_contradiction(&group, 0), None);
    assert_eq!(group.list_proven_heights(0), list_right_heights());
}

fn list_right_heights() -> Vec<u64> {
    list_result_heights().into_iter().filter(|&height| height != WRONG_HEIGHT).collect()
}

/// Returns the withdrawn heights and the suspended ones.
fn get_withdrawals(group: &Group, index: usize) -> (HeightRanges, HeightRanges) {
    let withdrawals = group.members[index].replica.store.withdrawals.lock().clone();
    (withdrawals.permanent, withdrawals.suspended)
}

fn create_wrong_withdrawal() -> (HeightRanges, HeightRanges) {
    ((WRONG_HEIGHT..=WRONG_HEIGHT).into(), HeightRanges::default())
}

#[test]
fn refuted_member_keeps_the_later_right_results_whose_certificates_it_has_yet_to_store() {
    for behavior in [Behavior::Honest, Behavior::Silent, Behavior::FalseService, Behavior::RandomBytes] {
        let mut group = Group::new(|index, height| {
            Some(u8::from(
                (index == 0 && height == WRONG_HEIGHT) || (index > 4 && behavior == Behavior::FalseService),
            ))
        });
        group.members[5..].iter_mut().for_each(|member| member.behavior = behavior);
        group.members[0].prover.suspend_unconfirmed_results(WRONG_HEIGHT).unwrap();
        group.run_for(20);
        assert_eq!(group.list_proven_heights(0), list_right_heights(), "{behavior:?}");
        assert_eq!(get_withdrawals(&group, 0), create_wrong_withdrawal(), "{behavior:?}");
    }
}

#[test]
fn suspension_lasts_through_silence_and_a_restart_and_denies_nothing() {
    let mut group = Group::new(|index, height| Some(u8::from(index == 0 && height == WRONG_HEIGHT)));
    let claim = group.list_claims(1)[&ReplicaId::from_index(0)].clone();
    group.members[0].replica.store.suspend_results(WRONG_HEIGHT).unwrap();
    group.members[3..].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
    group.run_for(20);
    group.restart_members();
    group.run_for(20);
    assert!(group.list_proven_heights(0).iter().all(|&height| height < WRONG_HEIGHT));
    assert!(get_withdrawals(&group, 0).0.is_empty());
    assert!(claim.compute_difference(&group.list_claims(1)[&ReplicaId::from_index(0)]).is_empty());
    let position = LogPosition { held_heights: &group.held_heights, applied_height: BLOCK_COUNT };
    let holdings = group.members[0].prover.list_holdings(13..=13, position).unwrap();
    assert_eq!(holdings, [ResultHolding::Unknown]);

    group.members.iter_mut().for_each(|member| member.behavior = Behavior::Honest);
    group.run_for(20);
    group.restart_members();
    assert_eq!(group.list_proven_heights(0), list_right_heights());
    assert_eq!(get_withdrawals(&group, 0), create_wrong_withdrawal());
}

#[test]
fn stored_certificates_of_a_quorum_end_a_suspension_without_any_peer() {
    let mut group = Group::new(|index, height| Some(u8::from(index == 0 && height == WRONG_HEIGHT)));
    group.run_for(30);
    group.members[1..].iter_mut().for_each(|member| member.behavior = Behavior::Silent);
    group.members[0].replica.store.suspend_results(1).unwrap();
    group.run_for(20);
    assert_eq!(group.list_proven_heights(0), list_right_heights());
}

#[test]
fn larger_side_of_a_split_does_not_confirm_the_results_that_one_of_its_members_suspends() {
    let mut group = Group::new(|index, height| Some(u8::from(index > 2 && height == WRONG_HEIGHT)));
    group.run_for(10);
    for index in 3..MEMBER_COUNT {
        group.members[index].replica.store.suspend_results(1).unwrap();
        group.run_for(10);
        assert_eq!(group.list_proven_heights(index), list_right_heights());
    }
    (3..MEMBER_COUNT).for_each(|index| assert_eq!(get_withdrawals(&group, index), create_wrong_withdrawal()));
    assert_eq!(group.list_proven_heights(0), list_result_heights());
}

/// Its index is [`MEMBER_COUNT`].
fn add_follower(group: &mut Group) {
    let mut follower = group.create_member(MEMBER_COUNT, |_| None);
    let (store, epochs) = (follower.replica.store.clone(), &group.keys.epochs);
    follower.prover = ResultProver::new(store.clone(), group.log.clone(), None, epochs.clone()).into();
    follower.prover.set_epochs(epochs, epochs.get_newest().signing_id);
    follower.reconciler = ResultReconciler::new(follower.prover.clone());
    group.members.push(follower);
}

#[test]
fn follower_copies_results_without_a_quorum_only_after_a_later_confirmation_of_their_epoch() {
    let mut group = Group::new(|index, _| (index < 3).then_some(0));
    group.unlinked = (3..MEMBER_COUNT).map(ReplicaId::from_index).collect();
    add_follower(&mut group);
    group.has_missed_epoch = true;
    group.run_for(60);
    assert_eq!(group.list_proven_heights(MEMBER_COUNT), [0; 0]);
    group.has_missed_epoch = false;
    group.run_for(90);
    assert_eq!(group.list_proven_heights(MEMBER_COUNT), list_result_heights());
}

#[test]
fn follower_serves_a_result_of_a_split_again_only_if_the_other_side_withdraws() {
    for (copied_side, other_side) in [(0..3, 3..MEMBER_COUNT), (3..MEMBER_COUNT, 0..3)] {
        let mut group = Group::new(|index, height| Some(u8::from(index > 2 && height == WRONG_HEIGHT)));
        group.unlinked = other_side.map(ReplicaId::from_index).collect();
        add_follower(&mut group);
        let store = group.members[MEMBER_COUNT].replica.store.clone();
        group.run_for(20);
        assert_eq!(group.members[MEMBER_COUNT].prover.list_own_blocks(12..=12).unwrap().len(), 1);

        group.unlinked = MemberSet::EMPTY;
        group.run_for(90);
        assert_eq!(group.list_proven_heights(MEMBER_COUNT), list_right_heights());
        assert!(store.is_suspended(WRONG_HEIGHT));

        for member in &group.members[3..MEMBER_COUNT] {
            member.replica.store.suspend_results(WRONG_HEIGHT).unwrap();
        }
        group.run_for(20);
        let expected = if copied_side.start == 0 { list_result_heights() } else { list_right_heights() };
        assert_eq!(group.list_proven_heights(MEMBER_COUNT), expected);
        assert!(!store.is_suspended(WRONG_HEIGHT));
    }
}

#[test]
fn follower_stops_serving_a_result_that_its_signers_have_withdrawn_while_right_members_are_down() {
    let mut group = Group::new(|index, height| Some(u8::from(index > 2 && height == WRONG_HEIGHT)));
    group.unlinked = (3..MEMBER_COUNT).map(ReplicaId::from_index).collect();
    add_follower(&mut group);
    group.run_for(20);
    assert!(group.list_proven_heights(MEMBER_COUNT).contains(&WRONG_HEIGHT));
    for member in &group.members[..3] {
        member.replica.store.withdraw_heights(&(WRONG_HEIGHT..=WRONG_HEIGHT).into()).unwrap();
    }
    group.unlinked = (5..MEMBER_COUNT).map(ReplicaId::from_index).collect();
    group.run_for(90);
    assert!(!group.list_proven_heights(MEMBER_COUNT).contains(&WRONG_HEIGHT));
}

#[test]
fn follower_keeps_a_result_that_f_members_withdraw_or_that_f_plus_one_still_state() {
    for (holder_count, withdrawn_count) in [(3, 2), (6, 3)] {
        let mut group = Group::new(|index, _| (index < holder_count).then_some(0));
        group.unlinked = (3..MEMBER_COUNT).map(ReplicaId::from_index).collect();
        add_follower(&mut group);
        group.run_for(20);
        for member in &group.members[..withdrawn_count] {
            member.replica.store.withdraw_heights(&(WRONG_HEIGHT..=WRONG_HEIGHT).into()).unwrap();
        }
        group.unlinked = (holder_count..MEMBER_COUNT).map(ReplicaId::from_index).collect();
        for _ in 0..900 {
            group.run_step();
            assert!(
                !group.members[MEMBER_COUNT].replica.store.is_withdrawn(WRONG_HEIGHT),
                "holder_count={holder_count}"
            );
        }
    }
}

/// Without a split, a quorum has signed the block that the finding names.
#[test]
fn backup_of_a_contradicted_member_restores_only_the_results_that_a_quorum_has_signed() {
    for is_split in [true, false] {
        let mut group =
            Group::new(|index, height| Some(u8::from(is_split && index > 3 && height == WRONG_HEIGHT)));
        group.run_for(30);
        let (source, heights) = (group.members[4].replica.directory.path(), (1..=BLOCK_COUNT).into());
        let count_restored_blocks = || {
            let (backup, target) = (Replica::new(), Replica::new());
            copy_results(source, backup.directory.path(), u64::MAX).unwrap();
            let log = group.get_target_log(&heights);
            copy_proven_results(backup.directory.path(), target.directory.path(), log)
                .unwrap()
                .copied_block_count
        };
        let proven_count = count_restored_blocks();
        let findings = serde_json::json!({"contradiction": create_contradiction(false)});
        std::fs::write(source.join(crate::FINDINGS_FILE), findings.to_string()).unwrap();
        assert_eq!(count_restored_blocks(), proven_count - u64::from(is_split), "is_split={is_split}");
    }
}

#[test]
fn inspection_of_a_contradicted_members_backup_lists_its_suspended_results() {
    let (group, backup) = (Group::new(|_, _| Some(0)), Replica::new());
    let store = &group.members[0].replica.store;
    store.withdraw_heights(&(WRONG_HEIGHT + 1..=WRONG_HEIGHT + 1).into()).unwrap();
    store.sync_results().unwrap();
    let source = group.members[0].replica.directory.path();
    let expected = crate::inspect_results(source).unwrap().indexes.stored;
    let findings = serde_json::json!({"contradiction": create_contradiction(false)});
    std::fs::write(source.join(crate::FINDINGS_FILE), findings.to_string()).unwrap();
    copy_results(source, backup.directory.path(), u64::MAX).unwrap();
    let inspection = crate::inspect_results(backup.directory.path()).unwrap();
    assert!(!inspection.suspended_indexes.is_empty());
    assert_eq!(inspection.suspended_indexes, expected.compute_difference(&inspection.indexes.stored));
}

#[test]
fn trusted_copy_withdraws_no_result_that_an_earlier_restore_has_added() {
    let (mut group, mut target) = (Group::new(|_, _| Some(0)), Replica::new());
    group.run_for(30);
    let (heights, repaired) = ((1..=BLOCK_COUNT).into(), &group.members[1].replica);
    let log = group.get_target_log(&heights);
    copy_proven_results(group.members[0].replica.directory.path(), target.directory.path(), log).unwrap();
    repaired.store.withdraw_results(WRONG_HEIGHT).unwrap();
    copy_trusted_results(repaired.directory.path(), target.directory.path(), log).unwrap();
    target.reopen_store();
    assert!(!target.store.is_withdrawn(WRONG_HEIGHT));
}

/// Only `f` members state the right result, so their roots alone contradict nothing.
#[test]
fn member_that_restores_a_result_finds_that_its_signers_have_withdrawn_it() {
    for (source_index, expected) in [(4, create_contradiction(false)), (1, None)] {
        let mut group = Group::new(|index, height| Some(u8::from(index > 3 && height == WRONG_HEIGHT)));
        group.run_for(10);
        group.members[0] = group.create_member(0, |_| None);
        let [source, target] = [source_index, 0].map(|index| group.members[index].replica.directory.path());
        copy_proven_results(source, target, group.get_target_log(&(1..=BLOCK_COUNT).into())).unwrap();
        for member in &group.members[4..] {
            member.replica.store.withdraw_heights(&(WRONG_HEIGHT..=WRONG_HEIGHT).into()).unwrap();
        }
        group.restart_members();
        group.members[3].behavior = Behavior::Silent;
        for _ in 0..3 {
            group.run_for(20);
            assert_eq!(get_contradiction(&group, 0), expected, "source_index={source_index}");
        }
        group.members[0].replica.store.withdraw_heights(&(WRONG_HEIGHT..=WRONG_HEIGHT).into()).unwrap();
        group.run_for(10);
        assert_eq!(get_contradiction(&group, 0), None);
    }
}

#[test]
fn restore_reports_the_proofs_of_a_damaged_file_as_lost() {
    let (mut group, target) = (Group::new(|_, _| Some(0)), Replica::new());
    group.run_for(10);
    let source = group.members[0].replica.directory.path();
    let paths =
        std::fs::read_dir(source.join(crate::RESULT_DIRECTORY)).unwrap().map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|extension| extension == "certificates"))
        .for_each(|path| std::fs::write(path, [1; 64]).unwrap());
    let report =
        copy_proven_results(source, target.directory.path(), group.get_target_log(&(1..=BLOCK_COUNT).into()))
            .unwrap();
    assert!(
        report.omissions.unproven_indexes.is_empty() && !report.loss.proof_indexes.is_empty(),
        "{report:?}"
    );
}
