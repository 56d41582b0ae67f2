//! Downloads a certified snapshot when the replica's peers have pruned the blocks that it or its service needs, or when
//! a replay of their blocks has filled its disk.
//!
//! Invariants: only a snapshot that `f + 1` members of the newest known epoch have signed is restored. Restoring
//! deletes the stored blocks, so a replica without retention does it only while it stores none. Even a block that it
//! has just copied can be the only copy.
//! A replay that makes progress is suspended for its rate only below twice the group's block rate, so any other ends
//! within the time in which its lag arose. It resumes if that download fails, or lacks the state of the replica's service.
//! After a failed download, it is suspended only if its lag does not shrink. A stalled replay continues beside its download.

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Checkpoint, Digest, HistoryRequest, Instant, MemberSet};

use crate::tuning::state_sync::{DOWNLOAD_TIMEOUT, HISTORY_TIMEOUT, REPLAY_WINDOW};
use crate::{
    ServiceOutput, StoredHistory, SyncBlocker, SyncContext,
    history::Reconciler,
    service::{Certifier, Download},
};

#[derive(Debug, Default)]
pub(crate) struct StateSync {
    has_retention: bool,
    has_service: bool,
    /// The greatest height that `f + 1` peers claim, or 0.
    group_height: u64,
    /// Verified chunks that the driver has not written yet.
    unwritten_count: usize,
    /// The final height, and since when `f + 1` peers have claimed that its successor is pruned.
    pruned_since: Option<(u64, Instant)>,
    /// The lag in blocks, `group_height` and the time at the start of the current [`REPLAY_WINDOW`], while the next block is pruned.
    replay_window_start: Option<(u64, u64, Instant)>,
    /// Whether a suspended replay has resumed since the next block was first pruned.
    has_replay_resumed: bool,
    /// Whether the lag shrank too little in the previous window.
    is_replay_slow: bool,
    /// Whether only `is_replay_slow` caused the current `blocker`.
    is_replay_suspended: bool,
    /// The peers that are asked for the next block during a download: its undamaged holders, if a stall caused the download.
    replay_holders: MemberSet,
    /// Whether a snapshot has lacked the service's state since the next block was first pruned.
    is_service_state_missing: bool,
    /// Set once nobody has supplied that block in time.
    blocker: Option<SyncBlocker>,
    /// The lowest height of a snapshot from which the service can continue, while the disk has none.
    service_height: Option<u64>,
    download: Option<Download>,
}

/// Returns whether space is low, and only a restore can delete the expired blocks of a replica at `height`. Its peers
/// keep two snapshots, so once both are above `height`, they confirm none that it could take.
/// A restore deletes the unexpired blocks too, so `threshold` peers must hold those.
fn needs_snapshot_to_prune(
    stored: StoredHistory,
    height: u64,
    certifier: &Certifier,
    threshold: usize,
) -> bool {
    stored.is_space_low
        && stored.expired_height > stored.first_height.max(certifier.get_prunable_height())
        && certifier.list_certified_offers(threshold).nth(1).is_some_and(|id| id.height > height)
        && certifier.get_availability(stored.expired_height + 1).holders.len() >= threshold
}

impl StateSync {
    pub fn set_retention(&mut self, has_retention: bool) {
        self.has_retention = has_retention;
    }

    pub fn record_service(&mut self) {
        self.has_service = true;
    }

    pub fn set_group_height(&mut self, group_height: u64) {
        self.group_height = group_height;
    }

    pub fn has_retention(&self) -> bool {
        self.has_retention
    }

    /// Returns the peers from which no replay may start. An archive's first block rules out a snapshot, so it takes none from
    /// a damaged peer while a snapshot is due, nor within [`HISTORY_TIMEOUT`] of `behind_since`, in which inventories arrive.
    pub fn select_excluded_peers(
        &self,
        context: &SyncContext,
        behind_since: Instant,
        certifier: &Certifier,
        reconciler: &Reconciler,
    ) -> MemberSet {
        let height = context.position.height;
        let is_empty_archive = !self.has_retention && height == 0 && !reconciler.has_stored_blocks(height);
        let awaits_snapshot = self.pruned_since.is_some() || context.now - behind_since < HISTORY_TIMEOUT;
        if is_empty_archive && awaits_snapshot { certifier.get_damaged_peers(1) } else { MemberSet::EMPTY }
    }

