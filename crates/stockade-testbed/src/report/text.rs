//! The report as tables, which the text and HTML outputs share, and the text output.

use std::{cmp::Ordering, collections::BTreeMap};

use super::{
    Figures, GroupReport, Report, RunReport, TargetSummary, comparison::Comparison, hosts::HostLoad,
};
use crate::measurements::Promise;

/// Longer lists are cut in the tables; the JSON report has all of them.
const MAX_LIST_ROWS: usize = 40;
const FIGURE_HEADERS: [&str; 9] =
    ["saved/s", "p50 ms", "p99 ms", "busy", "unsaved", "redirected", "cores", "RSS MiB", "peer kB/s"];

pub(super) struct Table {
    pub title: &'static str,
    /// Which messages the figures cover, for the HTML report.
    pub note: &'static str,
    pub headers: Vec<&'static str>,
    /// Columns up to this index hold text, and the rest numbers.
    pub text_column_count: usize,
    pub rows: Vec<Vec<String>>,
}

fn format_figures(labels: Vec<String>, figures: &Figures) -> Vec<String> {
    let cells = [
        format!("{:.0}", figures.saved_per_s),
        format!("{:.1}", figures.p50_ms),
        format!("{:.1}", figures.p99_ms),
        figures.busy_count.to_string(),
        figures.unsaved_count.to_string(),
        figures.redirected_count.to_string(),
        format!("{:.3}", figures.cpu_cores_per_replica),
        format!("{:.0}", figures.peak_rss_bytes as f64 / f64::from(1 << 20)),
        (figures.peak_peer_bytes_per_s / 1000).to_string(),
    ];
    labels.into_iter().chain(cells).collect()
}

/// Returns the only group, or the median and the worst one, each with its label.
fn select_groups(report: &Report) -> Vec<(String, &GroupReport)> {
    let mut groups = Vec::new();
    for (kind, RunReport { groups: all, median_group, worst_group, .. }) in &report.runs {
        match &all[..] {
            [only] => groups.push((kind.to_string(), only)),
            _ => groups.extend(
                [("median", median_group), ("worst", worst_group)]
                    .map(|(rank, &index)| (format!("{kind}, {rank} group ({index})"), &all[index])),
            ),
        }
    }
    groups
}

fn format_number(value: Option<f64>) -> String {
    value.map_or("-".into(), |value| format!("{value:.2}"))
}

/// Returns the median and the last of `values`, which are ranked by `compare`.
fn find_median_and_worst(mut values: Vec<f64>, compare: fn(&f64, &f64) -> Ordering) -> [Option<f64>; 2] {
    values.sort_by(compare);
    [values.get(values.len() / 2).copied(), values.last().copied()]
}

fn create_row(window: &str, figure: &str, numbers: &[Option<f64>]) -> Vec<String> {
    [window.to_owned(), figure.to_owned()]
        .into_iter()
        .chain(numbers.iter().copied().map(format_number))
        .collect()
}

/// Returns each window's CPU load: the mean, the median host and the worst host.
fn summarize_hosts(run: &RunReport) -> Vec<Vec<String>> {
    type GetValue = fn(&HostLoad) -> f64;
    let figures: [(&str, GetValue); 5] = [
        ("CPU busy %", |load| load.cpu_busy_percent),
        ("CPU pressure %", |load| load.cpu_pressure_percent),
        ("steal %", |load| load.steal_percent),
        ("runner cores", |load| load.runner_cores),
        ("hostile cores", |load| load.hostile_cores),
    ];
    let mut rows = Vec::new();
    for window in run.windows.iter().filter(|window| !window.hosts.is_empty()) {
        for (figure, get_value) in figures {
            let values: Vec<_> = window.hosts.iter().map(get_value).collect();
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            let [median, worst] = find_median_and_worst(values, f64::total_cmp);
            rows.push(create_row(&window.name, figure, &[Some(mean), median, worst]));
        }
    }
    rows
}

