//! The dispatcher's links, one per member, and the attempts that wait for them.
//!
//! Invariant: every queued attempt is either withdrawn, or reported by exactly one [`LinkEvent`].
//! Memory: the attempts of one step of the dispatcher, and each link's queue.

use std::sync::Arc;

use stockade_types::{MAX_MEMBERS, MemberSet, Membership, ReplicaId};
use tokio::{sync::mpsc, time::Instant};

use crate::{
    group::Group,
    link::{LinkEvent, LinkHandle, start_link},
    link_queue::Attempt,
    mutex::lock,
};

#[derive(Default)]
struct MemberLink {
    handle: Option<LinkHandle>,
    /// The attempts of the current step.
    unflushed: Vec<Attempt>,
    /// The epoch in which the member's address last changed. A link of an earlier epoch leads to a former member.
    address_epoch: u64,
}

pub(crate) struct Links {
    group: Arc<Group>,
    events: mpsc::UnboundedSender<LinkEvent>,
    /// Indexed by replica id.
    members: Vec<MemberLink>,
    unflushed: MemberSet,
    /// The members whose queue may have attempts that HTTP/2 has not taken.
    queueing: MemberSet,
    /// Those of them whose queue was full at the last withdrawal.
    backlogged: MemberSet,
}

impl Links {
    pub fn new(group: Arc<Group>, events: mpsc::UnboundedSender<LinkEvent>) -> Self {
        let members = std::iter::repeat_with(MemberLink::default).take(MAX_MEMBERS).collect();
        let empty = MemberSet::EMPTY;
        Self { group, events, members, unflushed: empty, queueing: empty, backlogged: empty }
    }

    /// Ends the links to addresses that have left the group. They report their attempts as failed.
    pub fn enter_epoch(&mut self, previous: &Membership, newest: &Membership) {
        // A recovery can lower the epoch's number.
        self.members
            .iter_mut()
            .for_each(|link| link.address_epoch = link.address_epoch.min(newest.epoch.number));
        for member in &previous.epoch.members {
            if newest.epoch.get_member(member.replica).is_none_or(|new| new.api_address != member.api_address)
            {
                let link = &mut self.members[member.replica.to_index()];
                (link.handle, link.address_epoch) = (None, newest.epoch.number);
            }
        }
    }

    pub fn is_current_link(&self, replica: ReplicaId, link_epoch: u64) -> bool {
        link_epoch >= self.members[replica.to_index()].address_epoch
    }

    pub fn get_backlogged_members(&self) -> MemberSet {
        self.backlogged
    }

    pub fn count_unflushed_attempts(&self, replica: ReplicaId) -> usize {
        self.members[replica.to_index()].unflushed.len()
    }

    pub fn open_link(&mut self, replica: ReplicaId) -> &LinkHandle {
        let handle = &mut self.members[replica.to_index()].handle;
        handle.take_if(|handle| lock(&handle.queue).is_closed());
        handle.get_or_insert_with(|| start_link(self.group.clone(), replica, self.events.clone()))
    }

    pub fn queue_attempt(&mut self, replica: ReplicaId, attempt: Attempt) {
        self.members[replica.to_index()].unflushed.push(attempt);
        self.unflushed.insert(replica);
    }

    pub fn flush_attempts(&mut self) {
        for replica in std::mem::take(&mut self.unflushed).iter() {
            let mut attempts = std::mem::take(&mut self.members[replica.to_index()].unflushed);
            // The link can end between the two calls.
            while !attempts.is_empty() {
                lock(&self.open_link(replica).queue).append_attempts(&mut attempts);
            }
            self.members[replica.to_index()].unflushed = attempts;
            self.queueing.insert(replica);
        }
    }

    /// Returns whether [`Self::withdraw_overdue_attempts`] must be called again soon.
    pub fn may_block(&self) -> bool {
        let mut handles =
            self.queueing.iter().filter_map(|replica| self.members[replica.to_index()].handle.as_ref());
        handles.any(|handle| lock(&handle.queue).may_block())
    }

    /// Returns, by replica, the tags of the attempts that it has not read in time. They never left the client.
    pub fn withdraw_overdue_attempts(&mut self, now: Instant) -> Vec<(ReplicaId, Vec<u64>)> {
        self.backlogged = MemberSet::EMPTY;
        let mut withdrawals = Vec::new();
        for replica in std::mem::take(&mut self.queueing).iter() {
            let Some(handle) = &self.members[replica.to_index()].handle else { continue };
            let mut queue = lock(&handle.queue);
            let tags = queue.withdraw_overdue_attempts(now);
            withdrawals.extend((!tags.is_empty()).then_some((replica, tags)));
            if queue.has_unsent_attempts() {
                self.queueing.insert(replica);
            }
            if queue.is_full() {
                self.backlogged.insert(replica);
            }
        }
        withdrawals
    }
}
