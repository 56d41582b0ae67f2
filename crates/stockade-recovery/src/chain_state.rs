//! The replicated state after a block: the ledger, the governance state and the epochs.
//!
//! Invariant: it advances by the functions that a replica uses, so a replica derives the same state from the same blocks.

use std::sync::Arc;

use borsh::BorshDeserialize;
use stockade_accountability::Governance;
use stockade_consensus::{Ledger, LedgerState};
use stockade_types::{EpochChain, EpochChainError, FinalBlock, Membership, RecoveredState};

/// Version of the encoding of `Checkpoint::state`.
const CHECKPOINT_VERSION: u16 = 1;

pub struct ChainState {
    pub ledger: Ledger,
    pub governance: Arc<Governance>,
    pub epochs: EpochChain,
}

impl ChainState {
    /// Replays a stored log. An error is a description of the inconsistency.
    pub fn replay(
        genesis: &Membership,
        recovered: &RecoveredState,
        blocks: impl Iterator<Item = Arc<FinalBlock>>,
    ) -> Result<Self, String> {
        let (ledger, governance) = match &recovered.checkpoint {
            Some(checkpoint) => {
                let mut unread = &checkpoint.state[..];
                match BorshDeserialize::deserialize(&mut unread) {
                    Ok((CHECKPOINT_VERSION, state, governance)) => {
                        Ledger::restore(state, Governance::has_version_2_rules(&governance), unread)
                            .zip(Some(governance))
                    }
                    _ => None,
                }
                .ok_or("the checkpoint is malformed or has an unsupported version")?
            }
            None => (Ledger::new(LedgerState::from_group_id(genesis.group_id)), Governance::new(genesis)),
        };
        let epochs = EpochChain::from_genesis(genesis.epoch.clone()).map_err(|error| error.to_string())?;
        let (head, mut state) =
            (ledger.get_head(), Self { ledger, governance: Arc::new(governance), epochs });
        for proof in recovered.epoch_proofs.iter().filter(|proof| proof.closing_header.height <= head.height)
        {
            state.epochs.append_proof(proof.clone()).map_err(|error| error.to_string())?;
        }
        if state.governance.build_proposal_report().epoch != state.epochs.get_newest().epoch.number {
            return Err("the checkpoint and the epoch proofs end in different epochs".into());
        }
        for block in blocks {
            state.replay_block(&block)?;
        }
        Ok(state)
    }

    /// Compares the ledger states, the live messages and the governance states.
    pub fn is_equal_to(&self, other: &Self) -> bool {
        self.ledger.get_state() == other.ledger.get_state()
            && self.ledger.has_same_live_messages(&other.ledger)
            && self.governance == other.governance
    }

    /// Replays the next final block, or adds the live messages of an earlier one.
    pub fn replay_block(&mut self, block: &FinalBlock) -> Result<(), String> {
        let head = self.ledger.get_head();
        if block.header.height > head.height {
            if block.summary.previous != head.summary {
                return Err(format!("block {} does not follow the state before it", block.header.height));
            }
            self.apply_governance(block).map_err(|error| error.to_string())?;
        }
        self.ledger.replay_block(block);
        Ok(())
    }

    /// Applies the records of the next final block, and enters the epoch that a closing block proves.
    pub fn apply_governance(&mut self, block: &FinalBlock) -> Result<(), EpochChainError> {
        let next_number = self.epochs.get_newest().epoch.number + 1;
        if block.header.next_epoch.is_some() {
            let proof = block.to_epoch_proof().filter(|proof| proof.epoch.number == next_number);
            self.epochs.append_proof(Arc::new(proof.ok_or(EpochChainError::NotNamed(next_number))?))?;
        }
        Governance::apply_block(&mut self.governance, &self.epochs, &block.header, &block.records);
        Ok(())
    }
}
