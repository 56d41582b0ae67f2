//! Rejoins, learners and approvals under the current rules.

use std::sync::Arc;

use stockade_accountability::{MemberState, RecordError, Reporter};
use stockade_types::*;

use crate::{
    harness::{Log, to_replica},
    learners::{create_key, create_learner},
    reporter::{drain_records, get_now},
};

const NONCE: Option<Digest> = Some(Digest([1; 32]));

/// A running replica that wants an incarnation: its id and its nonce.
type Process = (usize, Option<Digest>);

/// Returns the request of a process that has seen the newest block.
fn create_join(log: &Log, (index, nonce): Process) -> Record {
    let member = log.get_epoch().get_member(to_replica(index));
    let is_founder = member.is_some_and(|member| member.public_key != create_key(index).get_public_key());
    let key = if is_founder { log.get_key(index).clone() } else { create_key(index) };
    let statement = JoinStatement {
        epoch: log.get_epoch().number,
        replica: to_replica(index),
        nonce,
        block_time_ms: log.time_ms,
    };
    Record::create_join(&key, log.epochs.get_group_id(), statement)
}

fn append_next_block(log: &mut Log, records: &[Record]) {
    log.time_ms += 100;
    log.append_records(records);
    log.close_epoch();
    assert_eq!(Arc::new(borsh::from_slice(&encode(&log.governance)).unwrap()), log.governance);
}

/// Appends a block every 100 ms, with the requests that the log needs.
fn run_processes(log: &mut Log, processes: &[Process], duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        let mut records: Vec<_> = processes.iter().map(|&process| create_join(log, process)).collect();
        records.retain(|record| log.check_record(record).is_ok());
        append_next_block(log, &records);
    }
}

fn get_incarnation(log: &Log, index: usize) -> (u64, Option<Digest>) {
    (log.get_member(index).incarnation, log.get_member(index).rejoin_nonce)
}

#[test]
fn running_processes_share_one_epoch_and_rejoin_once() {
    let mut log = Log::new(7);
    run_processes(&mut log, &[(1, NONCE)], 400);
    run_processes(&mut log, &[(1, NONCE), (2, NONCE)], 300);
    assert_eq!([1, 2].map(|index| get_incarnation(&log, index)), [(1, NONCE); 2]);
    run_processes(&mut log, &[(1, NONCE), (2, NONCE), (3, None)], 60_000);
    assert_eq!(log.get_epoch().number, 1);
}

#[test]
fn requests_that_were_signed_while_the_group_was_halted_are_never_adopted() {
    let mut log = Log::new(4);
    let requests = [2, 3].map(|index| create_join(&log, (index, NONCE)));
    for _ in 0..200 {
        append_next_block(&mut log, &requests);
    }
    assert_eq!((log.get_epoch().number, log.governance.build_proposal_report().rejoining), (0, Vec::new()));
}

#[test]
fn request_of_a_process_that_ended_during_the_rate_limit_is_not_adopted_and_blocks_no_other() {
    let other_nonce = Some(Digest([2; 32]));
    for successors in [vec![], vec![(3, other_nonce)]] {
        let mut log = Log::new(4);
        (0..2).for_each(|index| run_processes(&mut log, &[(index, NONCE)], 1_000));
        run_processes(&mut log, &[(3, NONCE)], 26_000);
        assert_eq!(log.governance.build_proposal_report().rejoining, [to_replica(3)]);
        run_processes(&mut log, &successors, 10_000);
        assert_eq!(
            get_incarnation(&log, 3),
            if successors.is_empty() { (0, None) } else { (3, other_nonce) }
        );
    }
}

#[test]
fn operator_change_adopts_no_unconfirmed_request() {
    let mut log = Log::new(4);
    run_processes(&mut log, &[(3, NONCE)], 100);
    log.adopt_changes(vec![Change::SetLeaderOrder { leader_order: [1, 0].map(to_replica).to_vec() }]);
    assert_eq!((log.get_epoch().number, get_incarnation(&log, 3)), (1, (0, None)));
}

