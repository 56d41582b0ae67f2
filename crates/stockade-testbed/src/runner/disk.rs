//! The run's work directory, and the damage that faults do to a replica's data directory.

use std::{
    fs,
    io::{self, Read},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, ensure};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::RunOptions;
use crate::scenario::{Scenario, Storage};

/// A bit is inverted within this prefix of a file.
const MAX_DAMAGED_OFFSET: u64 = 64 << 20;

pub(super) struct WorkDirectory {
    pub path: PathBuf,
}

impl WorkDirectory {
    /// A fleet run's directory depends only on the host and the start time, so that a restarted runner finds it.
    pub fn create(scenario: &Scenario, options: &RunOptions) -> anyhow::Result<Self> {
        let expects_tmpfs = scenario.storage == Storage::Tmpfs;
        let parent = options
            .work_directory
            .clone()
            .unwrap_or(if expects_tmpfs { "/dev/shm" } else { "/var/tmp" }.into());
        let context = || format!("cannot use the work directory {}", parent.display());
        fs::create_dir_all(&parent).with_context(context)?;
        ensure!(
            (statfs(&parent)?.filesystem_type() == TMPFS_MAGIC) == expects_tmpfs,
            "the scenario's storage is {:?}, but the work directory {} is not; pass --work-directory or --set storage=...",
            scenario.storage,
            parent.display()
        );
        let suffix = match &options.fleet {
            Some(fleet) => format!("{}-{}", fleet.host, fleet.start_unix_ms),
            None => format!("{:016x}", rand::random::<u64>()),
        };
        let path = std::path::absolute(parent.join(format!("stockade-testbed-{suffix}")))?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path).with_context(context)?;
        Ok(Self { path })
    }

    pub fn remove(&self) {
        if let Err(error) = fs::remove_dir_all(&self.path) {
            eprintln!("cannot delete the work directory {}: {error}", self.path.display());
        }
    }
}

/// Returns the files below `directory`, in sorted order.
pub fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        files.extend(if entry.file_type()?.is_dir() {
            list_files(&entry.path())?
        } else {
            vec![entry.path()]
        });
    }
    files.sort();
    Ok(files)
}

/// Returns the allocated size. Files that a running replica deletes meanwhile are skipped.
pub(super) fn measure_disk_bytes(directory: &Path) -> io::Result<u64> {
    Ok(list_files(directory)?.iter().filter_map(|path| Some(path.metadata().ok()?.blocks() * 512)).sum())
}

pub(super) fn empty_directory(directory: &Path) -> io::Result<()> {
    fs::remove_dir_all(directory)?;
    fs::create_dir(directory)
}

pub(super) fn copy_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    let status =
        Command::new("cp").args(["--archive", "--sparse=always"]).args([source, destination]).status()?;
    ensure!(
        status.success(),
        "copying {} to {} ended with {status}",
        source.display(),
        destination.display()
    );
    Ok(())
}

/// Inverts one bit of a nonzero byte in each file, so that the damage is not in preallocated space.
pub(super) fn flip_bits(directory: &Path, seed: [u8; 32]) -> anyhow::Result<()> {
    let (mut random, mut damaged_count) = (SmallRng::from_seed(seed), 0);
    for path in list_files(directory)? {
        let (file, mut bytes) = (fs::OpenOptions::new().read(true).write(true).open(&path)?, Vec::new());
        (&file).take(MAX_DAMAGED_OFFSET).read_to_end(&mut bytes)?;
        let nonzero_offsets = || (0..bytes.len()).filter(|&offset| bytes[offset] != 0);
        if let Some(offset) = nonzero_offsets().nth(random.random_range(0..nonzero_offsets().count().max(1)))
        {
            file.write_all_at(&[bytes[offset] ^ (1 << random.random_range(0..8))], offset as u64)?;
            damaged_count += 1;
        }
    }
    ensure!(damaged_count > 0, "{} holds no data in which to flip a bit", directory.display());
    Ok(())
}
