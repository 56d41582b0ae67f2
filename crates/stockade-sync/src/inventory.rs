//! What each peer states to hold: its delivered height, its stored blocks and its snapshots.
//!
//! Invariant: a statement only selects holders and starts requests. Whatever is fetched is verified.
//! Memory: per member, four times [`MAX_STATED_RANGES`] ranges and [`MAX_OFFERS`] offers, with at most one
//! signature per member in each.

use std::{collections::BTreeMap, num::NonZeroU64};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{HeightRanges, MAX_MEMBERS, Member, MemberSet, ReplicaId, Signature};

use crate::{SnapshotId, snapshot_limits::MAX_OFFERS};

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

impl SnapshotUse {
    pub fn get_height(self) -> u64 {
        let (Self::Restore { height } | Self::Write { height }) = self;
        height
    }
}

/// Whether a replica takes snapshots, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotPolicy {
    #[default]
    None,
    /// The replica has neither an interval nor a service, and uses the interval of other members.
    Inherited {
        interval_blocks: NonZeroU64,
    },
    Configured {
        interval_blocks: NonZeroU64,
        has_service: bool,
    },
}

impl SnapshotPolicy {
    pub fn from_inherited_interval(interval_blocks: Option<NonZeroU64>) -> Self {
        interval_blocks.map_or(Self::None, |interval_blocks| Self::Inherited { interval_blocks })
    }

    pub fn get_interval_blocks(self) -> Option<NonZeroU64> {
        match self {
            Self::None => None,
            Self::Inherited { interval_blocks } | Self::Configured { interval_blocks, .. } => {
                Some(interval_blocks)
            }
        }
    }
}

/// What the sender can serve. It replaces the previous inventory. The default is a whole log without snapshots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    /// The heights at which the sender can read the record and all batches. The range that contains its head ends at
    /// `u64::MAX`, so a new block does not change the inventory.
    pub held_ranges: HeightRanges,
    /// Includes every other height at which the sender may read some items of the block.
    pub damaged_ranges: HeightRanges,
    /// Includes every height whose record is unconfirmed at the sender.
    pub unconfirmed_ranges: HeightRanges,
    /// Whether a read has failed since the sender's start, so that `damaged_ranges` may include intact blocks.
    pub has_failed_read: bool,
    /// `false` at an archive.
    pub has_retention: bool,
    /// An archive asks the receiver to keep the blocks and results from this height on, which it has yet to fetch.
    pub first_needed_height: Option<u64>,
    pub snapshot_use: Option<SnapshotUse>,
    pub snapshot_policy: SnapshotPolicy,
    /// Whether the sender has only its reserve of disk space left.
    pub is_space_low: bool,
    pub space_report: SpaceReport,
    pub offers: Vec<SnapshotOffer>,
    /// Includes the indexes whose results the sender can serve.
    pub result_indexes: HeightRanges,
    /// The approved learners, while a peer states `is_space_low`, since that peer delivers no block.
    pub learners: Vec<Member>,
}

impl Default for Inventory {
    fn default() -> Self {
        Self {
            held_ranges: (1..=u64::MAX).into(),
            damaged_ranges: HeightRanges::default(),
            unconfirmed_ranges: HeightRanges::default(),
            has_failed_read: false,
            has_retention: false,
            first_needed_height: None,
            snapshot_use: None,
            snapshot_policy: SnapshotPolicy::None,
            is_space_low: false,
            space_report: SpaceReport::default(),
            offers: Vec::new(),
            result_indexes: HeightRanges::default(),
            learners: Vec::new(),
        }
    }
}

impl Inventory {
    /// Returns the claim without the index that stands for kept roots.
    pub(crate) fn list_result_indexes(&self) -> HeightRanges {
        self.result_indexes.compute_difference(&(u64::MAX..=u64::MAX).into())
    }

    /// Returns whether a correct sender has the results at `indexes`. A claim that may include merged gaps shows nothing.
    pub(crate) fn has_results(&self, indexes: &HeightRanges) -> bool {
        indexes.is_empty()
            || (self.result_indexes.count_ranges() < MAX_STATED_RANGES
                && indexes.compute_difference(&self.result_indexes).is_empty())
    }

    fn is_within_limits(&self) -> bool {
        [&self.held_ranges, &self.damaged_ranges, &self.unconfirmed_ranges, &self.result_indexes]
            .iter()
            .all(|ranges| ranges.count_ranges() <= MAX_STATED_RANGES)
            && self.learners.len() <= MAX_MEMBERS
            && self.offers.len() <= MAX_OFFERS
            && self.offers.iter().all(|offer| offer.signatures.len() <= MAX_MEMBERS)
    }
}

/// The delivered block that a peer claims.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PeerHead {
    pub height: u64,
    pub epoch: u64,
}

/// The newest statements of each peer.
#[derive(Debug)]
pub struct PeerInventory {
    /// Includes learners and former members.
    linked: MemberSet,
    /// Indexed by replica id.
    heads: Vec<PeerHead>,
    /// Of members, on their current links.
    inventories: BTreeMap<ReplicaId, Inventory>,
    /// Of members and learners, on their current links.
    snapshot_uses: BTreeMap<ReplicaId, SnapshotUse>,
}

