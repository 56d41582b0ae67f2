//! Admits client messages, seals them into the replica's own lanes, and sends the batches to the leader.
//!
//! Invariant: a message beyond the lane's window, its queueing delay or its share of the deduplication table is
//! refused at once, so nothing queues without bound.
//! Memory: the bounds of the lane writer and the lane senders.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use stockade_consensus::{
    BulkWait, Context, LaneObservation, LaneWriter, Orderer, SealedMessage, is_large_message,
};
use stockade_gossip::LaneSender;
use stockade_types::{
    Batch, BatchKind, Channel, Digest, Epoch, Instant, LaneId, LaneTip, MAX_BATCH_BODY_BYTES, Message,
    Parameters, Proposal, SecretKey, get_message_charge,
};

use crate::{
    Admission, DropCause, Output,
    cadence::{Cadence, get_tolerance},
    durability::Synced,
    overdue::{encode_chain, encode_forwarded_batch, get_chain_interval, select_chain},
    queue_delay::QueueDelay,
    table_demand::TableDemand,
    tuning::*,
    wire::Gossip,
};

/// A batch is normally final within about this many block intervals.
const COMMIT_INTERVALS: u64 = 8;

/// The progress of one lane's batches through relays.
#[derive(Debug, Default)]
struct RelayCursor {
    /// The last batch that was sent.
    sequence: u64,
    /// The number of passes over the unproposed batches.
    pass_count: u64,
    /// When the relays accept the next batches.
    due_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct OwnLanes {
    /// `None` unless the replica is a voter.
    writer: Option<LaneWriter>,
    /// Of the main lane and of the bulk lane.
    senders: [LaneSender; 2],
    /// The highest synced sequence of each lane.
    synced_sequences: [u64; 2],
    /// The own batches of the log, by digest, until the replica becomes a voter.
    recovered: BTreeMap<Digest, Arc<Batch>>,
    is_space_low: bool,
    /// Until when the share of the deduplication table is reported as full.
    table_full_until: Instant,
    table_demand: TableDemand,
    /// The charges of the empty batches since the main lane's last message or record.
    trailing_empty_bytes: u64,
    /// Of the main lane and of the bulk lane.
    queue_delays: [QueueDelay; 2],
    cadence: Cadence,
    /// When pending messages were last sealed for a block, and when they are next unless they fill a batch earlier.
    sealed_at: Instant,
    seal_due_at: Instant,
    /// When the main lane last sealed any batch.
    probed_at: Instant,
    /// When a final block last delivered a message.
    delivered_at: Option<Instant>,
    /// The bytes sealed in the main lane since `sealed_at`, and their recent peak with the sequence that ends it.
    interval_bytes: u64,
    peak_demand: (u64, u64),
    /// The main lane's proposed sequence, and when it last changed.
    advanced: (u64, Instant),
    /// The offset at which the main lane has had its next turn, and when its last turn ended. A turn is the bytes of a
    /// full batch, or everything that was waiting.
    turn: (u64, Instant),
    /// Each synced batch of the main lane that is not proposed, with the time at which this leader was first sent it.
    unproposed: VecDeque<(u64, Instant)>,
    /// The bulk lane's proposed sequence, and the wait of its next message.
    bulk_wait: Option<(u64, BulkWait)>,
    /// Since when contention for the budget has not excused that wait.
    bulk_overdue_since: Option<Instant>,
    /// A sealed message uses capacity even if another lane saves it first. So while clients retry large messages at other
    /// replicas, one is sealed only if at most `max_unproposed_bulk_bytes` wait for a proposal.
    late_sealing_until: Instant,
    max_unproposed_bulk_bytes: u64,
    /// The members accept no further overdue batches before this time.
    next_overdue_at: Instant,
    /// The main lane's sequences from the end of an overdue chain to the last one sent to a member since. While the
    /// proposed sequence is among them, the leader orders only what the members hand to it.
    indirect_sequences: Range<u64>,
    /// Of the main lane and of the bulk lane.
    relay_cursors: [RelayCursor; 2],
    /// Admitted messages that this replica will not save, until the end of the step.
    dropped_ids: BTreeMap<DropCause, Vec<Digest>>,
}

fn get_final_tips(context: &Context, orderer: &Orderer) -> [LaneTip; 2] {
    LaneId::both_of(context.id).map(|lane| orderer.get_final_tip(lane))
}

/// Returns what a lane may hold before any delay is measured: the share of the capacity that the busiest lane of a
/// skewed burst has, for a little over the time until its first proposal.
fn get_unmeasured_limit(context: &Context) -> u64 {
    let duration = context.timing.round_trip + 2 * context.get_block_interval() + FIRST_PROPOSAL_MARGIN;
    let bytes = (context.get_parameters().capacity_bytes_per_s as f64 / CAPACITY_PER_BUSIEST_LANE
        * duration.as_secs_f64()) as u64;
    bytes
        .min(MAX_UNMEASURED_GROUP_BYTES / context.membership.thresholds.member_count as u64)
        .max(MAX_BATCH_BODY_BYTES as u64)
}

/// Returns what the bulk lane may hold before any delay is measured: its share of the capacity for [`MAX_BULK_BURST`].
fn get_unmeasured_bulk_limit(context: &Context) -> u64 {
    let group_bytes = context.get_parameters().capacity_bytes_per_s * MAX_BULK_BURST.as_secs();
    group_bytes / context.membership.thresholds.member_count as u64
}

/// Returns how far after the replica's clock an admitted message may expire.
fn get_max_ahead_ms(parameters: &Parameters) -> u64 {
    parameters.max_lifetime_ms - parameters.max_lifetime_ms / LIFETIME_PER_CLOCK_MARGIN
}

/// Returns whether the leader was heard recently. Without its link, large messages get only a low rate.
fn has_leader_link(context: &Context, orderer: &Orderer) -> bool {
    let leader = orderer.get_leader(context.membership);
    let is_recent = |heard_at: Instant| context.now.instant - heard_at < LEADER_LINK_TIMEOUT;
    leader == context.id || context.peers[leader].heard_at.is_some_and(is_recent)
}

/// Returns the time from the admission of a small message until its proposal is normally seen.
fn get_normal_wait(context: &Context, orderer: &Orderer) -> Duration {
    // A proposal that has to be requested is seen late, although its batches did not wait.
    let request_delay = if orderer.is_starved() { 2 * context.timing.round_trip } else { Duration::ZERO };
    // One interval for the seal, and one for the block.
    context.get_round_trip(orderer.get_leader(context.membership))
        + 2 * orderer.get_paced_interval(context)
        + 2 * context.timing.processing_delay
        + request_delay
}

impl OwnLanes {
    pub fn restore_batch(&mut self, batch: Arc<Batch>) {
        // A later copy comes from a leader's body, in which the signature may be altered.
        self.recovered.entry(batch.digest).or_insert(batch);
    }

