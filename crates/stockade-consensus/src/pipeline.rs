//! The one chain of blocks above the final block that the replica validates, executes and votes on.
//!
//! Invariant: the blocks are consecutive, start at the final block's child and passed validation. The *held* prefix
//! has valid bodies, and a prefix of it is executed in the ledger.
//! Memory: one entry per block, which the voters' bound limits; the batches are shared with the body store.

use std::{collections::VecDeque, sync::Arc};

use stockade_types::{Batch, BlockHeader, Instant, Membership, Proposal};

use crate::{
    BatchRange, BlockId, ChainEnd, Ledger,
    body_store::{BodyError, BodyStore},
    get_voter_pipeline_limit,
};

#[derive(Debug)]
pub(crate) struct PipelineBlock {
    pub proposal: Arc<Proposal>,
    pub ranges: Vec<BatchRange>,
    pub stated_bytes: u64,
    pub body: Result<Vec<Arc<Batch>>, BodyError>,
    pub added_at: Instant,
    /// When every responsive voter had prepared the block, and so had forwarded its slice.
    pub relayed_at: Option<Instant>,
    /// When the body was first requested.
    pub requested_at: Option<Instant>,
    /// Whether the owners signed the tips. `None` until all signatures are known.
    pub is_authentic: Option<bool>,
    /// Both are for the current view.
    pub is_body_logged: bool,
    pub has_commit_vote: bool,
}

