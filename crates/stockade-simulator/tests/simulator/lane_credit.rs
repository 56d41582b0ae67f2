//! The part of its window that a main lane has to earn. The script controls the lane of host 3, and host 0 leads.

use std::time::Duration;

use stockade_gossip::Advert;
use stockade_replica::wire::Frame;
use stockade_simulator::{HostId, Simulation, Violation};
use stockade_types::{LaneId, LaneTip, Parameters};

use crate::script::*;

const OWNER: HostId = 3;
const WINDOW_BYTES: u64 = 4 << 20;
/// An `f`-th of 16 MiB, with 16 members.
const IDLE_CREDIT_BYTES: u64 = (16 << 20) / 5;

fn start_new_group() -> Result<Simulation, Violation> {
    let mut config = create_wide_area_config(16);
    config.parameters = Parameters::for_new_group();
    start_group(config)
}

/// Runs without proposals and repairs, so that the lane's final offset stays 0. Returns the highest offsets that
/// hosts 0 and 1 grant to the owner.
fn measure_credits(simulation: &mut Simulation, duration_ms: u64) -> Result<[u64; 2], Violation> {
    let (credit_sender, credits) = std::sync::mpsc::channel();
    FrameLog::install(simulation, move |sender, receiver, frame| {
        if let Some(status) = get_status_mut(&mut frame.clone()).filter(|_| receiver == OWNER) {
            status.lane_credits.iter().for_each(|&credit| _ = credit_sender.send((sender, credit)));
        }
        matches!(frame, Frame::Control { .. })
    });
    simulation.run_for(Duration::from_millis(duration_ms))?;
    let mut offsets = [0; 2];
    for (sender, (lane, offset)) in credits.try_iter() {
        if sender < offsets.len() && !lane.is_bulk() {
            offsets[sender] = offsets[sender].max(offset);
        }
    }
    Ok(offsets)
}

/// Gives `receivers` the lane's first `batch_count` batches of 25 kB, and returns their tip.
fn inject_burst(simulation: &mut Simulation, receivers: &[HostId], batch_count: usize) -> LaneTip {
    let mut tip = LaneTip::empty(LaneId::main_of(to_replica(OWNER)));
    let burst = seal_burst(simulation, &mut tip, batch_count);
    inject_frames(simulation, OWNER, receivers, &burst);
    tip
}

#[test]
fn idle_lane_gets_less_than_its_window_and_earns_more_with_its_rate() -> TestResult {
    let mut simulation = start_new_group()?;
    assert_eq!(measure_credits(&mut simulation, 150)?, [IDLE_CREDIT_BYTES; 2]);
    inject_burst(&mut simulation, &Vec::from_iter((0..16).filter(|&host| host != OWNER)), 4);
    for offset in measure_credits(&mut simulation, 500)? {
        assert!(
            (IDLE_CREDIT_BYTES + 100_000..IDLE_CREDIT_BYTES + 150_000).contains(&offset),
            "offset={offset}"
        );
    }
    Ok(())
}

/// The leader's timeout is three round trips and block intervals, or 420 ms.
#[test]
fn only_the_leader_grants_the_whole_window_while_no_quorum_holds_the_lane() -> TestResult {
    let mut simulation = start_new_group()?;
    inject_burst(&mut simulation, &[0, 1], 4);
    assert_eq!(measure_credits(&mut simulation, 400)?, [IDLE_CREDIT_BYTES; 2]);
    assert_eq!(measure_credits(&mut simulation, 200)?, [WINDOW_BYTES, IDLE_CREDIT_BYTES]);
    Ok(())
}

/// The burst is too large for the optimistic path. Host 2 cannot fetch it, so a quorum of holders needs the owner.
#[test]
fn owner_whose_adverts_are_beyond_its_credit_counts_as_a_holder() -> TestResult {
    let mut config = create_wide_area_config(4);
    let advert = Advert { slot: LaneId::main_of(to_replica(OWNER)).0, sequence: 200, tag: 0 };
    config.adversaries.insert(OWNER, create_status_editor(move |_, status| status.adverts = vec![advert]));
    let mut simulation = start_steady_group(config)?;
    let frames = FrameLog::install(&mut simulation, |_, _, frame| {
        !matches!(frame, Frame::Response { .. }) && !is_lane_push(frame, OWNER)
    });
    let tip = inject_burst(&mut simulation, &[0, 1], 60);
    simulation.run_for(Duration::from_secs(2))?;
    assert!(
        frames
            .has_frame(|_, frame| matches!(frame, Frame::Proposal(block) if block.header.cut.iter().any(|proposed| proposed.lane == tip.lane)))
    );
    Ok(())
}
