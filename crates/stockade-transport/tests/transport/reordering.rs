//! Paths that reorder, duplicate or corrupt packets.

use std::time::Duration;

use stockade_test_support::Conditions;
use stockade_transport::Limits;
use stockade_types::Channel::{Bulk, Datagram, Duplicated};

use crate::group::{Group, create_frame};

/// Returns a pair whose link has observed the reordering of its path.
fn connect_over_reordering_path() -> Group {
    let limits =
        Limits { max_udp_payload_bytes: 1200, idle_timeout: Duration::from_secs(60), ..Limits::default() };
    let (one_way_delay, reordering_jitter) = (Duration::from_millis(100), Duration::from_millis(40));
    let mut group = Group::connect(
        &[&limits; 2],
        Some(Conditions { one_way_delay, reordering_jitter, ..Conditions::default() }),
    );
    group.run_for(Duration::from_millis(700), |_| {});
    group.run_until(|group| {
        for (source, destination) in [(0, 1), (1, 0)] {
            group.send_frame(source, destination, Datagram, create_frame(0, 1000));
        }
        group.replicas.iter().all(|replica| replica.frames.len() > 100)
    });
    group
}

#[test]
fn reordered_burst_of_datagrams_arrives_whole_and_is_not_reported_as_lost() {
    let mut group = connect_over_reordering_path();
    let (before, frame) = (group.get_stats(0, 1), create_frame(1, 1000));
    assert!((0..600).all(|_| group.send_frame(0, 1, Datagram, frame.clone())));
    group.run_until(|group| group.replicas[1].frames.iter().filter(|other| other.2 == frame).count() == 600);
    group.run_for(Duration::from_millis(800), |_| {});
    let lost_count = group.get_stats(0, 1).lost_packets - before.lost_packets;
    assert!(lost_count < 150, "lost_count={lost_count}");
}

#[test]
fn reordered_stream_data_is_not_sent_again() {
    let mut group = connect_over_reordering_path();
    let (before, frame) = (group.get_stats(0, 1), create_frame(1, 2_000_000));
    assert!(group.send_frame(0, 1, Bulk, frame.clone()));
    group.run_until(|group| group.replicas[1].frames.last().is_some_and(|last| last.1 == Bulk));
    assert!(group.get_frames(1, Bulk) == [frame]);
    let sent_bytes = group.get_stats(0, 1).sent_bytes - before.sent_bytes;
    assert!(sent_bytes < 2_800_000, "sent_bytes={sent_bytes}");
    assert_eq!(group.get_stats(1, 0).read_pauses, 0);
}

#[test]
fn stream_data_arrives_on_a_path_that_reorders_and_loses() {
    let mut group = connect_over_reordering_path();
    group.set_loss(0.03);
    let expected: Vec<_> = (0..50).map(|index| create_frame(index, 20_000)).collect();
    assert!(expected.iter().all(|frame| group.send_frame(0, 1, Bulk, frame.clone())));
    group.run_until(|group| group.get_frames(1, Bulk).len() == expected.len());
    assert!(group.get_frames(1, Bulk) == expected);
}

fn connect_over_duplicating_path(duplicate_count: usize) -> Group {
    connect_with_duplicate_limit(duplicate_count, Limits::default().extra_duplicates_per_s)
}

fn connect_with_duplicate_limit(duplicate_count: usize, extra_duplicates_per_s: u64) -> Group {
    let limits = Limits {
        max_udp_payload_bytes: 1200,
        peer_packets_per_s: 400,
        extra_duplicates_per_s,
        ..Limits::default()
    };
    let mut group = Group::connect(&[&limits; 2], Some(Conditions::default()));
    group.run_for(Duration::from_millis(100), |_| {});
    group.relay.as_ref().unwrap().lock_state().conditions.duplicate_count = duplicate_count;
    group
}

#[test]
fn three_duplicates_of_each_packet_do_not_spend_the_senders_packet_quota() {
    for channel in [Datagram, Bulk] {
        let mut group = connect_over_duplicating_path(3);
        for round_index in 1..=100 {
            assert!((0..40).all(|index| group.send_frame(0, 1, channel, create_frame(index, 1000))));
            group.run_until(|group| group.replicas[1].frames.len() == 40 * round_index);
        }
        assert_eq!(group.get_stats(1, 0).read_pauses, 0, "{channel:?}");
    }
}

