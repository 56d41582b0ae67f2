//! Random seeds pass, and each checker fires when the driver or the fault budget is broken.

use std::time::Duration;

use stockade_simulator::{
    Config, Fault, Invariant, MembershipChange, Scenario, Simulation, check_seed, sweep_seeds,
};

use stockade_types::MemberSet;

use crate::script::*;

#[test]
fn passes_the_quick_seed_set() {
    let report = sweep_seeds(0..32, 2, 1, |seed, violation| eprintln!("seed {seed}: {violation}"));
    assert_eq!((report.passed_count, report.failed_seeds), (32, Vec::new()));
    assert!(report.seeds_with_view_change > 0 && report.seeds_with_epoch_change > 0);
}

#[test]
fn trace_digest_depends_only_on_the_seed() -> TestResult {
    let digest = check_seed(1)?.trace_digest;
    assert_eq!(Scenario::generate(1).run_to_recovery()?.trace_digest, digest);
    let mut reseeded = Scenario::generate(1);
    reseeded.config.seed = 2;
    assert_ne!(reseeded.run_to_recovery()?.trace_digest, digest);
    Ok(())
}

#[test]
fn detects_a_driver_that_skips_syncs() {
    let mut config = Config::new(4, 7);
    config.disk.acknowledges_without_sync = true;
    let violation = start_group(config).err().unwrap();
    assert_eq!(violation.invariant, Invariant::Signing);
    assert!(violation.to_string().contains("seed 7"), "{violation}");
}

/// Splits four members into two quorums of two twins and one honest member each.
fn run_split_group(config: Config) -> TestResult {
    let mut simulation = Simulation::start(Config { twins: vec![0, 1], ..config })?;
    for host in [0, 1] {
        simulation
            .apply_fault(Fault::SplitTwins { host, second_peers: MemberSet::EMPTY.with(to_replica(3)) })?;
    }
    simulation.apply_fault(Fault::SetClockOffset { host: 0, offset_ms: 1000 })?;
    simulation.apply_fault(Fault::Partition(vec![0, 1, 2]))?;
    simulation.run_for(Duration::from_secs(5))
}

#[test]
fn detects_a_fork_when_half_of_the_members_are_twins() {
    assert_eq!(run_split_group(create_idle_config(4)).unwrap_err().invariant, Invariant::Agreement);
}

#[test]
fn detects_a_final_batch_with_one_honest_copy() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.apply_fault(Fault::Destroy(3))?;
    (0..2).for_each(|host| simulation.mark_hostile(host));
    assert_eq!(save_message(&mut simulation, 2).unwrap_err().invariant, Invariant::Durability);
    Ok(())
}

#[test]
fn counts_no_copy_on_a_disk_that_was_lost_before_the_batch_existed() -> TestResult {
    let mut simulation = start_group(create_idle_config(7))?;
    for host in [5, 6] {
        simulation.apply_fault(Fault::EraseDisk(host))?;
    }
    (0..4).for_each(|host| simulation.mark_hostile(host));
    assert_eq!(save_message(&mut simulation, 4).unwrap_err().invariant, Invariant::Durability);
    Ok(())
}

#[test]
fn protects_the_successor_of_a_hostile_member() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.mark_hostile(3);
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Replace(to_replica(3))))?;
    simulation.verify_recovery()?;
    // A driver bug: a malformed frame is attributed to the successor, which sent none.
    simulation.misattribute_frame(4, 0, vec![0xff; 8].into());
    assert_eq!(simulation.run_for(Duration::from_secs(1)).unwrap_err().invariant, Invariant::Accountability);
    Ok(())
}

#[test]
fn detects_a_group_that_recovers_but_stays_slow() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    for (first, second) in [(0, 3), (1, 3), (2, 3)] {
        simulation.set_round_trip(first, second, Duration::from_millis(900));
    }
    let violation = simulation.verify_recovery().unwrap_err();
    assert!(violation.message.contains("a message to host 3 takes over"), "{violation}");
    Ok(())
}

#[test]
fn detects_a_group_that_does_not_recover() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    (0..2).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
    assert_eq!(simulation.verify_recovery().unwrap_err().invariant, Invariant::Liveness);
    Ok(())
}
