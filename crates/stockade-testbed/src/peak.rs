//! Brackets the highest load that a scenario's all-honest group sustains, and then offers twice that load.
//!
//! Each rate gets a new group. On a virtual machine, the first use of a page costs a fault in the host, which once took 37%
//! of the processor time. So the memory that a run will fill is written once before it.

use std::{
    fs::File,
    io::{self, Read},
};

use anyhow::{Context, ensure};
use nix::sys::memfd::{MFdFlags, memfd_create};
use procfs::{Current, Meminfo};
use serde::Serialize;

use crate::{
    commands::{ProcessArguments, ScenarioArguments, run_until_signal},
    measurements::{Promise, RunKind},
    parallel::map_in_parallel,
    report::Report,
    runner::{RunOptions, execute_run},
    scenario::Scenario,
};

/// The step between rates until one is sustained and one is not.
const GROWTH_FACTOR: f64 = 1.5;
const MAX_TRIAL_COUNT: usize = 12;
/// Throughput under overload is measured in every interval of this many seconds.
const THROUGHPUT_INTERVAL_S: usize = 5;
/// What a replica stores and remembers per message beside its payload.
const MESSAGE_OVERHEAD_BYTES: f64 = 200.0;
const WARM_CHUNK_BYTES: usize = 256 << 20;

/// Find the highest load that a scenario's group saves completely, within its expect.max_p99_ms
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade-testbed peak scenarios/saturation13.toml")]
pub struct PeakArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Stop once the rate that fails is within this share above the rate that is sustained
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..=100))]
    precision_percent: u8,
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    processes: ProcessArguments,
}

#[derive(Serialize)]
struct Trial {
    rate_per_s: f64,
    is_sustained: bool,
    saved_per_s: f64,
    /// The lowest mean of five consecutive seconds.
    min_saved_per_s: f64,
    p99_ms: f64,
    unsaved_count: u64,
    cpu_cores_per_replica: f64,
    invalid_causes: Vec<String>,
}

#[derive(Serialize)]
struct Peak {
    sustained_per_s: f64,
    unsustained_per_s: f64,
    /// `min_saved_per_s` at twice `sustained_per_s`, divided by `sustained_per_s`.
    overload_share: f64,
    trials: Vec<Trial>,
}

/// Writes as much memory as the run's logs will take, and frees it. It leaves a quarter of the available memory alone.
fn warm_memory(scenario: &Scenario) -> anyhow::Result<()> {
    let sizes = || scenario.load.sizes.iter();
    let payload_bytes = sizes().map(|size| size.bytes as f64 * size.weight).sum::<f64>()
        / sizes().map(|size| size.weight).sum::<f64>();
    let copy_count = scenario.load.rate_per_s * scenario.duration_s * scenario.get_member_count(0) as f64;
    let available_bytes = Meminfo::current()?.mem_available.context("/proc/meminfo has no MemAvailable")?;
    let size_bytes =
        (copy_count * (payload_bytes + MESSAGE_OVERHEAD_BYTES)).min(0.75 * available_bytes as f64);
    let chunks = vec![(); (size_bytes as usize).div_ceil(WARM_CHUNK_BYTES)];
    // Unlike the allocator, the kernel gives a deleted file's pages to other processes at once.
    let write_chunk = |(): &()| {
        let mut file = File::from(memfd_create(c"warm", MFdFlags::MFD_CLOEXEC)?);
        io::copy(&mut io::repeat(1).take(WARM_CHUNK_BYTES as u64), &mut file)?;
        io::Result::Ok(file)
    };
    let files = map_in_parallel(&chunks, std::thread::available_parallelism()?, write_chunk);
    files.into_iter().try_for_each(|file| file.map(drop)).context("cannot warm the memory")
}

