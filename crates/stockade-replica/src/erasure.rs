//! Reed-Solomon coding of a run of batches into one shard per relay.
//!
//! Invariant: any [`get_data_shard_count`] shards that match a manifest restore the run, and every other input is
//! rejected without a panic. The code is systematic: the first shards are the encoded run itself.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_types::{Digest, MemberSet, ReplicaId};

/// Upper bound on the lane offsets that one run spans. Short runs pipeline, and bound each decoding step.
pub const MAX_RUN_BYTES: u64 = 512 << 10;
/// With fewer relays, coding saves the owner too little to pay for the extra hop.
pub(crate) const MIN_RELAY_COUNT: usize = 6;

/// What a lane's owner tells each relay about a run. The owner's link authenticates it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub incarnation: u64,
    /// The lane's offset before the run's first batch.
    pub start_offset: u64,
    /// The length of the run, a Borsh `Vec<Bytes>` of encoded batches.
    pub run_bytes: u32,
    /// The members that receive the run. The one of rank `i` forwards shard `i` to the others.
    pub relays: MemberSet,
    pub shard_digests: Vec<Digest>,
}

/// Returns how many shards restore a run. A third may be withheld; the remaining slack hides late shards.
pub(crate) fn get_data_shard_count(relay_count: usize) -> usize {
    relay_count * 3 / 5
}

pub fn compute_shard_digest(shard: &[u8]) -> Digest {
    Digest::of_parts("stockade/shard", [shard])
}

fn get_shard_bytes(run_bytes: usize, relay_count: usize) -> usize {
    run_bytes.div_ceil(get_data_shard_count(relay_count)).next_multiple_of(2)
}

/// Returns `relay_count` shards, which must be at least `MIN_RELAY_COUNT`, of a run that is not empty.
pub fn encode_shards(mut run: Vec<u8>, relay_count: usize) -> Vec<Bytes> {
    let (data_count, shard_bytes) =
        (get_data_shard_count(relay_count), get_shard_bytes(run.len(), relay_count));
    run.resize(data_count * shard_bytes, 0);
    let run = Bytes::from(run);
    let parity = reed_solomon_simd::encode(data_count, relay_count - data_count, run.chunks(shard_bytes))
        .expect("the shard counts are below 129 and the shard length is even");
    run.chunks(shard_bytes)
        .map(|shard| run.slice_ref(shard))
        .chain(parity.into_iter().map(Bytes::from))
        .collect()
}

impl Manifest {
    /// Returns whether the run is no longer than the offsets that it is charged as, and has one digest per relay.
    pub(crate) fn is_well_formed(&self, end_offset: u64) -> bool {
        let span = end_offset.saturating_sub(self.start_offset);
        span <= MAX_RUN_BYTES
            && (1..=span).contains(&self.run_bytes.into())
            && self.relays.len() >= MIN_RELAY_COUNT
            && self.relays.len() == self.shard_digests.len()
    }

    /// Returns the index of `relay`'s shard, if `shard` is that shard. The manifest must be well formed.
    pub(crate) fn verify_shard(&self, relay: ReplicaId, shard: &[u8]) -> Option<usize> {
        let index = self.relays.iter().position(|member| member == relay)?;
        let is_expected = shard.len() == get_shard_bytes(self.run_bytes as usize, self.relays.len())
            && compute_shard_digest(shard) == self.shard_digests[index];
        is_expected.then_some(index)
    }

    /// Restores the batches from verified shards with distinct indexes. `None` if they are not a run.
    pub(crate) fn decode_batches(&self, shards: &[(usize, Bytes)]) -> Option<Vec<Bytes>> {
        let data_count = get_data_shard_count(self.relays.len());
        let data = shards.iter().filter(|shard| shard.0 < data_count).map(|(index, shard)| (*index, shard));
        let parity = shards.iter().filter_map(|(index, shard)| Some((index.checked_sub(data_count)?, shard)));
        let restored =
            reed_solomon_simd::decode(data_count, self.relays.len() - data_count, data.clone(), parity)
                .ok()?;
        let mut parts: Vec<(usize, &[u8])> = data.map(|(index, shard)| (index, &shard[..])).collect();
        parts.extend(restored.iter().map(|(&index, shard)| (index, &shard[..])));
        parts.sort_unstable_by_key(|part| part.0);
        let run = parts.into_iter().map(|part| part.1).collect::<Vec<_>>().concat();
        borsh::from_slice(run.get(..self.run_bytes as usize)?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_sufficient_subset_restores_the_run_and_altered_shards_are_rejected() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (relay_count, batch_bytes) in [(6, 1), (12, 61_563), (39, 4_097), (127, 200)] {
            let batches: Vec<Bytes> =
                (0..3).map(|_| (0..batch_bytes).map(|_| rng.u8(..)).collect()).collect();
            let run = stockade_types::encode(&batches);
            let shards = encode_shards(run.clone(), relay_count);
            let manifest = Manifest {
                incarnation: 0,
                start_offset: 0,
                run_bytes: run.len() as u32,
                relays: (0..relay_count).map(ReplicaId::from_index).collect(),
                shard_digests: shards.iter().map(|shard| compute_shard_digest(shard)).collect(),
            };
            assert!(manifest.is_well_formed(run.len() as u64));
            assert!(!manifest.is_well_formed(run.len() as u64 - 1));
            let mut altered = shards[0].to_vec();
            assert_eq!(manifest.verify_shard(ReplicaId::from_index(0), &altered), Some(0));
            altered[0] ^= 1;
            assert_eq!(manifest.verify_shard(ReplicaId::from_index(0), &altered), None);

            let mut indexed: Vec<_> = shards.into_iter().enumerate().collect();
            let data_count = get_data_shard_count(relay_count);
            for _ in 0..4 {
                assert_eq!(manifest.decode_batches(&indexed[..data_count]).as_ref(), Some(&batches));
                assert_eq!(manifest.decode_batches(&indexed[..data_count - 1]), None);
                rng.shuffle(&mut indexed);
            }
        }
    }
}
