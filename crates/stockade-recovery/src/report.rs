//! The result of a backup's verification.
//!
//! Memory: the height ranges of each kind of block, and the replacements of at most 1,024 unconfirmed records.

use std::{collections::BTreeMap, ops::RangeInclusive, path::PathBuf, sync::Arc};

use serde::Serialize;
use stockade_sync::SnapshotId;
use stockade_types::{FinalBlock, HeightRanges};

use crate::{ContentReport, snapshots::IntactSnapshot};

/// An intact snapshot that is certified, or that only an operator or `f + 1` backups can confirm: its signatures need
/// retired keys, or an earlier release took it, which stored none.
#[derive(Clone, Debug)]
pub(crate) struct UsableSnapshot {
    pub id: SnapshotId,
    pub manifest_path: PathBuf,
    pub is_certified: bool,
    /// Whether it is certified, and its holder has seen it at a quorum.
    pub allows_pruning: bool,
    pub has_service_state: bool,
}

/// What a backup holds. Its head range is the range of consecutive heights that ends with the newest block.
#[derive(Clone, Debug, Serialize)]
pub struct BackupReport {
    /// The stored heights, including those of damaged blocks.
    pub held_ranges: HeightRanges,
    /// The blocks that are whole, and that a certificate proves.
    pub verified_ranges: HeightRanges,
    /// The blocks at the end of a held range that precede no certificate. Only the blocks of another log can prove them.
    pub uncertified_ranges: HeightRanges,
    /// The number of messages in `uncertified_ranges`.
    pub uncertified_message_count: u64,
    /// The blocks that only certificates with retired keys prove.
    pub unanchored_ranges: HeightRanges,
    /// The first height of the head range.
    pub first_height: u64,
    /// The height of the newest block that has a certificate.
    pub certified_height: u64,
    /// The index of the first message of the head range.
    pub first_index: u64,
    /// The index after the last certified message.
    pub end_index: u64,
    /// The time of the newest certified block.
    pub timestamp_ms: u64,
    /// The newest epoch that the backup proves.
    pub epoch: u64,
    /// Whether the group file has retired so many keys of that epoch that only those could complete a recovery's quorum.
    pub needs_retired_keys: bool,
    /// The blocks that are unreadable, or whose certificate is.
    pub damaged_heights: Vec<RangeInclusive<u64>>,
    /// The number of blocks that are too far below the next certificate for a replica to sync them.
    pub unsyncable_block_count: u64,
    /// Whether the source had an unreadable sector that may hold blocks below `first_height`.
    pub is_start_unread: bool,
    /// Whether the source's signing state or last records were unreadable, so that it may have later blocks or votes.
    pub is_end_unread: bool,
    /// The heights of the intact snapshots.
    pub snapshot_heights: Vec<u64>,
    /// The heights of the snapshots that do not match their manifests, or whose stored signatures are damaged.
    pub damaged_snapshot_heights: Vec<u64>,
    /// The heights of the intact snapshots whose signatures suffice only with retired keys.
    pub retired_key_snapshot_heights: Vec<u64>,
    /// Its results, and the files that it lacks.
    #[serde(flatten)]
    pub contents: ContentReport,
    /// The blocks whose damaged records were rebuilt from their proposals and batches.
    pub rebuilt_heights: Vec<u64>,
    /// Whether no usable snapshot covers the blocks below the head range, so that no service can restore its state.
    pub lacks_snapshot: bool,
    /// Whether a replay from the genesis or a certified snapshot yields the checkpoint's sanctions, proposals and live messages.
    pub is_state_verified: bool,
    /// Like `is_state_verified`, but also for a snapshot without signatures, which the backup's member could have edited.
    #[serde(skip)]
    pub is_state_replayed: bool,
    /// Those of `damaged_heights` whose records are readable, but are separated from the next certificate by damage.
    #[serde(skip)]
    pub(crate) unproven_heights: HeightRanges,
    #[serde(skip)]
    pub(crate) usable_snapshots: Vec<UsableSnapshot>,
    /// The certified snapshot that replaces the checkpoint in an import, because no verified replay starts below the checkpoint.
    #[serde(skip)]
    pub(crate) replacement_snapshot: Option<IntactSnapshot>,
    #[serde(skip)]
    pub(crate) executed_blocks: ExecutedBlocks,
    /// The intact blocks whose records are unconfirmed, and have no replacement in `executed_blocks`.
    #[serde(skip)]
    pub(crate) unconfirmed_heights: HeightRanges,
}

impl BackupReport {
    /// Returns the held heights that the backup cannot supply: the damaged ones, and the uncertified ones if those have messages.
    pub fn list_unusable_heights(&self) -> HeightRanges {
        let uncertified =
            self.uncertified_ranges.iter_ranges().filter(|_| self.uncertified_message_count > 0);
        self.damaged_heights.iter().cloned().chain(uncertified).collect()
    }

    /// Returns the heights up to the certified one whose blocks are absent or damaged.
    pub(crate) fn list_missing_heights(&self) -> HeightRanges {
        HeightRanges::from(1..=self.certified_height).compute_difference(&self.verified_ranges)
    }

    /// Returns the heights up to the certified one from which no service can take a block.
    pub(crate) fn list_unappliable_heights(&self) -> HeightRanges {
        self.list_missing_heights().compute_union(&self.unconfirmed_heights)
    }

    /// Returns the heights of the snapshots from which the head range can be replayed.
    pub(crate) fn get_replay_start_heights(&self) -> RangeInclusive<u64> {
        self.first_height - 1..=self.certified_height
    }

    /// Returns the height of the newest usable snapshot of a certified block that has a service's state.
    pub(crate) fn find_service_snapshot_height(&self) -> Option<u64> {
        let snapshots = self.usable_snapshots.iter().filter(|snapshot| snapshot.has_service_state);
        snapshots.map(|snapshot| snapshot.id.height).filter(|&height| height <= self.certified_height).max()
    }

    /// Returns the height below which a replica with these snapshots may prune. That takes two of them.
    pub(crate) fn find_prunable_height(&self) -> u64 {
        let snapshots = self.usable_snapshots.iter().filter(|snapshot| snapshot.allows_pruning);
        let mut heights =
            snapshots.map(|snapshot| snapshot.id.height).filter(|&height| height <= self.certified_height);
        heights.nth_back(1).unwrap_or(0) + 1
    }

    /// Returns whether a recovery keeps `snapshot`. It keeps one without signatures only in place of a missing block that
    /// no certified snapshot covers.
    pub(crate) fn keeps_snapshot(&self, snapshot: &UsableSnapshot) -> bool {
        let certified_heights = (self.usable_snapshots.iter())
            .filter(|other| other.is_certified && other.id.height <= self.certified_height)
            .map(|other| other.id.height);
        let first_height = certified_heights.max().unwrap_or(0) + 1;
        snapshot.is_certified
            || (self.list_unappliable_heights().find_next_height(first_height))
                .is_some_and(|height| height <= snapshot.id.height)
    }
}

/// The confirmed replacements of the newest unconfirmed records, by height.
pub(crate) type ExecutedBlocks = BTreeMap<u64, Arc<FinalBlock>>;
