//! Selects the next window of a queue of heights.
//!
//! Rationale: holders prune upward, so a replica that copies from the head downward loses what it could have saved.

use std::ops::RangeInclusive;

use stockade_types::{HeightRanges, is_bug_planted};

use super::ReconcilerContext;
use crate::{ResultProver, certificates::get_window};

/// Returns the highest heights of `queue` that are held and consecutive, and lie in one window.
pub(super) fn find_highest_heights(
    queue: &HeightRanges,
    context: &ReconcilerContext,
) -> Option<RangeInclusive<u64>> {
    let highest = queue.compute_intersection(context.held_heights).iter_ranges().next_back()?;
    Some(*highest.start().max(get_window(*highest.end()).start())..=*highest.end())
}

/// Like [`find_highest_heights`], for the lowest heights that a pruning peer has yet to prune. It reads O(log n) summaries.
pub(super) fn find_expiring_heights(
    queue: &HeightRanges,
    prover: &ResultProver,
    context: &ReconcilerContext,
) -> Option<RangeInclusive<u64>> {
    let claims = context.claims.iter().filter(|(peer, _)| context.peers.pruning.contains(**peer));
    let first_index = claims.filter_map(|(_, indexes)| indexes.get_first_height()).min()?;
    let heights = queue.compute_intersection(context.held_heights);
    let is_pruned = |height| {
        prover
            .log
            .read_summary(height)
            .is_ok_and(|block| block.is_some_and(|block| block.get_end_index() <= first_index))
    };
    let (mut low, mut high) = (heights.get_first_height()?, heights.get_last_height()? + 1);
    while low < high {
        let middle = low + (high - low) / 2;
        match heights.find_next_height(middle).is_some_and(is_pruned) {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    let first_height =
        heights.find_next_height(low).filter(|_| !is_bug_planted("newest_results_are_fetched_first"))?;
    Some(first_height..=*heights.find_range(first_height)?.end().min(get_window(first_height).end()))
}
