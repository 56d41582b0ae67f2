//! Statements that leave under a reservation, and the starts that have forgotten them.

use std::{collections::BTreeMap, time::Duration};

use stockade_consensus::{Cause, Phase, RESERVED_SEQUENCE_COUNT};
use stockade_replica::wire::{Control, Frame, list_batches};
use stockade_simulator::{Config, Fault, HostId, Simulation, Violation, adversaries::LeaderBlock};
use stockade_types::{Batch, BlockHeader, LaneTip};

use crate::script::*;

const SYNC_LATENCY: Duration = Duration::from_millis(30);

fn create_slow_disk_config(member_count: usize) -> Config {
    let mut config = create_wide_area_config(member_count);
    config.disk.sync_latency = SYNC_LATENCY..=SYNC_LATENCY;
    config
}

/// Returns once the hosts are ready again.
fn cycle_power(simulation: &mut Simulation, hosts: &[HostId]) -> TestResult {
    hosts.iter().try_for_each(|&host| simulation.apply_fault(Fault::Crash(host)))?;
    hosts.iter().try_for_each(|&host| simulation.apply_fault(Fault::Restart(host)))?;
    wait_for_honest_members(simulation, |status| status.is_ready)
}

/// With three members silent, every quorum needs the sync of each other member.
#[test]
fn message_waits_for_one_sync() -> TestResult {
    let measure_latency = |sync_latency| {
        let mut simulation = start_steady_group(create_wide_area_config(10))?;
        (7..10).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
        simulation.set_sync_latency(sync_latency..=sync_latency);
        run_load(&mut simulation, &[1, 2], 16, 50)?;
        run_load(&mut simulation, &[1, 2], 16, 50)
    };
    let added_latency = measure_latency(SYNC_LATENCY)?.saturating_sub(measure_latency(Duration::ZERO)?);
    assert!(added_latency < SYNC_LATENCY * 3 / 2, "added_latency={added_latency:?}");
    Ok(())
}

/// Each voter is restarted as soon as the previous one is ready, so the quorum then needs that one's prepares.
#[test]
fn consecutive_power_losses_of_single_voters_cost_no_view_and_no_rejoin() -> TestResult {
    for messages_per_s in [0.0, 100.0] {
        let mut simulation = start_steady_group(create_slow_disk_config(4))?;
        simulation.set_message_rate(messages_per_s);
        for round_index in 0..12 {
            simulation.run_for(Duration::from_millis(7 * round_index as u64))?;
            cycle_power(&mut simulation, &[1 + round_index % 3])?;
        }
        simulation.verify_recovery()?;
        assert_eq!(
            (get_epoch_number(&simulation), get_highest_view(&simulation)),
            (0, 0),
            "{messages_per_s}"
        );
    }
    Ok(())
}

#[test]
fn power_loss_of_any_members_under_load_costs_no_rejoin() -> TestResult {
    let mut simulation = start_steady_group(create_slow_disk_config(4))?;
    simulation.set_message_rate(100.0);
    for host_mask in 1..16 {
        simulation.run_for(Duration::from_millis(500 + 3 * host_mask))?;
        let hosts: Vec<_> = (0..4).filter(|host| host_mask >> host & 1 == 1).collect();
        cycle_power(&mut simulation, &hosts)?;
    }
    simulation.verify_recovery()?;
    assert_eq!(get_epoch_number(&simulation), 0);
    Ok(())
}

/// The signing checker fails the test if host 1 prepares both blocks.
#[test]
fn voter_does_not_prepare_another_block_at_the_height_of_a_forgotten_prepare() -> TestResult {
    let mut simulation = start_steady_group(create_slow_disk_config(4))?;
    simulation.mark_hostile(0);
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        get_status_mut(frame).into_iter().for_each(|status| status.votes.retain(|_| sender == 1));
        is_passive_frame(frame) && !is_repair_request(frame)
    });
    simulation.run_for(Duration::from_millis(300))?;
    let child = create_child(&get_final_header(&simulation), 0, &[]);
    let first = BlockHeader { timestamp_ms: simulation.get_unix_ms(), ..child };
    let propose_block = |simulation: &mut Simulation, header| {
        let signed =
            LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(0), 0, header, &[])
                .signed;
        simulation.inject_frame(0, 1, create_control_frame(Control::Proposal(signed)).encode());
        simulation.run_for(Duration::from_millis(100))
    };
    propose_block(&mut simulation, first.clone())?;
    let is_first_prepare = |phase, digest| (phase, digest) == (Phase::Prepare, first.compute_digest());
    assert!(frames.has_frame(|sender, frame| sender == 1 && has_vote(frame, is_first_prepare)));
    let last_prepare = simulation.get_disk(1).signing_state.as_ref().unwrap().last_prepare.unwrap();
    assert!(last_prepare.height < first.height, "the disk has {last_prepare:?}");
    simulation.apply_fault(Fault::Crash(1))?;
    simulation.apply_fault(Fault::Restart(1))?;
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_status(1).unwrap().role == stockade_replica::Role::Voter
    })?;
    let second = BlockHeader { timestamp_ms: simulation.get_unix_ms(), ..first.clone() };
    propose_block(&mut simulation, second)?;
    assert_eq!(simulation.get_status(1).unwrap().view, 0);
    simulation.set_frame_filter(|_| true);
    simulation.verify_recovery().map(drop)
}

