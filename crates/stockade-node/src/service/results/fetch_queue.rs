//! The events and the demands that wait for the thread that fetches results.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Mutex, mpsc},
};

use bytes::Bytes;
use stockade_results::{Denial, ResultClaims};
use stockade_types::{ReplicaId, ResultPeers, ResultRequest};

use crate::service::lock;

const MAX_DEMANDS: usize = 1_024;

pub(in crate::service) enum FetchEvent {
    Response {
        peer: ReplicaId,
        request: ResultRequest,
        body: Bytes,
    },
    /// The claims, the demands, or the awaited or suspended heights have changed.
    Change,
    Stop,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::service) enum DemandState {
    Waiting,
    Started,
}

/// See [`stockade_replica::ResultGroup`].
#[derive(Default)]
pub(in crate::service) struct PeerState {
    pub claims: ResultClaims,
    pub peers: ResultPeers,
    pub has_quorum_claims: bool,
}

/// The inputs of the thread, and the outcomes of the demands.
pub(in crate::service) struct FetchQueue {
    events: mpsc::Sender<FetchEvent>,
    /// `None` once the thread has taken them.
    pub peers: Mutex<Option<PeerState>>,
    /// The heights that clients wait for.
    pub demands: Mutex<BTreeMap<u64, DemandState>>,
    /// Of the newest attempts that have ended with a denial, oldest first; at most [`MAX_DEMANDS`].
    denials: Mutex<VecDeque<(u64, Denial)>>,
}

impl FetchQueue {
    pub fn new() -> (Self, mpsc::Receiver<FetchEvent>) {
        let (events, receiver) = mpsc::channel();
        (
            Self { events, peers: Mutex::default(), demands: Mutex::default(), denials: Mutex::default() },
            receiver,
        )
    }

    pub fn send_event(&self, event: FetchEvent) {
        self.events.send(event).ok();
    }

    pub fn wake_thread(&self) {
        self.send_event(FetchEvent::Change);
    }

    pub fn set_peers(&self, state: PeerState) {
        if lock(&self.peers).replace(state).is_none() {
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

    pub fn finish_demand(&self, height: u64, denial: Option<Denial>) {
        let mut denials = lock(&self.denials);
        denials.retain(|denied| denied.0 != height);
        denials.extend(denial.map(|denial| (height, denial)));
        if denials.len() > MAX_DEMANDS {
            denials.pop_front();
        }
        drop(denials);
        lock(&self.demands).remove(&height);
    }

    /// Returns the outcome of the newest attempt for `height` that has ended.
    pub fn find_denial(&self, height: u64) -> Option<Denial> {
        lock(&self.denials).iter().rfind(|denied| denied.0 == height).map(|denied| denied.1)
    }

    /// Returns whether the attempt for `height` has yet to end.
    pub fn has_demand(&self, height: u64) -> bool {
        lock(&self.demands).contains_key(&height)
    }
}
