//! Votes that a quorum needs and that are late or withheld. All times are simulated.

use std::{cell::Cell, rc::Rc, time::Duration};

use stockade_consensus::Phase;
use stockade_gossip::{CreditHeader, FRAMES_PER_S};
use stockade_replica::wire::Frame;
use stockade_simulator::{Config, Fault, HostId, Simulation, Violation};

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
        Frame::Proposal(proposal) => proposal.view == 0,
        _ => !has_commit(frame) || matches!((sender, receiver), (1, 2) | (2, 1)),
    });
    let request_index = submit_payload(&mut simulation, 2, 16);
    let find_late_vote = || {
        let expected_digest = frames.find_frame(|_, frame| match frame {
            Frame::Proposal(proposal) if !proposal.header.cut.is_empty() => Some(proposal.digest),
            _ => None,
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

/// Returns the latency of a message whose proposal the leader does not send to `skipped_voter`.
fn measure_skip_latency(simulation: &mut Simulation, skipped_voter: HostId) -> Result<Duration, Violation> {
    // A message is followed by a few blocks without messages, which must reach every voter.
    simulation.set_frame_filter(|_| true);
    simulation.run_for(Duration::from_secs(2))?;
    wait_for_next_block(simulation)?;
    FrameLog::install(simulation, move |sender, receiver, frame| {
        (sender, receiver) != (0, skipped_voter) || !matches!(frame, Frame::Proposal(_))
    });
    measure_save_latency(simulation, 0)
}

/// The leader skips host 2 and then host 1, and a quorum needs both. The first block's age is within what slow syncs
/// explain, so only the missing prepare vote makes host 1 request relays before it is skipped itself.
#[test]
fn relays_proposals_to_the_next_skipped_voter_despite_slow_disks() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.disk.sync_latency = Duration::from_millis(40)..=Duration::from_millis(40);
    config.adversaries.insert(3, create_status_editor(|_, status| status.votes.clear()));
    let mut simulation = start_steady_group(config)?;
    let fetch_latency = measure_skip_latency(&mut simulation, 2)?;
    let relay_latency = measure_skip_latency(&mut simulation, 1)?;
    assert!(
        relay_latency + Duration::from_millis(40) < fetch_latency,
        "relay_latency={relay_latency:?}, fetch_latency={fetch_latency:?}"
    );
    Ok(())
}

/// Spends all frame credit of host 6 at host 1, and returns the credit that it is granted in the next second.
fn measure_credit_rate(simulation: &mut Simulation) -> Result<u64, Violation> {
    let granted = Rc::new(Cell::new(0));
    let filter_granted = granted.clone();
    FrameLog::install(simulation, move |sender, receiver, frame| {
        if let (1, 6, Frame::Control { credit, .. }) = (sender, receiver, frame) {
            filter_granted.set(credit.granted);
        }
        true
    });
    // The rate depends on the last eight blocks.
    simulation.run_for(Duration::from_millis(1_500))?;
    let serial = granted.get();
    simulation.inject_frame(6, 1, Frame::Credit(CreditHeader { serial, granted: 0 }).encode());
    simulation.run_for(Duration::from_secs(1))?;
    Ok(granted.get() - serial)
}

/// Members without votes share one member's extra credit, so the limit takes effect from `f = 2`.
#[test]
fn grants_less_frame_credit_only_while_blocks_are_certified_without_a_members_votes() -> TestResult {
    for is_group_stalled in [false, true] {
        let is_withholding = Rc::new(Cell::new(true));
        let editor_is_withholding = is_withholding.clone();
        let editor =
            create_status_editor(move |_, status| status.votes.retain(|_| !editor_is_withholding.get()));
        let mut config = Config::new(7, 0);
        config.load.messages_per_s = 30.0;
        config.adversaries.extend([5, 6].map(|host| (host, editor.clone())));
        let mut simulation = start_group(config)?;
        let reduced_rate = measure_credit_rate(&mut simulation)?;
        assert!(
            (FRAMES_PER_S / 3..FRAMES_PER_S * 2 / 3).contains(&reduced_rate),
            "reduced_rate={reduced_rate}"
        );

        if is_group_stalled {
            simulation.apply_fault(Fault::Pause(2))?;
        } else {
            is_withholding.set(false);
        }
        let restored_rate = measure_credit_rate(&mut simulation)?;
        assert!(
            restored_rate >= FRAMES_PER_S * 4 / 5,
            "restored_rate={restored_rate}, is_group_stalled={is_group_stalled}"
        );
    }
    Ok(())
}
