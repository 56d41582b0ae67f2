//! When the leader (host 0) proposes a lane at once, and when it waits for adverts. All times are simulated.

use std::time::Duration;

use stockade_replica::wire::{Frame, SuspicionKind};
use stockade_simulator::{Fault, Simulation};
use stockade_types::{LaneId, LaneTip};

use crate::script::*;

/// Makes host 2 fetch a batch of host 1, and asserts that it then reports that lane as late.
fn delay_one_vote(simulation: &mut Simulation) -> TestResult {
    let frames = FrameLog::install(simulation, |_, receiver, frame| {
        receiver != 2 || !matches!(frame, Frame::Batch(_))
    });
    save_message(simulation, 1)?;
    simulation.run_for(Duration::from_millis(500))?;
    assert!(
        frames.has_status(|sender, status| sender == 2 && status.position.late_lanes.contains(to_replica(1)))
    );
    simulation.set_frame_filter(|_| true);
    Ok(())
}

/// Host 3 always reports the lane of host 1. It sends no adverts, so the certified path adds over two round trips.
#[test]
fn false_late_reports_slow_a_lane_only_together_with_lasting_honest_reports() -> TestResult {
    let mut config = create_wide_area_config(4);
    let report_falsely = create_status_editor(|_, status| {
        status.position.late_lanes.insert(to_replica(1));
        status.adverts.clear();
    });
    config.adversaries.insert(3, report_falsely);
    let mut simulation = start_steady_group(config)?;
    let latency_limit = measure_save_latency(&mut simulation, 1)? + Duration::from_millis(100);
    for (delay_count, is_slow_expected) in [(1, false), (1, false), (5, true)] {
        (0..delay_count).try_for_each(|_| delay_one_vote(&mut simulation))?;
        simulation.run_for(Duration::from_secs(4))?;
        let latency = measure_save_latency(&mut simulation, 1)?;
        assert_eq!(
            latency > latency_limit,
            is_slow_expected,
            "delay_count={delay_count}, latency={latency:?}"
        );
    }
    Ok(())
}

/// The lane of host 6 skips hosts 3 and 4, and the colluders advertise only to hosts 1 and 2. Those two see a quorum
/// hold each batch at once, while the leader's quorum needs the members that defer their fetch.
#[test]
fn keeps_a_leader_that_waits_for_deferred_fetches() -> TestResult {
    let mut config = create_idle_config(7);
    // Each replica derives its deferral from the seed. With this one, hosts 3 and 4 both defer for nearly 1 s.
    config.seed = 48;
    let editor = create_status_editor(|receiver, status| {
        status.position.late_lanes.insert(to_replica(6));
        status.adverts.retain(|_| [1, 2].contains(&receiver));
    });
    config.adversaries.extend([5, 6].map(|host| (host, editor.clone())));
    let mut simulation = start_steady_group(config)?;
    let frames = FrameLog::install(&mut simulation, |_, receiver, frame| {
        ![3, 4].contains(&receiver) || !is_lane_push(frame, 6)
    });
    let (message_interval, mut max_latency) = (Duration::from_millis(100), Duration::ZERO);
    for submitted_count in 1..=60 {
        submit_payload(&mut simulation, 6, 16);
        simulation.run_for(message_interval)?;
        let unordered_count = submitted_count - simulation.get_status(0).unwrap().message_count as u32;
        max_latency = max_latency.max(unordered_count * message_interval);
    }
    let is_accused = frames.has_status(|sender, status| {
        sender < 5 && status.position.suspicion_kind == SuspicionKind::Accusation
    });
    assert!(!is_accused, "an honest member accused the leader");
    assert!(
        max_latency >= Duration::from_millis(1_200),
        "config.seed gives short deferrals: max_latency={max_latency:?}"
    );
    Ok(())
}

