//! Holds back every signed statement until the state that covers it is synced.
//!
//! Invariants:
//! - The components that send own signatures take them only as [`Synced`] values, which only this module creates.
//! - An action is released once its log position is durable. A prepare, a proposal or a batch of the main lane is
//!   released earlier if the durable state reserves it. Under load only the commit vote thus waits for the disk, and its
//!   sync renews the reservations.
//! - The actions of one kind are released in their order, since a reservation also covers every earlier one.
//!
//! Memory: one sync is outstanding; the waiting actions are bounded by the pipeline and the lane windows.

use std::{sync::Arc, time::Duration};

use stockade_consensus::{Phase, RESERVED_HEIGHT_COUNT, RESERVED_SEQUENCE_COUNT, Signed};
use stockade_gossip::Dispersal;
use stockade_types::{Batch, Digest, Instant, SigningState, is_bug_planted};

/// A longer sync suspends the reservations. The prepares of a member that cannot commit would make the others count it as
/// a spare vote.
const SYNC_STALL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) enum Action {
    /// The coded body accompanies a proposal.
    Statement {
        epoch: u64,
        view: u64,
        statement: Signed,
        coded_body: Option<Dispersal>,
    },
    OwnBatch(Arc<Batch>),
    /// The nonce of a rejoin request.
    RejoinNonce(Digest),
}

impl Action {
    fn is_reserved_by(&self, state: &SigningState) -> bool {
        match self {
            Self::Statement { statement: Signed::Proposal(signed, _), .. } => {
                state.reserves_prepare(signed.proposal.to_block_ref())
            }
            Self::Statement { epoch, view, statement: Signed::Vote(vote), .. } => {
                (vote.phase == Phase::Prepare || is_bug_planted("reservation_covers_commit"))
                    && state.reserves_prepare(vote.to_block_ref(*epoch, *view))
            }
            Self::OwnBatch(batch) => {
                (!batch.header.lane.is_bulk() || is_bug_planted("reservation_covers_bulk_lane"))
                    && state.incarnation == Some(batch.header.incarnation)
                    && batch.header.sequence <= state.reserved_sequence
            }
            Self::Statement { .. } | Self::RejoinNonce(_) => false,
        }
    }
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
    actions: Vec<(LogPosition, Action)>,
    durable_position: LogPosition,
    /// The signing state at that position.
    durable_state: SigningState,
    /// When the sync of the next position was requested, and its signing state.
    outstanding_sync: Option<(Instant, SigningState)>,
}

impl Outbox {
    /// Returns the position that covers everything appended and signed so far.
    fn get_end_position(&self) -> LogPosition {
        self.durable_position + 1 + u64::from(self.outstanding_sync.is_some())
    }

    /// Holds `action` until everything appended and signed so far is durable.
    pub fn push_action(&mut self, action: Action) {
        self.actions.push((self.get_end_position(), action));
    }

    /// Returns whether more than half of a durable reservation is used, given the current `state`.
    fn is_renewal_due(&self, state: &SigningState) -> bool {
        state.reserved_height > self.durable_state.reserved_height + RESERVED_HEIGHT_COUNT / 2
            || state.reserved_sequence > self.durable_state.reserved_sequence + RESERVED_SEQUENCE_COUNT / 2
    }

    /// Returns the token of a sync of `state`, if one is due and none is outstanding.
    pub fn start_sync(&mut self, now: Instant, state: &SigningState) -> Option<u64> {
        // Before the first sync, the reservations of `state` are those of an earlier start.
        let is_due = !self.actions.is_empty() || (self.durable_position > 0 && self.is_renewal_due(state));
        (is_due && self.outstanding_sync.is_none()).then(|| {
            self.outstanding_sync = Some((now, state.clone()));
            if is_bug_planted("unsynced_reservation") {
                self.durable_state = state.clone();
            }
            self.durable_position + 1
        })
    }

    /// Returns when the sync with `token` was requested, if it is the outstanding one.
    pub fn finish_sync(&mut self, token: u64) -> Option<Instant> {
        let (requested_at, state) = self.outstanding_sync.take_if(|_| token == self.durable_position + 1)?;
        (self.durable_position, self.durable_state) = (token, state);
        Some(requested_at)
    }

    /// Returns the actions whose position is durable, or which the durable state reserves.
    pub fn take_covered_actions(&mut self, now: Instant) -> Vec<Synced<Action>> {
        let is_stalled = (self.outstanding_sync.as_ref())
            .is_some_and(|(requested_at, _)| now - *requested_at > SYNC_STALL_TIMEOUT);
        let is_covered = |(position, action): &mut (LogPosition, Action)| {
            *position <= self.durable_position || (!is_stalled && action.is_reserved_by(&self.durable_state))
        };
        self.actions.extract_if(.., is_covered).map(|(_, action)| Synced(action)).collect()
    }

    pub fn is_unsynced_proposal(&self, digest: Digest) -> bool {
        self.actions.iter().any(|(_, action)| {
            matches!(action, Action::Statement { statement: Signed::Proposal(signed, _), .. } if signed.proposal.digest == digest)
        })
    }
}
