//! Transport parameters and their validation.

use std::{fmt, io, net::SocketAddr, time::Duration};

use stockade_types::{
    Channel, MAX_DATAGRAM_FRAME_BYTES, MAX_DUPLICATED_FRAME_BYTES, MAX_PROTECTED_FRAME_BYTES,
    MIN_PACKET_BYTES, ReplicaId,
};

/// Largest frame on [`Channel::Control`] and [`Channel::Batch`].
pub const MAX_URGENT_FRAME_BYTES: usize = 256 * 1024;
/// The UDP payload that every QUIC path supports.
pub(crate) const MIN_UDP_PAYLOAD_BYTES: u16 = MIN_PACKET_BYTES as u16;
/// Largest UDP payload, and largest total of one segmented send.
pub(crate) const MAX_UDP_PAYLOAD_BYTES: u16 = 65_000;
/// What each stream of a link may hold whatever the others hold.
pub const STREAM_RESERVE_BYTES: usize = 128 * 1024;
/// What a sender may still hold of earlier frames, apart from a window, when it queues the largest frame.
const PREVIOUS_FRAME_BYTES: usize = 512 * 1024;
/// With a window, the three artifacts of 2 MiB that a member may request at once.
const MAX_TWO_FRAMES_BYTES: usize = 5376 * 1024;
/// Of the largest slices that travel as datagrams.
const TWO_SLICES_BYTES: usize = 3_400_000;

/// Identity and limits of the local replica.
#[derive(Clone)]
pub struct TransportConfig {
    pub local_id: ReplicaId,
    /// Seed of the local Ed25519 member key.
    pub secret_key: [u8; 32],
    /// Peers with another `group_id` or `wire_version` fail the handshake. Replicas use [`stockade_types::WIRE_VERSION`].
    pub group_id: [u8; 32],
    pub wire_version: u32,
    /// Port 0 selects a free port; see [`Transport::get_local_address`](crate::Transport::get_local_address).
    pub listen_address: SocketAddr,
    pub limits: Limits,
}

impl fmt::Debug for TransportConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("TransportConfig")
            .field("local_id", &self.local_id)
            .field("listen_address", &self.listen_address)
            .field("limits", &self.limits)
            .finish_non_exhaustive()
    }
}

/// Another member of the group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerConfig {
    pub id: ReplicaId,
    /// Ed25519 member key.
    pub public_key: [u8; 32],
    /// Advertised `host:port`.
    pub address: String,
}

/// Quotas, windows and timers. The `peer_*` limits and `max_frame_bytes` should be equal across a group:
/// a sender stays within its own values, and a receiver enforces its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// UDP payload to one member, retransmissions included, and separately from it.
    pub peer_bytes_per_s: u64,
    /// Packets from one member, not counting those that are filled with stream data, shards or large datagrams.
    pub peer_packets_per_s: u64,
    /// Unreliable frames below 512 bytes from one member, apart from protected ones. The excess is dropped.
    pub peer_datagrams_per_s: u64,
    /// Handshakes accepted from one member's address, and again from its other addresses. Unidentified dialers together get
    /// five times as many.
    pub peer_handshakes_per_s: u64,
    /// Duplicates beyond three per packet, from all members together, that do not count toward `peer_packets_per_s`.
    pub extra_duplicates_per_s: u64,
    /// Replaces `peer_bytes_per_s` for reads from a throttled member.
    pub throttled_bytes_per_s: u64,
    /// Replaces `peer_packets_per_s` and `peer_datagrams_per_s` for reads from a throttled member.
    pub throttled_packets_per_s: u64,
    /// Output to all members together, with the headers of UDP, IPv4 and Ethernet.
    pub uplink_bytes_per_s: u64,
    /// [`Channel::Repair`] and [`Channel::Sync`] data to all members together.
    pub sync_bytes_per_s: u64,
    /// Limits the part of `sync_bytes_per_s` that is not sent in place of omitted slices.
    pub catch_up_budget_bytes_per_s: u64,
    /// Limits the part of that budget which is history beyond the slices that its receiver has missed.
    pub base_history_bytes_per_s: u64,
    /// Largest frame on [`Channel::Repair`], [`Channel::Bulk`] and [`Channel::Sync`].
    pub max_frame_bytes: usize,
    /// Frames that wait for one member, on its streams together and on its unreliable channels together. The
    /// limits are never lower than a block needs; see [`Self::get_stream_queue_bytes`].
    pub queue_bytes: usize,
    /// Queued and unacknowledged stream frames to all members together. Beyond it, a stream accepts frames only within
    /// [`STREAM_RESERVE_BYTES`].
    pub total_queue_bytes: Option<usize>,
    /// Flow-control window of a link, in each direction. One stream may use three quarters of it.
    pub window_bytes: usize,
    /// Kernel receive and send buffer of each socket. Linux caps it at `net.core.rmem_max` and `wmem_max`.
    pub socket_buffer_bytes: usize,
    /// Upper bound of path MTU discovery. Use 1472 to emulate an MTU of 1500 on loopback.
    pub max_udp_payload_bytes: u16,
    /// Under load, sockets are polled once per `tick` instead of once per packet.
    pub tick: Duration,
    /// Repair, bulk and catch-up streams slow down when the round trip exceeds its minimum by more than this;
    /// control and batch streams at four times this.
    pub max_queue_delay: Duration,
    /// A link ends when the peer acknowledges nothing for this long.
    pub idle_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            peer_bytes_per_s: 40_000_000,
            peer_packets_per_s: 800,
            peer_datagrams_per_s: 600,
            peer_handshakes_per_s: 2,
            extra_duplicates_per_s: 40_000,
            throttled_bytes_per_s: 256_000,
            throttled_packets_per_s: 200,
            uplink_bytes_per_s: 125_000_000,
            sync_bytes_per_s: 30_000_000,
            catch_up_budget_bytes_per_s: u64::MAX,
            base_history_bytes_per_s: u64::MAX,
            max_frame_bytes: 3 << 20,
            queue_bytes: 1 << 20,
            total_queue_bytes: None,
            window_bytes: 1 << 20,
            socket_buffer_bytes: 2 << 20,
            max_udp_payload_bytes: MAX_UDP_PAYLOAD_BYTES,
            tick: Duration::from_millis(4),
            max_queue_delay: Duration::from_millis(10),
            idle_timeout: Duration::from_secs(5),
        }
    }
}

