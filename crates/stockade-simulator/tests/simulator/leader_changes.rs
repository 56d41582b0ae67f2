//! The pauses of view and epoch changes, and the choice and the slack of successors. All times are simulated.

use std::time::Duration;

use stockade_simulator::{Config, Fault, HostId, MembershipChange, Simulation, Violation};
use stockade_types::BlockHeader;

use crate::script::*;

const ONE_WAY_DELAY: Duration = Duration::from_millis(50);

fn add_delay(mut config: Config) -> Config {
    config.network.round_trip = 2 * ONE_WAY_DELAY..=2 * ONE_WAY_DELAY;
    config
}

fn get_leader(simulation: &Simulation) -> HostId {
    simulation.get_status(1).unwrap().leader.to_index()
}

/// Returns the time until a block of a later view is final.
fn wait_for_next_view(simulation: &mut Simulation) -> Result<Duration, Violation> {
    let (started_at, view) = (simulation.get_elapsed(), get_final_header(simulation).view);
    while get_final_header(simulation).view == view {
        assert!(
            simulation.get_elapsed() < started_at + TIMEOUT,
            "no block of a view above {view} became final"
        );
        simulation.run_for(Duration::from_millis(1))?;
    }
    Ok(simulation.get_elapsed() - started_at)
}

/// Pauses the leader until it is replaced, and returns how long that took.
fn fail_leader(simulation: &mut Simulation) -> Result<Duration, Violation> {
    let leader = get_leader(simulation);
    simulation.apply_fault(Fault::Pause(leader))?;
    let duration = wait_for_next_view(simulation)?;
    simulation.apply_fault(Fault::Resume(leader))?;
    simulation.run_for(Duration::from_secs(2))?;
    Ok(duration)
}

#[test]
fn orders_messages_in_the_closing_block() -> TestResult {
    let mut config = Config::new(4, 0);
    config.load.messages_per_s = 100.0;
    let mut simulation = start_group(config)?;
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Add(to_replica(4))))?;
    simulation.run_until(TIMEOUT, |simulation| get_epoch_number(simulation) == 1)?;
    let closing = simulation.get_blocks().iter().find(|block| block.next_epoch.is_some()).unwrap();
    assert!(!closing.messages.is_empty());
    simulation.verify_recovery().map(drop)
}

/// The last status takes one delay. After the timeout come the leave votes, the reports and the block's three delays.
#[test]
fn replaces_a_silent_leader_five_delays_after_the_timeout() -> TestResult {
    // The duration depends on the time since the leader's last status, so the pauses cover one heartbeat interval.
    // It falls by 1 ms per ms of phase, so these steps miss its peak by under 2 ms, and the limit bounds every phase by 508 ms.
    let (mut total_duration, timeout) = (Duration::ZERO, Duration::from_millis(185));
    for phase_index in 0..25 {
        let mut simulation = start_group(add_delay(create_idle_config(4)))?;
        simulation.run_for(Duration::from_millis(2_000 + 2 * phase_index))?;
        let duration = fail_leader(&mut simulation)?;
        assert!(duration < Duration::from_millis(506), "phase_index={phase_index}, duration={duration:?}");
        total_duration += duration;
    }
    assert!(total_duration / 25 < timeout + 6 * ONE_WAY_DELAY, "25 view changes took {total_duration:?}");
    Ok(())
}

#[test]
fn keeps_a_leader_whose_pause_causes_only_early_suspicions() -> TestResult {
    let mut simulation = start_group(add_delay(create_idle_config(4)))?;
    simulation.run_for(Duration::from_secs(2))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    for _ in 0..5 {
        simulation.apply_fault(Fault::Pause(0))?;
        simulation.run_for(Duration::from_millis(125))?;
        simulation.apply_fault(Fault::Resume(0))?;
        simulation.run_for(Duration::from_millis(310))?;
    }
    let positions =
        frames.list_frames().into_iter().filter_map(|mut frame| Some(get_status_mut(&mut frame)?.position));
    let positions: Vec<_> = positions.collect();
    assert!(positions.iter().any(|position| position.is_suspicion_early));
    assert!(positions.iter().all(|position| position.next_view == 0));
    Ok(())
}

