//! Encodes whole blocks for a follower.
//!
//! Invariant: a page depends only on the stored log and on the arguments, so it can be read again.
//! Memory: one page, and one proof or batch more.

use stockade_proto::{BlockItem, MAX_STREAMED_PROOF_SUMMARIES};
use stockade_storage::{ReadError, Reader};
use stockade_types::{EpochChain, HistoryReader, encode};

/// A follower that is behind verifies one certificate per this many blocks, and its receipts have that many summaries.
const BLOCKS_PER_PROOF: u64 = 32;

/// The position of the next item in a stream of blocks.
#[derive(Clone, Copy, Debug)]
pub struct BlockCursor {
    pub height: u64,
    /// The sent proofs cover the blocks up to this height.
    proven_height: u64,
    /// `None` before the header.
    unsent_batch_count: Option<usize>,
}

impl BlockCursor {
    pub fn from_height(height: u64) -> Self {
        Self { height, proven_height: 0, unsent_batch_count: None }
    }

    /// Returns the items up to the block at `last_height`, which is certified, or up to the one that reaches `max_bytes`.
    pub fn read_page(
        &mut self,
        reader: &Reader,
        epochs: &EpochChain,
        last_height: u64,
        max_bytes: usize,
    ) -> Result<Vec<u8>, ReadError> {
        let mut items = Vec::new();
        while self.height <= last_height && items.len() < max_bytes {
            match self.read_item(reader, epochs, last_height) {
                Ok(item) => items.extend(encode(&item)),
                // The next page reports the damage or the gap.
                Err(_) if !items.is_empty() => break,
                Err(error) => return Err(error),
            }
        }
        Ok(items)
    }

    fn read_item(
        &mut self,
        reader: &Reader,
        epochs: &EpochChain,
        last_height: u64,
    ) -> Result<BlockItem, ReadError> {
        let (height, block) = (self.height, reader.read_block(self.height)?);
        if self.proven_height < height {
            // A closing block is stored with its own certificate.
            let closing = epochs.get_proofs().get(block.header.epoch as usize);
            let closing_height = closing.map_or(u64::MAX, |proof| proof.closing_header.height);
            let end_height = last_height.min(closing_height).min(height + BLOCKS_PER_PROOF - 1);
            let proof = match reader.read_range_proof(height..=end_height) {
                Ok(proof) if proof.summaries.len() <= MAX_STREAMED_PROOF_SUMMARIES => proof,
                _ => reader.read_block_proof(height)?,
            };
            self.proven_height = proof.certificate.block.height;
            return Ok(BlockItem::Proof(proof));
        }
        let (item, unsent_count) = match self.unsent_batch_count {
            None => {
                let batch_count = block.batches.len();
                (
                    BlockItem::Header { header: block.header.clone(), batch_count: batch_count as u32 },
                    batch_count,
                )
            }
            Some(unsent_count) => {
                let index = unsent_count - 1;
                let encoding =
                    reader.read_batches(height, index..index + 1).and_then(|mut batches| batches.pop());
                let first = block.messages.partition_point(|message| (message.batch_index as usize) < index);
                let messages = block.messages[first..].iter();
                let entry_indexes = messages
                    .take_while(|message| message.batch_index as usize == index)
                    .map(|message| message.entry_index)
                    .collect();
                (
                    BlockItem::Batch {
                        encoding: encoding.ok_or(ReadError::Damaged { height })?,
                        entry_indexes,
                    },
                    index,
                )
            }
        };
        self.unsent_batch_count = (unsent_count > 0).then_some(unsent_count);
        self.height += u64::from(unsent_count == 0);
        Ok(item)
    }
}
