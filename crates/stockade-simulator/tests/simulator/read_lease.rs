//! When a replica holds a read lease.

use std::time::Duration;

use stockade_simulator::{Config, Fault, HostId, MembershipChange, Simulation};
use stockade_types::READ_LEASE_DURATION;

use crate::script::*;

const STEP: Duration = Duration::from_millis(50);

fn has_lease(simulation: &Simulation, host: HostId) -> bool {
    simulation.get_lease_remainder(host) > Duration::ZERO
}

/// Checks after each step that the leases of `hosts` outlast the interval between two snapshots of the node.
fn run_with_leases(simulation: &mut Simulation, hosts: &[HostId], duration: Duration) -> TestResult {
    for _ in 0..duration.div_duration_f64(STEP) as usize {
        simulation.run_for(STEP)?;
        for &host in hosts {
            let (remainder, elapsed) = (simulation.get_lease_remainder(host), simulation.get_elapsed());
            assert!(
                remainder > Duration::from_secs(1),
                "host={host}, remainder={remainder:?}, elapsed={elapsed:?}"
            );
        }
    }
    Ok(())
}

/// A member can sign a recovery as soon as it is down. So a lease must end within its duration after the newest time by
/// which no quorum of the other hosts had crashed, whatever happens to the packets and to the holder.
#[test]
fn lease_ends_before_a_quorum_that_stopped_could_complete_a_recovery() -> TestResult {
    for seed in 0..30 {
        let (mut random, mut config) = (fastrand::Rng::with_seed(seed), Config::new(4, seed));
        config.load.messages_per_s = 5.0;
        config.network.round_trip = Duration::from_millis(1)..=Duration::from_millis(random.u64(2..1_500));
        let mut simulation = Simulation::start(config)?;
        simulation.run_until(TIMEOUT, |simulation| has_lease(simulation, 3))?;
        let disturbances = [
            Fault::Pause(3),
            Fault::Partition(vec![3]),
            Fault::BlockPaths { senders: vec![3], receivers: vec![0, 1, 2] },
            Fault::Degrade { loss_probability: 0.3, jitter: Duration::from_secs(2) },
            Fault::ResetLink { host: 3, peer: 2 },
        ];
        let disturbance = disturbances[seed as usize % disturbances.len()].clone();
        simulation.apply_fault(disturbance)?;
        let mut stop_times = Vec::new();
        for host in 0..3 {
            simulation.run_for(Duration::from_millis(random.u64(0..3_000)))?;
            simulation.apply_fault(Fault::Crash(host))?;
            stop_times.push(simulation.get_elapsed());
        }
        simulation.schedule_fault(Duration::from_millis(random.u64(0..7_000)), Fault::Resume(3));
        // The holder and one other host are no quorum.
        let deadline = stop_times[1] + READ_LEASE_DURATION;
        while simulation.get_elapsed() < deadline + 2 * READ_LEASE_DURATION {
            let (remainder, elapsed) = (simulation.get_lease_remainder(3), simulation.get_elapsed());
            assert!(
                remainder.is_zero() || elapsed + remainder <= deadline,
                "seed={seed}, elapsed={elapsed:?}"
            );
            simulation.run_for(STEP)?;
        }
    }
    Ok(())
}

#[test]
fn idle_group_keeps_its_leases_with_f_members_down_and_a_lossy_network() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    run_with_leases(&mut simulation, &[0, 1, 2, 3, 4, 5, 6], 2 * READ_LEASE_DURATION)?;
    let loss = Fault::Degrade { loss_probability: 0.2, jitter: Duration::from_millis(100) };
    [Fault::Crash(0), Fault::Crash(1), loss]
        .into_iter()
        .try_for_each(|fault| simulation.apply_fault(fault))?;
    run_with_leases(&mut simulation, &[2, 3, 4, 5, 6], 4 * READ_LEASE_DURATION)
}

#[test]
fn members_keep_their_leases_across_epoch_changes_and_a_removed_one_loses_it() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let changes = [
        MembershipChange::Add(to_replica(4)),
        MembershipChange::Replace(to_replica(3)),
        MembershipChange::Remove(vec![to_replica(2)]),
    ];
    for (epoch, change) in (1..).zip(changes) {
        simulation.apply_fault(Fault::ChangeMembership(change))?;
        run_with_leases(&mut simulation, &[0, 1], 3 * READ_LEASE_DURATION)?;
        assert_eq!(get_epoch_number(&simulation), epoch);
    }
    assert!(has_lease(&simulation, 4) && !has_lease(&simulation, 2) && !has_lease(&simulation, 3));
    Ok(())
}

/// Learner 4 stays one, because learner 5 is down.
#[test]
fn learner_needs_a_whole_quorum_for_its_lease() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    let change =
        MembershipChange::AddLearners { learners: [4, 5].map(to_replica).into(), removed: Vec::new() };
    for fault in [Fault::ChangeMembership(change), Fault::Destroy(5), Fault::Crash(3)] {
        simulation.apply_fault(fault)?;
    }
    simulation.run_until(TIMEOUT, |simulation| has_lease(simulation, 4))?;
    run_with_leases(&mut simulation, &[4], 2 * READ_LEASE_DURATION)?;
    assert_eq!(get_epoch_number(&simulation), 0);
    simulation.apply_fault(Fault::Crash(2))?;
    simulation.run_for(READ_LEASE_DURATION)?;
    assert!([0, 1, 4].iter().all(|&host| !has_lease(&simulation, host)));
    Ok(())
}

#[test]
fn lease_is_continuous_at_a_round_trip_of_three_seconds() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    (0..3).for_each(|peer| simulation.set_round_trip(3, peer, Duration::from_secs(3)));
    run_with_leases(&mut simulation, &[0, 1, 2, 3], 6 * READ_LEASE_DURATION)
}

/// A read waits until the lease covers its arrival, for as long as the lease advances.
#[test]
fn lease_advances_at_a_round_trip_that_exceeds_its_duration() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    (0..3).for_each(|peer| simulation.set_round_trip(3, peer, Duration::from_secs(9)));
    simulation.run_for(Duration::from_secs(40))?;
    let get_expiry = |simulation: &Simulation| simulation.get_status(3).unwrap().read_lease_expiry;
    for _ in 0..40 {
        let expiry = get_expiry(&simulation);
        simulation.run_for(Duration::from_millis(500))?;
        assert!(get_expiry(&simulation) > expiry && !has_lease(&simulation, 3), "expiry={expiry:?}");
    }
    Ok(())
}
