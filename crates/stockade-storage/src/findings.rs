//! The held heights that need a peer's copy: damaged blocks and unconfirmed records.
//!
//! Invariant: a restart forgets no finding. The file is rewritten before each new segment, within a second of a change
//! and at a stop, and a start adds the findings of the newest segments. Both sets are derived data: a record's checksum
//! and mark decide, and the scrub corrects the sets.
//! Memory: twice [`MAX_RANGES`] ranges.

use std::{os::unix::fs::FileExt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stockade_types::{HeightRanges, encode};

use crate::disk::{self, Disk};

const FILE_NAME: &str = "findings";
/// Keys the file's checksum. No record has this position.
const ADDRESS: u64 = u64::MAX;
/// Beyond it, the lowest damaged range is dropped until a read finds it again, and the closest unconfirmed ranges merge.
const MAX_RANGES: usize = 1 << 16;

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sets {
    damaged: HeightRanges,
    unconfirmed: HeightRanges,
}

pub struct Findings {
    disk: Arc<Disk>,
    sets: Mutex<Sets>,
    /// The content of the file, or `None` if it is missing or damaged. Held while the file is written.
    saved_sets: Mutex<Option<Sets>>,
}

impl Findings {
    pub fn open(disk: Arc<Disk>) -> Self {
        let content = std::fs::read(disk.directory.join(FILE_NAME)).unwrap_or_default();
        let saved_sets: Option<Sets> =
            disk.verify_unit(ADDRESS, &content).and_then(|content| borsh::from_slice(content).ok());
        Self {
            disk,
            sets: Mutex::new(saved_sets.clone().unwrap_or_default()),
            saved_sets: Mutex::new(saved_sets),
        }
    }

    /// Returns whether the file is intact. Format versions 1 and 2 have none.
    pub fn has_file(&self) -> bool {
        self.saved_sets.lock().is_some()
    }

    /// Rewrites the file if it is outdated. After a failure, the next call tries again.
    pub fn save_changes(&self) {
        let mut saved_sets = self.saved_sets.lock();
        let sets = self.sets.lock().clone();
        if self.disk.is_read_only || saved_sets.as_ref() == Some(&sets) {
            return;
        }
        let mut content = encode(&(0u64, &sets));
        self.disk.seal_unit(ADDRESS, &mut content);
        match disk::create_durably(&self.disk.directory.join(FILE_NAME), |file| {
            file.write_all_at(&content, 0)
        }) {
            Ok(_) => *saved_sets = Some(sets),
            Err(error) => tracing::debug!(%error, "cannot save the damaged and unconfirmed heights"),
        }
    }

    pub fn get_damaged_ranges(&self) -> HeightRanges {
        self.sets.lock().damaged.clone()
    }

    pub fn get_unconfirmed_ranges(&self) -> HeightRanges {
        self.sets.lock().unconfirmed.clone()
    }

    pub fn is_damaged(&self, height: u64) -> bool {
        self.sets.lock().damaged.contains_height(height)
    }

    pub fn is_unconfirmed(&self, height: u64) -> bool {
        self.sets.lock().unconfirmed.contains_height(height)
    }

    pub fn set_damaged(&self, height: u64, is_damaged: bool) {
        let damaged = &mut self.sets.lock().damaged;
        if !is_damaged {
            damaged.remove_range(height..=height);
        } else if !damaged.contains_height(height) {
            // One message per range, since a lost segment damages thousands of blocks.
            if !damaged.contains_height(height.saturating_sub(1)) && !damaged.contains_height(height + 1) {
                tracing::warn!(height, "stored block is damaged");
            }
            damaged.insert_range(height..=height);
        }
        let lowest_range = damaged.iter_ranges().next();
        if let Some(range) = lowest_range.filter(|_| damaged.count_ranges() > MAX_RANGES) {
            damaged.remove_range(range);
        }
    }

    pub fn set_unconfirmed(&self, heights: std::ops::RangeInclusive<u64>, is_unconfirmed: bool) {
        let unconfirmed = &mut self.sets.lock().unconfirmed;
        if is_unconfirmed {
            unconfirmed.insert_range(heights)
        } else {
            unconfirmed.remove_range(heights)
        }
        if unconfirmed.count_ranges() > MAX_RANGES {
            unconfirmed.merge_smallest_gaps(MAX_RANGES / 2);
        }
    }

    /// Forgets the findings outside `held_ranges`.
    pub fn retain_heights(&self, held_ranges: &HeightRanges) {
        let sets = &mut *self.sets.lock();
        for ranges in [&mut sets.damaged, &mut sets.unconfirmed] {
            *ranges = ranges.compute_intersection(held_ranges);
        }
    }
}

/// The blocks that keep the newest checkpoint unusable, in a log that has started below its last range.
pub struct AwaitedRepairs {
    pub(crate) checkpoint_height: u64,
    pub heights: HeightRanges,
}
