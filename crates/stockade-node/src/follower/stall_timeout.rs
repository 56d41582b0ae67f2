//! Decides how long the head waits for the progress of one source.
//!
//! Invariant: the timeout grows only once a correct source must have been too slow as well.
//! Memory: one id per source.

use std::{collections::BTreeSet, time::Duration};

use stockade_types::ReplicaId;

/// An idle group makes a block every second.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Each change of the source wastes the bytes in flight. One per [`STALL_TIMEOUT`] can make a slow link slower than the log.
pub const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(15);
/// On a link that is too slow for one block, the timeout doubles up to this many times.
const MAX_TIMEOUT_DOUBLINGS: usize = 6;

/// The events since the log last reached a confirmed height.
#[derive(Default)]
pub struct StallTimeout {
    /// The timeouts without a block.
    timeout_count: usize,
    /// The sources that have timed out with a block.
    slow_sources: BTreeSet<ReplicaId>,
    has_paused: bool,
}

impl StallTimeout {
    pub fn record_timeout(&mut self, source: ReplicaId, has_block: bool) {
        self.timeout_count += usize::from(!has_block);
        self.slow_sources.extend(has_block.then_some(source));
    }

    /// The head pauses only if the fastest source of the backfill is too slow.
    pub fn record_pause(&mut self) {
        self.has_paused = true;
    }

    /// Any `source_count` sources include a correct one.
    pub fn get_duration(&self, source_count: usize) -> Duration {
        let duration = STALL_TIMEOUT * (1 << (self.timeout_count / source_count).min(MAX_TIMEOUT_DOUBLINGS));
        let is_link_slow = self.has_paused || self.slow_sources.len() >= source_count;
        if is_link_slow { duration.max(SLOW_LINK_TIMEOUT) } else { duration }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_grows_on_a_slow_link_but_not_for_one_slow_source() {
        let mut timeout = StallTimeout::default();
        (0..10).for_each(|_| timeout.record_timeout(ReplicaId::from_index(0), true));
        assert_eq!(timeout.get_duration(2), STALL_TIMEOUT);
        timeout.record_timeout(ReplicaId::from_index(1), true);
        assert_eq!(timeout.get_duration(2), SLOW_LINK_TIMEOUT);

        let mut timeout = StallTimeout::default();
        timeout.record_pause();
        assert_eq!(timeout.get_duration(2), SLOW_LINK_TIMEOUT);
    }
}
