//! Compares the stored results that no quorum has signed with the roots that the other members state.
//!
//! Invariants:
//! - A block for which `f + 1` members state other roots stays in the [`Contradiction`] until this member has withdrawn or
//!   pruned it, or a quorum explicitly has no other root. Silence ends nothing, and `f` members neither start nor end one.
//! - A follower suspends such a block instead, if it has copied the results. There a withdrawal counts like another root,
//!   unless `f + 1` members still state the copied one.
//! - At a member, a withdrawal of the same root counts so, if it has copied or restored the results.
//! - Results that a quorum signs within [`SIGNING_DELAY`] cause no request.
//! - A demanded comparison goes first, and asks every member. After its timeout no read waits for another one.
//!
//! Rationale: the samples of the services' states miss a difference once a member lacks earlier results. The roots are
//! unsigned, like those samples, so a contradicted member still states them, and both sides of a split find it.
//! Memory: four sets of [`MAX_RANGES`] ranges, and one [`RootRound`].

use std::{collections::BTreeSet, io, ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};
use stockade_types::{
    HeightRanges, Instant, MemberSet, ReplicaId, ResultRequest, Thresholds, is_bug_planted,
};

use super::{
    ReconcilerContext,
    context::MAX_RANGES,
    root_round::{RECHECK_DELAY, RootRound, Tally},
};
use crate::{ResultProver, SignerGoal, certificates::get_window};

/// A job needs up to a second for the signatures of a quorum beside silent members.
const SIGNING_DELAY: Duration = Duration::from_millis(1_500);

/// Includes every height at which `f + 1` members have stated other results than the stored ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contradiction {
    pub first_height: u64,
    pub last_height: u64,
    /// The lowest one at which a quorum of other members has stated one other root.
    pub refuted_height: Option<u64>,
}

impl Contradiction {
    fn compute_union(self, other: Self) -> Self {
        Self {
            first_height: self.first_height.min(other.first_height),
            last_height: self.last_height.max(other.last_height),
            refuted_height: self.refuted_height.into_iter().chain(other.refuted_height).min(),
        }
    }

    fn remove_heights_below(self, height: u64) -> Option<Self> {
        (height <= self.last_height).then(|| Self {
            first_height: height.max(self.first_height),
            refuted_height: self.refuted_height.filter(|&refuted_height| refuted_height >= height),
            ..self
        })
    }
}

fn find_contradiction(tally: &Tally, thresholds: &Thresholds) -> Option<Contradiction> {
    let height = tally.own.height;
    let is_refuted = tally.other_root_counts.values().any(|&count| count >= thresholds.quorum);
    let required_count = thresholds.one_honest - usize::from(is_bug_planted("f_members_contradict_results"));
    (tally.count_other_roots() >= required_count).then_some(Contradiction {
        first_height: height,
        last_height: height,
        refuted_height: is_refuted.then_some(height),
    })
}

fn suspend_copies(prover: &ResultProver, heights: &HeightRanges) -> io::Result<()> {
    if heights.is_empty() || is_bug_planted("follower_serves_contradicted_results") {
        return Ok(());
    }
    tracing::warn!(
        ?heights,
        "suspending copied results, since f + 1 members have other ones or have withdrawn them"
    );
    prover.store.suspend_heights(heights)
}

struct Round {
    roots: RootRound,
    /// Of the blocks whose results the own service has not computed.
    copied_heights: BTreeSet<u64>,
    /// Whether its heights are the first ones of the contradiction.
    is_recheck: bool,
    is_demanded: bool,
}

impl Round {
    /// `f` members cannot delay a round that finds nothing.
    fn is_decided(&self) -> bool {
        let RootRound { awaited, tallies, thresholds, .. } = &self.roots;
        let is_uncontradicted =
            |tally: &Tally| tally.count_other_roots() + awaited.len() < thresholds.one_honest;
        let may_be_retracted = |tally: &Tally| self.is_retracted(tally, awaited.len());
        let is_agreed = self.find_unsettled_height().is_none()
            || (!self.is_recheck && tallies.iter().all(is_uncontradicted));
        awaited.is_empty() || (is_agreed && !tallies.iter().any(may_be_retracted))
    }

