use std::{
    net::UdpSocket,
    time::{Duration, Instant},
};

use stockade_test_support::Conditions;
use stockade_transport::{Limits, MemoryBound};
use stockade_types::{Channel, ReplicaId};

use crate::group::{Group, Replica, create_config, create_frame};

fn create_unlimited() -> Limits {
    Limits {
        peer_bytes_per_s: u64::MAX,
        peer_packets_per_s: u64::MAX,
        peer_datagrams_per_s: u64::MAX,
        peer_handshakes_per_s: u64::MAX,
        uplink_bytes_per_s: u64::MAX,
        sync_bytes_per_s: u64::MAX,
        ..Limits::default()
    }
}

#[test]
fn datagram_flood_is_limited_and_leaves_other_members_alone() {
    let start = Instant::now();
    let limits = Limits { peer_packets_per_s: 400, peer_datagrams_per_s: 300, ..Limits::default() };
    let mut group = Group::connect(&[&limits, &limits, &create_unlimited()], None);
    let frame = create_frame(0, 100);
    group.run_until(|group| {
        for _ in 0..50 {
            group.send_frame(2, 0, Channel::Datagram, frame.clone());
            group.replicas[2].transport.flush(Instant::now());
        }
        group.get_stats(0, 2).read_pauses > 20
    });
    let elapsed_s = start.elapsed().as_secs_f64();
    assert!(group.get_frames(0, Channel::Datagram).len() as f64 <= 300.0 * (elapsed_s + 2.0));
    let flooder = group.get_stats(0, 2);
    assert!(flooder.received_packets as f64 <= 2000.0 + 400.0 * elapsed_s, "{flooder:?}");
    assert!(flooder.quota_drops > 0);
    group.exchange_frames(0, 1);
    assert_eq!(group.get_stats(0, 1).read_pauses, 0);
}

/// The sender sends at most 250 frames/s, and the backlog exceeds the burst of 600.
#[test]
fn paused_receiver_attributes_no_excess_to_a_sender_within_its_quota() {
    let limits = Limits { peer_packets_per_s: 400, peer_datagrams_per_s: 300, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], None);
    group.replicas[0].is_paused = true;
    for _ in 0..20 {
        (0..50).for_each(|index| _ = group.send_frame(1, 0, Channel::Datagram, create_frame(index, 100)));
        group.run_for(Duration::from_millis(200), |_| {});
    }
    group.replicas[0].is_paused = false;
    group.run_until(|group| group.is_connected() && group.replicas[0].frames.len() >= 50);
    group.run_for(Duration::from_millis(200), |_| {});
    let stats = group.get_stats(0, 1);
    assert_eq!((stats.quota_drops, stats.read_pauses), (0, 0));
}

#[test]
fn tiny_stream_frames_are_limited() {
    let start = Instant::now();
    let mut group = Group::connect(&[&Limits::default(), &create_unlimited()], None);
    group.run_until(|group| {
        for _ in 0..2000 {
            group.send_frame(1, 0, Channel::Control, bytes::Bytes::new());
        }
        group.get_stats(0, 1).read_pauses > 20
    });
    assert!(group.replicas[0].frames.len() as f64 <= 20_000.0 + 8000.0 * start.elapsed().as_secs_f64());
}

#[test]
fn throttle_limits_bytes_across_reconnects_and_can_be_lifted() {
    let start = Instant::now();
    let limits = Limits { socket_buffer_bytes: 128 << 10, ..Limits::default() };
    let mut group = Group::connect(&[&limits, &create_unlimited()], None);
    group.replicas[0].transport.set_throttled(ReplicaId::from_index(1), true);
    let start_bytes = group.get_stats(0, 1).received_bytes;
    let frame = create_frame(0, 50_000);
    for _ in 0..3 {
        group.run_for(Duration::from_millis(100), |group| {
            group.send_frame(1, 0, Channel::Bulk, frame.clone());
        });
        group.replicas[1].transport.set_peers(&[]);
        group.replicas[1].transport.set_peers(&group.members);
        group.run_until(|group| group.get_stats(1, 0).is_connected && group.is_connected());
    }
    let max_bytes = 200_000.0 + limits.throttled_bytes_per_s as f64 * start.elapsed().as_secs_f64();
    let stats = group.get_stats(0, 1);
    assert!(stats.read_pauses > 0 && (stats.received_bytes - start_bytes) as f64 <= max_bytes, "{stats:?}");
    group.replicas[0].transport.set_throttled(ReplicaId::from_index(1), false);
    group.exchange_frames(0, 1);
}

#[test]
fn retransmissions_count_toward_the_byte_quota() {
    let start = Instant::now();
    let limits = Limits { peer_bytes_per_s: 200_000, max_udp_payload_bytes: 1200, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], Some(Conditions::default()));
    group.set_loss(0.5);
    let frame = create_frame(0, 50_000);
    group.run_until(|group| {
        group.send_frame(0, 1, Channel::Batch, frame.clone());
        group.get_stats(0, 1).lost_packets > 150
    });
    assert!(group.get_stats(0, 1).sent_bytes as f64 <= 200_000.0 * (1.0 + start.elapsed().as_secs_f64()));
}

