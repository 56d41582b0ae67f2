//! A mergeable histogram of durations, in which an event that never completed counts as infinite.
//!
//! Invariant: a quantile is at most 0.8% above the exact value and never below it.
//! Memory: 1 KiB per doubling of the largest value.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub struct DurationHistogram {
    microseconds: hdrhistogram::Histogram<u64>,
    infinite_count: u64,
}

/// The encoding: the infinite count, and for each occupied bucket its distance from the previous one and its count.
#[derive(Serialize, Deserialize)]
struct SparseHistogram(u64, Vec<(u64, u64)>);

impl Default for DurationHistogram {
    fn default() -> Self {
        let microseconds = hdrhistogram::Histogram::new(2).expect("2 significant digits are supported");
        Self { microseconds, infinite_count: 0 }
    }
}

impl DurationHistogram {
    pub fn record_us(&mut self, duration_us: u64) {
        self.record_bucket(duration_us, 1);
    }

    pub fn record_infinite(&mut self) {
        self.infinite_count += 1;
    }

    fn record_bucket(&mut self, duration_us: u64, count: u64) {
        if self.microseconds.record_n(duration_us, count).is_err() {
            self.infinite_count += count;
        }
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.infinite_count += other.infinite_count;
        self.microseconds.add(&other.microseconds).expect("the histogram resizes itself");
    }

    pub fn get_finite_count(&self) -> u64 {
        self.microseconds.len()
    }

    pub fn get_count(&self) -> u64 {
        self.microseconds.len() + self.infinite_count
    }

    /// Counts the infinite values too.
    pub fn count_above_ms(&self, limit_ms: f64) -> u64 {
        let buckets = self.microseconds.iter_recorded();
        let above = buckets.filter(|bucket| bucket.value_iterated_to() as f64 / 1000.0 > limit_ms);
        above.map(|bucket| bucket.count_at_value()).sum::<u64>() + self.infinite_count
    }

    /// Returns 0 for an empty histogram, and infinity if the quantile falls among the infinite values.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.get_value_ms((quantile * self.get_count() as f64).ceil() as u64)
    }

    /// Like [`Self::get_quantile_ms`], over the events that completed.
    pub fn get_finite_quantile_ms(&self, quantile: f64) -> f64 {
        self.get_value_ms((quantile * self.get_finite_count() as f64).ceil() as u64)
    }

    /// `rank` counts from 1.
    fn get_value_ms(&self, rank: u64) -> f64 {
        let mut remaining_count = rank;
        if remaining_count == 0 {
            return 0.0;
        }
        for bucket in self.microseconds.iter_recorded() {
            remaining_count = remaining_count.saturating_sub(bucket.count_at_value());
            if remaining_count == 0 {
                return bucket.value_iterated_to() as f64 / 1000.0;
            }
        }
        f64::INFINITY
    }
}

impl From<DurationHistogram> for SparseHistogram {
    fn from(histogram: DurationHistogram) -> Self {
        let mut previous_us = 0;
        let buckets = histogram.microseconds.iter_recorded().map(|bucket| {
            let value_us = bucket.value_iterated_to();
            (value_us - std::mem::replace(&mut previous_us, value_us), bucket.count_at_value())
        });
        Self(histogram.infinite_count, buckets.collect())
    }
}

impl From<SparseHistogram> for DurationHistogram {
    fn from(SparseHistogram(infinite_count, buckets): SparseHistogram) -> Self {
        let (mut histogram, mut value_us) = (Self { infinite_count, ..Self::default() }, 0u64);
        for (distance_us, count) in buckets {
            value_us = value_us.saturating_add(distance_us);
            histogram.record_bucket(value_us, count);
        }
        histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_unfinished_events_as_infinite_after_encoding() {
        let mut histogram = DurationHistogram::default();
        (1..=98).for_each(|index| histogram.record_us(index * 10_000));
        (0..2).for_each(|_| histogram.record_infinite());
        let decoded: DurationHistogram =
            serde_json::from_str(&serde_json::to_string(&histogram).unwrap()).unwrap();
        assert!((500.0..504.0).contains(&decoded.get_quantile_ms(0.5)));
        assert_eq!(decoded.get_quantile_ms(0.98), histogram.get_quantile_ms(0.98));
        assert_eq!(decoded.get_quantile_ms(0.99), f64::INFINITY);
    }
}