    /// Returns whether a replay must wait for a peer's inventory, which can arrive after the peer's height.
    pub fn needs_inventories(&self, height: u64, reconciler: &Reconciler) -> bool {
        !self.has_retention
            && height == 0
            && reconciler.get_stored_history().is_some_and(|stored| stored.stored_height == 0)
    }

    pub fn set_service_height(&mut self, height: Option<u64>) {
        self.service_height = height;
    }

    /// Returns `None` unless the replica's next block is pruned.
    pub fn get_blocker(&self) -> Option<SyncBlocker> {
        self.blocker
    }

    pub fn get_replay_holders(&self) -> MemberSet {
        self.replay_holders
    }

    /// While the log waits for a download, history requests go only to [`Self::get_replay_holders`], since each refusal
    /// lowers a correct holder's rank.
    pub fn is_replacing_log(&self, now: Instant) -> bool {
        self.blocker.is_some() && self.is_downloading(now)
    }

    fn is_downloading(&self, now: Instant) -> bool {
        let download = self.download.as_ref();
        download
            .is_some_and(|download| download.get_waiting_since().is_none_or(|at| now - at < DOWNLOAD_TIMEOUT))
    }

    fn find_download(&mut self, digest: Digest) -> Option<&mut Download> {
        self.download.as_mut().filter(|download| download.id.digest == digest)
    }

    pub fn cancel_download(&mut self) {
        (self.download, self.pruned_since, self.blocker, self.service_height) = Default::default();
        (self.replay_window_start, self.is_replay_slow) = (None, false);
    }

    pub fn set_missing_chunks(&mut self, now: Instant, digest: Digest, indexes: Vec<u32>) {
        if let Some(download) = self.find_download(digest) {
            download.set_missing_chunks(now, indexes);
        }
    }

    pub fn record_stored_chunk(&mut self) {
        self.unwritten_count = self.unwritten_count.saturating_sub(1);
    }

    /// The holders of pruned blocks may all be hostile. Late blocks do not cancel a download that makes progress.
    fn measure_replay(&mut self, context: &SyncContext, is_pruned: bool) {
        let (now, lag_blocks) = (context.now, self.group_height.saturating_sub(context.position.height));
        self.is_service_state_missing &= is_pruned;
        self.has_replay_resumed &= is_pruned;
        if !is_pruned || lag_blocks == 0 || self.is_service_state_missing {
            (self.replay_window_start, self.is_replay_slow) = (None, false);
            return;
        }
        let (start_lag_blocks, start_group_height, started_at) =
            *self.replay_window_start.get_or_insert((lag_blocks, self.group_height, now));
        if now - started_at >= REPLAY_WINDOW {
            let new_block_count = self.group_height.saturating_sub(start_group_height);
            let min_gain_blocks = if self.has_replay_resumed { 1 } else { new_block_count.max(1) };
            self.is_replay_slow = start_lag_blocks.saturating_sub(lag_blocks) < min_gain_blocks
                || (self.is_replay_slow && self.is_replacing_log(now));
            self.replay_window_start = Some((lag_blocks, self.group_height, now));
        }
    }

    /// Also restarts [`HISTORY_TIMEOUT`] and [`REPLAY_WINDOW`], since no block was requested during the download.
    fn resume_replay(&mut self) {
        let service_height = self.service_height;
        self.cancel_download();
        (self.service_height, self.has_replay_resumed) = (service_height, true);
    }

