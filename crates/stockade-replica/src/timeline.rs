//! The steps of each block, as `tracing` events. Without a subscriber for [`TIMELINE_TARGET`] a step costs one comparison.

use serde::{Deserialize, Serialize};
use stockade_types::ReplicaId;

pub const TIMELINE_TARGET: &str = "timeline";

/// A vote also counts for the lower heights, so a height can lack its own `Prepare`, `CommitSigned` and `CommitSent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TimelineStep {
    /// A batch of the main lane has left for the leader. Its number is a sequence; that of the other steps is a height.
    Seal,
    /// The proposal has arrived, or the leader has created it.
    Proposal,
    Prepare,
    /// The body is decoded.
    Body,
    /// A quorum has prepared the block, and it is executed.
    CommitSigned,
    /// The block is synced.
    CommitSent,
    Final,
}

pub(crate) fn trace_step(step: TimelineStep, number: u64) {
    tracing::trace!(target: TIMELINE_TARGET, ?step, number);
}

/// `sequence` is the newest of this replica's main lane that the chain orders.
pub(crate) fn trace_proposal(height: u64, leader: ReplicaId, sequence: u64) {
    let (step, leader) = (TimelineStep::Proposal, leader.to_index());
    tracing::trace!(target: TIMELINE_TARGET, ?step, number = height, leader, sequence);
}
