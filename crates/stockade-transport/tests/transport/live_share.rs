use std::time::Instant;

use stockade_transport::Limits;
use stockade_types::Channel;

use crate::group::{Group, create_frame};

/// Members 1 to 4 get slices, and 5 and 6 do not. The catch-up budget alone would need minutes for one frame.
#[test]
fn history_takes_the_bandwidth_of_omitted_slices_and_no_more() {
    const HISTORY_BYTES: usize = 2_000_000;
    let limits = Limits { catch_up_budget_bytes_per_s: 10_000, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 7], None);
    for member in [1, 5, 6] {
        assert!(group.send_frame(0, member, Channel::Sync, create_frame(member, HISTORY_BYTES)));
    }
    let (symbol, mut slice_bytes) = (create_frame(0, 1_000), 0);
    group.run_until(|group| {
        for member in (1..=4).cycle().take(40) {
            group.send_frame(0, member, Channel::Datagram, symbol.clone());
        }
        slice_bytes += 10 * symbol.len();
        group.replicas[0].transport.flush(Instant::now());
        [5, 6].iter().all(|&member| !group.get_frames(member, Channel::Sync).is_empty())
    });
    assert!(slice_bytes >= HISTORY_BYTES / 2, "slice_bytes is {slice_bytes}");
    assert!(group.get_frames(1, Channel::Sync).is_empty());
}

#[test]
fn catch_up_data_stays_within_its_cap_while_slices_are_omitted() {
    let (limits, start) = (Limits { sync_bytes_per_s: 10_000, ..Limits::default() }, Instant::now());
    let mut group = Group::connect(&[&limits; 7], None);
    let (symbol, history) = (create_frame(0, 1_000), create_frame(1, 10_000));
    group.run_until(|group| {
        group.send_frame(0, 5, Channel::Sync, history.clone());
        for member in (1..=4).cycle().take(40) {
            group.send_frame(0, member, Channel::Datagram, symbol.clone());
        }
        group.replicas[0].transport.flush(Instant::now());
        let history_bytes = group.get_frames(5, Channel::Sync).len() * history.len();
        let allowed_bytes = 100_000.0 + limits.sync_bytes_per_s as f64 * start.elapsed().as_secs_f64();
        assert!(
            history_bytes as f64 <= allowed_bytes,
            "catch-up data exceeds sync_bytes_per_s: {history_bytes} bytes"
        );
        history_bytes >= 200_000 && start.elapsed().as_secs() >= 20
    });
}

/// Member 5 misses 2 MB of slices before it asks for history. The base rate alone would need 100 s for one frame.
#[test]
fn member_that_has_missed_slices_gets_history_later_beyond_the_base_rate() {
    const HISTORY_BYTES: usize = 1_000_000;
    let limits = Limits { base_history_bytes_per_s: 10_000, ..Limits::default() };
    let mut group = Group::connect(&[&limits; 7], None);
    let symbol = create_frame(0, 1_000);
    group.run_until(|group| {
        for member in (1..=4).cycle().take(40) {
            group.send_frame(0, member, Channel::Datagram, symbol.clone());
        }
        group.replicas[0].transport.flush(Instant::now());
        group.get_frames(1, Channel::Datagram).len() * symbol.len() >= 2 * HISTORY_BYTES
    });
    for member in [1, 5] {
        assert!(group.send_frame(0, member, Channel::Sync, create_frame(member, HISTORY_BYTES)));
    }
    group.run_until(|group| !group.get_frames(5, Channel::Sync).is_empty());
    assert!(group.get_frames(1, Channel::Sync).is_empty());
}
