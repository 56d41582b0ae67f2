//! The read-only calls that gRPC and JSON share.
//!
//! Invariant: a read sees every block that was delivered before it began. An answer that rests on the absence
//! of data needs [`Evidence`], since a replica that is behind or was paused may merely lack the data.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use serde::Serialize;
use stockade_accountability::{
    ComplaintTally, EvidenceReport, MemberStatus, ProposalReport, SanctionSummary,
};
use stockade_client::proto::{ErrorCode, MAX_DESCENDANT_COUNT};
use stockade_replica::ReplicaStatus;
use stockade_types::{BlockHeader, BlockProof, Digest, EpochProof, Receipt, ReplicaId, Thresholds, encode};

use super::{
    Api,
    error::ApiError,
    history::{Evidence, History, Location, MAX_PAGE_BYTES, choose_page_bytes, withhold_pruned},
    lock,
    monitoring::LinkStatus,
    quota::ClientQuota,
};
use crate::{NodeConfig, health::Health};

/// Storage makes a delivered block readable within milliseconds, unless the disk has stalled.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// Includes the wait for a permit and a read thread, which reads of a stalled disk can hold indefinitely.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request waits for a block that is due: one that other members have, or one that lacks a certificate.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) enum Lookup {
    Saved(Receipt),
    Pending,
    Unknown,
    Expired,
}

/// The part of the configuration that the status document shows.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Settings {
    peer_bytes_per_s: u64,
    pub retention_s: Option<u64>,
    /// `None` for the default.
    snapshot_interval_blocks: Option<u64>,
}

impl Settings {
    pub fn from_config(config: &NodeConfig) -> Self {
        Self {
            peer_bytes_per_s: config.peer_bytes_per_s,
            retention_s: config.snapshots.retention_s,
            snapshot_interval_blocks: config.snapshots.interval_blocks,
        }
    }
}

#[derive(Serialize)]
pub(super) struct StatusDocument {
    #[serde(flatten)]
    pub status: ReplicaStatus,
    #[serde(flatten)]
    pub health: Health,
    /// Whether the replica has fresh evidence that its log is complete.
    pub is_caught_up: bool,
    #[serde(flatten)]
    pub service: crate::ServiceStatus,
    has_service: bool,
    #[serde(flatten)]
    pub settings: Settings,
    pub certificate_expires_at_ms: Option<u64>,
    pub group_id: Digest,
    pub group_name: String,
    /// Of the newest known epoch. Each recovery changes it.
    pub signing_id: Digest,
    pub members: Vec<MemberStatus>,
    pub thresholds: Thresholds,
    /// The first index that is not pruned.
    pub first_index: u64,
    pub disk_used_bytes: u64,
    pub disk_free_bytes: u64,
    pub is_space_low: bool,
    pub damaged_block_count: usize,
    /// Submissions that were refused as busy since the start.
    busy_count: u64,
    pub version: &'static str,
    /// The members whose votes arrive.
    voters: Vec<ReplicaId>,
    pub complaints: Vec<ComplaintTally>,
    sanctions: Vec<SanctionSummary>,
    links: Vec<LinkStatus>,
}

impl Api {
    pub fn get_delivered_height(&self) -> u64 {
        lock(&self.waiters).summary.map_or(0, |summary| summary.height)
    }

    /// Fails unless the replica can save a message now.
    pub fn check_ready(&self) -> Result<(), ApiError> {
        let snapshot = self.node.get_snapshot();
        let health = snapshot.get_health();
        health
            .problem
            .as_ref()
            .map_or(Ok(()), |problem| Err(ApiError::from_problem(ErrorCode::Unavailable, problem)))
    }

    /// Returns an estimate of the group's height, if the replica is caught up.
    pub fn get_complete_height(&self) -> Result<u64, ApiError> {
        let snapshot = self.node.get_snapshot();
        snapshot.get_complete_height().ok_or_else(|| ApiError::from_unready_snapshot(&snapshot))
    }

