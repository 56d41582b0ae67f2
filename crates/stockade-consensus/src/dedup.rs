//! The ids of delivered messages that have not expired.
//!
//! Invariant: whether a message is accepted depends only on the blocks delivered before it, and every change can
//! be undone without a trace until its block is final. No bucket is empty.
//! Rationale: an id binds its expiry, so a lookup visits one bucket and expiry frees whole buckets. A bucket is
//! split by expiry into several tables, so that the ones being filled stay in the CPU's cache.
//! Invariant: each member has reserved entries that no other can take. The reserves are half of the table, and the
//! other half is a pool, in which a member may hold twice as many entries as are free. Admission stops at half of that
//! and leaves most of the free entries to the other members, so only hostile lanes make delivery skip an admitted message.
//! Memory: at most `max_live_messages` entries of [`crate::DEDUPLICATION_ENTRY_BYTES`].

use std::{collections::BTreeMap, ops::Range};

use stockade_types::{Digest, Epoch, MAX_MEMBERS, MemberSet, ReplicaId, is_bug_planted};

use crate::id_map::{IdMap, Key};

/// Width of a bucket's range of expiry times.
pub(crate) const BUCKET_MS: u64 = 1_000;

/// A burst may take this fraction of a member's share at once. The rest is released evenly over one lifetime, so a member
/// always admits that much of the rate that its share sustains.
const BURST_DIVISOR: u64 = 8;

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
}

/// How an epoch divides the table.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TableShares {
    members: MemberSet,
    max_count: u64,
    /// Per member.
    reserved_count: u64,
    pool_count: u64,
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

fn get_table_index(expires_at_ms: u64) -> usize {
    (expires_at_ms % BUCKET_MS) as usize * TABLES_PER_BUCKET / BUCKET_MS as usize
}

