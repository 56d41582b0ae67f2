//! What each peer states to hold: blocks and snapshots.
//!
//! Invariant: a statement only selects holders and starts requests. Whatever is fetched is verified.
//! Memory: per member, twice [`MAX_STATED_RANGES`] ranges and [`MAX_SNAPSHOTS_AFTER_RECOVERY`] offers, with at most one
//! signature per member in each.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{HeightRanges, MAX_MEMBERS, MemberSet, ReplicaId, Signature};

use crate::{SnapshotId, SpaceReport, history::Availability, service::MAX_SNAPSHOTS_AFTER_RECOVERY};

/// A sender with more ranges merges its smallest gaps.
pub const MAX_STATED_RANGES: usize = 64;

/// A snapshot that the sender holds, with its own signature or with a whole certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    pub id: SnapshotId,
    pub signatures: Vec<(ReplicaId, Signature)>,
}

/// Asks the receiver to keep its snapshot at a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotUse {
    /// The sender downloads that snapshot, or replays the blocks after it.
    Restore { height: u64 },
    /// The sender writes its own snapshot at that height, whose confirmation needs the receiver's.
    Write { height: u64 },
}

/// What the sender can serve. It replaces the previous inventory.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The heights at which the sender can read the record and all batches. The range that contains its head ends at
    /// `u64::MAX`, so a new block does not change the inventory.
    pub held_ranges: HeightRanges,
    /// Includes every height whose record is unconfirmed at the sender.
    pub unconfirmed_ranges: HeightRanges,
    pub snapshot_use: Option<SnapshotUse>,
    /// The lowest height that is neither pruned nor unconfirmed.
    pub first_height: u64,
    /// The number of blocks below `first_height` that the sender stores with unconfirmed records.
    pub unconfirmed_count: u64,
    /// The greatest height at which the sender cannot read the record or a batch, or 0.
    pub last_damaged_height: u64,
    /// The greatest height at which the sender cannot read the record, or 0.
    pub last_damaged_record_height: u64,
    /// `false` if the sender is configured to take none.
    pub takes_snapshots: bool,
    /// Whether the sender has only its reserve of disk space left.
    pub is_space_low: bool,
    pub space_report: SpaceReport,
    pub offers: Vec<SnapshotOffer>,
}

impl Inventory {
    fn has_pruned(&self, height: u64) -> bool {
        self.first_height.saturating_sub(self.unconfirmed_count) > height
    }

    fn is_within_limits(&self) -> bool {
        self.held_ranges.count_ranges() <= MAX_STATED_RANGES
            && self.unconfirmed_ranges.count_ranges() <= MAX_STATED_RANGES
            && self.offers.len() <= MAX_SNAPSHOTS_AFTER_RECOVERY
            && self.offers.iter().all(|offer| offer.signatures.len() <= MAX_MEMBERS)
    }
}

/// The newest inventory on each peer's current link.
#[derive(Debug, Default)]
pub struct PeerInventory {
    inventories: BTreeMap<ReplicaId, Inventory>,
}

impl PeerInventory {
    /// Ignores an inventory that exceeds the limits.
    pub fn set_inventory(&mut self, peer: ReplicaId, inventory: Inventory) {
        if inventory.is_within_limits() {
            self.inventories.insert(peer, inventory);
        }
    }

    pub fn remove_inventory(&mut self, peer: ReplicaId) {
        self.inventories.remove(&peer);
    }

    pub fn iter_inventories(&self) -> impl Iterator<Item = (ReplicaId, &Inventory)> {
        self.inventories.iter().map(|(&peer, inventory)| (peer, inventory))
    }

    /// Returns the peers that have sent an inventory.
    pub fn get_peers(&self) -> MemberSet {
        self.inventories.keys().copied().collect()
    }

    pub fn select_peers(&self, predicate: impl Fn(&Inventory) -> bool) -> MemberSet {
        self.iter_inventories().filter(|(_, inventory)| predicate(inventory)).map(|(peer, _)| peer).collect()
    }

    /// Returns `None` if `peer` has sent no inventory on its current link.
    pub fn get_held_ranges(&self, peer: ReplicaId) -> Option<&HeightRanges> {
        self.inventories.get(&peer).map(|inventory| &inventory.held_ranges)
    }

    pub fn get_unconfirmed_ranges(&self, peer: ReplicaId) -> Option<&HeightRanges> {
        self.inventories.get(&peer).map(|inventory| &inventory.unconfirmed_ranges)
    }