#[test]
fn catch_up_budget_is_shared_fairly_and_repair_does_not_starve_history() {
    let limits = Limits { sync_bytes_per_s: 2_000_000, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 4], None);
    let start = Instant::now();
    let frame = create_frame(0, 10_000);
    group.run_until(|group| {
        for (destination, channel) in [(1, Channel::Repair), (2, Channel::Repair), (3, Channel::Sync)] {
            while group.send_frame(0, destination, channel, frame.clone()) {}
        }
        group.replicas[1..].iter().all(|replica| replica.frames.len() >= 30)
    });
    let frame_counts: Vec<usize> = group.replicas[1..].iter().map(|replica| replica.frames.len()).collect();
    let total_bytes = frame_counts.iter().sum::<usize>() * frame.len();
    assert!(total_bytes as f64 <= 100_000.0 + 2e6 * start.elapsed().as_secs_f64(), "{frame_counts:?}");
    assert!(
        frame_counts[0] < 2 * frame_counts[1] && frame_counts[1] < 2 * frame_counts[0],
        "{frame_counts:?}"
    );
}

#[test]
fn reconnect_loop_is_limited_by_the_handshake_quota() {
    let start = Instant::now();
    let limits = Limits::default();
    let mut group = Group::connect(&[&limits; 2], None);
    group.run_until(|group| {
        group.replicas[1].transport.set_peers(&[]);
        group.replicas[1].transport.set_peers(&group.members);
        group.run_for(Duration::from_millis(5), |_| {});
        group.get_stats(0, 1).quota_drops > 30
    });
    // Two accepted and two dialed per second, after the burst.
    assert!(group.get_stats(0, 1).link_count as f64 <= 6.0 + 4.0 * start.elapsed().as_secs_f64());
    group.run_until(|group| group.is_connected());
    group.exchange_frames(0, 1);
}

#[test]
fn frame_above_the_receivers_limit_ends_the_link() {
    let small_limits = Limits { max_frame_bytes: 300_000, ..Limits::default() };
    let mut group = Group::connect(&[&small_limits, &Limits::default()], None);
    let link_count = group.get_stats(0, 1).link_count;
    assert!(group.send_frame(1, 0, Channel::Sync, create_frame(0, 300_001)));
    group.run_until(|group| group.get_stats(0, 1).link_count > link_count && group.is_connected());
    assert!(group.replicas[0].frames.is_empty());
}

#[test]
fn malformed_packets_from_a_stranger_leave_the_link_intact() {
    let mut group = Group::connect(&[&Limits::default(); 2], None);
    let link_number = group.replicas[0].link_numbers[1];
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    for seed in 0..300 {
        let mut packet = create_frame(seed * 7919, [0, 1, 7, 40, 1300][seed % 5]).to_vec();
        // Both headers name member 1; the second is that of an initial packet.
        let header: &[u8] = if seed % 2 == 0 {
            &[0x40, 1]
        } else {
            &[0xc0, 0, 0, 0, 1, 8, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0, 0x44]
        };
        packet.iter_mut().zip(header).for_each(|(byte, header_byte)| *byte = *header_byte);
        stranger.send_to(&packet, group.replicas[0].transport.get_local_address()).unwrap();
    }
    group.run_for(Duration::from_millis(100), |_| {});
    group.exchange_frames(0, 1);
    assert_eq!(group.replicas[0].link_numbers[1], link_number);
    assert_eq!(group.get_stats(0, 1).quota_drops, 0);
}

#[test]
fn default_receive_memory_of_forty_members_is_bounded() {
    let size_bytes = MemoryBound::get_group_receive_bytes(&Limits::default(), 40, 13);
    assert!(size_bytes < 125 << 20, "{size_bytes}");
}

#[test]
fn impostor_handshakes_do_not_spend_the_members_quota_or_end_its_link() {
    let limits = Limits { max_udp_payload_bytes: 1200, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], None);
    group.run_for(Duration::from_millis(100), |_| {});
    let (link_number, before) = (group.replicas[0].link_numbers[1], group.get_stats(0, 1));
    let mut config = create_config(1, &create_unlimited());
    config.secret_key = [99; 32];
    group.replicas.push(Replica::bind(config));
    for _ in 0..40 {
        group.replicas[2].transport.set_peers(&[]);
        group.replicas[2].transport.set_peers(&group.members);
        group.run_for(Duration::from_millis(5), |_| {});
    }
    let after = group.get_stats(0, 1);
    // The replies to 20 accepted handshakes are at least 24,000 bytes.
    assert!(after.sent_bytes - before.sent_bytes < 10_000 && after.quota_drops == 0, "{after:?}");
    assert_eq!(group.replicas[0].link_numbers[1], link_number);
}
