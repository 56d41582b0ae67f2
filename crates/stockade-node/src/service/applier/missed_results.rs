//! Recovers the results of blocks that a service with a durable state applied while its replica crashed, or on a disk
//! that a recovery has replaced.
//!
//! Invariant: the service gets no later block until those results are stored, or neither the service, the peers nor a
//! snapshot can supply them. They then wait for a reset of the service; see [`super::ReplayPin`].
//! Rationale: the three sources are tried in the order of their cost. A replay takes up to a snapshot interval.

use std::{
    ops::RangeInclusive,
    thread,
    time::{Duration, Instant},
};

use stockade_results::MAX_UNSYNCED_BLOCKS;
use stockade_types::HeightRanges;

use super::{
    Applier, RETRY_DELAY,
    blocks::{describe_store_failure, read_service_block},
};
use crate::service::{ServiceState, lock, state::Outage};

/// The peers may have crashed too, and need this time to repeat the block.
const PEER_TIMEOUT: Duration = Duration::from_secs(2);

impl Applier {
    /// Call it for an attached service at `applied_height`. It may leave the service at a lower height.
    pub(super) fn recover_missed_results(&mut self, applied_height: u64) -> Result<(), Outage> {
        if self.recorder.get_height() == applied_height {
            return Ok(());
        }
        let block_count =
            self.application.count_repeatable_blocks().min(MAX_UNSYNCED_BLOCKS).min(applied_height);
        let mut first_repeated_height = applied_height - block_count + 1;
        let is_unsupported = |height: &u64| self.check_version(*height).is_err();
        if let Some(height) = (first_repeated_height..=applied_height).rfind(is_unsupported) {
            first_repeated_height = height + 1;
        }
        let (mut waiting_since, mut pinned_height) = (None, self.replay_pin.get_last_height());
        loop {
            let missed_height = self.find_missed_height(pinned_height, applied_height)?;
            let Some(height) =
                missed_height.filter(|height| (pinned_height + 1..first_repeated_height).contains(height))
            else {
                match self.repeat_blocks(first_repeated_height..=applied_height)? {
                    Some(failed_height) => first_repeated_height = failed_height + 1,
                    None => return Ok(()),
                }
                continue;
            };
            if !self.results.has_quorum_claims() || !self.progress.is_running() {
                let message = format!(
                    "the service has applied the block at height {height}, whose results this replica missed in a crash; \
                     it continues once a quorum has stated which results it has"
                );
                return Err(Outage::new(ServiceState::Restoring, message));
            }
            let started_at = *waiting_since.get_or_insert_with(Instant::now);
            self.results.wait_for_demand(height);
            if self.find_missed_height(pinned_height, applied_height)? != Some(height) {
                continue;
            } else if started_at.elapsed() < PEER_TIMEOUT {
                thread::sleep(RETRY_DELAY);
            } else if self.restore_state_below(height, applied_height)? {
                return Ok(());
            } else {
                tracing::warn!(
                    height,
                    "no peer has a block's results, and the service cannot go back below it"
                );
                self.pin_replay(height, first_repeated_height - 1)?;
                pinned_height = first_repeated_height - 1;
            }
        }
    }

    /// Returns whether a service at `applied_height` has yet to pass the last recovery.
    fn precedes_recovery(&self, applied_height: u64) -> bool {
        let epochs = lock(&self.epochs);
        let closed_epoch =
            epochs.get_newest().last_recovery.and_then(|recovery| recovery.epoch.checked_sub(1));
        let proof = closed_epoch.and_then(|number| epochs.get_proofs().get(number as usize));
        proof.is_some_and(|proof| proof.closing_header.height >= applied_height)
    }

    /// Returns the height up to which the results are stored here, or can be fetched with their proofs.
    fn find_covered_height(&self, applied_height: u64) -> u64 {
        let mut height = applied_height.saturating_sub(MAX_UNSYNCED_BLOCKS);
        // A recovery leaves no quorum with the results after the last stored proof. Those up to a snapshot have theirs.
        if self.precedes_recovery(applied_height) {
            let snapshot_heights = self.store.list_ids().into_iter().map(|id| id.height);
            height = snapshot_heights.filter(|&snapshot_height| snapshot_height <= height).max().unwrap_or(0);
        }
        height.max(self.results.store.get_last_height())
    }

    /// Returns the first block above the covered height whose messages directly follow a stored result, or start the log,
    /// and have none. After a recovery they need not follow one, since the new disk may lack every earlier result.
    /// The blocks up to `pinned_height` count as stored.
    fn find_missed_height(&self, pinned_height: u64, applied_height: u64) -> Result<Option<u64>, Outage> {
        // A follower fetches what it has missed, and signs nothing.
        if self.results.prover.get_signer().is_none() {
            return Ok(None);
        }
        let (store, heights) =
            (&self.results.store, self.find_covered_height(applied_height) + 1..=applied_height);
        let min_index = match self.precedes_recovery(applied_height) {
            true => (self.reader.read_block(*heights.start()))
                .map_or(self.reader.get_first_index(), |block| block.summary.first_index),
            false => 0,
        };
        let pinned_block = self.reader.read_block(pinned_height);
        let min_index = min_index.max(pinned_block.map_or(0, |block| block.summary.get_end_index()));
        let stored_indexes = store.list_stored_indexes(1).map_err(describe_store_failure)?;
        let gaps = HeightRanges::from(min_index..=u64::MAX).compute_difference(&stored_indexes);
        let mut first_heights =
            gaps.iter_ranges().filter_map(|gap| self.reader.find_height(*gap.start()).ok());
        Ok(first_heights.find(|&height| heights.contains(&height) && !store.is_withdrawn(height)))
    }

    /// Asks the service again for the results of its blocks at `heights`. Stops at the first that fails, and returns its height.
    fn repeat_blocks(&mut self, heights: RangeInclusive<u64>) -> Result<Option<u64>, Outage> {
        for height in heights {
            let Ok(block) = read_service_block(&self.reader, height, self.find_membership(height)) else {
                return Ok(Some(height));
            };
            match self.execute_block(&block) {
                Err(outage) if outage.state == ServiceState::Diverged => return Err(outage),
                Err(outage) => {
                    tracing::warn!("{}, which it stated to be repeatable", outage.message);
                    return Ok(Some(height));
                }
                Ok(_) => {}
            }
        }
        Ok(None)
    }

    /// Returns whether the service now has a state from which it replays the block at `height`.
    fn restore_state_below(&mut self, height: u64, applied_height: u64) -> Result<bool, Outage> {
        let local = self.find_local_snapshot();
        let min_height =
            (self.reader.get_first_height() - 1).max(self.find_last_unsupported_height().unwrap_or(0));
        let store = self.store.clone();
        let certified =
            self.list_certified_snapshots(0).into_iter().map(|manifest| (store.clone(), manifest));
        for (store, manifest) in certified.chain(local) {
            if !(min_height..height).contains(&manifest.height) {
                continue;
            }
            match self.restore_state(&store, &manifest) {
                Ok(false) => {}
                Ok(true) => return Ok(true),
                // A service that has only failed gets the call again, but one may refuse to go back.
                Err(outage) if self.application.get_applied_height().ok() == Some(applied_height) => {
                    tracing::warn!("{}", outage.message);
                    break;
                }
                Err(outage) => return Err(outage),
            }
        }
        Ok(false)
    }
}