/// Returns a group in which host 1 has sent three batches that its disk has forgotten, has restarted, and has sent
/// other batches with their sequences. Its batches do not reach the leader.
fn restart_with_forgotten_batches() -> Result<(Simulation, Vec<Batch>), Violation> {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let is_delivered = |sender, _, frame: &mut Frame| {
        sender != 1 || !matches!(frame, Frame::Batch(_) | Frame::OverdueBatch(_))
    };
    let frames = FrameLog::install(&mut simulation, is_delivered);
    simulation.set_sync_latency(Duration::from_secs(1)..=Duration::from_secs(1));
    for _ in 0..3 {
        offer_payload(&mut simulation, 1, 16);
        simulation.run_for(Duration::from_millis(100))?;
    }
    let group_id = simulation.get_epochs().get_group_id();
    let encodings = frames.list_frames().into_iter().flat_map(|frame| list_batches(&frame));
    let batches = encodings.map(|encoding| Batch::decode(group_id, encoding).unwrap());
    let forgotten_batches: BTreeMap<_, _> = batches.map(|batch| (batch.header.sequence, batch)).collect();
    let forgotten_batches: Vec<_> = forgotten_batches.into_values().collect();
    simulation.apply_fault(Fault::Crash(1))?;
    simulation.set_sync_latency(Duration::ZERO..=Duration::ZERO);
    let tip = simulation.get_disk(1).signing_state.as_ref().unwrap().lane_tips[0];
    assert_eq!((forgotten_batches.len(), forgotten_batches[0].to_parent_tip()), (3, tip));
    simulation.apply_fault(Fault::Restart(1))?;
    simulation.run_until(TIMEOUT, |simulation| {
        let state = simulation.get_disk(1).signing_state.as_ref().unwrap();
        state.lane_tips[0].sequence > tip.sequence + 3
    })?;
    Ok((simulation, forgotten_batches))
}

/// The leader gets `batch` in place of each batch that host 1 sends, until it is final.
fn order_batch(simulation: &mut Simulation, batch: &Batch) -> TestResult {
    let encoding = batch.encoding.clone();
    FrameLog::install(simulation, move |sender, _, frame| {
        if let (1, Frame::Batch(sent)) = (sender, &mut *frame) {
            *sent = encoding.clone();
        }
        sender != 1 || !matches!(frame, Frame::OverdueBatch(_))
    });
    simulation.run_until(TIMEOUT, |simulation| get_main_tip(simulation, 1) == batch.to_tip())
}

#[test]
fn lane_continues_from_each_forgotten_batch_that_is_ordered_after_the_start() -> TestResult {
    let (mut simulation, forgotten_batches) = restart_with_forgotten_batches()?;
    for batch in &forgotten_batches {
        order_batch(&mut simulation, batch)?;
        simulation.run_for(Duration::from_millis(100))?;
        assert!(
            !simulation.get_status(1).unwrap().is_ready,
            "a batch of an earlier start made the replica ready"
        );
    }
    simulation.set_frame_filter(|_| true);
    save_message(&mut simulation, 1)?;
    simulation.verify_recovery()?;
    assert_eq!(get_epoch_number(&simulation), 0);
    Ok(())
}

#[test]
fn lane_continues_after_a_second_power_loss_during_its_resumption() -> TestResult {
    let (mut simulation, forgotten_batches) = restart_with_forgotten_batches()?;
    simulation.apply_fault(Fault::Crash(1))?;
    simulation.apply_fault(Fault::Restart(1))?;
    simulation.run_for(Duration::from_secs(1))?;
    forgotten_batches.iter().try_for_each(|batch| order_batch(&mut simulation, batch))?;
    simulation.set_frame_filter(|_| true);
    save_message(&mut simulation, 1)?;
    assert_eq!(get_epoch_number(&simulation), 0);
    Ok(())
}

