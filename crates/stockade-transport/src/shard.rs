//! Splits protected frames into shards, and reassembles them.
//!
//! ```text
//! sequence u64 | frame_bytes u32 | data_count u8 | shard_index u8 | shard     (little endian)
//! ```
//!
//! Invariant: a protected frame is delivered at most once. Memory: [`MAX_PARTIAL_BYTES`] and [`MAX_TRACKED_FRAMES`]
//! per link.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use stockade_types::{MAX_DUPLICATED_FRAME_BYTES, MAX_PROTECTED_FRAME_BYTES, MemberSet, ReplicaId};

use crate::erasure::{self, MAX_DATA_SHARDS};

pub(crate) const SHARD_HEADER_BYTES: usize = 14;
/// A shard fits a packet on every path.
const MAX_SHARD_BYTES: usize = 1086;
const _: () = assert!(SHARD_HEADER_BYTES + MAX_SHARD_BYTES <= MAX_DUPLICATED_FRAME_BYTES);
const MAX_TRACKED_FRAMES: usize = 256;
pub(crate) const MAX_PARTIAL_BYTES: usize = 4 * MAX_PROTECTED_FRAME_BYTES;
const _: () = assert!(MAX_PROTECTED_FRAME_BYTES.div_ceil(MAX_SHARD_BYTES) <= MAX_DATA_SHARDS);

/// The shards of one protected frame.
#[derive(Default)]
pub(crate) struct Shards {
    pub data: Vec<Bytes>,
    pub parity: Vec<Bytes>,
}

fn get_data_count(frame_bytes: usize) -> usize {
    frame_bytes.div_ceil(MAX_SHARD_BYTES).max(1)
}

/// Encodes protected frames, and keeps the last encoding so that a broadcast is encoded once.
#[derive(Default)]
pub(crate) struct ShardEncoder {
    protected_frame: Bytes,
    shards: Shards,
    /// A repeated send to one of these gets a new sequence number, so that it is delivered again.
    recipients: MemberSet,
    sequence: u64,
}

impl ShardEncoder {
    /// Splits `frame` evenly, and returns its data and its parity shards. `get_parity_count` takes the data count.
    pub fn encode_frame(
        &mut self,
        peer: ReplicaId,
        frame: Bytes,
        get_parity_count: fn(usize) -> usize,
    ) -> [&[Bytes]; 2] {
        let parity_count = get_parity_count(get_data_count(frame.len()));
        let is_cached = self.sequence > 0 && is_same_buffer(&frame, &self.protected_frame);
        if !is_cached || self.recipients.contains(peer) {
            self.sequence += 1;
            self.shards = Shards::default();
            self.protected_frame = frame;
            self.recipients = MemberSet::EMPTY;
        }
        if self.shards.data.is_empty() || self.shards.parity.len() < parity_count {
            self.shards = split_frame(self.sequence, &self.protected_frame, parity_count);
        }
        self.recipients.insert(peer);
        [&self.shards.data, &self.shards.parity[..parity_count]]
    }
}

/// The cache holds a reference to its frame, so the address cannot have been reused.
fn is_same_buffer(left: &Bytes, right: &Bytes) -> bool {
    std::ptr::eq::<[u8]>(&**left, &**right)
}

fn split_frame(sequence: u64, frame: &[u8], parity_count: usize) -> Shards {
    let data_count = get_data_count(frame.len());
    let shard_bytes = frame.len().div_ceil(data_count);
    let create_shard = |shard_index: usize| {
        let mut record = BytesMut::with_capacity(SHARD_HEADER_BYTES + shard_bytes);
        record.put_u64_le(sequence);
        record.put_u32_le(frame.len() as u32);
        record.put_slice(&[data_count as u8, shard_index as u8]);
        let remainder = frame.get(shard_index * shard_bytes..).unwrap_or_default();
        record.put_slice(&remainder[..remainder.len().min(shard_bytes)]);
        record.resize(SHARD_HEADER_BYTES + shard_bytes, 0);
        record
    };
    let data: Vec<Bytes> = (0..data_count).map(|index| create_shard(index).freeze()).collect();
    if data_count == 1 {
        return Shards { parity: vec![data[0].clone(); parity_count], data };
    }
    let create_parity = |parity_index| {
        let mut record = create_shard(data_count + parity_index);
        let parity = &mut record[SHARD_HEADER_BYTES..];
        parity.fill(0);
        erasure::add_parity(parity, parity_index, frame);
        record.freeze()
    };
    Shards { data, parity: (0..parity_count).map(create_parity).collect() }
}

struct PartialFrame {
    frame_bytes: usize,
    data_count: usize,
    received_mask: u128,
    data: Vec<u8>,
    parities: Vec<(usize, Vec<u8>)>,
}

