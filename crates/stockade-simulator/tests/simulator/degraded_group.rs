//! Overload, slow parts and repetition, which must cost time but no message and no member.

use std::time::Duration;

use stockade_replica::{Admission, wire::Frame};
use stockade_simulator::{
    Config, Fault, FrameKind, Simulation, Violation, adversaries::find_strategy, measure_latency,
};
use stockade_types::{Batch, BatchContent, MemberSet, SigningState};

use crate::script::*;

#[test]
fn blames_nobody_under_long_delays_and_repeated_reconnects() -> TestResult {
    let mut simulation = start_group(Config::new(4, 0))?;
    simulation.apply_fault(Fault::Degrade { loss_probability: 0.1, jitter: Duration::from_millis(2_500) })?;
    for step in 0..24 {
        simulation.apply_fault(Fault::ResetLink { host: step % 4, peer: (step + 1 + step / 4 % 3) % 4 })?;
        simulation.run_for(Duration::from_millis(700))?;
    }
    simulation.verify_recovery()?;
    assert_eq!(simulation.get_throttled(), MemberSet::EMPTY);
    Ok(())
}

#[test]
fn catches_up_among_members_that_fork_their_lane_or_misstate_their_height() -> TestResult {
    let mut config = Config::new(7, 0);
    config.adversaries.insert(5, find_strategy("fork-lane").unwrap());
    config.adversaries.insert(6, find_strategy("misstate-position").unwrap());
    let mut simulation = start_group(config)?;
    simulation.apply_fault(Fault::Crash(1))?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.verify_recovery().map(drop)
}

#[test]
fn fills_its_window_while_nothing_commits_and_then_saves_every_message() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.lane_window_bytes = 512 << 10;
    let mut simulation = start_group(config)?;
    simulation.apply_fault(Fault::DropFrames { kind: FrameKind::Commit, receivers: vec![0, 1, 2, 3] })?;
    for _ in 0..50 {
        let message = simulation.create_message(20_000, LIFETIME);
        simulation.submit_message(1, message);
    }
    simulation.run_for(Duration::from_secs(2))?;
    let unordered_bytes = simulation.get_status(1).unwrap().unordered_bytes;
    assert!((256 << 10..512 << 10).contains(&unordered_bytes), "unordered_bytes is {unordered_bytes}");
    assert_eq!(simulation.get_completion_count(), 0);
    simulation.verify_recovery()?;
    assert!(simulation.get_completion_count() >= 50);
    Ok(())
}

#[test]
fn gives_one_index_to_a_message_that_every_member_receives() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    let message = simulation.create_message(16, LIFETIME);
    for request_index in [0, 1, 2, 3].map(|entry| simulation.submit_message(entry, message.clone())) {
        assert_eq!(wait_for_index(&mut simulation, request_index)?, 0);
    }
    assert_eq!(save_message(&mut simulation, 0)?, 1);
    Ok(())
}

#[test]
fn delivers_no_message_twice_when_a_lane_repeats_more_ids_than_the_table_holds() -> TestResult {
    let mut config = create_idle_config(4);
    config.parameters.max_live_messages = 1_000;
    let mut simulation = start_group(config)?;
    let messages: Vec<_> = (0..1_200).map(|_| simulation.create_message(0, LIFETIME)).collect();
    let (group_id, mut tip) = (simulation.get_epochs().get_group_id(), get_main_tip(&simulation, 3));
    for messages in messages.chunks(240).cycle().take(3 * 5) {
        let batch =
            Batch::seal(group_id, simulation.get_key(3), 0, tip, BatchContent::Messages(messages.to_vec()));
        tip = batch.to_tip();
        broadcast_frame(&mut simulation, 3, &Frame::Batch(batch.encoding));
    }
    simulation.run_until(TIMEOUT, |simulation| get_final_header(simulation).cut.contains(&tip))?;
    // One member can fill its reserve and two thirds of the pool.
    assert_eq!(save_message(&mut simulation, 1)?, 125 + 334);
    Ok(())
}

/// Every block then waits for the slowest honest disk in each round. The times are simulated.
#[test]
fn keeps_the_leader_when_disks_stall_and_f_members_are_silent() -> TestResult {
    let mut config = Config::new(7, 0);
    (config.disk.stall_probability, config.disk.stall) = (0.01, Duration::from_millis(50));
    config.load.messages_per_s = 50.0;
    let report = measure_latency(config, &[5, 6], Duration::from_secs(3), Duration::from_secs(10))?;
    assert_eq!((report.view, report.incomplete_count), (0, 0));
    Ok(())
}

/// All members crash just after host 1 has issued a receipt, and the others restart without it.
#[test]
fn restarted_members_are_ready_only_with_a_message_that_one_member_acknowledged() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.apply_fault(Fault::DropFrames { kind: FrameKind::Commit, receivers: vec![0, 2, 3] })?;
    save_message(&mut simulation, 1)?;
    assert_eq!(simulation.get_status(0).unwrap().message_count, 0);
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    simulation.apply_fault(Fault::UnblockPaths)?;
    for host in [0, 2, 3] {
        simulation.apply_fault(Fault::Restart(host))?;
    }
    // The durability checker compares each host's height with the receipt's when the host becomes ready.
    simulation.run_until(TIMEOUT, |simulation| {
        [0, 2, 3].iter().all(|&host| simulation.get_status(host).unwrap().is_ready)
    })?;
    assert_eq!(simulation.get_status(0).unwrap().message_count, 1);
    Ok(())
}

