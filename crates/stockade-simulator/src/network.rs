//! Delay, loss and ordering of frames on each [`Channel`].
//!
//! Invariant: a frame arrives whole, at most once, and only on the link for which it was sent. Streams keep their
//! order, take one more round trip per lost packet, and stall during a partition.
//! Memory: at most `STREAM_QUEUE_BYTES` plus one frame per stream, apart from the requested history.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use stockade_types::{
    Channel, Instant, MAX_DATAGRAM_FRAME_BYTES, MAX_DUPLICATED_FRAME_BYTES, MAX_PROTECTED_FRAME_BYTES,
};

use crate::{
    FrameKind, HostId, NetworkConfig,
    cpu::is_stream,
    draw_duration,
    event::{Event, EventQueue},
};

pub const CHANNELS: [Channel; 9] = [
    Channel::Datagram,
    Channel::Duplicated,
    Channel::Cumulative,
    Channel::Protected,
    Channel::Control,
    Channel::Batch,
    Channel::Repair,
    Channel::Bulk,
    Channel::Sync,
];
/// Frame bytes in a packet at an MTU of 1500.
const PACKET_PAYLOAD_BYTES: usize = MAX_DATAGRAM_FRAME_BYTES;
/// Above this loss, the transport sends a third copy of a cumulative frame.
const MAX_RARE_LOSS_PROBABILITY: f64 = 4.0 / 2048.0;
/// The transport's coding of a protected frame: two parity shards, and one more above each of these shard counts.
const PROTECTED_SHARD_BYTES: usize = 1086;
const PARITY_STEPS: [usize; 4] = [3, 11, 25, 44];
/// A stream drops new frames while this much is queued or in flight.
const STREAM_QUEUE_BYTES: usize = 4 << 20;
/// Largest frame on [`Channel::Control`] and [`Channel::Batch`].
const MAX_URGENT_FRAME_BYTES: usize = 256 << 10;
/// Time that loss detection adds to the round trip of a retransmission.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(10);

/// A frame that a host is about to send.
#[derive(Clone, Debug)]
pub struct Envelope {
    pub sender: HostId,
    pub receiver: HostId,
    pub channel: Channel,
    pub frame: Bytes,
}

#[derive(Default)]
struct Stream {
    /// With the earliest time of arrival, which does not decrease, and the number of sends that each starts.
    frames: VecDeque<(Instant, Bytes, u32)>,
    queued_bytes: usize,
}

/// One direction between two hosts.
#[derive(Default)]
pub(crate) struct Path {
    pub round_trip: Duration,
    pub is_blocked: bool,
    /// The link that the sender considers current.
    pub link: Option<u64>,
    pub last_acknowledgement: Instant,
    pub is_connecting: bool,
    /// Indexed by channel.
    streams: [Stream; CHANNELS.len()],
}

impl Path {
    pub fn replace_link(&mut self, link: Option<u64>) -> Option<u64> {
        self.streams = Default::default();
        std::mem::replace(&mut self.link, link)
    }

    /// Removes the next frame of `channel` if it has arrived.
    pub fn pop_frame(&mut self, now: Instant, channel: Channel) -> Option<(Bytes, u32)> {
        let stream = &mut self.streams[channel as usize];
        let (_, frame, send_count) =
            stream.frames.pop_front_if(|(arrival, ..)| *arrival <= now && !self.is_blocked)?;
        stream.queued_bytes -= frame.len();
        Some((frame, send_count))
    }
}

/// When a host's uplink is next idle. Urgent channels preempt the others.
#[derive(Clone, Copy, Default)]
struct Uplink {
    urgent_idle_at: Instant,
    idle_at: Instant,
}

pub(crate) struct Network {
    pub config: NetworkConfig,
    /// Indexed by sender, then receiver.
    pub paths: Vec<Vec<Path>>,
    pub link_count: u64,
    /// The loss has exceeded the 1% for which a replica codes until it learns of its paths.
    pub has_been_lossy: bool,
    /// By receiver.
    pub dropped_frames: Vec<(HostId, FrameKind)>,
    uplinks: Vec<Uplink>,
    rng: fastrand::Rng,
}

pub(crate) fn get_frame_limit(channel: Channel, max_frame_bytes: usize) -> usize {
    match channel {
        Channel::Datagram => MAX_DATAGRAM_FRAME_BYTES,
        Channel::Duplicated | Channel::Cumulative => MAX_DUPLICATED_FRAME_BYTES,
        Channel::Protected => MAX_PROTECTED_FRAME_BYTES,
        Channel::Control | Channel::Batch => MAX_URGENT_FRAME_BYTES,
        Channel::Repair | Channel::Bulk | Channel::Sync => max_frame_bytes,
    }
}

