//! The bound on the memory of the data path.

use stockade_consensus::{MAX_PENDING_LARGE_BYTES, get_max_held_bytes, get_max_payload_bytes};
use stockade_gossip::{LaneCollector, Limits};
use stockade_types::{BULK_WINDOW_BYTES, MIN_MESSAGE_CHARGE_BYTES, Membership, Message};

use crate::tuning::MAX_EARLY_BODIES;

pub(crate) fn get_gossip_limits(membership: &Membership) -> Limits {
    let parameters = &membership.epoch.parameters;
    Limits::new(membership.thresholds, parameters, get_max_payload_bytes(parameters))
}

/// Returns the memory of decoded batches, which have a [`Message`] for each message beside their encoding.
fn get_decoded_bytes(charged_bytes: u64) -> u64 {
    charged_bytes + charged_bytes / MIN_MESSAGE_CHARGE_BYTES * size_of::<Message>() as u64
}

/// Returns the bound on batches, symbols and bodies: the lanes at the leader, the own lanes, each member's symbols,
/// and the bodies of recent blocks.
pub fn get_max_data_path_bytes(membership: &Membership) -> u64 {
    let (parameters, limits) = (&membership.epoch.parameters, get_gossip_limits(membership));
    // An own batch keeps the submitted messages beside its encoding.
    let own_lane_bytes = get_decoded_bytes(parameters.lane_window_bytes)
        + parameters.lane_window_bytes
        + BULK_WINDOW_BYTES
        + MAX_PENDING_LARGE_BYTES;
    // Each early body and the newest one keep a decoding buffer, and a list of batches of half the body's size.
    let body_bytes = limits.get_max_body_buffer_bytes() + limits.max_body_bytes / 2;
    LaneCollector::get_max_bytes(membership)
        + own_lane_bytes
        + (membership.thresholds.member_count as u64 - 1) * limits.symbol_buffer_bytes
        + (MAX_EARLY_BODIES as u64 + 1) * body_bytes
        + get_decoded_bytes(get_max_held_bytes(parameters))
}
