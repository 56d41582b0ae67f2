//! A leader that ignores a member's batches, and orders those that the other members hand to it.

use std::time::Duration;

use stockade_consensus::{Phase, Vote};
use stockade_replica::{
    Admission,
    wire::{Control, Frame},
};
use stockade_simulator::{Fault, adversaries::create_overdue_frame};
use stockade_types::{Batch, Digest, Signature};

use crate::script::*;

/// With one chain per 800 ms, each message of a client that waits for its receipts would take that long.
#[test]
fn light_lane_is_not_held_to_the_interval_of_full_chains() -> TestResult {
    for (round_trip_ms, block_interval_ms, limit_ms) in [(20, 20, 300), (100, 40, 600)] {
        let (mut config, round_trip) = (create_idle_config(4), Duration::from_millis(round_trip_ms));
        (config.parameters.block_interval_ms, config.network.round_trip) =
            (block_interval_ms, round_trip..=round_trip);
        let mut simulation = start_steady_group(config)?;
        FrameLog::install(&mut simulation, |sender, _, frame| {
            sender != 1 || !matches!(frame, Frame::Batch(_))
        });
        for round in 0..10 {
            submit_payload(&mut simulation, 2, 16);
            let request_index = submit_payload_with_retry(&mut simulation, 1, 16);
            wait_for_index(&mut simulation, request_index)?;
            let latency = simulation.get_completion(request_index).unwrap().latency;
            assert!(
                round == 0 || latency < Duration::from_millis(limit_ms),
                "round {round} took {latency:?}"
            );
        }
        assert_eq!(get_highest_view(&simulation), 0);
    }
    Ok(())
}

/// Host 1 would otherwise verify and relay a chain per round trip.
#[test]
fn accepts_a_bounded_rate_of_chains_from_one_owner() -> TestResult {
    for (payload_bytes, max_batch_count) in [(16, 14), (30_000, 7)] {
        let mut config = create_idle_config(4);
        config.parameters.block_interval_ms = 20;
        let mut simulation = start_steady_group(config)?;
        simulation.mark_hostile(3);
        FrameLog::install(&mut simulation, |sender, _, frame| {
            sender != 3 || get_status_mut(frame).map(|status| status.batch = None).is_some()
        });
        let first_sequence = get_main_tip(&simulation, 3).sequence;
        let mut chain = Vec::new();
        for _ in 0..100 {
            let tip = get_main_tip(&simulation, 3);
            if chain.last().is_none_or(|batch: &Batch| batch.to_tip() == tip) {
                chain = seal_chain(&mut simulation, 3, tip, [payload_bytes]);
            }
            simulation.inject_frame(3, 1, create_overdue_frame(&chain).encode());
            simulation.run_for(Duration::from_millis(20))?;
        }
        let batch_count = get_main_tip(&simulation, 3).sequence - first_sequence;
        assert!((max_batch_count / 2..=max_batch_count).contains(&batch_count), "batch_count={batch_count}");
    }
    Ok(())
}

/// Host 1 has no link to an honest leader, and the hosts from 9 on forward nothing.
#[test]
fn relays_a_backlog_beside_f_silent_relays_only_until_the_link_to_the_leader_returns() -> TestResult {
    let mut config = create_wide_area_config(13);
    config.parameters.capacity_bytes_per_s = 32_000_000;
    let mut simulation = start_steady_group(config)?;
    simulation.apply_fault(Fault::BlockPaths { senders: vec![0, 1], receivers: vec![0, 1] })?;
    FrameLog::install(&mut simulation, |sender, _, frame| {
        sender < 9 || !matches!(frame, Frame::OverdueBatch(_))
    });
    (0..50).for_each(|_| assert_eq!(offer_payload(&mut simulation, 1, 30_000), Admission::Admitted));
    simulation.run_for(Duration::from_secs(10))?;
    assert_eq!(simulation.get_status(1).unwrap().message_count, 50);
    simulation.apply_fault(Fault::UnblockPaths)?;
    simulation.run_for(Duration::from_secs(3))?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    run_load(&mut simulation, &[1], 1_000, 50)?;
    assert!(!frames.has_frame(|_, frame| matches!(frame, Frame::OverdueBatch(_))));
    assert_eq!(get_highest_view(&simulation), 0);
    Ok(())
}

/// A correct member forwards one unverified conflicting vote per hostile member and second, and the receiver charges it
/// for the verification. The script sends them in host 1's name, since only a large group has enough hostile members.
#[test]
fn accuses_no_leader_at_which_forwarded_votes_have_exhausted_its_signature_quota() -> TestResult {
    let mut simulation = start_steady_group(create_wide_area_config(4))?;
    FrameLog::install(&mut simulation, |sender, _, frame| {
        get_status_mut(frame).filter(|_| sender == 3).into_iter().for_each(|status| status.batch = None);
        sender != 3 || !matches!(frame, Frame::Batch(_) | Frame::OverdueBatch(_))
    });
    let tip = get_main_tip(&simulation, 3);
    let chain = seal_chain(&mut simulation, 3, tip, [16]);
    for step in 0..300 {
        let height = get_final_header(&simulation).height;
        let vote = Vote {
            phase: Phase::Prepare,
            height,
            digest: Digest::ZERO,
            summary: None,
            signature: Signature([0; 64]),
        };
        let frame =
            create_control_frame(Control::ConflictingVote { epoch: 0, view: 0, signer: to_replica(3), vote });
        // Each costs two checks, so one per 20 ms keeps the quota exhausted.
        (0..if step < 25 { 6 } else { step % 2 })
            .for_each(|_| simulation.misattribute_frame(1, 0, frame.encode()));
        if step == 25 {
            simulation.inject_frame(3, 1, create_overdue_frame(&chain).encode());
        }
        offer_payload(&mut simulation, 2, 16);
        simulation.run_for(Duration::from_millis(10))?;
        assert_eq!(simulation.get_status(1).unwrap().suspicion, None, "step={step}");
    }
    assert_eq!(get_main_tip(&simulation, 3), chain[0].to_tip());
    Ok(())
}
