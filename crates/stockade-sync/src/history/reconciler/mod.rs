//! Fetches every required item below the head that the disk lacks or cannot read. An item is a summary, a record or a batch.
//!
//! Invariant: each such item that a correct, linked member can read is eventually stored. A timeout selects other holders,
//! and discards no verified item. Claims only select heights and start passes.
//!
//! One [`Task`] runs for each [`Purpose`], so that a repair does not wait for a long backfill. It repeats a [`pass`] from the
//! highest height down, after a [`sweep`] up through the heights that peers are pruning. For each [`window`] of heights, the pass inspects the [`disk`], asks every peer for a listing, and
//! proves the summaries. One [`job`] per height then fetches the record and the batches. `journal/one-reconciler.md` has the
//! reasons.
//!
//! Memory: three tasks, and [`MAX_UNSTORED_BYTES`] and one block on their way to the disk.

mod block_copy;
mod claim;
mod disk;
mod holders;
mod job;
mod outbox;
mod pass;
mod sweep;
mod task;
mod window;
pub(crate) mod wire;

use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{EpochChain, HeightRanges, Instant, MemberSet, ReplicaId};

use self::task::Task;
pub use self::{
    disk::{DiskQuery, DiskReport},
    wire::{BlockContent, BlockRequest, Purpose},
};
use super::StoredHistory;
#[cfg(doc)]
use crate::tuning::reconciler::MAX_UNSTORED_BYTES;
use crate::{
    CatchUpEvent, CatchUpRequest, PeerInventory,
    tuning::{plan::MAX_LIVE_LAG_BLOCKS, reconciler::UPDATE_INTERVAL},
};
use outbox::Outbox;

#[derive(Debug)]
pub(crate) struct Reconciler {
    /// `None` until the driver's first report.
    stored: Option<StoredHistory>,
    /// Reports from before the driver installed the snapshot of this height are obsolete.
    restored_height: u64,
    /// See [`Self::set_service_height`].
    service_height: Option<u64>,
    /// Indexed by [`Purpose`].
    tasks: [Task; 3],
    outbox: Outbox,
    needs: Vec<(CatchUpRequest, FetchSpec)>,
    /// When `needs` was computed. `None` after a response.
    updated_at: Option<Instant>,
}

/// Whether a response is known to come from the holder of a member's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Links {
    Authenticated,
    /// Equal listings then prove no summary.
    Unauthenticated,
}

impl Reconciler {
    pub fn new(links: Links) -> Self {
        Self {
            stored: None,
            restored_height: 0,
            service_height: None,
            tasks: [Purpose::Repair, Purpose::Backfill, Purpose::Confirmation]
                .map(|purpose| Task::new(purpose, links)),
            outbox: Outbox::default(),
            needs: Vec::new(),
            updated_at: None,
        }
    }

    pub fn set_stored_history(&mut self, stored: StoredHistory) {
        if stored.final_height >= self.restored_height {
            self.stored = Some(stored);
            self.update_targets();
        }
    }

    /// Sets the lowest height that the service must read from the log. It is required even if it has expired.
    pub fn set_service_height(&mut self, height: u64) {
        self.service_height = Some(height);
        self.update_targets();
    }

    /// The log continues after the snapshot at `height`. Until the driver reports that, the heights below it are missing.
    pub fn record_restore(&mut self, height: u64) {
        let previous = self.stored.take().unwrap_or_default();
        let stored_height = previous.stored_height.max(height);
        self.restored_height = height;
        self.set_stored_history(StoredHistory {
            first_height: height + 1,
            final_height: height,
            stored_height,
            ..previous
        });
    }

    fn update_targets(&mut self) {
        let Some(stored) = &self.stored else { return };
        let first_height = stored.find_expired_height(self.service_height).max(1);
        let gaps =
            HeightRanges::from(first_height..=stored.final_height).compute_difference(&stored.held_ranges);
        self.tasks[Purpose::Backfill as usize].set_targets(gaps);
        self.tasks[Purpose::Repair as usize].set_targets(stored.damaged_ranges.clone());
    }

    /// A member's successor does not attest what the member returned.
    pub fn reset_member(&mut self, peer: ReplicaId) {
        self.tasks.iter_mut().for_each(|task| task.reset_member(peer));
    }

    pub fn is_idle(&self) -> bool {
        self.tasks.iter().all(Task::is_idle)
    }

    pub fn get_stored_history(&self) -> Option<&StoredHistory> {
        self.stored.as_ref()
    }

    /// Returns the start of the held range that contains the head.
    pub fn get_first_height(&self) -> u64 {
        self.stored.as_ref().map_or(1, |stored| stored.first_height)
    }

    pub fn get_damaged_ranges(&self) -> HeightRanges {
        self.tasks[Purpose::Repair as usize].get_targets().clone()
    }

    /// Returns the heights whose record and batches are readable. The range of the head ends at `u64::MAX`.
    pub fn get_readable_ranges(&self) -> HeightRanges {
        let Some(stored) = &self.stored else { return (1..=u64::MAX).into() };
        let later_heights = HeightRanges::from(stored.stored_height + 1..=u64::MAX);
        stored.held_ranges.compute_union(&later_heights).compute_difference(&stored.damaged_ranges)
    }

    /// Returns the held heights whose records may be unconfirmed.
    pub fn get_unconfirmed_ranges(&self) -> HeightRanges {
        self.stored.as_ref().map(|stored| stored.unconfirmed_ranges.clone()).unwrap_or_default()
    }

    /// Returns the damaged heights, and the required ones that are not held.
    pub fn get_missing_ranges(&self) -> HeightRanges {
        self.get_damaged_ranges().compute_union(self.tasks[Purpose::Backfill as usize].get_targets())
    }