    /// Starts, replaces, cancels or completes the download.
    pub fn select_snapshot(
        &mut self,
        context: &SyncContext,
        certifier: &Certifier,
        reconciler: &Reconciler,
    ) -> Option<ServiceOutput> {
        let (now, height, newest) =
            (context.now, context.position.height, context.position.epochs.get_newest());
        let threshold = newest.thresholds.one_honest;
        let stored = reconciler.get_stored_history();
        let lost_height = certifier.find_lost_record_height(newest.thresholds.quorum);
        let is_next_block_pruned = certifier.get_availability(height + 1).non_holders.len() >= threshold;
        // No replay passes a lost record, and the headers of a closed epoch below it cannot be verified.
        let is_pruned =
            is_next_block_pruned || lost_height > height.max(stored.map_or(0, |stored| stored.stored_height));
        let since = self.pruned_since.filter(|since| since.0 == height).unwrap_or((height, now));
        self.pruned_since = is_pruned.then_some(since);
        let is_stalled = is_pruned && now - since.1 >= HISTORY_TIMEOUT;
        self.measure_replay(context, is_pruned);
        let prefers_snapshot = self.is_replay_slow
            && self.has_retention
            && certifier.list_certified_offers(threshold).any(|id| id.height > height);
        let previous_blocker = self.blocker.take();
        let lacks_space = (reconciler.get_stored_history())
            .is_some_and(|stored| needs_snapshot_to_prune(stored, height, certifier, threshold));
        self.is_replay_suspended &= previous_blocker.is_some();
        self.is_replay_suspended |= prefers_snapshot && !is_stalled && !lacks_space;
        self.replay_holders = match self.is_replay_suspended || lacks_space || lost_height > height {
            true => MemberSet::EMPTY,
            false => {
                certifier.get_availability(height + 1).get_all_holders()
                    - certifier.get_damaged_peers(height + 1)
            }
        };
        let min_height = if !is_stalled && !prefers_snapshot && !lacks_space {
            self.service_height
        } else if self.has_retention || !reconciler.has_stored_blocks(height) {
            self.blocker = Some(SyncBlocker::NoSnapshot(height));
            // The group may need this replica's vote to reach a snapshot at `lost_height`. Only with retention can the replica
            // restore that one later, so an archive needs a peer that claims the record.
            let has_record_holder =
                !certifier.get_record_availability(lost_height).get_all_holders().is_empty();
            let accepts_earlier_snapshot = (self.has_retention || has_record_holder)
                && (is_next_block_pruned || lacks_space)
                && certifier.list_certified_offers(threshold).all(|id| id.height < lost_height);
            Some(if accepts_earlier_snapshot { height + 1 } else { lost_height.max(height + 1) })
        } else {
            let blocker = *self.blocker.insert(SyncBlocker::CompleteHistory(height));
            if previous_blocker != self.blocker {
                tracing::error!("{blocker}");
            }
            None
        };
        let Some(min_height) = min_height else {
            self.download = None;
            return None;
        };
        let candidates: Vec<_> =
            certifier.list_certified_offers(threshold).filter(|id| id.height >= min_height).collect();
        // Once the correct members have deleted a snapshot, its remaining holders set the rate of its download.
        let has_correct_holder = |id: &_| certifier.get_holders(*id).len() >= threshold;
        let is_kept = self.download.as_ref().is_some_and(|download| {
            candidates.first() == Some(&download.id)
                || (candidates.contains(&download.id)
                    && self.is_downloading(now)
                    && (has_correct_holder(&download.id)
                        || !candidates.first().is_some_and(has_correct_holder)))
        });
        if let Some(download) = self.download.as_ref().filter(|_| self.is_replay_suspended) {
            self.is_service_state_missing = self.has_service
                && download.manifest.as_ref().is_some_and(|manifest| manifest.service_bytes.is_none());
            if self.is_service_state_missing || !is_kept || !self.is_downloading(now) {
                self.resume_replay();
                return None;
            }
        }
        if !is_kept {
            self.download = candidates.first().map(|&id| {
                tracing::info!(height = id.height, digest = %id.digest, "downloading a certified snapshot");
                Download::new(now, id)
            });
        }
        let download = self.download.as_mut()?;
        self.blocker = self.blocker.and(Some(SyncBlocker::Download(download.id.height)));
        download.take_completion(newest.epoch.number).then_some(ServiceOutput::FinishDownload)
    }

    pub fn get_needs(&self, certifier: &Certifier) -> Vec<(HistoryRequest, FetchSpec)> {
        self.download.as_ref().map_or(Vec::new(), |download| {
            download.get_needs(certifier.get_holders(download.id), self.unwritten_count)
        })
    }

    pub fn handle_response(
        &mut self,
        now: Instant,
        digest: Digest,
        chunk_index: Option<u32>,
        body: Bytes,
    ) -> (Outcome, Option<ServiceOutput>) {
        let Some(download) = self.find_download(digest) else { return (Outcome::Missing, None) };
        let (outcome, output) = download.handle_response(now, chunk_index, body);
        self.unwritten_count += usize::from(matches!(output, Some(ServiceOutput::StoreChunk { .. })));
        (outcome, output)
    }

