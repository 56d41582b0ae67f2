//! Runs the codec on one range of columns of all symbols at a time.
//!
//! Invariant: the code treats each 64 bytes of a symbol independently, so the result does not depend on the ranges.
//! Rationale: the codec passes many times over a work buffer of up to four times its input, which must fit the L2 cache.
//! Memory: each thread keeps its largest work buffer for decoding, since zeroing a new one is a fifth of a decode.

use std::cell::Cell;

use reed_solomon_simd::rate::{DecoderWork, HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

use super::{Layout, engine::CodingEngine};

const STRIPE_BYTES: usize = 2048;

thread_local! {
    static DECODER_WORK: Cell<Option<DecoderWork>> = const { Cell::new(None) };
}

/// Fills `unknown` from `known`, which are as described for [`super::Columns`] and not empty.
pub(super) fn fill_symbols(
    layout: Layout,
    known: &[(usize, &[u8])],
    unknown: &mut [(usize, &mut [u8])],
) -> Option<()> {
    let (source_count, width) = (layout.source_count, known.first()?.1.len());
    let parity_count = layout.get_symbol_count() - source_count;
    let stripes = (0..width).step_by(STRIPE_BYTES).map(|start| start..width.min(start + STRIPE_BYTES));
    let mut engine = CodingEngine::new();
    if unknown.first()?.0 >= source_count {
        let mut work = None;
        for columns in stripes {
            let mut encoder =
                HighRateEncoder::new(source_count, parity_count, columns.len(), engine, work).ok()?;
            known.iter().try_for_each(|(_, data)| encoder.add_original_shard(&data[columns.clone()])).ok()?;
            for ((_, output), data) in unknown.iter_mut().zip(encoder.encode().ok()?.recovery_iter()) {
                output[columns.clone()].copy_from_slice(data);
            }
            let parts = encoder.into_parts();
            (engine, work) = (parts.0, Some(parts.1));
        }
        return Some(());
    }
    let mut work = DECODER_WORK.take();
    for columns in stripes {
        let mut decoder =
            HighRateDecoder::new(source_count, parity_count, columns.len(), engine, work).ok()?;
        for &(index, data) in known {
            match index.checked_sub(source_count) {
                Some(parity_index) => {
                    decoder.add_recovery_shard(parity_index, &data[columns.clone()]).ok()?
                }
                None => decoder.add_original_shard(index, &data[columns.clone()]).ok()?,
            }
        }
        for ((_, output), (_, data)) in
            unknown.iter_mut().zip(decoder.decode().ok()?.restored_original_iter())
        {
            output[columns.clone()].copy_from_slice(data);
        }
        let parts = decoder.into_parts();
        (engine, work) = (parts.0, Some(parts.1));
    }
    DECODER_WORK.set(work);
    Some(())
}
