//! Masks a body before it is coded, so that only its source can predict a symbol.
//!
//! Invariant: masking twice restores the body. The mask depends only on the first [`MASK_SEED_BYTES`], which stay unchanged.
//! Rationale: the code is systematic, so a payload would otherwise appear in symbols verbatim. Its author could prepare a
//! collision of the 64-bit hash once, and replace that symbol in every block. The mask hides nothing.

use stockade_types::Digest;

use crate::tuning::MASK_SEED_BYTES;

const WORD_BYTES: usize = size_of::<u64>();

/// An arithmetic sequence of words, whose start and step are a hash of the seed. It covers the words after the seed, and
/// not the last `body_bytes % 8` bytes.
pub(super) struct Mask {
    start: u64,
    step: u64,
    body_bytes: usize,
}

impl Mask {
    /// `first_symbol` has the seed, unless the body is shorter than that.
    pub fn new(first_symbol: &[u8], body_bytes: usize) -> Self {
        let digest = Digest::of_parts("stockade/body-mask", first_symbol.get(..MASK_SEED_BYTES));
        let [start, step] = [0, 1].map(|index| u64::from_le_bytes(digest.0.as_chunks().0[index]));
        Self { start, step, body_bytes }
    }

    /// XORs the mask into `data`, which starts at `offset` of the body. `offset` is a multiple of the word size.
    pub fn toggle_range(&self, offset: usize, data: &mut [u8]) {
        let (start, end) = (offset.max(MASK_SEED_BYTES), self.body_bytes.min(offset + data.len()));
        let Some(masked) = data.get_mut(start - offset..end.saturating_sub(offset)) else { return };
        let word_index = (start - MASK_SEED_BYTES) / WORD_BYTES;
        let mut mask = self.start.wrapping_add(self.step.wrapping_mul(word_index as u64));
        for word in masked.as_chunks_mut::<WORD_BYTES>().0 {
            *word = (u64::from_le_bytes(*word) ^ mask).to_le_bytes();
            mask = mask.wrapping_add(self.step);
        }
    }
}
