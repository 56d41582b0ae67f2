//! Which segments hold rewritten blocks, and of which heights.

use std::{collections::BTreeMap, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::segment_name::Segment;

/// Per log. Beyond it the oldest segment is forgotten, and a lost index entry then reverts its block to the first record.
const MAX_REWRITE_SEGMENTS: usize = 1024;

/// The lowest and the highest height of the records that are out of sequence, by the base position of their segment.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Rewrites(BTreeMap<u64, (u64, u64)>);

impl Rewrites {
    pub fn add_record(&mut self, segment_base: u64, height: u64) {
        let (lowest, highest) = self.0.entry(segment_base).or_insert((height, height));
        (*lowest, *highest) = (height.min(*lowest), height.max(*highest));
        if self.0.len() > MAX_REWRITE_SEGMENTS {
            self.0.pop_first();
        }
    }

    pub fn remove_heights_below(&mut self, height: u64) {
        self.0.retain(|_, (_, highest)| *highest >= height);
    }

    pub fn get_heights(&self, segment: Segment) -> Option<RangeInclusive<u64>> {
        self.0.get(&segment.base).map(|&(lowest, highest)| lowest..=highest)
    }
}
