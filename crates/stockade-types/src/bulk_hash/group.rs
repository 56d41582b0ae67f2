//! Pads a group of inputs, and chooses the SHA-256 kernel for it.
//!
//! Memory: a padded copy of each input of a group. Copying also brings the inputs into the cache in order.

use super::{
    Input, avx512,
    constants::{BLOCK_BYTES, LANE_COUNT},
    sha_ni,
};
use crate::Digest;

/// AVX-512 is faster than serial hashing if a group's inputs are together this many times as long as the longest.
const MIN_PARALLELISM: usize = 10;

pub(super) struct GroupHasher {
    prefix: Vec<u8>,
    padded_inputs: Vec<u8>,
    /// Each is true only on a CPU that has the instructions.
    has_avx512: bool,
    has_sha_ni: bool,
}

impl GroupHasher {
    pub fn new(domain: &str, prefix: &[u8]) -> Self {
        Self {
            prefix: [&[domain.len() as u8], domain.as_bytes(), prefix].concat(),
            padded_inputs: Vec::new(),
            has_avx512: is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"),
            has_sha_ni: is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1"),
        }
    }

    /// Hashes up to [`LANE_COUNT`] inputs, in ascending order of length. Returns `None` if serial hashing is faster.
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
        let parallelism = block_count.checked_div(block_counts.into_iter().max()?)?;
        let uses_avx512 = self.has_avx512 && parallelism >= MIN_PARALLELISM;
        if !uses_avx512 && (!self.has_sha_ni || parallelism < 2) {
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
        // SAFETY: `new` has detected the features of the chosen kernel.
        Some(unsafe { if uses_avx512 { avx512::hash_lanes(&lanes) } else { sha_ni::hash_lanes(&lanes) } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On a CPU with AVX-512, the test of `hash_inputs` passes no full group to the other kernel.
    #[test]
    fn pairs_equal_the_serial_digests() {
        let bytes: Vec<u8> = (0..1000_u32).map(|index| (index.pow(2) / 7) as u8).collect();
        let mut hasher = GroupHasher { has_avx512: false, ..GroupHasher::new("test", &bytes[..32]) };
        for (base_length, input_count) in (100..300).zip((3..=LANE_COUNT).cycle()) {
            let inputs = (0..input_count).map(|index| [&bytes[index..][..base_length + 19 * index], &[]]);
            let serial = inputs.clone().map(|[input, _]| Digest::of_parts("test", [&bytes[..32], input]));
            let expected = hasher.has_sha_ni.then(|| serial.collect::<Vec<_>>());
            let actual = hasher.hash_group(inputs).map(|digests| digests[..input_count].to_vec());
            assert_eq!(actual, expected, "base_length={base_length}, input_count={input_count}");
        }
    }
}