/// The forgotten batches leave only inside the symbols of host 0's bodies. The signing checker fails the test if a later
/// batch has content at one of their sequences.
#[test]
fn former_leader_seals_no_message_at_the_sequences_of_its_forgotten_proposals() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != 0 || matches!(frame, Frame::Credit(_))
    });
    simulation.set_sync_latency(Duration::from_secs(1)..=Duration::from_secs(1));
    // Two such messages fill a batch.
    for _ in 0..6 {
        offer_payload(&mut simulation, 0, 30_000);
    }
    simulation.run_for(Duration::from_millis(100))?;
    simulation.apply_fault(Fault::Crash(0))?;
    simulation.set_sync_latency(Duration::ZERO..=Duration::ZERO);
    let synced_tip = simulation.get_disk(0).signing_state.as_ref().unwrap().lane_tips[0];
    let is_forgotten = |tip: &LaneTip| tip.lane == synced_tip.lane && tip.sequence >= synced_tip.sequence + 2;
    assert!(frames.has_frame(|_, frame| {
        matches!(frame, Frame::Control { body: Control::Proposal(signed), .. }
            if signed.proposal.header.cut.iter().any(is_forgotten))
    }));
    assert!(!frames.has_frame(|sender, frame| sender == 0 && !list_batches(frame).is_empty()));
    simulation.set_frame_filter(|_| true);
    simulation.apply_fault(Fault::Restart(0))?;
    wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    save_message(&mut simulation, 0)?;
    assert_eq!(get_epoch_number(&simulation), 0);
    Ok(())
}

/// The signing checker fails the test if a statement leaves beyond a reservation. Host 0 leads.
#[test]
fn statements_beyond_the_reservations_wait_for_a_stalled_sync() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.set_sync_latency(Duration::from_secs(1)..=Duration::from_secs(1));
    let first_sequence = get_main_tip(&simulation, 1).sequence;
    for entry in [0, 1] {
        submit_payload(&mut simulation, entry, 100_000);
    }
    // Two such messages fill a batch.
    let request_indexes: Vec<_> = [0, 1]
        .repeat(4 * RESERVED_SEQUENCE_COUNT as usize)
        .into_iter()
        .map(|entry| submit_payload(&mut simulation, entry, 30_000))
        .collect();
    request_indexes
        .into_iter()
        .try_for_each(|request_index| wait_for_index(&mut simulation, request_index).map(drop))?;
    assert!(get_main_tip(&simulation, 1).sequence > first_sequence + RESERVED_SEQUENCE_COUNT);
    Ok(())
}

/// The quorum needs each running member, so no block is certified in the view from which one abstains. The gap may last
/// twelve round trips; with the progress timeout it takes 27 or more.
#[test]
fn restart_beside_f_stopped_members_changes_the_view_without_a_timeout() -> TestResult {
    for (member_count, messages_per_s) in [(4, 0.0), (4, 100.0), (7, 0.0), (7, 100.0)] {
        let mut simulation = start_steady_group(create_wide_area_config(member_count))?;
        let quorum = member_count - (member_count - 1) / 3;
        (quorum..member_count).try_for_each(|host| simulation.apply_fault(Fault::Destroy(host)))?;
        simulation.run_until(TIMEOUT, |simulation| {
            (0..quorum).all(|host| !simulation.get_status(host).unwrap().peers.last().unwrap().is_connected)
        })?;
        simulation.set_message_rate(messages_per_s);
        for _ in 0..5 {
            simulation.run_for(Duration::from_secs(3))?;
            let leader = simulation.get_status(0).unwrap().leader.to_index();
            let (host, started_at) = ((leader + 1) % quorum, simulation.get_elapsed());
            simulation.apply_fault(Fault::Crash(host))?;
            simulation.apply_fault(Fault::Restart(host))?;
            save_message(&mut simulation, leader)?;
            let gap = simulation.get_elapsed() - started_at;
            assert!(gap < Duration::from_millis(1_200), "member_count={member_count}, gap={gap:?}");
        }
        assert_eq!(get_epoch_number(&simulation), 0);
    }
    Ok(())
}

/// A start never proposes in a view that it may have led, although its statuses show a voter again.
#[test]
fn restart_of_the_leader_changes_the_view_without_a_timeout() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    cycle_power(&mut simulation, &[0])?;
    save_message(&mut simulation, 1)?;
    assert_eq!(simulation.get_status(1).unwrap().view_change_code, Some(Cause::Abstention));
    Ok(())
}
