//! Latency and readiness after faults of the network. All times are simulated.

use std::time::Duration;

use stockade_simulator::{Fault, Simulation};

use crate::script::*;

#[test]
fn latency_is_normal_right_after_a_run_of_short_partitions() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.block_interval_ms = 140;
    config.network.round_trip = Duration::from_millis(2)..=Duration::from_millis(2);
    let mut simulation = start_steady_group(config)?;
    let measure =
        |simulation: &mut Simulation| measure_p99(simulation, &[0, 1, 2, 3], Duration::from_secs(5), |_| {});
    simulation.set_message_rate(200.0);
    simulation.run_for(Duration::from_secs(2))?;
    let baseline = measure(&mut simulation)?;
    for _ in 0..12 {
        for (fault, duration_ms) in [(Fault::Partition(vec![0, 1]), 500), (Fault::UnblockPaths, 1_200)] {
            simulation.apply_fault(fault)?;
            simulation.run_for(Duration::from_millis(duration_ms))?;
        }
    }
    let p99 = measure(&mut simulation)?;
    assert!(p99 <= baseline * 105 / 100, "{p99:?} against {baseline:?}");
    Ok(())
}

#[test]
fn saves_messages_at_a_round_trip_above_two_seconds() -> TestResult {
    let mut config = create_idle_config(4);
    config.network.round_trip = Duration::from_millis(2_100)..=Duration::from_millis(2_100);
    save_message(&mut Simulation::start(config)?, 1).map(drop)
}

#[test]
fn keeps_an_honest_leader_at_round_trips_up_to_the_longest_of_a_link() -> TestResult {
    for round_trip_ms in [3_000, 4_400, 4_750] {
        let (mut config, round_trip) = (create_idle_config(4), Duration::from_millis(round_trip_ms));
        config.parameters.block_interval_ms = 40;
        config.network.round_trip = round_trip..=round_trip;
        let mut simulation = Simulation::start(config)?;
        simulation.run_for(Duration::from_secs(40))?;
        let mut request_indexes = Vec::new();
        for _ in 0..6 {
            request_indexes.push(submit_payload(&mut simulation, 2, 16));
            simulation.run_for(Duration::from_secs(15))?;
        }
        assert_eq!(get_highest_view(&simulation), 0, "round_trip_ms={round_trip_ms}");
        assert!(request_indexes.iter().all(|&index| simulation.get_completion(index).is_some()));
        simulation.apply_fault(Fault::Destroy(0))?;
        let request_index = submit_payload(&mut simulation, 2, 16);
        simulation.run_for(Duration::from_secs(45))?;
        assert!(simulation.get_completion(request_index).is_some(), "no message is saved without the leader");
    }
    Ok(())
}

/// Raises the round trips of host 3 under load, pauses it for `pause_s`, and runs until it is ready without history.
fn check_distant_member(round_trip_ms: u64, pause_s: usize) -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.block_interval_ms = 40;
    let mut simulation = start_steady_group(config)?;
    (0..3).for_each(|host| simulation.set_round_trip(host, 3, Duration::from_millis(round_trip_ms)));
    run_load(&mut simulation, &[1], 512, 250)?;
    simulation.apply_fault(Fault::Pause(3))?;
    run_load(&mut simulation, &[1], 512, 25 * pause_s)?;
    simulation.apply_fault(Fault::Resume(3))?;
    for _ in 0..6 {
        run_load(&mut simulation, &[1], 512, 125)?;
        let [nearby, distant] = [1, 3].map(|host| simulation.get_status(host).unwrap());
        if distant.is_ready && (nearby.height - distant.height) * 40 < round_trip_ms {
            return Ok(());
        }
    }
    panic!("host 3 has not caught up after 30 s, round_trip_ms={round_trip_ms}");
}

#[test]
fn distant_member_catches_up_under_load_after_a_pause() -> TestResult {
    [1_000, 1_300, 1_700].into_iter().try_for_each(|round_trip_ms| check_distant_member(round_trip_ms, 3))
}

#[test]
fn member_does_not_fall_behind_when_its_round_trip_rises_above_four_seconds() -> TestResult {
    check_distant_member(4_400, 0)
}

/// History trails the group by more heights than a nearby replica keeps proposals and votes for.
#[test]
fn member_with_a_round_trip_above_two_seconds_catches_up_under_load() {
    check_distant_member(2_500, 3).unwrap();
}

/// History barely outruns the group at this round trip.
#[test]
#[should_panic(expected = "host 3 has not caught up after 30 s")]
fn member_with_a_round_trip_above_four_seconds_catches_up_under_load() {
    check_distant_member(4_400, 3).unwrap();
}

#[test]
fn saves_messages_at_a_round_trip_above_four_seconds() {
    let mut config = create_idle_config(4);
    config.network.round_trip = Duration::from_millis(4_500)..=Duration::from_millis(4_500);
    let mut simulation = Simulation::start(config).unwrap();
    let request_index = submit_payload(&mut simulation, 1, 16);
    simulation.run_for(Duration::from_secs(90)).unwrap();
    assert!(simulation.get_completion(request_index).is_some(), "no message is saved");
}

/// Asserts that a message submitted to each of `hosts` is saved within 90 s.
fn assert_messages_are_saved(simulation: &mut Simulation, hosts: &[usize]) -> TestResult {
    let request_indexes: Vec<_> = hosts.iter().map(|&host| submit_payload(simulation, host, 16)).collect();
    simulation.run_for(Duration::from_secs(90))?;
    for (host, request_index) in hosts.iter().zip(request_indexes) {
        assert!(simulation.get_completion(request_index).is_some(), "no message is saved at host {host}");
    }
    Ok(())
}

#[test]
fn saves_messages_after_round_trips_rise_above_two_seconds() -> TestResult {
    for round_trip_ms in [2_100, 3_000, 4_400] {
        let mut simulation = Simulation::start(create_idle_config(4))?;
        save_message(&mut simulation, 1)?;
        for (first, second) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
            simulation.set_round_trip(first, second, Duration::from_millis(round_trip_ms));
        }
        simulation.run_for(Duration::from_secs(20))?;
        assert_messages_are_saved(&mut simulation, &[0, 1, 2, 3])?;
    }
    Ok(())
}

#[test]
fn saves_messages_when_the_quorum_needs_the_only_distant_member() -> TestResult {
    let mut simulation = Simulation::start(create_idle_config(4))?;
    (0..3).for_each(|peer| simulation.set_round_trip(3, peer, Duration::from_millis(4_400)));
    simulation.run_for(Duration::from_secs(30))?;
    simulation.apply_fault(Fault::Destroy(2))?;
    simulation.run_for(Duration::from_secs(20))?;
    assert_messages_are_saved(&mut simulation, &[0, 1, 3])
}
