//! Times each batch of the replica's main lane from its sending until it is final.
//!
//! Invariant: no deadline rests on the leader's link, its claims or its relays. A timer restarts only while the
//! [`Entitlement`] does not cover its batch, or for a reason that the leader cannot bring about.
//! Rationale: a batch is judged when it is final, or [`ECHO_TIMEOUT`] after its deadline. By then the deadline includes the
//! pause of any member that the batch has waited for, because that member's vote states it, or its silence has
//! stopped the timers.
//! Worst delay: see [`Deadlines`].
//! Memory: one entry per batch of the main lane that is not final, so the lane window bounds it.

use std::{collections::VecDeque, time::Duration};

use stockade_types::Instant;

use super::{ViewObservation, deadlines::Deadlines, entitlement::Entitlement};
use crate::tuning::*;

/// Which timers run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timers {
    /// The replica has not been ready, the voters that it needs are silent, or a correct leader makes its lanes wait.
    Stopped,
    /// The view has no certificate yet, so only the time to a proposal counts.
    ViewStart,
    Running,
}

/// What a correct leader may do with the main lane's oldest unproposed batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LaneWait {
    /// It proposes the batch at once.
    #[default]
    None,
    /// Lanes compete, but this one has not had its guaranteed rate.
    Owed,
    /// It may make the batch wait.
    Excused,
}

#[derive(Clone, Copy, Debug)]
struct TimedBatch {
    /// The lane's offset after the batch.
    offset: u64,
    started_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct InclusionMonitor {
    /// In ascending order of offset and of start.
    batches: VecDeque<TimedBatch>,
    entitlement: Entitlement,
    /// No timer starts earlier.
    earliest_start: Instant,
    /// The same for the time to finality. `None` until the view has a certificate.
    earliest_finality_start: Option<Instant>,
    /// The longest time to finality among the batches that became final since the last update.
    completed_age: Duration,
}

/// The result of an update.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct InclusionReport {
    /// By how much the batches that were judged in this update have missed the deadline of finality.
    pub overdue_time: Duration,
    /// The longest time that one of them has waited for finality, and that a batch is waiting for its proposal.
    pub finality_age: Duration,
    pub proposal_age: Duration,
    pub is_large_message_omitted: bool,
    pub is_contended: bool,
    pub lane_wait: LaneWait,
}

impl InclusionMonitor {
    /// The reports and the chain of the previous view reach a new leader within one further `vote_time`.
    pub fn start_view(&mut self, now: Instant, vote_time: Duration) {
        self.earliest_start = self.earliest_start.max(now + vote_time);
        self.earliest_finality_start = None;
        self.completed_age = Duration::ZERO;
    }

    /// Starts the timer of the batch that ends at `offset`.
    pub fn record_sent_batch(&mut self, now: Instant, offset: u64) {
        // A restarted replica can replace the batches that it has sent.
        while self.batches.pop_back_if(|batch| batch.offset >= offset).is_some() {}
        self.batches.push_back(TimedBatch { offset, started_at: now });
    }

    /// Ends the timers of the batches up to the final `offset`.
    pub fn record_final_offset(&mut self, now: Instant, offset: u64) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.offset <= offset) {
            self.completed_age = self.completed_age.max(self.get_finality_age(now, batch));
        }
    }

    fn get_finality_age(&self, now: Instant, batch: TimedBatch) -> Duration {
        (self.earliest_finality_start)
            .map_or(Duration::ZERO, |start| now - batch.started_at.max(self.earliest_start).max(start))
    }

    /// `deadlines` include the slack.
    pub fn update_timers(
        &mut self,
        now: Instant,
        timers: Timers,
        deadlines: Deadlines,
        observation: &ViewObservation,
    ) -> InclusionReport {
        match timers {
            Timers::Stopped => {
                // The transport repeats what was lost, and the members fetch what they have missed.
                self.earliest_start = now + 2 * deadlines.echo_time;
                self.completed_age = Duration::ZERO;
            }
            Timers::ViewStart => {}
            Timers::Running => _ = self.earliest_finality_start.get_or_insert(now),
        }
        if timers != Timers::Running {
            self.entitlement.restart_service(observation);
        }
        let sent_offset = self.batches.back().map_or(observation.proposed_offset, |batch| batch.offset);
        self.entitlement.update_service(now, observation, deadlines, sent_offset);
        let proposed_count =
            self.batches.partition_point(|batch| batch.offset <= observation.proposed_offset);
        for batch in self.batches.range_mut(proposed_count..) {
            if !self.entitlement.is_owed(batch.offset) {
                batch.started_at = now;
            }
        }
        let waiting_age =
            self.batches.front().map_or(Duration::ZERO, |&batch| self.get_finality_age(now, batch));
        let (completed_age, unproposed) =
            (std::mem::take(&mut self.completed_age), self.batches.get(proposed_count));
        let is_waiting_batch_judged = waiting_age > deadlines.finality + ECHO_TIMEOUT;
        let finality_age =
            if is_waiting_batch_judged { waiting_age.max(completed_age) } else { completed_age };
        InclusionReport {
            overdue_time: finality_age.saturating_sub(deadlines.finality),
            finality_age,
            proposal_age: unproposed
                .map_or(Duration::ZERO, |batch| now - batch.started_at.max(self.earliest_start)),
            is_large_message_omitted: self.entitlement.is_large_message_omitted(now, observation),
            is_contended: self.entitlement.is_contended(),
            lane_wait: match unproposed {
                Some(batch) if !self.entitlement.is_owed(batch.offset) => LaneWait::Excused,
                _ if self.entitlement.is_contended() => LaneWait::Owed,
                _ => LaneWait::None,
            },
        }
    }
}
