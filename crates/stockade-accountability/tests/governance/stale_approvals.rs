//! Approvals that are ordered long after their signers checked that the new epoch has a running quorum.

use stockade_accountability::{Governance, RecordError, apply_changes};
use stockade_types::*;

use crate::harness::{Log, to_replica};

fn sign_confirmation(log: &Log, key: &SecretKey, index: usize, proposal: &ChangeProposal) -> Record {
    let statement = ConfirmationStatement {
        replica: to_replica(index),
        proposer: proposal.proposer,
        proposal_id: proposal.compute_digest(),
        created_at_ms: log.time_ms,
    };
    Record::create_confirmation(key, log.epochs.get_group_id(), statement)
}

fn create_confirmation(log: &Log, index: usize, proposal: &ChangeProposal) -> Record {
    let next = apply_changes(&log.epochs, &log.get_membership(), &proposal.changes).unwrap();
    sign_confirmation(
        log,
        &log.keys[&next.get_member(to_replica(index)).unwrap().public_key],
        index,
        proposal,
    )
}

/// Orders the approval that completes the quorum `delay_ms` after the others.
fn approve_with_delay(log: &mut Log, changes: Vec<Change>, delay_ms: u64) -> ChangeProposal {
    let (proposal, quorum) = (log.create_proposal(0, changes), log.get_membership().thresholds.quorum);
    log.append_records(&log.create_approvals(0..quorum - 1, &proposal));
    log.time_ms += delay_ms;
    log.append_records(&log.create_approvals([quorum - 1], &proposal));
    proposal
}

fn list_awaited_confirmations(log: &Log) -> Vec<ReplicaId> {
    log.governance.build_proposal_report().proposals.remove(0).awaited_confirmations
}

/// Five members need four votes, so the group halts if a member has failed meanwhile and the added one does not run.
#[test]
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

#[test]
fn late_quorum_waits_for_the_key_of_the_incoming_member() {
    for change_index in 0..4 {
        let mut log = Log::new(8);
        log.adopt_changes(vec![Change::Remove { replica: to_replica(7) }]);
        let (replica, public_key) = (to_replica(6), log.generate_key());
        let (index, change) = [
            (9, log.create_addition(9)),
            (
                6,
                Change::Replace {
                    replica,
                    public_key,
                    peer_address: "new:1".into(),
                    api_address: "new:2".into(),
                },
            ),
            (6, Change::Rekey { replica, public_key }),
            (7, Change::Reinstate { replica: to_replica(7) }),
        ][change_index]
            .clone();
        let proposal = approve_with_delay(&mut log, vec![change], CONFIRMATION_LIFETIME_MS);
        let forged = sign_confirmation(&log, log.get_key(6), index, &proposal);
        assert_eq!(log.check_record(&forged), Err(EvidenceError::InvalidSignature(to_replica(index)).into()));
        log.append_records(&[forged]);
        log.advance_time(1_000);
        assert_eq!(list_awaited_confirmations(&log), [to_replica(index)], "{proposal:?}");
        log.append_records(&[create_confirmation(&log, index, &proposal)]);
        log.close_epoch();
        assert_eq!(log.get_member(index).incarnation, 2, "{proposal:?}");
    }
}

#[test]
fn recent_proposal_and_late_removal_need_no_confirmation() {
    let mut log = Log::new(4);
    let addition = log.create_addition(4);
    for (change, delay_ms) in [
        (addition, CONFIRMATION_LIFETIME_MS - 1),
        (Change::Remove { replica: to_replica(0) }, PROPOSAL_LIFETIME_MS - 1),
    ] {
        approve_with_delay(&mut log, vec![change], delay_ms);
        log.close_epoch();
    }
    assert_eq!(log.get_epoch().number, 2);
}

#[test]
fn confirmation_expires_and_cannot_be_replayed() {
    let mut log = Log::new(7);
    let changes = vec![log.create_addition(7), log.create_addition(8)];
    let proposal = approve_with_delay(&mut log, changes, CONFIRMATION_LIFETIME_MS);
    let first = create_confirmation(&log, 7, &proposal);
    log.append_records(std::slice::from_ref(&first));
    assert_eq!(list_awaited_confirmations(&log), [to_replica(8)]);
    assert_eq!(log.check_record(&first), Err(RecordError::Redundant));
    assert_eq!(borsh::from_slice::<Governance>(&encode(&*log.governance)).unwrap(), *log.governance);
    log.time_ms += CONFIRMATION_LIFETIME_MS;
    log.append_records(&[]);
    assert_eq!(list_awaited_confirmations(&log), [7, 8].map(to_replica));
    log.append_records(&[first, create_confirmation(&log, 8, &proposal)]);
    assert_eq!(list_awaited_confirmations(&log), [to_replica(7)]);
    log.append_records(&[create_confirmation(&log, 7, &proposal)]);
    log.close_epoch();
    assert_eq!(log.get_epoch().members.len(), 9);
}

#[test]
fn confirmation_counts_only_for_its_own_approved_proposal() {
    let mut log = Log::new(4);
    let changes = vec![log.create_addition(4)];
    let older = log.create_proposal(0, changes.clone());
    log.append_records(&log.create_approvals(0..2, &older));
    let confirmation = create_confirmation(&log, 4, &older);
    assert!(matches!(log.check_record(&confirmation), Err(RecordError::UnexpectedConfirmation { .. })));
    log.advance_time(1_000);
    let newer = approve_with_delay(&mut log, changes, CONFIRMATION_LIFETIME_MS);
    let records = [create_confirmation(&log, 4, &older), create_confirmation(&log, 2, &newer)];
    assert_eq!(log.check_record(&records[0]), Err(RecordError::UnknownProposal(to_replica(0))));
    assert!(matches!(log.check_record(&records[1]), Err(RecordError::UnexpectedConfirmation { .. })));
    log.append_records(&records);
    assert_eq!(list_awaited_confirmations(&log), [to_replica(4)]);
}

#[test]
fn log_of_an_earlier_release_replays_a_late_adoption() {
    let mut log = Log::with_version_1_rules(4);
    let addition = log.create_addition(4);
    let proposal = approve_with_delay(&mut log, vec![addition], CONFIRMATION_LIFETIME_MS);
    assert_eq!(log.check_record(&create_confirmation(&log, 4, &proposal)), Err(RecordError::RulesVersion(1)));
    log.close_epoch();
    assert_eq!(log.get_epoch().members.len(), 5);
}

/// Four members tolerate one fault, and seven tolerate two, so the holder of the last approval can wait for two faults.
#[test]
#[should_panic(expected = "a hostile member chose the time of the removals")]
fn withheld_approval_does_not_remove_members_days_later() {
    let mut log = Log::new(7);
    let removals = (0..3).map(|index| Change::Remove { replica: to_replica(index) }).collect();
    approve_with_delay(&mut log, removals, 6 * 86_400_000);
    assert!(log.governance.get_pending_epoch().is_none(), "a hostile member chose the time of the removals");
}
