//! Turns the hosts' measurements into figures and violations. It does no I/O.
//!
//! JSON has no infinity, so a latency or ratio that is infinite is written as null.

mod comparison;
mod figures;
mod hosts;
mod html;
mod promises;
mod sanctions;
mod targets;
#[cfg(test)]
mod tests;
mod text;
mod validity;
mod windows;

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::Serialize;
use stockade_types::ReplicaId;

use comparison::{Comparison, RunSet};
use figures::{Figures, GroupRun};
use hosts::HostLoad;
pub use html::render_html;
pub use targets::{ComparedRuns, MAX_LATE_S_PER_LEADER, Miss, Ratios, TargetSummary, Verdict};
pub use text::{render_summaries, render_text};
use validity::MachineReport;
use windows::Disturbance;
pub use windows::{ComparedWindow, list_compared_windows};

use crate::{
    measurements::{
        GroupMeasurements, HostMeasurements, MEASUREMENTS_FORMAT_VERSION, MemberState, ObservedLeader,
        Promise, RunKind,
    },
    scenario::{Interval, Scenario},
};

#[derive(Debug, Serialize)]
pub struct Report {
    pub format_version: u16,
    pub runs: BTreeMap<RunKind, RunReport>,
    pub violations: Vec<Violation>,
    pub scenario: Scenario,
}

#[derive(Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub run: RunKind,
    pub group: usize,
    pub message: String,
}

#[derive(Debug, Serialize)]
pub struct RunReport {
    pub is_valid: bool,
    pub invalid_causes: Vec<String>,
    /// Of all groups together.
    #[serde(flatten)]
    pub figures: Figures,
    pub longest_receipt_gap_ms: u64,
    /// The worst of any comparison in any group; absent if there was nothing to compare with.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_p99_ratio: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_throughput_ratio: Option<f64>,
    /// Of all groups together; empty if there is only one.
    pub comparisons: Vec<Comparison>,
    /// Indexes into `groups`, ranked by p99.
    pub median_group: usize,
    pub worst_group: usize,
    pub machine: MachineReport,
    /// Of the honest entry replicas of all groups.
    pub windows: Vec<IntervalReport>,
    /// By replica id, over all groups.
    pub entry_replicas: Vec<EntryReport>,
    pub groups: Vec<GroupReport>,
    pub timeline: Vec<IntervalReport>,
}

#[derive(Debug, Serialize)]
pub struct IntervalReport {
    #[serde(skip_serializing_if = "String::is_empty")]
    pub name: String,
    #[serde(flatten)]
    pub interval: Interval,
    #[serde(flatten)]
    pub figures: Figures,
    /// Only the windows of a whole run have them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<HostLoad>,
}

#[derive(Debug, Serialize)]
pub struct EntryReport {
    pub replica: ReplicaId,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Debug, Serialize)]
pub struct GroupReport {
    pub group: usize,
    pub member_count: usize,
    #[serde(flatten)]
    pub figures: Figures,
    pub longest_receipt_gap_ms: u64,
    /// 0 without `[artifacts]`.
    pub artifact_p50_ms: f64,
    pub artifact_p99_ms: f64,
    /// 0 without `[results]`.
    pub result_p50_ms: f64,
    pub result_p99_ms: f64,
    pub peak_disk_bytes: u64,
    pub peak_log_bytes: u64,
    /// Views are sampled once a second, so shorter ones may be missing.
    pub view_change_count: u64,
    /// The first report of each view during the load.
    pub leaders: Vec<ObservedLeader>,
    pub newest_epoch: u64,
    pub audited_replica_count: usize,
    pub windows: Vec<IntervalReport>,
    pub comparisons: Vec<Comparison>,
    pub targets: TargetSummary,
    pub disturbances: Vec<Disturbance>,
    /// The harshest state of each member that was ever reported as not active.
    pub sanctions: BTreeMap<ReplicaId, MemberState>,
    /// The second of the load in which each of those members was first reported as not active.
    pub sanction_seconds: BTreeMap<ReplicaId, u64>,
    /// Summed over the hostile members.
    pub adversary_counters: BTreeMap<String, f64>,
}

/// The measurements of all hosts in one run.
struct MergedRun {
    bin_edges_s: Vec<u64>,
    groups: Vec<GroupMeasurements>,
    /// Without their groups.
    hosts: Vec<HostMeasurements>,
}

impl MergedRun {
    fn list_groups(&self, scenario: &Scenario) -> Vec<GroupRun<'_>> {
        self.groups.iter().map(|group| GroupRun::new(scenario, &self.bin_edges_s, group)).collect()
    }
}

