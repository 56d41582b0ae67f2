//! Bounds block time by the wall clocks of the group, so that no single clock and no leader decides it.
//!
//! Invariant: `f` members cannot move a bound beyond the clock of an honest member. A leader whose clock is the
//! median of the honest ones is always within the bounds of every voter.
//! Invariant: block time that is already ahead of the bounds may continue, but the ceiling on its lead only falls.
//! Rationale: each time is kept as an offset in milliseconds from the monotonic clock, so a step of the local wall
//! clock does not move it.

use std::{ops::RangeInclusive, time::Duration};

use stockade_types::{Instant, Now, Thresholds};

use crate::{MAX_CLOCK_SKEW_MS, Peers, peers::Peer};

const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
/// A leader uses its own clock while that is within this distance of the group's range.
const OWN_CLOCK_TOLERANCE_MS: i128 = 400;
/// A leader's substitute for its own clock changes only by more than this, because a change disturbs the cadence.
const CORRECTION_STEP_MS: i128 = 200;
/// How far block time may be ahead of the group's range, and behind it.
const MAX_LEAD_MS: i128 = 1_000;
const MAX_LAG_MS: i128 = 5_000;
/// After the clocks were set back, the ceiling loses 1 ms in this many. Block time can lose twice as much.
const CEILING_DECAY_DIVISOR: i128 = 32;

#[derive(Debug)]
pub struct GroupClock {
    /// The clocks without the `f` earliest and the `f` latest. `None` until a quorum was heard.
    range: Option<RangeInclusive<i128>>,
    /// The end of `range` if each status took its whole round trip to arrive, as one that waits in a socket buffer does.
    max_range_end: i128,
    correction: i128,
    ceiling: i128,
    /// The timestamp that every further block must exceed.
    block_time_ms: u64,
    updated_at: Instant,
}

/// Returns the offset of a wall clock that showed `unix_ms` at `instant`.
fn to_clock_offset(instant: Instant, unix_ms: u64) -> i128 {
    i128::from(unix_ms) - i128::from(instant.0 / 1_000)
}

impl GroupClock {
    /// `block_time_ms` is the timestamp of the newest final block.
    pub fn new(now: Now, block_time_ms: u64) -> Self {
        let ceiling = to_clock_offset(now.instant, block_time_ms) - MAX_LEAD_MS;
        Self { range: None, max_range_end: 0, correction: 0, ceiling, block_time_ms, updated_at: now.instant }
    }

    /// Block time never goes back, so the successors of a certified block must be acceptable even if this replica would
    /// have refused that block. They gain no further lead.
    pub fn record_block_time(&mut self, now: Now, block_time_ms: u64) {
        self.block_time_ms = block_time_ms;
        self.ceiling = self.ceiling.max(to_clock_offset(now.instant, block_time_ms) - MAX_LEAD_MS);
    }

    pub fn update_bounds(&mut self, now: Now, peers: &Peers, thresholds: Thresholds) {
        let elapsed = now.instant - self.updated_at;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        let own = to_clock_offset(now.instant, now.unix_ms);
        let list_offsets = |get_delay: fn(&Peer) -> Duration| {
            let peer_offsets =
                peers.iter().filter(|peer| peer.is_responsive(now.instant)).filter_map(|peer| {
                    Some(
                        to_clock_offset(peer.status_received_at?, peer.position.clock_ms)
                            + get_delay(peer).as_millis() as i128,
                    )
                });
            let mut offsets: Vec<_> = peer_offsets.chain([own]).collect();
            offsets.sort_unstable();
            offsets
        };
        let offsets = list_offsets(|peer| peer.round_trip / 2);
        if offsets.len() >= thresholds.quorum {
            let (low, high) =
                (offsets[thresholds.max_faulty], offsets[offsets.len() - thresholds.one_honest]);
            if (own.clamp(low, high) - self.correction).abs() > CORRECTION_STEP_MS {
                self.correction = own.clamp(low, high);
            }
            self.range = Some(low..=high);
            let max_offsets = list_offsets(|peer| peer.status_round_trip.max(peer.round_trip / 2));
            self.max_range_end = max_offsets[max_offsets.len() - thresholds.one_honest];
        }
        let decayed = self.ceiling - elapsed.as_millis() as i128 / CEILING_DECAY_DIVISOR;
        let high = self.range.as_ref().map_or(own, |range| own.max(*range.end()));
        // The clocks of other members raise the ceiling only within the skew, whatever the block time is.
        let high = high.min(own + i128::from(MAX_CLOCK_SKEW_MS) - MAX_LEAD_MS);
        let limit = to_clock_offset(now.instant, self.get_max_timestamp_ms(now)) - MAX_LEAD_MS;
        self.ceiling = decayed.max(high).min(limit);
        self.updated_at = now.instant;
    }

