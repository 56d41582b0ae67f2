//! Estimates when the leader proposes, so that a batch can be sealed just in time for a block.
//!
//! Rationale: a message otherwise waits up to one block interval for its batch and another for its block. With
//! aligned batches it waits only once, and the batches of all lanes arrive together and share one sync.
//! A wrong estimate costs at most the second wait again.
//! Memory: one entry per aligned batch that is not proposed yet, which the lane window bounds.

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::get_min_timestamp_step;
use stockade_types::Instant;

use crate::tuning::*;

/// Returns the lateness up to which something that is due once per `interval` is punctual.
pub(crate) fn get_tolerance(interval: Duration) -> Duration {
    interval / INTERVAL_PER_TOLERANCE
}

#[derive(Debug, Default)]
pub(crate) struct Cadence {
    /// Covers the jitter of the path and of both event loops. Zero until a proposal has arrived.
    margin: Duration,
    /// The aligned batches that have reached their blocks since one has missed its own.
    hit_count: u32,
    /// The sequence of each aligned batch, and when the proposal that names it should arrive.
    expectations: VecDeque<(u64, Instant)>,
    timestamp_ms: u64,
    /// The smallest recent difference between a proposal's arrival and its timestamp.
    offset_us: i128,
    /// The lowest round trip to the leader since the estimate started.
    round_trip: Duration,
    /// Until when the leader is expected to propose once per block interval.
    regular_until: Instant,
}

impl Cadence {
    pub fn expect_proposal(&mut self, now: Instant, sequence: u64, round_trip: Duration) {
        if now < self.regular_until {
            self.expectations.push_back((sequence, now + round_trip + self.margin));
        }
    }

    /// Adapts the margin, given that the proposals so far name the own lane up to `sequence`.
    ///
    /// A larger margin does not help against a proposal that is late, so only its timestamp counts.
    pub fn observe_proposed_sequence(&mut self, sequence: u64, interval: Duration) {
        let due_us = i128::from(self.timestamp_ms) * 1_000 + self.offset_us;
        while let Some((_, expected_at)) =
            self.expectations.pop_front_if(|expectation| expectation.0 <= sequence)
        {
            let (step, max_margin) = (interval / MARGIN_STEPS, interval - get_tolerance(interval));
            let lateness_us = due_us - i128::from(expected_at.0);
            if lateness_us > (interval + max_margin).as_micros() as i128 {
                // The batch missed several blocks. It was lost, and no margin would have helped.
                self.expectations.clear();
            } else if lateness_us > max_margin.as_micros() as i128 {
                (self.margin, self.hit_count) = ((self.margin + step).min(max_margin), 0);
                // The batches in flight were sealed with the old margin.
                self.expectations.clear();
            } else {
                // The decrements add up to `step * (hit_count / BATCHES_PER_MISS)^2`.
                self.hit_count = (self.hit_count + 1).min(MARGIN_STEPS * BATCHES_PER_MISS);
                let decrement = step * 2 * self.hit_count / BATCHES_PER_MISS.pow(2);
                self.margin = self.margin.saturating_sub(decrement).max(step);
            }
        }
    }

    /// `round_trip` is that to the leader, without queueing.
    pub fn observe_proposal(
        &mut self,
        now: Instant,
        timestamp_ms: u64,
        round_trip: Duration,
        interval: Duration,
    ) {
        let step_ms = timestamp_ms.wrapping_sub(self.timestamp_ms);
        let offset_us = i128::from(now.0) - i128::from(timestamp_ms) * 1_000;
        let (lateness_us, tolerance) = (offset_us - self.offset_us, get_tolerance(interval));
        if self.margin.is_zero() {
            self.margin = tolerance;
        }
        // At the least step, block time is losing a lead, so it does not show when the leader proposed.
        let is_continuous = now < self.regular_until
            && lateness_us < (CADENCE_INTERVALS * interval).as_micros() as i128
            && round_trip < self.round_trip + tolerance
            && step_ms > get_min_timestamp_step(interval.as_millis() as u64);
        if !is_continuous {
            (self.offset_us, self.round_trip) = (offset_us, round_trip);
        } else if lateness_us < tolerance.as_micros() as i128 {
            self.offset_us += lateness_us.min(OFFSET_RISE_US);
            self.round_trip = self.round_trip.min(round_trip);
        }
        self.timestamp_ms = timestamp_ms;
        self.regular_until = if Duration::from_millis(step_ms) < interval + tolerance {
            now + CADENCE_INTERVALS * interval
        } else {
            // The batches may be in a block that did not arrive, which says nothing about the margin.
            self.expectations.clear();
            now
        };
    }

