//! The queues between the event loop and the API.
//!
//! Invariant: the API sees admissions, epoch changes and blocks in the order in which the replica produced them.
//! Rationale: a wake-up costs more than a message, so submissions wait for the event loop's next tick or for the
//! seal of their batch, and admissions that need no reply wait for the next block.
//! Memory: [`MAX_QUEUED_SUBMISSION_BYTES`] plus one submission, and `max_event_bytes` plus the output of one iteration
//! of the event loop, both in the queue and in the API.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use stockade_replica::{Admission, DropCause, Precedence, RecordRejection};
use stockade_transport::Waker;
use stockade_types::{DeliveredBlock, Digest, MAX_INLINE_MESSAGE_BYTES, Message};
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

use crate::{
    NodeStatus,
    mutex::lock,
    queue_charge::{ENTRY_OVERHEAD_BYTES, get_charged_bytes},
};

/// Beyond it, submissions fail with [`SubmitError::QueueFull`].
pub const MAX_QUEUED_SUBMISSION_BYTES: usize = 8 << 20;
/// Charged per governance record, since each costs signature checks on the event loop.
const RECORD_OVERHEAD_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub enum NodeEvent {
    /// The result of one [`NodeHandle::submit_messages`] call, in the order of its messages. If all of them are
    /// [`Admission::Admitted`], the event does not wake the receiver and arrives with the next one that does.
    Admissions { token: u64, admissions: Vec<(Digest, Admission)> },
    /// Messages that the service refused: the token plus the position in the call, the id, and the reason.
    Rejections(Vec<(u64, Digest, String)>),
    /// Admitted messages that this replica will not save.
    Dropped { cause: DropCause, message_ids: Vec<Digest> },
    /// Every final block since the start of the process, in order of height. A snapshot restore skips heights.
    Delivered(Arc<DeliveredBlock>),
    /// Answers [`NodeHandle::request_barrier`] for every token up to `token`, after the delivery of `height`.
    ReadBarrier { token: u64, height: u64 },
}

#[derive(Debug)]
pub enum Submission {
    Messages { token: u64, messages: Vec<Message>, precedence: Precedence },
    Record { record: Bytes, reply: oneshot::Sender<Result<(), RecordRejection>> },
}

/// Nothing was admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("the client's part of the submission queue of {MAX_QUEUED_SUBMISSION_BYTES} bytes is full")]
    QueueFull,
    #[error("the replica is stopping")]
    Stopped,
}

struct Queue<T> {
    entries: VecDeque<T>,
    size_bytes: usize,
    is_closed: bool,
    /// Whether the consumer will take small entries in time without a wake-up.
    is_wakeup_deferred: bool,
}

impl<T> Queue<T> {
    fn new() -> Mutex<Self> {
        Mutex::new(Self {
            entries: VecDeque::new(),
            size_bytes: 0,
            is_closed: false,
            is_wakeup_deferred: false,
        })
    }

    fn push_entry(&mut self, entry: T, size_bytes: usize) {
        self.entries.push_back(entry);
        self.size_bytes += ENTRY_OVERHEAD_BYTES + size_bytes;
    }

    fn take_entries(&mut self) -> VecDeque<T> {
        self.size_bytes = 0;
        std::mem::take(&mut self.entries)
    }
}

#[derive(Default)]
struct BarrierRequests {
    newest_token: u64,
    is_untaken: bool,
}

struct Shared {
    barrier_requests: Mutex<BarrierRequests>,
    submissions: Mutex<Queue<Submission>>,
    events: Mutex<Queue<(Instant, NodeEvent)>>,
    event_notify: Notify,
    barrier_notify: Notify,
    node_status: Mutex<Arc<NodeStatus>>,
    waker: Option<Waker>,
    /// Beyond it, the event loop waits for the API before it takes more input.
    max_event_bytes: usize,
}

impl Shared {
    fn wake_event_loop(&self) {
        self.waker.iter().for_each(Waker::wake_within_tick);
    }
}

/// A Merkle tree has two digests per message.
fn get_delivery_bytes(DeliveredBlock { block, .. }: &DeliveredBlock) -> usize {
    let record_bytes: usize = block.records.iter().map(|(_, record)| record.len()).sum();
    let tree_bytes = 2 * size_of::<Digest>() * block.messages.len();
    size_of_val(&*block.messages) + size_of_val(&*block.batches) + record_bytes + tree_bytes
}

/// The API's access to the replica.
#[derive(Clone)]
pub struct NodeHandle(Arc<Shared>);

/// The API's end of the event queue.
pub struct EventReceiver(Arc<Shared>);

/// The event loop's end of both queues. A test can use it in place of a replica.
pub struct DriverHandle(Arc<Shared>);

/// Creates the queues. `waker` interrupts the event loop; without one, the owner of the [`DriverHandle`] polls.
pub fn create_handles(
    node_status: NodeStatus,
    waker: Option<Waker>,
    max_event_bytes: usize,
) -> (NodeHandle, EventReceiver, DriverHandle) {
    let shared = Arc::new(Shared {
        barrier_requests: Mutex::default(),
        submissions: Queue::new(),
        events: Queue::new(),
        event_notify: Notify::new(),
        barrier_notify: Notify::new(),
        node_status: Mutex::new(Arc::new(node_status)),
        waker,
        max_event_bytes,
    });
    (NodeHandle(shared.clone()), EventReceiver(shared.clone()), DriverHandle(shared))
}

