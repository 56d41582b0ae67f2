//! Diagnoses of a group of seven, of which two may lie.

use serde_json::{Value, json};
use stockade_types::{ReplicaId, testing::TestGroup};

use super::{
    Views,
    doctor::{Diagnosis, Symptom, diagnose_group},
    peers::build_row,
};

const MEMBER_COUNT: usize = 7;

/// Builds the views of `observers`. `edit_view` gets each observer's index and its healthy view.
fn create_views(
    observers: std::ops::Range<usize>,
    height: u64,
    edit_view: impl Fn(usize, &mut Value),
) -> Views {
    let create_peer = |replica| {
        json!({
            "replica": replica, "is_connected": true, "is_voter": true, "is_draining": false,
            "has_violated_protocol": false, "silence_ms": 5, "round_trip_ms": 1.0, "height": height,
            "vote_lag_blocks": 0, "rejected_frame_count": 0, "request_count": 0, "stalled_request_count": 0,
            "hedged_request_count": 0,
        })
    };
    let views = observers.map(|observer| {
        let mut view = json!({
            "replica": observer, "role": "voter", "is_ready": true, "is_draining": false, "epoch": 0, "view": 0,
            "leader": 0, "height": height, "certified_height": height, "group_height": height, "block_timestamp_ms": 0, "message_count": 0,
            "live_message_count": 0, "has_restored_messages": false, "unordered_bytes": 0, "suspicion": null,
            "links": [], "complaints": [],
            "sanctions": [], "is_space_low": false, "damaged_block_count": 0,
            "peers": (0..MEMBER_COUNT).map(create_peer).collect::<Vec<_>>(),
            "members": (0..MEMBER_COUNT).map(|replica| json!({"replica": replica, "state": "active"})).collect::<Vec<_>>(),
        });
        edit_view(observer, &mut view);
        (ReplicaId::from_index(observer), serde_json::from_value(view).unwrap())
    });
    views.collect()
}

fn diagnose_views(after: &Views) -> Diagnosis {
    let before = create_views(0..MEMBER_COUNT, 10, |_, _| {});
    diagnose_group(TestGroup::new(MEMBER_COUNT).epochs.get_newest(), &before, after)
}

/// Makes every possible claim against replica 3, several times.
fn accuse_member(view: &mut Value) {
    let peer = &mut view["peers"][3];
    (peer["has_violated_protocol"], peer["is_voter"]) = (json!(true), json!(false));
    (peer["rejected_frame_count"], peer["stalled_request_count"]) = (json!(u64::MAX), json!(u64::MAX));
    let copies = vec![peer.clone(); 5];
    view["peers"].as_array_mut().unwrap().extend(copies);
    let link = json!({
        "replica": 3, "sent_bytes": 0, "received_bytes": 0, "quota_drop_count": u64::MAX, "read_pause_count": u64::MAX,
    });
    let tally =
        json!({"accused": 3, "class": "blamable", "accusers": [0, 0, 0, 1, 2], "reasons": ["wrong_digest"]});
    let sanction = json!({"replica": 3, "class": "provable", "reason": "\u{1b}[2J"});
    (view["links"], view["complaints"], view["sanctions"]) =
        (json!(vec![link; 5]), json!(vec![tally; 5]), json!(vec![sanction; 5]));
    (view["replica"], view["height"], view["suspicion"]) = (json!(3), json!(u64::MAX), json!("\u{1b}[2J"));
    view["members"][3]["state"] = json!("disconnected");
}

#[test]
fn f_lying_members_cannot_frame_another() {
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        if observer >= 5 {
            accuse_member(view)
        }
    });
    let diagnosis = diagnose_views(&views);
    assert_eq!((diagnosis.height, diagnosis.spare_vote_count), (Some(20), Some(2)));
    assert!(
        diagnosis.likely_attackers.is_empty()
            && diagnosis.disputes.is_empty()
            && diagnosis.blockers.is_empty()
    );
    assert!(diagnosis.findings.iter().all(|finding| !finding.is_confirmed && finding.witnesses.len() == 2));
    assert!(!diagnosis.to_string().contains('\u{1b}'));
    let row = build_row(&views, ReplicaId::from_index(3), 3);
    assert_eq!((row.quota_drop_count, row.stalled_request_count), (Some(0), Some(0)));
}

#[test]
fn f_plus_one_witnesses_name_an_attacker() {
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        if observer >= 4 {
            accuse_member(view)
        }
    });
    let diagnosis = diagnose_views(&views);
    assert_eq!(diagnosis.likely_attackers, [ReplicaId::from_index(3)]);
    let symptoms: Vec<_> = diagnosis
        .findings
        .iter()
        .filter(|finding| finding.is_confirmed)
        .map(|finding| finding.symptom)
        .collect();
    assert_eq!(
        symptoms,
        [Symptom::NotVoting, Symptom::ProtocolViolation, Symptom::Flooding, Symptom::Withholding]
    );
}

#[test]
fn names_the_missing_votes_although_one_member_claims_progress() {
    let views = create_views(0..4, 10, |observer, view| match observer {
        0 => view["height"] = json!(99),
        _ => (4..MEMBER_COUNT).for_each(|dead| view["peers"][dead]["is_connected"] = json!(false)),
    });
    let diagnosis = diagnose_views(&views);
    assert_eq!((diagnosis.is_progressing, diagnosis.spare_vote_count), (false, Some(-1)));
    assert_eq!(diagnosis.blockers, ["4 members vote, but a quorum is 5; votes are missing from 4, 5, 6"]);
    assert!(diagnosis.likely_attackers.is_empty());
}

#[test]
fn full_disks_block_progress_once_more_than_f_members_report_them() {
    for (full_count, expected_blocker_count) in [(2, 0), (3, 1)] {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            view["is_space_low"] = json!(observer < full_count)
        });
        assert_eq!(diagnose_views(&views).blockers.len(), expected_blocker_count);
    }
}
