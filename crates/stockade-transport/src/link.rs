//! The established connection to one member: channel queues, packet output and frame input.
//!
//! Invariant: stream bytes enter QUIC only when the scheduler grants them, and leave in the same flush, so a
//! datagram never queues behind them. Memory: see [`crate::memory`].

use std::{
    collections::VecDeque,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use bytes::Bytes;
use quinn_proto::{ConnectionError, ConnectionEvent, Dir, ReadError, StreamEvent, StreamId, VarInt};
use stockade_types::Channel;

use crate::{
    Event, Limits, PeerStats,
    config::MAX_UDP_PAYLOAD_BYTES,
    context::{Account, Context},
    datagram::{DatagramDecoder, DatagramEncoder, Decoded, encode_plain},
    pacing::{Pacer, PathMonitor, PathTotals},
    quic::{DATAGRAM_BUFFER_BYTES, Session, get_stream_window_bytes},
    stream::{self, FrameQueue, FrameReader, OversizedFrame, STREAM_CHANNELS, STREAM_COUNT},
};

/// The kernel's limit for one segmented send.
const MAX_SEGMENTS: usize = 64;
/// Header, authentication tag and frame header of a packet, rounded up.
const PACKET_OVERHEAD_BYTES: usize = 64;
/// Shards enter QUIC up to this backlog, which bounds how long a plain datagram waits behind them.
const MAX_SHARD_BACKLOG_BYTES: usize = 32 * 1024;
/// Largest stream chunk between two quota checks: at most 1,024 frames.
const MAX_CHUNK_BYTES: usize = 4096;
/// A host that is short of CPU looks congested at any rate, so links to it stay here (`journal/fleet.md`). The links
/// from 39 members together still fit a downlink of 300 Mbit/s.
const MIN_LINK_BYTES_PER_S: f64 = 800_000.0;

#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error(transparent)]
    Connection(#[from] ConnectionError),
    #[error(transparent)]
    OversizedFrame(#[from] OversizedFrame),
    #[error("incomplete frames hold {size_bytes} bytes, above the limit of {limit_bytes} bytes")]
    ExcessivePartialFrames { size_bytes: usize, limit_bytes: usize },
    #[error("the peer closed the stream of channel {0:?}")]
    StreamClosed(Channel),
    #[error("the peer acknowledged nothing for idle_timeout {0:?}")]
    TimedOut(Duration),
    #[error("a newer connection replaced it")]
    Replaced,
    #[error("the peer left the membership or changed its key, or the transport stopped")]
    Removed,
}

/// Returns the most bytes that a link's incomplete stream frames may hold.
///
/// A sender starts frames of at most `max_frame_bytes` together on the non-urgent streams. One more window covers
/// the urgent streams, or the data that overtakes a lost packet.
pub(crate) fn get_max_partial_bytes(limits: &Limits) -> usize {
    limits.max_frame_bytes + limits.window_bytes
}

pub(crate) struct Link {
    pub session: Session,
    pub pacer: Pacer,
    pub monitor: PathMonitor,
    /// For each stream, the virtual time of the scheduler at which the link's last grant ended.
    pub served_bytes: [u64; STREAM_COUNT],
    queues: [FrameQueue; STREAM_COUNT],
    opened_stream_count: usize,
    data_shards: VecDeque<Bytes>,
    parity_shards: VecDeque<Bytes>,
    queued_shard_bytes: usize,
    empty_datagram_space_bytes: usize,
    readers: [FrameReader; STREAM_COUNT],
    /// Bit `i` is set while stream `i` may have unread data.
    readable_mask: u8,
    decoder: DatagramDecoder,
    /// Wire bytes of new data that QUIC holds. Whatever else it sends is a retransmission or an ACK.
    granted_bytes: usize,
    /// QUIC puts datagrams first, so the next packet carries the frame of [`Channel::Duplicated`].
    duplicates_next_packet: bool,
    /// QUIC may have something to send.
    is_dirty: bool,
    /// The last flush stopped at a quota.
    is_backlogged: bool,
    timeout: Option<Instant>,
    reported_lost_packets: u64,
    /// The acknowledged total, and when it last grew.
    progress: (u64, Instant),
}

impl Link {
    pub fn new(mut session: Session, limits: &Limits, now: Instant) -> Self {
        let connection = &mut session.connection;
        connection.set_max_concurrent_streams(Dir::Uni, VarInt::from_u32(STREAM_COUNT as u32));
        Self {
            pacer: Pacer::new(MIN_LINK_BYTES_PER_S, limits.peer_bytes_per_s, limits, now),
            monitor: PathMonitor::new(connection.min_rtt(), now),
            served_bytes: [0; STREAM_COUNT],
            queues: Default::default(),
            opened_stream_count: 0,
            data_shards: VecDeque::new(),
            parity_shards: VecDeque::new(),
            queued_shard_bytes: 0,
            empty_datagram_space_bytes: connection.datagrams().send_buffer_space(),
            readers: Default::default(),
            readable_mask: 0,
            decoder: DatagramDecoder::default(),
            granted_bytes: 0,
            duplicates_next_packet: false,
            is_dirty: true,
            is_backlogged: false,
            timeout: None,
            reported_lost_packets: 0,
            progress: (0, now),
            session,
        }
    }

    /// Returns the queued bytes of `channel`. Plain datagrams wait inside QUIC and are not counted.
    pub fn get_queued_bytes(&self, channel: Channel) -> usize {
        match stream::get_stream_index(channel) {
            Some(stream_index) => self.queues[stream_index].get_queued_bytes(),
            None if channel == Channel::Protected => self.queued_shard_bytes,
            None => 0,
        }
    }

    pub fn has_queued_streams(&self) -> bool {
        self.queues.iter().any(|queue| queue.get_queued_bytes() > 0)
    }

    /// Queues a frame that is within the channel's limits. Returns false if QUIC refuses the datagram.
    pub fn queue_frame(
        &mut self,
        channel: Channel,
        frame: Bytes,
        encoder: &mut DatagramEncoder,
        account: &mut Account,
    ) -> bool {
        if let Some(stream_index) = stream::get_stream_index(channel) {
            self.queues[stream_index].push_frame(frame);
            return true;
        }
        if channel != Channel::Protected {
            self.duplicates_next_packet |= channel == Channel::Duplicated;
            return self.send_datagram(encode_plain(&frame));
        }
        account.send_quota.refund_payload(frame.len());
        let max_datagram_bytes = self.session.connection.datagrams().max_size().unwrap_or(0);
        let shards = encoder.encode_protected(account.id, frame, max_datagram_bytes);
        self.queued_shard_bytes += shards.data.iter().chain(&shards.parity).map(Bytes::len).sum::<usize>();
        self.data_shards.extend(shards.data.iter().cloned());
        self.parity_shards.extend(shards.parity.iter().cloned());
        self.is_dirty = true;
        true
    }

    fn send_datagram(&mut self, datagram: Bytes) -> bool {
        let wire_bytes = datagram.len() + PACKET_OVERHEAD_BYTES;
        let is_accepted = self.session.connection.datagrams().send(datagram, false).is_ok();
        if is_accepted {
            self.granted_bytes += wire_bytes;
            self.is_dirty = true;
        }
        is_accepted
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
        if stream_index >= self.opened_stream_count || (self.is_backlogged && !is_urgent) {
            return 0;
        }
        let quota_bytes = account.send_quota.get_stream_bytes(is_urgent, now) - self.granted_bytes as f64;
        let max_bytes =
            max_bytes.min(quota_bytes.min(self.pacer.get_available_bytes(is_urgent, now)) as usize);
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
            self.pacer.charge_bytes(size_bytes, is_urgent, now);
            account.send_quota.refund_payload(size_bytes);
            self.granted_bytes += size_bytes + size_bytes / 32 + PACKET_OVERHEAD_BYTES;
            self.is_dirty = true;
        }
        size_bytes
    }

    /// Returns when the link next needs a flush, apart from its queued streams.
    pub fn get_timeout(&self, now: Instant) -> Option<Instant> {
        if self.is_dirty || self.readable_mask != 0 { Some(now) } else { self.timeout }
    }

    /// Runs QUIC's timers and sends. Retransmissions may use `spare_bytes` of the uplink, or else one packet.
    pub fn transmit_packets(
        &mut self,
        spare_bytes: usize,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) {
        if self.timeout.is_some_and(|timeout| timeout <= now) {
            self.session.connection.handle_timeout(now);
        } else if !self.is_dirty {
            return;
        }
        let packet_bytes = usize::from(self.session.connection.current_mtu());
        let max_segments = (usize::from(MAX_UDP_PAYLOAD_BYTES) / packet_bytes).clamp(1, MAX_SEGMENTS);
        let mut spare_bytes = spare_bytes.max(1);
        self.is_backlogged = loop {
            self.release_shards();
            let allowed_bytes = self.granted_bytes + spare_bytes;
            if allowed_bytes == 0 || !account.send_quota.is_available(now) {
                break true;
            }
            context.packet_buffer.clear();
            // The copy is a further segment of the same send, if that can have several.
            let copy_count = usize::from(self.duplicates_next_packet && max_segments > 1);
            let segment_count = allowed_bytes.div_ceil(packet_bytes).min(max_segments - copy_count);
            let Some(transmit) =
                self.session.connection.poll_transmit(now, segment_count, &mut context.packet_buffer)
            else {
                self.granted_bytes = 0;
                break false;
            };
            let mut segment_bytes = transmit.segment_size;
            // The receiver's QUIC discards the second copy by its packet number.
            if std::mem::take(&mut self.duplicates_next_packet) && copy_count == 0 {
                account.send_packets(transmit.destination, None, context);
            } else if copy_count > 0 {
                let size_bytes = *segment_bytes.get_or_insert(transmit.size);
                context.packet_buffer.extend_from_within(..size_bytes);
                context.packet_buffer.rotate_right(size_bytes);
                account.send_quota.charge_send(0);
            }
            account.send_packets(transmit.destination, segment_bytes, context);
            account.read_quota.refund_acknowledgements(transmit.size);
            spare_bytes = spare_bytes.saturating_sub(transmit.size.saturating_sub(self.granted_bytes));
            self.granted_bytes = self.granted_bytes.saturating_sub(transmit.size);
        };
        self.is_dirty = self.is_backlogged || self.queued_shard_bytes > 0;
        self.timeout = self.session.connection.poll_timeout();
    }

    /// Moves shards into QUIC. Parity follows only when QUIC holds no datagram, so it starts a new packet.
    fn release_shards(&mut self) {
        if self.queued_shard_bytes == 0 {
            return;
        }
        let is_parity_due = self.data_shards.is_empty() && self.get_datagram_backlog_bytes() == 0;
        while self.get_datagram_backlog_bytes() < MAX_SHARD_BACKLOG_BYTES
            && let Some(shard) =
                if is_parity_due { self.parity_shards.pop_front() } else { self.data_shards.pop_front() }
        {
            self.queued_shard_bytes -= shard.len();
            self.send_datagram(shard);
        }
    }

    fn get_datagram_backlog_bytes(&mut self) -> usize {
        const _: () =
            assert!(MAX_SHARD_BACKLOG_BYTES + 2 * MAX_UDP_PAYLOAD_BYTES as usize <= DATAGRAM_BUFFER_BYTES);
        self.empty_datagram_space_bytes - self.session.connection.datagrams().send_buffer_space()
    }

    pub fn handle_packet(&mut self, packet: ConnectionEvent, now: Instant) {
        let connection = &mut self.session.connection;
        let previous_rtt = connection.rtt();
        connection.handle_event(packet);
        self.is_dirty = true;
        let smoothed_rtt = connection.rtt();
        if smoothed_rtt == previous_rtt {
            return;
        }
        // quinn exposes only the 7/8 moving average of RFC 9002. Inverting it gives the sample, net of ACK delay.
        let sample = (8 * smoothed_rtt).saturating_sub(7 * previous_rtt).max(connection.min_rtt());
        if self.monitor.record_rtt(sample, now) {
            let stats = connection.stats();
            let totals = PathTotals {
                acknowledged_bytes: self.session.acknowledged_bytes.load(Relaxed),
                lost_bytes: stats.path.lost_bytes,
                lost_packets: stats.path.lost_packets,
            };
            self.pacer.handle_round(self.monitor.finish_round(totals, now), now);
        }
    }

    pub fn has_unread_streams(&self) -> bool {
        self.readable_mask != 0
    }

    /// Turns what QUIC has received into events, as far as the read quota allows.
    pub fn read_frames(
        &mut self,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> Result<(), LinkError> {
        while let Some(event) = self.session.connection.poll() {
            match event {
                quinn_proto::Event::ConnectionLost { reason } => return Err(reason.into()),
                quinn_proto::Event::Stream(StreamEvent::Opened { .. }) => {
                    self.readable_mask = (1 << STREAM_COUNT) - 1
                }
                quinn_proto::Event::Stream(StreamEvent::Readable { id })
                    if id.index() < STREAM_COUNT as u64 =>
                {
                    self.readable_mask |= 1 << id.index();
                }
                quinn_proto::Event::Stream(StreamEvent::Stopped { id, .. }) => {
                    return Err(LinkError::StreamClosed(STREAM_CHANNELS[id.index() as usize % STREAM_COUNT]));
                }
                _ => {}
            }
        }
        self.open_streams();
        self.read_datagrams(account, context, now);
        for stream_index in 0..STREAM_COUNT {
            if self.readable_mask >> stream_index & 1 == 1 {
                self.read_stream(stream_index, account, context, now)?;
            }
        }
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

    fn read_datagrams(&mut self, account: &mut Account, context: &mut Context, now: Instant) {
        while let Some(datagram) = self.session.connection.datagrams().recv() {
            account.read_quota.charge_frame();
            let (channel, bytes) = match self.decoder.decode(datagram) {
                None => continue,
                Some(Decoded::Plain(bytes)) if account.read_quota.try_charge_datagram(now) => {
                    (Channel::Datagram, bytes)
                }
                Some(Decoded::Plain(_)) => {
                    account.stats.quota_drops += 1;
                    continue;
                }
                Some(Decoded::Protected(bytes)) => {
                    // Twice the size also pays for the parity shards.
                    account.read_quota.refund_payload(2 * bytes.len());
                    (Channel::Protected, bytes)
                }
            };
            context.events.push_back(Event::Frame { peer: account.id, channel, bytes });
        }
    }

    fn read_stream(
        &mut self,
        stream_index: usize,
        account: &mut Account,
        context: &mut Context,
        now: Instant,
    ) -> Result<(), LinkError> {
        let channel = STREAM_CHANNELS[stream_index];
        let max_frame_bytes = context.limits.get_max_frame_bytes(channel);
        let connection = &mut self.session.connection;
        let mut stream =
            connection.recv_stream(StreamId::new(!connection.side(), Dir::Uni, stream_index as u64));
        // Dropping `chunks` returns the flow-control credit.
        let mut chunks = stream.read(true).map_err(|_| LinkError::StreamClosed(channel))?;
        let reader = &mut self.readers[stream_index];
        while account.read_quota.admits_frames(now) {
            let chunk = match chunks.next(MAX_CHUNK_BYTES.max(reader.get_missing_bytes())) {
                Ok(Some(chunk)) => chunk.bytes,
                Err(ReadError::Blocked) => {
                    self.readable_mask &= !(1 << stream_index);
                    break;
                }
                Ok(None) | Err(ReadError::Reset(_)) => return Err(LinkError::StreamClosed(channel)),
            };
            self.is_dirty = true;
            account.read_quota.refund_payload(chunk.len());
            account.send_quota.refund_acknowledgements(chunk.len());
            let mut input = &chunk[..];
            while let Some(bytes) = reader.read_frame(&mut input, max_frame_bytes)? {
                account.read_quota.charge_frame();
                context.events.push_back(Event::Frame { peer: account.id, channel, bytes });
            }
        }
        let size_bytes = self.readers.iter().map(FrameReader::get_partial_bytes).sum();
        let limit_bytes = get_max_partial_bytes(&context.limits);
        if size_bytes > limit_bytes {
            return Err(LinkError::ExcessivePartialFrames { size_bytes, limit_bytes });
        }
        Ok(())
    }

    /// Updates `stats`, probes a silent peer, and fails if it stays silent.
    pub fn check_progress(
        &mut self,
        stats: &mut PeerStats,
        limits: &Limits,
        now: Instant,
    ) -> Result<(), LinkError> {
        let path = self.session.connection.stats().path;
        stats.lost_packets += path.lost_packets - self.reported_lost_packets;
        self.reported_lost_packets = path.lost_packets;
        stats.udp_payload_bytes = path.current_mtu;
        stats.pacing_bytes_per_s = self.pacer.get_background_bytes_per_s();
        stats.rtt = self.monitor.get_recent_rtt();
        let acknowledged_bytes = self.session.acknowledged_bytes.load(Relaxed);
        if acknowledged_bytes > self.progress.0 {
            self.progress = (acknowledged_bytes, now);
        } else if now > self.progress.1 + limits.idle_timeout {
            return Err(LinkError::TimedOut(limits.idle_timeout));
        } else {
            self.session.connection.ping();
            self.is_dirty = true;
        }
        Ok(())
    }
}
