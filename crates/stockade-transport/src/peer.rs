//! Handshakes with one member, and the choice of its single link.
//!
//! Both sides dial while they have no link, so either may restart or sit behind a NAT. The side with the lower id
//! decides: it adopts each connection whose handshake completes, and grants stream credit on it. The other side
//! adopts the connection on which that credit arrives. Adoption closes every other connection.
//!
//! A link that does not use the member's advertised address says nothing about that address. It is then probed with
//! a dial that is closed once the member has proved its key, and so never completes at the member. Without a link,
//! some dials go to the addresses that the member advertised earlier.
//!
//! Invariant: only a completed handshake replaces a link. Memory: one link and one handshake per [`Origin`].

use std::{
    fmt,
    net::SocketAddr,
    time::{Duration, Instant},
};

use quinn_proto::{DatagramEvent, Incoming, StreamEvent};

use crate::{
    Event, PeerConfig, PeerStats,
    cipher::is_datagram_packet,
    context::{Account, Context},
    link::Link,
    link_error::LinkError,
    listen_filter::{ListenQuota, MemberRule, hash_address},
    quic::{PeerEndpoint, Session},
    quota::{ReadQuota, SendQuota, create_handshake_quota},
    read_batch::Received,
    resolver::Resolver,
    route::Route,
    sequencer::take_sequence,
    socket::Socket,
    tls::Identity,
    token_bucket::TokenBucket,
};

const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(500);
const LOOKUP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// An unanswered dial restarts, which resets QUIC's exponential backoff: packets leave at 0, 0.3 and 0.9 s.
const DIAL_RESPONSE_TIMEOUT: Duration = Duration::from_millis(1200);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Both timeouts double, up to this factor, after a dial that timed out although the member's packets arrived.
/// A partition therefore keeps the short timeouts, and heals quickly.
const MAX_TIMEOUT_FACTOR: u32 = 8;
/// Bounds the time for which a stalled handshake delays the next dial, unless three of its round trips are longer.
const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(12);
/// Bounds quinn's packet records. A handshake needs about ten packets.
const MAX_HANDSHAKE_PACKETS: u64 = 128;
/// After this many failed probes, an address is reported as unreachable and probed once per [`SLOW_PROBE_INTERVAL`].
const MAX_FAST_PROBE_COUNT: u32 = 2;
const SLOW_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Of this many dials without a link, one goes to an address that the member advertised earlier.
const DIALS_PER_EARLIER_ADDRESS: usize = 4;
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Each origin has its own slot, so an unauthenticated stranger cannot displace the member's handshake.
#[derive(Clone, Copy)]
enum Origin {
    Dialed,
    Advertised,
    Unadvertised,
}

pub(crate) const HANDSHAKE_SLOT_COUNT: usize = 3;

struct Handshake {
    session: Session,
    started_at: Instant,
    timeout_factor: u32,
    /// Whether it was accepted with the member's dial tag.
    has_tag: bool,
}

