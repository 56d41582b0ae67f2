//! The commands that wait for the writer's thread.
//!
//! Memory: [`MAX_QUEUED_BYTES`].

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::{Condvar, Mutex};
use stockade_types::{Checkpoint, EpochProof, FinalBlock, HistoryItem, LogRecord, SigningState};

use crate::{StorageError, active_segment::WRITE_BUFFER_BYTES, detached_proofs::estimate_proof_bytes};

/// The driver stops taking in data while [`crate::Writer::get_queued_bytes`] exceeds this value.
pub const BACK_PRESSURE_BYTES: usize = 16 << 20;

/// A caller that ignores back pressure blocks while the queue exceeds this size.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;

/// After a sync, the thread wakes up by itself within this time, which exceeds the usual block intervals.
pub(crate) const MAX_DEFERRAL: Duration = Duration::from_millis(100);

/// Charged for each command, and covers a header or a certificate.
const COMMAND_BYTES: usize = 256;

pub(crate) enum Command {
    Append(LogRecord),
    Sync {
        token: u64,
        signing_state: Option<SigningState>,
    },
    Store(Vec<HistoryItem>),
    Flush(Box<dyn FnOnce() + Send>),
    Prune {
        height: u64,
    },
    /// Drops the sender once the files of all earlier prunings are deleted.
    AwaitDeletions(mpsc::Sender<()>),
    Install {
        checkpoint: Arc<Checkpoint>,
        epoch_proofs: Vec<Arc<EpochProof>>,
        first_index: u64,
    },
    Fail(StorageError),
}

pub(crate) fn estimate_block_bytes(block: &FinalBlock) -> usize {
    let signatures =
        block.certificate.as_ref().map_or(0, |certificate| size_of_val(&*certificate.signatures));
    size_of_val(&*block.messages) + 2 * size_of_val(&*block.batches) + signatures
}

fn estimate_item_bytes(item: &HistoryItem) -> usize {
    size_of_val(item)
        + match item {
            HistoryItem::Summary(_) => 0,
            HistoryItem::Record(block) => estimate_block_bytes(block),
            HistoryItem::Batch { batch, .. } => batch.encoding.len(),
            HistoryItem::Proof(proof) => estimate_proof_bytes(proof),
        }
}

impl Command {
    fn estimate_bytes(&self) -> usize {
        COMMAND_BYTES
            + match self {
                Self::Append(LogRecord::Batch(batch)) => batch.encoding.len(),
                Self::Append(LogRecord::Proposal(proposal)) => size_of_val(&*proposal.header.cut),
                Self::Append(LogRecord::Final(block)) => estimate_block_bytes(block),
                Self::Append(LogRecord::Checkpoint(checkpoint)) | Self::Install { checkpoint, .. } => {
                    checkpoint.state.len()
                }
                Self::Store(items) => items.iter().map(estimate_item_bytes).sum(),
                Self::Sync { .. }
                | Self::Flush(_)
                | Self::Prune { .. }
                | Self::AwaitDeletions(_)
                | Self::Fail(_) => 0,
            }
    }
}

#[derive(Default)]
pub(crate) struct QueueState {
    pub commands: Vec<Command>,
    /// Includes the commands that the thread has taken and not finished.
    pub queued_bytes: usize,
    /// Whether `commands` justifies a wake-up.
    pub is_due: bool,
    /// Set on a failure and on drop.
    pub is_closed: bool,
    /// Whether the thread will wake up within [`MAX_DEFERRAL`].
    pub is_wake_up_scheduled: bool,
    /// The height of the newest final block that was queued.
    pub appended_height: u64,
    /// The readers that wait for a final block.
    waiting_reader_count: usize,
}

#[derive(Default)]
pub(crate) struct Queue {
    pub state: Mutex<QueueState>,
    pub commands_due: Condvar,
    pub commands_finished: Condvar,
}

impl Queue {
    pub fn push_command(&self, command: Command) {
        let size_bytes = command.estimate_bytes();
        let mut state = self.state.lock();
        self.commands_finished.wait_while(&mut state, |state| state.queued_bytes > MAX_QUEUED_BYTES);
        if state.is_closed {
            return;
        }
        let can_wait = match &command {
            Command::Append(LogRecord::Batch(_) | LogRecord::Proposal(_)) => true,
            Command::Append(LogRecord::Final(block)) => {
                state.appended_height = block.header.height;
                state.is_wake_up_scheduled && state.waiting_reader_count == 0
            }
            _ => false,
        };
        state.commands.push(command);
        state.queued_bytes += size_bytes;
        if !state.is_due && (!can_wait || state.queued_bytes >= WRITE_BUFFER_BYTES) {
            state.is_due = true;
            drop(state);
            self.commands_due.notify_one();
        }
    }

    pub fn get_appended_height(&self) -> u64 {
        self.state.lock().appended_height
    }

    /// Runs `wait`, during which no final block waits for a sync.
    pub fn run_without_deferral<T>(&self, wait: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        state.waiting_reader_count += 1;
        if state.commands.iter().any(|command| matches!(command, Command::Append(LogRecord::Final(_)))) {
            state.is_due = true;
            self.commands_due.notify_one();
        }
        drop(state);
        let result = wait();
        self.state.lock().waiting_reader_count -= 1;
        result
    }

    /// Ends the queue after a failure, and drops its commands.
    pub fn discard_commands(&self) {
        let mut state = self.state.lock();
        (state.commands, state.queued_bytes, state.is_closed) = (Vec::new(), 0, true);
        self.commands_finished.notify_all();
    }
}
