use std::sync::Arc;

use bytes::Bytes;
use stockade_accountability::{EvidenceReport, MemberState::*, RecordError};
use stockade_types::*;

use crate::harness::{Log, to_replica};

#[test]
fn one_proof_disconnects_and_then_removes_the_signer() {
    let mut log = Log::new(7);
    log.append_records(&[log.create_vote_proof(2), log.create_batch_proof(5)]);
    assert_eq!([log.get_state(2), log.get_state(5)], [Disconnected; 2]);
    assert_eq!(log.check_record(&log.create_batch_proof(2)), Err(RecordError::Redundant));
    log.advance_time(2_000);
    let states: Vec<_> = log.governance.get_member_states().iter().map(|member| member.state).collect();
    assert_eq!(states, [Active, Active, Removed, Active, Active, Removed, Active]);
    assert_eq!((log.get_epoch().number, log.get_epoch().members.len()), (1, 5));
}

#[test]
fn votes_of_two_recoveries_prove_a_fault_only_in_a_log_of_the_earlier_rules() {
    for (mut log, expected) in [(Log::new(7), Active), (Log::with_version_1_rules(7), Disconnected)] {
        log.append_records(&[log.create_vote_proof_in_view(2, RECOVERY_VIEW)]);
        assert_eq!(log.get_state(2), expected);
    }
}

#[test]
fn blamable_complaints_need_more_than_a_third_of_distinct_members() {
    let mut log = Log::new(15);
    log.append_complaints(0..5, 14, Reason::WrongDigest);
    log.time_ms += 1_900_000;
    log.append_complaints(0..5, 14, Reason::MalformedFrame);
    log.append_complaints(5..6, 14, Reason::Withholding);
    assert_eq!(log.get_state(14), Active);
    log.append_complaints(5..6, 14, Reason::CreditOverrun);
    assert_eq!(log.get_state(14), Disconnected);
}

#[test]
fn expired_postdated_and_forged_complaints_do_not_count() {
    let mut log = Log::new(4);
    let expiring = log.create_complaint(0, 3, Reason::WrongDigest, log.time_ms - 3_599_900);
    log.append_records(std::slice::from_ref(&expiring));
    log.advance_time(100);
    let Record::Complaint(mut forged) = log.create_complaint(2, 3, Reason::WrongDigest, log.time_ms) else {
        unreachable!()
    };
    forged.statement.accuser = to_replica(0);
    let postdated = log.create_complaint(2, 3, Reason::WrongDigest, log.time_ms + 10_001);
    log.append_records(&[expiring, Record::Complaint(forged), postdated]);
    log.append_complaints(1..2, 3, Reason::WrongDigest);
    assert_eq!(log.get_state(3), Active);
    assert_eq!(log.governance.build_evidence_report(&log.epochs).complaints.len(), 1);
}

#[test]
fn honest_member_stays_when_removing_its_accusers_lowers_the_threshold() {
    let mut log = Log::new(40);
    let complaints = log.create_complaints(0..13, 39, Reason::WrongDigest);
    log.append_records(&complaints);
    log.append_records(&[log.create_vote_proof(0), log.create_vote_proof(1)]);
    log.append_records(&complaints);
    log.advance_time(3_000);
    assert_eq!(log.get_membership().thresholds.complaint, 13);
    log.append_records(&complaints);
    assert_eq!(log.get_state(39), Active);
}

#[test]
fn complaints_of_members_that_operators_remove_are_erased() {
    let mut log = Log::new(6);
    log.append_complaints(0..2, 5, Reason::WrongDigest);
    log.adopt_changes(vec![Change::Remove { replica: to_replica(0) }]);
    assert_eq!((log.get_membership().thresholds.complaint, log.get_state(5)), (2, Active));
}

#[test]
fn automatic_removals_stay_within_the_budget_until_operators_approve_a_membership() {
    let mut log = Log::new(7);
    for signer in 0..3 {
        log.append_proof(signer);
        log.advance_time(40_000);
    }
    assert_eq!([0, 1, 2].map(|index| log.get_state(index)), [Removed, Removed, Disconnected]);
    let addition = log.create_addition(7);
    log.adopt_changes(vec![addition]);
    log.advance_time(100);
    assert_eq!(log.get_state(2), Removed);
}

