//! One QUIC endpoint per member, with every window set explicitly.
//!
//! Invariant: the first byte of a packet's destination connection id is the id of its sender. It selects the
//! endpoint, and with it the only key that the handshake accepts. QUIC's congestion window never blocks, because
//! random loss would shrink it; [`crate::pacing`] limits stream writes instead. The window was also
//! quinn's only bound on its records of sent packets, so [`Session`] counts them, and the frames that add other state.

use std::{
    any::Any,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectError, Connection, ConnectionHandle, ConnectionId,
    ConnectionIdGenerator, DatagramEvent, Endpoint, EndpointConfig, EndpointEvent, Incoming,
    MtuDiscoveryConfig, NoneTokenStore, RandomConnectionIdGenerator, RttEstimator, ServerConfig,
    TransportConfig, VarInt,
    congestion::{Controller, ControllerFactory},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use stockade_types::ReplicaId;

use crate::{
    Limits, PeerConfig,
    config::{MAX_UDP_PAYLOAD_BYTES, MIN_UDP_PAYLOAD_BYTES},
    dial_tag::{DIAL_TAG_BYTES, DialTag, DialTagKey, LONG_HEADER_SENDER_OFFSET},
    link_error::{LinkError, check_limit},
    route::Route,
    tls::{Identity, OfferedVersion},
};

pub(crate) const SEQUENCE_BYTES: usize = 3;

const CRYPTO_BUFFER_BYTES: usize = 8 * 1024;
/// A correct peer sends about ten handshake, token and connection id frames in a connection's life. Each can leave
/// state that lasts until the peer acknowledges the reply.
const MAX_SETUP_FRAMES: usize = 256;
/// Each stream frame of one read queues an event inside quinn, whose queue never shrinks.
const MAX_STREAM_FRAMES_PER_READ: usize = 1024;
/// The sender, three random bytes and the space for a sequence number. quinn accepts no dial to an id below 8 bytes,
/// so a late reply to an abandoned dial spends no handshake quota.
pub(crate) const CONNECTION_ID_BYTES: usize = 4 + SEQUENCE_BYTES;
/// The sender, its [`DialTag`] and eight random bytes.
const INITIAL_CONNECTION_ID_BYTES: usize = 1 + DIAL_TAG_BYTES + 8;
pub(crate) const LONG_HEADER_BIT: u8 = 0x80;
/// Also that of a datagram packet.
pub(crate) const SHORT_HEADER_SENDER_OFFSET: usize = 1;
/// A gap is acknowledged at once, so this delays only the recovery of the last packet before a silence.
const MAX_ACK_DELAY: Duration = Duration::from_millis(50);

pub(crate) fn has_long_header(packet: &[u8]) -> bool {
    packet.first().is_some_and(|byte| byte & LONG_HEADER_BIT != 0)
}

/// Returns the member that `packet` claims to come from.
pub(crate) fn parse_sender(packet: &[u8]) -> Option<ReplicaId> {
    let id_byte = packet.get(if has_long_header(packet) {
        LONG_HEADER_SENDER_OFFSET
    } else {
        SHORT_HEADER_SENDER_OFFSET
    })?;
    ReplicaId::try_from(u64::from(*id_byte)).ok()
}

/// Returns the window of one stream, which leaves a quarter of the link's window to the other streams.
pub(crate) fn get_stream_window_bytes(limits: &Limits) -> u64 {
    limits.window_bytes as u64 / 4 * 3
}

/// Half of it covers a window of full packets.
pub(crate) fn get_max_unacknowledged_packets(limits: &Limits) -> usize {
    1024 + limits.window_bytes / 1024
}

/// A connection in any state.
pub(crate) struct Session {
    pub handle: ConnectionHandle,
    pub connection: Connection,
    counters: Arc<PacketCounters>,
    checked_stream_frame_count: u64,
}

impl Session {
    pub fn get_route(&self) -> Route {
        Route { local_ip: self.connection.local_ip(), remote: self.connection.remote_address() }
    }

    /// Returns the size of all packets that the peer acknowledged.
    pub fn get_acknowledged_bytes(&self) -> u64 {
        self.counters.acknowledged_bytes.load(Relaxed)
    }

    /// Returns how many packets of at least the minimum MTU the peer acknowledged.
    pub fn get_acknowledged_full_count(&self) -> u64 {
        self.counters.acknowledged_full_count.load(Relaxed)
    }

    /// Returns the packets sent after the highest acknowledged one. quinn keeps a record of at most three others.
    pub fn get_unacknowledged_count(&self) -> usize {
        let PacketCounters { last_sent_number, last_acknowledged_number, .. } = &*self.counters;
        last_sent_number.load(Relaxed).saturating_sub(last_acknowledged_number.load(Relaxed)) as usize
    }

    /// Fails if the peer's frames would grow a table of quinn that has no limit. Call it after each read.
    pub fn check_received_frames(&mut self) -> Result<(), LinkError> {
        let frames = self.connection.stats().frame_rx;
        let setup_count =
            frames.crypto + frames.new_token + frames.new_connection_id + frames.retire_connection_id;
        let stream_count =
            frames.stream - std::mem::replace(&mut self.checked_stream_frame_count, frames.stream);
        check_limit("handshake and connection id frames", setup_count as usize, MAX_SETUP_FRAMES)?;
        check_limit("stream frames in one read", stream_count as usize, MAX_STREAM_FRAMES_PER_READ)
    }

    /// Returns a secret of the completed handshake, which both sides derive from `label` and `context`.
    pub fn export_secret<const N: usize>(&self, label: &[u8], context: &[u8]) -> [u8; N] {
        let mut secret = [0; N];
        let result = self.connection.crypto_session().export_keying_material(&mut secret, label, context);
        result.expect("the handshake is complete, and N is within HKDF's limit");
        secret
    }
}

pub(crate) struct PeerEndpoint {
    endpoint: Endpoint,
    local_id: ReplicaId,
    local_tag: DialTag,
    pub peer_tag: DialTag,
    client_tls: Arc<QuicClientConfig>,
    server_tls: Arc<QuicServerConfig>,
    offered_version: Arc<OfferedVersion>,
}

impl PeerEndpoint {
    pub fn new(
        identity: &Identity,
        dial_tag_key: &DialTagKey,
        local_id: ReplicaId,
        peer: &PeerConfig,
    ) -> Self {
        let offered_version = Arc::<OfferedVersion>::default();
        let client_tls = identity.create_client_config(&peer.public_key).try_into();
        let server_tls = identity.create_server_config(&peer.public_key, offered_version.clone()).try_into();
        let client_tls = Arc::new(client_tls.expect("the provider has QUIC's initial suite"));
        let server_tls: Arc<QuicServerConfig> =
            Arc::new(server_tls.expect("the provider has QUIC's initial suite"));
        let sender = peer.id;
        let mut config = EndpointConfig::default();
        config.cid_generator(move || Box::new(SenderIdGenerator(sender)));
        // The fixed bit distinguishes QUIC packets from datagram packets.
        config.grease_quic_bit(false);
        config.max_udp_payload_size(MAX_UDP_PAYLOAD_BYTES).expect("the size is a valid UDP payload");
        let server_config = Arc::new(ServerConfig::with_crypto(server_tls.clone()));
        let endpoint = Endpoint::new(Arc::new(config), Some(server_config), true, None);
        let [local_tag, peer_tag] = dial_tag_key.derive_tags(&peer.public_key, [local_id, peer.id]);
        Self { endpoint, local_id, local_tag, peer_tag, client_tls, server_tls, offered_version }
    }

    /// Returns the wire version of the last dial that named this group but another version.
    pub fn take_incompatible_version(&self) -> Option<u32> {
        self.offered_version.take_version()
    }

    pub fn dial_peer(
        &mut self,
        address: SocketAddr,
        limits: &Limits,
        route_payload_bytes: Option<u16>,
        now: Instant,
    ) -> Result<Session, ConnectError> {
        let (transport, counters) = create_transport_config(limits, route_payload_bytes);
        let mut connection_id = generate_connection_id(self.local_id, INITIAL_CONNECTION_ID_BYTES);
        connection_id[1..][..DIAL_TAG_BYTES].copy_from_slice(&self.local_tag.0);
        let mut config = ClientConfig::new(self.client_tls.clone());
        config
            .transport_config(transport)
            .token_store(Arc::new(NoneTokenStore))
            .initial_dst_cid_provider(Arc::new(move || connection_id));
        let (handle, connection) = self.endpoint.connect(now, config, address, "stockade")?;
        Ok(Session { handle, connection, counters, checked_stream_frame_count: 0 })
    }

    /// On failure, `response` may hold a packet that tells the dialer the cause.
    pub fn accept(
        &mut self,
        incoming: Incoming,
        limits: &Limits,
        route_payload_bytes: Option<u16>,
        now: Instant,
        response: &mut Vec<u8>,
    ) -> Result<Session, quinn_proto::ConnectionError> {
        let (transport, counters) = create_transport_config(limits, route_payload_bytes);
        let mut config = ServerConfig::with_crypto(self.server_tls.clone());
        config.transport_config(transport).migration(false);
        response.clear();
        let accepted = self.endpoint.accept(incoming, now, response, Some(Arc::new(config)));
        let (handle, connection) = accepted.map_err(|error| error.cause)?;
        Ok(Session { handle, connection, counters, checked_stream_frame_count: 0 })
    }

    pub fn ignore_incoming(&mut self, incoming: Incoming) {
        self.endpoint.ignore(incoming);
    }

    /// Routes one packet to its connection, or reports a new one.
    pub fn route_packet(
        &mut self,
        route: Route,
        packet: &[u8],
        now: Instant,
        scratch: &mut Vec<u8>,
    ) -> Option<DatagramEvent> {
        scratch.clear();
        self.endpoint.handle(now, route.remote, route.local_ip, None, BytesMut::from(packet), scratch)
    }

    pub fn exchange_events(&mut self, session: &mut Session) {
        while let Some(event) = session.connection.poll_endpoint_events() {
            if !event.is_drained()
                && let Some(reply) = self.endpoint.handle_event(session.handle, event)
            {
                session.connection.handle_event(reply);
            }
        }
    }

    /// Frees `session` at once, and leaves its closing packet, if any, in `packet`.
    pub fn close_session(&mut self, mut session: Session, now: Instant, packet: &mut Vec<u8>) {
        packet.clear();
        session.connection.close(now, VarInt::from_u32(0), Bytes::new());
        let _ = session.connection.poll_transmit(now, 1, packet);
        self.endpoint.handle_event(session.handle, EndpointEvent::drained());
    }
}

fn create_transport_config(
    limits: &Limits,
    route_payload_bytes: Option<u16>,
) -> (Arc<TransportConfig>, Arc<PacketCounters>) {
    let max_payload_bytes =
        route_payload_bytes.unwrap_or(1452).min(limits.max_udp_payload_bytes).max(MIN_UDP_PAYLOAD_BYTES);
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery
        .upper_bound(max_payload_bytes)
        .minimum_change(if max_payload_bytes > 9000 { 128 } else { 20 })
        .interval(Duration::from_secs(60))
        .black_hole_cooldown(Duration::from_secs(10));
    let mut ack_frequency = AckFrequencyConfig::default();
    ack_frequency
        .ack_eliciting_threshold(VarInt::from_u32(32))
        .max_ack_delay(Some(MAX_ACK_DELAY))
        .reordering_threshold(VarInt::from_u32(1));
    let counters = Arc::<PacketCounters>::default();
    let mut config = TransportConfig::default();
    config
        // A connection receives stream credit only when it becomes the link.
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .receive_window(VarInt::from_u32(limits.window_bytes as u32))
        .stream_receive_window(VarInt::from_u32(get_stream_window_bytes(limits) as u32))
        .send_window(limits.window_bytes as u64)
        .datagram_receive_buffer_size(None)
        .crypto_buffer_size(CRYPTO_BUFFER_BYTES)
        // The link has its own timeout, which a peer cannot defer by sending without acknowledging.
        .max_idle_timeout(None)
        .initial_rtt(Duration::from_millis(100))
        .time_threshold(1.0625)
        .allow_spin(false)
        .mtu_discovery_config(Some(mtu_discovery))
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(AckCounter(counters.clone())));
    (Arc::new(config), counters)
}