    /// Returns the checkpoint and the epoch of the next block if the log waits for this snapshot.
    pub fn finish_download(
        &mut self,
        context: &SyncContext,
        digest: Digest,
        state: Bytes,
    ) -> Option<(Checkpoint, u64)> {
        let download = self.download.take_if(|download| download.id.digest == digest)?;
        let is_awaited = matches!(self.blocker, Some(SyncBlocker::Download(_)));
        self.cancel_download();
        let manifest =
            download.manifest.filter(|manifest| is_awaited && manifest.height > context.position.height)?;
        let (height, duration_ms) = (manifest.height, (context.now - download.started_at).as_millis() as u64);
        tracing::info!(height, size_bytes = manifest.get_total_bytes(), duration_ms, "restored a snapshot");
        let checkpoint = Checkpoint { height, replay_from_height: height + 1, state };
        Some((checkpoint, manifest.epoch))
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{ReplicaId, testing::TestGroup};

    use super::*;
    use crate::{HistoryPosition, Inventory, SnapshotId, SnapshotOffer};

    /// Peer `k + 1` of four claims `first_heights[k]`, and offers the snapshots at `snapshot_heights`.
    fn create_certifier(first_heights: [u64; 3], snapshot_heights: [u64; 2]) -> Certifier {
        let (group, mut certifier) = (TestGroup::new(4), Certifier::default());
        for (index, first_height) in (1..).zip(first_heights) {
            let peer = ReplicaId::from_index(index);
            let offers = snapshot_heights.map(|height| {
                let id = SnapshotId { height, digest: Digest::ZERO };
                let signature = group.keys[index].sign_statement(group.membership.signing_id, &id);
                SnapshotOffer { id, signatures: vec![(peer, signature)] }
            });
            certifier.handle_inventory(
                peer,
                Inventory { first_height, offers: offers.into(), ..Inventory::default() },
            );
        }
        certifier
            .update_certificates(&group.membership, (ReplicaId::from_index(0), &group.keys[0]), |_| true);
        certifier
    }

    fn create_context(group: &TestGroup, now: Instant, height: u64) -> SyncContext<'_> {
        SyncContext {
            now,
            key: &group.keys[0],
            position: HistoryPosition { height, digest: Digest::ZERO, lane_tips: &[], epochs: &group.epochs },
            delivered_epochs: &group.epochs,
            signing_epoch: 0,
            peers: (1..4).map(ReplicaId::from_index).collect(),
            former_members: Default::default(),
            round_trip: Default::default(),
        }
    }

    #[test]
    fn replaces_the_download_of_a_snapshot_that_only_f_peers_still_hold() {
        let (group, mut state_sync) = (TestGroup::new(4), StateSync::default());
        let mut certifier = create_certifier([1; 3], [100, 200]);
        let create_id = |height| SnapshotId { height, digest: Digest::ZERO };
        state_sync.set_service_height(Some(1));
        state_sync.download = Some(Download::new(Instant(0), create_id(100)));
        for (index, expected_height) in [(1, 100), (2, 200)] {
            let offers = vec![SnapshotOffer { id: create_id(200), signatures: Vec::new() }];
            certifier
                .handle_inventory(ReplicaId::from_index(index), Inventory { offers, ..Inventory::default() });
            state_sync.select_snapshot(
                &create_context(&group, Instant(0), 1),
                &certifier,
                &Reconciler::default(),
            );
            assert_eq!(state_sync.download.as_ref().unwrap().id.height, expected_height);
        }
    }

    /// The replay starts on an empty disk and stalls at height 5. Peer 1 is the only other archive.
    #[test]
    fn archive_keeps_its_first_replay_whatever_the_other_archive_states() {
        for inventory in [
            Inventory { first_height: 1, last_damaged_height: 6, ..Inventory::default() },
            Inventory { first_height: 1, last_damaged_height: 80, ..Inventory::default() },
            Inventory { first_height: 90, unconfirmed_count: 89, ..Inventory::default() },
        ] {
            let (group, mut certifier) = (TestGroup::new(4), create_certifier([1, 90, 90], [100, 200]));
            certifier.handle_inventory(ReplicaId::from_index(1), inventory.clone());
            let (mut state_sync, mut reconciler) = (StateSync::default(), Reconciler::default());
            for (step, height) in (0..).zip([0, 5, 5]) {
                reconciler.set_stored_history(StoredHistory {
                    first_height: 1,
                    unconfirmed_count: 0,
                    parent_summary: None,
                    final_height: height,
                    stored_height: height,
                    expired_height: 0,
                    is_space_low: false,
                });
                let context = create_context(&group, Instant(0) + HISTORY_TIMEOUT * step, height);
                state_sync.select_snapshot(&context, &certifier, &reconciler);
            }
            assert_eq!(
                state_sync.get_blocker(),
                Some(SyncBlocker::CompleteHistory(5)),
                "inventory={inventory:?}"
            );
        }
    }

