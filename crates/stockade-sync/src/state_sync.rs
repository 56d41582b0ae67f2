//! Downloads a certified snapshot when the replica's peers have pruned the blocks that it or its service needs, or when
//! a replay of their blocks has filled its disk.
//!
//! Invariants: only a snapshot that `f + 1` members of the newest known epoch have signed is restored. Restoring
//! deletes the stored blocks, so a replica without retention does it only while it stores none.

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Checkpoint, Digest, HistoryRequest, Instant};

use crate::tuning::state_sync::{DOWNLOAD_TIMEOUT, HISTORY_TIMEOUT};
use crate::{
    ServiceOutput, StoredHistory, SyncBlocker, SyncContext,
    history::Backfill,
    service::{Certifier, Download},
};

#[derive(Debug, Default)]
pub(crate) struct StateSync {
    has_retention: bool,
    /// Verified chunks that the driver has not written yet.
    unwritten_count: usize,
    /// The final height, and since when `f + 1` peers have claimed that its successor is pruned.
    pruned_since: Option<(u64, Instant)>,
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

    pub fn has_retention(&self) -> bool {
        self.has_retention
    }

    pub fn set_service_height(&mut self, height: Option<u64>) {
        self.service_height = height;
    }

    /// Returns `None` unless the replica's next block is pruned.
    pub fn get_blocker(&self) -> Option<SyncBlocker> {
        self.blocker
    }

    /// History requests pause while the log waits for a download, since each refusal lowers a correct holder's rank.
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
    }

    pub fn set_missing_chunks(&mut self, now: Instant, digest: Digest, indexes: Vec<u32>) {
        if let Some(download) = self.find_download(digest) {
            download.set_missing_chunks(now, indexes);
        }
    }

    pub fn record_stored_chunk(&mut self) {
        self.unwritten_count = self.unwritten_count.saturating_sub(1);
    }

    /// Starts, replaces, cancels or completes the download.
    pub fn select_snapshot(
        &mut self,
        context: &SyncContext,
        certifier: &Certifier,
        backfill: &Backfill,
    ) -> Option<ServiceOutput> {
        let (now, height, newest) =
            (context.now, context.position.height, context.position.epochs.get_newest());
        let threshold = newest.thresholds.one_honest;
        let is_pruned = certifier.get_availability(height + 1).non_holders.len() >= threshold;
        let since = self.pruned_since.filter(|since| since.0 == height).unwrap_or((height, now));
        self.pruned_since = is_pruned.then_some(since);
        let is_stalled = is_pruned && now - since.1 >= HISTORY_TIMEOUT;
        let previous_blocker = self.blocker.take();
        let lacks_space = (backfill.get_stored_history())
            .is_some_and(|stored| needs_snapshot_to_prune(stored, height, certifier, threshold));
        let min_height = if !is_stalled && !lacks_space {
            self.service_height
        } else if self.has_retention || !backfill.has_stored_blocks(height) {
            self.blocker = Some(SyncBlocker::NoSnapshot(height));
            Some(height + 1)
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
        let is_kept = self.download.as_ref().is_some_and(|download| {
            candidates.first() == Some(&download.id)
                || (candidates.contains(&download.id) && self.is_downloading(now))
        });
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
    use crate::{Inventory, SnapshotId, SnapshotOffer};

    /// Peer `k + 1` of four claims `first_heights[k]`, and offers the snapshots at heights 100 and 200.
    fn create_certifier(first_heights: [u64; 3]) -> Certifier {
        let (group, mut certifier) = (TestGroup::new(4), Certifier::default());
        for (index, first_height) in (1..).zip(first_heights) {
            let peer = ReplicaId::from_index(index);
            let offers = [100, 200].map(|height| {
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
            let certifier = create_certifier(first_heights);
            assert_eq!(needs_snapshot_to_prune(stored, height, &certifier, 2), expected, "case={case:?}");
        }
    }
}
