//! The responses to a peer's [`ResultRequest`].
//!
//! Bound for any request: one window of entries or one report of roots, one signature, and [`FULL_RESPONSE_BYTES`] plus one result or certificate.

use std::{io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{BlockResults, Digest, ResultRequest, ResultStatement, Signature, encode};

use crate::{
    LogPosition, ResultProver,
    certificates::{CertifiedBlocks, get_window},
    root_report::RootQuery,
    segment::count_charged_bytes,
    valid_roots::ValidRoots,
};

/// A response omits nothing that the holder can read, unless it has reached this size.
pub(crate) const FULL_RESPONSE_BYTES: usize = if cfg!(test) { 1 << 10 } else { 512 << 10 };
/// No correct member sends a larger response.
pub const MAX_RESPONSE_BYTES: usize = FULL_RESPONSE_BYTES + (128 << 10);

/// Stands for any response that the holder refuses or cannot read. It is valid for no request, so it denies nothing.
pub const FAILED_RESPONSE: [u8; 1] = [u8::MAX];

/// The response to [`ResultRequest::Signature`] is an `Option` of this.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SignedBlocks {
    /// Empty if their statement has the requested root.
    pub blocks: Vec<BlockResults>,
    pub signature: Signature,
}

/// The response to [`ResultRequest::Results`] is a `Vec` of this.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockChunk {
    pub height: u64,
    pub results: Vec<Vec<u8>>,
}

impl ResultProver {
    /// Returns the body of the response.
    pub fn serve_request(&self, request: ResultRequest, position: LogPosition) -> io::Result<Vec<u8>> {
        let limit_heights =
            |first_height, last_height: u64| first_height..=last_height.min(*get_window(first_height).end());
        Ok(match request {
            ResultRequest::Signature { first_height, last_height, known_root, .. } => {
                encode(&self.sign_blocks(limit_heights(first_height, last_height), known_root)?)
            }
            ResultRequest::StoredRoots { first_height, last_height, known_root, .. } => {
                encode(&self.list_stored_roots(limit_heights(first_height, last_height), known_root)?)
            }
            ResultRequest::Certificates { first_height, last_height, .. } => {
                encode(&self.select_certificates(limit_heights(first_height, last_height))?)
            }
            ResultRequest::Results { first_height, last_height, first_position } => {
                encode(&self.read_chunks(limit_heights(first_height, last_height), first_position)?)
            }
            ResultRequest::Holdings { first_height, last_height, .. } => {
                encode(&self.list_holdings(limit_heights(first_height, last_height), position)?)
            }
            ResultRequest::Roots { first_height, last_height, first_listed_height, .. } => {
                encode(&self.report_roots(&RootQuery::new(first_height, last_height, first_listed_height))?)
            }
        })
    }

    /// Returns the blocks at `heights` whose results or roots this replica has.
    pub(crate) fn list_known_blocks(
        &self,
        heights: RangeInclusive<u64>,
        valid: Option<&ValidRoots>,
    ) -> io::Result<Vec<BlockResults>> {
        let kept = valid.map(|valid| valid.list_blocks(&heights)).transpose()?.unwrap_or_default();
        let stored = self.list_own_blocks(heights)?;
        let mut blocks =
            Vec::from_iter(stored.iter().map(|block| block.entry.to_block_results()).chain(kept));
        blocks.sort_by_key(|block| block.height);
        blocks.dedup_by_key(|block| block.height);
        Ok(blocks)
    }

    pub(crate) fn sign_blocks(
        &self,
        heights: RangeInclusive<u64>,
        known_root: Digest,
    ) -> io::Result<Option<SignedBlocks>> {
        let valid = self.get_valid_roots();
        let kept = valid.as_ref().map(|valid| valid.find_statement(&heights)).transpose()?.flatten();
        let (statement, mut blocks) = match kept.filter(|kept| kept.root == known_root) {
            Some(kept) => (kept, Vec::new()),
            None => {
                let blocks = self.list_known_blocks(heights, valid.as_ref())?;
                (ResultStatement::from_blocks(&blocks), blocks)
            }
        };
        let signature = (statement.block_count > 0).then(|| match valid {
            Some(valid) => self.sign_under_id(valid.signing_id, &statement),
            None => self.sign_statement(&statement),
        });
        if statement.root == known_root {
            blocks.clear();
        }
        Ok(signature.flatten().map(|signature| SignedBlocks { blocks, signature }))
    }

    fn select_certificates(&self, heights: RangeInclusive<u64>) -> io::Result<Vec<CertifiedBlocks>> {
        let (mut certificates, mut size_bytes) = (self.store.list_certificates(&heights)?, 0);
        certificates.sort_by_key(|certified| certified.blocks[0].height);
        let fitting = certificates.iter().take_while(|certified| {
            let has_space = size_bytes < FULL_RESPONSE_BYTES;
            size_bytes += encode(certified).len();
            has_space
        });
        Ok(fitting.map(|certified| CertifiedBlocks::clone(certified)).collect())
    }

    /// Omits the damaged blocks.
    fn read_chunks(&self, heights: RangeInclusive<u64>, first_position: u32) -> io::Result<Vec<BlockChunk>> {
        let (mut chunks, mut size_bytes) = (Vec::new(), 0);
        for block in self.list_own_blocks(heights.clone())? {
            let height = block.entry.get_height();
            let positions =
                if height == *heights.start() { first_position } else { 0 }..block.entry.result_count;
            if size_bytes >= FULL_RESPONSE_BYTES {
                break;
            } else if let Some(results) = block.read_results(positions, FULL_RESPONSE_BYTES - size_bytes) {
                size_bytes += count_charged_bytes(&results);
                chunks.push(BlockChunk { height, results });
            }
        }
        Ok(chunks)
    }
}
