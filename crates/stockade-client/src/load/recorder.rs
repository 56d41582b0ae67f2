//! The counts that the tasks of a load share with its caller.

use std::{
    sync::{Arc, Mutex, atomic::AtomicBool},
    time::{Duration, Instant},
};

use tokio::sync::watch;

use super::{outcome::MessageOutcome, report::Tally};
use crate::delay_line::LinkDelays;

pub(super) struct Totals {
    /// Everything that was taken from `Progress::recent`.
    pub taken: Tally,
    pub taken_at: Instant,
    /// When the schedule ended, relative to the start.
    pub schedule_duration: Option<Duration>,
}

/// Shared by the run and its threads.
pub(super) struct Progress {
    pub started_at: Instant,
    pub is_stopped: AtomicBool,
    pub totals: Mutex<Totals>,
    /// One for the generator's thread and one per shard, so that they do not contend.
    pub recent: Vec<Mutex<Tally>>,
}

pub(super) type OutcomeHandler = Box<dyn Fn(&[MessageOutcome]) + Send + Sync>;

/// Lives as long as the generator or any pending message. Dropping it closes `_is_running`.
pub(super) struct Recorder {
    pub progress: Arc<Progress>,
    pub payloads: Vec<u8>,
    pub delays: Option<LinkDelays>,
    pub handle_outcomes: OutcomeHandler,
    pub _is_running: watch::Sender<()>,
}
