//! The commands that run scenarios and merge their measurements.

use std::{
    fs,
    io::Write,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, bail, ensure};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    clock::get_unix_ms,
    inventory::Inventory,
    measurements::{HostMeasurements, RunKind},
    ports::DEFAULT_BASE_PORT,
    report::{Report, render_html, render_text},
    runner::{FleetOptions, RunOptions, execute_run, get_fleet_end_s, list_files},
    scenario::{FaultKind, GroupLayout, Scenario},
};

pub(crate) const VIOLATION_EXIT_CODE: u8 = 1;
pub(crate) const INVALID_RUN_EXIT_CODE: u8 = 3;
const MEASUREMENTS_SUFFIX: &str = ".measurements.json.gz";

#[derive(clap::Args)]
pub struct ScenarioArguments {
    /// Scenario file
    scenario: PathBuf,
    /// Override a value of the scenario, such as replicas=13 or network.loss_percent=1; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

impl ScenarioArguments {
    pub(crate) fn read_scenario(&self) -> anyhow::Result<Scenario> {
        Scenario::read_from(&self.scenario, &self.overrides)
    }
}

#[derive(clap::Args)]
pub struct ReportArguments {
    /// Write the JSON report to this file, and the HTML report beside it with the extension .html
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,
    /// Print the JSON report instead of tables
    #[arg(long)]
    json: bool,
}

impl ReportArguments {
    /// Fails before a long run if the report could not be written after it.
    fn check_path(&self) -> anyhow::Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        ensure!(
            path.extension().is_none_or(|extension| extension != "html"),
            "--report {} must name the JSON file",
            path.display()
        );
        ensure!(!path.is_dir(), "--report {} is a directory", path.display());
        fs::create_dir_all(path.parent().unwrap_or(path))
            .with_context(|| format!("cannot create the directory of --report {}", path.display()))
    }

