//! Predicts when each quorum of votes is complete, so that the driver reads the members' frames then and otherwise rarely.
//!
//! Invariant: a plan only delays reads, by at most a third of the block interval, and by a twelfth while a quorum is
//! overdue. It never delays the leader's frames. Members that vary their delay move a prediction only between the times
//! of the honest quorum and of the fastest one. Memory: at most [`MAX_PROPOSALS`] arrival times.
//! Rationale and measurements: `journal/planned-wakeups.md`.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Instant, ReplicaId};

/// Twice the pipeline's depth.
const MAX_PROPOSALS: usize = 64;
/// The longest that frames wait, as a fraction of the block interval.
const INTERVAL_PER_MAX_WAIT: u32 = 3;
/// An overdue quorum is polled after as long as it is overdue, within these fractions of the block interval.
const INTERVAL_PER_MIN_POLL: u32 = 48;
const INTERVAL_PER_MAX_POLL: u32 = 12;
/// A prediction moves by at least this fraction of itself per block, toward the median.
const DELAY_PER_STEP: u32 = 256;
/// It follows this fraction of a longer delay, and half of a shorter one: an early read costs CPU, a late one latency.
const EXCESS_PER_RISE: u32 = 8;

/// When the driver should read the members' frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadPlan {
    /// When the next quorum is predicted. Read and run a step then, since its result corrects the prediction.
    pub quorum_due_at: Option<Instant>,
    /// The leader, and until when the frames of all other members may stay unread.
    pub deferral: Option<(ReplicaId, Instant)>,
    /// A message still reaches the same block if it is admitted only at the end of the deferral.
    pub may_defer_submissions: bool,
}

/// The prepare quorum with the body, or the commit quorum.
#[derive(Clone, Copy, Debug, Default)]
struct Stage {
    /// The newest block that has passed it.
    height: u64,
    /// The predicted time from a proposal's arrival.
    delay: Option<Duration>,
}

impl Stage {
    /// The quorum was incomplete `pending_for` after its proposal, and complete after `complete_after`.
    fn record_sample(&mut self, pending_for: Duration, complete_after: Duration) {
        self.delay = Some(match self.delay {
            None => pending_for,
            Some(delay) if pending_for >= delay => {
                delay + delay / DELAY_PER_STEP + (pending_for - delay) / EXCESS_PER_RISE
            }
            Some(delay) => delay - delay / DELAY_PER_STEP - delay.saturating_sub(complete_after) / 2,
        });
    }
}

#[derive(Debug, Default)]
pub(crate) struct QuorumForecast {
    /// The newest height of each step that got a proposal, and that step's time. The last entry stays when it is final.
    proposals: VecDeque<(u64, Instant)>,
    stages: [Stage; 2],
    observed_at: Instant,
}

impl QuorumForecast {
    /// Call it after each step, with the newest proposed height and the newest that has passed each stage.
    pub fn record_heights(&mut self, now: Instant, proposed_height: u64, stage_heights: [u64; 2]) {
        let previous = std::mem::replace(&mut self.observed_at, now);
        for (stage, height) in self.stages.iter_mut().zip(stage_heights) {
            let passed_heights = std::mem::replace(&mut stage.height, height) + 1..=height;
            if let Some(&(_, proposed_at)) =
                self.proposals.iter().rfind(|(height, _)| passed_heights.contains(height))
            {
                stage.record_sample(previous - proposed_at, now - proposed_at);
            }
        }
        // A new view can propose a height again.
        while self.proposals.pop_back_if(|(height, _)| *height > proposed_height).is_some() {}
        if self.proposals.back().is_none_or(|&(height, _)| height < proposed_height) {
            self.proposals.push_back((proposed_height, now));
        }
        while self.proposals.len() > MAX_PROPOSALS
            || (self.proposals.len() > 1 && self.proposals[0].0 <= stage_heights[1])
        {
            self.proposals.pop_front();
        }
    }

    /// Yields when each stage should be complete for its oldest pending block.
    fn list_due_times(&self) -> impl Iterator<Item = Instant> {
        self.stages.iter().filter_map(|stage| {
            let &(_, proposed_at) = self.proposals.iter().find(|(height, _)| *height > stage.height)?;
            Some(proposed_at + stage.delay.unwrap_or_default())
        })
    }

