//! Delivery summaries and receipts.
//!
//! Invariant: a valid receipt proves that the group delivered a message at an index, without trust in the
//! replica that supplied it. Summaries form a hash chain, so a certificate also attests every earlier summary.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Certificate, Digest, EpochChain, FORMAT_VERSION, compute_root_from_path, is_bug_planted,
    receipt_error::ReceiptError,
};

/// The result of delivering one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DeliverySummary {
    /// Digest of the parent block's summary; the group id for the first block.
    pub previous: Digest,
    pub height: u64,
    pub block: Digest,
    pub timestamp_ms: u64,
    pub first_index: u64,
    pub message_count: u32,
    /// Merkle root of the delivered message ids, in index order.
    pub root: Digest,
}

impl DeliverySummary {
    pub fn compute_digest(&self) -> Digest {
        Digest::of_value("stockade/summary", self)
    }

    /// Returns the index that the next delivered message gets.
    pub fn get_end_index(&self) -> u64 {
        self.first_index.saturating_add(self.message_count.into())
    }
}

/// Proves one block's summary. All messages of the block share it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockProof {
    /// The proven summary, followed by those of its descendants up to the certified block.
    pub summaries: Vec<DeliverySummary>,
    pub certificate: Certificate,
}

impl BlockProof {
    /// Returns the proven summary.
    pub fn verify(&self, epochs: &EpochChain) -> Result<&DeliverySummary, ReceiptError> {
        let summary = self.verify_summary_chain()?;
        epochs.verify_certificate(&self.certificate)?;
        Ok(summary)
    }

    /// Like [`Self::verify`], for a caller that has already verified an identical certificate.
    pub fn verify_summary_chain(&self) -> Result<&DeliverySummary, ReceiptError> {
        let expected_digests =
            self.summaries.iter().skip(1).map(|next| next.previous).chain([self.certificate.summary]);
        let is_linked = self.summaries.iter().zip(expected_digests).all(|(summary, digest)| {
            summary.compute_digest() == digest || is_bug_planted("unlinked_summaries")
        });
        let ends_at_block = self.summaries.last().is_some_and(|last| {
            (last.height, last.block) == (self.certificate.block.height, self.certificate.block.digest)
        });
        self.summaries.first().filter(|_| is_linked && ends_at_block).ok_or(ReceiptError::BrokenSummaryChain)
    }
}

/// Proves that `message_id` has `index` in a block, given the block's summary.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    pub message_id: Digest,
    pub index: u64,
    pub path: Vec<Digest>,
}

impl Inclusion {
    pub fn verify(&self, summary: &DeliverySummary) -> Result<(), ReceiptError> {
        let root = self.index.checked_sub(summary.first_index).and_then(|leaf_index| {
            compute_root_from_path(self.message_id, leaf_index, summary.message_count.into(), &self.path)
        });
        (root == Some(summary.root) || is_bug_planted("unverified_inclusion_path"))
            .then_some(())
            .ok_or(ReceiptError::InvalidPath { message_id: self.message_id, index: self.index })
    }
}

/// The acknowledgement of a saved message. Its Borsh encoding is what the API returns as `receipt`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub format_version: u16,
    pub inclusion: Inclusion,
    pub proof: std::sync::Arc<BlockProof>,
}

impl Receipt {
    /// Returns the summary of the message's block. The caller compares `inclusion.message_id` with the id that
    /// it computed from its own message.
    pub fn verify(&self, epochs: &EpochChain) -> Result<&DeliverySummary, ReceiptError> {
        if self.format_version != FORMAT_VERSION {
            return Err(ReceiptError::UnsupportedVersion(self.format_version));
        }
        let summary = self.proof.verify(epochs)?;
        self.inclusion.verify(summary)?;
        Ok(summary)
    }
}