impl PipelineBlock {
    pub fn get_id(&self) -> BlockId {
        self.proposal.to_block_ref().into()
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

    /// Returns the batches that the blocks order, as far as their bodies are held.
    pub fn list_batches(&self) -> impl Iterator<Item = &Batch> {
        self.blocks.iter().flat_map(|block| block.body.iter().flatten()).map(Arc::as_ref)
    }

    pub fn get_stated_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.stated_bytes).sum()
    }

    /// Drops the blocks from the first one that differs from `route`, and returns how many remain.
    pub fn keep_common_prefix(&mut self, route: &[Arc<Proposal>], ledger: &mut Ledger) -> usize {
        let common = self
            .blocks
            .iter_mut()
            .zip(route)
            .take_while(|(block, proposal)| block.proposal.digest == proposal.digest);
        // A block that is proposed again keeps its body and its execution.
        let kept_count = common.map(|(block, proposal)| block.proposal = proposal.clone()).count();
        if kept_count < self.blocks.len() {
            self.blocks.truncate(kept_count);
            ledger.undo_above(ledger.get_head().height + kept_count as u64);
            self.end = ChainEnd::from_ledger(ledger.get_state());
            self.blocks
                .iter()
                .for_each(|block| self.end.append_block(&block.proposal.header, block.proposal.digest));
        }
        kept_count
    }

    /// Returns `false` if `proposal` is not a valid next block.
    pub fn append_block(&mut self, now: Instant, proposal: Arc<Proposal>, membership: &Membership) -> bool {
        if self.end.validate_child(&proposal.header, membership).is_err() {
            return false;
        }
        let to_range = |&tip: &stockade_types::LaneTip| {
            let previous = self.end.lane_tips[tip.lane.to_index()];
            BatchRange {
                tip,
                previous_sequence: previous.sequence,
                stated_bytes: tip.offset - previous.offset,
            }
        };
        let ranges: Vec<_> = proposal.header.cut.iter().map(to_range).collect();
        self.end.append_block(&proposal.header, proposal.digest);
        self.blocks.push_back(PipelineBlock {
            proposal,
            stated_bytes: ranges.iter().map(|range| range.stated_bytes).sum(),
            body: Err(BodyError::Missing(Vec::new())),
            ranges,
            added_at: now,
            relayed_at: None,
            requested_at: None,
            is_authentic: None,
            is_body_logged: false,
            has_commit_vote: false,
        });
        true
    }

    /// Looks up and validates the lacking bodies. An honest member has accepted the first `accepted_count` blocks.
    ///
    /// A resolved body is never evicted, and certificates extend the pipeline without a limit on its bytes. Behind a
    /// lacking body, only a voter's limit is therefore resolved.
    pub fn resolve_bodies(&mut self, bodies: &mut BodyStore, membership: &Membership, accepted_count: usize) {
        let (limit_bytes, mut blocked_bytes) = (get_voter_pipeline_limit(&membership.epoch.parameters), 0);
        for (index, block) in self.blocks.iter_mut().enumerate() {
            if blocked_bytes >= limit_bytes {
                return;
            }
            if block.body.is_err() {
                block.body =
                    bodies.resolve_body(block.get_id(), &block.ranges, membership, index < accepted_count);
            }
            if blocked_bytes > 0 || block.body.is_err() {
                blocked_bytes += block.stated_bytes;
            }
        }
    }

    /// Returns the number of blocks from the first one on whose bodies are held and valid.
    pub fn count_held_blocks(&self) -> usize {
        self.blocks.iter().take_while(|block| block.body.is_ok()).count()
    }

    /// Executes the held blocks before the first one for whose index and header `is_executable` is false.
    pub fn execute_held_blocks(
        &self,
        ledger: &mut Ledger,
        membership: &Membership,
        is_executable: impl Fn(usize, &BlockHeader) -> bool,
    ) {
        let executed_count = (ledger.get_executed_head().height - ledger.get_head().height) as usize;
        for (index, block) in self.blocks.iter().enumerate().skip(executed_count) {
            let Ok(batches) = &block.body else { return };
            if !is_executable(index, &block.proposal.header) {
                return;
            }
            ledger.execute_block(&block.proposal.header, block.proposal.digest, batches, membership);
        }
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{testing::TestGroup, *};

    use super::*;
    use crate::{LedgerState, get_max_held_bytes};

    #[test]
    fn bodies_behind_a_lacking_one_stay_within_the_memory_bound_and_resolve_once_it_arrives() {
        const BLOCK_COUNT: usize = 90;
        let group = TestGroup::new(4);
        let (membership, parameters) = (&group.membership, &group.membership.epoch.parameters);
        let mut pipeline = Pipeline::new(&Ledger::new(LedgerState::from_group_id(membership.group_id)));
        let (mut tip, mut batches) = (LaneTip::empty(LaneId::main_of(ReplicaId::from_index(0))), Vec::new());
        for height in 1..=BLOCK_COUNT as u64 {
            // The batch stands for 1 MiB, which its block states.
            let parent = LaneTip { offset: height << 20, ..tip };
            let batch = Batch::seal(
                membership.group_id,
                &group.keys[0],
                0,
                parent,
                BatchContent::Messages(Vec::new()),
            );
            let header = BlockHeader {
                format_version: FORMAT_VERSION,
                group_id: membership.group_id,
                epoch: 0,
                view: 0,
                height,
                parent: pipeline.end.digest,
                timestamp_ms: 1_000 * height,
                backlog_bytes: batch.header.offset - tip.offset,
                cut: vec![batch.to_tip()],
                next_epoch: None,
            };
            let proposal =
                Proposal { view: 0, digest: header.compute_digest(), header, signature: batch.signature };
            assert!(pipeline.append_block(Instant(0), proposal.into(), membership));
            tip = batch.to_tip();
            batches.push(Arc::new(batch));
        }
        let mut bodies = BodyStore::default();
        batches[1..].iter().for_each(|batch| bodies.restore_batch(batch.clone()));
        pipeline.resolve_bodies(&mut bodies, membership, 0);
        let resolved = pipeline.blocks.iter().filter(|block| block.body.is_ok());
        let resolved_bytes: u64 = resolved.map(|block| block.stated_bytes).sum();
        assert!(
            (1..get_max_held_bytes(parameters) / 2).contains(&resolved_bytes),
            "resolved_bytes={resolved_bytes}"
        );
        bodies.restore_batch(batches[0].clone());
        pipeline.resolve_bodies(&mut bodies, membership, 0);
        assert_eq!(pipeline.count_held_blocks(), BLOCK_COUNT);
    }
}
