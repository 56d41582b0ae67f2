//! Which heights and message indexes are readable.
//!
//! Invariant: `first_height` is the start of the range that contains the head, so that an answer about
//! `first_height..=final_height` never crosses a gap.
//! Memory: the gaps and the detached proofs, which all copies share.

use std::{ops::Range, sync::Arc};

use stockade_types::{FinalBlock, HeightRanges};

use crate::{
    ReadError,
    detached_proofs::DetachedProofs,
    gaps::{Gaps, RangeStart},
};

/// The height that counts as the head.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Head {
    /// For a replica, which appends the next block.
    #[default]
    Final,
    /// For a read-only copy, whose reader can continue from a snapshot above the final height.
    Stored,
}

#[derive(Clone, Debug, Default)]
pub struct Extent {
    pub head: Head,
    /// The heights up to `stored_height` that neither log holds.
    pub gaps: Arc<Gaps>,
    pub proofs: Arc<DetachedProofs>,
    /// The height that the replica has replayed, appended or restored.
    pub final_height: u64,
    pub message_count: u64,
    pub certified_height: u64,
    /// Exceeds `final_height` while the replica catches up after a start that damage has set back.
    pub stored_height: u64,
}

impl From<RangeStart> for ReadError {
    fn from(next: RangeStart) -> Self {
        Self::Pruned { first_height: next.height, first_index: next.index }
    }
}

impl Extent {
    fn get_head_height(&self) -> u64 {
        match self.head {
            Head::Final => self.final_height,
            Head::Stored => self.stored_height,
        }
    }

    /// Returns the start of the range that contains the head. If the head's block is not held, that range is empty.
    pub fn get_head_start(&self) -> RangeStart {
        let height = self.get_head_height();
        if self.head == Head::Final && self.gaps.contains_height(height) {
            RangeStart { height: height + 1, index: self.message_count }
        } else {
            self.gaps.find_range_start(height)
        }
    }

    /// Returns the start of the lowest held range, or of the head's range if that is lower.
    pub fn get_lowest_start(&self) -> RangeStart {
        self.gaps.find_range_start(1).min(self.get_head_start())
    }

    pub fn get_held_ranges(&self) -> HeightRanges {
        self.gaps.to_held_ranges(self.stored_height)
    }

    /// Returns the held heights up to the final one.
    pub fn get_final_ranges(&self) -> HeightRanges {
        self.gaps.to_held_ranges(self.final_height)
    }

    pub fn check_height(&self, height: u64) -> Result<(), ReadError> {
        match self.gaps.find_gap_end(height) {
            None if (1..=self.stored_height).contains(&height) => Ok(()),
            Some(next) if height <= self.get_head_height() => Err(next.min(self.get_head_start()).into()),
            _ => Err(ReadError::NotFinal { final_height: self.final_height }),
        }
    }

    /// Returns the last range of final heights that starts at or below the message at `index`. That message is in the
    /// range, or in the gap after it.
    pub fn find_index_range(&self, index: u64) -> Result<Range<u64>, ReadError> {
        if index >= self.message_count {
            return Err(ReadError::NotFinal { final_height: self.final_height });
        }
        let mut starts = self.gaps.iter_gaps().rev().map(|(_, next)| next);
        let start = starts.find(|start| start.index <= index && start.height <= self.final_height);
        let first_height = start.map_or(1, |start| start.height);
        self.check_height(first_height)?;
        let gap_height = self.gaps.find_next_gap(first_height).map_or(u64::MAX, |(height, _)| height);
        Ok(first_height..gap_height.min(self.final_height + 1))
    }

    /// Returns whether `block` has a certificate, or a detached proof includes it.
    pub fn is_certified(&self, block: &FinalBlock) -> bool {
        block.certificate.is_some() || self.proofs.includes_summary(&block.summary)
    }

    /// Call it for each block that becomes readable, after the final height is updated.
    pub fn record_block(&mut self, block: &FinalBlock) {
        let height = block.header.height;
        if self.gaps.contains_height(height) {
            Arc::make_mut(&mut self.gaps)
                .remove_height(RangeStart { height, index: block.summary.first_index });
        }
        if height <= self.final_height && self.is_certified(block) {
            self.certified_height = self.certified_height.max(height);
        }
    }
}