#[derive(Default)]
pub(crate) struct ShardDecoder {
    /// Recent frames by sequence number; `None` once delivered.
    frames: BTreeMap<u64, Option<Box<PartialFrame>>>,
    /// Frames up to this sequence number are no longer tracked, so their shards are ignored.
    evicted_sequence: u64,
    partial_bytes: usize,
}

impl ShardDecoder {
    /// Returns the frame that `shard` completes. Malformed and redundant shards are ignored.
    pub fn decode_shard(&mut self, shard: &[u8]) -> Option<Bytes> {
        let frame = self.insert_shard(shard);
        self.evict_frames();
        frame
    }

    fn insert_shard(&mut self, mut shard: &[u8]) -> Option<Bytes> {
        let sequence = shard.try_get_u64_le().ok()?;
        let frame_bytes = shard.try_get_u32_le().ok()? as usize;
        let data_count = usize::from(shard.try_get_u8().ok()?);
        let shard_index = usize::from(shard.try_get_u8().ok()?);
        let is_valid = sequence > self.evicted_sequence
            && frame_bytes <= MAX_PROTECTED_FRAME_BYTES
            && data_count == get_data_count(frame_bytes)
            && shard_index < data_count + erasure::get_max_parity_count(data_count)
            && shard.len() == frame_bytes.div_ceil(data_count);
        if !is_valid {
            return None;
        }
        if data_count == 1 {
            let std::collections::btree_map::Entry::Vacant(entry) = self.frames.entry(sequence) else {
                return None;
            };
            entry.insert(None);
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

    fn split_frame(sequence: u64, frame: &[u8]) -> Shards {
        super::split_frame(sequence, frame, erasure::get_max_parity_count(get_data_count(frame.len())))
    }

    fn decode_all(decoder: &mut ShardDecoder, records: impl IntoIterator<Item = Bytes>) -> Vec<Bytes> {
        records.into_iter().filter_map(|record| decoder.decode_shard(&record)).collect()
    }

    #[test]
    fn any_sufficient_subset_of_shards_delivers_the_frame_once() {
        let mut random_state = 1usize;
        let sizes = [0, 1, 1086, 1087, 3299, 5000, 20_000, 50_001, MAX_PROTECTED_FRAME_BYTES];
        let parity_rules = [erasure::get_parity_count, erasure::get_max_parity_count];
        for (size_bytes, get_parity_count) in
            parity_rules.into_iter().flat_map(|rule| sizes.map(|size| (size, rule)))
        {
            let frame = create_frame(size_bytes);
            let data_count = get_data_count(size_bytes);
            let Shards { data, parity } = super::split_frame(1, &frame, get_parity_count(data_count));
            for iteration in 0..50 {
                let mut shards = [&data[..], &parity].concat();
                shards.sort_by_cached_key(|_| {
                    random_state = random_state.wrapping_mul(1_103_515_245).wrapping_add(12345);
                    random_state >> 16
                });
                let mut decoder = ShardDecoder::default();
                let sufficient = decode_all(&mut decoder, shards[..data_count].to_vec());
                assert!(sufficient == [frame.clone()], "size_bytes={size_bytes}, iteration={iteration}");
                assert!(decode_all(&mut decoder, shards).is_empty());
            }
        }
    }

    #[test]
    fn incomplete_frames_are_evicted_and_never_delivered_twice() {
        let frame = create_frame(30_000);
        let mut decoder = ShardDecoder::default();
        assert_eq!(decode_all(&mut decoder, split_frame(1, &frame).data).len(), 1);
        for sequence in 2..50 {
            assert!(decoder.decode_shard(&split_frame(sequence, &frame).data[0]).is_none());
            assert!(decoder.partial_bytes <= MAX_PARTIAL_BYTES);
        }
        assert!(decode_all(&mut decoder, split_frame(1, &frame).data).is_empty());
        for sequence in 50..1000 {
            assert_eq!(decode_all(&mut decoder, split_frame(sequence, b"frame").data).len(), 1);
        }
        assert_eq!((decoder.frames.len(), decoder.partial_bytes), (MAX_TRACKED_FRAMES, 0));
    }

    #[test]
    fn corrupted_headers_keep_the_memory_bound() {
        let Shards { data, parity } = split_frame(1, &create_frame(5000));
        for byte_index in 0..SHARD_HEADER_BYTES {
            for value in 0..=255 {
                let mut corrupted = data[0].to_vec();
                corrupted[byte_index] = value;
                let truncated = data[0].slice(..byte_index);
                let records = [corrupted.into(), truncated].into_iter().chain([&data[1..], &parity].concat());
                let mut decoder = ShardDecoder::default();
                assert!(decode_all(&mut decoder, records).len() <= 2);
                assert!(decoder.partial_bytes <= MAX_PARTIAL_BYTES);
            }
        }
    }
}
