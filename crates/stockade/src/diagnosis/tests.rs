//! Diagnoses of a group of seven, of which two may lie.

use serde_json::{Value, json};
use stockade_types::{ReplicaId, testing::TestGroup};

use super::{
    Verdict, Views,
    findings::Symptom,
    group::{Diagnosis, diagnose_group},
    leader_order::{LeaderEstimate, rank_leaders},
    peers::build_row,
};

const MEMBER_COUNT: usize = 7;

/// Returns the status document of a healthy member.
pub fn create_status(observer: usize, height: u64) -> Value {
    let create_peer = |replica| {
        json!({
            "replica": replica, "is_connected": true, "is_voter": true, "is_draining": false, "has_retained_history": true,
            "has_violated_protocol": false, "silence_ms": 5, "round_trip_ms": 1.0, "height": height,
            "vote_lag_blocks": 0, "rejected_frame_count": 0, "request_count": 0, "stalled_request_count": 0,
            "hedged_request_count": 0, "has_service_outage": false, "is_late": false, "missing_voters": [], "ordered_bytes": 0,
            "is_skipping_votes": false,
        })
    };
    json!({
        "replica": observer, "role": "voter", "is_ready": true, "is_draining": false, "epoch": 0, "view": 0,
        "leader": 0, "height": height, "certified_height": height, "group_height": height, "block_timestamp_ms": 0, "message_count": 0,
        "live_message_count": 0, "has_restored_messages": false, "unordered_bytes": 0, "suspicion": null,
        "is_caught_up": true, "links": [], "complaints": [],
        "sanctions": [], "is_space_low": false, "damaged_block_count": 0, "is_file_copy": false,
        "timeliness": "timely",
        "is_deduplication_full": false, "is_group_space_low": false, "clock_offset_ms": 0, "block_interval_ms": 0,
        "ordered_bytes": 0, "warnings": [], "busy_count": 0, "has_service": false, "events": [],
        "peers": (0..MEMBER_COUNT).map(create_peer).collect::<Vec<_>>(),
        "members": (0..MEMBER_COUNT).map(|replica| json!({"replica": replica, "state": "active", "is_lane_limited": false})).collect::<Vec<_>>(),
    })
}

/// Builds the views of `observers`. `edit_view` gets each observer's index and its healthy view.
fn create_views(
    observers: std::ops::Range<usize>,
    height: u64,
    edit_view: impl Fn(usize, &mut Value),
) -> Views {
    let views = observers.map(|observer| {
        let mut view = create_status(observer, height);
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
    assert_eq!((diagnosis.progress.height, diagnosis.progress.spare_vote_count), (Some(20), Some(2)));
    assert!(
        diagnosis.likely_attackers.is_empty()
            && diagnosis.disputes.is_empty()
            && diagnosis.progress.blockers.is_empty()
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
    assert_eq!(
        (diagnosis.progress.is_progressing, diagnosis.progress.spare_vote_count),
        (Some(false), Some(-1))
    );
    assert_eq!(
        diagnosis.progress.blockers,
        ["4 members vote, but a quorum is 5; votes are missing from 4, 5, 6"]
    );
    assert!(diagnosis.likely_attackers.is_empty());
}

/// Three members with slow disks take turns in completing the quorum, so each skips most blocks.
#[test]
fn new_blocks_refute_a_negative_margin() {
    let views = create_views(0..MEMBER_COUNT, 20, |_, view| {
        (4..MEMBER_COUNT).for_each(|slow| view["peers"][slow]["is_skipping_votes"] = json!(true));
    });
    let diagnosis = diagnose_views(&views);
    assert_eq!((diagnosis.verdict, diagnosis.progress.spare_vote_count), (Verdict::Degraded, Some(0)));
}

#[test]
fn full_disks_block_progress_once_more_than_f_members_report_them() {
    for (full_count, expected_blocker_count) in [(2, 0), (3, 1)] {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            view["is_space_low"] = json!(observer < full_count)
        });
        assert_eq!(diagnose_views(&views).progress.blockers.len(), expected_blocker_count);
    }
}

#[test]
fn names_an_outage_that_leaves_blocks_flowing() {
    for (unready_count, expected) in [(0, Verdict::Healthy), (2, Verdict::Degraded), (5, Verdict::Stalled)] {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            if observer < unready_count {
                view["is_ready"] = json!(false);
                view["problem"] =
                    json!({"cause": "deduplication_full", "message": "\u{1b}[2J", "since_unix_ms": 1});
            }
        });
        let diagnosis = diagnose_views(&views);
        let text = diagnosis.to_string();
        assert_eq!(
            (diagnosis.verdict, diagnosis.progress.blockers.is_empty()),
            (expected, unready_count < 5),
            "{text}"
        );
        assert_eq!(
            text.lines().next().unwrap().contains("deduplication_full at 0, 1"),
            unready_count > 0,
            "{text}"
        );
        assert!(!text.contains('\u{1b}'));
    }
}

