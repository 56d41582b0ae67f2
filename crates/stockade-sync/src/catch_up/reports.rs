//! Derives what the replica states to its peers and to its driver.

use stockade_types::{HeightRanges, Instant, MemberSet, ReplicaId, is_bug_planted};

use super::CatchUp;
use crate::{
    CatchUpBlocker, CatchUpContext, CatchUpFrame, CatchUpStatus, Inventory, MAX_HEADERS_PER_RESPONSE,
    MAX_STATED_RANGES, ServiceOutput, SnapshotUse, service::evaluate_group_space,
};

fn limit_ranges(mut ranges: HeightRanges) -> HeightRanges {
    ranges.merge_smallest_gaps(MAX_STATED_RANGES);
    ranges
}

impl CatchUp {
    pub(super) fn publish_reports(&mut self, context: &CatchUpContext) {
        self.update_inventory(context);
        let height = self.compute_prunable_height();
        if std::mem::replace(&mut self.prunable_height, height) != height {
            self.push_outputs([ServiceOutput::AllowPruning { height }]);
        }
        self.publish_status(self.build_status(context));
    }

    pub(super) fn publish_status(&mut self, status: CatchUpStatus) {
        if status.blocker != self.status.blocker {
            tracing::debug!(blocker = ?status.blocker, "changed the catch-up blocker");
        }
        if status != self.status {
            self.status = status.clone();
            self.push_outputs([ServiceOutput::Status(status)]);
        }
    }

    /// No start continues from the blocks below a gap, so the snapshot that covers it allows pruning them at once. A
    /// snapshot may lack the service's state, so the blocks that the service needs are kept.
    fn compute_prunable_height(&self) -> u64 {
        let first_height = self.reconciler.get_first_height();
        let is_covered = first_height > 1 && self.certifier.has_snapshot_from(first_height - 1);
        let height = self.certifier.get_prunable_height().max(if is_covered { first_height } else { 0 });
        let service_height =
            self.driver.first_service_height.filter(|_| !is_bug_planted("prunes_blocks_of_service"));
        let pinned_height = (self.reconciler.get_stored_history())
            .and_then(|stored| self.history_pin.get_height(stored, self.driver.has_spare_space));
        service_height.into_iter().chain(pinned_height).fold(height, u64::min)
    }

    fn update_inventory(&mut self, context: &CatchUpContext) {
        let (newest, is_space_low) = (context.position.epochs.get_newest(), self.driver.is_space_low);
        let own_claim = (self.replica, (is_space_low, self.inventory_sender.get_inventory().space_report));
        let (space_report, group_space) = evaluate_group_space(&self.peers, own_claim, newest);
        self.group_space = group_space;
        let restored_height = self.downloader.get_snapshot().map(|id| id.height).or(self.restored_height);
        let snapshot_use = (restored_height.map(|height| SnapshotUse::Restore { height }))
            .or(self.certifier.get_written_height().map(|height| SnapshotUse::Write { height }));
        let first_needed_height = self.reconciler.find_first_needed_height(
            &self.peers,
            self.get_group_height(),
            self.promotion.awaits_results().then_some(1),
        );
        let has_full_peer = !self.peers.select_peers(|inventory| inventory.is_space_low).is_empty();
        let inventory = Inventory {
            learners: if has_full_peer { self.learners.clone() } else { Vec::new() },
            held_ranges: limit_ranges(self.reconciler.get_readable_ranges()),
            damaged_ranges: limit_ranges(self.reconciler.get_damaged_ranges()),
            unconfirmed_ranges: limit_ranges(self.reconciler.get_unconfirmed_ranges()),
            has_failed_read: self.driver.has_failed_read,
            has_retention: self.driver.has_retention,
            // Each change of the value sends the inventory again.
            first_needed_height: first_needed_height
                .filter(|_| !self.driver.has_retention)
                .map(|height| height - height % MAX_HEADERS_PER_RESPONSE),
            snapshot_use,
            snapshot_policy: self.schedule.policy,
            is_space_low,
            space_report,
            offers: self.certifier.get_own_offers().to_vec(),
            result_indexes: limit_ranges(self.results.own_indexes.clone()),
        };
        self.inventory_sender.set_inventory(inventory, newest.epoch.number);
    }

