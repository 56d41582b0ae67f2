//! Plants each kind of violation in synthetic measurements and expects the report to name it.

use stockade_types::Digest;

use super::*;
use crate::measurements::{
    ExecutedFault, LoadBin, MachineMeasurements, ObservedLeader, ReplicaMeasurements, ResourceBin,
};

const SCENARIO: &str = "
name = '<script>'
duration_s = 100
hostile.strategies = [{ name = 'silent' }]
windows = [{ name = 'onset', start_s = 2, end_s = 4 }]
faults = [{ kind = 'partition', start_s = 20, duration_s = 10, targets = 1 }]";

/// Returns a run in which each entry replica saves 50 messages per second after `get_latency_ms(entry, second)`.
fn create_run(
    scenario: &Scenario,
    run: RunKind,
    get_latency_ms: impl Fn(usize, u64) -> u64,
) -> HostMeasurements {
    let mut group = GroupMeasurements {
        member_count: 4,
        hostile: [ReplicaId::from_index(3)].into(),
        ..Default::default()
    };
    for index in 0..4 {
        let replica = ReplicaMeasurements {
            bins: vec![ResourceBin { cpu_ms: 100, running_ms: 1000, ..Default::default() }; 100],
            audited_message_count: Some(8),
            history_digests: [(8, Digest::ZERO)].into(),
            range_digests: [(4, Digest::ZERO)].into(),
            ..Default::default()
        };
        group.replicas.insert(ReplicaId::from_index(index), Some(replica));
        let bins = (0..100).map(|second| {
            let mut bin = LoadBin { saved_count: 50, ..Default::default() };
            (0..50).for_each(|_| bin.record_saved_message(get_latency_ms(index, second) * 1000, 0));
            bin
        });
        group.load.entries.insert(ReplicaId::from_index(index), bins.collect());
    }
    let fault = ExecutedFault {
        kind: "partition".into(),
        start_s: 20.0,
        end_s: Some(30.0),
        replicas: [ReplicaId::from_index(1)].into(),
    };
    group.faults.insert(0, fault);
    HostMeasurements {
        format_version: MEASUREMENTS_FORMAT_VERSION,
        scenario_digest: scenario.compute_digest(),
        host: "local".into(),
        run,
        start_unix_ms: 0,
        bin_edges_s: scenario.get_bin_edges_s(300),
        machine: MachineMeasurements::default(),
        groups: [(0, group)].into(),
    }
}

fn create_report(
    get_latency_ms: impl Fn(usize, u64) -> u64,
    change_attack: impl Fn(&mut GroupMeasurements),
) -> Report {
    let scenario = Scenario::from_toml(SCENARIO, &[]).unwrap();
    let mut attack = create_run(&scenario, RunKind::Attack, get_latency_ms);
    change_attack(attack.groups.get_mut(&0).unwrap());
    Report::create(&scenario, vec![create_run(&scenario, RunKind::Baseline, |_, _| 200), attack]).unwrap()
}

fn has_violation(report: &Report, promise: Promise, text: &str) -> bool {
    report.violations.iter().any(|violation| violation.promise == promise && violation.message.contains(text))
}

fn get_replica(group: &mut GroupMeasurements) -> &mut ReplicaMeasurements {
    group.replicas.get_mut(&ReplicaId::from_index(2)).unwrap().as_mut().unwrap()
}

#[test]
fn allows_slowness_at_hostile_entries_and_until_the_recovery_deadline() {
    let report = create_report(
        |entry, second| if entry == 3 || (20..59).contains(&second) { 5000 } else { 230 },
        |_| {},
    );
    assert!(report.violations.is_empty() && report.is_valid(), "{}", render_text(&report));
    assert_eq!(report.runs[&RunKind::Attack].groups[0].disturbances[0].recovery_s, Some(29));
    assert!(!render_html(&report).contains("<script>"));
    assert!(render_text(&report).trim_end().ends_with("Passed: no violations."));
}