    /// Returns whether the signers have retracted a copied block if `further_count` more members withdraw it.
    fn is_retracted(&self, tally: &Tally, further_count: usize) -> bool {
        let one_honest = self.roots.thresholds.one_honest;
        let withdrawn_count =
            if self.roots.is_follower { tally.withdrawn_count } else { tally.withdrawn_equal_count };
        self.copied_heights.contains(&tally.own.height)
            && tally.equal_count < one_honest
            && withdrawn_count + tally.count_other_roots() + further_count >= one_honest
            && !is_bug_planted("follower_serves_withdrawn_results")
    }

    fn find_unsettled_height(&self) -> Option<u64> {
        let is_unsettled = |tally: &&Tally| {
            !self.roots.is_settled(tally) || (!self.roots.is_follower && self.is_retracted(tally, 0))
        };
        self.roots.tallies.iter().find(is_unsettled).map(|tally| tally.own.height)
    }
}

#[derive(Default)]
pub(super) struct ContradictionCheck {
    pub contradiction: Option<Contradiction>,
    recheck_at: Instant,
    new_heights: HeightRanges,
    /// These become `due_heights` at that time.
    delayed_heights: Option<(Instant, HeightRanges)>,
    due_heights: HeightRanges,
    round: Option<Round>,
    /// A read waits for the comparison of this height's window.
    pub demanded_height: Option<u64>,
    /// Of the demanded rounds that have ended, until the driver takes them.
    pub compared_heights: HeightRanges,
}

impl ContradictionCheck {
    pub fn has_demand(&self) -> bool {
        self.demanded_height.is_some() || self.round.as_ref().is_some_and(|round| round.is_demanded)
    }

    /// Call it when a job starts that seeks signatures at `heights`.
    pub fn add_heights(&mut self, heights: RangeInclusive<u64>) {
        self.new_heights.insert_range(heights);
        self.new_heights.merge_smallest_gaps(MAX_RANGES);
    }

    pub fn list_needs(&self) -> impl Iterator<Item = (ResultRequest, MemberSet)> {
        self.round.iter().flat_map(|round| round.roots.list_needs())
    }

    pub fn handle_response(
        &mut self,
        prover: &ResultProver,
        (peer, request): (ReplicaId, ResultRequest),
        body: &[u8],
    ) -> io::Result<()> {
        let Some(Round { roots, .. }) = &mut self.round else { return Ok(()) };
        roots.handle_response(peer, request, body);
        let found = roots.tallies.iter().filter_map(|tally| find_contradiction(tally, &roots.thresholds));
        if prover.get_signer().is_some() {
            self.contradiction =
                self.contradiction.into_iter().chain(found).reduce(Contradiction::compute_union);
            return Ok(());
        }
        let heights = HeightRanges::from_iter(found.map(|found| found.first_height));
        roots.tallies.retain(|tally| !heights.contains_height(tally.own.height));
        suspend_copies(prover, &heights)
    }