impl Handshake {
    fn get_expiry(&self) -> Instant {
        let connection = &self.session.connection;
        let is_unanswered = connection.side().is_client() && connection.stats().udp_rx.datagrams == 0;
        let timeout = if is_unanswered { DIAL_RESPONSE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        // The side with the higher id adopts its dial only after two round trips.
        let round_trip = connection.rtt().min(MAX_TIMEOUT_FACTOR * DIAL_RESPONSE_TIMEOUT);
        self.started_at + (self.timeout_factor * timeout).min(MAX_HANDSHAKE_TIMEOUT.max(3 * round_trip))
    }
}

struct EarlierAddress {
    resolver: Resolver,
    /// When it was last dialed since a link started.
    dialed_at: Option<Instant>,
}

pub(crate) struct Peer {
    pub account: Account,
    pub link: Option<Link>,
    /// Set while the socket is not polled because the read quota is exhausted.
    pub resume_reading_at: Option<Instant>,
    /// The route of a new link, which the socket must serve.
    pub authenticated_route: Option<Route>,
    pub listen_quota: ListenQuota,
    public_key: [u8; 32],
    endpoint: PeerEndpoint,
    resolver: Resolver,
    /// The member may still listen at one of these, since nobody can check a new address before its epoch starts.
    earlier_addresses: Vec<EarlierAddress>,
    /// The dials since the last link started.
    dial_count: usize,
    handshakes: [Option<Box<Handshake>>; HANDSHAKE_SLOT_COUNT],
    handshake_quota: TokenBucket,
    /// For dials with the member's tag from unadvertised addresses.
    tagged_handshake_quota: TokenBucket,
    next_dial_at: Instant,
    dial_timeout_factor: u32,
    /// The probes since the link started or the address changed. `None` once the member has answered at the address.
    probe_count: Option<u32>,
    /// When a QUIC packet in the member's name last arrived, whether or not it belonged to a connection.
    last_packet_at: Option<Instant>,
    next_log_at: Instant,
}

impl Peer {
    pub fn new(config: &PeerConfig, identity: &Identity, context: &Context, now: Instant) -> Self {
        Self {
            account: Account {
                id: config.id,
                socket: None,
                read_quota: ReadQuota::new(&context.limits, false, now),
                send_quota: SendQuota::new(&context.limits, now),
                live_share: Default::default(),
                stats: PeerStats::default(),
            },
            link: None,
            resume_reading_at: None,
            authenticated_route: None,
            listen_quota: ListenQuota::new(&context.limits, now),
            public_key: config.public_key,
            endpoint: PeerEndpoint::new(identity, &context.dial_tag_key, context.local_id, config),
            resolver: Resolver::new(config.address.clone()),
            earlier_addresses: Vec::new(),
            dial_count: 0,
            handshakes: Default::default(),
            handshake_quota: create_handshake_quota(context.limits.peer_handshakes_per_s, now),
            tagged_handshake_quota: create_handshake_quota(context.limits.peer_handshakes_per_s, now),
            next_dial_at: now,
            dial_timeout_factor: 1,
            probe_count: Some(0),
            last_packet_at: None,
            next_log_at: now,
        }
    }

    /// Returns whether `config` describes this member, and if so takes its address for the next dial.
    pub fn update_config(&mut self, config: &PeerConfig, now: Instant) -> bool {
        let is_same_member = (config.id, config.public_key) == (self.account.id, self.public_key);
        if is_same_member && config.address != self.resolver.get_address() {
            self.resolver = Resolver::new(config.address.clone());
            self.probe_count = Some(0);
            self.next_dial_at = self.next_dial_at.min(now + MIN_DIAL_INTERVAL);
        }
        is_same_member
    }

    pub fn set_earlier_addresses(&mut self, addresses: &[&str]) {
        if !self
            .earlier_addresses
            .iter()
            .map(|earlier| earlier.resolver.get_address())
            .eq(addresses.iter().copied())
        {
            self.earlier_addresses = addresses
                .iter()
                .map(|&address| EarlierAddress { resolver: Resolver::new(address.into()), dialed_at: None })
                .collect();
        }
    }

    /// Returns the remote addresses of the link, the dial and the tagged handshake, if they use the listen socket.
    fn list_listen_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let dialed = self.handshakes[Origin::Dialed as usize].iter();
        let tagged =
            self.handshakes[Origin::Unadvertised as usize].iter().filter(|handshake| handshake.has_tag);
        (dialed.chain(tagged).map(|handshake| handshake.session.get_route()))
            .chain(self.link.as_ref().map(Link::get_route))
            .filter(|&route| self.account.get_socket_for(route).is_none())
            .map(|route| route.remote)
    }

    /// Returns whether [`Self::create_listen_rule`] covers a `packet` in this member's name.
    pub fn matches_listen_rule(&self, source: SocketAddr, packet: &[u8]) -> bool {
        self.endpoint.peer_tag.matches_packet(packet)
            || self.list_listen_addresses().any(|address| hash_address(address) == hash_address(source))
    }

    pub fn create_listen_rule(&self) -> MemberRule {
        MemberRule {
            id: self.account.id,
            tag: self.endpoint.peer_tag,
            addresses: self.list_listen_addresses().collect(),
            is_admitted: self.listen_quota.is_admitted(),
        }
    }

