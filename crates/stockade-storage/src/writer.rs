//! The write queue and the thread that drains it.
//!
//! Invariant: commands take effect in order, and nothing is written or reported as synced after a failure.
//! Rationale: records wait in the queue for the next sync, so under load the thread wakes up and writes once per block.
//! A final block waits only while no reader needs it, and for at most [`MAX_DEFERRAL`].
//! Memory: [`crate::MAX_QUEUED_BYTES`].

use std::{
    sync::{Arc, atomic::Ordering, mpsc},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use stockade_types::{Checkpoint, EpochProof, HistoryItem, LogRecord, SigningState};

use crate::{
    Shared, StorageError, StorageEvent,
    appender::Appender,
    deletion::{Deletion, start_deletion_thread},
    disk::AttachedFile,
    maintenance::Maintenance,
    page_cache::CacheWindow,
    queue::{Command, MAX_DEFERRAL, QueueState},
    shared::spawn_thread,
};

/// Free space is measured again after this many written bytes, besides periodically.
const SPACE_CHECK_BYTES: u64 = 8 << 20;
/// A final block is synced after this time even if no sync is requested, because a backup ends at the last sync.
const MAX_UNSYNCED_DURATION: Duration = Duration::from_secs(1);

/// Dropping the writer syncs the queued records, stops the threads and unlocks the directory.
pub struct Writer {
    shared: Arc<Shared>,
    /// The writer's thread, and then the one that deletes its pruned files.
    threads: Vec<JoinHandle<()>>,
    _maintenance: Maintenance,
    _lock: Arc<AttachedFile>,
}

impl Writer {
    pub(crate) fn start(
        shared: Arc<Shared>,
        appender: Appender,
        lock: AttachedFile,
    ) -> Result<Self, StorageError> {
        let lock = Arc::new(lock);
        let (checked_lock, failed_shared) = (lock.clone(), shared.clone());
        let report_failure = move |error| failed_shared.queue.push_command(Command::Fail(error));
        let (deletions, deletion_thread) = start_deletion_thread(&shared, report_failure.clone())?;
        // Each sync checks its own segment. This check also stops a replica that is idle, or whose lock is gone.
        let maintenance =
            Maintenance::start(&shared, move || checked_lock.check_path().unwrap_or_else(&report_failure))?;
        shared.blocks.disk.waits_for_resources.store(true, Ordering::Relaxed);
        let thread = spawn_thread("storage-writer", &shared, move |shared| {
            if let Err(error) = drain_queue(shared, appender, &deletions) {
                shared.queue.discard_commands();
                (shared.on_event)(StorageEvent::Failed(error));
            }
        })?;
        Ok(Self { shared, threads: vec![thread, deletion_thread], _maintenance: maintenance, _lock: lock })
    }

    /// Queues `record`. A final block becomes readable without a sync; see [`crate::Reader::wait_for_height`].
    ///
    /// A start returns the chain of the synced `SigningState::prepared` if each of its proposals and batches either
    /// belongs to the previous `prepared` or to an own lane, or was appended within the last 80 MiB before that sync.
    /// Appending a recently stored batch again costs no write.
    pub fn append(&self, record: LogRecord) {
        self.shared.queue.push_command(Command::Append(record));
    }

    /// Makes all earlier appends and `signing_state` durable, then reports [`StorageEvent::Synced`]. `None` keeps
    /// the stored signing state.
    pub fn sync(&self, token: u64, signing_state: Option<SigningState>) {
        self.shared.queue.push_command(Command::Sync { token, signing_state });
    }

    /// Makes a write that lacks space or a file descriptor fail instead of wait, as an offline command requires.
    pub fn disable_retries(&self) {
        self.shared.blocks.disk.waits_for_resources.store(false, Ordering::Relaxed);
    }

    /// Returns the size of the records that are not yet written.
    pub fn get_queued_bytes(&self) -> usize {
        self.shared.queue.state.lock().queued_bytes
    }

    /// Merges verified `items` with the intact local items. They may belong to any heights up to the stored one, whether
    /// missing, damaged or intact, and may arrive in any order in which a record precedes its batches.
    ///
    /// A complete block becomes readable without delay. One that lacks a batch becomes readable within a second, and is
    /// listed as damaged. At 1,024 gaps, a record is ignored unless it extends a held range.
    pub fn store_items(&self, items: Vec<HistoryItem>) {
        self.shared.queue.push_command(Command::Store(items));
    }

    /// Calls `on_stored` on the writer's thread once all earlier commands are durable and readable. It must not block, and
    /// is dropped without a call after a failure.
    pub fn notify_when_stored(&self, on_stored: impl FnOnce() + Send + 'static) {
        self.shared.queue.push_command(Command::Flush(Box::new(on_stored)));
    }

    /// Blocks until all earlier commands are durable and readable, and the pruned files are deleted. Returns `false` after [`StorageEvent::Failed`].
    pub fn flush_items(&self) -> bool {
        let (sender, receiver) = mpsc::channel();
        self.shared.queue.push_command(Command::AwaitDeletions(sender.clone()));
        self.notify_when_stored(move || _ = sender.send(()));
        receiver.iter().count() > 0
    }

    /// Deletes the segments that only blocks below `height` need. The newest block, the newest checkpoint's replay
    /// range, unordered batches and the epoch proofs are kept. Nothing changes unless a whole segment is freed. After a
    /// restore, the blocks below its gap can be pruned at once. No sync waits for the deletion of the files.
    pub fn prune_below(&self, height: u64) {
        self.shared.queue.push_command(Command::Prune { height });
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
        self.shared.queue.push_command(Command::Install { checkpoint, epoch_proofs, first_index });
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.blocks.disk.waits_for_resources.store(false, Ordering::Relaxed);
        self.shared.queue.state.lock().is_closed = true;
        self.shared.queue.commands_due.notify_one();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn drain_queue(
    shared: &Shared,
    mut appender: Appender,
    deletions: &mpsc::Sender<Deletion>,
) -> Result<(), StorageError> {
    let (queue, mut commands, mut deferral_deadline) = (&shared.queue, Vec::new(), None);
    let mut space_check_position = appender.get_written_position() + SPACE_CHECK_BYTES;
    let mut cache_window = CacheWindow::new(appender.get_written_position());
    let (mut sync_deadline, mut flush_deadline): (Option<Instant>, _) = (None, None);
    let mut taken_height = 0;
    loop {
        let mut state = queue.state.lock();
        let is_idle = |state: &mut QueueState| !state.is_due && !state.is_closed;
        state.is_wake_up_scheduled = deferral_deadline.is_some();
        // A final block that was deferred during the last round has no later wake-up otherwise.
        state.is_due |= deferral_deadline.is_none() && state.appended_height != taken_height;
        match sync_deadline.into_iter().chain(flush_deadline).chain(deferral_deadline.take()).min() {
            Some(deadline) => _ = queue.commands_due.wait_while_until(&mut state, is_idle, deadline),
            None => queue.commands_due.wait_while(&mut state, is_idle),
        }
        std::mem::swap(&mut commands, &mut state.commands);
        (state.is_due, taken_height) = (false, state.appended_height);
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
                    (sync_deadline, deferral_deadline) = (None, Some(Instant::now() + MAX_DEFERRAL));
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
                    // The thread has reported its failure if it has ended.
                    _ = deletions.send(appender.prune_below(height, shared.space.get_usage().is_space_low)?)
                }
                Command::AwaitDeletions(sender) => {
                    _ = deletions.send(Deletion { completion: Some(sender), ..Deletion::default() })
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