/// A burst of 250 kB reaches the followers at once or late. Then the leader alone gets 100 kB, which exceeds the
/// optimistic window of an idle lane. A proposal of those batches would make every receipt wait for their fetch.
#[test]
fn bytes_that_reach_a_quorum_late_earn_no_optimistic_window() -> TestResult {
    for (follower_delay_ms, is_proposal_expected) in [(0, true), (800, false)] {
        let mut simulation = start_steady_group(create_wide_area_config(4))?;
        let mut tip = LaneTip::empty(LaneId::main_of(to_replica(3)));
        let frames = FrameLog::install(&mut simulation, |_, _, _| true);
        let is_proposed = |tip: LaneTip| {
            frames.has_frame(
                |_, frame| matches!(frame, Frame::Proposal(block) if block.header.cut.contains(&tip)),
            )
        };
        let burst = seal_burst(&mut simulation, &mut tip, 10);
        inject_frames(&mut simulation, 3, &[0], &burst);
        simulation.run_for(Duration::from_millis(follower_delay_ms))?;
        inject_frames(&mut simulation, 3, &[1, 2], &burst);
        // Covers the followers' adverts and one sample of the lane's rate.
        simulation.run_for(Duration::from_millis(320))?;
        assert!(is_proposed(tip), "follower_delay_ms={follower_delay_ms}");

        let burst = seal_burst(&mut simulation, &mut tip, 4);
        inject_frames(&mut simulation, 3, &[0], &burst);
        simulation.run_for(Duration::from_millis(500))?;
        assert_eq!(is_proposed(tip), is_proposal_expected, "follower_delay_ms={follower_delay_ms}");
    }
    Ok(())
}

/// The colluders report a lane to the leader alone, hide their adverts of it, and second every suspicion.
#[test]
fn false_omissions_replace_at_most_one_leader() -> TestResult {
    let (mut config, owner, victim) = (create_wide_area_config(13), 12, 8);
    let editor = create_status_editor(move |receiver, status| {
        let position = &mut status.position;
        (position.suspected_until, position.suspicion_kind) = (position.view + 1, SuspicionKind::Indirect);
        let is_leader = receiver == position.view as usize % 13;
        if is_leader {
            position.late_lanes.insert(to_replica(owner));
        }
        if is_leader || receiver == victim {
            status.adverts.retain(|advert| advert.slot != LaneId::main_of(to_replica(owner)).0);
        }
    });
    config.adversaries.extend([9, 10, 11, 12].map(|host| (host, editor.clone())));
    let mut simulation = start_steady_group(config)?;
    FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        sender < 9 || receiver != victim || !is_lane_push(frame, owner)
    });
    for _ in 0..24 {
        submit_payload(&mut simulation, owner, 16);
        run_constant_load(&mut simulation, 16, Duration::from_secs(1))?;
    }
    let mut views: Vec<_> = simulation.get_blocks().iter().map(|block| block.header.view).collect();
    views.dedup();
    assert!(views.len() <= 2, "views are {views:?}");
    Ok(())
}

/// Submits `payload_bytes` to host 2 every 10 ms.
fn run_constant_load(simulation: &mut Simulation, payload_bytes: usize, duration: Duration) -> TestResult {
    for _ in 0..duration.as_millis() / 10 {
        submit_payload(simulation, 2, payload_bytes);
        simulation.run_for(Duration::from_millis(10))?;
    }
    Ok(())
}

#[test]
fn busy_lane_loses_its_backlog_while_a_member_withholds_adverts() -> TestResult {
    let mut config = create_wide_area_config(4);
    config.parameters.capacity_bytes_per_s = 8_000_000;
    let editor = create_status_editor(|_, status| {
        status.adverts.clear();
        status.position.obstructing_lanes.insert(to_replica(3));
    });
    config.adversaries.insert(3, editor);
    let mut simulation = start_steady_group(config)?;
    run_constant_load(&mut simulation, 20_000, Duration::from_secs(1))?;
    simulation.apply_fault(Fault::Partition(vec![2, 3]))?;
    run_constant_load(&mut simulation, 20_000, Duration::from_millis(600))?;
    simulation.apply_fault(Fault::UnblockPaths)?;
    run_constant_load(&mut simulation, 20_000, Duration::from_secs(8))?;
    let unordered_bytes = simulation.get_status(2).unwrap().unordered_bytes;
    assert!(unordered_bytes < 600_000, "unordered_bytes {unordered_bytes} exceeds 300 ms of the load");
    Ok(())
}

