//! Votes that a quorum needs and that are late or withheld. All times are simulated.

use std::time::Duration;

use stockade_consensus::Phase;
use stockade_replica::wire::Frame;
use stockade_simulator::{Fault, Simulation};

use crate::script::*;

/// Runs until every honest member has delivered a further block. In an idle group, no block is in flight after that.
fn wait_for_next_block(simulation: &mut Simulation) -> TestResult {
    let height = get_final_header(simulation).height;
    wait_for_honest_members(simulation, |status| status.height > height)
}

/// Only hosts 1 and 2 exchange commit votes in view 0, and no proposal of view 1 arrives.
#[test]
fn issues_a_receipt_from_a_commit_vote_that_arrives_after_the_view_change() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    wait_for_next_block(&mut simulation)?;
    // Statuses repeat that block's commit votes until their receivers have reported its height.
    simulation.run_for(Duration::from_millis(300))?;
    let has_commit = |frame: &Frame| has_vote(frame, |phase, _| phase == Phase::Commit);
    let frames = FrameLog::install(&mut simulation, move |sender, receiver, frame| match frame {
        Frame::Symbol(symbol) => symbol.body.source == to_replica(0),
        Frame::Response { .. } => false,
        _ if let Some(proposal) = get_proposal(frame) => proposal.view == 0,
        _ => !has_commit(frame) || matches!((sender, receiver), (1, 2) | (2, 1)),
    });
    let request_index = submit_payload(&mut simulation, 2, 16);
    let find_late_vote = || {
        let expected_digest = frames.find_frame(|_, frame| {
            get_proposal(frame)
                .filter(|proposal| !proposal.header.cut.is_empty())
                .map(|proposal| proposal.digest)
        })?;
        frames.find_frame(|sender, frame| {
            let is_match =
                has_vote(frame, |phase, digest| (phase, digest) == (Phase::Commit, expected_digest));
            (sender == 3 && is_match).then(|| frame.encode())
        })
    };
    simulation.run_until(TIMEOUT, |_| find_late_vote().is_some())?;
    simulation.apply_fault(Fault::Crash(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(2).unwrap().view == 1)?;
    assert!(simulation.get_completion(request_index).is_none());

    simulation.inject_frame(3, 2, find_late_vote().unwrap());
    simulation.run_for(Duration::from_millis(20))?;
    assert!(simulation.get_completion(request_index).is_some(), "the third commit vote gave no receipt");
    Ok(())
}

/// The leader sends host 2 neither proposals nor slices, no request is answered, and every quorum needs host 2.
#[test]
fn voter_that_the_leader_skips_gets_each_block_from_the_slices() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.adversaries.insert(3, create_status_editor(|_, status| status.votes.clear()));
    let mut simulation = start_steady_group(config)?;
    let direct_latency = measure_save_latency(&mut simulation, 0)?;
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        !matches!(frame, Frame::Response { .. }) && ((sender, receiver) != (0, 2) || !is_block_frame(frame))
    });
    simulation.run_for(Duration::from_secs(3))?;
    let skipped_latency = measure_save_latency(&mut simulation, 0)?;
    // The block takes one more hop to host 2.
    assert!(
        skipped_latency < direct_latency + Duration::from_millis(75),
        "{skipped_latency:?} against {direct_latency:?}"
    );
    Ok(())
}
