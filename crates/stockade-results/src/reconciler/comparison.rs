//! Adopts the kept roots and statements on which `f + 1` peers agree, so that they outlast each member's disk.
//!
//! Invariants:
//! - Readiness waits until all statements up to the skipped height, and the roots of the newest windows, are compared.
//! - `f` peers can neither add an item nor delay a round, unless a correct peer has one that too few others confirm.
//! - An item that fewer than a quorum report waits for [`ReconcilerContext::confirms_epoch`].
//!
//! Memory: one [`RootReport`] per member, and [`MAX_INCOMPLETE_WINDOWS`] heights.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use stockade_types::{
    BlockResults, HeightRanges, Instant, MemberSet, Membership, ReplicaId, ResultRequest, ResultStatement,
    get_window_start, is_bug_planted,
};

use super::{ReconcilerContext, ResultClaims, SCRUB_DELAY};
use crate::{
    ResultProver,
    certificates::{WINDOW_BLOCKS, chunk_by_window, get_window, iter_windows},
    root_report::{RECENT_WINDOWS, RootQuery, RootReport},
    roots::PAGE_BLOCKS,
    valid_roots::ValidRoots,
};

const PASS_INTERVAL: Duration = Duration::from_secs(10);
const ROUND_TIMEOUT: Duration = Duration::from_secs(20);
/// Once all but `f` peers have reported, the others are awaited this long.
const SPARE_REPORT_DELAY: Duration = Duration::from_secs(1);
/// The lowest ones beyond this wait for their next inspection.
const MAX_INCOMPLETE_WINDOWS: usize = 256;

/// Asks each member with a claim for one report.
struct Round {
    query: RootQuery,
    membership: Arc<Membership>,
    deadline: Instant,
    answered: MemberSet,
    report_count: usize,
    last_report_at: Instant,
    /// How many reports have each item.
    statement_counts: BTreeMap<(u64, ResultStatement), usize>,
    block_counts: BTreeMap<BlockResults, usize>,
}

fn list_agreed_items<T: Copy>(counts: &BTreeMap<T, usize>, membership: &Membership) -> Vec<T> {
    let required = membership.thresholds.one_honest - usize::from(is_bug_planted("roots_of_f_peers"));
    counts.iter().filter(|(_, count)| **count >= required).map(|(item, _)| *item).collect()
}

impl Round {
    fn new(query: RootQuery, membership: Arc<Membership>, now: Instant) -> Self {
        Self {
            query,
            membership,
            deadline: now + ROUND_TIMEOUT,
            answered: MemberSet::EMPTY,
            report_count: 0,
            last_report_at: now,
            statement_counts: BTreeMap::new(),
            block_counts: BTreeMap::new(),
        }
    }

    fn list_awaited(&self, claims: &ResultClaims) -> MemberSet {
        (claims.keys().copied().collect::<MemberSet>() & self.membership.members) - self.answered
    }

    fn handle_response(&mut self, now: Instant, peer: ReplicaId, body: &[u8]) {
        self.answered.insert(peer);
        if let Some(report) = RootReport::decode_response(body, &self.query, peer, &self.membership) {
            self.report_count += 1;
            self.last_report_at = now;
            if self.report_count + self.membership.thresholds.one_honest >= self.membership.members.len() {
                self.deadline = self.deadline.min(now + SPARE_REPORT_DELAY);
            }
            report
                .statements
                .into_iter()
                .for_each(|item| *self.statement_counts.entry(item).or_default() += 1);
            report.blocks.into_iter().for_each(|item| *self.block_counts.entry(item).or_default() += 1);
        }
    }

    /// Returns whether no item can still get `f + 1` reports, or only with those of at most `f` late peers.
    fn is_finished(&self, context: &ReconcilerContext) -> bool {
        let (awaited_count, required) =
            (self.list_awaited(context.claims).len(), self.membership.thresholds.one_honest);
        let mut counts = self.statement_counts.values().chain(self.block_counts.values());
        context.has_quorum_claims
            && awaited_count < required
            && (context.now >= self.deadline
                || counts.all(|&count| count >= required || count + awaited_count < required))
    }

