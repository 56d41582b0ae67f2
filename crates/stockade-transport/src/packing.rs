//! The queued unreliable frames of one link, and their layout in the packets of a segmented send.
//!
//! ```text
//! record: kind << 14 | length (u16, little endian), then the bytes.     A header of 0 starts the padding.
//! ```
//!
//! Invariant: all packets of a send but the last have one size. Each duplicated frame is in the first
//! `copy_count` packets, no two shards of a frame and no two large plain frames share a packet, and without loss the
//! other frames arrive in order. Rationale: a send costs far more than a packet (`journal/transport-datagram-packets.md`).

use std::collections::VecDeque;

use bytes::Bytes;
use stockade_types::{MIN_LARGE_DATAGRAM_BYTES, PACKET_OVERHEAD_BYTES, RECORD_HEADER_BYTES};

use crate::{
    cipher::HEADER_BYTES, config::MAX_UDP_PAYLOAD_BYTES, feedback::FEEDBACK_BYTES, socket::MAX_SEGMENTS,
    stream::QUEUE_ENTRY_BYTES,
};

const KIND_SHIFT: u32 = 14;
const FEEDBACK_RECORD_BYTES: usize = RECORD_HEADER_BYTES + FEEDBACK_BYTES;
/// The bytes that cost as much as one more packet, and as one more send, when layouts are compared.
const PACKET_COST_BYTES: usize = 128;
const SEND_COST_BYTES: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    Feedback,
    Plain,
    Duplicated,
    Shard,
}

/// Splits the next record off `payload`. Returns `None` at the padding, the end or a malformed record.
pub(crate) fn read_record<'a>(payload: &mut &'a [u8]) -> Option<(RecordKind, &'a [u8])> {
    use RecordKind::{Duplicated, Feedback, Plain, Shard};
    let (header, remainder) = payload.split_first_chunk()?;
    let header = usize::from(u16::from_le_bytes(*header));
    let (record, remainder) = remainder.split_at_checked(header % (1 << KIND_SHIFT))?;
    *payload = remainder;
    (header != 0).then_some(([Feedback, Plain, Duplicated, Shard][header >> KIND_SHIFT], record))
}

/// What a record is to its frame, which decides the packets that may hold it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Plain,
    /// A symbol. Its code assumes that it is lost independently of the others.
    LargePlain,
    FirstShard,
    DataShard,
    ParityShard,
}

/// The packet of each record, for one packet capacity.
#[derive(Default)]
struct Layout {
    /// Record bytes in each packet.
    fill_bytes: Vec<usize>,
    /// The packet index of each record from the front of the queue.
    packet_indexes: Vec<usize>,
}

impl Layout {
    fn get_segment_bytes(&self) -> usize {
        PACKET_OVERHEAD_BYTES + self.fill_bytes.iter().max().unwrap_or(&0)
    }

    fn get_wire_bytes(&self) -> usize {
        self.fill_bytes.split_last().map_or(0, |(last_bytes, others)| {
            others.len() * self.get_segment_bytes() + PACKET_OVERHEAD_BYTES + last_bytes
        })
    }

    /// Returns the cost per record byte, if `record_count` records wait.
    fn get_cost(&self, record_count: usize) -> f64 {
        let send_count = 1 + usize::from(self.packet_indexes.len() < record_count);
        let cost_bytes =
            self.get_wire_bytes() + self.fill_bytes.len() * PACKET_COST_BYTES + send_count * SEND_COST_BYTES;
        cost_bytes as f64 / self.fill_bytes.iter().sum::<usize>() as f64
    }

