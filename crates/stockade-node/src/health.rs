//! Whether the replica can save a message now, and if not, why.
//!
//! Invariant: replies, probes, the status document, metrics and logs all take readiness from [`Health`], so they
//! cannot disagree. A condition that persists keeps the time at which it began.

use std::time::Duration;

use serde::Serialize;
use stockade_replica::ReplicaStatus;
use stockade_types::{HeightRanges, Instant, Now, READ_LEASE_DURATION};

use crate::{
    event_loop_load::{EventLoopLoad, LoadReading},
    node_status::MAX_NODE_STATUS_AGE,
    problem::{Cause, Problem},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum VerdictState {
    #[default]
    Healthy,
    /// The replica saves messages, and has warnings.
    Degraded,
    /// As far as this replica can tell, no member saves messages.
    Stalled,
    /// This replica cannot save messages; others may.
    Unavailable,
}

/// The first line of the status page.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Verdict {
    pub state: VerdictState,
    pub message: String,
    pub since_unix_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Health {
    /// `None` if and only if the replica is ready.
    pub problem: Option<Problem>,
    /// Conditions that need attention and do not prevent saving.
    pub warnings: Vec<String>,
    pub verdict: Verdict,
    /// `None` during the first seconds, and if the kernel keeps no scheduler statistics.
    pub event_loop: Option<EventLoopLoad>,
    /// The newest reading behind `event_loop`.
    #[serde(skip)]
    pub load_reading: Option<LoadReading>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follower: Option<FollowerStatus>,
    #[serde(skip)]
    pub assessed_at: Option<Instant>,
    /// When the event loop resumed after a pause that began while it was ready, and the length of that pause.
    #[serde(skip)]
    pub recent_pause: Option<(Instant, Duration)>,
}

pub(crate) fn describe_position(status: &ReplicaStatus) -> String {
    match (status.height, status.group_height) {
        (height, group_height) if height < group_height => {
            format!("at height {height} of at least {group_height}")
        }
        (height, _) => format!("at height {height}, and waits for evidence that this is the group's height"),
    }
}

impl Health {
    pub fn from_problem(problem: Problem, warnings: Vec<String>) -> Self {
        let state = match problem.cause {
            Cause::NoQuorum | Cause::NoProgress => VerdictState::Stalled,
            _ => VerdictState::Unavailable,
        };
        let verdict =
            Verdict { state, message: problem.message.clone(), since_unix_ms: problem.since_unix_ms };
        Self { problem: Some(problem), warnings, verdict, ..Self::default() }
    }

    /// Keeps the times since which the cause and the verdict are the same.
    pub fn create_successor(
        &self,
        now: Now,
        cause: Option<(Cause, String)>,
        warnings: Vec<String>,
        healthy_message: &str,
    ) -> Self {
        let interval = self.assessed_at.map(|assessed_at| now.instant - assessed_at);
        let new_pause = interval.filter(|&interval| interval > MAX_NODE_STATUS_AGE && self.problem.is_none());
        let recent_pause = (new_pause.map(|duration| (now.instant, duration)).or(self.recent_pause))
            .filter(|&(resumed_at, _)| now.instant - resumed_at < READ_LEASE_DURATION);
        // The silence of a time in which this replica did not run says nothing about the group.
        let cause = match (cause, recent_pause) {
            (Some((Cause::NoQuorum | Cause::NoProgress, _)), Some((_, duration))) => Some((
                Cause::Unresponsive,
                format!(
                    "the replica did not run for {} s, and waits for the members' answers",
                    duration.as_secs()
                ),
            )),
            (cause, _) => cause,
        };
        let mut health = match cause {
            Some((cause, message)) => {
                let previous = self.problem.as_ref().filter(|previous| previous.cause == cause);
                let since_unix_ms = previous.map_or(now.unix_ms, |previous| previous.since_unix_ms);
                Self::from_problem(Problem { cause, message, since_unix_ms }, warnings)
            }
            None => {
                let (state, message) = match warnings.is_empty() {
                    true => (VerdictState::Healthy, healthy_message.into()),
                    false => (VerdictState::Degraded, warnings.join("; ")),
                };
                Self {
                    warnings,
                    verdict: Verdict { state, message, since_unix_ms: now.unix_ms },
                    ..Self::default()
                }
            }
        };
        if self.verdict.state == health.verdict.state && self.verdict.since_unix_ms > 0 {
            health.verdict.since_unix_ms = self.verdict.since_unix_ms;
        }
        Self { assessed_at: Some(now.instant), recent_pause, ..health }
    }

    pub fn get_cause(&self) -> Option<Cause> {
        self.problem.as_ref().map(|problem| problem.cause)
    }
}

/// The field `follower` of `GET /v1/status`.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct FollowerStatus {
    /// The source of the newest block: the address of a configured upstream, or `member N`.
    pub upstream: Option<String>,
    /// Why the last source failed. It stays while another one works.
    pub upstream_error: Option<String>,
    /// Whether no block has arrived since `upstream_error`, so that it can explain a delay.
    #[serde(skip)]
    pub is_upstream_error_current: bool,
    #[serde(skip)]
    pub has_configured_upstreams: bool,
    /// Since the start.
    pub upstream_failure_count: u64,
    /// Why the newest confirmation by the members failed, if it did.
    pub confirmation_error: Option<String>,
    /// The retained heights below the head that are not stored.
    pub missing_ranges: HeightRanges,
    /// The retained messages whose results are overdue, also if the sources have pruned them since.
    pub missing_result_ranges: HeightRanges,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_pause_is_no_stall_of_the_group_until_the_members_had_time_to_answer() {
        let mut health = Health::default();
        let states = [0, 10, 11, 12, 13, 14, 15].map(|time_s| {
            let now = Now { instant: Instant(time_s * 1_000_000), unix_ms: time_s * 1_000 };
            let cause = (time_s > 0).then(|| (Cause::NoQuorum, String::new()));
            health = health.create_successor(now, cause, Vec::new(), "");
            health.verdict.state
        });
        assert_eq!(
            states[1..],
            [[VerdictState::Unavailable; 5].as_slice(), &[VerdictState::Stalled]].concat()
        );
    }
}
