//! Decides which links carry a commit vote at once, and who gets the leader's certificates instead.
//!
//! A member *uses the collector* while its host is full or the hosts set the pace. It sends a commit vote at once only to
//! the leader, and the leader sends it the certificate. Its links to the others carry commit votes with the next status.
//!
//! Invariants:
//! - Every vote still reaches every member, so a leader that withholds certificates costs at most a block interval.
//! - A member that claims to be full changes only its own links, unless the other voters are fewer than a quorum.
//!
//! Rationale: a separate packet costs a small host more than a slice's bytes. See `journal/vote-collector.md`.

use std::time::Duration;

use stockade_types::{MemberSet, ReplicaId};

use crate::{Context, Peer, select_largest, tuning::*};

/// The links of one replica that differ from voting all to all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VoteRoutes {
    /// The peers that get a commit vote only with the next status. The leader sends them its commit certificates.
    pub deferred_peers: MemberSet,
}

impl Context<'_> {
    /// Returns whether this replica uses the collector.
    pub fn uses_collector(&self) -> bool {
        self.timing.pace.is_host_full() || self.timing.pace.is_set_by_hosts()
    }

    /// Returns whether a quorum needs the votes of members that use the collector.
    fn needs_collected_votes(&self) -> bool {
        let (peers, pace, quorum) = (self.peers, &self.timing.pace, self.membership.thresholds.quorum);
        if pace.is_set_by_hosts()
            || !(pace.is_host_full() || peers.iter().any(|peer| peer.position.is_host_full))
        {
            return pace.is_set_by_hosts();
        }
        // A leader casts no separate prepare.
        let get_height = |peer: &Peer| peer.prepare_height.max(peer.commit_height);
        let quorum_height = select_largest(peers.iter().map(get_height), quorum - 1).unwrap_or(0);
        let direct_voters = peers.select_members(|peer| {
            !peer.position.is_host_full && get_height(peer) + VOTES_PER_PHASE as u64 >= quorum_height
        });
        direct_voters.len() + usize::from(!pace.is_host_full()) < quorum
    }

    pub fn select_vote_routes(&self, leader: ReplicaId) -> VoteRoutes {
        let defers_to_all =
            if leader == self.id { self.needs_collected_votes() } else { self.uses_collector() };
        let peers = self.peers.select_members(|peer| defers_to_all || peer.position.is_host_full);
        VoteRoutes { deferred_peers: peers.without(leader) }
    }

    /// Returns how much later a block can become final here because votes pass through a correct leader.
    pub(crate) fn get_collection_delay(&self) -> Duration {
        let delay = (self.timing.echoes.vote_time / 2).min(self.get_block_interval());
        delay * u32::from(self.uses_collector() || self.needs_collected_votes())
    }
}
