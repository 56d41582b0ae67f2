use bytes::Bytes;
use stockade_accountability::{MemberState, Reporter};
use stockade_types::*;

use crate::harness::{Log, to_replica};

pub fn get_now(log: &Log) -> Now {
    Now { instant: Instant((log.time_ms % 1_000_000_000) * 1_000), unix_ms: log.time_ms }
}

pub fn drain_records(reporter: &mut Reporter, log: &Log, index: usize) -> Vec<(ReplicaId, Bytes)> {
    let replica = to_replica(index);
    std::iter::from_fn(|| {
        reporter.poll_record(get_now(log), &log.governance, &log.epochs, replica, log.get_key(index))
    })
    .map(|encoding| (replica, encoding))
    .collect()
}

#[test]
fn retries_until_the_log_contains_the_record() {
    let (mut log, mut reporter) = (Log::new(4), Reporter::default());
    reporter.report_misbehavior(get_now(&log), to_replica(2), Reason::WrongDigest);
    (1..3).for_each(|source| reporter.queue_record(to_replica(source), log.create_vote_proof(3)));
    let first_attempt = drain_records(&mut reporter, &log, 0);
    assert_eq!(first_attempt.len(), 2);
    log.advance_time(1_900);
    assert_eq!(drain_records(&mut reporter, &log, 0), []);
    log.advance_time(100);
    assert_eq!(drain_records(&mut reporter, &log, 0), first_attempt);
    log.append_encodings(&first_attempt);
    log.advance_time(60_000);
    assert_eq!(drain_records(&mut reporter, &log, 0), []);
}

#[test]
fn continuous_reports_keep_13_members_demoted_with_few_records() {
    let mut log = Log::new(40);
    let mut reporters: Vec<_> = (0..27).map(|_| Reporter::default()).collect();
    let mut record_count = 0;
    for _ in 0..120 {
        let mut records = Vec::new();
        for (index, reporter) in reporters.iter_mut().enumerate() {
            (27..40).for_each(|accused| {
                reporter.report_misbehavior(get_now(&log), to_replica(accused), Reason::MissingVotes)
            });
            records.extend(drain_records(reporter, &log, index));
        }
        record_count += records.len();
        log.append_encodings(&records);
        log.advance_time(500);
        assert_eq!(log.governance.get_demoted().len(), 13);
    }
    assert!(record_count <= 27 * 13 * 6, "record_count {record_count} exceeds one per pair and 10 s");
}

#[test]
fn observation_is_not_filed_against_a_later_incarnation() {
    let (mut log, mut reporter) = (Log::with_version_1_rules(4), Reporter::default());
    [2, 3].into_iter().for_each(|accused| {
        reporter.report_misbehavior(get_now(&log), to_replica(accused), Reason::WrongDigest)
    });
    log.append_rejoin(3);
    log.advance_time(500);
    let records = drain_records(&mut reporter, &log, 0);
    log.append_encodings(&records);
    let report = log.governance.build_evidence_report(&log.epochs);
    assert_eq!(
        report.complaints.iter().map(|complaint| complaint.statement.accused).collect::<Vec<_>>(),
        [to_replica(2)]
    );
}

#[test]
fn flooding_sources_neither_starve_others_nor_exhaust_the_lane_budget() {
    let (mut log, mut reporter) = (Log::with_version_1_rules(40), Reporter::default());
    for (source, accused) in (1..14).flat_map(|source| (14..40).map(move |accused| (source, accused))) {
        reporter.queue_record(
            to_replica(source),
            log.create_complaint(source, accused, Reason::WrongDigest, log.time_ms),
        );
    }
    let mut record_count = 0;
    for second in 0..20 {
        if second == 2 {
            reporter.queue_record(to_replica(39), log.create_rejoin(39));
            reporter.queue_record(to_replica(0), log.create_vote_proof(13));
        }
        let records = drain_records(&mut reporter, &log, 0);
        record_count += records.len();
        log.append_encodings(&records);
        assert!(second < 2 || log.get_state(13) != MemberState::Active);
        log.time_ms += 1_000;
    }
    log.advance_time(500);
    assert!(record_count <= 37 && log.get_member(39).incarnation > 0, "record_count {record_count}");
}

#[test]
fn spreads_simultaneous_complaints_out() {
    let (mut log, mut reporter) = (Log::new(13), Reporter::default());
    reporter.set_spacing(100);
    (9..13).for_each(|accused| {
        reporter.report_misbehavior(get_now(&log), to_replica(accused), Reason::MissingVotes)
    });
    for expected_count in [1, 0, 1, 0, 1, 0, 1, 0, 0] {
        assert_eq!(drain_records(&mut reporter, &log, 0).len(), expected_count);
        log.time_ms += 50;
    }
}

#[test]
fn removals_in_turn_do_not_wait_for_the_rate_limit() {
    let (mut log, mut reporter) = (Log::new(13), Reporter::default());
    for signer in 9..13 {
        log.append_proof(signer);
        log.append_encodings(&drain_records(&mut reporter, &log, 0));
        log.advance_time(2_000);
        assert_eq!(log.get_state(signer), MemberState::Removed, "signer={signer}");
    }
    // Without a removal to delay, a request cannot lift the limit on rejoins.
    assert!(log.check_record(&Record::RemovalRequest { epoch: log.get_epoch().number }).is_err());
}

#[test]
fn passes_under_version_1_rules() {
    crate::harness::run_with_version_1_rules(&[
        retries_until_the_log_contains_the_record,
        continuous_reports_keep_13_members_demoted_with_few_records,
        spreads_simultaneous_complaints_out,
        removals_in_turn_do_not_wait_for_the_rate_limit,
    ]);
}
