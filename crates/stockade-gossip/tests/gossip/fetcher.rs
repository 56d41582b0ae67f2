//! One test for each rule of the fetcher. Every peer has a round trip of 100 ms unless a test sets another.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use stockade_gossip::{FetchSpec, Fetcher, MAX_NEEDS_PER_URGENCY, Outcome, ResponseError, Urgency};
use stockade_types::{Instant, MemberSet, ReplicaId};

pub type Request = (ReplicaId, u64, u32);

pub fn create_set(indexes: Range<usize>) -> MemberSet {
    indexes.map(ReplicaId::from_index).collect()
}

pub fn create_fetcher(seed: u64, peer_count: usize) -> Fetcher<u32> {
    let mut fetcher = Fetcher::new(seed);
    create_set(0..peer_count).iter().for_each(|peer| {
        fetcher.handle_connected(peer);
        fetcher.set_round_trip(peer, Duration::from_millis(100));
    });
    fetcher
}

pub fn create_spec(holders: MemberSet, urgency: Urgency) -> FetchSpec {
    FetchSpec { holders, fallback: MemberSet::EMPTY, urgency, expected_bytes: 1000 }
}

pub fn at_ms(time_ms: u64) -> Instant {
    Instant(time_ms * 1000)
}

pub fn drain_requests(fetcher: &mut Fetcher<u32>, time_ms: u64) -> Vec<Request> {
    std::iter::from_fn(|| fetcher.poll_request(at_ms(time_ms))).collect()
}

pub fn request_keys(
    fetcher: &mut Fetcher<u32>,
    time_ms: u64,
    keys: Range<u32>,
    spec: FetchSpec,
) -> Vec<Request> {
    fetcher.set_needs(at_ms(time_ms), keys.map(|key| (key, spec)));
    drain_requests(fetcher, time_ms)
}

pub fn answer_request(fetcher: &mut Fetcher<u32>, time_ms: u64, (peer, id, key): Request, outcome: Outcome) {
    assert_eq!(fetcher.match_response(peer, id), Ok(key));
    fetcher.record_outcome(at_ms(time_ms), peer, id, outcome);
}

/// Gives each of `peers` one delivery that takes `duration_ms`, from time 0.
pub fn measure_holders(fetcher: &mut Fetcher<u32>, peers: MemberSet, duration_ms: u64) {
    for peer in peers.iter() {
        let spec = create_spec(MemberSet::EMPTY.with(peer), Urgency::Early);
        let request = request_keys(fetcher, 0, 9999..10000, spec)[0];
        answer_request(fetcher, duration_ms, request, Outcome::Delivered);
    }
}

pub const PEER: ReplicaId = ReplicaId::from_index(0);

#[test]
fn widens_after_each_round_trip_without_a_response() {
    for (urgency, expected) in [(Urgency::Blocking, [2, 2, 2, 3, 4, 5]), (Urgency::Early, [1, 1, 2, 2, 3, 4])]
    {
        let mut fetcher = create_fetcher(1, 39);
        let mut requests = request_keys(&mut fetcher, 0, 0..1, create_spec(create_set(0..39), urgency));
        let mut request_counts = vec![requests.len()];
        for round in 1..6 {
            let deadline_ms = fetcher.get_deadline().unwrap().0.div_ceil(1000);
            assert_eq!(deadline_ms, round * 121);
            assert_eq!(drain_requests(&mut fetcher, deadline_ms - 1), []);
            let hedged_requests = drain_requests(&mut fetcher, deadline_ms);
            request_counts.push(hedged_requests.len());
            requests.extend(hedged_requests);
        }
        assert_eq!(request_counts, expected);
        assert_eq!(requests.iter().map(|request| request.0).collect::<MemberSet>().len(), requests.len());
    }
}

#[test]
fn inflated_round_trips_of_a_third_do_not_delay_the_hedge() {
    let mut fetcher = create_fetcher(1, 39);
    create_set(0..13).iter().for_each(|peer| fetcher.set_round_trip(peer, Duration::from_secs(1)));
    let spec = FetchSpec { fallback: create_set(13..39), ..create_spec(create_set(0..1), Urgency::Early) };
    assert_eq!(request_keys(&mut fetcher, 0, 0..1, spec)[0].0, PEER);
    assert_eq!(drain_requests(&mut fetcher, 123).len(), 1);
    assert_eq!(fetcher.get_counters(PEER).hedged_request_count, 1);
}

