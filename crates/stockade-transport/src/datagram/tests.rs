use stockade_types::{
    Channel::{Cumulative, Datagram, Duplicated, Protected},
    MAX_DATAGRAM_FRAME_BYTES,
};

use super::*;
use crate::{
    Limits,
    cipher::HEADER_BYTES,
    config::MAX_UDP_PAYLOAD_BYTES,
    redundancy::{LOSS_WINDOW_PACKETS, LOSSLESS_WINDOW_PACKETS, MAX_RARE_LOSSES, PARITY_WINDOW_PACKETS},
    socket::MAX_SEGMENTS,
};

type Send = Vec<Vec<u8>>;

fn create_frame(index: usize, size_bytes: usize) -> Bytes {
    index.to_le_bytes().into_iter().cycle().take(size_bytes).collect()
}

fn create_path() -> DatagramPath {
    DatagramPath::new(ReplicaId::from_index(0), [1; 32], [1; 32], Instant::now())
}

/// Returns the sends of one flush of frames with the given channels and sizes.
fn write_sends(frames: &[(Channel, usize)], path_payload_bytes: usize) -> Vec<Send> {
    let (mut path, mut encoder, now) = (create_path(), ShardEncoder::default(), Instant::now());
    for (index, (channel, size_bytes)) in frames.iter().enumerate() {
        path.queue_frame(
            ReplicaId::from_index(1),
            *channel,
            create_frame(index, *size_bytes),
            path_payload_bytes,
            &mut encoder,
        );
    }
    let (mut packer, mut quota) = (Packer::default(), SendQuota::new(&Limits::default(), now));
    let (mut sends, mut packets) = (Vec::new(), Vec::new());
    while path.get_queued_bytes(Datagram) + path.get_queued_bytes(Duplicated) > 0 {
        let segment_bytes =
            path.write_send(&mut packer, true, Some(now), path_payload_bytes, &mut quota, &mut packets);
        assert!(segment_bytes <= path_payload_bytes && packets.len().div_ceil(segment_bytes) <= MAX_SEGMENTS);
        assert!(packets.len() <= usize::from(MAX_UDP_PAYLOAD_BYTES) + 500);
        sends.push(packets.chunks(segment_bytes).map(<[u8]>::to_vec).collect());
    }
    sends
}

fn read_frames<'a>(packets: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<Bytes> {
    let (mut path, mut frames, now) = (create_path(), Vec::new(), Instant::now());
    let mut quota = ReadQuota::new(&Limits::default(), false, now);
    for packet in packets {
        path.read_packet(&mut packet.clone(), now, &mut quota, now, |content| {
            if let Content::Frame(_, frame) = content {
                frames.push(frame);
            }
        });
    }
    frames
}

fn create_block(symbol_count: usize) -> Vec<(Channel, usize)> {
    [vec![(Duplicated, 330)], vec![(Datagram, 1100); symbol_count]].concat()
}

#[test]
fn block_is_one_send_with_the_cheapest_layout() {
    // The status shares packets with a short slice, and has its own beside a long one or at a small MTU.
    for (symbol_count, path_payload_bytes, expected_packet_count, max_bytes) in [
        (0, 1472, 3, 1110),
        (1, 1472, 3, 3300),
        (4, 1472, 4, 5600),
        (40, 1472, 43, 48_500),
        (4, 1200, 7, 7900),
    ] {
        let sends = write_sends(&create_block(symbol_count), path_payload_bytes);
        let packet_counts: Vec<_> = sends.iter().map(Vec::len).collect();
        assert_eq!(packet_counts, [expected_packet_count], "symbol_count={symbol_count}");
        assert!(sends[0].concat().len() <= max_bytes, "{} > {max_bytes}", sends[0].concat().len());
    }
    let leader_frames = [create_block(12), vec![(Protected, 5000), (Protected, 100)]].concat();
    assert_eq!(write_sends(&leader_frames, 1472).len(), 1);
    assert_eq!(write_sends(&create_block(1400), 1472).len(), 1403usize.div_ceil(56));
}

#[test]
fn duplicated_frame_is_in_exactly_three_packets_and_arrives_once() {
    let status = create_frame(0, 330);
    for symbol_count in [0, 1, 4, 12, 40] {
        let packets = write_sends(&create_block(symbol_count), 1472).remove(0);
        let carriers = packets.iter().filter(|packet| read_frames([*packet]).contains(&status));
        assert_eq!(carriers.count(), 3, "symbol_count={symbol_count}");
        let frames = read_frames(packets.iter().rev().chain(&packets));
        assert_eq!(frames.iter().filter(|frame| **frame == status).count(), 1);
        assert_eq!(frames.len(), 1 + symbol_count);
    }
}

