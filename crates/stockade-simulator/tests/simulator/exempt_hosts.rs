//! Full hosts that get whole bodies from the leader, and members or leaders that abuse that.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_simulator::{
    Config, FIRST_FULL_HOST_SEED, Fault, HostId, Simulation, SlowHost, Violation, sweep_seeds,
};

use crate::script::*;

/// A group of seven has one slot.
const MEMBER_COUNT: usize = 7;
const FULL_HOST: HostId = 3;
const OTHER_HOSTS: [HostId; 2] = [5, 6];

fn run_seconds(simulation: &mut Simulation, duration_s: u64) -> TestResult {
    simulation.set_message_rate(100.0);
    simulation.run_for(Duration::from_secs(duration_s))
}

fn set_steal_share(simulation: &mut Simulation, share: f64) -> TestResult {
    let slow_host = SlowHost { cost_factor: 1.0, steal_share: share..=share };
    simulation.apply_fault(Fault::SetSlowHost { host: FULL_HOST, slow_host })
}

/// Starts a group whose quorum needs [`FULL_HOST`], since [`OTHER_HOSTS`] are paused.
fn start_with_needed_host(config: Config) -> Result<Simulation, Violation> {
    let mut simulation = start_steady_group(config)?;
    OTHER_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    set_steal_share(&mut simulation, 0.8)?;
    run_seconds(&mut simulation, 8)?;
    Ok(simulation)
}

fn is_whole_symbol(frame: &Frame) -> bool {
    matches!(frame, Frame::Symbol(symbol) if symbol.body.is_whole())
}

/// Runs for `duration_s`, and asserts that [`FULL_HOST`] exchanges only whole bodies with the leader, and repairs none.
fn assert_exempt(simulation: &mut Simulation, duration_s: u64) -> TestResult {
    let frames = FrameLog::install(simulation, |sender, receiver, frame| {
        let is_slice = matches!(frame, Frame::Symbol(_)) && !is_whole_symbol(frame);
        assert!(!is_slice || ![sender, receiver].contains(&FULL_HOST), "a slice from {sender} to {receiver}");
        true
    });
    run_seconds(simulation, duration_s)?;
    assert!(frames.has_frame(|_, frame| is_whole_symbol(frame)));
    assert!(!frames.has_frame(|_, frame| is_repair_request(frame)));
    FrameLog::install(simulation, |_, _, _| true);
    Ok(())
}

#[test]
fn needed_full_host_stays_exempt_and_returns_without_a_repair() -> TestResult {
    let mut simulation = start_with_needed_host(create_wide_area_config(MEMBER_COUNT))?;
    assert_exempt(&mut simulation, 35)?;
    set_steal_share(&mut simulation, 0.0)?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    run_seconds(&mut simulation, 35)?;
    assert!(!frames.has_frame(|_, frame| is_repair_request(frame)));
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    run_seconds(&mut simulation, 1)?;
    assert!(!frames.has_frame(|_, frame| is_whole_symbol(frame)));
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

#[test]
fn member_whose_whole_bodies_are_withheld_gets_slices_again() -> TestResult {
    let mut simulation = start_with_needed_host(create_wide_area_config(MEMBER_COUNT))?;
    OTHER_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(Fault::Resume(host)))?;
    run_seconds(&mut simulation, 4)?;
    assert_exempt(&mut simulation, 1)?;
    FrameLog::install(&mut simulation, |_, _, frame| !is_whole_symbol(frame));
    run_seconds(&mut simulation, 3)?;
    let frames = FrameLog::install(&mut simulation, |_, _, frame| !is_whole_symbol(frame));
    run_seconds(&mut simulation, 3)?;
    assert!(!frames.has_frame(|_, frame| is_repair_request(frame)));
    save_message(&mut simulation, FULL_HOST).map(drop)
}

/// Makes [`OTHER_HOSTS`] state full hosts with the highest need.
fn create_config_with_liars(is_voting: bool) -> Config {
    let mut config = create_wide_area_config(MEMBER_COUNT);
    let strategy = create_status_editor(move |_, status| {
        (status.position.is_host_full, status.position.requested_pace_ms) = (true, u8::MAX);
        status.votes.retain(|_| is_voting);
    });
    config.adversaries.extend(OTHER_HOSTS.map(|host| (host, strategy.clone())));
    config
}

#[test]
fn false_claims_of_f_members_exempt_nobody() -> TestResult {
    let mut simulation = start_steady_group(create_config_with_liars(true))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    run_seconds(&mut simulation, 5)?;
    assert!(!frames.has_frame(|_, frame| is_whole_symbol(frame)));
    Ok(())
}

#[test]
fn members_that_do_not_vote_keep_no_slot_from_a_needed_host() -> TestResult {
    let mut simulation = start_steady_group(create_config_with_liars(false))?;
    set_steal_share(&mut simulation, 0.8)?;
    run_seconds(&mut simulation, 8)?;
    assert_exempt(&mut simulation, 10)
}

#[test]
fn slowest_host_takes_the_slot_of_an_earlier_one() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(MEMBER_COUNT))?;
    OTHER_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    let mut slow_down = |host, cost_factor| {
        let slow_host = SlowHost { cost_factor, steal_share: 0.8..=0.8 };
        simulation.apply_fault(Fault::SetSlowHost { host, slow_host })?;
        run_seconds(&mut simulation, 4)
    };
    slow_down(1, 0.1)?;
    slow_down(FULL_HOST, 13.0)?;
    run_seconds(&mut simulation, 6)?;
    assert_exempt(&mut simulation, 10)
}

#[test]
fn leader_that_is_short_of_cpu_keeps_one_slot() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(10))?;
    (7..10).try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    for (slow_hosts, expected_count) in [(&[1, 2][..], 2), (&[0], 1)] {
        for &host in slow_hosts {
            let slow_host = SlowHost { cost_factor: 0.1, steal_share: 0.8..=0.8 };
            simulation.apply_fault(Fault::SetSlowHost { host, slow_host })?;
        }
        run_seconds(&mut simulation, 6)?;
        let frames = FrameLog::install(&mut simulation, |_, _, _| true);
        run_seconds(&mut simulation, 1)?;
        let is_exempt = |host: &HostId| {
            frames.has_status(|sender, status| sender == *host && status.position.is_exempt())
        };
        assert_eq!((0..10).filter(is_exempt).count(), expected_count);
    }
    Ok(())
}

#[test]
fn next_leader_exempts_the_host_again() -> TestResult {
    let mut simulation = start_with_needed_host(create_wide_area_config(MEMBER_COUNT))?;
    simulation.apply_fault(Fault::Resume(OTHER_HOSTS[0]))?;
    run_seconds(&mut simulation, 4)?;
    simulation.apply_fault(Fault::Destroy(0))?;
    run_seconds(&mut simulation, 8)?;
    assert_exempt(&mut simulation, 2)
}

#[test]
fn seeds_with_full_hosts_keep_every_invariant() {
    let seeds = FIRST_FULL_HOST_SEED + 100..FIRST_FULL_HOST_SEED + 112;
    let report = sweep_seeds(seeds, 2, 1, |seed, violation| eprintln!("seed {seed}: {violation}"));
    assert_eq!((report.passed_count, report.failed_seeds), (12, Vec::new()));
    assert!(report.seeds_with_whole_body > 0);
}
