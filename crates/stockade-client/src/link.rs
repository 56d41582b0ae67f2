//! One submission stream to one entry replica. Receipts are verified here, so links verify in parallel.
//!
//! Invariant: every attempt is reported exactly once, as saved, as refused, or by the link's failure. A result
//! is checked against the id that the client computed, and one invalid result ends the link.
//! Memory: `MAX_QUEUED_BATCHES` unsent batches, and one entry per attempt younger than `MAX_ATTEMPT_AGE`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use foldhash::HashMap;
use stockade_types::{Digest, MAX_INLINE_MESSAGE_BYTES, Message, PartialTree, ReplicaId};
use tokio::{sync::mpsc, time::Instant};
use tokio_stream::{StreamExt, wrappers::ReceiverStream};

use crate::{
    ErrorCode, SavedMessage,
    error::Failure,
    group::Group,
    proto::{self, SubmissionBatch},
    submission::ProvenLeaves,
};

const MAX_QUEUED_BATCHES: usize = 4096;
/// One message of the largest size does not reach it.
const MAX_UNSENT_BYTES: usize = proto::MAX_REQUEST_BYTES;
/// A batch ends at this size, unless it has only one message.
const MAX_BATCH_BYTES: usize = 128 << 10;
/// A correct replica answers `outcome_unknown` well before this.
const MAX_ATTEMPT_AGE: Duration = Duration::from_secs(60);

pub(crate) struct Attempt {
    pub tag: u64,
    pub message: Message,
    /// Whether no replica got the message earlier. Only then does the latency describe this replica.
    pub is_first: bool,
}

pub(crate) enum LinkEvent {
    Opened,
    Saved {
        replica: ReplicaId,
        messages: Vec<(u64, SavedMessage)>,
        /// Of the oldest first attempt among the small messages.
        latency: Option<Duration>,
        /// When the newest first attempt was sent.
        newest_sent_at: Option<Instant>,
    },
    Refused {
        tags: Vec<u64>,
        failure: Failure,
        retry_after: Duration,
    },
    /// The link has ended; `tags` got no result.
    Failed {
        tags: Vec<u64>,
        failure: Failure,
    },
}

struct InFlight {
    id: Digest,
    sent_at: Instant,
    is_first: bool,
    is_small: bool,
}

struct Link {
    group: Arc<Group>,
    replica: ReplicaId,
    events: mpsc::UnboundedSender<LinkEvent>,
    in_flight: HashMap<u64, InFlight>,
    /// Of the batches that HTTP/2 has not taken yet.
    unsent_bytes: Arc<AtomicUsize>,
}

/// The dispatcher's end of a link. The link ends when it fails or this is dropped.
#[derive(Clone)]
pub(crate) struct LinkHandle {
    /// Bounded, like the events, by the dispatcher's pending messages.
    pub attempts: mpsc::UnboundedSender<Vec<Attempt>>,
    unsent_bytes: Arc<AtomicUsize>,
}

impl LinkHandle {
    /// Returns whether the replica reads more slowly than the client writes. Further messages would only wait,
    /// and would hide a busy reply behind them.
    pub fn is_backlogged(&self) -> bool {
        self.unsent_bytes.load(Relaxed) > MAX_UNSENT_BYTES && !self.attempts.is_closed()
    }
}

pub(crate) fn start_link(
    group: Arc<Group>,
    replica: ReplicaId,
    events: mpsc::UnboundedSender<LinkEvent>,
) -> LinkHandle {
    let ((sender, mut attempts), unsent_bytes) = (mpsc::unbounded_channel(), Arc::<AtomicUsize>::default());
    let handle = LinkHandle { attempts: sender, unsent_bytes: unsent_bytes.clone() };
    tokio::spawn(async move {
        let mut link = Link { group, replica, events, in_flight: HashMap::default(), unsent_bytes };
        let failure = link.run_stream(&mut attempts).await;
        attempts.close();
        let mut tags: Vec<u64> = link.in_flight.keys().copied().collect();
        while let Some(unsent) = attempts.recv().await {
            tags.extend(unsent.iter().map(|attempt| attempt.tag));
        }
        link.report_event(LinkEvent::Failed { tags, failure });
    });
    handle
}

impl Link {
    fn report_event(&self, event: LinkEvent) {
        // The dispatcher is gone only if the client was dropped.
        let _ = self.events.send(event);
    }

    async fn run_stream(&mut self, attempts: &mut mpsc::UnboundedReceiver<Vec<Attempt>>) -> Failure {
        let (group, replica) = (self.group.clone(), self.replica);
        let (batches, unsent_batches) = mpsc::channel(MAX_QUEUED_BATCHES);
        let unsent_bytes = self.unsent_bytes.clone();
        let unsent_batches = ReceiverStream::new(unsent_batches).map(move |(batch, size_bytes)| {
            unsent_bytes.fetch_sub(size_bytes, Relaxed);
            batch
        });
        let mut opening = std::pin::pin!(
            group.call_replica(replica, |mut stub| async move { stub.submit_stream(unsent_batches).await })
        );
        let mut results: Option<tonic::Streaming<proto::ResultBatch>> = None;
        let mut age_checks = tokio::time::interval(MAX_ATTEMPT_AGE / 4);
        loop {
            let is_open = results.is_some();
            let step = tokio::select! {
                received = attempts.recv() => match received {
                    Some(received) => self.send_attempts(received, &batches),
                    None => Err(Failure::new(replica, "the membership has changed")),
                },
                opened = &mut opening, if !is_open => opened.map(|stream| {
                    results = Some(stream);
                    self.report_event(LinkEvent::Opened);
                }),
                Some(received) = async { Some(results.as_mut()?.message().await) } => match received {
                    Ok(Some(batch)) => self.handle_results(batch).await,
                    Ok(None) => Err(Failure::new(replica, "the replica ended the stream")),
                    Err(status) => Err(Failure::from_status(replica, &status)),
                },
                now = age_checks.tick() => {
                    let is_stuck = self.in_flight.values().any(|sent| now - sent.sent_at > MAX_ATTEMPT_AGE);
                    if is_stuck { Err(Failure::new(replica, format!("no result within {MAX_ATTEMPT_AGE:?}"))) } else { Ok(()) }
                }
            };
            if let Err(failure) = step {
                return failure;
            }
        }
    }

