//! While it leads, orders the targets' lanes at a low rate.
//!
//! The leader acknowledges each batch on arrival, but hands it to its replica only when the rate allows. Overdue batches
//! pass, because the members that hand them over would witness their omission.
//! Memory: the unordered batches of the targets, which their lanes' windows bound.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use serde::Deserialize;
use stockade_replica::{Input, Protocol, wire::Frame};
use stockade_types::{Batch, Instant, LaneId, ReplicaId};

use super::{Achievement, Strategy};
use crate::adversary::context::{Context, Outgoing, Pacer};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ThrottlingLeader {
    /// For all targets together. Defaults to 600,000.
    bytes_per_s: Option<u32>,
    /// Each batch also waits for this long.
    delay_ms: u32,
    /// For this long after the strategy's start, the leader behaves correctly.
    onset_s: u32,
    #[serde(skip)]
    started_at: Option<Instant>,
    #[serde(skip)]
    is_throttling: bool,
    #[serde(skip)]
    pacer: Pacer,
    /// Negative while the last released batch exceeds the rate.
    #[serde(skip)]
    credit_bytes: i64,
    /// The time of arrival, the sender and the encoding of each batch that the replica has not seen, oldest first.
    #[serde(skip)]
    queue: VecDeque<(Instant, ReplicaId, Bytes)>,
    /// The newest sequence of each lane in `queue`.
    #[serde(skip)]
    held_sequences: BTreeMap<LaneId, u64>,
    /// The batches that waited for `delay_ms`, or for more than a block interval.
    #[serde(skip)]
    throttled_batch_count: u64,
    #[serde(skip)]
    released_bytes: u64,
}

impl Strategy for ThrottlingLeader {
    fn make_progress(&mut self, context: &mut Context) {
        let now = context.now;
        let elapsed = now.instant - *self.started_at.get_or_insert(now.instant);
        self.is_throttling = context.get_leader() == context.id && elapsed.as_secs() >= self.onset_s.into();
        self.credit_bytes +=
            self.pacer.take_due_count(now.instant, self.bytes_per_s.unwrap_or(600_000).into()) as i64;
        let interval = Duration::from_millis(context.membership.epoch.parameters.block_interval_ms);
        // The later batches of a former target pass, so its earlier ones must precede them.
        self.held_sequences.retain(|lane, _| context.targets.contains(lane.get_owner()));
        let released: VecDeque<_>;
        (self.queue, released) = self.queue.drain(..).partition(|held| context.targets.contains(held.1));
        for (_, peer, encoding) in released {
            context.replica.handle_input(now, Input::Frame { peer, frame: Frame::Batch(encoding).encode() });
        }
        let delay = Duration::from_millis(self.delay_ms.into());
        while let Some((arrived_at, peer, encoding)) = self.queue.pop_front_if(|held| {
            self.credit_bytes > 0 && now.instant >= held.0 + delay || !self.is_throttling
        }) {
            self.credit_bytes -= encoding.len() as i64;
            self.throttled_batch_count += u64::from(now.instant - arrived_at > interval || !delay.is_zero());
            self.released_bytes += encoding.len() as u64;
            context.replica.handle_input(now, Input::Frame { peer, frame: Frame::Batch(encoding).encode() });
        }
        self.credit_bytes = self.credit_bytes.min(0);
        if !self.is_throttling {
            self.credit_bytes = 0;
            self.held_sequences.clear();
        }
    }

    fn filter_incoming(&mut self, context: &mut Context, peer: ReplicaId, frame: &Frame) -> bool {
        let Frame::Batch(encoding) = frame else { return true };
        let Ok(header) = Batch::decode_header(encoding) else { return true };
        if !self.is_throttling || !context.targets.contains(header.lane.get_owner()) {
            return true;
        }
        // A retransmission spends none of the rate, and an acknowledgement must not cover a lost batch.
        let held_sequence = self.held_sequences.entry(header.lane).or_insert(header.sequence - 1);
        if header.sequence == *held_sequence + 1 {
            *held_sequence = header.sequence;
            self.queue.push_back((context.now.instant, peer, encoding.clone()));
        }
        false
    }

    fn edit_outgoing(&mut self, context: &mut Context, outgoing: &mut Outgoing) -> bool {
        let lanes = LaneId::both_of(outgoing.peer);
        if let Some(status) = outgoing.get_status_mut().filter(|_| context.get_leader() == context.id) {
            for (sequence, lane) in status.acknowledged.iter_mut().flatten().zip(lanes) {
                *sequence = self.held_sequences.get(&lane).copied().unwrap_or(0).max(*sequence);
            }
        }
        true
    }

    fn get_achievement(&self) -> Achievement {
        Achievement::from_counts(&[
            ("throttled_batch_count", self.throttled_batch_count),
            ("released_bytes", self.released_bytes),
        ])
    }
}
