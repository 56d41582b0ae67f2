//! Hashes many independent inputs at once: 16 at a time with AVX-512, two with the SHA extensions, or else one by one.
//!
//! Invariant: each result equals [`Digest::of_parts`] of the same input.
//! Rationale: a group takes as long as its longest input. Inputs are therefore grouped by length, and a group that
//! is small or uneven is hashed in pairs or serially, so no choice of lengths makes hashing much slower.
//! `journal/saturation.md` has the measurements, and why no library is used.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod constants;
#[cfg(target_arch = "x86_64")]
mod group;
#[cfg(target_arch = "x86_64")]
mod sha_ni;

use crate::Digest;

/// The two parts that follow the shared prefix.
type Input<'a> = [&'a [u8]; 2];

/// Returns the digest of `prefix` followed by each input.
pub fn hash_inputs(domain: &'static str, prefix: &[u8], inputs: &[Input]) -> Vec<Digest> {
    let hash_serially = |&[first, second]: &Input| Digest::of_parts(domain, [prefix, first, second]);
    #[cfg(target_arch = "x86_64")]
    if inputs.len() > 1 {
        let mut hasher = group::GroupHasher::new(domain, prefix);
        let mut order: Vec<usize> = (0..inputs.len()).collect();
        order.sort_unstable_by_key(|&index| inputs[index][0].len() + inputs[index][1].len());
        let mut digests = vec![Digest::ZERO; inputs.len()];
        for group in order.chunks(constants::LANE_COUNT) {
            match hasher.hash_group(group.iter().map(|&index| inputs[index])) {
                Some(results) => {
                    group.iter().zip(results).for_each(|(&index, digest)| digests[index] = digest)
                }
                None => group.iter().for_each(|&index| digests[index] = hash_serially(&inputs[index])),
            }
        }
        return digests;
    }
    inputs.iter().map(hash_serially).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_equal_the_serial_ones_for_every_count_and_padding() {
        let bytes: Vec<u8> = (0..4000_u32).map(|index| (index.pow(2) / 7) as u8).collect();
        for base_length in 0..200 {
            // Equal lengths, lengths in several blocks, and one outlier.
            for (length_step, outlier_length) in [(0, 0), (37, 0), (1, 3000)] {
                let create_input = |index: usize| {
                    let length = base_length + index * length_step % 200;
                    let length = if index == 3 { length + outlier_length } else { length };
                    [&bytes[index..][..length], &bytes[..base_length % 3 * 32]]
                };
                let inputs: Vec<_> = (0..base_length % 41).map(create_input).collect();
                let prefix = &bytes[..base_length % 2 * 32];
                let expected: Vec<_> = inputs
                    .iter()
                    .map(|input| Digest::of_parts("test", [prefix, input[0], input[1]]))
                    .collect();
                assert_eq!(hash_inputs("test", prefix, &inputs), expected, "base_length={base_length}");
            }
        }
    }
}