    fn get_max_timestamp_ms(&self, now: Now) -> u64 {
        now.unix_ms.max(self.block_time_ms).saturating_add(MAX_CLOCK_SKEW_MS)
    }

    /// Returns by how much the own clock is at least ahead of the group's range; negative if it is behind.
    pub fn get_own_offset_ms(&self, now: Now) -> i64 {
        let own = to_clock_offset(now.instant, now.unix_ms);
        let offset =
            self.range.as_ref().map_or(0, |range| own - own.clamp(*range.start(), self.max_range_end));
        offset.clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    /// Returns the time for a proposal: the own clock, or the group's if that differs by seconds.
    pub fn get_proposal_time_ms(&self, now: Now) -> u64 {
        let own = to_clock_offset(now.instant, now.unix_ms);
        let is_outlier = self.range.as_ref().is_some_and(|range| {
            own < range.start() - OWN_CLOCK_TOLERANCE_MS || own > range.end() + OWN_CLOCK_TOLERANCE_MS
        });
        match i64::try_from(self.correction - own) {
            Ok(difference_ms) if is_outlier && difference_ms.unsigned_abs() <= MAX_CLOCK_SKEW_MS => {
                now.unix_ms.saturating_add_signed(difference_ms)
            }
            _ => now.unix_ms,
        }
    }

    /// Returns whether a block may be prepared without the endorsement of other members.
    pub fn is_timestamp_acceptable(&self, now: Now, timestamp_ms: u64) -> bool {
        let ceiling = self.ceiling.max(to_clock_offset(now.instant, now.unix_ms));
        (now.unix_ms.saturating_sub(MAX_CLOCK_SKEW_MS)..=self.get_max_timestamp_ms(now))
            .contains(&timestamp_ms)
            && to_clock_offset(now.instant, timestamp_ms) <= ceiling + MAX_LEAD_MS
    }

    /// Returns whether a proposal that arrived at `arrived_at` holds block time back.
    pub fn is_timestamp_stale(&self, now: Now, arrived_at: Instant, timestamp_ms: u64) -> bool {
        let own = to_clock_offset(now.instant, now.unix_ms);
        let floor = self.range.as_ref().map(|range| own.min(*range.start()));
        floor.is_some_and(|floor| to_clock_offset(arrived_at, timestamp_ms) < floor - MAX_LAG_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_of_a_status_in_the_socket_buffer_is_no_clock_offset() {
        let now = Now { instant: Instant(60_000_000), unix_ms: 100_000 };
        for (status_round_trip_s, expected_offset_ms) in [(20, 0), (0, 20_000)] {
            let mut peers = Peers::default();
            for member in (1..4).map(stockade_types::ReplicaId::from_index) {
                peers.members.insert(member);
                peers[member] = Peer {
                    is_linked: true,
                    status_received_at: Some(now.instant),
                    round_trip: Duration::ZERO,
                    status_round_trip: Duration::from_secs(status_round_trip_s),
                    ..Peer::default()
                };
                peers[member].position.clock_ms = now.unix_ms - 20_000;
            }
            let mut clock = GroupClock::new(Now::default(), 0);
            clock.update_bounds(now, &peers, Thresholds::from_member_count(4));
            assert_eq!(clock.get_own_offset_ms(now), expected_offset_ms);
        }
    }

    #[test]
    fn accepts_block_time_that_continues_a_final_lead_and_no_larger_lead() {
        let get_time =
            |elapsed_ms: u64| Now { instant: Instant(1_000 * elapsed_ms), unix_ms: 100_000 + elapsed_ms };
        let mut clock = GroupClock::new(get_time(0), 100_000);
        clock.record_block_time(get_time(0), 110_000);
        let is_acceptable = |timestamp_ms| clock.is_timestamp_acceptable(get_time(40), timestamp_ms);
        assert_eq!([110_038, 110_100].map(is_acceptable), [true, false]);
    }

    #[test]
    fn lead_beyond_the_skew_continues_and_a_lost_lead_is_regained_only_within_the_skew() {
        let get_time =
            |elapsed_ms: u64| Now { instant: Instant(1_000 * elapsed_ms), unix_ms: 100_000 + elapsed_ms };
        let mut clock = GroupClock::new(get_time(0), 190_000);
        let is_acceptable = |timestamp_ms| clock.is_timestamp_acceptable(get_time(40), timestamp_ms);
        assert_eq!([190_038, 190_100].map(is_acceptable), [true, false]);
        clock.update_bounds(get_time(60_000), &Peers::default(), Thresholds::from_member_count(4));
        clock.record_block_time(get_time(60_000), 205_000);
        let is_acceptable = |timestamp_ms| clock.is_timestamp_acceptable(get_time(60_000), timestamp_ms);
        assert_eq!([205_000, 205_001].map(is_acceptable), [true, false]);
    }
}
