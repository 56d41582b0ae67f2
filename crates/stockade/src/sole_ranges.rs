//! Which blocks and results the group would lose with one replica's disk.
//!
//! Invariant: a block has another copy only at a member that has answered, is not draining, states that the block is
//! intact, and keeps it permanently if the replica does. A member's statement is not verified.
//! A result needs `f + 1` such copies, which can sign it whatever becomes of its stored proofs.

use std::collections::BTreeMap;

use stockade_client::Client;
use stockade_node::HeldHistory;
use stockade_types::{HeightRanges, MemberSet, ReplicaId};
use tokio::task::JoinSet;

/// Returns what a replica that does not answer may hold.
pub fn create_complete_archive() -> HeldHistory {
    let (held_ranges, damaged_ranges) = ((1..=u64::MAX).into(), HeightRanges::default());
    HeldHistory {
        held_ranges,
        damaged_ranges,
        retention_s: None,
        expired_height: 0,
        held_results: None,
        is_ready: false,
        is_draining: false,
    }
}

/// Returns `None` if `replica` gives no valid answer.
pub async fn fetch_history(client: Client, replica: ReplicaId) -> Option<HeldHistory> {
    serde_json::from_value(client.get_status(replica).await.ok()?).ok()
}

/// Returns whether `other` stays, and is an archive if `member` is one.
fn is_lasting_holder(other: &HeldHistory, member: &HeldHistory) -> bool {
    !other.is_draining && (member.retention_s.is_some() || other.retention_s.is_none())
}

/// Returns the heights of `member` that `other` makes dispensable.
fn list_covered_heights(other: &HeldHistory, member: &HeldHistory) -> HeightRanges {
    if !is_lasting_holder(other, member) {
        return HeightRanges::default();
    }
    let mut heights = other.held_ranges.clone();
    // A ready replica follows the group, whatever later height `member` states.
    if let Some(last_height) = heights.get_last_height().filter(|_| other.is_ready) {
        heights.insert_range(last_height..=u64::MAX);
    }
    let mut heights = heights.compute_difference(&other.damaged_ranges);
    // The two replicas determine their expired heights at different times.
    if other.retention_s.is_some() && other.retention_s >= member.retention_s {
        heights.insert_range(1..=other.expired_height);
    }
    heights
}

/// Returns the unexpired heights of `member` of which none of `others` has a copy. A block that is damaged at `member` is
/// included, since its intact batches may be the only ones.
pub fn list_sole_ranges<'a>(
    member: &HeldHistory,
    others: impl IntoIterator<Item = &'a HeldHistory>,
) -> HeightRanges {
    let unexpired_ranges = member.held_ranges.compute_difference(&(1..=member.expired_height).into());
    others.into_iter().fold(unexpired_ranges, |ranges, other| {
        ranges.compute_difference(&list_covered_heights(other, member))
    })
}

/// Returns whether the results that `other` has are copies of those of `member`.
pub fn is_result_holder(other: &HeldHistory, member: &HeldHistory) -> bool {
    // A replica whose service has diverged serves no results.
    other.is_ready && is_lasting_holder(other, member)
}

/// Returns the indexes for which `other` counts as a copy of the results of `member`.
pub fn list_covered_indexes(other: &HeldHistory, member: &HeldHistory) -> HeightRanges {
    let Some(results) = other.held_results.as_ref().filter(|_| is_result_holder(other, member)) else {
        return HeightRanges::default();
    };
    let mut indexes = results.index_ranges.clone();
    indexes.extend(results.next_index.map(|index| index..=u64::MAX));
    if other.retention_s >= member.retention_s {
        indexes.extend(results.expired_end_index.checked_sub(1).map(|index| 0..=index));
    }
    indexes
}

/// Returns the indexes of the unexpired results of `member` that fewer than `min_copy_count` of `others` list. They
/// include the gaps in its unlisted ranges.
pub fn list_needed_results<'a>(
    member: &HeldHistory,
    others: impl IntoIterator<Item = &'a HeldHistory>,
    min_copy_count: usize,
) -> HeightRanges {
    let Some(results) = &member.held_results else { return HeightRanges::default() };
    let unexpired = results
        .index_ranges
        .compute_union(&results.unlisted_ranges)
        .compute_intersection(&(results.expired_end_index..=u64::MAX).into());
    // Element `k` has the indexes with at most `k` copies so far.
    let mut indexes_by_copy_count = vec![unexpired; min_copy_count];
    for covered in others.into_iter().map(|other| list_covered_indexes(other, member)) {
        let mut with_fewer_copies = HeightRanges::default();
        for indexes in &mut indexes_by_copy_count {
            let remaining = indexes.compute_difference(&covered).compute_union(&with_fewer_copies);
            with_fewer_copies = std::mem::replace(indexes, remaining);
        }
    }
    indexes_by_copy_count.pop().unwrap_or_default()
}

/// Returns from how many members a client needs a result.
pub fn get_min_result_copies(client: &Client) -> usize {
    client.get_epochs().get_newest().thresholds.one_honest
}

