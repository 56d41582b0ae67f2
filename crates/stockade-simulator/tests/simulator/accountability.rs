//! False complaints, and executions in which an honest member could be mistaken for a hostile one.

use std::time::Duration;

use stockade_replica::{
    Role,
    wire::{Control, Frame},
};
use stockade_simulator::{
    Config, Fault, MembershipChange, Simulation, Violation,
    adversaries::{LeaderBlock, create_slice_frames, find_strategy},
};
use stockade_types::{
    Batch, BatchContent, BatchKind, BatchStatement, Class, Digest, EvidenceError, LaneId, LaneTip, MemberSet,
    Proof, Record, encode,
};

use crate::script::*;

/// Starts a group whose last `f` members complain about everyone, and waits until all of them have accused host 1.
fn start_with_false_complaints(member_count: usize) -> Result<Simulation, Violation> {
    let mut config = Config::new(member_count, 0);
    let colluders = member_count - (member_count - 1) / 3..member_count;
    config
        .adversaries
        .extend(colluders.clone().map(|host| (host, find_strategy("complain-falsely").unwrap())));
    let mut simulation = start_group(config)?;
    simulation.run_until(TIMEOUT, |simulation| {
        let records = simulation.get_blocks().iter().flat_map(|block| &block.records);
        let accusers = records.filter_map(|(_, record)| match Record::decode(record) {
            Ok(Record::Complaint(complaint)) => Some(complaint.statement),
            _ => None,
        });
        let accusers = accusers
            .filter(|statement| (statement.accused, statement.class) == (to_replica(1), Class::Blamable));
        accusers.map(|statement| statement.accuser).collect::<MemberSet>().len() == colluders.len()
    })?;
    Ok(simulation)
}

/// At 10 members the threshold is 4. Removing two of the three accusers lowers it to 3.
#[test]
fn keeps_an_accused_member_when_removing_its_accusers_lowers_the_threshold() -> TestResult {
    let mut simulation = start_with_false_complaints(10)?;
    let group_id = simulation.get_epochs().get_group_id();
    for signer in [8, 9] {
        let [first, second] = [1, 2].map(|byte| {
            let lane = LaneId::main_of(to_replica(signer));
            let statement =
                BatchStatement { lane, incarnation: 0, start_id: 0, sequence: 1, digest: Digest([byte; 32]) };
            (statement, simulation.get_key(signer).sign_statement(group_id, &statement))
        });
        simulation.submit_record(0, &Record::Proof(Proof::Batch { first, second })).unwrap();
    }
    simulation.run_until(TIMEOUT, |simulation| simulation.get_epochs().get_newest().members.len() < 10)?;
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.get_epochs().get_newest().members, (0..8).map(to_replica).collect());
    assert_eq!(simulation.get_protocol(0).unwrap().get_governance().get_disconnected(), MemberSet::EMPTY);
    save_message(&mut simulation, 1).map(drop)
}

#[test]
fn blames_nobody_after_reading_seconds_of_queued_traffic_at_once() -> TestResult {
    let mut simulation = start_with_false_complaints(7)?;
    simulation.set_message_rate(200.0);
    simulation.apply_fault(Fault::Pause(2))?;
    simulation.run_for(Duration::from_millis(4500))?;
    simulation.verify_recovery()?;
    let peers = simulation.get_status(2).unwrap().peers;
    assert_eq!(peers.iter().map(|peer| peer.rejected_frame_count).sum::<u64>(), 0);
    assert_eq!(simulation.get_protocol(2).unwrap().get_governance().get_disconnected(), MemberSet::EMPTY);
    Ok(())
}

/// Hosts 5 and 6 send host 1 a malformed frame at the same time.
#[test]
fn spaces_records_by_the_round_trip_and_at_least_100_ms() -> TestResult {
    for (round_trip_ms, expected_ms) in [(20, 100), (300, 300)] {
        let (mut config, round_trip) = (create_idle_config(7), Duration::from_millis(round_trip_ms));
        config.network.round_trip = round_trip..=round_trip;
        let mut simulation = start_steady_group(config)?;
        let first_sequence = get_main_tip(&simulation, 1).sequence;
        let frames = FrameLog::install(&mut simulation, |_, _, _| true);
        (5..7).for_each(|sender| simulation.inject_frame(sender, 1, vec![0xff].into()));
        let mut wait_for_batch = |sequence| {
            let is_match = |sender, frame: &Frame| match frame {
                Frame::Batch(encoding) => {
                    let header = Batch::decode_header(encoding).unwrap();
                    (sender, header.kind, header.sequence)
                        == (1, BatchKind::Record, first_sequence + sequence)
                }
                _ => false,
            };
            simulation.run_until(TIMEOUT, |_| frames.has_frame(is_match)).map(|()| simulation.get_elapsed())
        };
        let first_sent_at = wait_for_batch(1)?;
        let spacing_ms = (wait_for_batch(2)? - first_sent_at).as_millis();
        assert!(
            spacing_ms.abs_diff(expected_ms) < 60,
            "round_trip_ms={round_trip_ms}, spacing_ms={spacing_ms}"
        );
    }
    Ok(())
}

