//! The ids of delivered messages that have not expired.
//!
//! Invariant: whether a message is accepted depends only on the blocks delivered before it, and every change can
//! be undone without a trace until its block is final. No bucket is empty.
//! Rationale: an id binds its expiry, so a lookup visits one bucket and expiry frees whole buckets. A bucket is
//! split by expiry into several tables, so that the ones being filled stay in the CPU's cache.
//! Invariant: each member has reserved entries that no other can take. The reserves are half of the table, and the
//! other half is a pool, in which a member may hold twice as many entries as are free. Admission stops well before that
//! and leaves most of the free entries to the other members, so delivery skips an admitted message only if those
//! fill the pool while it waits: hostile lanes, or correct ones while its entry replica is cut off.
//! Memory: at most `max_live_messages` entries of [`crate::DEDUPLICATION_ENTRY_BYTES`].

mod allowance;

use std::collections::BTreeMap;

use stockade_types::{Digest, Epoch, MAX_MEMBERS, MemberSet, ReplicaId, is_bug_planted};

pub use self::allowance::TableAllowance;
use crate::id_map::{IdMap, Key};

/// Width of a bucket's range of expiry times.
pub(crate) const BUCKET_MS: u64 = 1_000;

/// A burst may take this fraction of a member's share at once.
const BURST_DIVISOR: u64 = 8;

/// A member at its limit has 7/8 of the pace of its share after a burst. The others must not claim the rest.
const PACE_MARGIN: f64 = 8.0 / 7.0;

/// The unordered messages of all members together take at most this fraction of the pool's free entries.
const UNORDERED_POOL_DIVISOR: u64 = 4;

const TABLES_PER_BUCKET: usize = 20;
const _: () = assert!((BUCKET_MS as usize).is_multiple_of(TABLES_PER_BUCKET));

#[derive(Debug, PartialEq)]
struct Bucket {
    /// The low 32 bits of each message's index.
    indexes: Box<[IdMap; TABLES_PER_BUCKET]>,
    counts: [u32; MAX_MEMBERS],
    /// No block below this height has added an entry.
    first_height: u64,
}

#[derive(Debug, PartialEq)]
pub(crate) struct DedupTable {
    buckets: BTreeMap<u64, Bucket>,
    /// `counts` and `total_count` cover the buckets from this one on.
    first_live_bucket: u64,
    counts: [u64; MAX_MEMBERS],
    total_count: u64,
    /// Per owner, the wrapping sum over all inserted entries of the buckets in which each was to be live.
    entry_seconds: [u64; MAX_MEMBERS],
}

/// How an epoch divides the table.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TableShares {
    members: MemberSet,
    max_count: u64,
    /// Per member.
    reserved_count: u64,
    pool_count: u64,
    max_lifetime_ms: u64,
}

/// The entries that one member may hold.
#[derive(Clone, Copy, Debug, Default)]
struct Share {
    /// The hard limit, which only light clients reach.
    max_count: u64,
    /// Beside the present entries of the others.
    current_count: u64,
    /// If the others continue at their paces.
    projected_count: u64,
    max_unordered_count: u64,
}

impl Share {
    fn select_lower(self, other: Self) -> Self {
        Self {
            max_count: self.max_count.min(other.max_count),
            current_count: self.current_count.min(other.current_count),
            projected_count: self.projected_count.min(other.projected_count),
            max_unordered_count: self.max_unordered_count.min(other.max_unordered_count),
        }
    }
}

/// One member's view of the table.
struct Occupancy {
    free_reserved_count: u64,
    own_pooled_count: u64,
    /// It includes all entries of former members.
    pooled_count: u64,
}

