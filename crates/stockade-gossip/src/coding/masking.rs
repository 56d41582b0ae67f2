//! Masks a body before it is coded, so that only its source can predict a symbol.
//!
//! Invariant: masking twice restores the body. The mask depends only on the first [`MASK_SEED_BYTES`], which stay unchanged.
//! Rationale: the code is systematic, so a payload would otherwise appear in symbols verbatim. Its author could prepare a
//! collision of the 64-bit hash once, and replace that symbol in every block. The mask hides nothing.

use stockade_types::{Digest, map_in_parallel};

use crate::tuning::{MASK_SEED_BYTES, STREAM_SYMBOL_BYTES};

const WORD_BYTES: usize = size_of::<u64>();
const TASK_WORD_COUNT: usize = STREAM_SYMBOL_BYTES / WORD_BYTES;

/// XORs the words after the seed with an arithmetic sequence, whose start and step are a hash of the seed. The last
/// `body.len() % 8` bytes stay unchanged.
pub(super) fn toggle_mask(body: &mut [u8]) {
    let Some((seed, remainder)) = body.split_at_mut_checked(MASK_SEED_BYTES) else { return };
    let digest = Digest::of_parts("stockade/body-mask", [&*seed]);
    let [start, step] = [0, 1].map(|index| u64::from_le_bytes(digest.0.as_chunks().0[index]));
    let total_bytes = remainder.len();
    let tasks = remainder.as_chunks_mut::<WORD_BYTES>().0.chunks_mut(TASK_WORD_COUNT).enumerate();
    map_in_parallel(tasks, total_bytes, |(task_index, words)| {
        let mut mask = start.wrapping_add(step.wrapping_mul((task_index * TASK_WORD_COUNT) as u64));
        for word in words {
            *word = (u64::from_le_bytes(*word) ^ mask).to_le_bytes();
            mask = mask.wrapping_add(step);
        }
    });
}
