//! The signatures that prove stored results.
//!
//! Invariant: the blocks of a certificate lie in one aligned window of [`WINDOW_BLOCKS`], so one file has all
//! certificates of a block.

use std::{collections::BTreeSet, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{BlockResults, ResultCertificate, ResultStatement, get_window_start};

use crate::{
    files::FileKind,
    records::{Record, RecordStore},
};

/// No statement of a correct member has blocks of two such windows.
pub const WINDOW_BLOCKS: u64 = if cfg!(test) { 8 } else { 256 };
/// The heights of one file.
pub(crate) const SPAN_BLOCKS: u64 = 8 * WINDOW_BLOCKS;

/// Returns the heights of the window that contains `height`.
pub fn get_window(height: u64) -> RangeInclusive<u64> {
    let first_height = get_window_start(WINDOW_BLOCKS, height);
    first_height..=first_height.saturating_add(WINDOW_BLOCKS - 1)
}

/// Yields the windows that overlap `heights`.
pub(crate) fn iter_windows(heights: RangeInclusive<u64>) -> impl Iterator<Item = RangeInclusive<u64>> {
    let first = (!heights.is_empty()).then(|| get_window(*heights.start()));
    std::iter::successors(first, move |window| {
        (window.end() < heights.end()).then(|| get_window(window.end() + 1))
    })
}

/// Splits `blocks`, which ascend, into those of each window.
pub(crate) fn chunk_by_window(blocks: &[BlockResults]) -> impl Iterator<Item = &[BlockResults]> {
    blocks.chunk_by(|left, right| get_window(left.height).contains(&right.height))
}

/// A certificate with the blocks of its statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBlocks {
    /// In ascending order of height.
    pub blocks: Vec<BlockResults>,
    pub certificate: ResultCertificate,
}

impl CertifiedBlocks {
    /// Returns whether the statement is that of the blocks, and a correct member could have signed it.
    pub fn is_well_formed(&self) -> bool {
        let Some(first) = self.blocks.first() else { return false };
        self.blocks.is_sorted_by(|left, right| left.height < right.height)
            && self.blocks.iter().all(|block| get_window(first.height).contains(&block.height))
            && ResultStatement::from_blocks(&self.blocks) == self.certificate.statement
    }

    /// Returns the position of the block at `height`, and its results.
    pub fn find_block(&self, height: u64) -> Option<(usize, BlockResults)> {
        let position = self.blocks.binary_search_by_key(&height, |block| block.height).ok()?;
        Some((position, self.blocks[position]))
    }

    pub fn get_heights(&self) -> RangeInclusive<u64> {
        self.blocks[0].height..=self.blocks[self.blocks.len() - 1].height
    }
}

impl Record for CertifiedBlocks {
    const FILE_KIND: FileKind = FileKind::Certificates;
    const SPAN_BLOCKS: u64 = SPAN_BLOCKS;

    fn find_heights(&self) -> Option<RangeInclusive<u64>> {
        (!self.blocks.is_empty()).then(|| self.get_heights())
    }

    /// Returns whether every verifier that accepts `other` for a block would have as much reason to accept this.
    fn supersedes(&self, other: &Self) -> bool {
        let list_signers = |certified: &Self| {
            BTreeSet::from_iter(certified.certificate.signatures.iter().map(|(signer, _)| *signer))
        };
        other.blocks.iter().all(|block| self.blocks.binary_search(block).is_ok())
            && (self.certificate.epoch > other.certificate.epoch
                || (self.certificate.epoch == other.certificate.epoch
                    && list_signers(self).is_superset(&list_signers(other))))
    }
}

pub(crate) type CertificateStore = RecordStore<CertifiedBlocks>;
