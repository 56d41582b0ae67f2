//! Crashes with loss of unsynced writes, and lost or stale disks.

use std::time::Duration;

use stockade_consensus::Phase;
use stockade_replica::{
    Role,
    wire::{Artifact, BatchRange, BlockArtifact, Control, Frame},
};
use stockade_simulator::{Config, Fault, HostId, Simulation, adversaries::LeaderBlock};
use stockade_types::{
    Batch, BatchContent, BlockHeader, Change, ChangeProposal, Digest, LogRecord, Parameters, Record,
};

use crate::script::*;

fn cycle_power(simulation: &mut Simulation, hosts: impl IntoIterator<Item = HostId>) -> TestResult {
    hosts.into_iter().try_for_each(|host| {
        simulation.apply_fault(Fault::Crash(host))?;
        simulation.apply_fault(Fault::Restart(host))
    })
}

/// Returns a configuration in which most crashes interrupt a sync.
fn create_slow_disk_config(seed: u64) -> Config {
    let mut config = Config::new(4, seed);
    config.disk.sync_latency = Duration::from_millis(30)..=Duration::from_millis(30);
    config
}

fn is_answer(frame: &Frame) -> bool {
    matches!(frame, Frame::Control { body: Control::Answer { .. }, .. })
}

#[test]
fn leader_does_not_contradict_a_proposal_that_only_an_attacker_received() -> TestResult {
    let mut simulation = start_group(create_slow_disk_config(0))?;
    simulation.mark_hostile(3);
    let frames = FrameLog::install(&mut simulation, |sender, receiver, _| {
        sender != 3 && (sender != 0 || receiver == 3)
    });
    simulation.run_until(TIMEOUT, |_| frames.has_frame(|_, frame| get_proposal(frame).is_some()))?;
    cycle_power(&mut simulation, [0])?;
    FrameLog::install(&mut simulation, |sender, _, _| sender != 3);
    simulation.verify_recovery()?;
    assert_eq!(get_epoch_number(&simulation), 0);
    Ok(())
}

#[test]
fn voter_stays_in_the_view_that_it_reported_to_an_attacker() -> TestResult {
    let mut simulation = start_group(create_slow_disk_config(0))?;
    simulation.mark_hostile(1);
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != 1 || (is_passive_frame(frame) && !is_answer(frame))
    });
    simulation.apply_fault(Fault::Pause(0))?;
    simulation.run_until(TIMEOUT, |_| {
        frames.has_frame(|sender, frame| {
            sender == 2 && matches!(frame, Frame::Control { body: Control::Report(_), .. })
        })
    })?;
    cycle_power(&mut simulation, [2])?;
    assert_eq!(simulation.get_status(2).unwrap().view, 1);
    simulation.verify_recovery().map(drop)
}

#[test]
fn group_recovers_unaided_from_repeated_power_loss_under_load() -> TestResult {
    let mut config = create_slow_disk_config(0);
    config.load.messages_per_s = 50.0;
    let mut simulation = start_group(config)?;
    for _ in 0..8 {
        let completion_count = simulation.get_completion_count();
        simulation
            .run_until(TIMEOUT, |simulation| simulation.get_completion_count() > completion_count + 10)?;
        cycle_power(&mut simulation, 0..4)?;
    }
    simulation.verify_recovery()?;
    assert_eq!(get_epoch_number(&simulation), 0);
    Ok(())
}

#[test]
fn ignores_an_own_batch_that_survived_without_its_signing_state() -> TestResult {
    let mut simulation =
        start_group(Config { disk: create_slow_disk_config(0).disk, ..create_idle_config(4) })?;
    let mut leftover_count = 0;
    while leftover_count < 4 {
        let message = simulation.create_message(16, LIFETIME);
        simulation.submit_message(1, message.clone());
        simulation.run_for(Duration::from_millis(10))?;
        cycle_power(&mut simulation, [1])?;
        let disk = simulation.get_disk(1);
        let signed_sequence = disk.signing_state.as_ref().unwrap().lane_tips[0].sequence;
        leftover_count += usize::from(disk.get_records().iter().any(|record| {
            matches!(record, LogRecord::Batch(batch)
                if batch.messages.contains(&message) && batch.header.sequence > signed_sequence)
        }));
        simulation.verify_recovery()?;
        simulation.run_for(Duration::from_secs(1))?;
    }
    assert_eq!(get_epoch_number(&simulation), 0);
    Ok(())
}

