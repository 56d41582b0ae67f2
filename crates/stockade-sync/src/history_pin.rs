//! Keeps expired blocks, and so their results, for an archive that is still fetching them.
//!
//! Invariant: the pin keeps at most as many expired blocks as the replica has unexpired ones, and none without spare disk
//! space. So no member stops pruning or fills a disk, and no member's statement weakens another's.
//! Rationale: a statement counts for one or two [`BASE_DURATION`]s, which covers a lost link or a restart of the archive.
//! Memory: constant.

use stockade_types::{Instant, is_bug_planted};

use crate::{StoredHistory, tuning::pin::BASE_DURATION};

#[derive(Debug, Default)]
pub(crate) struct HistoryPin {
    /// The lowest heights that were stated in the previous period, and in the current one.
    stated_heights: [Option<u64>; 2],
    period_started_at: Instant,
}

impl HistoryPin {
    pub fn record_statement(&mut self, first_needed_height: Option<u64>) {
        self.stated_heights[1] = self.stated_heights[1].into_iter().chain(first_needed_height).min();
    }

    pub fn expire_statements(&mut self, now: Instant) {
        if now - self.period_started_at >= BASE_DURATION {
            (self.stated_heights, self.period_started_at) = ([self.stated_heights[1], None], now);
        }
    }

    /// Returns the height from which no block may be pruned.
    pub fn get_height(&self, stored: &StoredHistory, has_spare_space: bool) -> Option<u64> {
        let stated_height = self.stated_heights.into_iter().flatten().min()?;
        let unexpired_count = stored.final_height.saturating_sub(stored.expired_height);
        let min_height = stored.expired_height.saturating_sub(unexpired_count);
        (has_spare_space && !is_bug_planted("prunes_blocks_that_an_archive_fetches"))
            .then_some(stated_height.max(min_height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_bounded_number_of_blocks_for_a_bounded_time_while_space_is_spare() {
        let stored = StoredHistory { final_height: 1_000, expired_height: 900, ..StoredHistory::default() };
        let mut pin = HistoryPin::default();
        assert_eq!(pin.get_height(&stored, true), None);
        [Some(850), Some(u64::MAX), None].into_iter().for_each(|height| pin.record_statement(height));
        assert_eq!(pin.get_height(&stored, true), Some(850));
        assert_eq!(pin.get_height(&stored, false), None);
        pin.record_statement(Some(0));
        let heights = [1, 2].map(|period_count| {
            pin.expire_statements(Instant::default() + period_count * BASE_DURATION);
            pin.get_height(&stored, true)
        });
        assert_eq!(heights, [Some(800), None]);
    }
}
