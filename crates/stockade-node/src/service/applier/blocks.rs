//! Reads a block, has the service execute it, and records its results.
//!
//! Invariant: a block counts as applied only once its results are written or compared with the stored ones. While they
//! cannot be written, they stay in their buffer and the service waits.

use std::{io, sync::Arc, thread, time::Instant};

use stockade_replica::{ServiceInput, StateSample};
use stockade_results::{Recording, ResultBuffer};
use stockade_storage::{ReadError, Reader};
use stockade_types::{DeliverySummary, Digest, FinalBlock, MemberSet, Membership};

use super::{Applier, RETRY_DELAY};
use crate::{
    latency::Stage,
    service::{BlockOutcome, Message, ServiceBlock, ServiceState, lock, progress::Progress, state::Outage},
};

/// Members compare their services after the first block of each such period of block time.
const SAMPLE_PERIOD_MS: u64 = 1_000;

pub(super) struct LoadedBlock {
    pub content: ServiceBlock,
    pub summary: DeliverySummary,
    epoch: u64,
}

pub(super) fn read_service_block(
    reader: &Reader,
    height: u64,
    membership: Arc<Membership>,
) -> Result<LoadedBlock, ReadError> {
    build_service_block(reader, &*reader.read_block(height)?, membership)
}

fn build_service_block(
    reader: &Reader,
    block: &FinalBlock,
    membership: Arc<Membership>,
) -> Result<LoadedBlock, ReadError> {
    let height = block.header.height;
    // The holder that supplied the record can have falsified `entry_replicas`.
    if block.is_unconfirmed() {
        return Err(ReadError::Damaged { height });
    }
    let messages = reader.read_messages(height, 0..block.messages.len(), usize::MAX)?;
    let lanes = block.messages.iter().filter_map(|message| block.get_message_lane(message));
    let content = ServiceBlock {
        height,
        timestamp_ms: block.summary.timestamp_ms,
        first_index: block.summary.first_index,
        messages,
        entry_replicas: lanes.map(|lane| lane.get_owner()).collect(),
        service_version: membership.epoch.parameters.service_version,
        membership,
    };
    Ok(LoadedBlock { content, summary: block.summary, epoch: block.header.epoch })
}

pub(super) fn describe_mismatch(height: u64, unconfirmed_height: Option<u64>) -> Outage {
    let earlier_results = unconfirmed_height.map_or(String::new(), |first_height| {
        format!(", and withdraw from height {first_height}: no quorum has signed those results, and the service began above them, from its own state or a snapshot")
    });
    let message = format!(
        "the service has diverged: its results for the block at height {height} differ from the stored ones, which \
         clients may have seen; go back to the rules that wrote them, and only then reset its state. If the stored \
         ones came from wrong rules, see `stockade replica withdraw-results --help`{earlier_results}"
    );
    Outage::new(ServiceState::Diverged, message)
}

pub(super) fn describe_store_failure(error: io::Error) -> Outage {
    Outage::new(ServiceState::Failing, format!("the service's results cannot be stored: {error}"))
}

/// Repeats `write` until it succeeds or the replica stops, since the service may be unable to repeat its results.
fn repeat_write<T>(progress: &Progress, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match write() {
            Err(error) if progress.is_running() => {
                let outage = describe_store_failure(error);
                if lock(&progress.health).outage.replace(outage.clone()).as_ref() != Some(&outage) {
                    tracing::error!("{}; the service waits", outage.message);
                }
                thread::sleep(RETRY_DELAY);
            }
            outcome => return outcome,
        }
    }
}

impl Applier {
    pub(super) fn read_next_block(&mut self, height: u64) -> Result<LoadedBlock, ReadError> {
        let is_derivable = || {
            self.reader.get_first_height() <= 1
                && self.reader.get_unconfirmed_ranges().find_next_height(height).is_some()
        };
        if !is_derivable() || self.has_service_snapshot(height) {
            self.executor.discard_state();
        } else if let Some(block) =
            self.executor.derive_record(&self.reader, height, || self.progress.is_running() && is_derivable())
        {
            return build_service_block(&self.reader, &block, self.find_membership(height));
        }
        read_service_block(&self.reader, height, self.find_membership(height))
    }