    fn send_attempts(
        &mut self,
        attempts: Vec<Attempt>,
        batches: &mpsc::Sender<(SubmissionBatch, usize)>,
    ) -> Result<(), Failure> {
        let sent_at = Instant::now();
        let (mut submissions, mut batch_bytes) = (Vec::with_capacity(attempts.len()), 0);
        let mut is_queue_full = false;
        // A closed queue means that the call has failed, and its status names the cause.
        let mut send_batch = |submissions, size_bytes| {
            self.unsent_bytes.fetch_add(size_bytes, Relaxed);
            let result = batches.try_send((SubmissionBatch { submissions }, size_bytes));
            is_queue_full |= matches!(result, Err(mpsc::error::TrySendError::Full(_)));
        };
        for Attempt { tag, message, is_first } in attempts {
            let size_bytes = message.get_encoding().len();
            let is_full = batch_bytes + size_bytes > MAX_BATCH_BYTES
                || submissions.len() == proto::MAX_BATCH_SUBMISSIONS;
            if is_full && !submissions.is_empty() {
                send_batch(std::mem::take(&mut submissions), std::mem::take(&mut batch_bytes));
            }
            batch_bytes += size_bytes;
            let is_small = size_bytes <= MAX_INLINE_MESSAGE_BYTES;
            self.in_flight.insert(tag, InFlight { id: message.get_id(), sent_at, is_first, is_small });
            submissions.push(proto::Submission {
                payload: message.get_payload(),
                nonce: Some(message.get_encoding().slice_ref(message.get_nonce())),
                expires_at_ms: Some(message.get_expiry_ms()),
                tag,
            });
        }
        send_batch(submissions, batch_bytes);
        if is_queue_full {
            return Err(Failure::new(self.replica, format!("{MAX_QUEUED_BATCHES} batches are unread")));
        }
        Ok(())
    }

    async fn handle_results(&mut self, batch: proto::ResultBatch) -> Result<(), Failure> {
        for saved in batch.saved {
            self.handle_saved(saved).await?;
        }
        for mut refusal in batch.refusals {
            refusal.tags.retain(|tag| self.in_flight.remove(tag).is_some());
            if refusal.tags.is_empty() {
                return Err(Failure::new(self.replica, "a refusal names no outstanding tag"));
            }
            let failure = Failure::with_code(self.replica, refusal.code(), &refusal.message);
            let retry_after = Duration::from_millis(refusal.retry_after_ms.into());
            self.report_event(LinkEvent::Refused { tags: refusal.tags, failure, retry_after });
        }
        Ok(())
    }

    async fn handle_saved(&mut self, saved: proto::SavedGroup) -> Result<(), Failure> {
        let replica = self.replica;
        let proof = match self.group.get_cached_proof(saved.height) {
            Some(proof) => proof,
            None => self.group.verify_encoded_proof(replica, &saved.block_proof).await?,
        };
        let summary = proof.summaries[0];
        let claims = || saved.tags.iter().zip(&saved.leaf_indexes);
        let leaves: Option<Vec<_>> =
            claims().map(|(tag, &leaf_index)| Some((leaf_index, self.in_flight.get(tag)?.id))).collect();
        let siblings = proto::decode_digests(&saved.siblings);
        let tree = leaves
            .and_then(|leaves| {
                PartialTree::verify_multiproof(summary.root, summary.message_count, leaves, siblings)
            })
            .ok_or_else(|| {
                let text = format!(
                    "the Merkle proof for height {} does not prove the submitted messages",
                    summary.height
                );
                Failure::with_code(replica, ErrorCode::Unspecified, &text)
            })?;
        let leaves = Arc::new(ProvenLeaves { proof, tree });
        let (now, mut latency, mut newest_sent_at) = (Instant::now(), None, None);
        let messages = claims().filter_map(|(&tag, &leaf_index)| {
            let sent = self.in_flight.remove(&tag)?;
            latency = latency.max((sent.is_first && sent.is_small).then(|| now - sent.sent_at));
            newest_sent_at = newest_sent_at.max(sent.is_first.then_some(sent.sent_at));
            let (index, height) = (summary.first_index + u64::from(leaf_index), summary.height);
            Some((tag, SavedMessage { message_id: sent.id, index, height, replica, leaves: leaves.clone() }))
        });
        let messages = messages.collect();
        self.report_event(LinkEvent::Saved { replica, messages, latency, newest_sent_at });
        Ok(())
    }
}
