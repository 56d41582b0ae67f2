//! The established connection to one member: channel queues, packet output and frame input.
//!
//! Invariant: stream bytes enter QUIC only when the scheduler grants them, and leave in the same flush. QUIC sends
//! nothing while the streams are idle. Memory: see [`crate::memory`].

use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{ConnectionEvent, Dir, StreamEvent, StreamId, VarInt};
use stockade_types::{Channel, ReplicaId};

use crate::{
    Event, Limits, PeerStats,
    arrivals::Novelty,
    config::{MAX_UDP_PAYLOAD_BYTES, MIN_UDP_PAYLOAD_BYTES, STREAM_RESERVE_BYTES},
    context::{Account, Context},
    datagram::{Content, DatagramPath},
    link_error::{LinkError, check_limit},
    pacing::{MIN_ROUND, Pacer, PathMonitor, PathTotals},
    quic::{Session, get_max_unacknowledged_packets, get_stream_window_bytes},
    quota::ReadQuota,
    read_batch::Received,
    route::Route,
    segmentation::{LargeSendMonitor, SegmentationMonitor},
    sequencer::Sequencer,
    shard::ShardEncoder,
    socket::MAX_SEGMENTS,
    stream::{self, FrameQueue, RETAINED_ENTRY_BYTES, STREAM_CHANNELS, STREAM_COUNT},
    stream_input::{StreamInput, get_max_held_bytes},
};

const DATAGRAM_SECRET_LABEL: &[u8] = b"EXPORTER-stockade-datagrams";
/// A link with stream data, slices or losses that sent no feedback for this long sends it alone.
pub(crate) const LINK_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Any other link does so at the first check after this time, which keeps it alive and gives each second a round-trip sample.
const MAX_IDLE_GAP: Duration = Duration::from_millis(625);
/// After this much stream data in either direction, feedback leaves twice per round, so that the pacers have samples.
const STREAM_BYTES_PER_FEEDBACK: usize = 16 * 1024;
/// Header, authentication tag and frame header of a packet, rounded up.
const PACKET_OVERHEAD_BYTES: usize = 64;
/// The links from 39 members together fit a downlink of 300 Mbit/s at this rate.
pub(crate) const MIN_LINK_BYTES_PER_S: f64 = 800_000.0;
/// Random loss does not take this many full packets in a row.
const MIN_STALLED_PACKETS: usize = 32;

pub(crate) struct Link {
    pub session: Session,
    pub pacer: Pacer,
    pub monitor: PathMonitor,
    /// The recent queueing delay that most links share. The uplink's pacer reacts to it, so this link's does not.
    pub uplink_queue_delay: Duration,
    /// For each stream, the virtual time of the scheduler at which the link's last grant ended.
    pub served_bytes: [u64; STREAM_COUNT],
    queues: [FrameQueue; STREAM_COUNT],
    opened_stream_count: usize,
    datagrams: DatagramPath,
    segmentation: SegmentationMonitor,
    large_datagram_sends: LargeSendMonitor,
    large_quic_sends: LargeSendMonitor,
    route: Route,
    /// The path MTU as UDP payload. Like the next field it is a copy, so that a block does not touch QUIC's memory.
    udp_payload_bytes: u16,
    quic_lost_packets: u64,
    needs_keep_alive: bool,
    stream_bytes_since_feedback: usize,
    sequencer: Sequencer<ConnectionEvent>,
    /// What QUIC was passed since its streams were last read.
    unread_packet_bytes: usize,
    input: StreamInput,
    /// Wire bytes of new data that QUIC holds. Whatever else it sends is a retransmission or an ACK.
    granted_bytes: usize,
    /// QUIC may have something to send.
    is_dirty: bool,
    /// The last flush stopped at a quota.
    is_backlogged: bool,
    timeout: Option<Instant>,
    /// The totals at the last check, and when `acknowledged_bytes` last grew.
    checked_totals: PathTotals,
    progressed_at: Instant,
    full_packets: FullPacketProgress,
}

/// Detects a path that carries feedback and acknowledgements, but no stream data.
#[derive(Default)]
struct FullPacketProgress {
    acknowledged_count: u64,
    /// Sent since `acknowledged_count` last grew, without MTU probes.
    sent_count: usize,
    stalled_since: Option<Instant>,
}

