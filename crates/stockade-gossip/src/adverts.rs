//! The adverts of one peer for sequenced artifacts, such as the batches of lanes.
//!
//! Invariant: an advert overwrites only an advert of the same peer and slot, so duplicate, expired and invented
//! adverts cost O(1) time and no memory.
//! Rationale: an advert binds its artifact with a 32-bit tag under a key that only the link's two ends know. No
//! third party can therefore create two artifacts that the link confuses.
//! Memory: 256 slots of [`ADVERTS_PER_SLOT`] adverts, 17 KiB.

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip::SipHasher13;

/// A proposal names a tip that may be a few batches behind a peer's newest advert, so a slot keeps several.
pub const ADVERTS_PER_SLOT: usize = 8;
/// An advert that is further below the newest one retracts it. One wrong advert would otherwise end all pushes of
/// its slot to that peer for as long as the link lasts.
const MAX_REORDER_DISTANCE: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Advert {
    pub slot: u8,
    /// The low 32 bits of the artifact's sequence number.
    pub sequence: u32,
    pub tag: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    newest_sequence: Option<u32>,
    /// Sequence and tag, indexed by the sequence modulo the length.
    recent: [(u32, u32); ADVERTS_PER_SLOT],
}

#[derive(Debug)]
pub struct AdvertTable {
    hasher: SipHasher13,
    slots: Vec<Slot>,
}

/// Returns the sequence number with `low_bits` that is nearest to `reference`.
fn widen_sequence(low_bits: u32, reference: u64) -> u64 {
    reference.saturating_add_signed((low_bits.wrapping_sub(reference as u32) as i32).into())
}

impl AdvertTable {
    pub fn new(link_key: [u8; 16]) -> Self {
        Self { hasher: SipHasher13::new_with_key(&link_key), slots: vec![Slot::default(); 256] }
    }

    /// Creates the advert, for this link, of the artifact that `identity` names.
    pub fn create_advert(&self, slot: u8, sequence: u64, identity: &[u8]) -> Advert {
        Advert { slot, sequence: sequence as u32, tag: self.hasher.hash(identity) as u32 }
    }

    pub fn insert_advert(&mut self, advert: Advert) {
        let slot = &mut self.slots[usize::from(advert.slot)];
        slot.recent[advert.sequence as usize % ADVERTS_PER_SLOT] = (advert.sequence, advert.tag);
        if slot
            .newest_sequence
            .is_none_or(|newest| newest.wrapping_sub(advert.sequence) > MAX_REORDER_DISTANCE)
        {
            slot.newest_sequence = Some(advert.sequence);
        }
    }

    pub fn clear_slot(&mut self, slot: u8) {
        self.slots[usize::from(slot)] = Slot::default();
    }

    /// Returns whether the peer recently advertised the artifact that `identity` names.
    pub fn has_advert(&self, slot: u8, sequence: u64, identity: &[u8]) -> bool {
        let (stored_sequence, tag) =
            self.slots[usize::from(slot)].recent[sequence as usize % ADVERTS_PER_SLOT];
        stored_sequence == sequence as u32 && tag == self.create_advert(slot, sequence, identity).tag
    }

    /// Returns the highest advertised sequence, or 0. `reference` is any sequence within 2^31 of it.
    pub fn get_newest_sequence(&self, slot: u8, reference: u64) -> u64 {
        self.slots[usize::from(slot)]
            .newest_sequence
            .map_or(0, |low_bits| widen_sequence(low_bits, reference))
    }

    /// Returns the sequences of the slot's recent adverts, in no particular order.
    pub fn get_recent_sequences(&self, slot: u8, reference: u64) -> impl Iterator<Item = u64> {
        let recent = self.slots[usize::from(slot)].recent;
        recent
            .into_iter()
            .filter(|&advert| advert != (0, 0))
            .map(move |(low_bits, _)| widen_sequence(low_bits, reference))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn matches_a_naive_model_across_the_32_bit_boundary(
            adverts in prop::collection::vec((0..3u8, 0..40u64, 0..3u8), 1..200),
        ) {
            let base = (1 << 32) - 20;
            let mut table = AdvertTable::new([7; 16]);
            let (mut stored, mut newest) = (BTreeMap::new(), [0; 3]);
            for &(slot, step, fork) in &adverts {
                table.insert_advert(table.create_advert(slot, base + step, &[step as u8, fork]));
                stored.insert((slot, (base + step) % ADVERTS_PER_SLOT as u64), (step, fork));
                newest[usize::from(slot)] = newest[usize::from(slot)].max(base + step);
            }
            for &(slot, step, fork) in &adverts {
                let expected = stored[&(slot, (base + step) % ADVERTS_PER_SLOT as u64)] == (step, fork);
                prop_assert_eq!(table.has_advert(slot, base + step, &[step as u8, fork]), expected);
                prop_assert_eq!(table.get_newest_sequence(slot, base), newest[usize::from(slot)]);
            }
        }
    }

    #[test]
    fn advert_far_below_the_newest_one_retracts_it() {
        let mut table = AdvertTable::new([1; 16]);
        let newest_sequences = [500, 1_000_000, 501, 490].map(|sequence| {
            table.insert_advert(table.create_advert(0, sequence, b"batch"));
            table.get_newest_sequence(0, 500)
        });
        assert_eq!(newest_sequences, [500, 1_000_000, 501, 501]);
    }

    #[test]
    fn rejects_an_advert_created_for_another_link() {
        let mut table = AdvertTable::new([1; 16]);
        table.insert_advert(AdvertTable::new([2; 16]).create_advert(0, 5, b"batch"));
        assert!(!table.has_advert(0, 5, b"batch"));
    }
}
