//! The attempts of one link, from the dispatcher to HTTP/2 and until their results.
//!
//! Invariant: an attempt is either unsent or sent, and moves only under the queue's lock. An unsent attempt has
//! certainly not been admitted, so it can be withdrawn, and can end as busy.
//! Memory: about `MAX_UNSENT_BYTES` of unsent messages, and one small entry per sent attempt.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, Waker},
    time::Duration,
};

use foldhash::HashMap;
use stockade_types::{Digest, MAX_INLINE_MESSAGE_BYTES, Message};
use tokio::time::Instant;
use tokio_stream::Stream;

use crate::{
    mutex::lock,
    proto::{self, SubmissionBatch},
};

/// How long an attempt waits for a replica that reads more slowly than the client writes.
pub(crate) const MAX_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// One message of the largest size does not reach it.
const MAX_UNSENT_BYTES: usize = proto::MAX_REQUEST_BYTES;
/// A batch ends at this size, unless it has only one message.
const MAX_BATCH_BYTES: usize = 64 << 10;

pub(crate) struct Attempt {
    pub tag: u64,
    pub message: Message,
    /// Whether no replica got the message earlier. Only then does the latency describe this replica.
    pub is_first: bool,
    pub queued_at: Instant,
}

pub(crate) struct SentAttempt {
    pub id: Digest,
    /// When the attempt was queued.
    pub sent_at: Instant,
    pub is_first: bool,
    pub is_small: bool,
}

#[derive(Default)]
enum StreamState {
    #[default]
    Connecting,
    /// With the waker of HTTP/2, if it waits for a batch.
    Open(Option<Waker>),
    Closed,
}

#[derive(Default)]
pub(crate) struct LinkQueue {
    state: StreamState,
    unsent: VecDeque<Attempt>,
    unsent_bytes: usize,
    /// When the dispatcher first found unsent attempts, since HTTP/2 last emptied the queue.
    blocked_at: Option<Instant>,
    /// When attempts were last appended, or the queue was first found empty.
    used_at: Option<Instant>,
    /// By tag.
    pub sent: HashMap<u64, SentAttempt>,
}

impl LinkQueue {
    pub fn is_closed(&self) -> bool {
        matches!(self.state, StreamState::Closed)
    }

    pub fn has_unsent_attempts(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn has_attempts(&self) -> bool {
        self.has_unsent_attempts() || !self.sent.is_empty()
    }

    /// Closes the queue if it is empty and was not used for `timeout`, and returns whether it did.
    pub fn close_if_idle(&mut self, timeout: Duration) -> bool {
        let is_idle =
            !self.has_attempts() && self.used_at.get_or_insert_with(Instant::now).elapsed() >= timeout;
        if is_idle {
            self.close_queue();
        }
        is_idle
    }

    /// Returns whether attempts may become overdue. Otherwise the queue needs no timer.
    pub fn may_block(&self) -> bool {
        (self.blocked_at.is_some() && self.has_unsent_attempts()) || self.unsent_bytes > MAX_BATCH_BYTES / 2
    }

    pub fn is_full(&self) -> bool {
        self.unsent_bytes > MAX_UNSENT_BYTES
    }

    /// Empties `attempts`, unless the queue is closed.
    pub fn append_attempts(&mut self, attempts: &mut Vec<Attempt>) {
        match &mut self.state {
            StreamState::Closed => return,
            StreamState::Open(waker) => waker.take().into_iter().for_each(Waker::wake),
            StreamState::Connecting => {}
        }
        self.unsent_bytes +=
            attempts.iter().map(|attempt| attempt.message.get_encoding().len()).sum::<usize>();
        self.used_at = attempts.last().map(|attempt| attempt.queued_at);
        self.unsent.extend(attempts.drain(..));
    }

    fn pop_attempt_if(&mut self, predicate: impl FnOnce(&mut Attempt) -> bool) -> Option<Attempt> {
        let attempt = self.unsent.pop_front_if(predicate)?;
        self.unsent_bytes -= attempt.message.get_encoding().len();
        Some(attempt)
    }

    /// Returns the tags of the attempts that flow control has held for `MAX_QUEUE_DELAY`. Time in a
    /// handshake, or before the first call that finds the attempts, says nothing about the replica's load and does not count.
    pub fn withdraw_overdue_attempts(&mut self, now: Instant) -> Vec<u64> {
        if self.unsent.is_empty() || matches!(self.state, StreamState::Connecting) {
            return Vec::new();
        }
        let blocked_at = *self.blocked_at.get_or_insert(now);
        let is_overdue = |attempt: &mut Attempt| now - attempt.queued_at.max(blocked_at) >= MAX_QUEUE_DELAY;
        std::iter::from_fn(|| self.pop_attempt_if(is_overdue)).map(|attempt| attempt.tag).collect()
    }

    /// Returns the tags of the sent attempts and of the unsent ones.
    pub fn close_queue(&mut self) -> (Vec<u64>, Vec<u64>) {
        let closed = std::mem::replace(self, Self { state: StreamState::Closed, ..Self::default() });
        if let StreamState::Open(Some(waker)) = closed.state {
            waker.wake();
        }
        (closed.sent.into_keys().collect(), closed.unsent.iter().map(|attempt| attempt.tag).collect())
    }

    fn take_batch(&mut self) -> SubmissionBatch {
        let (mut submissions, mut batch_bytes) = (Vec::with_capacity(self.unsent.len().min(512)), 0);
        while submissions.len() < proto::MAX_BATCH_SUBMISSIONS
            && let Some(Attempt { tag, message, is_first, queued_at }) = self.pop_attempt_if(|next| {
                batch_bytes == 0 || batch_bytes + next.message.get_encoding().len() <= MAX_BATCH_BYTES
            })
        {
            batch_bytes += message.get_encoding().len();
            let is_small = message.get_encoding().len() <= MAX_INLINE_MESSAGE_BYTES;
            self.sent
                .insert(tag, SentAttempt { id: message.get_id(), sent_at: queued_at, is_first, is_small });
            submissions.push(proto::Submission {
                wait_for_result: false,
                payload: message.get_payload(),
                nonce: Some(message.get_encoding().slice_ref(message.get_nonce())),
                expires_at_ms: Some(message.get_expiry_ms()),
                tag,
            });
        }
        SubmissionBatch { submissions }
    }
}

/// The request body of a submission stream. HTTP/2 polls it only while it has flow-control credit.
pub(crate) struct BatchStream(pub Arc<Mutex<LinkQueue>>);

impl Stream for BatchStream {
    type Item = SubmissionBatch;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<SubmissionBatch>> {
        let mut queue = lock(&self.0);
        if queue.is_closed() {
            return Poll::Ready(None);
        }
        if queue.unsent.is_empty() {
            queue.state = StreamState::Open(Some(context.waker().clone()));
            queue.blocked_at = None;
            return Poll::Pending;
        }
        queue.state = StreamState::Open(None);
        Poll::Ready(Some(queue.take_batch()))
    }
}
