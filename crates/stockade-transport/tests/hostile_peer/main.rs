//! The memory bound holds against a member that misbehaves inside QUIC. This binary counts its allocations.

mod raw_peer;
#[allow(dead_code)]
#[path = "../../src/tls.rs"]
mod tls;

use std::time::Duration;

use raw_peer::{PEER, RawPeer, encode_integers};
use stockade_transport::{Limits, MemoryBound, TransportConfig};
use stockade_types::Channel;

const PATH_CHALLENGE: [u8; 9] = [0x1a, 0, 0, 0, 0, 0, 0, 0, 0];

/// Small windows and no rate limits, so that growth shows within a second.
fn create_limits() -> Limits {
    Limits {
        peer_bytes_per_s: u64::MAX,
        peer_packets_per_s: u64::MAX,
        max_frame_bytes: 256 << 10,
        window_bytes: 512 << 10,
        max_udp_payload_bytes: 1200,
        idle_timeout: Duration::from_secs(3600),
        ..Limits::default()
    }
}

/// Checks the peak heap memory of `misbehave`, and returns whether the link survived.
#[track_caller]
fn check_memory_bound(misbehave: impl FnOnce(&mut RawPeer)) -> bool {
    let mut peer = RawPeer::connect(&create_limits());
    let peak_bytes = allocation_counter::measure(|| misbehave(&mut peer)).bytes_max as usize;
    let max_bytes = MemoryBound::from_limits(&create_limits()).receive_bytes_per_peer;
    assert!(peak_bytes <= max_bytes, "peak_bytes {peak_bytes} exceeds max_bytes {max_bytes}");
    peer.is_connected
}

/// Encodes a STREAM frame of the dialer's stream `stream_index`.
fn encode_stream_frame(stream_index: u32, offset: u32, size_bytes: u32) -> Vec<u8> {
    [vec![0x0e], encode_integers(&[4 * stream_index + 2, offset, size_bytes]), vec![0; size_bytes as usize]]
        .concat()
}

fn encode_acknowledgement(packet_number: u32) -> Vec<u8> {
    [vec![0x02], encode_integers(&[packet_number, 0, 0, 0])].concat()
}

/// Each compaction of quinn's reassembly copies the small chunks and one larger one, which keeps the copy alive.
#[test]
fn repeated_compactions_behind_a_gap_keep_no_buffers() {
    let is_connected = check_memory_bound(|peer| {
        for index in 0..880 {
            let frame = encode_stream_frame(0, 1 + 130 * index, if index < 480 { 127 } else { 129 });
            // quinn does not copy a chunk that fills its packet, so the packet has padding.
            peer.send_packet(&[frame, vec![0; 100]].concat());
            if index >= 480 {
                peer.send_packet(&encode_stream_frame(0, 1, 1).repeat(128));
            }
        }
    });
    assert!(is_connected, "880 gaps are within the limits");
}

#[test]
fn tiny_chunks_between_gaps_end_the_link() {
    assert!(!check_memory_bound(|peer| {
        for first_index in (0..150_000).step_by(100) {
            let frames =
                (first_index..first_index + 100).map(|index| encode_stream_frame(0, 1 + 2 * index, 1));
            peer.send_packet(&frames.collect::<Vec<_>>().concat());
        }
    }));
}

#[test]
fn data_behind_a_gap_gets_no_more_than_a_window() {
    assert!(!check_memory_bound(|peer| {
        (0..6000).for_each(|index| peer.send_packet(&encode_stream_frame(0, 1 + 1000 * index, 1000)));
    }));
}

#[test]
fn packets_that_wait_for_overtaken_ones_share_the_window_with_stream_data() {
    let mut peer = RawPeer::connect(&create_limits());
    // A late packet opens the reordering window.
    peer.send_sequenced_packet(2, &[0x01]);
    std::thread::sleep(Duration::from_millis(20));
    peer.send_sequenced_packet(1, &[0x01]);
    let allocations = allocation_counter::measure(|| {
        (0..380).for_each(|index| peer.send_packet(&encode_stream_frame(0, 1 + 1000 * index, 1000)));
        (2..500).for_each(|index| peer.send_sequenced_packet(2 * index, &[0; 60_000]));
    });
    // The window, its slack and the copies of one packet. Separate buffers would hold 380,000 bytes more.
    assert!(peer.is_connected && allocations.bytes_max < 1_050_000, "{allocations:?}");
}

/// Each frame is just over half complete, where a buffer that doubles holds twice its content.
#[test]
fn incomplete_frames_hold_little_more_than_their_bytes() {
    const FRAME_BYTES: u32 = 2 << 20;
    let mut peer = RawPeer::connect(&Limits { max_frame_bytes: FRAME_BYTES as usize, ..create_limits() });
    let allocations = allocation_counter::measure(|| {
        for stream_index in 2..4 {
            let prefix = encode_integers(&[4 * stream_index + 2, 0, 4]);
            peer.send_packet(&[&[0x0e], &prefix[..], &FRAME_BYTES.to_le_bytes()].concat());
            (0..1100).for_each(|index| {
                peer.send_packet(&encode_stream_frame(stream_index, 4 + 1000 * index, 1000))
            });
        }
    });
    assert!(peer.is_connected && (2_200_000..2_800_000).contains(&allocations.bytes_max), "{allocations:?}");
}

#[test]
fn records_of_unacknowledged_packets_are_bounded() {
    assert!(!check_memory_bound(|peer| {
        for index in 0..30_000 {
            peer.send_packet(&PATH_CHALLENGE);
            // Acknowledging an old packet is progress, and declares no later packet lost.
            if index % 1000 == 999 {
                peer.send_packet(&encode_acknowledgement(10 + index / 1000));
            }
        }
    }));
}

#[test]
fn retiring_connection_ids_without_end_closes_the_link() {
    assert!(!check_memory_bound(|peer| {
        // The peer's own packets use connection id 0.
        (1..1000).for_each(|sequence| peer.send_packet(&[vec![0x19], encode_integers(&[sequence])].concat()));
    }));
}

#[test]
fn tiny_frames_to_a_peer_that_acknowledges_nothing_stay_in_the_bounded_queue() {
    assert!(check_memory_bound(|peer| {
        for _ in 0..200 {
            (0..1000).for_each(|_| _ = peer.target.send_frame(PEER, Channel::Control, bytes::Bytes::new()));
            peer.run_target();
        }
    }));
}

#[test]
fn large_frames_on_every_stream_stay_within_the_send_bound() {
    let mut peer = RawPeer::connect(&create_limits());
    let allocations = allocation_counter::measure(|| {
        for channel in
            [Channel::Sync, Channel::Bulk, Channel::Repair, Channel::Batch, Channel::Control].repeat(50)
        {
            peer.target.send_frame(PEER, channel, vec![0; 250_000].into());
            peer.run_target();
        }
    });
    let max_bytes = MemoryBound::from_limits(&create_limits()).send_bytes_per_peer as i64;
    assert!((max_bytes / 2..max_bytes).contains(&allocations.bytes_current), "{allocations:?}");
}
