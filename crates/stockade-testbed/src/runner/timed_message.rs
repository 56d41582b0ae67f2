//! The messages whose steps a timeline records.

use stockade_types::ReplicaId;

/// One message in this many is sampled.
const MESSAGE_STRIDE: u64 = 16;

/// The times are seconds since the start of the load.
pub(super) struct TimedMessage {
    pub entry: ReplicaId,
    pub responder: ReplicaId,
    pub height: u64,
    pub scheduled_s: f64,
    pub submitted_s: f64,
    pub completed_s: f64,
}

pub(super) fn is_index_sampled(index: u64) -> bool {
    index.is_multiple_of(MESSAGE_STRIDE)
}