    #[test]
    fn empty_archive_starts_no_replay_from_a_damaged_peer_while_a_snapshot_is_due() {
        let (group, peer) = (TestGroup::new(4), ReplicaId::from_index(1));
        for case @ (has_retention, height, first_heights, timeout_count, expected) in [
            (false, 0, [1, 90, 90], 9, true),
            (false, 0, [1, 1, 90], 0, true),
            (false, 0, [1, 1, 90], 1, false),
            (false, 5, [1, 90, 90], 0, false),
            (true, 0, [1, 90, 90], 0, false),
        ] {
            let (mut certifier, reconciler) =
                (create_certifier(first_heights, [100, 200]), Reconciler::default());
            certifier.handle_inventory(
                peer,
                Inventory { first_height: 1, last_damaged_height: 80, ..Inventory::default() },
            );
            let mut state_sync = StateSync { has_retention, ..StateSync::default() };
            let context = create_context(&group, Instant(0) + HISTORY_TIMEOUT * timeout_count, height);
            state_sync.select_snapshot(&context, &certifier, &reconciler);
            let excluded_peers =
                state_sync.select_excluded_peers(&context, Instant(0), &certifier, &reconciler);
            assert_eq!(excluded_peers, expected.then_some(peer).into_iter().collect(), "case={case:?}");
        }
    }

    #[test]
    fn empty_archive_requests_no_block_before_the_inventory_of_its_holder() {
        let (group, mut catch_up) = (TestGroup::new(4), crate::CatchUp::new(ReplicaId::from_index(0)));
        let (context, mut reconciler) = (create_context(&group, Instant(0), 0), Reconciler::default());
        reconciler.record_restore(0);
        catch_up.handle_input(
            &context,
            crate::ServiceInput::StoredHistory(reconciler.get_stored_history().unwrap()),
        );
        for peer in context.peers.iter() {
            catch_up.reset_link(context.now, peer, true);
            catch_up.record_claim(peer, 100, 0);
        }
        catch_up.run_tick(&context);
        let list_asked_peers = |catch_up: &mut crate::CatchUp| -> MemberSet {
            catch_up
                .collect_needs(&context)
                .iter()
                .flat_map(|(_, spec)| (spec.holders | spec.fallback).iter())
                .collect()
        };
        assert_eq!(list_asked_peers(&mut catch_up), MemberSet::EMPTY);
        let mut informed_peers = MemberSet::EMPTY;
        catch_up.send_frames(context.now, |peer, frame| {
            matches!(frame, crate::SyncFrame::Inventory(_)) && informed_peers.insert(peer)
        });
        assert_eq!(informed_peers, context.peers);
        let inventory = Inventory { first_height: 1, ..Inventory::default() };
        catch_up.handle_frame(context.now, ReplicaId::from_index(1), crate::SyncFrame::Inventory(inventory));
        assert_eq!(list_asked_peers(&mut catch_up), MemberSet::EMPTY.with(ReplicaId::from_index(1)));
    }

    /// The replica has restored the snapshot at height 200, and two peers state a damaged record at height 202.
    #[test]
    fn replaces_a_snapshot_below_a_lost_record_unless_that_deletes_a_block_of_an_archive() {
        let (group, mut certifier) = (TestGroup::new(4), create_certifier([90; 3], [200, 300]));
        for peer in [1, 2].map(ReplicaId::from_index) {
            let inventory =
                Inventory { first_height: 90, last_damaged_record_height: 202, ..Inventory::default() };
            certifier.handle_inventory(peer, inventory);
        }
        let mut reconciler = Reconciler::default();
        reconciler.record_restore(200);
        for case @ (has_retention, height, expected) in [
            (false, 200, SyncBlocker::Download(300)),
            (false, 201, SyncBlocker::CompleteHistory(201)),
            (true, 201, SyncBlocker::Download(300)),
        ] {
            let mut state_sync = StateSync { has_retention, ..StateSync::default() };
            for now in [Instant(0), Instant(0) + HISTORY_TIMEOUT] {
                state_sync.select_snapshot(&create_context(&group, now, height), &certifier, &reconciler);
            }
            assert_eq!(state_sync.get_blocker(), Some(expected), "case={case:?}");
        }
    }

