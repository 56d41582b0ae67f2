//! Runs the codec on one range of columns of all symbols at a time.
//!
//! Invariant: the code treats each 64 bytes of a symbol independently, so the result does not depend on the ranges.
//! Rationale: the codec passes many times over a work buffer of up to four times its input, which must fit the L2 cache.

use std::ops::Range;

use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

use super::{Layout, Symbol, engine::CodingEngine};

const STRIPE_BYTES: usize = 2048;

fn split_columns(layout: Layout) -> impl Iterator<Item = Range<usize>> {
    (0..layout.symbol_bytes)
        .step_by(STRIPE_BYTES)
        .map(move |start| start..layout.symbol_bytes.min(start + STRIPE_BYTES))
}

/// Returns the concatenated parity symbols of `source`, the concatenated source symbols.
pub(super) fn compute_parity(layout: Layout, source: &[u8]) -> Option<Vec<u8>> {
    let Layout { source_count, symbol_bytes, .. } = layout;
    let parity_count = layout.get_symbol_count() - source_count;
    let (mut parity, mut parts) = (vec![0; parity_count * symbol_bytes], (CodingEngine::new(), None));
    for columns in split_columns(layout) {
        let mut encoder =
            HighRateEncoder::new(source_count, parity_count, columns.len(), parts.0, parts.1).ok()?;
        for data in source.chunks(symbol_bytes) {
            encoder.add_original_shard(&data[columns.clone()]).ok()?;
        }
        for (output, data) in parity.chunks_mut(symbol_bytes).zip(encoder.encode().ok()?.recovery_iter()) {
            output[columns.clone()].copy_from_slice(data);
        }
        let (engine, work) = encoder.into_parts();
        parts = (engine, Some(work));
    }
    Some(parity)
}

/// Returns the concatenated source symbols, or `None` if `symbols` are too few or repeat an index.
pub(super) fn restore_source(layout: Layout, symbols: &[&Symbol]) -> Option<Vec<u8>> {
    let Layout { source_count, symbol_bytes, .. } = layout;
    let parity_count = layout.get_symbol_count() - source_count;
    let (mut source, mut parts) = (vec![0; source_count * symbol_bytes], (CodingEngine::new(), None));
    for columns in split_columns(layout) {
        let mut write_output = |index: usize, data: &[u8]| {
            source[index * symbol_bytes..][columns.clone()].copy_from_slice(data);
        };
        let mut decoder =
            HighRateDecoder::new(source_count, parity_count, columns.len(), parts.0, parts.1).ok()?;
        for symbol in symbols {
            let (index, data) = (usize::from(symbol.index), symbol.get_data().get(columns.clone())?);
            match index.checked_sub(source_count) {
                Some(parity_index) => decoder.add_recovery_shard(parity_index, data).ok()?,
                None => {
                    write_output(index, data);
                    decoder.add_original_shard(index, data).ok()?;
                }
            }
        }
        decoder.decode().ok()?.restored_original_iter().for_each(|(index, data)| write_output(index, data));
        let (engine, work) = decoder.into_parts();
        parts = (engine, Some(work));
    }
    Some(source)
}