    fn needs_dial(&self) -> bool {
        (self.link.is_none() || self.probe_count.is_some())
            && self.handshakes[Origin::Dialed as usize].is_none()
    }

    fn confirm_address(&mut self) {
        self.probe_count = None;
        self.account.stats.is_address_unreachable = false;
    }

    /// Returns an earlier address, if it replaces the advertised one in the dial that is due. It never waits for a lookup.
    pub fn poll_earlier_address(&mut self, local_address: SocketAddr, now: Instant) -> Option<SocketAddr> {
        let is_due = self.link.is_none() && self.needs_dial() && now >= self.next_dial_at;
        if !is_due || self.dial_count % DIALS_PER_EARLIER_ADDRESS != 1 {
            return None;
        }
        let index =
            (self.dial_count / DIALS_PER_EARLIER_ADDRESS).checked_rem(self.earlier_addresses.len())?;
        self.dial_count += 1;
        let EarlierAddress { resolver, dialed_at } = &mut self.earlier_addresses[index];
        let address = resolver.select_address(local_address).ok()??;
        // A late reply arrives during the dials to other addresses, whose timeouts then reset the factor.
        if dialed_at.replace(now).is_some_and(|dialed_at| self.last_packet_at >= Some(dialed_at)) {
            self.dial_timeout_factor = MAX_TIMEOUT_FACTOR;
        }
        self.next_dial_at = now + MIN_DIAL_INTERVAL;
        Some(address)
    }

    /// Returns the advertised address, if a dial or a probe is due.
    pub fn poll_dial_address(&mut self, local_address: SocketAddr, now: Instant) -> Option<SocketAddr> {
        if !self.needs_dial() || now < self.next_dial_at {
            return None;
        }
        let selection = self.resolver.select_address(local_address);
        self.next_dial_at =
            now + if matches!(selection, Ok(None)) { LOOKUP_POLL_INTERVAL } else { MIN_DIAL_INTERVAL };
        self.dial_count += usize::from(self.link.is_none() && !matches!(selection, Ok(None)));
        if let (Some(link), Some(probe_count)) = (&self.link, self.probe_count) {
            match selection {
                Ok(None) => {}
                Ok(Some(address)) if address == link.get_route().remote => {
                    self.confirm_address();
                    return None;
                }
                _ if probe_count < MAX_FAST_PROBE_COUNT => self.probe_count = Some(probe_count + 1),
                _ => {
                    self.next_dial_at = now + SLOW_PROBE_INTERVAL;
                    if !std::mem::replace(&mut self.account.stats.is_address_unreachable, true) {
                        tracing::warn!(
                            peer = %self.account.id,
                            address = ?self.resolver.get_address(),
                            link_address = %link.get_route().remote,
                            "the member is linked, but does not answer at its advertised address"
                        );
                    }
                }
            }
        }
        selection.inspect_err(|error| self.log_failure("cannot resolve the address", error, now)).ok()?
    }

    pub fn dial_peer(&mut self, route: Route, context: &mut Context, now: Instant) {
        let route_payload_bytes =
            self.account.get_socket_for(route).and_then(Socket::get_route_payload_bytes);
        match self.endpoint.dial_peer(route.remote, &context.limits, route_payload_bytes, now) {
            Ok(session) => self.start_handshake(Origin::Dialed, session, false, context, now),
            Err(error) => self.log_failure("cannot dial", &error, now),
        }
    }

