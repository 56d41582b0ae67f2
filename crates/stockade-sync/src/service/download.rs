//! The download of one certified snapshot: its manifest, then the chunks that the disk lacks, from all holders.
//!
//! Invariant: the manifest has the certified digest, and a chunk reaches the disk only with the manifest's digest.
//! Chunks are written in any order, so a withheld chunk delays no other.
//! Memory: the manifest, and the indexes of the missing chunks.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{HistoryRequest, Instant, MemberSet};

use super::{
    SNAPSHOT_CHUNK_BYTES, ServiceOutput, SnapshotId, SnapshotManifest, manifest::compute_manifest_digest,
};
use crate::tuning::download::{BLOCKING_CHUNKS, WINDOW_CHUNKS};

#[derive(Debug)]
pub struct Download {
    pub id: SnapshotId,
    pub manifest: Option<Arc<SnapshotManifest>>,
    /// `None` until the driver has examined the chunks on disk, and after the last chunk.
    missing_chunks: Option<BTreeSet<u32>>,
    pub started_at: Instant,
    progressed_at: Instant,
}

impl Download {
    pub fn new(now: Instant, id: SnapshotId) -> Self {
        Self { id, manifest: None, missing_chunks: None, started_at: now, progressed_at: now }
    }

    /// Returns when a peer last delivered, or `None` while the download waits for the disk.
    pub fn get_waiting_since(&self) -> Option<Instant> {
        (self.manifest.is_none() || self.missing_chunks.is_some()).then_some(self.progressed_at)
    }

    pub fn set_missing_chunks(&mut self, now: Instant, indexes: Vec<u32>) {
        // Without a manifest, the indexes answer an earlier download of the same snapshot.
        if self.manifest.is_some() {
            (self.missing_chunks, self.progressed_at) = (Some(indexes.into_iter().collect()), now);
        }
    }

    /// Returns `true` once: when no chunk is missing and the snapshot's epoch is at most `newest_epoch`.
    pub fn take_completion(&mut self, newest_epoch: u64) -> bool {
        let is_epoch_known = self.manifest.as_ref().is_some_and(|manifest| manifest.epoch <= newest_epoch);
        self.missing_chunks.take_if(|missing| missing.is_empty() && is_epoch_known).is_some()
    }

    pub fn get_needs(&self, holders: MemberSet, unwritten_count: usize) -> Vec<(HistoryRequest, FetchSpec)> {
        let create_need = |chunk_index, urgency, expected_bytes| {
            let spec = FetchSpec { holders, fallback: MemberSet::EMPTY, urgency, expected_bytes };
            (HistoryRequest::SnapshotPart { digest: self.id.digest, chunk_index }, spec)
        };
        let Some(missing) = &self.missing_chunks else {
            return Vec::from_iter(
                self.manifest.is_none().then(|| create_need(None, Urgency::Blocking, 32_000)),
            );
        };
        let urgency = if missing.len() <= BLOCKING_CHUNKS { Urgency::Blocking } else { Urgency::Background };
        let window = missing.iter().take(WINDOW_CHUNKS.saturating_sub(unwritten_count));
        window.map(|&index| create_need(Some(index), urgency, SNAPSHOT_CHUNK_BYTES as u64)).collect()
    }

    /// Verifies a response for this snapshot.
    ///
    /// Each [`Outcome::Invalid`] is blamable: a correct holder finds the manifest by the requested digest, and checks a
    /// chunk against it after reading. What its service computed, and any damage on its disk, only make it refuse.
    pub fn handle_response(
        &mut self,
        now: Instant,
        chunk_index: Option<u32>,
        body: Bytes,
    ) -> (Outcome, Option<ServiceOutput>) {
        let output = match (chunk_index, &self.manifest) {
            (None, _) if compute_manifest_digest(&body) != self.id.digest => return (Outcome::Invalid, None),
            (None, None) => {
                self.manifest = SnapshotManifest::decode(&body).map(Arc::new);
                let Some(manifest) = &self.manifest else { return (Outcome::Missing, None) };
                Some(ServiceOutput::OpenDownload(manifest.clone()))
            }
            (None, Some(_)) => None,
            (Some(_), None) => return (Outcome::Missing, None),
            (Some(index), Some(manifest)) if !manifest.verify_chunk(index, &body) => {
                return (Outcome::Invalid, None);
            }
            (Some(index), Some(_)) => {
                let is_new = self.missing_chunks.as_mut().is_some_and(|missing| missing.remove(&index));
                is_new.then_some(ServiceOutput::StoreChunk { index, chunk: body })
            }
        };
        self.progressed_at = now;
        (Outcome::Delivered, output)
    }
}