#[test]
fn reports_a_late_recovery_a_slow_window_and_a_slow_entry_replica() {
    let report = create_report(|_, second| if (20..61).contains(&second) { 300 } else { 200 }, |_| {});
    assert!(has_violation(&report, Promise::Performance, "after partition at 20 s"));
    let report = create_report(|_, second| if second == 3 { 250 } else { 200 }, |_| {});
    assert!(has_violation(&report, Promise::Performance, "window onset"));
    let report = create_report(|entry, second| if (entry, second) == (1, 90) { 250 } else { 200 }, |_| {});
    assert!(has_violation(&report, Promise::Performance, "attack, 60 to 100 s, entry replica 1:"));
    assert!(!has_violation(&report, Promise::Performance, "attack, 60 to 100 s:"));
}

#[test]
fn reports_planted_violations_of_the_other_promises() {
    type Change = fn(&mut GroupMeasurements);
    let cases: [(Change, Promise, &str); 7] = [
        (
            |group| get_replica(group).range_digests = [(4, Digest([1; 32]))].into(),
            Promise::Durability,
            "0 and 2 differ in the messages from index 4",
        ),
        (|group| group.load.end_index = 9, Promise::Durability, "a receipt has index 8"),
        (
            |group| get_replica(group).history_digests = [(8, Digest([1; 32]))].into(),
            Promise::Durability,
            "0 and 2 differ",
        ),
        (
            |group| get_replica(group).peak_rss_bytes = 1 << 30,
            Promise::Resources,
            "replica 2: peak_rss_bytes",
        ),
        (
            |group| get_replica(group).bins[5].peer_bytes_per_s = 1,
            Promise::Resources,
            "peak_peer_bytes_per_s",
        ),
        (
            |group| group.record_state(ReplicaId::from_index(1), MemberState::Removed),
            Promise::Accountability,
            "1 was removed",
        ),
        (
            |group| group.load.entries.values_mut().for_each(|bins| bins[5].unanswered_count = 1),
            Promise::Overload,
            "3 messages",
        ),
    ];
    for (change, promise, text) in cases {
        let report = create_report(|_, _| 200, change);
        assert!(has_violation(&report, promise, text), "expected {text:?} in {}", render_text(&report));
    }
}

#[test]
fn a_run_without_all_members_is_invalid() {
    assert!(!create_report(|_, _| 200, |group| drop(group.replicas.pop_last())).is_valid());
}

/// The arguments are the entry replica's index and the second.
type GetLatencyMs = fn(usize, u64) -> u64;

/// Returns the report of `runs`, whose groups have no fault.
fn create_fault_free_report(
    text: &str,
    runs: &[(RunKind, GetLatencyMs)],
    change: impl Fn(&mut GroupMeasurements),
) -> Report {
    let scenario = Scenario::from_toml(&format!("duration_s = 100\n{text}"), &[]).unwrap();
    let hosts = runs.iter().map(|&(kind, get_latency_ms)| {
        let mut host = create_run(&scenario, kind, get_latency_ms);
        let group = host.groups.get_mut(&0).unwrap();
        group.faults.clear();
        change(group);
        host
    });
    Report::create(&scenario, hosts.collect()).unwrap()
}

#[test]
fn only_a_short_timeout_without_check_performance_excuses_an_unanswered_message() {
    for (timeout_s, is_violated) in [(4, false), (10, true)] {
        let text = format!("load.timeout_s = {timeout_s}\nexpect.check_performance = false");
        let report = create_fault_free_report(&text, &[(RunKind::Baseline, |_, _| 200)], |group| {
            group.load.entries.values_mut().for_each(|bins| bins[50].unanswered_count = 1)
        });
        assert_eq!(has_violation(&report, Promise::Overload, "neither a receipt"), is_violated, "{text}");
    }
}

const SILENCE: &str = "hostile.strategies = [{ name = 'silent' }]";

