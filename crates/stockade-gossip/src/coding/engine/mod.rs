//! The arithmetic behind `reed-solomon-simd`, adapted to bodies of a few hundred symbols.
//!
//! Invariant: every parity symbol and every restored symbol equals that of the library's high-rate code.
//! Rationale: its default engine evaluates the erasure locator at all 65,536 field elements in each decode, and multiplies
//! through a table of 8 MiB. See `journal/coded-path-cpu.md`.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod gfni;
#[cfg(target_arch = "x86_64")]
pub(super) mod interpolation;
#[cfg(target_arch = "x86_64")]
mod window;

use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};

pub(super) struct CodingEngine(Box<dyn Engine>);

impl CodingEngine {
    pub fn new() -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = gfni::GfniEngine::new() {
            return Self(Box::new(engine));
        }
        Self(Box::new(DefaultEngine::new()))
    }
}

impl Engine for CodingEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used_size: usize, skew_delta: usize) {
        self.0.fft(data, start, size, used_size, skew_delta);
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used_size: usize, skew_delta: usize) {
        self.0.ifft(data, start, size, used_size, skew_delta);
    }

    fn mul(&self, data: &mut [[u8; 64]], log_factor: GfElement) {
        self.0.mul(data, log_factor);
    }

    /// The high-rate decoder sets and reads only the first `used_size` elements.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], used_size: usize) {
        evaluate_locator(&mut erasures[..used_size.next_power_of_two()]);
    }
}

/// Replaces each erasure flag at `i` with the sum of `log(i ^ j)` over the other erased `j`. The length must be a power
/// of two, so that the sums are a convolution over a subspace of the field.
fn evaluate_locator(erasures: &mut [GfElement]) {
    let size = erasures.len();
    let [mut flags, mut logarithms] = [&*erasures, &tables::get_exp_log().log[..size]]
        .map(|values| values.iter().map(|&value| i64::from(value)).collect::<Vec<_>>());
    logarithms[0] = 0;
    apply_walsh_transform(&mut flags);
    apply_walsh_transform(&mut logarithms);
    flags.iter_mut().zip(logarithms).for_each(|(flag, logarithm)| *flag *= logarithm);
    apply_walsh_transform(&mut flags);
    for (erasure, sum) in erasures.iter_mut().zip(flags) {
        *erasure = ((sum >> size.ilog2()) % i64::from(GF_MODULUS)) as GfElement;
    }
}

/// Applied twice, it multiplies by the length, which must be a power of two.
fn apply_walsh_transform(values: &mut [i64]) {
    for level in 0..values.len().ilog2() {
        for block in values.chunks_exact_mut(2 << level) {
            let (lower, upper) = block.split_at_mut(1 << level);
            for (first, second) in lower.iter_mut().zip(upper) {
                (*first, *second) = (*first + *second, *first - *second);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

    use super::*;

    #[test]
    fn parity_equals_the_default_engines_and_restores_the_source() {
        let mut random = fastrand::Rng::with_seed(1);
        let random_counts: Vec<_> = (0..150).map(|_| (random.usize(1..300), random.usize(1..300))).collect();
        let edge_counts = [(1, 1), (1, 126), (64, 64), (65, 64), (64, 65), (128, 1), (1365, 2730)];
        for (source_count, parity_count) in edge_counts.into_iter().chain(random_counts) {
            let mut symbols: Vec<Vec<u8>> =
                (0..source_count).map(|_| (0..128).map(|_| random.u8(..)).collect()).collect();
            let mut reference =
                HighRateEncoder::new(source_count, parity_count, 128, DefaultEngine::new(), None).unwrap();
            symbols.iter().for_each(|symbol| reference.add_original_shard(symbol).unwrap());
            let expected: Vec<_> = reference.encode().unwrap().recovery_iter().map(<[u8]>::to_vec).collect();
            let mut encoder =
                HighRateEncoder::new(source_count, parity_count, 128, CodingEngine::new(), None).unwrap();
            symbols.iter().for_each(|symbol| encoder.add_original_shard(symbol).unwrap());
            assert!(encoder.encode().unwrap().recovery_iter().eq(&expected), "{source_count}+{parity_count}");
            symbols.extend(expected);

            // Only the first source symbol is lost, and then a random selection.
            let mut indexes: Vec<_> = (1..symbols.len()).collect();
            for engine in
                [CodingEngine::new(), CodingEngine::new(), CodingEngine(Box::new(DefaultEngine::new()))]
            {
                let mut decoder =
                    HighRateDecoder::new(source_count, parity_count, 128, engine, None).unwrap();
                for &index in &indexes[..source_count] {
                    match index.checked_sub(source_count) {
                        Some(parity_index) => decoder.add_recovery_shard(parity_index, &symbols[index]),
                        None => decoder.add_original_shard(index, &symbols[index]),
                    }
                    .unwrap();
                }
                let restored = decoder.decode().unwrap();
                assert!(restored.restored_original(0).is_some());
                for (index, symbol) in restored.restored_original_iter() {
                    assert!(symbol == symbols[index], "{source_count}+{parity_count}, index {index}");
                }
                random.shuffle(&mut indexes);
            }
        }
    }
}
