//! The part of a backup that is final even if retired keys have leaked.
//!
//! Rationale: `f` hostile members and one retired key can complete the commit votes of a block that a view change dropped.
//! If `f + 1` current keys attest it, a correct member voted for it, so its ancestors below that voter's pipeline are final.
//! Memory: one block.

use std::sync::Arc;

use stockade_types::{Checkpoint, MAX_KEPT_BLOCKS, is_bug_planted};

use crate::{Backup, RecoveryError, UnverifiedPart};

/// Where a restored log ends, if that is below the backup's certified height.
pub(crate) struct FinalPrefix {
    pub last_height: u64,
    pub checkpoint: Option<Arc<Checkpoint>>,
}

impl Backup {
    /// Returns `None` if the newest certified block is final. Fails if a log cannot end below the blocks that may not be.
    pub(crate) fn find_final_prefix(&self) -> Result<Option<FinalPrefix>, RecoveryError> {
        let (epochs, head_height) = (self.merge_known_epochs(), self.certified_height);
        let is_final = |height: u64| {
            self.reader.read_block_proof(height).is_ok_and(|proof| {
                let block = proof.certificate.block;
                // A closing header names its own digest and its parent's, which opening the backup has compared.
                let closing_proof = epochs.get_proofs().get(block.epoch as usize);
                !epochs.needs_retired_keys(&proof.certificate)
                    || closing_proof.is_some_and(|closing| closing.closing_header.height <= block.height + 1)
            })
        };
        if head_height < self.reader.get_first_height()
            || is_final(head_height)
            || is_bug_planted("backup_head_needs_retired_key")
        {
            return Ok(None);
        }
        let end_height = head_height.saturating_sub(MAX_KEPT_BLOCKS as u64) + 1;
        let create_error = || RecoveryError::Unverified {
            directory: self.directory.clone(),
            parts: vec![UnverifiedPart::Blocks { heights: (end_height..=head_height).into() }],
        };
        let last_height = self.find_certified_height_below(end_height).ok_or_else(create_error)?;
        let (report, checkpoint) = (self.verify()?, self.select_checkpoint(last_height)?);
        let replay_height = checkpoint.as_ref().map_or(1, |checkpoint| checkpoint.height + 1);
        let is_own_checkpoint =
            checkpoint == self.recovered.checkpoint && report.replacement_snapshot.is_none();
        let is_signed_checkpoint = (report.usable_snapshots.iter())
            .any(|snapshot| snapshot.is_certified && snapshot.id.height + 1 == replay_height);
        let is_replayable = replay_height >= report.first_height
            && report.damaged_heights.iter().all(|heights| *heights.end() < replay_height);
        (is_own_checkpoint || (is_replayable && (checkpoint.is_none() || is_signed_checkpoint)))
            .then_some(Some(FinalPrefix { last_height, checkpoint }))
            .ok_or_else(create_error)
    }
}