/// Returns each window's figures and ratios: of all groups together, the median group, the worst group and the worst
/// entry replica. The groups are ranked anew for each figure.
fn summarize_groups(run: &RunReport) -> Vec<Vec<String>> {
    type Ranking = (&'static str, fn(&Figures) -> f64, fn(&f64, &f64) -> Ordering);
    let rankings: [Ranking; 5] = [
        ("saved/s", |figures| figures.saved_per_s, |first, second| second.total_cmp(first)),
        ("p50 ms", |figures| figures.p50_ms, f64::total_cmp),
        ("p99 ms", |figures| figures.p99_ms, f64::total_cmp),
        ("cores", |figures| figures.cpu_cores_per_replica, f64::total_cmp),
        ("RSS MiB", |figures| figures.peak_rss_bytes as f64 / f64::from(1 << 20), f64::total_cmp),
    ];
    let mut rows = Vec::new();
    for (index, window) in run.windows.iter().enumerate() {
        for (figure, get_value, compare) in rankings {
            let values = run.groups.iter().map(|group| get_value(&group.windows[index].figures)).collect();
            let [median, worst] = find_median_and_worst(values, compare);
            rows.push(create_row(
                &window.name,
                figure,
                &[Some(get_value(&window.figures)), median, worst, None],
            ));
        }
    }
    type GetRatio = fn(&Comparison) -> Option<f64>;
    let ratios: [(&str, GetRatio); 2] = [
        ("p99 ratio", |comparison| Some(comparison.p99_ratio)),
        ("of control", |comparison| comparison.control_ratio),
    ];
    for total in &run.comparisons {
        let iter_comparisons = || run.groups.iter().flat_map(|group| &group.comparisons);
        let entry_prefix = format!("{}, entry replica", total.name);
        for (figure, get_ratio) in ratios.into_iter().filter(|(_, get_ratio)| get_ratio(total).is_some()) {
            let values =
                iter_comparisons().filter(|group| group.name == total.name).filter_map(get_ratio).collect();
            let entries = iter_comparisons().filter(|entry| entry.name.starts_with(&entry_prefix));
            let [median, worst] = find_median_and_worst(values, f64::total_cmp);
            let worst_entry = entries.filter_map(get_ratio).reduce(f64::max);
            rows.push(create_row(&total.name, figure, &[get_ratio(total), median, worst, worst_entry]));
        }
    }
    rows
}

fn describe_machine(run: &RunReport) -> String {
    let machine = &run.machine;
    let mut detail = format!(
        "generator lag p99 {:.1} ms, CPU pressure {:.0}%, steal {:.1}% (worst host {:.1}%), CPU busy {:.0}% (worst host {:.0}%)",
        machine.generator_lag_p99_ms,
        machine.cpu_pressure_percent.unwrap_or(f64::NAN),
        machine.steal_percent,
        machine.max_steal_percent,
        machine.cpu_busy_percent,
        machine.max_cpu_busy_percent
    );
    if let Some(emulator) = &machine.emulator {
        detail += &format!(
            ", emulator {:.0} packets/s, p99 {:.2} ms late",
            emulator.packets_per_s, emulator.lateness_p99_ms
        );
    }
    detail
}

fn describe_group(report: &Report, group: &GroupReport) -> impl Iterator<Item = String> {
    let summary = format!(
        "longest gap {} ms, {} view changes, epoch {}, {} logs audited, disk {} MiB, log output {} KiB",
        group.longest_receipt_gap_ms,
        group.view_change_count,
        group.newest_epoch,
        group.audited_replica_count,
        group.peak_disk_bytes >> 20,
        group.peak_log_bytes >> 10
    );
    let sanctions: Vec<_> = group.sanctions.iter().map(|(id, state)| format!("{id} {state}")).collect();
    let counters: Vec<_> =
        group.adversary_counters.iter().map(|(name, value)| format!("{name} {value:.0}")).collect();
    let artifacts = report.scenario.artifacts.as_ref().map_or(String::new(), |_| {
        format!("artifacts: p50 {:.0} ms, p99 {:.0} ms", group.artifact_p50_ms, group.artifact_p99_ms)
    });
    let mut leaders = group.leaders.clone();
    leaders.dedup_by_key(|observed| observed.leader);
    let leaders: Vec<_> = (leaders.iter().take(MAX_LIST_ROWS))
        .map(|observed| format!("leader {} from {} s", observed.leader, observed.second))
        .collect();
    let results = report.scenario.results.as_ref().map_or(String::new(), |_| {
        format!(
            "results after their receipts: p50 {:.0} ms, p99 {:.0} ms",
            group.result_p50_ms, group.result_p99_ms
        )
    });
    [summary, artifacts, results, leaders.join(", "), sanctions.join(", "), counters.join(", ")]
        .into_iter()
        .filter(|line| !line.is_empty())
}

/// Returns a table with one row per labelled summary.
fn create_target_table<'a>(summaries: impl IntoIterator<Item = (String, &'a TargetSummary)>) -> Table {
    let headers = vec![
        "run",
        "verdict",
        "p99 ms",
        "near",
        "entry",
        "located",
        "entry",
        "of control",
        "saved",
        "unsaved",
        "late s",
        "hostile replaced",
        "honest replaced",
    ];
    let create_row = |(label, summary): (String, &TargetSummary)| {
        let [near, located] = [summary.near, summary.located];
        let ratios = [
            near.map(|ratios| ratios.group),
            near.map(|ratios| ratios.worst_entry),
            located.map(|ratios| ratios.group),
            located.map(|ratios| ratios.worst_entry),
            summary.get_scenario_ratios().and_then(|ratios| ratios.of_control),
            summary.throughput_ratio,
        ];
        let cells = [label, summary.verdict.to_string(), format!("{:.0}", summary.p99_ms)];
        let counts = [
            summary.unsaved_count.to_string(),
            format_number(summary.get_late_s()),
            summary.replaced_hostile_leader_count.to_string(),
            summary.replaced_honest_leader_count.to_string(),
        ];
        cells.into_iter().chain(ratios.map(format_number)).chain(counts).collect()
    };
    Table {
        title: "Targets",
        note: "only messages for honest entry replicas, outside faults, overloads and their recovery times",
        headers,
        text_column_count: 2,
        rows: summaries.into_iter().map(create_row).collect(),
    }
}

