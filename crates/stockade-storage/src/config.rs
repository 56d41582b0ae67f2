//! Parameters of a data directory.

use std::path::PathBuf;

use stockade_types::{Digest, PublicKey};

use crate::layout::{MAX_PRUNED_SUMMARY_BYTES, SUMMARY_ENTRY_BYTES};

#[derive(Clone, Debug)]
pub struct StorageConfig {
    pub directory: PathBuf,
    /// The directory is bound to this group and to `public_key` when it is created.
    pub group_id: Digest,
    pub public_key: PublicKey,
    /// Space is low once the log and its indexes come within the reserve of this size. Default: unlimited.
    pub max_disk_bytes: u64,
    /// Space that is left for votes and empty blocks when space is reported as low. It applies to the file
    /// system's free space, and to `max_disk_bytes` up to a quarter of that limit. Default: 512 MiB.
    pub reserve_bytes: u64,
    /// Size of a log segment: the unit of pruning, and the amount that a start scans. At most an eighth of
    /// `max_disk_bytes` is used. Default: 64 MiB.
    pub segment_bytes: u64,
    /// Read rate of the background checksum verification; 0 disables it. By default it is 4 MiB/s, plus the rate at which
    /// the log grows, plus the rate that reads the whole log in a week.
    pub scrub_bytes_per_s: Option<u64>,
    /// Whether a start returns all unordered batches, whatever their size. By default it limits those that the signing
    /// state does not promise.
    pub loads_all_batches: bool,
}

impl StorageConfig {
    /// Returns a configuration with the default limits.
    pub fn new(directory: impl Into<PathBuf>, group_id: Digest, public_key: PublicKey) -> Self {
        Self {
            directory: directory.into(),
            group_id,
            public_key,
            max_disk_bytes: u64::MAX,
            reserve_bytes: 512 << 20,
            segment_bytes: 64 << 20,
            scrub_bytes_per_s: None,
            loads_all_batches: false,
        }
    }

    /// Returns the size of new segments, so that a log at `max_disk_bytes` has several that pruning can delete.
    pub(crate) fn get_segment_bytes(&self) -> u64 {
        self.segment_bytes.min(self.max_disk_bytes / 8)
    }

    /// Returns how many of the newest pruned blocks keep their summaries.
    pub fn get_pruned_summary_count(&self) -> u64 {
        MAX_PRUNED_SUMMARY_BYTES.min(self.max_disk_bytes / 16) / SUMMARY_ENTRY_BYTES
    }
}
