//! Judges the leader by the outcome for this replica's own batches.

mod timeliness;

pub use self::timeliness::Timeliness;
