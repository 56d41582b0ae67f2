//! Reads of summaries and proofs.
//!
//! Invariant: a summary that does not come from an intact record is returned as verified only if its child states its
//! digest, so a proof crosses a damaged or missing record but never a wrong one.
//! Memory: the returned proof.

use std::ops::RangeInclusive;

use stockade_types::{BlockProof, DeliverySummary};

use crate::{ReadError, Reader};

/// The search for the next certificate passes at most this many damaged or missing records.
const MAX_UNREADABLE_PROOF_BLOCKS: usize = 1024;

impl Reader {
    /// Returns the summaries from `height` to the next certified block, with that block's certificate.
    /// [`ReadError::NotFinal`] if no such block is stored yet, and [`ReadError::Pruned`] if a gap precedes it.
    pub fn read_block_proof(&self, height: u64) -> Result<BlockProof, ReadError> {
        self.read_block(height)?;
        self.read_range_proof(height..=height)
    }

    /// Returns the summaries of `heights` and those up to the next intact certified block, with its certificate.
    /// The other blocks may be damaged or missing, if [`Self::read_parent_summary`] finds their summaries.
    pub fn read_range_proof(&self, heights: RangeInclusive<u64>) -> Result<BlockProof, ReadError> {
        let (first_height, last_height) = heights.into_inner();
        let result = (self.read_next_certificate(last_height)).and_then(|(certified_height, proof)| {
            self.extend_proof(proof, certified_height.saturating_sub(first_height))
        });
        result.or_else(|error| self.read_detached_proof(first_height, last_height).ok_or(error))
    }

    /// Returns the summaries of `heights` without a certificate, also in a gap. Each has the digest that the next one, or a pinned window, states.
    pub fn read_summaries(&self, heights: RangeInclusive<u64>) -> Option<Vec<DeliverySummary>> {
        let child = self.read_unverified_summary(heights.end().checked_add(1)?);
        let last = (child.and_then(|child| self.read_parent_summary(&child).ok()))
            .or_else(|| self.read_pinned_summary(*heights.end()));
        let read_parent = |child: &DeliverySummary| {
            (child.height > *heights.start()).then(|| self.read_parent_summary(child).ok())?
        };
        let summary_count = heights.clone().count();
        let mut summaries = Vec::from_iter(std::iter::successors(last, read_parent).take(summary_count));
        summaries.reverse();
        (summaries.len() == summary_count).then_some(summaries)
    }

    /// Prepends `summary_count` summaries. Their number is fixed, because those of an edited backup can state any height.
    fn extend_proof(&self, mut proof: BlockProof, summary_count: u64) -> Result<BlockProof, ReadError> {
        let mut child = proof.summaries[0];
        proof.summaries.reverse();
        for _ in 0..summary_count {
            child = self.read_parent_summary(&child)?;
            proof.summaries.push(child);
        }
        proof.summaries.reverse();
        Ok(proof)
    }

    /// Returns a proof from `first_height` on that ends with a detached one, and includes the block at `last_height`.
    fn read_detached_proof(&self, first_height: u64, last_height: u64) -> Option<BlockProof> {
        let (stored_summary, extent) =
            (self.read_block(last_height).ok()?.summary, self.get_blocks().get_extent());
        extent.proofs.iter_proofs(last_height).find_map(|detached| {
            let mut proof = BlockProof::clone(detached);
            proof.summaries.retain(|summary| summary.height >= first_height);
            let summary_count = proof.summaries.first()?.height - first_height;
            let proof = self.extend_proof(proof, summary_count).ok()?;
            (proof.summaries.contains(&stored_summary) && proof.verify_summary_chain().is_ok())
                .then_some(proof)
        })
    }

    /// Returns the height and the proof of the first intact certified block from `height` on.
    fn read_next_certificate(&self, mut height: u64) -> Result<(u64, BlockProof), ReadError> {
        let (mut first_error, mut unreadable_count) = (None, 0);
        loop {
            match self.read_block(height) {
                Ok(block) => {
                    if let Some(certificate) = block.certificate.as_deref().cloned() {
                        return Ok((height, BlockProof { summaries: vec![block.summary], certificate }));
                    }
                }
                Err(error) => {
                    let can_pass = match error {
                        ReadError::Damaged { .. } => true,
                        ReadError::Pruned { .. } => self.read_unverified_summary(height).is_some(),
                        ReadError::NotFinal { .. } => false,
                    };
                    let error = *first_error.get_or_insert(error);
                    unreadable_count += 1;
                    if !can_pass || unreadable_count > MAX_UNREADABLE_PROOF_BLOCKS {
                        return Err(error);
                    }
                }
            }
            height += 1;
        }
    }

    /// Returns the summary that precedes `child`, also that of a damaged or missing record if a copy is intact.
    pub fn read_parent_summary(&self, child: &DeliverySummary) -> Result<DeliverySummary, ReadError> {
        match self.read_block(child.height.saturating_sub(1)) {
            Err(error @ (ReadError::Damaged { .. } | ReadError::Pruned { .. })) => {
                self.get_blocks().find_parent_summary(child).ok_or(error)
            }
            result => result.map(|block| block.summary),
        }
    }

    /// Returns the summary of the record at `height`. If that is damaged or missing, it returns the stored copy, which
    /// has no checksum: the caller must compare it with the digest that the next summary states.
    pub fn read_unverified_summary(&self, height: u64) -> Option<DeliverySummary> {
        let summary = self.read_block(height).ok().map(|block| block.summary);
        (summary.or_else(|| self.get_blocks().pinned.read_unverified_summary(height)))
            .or_else(|| self.get_blocks().summaries.read_unverified_summary(height))
    }
}
