//! The replica's own lanes: [`admission`] accepts or refuses a client's message, [`sealing`] puts it into a signed
//! batch unless [`deferral`] or [`claims`] hold it, and [`forwarding`] brings the batch to the leader. This module passes on the
//! events that concern several.
//!
//! Memory: the bounds of the lane writer and the lane senders.

mod admission;
mod claims;
mod deferral;
mod forwarding;
mod queue_delay;
mod sealing;
mod service_limit;
mod table_limit;

use std::{sync::Arc, time::Duration};

use stockade_consensus::{Context, LaneWait, Orderer};
use stockade_types::{Batch, Instant, LaneId, LaneTip, ReplicaId, SecretKey};

pub(crate) use self::{
    admission::{AdmissionControl, ReplicaCondition},
    deferral::GroupCondition,
    forwarding::LaneForwarder,
    sealing::LaneSealer,
    service_limit::count_service_allowance,
};
use crate::{outbox::Synced, signing_guard::LaneStart, tuning::LEADER_LINK_TIMEOUT, wire::Gossip};

#[derive(Debug, Default)]
pub(crate) struct OwnLanes {
    pub admission: AdmissionControl,
    pub sealer: LaneSealer,
    pub forwarder: LaneForwarder,
}

fn get_final_tips(context: &Context, orderer: &Orderer) -> [LaneTip; 2] {
    LaneId::both_of(context.id).map(|lane| orderer.get_final_tip(lane))
}

/// Returns whether the leader was heard recently. Without its link, large messages get only a low rate.
fn has_leader_link(context: &Context, orderer: &Orderer) -> bool {
    let leader = orderer.get_leader(context.membership);
    let is_recent =
        |status_received_at: Instant| context.now.instant - status_received_at < LEADER_LINK_TIMEOUT;
    leader == context.id || context.peers[leader].status_received_at.is_some_and(is_recent)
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
    /// Continues the lanes from their signed tips.
    pub fn start_writing(&mut self, context: &Context, key: SecretKey, start: LaneStart) {
        self.sealer.start_writing(context, &mut self.forwarder, key, start);
        self.start_view(context.now.instant);
    }

    pub fn stop_writing(&mut self, id: ReplicaId) {
        self.sealer.stop_writing();
        LaneId::both_of(id).into_iter().for_each(|lane| self.forwarder.discard_batches(lane));
    }

    /// Call it when the leader changes.
    pub fn start_view(&mut self, now: Instant) {
        self.admission.start_view();
        self.forwarder.start_view(now);
    }

    /// Returns `false` if the batch belongs to an incarnation that has ended.
    pub fn publish_batch(&mut self, now: Instant, batch: &Synced<&Arc<Batch>>) -> bool {
        let is_current = self.sealer.record_published_batch(batch);
        if is_current {
            self.forwarder.publish_batch(now, batch);
        }
        is_current
    }

    /// Call it on each tick.
    pub fn update_deferral(&mut self, context: &Context, orderer: &Orderer, condition: GroupCondition) {
        let max_unproposed_bulk_bytes = self.admission.get_max_unproposed_bulk_bytes(context, orderer);
        self.sealer.update_deferral(context, orderer, condition, max_unproposed_bulk_bytes);
    }

    /// Call it for each new block.
    pub fn record_proposed_block(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        gossip: &mut Gossip,
        lane_wait: LaneWait,
    ) {
        self.admission.record_proposed_block(context, orderer, &self.sealer);
        self.sealer.record_proposed_block(context, orderer);
        self.forwarder.record_proposed_block(context, orderer, gossip, lane_wait);
    }

    /// Call it after each final block, and after a snapshot.
    pub fn record_final_block(&mut self, context: &Context, orderer: &Orderer, has_messages: bool) {
        self.admission.table_limit.record_final_block();
        self.sealer.record_final_block(context, orderer, has_messages);
        self.forwarder.finalize_batches(get_final_tips(context, orderer));
    }
}
