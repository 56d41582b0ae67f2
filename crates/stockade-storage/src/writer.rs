//! The write queue and the thread that drains it.
//!
//! Invariant: commands take effect in order, and nothing is written or reported as synced after a failure.
//! Rationale: batches and proposals wait in the queue for the next sync or final block, so the thread wakes up and
//! writes about once per sync.
//! Memory: [`MAX_QUEUED_BYTES`].

use std::{
    sync::{Arc, atomic::Ordering, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use stockade_types::{Checkpoint, EpochProof, FinalBlock, HistoryItem, LogRecord, SigningState};

use crate::{
    Shared, StorageError, StorageEvent,
    active_segment::WRITE_BUFFER_BYTES,
    appender::Appender,
    detached_proofs::estimate_proof_bytes,
    disk::AttachedFile,
    maintenance::{Maintenance, spawn_thread},
    page_cache::CacheWindow,
};

/// The driver stops taking in data while [`Writer::get_queued_bytes`] exceeds this value.
pub const BACK_PRESSURE_BYTES: usize = 16 << 20;
/// A caller that ignores back pressure blocks while the queue exceeds this size.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;
/// Free space is measured again after this many written bytes, besides periodically.
const SPACE_CHECK_BYTES: u64 = 8 << 20;
/// A final block is synced after this time even if no sync is requested, because a backup ends at the last sync.
const MAX_UNSYNCED_DURATION: Duration = Duration::from_secs(1);
/// Charged for each command, and covers a header or a certificate.
const COMMAND_BYTES: usize = 256;

enum Command {
    Append(LogRecord),
    Sync { token: u64, signing_state: Option<SigningState> },
    Store(Vec<HistoryItem>),
    Flush(Box<dyn FnOnce() + Send>),
    Prune { height: u64 },
    Install { checkpoint: Arc<Checkpoint>, epoch_proofs: Vec<Arc<EpochProof>>, first_index: u64 },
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
                Self::Sync { .. } | Self::Flush(_) | Self::Prune { .. } | Self::Fail(_) => 0,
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

impl Queue {
    fn push_command(&self, command: Command) {
        let size_bytes = command.estimate_bytes();
        let can_wait = matches!(command, Command::Append(LogRecord::Batch(_) | LogRecord::Proposal(_)));
        let mut state = self.state.lock();
        self.commands_finished.wait_while(&mut state, |state| state.queued_bytes > MAX_QUEUED_BYTES);
        if state.is_closed {
            return;
        }
        state.commands.push(command);
        state.queued_bytes += size_bytes;
        if !state.is_due && (!can_wait || state.queued_bytes >= WRITE_BUFFER_BYTES) {
            state.is_due = true;
            drop(state);
            self.commands_due.notify_one();
        }
    }
}

/// Dropping the writer syncs the queued records, stops the threads and unlocks the directory.
pub struct Writer {
    queue: Arc<Queue>,
    thread: Option<JoinHandle<()>>,
    disk: Arc<crate::disk::Disk>,
    _maintenance: Maintenance,
    _lock: Arc<AttachedFile>,
}

impl Writer {
    pub(crate) fn start(
        shared: Arc<Shared>,
        appender: Appender,
        lock: AttachedFile,
    ) -> Result<Self, StorageError> {
        let queue = Arc::new(Queue::default());
        let lock = Arc::new(lock);
        let (checked_lock, failure_queue) = (lock.clone(), queue.clone());
        // Each sync checks its own segment. This check also stops a replica that is idle, or whose lock is gone.
        let maintenance = Maintenance::start(&shared, move || {
            checked_lock
                .check_path()
                .unwrap_or_else(|error| failure_queue.push_command(Command::Fail(error)));
        })?;
        let (thread_queue, disk) = (queue.clone(), shared.blocks.disk.clone());
        disk.waits_for_resources.store(true, Ordering::Relaxed);
        let thread = spawn_thread("storage-writer", &shared, move |shared| {
            if let Err(error) = drain_queue(&thread_queue, shared, appender) {
                *thread_queue.state.lock() = QueueState { is_closed: true, ..QueueState::default() };
                thread_queue.commands_finished.notify_all();
                (shared.on_event)(StorageEvent::Failed(error));
            }
        })?;
        Ok(Self { queue, thread: Some(thread), disk, _maintenance: maintenance, _lock: lock })
    }

    /// Queues `record`. A final block becomes readable without a sync; see [`crate::Reader::wait_for_height`].
    ///
    /// A start returns the chain of the synced `SigningState::prepared` if each of its proposals and batches either
    /// belongs to the previous `prepared` or to an own lane, or was appended within the last 80 MiB before that sync.
    /// Appending a recently stored batch again costs no write.
    pub fn append(&self, record: LogRecord) {
        self.queue.push_command(Command::Append(record));
    }

    /// Makes all earlier appends and `signing_state` durable, then reports [`StorageEvent::Synced`]. `None` keeps
    /// the stored signing state.
    pub fn sync(&self, token: u64, signing_state: Option<SigningState>) {
        self.queue.push_command(Command::Sync { token, signing_state });
    }

    /// Makes a write that lacks space or a file descriptor fail instead of wait, as an offline command requires.
    pub fn disable_retries(&self) {
        self.disk.waits_for_resources.store(false, Ordering::Relaxed);
    }

    /// Returns the size of the records that are not yet written.
    pub fn get_queued_bytes(&self) -> usize {
        self.queue.state.lock().queued_bytes
    }

    /// Merges verified `items` with the intact local items. They may belong to any heights up to the stored one, whether
    /// missing, damaged or intact, and may arrive in any order in which a record precedes its batches.
    ///
    /// A complete block becomes readable without delay. One that lacks a batch becomes readable within a second, and is
    /// listed as damaged. At 1,024 gaps, a record is ignored unless it extends a held range.
    pub fn store_items(&self, items: Vec<HistoryItem>) {
        self.queue.push_command(Command::Store(items));
    }

    /// Calls `on_stored` on the writer's thread once all earlier commands are durable and readable. It must not block, and
    /// is dropped without a call after a failure.
    pub fn notify_when_stored(&self, on_stored: impl FnOnce() + Send + 'static) {
        self.queue.push_command(Command::Flush(Box::new(on_stored)));
    }

    /// Blocks until all earlier commands are durable and readable. Returns `false` after [`StorageEvent::Failed`].
    pub fn flush_items(&self) -> bool {
        let (sender, receiver) = mpsc::channel();
        self.notify_when_stored(move || _ = sender.send(()));
        receiver.recv().is_ok()
    }

    /// Deletes the segments that only blocks below `height` need. The newest block, the newest checkpoint's replay
    /// range, unordered batches and the epoch proofs are kept. Nothing changes unless a whole segment is freed. After a
    /// restore, the blocks below its gap can be pruned at once.
    pub fn prune_below(&self, height: u64) {
        self.queue.push_command(Command::Prune { height });
    }

    /// Continues the log from a verified snapshot. If `checkpoint.replay_from_height` is beyond the next height,
    /// the log continues at that height, whose first message has `first_index`. The skipped heights become a gap, and the
    /// stored blocks stay readable.
    /// The caller then appends the blocks from that height on; a start uses the checkpoint once they reach it.
    pub fn install_checkpoint(
        &self,
        checkpoint: Arc<Checkpoint>,
        epoch_proofs: Vec<Arc<EpochProof>>,
        first_index: u64,
    ) {
        self.queue.push_command(Command::Install { checkpoint, epoch_proofs, first_index });
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.disk.waits_for_resources.store(false, Ordering::Relaxed);
        self.queue.state.lock().is_closed = true;
        self.queue.commands_due.notify_one();
        self.thread.take().map(JoinHandle::join);
    }
}

fn drain_queue(queue: &Queue, shared: &Shared, mut appender: Appender) -> Result<(), StorageError> {
    let mut commands = Vec::new();
    let mut space_check_position = appender.get_written_position() + SPACE_CHECK_BYTES;
    let mut cache_window = CacheWindow::new(appender.get_written_position());
    let (mut sync_deadline, mut flush_deadline): (Option<Instant>, _) = (None, None);
    loop {
        let mut state = queue.state.lock();
        let is_idle = |state: &mut QueueState| !state.is_due && !state.is_closed;
        match sync_deadline.into_iter().chain(flush_deadline).min() {
            Some(deadline) => _ = queue.commands_due.wait_while_until(&mut state, is_idle, deadline),
            None => queue.commands_due.wait_while(&mut state, is_idle),
        }
        std::mem::swap(&mut commands, &mut state.commands);
        state.is_due = false;
        let (taken_bytes, is_closed) = (state.queued_bytes, state.is_closed);
        drop(state);

        for command in commands.drain(..) {
            match command {
                Command::Append(record) => {
                    if matches!(record, LogRecord::Final(_)) {
                        sync_deadline.get_or_insert_with(|| Instant::now() + MAX_UNSYNCED_DURATION);
                    }
                    appender.append_record(record)?
                }
                Command::Sync { token, signing_state } => {
                    sync_deadline = None;
                    appender.sync_records(signing_state)?;
                    (shared.on_event)(StorageEvent::Synced { token });
                    appender.zero_fill_ahead()?;
                }
                Command::Store(items) => {
                    flush_deadline.get_or_insert_with(|| Instant::now() + MAX_UNSYNCED_DURATION);
                    items.into_iter().try_for_each(|item| appender.store_item(item))?
                }
                Command::Flush(on_stored) => {
                    appender.flush_items()?;
                    on_stored();
                }
                Command::Prune { height } => {
                    appender.prune_below(height, shared.space.get_usage().is_space_low)?
                }
                Command::Fail(error) => return Err(error),
                Command::Install { checkpoint, epoch_proofs, first_index } => {
                    appender.install_checkpoint(checkpoint, epoch_proofs, first_index)?;
                }
            }
        }
        appender.publish_blocks()?;
        appender.earlier_log.publish_blocks()?;
        if is_closed {
            return appender.flush_items();
        }
        if flush_deadline.take_if(|deadline| *deadline <= Instant::now()).is_some() {
            appender.flush_items()?;
        }
        if sync_deadline.take_if(|deadline| *deadline <= Instant::now()).is_some() {
            appender.sync_records(None)?;
        }
        queue.state.lock().queued_bytes -= taken_bytes;
        queue.commands_finished.notify_all();
        if let Some(positions) =
            cache_window.take_expired_range(Instant::now(), appender.get_written_position())
        {
            shared.blocks.drop_cached_pages(positions);
        }
        if appender.get_written_position() >= space_check_position {
            space_check_position = appender.get_written_position() + SPACE_CHECK_BYTES;
            shared.update_space();
        }
    }
}
