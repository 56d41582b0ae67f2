//! Members that have stored different results for one block.

use super::{BLOCK_COUNT, Behavior, Group, MEMBER_COUNT, list_result_heights};
use crate::Contradiction;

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
    let withdrawn_heights = group.members[0].prover.withdraw_unconfirmed_results(WRONG_HEIGHT).unwrap();
    assert_eq!(withdrawn_heights, (WRONG_HEIGHT..=WRONG_HEIGHT).into());
    group.run_for(5);
    assert_eq!(get_contradiction(&group, 0), None);
    let expected = Vec::from_iter(list_result_heights().into_iter().filter(|&height| height != WRONG_HEIGHT));
    assert_eq!(group.list_proven_heights(0), expected);
}

#[test]
#[should_panic(expected = "right results are withdrawn")]
fn refuted_member_keeps_the_later_right_results_whose_certificates_it_has_yet_to_store() {
    let group = Group::new(|index, height| Some(u8::from(index == 0 && height == WRONG_HEIGHT)));
    let withdrawn_heights = group.members[0].prover.withdraw_unconfirmed_results(WRONG_HEIGHT).unwrap();
    assert_eq!(withdrawn_heights, (WRONG_HEIGHT..=WRONG_HEIGHT).into(), "right results are withdrawn");
}
