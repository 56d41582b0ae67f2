//! A map from the keys of message ids to 32-bit values.
//!
//! Rationale: a hash table doubles, so 9/16 of its slots can be empty. Here a slot has 5 bytes instead of 21, and the
//! entries are in a vector that grows by an eighth. The hash table is never iterated, so its random seed has no effect.
//! Memory: [`DEDUPLICATION_ENTRY_BYTES`] per entry.

use std::hash::BuildHasher;

use hashbrown::{HashTable, hash_table::Entry};

/// Occupying another message's key takes a 128-bit second preimage.
pub(crate) type Key = [u8; 16];

/// An entry of 20 bytes in a vector that is 8/9 full, and a slot of 5 bytes in a table that is 7/16 full.
pub const DEDUPLICATION_ENTRY_BYTES: u64 = 34;
const MIN_GROWTH_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct IdMap {
    entries: Vec<(Key, u32)>,
    /// Indexes into `entries`, by the hash of the key.
    positions: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
}

fn get_growth_count(entry_count: usize) -> usize {
    MIN_GROWTH_COUNT.max(entry_count / 8)
}

impl PartialEq for IdMap {
    fn eq(&self, other: &Self) -> bool {
        self.entries.len() == other.entries.len()
            && self.entries.iter().all(|(key, value)| other.get_value(key) == Some(*value))
    }
}

impl IdMap {
    pub fn get_value(&self, key: &Key) -> Option<u32> {
        let has_key = |position: &u32| self.entries[*position as usize].0 == *key;
        Some(self.entries[*self.positions.find(self.hasher.hash_one(key), has_key)? as usize].1)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (Key, u32)> {
        self.entries.iter().copied()
    }

    /// Returns whether `key` was absent. A key that is present keeps its value.
    pub fn insert_key(&mut self, key: Key, value: u32) -> bool {
        let Self { entries, positions, hasher } = self;
        let has_key = |position: &u32| entries[*position as usize].0 == key;
        let compute_hash = |position: &u32| hasher.hash_one(entries[*position as usize].0);
        let Entry::Vacant(slot) = positions.entry(hasher.hash_one(key), has_key, compute_hash) else {
            return false;
        };
        slot.insert(entries.len() as u32);
        if entries.len() == entries.capacity() {
            entries.reserve_exact(get_growth_count(entries.len()));
        }
        entries.push((key, value));
        true
    }

    /// Returns whether `key` was present.
    pub fn remove_key(&mut self, key: &Key) -> bool {
        let Self { entries, positions, hasher } = self;
        let has_key = |position: &u32| entries[*position as usize].0 == *key;
        let Ok(slot) = positions.find_entry(hasher.hash_one(key), has_key) else { return false };
        let (position, _) = slot.remove();
        entries.swap_remove(position as usize);
        if let Some((moved_key, _)) = entries.get(position as usize)
            && let Some(slot) =
                positions.find_mut(hasher.hash_one(moved_key), |slot| *slot as usize == entries.len())
        {
            *slot = position;
        }
        // Undone blocks must not leave capacity behind, since each can fill other maps.
        if entries.capacity() > entries.len() + get_growth_count(entries.len()) {
            entries.shrink_to_fit();
        }
        positions.shrink_to_fit(|position| hasher.hash_one(entries[*position as usize].0));
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn agrees_with_an_ordered_map() {
        let (mut map, mut expected, mut random_state) = (IdMap::default(), BTreeMap::new(), 1u64);
        for step in 0..40_000 {
            random_state = random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let key = u128::from(random_state >> 55).to_le_bytes();
            assert_eq!(map.get_value(&key), expected.get(&key).copied(), "step={step}");
            // Phases of growth alternate with phases of removal.
            if (random_state >> 40).is_multiple_of(8) == (step / 5_000 % 2 == 0) {
                assert_eq!(map.remove_key(&key), expected.remove(&key).is_some(), "step={step}");
            } else {
                assert_eq!(
                    map.insert_key(key, step),
                    *expected.entry(key).or_insert(step) == step,
                    "step={step}"
                );
            }
        }
    }

    #[test]
    fn memory_stays_within_the_bound_per_entry() {
        let mut map = IdMap::default();
        for entry_count in 1..=40_000u64 {
            map.insert_key(u128::from(entry_count).to_le_bytes(), 0);
            let size_bytes =
                map.entries.capacity() * size_of::<(Key, u32)>() + map.positions.allocation_size();
            assert!(
                size_bytes as u64 <= entry_count * DEDUPLICATION_ENTRY_BYTES + 400,
                "entry_count={entry_count}"
            );
        }
    }

    #[test]
    fn removed_keys_leave_no_memory_behind() {
        let (mut map, to_key) = (IdMap::default(), |number: u64| u128::from(number).to_le_bytes());
        (0..=40_000).for_each(|number| _ = map.insert_key(to_key(number), 0));
        for entry_count in (0..=40_000).rev() {
            assert!(map.remove_key(&to_key(entry_count)));
            let size_bytes =
                map.entries.capacity() * size_of::<(Key, u32)>() + map.positions.allocation_size();
            assert!(
                size_bytes as u64 <= entry_count * DEDUPLICATION_ENTRY_BYTES + 400,
                "entry_count={entry_count}, size_bytes={size_bytes}"
            );
        }
    }
}