#[test]
fn rejoins_after_losing_the_signing_state_or_the_disk_or_restoring_a_backup() -> TestResult {
    for fault in
        [Fault::EraseSigningState(0), Fault::EraseDisk(0), Fault::RestoreDisk { host: 0, is_exposed: true }]
    {
        let mut simulation = start_group(Config::new(4, 0))?;
        simulation.apply_fault(Fault::BackUpDisk(0))?;
        save_message(&mut simulation, 0)?;
        simulation.apply_fault(fault)?;
        simulation.verify_recovery()?;
        assert_eq!(simulation.get_disk(0).signing_state.as_ref().unwrap().incarnation, Some(1));
    }
    Ok(())
}

#[test]
fn restart_during_a_rejoin_costs_no_second_epoch_change() -> TestResult {
    let mut simulation = start_group(Config::new(4, 0))?;
    simulation.apply_fault(Fault::EraseDisk(3))?;
    simulation.apply_fault(Fault::Restart(3))?;
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_blocks().iter().any(|block| !block.records.is_empty())
    })?;
    assert_eq!(simulation.get_status(3).unwrap().role, Role::Observer);
    cycle_power(&mut simulation, [3])?;
    simulation.verify_recovery()?;
    assert_eq!(get_epoch_number(&simulation), 1);
    Ok(())
}

#[test]
fn retry_gets_the_same_index_after_a_restart_from_a_checkpoint() -> TestResult {
    let mut config = Config::new(4, 0);
    (config.parameters.block_interval_ms, config.load.messages_per_s) = (10, 200.0);
    let mut simulation = start_group(config)?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() >= 490)?;
    let message = simulation.create_message(16, LIFETIME);
    let request_index = simulation.submit_message(1, message.clone());
    let index = wait_for_index(&mut simulation, request_index)?;
    let saved_height = simulation.get_blocks().len() as u64;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() >= 530)?;
    simulation.set_message_rate(0.0);
    cycle_power(&mut simulation, 0..4)?;
    for host in 0..4 {
        assert!(simulation.get_disk(host).recover_state().0.checkpoint.unwrap().height >= saved_height);
        let request_index = simulation.submit_message(host, message.clone());
        assert_eq!(wait_for_index(&mut simulation, request_index)?, index);
    }
    Ok(())
}

#[test]
fn damaged_blocks_are_repaired_while_one_member_is_down() -> TestResult {
    let mut config = Config::new(4, 0);
    config.load.messages_per_s = 50.0;
    let mut simulation = start_group(config)?;
    simulation.run_for(Duration::from_secs(2))?;
    simulation.apply_fault(Fault::Crash(3))?;
    simulation.apply_fault(Fault::ReportDamage(1))?;
    assert!(simulation.get_disk(1).get_damaged_ranges().count_heights() > 10);
    simulation.run_until(TIMEOUT, |simulation| simulation.get_disk(1).get_damaged_ranges().is_empty())?;
    simulation.verify_recovery().map(drop)
}

#[test]
fn restarted_replica_is_ready_only_with_the_messages_saved_before_its_start() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.apply_fault(Fault::Crash(3))?;
    for host in 0..3 {
        simulation.set_round_trip(host, 3, Duration::from_millis(200));
    }
    for _ in 0..10 {
        save_message(&mut simulation, 1)?;
    }
    simulation.apply_fault(Fault::Restart(3))?;
    simulation
        .run_until(TIMEOUT, |simulation| simulation.get_status(3).is_some_and(|status| status.is_ready))?;
    assert_eq!(simulation.get_status(3).unwrap().message_count, 10);
    Ok(())
}