#[test]
fn stalled_requests_keep_their_slots_until_the_timeout() {
    let mut fetcher = create_fetcher(1, 1);
    let spec = create_spec(create_set(0..1), Urgency::Early);
    assert_eq!(request_keys(&mut fetcher, 0, 0..20, spec).len(), 16);
    assert_eq!(request_keys(&mut fetcher, 1990, 20..40, spec), []);
    assert_eq!(drain_requests(&mut fetcher, 2000).len(), 16);
    assert_eq!(fetcher.get_counters(PEER).stalled_request_count, 16);
}

#[test]
fn refusal_moves_to_the_fallback_at_once_and_is_retried_later() {
    let mut fetcher = create_fetcher(1, 2);
    let spec = FetchSpec { fallback: create_set(1..2), ..create_spec(create_set(0..1), Urgency::Early) };
    let first_request = request_keys(&mut fetcher, 0, 0..1, spec)[0];
    answer_request(&mut fetcher, 1, first_request, Outcome::Missing);
    let second_request = drain_requests(&mut fetcher, 1)[0];
    assert_eq!((first_request.0.to_index(), second_request.0.to_index()), (0, 1));
    answer_request(&mut fetcher, 2, second_request, Outcome::Missing);
    assert_eq!(drain_requests(&mut fetcher, 2), []);
    assert_eq!(fetcher.get_deadline(), Some(at_ms(21)));
    assert_eq!(drain_requests(&mut fetcher, 21)[0].0, PEER);
}

#[test]
fn finds_the_only_holder_among_fallbacks() {
    for seed in 0..20 {
        let mut fetcher = create_fetcher(seed, 39);
        let spec =
            FetchSpec { fallback: create_set(0..39), ..create_spec(MemberSet::EMPTY, Urgency::Blocking) };
        let mut requests = request_keys(&mut fetcher, 0, 0..1, spec);
        for round in 1..=11 {
            for request in requests {
                let outcome = if request.0 == PEER { Outcome::Delivered } else { Outcome::Missing };
                answer_request(&mut fetcher, round * 100, request, outcome);
            }
            requests = drain_requests(&mut fetcher, round * 100);
        }
        assert!(!fetcher.is_needed(&0), "seed={seed}");
    }
}

#[test]
fn failed_holder_is_last_choice_even_after_a_reconnect() {
    for outcome in [Some(Outcome::Invalid), Some(Outcome::Missing), None] {
        let mut fetcher = create_fetcher(1, 3);
        fetcher.set_round_trip(PEER, Duration::from_millis(1));
        measure_holders(&mut fetcher, create_set(0..1), 1);
        measure_holders(&mut fetcher, create_set(1..3), 100);
        let spec = create_spec(create_set(0..3), Urgency::Early);
        let request = request_keys(&mut fetcher, 200, 0..1, spec)[0];
        assert_eq!(request.0, PEER);
        outcome.into_iter().for_each(|outcome| answer_request(&mut fetcher, 201, request, outcome));
        fetcher.handle_disconnected(PEER);
        fetcher.handle_connected(PEER);
        let requests = request_keys(&mut fetcher, 202, 0..10, spec);
        assert!(requests.len() == 10 && requests.iter().all(|request| request.0 != PEER), "{outcome:?}");
    }
}

#[test]
fn failed_holder_is_only_probed_and_returns_within_30_seconds() {
    let mut fetcher = create_fetcher(1, 2);
    measure_holders(&mut fetcher, create_set(0..2), 100);
    let (heal_ms, mut probe_count, mut recovered_at_ms) = (120_000, 0, None);
    let request = request_keys(&mut fetcher, 100, 0..1, create_spec(create_set(0..1), Urgency::Early))[0];
    answer_request(&mut fetcher, 100, request, Outcome::Invalid);
    for key in 1..800 {
        let time_ms = u64::from(key) * 200;
        let requests =
            request_keys(&mut fetcher, time_ms, key..key + 1, create_spec(create_set(0..2), Urgency::Early));
        if requests[0].0 == PEER {
            recovered_at_ms.get_or_insert(time_ms);
        }
        for request in requests {
            if request.0 == PEER && time_ms < heal_ms {
                probe_count += 1;
            } else {
                answer_request(&mut fetcher, time_ms + 100, request, Outcome::Delivered);
            }
        }
    }
    assert!((3..=8).contains(&probe_count), "probe_count={probe_count}");
    assert!((heal_ms..heal_ms + 30_000).contains(&recovered_at_ms.unwrap()), "{recovered_at_ms:?}");
}

