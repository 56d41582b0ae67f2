//! The unreliable channels of one link. Their packets share the link's socket with QUIC, but bypass it.
//!
//! Invariant: receiving a packet causes no send and leaves no state at its sender, and sends wait for no reply.
//! Rationale and measurements: `journal/transport-datagram-packets.md`. Memory: the queue, and see [`crate::shard`].

use std::time::{Duration, Instant};

use bytes::Bytes;
use stockade_types::{Channel, MAX_PACKET_BYTES, PACKET_OVERHEAD_BYTES, RECORD_HEADER_BYTES, ReplicaId};

use crate::{
    arrivals::ReorderingWindow,
    cipher::{OpenError, Opener, Sealer, Secret, find_copy_number},
    config::MIN_UDP_PAYLOAD_BYTES,
    feedback::Feedback,
    packing::{Packer, RecordKind, RecordQueue, SendFormat, read_record},
    quota::{ReadQuota, SendQuota},
    redundancy::Redundancy,
    shard::{ShardDecoder, ShardEncoder},
};

const MIN_BLACK_HOLE_PACKETS: u64 = 16;

/// What a packet contained.
pub(crate) enum Content {
    Frame(Channel, Bytes),
    /// A frame above `peer_datagrams_per_s`.
    ExcessFrame,
    RoundTrip(Duration),
}

pub(crate) struct DatagramPath {
    pub feedback: Feedback,
    pub feedback_sent_at: Instant,
    /// The last send had no space for feedback, so the next one carries it even if that takes a further packet.
    is_feedback_omitted: bool,
    /// The link's QUIC packets take the same path, and share it.
    pub reordering_window: ReorderingWindow,
    /// Feedback in a packet with a lower number is outdated.
    feedback_packet_number: u64,
    queue: RecordQueue,
    sealer: Sealer,
    opener: Opener,
    decoder: ShardDecoder,
    /// Packets above the minimum MTU since the last check for a black hole, and the peer's loss total at that check.
    large_packet_count: u64,
    checked_lost_packets: u64,
    redundancy: Redundancy,
}

impl DatagramPath {
    pub fn new(local_id: ReplicaId, send_secret: Secret, receive_secret: Secret, now: Instant) -> Self {
        Self {
            feedback: Feedback::new(now),
            feedback_sent_at: now,
            is_feedback_omitted: false,
            reordering_window: ReorderingWindow::new(now),
            feedback_packet_number: 0,
            queue: RecordQueue::default(),
            sealer: Sealer::new(local_id, send_secret),
            opener: Opener::new(receive_secret),
            decoder: ShardDecoder::default(),
            large_packet_count: 0,
            checked_lost_packets: 0,
            redundancy: Redundancy::new(),
        }
    }

    /// [`Channel::Datagram`] and [`Channel::Protected`] share one queue, and so do the other two channels.
    pub fn get_queued_bytes(&self, channel: Channel) -> usize {
        match channel {
            Channel::Duplicated | Channel::Cumulative => self.queue.get_duplicated_bytes(),
            _ => self.queue.get_record_bytes(),
        }
    }

    /// Queues a frame that is within the limits of `channel`.
    pub fn queue_frame(
        &mut self,
        peer: ReplicaId,
        channel: Channel,
        frame: Bytes,
        path_payload_bytes: usize,
        encoder: &mut ShardEncoder,
    ) {
        self.redundancy.record_totals(self.feedback.sent_packets, self.feedback.lost_packets);
        let get_parity_count = match channel {
            Channel::Duplicated | Channel::Cumulative => {
                return self.queue.push_duplicated(frame, self.redundancy.get_copy_count(channel));
            }
            Channel::Protected => self.redundancy.get_parity_rule(),
            _ if PACKET_OVERHEAD_BYTES + RECORD_HEADER_BYTES + frame.len() > path_payload_bytes => |_| 0,
            _ => return self.queue.push_plain(frame),
        };
        let [data, parity] = encoder.encode_frame(peer, frame, get_parity_count);
        self.queue.push_shards(data, parity);
    }

    pub fn get_loss_percent(&self) -> u8 {
        self.redundancy.get_loss_percent()
    }

