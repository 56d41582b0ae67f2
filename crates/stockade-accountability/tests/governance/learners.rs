//! Replicas that fetch the log before they are members. Their approvals count under rules version 1.

use stockade_accountability::{ChangeError, RecordError, apply_changes};
use stockade_types::*;

use crate::harness::{Log, to_replica};

pub fn create_key(index: usize) -> SecretKey {
    SecretKey::from_seed([200 + index as u8; 32])
}

pub fn create_learner(index: usize) -> Change {
    let address = format!("learner-{index}.example:7000");
    Change::AddLearner {
        replica: to_replica(index),
        public_key: create_key(index).get_public_key(),
        peer_address: address.clone(),
        api_address: address,
    }
}

fn create_approval(log: &Log, index: usize, key: &SecretKey, proposal: &ChangeProposal) -> Record {
    Record::create_approval(key, log.epochs.get_group_id(), to_replica(index), proposal.clone())
}

#[test]
fn adoption_needs_a_quorum_of_members_and_then_every_learner() {
    let mut log = Log::with_version_1_rules(4);
    let proposal = log.create_proposal(0, vec![create_learner(4), create_learner(5)]);
    let [first, second] = [4, 5].map(|index| create_approval(&log, index, &create_key(index), &proposal));
    log.append_records(&log.create_approvals(0..2, &proposal));
    log.append_records(&[first.clone(), second.clone()]);
    assert_eq!(log.governance.list_learners(), []);

    log.append_records(&log.create_approvals([2], &proposal));
    assert_eq!(log.governance.list_learners().len(), 2);
    let forged = create_approval(&log, 5, &create_key(4), &proposal);
    assert_eq!(log.check_record(&forged), Err(RecordError::LearnerSignature(to_replica(5))));
    let own_proposal = log.create_proposal(4, vec![create_learner(4)]);
    assert!(log.check_record(&create_approval(&log, 4, &create_key(4), &own_proposal)).is_err());
    log.append_records(&[first, forged]);
    log.advance_time(5_000);
    let pending = log.governance.build_proposal_report().proposals.remove(0);
    assert_eq!(
        (log.get_epoch().number, pending.approvers.len(), pending.awaited_learners),
        (0, 3, vec![to_replica(5)])
    );

    log.append_records(&[second]);
    log.close_epoch();
    assert_eq!((log.get_epoch().members.len(), log.governance.list_learners()), (6, Vec::new()));
}

#[test]
fn another_adoption_withdraws_the_learners_access() {
    let mut log = Log::with_version_1_rules(5);
    log.adopt_changes(vec![create_learner(5)]);
    assert_eq!(log.governance.list_learners().len(), 1);
    log.advance_time(1_000);
    log.adopt_changes(vec![Change::Remove { replica: to_replica(4) }]);
    assert_eq!(log.governance.list_learners(), []);
}

#[test]
fn changes_that_could_cost_the_quorum_later_are_refused() {
    let log = Log::with_version_1_rules(7);
    let apply = |changes: &[Change]| apply_changes(&log.epochs, &log.get_membership(), changes).map(drop);
    let remove = |index| Change::Remove { replica: to_replica(index) };
    assert_eq!(apply(&[remove(0), create_learner(7)]), Ok(()));
    assert_eq!(apply(&[remove(0), remove(1), create_learner(7)]), Err(ChangeError::DeferredChange));
    assert_eq!(
        apply(&[create_learner(7), Change::Reinstate { replica: to_replica(0) }]),
        Err(ChangeError::DeferredChange)
    );
    assert_eq!(apply(&[create_learner(7), remove(7)]), Err(ChangeError::DeferredChange));
    assert_eq!(apply(&[remove(6), create_learner(6)]), Err(ChangeError::LearnerConflict(to_replica(6))));
}
