//! What the transport decodes itself: datagram packets, shards and stream frames. It keeps these modules private, so
//! they are compiled here again.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/stockade-transport/src/arrivals.rs"]
mod arrivals;
#[path = "../../crates/stockade-transport/src/cipher.rs"]
mod cipher;
#[path = "../../crates/stockade-transport/src/config.rs"]
mod config;
#[path = "../../crates/stockade-transport/src/datagram.rs"]
mod datagram;
#[path = "../../crates/stockade-transport/src/erasure.rs"]
mod erasure;
#[path = "../../crates/stockade-transport/src/feedback.rs"]
mod feedback;
#[path = "../../crates/stockade-transport/src/pacing.rs"]
mod pacing;
#[path = "../../crates/stockade-transport/src/packing.rs"]
mod packing;
#[path = "../../crates/stockade-transport/src/quota.rs"]
mod quota;
#[path = "../../crates/stockade-transport/src/reassembly.rs"]
mod reassembly;
#[path = "../../crates/stockade-transport/src/read_batch.rs"]
mod read_batch;
#[path = "../../crates/stockade-transport/src/route.rs"]
mod route;
#[path = "../../crates/stockade-transport/src/redundancy.rs"]
mod redundancy;
#[path = "../../crates/stockade-transport/src/shard.rs"]
mod shard;
#[path = "../../crates/stockade-transport/src/socket.rs"]
mod socket;
#[path = "../../crates/stockade-transport/src/stream.rs"]
mod stream;
#[path = "../../crates/stockade-transport/src/token_bucket.rs"]
mod token_bucket;

use std::time::{Duration, Instant};

use arbitrary::{Arbitrary, Result, Unstructured};
use bytes::Bytes;
use cipher::{HEADER_BYTES, Sealer};
use config::Limits;
use datagram::{Content, DatagramPath};
use quota::{ReadQuota, SendQuota};
use shard::{ShardDecoder, ShardEncoder};
use stockade_types::{Channel, MAX_PROTECTED_FRAME_BYTES, PACKET_OVERHEAD_BYTES, ReplicaId};

const SECRET: [u8; 32] = [1; 32];

/// An authenticated peer chooses the records, copy numbers and order of its packets, and edits some after sealing.
fn deliver_packets(input: &mut Unstructured) -> Result<()> {
    let (peer, limits, mut now) = (ReplicaId::from_index(0), Limits::default(), Instant::now());
    let (mut path, mut sealer) = (DatagramPath::new(peer, SECRET, SECRET, now), Sealer::new(peer, SECRET));
    let (mut read_quota, mut send_quota) =
        (ReadQuota::new(&limits, false, now), SendQuota::new(&limits, now));
    let mut packets = Vec::new();
    while !input.is_empty() {
        let operation: u8 = input.arbitrary()?;
        now += Duration::from_micros(1 << input.int_in_range(0..=32)?);
        if operation > 230 {
            // The peer's feedback refers to these sends.
            let channels = [Channel::Duplicated, Channel::Cumulative, Channel::Datagram, Channel::Protected];
            let channel = *input.choose(&channels)?;
            let frame = vec![0; input.int_in_range(0..=limits.get_max_frame_bytes(channel))?];
            let path_payload_bytes = input.int_in_range(1200..=1500)?;
            path.queue_frame(peer, channel, frame.into(), path_payload_bytes, &mut ShardEncoder::default());
            let (mut packer, mut output) = Default::default();
            path.write_send(
                &mut packer,
                input.arbitrary()?,
                Some(now),
                path_payload_bytes,
                &mut send_quota,
                &mut output,
            );
            path.take_black_hole_suspicion();
        } else if operation > 120 || packets.is_empty() {
            let payload = <&[u8]>::arbitrary(input)?;
            let mut packet = vec![0; PACKET_OVERHEAD_BYTES + payload.len()];
            packet[HEADER_BYTES..][..payload.len()].copy_from_slice(payload);
            for _ in 0..=usize::from(operation > 220) * 100 {
                packets.push(packet.clone());
                sealer.seal_packet(usize::from(operation % 7), packets.last_mut().unwrap());
            }
        } else {
            let mut packet: Vec<u8> = input.choose(&packets)?.clone();
            let edit = if operation < 20 { input.arbitrary()? } else { 0u8 };
            let index = input.choose_index(packet.len())?;
            packet[index] ^= edit;
            path.read_packet(&mut packet, now, &mut read_quota, now, |content| {
                assert_eq!(edit, 0, "an edited packet was accepted");
                if let Content::Frame(channel, frame) = content {
                    assert!(frame.len() <= limits.get_max_frame_bytes(channel));
                }
            });
        }
    }
    Ok(())
}

