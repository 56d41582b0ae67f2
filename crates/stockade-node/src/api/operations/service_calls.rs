//! The calls that reach the attached service: a message's result, and queries.
//!
//! Invariant: a query without `allow_stale` reads a state that includes every block that the group had saved when it arrived.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_proto::{ErrorCode, MAX_RESULT_INDEXES};
use stockade_replica::BusyCause;
use stockade_types::ResultProof;

use super::{
    log_progress::{LogProgress, ReadMode},
    reads::{Reads, ResultSource},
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
            ServiceCallError::QueueFull { .. } | ServiceCallError::HeightPassed { .. } => {
                return Self::new(ErrorCode::Busy, error).with_cause(BusyCause::Service.get_name());
            }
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

#[derive(Clone)]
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
        Ok(MessageResult { height: section.height, result: section.get_result(0)?, proof })
    }

    /// Fails if a submission cannot have a result here, so that it is refused before it is saved.
    pub fn check_service(&self) -> Result<(), ApiError> {
        self.get_gateway().map(drop).map_err(|error| match error.code {
            ErrorCode::NotFound => {
                ApiError::new(ErrorCode::NotFound, "wait_for_result is true, but the replica has no service")
            }
            _ => error,
        })
    }

    /// Runs `read`, which reads from `from_index` with the results that `proof_need` selects, if any. If the first of them
    /// is lacking, it waits for that and reads again.
    pub async fn read_with_results<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        (client, mode): (&ClientQuota, ReadMode),
        from_index: u64,
        proof_need: Option<ProofNeed>,
        read: impl Fn(Option<ResultSource>) -> F,
    ) -> Result<T, ApiError> {
        let Some(proof_need) = proof_need else { return read(None).await };
        let source = ResultSource::new(self.get_gateway()?, proof_need);
        match read(Some(source.clone())).await {
            Err(error) if error == ApiError::from_lacking_result(from_index) => {
                let first =
                    self.wait_for_results(client, mode, (from_index..from_index + 1, 0), proof_need).await?;
                read(Some(ResultSource { accepts_retired_keys: !first.has_current_proof(), ..source })).await
            }
            result => result,
        }
    }

    /// Waits for the first of `indexes`, and returns runs of proven results from there on that are readable then.
    pub async fn read_listed_results(
        &self,
        client: &Arc<ClientQuota>,
        mode: ReadMode,
        indexes: Arc<[u64]>,
        proof_need: ProofNeed,
    ) -> Result<Vec<ResultSection>, ApiError> {
        let index_count = indexes.len();
        if !(1..=MAX_RESULT_INDEXES).contains(&index_count) {
            return Err(ApiError::invalid(format!(
                "indexes has {index_count} entries, but must have 1 to {MAX_RESULT_INDEXES}"
            )));
        } else if let Some(pair) = indexes.windows(2).find(|pair| pair[0] >= pair[1]) {
            return Err(ApiError::invalid(format!(
                "indexes must ascend, but {} follows {}",
                pair[1], pair[0]
            )));
        }
        let (gateway, first_index) = (self.get_gateway()?, indexes[0]);
        let read_runs = |accepts_retired_keys| {
            let source =
                ResultSource { accepts_retired_keys, ..ResultSource::new(gateway.clone(), proof_need) };
            let indexes = indexes.clone();
            let read = move |_: &_, _, max_bytes| Ok(source.read_listed_results(&indexes, max_bytes));
            let count_bytes =
                |runs: &Vec<ResultSection>| runs.iter().flat_map(|run| &run.results).map(Bytes::len).sum();
            self.reads.read_fitting_page(client, mode, read, count_bytes)
        };
        gateway.wait_for_new_signatures(first_index).await;
        if let Ok(runs) = read_runs(false).await
            && !runs.is_empty()
        {
            return Ok(runs);
        }
        let selection = (first_index..first_index.saturating_add(1), 0);
        let first = self.wait_for_results(client, mode, selection, proof_need).await?;
        let runs = if index_count == 1 { Vec::new() } else { read_runs(!first.has_current_proof()).await? };
        Ok(if runs.is_empty() { vec![first] } else { runs })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_that_the_service_has_no_time_for_is_busy_with_a_cause() {
        for error in
            [ServiceCallError::QueueFull { limit: 1 }, ServiceCallError::HeightPassed { min_height: 1 }]
        {
            let ApiError { code, details, .. } = error.into();
            assert_eq!((code, details), (ErrorCode::Busy, vec![("cause", "service".into())]));
        }
    }
}
