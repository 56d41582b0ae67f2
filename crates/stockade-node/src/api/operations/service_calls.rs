//! The calls that reach the attached service: a message's result, and queries.
//!
//! Invariant: a query without `allow_stale` reads a state that includes every block that the group had saved when it arrived.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_proto::ErrorCode;
use stockade_types::ResultProof;

use super::{
    log_progress::{LogProgress, ReadMode},
    reads::Reads,
};
use crate::{
    api::limits::{ApiError, ClientQuota, QUERY_CHARGE_BYTES},
    service::{ProofNeed, ResultRead, ResultSection, ServiceAnswer, ServiceCallError, ServiceGateway},
};

/// How long a query waits for the client's earlier ones. One read barrier releases many queries at once.
const QUERY_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

impl From<ServiceCallError> for ApiError {
    fn from(error: ServiceCallError) -> Self {
        let code = match error {
            ServiceCallError::Unavailable(_) => ErrorCode::Unavailable,
            ServiceCallError::Unsupported(_) => ErrorCode::NotFound,
            ServiceCallError::ResultMissing { .. } => ErrorCode::Pruned,
            ServiceCallError::TooLarge { .. } => ErrorCode::TooLarge,
            ServiceCallError::QueueFull { .. } | ServiceCallError::HeightPassed { .. } => ErrorCode::Busy,
            ServiceCallError::InvalidQuery(_) => ErrorCode::Invalid,
        };
        Self::new(code, error)
    }
}

pub struct MessageResult {
    pub height: u64,
    pub result: Bytes,
    pub proof: Option<ResultProof>,
}

pub struct ServiceCalls {
    pub progress: Arc<LogProgress>,
    pub reads: Arc<Reads>,
    pub client_max_in_flight_bytes: usize,
}

impl ServiceCalls {
    fn get_gateway(&self) -> Result<ServiceGateway, ApiError> {
        let gateway = self.progress.get_node_status().service.gateway.clone();
        gateway.ok_or_else(|| {
            // A replica that is starting has not published its service yet.
            let create_error = || ApiError::new(ErrorCode::NotFound, "the replica has no service");
            self.progress.check_ready().err().unwrap_or_else(create_error)
        })
    }

    /// Returns the results of one block from the start of `indexes`, up to the one that reaches `max_bytes`.
    pub async fn wait_for_results(
        &self,
        client: &ClientQuota,
        mode: ReadMode,
        selection: (Range<u64>, usize),
        proof_need: ProofNeed,
    ) -> Result<ResultSection, ApiError> {
        self.progress.wait_for_lease(mode).await?;
        // `pruned` is about this replica alone, so it needs no evidence of the log's end.
        let run_read = |read: ResultRead| self.reads.read_once(client, Ok(0), |_, _| Ok(read()));
        let section = self.get_gateway()?.wait_for_results(selection, proof_need, run_read).await?;
        client.unsent_bytes.check_capacity(0, 100).map(|()| section)
    }

    /// A stale read also answers without a proof, as a replica that has no peers must.
    pub async fn wait_for_result(
        &self,
        client: &ClientQuota,
        mode: ReadMode,
        index: u64,
    ) -> Result<MessageResult, ApiError> {
        let proof_need = if mode == ReadMode::Stale { ProofNeed::Optional } else { ProofNeed::Required };
        let section =
            self.wait_for_results(client, mode, (index..index.saturating_add(1), 0), proof_need).await?;
        let proof = section.proven.as_ref().map(|proven| proven.build_proof(index));
        Ok(MessageResult { height: section.height, result: section.get_first_result()?, proof })
    }

    pub async fn query_service(
        &self,
        client: &Arc<ClientQuota>,
        mode: ReadMode,
        query: Bytes,
        min_height: u64,
    ) -> Result<ServiceAnswer, ApiError> {
        let gateway = self.get_gateway()?;
        self.progress.wait_for_lease(mode).await?;
        let complete_height = self.progress.wait_for_log_end(mode).await?;
        let _permit = tokio::time::timeout(QUERY_PERMIT_TIMEOUT, client.queries.acquire())
            .await
            .map_err(|_| ApiError::at_limit("client_max_in_flight_bytes", self.client_max_in_flight_bytes))?;
        let _charge = client.in_flight_bytes.try_charge(QUERY_CHARGE_BYTES)?;
        let log_height = complete_height.max(self.progress.get_delivered_height());
        let answer = gateway.query_state(query, min_height.max(log_height), min_height >= log_height).await?;
        client.unsent_bytes.check_shared_capacity(answer.result.len())?;
        client.unsent_bytes.check_capacity(0, 100).map(|()| answer)
    }
}
