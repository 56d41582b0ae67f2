//! Runs every scenario of the targets under attack, and prints one line for each stage, group size and loss rate.
//!
//! Invariant: a row's limits are those of its [`Target`], whatever the scenario file states.

use std::{num::NonZeroUsize, path::PathBuf, process::ExitCode};

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::{
    commands::{INVALID_RUN_EXIT_CODE, ProcessArguments, VIOLATION_EXIT_CODE, run_until_signal},
    measurements::{HostMeasurements, Promise, RunKind},
    parallel::map_in_parallel,
    report::{Report, TargetSummary, Verdict, render_summaries},
    runner::{RunOptions, execute_run},
    scenario::Scenario,
    simulation::simulate_run,
};

#[derive(Clone, Copy, PartialEq)]
enum Target {
    /// Flooding, withholding and complaint abuse.
    Flood,
    Filler,
    HostileLeader,
    /// Uneven regions, mixed sizes and bursts. The file has the limit, which refers to the control.
    Uneven,
    /// No honest leader is replaced while all members are honest.
    AllHonest,
}

const SCENARIOS: &[(Target, &[&str])] = &[
    (Target::Flood, &["advert_flood", "withholding", "complaint_abuse"]),
    (Target::Filler, &["filler", "growing_filler"]),
    (
        Target::HostileLeader,
        &[
            "throttling_leader",
            "false_distance",
            "starving_leader",
            "delayed_proposals",
            "leaders_in_turn",
            "filler_with_leader",
            "slow_leader",
            "selective_leader",
            "tolerated_leader",
        ],
    ),
    (
        Target::Uneven,
        &[
            "throttling_leader_uneven",
            "false_distance_uneven",
            "starving_leader_uneven",
            "delayed_proposals_uneven",
            "leaders_in_turn_uneven",
            "filler_with_leader_uneven",
            "growing_filler_uneven",
        ],
    ),
    (Target::AllHonest, &["burst", "large_messages", "overload", "low_loss"]),
];

impl Target {
    fn get_overrides(self) -> &'static [&'static str] {
        match self {
            Self::Flood => &["expect.max_p99_ratio=1.15"],
            Self::Filler => &["expect.max_p99_ratio=1.15", "expect.min_throughput_ratio=1"],
            Self::HostileLeader => &["expect.max_p99_ratio=1.2", "load.charges_failover=false"],
            Self::Uneven | Self::AllHonest => &[],
        }
    }
}

/// Run the scenarios of the targets under attack, and print one line for each
#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 all targets met, 1 a miss, 2 error, 3 invalid run.\n\nExample:\n  \
    stockade-testbed table --replicas 13 --loss-percent 0 --only leader --max-duration-s 60")]
pub struct TableArguments {
    /// Group sizes
    #[arg(long, value_delimiter = ',', default_value = "13,40")]
    replicas: Vec<usize>,
    /// Loss rates
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    loss_percent: Vec<f64>,
    /// Run only the scenarios whose name contains one of these
    #[arg(long, value_delimiter = ',', value_name = "TEXT")]
    only: Vec<String>,
    /// Shorten longer scenarios: cut those with one onset, and scale the times of the others
    #[arg(long, default_value_t = 135, value_parser = clap::value_parser!(u32).range(10..))]
    max_duration_s: u32,
    /// Override a value of every scenario; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Holds the scenario files
    #[arg(long, default_value = "scenarios", value_name = "DIRECTORY")]
    scenario_directory: PathBuf,
    /// Run real processes, one run at a time, instead of the simulator
    #[arg(long)]
    real: bool,
    /// Simulations that run at once
    #[arg(long, default_value = "4", conflicts_with = "real")]
    threads: NonZeroUsize,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    processes: ProcessArguments,
}

/// One scenario at one group size and loss rate. Its stages share the baseline and the control.
struct Case {
    scenario: Scenario,
    /// Empty if only the baseline runs.
    stages: Vec<Scenario>,
}

