//! Proven results of messages.
//!
//! Invariant: a result is returned only with a proof that has `f + 1` keys of the current epoch. That epoch is confirmed
//! after the proof has arrived, unless a quorum has signed: `f` hostile members and one key that an unknown later epoch
//! has retired would otherwise suffice. A recovery can abandon what a quorum has signed, so the result of a block that
//! the client has not verified otherwise also needs a recent confirmation.
//! Memory: `MAX_CACHED_CERTIFICATES` digests.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use stockade_types::{
    BlockResultProof, Digest, FORMAT_VERSION, Inclusion, MAX_RESULT_BYTES, PartialTree, ReplicaId,
    ResultProof, ResultProofError, Thresholds, compute_result_leaf,
};
use tokio::time::Instant;

use crate::{
    Client, ClientError, ErrorCode, FailureKind, Failures, LogMessage, ReplicaFailure, SavedMessage,
    connections::Stub,
    epochs::EPOCH_CHECK_LIFETIME,
    group::Group,
    mutex::lock,
    proto,
    proven_result::ProvenResult,
    query::{Answer, HEDGE_DELAY, Query, ROUND_DELAY, run_query},
    service::{SERVICE_REFUSAL_CODES, is_service_failure_transient},
};

const MAX_CACHED_CERTIFICATES: usize = 1024;

impl Group {
    /// Verifies `proof` against the known epochs. The signatures of a certificate are checked once.
    fn check_result_proof(&self, proof: &BlockResultProof) -> Result<(), ResultProofError> {
        // Tasks that receive one block together wait for the first one's check.
        let (mut verified, epochs) = (lock(&self.result_certificates), self.get_epochs());
        proof.verify_without_signatures(&epochs)?;
        let membership = epochs.get_membership(proof.certificate.epoch);
        let signers = membership.map(|membership| (membership.signing_id, membership.epoch_digest));
        let key = Digest::of_value("stockade/client/result-certificate", &(signers, &proof.certificate));
        if !verified.contains(&key) {
            proof.certificate.verify(&epochs)?;
            if verified.len() == MAX_CACHED_CERTIFICATES {
                verified.clear();
            }
            verified.insert(key);
        }
        Ok(())
    }

