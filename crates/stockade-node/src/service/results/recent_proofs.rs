//! Stores the proofs that only the recent signatures hold.
//!
//! Invariant: a proof that this replica could serve is stored after [`STORAGE_DELAY`] or at a stop, whatever the peers do.
//! Rationale: the reconciler's certificates cover many blocks each, but need `f` peers that still answer.
//! Memory: one height per call within [`STORAGE_DELAY`].

use std::{
    collections::VecDeque,
    io,
    time::{Duration, Instant},
};

use super::Results;

/// It exceeds the reconciler's interval and settling delay, so a working group stores no certificate of a single block.
const STORAGE_DELAY: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct RecentProofs {
    /// The height of the newest block at each call, oldest first.
    heights: VecDeque<(Instant, u64)>,
    due_height: u64,
}

impl RecentProofs {
    pub fn store_due_proofs(&mut self, results: &Results, is_stopped: bool) -> io::Result<()> {
        self.heights.push_back((Instant::now(), results.progress.get_applied_height()));
        while let Some((_, height)) =
            self.heights.pop_front_if(|(at, _)| is_stopped || at.elapsed() >= STORAGE_DELAY)
        {
            self.due_height = self.due_height.max(height);
        }
        results.prover.store_recent_proofs(if is_stopped { u64::MAX } else { self.due_height })
    }
}
