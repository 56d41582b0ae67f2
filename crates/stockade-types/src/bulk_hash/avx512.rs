//! SHA-256, as in FIPS 180-4, of 16 inputs at once: each vector holds the same word of every input.

use std::arch::x86_64::*;

use super::constants::{BLOCK_BYTES, INITIAL_STATE, LANE_COUNT, Lane, ROUND_CONSTANTS};
use crate::Digest;

/// Truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

#[target_feature(enable = "avx512f,avx512bw")]
pub(super) fn hash_lanes(lanes: &[Lane; LANE_COUNT]) -> [Digest; LANE_COUNT] {
    let mut state = INITIAL_STATE.map(|word| _mm512_set1_epi32(word as i32));
    for block_index in 0.. {
        let (mut rows, mut active_lanes) = ([_mm512_setzero_si512(); LANE_COUNT], 0);
        for (lane, blocks) in lanes.iter().enumerate() {
            if let Some(block) = blocks.get(block_index) {
                rows[lane] = swap_word_bytes(load_block(block));
                active_lanes |= 1 << lane;
            }
        }
        if active_lanes == 0 {
            break;
        }
        let increments = run_rounds(state, transpose_words(rows));
        for (word, increment) in state.iter_mut().zip(increments) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, increment);
        }
    }
    let mut words = [_mm512_setzero_si512(); LANE_COUNT];
    words[..state.len()].copy_from_slice(&state);
    let mut digests = [Digest::ZERO; LANE_COUNT];
    for (digest, row) in digests.iter_mut().zip(transpose_words(words)) {
        let row = _mm512_castsi512_si256(swap_word_bytes(row));
        let parts = [
            _mm256_extract_epi64::<0>(row),
            _mm256_extract_epi64::<1>(row),
            _mm256_extract_epi64::<2>(row),
            _mm256_extract_epi64::<3>(row),
        ];
        digest.0.copy_from_slice(parts.map(i64::to_le_bytes).as_flattened());
    }
    digests
}

/// Compiles to one load.
#[inline]
#[target_feature(enable = "avx512f")]
fn load_block(block: &[u8; BLOCK_BYTES]) -> __m512i {
    let read = |index: usize| i64::from_le_bytes(block.as_chunks().0[index]);
    _mm512_setr_epi64(read(0), read(1), read(2), read(3), read(4), read(5), read(6), read(7))
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_word_bytes(words: __m512i) -> __m512i {
    _mm512_shuffle_epi8(words, _mm512_setr4_epi32(0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f))
}

/// Interleaving the upper and lower half of the rows four times transposes a matrix of 16 by 16 words.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let low_indexes = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high_indexes = _mm512_add_epi32(low_indexes, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let previous = rows;
        for index in 0..8 {
            rows[2 * index] = _mm512_permutex2var_epi32(previous[index], low_indexes, previous[index + 8]);
            rows[2 * index + 1] =
                _mm512_permutex2var_epi32(previous[index], high_indexes, previous[index + 8]);
        }
    }
    rows
}

/// `words` is the block, and then the last 16 words of its message schedule.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds(state: [__m512i; 8], mut words: [__m512i; 16]) -> [__m512i; 8] {
    use {
        _mm512_add_epi32 as add, _mm512_ror_epi32 as rotate, _mm512_srli_epi32 as shift,
        _mm512_ternarylogic_epi32 as combine,
    };
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = state;
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Constant indexes keep `words` in registers, and the compiler does not unroll a loop of this size.
        macro_rules! run_each_round {
            ($($index:literal)*) => {$(
                if pass > 0 {
                    let (older, newer) = (words[($index + 1) % 16], words[($index + 14) % 16]);
                    let sigma0 = combine::<XOR>(rotate::<7>(older), rotate::<18>(older), shift::<3>(older));
                    let sigma1 = combine::<XOR>(rotate::<17>(newer), rotate::<19>(newer), shift::<10>(newer));
                    words[$index] = add(add(words[$index], sigma0), add(words[($index + 9) % 16], sigma1));
                }
                let sum0 = combine::<XOR>(rotate::<2>(a), rotate::<13>(a), rotate::<22>(a));
                let sum1 = combine::<XOR>(rotate::<6>(e), rotate::<11>(e), rotate::<25>(e));
                let input = add(add(words[$index], _mm512_set1_epi32(constants[$index] as i32)), h);
                let t1 = add(add(input, combine::<CHOOSE>(e, f, g)), sum1);
                let t2 = add(sum0, combine::<MAJORITY>(a, b, c));
                (h, g, f, e, d, c, b, a) = (g, f, e, add(d, t1), c, b, a, add(t1, t2));
            )*};
        }
        run_each_round!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    [a, b, c, d, e, f, g, h]
}
