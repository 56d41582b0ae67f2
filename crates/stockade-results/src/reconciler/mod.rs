//! Obtains what the store lacks below the service's height: certificates with a quorum of current keys, results, and kept roots.
//!
//! Invariants:
//! - Only results that a certificate with `f + 1` current keys proves are stored, so any one holder can supply them.
//! - Results and roots of the peers need a quorum's signatures, or [`ReconcilerContext::confirms_epoch`].
//! - A peer's claims and responses can delay a window by the timeouts of its job, and start at most four jobs per second.
//! - A result is denied, or a departing member released, only on the answers of an [`inquiry`].
//! - A group without results causes no request and no read, except for a client or a learner.
//!
//! Every height is inspected once after it is applied, after a start and after a change of keys; again while something is
//! lacking; and by the scrub, which also reads the bodies. A client's read goes first. One background job is
//! reserved for the newest heights, and the others start with the results that the holders will prune first.
//! Memory: [`MAX_BACKGROUND_JOBS`] and [`MAX_DEMANDED_JOBS`] jobs, one comparison, and [`MAX_RANGES`] ranges per set of heights.

mod comparison;
mod completeness;
mod context;
mod contradictions;
mod digest_entries;
mod inquiry;
mod job;
mod root_round;
mod signing;
mod suspensions;
mod targets;
mod transfer;
mod windows;

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc, time::Duration};

use stockade_types::{
    Digest, EpochChain, HeightRanges, Instant, MemberSet, PublicKey, ReplicaId, ResultRequest,
};

use self::{
    comparison::Comparison,
    completeness::Completeness,
    contradictions::ContradictionCheck,
    digest_entries::DigestEntries,
    job::{Job, Priority},
    suspensions::SuspensionCheck,
    targets::Targets,
    windows::{find_expiring_heights, find_highest_heights},
};
use crate::{Denial, ResultProver, certificates::get_window, serving::MAX_RESPONSE_BYTES};
pub use context::{FinalHead, ReconcilerContext, ResultClaims};
use context::{MAX_RANGES, SCRUB_DELAY};
pub use contradictions::Contradiction;

pub(crate) const MAX_BACKGROUND_JOBS: usize = 4;
pub(crate) const MAX_DEMANDED_JOBS: usize = 2;
/// New blocks get one stored certificate per interval. Until then, the recent signatures prove them.
const CERTIFICATION_INTERVAL: Duration = Duration::from_secs(4);
/// The other services need this time to apply the same blocks, so that all sign the same statement.
const SETTLING_DELAY: Duration = Duration::from_millis(500);
/// After the first inspection of a window that causes no progress, and after a later one.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
const SCRUB_BYTES_PER_S: f64 = 4e6;

/// Call [`Self::advance_jobs`] after each input and at least every 100 ms while [`Self::is_idle`] is `false`, and keep the
/// requests of [`Self::list_needs`] in flight. All methods block on the disk.
pub struct ResultReconciler {
    prover: Arc<ResultProver>,
    jobs: Vec<Job>,
    /// The heights up to this one have entered `new_heights`.
    queued_height: u64,
    /// The held heights at that time. The log can later fetch blocks below its head.
    known_heights: HeightRanges,
    /// When the heights up to the given one do so.
    settling: Option<(Instant, u64)>,
    next_settling_at: Instant,
    new_heights: HeightRanges,
    /// These become `retried_heights` at `retry_at`.
    failed_heights: HeightRanges,
    retried_heights: HeightRanges,
    retry_at: Instant,
    retry_delay: Duration,
    /// Their bodies are read at the next inspection.
    suspect_heights: HeightRanges,
    /// The scrub continues downward from this height at this time.
    scrub: Option<(Instant, u64)>,
    paused_until: Instant,
    keys: Option<(Digest, Vec<PublicKey>)>,
    completeness: Completeness,
    comparison: Comparison,
    digest_entries: DigestEntries,
    contradiction_check: ContradictionCheck,
    suspension_check: SuspensionCheck,
    contradicted_height: Option<u64>,
    /// Of the windows of the ended demands, until the driver takes it.
    denials: BTreeMap<u64, Denial>,
    /// The departing members to which `released_heights` refers.
    departing_members: MemberSet,
    released_heights: HeightRanges,
    unobtained_indexes: HeightRanges,
    /// The holders that transfers ask last.
    suspects: MemberSet,
}

fn list_keys(epochs: &EpochChain) -> (Digest, Vec<PublicKey>) {
    let newest = epochs.get_newest();
    (newest.signing_id, newest.epoch.members.iter().map(|member| member.public_key).collect())
}

