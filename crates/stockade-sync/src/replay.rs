//! Decides when the blocks after the delivered one are requested from the peers' logs, and from whom.
//!
//! Invariant: a height that a peer merely claims starts a request for a certificate and nothing else.
//! Memory: that of one [`HistoryFetcher`], which is dropped while nothing is requested.

use stockade_gossip::FetchSpec;
use stockade_types::{HistoryRequest, Instant, MemberSet};

use crate::tuning::replay::{BEHIND_MARGIN, HISTORY_LINGER};
use crate::{CatchUpContext, HistoryFetcher, PeerInventory};

#[derive(Debug, Default)]
pub(crate) struct Replay {
    /// The highest height that any linked member claims, and that `f + 1` of them claim, as of the last tick.
    highest_claim: u64,
    claimed_group_height: u64,
    /// The delivered height, and since when a peer has claimed a higher one.
    behind_since: Option<(u64, Instant)>,
    /// Until when history is, or was last, requested.
    deadline: Instant,
    pub history: Option<HistoryFetcher>,
}

impl Replay {
    pub fn update_claims(&mut self, context: &CatchUpContext, peers: &PeerInventory) {
        let mut heights: Vec<_> = peers.list_heights(context.peers).map(|(_, height)| height).collect();
        heights.sort_unstable_by_key(|&height| std::cmp::Reverse(height));
        let max_faulty = context.position.epochs.get_newest().thresholds.max_faulty;
        self.highest_claim = heights.first().copied().unwrap_or(0);
        self.claimed_group_height = heights.get(max_faulty).copied().unwrap_or(0);
    }

    pub fn get_group_height(&self) -> u64 {
        self.claimed_group_height.max(self.get_certified_height())
    }

    pub fn get_certified_height(&self) -> u64 {
        self.history.as_ref().map_or(0, HistoryFetcher::get_certified_height)
    }

    /// Returns since when a peer has claimed a block after the delivered one.
    pub fn get_behind_since(&self) -> Option<Instant> {
        self.behind_since.map(|(_, since)| since)
    }

    /// If `is_live`, history is requested only once the next block is overdue.
    pub fn collect_needs(
        &mut self,
        context: &CatchUpContext,
        peers: &PeerInventory,
        is_live: bool,
        excluded_peers: MemberSet,
    ) -> Vec<(HistoryRequest, FetchSpec)> {
        let (now, height) = (context.now, context.position.height);
        let since = self.behind_since.filter(|since| since.0 == height).unwrap_or((height, now));
        self.behind_since = (self.highest_claim > height).then_some(since);
        let timeout = 2 * context.round_trip + BEHIND_MARGIN;
        if !is_live || self.get_behind_since().is_some_and(|since| now - since > timeout) {
            self.deadline = now + HISTORY_LINGER;
        }
        if now >= self.deadline {
            self.history = None;
            return Vec::new();
        }
        // Any number of former members may lie, so their claims end at a height that a proof shows to be final.
        let closing_height =
            context.position.epochs.get_proofs().last().map_or(0, |proof| proof.closing_header.height);
        let former_claims = peers
            .list_heights(context.former_members)
            .map(|(peer, height)| (peer, height.min(closing_height)));
        let claims = peers.list_heights(context.peers).chain(former_claims);
        let claims: Vec<_> = claims.filter(|&(peer, _)| !excluded_peers.contains(peer)).collect();
        if claims.is_empty() && !excluded_peers.is_empty() {
            return Vec::new();
        }
        self.history.get_or_insert_default().get_needs(&context.position, &claims)
    }
}
