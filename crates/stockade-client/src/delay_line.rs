//! Emulates the distance between a load's clients and the replicas, where the network has none. No I/O.
//!
//! Invariant: a message's client is at its `entry`. An attempt for another replica leaves after the one-way delay, and
//! its result takes effect after the delay back, so the first result to arrive there completes the message.
//! The statistics of the replicas omit these delays, because one client stands for all locations.
//! Memory: the attempts and results of one round trip.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use stockade_types::ReplicaId;
use tokio::time::Instant;

use crate::{ReplicaFailure, SavedMessage, SubmitOptions, link_queue::Attempt};

/// Returns the one-way delay from the location of the first replica to that of the second.
pub type LinkDelays = Arc<dyn Fn(ReplicaId, ReplicaId) -> Duration + Send + Sync>;

pub(crate) enum DelayedItem {
    Attempt(ReplicaId, Attempt),
    Receipt(u64, SavedMessage),
    Refusal { tag: u64, failure: ReplicaFailure, may_be_admitted: bool },
}

#[derive(Default)]
pub(crate) struct DelayLine {
    delays: Option<LinkDelays>,
    items: BTreeMap<Instant, Vec<DelayedItem>>,
}

impl DelayLine {
    pub fn new(delays: Option<LinkDelays>) -> Self {
        Self { delays, items: BTreeMap::new() }
    }

    /// Returns the delays to `replica` and back. The client of a message with duplicates is near every replica.
    pub fn get_delays(&self, options: SubmitOptions, replica: ReplicaId) -> [Duration; 2] {
        match (&self.delays, options.entry) {
            (Some(get_delay), Some(entry)) if entry != replica && options.duplicate_count == 0 => {
                [get_delay(entry, replica), get_delay(replica, entry)]
            }
            _ => [Duration::ZERO; 2],
        }
    }

    pub fn push_item(&mut self, due_at: Instant, item: DelayedItem) {
        self.items.entry(due_at).or_default().push(item);
    }

    pub fn find_deadline(&self) -> Option<Instant> {
        self.items.keys().next().copied()
    }

    pub fn pop_due_items(&mut self, now: Instant) -> Option<Vec<DelayedItem>> {
        self.items.first_entry().filter(|entry| *entry.key() <= now).map(|entry| entry.remove())
    }
}
