//! Weighted sums of symbols with AVX2, for CPUs without the Galois field instructions.
//!
//! A chunk holds the low bytes of 32 elements and then their high bytes. Multiplication by a constant is linear over
//! GF(2), so it is one lookup in 16 bytes for each nibble of the element and each byte of the product.
//! Memory: 64 KiB of tables per process.

use std::{arch::x86_64::*, sync::LazyLock};

use bytemuck::cast;
use reed_solomon_simd::engine::{GfElement, tables};

use super::window::{WINDOW_CHUNKS, Window};

/// Indexed by the element's nibble, the product's byte and the nibble's value.
type Products = [[[u8; 16]; 2]; 4];

/// Indexed by a factor's byte and by that byte's value. The products of a factor are the XOR of two entries.
static PRODUCTS: LazyLock<[Vec<Products>; 2]> =
    LazyLock::new(|| [0, 8].map(|shift| (0..256).map(|value| create_products(value << shift)).collect()));

fn create_products(factor: GfElement) -> Products {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    [0, 4, 8, 12].map(|shift| {
        let multiply = |value: usize| match value {
            0 => 0,
            _ => tables::mul(factor, log[value << shift], exp, log),
        };
        [0, 1].map(|byte| std::array::from_fn(|value| multiply(value).to_le_bytes()[byte]))
    })
}

/// A value exists only on a CPU that has the instructions.
pub(super) struct Avx2Engine(&'static [Vec<Products>; 2]);

impl Avx2Engine {
    pub fn new() -> Option<Self> {
        is_x86_feature_detected!("avx2").then(|| Self(&PRODUCTS))
    }

    /// Returns the sum of each input times its factor.
    #[expect(unsafe_code, reason = "the standard library has no safe call of a `target_feature` function")]
    pub fn combine_windows(&self, inputs: &[&Window], factors: &[GfElement]) -> Window {
        // SAFETY: `new` has detected the feature.
        unsafe { self.sum_products(inputs, factors) }
    }

    #[target_feature(enable = "avx2")]
    fn sum_products(&self, inputs: &[&Window], factors: &[GfElement]) -> Window {
        let (mut sums, mask) = ([[_mm256_setzero_si256(); 2]; WINDOW_CHUNKS], _mm256_set1_epi8(0xf));
        for (input, factor) in inputs.iter().zip(factors) {
            let [low, high] = factor.to_le_bytes().map(usize::from);
            let entries = self.0[0][low].as_flattened().iter().zip(self.0[1][high].as_flattened());
            let mut products = [[_mm256_setzero_si256(); 2]; 4];
            for (table, (low, high)) in products.as_flattened_mut().iter_mut().zip(entries) {
                *table = _mm256_broadcastsi128_si256(_mm_xor_si128(cast(*low), cast(*high)));
            }
            for (sums, chunk) in sums.iter_mut().zip(*input) {
                let [low, high]: [__m256i; 2] = cast(*chunk);
                let shifted = [low, _mm256_srli_epi16::<4>(low), high, _mm256_srli_epi16::<4>(high)];
                for (bytes, tables) in shifted.into_iter().zip(products) {
                    let nibbles = _mm256_and_si256(bytes, mask);
                    for (sum, table) in sums.iter_mut().zip(tables) {
                        *sum = _mm256_xor_si256(*sum, _mm256_shuffle_epi8(table, nibbles));
                    }
                }
            }
        }
        cast(sums)
    }
}
