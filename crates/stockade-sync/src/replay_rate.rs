//! Measures whether a replay gains on the group while a certified snapshot is ahead of it.
//!
//! Invariant: a replay that is not [`ReplayRate::Slow`] reduces its lag in each [`RATE_WINDOW`] by [`MIN_GAIN_BLOCKS`], plus the
//! group's new blocks divided by [`GAIN_DIVISOR`]. Only verified blocks count, so no claim can make a replay appear faster.
//! Memory: constant.

use stockade_types::Instant;

use crate::tuning::replay_rate::{GAIN_DIVISOR, MIN_GAIN_BLOCKS, RATE_WINDOW};

/// The delivered height, and a height that a correct member has reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HeightSample {
    pub taken_at: Instant,
    pub height: u64,
    pub group_height: u64,
}

/// The sample is the start of the current window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ReplayRate {
    /// No certified snapshot is above the delivered height.
    #[default]
    Unmeasured,
    /// The previous window, if any, had the minimum gain.
    Sufficient(HeightSample),
    Slow(HeightSample),
}

impl ReplayRate {
    /// `snapshot_height` is that of the newest certified snapshot, or 0.
    pub fn choose_next_state(self, sample: HeightSample, snapshot_height: u64) -> Self {
        let sample = HeightSample { group_height: sample.group_height.max(snapshot_height), ..sample };
        match self {
            _ if snapshot_height <= sample.height => Self::Unmeasured,
            Self::Unmeasured => Self::Sufficient(sample),
            Self::Sufficient(start) | Self::Slow(start) if sample.taken_at - start.taken_at < RATE_WINDOW => {
                self
            }
            Self::Sufficient(start) | Self::Slow(start) => {
                let new_block_count = sample.group_height.saturating_sub(start.group_height);
                let min_block_count =
                    new_block_count.saturating_add(new_block_count / GAIN_DIVISOR + MIN_GAIN_BLOCKS);
                let is_slow = sample.height.saturating_sub(start.height) < min_block_count;
                if is_slow { Self::Slow(sample) } else { Self::Sufficient(sample) }
            }
        }
    }
}
