//! What the client knows about the group: verified epochs, verified blocks, and a channel to each member.
//!
//! Invariant: every cached proof is valid. Replicas hold different certificates for one block, so the cache is
//! keyed by height and the signatures of a block are checked once, whichever replicas cite it.
//! Memory: `MAX_CACHED_PROOFS` proofs, the epoch chain and one channel per member.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, atomic::AtomicU64},
    time::{Duration, SystemTime},
};

use stockade_types::{
    BlockProof, BlockRef, DeliverySummary, Digest, EpochChain, EpochChainError, EpochProof, Membership,
    RECOVERY_VIEW, ReceiptError, ReplicaId,
};
use tokio::{sync::Semaphore, time::Instant};
use tonic::{Response, Status};

use crate::{
    ClientConfig, FailureKind, Failures, ReplicaFailure,
    block_clock::{BlockClock, LocalTime},
    connections::{CallMonitor, Connection, Connections, Stub},
    linger::compute_linger_time,
    mutex::lock,
    signed_answers::{AnswerSignature, read_call_result},
    silent_followers::SilentFollowers,
};

/// The service queries that may ask for an exact height at a time.
const MAX_EXACT_QUERIES: usize = 8;
const MAX_CACHED_PROOFS: usize = 1024;
/// Longer summary chains, which only pages have, are not cached.
const MAX_CACHED_SUMMARIES: usize = 32;

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub(crate) fn get_local_time() -> LocalTime {
    LocalTime { instant: Instant::now(), unix_ms: get_unix_ms() }
}

pub(crate) struct Group {
    pub config: ClientConfig,
    /// Starts as `config.tls`, and is shared with the siblings.
    pub tls: Arc<Mutex<Option<Arc<crate::ClientTlsConfig>>>>,
    pub id: Digest,
    epochs: Arc<Mutex<Arc<EpochChain>>>,
    pub epoch_check: Arc<tokio::sync::Mutex<Option<EpochCheck>>>,
    /// When the newest successful one of those checks started.
    pub confirmed_at: Arc<Mutex<Option<Instant>>>,
    pub block_clock: Arc<Mutex<BlockClock>>,
    /// Why the last answer of a follower has not passed [`Self::confirm_history`].
    pub history_failure: Mutex<Option<ReplicaFailure>>,
    /// By the height of the first summary.
    proofs: Arc<Mutex<BTreeMap<u64, Arc<BlockProof>>>>,
    pub closing_ancestors: Arc<Mutex<ClosingAncestors>>,
    /// The ranges of summaries that have led below all `closing_ancestors` of their epoch.
    pub new_range_count: Arc<AtomicU64>,
    pub connections: Connections,
    pub exact_query_permits: Arc<Semaphore>,
    /// The digests of the result certificates whose signatures are verified.
    pub result_certificates: Arc<Mutex<BTreeSet<Digest>>>,
    /// The member that last answered a query that prefers it.
    pub last_replica: Mutex<Option<ReplicaId>>,
    pub silent_followers: Mutex<SilentFollowers>,
}

impl Group {
    pub fn new(epochs: EpochChain, config: ClientConfig) -> Self {
        let id = epochs.get_group_id();
        Self {
            tls: Arc::new(Mutex::new(config.tls.clone().map(Arc::new))),
            config,
            id,
            epochs: Arc::new(Mutex::new(epochs.into())),
            epoch_check: Arc::default(),
            confirmed_at: Arc::default(),
            block_clock: Arc::default(),
            history_failure: Mutex::default(),
            proofs: Arc::default(),
            closing_ancestors: Arc::default(),
            new_range_count: Arc::default(),
            exact_query_permits: Arc::new(Semaphore::new(MAX_EXACT_QUERIES)),
            connections: Connections::default(),
            result_certificates: Arc::default(),
            last_replica: Mutex::default(),
            silent_followers: Mutex::default(),
        }
    }

