//! Why a replica is not ready.

use serde::{Deserialize, Serialize};

/// Why a replica cannot save a message. If several causes apply, the first one is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The file system or `max_disk_bytes` is down to its reserve.
    DiskFull,
    /// A sync of the log has not returned.
    SyncStalled,
    /// The event loop has not run recently, so the rest of the status is outdated.
    Unresponsive,
    /// The operator is draining the replica.
    Draining,
    /// The replica's clock is too far from the group's for it to vote.
    WrongClock,
    /// The replica is not in contact with a quorum of voters.
    NoQuorum,
    /// The replica has not confirmed its signing state, or is not a member.
    NotVoter,
    /// The replica lacks blocks that the group may have finalized, or results that its peers have.
    CatchingUp,
    /// The attached service is down, fails or lags.
    ServiceUnavailable,
    /// No block was delivered recently.
    NoProgress,
    /// The replica's share of `max_live_messages` is in use.
    DeduplicationFull,
}

impl Cause {
    pub(crate) const ALL: [Self; 11] = [
        Self::DiskFull,
        Self::SyncStalled,
        Self::Unresponsive,
        Self::Draining,
        Self::WrongClock,
        Self::NoQuorum,
        Self::NotVoter,
        Self::CatchingUp,
        Self::ServiceUnavailable,
        Self::DeduplicationFull,
        Self::NoProgress,
    ];

    /// Returns the name that JSON documents and metrics use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::DiskFull => "disk_full",
            Self::SyncStalled => "sync_stalled",
            Self::Unresponsive => "unresponsive",
            Self::Draining => "draining",
            Self::WrongClock => "wrong_clock",
            Self::NoQuorum => "no_quorum",
            Self::NotVoter => "not_voter",
            Self::CatchingUp => "catching_up",
            Self::ServiceUnavailable => "service_unavailable",
            Self::DeduplicationFull => "deduplication_full",
            Self::NoProgress => "no_progress",
        }
    }
}

/// The field `problem` of `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// The kind of the problem.
    pub cause: Cause,
    /// A sentence that names the parameters and members concerned.
    pub message: String,
    /// When the replica first reported this cause, by its own clock.
    pub since_unix_ms: u64,
}