    pub(super) fn apply_block(
        &mut self,
        block: &LoadedBlock,
        parent_timestamp_ms: Option<u64>,
    ) -> Result<(), Outage> {
        let ServiceBlock { height, timestamp_ms, ref entry_replicas, .. } = block.content;
        self.store_member_snapshot(&block.summary);
        lock(&self.progress.backlog).record_started_block(&block.summary);
        let started_at = Instant::now();
        let outcome = self.execute_block(block)?;
        self.progress.record_applied_block(&block.summary, started_at.elapsed());
        let reported: MemberSet = outcome.reported_replicas.iter().copied().collect();
        let reports = reported.iter().filter(|member| entry_replicas.contains(member));
        lock(&self.progress.reports).extend(reports.map(|member| (member, (block.epoch, timestamp_ms))));
        if parent_timestamp_ms.is_some_and(|ms| ms / SAMPLE_PERIOD_MS < timestamp_ms / SAMPLE_PERIOD_MS) {
            self.send_sample(height, &outcome);
        }
        self.create_due_snapshot(height, Some(timestamp_ms))
    }

    pub(super) fn execute_block(&mut self, block: &LoadedBlock) -> Result<BlockOutcome, Outage> {
        lock(&self.progress.health).applying_since = Some(Instant::now());
        let outcome = self
            .call_service(&block.content)
            .and_then(|(outcome, buffer)| self.record_results(block, &buffer).map(|()| outcome));
        lock(&self.progress.health).applying_since = None;
        outcome
    }

    fn call_service(&self, block: &ServiceBlock) -> Result<(BlockOutcome, ResultBuffer), Outage> {
        let message_ids = block.messages.iter().map(Message::get_id).collect();
        let mut buffer = ResultBuffer::new(&self.results.data_directory, block.first_index, message_ids);
        let mut push_result = |result: &[u8]| repeat_write(&self.progress, || buffer.push_result(result));
        let started_at = Instant::now();
        // A stop waits for this call only if it saw `applying_since`.
        let outcome = match self.progress.is_running() {
            true => self.application.execute_block_streaming(block, &mut push_result),
            false => Err("the replica stops".into()),
        };
        let mut outcome = outcome.map_err(|error| {
            let message = format!("the service fails on the block at height {}: {error}", block.height);
            Outage::new(ServiceState::Failing, message)
        })?;
        self.notifier.latencies.record_latency(Stage::Service, started_at.elapsed());
        outcome
            .results
            .drain(..)
            .try_for_each(|result| push_result(&result))
            .map_err(describe_store_failure)?;
        Ok((outcome, buffer))
    }

    fn record_results(&mut self, block: &LoadedBlock, buffer: &ResultBuffer) -> Result<(), Outage> {
        let (summary, was_empty) = (&block.summary, self.results.store.is_empty());
        let (height, result_count, message_count) =
            (summary.height, buffer.get_result_count(), summary.message_count);
        if result_count != 0 && result_count != message_count as usize {
            tracing::warn!(
                height,
                result_count,
                message_count,
                "the service's results are not one per message"
            );
        }
        let read_summary = |height| self.reader.read_block(height).ok().map(|block| block.summary);
        let record_block = || self.recorder.record_block((summary, block.epoch), buffer, read_summary);
        match repeat_write(&self.progress, record_block).map_err(describe_store_failure)? {
            Recording::Accepted if message_count == 0 => {}
            Recording::Accepted => {
                if self.replay_pin.contains_height(height) {
                    repeat_write(&self.progress, || self.recorder.insert_block(summary, buffer))
                        .map_err(describe_store_failure)?;
                }
                self.results.queue_signature(summary);
                if was_empty {
                    self.results.request_sync();
                }
            }
            Recording::NoResults => {
                self.results.record_resultless_block(summary);
                // A service without results has missed none.
                if was_empty {
                    self.replay_pin.release(&self.progress);
                }
            }
            Recording::Mismatch => {
                let skipped_height = self.result_history.base_height.min(height - 1);
                let find_height = || self.results.prover.find_first_unconfirmed_height(skipped_height);
                let unconfirmed_height =
                    repeat_write(&self.progress, find_height).map_err(describe_store_failure)?;
                let (outage, mut health) =
                    (describe_mismatch(height, unconfirmed_height), lock(&self.progress.health));
                (health.mismatch_height, health.unconfirmed_height) = (Some(height), unconfirmed_height);
                health.outage = Some(outage.clone());
                return Err(outage);
            }
        }
        self.results.set_next_index(Some(summary.get_end_index()));
        Ok(())
    }

    /// A service without a digest and without results sends nothing.
    fn send_sample(&self, height: u64, outcome: &BlockOutcome) {
        if outcome.state_digest.is_none() && self.results.store.get_last_height() == 0 {
            return;
        }
        let runtime_version = lock(&self.progress.health).runtime_version.clone();
        self.notifier.send_service_input(ServiceInput::StateSample(StateSample {
            height,
            state_digest: (outcome.state_digest.as_ref())
                .map(|digest| Digest::of_parts("stockade/service-state", [&digest[..]])),
            runtime_digest: runtime_version
                .map(|version| Digest::of_value("stockade/service-runtime", &version)),
            result_heads: self.recorder.get_heads(),
        }));
    }
}
