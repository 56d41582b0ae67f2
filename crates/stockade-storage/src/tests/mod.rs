//! Seeded tests against a generated history, with injected faults and mutated files.

mod copy;
mod crash;
mod critical_path;
mod damage;
mod earlier_log;
mod environment;
mod eviction;
mod fixture;
mod history;
mod interface;
mod items;
mod model;
mod read_errors;
mod retention;
mod scrub;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
pub use read_errors::run_read_hook;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Open,
    Write,
    Sync,
    SyncDirectory,
    /// Eviction from the page cache.
    Evict,
    /// Of a pruned segment.
    Delete,
}

type FaultHook = Arc<dyn Fn(Operation, &Path) -> io::Result<()> + Send + Sync>;

/// Each hook applies to the files below its directory.
static FAULT_HOOKS: Mutex<Vec<(PathBuf, FaultHook)>> = Mutex::new(Vec::new());

/// Runs before each operation. An error replaces the operation's result.
pub fn run_fault_hook(operation: Operation, path: &Path) -> io::Result<()> {
    let hook = FAULT_HOOKS.lock().iter().rfind(|(directory, _)| path.starts_with(directory)).cloned();
    hook.map_or(Ok(()), |(_, hook)| hook(operation, path))
}

fn add_fault_hook(
    directory: &Path,
    hook: impl Fn(Operation, &Path) -> io::Result<()> + Send + Sync + 'static,
) {
    FAULT_HOOKS.lock().push((directory.to_owned(), Arc::new(hook)));
}

fn remove_fault_hooks(directory: &Path) {
    FAULT_HOOKS.lock().retain(|(other, _)| other != directory);
}

/// Runs `test` for each seed, and names the seed in a failure. `STOCKADE_SEED_COUNT` overrides `seed_count`.
fn run_seeds(seed_count: u64, test: impl Fn(u64)) {
    for seed in 0..std::env::var("STOCKADE_SEED_COUNT").map_or(seed_count, |text| text.parse().unwrap()) {
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| test(seed)));
        assert!(result.is_ok(), "failed with seed {seed}");
    }
}
