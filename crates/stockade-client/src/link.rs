//! One submission stream to one entry replica. Receipts are verified here, so links verify in parallel.
//!
//! Invariant: every attempt is reported exactly once, as saved, as refused, or by the link's failure. A result
//! is checked against the id that the client computed, and one invalid result ends the link. So does a
//! silent connection, which the replica's heartbeats distinguish from a slow upload and from a stalled group.
//! Memory: one entry per attempt younger than `MAX_ATTEMPT_AGE`.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use stockade_types::{BlockProof, Digest, PartialTree, ReplicaId};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, MissedTickBehavior, interval_at},
};
use tonic::{Request, Streaming, metadata::AsciiMetadataValue};

use crate::{
    ErrorCode, FailureKind, ReplicaFailure, SavedMessage,
    connections::Connection,
    group::{Group, get_local_time},
    link_queue::{BatchStream, LinkQueue},
    mutex::lock,
    proto,
    signed_answers::AnswerSignature,
    submission::ProvenLeaves,
};

/// A correct replica answers `outcome_unknown` well before this.
const MAX_ATTEMPT_AGE: Duration = Duration::from_secs(60);
/// A link ends after this many heartbeat intervals in which it has attempts and its connection receives nothing.
const MAX_SILENT_INTERVALS: u32 = 3;
/// A link without attempts ends after this long, before a proxy's usual timeout of 60 s would fail it.
const IDLE_TIMEOUT: Duration = Duration::from_secs(50);

pub(crate) enum LinkEvent {
    Opened,
    /// Precedes the results of a batch with `is_late`.
    Late(ReplicaId),
    /// The replica claims to have received more of an incomplete batch.
    UploadProgress(ReplicaId),
    Saved {
        replica: ReplicaId,
        messages: Vec<(u64, SavedMessage)>,
        /// The epoch and view of the certificate, and whether the batch had `is_late`.
        view: (u64, u64),
        is_late: bool,
        /// Of the oldest first attempt among the small messages.
        latency: Option<Duration>,
        /// When the newest first attempt was sent.
        newest_sent_at: Option<Instant>,
    },
    Refused {
        tags: Vec<u64>,
        failure: ReplicaFailure,
        retry_after: Duration,
        has_small_message: bool,
        /// The newest epoch when the link was started.
        link_epoch: u64,
    },
    /// The link has ended, and these attempts got no result.
    Failed {
        sent_tags: Vec<u64>,
        unsent_tags: Vec<u64>,
        failure: ReplicaFailure,
    },
}

struct Link {
    group: Arc<Group>,
    replica: ReplicaId,
    epoch: u64,
    events: mpsc::UnboundedSender<LinkEvent>,
    queue: Arc<Mutex<LinkQueue>>,
}

/// The dispatcher's end of a link. The link ends when it fails or this is dropped.
pub(crate) struct LinkHandle {
    pub queue: Arc<Mutex<LinkQueue>>,
    _is_in_use: oneshot::Receiver<()>,
}

pub(crate) fn start_link(
    group: Arc<Group>,
    replica: ReplicaId,
    events: mpsc::UnboundedSender<LinkEvent>,
) -> LinkHandle {
    let (mut is_in_use, receiver) = oneshot::channel();
    let link = Link { epoch: group.get_epoch_number(), group, replica, events, queue: Arc::default() };
    let handle = LinkHandle { queue: link.queue.clone(), _is_in_use: receiver };
    tokio::spawn(async move {
        let failure = tokio::select! {
            biased;
            result = link.run_stream() => match result {
                Ok(()) => return,
                Err(failure) => failure,
            },
            () = is_in_use.closed() => ReplicaFailure::new(replica, FailureKind::Connection, "the membership has changed"),
            failure = link.wait_for_overdue_attempt() => failure,
        };
        let (sent_tags, unsent_tags) = lock(&link.queue).close_queue();
        link.report_event(LinkEvent::Failed { sent_tags, unsent_tags, failure });
    });
    handle
}

impl Link {
    fn report_event(&self, event: LinkEvent) {
        // The dispatcher is gone only if the client was dropped.
        let _ = self.events.send(event);
    }