impl Default for PeerInventory {
    fn default() -> Self {
        let (linked, inventories, snapshot_uses) = Default::default();
        Self { linked, heads: vec![PeerHead::default(); MAX_MEMBERS], inventories, snapshot_uses }
    }
}

impl PeerInventory {
    /// Starts a new link with `peer`, or ends the current one.
    pub fn reset_link(&mut self, peer: ReplicaId, is_connected: bool) {
        self.linked = if is_connected { self.linked.with(peer) } else { self.linked.without(peer) };
        self.inventories.remove(&peer);
        self.snapshot_uses.remove(&peer);
    }

    pub fn get_linked_peers(&self) -> MemberSet {
        self.linked
    }

    pub(crate) fn set_head(&mut self, peer: ReplicaId, head: PeerHead) {
        self.heads[peer.to_index()] = head;
    }

    pub(crate) fn get_head(&self, peer: ReplicaId) -> PeerHead {
        self.heads[peer.to_index()]
    }

    /// Yields the delivered height that each linked one of `peers` claims.
    pub fn list_heights(&self, peers: MemberSet) -> impl Iterator<Item = (ReplicaId, u64)> {
        (self.linked & peers).iter().map(|peer| (peer, self.get_head(peer).height))
    }

    /// Ignores an inventory that exceeds the limits.
    pub fn set_inventory(&mut self, peer: ReplicaId, inventory: Inventory) {
        if inventory.is_within_limits() {
            self.set_snapshot_use(peer, inventory.snapshot_use);
            self.inventories.insert(peer, inventory);
        }
    }

    pub fn set_snapshot_use(&mut self, peer: ReplicaId, snapshot_use: Option<SnapshotUse>) {
        self.snapshot_uses.remove(&peer);
        self.snapshot_uses.extend(snapshot_use.map(|snapshot_use| (peer, snapshot_use)));
    }

    pub fn get_snapshot_uses(&self) -> &BTreeMap<ReplicaId, SnapshotUse> {
        &self.snapshot_uses
    }

    pub fn iter_inventories(&self) -> impl Iterator<Item = (ReplicaId, &Inventory)> {
        self.inventories.iter().map(|(&peer, inventory)| (peer, inventory))
    }

    pub fn has_statements(&self) -> bool {
        !self.inventories.is_empty()
    }

    /// Returns the members that have sent an inventory.
    pub fn get_stating_peers(&self) -> MemberSet {
        self.inventories.keys().copied().collect()
    }

    pub fn select_peers(&self, predicate: impl Fn(&Inventory) -> bool) -> MemberSet {
        self.iter_inventories().filter(|(_, inventory)| predicate(inventory)).map(|(peer, _)| peer).collect()
    }

    /// Returns `None` if `peer` has sent no inventory on its current link.
    pub fn get_inventory(&self, peer: ReplicaId) -> Option<&Inventory> {
        self.inventories.get(&peer)
    }

    /// Returns the delivered heights at which a correct `peer` has the whole block. It is empty if the inventory may
    /// include merged gaps.
    pub fn get_exact_ranges(&self, peer: ReplicaId) -> HeightRanges {
        let ranges = self.get_held_ranges(peer).filter(|ranges| ranges.count_ranges() < MAX_STATED_RANGES);
        let delivered_heights = HeightRanges::from(0..=self.get_head(peer).height);
        ranges.map(|ranges| ranges.compute_intersection(&delivered_heights)).unwrap_or_default()
    }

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

    /// Returns the peers that claim the whole block at `height`, and will prune it.
    pub fn get_pruning_holders(&self, height: u64) -> MemberSet {
        self.get_block_holders(height) & self.select_peers(|inventory| inventory.has_retention)
    }

    /// Returns the peers that state that they lack the block at `height`, or a part of it.
    pub fn get_block_non_holders(&self, height: u64) -> MemberSet {
        self.get_stating_peers() - self.get_block_holders(height)
    }

    /// Returns the heights that at least `peer_count` of `peers` claim. `peer_count` must be positive.
    pub fn find_claimed_heights(&self, peers: MemberSet, peer_count: usize) -> HeightRanges {
        let ranges =
            peers.iter().filter_map(|peer| self.get_held_ranges(peer)).flat_map(HeightRanges::iter_ranges);
        HeightRanges::from_overlaps(ranges, peer_count)
    }

    /// Returns the heights from `min_height` on at which at least `peer_count` peers lack the block.
    pub fn find_unavailable_heights(&self, min_height: u64, peer_count: usize) -> HeightRanges {
        let peers =
            self.select_peers(|inventory| !inventory.held_ranges.contains_range(min_height..=u64::MAX));
        let Some(max_claim_count) = peers.len().checked_sub(peer_count) else {
            return HeightRanges::default();
        };
        HeightRanges::from(min_height..=u64::MAX)
            .compute_difference(&self.find_claimed_heights(peers, max_claim_count + 1))
    }

    pub fn get_snapshot_holders(&self, id: SnapshotId) -> MemberSet {
        self.select_peers(|inventory| inventory.offers.iter().any(|offer| offer.id == id))
    }
}

/// What a member has concluded from the inventories that it holds, its own included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpaceReport {
    /// `f + 1` members state `is_space_low`.
    pub is_group_low: bool,
    /// A quorum states `is_group_low`.
    pub is_confirmed: bool,
}
