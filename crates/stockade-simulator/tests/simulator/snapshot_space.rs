//! A replica whose peers have pruned its next block, and whose file system has no space for another snapshot.

use std::time::Duration;

use stockade_simulator::{Config, Fault, RetentionConfig, Simulation, Violation};

use crate::script::*;

/// Returns a group in which host 3 is down, holds two confirmed snapshots, and has space for `max_count`.
fn create_outdated_host(max_count: usize) -> Result<Simulation, Violation> {
    let mut config = Config::new(4, 0);
    config.load.messages_per_s = 2.0;
    config.parameters.max_lifetime_ms = 10_000;
    let duration = Duration::from_secs(5);
    config.retention =
        Some(RetentionConfig { snapshot_interval_blocks: 8, duration, service_bytes: 600_000 });
    let mut simulation = start_group(config)?;
    simulation.run_until(Duration::from_secs(80), |simulation| {
        simulation.get_disk(3).get_first_height() > 10 && simulation.list_snapshot_heights(3).len() == 2
    })?;
    simulation.apply_fault(Fault::Crash(3))?;
    simulation.limit_snapshot_count(3, max_count);
    let height = simulation.get_disk(3).get_height();
    simulation.run_until(Duration::from_secs(80), |simulation| {
        (0..3).all(|host| simulation.get_disk(host).get_first_height() > height + 10)
    })?;
    Ok(simulation)
}

#[test]
fn restores_a_snapshot_that_fits_only_in_place_of_an_older_one() -> TestResult {
    let mut simulation = create_outdated_host(2)?;
    simulation.verify_recovery()?;
    assert_eq!(simulation.get_restored_snapshot_count(), 1);
    Ok(())
}

#[test]
fn keeps_the_newest_confirmed_snapshot_although_no_download_fits_beside_it() -> TestResult {
    let mut simulation = create_outdated_host(1)?;
    let expected_heights = simulation.list_snapshot_heights(3).split_off(1);
    simulation.apply_fault(Fault::Restart(3))?;
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(simulation.list_snapshot_heights(3), expected_heights);
    Ok(())
}
