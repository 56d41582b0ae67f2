//! How long a member waits for the slices of a body.

use std::time::Duration;

use crate::context::Context;

/// Returns the time after a proposal within which the slices of a quorum arrive. By the triangle inequality that is the
/// round trip to their farthest relay. The vote time limits it, since a hostile peer can inflate its own round trip.
pub(crate) fn get_slice_timeout(context: &Context) -> Duration {
    let responsive = context.peers.iter().filter(|peer| peer.is_responsive(context.now.instant));
    responsive.map(|peer| peer.round_trip).max().unwrap_or_default().min(context.timing.echoes.vote_time)
}
