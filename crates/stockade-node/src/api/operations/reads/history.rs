//! Blocking reads of stored history: pages, receipts and lookups.
//!
//! Invariant: pages and receipts cover only certified blocks. A message is called expired only if an intact,
//! indexed range of blocks covers its whole lifetime and does not contain it. It is called absent only if no
//! missing block can contain it. A page ends before a gap, and a read in the gap fails as pruned with the next held index.
//! Memory: one page per running read, `MAX_CACHED_TREES` Merkle trees and `MAX_REMEMBERED_EXPIRIES` ids.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use stockade_proto::ErrorCode;
use stockade_storage::{IdLookup, ReadError, Reader};
use stockade_types::{
    BlockProof, Digest, EpochChain, FORMAT_VERSION, FinalBlock, Inclusion, MerkleTree, Message, Receipt,
    encode,
};

use crate::{
    api::{
        limits::{ApiError, ClientQuota},
        operations::log_progress::LogProgress,
    },
    mutex::lock,
};

/// A page ends after the message that reaches this size.
pub const MAX_PAGE_BYTES: usize = 1 << 20;
/// Bounds the summaries of a page's proof. One certificate proves all of its blocks.
const MAX_PAGE_BLOCKS: usize = 1024;
const MAX_PAGE_IDS: usize = 1 << 16;
/// Consecutive pages of a large block, and retries of recent messages, need the same tree again.
const MAX_CACHED_TREES: usize = 4;
/// Messages that this replica called expired, for lookups that do not state the expiry.
const MAX_REMEMBERED_EXPIRIES: usize = 4096;

/// `Ok` if storage holds everything that the group had saved when the request arrived. Every answer that rests
/// on the absence of data needs it.
pub type Evidence = Result<(), ApiError>;

/// `pruned` is a negative answer too: a replica that has restored a snapshot may yet fetch the blocks below it.
pub fn withhold_pruned(error: ApiError, evidence: &Evidence) -> ApiError {
    evidence.clone().err().filter(|_| error.code == ErrorCode::Pruned).unwrap_or(error)
}

pub struct EncodedProof {
    pub proof: Arc<BlockProof>,
    pub encoding: Bytes,
}

impl EncodedProof {
    pub fn new(proof: BlockProof) -> Arc<Self> {
        Arc::new(Self { encoding: encode(&proof).into(), proof: proof.into() })
    }
}

pub enum Location {
    Saved { height: u64, index: u64 },
    Expired { timestamp_ms: u64 },
    Absent,
}

/// Consecutive messages of one block.
pub struct Section {
    pub block: Arc<FinalBlock>,
    pub first_leaf_index: usize,
    pub messages: Vec<Message>,
}

#[derive(Default)]
pub struct Page {
    pub sections: Vec<Section>,
    /// Covers every section. Without sections it proves the newest certified block, if there is one.
    pub proof: Option<BlockProof>,
}

pub struct History {
    pub reader: Reader,
    progress: Arc<LogProgress>,
    trees: Mutex<VecDeque<(u64, Arc<MerkleTree>)>>,
    expiries: Mutex<VecDeque<(Digest, u64)>>,
}

/// Shortens a page while other clients' unread responses leave little capacity. JSON and proofs can double its size.
pub fn choose_page_bytes(client: &ClientQuota) -> usize {
    (client.unsent_bytes.get_shared_capacity() / 4).clamp(1, MAX_PAGE_BYTES)
}

fn clamp_limit(limit: usize, maximum: usize) -> usize {
    if limit == 0 { maximum } else { limit.min(maximum) }
}

