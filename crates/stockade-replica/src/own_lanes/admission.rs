//! Decides whether a client's message enters the replica's own lanes.
//!
//! Invariant: a message beyond the lane's window, its queueing delay or its share of the deduplication table is
//! refused at once, so nothing queues without bound.
//! Memory: constant.

use std::time::Duration;

use stockade_consensus::{Context, Orderer, is_large_message};
use stockade_types::{Epoch, Instant, LaneId, MAX_BATCH_BODY_BYTES, Message, Parameters, get_message_charge};

use super::{LaneSealer, get_final_tips, get_normal_wait, has_leader_link};
use crate::{Admission, queue_delay::QueueDelay, table_demand::TableDemand, tuning::*};

#[derive(Debug, Default)]
pub(crate) struct AdmissionControl {
    is_space_low: bool,
    /// Until when the share of the deduplication table is reported as full.
    table_full_until: Instant,
    table_demand: TableDemand,
    /// Of the main lane and of the bulk lane.
    queue_delays: [QueueDelay; 2],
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

impl AdmissionControl {
    pub fn set_space_low(&mut self, is_space_low: bool) {
        self.is_space_low = is_space_low;
    }

    pub fn is_space_low(&self) -> bool {
        self.is_space_low
    }

    pub(super) fn record_table_use(&mut self, context: &Context, orderer: &Orderer) {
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
        sealer: &mut LaneSealer,
        is_ready: bool,
        message: Message,
    ) -> Admission {
        let (ledger, parameters) = (orderer.get_ledger(), context.get_parameters());
        if let Some(admission) = Self::find_final_admission(orderer, &message) {
            return admission;
        }
        let block_time_ms = ledger.get_head().timestamp_ms;
        // A replica that is behind may have outdated parameters, so it rejects nothing for good.
        let Some(writer) = sealer.get_writer().filter(|_| is_ready) else { return Admission::Unavailable };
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
        sealer.queue_message(context, orderer, message);
        Admission::Admitted
    }

    /// See [`crate::Replica::submit_filler`].
    pub fn admit_filler(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        sealer: &mut LaneSealer,
        message: Message,
    ) -> bool {
        let Some(writer) = sealer.get_writer() else { return false };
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
            sealer.queue_message(context, orderer, message);
        }
        has_capacity
    }

    /// Call it when the leader changes.
    pub(super) fn start_view(&mut self) {
        self.queue_delays = Default::default();
    }

    /// Call it for each new block.
    pub(super) fn record_proposed_block(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        sealer: &mut LaneSealer,
    ) {
        let (interval, normal_wait) =
            (orderer.get_paced_interval(context), get_normal_wait(context, orderer));
        let [main_tip, bulk_tip] = LaneId::both_of(context.id).map(|lane| orderer.get_proposed_tip(lane));
        let lanes = [(main_tip, normal_wait), (bulk_tip, normal_wait + BULK_TRANSFER_ALLOWANCE)];
        for (queue_delay, (tip, normal_wait)) in self.queue_delays.iter_mut().zip(lanes) {
            let waiting_bytes = sealer.get_writer().map_or(0, |writer| writer.get_unordered_bytes(tip));
            queue_delay.record_block(context.now.instant, (tip.offset, waiting_bytes), normal_wait, interval);
        }
        // Twice the bytes in transit, so that the lane's rate can still rise.
        sealer.set_max_unproposed_bulk_bytes(self.queue_delays[1].estimate_proposed_bytes(2 * normal_wait));
    }
}
