//! Keeps expired blocks, and so their results, for an archive that is still fetching them.
//!
//! Invariant: the pin keeps no block beyond twice the retention period, and none without spare disk
//! space. So no member stops pruning or fills a disk, and no member's statement weakens another's.
//! Rationale: a statement counts for one or two [`BASE_DURATION`]s, which covers a lost link or a restart of the archive.
//! Memory: [`MAX_FOLLOWER_STATEMENTS`] heights.

use std::collections::BTreeMap;

use stockade_types::{Instant, is_bug_planted};

use crate::{
    FollowerNeeds, StoredHistory,
    tuning::pin::{BASE_DURATION, FOLLOWER_STATEMENT_DURATION, MAX_FOLLOWER_STATEMENTS, RELEASE_DURATION},
};

#[derive(Debug, Default)]
pub struct HistoryPin {
    /// The lowest heights that were stated in the previous period, and in the current one.
    stated_heights: [Option<u64>; 2],
    period_started_at: Instant,
    /// The newest statement of each follower, and its time.
    follower_heights: BTreeMap<u64, (u64, Instant)>,
    /// Stands for the statements that the previous process had, and has the time of the start.
    restored_height: Option<(u64, Instant)>,
    /// When the pin last had a statement and spare space.
    active_at: Option<Instant>,
}

impl HistoryPin {
    pub fn record_statement(&mut self, first_needed_height: Option<u64>) {
        self.stated_heights[1] = self.stated_heights[1].into_iter().chain(first_needed_height).min();
    }

    pub fn record_follower_needs(&mut self, now: Instant, needs: &FollowerNeeds) {
        self.record_statement(needs.other_needed_height);
        for (&caller_id, &height) in &needs.first_needed_heights {
            self.follower_heights.remove(&caller_id);
            match height.filter(|_| self.follower_heights.len() < MAX_FOLLOWER_STATEMENTS) {
                Some(height) => _ = self.follower_heights.insert(caller_id, (height, now)),
                None => self.record_statement(height),
            }
        }
    }

    /// Keeps the expired blocks that the disk has at a start, until the statements can have arrived.
    pub fn restore_statement(&mut self, now: Instant, stored: &StoredHistory) {
        let height = stored.held_ranges.get_first_height().filter(|&height| height < stored.expired_height);
        self.restored_height = height.map(|height| (height, now));
    }

    /// `has_all_links` if every member can send its statement.
    pub fn expire_statements(&mut self, now: Instant, has_all_links: bool) {
        if now - self.period_started_at >= BASE_DURATION {
            (self.stated_heights, self.period_started_at) = ([self.stated_heights[1], None], now);
        }
        self.follower_heights.retain(|_, (_, stated_at)| now - *stated_at < 2 * BASE_DURATION);
        let duration = if has_all_links { FOLLOWER_STATEMENT_DURATION } else { BASE_DURATION };
        self.restored_height.take_if(|(_, started_at)| now - *started_at >= duration);
    }

    fn find_stated_height(&self) -> Option<u64> {
        let others = self.follower_heights.values().chain(&self.restored_height).map(|&(height, _)| height);
        self.stated_heights.into_iter().flatten().chain(others).min()
    }

    /// Returns whether the pin has just ended for lack of space. The snapshot's pin then waits for the space that this frees.
    pub fn is_releasing_space(&mut self, now: Instant, has_spare_space: bool) -> bool {
        if has_spare_space {
            self.active_at = self.find_stated_height().map(|_| now);
        }
        !has_spare_space
            && self.active_at.is_some_and(|active_at| now - active_at < RELEASE_DURATION)
            && !is_bug_planted("history_pin_ends_snapshot_pin")
    }

    /// Returns the height from which no block may be pruned.
    pub fn get_height(&self, stored: &StoredHistory, has_spare_space: bool) -> Option<u64> {
        let stated_height = self.find_stated_height()?;
        (has_spare_space && !is_bug_planted("prunes_blocks_that_an_archive_fetches"))
            .then_some(stated_height.max(stored.min_pinned_height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_bounded_number_of_blocks_for_a_bounded_time_while_space_is_spare() {
        let stored = StoredHistory {
            final_height: 901,
            expired_height: 900,
            min_pinned_height: 800,
            ..StoredHistory::default()
        };
        let mut pin = HistoryPin::default();
        assert_eq!(pin.get_height(&stored, true), None);
        [Some(850), Some(u64::MAX), None].into_iter().for_each(|height| pin.record_statement(height));
        assert_eq!(pin.get_height(&stored, true), Some(850));
        assert_eq!(pin.get_height(&stored, false), None);
        pin.record_statement(Some(0));
        let heights = [1, 2].map(|period_count| {
            pin.expire_statements(Instant::default() + period_count * BASE_DURATION, true);
            pin.get_height(&stored, true)
        });
        assert_eq!(heights, [Some(800), None]);
    }

    #[test]
    fn follower_replaces_only_its_own_statement() {
        let stored = StoredHistory { final_height: 1_000, expired_height: 900, ..StoredHistory::default() };
        let mut pin = HistoryPin::default();
        let statements = [(1, Some(850)), (2, Some(870)), (1, Some(860)), (3, None), (1, None)];
        let heights = statements.map(|(caller_id, height)| {
            let mut needs = FollowerNeeds::default();
            needs.add_statement(caller_id, height, None);
            pin.record_follower_needs(Instant::default(), &needs);
            pin.get_height(&stored, true)
        });
        assert_eq!(heights, [850, 850, 860, 860, 870].map(Some));
        pin.expire_statements(Instant::default() + 2 * BASE_DURATION, true);
        assert_eq!(pin.get_height(&stored, true), None);
    }
}