impl TableShares {
    pub fn from_epoch(epoch: &Epoch) -> Self {
        let (members, max_count) = (epoch.get_member_set(), epoch.parameters.max_live_messages);
        let reserved_count = max_count / (2 * members.len() as u64);
        Self {
            members,
            max_count,
            reserved_count,
            pool_count: max_count - reserved_count * members.len() as u64,
            max_lifetime_ms: epoch.parameters.max_lifetime_ms,
        }
    }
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

/// Returns the entries that a member may add until it holds 5/4 as many pooled entries as are free. Delivery allows twice
/// as many, which is 3/2 after the unordered messages of all members.
fn count_pool_room(own_pooled_count: u64, free_count: u64) -> u64 {
    (5 * free_count).saturating_sub(4 * own_pooled_count) / 9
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
            entry_seconds: [0; MAX_MEMBERS],
        }
    }

    pub fn get_live_count(&self) -> u64 {
        self.total_count
    }

    /// Returns whether both tables have the same live entries, with the same indexes and counts per owner.
    pub fn has_same_live_entries(&self, other: &Self) -> bool {
        let [own_buckets, other_buckets] = [self, other].map(|table| {
            (table.buckets.range(table.first_live_bucket..))
                .map(|(number, bucket)| (number, &bucket.counts, &bucket.indexes))
        });
        own_buckets.eq(other_buckets)
    }

    fn get_occupancy(&self, owner: ReplicaId, shares: &TableShares) -> Occupancy {
        let get_count = |member: ReplicaId| self.counts[member.to_index()];
        let reserved_total: u64 =
            shares.members.iter().map(|member| get_count(member).min(shares.reserved_count)).sum();
        Occupancy {
            free_reserved_count: shares.reserved_count.saturating_sub(get_count(owner)),
            own_pooled_count: get_count(owner).saturating_sub(shares.reserved_count),
            pooled_count: self.total_count - reserved_total,
        }
    }

    /// Returns whether delivery accepts another entry of `owner`.
    pub fn has_capacity_for(&self, owner: ReplicaId, shares: &TableShares) -> bool {
        let has_pool_capacity = || {
            let Occupancy { own_pooled_count, pooled_count, .. } = self.get_occupancy(owner, shares);
            own_pooled_count < 2 * shares.pool_count.saturating_sub(pooled_count)
        };
        self.total_count < shares.max_count
            && (self.counts[owner.to_index()] < shares.reserved_count || has_pool_capacity())
    }

    /// The same under the rules of format version 1, which have no reserves.
    pub fn has_unreserved_capacity_for(&self, owner: ReplicaId, shares: &TableShares) -> bool {
        self.counts[owner.to_index()] + self.total_count < shares.max_count
    }

    /// `paces` has the entries that each member would hold if it continued as it has recently.
    fn compute_share(&self, owner: ReplicaId, shares: &TableShares, paces: &[f64; MAX_MEMBERS]) -> Share {
        let max_count = self.counts[owner.to_index()] + self.count_room(owner, shares);
        let current_count = self.project_share(owner, shares, &[0.0; MAX_MEMBERS]).min(max_count);
        let projected_count = self.project_share(owner, shares, paces).min(max_count);
        // No member sees the bursts that the others admit at the same time.
        let burst_count =
            (shares.max_count / shares.members.len() as u64).min(projected_count).div_ceil(BURST_DIVISOR);
        let max_unordered_count = burst_count.min(self.count_free_entries(owner, shares));
        Share { max_count, current_count, projected_count, max_unordered_count }
    }

    /// Returns the entries of `owner` that are live in each bucket from `first_bucket` on. The first count includes the
    /// earlier buckets that the table's clock has not passed.
    fn iter_live_counts(&self, owner: ReplicaId, first_bucket: u64) -> impl Iterator<Item = u64> {
        let mut buckets = self.buckets.range(self.first_live_bucket..).peekable();
        (first_bucket..).scan(self.counts[owner.to_index()], move |remaining_count, number| {
            let live_count = *remaining_count;
            while let Some((_, bucket)) = buckets.next_if(|bucket| *bucket.0 <= number) {
                *remaining_count -= u64::from(bucket.counts[owner.to_index()]);
            }
            Some(live_count)
        })
    }

    /// Returns how many entries `owner` can reach: its reserve and half of what the others leave of the pool, if each
    /// of them keeps its entries and continues at its pace up to the same number.
    fn project_share(&self, owner: ReplicaId, shares: &TableShares, paces: &[f64; MAX_MEMBERS]) -> u64 {
        let Occupancy { own_pooled_count, pooled_count, .. } = self.get_occupancy(owner, shares);
        let is_reachable = |share_count: u64| {
            let get_growth = |member: ReplicaId| {
                ((paces[member.to_index()] * PACE_MARGIN) as u64)
                    .min(share_count)
                    .saturating_sub(self.counts[member.to_index()].max(shares.reserved_count))
            };
            let growth: u64 = shares.members.without(owner).iter().map(get_growth).sum();
            pooled_count - own_pooled_count + growth + 2 * (share_count - shares.reserved_count)
                <= shares.pool_count
        };
        let steps = (0..=shares.pool_count.max(1).ilog2()).rev().map(|bit| 1 << bit);
        steps.fold(
            shares.reserved_count,
            |count, step| if is_reachable(count + step) { count + step } else { count },
        )
    }

    /// Returns how many further entries admission allows `owner`, if the other members add none.
    pub fn count_room(&self, owner: ReplicaId, shares: &TableShares) -> u64 {
        let Occupancy { free_reserved_count, own_pooled_count, pooled_count } =
            self.get_occupancy(owner, shares);
        let pool_room = count_pool_room(own_pooled_count, shares.pool_count.saturating_sub(pooled_count));
        (free_reserved_count + pool_room).min(shares.max_count.saturating_sub(self.total_count))
    }

    /// Returns how many unordered messages of `owner` delivery accepts, whatever the other correct members have admitted by now.
    fn count_free_entries(&self, owner: ReplicaId, shares: &TableShares) -> u64 {
        let Occupancy { free_reserved_count, own_pooled_count, pooled_count } =
            self.get_occupancy(owner, shares);
        let divisor = UNORDERED_POOL_DIVISOR * shares.members.len() as u64;
        // After a change of the epoch, the pool can hold entries that the reserves lack.
        if pooled_count > shares.pool_count {
            return free_reserved_count.min(shares.max_count.saturating_sub(self.total_count) / divisor);
        }
        let free_count = shares.pool_count - pooled_count;
        free_reserved_count + (free_count / divisor).min(count_pool_room(own_pooled_count, free_count))
    }

    /// Returns how close `owner` is to the end of both its reserve and its part of the pool.
    pub fn get_used_percent(&self, owner: ReplicaId, shares: &TableShares) -> u64 {
        let Occupancy { own_pooled_count, pooled_count, .. } = self.get_occupancy(owner, shares);
        (100 * self.counts[owner.to_index()] / shares.reserved_count)
            .min(100 * (own_pooled_count + pooled_count) / shares.pool_count)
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
        self.add_entry_seconds(entry, 1);
        true
    }

    /// Undoes [`Self::insert_entry`], with the clock as it was then.
    pub fn remove_entry(&mut self, entry: DedupEntry) {
        let number = entry.expires_at_ms / BUCKET_MS;
        let Some(bucket) = self.buckets.get_mut(&number) else { return };
        if !bucket.indexes[get_table_index(entry.expires_at_ms)].remove_key(&to_key(entry.id)) {
            return;
        }
        bucket.counts[entry.owner.to_index()] -= 1;
        // The bucket's `first_height` would stop pruning until the bucket expires.
        if bucket.counts[entry.owner.to_index()] == 0
            && bucket.counts == [0; MAX_MEMBERS]
            && !is_bug_planted("undo_keeps_empty_bucket")
        {
            self.buckets.remove(&number);
        }
        self.counts[entry.owner.to_index()] -= 1;
        self.total_count -= 1;
        self.add_entry_seconds(entry, -1);
    }

    fn add_entry_seconds(&mut self, entry: DedupEntry, sign: i64) {
        let bucket_count = (entry.expires_at_ms / BUCKET_MS + 1).saturating_sub(self.first_live_bucket);
        let total = &mut self.entry_seconds[entry.owner.to_index()];
        *total = total.wrapping_add_signed(sign * bucket_count as i64);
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

    /// Makes [`Self::get_first_height`] return `height` until the present buckets have expired.
    pub fn set_first_height(&mut self, height: u64) {
        self.buckets.values_mut().for_each(|bucket| bucket.first_height = height);
    }

    /// Returns whether every entry has expired at `timestamp_ms`.
    pub fn is_expired_at(&self, timestamp_ms: u64) -> bool {
        self.buckets.range(timestamp_ms / BUCKET_MS..).next().is_none()
    }

    /// Returns entries whose insertion yields an equal table: the key, an expiry, an owner and the index's low 32 bits.
    /// The table keeps only the range of an expiry and the counts per owner, so those two can differ from the message's.
    pub fn iter_entries(&self) -> impl Iterator<Item = (Key, u64, ReplicaId, u32)> {
        self.buckets.iter().flat_map(|(number, bucket)| {
            let owners = (bucket.counts.iter().enumerate()).flat_map(|(index, &count)| {
                std::iter::repeat_n(ReplicaId::from_index(index), count as usize)
            });
            let expiries = (number * BUCKET_MS..).step_by(BUCKET_MS as usize / TABLES_PER_BUCKET);
            let entries = (bucket.indexes.iter().zip(expiries)).flat_map(|(table, expires_at_ms)| {
                table.iter_entries().map(move |entry| (entry, expires_at_ms))
            });
            entries
                .zip(owners)
                .map(|(((key, index), expires_at_ms), owner)| (key, expires_at_ms, owner, index))
        })
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{Parameters, testing::TestGroup};

    use super::*;

    fn create_shares(member_count: usize, max_live_messages: u64) -> TableShares {
        let parameters = Parameters { max_live_messages, ..Parameters::default() };
        TableShares::from_epoch(&TestGroup::with_parameters(member_count, parameters).membership.epoch)
    }

    fn add_entry(table: &mut DedupTable, owner: ReplicaId) {
        let expires_at_ms = 1_000_000;
        let id = Digest::of_value("test", &(table.get_live_count(), expires_at_ms));
        assert!(table.insert_entry(DedupEntry { id, expires_at_ms, owner }, 0, 1));
    }

    #[test]
    fn listed_entries_rebuild_an_equal_table() {
        let (mut table, mut rebuilt) = (DedupTable::new(), DedupTable::new());
        for index in 0..3_000 {
            let (id, owner) = (Digest::of_value("test", &index), ReplicaId::from_index(index as usize % 7));
            table.insert_entry(
                DedupEntry { id, expires_at_ms: 5_000 + index * index % 2_999, owner },
                index,
                1,
            );
        }
        for (key, expires_at_ms, owner, index) in table.iter_entries() {
            let id = Digest(std::array::from_fn(|position| key.get(position).copied().unwrap_or(0)));
            assert!(rebuilt.insert_entry(DedupEntry { id, expires_at_ms, owner }, index.into(), 0));
        }
        assert!(rebuilt.has_same_live_entries(&table));
        assert_eq!([7_999, 8_000].map(|timestamp_ms| table.is_expired_at(timestamp_ms)), [false, true]);
    }

    #[test]
    fn used_percent_is_high_only_if_both_the_reserve_and_the_pool_are_nearly_full() {
        let (mut table, shares) = (DedupTable::new(), create_shares(4, 8_000));
        let [heavy, light] = [0, 1].map(ReplicaId::from_index);
        (0..1_000 + 1_800).for_each(|_| add_entry(&mut table, heavy));
        (0..100).for_each(|_| add_entry(&mut table, light));
        assert_eq!([heavy, light].map(|owner| table.get_used_percent(owner, &shares)), [90, 10]);
    }

    #[test]
    fn colluders_that_fill_the_table_in_turn_leave_each_other_member_its_reserve() {
        let (mut table, shares) = (DedupTable::new(), create_shares(40, 80_000));
        for owner in (0..40).map(ReplicaId::from_index) {
            assert!(table.count_free_entries(owner, &shares) >= 1_000, "owner={owner}");
            while table.has_capacity_for(owner, &shares) {
                add_entry(&mut table, owner);
            }
            assert!(table.counts[owner.to_index()] >= 1_000, "owner={owner}");
        }
        assert_eq!(table.get_live_count(), 80_000);
    }

    /// Member 0 has filled its share alone, and its messages are ordered last.
    #[test]
    fn delivery_accepts_whatever_the_members_admit_concurrently() {
        let (mut table, shares) = (DedupTable::new(), create_shares(7, 10_000));
        for round in 0..600 {
            table.set_time(round * BUCKET_MS);
            let owners = (0..if round < 30 { 1 } else { 7 }).rev().map(ReplicaId::from_index);
            let admitted: Vec<_> =
                owners.map(|owner| (owner, table.count_free_entries(owner, &shares))).collect();
            for owner in
                admitted.into_iter().flat_map(|(owner, count)| std::iter::repeat_n(owner, count as usize))
            {
                assert!(table.has_capacity_for(owner, &shares), "round={round}, owner={owner}");
                add_entry(&mut table, owner);
            }
        }
        assert!(table.get_live_count() > 9_000, "live_count={}", table.get_live_count());
    }
}
