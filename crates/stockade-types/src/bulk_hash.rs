//! Hashes many independent inputs at once.
//!
//! Invariant: each result equals [`Digest::of_parts`] of the same input.

use crate::Digest;

/// Returns the digest of `prefix` followed by the two parts of each input.
pub(crate) fn hash_inputs(domain: &'static str, prefix: &[u8], inputs: &[[&[u8]; 2]]) -> Vec<Digest> {
    inputs.iter().map(|&[first, second]| Digest::of_parts(domain, [prefix, first, second])).collect()
}
