//! What the applier's thread, the event loop and the API share about the service.
//!
//! Invariant: no lock is held during a call of the service.
//! Memory: [`MAX_PENDING_CHECKPOINTS`] checkpoints, one report per member, and the bound of [`QueryQueue`].

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread::Thread,
    time::{Duration, Instant},
};

use stockade_replica::{CatchUpStatus, ServiceBacklog, ServiceEstimate, SnapshotSource};
use stockade_results::Contradiction;
use stockade_types::{DeliverySummary, HeightRanges, ReplicaId};

use super::{ServiceConfig, ServiceState, findings::Findings, lock, query_queue::QueryQueue, state::Outage};

/// A service that is further behind skips the older snapshots.
const MAX_PENDING_CHECKPOINTS: usize = 2;
/// A service that takes longer for a block counts as down. An idle group would take minutes to show it as lag.
pub(super) const APPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// After a failed admission the replica replies busy for this long, and then tries again.
const ADMISSION_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The results that only a reset of the service can recompute.
#[derive(Clone, Debug)]
pub(super) struct MissedResults {
    pub heights: HeightRanges,
    /// The reset service replays the blocks from this height.
    pub first_replayed_height: u64,
}

#[derive(Debug, Default)]
pub(super) struct Health {
    /// The applier's last error. It lasts until the service gets past its cause.
    pub outage: Option<Outage>,
    /// When the service was given the block that it is applying.
    pub applying_since: Option<Instant>,
    pub admission_failure: Option<(Instant, String)>,
    /// An applied height that the group had not reached when the service reported it.
    pub foreign_height: Option<u64>,
    /// The service has applied the block at this height with other results than the stored ones.
    pub mismatch_height: Option<u64>,
    /// Beside `mismatch_height`: the stored results from this lower height on were neither compared nor signed by a quorum.
    pub unconfirmed_height: Option<u64>,
    /// It concerns the stored results, so a reset of the service ends it only by withdrawing them.
    pub contradiction: Option<Contradiction>,
    pub runtime_version: Option<String>,
    /// In ascending order; at most `MAX_SUPPORTED_VERSIONS`.
    pub supported_versions: Vec<u64>,
    pub catch_up: CatchUpStatus,
    /// A disputed snapshot of a state that the service has since discarded.
    pub obsolete_snapshot_height: Option<u64>,
    pub missed_results: Option<MissedResults>,
}

impl Health {
    /// Returns a height at which `f + 1` members had another state than the one from which the service's state derives.
    pub fn get_disputed_height(&self) -> Option<u64> {
        let is_relevant = |height: &u64| Some(*height) != self.obsolete_snapshot_height;
        self.catch_up.diverged_height.or(self.catch_up.disputed_snapshot_height.filter(is_relevant))
    }

    /// Returns a height at which `f + 1` members had another state digest or other results.
    pub fn get_diverged_height(&self) -> Option<u64> {
        self.catch_up.diverged_height.or(self.contradiction.map(|found| found.first_height))
    }

    /// Returns the lowest height from which the results may be those that a quorum has refuted.
    pub fn get_refuted_height(&self) -> Option<u64> {
        let contradicted_height = self.contradiction.and_then(|found| found.refuted_height);
        self.catch_up.refuted_height.into_iter().chain(contradicted_height).min()
    }
}

#[derive(Debug)]
pub(super) struct Progress {
    max_lag_blocks: u64,
    max_lag_ms: u64,
    /// The event loop has passed on every checkpoint up to this height.
    delivered_height: AtomicU64,
    applied_height: AtomicU64,
    /// At a follower: a service that loses its state replays the blocks from this height.
    pub first_replayed_height: AtomicU64,
    is_stopped: AtomicBool,
    /// Whether the applier must not begin a block.
    is_paused: AtomicBool,
    checkpoints: Mutex<BTreeMap<u64, Arc<SnapshotSource>>>,
    pub applier_thread: OnceLock<Thread>,
    pub health: Mutex<Health>,
    pub backlog: Mutex<ServiceBacklog>,
    pub queries: Mutex<QueryQueue>,
    /// The epoch and timestamp of the newest block for which the service has reported each member.
    pub reports: Mutex<BTreeMap<ReplicaId, (u64, u64)>>,
}