    fn accept(&mut self, incoming: Incoming, has_tag: bool, context: &mut Context, now: Instant) {
        let route = Route { local_ip: incoming.local_ip(), remote: incoming.remote_address() };
        let socket = self.account.get_socket_for(route);
        let unadvertised = self.handshakes[Origin::Unadvertised as usize].as_ref();
        let (origin, quota) = match socket {
            Some(_) => (Origin::Advertised, &mut self.handshake_quota),
            None if has_tag => (Origin::Unadvertised, &mut self.tagged_handshake_quota),
            None if unadvertised.is_some_and(|handshake| handshake.has_tag) => {
                return self.endpoint.ignore_incoming(incoming);
            }
            None => (Origin::Unadvertised, &mut context.unadvertised_handshakes),
        };
        if !quota.try_charge_one(now) {
            let is_attributable = socket.is_some() && self.account.read_quota.is_excess_attributable(now);
            self.account.stats.quota_drops += u64::from(is_attributable);
            return self.endpoint.ignore_incoming(incoming);
        }
        let route_payload_bytes = socket.and_then(Socket::get_route_payload_bytes);
        match self.endpoint.accept(
            incoming,
            &context.limits,
            route_payload_bytes,
            now,
            &mut context.packet_buffer,
        ) {
            Ok(session) => self.start_handshake(origin, session, has_tag, context, now),
            // Without a response, the packet was only a late one of a closed connection.
            Err(_) if context.packet_buffer.is_empty() => {}
            Err(error) => {
                self.account.send_setup_packet(route, context);
                self.log_handshake_failure(&error, context, now);
            }
        }
    }

    fn start_handshake(
        &mut self,
        origin: Origin,
        session: Session,
        has_tag: bool,
        context: &mut Context,
        now: Instant,
    ) {
        self.close_handshake(origin as usize, context, now);
        let timeout_factor = match origin {
            // A probe allows for the round trip that the link has measured.
            Origin::Dialed if self.link.is_some() => {
                let rtt_factor = self.account.stats.rtt.div_duration_f64(DIAL_RESPONSE_TIMEOUT / 2);
                (rtt_factor.ceil() as u32).clamp(1, MAX_TIMEOUT_FACTOR)
            }
            Origin::Dialed => self.dial_timeout_factor,
            // An accepted handshake delays nothing, since the dialer's next attempt replaces it.
            _ => MAX_TIMEOUT_FACTOR,
        };
        let handshake = Handshake { session, started_at: now, timeout_factor, has_tag };
        self.handshakes[origin as usize] = Some(Box::new(handshake));
    }

    /// Handles the packets of one read, whose bytes are `packets`. Returns whether one was a QUIC packet.
    pub fn handle_packets(
        &mut self,
        received: &Received,
        packets: &mut [u8],
        context: &mut Context,
        now: Instant,
    ) -> bool {
        let mut has_quic_packets = false;
        for packet in packets.chunks_mut(received.segment_bytes) {
            if !is_datagram_packet(packet) {
                self.handle_quic_packet(received, packet, context, now);
                has_quic_packets = true;
            } else if let Some(link) = &mut self.link {
                link.handle_datagram_packet(received, packet, &mut self.account, context, now);
            }
            self.account.read_quota.refund_extra_duplicate(&mut context.extra_duplicates, now);
        }
        if has_quic_packets {
            self.last_packet_at = Some(now);
            self.read_frames(context, now);
        }
        has_quic_packets
    }

    fn log_handshake_failure(&mut self, cause: &dyn fmt::Display, context: &Context, now: Instant) {
        if let Some(version) = self.endpoint.take_incompatible_version().filter(|_| self.link.is_none())
            && self.account.stats.incompatible_wire_version.replace(version).is_none()
        {
            self.next_log_at = now;
        }
        match self.account.stats.incompatible_wire_version {
            Some(version) => self.log_failure(
                "link refused: the wire versions differ; run the same release on both replicas",
                &format_args!(
                    "the peer has wire version {version}, and this replica {}",
                    context.wire_version
                ),
                now,
            ),
            None => self.log_failure(
                "handshake failed; check the member key, group id and wire version",
                cause,
                now,
            ),
        }
    }