    /// Returns a view that shares everything verified and has connections of its own.
    pub fn create_sibling(&self) -> Self {
        Self {
            config: self.config.clone(),
            tls: self.tls.clone(),
            id: self.id,
            epochs: self.epochs.clone(),
            epoch_check: self.epoch_check.clone(),
            confirmed_at: self.confirmed_at.clone(),
            block_clock: self.block_clock.clone(),
            history_failure: Mutex::default(),
            proofs: self.proofs.clone(),
            closing_ancestors: self.closing_ancestors.clone(),
            new_range_count: self.new_range_count.clone(),
            exact_query_permits: self.exact_query_permits.clone(),
            connections: Connections::default(),
            result_certificates: self.result_certificates.clone(),
            last_replica: Mutex::default(),
            silent_followers: Mutex::default(),
        }
    }

    pub fn get_epochs(&self) -> Arc<EpochChain> {
        lock(&self.epochs).clone()
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        lock(&self.epochs).get_newest().clone()
    }

    pub fn get_linger_time(&self) -> Duration {
        let block_interval_ms = lock(&self.epochs).get_newest().epoch.parameters.block_interval_ms;
        let proofs = lock(&self.proofs);
        let blocks =
            proofs.values().rev().map(|proof| (proof.summaries[0].height, proof.summaries[0].timestamp_ms));
        compute_linger_time(block_interval_ms, blocks)
    }

    pub fn get_epoch_number(&self) -> u64 {
        lock(&self.epochs).get_newest().epoch.number
    }

    pub fn append_epoch(&self, proof: EpochProof) -> Result<(), EpochChainError> {
        let mut proofs = lock(&self.proofs);
        let mut epochs = lock(&self.epochs);
        let (known_recovery, known_number) =
            (epochs.get_newest().last_recovery, epochs.get_newest().epoch.number);
        Arc::make_mut(&mut epochs).append_proof(proof.into())?;
        if epochs.get_newest().last_recovery != known_recovery {
            proofs.clear();
        }
        // A key that this epoch retires may have completed a certificate, which then needs a confirmation.
        if epochs.get_newest().epoch.number > known_number {
            proofs.retain(|_, proof| {
                !epochs.rests_on_retired_keys(&proof.certificate)
                    && !epochs.needs_retired_keys(&proof.certificate)
            });
        }
        Ok(())
    }

    /// Does nothing unless `recovered` has a later recovery than the known epochs.
    pub fn replace_epochs(&self, recovered: EpochChain) {
        let (mut proofs, mut epochs) = (lock(&self.proofs), lock(&self.epochs));
        if recovered.get_newest().last_recovery > epochs.get_newest().last_recovery {
            *epochs = recovered.into();
            proofs.clear();
        }
    }

    /// A recovery can reuse the number of an epoch, so that is not compared.
    pub fn is_newest_epoch(&self, membership: &Arc<Membership>) -> bool {
        Arc::ptr_eq(lock(&self.epochs).get_newest(), membership)
    }

    /// Returns the summary of the highest block that this client has verified.
    pub fn get_newest_summary(&self) -> Option<DeliverySummary> {
        lock(&self.proofs).last_key_value().map(|(_, proof)| proof.summaries[0])
    }

    /// Returns the local clock, or the block time if that is known to be later.
    pub fn estimate_block_time_ms(&self) -> u64 {
        lock(&self.block_clock).estimate_time_ms(get_local_time())
    }

    /// The message must have a new random nonce. Its receipt then spares the client an epoch check.
    pub fn record_created_message(&self, message_id: Digest) {
        lock(&self.block_clock).record_created_message(message_id, get_local_time());
    }

    pub fn list_followers(&self) -> Vec<ReplicaId> {
        (0..self.config.followers.len()).map_while(ReplicaId::from_follower_index).collect()
    }