    /// Returns the missing heights that `peer` offered in the last pass, and that could not be verified. After changes of
    /// keys, a range below a gap can lack an anchor.
    pub fn get_unverifiable_ranges(&self, peer: ReplicaId) -> HeightRanges {
        let [repair, backfill, _] = &self.tasks;
        repair.get_unverifiable_ranges(peer).compute_union(&backfill.get_unverifiable_ranges(peer))
    }

    /// Returns the size of all missing items that were fetched and verified since the start. A small block counts as
    /// [`crate::tuning::reconciler::MIN_BLOCK_CHARGE_BYTES`].
    pub fn get_verified_bytes(&self) -> u64 {
        self.outbox.verified_bytes
    }

    /// Returns whether `peer` has answered a whole pass over the missing items, which obtained nothing, and in which it offered
    /// nothing unverifiable. It is `true` if nothing is missing.
    pub fn has_exhausted(&self, peer: ReplicaId, peers: &PeerInventory) -> bool {
        let ([repair, backfill, _], inventory) = (&self.tasks, peers.get_inventory(peer));
        repair.has_exhausted(peer, inventory) && backfill.has_exhausted(peer, inventory)
    }

    /// Returns the lowest missing height that `min_count` pruning peers may supply.
    pub fn find_expiring_height(&self, peers: &PeerInventory, min_count: usize) -> Option<u64> {
        let holders = peers.select_peers(|inventory| inventory.has_retention);
        let suppliers = holders.iter().filter(|&peer| !self.has_exhausted(peer, peers));
        let claimed = peers.find_claimed_heights(suppliers.collect(), min_count);
        self.get_missing_ranges().compute_intersection(&claimed).get_first_height()
    }

    /// Returns the height from which an archive asks the pruning peers to keep their blocks and results. It lacks
    /// results from `result_height` on.
    pub fn find_first_needed_height(
        &self,
        peers: &PeerInventory,
        group_height: u64,
        result_height: Option<u64>,
    ) -> Option<u64> {
        let holders = peers.select_peers(|inventory| inventory.has_retention);
        let stored = self.stored.as_ref().filter(|_| !holders.is_empty())?;
        let gap_height = self.find_expiring_height(peers, 1);
        let is_behind = stored.final_height + MAX_LIVE_LAG_BLOCKS < group_height;
        gap_height.or(is_behind.then_some(stored.final_height)).into_iter().chain(result_height).min()
    }

    /// Asks the `linked` peers. While `is_paused`, the replica needs its links for newer blocks. It then only repairs, as it does while space is low.
    pub fn collect_needs(
        &mut self,
        (now, epochs): (Instant, &EpochChain),
        (peers, linked): (&PeerInventory, MemberSet),
        is_paused: bool,
    ) -> &[(CatchUpRequest, FetchSpec)] {
        let Some(stored) =
            self.stored.as_ref().filter(|_| self.updated_at.is_none_or(|at| now - at >= UPDATE_INTERVAL))
        else {
            return &self.needs;
        };
        self.updated_at = Some(now);
        self.needs.clear();
        let (members, one_honest) =
            (linked & epochs.get_newest().members, epochs.get_newest().thresholds.one_honest);
        let confirmable = find_confirmable_heights(stored, peers, members, one_honest);
        self.tasks[Purpose::Confirmation as usize].set_targets(confirmable);
        for (index, task) in self.tasks.iter_mut().enumerate().filter(|(_, task)| !task.is_idle()) {
            task.set_claims(linked.iter().map(|peer| (peer, peers.get_inventory(peer))));
            let is_paused = index != Purpose::Repair as usize && (is_paused || stored.is_space_low);
            let expired_height = stored.find_expired_height(self.service_height);
            let needs = task.advance((now, epochs, expired_height), is_paused, &mut self.outbox);
            self.needs
                .extend(needs.into_iter().map(|(request, spec)| (CatchUpRequest::Blocks(request), spec)));
        }
        &self.needs
    }

    pub fn handle_response(
        &mut self,
        (now, epochs): (Instant, &EpochChain),
        peer: ReplicaId,
        request: BlockRequest,
        body: &[u8],
    ) -> Outcome {
        self.updated_at = None;
        self.tasks[request.purpose as usize].handle_response(now, epochs, peer, request, body)
    }

    pub fn handle_report(&mut self, epochs: &EpochChain, report: DiskReport) {
        self.updated_at = None;
        for blocks in self.outbox.handle_report(report) {
            self.tasks[blocks.purpose as usize].handle_inspection(blocks, epochs);
        }
    }

    pub fn poll_event(&mut self) -> Option<CatchUpEvent> {
        self.outbox.poll_event()
    }
}

/// Returns the intact heights with an unconfirmed record, for which `one_honest` of the `linked` peers claim a confirmed one.
fn find_confirmable_heights(
    stored: &StoredHistory,
    peers: &PeerInventory,
    linked: MemberSet,
    one_honest: usize,
) -> HeightRanges {
    let unconfirmed = stored.unconfirmed_ranges.compute_difference(&stored.damaged_ranges);
    if unconfirmed.is_empty() {
        return unconfirmed;
    }
    let find_confirmed =
        |peer| Some(peers.get_held_ranges(peer)?.compute_difference(peers.get_unconfirmed_ranges(peer)?));
    let claims: Vec<_> = linked.iter().filter_map(find_confirmed).collect();
    unconfirmed.compute_intersection(&HeightRanges::from_overlaps(
        claims.iter().flat_map(HeightRanges::iter_ranges),
        one_honest,
    ))
}
