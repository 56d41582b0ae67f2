//! Sums the time in which the replica is served late, and derives from that what it tells members and clients.
//!
//! Invariant: a member that is not late has been overdue for at most [`LATENESS_LIMIT`] and as much again per
//! [`LATENESS_MEMORY`], which p99 excuses. Clients return to a late member at most three times before it is timely again.
//! Memory: constant.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stockade_types::Instant;

use crate::tuning::*;

/// How the current leader serves this replica's batches, compared with the other members' batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timeliness {
    /// The batches become final by their deadline.
    #[default]
    Timely,
    /// They do not, and no other entry replica is known to be better; or they do again, but did not in the last minutes.
    Late,
    /// They do not, and `f + 1` other members state that theirs do. Clients should use those.
    Avoided,
    /// The same, and the delay currently exceeds the cost of a retry at another member. The replica replies busy to
    /// the first offer of each message.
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

/// The lateness within one view.
#[derive(Debug, Default)]
pub(super) struct LatenessMeter {
    /// The time in which the replica was served late, less its decay.
    late_time: Duration,
    /// The end of the time that `late_time` covers.
    counted_until: Instant,
    updated_at: Instant,
    /// When `late_time` last exceeded [`LATENESS_LIMIT`], and when a retry at another member would then have been faster.
    exceeded_at: Option<Instant>,
    beyond_retry_at: Option<Instant>,
    /// How often the delays have returned after clients stopped avoiding the replica, since it became late.
    repetition_count: u32,
    /// When clients last had no reason to avoid the replica.
    usable_at: Instant,
}

fn is_within(now: Instant, time: Option<Instant>, duration: Duration) -> bool {
    time.is_some_and(|time| now - time < duration)
}

impl LatenessMeter {
    /// Records that the replica has been overdue for `overdue_time`, which may be zero.
    pub fn record_overdue_time(&mut self, now: Instant, overdue_time: Duration, retry_cost: Duration) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decayed_time = LATENESS_LIMIT.mul_f64(elapsed.div_duration_f64(LATENESS_MEMORY));
        let (was_late, had_recent_delays) = (self.is_late(now), self.has_recent_delays(now));
        self.late_time = self.late_time.min(LATENESS_LIMIT).saturating_sub(decayed_time);
        if !overdue_time.is_zero() {
            self.late_time += overdue_time.min(now - std::mem::replace(&mut self.counted_until, now));
        }
        if self.late_time > LATENESS_LIMIT {
            self.exceeded_at = Some(now);
            self.beyond_retry_at = (overdue_time > retry_cost).then_some(now).or(self.beyond_retry_at);
        }
        if !self.has_recent_delays(now) {
            self.usable_at = now;
        } else if !had_recent_delays {
            self.repetition_count = if was_late { self.repetition_count + 1 } else { 0 };
        }
    }

    /// A single network fault diverts clients only briefly. The duration quadruples with each repetition, because a
    /// leader can serve a member in time exactly while it has no clients.
    fn has_recent_delays(&self, now: Instant) -> bool {
        let duration = (2 * REFUSAL_DURATION).saturating_mul(4u32.saturating_pow(self.repetition_count));
        is_within(now, self.exceeded_at, duration.min(LATE_DURATION))
    }

    /// Returns whether the replica has itself seen delays, if other members are late.
    pub fn confirms_lateness(&self, now: Instant) -> bool {
        self.is_late(now) || self.late_time > LATENESS_LIMIT / 4
    }

    pub fn is_late(&self, now: Instant) -> bool {
        is_within(now, self.exceeded_at, LATE_DURATION)
    }

    /// Clients are told only after `notice_delay`, within which the view may end. `has_timely_peers` means that `f + 1`
    /// other members state that they are not late. With a quorum, silent colluders could keep clients at the victims.
    pub fn get_timeliness(&self, now: Instant, has_timely_peers: bool, notice_delay: Duration) -> Timeliness {
        if !self.is_late(now) {
            Timeliness::Timely
        } else if !has_timely_peers || now - self.usable_at < notice_delay {
            Timeliness::Late
        } else if is_within(now, self.beyond_retry_at, REFUSAL_DURATION) {
            Timeliness::Refusing
        } else {
            Timeliness::Avoided
        }
    }
}
