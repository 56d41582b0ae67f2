//! Obtains what the store lacks below the service's height: certificates with a quorum of current keys, results, and kept roots.
//!
//! Invariants:
//! - Only results that a certificate with `f + 1` current keys proves are stored, so any one holder can supply them.
//! - Results and roots of the peers need a quorum's signatures, or [`ReconcilerContext::confirms_epoch`].
//! - A peer's claims and responses can delay a window by the timeouts of its job, and start at most four jobs per second.
//! - A group without results causes no request and no read.
//!
//! Every height is inspected once after it is applied, after a start and after a change of keys; again while something is
//! lacking; and by the scrub, which also reads the bodies. A client's read goes first.
//! Memory: [`MAX_BACKGROUND_JOBS`] and [`MAX_DEMANDED_JOBS`] jobs, one comparison, and [`MAX_RANGES`] ranges per set of heights.

mod comparison;
mod completeness;
mod context;
mod contradictions;
mod job;
mod signing;
mod targets;
mod transfer;

use std::{io, ops::RangeInclusive, sync::Arc, time::Duration};

use stockade_types::{
    Digest, EpochChain, HeightRanges, Instant, MemberSet, PublicKey, ReplicaId, ResultRequest,
};

use self::{
    comparison::Comparison,
    completeness::Completeness,
    contradictions::ContradictionCheck,
    job::{Job, Priority},
    targets::Targets,
};
use crate::{ResultProver, certificates::get_window, serving::MAX_RESPONSE_BYTES};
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
    contradiction_check: ContradictionCheck,
    contradicted_height: Option<u64>,
}

fn list_keys(epochs: &EpochChain) -> (Digest, Vec<PublicKey>) {
    let newest = epochs.get_newest();
    (newest.signing_id, newest.epoch.members.iter().map(|member| member.public_key).collect())
}

/// Removes and returns the highest heights of `queue` that are held and consecutive, and lie in one window.
fn take_heights(queue: &mut HeightRanges, held_heights: &HeightRanges) -> Option<RangeInclusive<u64>> {
    queue.remove_range(0..=held_heights.get_first_height()? - 1);
    let highest = queue.compute_intersection(held_heights).iter_ranges().next_back()?;
    let heights = *highest.start().max(get_window(*highest.end()).start())..=*highest.end();
    queue.remove_range(heights.clone());
    Some(heights)
}

impl ResultReconciler {
    pub fn new(prover: Arc<ResultProver>) -> Self {
        Self {
            comparison: Comparison::new(&prover),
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
            contradicted_height: None,
        }
    }

    /// Returns each request with the peers that may answer it.
    pub fn list_needs(&self, claims: &ResultClaims) -> Vec<(ResultRequest, MemberSet)> {
        self.jobs
            .iter()
            .flat_map(|job| job.list_needs(claims))
            .chain(self.comparison.list_needs(claims))
            .chain(self.contradiction_check.list_needs())
            .collect()
    }

    /// Call it when a peer claims results that it did not claim before.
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

    pub fn restore_contradiction(&mut self, contradiction: Option<Contradiction>) {
        self.contradiction_check.contradiction = contradiction;
    }

    /// Returns whether only a new claim can cause work.
    pub fn is_idle(&self, claims: &ResultClaims) -> bool {
        claims.is_empty() && self.jobs.is_empty() && self.get_contradiction().is_none()
    }

    /// Returns when the next window may be inspected, if one is waiting.
    pub fn get_deadline(&self, context: &ReconcilerContext) -> Option<Instant> {
        let has_capacity =
            self.count_jobs(Priority::Background) < MAX_BACKGROUND_JOBS && !context.claims.is_empty();
        let queued =
            self.new_heights.compute_union(&self.retried_heights).compute_intersection(context.held_heights);
        (has_capacity && !queued.is_empty()).then_some(self.paused_until)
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
        self.contradiction_check.handle_response(peer, request, body);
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
        if self.jobs.iter().any(is_demanded) || self.count_jobs(Priority::Demanded) == MAX_DEMANDED_JOBS {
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
        if context.claims.is_empty() {
            return outcome;
        }
        self.update_queues(context);
        if context.now >= self.paused_until && self.count_jobs(Priority::Background) < MAX_BACKGROUND_JOBS {
            self.inspect_next_window(context)?;
        }
        outcome
    }

    fn count_jobs(&self, priority: Priority) -> usize {
        self.jobs.iter().filter(|job| job.priority == priority).count()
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
            heights.merge_smallest_gaps(MAX_RANGES);
        }
    }

    fn inspect_next_window(&mut self, context: &ReconcilerContext) -> io::Result<()> {
        let (now, held_heights) = (context.now, context.held_heights);
        let (heights, pause) = if let Some(heights) = take_heights(&mut self.new_heights, held_heights) {
            (heights, FIRST_PAUSE)
        } else if let Some(heights) = take_heights(&mut self.retried_heights, held_heights) {
            (heights, RETRY_PAUSE)
        } else {
            return self.scrub_next_window(context);
        };
        self.paused_until = now + pause;
        self.start_job(context, heights.clone(), Priority::Background, *heights.start()).map(drop)
    }

    fn scrub_next_window(&mut self, context: &ReconcilerContext) -> io::Result<()> {
        let (due_at, height) = *self.scrub.get_or_insert((context.now + SCRUB_DELAY, u64::MAX));
        if context.now < due_at {
            return Ok(());
        }
        self.scrub = None;
        let mut remaining = HeightRanges::from(1..=height.min(self.queued_height));
        let Some(heights) = take_heights(&mut remaining, context.held_heights) else { return Ok(()) };
        let first_height = *heights.start();
        self.suspect_heights.insert_range(heights.clone());
        let outcome = self.start_job(context, heights, Priority::Background, first_height);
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
        let seeks_quorum = priority == Priority::Background && self.has_quorum_of_signers(context.claims);
        let targets = Targets::inspect_window(
            &self.prover,
            context,
            heights.clone(),
            &self.suspect_heights,
            seeks_quorum,
        )
        .inspect_err(|_| self.failed_heights.insert_range(heights.clone()))?;
        if !targets.blocks.is_empty() {
            self.contradiction_check.add_heights(&self.prover, heights.clone());
        }
        self.suspect_heights.remove_range(heights);
        let read_bytes = targets.read_bytes;
        let mut job = Job::new(&self.prover, targets, priority, start_height);
        let outcome = job.advance_phase(&self.prover, context);
        match outcome {
            Ok(true) => self.jobs.push(job),
            _ => self.finish_job(context, &job, outcome.is_ok())?,
        }
        outcome.map(|_| read_bytes)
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
        if let Some(heights) = targets.get_incomplete_heights() {
            self.failed_heights.insert_range(heights);
        }
        targets.list_damaged_heights().for_each(|height| self.suspect_heights.insert_range(height..=height));
        self.comparison.record_window(&self.prover, job.start_height, self.queued_height)
    }
}