    /// Assigns packets to as many `records` as one send holds. `capacity_bytes` fits each of them.
    fn assign_packets<'a>(
        &mut self,
        capacity_bytes: usize,
        (copy_count, duplicated_bytes): (usize, usize),
        records: impl Iterator<Item = &'a (Role, Bytes)>,
    ) {
        let max_segment_bytes = PACKET_OVERHEAD_BYTES + capacity_bytes + FEEDBACK_RECORD_BYTES;
        // The feedback may need one more packet.
        let max_packet_count = (usize::from(MAX_UDP_PAYLOAD_BYTES) / max_segment_bytes).min(MAX_SEGMENTS - 1);
        self.packet_indexes.clear();
        self.fill_bytes.clear();
        self.fill_bytes.resize(copy_count, duplicated_bytes);
        // The packet in which the previous frame is complete.
        let mut first_index = 0;
        // The packet after that of the previous large plain frame.
        let mut large_index = 0;
        for (role, bytes) in records {
            let size_bytes = RECORD_HEADER_BYTES + bytes.len();
            let mut index = match (role, self.packet_indexes.last()) {
                (Role::DataShard | Role::ParityShard, Some(previous_index)) => previous_index + 1,
                (Role::LargePlain, _) => first_index.max(large_index),
                _ => first_index,
            };
            while self
                .fill_bytes
                .get(index)
                .is_some_and(|fill_bytes| fill_bytes + size_bytes > capacity_bytes)
            {
                index += 1;
            }
            if index == max_packet_count {
                return;
            }
            self.add_bytes(index, size_bytes);
            self.packet_indexes.push(index);
            if *role != Role::ParityShard {
                first_index = index;
            }
            if *role == Role::LargePlain {
                large_index = index + 1;
            }
        }
    }

    fn add_bytes(&mut self, index: usize, size_bytes: usize) {
        match self.fill_bytes.get_mut(index) {
            Some(fill_bytes) => *fill_bytes += size_bytes,
            None => self.fill_bytes.push(size_bytes),
        }
    }

    /// Returns the index of the emptiest packet. If that would exceed `max_capacity_bytes`, returns `None` if
    /// `may_omit`, and otherwise the index of a new packet.
    fn assign_feedback(&mut self, max_capacity_bytes: usize, may_omit: bool) -> Option<usize> {
        let index = (0..self.fill_bytes.len())
            .min_by_key(|index| self.fill_bytes[*index])
            .filter(|index| self.fill_bytes[*index] + FEEDBACK_RECORD_BYTES <= max_capacity_bytes)
            .or((!may_omit || self.fill_bytes.is_empty()).then_some(self.fill_bytes.len()))?;
        self.add_bytes(index, FEEDBACK_RECORD_BYTES);
        Some(index)
    }
}

/// The unencrypted packets of one send. All links share one, so that sending allocates nothing.
#[derive(Default)]
pub(crate) struct Packer {
    layout: Layout,
    candidate: Layout,
}

/// What the link's path allows and needs.
pub(crate) struct SendFormat {
    pub max_packet_bytes: usize,
    /// Whether to omit feedback that would need a further packet.
    pub may_omit_feedback: bool,
}

pub(crate) struct PackedSend {
    pub segment_bytes: usize,
    /// 0 without duplicated frames.
    pub copy_count: usize,
    pub has_feedback: bool,
}

/// Holds at most the caller's limit plus one frame. Frames are shared with the caller and between links.
#[derive(Default)]
pub(crate) struct RecordQueue {
    /// Each with the number of copies that it needs.
    duplicated_frames: VecDeque<(Bytes, usize)>,
    records: VecDeque<(Role, Bytes)>,
    duplicated_bytes: usize,
    record_bytes: usize,
}

impl RecordQueue {
    pub fn get_duplicated_bytes(&self) -> usize {
        self.duplicated_bytes
    }

    pub fn get_record_bytes(&self) -> usize {
        self.record_bytes
    }

    pub fn push_duplicated(&mut self, frame: Bytes, copy_count: usize) {
        self.duplicated_bytes += frame.len() + QUEUE_ENTRY_BYTES;
        self.duplicated_frames.push_back((frame, copy_count));
    }

    pub fn push_plain(&mut self, frame: Bytes) {
        let role = if frame.len() >= MIN_LARGE_DATAGRAM_BYTES { Role::LargePlain } else { Role::Plain };
        self.push_record(role, frame);
    }

    pub fn push_shards(&mut self, data: &[Bytes], parity: &[Bytes]) {
        for (index, shard) in data.iter().enumerate() {
            self.push_record(if index == 0 { Role::FirstShard } else { Role::DataShard }, shard.clone());
        }
        parity.iter().for_each(|shard| self.push_record(Role::ParityShard, shard.clone()));
    }

    /// Drops the frames that were queued for a larger MTU.
    pub fn drop_oversized_records(&mut self, max_packet_bytes: usize) {
        self.records.retain(|(_, bytes)| {
            let is_oversized = PACKET_OVERHEAD_BYTES + RECORD_HEADER_BYTES + bytes.len() > max_packet_bytes;
            self.record_bytes -= if is_oversized { bytes.len() + QUEUE_ENTRY_BYTES } else { 0 };
            !is_oversized
        });
    }

    fn push_record(&mut self, role: Role, bytes: Bytes) {
        self.record_bytes += bytes.len() + QUEUE_ENTRY_BYTES;
        self.records.push_back((role, bytes));
    }

    /// Returns the count and the record bytes of the first duplicated frames that fit one packet together.
    fn select_duplicated(&self, max_capacity_bytes: usize) -> (usize, usize) {
        let totals = self.duplicated_frames.iter().scan(0, |total_bytes, (frame, _)| {
            *total_bytes += RECORD_HEADER_BYTES + frame.len();
            Some(*total_bytes).filter(|total_bytes| *total_bytes <= max_capacity_bytes)
        });
        (1..).zip(totals).last().unwrap_or_default()
    }