    /// Returns the next predicted quorum.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.list_due_times().filter(|&due_at| due_at > self.observed_at).min()
    }

    /// Returns until when votes may stay unread. `None` if the leader is idle, or if votes take less than a poll.
    pub fn get_next_read_time(&self, interval: Duration) -> Option<Instant> {
        let (now, max_poll) = (self.observed_at, interval / INTERVAL_PER_MAX_POLL);
        let &(_, proposed_at) = self.proposals.back()?;
        let get_read_time = |due_at: Instant| match due_at > now {
            true => due_at,
            false => now + (now - due_at).clamp(interval / INTERVAL_PER_MIN_POLL, max_poll),
        };
        let latest = now + interval / INTERVAL_PER_MAX_WAIT;
        (now < proposed_at + 2 * interval && self.stages[0].delay > Some(max_poll))
            .then(|| self.list_due_times().map(get_read_time).fold(latest, Instant::min))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);

    /// Runs 1,000 blocks, whose prepare quorum takes `get_delay_us(height)` and whose commit quorum takes twice that.
    /// Steps run at proposals and as planned. Returns the steps per block, and the waits of the quorums from `first_height`.
    fn run_blocks(first_height: u64, mut get_delay_us: impl FnMut(u64) -> u64) -> (f64, Vec<u64>) {
        let delays: Vec<_> = (0..1_010).map(&mut get_delay_us).collect();
        let (mut forecast, mut now_us, mut heights) = (QuorumForecast::default(), 0, [0; 2]);
        let (mut step_count, mut waits_us) = (0, Vec::new());
        while now_us < 1_000 * 40_000 {
            for (factor, height) in (1..).zip(&mut heights) {
                while let Some(wait_us) =
                    u64::checked_sub(now_us, (*height + 1) * 40_000 + factor * delays[*height as usize])
                {
                    *height += 1;
                    waits_us.extend((*height >= first_height).then_some(wait_us));
                }
            }
            forecast.record_heights(Instant(now_us), now_us / 40_000, heights);
            let read_at = forecast.get_next_read_time(INTERVAL).map_or(now_us + 4_000, |time| time.0);
            now_us = read_at.min((now_us + 1).next_multiple_of(40_000));
            step_count += 1;
        }
        waits_us.sort_unstable();
        (f64::from(step_count) / 1_000.0, waits_us)
    }

    #[test]
    fn reads_a_regular_quorum_within_a_fraction_of_the_tick_with_few_steps() {
        let mut random = fastrand::Rng::with_seed(1);
        let (steps_per_block, waits_us) = run_blocks(50, |_| random.u64(51_000..52_000));
        assert!(steps_per_block < 7.0, "steps_per_block={steps_per_block}");
        assert!(
            waits_us[waits_us.len() / 2] < 700 && waits_us[waits_us.len() * 99 / 100] < 2_000,
            "{waits_us:?}"
        );
    }

    #[test]
    fn reads_a_quorum_that_is_later_than_predicted_within_a_twelfth_of_the_interval() {
        let (_, waits_us) = run_blocks(501, |height| if height < 500 { 50_000 } else { 140_000 });
        assert!(waits_us.last() <= Some(&3_334), "{waits_us:?}");
    }

    #[test]
    fn no_quorum_waits_over_a_third_of_the_interval_and_a_shorter_delay_is_learned_soon() {
        let mut random = fastrand::Rng::with_seed(1);
        let (_, waits_us) = run_blocks(0, |_| random.u64(50_000..69_000));
        assert!(waits_us.last() <= Some(&13_334), "{waits_us:?}");
        let (_, waits_us) = run_blocks(540, |height| if height < 500 { 69_000 } else { 50_000 });
        assert!(waits_us.last() <= Some(&3_334), "{waits_us:?}");
    }

    #[test]
    fn plans_nothing_for_an_idle_leader_or_for_quorums_within_a_poll() {
        for (delay_ms, age_ms, expected) in [(10, 79, true), (10, 80, false), (3, 10, false)] {
            let mut forecast = QuorumForecast::default();
            let at_ms = |time_ms: u64| Instant(time_ms * 1_000);
            forecast.record_heights(at_ms(0), 1, [0, 0]);
            forecast.record_heights(at_ms(delay_ms), 1, [0, 0]);
            forecast.record_heights(at_ms(age_ms), 1, [1, 1]);
            assert_eq!(forecast.get_next_read_time(INTERVAL).is_some(), expected, "delay_ms={delay_ms}");
        }
    }
}
