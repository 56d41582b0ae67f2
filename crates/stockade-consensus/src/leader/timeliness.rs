//! Whether clients should prefer another entry replica.

use serde::{Deserialize, Serialize};

/// How the current leader serves this replica's batches, compared with the other members' batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timeliness {
    /// The batches become final by their deadline.
    #[default]
    Timely,
    /// They do not, and no other entry replica is known to be better.
    Late,
    /// They do not, and `f + 1` other members state that theirs do. Clients should use those.
    Avoided,
    /// The same, and the delay has exceeded the cost of a retry at another member. The replica replies busy.
    Refusing,
}

impl Timeliness {
    /// Returns whether the replica states `is_late` to the other members.
    pub fn is_late(self) -> bool {
        self != Self::Timely
    }

    /// Returns whether clients and load balancers should prefer other members.
    pub fn is_avoided(self) -> bool {
        matches!(self, Self::Avoided | Self::Refusing)
    }
}
