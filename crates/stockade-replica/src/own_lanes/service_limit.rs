//! Holds the admitted messages to the replica's share of the services' time.
//!
//! Invariants:
//! - Steady load within that share is never refused, and a replica whose messages neither wait nor travel admits one.
//! - Members do not see each other's messages before they are ordered. So those of one member are limited to an equal
//!   share of [`UNORDERED_WAITS`] longest waits, plus twice what its recent rate has in transit. One member's load thus
//!   doubles per commit time, and simultaneous bursts at all members do not wait long for the leader.
//!
//! Memory: none.

use stockade_consensus::{Context, LaneWriter, Orderer, OwnServiceShare};

use super::get_normal_wait;
use crate::Precedence;

/// The leader orders this much at once.
const UNORDERED_WAITS: f64 = 1.5;

/// Returns how many further messages of `precedence` the replica admits.
pub(crate) fn count_service_allowance(
    context: &Context,
    orderer: &Orderer,
    writer: &LaneWriter,
    precedence: Precedence,
) -> usize {
    let Some(OwnServiceShare { capacity, waiting_count, max_count, messages_per_s }) =
        orderer.service_shares.get_own_share(context.id)
    else {
        return usize::MAX;
    };
    let ordering_time = get_normal_wait(context, orderer) + context.timing.round_trip;
    let burst_time =
        capacity.get_max_wait().mul_f64(UNORDERED_WAITS / context.membership.thresholds.member_count as f64);
    let max_unordered_count =
        capacity.count_messages(burst_time) + 2.0 * messages_per_s * ordering_time.as_secs_f64();
    // From 1 to 1.5, which stays below the wait at which the leader omits the lanes.
    let scale = (100 + precedence.scale_soft_limit(100)) as f64 / 200.0;
    let free_count = (scale * max_count - waiting_count).min(scale * max_unordered_count);
    (free_count - writer.count_unordered_messages() as f64).ceil() as usize
}
