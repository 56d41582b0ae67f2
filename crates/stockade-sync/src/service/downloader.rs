//! Runs the download of the snapshot that the log, the service or a backup needs.
//!
//! Invariant: only a snapshot that `f + 1` members of the newest known epoch have signed is downloaded, one at a time.
//! Memory: one [`Download`], and a window of chunks that wait for the disk.

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{Digest, HistoryRequest, Instant};

use super::{Download, ServiceOutput, SnapshotId};
use crate::{PeerInventory, tuning::download::DOWNLOAD_TIMEOUT};

#[derive(Debug, Default)]
pub(crate) struct Downloader {
    download: Option<Download>,
    /// Verified chunks that the driver has not written yet.
    unwritten_count: usize,
    /// See [`super::ServiceInput::NeedSnapshot`].
    pub service_height: Option<u64>,
    /// Whether the disk has failed to store a download since the start.
    pub has_failed: bool,
}

impl Downloader {
    pub fn get_snapshot(&self) -> Option<SnapshotId> {
        self.download.as_ref().map(|download| download.id)
    }

    /// Returns the snapshot in download, unless no peer has delivered for [`DOWNLOAD_TIMEOUT`].
    pub fn get_progressing_snapshot(&self, now: Instant) -> Option<SnapshotId> {
        let download = self.download.as_ref()?;
        download.get_waiting_since().is_none_or(|at| now - at < DOWNLOAD_TIMEOUT).then_some(download.id)
    }

    /// Starts, replaces or cancels the download, or completes it if its epoch is at most `newest_epoch`.
    pub fn set_snapshot(
        &mut self,
        now: Instant,
        id: Option<SnapshotId>,
        newest_epoch: u64,
    ) -> Option<ServiceOutput> {
        if self.get_snapshot() != id {
            self.download = id.map(|id| {
                tracing::info!(height = id.height, digest = %id.digest, "downloading a certified snapshot");
                Download::new(now, id)
            });
        }
        self.download.as_mut()?.take_completion(newest_epoch).then_some(ServiceOutput::FinishDownload)
    }

    fn find_download(&mut self, digest: Digest) -> Option<&mut Download> {
        self.download.as_mut().filter(|download| download.id.digest == digest)
    }

    pub fn set_missing_chunks(&mut self, now: Instant, digest: Digest, indexes: Vec<u32>) {
        if let Some(download) = self.find_download(digest) {
            download.set_missing_chunks(now, indexes);
        }
    }

    pub fn record_stored_chunk(&mut self) {
        self.unwritten_count = self.unwritten_count.saturating_sub(1);
    }

    pub fn record_failure(&mut self) {
        (self.download, self.service_height, self.has_failed) = (None, None, true);
    }

    /// Ends and returns the download, unless it was replaced by one with another digest.
    pub fn finish_download(&mut self, digest: Digest) -> Option<Download> {
        let download = self.download.take_if(|download| download.id.digest == digest)?;
        self.service_height = None;
        Some(download)
    }

    pub fn get_needs(&self, peers: &PeerInventory) -> Vec<(HistoryRequest, FetchSpec)> {
        self.download.as_ref().map_or(Vec::new(), |download| {
            download.get_needs(peers.get_snapshot_holders(download.id), self.unwritten_count)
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
}
