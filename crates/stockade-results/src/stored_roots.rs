//! A member's unsigned response to [`stockade_types::ResultRequest::StoredRoots`].
//!
//! Invariant: a height is absent only if the member has withdrawn or suspended its results, or holds its block and has
//! passed it without results. A block that it has pruned or has yet to apply is neither listed nor absent.

use std::{io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{BlockResults, Digest, HeightRanges, ResultStatement};

use crate::ResultProver;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum StoredRoots {
    /// The statement of the member's blocks, or its kept one of a whole window, has the requested root.
    Equal,
    /// `blocks` are in ascending order of height. `withdrawn_heights` are the absent ones that are withdrawn or suspended,
    /// and `withdrawn_blocks` the stored results that are withdrawn for good.
    Different {
        blocks: Vec<BlockResults>,
        absent_heights: HeightRanges,
        withdrawn_heights: HeightRanges,
        withdrawn_blocks: Vec<BlockResults>,
    },
}

impl StoredRoots {
    /// Returns what the member has in place of the requester's block `own`.
    pub fn find_block(&self, own: BlockResults) -> Option<BlockResults> {
        match self {
            Self::Equal => Some(own),
            Self::Different { blocks, .. } => {
                blocks.binary_search_by_key(&own.height, |block| block.height).ok().map(|index| blocks[index])
            }
        }
    }

    pub fn is_absent(&self, height: u64) -> bool {
        matches!(self, Self::Different { absent_heights, .. } if absent_heights.contains_height(height))
    }

    pub fn has_withdrawn_block(&self, own: BlockResults) -> bool {
        matches!(self, Self::Different { withdrawn_blocks, .. } if withdrawn_blocks.binary_search(&own).is_ok())
    }

    pub fn is_withdrawn(&self, height: u64) -> bool {
        matches!(self, Self::Different { withdrawn_heights, .. } if withdrawn_heights.contains_height(height))
    }
}

impl ResultProver {
    /// `heights` lie in one window.
    pub(crate) fn list_stored_roots(
        &self,
        heights: RangeInclusive<u64>,
        known_root: Digest,
    ) -> io::Result<StoredRoots> {
        // In this order, the list has every block up to `passed_height` that has results.
        let passed_height = self.store.get_durable_height();
        let valid = self.get_valid_roots();
        let blocks = self.list_known_blocks(heights.clone(), valid.as_ref())?;
        let kept = valid.map(|valid| valid.find_statement(&heights)).transpose()?.flatten();
        if kept
            .into_iter()
            .chain([ResultStatement::from_blocks(&blocks)])
            .any(|statement| statement.root == known_root)
        {
            return Ok(StoredRoots::Equal);
        }
        let passed_heights = self.store.get_pruned_height().max(1)..=passed_height;
        let mut absent_heights = HeightRanges::default();
        let withdrawn_heights =
            self.store.list_withdrawn_heights().compute_intersection(&heights.clone().into());
        let mut withdrawn_blocks = Vec::new();
        if !withdrawn_heights.is_empty() {
            let stored = self
                .store
                .list_entries(heights.clone())?
                .into_iter()
                .map(|block| block.entry.to_block_results());
            withdrawn_blocks.extend(stored.filter(|block| {
                withdrawn_heights.contains_height(block.height) && !self.store.is_suspended(block.height)
            }));
            withdrawn_blocks.sort_unstable();
            withdrawn_blocks.dedup_by_key(|block| block.height);
        }
        for height in heights {
            let is_absent = withdrawn_heights.contains_height(height)
                || (passed_heights.contains(&height)
                    && blocks.binary_search_by_key(&height, |block| block.height).is_err()
                    && self.log.read_summary(height)?.is_some());
            absent_heights.extend(is_absent.then_some(height..=height));
        }
        Ok(StoredRoots::Different { blocks, absent_heights, withdrawn_heights, withdrawn_blocks })
    }
}
