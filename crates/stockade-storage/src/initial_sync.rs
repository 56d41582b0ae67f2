//! The mark of a log that a replica is still copying from its peers, after a start without blocks.
//!
//! Invariant: a log that a backup has supplied or extended has no mark, because the mark allows a snapshot to replace it.

use std::{fs, path::Path};

use crate::{StorageError, disk, error::IoContext};

const INITIAL_SYNC_FILE: &str = "initial-sync";

/// Returns the value that [`store_initial_sync`] last stored in the data directory `directory`, or `false`.
pub fn is_initial_sync(directory: &Path) -> bool {
    directory.join(INITIAL_SYNC_FILE).exists()
}

/// Durably creates or deletes the mark in the data directory `directory`, whose lock the caller holds.
pub fn store_initial_sync(directory: &Path, is_marked: bool) -> Result<(), StorageError> {
    let path = directory.join(INITIAL_SYNC_FILE);
    match (is_marked, is_initial_sync(directory)) {
        (true, false) => fs::write(&path, []).add_context("create", &path)?,
        (false, true) => fs::remove_file(&path).add_context("delete", &path)?,
        _ => return Ok(()),
    }
    disk::sync_parent_directory(&path)
}