    /// Continues the lanes from their signed `tips`.
    ///
    /// A crash can leave a batch in the log that the signing state does not cover. It was never sent, and its sequence
    /// is signed again, so only the ancestors of `tips` are sent.
    pub fn start_writing(
        &mut self,
        context: &Context,
        key: SecretKey,
        incarnation: u64,
        start_id: u32,
        tips: [LaneTip; 2],
    ) {
        self.writer = Some(LaneWriter::new(context.membership.signing_id, key, incarnation, start_id, tips));
        self.trailing_empty_bytes = 0;
        self.synced_sequences = tips.map(|tip| tip.sequence);
        let recovered = std::mem::take(&mut self.recovered);
        for (sender, tip) in self.senders.iter_mut().zip(tips) {
            let chain = std::iter::successors(recovered.get(&tip.digest), |child| {
                recovered.get(&child.header.parent)
            });
            // The log may hold a leader's copy with an altered signature, for which the next leader would blame this replica.
            chain
                .filter(|batch| batch.verify_signature(context.membership))
                .for_each(|batch| sender.push_batch(batch.clone()));
        }
        self.restart_sending(context.now.instant);
    }

    /// Returns an [`Output::Dropped`], if messages were dropped since the last one.
    pub fn poll_dropped_messages(&mut self) -> Option<Output> {
        self.dropped_ids.pop_first().map(|(cause, message_ids)| Output::Dropped { cause, message_ids })
    }

