//! What the driver reports about the blocks on the replica's disk.

use stockade_types::HeightRanges;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredHistory {
    /// The start of the held range that contains the head.
    pub first_height: u64,
    pub final_height: u64,
    /// Exceeds `final_height` after damage has set the log back.
    pub stored_height: u64,
    /// Includes the damaged heights.
    pub held_ranges: HeightRanges,
    /// The held heights whose record or one of whose batches cannot be read.
    pub damaged_ranges: HeightRanges,
    /// Includes every height whose record is unconfirmed.
    pub unconfirmed_ranges: HeightRanges,
    /// The greatest height that is known to be older than the retention period, or 0. It is 0 without retention.
    pub expired_height: u64,
    /// Like `expired_height`, for twice that period. No peer pins a block below it.
    pub min_pinned_height: u64,
    pub is_space_low: bool,
}

impl StoredHistory {
    /// Returns the height below which the replica requires no block, if its service reads from `service_height` on.
    pub(super) fn find_expired_height(&self, service_height: Option<u64>) -> u64 {
        self.expired_height.min(service_height.unwrap_or(u64::MAX))
    }
}
