//! When the fetcher asks again, and how much it asks for. Every peer has a round trip of 100 ms.

use stockade_gossip::{FetchSpec, Fetcher, Outcome, ResponseError, Urgency};

use crate::{fetcher::*, fetcher_ranking::create_chunk_spec};

fn get_deadline_ms(fetcher: &Fetcher<u32>) -> u64 {
    fetcher.get_deadline().unwrap().0.div_ceil(1000)
}

#[test]
fn retries_a_refused_need_at_doubling_intervals_up_to_a_second() {
    let (mut fetcher, mut time_ms) = (create_fetcher(1, 1), 0);
    fetcher.set_needs(at_ms(0), [(0, create_spec(create_set(0..1), Urgency::Early))]);
    for expected_delay_ms in [20, 40, 80, 160, 320, 640, 1_000, 1_000] {
        let request = drain_requests(&mut fetcher, time_ms)[0];
        answer_request(&mut fetcher, time_ms, request, Outcome::Missing);
        assert_eq!(drain_requests(&mut fetcher, time_ms), []);
        time_ms += expected_delay_ms;
        assert_eq!(get_deadline_ms(&fetcher), time_ms);
    }
}

#[test]
fn asks_a_fallback_that_refused_again_as_soon_as_it_advertises() {
    let mut fetcher = create_fetcher(1, 1);
    let spec = FetchSpec { fallback: create_set(0..1), ..create_spec(create_set(0..0), Urgency::Early) };
    let request = request_keys(&mut fetcher, 0, 0..1, spec)[0];
    answer_request(&mut fetcher, 1, request, Outcome::Missing);
    assert_eq!(request_keys(&mut fetcher, 1, 0..1, create_spec(create_set(0..1), Urgency::Early)).len(), 1);
}

#[test]
fn retries_a_holder_that_refused_while_the_other_has_no_free_slot() {
    let mut fetcher = create_fetcher(1, 3);
    request_keys(&mut fetcher, 0, 1..17, create_spec(create_set(1..2), Urgency::Early));
    let request = request_keys(&mut fetcher, 0, 0..1, create_spec(create_set(0..2), Urgency::Early))[0];
    answer_request(&mut fetcher, 1, request, Outcome::Missing);
    assert_eq!((1..100).flat_map(|time_ms| drain_requests(&mut fetcher, time_ms)).count(), 1);
}

#[test]
fn asks_another_holder_as_soon_as_a_link_ends() {
    let mut fetcher = create_fetcher(1, 2);
    let (peer, ..) = request_keys(&mut fetcher, 0, 0..1, create_spec(create_set(0..2), Urgency::Early))[0];
    fetcher.handle_disconnected(peer);
    assert_eq!(drain_requests(&mut fetcher, 0).len(), 1);
}

#[test]
fn remembers_48_expired_requests_per_holder() {
    let mut fetcher = create_fetcher(1, 1);
    let spec = create_spec(create_set(0..1), Urgency::Blocking);
    // A request expires in one round, and its holder is asked again in the next.
    let requests: Vec<_> =
        (0..100).flat_map(|round| request_keys(&mut fetcher, 3_000 * round, 0..1, spec)).collect();
    assert_eq!(requests.len(), 50);
    assert_eq!(fetcher.match_response(PEER, requests[1].1), Err(ResponseError::Late));
    assert_eq!(fetcher.match_response(PEER, requests[2].1), Ok(0));
}

#[test]
fn hedge_allows_for_the_transfer() {
    let mut fetcher = create_fetcher(1, 2);
    let spec = FetchSpec { expected_bytes: 100_000, ..create_spec(create_set(0..2), Urgency::Early) };
    request_keys(&mut fetcher, 0, 0..1, spec);
    assert_eq!(get_deadline_ms(&fetcher), 125);
}

#[test]
fn timers_of_chunks_double_while_nothing_arrives() {
    let mut fetcher = create_fetcher(1, 39);
    request_keys(
        &mut fetcher,
        0,
        0..1,
        FetchSpec { expected_bytes: 1_000, ..create_chunk_spec(create_set(0..39)) },
    );
    for expected_deadline_ms in [150, 450, 1_050] {
        assert_eq!(get_deadline_ms(&fetcher), expected_deadline_ms);
        drain_requests(&mut fetcher, expected_deadline_ms);
    }
}

#[test]
fn chunk_is_not_hedged_while_earlier_ones_still_arrive() {
    let mut fetcher = create_fetcher(1, 39);
    let requests = request_keys(&mut fetcher, 0, 0..6, create_chunk_spec(create_set(0..39)));
    for (request, time_ms) in requests.into_iter().zip((140..).step_by(30)) {
        assert_eq!(drain_requests(&mut fetcher, time_ms), []);
        answer_request(&mut fetcher, time_ms, request, Outcome::Delivered);
    }
}

/// Requests as many chunks as the window allows, and returns their count. Each is delivered after `delay_ms`.
fn fetch_window(fetcher: &mut Fetcher<u32>, time_ms: &mut u64, delay_ms: u64) -> usize {
    let requests = request_keys(fetcher, *time_ms, 0..100, create_chunk_spec(create_set(0..39)));
    *time_ms += delay_ms;
    requests.iter().for_each(|request| answer_request(fetcher, *time_ms, *request, Outcome::Delivered));
    requests.len()
}

#[test]
fn window_follows_the_queueing_delay() {
    let (mut fetcher, mut time_ms) = (create_fetcher(1, 39), 0);
    let counts = [100, 100, 100, 100, 500, 500, 500, 500, 500]
        .map(|delay_ms| fetch_window(&mut fetcher, &mut time_ms, delay_ms));
    assert_eq!((&counts[..5], counts[8]), (&[6, 19, 38, 50, 50][..], 14), "{counts:?}");
}

#[test]
fn window_halves_when_nothing_arrives() {
    let (mut fetcher, mut time_ms) = (create_fetcher(1, 127), 0);
    (0..2).for_each(|_| _ = fetch_window(&mut fetcher, &mut time_ms, 100));
    let spec = create_chunk_spec(create_set(0..127));
    assert_eq!(request_keys(&mut fetcher, time_ms, 0..100, spec).len(), 38);
    assert_eq!(drain_requests(&mut fetcher, time_ms + 1_500).len(), 19);
}

#[test]
fn holder_gets_a_burst_of_32_requests_and_then_one_per_10_ms() {
    let (mut fetcher, spec) = (create_fetcher(1, 1), create_spec(create_set(0..1), Urgency::Blocking));
    let counts = [0, 0, 0, 50].map(|time_ms| {
        let requests = request_keys(&mut fetcher, time_ms, 0..16, spec);
        requests
            .iter()
            .for_each(|request| answer_request(&mut fetcher, time_ms, *request, Outcome::Delivered));
        requests.len()
    });
    assert_eq!(counts, [16, 16, 0, 5]);
}
