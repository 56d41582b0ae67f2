//! Catch-up and state sync: fetches final blocks from all holders and verifies them in chunks.
//!
//! Invariants:
//! - Every stored header is proven final by a certificate or by its epoch's closing header, and every stored batch by the digest chain from a tip
//!   in such a header. Peers' height claims only select whom to ask.
//! - [`Outcome::Invalid`] is returned only for a response that no correct peer sends, whatever the position has
//!   become since the request.
//! - A block is delivered without an entry's batches only if `q - 1` members have a damaged copy of them, and `f + 1`
//!   have returned the same record, which has the delivery result. Storage keeps such a block as damaged.
//!
//! Headers are fetched in parallel ranges ([`headers`]). Their cuts are divided into chunks of batches
//! ([`chunks`]), so a short lag ends after two round trips. [`serving`] answers both kinds of request.
//! [`reconciler`] fetches what the disk lacks below the head.
//!
//! Memory: 28 MiB of batches (more only if one block is larger), and 4 MiB of headers plus one frame.
//! `journal/state-sync.md` has the measurements.

mod anchors;
mod chunks;
mod claims;
pub(crate) mod encoding;
mod headers;
mod position;
pub(crate) mod reconciler;
mod record_job;
mod record_parts;
mod serving;
mod stored;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{
    Batch, BlockHeader, BlockProof, Certificate, FinalBlock, HistoryRequest, ReplicaId, is_bug_planted,
};

pub(crate) use self::reconciler::{Links, Reconciler};
use self::{
    chunks::ChunkWindow, claims::HeightClaims, encoding::DAMAGED_ENTRY_BODY, headers::HeaderWindow,
    record_job::RecordJob,
};
pub use self::{
    encoding::MAX_HEADERS_PER_RESPONSE,
    reconciler::{BlockContent, BlockRequest, DiskQuery, DiskReport, Purpose},
    serving::build_history_response,
    stored::StoredHistory,
};
pub use position::HistoryPosition;

/// A verified final block with all of its data that the members still have.
#[derive(Debug)]
pub struct FetchedBlock {
    pub header: BlockHeader,
    /// `None` if a later block's certificate proves this one. A closing block always has a certificate.
    pub certificate: Option<Arc<Certificate>>,
    /// Proves this block and the following ones of its range. The replica stores it before the block.
    pub proof: Option<BlockProof>,
    /// By lane, then by sequence. Their signatures are not verified, and the digests do not cover them.
    pub batches: Vec<Arc<Batch>>,
    /// The delivery result, if `batches` lacks an entry that the members have lost.
    pub record: Option<FinalBlock>,
}

#[derive(Debug, Default)]
pub struct HistoryFetcher {
    headers: HeaderWindow,
    chunks: ChunkWindow,
    claims: HeightClaims,
    /// How often the next header of a closed epoch had another parent than the delivered block.
    mismatch_count: usize,
    /// The height of the next block and the fetching of its record, if one of its entries is lost.
    record_job: Option<(u64, RecordJob)>,
}

impl HistoryFetcher {
    /// Returns everything that should be in flight now, most urgent first within each kind.
    pub fn get_needs(
        &mut self,
        position: &HistoryPosition,
        peer_heights: &[(ReplicaId, u64)],
    ) -> Vec<(HistoryRequest, FetchSpec)> {
        self.discard_delivered(position);
        self.claims = HeightClaims::new(peer_heights, position.epochs.get_newest().thresholds);
        self.chunks.plan_entries(position, &self.headers);
        let mut needs = self.headers.get_needs(position, &self.claims);
        needs.extend(self.chunks.get_needs(position, &self.claims));
        let height = position.height + 1;
        if self.chunks.has_lost_entry(height) {
            let (_, job) = self.record_job.get_or_insert_with(|| (height, RecordJob::default()));
            let need = || job.get_record_need(height, self.claims.get_holders(height));
            needs.extend(job.get_record().is_none().then(need));
        }
        needs
    }

