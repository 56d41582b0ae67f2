//! Wire format of the two unreliable channels, and reassembly of protected frames.
//!
//! ```text
//! plain:  0 | frame
//! shard:  1 | sequence u64 | frame_bytes u32 | data_count u8 | shard_index u8 | shard     (little endian)
//! ```
//!
//! Invariant: a protected frame is delivered at most once. Its parity shards follow its data shards, in other
//! packets. Memory: [`MAX_PARTIAL_BYTES`] and [`MAX_TRACKED_FRAMES`] per link.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use stockade_types::{MAX_DATAGRAM_FRAME_BYTES, MAX_PROTECTED_FRAME_BYTES, MemberSet, ReplicaId};

use crate::erasure::{self, MAX_DATA_SHARDS};

const PLAIN_KIND: u8 = 0;
const SHARD_KIND: u8 = 1;
const SHARD_HEADER_BYTES: usize = 15;
/// Fits the smallest QUIC packet.
const MIN_SHARD_LIMIT_BYTES: usize = 1100;
const MAX_TRACKED_FRAMES: usize = 256;
pub(crate) const MAX_PARTIAL_BYTES: usize = 4 * MAX_PROTECTED_FRAME_BYTES;
const _: () = assert!(MAX_PROTECTED_FRAME_BYTES.div_ceil(MIN_SHARD_LIMIT_BYTES) <= MAX_DATA_SHARDS);

/// The datagrams of one protected frame.
#[derive(Default)]
pub(crate) struct Shards {
    pub data: Vec<Bytes>,
    pub parity: Vec<Bytes>,
}

pub(crate) fn encode_plain(frame: &[u8]) -> Bytes {
    [&[PLAIN_KIND], frame].concat().into()
}

/// Encodes protected frames, and keeps the last encoding so that a broadcast is encoded once.
#[derive(Default)]
pub(crate) struct DatagramEncoder {
    protected_frame: Bytes,
    shards: Shards,
    /// A repeated send to one of these gets a new sequence number, so that it is delivered again.
    recipients: MemberSet,
    sequence: u64,
}

impl DatagramEncoder {
    /// Splits `frame` evenly. Several shards are each over half of `max_datagram_bytes`, so no two share a packet.
    pub fn encode_protected(&mut self, peer: ReplicaId, frame: Bytes, max_datagram_bytes: usize) -> &Shards {
        let shard_limit_bytes =
            max_datagram_bytes.saturating_sub(SHARD_HEADER_BYTES).max(MIN_SHARD_LIMIT_BYTES);
        let data_count = frame.len().div_ceil(shard_limit_bytes).max(1);
        let is_cached = is_same_buffer(&frame, &self.protected_frame) && self.shards.data.len() == data_count;
        if !is_cached || self.recipients.contains(peer) {
            self.sequence += 1;
            self.shards = split_frame(self.sequence, &frame, data_count);
            self.protected_frame = frame;
            self.recipients = MemberSet::EMPTY;
        }
        self.recipients.insert(peer);
        &self.shards
    }
}

/// The cache holds a reference to its frame, so the address cannot have been reused.
fn is_same_buffer(left: &Bytes, right: &Bytes) -> bool {
    std::ptr::eq::<[u8]>(&**left, &**right)
}

fn split_frame(sequence: u64, frame: &[u8], data_count: usize) -> Shards {
    let shard_bytes = frame.len().div_ceil(data_count);
    let create_shard = |shard_index: usize| {
        let mut datagram = BytesMut::with_capacity(SHARD_HEADER_BYTES + shard_bytes);
        datagram.put_u8(SHARD_KIND);
        datagram.put_u64_le(sequence);
        datagram.put_u32_le(frame.len() as u32);
        datagram.put_slice(&[data_count as u8, shard_index as u8]);
        let remainder = frame.get(shard_index * shard_bytes..).unwrap_or_default();
        datagram.put_slice(&remainder[..remainder.len().min(shard_bytes)]);
        datagram.resize(SHARD_HEADER_BYTES + shard_bytes, 0);
        datagram
    };
    let data: Vec<Bytes> = (0..data_count).map(|index| create_shard(index).freeze()).collect();
    if data_count == 1 {
        return Shards { parity: data.clone(), data };
    }
    let create_parity = |parity_index| {
        let mut datagram = create_shard(data_count + parity_index);
        let parity = &mut datagram[SHARD_HEADER_BYTES..];
        parity.fill(0);
        erasure::add_parity(parity, parity_index, frame);
        datagram.freeze()
    };
    Shards { data, parity: (0..erasure::get_parity_count(data_count)).map(create_parity).collect() }
}