impl DedupTable {
    pub fn new() -> Self {
        Self { buckets: BTreeMap::new(), first_live_bucket: 0, counts: [0; MAX_MEMBERS], total_count: 0 }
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

    /// Returns how many unordered messages `owner` may have, if they typically live for `period_ms` from now on.
    pub fn count_admissible_messages(
        &self,
        owner: ReplicaId,
        shares: &TableShares,
        period_ms: &Range<u64>,
    ) -> u64 {
        let share_count = self.project_share(owner, shares, period_ms) as f64;
        let released_counts =
            self.list_expiry_points(period_ms).scan(0.0, |live_count, (counts, released)| {
                *live_count += f64::from(counts[owner.to_index()]);
                Some((share_count * released - *live_count).ceil() as u64)
            });
        // No member sees the bursts that the others admit at the same time.
        let burst_count =
            (shares.max_count / shares.members.len() as u64).min(share_count as u64).div_ceil(BURST_DIVISOR);
        released_counts.fold(burst_count, u64::min).min(self.count_free_entries(owner, shares))
    }

    /// Returns the counts of each live bucket, latest first, and the fraction of a share that the entries which outlast
    /// the previous bucket may take. The rest is for the messages that are admitted until then.
    fn list_expiry_points(&self, period_ms: &Range<u64>) -> impl Iterator<Item = (&[u32; MAX_MEMBERS], f64)> {
        // An entry stays until the end of its bucket.
        let lifetime_ms = (period_ms.end - period_ms.start).saturating_add(BUCKET_MS);
        self.buckets.range(self.first_live_bucket..).rev().map(move |(number, bucket)| {
            let remaining_ms =
                (number + 1).saturating_mul(BUCKET_MS).saturating_sub(period_ms.start).min(lifetime_ms);
            let steady_fraction = 1.0 - 1.0 / BURST_DIVISOR as f64;
            (&bucket.counts, 1.0 - steady_fraction * remaining_ms as f64 / lifetime_ms as f64)
        })
    }

    /// Returns how many entries `owner` can reach: its reserve and half of what the others leave of the pool, if each
    /// of them keeps its entries and continues at its pace up to the same number.
    fn project_share(&self, owner: ReplicaId, shares: &TableShares, period_ms: &Range<u64>) -> u64 {
        let (others, mut paces) = (shares.members.without(owner), [(0.0, 0.0_f64); MAX_MEMBERS]);
        for (counts, released) in self.list_expiry_points(period_ms) {
            for index in others.iter().map(ReplicaId::to_index) {
                let (live_count, needed_share) = &mut paces[index];
                *live_count += f64::from(counts[index]);
                *needed_share = needed_share.max(*live_count / released);
            }
        }
        let Occupancy { own_pooled_count, pooled_count, .. } = self.get_occupancy(owner, shares);
        let is_reachable = |share_count: u64| {
            let get_growth = |member: ReplicaId| {
                let (count, (_, needed_share)) = (self.counts[member.to_index()], paces[member.to_index()]);
                // The margin keeps members at the same limit from each claiming what the others have just earned.
                (needed_share as u64 * (BURST_DIVISOR + 1) / BURST_DIVISOR)
                    .min(share_count)
                    .saturating_sub(count.max(shares.reserved_count))
            };
            let used_count = pooled_count - own_pooled_count + others.iter().map(get_growth).sum::<u64>();
            used_count + 2 * (share_count - shares.reserved_count) <= shares.pool_count
        };
        let steps = (0..=shares.pool_count.max(1).ilog2()).rev().map(|bit| 1 << bit);
        steps.fold(
            shares.reserved_count,
            |count, step| if is_reachable(count + step) { count + step } else { count },
        )
    }

    /// Returns how many unordered messages of `owner` delivery accepts, whatever the other correct members admit.
    fn count_free_entries(&self, owner: ReplicaId, shares: &TableShares) -> u64 {
        let Occupancy { free_reserved_count, own_pooled_count, pooled_count } =
            self.get_occupancy(owner, shares);
        let divisor = UNORDERED_POOL_DIVISOR * shares.members.len() as u64;
        // After a change of the epoch, the pool can hold entries that the reserves lack.
        if pooled_count > shares.pool_count {
            return free_reserved_count.min(shares.max_count.saturating_sub(self.total_count) / divisor);
        }
        let free_count = shares.pool_count - pooled_count;
        free_reserved_count + (free_count / divisor).min(free_count.saturating_sub(own_pooled_count) / 2)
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
        true
    }

    /// Undoes [`Self::insert_entry`], with the clock as it was then.
    pub fn remove_entry(&mut self, entry: DedupEntry) {
        let number = entry.expires_at_ms / BUCKET_MS;
        let Some(bucket) = self.buckets.get_mut(&number) else { return };
        if bucket.indexes[get_table_index(entry.expires_at_ms)].remove_key(&to_key(entry.id)) {
            bucket.counts[entry.owner.to_index()] -= 1;
            self.counts[entry.owner.to_index()] -= 1;
            self.total_count -= 1;
        }
        // The bucket's `first_height` would stop pruning until the bucket expires.
        if bucket.counts[entry.owner.to_index()] == 0
            && bucket.counts == [0; MAX_MEMBERS]
            && !is_bug_planted("undo_keeps_empty_bucket")
        {
            self.buckets.remove(&number);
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
        add_expiring_entry(table, owner, 1_000_000);
    }

    fn add_expiring_entry(table: &mut DedupTable, owner: ReplicaId, expires_at_ms: u64) {
        let id = Digest::of_value("test", &(table.get_live_count(), expires_at_ms));
        assert!(table.insert_entry(DedupEntry { id, expires_at_ms, owner }, 0, 1));
    }

    /// Lets the first `active_count` members admit all that they may every 100 ms, unaware of each other, and returns
    /// the messages of each second. They live for 30 s.
    fn measure_overload(shares: &TableShares, active_count: usize) -> Vec<u64> {
        let (mut table, mut counts) = (DedupTable::new(), vec![0; 100]);
        for now_ms in (0..100_000).step_by(100) {
            table.set_time(now_ms);
            let count_messages =
                |owner| (owner, table.count_admissible_messages(owner, shares, &(now_ms..now_ms + 30_000)));
            let admitted: Vec<_> = (0..active_count).map(ReplicaId::from_index).map(count_messages).collect();
            for owner in
                admitted.into_iter().flat_map(|(owner, count)| std::iter::repeat_n(owner, count as usize))
            {
                assert!(table.has_capacity_for(owner, shares), "now_ms={now_ms}, owner={owner}");
                add_expiring_entry(&mut table, owner, now_ms + 30_000);
                counts[now_ms as usize / 1_000] += 1;
            }
        }
        counts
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
    fn overload_is_admitted_at_85_percent_of_the_sustainable_rate_in_every_second() {
        let shares = create_shares(13, 260_000);
        for active_count in [1, 3, 13] {
            let entry_count = active_count as u64 * (10_000 + 130_000 / (active_count as u64 + 1));
            // An entry stays until the end of its bucket.
            let (rate, counts) = (entry_count / 31, measure_overload(&shares, active_count));
            assert!(counts.iter().all(|count| count * 100 >= rate * 85), "rate={rate}, counts={counts:?}");
            assert!(
                counts[..90].iter().sum::<u64>() * 100 >= 90 * rate * 97,
                "rate={rate}, counts={counts:?}"
            );
        }
    }

    #[test]
    fn steady_load_that_nearly_fills_the_share_is_never_refused() {
        let (mut table, shares, owner) =
            (DedupTable::new(), create_shares(4, 32_000), ReplicaId::from_index(0));
        // The share is 12,000 entries, and the load keeps up to 11,470.
        for now_ms in (0..100_000).step_by(100) {
            table.set_time(now_ms);
            assert!(
                table.count_admissible_messages(owner, &shares, &(now_ms..now_ms + 30_000)) >= 37,
                "now_ms={now_ms}"
            );
            (0..37).for_each(|_| add_expiring_entry(&mut table, owner, now_ms + 30_000));
        }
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
