//! Handovers of a draining leader.

use std::{collections::BTreeSet, time::Duration};

use stockade_simulator::{Fault, Simulation, Violation};

use crate::script::*;

const MEMBER_COUNT: usize = 7;

fn set_draining(simulation: &mut Simulation, host: usize, is_draining: bool) -> Result<(), Violation> {
    simulation.apply_fault(Fault::SetDraining { host, is_draining })
}

#[test]
fn rolling_restart_in_leader_order_saves_admitted_messages_with_two_handovers() -> Result<(), Violation> {
    let mut simulation = start_group(create_idle_config(MEMBER_COUNT))?;
    simulation.run_for(Duration::from_secs(5))?;
    for host in 0..MEMBER_COUNT {
        let (message, message_count) = (simulation.create_message(16, LIFETIME), host as u64 + 1);
        simulation.submit_message(host, message);
        simulation
            .run_until(TIMEOUT, |simulation| simulation.get_status(host).unwrap().unordered_bytes > 0)?;
        set_draining(&mut simulation, host, true)?;
        simulation.run_until(TIMEOUT, |simulation| {
            let status = simulation.get_status(host).unwrap();
            status.is_draining && status.leader != to_replica(host) && status.unordered_bytes == 0
        })?;
        assert_eq!(simulation.get_status(host).unwrap().message_count, message_count);
        simulation.apply_fault(Fault::Crash(host))?;
        simulation.run_for(Duration::from_secs(1))?;
        simulation.apply_fault(Fault::Restart(host))?;
        simulation.run_for(Duration::from_secs(3))?;
    }
    let views: BTreeSet<_> = simulation.get_blocks().iter().map(|block| block.header.view).collect();
    assert_eq!(views.iter().map(|view| view % MEMBER_COUNT as u64).collect::<Vec<_>>(), [0, 5, 3]);
    Ok(())
}

#[test]
fn draining_leader_keeps_leading_until_a_member_can_take_over() -> Result<(), Violation> {
    let mut simulation = start_group(create_idle_config(MEMBER_COUNT))?;
    for host in 1..MEMBER_COUNT {
        set_draining(&mut simulation, host, true)?;
    }
    simulation.run_for(Duration::from_secs(1))?;
    set_draining(&mut simulation, 0, true)?;
    let height = get_final_header(&simulation).height;
    simulation.run_for(Duration::from_secs(10))?;
    let header = get_final_header(&simulation);
    assert!(header.view == 0 && header.height > height + 5, "{header:?}");

    set_draining(&mut simulation, 2, false)?;
    simulation.run_until(TIMEOUT, |simulation| get_final_header(simulation).view == 2)?;
    save_message(&mut simulation, 2).map(drop)
}

/// Requests a read barrier at every host each 10 ms, and returns the lowest `unordered_bytes` of host 2 in the second half.
fn run_readers(simulation: &mut Simulation, step_count: u64) -> Result<u64, Violation> {
    let mut lowest_bytes = u64::MAX;
    for token in 1..=step_count {
        (0..MEMBER_COUNT)
            .try_for_each(|host| simulation.apply_fault(Fault::RequestBarrier { host, token }))?;
        simulation.run_for(Duration::from_millis(10))?;
        if token > step_count / 2 {
            lowest_bytes = lowest_bytes.min(simulation.get_status(2).unwrap().unordered_bytes);
        }
    }
    Ok(lowest_bytes)
}

#[test]
fn read_barriers_do_not_prolong_a_drain() -> Result<(), Violation> {
    let mut simulation = start_group(create_wide_area_config(MEMBER_COUNT))?;
    set_draining(&mut simulation, 2, true)?;
    assert_eq!(run_readers(&mut simulation, 200)?, 0);
    Ok(())
}

#[test]
fn read_barriers_cause_few_blocks_while_space_is_low() -> Result<(), Violation> {
    let mut simulation = start_group(create_wide_area_config(MEMBER_COUNT))?;
    (0..MEMBER_COUNT)
        .try_for_each(|host| simulation.apply_fault(Fault::SetSpaceLow { host, is_low: true }))?;
    let (height, tip) = (get_final_header(&simulation).height, get_main_tip(&simulation, 2));
    run_readers(&mut simulation, 1_000)?;
    let block_count = get_final_header(&simulation).height - height;
    assert!(block_count <= 40, "{block_count} blocks in 10 s");
    assert!(get_main_tip(&simulation, 2).sequence >= tip.sequence + 8, "barriers still pass");
    Ok(())
}

#[test]
fn read_barriers_cause_few_blocks_in_an_idle_log() {
    let mut simulation = start_group(create_wide_area_config(MEMBER_COUNT)).unwrap();
    let height = get_final_header(&simulation).height;
    run_readers(&mut simulation, 1_000).unwrap();
    let block_count = get_final_header(&simulation).height - height;
    assert!(block_count <= 40, "{block_count} blocks in 10 s of an idle log");
}

#[test]
fn draining_leader_hands_over_to_its_predecessor_in_a_leader_order_of_two() -> Result<(), Violation> {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let leader_order = vec![to_replica(0), to_replica(1)];
    submit_approvals(&mut simulation, stockade_types::Change::SetLeaderOrder { leader_order })?;
    wait_for_honest_members(&mut simulation, |status| status.epoch > 0 && status.is_ready)?;
    for host in [0, 1, 0] {
        set_draining(&mut simulation, host, true)?;
        wait_for_honest_members(&mut simulation, |status| status.leader == to_replica(1 - host))?;
        set_draining(&mut simulation, host, false)?;
        save_message(&mut simulation, 2)?;
    }
    Ok(())
}
