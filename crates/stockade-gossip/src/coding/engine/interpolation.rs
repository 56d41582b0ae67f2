//! Computes unknown symbols as weighted sums of known ones, by Lagrange interpolation.
//!
//! Invariant: the symbols equal those of the library's high-rate code, which puts parity symbol `i` at the field element
//! `i` and the source symbols after the next power of two.
//! Rationale: the cost per symbol grows with the source count, but the sums stay in registers and need no work buffer.

use reed_solomon_simd::engine::{GF_MODULUS, GfElement, tables};

use super::{
    evaluate_locator,
    gfni::{GfniEngine, WINDOW_CHUNKS},
};
use crate::{Layout, Symbol};

/// With more source symbols, the transforms are faster.
const MAX_SOURCE_COUNT: usize = 128;

pub struct Interpolator {
    engine: GfniEngine,
    layout: Layout,
}

impl Interpolator {
    /// Returns `None` if the CPU or the layout does not suit.
    pub fn new(layout: Layout) -> Option<Self> {
        (layout.source_count <= MAX_SOURCE_COUNT && layout.symbol_bytes >= WINDOW_CHUNKS * 64)
            .then_some(Self { engine: GfniEngine::new()?, layout })
    }

    /// Returns the concatenated parity symbols of `source`, the concatenated source symbols.
    pub fn compute_parity(&self, source: &[u8]) -> Vec<u8> {
        let Layout { source_count, symbol_bytes, .. } = self.layout;
        let mut parity = vec![0; (self.layout.get_symbol_count() - source_count) * symbol_bytes];
        let known: Vec<_> = source.chunks(symbol_bytes).enumerate().collect();
        self.fill_symbols(
            &known,
            &mut (source_count..).zip(parity.chunks_mut(symbol_bytes)).collect::<Vec<_>>(),
        );
        parity
    }

    /// Returns the concatenated source symbols, or `None` if `symbols` have too few distinct indexes.
    pub fn restore_source(&self, symbols: &[&Symbol]) -> Option<Vec<u8>> {
        let Layout { source_count, symbol_bytes, .. } = self.layout;
        let mut parts = vec![None; self.layout.get_symbol_count()];
        for symbol in symbols.iter().filter(|symbol| symbol.layout == self.layout) {
            parts[usize::from(symbol.index)] = Some(symbol.get_data());
        }
        let known: Vec<_> =
            parts.iter().enumerate().filter_map(|(index, part)| Some((index, (*part)?))).collect();
        let known = known.get(..source_count)?;
        let mut source = Vec::with_capacity(source_count * symbol_bytes);
        for part in &parts[..source_count] {
            match part {
                Some(data) => source.extend_from_slice(data),
                None => source.resize(source.len() + symbol_bytes, 0),
            }
        }
        let unknown =
            source.chunks_mut(symbol_bytes).enumerate().filter(|(index, _)| parts[*index].is_none());
        self.fill_symbols(known, &mut unknown.collect::<Vec<_>>());
        Some(source)
    }

    /// Fills the `unknown` symbols from `source_count` `known` ones. All have distinct indexes and the layout's size.
    fn fill_symbols(&self, known: &[(usize, &[u8])], unknown: &mut [(usize, &mut [u8])]) {
        let factors = self.compute_factors(known, unknown);
        let chunk_count = self.layout.symbol_bytes / 64;
        let mut inputs = Vec::with_capacity(known.len());
        for start in (0..chunk_count).step_by(WINDOW_CHUNKS) {
            // The last window overlaps the previous one.
            let offset = 64 * start.min(chunk_count - WINDOW_CHUNKS);
            inputs.clear();
            inputs.extend(known.iter().filter_map(|(_, data)| data[offset..].as_chunks().0.first_chunk()));
            for ((_, output), factors) in unknown.iter_mut().zip(factors.chunks(known.len())) {
                let window = self.engine.combine_windows(&inputs, factors);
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
    use crate::{CodedBody, coding::stripes, decode_body};

    /// Without GFNI, both sides use the transforms.
    #[test]
    fn agrees_with_the_transforms() {
        let mut random = fastrand::Rng::with_seed(1);
        for (relay_count, body_bytes) in
            [(3, 512), (127, 700), (3, 961), (12, 61_440), (26, 120_000), (39, 90_000), (12, 1_400_001)]
        {
            let body: Vec<u8> = (0..body_bytes).map(|_| random.u8(..)).collect();
            let source = stockade_types::ReplicaId::from_index(0);
            let coded = CodedBody::encode(source, relay_count, body.clone()).unwrap();
            let layout = coded.symbols[0].layout;
            let data = coded.symbols.iter().map(|symbol| symbol.get_data()).collect::<Vec<_>>().concat();
            let (source, parity) = data.split_at(layout.source_count * layout.symbol_bytes);
            assert!(stripes::compute_parity(layout, source).unwrap() == parity, "{layout:?}");
            let mut symbols: Vec<_> = coded.symbols.iter().collect();
            random.shuffle(&mut symbols);
            assert!(stripes::restore_source(layout, &symbols[..layout.source_count]).unwrap() == source);
            assert!(decode_body(&symbols).unwrap() == body, "{layout:?}");
            symbols.fill(&coded.symbols[0]);
            assert_eq!(decode_body(&symbols).is_some(), layout.source_count == 1, "{layout:?}");
        }
    }
}