    /// The caller also passes `proof` to [`Self::confirm_result_proofs`].
    pub async fn verify_result_proof(
        &self,
        replica: ReplicaId,
        proof: &BlockResultProof,
    ) -> Result<(), ReplicaFailure> {
        if proof.certificate.epoch > self.get_epoch_number() {
            // Without the epoch, the proof fails below.
            self.fetch_epochs(replica).await.ok();
        }
        self.check_result_proof(proof)
            .map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))?;
        if proof.certificate.rests_on_retired_keys(&self.get_epochs()) {
            let (height, epoch) = (proof.summary.height, proof.certificate.epoch);
            let detail = format!(
                "the proof of the results at height {height} rests on retired keys of epoch {epoch}, and too few current \
                 members have these results to sign them again"
            );
            return Err(ReplicaFailure::new(replica, FailureKind::Unproven, detail));
        }
        Ok(())
    }

    /// Returns whether verified `proofs` still hold in the current epoch. `are_blocks_verified` if a receipt or a page has
    /// proved their blocks.
    pub async fn confirm_result_proofs(
        self: &Arc<Self>,
        proofs: &[&BlockResultProof],
        are_blocks_verified: bool,
    ) -> Result<bool, Failures> {
        let epochs = self.get_epochs();
        let has_quorums = proofs.iter().all(|proof| proof.certificate.has_current_quorum(&epochs));
        if self.config.allow_stale || (has_quorums && are_blocks_verified) {
            return Ok(true);
        }
        self.confirm_epoch(if has_quorums { EPOCH_CHECK_LIFETIME } else { Duration::ZERO }).await?;
        let epochs = self.get_epochs();
        let is_valid = |proof: &&BlockResultProof| {
            self.check_result_proof(proof).is_ok() && !proof.certificate.rests_on_retired_keys(&epochs)
        };
        if !proofs.iter().all(is_valid) {
            return Ok(false);
        }
        let weak_proofs = Vec::from_iter(
            proofs.iter().copied().filter(|proof| !proof.certificate.has_current_quorum(&epochs)),
        );
        if !weak_proofs.is_empty() {
            self.exclude_split(&weak_proofs).await?;
        }
        Ok(true)
    }

    /// Like [`Self::confirm_result_proofs`], for the proofs of a verified page.
    pub async fn confirm_page_results(
        self: &Arc<Self>,
        proofs: &[Arc<BlockResultProof>],
    ) -> Result<bool, Failures> {
        self.confirm_result_proofs(&Vec::from_iter(proofs.iter().map(Arc::as_ref)), true).await
    }

    /// Sets the results of `messages`, which are verified, consecutive and of one block. Returns their proof.
    pub async fn verify_section_results(
        &self,
        replica: ReplicaId,
        messages: &mut [LogMessage],
        block: proto::BlockResults,
    ) -> Result<Arc<BlockResultProof>, ReplicaFailure> {
        let ids = Vec::from_iter(messages.iter().map(|message| (message.index, message.message.get_id())));
        let (results, proof) = self.verify_block_results(replica, &ids, block).await?;
        messages.iter_mut().zip(results).for_each(|(message, result)| message.result = result);
        Ok(proof)
    }

    /// `messages` has the index and id of each result of `block`. A result above the limit yields `None`.
    async fn verify_block_results(
        &self,
        replica: ReplicaId,
        messages: &[(u64, Digest)],
        block: proto::BlockResults,
    ) -> Result<(Vec<Option<ProvenResult>>, Arc<BlockResultProof>), ReplicaFailure> {
        let describe_failure = || {
            let index = messages.first().map_or(0, |message| message.0);
            ReplicaFailure::from_invalid_answer(
                replica,
                format!("the page does not prove its results from index {index}"),
            )
        };
        let proof = borsh::from_slice::<Arc<BlockResultProof>>(&block.block_result_proof).ok();
        let proof = proof.filter(|_| block.results.len() == messages.len()).ok_or_else(describe_failure)?;
        let get_leaf_index = |index: u64| u32::try_from(index.checked_sub(proof.summary.first_index)?).ok();
        let leaves = messages.iter().zip(&block.results).map(|(&(index, message_id), result)| {
            Some((get_leaf_index(index)?, compute_result_leaf(index, message_id, result)))
        });
        let (leaves, siblings) = (leaves.collect::<Option<_>>(), proto::decode_digests(&block.siblings));
        let tree = leaves
            .and_then(|leaves| {
                PartialTree::verify_multiproof(proof.root, proof.summary.message_count, leaves, siblings)
            })
            .ok_or_else(describe_failure)?;
        self.verify_result_proof(replica, &proof).await?;
        let prove_result = |(&(index, message_id), result): (&(u64, Digest), Bytes)| {
            let inclusion = Inclusion { message_id, index, path: tree.get_path(get_leaf_index(index)?) };
            let proof = ResultProof { format_version: FORMAT_VERSION, inclusion, proof: proof.clone() };
            (result.len() <= MAX_RESULT_BYTES).then_some(ProvenResult { result, proof })
        };
        Ok((messages.iter().zip(block.results).map(prove_result).collect(), proof))
    }

    /// Asks the member that sent the receipt of `saved` for the results of all messages in that reply. A failure only costs
    /// each of them a call of its own, so the member is spared the check of the signatures.
    async fn fetch_reply_results(&self, saved: &SavedMessage) -> Option<BTreeMap<u64, ProvenResult>> {
        let first_index = saved.leaves.proof.summaries[0].first_index;
        let indexes =
            BTreeSet::from_iter(saved.leaves.leaf_indexes.iter().map(|&leaf| first_index + u64::from(leaf)));
        let request = proto::ResultsRequest {
            indexes: indexes.iter().copied().take(proto::MAX_RESULT_INDEXES).collect(),
            allow_stale: self.config.allow_stale,
            allow_unverified_signatures: true,
        };
        let call = |mut stub: Stub| async move { stub.get_results(request).await };
        let block = self.call_replica(saved.replica, call).await.ok()?.blocks.into_iter().next()?;
        let messages = Vec::from_iter(indexes.into_iter().zip(proto::decode_digests(&block.message_ids)));
        let (results, _) = self.verify_block_results(saved.replica, &messages, block).await.ok()?;
        Some(results.into_iter().flatten().map(|proven| (proven.proof.inclusion.index, proven)).collect())
    }

    async fn take_reply_result(&self, saved: &SavedMessage) -> Option<ProvenResult> {
        let fetch_results = async || {
            let results = tokio::time::timeout(HEDGE_DELAY, self.fetch_reply_results(saved)).await;
            Mutex::new(results.ok().flatten().unwrap_or_default())
        };
        lock(saved.leaves.results.get_or_init(fetch_results).await).remove(&saved.index)
    }
}