    fn write_report(&self, report: &Report) -> anyhow::Result<ExitCode> {
        let document = serde_json::to_string_pretty(report)?;
        if let Some(path) = &self.report {
            for (path, text) in
                [(path.clone(), &document), (path.with_extension("html"), &render_html(report))]
            {
                fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        writeln!(std::io::stdout(), "{}", if self.json { document } else { render_text(report) })?;
        Ok(match (report.violations.is_empty(), report.is_valid()) {
            (false, _) => VIOLATION_EXIT_CODE.into(),
            (true, false) => INVALID_RUN_EXIT_CODE.into(),
            (true, true) => ExitCode::SUCCESS,
        })
    }
}

#[derive(clap::Args)]
pub(crate) struct ProcessArguments {
    /// Keep the replicas' output in this directory
    #[arg(long, value_name = "DIRECTORY")]
    logs: Option<PathBuf>,
    /// Parent of the replicas' temporary data [default: /var/tmp, or /dev/shm for storage = "tmpfs"]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
    /// The replica binary [default: stockade beside this program]
    #[arg(long, value_name = "FILE")]
    stockade_binary: Option<PathBuf>,
    /// First of the 1,300 ports in which free ones are sought; with --inventory, each host's first port
    #[arg(long, default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
    /// Give the scenario's hostile members this many cores, and the other replicas the rest; for finding causes
    #[arg(long, value_name = "COUNT")]
    hostile_cores: Option<NonZeroUsize>,
}

impl ProcessArguments {
    pub(crate) fn to_options(&self) -> anyhow::Result<RunOptions> {
        let testbed_binary = std::env::current_exe()?;
        let stockade_binary =
            self.stockade_binary.clone().unwrap_or_else(|| testbed_binary.with_file_name("stockade"));
        ensure!(
            stockade_binary.is_file(),
            "the replica binary {} does not exist; build it with `cargo build --release --workspace`, or pass --stockade-binary",
            stockade_binary.display()
        );
        Ok(RunOptions {
            previous_binary: None,
            testbed_binary,
            stockade_binary: std::path::absolute(stockade_binary)?,
            work_directory: self.work_directory.clone(),
            records_directory: None,
            logs_directory: self.logs.clone(),
            has_timeline: false,
            base_port: self.base_port,
            hostile_core_count: self.hostile_cores,
            fleet: None,
        })
    }
}

/// Run a scenario with real replica processes and check the promises
#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 passed, 1 violation, 2 error, 3 invalid run.\n\nExample:\n  \
    stockade-testbed run scenarios/wan40.toml --set replicas=13 --runs baseline,attack --report wan13.json")]
pub struct RunArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    #[command(flatten)]
    report: ReportArguments,
    /// Runs to carry out; a scenario without hostile members has only baseline
    #[arg(long, value_delimiter = ',', default_value = "baseline,attack,control")]
    runs: Vec<RunKind>,
    /// Write the records for an independent checker to this directory
    #[arg(long, value_name = "DIRECTORY")]
    records: Option<PathBuf>,
    /// Time the steps of blocks and messages, for summarize_timeline.py
    #[arg(long, requires = "output_directory", conflicts_with = "previous_binary")]
    timeline: bool,
    #[command(flatten)]
    processes: ProcessArguments,
    /// The replica binary of an earlier release, which runs until the scenario's upgrade fault
    #[arg(long, value_name = "FILE")]
    previous_binary: Option<PathBuf>,
    /// Run only this host's share, with the hosts in this file: one "NAME [ADDRESS [REGION]]" per line
    #[arg(long, value_name = "FILE", requires_all = ["host", "start_at_unix_ms", "output_directory"], conflicts_with_all = ["report", "json", "records"])]
    inventory: Option<PathBuf>,
    /// This host's name in the inventory
    #[arg(long, value_name = "NAME", requires = "inventory")]
    host: Option<String>,
    /// When the first run's load starts on all hosts
    #[arg(long, value_name = "MILLISECONDS", requires = "inventory")]
    start_at_unix_ms: Option<u64>,
    /// Write this host's measurements, the input of `merge`, to this directory
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

pub fn run_scenario(arguments: &RunArguments) -> anyhow::Result<ExitCode> {
    let scenario = arguments.scenario.read_scenario()?;
    arguments.report.check_path()?;
    let mut kinds = vec![RunKind::Baseline, RunKind::Attack, RunKind::Control];
    kinds.retain(|kind| match kind {
        RunKind::Baseline => true,
        RunKind::Attack => scenario.hostile.is_some(),
        RunKind::Control => scenario.hostile.as_ref().is_some_and(|hostile| hostile.has_control),
    });
    let available_names: Vec<_> = kinds.iter().map(ToString::to_string).collect();
    kinds.retain(|kind| arguments.runs.contains(kind));
    ensure!(!kinds.is_empty(), "--runs selects none of the scenario's runs: {}", available_names.join(", "));
    let has_upgrade = scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Upgrade { .. }));
    ensure!(
        has_upgrade == arguments.previous_binary.is_some(),
        "--previous-binary and a fault of kind \"upgrade\" must be given together"
    );
    ensure!(
        !(arguments.timeline && scenario.has_service()),
        "--timeline does not support a scenario with [artifacts] or [results]"
    );
    if let Some(directory) = &arguments.output_directory {
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let options = RunOptions {
        has_timeline: arguments.timeline,
        previous_binary: arguments.previous_binary.as_ref().map(std::path::absolute).transpose()?,
        records_directory: arguments.records.clone(),
        ..arguments.processes.to_options()?
    };
    let execute_runs = async {
        let RunArguments {
            inventory: Some(path),
            host: Some(host),
            start_at_unix_ms: Some(start_unix_ms),
            output_directory: Some(directory),
            ..
        } = arguments
        else {
            let mut hosts = Vec::new();
            for &kind in &kinds {
                hosts.push(
                    execute_run(&scenario, kind, &options).await.with_context(|| format!("{kind} run"))?,
                );
            }
            if let Some(directory) = &arguments.output_directory {
                hosts.iter().try_for_each(|host| write_measurements(directory, host))?;
            }
            return arguments.report.write_report(&Report::create(&scenario, hosts)?);
        };
        let inventory = Inventory::read_from(path)?;
        let fleet = FleetOptions {
            inventory,
            host: host.clone(),
            start_unix_ms: *start_unix_ms,
            output_directory: directory.clone(),
        };
        run_host_share(&scenario, &kinds, &options, &fleet).await.map(|()| ExitCode::SUCCESS)
    };
    run_until_signal(execute_runs)
}

/// Dropping `execute_runs` ends its processes.
pub(crate) fn run_until_signal<T>(
    execute_runs: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let [interrupt, terminate, hangup] =
            [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
        let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
        tokio::select! {
            result = execute_runs => result,
            _ = interrupt.recv() => bail!("interrupted by SIGINT"),
            _ = terminate.recv() => bail!("interrupted by SIGTERM"),
            _ = hangup.recv() => bail!("interrupted by SIGHUP"),
        }
    })
}