pub(crate) enum Decoded {
    Plain(Bytes),
    Protected(Bytes),
}

struct PartialFrame {
    frame_bytes: usize,
    data_count: usize,
    received_mask: u128,
    data: Vec<u8>,
    parities: Vec<(usize, Vec<u8>)>,
}

#[derive(Default)]
pub(crate) struct DatagramDecoder {
    /// Recent frames by sequence number; `None` once delivered.
    frames: BTreeMap<u64, Option<Box<PartialFrame>>>,
    /// Frames up to this sequence number are no longer tracked, so their shards are ignored.
    evicted_sequence: u64,
    partial_bytes: usize,
}

impl DatagramDecoder {
    /// Returns the frame that `datagram` completes. Malformed and redundant datagrams are ignored.
    pub fn decode(&mut self, mut datagram: Bytes) -> Option<Decoded> {
        match datagram.try_get_u8().ok()? {
            PLAIN_KIND if datagram.len() <= MAX_DATAGRAM_FRAME_BYTES => Some(Decoded::Plain(datagram)),
            SHARD_KIND => {
                let frame = self.insert_shard(&datagram);
                self.evict_frames();
                frame.map(Decoded::Protected)
            }
            _ => None,
        }
    }

    fn insert_shard(&mut self, mut shard: &[u8]) -> Option<Bytes> {
        let sequence = shard.try_get_u64_le().ok()?;
        let frame_bytes = shard.try_get_u32_le().ok()? as usize;
        let data_count = usize::from(shard.try_get_u8().ok()?);
        let shard_index = usize::from(shard.try_get_u8().ok()?);
        let is_valid = sequence > self.evicted_sequence
            && frame_bytes <= MAX_PROTECTED_FRAME_BYTES
            && (1..=frame_bytes.div_ceil(MIN_SHARD_LIMIT_BYTES).max(1)).contains(&data_count)
            && shard_index < data_count + erasure::get_parity_count(data_count)
            && shard.len() == frame_bytes.div_ceil(data_count);
        if !is_valid {
            return None;
        }
        if data_count == 1 {
            let std::collections::btree_map::Entry::Vacant(entry) = self.frames.entry(sequence) else {
                return None;
            };
            entry.insert(None);
            // A slice would keep the whole packet allocated for as long as the application keeps the frame.
            return Some(Bytes::copy_from_slice(shard));
        }
        let slot = self.frames.entry(sequence).or_insert_with(|| {
            self.partial_bytes += frame_bytes;
            let data = vec![0; data_count * shard.len()];
            Some(Box::new(PartialFrame {
                frame_bytes,
                data_count,
                received_mask: 0,
                data,
                parities: Vec::new(),
            }))
        });
        let partial = slot.as_mut()?;
        let is_duplicate = partial.received_mask >> shard_index & 1 == 1;
        if is_duplicate || (partial.frame_bytes, partial.data_count) != (frame_bytes, data_count) {
            return None;
        }
        partial.received_mask |= 1 << shard_index;
        match shard_index.checked_sub(data_count) {
            None => partial.data[shard_index * shard.len()..][..shard.len()].copy_from_slice(shard),
            Some(parity_index) => partial.parities.push((parity_index, shard.to_vec())),
        }
        if (partial.received_mask.count_ones() as usize) < data_count {
            return None;
        }
        let PartialFrame { received_mask, mut data, parities, .. } = *slot.take()?;
        self.partial_bytes -= frame_bytes;
        let missing_indexes: Vec<usize> =
            (0..data_count).filter(|index| received_mask >> index & 1 == 0).collect();
        erasure::restore_shards(&mut data, &missing_indexes, parities);
        data.truncate(frame_bytes);
        Some(data.into())
    }