    pub fn stop_writing(&mut self) {
        for id in self.writer.iter().flat_map(LaneWriter::list_unordered_ids) {
            self.dropped_ids.entry(DropCause::NotVoter).or_default().push(id);
        }
        (self.writer, self.senders, self.unproposed) = Default::default();
    }

    pub fn get_signed_tips(&self) -> Option<[LaneTip; 2]> {
        self.writer.as_ref().map(LaneWriter::get_tips)
    }

    pub fn has_unsealed_messages(&self) -> bool {
        self.writer.as_ref().is_some_and(LaneWriter::has_pending_messages)
    }

    pub fn set_space_low(&mut self, is_space_low: bool) {
        self.is_space_low = is_space_low;
    }

    /// Returns the charged bytes of the main and the bulk lane that are admitted but not final.
    pub fn get_unordered_bytes(&self, context: &Context, orderer: &Orderer) -> [u64; 2] {
        get_final_tips(context, orderer)
            .map(|tip| self.writer.as_ref().map_or(0, |writer| writer.get_unordered_bytes(tip)))
    }

    /// Returns the unordered bytes of both lanes, without the empty batches that end the main lane. A stop loses
    /// nothing with those, and read barriers can keep adding them.
    pub fn get_unordered_content_bytes(&self, context: &Context, orderer: &Orderer) -> u64 {
        let [main_bytes, bulk_bytes] = self.get_unordered_bytes(context, orderer);
        let is_pending = self.has_unsealed_messages();
        bulk_bytes
            + if is_pending { main_bytes } else { main_bytes.saturating_sub(self.trailing_empty_bytes) }
    }

    pub fn is_space_low(&self) -> bool {
        self.is_space_low
    }

    /// Returns whether the batch after a final tip is signed, but is lost or does not extend that tip.
    pub fn has_gap(&self, context: &Context, orderer: &Orderer) -> bool {
        get_final_tips(context, orderer).into_iter().any(|tip| self.has_gap_after(tip))
    }

    fn has_gap_after(&self, tip: LaneTip) -> bool {
        let index = usize::from(tip.lane.is_bulk());
        tip.sequence < self.synced_sequences[index]
            && self.senders[index]
                .get_batch(tip.sequence + 1)
                .is_none_or(|batch| batch.to_parent_tip() != tip)
    }

    /// Abandons the unordered batches of the bulk lane if both lanes have a gap, because no member may have another lane
    /// for the rejoin requests. Does so again if a block orders the abandoned fork past the end of the new one.
    fn rewind_bulk_lane(&mut self, orderer: &Orderer, [main_tip, bulk_tip]: [LaneTip; 2]) {
        let has_both_gaps = self.has_gap_after(main_tip) && self.has_gap_after(bulk_tip);
        let Some(writer) = &mut self.writer else { return };
        let signed_tip = writer.get_tips()[1];
        if (has_both_gaps || (signed_tip != bulk_tip && signed_tip.sequence <= bulk_tip.sequence))
            && orderer.get_signing_state().rejoin_nonce.is_some()
            && orderer.get_proposed_tip(bulk_tip.lane) == bulk_tip
            && self.synced_sequences[1] == signed_tip.sequence
        {
            writer.rewind_bulk_lane(bulk_tip);
            (self.senders[1], self.synced_sequences[1]) = (LaneSender::default(), bulk_tip.sequence);
        }
    }

    pub fn get_observation(&self, context: &Context, orderer: &Orderer) -> LaneObservation {
        let [unordered_bytes, _] = self.get_unordered_bytes(context, orderer);
        LaneObservation {
            has_unordered_batches: unordered_bytes > 0,
            omitted_since: self.bulk_overdue_since.map(|since| since + BULK_OMISSION_DELAY),
            largest_block_demand: self.peak_demand.0.max(unordered_bytes / COMMIT_INTERVALS),
            ..LaneObservation::default()
        }
    }

    fn record_table_use(&mut self, context: &Context, orderer: &Orderer) {
        if orderer.get_ledger().count_admissible_messages(context.id, &context.membership.epoch) == 0 {
            self.table_full_until = context.now.instant + TABLE_FULL_DURATION;
        }
    }

    /// Returns whether the share of the deduplication table was full within [`TABLE_FULL_DURATION`].
    pub fn is_table_full(&self, now: Instant) -> bool {
        now < self.table_full_until
    }

