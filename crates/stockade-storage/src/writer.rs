//! The write queue and the thread that drains it.
//!
//! Invariant: commands take effect in order, and nothing is written or reported as synced after a failure.
//! Rationale: batches and proposals wait in the queue for the next sync or final block, so the thread wakes up and
//! writes about once per sync.
//! Memory: [`MAX_QUEUED_BYTES`].

use std::{
    fs::File,
    sync::{Arc, atomic::Ordering},
    thread::JoinHandle,
};

use parking_lot::{Condvar, Mutex};
use stockade_types::{Batch, Checkpoint, EpochProof, FinalBlock, LogRecord, SigningState};

use crate::{
    Shared, StorageError, StorageEvent,
    active_segment::WRITE_BUFFER_BYTES,
    appender::Appender,
    maintenance::{Maintenance, spawn_thread},
};

/// The driver stops taking in data while [`Writer::get_queued_bytes`] exceeds this value.
pub const BACK_PRESSURE_BYTES: usize = 16 << 20;
/// A caller that ignores back pressure blocks while the queue exceeds this size.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;
/// Free space is measured again after this many written bytes, besides periodically.
const SPACE_CHECK_BYTES: u64 = 8 << 20;
/// Charged for each command, and covers a header or a certificate.
const COMMAND_BYTES: usize = 256;

enum Command {
    Append(LogRecord),
    Sync { token: u64, signing_state: Option<SigningState> },
    Repair { block: Arc<FinalBlock>, batches: Vec<Arc<Batch>> },
    Prune { height: u64 },
    Install { checkpoint: Arc<Checkpoint>, epoch_proofs: Vec<Arc<EpochProof>>, first_index: u64 },
}

impl Command {
    fn estimate_bytes(&self) -> usize {
        let estimate_block = |block: &FinalBlock| {
            let signatures =
                block.certificate.as_ref().map_or(0, |certificate| size_of_val(&*certificate.signatures));
            size_of_val(&*block.messages) + 2 * size_of_val(&*block.batches) + signatures
        };
        COMMAND_BYTES
            + match self {
                Self::Append(LogRecord::Batch(batch)) => batch.encoding.len(),
                Self::Append(LogRecord::Proposal(proposal)) => size_of_val(&*proposal.header.cut),
                Self::Append(LogRecord::Final(block)) => estimate_block(block),
                Self::Append(LogRecord::Checkpoint(checkpoint)) | Self::Install { checkpoint, .. } => {
                    checkpoint.state.len()
                }
                Self::Repair { block, batches } => {
                    estimate_block(block) + batches.iter().map(|batch| batch.encoding.len()).sum::<usize>()
                }
                Self::Sync { .. } | Self::Prune { .. } => 0,
            }
    }
}

#[derive(Default)]
struct QueueState {
    commands: Vec<Command>,
    /// Includes the commands that the thread has taken and not finished.
    queued_bytes: usize,
    /// Whether `commands` justifies a wake-up.
    is_due: bool,
    /// Set on a failure and on drop.
    is_closed: bool,
}

#[derive(Default)]
struct Queue {
    state: Mutex<QueueState>,
    commands_due: Condvar,
    commands_finished: Condvar,
}

/// Dropping the writer syncs the queued records, stops the threads and unlocks the directory.
pub struct Writer {
    queue: Arc<Queue>,
    thread: Option<JoinHandle<()>>,
    disk: Arc<crate::disk::Disk>,
    _maintenance: Maintenance,
    _lock: File,
}

impl Writer {
    pub(crate) fn start(shared: Arc<Shared>, appender: Appender, lock: File) -> Result<Self, StorageError> {
        let queue = Arc::new(Queue::default());
        let maintenance = Maintenance::start(&shared)?;
        let (thread_queue, disk) = (queue.clone(), shared.blocks.disk.clone());
        disk.waits_for_space.store(true, Ordering::Relaxed);
        let thread = spawn_thread("storage-writer", &shared, move |shared| {
            if let Err(error) = drain_queue(&thread_queue, shared, appender) {
                *thread_queue.state.lock() = QueueState { is_closed: true, ..QueueState::default() };
                thread_queue.commands_finished.notify_all();
                (shared.on_event)(StorageEvent::Failed(error));
            }
        })?;
        Ok(Self { queue, thread: Some(thread), disk, _maintenance: maintenance, _lock: lock })
    }

