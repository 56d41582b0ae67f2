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

/// How late the replica is served at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Delay {
    #[default]
    WithinDeadline,
    Overdue,
    /// Overdue by more than a round trip, so that a client is faster through another member.
    BeyondRetry,
}

/// The time in which a condition has held, less what is forgiven.
#[derive(Clone, Copy, Debug, Default)]
struct LeakySum {
    time: Duration,
    /// When it last exceeded [`LATENESS_LIMIT`].
    exceeded_at: Option<Instant>,
}

impl LeakySum {
    fn add_time(&mut self, now: Instant, forgiven: Duration, added: Duration) {
        self.time = self.time.min(LATENESS_LIMIT).saturating_sub(forgiven) + added;
        if self.time > LATENESS_LIMIT {
            self.exceeded_at = Some(now);
        }
    }

    fn is_exceeded_within(&self, now: Instant, duration: Duration) -> bool {
        self.exceeded_at.is_some_and(|exceeded_at| now - exceeded_at < duration)
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Sums {
    overdue: LeakySum,
    beyond_retry: LeakySum,
    /// How often the delays have returned after clients stopped avoiding the replica, since it became late.
    repetition_count: u32,
    /// When clients last had no reason to avoid the replica.
    usable_at: Instant,
    updated_at: Instant,
}

impl Sums {
    /// A single network fault diverts clients only briefly. The duration quadruples with each repetition, because a
    /// leader can serve a member in time exactly while it has no clients.
    fn has_recent_delays(&self, now: Instant) -> bool {
        let duration = (2 * REFUSAL_DURATION).saturating_mul(4u32.saturating_pow(self.repetition_count));
        self.overdue.is_exceeded_within(now, duration.min(LATE_DURATION))
    }
}

/// The lateness within one view.
#[derive(Debug, Default)]
pub(super) struct LatenessMeter {
    sums: Sums,
    /// Earlier values. The first is older than [`ECHO_TIMEOUT`].
    checkpoints: [Sums; 2],
}

impl LatenessMeter {
    /// Records that `delay` has applied since the last call.
    pub fn record_delay(&mut self, now: Instant, delay: Delay) {
        let sums = &mut self.sums;
        let elapsed = now - std::mem::replace(&mut sums.updated_at, now);
        let get_time =
            |least_delay| if delay >= least_delay { elapsed.min(MAX_METER_STEP) } else { Duration::ZERO };
        let get_forgiven_time = |memory| LATENESS_LIMIT.mul_f64(elapsed.div_duration_f64(memory));
        let (was_late, had_recent_delays) =
            (sums.overdue.is_exceeded_within(now, LATE_DURATION), sums.has_recent_delays(now));
        sums.overdue.add_time(now, get_forgiven_time(LATENESS_MEMORY), get_time(Delay::Overdue));
        sums.beyond_retry.add_time(now, get_forgiven_time(REFUSAL_DURATION), get_time(Delay::BeyondRetry));
        if !sums.has_recent_delays(now) {
            sums.usable_at = now;
        } else if !had_recent_delays {
            sums.repetition_count = if was_late { sums.repetition_count + 1 } else { 0 };
        }
        if now - self.checkpoints[1].updated_at > ECHO_TIMEOUT {
            self.checkpoints = [self.checkpoints[1], *sums];
        }
    }

    /// Forgets the delays since the start of an outage of the replica's own links, which shows only after [`ECHO_TIMEOUT`].
    pub fn record_outage(&mut self) {
        self.sums = self.checkpoints[0];
        self.checkpoints[1] = self.checkpoints[0];
    }

    /// Returns whether the replica has itself seen delays, if other members are late.
    pub fn confirms_lateness(&self, now: Instant) -> bool {
        self.is_late(now) || self.sums.overdue.time > LATENESS_LIMIT / 4
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.sums.overdue.is_exceeded_within(now, LATE_DURATION)
    }

    /// Clients are told only after `notice_delay`, since they avoid a member for long after the view has ended.
    /// `has_timely_peers` means that `f + 1` other members state that they are not late. With a quorum, silent colluders
    /// could keep clients at the victims.
    pub fn get_timeliness(&self, now: Instant, has_timely_peers: bool, notice_delay: Duration) -> Timeliness {
        if !self.is_late(now) {
            Timeliness::Timely
        } else if !has_timely_peers || now - self.sums.usable_at < notice_delay {
            Timeliness::Late
        } else if self.sums.beyond_retry.is_exceeded_within(now, REFUSAL_DURATION) {
            Timeliness::Refusing
        } else {
            Timeliness::Avoided
        }
    }
}
