//! The thread that feeds stored blocks and clients' queries to the service.
//!
//! Invariants:
//! - The service gets exactly the block after the height that it last reported or applied, or a certified snapshot
//!   above that height if the block is pruned, stays damaged or unconfirmed, or has an earlier `service_version` that the
//!   service lacks. Without such a snapshot, the unconfirmed records of a log that starts at height 1 are derived by execution.
//! - A service without state restores a confirmed snapshot if the disk has one, so a restart costs no replay of the whole
//!   log, and the blocks below that snapshot never run under another release. [`ReplayPin`] can select an earlier one.
//! - A service whose state is of another group, or above the log, gets nothing.
//! - A service that has contradicted a stored result gets no further block.
//! - While the log ends with a recovery, the service passes the height of a required snapshot only once that is stored.
//!
//! Memory: one block with its results, and one [`LogExecutor`] during that execution.

mod blocks;
mod local_snapshots;
mod missed_results;
mod queries;
mod replay_pin;
mod snapshots;
mod state_origin;
#[cfg(test)]
pub(super) mod tests;
mod versions;

use std::{
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use stockade_recovery::LogExecutor;
use stockade_replica::ServiceInput;
use stockade_results::ResultRecorder;
use stockade_storage::Reader;
use stockade_types::{Digest, EpochChain};

pub use self::state_origin::mark_service_unchecked;
pub(super) use self::{
    local_snapshots::LocalSnapshots, queries::OVERSIZED_ANSWER, replay_pin::ReplayPin,
    state_origin::StateOrigin,
};
use super::{
    Application, ServiceState, lock,
    progress::Progress,
    results::Results,
    snapshots::{SnapshotJobs, SnapshotStore},
    state::Outage,
};
use crate::notifier::Notifier;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The longest wait for storage before the thread checks whether it should stop.
const STORAGE_TIMEOUT: Duration = Duration::from_millis(100);
/// Blocks, queries and the stop request end this wait early.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(30);

/// How the service's state relates to the stored results.
#[derive(Default)]
pub(super) struct ResultHistory {
    /// The service has applied every block above this height in this process, so their results are stored or compared.
    base_height: u64,
    /// Whether the service was reset after it had diverged, and has restored no snapshot since.
    is_repairing: bool,
}

pub(super) struct Applier {
    pub application: Arc<dyn Application>,
    pub group_id: Digest,
    pub reader: Reader,
    pub store: Arc<SnapshotStore>,
    pub jobs: SnapshotJobs,
    pub progress: Arc<Progress>,
    pub notifier: Notifier,
    /// The next block's height, and since when it has been unreadable or unsupported.
    pub blocked_since: Option<(u64, Instant)>,
    pub executor: LogExecutor,
    pub results: Arc<Results>,
    pub recorder: ResultRecorder,
    /// The event loop replaces it before it delivers a block that closes an epoch.
    pub epochs: Arc<Mutex<EpochChain>>,
    /// What the current connection of the service was last told.
    pub announced_version: Option<u64>,
    pub result_history: ResultHistory,
    pub local_snapshots: LocalSnapshots,
    pub replay_pin: ReplayPin,
    pub state_origin: StateOrigin,
}

impl Applier {
    pub fn run_until_stopped(mut self) {
        self.progress.applier_thread.get_or_init(thread::current);
        let mut logged: Option<(ServiceState, Instant)> = None;
        while self.progress.is_running() {
            let Err(outage) = self.attach_service().and_then(|()| self.apply_blocks()) else { return };
            if logged.is_none_or(|(state, at)| state != outage.state || at.elapsed() >= ERROR_LOG_INTERVAL) {
                logged = Some((outage.state, Instant::now()));
                tracing::warn!("{}; the replica replies busy and retries", outage.message);
            }
            lock(&self.progress.health).outage = Some(outage);
            self.results.changes.send_replace(());
            thread::sleep(RETRY_DELAY);
        }
    }

    /// Asks for the service's height, and checks that its state is a prefix of this replica's log.
    fn attach_service(&mut self) -> Result<(), Outage> {
        let describe_error = |error| Outage::new(ServiceState::Down, format!("the service is down: {error}"));
        let group_id = self.application.bind_group(self.group_id).map_err(describe_error)?;
        if group_id != self.group_id {
            let message =
                format!("the service holds the state of group {group_id}, not of group {}", self.group_id);
            return Err(Outage::new(ServiceState::Foreign, message));
        }
        let height = self.application.get_applied_height().map_err(describe_error)?;
        let findings = self.progress.get_findings();
        let is_contradicted = findings.is_contradicted();
        let is_repair = height == 0 && (is_contradicted || findings.mismatch_height.is_some());
        self.result_history.is_repairing |= is_repair;
        // After a differing replay alone, a follower's snapshot is older than that replay, and may be its only one.
        if is_repair && (is_contradicted || self.results.prover.get_signer().is_some()) {
            self.local_snapshots.delete_all();
        }
        self.local_snapshots.record_new_connection();
        if height != self.recorder.get_height() {
            self.result_history.base_height = height;
        }
        if height < self.progress.get_applied_height() {
            self.forget_state_above(height)?;
        }
        self.progress.set_applied_height(height);
        self.load_supported_versions()?;
        let runtime_version = self.application.get_runtime_version();
        let (log_height, mut health) = (self.progress.get_delivered_height(), lock(&self.progress.health));
        health.runtime_version = runtime_version;
        health.foreign_height.take_if(|foreign_height| *foreign_height != height);
        if health.foreign_height.is_some() {
            let message = format!(
                "the service reported height {height} before the group had reached it, so its state comes from another \
                 group or log; reset its state"
            );
            return Err(Outage::new(ServiceState::Foreign, message));
        }
        if height > log_height {
            let message = format!("the service's height {height} is above the log's height {log_height}");
            return Err(Outage::new(ServiceState::Ahead, message));
        }
        let is_resolved = |mismatch_height: &mut u64| {
            height < *mismatch_height || self.results.store.is_withdrawn(*mismatch_height)
        };
        health.mismatch_height.take_if(is_resolved);
        if let Some(mismatch_height) = health.mismatch_height {
            return Err(blocks::describe_mismatch(mismatch_height, health.unconfirmed_height));
        }
        health.unconfirmed_height = None;
        drop(health);
        let epochs = lock(&self.epochs).clone();
        self.state_origin.check_height(height, &epochs)?;
        self.results.record_skipped_height(height);
        self.recover_missed_results(height)?;
        let height = self.progress.get_applied_height();
        // A snapshot may replace the blocks whose version the service lacks.
        let may_restore = height == 0 || self.find_last_unsupported_height().is_some();
        self.announce_version(height + 1).or_else(|outage| if may_restore { Ok(()) } else { Err(outage) })?;
        // Only the next block or snapshot ends these states.
        let lasting_states =
            [ServiceState::Failing, ServiceState::Restoring, ServiceState::UnsupportedVersion];
        if lock(&self.progress.health)
            .outage
            .take_if(|outage| !lasting_states.contains(&outage.state))
            .is_some()
        {
            tracing::info!(applied_height = height, "the service is attached");
        }
        Ok(())
    }

    /// Only `height` 0 ends a dispute, since the service may have stored any later state after it diverged.
    fn forget_state_above(&mut self, height: u64) -> Result<(), Outage> {
        self.recorder.reset_chain();
        self.results.set_next_index(None);
        if height > 0 {
            return Ok(());
        }
        let refuted_height = lock(&self.progress.health).get_refuted_height();
        if let Some(first_height) = refuted_height {
            let heights = self
                .results
                .prover
                .suspend_unconfirmed_results(first_height)
                .map_err(blocks::describe_store_failure)?;
            tracing::warn!(
                ?heights,
                "suspended the results from a refuted one on, until the members confirm them"
            );
            self.results.fetch_queue.wake_thread();
        }
        let mut health = lock(&self.progress.health);
        health.obsolete_snapshot_height = health.catch_up.disputed_snapshot_height;
        // The replica reports only changes, and may not have reported a stored finding yet.
        (health.catch_up.diverged_height, health.catch_up.refuted_height) = (None, None);
        drop(health);
        self.notifier.send_service_input(ServiceInput::ServiceReset);
        Ok(())
    }

    /// Returns `Ok` once the thread should stop.
    fn apply_blocks(&mut self) -> Result<(), Outage> {
        let mut parent_timestamp_ms = None;
        while self.progress.is_running() {
            let height = self.progress.get_applied_height() + 1;
            let version_check = self.announce_version(height);
            if version_check.is_ok() {
                self.answer_queries(height - 1);
                self.update_follower_snapshot(height - 1);
            }
            self.poll_replay_pin();
            // The required checkpoints are added before the applier is resumed.
            let is_paused = self.progress.is_paused();
            if self.progress.has_required_checkpoint(height - 1) {
                self.create_due_snapshot(height - 1, None)?;
                lock(&self.progress.health).outage = None;
                continue;
            }
            if self.progress.get_delivered_height() < height || is_paused {
                let pause = lock(&self.progress.queries).get_pause(Instant::now());
                thread::park_timeout(if pause.is_zero() { IDLE_TIMEOUT } else { pause });
                continue;
            }
            if !self.reader.wait_for_height(height, STORAGE_TIMEOUT) {
                continue;
            }
            parent_timestamp_ms = match self.read_next_block(height) {
                Ok(_) if height == 1 && self.restore_initial_state() => None,
                Ok(block) => match version_check {
                    Ok(()) => self
                        .apply_block(&block, parent_timestamp_ms)
                        .map(|()| Some(block.summary.timestamp_ms))?,
                    Err(outage) => self.skip_unsupported_blocks(height, outage).map(|()| None)?,
                },
                Err(_) if height == 1 && self.restore_pinned_snapshot() => None,
                Err(error) => self.restore_snapshot(height, error).map(|()| None)?,
            };
            if self.blocked_since.take().is_some() {
                self.notifier.send_service_input(ServiceInput::NeedSnapshot(None));
            }
            lock(&self.progress.health).outage = None;
            self.results.changes.send_replace(());
        }
        Ok(())
    }
}
