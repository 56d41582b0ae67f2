//! Tells new, late, duplicate and lost packets of one sequence apart.
//!
//! Invariant: a number is [`Novelty::New`] at most once, and counts as lost at most once, after it was missing for
//! the [`ReorderingWindow`]. That is zero on a path that keeps the order, so a loss there is known at once.
//! Memory: [`MAX_GAP_COUNT`] entries.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::pacing::MIN_ROUND;

/// Admits any order of the packets of the largest slice.
const MAX_GAP_COUNT: usize = 1024;
/// At least the memory of [`Arrivals`], with half-filled nodes.
pub(crate) const MAX_ARRIVALS_BYTES: usize = MAX_GAP_COUNT * 80;
/// A packet that is overtaken for longer is [`Novelty::Expired`].
const MAX_GAP_AGE: Duration = Duration::from_secs(1);
/// The reordering window covers the packets of two periods.
const LATENESS_PERIOD: Duration = Duration::from_secs(10);
/// The longest observed lateness underestimates the next one.
const LATENESS_FACTOR: u32 = 2;

/// How long a link waits for an overtaken packet. As in RFC 8985, that is at most the round trip, in which a
/// retransmission would arrive.
pub(crate) struct ReorderingWindow {
    /// The longest lateness of each period, newest first.
    period_lateness: [Duration; 2],
    period_end: Instant,
    max_duration: Duration,
}

impl ReorderingWindow {
    pub fn new(now: Instant) -> Self {
        Self { period_lateness: Default::default(), period_end: now, max_duration: MIN_ROUND }
    }

    pub fn get_duration(&self) -> Duration {
        (LATENESS_FACTOR * self.period_lateness[0].max(self.period_lateness[1])).min(self.max_duration)
    }

    pub fn update_bounds(&mut self, rtt: Duration, now: Instant) {
        self.max_duration = rtt.clamp(MIN_ROUND, MAX_GAP_AGE);
        if now >= self.period_end {
            self.period_lateness = [Duration::ZERO, self.period_lateness[0]];
            self.period_end = now + LATENESS_PERIOD;
        }
    }

    fn record_lateness(&mut self, lateness: Duration) {
        self.period_lateness[0] = self.period_lateness[0].max(lateness);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Novelty {
    New,
    Duplicate,
    /// Too old to tell.
    Expired,
}

/// Consecutive missing numbers.
#[derive(Clone, Copy)]
struct Gap {
    end_number: u64,
    /// When the first packet with a higher number arrived.
    overtaken_at: Instant,
}

#[derive(Default)]
pub(crate) struct Arrivals {
    /// By first number.
    gaps: BTreeMap<u64, Gap>,
    /// The gaps below it were removed.
    first_tracked_number: u64,
    /// The gaps below it count as lost.
    first_awaited_number: u64,
    /// One above the highest recorded number.
    next_number: u64,
    lost_count: u64,
}

impl Arrivals {
    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    /// Never decreases, although a packet can arrive after it counted as lost.
    pub fn get_lost_count(&self) -> u64 {
        self.lost_count
    }

    fn find_gap(&self, number: u64) -> Option<(u64, Gap)> {
        let (first_number, gap) = self.gaps.range(..=number).next_back()?;
        (number < gap.end_number).then_some((*first_number, *gap))
    }

    pub fn classify_number(&self, number: u64) -> Novelty {
        if number >= self.next_number || self.find_gap(number).is_some() {
            Novelty::New
        } else if number < self.first_tracked_number {
            Novelty::Expired
        } else {
            Novelty::Duplicate
        }
    }

    /// Returns the lowest missing number that does not count as lost yet, and when it was overtaken.
    pub fn find_awaited_number(&self) -> Option<(u64, Instant)> {
        let (first_number, gap) = self.gaps.range(self.first_awaited_number..).next()?;
        Some((*first_number, gap.overtaken_at))
    }

    /// Records the arrival of `number`, and in `window` its lateness. Only a new number has an effect.
    pub fn record_number(&mut self, number: u64, arrived_at: Instant, window: &mut ReorderingWindow) {
        if number >= self.next_number {
            if number > self.next_number {
                self.gaps.insert(self.next_number, Gap { end_number: number, overtaken_at: arrived_at });
            }
            self.next_number = number + 1;
        } else if let Some((first_number, gap)) = self.find_gap(number) {
            window.record_lateness(arrived_at.saturating_duration_since(gap.overtaken_at));
            self.gaps.remove(&first_number);
            for (first_number, end_number) in [(first_number, number), (number + 1, gap.end_number)] {
                if first_number < end_number {
                    self.gaps.insert(first_number, Gap { end_number, ..gap });
                }
            }
        }
        self.expire_gaps(arrived_at, window);
    }

    /// Counts the numbers that were missing for `window` as lost. All packets up to `read_until` must be recorded.
    pub fn expire_gaps(&mut self, read_until: Instant, window: &ReorderingWindow) {
        while self.find_awaited_number().is_some_and(|(_, time)| time + window.get_duration() <= read_until) {
            self.declare_first_gap_lost();
        }
        while let Some((&first_number, &gap)) = self.gaps.first_key_value()
            && (self.gaps.len() > MAX_GAP_COUNT || gap.overtaken_at + MAX_GAP_AGE < read_until)
        {
            if first_number >= self.first_awaited_number {
                self.declare_first_gap_lost();
            }
            self.gaps.remove(&first_number);
            self.first_tracked_number = gap.end_number;
        }
    }

    /// Stops waiting for the gap at [`Self::find_awaited_number`].
    pub fn declare_first_gap_lost(&mut self) {
        if let Some((first_number, gap)) = self.gaps.range(self.first_awaited_number..).next() {
            self.lost_count += gap.end_number - first_number;
            self.first_awaited_number = gap.end_number;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_is_lost_at_once_until_a_late_packet_was_seen_and_again_two_periods_later() {
        let start = Instant::now();
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        let (mut arrivals, mut window) = (Arrivals::default(), ReorderingWindow::new(start));
        let mut record = |number, time_ms| {
            window.update_bounds(Duration::from_millis(100), get_time(time_ms));
            arrivals.record_number(number, get_time(time_ms), &mut window);
            arrivals.get_lost_count()
        };
        assert_eq!([record(1, 0), record(0, 10)], [1, 1]);
        assert_eq!([record(5, 20), record(3, 25), record(6, 39), record(7, 40)], [1, 1, 1, 3]);
        assert_eq!([record(9, 10_000), record(11, 20_000)], [3, 5]);
    }

    #[test]
    fn gaps_beyond_the_limit_are_lost_and_their_numbers_are_never_new() {
        let now = Instant::now();
        let (mut arrivals, mut window) = (Arrivals::default(), ReorderingWindow::new(now));
        window.record_lateness(Duration::from_millis(10));
        (0..3000).for_each(|index| arrivals.record_number(2 * index + 1, now, &mut window));
        assert_eq!((arrivals.gaps.len(), arrivals.get_lost_count()), (MAX_GAP_COUNT, 3000 - 1024));
        let novelties = [0, 1, 5997, 5998].map(|number| arrivals.classify_number(number));
        assert_eq!(novelties, [Novelty::Expired, Novelty::Expired, Novelty::Duplicate, Novelty::New]);
    }
}