/// The honest member's requests take 3 s, and the colluders' 100 ms.
#[test]
fn colluders_that_confirm_first_neither_starve_an_honest_rejoin_nor_cause_many_epochs() {
    let mut log = Log::new(40);
    let run_colluders = |log: &mut Log, duration_ms| {
        let nonce = Some(Digest::of_value("test", &log.get_epoch().number));
        run_processes(log, &[(log.get_epoch().number as usize % 13, nonce)], duration_ms);
    };
    (0..40).for_each(|_| run_colluders(&mut log, 1_000));
    for _ in 0..10 {
        let request = create_join(&log, (39, NONCE));
        (0..3).for_each(|_| run_colluders(&mut log, 1_000));
        append_next_block(&mut log, &[request]);
    }
    assert_eq!(get_incarnation(&log, 39), (4, NONCE));
}

#[test]
fn member_that_rejoins_whenever_it_may_causes_one_epoch_per_day() {
    let mut log = Log::new(4);
    for _ in 0..7 * 24 * 2 {
        log.time_ms += 1_800_000;
        let nonce = Some(Digest::of_value("test", &log.time_ms));
        run_processes(&mut log, &[(0, nonce)], 1_000);
    }
    assert!(log.closing_times_ms.len() < 25, "{:?}", log.closing_times_ms);
    let [.., previous_ms, last_ms] = log.closing_times_ms[..] else { panic!("no repeated rejoin") };
    assert_eq!((last_ms - previous_ms) / 3_600_000, 23);
}

#[test]
fn activation_of_the_current_rules_does_not_extend_a_backoff() {
    // Rules version 1 wait for at most 640 s, and forget a rejoin after an hour.
    for (idle_ms, rejoin_count, duration_ms) in [(0, 1, 650_000), (3_700_000, 2, 40_000)] {
        let mut log = Log::with_version_1_rules(4);
        while log.get_epoch().number < 16 {
            log.append_rejoin(0);
            log.advance_time(10_000);
        }
        log.time_ms += idle_ms;
        log.activate_current_rules();
        for index in 0..rejoin_count {
            let nonce = Some(Digest([index; 32]));
            run_processes(&mut log, &[(0, nonce)], duration_ms);
            assert_eq!(log.get_member(0).rejoin_nonce, nonce, "idle_ms={idle_ms}, index={index}");
        }
    }
}

#[test]
fn each_kind_of_request_counts_only_under_its_rules() {
    let mut log = Log::with_version_1_rules(4);
    for _ in 0..20 {
        let request = create_join(&log, (1, NONCE));
        append_next_block(&mut log, &[request]);
    }
    assert_eq!(log.get_epoch().number, 0);
    log.append_rejoin(2);
    log.activate_current_rules();
    log.append_rejoin(3);
    log.advance_time(5_000);
    assert_eq!(log.get_epoch().number, 0);
}

#[test]
fn rejoin_voids_neither_a_proof_nor_the_complaints_of_running_members() {
    let mut log = Log::new(7);
    let proofs = [log.create_vote_proof(1), log.create_batch_proof(1)];
    let mut reporters: Vec<_> = (0..3).map(|_| Reporter::default()).collect();
    let mut file_complaints = |log: &mut Log, is_observed: bool| {
        for (index, reporter) in reporters.iter_mut().enumerate() {
            if is_observed {
                reporter.report_misbehavior(get_now(log), to_replica(2), Reason::InadmissibleMessages);
            }
            let records = drain_records(reporter, log, 4 + index);
            log.append_encodings(&records);
        }
    };
    file_complaints(&mut log, true);
    log.advance_time(5_000);
    file_complaints(&mut log, false);
    run_processes(&mut log, &[(1, NONCE), (2, NONCE)], 1_000);
    file_complaints(&mut log, false);
    assert_eq!((log.get_epoch().number, log.governance.get_limited().contains(to_replica(2))), (1, true));
    assert_eq!(log.check_record(&proofs[1]), Ok(()));
    log.append_records(&proofs[..1]);
    assert_eq!(log.get_state(1), MemberState::Disconnected);

    log.adopt_changes(vec![Change::Reinstate { replica: to_replica(1) }]);
    run_processes(&mut log, &[(1, NONCE)], 1_000);
    log.append_records(&proofs);
    assert_eq!((get_incarnation(&log, 1), log.get_state(1)), ((3, NONCE), MemberState::Active));
}