impl Progress {
    pub fn new(config: &ServiceConfig, delivered_height: u64, findings: Findings) -> Self {
        let outage = Outage::new(ServiceState::Down, "the service has not reported its height yet".into());
        let Findings {
            diverged_height,
            refuted_height,
            mismatch_height,
            unconfirmed_height,
            foreign_height,
            contradiction,
        } = findings;
        let catch_up = CatchUpStatus { diverged_height, refuted_height, ..CatchUpStatus::default() };
        Self {
            max_lag_blocks: config.max_lag_blocks.get(),
            max_lag_ms: config.max_lag_ms.get(),
            delivered_height: delivered_height.into(),
            // A service that reports a lower height has been reset.
            applied_height: diverged_height
                .or(contradiction.map(|found| found.first_height))
                .unwrap_or(0)
                .into(),
            first_replayed_height: 1.into(),
            is_stopped: AtomicBool::default(),
            is_paused: AtomicBool::default(),
            checkpoints: Mutex::default(),
            applier_thread: OnceLock::new(),
            health: Mutex::new(Health {
                outage: Some(outage),
                foreign_height,
                mismatch_height,
                unconfirmed_height,
                contradiction,
                catch_up,
                ..Health::default()
            }),
            backlog: Mutex::default(),
            queries: Mutex::default(),
            reports: Mutex::default(),
        }
    }

    pub fn wake_applier(&self) {
        self.applier_thread.get().map(Thread::unpark);
    }

    pub fn stop_applier(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.wake_applier();
    }