/// Returns the latest expiry that a block up to `timestamp_ms` can have delivered. No block of a closed epoch is later
/// than its closing block.
fn compute_max_expiry_ms(epochs: &EpochChain, timestamp_ms: u64) -> u64 {
    let proofs = epochs.get_proofs();
    let all_epochs = [&epochs.get_genesis().epoch].into_iter().chain(proofs.iter().map(|proof| &proof.epoch));
    let end_times_ms = proofs.iter().map(|proof| proof.closing_header.timestamp_ms).chain([timestamp_ms]);
    (all_epochs.zip(end_times_ms))
        .map(|(epoch, end_ms)| end_ms.min(timestamp_ms).saturating_add(epoch.parameters.max_lifetime_ms))
        .fold(0, u64::max)
}

impl History {
    pub fn new(reader: Reader, progress: Arc<LogProgress>) -> Self {
        Self { reader, progress, trees: Mutex::default(), expiries: Mutex::default() }
    }

    pub fn get_tree(&self, block: &FinalBlock) -> Arc<MerkleTree> {
        let height = block.summary.height;
        if let Some((_, tree)) = lock(&self.trees).iter().find(|(cached_height, _)| *cached_height == height)
        {
            return tree.clone();
        }
        let tree =
            Arc::new(MerkleTree::from_leaves(block.messages.iter().map(|message| message.id).collect()));
        let mut trees = lock(&self.trees);
        trees.truncate(MAX_CACHED_TREES - 1);
        trees.push_front((height, tree.clone()));
        tree
    }

    pub fn read_proven_tree(&self, height: u64) -> Result<(Arc<EncodedProof>, Arc<MerkleTree>), ApiError> {
        let proof = EncodedProof::new(self.reader.read_block_proof(height)?);
        Ok((proof, self.get_tree(&*self.reader.read_block(height)?)))
    }

    pub fn read_receipt(&self, message_id: Digest, height: u64, index: u64) -> Result<Receipt, ApiError> {
        let (proof, tree) = self.read_proven_tree(height)?;
        Ok(create_receipt(&proof.proof, &tree, message_id, index))
    }

    pub fn locate_index(&self, index: u64) -> Result<Location, ApiError> {
        Ok(Location::Saved { height: self.reader.find_height(index)?, index })
    }

    pub fn locate_message(
        &self,
        message_id: Digest,
        expires_at_ms: Option<u64>,
    ) -> Result<Location, ApiError> {
        let find_remembered =
            || lock(&self.expiries).iter().find(|(id, _)| *id == message_id).map(|entry| entry.1);
        let expiry_ms = expires_at_ms.or_else(find_remembered);
        // The oldest blocks are not indexed while a ready archive fetches them.
        let is_later = |height| {
            expiry_ms.zip(self.reader.read_block(height).ok()).is_some_and(|(expiry_ms, block)| {
                compute_max_expiry_ms(&self.progress.get_node_status().epochs, block.header.timestamp_ms)
                    < expiry_ms
            })
        };
        let is_expired = |height| {
            expiry_ms.is_some_and(|expiry_ms| {
                self.reader.read_block(height).is_ok_and(|block| expiry_ms < block.header.timestamp_ms)
            })
        };
        let searched_ranges = self.reader.get_held_ranges();
        let (first_height, final_height) =
            match self.reader.find_recent_message(message_id, &is_later, &is_expired) {
                IdLookup::Found { height, index } => return Ok(Location::Saved { height, index }),
                IdLookup::Absent { first_height, final_height } => (first_height, final_height),
                IdLookup::Incomplete => {
                    return Err(ApiError::new(
                        ErrorCode::Unavailable,
                        "part of the history is damaged or not indexed yet",
                    ));
                }
            };
        let read_timestamp_ms = |height: u64| {
            let is_stored = (first_height.max(1)..=final_height).contains(&height);
            is_stored
                .then(|| self.reader.read_block(height).map(|block| block.header.timestamp_ms))
                .transpose()
        };
        let final_timestamp_ms = read_timestamp_ms(final_height)?;
        if first_height > 1 {
            let timestamps_ms = read_timestamp_ms(first_height)?.zip(final_timestamp_ms);
            if expiry_ms.zip(timestamps_ms).is_none_or(|(expiry_ms, (first_ms, final_ms))| {
                self.may_be_pruned(expiry_ms, first_ms, final_ms)
            }) {
                // The lifetime may lie within one earlier range that was held throughout the search.
                let mut ranges = searched_ranges.compute_intersection(&self.reader.get_held_ranges());
                ranges.remove_range(first_height..=u64::MAX);
                let range =
                    ranges.iter_ranges().rfind(|heights| *heights.start() == 1 || is_later(*heights.start()));
                if let Some(last_height) =
                    range.map(|heights| *heights.end()).filter(|&height| is_expired(height))
                {
                    let timestamp_ms = self.reader.read_block(last_height)?.header.timestamp_ms;
                    return Ok(Location::Expired { timestamp_ms });
                }
                let first_index = self.reader.get_first_index();
                return Err(ReadError::Pruned { first_height, first_index }.into());
            }
        }
        Ok(match expiry_ms.zip(final_timestamp_ms) {
            Some((expiry_ms, timestamp_ms)) if expiry_ms < timestamp_ms => Location::Expired { timestamp_ms },
            _ => Location::Absent,
        })
    }