/// Returns the heights from the first to the last of `heights`.
fn get_span(heights: &HeightRanges) -> Option<RangeInclusive<u64>> {
    Some(heights.get_first_height()?..=heights.get_last_height()?)
}

impl ResultReconciler {
    pub fn new(prover: Arc<ResultProver>) -> Self {
        Self {
            comparison: Comparison::new(&prover),
            digest_entries: DigestEntries::default(),
            prover,
            jobs: Vec::new(),
            queued_height: 0,
            known_heights: HeightRanges::default(),
            settling: None,
            next_settling_at: Instant::default(),
            new_heights: HeightRanges::default(),
            failed_heights: HeightRanges::default(),
            retried_heights: HeightRanges::default(),
            retry_at: Instant::default(),
            retry_delay: MIN_RETRY_DELAY,
            suspect_heights: HeightRanges::default(),
            scrub: None,
            paused_until: Instant::default(),
            keys: None,
            completeness: Completeness::default(),
            contradiction_check: ContradictionCheck::default(),
            suspension_check: SuspensionCheck::default(),
            contradicted_height: None,
            denials: BTreeMap::new(),
            departing_members: MemberSet::EMPTY,
            released_heights: HeightRanges::default(),
            unobtained_indexes: HeightRanges::default(),
            suspects: MemberSet::EMPTY,
        }
    }

    /// Returns each request with the peers that may answer it.
    pub fn list_needs(&self, claims: &ResultClaims) -> Vec<(ResultRequest, MemberSet)> {
        self.jobs
            .iter()
            .flat_map(|job| job.list_needs(claims))
            .chain(self.comparison.list_needs(claims))
            .chain(self.contradiction_check.list_needs())
            .chain(self.suspension_check.list_needs())
            .collect()
    }

    /// Call it when a peer is newly linked, or claims results that it did not claim before.
    pub fn record_new_claim(&mut self, now: Instant) {
        (self.retry_at, self.retry_delay) = (self.retry_at.min(now + MIN_RETRY_DELAY), MIN_RETRY_DELAY);
        self.comparison.request_pass(u64::MAX);
    }

    /// Returns the height up to which this replica has the roots and statements that `f + 1` peers keep.
    pub fn get_compared_height(&self) -> u64 {
        self.comparison.settled_height
    }

    /// Returns heights whose results are stored, or that no peer can be relied on to supply.
    pub fn take_settled_heights(&mut self) -> HeightRanges {
        std::mem::take(&mut self.completeness.settled_heights)
    }

    /// Returns the lowest height since the last call at which `f + 1` members have signed other results than the stored ones.
    pub fn take_contradicted_height(&mut self) -> Option<u64> {
        self.contradicted_height.take()
    }

    /// Only a member finds one. Its driver stores it, and passes it to [`Self::restore_contradiction`] after a restart.
    pub fn get_contradiction(&self) -> Option<Contradiction> {
        self.contradiction_check.contradiction
    }

    /// For a follower: compares its copied results in the window of `height` with the members' roots, without a delay.
    pub fn demand_comparison(&mut self, height: u64) {
        self.contradiction_check.demanded_height = Some(height);
    }

    /// Returns the heights that the demanded comparisons since the last call have covered, which is all of them if too
    /// few members have answered. The contradicted ones are suspended by then.
    pub fn take_compared_heights(&mut self) -> HeightRanges {
        std::mem::take(&mut self.contradiction_check.compared_heights)
    }

    pub fn restore_contradiction(&mut self, contradiction: Option<Contradiction>) {
        self.contradiction_check.contradiction = contradiction;
    }

    /// Returns, by height, the results that the demands since the last call have shown no replica to supply. A demand
    /// also decides the other heights of its window.
    pub fn take_denials(&mut self) -> BTreeMap<u64, Denial> {
        std::mem::take(&mut self.denials)
    }

    /// Returns the departing members, and the heights of which they have no result and no proof that this replica needs.
    pub fn get_released_heights(&self) -> (MemberSet, &HeightRanges) {
        (self.departing_members, &self.released_heights)
    }

    /// Returns the indexes whose results `f + 1` members have signed, and that a job since the last call has not obtained.
    pub fn take_unobtained_indexes(&mut self) -> HeightRanges {
        std::mem::take(&mut self.unobtained_indexes)
    }

    /// Returns whether only a change of the peers can cause work.
    pub fn is_idle(&self, context: &ReconcilerContext) -> bool {
        !context.has_peers_to_ask()
            && self.jobs.is_empty()
            && self.get_contradiction().is_none()
            && !self.contradiction_check.has_demand()
            && self.prover.store.list_suspended_heights().is_empty()
    }

