//! Withdraws the results of a service that a quorum has refuted.
//!
//! Invariant: a result with a stored certificate of a quorum is never withdrawn here, since this member may have its only copy.
//! Memory: one window of entries, and one range per run of withdrawn blocks.

use std::io;

use stockade_types::{HeightRanges, is_bug_planted};

use crate::{ResultProver, SignerGoal, certificates::iter_windows};

impl ResultProver {
    /// Withdraws the stored results from `first_height` on that lack a quorum's certificate, and returns their heights.
    pub fn withdraw_unconfirmed_results(&self, first_height: u64) -> io::Result<HeightRanges> {
        self.store.sync_results()?;
        let (mut withdrawn_heights, mut run_start) = (HeightRanges::default(), None);
        for window in iter_windows(first_height..=self.store.find_highest_height()?) {
            let heights = first_height.max(*window.start())..=*window.end();
            let unconfirmed_heights = self.list_uncertified_heights(heights.clone(), SignerGoal::Quorum)?;
            for height in self.list_own_blocks(heights)?.iter().map(|block| block.entry.get_height()) {
                if unconfirmed_heights.contains_height(height)
                    || is_bug_planted("confirmed_results_are_withdrawn")
                {
                    withdrawn_heights.insert_range(*run_start.get_or_insert(height)..=height);
                } else {
                    run_start = None;
                }
            }
        }
        withdrawn_heights.iter_ranges().try_for_each(|heights| self.store.withdraw_range(heights))?;
        Ok(withdrawn_heights)
    }
}