#[test]
fn slow_deliveries_rank_below_fast_ones_whatever_the_round_trip() {
    let mut fetcher = create_fetcher(1, 6);
    create_set(0..3).iter().for_each(|peer| fetcher.set_round_trip(peer, Duration::from_millis(10)));
    create_set(3..6).iter().for_each(|peer| fetcher.set_round_trip(peer, Duration::from_millis(20)));
    measure_holders(&mut fetcher, create_set(0..3), 80);
    measure_holders(&mut fetcher, create_set(3..6), 20);
    let requests = request_keys(&mut fetcher, 100, 0..10, create_spec(create_set(0..6), Urgency::Early));
    assert_eq!(requests.iter().map(|request| request.0).collect::<MemberSet>(), create_set(3..6));
}

#[test]
fn replicas_with_different_seeds_choose_different_holders() {
    let spec = create_spec(create_set(0..39), Urgency::Early);
    let choices: BTreeSet<_> =
        (0..39).map(|seed| request_keys(&mut create_fetcher(seed, 39), 0, 0..1, spec)[0].0).collect();
    assert!(choices.len() >= 18, "{choices:?}");
}

#[test]
fn background_needs_cannot_starve_a_blocking_need() {
    let mut fetcher = create_fetcher(1, 1);
    measure_holders(&mut fetcher, create_set(0..1), 100);
    let background_spec = create_spec(create_set(0..1), Urgency::Background);
    for time_ms in 100..200 {
        for request in request_keys(&mut fetcher, time_ms, 1..5000, background_spec) {
            answer_request(&mut fetcher, time_ms, request, Outcome::Delivered);
        }
    }
    assert!(!fetcher.is_needed(&(MAX_NEEDS_PER_URGENCY as u32 + 1)));
    let blocking_need = (0, create_spec(create_set(0..1), Urgency::Blocking));
    fetcher.set_needs(at_ms(200), (1..5000).map(|key| (key, background_spec)).chain([blocking_need]));
    assert_eq!(drain_requests(&mut fetcher, 200)[0].2, 0);
}

#[test]
fn bounds_the_bytes_in_flight() {
    let mut fetcher = create_fetcher(1, 39);
    let spec = FetchSpec { expected_bytes: 2 << 20, ..create_spec(create_set(0..39), Urgency::Blocking) };
    assert_eq!(request_keys(&mut fetcher, 0, 0..100, spec).len(), 12);
}

#[test]
fn classifies_responses() {
    let mut fetcher = create_fetcher(1, 2);
    let spec = create_spec(create_set(0..1), Urgency::Early);
    let requests = request_keys(&mut fetcher, 0, 0..4, spec);
    let other_peer = ReplicaId::from_index(1);
    assert_eq!(fetcher.match_response(other_peer, requests[0].1), Err(ResponseError::Unrequested));
    fetcher.record_outcome(at_ms(1), other_peer, requests[0].1, Outcome::Invalid);
    answer_request(&mut fetcher, 100, requests[0], Outcome::Delivered);
    assert_eq!(fetcher.match_response(PEER, requests[0].1), Err(ResponseError::Unrequested));

    request_keys(&mut fetcher, 2000, 1..2, spec);
    assert_eq!(fetcher.match_response(PEER, requests[1].1), Ok(1));
    assert_eq!(fetcher.match_response(PEER, requests[2].1), Err(ResponseError::Late));
    assert_eq!(fetcher.match_response(PEER, requests[2].1), Err(ResponseError::Unrequested));
    fetcher.handle_connected(PEER);
    assert_eq!(fetcher.match_response(PEER, requests[3].1), Err(ResponseError::Late));
    assert_eq!(fetcher.match_response(PEER, u64::MAX), Err(ResponseError::Unrequested));
}

#[test]
fn stops_hedging_while_most_peers_are_overdue() {
    for (holder_count, is_hedged) in [(13, true), (39, false)] {
        let mut fetcher = create_fetcher(1, 39);
        let holders = create_set(0..holder_count);
        let spec =
            FetchSpec { fallback: create_set(0..39) - holders, ..create_spec(holders, Urgency::Blocking) };
        assert_eq!(request_keys(&mut fetcher, 0, 0..50, spec).len(), 100);
        assert_eq!(!drain_requests(&mut fetcher, 200).is_empty(), is_hedged);
        let requests = request_keys(&mut fetcher, 201, 50..51, spec);
        assert_eq!(requests.len(), if is_hedged { 2 } else { 1 });
    }
}