    /// Waits up to [`APPLY_TIMEOUT`] for the block that is being applied, so that it cannot overlap the calls of the
    /// replica's next process.
    pub fn wait_for_applied_block(&self) {
        while lock(&self.health).applying_since.is_some_and(|since| since.elapsed() < APPLY_TIMEOUT) {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn get_findings(&self) -> Findings {
        let health = lock(&self.health);
        let Health { mismatch_height, unconfirmed_height, foreign_height, contradiction, .. } = *health;
        let CatchUpStatus { diverged_height, refuted_height, .. } = health.catch_up;
        Findings {
            diverged_height,
            refuted_height,
            mismatch_height,
            unconfirmed_height,
            foreign_height,
            contradiction,
        }
    }

    pub fn set_contradiction(&self, contradiction: Option<Contradiction>) {
        let previous = std::mem::replace(&mut lock(&self.health).contradiction, contradiction);
        if let (None, Some(Contradiction { first_height, .. })) = (previous, contradiction) {
            tracing::error!(
                height = first_height,
                "f + 1 members have other results, so the service is diverged"
            );
        }
    }

    /// Returns whether `f + 1` members contradict stored results at or below `height`.
    pub fn has_contradiction_up_to(&self, height: u64) -> bool {
        lock(&self.health).contradiction.is_some_and(|found| found.first_height <= height)
    }

    /// Returns whether the service's state is foreign, or `f + 1` members contradict it or its stored results.
    pub fn is_disputed(&self) -> bool {
        let health = lock(&self.health);
        health.get_disputed_height().is_some()
            || health.foreign_height.is_some()
            || health.contradiction.is_some()
    }

    /// A disputed service creates no snapshot, so its last one keeps blocks only while the disk has spare space, and
    /// none if the reset will delete it. The applier may be in an outage then, and cannot decide that.
    pub fn get_first_replayed_height(&self, has_spare_space: bool) -> u64 {
        let is_waived = self.get_findings().is_contradicted() || (!has_spare_space && self.is_disputed());
        match is_waived && !stockade_types::is_bug_planted("diverged_follower_stops_pruning") {
            true => u64::MAX,
            false => self.first_replayed_height.load(Ordering::Relaxed),
        }
    }

    pub fn is_running(&self) -> bool {
        !self.is_stopped.load(Ordering::Relaxed)
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused.load(Ordering::Acquire)
    }

    pub fn set_paused(&self, is_paused: bool) {
        if self.is_paused.swap(is_paused, Ordering::Release) {
            self.wake_applier();
        }
    }

    pub fn get_delivered_height(&self) -> u64 {
        self.delivered_height.load(Ordering::Acquire)
    }

    pub fn set_delivered_height(&self, height: u64) {
        self.delivered_height.store(height, Ordering::Release);
        self.wake_applier();
    }

    pub fn get_applied_height(&self) -> u64 {
        self.applied_height.load(Ordering::Relaxed)
    }

    pub fn set_applied_height(&self, height: u64) {
        lock(&self.backlog).reset_position();
        self.applied_height.store(height, Ordering::Relaxed);
    }

    /// See [`ServiceBacklog::record_applied_block`].
    pub fn record_applied_block(&self, summary: &DeliverySummary, duration: Duration) {
        lock(&self.backlog).record_applied_block(summary, duration);
        self.applied_height.store(summary.height, Ordering::Relaxed);
    }

    /// Returns the load that the replica states for its service.
    pub fn get_capacity(&self) -> ServiceEstimate {
        let (health, max_lag) = (lock(&self.health), Duration::from_millis(self.max_lag_ms));
        let applying_duration = health.applying_since.map_or(Duration::ZERO, |since| since.elapsed());
        match health.outage {
            Some(_) => lock(&self.backlog).get_outage_estimate(max_lag),
            None => lock(&self.backlog).get_estimate(applying_duration, max_lag, self.max_lag_blocks),
        }
    }

    pub fn set_catch_up_status(&self, status: CatchUpStatus) {
        lock(&self.health).catch_up = status;
    }

    pub fn add_checkpoint(&self, checkpoint: Arc<SnapshotSource>) {
        let mut checkpoints = lock(&self.checkpoints);
        checkpoints.insert(checkpoint.height, checkpoint);
        if checkpoints.len() > MAX_PENDING_CHECKPOINTS {
            checkpoints.pop_first();
        }
    }

    pub fn has_required_checkpoint(&self, height: u64) -> bool {
        lock(&self.checkpoints).get(&height).is_some_and(|checkpoint| checkpoint.is_required)
    }

    pub fn take_checkpoint(&self, height: u64) -> Option<Arc<SnapshotSource>> {
        lock(&self.checkpoints).remove(&height)
    }

    /// Returns `None` if the service is current.
    pub fn find_outage(&self) -> Option<Outage> {
        let (health, applied_height) = (lock(&self.health), self.get_applied_height());
        let lag_blocks = self.get_delivered_height().saturating_sub(applied_height);
        let lag_ms = lock(&self.backlog).get_lag().as_millis() as u64;
        let admission_failure = health.admission_failure.as_ref();
        let (state, message) = if let Some(outage) = &health.outage {
            return Some(outage.clone());
        } else if let Some(height) = health.catch_up.diverged_height {
            let runtime = health.runtime_version.as_ref().map_or(";".to_owned(), |version| {
                format!(
                    ", or a runtime other than {version}; if the members' runtimes differ, give all the same one and \
                     reset nothing, since the services continue once a quorum agrees; otherwise"
                )
            });
            let message = format!(
                "the service has diverged: at height {height}, f + 1 members had another state digest or other \
                 results{runtime} go back to the rules that wrote the group's results, and only then reset its state"
            );
            (ServiceState::Diverged, message)
        } else if let Some(Contradiction { first_height: height, .. }) = health.contradiction {
            let message = format!(
                "the service has diverged: at height {height}, f + 1 members had another state digest or other results \
                 than the stored ones; go back to the rules that wrote the group's results, and only then reset its \
                 state. If the stored ones are right, it continues once those members have withdrawn theirs; see \
                 `stockade replica withdraw-results --help`"
            );
            (ServiceState::Diverged, message)
        } else if health.applying_since.is_some_and(|since| since.elapsed() > APPLY_TIMEOUT) {
            let (height, timeout_s) = (applied_height + 1, APPLY_TIMEOUT.as_secs());
            (
                ServiceState::Down,
                format!("the service has not applied the block at height {height} in {timeout_s} s"),
            )
        } else if lag_blocks > self.max_lag_blocks {
            let limit = self.max_lag_blocks;
            let message =
                format!("the service is {lag_blocks} blocks behind, and service.max_lag_blocks is {limit}");
            (ServiceState::Lagging, message)
        } else if lag_ms > self.max_lag_ms {
            let limit = self.max_lag_ms;
            (
                ServiceState::Lagging,
                format!("the service is {lag_ms} ms behind, and service.max_lag_ms is {limit}"),
            )
        } else {
            let (_, error) = admission_failure.filter(|(at, _)| at.elapsed() < ADMISSION_RETRY_DELAY)?;
            (ServiceState::Failing, format!("the service fails to screen messages: {error}"))
        };
        Some(Outage::new(state, message))
    }
}
