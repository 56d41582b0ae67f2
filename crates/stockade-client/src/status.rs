//! The typed form of `GET /v1/status`.

use serde::Deserialize;
use stockade_types::{Digest, HeightRanges, ReplicaId};

/// A replica's own claim about its state. Nothing in it is verified.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[non_exhaustive]
pub struct ReplicaStatus {
    /// The replica's id.
    pub replica: ReplicaId,
    /// The group that it serves.
    pub group_id: Digest,
    /// The name in the group file.
    pub group_name: String,
    /// Whether it signs.
    pub role: ReplicaRole,
    /// Whether it accepts messages now.
    pub is_ready: bool,
    /// The number of its newest epoch.
    pub epoch: u64,
    /// Its view within that epoch.
    pub view: u64,
    /// The leader of that view.
    pub leader: ReplicaId,
    /// The height of its newest delivered block.
    pub height: u64,
    /// The timestamp of that block, in Unix time.
    pub block_timestamp_ms: u64,
    /// The index that the next message gets.
    pub message_count: u64,
    /// The index from which its log has no gap.
    pub first_index: u64,
    /// The heights that it stores, including the damaged ones.
    #[serde(default)]
    pub held_ranges: HeightRanges,
    /// The stored heights that it knows to be unreadable.
    #[serde(default)]
    pub damaged_ranges: HeightRanges,
    /// Every member, with its sanction.
    pub members: Vec<MemberStatus>,
    /// The replica's release.
    pub version: String,
    /// The whole document, which also has the diagnostic fields that differ between releases.
    #[serde(skip)]
    pub document: serde_json::Value,
}

impl ReplicaStatus {
    pub(crate) fn from_document(document: serde_json::Value) -> serde_json::Result<Self> {
        let status = Self::deserialize(&document)?;
        Ok(Self { document, ..status })
    }
}

/// Whether a replica signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum ReplicaRole {
    /// It waits for a quorum to confirm that its signing state is current.
    Recovering,
    /// It follows the log without signing.
    Observer,
    /// It votes.
    Voter,
    /// A role of a later release.
    #[serde(other)]
    Unknown,
}

/// One element of [`ReplicaStatus::members`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[non_exhaustive]
pub struct MemberStatus {
    /// The member's id.
    pub replica: ReplicaId,
    /// Its sanction.
    pub state: MemberState,
}

/// The sanction of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum MemberState {
    /// It has no sanction.
    Active,
    /// For a limited time, it leads only if the other entries of the leader order have failed. It still votes.
    Demoted,
    /// The other members refuse its links.
    Disconnected,
    /// It is not a member of the newest epoch.
    Removed,
    /// A state of a later release.
    #[serde(other)]
    Unknown,
}