fn merge_hosts(
    scenario: &Scenario,
    hosts: Vec<HostMeasurements>,
) -> anyhow::Result<BTreeMap<RunKind, MergedRun>> {
    let (mut runs, scenario_digest) = (BTreeMap::new(), scenario.compute_digest());
    for mut host in hosts {
        let (name, kind, version) = (&host.host, host.run, host.format_version);
        ensure!(
            version == MEASUREMENTS_FORMAT_VERSION,
            "host {name}: format_version {version} is not supported"
        );
        ensure!(
            host.scenario_digest == scenario_digest,
            "host {name} ran another scenario, or with other --set values"
        );
        let run = runs.entry(kind).or_insert_with(|| MergedRun {
            bin_edges_s: host.bin_edges_s.clone(),
            groups: vec![GroupMeasurements::default(); scenario.groups],
            hosts: Vec::new(),
        });
        ensure!(
            run.hosts.iter().all(|other| other.host != *name),
            "host {name} appears twice in the {kind} run"
        );
        ensure!(
            run.hosts.first().is_none_or(|first| first.start_unix_ms == host.start_unix_ms),
            "host {name} has another start_unix_ms, {}, in the {kind} run",
            host.start_unix_ms
        );
        for (group, part) in std::mem::take(&mut host.groups) {
            ensure!(group < scenario.groups, "host {name} has a group {group}, which the scenario has not");
            run.groups[group].add_host(part);
        }
        run.hosts.push(host);
    }
    Ok(runs)
}

impl Report {
    pub fn create(scenario: &Scenario, hosts: Vec<HostMeasurements>) -> anyhow::Result<Self> {
        let merged_runs = merge_hosts(scenario, hosts)?;
        let mut report = Self {
            format_version: 1,
            runs: BTreeMap::new(),
            violations: Vec::new(),
            scenario: scenario.clone(),
        };
        let group_runs: BTreeMap<_, _> =
            merged_runs.iter().map(|(&kind, run)| (kind, run.list_groups(scenario))).collect();
        for (&kind, run) in &merged_runs {
            let get_groups = |kind| group_runs.get(&kind).map(Vec::as_slice);
            let run_set = RunSet {
                kind,
                runs: &group_runs[&kind],
                baseline: get_groups(RunKind::Baseline).filter(|_| kind != RunKind::Baseline),
                control: get_groups(RunKind::Control).filter(|_| kind == RunKind::Attack),
            };
            let mut groups = Vec::new();
            for group in 0..scenario.groups {
                let group_report = create_group_report(scenario, group, run_set.select_group(group));
                let violations =
                    promises::find_violations(scenario, run_set.select_group(group), &group_report);
                let violations = violations.into_iter().map(|(promise, message)| Violation {
                    promise,
                    run: kind,
                    group,
                    message,
                });
                report.violations.extend(violations);
                groups.push(group_report);
            }
            report.runs.insert(kind, create_run_report(scenario, run, run_set, groups));
        }
        Ok(report)
    }

    pub fn is_valid(&self) -> bool {
        self.runs.values().all(|run| run.is_valid)
    }
}