#[test]
fn group_of_four_disconnects_one_member_and_removes_none() {
    let mut log = Log::new(4);
    log.append_proof(3);
    log.append_proof(0);
    log.advance_time(60_000);
    assert_eq!(([log.get_state(0), log.get_state(3)], log.get_epoch().number), ([Active, Disconnected], 0));
}

#[test]
fn evidence_never_affects_a_later_incarnation_key_or_holder() {
    let start_incarnations: [fn(&mut Log); 4] = [
        |log| {
            log.append_rejoin(6);
            log.advance_time(500);
        },
        |log| {
            let public_key = log.generate_key();
            log.adopt_changes(vec![Change::Rekey { replica: to_replica(6), public_key }]);
        },
        |log| {
            let addition = log.create_addition(6);
            log.adopt_changes(vec![Change::Remove { replica: to_replica(6) }, addition]);
        },
        |log| _ = log.adopt_changes(vec![Change::Reinstate { replica: to_replica(6) }]),
    ];
    // Under the current rules a member's own rejoin ends no liability.
    let version_1_cases = start_incarnations.iter().map(|start| (Log::with_version_1_rules(7), start));
    let current_cases = start_incarnations[1..].iter().map(|start| (Log::new(7), start));
    for (mut log, start_incarnation) in version_1_cases.chain(current_cases) {
        let mut evidence = log.create_complaints(0..3, 6, Reason::WrongDigest);
        log.append_records(&evidence[..2]);
        evidence.extend([log.create_vote_proof(6), log.create_batch_proof(6)]);
        start_incarnation(&mut log);
        log.append_records(&evidence);
        log.append_complaints(3..4, 6, Reason::WrongDigest);
        assert_eq!((log.get_member(6).incarnation, log.get_state(6)), (1, Active));
        log.append_records(&[log.create_batch_proof(6)]);
        assert_eq!(log.get_state(6), Disconnected);
    }
}

#[test]
fn evidence_cannot_be_replayed_after_a_reinstatement() {
    for (member_count, sanctioned_state) in [(4, Disconnected), (7, Removed)] {
        let mut log = Log::new(member_count);
        let public_key = log.get_member(3).public_key;
        let mut evidence = log.create_complaints(0..3, 3, Reason::WrongDigest);
        evidence.extend([log.create_vote_proof(3), log.create_batch_proof(3)]);
        log.append_records(&evidence);
        log.advance_time(3_000);
        assert_eq!(log.get_state(3), sanctioned_state);
        log.adopt_changes(vec![Change::Reinstate { replica: to_replica(3) }]);
        log.append_records(&evidence);
        log.advance_time(60_000);
        assert_eq!((log.get_state(3), log.get_member(3).public_key), (Active, public_key));
    }
}

#[test]
fn proof_survives_epoch_changes_of_other_members() {
    let mut log = Log::with_version_1_rules(7);
    let proof = log.create_vote_proof(1);
    log.append_rejoin(2);
    log.advance_time(500);
    log.append_records(&[proof]);
    assert_eq!((log.get_epoch().number, log.get_state(1)), (1, Disconnected));
}

#[test]
fn long_outage_only_demotes_and_ends_20_s_after_the_heal() {
    let mut log = Log::new(7);
    for _ in 0..150 {
        log.advance_time(2_000);
        log.append_complaints(0..6, 6, Reason::MissingVotes);
        assert_eq!(log.get_state(6), Demoted);
    }
    // Two colluders keep complaining, with postdated timestamps, and replay the last honest complaint.
    let (healed_at_ms, honest) = (log.time_ms, log.create_complaint(2, 6, Reason::MissingVotes, log.time_ms));
    for _ in 0..60 {
        log.advance_time(1_000);
        let [first, second] =
            [0, 1].map(|accuser| log.create_complaint(accuser, 6, Reason::Withholding, log.time_ms + 10_000));
        log.append_records(&[first, second, honest.clone()]);
        assert!(log.time_ms < healed_at_ms + 20_000 || log.get_state(6) == Active);
    }
    assert_eq!(log.get_epoch().number, 0);
}

