//! The headline of `status` and `doctor`, and the causes for which members cannot save messages.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use stockade_node::Problem;
use stockade_types::{ReplicaId, Thresholds};

use crate::output::format_ids;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Healthy,
    /// The group saves messages, but a member is missing, has a problem or misbehaves.
    Degraded,
    Stalled,
    /// Fewer than `f + 1` members answer, so nothing is known.
    Unreachable,
}

impl Verdict {
    /// Judges a group by its members' own claims. `f` of them cannot make it look stalled, or hide that it is.
    pub fn from_counts(thresholds: Thresholds, answer_count: usize, ready_count: usize) -> Self {
        let witness_count = thresholds.one_honest;
        if answer_count < witness_count {
            Self::Unreachable
        } else if ready_count < witness_count && answer_count - ready_count >= witness_count {
            Self::Stalled
        } else if ready_count < thresholds.member_count {
            Self::Degraded
        } else {
            Self::Healthy
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_uppercase())
    }
}

/// The members that have each cause. A member that gave no status has the cause `no_answer`.
#[derive(Debug, Default, Serialize)]
pub struct Causes(BTreeMap<&'static str, Vec<ReplicaId>>);

impl Causes {
    pub fn record_problem(&mut self, replica: ReplicaId, problem: Option<&Problem>) {
        if let Some(problem) = problem {
            self.0.entry(problem.cause.get_name()).or_default().push(replica);
        }
    }

    pub fn record_missing_answer(&mut self, replica: ReplicaId) {
        self.0.entry("no_answer").or_default().push(replica);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for Causes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = self.0.iter().map(|(cause, members)| format!("{cause} at {}", format_ids(members)));
        formatter.write_str(&parts.collect::<Vec<_>>().join("; "))
    }
}
