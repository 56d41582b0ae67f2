//! Events and counters that the transport reports.

use std::time::Duration;

use bytes::Bytes;
use stockade_types::{Channel, ReplicaId};

/// Output of [`Transport::poll_event`](crate::Transport::poll_event).
///
/// For each peer, `Connected` and `Disconnected` alternate, and the other events occur only between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A new link started.
    Connected {
        peer: ReplicaId,
        /// The key that the peer proved. The member's key may have changed since.
        public_key: [u8; 32],
    },
    /// The link ended, and its queued frames were dropped.
    Disconnected {
        peer: ReplicaId,
    },
    /// The lowest round-trip time of the last one to two seconds. Follows `Connected`, then every 250 ms.
    RoundTrip {
        peer: ReplicaId,
        rtt: Duration,
    },
    Frame {
        peer: ReplicaId,
        channel: Channel,
        bytes: Bytes,
    },
}

/// Counters of one member. They survive reconnects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStats {
    pub is_connected: bool,
    /// The wire version that a dial in the member's name last offered, if it differs from the local one and no link
    /// has started since. Such a dial is not authenticated, so this is for operators only.
    pub incompatible_wire_version: Option<u32>,
    /// The member has not answered at its advertised address, although it had a link from or to another one.
    pub is_address_unreachable: bool,
    /// Links started.
    pub link_count: u64,
    /// UDP payload, retransmissions included.
    pub sent_bytes: u64,
    pub sent_packets: u64,
    /// System calls that sent the packets.
    pub send_count: u64,
    /// Sent packets that were declared lost.
    pub lost_packets: u64,
    /// UDP payload read from the member's socket.
    pub received_bytes: u64,
    pub received_packets: u64,
    /// Datagram frames and handshakes refused by a quota, plus overflows of the member's kernel queue that a quota caused.
    /// Like `read_pauses`, it omits the backlog of a time in which this replica did not read.
    pub quota_drops: u64,
    /// Times that reading stopped because the member exceeded its byte or packet quota.
    pub read_pauses: u64,
    /// Frames that `send_frame` refused: no link, a full queue, or an oversized frame.
    pub queue_drops: u64,
    /// The last value of [`Event::RoundTrip`].
    pub rtt: Duration,
    /// The newest round trip, including the queues on the path.
    pub loaded_rtt: Duration,
    /// Current path MTU, as UDP payload.
    pub udp_payload_bytes: u16,
    /// Of about the last thousand datagram packets to the peer, as the peer reports it.
    pub loss_percent: u8,
    /// Current pacing rate of the repair, bulk and catch-up streams.
    pub pacing_bytes_per_s: u64,
}
