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

/// Gives `host` a fifth of a core. From a `cost_factor` of about 13 on, it has a standing queue unless it is exempt.
fn slow_down(simulation: &mut Simulation, host: HostId, cost_factor: f64) -> TestResult {
    let slow_host = SlowHost { cost_factor, steal_share: 0.8..=0.8 };
    simulation.apply_fault(Fault::SetSlowHost { host, slow_host })
}

fn speed_up(simulation: &mut Simulation, host: HostId) -> TestResult {
    let slow_host = SlowHost { cost_factor: 1.0, steal_share: 0.0..=0.0 };
    simulation.apply_fault(Fault::SetSlowHost { host, slow_host })
}

/// Starts a group whose quorum needs [`FULL_HOST`], since [`OTHER_HOSTS`] are paused.
fn start_with_needed_host(config: Config) -> Result<Simulation, Violation> {
    let mut simulation = start_steady_group(config)?;
    OTHER_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    slow_down(&mut simulation, FULL_HOST, 14.0)?;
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
    speed_up(&mut simulation, FULL_HOST)?;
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
    slow_down(&mut simulation, FULL_HOST, 1.0)?;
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
        status.echo_ms = status.echo_ms.map(|echo_ms| echo_ms.wrapping_sub(300));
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
    slow_down(&mut simulation, FULL_HOST, 14.0)?;
    run_seconds(&mut simulation, 3)?;
    // The statuses of two more members would overload it even with the exemption.
    slow_down(&mut simulation, FULL_HOST, 5.0)?;
    run_seconds(&mut simulation, 5)?;
    assert_exempt(&mut simulation, 10)
}

#[test]
fn slowest_host_takes_the_slot_of_an_earlier_one() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(MEMBER_COUNT))?;
    OTHER_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    slow_down(&mut simulation, 1, 14.0)?;
    run_seconds(&mut simulation, 6)?;
    slow_down(&mut simulation, 1, 1.0)?;
    run_seconds(&mut simulation, 2)?;
    slow_down(&mut simulation, FULL_HOST, 14.0)?;
    run_seconds(&mut simulation, 6)?;
    assert_exempt(&mut simulation, 10)
}

#[test]
fn leader_that_is_short_of_cpu_keeps_one_slot() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(10))?;
    (7..10).try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    for (slow_hosts, cost_factor, expected_count) in [(&[1, 2][..], 8.0, 2), (&[0], 0.1, 1)] {
        slow_hosts.iter().try_for_each(|&host| slow_down(&mut simulation, host, cost_factor))?;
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
fn full_host_without_a_queue_gets_no_slot_and_keeps_one_only_while_it_is_needed() -> TestResult {
    let has_whole_bodies = |simulation: &mut Simulation| {
        run_seconds(simulation, 12)?;
        let frames = FrameLog::install(simulation, |_, _, _| true);
        run_seconds(simulation, 1)?;
        Ok::<_, Violation>(frames.has_frame(|_, frame| is_whole_symbol(frame)))
    };
    let mut simulation = start_with_needed_host(create_wide_area_config(MEMBER_COUNT))?;
    slow_down(&mut simulation, FULL_HOST, 1.0)?;
    assert!(has_whole_bodies(&mut simulation)?);
    OTHER_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(Fault::Resume(host)))?;
    assert!(!has_whole_bodies(&mut simulation)?);
    OTHER_HOSTS.into_iter().try_for_each(|host| simulation.apply_fault(Fault::Pause(host)))?;
    assert!(!has_whole_bodies(&mut simulation)?);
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
    let seeds = FIRST_FULL_HOST_SEED + 112..FIRST_FULL_HOST_SEED + 124;
    let report = sweep_seeds(seeds, 2, 1, |seed, violation| eprintln!("seed {seed}: {violation}"));
    assert_eq!((report.passed_count, report.failed_seeds), (12, Vec::new()));
    assert!(report.seeds_with_whole_body > 0);
}