/// Only the leader holds the body, no disk need have it, and every member has prepared the header.
#[test]
fn group_continues_after_a_power_loss_that_leaves_a_prepared_header_without_its_body() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let frames = FrameLog::install(&mut simulation, |_, _, frame| {
        !matches!(frame, Frame::Symbol(_) | Frame::Response { .. })
    });
    let request_index = submit_payload(&mut simulation, 1, 16);
    let find_header = || {
        frames.find_frame(|_, frame| {
            Some(get_proposal(frame)?.header.clone()).filter(|header| !header.cut.is_empty())
        })
    };
    simulation.run_until(TIMEOUT, |_| find_header().is_some_and(|header| frames.is_prepared(0, &header)))?;
    cycle_power(&mut simulation, 0..4)?;
    simulation.set_frame_filter(|_| true);
    wait_for_index(&mut simulation, request_index)?;
    assert_eq!((get_epoch_number(&simulation), get_highest_view(&simulation) > 0), (0, true));
    Ok(())
}

/// Host 0 alone gets the newest batch of host 1, and proposes nothing more. The other members have its statement.
#[test]
fn backup_is_exposed_by_a_batch_that_only_a_hostile_leader_received() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.mark_hostile(0);
    let frames = FrameLog::install(&mut simulation, |sender, _, frame| {
        sender != 0 || (is_passive_frame(frame) && !is_answer(frame))
    });
    simulation.run_for(Duration::from_millis(100))?;
    simulation.apply_fault(Fault::BackUpDisk(1))?;
    submit_payload(&mut simulation, 1, 16);
    simulation.run_for(Duration::from_millis(300))?;
    assert!(frames.has_frame(|_, frame| matches!(frame, Frame::Batch(_))));
    simulation.apply_fault(Fault::RestoreDisk { host: 1, is_exposed: true })?;
    simulation.apply_fault(Fault::Restart(1))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().role != Role::Recovering)?;
    assert_eq!(simulation.get_status(1).unwrap().role, Role::Observer);
    Ok(())
}

/// Returns whether `holder` answers a request of `requester` with a body.
fn is_served(
    simulation: &mut Simulation,
    (requester, holder): (HostId, HostId),
    artifact: BlockArtifact,
) -> Result<bool, stockade_simulator::Violation> {
    const REQUEST_ID: u64 = u64::MAX;
    let frames = FrameLog::install(simulation, |_, _, _| true);
    let artifact = Artifact::Block(artifact);
    let request = Frame::Request { credit: Default::default(), request_id: REQUEST_ID, artifact };
    simulation.inject_frame(requester, holder, request.encode());
    simulation.run_for(Duration::from_millis(5))?;
    let has_body = frames.find_frame(|_, frame| match frame {
        Frame::Response { request_id: REQUEST_ID, body } => Some(body.is_some()),
        _ => None,
    });
    Ok(has_body.expect("the holder has responded"))
}

/// The signing checker fails the test if the response to the request for the child has the parent.
#[test]
fn unsynced_proposal_is_not_served_as_the_ancestor_of_a_hostile_one() -> TestResult {
    let mut simulation =
        start_group(Config { disk: create_slow_disk_config(0).disk, ..create_idle_config(4) })?;
    simulation.mark_hostile(0);
    FrameLog::install(&mut simulation, |sender, _, frame| sender != 0 || is_passive_frame(frame));
    simulation.run_until(TIMEOUT, |simulation| get_highest_view(simulation) == 1)?;
    let find_unsynced_header = |simulation: &Simulation| {
        let disk = simulation.get_disk(1);
        let last_prepare = disk.signing_state.as_ref()?.last_prepare;
        disk.get_records().iter().find_map(|record| match record {
            LogRecord::Proposal(proposal) if Some(proposal.to_block_ref()) > last_prepare => {
                Some(proposal.header.clone())
            }
            _ => None,
        })
    };
    simulation.run_until(TIMEOUT, |simulation| find_unsynced_header(simulation).is_some())?;
    let child = create_child(&find_unsynced_header(&simulation).unwrap(), 0, &[]);
    let request = BlockArtifact::Proposals { height: child.height, digest: child.compute_digest(), count: 4 };
    let signed =
        LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(0), 0, child, &[]).signed;
    simulation.inject_frame(0, 1, create_control_frame(Control::Proposal(signed)).encode());
    assert!(is_served(&mut simulation, (0, 1), request)?);
    assert!(find_unsynced_header(&simulation).is_some());
    Ok(())
}

