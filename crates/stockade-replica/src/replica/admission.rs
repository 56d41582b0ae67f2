//! Admits client messages and governance records, and seals them into the replica's own lanes.
//!
//! Invariant: a message beyond the lane's window, its queueing delay, its rate or its share of the deduplication table is refused at
//! once, so nothing queues without bound.

use std::{sync::Arc, time::Duration};

use stockade_consensus::{LaneWriter, is_large_message};
use stockade_gossip::TokenBucket;
use stockade_types::{
    BULK_WINDOW_BYTES, Batch, Instant, LaneId, LaneTip, MIN_MESSAGE_CHARGE_BYTES, Membership, Message,
    Record, ReplicaId, get_message_charge,
};

use super::{Replica, durability::Effect};
use crate::{Admission, RecordRejection, ReplicaConfig, cadence::Cadence, queue_delay::QueueDelay};

/// While the group carries messages, an idle lane seals an empty batch this often, to measure the leader.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// A record is charged 16 KiB, and all members complain at the same time. At more than one per this time and per round
/// trip, the complaints about `f` members would exceed the group's capacity or the lanes' optimistic windows.
const MIN_RECORD_SPACING: Duration = Duration::from_millis(100);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct OwnLanes {
    /// `None` unless the replica is a voter.
    pub writer: Option<LaneWriter>,
    /// The highest synced sequence of the main lane and of the bulk lane. Nothing above it leaves the replica.
    pub published_sequences: [u64; 2],
    pub published_at: Instant,
    pub is_space_low: bool,
    /// When a final block last delivered a message.
    pub delivered_at: Option<Instant>,
    rate: TokenBucket,
    queue_delay: QueueDelay,
    sealed_at: Instant,
    /// When the pending messages are sealed, unless they fill a batch earlier.
    seal_due_at: Instant,
    pub cadence: Cadence,
}

fn create_rate_limit(config: &ReplicaConfig, membership: &Membership) -> TokenBucket {
    let peer_count = membership.thresholds.member_count as u64 - 1;
    TokenBucket::new(
        config.uplink_bytes_per_s / peer_count,
        membership.epoch.parameters.lane_window_bytes + BULK_WINDOW_BYTES,
    )
}

impl OwnLanes {
    pub fn new(config: &ReplicaConfig, membership: &Membership) -> Self {
        Self {
            writer: None,
            published_sequences: [0; 2],
            published_at: Instant::default(),
            is_space_low: false,
            delivered_at: None,
            rate: create_rate_limit(config, membership),
            queue_delay: QueueDelay::default(),
            sealed_at: Instant::default(),
            seal_due_at: Instant::default(),
            cadence: Cadence::default(),
        }
    }

    pub fn enter_epoch(&mut self, config: &ReplicaConfig, membership: &Membership) {
        self.rate = create_rate_limit(config, membership);
    }
}

impl Replica {
    pub(super) fn get_unordered_bytes(&self, lane: LaneId) -> u64 {
        self.own_lanes
            .writer
            .as_ref()
            .map_or(0, |writer| writer.get_unordered_bytes(self.get_lane(lane).get_final_tip()))
    }

    pub(super) fn measure_queue_delay(&mut self) {
        let (lane, interval) = (LaneId::main_of(self.id), self.get_block_interval());
        let state = (self.get_lane(lane).get_final_tip().offset, self.get_unordered_bytes(lane));
        // The certified path's waits are no queue, so refusals would not shorten them.
        let path_factor = if self.lane_watch.is_certified_lane(self.now.instant, lane) { 2 } else { 1 };
        self.own_lanes.queue_delay.record_block(
            self.now.instant,
            state,
            path_factor * self.timing.round_trip,
            interval,
        );
    }

    pub(super) fn admit_message(&mut self, message: Message) -> Admission {
        if let Some(index) = self.ledger.find_final_index(&message) {
            return Admission::Duplicate { index };
        }
        let (parameters, head) = (&self.membership.epoch.parameters, self.ledger.get_head());
        if message.get_expiry_ms() < head.timestamp_ms {
            return Admission::PastExpiry;
        }
        // The margin covers the difference between this replica's clock and the leader's.
        let max_ahead_ms = parameters.max_lifetime_ms - parameters.max_lifetime_ms / 6;
        if message.get_expiry_ms() > self.now.unix_ms.max(head.timestamp_ms).saturating_add(max_ahead_ms) {
            return Admission::ExpiryTooFar { max_ahead: Duration::from_millis(max_ahead_ms) };
        }
        let lane = LaneId::both_of(self.id)[usize::from(is_large_message(&message))];
        let charge_bytes = self.get_admission_charge(lane, get_message_charge(&message));
        let Some(writer) = self.own_lanes.writer.as_mut().filter(|_| self.is_ready) else {
            return Admission::Unavailable;
        };
        let final_tip = self.lanes[lane.to_index()].get_final_tip();
        let unordered_bytes = writer.get_unordered_bytes(final_tip);
        let unordered_count = unordered_bytes / MIN_MESSAGE_CHARGE_BYTES;
        let member_count = self.membership.thresholds.member_count;
        if self.own_lanes.is_space_low
            || !writer.has_room_for_message(&message, final_tip, parameters)
            || !(lane.is_bulk()
                || self.own_lanes.queue_delay.try_admit(self.now.instant, unordered_bytes, member_count))
            || !self.ledger.has_room_for(self.id, unordered_count + 1, parameters)
            || !self.own_lanes.rate.try_consume(self.now.instant, charge_bytes)
        {
            return Admission::Busy { retry_after: MIN_RETRY_DELAY + 2 * self.timing.round_trip };
        }
        if lane.is_bulk() {
            writer.seal_fragments(&message).into_iter().for_each(|fragment| self.store_own_batch(fragment));
        } else {
            let is_first = !writer.has_pending_messages();
            writer.queue_message(message);
            if is_first {
                self.own_lanes.seal_due_at = self.choose_seal_time();
            }
        }
        Admission::Admitted
    }

