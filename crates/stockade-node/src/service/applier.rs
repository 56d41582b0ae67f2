//! The thread that feeds stored blocks to the service.
//!
//! Invariant: the service gets exactly the block after the height that it last reported or applied, or a snapshot
//! above that height if the block is pruned.
//! Memory: one block, and [`MAX_PENDING_CHECKPOINTS`] checkpoints.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use stockade_storage::{ReadError, Reader};
use stockade_types::Checkpoint;

use super::{
    Application, ServiceBlock, ServiceError, lock,
    snapshots::{SnapshotJobs, SnapshotStore},
};

/// A service that is further behind skips the older snapshots.
const MAX_PENDING_CHECKPOINTS: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The longest wait for a block before the thread checks whether it should stop.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(100);
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(30);

/// What the thread shares with the event loop.
#[derive(Default)]
pub(super) struct Progress {
    /// The event loop has passed on every checkpoint up to this height.
    pub delivered_height: AtomicU64,
    pub applied_height: AtomicU64,
    /// Whether the service has answered its last call.
    pub is_attached: AtomicBool,
    pub is_stopped: AtomicBool,
    checkpoints: Mutex<BTreeMap<u64, Arc<Checkpoint>>>,
}

impl Progress {
    pub fn add_checkpoint(&self, checkpoint: Arc<Checkpoint>) {
        let mut checkpoints = lock(&self.checkpoints);
        checkpoints.insert(checkpoint.height, checkpoint);
        if checkpoints.len() > MAX_PENDING_CHECKPOINTS {
            checkpoints.pop_first();
        }
    }

    fn is_running(&self) -> bool {
        !self.is_stopped.load(Ordering::Relaxed)
    }
}

pub(super) struct Applier {
    pub application: Arc<dyn Application>,
    pub reader: Reader,
    pub store: Arc<SnapshotStore>,
    pub jobs: SnapshotJobs,
    pub progress: Arc<Progress>,
}

impl Applier {
    pub fn run_until_stopped(self) {
        let mut logged_at: Option<Instant> = None;
        while self.progress.is_running() {
            let Err(error) = self.apply_blocks(logged_at.is_none()) else { return };
            self.progress.is_attached.store(false, Ordering::Relaxed);
            if logged_at.is_none_or(|logged_at| logged_at.elapsed() >= ERROR_LOG_INTERVAL) {
                logged_at = Some(Instant::now());
                tracing::warn!(%error, "the service is not applying blocks; the replica replies busy and retries");
            }
            thread::sleep(RETRY_DELAY);
        }
    }

    fn apply_blocks(&self, is_first_attempt: bool) -> Result<(), ServiceError> {
        let mut height = self.application.get_applied_height()?;
        if is_first_attempt {
            tracing::info!(applied_height = height, "the service is attached");
        }
        while self.progress.is_running() {
            self.progress.applied_height.store(height, Ordering::Relaxed);
            self.progress.is_attached.store(true, Ordering::Relaxed);
            let next_height = height.saturating_add(1);
            if next_height >= self.reader.get_first_height()
                && !self.reader.wait_for_height(next_height, BLOCK_TIMEOUT)
            {
                continue;
            }
            height = match self.read_block(next_height) {
                Err(ReadError::Pruned { first_height, .. }) => self.restore_snapshot(first_height)?,
                block => {
                    self.application.apply_block(&block?)?;
                    self.create_due_snapshot(next_height)?;
                    next_height
                }
            };
        }
        Ok(())
    }

    fn read_block(&self, height: u64) -> Result<ServiceBlock, ReadError> {
        let summary = self.reader.read_block(height)?.summary;
        let messages = self.reader.read_messages(height, 0..summary.message_count as usize, usize::MAX)?;
        Ok(ServiceBlock {
            height,
            timestamp_ms: summary.timestamp_ms,
            first_index: summary.first_index,
            messages,
        })
    }

    fn create_due_snapshot(&self, height: u64) -> Result<(), ServiceError> {
        // Storage can make a block readable just before the event loop passes on its checkpoint.
        while self.progress.delivered_height.load(Ordering::Acquire) < height && self.progress.is_running() {
            thread::sleep(Duration::from_micros(200));
        }
        let checkpoint = lock(&self.progress.checkpoints).remove(&height);
        if let Some(checkpoint) = checkpoint.filter(|_| !self.jobs.is_creating()) {
            self.jobs.create_snapshot(checkpoint, Some(self.application.create_snapshot(height)?));
        }
        Ok(())
    }

    /// Restores the newest intact snapshot from which the stored blocks continue, and returns its height.
    fn restore_snapshot(&self, first_height: u64) -> Result<u64, ServiceError> {
        for manifest in self.store.list_manifests().into_iter().rev() {
            if let Some(size_bytes) = manifest.service_bytes.filter(|_| manifest.height + 1 >= first_height)
                && let Ok(mut state) = self.store.open_service_state(&manifest)
            {
                self.application.restore_snapshot(manifest.height, size_bytes, &mut state)?;
                tracing::info!(height = manifest.height, size_bytes, "the service restored a snapshot");
                return Ok(manifest.height);
            }
        }
        Err(format!(
            "the blocks below height {first_height} are pruned, and no intact snapshot has a service's state"
        )
        .into())
    }
}
