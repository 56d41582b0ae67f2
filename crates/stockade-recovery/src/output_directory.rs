//! The directory that receives a backup, and the mark with which a killed command can be repeated there.
//!
//! Invariant: nothing is deleted but the files of a backup whose command has not reported it.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use crate::{RecoveryError, error::IoContext};

const INCOMPLETE_FILE: &str = "incomplete";
/// The entries of a backup, without the extension of a temporary file.
const FILE_NAMES: [&str; 8] =
    ["backup", "backup.copy", "ballast", "findings", "heights", "identity", "lock", "summaries"];
const DIRECTORY_NAMES: [&str; 6] = ["earlier-log", "ids", "importing", "log", "results", "snapshots"];

/// Fails unless `directory` is missing, or has only entries that `is_allowed` accepts besides the mark. A new volume
/// has the directory `lost+found`.
fn check_entries(directory: &Path, is_allowed: impl Fn(&Path) -> bool) -> Result<(), RecoveryError> {
    let is_ignored = |path: &Path| path.ends_with("lost+found") || path.ends_with(INCOMPLETE_FILE);
    let mut paths =
        fs::read_dir(directory).into_iter().flatten().map(|entry| entry.map(|entry| entry.path()));
    let is_usable = paths.all(|path| path.is_ok_and(|path| is_ignored(&path) || is_allowed(&path)));
    is_usable.then_some(()).ok_or_else(|| RecoveryError::OutputNotEmpty(directory.to_owned()))
}

/// Fails unless `directory` is missing or empty.
pub(crate) fn check_output_directory(directory: &Path) -> Result<(), RecoveryError> {
    check_entries(directory, |_| false)
}

fn is_backup_entry(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    match path.is_dir() {
        true => DIRECTORY_NAMES.contains(&&*name),
        false => name.starts_with(".tmp") || FILE_NAMES.contains(&name.trim_end_matches(".tmp")),
    }
}

fn delete_backup_entries(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if is_backup_entry(&path) {
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
    }
    Ok(())
}

/// Marks `directory`, which the caller has locked, if it is empty. If it has the mark and only the files of a backup,
/// deletes those. Returns `false` if it has other content, which is then unchanged.
pub fn mark_backup_incomplete(directory: &Path) -> Result<bool, RecoveryError> {
    let path = directory.join(INCOMPLETE_FILE);
    if path.is_file() && check_entries(directory, is_backup_entry).is_ok() {
        delete_backup_entries(directory).add_context("delete the incomplete backup in", directory)?;
    } else if check_output_directory(directory).is_ok() {
        File::create_new(&path).add_context("create", &path)?;
    } else {
        return Ok(false);
    }
    Ok(true)
}

/// Durably removes the mark of [`mark_backup_incomplete`].
pub fn mark_backup_complete(directory: &Path) -> Result<(), RecoveryError> {
    let path = directory.join(INCOMPLETE_FILE);
    fs::remove_file(&path).and_then(|()| File::open(directory)?.sync_all()).add_context("delete", &path)
}