    fn evict_frames(&mut self) {
        while (self.frames.len() > MAX_TRACKED_FRAMES || self.partial_bytes > MAX_PARTIAL_BYTES)
            && let Some((sequence, partial)) = self.frames.pop_first()
        {
            self.evicted_sequence = sequence;
            self.partial_bytes -= partial.map_or(0, |partial| partial.frame_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_frame(size_bytes: usize) -> Vec<u8> {
        (0..size_bytes).map(|index| (index.wrapping_mul(2654435761) >> 11) as u8).collect()
    }

    fn decode_all(decoder: &mut DatagramDecoder, datagrams: impl IntoIterator<Item = Bytes>) -> Vec<Bytes> {
        let decoded = datagrams.into_iter().filter_map(|datagram| decoder.decode(datagram));
        decoded.map(|(Decoded::Plain(frame) | Decoded::Protected(frame))| frame).collect()
    }

    #[test]
    fn any_sufficient_subset_of_shards_delivers_the_frame_once() {
        let mut random_state = 1usize;
        for size_bytes in [0, 1, 1100, 1101, 3299, 5000, 20_000, 50_001, MAX_PROTECTED_FRAME_BYTES] {
            let frame = create_frame(size_bytes);
            let data_count = size_bytes.div_ceil(MIN_SHARD_LIMIT_BYTES).max(1);
            let Shards { data, parity } = split_frame(1, &frame, data_count);
            for iteration in 0..50 {
                let mut shards = [&data[..], &parity].concat();
                shards.sort_by_cached_key(|_| {
                    random_state = random_state.wrapping_mul(1_103_515_245).wrapping_add(12345);
                    random_state >> 16
                });
                let mut decoder = DatagramDecoder::default();
                let sufficient = decode_all(&mut decoder, shards[..data_count].to_vec());
                assert!(sufficient == [frame.clone()], "size_bytes={size_bytes}, iteration={iteration}");
                assert!(decode_all(&mut decoder, shards).is_empty());
            }
        }
    }

    #[test]
    fn incomplete_frames_are_evicted_and_never_delivered_twice() {
        let frame = create_frame(30_000);
        let mut decoder = DatagramDecoder::default();
        assert_eq!(decode_all(&mut decoder, split_frame(1, &frame, 28).data).len(), 1);
        for sequence in 2..50 {
            assert!(decoder.decode(split_frame(sequence, &frame, 28).data[0].clone()).is_none());
            assert!(decoder.partial_bytes <= MAX_PARTIAL_BYTES);
        }
        assert!(decode_all(&mut decoder, split_frame(1, &frame, 28).data).is_empty());
        for sequence in 50..1000 {
            assert_eq!(decode_all(&mut decoder, split_frame(sequence, b"frame", 1).data).len(), 1);
        }
        assert_eq!((decoder.frames.len(), decoder.partial_bytes), (MAX_TRACKED_FRAMES, 0));
    }

    #[test]
    fn corrupted_headers_keep_the_memory_bound() {
        let Shards { data, parity } = split_frame(1, &create_frame(5000), 5);
        for byte_index in 0..SHARD_HEADER_BYTES {
            for value in 0..=255 {
                let mut corrupted = data[0].to_vec();
                corrupted[byte_index] = value;
                let truncated = data[0].slice(..byte_index);
                let datagrams =
                    [corrupted.into(), truncated].into_iter().chain([&data[1..], &parity].concat());
                let mut decoder = DatagramDecoder::default();
                assert!(decode_all(&mut decoder, datagrams).len() <= 2);
                assert!(decoder.partial_bytes <= MAX_PARTIAL_BYTES);
            }
        }
    }
}
