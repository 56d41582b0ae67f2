//! What to offer, and when.

use std::time::Duration;

use rand::{
    SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::SmallRng,
    seq::SliceRandom,
};
use stockade_types::{MemberSet, ReplicaId};

/// One entry of a schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledMessage {
    /// Time since the start of the load.
    pub offset: Duration,
    /// The preferred entry replica; `None` lets the client choose.
    pub entry: Option<ReplicaId>,
    /// The size of a payload.
    pub payload_bytes: usize,
    /// Further replicas that get the same message at once.
    pub duplicate_count: u8,
}

/// Evenly spaced messages of one size.
#[derive(Clone, Copy, Debug)]
pub struct ConstantLoad {
    /// A value that is not positive and finite gives an empty schedule.
    pub rate_per_s: f64,
    /// [`Duration::MAX`] runs until the load is stopped.
    pub duration: Duration,
    /// The size of a payload.
    pub payload_bytes: usize,
    /// The entry replica of rank `k` gets a share proportional to `k` to the power of minus this value, so 0 is
    /// uniform. With `None` the client chooses.
    pub zipf_exponent: Option<f64>,
    /// Determines the replicas' ranks and each message's entry replica.
    pub seed: u64,
}

impl ConstantLoad {
    /// Returns the schedule for a group of `members`.
    pub fn into_schedule(
        self,
        members: MemberSet,
    ) -> impl Iterator<Item = ScheduledMessage> + Send + 'static {
        let mut random = SmallRng::seed_from_u64(self.seed);
        let mut ranked: Vec<_> = members.iter().collect();
        ranked.shuffle(&mut random);
        let ranks = self.zipf_exponent.and_then(|exponent| {
            WeightedIndex::new((1..=ranked.len()).map(|rank| (rank as f64).powf(-exponent))).ok()
        });
        let is_valid_rate = self.rate_per_s.is_finite() && self.rate_per_s > 0.0;
        (0_u64..)
            .map_while(move |sequence| Duration::try_from_secs_f64(sequence as f64 / self.rate_per_s).ok())
            .take_while(move |&offset| is_valid_rate && offset < self.duration)
            .map(move |offset| ScheduledMessage {
                offset,
                entry: ranks.as_ref().map(|ranks| ranked[ranks.sample(&mut random)]),
                payload_bytes: self.payload_bytes,
                duplicate_count: 0,
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_has_the_rate_and_the_skew() {
        let duration = Duration::from_secs(10);
        let load = ConstantLoad {
            rate_per_s: 2500.0,
            duration,
            payload_bytes: 1,
            zipf_exponent: Some(1.0),
            seed: 7,
        };
        let mut counts = [0_u32; 4];
        for scheduled in load.into_schedule((0..4).map(ReplicaId::from_index).collect()) {
            counts[scheduled.entry.unwrap().to_index()] += 1;
        }
        counts.sort_unstable();
        assert_eq!(counts.iter().sum::<u32>(), 25_000);
        for (count, expected) in counts.into_iter().zip([3000, 4000, 6000, 12_000]) {
            assert!(count.abs_diff(expected) < 300, "counts {counts:?}");
        }
        assert_eq!(ConstantLoad { rate_per_s: -1.0, ..load }.into_schedule(MemberSet::EMPTY).count(), 0);
    }
}