    #[test]
    fn empty_archive_waits_for_a_snapshot_above_a_record_that_no_peer_claims() {
        let (group, mut certifier) = (TestGroup::new(4), create_certifier([90; 3], [100, 200]));
        for peer in [1, 2, 3].map(ReplicaId::from_index) {
            let id = SnapshotId { height: 200, digest: Digest::ZERO };
            let offers = vec![SnapshotOffer { id, signatures: Vec::new() }];
            let inventory = Inventory {
                first_height: 90,
                last_damaged_record_height: 202,
                offers,
                ..Inventory::default()
            };
            certifier.handle_inventory(peer, inventory);
        }
        let mut state_sync = StateSync::default();
        for now in [Instant(0), Instant(0) + HISTORY_TIMEOUT] {
            state_sync.select_snapshot(&create_context(&group, now, 0), &certifier, &Reconciler::default());
        }
        assert_eq!(state_sync.get_blocker(), Some(SyncBlocker::NoSnapshot(0)));
    }

    /// Open, see `journal/bugs/reported-damage-blocks-snapshot.md`. Peer 3 is down, so the quorum needs this replica.
    #[test]
    #[should_panic(expected = "no download with has_retention=false")]
    fn empty_archive_restores_a_snapshot_below_reported_damage_while_the_intact_holder_is_down() {
        let (group, mut certifier) = (TestGroup::new(4), create_certifier([90; 3], [100, 200]));
        certifier.reset_link(ReplicaId::from_index(3));
        for peer in [1, 2].map(ReplicaId::from_index) {
            let offers = vec![SnapshotOffer {
                id: SnapshotId { height: 200, digest: Digest::ZERO },
                signatures: Vec::new(),
            }];
            let inventory = Inventory {
                first_height: 90,
                last_damaged_record_height: 202,
                offers,
                ..Inventory::default()
            };
            certifier.handle_inventory(peer, inventory);
        }
        for has_retention in [true, false] {
            let mut state_sync = StateSync { has_retention, ..StateSync::default() };
            for now in [Instant(0), Instant(0) + HISTORY_TIMEOUT] {
                state_sync.select_snapshot(
                    &create_context(&group, now, 0),
                    &certifier,
                    &Reconciler::default(),
                );
            }
            let expected = Some(SyncBlocker::Download(200));
            assert_eq!(state_sync.get_blocker(), expected, "no download with has_retention={has_retention}");
        }
    }

    /// Two peers state a damaged record at height 202.
    #[test]
    fn empty_archive_restores_a_snapshot_below_reported_damage_if_no_later_one_exists() {
        let (group, mut certifier) = (TestGroup::new(4), create_certifier([90; 3], [100, 200]));
        for peer in [1, 2].map(ReplicaId::from_index) {
            let inventory =
                Inventory { first_height: 90, last_damaged_record_height: 202, ..Inventory::default() };
            certifier.handle_inventory(peer, inventory);
        }
        let find_blocker = |has_retention| {
            let mut state_sync = StateSync { has_retention, ..StateSync::default() };
            for now in [Instant(0), Instant(0) + HISTORY_TIMEOUT] {
                state_sync.select_snapshot(
                    &create_context(&group, now, 0),
                    &certifier,
                    &Reconciler::default(),
                );
            }
            state_sync.get_blocker()
        };
        let expected = Some(SyncBlocker::Download(200));
        assert_eq!(find_blocker(true), expected);
        assert_eq!(find_blocker(false), expected, "the empty archive refuses the snapshot");
    }

    /// Replays for 14 s, at `blocks_per_s[0]` for the first 6 s, while the group makes 30 blocks per second.
    /// Returns whether the log then waits for a download.
    fn is_downloading_after_replay(
        has_retention: bool,
        certifier: &Certifier,
        blocks_per_s: [u64; 2],
    ) -> bool {
        let (group, mut height) = (TestGroup::new(4), 1);
        let mut state_sync = StateSync { has_retention, ..StateSync::default() };
        for step in 0..140 {
            height += blocks_per_s[usize::from(step >= 60)] / 10;
            let context = create_context(&group, Instant(step * 100_000), height);
            state_sync.set_group_height(9_100 + 3 * step);
            // A download that has just started stands for one that makes progress.
            state_sync.download = state_sync.download.map(|download| Download::new(context.now, download.id));
            state_sync.select_snapshot(&context, certifier, &Reconciler::default());
        }
        assert!(matches!(state_sync.get_blocker(), None | Some(SyncBlocker::Download(_))));
        state_sync.get_blocker().is_some()
    }

