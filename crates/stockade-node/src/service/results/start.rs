//! Opens the store of results, and starts its threads.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64},
        mpsc,
    },
    thread::JoinHandle,
};

use stockade_recovery::StoredLog;
use stockade_results::{RESULT_DIRECTORY, ResultProver, ResultStore};
use stockade_storage::Reader;
use stockade_types::{EpochChain, HeightRanges, SecretKey};
use tokio::sync::watch;

use super::{
    MIN_SEGMENT_COUNT, Results, fetch_queue::FetchQueue, fetching::FetchThread, missing::MissingResults,
};
use crate::{
    NodeConfig,
    follower::FOLLOWER_KEY,
    notifier::Notifier,
    service::{ServiceSetupError, progress::Progress, spawn_thread},
};

impl Results {
    /// Also returns the threads, which end after [`Self::stop_threads`].
    pub fn start(
        config: &NodeConfig,
        (key, epochs): (Option<&SecretKey>, &EpochChain),
        reader: Reader,
        progress: Arc<Progress>,
        notifier: Notifier,
    ) -> Result<(Arc<Self>, Vec<JoinHandle<()>>), ServiceSetupError> {
        let storage = config.to_storage_config(key.map_or(FOLLOWER_KEY, SecretKey::get_public_key));
        let segment_bytes = storage.segment_bytes.min(storage.max_disk_bytes / MIN_SEGMENT_COUNT);
        let store = Arc::new(ResultStore::open(&storage.directory, segment_bytes).map_err(|cause| {
            ServiceSetupError::ResultDirectory { path: storage.directory.join(RESULT_DIRECTORY), cause }
        })?);
        let log = Arc::new(StoredLog::new(reader.clone()));
        let ((requests, request_receiver), (fetch_queue, fetch_events)) =
            (mpsc::sync_channel(1), FetchQueue::new());
        let results = Arc::new(Self {
            prover: ResultProver::new(
                store.clone(),
                log,
                key.map(|key| (config.replica, key.clone())),
                epochs.clone(),
            )
            .into(),
            uncompared_heights: Mutex::new(match key {
                Some(_) => HeightRanges::default(),
                None => (1..=store.find_highest_height().unwrap_or(u64::MAX)).into(),
            }),
            confirmed_epoch: Mutex::default(),
            has_new_snapshot: false.into(),
            claimed_indexes: Mutex::default(),
            demanded_comparison: Mutex::default(),
            skipped_height: store.get_last_height().into(),
            store,
            reader,
            progress,
            notifier,
            data_directory: storage.directory.clone(),
            changes: watch::Sender::default(),
            arrivals: watch::Sender::default(),
            missing_results: key.is_none().then(|| MissingResults::read_from(&storage.directory).into()),
            prunable_height: AtomicU64::default(),
            expired_height: AtomicU64::default(),
            next_index: Mutex::default(),
            held_results: Mutex::default(),
            unsigned_blocks: Mutex::default(),
            new_blocks: Mutex::default(),
            signed_end_index: watch::Sender::default(),
            is_quorum_expected: true.into(),
            has_quorum_claims: AtomicBool::default(),
            compared_height: AtomicU64::default(),
            kept_root_height: AtomicU64::default(),
            pruned_root_count: storage.get_pruned_summary_count(),
            settled_heights: Mutex::default(),
            requests,
            fetch_queue,
        });
        // The first inventory must include the stored results. The thread repeats a failed listing, and logs its error.
        let mut stated_indexes = HeightRanges::default();
        results.update_held_results().ok();
        results.state_indexes(&mut stated_indexes);
        let shared = results.clone();
        let fetch_thread = FetchThread::new(results.clone());
        let threads = vec![
            spawn_thread("service-results", move || {
                shared.run_until_stopped(&request_receiver, stated_indexes)
            })?,
            spawn_thread("result-fetching", move || fetch_thread.run_until_stopped(&fetch_events))?,
        ];
        Ok((results, threads))
    }
}
