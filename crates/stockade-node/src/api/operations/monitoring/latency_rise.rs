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
/// A stage is named only if this multiple of its growth covers the rise. A vote waits for the sync in progress and then for
/// its own, and on a slow disk the reservations run out, so that applies to two votes. A message also crosses the links
/// several times.
const MAX_RISE_PER_GROWTH: f64 = 4.0;
/// The name and the description of each element of [`LatencySample::stages_ms`].
const STAGES: [(&str, &str); 6] = [
    ("pause", "this replica was paused for"),
    ("sync", "this replica's disk took"),
    ("network", "the median round trip of this replica's links took"),
    ("admission", "the admission at this replica and its service took"),
    ("to_leader", "the transfer to the leader and the wait for its proposal took"),
    ("voting", "the votes of a quorum took"),
];
/// The stages from this index on follow each other, and include the earlier ones.
const FIRST_SEQUENTIAL_STAGE: usize = 3;

/// The delays of this host that affect every stage.
#[derive(Clone, Copy, Default)]
pub struct HostDelays {
    /// The length of a pause that can have delayed the sample's messages.
    pub pause_ms: f64,
    /// The median over the links. A slow uplink raises it, and a slow leader does not.
    pub round_trip_ms: f64,
}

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
    pub(crate) explanation: String,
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
    pub fn add_sample(&mut self, p99_ms: f64, maxima: StageMaxima, host: HostDelays) -> Option<LatencyRise> {
        let StageMaxima { admission_ms, to_leader_ms, ordering_ms, sync_ms } = maxima;
        let (HostDelays { pause_ms, round_trip_ms }, voting_ms) =
            (host, (ordering_ms - to_leader_ms).max(0.0));
        let stages_ms = [pause_ms, sync_ms, round_trip_ms, admission_ms, to_leader_ms, voting_ms];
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
        let is_sufficient = |index: &usize| MAX_RISE_PER_GROWTH * growths_ms[*index] >= p99_ms - median_ms;
        let largest_index = (FIRST_SEQUENTIAL_STAGE..STAGES.len())
            .max_by(|&left, &right| growths_ms[left].total_cmp(&growths_ms[right]));
        let index = (0..FIRST_SEQUENTIAL_STAGE).chain(largest_index).find(is_sufficient);
        let (stage_name, explanation) = match index.map(|index| (STAGES[index], growths_ms[index])) {
            None => ("unknown", "no measured stage explains that".into()),
            Some(((name @ "pause", text), _)) => (name, format!("{text} {pause_ms:.0} ms")),
            // A stage's figure is its maximum, which can belong to a message beyond the p99 or to one that timed out.
            Some(((name, text), growth_ms)) => {
                (name, format!("{text} {:.0} ms longer", growth_ms.min(p99_ms - median_ms)))
            }
        };
        Some(LatencyRise { latency_ms: p99_ms, median_ms, stage_name, explanation })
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
            detector
                .add_sample(ordering_ms + admission_ms, maxima, HostDelays::default())
                .map(|rise| rise.stage_name)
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

    #[test]
    fn names_a_pause_and_slow_links_and_states_no_growth_above_the_rise() {
        let explain_rise = |pause_ms, round_trip_ms| {
            let mut detector = RiseDetector::default();
            let mut add_second = |p99_ms, to_leader_ms, host| {
                let maxima =
                    StageMaxima { admission_ms: 0.0, to_leader_ms, ordering_ms: p99_ms, sync_ms: 1.0 };
                detector.add_sample(p99_ms, maxima, host)
            };
            (0..60).for_each(|_| _ = add_second(48.0, 20.0, HostDelays::default()));
            add_second(424.0, 20_105.0, HostDelays { pause_ms, round_trip_ms }).unwrap().explanation
        };
        assert!(explain_rise(0.0, 5.0).ends_with("its proposal took 376 ms longer"));
        assert!(explain_rise(0.0, 200.0).ends_with("this replica's links took 200 ms longer"));
        assert_eq!(explain_rise(5_000.0, 200.0), "this replica was paused for 5000 ms");
    }

    #[test]
    fn does_not_blame_the_votes_for_a_rise_that_they_do_not_explain() {
        let mut detector = RiseDetector::default();
        let mut add_second = |p99_ms| {
            let maxima =
                StageMaxima { admission_ms: 0.0, to_leader_ms: 20.0, ordering_ms: 56.0, sync_ms: 1.0 };
            detector.add_sample(p99_ms, maxima, HostDelays::default()).map(|rise| rise.stage_name)
        };
        (0..60).for_each(|_| assert_eq!(add_second(56.0), None));
        assert_ne!(add_second(1049.0), Some("voting"), "the unchanged votes are named");
    }
}