/// Ranks members that are on a line, 20 ms of round trip apart. Members 0 and 6 report `claimed_ms` if it is set.
fn rank_members_on_line(claimed_ms: Option<f64>, excluded: &[usize]) -> Vec<LeaderEstimate> {
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        for peer in 0..MEMBER_COUNT {
            let claim = claimed_ms.filter(|_| [0, 6].contains(&observer));
            view["peers"][peer]["round_trip_ms"] =
                json!(claim.unwrap_or(20.0 * observer.abs_diff(peer) as f64));
        }
    });
    rank_leaders(
        TestGroup::new(MEMBER_COUNT).epochs.get_newest(),
        &views,
        &excluded.iter().copied().map(ReplicaId::from_index).collect::<Vec<_>>(),
    )
}

#[test]
fn central_members_lead_first_although_distant_members_claim_to_be_near() {
    let get_order = |claimed_ms, excluded| -> Vec<_> {
        rank_members_on_line(claimed_ms, excluded)
            .iter()
            .map(|estimate| estimate.replica.to_index())
            .collect()
    };
    for (claimed_ms, excluded) in
        [(None, &[][..]), (Some(0.0), &[]), (Some(-1e9), &[]), (Some(1e300), &[0, 6])]
    {
        let order = get_order(claimed_ms, excluded);
        assert!(
            order[..3].iter().all(|leader| (2..=4).contains(leader)),
            "claimed_ms {claimed_ms:?}: {order:?}"
        );
    }
    // Under leader 3, members 0 to 4 have a prepare quorum after 50, 40, 50, 40 and 50 ms, so member 0 has their
    // commit votes after 90 ms. Its batch needs 30 ms to the leader.
    let estimates = rank_members_on_line(None, &[]);
    assert_eq!(estimates.iter().find(|estimate| estimate.replica.to_index() == 3).unwrap().worst_ms, 120.0);
}

#[test]
fn names_fillers_but_not_the_hot_entry_replica_of_a_broad_load() {
    let find_fillers = |get_rate: fn(usize, usize) -> u64| -> Vec<_> {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            view["block_timestamp_ms"] = json!(1000);
            view["ordered_bytes"] = json!(get_rate(observer, observer));
            (0..MEMBER_COUNT)
                .for_each(|peer| view["peers"][peer]["ordered_bytes"] = json!(get_rate(observer, peer)));
        });
        diagnose_views(&views).likely_fillers.iter().map(|replica| replica.to_index()).collect()
    };
    assert_eq!(find_fillers(|_, member| if member >= 5 { 4_300_000 } else { 400_000 }), [5, 6]);
    // A tenfold burst, one light entry replica, and two liars.
    assert!(find_fillers(|_, member| 9_000_000 / (member as u64 + 1)).is_empty());
    assert!(find_fillers(|_, member| if member == 0 { 2_000_000 } else { 0 }).is_empty());
    assert!(
        find_fillers(|observer, member| if observer >= 5 && member == 0 { u64::MAX } else { 0 }).is_empty()
    );
}

#[test]
fn names_fillers_within_a_lowered_limit_only_if_f_plus_one_members_state_it() {
    let get_rate = |member| if member >= 5 { 1_000_000 } else { 100_000 };
    // The lanes use 2.5 MB/s.
    for (stating_count, limit_bytes_per_s, expected) in [
        (0, 0, &[][..]),
        (2, 0, &[]),
        (3, 3_125_000, &[5, 6]),
        (5, 3_125_000, &[5, 6]),
        (MEMBER_COUNT, 3_200_000, &[]),
    ] {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            view["block_timestamp_ms"] = json!(1000);
            view["limit_bytes_per_s"] =
                json!(if observer < stating_count { limit_bytes_per_s } else { u64::MAX });
            view["ordered_bytes"] = json!(get_rate(observer));
            (0..MEMBER_COUNT).for_each(|peer| view["peers"][peer]["ordered_bytes"] = json!(get_rate(peer)));
        });
        let fillers: Vec<_> = diagnose_views(&views).likely_fillers.iter().map(|id| id.to_index()).collect();
        assert_eq!(fillers, expected, "stating_count={stating_count}, limit_bytes_per_s={limit_bytes_per_s}");
    }
}

