use stockade_accountability::{MemberState, RecordError, apply_changes};
use stockade_types::*;

use crate::harness::{Log, to_replica};

#[test]
fn change_takes_effect_with_the_approval_that_completes_the_quorum() {
    let mut log = Log::new(15);
    let addition = log.create_addition(20);
    let proposal = log.create_proposal(0, vec![addition]);
    let approvals = log.create_approvals(0..11, &proposal);
    assert_eq!(log.check_record(&approvals[1]), Err(RecordError::UnknownProposal(to_replica(0))));
    log.append_records(&approvals[..10]);
    log.append_records(&approvals[..10]);
    assert_eq!(log.governance.build_proposal_report().proposals[0].approvers.len(), 10);
    assert!(log.governance.get_pending_epoch().is_none());
    log.append_records(&approvals[10..]);
    log.close_epoch();
    assert_eq!((log.get_member(20).incarnation, log.get_member(20).rejoin_nonce), (1, None));
    let report = log.governance.build_proposal_report();
    assert_eq!((report.proposals.len(), report.last_adopted.unwrap().id), (0, proposal.compute_digest()));
}

#[test]
fn approvals_survive_rejoins_and_removals_except_those_of_the_removed_member() {
    let mut log = Log::with_version_1_rules(7);
    let parameters = Parameters { block_interval_ms: 50, ..Parameters::default() };
    let proposal = log.create_proposal(0, vec![Change::SetParameters { parameters: parameters.clone() }]);
    let approvals = log.create_approvals(0..6, &proposal);
    log.append_records(&approvals[..4]);
    log.append_proof(2);
    log.advance_time(2_000);
    log.append_rejoin(1);
    log.advance_time(500);
    log.append_records(&approvals[..5]);
    assert_eq!((log.get_epoch().number, log.governance.get_pending_epoch()), (2, None));
    log.append_records(&approvals[5..]);
    log.close_epoch();
    assert_eq!(log.get_epoch().parameters, parameters);
}

#[test]
fn extended_parameters_count_only_in_blocks_of_rules_version_3() {
    let mut log = Log::new(7);
    log.rules_version = RULES_VERSION_2;
    let parameters = Parameters { service_version: 2, ..Parameters::default() };
    let proposal = log.create_proposal(0, vec![Change::SetParameters { parameters: parameters.clone() }]);
    let (approvals, before) = (log.create_approvals(0..5, &proposal), log.governance.clone());
    log.append_records(&approvals);
    assert_eq!(log.governance, before);

    log.rules_version = RULES_VERSION;
    log.append_records(&approvals);
    log.close_epoch();
    assert_eq!((&log.get_epoch().parameters, log.get_epoch().format_version), (&parameters, 3));
    log.advance_time(60_000);
    log.adopt_changes(vec![Change::SetParameters { parameters: Parameters::default() }]);
    assert_eq!((&log.get_epoch().parameters, log.get_epoch().format_version), (&Parameters::default(), 3));
}

#[test]
fn adopted_approvals_cannot_be_replayed() {
    let mut log = Log::new(7);
    let approvals = log.adopt_changes(vec![Change::Remove { replica: to_replica(6) }]);
    log.adopt_changes(vec![Change::Reinstate { replica: to_replica(6) }]);
    assert_eq!(
        log.check_record(&approvals[0]),
        Err(RecordError::OutdatedProposal { base_epoch: 0, operator_epoch: 2 })
    );
    log.append_records(&approvals);
    log.advance_time(5_000);
    assert_eq!(log.get_state(6), MemberState::Active);
}

#[test]
fn replaced_or_expired_proposal_cannot_be_reopened() {
    let mut log = Log::new(4);
    let [first, second] = [4, 5].map(|index| {
        log.time_ms += 1_000;
        let addition = log.create_addition(index);
        log.create_approvals(0..3, &log.create_proposal(0, vec![addition]))
    });
    log.append_records(&first[..2]);
    log.append_records(&second[..2]);
    log.append_records(&first);
    log.time_ms += PROPOSAL_LIFETIME_MS;
    log.append_records(&[first, second].concat());
    assert_eq!(
        (log.governance.get_pending_epoch(), log.governance.build_proposal_report().proposals.len()),
        (None, 0)
    );
}

