//! The reconciler's two requests: what they mean, and how a holder answers them.
//!
//! Invariant: a holder always answers with a body, in which every item that it cannot read is absent.
//! Bound: a listing reads [`MAX_LISTED_BLOCKS`] records and one proof. A response with items reads [`BLOCKS_PER_CHUNK`] records and their
//! predecessors, and has twice [`MAX_CHUNK_BYTES`] plus one item.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_types::{
    BlockHeader, BlockProof, Certificate, DeliverySummary, Digest, HistoryReader, MAX_MEMBERS, ReplicaId,
    encode,
};

use crate::history::{
    encoding::{MAX_CHUNK_BYTES, MAX_HEADERS_PER_RESPONSE},
    record_parts::{compute_part_digest, compute_record_digest, split_record},
};

pub(crate) const MAX_LISTED_BLOCKS: u64 = 256;
/// A listing has the highest certificate of each aligned run of this many heights.
pub(crate) const BLOCKS_PER_CERTIFICATE: u64 = 16;
/// A request for items ends within an aligned run of this many heights.
pub(crate) const BLOCKS_PER_CHUNK: u64 = 16;
/// What an absent item counts toward the size of a response, since its read has a cost too.
const ABSENT_ITEM_CHARGE_BYTES: u64 = 4 << 10;

/// The kind of heights that a request is for. It routes the response, and the holder ignores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// Held heights with an unreadable record or batch.
    Repair,
    /// Required heights that are not held.
    Backfill,
    /// Intact heights whose record came from fewer than `f + 1` members.
    Confirmation,
}

/// Both requests cover the heights from `last_height` down to `first_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockRequest {
    pub purpose: Purpose,
    pub first_height: u64,
    pub last_height: u64,
    pub content: BlockContent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlockContent {
    /// Summaries, certificates and the digests of records. `holder` only makes the requests to different members
    /// different needs.
    Listing { holder: ReplicaId },
    /// The parts of each block's record and then its batches, without the first `first_item` items of the highest block.
    Items { first_item: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordOffer {
    pub digest: Digest,
    pub is_confirmed: bool,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Listing {
    pub summaries: BTreeMap<u64, DeliverySummary>,
    pub records: BTreeMap<u64, RecordOffer>,
    pub certificates: BTreeMap<u64, Arc<Certificate>>,
    /// Of the highest listed record, if that has no certificate. It may end above the holder's blocks.
    pub proof: Option<Arc<BlockProof>>,
}

/// Consecutive items of one block. A response is a list of these, in descending order of height.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockItems {
    /// `None` if the holder cannot read the record.
    pub record_digest: Option<Digest>,
    /// Accompanies the first item, since it determines the block's size.
    pub parent_header: Option<BlockHeader>,
    pub items: Vec<Option<Bytes>>,
}

impl Listing {
    /// Returns `None` for a body that is malformed or beyond the limits.
    pub fn decode(body: &[u8]) -> Option<Self> {
        borsh::from_slice(body).ok().filter(|listing: &Self| {
            listing.summaries.len().max(listing.records.len()) as u64 <= MAX_LISTED_BLOCKS
                && listing.certificates.len() as u64 <= MAX_LISTED_BLOCKS / BLOCKS_PER_CERTIFICATE + 1
                && listing.proof.as_ref().is_none_or(|proof| {
                    proof.summaries.len() as u64 <= MAX_HEADERS_PER_RESPONSE
                        && proof.certificate.signatures.len() <= MAX_MEMBERS
                })
                && listing.summaries.iter().all(|(&height, summary)| summary.height == height)
                && listing.certificates.iter().all(|(&height, certificate)| {
                    certificate.block.height == height && certificate.signatures.len() <= MAX_MEMBERS
                })
        })
    }
}

impl BlockRequest {
    /// Returns the body of the response.
    pub fn read_response(self, reader: &dyn HistoryReader) -> Vec<u8> {
        let heights = (self.first_height..=self.last_height).rev();
        match self.content {
            BlockContent::Listing { .. } => {
                encode(&read_listing(reader, heights.take(MAX_LISTED_BLOCKS as usize)))
            }
            BlockContent::Items { first_item } => {
                encode(&read_items(reader, heights.take(BLOCKS_PER_CHUNK as usize), first_item as usize))
            }
        }
    }
}

fn read_listing(reader: &dyn HistoryReader, heights: impl Iterator<Item = u64>) -> Listing {
    let (mut listing, mut certified_run) = (Listing::default(), None);
    for height in heights {
        let block = reader.read_final_block(height);
        if let Some(block) = &block {
            let offer =
                RecordOffer { digest: compute_record_digest(block), is_confirmed: !block.is_unconfirmed() };
            listing.records.insert(height, offer);
        }
        let summary =
            block.as_ref().map(|block| block.summary).or_else(|| reader.read_unverified_summary(height));
        listing.summaries.extend(summary.map(|summary| (height, summary)));
        let run = Some(height / BLOCKS_PER_CERTIFICATE);
        if run != certified_run
            && let Some(certificate) = block.and_then(|block| block.certificate.clone())
        {
            listing.certificates.insert(height, certificate);
            certified_run = run;
        }
    }
    let uncertified_height =
        listing.records.keys().next_back().filter(|height| !listing.certificates.contains_key(height));
    let proof = uncertified_height.and_then(|&height| reader.read_proof(height));
    listing.proof =
        proof.filter(|proof| proof.summaries.len() as u64 <= MAX_HEADERS_PER_RESPONSE).map(Arc::new);
    listing
}

fn read_items(
    reader: &dyn HistoryReader,
    heights: impl Iterator<Item = u64>,
    mut first_item: usize,
) -> Vec<BlockItems> {
    let (mut blocks, mut size_bytes) = (Vec::new(), 0);
    for height in heights {
        let (first_index, mut entry) = (std::mem::take(&mut first_item), BlockItems::default());
        if let Some(block) = reader.read_final_block(height) {
            let parts = split_record(&block);
            entry.record_digest = Some(compute_part_digest(&parts[0]));
            if first_index == 0 {
                entry.parent_header =
                    reader.read_final_block(height.saturating_sub(1)).map(|parent| parent.header.clone());
                size_bytes += encode(&entry).len() as u64;
            }
            for index in first_index..parts.len() + block.batches.len() {
                let item = match index.checked_sub(parts.len()) {
                    None => Some(parts[index].clone()),
                    Some(index) => {
                        reader.read_batches(height, index..index + 1).and_then(|mut batch| batch.pop())
                    }
                };
                size_bytes += item.as_ref().map_or(ABSENT_ITEM_CHARGE_BYTES, |item| item.len() as u64);
                entry.items.push(item);
                if size_bytes >= 2 * MAX_CHUNK_BYTES {
                    break;
                }
            }
            // A block that was pruned between these reads is not damaged.
            if entry.items.contains(&None) && reader.read_final_block(height).is_none() {
                entry = BlockItems::default();
            }
        }
        blocks.push(entry);
        if size_bytes >= 2 * MAX_CHUNK_BYTES {
            break;
        }
    }
    blocks
}