#[derive(Serialize)]
struct Row {
    scenario: String,
    stage: Option<usize>,
    replicas: usize,
    loss_percent: f64,
    #[serde(flatten)]
    targets: TargetSummary,
    invalid_causes: Vec<String>,
    /// Of the promises other than performance. A simulation fails instead.
    violations: Vec<String>,
}

impl Row {
    fn new(scenario: &Scenario, targets: TargetSummary, invalid_causes: Vec<String>) -> Self {
        let row = Self {
            scenario: scenario.name.clone(),
            stage: scenario.hostile.as_ref().and_then(|hostile| hostile.stage),
            replicas: scenario.get_member_count(0),
            loss_percent: scenario.network.loss_percent,
            targets,
            invalid_causes,
            violations: Vec::new(),
        };
        eprintln!("{}: {}", row.get_label(), row.targets.verdict);
        row
    }

    fn get_label(&self) -> String {
        let stage = self.stage.map_or(String::new(), |stage| format!("/{stage}"));
        format!("{}{stage} n={} loss={}%", self.scenario, self.replicas, self.loss_percent)
    }
}

impl TableArguments {
    fn read_case(&self, target: Target, name: &str, setting: &[String]) -> anyhow::Result<Case> {
        let path = self.scenario_directory.join(format!("{name}.toml"));
        let mut overrides: Vec<_> = target.get_overrides().iter().map(ToString::to_string).collect();
        overrides.extend(setting.iter().chain(&self.overrides).cloned());
        let (full, max_duration_s) =
            (Scenario::read_from(&path, &overrides)?, f64::from(self.max_duration_s));
        let has_stages = full.hostile.as_ref().is_some_and(|hostile| hostile.stage.is_some());
        let stage_count = full.get_stage_starts_s().len();
        if full.duration_s > max_duration_s {
            let has_one_onset = (has_stages || stage_count == 1)
                && full.windows.is_empty()
                && full.faults.is_empty()
                && full.load.phases.iter().all(|phase| phase.start_s < max_duration_s);
            overrides.push(match has_one_onset {
                true => format!("duration_s={max_duration_s}"),
                false => format!("time_scale={}", max_duration_s / full.duration_s),
            });
        }
        let read_stage = |stage| {
            Scenario::read_from(&path, &[&overrides[..], &[format!("hostile.stage={stage}")]].concat())
        };
        let scenario = Scenario::read_from(&path, &overrides)?;
        let stages = match target {
            Target::AllHonest => Vec::new(),
            _ if has_stages => (0..stage_count).map(read_stage).collect::<Result<_, _>>()?,
            _ => vec![scenario.clone()],
        };
        Ok(Case { scenario, stages })
    }

    fn list_cases(&self) -> anyhow::Result<Vec<Case>> {
        let names =
            SCENARIOS.iter().flat_map(|&(target, names)| names.iter().map(move |name| (target, name)));
        let mut cases = Vec::new();
        for (target, name) in
            names.filter(|(_, name)| self.only.is_empty() || self.only.iter().any(|text| name.contains(text)))
        {
            for member_count in &self.replicas {
                for loss_percent in &self.loss_percent {
                    let setting =
                        [format!("replicas={member_count}"), format!("network.loss_percent={loss_percent}")];
                    cases.push(self.read_case(target, name, &setting)?);
                }
            }
        }
        ensure!(!cases.is_empty(), "--only {} matches no scenario of the table", self.only.join(","));
        Ok(cases)
    }
}

fn simulate_case(case: &Case) -> anyhow::Result<Vec<Row>> {
    let baseline = simulate_run(&case.scenario, RunKind::Baseline)?;
    if case.stages.is_empty() {
        let targets = baseline.summarize_targets(RunKind::Baseline, None, None);
        return Ok(vec![Row::new(&case.scenario, targets, Vec::new())]);
    }
    let control = simulate_run(&case.scenario, RunKind::Control)?;
    let simulate_stage = |stage| {
        let attack = simulate_run(stage, RunKind::Attack)?;
        let causes =
            attack.missing_strategies.iter().map(|index| format!("strategy {index} did not take place"));
        Ok(Row::new(
            stage,
            attack.summarize_targets(RunKind::Attack, Some(&baseline), Some(&control)),
            causes.collect(),
        ))
    };
    case.stages.iter().map(simulate_stage).collect()
}

