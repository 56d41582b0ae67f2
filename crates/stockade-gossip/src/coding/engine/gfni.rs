//! The library's transforms with AVX-512 and the Galois field instructions.
//!
//! A chunk holds the low bytes of 32 elements and then their high bytes. Multiplication by a constant is linear over
//! GF(2), so it is four 8 by 8 bit matrices, which two instructions apply to a chunk.
//! Memory: 16 KiB of matrices per process.

use std::{arch::x86_64::*, sync::LazyLock};

use bytemuck::cast;
use reed_solomon_simd::engine::{
    Engine, GF_MODULUS, GfElement, ShardsRefMut,
    tables::{self, ExpLog, Skew},
};

use super::window::{WINDOW_CHUNKS, Window};

/// Each pair of input and output byte of an element. 0 is the low byte.
const BYTE_PAIRS: [(usize, usize); 4] = [(0, 0), (1, 1), (0, 1), (1, 0)];

/// Indexed by a factor's byte and by that byte's value. The matrices of a factor are the XOR of two entries.
static MATRICES: LazyLock<[[[u64; 4]; 256]; 2]> = LazyLock::new(|| {
    std::array::from_fn(|byte| {
        std::array::from_fn(|value| create_matrices((value << (8 * byte)) as GfElement))
    })
});

fn create_matrices(factor: GfElement) -> [u64; 4] {
    let ExpLog { exp, log } = tables::get_exp_log();
    BYTE_PAIRS.map(|(input_byte, output_byte)| {
        let mut matrix = 0;
        for input_bit in 0..8 {
            let product = tables::mul(factor, log[1 << (8 * input_byte + input_bit)], exp, log);
            for output_bit in 0..8 {
                let entry = u64::from(product >> (8 * output_byte + output_bit) & 1);
                matrix |= entry << (8 * (7 - output_bit) + input_bit);
            }
        }
        matrix
    })
}

/// A value exists only on a CPU that has the instructions.
pub(super) struct GfniEngine {
    exp_log: &'static ExpLog,
    skew: &'static Skew,
    matrices: &'static [[[u64; 4]; 256]; 2],
}

/// The matrices for each half's contribution to the same half of the product, and to the other half.
type Factor = [__m512i; 2];

impl GfniEngine {
    pub fn new() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("gfni")).then(|| Self {
            exp_log: tables::get_exp_log(),
            skew: tables::get_skew(),
            matrices: &MATRICES,
        })
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load_factor(&self, factor: GfElement) -> Factor {
        let load_entry = |byte: usize| cast(self.matrices[byte][usize::from(factor.to_le_bytes()[byte])]);
        let matrices = _mm512_castsi256_si512(_mm256_xor_si256(load_entry(0), load_entry(1)));
        [
            _mm512_permutexvar_epi64(_mm512_setr_epi64(0, 0, 0, 0, 1, 1, 1, 1), matrices),
            _mm512_permutexvar_epi64(_mm512_setr_epi64(2, 2, 2, 2, 3, 3, 3, 3), matrices),
        ]
    }

    /// Returns the sum of each input times its factor.
    pub fn combine_windows(&self, inputs: &[&Window], factors: &[GfElement]) -> Window {
        #[expect(
            unsafe_code,
            reason = "the standard library has no safe call of a `target_feature` function"
        )]
        // SAFETY: `new` has detected both features.
        unsafe {
            self.sum_products(inputs, factors)
        }
    }

    #[target_feature(enable = "avx512f,gfni")]
    fn sum_products(&self, inputs: &[&Window], factors: &[GfElement]) -> Window {
        let mut sums = [[_mm512_setzero_si512(); 2]; WINDOW_CHUNKS];
        for (input, &factor) in inputs.iter().zip(factors) {
            let factor = self.load_factor(factor);
            for (sums, chunk) in sums.iter_mut().zip(*input) {
                for (sum, matrices) in sums.iter_mut().zip(factor) {
                    *sum = _mm512_xor_si512(*sum, _mm512_gf2p8affine_epi64_epi8::<0>(cast(*chunk), matrices));
                }
            }
        }
        let mut output = [[0; 64]; WINDOW_CHUNKS];
        for (chunk, sums) in output.iter_mut().zip(sums) {
            *chunk = cast(add_swapped(sums));
        }
        output
    }

    /// Transforms `size` symbols from `start`, depth first, so that the lower levels work within the L1 cache.
    #[target_feature(enable = "avx512f,gfni")]
    fn run_transform<const IS_INVERSE: bool>(
        &self,
        data: &mut ShardsRefMut,
        start: usize,
        size: usize,
        used_size: usize,
        skew_delta: usize,
    ) {
        let half = size / 2;
        if half == 0 || used_size == 0 {
            return;
        }
        let transform_halves = |data: &mut ShardsRefMut| {
            for offset in [0, half] {
                let used_size = used_size.saturating_sub(offset);
                self.run_transform::<IS_INVERSE>(data, start + offset, half, used_size, skew_delta + offset);
            }
        };
        if IS_INVERSE {
            transform_halves(data);
        }
        // In this table, `GF_MODULUS` is the logarithm of zero.
        let log_factor = self.skew[skew_delta + half - 1];
        let factor = self.load_factor(if log_factor == GF_MODULUS {
            0
        } else {
            self.exp_log.exp[usize::from(log_factor)]
        });
        for index in start..start + half {
            let (lower, upper) = data.dist2_mut(index, half);
            for (lower, upper) in lower.iter_mut().zip(upper) {
                let (mut first, mut second) = (cast(*lower), cast(*upper));
                if IS_INVERSE {
                    second = _mm512_xor_si512(second, first);
                }
                first = _mm512_xor_si512(first, multiply_chunk(second, factor));
                if !IS_INVERSE {
                    second = _mm512_xor_si512(second, first);
                }
                (*lower, *upper) = (cast(first), cast(second));
            }
        }
        if !IS_INVERSE {
            transform_halves(data);
        }
    }

    #[target_feature(enable = "avx512f,gfni")]
    fn multiply_symbol(&self, data: &mut [[u8; 64]], log_factor: GfElement) {
        let factor = self.load_factor(self.exp_log.exp[usize::from(log_factor)]);
        for chunk in data {
            *chunk = cast(multiply_chunk(cast(*chunk), factor));
        }
    }
}

#[inline]
#[target_feature(enable = "avx512f,gfni")]
fn multiply_chunk(chunk: __m512i, [direct, crossed]: Factor) -> __m512i {
    add_swapped([
        _mm512_gf2p8affine_epi64_epi8::<0>(chunk, direct),
        _mm512_gf2p8affine_epi64_epi8::<0>(chunk, crossed),
    ])
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_swapped([direct, crossed]: [__m512i; 2]) -> __m512i {
    _mm512_xor_si512(direct, _mm512_shuffle_i64x2::<0b01_00_11_10>(crossed, crossed))
}

#[expect(unsafe_code, reason = "the standard library has no safe call of a `target_feature` function")]
impl Engine for GfniEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used_size: usize, skew_delta: usize) {
        // SAFETY: `new` has detected both features.
        unsafe { self.run_transform::<false>(data, start, size, used_size, skew_delta) }
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used_size: usize, skew_delta: usize) {
        // SAFETY: `new` has detected both features.
        unsafe { self.run_transform::<true>(data, start, size, used_size, skew_delta) }
    }

    fn mul(&self, data: &mut [[u8; 64]], log_factor: GfElement) {
        // SAFETY: `new` has detected both features.
        unsafe { self.multiply_symbol(data, log_factor) }
    }
}
