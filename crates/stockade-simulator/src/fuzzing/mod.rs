//! Entry points that turn arbitrary bytes into hostile input, for the coverage-guided fuzzers and for seeded tests.
//!
//! Invariant: each function returns for every input. A panic or a [`crate::Violation`] is a bug in the product.

mod decoders;
mod governance;
mod history;
mod member;

use arbitrary::{Result, Unstructured};
pub use decoders::fuzz_decoders;
pub use governance::fuzz_governance;
pub use history::fuzz_history;
pub use member::{HostileMember, fuzz_replica};

/// Returns `value` in most cases, and otherwise a neighbor, a limit of an integer type or any number.
fn draw_near(input: &mut Unstructured, value: u64) -> Result<u64> {
    Ok(match input.arbitrary::<u8>()? {
        ..=231 => value,
        232..=237 => value.wrapping_add(1),
        238..=241 => value.wrapping_sub(1),
        242..=247 => value.wrapping_add_signed(input.arbitrary::<i16>()?.into()),
        248..=253 => *input.choose(&[0, u32::MAX.into(), i64::MAX as u64, u64::MAX - 1, u64::MAX])?,
        _ => input.arbitrary()?,
    })
}

/// Returns `encoding` with up to three edits.
fn mutate_bytes(input: &mut Unstructured, encoding: &[u8]) -> Result<Vec<u8>> {
    let mut bytes = encoding.to_vec();
    for _ in 0..input.int_in_range(0..=3)? {
        let Ok(index) = input.choose_index(bytes.len()) else { break };
        let word = index..(index + 8).min(bytes.len());
        match input.int_in_range(0..=5)? {
            0 => bytes.truncate(index),
            1 => bytes[word].fill(0xff),
            2 => bytes[word].fill(0),
            3 => bytes.extend_from_within(index..),
            4 => bytes[index] = bytes[index].wrapping_add(1),
            _ => bytes[index] = input.arbitrary()?,
        }
    }
    Ok(bytes)
}
