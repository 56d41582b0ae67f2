//! Keeps the roots of stored results before their pruning, and frees them later.

use std::{io, ops::RangeInclusive};

use stockade_types::is_bug_planted;

use crate::{ResultProver, certificates::iter_windows, valid_roots::ValidRoots};

impl ResultProver {
    /// Keeps the roots of the stored results in `window` that have a certificate. Returns whether any results are stored.
    pub(crate) fn keep_roots(&self, valid: &ValidRoots, window: &RangeInclusive<u64>) -> io::Result<bool> {
        let (certificates, stored) =
            (self.store.list_certificates(window)?, self.list_own_blocks(window.clone())?);
        let certified = stored.iter().map(|stored| stored.entry.to_block_results()).filter(|block| {
            certificates.iter().any(|certified| certified.blocks.binary_search(block).is_ok())
                || is_bug_planted("unproven_roots_are_kept")
        });
        valid.add_blocks(certified.collect()).map(|()| !stored.is_empty())
    }

    /// Keeps the roots of all stored results at `heights`, before the log prunes those blocks. Some can still lack a
    /// certificate, as after a recovery, and the member must remain able to sign them. The caller's service is not disputed.
    pub fn keep_pruned_roots(&self, heights: RangeInclusive<u64>) -> io::Result<()> {
        let Some(valid) = self.get_valid_roots().filter(|_| !self.store.is_empty()) else { return Ok(()) };
        for window in iter_windows(heights.clone()) {
            let kept = valid.list_blocks(&window)?;
            let is_lacking = |height| {
                heights.contains(&height) && kept.binary_search_by_key(&height, |block| block.height).is_err()
            };
            let stored = self.select_own_blocks(window.clone(), is_lacking)?;
            valid.add_blocks(stored.iter().map(|stored| stored.entry.to_block_results()).collect())?;
            valid.record_statement(&window, *heights.end())?;
        }
        Ok(())
    }

    /// Frees the roots of single blocks below `height`, which is at most the store's pruned height. Their windows keep
    /// their statements.
    pub fn prune_roots_below(&self, height: u64) -> io::Result<()> {
        let spans = self.store.roots.roots.list_spans_below(height);
        let Some(valid) = (!spans.is_empty()).then(|| self.get_valid_roots()).flatten() else {
            return Ok(());
        };
        for window in spans.into_iter().flat_map(iter_windows) {
            valid.record_statement(&window, height)?;
        }
        let _insertion = self.store.insertion_lock.lock();
        self.store.roots.roots.prune_below(height)
    }
}