#[test]
fn further_duplicates_count_toward_the_packet_quota() {
    let mut group = connect_with_duplicate_limit(50, 100);
    group.run_until(|group| {
        group.send_frame(0, 1, Duplicated, create_frame(0, 100));
        group.get_stats(1, 0).read_pauses > 0
    });
    let stats = group.get_stats(1, 0);
    assert!(stats.received_packets < 10_000, "{stats:?}");
}

#[test]
fn fifty_duplicates_of_each_packet_do_not_throttle_the_sender() {
    let mut group = connect_over_duplicating_path(50);
    group.run_until(|group| {
        group.send_frame(0, 1, Duplicated, create_frame(0, 100));
        assert_eq!(
            group.get_stats(1, 0).read_pauses,
            0,
            "the network's duplicates throttled an honest sender"
        );
        group.get_stats(1, 0).received_packets > 100_000
    });
}

/// Some devices give segmented sends bad checksums, which the sender's kernel does not report. Votes are such sends.
#[test]
fn votes_arrive_on_a_path_that_corrupts_segmented_sends() {
    let mut group = connect_over_duplicating_path(0);
    group.relay.as_ref().unwrap().lock_state().conditions.corrupts_segmented_sends = true;
    group.run_for(Duration::from_millis(500), |_| {});
    group.run_for(Duration::from_secs(3), |group| {
        _ = group.send_frame(0, 1, Duplicated, create_frame(0, 100))
    });
    assert!(!group.get_frames(1, Datagram).is_empty(), "no duplicated frame arrived");
}

#[test]
fn slices_and_stream_data_arrive_on_a_path_that_corrupts_segmented_sends() {
    let mut group = connect_over_duplicating_path(0);
    group.relay.as_ref().unwrap().lock_state().conditions.corrupts_segmented_sends = true;
    let slice: Vec<_> = (0..20).map(|index| create_frame(index, 1000)).collect();
    group.run_until(|group| {
        group.replicas[1].frames.clear();
        slice.iter().for_each(|symbol| _ = group.send_frame(0, 1, Datagram, symbol.clone()));
        group.run_for(Duration::from_millis(40), |_| {});
        // The relay applies its conditions asynchronously, so the first slices can pass.
        group.get_stats(0, 1).lost_packets >= 100
            && slice.iter().all(|symbol| group.get_frames(1, Datagram).contains(symbol))
    });
    assert!(group.send_frame(0, 1, Bulk, create_frame(0, 2_000_000)));
    group.run_until(|group| !group.get_frames(1, Bulk).is_empty());
}

/// Each step sends a duplicated frame, whose copies are a segmented send below the MTU.
fn connect_over_path_without_large_sends() -> Group {
    let mut group = connect_over_duplicating_path(0);
    group.relay.as_ref().unwrap().lock_state().conditions.max_segmented_send_bytes = Some(1472);
    group.run_for(Duration::from_millis(500), |group| {
        _ = group.send_frame(0, 1, Duplicated, create_frame(0, 100))
    });
    group
}

#[test]
fn stream_data_arrives_on_a_path_that_loses_segmented_sends_above_the_mtu() {
    let mut group = connect_over_path_without_large_sends();
    assert!(group.send_frame(0, 1, Bulk, create_frame(0, 2_000_000)));
    group.run_until(|group| {
        group.send_frame(0, 1, Duplicated, create_frame(0, 100));
        group.run_for(Duration::from_millis(40), |_| {});
        !group.get_frames(1, Bulk).is_empty()
    });
}

#[test]
fn slices_arrive_on_a_path_that_loses_segmented_sends_above_the_mtu() {
    let mut group = connect_over_path_without_large_sends();
    let slice: Vec<_> = (0..20).map(|index| create_frame(index, 1000)).collect();
    group.run_until(|group| {
        group.replicas[1].frames.clear();
        group.send_frame(0, 1, Duplicated, create_frame(0, 100));
        group.run_for(Duration::from_millis(20), |_| {});
        slice.iter().for_each(|symbol| _ = group.send_frame(0, 1, Datagram, symbol.clone()));
        group.run_for(Duration::from_millis(20), |_| {});
        group.get_stats(0, 1).lost_packets >= 100
            && slice.iter().all(|symbol| group.get_frames(1, Datagram).contains(symbol))
    });
}
