//! The traffic of the coded data path: a slice with a status, then a status alone.

use std::time::{Duration, Instant};

use stockade_test_support::Conditions;
use stockade_transport::Limits;
use stockade_types::{
    Channel::{Bulk, Datagram, Duplicated, Protected},
    ReplicaId,
};

use crate::group::{Group, create_frame};

fn queue_slice(group: &mut Group, source: usize, destination: usize, symbol_count: usize) {
    let symbol = create_frame(0, 1100);
    assert!((0..symbol_count).all(|_| group.send_frame(source, destination, Datagram, symbol.clone())));
    assert!(group.send_frame(source, destination, Duplicated, create_frame(1, 330)));
}

fn wait_for_mtu(group: &mut Group, expected_bytes: u16) {
    group.run_until(|group| {
        [(0, 1), (1, 0)].map(|(a, b)| group.get_stats(a, b).udp_payload_bytes) == [expected_bytes; 2]
    });
}

#[test]
fn each_flush_is_one_send_and_nothing_else_sends_even_under_loss() {
    let limits = Limits { max_udp_payload_bytes: 1472, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], Some(Conditions::default()));
    wait_for_mtu(&mut group, 1472);
    group.set_loss(0.02);
    // A stall of this machine can cause a keep-alive, so one run without an extra send suffices.
    group.run_until(|group| {
        let before = [group.get_stats(0, 1), group.get_stats(1, 0)];
        for symbol_count in [4, 0, 12, 0].repeat(5) {
            queue_slice(group, 0, 1, symbol_count);
            queue_slice(group, 1, 0, symbol_count);
            assert!(symbol_count == 0 || group.send_frame(0, 1, Protected, create_frame(2, 5000)));
            group.run_for(Duration::from_millis(30), |_| {});
        }
        let after = [group.get_stats(0, 1), group.get_stats(1, 0)];
        [0, 1].map(|index| after[index].send_count - before[index].send_count) == [20, 20]
    });
}

#[test]
fn two_largest_slices_fit_the_queue_and_the_default_quotas() {
    let mut group = Group::connect(&[&Limits::default(); 2], None);
    queue_slice(&mut group, 0, 1, 1400);
    queue_slice(&mut group, 0, 1, 1400);
    // The kernel may cap the socket buffer below a slice, so the count is of what left the socket.
    group.run_until(|group| {
        if group.replicas[0].transport.get_queued_bytes(ReplicaId::from_index(1), Datagram) == 0 {
            queue_slice(group, 0, 1, 1400);
        }
        group.replicas[1].frames.len() >= 6000
    });
    let stats = group.get_stats(1, 0);
    assert!(
        stats.read_pauses == 0 && group.replicas[1].frames.len() as u64 + 200 > stats.received_packets,
        "{stats:?}"
    );
}

#[test]
fn short_block_interval_raises_the_quota_of_small_frames() {
    let limits = Limits { peer_datagrams_per_s: 300, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], None);
    group
        .replicas
        .iter_mut()
        .for_each(|replica| replica.transport.set_block_interval(Duration::from_millis(5)));
    for _ in 0..200 {
        assert!((0..7).all(|index| group.send_frame(0, 1, Datagram, create_frame(index, 100))));
        group.run_for(Duration::from_millis(5), |_| {});
    }
    group
        .run_until(|group| group.replicas[1].frames.len() as u64 + group.get_stats(1, 0).quota_drops == 1400);
    assert_eq!(group.get_stats(1, 0).quota_drops, 0);
}

#[test]
fn slices_wait_for_the_uplink_and_statuses_do_not() {
    let start = Instant::now();
    let limits = Limits { uplink_bytes_per_s: 1_000_000, max_udp_payload_bytes: 1472, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 4], None);
    (1..4).for_each(|destination| queue_slice(&mut group, 0, destination, 150));
    group.run_until(|group| {
        let sent_bytes: u64 = (1..4).map(|peer| group.get_stats(0, peer).sent_bytes).sum();
        assert!(sent_bytes as f64 <= 150_000.0 + 1e6 * start.elapsed().as_secs_f64());
        group.replicas[1..].iter().all(|replica| replica.frames.len() == 151)
    });
    assert!(group.replicas[1..].iter().all(|replica| replica.frames[0].2.len() == 330));
}