    fn push_command(&self, command: Command) {
        let size_bytes = command.estimate_bytes();
        let can_wait = matches!(command, Command::Append(LogRecord::Batch(_) | LogRecord::Proposal(_)));
        let mut state = self.queue.state.lock();
        self.queue.commands_finished.wait_while(&mut state, |state| state.queued_bytes > MAX_QUEUED_BYTES);
        if state.is_closed {
            return;
        }
        state.commands.push(command);
        state.queued_bytes += size_bytes;
        if !state.is_due && (!can_wait || state.queued_bytes >= WRITE_BUFFER_BYTES) {
            state.is_due = true;
            drop(state);
            self.queue.commands_due.notify_one();
        }
    }

    /// Queues `record`. A final block becomes readable without a sync; see [`crate::Reader::wait_for_height`].
    pub fn append(&self, record: LogRecord) {
        self.push_command(Command::Append(record));
    }

    /// Makes all earlier appends and `signing_state` durable, then reports [`StorageEvent::Synced`]. `None` keeps
    /// the stored signing state.
    pub fn sync(&self, token: u64, signing_state: Option<SigningState>) {
        self.push_command(Command::Sync { token, signing_state });
    }

    /// Returns the size of the records that are not yet written.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.state.lock().queued_bytes
    }

    /// Replaces a damaged block with a copy that the caller has verified. `batches` holds all of its batches.
    /// The height then leaves [`crate::Reader::get_damaged_heights`].
    pub fn repair_block(&self, block: Arc<FinalBlock>, batches: Vec<Arc<Batch>>) {
        self.push_command(Command::Repair { block, batches });
    }

    /// Deletes the segments that only blocks below `height` need. The newest block, the newest checkpoint's replay
    /// range, unordered batches and the epoch proofs are kept. Nothing changes unless a whole segment is freed.
    pub fn prune_below(&self, height: u64) {
        self.push_command(Command::Prune { height });
    }

    /// Continues the log from a verified snapshot. If `checkpoint.replay_from_height` is beyond the next height,
    /// the stored blocks are deleted and the log restarts at that height, whose first message has `first_index`.
    /// The caller then appends the blocks from that height on; a start uses the checkpoint once they reach it.
    pub fn install_checkpoint(
        &self,
        checkpoint: Arc<Checkpoint>,
        epoch_proofs: Vec<Arc<EpochProof>>,
        first_index: u64,
    ) {
        self.push_command(Command::Install { checkpoint, epoch_proofs, first_index });
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.disk.waits_for_space.store(false, Ordering::Relaxed);
        self.queue.state.lock().is_closed = true;
        self.queue.commands_due.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}

fn drain_queue(queue: &Queue, shared: &Shared, mut appender: Appender) -> Result<(), StorageError> {
    let mut commands = Vec::new();
    let mut space_check_position = appender.get_written_position() + SPACE_CHECK_BYTES;
    loop {
        let mut state = queue.state.lock();
        queue.commands_due.wait_while(&mut state, |state| !state.is_due && !state.is_closed);
        std::mem::swap(&mut commands, &mut state.commands);
        state.is_due = false;
        let (taken_bytes, is_closed) = (state.queued_bytes, state.is_closed);
        drop(state);

        for command in commands.drain(..) {
            match command {
                Command::Append(record) => appender.append_record(record)?,
                Command::Sync { token, signing_state } => {
                    appender.sync_records(signing_state)?;
                    (shared.on_event)(StorageEvent::Synced { token });
                    appender.zero_fill_ahead()?;
                }
                Command::Repair { block, batches } => appender.repair_block(block, &batches)?,
                Command::Prune { height } => appender.prune_below(height)?,
                Command::Install { checkpoint, epoch_proofs, first_index } => {
                    appender.install_checkpoint(checkpoint, epoch_proofs, first_index)?;
                }
            }
        }
        if is_closed {
            return appender.sync_records(None);
        }
        appender.publish_blocks()?;
        queue.state.lock().queued_bytes -= taken_bytes;
        queue.commands_finished.notify_all();
        if appender.get_written_position() >= space_check_position {
            space_check_position = appender.get_written_position() + SPACE_CHECK_BYTES;
            shared.update_space();
        }
    }
}
