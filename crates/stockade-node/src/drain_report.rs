//! What the group can do without this replica, as `stockade drain` reads it from the administrative socket.
//!
//! Invariant: the spare votes rely only on members whose votes arrive here, and on the links that those state.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stockade_replica::{PeerStatus, ReplicaStatus, VoteGraph};
use stockade_results::ResultHolding;
use stockade_storage::Reader;
use stockade_types::{HeightRanges, MemberSet, ReplicaId};

use crate::{HeldResults, NodeStatus};

/// The part of `GET /v1/status` that describes a replica's blocks and results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldHistory {
    pub held_ranges: HeightRanges,
    pub damaged_ranges: HeightRanges,
    /// `None` for an archive.
    pub retention_s: Option<u64>,
    /// The blocks up to this height are older than `retention_s`.
    pub expired_height: u64,
    /// `None` without a service.
    pub held_results: Option<HeldResults>,
    pub is_ready: bool,
    pub is_draining: bool,
}

impl HeldHistory {
    pub(crate) fn from_node_status(
        node_status: &NodeStatus,
        reader: &Reader,
        retention_s: Option<u64>,
    ) -> Self {
        Self {
            held_ranges: reader.get_held_ranges(),
            damaged_ranges: reader.get_damaged_ranges(),
            retention_s,
            expired_height: node_status.service.expired_height,
            held_results: node_status.service.held_results.clone(),
            is_ready: node_status.get_health().problem.is_none(),
            is_draining: node_status.status.is_draining,
        }
    }
}

/// What a replica has of the results of one block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockHolding {
    pub height: u64,
    pub indexes: Range<u64>,
    pub holding: ResultHolding,
}

/// The reply to every request about a drain. It shows the effect of a request only once the event loop has taken it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainReport {
    pub replica: ReplicaId,
    pub is_draining: bool,
    pub leader: ReplicaId,
    /// Charged bytes that the replica admitted and that are not ordered yet.
    pub unordered_bytes: u64,
    pub quorum: usize,
    /// Votes beyond the quorum that remain without this replica. Negative if the group needs its vote.
    pub spare_vote_count: i64,
    /// The other members that are not voting, lack retained history or their service, are draining, or have violated
    /// the protocol.
    pub uncounted_members: Vec<ReplicaId>,
    /// Height of this replica's newest delivered block.
    pub height: u64,
    /// Each counted member, with its [`Self::get_evidence_height`].
    pub counted_heights: Vec<(ReplicaId, u64)>,
    /// The members whose votes each member does not receive.
    pub missing_voters: VoteGraph,
    /// The other members that are draining.
    pub draining_members: Vec<ReplicaId>,
    /// The linked members that claim to store this replica's results, its oldest block and every later one that another
    /// member has pruned. Empty if this replica has `retention_s`.
    pub archive_members: Vec<ReplicaId>,
    /// Whether this replica has no `retention_s`, and `archive_members` is empty. `drain` also sets it if it counts none of them.
    pub is_only_archive: bool,
}

impl DrainReport {
    /// Returns whether an operation may rely on `peer` for a quorum.
    pub fn is_counted(peer: &PeerStatus) -> bool {
        peer.is_voting() && peer.has_retained_history && !peer.is_draining && !peer.has_violated_protocol
    }

    /// Returns the height at which `peer` has both voted and sent its newest status. A member whose disk hangs still
    /// delivers blocks, so its status alone does not show that it votes.
    pub fn get_evidence_height(status: &ReplicaStatus, peer: &PeerStatus) -> u64 {
        peer.height.min(status.height.saturating_sub(peer.vote_lag_blocks))
    }

    pub(crate) fn from_node_status(node_status: &NodeStatus) -> Self {
        let (status, membership) = (&node_status.status, node_status.epochs.get_newest());
        // Stopping a replica whose own service is down loses no entry replica.
        let has_own_outage = node_status.service.is_service_current == Some(false);
        let is_counted = |peer: &&PeerStatus| {
            node_status.is_fresh() && Self::is_counted(peer) && (has_own_outage || !peer.has_service_outage)
        };
        let (counted, uncounted): (Vec<_>, Vec<_>) = status.peers.iter().partition(is_counted);
        // A learner gets no votes, and the members do not depend on it.
        let get_height = |peer: &PeerStatus| match membership.members.contains(status.replica) {
            true => Self::get_evidence_height(status, peer),
            false => peer.height,
        };
        let (missing_voters, quorum) = (status.build_vote_graph(), membership.thresholds.quorum);
        Self {
            replica: status.replica,
            is_draining: status.is_draining,
            leader: status.leader,
            unordered_bytes: status.unordered_bytes,
            quorum,
            spare_vote_count: missing_voters
                .count_spare_votes(counted.iter().map(|peer| peer.replica).collect(), quorum),
            missing_voters,
            uncounted_members: uncounted.iter().map(|peer| peer.replica).collect(),
            height: status.height,
            archive_members: node_status.service.archive_peers.unwrap_or(MemberSet::EMPTY).iter().collect(),
            is_only_archive: node_status.service.archive_peers == Some(MemberSet::EMPTY),
            counted_heights: counted.iter().map(|peer| (peer.replica, get_height(peer))).collect(),
            draining_members: uncounted
                .iter()
                .filter(|peer| peer.is_draining && !peer.is_silent())
                .map(|peer| peer.replica)
                .collect(),
        }
    }

    pub fn get_counted_members(&self) -> MemberSet {
        self.counted_heights.iter().map(|&(member, _)| member).collect()
    }

    /// Stops counting the members whose newest status or vote is not above `height`.
    pub fn discount_stale_members(&mut self, height: u64) {
        let stale_members = self.counted_heights.extract_if(.., |entry| entry.1 <= height);
        self.uncounted_members.extend(stale_members.map(|(member, _)| member));
        self.uncounted_members.sort_unstable();
        self.spare_vote_count =
            self.missing_voters.count_spare_votes(self.get_counted_members(), self.quorum);
    }

    pub fn is_drained(&self) -> bool {
        self.is_draining && self.leader != self.replica && self.unordered_bytes == 0
    }
}
