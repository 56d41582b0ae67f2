//! False complaints by all faulty members.

use std::time::Duration;

use stockade_replica::wire::Frame;
use stockade_simulator::{Config, Fault, Simulation, Violation, adversaries::find_strategy};
use stockade_types::{Batch, BatchStatement, Class, Digest, LaneId, MemberSet, Proof, Record};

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
    for culprit in [8, 9] {
        let [first, second] = [1, 2].map(|byte| {
            let lane = LaneId::main_of(to_replica(culprit));
            let statement = BatchStatement { lane, incarnation: 0, sequence: 1, digest: Digest([byte; 32]) };
            (statement, simulation.get_key(culprit).sign_statement(group_id, &statement))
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
        let frames = FrameLog::install(&mut simulation, |_, _, _| true);
        (5..7).for_each(|sender| simulation.inject_frame(sender, 1, vec![0xff].into()));
        let mut wait_for_batch = |sequence| {
            let is_match = |sender, frame: &Frame| match frame {
                Frame::Batch(encoding) => {
                    sender == 1 && Batch::decode_header(encoding).unwrap().sequence == sequence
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
