//! Time as a parameter of the sans-I/O protocol.

use std::{ops, time::Duration};

/// A point on a monotonic clock with an arbitrary origin, in microseconds. Arithmetic saturates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl ops::Add<Duration> for Instant {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)))
    }
}

impl ops::Sub for Instant {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// How long a replica serves reads after a quorum has confirmed it. A recovery plan is complete only this long after its
/// last signature, so changing it needs a new wire version.
pub const READ_LEASE_DURATION: Duration = Duration::from_secs(5);

/// Both clocks of a replica. Timeouts use `instant`; block timestamps and expiry use `unix_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub instant: Instant,
    pub unix_ms: u64,
}
