//! Catch-up from a holder that edits the responses of a real history.

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use stockade_consensus::LedgerState;
use stockade_gossip::Outcome;
use stockade_replica::{HistoryFetcher, HistoryPosition, build_history_response, wire::Frame};
use stockade_types::{HistoryRequest, ReplicaId};

use super::{draw_near, mutate_bytes};
use crate::{Config, Simulation};

fn create_history() -> Simulation {
    let mut simulation = Simulation::start(Config::new(4, 0)).expect("the group starts");
    simulation.run_for(Duration::from_secs(6)).expect("an honest group violates no invariant");
    simulation
}

fn read_response(simulation: &Simulation, request: HistoryRequest) -> Bytes {
    match Frame::decode(build_history_response(simulation.get_disk(0), 0, request, 1 << 20)) {
        Ok(Frame::Response { body, .. }) => body.unwrap_or_default(),
        frame => panic!("the response to {request:?} is {frame:?}"),
    }
}

/// Checks that only the real blocks are delivered, and that an unedited response is never called invalid.
/// Returns the delivered height.
pub fn fuzz_history(data: &[u8]) -> u64 {
    thread_local!(static HISTORY: Simulation = create_history());
    HISTORY.with(|simulation| {
        let mut state = LedgerState::from_group_id(simulation.get_epochs().get_group_id());
        fetch_history(&mut Unstructured::new(data), simulation, &mut state).ok();
        state.head.height
    })
}

fn fetch_history(input: &mut Unstructured, simulation: &Simulation, state: &mut LedgerState) -> Result<()> {
    let (mut fetcher, mut requests, blocks) =
        (HistoryFetcher::default(), Vec::new(), simulation.get_blocks());
    while !input.is_empty() {
        let (height, digest, epochs) = (state.head.height, state.head.digest, simulation.get_epochs());
        let position = HistoryPosition { height, digest, lane_tips: &state.lane_tips, epochs };
        let real_height = blocks.len() as u64;
        let claims = [(0, draw_near(input, real_height)?), (1, real_height), (2, real_height)]
            .map(|(index, claim)| (ReplicaId::from_index(index), claim));
        // Earlier requests stay, because a response may arrive at any later position.
        requests.extend(fetcher.get_needs(&position, &claims).into_iter().map(|need| need.0));
        requests.push(HistoryRequest::Headers { first_height: height + 1 });
        requests.sort_unstable();
        requests.dedup();
        let request = requests.swap_remove(input.choose_index(requests.len())?);
        let correct_body = read_response(simulation, request);
        let body = match (input.arbitrary::<u8>()?, request) {
            (..=127, _) => correct_body.clone(),
            (128..=159, HistoryRequest::Headers { first_height }) => read_response(
                simulation,
                HistoryRequest::Headers { first_height: draw_near(input, first_height)? },
            ),
            (128..=159, HistoryRequest::Batches { height, .. }) => {
                let (height, first_entry) = (draw_near(input, height)?, input.int_in_range(0..=4)?);
                let entry_count = input.arbitrary()?;
                read_response(simulation, HistoryRequest::Batches { height, first_entry, entry_count })
            }
            _ => mutate_bytes(input, &correct_body)?.into(),
        };
        let is_correct = body == correct_body && !body.is_empty();
        let outcome =
            fetcher.handle_response(&position, stockade_types::ReplicaId::from_index(1), request, body);
        assert!(!is_correct || outcome != Outcome::Invalid, "the correct response to {request:?} is invalid");
        let fetched = fetcher.poll_block(&position);
        let Some(expected) = blocks.get(height as usize) else { return Ok(()) };
        if let Some(fetched) = &fetched {
            assert_eq!(fetched.header, expected.header);
            assert!(fetched.batches.iter().map(|batch| batch.to_tip()).eq(expected.batches.iter().copied()));
        }
        // Live consensus can also advance the position.
        if fetched.is_some() || input.arbitrary::<u8>()? > 240 {
            (state.head.height, state.head.digest) = (height + 1, expected.summary.block);
            expected.header.cut.iter().for_each(|tip| state.lane_tips[tip.lane.to_index()] = *tip);
        }
    }
    Ok(())
}