    #[test]
    fn downloads_a_snapshot_if_the_only_holder_of_pruned_blocks_is_slow() {
        let (pruned, snapshots) = ([1, 9_000, 9_000], [9_000, 9_100]);
        for case @ (has_retention, first_heights, snapshot_heights, blocks_per_s, expected) in [
            (true, pruned, snapshots, [20, 20], true),
            (true, pruned, snapshots, [30, 30], true),
            (true, pruned, snapshots, [10, 500], true),
            (true, pruned, snapshots, [60, 60], false),
            (true, pruned, [1, 2], [20, 20], false),
            (true, [1, 1, 9_000], snapshots, [20, 20], false),
            (false, pruned, snapshots, [20, 20], false),
        ] {
            let certifier = create_certifier(first_heights, snapshot_heights);
            assert_eq!(
                is_downloading_after_replay(has_retention, &certifier, blocks_per_s),
                expected,
                "case={case:?}"
            );
        }
    }

    /// Runs `steps` of 100 ms. The replay gets one block in each step in which it is not paused.
    fn run_replay(
        state_sync: &mut StateSync,
        certifier: &Certifier,
        height: &mut u64,
        steps: std::ops::Range<u64>,
        group_blocks_per_s: u64,
    ) {
        let group = TestGroup::new(4);
        for step in steps {
            let now = Instant(step * 100_000);
            *height += u64::from(!state_sync.is_replacing_log(now));
            state_sync.set_group_height(9_500 + step * group_blocks_per_s / 10);
            state_sync.select_snapshot(
                &create_context(&group, now, *height),
                certifier,
                &Reconciler::default(),
            );
        }
    }

    #[test]
    fn keeps_a_slow_replay_that_gains_on_an_idle_group() {
        let certifier = create_certifier([1, 9_000, 9_000], [9_000, 9_100]);
        let (mut state_sync, mut height) = (StateSync { has_retention: true, ..StateSync::default() }, 0);
        run_replay(&mut state_sync, &certifier, &mut height, 0..200, 1);
        assert_eq!((height, state_sync.get_blocker()), (200, None));
    }

    /// The lag of 9,500 blocks shrinks by one per second.
    #[test]
    fn downloads_a_snapshot_if_the_only_holder_serves_just_above_the_block_rate() {
        let certifier = create_certifier([1, 9_000, 9_000], [9_000, 9_100]);
        let mut state_sync = StateSync { has_retention: true, ..StateSync::default() };
        run_replay(&mut state_sync, &certifier, &mut 0, 0..80, 9);
        let expected = Some(SyncBlocker::Download(9_100));
        assert_eq!(state_sync.get_blocker(), expected, "the replica keeps a replay that needs hours");
    }

    #[test]
    fn keeps_a_replay_whose_lag_shrinks_after_a_failed_download() {
        let certifier = create_certifier([1, 9_000, 9_000], [9_000, 9_100]);
        let (mut state_sync, mut height) = (StateSync { has_retention: true, ..StateSync::default() }, 0);
        // The download gets no chunk from step 50, and times out at step 100.
        run_replay(&mut state_sync, &certifier, &mut height, 0..400, 9);
        assert_eq!((height, state_sync.get_blocker()), (351, None));
    }

    /// Open, see `journal/bugs/slow-holder-of-pruned-blocks.md`. The lag of 9,500 blocks shrinks by one per second.
    #[test]
    #[should_panic(expected = "no second download starts within an hour")]
    fn repeats_a_failed_download_if_the_only_holder_serves_just_above_the_block_rate() {
        let certifier = create_certifier([1, 90_000, 90_000], [90_000, 90_100]);
        let (mut state_sync, mut height) = (StateSync { has_retention: true, ..StateSync::default() }, 0);
        run_replay(&mut state_sync, &certifier, &mut height, 0..400, 9);
        assert_eq!(height, 351, "the first download suspends the replay for 49 steps");
        run_replay(&mut state_sync, &certifier, &mut height, 400..36_400, 9);
        assert!(height < 351 + 36_000, "no second download starts within an hour");
    }

    /// Returns a replica with a service whose replay from the archive, peer 1, has stalled at height 5.
    fn create_stalled_replay(group: &TestGroup, certifier: &Certifier) -> StateSync {
        let mut state_sync = StateSync { has_retention: true, has_service: true, ..StateSync::default() };
        for now in [Instant(0), Instant(0) + HISTORY_TIMEOUT] {
            state_sync.select_snapshot(&create_context(group, now, 5), certifier, &Reconciler::default());
        }
        state_sync
    }