    pub(super) fn find_blocker(&self) -> Option<CatchUpBlocker> {
        let gap_end = self.gap_wait.is_waiting().then(|| self.list_gaps().get_last_height()).flatten();
        (self.mode.get_blocker()).or(gap_end.map(|height| CatchUpBlocker::Backfill(height + 1))).or_else(
            || {
                (!self.driver.has_retention)
                    .then(|| self.promotion.find_blocker(&self.peers, &self.reconciler))?
            },
        )
    }

    /// Returns the peers that claim all of this replica's blocks and results, and whose head is above every block that a peer lacks.
    /// Without links to a quorum, as after a removal, those blocks are unknown, so the head must not be below this one.
    fn find_archive_peers(&self, context: &CatchUpContext) -> MemberSet {
        let linked = self.peers.get_linked_peers();
        let has_quorum = linked.len() + 1 >= context.position.epochs.get_newest().thresholds.quorum;
        // A damaged block can have intact items that a peer with the same damaged height lacks.
        let held = self.reconciler.get_readable_ranges().compute_union(&self.reconciler.get_damaged_ranges());
        let result_indexes = self.inventory_sender.get_inventory().list_result_indexes();
        let mut holders = self.peers.select_peers(|inventory| {
            held.compute_difference(&inventory.held_ranges).is_empty()
                && inventory.has_results(&result_indexes)
        });
        if self.inventory_sender.is_default() {
            holders = holders | (linked - self.peers.get_stating_peers());
        }
        let unavailable_height = self.peers.find_unavailable_heights(1, 1).get_last_height().unwrap_or(0);
        let min_height = unavailable_height.max(if has_quorum { 0 } else { context.position.height });
        self.peers
            .list_heights(holders)
            .filter(|&(_, height)| height >= min_height)
            .map(|(peer, _)| peer)
            .collect()
    }

    fn build_status(&self, context: &CatchUpContext) -> CatchUpStatus {
        CatchUpStatus {
            blocker: self.find_blocker(),
            missing_retained_block_count: self.list_gaps().count_heights(),
            archive_peers: (!self.driver.has_retention).then(|| self.find_archive_peers(context)),
            snapshot_interval_blocks: self.schedule.policy.get_interval_blocks(),
            certified_snapshots: self.certifier.list_restorable(),
            has_confirmed_snapshot: self.certifier.has_confirmed_snapshot(),
            disputed_snapshot_height: self.certifier.get_disputed_height(),
            diverged_height: self.divergence.get_diverged_height(),
            refuted_height: self.divergence.get_refuted_height(),
        }
    }

    /// Passes each due frame to `send_frame`, which returns whether the peer's frame credit allowed it.
    pub fn send_frames(&mut self, now: Instant, mut send_frame: impl FnMut(ReplicaId, CatchUpFrame) -> bool) {
        let (linked, has_received_inventory) = (self.peers.get_linked_peers(), self.peers.has_statements());
        self.inventory_sender.send_inventories(now, linked, has_received_inventory, |peer, inventory| {
            send_frame(peer, CatchUpFrame::Inventory(inventory))
        });
        for peer in (self.divergence.uninformed & linked).iter() {
            let samples = self.divergence.list_newest_samples();
            if send_frame(peer, CatchUpFrame::StateSamples(samples, self.divergence.get_group_runtime())) {
                self.divergence.uninformed.remove(peer);
            }
        }
        self.gap_pinner.statements.send_windows(linked, &mut send_frame);
        if !self.artifacts.is_unused() {
            self.artifacts.send_adverts(now, send_frame);
        }
    }
}