#[test]
fn compares_each_entry_replica_with_itself() {
    let runs: [(_, GetLatencyMs); 2] =
        [(RunKind::Baseline, |entry, _| if entry == 0 { 100 } else { 300 }), (RunKind::Attack, |_, _| 300)];
    let report = create_fault_free_report(SILENCE, &runs, |_| {});
    assert!(
        has_violation(&report, Promise::Performance, "attack, entry replica 0:"),
        "{}",
        render_text(&report)
    );
    assert!((2.9..3.1).contains(&report.runs[&RunKind::Attack].worst_p99_ratio.unwrap()));
}

#[test]
fn neither_the_time_before_the_attack_nor_another_window_dilutes_a_ratio() {
    // The slow messages are 0.4% of the run, 2% of the attack, and 2% of the time before the fault.
    let slow_down = |group: &mut GroupMeasurements, second: usize| {
        for bins in group.load.entries.values_mut() {
            (0..20).for_each(|_| bins[second].record_saved_message(900_000, 0));
        }
    };
    let text = "hostile.strategies = [{ name = 'silent', start_s = 80 }]";
    let report =
        create_fault_free_report(text, &[(RunKind::Attack, |_, _| 200)], |group| slow_down(group, 80));
    assert!(has_violation(&report, Promise::Performance, "attack:"), "{}", render_text(&report));
    let report = create_report(|_, _| 200, |group| slow_down(group, 10));
    assert!(has_violation(&report, Promise::Performance, "attack, 2 to 19 s:"), "{}", render_text(&report));
}

#[test]
fn a_miss_within_the_control_allowance_stays_a_violation() {
    let text = format!("{SILENCE}\nexpect.max_control_ratio = 1.1");
    let runs: [(_, GetLatencyMs); 3] = [
        (RunKind::Baseline, |_, _| 200),
        (RunKind::Attack, |_, _| 310),
        (RunKind::Control, |entry, _| if entry == 1 { 260 } else { 300 }),
    ];
    let report = create_fault_free_report(&text, &runs, |_| {});
    assert!(
        has_violation(&report, Promise::Performance, "within 1.1 times that"),
        "{}",
        render_text(&report)
    );
    assert!(has_violation(&report, Promise::Expectation, "exceeds expect.max_control_ratio 1.1"));
}

#[test]
fn phases_of_one_run_have_their_own_control_and_limits() {
    let text = "hostile.strategies = [{ name = 'silent', start_s = 21 }]
        expect.max_p99_ms = 190
        windows = [
            { name = 'a', start_s = 20, end_s = 40 },
            { name = 'b', start_s = 40, end_s = 60, max_p99_ratio = 2 },
            { name = 'c', start_s = 60, is_control = true },
        ]";
    let get_latency_ms = |_, second| [200, 230, 380, 250, 250][second as usize / 20];
    let report = create_fault_free_report(text, &[(RunKind::Attack, get_latency_ms)], |_| {});
    let messages: Vec<_> = report.violations.iter().map(|violation| &violation.message).collect();
    assert!(matches!(messages[..], [message] if message.contains("max_p99_ms")), "{messages:?}");
    let control_ratio = report.runs[&RunKind::Attack].groups[0].comparisons[0].control_ratio.unwrap();
    assert!((0.91..0.93).contains(&control_ratio), "control_ratio={control_ratio}");
}

#[test]
fn throughput_counts_messages_by_their_scheduled_time() {
    let text = "hostile.strategies = [{ name = 'silent', start_s = 4 }]";
    let report = create_fault_free_report(text, &[(RunKind::Attack, |_, _| 200)], |group| {
        group.load.entries.values_mut().for_each(|bins| bins[2].saved_count = 60);
    });
    assert!(report.violations.is_empty(), "{}", render_text(&report));
}