    /// Returns whether a block before the range with the head can have delivered a message with `expiry_ms`.
    /// Retention deletes only expired messages, but a restored snapshot also stands for live ones.
    fn may_be_pruned(&self, expiry_ms: u64, first_timestamp_ms: u64, final_timestamp_ms: u64) -> bool {
        let node_status = self.progress.get_node_status();
        let is_live = expiry_ms >= final_timestamp_ms.max(node_status.status.block_timestamp_ms);
        (!is_live || node_status.status.has_restored_messages)
            && compute_max_expiry_ms(&node_status.epochs, first_timestamp_ms) >= expiry_ms
    }

    /// `expires_at_ms` must be the one that `message_id` commits to, not a caller's claim.
    pub fn store_expiry(&self, message_id: Digest, expires_at_ms: u64) {
        let mut expiries = lock(&self.expiries);
        expiries.truncate(MAX_REMEMBERED_EXPIRIES - 1);
        expiries.push_front((message_id, expires_at_ms));
    }

    /// Returns the height that delivers `index`, unless that block is absent or above `max_height`.
    fn find_height(&self, index: u64, max_height: u64) -> Result<Option<u64>, ApiError> {
        match self.reader.find_height(index) {
            Err(ReadError::NotFinal { .. }) => Ok(None),
            result => Ok(Some(result?).filter(|&height| height <= max_height)),
        }
    }

    /// Justifies an empty page at `from_index`.
    pub fn check_end_of_log(&self, from_index: u64, evidence: Evidence) -> Result<(), ApiError> {
        evidence?;
        // Another replica may already hold the certificate and have issued a receipt.
        let certified_height = self.reader.get_certified_height();
        match self.find_height(from_index, u64::MAX)? {
            Some(height) if height > certified_height => Err(ApiError::from_uncertified_height(height)),
            _ => Ok(()),
        }
    }

