//! Reads results with their proofs, and says what a client must wait for if they are lacking.
//!
//! Invariant: a result of a kept block is denied only by a [`Denial`], or if the member's own service gave none and at most
//! `f` members claim it.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use bytes::Bytes;
use stockade_replica::ServiceInput;
use stockade_results::{Denial, ProvenResults, ResultHolding, ResultLookup, SignerGoal, get_window};
use stockade_storage::ReadError;
use stockade_types::{DeliverySummary, MAX_RESULT_BYTES, is_bug_planted};

use super::Results;
use crate::{
    BlockHolding,
    service::{ProofNeed, ServiceCallError, lock},
};

/// Consecutive results of one block.
#[derive(Clone, Debug)]
pub(crate) struct ResultSection {
    pub height: u64,
    pub first_index: u64,
    /// One above [`MAX_RESULT_BYTES`] is cut, and must not be answered as a result.
    pub results: Vec<Bytes>,
    /// `None` if the reader asked for no proof, or none is stored.
    pub proven: Option<Arc<ProvenResults>>,
}

impl ResultSection {
    pub fn has_current_proof(&self) -> bool {
        self.proven.as_ref().is_some_and(|proven| !proven.rests_on_retired_keys)
    }

    /// Returns the result at `position` in this section, unless it exceeds the limit.
    pub fn get_result(&self, position: usize) -> Result<Bytes, ServiceCallError> {
        let too_large =
            ServiceCallError::TooLarge { name: "the service's result", limit_bytes: MAX_RESULT_BYTES };
        self.results.get(position).filter(|result| result.len() <= MAX_RESULT_BYTES).cloned().ok_or(too_large)
    }
}

/// Which results of one block to read: those at `indexes` that it has, up to the one that reaches `max_bytes`.
#[derive(Clone, Debug)]
pub(crate) struct ResultQuery {
    pub indexes: Range<u64>,
    pub max_bytes: usize,
    pub proof_need: ProofNeed,
}

/// The outcome of reading results.
pub(crate) enum ResultState {
    /// The service has yet to apply the block at this height.
    Unapplied(u64),
    /// The results of the block at this height await a sync.
    Unsynced(u64),
    /// The members have yet to confirm the results of the block at this height.
    Suspended(u64),
    /// A follower has yet to compare the results of the block at this height with the members' since its start.
    Uncompared(u64),
    /// Peers may supply the results of the block at this height.
    Lacking(u64),
    /// Like [`Self::Lacking`]. The error is the answer if one attempt repairs nothing.
    Damaged(u64, ServiceCallError),
    /// The results are stored, and lack a proof with current keys.
    Unproven(ResultSection),
    Answered(Result<ResultSection, ServiceCallError>),
}

fn describe_failure(index: u64, cause: &str) -> ServiceCallError {
    ServiceCallError::Unavailable(format!(
        "this replica cannot read the result at index {index}: {cause}; ask other members"
    ))
}

impl Results {
    /// Blocks on the disk. The service has applied the blocks up to `applied_height`, and will not repeat them.
    pub fn read_results(&self, query: &ResultQuery, applied_height: u64) -> ResultState {
        let index = query.indexes.start;
        match self.reader.find_height(index).and_then(|height| self.reader.read_block(height)) {
            Ok(block) => {
                self.read_block_results(&block.summary, query, applied_height).unwrap_or_else(|error| {
                    ResultState::Answered(Err(describe_failure(index, &error.to_string())))
                })
            }
            Err(ReadError::Pruned { .. }) => ResultState::Answered(Err(ServiceCallError::ResultMissing {
                index,
                cause: "its block is pruned",
            })),
            Err(error) => ResultState::Answered(Err(ServiceCallError::Unavailable(error.to_string()))),
        }
    }

    /// Returns the answer for the result at `index`, of the block at `height`, if the newest attempt to fetch it has shown
    /// that no replica will supply it. A failed attempt alone shows nothing.
    pub fn find_denial(&self, height: u64, index: u64) -> Option<ServiceCallError> {
        let denial = self.fetch_queue.find_denial(height);
        Some(match denial.or((height < self.store.get_pruned_height()).then_some(Denial::Lost))? {
            Denial::Resultless => ServiceCallError::Unsupported("results"),
            Denial::Lost => ServiceCallError::ResultMissing {
                index,
                cause: "it has expired, or the services passed its block by a snapshot, in a crash or before an upgrade, \
                        and no member has it with a proof",
            },
        })
    }

    /// Blocks on the disk. Returns one element for each of `heights`, which lie in one window.
    pub fn list_holdings(&self, heights: RangeInclusive<u64>) -> std::io::Result<Vec<ResultHolding>> {
        self.use_position(|position| self.prover.list_holdings(heights, position))
    }