    /// Returns `Ok` once it has closed the queue without any attempt in it.
    async fn run_stream(&self) -> Result<(), ReplicaFailure> {
        let (replica, connection) = (self.replica, self.group.get_connection(self.replica)?);
        let mut request = Request::new(BatchStream(self.queue.clone()));
        request.metadata_mut().insert(proto::HEARTBEAT_HEADER, AsciiMetadataValue::from_static("1"));
        let (response, signature) = (self.group)
            .call_connection(
                replica,
                &connection,
                |mut stub| async move { stub.submit_stream(request).await },
            )
            .await?;
        self.report_event(LinkEvent::Opened);
        let has_heartbeats = response.metadata().contains_key(proto::HEARTBEAT_HEADER);
        tokio::select! {
            biased;
            failure = self.receive_results(response.into_inner(), &signature) => Err(failure),
            result = self.wait_until_idle_or_silent(&connection, has_heartbeats) => result,
        }
    }

    async fn receive_results(
        &self,
        mut results: Streaming<proto::ResultBatch>,
        signature: &AnswerSignature,
    ) -> ReplicaFailure {
        let mut partial_bytes = 0;
        loop {
            let batch = match results.message().await {
                Ok(Some(batch)) => batch,
                Ok(None) => {
                    return ReplicaFailure::new(
                        self.replica,
                        FailureKind::Connection,
                        "the replica ended the stream",
                    );
                }
                Err(status) => return ReplicaFailure::from_status(self.replica, &status),
            };
            if std::mem::replace(&mut partial_bytes, batch.partial_batch_bytes) != partial_bytes
                && partial_bytes > 0
            {
                self.report_event(LinkEvent::UploadProgress(self.replica));
            }
            if let Err(failure) = self.handle_results(batch, signature).await {
                return failure;
            }
        }
    }

    /// Counts intervals instead of time, so that a pause of this process is no silence.
    async fn wait_until_idle_or_silent(
        &self,
        connection: &Arc<Connection>,
        has_heartbeats: bool,
    ) -> Result<(), ReplicaFailure> {
        let connections = &self.group.connections;
        let mut total_silence = connections.total_silence.subscribe();
        let mut ticks = interval_at(Instant::now() + proto::HEARTBEAT_INTERVAL, proto::HEARTBEAT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silent_since, mut silent_count) = (Instant::now(), 0);
        loop {
            tokio::select! {
                _ = ticks.tick() => {}
                _ = total_silence.changed() => {
                    if lock(&self.queue).close_if_idle(Duration::ZERO) {
                        return Ok(());
                    }
                    if has_heartbeats {
                        break;
                    }
                }
            }
            let mut queue = lock(&self.queue);
            if queue.close_if_idle(IDLE_TIMEOUT) {
                return Ok(());
            }
            let is_waiting = has_heartbeats && queue.has_attempts();
            drop(queue);
            if !is_waiting
                || silent_count == 0
                || connection.activity.get_arrivals().received_at > Some(silent_since)
            {
                (silent_since, silent_count) = (Instant::now(), u32::from(is_waiting));
            } else if silent_count < MAX_SILENT_INTERVALS {
                silent_count += 1;
            } else {
                if connections.record_unanswered(connection, silent_since) {
                    connections.total_silence.send_replace(());
                }
                break;
            }
        }
        let detail =
            format!("the connection is silent for {:?}", MAX_SILENT_INTERVALS * proto::HEARTBEAT_INTERVAL);
        Err(ReplicaFailure::new(self.replica, FailureKind::Timeout, detail))
    }

    async fn wait_for_overdue_attempt(&self) -> ReplicaFailure {
        while !lock(&self.queue).sent.values().any(|sent| sent.sent_at.elapsed() > MAX_ATTEMPT_AGE) {
            tokio::time::sleep(MAX_ATTEMPT_AGE / 4).await;
        }
        ReplicaFailure::from_timeout(self.replica, MAX_ATTEMPT_AGE)
    }

