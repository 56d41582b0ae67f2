//! The heights that a log lacks below its greatest height.
//!
//! Invariant: gaps are not empty and not adjacent. Each has the first message index of the block that follows it, so a
//! read in a gap can name the next held message even if that block is damaged.
//! Memory: 24 bytes per gap. [`MAX_GAPS`] bounds the gaps that stored items create, and a restore adds at most one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::HeightRanges;

/// At this number of gaps, a block is stored only if it extends a held range.
pub const MAX_GAPS: usize = 1024;

/// A height, and the index of its first message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RangeStart {
    pub height: u64,
    pub index: u64,
}

impl RangeStart {
    pub const GENESIS: Self = Self { height: 1, index: 0 };
    /// Ends a gap that no block follows.
    pub const UNBOUNDED: Self = Self { height: u64::MAX, index: u64::MAX };
}

/// Maps the first height of each gap to the start of the following range.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gaps(BTreeMap<u64, RangeStart>);

impl Gaps {
    /// Returns the gaps of a log that begins at `start`.
    pub fn from_start(start: RangeStart) -> Self {
        let mut gaps = Self::default();
        gaps.insert_gap(1, start);
        gaps
    }

    pub fn count_gaps(&self) -> usize {
        self.0.len()
    }

    /// Yields the first height of each gap and the start of the following range, in ascending order.
    pub fn iter_gaps(&self) -> impl DoubleEndedIterator<Item = (u64, RangeStart)> + '_ {
        self.0.iter().map(|(&first_height, &next)| (first_height, next))
    }

    /// Returns the start of the following range if `height` is in a gap.
    pub fn find_gap_end(&self, height: u64) -> Option<RangeStart> {
        self.0.range(..=height).next_back().map(|(_, &next)| next).filter(|next| height < next.height)
    }

    pub fn contains_height(&self, height: u64) -> bool {
        self.find_gap_end(height).is_some()
    }

    /// Returns the start of the range that contains `height`, or that follows it if `height` is in a gap.
    pub fn find_range_start(&self, height: u64) -> RangeStart {
        self.0.range(..=height).next_back().map_or(RangeStart::GENESIS, |(_, &next)| next)
    }

    /// Returns the first height of the lowest gap that begins above `height`, and the start of the following range.
    pub fn find_next_gap(&self, height: u64) -> Option<(u64, RangeStart)> {
        self.0.range(height.saturating_add(1)..).next().map(|(&first_height, &next)| (first_height, next))
    }

    /// Adds the heights from `first_height` up to, and without, `next.height`.
    pub fn insert_gap(&mut self, mut first_height: u64, mut next: RangeStart) {
        if first_height >= next.height {
            return;
        }
        while let Some((&other_height, &other_next)) = self.0.range(..=next.height).next_back()
            && other_next.height >= first_height
        {
            self.0.remove(&other_height);
            (first_height, next) = (first_height.min(other_height), next.max(other_next));
        }
        self.0.insert(first_height, next);
    }

    /// Removes `block.height` from its gap, if it is in one.
    pub fn remove_height(&mut self, block: RangeStart) {
        let gap = self.0.range(..=block.height).next_back().filter(|(_, next)| block.height < next.height);
        let Some((&first_height, &next)) = gap else { return };
        self.0.remove(&first_height);
        self.insert_gap(first_height, block);
        self.insert_gap(block.height + 1, next);
    }

    /// Returns the heights that both logs lack.
    pub fn compute_intersection(&self, other: &Self) -> Self {
        let mut intersection = Self::default();
        for (first_height, next) in self.iter_gaps() {
            let overlapping_gaps = (other.0.range(..next.height).rev())
                .take_while(|(_, other_next)| other_next.height > first_height);
            for (&other_height, &other_next) in overlapping_gaps {
                intersection.insert_gap(first_height.max(other_height), next.min(other_next));
            }
        }
        intersection
    }

    /// Returns the heights up to `max_height` that are in no gap.
    pub fn to_held_ranges(&self, max_height: u64) -> HeightRanges {
        let mut ranges = HeightRanges::from(1..=max_height);
        self.iter_gaps().for_each(|(first_height, next)| ranges.remove_range(first_height..=next.height - 1));
        ranges
    }
}
