//! The bound on the memory of the data path.

use stockade_consensus::{MAX_PENDING_LARGE_BYTES, get_max_held_bytes, get_max_payload_bytes};
use stockade_gossip::Limits;
use stockade_types::{BULK_WINDOW_BYTES, Membership};

use crate::tuning::MAX_EARLY_BODIES;

pub(crate) fn get_gossip_limits(membership: &Membership) -> Limits {
    let parameters = &membership.epoch.parameters;
    Limits::new(membership.thresholds, parameters, get_max_payload_bytes(parameters))
}

/// Returns the bound on batches, symbols and bodies: every lane's window at the leader, the own lanes, each member's
/// symbols, and the bodies of recent blocks.
pub fn get_max_data_path_bytes(membership: &Membership) -> u64 {
    let (parameters, limits) = (&membership.epoch.parameters, get_gossip_limits(membership));
    let member_bytes = parameters.lane_window_bytes + BULK_WINDOW_BYTES + limits.symbol_buffer_bytes;
    membership.thresholds.member_count as u64 * member_bytes
        + MAX_PENDING_LARGE_BYTES
        + MAX_EARLY_BODIES as u64 * limits.max_body_bytes
        + get_max_held_bytes(parameters)
}
