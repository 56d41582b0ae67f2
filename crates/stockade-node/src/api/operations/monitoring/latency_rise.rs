//! Finds the seconds in which the latency rose, and the stage that explains each. No I/O.
//!
//! Memory: [`MAX_HISTORY`] samples.

use std::collections::VecDeque;

use crate::latency::StageMaxima;

/// A higher latency becomes the normal one after half of this many seconds with messages.
const MAX_HISTORY: usize = 600;
const MIN_HISTORY: usize = 5;
/// A rise exceeds the median by this factor and margin for this many seconds: the promised bound, or one large spike.
const THRESHOLDS: [(f64, f64, usize); 2] = [(1.2, 10.0, 3), (2.0, 100.0, 1)];
/// A vote waits for the sync in progress and then for its own. On a slow disk the reservations run out, so that applies to
/// two votes.
const MAX_SYNCS_PER_MESSAGE: f64 = 4.0;
/// The name and the description of each element of [`LatencySample::stages_ms`].
const STAGES: [(&str, &str); 4] = [
    ("admission", "the admission at this replica and its service"),
    ("to_leader", "the transfer to the leader and the wait for its proposal"),
    ("voting", "the votes of a quorum"),
    ("sync", "this replica's disk"),
];

#[derive(Clone, Copy)]
struct LatencySample {
    p99_ms: f64,
    stages_ms: [f64; STAGES.len()],
}

#[derive(Clone, Debug)]
pub struct LatencyRise {
    pub latency_ms: f64,
    pub(crate) median_ms: f64,
    pub stage_name: &'static str,
    pub(crate) stage_description: &'static str,
    pub(crate) stage_growth_ms: f64,
}

#[derive(Default)]
pub struct RiseDetector {
    history: VecDeque<LatencySample>,
}

impl RiseDetector {
    fn compute_median(&self, get_value: impl Fn(&LatencySample) -> f64) -> f64 {
        let mut values: Vec<_> = self.history.iter().map(get_value).collect();
        *values.select_nth_unstable_by(self.history.len() / 2, f64::total_cmp).1
    }

    /// Adds a second in which messages were saved.
    pub fn add_sample(&mut self, p99_ms: f64, maxima: StageMaxima) -> Option<LatencyRise> {
        let StageMaxima { admission_ms, to_leader_ms, ordering_ms, sync_ms } = maxima;
        let stages_ms = [admission_ms, to_leader_ms, (ordering_ms - to_leader_ms).max(0.0), sync_ms];
        if self.history.len() == MAX_HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(LatencySample { p99_ms, stages_ms });
        let median_ms = self.compute_median(|sample| sample.p99_ms);
        let has_risen = THRESHOLDS.iter().any(|&(factor, margin_ms, second_count)| {
            let mut newest = self.history.iter().rev().take(second_count);
            self.history.len() >= MIN_HISTORY + second_count
                && newest.all(|sample| sample.p99_ms > factor * median_ms + margin_ms)
        });
        if !has_risen {
            return None;
        }
        let growths_ms: [f64; STAGES.len()] = std::array::from_fn(|index| {
            stages_ms[index] - self.compute_median(|sample| sample.stages_ms[index])
        });
        // The other stages include the syncs, so the disk is named once its syncs can explain the rise.
        let sync_index = STAGES.len() - 1;
        let index = match MAX_SYNCS_PER_MESSAGE * growths_ms[sync_index] >= p99_ms - median_ms {
            true => sync_index,
            false => {
                (0..sync_index).max_by(|&left, &right| growths_ms[left].total_cmp(&growths_ms[right]))?
            }
        };
        let ((stage_name, stage_description), stage_growth_ms) = (STAGES[index], growths_ms[index]);
        Some(LatencyRise { latency_ms: p99_ms, median_ms, stage_name, stage_description, stage_growth_ms })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the stage that is named for each second with `extra_ms`, after a minute at 300 ms.
    fn list_stages(extra_ms: &[[f64; 4]]) -> Vec<Option<&'static str>> {
        let mut detector = RiseDetector::default();
        let mut add_second = |&[admission_ms, to_leader_ms, voting_ms, sync_ms]: &[f64; 4]| {
            let ordering_ms = 300.0 + to_leader_ms + voting_ms;
            let maxima =
                StageMaxima { admission_ms, to_leader_ms: 140.0 + to_leader_ms, ordering_ms, sync_ms };
            detector.add_sample(ordering_ms + admission_ms, maxima).map(|rise| rise.stage_name)
        };
        assert!([[0.0; 4]; 60].iter().filter_map(&mut add_second).next().is_none());
        extra_ms.iter().map(add_second).collect()
    }

    #[test]
    fn names_the_stage_of_a_lasting_rise_or_of_one_spike() {
        assert_eq!(list_stages(&[[0.0, 80.0, 5.0, 1.0]; 3]), [None, None, Some("to_leader")]);
        assert_eq!(list_stages(&[[0.0, 40.0, 0.0, 0.0]; 3]), [None; 3]);
        let spikes = [[900.0, 0.0, 0.0, 0.0], [0.0, 10.0, 900.0, 5.0], [0.0, 300.0, 600.0, 500.0]];
        assert_eq!(list_stages(&spikes), ["admission", "voting", "sync"].map(Some));
    }

    #[test]
    fn names_the_disk_if_a_message_waits_for_several_slow_syncs() {
        let spikes = [[0.0, 130.0, 280.0, 160.0], [0.0, 130.0, 280.0, 60.0]];
        assert_eq!(list_stages(&spikes), ["sync", "voting"].map(Some));
    }

    /// No stage has the wait of a message that is delivered before the stalled service has admitted it.
    #[test]
    #[should_panic(expected = "the unchanged votes are named")]
    fn does_not_blame_the_votes_for_a_rise_that_they_do_not_explain() {
        let mut detector = RiseDetector::default();
        let mut add_second = |p99_ms| {
            let maxima =
                StageMaxima { admission_ms: 0.0, to_leader_ms: 20.0, ordering_ms: 56.0, sync_ms: 1.0 };
            detector.add_sample(p99_ms, maxima).map(|rise| rise.stage_name)
        };
        (0..60).for_each(|_| assert_eq!(add_second(56.0), None));
        assert_ne!(add_second(1049.0), Some("voting"), "the unchanged votes are named");
    }
}