#[test]
fn own_batch_that_the_signing_state_does_not_cover_is_not_served_after_a_restart() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    simulation.apply_fault(Fault::Crash(1))?;
    let state = simulation.get_disk(1).signing_state.clone().unwrap();
    let (group_id, previous) = (simulation.get_epochs().get_group_id(), state.lane_tips[1]);
    let content = BatchContent::Fragment { bytes: vec![0].into(), is_last: true };
    let batch = Batch::seal(group_id, simulation.get_key(1), 0, previous, content);
    let range = BatchRange { tip: batch.to_tip(), previous_sequence: previous.sequence, stated_bytes: 0 };
    simulation.write_disk(1, vec![LogRecord::Batch(batch.into())], state);
    simulation.apply_fault(Fault::Restart(1))?;
    wait_for_honest_members(&mut simulation, |status| status.is_ready)?;
    let request = BlockArtifact::Batches { height: u64::MAX, digest: Digest::ZERO, ranges: vec![range] };
    assert!(!is_served(&mut simulation, (3, 1), request)?);
    Ok(())
}

/// The state names another block at the same height, which was signed after an earlier restart.
#[test]
fn own_proposal_that_a_later_one_outranks_is_not_served_after_a_restart() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let frames = FrameLog::install(&mut simulation, |_, _, frame| !is_block_frame(frame));
    let find_header = || frames.find_frame(|_, frame| Some(get_proposal(frame)?.header.clone()));
    simulation.run_until(TIMEOUT, |_| find_header().is_some())?;
    simulation.apply_fault(Fault::Crash(0))?;
    let sent = find_header().unwrap();
    let sent_proposal =
        LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(0), 0, sent.clone(), &[])
            .signed
            .proposal;
    let unsent = BlockHeader { timestamp_ms: sent.timestamp_ms - 1, ..sent.clone() };
    let proposal =
        LeaderBlock::new(simulation.get_epochs().get_newest(), simulation.get_key(0), 0, unsent.clone(), &[])
            .signed
            .proposal;
    let mut state = simulation.get_disk(0).signing_state.clone().unwrap();
    state.last_prepare = Some(sent_proposal.to_block_ref());
    simulation.write_disk(0, vec![LogRecord::Proposal(proposal), LogRecord::Proposal(sent_proposal)], state);
    simulation.apply_fault(Fault::Restart(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(0).unwrap().peers[2].is_connected)?;
    simulation.run_for(Duration::from_millis(100))?;
    for (header, expected) in [(unsent, false), (sent, true)] {
        let request =
            BlockArtifact::Proposals { height: header.height, digest: header.compute_digest(), count: 1 };
        assert_eq!(is_served(&mut simulation, (3, 0), request)?, expected);
    }
    Ok(())
}

#[test]
fn members_that_ran_without_their_disks_keep_voting_once_those_return() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    for host in [2, 3] {
        for fault in
            [Fault::Crash(host), Fault::BackUpDisk(host), Fault::EraseDisk(host), Fault::Restart(host)]
        {
            simulation.apply_fault(fault)?;
        }
    }
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    simulation.run_for(Duration::from_secs(3))?;
    assert!(frames.has_frame(|_, frame| matches!(frame, Frame::Control { body: Control::Record(_), .. })));
    for host in [2, 3] {
        simulation.apply_fault(Fault::RestoreDisk { host, is_exposed: true })?;
        simulation.apply_fault(Fault::Restart(host))?;
    }
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(get_epoch_number(&simulation), 0);
    save_message(&mut simulation, 2).map(drop)
}

