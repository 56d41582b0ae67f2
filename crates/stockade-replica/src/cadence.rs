//! Estimates when the leader proposes, so that a batch can be sealed just in time for a block.
//!
//! Rationale: a message otherwise waits up to one block interval for its batch and another for its block. With
//! aligned batches it waits only once, and the batches of all lanes arrive together and share one sync.
//! A wrong estimate costs at most the second wait again.
//! Each block has up to three *slots*. The first has a margin that nearly always suffices. Each later one takes the messages
//! that have arrived since, with a higher risk of a miss: those would otherwise wait for the next block in any case.
//! Memory: one entry per aligned batch that is not proposed yet, which the lane window bounds.

use std::{collections::VecDeque, time::Duration};

use stockade_consensus::get_min_timestamp_step;
use stockade_types::Instant;

use crate::tuning::*;

/// Returns the lateness up to which something that is due once per `interval` is punctual.
pub(crate) fn get_tolerance(interval: Duration) -> Duration {
    interval / INTERVAL_PER_TOLERANCE
}

/// For each slot, one in this many batches misses its block.
const SLOT_BATCHES_PER_MISS: [u32; 3] =
    [BATCHES_PER_MISS, BATCHES_PER_MISS.isqrt(), BATCHES_PER_MISS.isqrt().isqrt()];

/// A time before each block at which the pending messages are sealed.
#[derive(Debug, Default)]
struct Slot {
    /// Covers the jitter of the path and of both event loops. Zero until a proposal has arrived.
    margin: Duration,
    /// The batches that have reached their blocks since one has missed its own.
    hit_count: u32,
    /// The sequence of each batch, and when the proposal that names it should arrive.
    expectations: VecDeque<(u64, Instant)>,
    sealed_at: Instant,
}

impl Slot {
    /// The proposal that was due at `due_us` names the own lane up to `sequence`.
    fn adapt_margin(&mut self, sequence: u64, due_us: i128, interval: Duration, batches_per_miss: u32) {
        let (step, max_margin) = (interval / MARGIN_STEPS, interval - get_tolerance(interval));
        while let Some((_, expected_at)) =
            self.expectations.pop_front_if(|expectation| expectation.0 <= sequence)
        {
            let lateness_us = due_us - i128::from(expected_at.0);
            if lateness_us > (interval + max_margin).as_micros() as i128 {
                // The batch missed several blocks. It was lost, and no margin would have helped.
                self.expectations.clear();
            } else if lateness_us > max_margin.as_micros() as i128 {
                (self.margin, self.hit_count) = ((self.margin + step).min(max_margin), 0);
                // The batches in flight were sealed with the old margin.
                self.expectations.clear();
            } else {
                // The decrements add up to `step * (hit_count / batches_per_miss)^2`.
                self.hit_count = (self.hit_count + 1).min(MARGIN_STEPS * batches_per_miss);
                let decrement = step * 2 * self.hit_count / batches_per_miss.pow(2);
                self.margin = self.margin.saturating_sub(decrement).max(step);
            }
        }
    }
}

/// When the pending messages are sealed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SealTime {
    pub due_at: Instant,
    /// From when the leader owes the batch a block. After a first slot, that is the next first slot.
    pub owed_from: Instant,
    /// The slot's index and margin, if the time is aligned with the leader's blocks.
    slot: Option<(usize, Duration)>,
}

impl SealTime {
    pub fn unaligned(due_at: Instant) -> Self {
        Self { due_at, owed_from: due_at, slot: None }
    }

