//! Offers the scenario's load for this host's entry replicas, and records each outcome.
//!
//! Invariant: a message is attributed to the entry replica that the schedule chose, also if the client turned to
//! another, and its latency then includes the round trip to that replica.
//! Memory: 32 bytes per index up to the greatest one that has a receipt.

use std::{
    collections::VecDeque,
    fs::File,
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
    Client, ClientConfig, ClientError, ErrorCode, SavedMessage, SubmitOptions,
    load::{MessageOutcome, ScheduledMessage, start_batched_load},
};
use stockade_types::{Digest, ReplicaId};
use tokio::{sync::mpsc, task::JoinSet};

use super::{
    Timeline,
    accounting::{ProgressFilter, compute_failover_delay_s},
    group::Group,
    lock,
    records::{MessageLog, MessageRecord},
    resume,
    retention::RetentionCheck,
    timeline::{TimedMessage, is_index_sampled},
};
use crate::{
    emulator::Network,
    histogram::DurationHistogram,
    measurements::{LoadBin, LoadMeasurements, Promise, find_bin},
    scenario::{Interval, Scenario},
};

/// Clients connect this long before the first message.
const CONNECT_LEAD_S: f64 = 0.4;
const PRELOAD_MESSAGE_BYTES: usize = 16 << 10;
const PRELOAD_WINDOW_MESSAGES: usize = 512;

#[derive(Default)]
pub(super) struct LoadRecorder {
    bin_edges_s: Vec<u64>,
    /// `None` where the clients use the real network.
    emulated_network: Option<Network>,
    charges_failover: bool,
    progress_filter: ProgressFilter,
    pub measurements: LoadMeasurements,
    pub generator_lag: DurationHistogram,
    /// The message id of each index that has a receipt, and [`Digest::ZERO`] for the others.
    pub receipts: Vec<Digest>,
    /// Messages that the group declared to be expired, and so never saved.
    pub expired_ids: Vec<Digest>,
    pub retention: RetentionCheck,
    /// Describes the first pair of receipts that share an index.
    pub conflict: Option<String>,
    /// Outcomes since the last progress line.
    pub progress: LoadBin,
    pub message_log: Option<MessageLog>,
    pub timed_messages: Option<Vec<TimedMessage>>,
    pub receipt_journal: Option<File>,
    /// The first failure to write the receipt journal.
    pub write_error: Option<std::io::Error>,
}

impl LoadRecorder {
    pub fn new(
        bin_edges_s: Vec<u64>,
        emulated_network: Option<Network>,
        charges_failover: bool,
        retention: RetentionCheck,
    ) -> Self {
        Self { bin_edges_s, emulated_network, charges_failover, retention, ..Self::default() }
    }

    pub fn record_message(&mut self, saved: &SavedMessage) {
        self.record_receipt(saved.index, saved.message_id);
        self.retention.record_message(saved);
    }

    /// `index` comes from a verified receipt, so it is bounded by the length of the log.
    pub fn record_receipt(&mut self, index: u64, message_id: Digest) {
        self.measurements.end_index = self.measurements.end_index.max(index + 1);
        self.receipts.resize(self.measurements.end_index as usize, Digest::ZERO);
        let previous_id = std::mem::replace(&mut self.receipts[index as usize], message_id);
        if previous_id != Digest::ZERO && previous_id != message_id {
            self.conflict.get_or_insert_with(|| {
                format!("messages {previous_id} and {message_id} both have a receipt for index {index}")
            });
        }
        if let Some(Err(error)) =
            self.receipt_journal.as_mut().map(|journal| resume::append_receipt(journal, index, message_id))
        {
            self.write_error.get_or_insert(error);
        }
    }

    fn get_bin(&mut self, entry: ReplicaId, time_s: f64) -> Option<&mut LoadBin> {
        let (index, bin_count) = (find_bin(&self.bin_edges_s, time_s as u64)?, self.bin_edges_s.len() - 1);
        self.measurements
            .entries
            .entry(entry)
            .or_insert_with(|| vec![LoadBin::default(); bin_count])
            .get_mut(index)
    }

    fn get_failover_delay_s(&self, entry: ReplicaId, message: &MessageOutcome) -> f64 {
        let (Some(network), outcome) = (&self.emulated_network, &message.outcome) else { return 0.0 };
        let duplicate_count = u32::from(message.scheduled.duplicate_count);
        match &outcome.result {
            // A scheduled duplicate models a client that is close to both replicas.
            Ok(_) if duplicate_count > 0 && outcome.attempt_count <= 1 + duplicate_count => 0.0,
            Ok(saved) => compute_failover_delay_s(network, entry, [saved.replica]),
            Err(_) => {
                compute_failover_delay_s(network, entry, outcome.refusals.iter().map(|refusal| refusal.0))
            }
        }
    }

