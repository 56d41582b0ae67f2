//! Chooses the next window and its source within one round of the backfill.
//!
//! Invariants:
//! - The heights that members are about to prune come first, in ascending order.
//! - A source is used only while no other one with a needed block is much faster, or could be.
//! - A height that a source fails to supply blocks no other one. A run of `n` such heights costs `O(log n)` requests.
//!
//! Memory: one entry per source, with one range per failure.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use stockade_types::{HeightRanges, ReplicaId, is_bug_planted};

/// A window lasts about this long, since a cancelled one wastes the bytes in flight.
const WINDOW_DURATION_S: f64 = 4.0;
/// The minimum also applies to a source whose rate is unknown.
const WINDOW_BLOCKS: RangeInclusive<u64> = 32..=1024;
/// A source gives way to one that is this many times as fast.
const MAX_RATE_RATIO: f64 = 1.5;

#[derive(Default)]
struct Source {
    claimed_heights: HeightRanges,
    skipped_heights: HeightRanges,
    /// Since the last block.
    failure_count: u32,
    blocks_per_s: Option<f64>,
}

pub struct BackfillPlan {
    /// In order of preference.
    source_order: Vec<ReplicaId>,
    sources: BTreeMap<ReplicaId, Source>,
    pub needed_heights: HeightRanges,
    /// Twice the highest rate of the log. Faster sources count as equal.
    sufficient_blocks_per_s: f64,
}

impl BackfillPlan {
    pub fn new(source_order: Vec<ReplicaId>, needed_heights: HeightRanges, block_interval_ms: u64) -> Self {
        let sufficient_blocks_per_s = 2_000.0 / block_interval_ms.max(1) as f64;
        Self { source_order, sources: BTreeMap::new(), needed_heights, sufficient_blocks_per_s }
    }

    pub fn set_claim(&mut self, source: ReplicaId, heights: HeightRanges) {
        self.sources.entry(source).or_default().claimed_heights = heights;
    }

    pub fn remove_source(&mut self, source: ReplicaId) {
        self.sources.remove(&source);
    }

    pub fn record_blocks(&mut self, source: ReplicaId, heights: RangeInclusive<u64>) {
        self.needed_heights.remove_range(heights);
        self.sources.entry(source).or_default().failure_count = 0;
    }

    pub fn record_rate(&mut self, source: ReplicaId, block_count: u64, duration: Duration) {
        let blocks_per_s = block_count as f64 / duration.as_secs_f64().max(1e-6);
        self.sources.entry(source).or_default().blocks_per_s = Some(blocks_per_s);
    }

    /// Skips twice as many heights after each failure in a row, but at most half of the remaining range. A later round
    /// therefore gets the rest of what follows a run of failures.
    pub fn record_failure(&mut self, source: ReplicaId, height: u64) {
        let source = self.sources.entry(source).or_default();
        let range = self.needed_heights.compute_intersection(&source.claimed_heights).find_range(height);
        let max_count = range.map_or(1, |range| (range.end() - height) / 2 + 1);
        let skipped_count = 2u64.saturating_pow(source.failure_count).min(max_count);
        source.skipped_heights.insert_range(height..=height + skipped_count - 1);
        source.failure_count += 1;
    }

    /// Yields the height from which each member that has pruned claims every block.
    fn iter_pruning_heights(&self) -> impl Iterator<Item = u64> {
        let members = self.sources.iter().filter(|(id, _)| id.to_follower_index().is_none());
        let ranges = members.filter_map(|(_, member)| member.claimed_heights.iter_ranges().next_back());
        ranges.map(|range| *range.start()).filter(|&height| height > 1)
    }

    /// Returns whether `member_count` members that have pruned claim the highest needed block.
    pub fn is_pruned_by_members(&self, member_count: usize) -> bool {
        let last_height = self.needed_heights.get_last_height().unwrap_or(0);
        self.iter_pruning_heights().filter(|&height| height <= last_height).count() >= member_count
    }

