//! Requests that make a holder search, and that it then refuses at no charge to the requester's quota.

use std::time::Duration;

use stockade_gossip::{CreditKind, INITIAL_CREDIT};
use stockade_replica::wire::{Artifact, BatchRange, BlockArtifact, Frame};
use stockade_types::{Batch, BatchContent, LaneId};

use crate::script::*;

/// Host 3 has a long chain ordered, and then requests it together with its parent, which is in another block.
#[test]
fn charges_a_request_for_a_long_chain_whose_lowest_batch_is_absent() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let (group_id, lane) = (simulation.get_epochs().get_group_id(), LaneId::bulk_of(to_replica(3)));
    let mut tip = get_final_tip(&simulation, lane);
    for fragment_count in [1, 400] {
        let seal_fragment = |index| {
            let content =
                BatchContent::Fragment { bytes: vec![0; 200].into(), is_last: index == fragment_count };
            let batch = Batch::seal(group_id, simulation.get_key(3), 0, tip, content);
            tip = batch.to_tip();
            batch
        };
        let chain: Vec<_> = (1..=fragment_count).map(seal_fragment).collect();
        inject_batches(&mut simulation, 3, 0, &chain);
        simulation.run_until(TIMEOUT, |simulation| get_final_tip(simulation, lane) == tip)?;
    }
    let header = get_final_header(&simulation);
    let ranges = vec![BatchRange { tip, previous_sequence: 0, stated_bytes: 0 }];
    let artifact = Artifact::Block(BlockArtifact::Batches {
        height: header.height,
        digest: header.compute_digest(),
        ranges,
    });
    let request = Frame::Request { credit: Default::default(), request_id: 1, artifact }.encode();
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != 1 || !matches!(frame, Frame::Response { .. })
    });
    let request_count = INITIAL_CREDIT[CreditKind::Requests as usize] as usize;
    (0..request_count).for_each(|_| simulation.inject_frame(3, 1, request.clone()));
    simulation.run_for(Duration::from_millis(10))?;
    // The quota covers the first responses, and the others are refused before any search.
    let has_body =
        |frame: &Frame| if let Frame::Response { body, .. } = frame { Some(body.is_some()) } else { None };
    let responses: Vec<_> = frames.list_frames().iter().filter_map(has_body).collect();
    assert_eq!((responses.len(), responses[0], responses[request_count - 1]), (request_count, true, false));
    Ok(())
}
