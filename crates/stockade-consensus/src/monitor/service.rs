//! Checks that a lane which the leader makes wait still gets the rate that it had before.
//!
//! Rationale: the leader decides whether lanes count as waiting, and their delays are then excused. A correct leader
//! serves a lane's established load first, at more than that rate, so this needs no measure of the lane's demand.
//! Memory: one entry per unproposed batch of the own main lane.

use std::{collections::VecDeque, time::Duration};

use stockade_types::{Instant, LaneId, MAX_BATCH_BODY_BYTES};

use crate::{Context, Orderer, budget::get_min_budget_rate, tuning::*};

/// A period in which no batch of the lane is proposed in time. The queue may be empty, since the replica replies busy.
#[derive(Clone, Copy, Debug)]
struct Backlog {
    /// Without the time in which a correct leader may have been unable to propose, or the replica to observe.
    duration: Duration,
    updated_at: Instant,
    /// The lane's proposed offset at the start, and the bytes per second that it is owed from then on.
    offset: u64,
    owed_rate: u64,
}

#[derive(Debug, Default)]
pub(super) struct ServiceMeter {
    /// The sequence and the time of sending of each batch that is not proposed.
    unproposed: VecDeque<(u64, Instant)>,
    backlog: Option<Backlog>,
    pub is_underserved: bool,
}

impl ServiceMeter {
    pub fn record_batch(&mut self, now: Instant, sequence: u64) {
        self.unproposed.push_back((sequence, now));
    }

    /// A batch is late once it has waited `allowed` for its proposal. A full pipeline or a lag only pauses the backlog,
    /// because the leader can cause either for a moment.
    pub fn update_backlog(
        &mut self,
        context: &Context,
        orderer: &Orderer,
        allowed: Duration,
        is_current: bool,
    ) {
        let (now, tip) = (context.now.instant, orderer.get_proposed_tip(LaneId::main_of(context.id)));
        let mut is_late = self.backlog.is_some();
        while let Some((_, sent_at)) = self.unproposed.pop_front_if(|batch| batch.0 <= tip.sequence) {
            is_late = now - sent_at > allowed;
        }
        is_late |= self.unproposed.front().is_some_and(|batch| now - batch.1 > allowed);
        // Established lanes have all of the budget but one part in `BUDGET_FACTOR`, and any of them may be as large.
        let established_rate =
            get_min_budget_rate(context.get_parameters()) / BUDGET_FACTOR * (BUDGET_FACTOR - 1);
        let owed_rate = (orderer.get_assured_rate(tip.lane) / BUDGET_FACTOR)
            .min(established_rate / context.membership.thresholds.member_count as u64);
        let is_running = is_current && !orderer.is_pipeline_full(context);
        let started = Backlog { duration: Duration::ZERO, updated_at: now, offset: tip.offset, owed_rate };
        self.backlog = self.backlog.or(is_running.then_some(started)).filter(|_| is_late);
        if let Some(backlog) = &mut self.backlog {
            let elapsed = now - std::mem::replace(&mut backlog.updated_at, now);
            backlog.duration += if is_running { elapsed } else { Duration::ZERO };
        }
        self.is_underserved = !self.unproposed.is_empty()
            && self.backlog.is_some_and(|backlog| {
                let duration = backlog.duration.saturating_sub(PEAK_LIFETIME);
                let owed_bytes = (backlog.owed_rate as f64 * duration.as_secs_f64()) as u64;
                backlog.offset + owed_bytes > tip.offset + MAX_BATCH_BODY_BYTES as u64
            });
    }
}
