//! A replica's view of itself and its peers, for the API, metrics and diagnosis.

use serde::{Deserialize, Serialize};
use stockade_consensus::{Cause, Timeliness};
use stockade_types::{Instant, MemberSet, ReplicaId};

use crate::VoteGraph;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Waiting for a quorum to confirm that the signing state is current.
    Recovering,
    /// Following the log without signing: the signing state is lost or stale, or the key is not a member's.
    Observer,
    Voter,
    /// Not a replica, but a [`crate::Follower`].
    Follower,
}

/// Whether the replica's key is a member's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyState {
    /// The newest known epoch lists it.
    #[default]
    Listed,
    /// Only an earlier epoch does, or `f + 1` members state that an unknown later one lacks it.
    Removed,
    /// No known epoch does, as at a learner.
    Unlisted,
}

/// Why a replica neither admits messages nor gives negative answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnreadyCause {
    NotVoter,
    Draining,
    /// Fewer than a quorum of voters have answered a recent status.
    NoQuorum,
    /// It is behind, lacks retained history, or has not seen a new block become final since it had no quorum.
    CatchingUp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica: ReplicaId,
    pub role: Role,
    /// Whether the replica is a caught-up voter with links to a quorum, and is not draining.
    pub is_ready: bool,
    /// `None` if and only if the replica is ready.
    pub unready_cause: Option<UnreadyCause>,
    /// Only the replica's own API reads it, like `read_lease_expiry`.
    #[serde(skip)]
    pub key_state: KeyState,
    /// No recovery that abandons a delivered block is complete before this time.
    #[serde(skip)]
    pub read_lease_expiry: Instant,
    /// Whether the replica does not vote because its data directory is a file copy.
    pub is_file_copy: bool,
    pub is_draining: bool,
    pub epoch: u64,
    pub view: u64,
    pub leader: ReplicaId,
    /// Height of the newest delivered block.
    pub height: u64,
    /// Height of the newest verified certificate. It exceeds `height` while the replica catches up.
    pub certified_height: u64,
    /// A height that `f + 1` members report or that a certificate proves: the target of a catch-up.
    pub group_height: u64,
    pub block_timestamp_ms: u64,
    pub message_count: u64,
    /// Delivered messages that have not expired.
    pub live_message_count: u64,
    /// Whether some of those are known only from a restored snapshot.
    pub has_restored_messages: bool,
    /// Charged bytes that this replica admitted and that are not ordered yet.
    pub unordered_bytes: u64,
    /// How the leader serves this replica's batches.
    pub timeliness: Timeliness,
    /// Why the replica suspects the leader, if it does.
    pub suspicion: Option<String>,
    /// What the replica suspected the previous leader of when its view ended, if anything.
    pub view_change_cause: Option<String>,
    /// The same for programs.
    pub view_change_code: Option<Cause>,
    /// Whether this replica's share of the deduplication table has no room, and it has admitted no message for 5 s.
    pub is_deduplication_full: bool,
    /// Whether `f + 1` members state that their disk space is low, so that no member admits messages.
    pub is_group_space_low: bool,
    /// How much of that share they have used. Only the replica's own API reads it.
    #[serde(skip)]
    pub deduplication_used_percent: u64,
    /// By how much the own clock is ahead of the group's range; negative if it is behind.
    pub clock_offset_ms: i64,
    /// The parameter, or up to three times that while a third of the members are short of CPU.
    pub block_interval_ms: u64,
    /// The limit of all main lanes, which is lower while hosts are short of CPU. Earlier releases omit it.
    pub limit_bytes_per_s: Option<u64>,
    /// Charged bytes that the log has ordered from this replica's lanes.
    pub ordered_bytes: u64,
    pub peers: Vec<PeerStatus>,
}

/// Counters start at zero with the process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub replica: ReplicaId,
    pub is_connected: bool,
    /// The peer's own claim, like `is_draining`.
    pub is_voter: bool,
    pub is_draining: bool,
    /// The peer's own claim that its service is not current.
    pub has_service_outage: bool,
    /// The peer's own claim that its batches miss their deadlines.
    pub is_late: bool,
    /// The members whose votes do not arrive at the peer, by its own claim.
    pub missing_voters: Vec<ReplicaId>,
    /// The peer's own claim that it holds all blocks that the group retains.
    pub has_retained_history: bool,
    /// Charged bytes that the log has ordered from the peer's lanes.
    pub ordered_bytes: u64,
    /// The peer did something that no correct member does, or signed conflicting statements.
    pub has_violated_protocol: bool,
    /// Time since the peer's last status frame; `None` if it has sent none.
    pub silence_ms: Option<u64>,
    pub round_trip_ms: f64,
    /// The peer's own claim.
    pub height: u64,
    /// Delivered blocks since the newest block for which the peer's commit vote arrived.
    pub vote_lag_blocks: u64,
    /// Whether the peer's votes arrive in time for fewer than about a third of the recent blocks.
    pub is_skipping_votes: bool,
    /// Frames dropped because they were beyond credit, unrequested or malformed.
    pub rejected_frame_count: u64,
    pub request_count: u64,
    pub stalled_request_count: u64,
    /// Requests to this peer that another holder was asked in addition for.
    pub hedged_request_count: u64,
}

/// Several heartbeats.
const MAX_SILENCE_MS: u64 = 1_000;
/// About two seconds under load.
const MAX_VOTE_LAG_BLOCKS: u64 = 100;

impl PeerStatus {
    pub fn is_silent(&self) -> bool {
        !self.is_connected || self.silence_ms.is_none_or(|silence_ms| silence_ms > MAX_SILENCE_MS)
    }

    /// Returns whether the peer's votes currently arrive.
    pub fn is_voting(&self) -> bool {
        !self.is_silent()
            && self.is_voter
            && !self.is_skipping_votes
            && self.vote_lag_blocks <= MAX_VOTE_LAG_BLOCKS
    }
}

impl ReplicaStatus {
    /// Returns the members whose votes currently arrive, including the replica itself.
    pub fn list_voters(&self) -> impl Iterator<Item = ReplicaId> {
        let peers = self.peers.iter().filter(|peer| peer.is_voting()).map(|peer| peer.replica);
        peers.chain((self.role == Role::Voter).then_some(self.replica))
    }

    /// Returns who receives whose votes, according to this replica and the claims of its peers.
    pub fn build_vote_graph(&self) -> VoteGraph {
        let own_claim = self.peers.iter().filter(|peer| !peer.is_voting()).map(|peer| peer.replica).collect();
        let claims = self.peers.iter().map(|peer| (peer.replica, peer.missing_voters.clone()));
        claims.chain([(self.replica, own_claim)]).collect()
    }

    /// Returns how many more members can stop. It relies only on the members whose votes arrive here.
    pub fn count_spare_votes(&self, quorum: usize) -> i64 {
        self.build_vote_graph().count_spare_votes(self.list_voters().collect::<MemberSet>(), quorum)
    }
}
