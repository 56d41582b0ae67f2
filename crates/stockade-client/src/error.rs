//! Errors of the client, and failures of single replicas.

use std::{error::Error, fmt, time::Duration};

use stockade_types::{Digest, MessageError, ReplicaId};

use crate::ErrorCode;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// A hostile replica may save a message that it called busy, so retry with the same `Message`.
    #[error("busy: the group refused the message; retry with the same message after {retry_after:?}")]
    Busy { retry_after: Duration },
    /// Confirmed by `f + 1` members: the message is not saved and never will be.
    #[error("expired: message_id {message_id} was not saved by its expires_at_ms {expires_at_ms}")]
    Expired { message_id: Digest, expires_at_ms: u64 },
    #[error(
        "outcome_unknown: no receipt for message_id {message_id} within the timeout {timeout:?}; retry with the \
         same message ({detail})"
    )]
    OutcomeUnknown { message_id: Digest, timeout: Duration, detail: String },
    #[error("invalid: {0}")]
    Invalid(String),
    #[error("too_large: {0}")]
    TooLarge(String),
    #[error("pruned: {0}")]
    Pruned(String),
    #[error("group_mismatch: the replicas do not serve the group of this group file ({0})")]
    GroupMismatch(String),
    #[error("unavailable: no usable answer from the group ({0})")]
    Unavailable(String),
    /// The failure of a call that is addressed to one replica.
    #[error("{0}")]
    Replica(String),
    #[error("the client's runtime has shut down")]
    Closed,
}

impl From<MessageError> for ClientError {
    fn from(error: MessageError) -> Self {
        match error {
            MessageError::PayloadTooLarge(_) => Self::TooLarge(error.to_string()),
            _ => Self::Invalid(error.to_string()),
        }
    }
}

/// Why one replica gave no usable answer. The code is the replica's own claim.
#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub replica: ReplicaId,
    pub code: ErrorCode,
    pub text: String,
}

impl Failure {
    pub fn new(replica: ReplicaId, text: impl fmt::Display) -> Self {
        Self::with_code(replica, ErrorCode::Unspecified, &text.to_string())
    }

    /// Truncates `text` and removes control characters, since a replica may have chosen it.
    pub fn with_code(replica: ReplicaId, code: ErrorCode, text: &str) -> Self {
        Self { replica, code, text: text.chars().filter(|letter| !letter.is_control()).take(400).collect() }
    }

    pub fn from_status(replica: ReplicaId, status: &tonic::Status) -> Self {
        let root_cause = std::iter::successors(status.source(), |&error| error.source()).last();
        let text = root_cause.map_or_else(|| status.message().to_owned(), ToString::to_string);
        Self::with_code(replica, ErrorCode::from_status(status), &text)
    }

    /// Returns the error for a request that the replicas in `failures` have all failed.
    pub fn summarize_failures(failures: &[Self]) -> ClientError {
        let find_text = |code| failures.iter().find(|failure| failure.code == code).map(ToString::to_string);
        let describe_all = || {
            let examples: Vec<_> = failures.iter().take(3).map(ToString::to_string).collect();
            format!("{} replicas failed; {}", failures.len(), examples.join("; "))
        };
        (find_text(ErrorCode::GroupMismatch).map(ClientError::GroupMismatch))
            .or_else(|| find_text(ErrorCode::Pruned).map(ClientError::Pruned))
            .unwrap_or_else(|| ClientError::Unavailable(describe_all()))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "replica {}: {}", self.replica, self.text)
    }
}

impl From<Failure> for ClientError {
    fn from(failure: Failure) -> Self {
        match failure.code {
            ErrorCode::GroupMismatch => Self::GroupMismatch(failure.to_string()),
            _ => Self::Replica(failure.to_string()),
        }
    }
}
