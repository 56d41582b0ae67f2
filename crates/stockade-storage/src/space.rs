//! Disk usage and the low-space signal.
//!
//! Invariant: space is reported as low while a reserve remains, and as sufficient only a quarter of the reserve
//! later, so the signal does not oscillate.
//! Rationale: another program can fill the file system at once. A ballast file, deleted at that point, lets the
//! replica start and reply busy instead of failing on every start. A disk quota is invisible in the free space, so
//! space is also low while the ballast cannot be allocated.

use std::{fs, path::PathBuf};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use crate::{StorageConfig, StorageEvent, disk, error::IoContext};

const MAX_BALLAST_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUsage {
    /// Size of the log and its indexes.
    pub used_bytes: u64,
    /// Available space of the file system, or an upper bound on the rest of a disk quota that is nearly used.
    pub free_bytes: u64,
    /// What can still be written before space is low.
    pub headroom_bytes: u64,
    /// Each limit leaves at least twice its reserve.
    pub has_spare_space: bool,
    pub is_space_low: bool,
    /// Less than an eighth of the reserve is left.
    pub is_space_exhausted: bool,
}

pub struct SpaceMonitor {
    config: StorageConfig,
    ballast_path: PathBuf,
    usage: Mutex<DiskUsage>,
}

impl SpaceMonitor {
    pub fn new(config: &StorageConfig) -> Self {
        let ballast_path = config.directory.join(disk::BALLAST_FILE);
        Self { config: config.clone(), ballast_path, usage: Mutex::default() }
    }

    /// Deletes or creates the ballast file, according to the free space.
    pub fn prepare_ballast(&self) {
        self.read_free_bytes().map(|free_bytes| self.adjust_ballast(free_bytes));
    }

    pub fn get_usage(&self) -> DiskUsage {
        *self.usage.lock()
    }

    fn read_free_bytes(&self) -> Option<u64> {
        statvfs(&self.config.directory).ok().map(|status| status.f_bavail.saturating_mul(status.f_frsize))
    }

    /// Returns whether the ballast was due and did not fit.
    fn adjust_ballast(&self, free_bytes: u64) -> bool {
        let path = &self.ballast_path;
        let ballast_bytes = MAX_BALLAST_BYTES.min(self.config.reserve_bytes / 4);
        let result = match path.exists() {
            true if free_bytes < ballast_bytes => fs::remove_file(path).add_context("delete", path),
            false if ballast_bytes > 0 && free_bytes > self.config.reserve_bytes => {
                disk::open_or_create(path).and_then(|file| {
                    fallocate(file, FallocateFlags::empty(), 0, ballast_bytes).add_context("allocate", path)
                })
            }
            _ => Ok(()),
        };
        match result {
            Err(error) if error.is_disk_full() => {
                // A failed allocation keeps the blocks that it got.
                let _ = fs::remove_file(path);
                return true;
            }
            Err(error) => tracing::warn!(%error, "cannot adjust the ballast file"),
            Ok(()) => {}
        }
        false
    }

    /// Measures the free space, and calls `on_change` for each signal that changes. `is_write_blocked` is whether a
    /// write waits for space.
    pub fn update_usage(&self, used_bytes: u64, is_write_blocked: bool, on_change: impl Fn(StorageEvent)) {
        let StorageConfig { max_disk_bytes, reserve_bytes, .. } = self.config;
        // A directory that cannot be queried is not full; the writer reports it as detached.
        let Some(mut free_bytes) = self.read_free_bytes() else { return };
        if is_write_blocked {
            free_bytes = 0;
        } else if self.adjust_ballast(free_bytes) {
            free_bytes = reserve_bytes / 4;
        }
        let mut usage = self.usage.lock();
        let DiskUsage { is_space_low: was_low, is_space_exhausted: was_exhausted, .. } = *usage;
        let limits = [
            (free_bytes, reserve_bytes),
            (max_disk_bytes.saturating_sub(used_bytes), reserve_bytes.min(max_disk_bytes / 4)),
        ];
        let is_below = |reserve_divisor: u64, was_below: bool| {
            limits.into_iter().any(|(available_bytes, reserve_bytes)| {
                let threshold = reserve_bytes / reserve_divisor;
                available_bytes < threshold.saturating_add(if was_below { threshold / 4 } else { 0 }).max(1)
            })
        };
        let headroom_bytes = limits.into_iter().fold(u64::MAX, |lowest, (available_bytes, reserve_bytes)| {
            lowest.min(available_bytes.saturating_sub(reserve_bytes))
        });
        let (is_space_low, is_space_exhausted) = (is_below(1, was_low), is_below(8, was_exhausted));
        let has_spare_space =
            limits.into_iter().all(|(available_bytes, reserve_bytes)| available_bytes / 2 >= reserve_bytes);
        *usage = DiskUsage {
            used_bytes,
            free_bytes,
            headroom_bytes,
            has_spare_space,
            is_space_low,
            is_space_exhausted,
        };
        if is_space_low != was_low {
            tracing::warn!(is_space_low, used_bytes, max_disk_bytes, free_bytes, "low-space signal changed");
            // Called under the lock, so that changes are reported in order.
            on_change(StorageEvent::SpaceLow(is_space_low));
        }
        if is_space_exhausted != was_exhausted {
            on_change(StorageEvent::SpaceExhausted(is_space_exhausted));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use stockade_types::{Digest, PublicKey};

    use super::*;

    #[test]
    fn frees_the_ballast_on_a_full_file_system_and_restores_it_above_the_reserve() {
        let directory = tempfile::tempdir().unwrap();
        let defaults = StorageConfig::new(directory.path(), Digest::ZERO, PublicKey([0; 32]));
        let monitor = SpaceMonitor::new(&StorageConfig { reserve_bytes: 4 << 20, ..defaults });
        monitor.prepare_ballast();
        for (free_bytes, is_expected) in [(2 << 20, true), (1000, false), (2 << 20, false), (5 << 20, true)] {
            monitor.adjust_ballast(free_bytes);
            let is_allocated =
                fs::metadata(&monitor.ballast_path).is_ok_and(|file| file.blocks() * 512 >= 1 << 20);
            assert_eq!(is_allocated, is_expected, "free_bytes {free_bytes}");
        }
    }
}