    /// Returns the answer that the final blocks determine.
    pub fn find_final_admission(orderer: &Orderer, message: &Message) -> Option<Admission> {
        let (ledger, expiry_ms) = (orderer.get_ledger(), message.get_expiry_ms());
        match ledger.find_final_index(message.get_id(), expiry_ms) {
            Some(index) => Some(Admission::Duplicate { index }),
            None => (expiry_ms < ledger.get_head().timestamp_ms).then_some(Admission::PastExpiry),
        }
    }

    pub fn admit_message(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        is_ready: bool,
        message: Message,
    ) -> Admission {
        let (ledger, parameters) = (orderer.get_ledger(), context.get_parameters());
        if let Some(admission) = Self::find_final_admission(orderer, &message) {
            return admission;
        }
        let block_time_ms = ledger.get_head().timestamp_ms;
        // A replica that is behind may have outdated parameters, so it rejects nothing for good.
        let Some(writer) = self.writer.as_mut().filter(|_| is_ready) else { return Admission::Unavailable };
        let max_ahead_ms = get_max_ahead_ms(parameters);
        let ahead_ms = message.get_expiry_ms().saturating_sub(context.now.unix_ms.max(block_time_ms));
        if ahead_ms > max_ahead_ms {
            return Admission::ExpiryTooFar { max_ahead: Duration::from_millis(max_ahead_ms) };
        }
        let is_large = is_large_message(&message);
        if is_large && !has_leader_link(context, orderer) {
            return Admission::Unavailable;
        }
        let final_tip = orderer.get_final_tip(LaneId::both_of(context.id)[usize::from(is_large)]);
        let is_steady = self.table_demand.record_offer(
            context.now.instant,
            Duration::from_millis(ahead_ms),
            ledger.get_share_count(context.id, &context.membership.epoch),
        );
        // Either epoch may order the message.
        let fits_epoch = |epoch: &Epoch| {
            let max_count = match is_steady {
                true => ledger.count_admissible_steady_messages(context.id, epoch),
                false => ledger.count_admissible_messages(context.id, epoch),
            };
            ahead_ms <= get_max_ahead_ms(&epoch.parameters) && writer.count_unordered_messages() < max_count
        };
        if self.is_space_low
            || !writer.has_capacity_for_message(&message, final_tip, parameters)
            || !self.queue_delays[usize::from(is_large)].try_admit(
                context.now.instant,
                get_message_charge(&message),
                writer.get_unordered_bytes(orderer.get_proposed_tip(final_tip.lane)),
                if is_large { get_unmeasured_bulk_limit(context) } else { get_unmeasured_limit(context) },
            )
            || !context.pending_epoch.into_iter().chain([&context.membership.epoch]).all(fits_epoch)
        {
            self.record_table_use(context, orderer);
            return Admission::Busy { retry_after: MIN_RETRY_DELAY + 2 * context.timing.round_trip };
        }
        self.queue_message(context, orderer, message);
        Admission::Admitted
    }

    /// See [`crate::Replica::submit_filler`].
    pub fn admit_filler(&mut self, context: &Context, orderer: &Orderer, message: Message) -> bool {
        let Some(writer) = &self.writer else { return false };
        let is_large = is_large_message(&message);
        let final_tip = get_final_tips(context, orderer)[usize::from(is_large)];
        let has_capacity = writer.has_capacity_for_message(&message, final_tip, context.get_parameters())
            && (is_large
                || self.queue_delays[0].try_admit(
                    context.now.instant,
                    get_message_charge(&message),
                    writer.get_unordered_bytes(orderer.get_proposed_tip(final_tip.lane)),
                    get_unmeasured_limit(context),
                ))
            && orderer.get_ledger().has_delivery_capacity(context.id, &context.membership.epoch);
        if has_capacity {
            self.queue_message(context, orderer, message);
        }
        has_capacity
    }

    fn queue_message(&mut self, context: &Context, orderer: &Orderer, message: Message) {
        let writer = self.writer.as_mut().expect("only a voter admits a message");
        let is_first = !is_large_message(&message) && !writer.has_pending_messages();
        writer.queue_message(message);
        if is_first {
            self.seal_due_at = self.choose_seal_time(context, orderer);
        }
    }