/// Asks `replicas` for their histories, and stops once those leave no sole range and no needed result at any of `members`.
pub async fn fetch_copies(
    client: &Client,
    replicas: MemberSet,
    members: &[HeldHistory],
) -> BTreeMap<ReplicaId, HeldHistory> {
    let start_fetch = |replica| {
        let fetch = fetch_history(client.clone(), replica);
        async move { Some((replica, fetch.await?)) }
    };
    let (mut fetches, mut copies) = (JoinSet::from_iter(replicas.iter().map(start_fetch)), BTreeMap::new());
    let is_needed = |member, copies: &BTreeMap<_, _>| {
        !list_sole_ranges(member, copies.values()).is_empty()
            || !list_needed_results(member, copies.values(), get_min_result_copies(client)).is_empty()
    };
    while members.iter().any(|member| is_needed(member, &copies))
        && let Some(answer) = fetches.join_next().await
    {
        copies.extend(answer.ok().flatten());
    }
    copies
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    /// Returns a ready archive of the heights 1 to 2,000, with `changes`.
    fn create_history(changes: &Value) -> HeldHistory {
        let mut status = json!({
            "held_ranges": [[1, 2_000]], "damaged_ranges": [], "expired_height": 0, "is_ready": true, "is_draining": false,
        });
        status.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        serde_json::from_value(status).unwrap()
    }

    fn assert_sole_ranges(member: &Value, others: &[Value], expected: &str) {
        let histories: Vec<_> = others.iter().map(create_history).collect();
        assert_eq!(
            list_sole_ranges(&create_history(member), &histories).to_string(),
            expected,
            "{member} {others:?}"
        );
    }

    #[test]
    fn archive_that_is_catching_up_replaces_no_complete_archive() {
        for (held_ranges, is_ready, expected) in [
            (json!([]), false, "1 to 2000"),
            (json!([[1, 399]]), false, "400 to 2000"),
            (json!([[1, 1_999]]), true, "none"),
            (json!([[1, 2_000]]), false, "none"),
        ] {
            assert_sole_ranges(
                &json!({}),
                &[json!({"held_ranges": held_ranges, "is_ready": is_ready})],
                expected,
            );
        }
    }

    #[test]
    fn archive_needs_an_intact_and_permanent_copy_of_each_block() {
        let with_gap = json!({"held_ranges": [[1, 10], [500, 2_000]]});
        let with_damage = json!({"damaged_ranges": [[7, 7], [20, 21]]});
        for (others, expected) in [
            (vec![], "1 to 2000"),
            (vec![json!({"retention_s": 86_400}), json!({"is_draining": true})], "1 to 2000"),
            (vec![with_gap.clone()], "11 to 499"),
            (vec![with_gap, with_damage.clone()], "20 to 21"),
        ] {
            assert_sole_ranges(&json!({}), &others, expected);
        }
        assert_sole_ranges(&with_damage, &[json!({"damaged_ranges": [[7, 8]]})], "7 to 8");
    }

    #[test]
    fn result_needs_enough_copies_at_ready_members_until_it_expires() {
        let create_holder = |index_ranges: Value, expired_end_index: u64, next_index: u64| {
            let results = json!({"index_ranges": index_ranges, "expired_end_index": expired_end_index, "next_index": next_index});
            create_history(&json!({"retention_s": 60, "held_results": results}))
        };
        let member = create_holder(json!([[0, 99]]), 10, 100);
        let (complete, restored) = (member.clone(), create_holder(json!([[50, 99]]), 10, 100));
        for (others, expected) in [
            (vec![], "10 to 99"),
            (vec![complete.clone(), create_history(&json!({}))], "10 to 99"),
            (vec![restored.clone(), complete.clone(), restored.clone()], "10 to 49"),
            (vec![restored.clone(), complete.clone(), create_holder(json!([[0, 39]]), 10, 100)], "40 to 49"),
            (vec![complete.clone(), restored, complete.clone()], "none"),
            (vec![complete.clone(), create_holder(json!([[12, 89]]), 12, 90)], "none"),
            (vec![complete.clone(), HeldHistory { is_ready: false, ..complete.clone() }], "10 to 99"),
            (vec![complete.clone(), HeldHistory { is_draining: true, ..complete.clone() }], "10 to 99"),
        ] {
            assert_eq!(list_needed_results(&member, &others, 2).to_string(), expected, "{others:?}");
        }
        let archive = HeldHistory { retention_s: None, ..create_holder(json!([[0, 99]]), 0, 100) };
        assert_eq!(list_needed_results(&archive, &[archive.clone(), complete], 2).to_string(), "0 to 99");
    }

    #[test]
    fn member_with_retention_needs_no_copy_of_expired_blocks() {
        let member = json!({"retention_s": 60, "expired_height": 900});
        for (retention_s, first_height, expired_height, expected) in
            [(60, 910, 912, "none"), (60, 1_500, 0, "901 to 1499"), (10, 1_800, 1_850, "901 to 1799")]
        {
            let other = json!({"retention_s": retention_s, "held_ranges": [[first_height, 2_000]], "expired_height": expired_height});
            assert_sole_ranges(&member, &[other], expected);
        }
    }

    /// The third member states blocks that it lacks.
    #[test]
    #[should_panic(expected = "one unverified claim releases the only copy")]
    fn claim_of_one_hostile_member_does_not_release_the_only_archive() {
        let pruning = json!({"retention_s": 60, "held_ranges": [[1_900, 2_000]], "expired_height": 1_899});
        let others = [&pruning, &pruning, &json!({})].map(create_history);
        let sole_ranges = list_sole_ranges(&create_history(&json!({})), &others);
        assert!(!sole_ranges.is_empty(), "one unverified claim releases the only copy");
    }
}
