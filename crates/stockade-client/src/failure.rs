//! Why single replicas gave no usable answer.
//!
//! Invariant: a failure's code and text are the replica's own claim. The text is bounded and has no control
//! characters, so it is safe to print.

use std::{collections::BTreeMap, error::Error, fmt, sync::Arc, time::Duration};

use stockade_types::ReplicaId;

use crate::ErrorCode;

const MAX_DETAIL_CHARACTERS: usize = 400;
const TLS_OPTION_NAMES: &str = "--tls-ca-file, or ClientConfig::tls in a program";
const MAX_DISPLAYED_CAUSES: usize = 3;

/// The class of a [`ReplicaFailure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum FailureKind {
    /// The replica answered with this error code.
    Refused(ErrorCode),
    /// The connection could not be opened, or has ended.
    Connection,
    /// The replica uses TLS and the client does not, or the reverse.
    TlsMismatch,
    /// The replica did not answer in time.
    Timeout,
    /// The answer is malformed, or does not prove its claim.
    InvalidAnswer,
    /// The replica lacks a part of the log that the client has verified.
    Behind,
    /// The replica's answer has no proof, and too few other members give it.
    Unconfirmed,
    /// The replica serves a block whose certificate needs retired keys or precedes a growth of the group, and no other evidence has proved it yet.
    Unproven,
}

/// Why one replica gave no usable answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("replica {replica}: {detail}")]
pub struct ReplicaFailure {
    /// The replica that was called.
    pub replica: ReplicaId,
    /// The class of the failure.
    pub kind: FailureKind,
    /// A description of at most 400 characters, which the replica may have chosen.
    pub detail: Arc<str>,
}

impl ReplicaFailure {
    pub(crate) fn new(replica: ReplicaId, kind: FailureKind, detail: impl fmt::Display) -> Self {
        let detail = detail.to_string();
        let printable = detail.chars().filter(|character| !character.is_control());
        Self { replica, kind, detail: printable.take(MAX_DETAIL_CHARACTERS).collect::<String>().into() }
    }

    pub(crate) fn from_invalid_answer(replica: ReplicaId, detail: impl fmt::Display) -> Self {
        Self::new(replica, FailureKind::InvalidAnswer, detail)
    }

    pub(crate) fn from_timeout(replica: ReplicaId, timeout: Duration) -> Self {
        Self::new(replica, FailureKind::Timeout, format!("no answer within {timeout:?}"))
    }

    pub(crate) fn from_status(replica: ReplicaId, status: &tonic::Status) -> Self {
        let code = ErrorCode::from_status(status);
        if code != ErrorCode::Unspecified {
            return Self::new(replica, FailureKind::Refused(code), status.message());
        }
        let root_cause = std::iter::successors(status.source(), |&error| error.source()).last();
        let detail = root_cause.map_or_else(|| status.message().to_owned(), ToString::to_string);
        // These are the errors of h2 for a TLS record, and of rustls for a plaintext reply.
        if detail.contains("frame with invalid size") {
            let detail =
                format!("the replica expects TLS, but the client does not use it; set {TLS_OPTION_NAMES}");
            Self::new(replica, FailureKind::TlsMismatch, detail)
        } else if detail.contains("corrupt message of type InvalidContentType") {
            let detail =
                format!("the replica does not use TLS, but the client does; omit {TLS_OPTION_NAMES}");
            Self::new(replica, FailureKind::TlsMismatch, detail)
        } else if let Some((_, http_status)) = detail.split_once(" while receiving response with status: ") {
            // tonic decodes the error page of a proxy as a gRPC message.
            let detail = format!(
                "the address answers with HTTP status {http_status} instead of gRPC, as a proxy does if the replica is down"
            );
            Self::new(replica, FailureKind::Connection, detail)
        } else {
            Self::new(replica, FailureKind::Connection, detail)
        }
    }