    /// Returns whether a correct member is among the reporters of each item that has `f + 1`.
    fn is_confirmed(&self, context: &ReconcilerContext) -> bool {
        let Membership { epoch, thresholds, .. } = &*self.membership;
        let mut counts = self.statement_counts.values().chain(self.block_counts.values());
        counts.all(|count| !(thresholds.one_honest..thresholds.quorum).contains(count))
            || context.confirms_epoch(epoch.number, self.last_report_at)
    }

    /// Returns whether the peers that have not answered could give `f + 1` reports to a window that has no statement here.
    fn has_undecided_window(&self, prover: &ResultProver, valid: &ValidRoots) -> io::Result<bool> {
        let unanswered = self.membership.members - self.answered - prover.get_signer().into_iter().collect();
        let kept = valid.list_statements(&self.query.heights)?;
        Ok(self.statement_counts.iter().any(|((first_height, _), count)| {
            count + unanswered.len() >= self.membership.thresholds.one_honest
                && !kept.contains_key(first_height)
                && valid.count_withdrawn_heights(*first_height) == 0
        }))
    }

    /// Returns the first heights of the windows for which `f + 1` peers have other statements than this replica had.
    fn adopt_items(&self, prover: &ResultProver, valid: &ValidRoots) -> io::Result<Vec<u64>> {
        let (heights, last_height) = (&self.query.heights, *self.query.heights.end());
        let mut blocks = list_agreed_items(&self.block_counts, &self.membership);
        blocks.dedup_by_key(|block| block.height);
        for blocks in chunk_by_window(&blocks) {
            let window = get_window(blocks[0].height);
            let known = prover.list_known_blocks(window.clone(), Some(valid))?;
            // A diverged replica signs no second result for a message.
            let is_consistent =
                |block: &BlockResults| known.iter().all(|own| own.height != block.height || own == block);
            valid.add_blocks(blocks.iter().copied().filter(is_consistent).collect())?;
            valid.record_statement(&window, last_height)?;
        }
        valid.add_statements(&valid.compute_missing_statements(heights)?)?;
        let is_disputed = |&(first_height, own): &(u64, ResultStatement)| {
            let reports = (self.statement_counts.range((first_height, ResultStatement::from_blocks(&[]))..))
                .take_while(|((height, _), _)| *height == first_height);
            let other_count: usize =
                reports.filter_map(|((_, statement), count)| (*statement != own).then_some(count)).sum();
            other_count >= self.membership.thresholds.one_honest
        };
        let disputed = valid.list_statements(heights)?.into_iter().filter(is_disputed);
        let disputed_heights = disputed.map(|(first_height, _)| first_height).collect();
        let mut agreed = list_agreed_items(&self.statement_counts, &self.membership);
        // The peers' statement can have another result for a height that this replica has answered.
        agreed.retain(|&(first_height, _)| valid.count_withdrawn_heights(first_height) == 0);
        valid.add_statements(&agreed).map(|()| disputed_heights)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// The service has skipped blocks, or the process has started.
    Readiness,
    NewWindows,
    /// One old page, whose file may be damaged.
    Scrub,
}

/// The rounds for the pages from `next_height` to `last_height`.
struct Pass {
    purpose: Purpose,
    next_height: u64,
    last_height: u64,
    /// Whether each round has had `f + 1` reports, and has left no window undecided. Otherwise the next pass repeats it.
    is_conclusive: bool,
}

impl Pass {
    fn take_query(&mut self) -> Option<RootQuery> {
        let mut query = RootQuery::new(self.next_height, self.last_height, u64::MAX);
        if self.purpose == Purpose::Readiness && *query.heights.end() == self.last_height {
            query = RootQuery::new(self.next_height, self.last_height, 0);
        }
        let first_height = std::mem::replace(&mut self.next_height, query.heights.end() + 1);
        (first_height <= self.last_height).then_some(query)
    }
}

pub(super) struct Comparison {
    pass: Option<Pass>,
    round: Option<Round>,
    /// The first heights of the windows whose roots are requested after the pass.
    incomplete_heights: BTreeSet<u64>,
    /// The store's pinned heights at the last [`Self::queue_pinned_windows`], and those among them that have all roots.
    pinned_heights: (HeightRanges, HeightRanges),
    /// Of the last conclusive pass, in any process.
    compared_height: u64,
    /// Readiness does not wait for the heights up to this one.
    pub settled_height: u64,
    /// See [`Self::request_pass`].
    requested_height: Option<u64>,
    next_pass_at: Instant,
    /// The next page is that of this height, at this time.
    scrub: Option<(Instant, u64)>,
}

impl Comparison {
    pub fn new(prover: &ResultProver) -> Self {
        Self {
            pass: None,
            round: None,
            incomplete_heights: BTreeSet::new(),
            pinned_heights: Default::default(),
            compared_height: prover.store.roots.read_compared_height(),
            settled_height: 0,
            requested_height: None,
            next_pass_at: Instant::default(),
            scrub: None,
        }
    }

