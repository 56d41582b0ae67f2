//! Starts on file copies of a disk, which a replica detects.

use std::time::Duration;

use stockade_replica::{
    Role,
    wire::{Control, Frame},
};
use stockade_simulator::{Fault, HostId, Simulation};

use crate::script::*;

/// Crashes `hosts`, and restores for each a file copy of its last state.
fn move_disks(simulation: &mut Simulation, hosts: &[HostId]) -> TestResult {
    hosts.iter().try_for_each(|&host| simulation.apply_fault(Fault::Crash(host)))?;
    let mut faults = hosts.iter().flat_map(|&host| [Fault::BackUpDisk(host), Fault::RestoreFileCopy(host)]);
    faults.try_for_each(|fault| simulation.apply_fault(fault))
}

fn restart_hosts(simulation: &mut Simulation, hosts: &[HostId]) -> TestResult {
    hosts.iter().try_for_each(|&host| simulation.apply_fault(Fault::Restart(host)))
}

fn wait_for_voters(simulation: &mut Simulation, hosts: &[HostId]) -> TestResult {
    simulation.run_until(TIMEOUT, |simulation| {
        hosts.iter().all(|&host| simulation.get_status(host).unwrap().is_ready)
    })
}

fn get_epoch(simulation: &Simulation) -> u64 {
    simulation.get_epochs().get_newest().epoch.number
}

#[test]
fn file_copy_rejoins_although_f_hostile_members_state_copies_too() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    FrameLog::install(&mut simulation, |sender, _, frame| {
        if let Frame::Control { body: Control::Answer { is_file_copy, .. }, .. } = frame {
            *is_file_copy |= sender >= 5;
        }
        true
    });
    move_disks(&mut simulation, &[1])?;
    restart_hosts(&mut simulation, &[1])?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().role == Role::Voter)?;
    assert_eq!(simulation.get_epochs().get_newest().epoch.members[1].incarnation, 1);
    simulation.verify_recovery().map(drop)
}

#[test]
fn file_copy_does_not_vote_without_a_quorum_of_other_members_and_rejoins_with_one() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.apply_fault(Fault::Crash(3))?;
    for _ in 0..2 {
        move_disks(&mut simulation, &[1])?;
        restart_hosts(&mut simulation, &[1])?;
        simulation.run_for(Duration::from_secs(20))?;
        let status = simulation.get_status(1).unwrap();
        assert!(status.is_file_copy && status.role != Role::Voter, "{status:?}");
    }
    restart_hosts(&mut simulation, &[3])?;
    wait_for_voters(&mut simulation, &[0, 1, 2, 3])?;
    assert_eq!(get_epoch(&simulation), 1);
    simulation.verify_recovery().map(drop)
}

#[test]
fn group_that_starts_on_file_copies_one_by_one_continues_without_a_rejoin() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    move_disks(&mut simulation, &[0, 1, 2, 3, 4, 5, 6])?;
    for host in 0..5 {
        restart_hosts(&mut simulation, &[host])?;
        simulation.run_for(Duration::from_secs(5))?;
    }
    wait_for_voters(&mut simulation, &[0, 1, 2, 3, 4])?;
    assert_eq!(get_epoch(&simulation), 0);
    simulation.verify_recovery().map(drop)
}

/// The members that have answered as originals are moved afterwards.
#[test]
fn group_that_is_moved_without_waiting_for_rejoins_continues() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    for hosts in [&[0, 1][..], &[2], &[3]] {
        move_disks(&mut simulation, hosts)?;
        restart_hosts(&mut simulation, hosts)?;
        simulation.run_for(Duration::from_secs(5))?;
    }
    wait_for_voters(&mut simulation, &[0, 1, 2, 3])?;
    simulation.verify_recovery().map(drop)
}

#[test]
fn moved_group_states_no_copy_once_it_has_resumed() -> TestResult {
    let (mut simulation, hosts) = (start_steady_group(create_idle_config(4))?, [0, 1, 2, 3]);
    move_disks(&mut simulation, &hosts)?;
    restart_hosts(&mut simulation, &hosts)?;
    wait_for_voters(&mut simulation, &hosts)?;
    let epoch = get_epoch(&simulation);
    move_disks(&mut simulation, &[2])?;
    restart_hosts(&mut simulation, &[2])?;
    wait_for_voters(&mut simulation, &hosts)?;
    assert_eq!(get_epoch(&simulation), epoch + 1);
    simulation.verify_recovery().map(drop)
}