/// The signing checker fails the test if a request leaves before the sync of its nonce.
#[test]
fn rejoin_request_waits_for_the_sync_of_its_nonce() -> TestResult {
    let mut config = create_idle_config(4);
    config.disk.sync_latency = Duration::from_millis(500)..=Duration::from_millis(500);
    let mut simulation = start_group(config)?;
    simulation.apply_fault(Fault::EraseSigningState(3))?;
    simulation.verify_recovery()?;
    assert_eq!(get_epoch_number(&simulation), 1);
    Ok(())
}

/// Each of `damaged_hosts` loses a batch in its first `lane_count` lanes.
fn check_lost_batches(damaged_hosts: &[usize], lane_count: usize) -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    for &host in damaged_hosts {
        let mut state = simulation.get_disk(host).signing_state.clone().unwrap();
        for tip in &mut state.lane_tips[..lane_count] {
            *tip = seal_chain(&mut simulation, host, *tip, [16])[0].to_tip();
        }
        simulation.write_disk(host, Vec::new(), state);
    }
    simulation.verify_recovery()?;
    for &host in damaged_hosts {
        simulation.run_until(TIMEOUT, |simulation| {
            lane_count == 1 || simulation.get_disk(host).signing_state.as_ref().unwrap().incarnation > Some(0)
        })?;
        save_message(&mut simulation, host)?;
        let state = simulation.get_disk(host).signing_state.as_ref().unwrap();
        // Only the bulk lane needs a new incarnation.
        assert!(
            (state.incarnation > Some(0)) == (lane_count == 2) && state.rejoin_nonce.is_none(),
            "{state:?}"
        );
    }
    Ok(())
}

#[test]
fn members_that_lost_an_unordered_batch_vote_until_their_lanes_restart() -> TestResult {
    check_lost_batches(&[2, 3], 1)?;
    check_lost_batches(&[2, 3], 2)
}

#[test]
fn lanes_restart_although_every_member_lost_an_unordered_batch() -> TestResult {
    check_lost_batches(&[0, 1, 2, 3], 1)
}

#[test]
fn lanes_restart_although_every_lane_lost_an_unordered_batch() {
    check_lost_batches(&[0, 1, 2, 3], 2).unwrap();
}

/// Every lane loses eight batches. The other members hold the last.
#[test]
fn members_keep_their_votes_in_a_restart_after_rewinding_their_main_lanes() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    let get_state = |simulation: &Simulation, host| simulation.get_disk(host).signing_state.clone().unwrap();
    for host in 0..4 {
        let (mut state, mut records) = (get_state(&simulation, host), Vec::new());
        for tip in &mut state.lane_tips {
            let batch = seal_chain(&mut simulation, host, *tip, [16; 8]).pop().unwrap();
            *tip = batch.to_tip();
            records.push(LogRecord::Batch(batch.into()));
        }
        simulation.write_disk(host, Vec::new(), state);
        for peer in (0..4).filter(|&peer| peer != host) {
            simulation.write_disk(peer, records.clone(), get_state(&simulation, peer));
        }
    }
    (0..4).try_for_each(|host| simulation.apply_fault(Fault::Restart(host)))?;
    simulation.run_until(Duration::from_secs(30), |simulation| {
        (0..4).filter(|&host| get_state(simulation, host).rejoin_nonce.is_some()).count() >= 2
    })?;
    assert_eq!(get_epoch_number(&simulation), 0);
    cycle_power(&mut simulation, 0..4)?;
    simulation.verify_recovery()?;
    (0..4).try_for_each(|host| save_message(&mut simulation, host).map(drop))
}

