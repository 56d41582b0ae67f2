//! An open-loop load generator.
//!
//! Invariant: messages are created at their scheduled times whatever the group does. Latency runs from the
//! scheduled time to the verified receipt, so it includes retries and the generator's own lateness, and a
//! message that is never saved counts as infinite.
//! Memory: the client's `max_pending_bytes` and a few histograms.

mod report;
mod schedule;

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use rand::Rng;
pub use report::LoadReport;
use report::Tally;
pub use schedule::{ConstantLoad, ScheduledMessage};
use stockade_types::{MAX_PAYLOAD_BYTES, Message};
use tokio::sync::watch;

use crate::{Client, SubmitOptions, SubmitOutcome, group::lock, submission::Submission};

/// Messages that fall due within this time share one wake-up and, per replica, one packet.
const MIN_SLEEP: Duration = Duration::from_millis(1);
const MAX_SLEEP: Duration = Duration::from_millis(50);
const MAX_BATCH_MESSAGES: usize = 2048;
/// Payloads are slices of a random buffer, at one of this many offsets. Nonces make every message distinct.
const PAYLOAD_OFFSET_COUNT: usize = 1 << 16;

#[derive(Clone, Debug)]
pub struct MessageOutcome {
    /// The message's position in the schedule.
    pub sequence: u64,
    pub scheduled: ScheduledMessage,
    /// From the scheduled time to the verified receipt or the final error.
    pub latency: Duration,
    /// From the scheduled time until the generator had created the message.
    pub lateness: Duration,
    pub outcome: SubmitOutcome,
}

struct Tallies {
    total: Tally,
    /// Added to `total` when it is taken.
    interval: Tally,
    interval_started_at: Instant,
    /// When the schedule ended, relative to the start.
    schedule_duration: Option<Duration>,
}

type OutcomeHandler = Box<dyn FnMut(&MessageOutcome) + Send>;

/// Shared by the generator and all pending messages. Dropping it closes `_is_running`.
struct Recorder {
    started_at: Instant,
    tallies: Arc<Mutex<Tallies>>,
    handle_outcome: Mutex<OutcomeHandler>,
    _is_running: watch::Sender<()>,
}

/// A running load. Dropping it stops the generator.
pub struct LoadRun {
    started_at: Instant,
    tallies: Arc<Mutex<Tallies>>,
    is_stopped: Arc<AtomicBool>,
    is_running: watch::Receiver<()>,
}

/// Starts offering `schedule`, whose offsets are in ascending order and relative to now, from a new thread.
/// Payload sizes are capped at 2 MiB. `handle_outcome` runs once per message, on the client's task, and must
/// not block.
pub fn start_load(
    client: &Client,
    schedule: impl IntoIterator<Item = ScheduledMessage, IntoIter: Send + 'static>,
    handle_outcome: impl FnMut(&MessageOutcome) + Send + 'static,
) -> LoadRun {
    client.open_connections();
    let mut payloads = vec![0; MAX_PAYLOAD_BYTES + PAYLOAD_OFFSET_COUNT];
    rand::rng().fill_bytes(&mut payloads);
    let (schedule, started_at) = (schedule.into_iter(), Instant::now());
    let tallies = Tallies {
        total: Tally::new(),
        interval: Tally::new(),
        interval_started_at: started_at,
        schedule_duration: None,
    };
    let (sender, is_running) = watch::channel(());
    let run = LoadRun {
        started_at,
        tallies: Arc::new(Mutex::new(tallies)),
        is_stopped: Arc::default(),
        is_running,
    };
    let recorder = Arc::new(Recorder {
        started_at,
        tallies: run.tallies.clone(),
        handle_outcome: Mutex::new(Box::new(handle_outcome)),
        _is_running: sender,
    });
    let generator =
        Generator { client: client.clone(), recorder, is_stopped: run.is_stopped.clone(), payloads };
    std::thread::spawn(move || generator.offer_schedule(schedule));
    run
}