    /// Returns the last moment that reaches a busy leader's next block, or the earliest one if the leader is idle.
    fn choose_seal_time(&self, context: &Context, orderer: &Orderer) -> Instant {
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        if leader == context.id {
            return orderer.get_next_proposal_time(context);
        }
        let interval = orderer.get_paced_interval(context);
        let slot = self.cadence.find_slot(
            now,
            now.max(self.sealed_at + interval / 2),
            context.get_round_trip(leader),
            interval,
        );
        slot.unwrap_or(self.sealed_at + interval)
    }

    /// Seals what is due: large messages, a record, full batches, the pending messages once per block interval, and an
    /// empty batch if the lane is idle or has not reached `barrier_sequence`.
    pub fn seal_batches(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        barrier_sequence: Option<u64>,
        mut poll_record: impl FnMut() -> Option<Bytes>,
    ) -> Vec<Arc<Batch>> {
        let (now, [main_tip, bulk_tip]) = (context.now.instant, get_final_tips(context, orderer));
        self.rewind_bulk_lane(orderer, [main_tip, bulk_tip]);
        let has_main_gap = self.has_gap_after(main_tip);
        let max_bulk_offset = match now < self.late_sealing_until {
            true => orderer.get_proposed_tip(bulk_tip.lane).offset + self.max_unproposed_bulk_bytes,
            false => u64::MAX,
        };
        let Some(writer) = &mut self.writer else { return Vec::new() };
        let seal_fragments = || {
            writer.drop_expired_messages(orderer.get_ledger().get_head().timestamp_ms);
            (writer.get_tips()[1].offset <= max_bulk_offset).then(|| writer.seal_fragments(bulk_tip))?
        };
        let mut batches: Vec<_> = std::iter::from_fn(seal_fragments).flatten().collect();
        // Only a record can end a gap, and every member's main lane may have one.
        while has_main_gap
            && writer.has_capacity_for_batch(bulk_tip, context.get_parameters())
            && let Some(record) = poll_record()
        {
            batches.push(writer.seal_bulk_record(record));
        }
        let is_group_active =
            self.delivered_at.is_some_and(|delivered_at| now - delivered_at < 2 * PROBE_INTERVAL);
        while writer.has_capacity_for_batch(main_tip, context.get_parameters()) {
            let sequence = writer.get_tips()[0].sequence + 1;
            let is_message_due = writer.has_pending_messages() && context.poll_deadline(self.seal_due_at);
            let is_probe_due = barrier_sequence.is_some_and(|barrier| {
                sequence <= barrier
                    || (is_group_active
                        && !writer.has_pending_messages()
                        && now >= self.probed_at + PROBE_INTERVAL)
            });
            let batch = if let Some(record) = (!has_main_gap).then(&mut poll_record).flatten() {
                writer.seal_record(record)
            } else if writer.has_full_batch() || is_message_due || is_probe_due {
                writer.seal_messages()
            } else {
                break;
            };
            let is_empty = batch.header.kind == BatchKind::Messages && batch.messages.is_empty();
            self.trailing_empty_bytes =
                if is_empty { self.trailing_empty_bytes + batch.charge_bytes } else { 0 };
            self.interval_bytes += batch.charge_bytes;
            if self.interval_bytes >= self.peak_demand.0 || self.peak_demand.1 <= main_tip.sequence {
                self.peak_demand = (self.interval_bytes, sequence);
            }
            if !writer.has_pending_messages() {
                self.interval_bytes = 0;
                // Neither a probe nor a full batch delays the messages that follow it.
                if is_message_due {
                    self.sealed_at = now;
                    self.cadence.expect_proposal(
                        now,
                        sequence,
                        context.get_round_trip(orderer.get_leader(context.membership)),
                    );
                }
            }
            self.probed_at = now;
            batches.push(batch);
        }
        batches
    }

    /// Returns `false` if the batch belongs to an incarnation that has ended.
    pub fn publish_batch(&mut self, now: Instant, batch: &Synced<&Arc<Batch>>) -> bool {
        let index = usize::from(batch.header.lane.is_bulk());
        let is_current =
            self.writer.as_ref().is_some_and(|writer| writer.get_incarnation() == batch.header.incarnation);
        if is_current {
            self.synced_sequences[index] = batch.header.sequence;
            self.senders[index].push_batch(Arc::clone(batch));
            self.unproposed.extend((index == 0).then_some((batch.header.sequence, now)));
        }
        is_current
    }

