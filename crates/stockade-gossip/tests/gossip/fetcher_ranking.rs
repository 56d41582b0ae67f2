//! Which holder the fetcher asks, and for which need first. Every peer has a round trip of 100 ms unless a test sets another.

use std::time::Duration;

use stockade_gossip::{FetchSpec, Fetcher, Outcome, Urgency};
use stockade_types::{MemberSet, ReplicaId};

use crate::fetcher::*;

pub fn create_chunk_spec(holders: MemberSet) -> FetchSpec {
    FetchSpec { expected_bytes: 500_000, ..create_spec(holders, Urgency::Background) }
}

fn list_peers(requests: &[Request]) -> Vec<usize> {
    requests.iter().map(|request| request.0.to_index()).collect()
}

/// Returns two proven holders, of which [`PEER`] is preferred.
fn create_ranked_fetcher() -> Fetcher<u32> {
    let mut fetcher = create_fetcher(1, 2);
    fetcher.set_round_trip(PEER, Duration::from_millis(10));
    measure_holders(&mut fetcher, create_set(0..1), 10);
    measure_holders(&mut fetcher, create_set(1..2), 100);
    fetcher
}

fn request_from(fetcher: &mut Fetcher<u32>, time_ms: u64, holders: MemberSet) -> Request {
    fetcher.set_needs(at_ms(time_ms), []);
    request_keys(fetcher, time_ms, 0..1, create_spec(holders, Urgency::Early))[0]
}

fn fail_holders(fetcher: &mut Fetcher<u32>, time_ms: u64, peers: MemberSet) {
    for peer in peers.iter() {
        let request = request_from(fetcher, time_ms, MemberSet::EMPTY.with(peer));
        answer_request(fetcher, time_ms, request, Outcome::Invalid);
    }
}

/// Returns the peers that are asked for a new need that both advertise. A second one is a probe.
fn list_choices(fetcher: &mut Fetcher<u32>, time_ms: u64) -> Vec<usize> {
    let requests = request_keys(fetcher, time_ms, 7..8, create_spec(create_set(0..2), Urgency::Early));
    fetcher.set_needs(at_ms(time_ms), []);
    requests.iter().for_each(|request| answer_request(fetcher, time_ms, *request, Outcome::Missing));
    list_peers(&requests)
}

#[test]
fn refusal_lowers_the_rank_only_if_it_is_late_or_denies_a_needed_advert() {
    for (is_advertised, is_needed, delay_ms, expected_choice) in
        [(true, true, 10, 1), (false, true, 10, 0), (true, false, 10, 0), (true, false, 500, 1)]
    {
        let mut fetcher = create_ranked_fetcher();
        let holders = create_set(0..usize::from(is_advertised));
        let spec = FetchSpec { fallback: create_set(0..1), ..create_spec(holders, Urgency::Early) };
        let request = request_keys(&mut fetcher, 100, 0..1, spec)[0];
        fetcher.set_needs(at_ms(100), is_needed.then_some((0, spec)));
        answer_request(&mut fetcher, 100 + delay_ms, request, Outcome::Missing);
        assert_eq!(
            list_choices(&mut fetcher, 100 + delay_ms),
            [expected_choice],
            "{is_advertised} {is_needed} {delay_ms}"
        );
    }
}

#[test]
fn late_or_missing_response_to_a_paced_request_is_no_sign_of_withholding() {
    let mut fetcher = create_fetcher(1, 1);
    fetcher.set_paced_keys(|&key| key < 2);
    let spec = create_spec(create_set(0..1), Urgency::Blocking);
    let requests = request_keys(&mut fetcher, 0, 0..3, spec);
    answer_request(&mut fetcher, 1_000, requests[0], Outcome::Delivered);
    request_keys(&mut fetcher, 10_000, 1..3, spec);
    let counters = fetcher.get_counters(PEER);
    assert_eq!((counters.paced_stall_count, counters.stalled_request_count), (2, 1));
}

#[test]
fn delivery_counts_as_stalled_after_two_response_times_and_a_queue() {
    for (delay_ms, expected_count) in [(385, 0), (395, 1)] {
        let mut fetcher = create_fetcher(1, 1);
        measure_holders(&mut fetcher, create_set(0..1), delay_ms);
        assert_eq!(fetcher.get_counters(PEER).stalled_request_count, expected_count);
    }
}

#[test]
fn overdue_and_demoted_holders_rank_last() {
    let mut fetcher = create_ranked_fetcher();
    request_from(&mut fetcher, 100, create_set(0..1));
    assert_eq!(list_choices(&mut fetcher, 110), [0]);
    assert_eq!(list_choices(&mut fetcher, 140), [1]);

    let mut fetcher = create_ranked_fetcher();
    fetcher.set_demoted(create_set(0..1));
    assert_eq!(list_choices(&mut fetcher, 100), [1]);
}

/// Returns the time from `time_ms` until [`PEER`] is probed, in steps of 500 ms.
fn measure_backoff_ms(fetcher: &mut Fetcher<u32>, time_ms: u64) -> Option<u64> {
    (0..60_000).step_by(500).find(|delay_ms| list_choices(fetcher, time_ms + delay_ms) == [1, 0])
}

#[test]
fn backoff_doubles_once_per_outage_up_to_20_seconds_and_decays() {
    let (mut fetcher, mut time_ms) = (create_ranked_fetcher(), 100);
    for (idle_ms, expected_ms) in
        [(0, 1_000), (0, 2_000), (0, 4_000), (0, 8_000), (0, 16_000), (0, 20_000), (60_000, 5_000)]
    {
        time_ms += idle_ms;
        (0..3).for_each(|_| fail_holders(&mut fetcher, time_ms, create_set(0..1)));
        assert_eq!(measure_backoff_ms(&mut fetcher, time_ms), Some(expected_ms));
        time_ms += expected_ms;
    }
}

