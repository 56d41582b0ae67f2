//! Extends a backup's usable log past damaged block records, by executing their proposals and batches again, or else by
//! continuing from a later snapshot.
//!
//! Invariant: a rebuilt block or a snapshot's state is kept only if the summaries link it to a later certificate that verifies.
//! Memory: the rebuilt blocks, with their batches. The log's prefix of unconfirmed records is never among them unless it has proposals.

use std::{collections::BTreeMap, sync::Arc};

use stockade_types::{BlockHeader, Certificate, Digest, Epoch, EpochProof, RecoveredState};

use crate::{
    Backup, RecoveryError, block_check::WholeBlock, chain_state::ChainState, snapshots::verify_snapshots,
    tail::Candidates,
};

/// Executes the block with `header` on `state`, and makes it final. A closing block needs `certificate` and `next_epoch`.
fn rebuild_block(
    state: &mut ChainState,
    candidates: &Candidates,
    header: &BlockHeader,
    certificate: Option<Arc<Certificate>>,
    next_epoch: Option<Epoch>,
) -> Option<WholeBlock> {
    let (membership, digest) = (state.epochs.get_newest(), header.compute_digest());
    let batches =
        candidates.resolve_cut(header, &mut state.ledger.get_state().lane_tips.clone(), membership)?;
    state.ledger.execute_block(header, digest, &batches, membership);
    Some((state.ledger.finalize_block(certificate, next_epoch)?.block, batches))
}

/// Executes the stored block after `state`, and makes it final. Only the header and the batches of its record
/// determine the result. Returns `None` if a batch is missing or the summary differs.
pub(crate) fn execute_block(
    state: &mut ChainState,
    candidates: &mut Candidates,
    (stored, batches): WholeBlock,
) -> Option<WholeBlock> {
    candidates.add_batches(&batches);
    rebuild_block(state, candidates, &stored.header, stored.certificate.clone(), stored.next_epoch.clone())
        .filter(|(block, _)| block.summary == stored.summary)
}

impl Backup {
    /// Reads the block after `state` for [`execute_block`].
    pub(crate) fn execute_stored_block(
        &self,
        state: &mut ChainState,
        candidates: &mut Candidates,
    ) -> Option<WholeBlock> {
        let stored = self.read_intact_parts(state.ledger.get_head().height + 1).ok()?;
        execute_block(state, candidates, stored)
    }

    /// Returns the digest of the damaged block at `height`, from the next readable block and the headers in between.
    fn find_block_digest(&self, candidates: &Candidates, height: u64) -> Option<Digest> {
        let mut later_heights = height + 1..=self.reader.get_stored_height();
        let descendant = later_heights.find_map(|height| self.reader.read_block(height).ok())?;
        (height + 1..descendant.header.height)
            .try_fold(descendant.header.parent, |digest, _| Some(candidates.get_header(digest)?.parent))
    }

    /// Raises the certified height of a backup in which damage ends the replay of the checkpoint.
    pub(crate) fn extend_past_damage(
        &mut self,
        stored_proofs: &[Arc<EpochProof>],
    ) -> Result<(), RecoveryError> {
        self.replay_certified_blocks()
            .ok()
            .and_then(|state| self.rebuild_damaged_blocks(state, stored_proofs));
        for snapshot in verify_snapshots(&self.directory)?.into_iter().filter_map(|(_, snapshot)| snapshot) {
            let height = snapshot.manifest.height;
            if height <= self.certified_height {
                continue;
            }
            let epoch_proofs = stored_proofs.to_vec();
            let recovered = RecoveredState {
                checkpoint: Some(snapshot.read_checkpoint()?.into()),
                epoch_proofs,
                ..RecoveredState::default()
            };
            let Ok(state) = ChainState::replay(self.epochs.get_genesis(), &recovered, std::iter::empty())
            else {
                continue;
            };
            let (previous_height, head) = (self.certified_height, state.ledger.get_head());
            let proof = self.reader.read_block_proof(height).ok();
            if proof.is_some_and(|proof| {
                proof.verify(&state.epochs).is_ok_and(|summary| summary.compute_digest() == head.summary)
            }) {
                (self.certified_height, self.epochs) = (height, state.epochs.clone());
            }
            self.rebuild_damaged_blocks(state, stored_proofs);
            if self.certified_height > previous_height {
                (self.recovered.checkpoint, self.recovered.epoch_proofs) =
                    (recovered.checkpoint, recovered.epoch_proofs);
            }
        }
        Ok(())
    }

    /// Raises the certified height as far as the blocks after `state` are readable or can be rebuilt. Returns `None` if
    /// it stops early.
    fn rebuild_damaged_blocks(
        &mut self,
        mut state: ChainState,
        stored_proofs: &[Arc<EpochProof>],
    ) -> Option<()> {
        let (mut candidates, mut unproven_blocks) = (Candidates::default(), BTreeMap::new());
        candidates.add_disk(&self.recovered, None);
        let first_confirmed_height = (self.reader.get_first_height()..=self.reader.get_stored_height())
            .find(|&height| self.reader.read_block(height).is_ok_and(|block| !block.is_unconfirmed()))?;
        for height in state.ledger.get_head().height + 1..=self.reader.get_stored_height() {
            let previous_summary = state.ledger.get_head().summary;
            let stored = self.reader.read_block(height);
            let has_record = stored.is_ok() && height >= first_confirmed_height;
            let block = if let Ok(block) = stored
                && !block.is_unconfirmed()
            {
                state.ledger.replay_block(&block);
                block
            } else if has_record {
                let rebuilt = self.execute_stored_block(&mut state, &mut candidates)?;
                Arc::clone(&unproven_blocks.entry(height).or_insert(rebuilt).0)
            } else {
                let proof =
                    stored_proofs.iter().map(Arc::as_ref).find(|proof| proof.closing_header.height == height);
                let header = match proof {
                    Some(proof) => &proof.closing_header,
                    None => candidates.get_header(self.find_block_digest(&candidates, height)?)?,
                };
                let (certificate, next_epoch) =
                    proof.map(|proof| (Arc::new(proof.certificate.clone()), proof.epoch.clone())).unzip();
                let rebuilt = rebuild_block(&mut state, &candidates, header, certificate, next_epoch)?;
                Arc::clone(&unproven_blocks.entry(height).or_insert(rebuilt).0)
            };
            (block.summary.previous == previous_summary).then_some(())?;
            state.apply_governance(&block).ok()?;
            // The proof of the newest certified block is read from the log.
            let is_last = || self.reader.read_block(height + 1).is_err();
            if has_record
                && (block.certificate.is_some() || is_last())
                && let Ok(proof) = self.reader.read_block_proof(height)
            {
                let is_valid = proof.verify(&state.epochs).is_ok_and(|summary| *summary == block.summary);
                if !is_valid {
                    // The certificate of a later block can be of an epoch that this replay has not reached.
                    block.certificate.is_none().then_some(())?;
                    continue;
                }
                self.rebuilt_blocks.append(&mut unproven_blocks);
                (self.certified_height, self.epochs) = (height, state.epochs.clone());
            }
        }
        Some(())
    }
}