#[test]
fn advises_a_recovery_only_if_too_many_members_must_rejoin() {
    for (observer_count, expected) in [(2, false), (3, true)] {
        let views = create_views(0..MEMBER_COUNT, 10, |observer, view| {
            view["role"] = json!(if observer < observer_count { "observer" } else { "recovering" });
            (0..MEMBER_COUNT).for_each(|peer| view["peers"][peer]["is_voter"] = json!(false));
        });
        let diagnosis = diagnose_views(&views);
        assert_eq!(diagnosis.progress.blockers[0].contains("stockade recovery"), expected, "{diagnosis}");
        assert!(diagnosis.findings.is_empty(), "{diagnosis}");
    }
}

#[test]
fn names_the_members_that_refuse_load() {
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        (view["block_timestamp_ms"], view["busy_count"]) =
            (json!(2000), json!(if observer == 1 { 600 } else { 0 }));
    });
    let text = diagnose_views(&views).to_string();
    assert!(
        text.contains("DEGRADED, busy replies at 1\n")
            && text.contains("replica 1 refuses 300 submissions/s"),
        "{text}"
    );
}

#[test]
fn names_the_cause_of_a_writers_refusals_that_precede_the_first_round() {
    let add_refusals = |_, view: &mut Value| {
        (view["busy_counts"], view["last_busy_cause"]) =
            (json!({"late": 900, "lane_rate": 80}), json!("lane_rate"));
        view["heaviest_writers"] = json!([{"client": "greedy", "bytes_per_s": 9000, "busy_per_s": 1}]);
    };
    let [before, after] = [10, 20].map(|height| create_views(0..MEMBER_COUNT, height, add_refusals));
    let diagnosis = diagnose_group(TestGroup::new(MEMBER_COUNT).epochs.get_newest(), &before, &after);
    assert_eq!(diagnosis.busy_causes.get(&ReplicaId::from_index(0)), Some(&vec!["lane_rate".into()]));
    assert!(diagnosis.to_string().contains("busy replies/s (lane_rate)"), "{diagnosis}");
}

#[test]
fn advises_other_parameters_only_if_f_plus_one_hosts_are_too_small() {
    for (small_count, expected) in [(0, false), (2, false), (3, true)] {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            let waiting_share = if observer < small_count { 0.6 } else { 0.1 };
            view["event_loop"] = json!({"running_share": 0.3, "waiting_share": waiting_share});
        });
        let diagnosis = diagnose_views(&views);
        assert_eq!(diagnosis.small_hosts.len(), small_count);
        assert_eq!(diagnosis.to_string().contains("--parameter block_interval_ms="), expected, "{diagnosis}");
    }
}

#[test]
fn idle_host_is_not_too_small_although_others_lengthen_the_block_interval() {
    let views = create_views(0..MEMBER_COUNT, 20, |replica, view| {
        let waiting_share = if replica < 3 { 0.38 } else { 0.02 };
        view["event_loop"] = json!({"running_share": 0.03, "waiting_share": waiting_share});
        view["block_interval_ms"] = json!(120);
    });
    assert_eq!(diagnose_views(&views).small_hosts.len(), 3);
}

#[test]
fn hosts_that_lengthen_the_block_interval_are_too_small() {
    let views = create_views(0..MEMBER_COUNT, 20, |_, view| {
        view["event_loop"] = json!({"running_share": 0.08, "waiting_share": 0.38});
        view["block_interval_ms"] = json!(120);
    });
    assert_eq!(diagnose_views(&views).small_hosts.len(), MEMBER_COUNT);
}

#[test]
fn two_zones_without_a_link_have_no_spare_vote() {
    let list_missing = |member: usize| {
        [vec![5, 6], vec![], vec![0, 1]][usize::from(member > 1) + usize::from(member > 4)].clone()
    };
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        for peer in 0..MEMBER_COUNT {
            view["peers"][peer]["is_connected"] = json!(!list_missing(observer).contains(&peer));
            view["peers"][peer]["missing_voters"] = json!(list_missing(peer));
        }
    });
    let diagnosis = diagnose_views(&views);
    assert_eq!((diagnosis.verdict, diagnosis.progress.spare_vote_count), (Verdict::Degraded, Some(0)));
}

