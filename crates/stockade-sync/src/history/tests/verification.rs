//! What the fetcher accepts, rejects, requests and keeps.

use bytes::Bytes;
use stockade_gossip::{Outcome, Urgency};
use stockade_types::*;

use super::fixture::{Follower, History, MAX_FRAME_BYTES};
use crate::tuning::chunks::MAX_BUFFERED_BYTES;

const FIRST_HEADERS: HistoryRequest = HistoryRequest::Headers { first_height: 1 };

fn create_history(block_count: u64, payload_bytes: usize, certificate_interval: u64) -> History {
    let mut history = History::new(4);
    history.append_blocks(block_count, 3, payload_bytes, certificate_interval);
    history
}

#[test]
fn short_lag_ends_after_two_blocking_requests() {
    let history = create_history(40, 100, 3);
    let mut follower = Follower::new(&history);
    (0..29).for_each(|_| follower.advance_position());
    let peer_heights = [1, 2, 3].map(|index| (ReplicaId::from_index(index), 40));
    for _ in 0..2 {
        let [(request, spec)] = follower.get_needs(&peer_heights)[..] else { panic!("expected one need") };
        assert_eq!((spec.urgency, spec.holders.len()), (Urgency::Blocking, 3));
        assert_eq!(follower.fetch_request(request), Outcome::Delivered);
    }
    follower.deliver_blocks();
    assert_eq!((follower.height, follower.history_fetcher.get_certified_height()), (40, 40));
}

#[test]
fn follows_epochs_without_blaming_a_response_from_an_unknown_one() {
    let mut history = create_history(40, 100, 7);
    for _ in 0..3 {
        history.close_epoch();
        history.append_blocks(20, 2, 100, 1);
    }
    let mut follower = Follower::new(&history);
    assert_eq!(follower.fetch_request(HistoryRequest::Headers { first_height: 42 }), Outcome::Missing);
    assert_eq!(follower.history_fetcher.get_certified_height(), 0);
    assert!(follower.run_to_end() <= 8);
}

#[test]
fn rejects_a_range_that_omits_the_certificate_of_a_closing_block() {
    let mut history = create_history(1, 100, 1);
    history.close_epoch();
    history.append_blocks(1, 1, 100, 1);
    let headers: Vec<_> = history.blocks.iter().map(|(block, _)| &block.header).collect();
    let summaries: Vec<_> = history.blocks.iter().map(|(block, _)| block.summary).collect();
    let body = encode(&(headers, summaries, history.blocks[2].0.certificate.as_ref().unwrap()));
    assert_eq!(Follower::new(&history).handle_response(FIRST_HEADERS, body.into()), Outcome::Invalid);
}

#[test]
fn rejects_every_changed_byte_except_in_batch_signatures() {
    let history = create_history(2, 10, 2);
    let batches_request = HistoryRequest::Batches { height: 1, first_entry: 0, entry_count: 6 };
    for (request, expected_accepted_count) in [(FIRST_HEADERS, 0), (batches_request, 12 * 64)] {
        let body = history.serve_request(request, MAX_FRAME_BYTES).unwrap();
        let mut follower = Follower::new(&history);
        follower.fetch_request(FIRST_HEADERS);
        follower.get_requests();
        let is_accepted = |index: &usize| {
            let mut changed_body = body.to_vec();
            changed_body[*index] ^= 1;
            follower.handle_response(request, changed_body.into()) == Outcome::Delivered
        };
        assert_eq!((0..body.len()).filter(is_accepted).count(), expected_accepted_count);
        for length in 0..body.len() {
            assert_ne!(follower.handle_response(request, body.slice(..length)), Outcome::Delivered);
        }
        assert_eq!(follower.handle_response(request, [&body[..], &[0]].concat().into()), Outcome::Invalid);
        follower.run_to_end();
    }
}

#[test]
fn first_uncertified_block_of_each_range_comes_with_a_proof_of_the_range() {
    let history = create_history(64, 100, 1);
    let mut follower = Follower::new(&history);
    follower.run_to_end();
    let list_heights =
        |proof: &BlockProof| (proof.verify(&follower.epochs).unwrap().height, proof.summaries.len());
    assert_eq!(Vec::from_iter(follower.proofs.iter().map(list_heights)), [(1, 32), (33, 32)]);
}

