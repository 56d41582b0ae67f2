//! The validity of a header, as a function of its ancestors and its epoch alone.

use stockade_types::{
    BATCH_CHARGE_BYTES, BULK_WINDOW_BYTES, BlockHeader, Digest, FORMAT_VERSION, LaneId, LaneTip, MAX_LANES,
    Membership, Parameters, is_bug_planted,
};

use crate::{LedgerState, tuning::*};

/// A voter prepares a block only if its timestamp is within this distance of the voter's clock, or of a block time that is
/// ahead of that clock.
pub const MAX_CLOCK_SKEW_MS: u64 = 15_000;
/// The group may order this much of its capacity at once.
const CAPACITY_BURST_MS: u64 = 100;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("the header is for another format, group, epoch or parent")]
    WrongContext,
    #[error("the parent closes the epoch")]
    ChildOfClosingBlock,
    #[error("timestamp_ms {timestamp_ms} is before the earliest allowed value {earliest_ms}")]
    EarlyTimestamp { timestamp_ms: u64, earliest_ms: u64 },
    #[error("the tip of lane {} is out of order, not a member's, or not within one window", .0.0)]
    InvalidTip(LaneId),
    #[error("backlog_bytes {actual} is not {expected} or exceeds the limit {limit}")]
    InvalidBacklog { actual: u64, expected: u64, limit: u64 },
}

/// Returns the least difference between the timestamps of consecutive blocks. It is below the block interval, so that
/// block time can lose a lead over the clocks without a pause.
pub fn get_min_timestamp_step(block_interval_ms: u64) -> u64 {
    block_interval_ms * 15 / 16
}

/// Returns the bound on the batches that travel with one block.
pub fn get_max_payload_bytes(parameters: &Parameters) -> u64 {
    (u64::from(MAX_PAYLOAD_INTERVALS) * parameters.capacity_bytes_per_s * parameters.block_interval_ms
        / 1_000)
        .min(MAX_PIPELINE_BYTES / 2)
}

/// Returns the stated bytes above its final block at which the leader stops proposing under any load.
pub(crate) fn get_max_pipeline_limit(parameters: &Parameters) -> u64 {
    (parameters.capacity_bytes_per_s / 2).min(MAX_PIPELINE_BYTES) + BULK_WINDOW_BYTES
}

/// Returns the stated bytes at which a voter defers further proposals, if the leader stops at `leader_limit_bytes`.
pub(crate) fn get_voter_limit(leader_limit_bytes: u64) -> u64 {
    leader_limit_bytes * 5 / 4
}

/// Returns the stated bytes above its final block at which a voter defers further proposals under any load.
pub(crate) fn get_voter_pipeline_limit(parameters: &Parameters) -> u64 {
    get_voter_limit(get_max_pipeline_limit(parameters))
}

/// Returns the bound on the batches that ordering holds, apart from those that storage recovered at the start.
pub fn get_max_held_bytes(parameters: &Parameters) -> u64 {
    // The pipeline and the chain of `prepared` may be different forks. Each ends with the block that crosses the limit.
    let chain_bytes = get_voter_pipeline_limit(parameters) + get_hard_backlog_limit(parameters);
    2 * chain_bytes + RETAINED_FINAL_BYTES + 2 * MAX_ADVANCE_BYTES
}

/// Returns the backlog that no block may exceed: a burst, one large message, and two blocks for light lanes.
pub fn get_hard_backlog_limit(parameters: &Parameters) -> u64 {
    let block_bytes = parameters.capacity_bytes_per_s * parameters.block_interval_ms / 1_000;
    parameters.capacity_bytes_per_s * CAPACITY_BURST_MS / 1_000 + BULK_WINDOW_BYTES + 2 * block_bytes
}

/// What a chain of headers implies for its next block.
#[derive(Clone, Debug)]
pub struct ChainEnd {
    pub height: u64,
    pub digest: Digest,
    pub timestamp_ms: u64,
    pub backlog_bytes: u64,
    pub is_closed: bool,
    /// Indexed by lane id.
    pub lane_tips: Box<[LaneTip; MAX_LANES]>,
}

impl ChainEnd {
    pub fn from_ledger(state: &LedgerState) -> Self {
        let head = state.head;
        Self {
            height: head.height,
            digest: head.digest,
            timestamp_ms: head.timestamp_ms,
            backlog_bytes: head.backlog_bytes,
            is_closed: false,
            lane_tips: Box::new(state.lane_tips),
        }
    }

    pub fn get_earliest_timestamp(&self, parameters: &Parameters) -> u64 {
        self.timestamp_ms.saturating_add(get_min_timestamp_step(parameters.block_interval_ms))
    }

    /// Returns the backlog that remains at `timestamp_ms`.
    pub fn get_backlog_at(&self, timestamp_ms: u64, parameters: &Parameters) -> u64 {
        parameters.drain_backlog(self.backlog_bytes, timestamp_ms.saturating_sub(self.timestamp_ms))
    }

    /// Checks that `header` is a valid next block.
    pub fn validate_child(&self, header: &BlockHeader, membership: &Membership) -> Result<(), BlockError> {
        let parameters = &membership.epoch.parameters;
        let has_valid_version = header.format_version == FORMAT_VERSION
            || (header.states_version_2_rules() && header.next_epoch.is_none());
        let expected_context = (membership.group_id, membership.epoch.number, self.height + 1, self.digest);
        if !has_valid_version
            || (header.group_id, header.epoch, header.height, header.parent) != expected_context
        {
            return Err(BlockError::WrongContext);
        }
        if self.is_closed && !is_bug_planted("child_of_closing_block") {
            return Err(BlockError::ChildOfClosingBlock);
        }
        let earliest_ms = self.get_earliest_timestamp(parameters);
        if header.timestamp_ms < earliest_ms && !is_bug_planted("block_time_decreases") {
            return Err(BlockError::EarlyTimestamp { timestamp_ms: header.timestamp_ms, earliest_ms });
        }
        let mut expected = self.get_backlog_at(header.timestamp_ms, parameters);
        let mut previous_lane = None;
        for tip in &header.cut {
            let previous = self.lane_tips[tip.lane.to_index()];
            let added_bytes = tip.offset.saturating_sub(previous.offset);
            let batch_count = tip.sequence.saturating_sub(previous.sequence);
            if previous_lane.replace(tip.lane) >= Some(tip.lane)
                || !membership.members.contains(tip.lane.get_owner())
                || added_bytes > parameters.get_window_bytes(tip.lane)
                || !(1..=added_bytes / BATCH_CHARGE_BYTES).contains(&batch_count)
            {
                return Err(BlockError::InvalidTip(tip.lane));
            }
            expected += added_bytes;
        }
        let limit = get_hard_backlog_limit(parameters);
        if header.backlog_bytes != expected || (expected > limit && !header.cut.is_empty()) {
            return Err(BlockError::InvalidBacklog { actual: header.backlog_bytes, expected, limit });
        }
        Ok(())
    }

    /// Appends a valid next block.
    pub fn append_block(&mut self, header: &BlockHeader, digest: Digest) {
        (self.height, self.digest) = (header.height, digest);
        (self.timestamp_ms, self.backlog_bytes) = (header.timestamp_ms, header.backlog_bytes);
        self.is_closed = header.next_epoch.is_some();
        header.cut.iter().for_each(|tip| self.lane_tips[tip.lane.to_index()] = *tip);
    }
}
