//! Answers peers' history requests on separate threads.
//!
//! Invariant: each peer has at most one read in progress per thread, so its first-in, first-out queue serves peers
//! round-robin. A read starts only when the peer has taken most of the previous response, so a peer that does not
//! read causes no disk reads. Reads take a fixed part of a thread's time at most, however costly the requests are,
//! and each peer that uses the thread gets an equal share of that.
//! Rationale: a request for a listing reads up to 256 whole blocks, which a hostile member can fill with records.
//! Only the reconciler needs them, so they have their own thread, and never delay a replica that must catch up to vote.
//! Memory: per peer and thread, [`MAX_QUEUED_REQUESTS`] requests and one response; per peer, [`REFILL_BYTES`] more.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, mpsc},
    time::Duration,
};

use nix::time::{ClockId, clock_gettime};
use stockade_replica::{BlockContent, BlockRequest, CatchUpRequest, build_history_response};
use stockade_transport::{Limits, Transport};
use stockade_types::{Channel, HistoryReader, Instant, ReplicaId, Thresholds};

use crate::notifier::{HistoryResponse, Notification, Notifier};

/// Per peer. Further requests are dropped, and the requester's timeout applies.
const MAX_QUEUED_REQUESTS: usize = 32;
/// The next read for a peer starts once its transport queue is shorter than this.
const REFILL_BYTES: usize = 256 << 10;
/// Per peer. It bounds the cost of requests whose responses are too small for the byte quota to do so.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(4);
/// The longest time between two checks of a full transport queue. The event loop also checks it whenever it sends.
const FULL_QUEUE_INTERVAL: Duration = Duration::from_millis(40);
/// A read costs `f` times its CPU time, since larger groups have more holders, or its duration up to this. A longer wait
/// is due to a stalled disk or a pause.
const MAX_CHARGED_WAIT: Duration = Duration::from_millis(250);
/// The name of each thread, and the inverse of the part of its time that reads may take.
const THREADS: [(&str, u32); 2] = [("history", 2), ("listings", 8)];

struct Read {
    peer: ReplicaId,
    link_number: u64,
    request_id: u64,
    request: CatchUpRequest,
    max_frame_bytes: usize,
}

#[derive(Default)]
struct PeerState {
    link_number: u64,
    requests: VecDeque<(u64, CatchUpRequest)>,
    is_reading: bool,
    next_read: Instant,
}

/// The reads of one thread.
struct ReadQueue {
    pause_factor: u32,
    peers: BTreeMap<ReplicaId, PeerState>,
    reads: mpsc::Sender<Read>,
    refill_bytes: usize,
    polled_at: Instant,
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
}

pub(crate) struct HistoryServer {
    /// Parallel to [`THREADS`].
    queues: Vec<ReadQueue>,
}

impl HistoryServer {
    /// Starts the threads, which end when the server is dropped.
    pub fn start(
        reader: impl HistoryReader + Send + Sync + 'static,
        limits: &Limits,
        thresholds: Thresholds,
        notifier: Notifier,
    ) -> io::Result<Self> {
        let (reader, cpu_factor) = (Arc::new(reader), thresholds.max_faulty.max(1) as u32);
        let start_thread = |(thread_index, (name, pause_factor)): (usize, (&str, u32))| {
            let ((reads, receiver), reader, notifier) = (mpsc::channel(), reader.clone(), notifier.clone());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                for Read { peer, link_number, request_id, request, max_frame_bytes } in receiver {
                    let (started_at, first_cpu_time) = (std::time::Instant::now(), get_thread_cpu_time());
                    let frame = build_history_response(&*reader, request_id, request, max_frame_bytes);
                    let cpu_time = get_thread_cpu_time().saturating_sub(first_cpu_time);
                    let cost = started_at.elapsed().min(MAX_CHARGED_WAIT).max(cpu_factor * cpu_time);
                    let response = HistoryResponse { thread_index, peer, link_number, frame, cost };
                    notifier.send_notification(Notification::History(response));
                }
            })?;
            Ok(ReadQueue::new(reads, pause_factor, REFILL_BYTES.min(limits.queue_bytes)))
        };
        Ok(Self { queues: THREADS.into_iter().enumerate().map(start_thread).collect::<io::Result<_>>()? })
    }

    pub fn queue_request(&mut self, peer: ReplicaId, request_id: u64, request: CatchUpRequest) {
        let thread_index = usize::from(matches!(
            request,
            CatchUpRequest::Blocks(BlockRequest { content: BlockContent::Listing { .. }, .. })
        ));
        self.queues[thread_index].queue_request(peer, request_id, request);
    }

    /// Discards the requests of the peer's previous link: their ids mean nothing on the next one.
    pub fn reset_link(&mut self, peer: ReplicaId) {
        for state in self.queues.iter_mut().filter_map(|queue| queue.peers.get_mut(&peer)) {
            state.link_number += 1;
            state.requests.clear();
        }
    }

    pub fn send_response(&mut self, transport: &mut Transport, response: HistoryResponse) {
        if self.queues[response.thread_index].finish_read(&response) {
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
        let get_queued_bytes = |peer| transport.get_queued_bytes(peer, Channel::Sync);
        self.queues
            .iter_mut()
            .filter_map(|queue| queue.start_due_reads(now, get_queued_bytes, max_frame_bytes))
            .min()
    }
}