    /// Returns the peers that claim the whole block at `height`.
    pub fn get_block_holders(&self, height: u64) -> MemberSet {
        self.select_peers(|inventory| inventory.held_ranges.contains_height(height))
    }

    /// Returns the peers that state that they lack the block at `height`, or a part of it.
    pub fn get_block_non_holders(&self, height: u64) -> MemberSet {
        self.get_peers() - self.get_block_holders(height)
    }

    /// Returns the heights that at least `peer_count` peers claim. `peer_count` must be positive.
    pub fn find_ranges_claimed_by(&self, peer_count: usize) -> HeightRanges {
        find_common_heights(self.inventories.values().map(|inventory| &inventory.held_ranges), peer_count)
    }

    pub fn get_snapshot_holders(&self, id: SnapshotId) -> MemberSet {
        self.select_peers(|inventory| inventory.offers.iter().any(|offer| offer.id == id))
    }

    /// Divides the peers by whether they claim to have pruned the block at `height`.
    pub(crate) fn get_availability(&self, height: u64) -> Availability {
        Availability {
            holders: self.select_peers(|inventory| inventory.first_height <= height),
            non_holders: self.select_peers(|inventory| inventory.first_height > height),
            pruners: self.select_peers(|inventory| inventory.has_pruned(height)),
        }
    }

    /// Like [`Self::get_availability`], but a peer whose record at `height` is damaged counts as having pruned it.
    pub(crate) fn get_record_availability(&self, height: u64) -> Availability {
        let Availability { holders, non_holders, pruners } = self.get_availability(height);
        let damaged =
            self.select_peers(|inventory| height > 0 && inventory.last_damaged_record_height == height);
        Availability {
            holders: holders - damaged,
            non_holders: non_holders | damaged,
            pruners: pruners | damaged,
        }
    }

    /// Returns the peers that state a damaged record or batch at `height` or above.
    pub fn get_damaged_peers(&self, height: u64) -> MemberSet {
        self.select_peers(|inventory| inventory.last_damaged_height >= height.max(1))
    }

    /// Returns whether `peer` claims the block at `height`, and has not stated that it is damaged. An inventory names only the
    /// greatest damaged heights. Below them, `has_damage_response` is that statement.
    pub fn may_have_intact_block(&self, peer: ReplicaId, height: u64, has_damage_response: bool) -> bool {
        self.inventories.get(&peer).is_some_and(|inventory| {
            let is_damaged = [inventory.last_damaged_height, inventory.last_damaged_record_height]
                .contains(&height)
                || (has_damage_response && height < inventory.last_damaged_height);
            !is_damaged && !inventory.has_pruned(height)
        })
    }

    /// Returns the greatest height whose record is damaged at one peer, and damaged or pruned at `quorum - 1` peers, or 0.
    pub fn find_lost_record_height(&self, quorum: usize) -> u64 {
        (self.inventories.values().map(|inventory| inventory.last_damaged_record_height))
            .filter(|&height| height > 0 && self.get_record_availability(height).pruners.len() + 1 >= quorum)
            .max()
            .unwrap_or(0)
    }

    /// Returns the lowest height that `threshold` peers claim to store.
    pub fn find_group_first_height(&self, threshold: usize) -> Option<u64> {
        let mut heights: Vec<_> = self.inventories.values().map(|inventory| inventory.first_height).collect();
        heights.sort_unstable();
        heights.get(threshold - 1).copied()
    }
}

/// Returns the heights that are in at least `min_count` of `sets`.
fn find_common_heights<'a>(sets: impl Iterator<Item = &'a HeightRanges>, min_count: usize) -> HeightRanges {
    // At equal heights, starts sort before ends, since both are inclusive.
    let ranges = sets.flat_map(HeightRanges::iter_ranges);
    let mut bounds: Vec<_> =
        ranges.flat_map(|range| [(*range.start(), false), (*range.end(), true)]).collect();
    bounds.sort_unstable();
    let (mut heights, mut count, mut first_height) = (HeightRanges::default(), 0, 0);
    for (height, is_end) in bounds {
        if is_end {
            if count == min_count {
                heights.insert_range(first_height..=height);
            }
            count -= 1;
        } else {
            count += 1;
            if count == min_count {
                first_height = height;
            }
        }
    }
    heights
}