#[test]
fn votes_to_leave_on_a_proof_without_waiting_for_suspicions() -> TestResult {
    let mut simulation = start_group(add_delay(create_idle_config(4)))?;
    simulation.mark_hostile(0);
    simulation.run_for(Duration::from_millis(1_100))?;
    let first = create_child(&get_final_header(&simulation), 0, &[]);
    for header in [BlockHeader { timestamp_ms: first.timestamp_ms + 1, ..first.clone() }, first] {
        broadcast_block(&mut simulation, 0, &header, &[]);
    }
    simulation.run_for(2 * ONE_WAY_DELAY)?;
    assert_eq!(get_leader(&simulation), 1);
    Ok(())
}

/// Colluders at every `f`-th entry of the leader order lead one after another.
#[test]
fn grants_no_slack_for_the_failures_of_f_leaders() -> TestResult {
    let mut simulation = start_group(create_idle_config(13))?;
    simulation.run_for(Duration::from_secs(1))?;
    for expected_leader in [0, 4, 8, 12] {
        assert_eq!(get_leader(&simulation), expected_leader);
        let duration = fail_leader(&mut simulation)?;
        assert!(duration < Duration::from_millis(300), "replacing {expected_leader} took {duration:?}");
    }
    Ok(())
}

#[test]
fn keeps_a_leader_that_f_members_accuse() -> TestResult {
    let mut config = Config::new(7, 0);
    let accuse_leader = create_status_editor(|_, status| {
        (status.position.suspected_until, status.position.is_late) = (u64::MAX, true);
    });
    config.adversaries.extend([3, 4].map(|host| (host, accuse_leader.clone())));
    let mut simulation = start_group(config)?;
    simulation.run_for(Duration::from_secs(10))?;
    assert_eq!(simulation.get_status(1).unwrap().view, 0);
    Ok(())
}

/// The colluders' suspicions and leave votes arrive first, and complete a quorum before all honest ones are there.
#[test]
fn ignores_the_successor_that_colluders_name() -> TestResult {
    let mut config = create_idle_config(10);
    config.network.round_trip = Duration::from_millis(10)..=Duration::from_millis(100);
    let name_next_entry = create_editor(|context, _, mut frame| {
        if let Some(status) = get_status_mut(&mut frame).filter(|_| context.now.instant.0 > 4_000_000) {
            (status.position.suspected_until, status.position.next_view) = (1, 1);
        }
        vec![frame]
    });
    config.adversaries.extend([1, 2].map(|host| (host, name_next_entry.clone())));
    let mut simulation = start_group(config)?;
    simulation.run_for(Duration::from_secs(5).saturating_sub(simulation.get_elapsed()))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.apply_fault(Fault::Pause(0))?;
    wait_for_next_view(&mut simulation)?;
    assert_eq!(get_final_header(&simulation).view, 3);
    assert!(!frames.has_frame(|sender, frame| {
        sender > 2 && get_status_mut(&mut frame.clone()).is_some_and(|status| status.position.view == 1)
    }));
    Ok(())
}

/// If heartbeats waited for the next block, no member would see a responsive quorum, and none would suspect the leader.
#[test]
fn sends_heartbeats_within_a_long_block_interval() -> TestResult {
    let mut config = Config::new(4, 0);
    config.parameters.block_interval_ms = 1_000;
    let mut simulation = Simulation::start(config)?;
    simulation.run_for(Duration::from_secs(2))?;
    for _ in 0..50 {
        simulation.run_for(Duration::from_millis(100))?;
        for peer in simulation.get_status(1).unwrap().peers {
            assert!(
                peer.silence_ms < Some(150),
                "replica {} has silence_ms {:?}",
                peer.replica,
                peer.silence_ms
            );
        }
    }
    Ok(())
}