pub(super) fn create_tables(report: &Report) -> Vec<Table> {
    let create_table = |title, text_headers: &[&'static str], number_headers: &[&'static str]| Table {
        title,
        note: "",
        headers: [text_headers, number_headers].concat(),
        text_column_count: text_headers.len(),
        rows: Vec::new(),
    };
    let mut figures = create_table("Figures", &["run", "window"], &FIGURE_HEADERS);
    figures.note =
        "including the times of faults; inf means that the message at that percentile was never saved";
    let mut ratios = create_table(
        "Ratios",
        &["run", "comparison"],
        &["p99 ms", "reference", "p99", "of control", "throughput", "CPU", "bytes"],
    );
    let mut groups =
        create_table("Groups", &["run", "window", "figure"], &["all", "median", "worst", "worst entry"]);
    let mut hosts = create_table("Hosts", &["run", "window", "figure"], &["mean", "median", "worst"]);
    let mut faults = create_table(
        "Faults",
        &["run", "fault", "replicas"],
        &["start s", "end s", "gap ms", "recovery s", "asserted"],
    );
    let mut details = create_table("Details", &["run", "detail"], &[]);
    for (kind, run) in &report.runs {
        figures.rows.push(format_figures(vec![kind.to_string(), "all".into()], &run.figures));
        for window in run.windows.iter().filter(|_| !report.scenario.windows.is_empty()) {
            figures.rows.push(format_figures(vec![kind.to_string(), window.name.clone()], &window.figures));
        }
        if run.groups.len() > 1 {
            groups
                .rows
                .extend(summarize_groups(run).into_iter().map(|row| [vec![kind.to_string()], row].concat()));
        }
        details.rows.push(vec![kind.to_string(), describe_machine(run)]);
        if run.machine.host_count > 1 {
            hosts
                .rows
                .extend(summarize_hosts(run).into_iter().map(|row| [vec![kind.to_string()], row].concat()));
        }
    }
    for (label, group) in select_groups(report) {
        if report.scenario.groups > 1 {
            figures.rows.push(format_figures(vec![label.clone(), "all".into()], &group.figures));
        }
        ratios.rows.extend(group.comparisons.iter().map(|comparison| {
            vec![
                label.clone(),
                comparison.name.clone(),
                format!("{:.1}", comparison.p99_ms),
                format!("{:.1}", comparison.reference_p99_ms),
                format!("{:.2}", comparison.p99_ratio),
                format_number(comparison.control_ratio),
                format!("{:.3}", comparison.throughput_ratio),
                format!("{:.2}", comparison.cpu_ratio),
                format!("{:.2}", comparison.sent_bytes_ratio),
            ]
        }));
        faults.rows.extend(group.disturbances.iter().map(|disturbance| {
            let ids: Vec<_> = disturbance.replicas.iter().map(ToString::to_string).collect();
            vec![
                label.clone(),
                disturbance.description.clone(),
                if ids.len() > 5 { format!("{} members", ids.len()) } else { ids.join(",") },
                format!("{:.1}", disturbance.start_s),
                format!("{:.1}", disturbance.end_s),
                disturbance.longest_receipt_gap_ms.to_string(),
                disturbance.recovery_s.map_or("-".into(), |recovery_s| recovery_s.to_string()),
                if disturbance.is_recovery_checked && report.scenario.expect.check_performance {
                    "yes"
                } else {
                    "no"
                }
                .into(),
            ]
        }));
        details.rows.extend(describe_group(report, group).map(|line| vec![label.clone(), line]));
    }
    let targets =
        create_target_table(select_groups(report).into_iter().map(|(label, group)| (label, &group.targets)));
    [figures, groups, hosts, ratios, targets, faults, details]
        .into_iter()
        .filter(|table| !table.rows.is_empty())
        .collect()
}

