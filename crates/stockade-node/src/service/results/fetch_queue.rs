//! The events and the demands that wait for the thread that fetches results.

use std::{
    collections::BTreeMap,
    sync::{Mutex, mpsc},
};

use bytes::Bytes;
use stockade_results::ResultClaims;
use stockade_types::{ReplicaId, ResultRequest};

use crate::service::lock;

const MAX_DEMANDS: usize = 1_024;

pub(in crate::service) enum FetchEvent {
    Response {
        peer: ReplicaId,
        request: ResultRequest,
        body: Bytes,
    },
    /// The claims, the demands or the awaited heights have changed.
    Change,
    Stop,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::service) enum DemandState {
    Waiting,
    Started,
}

/// The inputs of the thread.
pub(in crate::service) struct FetchQueue {
    events: mpsc::Sender<FetchEvent>,
    /// `None` once the thread has taken them.
    pub claims: Mutex<Option<(ResultClaims, bool)>>,
    /// The heights that clients wait for.
    pub demands: Mutex<BTreeMap<u64, DemandState>>,
}

impl FetchQueue {
    pub fn new() -> (Self, mpsc::Receiver<FetchEvent>) {
        let (events, receiver) = mpsc::channel();
        (Self { events, claims: Mutex::default(), demands: Mutex::default() }, receiver)
    }

    pub fn send_event(&self, event: FetchEvent) {
        self.events.send(event).ok();
    }

    pub fn set_claims(&self, claims: ResultClaims, has_quorum_claims: bool) {
        if lock(&self.claims).replace((claims, has_quorum_claims)).is_none() {
            self.send_event(FetchEvent::Change);
        }
    }

    /// Asks the peers for what the block at `height` lacks. Returns `false` if too many clients already wait.
    pub fn add_demand(&self, height: u64) -> bool {
        let mut demands = lock(&self.demands);
        if demands.len() < MAX_DEMANDS && !demands.contains_key(&height) {
            demands.insert(height, DemandState::Waiting);
            self.send_event(FetchEvent::Change);
        }
        demands.contains_key(&height)
    }

    /// Returns whether the attempt for `height` has yet to end.
    pub fn has_demand(&self, height: u64) -> bool {
        lock(&self.demands).contains_key(&height)
    }
}
