//! Background threads: indexing of message ids, space checks, merges and the scrub.
//!
//! Invariant: no sync waits for this work, and a failure in it loses only derived data, so it is logged and retried.

use std::{
    sync::{Arc, atomic::Ordering},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};

use crate::{
    Shared, StorageError, StorageEvent,
    scrub::{AutomaticRate, Scrub},
    shared::spawn_thread,
};

const INDEX_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 5 } else { 250 });
const MERGE_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 5 } else { 1000 });
const SCRUB_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 5 } else { 1000 });
/// The least rate of the scrub while a replica that does not vote waits for the scrub.
const AWAITED_SCRUB_BYTES_PER_S: u64 = 256 << 20;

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
            if (shared.blocks.awaited_repairs.lock().as_mut())
                .is_some_and(|repairs| repairs.is_checkpoint_usable(&shared.blocks))
            {
                (shared.on_event)(StorageEvent::CheckpointRepaired);
            }
            let deadline = Instant::now() + 4 * INDEX_INTERVAL;
            shared.ids.index_new_blocks(&|| should_stop() || Instant::now() > deadline);
        })?;
        maintenance.spawn_periodic("storage-merge", shared, MERGE_INTERVAL, move |shared, should_stop| {
            shared.ids.delete_pruned_runs();
            if let Err(error) = shared.ids.maintain_runs(should_stop, &|| shared.space.get_usage()) {
                tracing::warn!(%error, "cannot maintain the message id index");
            }
        })?;
        let (mut scrub, mut rate) = (Scrub::new(&shared.blocks), AutomaticRate::new(&shared.blocks));
        let mut step_time = Instant::now();
        maintenance.spawn_periodic("storage-scrub", shared, SCRUB_INTERVAL, move |shared, should_stop| {
            let blocks = &shared.blocks;
            // The time that a step takes counts too, but a slow disk must not lengthen every later step.
            let interval =
                std::mem::replace(&mut step_time, Instant::now()).elapsed().min(4 * SCRUB_INTERVAL);
            let to_budget = |bytes_per_s: u64| (bytes_per_s as f64 * interval.as_secs_f64()) as u64;
            let automatic_bytes = rate.compute_budget_bytes(blocks, interval);
            let mut budget_bytes = shared.config.scrub_bytes_per_s.map_or(automatic_bytes, to_budget);
            if blocks.is_scrub_awaited.load(Ordering::Relaxed) {
                budget_bytes = budget_bytes.max(to_budget(AWAITED_SCRUB_BYTES_PER_S));
            }
            scrub.is_space_low = shared.space.get_usage().is_space_low;
            scrub.verify_next_blocks(blocks, budget_bytes, should_stop);
            blocks.has_finished_first_scrub.store(scrub.has_read_initial_blocks(), Ordering::Release);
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
