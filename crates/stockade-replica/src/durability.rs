//! Holds back every signed statement until the state that covers it is synced.
//!
//! Invariant: the components that send own signatures take them only as [`Synced`] values, which only this module
//! creates.
//! Memory: one sync is outstanding; the waiting effects are bounded by the pipeline and the lane windows.

use std::sync::Arc;

use stockade_consensus::Signed;
use stockade_gossip::CodedBody;
use stockade_types::{Batch, Digest, Instant};

#[derive(Debug)]
pub(crate) enum Effect {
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

#[derive(Debug, Default)]
pub(crate) struct Durability {
    waiting: Vec<Effect>,
    /// With the time of the request.
    in_flight: Option<(Instant, Vec<Effect>)>,
    token: u64,
}

impl Durability {
    pub fn push_effect(&mut self, effect: Effect) {
        self.waiting.push(effect);
    }

    /// Returns the token of the next sync, if effects wait for one and none is outstanding.
    pub fn start_sync(&mut self, now: Instant) -> Option<u64> {
        if self.in_flight.is_some() || self.waiting.is_empty() {
            return None;
        }
        self.in_flight = Some((now, std::mem::take(&mut self.waiting)));
        self.token += 1;
        Some(self.token)
    }

    /// Returns when the sync with `token` was requested, and its effects.
    pub fn finish_sync(&mut self, token: u64) -> Option<(Instant, Vec<Synced<Effect>>)> {
        let (requested_at, effects) = self.in_flight.take_if(|_| token == self.token)?;
        Some((requested_at, effects.into_iter().map(Synced).collect()))
    }

    pub fn is_unsynced_proposal(&self, digest: Digest) -> bool {
        let mut effects = self.waiting.iter().chain(self.in_flight.iter().flat_map(|sync| &sync.1));
        effects.any(|effect| {
            matches!(effect, Effect::Statement { statement: Signed::Proposal(signed, _), .. } if signed.proposal.digest == digest)
        })
    }
}
