//! The heights that peers claim to have delivered.
//!
//! Invariant: `f` false claims cannot raise [`HeightClaims::claimed_group_height`] above a correct peer's height.

use stockade_gossip::{FetchSpec, Urgency};
use stockade_types::{MemberSet, ReplicaId, Thresholds};

#[derive(Debug, Default)]
pub(super) struct HeightClaims {
    /// In descending order of height.
    peer_heights: Vec<(ReplicaId, u64)>,
    one_honest: usize,
    /// The greatest height that `f + 1` peers claim, or 0.
    pub claimed_group_height: u64,
}

impl HeightClaims {
    pub fn new(peer_heights: &[(ReplicaId, u64)], thresholds: Thresholds) -> Self {
        let mut peer_heights = peer_heights.to_vec();
        peer_heights.sort_unstable_by_key(|&(_, height)| std::cmp::Reverse(height));
        let claimed_group_height = peer_heights.get(thresholds.max_faulty).map_or(0, |&(_, height)| height);
        Self { peer_heights, one_honest: thresholds.one_honest, claimed_group_height }
    }

    pub fn get_holders(&self, height: u64) -> MemberSet {
        self.peer_heights.iter().take_while(|(_, claim)| *claim >= height).map(|&(peer, _)| peer).collect()
    }

    /// Describes data that the replicas at `height` hold. Claims can be stale, so if every holder may be faulty
    /// the other peers are the fallback.
    pub fn create_spec(&self, height: u64, urgency: Urgency, expected_bytes: u64) -> FetchSpec {
        let holders = self.get_holders(height);
        let fallback =
            if holders.len() < self.one_honest { self.get_holders(0) - holders } else { MemberSet::EMPTY };
        FetchSpec { holders, fallback, urgency, expected_bytes }
    }
}
