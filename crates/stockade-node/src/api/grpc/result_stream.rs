//! The server's end of a submission stream.
//!
//! Invariant: submissions are read only while the HTTP library polls for results and none is queued, so a client
//! that stops reading stops its own stream, and its queued results never exceed its waiters plus one batch.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures_util::Stream;
use stockade_proto::{self as proto, ErrorCode};
use stockade_types::{Message, UnhashedMessage};
use tokio::{
    sync::mpsc,
    time::{Sleep, sleep},
};
use tonic::Status;

use crate::api::{
    limits::{ApiError, Charge, ClientQuota, MessageReader},
    operations::{Refusals, Reply, Session, Submissions},
};

/// A result batch ends after the reply that reaches this size.
const MAX_RESULT_BATCH_BYTES: usize = 256 << 10;

/// The response of a submission stream. Polling it also reads and submits the request's batches.
pub struct ResultStream {
    submissions: Arc<Submissions>,
    /// `None` once the request has ended. The replies then end with the last waiter.
    input: Option<(MessageReader, Arc<Session>)>,
    replies: mpsc::UnboundedReceiver<(Reply, Charge)>,
    /// Why the request ended early; reported after the results of the earlier batches.
    failure: Option<ApiError>,
    has_heartbeats: bool,
    signer: Option<proto::AnswerSigner>,
    /// Runs from the last batch, while the client waits for a result.
    heartbeat_timer: Option<Pin<Box<Sleep>>>,
}

fn submit_batch(submissions: &Submissions, session: &Arc<Session>, encoding: Bytes) -> Result<(), ApiError> {
    let batch: proto::SubmissionBatch = prost::Message::decode(encoding).map_err(ApiError::invalid)?;
    if batch.submissions.len() > proto::MAX_BATCH_SUBMISSIONS {
        let message = format!("a batch has more than {} submissions", proto::MAX_BATCH_SUBMISSIONS);
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    let (mut messages, mut refusals) = (Vec::with_capacity(batch.submissions.len()), Refusals::default());
    for proto::Submission { payload, nonce, expires_at_ms, tag, wait_for_result } in batch.submissions {
        let message = match nonce.zip(expires_at_ms) {
            _ if wait_for_result => {
                Err(ApiError::invalid("a streamed submission cannot have wait_for_result; call GetResults"))
            }
            Some((nonce, expiry_ms)) => {
                UnhashedMessage::new(&nonce, expiry_ms, &payload).map_err(ApiError::from)
            }
            None => Err(ApiError::invalid("a streamed submission needs nonce and expires_at_ms")),
        };
        match message {
            Ok(message) => messages.push((tag, message)),
            Err(error) => refusals.add_refusal(session, tag, &error),
        }
    }
    let (tags, messages): (Vec<_>, _) = messages.into_iter().unzip();
    submissions.submit_messages(
        session,
        tags.into_iter().zip(Message::from_unhashed(submissions.get_group_id(), messages)).collect(),
    );
    Ok(())
}

impl ResultStream {
    pub fn new(
        submissions: Arc<Submissions>,
        client: Arc<ClientQuota>,
        reader: MessageReader,
        has_heartbeats: bool,
        signer: Option<proto::AnswerSigner>,
    ) -> Self {
        let (session, replies) = Session::new(client, reader.get_budget());
        Self {
            submissions,
            input: Some((reader, session)),
            replies,
            failure: None,
            has_heartbeats,
            signer,
            heartbeat_timer: None,
        }
    }

    fn create_batch(&mut self) -> proto::ResultBatch {
        self.heartbeat_timer = None;
        let partial_bytes = self.input.as_ref().map_or(0, |(reader, _)| reader.get_partial_bytes());
        proto::ResultBatch {
            is_late: self.submissions.is_late(),
            partial_batch_bytes: partial_bytes as u32,
            ..Default::default()
        }
    }

    fn poll_heartbeat(&mut self, context: &mut Context<'_>) -> Poll<proto::ResultBatch> {
        // Each waiter refers to the session.
        let is_idle = |(reader, session): &(MessageReader, _)| {
            reader.get_partial_bytes() == 0 && Arc::strong_count(session) == 1
        };
        if !self.has_heartbeats || self.input.as_ref().is_some_and(is_idle) {
            return Poll::Pending;
        }
        let timer = self.heartbeat_timer.get_or_insert_with(|| Box::pin(sleep(proto::HEARTBEAT_INTERVAL)));
        timer.as_mut().poll(context).map(|()| self.create_batch())
    }

    fn collect_results(&mut self, first: Reply) -> proto::ResultBatch {
        let (mut batch, mut size_bytes, mut next) = (self.create_batch(), 0, Some(first));
        while let Some(reply) = next {
            size_bytes += reply.get_size_bytes();
            let signature = match (&reply, &self.signer) {
                (Reply::Expired { message_ids, .. }, Some(signer)) => {
                    signer.sign_expired_ids(message_ids).0.to_vec()
                }
                _ => Vec::new(),
            };
            match reply {
                Reply::Saved { proof, leaves } => {
                    batch.saved.push(proto::SavedGroup {
                        height: proof.proof.summaries[0].height,
                        block_proof: proof.encoding.clone(),
                        tags: leaves.tags,
                        leaf_indexes: leaves.leaf_indexes,
                        siblings: proto::encode_digests(&leaves.siblings),
                    });
                }
                Reply::Refused { tags, error } | Reply::Expired { tags, error, .. } => {
                    let (code, retry_after_ms) = (error.code.into(), error.get_retry_after_ms());
                    batch.refusals.push(proto::Refusal {
                        tags,
                        code,
                        cause: error.get_cause().unwrap_or_default().into(),
                        message: error.message,
                        retry_after_ms,
                        signature: signature.into(),
                    });
                }
            }
            next = if size_bytes < MAX_RESULT_BATCH_BYTES {
                self.replies.try_recv().ok().map(|(reply, _)| reply)
            } else {
                None
            };
        }
        batch
    }

    fn poll_results(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<proto::ResultBatch, Status>>> {
        loop {
            match self.replies.poll_recv(context) {
                Poll::Ready(Some((reply, _))) => return Poll::Ready(Some(Ok(self.collect_results(reply)))),
                Poll::Ready(None) => return Poll::Ready(self.failure.take().map(|error| Err(error.into()))),
                Poll::Pending => {}
            }
            let Some((reader, session)) = &mut self.input else { return Poll::Pending };
            // A client that always has another batch ready must not keep the thread.
            let turn = ready!(tokio::task::coop::poll_proceed(context));
            let received = ready!(reader.poll_message(context));
            turn.made_progress();
            let result =
                received.transpose().map(|encoding| submit_batch(&self.submissions, session, encoding?));
            if result != Some(Ok(())) {
                (self.input, self.failure) = (None, result.and_then(Result::err));
            }
        }
    }
}

impl Stream for ResultStream {
    type Item = Result<proto::ResultBatch, Status>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let this = self.get_mut();
        match this.poll_results(context) {
            Poll::Pending => this.poll_heartbeat(context).map(|batch| Some(Ok(batch))),
            results => results,
        }
    }
}