    /// Call it when the path's MTU falls.
    pub fn drop_oversized_frames(&mut self, path_payload_bytes: usize) {
        self.queue.drop_oversized_records(path_payload_bytes);
    }

    /// Writes the packets of one send, charges their work to `quota`, and returns the segment size.
    ///
    /// Without `includes_records` it takes only duplicated frames. `feedback_time` is when the packets will leave.
    pub fn write_send(
        &mut self,
        packer: &mut Packer,
        includes_records: bool,
        feedback_time: Option<Instant>,
        path_payload_bytes: usize,
        quota: &mut SendQuota,
        packets: &mut Vec<u8>,
    ) -> usize {
        let format = SendFormat {
            max_packet_bytes: path_payload_bytes.min(MAX_PACKET_BYTES),
            may_omit_feedback: !self.is_feedback_omitted,
        };
        let feedback = feedback_time.map(|time| self.feedback.encode_record(time));
        let mut work = 0.0;
        let add_work = |kind, size_bytes| work += SendQuota::get_record_work(kind, size_bytes);
        let send = self.queue.pack_send(packer, includes_records, feedback, format, packets, add_work);
        if let Some(time) = feedback_time {
            self.is_feedback_omitted = !send.has_feedback;
            self.feedback_sent_at = if send.has_feedback { time } else { self.feedback_sent_at };
        }
        for (index, packet) in packets.chunks_mut(send.segment_bytes).enumerate() {
            self.sealer.seal_packet(find_copy_number(index, send.copy_count), packet);
        }
        let packet_count = packets.len().div_ceil(send.segment_bytes);
        self.feedback.record_send(packets.len(), packet_count);
        quota.charge_datagram_work(packet_count, work);
        if send.segment_bytes > MIN_UDP_PAYLOAD_BYTES.into() {
            self.large_packet_count += packet_count as u64;
        }
        send.segment_bytes
    }

    /// Returns whether, since the last check, half as many packets were lost as exceeded the minimum MTU.
    pub fn take_black_hole_suspicion(&mut self) -> bool {
        if self.large_packet_count < MIN_BLACK_HOLE_PACKETS {
            return false;
        }
        let previous_lost_packets =
            std::mem::replace(&mut self.checked_lost_packets, self.feedback.lost_packets);
        self.feedback.lost_packets - previous_lost_packets > std::mem::take(&mut self.large_packet_count) / 2
    }

    /// Decrypts `packet` in place, charges its records to `quota`, and passes on their contents.
    pub fn read_packet(
        &mut self,
        packet: &mut [u8],
        arrived_at: Instant,
        quota: &mut ReadQuota,
        now: Instant,
        mut handle_content: impl FnMut(Content),
    ) {
        let size_bytes = packet.len();
        if size_bytes > MAX_PACKET_BYTES {
            return;
        }
        let mut packet = match self.opener.open_packet(packet, arrived_at, &mut self.reordering_window) {
            Ok(packet) => packet,
            Err(OpenError::Duplicate) => return quota.refund_duplicate(size_bytes),
            Err(OpenError::Invalid) => return,
        };
        quota.record_new_packet();
        self.feedback.record_packet(size_bytes, self.opener.get_lost_count());
        while let Some((kind, record)) = read_record(&mut packet.payload) {
            quota.charge_frame();
            let content = match kind {
                RecordKind::Feedback if packet.packet_number < self.feedback_packet_number => None,
                RecordKind::Feedback => {
                    self.feedback_packet_number = packet.packet_number;
                    self.feedback.handle_record(record, arrived_at).map(Content::RoundTrip)
                }
                RecordKind::Shard => self.decoder.decode_shard(record).map(|frame| {
                    // Three times the size also pays for the parity shards.
                    quota.refund_payload(3 * frame.len());
                    Content::Frame(Channel::Protected, frame)
                }),
                RecordKind::Duplicated if !packet.is_first_copy => None,
                _ if quota.try_admit_datagram(kind, record.len(), now) => {
                    Some(Content::Frame(Channel::Datagram, Bytes::copy_from_slice(record)))
                }
                _ => Some(Content::ExcessFrame),
            };
            content.into_iter().for_each(&mut handle_content);
        }
    }
}

#[cfg(test)]
mod tests;