    /// Returns when the next window may be inspected, if one is waiting.
    pub fn get_deadline(&self, context: &ReconcilerContext) -> Option<Instant> {
        let is_waiting = |queue| find_highest_heights(queue, context).is_some();
        let can_start = (self.count_jobs(&[Priority::Head]) == 0 && is_waiting(&self.new_heights))
            || (self.has_backlog_capacity()
                && (is_waiting(&self.new_heights) || is_waiting(&self.retried_heights)));
        (can_start && context.has_peers_to_ask()).then_some(self.paused_until)
    }

    pub fn handle_response(
        &mut self,
        context: &ReconcilerContext,
        peer: ReplicaId,
        request: ResultRequest,
        body: &[u8],
    ) -> io::Result<()> {
        let body = if body.len() <= MAX_RESPONSE_BYTES { body } else { &[] };
        self.comparison.handle_response(context, peer, request, body);
        self.suspension_check.handle_response(peer, request, body);
        self.contradiction_check.handle_response(&self.prover, (peer, request), body)?;
        for job in &mut self.jobs {
            let unreadable_count = job.targets.iter_unreadable().count();
            job.handle_response(&self.prover, context, (peer, request), body)?;
            if job.targets.iter_unreadable().count() < unreadable_count {
                self.completeness.record_progress(context.now);
            }
        }
        Ok(())
    }

    /// Starts a job for the window of `height`, whose result or proof a client awaits. Returns `false` if the caller
    /// must ask again. The attempt has ended once [`Self::is_demand_active`] is `false`.
    pub fn start_demand(&mut self, context: &ReconcilerContext, height: u64) -> io::Result<bool> {
        let (window, held) = (get_window(height), context.held_heights.find_range(height));
        let Some(held) = held else { return Ok(true) };
        let is_demanded =
            |job: &Job| job.priority == Priority::Demanded && window.contains(&job.start_height);
        if self.jobs.iter().any(is_demanded) || self.count_jobs(&[Priority::Demanded]) == MAX_DEMANDED_JOBS {
            return Ok(false);
        }
        let last_height = self.queued_height.min(context.applied_height).max(height);
        let heights = *window.start().max(held.start())..=last_height.min(*window.end()).min(*held.end());
        self.suspect_heights.insert_range(height..=height);
        self.start_job(context, heights, Priority::Demanded, height).map(|_| true)
    }

    pub fn is_demand_active(&self, height: u64) -> bool {
        self.jobs.iter().any(|job| job.priority == Priority::Demanded && job.start_height == height)
    }

    /// Runs the timers, and inspects at most one window.
    pub fn advance_jobs(&mut self, context: &ReconcilerContext) -> io::Result<()> {
        if std::mem::replace(&mut self.departing_members, context.peers.departing) != context.peers.departing
        {
            self.restart_release(context);
        }
        // A job that fails on the disk ends, so that its heights are retried at the usual pace.
        let mut outcome = Ok(());
        for mut job in std::mem::take(&mut self.jobs) {
            match job.advance_phase(&self.prover, context) {
                Ok(true) => self.jobs.push(job),
                result => {
                    let recording = self.finish_job(context, &job, result.is_ok());
                    outcome = outcome.and(result.map(drop)).and(recording);
                }
            }
        }
        outcome = outcome.and(self.completeness.settle_ranges(&self.prover, context));
        outcome = outcome.and(self.comparison.advance_pass(&self.prover, context, self.queued_height));
        outcome = outcome.and(self.contradiction_check.advance_round(&self.prover, context));
        match self.suspension_check.advance_pass(&self.prover, context) {
            // Their certificates and kept roots may be missing.
            Ok(confirmed) => self
                .new_heights
                .extend(confirmed.compute_intersection(&(1..=self.queued_height).into()).iter_ranges()),
            Err(error) => outcome = outcome.and(Err(error)),
        }
        if !context.has_peers_to_ask() {
            return outcome;
        }
        self.update_queues(context);
        if context.now >= self.paused_until {
            self.inspect_next_window(context)?;
        }
        outcome
    }

    fn count_jobs(&self, priorities: &[Priority]) -> usize {
        self.jobs.iter().filter(|job| priorities.contains(&job.priority)).count()
    }

    fn has_backlog_capacity(&self) -> bool {
        self.count_jobs(&[Priority::Backlog, Priority::Retry]) < MAX_BACKGROUND_JOBS - 1
    }

