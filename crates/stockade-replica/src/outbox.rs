//! Holds back every signed statement until the state that covers it is synced.
//!
//! Invariant: the components that send own signatures take them only as [`Synced`] values, which only this module
//! creates.
//! Memory: one sync is outstanding; the waiting actions are bounded by the pipeline and the lane windows.

use std::{collections::VecDeque, sync::Arc};

use stockade_consensus::Signed;
use stockade_gossip::CodedBody;
use stockade_types::{Batch, Digest, Instant};

#[derive(Debug)]
pub(crate) enum Action {
    /// The coded body accompanies a proposal.
    Statement {
        epoch: u64,
        view: u64,
        statement: Signed,
        coded_body: Option<CodedBody>,
    },
    OwnBatch(Arc<Batch>),
    /// The nonce of a rejoin request.
    RejoinNonce(Digest),
}

/// A value whose covering state is durable.
#[derive(Debug)]
pub(crate) struct Synced<T>(T);

impl<T> Synced<T> {
    /// Returns a part of the value.
    pub fn select_part<'a, U>(&'a self, select: impl FnOnce(&'a T) -> Option<U>) -> Option<Synced<U>> {
        select(&self.0).map(Synced)
    }
}

impl<T> std::ops::Deref for Synced<T> {
    type Target = T;
    fn deref(&self) -> &T {
        &self.0
    }
}

/// A position in the log: the token of the sync that ends there.
type LogPosition = u64;

#[derive(Debug, Default)]
pub(crate) struct Outbox {
    /// In the order of signing, each with the position that must be durable first.
    actions: VecDeque<(LogPosition, Action)>,
    durable_position: LogPosition,
    /// When the sync of the next position was requested, while it is outstanding.
    requested_at: Option<Instant>,
}

impl Outbox {
    /// Returns the position that covers everything appended and signed so far.
    fn get_end_position(&self) -> LogPosition {
        self.durable_position + 1 + u64::from(self.requested_at.is_some())
    }

    /// Holds `action` until everything appended and signed so far is durable.
    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back((self.get_end_position(), action));
    }

    /// Returns the token of the next sync, if an action waits for one and none is outstanding.
    pub fn start_sync(&mut self, now: Instant) -> Option<u64> {
        let is_due = self.actions.back().is_some_and(|(position, _)| *position > self.durable_position);
        (is_due && self.requested_at.is_none()).then(|| {
            self.requested_at = Some(now);
            self.durable_position + 1
        })
    }

    /// Returns when the sync with `token` was requested, if it is the outstanding one.
    pub fn finish_sync(&mut self, token: u64) -> Option<Instant> {
        let requested_at = self.requested_at.take_if(|_| token == self.durable_position + 1)?;
        self.durable_position = token;
        Some(requested_at)
    }

    /// Returns the next action whose position is durable.
    pub fn poll_action(&mut self) -> Option<Synced<Action>> {
        let durable_action = self.actions.pop_front_if(|(position, _)| *position <= self.durable_position);
        durable_action.map(|(_, action)| Synced(action))
    }

    pub fn is_unsynced_proposal(&self, digest: Digest) -> bool {
        self.actions.iter().any(|(_, action)| {
            matches!(action, Action::Statement { statement: Signed::Proposal(signed, _), .. } if signed.proposal.digest == digest)
        })
    }
}