#[derive(Clone, Copy)]
struct ResultQuery {
    index: u64,
    first_replica: Option<ReplicaId>,
}

impl Query for ResultQuery {
    type Output = ProvenResult;
    type Claim = Infallible;

    const REFUSAL_CODES: &[ErrorCode] = SERVICE_REFUSAL_CODES;
    const PREFERS_LAST_REPLICA: bool = true;

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<ProvenResult, Infallible>, ReplicaFailure> {
        let request = proto::ResultRequest { index: self.index, allow_stale: group.config.allow_stale };
        let call = |mut stub: Stub| async move { stub.get_result(request).await };
        let proto::ResultResponse { result, result_proof, .. } = group.call_replica(replica, call).await?;
        if result_proof.is_empty() {
            return Err(ReplicaFailure::new(replica, FailureKind::Unconfirmed, "the result has no proof"));
        }
        let proof = borsh::from_slice::<ResultProof>(&result_proof).ok();
        let proof = proof
            .filter(|proof| proof.inclusion.index == self.index && result.len() <= MAX_RESULT_BYTES)
            .ok_or_else(|| {
                ReplicaFailure::from_invalid_answer(
                    replica,
                    format!("result_proof is not one of index {}", self.index),
                )
            })?;
        proof
            .verify_inclusion(&result)
            .map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))?;
        group.verify_result_proof(replica, &proof.proof).await?;
        Ok(Answer::Proven(ProvenResult { result, proof }))
    }

    fn get_first_replica(&self) -> Option<ReplicaId> {
        self.first_replica
    }

    fn evaluate_claims(_claims: &[Infallible], _thresholds: &Thresholds) -> Option<ProvenResult> {
        None
    }

    fn is_transient(failure: &ReplicaFailure) -> bool {
        is_service_failure_transient(failure)
    }
}

impl Client {
    /// Returns what the group's service answered to the message at `index`, which is in the message's receipt.
    /// It waits for up to `submit_timeout` until any member proves that.
    pub async fn wait_for_result(&self, index: u64) -> Result<Bytes, ClientError> {
        Ok(self.wait_for_proven_result(index).await?.result)
    }

    /// Like [`Self::wait_for_result`], with the proof.
    pub async fn wait_for_proven_result(&self, index: u64) -> Result<ProvenResult, ClientError> {
        self.run_result_query(ResultQuery { index, first_replica: None }, None).await
    }

    /// Like [`Self::wait_for_proven_result`] for a message that this client has saved. It first asks the member that sent
    /// the receipt, and fails if a recovery has given the index to another message. Messages whose receipts arrived
    /// together share one call.
    pub async fn wait_for_saved_result(&self, saved: &SavedMessage) -> Result<ProvenResult, ClientError> {
        let query = ResultQuery { index: saved.index, first_replica: Some(saved.replica) };
        let proven = self.run_result_query(query, Some(saved)).await?;
        let is_kept = proven.proof.inclusion.message_id == saved.message_id;
        is_kept
            .then_some(proven)
            .ok_or(ClientError::HistoryReplaced { height: saved.height, next_index: saved.index + 1 })
    }

    async fn run_result_query(
        &self,
        mut query: ResultQuery,
        saved: Option<&SavedMessage>,
    ) -> Result<ProvenResult, ClientError> {
        let (group, deadline) = (&self.group, Instant::now() + self.group.config.submit_timeout);
        let mut fetched = match saved {
            Some(saved) => group.take_reply_result(saved).await,
            None => None,
        };
        loop {
            let proven = match fetched.take() {
                Some(proven) => proven,
                None => run_query(group, query, deadline - Instant::now()).await?,
            };
            let summary = proven.proof.proof.summary;
            let is_verified = group.is_history_current()
                && group.get_cached_proof(summary.height).is_some_and(|known| known.summaries[0] == summary);
            match group.confirm_result_proofs(&[&proven.proof.proof], is_verified).await {
                Ok(true) => return Ok(proven),
                Ok(false) => {}
                Err(failures) if Instant::now() >= deadline => {
                    return Err(ClientError::Unavailable(failures));
                }
                Err(_) => {
                    // Another member may have a quorum's proof.
                    (query.first_replica, *lock(&group.last_replica)) = (None, None);
                    tokio::time::sleep(ROUND_DELAY).await;
                }
            }
        }
    }
}