    /// `started_s` is when the message's schedule really started.
    fn sample_message(&mut self, started_s: f64, message: &MessageOutcome) {
        if let Some(messages) = &mut self.timed_messages
            && let (Some(entry), Ok(saved)) = (message.scheduled.entry, &message.outcome.result)
            && is_index_sampled(saved.index)
        {
            let scheduled_s = started_s + message.scheduled.offset.as_secs_f64();
            messages.push(TimedMessage {
                entry,
                responder: saved.replica,
                height: saved.height,
                scheduled_s,
                submitted_s: scheduled_s + message.lateness.as_secs_f64(),
                completed_s: scheduled_s + message.latency.as_secs_f64(),
            });
        }
    }

    fn record_outcome(&mut self, scheduled_s: f64, message: &MessageOutcome) {
        let (outcome, entry) =
            (&message.outcome, message.scheduled.entry.expect("the schedule names each entry"));
        let completed_s = scheduled_s + message.latency.as_secs_f64();
        let located_delay_s = self.get_failover_delay_s(entry, message);
        let failover_delay_s = if self.charges_failover { located_delay_s } else { 0.0 };
        let latency_us = message.latency.as_micros() as u64;
        let count_outcome = |bin: &mut LoadBin| {
            bin.busy_count +=
                outcome.refusals.iter().filter(|(_, code)| *code == ErrorCode::Busy).count() as u64;
            bin.redirected_count +=
                u64::from(outcome.result.as_ref().is_ok_and(|saved| saved.replica != entry));
            match &outcome.result {
                Ok(_) => bin.record_saved_message(latency_us, (located_delay_s * 1e6) as u64),
                Err(error) => {
                    bin.record_unsaved_message();
                    match error {
                        ClientError::Busy { .. } => {
                            bin.busy_latency.record_us(latency_us + (failover_delay_s * 1e6) as u64)
                        }
                        _ => bin.unanswered_count += 1,
                    }
                }
            }
        };
        count_outcome(&mut self.progress);
        self.get_bin(entry, scheduled_s).map(count_outcome);
        self.generator_lag.record_us(message.lateness.as_micros() as u64);
        match &outcome.result {
            Ok(saved) => {
                self.record_message(saved);
                if self.progress_filter.accept_receipt(saved.height, scheduled_s, completed_s) {
                    self.measurements.receipt_times.record_receipt((completed_s * 1000.0) as u64);
                }
                self.get_bin(entry, completed_s).into_iter().for_each(|bin| bin.saved_count += 1);
            }
            Err(ClientError::Expired { message_id, .. }) => self.expired_ids.push(*message_id),
            Err(_) => {}
        }
        if let Some(log) = &self.message_log {
            log.append_record(MessageRecord {
                entry,
                scheduled_s,
                completed_s,
                failover_delay_s,
                outcome: outcome.clone(),
            });
        }
    }
}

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
    let client_count = if local_shares.is_empty() { 0 } else { scenario.load.client_count };
    timeline.sleep_until(-CONNECT_LEAD_S).await;
    let submit_timeout = Duration::from_secs_f64(scenario.load.timeout_s);
    let config =
        ClientConfig { submit_timeout, message_lifetime: submit_timeout * 3 / 4, ..ClientConfig::default() };
    let (mut loads, (saved_sender, saved_messages)) = (Vec::new(), mpsc::unbounded_channel());
    let result_reads = tokio::spawn(read_results(group.clone(), saved_messages));
    let Interval { start_s, end_s } =
        scenario.get_attack_interval().unwrap_or(scenario.get_measured_interval());
    let read_share = scenario.results.as_ref().map_or(0.0, |results| results.read_percent / 100.0);
    for (index, client_share) in
        compute_zipf_shares(client_count, scenario.load.client_skew).into_iter().enumerate()
    {
        let client = Client::new(group.client.get_epochs(), config.clone());
        let seed =
            scenario.derive_seed(&format!("load of {}", local_shares[0].0), group.placement.index, index);
        let shares = local_shares.iter().map(|&(id, share)| (id, share * client_share)).collect();
        let (origin_s, group, reader, saved_sender) =
            (timeline.get_time_s(), group.clone(), client.clone(), saved_sender.clone());
        // The load starts some milliseconds after `origin_s`, which matters beside the replicas' own times.
        let started_s = Arc::new(OnceLock::new());
        let shared_started_s = started_s.clone();
        let schedule = create_schedule(scenario, shares, seed, origin_s)?;
        let load = start_batched_load(&client, schedule, move |messages| {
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