#[test]
fn rejects_real_history_that_answers_another_request() {
    let history = create_history(100, 100, 1);
    let mut follower = Follower::new(&history);
    follower.fetch_request(FIRST_HEADERS);
    let batches_request = *follower.get_requests().last().unwrap();
    let other_requests = [
        (FIRST_HEADERS, HistoryRequest::Headers { first_height: 33 }),
        (batches_request, HistoryRequest::Batches { height: 1, first_entry: 1, entry_count: 5 }),
    ];
    for (request, other_request) in other_requests {
        let body = history.serve_request(other_request, MAX_FRAME_BYTES).unwrap();
        assert_eq!(follower.handle_response(request, body), Outcome::Invalid);
    }
    assert_eq!(follower.history_fetcher.get_certified_height(), 32);
}

#[test]
fn keeps_short_prefixes_without_counting_them_as_deliveries() {
    let history = create_history(100, 100, 1);
    let mut follower = Follower::new(&history);
    follower.get_requests();
    let short_body = history.serve_request(FIRST_HEADERS, 1000).unwrap();
    assert_eq!(follower.handle_response(FIRST_HEADERS, short_body), Outcome::Missing);
    let request = *follower.get_requests().last().unwrap();
    assert_eq!(
        follower.handle_response(request, history.serve_request(request, 1000).unwrap()),
        Outcome::Missing
    );
    let remainder = *follower.get_requests().last().unwrap();
    assert!(matches!(remainder, HistoryRequest::Batches { height: 1, first_entry: 1, .. }), "{remainder:?}");
    follower.run_to_end();
}

#[test]
fn false_height_claims_cause_one_request() {
    let history = create_history(5, 100, 1);
    let mut follower = Follower::new(&history);
    follower.run_to_end();
    let peer_heights =
        [(1, u64::MAX), (2, 5), (3, 5)].map(|(index, height)| (ReplicaId::from_index(index), height));
    assert_eq!(follower.get_needs(&peer_heights).len(), 1);
    assert_eq!(follower.history_fetcher.get_certified_height(), 5);
}

#[test]
fn replayed_history_beyond_the_window_is_not_stored() {
    let mut history = History::new(4);
    history.append_blocks(4000, 0, 0, 32);
    let mut follower = Follower::new(&history);
    for first_height in (1..4000).step_by(32) {
        assert_eq!(follower.fetch_request(HistoryRequest::Headers { first_height }), Outcome::Delivered);
    }
    follower.deliver_blocks();
    assert_eq!(follower.height, 2048);
    follower.run_to_end();
}

#[test]
fn forked_lanes_with_understated_offsets_stay_within_the_memory_bound() {
    let mut history = History::new(4);
    for _ in 0..40 {
        // The fork starts at offset 0, so every tip has the same offset and each entry is planned as small.
        let fork_parent = LaneTip { offset: 0, digest: Digest([9; 32]), ..history.lane_tips[0] };
        history.append_block(vec![history.seal_chain(fork_parent, 20, 60_000)], true, None);
    }
    let mut follower = Follower::new(&history);
    for _ in 0..45 {
        for request in follower.get_requests() {
            if !matches!(request, HistoryRequest::Batches { height: 1, .. }) {
                assert_ne!(follower.fetch_request(request), Outcome::Invalid);
            }
            assert!(follower.history_fetcher.chunks.get_buffered_bytes() <= MAX_BUFFERED_BYTES);
        }
    }
    assert!(follower.history_fetcher.chunks.get_buffered_bytes() > 20 << 20);
    follower.run_to_end();
}

#[test]
fn delivers_a_block_that_exceeds_the_window() {
    let mut history = History::new(16);
    let chains = (0..16).map(|owner| history.seal_chain(history.lane_tips[2 * owner], 34, 60_000)).collect();
    history.append_block(chains, true, None);
    assert_eq!(Follower::new(&history).run_to_end(), 2);
}