    fn handle_quic_packet(
        &mut self,
        received: &Received,
        packet: &mut [u8],
        context: &mut Context,
        now: Instant,
    ) {
        let sequence = take_sequence(packet);
        // `now` is the start of the read pass. For a later arrival, it would shorten QUIC's round-trip sample.
        let received_at = now.max(received.arrived_at);
        match self.endpoint.route_packet(received.route, packet, received_at, &mut context.packet_buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(link) = self.link.as_mut().filter(|link| link.session.handle == handle) {
                    // QUIC discards a packet from another address, so it must not displace one of the link's.
                    let sequence = sequence.filter(|_| received.route.remote == link.get_route().remote);
                    let quota = &mut self.account.read_quota;
                    return link.handle_quic_packet(
                        (event, packet.len()),
                        sequence,
                        received.arrived_at,
                        quota,
                    );
                }
                for slot in 0..HANDSHAKE_SLOT_COUNT {
                    if let Some(handshake) =
                        self.handshakes[slot].as_mut().filter(|other| other.session.handle == handle)
                    {
                        handshake.session.connection.handle_event(event);
                        return self.advance_handshake(slot, context, now);
                    }
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.accept(incoming, self.endpoint.peer_tag.matches_packet(packet), context, now)
            }
            // Stateless resets are unnecessary: a side without a link dials.
            Some(DatagramEvent::Response(_)) | None => {}
        }
    }

    fn advance_handshake(&mut self, slot: usize, context: &mut Context, now: Instant) {
        let Some(handshake) = &mut self.handshakes[slot] else { return };
        let is_decider = context.local_id < self.account.id;
        if handshake.session.check_received_frames().is_err() {
            return self.close_handshake(slot, context, now);
        }
        self.endpoint.exchange_events(&mut handshake.session);
        let mut is_adopted = false;
        while let Some(event) = handshake.session.connection.poll() {
            match event {
                quinn_proto::Event::Connected if slot == Origin::Dialed as usize && self.link.is_some() => {
                    self.confirm_address();
                    return self.close_handshake(slot, context, now);
                }
                quinn_proto::Event::Connected => is_adopted |= is_decider,
                quinn_proto::Event::Stream(StreamEvent::Available { .. }) => is_adopted |= !is_decider,
                quinn_proto::Event::ConnectionLost { reason } => {
                    if is_tls_failure(&reason) {
                        self.log_handshake_failure(&reason, context, now);
                    }
                    return self.close_handshake(slot, context, now);
                }
                _ => {}
            }
        }
        if is_adopted
            && !handshake.session.connection.is_handshaking()
            && let Some(handshake) = self.handshakes[slot].take()
        {
            self.close_connections(&LinkError::Replaced, context, now);
            self.authenticated_route = Some(handshake.session.get_route());
            let link = self.link.insert(Link::new(handshake.session, self.account.id, context, now));
            // The peer drops datagram packets that arrive before the stream credit.
            let _ = link.transmit_packets(usize::MAX / 2, &mut self.account, context, now);
            (self.dial_timeout_factor, self.dial_count) = (1, 0);
            self.earlier_addresses.iter_mut().for_each(|earlier| earlier.dialed_at = None);
            self.probe_count = Some(0);
            self.account.stats.incompatible_wire_version = None;
            self.account.stats.is_connected = true;
            self.account.stats.link_count += 1;
            context.events.push_back(Event::Connected { peer: self.account.id, public_key: self.public_key });
            self.check_link(context, now);
        }
    }

    pub fn read_frames(&mut self, context: &mut Context, now: Instant) {
        let Some(link) = &mut self.link else { return };
        match link.read_frames(&mut self.account, context, now) {
            Ok(()) => self.endpoint.exchange_events(&mut link.session),
            Err(error) => self.close_link(&error, context, now),
        }
    }

    /// Reports the round trip, or ends a link that timed out.
    pub fn check_link(&mut self, context: &mut Context, now: Instant) {
        let Some(link) = &mut self.link else { return };
        match link.check_progress(&mut self.account.stats, &context.limits, now) {
            Ok(()) => context
                .events
                .push_back(Event::RoundTrip { peer: self.account.id, rtt: self.account.stats.rtt }),
            Err(error) => self.close_link(&error, context, now),
        }
    }

