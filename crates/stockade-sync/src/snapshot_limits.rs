//! How many snapshots a replica holds and offers.

/// Without a pinned snapshot, and without those of a recovery.
pub const MAX_HELD_SNAPSHOTS: usize = 3;
/// Two confirmed snapshots, and both of a recovery. Peers without earlier ones need a quorum for each of those.
pub(crate) const MAX_SNAPSHOTS_AFTER_RECOVERY: usize = MAX_HELD_SNAPSHOTS + 1;
/// Includes a pinned snapshot.
pub(crate) const MAX_OFFERS: usize = MAX_SNAPSHOTS_AFTER_RECOVERY + 1;
