//! What a query or a read of results needs, and how it ends.

use bytes::Bytes;
use tokio::time::Instant;

/// What the service answered, and the height of its state at that time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ServiceAnswer {
    pub height: u64,
    pub result: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProofNeed {
    None,
    /// A result is answered without a proof if one request to the peers yields none.
    Optional,
    /// The proof rests on retired keys if one request to the peers yields no other.
    Required,
    /// Like `Required`, but the reader verifies the signatures of a new block.
    Unverified,
}

/// The requests to the peers on behalf of one read.
#[derive(Default)]
pub(super) struct DemandProgress {
    pub height: Option<u64>,
    pub has_finished_attempt: bool,
    pub next_attempt_at: Option<Instant>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ServiceCallError {
    #[error("{0}")]
    Unavailable(String),
    #[error("the service does not provide {0}")]
    Unsupported(&'static str),
    #[error("this replica does not have the result at index {index}: {cause}; other members may have it")]
    ResultMissing { index: u64, cause: &'static str },
    #[error("{name} exceeds the limit of {limit_bytes} bytes")]
    TooLarge { name: &'static str, limit_bytes: usize },
    #[error("{limit} queries are already waiting for the service")]
    QueueFull { limit: usize },
    #[error("the service passed min_height {min_height} before it had time for this query")]
    HeightPassed { min_height: u64 },
    #[error("{0}")]
    InvalidQuery(String),
}
