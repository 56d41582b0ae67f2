//! `doctor`: samples the members' views, and reports what blocks progress and who misbehaves.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::ensure;
use stockade_client::{Client, ClientConfig};

use super::{
    REQUEST_TIMEOUT, Verdict, Views, collect_views,
    group::{Diagnosis, diagnose_group},
    progress::measure_progress,
};
use crate::{
    client::{TlsOptions, parse_seconds, query_groups},
    options::GroupsOption,
    output::OutputFormat,
};

/// An idle group makes one block per second, so a shorter observation does not show a stall.
const MIN_STALL_DURATION: Duration = Duration::from_secs(3);
/// Beyond `--interval-s`. It covers a name lookup that waits 5 s for its first server, and the measurement after it.
const MAX_EXTRA_DURATION: Duration = Duration::from_secs(12);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Report what blocks progress, how many votes are spare, and which members are likely attackers
///
/// Asks every member twice and compares their views. A finding about a member is confirmed only if f + 1 other members
/// report it. Exits with status 1 if a group cannot save messages.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade doctor --group groups/*.toml")]
pub struct DoctorArguments {
    #[command(flatten)]
    groups: GroupsOption,
    /// Time between the two rounds; without a new block, the second is repeated until f + 1 members were observed for 3 s
    #[arg(long, value_name = "S", default_value = "3", value_parser = parse_seconds)]
    interval_s: Duration,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

async fn examine_group(client: Client, interval: Duration) -> Diagnosis {
    let diagnosis = observe_group(&client, interval).await;
    // A group that lost its quorum during the first observation makes no block in the second.
    if diagnosis.progress.is_margin_refuted { observe_group(&client, interval).await } else { diagnosis }
}

async fn observe_group(client: &Client, interval: Duration) -> Diagnosis {
    let (mut before, mut first_answer_times) = (Views::new(), BTreeMap::new());
    let (deadline, mut delay) = (Instant::now() + interval + MAX_EXTRA_DURATION, interval);
    let mut first_round_time = None;
    loop {
        let started_at = Instant::now();
        let (after, errors) = collect_views(client).await;
        let has_timed_out = started_at.elapsed() >= REQUEST_TIMEOUT;
        let membership = client.get_epochs().get_newest().clone();
        let witness_count = membership.thresholds.one_honest;
        // An unchanged height is a measurement only after `MIN_STALL_DURATION`.
        let is_old = |time: &Instant| started_at.saturating_duration_since(*time) >= MIN_STALL_DURATION;
        let mut measured = before.clone();
        measured.retain(|id, view| {
            first_answer_times.get(id).is_some_and(is_old)
                || after.get(id).is_some_and(|new| new.status.height > view.status.height)
        });
        let is_unreachable =
            after.len() < witness_count && !has_timed_out && first_round_time.as_ref().is_some_and(is_old);
        if measure_progress(&measured, &after, witness_count).is_some()
            || is_unreachable
            || started_at >= deadline
        {
            let mut diagnosis = diagnose_group(&membership, &measured, &after);
            diagnosis.notes.extend(errors.into_iter().map(|(id, error)| {
                (id, format!("gave no answer: {}", error.trim_start_matches(&format!("replica {id}: "))))
            }));
            return diagnosis;
        }
        first_round_time.get_or_insert_with(Instant::now);
        for (id, view) in after {
            before.entry(id).or_insert(view);
            first_answer_times.entry(id).or_insert_with(Instant::now);
        }
        tokio::time::sleep(std::mem::replace(&mut delay, PROGRESS_POLL_INTERVAL)).await;
    }
}

pub async fn run_doctor(arguments: DoctorArguments) -> anyhow::Result<()> {
    let config = ClientConfig { request_timeout: REQUEST_TIMEOUT, ..arguments.tls.to_client_config()? };
    let examine = |_: PathBuf, client| examine_group(client, arguments.interval_s);
    let diagnoses = query_groups(&arguments.groups.groups, &config, examine).await?;
    for diagnosis in &diagnoses {
        // In a list of groups, only those that need attention get more than a line.
        let text = match (diagnoses.len(), diagnosis.verdict) {
            (1, _) => diagnosis.to_string(),
            (_, Verdict::Healthy) => diagnosis.format_headline(),
            _ => diagnosis.to_string().replace("\n\n", "\n").replace('\n', "\n  "),
        };
        arguments.format.print_result(diagnosis, text)?;
    }
    let blocked = diagnoses.iter().filter(|diagnosis| !diagnosis.progress.blockers.is_empty());
    let headlines: Vec<_> = blocked.map(Diagnosis::format_headline).collect();
    ensure!(headlines.is_empty(), "{}", headlines.join("\n"));
    Ok(())
}