#[test]
fn correct_responses_are_never_invalid_in_any_order() {
    let mut history = create_history(70, 3000, 5);
    history.close_epoch();
    history.append_blocks(150, 0, 0, 4);
    history.append_blocks(60, 4, 2000, 45);
    for seed in 0..30 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut follower = Follower::new(&history);
        let mut responses: Vec<(HistoryRequest, Bytes)> = Vec::new();
        for _ in 0..200 {
            match random.u8(0..4) {
                0 if follower.height < history.get_height() => follower.advance_position(),
                1 => follower.deliver_blocks(),
                2 if !responses.is_empty() => {
                    let (request, body) = responses.swap_remove(random.usize(0..responses.len()));
                    assert_ne!(follower.handle_response(request, body), Outcome::Invalid, "seed={seed}");
                }
                _ => responses.extend(random.choice(follower.get_requests()).and_then(|request| {
                    Some((request, history.serve_request(request, 1 << random.u8(12..21))?))
                })),
            }
        }
        follower.run_to_end();
    }
}

#[test]
fn serving_is_bounded_for_any_request() {
    let mut history = create_history(20, 30_000, 1);
    history.append_blocks(3000, 0, 0, 3000);
    for height in [0, 1, 20, 21, 3020, 3021, u64::MAX] {
        let batches_requests = [(0, u16::MAX), (0, 0), (2, u16::MAX), (u16::MAX, u16::MAX)]
            .map(|(first_entry, entry_count)| HistoryRequest::Batches { height, first_entry, entry_count });
        let part_requests =
            [0, 1, u32::MAX].map(|part_index| HistoryRequest::RecordPart { height, part_index });
        let headers_request = HistoryRequest::Headers { first_height: height };
        for request in batches_requests.into_iter().chain(part_requests).chain([headers_request]) {
            for max_frame_bytes in [10, 5000, MAX_FRAME_BYTES] {
                history.read_count.set(0);
                let body = history.serve_request(request, max_frame_bytes).unwrap_or_default();
                assert!(body.len() < 600_000 && history.read_count.get() <= 1024, "request={request:?}");
            }
        }
    }
    let request = HistoryRequest::RecordPart { height: 3, part_index: 0 };
    let body = history.serve_request(request, MAX_FRAME_BYTES).unwrap();
    let expected = FinalBlock { certificate: None, ..FinalBlock::clone(&history.blocks[2].0) };
    assert_eq!(body, encode(&(None::<Digest>, encode(&expected))));
}

/// The frame limit follows `lane_window_bytes` of the delivered epochs, and a later epoch may have raised it.
#[test]
fn requests_batches_of_an_undelivered_epoch_only_if_they_fit_the_current_frame_limit() {
    for (batch_count, is_oversized) in [(1, false), (100, true)] {
        let mut history = History::new(4);
        let mut parameters = history.group.membership.epoch.parameters.clone();
        parameters.lane_window_bytes *= 2;
        history.change_parameters(parameters);
        let chain = history.seal_chain(history.lane_tips[0], batch_count, 30_000);
        history.append_block(vec![chain], true, None);
        let mut follower = Follower::new(&history);
        follower.epochs = history.group.epochs.clone();
        for first_height in [1, 2] {
            follower.fetch_request(HistoryRequest::Headers { first_height });
        }
        assert_eq!(follower.get_requests().is_empty(), is_oversized);
        follower.deliver_blocks();
        assert!(matches!(follower.get_requests()[..], [HistoryRequest::Batches { height: 2, .. }]));
    }
}

/// Returns a closed epoch and one more block, and a fork of that epoch that the same keys have signed.
fn create_closed_epoch_and_fork(block_count: u64, certificate_interval: u64) -> (History, History) {
    let [mut history, fork] = [0, 1].map(|lane_count| {
        let mut history = History::new(4);
        history.append_blocks(1, lane_count, 10, 1);
        history.append_blocks(block_count, 0, 0, certificate_interval);
        history
    });
    history.close_epoch();
    history.append_blocks(1, 1, 10, 1);
    (history, fork)
}

