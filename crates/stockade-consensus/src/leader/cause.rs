//! The grounds on which a replica suspects the leader.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a replica suspects the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    AlmostSilent,
    Silent,
    Ineligible,
    Draining,
    InvalidBlock,
    UnproposedBatch,
    NoProgress,
    OmittedLane,
    UnclosedEpoch,
    StaleTimestamp,
    OverloadedServices,
    LateMembers,
    Abstention,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::AlmostSilent => "the leader's silence is close to the timeout",
            Self::Silent => "the leader is silent or is not a voter",
            Self::Ineligible => "the leader is demoted or has misbehaved",
            Self::Draining => "the leader is draining",
            Self::InvalidBlock => "the leader proposed an invalid block",
            Self::UnproposedBatch => "the leader did not propose this replica's batch within the timeout",
            Self::NoProgress => "no block was certified within the timeout",
            Self::OmittedLane => "the leader omits a batch that this replica has sent to it",
            Self::UnclosedEpoch => "the leader does not close the epoch",
            Self::StaleTimestamp => "the leader holds block time behind the members' clocks",
            Self::OverloadedServices => "the leader orders more messages than the services can apply",
            Self::LateMembers => "a third of the members state that their batches become final late",
            Self::Abstention => {
                "restarted members abstain from this view, and no block can be certified without them"
            }
        })
    }
}

/// The monitor's advice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Suspicion {
    pub cause: Option<Cause>,
    /// The leader of every view below this one is suspected. 0 without a cause.
    pub until_view: u64,
    /// A proof of the leader's misbehavior exists, which every member will see.
    pub is_proved: bool,
}

impl Suspicion {
    /// See [`crate::PeerState::is_suspicion_early`].
    pub fn is_early(&self) -> bool {
        self.cause == Some(Cause::AlmostSilent)
    }
}