#[test]
fn explicit_leader_order_is_not_rotated_and_is_extended_after_a_removal() {
    let mut log = Log::new(10);
    log.view = 2;
    log.adopt_changes(vec![Change::SetLeaderOrder { leader_order: [9, 2, 8, 7].map(to_replica).into() }]);
    assert_eq!(log.get_epoch().leader_order, [9, 2, 8, 7].map(to_replica));
    log.append_records(&[log.create_vote_proof(9), log.create_vote_proof(8)]);
    log.advance_time(2_000);
    assert_eq!(log.get_epoch().leader_order, [2, 7, 0].map(to_replica));
}

#[test]
fn address_change_keeps_the_incarnation() {
    let mut log = Log::new(4);
    let address = "[::1]:7000".to_owned();
    log.adopt_changes(vec![Change::SetAddresses {
        replica: to_replica(1),
        peer_address: address.clone(),
        api_address: address.clone(),
    }]);
    assert_eq!((log.get_member(1).incarnation, &log.get_member(1).peer_address), (0, &address));
}

#[test]
fn invalid_changes_name_their_cause() {
    let mut log = Log::new(4);
    let (replica, stranger) = (to_replica(1), to_replica(9));
    let set_address = |address: &str| Change::SetAddresses {
        replica,
        peer_address: address.into(),
        api_address: "host:1".into(),
    };
    let cases = [
        (log.create_addition(1), "replica 1 is already a member"),
        (Change::Remove { replica }, "member count 3"),
        (Change::Remove { replica: stranger }, "replica 9 is not a member"),
        (Change::Reinstate { replica: stranger }, "replica 9 has never been a member"),
        (Change::Rekey { replica, public_key: log.get_member(1).public_key }, "already the key of replica 1"),
        (
            Change::Rekey { replica, public_key: log.get_member(0).public_key },
            "also the key of another member",
        ),
        (set_address("host"), "host:port"),
        (set_address("host\n:1"), "host:port"),
        (set_address(&log.get_member(0).peer_address), "also the address of another member"),
        (Change::SetParameters { parameters: Parameters::default() }, "changes nothing"),
        (Change::SetLeaderOrder { leader_order: vec![replica] }, "leader_order has 1 entries"),
    ];
    for (change, expected) in cases {
        let proposal = log.create_proposal(0, vec![change]);
        let error = apply_changes(&log.epochs, &log.get_membership(), &proposal.changes).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(log.check_record(&log.create_approvals([0], &proposal)[0]), Err(error.into()));
    }
}

#[test]
fn approvals_of_an_abandoned_recovery_plan_do_not_end_the_votes_of_a_running_group() {
    for (reinstated_count, is_adopted) in [(2, true), (5, false), (7, false)] {
        let mut log = Log::new(7);
        log.activate_current_rules();
        let changes = (0..reinstated_count).map(|index| Change::Reinstate { replica: to_replica(index) });
        let approvals = log.create_approvals(0..5, &log.create_proposal(0, changes.collect()));
        let result = log.check_record(&approvals[0]);
        log.append_records(&approvals);
        assert_eq!(
            log.governance.get_pending_epoch().is_some(),
            is_adopted,
            "reinstated_count={reinstated_count}"
        );
        assert_eq!(result, is_adopted.then_some(()).ok_or(RecordError::RecoveryProposal));
    }
}

#[test]
fn passes_under_version_1_rules() {
    crate::harness::run_with_version_1_rules(&[
        change_takes_effect_with_the_approval_that_completes_the_quorum,
        adopted_approvals_cannot_be_replayed,
        replaced_or_expired_proposal_cannot_be_reopened,
        explicit_leader_order_is_not_rotated_and_is_extended_after_a_removal,
        address_change_keeps_the_incarnation,
        invalid_changes_name_their_cause,
    ]);
}

#[test]
#[should_panic(expected = "an old epoch is still in memory")]
fn old_epochs_are_freed() {
    let mut log = Log::new(4);
    log.adopt_changes(Vec::new());
    let membership = std::sync::Arc::downgrade(log.epochs.get_newest());
    for _ in 0..100 {
        log.advance_time(1_000);
        log.adopt_changes(Vec::new());
    }
    assert_eq!(membership.strong_count(), 0, "an old epoch is still in memory");
}