    pub fn get_address<'a>(
        &'a self,
        membership: &'a Membership,
        replica: ReplicaId,
    ) -> Result<&'a String, ReplicaFailure> {
        let listed_address = match replica.to_follower_index() {
            Some(index) => self.config.followers.get(index),
            None => membership.epoch.get_member(replica).map(|member| &member.api_address),
        };
        self.config.api_addresses.get(&replica).or(listed_address).ok_or_else(|| {
            ReplicaFailure::new(
                replica,
                FailureKind::Connection,
                format!("not a member of epoch {}", membership.epoch.number),
            )
        })
    }

    pub fn get_connection(&self, replica: ReplicaId) -> Result<Arc<Connection>, ReplicaFailure> {
        let membership = self.get_membership();
        let address = self.get_address(&membership, replica)?;
        let tls = lock(&self.tls).clone();
        self.connections.get_connection(self.id, (replica, address), tls.as_ref()).map_err(|error| {
            let detail = format!("api_address {address:?} is not usable: {error:?}");
            ReplicaFailure::new(replica, FailureKind::Connection, detail)
        })
    }

    /// Makes one call to `replica`, within `request_timeout`. The answer must have a proof, or establish nothing.
    pub async fn call_replica<T, Call: Future<Output = Result<Response<T>, Status>>>(
        &self,
        replica: ReplicaId,
        start_call: impl FnOnce(Stub) -> Call,
    ) -> Result<T, ReplicaFailure> {
        Ok(self.call_for_claim(replica, start_call).await?.0)
    }

    /// Like [`Self::call_replica`], for an answer that may have no proof.
    pub async fn call_for_claim<T, Call: Future<Output = Result<Response<T>, Status>>>(
        &self,
        replica: ReplicaId,
        start_call: impl FnOnce(Stub) -> Call,
    ) -> Result<(T, AnswerSignature), ReplicaFailure> {
        let (response, signature) =
            self.call_connection(replica, &self.get_connection(replica)?, start_call).await?;
        Ok((response.into_inner(), signature))
    }

    pub async fn call_connection<T, Call: Future<Output = Result<Response<T>, Status>>>(
        &self,
        replica: ReplicaId,
        connection: &Arc<Connection>,
        start_call: impl FnOnce(Stub) -> Call,
    ) -> Result<(Response<T>, AnswerSignature), ReplicaFailure> {
        let request = self.create_signature_request(replica);
        let monitor = CallMonitor { connections: &self.connections, connection, started_at: Instant::now() };
        tokio::select! {
            biased;
            result = start_call(connection.create_stub(request.clone())) => {
                read_call_result(replica, request, result).map_err(|failure| {
                    if self.config.tls.is_none() { failure.add_plaintext_hint() } else { failure }
                })
            }
            () = self.wait_for_timeout(connection, monitor.started_at) => {
                Err(ReplicaFailure::from_timeout(replica, self.config.request_timeout))
            }
        }
    }

    /// Until a quorum is reached, a slow name lookup does not count, because it may be the client's resolver that is slow.
    async fn wait_for_timeout(&self, connection: &Connection, mut started_at: Instant) {
        loop {
            tokio::time::sleep(self.config.request_timeout.saturating_sub(started_at.elapsed())).await;
            let lookup_end = connection.activity.get_lookup_end();
            if lookup_end <= started_at
                || self.connections.count_reached_members() >= self.get_membership().thresholds.quorum
            {
                return;
            }
            started_at = lookup_end;
        }
    }

    pub fn get_cached_proof(&self, height: u64) -> Option<Arc<BlockProof>> {
        lock(&self.proofs).get(&height).cloned()
    }

    pub async fn verify_encoded_proof(
        &self,
        replica: ReplicaId,
        encoding: &[u8],
    ) -> Result<Arc<BlockProof>, ReplicaFailure> {
        let proof = borsh::from_slice(encoding).map_err(|error| {
            ReplicaFailure::from_invalid_answer(replica, format!("block_proof is malformed: {error}"))
        })?;
        self.verify_proof(replica, proof).await
    }

    /// A recovery's certificate is of the epoch that it closes, and can prove blocks that replace verified ones.
    fn has_epochs_for(&self, block: BlockRef) -> bool {
        let newest = self.get_membership();
        match block.view >= RECOVERY_VIEW {
            true => newest.last_recovery.is_some_and(|recovery| recovery.epoch > block.epoch),
            false => newest.epoch.number >= block.epoch,
        }
    }

    /// Returns a valid proof that starts with the summaries of `proof`, of which there is at least one.
    pub async fn verify_proof(
        &self,
        replica: ReplicaId,
        proof: BlockProof,
    ) -> Result<Arc<BlockProof>, ReplicaFailure> {
        let block = proof.certificate.block;
        if !self.has_epochs_for(block) {
            // The error code of this call says nothing about the request that `proof` answers.
            let (epoch, result) = (block.epoch, self.fetch_epochs(replica).await);
            if !self.has_epochs_for(block) {
                let cause = result.err().map(|failure| format!(": {}", failure.detail)).unwrap_or_default();
                let subject = if epoch > self.get_epoch_number() { "epoch" } else { "the recovery of epoch" };
                let detail = format!("the replica did not prove {subject} {epoch} of its certificate{cause}");
                return Err(ReplicaFailure::from_invalid_answer(replica, detail));
            }
        }
        self.check_retired_keys(replica, &proof).await?;
        self.verify_and_cache(proof).map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))
    }

    /// Holds the lock during the signature check, so that tasks which receive one block together check it once.
    fn verify_and_cache(&self, mut proof: BlockProof) -> Result<Arc<BlockProof>, ReceiptError> {
        let last = *proof.summaries.last().ok_or(ReceiptError::BrokenSummaryChain)?;
        let mut proofs = lock(&self.proofs);
        if let Some(known) = proofs.get(&last.height).filter(|known| known.summaries[0] == last) {
            proof.summaries.extend(&known.summaries[1..]);
            proof.certificate.clone_from(&known.certificate);
            proof.verify_summary_chain()?;
        } else {
            proof.verify(&self.get_epochs())?;
            let certified = BlockProof { summaries: vec![last], certificate: proof.certificate.clone() };
            if proofs.last_key_value().is_none_or(|(&height, _)| height < last.height) {
                lock(&self.block_clock).record_newest_block(last.timestamp_ms, get_local_time());
            }
            proofs.insert(last.height, certified.into());
        }
        let proof = Arc::new(proof);
        if proof.summaries.len() <= MAX_CACHED_SUMMARIES {
            proofs.entry(proof.summaries[0].height).or_insert_with(|| proof.clone());
        }
        while proofs.len() > MAX_CACHED_PROOFS {
            proofs.pop_first();
        }
        Ok(proof)
    }
}