    /// Returns the synced batches of `lane` above `tip`.
    pub fn get_batches_after(&self, tip: LaneTip) -> impl Iterator<Item = &Arc<Batch>> {
        self.senders[usize::from(tip.lane.is_bulk())].get_batches_after(tip.sequence)
    }

    /// Sends the due batches to the leader, and returns when more are due.
    pub fn send_batches(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
    ) -> Option<Instant> {
        let leader = Some(orderer.get_leader(context.membership)).filter(|&leader| leader != context.id)?;
        let interval = orderer.get_paced_interval(context);
        // The acknowledgement leaves with the leader's next status.
        let timeout = context.get_round_trip(leader).max(context.peers[leader].status_round_trip)
            + interval
            + 2 * get_tolerance(interval)
            + 2 * context.timing.processing_delay;
        let send_batches = |sender: &mut LaneSender| {
            sender.send_batches(context.now.instant, timeout, |channel, batch| {
                gossip.send_batch(leader, channel, &batch.encoding, false)
            })
        };
        self.senders.iter_mut().filter_map(send_batches).min()
    }

    /// Returns a synced batch of the own `lane` that is not final.
    pub fn get_batch(&self, lane: LaneId, sequence: u64) -> Option<&Arc<Batch>> {
        self.senders[usize::from(lane.is_bulk())].get_batch(sequence)
    }

    pub fn record_acknowledgement(&mut self, now: Instant, sequences: [u64; 2]) {
        self.senders
            .iter_mut()
            .zip(sequences)
            .for_each(|(sender, sequence)| sender.record_acknowledgement(now, sequence));
    }

    /// Call it when the link to the leader changes. The leader can cause that, so it restarts no timer.
    pub fn resend_batches(&mut self) {
        self.senders.iter_mut().for_each(LaneSender::restart_sending);
    }

    /// Call it when the leader changes.
    pub fn restart_sending(&mut self, now: Instant) {
        self.resend_batches();
        self.turn = (0, now);
        self.indirect_sequences = 0..0;
        (self.queue_delays, self.bulk_wait, self.bulk_overdue_since) = Default::default();
        self.unproposed =
            self.senders[0].get_batches_after(0).map(|batch| (batch.header.sequence, now)).collect();
    }

    /// A slow leader's margin would delay the batches for a minute.
    pub fn reset_cadence(&mut self) {
        self.cadence = Cadence::default();
    }

    /// Learns the leader's cadence from a proposal that it sent directly.
    pub fn record_proposal_arrival(&mut self, context: &Context, proposal: &Proposal) {
        let round_trip = context.peers[context.membership.get_leader(proposal.view)].base_round_trip;
        self.cadence.observe_proposal(
            context.now.instant,
            proposal.header.timestamp_ms,
            round_trip,
            context.get_block_interval(),
        );
    }