#[test]
fn member_keeps_its_vote_if_the_abandoned_fork_of_its_bulk_lane_is_final() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let lane = stockade_types::LaneId::bulk_of(to_replica(2));
    let parent = get_final_tip(&simulation, lane);
    let message = simulation.create_message(100_000, LIFETIME);
    simulation.submit_message(2, message);
    simulation.run_until(TIMEOUT, |simulation| get_final_tip(simulation, lane) != parent)?;
    simulation.run_for(Duration::from_secs(2))?;
    [2, 3].into_iter().try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    let mut state = simulation.get_disk(2).signing_state.clone().unwrap();
    state.lane_tips.insert(1, seal_chain(&mut simulation, 2, parent, [16])[0].to_tip());
    state.rejoin_nonce = Some(Digest([1; 32]));
    simulation.write_disk(2, Vec::new(), state);
    simulation.apply_fault(Fault::Restart(2))?;
    simulation.run_for(Duration::from_secs(10))?;
    save_message(&mut simulation, 2).map(drop)
}

/// Only host 6 has the proposals beyond the reservation of the copy, and it is unreachable when the leader starts.
fn restart_leader_on_an_old_copy() -> Result<Simulation, stockade_simulator::Violation> {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    let frames = FrameLog::install(&mut simulation, |sender, receiver, _| {
        [(0, 6), (6, 0)].contains(&(sender, receiver))
    });
    simulation.apply_fault(Fault::BackUpDisk(0))?;
    let copied_height = simulation.get_disk(0).signing_state.as_ref().unwrap().reserved_height;
    simulation.run_until(TIMEOUT, |_| {
        frames.has_frame(|_, frame| {
            get_proposal(frame).is_some_and(|proposal| proposal.header.height > copied_height)
        })
    })?;
    simulation.run_for(Duration::from_millis(100))?;
    FrameLog::install(&mut simulation, |sender, receiver, _| {
        (sender == 0 || receiver == 0) && sender.max(receiver) < 6
    });
    simulation.apply_fault(Fault::RestoreDisk { host: 0, is_exposed: true })?;
    simulation.apply_fault(Fault::Restart(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(0).unwrap().role == Role::Voter)?;
    simulation.run_for(Duration::from_millis(100))?;
    Ok(simulation)
}

#[test]
fn leader_on_an_old_copy_does_not_propose_again_before_every_member_has_answered() -> TestResult {
    let mut simulation = restart_leader_on_an_old_copy()?;
    FrameLog::install(&mut simulation, |sender, receiver, _| sender == 0 || receiver == 0);
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(0).unwrap().role == Role::Observer)?;
    simulation.set_frame_filter(|_| true);
    simulation.verify_recovery().map(drop)
}

/// Nothing tells this start from one on the intact disk.
#[test]
fn leader_on_an_old_copy_does_not_contradict_a_proposal_that_a_hostile_member_conceals() {
    let mut simulation = restart_leader_on_an_old_copy().unwrap();
    simulation.mark_hostile(6);
    FrameLog::install(&mut simulation, |sender, receiver, frame| {
        if let (6, Frame::Control { body: Control::Answer { statements, .. }, .. }) = (sender, frame) {
            **statements = Default::default();
        }
        sender == 0 || receiver == 0
    });
    simulation.run_for(Duration::from_secs(3)).unwrap();
}

/// Returns whether `frame` may pass while no block and no signature is delivered.
fn remove_statements(frame: &mut Frame) -> bool {
    if let Some(status) = get_status_mut(frame) {
        (status.votes, status.batch) = Default::default();
    }
    is_passive_frame(frame) && !is_repair_request(frame)
}

