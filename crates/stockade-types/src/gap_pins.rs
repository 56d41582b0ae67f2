//! The windows of heights that a member keeps for the archives that have stopped in them.
//!
//! Rationale: after a change of keys, the last blocks of an archive's range and their results are proven only by the
//! summaries and the roots of the blocks around them, which that archive lacks.

use std::{collections::BTreeMap, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DeliverySummary, Digest, HeightRanges, MemberSet, get_window_start};

/// It equals the window of a [`crate::ResultStatement`].
pub const PINNED_WINDOW_BLOCKS: u64 = 256;

/// Returns the heights of the window that contains `height`.
pub fn get_pinned_window(height: u64) -> RangeInclusive<u64> {
    let first_height = get_window_start(PINNED_WINDOW_BLOCKS, height);
    first_height..=first_height.saturating_add(PINNED_WINDOW_BLOCKS - 1)
}

/// Returns whether `summaries` are those of the window that ends at `last_height` with the summary of `digest`.
pub fn verify_window_summaries(summaries: &[DeliverySummary], last_height: u64, digest: Digest) -> bool {
    let get_parent_digest =
        |digest, summary: &DeliverySummary| (summary.compute_digest() == digest).then_some(summary.previous);
    summaries.iter().map(|summary| summary.height).eq(get_pinned_window(last_height))
        && summaries.iter().rev().try_fold(digest, get_parent_digest).is_some()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PinnedWindow {
    /// The archives for which it is kept. Each has a quota of windows.
    pub owners: MemberSet,
    /// Of the summary at the window's last height. It comes from the own log, or from `f + 1` members.
    pub digest: Option<Digest>,
    /// Whether the disk has the summaries that lead to `digest`.
    pub has_summaries: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GapPins {
    /// Of the history that the windows are of. It is `None` before the first change.
    pub signing_id: Option<Digest>,
    /// The archives that are near the head, and need no pin yet.
    pub current_archives: MemberSet,
    /// By last height.
    pub windows: BTreeMap<u64, PinnedWindow>,
}

impl GapPins {
    pub fn list_heights(&self) -> HeightRanges {
        self.windows.keys().map(|&last_height| get_pinned_window(last_height)).collect()
    }

    pub fn find_window(&self, height: u64) -> Option<&PinnedWindow> {
        self.windows.get(get_pinned_window(height).end())
    }

    /// Returns the lowest height that the next pin of a current archive can include, in a log that ends at `final_height`.
    pub fn get_first_pinnable_height(&self, final_height: u64) -> u64 {
        match self.current_archives.is_empty() {
            true => u64::MAX,
            false => final_height.saturating_sub(8 * PINNED_WINDOW_BLOCKS),
        }
    }
}