#[test]
fn repeated_demotions_double_until_a_quiet_period() {
    let mut log = Log::new(4);
    let durations_s = [6_000, 6_000, 601_000, 0].map(|quiet_period_ms| {
        log.append_complaints(0..2, 3, Reason::SlowLeading);
        let start_ms = log.time_ms;
        while log.get_state(3) == Demoted {
            log.advance_time(1_000);
        }
        let duration_s = (log.time_ms - start_ms) / 1_000;
        log.time_ms += quiet_period_ms;
        duration_s
    });
    assert_eq!(durations_s, [20, 40, 80, 20]);
}

#[test]
fn demoted_and_disconnected_members_are_at_most_f() {
    let mut log = Log::new(7);
    (3..7).for_each(|accused| log.append_complaints(0..3, accused, Reason::Withholding));
    assert_eq!(log.governance.get_demoted().len(), 2);
    log.append_proof(0);
    assert_eq!(log.governance.get_demoted().len(), 1);
}

#[test]
fn record_spam_exhausts_only_the_budget_of_its_own_lane() {
    let mut log = Log::new(7);
    let Record::Complaint(mut forged) = log.create_complaint(1, 2, Reason::WrongDigest, log.time_ms) else {
        unreachable!()
    };
    forged.signature.0[40] ^= 1;
    let mut records = vec![(to_replica(0), Bytes::from(encode(&Record::Complaint(forged)))); 64];
    records.extend(
        [(0, 5), (1, 6)]
            .map(|(lane, signer)| (to_replica(lane), encode(&log.create_vote_proof(signer)).into())),
    );
    log.append_encodings(&records);
    assert_eq!([log.get_state(5), log.get_state(6)], [Active, Disconnected]);
    log.advance_time(200);
    log.append_encodings(&records[64..]);
    assert_eq!(log.get_state(5), Disconnected);
}

#[test]
fn empty_blocks_and_redundant_or_malformed_records_do_not_copy_the_state() {
    let mut log = Log::new(7);
    let complaints = log.create_complaints(0..2, 6, Reason::WrongDigest);
    log.append_records(&complaints);
    let shared_state = log.governance.clone();
    log.advance_time(5_000);
    log.append_records(&complaints);
    log.append_encodings(&[(to_replica(0), Bytes::from_static(&[3, 0xff]))]);
    assert!(Arc::ptr_eq(&shared_state, &log.governance));
}

#[test]
fn reported_sanctions_verify_against_the_first_epoch_alone() {
    let mut log = Log::with_version_1_rules(13);
    let genesis_chain = log.epochs.clone();
    log.append_rejoin(12);
    log.advance_time(500);
    log.append_proof(10);
    log.append_complaints(0..5, 11, Reason::UnrequestedDelivery);
    log.append_complaints(0..5, 12, Reason::PartialAdverts);
    log.append_complaints(0..1, 9, Reason::SlowLeading);
    let json = serde_json::to_value(log.governance.build_evidence_report(&log.epochs)).unwrap();
    assert_eq!(
        (&json["complaints"][0]["class"], &json["complaints"][0]["reason"]),
        (&"statistical".into(), &"slow_leading".into())
    );
    let report: EvidenceReport = serde_json::from_value(json).unwrap();
    let verdicts: Vec<_> = (report.sanctions.iter())
        .map(|sanction| (sanction.state, sanction.document.verify(&genesis_chain).unwrap()))
        .map(|(state, verdict)| (verdict.replica.to_index(), state, verdict.class, verdict.reason))
        .collect();
    let expected = [
        (10, Disconnected, Class::Provable, "conflicting_prepares"),
        (11, Disconnected, Class::Blamable, "unrequested_delivery"),
        (12, Demoted, Class::Statistical, "partial_adverts"),
    ];
    assert_eq!((verdicts, report.proofs.len()), (expected.into(), 1));
}

#[test]
fn record_of_any_kind_with_an_invalid_signature_has_no_effect() {
    [Log::with_version_1_rules(4), Log::new(4)].into_iter().for_each(check_forged_records);
}

