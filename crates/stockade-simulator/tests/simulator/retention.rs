//! Snapshots and pruning.

use std::time::Duration;

use stockade_simulator::{Config, Fault, MembershipChange, RetentionConfig, Simulation, Violation};

use crate::script::*;

/// Starts four members with light load, and runs until all of them have pruned.
fn start_pruning_group() -> Result<Simulation, Violation> {
    let mut config = Config::new(4, 0);
    config.load.messages_per_s = 2.0;
    config.parameters.max_lifetime_ms = 10_000;
    let duration = Duration::from_secs(40);
    config.retention =
        Some(RetentionConfig { snapshot_interval_blocks: 8, duration, service_bytes: 600_000 });
    let mut simulation = start_group(config)?;
    simulation.run_until(2 * duration, |simulation| {
        (0..4).all(|host| simulation.get_disk(host).get_first_height() > 10)
    })?;
    Ok(simulation)
}

#[test]
fn empty_disk_gets_a_snapshot_and_every_retained_block() -> TestResult {
    let mut simulation = start_pruning_group()?;
    simulation.apply_fault(Fault::EraseDisk(3))?;
    simulation.verify_recovery()?;
    assert_eq!(simulation.get_restored_snapshot_count(), 1);
    Ok(())
}

#[test]
fn retained_blocks_survive_the_rotation_of_every_key() -> TestResult {
    let mut simulation = start_pruning_group()?;
    for host in 0..4 {
        simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Rekey(to_replica(host))))?;
        simulation.run_until(TIMEOUT, |simulation| simulation.get_honest_members().contains(&(4 + host)))?;
        wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    }
    simulation.verify_recovery().map(drop)
}
