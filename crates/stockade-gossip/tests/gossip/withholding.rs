//! Fetch latency when 13 of 39 holders misbehave: 100 ms round trips, 50 needs per second for two minutes.
//!
//! `cargo test -p stockade-gossip withholding -- --nocapture` prints the figures.

use std::{collections::BTreeMap, time::Duration};

use stockade_gossip::{Outcome, Urgency};
use stockade_types::ReplicaId;

use crate::fetcher::{at_ms, create_fetcher, create_set, create_spec, drain_requests};

const NEED_COUNT: u32 = 6000;
const NEED_INTERVAL_MS: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strategy {
    Honest,
    Silent,
    AnswerBeforeTimeout,
    AnswerBeforeStall,
    Refuse,
    Corrupt,
    InflateRoundTrip,
    Reconnect,
    /// Close to the victim; answers 20 requests in 5 ms each to gain rank, then stalls one.
    GainRank,
}

impl Strategy {
    /// Returns the delay and the outcome of the response to a colluder's request `request_id`.
    fn choose_response(self, request_id: u64, honest_delay_ms: u64) -> Option<(u64, Outcome)> {
        match self {
            Self::Honest => Some((honest_delay_ms, Outcome::Delivered)),
            Self::AnswerBeforeTimeout => Some((1900, Outcome::Delivered)),
            Self::AnswerBeforeStall => Some((280, Outcome::Delivered)),
            Self::Refuse => Some((120, Outcome::Missing)),
            Self::Corrupt => Some((120, Outcome::Invalid)),
            Self::GainRank if !request_id.is_multiple_of(21) => Some((5, Outcome::Delivered)),
            Self::Silent | Self::InflateRoundTrip | Self::Reconnect | Self::GainRank => None,
        }
    }
}

/// Returns the sorted latencies in milliseconds and the number of requests.
fn simulate_fetches(seed: u64, urgency: Urgency, strategy: Strategy) -> (Vec<u64>, usize) {
    let (mut fetcher, mut random) = (create_fetcher(seed, 39), fastrand::Rng::with_seed(seed));
    let colluders = create_set(0..13);
    for peer in colluders.iter() {
        match strategy {
            Strategy::InflateRoundTrip => fetcher.set_round_trip(peer, Duration::from_millis(900)),
            Strategy::GainRank => fetcher.set_round_trip(peer, Duration::from_millis(5)),
            _ => {}
        }
    }
    let mut started_ms = BTreeMap::new();
    let mut responses: BTreeMap<u64, Vec<(ReplicaId, u64, Outcome)>> = BTreeMap::new();
    let (mut latencies_ms, mut request_count, mut time_ms) = (Vec::new(), 0, 0);
    while latencies_ms.len() < NEED_COUNT as usize {
        let now = at_ms(time_ms);
        for (peer, id, outcome) in responses.remove(&time_ms).unwrap_or_default() {
            let Ok(key) = fetcher.match_response(peer, id) else { continue };
            fetcher.record_outcome(now, peer, id, outcome);
            if outcome == Outcome::Delivered {
                latencies_ms.extend(started_ms.remove(&key).map(|start_ms| time_ms - start_ms));
            }
        }
        if strategy == Strategy::Reconnect && time_ms % 100 == 0 {
            colluders.iter().for_each(|peer| fetcher.handle_connected(peer));
        }
        if time_ms % NEED_INTERVAL_MS == 0 && time_ms / NEED_INTERVAL_MS < NEED_COUNT.into() {
            started_ms.insert((time_ms / NEED_INTERVAL_MS) as u32, time_ms);
        }
        fetcher.set_needs(now, started_ms.keys().map(|&key| (key, create_spec(create_set(0..39), urgency))));
        for (peer, id, _) in drain_requests(&mut fetcher, time_ms) {
            request_count += 1;
            let peer_strategy = if colluders.contains(peer) { strategy } else { Strategy::Honest };
            if let Some((delay_ms, outcome)) = peer_strategy.choose_response(id, random.u64(100..=106)) {
                responses.entry(time_ms + delay_ms).or_default().push((peer, id, outcome));
            }
        }
        time_ms += 1;
    }
    latencies_ms.sort_unstable();
    (latencies_ms, request_count)
}

#[test]
fn colluders_do_not_raise_the_99th_percentile() {
    use Strategy::*;
    let strategies = [
        Honest,
        Silent,
        AnswerBeforeTimeout,
        AnswerBeforeStall,
        Refuse,
        Corrupt,
        InflateRoundTrip,
        Reconnect,
        GainRank,
    ];
    let mut failures = Vec::new();
    for urgency in [Urgency::Blocking, Urgency::Early] {
        for strategy in strategies {
            let (latencies_ms, request_count) = simulate_fetches(7, urgency, strategy);
            let [p50, p99, p999, max] =
                [500, 990, 999, 1000].map(|rank| latencies_ms[(latencies_ms.len() - 1) * rank / 1000]);
            let requests_per_need = request_count as f64 / f64::from(NEED_COUNT);
            println!(
                "{urgency:?} {strategy:?}: p50={p50} p99={p99} p99.9={p999} max={max} requests={requests_per_need:.2}"
            );
            let max_requests_per_need = if urgency == Urgency::Blocking { 2.2 } else { 1.2 };
            if p99 > 127 || max > 500 || requests_per_need > max_requests_per_need {
                failures.push((urgency, strategy));
            }
        }
    }
    assert_eq!(failures, []);
}
