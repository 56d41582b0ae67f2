//! Proofs whose certified block is not stored: those of the last blocks of an unfinished replay, and of a range below
//! a gap.
//!
//! Invariant: a proof is kept until its certified block is stored with a certificate, a stored block contradicts it, or
//! it is pruned. A reader uses it only if it matches the stored summary.
//! Memory: [`MAX_PROOF_BYTES`], beyond which the lowest proofs are dropped.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{BlockProof, DeliverySummary, FinalBlock};

const MAX_PROOF_BYTES: usize = 4 << 20;

/// By the height of the certified block.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct DetachedProofs(BTreeMap<u64, Arc<BlockProof>>);

pub fn estimate_proof_bytes(proof: &BlockProof) -> usize {
    size_of_val(&*proof.summaries) + size_of_val(&*proof.certificate.signatures)
}

fn get_summary(proof: &BlockProof, height: u64) -> Option<&DeliverySummary> {
    proof.summaries.get(usize::try_from(height.checked_sub(proof.summaries.first()?.height)?).ok()?)
}

impl DetachedProofs {
    pub fn insert_proof(&mut self, proof: Arc<BlockProof>) {
        self.0.insert(proof.certificate.block.height, proof);
        let mut total_bytes: usize = self.0.values().map(|proof| estimate_proof_bytes(proof)).sum();
        while total_bytes > MAX_PROOF_BYTES
            && let Some((_, dropped)) = self.0.pop_first()
        {
            total_bytes -= estimate_proof_bytes(&dropped);
        }
    }

    /// Yields the proofs whose certified block is at `height` or above, lowest first.
    pub fn iter_proofs(&self, height: u64) -> impl Iterator<Item = &Arc<BlockProof>> {
        self.0.range(height..).map(|(_, proof)| proof)
    }

    pub fn includes_summary(&self, summary: &DeliverySummary) -> bool {
        self.iter_proofs(summary.height).any(|proof| get_summary(proof, summary.height) == Some(summary))
    }

    /// Removes the proofs that `block` replaces or contradicts.
    pub fn remove_obsolete_proofs(self: &mut Arc<Self>, block: &FinalBlock) {
        let height = block.header.height;
        let is_obsolete = |proof: &Arc<BlockProof>| {
            (proof.certificate.block.height == height && block.certificate.is_some())
                || get_summary(proof, height).is_some_and(|summary| *summary != block.summary)
        };
        if self.iter_proofs(height).any(is_obsolete) {
            Arc::make_mut(self).0.retain(|_, proof| !is_obsolete(proof));
        }
    }

    pub fn remove_proofs_below(&mut self, height: u64) {
        self.0 = self.0.split_off(&height);
    }
}
