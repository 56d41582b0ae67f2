//! An open-loop load generator.
//!
//! Invariant: messages are created at their scheduled times whatever the group does. Latency runs from the
//! scheduled time to the verified receipt, so it includes retries and the generator's own lateness, and a
//! message that is never saved counts as infinite.
//! Memory: the client's `max_pending_bytes` and three histograms per shard.

mod generator;
mod outcome;
mod recorder;
mod report;
mod schedule;

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use generator::{Generator, MAX_SHARDS, spawn_submitter};
use rand::Rng;
pub use report::LoadReport;
use report::Tally;
pub use schedule::{ConstantLoad, ScheduledMessage};
use stockade_types::MAX_PAYLOAD_BYTES;
use tokio::sync::watch;

pub use crate::delay_line::LinkDelays;
use crate::{Client, mutex::lock};
pub use outcome::MessageOutcome;
use recorder::{Progress, Recorder, Totals};

/// Payloads are slices of a random buffer, at one of this many offsets. Nonces make every message distinct.
const PAYLOAD_OFFSET_COUNT: usize = 1 << 16;

/// A running load. Dropping it stops the generator.
pub struct LoadRun {
    progress: Arc<Progress>,
    is_running: watch::Receiver<()>,
}

/// Starts offering `schedule`, whose offsets are in ascending order and relative to now, from a new thread.
/// The load has its own connections, and shares the options and the verified proofs of `client`.
/// Payload sizes are capped at 2 MiB. `handle_outcome` runs once per message, on several threads at once, and must
/// not block.
pub fn start_load(
    client: &Client,
    schedule: impl IntoIterator<Item = ScheduledMessage, IntoIter: Send + 'static>,
    handle_outcome: impl Fn(&MessageOutcome) + Send + Sync + 'static,
) -> LoadRun {
    start_batched_load(client, schedule, move |outcomes| outcomes.iter().for_each(&handle_outcome))
}

/// Like [`start_load`], but passes the outcomes that are ready together, so that a handler takes its lock once for all.
pub fn start_batched_load(
    client: &Client,
    schedule: impl IntoIterator<Item = ScheduledMessage, IntoIter: Send + 'static>,
    handle_outcomes: impl Fn(&[MessageOutcome]) + Send + Sync + 'static,
) -> LoadRun {
    start_located_load(client, schedule, None, handle_outcomes)
}

/// Like [`start_batched_load`], for a network without delays. The client of each message without duplicates is located at
/// its `entry`: `delays` apply to each attempt at another replica, and to that attempt's result.
pub fn start_located_load(
    client: &Client,
    schedule: impl IntoIterator<Item = ScheduledMessage, IntoIter: Send + 'static>,
    delays: Option<LinkDelays>,
    handle_outcomes: impl Fn(&[MessageOutcome]) + Send + Sync + 'static,
) -> LoadRun {
    let mut payloads = vec![0; MAX_PAYLOAD_BYTES + PAYLOAD_OFFSET_COUNT];
    rand::rng().fill_bytes(&mut payloads);
    let (taken, recent) = (Tally::new(), (0..=MAX_SHARDS).map(|_| Mutex::new(Tally::new())).collect());
    let (schedule, started_at) = (schedule.into_iter(), Instant::now());
    let totals = Mutex::new(Totals { taken, taken_at: started_at, schedule_duration: None });
    let progress = Arc::new(Progress { started_at, is_stopped: AtomicBool::new(false), totals, recent });
    let (sender, is_running) = watch::channel(());
    let handle_outcomes = Box::new(handle_outcomes);
    let recorder =
        Recorder { progress: progress.clone(), payloads, delays, handle_outcomes, _is_running: sender };
    spawn_submitter("load-schedule", client, recorder.into(), 0, move |submitter| {
        Generator::new(submitter).offer_schedule(schedule)
    });
    LoadRun { progress, is_running }
}

impl LoadRun {
    /// Returns the time to which the schedule's offsets are relative.
    pub fn get_start_time(&self) -> Instant {
        self.progress.started_at
    }

    /// Returns the offers and outcomes since the previous call, for live progress.
    pub fn take_interval(&self) -> LoadReport {
        let (mut totals, mut interval) = (lock(&self.progress.totals), Tally::new());
        let duration = std::mem::replace(&mut totals.taken_at, Instant::now()).elapsed();
        for recent in &self.progress.recent {
            let empty = Tally::new();
            let recent = std::mem::replace(&mut *lock(recent), empty);
            interval.add_tally(&recent);
        }
        totals.taken.add_tally(&interval);
        LoadReport { pending_count: totals.taken.get_pending_count(), ..interval.to_report(duration) }
    }

    /// Returns the offers and outcomes since the start. Rates are per second of the schedule.
    pub fn get_total(&self) -> LoadReport {
        let totals = lock(&self.progress.totals);
        let mut total = totals.taken.clone();
        self.progress.recent.iter().for_each(|recent| total.add_tally(&lock(recent)));
        total.to_report(totals.schedule_duration.unwrap_or_else(|| self.progress.started_at.elapsed()))
    }

    /// Skips the rest of the schedule. Pending messages still complete.
    pub fn stop_offering(&self) {
        self.progress.is_stopped.store(true, Ordering::Relaxed);
    }

    /// Returns whether the schedule has ended and every message has its outcome.
    pub fn is_finished(&self) -> bool {
        self.is_running.has_changed().is_err()
    }

    /// Waits until [`Self::is_finished`], and returns [`Self::get_total`]. It is safe to cancel.
    pub async fn wait_until_finished(&self) -> LoadReport {
        // Nothing is ever sent, so this returns when the recorder is dropped.
        let _ = self.is_running.clone().changed().await;
        self.get_total()
    }
}

impl Drop for LoadRun {
    fn drop(&mut self) {
        self.stop_offering();
    }
}
