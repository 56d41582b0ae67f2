//! The rules that keep a long transfer going on distant or lossy links, and beside withholders.

use std::time::Duration;

use stockade_gossip::{FetchSpec, Fetcher, Outcome, Urgency};
use stockade_types::{MemberSet, ReplicaId};

use crate::fetcher::{Request, at_ms, create_fetcher, create_set, create_spec, drain_requests};

const CHUNK_BYTES: u64 = 500_000;

fn create_chunk_spec(holders: MemberSet) -> FetchSpec {
    FetchSpec { expected_bytes: CHUNK_BYTES, ..create_spec(holders, Urgency::Background) }
}

fn deliver_response(fetcher: &mut Fetcher<u32>, time_ms: u64, (peer, id, key): Request) {
    assert_eq!(fetcher.match_response(peer, id), Ok(key));
    fetcher.record_outcome(at_ms(time_ms), peer, id, Outcome::Delivered);
}

/// Each response takes four round trips, whatever the window.
#[test]
fn retransmissions_leave_a_window_that_covers_the_round_trip() {
    let (mut fetcher, holders) = (create_fetcher(1, 4), create_set(0..4));
    holders.iter().for_each(|peer| fetcher.set_round_trip(peer, Duration::from_millis(300)));
    let mut request_count = 0;
    for round in 0..30 {
        let keys = 100 * round..100 * (round + 1);
        let time_ms = 1_200 * u64::from(round);
        fetcher.set_needs(at_ms(time_ms), keys.map(|key| (key, create_chunk_spec(holders))));
        let requests = drain_requests(&mut fetcher, time_ms);
        request_count = requests.len() as u64;
        requests.into_iter().for_each(|request| deliver_response(&mut fetcher, time_ms + 1_200, request));
    }
    assert!(request_count * CHUNK_BYTES >= 14_000_000, "request_count is {request_count}");
}

#[test]
fn chunk_does_not_wait_for_a_holder_whose_backoff_has_ended() {
    let (mut fetcher, [honest, withholder]) = (create_fetcher(1, 2), [0, 1].map(ReplicaId::from_index));
    let specs = [honest, withholder].map(|peer| create_chunk_spec(MemberSet::EMPTY.with(peer)));
    fetcher.set_needs(at_ms(0), (0..2).zip(specs));
    let request = drain_requests(&mut fetcher, 0)[0];
    deliver_response(&mut fetcher, 120, request);
    drain_requests(&mut fetcher, 2_500);

    // The keys exceed the slots of the honest holder.
    let spec = create_spec(create_set(0..2), Urgency::Background);
    fetcher.set_needs(at_ms(10_000), (2..30).map(|key| (key, spec)));
    let mut requests = drain_requests(&mut fetcher, 10_000);
    let (.., withheld_key) = *requests.iter().find(|request| request.0 == withholder).unwrap();
    deliver_response(&mut fetcher, 10_100, *requests.iter().find(|request| request.0 == honest).unwrap());
    requests.extend(drain_requests(&mut fetcher, 10_100));
    assert!(requests.iter().any(|&(peer, _, key)| (peer, key) == (honest, withheld_key)), "{requests:?}");
}

#[test]
fn delivery_shortens_the_timers_that_were_set_while_nothing_arrived() {
    let (mut fetcher, [honest, withholder]) = (create_fetcher(1, 2), [0, 1].map(ReplicaId::from_index));
    let create_need = |key, holders| (key, create_chunk_spec(holders));
    let (mut time_ms, only_withholder) = (0, MemberSet::EMPTY.with(withholder));
    fetcher.set_needs(at_ms(0), [create_need(0, only_withholder)]);
    while drain_requests(&mut fetcher, time_ms).is_empty() || time_ms < 60_000 {
        time_ms = fetcher.get_deadline().unwrap().0.div_ceil(1000);
    }
    let needs = [create_need(0, create_set(0..2)), create_need(1, create_set(0..2))];
    fetcher.set_needs(at_ms(time_ms), needs);
    let request = drain_requests(&mut fetcher, time_ms)[0];
    assert_eq!((request.0, request.2), (honest, 1));
    deliver_response(&mut fetcher, time_ms + 120, request);
    assert!(matches!(drain_requests(&mut fetcher, time_ms + 1_000)[..], [(peer, _, 0)] if peer == honest));
}

/// Most holders pace their responses, and one shows that the downlink has no queue.
#[test]
fn slow_holders_do_not_shrink_the_window() {
    let (mut fetcher, mut request_count) = (create_fetcher(1, 39), 0);
    for round in 0..10 {
        let time_ms = 500 * u64::from(round);
        let keys = 100 * round..100 * (round + 1);
        fetcher.set_needs(at_ms(time_ms), keys.map(|key| (key, create_chunk_spec(create_set(0..39)))));
        let requests = drain_requests(&mut fetcher, time_ms);
        request_count = requests.len() as u64;
        for (index, request) in requests.into_iter().enumerate() {
            deliver_response(&mut fetcher, time_ms + if index == 0 { 120 } else { 500 }, request);
        }
    }
    assert!(request_count * CHUNK_BYTES >= 12_000_000, "request_count is {request_count}");
}

#[test]
fn first_chunk_that_needs_three_retransmissions_is_no_stall() {
    let (mut fetcher, holder) = (create_fetcher(1, 1), ReplicaId::from_index(0));
    fetcher.set_round_trip(holder, Duration::from_millis(300));
    fetcher.set_needs(at_ms(0), [(0, create_chunk_spec(create_set(0..1)))]);
    let request = drain_requests(&mut fetcher, 0)[0];
    deliver_response(&mut fetcher, 1_300, request);
    assert_eq!(fetcher.get_counters(holder).stalled_request_count, 0);
}

#[test]
fn large_repair_does_not_wait_for_an_advertiser_that_mostly_stalls() {
    let mut fetcher = create_fetcher(1, 4);
    let advertised = FetchSpec { urgency: Urgency::Blocking, ..create_chunk_spec(create_set(0..1)) };
    let spec = FetchSpec { fallback: create_set(1..4), ..advertised };
    for (key, time_ms, expected_count) in [(0, 0, 1), (1, 5_000, 2)] {
        fetcher.set_needs(at_ms(time_ms), [(key, spec)]);
        let requests = drain_requests(&mut fetcher, time_ms);
        assert_eq!((requests[0].0.to_index(), requests.len()), (0, expected_count));
    }
}

/// Members that return together share each holder's rate, so a queue of twelve chunks takes ten seconds.
#[test]
fn chunks_do_not_queue_at_the_only_proven_holder_of_many() {
    let (mut fetcher, holders) = (create_fetcher(1, 27), create_set(0..27));
    fetcher.set_needs(at_ms(0), [(0, create_spec(holders, Urgency::Background))]);
    let (proven, ..) = drain_requests(&mut fetcher, 0)[0];
    deliver_response(&mut fetcher, 110, (proven, 1, 0));
    // The others fail, and their backoff ends.
    fetcher.set_needs(
        at_ms(200),
        (1..27).map(|key| (key, create_spec(holders.without(proven), Urgency::Background))),
    );
    drain_requests(&mut fetcher, 200);
    holders.without(proven).iter().for_each(|peer| fetcher.handle_connected(peer));

    fetcher.set_needs(at_ms(5_000), (100..130).map(|key| (key, create_chunk_spec(holders))));
    let requests = drain_requests(&mut fetcher, 5_000);
    assert_eq!(requests.iter().filter(|request| request.0 == proven).count(), 1, "{requests:?}");
}
