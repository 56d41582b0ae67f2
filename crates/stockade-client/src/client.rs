//! The client handle: configuration, submission, and calls to single replicas.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_types::{Digest, EpochChain, Message, ReplicaId};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::Instant,
};

use crate::{
    ClientError, Failures, ReplicaFailure, ReplicaStatus, SavedMessage, SubmitOptions, SubmitOutcome,
    config::ClientConfig,
    connections::Stub,
    delay_line::DelayLine,
    dispatcher::{Command, run_dispatcher},
    group::Group,
    proto,
    submission::Submission,
};

/// A client of one group. Clones share connections, verified epochs and the record of each replica's behavior.
#[derive(Clone)]
pub struct Client {
    pub(crate) group: Arc<Group>,
    commands: mpsc::UnboundedSender<Command>,
}

impl Client {
    /// Connections are opened on first use.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(epochs: EpochChain, config: ClientConfig) -> Self {
        let (client, dispatcher) = Self::from_group(Group::new(epochs, config), DelayLine::default());
        tokio::spawn(dispatcher);
        client
    }

    /// The caller runs the returned dispatcher, which ends after the last clone and the last pending message.
    pub(crate) fn from_group(
        group: Group,
        delay_line: DelayLine,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        let (group, (commands, receiver)) = (Arc::new(group), mpsc::unbounded_channel());
        (Self { group: group.clone(), commands }, run_dispatcher(group, delay_line, receiver))
    }

    /// Returns the digest of the group's first epoch.
    pub fn get_group_id(&self) -> Digest {
        self.group.id
    }

    /// Uses `tls` for every later call of a client that was created with TLS. Calls in progress keep their connections.
    pub fn replace_tls(&self, tls: crate::ClientTlsConfig) {
        if let Some(current) = &mut *crate::mutex::lock(&self.group.tls) {
            *current = tls.into();
        }
    }

    /// Returns the epochs verified so far.
    pub fn get_epochs(&self) -> EpochChain {
        self.group.get_epochs().as_ref().clone()
    }

    /// Starts connecting to every member, so that the first submissions do not wait for handshakes.
    pub fn open_connections(&self) {
        let _ = self.commands.send(Command::Connect);
    }

    /// Returns the expiry that a message created now gets. It counts from the block time if that is known to be ahead of
    /// the local clock.
    pub fn choose_expiry_ms(&self) -> u64 {
        let max_lifetime =
            Duration::from_millis(self.group.get_membership().epoch.parameters.max_lifetime_ms / 2);
        let lifetime_ms = self.group.config.message_lifetime.min(max_lifetime).as_millis() as u64;
        self.group.estimate_block_time_ms().saturating_add(lifetime_ms)
    }

    /// Creates a message with a random nonce. Submitting it any number of times saves it at most once.
    /// The expiry follows the newest known epoch, so a submission waits if `max_lifetime_ms` has since been lowered.
    pub fn create_message(&self, payload: &[u8]) -> Result<Message, ClientError> {
        let message =
            Message::new(self.group.id, &rand::random::<[u8; 16]>(), self.choose_expiry_ms(), payload)?;
        self.group.record_created_message(message.get_id());
        Ok(message)
    }

    /// Queues `message` at once. The returned future yields the verified result; dropping it does not withdraw
    /// the message. Messages that are pending together may be saved in any order.
    pub fn submit_message(
        &self,
        message: Message,
        options: SubmitOptions,
    ) -> impl Future<Output = Result<SavedMessage, ClientError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.submit_with_callback(message, options, move |outcome| _ = sender.send(outcome.result));
        async { receiver.await.unwrap_or(Err(ClientError::Closed)) }
    }

    /// Like [`Self::submit_message`]. `handle_outcome` runs on the client's task and must not block.
    pub fn submit_with_callback(
        &self,
        message: Message,
        options: SubmitOptions,
        handle_outcome: impl FnOnce(SubmitOutcome) + Send + 'static,
    ) {
        self.queue_submissions(vec![Submission {
            message,
            options,
            handle_outcome: Box::new(handle_outcome),
        }]);
    }

    pub(crate) fn queue_submissions(&self, submissions: Vec<Submission>) {
        // After a shutdown of the runtime, the dropped callbacks yield `Closed`.
        let _ = self.commands.send(Command::Submit { submissions, queued_at: Instant::now() });
    }

    /// Returns the replica's own unverified claim about its state.
    pub async fn read_status(&self, replica: ReplicaId) -> Result<ReplicaStatus, ClientError> {
        ReplicaStatus::from_document(self.get_status(replica).await?).map_err(|error| {
            ReplicaFailure::from_invalid_answer(replica, format!("malformed status: {error}")).into()
        })
    }

    /// Returns the whole document of `GET /v1/status`, for tools that pass it on. See [`Self::read_status`].
    pub async fn get_status(&self, replica: ReplicaId) -> Result<serde_json::Value, ClientError> {
        let call = |mut stub: Stub| async move { stub.get_status(proto::StatusRequest {}).await };
        parse_document(replica, &self.group.call_replica(replica, call).await?.json)
    }

    /// Returns the document of `GET /v1/evidence`. The client does not verify its proofs.
    pub async fn get_evidence(&self, replica: ReplicaId) -> Result<serde_json::Value, ClientError> {
        let call = |mut stub: Stub| async move { stub.get_evidence(proto::EvidenceRequest {}).await };
        parse_document(replica, &self.group.call_replica(replica, call).await?.json)
    }

    /// Like [`Self::get_evidence`], for a caller that counts the members' answers. Without TLS, it needs a signature.
    pub async fn get_authenticated_evidence(
        &self,
        replica: ReplicaId,
    ) -> Result<serde_json::Value, ClientError> {
        let call = |mut stub: Stub| async move { stub.get_evidence(proto::EvidenceRequest {}).await };
        let (response, signature) = self.group.call_for_claim(replica, call).await?;
        signature.check_answer()?;
        parse_document(replica, &response.json)
    }

    /// Returns the document of `GET /v1/proposals`, which is the replica's own unverified claim.
    pub async fn get_proposals(&self, replica: ReplicaId) -> Result<serde_json::Value, ClientError> {
        let call = |mut stub: Stub| async move { stub.get_proposals(proto::ProposalsRequest {}).await };
        parse_document(replica, &self.group.call_replica(replica, call).await?.json)
    }

    /// Returns a page of the ids that `replica` claims to hold from `from_index`, for comparing replicas. It is
    /// not verified, and is empty at the end of the log.
    pub async fn read_message_ids(
        &self,
        replica: ReplicaId,
        from_index: u64,
    ) -> Result<Vec<Digest>, ClientError> {
        let request = self.group.create_read_request(from_index, 0);
        let call = |mut stub: Stub| async move { stub.read_ids(request).await };
        Ok(proto::decode_digests(&self.group.call_replica(replica, call).await?.message_ids).collect())
    }

    /// Asks `replica` to order an encoded governance record. Success does not mean that the record is final.
    pub async fn submit_record(&self, replica: ReplicaId, record: Bytes) -> Result<(), ClientError> {
        let request = proto::RecordRequest { record };
        self.group.call_replica(replica, |mut stub| async move { stub.submit_record(request).await }).await?;
        Ok(())
    }

    /// Fetches and verifies the epochs that a quorum of members knows, or as many members as are reachable.
    pub async fn refresh_epochs(&self) -> Result<EpochChain, ClientError> {
        self.group.refresh_epochs().await.map(|()| self.get_epochs())
    }

    /// Like [`Self::refresh_epochs`], but fails unless a quorum of the newest epoch confirms that no later one exists.
    pub async fn confirm_epochs(&self) -> Result<EpochChain, ClientError> {
        let result = self.group.confirm_epoch(Duration::ZERO).await;
        result.map(|()| self.get_epochs()).map_err(|failures| failures.to_error(&self.group.get_membership()))
    }
}

