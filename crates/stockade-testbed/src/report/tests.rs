//! Plants each kind of violation in synthetic measurements and expects the report to name it.

use stockade_types::Digest;

use super::*;
use crate::measurements::{ExecutedFault, LoadBin, MachineMeasurements, ReplicaMeasurements, ResourceBin};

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
            history_digests: [(8, Digest::ZERO)].into(),
            ..Default::default()
        };
        group.replicas.insert(ReplicaId::from_index(index), Some(replica));
        let bins = (0..100).map(|second| {
            let mut bin = LoadBin { saved_count: 50, ..Default::default() };
            (0..50).for_each(|_| bin.latency.record_us(get_latency_ms(index, second) * 1000));
            bin
        });
        group.load.entries.insert(ReplicaId::from_index(index), bins.collect());
    }
    let fault =
        ExecutedFault { kind: "partition".into(), start_s: 20.0, end_s: Some(30.0), replicas: [].into() };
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
}

#[test]
fn reports_a_late_recovery_a_slow_window_and_a_slow_entry_replica() {
    let report = create_report(|_, second| if (20..61).contains(&second) { 300 } else { 200 }, |_| {});
    assert!(has_violation(&report, Promise::Performance, "after partition at 20 s"));
    let report = create_report(|_, second| if second == 3 { 250 } else { 200 }, |_| {});
    assert!(has_violation(&report, Promise::Performance, "window onset"));
    let report = create_report(|entry, second| if (entry, second) == (1, 90) { 250 } else { 200 }, |_| {});
    assert!(has_violation(&report, Promise::Performance, "worst entry replica (1)"));
    assert!(!has_violation(&report, Promise::Performance, "group"));
}

#[test]
fn reports_planted_violations_of_the_other_promises() {
    type Change = fn(&mut GroupMeasurements);
    let cases: [(Change, Promise, &str); 6] = [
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
