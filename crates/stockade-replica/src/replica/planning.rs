//! Derives the driver's [`ReadPlan`] from the replica's state.

use super::{Replica, StepMode};
use crate::{ReadPlan, Role, cadence::get_tolerance};

impl Replica {
    pub(super) fn forecast_quorums(&mut self) {
        let certified_height = self.orderer.get_certified_height();
        let prepared_height = self.orderer.get_committable_height().max(certified_height);
        self.forecast.record_heights(
            self.group.now.instant,
            self.orderer.get_proposed_height(),
            [prepared_height, certified_height],
        );
    }

    pub(super) fn plan_reads(&self) -> ReadPlan {
        if self.mode == StepMode::DiskFull {
            return ReadPlan::default();
        }
        let (context, leader) = (self.group.to_context(), self.get_leader());
        let interval = self.orderer.get_paced_interval(&context);
        // The leader may be waiting for any member's batch, and long slices could overflow their sockets.
        let may_defer_reads = self.group.role == Role::Voter
            && leader != self.group.id
            && !self.catch_up.is_catching_up()
            && !self.gossip.has_long_slices(context.now.instant);
        let until = self.forecast.get_next_read_time(interval).filter(|_| may_defer_reads);
        let seal_at = self.own_lanes.sealer.choose_seal_time(&context, &self.orderer).due_at;
        ReadPlan {
            quorum_due_at: self.forecast.get_deadline(),
            deferral: until.map(|until| (leader, until)),
            may_defer_submissions: until.is_some_and(|until| until + get_tolerance(interval) / 2 < seal_at),
        }
    }
}
