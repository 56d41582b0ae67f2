//! Deletes the files of pruned segments, on a thread that no sync waits for.
//!
//! Invariant: a segment is in a [`Deletion`] only once a durable manifest has dropped its heights and no table lists it.
//! A start that still finds its file lists it again, and the next pruning deletes it.
//! Memory: one path per segment that waits.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread::JoinHandle,
};

use crate::{Shared, StorageError, block_store::BlockStore, disk, error::IoContext, shared::spawn_thread};

/// The files that one pruning has freed.
#[derive(Default)]
#[must_use]
pub struct Deletion {
    pub main_paths: Vec<PathBuf>,
    pub earlier_paths: Vec<PathBuf>,
    /// The last segment of an earlier log that is now empty.
    pub last_earlier_path: Option<PathBuf>,
    /// Dropped at the end, which wakes its receiver.
    pub completion: Option<mpsc::Sender<()>>,
}

fn delete_file(path: &Path) -> Result<(), StorageError> {
    #[cfg(test)]
    crate::tests::run_fault_hook(crate::tests::Operation::Delete, path).add_context("delete", path)?;
    match fs::remove_file(path).add_context("delete", path) {
        Err(error) if error.is_not_found() => Ok(()),
        result => result,
    }
}

impl Deletion {
    pub fn delete_files(self, blocks: &BlockStore) -> Result<(), StorageError> {
        self.main_paths.iter().chain(&self.earlier_paths).try_for_each(|path| delete_file(path))?;
        if !self.earlier_paths.is_empty() {
            blocks.earlier_segments.measure_deleted_bytes();
        }
        // It is deleted durably and after the others, so that no crash restores an older manifest.
        let Some(path) = &self.last_earlier_path else { return Ok(()) };
        let sync_directory = || blocks.disk.retry_while_exhausted(|| disk::sync_parent_directory(path));
        sync_directory()?;
        delete_file(path)?;
        sync_directory()
    }
}

/// Starts the thread, which executes the deletions in order until the sender is dropped or one fails.
pub fn start_deletion_thread(
    shared: &Arc<Shared>,
    on_failure: impl FnOnce(StorageError) + Send + 'static,
) -> Result<(mpsc::Sender<Deletion>, JoinHandle<()>), StorageError> {
    let (sender, deletions) = mpsc::channel::<Deletion>();
    let thread = spawn_thread("storage-delete", shared, move |shared| {
        let result = deletions.into_iter().try_for_each(|deletion| deletion.delete_files(&shared.blocks));
        result.unwrap_or_else(on_failure);
    })?;
    Ok((sender, thread))
}