impl Client {
    /// Returns the chain of each member that proves, within one `request_timeout`, a recovery that the client's epochs
    /// lack, and the failure of each member that gives no usable answer. The client adopts none of the chains, since
    /// one member's chain may be that of a discarded plan.
    pub async fn fetch_recovered_chains(&self) -> (Vec<EpochChain>, Failures) {
        let start_fetch = |replica| {
            let group = self.group.clone();
            let timeout = group.config.request_timeout;
            async move {
                let result = tokio::time::timeout(timeout, group.fetch_unknown_chain(replica)).await;
                result.unwrap_or_else(|_| Err(ReplicaFailure::from_timeout(replica, timeout)))
            }
        };
        let fetches: JoinSet<_> = self.group.get_membership().members.iter().map(start_fetch).collect();
        let (mut chains, mut failures) = (Vec::new(), Failures::default());
        for result in fetches.join_all().await {
            match result {
                Ok(chain) => chains.extend(chain),
                Err(failure) => failures.record_failure(failure),
            }
        }
        (chains, failures)
    }
}

fn parse_document(replica: ReplicaId, json: &str) -> Result<serde_json::Value, ClientError> {
    serde_json::from_str(json).map_err(|error| {
        ReplicaFailure::from_invalid_answer(replica, format!("malformed JSON: {error}")).into()
    })
}