    /// Leaves the cheapest layout in `packer.layout`: sharing packets with the duplicated frames pads the others.
    fn select_layout(
        &self,
        packer: &mut Packer,
        record_count: usize,
        (copy_count, duplicated_bytes): (usize, usize),
        max_capacity_bytes: usize,
    ) {
        let sizes =
            self.records.iter().take(record_count).map(|(_, bytes)| RECORD_HEADER_BYTES + bytes.len());
        let (mut total_bytes, mut largest_bytes, mut candidate_count) = (0, 0, 0);
        for size_bytes in sizes {
            if total_bytes > MAX_UDP_PAYLOAD_BYTES.into() {
                break;
            }
            total_bytes += size_bytes;
            largest_bytes = largest_bytes.max(size_bytes);
            candidate_count += 1;
        }
        let capacities = [largest_bytes.max(duplicated_bytes), largest_bytes + duplicated_bytes, usize::MAX];
        let mut lowest_cost = None;
        for capacity_bytes in capacities.map(|capacity_bytes| capacity_bytes.min(max_capacity_bytes)) {
            let records = self.records.iter().take(candidate_count);
            packer.candidate.assign_packets(capacity_bytes, (copy_count, duplicated_bytes), records);
            let cost = packer.candidate.get_cost(record_count);
            if lowest_cost.is_none_or(|lowest_cost| cost < lowest_cost) {
                lowest_cost = Some(cost);
                std::mem::swap(&mut packer.layout, &mut packer.candidate);
            }
        }
    }

    /// Moves one send's records into `packets`, leaving space for each packet's header and tag.
    ///
    /// Without `includes_records`, it takes only duplicated frames. `observe_record` sees every record written.
    pub fn pack_send(
        &mut self,
        packer: &mut Packer,
        includes_records: bool,
        feedback: Option<[u8; FEEDBACK_BYTES]>,
        SendFormat { max_packet_bytes, may_omit_feedback }: SendFormat,
        packets: &mut Vec<u8>,
        mut observe_record: impl FnMut(RecordKind, usize),
    ) -> PackedSend {
        let max_capacity_bytes = max_packet_bytes - PACKET_OVERHEAD_BYTES;
        let (duplicated_count, duplicated_bytes) = self.select_duplicated(max_capacity_bytes);
        let record_count = if includes_records { self.records.len() } else { 0 };
        let copy_counts = self.duplicated_frames.iter().take(duplicated_count).map(|(_, count)| *count);
        let copy_count = copy_counts.max().unwrap_or(0);
        self.select_layout(packer, record_count, (copy_count, duplicated_bytes), max_capacity_bytes);
        let layout = &mut packer.layout;
        let feedback = feedback.and_then(|feedback| {
            Some((layout.assign_feedback(max_capacity_bytes, may_omit_feedback)?, feedback))
        });
        let segment_bytes = layout.get_segment_bytes();
        packets.clear();
        packets.resize(layout.get_wire_bytes(), 0);
        layout.fill_bytes.fill(0);
        let mut write_record = |packet_index: usize, kind: RecordKind, bytes: &[u8]| {
            let fill_bytes = &mut layout.fill_bytes[packet_index];
            let target = &mut packets[packet_index * segment_bytes + HEADER_BYTES + *fill_bytes..];
            let header = (kind as u16) << KIND_SHIFT | bytes.len() as u16;
            target[..RECORD_HEADER_BYTES].copy_from_slice(&header.to_le_bytes());
            target[RECORD_HEADER_BYTES..][..bytes.len()].copy_from_slice(bytes);
            *fill_bytes += RECORD_HEADER_BYTES + bytes.len();
            observe_record(kind, bytes.len());
        };
        for (frame, _) in self.duplicated_frames.drain(..duplicated_count) {
            self.duplicated_bytes -= frame.len() + QUEUE_ENTRY_BYTES;
            (0..copy_count).for_each(|index| write_record(index, RecordKind::Duplicated, &frame));
        }
        let records = self.records.drain(..layout.packet_indexes.len());
        for ((role, bytes), index) in records.zip(&layout.packet_indexes) {
            self.record_bytes -= bytes.len() + QUEUE_ENTRY_BYTES;
            write_record(
                *index,
                if matches!(role, Role::Plain | Role::LargePlain) {
                    RecordKind::Plain
                } else {
                    RecordKind::Shard
                },
                &bytes,
            );
        }
        if let Some((index, feedback)) = feedback {
            write_record(index, RecordKind::Feedback, &feedback);
        }
        PackedSend { segment_bytes, copy_count, has_feedback: feedback.is_some() }
    }
}