fn create_window_reports(scenario: &Scenario, group_runs: &[GroupRun<'_>]) -> Vec<IntervalReport> {
    let windows =
        scenario.windows.iter().map(|window| (window.name.clone(), scenario.get_window_interval(window)));
    let default_window =
        scenario.windows.is_empty().then(|| ("measured".into(), scenario.get_measured_interval()));
    (windows.chain(default_window))
        .map(|(name, interval)| IntervalReport {
            name,
            interval,
            figures: Figures::of_honest_entries(group_runs, &[interval]),
            hosts: Vec::new(),
        })
        .collect()
}

fn create_group_report(scenario: &Scenario, group: usize, run_set: RunSet<'_>) -> GroupReport {
    let run = &run_set.runs[0];
    let (measurements, measured) = (run.measurements, scenario.get_measured_interval());
    let replicas = || measurements.iter_measured_replicas().map(|(_, replica)| replica);
    let mut adversary_counters = BTreeMap::new();
    for (name, value) in measurements.adversaries.iter().flat_map(|result| &result.counters) {
        *adversary_counters.entry(name.clone()).or_default() += value;
    }
    let (recoveries, disturbances) = run_set.compare_recoveries(scenario);
    let comparisons = [run_set.compare_windows(scenario), recoveries].concat();
    GroupReport {
        group,
        member_count: scenario.get_member_count(group),
        figures: Figures::of_all_entries(std::slice::from_ref(run), &[measured]),
        longest_receipt_gap_ms: run.get_longest_gap_ms(measured),
        artifact_p50_ms: measurements.artifact_latency.get_quantile_ms(0.5),
        artifact_p99_ms: measurements.artifact_latency.get_quantile_ms(0.99),
        result_p50_ms: measurements.result_latency.get_quantile_ms(0.5),
        result_p99_ms: measurements.result_latency.get_quantile_ms(0.99),
        peak_disk_bytes: replicas().map(|replica| replica.disk_bytes).max().unwrap_or(0),
        peak_log_bytes: replicas().map(|replica| replica.log_bytes).max().unwrap_or(0),
        view_change_count: measurements.views.iter().filter(|&&(_, view)| view > 0).count() as u64,
        leaders: measurements.leaders.clone(),
        newest_epoch: measurements.views.last().map_or(0, |&(epoch, _)| epoch),
        audited_replica_count: replicas().filter(|replica| replica.audited_message_count.is_some()).count(),
        windows: create_window_reports(scenario, std::slice::from_ref(run)),
        comparisons,
        targets: TargetSummary::create(
            scenario,
            ComparedRuns {
                kind: run_set.kind,
                bin_edges_s: run.bin_edges_s,
                run: measurements,
                baseline: run_set.baseline.map(|runs| runs[0].measurements),
                control: run_set.control.map(|runs| runs[0].measurements),
            },
        ),
        disturbances,
        sanctions: measurements.states.clone(),
        sanction_seconds: measurements.sanction_seconds.clone(),
        adversary_counters,
    }
}

fn create_run_report(
    scenario: &Scenario,
    run: &MergedRun,
    run_set: RunSet<'_>,
    groups: Vec<GroupReport>,
) -> RunReport {
    let RunSet { kind, runs: group_runs, .. } = run_set;
    let mut windows = create_window_reports(scenario, group_runs);
    for window in &mut windows {
        let bins = group_runs[0].select_bins(&[window.interval]);
        let bin_indexes: Vec<_> = bins.iter().map(|&(index, _)| index).collect();
        window.hosts = hosts::list_host_loads(&run.hosts, &bin_indexes);
    }
    let measured = [scenario.get_measured_interval()];
    let mut ranking: Vec<_> = (0..groups.len()).collect();
    ranking.sort_by(|&first, &second| groups[first].figures.p99_ms.total_cmp(&groups[second].figures.p99_ms));
    let comparisons = || groups.iter().flat_map(|group| &group.comparisons);
    let entries: std::collections::BTreeSet<_> =
        run.groups.iter().flat_map(|group| group.load.entries.keys()).collect();
    let machine = MachineReport::new(scenario, &run.hosts);
    let mut invalid_causes = validity::find_invalid_causes(scenario, kind, &machine, &run.groups);
    let has_limits =
        kind == RunKind::Attack && scenario.expect.check_performance && !scenario.windows.is_empty();
    if has_limits && comparisons().next().is_none() {
        invalid_causes.push(
            "no window was compared; leave time between warmup_s and the attack, or add a baseline run"
                .into(),
        );
    }
    let timeline = run.bin_edges_s.windows(2).map(|edges_s| {
        let interval = Interval { start_s: edges_s[0], end_s: edges_s[1] };
        IntervalReport {
            name: String::new(),
            interval,
            figures: Figures::of_all_entries(group_runs, &[interval]),
            hosts: Vec::new(),
        }
    });
    RunReport {
        is_valid: invalid_causes.is_empty(),
        invalid_causes,
        figures: Figures::of_all_entries(group_runs, &measured),
        longest_receipt_gap_ms: groups.iter().map(|group| group.longest_receipt_gap_ms).max().unwrap_or(0),
        worst_p99_ratio: comparisons().map(|comparison| comparison.p99_ratio).reduce(f64::max),
        worst_throughput_ratio: comparisons().map(|comparison| comparison.throughput_ratio).reduce(f64::min),
        median_group: ranking[ranking.len() / 2],
        worst_group: ranking[ranking.len() - 1],
        machine,
        windows,
        comparisons: if groups.len() > 1 { run_set.compare_windows(scenario) } else { Vec::new() },
        entry_replicas: (entries.into_iter())
            .map(|&replica| EntryReport {
                replica,
                figures: Figures::of_replica(group_runs, &measured, replica),
            })
            .collect(),
        timeline: timeline.collect(),
        groups,
    }
}
