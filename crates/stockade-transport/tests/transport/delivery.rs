use std::{collections::BTreeSet, time::Duration};

use stockade_test_support::Conditions;
use stockade_transport::Limits;
use stockade_types::Channel::{self, Batch, Bulk, Control, Datagram, Duplicated, Protected, Repair, Sync};

use crate::group::{Group, create_frame};

const STREAM_CHANNELS: [Channel; 5] = [Control, Batch, Repair, Bulk, Sync];

fn create_lossy_path(loss_probability: f64) -> Option<Conditions> {
    let one_way_delay = Duration::from_millis(5);
    Some(Conditions {
        one_way_delay,
        loss_probability,
        max_payload_bytes: Some(1472),
        ..Conditions::default()
    })
}

#[test]
fn every_channel_carries_its_smallest_and_largest_frame_and_refuses_more() {
    let limits = Limits::default();
    let mut group = Group::connect(&[&limits; 2], None);
    group.run_until(|group| group.get_stats(0, 1).udp_payload_bytes > 60_000);
    for channel in [Datagram, Protected].into_iter().chain(STREAM_CHANNELS) {
        let max_frame_bytes = limits.get_max_frame_bytes(channel);
        assert!(!group.send_frame(0, 1, channel, create_frame(0, max_frame_bytes + 1)));
        let expected = [0, 1, max_frame_bytes].map(|size_bytes| create_frame(size_bytes, size_bytes));
        for frame in &expected {
            assert!(group.send_frame(0, 1, channel, frame.clone()));
        }
        group.run_until(|group| group.get_frames(1, channel).len() >= expected.len());
        assert!(group.get_frames(1, channel) == expected, "{channel:?}");
    }
    assert_eq!(group.get_stats(0, 1).queue_drops, 7);
}

#[test]
fn largest_datagram_crosses_a_path_with_the_minimum_mtu() {
    let limits = Limits::default();
    let conditions = Conditions { max_payload_bytes: Some(1200), ..Conditions::default() };
    let mut group = Group::connect(&[&limits; 2], Some(conditions));
    let frame = create_frame(0, limits.get_max_frame_bytes(Datagram));
    assert!(group.send_frame(0, 1, Datagram, frame.clone()));
    group.run_until(|group| group.get_frames(1, Protected) == [frame.clone()]);
}

#[test]
fn backlog_lasts_while_read_passes_leave_input_in_a_socket() {
    let mut group = Group::connect(&[&Limits::default(); 2], None);
    let has_backlog = |group: &mut Group| group.replicas[1].transport.get_backlog_duration().is_some();
    // A pass reads one socket at most 144 times.
    for index in 0..160 {
        assert!(group.send_frame(0, 1, Datagram, create_frame(index, 100)));
        group.replicas[0].transport.flush(std::time::Instant::now());
    }
    assert!(!has_backlog(&mut group));
    group.run_until(has_backlog);
    group.run_until(|group| !has_backlog(group));
}

#[test]
fn concurrent_streams_stay_ordered_under_loss_without_exceeding_a_quota() {
    let limits = Limits { queue_bytes: 16 << 20, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], create_lossy_path(0.02));
    let create_frames = |channel: Channel| {
        let sizes =
            [limits.get_max_frame_bytes(channel)].into_iter().chain((0..200).map(|index| index * 37 % 3000));
        sizes
            .enumerate()
            .map(|(index, size_bytes)| create_frame(index + channel as usize, size_bytes))
            .collect::<Vec<_>>()
    };
    for channel in STREAM_CHANNELS {
        for frame in create_frames(channel) {
            assert!(group.send_frame(0, 1, channel, frame));
        }
    }
    group.run_until(|group| group.replicas[1].frames.len() == 5 * 201);
    for channel in STREAM_CHANNELS {
        assert!(group.get_frames(1, channel) == create_frames(channel), "{channel:?}");
    }
    assert_eq!((group.get_stats(0, 1).read_pauses, group.get_stats(1, 0).read_pauses), (0, 0));
    assert!(group.get_stats(0, 1).udp_payload_bytes <= 1472);
}

#[test]
fn protected_frames_survive_loss_and_arrive_once() {
    let mut group = Group::connect(&[&Limits::default(); 2], create_lossy_path(0.03));
    let sizes = [200, 1300, 3000, 9000];
    let expected: Vec<_> = (0..400).map(|index| create_frame(index, sizes[index % sizes.len()])).collect();
    for frame in &expected {
        assert!(group.send_frame(0, 1, Protected, frame.clone()));
        group.run_for(Duration::from_millis(3), |_| {});
    }
    // Without parity about 365 frames would arrive; with it, about 399.
    group.run_until(|group| group.replicas[1].frames.len() >= 390);
    let received = group.get_frames(1, Protected);
    assert!(received.iter().all(|frame| expected.contains(frame)));
    assert_eq!(received.iter().collect::<BTreeSet<_>>().len(), received.len());
}

#[test]
fn duplicated_frames_survive_loss_and_arrive_once() {
    let mut group = Group::connect(&[&Limits::default(); 2], create_lossy_path(0.2));
    let expected: Vec<_> = (0..400).map(|index| create_frame(index, 200 + 2 * index)).collect();
    for frame in &expected {
        assert!(group.send_frame(0, 1, Duplicated, frame.clone()));
        group.run_for(Duration::from_millis(3), |_| {});
    }
    // Without the copies about 320 frames would arrive; with them, about 397.
    group.run_until(|group| group.replicas[1].frames.len() >= 386);
    let received = group.get_frames(1, Datagram);
    assert!(received.iter().all(|frame| expected.contains(frame)));
    assert_eq!(received.iter().collect::<BTreeSet<_>>().len(), group.replicas[1].frames.len());
}

