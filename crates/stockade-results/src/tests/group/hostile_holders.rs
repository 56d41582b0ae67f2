//! How long `f` members that claim every result can delay a member's readiness, on the virtual clock.

use super::*;

fn create_group(behavior: Behavior, get_rule: impl Fn(usize, u64) -> Option<u8>) -> Group {
    let mut group = Group::new(get_rule);
    group.members[5..].iter_mut().for_each(|member| member.behavior = behavior);
    group
}

#[test]
fn holder_that_continues_a_block_slowly_is_replaced() {
    let mut group = create_group(Behavior::PartialBodies(190), |index, _| (index > 0).then_some(0));
    group.run_for(12);
    assert!(group.false_response_count > 0);
    assert_eq!(group.list_proven_heights(0), list_result_heights());
    assert!(group.members[0].awaited_heights.is_empty());
}

#[test]
fn holder_that_has_sent_false_results_is_asked_last_for_later_windows() {
    let mut group = create_group(Behavior::PartialBodies(1), |index, _| (index > 0).then_some(0));
    group.held_heights = (17..=BLOCK_COUNT).into();
    group.run_for(10);
    let false_response_count = group.false_response_count;
    assert!(false_response_count > 0);
    group.held_heights = (1..=BLOCK_COUNT).into();
    group.run_for(10);
    assert_eq!(group.list_proven_heights(0), list_result_heights());
    assert_eq!(group.false_response_count, false_response_count);
}

#[test]
fn silent_members_do_not_delay_each_window_with_resultless_blocks() {
    let mut group =
        create_group(Behavior::Silent, |index, height| (index > 0 && height % 2 == 0).then_some(0));
    group.max_run_count = 1;
    group.run_for(20);
    assert_eq!(group.members[0].awaited_heights, HeightRanges::default());
    assert_eq!(group.list_proven_heights(0), group.list_proven_heights(1));
}