/// Returns one line per violation and per cause of an invalid run, or one line that says there is none.
pub(super) fn create_verdict_lines(report: &Report) -> Vec<String> {
    let invalid_lines = (report.runs.iter()).flat_map(|(kind, run)| {
        run.invalid_causes.iter().map(move |cause| format!("INVALID {kind}: {cause}"))
    });
    // A long list is cut, so the violations that do not depend on timing come first.
    let mut violations: Vec<_> = report.violations.iter().collect();
    violations.sort_by_key(|violation| match violation.promise {
        Promise::Durability => 0,
        Promise::Accountability | Promise::Resources => 1,
        Promise::Overload | Promise::Expectation => 2,
        Promise::Performance => 3,
    });
    let violation_lines = violations.iter().map(|violation| {
        format!(
            "VIOLATION {}, group {}, {:?}: {}",
            violation.run, violation.group, violation.promise, violation.message
        )
    });
    let mut lines = Vec::new();
    for mut list in [invalid_lines.collect::<Vec<_>>(), violation_lines.collect()] {
        if list.len() > MAX_LIST_ROWS {
            let omitted_count = list.drain(MAX_LIST_ROWS..).count();
            list.push(format!("and {omitted_count} more in the JSON report"));
        }
        lines.extend(list);
    }
    if violations.len() > MAX_LIST_ROWS {
        let mut counts = BTreeMap::<_, usize>::new();
        violations.iter().for_each(|violation| *counts.entry(violation.promise).or_default() += 1);
        lines.push(format!("Violations by promise: {counts:?}"));
    }
    lines.push(match (report.is_valid(), violations.len()) {
        (false, _) => "Invalid: the measurement shows neither a pass nor a failure.".into(),
        (true, 0) => "Passed: no violations.".into(),
        (true, 1) => "Failed: 1 violation.".into(),
        (true, count) => format!("Failed: {count} violations."),
    });
    lines
}

/// Returns the lines of `table`, each with its line break.
fn render_table(table: &Table) -> String {
    let headers: Vec<_> = table.headers.iter().map(ToString::to_string).collect();
    let rows: Vec<_> = [&headers].into_iter().chain(&table.rows).collect();
    let get_width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let render_row = |row: &&Vec<String>| {
        let cells = row.iter().enumerate().map(|(column, cell)| match column < table.text_column_count {
            true => format!("{cell:<0$}", get_width(column)),
            false => format!("{cell:>0$}", get_width(column)),
        });
        cells.collect::<Vec<_>>().join("  ").trim_end().to_string() + "\n"
    };
    rows.iter().map(render_row).collect()
}

pub fn render_summaries<'a>(summaries: impl IntoIterator<Item = (String, &'a TargetSummary)>) -> String {
    render_table(&create_target_table(summaries))
}

pub fn render_text(report: &Report) -> String {
    let tables = create_tables(report);
    tables.iter().map(render_table).chain(create_verdict_lines(report)).collect::<Vec<_>>().join("\n")
}
