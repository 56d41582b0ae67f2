//! An entry of the history in `GET /v1/status`, which the status page and `doctor` show.

use serde::{Deserialize, Serialize};
use stockade_types::ReplicaId;

use crate::ClientLoad;

/// What an [`Event`] reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// `member` became the leader.
    LeaderChange,
    /// `member` was demoted or disconnected, or its lanes were limited.
    Sanction,
    /// `member` left the group.
    Removal,
    /// `member` stated that its batches miss their deadlines.
    LateMember,
    /// The votes of `member` did not arrive.
    MissingVotes,
    /// `member` exhausted its quota at this replica.
    Flooding,
    /// This replica could not save messages. `cause` is that of its problem.
    Outage,
    /// The latency at this replica was above its recent median. `cause` is the stage that explains that, or `unknown`.
    LatencyRise,
}

/// Something that one replica has observed. It lasted from `first_unix_ms` to `last_unix_ms`, by that replica's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// What happened.
    pub kind: EventKind,
    /// The member that it concerns, if any.
    pub member: Option<ReplicaId>,
    /// A short text that is equal at the replicas with the same observation.
    pub cause: Option<String>,
    /// A sentence that names the members and values.
    pub message: String,
    /// When the replica first observed it.
    pub first_unix_ms: u64,
    /// When the replica last observed it.
    pub last_unix_ms: u64,
}

impl Event {
    /// Returns the last clause of the message of a latency rise.
    pub(crate) fn describe_writer(load: &ClientLoad) -> String {
        format!("the heaviest writer here was {} at {} bytes/s", load.client, load.bytes_per_s)
    }

    /// Returns the rate of the heaviest writer that the message of a latency rise names.
    pub fn parse_writer_rate(&self) -> Option<u64> {
        self.message.strip_suffix(" bytes/s")?.rsplit_once(" at ")?.1.parse().ok()
    }
}
