//! The calls about the group itself: epochs, evidence, proposals and governance records.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_accountability::{EvidenceReport, ProposalReport};
use stockade_proto::ErrorCode;
use stockade_types::{EpochProof, encode};

use super::{
    encoding::encode_json,
    log_progress::ReadMode,
    reads::{MAX_PAGE_BYTES, Reads},
};
use crate::{
    NodeHandle,
    api::limits::{ApiError, ClientQuota},
};

pub struct GovernanceCalls {
    pub node: NodeHandle,
    pub reads: Arc<Reads>,
    pub submit_timeout_ms: u64,
}

impl GovernanceCalls {
    /// Returns the proofs from `from_epoch` that fit one page, each with its encoding.
    pub fn list_epoch_proofs(&self, from_epoch: u64) -> Vec<(Arc<EpochProof>, Bytes)> {
        let (node_status, mut size_bytes) = (self.node.get_node_status(), 0);
        let skipped_count = usize::try_from(from_epoch.saturating_sub(1)).unwrap_or(usize::MAX);
        (node_status.epochs.get_proofs().iter().skip(skipped_count))
            .map(|proof| (proof.clone(), Bytes::from(encode(proof))))
            .take_while(|(_, encoding)| {
                size_bytes += encoding.len();
                size_bytes <= MAX_PAGE_BYTES
            })
            .collect()
    }

    /// The report can hold thousands of complaints, so it is built and encoded on a read thread.
    pub async fn encode_evidence(&self, client: &Arc<ClientQuota>) -> Result<String, ApiError> {
        let node_status = self.node.get_node_status();
        let build_report =
            move || -> EvidenceReport { node_status.governance.build_evidence_report(&node_status.epochs) };
        self.reads.read_large(client, ReadMode::Stale, move |_, _| Ok(encode_json(&build_report()))).await
    }

    pub fn build_proposals(&self) -> ProposalReport {
        self.node.get_node_status().governance.build_proposal_report()
    }

    pub async fn submit_record(&self, client: &ClientQuota, record: Bytes) -> Result<(), ApiError> {
        // Each record costs signature checks on the event loop, so a client gets few at a time.
        let submit_once = async || {
            let verdict = async {
                let _permit = client.reads.acquire().await;
                Ok::<_, ApiError>(self.node.submit_record(record.clone()).await?)
            };
            let timeout_ms = self.submit_timeout_ms;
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
        self.reads.progress.wait_for_complete_log().await?;
        submit_once().await?.map_err(ApiError::invalid)
    }
}
