//! What a follower shares with the members: it runs their reconciler, and they pin what it is copying.
//!
//! Invariant: all followers together count as one peer of the snapshot's pin, and they get nothing that one hostile member lacks.
//! Memory: one reconciler and one inventory per source at a follower, and [`MAX_FOLLOWER_STATEMENTS`] heights
//! and one time per held snapshot at a member.

use std::collections::{BTreeMap, BTreeSet};

use stockade_gossip::{FetchSpec, Outcome};
use stockade_types::{EpochChain, Instant, ReplicaId, is_bug_planted};

use crate::{
    BlockRequest, CatchUpEvent, CatchUpRequest, DiskReport, Inventory, MAX_STATED_RANGES, PeerInventory,
    SnapshotUse, StoredHistory,
    history::{Links, Reconciler},
    service::Certifier,
    tuning::pin::{FOLLOWER_STATEMENT_DURATION, MAX_FOLLOWER_STATEMENTS},
};

/// What followers ask a member to keep.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FollowerNeeds {
    /// The newest [`Inventory::first_needed_height`] of each caller, by its id.
    pub(crate) first_needed_heights: BTreeMap<u64, Option<u64>>,
    /// The lowest one of the callers beyond [`MAX_FOLLOWER_STATEMENTS`].
    pub(crate) other_needed_height: Option<u64>,
    /// See [`SnapshotUse::Restore`].
    pub(crate) snapshot_heights: BTreeSet<u64>,
}

impl FollowerNeeds {
    /// `snapshot_height` must be that of a held snapshot.
    pub fn add_statement(
        &mut self,
        caller_id: u64,
        first_needed_height: Option<u64>,
        snapshot_height: Option<u64>,
    ) {
        if self.first_needed_heights.len() < MAX_FOLLOWER_STATEMENTS {
            self.first_needed_heights.insert(caller_id, first_needed_height);
        } else {
            self.other_needed_height = self.other_needed_height.into_iter().chain(first_needed_height).min();
        }
        self.snapshot_heights.extend(snapshot_height);
    }
}

/// Selects the one snapshot that a member pins for its followers.
#[derive(Debug, Default)]
pub(crate) struct FollowerSnapshots {
    /// The time of the newest statement, by height.
    statements: BTreeMap<u64, Instant>,
    selected_height: Option<u64>,
}

impl FollowerSnapshots {
    pub fn record_statements(&mut self, now: Instant, heights: BTreeSet<u64>) {
        self.statements.extend(heights.into_iter().map(|height| (height, now)));
    }

    /// A height stays selected while it is stated and held. The newest one follows, since new downloads choose that.
    pub fn state_use(&mut self, now: Instant, certifier: &Certifier, peers: &mut PeerInventory) {
        self.statements.retain(|&height, stated_at| {
            now - *stated_at < FOLLOWER_STATEMENT_DURATION && certifier.has_snapshot_at(height)
        });
        self.selected_height = (self.selected_height.filter(|height| self.statements.contains_key(height)))
            .or(self.statements.keys().next_back().copied())
            .filter(|_| !is_bug_planted("follower_pins_no_snapshot"));
        let peer = ReplicaId::from_follower_index(0).expect("0 is the index of a follower");
        peers.set_snapshot_use(peer, self.selected_height.map(|height| SnapshotUse::Restore { height }));
    }
}

/// Fetches what a follower's disk lacks below its head. A configured upstream needs a holder id that no member has.
#[derive(Debug)]
pub struct FollowerHistory {
    reconciler: Reconciler,
    sources: PeerInventory,
}

impl Default for FollowerHistory {
    fn default() -> Self {
        Self { reconciler: Reconciler::new(Links::Unauthenticated), sources: PeerInventory::default() }
    }
}

impl FollowerHistory {
    /// A holder without an `inventory` is not asked.
    pub fn set_inventory(&mut self, holder: ReplicaId, inventory: Option<Inventory>) {
        self.sources.reset_link(holder, inventory.is_some());
        if let Some(mut inventory) = inventory {
            for ranges in
                [&mut inventory.held_ranges, &mut inventory.damaged_ranges, &mut inventory.unconfirmed_ranges]
            {
                ranges.merge_smallest_gaps(MAX_STATED_RANGES);
            }
            self.sources.set_inventory(holder, inventory);
        }
    }

    /// Call it when the id stands for another key or source.
    pub fn reset_holder(&mut self, holder: ReplicaId) {
        self.sources.reset_link(holder, false);
        self.reconciler.reset_member(holder);
    }

    /// The blocks below `stored.expired_height` are not fetched.
    pub fn set_stored_history(&mut self, stored: StoredHistory) {
        self.reconciler.set_stored_history(stored);
    }

    /// Returns [`Inventory::first_needed_height`] for a follower that is an archive, and lacks results from `result_height` on.
    pub fn find_first_needed_height(&self, group_height: u64, result_height: Option<u64>) -> Option<u64> {
        (self.reconciler.find_first_needed_height(&self.sources, group_height, result_height))
            .filter(|_| !is_bug_planted("follower_pins_no_history"))
    }

    /// Returns whether no block is missing, damaged or being fetched.
    pub fn is_idle(&self) -> bool {
        self.reconciler.is_idle()
    }

    /// Returns every request that should be in flight. Unlike a member, a follower does not pause while its head is behind:
    /// the sources prune its gap first.
    pub fn collect_needs(&mut self, now: Instant, epochs: &EpochChain) -> Vec<(CatchUpRequest, FetchSpec)> {
        let sources = (&self.sources, self.sources.get_linked_peers());
        self.reconciler.collect_needs((now, epochs), sources, false).to_vec()
    }

    pub fn handle_response(
        &mut self,
        (now, epochs): (Instant, &EpochChain),
        holder: ReplicaId,
        request: BlockRequest,
        body: &[u8],
    ) -> Outcome {
        self.reconciler.handle_response((now, epochs), holder, request, body)
    }

    pub fn handle_report(&mut self, epochs: &EpochChain, report: DiskReport) {
        self.reconciler.handle_report(epochs, report);
    }

    /// Returns only [`CatchUpEvent::StoreItems`] and [`CatchUpEvent::QueryDisk`].
    pub fn poll_event(&mut self) -> Option<CatchUpEvent> {
        self.reconciler.poll_event()
    }
}