    /// Call it for each new block. If the leader keeps omitting the main lane, shows its next batches to all members.
    ///
    /// `fair_round` is the time within which a correct leader gives each lane a turn, if lanes may have to wait.
    pub fn record_proposed_block(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        fair_round: Option<Duration>,
    ) {
        self.update_bulk_wait(context, orderer, fair_round.is_some());
        if !has_leader_link(context, orderer) && context.now.instant >= self.relay_cursors[1].due_at {
            self.send_batches_to_relays(context, orderer, gossip, LaneId::bulk_of(context.id));
        }
        let (now, leader) = (context.now.instant, orderer.get_leader(context.membership));
        let tip = orderer.get_proposed_tip(LaneId::main_of(context.id));
        let (sequence, interval) = (tip.sequence, orderer.get_paced_interval(context));
        let normal_wait = get_normal_wait(context, orderer);
        let bulk_tip = orderer.get_proposed_tip(LaneId::bulk_of(context.id));
        let lanes = [(tip, normal_wait), (bulk_tip, normal_wait + BULK_TRANSFER_ALLOWANCE)];
        for (queue_delay, (tip, normal_wait)) in self.queue_delays.iter_mut().zip(lanes) {
            let waiting_bytes = self.writer.as_ref().map_or(0, |writer| writer.get_unordered_bytes(tip));
            queue_delay.record_block(now, (tip.offset, waiting_bytes), normal_wait, interval);
        }
        // Twice the bytes in transit, so that the lane's rate can still rise.
        self.max_unproposed_bulk_bytes = self.queue_delays[1].estimate_proposed_bytes(2 * normal_wait);
        self.cadence.observe_proposed_sequence(sequence, context.get_block_interval());
        self.unproposed.retain(|&(published_sequence, _)| published_sequence > sequence);
        if sequence != self.advanced.0 {
            self.advanced = (sequence, now);
        }
        if tip.offset >= self.turn.0 {
            let synced_offset = self.senders[0]
                .get_batches_after(sequence)
                .next_back()
                .map_or(0, |batch| batch.header.offset);
            self.turn = (synced_offset.min(tip.offset + MAX_BATCH_BODY_BYTES as u64), now);
        }
        // A lane that advances is being served, unless it falls far behind while blocks have capacity. While they have none,
        // showing batches to all members would add to the load.
        let is_overdue = |&(_, published_at): &(u64, Instant)| {
            let (age, idle_time) = (now - published_at, now - self.advanced.1);
            age >= normal_wait
                && if let Some(fair_round) = fair_round {
                    idle_time.max((now - self.turn.1).saturating_sub(fair_round)) >= 2 * OVERDUE_INTERVAL
                } else {
                    idle_time >= 2 * interval || age >= normal_wait + OVERDUE_INTERVAL
                }
        };
        if leader != context.id
            && now >= self.next_overdue_at
            && self.unproposed.front().is_some_and(is_overdue)
        {
            self.show_overdue_chain(context, gossip, sequence);
        }
        if fair_round.is_some() && has_leader_link(context, orderer) {
            // A correct leader can hold the further batches, and make them wait.
            self.indirect_sequences = 0..0;
        }
    }

    /// Sends the main lane's batches after the proposed `sequence` to all members.
    fn show_overdue_chain(&mut self, context: &Context, gossip: &mut Gossip, sequence: u64) {
        let now = context.now.instant;
        // The members relay one batch sooner than a chain, which is needed only if the leader yields and then omits again.
        let is_repeated =
            now < self.next_overdue_at + 2 * OVERDUE_INTERVAL && self.next_overdue_at > Instant::default();
        let max_count = if is_repeated { usize::MAX } else { 1 };
        let batches: Vec<_> =
            select_chain(self.senders[0].get_batches_after(sequence)).take(max_count).collect();
        let last_sequence = batches.last().map_or(sequence, |batch| batch.header.sequence);
        let (chain, cursor) = (encode_chain(batches), &mut self.relay_cursors[0]);
        if sequence >= self.indirect_sequences.end {
            self.indirect_sequences.start = last_sequence;
            *cursor = RelayCursor { due_at: now + OVERDUE_INTERVAL, ..RelayCursor::default() };
        }
        self.indirect_sequences.end = self.indirect_sequences.end.max(last_sequence + 1);
        cursor.sequence = cursor.sequence.max(last_sequence);
        self.next_overdue_at = now + get_chain_interval(chain.len());
        context
            .peers
            .members
            .iter()
            .for_each(|peer| _ = gossip.send_batch(peer, Channel::Batch, &chain, true));
    }

    /// Sends the main lane's backlog through the members, while the leader orders only what they hand to it. Such a
    /// leader can be idle, so this does not wait for its blocks.
    pub fn relay_backlog(&mut self, context: &Context, orderer: &Orderer, gossip: &mut Gossip) {
        let (now, tip) = (context.now.instant, orderer.get_proposed_tip(LaneId::main_of(context.id)));
        let is_old = |&(_, published_at): &(u64, Instant)| {
            now - published_at >= get_normal_wait(context, orderer) + OVERDUE_INTERVAL
        };
        if !(self.indirect_sequences.contains(&tip.sequence) && self.unproposed.front().is_some_and(is_old)) {
            return;
        }
        if now >= self.next_overdue_at {
            self.show_overdue_chain(context, gossip, tip.sequence);
        }
        if now >= self.relay_cursors[0].due_at {
            self.send_batches_to_relays(context, orderer, gossip, tip.lane);
            self.indirect_sequences.end = self.indirect_sequences.end.max(self.relay_cursors[0].sequence + 1);
        }
    }