#[test]
fn limits_latency_and_the_time_until_busy_in_an_overload() {
    let text = "load.phases = [{ start_s = 20, end_s = 30, rate_multiplier = 9, overload = true }]";
    let get_latency_ms = |_, second| if second == 25 { 3000 } else { 200 };
    let report = create_fault_free_report(text, &[(RunKind::Baseline, get_latency_ms)], |group| {
        group.load.entries.values_mut().for_each(|bins| bins[25].busy_latency.record_us(9_000_000));
    });
    for name in ["max_busy_p99_ms", "max_overload_p99_ms"] {
        assert!(has_violation(&report, Promise::Overload, name), "{}", render_text(&report));
    }
}

#[test]
fn a_fault_excuses_only_the_demotion_of_its_targets_while_it_is_in_effect() {
    for (index, second, expected) in [(1, 25, false), (2, 25, true), (1, 10, true), (1, 70, true)] {
        let report = create_report(
            |_, _| 200,
            |group| {
                group.record_state(ReplicaId::from_index(index), MemberState::Demoted);
                group.record_sanction_second(ReplicaId::from_index(index), second);
            },
        );
        assert_eq!(
            has_violation(&report, Promise::Accountability, "demoted"),
            expected,
            "index={index}, second={second}"
        );
    }
}

#[test]
fn reports_an_honest_leader_that_is_replaced_without_a_fault() {
    let report = create_fault_free_report("", &[(RunKind::Baseline, |_, _| 200)], |group| {
        for (view, second) in [(0, 0), (2, 26)] {
            group.record_leader(ObservedLeader {
                epoch: 0,
                view,
                second,
                leader: ReplicaId::from_index(view as usize),
            });
        }
    });
    assert!(has_violation(&report, Promise::Expectation, "honest leader 0 was replaced by 2 at 26 s"));
}

#[test]
fn control_is_silent_exactly_during_the_strategies() {
    let text = "hostile.strategies = [{ name = 'filler', start_s = 30 }, { name = 'filler', start_s = 5, end_s = 9 }, \
                { name = 'silent', start_s = 8, end_s = 12 }]";
    let scenario = Scenario::from_toml(text, &[]).unwrap();
    assert_eq!(scenario.get_silent_ranges_s(RunKind::Control), [5.0..12.0, 30.0..f64::INFINITY]);
    assert_eq!(scenario.get_silent_ranges_s(RunKind::Attack), vec![8.0..12.0; 1]);
    assert_eq!(scenario.get_silent_ranges_s(RunKind::Baseline), []);
}

#[test]
fn recovery_compares_a_replaced_leader_with_the_group_and_every_other_entry_with_itself() {
    let scenario = Scenario::from_toml(SCENARIO, &[]).unwrap();
    for (fast_entry, next_leader, later_ms, expected) in
        [(0, 2, 200, false), (0, 2, 250, true), (0, 0, 200, true), (1, 2, 200, true)]
    {
        let get_latency_ms = |entry, second| match (entry == fast_entry, second < 20) {
            (true, true) => 150,
            (true, false) => later_ms,
            (false, _) => 200,
        };
        let mut run = create_run(&scenario, RunKind::Baseline, get_latency_ms);
        for (view, second, leader) in [(0, 0, 0), (1, 21, next_leader)] {
            let observed = ObservedLeader { epoch: 0, view, second, leader: ReplicaId::from_index(leader) };
            run.groups.get_mut(&0).unwrap().record_leader(observed);
        }
        let report = Report::create(&scenario, vec![run]).unwrap();
        assert_eq!(
            has_violation(&report, Promise::Performance, &format!("20 s, entry replica {fast_entry}:")),
            expected,
            "fast_entry={fast_entry}, next_leader={next_leader}, later_ms={later_ms}"
        );
    }
}

#[test]
fn an_attack_without_a_reference_is_invalid() {
    let scenario = Scenario::from_toml(SCENARIO, &[]).unwrap();
    let report = Report::create(&scenario, vec![create_run(&scenario, RunKind::Attack, |_, _| 200)]).unwrap();
    assert!(render_text(&report).contains("no window was compared") && !report.is_valid());
}
