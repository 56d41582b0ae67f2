//! Compares the stored results that no quorum has signed with the roots that the other members state.
//!
//! Invariants:
//! - A block for which `f + 1` members state other roots stays in the [`Contradiction`] until this member has withdrawn or
//!   pruned it, or a quorum explicitly has no other root. Silence ends nothing, and `f` members neither start nor end one.
//! - Results that a quorum signs within [`SIGNING_DELAY`] cause no request.
//!
//! Rationale: the samples of the services' states miss a difference once a member lacks earlier results. The roots are
//! unsigned, like those samples, so a contradicted member still states them, and both sides of a split find it.
//! Memory: three sets of [`MAX_RANGES`] ranges, and one root per member for each block of one window.

use std::{collections::BTreeMap, io, ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};
use stockade_types::{
    BlockResults, Digest, HeightRanges, Instant, MemberSet, ReplicaId, ResultRequest, ResultStatement,
    Thresholds, is_bug_planted,
};

use super::{ReconcilerContext, context::MAX_RANGES};
use crate::{ResultProver, SignerGoal, certificates::get_window, stored_roots::StoredRoots};

/// A job needs up to a second for the signatures of a quorum beside silent members.
const SIGNING_DELAY: Duration = Duration::from_millis(1_500);
const ROUND_TIMEOUT: Duration = Duration::from_secs(5);
/// Between the rounds about a contradiction that stands.
const RECHECK_DELAY: Duration = Duration::from_secs(1);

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

/// What the members have stated about one stored block.
struct Tally {
    own: BlockResults,
    /// Members, this one included, that have this root or explicitly none.
    compatible_count: usize,
    other_root_counts: BTreeMap<Digest, usize>,
}

impl Tally {
    fn find_contradiction(&self, thresholds: &Thresholds) -> Option<Contradiction> {
        let (height, counts) = (self.own.height, || self.other_root_counts.values());
        let refuted_height = counts().any(|&count| count >= thresholds.quorum).then_some(height);
        let required_count =
            thresholds.one_honest - usize::from(is_bug_planted("f_members_contradict_results"));
        (counts().sum::<usize>() >= required_count).then_some(Contradiction {
            first_height: height,
            last_height: height,
            refuted_height,
        })
    }

    fn is_settled(&self, thresholds: &Thresholds) -> bool {
        self.compatible_count >= thresholds.quorum
    }
}

struct Round {
    /// They lie in one window.
    heights: RangeInclusive<u64>,
    /// Whether `heights` are the first ones of the contradiction.
    is_recheck: bool,
    known_root: Digest,
    /// In ascending order of height.
    tallies: Vec<Tally>,
    thresholds: Thresholds,
    awaited: MemberSet,
    deadline: Instant,
}

impl Round {
    fn get_request(&self, holder: ReplicaId) -> ResultRequest {
        let (first_height, last_height) = self.heights.clone().into_inner();
        ResultRequest::StoredRoots { first_height, last_height, known_root: self.known_root, holder }
    }

    fn count_roots(&mut self, stated: &StoredRoots) {
        for tally in &mut self.tallies {
            match stated.find_block(tally.own) {
                Some(block) if block == tally.own => tally.compatible_count += 1,
                Some(block) if block.summary_digest == tally.own.summary_digest => {
                    *tally.other_root_counts.entry(block.root).or_default() += 1
                }
                _ => tally.compatible_count += usize::from(stated.is_absent(tally.own.height)),
            }
        }
    }

    /// `f` members cannot delay a round that finds nothing.
    fn is_decided(&self) -> bool {
        let is_uncontradicted = |tally: &Tally| {
            tally.other_root_counts.values().sum::<usize>() + self.awaited.len() < self.thresholds.one_honest
        };
        self.awaited.is_empty()
            || self.find_unsettled_height().is_none()
            || (!self.is_recheck && self.tallies.iter().all(is_uncontradicted))
    }

    fn find_unsettled_height(&self) -> Option<u64> {
        self.tallies.iter().find(|tally| !tally.is_settled(&self.thresholds)).map(|tally| tally.own.height)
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
}

impl ContradictionCheck {
    /// Call it when a job starts that seeks signatures at `heights`. A follower serves no result without a proof.
    pub fn add_heights(&mut self, prover: &ResultProver, heights: RangeInclusive<u64>) {
        self.new_heights.extend(prover.get_signer().map(|_| heights));
        self.new_heights.merge_smallest_gaps(MAX_RANGES);
    }

    pub fn list_needs(&self) -> impl Iterator<Item = (ResultRequest, MemberSet)> {
        self.round.iter().flat_map(|round| {
            round.awaited.iter().map(|holder| (round.get_request(holder), MemberSet::EMPTY.with(holder)))
        })
    }

    pub fn handle_response(&mut self, peer: ReplicaId, request: ResultRequest, body: &[u8]) {
        let is_awaited =
            |round: &&mut Round| round.awaited.contains(peer) && round.get_request(peer) == request;
        let Some(round) = self.round.as_mut().filter(is_awaited) else { return };
        round.awaited.remove(peer);
        if let Ok(stated) = borsh::from_slice(body) {
            round.count_roots(&stated);
        }
        let found = round.tallies.iter().filter_map(|tally| tally.find_contradiction(&round.thresholds));
        self.contradiction = self.contradiction.into_iter().chain(found).reduce(Contradiction::compute_union);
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
        let is_complete = |round: &mut Round| round.deadline <= now || round.is_decided();
        if let Some(round) = self.round.take_if(is_complete).filter(|round| round.is_recheck) {
            let unsettled_height = round
                .find_unsettled_height()
                .filter(|_| !is_bug_planted("silence_ends_a_contradiction") || round.deadline > now);
            let height = unsettled_height.unwrap_or(round.heights.end() + 1);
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
        let rechecked = self.contradiction.filter(|_| self.recheck_at <= context.now);
        let highest_due_heights = self.due_heights.iter_ranges().next_back();
        let (heights, peers) = if let Some(Contradiction { first_height, last_height, .. }) = rechecked {
            // A member that has withdrawn all its results claims none.
            (first_height..=last_height.min(*get_window(first_height).end()), membership.members)
        } else if let Some(highest) = highest_due_heights {
            let heights = *highest.start().max(get_window(*highest.end()).start())..=*highest.end();
            self.due_heights.remove_range(heights.clone());
            (heights, membership.members & context.claims.keys().copied().collect())
        } else {
            return Ok(None);
        };
        let unconfirmed_heights = prover.list_uncertified_heights(heights.clone(), SignerGoal::Quorum)?;
        let own_blocks = prover.list_own_blocks(heights.clone())?;
        let own_blocks = Vec::from_iter(own_blocks.iter().map(|block| block.entry.to_block_results()));
        let tallies = Vec::from_iter(
            (own_blocks.iter().filter(|own| unconfirmed_heights.contains_height(own.height)))
                .map(|&own| Tally { own, compatible_count: 1, other_root_counts: BTreeMap::new() }),
        );
        let awaited = peers.iter().filter(|&peer| !tallies.is_empty() && Some(peer) != prover.get_signer());
        Ok(Some(Round {
            heights,
            is_recheck: rechecked.is_some(),
            known_root: ResultStatement::from_blocks(&own_blocks).root,
            awaited: awaited.collect(),
            tallies,
            thresholds: membership.thresholds,
            deadline: context.now + ROUND_TIMEOUT,
        }))
    }
}
