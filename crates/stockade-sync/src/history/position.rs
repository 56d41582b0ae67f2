//! The state of the local log from which a history fetch continues.

use stockade_types::{Digest, EpochChain, LaneTip};

/// What the replica has delivered. It may advance between any two calls.
#[derive(Clone, Copy, Debug)]
pub struct HistoryPosition<'a> {
    pub height: u64,
    /// Digest of the block at `height`, or the group id at height 0.
    pub digest: Digest,
    /// Indexed by lane id; `MAX_LANES` long.
    pub lane_tips: &'a [LaneTip],
    /// The newest known chain.
    pub epochs: &'a EpochChain,
}