/// Operators replace hostile host 6, which keeps leaving incomplete bodies behind. Host 5 completes them afterwards.
#[test]
fn keeps_the_successor_of_a_member_that_left_incomplete_bodies() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    let members = to_member_set(0..7);
    let batches = seal_chain(&mut simulation, 6, LaneTip::empty(LaneId::bulk_of(to_replica(6))), [8_000]);
    let block = LeaderBlock::new(
        simulation.get_epochs().get_newest(),
        simulation.get_key(6),
        6,
        create_child(&get_final_header(&simulation), 6, &[]),
        &[&batches[0]],
    );
    let body = block.encode_non_codeword(to_replica(6), members);
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Replace(to_replica(6))))?;
    while get_epoch_number(&simulation) == 0 {
        inject_frames(&mut simulation, 6, create_slice_frames(&body, members, to_member_set(0..5)));
        inject_batches(&mut simulation, 6, 0, &batches);
        simulation.inject_frame(6, 1, vec![0xff].into());
        simulation.run_for(Duration::from_millis(200))?;
    }
    for symbol in body.symbols {
        broadcast_frame(&mut simulation, 5, &Frame::Symbol(symbol));
    }
    simulation.verify_recovery()?;
    assert!(simulation.get_honest_members().contains(&7) && !is_disconnected(&simulation, 1, 6));
    Ok(())
}

/// Host 1 loses its disk after only hostile host 0 has received its last batch. Host 0 proposes that batch beside the
/// one that the next incarnation signs for the same sequence.
#[test]
fn batches_of_different_incarnations_prove_no_fault() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    simulation.mark_hostile(0);
    let (group_id, is_batch) =
        (simulation.get_epochs().get_group_id(), |frame: &Frame| matches!(frame, Frame::Batch(_)));
    let frames = FrameLog::install(&mut simulation, move |_, _, frame| !is_batch(frame));
    submit_payload(&mut simulation, 1, 16);
    simulation.run_until(TIMEOUT, |_| frames.has_frame(|_, frame| is_batch(frame)))?;
    let Some(Frame::Batch(encoding)) = frames.list_frames().into_iter().find(is_batch) else {
        unreachable!()
    };
    let old_batch = Batch::decode(group_id, encoding).unwrap();
    simulation.apply_fault(Fault::EraseDisk(1))?;
    simulation.apply_fault(Fault::Restart(1))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().role == Role::Observer)?;
    FrameLog::install(&mut simulation, move |sender, _, frame| sender != 1 || !is_batch(frame));
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().role == Role::Voter)?;
    let frames =
        FrameLog::install(&mut simulation, |sender, _, frame| sender != 0 || is_passive_frame(frame));
    simulation.run_for(Duration::from_millis(200))?;
    assert!(frames.has_status(|sender, status| {
        sender == 1
            && status.batch.is_some_and(|(batch, _)| {
                (batch.incarnation, batch.sequence) == (1, old_batch.header.sequence)
            })
    }));
    let header =
        create_child(&get_final_header(&simulation), 0, &[(old_batch.to_tip(), old_batch.charge_bytes)]);
    broadcast_block(&mut simulation, 0, &header, &[&old_batch]);
    simulation.verify_recovery()?;
    assert!(!frames.is_committed(0, &header));
    Ok(())
}

/// The leader alone gets the newest batch of host 1, and is cut off. Host 1 restarts from a backup that lacks it.
#[test]
fn keeps_a_member_that_signs_a_sequence_again_while_its_only_holder_is_cut_off() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    let height = simulation.get_blocks().len();
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() > height)?;
    simulation.run_for(Duration::from_millis(100))?;
    simulation.apply_fault(Fault::BackUpDisk(1))?;
    simulation.apply_fault(Fault::BlockPaths { senders: vec![0, 1], receivers: (1..7).collect() })?;
    let frames = FrameLog::install(&mut simulation, |_, _, _| true);
    submit_payload(&mut simulation, 1, 16);
    simulation.run_until(TIMEOUT, |_| frames.has_frame(|_, frame| get_proposal(frame).is_some()))?;
    simulation.apply_fault(Fault::RestoreDisk { host: 1, is_exposed: false })?;
    simulation.apply_fault(Fault::UnblockPaths)?;
    simulation.apply_fault(Fault::Partition(vec![0]))?;
    simulation.apply_fault(Fault::Restart(1))?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(1).unwrap().is_ready)?;
    let first_tip = frames.find_frame(|_, frame| get_proposal(frame)?.header.cut.first().copied()).unwrap();
    let mut tips = simulation.get_blocks().iter().flat_map(|block| &block.batches);
    assert!(
        tips.any(|tip| (tip.lane, tip.sequence) == (first_tip.lane, first_tip.sequence) && *tip != first_tip)
    );
    simulation.verify_recovery()?;
    simulation.run_for(Duration::from_secs(3))?;
    for host in simulation.get_honest_members() {
        assert!(
            simulation.get_status(host).unwrap().peers.iter().all(|peer| !peer.has_violated_protocol),
            "host {host}"
        );
    }
    assert!(!is_disconnected(&simulation, 2, 1));
    Ok(())
}