#[test]
fn learners_join_only_while_all_run_and_each_with_its_nonce() {
    let mut log = Log::new(4);
    let proposal = log.create_proposal(0, vec![create_learner(4), create_learner(5)]);
    log.append_records(&log.create_approvals(0..3, &proposal));
    let group_id = log.epochs.get_group_id();
    log.append_records(&[4, 5].map(|index| {
        Record::create_approval(&create_key(index), group_id, to_replica(index), proposal.clone())
    }));
    run_processes(&mut log, &[(4, NONCE)], 20_000);
    assert_eq!(log.governance.build_proposal_report().proposals[0].awaited_learners, [to_replica(5)]);
    run_processes(&mut log, &[(5, None)], 20_000);
    assert_eq!(log.get_epoch().number, 0);
    run_processes(&mut log, &[(4, NONCE), (5, None)], 300);
    assert_eq!([4, 5].map(|index| get_incarnation(&log, index)), [(1, NONCE), (1, None)]);
}

#[test]
fn restored_learner_does_not_inherit_the_proven_fault_of_its_id() {
    let mut log = Log::new(5);
    log.append_proof(4);
    log.advance_time(3_000);
    log.adopt_changes(vec![create_learner(4)]);
    run_processes(&mut log, &[(4, NONCE)], 3_000);
    assert_eq!((get_incarnation(&log, 4), log.get_state(4)), ((2, NONCE), MemberState::Active));
}

#[test]
fn newer_approved_learners_cancel_older_ones_for_good() {
    let mut log = Log::new(4);
    let older = log.create_approvals(0..4, &log.create_proposal(0, vec![create_learner(4)]));
    log.append_records(&older);
    log.advance_time(1_000);
    let newer = log.create_proposal(3, vec![create_learner(5)]);
    log.append_records(&log.create_approvals([3, 2, 1], &newer));
    assert_eq!(log.governance.list_learners(), newer.list_learners().collect::<Vec<_>>());
    // The newer proposal's proposer withdraws it, and anyone replays the older approvals.
    log.advance_time(1_000);
    log.append_records(&log.create_approvals([3], &log.create_proposal(3, vec![create_learner(6)])));
    assert!(matches!(log.check_record(&older[0]), Err(RecordError::SupersededLearners { .. })));
    log.append_records(&older);
    run_processes(&mut log, &[(4, None)], 5_000);
    assert_eq!((log.get_epoch().number, log.governance.list_learners()), (0, Vec::new()));
}

#[test]
fn proposal_without_changes_cancels_approved_learners_without_their_proposer() {
    let mut log = Log::new(4);
    let approvals = log.adopt_changes(vec![create_learner(4)]);
    log.append_records(&log.create_approvals(1..4, &log.create_proposal(1, Vec::new())));
    log.close_epoch();
    log.append_records(&approvals);
    run_processes(&mut log, &[(4, None)], 5_000);
    assert_eq!((log.get_epoch().number, log.governance.list_learners()), (1, Vec::new()));
    assert_eq!(log.get_epoch().members, log.epochs.get_genesis().epoch.members);
}

#[test]
fn proposal_without_changes_has_no_effect_in_a_log_of_an_earlier_release() {
    let mut log = Log::with_version_1_rules(4);
    log.adopt_changes(Vec::new());
    assert_eq!((log.get_epoch().number, log.governance.build_proposal_report().proposals.len()), (0, 0));
}

#[test]
fn removal_cancels_a_proposal_whose_approvals_would_be_a_quorum_of_the_smaller_group() {
    let mut log = Log::new(5);
    let changes = vec![log.create_addition(5), log.create_addition(6)];
    let approvals = log.create_approvals(0..3, &log.create_proposal(0, changes));
    log.append_records(&approvals);
    run_processes(&mut log, &[(3, NONCE)], 1_000);
    assert_eq!(log.governance.build_proposal_report().proposals.len(), 1);
    log.append_proof(4);
    log.advance_time(60_000);
    assert_eq!(log.check_record(&approvals[0]), Err(RecordError::ChangedMembers { base_epoch: 0 }));
    log.append_records(&approvals);
    log.advance_time(1_000);
    assert_eq!((log.get_epoch().number, log.get_epoch().members.len()), (2, 4));
}

