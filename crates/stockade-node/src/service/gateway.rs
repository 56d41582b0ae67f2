//! The API's calls of the service: results and queries.
//!
//! Invariant: a service whose state is foreign or disputed answers nothing.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::sync::oneshot;

use super::{
    MAX_QUERY_BYTES, ServiceAnswer, ServiceState, lock, progress::Progress, query_queue::PendingQuery,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ServiceCallError {
    #[error("{0}")]
    Unavailable(String),
    #[error("the service does not provide {0}")]
    Unsupported(&'static str),
    #[error("the result at index {index} is no longer in this replica's memory; query the service instead")]
    ResultDropped { index: u64 },
    #[error("{name} exceeds the limit of {limit_bytes} bytes")]
    TooLarge { name: &'static str, limit_bytes: usize },
    #[error("{limit} queries are already waiting for the service")]
    QueueFull { limit: usize },
    #[error("the service passed min_height {min_height} before it had time for this query")]
    HeightPassed { min_height: u64 },
    #[error("{0}")]
    InvalidQuery(String),
}

#[derive(Clone, Debug)]
pub(crate) struct ServiceGateway(pub(super) Arc<Progress>);

impl ServiceGateway {
    /// Fails in an outage, unless `is_tolerated` accepts its state.
    fn check_state(&self, is_tolerated: impl Fn(ServiceState) -> bool) -> Result<(), ServiceCallError> {
        if let Some(outage) = self.0.find_outage().filter(|outage| !is_tolerated(outage.state)) {
            return Err(ServiceCallError::Unavailable(outage.message));
        }
        lock(&self.0.health).get_disputed_height().map_or(Ok(()), |height| {
            let message = format!("f + 1 members dispute the service's state at height {height}");
            Err(ServiceCallError::Unavailable(message))
        })
    }

    fn create_timeout_error(&self, subject: String) -> ServiceCallError {
        let (height, timeout_s) = (self.0.get_applied_height(), CALL_TIMEOUT.as_secs());
        let message = format!("the service, at height {height}, has not {subject} within {timeout_s} s");
        ServiceCallError::Unavailable(message)
    }

    pub async fn wait_for_height(&self, height: u64) -> Result<(), ServiceCallError> {
        let wait = async {
            while self.0.get_applied_height() < height {
                self.check_state(|_| false)?;
                tokio::time::sleep(HEIGHT_POLL_INTERVAL).await;
            }
            Ok(())
        };
        let create_error = |_| self.create_timeout_error(format!("applied height {height}"));
        tokio::time::timeout(CALL_TIMEOUT, wait).await.map_err(create_error)?
    }

    pub async fn wait_for_result(&self, index: u64) -> Result<ServiceAnswer, ServiceCallError> {
        let mut results = self.0.results.subscribe();
        let wait = async {
            loop {
                let has_result = results.borrow_and_update().find_result(index).is_some();
                // A stored result stays right when the service stops, but a missing one will not come soon.
                self.check_state(|state| {
                    state == ServiceState::Lagging || (has_result && state != ServiceState::Foreign)
                })?;
                // The end of a dispute may have dropped it meanwhile.
                let result = results.borrow().find_result(index);
                match result {
                    Some(result) => return result,
                    None => results.changed().await.expect("the gateway keeps the sender"),
                }
            }
        };
        let create_error = |_| self.create_timeout_error(format!("applied the message at index {index}"));
        tokio::time::timeout(CALL_TIMEOUT, wait).await.map_err(create_error)?
    }

    /// With `is_exact`, a service that is below `min_height` answers at that height or not at all.
    pub async fn query_state(
        &self,
        query: Bytes,
        min_height: u64,
        is_exact: bool,
    ) -> Result<ServiceAnswer, ServiceCallError> {
        if query.len() > MAX_QUERY_BYTES {
            return Err(ServiceCallError::TooLarge { name: "query", limit_bytes: MAX_QUERY_BYTES });
        }
        self.check_state(|_| false)?;
        let (reply, answer) = oneshot::channel();
        lock(&self.0.queries).push_query(PendingQuery { query, min_height, is_exact, reply })?;
        self.0.wake_applier();
        let answer = tokio::time::timeout(CALL_TIMEOUT, answer).await.ok().and_then(Result::ok);
        self.check_state(|_| false)?;
        answer.ok_or_else(|| {
            self.create_timeout_error(format!("answered a query with min_height {min_height}"))
        })?
    }
}
