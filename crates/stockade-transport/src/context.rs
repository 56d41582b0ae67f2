//! State that all members' links share.

use std::{collections::VecDeque, time::Instant};

use stockade_types::ReplicaId;

use crate::{
    Event, Limits, PeerStats,
    dial_tag::DialTagKey,
    live_share::LiveShare,
    packing::Packer,
    quota::{ReadQuota, SendQuota},
    read_batch::Received,
    route::Route,
    socket::Socket,
    token_bucket::TokenBucket,
};

/// What UDP, IPv4 and Ethernet add to a packet. The uplink pays for it, so its limit can be the line rate.
const LINK_OVERHEAD_BYTES: usize = 66;

pub(crate) struct Context {
    pub local_id: ReplicaId,
    pub wire_version: u32,
    pub dial_tag_key: DialTagKey,
    pub limits: Limits,
    /// Receives from, and sends to, addresses that have no connected socket.
    pub listen_socket: Socket,
    /// Bounded because sockets are read only while it is empty, and a read pass is bounded.
    pub events: VecDeque<Event>,
    pub packet_buffer: Vec<u8>,
    pub packer: Packer,
    pub uplink: TokenBucket,
    pub extra_duplicates: TokenBucket,
    pub unadvertised_handshakes: TokenBucket,
    /// Pays for replies to unadvertised addresses, so that an impostor cannot spend a member's quota.
    pub unadvertised_sends: SendQuota,
}

/// The resources of one member that outlive its links.
pub(crate) struct Account {
    pub id: ReplicaId,
    pub socket: Option<Socket>,
    pub read_quota: ReadQuota,
    pub send_quota: SendQuota,
    pub live_share: LiveShare,
    pub stats: PeerStats,
}

impl Account {
    pub fn get_socket_for(&self, route: Route) -> Option<&Socket> {
        self.socket.as_ref().filter(|socket| socket.serves_route(route))
    }

    pub fn charge_read(&mut self, received: &Received, now: Instant) {
        self.read_quota.record_read_delay(received.arrived_at, now);
        self.read_quota.charge_packets(received.get_packet_count(), received.size_bytes);
        self.stats.received_bytes += received.size_bytes as u64;
        self.stats.received_packets += received.get_packet_count() as u64;
        if self.read_quota.has_delayed_reads && self.read_quota.is_excess_attributable(now) {
            self.stats.quota_drops += u64::from(received.new_overflow_count);
        }
    }

    /// Returns whether a packet outside the link may be sent on `route`.
    pub fn can_send_on(&mut self, route: Route, context: &mut Context, now: Instant) -> bool {
        match self.get_socket_for(route) {
            Some(_) => self.send_quota.is_available(now),
            None => context.unadvertised_sends.is_available(now),
        }
    }

    /// Sends a handshake or closing packet from `context.packet_buffer`.
    pub fn send_setup_packet(&mut self, route: Route, context: &mut Context) {
        if self.get_socket_for(route).is_some() {
            self.send_packets(route, None, 0, context);
            self.send_quota.charge_quic_send();
        } else if !context.packet_buffer.is_empty() {
            context.listen_socket.send(route, &context.packet_buffer, None);
            context.unadvertised_sends.charge_bytes(context.packet_buffer.len());
            context.unadvertised_sends.charge_quic_send();
        }
    }

    /// Sends `context.packet_buffer` and charges it to the member and the uplink. The first `single_count` packets
    /// leave singly.
    pub fn send_packets(
        &mut self,
        route: Route,
        segment_bytes: Option<usize>,
        single_count: usize,
        context: &mut Context,
    ) {
        let packets = &context.packet_buffer;
        if packets.is_empty() {
            return;
        }
        let segment_bytes = segment_bytes.unwrap_or(packets.len());
        let socket = self.get_socket_for(route).unwrap_or(&context.listen_socket);
        let (single_packets, other_packets) =
            packets.split_at(packets.len().min(single_count.saturating_mul(segment_bytes)));
        single_packets.chunks(segment_bytes).for_each(|packet| socket.send(route, packet, None));
        if !other_packets.is_empty() {
            socket.send(route, other_packets, (segment_bytes < other_packets.len()).then_some(segment_bytes));
        }
        self.stats.sent_bytes += packets.len() as u64;
        let packet_count = packets.len().div_ceil(segment_bytes);
        self.stats.sent_packets += packet_count as u64;
        self.stats.send_count += 1;
        self.send_quota.charge_bytes(packets.len());
        context.uplink.charge_tokens((packets.len() + packet_count * LINK_OVERHEAD_BYTES) as f64);
    }
}