    pub fn list_needs(&self, claims: &ResultClaims) -> Vec<(ResultRequest, MemberSet)> {
        let Some(round) = &self.round else { return Vec::new() };
        let awaited = round.list_awaited(claims);
        awaited.iter().map(|holder| (round.query.to_request(holder), MemberSet::EMPTY.with(holder))).collect()
    }

    /// Ignores a response that the round does not await.
    pub fn handle_response(
        &mut self,
        context: &ReconcilerContext,
        peer: ReplicaId,
        request: ResultRequest,
        body: &[u8],
    ) {
        if let Some(round) = &mut self.round
            && round.list_awaited(context.claims).contains(peer)
            && round.query.to_request(peer) == request
        {
            round.handle_response(context.now, peer, body);
        }
    }

    /// Ends and starts at most one round. The service has had time to apply the blocks up to `applied_height`.
    pub fn advance_pass(
        &mut self,
        prover: &ResultProver,
        context: &ReconcilerContext,
        applied_height: u64,
    ) -> io::Result<()> {
        if context.claims.is_empty() && context.has_quorum_claims {
            (self.pass, self.round, self.settled_height) = (None, None, context.skipped_height);
            return Ok(());
        }
        if self.pass.as_ref().is_none_or(|pass| pass.purpose != Purpose::Readiness)
            && let Some(pass) = self.choose_pass(context, applied_height.max(context.skipped_height))
        {
            (self.pass, self.round) = (Some(pass), None);
        }
        let membership = prover.get_epochs().get_newest().clone();
        let mut outcome = Ok(());
        if let Some(round) = self.round.take() {
            let valid = prover.get_valid_roots().filter(|valid| valid.signing_id == membership.signing_id);
            if round.membership.epoch_digest != membership.epoch_digest {
                // Its reports may have keys that are now retired.
                self.round = Some(Round::new(round.query, membership, context.now));
                return Ok(());
            }
            let Some(valid) = valid.filter(|_| round.is_finished(context) && round.is_confirmed(context))
            else {
                self.round = Some(round);
                return Ok(());
            };
            outcome = self.finish_round(prover, &valid, &round);
        }
        let mut query = self.pass.as_mut().and_then(Pass::take_query);
        if query.is_none() {
            if self.pass.is_some() || *prover.store.roots.pinned_heights.lock() != self.pinned_heights.0 {
                outcome = outcome.and(self.queue_pinned_windows(prover));
            }
            outcome = outcome.and(self.finish_pass(prover));
            let window = self.incomplete_heights.pop_last().map(get_window);
            query = window.map(|window| RootQuery::new(*window.start(), *window.end(), *window.start()));
        }
        self.round = query.map(|query| Round::new(query, membership, context.now));
        outcome
    }

    /// The next pass starts at `height` or below.
    pub fn request_pass(&mut self, height: u64) {
        self.requested_height = Some(self.requested_height.unwrap_or(height).min(height));
    }

    /// Keeps the proven roots in the window of `height`, and its statement if it ends at or below `applied_height`.
    pub fn record_window(
        &mut self,
        prover: &ResultProver,
        height: u64,
        applied_height: u64,
    ) -> io::Result<()> {
        let (Some(valid), window) = (prover.get_valid_roots(), get_window(height)) else { return Ok(()) };
        let (previous, has_results) = (valid.find_statement(&window)?, prover.keep_roots(&valid, &window)?);
        valid.record_statement(&window, applied_height)?;
        let statement = valid.find_statement(&window)?;
        if statement != previous {
            self.request_pass(height);
        } else if has_results && statement.is_some() && statement != valid.compute_statement(&window)? {
            // The proof of a stored result by this statement needs the window's other roots.
            self.add_incomplete_window(height);
        }
        Ok(())
    }

