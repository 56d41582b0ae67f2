//! What the pool keeps for each origin whose artifacts it fetches.

use std::collections::{BTreeMap, VecDeque};

use stockade_gossip::{TokenBucket, Urgency};
use stockade_types::Instant;

use crate::{ArtifactPriority, SlotId, protocol::ArtifactContent};

#[derive(Debug, Default)]
pub(super) struct OriginState {
    /// By priority and kind: the quota, and the slots that wait for it.
    pub queues: BTreeMap<(ArtifactPriority, u16), (TokenBucket, VecDeque<SlotId>)>,
    pub fetches: Vec<Fetch>,
}

#[derive(Debug)]
pub(super) struct Fetch {
    pub id: SlotId,
    pub content: ArtifactContent,
    pub urgency: Urgency,
    pub started_at: Instant,
}