impl ReadQueue {
    fn new(reads: mpsc::Sender<Read>, pause_factor: u32, refill_bytes: usize) -> Self {
        Self { pause_factor, peers: BTreeMap::new(), reads, refill_bytes, polled_at: Instant::default() }
    }

    fn queue_request(&mut self, peer: ReplicaId, request_id: u64, request: CatchUpRequest) {
        let requests = &mut self.peers.entry(peer).or_default().requests;
        if requests.len() < MAX_QUEUED_REQUESTS {
            requests.push_back((request_id, request));
        }
    }

    /// Pauses the peer in proportion to the read's cost. Returns whether the response is for its current link.
    fn finish_read(&mut self, response: &HistoryResponse) -> bool {
        // A paused peer counts, or colluders would get larger shares by sending each request just in time.
        let is_busy = |state: &&PeerState| {
            state.is_reading || !state.requests.is_empty() || state.next_read > self.polled_at
        };
        let pause = self.pause_factor * self.peers.values().filter(is_busy).count() as u32 * response.cost;
        let state = self.peers.entry(response.peer).or_default();
        state.is_reading = false;
        state.next_read = state.next_read + pause.saturating_sub(MIN_READ_INTERVAL);
        state.link_number == response.link_number
    }

    fn start_due_reads(
        &mut self,
        now: Instant,
        get_queued_bytes: impl Fn(ReplicaId) -> usize,
        max_frame_bytes: usize,
    ) -> Option<Instant> {
        self.polled_at = now;
        let mut deadline = None;
        for (&peer, state) in self.peers.iter_mut().filter(|(_, state)| !state.is_reading) {
            let Some(&(request_id, request)) = state.requests.front() else { continue };
            let is_queue_full = get_queued_bytes(peer) >= self.refill_bytes;
            if now < state.next_read || is_queue_full {
                let due_at = state
                    .next_read
                    .max(now + if is_queue_full { FULL_QUEUE_INTERVAL } else { MIN_READ_INTERVAL });
                deadline = Some(deadline.map_or(due_at, |deadline: Instant| deadline.min(due_at)));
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

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn create_request(content: BlockContent) -> CatchUpRequest {
        let purpose = stockade_replica::Purpose::Backfill;
        CatchUpRequest::Blocks(BlockRequest { purpose, first_height: 1, last_height: 1, content })
    }

    #[test]
    fn requests_for_listings_do_not_wait_in_the_queue_of_other_reads() {
        let (queues, receivers): (Vec<_>, Vec<_>) = THREADS
            .into_iter()
            .map(|(_, pause_factor)| {
                let (reads, receiver) = mpsc::channel();
                (ReadQueue::new(reads, pause_factor, 1), receiver)
            })
            .unzip();
        let (mut server, peer) = (HistoryServer { queues }, ReplicaId::from_index(1));
        server.queue_request(peer, 0, create_request(BlockContent::Listing { holder: peer }));
        server.queue_request(peer, 1, create_request(BlockContent::Items { first_item: 0 }));
        server.queues.iter_mut().for_each(|queue| _ = queue.start_due_reads(Instant::default(), |_| 0, 0));
        let request_ids: Vec<_> =
            receivers.iter().map(|receiver| receiver.try_recv().unwrap().request_id).collect();
        assert_eq!(request_ids, [1, 0]);
    }

    /// Peer 0 has reads of 1 ms. Four colluders have reads of 300 ms, and queue each request only when it is due.
    /// Returns the number of peer 0's reads in 60 s.
    fn count_reads_beside_colluders(pause_factor: u32) -> usize {
        let (reads, receiver) = mpsc::channel();
        let mut now = Instant::default();
        let mut server = ReadQueue::new(reads, pause_factor, 1);
        let (request, mut honest_count) = (create_request(BlockContent::Items { first_item: 0 }), 0);
        while now - Instant::default() < Duration::from_secs(60) {
            for peer in (0..5).map(ReplicaId::from_index) {
                if server.peers.get(&peer).is_none_or(|state| !state.is_reading && now >= state.next_read) {
                    server.queue_request(peer, 0, request);
                }
            }
            server.start_due_reads(now, |_| 0, 0);
            let read = receiver.try_recv().ok();
            let is_hostile = read.as_ref().is_some_and(|read| read.peer.to_index() > 0);
            let cost = Duration::from_millis(if is_hostile { 300 } else { 1 });
            now = now + cost;
            if let Some(Read { peer, link_number, .. }) = read {
                server.finish_read(&HistoryResponse {
                    thread_index: 0,
                    peer,
                    link_number,
                    frame: Bytes::new(),
                    cost,
                });
                honest_count += usize::from(!is_hostile);
            }
        }
        honest_count
    }

    #[test]
    fn colluders_with_costly_reads_leave_half_of_the_thread_to_other_peers() {
        let honest_count = count_reads_beside_colluders(THREADS[0].1);
        // One read per 10 ms, for half of the time.
        assert!(honest_count >= 3_000, "honest_count={honest_count}");
    }

    #[test]
    fn colluders_with_costly_reads_leave_a_backfill_its_share() {
        let honest_count = count_reads_beside_colluders(THREADS[1].1);
        // One read per 40 ms, for 7/8 of the time.
        assert!(honest_count >= 1_312, "honest_count={honest_count}");
    }
}
