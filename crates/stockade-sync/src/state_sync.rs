//! Downloads a certified snapshot when the replica's peers have pruned the blocks that it needs.
//!
//! Invariants: only a snapshot that `f + 1` members of the newest known epoch have signed is restored. Restoring
//! deletes the stored blocks, so a replica that keeps the complete history never does it.

use std::time::Duration;

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Checkpoint, Digest, HistoryRequest, Instant};

use crate::{
    ServiceOutput, SyncContext, SyncEvent,
    service::{Certifier, Download},
};

/// Peers that have not pruned get this long to supply the next block.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(1);
/// A download without a delivery for this long gives way to a newer snapshot and to history requests.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct StateSync {
    has_retention: bool,
    /// Verified chunks that the driver has not written yet.
    unwritten_count: usize,
    /// The final height, and since when `f + 1` peers have claimed that its successor is pruned.
    pruned_since: Option<(u64, Instant)>,
    is_stalled: bool,
    download: Option<Download>,
}

impl StateSync {
    pub fn set_retention(&mut self, has_retention: bool) {
        self.has_retention = has_retention;
    }

    /// Returns whether the replica's next block is pruned.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    /// History requests pause meanwhile, since each refusal lowers the rank of a correct holder.
    pub fn is_downloading(&self, now: Instant) -> bool {
        let download = self.download.as_ref();
        download
            .is_some_and(|download| download.get_waiting_since().is_none_or(|at| now - at < DOWNLOAD_TIMEOUT))
    }

    fn find_download(&mut self, digest: Digest) -> Option<&mut Download> {
        self.download.as_mut().filter(|download| download.id.digest == digest)
    }

    pub fn cancel_download(&mut self) {
        (self.download, self.pruned_since, self.is_stalled) = (None, None, false);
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
    pub fn select_snapshot(&mut self, context: &SyncContext, certifier: &Certifier) -> Option<ServiceOutput> {
        let (now, height, newest) =
            (context.now, context.position.height, context.position.epochs.get_newest());
        let threshold = newest.thresholds.one_honest;
        if certifier.count_pruned(height + 1) < threshold
            || self.pruned_since.is_some_and(|since| since.0 != height)
        {
            self.cancel_download();
            return None;
        }
        if now - self.pruned_since.get_or_insert((height, now)).1 < HISTORY_TIMEOUT {
            return None;
        }
        let was_stalled = std::mem::replace(&mut self.is_stalled, true);
        if !self.has_retention && height > 0 && certifier.get_first_height() <= 1 {
            if !was_stalled {
                tracing::error!(
                    height,
                    "peers have pruned the next block, and restoring a snapshot would delete this replica's complete \
                     history; set snapshots.retention_s, or move the data directory away"
                );
            }
            return None;
        }
        let candidates: Vec<_> =
            certifier.list_certified_offers(threshold).filter(|id| id.height > height).collect();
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
        self.download.as_mut()?.take_completion(newest.epoch.number).then_some(ServiceOutput::FinishDownload)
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

    /// Returns [`SyncEvent::Restored`] unless the download was cancelled or overtaken meanwhile.
    pub fn finish_download(
        &mut self,
        context: &SyncContext,
        digest: Digest,
        state: Bytes,
    ) -> Option<SyncEvent> {
        let download = self.download.take_if(|download| download.id.digest == digest)?;
        let manifest = download.manifest.filter(|manifest| manifest.height > context.position.height)?;
        self.cancel_download();
        let (height, duration_ms) = (manifest.height, (context.now - download.started_at).as_millis() as u64);
        tracing::info!(height, size_bytes = manifest.get_total_bytes(), duration_ms, "restored a snapshot");
        let checkpoint = Checkpoint { height, replay_from_height: height + 1, state };
        Some(SyncEvent::Restored { checkpoint, epoch: manifest.epoch })
    }
}