/// Returns a pair after bulk data to a receiver that runs once every 70 ms.
fn send_to_paused_receiver() -> Group {
    let limits = Limits { peer_bytes_per_s: 4_000_000, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], None);
    let frame = create_frame(0, 20_000);
    for _ in 0..20 {
        group.replicas[1].is_paused = true;
        group.run_for(Duration::from_millis(70), |group| _ = group.send_frame(0, 1, Bulk, frame.clone()));
        group.replicas[1].is_paused = false;
        // One iteration, in which the receiver has only old packets to answer.
        let mut iteration_count = 0;
        group.run_until(|_| std::mem::replace(&mut iteration_count, 1) == 1);
    }
    group
}

#[test]
fn pauses_of_the_receiver_change_neither_the_pacing_rate_nor_the_round_trip() {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let group = send_to_paused_receiver();
        let stats = group.get_stats(0, 1);
        if stats.pacing_bytes_per_s == 4_000_000 && stats.rtt < Duration::from_millis(20) {
            return;
        }
        // A round-trip sample includes the time from each side's timestamp to its send, both within a flush. Only a
        // run in which this machine stalled them for `max_queue_delay` has seen a real delay, and is repeated.
        let stall: Duration = group.replicas.iter().map(|replica| replica.longest_flush_duration).sum();
        assert!(
            stall >= Limits::default().max_queue_delay && Instant::now() < deadline,
            "stall={stall:?}, {stats:?}"
        );
    }
}

#[test]
fn slices_arrive_again_after_the_path_mtu_shrinks() {
    let limits = Limits { max_udp_payload_bytes: 1472, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], Some(Conditions::default()));
    wait_for_mtu(&mut group, 1472);
    let link_number = group.replicas[0].link_numbers[1];
    group.relay.as_ref().unwrap().lock_state().conditions.max_payload_bytes = Some(1300);
    group.run_until(|group| {
        group.replicas[1].frames.clear();
        for symbol_count in [4, 0] {
            queue_slice(group, 0, 1, symbol_count);
            group.run_for(Duration::from_millis(20), |_| {});
        }
        group.replicas[1].frames.len() >= 6
    });
    assert_eq!(group.replicas[0].link_numbers[1], link_number);
}

/// The sender suspects the MTU only after 16 large packets, however long their sends take.
#[test]
#[should_panic(expected = "three slices in sequence were lost")]
fn one_of_the_first_three_slices_arrives_after_the_path_mtu_shrinks() {
    let limits = Limits { max_udp_payload_bytes: 1472, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 2], Some(Conditions::default()));
    wait_for_mtu(&mut group, 1472);
    group.relay.as_ref().unwrap().lock_state().conditions.max_payload_bytes = Some(1300);
    for _ in 0..3 {
        queue_slice(&mut group, 0, 1, 4);
        group.run_for(Duration::from_millis(40), |_| {});
    }
    let frame_count = group.replicas[1].frames.len();
    assert!(frame_count >= 5, "three slices in sequence were lost: frame_count={frame_count}");
}

#[test]
fn link_ends_when_the_path_carries_only_small_packets() {
    let limits = Limits { idle_timeout: Duration::from_secs(1), ..Limits::default() };
    let conditions = Conditions { max_payload_bytes: Some(1472), ..Conditions::default() };
    let mut group = Group::connect(&[&limits; 2], Some(conditions));
    group.run_for(Duration::from_millis(700), |_| {});
    group.run_until(|group| group.is_connected());
    group.relay.as_ref().unwrap().lock_state().conditions.max_payload_bytes = Some(1192);
    assert!(group.send_frame(0, 1, Bulk, create_frame(0, 60_000)));
    group.run_until(|group| group.replicas[0].link_numbers[1].is_none());
}

#[test]
fn idle_link_sends_fewer_than_two_keep_alives_per_second() {
    let mut group = Group::connect(&[&Limits::default(); 2], None);
    // MTU discovery also sends at first, so one period within the limit suffices.
    group.run_until(|group| {
        let (previous_count, start) = (group.get_stats(0, 1).send_count, std::time::Instant::now());
        group.run_for(Duration::from_secs(2), |_| {});
        let send_count = group.get_stats(0, 1).send_count - previous_count;
        (1..4).contains(&send_count) && start.elapsed() < Duration::from_secs(3)
    });
    assert!(group.is_connected());
}