/// Chunks of a stream, in any order, yield the same frames as the whole stream.
fn deliver_stream(input: &mut Unstructured) -> Result<()> {
    const LIMIT_BYTES: usize = 200_000;
    let read_frames = |reader: &mut stream::FrameReader, mut chunk: &[u8], frames: &mut Vec<Bytes>| {
        while let Some(frame) = reader.read_frame(&mut chunk, LIMIT_BYTES).ok()? {
            frames.push(frame);
        }
        assert!(reader.get_partial_bytes() <= LIMIT_BYTES && reader.get_missing_bytes() <= LIMIT_BYTES);
        Some(())
    };
    let mut data = <&[u8]>::arbitrary(input)?.to_vec();
    data.extend(
        (0..input.int_in_range(0..=LIMIT_BYTES)? >> input.int_in_range(0..=12)?)
            .map(|index| (index / 251) as u8),
    );
    let (mut expected, mut actual, mut chunks, mut offset) = (Vec::new(), Vec::new(), Vec::new(), 0);
    read_frames(&mut Default::default(), &data, &mut expected);
    while offset < data.len() {
        let end = if input.is_empty() { data.len() } else { input.int_in_range(offset + 1..=data.len())? };
        chunks.insert(input.int_in_range(0..=chunks.len())?, offset..end);
        offset = end;
    }
    let (mut reassembler, mut reader) = (reassembly::Reassembler::default(), stream::FrameReader::default());
    chunks.into_iter().try_for_each(|range| {
        if reassembler.try_skip_chunk(range.start as u64, range.len()) {
            read_frames(&mut reader, &data[range], &mut actual)?;
        } else {
            reassembler.insert_chunk(range.start as u64, &data[range]);
        }
        std::iter::from_fn(|| reassembler.take_chunk(4096))
            .try_for_each(|chunk| read_frames(&mut reader, &chunk, &mut actual))
    });
    assert!(actual == expected);
    Ok(())
}

/// Drops, repeats, reorders and edits the shards of real frames. Without an edit, a delivered frame is intact.
fn deliver_shards(input: &mut Unstructured) -> Result<()> {
    let (mut encoder, mut decoder) = (ShardEncoder::default(), ShardDecoder::default());
    let (mut frames, mut shards, mut is_edited) = (Vec::<Bytes>::new(), Vec::<Bytes>::new(), false);
    while !input.is_empty() {
        let operation: u8 = input.arbitrary()?;
        if operation > 245 || shards.is_empty() {
            let length = input.int_in_range(1..=MAX_PROTECTED_FRAME_BYTES)? >> input.int_in_range(0..=5)?;
            let frame: Bytes = (0..length.max(1)).map(|index| (index / 7 + frames.len()) as u8).collect();
            let get_parity_count =
                *input.choose(&[erasure::get_parity_count, erasure::get_max_parity_count])?;
            shards.extend(
                encoder.encode_frame(ReplicaId::from_index(0), frame.clone(), get_parity_count).concat(),
            );
            frames.push(frame);
            continue;
        }
        let index = input.choose_index(shards.len())?;
        let mut shard =
            if operation < 200 { shards.swap_remove(index) } else { shards[index].clone() }.to_vec();
        if operation > 230 {
            // The header is at the start.
            let index = input.choose_index(shard.len().min(20))?;
            (shard[index], is_edited) = (input.arbitrary()?, true);
        }
        if let Some(frame) = decoder.decode_shard(&shard) {
            assert!(frame.len() <= MAX_PROTECTED_FRAME_BYTES && (is_edited || frames.contains(&frame)));
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    ShardDecoder::default().decode_shard(data);
    let mut input = Unstructured::new(data);
    if let Ok(deliver) = input.choose(&[deliver_shards, deliver_packets, deliver_stream]) {
        deliver(&mut input).ok();
    }
});
