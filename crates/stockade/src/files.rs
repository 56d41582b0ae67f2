//! File operations that leave no partial result.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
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

/// Runs `create`. If it fails, deletes those of `paths` that it has created, and their new, empty parents.
pub fn create_all_or_none<T>(
    paths: &[PathBuf],
    create: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_absent =
        |path: &&Path| path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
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
