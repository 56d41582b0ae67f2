//! `load`, and the measurement that it shares with `dev`.
//!
//! Invariant: `saved_per_s` counts only receipts that arrive while load is offered, so a backlog that drains
//! afterwards does not raise it.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use stockade_client::{
    Client,
    load::{ConstantLoad, LoadReport, MessageOutcome, start_load},
};
use stockade_types::MAX_PAYLOAD_BYTES;

use crate::{
    client::{ClientOptions, StopSignals, parse_seconds},
    options::parse_rate,
    output::{OutputFormat, print_progress},
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Workload {
    /// Seconds to run [default: until Ctrl-C]
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    pub duration_s: Option<Duration>,
    /// Size of each payload
    #[arg(long, value_name = "B", default_value_t = 512)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=MAX_PAYLOAD_BYTES as u64))]
    pub payload_bytes: u64,
    /// The entry replica of rank k gets a share proportional to 1/k^X; 0 is uniform
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = parse_exponent)]
    pub zipf_exponent: f64,
    /// Determines the ranks and each message's entry replica
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub seed: u64,
}

fn parse_exponent(text: &str) -> anyhow::Result<f64> {
    let exponent = text.parse()?;
    ensure!((0.0..=100.0).contains(&exponent), "expected 0 to 100");
    Ok(exponent)
}

/// Submit messages at a fixed rate, whatever the group's speed, and report throughput and latency
///
/// Latency runs from a message's scheduled time to its verified receipt. Exits with status 1 if a message ends
/// with any error other than busy.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade load --group group.toml --rate 4000 --duration-s 30")]
pub struct LoadArguments {
    /// Messages per second
    #[arg(long, value_name = "R", value_parser = parse_rate)]
    rate: f64,
    #[command(flatten)]
    workload: Workload,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_load(arguments: LoadArguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client(|_| {})?;
    // This also fails at once if the group is unreachable or is another group.
    client.refresh_epochs().await?;
    let mut signals = StopSignals::install()?;
    let report =
        measure_load(&client, arguments.rate, &arguments.workload, &mut signals, |_| {}, |_| {}).await?;
    arguments.format.print_result(&report, format_report(&report))?;
    check_report(&report)
}

/// Offers the load and prints a line of progress each second. A first signal stops offering, and a second one
/// stops waiting for pending messages.
///
/// `handle_progress` runs before each line and when offering ends; its argument says whether offering has ended.
pub async fn measure_load(
    client: &Client,
    rate_per_s: f64,
    workload: &Workload,
    signals: &mut StopSignals,
    handle_outcome: impl Fn(&MessageOutcome) + Send + Sync + 'static,
    mut handle_progress: impl FnMut(bool),
) -> anyhow::Result<LoadReport> {
    let load = ConstantLoad {
        rate_per_s,
        duration: workload.duration_s.unwrap_or(Duration::MAX),
        payload_bytes: workload.payload_bytes as usize,
        zipf_exponent: Some(workload.zipf_exponent),
        seed: workload.seed,
    };
    let run =
        start_load(client, load.into_schedule(client.get_epochs().get_newest().members), handle_outcome);
    let started_at = run.get_start_time();
    let mut ticks = tokio::time::interval_at((started_at + PROGRESS_INTERVAL).into(), PROGRESS_INTERVAL);
    let print_interval = || print_progress(format_interval(started_at, &run.take_interval()));
    let end = tokio::time::sleep(load.duration.saturating_sub(started_at.elapsed()));
    tokio::pin!(end);
    loop {
        tokio::select! {
            biased;
            () = signals.wait_for_signal() => break run.stop_offering(),
            _ = ticks.tick() => (handle_progress(false), print_interval()),
            () = &mut end => break,
        };
    }
    let (saved_count, duration_s) = (run.get_total().saved_count, started_at.elapsed().as_secs_f64());
    handle_progress(true);
    loop {
        tokio::select! {
            report = run.wait_until_finished() => {
                return Ok(LoadReport { duration_s, saved_per_s: saved_count as f64 / duration_s, ..report });
            }
            _ = ticks.tick() => print_interval(),
            () = signals.wait_for_signal() => bail!("interrupted with {} messages pending", run.get_total().pending_count),
        }
    }
}

pub fn check_report(report: &LoadReport) -> anyhow::Result<()> {
    let LoadReport { failed_count, offered_count, first_error, .. } = report;
    ensure!(
        *failed_count == 0,
        "{failed_count} of {offered_count} messages failed, the first with: {}",
        first_error.as_deref().unwrap_or_default()
    );
    Ok(())
}

fn format_interval(started_at: Instant, report: &LoadReport) -> String {
    let LoadReport { saved_per_s, p50_ms, p99_ms, busy_count, failed_count, pending_count, .. } = report;
    format!(
        "{:5.0} s  {saved_per_s:7.0} saved/s  p50 {p50_ms:6.1} ms  p99 {p99_ms:6.1} ms  \
         busy {busy_count}  failed {failed_count}  pending {pending_count}",
        started_at.elapsed().as_secs_f64()
    )
}

pub fn format_report(report: &LoadReport) -> String {
    let LoadReport { duration_s, offered_count, saved_count, busy_count, failed_count, .. } = report;
    let LoadReport { saved_per_s, p50_ms, p99_ms, max_ms, saved_p50_ms, saved_p99_ms, .. } = report;
    let mut text = format!(
        "Offered {offered_count} messages in {duration_s:.1} s: {saved_count} saved, {busy_count} busy, {failed_count} failed\n\
         {saved_per_s:.0} saved/s, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms"
    );
    if *busy_count > 0 {
        text += &format!("\nTime until busy: p99 {:.1} ms", report.busy_p99_ms);
    }
    if saved_count < offered_count {
        text += &format!("\nSaved messages alone: p50 {saved_p50_ms:.1} ms, p99 {saved_p99_ms:.1} ms");
    }
    text
}
