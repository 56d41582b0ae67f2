//! Blocks of which the members have lost a batch.

use std::sync::Arc;

use stockade_gossip::Outcome;
use stockade_types::*;

use super::fixture::{History, MAX_FRAME_BYTES};
use crate::history::{FetchedBlock, HistoryFetcher, HistoryPosition, encoding::DAMAGED_ENTRY_BODY};

/// Returns a history of one block with two entries. Without `is_intact`, the second entry is unreadable.
fn create_history(is_intact: bool) -> History {
    let mut history = History::new(7);
    history.append_blocks(1, 2, 100, 1);
    history.blocks[0].1.truncate(if is_intact { 4 } else { 2 });
    history
}

/// Sends every need of replica 0 to `peers` in turn, whose ids start at 1, and returns the block if it is delivered.
fn fetch_block(peers: &[&History]) -> Option<FetchedBlock> {
    let (epochs, lane_tips) = (&peers[0].group.epochs, History::new(7).lane_tips);
    let position =
        HistoryPosition { height: 0, digest: epochs.get_group_id(), lane_tips: &lane_tips, epochs };
    let claims: Vec<_> = (1..=peers.len()).map(|index| (ReplicaId::from_index(index), 1)).collect();
    let mut history_fetcher = HistoryFetcher::default();
    for _ in 0..10 {
        for (request, _) in history_fetcher.get_needs(&position, &claims) {
            for (history, &(peer, _)) in peers.iter().zip(&claims) {
                let Some(body) = history.serve_request(request, MAX_FRAME_BYTES) else { continue };
                let outcome = (history_fetcher.handle_loss_response(&position, peer, request, &body))
                    .unwrap_or_else(|| history_fetcher.handle_response(&position, peer, request, body));
                assert_ne!(outcome, Outcome::Invalid, "request={request:?}");
            }
        }
    }
    history_fetcher.poll_block(&position)
}

#[test]
fn skips_an_entry_only_if_it_is_damaged_at_a_quorum_without_the_replica() {
    let (intact, damaged) = (&create_history(true), &create_history(false));
    let request = HistoryRequest::Batches { height: 1, first_entry: 1, entry_count: 1 };
    assert_eq!(damaged.serve_request(request, MAX_FRAME_BYTES).unwrap(), DAMAGED_ENTRY_BODY);
    assert!(fetch_block(&[damaged; 3]).is_none());
    let block = fetch_block(&[damaged, damaged, damaged, intact]).unwrap();
    assert_eq!((block.batches.len(), block.record), (4, None));
    let block = fetch_block(&[damaged; 4]).unwrap();
    assert_eq!((block.batches.len(), block.record.unwrap().summary), (2, intact.blocks[0].0.summary));
}

#[test]
fn takes_the_result_of_a_block_with_a_lost_entry_only_from_f_plus_one_members() {
    let (damaged, mut forged) = (&create_history(false), create_history(false));
    Arc::make_mut(&mut forged.blocks[0].0).records.push((ReplicaId::from_index(1), vec![7; 10].into()));
    assert!(fetch_block(&[&forged, &forged, damaged, damaged]).is_none());
    let block = fetch_block(&[&forged, &forged, damaged, damaged, damaged]).unwrap();
    assert_eq!(block.record.unwrap().records, []);
}
