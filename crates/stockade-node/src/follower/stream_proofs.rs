//! Selects the proofs that must be stored with streamed blocks.
//!
//! Invariant: a block without a certificate is stored after a proof that includes it, since its stream may end before
//! the certified block. That block gets the proof's certificate from whichever stream it comes, which frees the proof.
//! Memory: one proof per ended stream among the next 1,024 heights.

use std::{collections::BTreeMap, sync::Arc};

use stockade_client::VerifiedBlock;
use stockade_types::{BlockProof, HistoryItem, is_bug_planted};

/// The stored proofs whose certified block is yet to come, by its height.
#[derive(Default)]
pub struct StreamProofs(BTreeMap<u64, Arc<BlockProof>>);

impl StreamProofs {
    /// Adds a known certificate to the record of `block`. Returns the items to store before it.
    pub fn certify_block(&mut self, block: &mut VerifiedBlock) -> Vec<HistoryItem> {
        let (record, proof) = (&mut block.record, &block.proof);
        let (height, certified_height) = (record.header.height, proof.certificate.block.height);
        self.0.retain(|&other, known| height <= other && known.summaries[0].height <= height);
        let own = self.0.remove(&height).filter(|own| own.summaries.last() == Some(&record.summary));
        record.certificate = record.certificate.take().or(own.map(|own| own.certificate.clone().into()));
        let is_new = record.certificate.is_none()
            && self.0.insert(certified_height, proof.clone()).is_none_or(|known| !Arc::ptr_eq(&known, proof));
        if !is_new || is_bug_planted("follower_stores_no_proof") {
            return Vec::new();
        }
        // Storage drops a proof whose certified block it has, and then needs the summaries in between.
        let summaries = proof.summaries.iter().copied().map(HistoryItem::Summary);
        summaries.chain([HistoryItem::Proof(proof.clone())]).collect()
    }
}