    /// Handles a response that states damage, or that has the record of a block with a lost entry. Returns `None` for
    /// any other.
    pub fn handle_loss_response(
        &mut self,
        position: &HistoryPosition,
        peer: ReplicaId,
        request: HistoryRequest,
        body: &[u8],
    ) -> Option<Outcome> {
        match (request, &mut self.record_job) {
            (HistoryRequest::Batches { height, first_entry, .. }, _) if body == DAMAGED_ENTRY_BODY => {
                self.chunks.record_damage(position, peer, (height, first_entry));
                Some(Outcome::Missing)
            }
            (HistoryRequest::RecordPart { height, part_index }, Some((job_height, job)))
                if height == *job_height =>
            {
                Some(job.accept_part(position.epochs, peer, part_index, body))
            }
            _ => None,
        }
    }

    /// Takes the bodies that the replica already holds, each with its height, so that only their headers are fetched.
    pub fn supply_bodies<'a>(
        &mut self,
        position: &HistoryPosition,
        bodies: impl Iterator<Item = (u64, &'a [Arc<Batch>])>,
    ) {
        self.discard_delivered(position);
        self.chunks.plan_entries(position, &self.headers);
        bodies.for_each(|(height, batches)| self.chunks.supply_batches(height, batches));
    }

    /// A member's successor does not attest the record that the member returned.
    pub fn reset_record(&mut self) {
        self.record_job = None;
    }

    /// Verifies the body of a response to `request` and keeps what is still useful.
    ///
    /// The outcome is `Missing` for a body that cannot be verified (its epoch is unknown, or its blocks are
    /// already delivered) and for a valid but short prefix, so that neither improves the sender's rank.
    pub fn handle_response(
        &mut self,
        position: &HistoryPosition,
        peer: ReplicaId,
        request: HistoryRequest,
        body: Bytes,
    ) -> Outcome {
        self.discard_delivered(position);
        match request {
            HistoryRequest::Headers { first_height } => {
                self.headers.handle_response(position, &self.claims, peer, first_height, &body)
            }
            HistoryRequest::Batches { height, first_entry, entry_count } => {
                self.chunks.handle_response(position, (height, first_entry), entry_count, body)
            }
            HistoryRequest::RecordPart { .. } | HistoryRequest::SnapshotPart { .. } => Outcome::Missing,
        }
    }

    /// Returns the block at `position.height + 1` if it is complete. The caller must then deliver it, or reject its
    /// certificate.
    pub fn poll_block(&mut self, position: &HistoryPosition) -> Option<FetchedBlock> {
        self.discard_delivered(position);
        self.chunks.plan_entries(position, &self.headers);
        let height = position.height + 1;
        let header = self.headers.get_header(height).filter(|_| self.headers.disputed_range.is_none())?;
        if header.parent != position.digest {
            // Two branches are certified, which takes a recovery or more than `f` compromised keys. Deliver neither.
            self.mismatch_count += usize::from(header.epoch < position.epochs.get_newest().epoch.number);
            (self.headers, self.chunks) = Default::default();
            return None;
        }
        let batches = self.chunks.get_batches(height)?;
        let record = match self.chunks.has_lost_entry(height) {
            true => Some(
                self.record_job.as_ref()?.1.get_record().filter(|record| record.header == *header)?.clone(),
            ),
            false => None,
        };
        let (header, certificate) = self.headers.get_block(height)?.clone();
        let needs_proof = certificate.is_none() && !is_bug_planted("replay_stores_no_proof");
        let proof = needs_proof.then(|| self.headers.take_proof(height)).flatten();
        Some(FetchedBlock { header, certificate, proof, batches, record })
    }

    /// Call it instead of delivering a block whose certificate states another summary than the computed one.
    pub fn reject_certificate(&mut self, position: &HistoryPosition) {
        self.headers.reject_certificate(position);
    }

    /// Returns whether the delivered block is no ancestor of a known closing block. The first mismatch may stem from a
    /// header that was stored before that block was known.
    pub fn is_log_contradicted(&self) -> bool {
        self.mismatch_count > 1
    }

    /// Returns the greatest height that a fetched certificate has proven final, or 0.
    pub fn get_certified_height(&self) -> u64 {
        self.headers.certified_height
    }

    fn discard_delivered(&mut self, position: &HistoryPosition) {
        self.headers.discard_through(position.height);
        self.chunks.discard_through(position.height);
        self.record_job.take_if(|(height, _)| *height <= position.height);
    }
}
