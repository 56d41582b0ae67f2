//! The ids of delivered messages that have not expired.
//!
//! Invariant: whether a message is accepted depends only on the blocks delivered before it, and every change can
//! be undone until its block is final.
//! Rationale: an id binds its expiry, so a lookup visits one bucket and expiry frees whole buckets. A bucket is
//! split by expiry into several tables, so that the ones being filled stay in the CPU's cache.
//! Memory: at most `max_live_messages` entries of [`crate::DEDUPLICATION_ENTRY_BYTES`]. A member may
//! add an entry only while it has fewer entries than are free, so hostile lanes cannot fill the table.

use std::collections::BTreeMap;

use stockade_types::{Digest, MAX_MEMBERS, ReplicaId};

use crate::id_map::IdMap;

/// Width of a bucket's range of expiry times.
pub(crate) const BUCKET_MS: u64 = 1_000;

/// Admission leaves this fraction of the room that a member had on average, over this many buckets.
const RESERVE_DIVISOR: u64 = 4;
const AVERAGED_BUCKETS: u64 = 32;

const TABLES_PER_BUCKET: usize = 20;

/// Occupying another message's key takes a 128-bit second preimage.
pub(crate) type Key = [u8; 16];

#[derive(Debug)]
struct Bucket {
    /// The low 32 bits of each message's index.
    indexes: Box<[IdMap; TABLES_PER_BUCKET]>,
    counts: [u32; MAX_MEMBERS],
    /// No block below this height has added an entry.
    first_height: u64,
}

#[derive(Debug)]
pub(crate) struct DedupTable {
    buckets: BTreeMap<u64, Bucket>,
    /// `counts` and `total_count` cover the buckets from this one on.
    first_live_bucket: u64,
    counts: [u64; MAX_MEMBERS],
    total_count: u64,
    /// By member, the moving average of its count plus the total, times [`AVERAGED_BUCKETS`].
    level_sums: [u64; MAX_MEMBERS],
}

/// A message as the table sees it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DedupEntry {
    pub id: Digest,
    pub expires_at_ms: u64,
    pub owner: ReplicaId,
}

pub(crate) fn to_key(id: Digest) -> Key {
    std::array::from_fn(|index| id.0[index])
}

fn get_table_index(expires_at_ms: u64) -> usize {
    (expires_at_ms % BUCKET_MS) as usize * TABLES_PER_BUCKET / BUCKET_MS as usize
}

impl DedupTable {
    pub fn new() -> Self {
        Self {
            buckets: BTreeMap::new(),
            first_live_bucket: 0,
            counts: [0; MAX_MEMBERS],
            total_count: 0,
            level_sums: [0; MAX_MEMBERS],
        }
    }

    pub fn get_live_count(&self) -> u64 {
        self.total_count
    }

    pub fn has_room_for(&self, owner: ReplicaId, added_count: u64, max_live_messages: u64) -> bool {
        self.counts[owner.to_index()] + self.total_count + 2 * added_count < max_live_messages
    }

    /// Like [`Self::has_room_for`], with a reserve that a burst cannot take and that is released gradually. A table that
    /// filled at once would admit only as much as expires, which leaves the steady load no slack.
    pub fn can_admit(&self, owner: ReplicaId, added_count: u64, max_live_messages: u64) -> bool {
        let average_room =
            max_live_messages.saturating_sub(self.level_sums[owner.to_index()] / AVERAGED_BUCKETS);
        self.has_room_for(owner, added_count, max_live_messages - average_room / RESERVE_DIVISOR)
    }

    /// Returns the message's index, given that it is below `end_index`.
    pub fn find_index(&self, id: Digest, expires_at_ms: u64, end_index: u64) -> Option<u64> {
        let low_bits = self.buckets.get(&(expires_at_ms / BUCKET_MS))?.indexes
            [get_table_index(expires_at_ms)]
        .get_value(&to_key(id))?;
        end_index.checked_sub((end_index as u32).wrapping_sub(low_bits).into())
    }

