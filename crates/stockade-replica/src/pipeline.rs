//! The one chain of blocks above the final block that the replica validates, executes and votes on.
//!
//! Invariant: the blocks are consecutive, start at the final block's child and passed validation. A prefix of them
//! is executed in the ledger. Both vote rules walk this chain in order, so they cover every unfinalized ancestor.
//! Memory: one entry per block in the block store's path; the batches are shared with the lanes.

use std::{collections::VecDeque, sync::Arc};

use stockade_consensus::{BlockId, ChainEnd, Ledger, RangeError};
use stockade_types::{Batch, Digest, Instant, LaneTip, Membership, Proposal};

/// One tip of a block's cut.
#[derive(Debug)]
pub(crate) struct Entry {
    pub previous: LaneTip,
    pub tip: LaneTip,
    pub batches: Result<Vec<Arc<Batch>>, RangeError>,
    /// Since when a vote has been waiting for this entry.
    pub blocking_since: Option<Instant>,
}

impl Entry {
    pub fn get_missing_digest(&self) -> Option<Digest> {
        match self.batches {
            Err(RangeError::Missing { digest, .. }) => Some(digest),
            _ => None,
        }
    }

    /// Returns whether the held batches show that no correct leader proposed this tip.
    pub fn is_misstated(&self) -> bool {
        match &self.batches {
            Ok(batches) => {
                batches.iter().map(|batch| batch.charge_bytes).sum::<u64>()
                    > self.tip.offset - self.previous.offset
            }
            Err(error) => *error == RangeError::Invalid,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CommitVote {
    Unsigned,
    WithoutSummary,
    WithSummary,
}

#[derive(Debug)]
pub(crate) struct PipelineBlock {
    pub proposal: Arc<Proposal>,
    pub entries: Vec<Entry>,
    pub added_at: Instant,
    /// The commit vote that was signed in the current view.
    pub commit_vote: CommitVote,
}

impl PipelineBlock {
    pub fn get_id(&self) -> BlockId {
        self.proposal.to_block_ref().into()
    }

    pub fn is_held(&self) -> bool {
        self.entries.iter().all(|entry| entry.batches.is_ok())
    }
}

#[derive(Debug)]
pub(crate) struct Pipeline {
    pub blocks: VecDeque<PipelineBlock>,
    pub end: ChainEnd,
}

impl Pipeline {
    pub fn new(ledger: &Ledger) -> Self {
        Self { blocks: VecDeque::new(), end: ChainEnd::from_ledger(ledger.get_state()) }
    }

    pub fn find_index(&self, block: BlockId) -> Option<usize> {
        let index = block.height.checked_sub(self.blocks.front()?.get_id().height)? as usize;
        self.blocks.get(index).is_some_and(|stored| stored.get_id() == block).then_some(index)
    }

    /// Makes the chain equal to the valid prefix of `route`, and returns how many blocks it kept unchanged.
    pub fn follow_route(
        &mut self,
        now: Instant,
        route: Vec<Arc<Proposal>>,
        ledger: &mut Ledger,
        membership: &Membership,
    ) -> usize {
        let is_same = |(block, proposal): &(&PipelineBlock, &Arc<Proposal>)| {
            block.proposal.to_block_ref() == proposal.to_block_ref()
        };
        let kept_count = self.blocks.iter().zip(&route).take_while(is_same).count();
        if kept_count < self.blocks.len() {
            self.blocks.truncate(kept_count);
            ledger.undo_above(ledger.get_head().height + kept_count as u64);
            self.end = ChainEnd::from_ledger(ledger.get_state());
            self.blocks
                .iter()
                .for_each(|block| self.end.append_block(&block.proposal.header, block.proposal.digest));
        }
        for proposal in route.into_iter().skip(kept_count) {
            if self.end.validate_child(&proposal.header, membership).is_err() {
                break;
            }
            let entries = proposal.header.cut.iter().map(|&tip| Entry {
                previous: self.end.lane_tips[tip.lane.to_index()],
                tip,
                batches: Err(RangeError::Missing { sequence: tip.sequence, digest: tip.digest }),
                blocking_since: None,
            });
            let entries = entries.collect();
            self.end.append_block(&proposal.header, proposal.digest);
            self.blocks.push_back(PipelineBlock {
                proposal,
                entries,
                added_at: now,
                commit_vote: CommitVote::Unsigned,
            });
        }
        kept_count
    }

    /// Executes each next block whose batches are all held.
    pub fn execute_held_blocks(&self, ledger: &mut Ledger, membership: &Membership) {
        let executed_count = (ledger.get_executed_head().height - ledger.get_head().height) as usize;
        for block in self.blocks.iter().skip(executed_count).take_while(|block| block.is_held()) {
            let batches: Vec<_> =
                block.entries.iter().flat_map(|entry| entry.batches.iter().flatten()).cloned().collect();
            ledger.execute_block(
                &block.proposal.header,
                block.proposal.digest,
                &batches,
                &membership.epoch.parameters,
            );
        }
    }
}