    /// A TLS server can close a plaintext connection before the client has read its alert.
    pub(crate) fn add_plaintext_hint(self) -> Self {
        let is_closed = ["broken pipe", "connection closed", "Connection reset"]
            .iter()
            .any(|text| self.detail.contains(text));
        if self.kind != FailureKind::Connection || !is_closed {
            return self;
        }
        Self::new(
            self.replica,
            self.kind,
            format!("{}; if the replica uses TLS, set {TLS_OPTION_NAMES}", self.detail),
        )
    }

    /// Returns whether the replica was reached.
    pub(crate) fn is_answer(&self) -> bool {
        !matches!(self.kind, FailureKind::Connection | FailureKind::TlsMismatch | FailureKind::Timeout)
    }

    /// Returns the replica's error code; [`ErrorCode::Unspecified`] if it sent none.
    pub fn get_code(&self) -> ErrorCode {
        match self.kind {
            FailureKind::Refused(code) => code,
            _ => ErrorCode::Unspecified,
        }
    }
}

/// The newest failure of each replica during one operation. Its text has three causes: those of followers,
/// then the most frequent ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Failures(Arc<BTreeMap<ReplicaId, ReplicaFailure>>);

impl Failures {
    /// Returns the failures in order of replica id.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &ReplicaFailure> {
        self.0.values()
    }

    pub(crate) fn get_failure(&self, replica: ReplicaId) -> Option<&ReplicaFailure> {
        self.0.get(&replica)
    }

    pub(crate) fn record_failure(&mut self, failure: ReplicaFailure) {
        Arc::make_mut(&mut self.0).insert(failure.replica, failure);
    }

    pub(crate) fn count_refusals(&self, code: ErrorCode) -> usize {
        self.iter().filter(|failure| failure.kind == FailureKind::Refused(code)).count()
    }

    pub(crate) fn select_refusals(&self, code: ErrorCode) -> Self {
        self.iter().filter(|failure| failure.kind == FailureKind::Refused(code)).cloned().collect()
    }

    /// Returns the failures that decide whether history is pruned.
    pub(crate) fn select_history_failures(&self) -> Self {
        let is_selected =
            |kind| matches!(kind, FailureKind::Refused(ErrorCode::Pruned) | FailureKind::Unproven);
        self.iter().filter(|failure| is_selected(failure.kind)).cloned().collect()
    }
}

impl FromIterator<ReplicaFailure> for Failures {
    fn from_iter<I: IntoIterator<Item = ReplicaFailure>>(failures: I) -> Self {
        Self(Arc::new(failures.into_iter().map(|failure| (failure.replica, failure)).collect()))
    }
}

impl fmt::Display for Failures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut replicas_by_detail = BTreeMap::<&str, Vec<ReplicaId>>::new();
        for failure in self.iter() {
            replicas_by_detail.entry(&failure.detail).or_default().push(failure.replica);
        }
        let mut causes: Vec<_> = replicas_by_detail.into_iter().collect();
        causes.sort_by_key(|(_, replicas)| {
            let has_follower = replicas.iter().any(|replica| replica.to_follower_index().is_some());
            std::cmp::Reverse((has_follower, replicas.len()))
        });
        let describe_cause = |(detail, replicas): &(&str, Vec<ReplicaId>)| {
            let replicas: Vec<_> = replicas.iter().map(ToString::to_string).collect();
            format!("replica{} {}: {detail}", if replicas.len() == 1 { "" } else { "s" }, replicas.join(", "))
        };
        let mut parts: Vec<_> = causes.iter().take(MAX_DISPLAYED_CAUSES).map(describe_cause).collect();
        if causes.len() > MAX_DISPLAYED_CAUSES {
            parts.push(format!("{} further causes", causes.len() - MAX_DISPLAYED_CAUSES));
        }
        formatter.write_str(&if parts.is_empty() { "no replica has failed".into() } else { parts.join("; ") })
    }
}
