//! Measures how long the messages of the main lane take from their admission to the leader's proposal.
//!
//! Memory: [`MAX_SAMPLES`] open and as many finished samples; the excess is not measured.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Batch, BatchKind, Instant};

const MAX_SAMPLES: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct ProposalLatencies {
    /// When the oldest message that is not sealed was admitted.
    admitted_at: Option<Instant>,
    /// The sequence of each batch that is not proposed, with the admission time of its first message.
    unproposed: VecDeque<(u64, Instant)>,
    finished: Vec<Duration>,
}

impl ProposalLatencies {
    /// Call it for each admitted message of the main lane.
    pub fn record_admission(&mut self, now: Instant) {
        self.admitted_at.get_or_insert(now);
    }

    pub fn record_sealed_batch(&mut self, batch: &Batch) {
        if batch.header.kind == BatchKind::Messages
            && let Some(admitted_at) = self.admitted_at.take()
            && self.unproposed.len() < MAX_SAMPLES
        {
            self.unproposed.push_back((batch.header.sequence, admitted_at));
        }
    }

    pub fn record_proposed_sequence(&mut self, now: Instant, proposed_sequence: u64) {
        while let Some((_, admitted_at)) = self.unproposed.pop_front_if(|entry| entry.0 <= proposed_sequence)
        {
            self.finished.extend((self.finished.len() < MAX_SAMPLES).then(|| now - admitted_at));
        }
    }

    pub fn take_latencies(&mut self) -> Vec<Duration> {
        std::mem::take(&mut self.finished)
    }
}