    /// Returns the sources that are fast enough, in order of preference, each with its next window.
    fn list_windows(&self, expiring_height: u64) -> Vec<(ReplicaId, RangeInclusive<u64>)> {
        let plan_window = |&id: &ReplicaId| {
            let source = self.sources.get(&id)?;
            let heights = (self.needed_heights.compute_intersection(&source.claimed_heights))
                .compute_difference(&source.skipped_heights);
            let first_height = match is_bug_planted("follower_fills_gap_downward") {
                true => heights.get_last_height()?,
                false => heights.find_next_height(expiring_height).or(heights.get_first_height())?,
            };
            let block_count = (source.blocks_per_s.unwrap_or(0.0) * WINDOW_DURATION_S) as u64;
            let last_height =
                first_height + block_count.clamp(*WINDOW_BLOCKS.start(), *WINDOW_BLOCKS.end()) - 1;
            let rate = source.blocks_per_s.unwrap_or(f64::MAX).min(self.sufficient_blocks_per_s);
            Some((rate, (id, first_height..=last_height.min(*heights.find_range(first_height)?.end()))))
        };
        let windows: Vec<_> = self.source_order.iter().filter_map(plan_window).collect();
        let max_rate = windows.iter().map(|(rate, _)| *rate).fold(0.0, f64::max);
        windows
            .into_iter()
            .filter(|(rate, _)| rate * MAX_RATE_RATIO >= max_rate)
            .map(|(_, window)| window)
            .collect()
    }

    pub fn choose_window(&self) -> Option<(ReplicaId, RangeInclusive<u64>)> {
        let expiring_height = self.iter_pruning_heights().min().unwrap_or(1);
        let windows = self.list_windows(expiring_height).into_iter();
        windows.min_by_key(|(_, heights)| heights.start().wrapping_sub(expiring_height))
    }

    pub fn is_too_slow(&self, source: ReplicaId) -> bool {
        self.list_windows(1).iter().all(|(other, _)| *other != source)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERS: [ReplicaId; 2] = [ReplicaId::from_index(0), ReplicaId::from_index(1)];

    fn create_plan(needed: RangeInclusive<u64>, claims: &[(ReplicaId, RangeInclusive<u64>)]) -> BackfillPlan {
        let mut plan = BackfillPlan::new(claims.iter().map(|claim| claim.0).collect(), needed.into(), 25);
        claims.iter().for_each(|(source, heights)| plan.set_claim(*source, heights.clone().into()));
        plan
    }

    #[test]
    fn heights_that_members_prune_next_come_first_and_from_the_preferred_source() {
        let archive = ReplicaId::from_follower_index(0).unwrap();
        let mut plan =
            create_plan(1..=600, &[(archive, 1..=510), (MEMBERS[0], 520..=900), (MEMBERS[1], 500..=900)]);
        for expected in
            [(archive, 500..=510), (MEMBERS[1], 511..=542), (MEMBERS[0], 543..=574), (MEMBERS[0], 575..=600)]
        {
            assert_eq!(plan.choose_window(), Some(expected.clone()));
            plan.record_blocks(expected.0, expected.1);
        }
        assert_eq!(plan.choose_window(), Some((archive, 1..=32)));
    }

    #[test]
    fn slow_source_is_used_last_even_if_it_claims_lower_heights() {
        let mut plan = create_plan(1..=600, &[(MEMBERS[0], 100..=900), (MEMBERS[1], 500..=900)]);
        plan.record_rate(MEMBERS[0], 20, Duration::from_secs(2));
        assert!(plan.is_too_slow(MEMBERS[0]));
        plan.record_rate(MEMBERS[1], 80, Duration::from_secs(2));
        assert_eq!(plan.choose_window(), Some((MEMBERS[1], 500..=600)));
        plan.record_blocks(MEMBERS[1], 500..=600);
        assert!(!plan.is_too_slow(MEMBERS[0]));
        assert_eq!(plan.choose_window(), Some((MEMBERS[0], 100..=139)));
    }

    #[test]
    fn rounds_obtain_all_heights_around_a_run_that_the_source_cannot_supply() {
        for failing in [1..=1, 1..=70_000, 300..=330, 300..=99_999, 50_000..=100_000] {
            let mut needed_heights = HeightRanges::from(1..=100_000);
            for _ in 0..20 {
                let (mut plan, mut failure_count) =
                    (BackfillPlan::new(vec![MEMBERS[0]], needed_heights, 25), 0);
                plan.set_claim(MEMBERS[0], (1..=100_000).into());
                while let Some((source, heights)) = plan.choose_window() {
                    match heights.clone().find(|height| failing.contains(height)) {
                        Some(height) if height == *heights.start() => {
                            plan.record_failure(source, height);
                            failure_count += 1;
                        }
                        height => plan.record_blocks(
                            source,
                            *heights.start()..=height.map_or(*heights.end(), |height| height - 1),
                        ),
                    }
                }
                assert!(failure_count <= 40, "failure_count={failure_count}, failing={failing:?}");
                needed_heights = plan.needed_heights;
            }
            assert_eq!(needed_heights, failing.into());
        }
    }
}
