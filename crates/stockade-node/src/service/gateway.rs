//! The API's calls of the service: results and queries.
//!
//! Invariant: a service whose state is foreign or disputed answers nothing.

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::sync::oneshot;

use super::{
    MAX_QUERY_BYTES, ServiceAnswer, ServiceState, lock,
    progress::Progress,
    query_queue::PendingQuery,
    results::{ResultState, Results},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ServiceCallError {
    #[error("{0}")]
    Unavailable(String),
    #[error("the service does not provide {0}")]
    Unsupported(&'static str),
    #[error("this replica does not have the result at index {index}: {cause}; other members may have it")]
    ResultMissing { index: u64, cause: &'static str },
    #[error("{name} exceeds the limit of {limit_bytes} bytes")]
    TooLarge { name: &'static str, limit_bytes: usize },
    #[error("{limit} queries are already waiting for the service")]
    QueueFull { limit: usize },
    #[error("the service passed min_height {min_height} before it had time for this query")]
    HeightPassed { min_height: u64 },
    #[error("{0}")]
    InvalidQuery(String),
}

#[derive(Clone)]
pub(crate) struct ServiceGateway {
    pub(super) progress: Arc<Progress>,
    pub(super) results: Arc<Results>,
}

impl fmt::Debug for ServiceGateway {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.progress.fmt(formatter)
    }
}

/// A read that blocks on the disk.
pub(crate) type ResultRead = Box<dyn FnOnce() -> ResultState + Send>;

impl ServiceGateway {
    /// Fails in an outage, unless `is_tolerated` accepts its state.
    fn check_state(&self, is_tolerated: impl Fn(ServiceState) -> bool) -> Result<(), ServiceCallError> {
        if let Some(outage) = self.progress.find_outage().filter(|outage| !is_tolerated(outage.state)) {
            return Err(ServiceCallError::Unavailable(outage.message));
        }
        lock(&self.progress.health).get_disputed_height().map_or(Ok(()), |height| {
            let message = format!("f + 1 members dispute the service's state at height {height}");
            Err(ServiceCallError::Unavailable(message))
        })
    }

    fn create_timeout_error(&self, subject: String) -> ServiceCallError {
        let (height, timeout_s) = (self.progress.get_applied_height(), CALL_TIMEOUT.as_secs());
        let message = format!("the service, at height {height}, has not {subject} within {timeout_s} s");
        ServiceCallError::Unavailable(message)
    }

    pub async fn wait_for_height(&self, height: u64) -> Result<(), ServiceCallError> {
        let wait = async {
            while self.progress.get_applied_height() < height {
                self.check_state(|_| false)?;
                tokio::time::sleep(HEIGHT_POLL_INTERVAL).await;
            }
            Ok(())
        };
        let create_error = |_| self.create_timeout_error(format!("applied height {height}"));
        tokio::time::timeout(CALL_TIMEOUT, wait).await.map_err(create_error)?
    }

    /// `run_read` runs its argument on a thread that may block.
    pub async fn wait_for_result<E: From<ServiceCallError>, F: Future<Output = Result<ResultState, E>>>(
        &self,
        index: u64,
        run_read: impl Fn(ResultRead) -> F,
    ) -> Result<ServiceAnswer, E> {
        let Results { store, reader, changes, .. } = &*self.results;
        let (mut changes, mut state) = (changes.subscribe(), None);
        let wait = async {
            loop {
                changes.mark_unchanged();
                // A service that is not attached may still apply or repeat a block below its last reported height.
                let attachment = self.check_state(|state| state == ServiceState::Lagging);
                let applied_height = attachment.as_ref().map_or(0, |()| self.progress.get_applied_height());
                // A stored result stays right when the service stops, but a missing one will not come soon.
                self.check_state(|state| state != ServiceState::Foreign)?;
                let is_readable = match state {
                    None => index < reader.get_message_count() || attachment.map(|()| false)?,
                    Some(ResultState::Unapplied(height)) => attachment.map(|()| height <= applied_height)?,
                    Some(ResultState::Unsynced(height)) => height <= store.get_durable_height(),
                    Some(ResultState::Answered(answer)) => return Ok(answer?),
                };
                if is_readable {
                    let results = self.results.clone();
                    state =
                        Some(run_read(Box::new(move || results.read_result(index, applied_height))).await?);
                    continue;
                }
                if matches!(state, Some(ResultState::Unsynced(_))) {
                    self.results.request_sync();
                }
                changes.changed().await.expect("the gateway keeps the sender");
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
        lock(&self.progress.queries).push_query(PendingQuery { query, min_height, is_exact, reply })?;
        self.progress.wake_applier();
        let answer = tokio::time::timeout(CALL_TIMEOUT, answer).await.ok().and_then(Result::ok);
        self.check_state(|_| false)?;
        answer.ok_or_else(|| {
            self.create_timeout_error(format!("answered a query with min_height {min_height}"))
        })?
    }
}
