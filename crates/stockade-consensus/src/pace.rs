//! Lengthens the block interval while the members' hosts are short of CPU.
//!
//! Rationale: most work is per block. A quorum of fast hosts would otherwise run at a pace at which the slow ones fall
//! seconds behind, and the group would stall as soon as it needs them.
//! Invariant: the pace is the fastest that a quorum of voting members asks for. So `f` members can neither lengthen it
//! beyond an honest member's need nor shorten it, and all members agree on it within a round trip.

use std::{cmp::Reverse, time::Duration};

use stockade_types::{Instant, Thresholds};

use crate::{Peers, select_largest, tuning::*};

#[derive(Debug, Default)]
pub struct Pace {
    requested: Duration,
    agreed: Duration,
    is_short_of_cpu: bool,
}

impl Pace {
    /// Returns whether a host whose event loop waits for a core for `waiting_share` of the time asks to shorten `interval`.
    pub fn sustains_shorter_interval(interval: Duration, waiting_share: f64) -> bool {
        // The share grows about in proportion to the number of blocks.
        let faster_ratio = interval.saturating_sub(PACE_STEP).div_duration_f64(interval).max(0.5);
        waiting_share < MAX_WAITING_SHARE * faster_ratio
    }

    /// Records the share of the last second in which the event loop had work and waited for a core.
    pub fn record_cpu_wait(&mut self, waiting_share: f64) {
        self.is_short_of_cpu = waiting_share > MAX_WAITING_SHARE;
        self.requested = if self.is_short_of_cpu {
            (self.agreed + PACE_STEP).min(MAX_PACE)
        } else if Self::sustains_shorter_interval(self.agreed, waiting_share) {
            self.agreed.saturating_sub(PACE_STEP)
        } else {
            self.agreed
        };
    }

    pub(crate) fn update_agreement(&mut self, now: Instant, peers: &Peers, thresholds: Thresholds) {
        let newest_height = peers.iter().map(|peer| peer.get_voted_height()).max().unwrap_or(0);
        let voters = peers.iter().filter(|peer| {
            peer.is_heard_within(now, PEAK_LIFETIME)
                && newest_height - peer.get_voted_height() <= MAX_PIPELINE_DEPTH as u64
        });
        let requests = voters.map(|peer| Duration::from_millis(peer.position.requested_pace_ms.into()));
        let pace = select_largest(requests.chain([self.requested]).map(Reverse), thresholds.quorum);
        self.agreed = pace.map_or(self.agreed, |pace| pace.0);
    }

    /// Returns whether the own event loop waited too long for a core in the last second.
    pub(crate) fn is_short_of_cpu(&self) -> bool {
        self.is_short_of_cpu
    }

    pub(crate) fn get_requested_ms(&self) -> u8 {
        self.requested.as_millis() as u8
    }

    /// Returns the shortest block interval that the hosts sustain. It is zero while they have CPU to spare.
    pub fn get_min_interval(&self) -> Duration {
        self.agreed
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::ReplicaId;

    use super::*;

    /// Returns the pace of 13 members after `duration_s`. Member 0 and `loaded_count` more have `waiting_share`, and four
    /// others always ask for `hostile_ms`, or do not vote.
    fn run_seconds(
        pace: &mut Pace,
        duration_s: u64,
        waiting_share: f64,
        loaded_count: usize,
        hostile_ms: Option<u8>,
    ) -> u128 {
        let (mut peers, now) = (Peers::default(), Instant(0));
        peers.members = (1..13).map(ReplicaId::from_index).collect();
        for _ in 0..duration_s {
            pace.record_cpu_wait(waiting_share);
            for index in 1..13 {
                let peer = &mut peers[ReplicaId::from_index(index)];
                (peer.is_linked, peer.heard_at) = (true, Some(now));
                let honest_ms = if index <= loaded_count { pace.get_requested_ms() } else { 0 };
                peer.position.requested_pace_ms =
                    if index >= 9 { hostile_ms.unwrap_or(0) } else { honest_ms };
                peer.commit_height = if index >= 9 && hostile_ms.is_none() { 0 } else { 100 };
            }
            pace.update_agreement(now, &peers, Thresholds::from_member_count(13));
        }
        pace.get_min_interval().as_millis()
    }

    #[test]
    fn follows_the_slowest_host_while_every_vote_is_needed() {
        assert_eq!(run_seconds(&mut Pace::default(), 20, 0.9, 0, None), MAX_PACE.as_millis());
    }

    /// The hosts wait a quarter of the time at 40 ms, and proportionally less at a longer interval.
    #[test]
    fn returns_to_the_fastest_pace_that_the_hosts_sustain() {
        let mut pace = Pace::default();
        let mut pace_ms = run_seconds(&mut pace, 20, 0.9, 8, Some(0));
        for _ in 0..10 {
            pace_ms = run_seconds(&mut pace, 1, 0.25 * 40.0 / pace_ms as f64, 8, Some(0));
        }
        assert_eq!(pace_ms, 40);
    }

    #[test]
    fn follows_the_loaded_third_and_no_minority() {
        let (mut pace, max_ms) = (Pace::default(), MAX_PACE.as_millis());
        assert_eq!(run_seconds(&mut pace, 20, 0.0, 8, Some(u8::MAX)), 0);
        assert_eq!(run_seconds(&mut pace, 20, 0.9, 3, Some(0)), 0);
        assert_eq!(run_seconds(&mut pace, 20, 0.9, 4, Some(0)), max_ms);
        assert_eq!(run_seconds(&mut pace, 20, 0.9, 8, Some(u8::MAX)), max_ms);
        assert_eq!(run_seconds(&mut pace, 20, 0.9 * MAX_WAITING_SHARE, 4, Some(0)), max_ms);
        assert_eq!(run_seconds(&mut pace, 20, 0.0, 8, Some(u8::MAX)), 0);
    }
}
