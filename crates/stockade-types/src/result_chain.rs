//! The digests that commit to a service's results: a Merkle root per block, and hash chains over those roots.
//!
//! Invariant: every digest is a function of the log and the results. Two members that both know a chain's head at a
//! height have the same one if and only if they had the same results in the chain's window.
//! Rationale: a member can lack a block's results, and nobody knows those from before the first stored one. Each chain
//! therefore starts again at fixed heights, which needs no agreement and no head in a snapshot.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DeliverySummary, Digest};

/// One chain starts again after each multiple of each of these heights. The first is soon known again after a gap, the
/// second is the default snapshot interval, and the third covers the whole log.
pub const RESULT_WINDOW_BLOCKS: [u64; 3] = [64, 16_384, u64::MAX];

/// The head of each chain of [`RESULT_WINDOW_BLOCKS`]. `None` if the results of a message in its window are unknown.
pub type ResultHeads = [Option<Digest>; RESULT_WINDOW_BLOCKS.len()];

/// Returns the leaf of a message's result in its block's [`crate::MerkleTree`] of results.
pub fn compute_result_leaf(index: u64, message_id: Digest, result: &[u8]) -> Digest {
    Digest::of_parts("stockade/result", [&index.to_le_bytes()[..], &message_id.0, result])
}

/// Returns the first height of the window of `window_blocks` that contains `height`.
pub fn get_window_start(window_blocks: u64, height: u64) -> u64 {
    height.saturating_sub(1) / window_blocks * window_blocks + 1
}

/// The state of the chains after the block at `height`. The default precedes the first block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultChain {
    pub height: u64,
    /// The index of the next message.
    pub end_index: u64,
    pub heads: ResultHeads,
}

impl ResultChain {
    /// Returns the state after `block`, which may be any later block of the same log. `root` is `None` if the block
    /// has no results.
    pub fn append_block(&self, block: &DeliverySummary, root: Option<Digest>) -> Self {
        let link = root.map(|root| Digest::of_value("stockade/result-link", &(block.compute_digest(), root)));
        let is_contiguous = self.end_index == block.first_index;
        let heads = std::array::from_fn(|chain_index| {
            let start_height = get_window_start(RESULT_WINDOW_BLOCKS[chain_index], block.height);
            let previous = if block.height == start_height || (is_contiguous && self.height < start_height) {
                Digest::ZERO
            } else {
                self.heads[chain_index].filter(|_| is_contiguous)?
            };
            match block.message_count {
                0 => Some(previous),
                _ => Some(Digest::of_value("stockade/result-chain", &(previous, link?))),
            }
        });
        Self { height: block.height, end_index: block.get_end_index(), heads }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every third block has two messages.
    fn create_summary(height: u64) -> DeliverySummary {
        let (first_index, message_count) = ((height - 1) / 3 * 2, 2 * u32::from(height.is_multiple_of(3)));
        let (previous, block, root) = (Digest::ZERO, Digest::ZERO, Digest::ZERO);
        DeliverySummary { previous, height, block, timestamp_ms: 0, first_index, message_count, root }
    }

    fn compute_heads(
        heights: impl Iterator<Item = u64>,
        get_root: impl Fn(u64) -> Option<u8>,
    ) -> ResultHeads {
        let append_block = |chain: ResultChain, height| {
            chain.append_block(&create_summary(height), get_root(height).map(|byte| Digest([byte; 32])))
        };
        heights.fold(ResultChain::default(), append_block).heads
    }

    #[test]
    fn head_is_known_unless_its_window_has_a_message_with_an_unknown_result() {
        let expected = compute_heads(1..=100, |_| Some(1));
        assert!(expected.iter().all(Option::is_some));
        assert_eq!(compute_heads((3..100).step_by(3).chain([100]), |_| Some(1)), expected);
        assert_eq!(compute_heads(65..=100, |_| Some(1)), [expected[0], None, None]);
        assert_eq!(compute_heads(67..=100, |_| Some(1)), [None; 3]);
        assert_eq!(compute_heads(1..=100, |height| (height != 63).then_some(1)), [expected[0], None, None]);
        assert_eq!(compute_heads((1..=100).filter(|&height| height != 66), |_| Some(1)), [None; 3]);
    }

    #[test]
    fn another_root_changes_the_heads_whose_windows_contain_it() {
        let expected = compute_heads(1..=100, |_| Some(1));
        let heads = compute_heads(1..=100, |height| Some(1 + u8::from(height == 63)));
        assert_eq!([0, 1, 2].map(|index| heads[index] == expected[index]), [true, false, false]);
    }
}
