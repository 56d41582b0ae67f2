//! Derives the records of a log that starts at height 1 from its headers and batches, which a single holder cannot falsify.
//!
//! Invariant: a returned record has the stored summary, and follows from the execution of every earlier block.
//! Memory: one deduplication table, and one block with its batches.

use std::sync::Arc;

use stockade_storage::Reader;
use stockade_types::{FinalBlock, Membership, RecoveredState};

use crate::{backup::read_intact_batches, chain_state::ChainState, rebuild::execute_block, tail::Candidates};

/// Executes stored blocks in order, from the genesis.
pub struct LogExecutor {
    genesis: Arc<Membership>,
    /// The last executed block, and the state after it.
    executed: Option<(Arc<FinalBlock>, ChainState)>,
    /// The height of a readable block whose execution has failed.
    failed_height: Option<u64>,
}

impl LogExecutor {
    /// Allocates nothing until a block is executed.
    pub fn new(genesis: Arc<Membership>) -> Self {
        Self { genesis, executed: None, failed_height: None }
    }

    /// Frees the state, so that the next execution starts from the genesis.
    pub fn discard_state(&mut self) {
        self.executed = None;
    }

    /// Returns the confirmed record at `height`, after executing the blocks up to it while `is_running` returns `true`.
    /// Returns `None` if one of them is pruned, damaged or lacks a batch.
    pub fn derive_record(
        &mut self,
        reader: &Reader,
        height: u64,
        is_running: impl Fn() -> bool,
    ) -> Option<Arc<FinalBlock>> {
        self.executed.take_if(|(block, _)| block.header.height > height);
        while is_running() && self.failed_height.is_none_or(|failed_height| height < failed_height) {
            let next_height = match &self.executed {
                Some((block, _)) if block.header.height == height => return Some(block.clone()),
                Some((block, _)) => block.header.height + 1,
                None => 1,
            };
            let stored = reader.read_block(next_height).ok()?;
            let batches = read_intact_batches(reader, &stored);
            (batches.len() == stored.batches.len()).then_some(())?;
            let mut state = match self.executed.take() {
                Some((_, state)) => state,
                None => {
                    ChainState::replay(&self.genesis, &RecoveredState::default(), std::iter::empty()).ok()?
                }
            };
            match execute_block(&mut state, &mut Candidates::default(), (stored, batches)) {
                Some((block, _)) if state.apply_governance(&block).is_ok() => {
                    self.executed = Some((block, state))
                }
                _ => self.failed_height = Some(next_height),
            }
        }
        None
    }
}
