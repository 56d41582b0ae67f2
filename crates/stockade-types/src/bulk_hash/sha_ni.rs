//! SHA-256, as in FIPS 180-4, of two inputs at once with the SHA extensions.
//!
//! Rationale: each round instruction depends on the previous one, so a single input leaves the unit idle half of the time.

use std::arch::x86_64::*;

use super::constants::{BLOCK_BYTES, INITIAL_STATE, LANE_COUNT, Lane, ROUND_CONSTANTS};
use crate::Digest;

/// The words `a, b, e, f` and `c, d, g, h`, each from the highest element down.
type State = [__m128i; 2];

#[target_feature(enable = "sha,sse4.1")]
pub(super) fn hash_lanes(lanes: &[Lane; LANE_COUNT]) -> [Digest; LANE_COUNT] {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE.map(u32::cast_signed);
    let mut digests = [Digest::ZERO; LANE_COUNT];
    for (pair, digests) in lanes.as_chunks::<2>().0.iter().zip(digests.chunks_mut(2)) {
        let mut states = [[_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h)]; 2];
        for (first, second) in pair[0].iter().zip(pair[1]) {
            states = compress_blocks(states, [first, second]);
        }
        for ((mut state, lane), digest) in states.into_iter().zip(pair).zip(digests) {
            for block in &lane[pair[0].len().min(pair[1].len())..] {
                [state] = compress_blocks([state], [block]);
            }
            let halves = [_mm_unpackhi_epi64(state[1], state[0]), _mm_unpacklo_epi64(state[1], state[0])];
            for (half, bytes) in halves.into_iter().zip(digest.0.chunks_mut(16)) {
                bytes[..8].copy_from_slice(&_mm_extract_epi64::<1>(half).to_be_bytes());
                bytes[8..].copy_from_slice(&_mm_extract_epi64::<0>(half).to_be_bytes());
            }
        }
    }
    digests
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress_blocks<const N: usize>(initial: [State; N], blocks: [&[u8; BLOCK_BYTES]; N]) -> [State; N] {
    let (mut states, mut schedules) = (initial, [[_mm_setzero_si128(); 4]; N]);
    let word_byte_order = _mm_setr_epi32(0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f);
    // Constant indexes keep `schedules` in registers, and the compiler does not unroll a loop of this size.
    macro_rules! run_each_four_rounds {
        ($($step:literal)*) => {$(
            let [k0, k1, k2, k3] = ROUND_CONSTANTS.as_chunks().0[$step].map(u32::cast_signed);
            for ((words, [abef, cdgh]), block) in schedules.iter_mut().zip(&mut states).zip(blocks) {
                words[$step % 4] = if $step < 4 {
                    let read = |index: usize| i64::from_le_bytes(block.as_chunks().0[2 * ($step % 4) + index]);
                    _mm_shuffle_epi8(_mm_set_epi64x(read(1), read(0)), word_byte_order)
                } else {
                    let partial = _mm_sha256msg1_epu32(words[$step % 4], words[($step + 1) % 4]);
                    let shifted = _mm_alignr_epi8::<4>(words[($step + 3) % 4], words[($step + 2) % 4]);
                    _mm_sha256msg2_epu32(_mm_add_epi32(partial, shifted), words[($step + 3) % 4])
                };
                let input = _mm_add_epi32(words[$step % 4], _mm_setr_epi32(k0, k1, k2, k3));
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
            }
        )*};
    }
    run_each_four_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (state, initial) in states.as_flattened_mut().iter_mut().zip(initial.as_flattened()) {
        *state = _mm_add_epi32(*state, *initial);
    }
    states
}