    async fn handle_results(
        &self,
        batch: proto::ResultBatch,
        signature: &AnswerSignature,
    ) -> Result<(), ReplicaFailure> {
        if batch.is_late {
            self.report_event(LinkEvent::Late(self.replica));
        }
        for saved in batch.saved {
            self.handle_saved(saved, batch.is_late).await?;
        }
        for mut refusal in batch.refusals {
            let mut queue = lock(&self.queue);
            if refusal.code() == ErrorCode::Expired {
                let get_id = |tag| queue.sent.get(tag).map_or(Digest::ZERO, |sent| sent.id);
                let message_ids = Vec::from_iter(refusal.tags.iter().take(queue.sent.len()).map(get_id));
                signature.check_expiry(&message_ids, &refusal.signature)?;
                refusal.tags.truncate(message_ids.len());
            }
            let has_small_message =
                refusal.tags.iter().any(|tag| queue.sent.get(tag).is_some_and(|sent| sent.is_small));
            refusal.tags.retain(|tag| queue.sent.remove(tag).is_some());
            if refusal.tags.is_empty() {
                return Err(ReplicaFailure::from_invalid_answer(
                    self.replica,
                    "a refusal names no outstanding tag",
                ));
            }
            let failure =
                ReplicaFailure::new(self.replica, FailureKind::Refused(refusal.code()), &refusal.message);
            let retry_after = Duration::from_millis(refusal.retry_after_ms.into());
            self.report_event(LinkEvent::Refused {
                tags: refusal.tags,
                failure,
                retry_after,
                has_small_message,
                link_epoch: self.epoch,
            });
        }
        Ok(())
    }

    async fn verify_saved(
        &self,
        saved: &proto::SavedGroup,
    ) -> Result<(Arc<BlockProof>, PartialTree), ReplicaFailure> {
        let describe_failure = || {
            let text =
                format!("the Merkle proof for height {} does not prove the submitted messages", saved.height);
            ReplicaFailure::from_invalid_answer(self.replica, text)
        };
        let message_ids: Option<Vec<_>> = Some(lock(&self.queue))
            .filter(|queue| saved.tags.len() <= queue.sent.len())
            .and_then(|queue| saved.tags.iter().map(|tag| Some(queue.sent.get(tag)?.id)).collect());
        let message_ids =
            message_ids.filter(|ids| ids.len() == saved.leaf_indexes.len()).ok_or_else(describe_failure)?;
        let proof = match self.group.get_cached_proof(saved.height) {
            Some(proof) => proof,
            None => self.group.verify_encoded_proof(self.replica, &saved.block_proof).await?,
        };
        let (summary, siblings) = (proof.summaries[0], proto::decode_digests(&saved.siblings));
        let leaves = saved.leaf_indexes.iter().copied().zip(message_ids.iter().copied()).collect();
        let tree = PartialTree::verify_multiproof(summary.root, summary.message_count, leaves, siblings)
            .ok_or_else(describe_failure)?;
        lock(&self.group.block_clock).record_receipts(&message_ids, summary.timestamp_ms, get_local_time());
        Ok((proof, tree))
    }

    async fn handle_saved(&self, saved: proto::SavedGroup, is_late: bool) -> Result<(), ReplicaFailure> {
        let replica = self.replica;
        let (proof, tree) = loop {
            let membership = self.group.get_membership();
            let verified = self.verify_saved(&saved).await?;
            self.group.confirm_history(replica).await?;
            if self.group.is_newest_epoch(&membership) {
                break verified;
            }
        };
        let (summary, view) =
            (proof.summaries[0], (proof.certificate.block.epoch, proof.certificate.block.view));
        let claims = || saved.tags.iter().zip(&saved.leaf_indexes);
        let leaves = Arc::new(ProvenLeaves {
            proof,
            tree,
            leaf_indexes: saved.leaf_indexes.clone(),
            results: Default::default(),
        });
        let (now, mut latency, mut newest_sent_at) = (Instant::now(), None, None);
        let mut queue = lock(&self.queue);
        let messages = claims().filter_map(|(&tag, &leaf_index)| {
            let sent = queue.sent.remove(&tag)?;
            latency = latency.max((sent.is_first && sent.is_small).then(|| now - sent.sent_at));
            newest_sent_at = newest_sent_at.max(sent.is_first.then_some(sent.sent_at));
            let (index, height) = (summary.first_index + u64::from(leaf_index), summary.height);
            Some((tag, SavedMessage { message_id: sent.id, index, height, replica, leaves: leaves.clone() }))
        });
        let messages = messages.collect();
        drop(queue);
        self.report_event(LinkEvent::Saved { replica, messages, view, is_late, latency, newest_sent_at });
        Ok(())
    }
}
