//! Detects a verified block that a recovery from backups has abandoned.

use stockade_types::{DeliverySummary, Digest, EpochChain};

/// A block that a certificate of `epoch` has proved.
#[derive(Clone, Copy)]
pub(crate) struct LogPosition {
    pub epoch: u64,
    pub summary: DeliverySummary,
}

impl LogPosition {
    /// A recovery appends at most two blocks to the history that it keeps, and the closing header names both.
    pub fn is_abandoned(&self, epochs: &EpochChain) -> bool {
        let Some(proof) = epochs.get_proofs().get(self.epoch as usize) else { return false };
        let differs_from = |digest: Digest| self.summary.block != digest;
        match proof.closing_header.height.checked_sub(self.summary.height) {
            None => true,
            Some(0) => differs_from(proof.certificate.block.digest),
            Some(1) => differs_from(proof.closing_header.parent),
            Some(_) => false,
        }
    }
}