    /// Makes the seal due at `now`, unless it is already. The leader owes the batch no earlier block.
    pub fn advance_to(&mut self, now: Instant) {
        if now < self.due_at {
            (self.due_at, self.slot) = (now, None);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Cadence {
    slots: [Slot; SLOT_BATCHES_PER_MISS.len()],
    timestamp_ms: u64,
    /// The smallest recent difference between a proposal's arrival and its timestamp.
    offset_us: i128,
    /// The lowest round trip to the leader since the estimate started.
    round_trip: Duration,
    /// Until when the leader is expected to propose once per block interval.
    regular_until: Instant,
}

impl Cadence {
    /// Records that the batch with `sequence` was sealed for `seal_time`.
    pub fn expect_proposal(
        &mut self,
        now: Instant,
        seal_time: SealTime,
        sequence: u64,
        round_trip: Duration,
    ) {
        if let Some((index, margin)) = seal_time.slot.filter(|_| now < self.regular_until) {
            let slot = &mut self.slots[index];
            slot.sealed_at = now;
            slot.expectations.push_back((sequence, now + round_trip + margin));
        }
    }

    /// Adapts the margins, given that the proposals so far name the own lane up to `sequence`.
    ///
    /// A larger margin does not help against a proposal that is late, so only its timestamp counts.
    pub fn observe_proposed_sequence(&mut self, sequence: u64, interval: Duration) {
        let due_us = i128::from(self.timestamp_ms) * 1_000 + self.offset_us;
        for (slot, batches_per_miss) in self.slots.iter_mut().zip(SLOT_BATCHES_PER_MISS) {
            slot.adapt_margin(sequence, due_us, interval, batches_per_miss);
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
        if self.slots[0].margin.is_zero() {
            self.slots.iter_mut().for_each(|slot| slot.margin = tolerance);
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
            // The batches may be in a block that did not arrive, which says nothing about the margins.
            self.slots.iter_mut().for_each(|slot| slot.expectations.clear());
            now
        };
    }

    /// Returns the next time at which a batch just reaches a block, if the leader is regular.
    pub fn find_slot(&self, now: Instant, round_trip: Duration, interval: Duration) -> Option<SealTime> {
        let deadline_us =
            i128::from(self.timestamp_ms) * 1_000 + self.offset_us - round_trip.as_micros() as i128;
        let (step, mut max_margin) = (interval / MARGIN_STEPS, interval);
        let seal_times = self.slots.iter().enumerate().map_while(|(index, slot)| {
            // Without jitter, the first margin leaves no time for another slot.
            let margin = (max_margin >= step).then(|| slot.margin.min(max_margin))?;
            max_margin = margin.saturating_sub(step);
            let earliest = now.max(slot.sealed_at + interval / 2);
            let wait_us = deadline_us - margin.as_micros() as i128 - i128::from(earliest.0);
            let wait = Duration::from_micros(wait_us.rem_euclid(interval.as_micros() as i128) as u64);
            let due_at = earliest + wait;
            let owed_from = match index {
                0 => due_at,
                _ => due_at + (interval + margin).saturating_sub(self.slots[0].margin),
            };
            Some(SealTime { due_at, owed_from, slot: Some((index, margin)) })
        });
        seal_times.min_by_key(|seal_time| seal_time.due_at).filter(|_| now < self.regular_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    fn expect_in_first_slot(cadence: &mut Cadence, now: Instant, sequence: u64) {
        let seal_time = SealTime { slot: Some((0, cadence.slots[0].margin)), ..SealTime::unaligned(now) };
        cadence.expect_proposal(now, seal_time, sequence, ROUND_TRIP);
    }

    /// Returns the slot's position within the interval after 500 blocks, of which the last 400 are 35 ms late.
    fn get_slot_phase_ms(final_round_trip: Duration) -> u64 {
        let (mut cadence, mut now) = (Cadence::default(), Instant(0));
        for index in 0..500 {
            let (delay_ms, round_trip) = if index < 100 { (0, ROUND_TRIP) } else { (35, final_round_trip) };
            let timestamp_ms = 1_000 + 40 * index;
            expect_in_first_slot(&mut cadence, Instant((timestamp_ms - 59) * 1_000), index);
            now = Instant((timestamp_ms + 50 + delay_ms) * 1_000);
            cadence.observe_proposal(now, timestamp_ms, round_trip, INTERVAL);
            if final_round_trip == ROUND_TRIP {
                cadence.observe_proposed_sequence(index, INTERVAL);
            }
        }
        let SealTime { due_at, slot, .. } = cadence.find_slot(now, final_round_trip, INTERVAL).unwrap();
        (due_at + slot.unwrap().1).0 / 1_000 % 40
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
                    expect_in_first_slot(&mut cadence, now + INTERVAL / 4, 1);
                }
            }
            cadence.slots[0].margin.as_millis()
        };
        assert_eq!([1, 2, 12].map(measure_margin), [12, 10, 10]);
    }

    /// A constant decrement with the same rate of misses needs 2,800 blocks, or two minutes.
    #[test]
    fn margin_keeps_a_step_for_200_batches_and_loses_its_maximum_within_800() {
        let mut cadence = Cadence::default();
        cadence.slots[0].margin = INTERVAL - get_tolerance(INTERVAL);
        let margins_ms = [0..200, 200..800].map(|indexes| {
            for index in indexes {
                let now = Instant((1_050 + 40 * index) * 1_000);
                cadence.observe_proposal(now, 1_000 + 40 * index, ROUND_TRIP, INTERVAL);
                cadence.observe_proposed_sequence(index, INTERVAL);
                expect_in_first_slot(&mut cadence, now, index + 1);
            }
            cadence.slots[0].margin.as_millis()
        });
        assert_eq!(margins_ms, [28, 2]);
    }

    /// Returns the mean wait of 4,000 blocks' messages for their block beyond half an interval, and the share of the batches
    /// that miss the block that they are owed. A batch is delayed by 3 ms and an exponential time with a mean of 3 ms.
    fn measure_excess_wait_us() -> (u64, f64) {
        let (mut cadence, mut random) = (Cadence::default(), fastrand::Rng::with_seed(1));
        // The timestamp of the block that orders each batch. Block times are multiples of 40 ms.
        let mut block_times_us = vec![0];
        let (mut sealed_at, mut wait_sum, mut miss_count) = (Instant(1_000_000), 0, 0);
        for timestamp_ms in (1_000..161_000).step_by(40) {
            let mut now = Instant((timestamp_ms + 50) * 1_000);
            cadence.observe_proposal(now, timestamp_ms, ROUND_TRIP, INTERVAL);
            let sequence = block_times_us.partition_point(|&time_us| time_us <= timestamp_ms * 1_000) - 1;
            cadence.observe_proposed_sequence(sequence as u64, INTERVAL);
            let next_proposal_at = now + INTERVAL;
            while let Some(seal_time) =
                cadence.find_slot(now, ROUND_TRIP, INTERVAL).filter(|time| time.due_at < next_proposal_at)
            {
                now = seal_time.due_at;
                cadence.expect_proposal(now, seal_time, block_times_us.len() as u64, ROUND_TRIP);
                let arrival_us = now.0 + 53_000 + (-3_000.0 * (1.0 - random.f64()).ln()) as u64;
                let block_us =
                    arrival_us.next_multiple_of(40_000).max(block_times_us[block_times_us.len() - 1]);
                block_times_us.push(block_us);
                miss_count += u32::from(block_us > seal_time.owed_from.0 + 50_000 + 39_000);
                wait_sum += (now.0 - sealed_at.0) * (block_us - 50_000 - (now.0 + sealed_at.0) / 2);
                sealed_at = now;
            }
        }
        (wait_sum / (sealed_at.0 - 1_000_000) - 20_000, f64::from(miss_count) / block_times_us.len() as f64)
    }

    /// One slot needs a margin of 19 ms for that share of misses.
    #[test]
    fn later_slots_bring_the_wait_near_the_mean_delay_and_are_owed_no_earlier_block() {
        let (excess_us, miss_share) = measure_excess_wait_us();
        assert!(excess_us < 11_000 && miss_share < 0.005, "excess_us={excess_us}, miss_share={miss_share}");
    }

    /// A batch must leave one one-way delay before the timestamp, which is a multiple of the interval.
    #[test]
    fn follows_a_longer_route_but_not_a_leader_that_delays_its_proposals() {
        assert_eq!(get_slot_phase_ms(ROUND_TRIP), 80 - 50);
        assert_eq!(get_slot_phase_ms(Duration::from_millis(170)), 120 - 85);
    }
}
