//! The admission that the testbed's hostile members use, so that a stricter admission of clients does not weaken them.

use stockade_types::{Message, Now};

use super::Replica;
use crate::own_lanes::OwnLanes;

impl Replica {
    /// Queues `message` without the checks that only protect other members: readiness, their disk space, the bulk
    /// lane's queueing delay and the reserves of the deduplication table. Returns whether it was queued.
    pub fn submit_filler(&mut self, now: Now, message: Message) -> bool {
        self.group.now = now;
        let is_sanctioned = self.group.governance.get_limited().contains(self.group.id);
        let OwnLanes { admission, sealer, .. } = &mut self.own_lanes;
        admission.admit_filler(&self.group.to_context(), &self.orderer, sealer, is_sanctioned, message)
    }
}
