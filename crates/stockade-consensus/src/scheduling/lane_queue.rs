//! The batches of one lane that the next block can order.

use std::sync::Arc;

use stockade_types::{Batch, LaneTip};

/// The batches that a block could order for one lane.
#[derive(Debug)]
pub(crate) struct LaneQueue {
    pub previous: LaneTip,
    /// The chain above `previous`, within one window. It ends at a message boundary.
    pub batches: Vec<Arc<Batch>>,
    /// The batches are scheduled like a single one, and are not larger than one.
    pub is_indivisible: bool,
    /// The counts of batches that a block may order, in ascending order. An owner can split a message into thousands
    /// of fragments, so a turn must not scan them.
    boundaries: Vec<usize>,
}

impl LaneQueue {
    pub fn new(previous: LaneTip, batches: Vec<Arc<Batch>>, is_indivisible: bool) -> Self {
        let is_boundary =
            |&count: &usize| count == 0 || (!is_indivisible && batches[count - 1].is_message_boundary());
        Self {
            previous,
            boundaries: (0..batches.len()).filter(is_boundary).collect(),
            batches,
            is_indivisible,
        }
    }

    /// Returns the charged bytes of the first `count` batches.
    pub(super) fn get_bytes(&self, count: usize) -> u64 {
        count.checked_sub(1).map_or(0, |index| self.batches[index].header.offset - self.previous.offset)
    }

    /// Returns the greatest count that ends at a message boundary within `max_bytes`.
    pub(super) fn count_batches_within(&self, max_bytes: u64) -> usize {
        if self.get_bytes(self.batches.len()) <= max_bytes {
            return self.batches.len();
        }
        let is_within = |&count: &usize| count < self.batches.len() && self.get_bytes(count) <= max_bytes;
        self.boundaries[..self.boundaries.partition_point(is_within)].last().copied().unwrap_or(0)
    }

    /// Returns the least count from `count` on that ends at a message boundary.
    pub fn round_up(&self, count: usize) -> usize {
        let index = self.boundaries.partition_point(|&boundary| boundary < count);
        self.boundaries.get(index).map_or(self.batches.len(), |&boundary| boundary.min(self.batches.len()))
    }
}