#[test]
fn missing_answers_show_neither_a_stall_nor_a_lost_quorum() {
    let group = TestGroup::new(MEMBER_COUNT);
    let healthy_views = create_views(0..MEMBER_COUNT, 20, |_, _| {});
    // Of the three members that answer, one denies all progress and all votes.
    let few_views = create_views(0..3, 20, |observer, view| {
        if observer == 0 {
            view["height"] = json!(10);
            (0..MEMBER_COUNT).for_each(|peer| view["peers"][peer]["is_connected"] = json!(false));
        }
    });
    for (before, after) in [(Views::new(), healthy_views), (create_views(0..3, 10, |_, _| {}), few_views)] {
        let diagnosis = diagnose_group(group.epochs.get_newest(), &before, &after);
        assert_eq!(
            (diagnosis.verdict, diagnosis.progress.is_progressing),
            (Verdict::Degraded, None),
            "{diagnosis}"
        );
        assert!(diagnosis.progress.spare_vote_count.is_none_or(|count| count == 2), "{diagnosis}");
    }
}

#[test]
fn advises_more_services_if_f_outages_would_stop_the_pruning() {
    for (service_count, expected) in [(3, Some("run the service on 2 of members 3, 4, 5, 6")), (5, None)] {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            if observer < service_count {
                view["has_service"] = json!(true);
                (view["retention_s"], view["effective_interval_blocks"]) = (json!(60), json!(16));
            }
        });
        let advice = diagnose_views(&views).pruning_advice;
        assert_eq!(advice.as_deref().and_then(|advice| advice.split("; ").nth(1)), expected);
    }
}

#[test]
fn lists_only_the_events_of_f_plus_one_members_and_names_the_authors_of_the_text() {
    let create_event = |member: usize, message: &str, unix_ms: u64| {
        json!({"kind": "leader_change", "member": member, "cause": "epoch 0, view 3", "message": message,
               "first_unix_ms": unix_ms, "last_unix_ms": unix_ms})
    };
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        view["events"] = match observer {
            0 | 1 => json!([
                create_event(3, "false", u64::MAX),
                create_event(4, "false", 9),
                create_event(4, "false", 9)
            ]),
            2..5 => json!([create_event(3, "true", 1_000 * observer as u64)]),
            _ => json!([]),
        };
    });
    let lines: Vec<_> = diagnose_views(&views).events.iter().map(|event| event.format_line(9_000)).collect();
    assert_eq!(lines, ["5 s ago: true (seen by 5 members; as stated by 2, 3, 4)"]);
}

/// `outages` has each observer's intervals in the group's time, in seconds. The clock of observer 1 is 20 s ahead.
fn list_outage_lines(outages: &[&[(u64, u64)]]) -> Vec<String> {
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        let clock_offset_ms = if observer == 1 { 20_000 } else { 0 };
        let create_event = |&(first_s, last_s): &(u64, u64)| {
            json!({"kind": "outage", "cause": "service_unavailable", "message": "no message could be saved",
                   "first_unix_ms": 1_000 * first_s + clock_offset_ms, "last_unix_ms": 1_000 * last_s + clock_offset_ms})
        };
        view["clock_offset_ms"] = json!(clock_offset_ms);
        view["events"] =
            outages.get(observer).copied().unwrap_or_default().iter().map(create_event).collect();
    });
    diagnose_views(&views).events.iter().map(|event| event.format_line(100_000)).collect()
}

#[test]
fn lists_no_outage_after_a_rolling_restart() {
    let lines = list_outage_lines(&[&[(10, 12)], &[(13, 15)], &[(16, 18)], &[(19, 21)], &[(22, 24)]]);
    assert_eq!(lines, [""; 0]);
}

#[test]
fn lists_the_newest_simultaneous_outage_and_names_only_its_members() {
    // Member 3 recovers first. The later outages of members 0 and 4 overlap, but have too few witnesses.
    let lines = list_outage_lines(&[
        &[(1, 3), (10, 20), (60, 70)],
        &[(1, 3), (11, 20)],
        &[(1, 3), (12, 20)],
        &[(12, 18)],
        &[(65, 75)],
    ]);
    assert_eq!(lines, ["80 s ago: at members 0, 1, 2, 3, no message could be saved (seen by 4 members)"]);
}