    /// Returns once `height` is delivered and certified, or after [`CERTIFICATE_TIMEOUT`].
    pub async fn wait_for_head(&self, height: u64) {
        let mut head = self.head.subscribe();
        let _ = tokio::time::timeout(CERTIFICATE_TIMEOUT, head.wait_for(|head| head.height >= height)).await;
    }

    /// Runs `read` on a read thread, within the client's limit on concurrent reads. `complete_height` is from
    /// [`Self::wait_for_complete_log`], unless the only negative answer is `pruned`, which is about this replica.
    /// `read` can still run after [`READ_TIMEOUT`], so it must not reply to the client itself.
    pub async fn read_once<T: Send + 'static>(
        &self,
        client: &ClientQuota,
        complete_height: Result<u64, ApiError>,
        read: impl FnOnce(&History, Evidence) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (history, delivered_height) =
            (self.history.clone(), self.get_delivered_height().max(self.head.borrow().height));
        // The time in the queue counts, so that queued reads do not wait for storage one after another.
        let storage_deadline = Instant::now() + STORAGE_TIMEOUT;
        let read_with_permit = move |permit| {
            // The permit lives as long as the read, even if the client disconnects.
            let _permit = permit;
            let wait_for_height = |height, timeout| match history.reader.wait_for_height(height, timeout) {
                true => Ok(()),
                false => Err(ApiError::new(
                    ErrorCode::Unavailable,
                    format!("storage has not reached height {height}"),
                )),
            };
            wait_for_height(delivered_height, storage_deadline.saturating_duration_since(Instant::now()))?;
            let evidence = complete_height.and_then(|height| wait_for_height(height, Duration::ZERO));
            read(&history, evidence.clone()).map_err(|error| withhold_pruned(error, &evidence))
        };
        let job = async {
            let permit = client.reads.clone().acquire_owned().await;
            self.read_pool.run_read(move || read_with_permit(permit)).await
        };
        tokio::time::timeout(READ_TIMEOUT, job).await.map_err(|_| {
            ApiError::new(
                ErrorCode::Unavailable,
                format!("storage has not completed the read within {READ_TIMEOUT:?}"),
            )
        })?
    }

    /// Like [`Self::read_once`], and reads again after a barrier if the answer needs evidence. A positive answer
    /// therefore never waits.
    async fn read_history<T: Send + 'static>(
        &self,
        client: &ClientQuota,
        read: impl FnOnce(&History, Evidence) -> Result<T, ApiError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        let no_evidence = ApiError::from_missing_evidence();
        match self.read_once(client, Err(no_evidence.clone()), read.clone()).await {
            Err(error) if error == no_evidence => {
                self.read_once(client, self.wait_for_complete_log().await, read).await
            }
            result => result,
        }
    }

    /// Like [`Self::read_history`], for a large response: it needs room in the client's unsent bytes.
    pub async fn read_large<T: Send + 'static>(
        &self,
        client: &Arc<ClientQuota>,
        read: impl FnOnce(&History, Evidence) -> Result<T, ApiError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        let unsent_bytes = client.unsent_bytes.clone();
        let read_within_limit = move |history: &History, evidence| {
            unsent_bytes.check_room(0, 100).and_then(|()| read(history, evidence))
        };
        self.read_history(client, read_within_limit).await
    }

    /// Like [`Self::read_large`], for a page whose `max_bytes` is the last argument of `read`. If other clients take
    /// its room during the read, it is read again at half that size or less.
    pub async fn read_fitting_page<T: Send + 'static>(
        &self,
        client: &Arc<ClientQuota>,
        read: impl FnOnce(&History, Evidence, usize) -> Result<T, ApiError> + Copy + Send + 'static,
        get_size_bytes: fn(&T) -> usize,
    ) -> Result<T, ApiError> {
        let mut max_bytes = choose_page_bytes(client);
        loop {
            let page =
                self.read_large(client, move |history, evidence| read(history, evidence, max_bytes)).await?;
            let next_max_bytes = choose_page_bytes(client);
            match client.unsent_bytes.check_shared_room(get_size_bytes(&page)) {
                Err(_) if next_max_bytes <= max_bytes / 2 => max_bytes = next_max_bytes,
                result => return result.map(|()| page),
            }
        }
    }

    pub async fn lookup_message(
        &self,
        client: &ClientQuota,
        message_id: Digest,
        expires_at_ms: Option<u64>,
    ) -> Result<Lookup, ApiError> {
        let is_admitted = || lock(&self.waiters).is_admitted(&message_id);
        if is_admitted() {
            let lookup = self.read_message_state(client, message_id, expires_at_ms, true).await?;
            // A snapshot that is restored during the barrier may cover the message, and ends its admission.
            if !matches!(lookup, Lookup::Pending) || is_admitted() {
                return Ok(lookup);
            }
        }
        self.read_message_state(client, message_id, expires_at_ms, false).await
    }

    /// With `is_admitted`, it assumes that no pruned block holds the message.
    async fn read_message_state(
        &self,
        client: &ClientQuota,
        message_id: Digest,
        expires_at_ms: Option<u64>,
        is_admitted: bool,
    ) -> Result<Lookup, ApiError> {
        let is_pending = lock(&self.waiters).is_pending(&message_id);
        let read = move |history: &History, evidence: Evidence| match history
            .locate_message(message_id, expires_at_ms)
        {
            Ok(Location::Saved { height, .. }) if height > history.reader.get_certified_height() => {
                evidence.map(|()| Lookup::Pending)
            }
            Ok(Location::Saved { height, index }) => {
                history.read_receipt(message_id, height, index).map(Lookup::Saved)
            }
            Ok(Location::Absent) if is_pending => evidence.map(|()| Lookup::Pending),
            Ok(Location::Expired { .. }) => Ok(Lookup::Expired),
            Ok(Location::Absent) => evidence.map(|()| Lookup::Unknown),
            Err(error) if is_admitted && error.code == ErrorCode::Pruned => {
                evidence.map(|()| Lookup::Pending)
            }
            Err(error) => Err(error),
        };
        self.read_history(client, read).await
    }

    /// The proof includes the summaries of up to `descendant_count` further blocks. A damaged block can have a
    /// proof, but has no header.
    pub async fn read_block(
        &self,
        client: &Arc<ClientQuota>,
        height: u64,
        descendant_count: u32,
    ) -> Result<(Result<BlockHeader, ApiError>, BlockProof), ApiError> {
        if height == 0 {
            return Err(ApiError::new(
                ErrorCode::NotFound,
                "height 0 has no block; the first block has height 1",
            ));
        }
        let read = move |history: &History, evidence: Evidence| {
            let newest_height = history.reader.get_certified_height();
            if height > newest_height {
                evidence?;
                if height <= history.reader.get_final_height() {
                    return Err(ApiError::from_uncertified_height(height));
                }
                let message = format!("height {height} is above the newest certified height {newest_height}");
                return Err(ApiError::new(ErrorCode::NotFound, message));
            }
            let last_height =
                newest_height.min(height + u64::from(descendant_count.min(MAX_DESCENDANT_COUNT)));
            let proof = history.reader.read_range_proof(height..=last_height)?;
            let header = history.reader.read_block(height).map(|block| block.header.clone());
            Ok((header.map_err(ApiError::from), proof))
        };
        self.read_large(client, read).await
    }

    pub fn build_status(&self) -> StatusDocument {
        let (snapshot, reader) = (self.node.get_snapshot(), &self.history.reader);
        let (mut status, membership, disk) =
            (snapshot.status.clone(), snapshot.epochs.get_newest(), reader.get_disk_usage());
        // The snapshot is older than the receipts that clients may hold.
        if let Some(summary) = lock(&self.waiters).summary.filter(|summary| summary.height > status.height) {
            (status.height, status.message_count) = (summary.height, summary.get_end_index());
            status.block_timestamp_ms = summary.timestamp_ms;
            status.certified_height = status.certified_height.max(summary.height);
        }
        let health = snapshot.get_health().into_owned();
        status.is_ready = health.problem.is_none();
        StatusDocument {
            voters: status.list_voters().collect(),
            complaints: snapshot.governance.list_complaint_tallies(),
            sanctions: snapshot.governance.list_sanctions(),
            links: snapshot.links.iter().map(LinkStatus::from_stats).collect(),
            settings: self.settings,
            health,
            is_caught_up: snapshot.get_complete_height().is_some(),
            has_service: snapshot.service.is_service_current.is_some(),
            certificate_expires_at_ms: self.tls.as_ref().map(|tls| tls.borrow().expires_at_ms),
            status,
            group_id: self.group_id,
            group_name: membership.epoch.name.clone(),
            signing_id: membership.signing_id,
            members: snapshot.governance.get_member_states(),
            thresholds: membership.thresholds,
            first_index: reader.get_first_index(),
            disk_used_bytes: disk.used_bytes,
            disk_free_bytes: disk.free_bytes,
            is_space_low: snapshot.is_space_low,
            service: snapshot.service.clone(),
            busy_count: self.quotas.refusals.get_count(ErrorCode::Busy),
            damaged_block_count: snapshot.damaged_block_count,
            version: crate::VERSION,
        }
    }

    /// Returns the proofs from `from_epoch` that fit one page, each with its encoding.
    pub fn list_epoch_proofs(&self, from_epoch: u64) -> Vec<(Arc<EpochProof>, Bytes)> {
        let (snapshot, mut size_bytes) = (self.node.get_snapshot(), 0);
        let skipped_count = usize::try_from(from_epoch.saturating_sub(1)).unwrap_or(usize::MAX);
        (snapshot.epochs.get_proofs().iter().skip(skipped_count))
            .map(|proof| (proof.clone(), Bytes::from(encode(proof))))
            .take_while(|(_, encoding)| {
                size_bytes += encoding.len();
                size_bytes <= MAX_PAGE_BYTES
            })
            .collect()
    }

    /// The report can hold thousands of complaints, so it is built and encoded on a read thread.
    pub async fn encode_evidence(&self, client: &Arc<ClientQuota>) -> Result<String, ApiError> {
        let snapshot = self.node.get_snapshot();
        let build_report =
            move || -> EvidenceReport { snapshot.governance.build_evidence_report(&snapshot.epochs) };
        self.read_large(client, move |_, _| Ok(super::json::encode_json(&build_report()))).await
    }

    pub fn build_proposals(&self) -> ProposalReport {
        self.node.get_snapshot().governance.build_proposal_report()
    }

    pub async fn submit_record(&self, client: &ClientQuota, record: Bytes) -> Result<(), ApiError> {
        // Each record costs signature checks on the event loop, so a client gets few at a time.
        let submit_once = async || {
            let verdict = async {
                let _permit = client.reads.acquire().await;
                Ok::<_, ApiError>(self.node.submit_record(record.clone()).await?)
            };
            let timeout_ms = self.config.submit_timeout_ms;
            tokio::time::timeout(Duration::from_millis(timeout_ms), verdict).await.map_err(|_| {
                let message =
                    format!("the replica has not checked the record within submit_timeout_ms = {timeout_ms}");
                ApiError::new(ErrorCode::OutcomeUnknown, message)
            })?
        };
        if submit_once().await?.is_ok() {
            return Ok(());
        }
        // A record's validity depends on the epoch and the tallies, which may be outdated.
        self.wait_for_complete_log().await?;
        submit_once().await?.map_err(ApiError::invalid)
    }
}