/// Hosts 0 to 2 enter a view, whose leader proposes and then starts on a copy from the first view. Hosts 0 and 3 answer.
fn restart_leader_of_a_later_view_on_an_old_copy(
    is_view_concealed: bool,
    restore_disk: fn(HostId) -> Fault,
) -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(4))?;
    let frames = FrameLog::install(&mut simulation, |sender, receiver, frame| {
        remove_statements(frame) && sender != 3 && receiver != 3
    });
    simulation.run_for(Duration::from_millis(100))?;
    (1..3).try_for_each(|host| simulation.apply_fault(Fault::BackUpDisk(host)))?;
    let find_leader = || frames.find_frame(|sender, frame| (get_proposal(frame)?.view > 0).then_some(sender));
    simulation.run_until(TIMEOUT, |_| find_leader().is_some())?;
    let leader = find_leader().unwrap();
    FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        if let Some(status) = get_status_mut(frame).filter(|_| is_view_concealed && sender == 0) {
            status.position.view = 0;
        }
        remove_statements(frame)
            && [0, 3].into_iter().any(|host| [(leader, host), (host, leader)].contains(&(sender, receiver)))
    });
    simulation.apply_fault(restore_disk(leader))?;
    simulation.apply_fault(Fault::Restart(leader))?;
    // A detected copy gets the whole timeout in which to vote wrongly.
    if simulation.get_status(leader).unwrap().is_file_copy {
        simulation.run_for(TIMEOUT)?;
    } else {
        simulation
            .run_until(TIMEOUT, |simulation| simulation.get_status(leader).unwrap().role == Role::Voter)?;
    }
    simulation.set_frame_filter(|_| true);
    simulation.verify_recovery().map(drop)
}

fn roll_back_device(host: HostId) -> Fault {
    Fault::RestoreDisk { host, is_exposed: true }
}

#[test]
fn leader_on_an_old_copy_does_not_propose_in_a_view_that_only_f_answering_members_have_entered() -> TestResult
{
    restart_leader_of_a_later_view_on_an_old_copy(false, roll_back_device)
}

#[test]
fn leader_on_an_old_copy_does_not_propose_in_a_view_that_f_hostile_members_conceal() -> TestResult {
    restart_leader_of_a_later_view_on_an_old_copy(true, Fault::RestoreFileCopy)
}

/// The disk has the bytes and the files that it once had, so the member is fault `f + 1`, as the threat model states.
#[test]
fn leader_on_a_rolled_back_device_can_contradict_a_proposal_beside_f_hostile_members() {
    let violation = restart_leader_of_a_later_view_on_an_old_copy(true, roll_back_device).unwrap_err();
    assert!(format!("{violation:?}").contains("Signing violated: host 1 signed"), "{violation:?}");
}

/// The first leader signs a proposal that nobody receives, and starts on the copy. No answer shows a signature of its key.
fn restart_leader_on_a_copy_from_before_its_first_start(
    final_height: usize,
    restarted_hosts: &[HostId],
) -> TestResult {
    let mut simulation = Simulation::start(create_idle_config(4))?;
    simulation.apply_fault(Fault::BackUpDisk(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() >= final_height)?;
    let frames =
        FrameLog::install(&mut simulation, |sender, _, frame| sender != 0 || remove_statements(frame));
    simulation.run_until(TIMEOUT, |_| frames.has_frame(|_, frame| get_proposal(frame).is_some()))?;
    // Its reports forget its commit votes, so the signing checker must count it as hostile.
    simulation.apply_fault(Fault::RestoreDisk { host: 0, is_exposed: false })?;
    cycle_power(&mut simulation, restarted_hosts.iter().copied())?;
    simulation.apply_fault(Fault::Restart(0))?;
    let frames = FrameLog::install(&mut simulation, |_, _, frame| {
        if let Frame::Control { body: Control::Answer { statements, .. }, .. } = frame {
            **statements = Default::default();
        }
        true
    });
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(0).unwrap().role == Role::Voter)?;
    save_message(&mut simulation, 1)?;
    let has_proposed =
        frames.has_frame(|_, frame| get_proposal(frame).is_some_and(|proposal| proposal.view == 0));
    assert!(!has_proposed, "the leader proposed in view 0 again");
    Ok(())
}

#[test]
fn leader_on_a_copy_from_before_its_first_start_does_not_propose_again() -> TestResult {
    restart_leader_on_a_copy_from_before_its_first_start(4, &[])
}

/// Only the other members can tell this start from that of a new group.
#[test]
fn leader_on_a_copy_from_before_its_first_start_does_not_propose_the_first_block_again() {
    restart_leader_on_a_copy_from_before_its_first_start(0, &[]).unwrap();
}

#[test]
fn restarted_members_do_not_grant_the_first_view_again() -> TestResult {
    restart_leader_on_a_copy_from_before_its_first_start(0, &[1, 2, 3])
}

