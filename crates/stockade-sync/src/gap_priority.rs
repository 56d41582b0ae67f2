//! Decides when an archive that is behind gives its link to a gap instead of the newest blocks, which expire later.
//!
//! Invariants:
//! - A gap has priority only in a [`RATE_WINDOW`] after one in which it was copied more slowly than the log grew, and never in
//!   the window after one in which that priority obtained no block.
//! - It has none once the group has made no block for twice [`STALL_TIMEOUT`], since the group may need this member's vote.
//!   The archive then also restores a snapshot above its head. The skipped blocks expire later than those of its gap.
//!
//! Memory: constant.

use stockade_types::{Instant, is_bug_planted};

use crate::tuning::{plan::STALL_TIMEOUT, replay_rate::RATE_WINDOW};

#[derive(Clone, Copy, Debug)]
pub(crate) struct GapSample {
    pub taken_at: Instant,
    pub missing_block_count: u64,
    pub group_height: u64,
}

#[derive(Debug, Default)]
pub(crate) struct GapPriority {
    window_start: Option<GapSample>,
    /// The group's height, and when it was reached.
    newest_height: (u64, Instant),
    pub has_priority: bool,
    /// Whether the group makes no blocks while the archive has such a gap.
    pub is_group_stalled: bool,
}

impl GapPriority {
    /// `sample` is `None` unless a correct peer will prune blocks that the archive lacks.
    pub fn update_priority(&mut self, sample: Option<GapSample>) {
        let Some(sample) = sample.filter(|_| !is_bug_planted("head_starves_an_expiring_gap")) else {
            return *self = Self::default();
        };
        if sample.group_height > self.newest_height.0 {
            self.newest_height = (sample.group_height, sample.taken_at);
        }
        let start = *self.window_start.get_or_insert(sample);
        if sample.taken_at - start.taken_at >= RATE_WINDOW {
            let copied_count = start.missing_block_count.saturating_sub(sample.missing_block_count);
            let is_slow = copied_count < sample.group_height.saturating_sub(start.group_height);
            self.has_priority = is_slow && (copied_count > 0 || !self.has_priority);
            self.window_start = Some(sample);
        }
        self.is_group_stalled = sample.taken_at - self.newest_height.1 >= 2 * STALL_TIMEOUT;
        self.has_priority &= !self.is_group_stalled;
    }
}
