//! The stored results as the API sees them, and the thread that syncs, counts and prunes them.
//!
//! Invariants:
//! - Neither the event loop nor a receipt waits for this thread, and a result is answered only once it is durable.
//! - `Unsupported` is said only of a block to which this process saw the service return no results.
//!
//! Memory: [`MAX_RESULTLESS_RANGES`] and [`MAX_STATED_RUNS`] ranges.

use std::{
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

use bytes::Bytes;
use stockade_results::{MAX_RESULT_BYTES, RESULT_DIRECTORY, ResultLookup, ResultStore};
use stockade_storage::{ReadError, Reader};
use stockade_types::{DeliverySummary, HeightRanges, PublicKey};
use tokio::sync::watch;

use super::{HeldResults, ServiceCallError, ServiceSetupError, lock, spawn_thread};
use crate::NodeConfig;

/// Results that no client waits for are synced this rarely, since each sync competes with those of the log.
const SYNC_INTERVAL: Duration = Duration::from_millis(250);
/// The newest segment is never pruned, so it is small beside `max_disk_bytes`.
const MIN_SEGMENT_COUNT: u64 = 16;
const MAX_RESULTLESS_RANGES: usize = 1_024;
/// Each costs a lookup per [`SYNC_INTERVAL`]. The results below more gaps are served, but not stated.
const MAX_STATED_RUNS: usize = 256;

/// What the service answered, and the height of its state at that time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ServiceAnswer {
    pub height: u64,
    pub result: Bytes,
}

/// The outcome of reading a result.
pub(crate) enum ResultState {
    /// The service has yet to apply the block at this height.
    Unapplied(u64),
    /// The results of the block at this height await a sync.
    Unsynced(u64),
    Answered(Result<ServiceAnswer, ServiceCallError>),
}

enum Request {
    Sync,
    Stop,
}

pub(super) struct Results {
    pub store: Arc<ResultStore>,
    pub reader: Reader,
    pub data_directory: PathBuf,
    /// Marked after each applied block and each sync.
    pub changes: watch::Sender<()>,
    /// The indexes of the newest messages that the service has applied without results.
    resultless_indexes: Mutex<HeightRanges>,
    /// The log may be pruned below this height, though it frees only whole segments.
    prunable_height: AtomicU64,
    expired_height: AtomicU64,
    /// The end index of the last recorded block.
    next_index: Mutex<Option<u64>>,
    held_results: Mutex<HeldResults>,
    requests: mpsc::SyncSender<Request>,
}

impl Results {
    /// Also returns the thread, which ends after [`Self::stop_thread`].
    pub fn start(
        config: &NodeConfig,
        reader: Reader,
    ) -> Result<(Arc<Self>, JoinHandle<()>), ServiceSetupError> {
        let storage = config.to_storage_config(PublicKey([0; 32]));
        let segment_bytes = storage.segment_bytes.min(storage.max_disk_bytes / MIN_SEGMENT_COUNT);
        let store = ResultStore::open(&storage.directory, segment_bytes).map_err(|cause| {
            ServiceSetupError::ResultDirectory { path: storage.directory.join(RESULT_DIRECTORY), cause }
        })?;
        let (requests, receiver) = mpsc::sync_channel(1);
        let (changes, resultless_indexes, prunable_height, expired_height, next_index, held_results) =
            Default::default();
        let (store, data_directory) = (store.into(), storage.directory);
        let results = Arc::new(Self {
            store,
            reader,
            data_directory,
            changes,
            resultless_indexes,
            prunable_height,
            expired_height,
            next_index,
            held_results,
            requests,
        });
        let (shared, has_retention) = (results.clone(), config.snapshots.retention_s.is_some());
        Ok((
            results,
            spawn_thread("service-results", move || shared.run_until_stopped(&receiver, has_retention))?,
        ))
    }

    fn run_until_stopped(&self, requests: &mpsc::Receiver<Request>, has_retention: bool) {
        let (mut is_failing, mut is_stopped, mut listing_due_at) = (false, false, Instant::now());
        loop {
            let mut outcome = self.maintain_store(has_retention);
            if Instant::now() >= listing_due_at {
                outcome = outcome.and(self.update_held_results());
                listing_due_at = Instant::now() + SYNC_INTERVAL;
            }
            if let (Err(error), false) = (&outcome, is_failing) {
                tracing::error!(%error, "cannot sync, prune or list the service's results");
            }
            if is_stopped {
                return;
            }
            is_failing = outcome.is_err();
            let timeout = if self.store.get_last_height() == 0 { Duration::MAX } else { SYNC_INTERVAL };
            is_stopped = matches!(requests.recv_timeout(timeout), Ok(Request::Stop));
        }
    }