    #[test]
    fn asks_a_paused_archive_during_the_download_and_resumes_the_replay_with_its_next_block() {
        let (group, certifier) = (TestGroup::new(4), create_certifier([1, 90, 90], [100, 200]));
        let mut state_sync = create_stalled_replay(&group, &certifier);
        assert_eq!(state_sync.get_blocker(), Some(SyncBlocker::Download(200)));
        assert_eq!(state_sync.get_replay_holders(), MemberSet::EMPTY.with(ReplicaId::from_index(1)));
        let context = create_context(&group, Instant(0) + 2 * HISTORY_TIMEOUT, 6);
        state_sync.select_snapshot(&context, &certifier, &Reconciler::default());
        assert_eq!(state_sync.get_blocker(), None);
    }

    /// Open, see `journal/bugs/paused-archive-ends-replay.md`.
    #[test]
    #[should_panic(expected = "the replica replaces the log that its service needs")]
    fn keeps_the_replay_from_a_paused_archive_if_the_snapshot_lacks_the_state_of_the_service() {
        let (group, certifier) = (TestGroup::new(4), create_certifier([1, 90, 90], [100, 200]));
        let mut state_sync = create_stalled_replay(&group, &certifier);
        let manifest = crate::SnapshotManifest {
            format_version: 1,
            height: 200,
            epoch: 0,
            replica_bytes: 1,
            service_bytes: None,
            chunk_digests: vec![Digest::ZERO],
        };
        state_sync.download.as_mut().unwrap().manifest = Some(manifest.into());
        let context = create_context(&group, Instant(0) + 2 * HISTORY_TIMEOUT, 5);
        state_sync.select_snapshot(&context, &certifier, &Reconciler::default());
        let restored = state_sync.finish_download(&context, Digest::ZERO, Bytes::new());
        assert!(restored.is_none(), "the replica replaces the log that its service needs");
    }

    #[test]
    fn resumes_a_suspended_replay_if_the_holders_delete_the_snapshot() {
        let (mut state_sync, mut height) = (StateSync { has_retention: true, ..StateSync::default() }, 0);
        for (snapshot_heights, steps, expected) in
            [([9_000, 9_100], 0..80, Some(SyncBlocker::Download(9_100))), ([9_200, 9_300], 80..100, None)]
        {
            let certifier = create_certifier([1, 9_000, 9_000], snapshot_heights);
            run_replay(&mut state_sync, &certifier, &mut height, steps, 25);
            assert_eq!(state_sync.get_blocker(), expected);
        }
    }

    #[test]
    fn keeps_a_slow_replay_if_the_snapshot_lacks_the_state_of_the_service() {
        let certifier = create_certifier([1, 9_000, 9_000], [9_000, 9_100]);
        for case @ (has_service, service_bytes, expected) in
            [(true, None, false), (true, Some(1), true), (false, None, true)]
        {
            let mut state_sync = StateSync { has_retention: true, has_service, ..StateSync::default() };
            let mut height = 0;
            run_replay(&mut state_sync, &certifier, &mut height, 0..80, 25);
            let manifest = crate::SnapshotManifest {
                format_version: 1,
                height: 9_100,
                epoch: 0,
                replica_bytes: 1,
                service_bytes,
                chunk_digests: vec![Digest::ZERO],
            };
            state_sync.download.as_mut().unwrap().manifest = Some(manifest.into());
            // The download times out at step 100, since it gets no chunk.
            for step in 80..if expected { 100 } else { 200 } {
                run_replay(&mut state_sync, &certifier, &mut height, step..step + 1, 25);
                assert_eq!(state_sync.get_blocker().is_some(), expected, "case={case:?}, step={step}");
            }
        }
    }

    #[test]
    fn replaces_a_full_log_only_below_two_snapshots_and_if_peers_hold_its_unexpired_blocks() {
        for case @ (is_space_low, expired_height, height, first_heights, expected) in [
            (true, 50, 99, [1, 51, 90], true),
            (false, 50, 99, [1, 51, 90], false),
            (true, 0, 99, [1, 1, 1], false),
            (true, 50, 100, [1, 51, 90], false),
            (true, 50, 99, [1, 52, 90], false),
        ] {
            let stored = StoredHistory {
                first_height: 1,
                unconfirmed_count: 0,
                parent_summary: None,
                final_height: height,
                stored_height: height,
                expired_height,
                is_space_low,
            };
            let certifier = create_certifier(first_heights, [100, 200]);
            assert_eq!(needs_snapshot_to_prune(stored, height, &certifier, 2), expected, "case={case:?}");
        }
    }
}
