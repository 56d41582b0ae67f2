//! Runs a scenario's baseline and attack in the deterministic simulator, and compares them.
//!
//! Rationale: processing takes no simulated time, so the ratios show the protocol's share without the machine's
//! noise. Only `simulated_hosts` pay for sends and receives. The transport's quotas, other CPU, memory and clients of
//! hostile entry replicas need real processes.

mod client;
mod execution;
mod hosts;
mod outcome;
mod setup;

use std::{fmt::Write, process::ExitCode};

use anyhow::Context;
use serde::Serialize;

pub use execution::simulate_run;
pub use hosts::HostSecond;
pub use outcome::{Outcome, Second};

use crate::{
    commands::{INVALID_RUN_EXIT_CODE, ScenarioArguments, VIOLATION_EXIT_CODE},
    measurements::RunKind,
    report::{TargetSummary, Verdict, render_summaries},
    scenario::Scenario,
};

#[derive(clap::Args)]
pub struct SimulateArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Also run each stage of the attack by itself, as --set hostile.stage=N does
    #[arg(long)]
    each: bool,
    /// Also run the control, in which the hostile members are silent
    #[arg(long)]
    control: bool,
    /// Print each second's p50, p99, view and epoch
    #[arg(long)]
    timeline: bool,
    /// Omit the baseline; the ratios then refer to the first run
    #[arg(long)]
    no_baseline: bool,
    /// Run only the attack, and print the replicas' debug log
    #[arg(long, conflicts_with_all = ["each", "control"])]
    trace: bool,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Row<'a> {
    name: String,
    targets: TargetSummary,
    /// Whether the scenario's limits on bytes and sanctions hold too.
    is_within_limits: bool,
    #[serde(flatten)]
    outcome: &'a Outcome,
}

impl<'a> Row<'a> {
    fn new(
        (name, scenario, kind): (String, Scenario, RunKind),
        outcome: &'a Outcome,
        baseline: &Outcome,
        control: Option<&Outcome>,
    ) -> Self {
        let (targets, expect) = (outcome.summarize_targets(kind, Some(baseline), control), &scenario.expect);
        let is_sanctioned = expect
            .hostile_state
            .is_none_or(|expected| outcome.hostile_states.keys().all(|&state| state >= expected));
        let is_within_bytes = (expect.max_sent_bytes_ratio)
            .is_none_or(|limit| outcome.max_sent_bytes_per_s <= limit * baseline.max_sent_bytes_per_s);
        let is_within_limits = !matches!(targets.verdict, Verdict::Missed(_))
            && (kind != RunKind::Attack || is_within_bytes && is_sanctioned);
        Self { name, targets, is_within_limits, outcome }
    }
}

fn render_rows(rows: &[Row<'_>], has_timeline: bool) -> Result<String, std::fmt::Error> {
    let mut text = render_summaries(rows.iter().map(|row| (row.name.clone(), &row.targets))) + "\n";
    for Row { name, is_within_limits, outcome, .. } in rows {
        let Outcome { p50_ms, view, repair_request_count, missing_strategies, .. } = outcome;
        let sent_mb_per_s = outcome.max_sent_bytes_per_s / 1e6;
        write!(
            text,
            "{name}: p50 {p50_ms:.0} ms; at most {sent_mb_per_s:.1} MB/s; {repair_request_count} repairs; view {view}"
        )?;
        if let Some([p50_ms, max_ms]) = outcome.large_message_ms {
            write!(text, "; large messages p50 {p50_ms:.0} ms, max {max_ms:.0} ms")?;
        }
        outcome.hostile_states.iter().try_for_each(|(state, count)| write!(text, "; {count} {state}"))?;
        if !missing_strategies.is_empty() {
            write!(text, "; INVALID: strategies {missing_strategies:?} did not take place")?;
        }
        text.push_str(if *is_within_limits { "\n" } else { "; MISS\n" });
        if !outcome.host_seconds.is_empty() {
            let measured = outcome.host_seconds.iter().filter(|second| second.is_measured);
            writeln!(text, "    mean of the seconds: {}", HostSecond::compute_mean(measured))?;
        }
        if has_timeline {
            for (second, sample) in outcome.seconds.iter().enumerate() {
                let Second { p50_ms, p99_ms, epoch, view } = sample;
                let hosts =
                    outcome.host_seconds.get(second).map_or(String::new(), |hosts| format!("; {hosts}"));
                writeln!(
                    text,
                    "    {second:4} s: p50 {p50_ms:4.0} ms, p99 {p99_ms:4.0} ms, epoch {epoch}, view {view}{hosts}"
                )?;
            }
            outcome.counters.iter().try_for_each(|(name, value)| writeln!(text, "    {name}: {value:.0}"))?;
        }
    }
    Ok(text)
}

pub fn simulate_scenario(arguments: &SimulateArguments) -> anyhow::Result<ExitCode> {
    let scenario = arguments.scenario.read_scenario()?;
    let mut runs = vec![("baseline".to_owned(), scenario.clone(), RunKind::Baseline)];
    if arguments.trace {
        let subscriber =
            tracing_subscriber::fmt().with_max_level(tracing_subscriber::filter::LevelFilter::DEBUG);
        subscriber.without_time().with_target(false).with_ansi(false).init();
    }
    if arguments.trace || (arguments.no_baseline && scenario.hostile.is_some()) {
        runs.clear();
    }
    if arguments.control {
        runs.push(("control".into(), scenario.clone(), RunKind::Control));
    }
    if scenario.hostile.is_some() || arguments.trace {
        runs.push(("attack".into(), scenario.clone(), RunKind::Attack));
    }
    for stage in (0..scenario.get_stage_starts_s().len()).filter(|_| arguments.each) {
        let mut staged = scenario.clone();
        staged.select_stage(stage)?;
        let names = staged.get_strategies().iter().map(|strategy| strategy.name.as_str());
        runs.push((
            format!("stage {stage}: {}", names.collect::<Vec<_>>().join(" + ")),
            staged,
            RunKind::Attack,
        ));
    }
    let outcomes = std::thread::scope(|scope| {
        let threads: Vec<_> = (runs.iter())
            .map(|(name, scenario, kind)| scope.spawn(|| simulate_run(scenario, *kind).context(name.clone())))
            .collect();
        let results = threads.into_iter().map(|thread| thread.join().expect("a simulation does not panic"));
        results.collect::<anyhow::Result<Vec<_>>>()
    })?;
    let control = runs.iter().position(|run| run.2 == RunKind::Control).map(|index| &outcomes[index]);
    let rows: Vec<_> = (runs.into_iter().zip(&outcomes))
        .map(|(run, outcome)| Row::new(run, outcome, &outcomes[0], control))
        .collect();
    match arguments.json {
        true => println!("{}", serde_json::to_string_pretty(&rows)?),
        false => print!("{}", render_rows(&rows, arguments.timeline)?),
    }
    Ok(if rows.iter().any(|row| !row.outcome.missing_strategies.is_empty()) {
        INVALID_RUN_EXIT_CODE.into()
    } else if rows.iter().all(|row| row.is_within_limits) {
        ExitCode::SUCCESS
    } else {
        VIOLATION_EXIT_CODE.into()
    })
}
