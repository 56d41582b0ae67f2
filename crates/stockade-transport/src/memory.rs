//! The heap memory that follows from the limits, whatever peers send. Kernel socket buffers are separate.

use stockade_types::{Channel, MAX_PROTECTED_FRAME_BYTES};

use crate::{
    Limits, link::get_max_partial_bytes, peer::HANDSHAKE_SLOT_COUNT, quic::CRYPTO_BUFFER_BYTES,
    shard::MAX_PARTIAL_BYTES, stream::STREAM_CHANNELS,
};

/// Allowance for keys, packet records and other state of one connection.
const CONNECTION_STATE_BYTES: usize = 64 * 1024;

/// Worst-case heap memory of a transport, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBound {
    /// What one hostile member can make the transport hold by sending.
    pub receive_bytes_per_peer: usize,
    /// The queued and unacknowledged frames to one member that does not read, if the caller fills every channel.
    /// Frames are shared with the caller and between members, so a broadcast counts once.
    pub send_bytes_per_peer: usize,
}

impl MemoryBound {
    pub fn from_limits(limits: &Limits) -> Self {
        // quinn compacts out-of-order stream data when its allocations exceed 2.5 times the data.
        let reordered_bytes = limits.window_bytes * 5 / 2;
        // Parity shards add at most half to the data shards of incomplete frames.
        let shard_bytes = (MAX_PARTIAL_BYTES + MAX_PROTECTED_FRAME_BYTES) * 3 / 2;
        let connection_bytes = CONNECTION_STATE_BYTES + CRYPTO_BUFFER_BYTES;
        let queue_bytes: usize =
            (STREAM_CHANNELS.into_iter().chain([Channel::Protected, Channel::Duplicated]))
                .map(|channel| limits.get_queue_bytes(channel) + limits.get_max_frame_bytes(channel))
                .sum();
        Self {
            receive_bytes_per_peer: get_max_partial_bytes(limits)
                + reordered_bytes
                + shard_bytes
                + (1 + HANDSHAKE_SLOT_COUNT) * connection_bytes,
            send_bytes_per_peer: queue_bytes + limits.window_bytes,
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
