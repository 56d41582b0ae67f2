//! Proposals and headers that state another view than the current one.

use std::time::Duration;

use stockade_replica::wire::{Artifact, BlockArtifact, Frame};
use stockade_simulator::{Fault, Simulation, Violation, adversaries::LeaderBlock};

use crate::script::*;

/// Ends view 0 by a pause of its leader. The group skips view 1, whose leader is host 1, and host 2 leads view 2.
fn enter_second_view() -> Result<Simulation, Violation> {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    simulation.apply_fault(Fault::Pause(0))?;
    simulation.run_until(TIMEOUT, |simulation| get_highest_view(simulation) > 0)?;
    simulation.apply_fault(Fault::Resume(0))?;
    simulation.run_for(Duration::from_millis(300))?;
    assert_eq!(get_highest_view(&simulation), 2);
    Ok(simulation)
}

/// The header's view decides whose delay a block is, and who leads the next epoch.
#[test]
fn prepares_no_new_block_whose_header_states_an_earlier_view() -> TestResult {
    let mut simulation = enter_second_view()?;
    simulation.mark_hostile(2);
    let frames =
        FrameLog::install(&mut simulation, |sender, _, frame| sender != 2 || is_passive_frame(frame));
    let header = create_child(&get_final_header(&simulation), 1, &[]);
    let block =
        LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(2), 2, header.clone(), &[]);
    inject_block(&mut simulation, 2, &block, to_member_set(0..7));
    simulation.run_for(Duration::from_millis(300))?;
    assert!(!frames.is_prepared(2, &header));
    Ok(())
}

/// Each such proposal would cost a signature check and, once `f` members have filled the block store, a scan of it.
#[test]
fn stores_no_proposal_of_a_view_that_the_group_skipped() -> TestResult {
    let mut simulation = enter_second_view()?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    let header = create_child(&get_final_header(&simulation), 1, &[]);
    let artifact =
        BlockArtifact::Proposals { height: header.height, digest: header.compute_digest(), count: 1 };
    let block = LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(1), 1, header, &[]);
    inject_frames(&mut simulation, 1, vec![block.create_proposal_frame(to_replica(3))]);
    let request =
        Frame::Request { credit: Default::default(), request_id: 1, artifact: Artifact::Block(artifact) };
    simulation.inject_frame(1, 3, request.encode());
    simulation.run_for(Duration::from_millis(10))?;
    let response = frames.find_frame(|sender, frame| match frame {
        Frame::Response { body, .. } if sender == 3 => Some(body.is_some()),
        _ => None,
    });
    assert_eq!(response, Some(false));
    Ok(())
}