/// A burst of host 3 reaches the followers at once or late. Its lane then carries 2.5 MB/s to every member for 2 s, and
/// the leader alone gets one more batch, which it proposes unless the lane is on the certified path.
#[test]
fn busy_lane_stays_on_the_certified_path_after_its_own_stall_but_not_after_a_group_stall() -> TestResult {
    for (follower_delay_ms, is_group_stalled, is_proposal_expected) in
        [(0, false, true), (900, false, false), (900, true, true)]
    {
        let mut simulation = start_steady_group(create_wide_area_config(4))?;
        let mut tip = LaneTip::empty(LaneId::main_of(to_replica(3)));
        // The replica of host 3 must not learn of the batches that the script signs with its key.
        let frames = FrameLog::install(&mut simulation, |sender, receiver, _| sender != 3 && receiver != 3);
        if is_group_stalled {
            simulation
                .apply_fault(Fault::BlockPaths { senders: vec![1, 2, 3], receivers: vec![0, 1, 2, 3] })?;
        }
        submit_payload(&mut simulation, 0, 16);
        let burst = seal_burst(&mut simulation, &mut tip, 10);
        inject_frames(&mut simulation, 3, &[0], &burst);
        simulation.run_for(Duration::from_millis(follower_delay_ms))?;
        simulation.apply_fault(Fault::UnblockPaths)?;
        inject_frames(&mut simulation, 3, &[1, 2], &burst);
        wait_for_honest_members(&mut simulation, |status| status.message_count == 11)?;

        for _ in 0..200 {
            let batch = seal_burst(&mut simulation, &mut tip, 1);
            inject_frames(&mut simulation, 3, &[0, 1, 2], &batch);
            simulation.run_for(Duration::from_millis(10))?;
        }
        let batch = seal_burst(&mut simulation, &mut tip, 1);
        inject_frames(&mut simulation, 3, &[0], &batch);
        simulation.run_for(Duration::from_millis(200))?;
        let is_proposed = frames
            .has_frame(|_, frame| matches!(frame, Frame::Proposal(block) if block.header.cut.contains(&tip)));
        assert_eq!(
            (is_proposed, get_final_header(&simulation).view),
            (is_proposal_expected, 0),
            "follower_delay_ms={follower_delay_ms}, is_group_stalled={is_group_stalled}"
        );
    }
    Ok(())
}

/// Host 3 sends no adverts. The wait for a timely voter's advert of a bulk lane is two round trips and 100 ms.
#[test]
fn leader_does_not_wait_for_the_adverts_of_a_late_voter() -> TestResult {
    for is_timely_voter in [true, false] {
        let mut config = create_wide_area_config(4);
        let editor = create_status_editor(move |_, status| {
            status.adverts.clear();
            status.votes.retain(|_| is_timely_voter);
        });
        config.adversaries.insert(3, editor);
        let mut simulation = start_steady_group(config)?;
        // The lag of a voter is measured in blocks.
        run_constant_load(&mut simulation, 16, Duration::from_secs(2))?;
        let request_index = submit_payload(&mut simulation, 1, 40_000);
        wait_for_index(&mut simulation, request_index)?;
        let latency = simulation.get_completion(request_index).unwrap().latency;
        assert_eq!(latency > Duration::from_millis(450), is_timely_voter, "latency={latency:?}");
    }
    Ok(())
}
