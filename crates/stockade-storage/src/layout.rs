//! The format version of a data directory, and the parts of its layout that several modules need.

pub const SUMMARY_ENTRY_BYTES: u64 = 124;

/// The limit of the summaries below the lowest held height: 8.6 million blocks.
pub const MAX_PRUNED_SUMMARY_BYTES: u64 = 1 << 30;

pub const EARLIER_LOG_DIRECTORY: &str = "earlier-log";

/// Positions from this one on belong to the earlier log.
pub const FIRST_EARLIER_POSITION: u64 = 1 << 63;

/// Version of the layout of a data directory. [`crate::open`] raises an earlier version, so that the releases that would
/// misread the new records refuse the directory.
pub const STORAGE_FORMAT_VERSION: u16 = 3;
