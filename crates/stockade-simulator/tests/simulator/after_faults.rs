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

#[test]
fn saves_messages_at_a_round_trip_above_four_seconds() {
    let mut config = create_idle_config(4);
    config.network.round_trip = Duration::from_millis(4_500)..=Duration::from_millis(4_500);
    let mut simulation = Simulation::start(config).unwrap();
    let request_index = submit_payload(&mut simulation, 1, 16);
    simulation.run_for(Duration::from_secs(90)).unwrap();
    assert!(simulation.get_completion(request_index).is_some(), "no message is saved");
}