    /// Reads up to `limit` messages; 0 means as many as fit.
    pub fn read_page(&self, from_index: u64, limit: usize, max_bytes: usize) -> Result<Page, ApiError> {
        let certified_height = self.reader.get_certified_height();
        let Some(first_height) = self.find_height(from_index, certified_height)? else {
            let proof =
                (certified_height > 0).then(|| self.reader.read_block_proof(certified_height)).transpose()?;
            return Ok(Page { sections: Vec::new(), proof });
        };
        let page_end_index = from_index + clamp_limit(limit, stockade_proto::MAX_PAGE_MESSAGES) as u64;
        let end_index = page_end_index.min(self.reader.get_message_count());
        let (mut next_index, mut remaining_bytes) = (from_index, max_bytes);
        let (mut sections, mut summaries) = (Vec::new(), Vec::new());
        for height in (first_height..=certified_height).take(MAX_PAGE_BLOCKS) {
            let section = match self.read_section(height, next_index..end_index, remaining_bytes) {
                Ok(section) => section,
                // The next page reports the damage or the gap.
                Err(_) if !sections.is_empty() => break,
                Err(error) => return Err(error.into()),
            };
            let summary = section.block.summary;
            summaries.push(summary);
            next_index += section.messages.len() as u64;
            let size_bytes = section.messages.iter().map(|message| message.get_encoding().len()).sum();
            remaining_bytes = remaining_bytes.saturating_sub(size_bytes);
            sections.extend(Some(section).filter(|section| !section.messages.is_empty()));
            if next_index >= end_index || next_index < summary.get_end_index() || remaining_bytes == 0 {
                break;
            }
        }
        let (last_height, mut proof) = loop {
            let last_height = sections.last().map_or(first_height, |section| section.block.summary.height);
            match self.reader.read_block_proof(last_height) {
                // The last blocks before a gap may have no certificate.
                Err(_) if sections.len() > 1 => sections.truncate(sections.len() / 2),
                proof => break (last_height, proof?),
            }
        };
        summaries.truncate((last_height - first_height) as usize);
        proof.summaries.splice(..0, summaries);
        Ok(Page { sections, proof: Some(proof) })
    }

    /// Gives `page`, whose last sections were removed, the proof that a read of its remaining messages has.
    pub fn shorten_proof(&self, page: &mut Page) {
        let (Some(proof), Some(last)) = (&mut page.proof, page.sections.last()) else { return };
        let last_height = last.block.summary.height;
        if let Ok(shorter) = self.reader.read_block_proof(last_height) {
            proof.summaries.retain(|summary| summary.height < last_height);
            proof.summaries.extend(shorter.summaries);
            proof.certificate = shorter.certificate;
        }
    }

    fn read_section(
        &self,
        height: u64,
        indexes: std::ops::Range<u64>,
        max_bytes: usize,
    ) -> Result<Section, ReadError> {
        let block = self.reader.read_block(height)?;
        let [start, end] =
            [indexes.start, indexes.end].map(|index| (index - block.summary.first_index) as usize);
        let messages = if block.messages.is_empty() {
            Vec::new()
        } else {
            self.reader.read_messages(height, start..end, max_bytes)?
        };
        Ok(Section { block, first_leaf_index: start, messages })
    }

    /// Reads up to `limit` ids; 0 means as many as fit.
    pub fn read_ids(&self, from_index: u64, limit: usize) -> Result<Vec<Digest>, ApiError> {
        let (limit, final_height, mut ids) =
            (clamp_limit(limit, MAX_PAGE_IDS), self.reader.get_final_height(), Vec::new());
        for _ in 0..MAX_PAGE_BLOCKS {
            let next_index = from_index + ids.len() as u64;
            let read_block = |height| self.reader.read_block(height).map_err(ApiError::from);
            let height =
                if ids.len() < limit { self.find_height(next_index, final_height) } else { Ok(None) };
            let block = match height.and_then(|height| height.map(read_block).transpose()) {
                Ok(Some(block)) => block,
                Err(error) if ids.is_empty() => return Err(error),
                // The next page reports the damage or the gap.
                _ => break,
            };
            let messages = block.messages.iter().skip((next_index - block.summary.first_index) as usize);
            ids.extend(messages.take(limit - ids.len()).map(|message| message.id));
        }
        Ok(ids)
    }
}

/// `proof` and `tree` are those of the block that delivers `index`.
pub fn create_receipt(proof: &Arc<BlockProof>, tree: &MerkleTree, message_id: Digest, index: u64) -> Receipt {
    let path = tree.get_path((index - proof.summaries[0].first_index) as usize);
    Receipt {
        format_version: FORMAT_VERSION,
        inclusion: Inclusion { message_id, index, path },
        proof: proof.clone(),
    }
}