impl FullPacketProgress {
    /// Returns for how long [`MIN_STALLED_PACKETS`] full packets have been sent and none acknowledged.
    fn measure_stall(&mut self, acknowledged_count: u64, now: Instant) -> Duration {
        if acknowledged_count > self.acknowledged_count {
            *self = Self { acknowledged_count, ..Self::default() };
        }
        if self.sent_count < MIN_STALLED_PACKETS {
            return Duration::ZERO;
        }
        now.saturating_duration_since(*self.stalled_since.get_or_insert(now))
    }
}

impl Link {
    pub fn new(mut session: Session, peer: ReplicaId, context: &Context, now: Instant) -> Self {
        let Context { local_id, limits, .. } = context;
        let [send_secret, receive_secret] = [*local_id, peer]
            .map(|sender| session.export_secret(DATAGRAM_SECRET_LABEL, &[sender.to_index() as u8]));
        let route = session.get_route();
        // Nothing can be acknowledged within the first round trip.
        let progressed_at = now + session.connection.rtt();
        let connection = &mut session.connection;
        connection.set_max_concurrent_streams(Dir::Uni, VarInt::from_u32(STREAM_COUNT as u32));
        Self {
            pacer: Pacer::new(MIN_LINK_BYTES_PER_S, limits.peer_bytes_per_s, limits, now),
            monitor: PathMonitor::new(connection.min_rtt(), now),
            uplink_queue_delay: Duration::ZERO,
            served_bytes: [0; STREAM_COUNT],
            queues: Default::default(),
            opened_stream_count: 0,
            datagrams: DatagramPath::new(*local_id, send_secret, receive_secret, now),
            segmentation: SegmentationMonitor::default(),
            large_datagram_sends: LargeSendMonitor::default(),
            large_quic_sends: LargeSendMonitor::default(),
            route,
            udp_payload_bytes: connection.current_mtu(),
            quic_lost_packets: 0,
            needs_keep_alive: false,
            stream_bytes_since_feedback: 0,
            sequencer: Sequencer::new(),
            unread_packet_bytes: 0,
            input: StreamInput::default(),
            granted_bytes: 0,
            is_dirty: true,
            is_backlogged: false,
            timeout: None,
            checked_totals: PathTotals::default(),
            progressed_at,
            full_packets: FullPacketProgress::default(),
            session,
        }
    }

    pub fn get_route(&self) -> Route {
        self.route
    }

    pub fn get_queued_bytes(&self, channel: Channel) -> usize {
        match stream::get_stream_index(channel) {
            Some(stream_index) => self.queues[stream_index].get_queued_bytes(),
            None => self.datagrams.get_queued_bytes(channel),
        }
    }

    pub fn has_queued_streams(&self) -> bool {
        self.queues.iter().any(|queue| queue.get_queued_bytes() > 0)
    }

    /// Returns the size of the queued and unacknowledged stream frames.
    pub fn get_retained_bytes(&self) -> usize {
        self.queues.iter().map(FrameQueue::get_retained_bytes).sum()
    }

    /// `spare_bytes` is what is left of `total_queue_bytes`.
    pub fn has_space_for(
        &self,
        channel: Channel,
        frame_bytes: usize,
        spare_bytes: usize,
        limits: &Limits,
    ) -> bool {
        let Some(stream_index) = stream::get_stream_index(channel) else {
            return self.datagrams.get_queued_bytes(channel) < limits.get_datagram_queue_bytes();
        };
        let size_bytes = frame_bytes + RETAINED_ENTRY_BYTES;
        (size_bytes <= spare_bytes
            && self.get_retained_bytes() + size_bytes <= limits.get_stream_queue_bytes())
            || self.queues[stream_index].get_retained_bytes() + size_bytes <= STREAM_RESERVE_BYTES
    }

    /// Queues a frame that is within the channel's limits.
    pub fn queue_frame(
        &mut self,
        peer: ReplicaId,
        channel: Channel,
        frame: Bytes,
        encoder: &mut ShardEncoder,
    ) {
        match stream::get_stream_index(channel) {
            Some(stream_index) => self.queues[stream_index].push_frame(frame),
            None => self.datagrams.queue_frame(peer, channel, frame, self.udp_payload_bytes.into(), encoder),
        }
    }

    pub fn has_queued_datagrams(&self) -> bool {
        self.get_queued_bytes(Channel::Datagram) + self.get_queued_bytes(Channel::Duplicated) > 0
    }