    /// Sends each other member one unproposed batch of `lane` for the leader. No acknowledgement arrives, so the
    /// batches are repeated, in each pass through other relays.
    fn send_batches_to_relays(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        lane: LaneId,
    ) {
        let proposed_sequence = orderer.get_proposed_tip(lane).sequence;
        let index = usize::from(lane.is_bulk());
        let (sender, cursor) = (&self.senders[index], &mut self.relay_cursors[index]);
        let mut first_sequence = cursor.sequence.max(proposed_sequence) + 1;
        if sender.get_batch(first_sequence).is_none() {
            (first_sequence, cursor.pass_count) = (proposed_sequence + 1, cursor.pass_count + 1);
        }
        let relays: Vec<_> = context
            .select_responsive_members()
            .without(orderer.get_leader(context.membership))
            .iter()
            .collect();
        for batch in sender.get_batches_after(first_sequence - 1).take(relays.len()) {
            cursor.sequence = batch.header.sequence;
            cursor.due_at = context.now.instant + OVERDUE_INTERVAL;
            let relay = relays[(cursor.sequence + cursor.pass_count) as usize % relays.len()];
            gossip.send_batch(relay, Channel::Bulk, &encode_forwarded_batch(&batch.encoding), true);
        }
    }

    fn update_bulk_wait(&mut self, context: &Context, orderer: &Orderer, is_contended: bool) {
        let sequence = orderer.get_proposed_tip(LaneId::bulk_of(context.id)).sequence;
        // A correct leader makes a limited lane wait.
        let is_waiting = self.senders[1].get_batch(sequence + 1).is_some()
            && !context.limited_members.contains(context.id);
        if self.bulk_wait.take_if(|wait| !is_waiting || wait.0 != sequence).is_some() {
            self.bulk_overdue_since = None;
        }
        if is_waiting {
            let (_, wait) = self.bulk_wait.get_or_insert_with(|| {
                let lanes = context.membership.members.iter().flat_map(LaneId::both_of);
                (sequence, BulkWait::new(lanes.map(|lane| orderer.get_proposed_tip(lane)).collect()))
            });
            let is_within_bound =
                wait.record_block(context.get_parameters(), |lane| orderer.get_proposed_tip(lane).offset);
            self.bulk_overdue_since = (self.bulk_overdue_since.or(Some(context.now.instant)))
                .filter(|_| !(is_contended && is_within_bound));
        }
    }

    /// Call it after each final block, and after a snapshot.
    pub fn record_final_block(&mut self, context: &Context, orderer: &Orderer, has_messages: bool) {
        let (now, final_tips) = (context.now.instant, get_final_tips(context, orderer));
        self.senders
            .iter_mut()
            .zip(final_tips)
            .for_each(|(sender, tip)| sender.finalize_batches(tip.sequence));
        self.unproposed.retain(|&(sequence, _)| sequence > final_tips[0].sequence);
        self.delivered_at = has_messages.then_some(now).or(self.delivered_at);
        self.record_table_use(context, orderer);
        let (ledger, Some(writer)) = (orderer.get_ledger(), &mut self.writer) else { return };
        let block_time_ms = ledger.get_head().timestamp_ms;
        for tip in final_tips {
            while let Some(SealedMessage { id, expires_at_ms, .. }) = writer.pop_final_message(tip) {
                // Stored history answers for a message that has expired.
                if expires_at_ms >= block_time_ms && ledger.find_final_index(id, expires_at_ms).is_none() {
                    let is_too_far = expires_at_ms - block_time_ms > context.get_parameters().max_lifetime_ms;
                    let cause =
                        if is_too_far { DropCause::ExpiryTooFar } else { DropCause::DeduplicationFull };
                    self.dropped_ids.entry(cause).or_default().push(id);
                }
            }
        }
        // The callers of a dropped message have their receipts from the other lane's copy.
        if writer
            .drop_saved_messages(|id, expires_at_ms| ledger.find_final_index(id, expires_at_ms).is_some())
        {
            self.late_sealing_until = now + LATE_SEALING_DURATION;
        }
    }
}