    /// Returns the first time from `earliest` on at which a batch just reaches a block, if the leader is regular.
    pub fn find_slot(
        &self,
        now: Instant,
        earliest: Instant,
        round_trip: Duration,
        interval: Duration,
    ) -> Option<Instant> {
        let slot_us = i128::from(self.timestamp_ms) * 1_000 + self.offset_us
            - (round_trip + self.margin).as_micros() as i128;
        let wait_us = (slot_us - i128::from(earliest.0)).rem_euclid(interval.as_micros() as i128);
        (now < self.regular_until).then(|| earliest + Duration::from_micros(wait_us as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Returns the slot's position within the interval after 500 blocks, of which the last 400 are 35 ms late.
    fn get_slot_phase_ms(final_round_trip: Duration) -> u64 {
        let (mut cadence, mut now) = (Cadence::default(), Instant(0));
        for index in 0..500 {
            let (delay_ms, round_trip) = if index < 100 { (0, ROUND_TRIP) } else { (35, final_round_trip) };
            let timestamp_ms = 1_000 + 40 * index;
            cadence.expect_proposal(Instant((timestamp_ms - 59) * 1_000), index, ROUND_TRIP);
            now = Instant((timestamp_ms + 50 + delay_ms) * 1_000);
            cadence.observe_proposal(now, timestamp_ms, round_trip, INTERVAL);
            if final_round_trip == ROUND_TRIP {
                cadence.observe_proposed_sequence(index, INTERVAL);
            }
        }
        (cadence.find_slot(now, now, final_round_trip, INTERVAL).unwrap() + cadence.margin).0 / 1_000 % 40
    }

    #[test]
    fn margin_grows_for_a_batch_that_misses_one_block_and_not_for_an_outage() {
        let measure_margin = |missed_count: u64| {
            let mut cadence = Cadence::default();
            for index in 0..20 {
                let now = Instant((1_050 + 40 * index) * 1_000);
                cadence.observe_proposal(now, 1_000 + 40 * index, ROUND_TRIP, INTERVAL);
                cadence.observe_proposed_sequence(u64::from(index >= 5 + missed_count), INTERVAL);
                if index == 2 {
                    // It is due with block 5.
                    cadence.expect_proposal(now + INTERVAL / 4, 1, ROUND_TRIP);
                }
            }
            cadence.margin.as_millis()
        };
        assert_eq!([1, 2, 12].map(measure_margin), [12, 10, 10]);
    }

    /// A constant decrement with the same rate of misses needs 2,800 blocks, or two minutes.
    #[test]
    fn margin_keeps_a_step_for_200_batches_and_loses_its_maximum_within_800() {
        let mut cadence = Cadence { margin: INTERVAL - get_tolerance(INTERVAL), ..Cadence::default() };
        let margins_ms = [0..200, 200..800].map(|indexes| {
            for index in indexes {
                let now = Instant((1_050 + 40 * index) * 1_000);
                cadence.observe_proposal(now, 1_000 + 40 * index, ROUND_TRIP, INTERVAL);
                cadence.observe_proposed_sequence(index, INTERVAL);
                cadence.expect_proposal(now, index + 1, ROUND_TRIP);
            }
            cadence.margin.as_millis()
        });
        assert_eq!(margins_ms, [28, 2]);
    }

    /// A batch must leave one one-way delay before the timestamp, which is a multiple of the interval.
    #[test]
    fn follows_a_longer_route_but_not_a_leader_that_delays_its_proposals() {
        assert_eq!(get_slot_phase_ms(ROUND_TRIP), 80 - 50);
        assert_eq!(get_slot_phase_ms(Duration::from_millis(170)), 120 - 85);
    }
}
