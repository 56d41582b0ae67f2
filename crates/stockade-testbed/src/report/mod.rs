//! Turns the hosts' measurements into figures and violations. It does no I/O.
//!
//! JSON has no infinity, so a latency or ratio that is infinite is written as null.

mod comparison;
mod figures;
mod html;
mod promises;
#[cfg(test)]
mod tests;
mod text;
mod validity;

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::Serialize;
use stockade_types::ReplicaId;

pub use comparison::get_stable_intervals;
use comparison::{Comparison, Disturbance};
use figures::{Figures, GroupRun};
pub use html::render_html;
pub use text::render_text;
use validity::MachineReport;

use crate::{
    measurements::{
        GroupMeasurements, HostMeasurements, MEASUREMENTS_FORMAT_VERSION, MemberState, Promise, RunKind,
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
    pub peak_disk_bytes: u64,
    pub peak_log_bytes: u64,
    /// Views are sampled once a second, so shorter ones may be missing.
    pub view_change_count: u64,
    pub newest_epoch: u64,
    pub audited_replica_count: usize,
    pub windows: Vec<IntervalReport>,
    pub comparisons: Vec<Comparison>,
    pub disturbances: Vec<Disturbance>,
    /// The harshest state of each member that was ever reported as not active.
    pub sanctions: BTreeMap<ReplicaId, MemberState>,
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
    fn get_group(&self, scenario: &Scenario, group: usize) -> GroupRun<'_> {
        GroupRun::new(scenario, &self.bin_edges_s, &self.groups[group])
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
        for (&kind, run) in &merged_runs {
            let baseline = merged_runs.get(&RunKind::Baseline).filter(|_| kind != RunKind::Baseline);
            let group_runs: Vec<_> =
                (0..scenario.groups).map(|group| run.get_group(scenario, group)).collect();
            let mut groups = Vec::new();
            for (group, group_run) in group_runs.iter().enumerate() {
                let baseline = baseline.map(|baseline| baseline.get_group(scenario, group));
                let group_report = create_group_report(scenario, kind, group, group_run, baseline.as_ref());
                let violations = promises::find_violations(scenario, kind, group_run, &group_report);
                let violations = violations.into_iter().map(|(promise, message)| Violation {
                    promise,
                    run: kind,
                    group,
                    message,
                });
                report.violations.extend(violations);
                groups.push(group_report);
            }
            report.runs.insert(kind, create_run_report(scenario, kind, run, &group_runs, groups));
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
        })
        .collect()
}

fn create_group_report(
    scenario: &Scenario,
    kind: RunKind,
    group: usize,
    run: &GroupRun<'_>,
    baseline: Option<&GroupRun<'_>>,
) -> GroupReport {
    let (measurements, measured) = (run.measurements, scenario.get_measured_interval());
    let replicas = || measurements.iter_measured_replicas().map(|(_, replica)| replica);
    let mut adversary_counters = BTreeMap::new();
    for (name, value) in measurements.adversaries.iter().flat_map(|result| &result.counters) {
        *adversary_counters.entry(name.clone()).or_default() += value;
    }
    let (comparisons, disturbances) = comparison::compare_run(scenario, kind, run, baseline);
    GroupReport {
        group,
        member_count: scenario.get_member_count(group),
        figures: Figures::of_all_entries(std::slice::from_ref(run), &[measured]),
        longest_receipt_gap_ms: run.get_longest_gap_ms(measured),
        peak_disk_bytes: replicas().map(|replica| replica.disk_bytes).max().unwrap_or(0),
        peak_log_bytes: replicas().map(|replica| replica.log_bytes).max().unwrap_or(0),
        view_change_count: measurements.views.iter().filter(|&&(_, view)| view > 0).count() as u64,
        newest_epoch: measurements.views.last().map_or(0, |&(epoch, _)| epoch),
        audited_replica_count: replicas().filter(|replica| !replica.history_digests.is_empty()).count(),
        windows: create_window_reports(scenario, std::slice::from_ref(run)),
        comparisons,
        disturbances,
        sanctions: measurements.states.clone(),
        adversary_counters,
    }
}

fn create_run_report(
    scenario: &Scenario,
    kind: RunKind,
    run: &MergedRun,
    group_runs: &[GroupRun<'_>],
    groups: Vec<GroupReport>,
) -> RunReport {
    let measured = [scenario.get_measured_interval()];
    let mut ranking: Vec<_> = (0..groups.len()).collect();
    ranking.sort_by(|&first, &second| groups[first].figures.p99_ms.total_cmp(&groups[second].figures.p99_ms));
    let comparisons = || groups.iter().flat_map(|group| &group.comparisons);
    let entries: std::collections::BTreeSet<_> =
        run.groups.iter().flat_map(|group| group.load.entries.keys()).collect();
    let machine = MachineReport::new(scenario, &run.hosts);
    let invalid_causes = validity::find_invalid_causes(scenario, kind, &machine, &run.groups);
    let timeline = run.bin_edges_s.windows(2).map(|edges_s| {
        let interval = Interval { start_s: edges_s[0], end_s: edges_s[1] };
        IntervalReport {
            name: String::new(),
            interval,
            figures: Figures::of_all_entries(group_runs, &[interval]),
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
        windows: create_window_reports(scenario, group_runs),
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
