//! Keeps the roots of stored results before their pruning, and frees them later.

use std::{io, ops::RangeInclusive};

use stockade_types::is_bug_planted;

use crate::{ResultProver, certificates::iter_windows, roots::KeptRoots, valid_roots::ValidRoots};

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
        let Some(valid) = self.get_valid_roots() else { return Ok(()) };
        // A lost slot loses no result, so it must not stop the pruning.
        if let Err(error) = self.keep_resultless_slots(heights.clone(), valid.signing_id) {
            tracing::debug!(%error, "cannot keep the record of the pruned blocks without results");
        }
        for window in iter_windows(heights.clone()).filter(|_| !self.store.is_empty()) {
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

    /// Frees the roots of single blocks below `height`, which is at most the store's pruned height, except the pinned ones.
    /// Their windows keep their statements.
    pub fn prune_roots_below(&self, height: u64) -> io::Result<()> {
        let store = &self.store.roots;
        let list_spans = || (store.roots.list_spans_below(height), store.pinned_heights.lock().clone());
        let listing = list_spans();
        let is_due = !listing.0.is_empty() && listing != *store.pinned_spans.lock();
        let Some(valid) = is_due.then(|| self.get_valid_roots()).flatten() else { return Ok(()) };
        let (spans, pinned_heights) = listing;
        let is_pinned = |kept: &KeptRoots| {
            kept.blocks.iter().any(|block| pinned_heights.contains_height(block.height))
                && !is_bug_planted("pinned_roots_are_pruned")
        };
        for span in spans {
            iter_windows(span.clone()).try_for_each(|window| valid.record_statement(&window, height))?;
            let _insertion = self.store.insertion_lock.lock();
            store.roots.retain_records(*span.start(), is_pinned)?;
        }
        *store.pinned_spans.lock() = (list_spans().0, pinned_heights);
        Ok(())
    }
}
