//! The proposals of the current epoch, by height and digest.
//!
//! Invariant: a proposal stays until the final height passes it by [`RETAINED_FINAL_BLOCKS`], so every voter can
//! supply the ancestors of a block that it prepared.
//! Memory: at most [`MAX_STORED_BLOCKS`] proposals. Only many views without a final block reach that bound; the
//! oldest proposal that has no child and is not in use is then dropped, so the ancestors of a block in use stay.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use stockade_types::{Digest, Proposal};

pub const MAX_STORED_BLOCKS: usize = 1_024;
/// Final proposals that are kept for peers that lag slightly.
pub const RETAINED_FINAL_BLOCKS: u64 = 64;

/// Names a block independently of any view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BlockId {
    pub height: u64,
    pub digest: Digest,
}

impl From<stockade_types::BlockRef> for BlockId {
    fn from(block: stockade_types::BlockRef) -> Self {
        Self { height: block.height, digest: block.digest }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathError {
    /// The highest absent ancestor.
    Missing(BlockId),
    /// The block does not descend from the base.
    Conflict,
}

#[derive(Debug, Default)]
pub struct BlockStore {
    proposals: BTreeMap<BlockId, Arc<Proposal>>,
}

impl BlockStore {
    pub fn get_proposal(&self, block: BlockId) -> Option<&Arc<Proposal>> {
        self.proposals.get(&block)
    }

    /// Returns the proposals at `height` that the leader of `view` signed.
    pub fn get_proposals_at(&self, view: u64, height: u64) -> impl Iterator<Item = &Arc<Proposal>> {
        let range =
            BlockId { height, digest: Digest::ZERO }..=BlockId { height, digest: Digest([u8::MAX; 32]) };
        self.proposals
            .range(range)
            .map(|(_, proposal)| proposal)
            .filter(move |proposal| proposal.view == view)
    }

    /// Returns the highest proposal of `view`.
    pub fn get_highest(&self, view: u64) -> Option<&Arc<Proposal>> {
        self.proposals.values().rev().find(|proposal| proposal.view == view)
    }

    /// Stores `proposal`, unless the same block is stored for the same or a later view.
    pub fn insert_proposal(&mut self, proposal: Arc<Proposal>, is_in_use: impl Fn(BlockId) -> bool) {
        if self.proposals.len() >= MAX_STORED_BLOCKS {
            let parents: BTreeSet<_> = self.proposals.values().map(|stored| stored.header.parent).collect();
            let unused = self
                .proposals
                .iter()
                .filter(|(block, _)| !parents.contains(&block.digest) && !is_in_use(**block));
            let Some((&oldest, _)) = unused.min_by_key(|(_, stored)| stored.view) else { return };
            self.proposals.remove(&oldest);
        }
        let stored = self.proposals.entry(proposal.to_block_ref().into()).or_insert_with(|| proposal.clone());
        if stored.view < proposal.view {
            *stored = proposal;
        }
    }

    /// Returns the blocks above `base` up to `target`, in ascending order; none if `target` is not above `base`.
    pub fn resolve_path(&self, base: BlockId, target: BlockId) -> Result<Vec<Arc<Proposal>>, PathError> {
        let (mut path, mut block) = (Vec::new(), target);
        while block.height > base.height {
            let proposal = self.proposals.get(&block).ok_or(PathError::Missing(block))?;
            block = BlockId { height: block.height - 1, digest: proposal.header.parent };
            path.push(proposal.clone());
        }
        path.reverse();
        if path.is_empty() || block == base { Ok(path) } else { Err(PathError::Conflict) }
    }

    pub fn prune_below(&mut self, final_height: u64) {
        let is_old = |block: &BlockId| block.height + RETAINED_FINAL_BLOCKS < final_height;
        while let Some(entry) = self.proposals.first_entry().filter(|entry| is_old(entry.key())) {
            entry.remove();
        }
    }
}