    /// Returns whether frames or feedback are still to be sent.
    pub fn has_pending_sends(&self) -> bool {
        self.has_queued_datagrams()
            || self.has_queued_streams()
            || self.needs_keep_alive
            || self.stream_bytes_since_feedback >= STREAM_BYTES_PER_FEEDBACK
    }

    pub fn is_feedback_due(&self, now: Instant) -> bool {
        self.needs_keep_alive
            || (self.stream_bytes_since_feedback >= STREAM_BYTES_PER_FEEDBACK
                && now >= self.datagrams.feedback_sent_at + MIN_ROUND / 2)
    }

    /// Makes at most one send of datagram packets, and returns its size. Unless `is_uplink_available`, only
    /// duplicated frames and feedback leave.
    pub fn send_datagrams(
        &mut self,
        is_uplink_available: bool,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> usize {
        let includes_records = is_uplink_available && self.get_queued_bytes(Channel::Datagram) > 0;
        let is_due =
            includes_records || self.get_queued_bytes(Channel::Duplicated) > 0 || self.is_feedback_due(now);
        if !is_due || !account.send_quota.is_available(now) {
            return 0;
        }
        // The first send of a flush has feedback. `now` can be old, since other links' sends came first.
        let feedback_time = (self.datagrams.feedback_sent_at <= now).then(Instant::now);
        (self.needs_keep_alive, self.stream_bytes_since_feedback) = (false, 0);
        let segment_bytes = self.datagrams.write_send(
            &mut context.packer,
            includes_records,
            feedback_time,
            self.udp_payload_bytes.into(),
            &mut account.send_quota,
            &mut context.packet_buffer,
        );
        let size_bytes = context.packet_buffer.len();
        let single_count = self.large_datagram_sends.record_send(
            size_bytes,
            segment_bytes,
            self.segmentation.record_send(size_bytes, segment_bytes),
            self.udp_payload_bytes.into(),
        );
        account.send_packets(self.route, Some(segment_bytes), single_count, context);
        self.pacer.record_unpaced_bytes(context.packet_buffer.len());
        account.live_share.round_bytes += context.packet_buffer.len();
        context.packet_buffer.len()
    }

    /// Writes at most `max_bytes` of one stream's queue, within the link's own limits. Returns the count.
    pub fn write_stream(
        &mut self,
        stream_index: usize,
        max_bytes: usize,
        account: &mut Account,
        limits: &Limits,
        now: Instant,
    ) -> usize {
        let is_urgent = stream::is_urgent(stream_index);
        let max_bytes = max_bytes.min(self.pacer.get_available_bytes(is_urgent, now) as usize);
        let size_bytes = self.write_unpaced(stream_index, max_bytes, account, limits, now);
        if size_bytes > 0 {
            self.pacer.charge_bytes(size_bytes, is_urgent, now);
            account.live_share.round_bytes += if is_urgent { size_bytes } else { 0 };
        }
        size_bytes
    }

    /// Like [`Self::write_stream`], within the credit of [`Account::live_share`] instead of the pacer.
    pub fn write_live_share(
        &mut self,
        stream_index: usize,
        max_bytes: usize,
        account: &mut Account,
        limits: &Limits,
        now: Instant,
    ) -> usize {
        let max_bytes = max_bytes.min(account.live_share.credit_bytes);
        let size_bytes = self.write_unpaced(stream_index, max_bytes, account, limits, now);
        account.live_share.credit_bytes -= size_bytes;
        self.pacer.record_unpaced_bytes(size_bytes);
        size_bytes
    }

    fn write_unpaced(
        &mut self,
        stream_index: usize,
        max_bytes: usize,
        account: &mut Account,
        limits: &Limits,
        now: Instant,
    ) -> usize {
        let is_urgent = stream::is_urgent(stream_index);
        // The other half is for retransmissions and acknowledgements, so that a slow peer keeps its link.
        let has_packet_records =
            self.session.get_unacknowledged_count() < get_max_unacknowledged_packets(limits) / 2;
        if stream_index >= self.opened_stream_count
            || !has_packet_records
            || (self.is_backlogged && !is_urgent)
        {
            return 0;
        }
        let quota_bytes = account.send_quota.get_stream_bytes(STREAM_CHANNELS[stream_index], now)
            - self.granted_bytes as f64;
        let max_bytes = max_bytes.min(quota_bytes as usize);
        let (window_bytes, max_start_bytes) = if is_urgent {
            (limits.window_bytes as u64, usize::MAX)
        } else {
            let other_indexes =
                (0..STREAM_COUNT).filter(|index| *index != stream_index && !stream::is_urgent(*index));
            let started_bytes: usize =
                other_indexes.map(|index| self.queues[index].get_started_frame_bytes()).sum();
            (get_stream_window_bytes(limits), limits.max_frame_bytes.saturating_sub(started_bytes))
        };
        let connection = &mut self.session.connection;
        connection.set_send_window(window_bytes);
        let mut stream =
            connection.send_stream(StreamId::new(connection.side(), Dir::Uni, stream_index as u64));
        // A write fails only if the peer stopped the stream, and that event ends the link.
        let size_bytes =
            self.queues[stream_index].write_to(&mut stream, max_bytes, max_start_bytes).unwrap_or(0);
        if size_bytes > 0 {
            account.send_quota.refund_payload(size_bytes);
            self.stream_bytes_since_feedback += size_bytes;
            self.granted_bytes += size_bytes + size_bytes / 32 + PACKET_OVERHEAD_BYTES;
            self.is_dirty = true;
        }
        size_bytes
    }

    /// Returns when the link next needs a flush, apart from its queued streams.
    pub fn get_timeout(&self, now: Instant) -> Option<Instant> {
        if self.is_dirty || self.input.has_unread_data() {
            return Some(now);
        }
        self.timeout.into_iter().chain(self.sequencer.get_timeout(&self.datagrams.reordering_window)).min()
    }

    /// Runs QUIC's timers and sends. Retransmissions may use `spare_bytes` of the uplink, or else one packet.
    pub fn transmit_packets(
        &mut self,
        spare_bytes: usize,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> Result<(), LinkError> {
        if self.timeout.is_some_and(|timeout| timeout <= now) {
            self.session.connection.handle_timeout(now);
        } else if !self.is_dirty {
            return Ok(());
        }
        let udp_payload_bytes = self.session.connection.current_mtu();
        if std::mem::replace(&mut self.udp_payload_bytes, udp_payload_bytes) > udp_payload_bytes {
            self.datagrams.drop_oversized_frames(udp_payload_bytes.into());
        }
        let packet_bytes = usize::from(self.udp_payload_bytes);
        let max_segments = (usize::from(MAX_UDP_PAYLOAD_BYTES) / packet_bytes).clamp(1, MAX_SEGMENTS);
        let mut spare_bytes = spare_bytes.max(1);
        self.is_backlogged = loop {
            let allowed_bytes = self.granted_bytes + spare_bytes;
            if allowed_bytes == 0 || !account.send_quota.is_available(now) {
                break true;
            }
            context.packet_buffer.clear();
            let segment_count = allowed_bytes.div_ceil(packet_bytes).min(max_segments);
            let Some(transmit) =
                self.session.connection.poll_transmit(now, segment_count, &mut context.packet_buffer)
            else {
                self.granted_bytes = 0;
                break false;
            };
            for packet in context.packet_buffer.chunks_mut(transmit.segment_size.unwrap_or(usize::MAX)) {
                self.sequencer.write_sequence(packet);
                let is_full = (MIN_UDP_PAYLOAD_BYTES.into()..=packet_bytes).contains(&packet.len());
                self.full_packets.sent_count += usize::from(is_full);
            }
            let single_count = self.large_quic_sends.record_send(
                transmit.size,
                transmit.segment_size.unwrap_or(transmit.size),
                if self.segmentation.is_segmentation_broken() { usize::MAX } else { 0 },
                packet_bytes,
            );
            account.send_packets(self.route, transmit.segment_size, single_count, context);
            account.send_quota.charge_quic_send();
            account.read_quota.refund_acknowledgements(transmit.size);
            spare_bytes = spare_bytes.saturating_sub(transmit.size.saturating_sub(self.granted_bytes));
            self.granted_bytes = self.granted_bytes.saturating_sub(transmit.size);
        };
        self.is_dirty = self.is_backlogged;
        self.timeout = self.session.connection.poll_timeout();
        self.quic_lost_packets = self.session.connection.stats().path.lost_packets;
        let limit = get_max_unacknowledged_packets(&context.limits);
        check_limit("unacknowledged packets", self.session.get_unacknowledged_count(), limit)
    }

    /// Takes a QUIC packet and its size. Call [`Self::read_frames`] after the packets of one read.
    pub fn handle_quic_packet(
        &mut self,
        (packet, size_bytes): (ConnectionEvent, usize),
        sequence: Option<u64>,
        arrived_at: Instant,
        quota: &mut ReadQuota,
    ) {
        let Some(sequence) = sequence else { return self.deliver_packet(packet, size_bytes) };
        let window = &mut self.datagrams.reordering_window;
        match self.sequencer.push_packet(sequence, (packet, size_bytes), arrived_at, window) {
            Novelty::New => quota.record_new_packet(),
            Novelty::Duplicate => quota.refund_duplicate(size_bytes),
            Novelty::Expired => {}
        }
    }

    /// Stops waiting for overtaken QUIC packets that had not arrived by `read_until`. Returns whether there were any.
    pub fn expire_gaps(&mut self, read_until: Instant) -> bool {
        let window = &self.datagrams.reordering_window;
        let is_due = self.sequencer.get_timeout(window).is_some_and(|timeout| timeout <= read_until);
        if is_due {
            self.sequencer.expire_gaps(read_until, window);
        }
        is_due
    }

    /// Passes QUIC the packets that are next in order, at most as many as one read of the socket holds.
    /// Returns whether more may follow.
    fn release_packets(&mut self, limits: &Limits) -> bool {
        // The stream data of both buffers is within one receive window.
        let max_bytes = get_max_held_bytes(limits).saturating_sub(self.input.get_held_bytes());
        while let Some(size_bytes) = self.sequencer.find_releasable_bytes(max_bytes) {
            if self.unread_packet_bytes > 0
                && self.unread_packet_bytes + size_bytes > MAX_UDP_PAYLOAD_BYTES.into()
            {
                return true;
            }
            if let Some(packet) = self.sequencer.pop_packet() {
                self.deliver_packet(packet, size_bytes);
            }
        }
        false
    }

    fn deliver_packet(&mut self, packet: ConnectionEvent, size_bytes: usize) {
        self.session.connection.handle_event(packet);
        self.unread_packet_bytes += size_bytes;
        self.is_dirty = true;
    }

    /// Turns a datagram packet into events.
    pub fn handle_datagram_packet(
        &mut self,
        received: &Received,
        packet: &mut [u8],
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) {
        // QUIC accepts no other address either, so a link ends when its peer moves.
        if received.route.remote != self.route.remote {
            return;
        }
        let Account { id: peer, read_quota, stats, .. } = account;
        let (mut rtt_sample, is_attributable) = (None, read_quota.is_excess_attributable(now));
        self.datagrams.read_packet(packet, received.arrived_at, read_quota, now, |content| match content {
            Content::Frame(channel, bytes) => {
                context.events.push_back(Event::Frame { peer: *peer, channel, bytes })
            }
            Content::ExcessFrame => stats.quota_drops += u64::from(is_attributable),
            Content::RoundTrip(rtt) => rtt_sample = Some(rtt),
        });
        if rtt_sample.is_some_and(|rtt| self.monitor.record_rtt(rtt, now)) {
            let totals = self.get_totals();
            let mut round = *self.monitor.finish_round(totals, now);
            round.queue_delay = round.queue_delay.saturating_sub(self.uplink_queue_delay);
            self.pacer.handle_round(&round, now);
        }
    }

    fn get_totals(&self) -> PathTotals {
        let feedback = &self.datagrams.feedback;
        PathTotals {
            acknowledged_bytes: self.session.get_acknowledged_bytes() + feedback.delivered_bytes,
            lost_packets: self.quic_lost_packets + feedback.lost_packets,
        }
    }

    pub fn has_unread_streams(&self) -> bool {
        self.input.has_unread_data()
    }

    /// Turns the QUIC packets that are next in order into events, as far as the read quota allows.
    pub fn read_frames(
        &mut self,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> Result<(), LinkError> {
        loop {
            let has_more = self.release_packets(&context.limits);
            self.read_connection(account, context, now)?;
            if !has_more {
                return Ok(());
            }
        }
    }

    fn read_connection(
        &mut self,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> Result<(), LinkError> {
        self.unread_packet_bytes = 0;
        self.session.check_received_frames()?;
        while let Some(event) = self.session.connection.poll() {
            match event {
                quinn_proto::Event::ConnectionLost { reason } => return Err(reason.into()),
                quinn_proto::Event::Stream(StreamEvent::Opened { .. }) => self.input.set_readable(None),
                quinn_proto::Event::Stream(StreamEvent::Readable { id }) => {
                    self.input.set_readable(Some(id.index() as usize % STREAM_COUNT));
                }
                quinn_proto::Event::Stream(StreamEvent::Stopped { id, .. }) => {
                    return Err(LinkError::StreamClosed(STREAM_CHANNELS[id.index() as usize % STREAM_COUNT]));
                }
                _ => {}
            }
        }
        self.open_streams();
        self.is_dirty |= self.input.has_unread_data();
        let size_bytes = self.input.read_frames(&mut self.session.connection, account, context, now)?;
        account.send_quota.refund_acknowledgements(size_bytes);
        self.stream_bytes_since_feedback += size_bytes;
        Ok(())
    }

    fn open_streams(&mut self) {
        while self.opened_stream_count < STREAM_COUNT
            && let Some(id) = self.session.connection.streams().open(Dir::Uni)
        {
            // A stream that was just opened is not closed.
            let _ = self.session.connection.send_stream(id).set_priority(-(self.opened_stream_count as i32));
            self.opened_stream_count += 1;
        }
    }

    /// Updates `stats`, keeps the link alive, and fails if the peer has confirmed no packet, or no full one, for
    /// `idle_timeout`.
    pub fn check_progress(
        &mut self,
        stats: &mut PeerStats,
        limits: &Limits,
        now: Instant,
    ) -> Result<(), LinkError> {
        let totals = self.get_totals();
        let previous = std::mem::replace(&mut self.checked_totals, totals);
        stats.lost_packets = stats.lost_packets.saturating_add(totals.lost_packets - previous.lost_packets);
        stats.udp_payload_bytes = self.udp_payload_bytes;
        stats.loss_percent = self.datagrams.get_loss_percent();
        stats.pacing_bytes_per_s = self.pacer.get_background_bytes_per_s();
        stats.rtt = self.monitor.get_recent_rtt();
        stats.loaded_rtt = self.monitor.get_loaded_rtt();
        self.datagrams.reordering_window.update_bounds(stats.rtt, now);
        // A full host would otherwise pay for four sends and four receives per second on each link that it hardly uses.
        let is_idle = self.stream_bytes_since_feedback == 0 && !self.datagrams.feedback.has_news();
        let idle_gap = if is_idle { (limits.idle_timeout / 8).min(MAX_IDLE_GAP) } else { Duration::ZERO };
        self.needs_keep_alive |=
            now >= self.datagrams.feedback_sent_at + idle_gap.max(LINK_CHECK_INTERVAL * 3 / 4);
        let feedback = &self.datagrams.feedback;
        let are_large_sends_lost =
            self.large_datagram_sends.check_totals(feedback.delivered_bytes, feedback.lost_packets)
                || self
                    .large_quic_sends
                    .check_totals(self.session.get_acknowledged_bytes(), self.quic_lost_packets);
        if self.segmentation.check_totals(feedback.delivered_bytes, feedback.lost_packets)
            || (are_large_sends_lost && self.segmentation.end_segmentation())
        {
            tracing::warn!(address = %self.route.remote, "the path loses segmented sends, so packets leave singly");
        }
        // QUIC cannot see that datagram packets stopped fitting the path, so their loss restarts its MTU discovery.
        if self.datagrams.take_black_hole_suspicion() && self.udp_payload_bytes > MIN_UDP_PAYLOAD_BYTES {
            self.session.connection.path_changed(now);
            self.is_dirty = true;
        }
        if totals.acknowledged_bytes > previous.acknowledged_bytes {
            self.progressed_at = self.progressed_at.max(now);
        } else if now > self.progressed_at + limits.idle_timeout {
            return Err(LinkError::TimedOut(limits.idle_timeout));
        }
        if self.full_packets.measure_stall(self.session.get_acknowledged_full_count(), now)
            > limits.idle_timeout + stats.rtt
        {
            return Err(LinkError::FullPacketsLost(limits.idle_timeout));
        }
        Ok(())
    }
}
