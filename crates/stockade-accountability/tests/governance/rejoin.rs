//! Rejoins under rules version 1, by which the logs of earlier releases replay.

use stockade_accountability::{MemberState, RecordError};
use stockade_types::*;

use crate::harness::{Log, to_replica};

#[test]
fn close_requests_share_one_epoch_that_keeps_the_leader() {
    let mut log = Log::with_version_1_rules(7);
    log.view = 10;
    let request = log.create_rejoin(1);
    log.append_records(std::slice::from_ref(&request));
    log.advance_time(400);
    log.append_rejoin(2);
    log.advance_time(100);
    let Record::Rejoin(Rejoin { statement, .. }) = request else { unreachable!() };
    assert_eq!((log.get_member(1).incarnation, log.get_member(1).rejoin_nonce), (1, Some(statement.nonce)));
    assert_eq!([0, 2].map(|index| log.get_member(index).incarnation), [0, 1]);
    assert_eq!(log.get_epoch().leader_order, [3, 4, 5, 6, 0, 1, 2].map(to_replica));
}

#[test]
fn request_of_an_earlier_epoch_cannot_be_replayed() {
    let mut log = Log::with_version_1_rules(4);
    let requests = [log.create_rejoin(1), log.create_rejoin(2)];
    log.append_records(&requests[..1]);
    log.advance_time(60_000);
    assert_eq!(
        log.check_record(&requests[1]),
        Err(RecordError::OutdatedRejoin { epoch: 0, current_epoch: 1 })
    );
    log.append_records(&requests);
    log.advance_time(60_000);
    assert_eq!(log.get_epoch().number, 1);
}

#[test]
fn frozen_epoch_is_unchanged_by_later_records_and_a_rejoin_clears_no_proven_fault() {
    let mut log = Log::with_version_1_rules(7);
    log.append_rejoin(1);
    log.time_ms += 500;
    log.append_records(&[]);
    let frozen = log.governance.get_pending_epoch().cloned().unwrap();
    log.append_rejoin(2);
    log.append_proof(1);
    log.time_ms += 5_000;
    log.append_records(&[]);
    log.close_epoch();
    assert_eq!((log.get_epoch(), log.get_state(1)), (&frozen, MemberState::Disconnected));
    log.advance_time(100);
    assert_eq!((log.get_state(1), log.get_member(2).incarnation), (MemberState::Removed, 2));
}

#[test]
fn rejoin_directly_after_a_removal_is_not_delayed() {
    let mut log = Log::with_version_1_rules(7);
    log.append_proof(0);
    log.advance_time(2_000);
    log.append_rejoin(3);
    log.advance_time(500);
    assert_eq!(log.get_member(3).incarnation, 2);
}

fn assert_one_change_per_30_s(log: &Log) {
    for (index, time_ms) in log.closing_times_ms.iter().enumerate().skip(2) {
        assert!(
            time_ms - log.closing_times_ms[0] >= 30_000 * (index as u64 - 1),
            "{:?}",
            log.closing_times_ms
        );
    }
}

#[test]
fn colluders_that_rejoin_in_turn_are_rate_limited_and_do_not_starve_an_honest_rejoin() {
    let mut log = Log::with_version_1_rules(40);
    for second in 0..1_200 {
        log.append_rejoin(second % 13);
        if second == 100 {
            log.append_rejoin(39);
        }
        log.advance_time(1_000);
        assert!(second < 130 || log.get_member(39).incarnation > 0);
    }
    assert_one_change_per_30_s(&log);
}

#[test]
fn repeated_rejoins_of_one_member_back_off() {
    let mut log = Log::with_version_1_rules(4);
    for _ in 0..1_300 {
        log.append_rejoin(0);
        log.advance_time(1_000);
    }
    let intervals_s: Vec<_> =
        log.closing_times_ms.windows(2).map(|pair| (pair[1] - pair[0]) / 1_000).collect();
    assert_eq!(intervals_s, [5, 24, 30, 40, 80, 160, 320]);
}

#[test]
fn colluders_that_equivocate_in_turn_are_removed_in_few_epochs() {
    let mut log = Log::with_version_1_rules(40);
    for signer in 0..13 {
        log.append_proof(signer);
        log.advance_time(3_000);
    }
    log.advance_time(30_000);
    assert_eq!((log.get_epoch().members.len(), log.get_epoch().number), (27, 3));
    assert_eq!(log.get_membership().get_leader(0), to_replica(13));
    assert_one_change_per_30_s(&log);
}

#[test]
fn rejoin_of_a_reinstated_member_is_not_delayed_by_earlier_changes() {
    let mut log = Log::with_version_1_rules(7);
    for index in [1, 2] {
        log.append_rejoin(index);
        log.advance_time(500);
    }
    log.adopt_changes(vec![Change::Reinstate { replica: to_replica(1) }]);
    log.append_rejoin(1);
    log.advance_time(500);
    assert_eq!(log.get_member(1).incarnation, 4);
}

/// Release 0.1 ignored the complaints without a charge, accepted the request, and closed the epoch.
#[test]
fn replays_a_rejoin_of_release_0_1_after_records_that_it_could_not_decode() {
    let mut log = Log::with_version_1_rules(4);
    let mut complaint = encode(&log.create_complaint(3, 0, Reason::InadmissibleMessages, log.time_ms));
    *complaint.last_mut().unwrap() ^= 1;
    let mut records = vec![(to_replica(3), complaint.into()); 64];
    records.push((to_replica(3), encode(&log.create_rejoin(3)).into()));
    log.append_from_start(0, &records);
    log.advance_time(1_000);
    assert_eq!(log.get_member(3).incarnation, 1);
}