/// Hostile host 6 alone hears the statement of host 1's newest batch. Host 1 restarts from a backup that lacks the batch,
/// and signs its sequence again. Host 6 then has the two signatures ordered in its own lane.
#[test]
fn keeps_a_member_that_signs_a_sequence_again_while_a_hostile_member_holds_the_older_batch() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    simulation.mark_hostile(6);
    let height = simulation.get_blocks().len();
    simulation.run_until(TIMEOUT, |simulation| simulation.get_blocks().len() > height)?;
    simulation.run_for(Duration::from_millis(100))?;
    simulation.apply_fault(Fault::BackUpDisk(1))?;
    simulation.apply_fault(Fault::BlockPaths { senders: vec![1], receivers: (0..6).collect() })?;
    let sequence = get_main_tip(&simulation, 1).sequence + 1;
    let wait_for_statement = |simulation: &mut Simulation| {
        let frames = FrameLog::install(simulation, |_, _, _| true);
        let find_statement = || {
            frames.find_frame(|sender, frame| match frame {
                Frame::Control { body: Control::Status(status), .. } if sender == 1 => {
                    status.batch.filter(|(statement, _)| statement.sequence == sequence)
                }
                _ => None,
            })
        };
        simulation.run_until(TIMEOUT, |_| find_statement().is_some()).map(|()| find_statement().unwrap())
    };
    submit_payload(&mut simulation, 1, 16);
    let first = wait_for_statement(&mut simulation)?;
    simulation.apply_fault(Fault::RestoreDisk { host: 1, is_exposed: false })?;
    simulation.apply_fault(Fault::UnblockPaths)?;
    simulation.apply_fault(Fault::BlockPaths { senders: vec![6], receivers: vec![1] })?;
    simulation.apply_fault(Fault::Restart(1))?;
    let second = wait_for_statement(&mut simulation)?;
    assert_eq!(first.0.incarnation, second.0.incarnation);
    assert_ne!(first.0.digest, second.0.digest);

    let proof = Proof::Batch { first, second };
    let (group_id, parent) = (simulation.get_epochs().get_group_id(), get_main_tip(&simulation, 6));
    let content = BatchContent::Record(encode(&Record::Proof(proof.clone())).into());
    let batch = Batch::seal(group_id, simulation.get_key(6), 0, parent, content);
    let tip = batch.to_tip();
    inject_batches(&mut simulation, 6, 0, &[batch]);
    simulation.run_until(TIMEOUT, |simulation| get_main_tip(simulation, 6) == tip)?;
    simulation.verify_recovery()?;
    assert!(!is_disconnected(&simulation, 2, 1));
    assert_eq!(proof.verify(simulation.get_epochs()), Err(EvidenceError::NoConflict));
    Ok(())
}

/// The transport lifts a throttle when it expires, so each later violation must renew it.
#[test]
fn throttles_a_member_again_after_each_later_violation() -> TestResult {
    let mut simulation = start_group(create_idle_config(4))?;
    for expected_count in 1..=3 {
        simulation.inject_frame(3, 1, vec![0xff].into());
        simulation.run_for(Duration::from_secs(2))?;
        assert_eq!(simulation.get_throttle_count(to_replica(3)), expected_count);
    }
    Ok(())
}

/// Host 1 gets no commit vote for the closing block, so a peer's certificate moves it into the next epoch between two
/// frames. The replaced member's link is still open then, and carries malformed frames.
#[test]
fn blames_no_successor_for_frames_on_the_link_of_the_replaced_key() -> TestResult {
    let mut simulation = start_steady_group(create_idle_config(7))?;
    let mut closing_digest = None;
    FrameLog::install(&mut simulation, move |_, receiver, frame| {
        closing_digest = get_proposal(frame)
            .filter(|proposal| proposal.header.next_epoch.is_some())
            .map(|proposal| proposal.digest)
            .or(closing_digest);
        if let Some(status) = get_status_mut(frame).filter(|_| receiver == 1) {
            status.votes.retain(|vote| Some(vote.digest) != closing_digest);
        }
        true
    });
    simulation.mark_hostile(6);
    simulation.apply_fault(Fault::ChangeMembership(MembershipChange::Replace(to_replica(6))))?;
    while simulation.get_status(1).unwrap().epoch == 0 {
        simulation.inject_frame(6, 1, vec![0xff].into());
        simulation.run_for(Duration::from_micros(200))?;
    }
    simulation.verify_recovery().map(drop)
}