    /// Inspects every height again, with its bodies, since a copy counts only if it is intact.
    fn restart_release(&mut self, context: &ReconcilerContext) {
        self.released_heights = HeightRanges::default();
        if !self.departing_members.is_empty() {
            self.new_heights.insert_range(1..=self.queued_height);
            self.suspect_heights.insert_range(1..=context.held_heights.get_last_height().unwrap_or(0));
        }
    }

    fn has_quorum_of_signers(&self, claims: &ResultClaims) -> bool {
        let signers: MemberSet = claims.keys().copied().chain(self.prover.get_signer()).collect();
        let epochs = self.prover.get_epochs();
        (signers & epochs.get_newest().members).len() >= epochs.get_newest().thresholds.quorum
    }

    fn update_queues(&mut self, context: &ReconcilerContext) {
        let (now, keys) = (context.now, Some(list_keys(&self.prover.get_epochs())));
        if self.keys != keys {
            self.keys = keys;
            self.new_heights.insert_range(1..=self.queued_height);
        }
        if self.known_heights != *context.held_heights {
            let added_heights = context.held_heights.compute_difference(&self.known_heights);
            self.new_heights
                .extend(added_heights.compute_intersection(&(1..=self.queued_height).into()).iter_ranges());
            self.known_heights.clone_from(context.held_heights);
        }
        if let Some((_, height)) = self.settling.take_if(|(due_at, _)| *due_at <= now) {
            self.new_heights.insert_range(self.queued_height + 1..=height);
            self.queued_height = height;
        }
        if self.settling.is_none()
            && context.applied_height > self.queued_height
            && now >= self.next_settling_at
        {
            self.settling = Some((now + SETTLING_DELAY, context.applied_height));
            self.next_settling_at = now + CERTIFICATION_INTERVAL;
        }
        if now >= self.retry_at && !self.failed_heights.is_empty() {
            // Old heights that nobody can supply must not delay the retry of newer ones, so the highest go first again.
            self.retried_heights =
                self.retried_heights.compute_union(&std::mem::take(&mut self.failed_heights));
            self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
            self.retry_at = now + self.retry_delay;
        }
        for heights in [
            &mut self.new_heights,
            &mut self.failed_heights,
            &mut self.retried_heights,
            &mut self.suspect_heights,
        ] {
            heights.remove_range(0..=context.held_heights.get_first_height().unwrap_or(1) - 1);
            heights.merge_smallest_gaps(MAX_RANGES);
        }
    }

    fn select_next_window(&self, context: &ReconcilerContext) -> Option<(RangeInclusive<u64>, Priority)> {
        let newest = find_highest_heights(&self.new_heights, context);
        if let Some(heights) = newest.clone().filter(|_| self.count_jobs(&[Priority::Head]) == 0) {
            return Some((heights, Priority::Head));
        } else if !self.has_backlog_capacity() {
            return None;
        }
        let find_expiring =
            |queue, priority| Some((find_expiring_heights(queue, &self.prover, context)?, priority));
        // Heights that nobody can supply are retried for ever, so only one such job goes before the others.
        let retried = (self.count_jobs(&[Priority::Retry]) == 0)
            .then(|| find_expiring(&self.retried_heights, Priority::Retry));
        let expiring =
            find_expiring(&self.new_heights, Priority::Backlog).into_iter().chain(retried.flatten());
        (expiring.min_by_key(|(heights, _)| *heights.start()))
            .or(newest.map(|heights| (heights, Priority::Backlog)))
            .or_else(|| Some((find_highest_heights(&self.retried_heights, context)?, Priority::Retry)))
    }

    fn inspect_next_window(&mut self, context: &ReconcilerContext) -> io::Result<()> {
        let Some((heights, priority)) = self.select_next_window(context) else {
            return if self.has_backlog_capacity() { self.scrub_next_window(context) } else { Ok(()) };
        };
        let (queue, pause) = match priority {
            Priority::Retry => (&mut self.retried_heights, RETRY_PAUSE),
            _ => (&mut self.new_heights, FIRST_PAUSE),
        };
        queue.remove_range(heights.clone());
        self.paused_until = context.now + pause;
        self.start_job(context, heights.clone(), priority, *heights.start()).map(drop)
    }

    fn scrub_next_window(&mut self, context: &ReconcilerContext) -> io::Result<()> {
        let (due_at, height) = *self.scrub.get_or_insert((context.now + SCRUB_DELAY, u64::MAX));
        if context.now < due_at {
            return Ok(());
        }
        self.scrub = None;
        let remaining = HeightRanges::from(1..=height.min(self.queued_height));
        let Some(heights) = find_highest_heights(&remaining, context) else { return Ok(()) };
        let first_height = *heights.start();
        self.suspect_heights.insert_range(heights.clone());
        let outcome = self.start_job(context, heights, Priority::Retry, first_height);
        let read_duration =
            Duration::from_secs_f64(*outcome.as_ref().unwrap_or(&0) as f64 / SCRUB_BYTES_PER_S);
        self.scrub = Some((context.now + RETRY_PAUSE.max(read_duration), first_height - 1));
        outcome.map(drop)
    }

