//! Verifies the state that no block certificate covers: the governance state, lane tips and deduplication table.
//!
//! Invariant: the state that a restored replica derives from its checkpoint equals the state that the certified blocks
//! yield from the genesis and from each usable snapshot, or else it is reported as unverified.
//! New damage can stop a start's replay at any height, so an imported checkpoint is also verified at its own height.
//! Memory: three deduplication tables and [`MAX_EXECUTED_BLOCKS`] records.

use std::sync::Arc;

use stockade_types::{Checkpoint, RecoveredState};

use crate::{
    Backup, RecoveryError, chain_state::ChainState, report::ExecutedBlocks, snapshots::IntactSnapshot,
    tail::Candidates,
};

/// Equals the number of unconfirmed repairs that a replica lists.
const MAX_EXECUTED_BLOCKS: usize = 1024;

/// In ascending order of strength.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum StateCheck {
    Unverified,
    /// The backup's member could have edited that snapshot together with the checkpoint.
    MatchesUnsignedSnapshot,
    Verified,
}

impl Backup {
    /// Compares `state`, which is that of the certified height, with independent replays. It is unverified if no replay
    /// reaches that height without a record up to `damaged_height`. That is the newest damaged block, or 0. The record of
    /// such a block can be readable, but its expiries and governance records are unchecked.
    /// Also returns the certified snapshot from which the state was verified, unless the genesis sufficed.
    pub(crate) fn check_derived_state<'a>(
        &self,
        state: &ChainState,
        snapshots: &'a [IntactSnapshot],
        damaged_height: u64,
        executed_blocks: &mut ExecutedBlocks,
    ) -> Result<(StateCheck, Option<&'a IntactSnapshot>), RecoveryError> {
        let is_verified = self.reader.get_first_height() == 1
            && self.compare_replay(state, None, (damaged_height == 0).then_some(executed_blocks))?
            && damaged_height == 0;
        let mut result = if is_verified { StateCheck::Verified } else { StateCheck::Unverified };
        let mut start_snapshot = None;
        for snapshot in snapshots {
            let check = match self.is_snapshot_certified(snapshot) {
                true => StateCheck::Verified,
                false => StateCheck::MatchesUnsignedSnapshot,
            };
            // Only a verified header shows that an earlier release took a snapshot.
            let is_decisive = check > result
                && damaged_height <= snapshot.manifest.height
                && self.is_snapshot_usable(snapshot, damaged_height + 1);
            let start = Some(snapshot.read_checkpoint()?);
            if self.compare_replay(state, start, is_decisive.then_some(executed_blocks))? && is_decisive {
                result = check;
                start_snapshot = (check == StateCheck::Verified).then_some(snapshot);
            }
        }
        Ok((result, start_snapshot))
    }

    /// Fails if `expected` is at the checkpoint's height, and differs from the state that a start derives from the checkpoint.
    fn compare_checkpoint(&self, expected: &ChainState) -> Result<(), RecoveryError> {
        let height = expected.ledger.get_head().height;
        if self.recovered.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.height == height)
            && !expected.is_equal_to(&self.replay_from_checkpoint(height)?)
        {
            return Err(self.report_invalid_state(
                height,
                "its checkpoint differs from the state that its blocks yield",
            ));
        }
        Ok(())
    }

    /// With `executed_blocks`, it executes every block, because a backup's member can also have falsified a record that
    /// it has not marked as unconfirmed.
    fn compare_replay(
        &self,
        state: &ChainState,
        start: Option<Checkpoint>,
        mut executed_blocks: Option<&mut ExecutedBlocks>,
    ) -> Result<bool, RecoveryError> {
        let (start_height, height) = (start.as_ref().map_or(0, |start| start.height), self.certified_height);
        let recovered = RecoveredState {
            checkpoint: start.map(Arc::new),
            epoch_proofs: self.epochs.get_proofs().to_vec(),
            ..RecoveredState::default()
        };
        let report_invalid = |cause| self.report_invalid_state(start_height, cause);
        let mut expected = ChainState::replay(self.epochs.get_genesis(), &recovered, std::iter::empty())
            .map_err(report_invalid)?;
        for block in (start_height + 1..=height).map_while(|height| self.read_block(height).ok()) {
            if !block.is_unconfirmed() && executed_blocks.is_none() {
                expected.replay_block(&block).map_err(report_invalid)?;
                continue;
            }
            if executed_blocks.is_some() {
                self.compare_checkpoint(&expected)?;
            }
            let executed = self.execute_stored_block(&mut expected, &mut Candidates::default());
            let Some((executed, _)) = executed else { return Ok(false) };
            expected.apply_governance(&executed).map_err(|error| report_invalid(error.to_string()))?;
            if !block.is_unconfirmed() && executed != block {
                return Err(
                    self.report_invalid(block.header.height, "the record differs from the block's execution")
                );
            }
            if block.is_unconfirmed()
                && let Some(blocks) = &mut executed_blocks
            {
                blocks.insert(block.header.height, executed);
                if blocks.len() > MAX_EXECUTED_BLOCKS {
                    blocks.pop_first();
                }
            }
        }
        let is_equal = expected.is_equal_to(state);
        if is_equal || expected.ledger.get_head().height < height {
            return Ok(is_equal);
        }
        let cause =
            format!("its checkpoint differs from the state that its blocks yield from height {start_height}");
        Err(self.report_invalid_state(height, cause))
    }
}
