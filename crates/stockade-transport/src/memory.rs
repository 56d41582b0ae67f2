//! The heap memory that follows from the limits, whatever peers send. Kernel socket buffers are separate.

use crate::{
    Limits, STREAM_RESERVE_BYTES,
    arrivals::MAX_ARRIVALS_BYTES,
    peer::HANDSHAKE_SLOT_COUNT,
    quic::get_max_unacknowledged_packets,
    shard::MAX_PARTIAL_BYTES,
    stream::STREAM_COUNT,
    stream_input::{get_max_buffered_bytes, get_max_held_bytes, get_max_run_count},
};

/// Allowance for the keys, handshake buffers and other state of one connection.
const CONNECTION_STATE_BYTES: usize = 64 * 1024;
/// Allowance for the capacity that one read can add to quinn's event queue and chunk tables.
const READ_TABLE_BYTES: usize = 768 * 1024;
/// At least a sent packet's record, or the entries of two gaps.
const ENTRY_BYTES: usize = 256;

/// Worst-case heap memory of a transport, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBound {
    /// What one hostile member can make the transport hold by sending.
    pub receive_bytes_per_peer: usize,
    /// The stream frames to one member that acknowledges nothing. Unreliable frames leave whatever the member
    /// does. Frames are shared with the caller and between members, so a broadcast counts once.
    pub send_bytes_per_peer: usize,
}

impl MemoryBound {
    /// What one link may hold beyond `total_queue_bytes`.
    pub const RESERVE_BYTES_PER_PEER: usize = STREAM_COUNT * STREAM_RESERVE_BYTES;

    pub fn from_limits(limits: &Limits) -> Self {
        let reassembly_bytes = get_max_held_bytes(limits) / 8 + READ_TABLE_BYTES;
        let entry_count = get_max_run_count(limits) / 2 + get_max_unacknowledged_packets(limits);
        // Parity shards add at most two thirds to the data shards of incomplete frames.
        let shard_bytes = MAX_PARTIAL_BYTES * 5 / 3;
        Self {
            receive_bytes_per_peer: get_max_buffered_bytes(limits)
                + reassembly_bytes
                + entry_count * ENTRY_BYTES
                + shard_bytes
                + 2 * MAX_ARRIVALS_BYTES
                + (1 + HANDSHAKE_SLOT_COUNT) * CONNECTION_STATE_BYTES,
            send_bytes_per_peer: limits.get_stream_queue_bytes() + Self::RESERVE_BYTES_PER_PEER,
        }
    }

    /// Returns the receive-side bound of a group in which `hostile_count` members reach theirs.
    /// A correct member holds a window at most, plus the frames that the application requested from it.
    pub fn get_group_receive_bytes(limits: &Limits, member_count: usize, hostile_count: usize) -> usize {
        let correct_count = member_count.saturating_sub(hostile_count + 1);
        hostile_count * Self::from_limits(limits).receive_bytes_per_peer
            + correct_count * (limits.window_bytes + CONNECTION_STATE_BYTES)
    }
}
