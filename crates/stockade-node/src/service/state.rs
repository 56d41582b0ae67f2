//! The service's state, and the results that the replica holds.

use serde::{Deserialize, Serialize};
use stockade_types::HeightRanges;

/// In every state other than `Current`, the replica replies busy to submissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServiceState {
    Current,
    /// More than `service.max_lag_blocks` or `service.max_lag_ms` behind the log.
    Lagging,
    /// Not connected, or not answering.
    Down,
    /// It returns an error for a block, a snapshot or an admission.
    Failing,
    /// Its next block is pruned or damaged, so it awaits or restores a certified snapshot.
    Restoring,
    /// Its state is above the log, which is catching up.
    Ahead,
    /// Its state does not come from this group's log.
    Foreign,
    /// `f + 1` members have another state or other results, or a replay has given other results than the stored ones.
    Diverged,
    /// It does not support the `service_version` of its next block.
    UnsupportedVersion,
}

impl ServiceState {
    pub const ALL: [Self; 9] = [
        Self::Current,
        Self::Lagging,
        Self::Down,
        Self::Failing,
        Self::Restoring,
        Self::Ahead,
        Self::Foreign,
        Self::Diverged,
        Self::UnsupportedVersion,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Current => "current",
            Self::Lagging => "lagging",
            Self::Down => "down",
            Self::Failing => "failing",
            Self::Restoring => "restoring",
            Self::Ahead => "ahead",
            Self::Foreign => "foreign",
            Self::Diverged => "diverged",
            Self::UnsupportedVersion => "unsupported_version",
        }
    }
}

/// A state other than [`ServiceState::Current`], with its cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Outage {
    pub state: ServiceState,
    pub message: String,
}

impl Outage {
    pub fn new(state: ServiceState, message: String) -> Self {
        Self { state, message }
    }
}

/// The results that a replica stores. It is up to a second old, and includes results with damage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldResults {
    /// The indexes of the held messages that have a stored result.
    pub index_ranges: HeightRanges,
    /// These include each such index that `index_ranges` omits, and may include gaps.
    #[serde(default)]
    pub unlisted_ranges: HeightRanges,
    /// At a follower: the overdue results that are known to exist, and that it lacks.
    #[serde(skip)]
    pub missing_ranges: HeightRanges,
    /// The messages below this index are older than `retention_s`.
    pub expired_end_index: u64,
    /// The service has yet to apply the messages from this index. `None` until its first block after a start or a restore.
    pub next_index: Option<u64>,
    /// Whether it can sign results that it has pruned.
    #[serde(skip)]
    pub has_roots: bool,
}
