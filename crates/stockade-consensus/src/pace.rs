//! Lengthens the block interval while the members' hosts are short of CPU.
//!
//! Rationale: most work is per block. A quorum of fast hosts would otherwise run at a pace at which the slow ones fall
//! seconds behind, and the group would stall as soon as it needs them.
//! Invariant: the pace is the fastest that a quorum of timely voters asks for. So `f` members cannot lengthen it beyond an
//! honest member's need, and shorten it only by votes that a quorum can use in place of that member's. All members agree
//! on it within a round trip.
//! Memory: one height per tick of the longest round trip and [`MAX_VOTE_DELAY`].

use std::{
    cmp::{Ordering, Reverse},
    collections::VecDeque,
    time::Duration,
};

use stockade_types::{Instant, Thresholds};

use crate::{Peer, Peers, select_largest, tuning::*};

/// A vote is *timely* within its link's round trip and this time after the quorum. A group that needs a later vote has
/// several times its normal latency. A later vote may also be one that only further blocks release, which the group
/// cannot use at all.
pub const MAX_VOTE_DELAY: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub struct Pace {
    /// Each rise of the height for which a quorum has voted, oldest first.
    quorum_heights: VecDeque<(Instant, u64)>,
    requested: Duration,
    agreed: Duration,
    is_short_of_cpu: bool,
    /// The agreed pace at the last sample.
    sampled_pace: Duration,
    /// The samples until the last shortening is forgotten, and until its reversal is.
    shortening_sample_count: u64,
    reversal_sample_count: u64,
}

impl Pace {
    /// Returns whether a host whose event loop waits for a core for `waiting_share` of the time asks to shorten `interval`.
    pub fn sustains_shorter_interval(interval: Duration, waiting_share: f64) -> bool {
        // The share grows about in proportion to the number of blocks.
        let faster_ratio = interval.saturating_sub(PACE_STEP).div_duration_f64(interval).max(0.5);
        waiting_share < MAX_WAITING_SHARE * faster_ratio
    }

    /// Records the share of the last second in which the event loop had work and waited for a core.
    ///
    /// Each change of the pace makes batches miss their blocks. So once the group has reversed a shortening, the next one
    /// needs half of the waiting share.
    pub fn record_cpu_wait(&mut self, waiting_share: f64) {
        for sample_count in [&mut self.shortening_sample_count, &mut self.reversal_sample_count] {
            *sample_count = sample_count.saturating_sub(1);
        }
        match self.agreed.cmp(&std::mem::replace(&mut self.sampled_pace, self.agreed)) {
            Ordering::Less => self.shortening_sample_count = FAILURE_MEMORY.as_secs(),
            Ordering::Greater if self.shortening_sample_count > 0 => {
                self.reversal_sample_count = FAILURE_MEMORY.as_secs()
            }
            _ => {}
        }
        let judged_share = if self.reversal_sample_count > 0 { 2.0 * waiting_share } else { waiting_share };
        self.is_short_of_cpu = waiting_share > MAX_WAITING_SHARE;
        self.requested = if self.is_short_of_cpu {
            (self.agreed + PACE_STEP).min(MAX_PACE)
        } else if Self::sustains_shorter_interval(self.agreed, judged_share) {
            self.agreed.saturating_sub(PACE_STEP)
        } else {
            self.agreed
        };
    }

    fn record_quorum_height(&mut self, now: Instant, height: u64) {
        // A new view can have lower heights.
        while self.quorum_heights.pop_back_if(|entry| entry.1 > height).is_some() {}
        if self.quorum_heights.back().is_none_or(|entry| entry.1 < height) {
            self.quorum_heights.push_back((now, height));
        }
        while self.quorum_heights.get(1).is_some_and(|entry| now - entry.0 > MAX_ROUND_TRIP + MAX_VOTE_DELAY)
        {
            self.quorum_heights.pop_front();
        }
    }