#[test]
fn new_group_keeps_its_first_leader_with_f_members_down_and_the_first_answers_lost() -> TestResult {
    let mut simulation = Simulation::start(create_idle_config(7))?;
    (5..7).try_for_each(|host| simulation.apply_fault(Fault::Crash(host)))?;
    let mut has_lost_answer = [false; 7];
    FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        receiver != 0 || !is_answer(frame) || std::mem::replace(&mut has_lost_answer[sender], true)
    });
    simulation.run_until(TIMEOUT, |simulation| !simulation.get_blocks().is_empty())?;
    assert_eq!(simulation.get_blocks()[0].header.view, 0);
    Ok(())
}

/// Only the leader gets the closing certificate, and proposes in the next epoch. It starts on a copy from before the
/// approvals, and votes before it has their blocks.
#[test]
fn leader_on_an_old_copy_does_not_propose_again_in_an_epoch_that_it_has_forgotten() -> TestResult {
    let config = create_idle_config(4);
    let parameters = Parameters { block_interval_ms: 50, ..config.parameters.clone() };
    let mut simulation = start_steady_group(config)?;
    simulation.apply_fault(Fault::BackUpDisk(0))?;
    let mut closing_height = u64::MAX;
    let frames = FrameLog::install(&mut simulation, move |sender, receiver, frame| {
        if let Some(proposal) = get_proposal(frame).filter(|proposal| proposal.header.next_epoch.is_some()) {
            closing_height = proposal.header.height;
        }
        let Some(status) = get_status_mut(frame) else {
            return !matches!(frame, Frame::Control { body: Control::Certificate(_), .. });
        };
        status
            .votes
            .retain(|vote| receiver == 0 || vote.phase == Phase::Prepare || vote.height < closing_height);
        sender != 0 || status.position.epoch == 0
    });
    // A final batch of the leader would reveal that its copy is old.
    let (changes, created_at_ms) = (vec![Change::SetParameters { parameters }], simulation.get_unix_ms());
    let proposal = ChangeProposal { base_epoch: 0, proposer: to_replica(1), created_at_ms, changes };
    for host in 1..4 {
        let group_id = simulation.get_epochs().get_group_id();
        let approval =
            Record::create_approval(simulation.get_key(host), group_id, to_replica(host), proposal.clone());
        simulation.submit_record(host, &approval).unwrap();
        simulation.run_for(Duration::from_secs(u64::from(host == 1)))?;
    }
    let is_first_proposal = |sender, frame: &Frame| {
        sender == 0
            && get_proposal(frame).is_some_and(|proposal| (proposal.header.epoch, proposal.view) == (1, 0))
    };
    simulation.run_until(TIMEOUT, |_| frames.has_frame(is_first_proposal))?;
    // Its reports forget its commit votes, so the signing checker must count it as hostile.
    simulation.apply_fault(Fault::RestoreDisk { host: 0, is_exposed: false })?;
    let remove_answered_statements = |frame: &mut Frame| {
        if let Frame::Control { body: Control::Answer { statements, .. }, .. } = frame {
            **statements = Default::default();
        }
    };
    FrameLog::install(&mut simulation, move |_, _, frame| {
        remove_answered_statements(frame);
        remove_statements(frame)
    });
    simulation.apply_fault(Fault::Restart(0))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(0).unwrap().role == Role::Voter)?;
    assert_eq!(simulation.get_protocol(0).unwrap().get_governance().get_pending_epoch(), None);
    assert!((0..4).all(|host| simulation.get_status(host).unwrap().epoch == 0));
    let frames = FrameLog::install(&mut simulation, move |_, _, frame| {
        remove_answered_statements(frame);
        true
    });
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().epoch == 1)?;
    save_message(&mut simulation, 1)?;
    assert_eq!(get_epoch_number(&simulation), 1);
    assert!(!frames.has_frame(is_first_proposal), "the leader proposed in view 0 of epoch 1 again");
    Ok(())
}
