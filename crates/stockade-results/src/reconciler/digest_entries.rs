//! Decides when a member orders its [`StatedDigests`].
//!
//! Invariant: the newest entries of the members cover all but the last seconds of results, are of one epoch, and follow a
//! snapshot that every pruning member retains. A member whose results do not change orders one only after those events.
//! Memory: one entry.

use std::{io, time::Duration};

use stockade_types::Instant;

use super::{Job, Priority, ReconcilerContext, ResultReconciler};
use crate::{certificates::WINDOW_BLOCKS, stated_digests::StatedDigests};

/// Between two entries, and before one that a snapshot or an epoch has made due.
const ENTRY_INTERVAL: Duration = Duration::from_secs(10);
const MIN_ENTRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DigestEntries {
    /// With the number of its epoch.
    last_entry: Option<(StatedDigests, u64)>,
    checked_at: Option<Instant>,
    /// Since when the next check waits for inspections.
    due_at: Option<Instant>,
    is_repetition_due: bool,
}

impl ResultReconciler {
    /// Call it at each snapshot, since the blocks with the earlier entries can be pruned after it.
    pub fn repeat_digest_entry(&mut self) {
        self.digest_entries.is_repetition_due = true;
    }

    /// Returns the next record for the member's own lane. The caller's service is not disputed.
    pub fn take_digest_entry(&mut self, context: &ReconcilerContext) -> io::Result<Option<Vec<u8>>> {
        let (entries, epoch) = (&mut self.digest_entries, self.prover.get_epochs().get_newest().epoch.number);
        let is_repeated =
            entries.is_repetition_due || entries.last_entry.as_ref().is_some_and(|last| last.1 != epoch);
        let interval = if is_repeated { MIN_ENTRY_INTERVAL } else { ENTRY_INTERVAL };
        let is_due = entries.checked_at.is_none_or(|checked_at| context.now - checked_at >= interval);
        if !is_due || self.prover.get_signer().is_none() || !self.prover.store.has_roots() {
            return Ok(None);
        }
        // An inspection keeps the roots of its heights. Without those, the entry would equal no other disk. That of all old
        // heights after a start can take hours, and rarely adds a root.
        let is_overdue = context.now - *entries.due_at.get_or_insert(context.now) >= ENTRY_INTERVAL;
        let first_height = if is_overdue { self.queued_height.saturating_sub(2 * WINDOW_BLOCKS) } else { 0 };
        let is_first_inspection = |job: &&Job| matches!(job.priority, Priority::Head | Priority::Backlog);
        let is_inspected = self.new_heights.get_last_height().is_none_or(|height| height < first_height)
            && self.jobs.iter().filter(is_first_inspection).all(|job| job.start_height < first_height);
        let previous = entries.last_entry.as_ref().map(|(stated, _)| stated);
        let inspected_height = Some(self.queued_height).filter(|&height| is_inspected && height > 0);
        let last_height =
            inspected_height.or(previous.filter(|_| is_repeated).map(|stated| stated.last_height));
        let Some((last_height, valid)) = last_height.zip(self.prover.get_valid_roots()) else {
            return Ok(None);
        };
        (entries.checked_at, entries.due_at) = (Some(context.now), None);
        let stated = StatedDigests::compute(&valid, last_height)?;
        let is_unchanged =
            previous.is_some_and(|previous| StatedDigests { last_height, ..previous.clone() } == stated);
        if is_unchanged && !is_repeated {
            return Ok(None);
        }
        let entry = stated.encode_entry();
        (entries.last_entry, entries.is_repetition_due) = (Some((stated, epoch)), false);
        Ok(Some(entry))
    }
}