    /// Returns the last moment that reaches a busy leader's next block, or the earliest one if the leader is idle.
    fn choose_seal_time(&self) -> Instant {
        let (now, leader, sealed_at) = (self.now.instant, self.get_leader(), self.own_lanes.sealed_at);
        let interval = self.get_paced_interval();
        if leader == self.id {
            return self.choose_leader_seal_time();
        }
        let round_trip = self.get_peer(leader).round_trip;
        let slot =
            self.own_lanes.cadence.find_slot(now, now.max(sealed_at + interval / 2), round_trip, interval);
        slot.unwrap_or(sealed_at + interval)
    }

    pub(super) fn admit_record(&mut self, source: ReplicaId, encoding: &[u8]) -> Result<(), RecordRejection> {
        if self.own_lanes.writer.is_none() {
            return Err(RecordRejection(format!("replica {} is not a voter", self.id)));
        }
        let record = Record::decode(encoding).map_err(|error| RecordRejection(error.to_string()))?;
        self.governance
            .check_record(&self.epochs, &record)
            .map_err(|error| RecordRejection(error.to_string()))?;
        self.reporter.queue_record(source, record);
        Ok(())
    }

    /// Seals a full batch at once, and other pending messages once per block interval.
    pub(super) fn seal_batches(&mut self) {
        let (now, leader) = (self.now.instant, self.get_leader());
        let final_tip = self.get_lane(LaneId::main_of(self.id)).get_final_tip();
        self.reporter.set_spacing(self.timing.round_trip.max(MIN_RECORD_SPACING).as_millis() as u64);
        while let Some(writer) = &mut self.own_lanes.writer
            && writer.has_room_for_batch(final_tip, &self.membership.epoch.parameters)
        {
            let (sealed_at, seal_due_at) = (self.own_lanes.sealed_at, self.own_lanes.seal_due_at);
            let is_group_active = self
                .own_lanes
                .delivered_at
                .is_some_and(|delivered_at| now - delivered_at < 2 * PROBE_INTERVAL);
            let record = (self.ticked_at == now && self.is_ready)
                .then(|| {
                    self.reporter.poll_record(
                        self.now,
                        &self.governance,
                        &self.epochs,
                        self.id,
                        &self.config.key,
                    )
                })
                .flatten();
            let batch = if let Some(record) = record {
                writer.seal_record(record)
            } else if writer.has_full_batch()
                || (writer.has_pending_messages() && now >= seal_due_at)
                || (is_group_active
                    && self.is_ready
                    && now >= sealed_at.max(self.suspicion.probed_at) + PROBE_INTERVAL)
            {
                // Neither a probe nor a full batch delays the messages that follow it.
                if writer.has_pending_messages() && now >= seal_due_at {
                    self.own_lanes.sealed_at = now;
                    let round_trip = self.peers[leader.to_index()].round_trip;
                    self.own_lanes.cadence.expect_proposal(
                        now,
                        writer.get_tips()[0].sequence + 1,
                        round_trip,
                    );
                }
                self.suspicion.probed_at = now;
                writer.seal_messages()
            } else {
                if writer.has_pending_messages() {
                    self.is_due(seal_due_at);
                }
                return;
            };
            self.store_own_batch(batch);
        }
    }

    fn store_own_batch(&mut self, batch: Arc<Batch>) {
        if let Some(writer) = &self.own_lanes.writer {
            self.voter.record_lanes(batch.header.incarnation, writer.get_tips());
        }
        self.run_after_sync(Effect::OwnBatch(batch.to_tip()));
        self.store_batch(batch);
    }

    pub(super) fn publish_own_batch(&mut self, tip: LaneTip) {
        if self.get_lane(tip.lane).get_batch(tip.sequence, tip.digest).is_none() {
            return;
        }
        self.own_lanes.published_sequences[usize::from(tip.lane.is_bulk())] = tip.sequence;
        self.push_due_at = self.now.instant;
        if !tip.lane.is_bulk() {
            self.own_lanes.published_at = self.now.instant;
            self.start_leader_measurement(tip.sequence);
        }
    }
}
