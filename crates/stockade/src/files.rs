//! File operations that leave no partial result.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::Context;

/// Creates or replaces the file at `path` atomically.
pub fn replace_file(path: &Path, mode: u32, text: &str) -> anyhow::Result<()> {
    let write_file = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        fs::File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes a public file unless it already has the content `text`, and returns whether it did.
pub fn update_file(path: &Path, text: &str) -> anyhow::Result<bool> {
    if fs::read(path).is_ok_and(|bytes| bytes == text.as_bytes()) {
        return Ok(false);
    }
    replace_file(path, 0o644, text).map(|()| true)
}

/// Excludes other commands from a directory. Dropping it removes the directories that it created, if they are empty.
pub struct DirectoryLock {
    _directory: fs::File,
    new_directories: Vec<PathBuf>,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        self.new_directories.iter().for_each(|directory| drop(fs::remove_dir(directory)));
    }
}

/// Durably creates `directory` with `mode` if it is missing. Fails if another command has locked it.
pub fn lock_output_directory(directory: &Path, mode: u32) -> anyhow::Result<DirectoryLock> {
    let lock_directory = || {
        let directory = std::path::absolute(directory)?;
        let new_directories: Vec<PathBuf> =
            directory.ancestors().take_while(is_absent).map(Into::into).collect();
        fs::DirBuilder::new().recursive(true).mode(mode).create(&directory)?;
        for parent in new_directories.iter().filter_map(|directory| directory.parent()) {
            match fs::File::open(parent) {
                // A directory may be writable but not readable.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                result => result?.sync_all()?,
            }
        }
        let file = fs::File::open(&directory)?;
        match file.try_lock() {
            Err(fs::TryLockError::WouldBlock) => anyhow::bail!("another command is writing to it"),
            result => result?,
        }
        Ok(DirectoryLock { _directory: file, new_directories })
    };
    lock_directory().with_context(|| format!("--output-directory {}", directory.display()))
}

fn is_absent(path: &&Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Runs `create`. If it fails, deletes those of `paths` that it has created, and their new, empty parents. The caller
/// holds a [`DirectoryLock`], since another command's files would look the same.
pub fn create_all_or_none<T>(
    paths: &[PathBuf],
    create: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let absent_paths: Vec<Vec<_>> =
        paths.iter().map(|path| path.ancestors().take_while(is_absent).collect()).collect();
    create().inspect_err(|_| {
        // The error of `create` is reported, not that of a path that was never created.
        for (path, parents) in absent_paths.iter().filter_map(|paths| paths.split_first()) {
            fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)).ok();
            parents.iter().for_each(|parent| drop(fs::remove_dir(parent)));
        }
    })
}