    /// Moves the clock, forward for a new block or backward for an undone one.
    pub fn set_time(&mut self, timestamp_ms: u64) {
        let (old, new) = (self.first_live_bucket, timestamp_ms / BUCKET_MS);
        for _ in 0..new.saturating_sub(old).min(AVERAGED_BUCKETS) {
            for (sum, count) in self.level_sums.iter_mut().zip(&self.counts) {
                *sum = *sum - *sum / AVERAGED_BUCKETS + count + self.total_count;
            }
        }
        for (_, bucket) in self.buckets.range(old.min(new)..old.max(new)) {
            for (count, &bucket_count) in self.counts.iter_mut().zip(&bucket.counts) {
                *count = if new > old {
                    *count - u64::from(bucket_count)
                } else {
                    *count + u64::from(bucket_count)
                };
            }
            self.total_count = self.counts.iter().sum();
        }
        self.first_live_bucket = new;
    }

    /// Returns whether the entry was absent. Its expiry must not be before the clock.
    pub fn insert_entry(&mut self, entry: DedupEntry, index: u64, height: u64) -> bool {
        let bucket = self.buckets.entry(entry.expires_at_ms / BUCKET_MS).or_insert_with(|| Bucket {
            indexes: Box::default(),
            counts: [0; MAX_MEMBERS],
            first_height: height,
        });
        if !bucket.indexes[get_table_index(entry.expires_at_ms)].insert_key(to_key(entry.id), index as u32) {
            return false;
        }
        bucket.first_height = bucket.first_height.min(height);
        bucket.counts[entry.owner.to_index()] += 1;
        self.counts[entry.owner.to_index()] += 1;
        self.total_count += 1;
        true
    }

    /// Undoes [`Self::insert_entry`], with the clock as it was then.
    pub fn remove_entry(&mut self, entry: DedupEntry) {
        let Some(bucket) = self.buckets.get_mut(&(entry.expires_at_ms / BUCKET_MS)) else { return };
        if bucket.indexes[get_table_index(entry.expires_at_ms)].remove_key(&to_key(entry.id)) {
            bucket.counts[entry.owner.to_index()] -= 1;
            self.counts[entry.owner.to_index()] -= 1;
            self.total_count -= 1;
        }
    }

    /// Frees the buckets that expired before the final block's `timestamp_ms`.
    pub fn drop_expired(&mut self, timestamp_ms: u64) {
        while let Some(entry) =
            self.buckets.first_entry().filter(|entry| *entry.key() < timestamp_ms / BUCKET_MS)
        {
            entry.remove();
        }
    }

    /// Returns a height below which no block has an entry.
    pub fn get_first_height(&self) -> Option<u64> {
        self.buckets.values().map(|bucket| bucket.first_height).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_leaves_a_reserve_that_is_admitted_over_the_following_seconds() {
        const MAX_LIVE_MESSAGES: u64 = 16_000;
        let (mut table, owner, mut index) = (DedupTable::new(), ReplicaId::from_index(0), 0u64);
        let mut admit_all = |timestamp_ms: u64| {
            table.set_time(timestamp_ms);
            let first_index = index;
            while table.can_admit(owner, 1, MAX_LIVE_MESSAGES) {
                assert!(table.has_room_for(owner, 0, MAX_LIVE_MESSAGES));
                let id = Digest::of_value("test", &index);
                assert!(table.insert_entry(DedupEntry { id, expires_at_ms: 1_000_000, owner }, index, 1));
                index += 1;
            }
            index - first_index
        };
        // One owner's entries count twice.
        assert_eq!(admit_all(0), 5_999);
        let counts: Vec<_> = (1..=300).map(|second| admit_all(second * BUCKET_MS)).collect();
        assert!(counts[..30].iter().all(|count| (20..50).contains(count)), "{counts:?}");
        assert!(counts.iter().sum::<u64>() > 1_990, "{counts:?}");
    }
}