fn start_burst() -> Result<Simulation, Violation> {
    let mut config = create_idle_config(4);
    (config.parameters.capacity_bytes_per_s, config.load.payload_bytes) = (2_000_000, 20_000);
    let mut simulation = start_group(config)?;
    simulation.set_message_rate(60.0);
    simulation.run_for(Duration::from_secs(2))?;
    Ok(simulation)
}

/// A voter that starts within a burst does not know the recent load, and with `f` silent every block needs its vote.
/// Its disk reserves no height, like one of storage version 2, so it does not abstain.
#[test]
fn restarted_voter_accepts_the_blocks_of_a_burst() -> TestResult {
    let mut simulation = start_burst()?;
    let get_state = |simulation: &Simulation| simulation.get_disk(2).signing_state.clone().unwrap();
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.run_for(Duration::from_millis(200))?;
    simulation.run_until(TIMEOUT, |simulation| {
        let synced_height = get_state(simulation).last_prepare.unwrap().height;
        !frames.has_status(|sender, status| {
            sender == 2 && status.votes.iter().any(|vote| vote.height > synced_height)
        })
    })?;
    [Fault::Destroy(3), Fault::Crash(2)].into_iter().try_for_each(|fault| simulation.apply_fault(fault))?;
    simulation.write_disk(2, Vec::new(), SigningState { reserved_height: 0, ..get_state(&simulation) });
    simulation.apply_fault(Fault::Restart(2))?;
    save_message(&mut simulation, 2)?;
    assert_eq!((get_epoch_number(&simulation), get_highest_view(&simulation)), (0, 0));
    Ok(())
}

/// The same voter abstains from the heights that it has reserved, so the group continues in the next view.
#[test]
fn abstaining_voter_accepts_the_blocks_of_a_burst_in_the_next_view() -> TestResult {
    let mut simulation = start_burst()?;
    for fault in [Fault::Destroy(3), Fault::Crash(2), Fault::Restart(2)] {
        simulation.apply_fault(fault)?;
    }
    save_message(&mut simulation, 2)?;
    let views: std::collections::BTreeSet<_> =
        simulation.get_blocks().iter().map(|block| block.header.view).collect();
    assert_eq!((views.len(), views.last().copied()), (2, Some(get_highest_view(&simulation))));
    Ok(())
}

/// Like the real clients, this one sends nothing to a busy member for `retry_after`, so the load that each member
/// observes is far below the offered load. The times are simulated.
#[test]
fn overload_has_a_short_queue_although_refused_clients_pause() -> TestResult {
    const MEMBER_COUNT: usize = 13;
    const PAYLOAD_BYTES: usize = 4_000;
    const CAPACITY_PER_S: u64 = 750;
    let mut config = create_wide_area_config(MEMBER_COUNT);
    config.parameters.capacity_bytes_per_s = CAPACITY_PER_S * PAYLOAD_BYTES as u64;
    let mut simulation = start_steady_group(config)?;
    let (mut busy_until, mut entries) = ([Duration::ZERO; MEMBER_COUNT], (0..MEMBER_COUNT).cycle());
    let (mut admitted_count, mut saved_counts, mut queued_counts) = (0, Vec::new(), Vec::new());
    // Steps of 10 ms: 3 s at 0.4 times the capacity, then 9 s at 3 times, of which the last 5 s are measured.
    for step in 0..1_200 {
        let now = simulation.get_elapsed();
        for _ in 0..if step < 300 { 3 } else { 23 } {
            let entry = entries.by_ref().take(MEMBER_COUNT).find(|&entry| now >= busy_until[entry]);
            let Some(entry) = entry else { break };
            match offer_payload(&mut simulation, entry, PAYLOAD_BYTES) {
                Admission::Admitted => admitted_count += 1,
                Admission::Busy { retry_after, .. } => busy_until[entry] = now + retry_after,
                admission => panic!("entry {entry} replied {admission:?}"),
            }
        }
        simulation.run_for(Duration::from_millis(10))?;
        if step >= 700 {
            let saved_count = simulation.get_status(0).unwrap().message_count;
            saved_counts.push(saved_count);
            queued_counts.push(admitted_count - saved_count);
        }
    }
    let saved_per_s = (saved_counts[saved_counts.len() - 1] - saved_counts[0]) / 5;
    // Little's law.
    let mean_latency_ms =
        1_000 * queued_counts.iter().sum::<u64>() / queued_counts.len() as u64 / saved_per_s;
    assert!(saved_per_s > CAPACITY_PER_S * 9 / 10, "saved_per_s={saved_per_s}");
    assert!(mean_latency_ms < 700, "mean_latency_ms={mean_latency_ms}");
    Ok(())
}