/// Sends a new frame of 300 bytes on `channel`.
fn write_status(path: &mut DatagramPath, channel: Channel) -> Send {
    let (mut quota, mut packets) = (SendQuota::new(&Limits::default(), Instant::now()), Vec::new());
    let frame = create_frame(path.feedback.sent_packets as usize, 300);
    path.queue_frame(ReplicaId::from_index(1), channel, frame, 1472, &mut ShardEncoder::default());
    let segment_bytes = path.write_send(&mut Packer::default(), true, None, 1472, &mut quota, &mut packets);
    packets.chunks(segment_bytes).map(<[u8]>::to_vec).collect()
}

#[test]
fn cumulative_frame_has_further_copies_for_one_window_after_a_loss() {
    let mut path = create_path();
    let single = write_status(&mut path, Cumulative);
    assert_eq!((single.len(), read_frames(&single).len()), (1, 1));
    path.feedback.lost_packets += 1;
    while path.feedback.sent_packets <= LOSSLESS_WINDOW_PACKETS {
        let expected_count = if path.feedback.sent_packets < LOSS_WINDOW_PACKETS { 3 } else { 2 };
        assert_eq!(write_status(&mut path, Cumulative).len(), expected_count);
    }
    assert_eq!(write_status(&mut path, Cumulative).len(), 1);
    assert_eq!(write_sends(&[(Cumulative, 300), (Duplicated, 100)], 1472)[0].len(), 3);
}

#[test]
fn large_frames_never_share_a_packet() {
    let packets = write_sends(&[(Datagram, 512); 4], 1472).remove(0);
    assert_eq!(packets.iter().map(|packet| read_frames([packet]).len()).collect::<Vec<_>>(), [1; 4]);
}

#[test]
fn frame_above_the_path_mtu_arrives_in_two_packets() {
    let frames = [(Datagram, MAX_DATAGRAM_FRAME_BYTES), (Datagram, 1175), (Datagram, 1174)];
    let packets = write_sends(&frames, 1200).concat();
    let expected: Vec<_> =
        frames.iter().enumerate().map(|(index, frame)| create_frame(index, frame.1)).collect();
    assert_eq!((packets.len(), read_frames(&packets)), (5, expected));
}

#[test]
fn feedback_that_needs_a_packet_waits_for_the_next_send_only() {
    let (mut path, mut encoder, now) = (create_path(), ShardEncoder::default(), Instant::now());
    let count_packets = |_| {
        let (mut quota, mut packets) = (SendQuota::new(&Limits::default(), now), Vec::new());
        let frame = create_frame(0, MAX_DATAGRAM_FRAME_BYTES);
        path.queue_frame(ReplicaId::from_index(1), Datagram, frame, 1472, &mut encoder);
        let segment_bytes =
            path.write_send(&mut Packer::default(), true, Some(now), 1472, &mut quota, &mut packets);
        packets.len().div_ceil(segment_bytes)
    };
    assert_eq!([(); 4].map(count_packets), [1, 2, 1, 2]);
}

#[test]
fn queued_frame_is_dropped_if_the_mtu_falls_below_it() {
    let (mut path, mut encoder) = (create_path(), ShardEncoder::default());
    path.queue_frame(ReplicaId::from_index(1), Datagram, create_frame(0, 1175), 1472, &mut encoder);
    path.drop_oversized_frames(1201);
    assert!(path.get_queued_bytes(Datagram) > 0);
    path.drop_oversized_frames(1200);
    assert_eq!(path.get_queued_bytes(Datagram), 0);
}

#[test]
fn duplicated_frame_has_two_copies_only_while_loss_is_rare() {
    let mut path = create_path();
    let write_status = |path: &mut DatagramPath| write_status(path, Duplicated);
    while path.feedback.sent_packets < LOSS_WINDOW_PACKETS {
        assert_eq!(write_status(&mut path).len(), 3);
    }
    path.feedback.lost_packets += MAX_RARE_LOSSES;
    let (first, second) = (write_status(&mut path), write_status(&mut path));
    assert_eq!([first.len(), second.len()], [2, 2]);
    assert_eq!(read_frames(second.iter().chain(&first)).len(), 2);
    assert_eq!(read_frames([&first[1], &second[0]]).len(), 2);
    path.feedback.lost_packets += MAX_RARE_LOSSES + 1;
    assert_eq!(write_status(&mut path).len(), 3);
}