fn generate_connection_id(sender: ReplicaId, size_bytes: usize) -> ConnectionId {
    let mut id = RandomConnectionIdGenerator::new(size_bytes).generate_cid();
    id[0] = sender.to_index() as u8;
    id
}

struct SenderIdGenerator(ReplicaId);

impl ConnectionIdGenerator for SenderIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id = generate_connection_id(self.0, CONNECTION_ID_BYTES);
        id[CONNECTION_ID_BYTES - SEQUENCE_BYTES..].fill(0);
        id
    }

    fn cid_len(&self) -> usize {
        CONNECTION_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

#[derive(Default)]
struct PacketCounters {
    acknowledged_bytes: AtomicU64,
    acknowledged_full_count: AtomicU64,
    last_sent_number: AtomicU64,
    last_acknowledged_number: AtomicU64,
}

/// A congestion controller that only counts. A window above `u32::MAX` also disables quinn's pacer.
#[derive(Clone)]
struct AckCounter(Arc<PacketCounters>);

impl Controller for AckCounter {
    fn on_ack(&mut self, _now: Instant, _sent: Instant, bytes: u64, _is_idle: bool, _rtt: &RttEstimator) {
        self.0.acknowledged_bytes.fetch_add(bytes, Relaxed);
        self.0.acknowledged_full_count.fetch_add((bytes >= MIN_UDP_PAYLOAD_BYTES.into()).into(), Relaxed);
    }

    fn on_sent(&mut self, _now: Instant, _bytes: u64, last_packet_number: u64) {
        self.0.last_sent_number.fetch_max(last_packet_number, Relaxed);
    }

    fn on_end_acks(&mut self, _now: Instant, _in_flight: u64, _is_idle: bool, largest_number: Option<u64>) {
        self.0.last_acknowledged_number.fetch_max(largest_number.unwrap_or(0), Relaxed);
    }

    fn on_congestion_event(&mut self, _now: Instant, _sent: Instant, _is_persistent: bool, _bytes: u64) {}

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        1 << 33
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for AckCounter {
    fn build(self: Arc<Self>, _now: Instant, _mtu: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