/// Only the entry replica's text names the client.
#[test]
fn prints_the_text_of_a_greedy_clients_entry_replica_if_the_latency_rises_at_every_member() {
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        let writer = if observer == 0 { "greedy at 9000000" } else { "light at 500" };
        let message = format!(
            "p99 rose from 300 to {} ms; the heaviest writer here was {writer} bytes/s",
            900 - observer
        );
        view["events"] = json!([{"kind": "latency_rise", "cause": "voting", "message": message,
                                 "first_unix_ms": 0, "last_unix_ms": observer}]);
    });
    let text = diagnose_views(&views).to_string();
    assert!(text.contains("p99 rose"), "{text}");
    assert!(text.contains("greedy"), "the diagnosis omits the entry replica's text: {text}");
}

#[test]
fn lists_the_recent_latency_rises_that_no_group_event_describes() {
    let list_lines = |rises: &[(&str, u64)]| -> Vec<String> {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            let create_event = |&(cause, unix_ms): &(&str, u64)| {
                json!({"kind": "latency_rise", "cause": cause, "message": observer.to_string(),
                       "first_unix_ms": unix_ms, "last_unix_ms": unix_ms})
            };
            view["events"] = rises.get(observer).map(create_event).into_iter().collect();
        });
        super::events::format_local_rises(&diagnose_views(&views).local_latency_rises, 1_000_000)
    };
    let (shared, later, old) = (("voting", 900_000), ("voting", 990_000), ("admission", 1_000));
    let lines = list_lines(&[shared, shared, shared, shared, later, ("sync", 900_000), old]);
    assert_eq!(lines, ["replica 4, 10 s ago: 4", "replica 5, 100 s ago: 5"]);
    // The group's event has the text of the report that dates it, which is that of member 1.
    let lines = list_lines(&[("voting", 901_000), shared, ("voting", 905_000)]);
    assert_eq!(lines, ["replica 0, 99 s ago: 0", "replica 2, 95 s ago: 2"]);
}

#[test]
fn latency_rises_at_different_times_are_no_group_event() {
    let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
        view["events"] = json!([{"kind": "latency_rise", "cause": "pause", "message": "p99 rose",
                                 "first_unix_ms": 60_000 * observer, "last_unix_ms": 60_000 * observer}]);
    });
    let diagnosis = diagnose_views(&views);
    assert_eq!((diagnosis.events.len(), diagnosis.local_latency_rises.len()), (0, MEMBER_COUNT));
}

#[test]
fn advises_another_leader_only_if_it_lowers_the_latency_by_a_tenth() {
    let find_advice = |distant_round_trip_ms: f64| {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            for peer in 0..MEMBER_COUNT {
                let is_distant = observer == 0 || peer == 0;
                view["peers"][peer]["round_trip_ms"] =
                    json!(if is_distant { distant_round_trip_ms } else { 100.0 });
            }
        });
        diagnose_views(&views).leader_advice
    };
    assert_eq!(find_advice(110.0), None);
    let advice = find_advice(200.0).unwrap();
    assert!(advice.starts_with("leader 1 would change the network delay from 300 to 200 ms"), "{advice}");
}

#[test]
fn advises_max_round_trip_only_after_late_batches_beside_distant_members() {
    let find_advice = |distant_round_trip_ms: f64, code: &str, witness_count: usize| {
        let views = create_views(0..MEMBER_COUNT, 20, |observer, view| {
            view["view_change_code"] = json!((observer < witness_count).then_some(code));
            for peer in 0..MEMBER_COUNT {
                let is_distant = observer == 6 || peer == 6;
                view["peers"][peer]["round_trip_ms"] =
                    json!(if is_distant { distant_round_trip_ms } else { 20.0 });
            }
        });
        diagnose_views(&views).round_trip_advice
    };
    for (round_trip_ms, code, witness_count) in
        [(30.0, "late_members", 7), (200.0, "silent", 7), (200.0, "late_members", 2)]
    {
        assert_eq!(find_advice(round_trip_ms, code, witness_count), None, "code={code}");
    }
    let advice = find_advice(199.2, "late_members", 3).unwrap();
    assert!(advice.contains("members 5 and 6") && advice.contains("max_round_trip_ms = 200 "), "{advice}");
}
