//! Seeded tests against a generated history, with injected faults and mutated files.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Write,
    Sync,
}

type FaultHook = Arc<dyn Fn(Operation, &Path) -> io::Result<()> + Send + Sync>;

/// Each hook applies to the files below its directory.
static FAULT_HOOKS: Mutex<Vec<(PathBuf, FaultHook)>> = Mutex::new(Vec::new());

/// Runs before each write and sync. An error replaces the operation's result.
pub fn run_fault_hook(operation: Operation, path: &Path) -> io::Result<()> {
    let hook = FAULT_HOOKS.lock().iter().rfind(|(directory, _)| path.starts_with(directory)).cloned();
    hook.map_or(Ok(()), |(_, hook)| hook(operation, path))
}
