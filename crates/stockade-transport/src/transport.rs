//! The public interface: membership, the read pass and the flush.
//!
//! Invariant: a packet is charged to the socket from which it was read before it is parsed. A socket whose quota
//! is exhausted is not read, so a flood overflows only its own kernel queue and costs the event loop nothing. The listen
//! socket has several quotas, which [`crate::listen_filter`] enforces.
//!
//! A flush and a read pass visit only the peers that have work, since each visit costs several cache misses.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;
use stockade_types::{Channel, MAX_MEMBERS, ReplicaId};

use crate::{
    Event, PeerConfig, PeerStats, TransportConfig, TransportError, Waker,
    context::Context,
    dial_tag::DialTagKey,
    index_set::IndexSet,
    link::{LINK_CHECK_INTERVAL, Link},
    link_error::LinkError,
    listen_filter::{FilterRules, ListenFilter, ListenQuota},
    notice::NoticeExchange,
    packing::Packer,
    peer::Peer,
    poller::{Pause, Poller, ReadDeferral},
    quic::parse_sender,
    quota::{SendQuota, create_duplicate_quota, create_handshake_quota},
    read_batch::ReadBatch,
    route::Route,
    scheduler::Scheduler,
    shard::ShardEncoder,
    socket::Socket,
    stream::get_stream_index,
    tls::Identity,
    token_bucket::create_budget,
};

/// The poller's token for the listen socket. A member's socket has its id as token.
const LISTEN_TOKEN: usize = MAX_MEMBERS;
/// A read pass ends after this much input, so that the application runs and replies.
const MAX_PASS_BYTES: usize = 1 << 20;
/// Counted for each read, so that small packets also end a pass.
const READ_COST_BYTES: usize = 1024;
/// After a pass of this size the next wake-up is amortized already, so it does not wait for the tick.
const AMORTIZED_PASS_BYTES: usize = 256 * 1024;
/// Each turn of a pass reads one batch from every socket that may have more.
const MAX_TURNS_PER_PASS: usize = 6;
/// The block interval for which the packet and datagram quotas are stated.
const QUOTA_BLOCK_INTERVAL: Duration = Duration::from_millis(40);
/// A group with long blocks is short of CPU, and gains more from fewer wake-ups than it loses by waiting up to 10 ms.
const TICKS_PER_BLOCK: u32 = 16;
const MAX_TICKED_INTERVAL: Duration = Duration::from_millis(160);
/// The listen socket queues what its quota admits in this time, so that a dial does not time out in the queue.
const MAX_LISTEN_QUEUE_DELAY: Duration = Duration::from_millis(500);
const UNADVERTISED_HANDSHAKE_FACTOR: u64 = 5;

/// The links of one replica to all other members.
pub struct Transport {
    context: Context,
    /// `peer_packets_per_s` and `peer_datagrams_per_s` as configured.
    configured_rates: [u64; 2],
    identity: Identity,
    local_address: SocketAddr,
    peers: Vec<Peer>,
    /// Index into `peers` by replica id.
    peer_indexes: [Option<u8>; MAX_MEMBERS],
    /// The peers with a timer before the next link check, unsent stream data or feedback, or a paused quota. Datagram
    /// packets on a peer's own socket cause none of these. Each link check makes all peers active.
    active_peers: IndexSet,
    /// The peers with queued datagrams.
    addressed_peers: IndexSet,
    poller: Poller,
    scheduler: Scheduler,
    encoder: ShardEncoder,
    notices: NoticeExchange,
    /// For the packets that belong to no member, or for all without a `listen_filter`.
    listen_quota: ListenQuota,
    /// `None` once the kernel has refused a filter. The listen socket is then paused like a member's.
    listen_filter: Option<ListenFilter>,
    resume_listening_at: Option<Instant>,
    next_link_check_at: Instant,
    next_flush_at: Instant,
    /// When the current iteration of the event loop was due to start.
    iteration_due_at: Instant,
    last_pass_bytes: usize,
    /// Since when every read pass has ended at its limit.
    backlog_since: Option<Instant>,
    /// When a read pass last left no input in the sockets.
    drained_at: Instant,
    ready_tokens: Vec<usize>,
    batch: ReadBatch,
}

