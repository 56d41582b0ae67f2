//! Verifies the state that no block certificate covers: the governance state, lane tips and deduplication table.
//!
//! Invariant: the state that a restored replica derives from its checkpoint equals the state that the certified blocks
//! yield from the genesis and from each usable snapshot, unless a damaged or unconfirmed block interrupts that replay.
//! Memory: two deduplication tables.

use std::sync::Arc;

use stockade_types::{Checkpoint, RecoveredState};

use crate::{Backup, RecoveryError, chain_state::ChainState, snapshots::IntactSnapshot};

impl Backup {
    /// Compares `state`, which is that of the certified height, with independent replays. Returns `false` if no replay
    /// reaches that height.
    pub(crate) fn check_derived_state(
        &self,
        state: &ChainState,
        snapshots: &[IntactSnapshot],
    ) -> Result<bool, RecoveryError> {
        let mut is_verified = self.recovered.checkpoint.is_none()
            || (self.reader.get_first_height() == 1 && self.compare_replay(state, None)?);
        for snapshot in snapshots {
            is_verified |= self.compare_replay(state, Some(snapshot.read_checkpoint()?))?;
        }
        Ok(is_verified)
    }

    fn compare_replay(&self, state: &ChainState, start: Option<Checkpoint>) -> Result<bool, RecoveryError> {
        let (start_height, height) = (start.as_ref().map_or(0, |start| start.height), self.certified_height);
        let recovered = RecoveredState {
            checkpoint: start.map(Arc::new),
            epoch_proofs: self.epochs.get_proofs().to_vec(),
            ..RecoveredState::default()
        };
        let blocks = (start_height + 1..=height)
            .map_while(|height| self.read_block(height).ok())
            .take_while(|block| !block.is_unconfirmed());
        let expected = ChainState::replay(self.epochs.get_genesis(), &recovered, blocks)
            .map_err(|cause| self.report_invalid(start_height, cause))?;
        let is_equal = expected.ledger.get_state() == state.ledger.get_state()
            && expected.ledger.get_live_message_count() == state.ledger.get_live_message_count()
            && expected.governance == state.governance;
        // The report lists the damage that ends a replay early.
        if is_equal || expected.ledger.get_head().height < height {
            return Ok(is_equal);
        }
        let cause =
            format!("its checkpoint differs from the state that its blocks yield from height {start_height}");
        Err(self.report_invalid(height, cause))
    }
}
