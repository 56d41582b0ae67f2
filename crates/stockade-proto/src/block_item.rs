//! The content of a [`crate::BlockPage`].

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_types::{BlockHeader, BlockProof};

/// No replica fetches a block that is further below the next certificate, so no follower stores one.
pub const MAX_STREAMED_PROOF_SUMMARIES: usize = 1024;

/// Each item can be verified on arrival, against the earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlockItem {
    /// Starts with the summary of the next block.
    Proof(BlockProof),
    Header {
        header: BlockHeader,
        batch_count: u32,
    },
    /// In descending order of lane and sequence, so that the header or the previous batch states its digest.
    Batch {
        encoding: Bytes,
        /// The [`stockade_types::DeliveredMessage::entry_index`] of each message that is delivered from this batch.
        entry_indexes: Vec<u32>,
    },
}
