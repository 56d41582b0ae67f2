//! Notices: single packets outside any link, for a replica whose key the members no longer accept.
//!
//! A notice accompanies each dial to a member without a link, and its receiver may reply with another. The transport
//! authenticates neither. A recovery notification is a notice that is repeated to addresses which are not dialed.
//! Invariant: a notice causes at most one reply, which is no larger, and each socket has its own quota of notices.
//! Memory: the notices that those quotas admit in one read pass, and [`MAX_MEMBERS`] notified addresses.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    time::{Duration, Instant},
};

use stockade_types::MAX_MEMBERS;

use crate::{
    quota::create_handshake_quota, read_batch::Received, resolver::Resolver, route::Route, socket::Socket,
    token_bucket::TokenBucket,
};

/// Neither a QUIC packet nor a datagram packet starts with the first byte, and the second is no replica id.
const PREFIX: [u8; 2] = [0x3f, 0xff];
const MAX_BODY_BYTES: usize = 256;
/// A member dials at most twice per second, and replies to as many dials.
const PEER_NOTICES_PER_S: u64 = 4;
const LISTEN_NOTICES_PER_S: u64 = 100;
/// The interval doubles after each notification, because a notified address is normally unused.
const MIN_NOTIFICATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_NOTIFICATION_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct NoticeExchange {
    dial_body: Option<Vec<u8>>,
    /// Indexed by the poller's token of a socket. The last one is that of the listen socket.
    quotas: Vec<TokenBucket>,
    received: VecDeque<(Route, Vec<u8>)>,
    notification_body: Vec<u8>,
    notified_addresses: Vec<Resolver>,
    notification_interval: Duration,
    next_notification_at: Instant,
}

impl NoticeExchange {
    pub fn new(now: Instant) -> Self {
        let rates = [PEER_NOTICES_PER_S; MAX_MEMBERS].into_iter().chain([LISTEN_NOTICES_PER_S]);
        let quotas = rates.map(|rate| create_handshake_quota(rate, now)).collect();
        Self {
            dial_body: None,
            quotas,
            received: VecDeque::new(),
            notification_body: Vec::new(),
            notified_addresses: Vec::new(),
            notification_interval: MIN_NOTIFICATION_INTERVAL,
            next_notification_at: now,
        }
    }

    pub fn set_recovery_notification(&mut self, body: Vec<u8>, addresses: &[&str], now: Instant) {
        let addresses = addresses.iter().copied().take(MAX_MEMBERS);
        self.notification_body = body;
        if !self.notified_addresses.iter().map(Resolver::get_address).eq(addresses.clone()) {
            self.notified_addresses = addresses.map(|address| Resolver::new(address.into())).collect();
            (self.notification_interval, self.next_notification_at) = (MIN_NOTIFICATION_INTERVAL, now);
        }
    }

    pub fn send_due_notifications(&mut self, socket: &Socket, local_address: SocketAddr, now: Instant) {
        if now < self.next_notification_at {
            return;
        }
        self.next_notification_at = now + self.notification_interval;
        self.notification_interval = MAX_NOTIFICATION_INTERVAL.min(self.notification_interval * 2);
        for resolver in &mut self.notified_addresses {
            if let Ok(Some(remote)) = resolver.select_address(local_address) {
                send_notice(socket, Route { local_ip: None, remote }, &self.notification_body);
            }
        }
    }

    pub fn set_dial_notice(&mut self, body: Option<Vec<u8>>) {
        self.dial_body = body;
    }

    pub fn send_dial_notice(&self, socket: &Socket, route: Route) {
        if let Some(body) = &self.dial_body {
            send_notice(socket, route, body);
        }
    }

    /// Drops the unanswered notices of the previous read pass.
    pub fn start_pass(&mut self) {
        self.received.clear();
    }

    /// Queues the notices among the `packets` of one read from the socket with `token`.
    pub fn collect_notices(&mut self, token: usize, received: &Received, packets: &[u8], now: Instant) {
        for body in packets.chunks(received.segment_bytes).filter_map(|packet| packet.strip_prefix(&PREFIX)) {
            if body.len() <= MAX_BODY_BYTES && self.quotas[token].try_charge_one(now) {
                self.received.push_back((received.route, body.to_vec()));
            }
        }
    }

    pub fn answer_notices(
        &mut self,
        socket: &Socket,
        mut create_reply: impl FnMut(&[u8]) -> Option<Vec<u8>>,
    ) {
        for (route, body) in self.received.drain(..) {
            if let Some(reply) = create_reply(&body).filter(|reply| reply.len() <= body.len()) {
                send_notice(socket, route, &reply);
            }
        }
    }
}

fn send_notice(socket: &Socket, route: Route, body: &[u8]) {
    socket.send(route, &[&PREFIX, body].concat(), None);
}