    /// Blocks on the disk. Returns the kept blocks with messages from the one that delivers `index` to the end of its window.
    pub fn list_block_holdings(&self, index: u64) -> Result<Vec<BlockHolding>, Box<dyn std::error::Error>> {
        let first_height = match self.reader.find_height(index) {
            Err(ReadError::Pruned { .. }) => return Ok(Vec::new()),
            height => height?,
        };
        let held = self.reader.get_held_ranges().find_range(first_height);
        let heights = first_height..=held.map_or(0, |held| *held.end().min(get_window(first_height).end()));
        let holdings = self.list_holdings(heights.clone())?;
        let mut blocks = Vec::new();
        for (height, holding) in heights.zip(holdings) {
            let summary = self.reader.read_block(height)?.summary;
            let indexes = summary.first_index..summary.get_end_index();
            blocks.extend((!indexes.is_empty()).then_some(BlockHolding { height, indexes, holding }));
        }
        Ok(blocks)
    }

    /// Returns whether the results at `height` may be served only with a proof: a follower's own service may have
    /// computed them, and no member has compared them.
    pub fn requires_proof(&self, height: u64) -> bool {
        self.prover.get_signer().is_none() && height <= self.store.get_last_height()
    }

    /// Stops a follower's service, whose results at `height` differ from those of `f + 1` members. A member finds a
    /// [`stockade_results::Contradiction`] instead.
    pub(super) fn report_contradiction(&self, height: u64) {
        let refuted_height = lock(&self.progress.health).catch_up.refuted_height;
        if self.requires_proof(height)
            && !self.store.is_withdrawn(height)
            && refuted_height.is_none_or(|refuted_height| height < refuted_height)
        {
            self.notifier
                .send_service_input(ServiceInput::ServiceDiverged { height, refuted_height: Some(height) });
        }
    }

    /// Returns whether the results at `height` must wait for a comparison with the members', and asks for that.
    /// No member withdraws those that a quorum has signed.
    fn request_comparison(&self, height: u64) -> std::io::Result<bool> {
        if !lock(&self.uncompared_heights).contains_height(height)
            || is_bug_planted("follower_serves_uncompared_results")
        {
            return Ok(false);
        }
        let uncertified_heights =
            self.prover.list_uncertified_heights(get_window(height), SignerGoal::Quorum)?;
        if uncertified_heights.is_empty() {
            lock(&self.uncompared_heights).remove_range(get_window(height));
        } else {
            *lock(&self.demanded_comparison) = Some(height);
            self.fetch_queue.wake_thread();
        }
        Ok(uncertified_heights.contains_height(height))
    }

    fn read_block_results(
        &self,
        block: &DeliverySummary,
        query: &ResultQuery,
        applied_height: u64,
    ) -> std::io::Result<ResultState> {
        let (height, index) = (block.height, query.indexes.start);
        let indexes = index..query.indexes.end.min(block.get_end_index());
        if self.progress.has_contradiction_up_to(height) {
            let cause = "f + 1 members contradict its results from that block or an earlier one";
            return Ok(ResultState::Answered(Err(describe_failure(index, cause))));
        }
        let report_damage = || {
            ResultState::Damaged(
                height,
                describe_failure(index, "it is damaged, and no peer has supplied it"),
            )
        };
        let report_absence = |cause| ServiceCallError::ResultMissing { index, cause };
        // A comparison suspends the results before it ends, so this precedes their read.
        if self.request_comparison(height)? {
            return Ok(ResultState::Uncompared(height));
        }
        let was_suspended = self.store.is_suspended(height);
        let results = match self.store.read_results(block, indexes, query.max_bytes)? {
            ResultLookup::Found(results) => results.into_iter().map(Bytes::from).collect(),
            ResultLookup::Unsynced => return Ok(ResultState::Unsynced(height)),
            ResultLookup::Missing if height > applied_height => return Ok(ResultState::Unapplied(height)),
            ResultLookup::Missing
                if !lock(&self.claimed_indexes).contains_height(index)
                    && self.prover.list_resultless_heights(height)?.contains_height(height) =>
            {
                return Ok(ResultState::Answered(Err(ServiceCallError::Unsupported("results"))));
            }
            ResultLookup::Missing => return Ok(ResultState::Lacking(height)),
            ResultLookup::Withdrawn if was_suspended || self.store.is_suspended(height) => {
                return Ok(ResultState::Suspended(height));
            }
            ResultLookup::Withdrawn => {
                return Ok(ResultState::Answered(Err(report_absence(
                    "it was withdrawn after the service diverged",
                ))));
            }
            ResultLookup::Damaged => return Ok(report_damage()),
        };
        let mut section = ResultSection { height, first_index: index, results, proven: None };
        let is_proof_required = self.requires_proof(height);
        if query.proof_need != ProofNeed::None || is_proof_required {
            let ResultLookup::Found(proven) =
                self.prover.prove_block(block, self.choose_signer_goal(height, query.proof_need))?
            else {
                return Ok(report_damage());
            };
            section.proven = proven;
            if !section.has_current_proof() {
                return Ok(ResultState::Unproven(section));
            }
            section.proven = section.proven.filter(|_| query.proof_need != ProofNeed::None);
        }
        Ok(ResultState::Answered(Ok(section)))
    }
}
