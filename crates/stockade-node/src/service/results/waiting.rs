//! What readiness, snapshots and the applier wait for from the peers.
//!
//! Invariants:
//! - A ready replica has the results that its service has skipped, and the roots of pruned ones, as far as the peers can supply them.
//! - A snapshot is complete only once this disk has the proofs of its new results. Every result that a client saw proven
//!   therefore has, on each disk that holds it, a stored proof or a state below it from which members can recompute it.

use std::{
    io::{self, Read},
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};

use stockade_results::{SignerGoal, get_window};
use stockade_types::{HeightRanges, is_bug_planted};

use super::{QUORUM_TIMEOUT, Results, fetch_queue::FetchEvent};
use crate::service::lock;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// It exceeds the default `service.max_lag_ms`, by which the other services may be behind.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

/// An empty reader that ends once the stored results at `heights` have stored proofs, or a working group gives none.
pub(in crate::service) struct ProofBarrier {
    pub results: Arc<Results>,
    pub heights: RangeInclusive<u64>,
}

impl Read for ProofBarrier {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        let (results, progress, started_at) = (&self.results, &self.results.progress, Instant::now());
        let list_uncertified =
            || results.prover.list_uncertified_heights(self.heights.clone(), SignerGoal::OneHonest);
        let (mut attempted_height, mut earlier_log_height) = (None, 0);
        // A disputed service's results are not served, and only its snapshots can end the dispute.
        while let Some(height) = list_uncertified()?.get_last_height().filter(|_| !progress.is_disputed()) {
            if !progress.is_running() {
                return Err(io::Error::other("the replica stops"));
            } else if started_at.elapsed() < PROOF_TIMEOUT / 2 {
                earlier_log_height = progress.get_delivered_height();
            } else if started_at.elapsed() > PROOF_TIMEOUT {
                let message =
                    format!("the log has stalled before f + 1 members signed the results at height {height}");
                return (progress.get_delivered_height() > earlier_log_height)
                    .then_some(0)
                    .ok_or(io::Error::other(message));
            }
            // The other services need this time for the same blocks, so that most of them sign one statement.
            if attempted_height.replace(height).is_none_or(|attempted_height| attempted_height == height) {
                thread::sleep(QUORUM_TIMEOUT);
            }
            results.wait_for_demand(height);
        }
        Ok(0)
    }
}

impl Results {
    pub fn has_quorum_claims(&self) -> bool {
        self.has_quorum_claims.load(Ordering::Relaxed)
    }

    /// Blocks until one attempt to fetch the results and the proof of the block at `height` has ended.
    pub fn wait_for_demand(&self, height: u64) {
        while self.progress.is_running() && !self.fetch_queue.add_demand(height) {
            thread::sleep(POLL_INTERVAL);
        }
        while self.progress.is_running() && self.fetch_queue.has_demand(height) {
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Blocks until one attempt has ended for each block up to `height` that may not have been inspected yet.
    pub fn wait_for_newest_results(&self, height: u64) {
        // The members' services need this time for the newest block.
        thread::sleep(QUORUM_TIMEOUT);
        self.reader.wait_for_height(height, QUORUM_TIMEOUT);
        let previous_height = get_window(height).start().saturating_sub(1);
        for height in [height, previous_height].into_iter().filter(|&height| height > 0) {
            self.wait_for_demand(height);
        }
    }

    /// The service has a state at `height`, or an earlier process had, whose results this process has not recorded.
    pub fn record_skipped_height(&self, height: u64) {
        self.skipped_height.fetch_max(height, Ordering::Relaxed);
    }

    /// Returns the greatest height whose results readiness waits for, and wakes the thread that decides about it.
    pub fn check_awaited_height(&self) -> Option<u64> {
        let uncompared_height = Some(self.get_skipped_height())
            .filter(|&height| height > self.compared_height.load(Ordering::Relaxed));
        let height = (self.list_awaited_heights().get_last_height().or(uncompared_height))
            .filter(|_| !is_bug_planted("ready_without_results"))?;
        self.fetch_queue.send_event(FetchEvent::Change);
        Some(height)
    }

    pub(super) fn get_skipped_height(&self) -> u64 {
        // Nobody discards a disk because a follower is ready.
        self.prover.get_signer().map_or(0, |_| self.skipped_height.load(Ordering::Relaxed))
    }

    pub(super) fn list_awaited_heights(&self) -> HeightRanges {
        let skipped_heights = HeightRanges::from(1..=self.get_skipped_height());
        self.list_kept_heights()
            .compute_intersection(&skipped_heights)
            .compute_difference(&lock(&self.settled_heights))
    }

    /// Returns the heights whose blocks the log has, and whose results are not pruned.
    pub(super) fn list_kept_heights(&self) -> HeightRanges {
        let mut heights = self.reader.get_held_ranges();
        heights.remove_range(0..=self.store.get_pruned_height().saturating_sub(1));
        heights
    }
}
