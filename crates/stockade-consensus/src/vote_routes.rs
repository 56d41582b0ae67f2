//! Decides which links carry a commit vote at once, and who gets the leader's certificates instead.
//!
//! A full host that has had a standing queue *uses the collector*: it gets the leader's certificate, and the others' commit
//! votes only with their next statuses. A receive costs it three times as much as a send, so it still sends its own vote at
//! once to those who do not. Only an *overloaded* one sends that to the leader alone.
//!
//! Invariants:
//! - Every vote still reaches every member, so a leader that withholds certificates costs at most a block interval.
//! - Any other member waits for the leader's certificate only while every quorum has an overloaded host. `f` members
//!   therefore cannot cause that by their claims.
//!
//! Rationale and measurements: `journal/vote-collector.md`.

use std::time::Duration;

use stockade_types::{MemberSet, ReplicaId};

use crate::{Context, Peer, PeerState, select_largest, tuning::*};

/// The links of one replica that differ from voting all to all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VoteRoutes {
    /// The peers that get a commit vote only with the next status. The leader sends them its commit certificates.
    pub deferred_peers: MemberSet,
}

/// Returns whether the sender uses the collector, and asks for the longer interval that only a long queue justifies.
fn is_overloaded(position: &PeerState) -> bool {
    position.uses_collector && Duration::from_millis(position.requested_pace_ms.into()) > MAX_PACE / 2
}

impl Context<'_> {
    /// Returns whether this replica, as a follower, sends its commit votes at once only to the leader.
    pub fn defers_all_commits(&self) -> bool {
        is_overloaded(&self.timing.to_position())
    }

    /// Returns whether every quorum of recent voters has an overloaded peer.
    fn needs_overloaded_peers(&self) -> bool {
        let (peers, quorum) = (self.peers, self.membership.thresholds.quorum);
        if !peers.iter().any(|peer| is_overloaded(&peer.position)) {
            return false;
        }
        // A leader casts no separate prepare.
        let get_height = |peer: &Peer| peer.prepare_height.max(peer.commit_height);
        let quorum_height = select_largest(peers.iter().map(get_height), quorum - 1).unwrap_or(0);
        let direct_voters = peers.select_members(|peer| {
            !is_overloaded(&peer.position) && get_height(peer) + VOTES_PER_PHASE as u64 >= quorum_height
        });
        direct_voters.len() + 1 < quorum
    }

    pub fn select_vote_routes(&self, leader: ReplicaId) -> VoteRoutes {
        let defers_to_all =
            if leader == self.id { self.needs_overloaded_peers() } else { self.defers_all_commits() };
        let peers = self.peers.select_members(|peer| defers_to_all || peer.position.uses_collector);
        VoteRoutes { deferred_peers: peers.without(leader) }
    }

    /// Returns how much later a block can become final here because votes pass through a correct leader.
    pub(crate) fn get_collection_delay(&self) -> Duration {
        let delay = (self.timing.echoes.vote_time / 2).min(self.get_block_interval());
        delay * u32::from(self.timing.pace.uses_collector() || self.needs_overloaded_peers())
    }
}