impl Limits {
    /// Checks that every value is within its supported range. Rates have no upper bound. The lower bounds of the
    /// packet and datagram rates admit the votes and slices of 25 blocks per second.
    pub fn validate(&self) -> Result<(), TransportError> {
        const GIB: u128 = 1 << 30;
        let unbounded = u128::from(u64::MAX);
        let udp_payload_bytes = self.max_udp_payload_bytes.into();
        let ranges: [(&'static str, u128, u128, u128); 19] = [
            ("peer_bytes_per_s", self.peer_bytes_per_s.into(), 100_000, unbounded),
            ("peer_packets_per_s", self.peer_packets_per_s.into(), 400, unbounded),
            ("peer_datagrams_per_s", self.peer_datagrams_per_s.into(), 300, unbounded),
            ("peer_handshakes_per_s", self.peer_handshakes_per_s.into(), 1, unbounded),
            ("extra_duplicates_per_s", self.extra_duplicates_per_s.into(), 1, unbounded),
            ("throttled_bytes_per_s", self.throttled_bytes_per_s.into(), 10_000, unbounded),
            ("throttled_packets_per_s", self.throttled_packets_per_s.into(), 10, unbounded),
            ("uplink_bytes_per_s", self.uplink_bytes_per_s.into(), 100_000, unbounded),
            ("sync_bytes_per_s", self.sync_bytes_per_s.into(), 10_000, unbounded),
            ("catch_up_budget_bytes_per_s", self.catch_up_budget_bytes_per_s.into(), 10_000, unbounded),
            ("base_history_bytes_per_s", self.base_history_bytes_per_s.into(), 10_000, unbounded),
            ("max_frame_bytes", self.max_frame_bytes as u128, MAX_URGENT_FRAME_BYTES as u128, GIB),
            ("queue_bytes", self.queue_bytes as u128, 64 << 10, GIB),
            ("window_bytes", self.window_bytes as u128, 2 * MAX_URGENT_FRAME_BYTES as u128, GIB),
            ("socket_buffer_bytes", self.socket_buffer_bytes as u128, 128 << 10, GIB),
            (
                "max_udp_payload_bytes",
                udp_payload_bytes,
                MIN_UDP_PAYLOAD_BYTES.into(),
                MAX_UDP_PAYLOAD_BYTES.into(),
            ),
            ("tick (microseconds)", self.tick.as_micros(), 100, 20_000),
            ("max_queue_delay (milliseconds)", self.max_queue_delay.as_millis(), 1, 60_000),
            ("idle_timeout (milliseconds)", self.idle_timeout.as_millis(), 1000, 3_600_000),
        ];
        for (parameter, value, minimum, maximum) in ranges {
            if !(minimum..=maximum).contains(&value) {
                return Err(TransportError::LimitOutOfRange { parameter, value, minimum, maximum });
            }
        }
        Ok(())
    }

    /// Returns the limit of the queued and unacknowledged frames on one link's streams. It admits the largest frame
    /// behind the end of another. Beyond it, a stream accepts frames only within [`STREAM_RESERVE_BYTES`].
    pub fn get_stream_queue_bytes(&self) -> usize {
        let two_frames_bytes = (2 * self.max_frame_bytes).min(MAX_TWO_FRAMES_BYTES);
        self.queue_bytes.max(two_frames_bytes).max(self.max_frame_bytes + PREVIOUS_FRAME_BYTES)
            + self.window_bytes
    }

    /// Returns the size below which a link's queue of unreliable frames accepts another.
    pub(crate) fn get_datagram_queue_bytes(&self) -> usize {
        self.queue_bytes.max(TWO_SLICES_BYTES)
    }

    /// Returns the largest frame that `channel` carries.
    pub fn get_max_frame_bytes(&self, channel: Channel) -> usize {
        match channel {
            Channel::Datagram => MAX_DATAGRAM_FRAME_BYTES,
            Channel::Duplicated | Channel::Cumulative => MAX_DUPLICATED_FRAME_BYTES,
            Channel::Protected => MAX_PROTECTED_FRAME_BYTES,
            Channel::Control | Channel::Batch => MAX_URGENT_FRAME_BYTES,
            Channel::Repair | Channel::Bulk | Channel::Sync => self.max_frame_bytes,
        }
    }
}

/// The transport could not start.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("transport limit {parameter} is {value}, outside the range {minimum} to {maximum}")]
    LimitOutOfRange { parameter: &'static str, value: u128, minimum: u128, maximum: u128 },
    #[error("UDP listen address {address} is already in use by another socket")]
    AddressInUse { address: SocketAddr },
    #[error("cannot listen on UDP address {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
}