#[test]
fn only_the_smallest_needs_up_to_200_kb_start_with_two_holders() {
    let mut fetcher = create_fetcher(1, 39);
    let small_spec = create_spec(create_set(0..39), Urgency::Blocking);
    let large_spec = FetchSpec { expected_bytes: 70_000, ..small_spec };
    fetcher.set_needs(at_ms(0), (0..4).map(|key| (key, large_spec)).chain([(4, small_spec)]));
    let requests = drain_requests(&mut fetcher, 0);
    let count_requests = |key| requests.iter().filter(|request| request.2 == key).count();
    assert_eq!([0, 1, 2, 3, 4].map(count_requests), [2, 2, 1, 1, 2]);
}

#[test]
fn large_needs_spread_beyond_the_proven_holders() {
    for (expected_bytes, expected_untested_count) in [(1_000, 0), (200_000, 4)] {
        let (mut fetcher, proven) = (create_fetcher(1, 10), create_set(0..2));
        measure_holders(&mut fetcher, proven, 100);
        let spec = FetchSpec { expected_bytes, ..create_spec(create_set(0..10), Urgency::Early) };
        let mut requests = request_keys(&mut fetcher, 100, 0..6, spec);
        // The second request for a key is a probe.
        requests.dedup_by_key(|request| request.2);
        let holders: MemberSet = requests.iter().map(|request| request.0).collect();
        assert_eq!((holders - proven).len(), expected_untested_count, "expected_bytes={expected_bytes}");
    }
}

/// Returns a fetcher that needs 20 kB as key 0, behind smaller needs of `backlog_bytes` that have no holder.
fn create_fetcher_with_backlog(backlog_bytes: u64) -> Fetcher<u32> {
    let mut fetcher = create_fetcher(1, 39);
    let spec = FetchSpec { expected_bytes: 20_000, ..create_spec(create_set(0..39), Urgency::Blocking) };
    let backlog =
        (1..=backlog_bytes as u32 / 1000).map(|key| (key, create_spec(MemberSet::EMPTY, Urgency::Blocking)));
    fetcher.set_needs(at_ms(0), backlog.chain([(0, spec)]));
    fetcher
}

#[test]
fn replica_that_is_behind_hedges_a_large_need_one_round_trip_later_with_one_request() {
    let [(normal_deadline_ms, normal_count), (behind_deadline_ms, behind_count)] =
        [0, 300_000].map(|backlog_bytes| {
            let mut fetcher = create_fetcher_with_backlog(backlog_bytes);
            drain_requests(&mut fetcher, 0);
            let deadline_ms = fetcher.get_deadline().unwrap().0.div_ceil(1000);
            (deadline_ms, drain_requests(&mut fetcher, deadline_ms).len())
        });
    assert_eq!(behind_deadline_ms, normal_deadline_ms + 100);
    assert_eq!((normal_count, behind_count), (2, 1));
}

#[test]
fn replica_that_is_behind_replaces_each_refused_large_request_with_one_request() {
    let mut fetcher = create_fetcher_with_backlog(300_000);
    for refusal_count in 0..5 {
        let requests = drain_requests(&mut fetcher, refusal_count * 100);
        assert_eq!(requests.len(), 1, "refusal_count={refusal_count}");
        answer_request(&mut fetcher, (refusal_count + 1) * 100, requests[0], Outcome::Missing);
    }
}

/// The holder sends one chunk of the usual size in 150 ms, and its responses in order.
#[test]
fn holder_with_a_constant_rate_is_not_stalled_by_a_large_chunk() {
    let mut fetcher = create_fetcher(1, 1);
    let usual_spec =
        FetchSpec { expected_bytes: 512 << 10, ..create_spec(create_set(0..1), Urgency::Background) };
    for key in 0..20 {
        let request = request_keys(&mut fetcher, 150 * u64::from(key), key..key + 1, usual_spec)[0];
        answer_request(&mut fetcher, 150 * u64::from(key + 1), request, Outcome::Delivered);
    }
    let large_spec = FetchSpec { expected_bytes: 2 << 20, ..usual_spec };
    fetcher.set_needs(at_ms(3000), [(20, large_spec), (21, usual_spec)]);
    let requests = drain_requests(&mut fetcher, 3000);
    assert_eq!(requests.len(), 2);
    for (request, time_ms) in requests.into_iter().zip([3600, 3750]) {
        assert!(drain_requests(&mut fetcher, time_ms).is_empty());
        answer_request(&mut fetcher, time_ms, request, Outcome::Delivered);
    }
    let counters = fetcher.get_counters(PEER);
    assert_eq!((counters.hedged_request_count, counters.stalled_request_count), (0, 0));
}