    /// Sends what is due, and returns when this member next needs a flush.
    pub fn transmit_packets(
        &mut self,
        spare_bytes: usize,
        context: &mut Context,
        now: Instant,
    ) -> Option<Instant> {
        let mut timeout = self.resume_reading_at;
        let mut add_timeout = |other: Option<Instant>| timeout = timeout.into_iter().chain(other).min();
        for slot in 0..HANDSHAKE_SLOT_COUNT {
            if self.handshakes[slot].is_some() {
                add_timeout(self.transmit_handshake(slot, context, now));
            }
        }
        if let Some(link) = &mut self.link {
            match link.transmit_packets(spare_bytes, &mut self.account, context, now) {
                Ok(()) => add_timeout(link.get_timeout(now)),
                Err(error) => self.close_link(&error, context, now),
            }
        }
        add_timeout(self.needs_dial().then_some(self.next_dial_at));
        timeout
    }

    fn transmit_handshake(&mut self, slot: usize, context: &mut Context, now: Instant) -> Option<Instant> {
        let handshake = self.handshakes[slot].as_mut()?;
        let expiry = handshake.get_expiry();
        if now >= expiry || handshake.session.connection.stats().path.sent_packets > MAX_HANDSHAKE_PACKETS {
            if slot == Origin::Dialed as usize && self.link.is_none() {
                let has_received = self.last_packet_at.is_some_and(|time| time >= handshake.started_at);
                self.dial_timeout_factor =
                    if has_received { (2 * self.dial_timeout_factor).min(MAX_TIMEOUT_FACTOR) } else { 1 };
            }
            self.close_handshake(slot, context, now);
            return None;
        }
        let route = handshake.session.get_route();
        let connection = &mut handshake.session.connection;
        connection.handle_timeout(now);
        while self.account.can_send_on(route, context, now) {
            context.packet_buffer.clear();
            if connection.poll_transmit(now, 1, &mut context.packet_buffer).is_none() {
                return Some(connection.poll_timeout().map_or(expiry, |timeout| timeout.min(expiry)));
            }
            self.account.send_setup_packet(route, context);
        }
        Some(now)
    }

    pub fn close_connections(&mut self, cause: &LinkError, context: &mut Context, now: Instant) {
        self.close_link(cause, context, now);
        for slot in 0..HANDSHAKE_SLOT_COUNT {
            self.close_handshake(slot, context, now);
        }
    }

    fn close_link(&mut self, cause: &LinkError, context: &mut Context, now: Instant) {
        let Some(link) = self.link.take() else { return };
        self.close_session(link.session, context, now);
        self.account.stats.is_connected = false;
        self.next_dial_at = self.next_dial_at.min(now + MIN_DIAL_INTERVAL);
        context.events.push_back(Event::Disconnected { peer: self.account.id });
        if !matches!(cause, LinkError::Removed) {
            self.log_failure("link ended", cause, now);
        }
    }

    fn close_handshake(&mut self, slot: usize, context: &mut Context, now: Instant) {
        if let Some(handshake) = self.handshakes[slot].take() {
            self.close_session(handshake.session, context, now);
        }
    }

    fn close_session(&mut self, session: Session, context: &mut Context, now: Instant) {
        let route = session.get_route();
        self.endpoint.close_session(session, now, &mut context.packet_buffer);
        self.account.send_setup_packet(route, context);
    }

    /// Logs at most one line per member and [`MIN_LOG_INTERVAL`]. The cause may hold a peer's text, so it is escaped.
    pub fn log_failure(&mut self, summary: &str, cause: &dyn fmt::Display, now: Instant) {
        if now >= self.next_log_at {
            self.next_log_at = now + MIN_LOG_INTERVAL;
            let cause: String = cause.to_string().chars().take(200).collect();
            tracing::warn!(peer = %self.account.id, address = ?self.resolver.get_address(), ?cause, "{summary}");
        }
    }
}

/// Distinguishes a rejected identity from a duplicate connection that the peer closed.
fn is_tls_failure(error: &quinn_proto::ConnectionError) -> bool {
    let code = match error {
        quinn_proto::ConnectionError::TransportError(error) => error.code,
        quinn_proto::ConnectionError::ConnectionClosed(close) => close.error_code,
        _ => return false,
    };
    (0x100..0x200).contains(&u64::from(code))
}
