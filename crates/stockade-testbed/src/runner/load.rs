//! Offers the scenario's load for this host's entry replicas, and records each outcome.
//!
//! Invariant: a message is attributed to the entry replica that the schedule chose, also if the client turned to
//! another, and its latency then includes the round trip to that replica. On an inventory, the network supplies that.
//! Memory: 32 bytes per index up to the greatest one that has a receipt.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Context;
use nix::sys::signal::Signal;
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::SmallRng,
};
use stockade_client::{
    Client, ClientConfig, SavedMessage, SubmitOptions,
    load::{ScheduledMessage, start_located_load},
};
use stockade_types::ReplicaId;
use tokio::{sync::mpsc, task::JoinSet};

use super::{Timeline, group::Group, lock};
use crate::{
    measurements::Promise,
    scenario::{Interval, Scenario},
};

/// Clients connect this long before the first message.
const CONNECT_LEAD_S: f64 = 0.4;
const PRELOAD_MESSAGE_BYTES: usize = 16 << 10;
const PRELOAD_WINDOW_MESSAGES: usize = 512;

pub(crate) fn compute_zipf_shares(count: usize, exponent: f64) -> Vec<f64> {
    let weights = || (1..=count).map(|rank| (rank as f64).powf(-exponent));
    let total: f64 = weights().sum();
    weights().map(|weight| weight / total).collect()
}

/// Returns Poisson arrivals from `origin_s` on, with offsets relative to it. `entries` has each entry replica's
/// share of the group's rate, and must not be empty.
pub(crate) fn create_schedule(
    scenario: &Scenario,
    entries: Vec<(ReplicaId, f64)>,
    seed: [u8; 32],
    origin_s: f64,
) -> anyhow::Result<impl Iterator<Item = ScheduledMessage> + use<>> {
    let (load, duration_s, mut random) =
        (scenario.load.clone(), scenario.duration_s, SmallRng::from_seed(seed));
    let entry_indexes = WeightedIndex::new(entries.iter().map(|&(_, share)| share))?;
    let size_indexes = WeightedIndex::new(load.sizes.iter().map(|size| size.weight))?;
    let (share, mut time_s) = (entry_indexes.total_weight(), origin_s.max(0.0));
    Ok(std::iter::from_fn(move || {
        while time_s < duration_s {
            let (rate_per_s, next_change_s) = load.get_rate_at(time_s);
            let arrival_s = time_s - (1.0 - random.random::<f64>()).ln() / (rate_per_s * share);
            // Arrivals are memoryless, so the draw starts again where the rate changes.
            time_s = arrival_s.min(next_change_s);
            if arrival_s < next_change_s.min(duration_s) {
                return Some(ScheduledMessage {
                    offset: Duration::from_secs_f64(time_s - origin_s),
                    entry: Some(entries[entry_indexes.sample(&mut random)].0),
                    payload_bytes: load.sizes[size_indexes.sample(&mut random)].bytes,
                    duplicate_count: random.random_bool(load.duplicate_percent / 100.0).into(),
                });
            }
        }
        None
    }))
}

/// Waits for the result of each saved message, and times it if it is marked as measured.
async fn read_results(
    group: Arc<Group>,
    mut saved_messages: mpsc::UnboundedReceiver<(Client, SavedMessage, bool)>,
) {
    let mut reads = JoinSet::new();
    while let Some((client, saved, is_measured)) = saved_messages.recv().await {
        let group = group.clone();
        reads.spawn(async move {
            let Some(results) = &group.run.scenario.results else { return };
            match results.time_result(&client, &saved).await {
                Err(error) => group.record_violation(Promise::Durability, error.to_string()),
                Ok(_) if !is_measured => {}
                Ok(Some(latency)) => {
                    lock(&group.measurements).result_latency.record_us(latency.as_micros() as u64)
                }
                Ok(None) => lock(&group.measurements).result_latency.record_infinite(),
            }
        });
        while reads.try_join_next().is_some() {}
    }
    reads.join_all().await;
}