/// The last of `runs` is the row's. The others may be of another stage.
fn report_runs(scenario: &Scenario, runs: &[&HostMeasurements]) -> anyhow::Result<Row> {
    let scenario_digest = scenario.compute_digest();
    let hosts = runs.iter().map(|&run| HostMeasurements { scenario_digest, ..run.clone() });
    let report = Report::create(scenario, hosts.collect())?;
    let causes = (report.runs.iter())
        .flat_map(|(kind, run)| run.invalid_causes.iter().map(move |cause| format!("{kind}: {cause}")));
    let targets = report.runs[&runs[runs.len() - 1].run].groups[0].targets.clone();
    let violations = (report.violations.iter())
        .filter(|violation| !matches!(violation.promise, Promise::Performance | Promise::Expectation))
        .map(|violation| format!("{}, {:?}: {}", violation.run, violation.promise, violation.message));
    Ok(Row { violations: violations.collect(), ..Row::new(scenario, targets, causes.collect()) })
}

async fn execute_cases(cases: &[Case], options: &RunOptions) -> anyhow::Result<Vec<Row>> {
    let mut rows = Vec::new();
    for Case { scenario, stages } in cases {
        let baseline = execute_run(scenario, RunKind::Baseline, options).await?;
        if stages.is_empty() {
            rows.push(report_runs(scenario, &[&baseline])?);
            continue;
        }
        let control = execute_run(scenario, RunKind::Control, options).await?;
        for stage in stages {
            let attack = execute_run(stage, RunKind::Attack, options).await?;
            rows.push(report_runs(stage, &[&baseline, &control, &attack])?);
        }
    }
    Ok(rows)
}

pub fn run_table(arguments: &TableArguments) -> anyhow::Result<ExitCode> {
    let cases = arguments.list_cases()?;
    let rows = if arguments.real {
        run_until_signal(execute_cases(&cases, &arguments.processes.to_options()?))?
    } else {
        let simulate = |case: &Case| simulate_case(case).context(case.scenario.name.clone());
        let results = map_in_parallel(&cases, arguments.threads, simulate).into_iter();
        results.collect::<anyhow::Result<Vec<_>>>()?.into_iter().flatten().collect()
    };
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&rows)?);
    } else {
        print!("{}", render_summaries(rows.iter().map(|row| (row.get_label(), &row.targets))));
        for row in &rows {
            row.invalid_causes.iter().for_each(|cause| println!("INVALID {}: {cause}", row.get_label()));
            row.violations.iter().for_each(|message| println!("VIOLATION {}: {message}", row.get_label()));
        }
    }
    let has_miss =
        |row: &Row| matches!(row.targets.verdict, Verdict::Missed(_)) || !row.violations.is_empty();
    Ok(if rows.iter().any(has_miss) {
        VIOLATION_EXIT_CODE.into()
    } else if rows.iter().any(|row| !row.invalid_causes.is_empty()) {
        INVALID_RUN_EXIT_CODE.into()
    } else {
        ExitCode::SUCCESS
    })
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn every_case_is_valid_and_within_the_maximum_duration() {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        for max_duration_s in ["20", "135"] {
            let words = ["table", "--scenario-directory", directory, "--max-duration-s", max_duration_s];
            let matches = TableArguments::augment_args(Command::new("table")).get_matches_from(words);
            let arguments = TableArguments::from_arg_matches(&matches).unwrap();
            let cases = arguments.list_cases().unwrap();
            assert_eq!(cases.len(), 4 * SCENARIOS.iter().map(|(_, names)| names.len()).sum::<usize>());
            for scenario in cases.iter().flat_map(|case| case.stages.iter().chain([&case.scenario])) {
                assert!(scenario.duration_s <= f64::from(arguments.max_duration_s + 1), "{}", scenario.name);
            }
        }
    }
}