#[test]
fn blocks_that_the_keys_of_a_closed_epoch_certify_are_delivered_only_as_ancestors_of_its_closing_block() {
    let (history, fork) = create_closed_epoch_and_fork(300, 1);
    let mut follower = Follower::new(&history);
    follower.epochs = history.group.epochs.clone();
    let fetch_fork = |follower: &mut Follower, request| {
        fork.serve_request(request, MAX_FRAME_BYTES).map(|body| follower.handle_response(request, body))
    };
    for _ in 0..2 {
        for request in [FIRST_HEADERS].into_iter().chain(follower.get_requests()) {
            fetch_fork(&mut follower, request);
        }
        follower.deliver_blocks();
    }
    assert_eq!((follower.height, follower.history_fetcher.get_certified_height()), (0, 0));
    // Once the anchors are known, the fork is blamable.
    while let Some(&request) = follower.get_requests().first().filter(|&&request| request != FIRST_HEADERS) {
        assert_eq!(follower.fetch_request(request), Outcome::Delivered);
    }
    assert_eq!(fetch_fork(&mut follower, FIRST_HEADERS), Some(Outcome::Invalid));
    follower.run_to_end();
}

/// The epoch needs more anchors than are kept, and its certified blocks are not at the ends of the ranges.
#[test]
fn long_closed_epoch_is_fetched_in_parallel_ranges_and_keeps_its_certificates() {
    let (history, _) = create_closed_epoch_and_fork(6_001, 32);
    let mut follower = Follower::new(&history);
    follower.epochs = history.group.epochs.clone();
    let round_count = follower.run_to_end();
    assert!(round_count < 6_000 / 32 / 4, "round_count={round_count}");
    assert!(follower.certificate_count >= 6_000 / 32, "certificate_count={}", follower.certificate_count);
}

#[test]
fn detects_a_delivered_block_that_does_not_lead_to_the_closing_block() {
    let mut history = create_history(4, 100, 1);
    history.close_epoch();
    for (payload_bytes, expected) in [(100, false), (200, true)] {
        let own_history = create_history(1, payload_bytes, 1);
        let mut follower = Follower::new(&own_history);
        follower.advance_position();
        (follower.history, follower.epochs) = (&history, history.group.epochs.clone());
        for _ in 0..10 {
            follower.get_requests().into_iter().for_each(|request| _ = follower.fetch_request(request));
            follower.deliver_blocks();
        }
        assert_eq!(
            (follower.history_fetcher.is_log_contradicted(), follower.height == 1),
            (expected, expected)
        );
    }
}

#[test]
fn holder_that_certifies_a_forged_block_after_the_anchored_headers_is_not_asked_again() {
    let (history, _) = create_closed_epoch_and_fork(300, 1);
    let mut fork = History::new(4);
    fork.append_blocks(1, 0, 10, 1);
    fork.append_blocks(31, 0, 0, 1);
    fork.append_blocks(1, 1, 10, 1);
    let blocks: Vec<_> = (1..=33).map(|height| fork.read_final_block(height).unwrap()).collect();
    let headers: Vec<_> = blocks.iter().map(|block| block.header.clone()).collect();
    let summaries: Vec<_> = blocks.iter().map(|block| block.summary).collect();
    let forged_body = encode(&(headers, summaries, blocks[32].certificate.clone().unwrap()));

    let mut follower = Follower::new(&history);
    follower.epochs = history.group.epochs.clone();
    while let Some(&request) = follower.get_requests().first().filter(|&&request| request != FIRST_HEADERS) {
        follower.fetch_request(request);
    }
    assert_eq!(follower.handle_response(FIRST_HEADERS, forged_body.into()), Outcome::Delivered);
    follower.fetch_request(HistoryRequest::Headers { first_height: 33 });
    let peers = [1, 2, 3].map(ReplicaId::from_index);
    let needs = follower.get_needs(&peers.map(|peer| (peer, history.get_height())));
    let (_, spec) = needs.iter().find(|need| matches!(need.0, HistoryRequest::Headers { .. })).unwrap();
    assert_eq!(spec.holders | spec.fallback, peers[1..].iter().copied().collect());
}