pub(crate) struct EpochCheck {
    pub started_at: Instant,
    /// The members that did not answer, if too few did.
    pub result: Result<(), Failures>,
}

/// The digests of summaries that lead to that of a closing block, by the closing summary's digest and their height.
/// A later call continues from them, so a long epoch is traversed once.
pub(crate) type ClosingAncestors = BTreeMap<(Digest, u64), Digest>;

#[cfg(test)]
mod tests {
    use stockade_types::testing::TestGroup;

    use super::*;

    /// Returns when a call times out at a member whose name lookup takes 12 s, if `reached_count` others have answered.
    async fn measure_timeout(reached_count: usize) -> Duration {
        let group = Group::new(TestGroup::new(4).epochs, ClientConfig::default());
        let get_connection = |index| group.get_connection(ReplicaId::from_index(index)).unwrap();
        (1..=reached_count).for_each(|index| get_connection(index).activity.record_received(1));
        let (connection, started_at) = (get_connection(0), Instant::now());
        let lookup = connection.activity.time_lookup(tokio::time::sleep(Duration::from_secs(12)));
        let wait_for_timeout = async {
            group.wait_for_timeout(&connection, started_at).await;
            started_at.elapsed()
        };
        tokio::join!(lookup, wait_for_timeout).1
    }

    #[tokio::test(start_paused = true)]
    async fn slow_name_lookup_extends_the_timeout_only_until_a_quorum_is_reached() {
        assert_eq!(measure_timeout(3).await, Duration::from_secs(5));
        assert_eq!(measure_timeout(2).await, Duration::from_secs(17));
    }
}
