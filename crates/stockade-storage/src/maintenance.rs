//! Background threads: indexing of message ids, space checks, merges and the scrub.
//!
//! Invariant: no sync waits for this work, and a failure in it loses only derived data, so it is logged and retried.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};

use crate::{Shared, StorageError, block_store::BlockStore, error::IoContext};

const INDEX_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 5 } else { 250 });
const MERGE_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 5 } else { 1000 });
/// Time between the end of a scrub pass and the start of the next.
pub const SCRUB_PAUSE: Duration = Duration::from_secs(600);
/// Charged to the scrub's budget for each block, since a small read still costs a disk operation.
const MIN_SCRUB_CHARGE_BYTES: u64 = 4096;
/// Replaces `scrub_bytes_per_s` while a replica that does not vote waits for the scrub.
const AWAITED_SCRUB_BYTES_PER_S: u64 = 256 << 20;

pub fn spawn_thread(
    name: &str,
    shared: &Arc<Shared>,
    run: impl FnOnce(&Shared) + Send + 'static,
) -> Result<JoinHandle<()>, StorageError> {
    let thread_shared = shared.clone();
    let result = thread::Builder::new().name(name.into()).spawn(move || run(&thread_shared));
    result.add_context("start a thread for", &shared.config.directory)
}

#[derive(Default)]
struct StopSignal {
    is_stopped: Mutex<bool>,
    changed: Condvar,
}

/// Dropping it stops the threads.
pub struct Maintenance {
    stop_signal: Arc<StopSignal>,
    threads: Vec<JoinHandle<()>>,
}

impl Maintenance {
    /// `check_directory` runs before each space check.
    pub fn start(
        shared: &Arc<Shared>,
        check_directory: impl Fn() + Send + 'static,
    ) -> Result<Self, StorageError> {
        let mut maintenance = Self { stop_signal: Arc::default(), threads: Vec::new() };
        maintenance.spawn_periodic("storage-index", shared, INDEX_INTERVAL, move |shared, should_stop| {
            check_directory();
            shared.update_space();
            let deadline = Instant::now() + 4 * INDEX_INTERVAL;
            shared.ids.index_new_blocks(&|| should_stop() || Instant::now() > deadline);
        })?;
        let mut scrub = Scrub::new(&shared.blocks);
        maintenance.spawn_periodic("storage-merge", shared, MERGE_INTERVAL, move |shared, should_stop| {
            shared.ids.delete_pruned_runs();
            // A merge needs space for a copy of its inputs, so it waits or stops while space is low.
            let should_pause = || should_stop() || shared.space.get_usage().is_space_low;
            if let Err(error) = shared.ids.maintain_runs(should_stop, &should_pause) {
                tracing::warn!(%error, "cannot maintain the message id index");
            }
            let bytes_per_s = match shared.blocks.is_scrub_awaited.load(Ordering::Relaxed) {
                true => AWAITED_SCRUB_BYTES_PER_S,
                false => shared.config.scrub_bytes_per_s,
            };
            let budget_bytes = bytes_per_s as f64 * MERGE_INTERVAL.as_secs_f64();
            scrub.is_space_low = shared.space.get_usage().is_space_low;
            scrub.verify_next_blocks(&shared.blocks, budget_bytes as u64, should_stop);
        })?;
        Ok(maintenance)
    }

    fn spawn_periodic(
        &mut self,
        name: &str,
        shared: &Arc<Shared>,
        interval: Duration,
        mut run_step: impl FnMut(&Shared, &dyn Fn() -> bool) + Send + 'static,
    ) -> Result<(), StorageError> {
        let signal = self.stop_signal.clone();
        self.threads.push(spawn_thread(name, shared, move |shared| {
            loop {
                let mut is_stopped = signal.is_stopped.lock();
                signal.changed.wait_while_for(&mut is_stopped, |is_stopped| !*is_stopped, interval);
                if *is_stopped {
                    return;
                }
                drop(is_stopped);
                run_step(shared, &|| *signal.is_stopped.lock());
            }
        })?);
        Ok(())
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        *self.stop_signal.is_stopped.lock() = true;
        self.stop_signal.changed.notify_all();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Reads every block and batch in passes, so that damage is listed before a client or a peer needs the data.
/// A pass waits for repairs while the list is full. After [`SCRUB_PAUSE`] without one it continues, and keeps the highest
/// heights listed: no peer can repair the old blocks of an archive, and they must not prevent the repair of recent ones.
pub struct Scrub {
    /// The rest of the current pass.
    heights: Range<u64>,
    pub last_read_time: Instant,
    waits_for_repairs: bool,
    /// Bytes read beyond the budget of earlier steps.
    debt_bytes: u64,
    /// While set, missing summary copies are not written.
    is_space_low: bool,
}

impl Scrub {
    pub fn new(blocks: &BlockStore) -> Self {
        let extent = blocks.get_extent();
        Self {
            heights: extent.first_height..extent.final_height + 1,
            last_read_time: Instant::now(),
            waits_for_repairs: true,
            debt_bytes: 0,
            is_space_low: false,
        }
    }

    pub fn verify_next_blocks(
        &mut self,
        blocks: &BlockStore,
        budget_bytes: u64,
        should_stop: &dyn Fn() -> bool,
    ) {
        if self.last_read_time.elapsed() > SCRUB_PAUSE {
            if self.heights.is_empty() {
                *self = Self::new(blocks);
            } else if !blocks.can_list_damage() {
                self.waits_for_repairs = false;
            }
        }
        self.heights.start = self.heights.start.max(blocks.get_extent().first_height);
        let mut read_positions = None;
        while self.debt_bytes < budget_bytes
            && !should_stop()
            && (blocks.can_list_damage() || !self.waits_for_repairs)
            && let Some(height) = self.heights.next()
        {
            self.last_read_time = Instant::now();
            self.debt_bytes += MIN_SCRUB_CHARGE_BYTES;
            let Ok(stored) = blocks.read_uncached_block(height) else {
                blocks.replace_lowest_damage(height);
                continue;
            };
            blocks.update_unconfirmed_repairs(&stored.block);
            if !self.is_space_low {
                blocks.summaries.restore_summary(&stored.block.summary);
            }
            if let Ok(entry) = blocks.read_entry(height) {
                let position = entry.location.position;
                read_positions.get_or_insert(position..position).end = position;
            }
            for (batch_index, location) in stored.batch_locations.iter().enumerate() {
                self.debt_bytes += u64::from(location.length);
                if blocks.read_batch(&stored, batch_index).is_err() {
                    blocks.replace_lowest_damage(height);
                    break;
                }
            }
        }
        blocks.has_finished_first_scrub.fetch_or(self.heights.is_empty(), Ordering::Release);
        // A repaired block and the earlier log are out of sequence. Their ranges are empty or too long, and are skipped.
        if let Some(positions) = read_positions.filter(|range| range.end <= range.start + 2 * self.debt_bytes)
        {
            blocks.drop_cached_pages(positions);
        }
        self.debt_bytes = self.debt_bytes.saturating_sub(budget_bytes);
    }
}
