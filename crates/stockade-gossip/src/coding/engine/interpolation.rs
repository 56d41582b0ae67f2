//! Computes unknown symbols as weighted sums of known ones, by Lagrange interpolation.
//!
//! Invariant: the symbols equal those of the library's high-rate code, which puts parity symbol `i` at the field element
//! `i` and the source symbols after the next power of two.
//! Rationale: the cost per symbol grows with the source count, but the sums stay in registers and need no work buffer.

use reed_solomon_simd::engine::{GF_MODULUS, GfElement, tables};

use super::{avx2::Avx2Engine, evaluate_locator, gfni::GfniEngine, window::WINDOW_CHUNKS};
use crate::Layout;

/// With more source symbols, the transforms are faster. A product takes about four times as long with AVX2.
const MAX_SOURCE_COUNT: usize = 128;

enum Engine {
    Gfni(GfniEngine),
    Avx2(Avx2Engine),
}

pub struct Interpolator {
    engine: Engine,
    layout: Layout,
}

impl Interpolator {
    /// Returns `None` if the CPU or the layout does not suit.
    pub fn new(layout: Layout) -> Option<Self> {
        let (engine, max_source_count) = match GfniEngine::new() {
            Some(engine) => (Engine::Gfni(engine), MAX_SOURCE_COUNT),
            None => (Engine::Avx2(Avx2Engine::new()?), MAX_SOURCE_COUNT / 4),
        };
        (layout.source_count <= max_source_count && layout.symbol_bytes >= WINDOW_CHUNKS * 64)
            .then_some(Self { engine, layout })
    }

    /// Fills the `unknown` symbols from `source_count` `known` ones. All have distinct indexes, and one size of at least a
    /// window.
    pub fn fill_symbols(&self, known: &[(usize, &[u8])], unknown: &mut [(usize, &mut [u8])]) {
        let factors = self.compute_factors(known, unknown);
        let chunk_count = known[0].1.len() / 64;
        let mut inputs = Vec::with_capacity(known.len());
        for start in (0..chunk_count).step_by(WINDOW_CHUNKS) {
            // The last window overlaps the previous one.
            let offset = 64 * start.min(chunk_count - WINDOW_CHUNKS);
            inputs.clear();
            inputs.extend(known.iter().filter_map(|(_, data)| data[offset..].as_chunks().0.first_chunk()));
            for ((_, output), factors) in unknown.iter_mut().zip(factors.chunks(known.len())) {
                let window = match &self.engine {
                    Engine::Gfni(engine) => engine.combine_windows(&inputs, factors),
                    Engine::Avx2(engine) => engine.combine_windows(&inputs, factors),
                };
                output[offset..][..size_of_val(&window)].copy_from_slice(window.as_flattened());
            }
        }
    }

    /// Returns for each unknown symbol `i` and known symbol `j` the factor `L(j) / (L'(i) (i + j))`, where the roots of
    /// `L` are the erased elements.
    fn compute_factors(&self, known: &[(usize, &[u8])], unknown: &[(usize, &mut [u8])]) -> Vec<GfElement> {
        let source_count = self.layout.source_count;
        let source_start = (self.layout.get_symbol_count() - source_count).next_power_of_two();
        let to_element = |index: usize| index.checked_sub(source_count).unwrap_or(source_start + index);
        let known_elements: Vec<_> = known.iter().map(|(index, _)| to_element(*index)).collect();
        // The elements beyond the source symbols are known to be zero.
        let mut locator = vec![1; source_start + source_count];
        locator.resize(locator.len().next_power_of_two(), 0);
        known_elements.iter().for_each(|&element| locator[element] = 0);
        evaluate_locator(&mut locator);
        let (tables::ExpLog { exp, log }, modulus) = (tables::get_exp_log(), u32::from(GF_MODULUS));
        let mut factors = Vec::with_capacity(unknown.len() * known.len());
        for element in unknown.iter().map(|(index, _)| to_element(*index)) {
            factors.extend(known_elements.iter().map(|&other| {
                let log_divisor = u32::from(locator[element]) + u32::from(log[element ^ other]);
                exp[((u32::from(locator[other]) + 2 * modulus - log_divisor) % modulus) as usize]
            }));
        }
        factors
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CodedBody, coding::stripes, decode_body};

    #[test]
    fn agrees_with_the_transforms() {
        let mut random = fastrand::Rng::with_seed(1);
        for (relay_count, body_bytes) in
            [(3, 512), (127, 700), (3, 961), (12, 61_440), (26, 120_000), (39, 90_000), (127, 1_400_001)]
        {
            let body: Vec<u8> = (0..body_bytes).map(|_| random.u8(..)).collect();
            let source = stockade_types::ReplicaId::from_index(0);
            let coded = CodedBody::encode(source, relay_count, body.clone()).unwrap();
            let layout = coded.symbols[0].layout;
            let mut symbols: Vec<_> = coded.symbols.iter().collect();
            // First the parity from the source symbols, and then the source symbols from a random selection.
            for unknown_limit in [symbols.len(), layout.source_count] {
                let to_part =
                    |symbol: &&'_ crate::Symbol| (usize::from(symbol.index), symbol.get_data().to_vec());
                let (known, mut expected): (Vec<_>, Vec<_>) = (
                    symbols[..layout.source_count].iter().map(to_part).collect(),
                    symbols[layout.source_count..]
                        .iter()
                        .map(to_part)
                        .filter(|part| part.0 < unknown_limit)
                        .collect(),
                );
                expected.sort();
                let mut actual: Vec<_> =
                    expected.iter().map(|part| (part.0, vec![0; layout.symbol_bytes])).collect();
                let known: Vec<_> = known.iter().map(|(index, data)| (*index, &data[..])).collect();
                let mut unknown: Vec<_> =
                    actual.iter_mut().map(|(index, data)| (*index, &mut data[..])).collect();
                stripes::fill_symbols(layout, &known, &mut unknown);
                assert!(
                    unknown.iter().map(|part| &*part.1).eq(expected.iter().map(|part| &part.1[..])),
                    "{layout:?}"
                );
                // `Interpolator::new` does not choose this engine on a CPU with GFNI.
                if let Some(engine) = Avx2Engine::new() {
                    unknown.iter_mut().for_each(|(_, data)| data.fill(0));
                    Interpolator { engine: Engine::Avx2(engine), layout }.fill_symbols(&known, &mut unknown);
                }
                assert!(actual == expected, "{layout:?}");
                random.shuffle(&mut symbols);
            }
            assert!(decode_body(&symbols).unwrap() == body, "{layout:?}");
            symbols.fill(&coded.symbols[0]);
            assert_eq!(decode_body(&symbols).is_some(), layout.source_count == 1, "{layout:?}");
        }
    }
}