    /// Returns the size of the bodies that it has read.
    fn start_job(
        &mut self,
        context: &ReconcilerContext,
        heights: RangeInclusive<u64>,
        priority: Priority,
        start_height: u64,
    ) -> io::Result<u64> {
        // A client's read needs only `f + 1` signatures.
        let seeks_quorum = priority != Priority::Demanded && self.has_quorum_of_signers(context.claims);
        let targets = Targets::inspect_window(
            &self.prover,
            context,
            heights.clone(),
            &self.suspect_heights,
            seeks_quorum,
            priority == Priority::Retry,
        )
        .inspect_err(|_| self.failed_heights.insert_range(heights.clone()))?;
        if !targets.blocks.is_empty() {
            self.contradiction_check.add_heights(heights.clone());
        }
        self.suspect_heights.remove_range(heights);
        let read_bytes = targets.read_bytes;
        let mut job = Job::new(&self.prover, targets, priority, start_height, self.suspects);
        let outcome = job.advance_phase(&self.prover, context);
        match outcome {
            Ok(true) => self.jobs.push(job),
            _ => self.finish_job(context, &job, outcome.is_ok())?,
        }
        outcome.map(|_| read_bytes)
    }

    /// Releases the heights of the ended `job`, except those from the first to the last one that needs a departing member.
    fn record_release(&mut self, job: &Job) {
        let (targets, departing) = (&job.targets, self.departing_members);
        let released = job.get_inquiry().map(|inquiry| inquiry.list_released_heights(targets, departing));
        let needed_heights = targets.list_lacking_heights().compute_difference(&released.unwrap_or_default());
        let needed_heights = HeightRanges::from_iter(get_span(&needed_heights));
        self.released_heights.extend(targets.heights.compute_difference(&needed_heights).iter_ranges());
        self.failed_heights.extend(needed_heights.iter_ranges());
        while self.released_heights.count_ranges() > MAX_RANGES
            && let Some(lowest) = self
                .released_heights
                .get_first_height()
                .and_then(|first| self.released_heights.find_range(first))
        {
            self.released_heights.remove_range(lowest.clone());
            self.failed_heights.insert_range(lowest);
        }
    }

    fn finish_job(&mut self, context: &ReconcilerContext, job: &Job, has_succeeded: bool) -> io::Result<()> {
        let (now, targets) = (context.now, &job.targets);
        if has_succeeded && job.is_conclusive(&self.prover, context) {
            let heights = context.awaited_heights.compute_intersection(&targets.heights);
            self.completeness.settled_heights.extend(heights.iter_ranges());
        }
        self.contradicted_height =
            self.contradicted_height.into_iter().chain(targets.contradicted_height).min();
        if targets.has_progress {
            (self.paused_until, self.retry_delay) = (now, MIN_RETRY_DELAY);
            self.retry_at = self.retry_at.min(now + MIN_RETRY_DELAY);
        }
        self.suspects = job.holder_record.update_suspects(self.suspects);
        let inquiry = job.get_inquiry();
        let resultless_heights =
            inquiry.map(|inquiry| inquiry.list_resultless_heights(targets)).unwrap_or_default();
        // A learner outlasts the disks that have answered. A lost slot only makes it ask again.
        let is_learner = !self.departing_members.is_empty();
        for height in resultless_heights.iter_ranges().flatten().filter(|_| is_learner) {
            self.prover.log.read_summary(height)?.map(|block| self.prover.record_resultless_block(&block));
        }
        self.failed_heights
            .extend(get_span(&targets.list_incomplete_heights().compute_difference(&resultless_heights)));
        if job.priority == Priority::Demanded {
            self.denials.extend(inquiry.iter().flat_map(|inquiry| inquiry.iter_denials(targets)));
        } else if !self.departing_members.is_empty() {
            self.record_release(job);
        }
        let unobtained = targets.iter_unreadable().filter(|target| target.certified.is_some());
        self.unobtained_indexes
            .extend(unobtained.map(|target| target.summary.first_index..=target.summary.get_end_index() - 1));
        targets.list_damaged_heights().for_each(|height| self.suspect_heights.insert_range(height..=height));
        self.comparison.record_window(&self.prover, job.start_height, self.queued_height)
    }
}