/// All hosts follow the same timetable, so none waits for another.
async fn run_host_share(
    scenario: &Scenario,
    kinds: &[RunKind],
    options: &RunOptions,
    first: &FleetOptions,
) -> anyhow::Result<()> {
    let end_ms = (get_fleet_end_s(scenario) * 1000.0) as u64;
    let period_ms = end_ms + (scenario.startup_s * 1000.0) as u64;
    let (now_ms, last_start_ms) =
        (get_unix_ms(), first.start_unix_ms.saturating_add((kinds.len() as u64 - 1) * period_ms));
    ensure!(
        first.start_unix_ms < now_ms + 86_400_000 && now_ms < last_start_ms + end_ms,
        "--start-at-unix-ms {} is over a day ahead, or its runs have ended; the time is {now_ms}",
        first.start_unix_ms
    );
    eprintln!(
        "the last run ends at Unix time {} ms; [network] delays and losses are not emulated",
        last_start_ms + end_ms
    );
    for (&kind, index) in kinds.iter().zip(0..) {
        let fleet = FleetOptions { start_unix_ms: first.start_unix_ms + index * period_ms, ..first.clone() };
        if fleet.start_unix_ms + end_ms <= get_unix_ms() {
            continue;
        }
        let options = RunOptions { fleet: Some(fleet.clone()), ..options.clone() };
        let measurements =
            execute_run(scenario, kind, &options).await.with_context(|| format!("{kind} run"))?;
        write_measurements(&fleet.output_directory, &measurements)?;
        if fleet.get_resume_directory().exists() {
            fs::remove_dir_all(fleet.get_resume_directory())?;
        }
    }
    Ok(())
}

/// Check the measurements of all hosts together, and report the median and the worst group
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  stockade-testbed merge scenarios/fleet_local.toml collected/ --report fleet.json"
)]
pub struct MergeArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Holds the hosts' output directories, at any depth
    directory: PathBuf,
    #[command(flatten)]
    report: ReportArguments,
}

fn write_measurements(directory: &Path, measurements: &HostMeasurements) -> anyhow::Result<()> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
    encoder.write_all(&serde_json::to_vec(measurements)?)?;
    // `merge` never finds an incomplete file.
    let path = directory.join(format!("{}-{}{MEASUREMENTS_SUFFIX}", measurements.host, measurements.run));
    fs::write(path.with_extension("new"), encoder.finish()?)?;
    Ok(fs::rename(path.with_extension("new"), path)?)
}

fn read_measurements(path: &Path) -> anyhow::Result<HostMeasurements> {
    Ok(serde_json::from_str(&std::io::read_to_string(GzDecoder::new(fs::File::open(path)?))?)?)
}

pub fn merge_measurements(arguments: &MergeArguments) -> anyhow::Result<ExitCode> {
    let (scenario, directory) = (arguments.scenario.read_scenario()?, arguments.directory.display());
    arguments.report.check_path()?;
    let mut paths = list_files(&arguments.directory).with_context(|| format!("cannot read {directory}"))?;
    paths.retain(|path| path.to_string_lossy().ends_with(MEASUREMENTS_SUFFIX));
    ensure!(!paths.is_empty(), "{directory} has no file whose name ends in {MEASUREMENTS_SUFFIX}");
    let hosts = paths
        .iter()
        .map(|path| read_measurements(path).with_context(|| format!("cannot read {}", path.display())));
    arguments.report.write_report(&Report::create(&scenario, hosts.collect::<Result<_, _>>()?)?)
}

/// Print each member's host, port and role as JSON lines
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  stockade-testbed placement scenarios/fleet_local.toml --inventory hosts.txt"
)]
pub struct PlacementArguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// One "NAME [ADDRESS [REGION]]" per line
    #[arg(long, value_name = "FILE")]
    inventory: PathBuf,
    /// Each host's first port
    #[arg(long, default_value_t = DEFAULT_BASE_PORT)]
    base_port: u16,
}

pub fn print_placement(arguments: &PlacementArguments) -> anyhow::Result<()> {
    let scenario = arguments.scenario.read_scenario()?;
    let groups =
        Inventory::read_from(&arguments.inventory)?.assign_members(&scenario, arguments.base_port)?;
    for (group, members) in groups.iter().enumerate() {
        let locations = members.iter().map(|member| (member.host.region.clone(), member.host.name.clone()));
        let layout = GroupLayout::new(&scenario, group, Some(locations.collect()))?;
        for (replica, member) in layout.members.iter().zip(members) {
            let line = serde_json::json!({
                "group": group,
                "replica": replica,
                "host": member.host.name,
                "region": member.host.region,
                "port": member.port,
                "is_hostile": layout.hostile.contains(replica),
                "is_first_leader": layout.leader_order[0] == replica,
            });
            writeln!(std::io::stdout(), "{line}")?;
        }
    }
    Ok(())
}