impl Network {
    pub fn new(config: NetworkConfig, rng: fastrand::Rng) -> Self {
        Self {
            config,
            paths: Vec::new(),
            link_count: 0,
            has_been_lossy: false,
            dropped_frames: Vec::new(),
            uplinks: Vec::new(),
            rng,
        }
    }

    pub fn add_host(&mut self) {
        let mut new_paths = Vec::new();
        for paths in &mut self.paths {
            let round_trip = draw_duration(&mut self.rng, &self.config.round_trip);
            paths.push(Path { round_trip, ..Path::default() });
            new_paths.push(Path { round_trip, ..Path::default() });
        }
        new_paths.push(Path::default());
        self.paths.push(new_paths);
        self.uplinks.push(Uplink::default());
    }

    /// Returns the duration of a handshake, in which a lost packet costs a timeout.
    pub fn draw_handshake_duration(&mut self, first: HostId, second: HostId) -> Duration {
        let round_trip = self.paths[first][second].round_trip;
        round_trip * 3 / 2 + (round_trip + Duration::from_millis(100)) * self.draw_loss_count(3) as u32
    }

    /// The frame leaves its sender's core at `departure`, and starts `send_count` sends.
    pub fn send_frame(
        &mut self,
        events: &mut EventQueue,
        envelope: Envelope,
        departure: Instant,
        send_count: u32,
    ) {
        let Envelope { sender, receiver, channel, frame } = envelope;
        let path = &self.paths[sender][receiver];
        let Some(link) = path.link else { return };
        // The server reads history only when the stream has space, so it drops no response.
        if (channel != Channel::Sync && path.streams[channel as usize].queued_bytes >= STREAM_QUEUE_BYTES)
            || self.dropped_frames.iter().any(|&(host, kind)| host == receiver && kind.matches_frame(&frame))
        {
            return;
        }
        let (round_trip, is_blocked) = (path.round_trip, path.is_blocked);
        let jitter = draw_duration(&mut self.rng, &(Duration::ZERO..=self.config.jitter));
        let mut arrival =
            self.reserve_uplink(departure, sender, channel, frame.len()) + round_trip / 2 + jitter;
        let mut packet_count = frame.len().div_ceil(PACKET_PAYLOAD_BYTES).max(1);
        if !is_stream(channel) {
            let parity_count = match channel {
                Channel::Datagram => 0,
                Channel::Duplicated => 2,
                Channel::Cumulative => {
                    1 + usize::from(self.config.loss_probability > MAX_RARE_LOSS_PROBABILITY)
                }
                _ => {
                    packet_count = frame.len().div_ceil(PROTECTED_SHARD_BYTES).max(1);
                    2 + PARITY_STEPS.partition_point(|&step| step < packet_count)
                }
            };
            if !is_blocked && self.draw_loss_count(packet_count + parity_count) <= parity_count {
                events.schedule_event(arrival, Event::Datagram { sender, receiver, link, frame, send_count });
            }
            return;
        }
        while {
            packet_count = self.draw_loss_count(packet_count);
            packet_count > 0
        } {
            arrival = arrival + round_trip + LOSS_DETECTION_DELAY;
        }
        let stream = &mut self.paths[sender][receiver].streams[channel as usize];
        let arrival = stream.frames.back().map_or(arrival, |(previous, ..)| arrival.max(*previous));
        stream.queued_bytes += frame.len();
        stream.frames.push_back((arrival, frame, send_count));
        events.schedule_event(arrival, Event::StreamReady { sender, receiver, channel });
    }

    fn draw_loss_count(&mut self, packet_count: usize) -> usize {
        (0..packet_count).filter(|_| self.rng.f64() < self.config.loss_probability).count()
    }

    /// Returns when the last byte of a frame leaves `sender`.
    fn reserve_uplink(
        &mut self,
        now: Instant,
        sender: HostId,
        channel: Channel,
        size_bytes: usize,
    ) -> Instant {
        let Some(bytes_per_s) = self.config.uplink_bytes_per_s else { return now };
        let duration = Duration::from_micros((size_bytes as u64 * 1_000_000).div_ceil(bytes_per_s));
        let uplink = &mut self.uplinks[sender];
        uplink.idle_at = uplink.idle_at.max(now) + duration;
        if channel > Channel::Batch {
            return uplink.idle_at;
        }
        uplink.urgent_idle_at = uplink.urgent_idle_at.max(now) + duration;
        uplink.urgent_idle_at
    }
}
