//! Answers peers' history requests on a separate thread.
//!
//! Invariant: each peer has at most one read in progress, so the thread's first-in, first-out queue serves peers
//! round-robin. A read starts only when the peer has taken most of the previous response, so a peer that does not
//! read causes no disk reads. Reads take about half of the thread's time at most, however costly the requests are.
//! Memory: per peer, [`MAX_QUEUED_REQUESTS`] requests, one response and [`REFILL_BYTES`] of the previous one.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::mpsc,
    time::Duration,
};

use bytes::Bytes;
use stockade_replica::{SyncRequest, build_history_response};
use stockade_transport::{Limits, Transport};
use stockade_types::{Channel, HistoryReader, Instant, ReplicaId};

use crate::driver::{Notification, Notifier};

/// Per peer. Further requests are dropped, and the requester's timeout applies.
const MAX_QUEUED_REQUESTS: usize = 32;
/// The next read for a peer starts once its transport queue is shorter than this.
const REFILL_BYTES: usize = 256 << 10;
/// Per peer. It bounds the cost of requests whose responses are too small for the byte quota to do so.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(4);
/// A read that a stalled disk or a pause has lengthened delays the peer's next one by at most this time.
const MAX_READ_INTERVAL: Duration = Duration::from_millis(500);

struct Read {
    peer: ReplicaId,
    link_number: u64,
    request_id: u64,
    request: SyncRequest,
    max_frame_bytes: usize,
}

pub(crate) struct HistoryResponse {
    peer: ReplicaId,
    link_number: u64,
    frame: Bytes,
    duration: Duration,
}

#[derive(Default)]
struct PeerState {
    link_number: u64,
    requests: VecDeque<(u64, SyncRequest)>,
    is_reading: bool,
    next_read: Instant,
}

pub(crate) struct HistoryServer {
    peers: BTreeMap<ReplicaId, PeerState>,
    reads: mpsc::Sender<Read>,
    refill_bytes: usize,
}

impl HistoryServer {
    /// Starts the thread, which ends when the server is dropped.
    pub fn start(
        reader: impl HistoryReader + Send + 'static,
        limits: &Limits,
        notifier: Notifier,
    ) -> io::Result<Self> {
        let (reads, receiver) = mpsc::channel();
        std::thread::Builder::new().name("history".into()).spawn(move || {
            for Read { peer, link_number, request_id, request, max_frame_bytes } in receiver {
                let started_at = std::time::Instant::now();
                let frame = build_history_response(&reader, request_id, request, max_frame_bytes);
                notifier.send_notification(Notification::History(HistoryResponse {
                    peer,
                    link_number,
                    frame,
                    duration: started_at.elapsed(),
                }));
            }
        })?;
        Ok(Self { peers: BTreeMap::new(), reads, refill_bytes: REFILL_BYTES.min(limits.queue_bytes) })
    }

    pub fn queue_request(&mut self, peer: ReplicaId, request_id: u64, request: SyncRequest) {
        let requests = &mut self.peers.entry(peer).or_default().requests;
        if requests.len() < MAX_QUEUED_REQUESTS {
            requests.push_back((request_id, request));
        }
    }

    /// Discards the requests of the peer's previous link: their ids mean nothing on the next one.
    pub fn reset_link(&mut self, peer: ReplicaId) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.link_number += 1;
            state.requests.clear();
        }
    }

    pub fn send_response(&mut self, transport: &mut Transport, response: HistoryResponse) {
        let busy_count =
            self.peers.values().filter(|state| state.is_reading || !state.requests.is_empty()).count();
        let state = self.peers.entry(response.peer).or_default();
        state.is_reading = false;
        let pause = (2 * busy_count as u32 * response.duration).min(MAX_READ_INTERVAL);
        state.next_read = state.next_read + pause.saturating_sub(MIN_READ_INTERVAL);
        if state.link_number == response.link_number {
            transport.send_frame(response.peer, Channel::Sync, response.frame);
        }
    }

    /// Starts the reads that are due. Returns when to call it again, if requests are waiting.
    pub fn start_reads(
        &mut self,
        now: Instant,
        transport: &Transport,
        max_frame_bytes: usize,
    ) -> Option<Instant> {
        let mut deadline = None;
        for (&peer, state) in self.peers.iter_mut().filter(|(_, state)| !state.is_reading) {
            let Some(&(request_id, request)) = state.requests.front() else { continue };
            if now < state.next_read || transport.get_queued_bytes(peer, Channel::Sync) >= self.refill_bytes {
                deadline = Some(now + MIN_READ_INTERVAL);
                continue;
            }
            state.requests.pop_front();
            state.next_read = now + MIN_READ_INTERVAL;
            state.is_reading = self
                .reads
                .send(Read { peer, link_number: state.link_number, request_id, request, max_frame_bytes })
                .is_ok();
        }
        deadline
    }
}
