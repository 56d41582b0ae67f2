//! Decides when a learner, which fetches the log before it is a member, asks to be added.
//!
//! Invariant: a learner signs only its approval of the proposal that names it, and only while it has the retained
//! history and is level with a quorum that answers it. It can therefore vote as soon as the next epoch begins.

use std::time::Duration;

use stockade_types::{Instant, Record, ReplicaId, encode};

use crate::{group::Group, wire::Control};

/// Each repeat goes to the next member, so hostile carriers only delay the approval.
const APPROVAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct Learner {
    next_approval_at: Instant,
    sent_count: usize,
}

impl Learner {
    /// Returns the approval and the member that should order it, if one is due. Call it only while caught up.
    pub fn poll_approval(&mut self, group: &Group) -> Option<(ReplicaId, Control)> {
        let now = group.now.instant;
        let (learner, proposal) = group.governance.find_awaited_learner(group.id)?;
        let voters = group.peers.select_members(|peer| peer.is_responsive(now) && peer.position.is_voter);
        if now < self.next_approval_at
            || voters.len() < group.membership.thresholds.quorum
            || learner.public_key != group.key.get_public_key()
        {
            return None;
        }
        let carrier = voters.iter().nth(self.sent_count % voters.len())?;
        (self.next_approval_at, self.sent_count) = (now + APPROVAL_INTERVAL, self.sent_count + 1);
        let record =
            Record::create_approval(&group.key, group.membership.group_id, group.id, proposal.clone());
        Some((carrier, Control::Record(encode(&record).into())))
    }
}