    /// Requests the roots of each pinned window whose statement does not follow from the kept ones.
    fn queue_pinned_windows(&mut self, prover: &ResultProver) -> io::Result<()> {
        let Some(valid) = prover.get_valid_roots() else { return Ok(()) };
        let heights = prover.store.roots.pinned_heights.lock().clone();
        self.pinned_heights = (heights.clone(), heights.compute_intersection(&self.pinned_heights.1));
        for window in heights.compute_difference(&self.pinned_heights.1).iter_ranges().flat_map(iter_windows)
        {
            match valid.find_statement(&window)? {
                None => {}
                statement if statement == valid.compute_statement(&window)? => {
                    self.pinned_heights.1.insert_range(window)
                }
                Some(_) => self.add_incomplete_window(*window.start()),
            }
        }
        Ok(())
    }

    fn add_incomplete_window(&mut self, height: u64) {
        self.incomplete_heights.insert(*get_window(height).start());
        if self.incomplete_heights.len() > MAX_INCOMPLETE_WINDOWS {
            self.incomplete_heights.pop_first();
        }
    }

    /// A disk that fails here does not keep the replica unready. The next pass repeats the page.
    fn finish_round(&mut self, prover: &ResultProver, valid: &ValidRoots, round: &Round) -> io::Result<()> {
        let adoption = round.adopt_items(prover, valid);
        if let Some(pass) = &mut self.pass {
            pass.is_conclusive &= adoption.is_ok()
                && round.report_count >= round.membership.thresholds.one_honest
                && matches!(round.has_undecided_window(prover, valid), Ok(false));
        }
        let is_unlisted = |height: &u64| !round.query.listed_heights.contains(height);
        adoption?.into_iter().filter(is_unlisted).for_each(|height| self.add_incomplete_window(height));
        Ok(())
    }

    /// Only a pass for readiness replaces the current one.
    fn choose_pass(&mut self, context: &ReconcilerContext, mut last_height: u64) -> Option<Pass> {
        let (now, has_new_window) =
            (context.now, get_window(last_height + 1).start() > get_window(self.compared_height + 1).start());
        let (scrub_at, scrub_height) = *self.scrub.get_or_insert((now + SCRUB_DELAY, 1));
        let mut next_height =
            self.compared_height.min(last_height).saturating_sub(RECENT_WINDOWS * WINDOW_BLOCKS).max(1);
        let purpose = if context.skipped_height > self.settled_height {
            Purpose::Readiness
        } else if self.pass.is_some() || self.round.is_some() {
            return None;
        } else if now >= scrub_at {
            next_height = if scrub_height <= last_height { scrub_height } else { 1 };
            last_height = last_height.min(get_window_start(PAGE_BLOCKS, next_height) + PAGE_BLOCKS - 1);
            self.scrub = Some((now + SCRUB_DELAY, next_height + PAGE_BLOCKS));
            Purpose::Scrub
        } else if now >= self.next_pass_at && (has_new_window || self.requested_height.is_some()) {
            self.next_pass_at = now + PASS_INTERVAL;
            next_height = next_height.min(self.requested_height.take().unwrap_or(u64::MAX));
            Purpose::NewWindows
        } else {
            return None;
        };
        Some(Pass { purpose, next_height, last_height, is_conclusive: true })
    }

    fn finish_pass(&mut self, prover: &ResultProver) -> io::Result<()> {
        let Some(pass) = self.pass.take() else { return Ok(()) };
        if pass.purpose == Purpose::Readiness {
            self.settled_height = pass.last_height;
        }
        if pass.purpose == Purpose::Scrub || !pass.is_conclusive {
            return Ok(());
        }
        self.compared_height = pass.last_height;
        prover.store.roots.write_compared_height(pass.last_height)
    }
}
