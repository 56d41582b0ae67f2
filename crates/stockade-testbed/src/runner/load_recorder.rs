//! Collects the outcomes of one group's load.

use std::{
    fs::File,
    io::{self, Write},
    sync::Arc,
};

use stockade_client::{
    ClientError, ErrorCode, SavedMessage,
    load::{LinkDelays, MessageOutcome},
};
use stockade_types::{Digest, ReplicaId};

use super::{
    accounting::{ProgressFilter, compute_failover_delay_s, compute_link_delay},
    message_log::{MessageLog, MessageRecord},
    retention::RetentionCheck,
    timed_message::{TimedMessage, is_index_sampled},
};
use crate::{
    emulator::Network,
    histogram::DurationHistogram,
    measurements::{LoadBin, LoadMeasurements, find_bin},
};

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
            self.receipt_journal.as_mut().map(|journal| append_receipt(journal, index, message_id))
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

    /// Returns the delays that the load generator must apply.
    pub fn create_link_delays(&self) -> Option<LinkDelays> {
        let network = self.emulated_network.clone().filter(|_| self.charges_failover)?;
        Some(Arc::new(move |sender, receiver| compute_link_delay(&network, sender, receiver)))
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
    pub fn sample_message(&mut self, started_s: f64, message: &MessageOutcome) {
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

    pub fn record_outcome(&mut self, scheduled_s: f64, message: &MessageOutcome) {
        let (outcome, entry) =
            (&message.outcome, message.scheduled.entry.expect("the schedule names each entry"));
        let completed_s = scheduled_s + message.latency.as_secs_f64();
        let located_delay_s = self.get_failover_delay_s(entry, message);
        // The load generator has then applied the round trip, so the latency of a nearby client is what remains.
        let is_delayed = self.charges_failover && message.scheduled.duplicate_count == 0;
        let failover_delay_s = if self.charges_failover && !is_delayed { located_delay_s } else { 0.0 };
        let (latency_us, located_delay_us) =
            (message.latency.as_micros() as u64, (located_delay_s * 1e6) as u64);
        let near_latency_us = latency_us.saturating_sub(if is_delayed { located_delay_us } else { 0 });
        let count_outcome = |bin: &mut LoadBin| {
            bin.busy_count +=
                outcome.refusals.iter().filter(|(_, code)| *code == ErrorCode::Busy).count() as u64;
            bin.redirected_count +=
                u64::from(outcome.result.as_ref().is_ok_and(|saved| saved.replica != entry));
            match &outcome.result {
                Ok(_) => bin.record_saved_message(near_latency_us, located_delay_us),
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

pub(super) const RECEIPT_BYTES: usize = 40;

pub(super) fn append_receipt(journal: &mut File, index: u64, message_id: Digest) -> io::Result<()> {
    journal.write_all(&[&index.to_le_bytes()[..], &message_id.0].concat())
}