    /// Returns whether the vote that `peer` has not sent yet can still be timely.
    fn is_timely_voter(&self, now: Instant, peer: &Peer, max_round_trip: Duration) -> bool {
        let index = self.quorum_heights.partition_point(|entry| entry.1 <= peer.get_voted_height());
        peer.has_status_within(now, PEAK_LIFETIME)
            && self
                .quorum_heights
                .get(index)
                .is_none_or(|entry| now - entry.0 <= peer.round_trip.min(max_round_trip) + MAX_VOTE_DELAY)
    }

    pub(crate) fn update_agreement(&mut self, now: Instant, peers: &Peers, thresholds: Thresholds) {
        let quorum_height = select_largest(peers.iter().map(Peer::get_voted_height), thresholds.quorum - 1);
        self.record_quorum_height(now, quorum_height.unwrap_or(0));
        // A member can inflate its own round trip, but one of `f + 1` links is to a correct member.
        let round_trips = peers.iter().filter(|peer| peer.has_status_within(now, PEAK_LIFETIME));
        let max_round_trip = select_largest(round_trips.map(|peer| peer.round_trip), thresholds.one_honest)
            .unwrap_or_default();
        let voters = peers.iter().filter(|peer| self.is_timely_voter(now, peer, max_round_trip));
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
        let mut peers = Peers::default();
        peers.members = (1..13).map(ReplicaId::from_index).collect();
        for second in 0..duration_s {
            let now = Instant(0) + Duration::from_secs(second);
            pace.record_cpu_wait(waiting_share);
            for index in 1..13 {
                let peer = &mut peers[ReplicaId::from_index(index)];
                (peer.is_linked, peer.status_received_at) = (true, Some(now));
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

    /// Blocks follow each other every 80 ms. Member 0 is short of CPU, and the last four vote `lag_blocks` late.
    /// The first round trip is that of the others.
    #[test]
    fn late_voters_do_not_stand_in_for_the_slowest_host() {
        for (lag_blocks, round_trips_ms, expected) in [
            (3, [100; 2], Duration::ZERO),
            (8, [100; 2], MAX_PACE),
            (8, [400; 2], Duration::ZERO),
            (30, [400; 2], MAX_PACE),
            (8, [100, 2_000], MAX_PACE),
            (3, [2, 300], Duration::ZERO),
        ] {
            let (mut pace, mut peers) = (Pace::default(), Peers::default());
            peers.members = (1..13).map(ReplicaId::from_index).collect();
            for height in 100..400 {
                let now = Instant(0) + Duration::from_millis(80 * height);
                for index in 1..13 {
                    let peer = &mut peers[ReplicaId::from_index(index)];
                    (peer.is_linked, peer.status_received_at) = (true, Some(now));
                    peer.round_trip = Duration::from_millis(round_trips_ms[usize::from(index >= 9)]);
                    peer.commit_height = height - if index >= 9 { lag_blocks } else { 0 };
                }
                if height % 12 == 0 {
                    pace.record_cpu_wait(0.9);
                }
                pace.update_agreement(now, &peers, Thresholds::from_member_count(13));
            }
            assert_eq!(
                pace.get_min_interval(),
                expected,
                "lag_blocks={lag_blocks}, round_trips_ms={round_trips_ms:?}"
            );
        }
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

    /// The hosts wait 40% of the time at 60 ms, and 20% at 80 ms, at which they expect 60 ms to suffice.
    #[test]
    fn rarely_repeats_a_shortening_that_was_reversed() {
        let (mut pace, mut paces_ms) = (Pace::default(), vec![0]);
        for _ in 0..100 {
            let waiting_share = if paces_ms.last() < Some(&80) { 0.4 } else { 0.2 };
            paces_ms.push(run_seconds(&mut pace, 1, waiting_share, 8, Some(0)));
        }
        assert_eq!(paces_ms[4..].iter().filter(|&&pace_ms| pace_ms != 80).count(), 3, "{paces_ms:?}");
        assert_eq!(run_seconds(&mut pace, 4, 0.05, 8, Some(0)), 0);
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