    /// Ends the round if it is complete or late, and starts at most one.
    pub fn advance_round(&mut self, prover: &ResultProver, context: &ReconcilerContext) -> io::Result<()> {
        let now = context.now;
        if let Some((_, heights)) = self.delayed_heights.take_if(|(due_at, _)| *due_at <= now) {
            self.due_heights = self.due_heights.compute_union(&heights);
            self.due_heights.merge_smallest_gaps(MAX_RANGES);
        }
        if self.delayed_heights.is_none() && !self.new_heights.is_empty() {
            self.delayed_heights = Some((now + SIGNING_DELAY, std::mem::take(&mut self.new_heights)));
        }
        let is_complete = |round: &mut Round| round.roots.deadline <= now || round.is_decided();
        let ended_round = self.round.take_if(is_complete);
        if let Some(round) = &ended_round {
            let retracted = round.roots.tallies.iter().filter(|tally| round.is_retracted(tally, 0));
            let heights = HeightRanges::from_iter(retracted.map(|tally| tally.own.height));
            if round.roots.is_follower {
                suspend_copies(prover, &heights)?;
            } else if let Some((first_height, last_height)) =
                heights.get_first_height().zip(heights.get_last_height())
            {
                let found = Contradiction { first_height, last_height, refuted_height: None };
                self.contradiction =
                    Some(self.contradiction.map_or(found, |known| known.compute_union(found)));
            }
        }
        if let Some(round) = ended_round.as_ref().filter(|round| round.is_demanded) {
            let heights = if round.is_decided() { round.roots.heights.clone() } else { 1..=u64::MAX };
            self.demanded_height.take_if(|height| heights.contains(height));
            self.compared_heights.insert_range(heights);
        }
        if let Some(round) = ended_round.filter(|round| round.is_recheck) {
            let unsettled_height = round
                .find_unsettled_height()
                .filter(|_| !is_bug_planted("silence_ends_a_contradiction") || round.roots.deadline > now);
            let height = unsettled_height.unwrap_or(round.roots.heights.end() + 1);
            self.contradiction = self.contradiction.and_then(|found| found.remove_heights_below(height));
            self.recheck_at = unsettled_height.map_or(now, |_| now + RECHECK_DELAY);
        }
        if self.round.is_none() {
            self.round = self.start_round(prover, context)?;
        }
        Ok(())
    }

    fn start_round(
        &mut self,
        prover: &ResultProver,
        context: &ReconcilerContext,
    ) -> io::Result<Option<Round>> {
        let membership = prover.get_epochs().get_newest().clone();
        let demanded_height = self.demanded_height.take();
        let rechecked =
            self.contradiction.filter(|_| demanded_height.is_none() && self.recheck_at <= context.now);
        let highest_due_heights = self.due_heights.iter_ranges().next_back();
        let (heights, peers) = if let Some(height) = demanded_height {
            // Just after a start, the claims of the members that contradict may not have arrived.
            (get_window(height), membership.members)
        } else if let Some(Contradiction { first_height, last_height, .. }) = rechecked {
            // A member that has withdrawn all its results claims none.
            (first_height..=last_height.min(*get_window(first_height).end()), membership.members)
        } else if let Some(highest) = highest_due_heights {
            let heights = *highest.start().max(get_window(*highest.end()).start())..=*highest.end();
            self.due_heights.remove_range(heights.clone());
            // A follower also needs the withdrawals of the members that claim nothing.
            let claimants = context.claims.keys().copied().collect();
            let peers =
                if prover.get_signer().is_some() { claimants } else { claimants | context.peers.linked };
            (heights, membership.members & peers)
        } else {
            return Ok(None);
        };
        let mut stored = prover.list_own_blocks(heights.clone())?;
        let known_blocks = Vec::from_iter(stored.iter().map(|block| block.entry.to_block_results()));
        // Other results than those of a follower's own service make that service diverged instead.
        stored.retain(|block| prover.get_signer().is_some() || block.segment.is_inserted());
        let blocks = prover.select_uncertified_blocks(&stored, SignerGoal::Quorum)?;
        let roots = RootRound::new(prover, (heights, &known_blocks), &blocks, peers, context.now);
        let copied_heights = stored
            .iter()
            .filter(|block| block.segment.is_inserted())
            .map(|block| block.entry.get_height())
            .collect();
        Ok(Some(Round {
            roots,
            copied_heights,
            is_recheck: rechecked.is_some(),
            is_demanded: demanded_height.is_some(),
        }))
    }
}
