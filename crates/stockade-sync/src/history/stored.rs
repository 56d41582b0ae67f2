//! What the driver reports about the blocks on the replica's disk.

use stockade_types::Digest;

/// The blocks on a replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredHistory {
    /// The lowest height that is not pruned.
    pub first_height: u64,
    /// The number of blocks from `first_height` on whose records are unconfirmed.
    pub unconfirmed_count: u64,
    /// `summary.previous` of the block at `first_height`, if it is known.
    pub parent_summary: Option<Digest>,
    pub final_height: u64,
    /// Exceeds `final_height` after damage has set the log back.
    pub stored_height: u64,
    /// The greatest height that is known to be older than the retention period, or 0. It is 0 without retention.
    pub expired_height: u64,
    pub is_space_low: bool,
}

impl StoredHistory {
    pub fn get_first_confirmed_height(&self) -> u64 {
        self.first_height + self.unconfirmed_count
    }

    /// Returns whether the block at `first_height` is older than the retention period.
    pub fn covers_retention(&self) -> bool {
        self.first_height <= self.expired_height
    }
}
