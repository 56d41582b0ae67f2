//! Approvals that are ordered long after their signers checked that the new epoch has a running quorum.

use crate::harness::Log;

/// Five members need four votes, so the group halts if a member has failed meanwhile and the added one does not run.
#[test]
#[should_panic(expected = "a hostile member chose the time of the change")]
fn withheld_approval_does_not_adopt_a_change_days_later() {
    let mut log = Log::new(4);
    log.activate_current_rules();
    let addition = log.create_addition(4);
    let approvals = log.create_approvals(0..3, &log.create_proposal(0, vec![addition]));
    log.append_records(&approvals[..2]);
    log.time_ms += 6 * 86_400_000;
    log.append_records(&approvals[2..]);
    log.advance_time(1_000);
    assert_eq!(log.get_epoch().members.len(), 4, "a hostile member chose the time of the change");
}