/// Returns once every message has its outcome.
pub(super) async fn offer_load(group: Arc<Group>, timeline: Timeline) -> anyhow::Result<()> {
    let (scenario, entries) = (&group.run.scenario, &group.placement.layout.entries);
    let shares = entries.iter().copied().zip(compute_zipf_shares(entries.len(), scenario.load.entry_skew));
    let local_shares: Vec<_> = shares.filter(|(id, _)| group.replicas.contains_key(id)).collect();
    let client_shares: Vec<Vec<_>> = if scenario.load.has_client_per_entry || local_shares.is_empty() {
        local_shares.iter().map(|&share| vec![share]).collect()
    } else {
        let scale_shares =
            |factor: f64| local_shares.iter().map(|&(id, share)| (id, share * factor)).collect();
        compute_zipf_shares(scenario.load.client_count, scenario.load.client_skew)
            .into_iter()
            .map(scale_shares)
            .collect()
    };
    timeline.sleep_until(-CONNECT_LEAD_S).await;
    let submit_timeout = Duration::from_secs_f64(scenario.load.timeout_s);
    let config =
        ClientConfig { submit_timeout, message_lifetime: submit_timeout * 3 / 4, ..ClientConfig::default() };
    let (mut loads, (saved_sender, saved_messages)) = (Vec::new(), mpsc::unbounded_channel());
    let result_reads = tokio::spawn(read_results(group.clone(), saved_messages));
    let Interval { start_s, end_s } =
        scenario.get_attack_interval().unwrap_or(scenario.get_measured_interval());
    let read_share = scenario.results.as_ref().map_or(0.0, |results| results.read_percent / 100.0);
    for (index, shares) in client_shares.into_iter().enumerate() {
        let client = Client::new(group.client.get_epochs(), config.clone());
        let seed =
            scenario.derive_seed(&format!("load of {}", local_shares[0].0), group.placement.index, index);
        let (origin_s, group, reader, saved_sender) =
            (timeline.get_time_s(), group.clone(), client.clone(), saved_sender.clone());
        // The load starts some milliseconds after `origin_s`, which matters beside the replicas' own times.
        let started_s = Arc::new(OnceLock::new());
        let shared_started_s = started_s.clone();
        let schedule = create_schedule(scenario, shares, seed, origin_s)?;
        let delays = lock(&group.load).create_link_delays();
        let load = start_located_load(&client, schedule, delays, move |messages| {
            let mut recorder = lock(&group.load);
            for message in messages {
                let scheduled_s = origin_s + message.scheduled.offset.as_secs_f64();
                recorder.record_outcome(scheduled_s, message);
                recorder.sample_message(*shared_started_s.get().unwrap_or(&origin_s), message);
                if let Some(saved) =
                    message.outcome.result.as_ref().ok().filter(|_| rand::random_bool(read_share))
                {
                    let is_measured = (start_s..end_s).contains(&(scheduled_s as u64));
                    saved_sender.send((reader.clone(), saved.clone(), is_measured)).ok();
                }
            }
        });
        started_s.get_or_init(|| timeline.get_time_s() - load.get_start_time().elapsed().as_secs_f64());
        loads.push(load);
    }
    timeline.sleep_until(scenario.duration_s).await;
    for load in &loads {
        load.wait_until_finished().await;
    }
    drop(saved_sender);
    result_reads.await?;
    lock(&group.load).write_error.take().map_or(Ok(()), Err).context("cannot write the receipt journal")
}

/// Saves `load.preload_bytes` with all members honest, then stops the hostile ones.
pub(super) async fn preload_history(group: Arc<Group>) -> anyhow::Result<()> {
    let scenario = &group.run.scenario;
    group.replicas.values().try_for_each(|replica| replica.start())?;
    group.wait_until_all_ready(scenario.settle_s).await?;
    let client = Client::new(
        group.client.get_epochs(),
        ClientConfig { retries_busy: true, ..ClientConfig::default() },
    );
    let payload: Vec<u8> = rand::random_iter().take(PRELOAD_MESSAGE_BYTES).collect();
    let message_count = scenario.load.preload_bytes.div_ceil(PRELOAD_MESSAGE_BYTES as u64);
    let (mut pending, mut submitted_count) = (VecDeque::new(), 0);
    for saved_count in 0..message_count {
        while submitted_count < message_count && pending.len() < PRELOAD_WINDOW_MESSAGES {
            pending
                .push_back(client.submit_message(client.create_message(&payload)?, SubmitOptions::default()));
            submitted_count += 1;
        }
        let saved =
            pending.pop_front().expect("a message is pending").await.context("cannot preload the history")?;
        lock(&group.load).record_message(&saved);
        if saved_count % 8192 == 0 {
            eprintln!("{}: preloaded {}% of the history", group.run.kind, 100 * saved_count / message_count);
        }
    }
    for replica in group.replicas.values().filter(|replica| group.hostile.contains(replica.id)) {
        replica.stop(Signal::SIGTERM).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_follows_phases_shares_sizes_and_duplicates() {
        let text = "duration_s = 30
            [load]
            rate_per_s = 2000
            duplicate_percent = 10
            sizes = [{ bytes = 1, weight = 3 }, { bytes = 2, weight = 1 }]
            phases = [{ start_s = 10, end_s = 20, rate_multiplier = 0 }, { start_s = 20, end_s = 21, rate_multiplier = 11 }]";
        let entries = vec![(ReplicaId::from_index(0), 0.4), (ReplicaId::from_index(1), 0.1)];
        let schedule: Vec<_> =
            create_schedule(&Scenario::from_toml(text, &[]).unwrap(), entries, [1; 32], -1.0)
                .unwrap()
                .collect();
        let count = |is_counted: fn(&ScheduledMessage) -> bool| {
            schedule.iter().filter(|message| is_counted(message)).count()
        };
        assert_eq!(count(|message| matches!(message.offset.as_secs(), 0 | 11..21 | 31..)), 0);
        for (actual, expected) in [
            (schedule.len(), 30_000),
            (count(|message| message.offset.as_secs() == 21), 11_000),
            (count(|message| message.entry == Some(ReplicaId::from_index(1))), 6000),
            (count(|message| message.payload_bytes == 2), 7500),
            (count(|message| message.duplicate_count == 1), 3000),
        ] {
            assert!(actual.abs_diff(expected) < expected / 20, "actual {actual}, expected {expected}");
        }
    }
}
