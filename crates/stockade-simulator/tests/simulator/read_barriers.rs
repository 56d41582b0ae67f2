//! Read barriers in an idle log, which a quorum passes without a block. The simulator checks the height of each.

use std::time::Duration;

use stockade_consensus::Phase;
use stockade_simulator::{Fault, Simulation};

use crate::script::*;

/// Returns the time until the barrier has passed.
fn pass_barrier(
    simulation: &mut Simulation,
    host: usize,
    token: u64,
) -> Result<Duration, stockade_simulator::Violation> {
    simulation.apply_fault(Fault::RequestBarrier { host, token })?;
    let mut wait = Duration::ZERO;
    while simulation.get_passed_token(host) < token {
        assert!(wait < TIMEOUT, "barrier {token} does not pass at host {host}");
        simulation.run_for(Duration::from_millis(1))?;
        wait += Duration::from_millis(1);
    }
    Ok(wait)
}

#[test]
fn barriers_of_an_idle_log_take_one_round_trip_beside_f_crashed_members() -> TestResult {
    let mut simulation = start_group(create_wide_area_config(7))?;
    [5, 6].into_iter().try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    simulation.run_for(Duration::from_secs(3))?;
    let (height, mut waits) = (get_final_header(&simulation).height, Vec::new());
    for token in 1..=50 {
        waits.push(pass_barrier(&mut simulation, 2, token)?);
    }
    waits.sort_unstable();
    assert!(waits[25] < Duration::from_millis(130), "{waits:?}");
    let block_count = get_final_header(&simulation).height - height;
    assert!(block_count <= 25, "{block_count} blocks for 50 barriers");
    Ok(())
}

#[test]
fn barrier_waits_for_a_block_whose_certificate_only_one_member_has() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.run_for(Duration::from_secs(3))?;
    let get_height = |simulation: &Simulation, host| simulation.get_status(host).unwrap().height;
    simulation.run_until(TIMEOUT, |simulation| {
        (1..4).all(|host| get_height(simulation, host) == get_height(simulation, 0))
    })?;
    let (height, holder) = (get_height(&simulation, 3), 1);
    FrameLog::install(&mut simulation, move |_, receiver, frame| {
        receiver == holder || !has_vote(frame, |phase, _| phase == Phase::Commit)
    });
    simulation.run_until(TIMEOUT, |simulation| get_height(simulation, holder) > height)?;
    simulation.apply_fault(Fault::Pause(holder))?;
    assert_eq!(get_height(&simulation, 3), height);
    simulation.apply_fault(Fault::RequestBarrier { host: 3, token: 1 })?;
    simulation.run_for(Duration::from_millis(300))?;
    simulation.set_frame_filter(|_| true);
    pass_barrier(&mut simulation, 3, 1).map(drop)
}

#[test]
fn barriers_stay_correct_while_members_lose_their_disks_and_frames() -> TestResult {
    for seed in 0..10 {
        let mut simulation = start_group(stockade_simulator::Config { seed, ..create_wide_area_config(4) })?;
        let jitter = Duration::from_millis(150);
        simulation.apply_fault(Fault::Degrade { loss_probability: 0.05, jitter })?;
        for token in 1..=3_000 {
            (0..3).try_for_each(|host| simulation.apply_fault(Fault::RequestBarrier { host, token }))?;
            let faults = match token % 1_000 {
                100 => vec![Fault::Crash(3), Fault::EraseDisk(3), Fault::Restart(3)],
                600 => vec![Fault::Pause(2)],
                700 => vec![Fault::Resume(2)],
                _ => Vec::new(),
            };
            faults.into_iter().try_for_each(|fault| simulation.apply_fault(fault))?;
            simulation.run_for(Duration::from_millis(10))?;
        }
        simulation.apply_fault(Fault::Heal)?;
        (0..3).try_for_each(|host| pass_barrier(&mut simulation, host, 3_001).map(drop))?;
    }
    Ok(())
}