fn check_forged_records(mut log: Log) {
    let addition = log.create_addition(4);
    let mut records = log.create_approvals([0], &log.create_proposal(0, vec![addition]));
    let statement = JoinStatement {
        epoch: 0,
        replica: to_replica(1),
        nonce: Some(Digest::ZERO),
        block_time_ms: log.time_ms,
    };
    let rejoin = match log.governance.has_version_2_rules() {
        true => Record::create_join(log.get_key(1), log.epochs.get_group_id(), statement),
        false => log.create_rejoin(1),
    };
    records.extend([log.create_vote_proof(1), log.create_batch_proof(1), rejoin]);
    records.extend(log.create_complaints(0..1, 1, Reason::WrongDigest));
    let build_reports = |log: &Log| {
        (log.governance.build_evidence_report(&log.epochs), log.governance.build_proposal_report())
    };
    let expected_reports = build_reports(&log);
    for record in records {
        assert_eq!(log.check_record(&record), Ok(()));
        // Every record ends with a signature.
        let mut encoding = encode(&record);
        *encoding.iter_mut().nth_back(20).unwrap() ^= 1;
        let forged = Record::decode(&encoding).unwrap();
        assert!(matches!(
            log.check_record(&forged),
            Err(RecordError::Evidence(EvidenceError::InvalidSignature(_)))
        ));
        log.append_records(&[forged]);
        assert_eq!(build_reports(&log), expected_reports);
    }
}

#[test]
fn complaints_of_a_proven_faulty_member_do_not_count() {
    let mut log = Log::new(7);
    log.append_complaints(0..2, 6, Reason::WrongDigest);
    log.append_proof(0);
    log.append_complaints(0..3, 6, Reason::WrongDigest);
    assert_eq!(log.get_state(6), Active);
}

#[test]
fn colluders_cannot_prolong_a_demotion_by_completing_the_threshold_late() {
    let mut log = Log::new(7);
    log.append_complaints(2..3, 6, Reason::MissingVotes);
    log.advance_time(14_000);
    log.append_complaints(0..2, 6, Reason::MissingVotes);
    assert_eq!(log.get_state(6), Demoted);
    log.advance_time(6_000);
    assert_eq!(log.get_state(6), Active);
}

#[test]
fn complaint_about_a_demoted_member_is_redundant_until_the_last_10_s() {
    let mut log = Log::new(7);
    log.append_complaints(0..3, 6, Reason::MissingVotes);
    let check_complaint = |delay_ms| {
        log.check_record(&log.create_complaint(4, 6, Reason::MissingVotes, log.time_ms + delay_ms))
    };
    assert_eq!([10_000, 10_001].map(check_complaint), [Err(RecordError::Redundant), Ok(())]);
}

#[test]
fn report_does_not_repeat_a_long_epoch_chain_in_every_document() {
    let mut log = Log::with_version_1_rules(40);
    for _ in 0..24 {
        log.append_rejoin(39);
        log.advance_time(3_600_000);
    }
    let proofs: Vec<_> = (0..13).map(|signer| log.create_vote_proof(signer)).collect();
    log.append_records(&proofs);
    let report = log.governance.build_evidence_report(&log.epochs);
    let documents = || report.sanctions.iter().map(|sanction| &sanction.document);
    assert!(log.epochs.get_proofs().len() >= 24 && documents().count() == 13);
    assert!(documents().map(|document| encode(&document.epochs).len()).sum::<usize>() <= 1 << 20);
    assert!(documents().all(|document| document.verify(&log.epochs).is_ok()));
}

#[test]
fn passes_under_version_1_rules() {
    crate::harness::run_with_version_1_rules(&[
        one_proof_disconnects_and_then_removes_the_signer,
        blamable_complaints_need_more_than_a_third_of_distinct_members,
        expired_postdated_and_forged_complaints_do_not_count,
        honest_member_stays_when_removing_its_accusers_lowers_the_threshold,
        complaints_of_members_that_operators_remove_are_erased,
        automatic_removals_stay_within_the_budget_until_operators_approve_a_membership,
        group_of_four_disconnects_one_member_and_removes_none,
        evidence_cannot_be_replayed_after_a_reinstatement,
        long_outage_only_demotes_and_ends_20_s_after_the_heal,
        repeated_demotions_double_until_a_quiet_period,
        demoted_and_disconnected_members_are_at_most_f,
        record_spam_exhausts_only_the_budget_of_its_own_lane,
        empty_blocks_and_redundant_or_malformed_records_do_not_copy_the_state,
        complaints_of_a_proven_faulty_member_do_not_count,
        colluders_cannot_prolong_a_demotion_by_completing_the_threshold_late,
        complaint_about_a_demoted_member_is_redundant_until_the_last_10_s,
    ]);
}