#[test]
fn random_frames_arrive_in_order_and_only_plain_ones_depend_on_a_single_packet() {
    let mut random_state = 1usize;
    let mut generate_below = |limit: usize| {
        random_state = random_state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (random_state >> 33) % limit
    };
    for iteration in 0..100 {
        let generate_frame = |_| {
            let (channel, max_bytes) =
                [(Datagram, 1100), (Duplicated, 1100), (Protected, 9000)][generate_below(3)];
            (channel, 8 + (generate_below(max_bytes - 7) >> generate_below(4)))
        };
        let frames: Vec<_> = (0..1 + iteration).map(generate_frame).collect();
        let packets = write_sends(&frames, [1200, 1472][iteration % 2]).concat();
        let select_frames = |received: &[Bytes], channels: &[Channel]| {
            let indexes = received.iter().map(|frame| usize::from(frame[0]));
            indexes.filter(|index| channels.contains(&frames[*index].0)).collect::<Vec<_>>()
        };
        let expected: Vec<_> =
            frames.iter().enumerate().map(|(index, frame)| create_frame(index, frame.1)).collect();
        let received = read_frames(&packets);
        assert!(received.iter().all(|frame| expected.contains(frame)));
        for channels in [&[Duplicated][..], &[Datagram, Protected]] {
            assert_eq!(select_frames(&received, channels), select_frames(&expected, channels));
        }
        let lost_index = generate_below(packets.len());
        let received = read_frames(packets[..lost_index].iter().chain(&packets[lost_index + 1..]));
        let mut redundant_indexes = select_frames(&received, &[Duplicated, Protected]);
        redundant_indexes.sort_unstable();
        assert_eq!(redundant_indexes, select_frames(&expected, &[Duplicated, Protected]));
    }
}

#[test]
fn malformed_records_of_an_authenticated_peer_yield_no_oversized_frame() {
    let (mut path, mut sealer, now) =
        (create_path(), Sealer::new(ReplicaId::from_index(0), [1; 32]), Instant::now());
    let mut quota = ReadQuota::new(&Limits::default(), false, now);
    let mut frame_count = 0;
    // Every kind with every length up to beyond the packet's end, followed by further arbitrary headers.
    for header in (0..4u16).flat_map(|kind| (0..1500).map(move |length| kind << 14 | length)) {
        let mut packet =
            create_frame(usize::from(header).wrapping_mul(0x9e37_79b9_7f4a_7c15), MAX_PACKET_BYTES).to_vec();
        packet[HEADER_BYTES..][..2].copy_from_slice(&header.to_le_bytes());
        sealer.seal_packet(usize::from(header % 4), &mut packet);
        path.read_packet(&mut packet, now, &mut quota, now, |content| {
            if let Content::Frame(_, frame) = content {
                assert!(frame.len() <= MAX_DATAGRAM_FRAME_BYTES, "header={header}");
                frame_count += 1;
            }
        });
    }
    assert!(frame_count > 1100, "frame_count={frame_count}");
    assert_eq!((path.feedback.delivered_bytes, path.feedback.lost_packets), (0, 0), "nothing was sent");
}

#[test]
fn protected_frame_survives_twice_the_losses_only_while_the_link_is_lossy() {
    let (mut path, mut packer, mut encoder, now) =
        (create_path(), Packer::default(), ShardEncoder::default(), Instant::now());
    let mut count_frames = |new_lost_packets: u64| {
        let (mut quota, mut packets) = (SendQuota::new(&Limits::default(), now), Vec::new());
        path.feedback.sent_packets += PARITY_WINDOW_PACKETS;
        path.feedback.lost_packets += new_lost_packets;
        path.queue_frame(ReplicaId::from_index(1), Protected, create_frame(1, 17_000), 1472, &mut encoder);
        let segment_bytes = path.write_send(&mut packer, true, None, 1472, &mut quota, &mut packets);
        read_frames(&packets.chunks(segment_bytes).skip(8).map(<[u8]>::to_vec).collect::<Vec<_>>()).len()
    };
    assert_eq!([5, 30, 5].map(&mut count_frames), [0, 1, 0]);
}
