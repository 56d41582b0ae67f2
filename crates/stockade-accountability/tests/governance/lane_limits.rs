//! Complaints of services.

use stockade_accountability::MemberState;
use stockade_types::*;

use crate::harness::{Log, to_replica};

const REASON: Reason = Reason::InadmissibleMessages;

fn list_limited(log: &Log) -> Vec<usize> {
    log.governance.get_limited().iter().map(ReplicaId::to_index).collect()
}

#[test]
fn c_reports_limit_a_lane_until_they_expire_and_never_expel() {
    let mut log = Log::new(7);
    log.append_complaints(0..2, 6, REASON);
    // Complaints of other classes do not add to these.
    log.append_complaints(2..3, 6, Reason::WrongDigest);
    assert_eq!(log.governance.get_limited(), MemberSet::EMPTY);
    log.append_complaints(2..6, 6, REASON);
    log.advance_time(REASON.get_lifetime_ms() - 100);
    assert_eq!(
        (list_limited(&log), log.get_state(6), log.get_epoch().number),
        (vec![6], MemberState::Active, 0)
    );
    log.advance_time(100);
    assert_eq!(log.governance.get_limited(), MemberSet::EMPTY);
}

#[test]
fn faulty_services_limit_only_the_f_most_reported_members() {
    let mut log = Log::new(7);
    log.append_complaints(0..3, 4, REASON);
    log.append_complaints(0..4, 5, REASON);
    log.append_complaints(0..5, 6, REASON);
    assert_eq!(list_limited(&log), [5, 6]);
}

#[test]
fn reinstatement_lifts_the_limit() {
    let mut log = Log::new(7);
    log.append_complaints(0..3, 6, REASON);
    log.adopt_changes(vec![Change::Reinstate { replica: to_replica(6) }]);
    assert_eq!(log.governance.get_limited(), MemberSet::EMPTY);
}

#[test]
fn passes_under_version_1_rules() {
    crate::harness::run_with_version_1_rules(&[
        c_reports_limit_a_lane_until_they_expire_and_never_expel,
        faulty_services_limit_only_the_f_most_reported_members,
        reinstatement_lifts_the_limit,
    ]);
}