#[test]
fn delivery_during_the_backoff_restores_no_rank() {
    let mut fetcher = create_ranked_fetcher();
    fail_holders(&mut fetcher, 100, create_set(0..1));
    let request = request_from(&mut fetcher, 200, create_set(0..1));
    answer_request(&mut fetcher, 210, request, Outcome::Delivered);
    assert_eq!(list_choices(&mut fetcher, 1_100), [1, 0]);
    assert_eq!(list_choices(&mut fetcher, 3_000), [1]);
    assert_eq!(list_choices(&mut fetcher, 3_100), [1, 0]);
}

#[test]
fn slower_holder_is_probed_after_20_seconds_but_not_with_a_large_need() {
    let mut fetcher = create_ranked_fetcher();
    assert_eq!(list_choices(&mut fetcher, 20_000), [0]);
    let spec = FetchSpec { expected_bytes: 200_000, ..create_spec(create_set(0..2), Urgency::Early) };
    assert_eq!(list_peers(&request_keys(&mut fetcher, 20_200, 0..1, spec)), [0]);
    answer_request(&mut fetcher, 20_200, (PEER, 3, 0), Outcome::Delivered);
    assert_eq!(list_choices(&mut fetcher, 20_200), [0, 1]);
}

#[test]
fn one_request_goes_to_a_failed_advertiser_and_the_other_to_a_fallback() {
    let mut fetcher = create_fetcher(1, 4);
    fail_holders(&mut fetcher, 0, create_set(0..2));
    let spec = FetchSpec { fallback: create_set(2..4), ..create_spec(create_set(0..2), Urgency::Blocking) };
    let peers = list_peers(&request_keys(&mut fetcher, 0, 1..2, spec));
    assert!(matches!(peers[..], [0 | 1, 2 | 3]), "{peers:?}");
}

#[test]
fn overdue_chunk_goes_to_a_fallback_before_a_second_failed_advertiser() {
    let mut fetcher = create_fetcher(1, 3);
    fail_holders(&mut fetcher, 0, create_set(0..2));
    let spec = FetchSpec { fallback: create_set(2..3), ..create_chunk_spec(create_set(0..2)) };
    assert_ne!(list_peers(&request_keys(&mut fetcher, 1_000, 1..2, spec)), [2]);
    assert_eq!(list_peers(&drain_requests(&mut fetcher, 1_500)), [2]);
}

#[test]
fn untested_holder_gets_one_chunk_and_a_holder_in_backoff_none() {
    let mut fetcher = create_fetcher(1, 2);
    fail_holders(&mut fetcher, 0, create_set(0..1));
    assert_eq!(list_peers(&request_keys(&mut fetcher, 0, 1..5, create_chunk_spec(create_set(0..2)))), [1]);
}

#[test]
fn failed_holder_gets_a_chunk_only_once_the_proven_one_would_take_longer_than_its_backoff() {
    let mut fetcher = create_fetcher(1, 2);
    fetcher.set_round_trip(ReplicaId::from_index(1), Duration::from_millis(300));
    measure_holders(&mut fetcher, create_set(1..2), 300);
    fail_holders(&mut fetcher, 300, create_set(0..1));
    let requests = request_keys(&mut fetcher, 1_300, 1..7, create_chunk_spec(create_set(0..2)));
    assert_eq!(list_peers(&requests), [1, 1, 1, 1, 0, 1]);
}

#[test]
fn repeated_key_gets_all_holders_and_the_highest_urgency() {
    let mut fetcher = create_fetcher(1, 2);
    let specs =
        [create_spec(create_set(0..1), Urgency::Early), create_spec(create_set(1..2), Urgency::Blocking)];
    fetcher.set_needs(at_ms(0), specs.map(|spec| (0, spec)));
    assert_eq!(drain_requests(&mut fetcher, 0).len(), 2);
}

#[test]
fn serves_needs_in_order_and_charges_each_at_most_the_smallest_window() {
    let list_keys = |sizes: &[u64], urgency| {
        let mut fetcher = create_fetcher(1, 39);
        let create_need = |(index, &expected_bytes)| {
            (100 - index as u32, FetchSpec { expected_bytes, ..create_spec(create_set(0..39), urgency) })
        };
        fetcher.set_needs(at_ms(0), sizes.iter().enumerate().map(create_need));
        drain_requests(&mut fetcher, 0).iter().map(|request| request.2).collect::<Vec<_>>()
    };
    assert_eq!(list_keys(&[2_000_000, 2_000_000, 1_000], Urgency::Background), [100]);
    assert_eq!(list_keys(&[1 << 40, 1_000], Urgency::Early), [100, 99]);
}

#[test]
fn early_requests_leave_tokens_for_the_slots_of_blocking_ones() {
    let mut fetcher = create_fetcher(1, 1);
    for _ in 0..3 {
        let requests = request_keys(&mut fetcher, 0, 0..16, create_spec(create_set(0..1), Urgency::Early));
        requests.into_iter().for_each(|request| answer_request(&mut fetcher, 0, request, Outcome::Delivered));
    }
    assert_eq!(
        request_keys(&mut fetcher, 0, 0..16, create_spec(create_set(0..1), Urgency::Blocking)).len(),
        16
    );
}