struct Generator {
    client: Client,
    recorder: Arc<Recorder>,
    is_stopped: Arc<AtomicBool>,
    payloads: Vec<u8>,
}

impl Generator {
    fn offer_schedule(&self, schedule: impl Iterator<Item = ScheduledMessage>) {
        let mut schedule = (0..).zip(schedule).peekable();
        while !self.is_stopped.load(Ordering::Relaxed)
            && let Some((_, next)) = schedule.peek()
        {
            let elapsed = self.recorder.started_at.elapsed();
            if next.offset > elapsed {
                std::thread::sleep((next.offset - elapsed).clamp(MIN_SLEEP, MAX_SLEEP));
                continue;
            }
            let expires_at_ms = self.client.choose_expiry_ms();
            let (submissions, latenesses): (Vec<_>, Vec<_>) =
                std::iter::from_fn(|| schedule.next_if(|(_, next)| next.offset <= elapsed))
                    .take(MAX_BATCH_MESSAGES)
                    .map(|(sequence, scheduled)| self.create_submission(sequence, scheduled, expires_at_ms))
                    .unzip();
            lock(&self.recorder.tallies).interval.record_offers(&latenesses);
            if !self.client.queue_submissions(submissions) {
                break;
            }
            let is_caught_up = latenesses.len() < MAX_BATCH_MESSAGES;
            let spent = self.recorder.started_at.elapsed() - elapsed;
            if is_caught_up && spent < MIN_SLEEP {
                std::thread::sleep(MIN_SLEEP - spent);
            }
        }
        lock(&self.recorder.tallies).schedule_duration = Some(self.recorder.started_at.elapsed());
    }

    fn create_submission(
        &self,
        sequence: u64,
        scheduled: ScheduledMessage,
        expires_at_ms: u64,
    ) -> (Submission, Duration) {
        let nonce: [u8; 16] = rand::random();
        let payload = &self.payloads[usize::from(u16::from_le_bytes([nonce[0], nonce[1]]))..];
        let payload = &payload[..scheduled.payload_bytes.min(MAX_PAYLOAD_BYTES)];
        let message = Message::new(self.client.get_group_id(), &nonce, expires_at_ms, payload)
            .expect("nonce and payload are within their limits");
        let recorder = self.recorder.clone();
        let lateness = recorder.started_at.elapsed().saturating_sub(scheduled.offset);
        let handle_outcome = Box::new(move |outcome| {
            let latency = recorder.started_at.elapsed().saturating_sub(scheduled.offset);
            let outcome = MessageOutcome { sequence, scheduled, latency, lateness, outcome };
            lock(&recorder.tallies).interval.record_outcome(&outcome);
            lock(&recorder.handle_outcome)(&outcome);
        });
        let options = SubmitOptions { entry: scheduled.entry, duplicate_count: scheduled.duplicate_count };
        (Submission { message, options, handle_outcome }, lateness)
    }
}

impl LoadRun {
    /// Returns the time to which the schedule's offsets are relative.
    pub fn get_start_time(&self) -> Instant {
        self.started_at
    }

    /// Returns the offers and outcomes since the previous call, for live progress.
    pub fn take_interval(&self) -> LoadReport {
        let mut tallies = lock(&self.tallies);
        let interval = std::mem::replace(&mut tallies.interval, Tally::new());
        let duration = std::mem::replace(&mut tallies.interval_started_at, Instant::now()).elapsed();
        tallies.total.add_tally(&interval);
        let pending_count = tallies.total.get_pending_count();
        drop(tallies);
        LoadReport { pending_count, ..interval.to_report(duration) }
    }

    /// Returns the offers and outcomes since the start. Rates are per second of the schedule.
    pub fn get_total(&self) -> LoadReport {
        let tallies = lock(&self.tallies);
        let mut total = tallies.total.clone();
        total.add_tally(&tallies.interval);
        total.to_report(tallies.schedule_duration.unwrap_or_else(|| self.started_at.elapsed()))
    }

    /// Skips the rest of the schedule. Pending messages still complete.
    pub fn stop_offering(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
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