impl Transport {
    /// Opens the listen port. Links start after [`set_peers`](Self::set_peers).
    pub fn bind(config: TransportConfig) -> Result<Self, TransportError> {
        config.limits.validate()?;
        let address = config.listen_address;
        Self::open_sockets(config).map_err(|source| match source.kind() {
            io::ErrorKind::AddrInUse => TransportError::AddressInUse { address },
            _ => TransportError::Listen { address, source },
        })
    }

    fn open_sockets(config: TransportConfig) -> io::Result<Self> {
        let now = Instant::now();
        let identity = Identity::new(&config);
        let dial_tag_key = DialTagKey::new(&config);
        let limits = config.limits;
        let listen_socket = Socket::listen(config.listen_address, limits.socket_buffer_bytes)?;
        let queue_bytes = limits.throttled_bytes_per_s as f64 * MAX_LISTEN_QUEUE_DELAY.as_secs_f64();
        listen_socket.set_receive_queue_bytes((queue_bytes as usize).min(limits.socket_buffer_bytes))?;
        let poller = Poller::new(limits.tick, now)?;
        poller.register_socket(&listen_socket, LISTEN_TOKEN)?;
        let handshakes_per_s = limits.peer_handshakes_per_s.saturating_mul(UNADVERTISED_HANDSHAKE_FACTOR);
        Ok(Self {
            configured_rates: [limits.peer_packets_per_s, limits.peer_datagrams_per_s],
            identity,
            local_address: listen_socket.get_local_address()?,
            peers: Vec::new(),
            peer_indexes: [None; MAX_MEMBERS],
            active_peers: IndexSet::default(),
            addressed_peers: IndexSet::default(),
            poller,
            scheduler: Scheduler::new(&limits, now),
            encoder: ShardEncoder::default(),
            notices: NoticeExchange::new(now),
            listen_quota: ListenQuota::new(&limits, now),
            listen_filter: Some(ListenFilter::default()),
            resume_listening_at: None,
            next_link_check_at: now,
            next_flush_at: now,
            iteration_due_at: now,
            last_pass_bytes: 0,
            backlog_since: None,
            drained_at: now,
            ready_tokens: Vec::new(),
            batch: ReadBatch::new(),
            context: Context {
                local_id: config.local_id,
                wire_version: config.wire_version,
                dial_tag_key,
                listen_socket,
                events: VecDeque::new(),
                packet_buffer: Vec::new(),
                packer: Packer::default(),
                uplink: create_budget(limits.uplink_bytes_per_s, now),
                extra_duplicates: create_duplicate_quota(&limits, now),
                unadvertised_sends: SendQuota::new(&limits, now),
                unadvertised_handshakes: create_handshake_quota(handshakes_per_s, now),
                limits,
            },
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    pub fn create_waker(&self) -> Waker {
        self.poller.create_waker()
    }

    /// Replaces the membership. An entry for the local replica, or a second entry for one id, is ignored.
    ///
    /// A member whose key is unchanged keeps its link, quotas and counters; a new address is probed, and applies
    /// to its next dial.
    pub fn set_peers(&mut self, configs: &[PeerConfig]) {
        let now = Instant::now();
        let mut previous_peers = std::mem::take(&mut self.peers);
        self.peer_indexes = [None; MAX_MEMBERS];
        for config in configs {
            let peer_index = &mut self.peer_indexes[config.id.to_index()];
            if config.id == self.context.local_id || peer_index.is_some() {
                continue;
            }
            *peer_index = Some(self.peers.len() as u8);
            self.peers.push(
                match previous_peers.iter_mut().position(|peer| peer.update_config(config, now)) {
                    Some(index) => previous_peers.swap_remove(index),
                    None => Peer::new(config, &self.identity, &self.context, now),
                },
            );
        }
        for mut peer in previous_peers {
            peer.close_connections(&LinkError::Removed, &mut self.context, now);
            if let Some(socket) = &peer.account.socket {
                self.poller.deregister_socket(socket);
            }
        }
        self.active_peers = IndexSet::from_count(self.peers.len());
        self.addressed_peers = self.active_peers;
        self.start_dials(now);
        self.next_flush_at = now;
    }

    /// Sets the addresses that `peer` is also dialed at while it has no link, in that order.
    pub fn set_earlier_addresses(&mut self, peer: ReplicaId, addresses: &[&str]) {
        if let Some(index) = self.get_peer_index(peer) {
            self.peers[index].set_earlier_addresses(addresses);
        }
    }

    /// Lowers or restores the read quota of `peer`, without ending its link.
    pub fn set_throttled(&mut self, peer: ReplicaId, is_throttled: bool) {
        if let Some(index) = self.get_peer_index(peer) {
            self.peers[index].account.read_quota.set_throttled(&self.context.limits, is_throttled);
        }
    }

    /// Raises `max_frame_bytes` on all links. A lower value is ignored.
    pub fn raise_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.context.limits.max_frame_bytes = self.context.limits.max_frame_bytes.max(max_frame_bytes);
    }

    /// Raises the packet and datagram quotas in proportion if blocks are more frequent than 25 per second.
    pub fn set_block_interval(&mut self, block_interval: Duration) {
        let factor = QUOTA_BLOCK_INTERVAL.div_duration_f64(block_interval).max(1.0);
        let limits = &mut self.context.limits;
        [limits.peer_packets_per_s, limits.peer_datagrams_per_s] =
            self.configured_rates.map(|rate| (rate as f64 * factor) as u64);
        for Peer { account, .. } in &mut self.peers {
            account.read_quota.apply_limits(limits);
            account.send_quota.apply_limits(limits);
        }
    }

    /// Lengthens the tick to a fixed fraction of the current `block_interval`, if that exceeds the configured one.
    pub fn adapt_tick(&mut self, block_interval: Duration) {
        self.poller.set_tick(
            self.context.limits.tick.max(block_interval.min(MAX_TICKED_INTERVAL) / TICKS_PER_BLOCK),
        );
    }

    /// Queues a frame until the next [`flush`](Self::flush). Never blocks.
    ///
    /// Returns false and counts a drop if there is no link, the queue is full or the frame is too large.
    pub fn send_frame(&mut self, peer: ReplicaId, channel: Channel, frame: Bytes) -> bool {
        let Some(index) = self.get_peer_index(peer) else { return false };
        let (limits, is_stream) = (&self.context.limits, get_stream_index(channel).is_some());
        if is_stream { &mut self.active_peers } else { &mut self.addressed_peers }.insert_index(index);
        let spare_bytes = limits.total_queue_bytes.filter(|_| is_stream).map_or(usize::MAX, |limit_bytes| {
            let links = self.peers.iter().filter_map(|peer| peer.link.as_ref());
            limit_bytes.saturating_sub(links.map(|link| link.get_retained_bytes()).sum())
        });
        let Peer { link, account, .. } = &mut self.peers[index];
        let link = link.as_mut().filter(|link| {
            frame.len() <= limits.get_max_frame_bytes(channel)
                && link.has_space_for(channel, frame.len(), spare_bytes, limits)
        });
        account.stats.queue_drops += u64::from(link.is_none());
        link.map(|link| link.queue_frame(peer, channel, frame, &mut self.encoder)).is_some()
    }

    /// Returns the bytes of `channel` that have not left yet. `Datagram` and `Protected` share one queue.
    pub fn get_queued_bytes(&self, peer: ReplicaId, channel: Channel) -> usize {
        let link = self.get_peer_index(peer).and_then(|index| self.peers[index].link.as_ref());
        link.map_or(0, |link| link.get_queued_bytes(channel))
    }

    pub fn get_peer_stats(&self, peer: ReplicaId) -> Option<PeerStats> {
        Some(self.peers[self.get_peer_index(peer)?].account.stats)
    }

    /// Returns the next event. Drain the events before sending, or a frame may leave on a newer link than intended.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.context.events.pop_front()
    }

    /// Sets the packet, of at most 256 bytes, that accompanies each dial to a member without a link.
    pub fn set_dial_notice(&mut self, notice: Option<Vec<u8>>) {
        self.notices.set_dial_notice(notice);
    }

    /// Sends `notice`, of at most 256 bytes, to each of `addresses` now, and then at intervals that grow to 30 s.
    pub fn set_recovery_notification(&mut self, notice: Vec<u8>, addresses: &[&str]) {
        self.notices.set_recovery_notification(notice, addresses, Instant::now());
    }

    /// Passes each notice of the last [`wait`](Self::wait) to `create_reply`. Anyone may have sent it, so a reply that is
    /// larger than the notice is dropped.
    pub fn answer_notices(&mut self, create_reply: impl FnMut(&[u8]) -> Option<Vec<u8>>) {
        self.notices.answer_notices(&self.context.listen_socket, create_reply);
    }

    /// Runs timers and sends what is due. Call it before every [`wait`](Self::wait), with a fresh `now`.
    pub fn flush(&mut self, now: Instant) {
        if now >= self.next_link_check_at {
            self.next_link_check_at = now + LINK_CHECK_INTERVAL;
            self.peers.iter_mut().for_each(|peer| peer.check_link(&mut self.context, now));
            self.connect_link_sockets(now);
            self.active_peers = IndexSet::from_count(self.peers.len());
        }
        self.start_dials(now);
        self.notices.send_due_notifications(&self.context.listen_socket, self.local_address, now);
        // The filter must admit the replies to this flush.
        let filter_expiry = self.update_listen_filter(now);
        let queue_deadline = self.scheduler.serve_queues(
            &mut self.peers,
            (self.active_peers, &mut self.addressed_peers),
            &mut self.context,
            now,
        );
        let spare_bytes = self.context.uplink.get_tokens(now) as usize / self.peers.len().max(1);
        let mut timeout = self.next_link_check_at.min(queue_deadline.unwrap_or(self.next_link_check_at));
        for index in self.active_peers.iter() {
            let peer = &mut self.peers[index];
            let due_at = peer.transmit_packets(spare_bytes, &mut self.context, now);
            timeout = timeout.min(due_at.unwrap_or(timeout));
            if due_at.is_none_or(|due_at| due_at >= self.next_link_check_at)
                && peer.listen_quota.is_admitted()
                && !peer.link.as_ref().is_some_and(Link::has_pending_sends)
            {
                self.active_peers.remove_index(index);
            }
        }
        timeout = timeout.min(self.resume_listening_at.or(filter_expiry).unwrap_or(timeout));
        self.next_flush_at = timeout.max(now + self.context.limits.tick);
    }

    /// Blocks until there is input, a wake-up, a due flush or `deadline`, then reads the sockets.
    ///
    /// Under load, input waits up to one tick. Returns at once, without reading, while events are pending.
    pub fn wait(&mut self, deadline: Instant) {
        self.wait_with_deferral(deadline, None);
    }

    /// Like [`Self::wait`]. `deferral` replaces the tick, unless the last pass left input in a socket.
    pub fn wait_with_deferral(&mut self, deadline: Instant, deferral: Option<ReadDeferral>) {
        if !self.context.events.is_empty() {
            return;
        }
        let mut ready_tokens = std::mem::take(&mut self.ready_tokens);
        let deferred = deferral.filter(|_| self.backlog_since.is_none()).and_then(|deferral| {
            let peer = &self.peers[usize::from(self.peer_indexes[deferral.urgent_peer.to_index()]?)];
            let socket = peer.account.get_socket_for(peer.link.as_ref()?.get_route())?;
            peer.resume_reading_at.is_none().then_some(Pause::Deferred(deferral, socket))
        });
        let pause = deferred.unwrap_or(if self.last_pass_bytes >= AMORTIZED_PASS_BYTES {
            Pause::None
        } else {
            Pause::Tick
        });
        let now = Instant::now();
        self.scheduler.catch_up_budget.record_iteration(now - self.iteration_due_at, self.peers.len(), now);
        self.iteration_due_at = self.poller.wait(deadline.min(self.next_flush_at), pause, &mut ready_tokens);
        let (polled_at, now) = (self.iteration_due_at, Instant::now());
        self.resume_reading(now);
        self.notices.start_pass();
        self.last_pass_bytes = 0;
        for _ in 0..MAX_TURNS_PER_PASS {
            ready_tokens.retain(|token| self.read_socket(*token, now).unwrap_or(false));
            if ready_tokens.is_empty() || self.last_pass_bytes >= MAX_PASS_BYTES {
                break;
            }
        }
        for index in self.active_peers.iter() {
            let peer = &mut self.peers[index];
            // An awaited packet may be in a socket that was not read to its end.
            if peer.resume_reading_at.is_none()
                && !ready_tokens.contains(&peer.account.id.to_index())
                && peer.link.as_mut().is_some_and(|link| link.expire_gaps(polled_at))
            {
                peer.read_frames(&mut self.context, now);
            }
        }
        self.backlog_since = self.backlog_since.or(Some(now)).filter(|_| !ready_tokens.is_empty());
        if ready_tokens.is_empty() {
            self.drained_at = now;
        } else {
            self.last_pass_bytes = self.last_pass_bytes.max(AMORTIZED_PASS_BYTES);
        }
        self.ready_tokens = ready_tokens;
    }

    /// Returns for how long the read passes have left input in the sockets.
    pub fn get_backlog_duration(&self) -> Option<Duration> {
        self.backlog_since.map(|since| since.elapsed())
    }

    fn get_peer_index(&self, peer: ReplicaId) -> Option<usize> {
        self.peer_indexes[peer.to_index()].map(usize::from)
    }

    /// Reads one batch from a socket and returns whether it may have more. Pauses the socket if its quota is exhausted.
    fn read_socket(&mut self, token: usize, now: Instant) -> Option<bool> {
        let owner_index =
            if token == LISTEN_TOKEN { None } else { Some(usize::from(self.peer_indexes[token]?)) };
        let (socket, quota, resume_at) = match owner_index.map(|index| &mut self.peers[index]) {
            Some(Peer { account, resume_reading_at, .. }) => {
                (account.socket.as_mut()?, Some(&mut account.read_quota), resume_reading_at)
            }
            None => {
                let quota = self.listen_filter.is_none().then_some(&mut self.listen_quota.read_quota);
                (&mut self.context.listen_socket, quota, &mut self.resume_listening_at)
            }
        };
        if let Some(quota) = quota
            && !quota.is_available(now)
        {
            self.poller.deregister_socket(socket);
            *resume_at = Some(quota.get_resume_time(now));
            quota.has_delayed_reads = true;
            let count = u64::from(quota.is_excess_attributable(now));
            self.peers[owner_index?].account.stats.read_pauses += count;
            self.active_peers.insert_index(owner_index?);
            return None;
        }
        let has_more = socket.receive_batch(&mut self.batch);
        let mut authenticated_routes = Vec::new();
        for (received, packets) in self.batch.list_reads() {
            // The kernel's timestamp follows the wall clock, so this limits the effect of a step.
            received.arrived_at = received.arrived_at.max(self.drained_at);
            self.last_pass_bytes += received.size_bytes + READ_COST_BYTES;
            // Coalesced packets have one source, and therefore one sender.
            let sender_index = parse_sender(packets).and_then(|sender| self.peer_indexes[sender.to_index()]);
            match owner_index {
                Some(index) => self.peers[index].account.charge_read(received, now),
                None => (sender_index.map(|index| &mut self.peers[usize::from(index)]))
                    .filter(|peer| {
                        self.listen_filter.is_some()
                            && peer.matches_listen_rule(received.route.remote, packets)
                    })
                    .map_or(&mut self.listen_quota, |peer| &mut peer.listen_quota)
                    .charge_read(received),
            }
            self.notices.collect_notices(token, received, packets, now);
            if let Some(index) = sender_index {
                let peer = &mut self.peers[usize::from(index)];
                if peer.handle_packets(received, packets, &mut self.context, now) || owner_index.is_none() {
                    self.active_peers.insert_index(index.into());
                }
                authenticated_routes
                    .extend(peer.authenticated_route.take().map(|route| (index.into(), route)));
            }
        }
        if let Some(index) = owner_index {
            self.peers[index].account.read_quota.has_delayed_reads &= has_more;
        }
        authenticated_routes
            .into_iter()
            .for_each(|(index, route)| self.connect_socket(index, route, true, now));
        Some(has_more)
    }

    /// Makes the listen socket drop the packets of the exhausted quotas, and returns when the first of those resumes.
    fn update_listen_filter(&mut self, now: Instant) -> Option<Instant> {
        let filter = self.listen_filter.as_mut()?;
        let resume_times =
            self.active_peers.iter().filter_map(|index| self.peers[index].listen_quota.poll_resume_time(now));
        let expiry = resume_times.chain(self.listen_quota.poll_resume_time(now)).min();
        let rules = expiry.map(|_| FilterRules {
            members: self.peers.iter().map(Peer::create_listen_rule).collect(),
            admits_others: self.listen_quota.is_admitted(),
        });
        if let Err(error) = filter.apply_rules(&self.context.listen_socket, rules) {
            tracing::warn!(%error, "cannot filter the listen socket, so a flood can block dials from unadvertised addresses");
            self.listen_filter = None;
        }
        expiry
    }

    /// Continues with the sockets and streams that a read quota stopped.
    fn resume_reading(&mut self, now: Instant) {
        let poller = &self.poller;
        let resume_socket = |resume_at: &mut Option<Instant>, socket: Option<&Socket>, token| {
            if resume_at.is_some_and(|time| time <= now)
                && socket.is_none_or(|socket| poller.register_socket(socket, token).is_ok())
            {
                *resume_at = None;
            }
        };
        resume_socket(&mut self.resume_listening_at, Some(&self.context.listen_socket), LISTEN_TOKEN);
        for index in self.active_peers.iter() {
            let peer = &mut self.peers[index];
            resume_socket(
                &mut peer.resume_reading_at,
                peer.account.socket.as_ref(),
                peer.account.id.to_index(),
            );
            if peer.link.as_ref().is_some_and(|link| link.has_unread_streams()) {
                peer.read_frames(&mut self.context, now);
            }
        }
    }

    fn start_dials(&mut self, now: Instant) {
        for index in self.active_peers.iter() {
            if let Some(remote) = self.peers[index].poll_earlier_address(self.local_address, now) {
                // The member's socket stays with its advertised address, from which it may be dialing.
                let route = Route { local_ip: None, remote };
                self.notices.send_dial_notice(&self.context.listen_socket, route);
                self.peers[index].dial_peer(route, &mut self.context, now);
            } else if let Some(address) = self.peers[index].poll_dial_address(self.local_address, now) {
                let route = Route { local_ip: None, remote: address };
                // A probe uses the listen socket, so that the link keeps its own.
                if self.peers[index].link.is_none() {
                    // A socket keeps its first source address, and the host's addresses may have changed since.
                    self.close_socket(index);
                    self.connect_socket(index, route, false, now);
                    self.notices.send_dial_notice(&self.context.listen_socket, route);
                }
                self.peers[index].dial_peer(route, &mut self.context, now);
            }
        }
    }

    /// Retries the sockets that could not be opened. Until then, their links share the listen socket's quota.
    fn connect_link_sockets(&mut self, now: Instant) {
        for index in 0..self.peers.len() {
            let Peer { link: Some(link), account, .. } = &self.peers[index] else { continue };
            let route = link.get_route();
            if account.get_socket_for(route).is_none() {
                // Two links with one route would otherwise take the socket from each other at every check.
                let has_link_on_route = |peer: &Peer| {
                    peer.account.get_socket_for(route).is_some()
                        && peer.link.as_ref().is_some_and(|link| link.get_route() == route)
                };
                if !self.peers.iter().any(has_link_on_route) {
                    self.connect_socket(index, route, true, now);
                }
            }
        }
    }

    /// Connects a member's socket to `route`. One route has one socket: a member that authenticated from it
    /// takes it from a member that only advertises it.
    fn connect_socket(&mut self, index: usize, route: Route, is_authenticated: bool, now: Instant) {
        match self.peers.iter().position(|peer| peer.account.get_socket_for(route).is_some()) {
            Some(owner_index) if owner_index == index || !is_authenticated => return,
            Some(owner_index) => self.close_socket(owner_index),
            None => {}
        }
        self.close_socket(index);
        let peer = &mut self.peers[index];
        let result = Socket::connect(self.local_address, route, self.context.limits.socket_buffer_bytes)
            .and_then(|socket| {
                self.poller.register_socket(&socket, peer.account.id.to_index()).map(|()| socket)
            });
        match result {
            Ok(socket) => peer.account.socket = Some(socket),
            Err(error) => peer.log_failure("cannot open a UDP socket", &error, now),
        }
    }

    fn close_socket(&mut self, index: usize) {
        let peer = &mut self.peers[index];
        peer.resume_reading_at = None;
        if let Some(socket) = peer.account.socket.take() {
            self.poller.deregister_socket(&socket);
        }
    }
}

impl Drop for Transport {
    /// Tells the peers, so that they need not wait for their timeout.
    fn drop(&mut self) {
        self.set_peers(&[]);
    }
}
