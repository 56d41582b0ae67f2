//! Decides which heights a replica's readiness no longer waits for.
//!
//! Invariant: it waits for a result while more than `f` peers claim it and have not refused it, since a correct one holds
//! it. It waits for any other claimed result only while results arrive, so false claims alone cost [`PROGRESS_TIMEOUT`].
//! Memory: the heights that the driver has yet to take.

use std::{io, time::Duration};

use stockade_types::{HeightRanges, Instant};

use super::{MAX_RANGES, ReconcilerContext};
use crate::ResultProver;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Completeness {
    pub settled_heights: HeightRanges,
    /// The start of the wait, or the last arrival of a result since.
    progress_at: Option<Instant>,
}

impl Completeness {
    pub fn record_progress(&mut self, now: Instant) {
        self.progress_at = Some(now);
    }

    /// Settles the awaited ranges that need no job. It costs a few lookups per range, whatever its length.
    pub fn settle_ranges(&mut self, prover: &ResultProver, context: &ReconcilerContext) -> io::Result<()> {
        if context.awaited_heights.is_empty() || !context.has_quorum_claims {
            self.progress_at = None;
            return Ok(());
        }
        let is_progressing = context.now - *self.progress_at.get_or_insert(context.now) < PROGRESS_TIMEOUT;
        let min_holder_count =
            if is_progressing { 1 } else { prover.get_epochs().get_newest().thresholds.one_honest };
        // Each start would otherwise wait for a job per window of a service that gives results for some blocks only.
        let stored_indexes = prover.store.describe_stored_indexes(MAX_RANGES)?.compute_superset();
        self.settled_heights.extend(prover.store.list_withdrawn_heights().iter_ranges());
        for heights in context.awaited_heights.iter_ranges() {
            let ends = [*heights.start(), *heights.end()];
            let summaries = ends.map(|height| prover.log.read_summary(height).ok().flatten());
            let [Some(first), Some(last)] = summaries else {
                // No result can be stored without its block.
                let unreadable = ends.into_iter().zip(summaries).filter(|(_, summary)| summary.is_none());
                self.settled_heights.extend(unreadable.map(|(height, _)| height..=height));
                continue;
            };
            let indexes =
                last.get_end_index().checked_sub(1).map(|last_index| first.first_index..=last_index);
            let lacking = HeightRanges::from_iter(indexes).compute_difference(&stored_indexes);
            let holders =
                context.claims.values().filter(|claimed| !claimed.compute_intersection(&lacking).is_empty());
            if holders.count() < min_holder_count {
                self.settled_heights.insert_range(heights);
            }
        }
        Ok(())
    }
}
