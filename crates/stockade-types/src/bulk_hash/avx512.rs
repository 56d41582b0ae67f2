//! SHA-256, as in FIPS 180-4, of 16 inputs at once: each vector holds the same word of every input.
//!
//! Memory: a padded copy of each input of a group. Copying also brings the inputs into the cache in order.

use std::arch::x86_64::*;

use super::Input;
use crate::Digest;

pub(super) const LANE_COUNT: usize = 16;
/// A group is faster than serial hashing if its inputs are together this many times as long as the longest.
pub(super) const MIN_PARALLELISM: usize = 10;
const BLOCK_BYTES: usize = 64;

const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];
/// Truth tables of three inputs.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// A value exists only on a CPU that has the instructions.
pub(super) struct GroupHasher {
    prefix: Vec<u8>,
    padded_inputs: Vec<u8>,
}

impl GroupHasher {
    pub fn new(domain: &str, prefix: &[u8]) -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw")).then(|| Self {
            prefix: [&[domain.len() as u8], domain.as_bytes(), prefix].concat(),
            padded_inputs: Vec::new(),
        })
    }

    /// Hashes up to [`LANE_COUNT`] inputs. Returns `None` if serial hashing is faster.
    #[expect(unsafe_code, reason = "the standard library has no safe call of a `target_feature` function")]
    pub fn hash_group<'a>(
        &mut self,
        inputs: impl Iterator<Item = Input<'a>> + Clone,
    ) -> Option<[Digest; LANE_COUNT]> {
        let (mut lengths, mut block_counts) = ([0; LANE_COUNT], [0; LANE_COUNT]);
        for (lane, [first, second]) in inputs.clone().enumerate() {
            lengths[lane] = self.prefix.len() + first.len() + second.len();
            block_counts[lane] = (lengths[lane] + 1 + size_of::<u64>()).div_ceil(BLOCK_BYTES);
        }
        let block_count: usize = block_counts.iter().sum();
        if block_count < MIN_PARALLELISM * block_counts.into_iter().max()? {
            return None;
        }
        self.padded_inputs.resize(block_count * BLOCK_BYTES, 0);
        let (mut unused, mut lanes) = (self.padded_inputs.as_mut_slice(), [&[][..]; LANE_COUNT]);
        for (lane, [first, second]) in inputs.enumerate() {
            let padded = unused.split_off_mut(..block_counts[lane] * BLOCK_BYTES)?;
            let mut unwritten = &mut *padded;
            for part in [&self.prefix, first, second, &[0x80]] {
                unwritten.split_off_mut(..part.len())?.copy_from_slice(part);
            }
            unwritten.fill(0);
            *unwritten.last_chunk_mut()? = (8 * lengths[lane] as u64).to_be_bytes();
            lanes[lane] = padded.as_chunks().0;
        }
        // SAFETY: `new` has detected both features.
        Some(unsafe { hash_lanes(&lanes) })
    }
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_lanes(lanes: &[&[[u8; BLOCK_BYTES]]; LANE_COUNT]) -> [Digest; LANE_COUNT] {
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
