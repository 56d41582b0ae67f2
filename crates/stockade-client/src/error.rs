//! The errors that the client returns.

use std::{sync::Arc, time::Duration};

use stockade_types::{Digest, Membership, MessageError};

use crate::{ErrorCode, Failures, ReplicaFailure};

/// The text of each variant starts with the API's error code, where there is one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ClientError {
    /// No correct replica has admitted the message during this call. A hostile replica may save a message that
    /// it called busy, so retry with the same `Message`.
    #[error(
        "busy: {}; retry with the same message after {} ms",
        describe_busy_cause(failures),
        retry_after.as_millis().max(1)
    )]
    Busy {
        /// Time until the first busy member accepts a retry.
        retry_after: Duration,
        /// The members' recent busy replies. Empty if the client's own limit refused the message.
        failures: Failures,
    },
    /// Confirmed by `f + 1` members of the current epoch: the message is not saved and never will be.
    #[error("expired: message_id {message_id} was not saved by its expires_at_ms {expires_at_ms}")]
    Expired {
        /// The id of the submitted message.
        message_id: Digest,
        /// Its expiry, in Unix time.
        expires_at_ms: u64,
    },
    /// The message may be saved. Retry with the same `Message`.
    #[error(
        "outcome_unknown: no receipt for message_id {message_id} within the timeout {timeout:?}; retry with the \
         same message ({failures})"
    )]
    OutcomeUnknown {
        /// The id of the submitted message.
        message_id: Digest,
        /// The value of [`ClientConfig::submit_timeout`](crate::ClientConfig::submit_timeout).
        timeout: Duration,
        /// The replicas that got the message.
        failures: Failures,
    },
    /// The message or query is not valid. No correct replica has admitted the message during this call.
    #[error("invalid: {0}")]
    Invalid(Rejection),
    /// The payload exceeds 2 MiB, or a query exceeds 64 KiB.
    #[error("too_large: {0}")]
    TooLarge(Rejection),
    /// Every member of the current epoch lacks the requested history or result. For a read, so does every configured
    /// follower.
    #[error("pruned: the group has deleted the requested history ({0})")]
    Pruned(Failures),
    /// A recovery from backups has abandoned a block that the subscription had passed, so earlier indexes may now
    /// hold other messages. Subscribe again from the message count that the recovery's plan states.
    #[error(
        "a recovery of the group may have abandoned the block at height {height}; the indexes below {next_index} \
         may now hold other messages"
    )]
    HistoryReplaced {
        /// The height of the abandoned block.
        height: u64,
        /// The index that the subscription had reached.
        next_index: u64,
    },
    /// A recovery from backups has happened, and every member has pruned the block that the subscription had reached.
    /// If the recovery's plan lost no message, subscribe again at `next_index`. Otherwise see [`Self::HistoryReplaced`].
    #[error(
        "cannot verify that a recovery of the group kept the indexes below {next_index}, because every member has \
         pruned the block at height {height}"
    )]
    HistoryUnverifiable {
        /// The height of the pruned block.
        height: u64,
        /// The index that the subscription had reached.
        next_index: u64,
    },
    /// The group has no service, or its service offers no results or queries.
    #[error("not_found: {0}")]
    NotFound(Failures),
    /// The addresses of the group file lead to another group.
    #[error("group_mismatch: the replicas do not serve the group of this group file ({0})")]
    GroupMismatch(Failures),
    /// The role of the client's certificate does not permit the call.
    #[error("forbidden: the role of the client certificate does not permit the call ({0})")]
    Forbidden(Failures),
    /// Too few members gave a usable answer. This states nothing about the log.
    #[error("unavailable: no usable answer from the group ({0})")]
    Unavailable(Failures),
    /// The failure of a call that is addressed to one replica.
    #[error("{0}")]
    Replica(ReplicaFailure),
    /// The Tokio runtime of the client has shut down. A pending message may be saved.
    #[error("the client's runtime has shut down")]
    Closed,
}

fn describe_busy_cause(failures: &Failures) -> String {
    match failures.iter().len() {
        0 => "the client holds more messages than it can send".into(),
        _ => format!("the group refused the message ({failures})"),
    }
}

/// Who refused a message as invalid or too large.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The message exceeds a limit of the format, and was not sent.
    #[error("{0}")]
    Local(Arc<MessageError>),
    /// At least `f + 1` members refused it. A single member's text may be false.
    #[error("{0}")]
    Members(Failures),
}

impl From<MessageError> for ClientError {
    fn from(error: MessageError) -> Self {
        match error {
            MessageError::PayloadTooLarge(_) => Self::TooLarge(Rejection::Local(error.into())),
            _ => Self::Invalid(Rejection::Local(error.into())),
        }
    }
}

impl From<ReplicaFailure> for ClientError {
    fn from(failure: ReplicaFailure) -> Self {
        match failure.get_code() {
            ErrorCode::GroupMismatch => Self::GroupMismatch(Failures::from_iter([failure])),
            ErrorCode::Forbidden => Self::Forbidden(Failures::from_iter([failure])),
            _ => Self::Replica(failure),
        }
    }
}

impl Failures {
    /// Returns the error of an operation that no member has answered. It names a cause only if `f + 1` give it.
    pub(crate) fn to_error(&self, membership: &Membership) -> ClientError {
        let is_established = |code| self.count_refusals(code) >= membership.thresholds.one_honest;
        if is_established(ErrorCode::GroupMismatch) {
            ClientError::GroupMismatch(self.clone())
        } else if is_established(ErrorCode::Forbidden) {
            ClientError::Forbidden(self.clone())
        } else {
            ClientError::Unavailable(self.clone())
        }
    }
}
