//! `HistoryFetcher` and the gossip's fetcher together, on a virtual clock, behind a downlink of limited bandwidth.
//!
//! Responses share the downlink in arrival order. Verification takes no virtual time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use stockade_gossip::{Fetcher, Outcome};
use stockade_types::{HistoryRequest, Instant, ReplicaId};

use super::fixture::{Follower, History, MAX_FRAME_BYTES};
use crate::tuning::chunks::MAX_BUFFERED_BYTES;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strategy {
    Honest,
    Silent,
    AnswerBeforeTimeout,
    Corrupt,
    ShortPrefix,
    /// Serves four requests to gain rank, then withholds one.
    Intermittent,
}

use Strategy::*;
const STRATEGIES: [Strategy; 6] = [Honest, Silent, AnswerBeforeTimeout, Corrupt, ShortPrefix, Intermittent];

/// Returns the added delay in milliseconds and the body, or `None` if the request is withheld.
fn create_response(
    history: &History,
    strategy: Strategy,
    request_id: u64,
    request: HistoryRequest,
) -> Option<(u64, Option<Bytes>)> {
    let body = history.serve_request(request, if strategy == ShortPrefix { 70_000 } else { MAX_FRAME_BYTES });
    match strategy {
        Silent => None,
        Intermittent if request_id.is_multiple_of(5) => None,
        AnswerBeforeTimeout => Some((1700, body)),
        Corrupt => {
            Some((0, body.map(|body| [&body[..body.len() - 1], &[!body[body.len() - 1]]].concat().into())))
        }
        Honest | ShortPrefix | Intermittent => Some((0, body)),
    }
}

/// Fetches `history` while `f` peers follow `strategy` and claim the greatest possible height. The round trip is
/// 100 ms. Returns the batch bytes delivered as a share of the downlink's capacity.
fn simulate_catch_up(history: &History, seed: u64, strategy: Strategy, downlink_bytes_per_ms: u64) -> f64 {
    let thresholds = history.group.membership.thresholds;
    let get_strategy =
        |peer: ReplicaId| if peer.to_index() <= thresholds.max_faulty { strategy } else { Honest };
    let peer_heights: Vec<_> = (1..thresholds.member_count)
        .map(ReplicaId::from_index)
        .map(|peer| (peer, if get_strategy(peer) == Honest { history.get_height() } else { u64::MAX }))
        .collect();
    let (mut follower, mut fetcher) = (Follower::new(history), Fetcher::new(seed));
    for &(peer, _) in &peer_heights {
        fetcher.handle_connected(peer);
        fetcher.set_round_trip(peer, Duration::from_millis(100));
    }
    let total_bytes: usize = history.blocks.iter().flat_map(|(_, batches)| batches).map(Bytes::len).sum();
    let ideal_ms = total_bytes as f64 / downlink_bytes_per_ms as f64;
    let mut in_transit: BTreeMap<u64, Vec<_>> = BTreeMap::new();
    let mut downlink: VecDeque<(u64, ReplicaId, u64, Option<Bytes>)> = VecDeque::new();
    let (mut time_ms, mut downlink_free_at_us) = (0, 0);
    while follower.height < history.get_height() {
        time_ms += 1;
        assert!((time_ms as f64) < 10.0 * ideal_ms + 20_000.0, "stalled at height {}", follower.height);
        let now = Instant(time_ms * 1000);
        for (peer, id, body) in in_transit.remove(&time_ms).unwrap_or_default() {
            let size_bytes = Option::as_ref(&body).map_or(0, Bytes::len) as u64;
            downlink_free_at_us = downlink_free_at_us.max(now.0) + size_bytes * 1000 / downlink_bytes_per_ms;
            downlink.push_back((downlink_free_at_us, peer, id, body));
        }
        while let Some((_, peer, id, body)) = downlink.pop_front_if(|response| response.0 <= now.0) {
            let Ok(request) = fetcher.match_response(peer, id) else { continue };
            let outcome = body.map_or(Outcome::Missing, |body| follower.handle_response(request, body));
            assert!(outcome != Outcome::Invalid || get_strategy(peer) == Corrupt);
            fetcher.record_outcome(now, peer, id, outcome);
        }
        if time_ms % 3 == 0 {
            follower.deliver_blocks();
            assert!(follower.history_fetcher.chunks.get_buffered_bytes() <= MAX_BUFFERED_BYTES);
            fetcher.set_needs(now, follower.get_needs(&peer_heights));
            while let Some((peer, id, request)) = fetcher.poll_request(now) {
                if let Some((delay_ms, body)) = create_response(history, get_strategy(peer), id, request) {
                    in_transit.entry(time_ms + 100 + delay_ms).or_default().push((peer, id, body));
                }
            }
        }
    }
    ideal_ms / time_ms as f64
}

#[test]
fn colluders_leave_most_of_the_bandwidth() {
    let mut history = History::new(13);
    history.append_blocks(400, 4, 25_000, 8);
    for strategy in STRATEGIES {
        let share = simulate_catch_up(&history, 1, strategy, 10_000);
        assert!(share >= 0.6, "strategy={strategy:?} share={share:.2}");
    }
}

#[test]
fn completes_on_a_link_where_chunks_exceed_the_timeout() {
    let mut history = History::new(4);
    history.append_blocks(100, 2, 25_000, 8);
    let share = simulate_catch_up(&history, 1, Honest, 200);
    assert!(share >= 0.3, "share={share:.2}");
}

#[test]
#[ignore = "a measurement that needs 2 GiB of memory; run it with --release --nocapture"]
fn measure_bandwidth_shares() {
    for (member_count, block_count, payload_bytes) in [(4, 7_500, 25_000), (40, 4_000, 5_000)] {
        for (downlink_bytes_per_ms, divisor) in [(100_000, 1), (10_000, 5), (1_000, 25)] {
            let mut history = History::new(member_count);
            history.append_blocks(block_count / divisor, member_count, payload_bytes, 4);
            for strategy in STRATEGIES {
                let started_at = std::time::Instant::now();
                let shares =
                    [1, 2, 3].map(|seed| simulate_catch_up(&history, seed, strategy, downlink_bytes_per_ms));
                let run_time = started_at.elapsed() / 3;
                println!(
                    "n={member_count} {downlink_bytes_per_ms} kB/s {strategy:?}: {shares:.3?} in {run_time:.1?}"
                );
            }
        }
    }
}