/// Every epoch is kept, so that any old group file leads to the newest one.
#[test]
fn epoch_chain_stops_growing_while_one_member_rejoins() {
    let mut log = Log::new(4);
    let [first_count, second_count] = [(); 2].map(|()| {
        for _ in 0..30 {
            log.time_ms += 86_400_000;
            let nonce = Some(Digest::of_value("test", &log.time_ms));
            run_processes(&mut log, &[(0, nonce)], 1_000);
        }
        log.epochs.get_proofs().len()
    });
    assert_eq!(first_count, second_count, "one member's rejoins grow the epoch chain without bound");
}

/// Lets the members with `indexes` request a rejoin after their backoffs were reset, and returns those that got one.
fn request_rejoins(log: &mut Log, indexes: &[usize]) -> Vec<usize> {
    log.time_ms += 8 * 86_400_000;
    let nonce = Some(Digest::of_value("test", &log.time_ms));
    run_processes(log, &indexes.iter().map(|&index| (index, nonce)).collect::<Vec<_>>(), 1_000);
    indexes.iter().copied().filter(|&index| log.get_member(index).rejoin_nonce == nonce).collect()
}

fn count_rejoins(log: &mut Log, indexes: &[usize], round_count: usize) -> usize {
    (0..round_count).flat_map(|_| indexes).map(|&index| request_rejoins(log, &[index]).len()).sum()
}

#[test]
fn colluders_beyond_their_quota_rejoin_once_per_rejoin_of_another_member() {
    let mut log = Log::new(7);
    assert_eq!(count_rejoins(&mut log, &[0, 1], 40), 60);
    assert_eq!(
        log.check_record(&create_join(&log, (0, NONCE))),
        Err(RecordError::RejoinQuota(to_replica(0)))
    );
    assert_eq!(request_rejoins(&mut log, &[0, 1, 2]), [2]);
    assert_eq!(count_rejoins(&mut log, &[0, 1], 5), 2);
}

#[test]
fn rejoin_quota_refuses_none_of_more_than_f_members_that_rejoin_in_turn() {
    for indexes in [&[0, 1][..], &[0, 1, 2, 3], &[0, 0, 0, 1, 2, 3]] {
        assert_eq!(count_rejoins(&mut Log::new(4), indexes, 40), 40 * indexes.len());
    }
}

#[test]
fn reinstatement_resets_the_rejoin_quota_of_its_member_only() {
    let mut log = Log::new(7);
    count_rejoins(&mut log, &[0, 1], 30);
    log.adopt_changes(vec![Change::Reinstate { replica: to_replica(1) }]);
    assert_eq!([0, 1].map(|index| count_rejoins(&mut log, &[index], 40)), [0, 30]);
}

#[test]
fn reports_an_exhausted_rejoin_quota_until_the_reinstatement() {
    let mut log = Log::new(7);
    count_rejoins(&mut log, &[1], 29);
    assert_eq!(log.governance.list_rejoin_refusals(), []);
    count_rejoins(&mut log, &[1], 1);
    assert_eq!(log.governance.list_rejoin_refusals(), [RecordError::RejoinQuota(to_replica(1))]);
    log.adopt_changes(vec![Change::Reinstate { replica: to_replica(1) }]);
    assert_eq!(log.governance.list_rejoin_refusals(), []);
}

/// An honest start from an old copy of the disk signs the same pair.
#[test]
#[should_panic(expected = "a lane that is forked under two start ids leaves no proof")]
fn lane_that_is_forked_under_two_start_ids_proves_its_owner_faulty() {
    let mut log = Log::new(4);
    let [first, second] = [1, 2].map(|start_id| {
        let (lane, digest) = (LaneId::main_of(to_replica(3)), Digest([start_id as u8; 32]));
        let statement = BatchStatement { lane, incarnation: 0, start_id, sequence: 1, digest };
        (statement, log.get_key(3).sign_statement(log.epochs.get_group_id(), &statement))
    });
    log.append_records(&[Record::Proof(Proof::Batch { first, second })]);
    assert_eq!(
        log.get_state(3),
        MemberState::Disconnected,
        "a lane that is forked under two start ids leaves no proof"
    );
}
