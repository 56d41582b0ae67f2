//! Decides which messages an avoided entry replica gets as copies, beside the member that is trusted with them. No I/O.
//!
//! Invariant: it gets one copy per probe interval, unless its last receipt came first and within its normal latency, and the
//! hosts have capacity to spare. So no timer delays the use of a member that has recovered, and no copies add to the load of
//! a slow member, a slow group or full hosts.
//! Rationale: a hostile leader can serve a member in time exactly while no message depends on it, so the avoidance must be
//! long. The rule needs no measurement of other members, which a client at one location lacks.
//! Memory: constant per member.

use std::time::Duration;

use tokio::time::Instant;

/// The normal latency rises by at most this fraction of the elapsed time, and so follows a lasting change within minutes.
const NORMAL_LATENCY_DRIFT_DIVISOR: u32 = 1000;

#[derive(Clone, Copy, Default)]
pub(crate) struct CopyPacer {
    /// The lowest recent hedge delay, and when it was updated.
    normal_latency: Option<(Duration, Instant)>,
    is_fast: bool,
    /// Whether a receipt is overdue and none has arrived since, without evidence that the group saves other messages.
    /// A probe then finds out, because a client at one location sends nothing else to other members.
    pub is_overdue: bool,
    next_probe_at: Option<Instant>,
}

impl CopyPacer {
    pub fn record_hedge_delay(&mut self, now: Instant, hedge_delay: Duration) {
        let previous =
            self.normal_latency.map(|(normal, time)| normal + (now - time) / NORMAL_LATENCY_DRIFT_DIVISOR);
        self.normal_latency = Some((previous.map_or(hedge_delay, |normal| normal.min(hedge_delay)), now));
    }

    /// Records a saved small message that the member got at once. `latency` is `None` if another member's receipt came
    /// first. `default_limit` applies if the member has never been measured.
    pub fn record_outcome(&mut self, latency: Option<Duration>, default_limit: Duration) {
        let limit = self.normal_latency.map_or(default_limit, |(normal, _)| normal);
        self.is_fast = latency.is_some_and(|latency| latency <= limit);
    }

    pub fn is_copy_due(&self, now: Instant, is_avoided: bool, are_hosts_full: bool) -> bool {
        (is_avoided && self.is_fast && !are_hosts_full)
            || ((is_avoided || self.is_overdue) && self.next_probe_at.is_none_or(|time| now >= time))
    }

    pub fn record_copy(&mut self, now: Instant, probe_interval: Duration) {
        self.next_probe_at = Some(now + probe_interval);
    }
}