async fn run_trial(scenario: &Scenario, rate_per_s: f64, options: &RunOptions) -> anyhow::Result<Trial> {
    let mut scenario = scenario.clone();
    scenario.load.rate_per_s = rate_per_s;
    warm_memory(&scenario)?;
    let report = Report::create(&scenario, vec![execute_run(&scenario, RunKind::Baseline, options).await?])?;
    if let Some(violation) =
        report.violations.iter().find(|violation| violation.promise == Promise::Durability)
    {
        anyhow::bail!("durability is violated at rate_per_s {rate_per_s}: {}", violation.message);
    }
    let (run, measured) = (&report.runs[&RunKind::Baseline], scenario.get_measured_interval());
    let bins = run.timeline.iter().filter(|bin| measured.contains(bin.interval));
    let rates: Vec<_> = bins.map(|bin| bin.figures.saved_per_s).collect();
    let means =
        rates.windows(THROUGHPUT_INTERVAL_S).map(|rates| rates.iter().sum::<f64>() / rates.len() as f64);
    let figures = &run.figures;
    let trial = Trial {
        rate_per_s,
        is_sustained: figures.unsaved_count == 0 && Some(figures.p99_ms) <= scenario.expect.max_p99_ms,
        saved_per_s: figures.saved_per_s,
        min_saved_per_s: means.reduce(f64::min).unwrap_or(figures.saved_per_s),
        p99_ms: figures.p99_ms,
        unsaved_count: figures.unsaved_count,
        cpu_cores_per_replica: figures.cpu_cores_per_replica,
        invalid_causes: run.invalid_causes.clone(),
    };
    eprintln!("{}", describe_trial(&trial));
    Ok(trial)
}

fn describe_trial(trial: &Trial) -> String {
    let Trial { rate_per_s, saved_per_s, p99_ms, unsaved_count, cpu_cores_per_replica, .. } = trial;
    let causes: String = trial.invalid_causes.iter().map(|cause| format!("; INVALID: {cause}")).collect();
    format!(
        "offered {rate_per_s:.0}/s: saved {saved_per_s:.0}/s, p99 {p99_ms:.0} ms, {unsaved_count} unsaved, \
         {cpu_cores_per_replica:.2} cores per replica{causes}"
    )
}

async fn bracket_peak(scenario: &Scenario, precision: f64, options: &RunOptions) -> anyhow::Result<Peak> {
    let (mut sustained, mut unsustained, mut trials) = (None::<f64>, None::<f64>, Vec::new());
    while trials.len() < MAX_TRIAL_COUNT {
        let rate_per_s = match (sustained, unsustained) {
            (None, None) => scenario.load.rate_per_s,
            (Some(low), None) => low * GROWTH_FACTOR,
            (None, Some(high)) => high / GROWTH_FACTOR,
            (Some(low), Some(high)) if high > low * (1.0 + precision) => (low * high).sqrt(),
            (Some(_), Some(_)) => break,
        };
        let trial = run_trial(scenario, rate_per_s.round(), options).await?;
        *(if trial.is_sustained { &mut sustained } else { &mut unsustained }) = Some(trial.rate_per_s);
        trials.push(trial);
    }
    let (sustained_per_s, unsustained_per_s) = (sustained.zip(unsustained)).with_context(|| {
        format!("{MAX_TRIAL_COUNT} runs did not bracket the peak; change load.rate_per_s")
    })?;
    let overload = run_trial(scenario, 2.0 * sustained_per_s, options).await?;
    let overload_share = overload.min_saved_per_s / sustained_per_s;
    trials.push(overload);
    Ok(Peak { sustained_per_s, unsustained_per_s, overload_share, trials })
}

pub fn find_peak(arguments: &PeakArguments) -> anyhow::Result<()> {
    let (scenario, options) = (arguments.scenario.read_scenario()?, arguments.processes.to_options()?);
    ensure!(
        scenario.expect.max_p99_ms.is_some(),
        "the scenario needs expect.max_p99_ms, which defines the peak"
    );
    let precision = f64::from(arguments.precision_percent) / 100.0;
    let peak = run_until_signal(bracket_peak(&scenario, precision, &options))?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&peak)?);
        return Ok(());
    }
    peak.trials.iter().for_each(|trial| println!("{}", describe_trial(trial)));
    println!(
        "The peak is between {:.0} and {:.0} messages/s. At twice the former, every {THROUGHPUT_INTERVAL_S} s save {:.0}% of it or more.",
        peak.sustained_per_s,
        peak.unsustained_per_s,
        100.0 * peak.overload_share
    );
    Ok(())
}
