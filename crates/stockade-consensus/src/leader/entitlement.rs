//! Determines which of the replica's own bytes a correct leader has had to propose by now.
//!
//! Invariant: nothing here rests on a claim of the leader. Lanes compete only while the proposals show it, and the
//! rates come from the final blocks. A lane that sends less than its guaranteed rate is owed every batch at once,
//! unless it exceeds its share of the services' time.
//! Worst delay: beside colluders that saturate the group, a leader can hold a main lane at [`OWED_SHARE`] of its
//! guaranteed rate, and a large message for [`MAX_LARGE_MESSAGE_WAIT`].
//! Memory: one entry per update within the longest of [`SATURATION_WINDOWS`].

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Instant, MAX_BATCH_BODY_BYTES};

use super::{ViewObservation, deadlines::Deadlines};
use crate::tuning::*;

/// The wait of the bulk lane's next message.
#[derive(Clone, Copy, Debug)]
struct LargeMessageWait {
    /// The bulk lane's proposed sequence.
    sequence: u64,
    started_at: Instant,
    /// The sum of the bulk lanes' offsets that a correct leader has reached, unless it has proposed the message.
    owed_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Entitlement {
    /// The recent sums of the main lanes' proposed offsets, oldest first.
    main_byte_samples: VecDeque<(Instant, u64)>,
    is_contended: bool,
    /// The main lane's offset if it were served at its guaranteed rate, and if it were the only lane with load.
    served_offsets: [u64; 2],
    owed_offset: u64,
    large_message_wait: Option<LargeMessageWait>,
}

fn to_owed_bytes(bytes_per_s: u64, duration: Duration) -> u64 {
    (OWED_SHARE * bytes_per_s as f64 * duration.as_secs_f64()) as u64
}

impl Entitlement {
    /// Treats the unproposed bytes as a backlog that has just arrived, as it has at a new leader.
    pub fn restart_service(&mut self, observation: &ViewObservation) {
        self.served_offsets = [observation.proposed_offset; 2];
        self.large_message_wait = None;
    }

    /// `sent_offset` is the offset of the main lane's newest sent batch.
    pub fn update_service(
        &mut self,
        now: Instant,
        observation: &ViewObservation,
        Deadlines { echo_time, block_interval, .. }: Deadlines,
        sent_offset: u64,
    ) {
        let elapsed = self.main_byte_samples.back().map_or(Duration::ZERO, |sample| now - sample.0);
        while self.main_byte_samples.pop_front_if(|sample| now - sample.0 > SATURATION_WINDOWS[1]).is_some() {
        }
        self.main_byte_samples.push_back((now, observation.main_bytes));
        let is_saturated = SATURATION_WINDOWS.into_iter().any(|window| {
            let oldest = self.main_byte_samples.iter().find(|sample| now - sample.0 <= window);
            let ordered_bytes = oldest.map_or(0, |sample| observation.main_bytes.saturating_sub(sample.1));
            ordered_bytes >= to_owed_bytes(observation.limit_bytes_per_s, window)
        });
        self.is_contended =
            is_saturated || observation.is_pipeline_full || observation.paced_interval > block_interval;
        let rates = [observation.guaranteed_bytes_per_s, observation.limit_bytes_per_s];
        // A correct leader can serve a lane one batch ahead of its rate, and then makes it wait.
        let min_offset = observation.proposed_offset.saturating_sub(MAX_BATCH_BODY_BYTES as u64);
        for (offset, bytes_per_s) in self.served_offsets.iter_mut().zip(rates) {
            *offset = (*offset + to_owed_bytes(bytes_per_s, elapsed)).min(sent_offset).max(min_offset);
        }
        let index = usize::from(!self.is_contended);
        // A correct leader proposes this much more within the time that the deadline allows for a proposal.
        self.owed_offset =
            self.served_offsets[index] + to_owed_bytes(rates[index], echo_time + block_interval);
        if observation.is_beyond_service_share {
            self.served_offsets = [observation.proposed_offset; 2];
            self.owed_offset = observation.proposed_offset;
        }
        let stretch = observation.paced_interval.div_duration_f64(block_interval).max(1.0);
        self.update_large_message_wait(now, observation, elapsed.div_f64(stretch));
    }

    /// Returns whether a correct leader may currently make the lanes above their guaranteed rates wait.
    pub fn is_contended(&self) -> bool {
        self.is_contended
    }

    /// Returns whether a correct leader would not make the main lane's batch that ends at `offset` wait any longer.
    pub fn is_owed(&self, offset: u64) -> bool {
        offset <= self.owed_offset
    }

    /// Returns whether the bulk lane's next message has waited longer than the other large messages explain.
    pub fn is_large_message_omitted(&self, now: Instant, observation: &ViewObservation) -> bool {
        self.large_message_wait.is_some_and(|wait| {
            // No header shows the fragments that have travelled ahead.
            wait.owed_bytes > observation.bulk_bytes.saturating_add(MAX_ADVANCE_BYTES)
                || now - wait.started_at > MAX_LARGE_MESSAGE_WAIT
        })
    }

    fn update_large_message_wait(
        &mut self,
        now: Instant,
        observation: &ViewObservation,
        served_time: Duration,
    ) {
        let ViewObservation { bulk_sequence: sequence, bulk_bytes: owed_bytes, .. } = *observation;
        let wait = self.large_message_wait.take().filter(|wait| wait.sequence == sequence);
        let mut wait = wait.unwrap_or(LargeMessageWait { sequence, started_at: now, owed_bytes });
        if now - wait.started_at > LARGE_MESSAGE_MARGIN {
            wait.owed_bytes =
                wait.owed_bytes.saturating_add(to_owed_bytes(observation.bulk_bytes_per_s, served_time));
        }
        self.large_message_wait = observation.has_unproposed_large_message.then_some(wait);
    }
}
