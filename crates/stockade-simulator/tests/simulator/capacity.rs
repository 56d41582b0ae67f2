//! The division of the capacity among honest bursts and filler. The capacity is 3 MB/s. All times are simulated.

use std::{iter::repeat_n, time::Duration};

use stockade_replica::Admission;
use stockade_simulator::{Fault, HostId, Simulation, Violation};

use crate::script::*;

fn start_limited_group() -> Result<Simulation, Violation> {
    let mut config = create_wide_area_config(7);
    config.parameters.capacity_bytes_per_s = 3_000_000;
    start_steady_group(config)
}

fn get_ordered_bytes(simulation: &Simulation, owners: &[HostId]) -> u64 {
    owners.iter().map(|&owner| get_main_tip(simulation, owner).offset).sum()
}

/// The load is two thirds of the capacity, and twice what load at a few members gets.
#[test]
fn broad_burst_is_not_throttled_while_f_members_are_silent_and_one_is_idle() -> TestResult {
    let mut simulation = start_limited_group()?;
    (5..7).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
    let latency = run_load(&mut simulation, &[1, 2, 3, 4], 20_000, 50)?;
    assert!(latency < Duration::from_millis(380), "latency={latency:?}");
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

#[test]
fn filler_gets_a_third_of_the_capacity_and_does_not_delay_light_lanes() -> TestResult {
    const FILLERS: [HostId; 2] = [5, 6];
    let mut simulation = start_limited_group()?;
    let expected_latency = run_load(&mut simulation, &[1, 2], 512, 50)?;
    for (owner, payload_bytes) in FILLERS
        .into_iter()
        .flat_map(|owner| [2_000_000].into_iter().chain([30_000; 60]).map(move |size| (owner, size)))
    {
        submit_payload(&mut simulation, owner, payload_bytes);
    }
    let (started_at, initial_bytes) = (simulation.get_elapsed(), get_ordered_bytes(&simulation, &FILLERS));
    let latency = run_load(&mut simulation, &[1, 2], 512, 50)?;
    let filler_bytes = get_ordered_bytes(&simulation, &FILLERS) - initial_bytes;
    let filler_bytes_per_s = filler_bytes as f64 / (simulation.get_elapsed() - started_at).as_secs_f64();
    assert!(
        (200_000.0..1_100_000.0).contains(&filler_bytes_per_s),
        "filler_bytes_per_s={filler_bytes_per_s}"
    );
    assert!(latency <= expected_latency * 120 / 100, "{latency:?} against {expected_latency:?}");
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

/// Every commit is slow, whatever the block's size.
#[test]
fn slow_disks_do_not_reduce_the_budget() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.disk.sync_latency = Duration::from_millis(20)..=Duration::from_millis(60);
    let mut simulation = start_steady_group(config)?;
    run_load(&mut simulation, &[1, 2, 3], 30_000, 75)?;
    let latency = run_load(&mut simulation, &[1, 2, 3], 30_000, 25)?;
    assert!(latency < Duration::from_secs(1), "latency={latency:?}");
    Ok(())
}

/// Runs 2.4 MB/s at `entries`, whose hosts are short of CPU, beside filler. Returns the filler's bytes per second and the highest latency.
fn run_beside_filler(
    simulation: &mut Simulation,
    entries: &[HostId],
    duration_s: u64,
) -> Result<(u64, Duration), Violation> {
    const FILLERS: [HostId; 2] = [5, 6];
    let (initial_bytes, mut request_indexes) = (get_ordered_bytes(simulation, &FILLERS), Vec::new());
    for round in 0..25 * duration_s {
        if round % 25 == 0 {
            entries.iter().for_each(|&host| simulation.report_cpu_wait(host, 0.6));
        }
        for filler in FILLERS.repeat(4) {
            offer_payload(simulation, filler, 30_000);
        }
        request_indexes.extend(entries.iter().map(|&entry| submit_payload(simulation, entry, 19_000)));
        simulation.run_for(Duration::from_millis(40))?;
    }
    let filler_rate = (get_ordered_bytes(simulation, &FILLERS) - initial_bytes) / duration_s;
    let mut max_latency = Duration::ZERO;
    for index in request_indexes {
        wait_for_index(simulation, index)?;
        max_latency = max_latency.max(simulation.get_completion(index).unwrap().latency);
    }
    Ok((filler_rate, max_latency))
}

/// After the leader's crash, its load moves to another member.
#[test]
fn hosts_that_are_short_of_cpu_shed_filler_and_keep_their_leader() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(7))?;
    run_load(&mut simulation, &[0, 1, 2, 3, 4], 19_000, 75)?;
    run_beside_filler(&mut simulation, &[0, 1, 2, 3, 4], 4)?;
    let (filler_rate, latency) = run_beside_filler(&mut simulation, &[0, 1, 2, 3, 4], 5)?;
    assert!(filler_rate < 600_000, "filler_rate={filler_rate}");
    assert!(latency < Duration::from_millis(450), "latency={latency:?}");
    assert_eq!(get_highest_view(&simulation), 0);
    simulation.apply_fault(Fault::Destroy(0))?;
    run_beside_filler(&mut simulation, &[1, 2, 3, 4, 4], 3)?;
    let view = get_highest_view(&simulation);
    let (_, latency) = run_beside_filler(&mut simulation, &[1, 2, 3, 4, 4], 5)?;
    assert!(latency < Duration::from_millis(600), "latency={latency:?} after the crash");
    assert_eq!(get_highest_view(&simulation), view);
    Ok(())
}

/// The load is within the default capacity.
#[test]
fn admits_a_jump_from_idle_to_50_000_messages_per_second() {
    let mut config = create_wide_area_config(4);
    config.parameters = stockade_types::Parameters::for_new_group();
    config.network.round_trip = Duration::from_millis(2)..=Duration::from_millis(2);
    let mut simulation = start_steady_group(config).unwrap();
    let mut refused_count = 0;
    for _ in 0..1_000 {
        for entry in
            [(0, 6), (1, 24), (2, 12), (3, 8)].into_iter().flat_map(|(entry, count)| repeat_n(entry, count))
        {
            let message = simulation.create_message(512, Duration::from_secs(30));
            refused_count += usize::from(simulation.offer_message(entry, message) != Admission::Admitted);
        }
        simulation.run_for(Duration::from_millis(1)).unwrap();
    }
    assert_eq!(refused_count, 0, "messages within the capacity were refused");
}

#[test]
#[should_panic(expected = "a large message takes over 1.2 s")]
fn saves_9_mb_per_second_of_large_messages_at_three_members_within_1200_ms() {
    let mut simulation = start_steady_group(create_wide_area_config(7)).unwrap();
    let latency = run_load(&mut simulation, &[1, 2, 3], 120_000, 250).unwrap();
    assert!(latency <= Duration::from_millis(1_200), "a large message takes over 1.2 s: latency={latency:?}");
}
