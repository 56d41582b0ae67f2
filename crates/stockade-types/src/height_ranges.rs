//! Sets of block heights, stored as ranges.
//!
//! Invariant: the ranges are ascending, not empty, and separated by at least one height, so equal sets have equal
//! encodings.
//! Memory: O(ranges). The owner of a set bounds their number; [`HeightRanges::merge_smallest_gaps`] enforces a bound.

use std::{cmp::Reverse, fmt, io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

/// A set of heights. Its Borsh and JSON encodings are a list of inclusive `[first, last]` pairs.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<[u64; 2]>", try_from = "Vec<[u64; 2]>")]
pub struct HeightRanges(RangeInclusiveSet<u64>);

/// A decoded pair that breaks the invariant of [`HeightRanges`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("height range [{first}, {last}] is empty, or is not separated from the preceding range by a gap")]
pub struct InvalidHeightRange {
    pub first: u64,
    pub last: u64,
}

impl HeightRanges {
    /// Returns the heights that are in at least `min_count` of `ranges`.
    pub fn from_overlaps(ranges: impl Iterator<Item = RangeInclusive<u64>>, min_count: usize) -> Self {
        // At equal heights, starts sort before ends, since both are inclusive.
        let mut bounds: Vec<_> =
            ranges.flat_map(|range| [(*range.start(), false), (*range.end(), true)]).collect();
        bounds.sort_unstable();
        let (mut heights, mut count, mut first_height) = (Self::default(), 0, 0);
        for (height, is_end) in bounds {
            if is_end {
                if count == min_count {
                    heights.insert_range(first_height..=height);
                }
                count -= 1;
            } else {
                count += 1;
                if count == min_count {
                    first_height = height;
                }
            }
        }
        heights
    }

    /// Adds `heights`. An empty range changes nothing.
    pub fn insert_range(&mut self, heights: RangeInclusive<u64>) {
        if !heights.is_empty() {
            self.0.insert(heights);
        }
    }

    /// Removes `heights`. An empty range changes nothing.
    pub fn remove_range(&mut self, heights: RangeInclusive<u64>) {
        if !heights.is_empty() {
            self.0.remove(heights);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_height(&self, height: u64) -> bool {
        self.0.contains(&height)
    }

    /// Returns whether the set has all of `heights`, which is true for an empty range.
    pub fn contains_range(&self, heights: RangeInclusive<u64>) -> bool {
        heights.is_empty()
            || self.find_range(*heights.start()).is_some_and(|range| range.end() >= heights.end())
    }

    /// Returns the range that contains `height`.
    pub fn find_range(&self, height: u64) -> Option<RangeInclusive<u64>> {
        self.0.get(&height).cloned()
    }

    /// Returns the lowest height of the set that is at least `height`.
    pub fn find_next_height(&self, height: u64) -> Option<u64> {
        self.0.overlapping(height..=u64::MAX).next().map(|range| height.max(*range.start()))
    }

    pub fn get_first_height(&self) -> Option<u64> {
        self.0.first().map(|range| *range.start())
    }

    pub fn get_last_height(&self) -> Option<u64> {
        self.0.last().map(|range| *range.end())
    }

    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    /// Saturates at `u64::MAX`.
    pub fn count_heights(&self) -> u64 {
        (self.iter_ranges().map(|range| (range.end() - range.start()).saturating_add(1)))
            .fold(0, u64::saturating_add)
    }

    /// Iterates in ascending order.
    pub fn iter_ranges(&self) -> impl DoubleEndedIterator<Item = RangeInclusive<u64>> + '_ {
        self.0.iter().cloned()
    }

    pub fn compute_union(&self, other: &Self) -> Self {
        self.iter_ranges().chain(other.iter_ranges()).collect()
    }

    pub fn compute_intersection(&self, other: &Self) -> Self {
        self.0.intersection(&other.0).collect()
    }

    /// Returns the heights that `other` lacks.
    pub fn compute_difference(&self, other: &Self) -> Self {
        let mut difference = self.clone();
        other.iter_ranges().for_each(|range| difference.remove_range(range));
        difference
    }

    /// Fills the smallest gaps, the lowest first, until at most `max_range_count` ranges remain, or one if it is 0.
    pub fn merge_smallest_gaps(&mut self, max_range_count: usize) {
        let neighbors = self.iter_ranges().zip(self.iter_ranges().skip(1));
        let mut gaps: Vec<_> = neighbors.map(|(lower, upper)| *lower.end()..=*upper.start()).collect();
        gaps.sort_by_key(|gap| Reverse((gap.end() - gap.start(), *gap.start())));
        self.extend(gaps.into_iter().skip(max_range_count.saturating_sub(1)));
    }

    fn list_pairs(&self) -> Vec<[u64; 2]> {
        self.iter_ranges().map(|range| range.into_inner().into()).collect()
    }
}

impl Extend<RangeInclusive<u64>> for HeightRanges {
    fn extend<I: IntoIterator<Item = RangeInclusive<u64>>>(&mut self, ranges: I) {
        ranges.into_iter().for_each(|range| self.insert_range(range));
    }
}

impl FromIterator<RangeInclusive<u64>> for HeightRanges {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<u64>>>(ranges: I) -> Self {
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}

impl FromIterator<u64> for HeightRanges {
    fn from_iter<I: IntoIterator<Item = u64>>(heights: I) -> Self {
        heights.into_iter().map(|height| height..=height).collect()
    }
}

impl From<RangeInclusive<u64>> for HeightRanges {
    fn from(heights: RangeInclusive<u64>) -> Self {
        Self::from_iter([heights])
    }
}

impl From<HeightRanges> for Vec<[u64; 2]> {
    fn from(set: HeightRanges) -> Self {
        set.list_pairs()
    }
}

impl TryFrom<Vec<[u64; 2]>> for HeightRanges {
    type Error = InvalidHeightRange;

    fn try_from(pairs: Vec<[u64; 2]>) -> Result<Self, InvalidHeightRange> {
        let mut set = Self::default();
        for [first, last] in pairs {
            if first > last || set.get_last_height().is_some_and(|height| first <= height.saturating_add(1)) {
                return Err(InvalidHeightRange { first, last });
            }
            set.insert_range(first..=last);
        }
        Ok(set)
    }
}

impl BorshSerialize for HeightRanges {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&self.list_pairs(), writer)
    }
}

impl BorshDeserialize for HeightRanges {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(Vec::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

/// Formats as `1 to 5, 9`, or `none`.
impl fmt::Display for HeightRanges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_pair = |[first, last]: [u64; 2]| {
            if first == last { first.to_string() } else { format!("{first} to {last}") }
        };
        let ranges: Vec<_> = self.list_pairs().into_iter().map(format_pair).collect();
        formatter.pad(&if ranges.is_empty() { "none".into() } else { ranges.join(", ") })
    }
}

impl fmt::Debug for HeightRanges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter_ranges()).finish()
    }
}