impl NodeHandle {
    /// Queues `messages`; a [`NodeEvent::Admissions`] with the caller's `token` follows. It does not block, and
    /// under load it makes no system call.
    pub fn submit_messages(
        &self,
        token: u64,
        messages: Vec<Message>,
        precedence: Precedence,
    ) -> Result<(), SubmitError> {
        let size_bytes = get_charged_bytes(&messages);
        self.push_submission(Submission::Messages { token, messages, precedence }, size_bytes, precedence)
    }

    /// Submits an encoded governance record and returns the replica's verdict.
    pub async fn submit_record(&self, record: Bytes) -> Result<Result<(), RecordRejection>, SubmitError> {
        let (reply, verdict) = oneshot::channel();
        let size_bytes = RECORD_OVERHEAD_BYTES + record.len();
        self.push_submission(Submission::Record { record, reply }, size_bytes, Precedence::MAX)?;
        verdict.await.map_err(|_| SubmitError::Stopped)
    }

    /// Asks for a block that extends everything that the group has saved until now, and returns the request's token.
    /// Requests take no capacity in the submission queue.
    pub fn request_barrier(&self) -> u64 {
        let mut requests = lock(&self.0.barrier_requests);
        requests.newest_token += 1;
        if !std::mem::replace(&mut requests.is_untaken, true) {
            self.0.wake_event_loop();
            self.0.barrier_notify.notify_one();
        }
        requests.newest_token
    }

    pub fn get_node_status(&self) -> Arc<NodeStatus> {
        lock(&self.0.node_status).clone()
    }

    fn push_submission(
        &self,
        submission: Submission,
        size_bytes: usize,
        precedence: Precedence,
    ) -> Result<(), SubmitError> {
        let mut queue = lock(&self.0.submissions);
        if queue.is_closed {
            return Err(SubmitError::Stopped);
        }
        if queue.size_bytes as u64 > precedence.scale_hard_limit(MAX_QUEUED_SUBMISSION_BYTES as u64) {
            return Err(SubmitError::QueueFull);
        }
        queue.push_entry(submission, size_bytes);
        // A large message, a record and a full batch do not wait for the seal.
        let is_urgent = !queue.is_wakeup_deferred || queue.size_bytes > MAX_INLINE_MESSAGE_BYTES;
        drop(queue);
        if is_urgent {
            self.0.wake_event_loop();
        }
        Ok(())
    }
}

impl EventReceiver {
    /// Waits for events and returns all that are queued, each with its time, or `None` once the event loop has
    /// stopped. Cancel-safe.
    pub async fn receive_events(&mut self) -> Option<VecDeque<(Instant, NodeEvent)>> {
        loop {
            {
                let mut queue = lock(&self.0.events);
                if !queue.entries.is_empty() {
                    return Some(queue.take_entries());
                }
                if queue.is_closed {
                    return None;
                }
            }
            self.0.event_notify.notified().await;
        }
    }
}

impl DriverHandle {
    pub fn take_submissions(&self) -> VecDeque<Submission> {
        lock(&self.0.submissions).take_entries()
    }

    /// Returns the newest token, if a barrier was requested since the last call.
    pub fn take_barrier_request(&self) -> Option<u64> {
        let mut requests = lock(&self.0.barrier_requests);
        std::mem::take(&mut requests.is_untaken).then_some(requests.newest_token)
    }

    /// Like [`Self::take_barrier_request`], for an event loop that has no waker. Cancel-safe.
    pub async fn wait_for_barrier_request(&self) -> u64 {
        loop {
            match self.take_barrier_request() {
                Some(token) => return token,
                None => self.0.barrier_notify.notified().await,
            }
        }
    }

    /// While `is_deferred`, the event loop takes the submissions before it seals its pending batch.
    pub fn defer_wakeups(&self, is_deferred: bool) {
        let mut queue = lock(&self.0.submissions);
        queue.is_wakeup_deferred = is_deferred;
        if !is_deferred && !queue.entries.is_empty() {
            self.0.wake_event_loop();
        }
    }

    pub fn push_event(&self, event: NodeEvent) {
        let (size_bytes, is_urgent) = match &event {
            NodeEvent::Admissions { admissions, .. } => (
                size_of_val(admissions.as_slice()),
                admissions.iter().any(|(_, admission)| *admission != Admission::Admitted),
            ),
            NodeEvent::Rejections(rejections) => {
                (rejections.iter().map(|(.., reason)| ENTRY_OVERHEAD_BYTES + reason.len()).sum(), true)
            }
            NodeEvent::Dropped { message_ids, .. } => (size_of_val(message_ids.as_slice()), true),
            NodeEvent::Delivered(block) => (get_delivery_bytes(block), true),
            NodeEvent::ReadBarrier { .. } => (0, true),
        };
        let mut queue = lock(&self.0.events);
        queue.push_entry((Instant::now(), event), size_bytes);
        let is_full = queue.size_bytes > self.0.max_event_bytes;
        drop(queue);
        if is_urgent || is_full {
            self.0.event_notify.notify_one();
        }
    }

    /// Returns whether the API is more than `max_event_bytes` behind.
    pub fn is_event_queue_full(&self) -> bool {
        lock(&self.0.events).size_bytes > self.0.max_event_bytes
    }

    pub fn set_node_status(&self, node_status: NodeStatus) {
        *lock(&self.0.node_status) = Arc::new(node_status);
    }
}

impl Drop for DriverHandle {
    fn drop(&mut self) {
        let mut submissions = lock(&self.0.submissions);
        submissions.is_closed = true;
        submissions.take_entries();
        lock(&self.0.events).is_closed = true;
        self.0.event_notify.notify_one();
    }
}