#[test]
fn protected_frame_that_is_sent_again_arrives_again() {
    let expected = [create_frame(0, 200), create_frame(1, 200)];
    let mut group = Group::connect(&[&Limits::default(); 2], None);
    for _ in 0..2 {
        assert!(group.send_frame(0, 1, Protected, expected[0].clone()));
    }
    assert!(group.send_frame(0, 1, Protected, expected[1].clone()));
    group.run_until(|group| group.replicas[1].frames.len() >= 3);
    group.run_for(Duration::from_millis(50), |_| {});
    assert!(group.get_frames(1, Protected) == [0, 0, 1].map(|index| expected[index].clone()));
}

#[test]
fn paused_reader_bounds_the_queue_and_later_receives_every_accepted_frame() {
    let limits = Limits { idle_timeout: Duration::from_secs(60), ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], None);
    group.exchange_frames(0, 1);
    group.replicas[1].is_paused = true;
    let mut accepted = Vec::new();
    group.run_until(|group| {
        let frame = create_frame(accepted.len(), 20_000);
        if group.send_frame(0, 1, Batch, frame.clone()) {
            accepted.push(frame);
        }
        group.get_stats(0, 1).queue_drops > 200
    });
    assert!(accepted.len() * 20_000 <= limits.get_stream_queue_bytes());
    assert!(
        group.send_frame(0, 1, Control, create_frame(0, 100_000)),
        "a full link leaves a reserve to each stream"
    );
    group.replicas[1].is_paused = false;
    group.run_until(|group| group.get_frames(1, Batch).len() == accepted.len());
    assert!(group.get_frames(1, Batch) == accepted);
}

#[test]
fn urgent_frames_overtake_a_bulk_backlog() {
    let limits = Limits { peer_bytes_per_s: 1_000_000, queue_bytes: 10_000_000, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], None);
    for channel in [Sync, Bulk, Repair] {
        assert!(group.send_frame(0, 1, channel, create_frame(0, 3_000_000)));
    }
    group.run_until(|group| group.get_stats(1, 0).received_bytes > 500_000);
    for channel in [Batch, Control, Protected, Datagram] {
        assert!(group.send_frame(0, 1, channel, create_frame(0, 1000)));
    }
    group.run_until(|group| group.replicas[1].frames.len() >= 4);
    let channels: BTreeSet<_> = group.replicas[1].frames.iter().map(|frame| frame.1).collect();
    assert_eq!(channels, [Datagram, Protected, Control, Batch].into());
}

#[test]
fn pacing_rate_falls_toward_a_link_that_is_slower_than_configured() {
    let conditions = Conditions { uplink_bytes_per_s: Some(1e6), ..create_lossy_path(0.0).unwrap() };
    let mut group = Group::connect(&[&Limits::default(); 2], Some(conditions));
    let frame = create_frame(0, 100_000);
    group.run_until(|group| {
        group.send_frame(0, 1, Bulk, frame.clone());
        group.get_stats(0, 1).pacing_bytes_per_s < 1_500_000 && group.replicas[1].frames.len() > 5
    });
}

#[test]
fn largest_frame_is_accepted_as_soon_as_the_previous_one_has_left_the_queue() {
    let limits = Limits { max_frame_bytes: 5 << 20, ..Limits::default() };
    let delay = Conditions { one_way_delay: Duration::from_millis(5), ..Conditions::default() };
    let mut group = Group::connect(&[&limits; 2], Some(delay));
    let expected = [1, 2].map(|seed| create_frame(seed, limits.max_frame_bytes));
    for frame in &expected {
        assert!(group.send_frame(0, 1, Channel::Sync, frame.clone()));
        let peer = group.members[1].id;
        group.run_until(|group| group.replicas[0].transport.get_queued_bytes(peer, Channel::Sync) == 0);
    }
    group.run_until(|group| group.replicas[1].frames.len() == 2);
    assert!(group.get_frames(1, Channel::Sync) == expected);
}

#[test]
fn paused_readers_share_total_queue_bytes_and_leave_the_reserves() {
    let total_bytes = 2_000_000;
    let limits = Limits {
        total_queue_bytes: Some(total_bytes),
        idle_timeout: Duration::from_secs(60),
        ..Limits::default()
    };
    let mut group = Group::connect(&[&limits; 4], None);
    group.replicas[1..3].iter_mut().for_each(|replica| replica.is_paused = true);
    let frame = create_frame(0, 200_000);
    let accepted_count =
        (0..100).filter(|index| group.send_frame(0, 1 + index % 2, Batch, frame.clone())).count();
    assert_eq!(accepted_count, total_bytes / frame.len() - 1, "each frame also counts its queue entry");
    assert!(!group.send_frame(0, 3, Batch, frame.clone()));
    group.exchange_frames(0, 3);
    group.replicas.iter_mut().for_each(|replica| replica.is_paused = false);
    group.run_until(|group| group.send_frame(0, 3, Batch, frame.clone()));
}