    fn maintain_store(&self, has_retention: bool) -> io::Result<()> {
        self.store.sync_results()?;
        self.changes.send_replace(());
        // An archive whose log was lost gets its blocks back, so their results must stay.
        let mut height = if has_retention { self.reader.get_lowest_height() } else { 0 };
        // Large results of small messages can fill the disk before the log has a segment to delete.
        if self.reader.get_disk_usage().is_space_low {
            height = height.max(self.prunable_height.load(Ordering::Relaxed));
        }
        let outcome = self.store.prune_below(height);
        self.reader.set_result_bytes(self.store.get_used_bytes());
        outcome
    }

    fn update_held_results(&self) -> io::Result<()> {
        // In this order, the ranges have every stored result below `next_index`.
        let next_index = *lock(&self.next_index);
        let held_indexes = (self.reader.get_lowest_index()..=u64::MAX).into();
        let index_ranges =
            self.store.list_stored_indexes(MAX_STATED_RUNS)?.compute_intersection(&held_indexes);
        let expired_block = self.reader.read_block(self.expired_height.load(Ordering::Relaxed));
        let mut held_results = lock(&self.held_results);
        let expired_end_index =
            expired_block.map_or(held_results.expired_end_index, |block| block.summary.get_end_index());
        *held_results = HeldResults { index_ranges, expired_end_index, next_index };
        Ok(())
    }

    pub fn get_held_results(&self) -> HeldResults {
        lock(&self.held_results).clone()
    }

    pub fn set_expired_height(&self, height: u64) {
        self.expired_height.store(height, Ordering::Relaxed);
    }

    pub fn set_next_index(&self, index: Option<u64>) {
        *lock(&self.next_index) = index;
    }

    pub fn request_sync(&self) {
        // A request that is already queued has the same effect.
        self.requests.try_send(Request::Sync).ok();
    }

    /// The thread syncs once more.
    pub fn stop_thread(&self) {
        self.requests.send(Request::Stop).ok();
    }

    pub fn allow_pruning(&self, height: u64) {
        self.prunable_height.fetch_max(height, Ordering::Relaxed);
    }

    pub fn record_resultless_messages(&self, indexes: Range<u64>) {
        let mut ranges = lock(&self.resultless_indexes);
        ranges.insert_range(indexes.start..=indexes.end - 1);
        let oldest = ranges.iter_ranges().next().filter(|_| ranges.count_ranges() > MAX_RESULTLESS_RANGES);
        oldest.into_iter().for_each(|oldest| ranges.remove_range(oldest));
    }

    /// Blocks on the disk. The service has applied the blocks up to `applied_height`, and will not repeat them.
    pub fn read_result(&self, index: u64, applied_height: u64) -> ResultState {
        let block = self.reader.find_height(index).and_then(|height| self.reader.read_block(height));
        match block {
            Ok(block) => self.read_block_result(&block.summary, index, applied_height),
            Err(ReadError::Pruned { .. }) => ResultState::Answered(Err(ServiceCallError::ResultMissing {
                index,
                cause: "its block is pruned",
            })),
            Err(error) => ResultState::Answered(Err(ServiceCallError::Unavailable(error.to_string()))),
        }
    }

    fn read_block_result(&self, block: &DeliverySummary, index: u64, applied_height: u64) -> ResultState {
        let height = block.height;
        let describe_failure = |cause: &str| {
            let message =
                format!("this replica cannot read the result at index {index}: {cause}; ask other members");
            ServiceCallError::Unavailable(message)
        };
        ResultState::Answered(match self.store.read_result(block, index) {
            Ok(ResultLookup::Unsynced) => return ResultState::Unsynced(height),
            Ok(ResultLookup::Missing) if height > applied_height => return ResultState::Unapplied(height),
            Ok(ResultLookup::Found(result)) if result.len() > MAX_RESULT_BYTES => {
                Err(ServiceCallError::TooLarge {
                    name: "the service's result",
                    limit_bytes: MAX_RESULT_BYTES,
                })
            }
            Ok(ResultLookup::Found(result)) => Ok(ServiceAnswer { height, result: result.into() }),
            Ok(ResultLookup::Missing) if lock(&self.resultless_indexes).contains_height(index) => {
                Err(ServiceCallError::Unsupported("results"))
            }
            Ok(ResultLookup::Missing) => Err(ServiceCallError::ResultMissing {
                index,
                cause: "it has expired, or the service passed its block by a snapshot, in a crash or before an upgrade",
            }),
            Ok(ResultLookup::Withdrawn) => Err(ServiceCallError::ResultMissing {
                index,
                cause: "it was withdrawn after the service diverged",
            }),
            Ok(ResultLookup::Damaged) => Err(describe_failure("it is damaged")),
            Err(error) => Err(describe_failure(&error.to_string())),
        })
    }
}
