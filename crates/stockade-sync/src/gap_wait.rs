//! Decides whether a replica's readiness waits for the required blocks that its log lacks.
//!
//! Invariant: it waits for every block that `f + 1` peers claim, since a correct one holds it. It waits for any other
//! claimed block while verified data arrives at [`MIN_BYTES_PER_S`]. So false claims alone delay readiness by one
//! [`RATE_WINDOW`], plus the time that the missing data takes at that rate, and never end it again.
//! Memory: constant.

use stockade_types::{HeightRanges, Instant, MemberSet, Thresholds};

use crate::PeerInventory;
use crate::tuning::gap_wait::{MIN_BYTES_PER_S, RATE_WINDOW};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum GapWait {
    /// The log has every required height.
    #[default]
    NoGap,
    /// The current rate window began at `since`, when `verified_bytes` had been fetched.
    Waiting { since: Instant, verified_bytes: u64 },
    /// The replica still fetches the gaps, but is ready without them.
    Ended,
}

/// The state of fetching the gaps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GapProgress<'a> {
    /// The required heights that the log lacks. A damaged block is none of them.
    pub gaps: &'a HeightRanges,
    /// The linked members.
    pub linked: MemberSet,
    /// The peers that were asked for all of `gaps` that they claim, and have supplied nothing.
    pub exhausted_peers: MemberSet,
    /// The total since the start.
    pub verified_bytes: u64,
    /// Whether the replica uses its links for newer blocks instead.
    pub is_paused: bool,
}

impl GapWait {
    pub fn is_waiting(self) -> bool {
        matches!(self, Self::Waiting { .. })
    }

    pub fn choose_next_state(
        self,
        now: Instant,
        progress: GapProgress,
        peers: &PeerInventory,
        thresholds: Thresholds,
    ) -> Self {
        let GapProgress { gaps, linked, exhausted_peers, verified_bytes, is_paused } = progress;
        if gaps.is_empty() {
            return Self::NoGap;
        }
        let stating_peers = peers.get_stating_peers();
        let is_claimed_by = |peer_count| {
            let claimed = peers.find_claimed_heights(stating_peers - exhausted_peers, peer_count);
            !claimed.compute_intersection(gaps).is_empty()
        };
        let new_window = Self::Waiting { since: now, verified_bytes };
        let has_all_inventories =
            (linked - stating_peers).is_empty() && stating_peers.len() + 1 >= thresholds.quorum;
        match self {
            _ if is_claimed_by(thresholds.one_honest) => new_window,
            Self::Ended => self,
            _ if has_all_inventories && !is_claimed_by(1) => Self::Ended,
            Self::NoGap => new_window,
            _ if is_paused || stating_peers.len() < thresholds.one_honest => new_window,
            Self::Waiting { since, .. } if now - since < RATE_WINDOW => self,
            Self::Waiting { verified_bytes: earlier_bytes, .. } => {
                let is_fast = verified_bytes - earlier_bytes >= MIN_BYTES_PER_S * RATE_WINDOW.as_secs();
                if is_fast { new_window } else { Self::Ended }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stockade_types::{ReplicaId, testing::TestGroup};

    use super::*;
    use crate::Inventory;

    /// Returns the second after which a replica of four without heights 1 to 9 is ready, if that is within a minute.
    /// Peer `k + 1` claims the heights from `first_heights[k]`.
    fn find_ready_second(mut state: GapWait, first_heights: &[u64], bytes_per_s: u64) -> Option<u64> {
        let mut peers = PeerInventory::default();
        for (index, &first_height) in (1..).zip(first_heights) {
            let inventory =
                Inventory { held_ranges: (first_height..=u64::MAX).into(), ..Inventory::default() };
            peers.set_inventory(ReplicaId::from_index(index), inventory);
        }
        let thresholds = TestGroup::new(4).membership.thresholds;
        (0..60).find(|&second| {
            let progress = GapProgress {
                gaps: &(1..=9).into(),
                linked: (1..4).map(ReplicaId::from_index).collect(),
                exhausted_peers: MemberSet::EMPTY,
                verified_bytes: second * bytes_per_s,
                is_paused: false,
            };
            state = state.choose_next_state(
                Instant(0) + Duration::from_secs(second),
                progress,
                &peers,
                thresholds,
            );
            !state.is_waiting()
        })
    }

    #[test]
    fn waits_for_f_plus_one_claims_and_for_a_single_holder_only_at_the_minimum_rate() {
        for case @ (state, first_heights, bytes_per_s, expected) in [
            (GapWait::NoGap, &[10, 10, 10][..], 0, Some(0)),
            (GapWait::NoGap, &[10, 10], 0, Some(5)),
            (GapWait::NoGap, &[10], 0, None),
            (GapWait::NoGap, &[10, 9, 1], 0, None),
            (GapWait::NoGap, &[10, 10, 1], MIN_BYTES_PER_S, None),
            (GapWait::NoGap, &[10, 10, 1], MIN_BYTES_PER_S - 1, Some(5)),
            (GapWait::Ended, &[10, 10, 1], MIN_BYTES_PER_S, Some(0)),
            (GapWait::Ended, &[10, 1, 1], 0, None),
        ] {
            assert_eq!(find_ready_second(state, first_heights, bytes_per_s), expected, "case={case:?}");
        }
    }
}
