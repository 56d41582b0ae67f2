//! Confirms or withdraws each suspended block.
//!
//! Invariants:
//! - A block is served again only with a quorum's stored certificate, or if `f + 1` other members state its root and a quorum
//!   has no other one.
//! - It is withdrawn only once the answers leave at most `f` other members that may have its root. Silence decides nothing.
//!
//! Rationale: a service that was wrong once can have given right results later, of which this replica may have the only copy.
//! Memory: one [`RootRound`].

use std::{io, ops::RangeInclusive};

use stockade_types::{HeightRanges, Instant, MemberSet, ReplicaId, ResultRequest, is_bug_planted};

use super::{
    ReconcilerContext,
    root_round::{RECHECK_DELAY, RootRound, Tally},
};
use crate::{
    ResultProver, SignerGoal,
    certificates::get_window,
    segment::{StoredBlock, require_readable_slots},
};

/// Of those that need no answers. Each step rewrites a file, and delays the other jobs.
const MAX_WINDOWS_PER_STEP: usize = 64;

#[derive(Default)]
pub(super) struct SuspensionCheck {
    /// The pass continues upward from this height, at this time.
    next_height: u64,
    due_at: Instant,
    round: Option<Round>,
}

struct Round {
    roots: RootRound,
    /// The runs of its blocks, with the heights between them that have no results.
    heights: HeightRanges,
    peer_count: usize,
}

impl Round {
    fn is_confirmed(&self, tally: &Tally) -> bool {
        tally.equal_count >= self.roots.thresholds.one_honest
            && (self.roots.is_settled(tally) || is_bug_planted("split_confirms_a_suspended_result"))
    }

    fn is_unprovable(&self, tally: &Tally) -> bool {
        self.peer_count - tally.absent_count - tally.count_other_roots() < self.roots.thresholds.one_honest
    }

    fn select_heights(&self, is_selected: impl Fn(&Self, &Tally) -> bool) -> HeightRanges {
        let blocks = self.roots.tallies.iter().map(|tally| (tally.own.height, is_selected(self, tally)));
        merge_runs(blocks).compute_intersection(&self.heights)
    }
}

/// Returns one range for each run of selected heights among the ascending `blocks`.
fn merge_runs(blocks: impl Iterator<Item = (u64, bool)>) -> HeightRanges {
    let blocks = Vec::from_iter(blocks);
    let runs = blocks.chunk_by(|left, right| left.1 == right.1).filter(|run| run[0].1);
    runs.map(|run| run[0].0..=run[run.len() - 1].0).collect()
}

/// Returns one entry per height, except those of blocks that a recovery has abandoned. A failed read omits none.
fn list_entries(prover: &ResultProver, heights: RangeInclusive<u64>) -> io::Result<Vec<StoredBlock>> {
    let (mut blocks, has_recovery) = (Vec::new(), prover.get_epochs().get_newest().last_recovery.is_some());
    for block in require_readable_slots(|| prover.store.list_entries(heights))? {
        let summary = if has_recovery { prover.log.read_summary(block.entry.get_height())? } else { None };
        if summary.is_none_or(|summary| summary.compute_digest() == block.entry.summary_digest) {
            blocks.push(block);
        }
    }
    blocks.sort_by_key(|block| block.entry.get_height());
    blocks.dedup_by_key(|block| block.entry.get_height());
    Ok(blocks)
}

impl SuspensionCheck {
    pub fn list_needs(&self) -> impl Iterator<Item = (ResultRequest, MemberSet)> {
        self.round.iter().flat_map(|round| round.roots.list_needs())
    }

    pub fn handle_response(&mut self, peer: ReplicaId, request: ResultRequest, body: &[u8]) {
        self.round.iter_mut().for_each(|round| round.roots.handle_response(peer, request, body));
    }

    /// Returns the heights whose suspension it has ended without a withdrawal.
    pub fn advance_pass(
        &mut self,
        prover: &ResultProver,
        context: &ReconcilerContext,
    ) -> io::Result<HeightRanges> {
        let is_complete = |round: &mut Round| {
            let is_decided = |tally| round.is_confirmed(tally) || round.is_unprovable(tally);
            round.roots.deadline <= context.now
                || round.roots.awaited.is_empty()
                || round.roots.tallies.iter().all(is_decided)
        };
        let (confirmed, unprovable) = if let Some(round) = self.round.take_if(is_complete) {
            let outcome =
                (round.select_heights(Round::is_confirmed), round.select_heights(Round::is_unprovable));
            if outcome.0.is_empty() && outcome.1.is_empty() {
                self.due_at = context.now + RECHECK_DELAY;
            }
            outcome
        } else if self.round.is_none() && self.due_at <= context.now {
            self.inspect_windows(prover, context)?
        } else {
            Default::default()
        };
        if !unprovable.is_empty() {
            tracing::warn!(heights = ?unprovable, "withdrawing results that the other members do not confirm");
            prover.store.withdraw_heights(&unprovable)?;
        }
        if !confirmed.is_empty() {
            prover.store.end_suspension(&confirmed)?;
        }
        Ok(confirmed)
    }

    /// Returns the heights that need no answers, to be confirmed and to be withdrawn. Starts a round for the next others.
    fn inspect_windows(
        &mut self,
        prover: &ResultProver,
        context: &ReconcilerContext,
    ) -> io::Result<(HeightRanges, HeightRanges)> {
        let Some(first_held_height) = context.held_heights.get_first_height() else {
            return Ok(Default::default());
        };
        let suspended = prover.store.list_suspended_heights();
        // The kept root of a pruned block may be a wrong one.
        let pruned = suspended.compute_intersection(&(0..=first_held_height - 1).into());
        let (suspended, mut confirmed) = (suspended.compute_difference(&pruned), HeightRanges::default());
        for _ in 0..MAX_WINDOWS_PER_STEP {
            let Some(first_height) = suspended.find_next_height(std::mem::take(&mut self.next_height)) else {
                break;
            };
            let window = first_height..=*get_window(first_height).end();
            self.next_height = window.end() + 1;
            let window_heights = suspended.compute_intersection(&window.clone().into());
            let mut stored = list_entries(prover, window.clone())?;
            stored.retain(|block| window_heights.contains_height(block.entry.get_height()));
            let blocks = prover.select_uncertified_blocks(&stored, SignerGoal::Quorum)?;
            let is_uncertified = |height| blocks.binary_search_by_key(&height, |block| block.height).is_ok();
            let stored_heights = stored.iter().map(|block| block.entry.get_height());
            let heights = merge_runs(stored_heights.map(|height| (height, is_uncertified(height))))
                .compute_intersection(&window_heights);
            confirmed.extend(window_heights.compute_difference(&heights).iter_ranges());
            if !blocks.is_empty() {
                let members = prover.get_epochs().get_newest().members;
                // A member that has pruned the roots can only compare the statement of the whole window.
                let window = get_window(first_height);
                let mut known_blocks =
                    prover.list_known_blocks(window.clone(), prover.get_valid_roots().as_ref())?;
                known_blocks.extend(stored.iter().map(|block| block.entry.to_block_results()));
                known_blocks.sort();
                let roots = RootRound::new(prover, (window, &known_blocks), &blocks, members, context.now);
                self.round = Some(Round { peer_count: roots.awaited.len(), roots, heights });
                break;
            }
        }
        Ok((confirmed, pruned))
    }
}
