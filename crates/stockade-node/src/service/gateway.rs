//! The API's calls of the service: results and queries.
//!
//! Invariant: a service whose state is foreign or disputed answers nothing.

use std::{fmt, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_types::ResultRequest;
use tokio::{sync::oneshot, time::Instant};

use super::{
    MAX_QUERY_BYTES, ServiceState,
    call::{DemandProgress, ProofNeed, ServiceAnswer, ServiceCallError},
    lock,
    progress::Progress,
    query_queue::PendingQuery,
    results::{ResultQuery, ResultSection, ResultState, Results},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The signatures of a new block arrive unrequested. The peers are asked after this time, and again after each such time.
const SIGNATURE_TIMEOUT: Duration = Duration::from_millis(400);
/// Of a read that lacks a proof. Fewer signatures suffice after a time, and no event marks that.
const PROOF_POLL_INTERVAL: Duration = Duration::from_millis(125);
/// The signatures of an older block have arrived or are lost.
const MAX_NEW_BLOCKS: u64 = 64;

#[derive(Clone)]
pub(crate) struct ServiceGateway {
    pub(super) progress: Arc<Progress>,
    pub(super) results: Arc<Results>,
    /// `false` at a follower that only copies results.
    pub(super) has_service: bool,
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

    /// Returns the height up to which the service will apply no block again, or why it is not applying blocks. Fails if
    /// no result may be served.
    fn check_results(&self) -> Result<Result<u64, ServiceCallError>, ServiceCallError> {
        // A service that is not attached may still apply or repeat a block below its last reported height.
        let attachment = self.check_state(|state| state == ServiceState::Lagging);
        let applied_height = attachment.map(|()| self.progress.get_applied_height());
        // A stored result stays right when the service stops, but a missing one will not come soon.
        self.check_state(|state| state != ServiceState::Foreign).map(|()| applied_height)
    }

    /// Blocks on the disk. Answers a follower like a peer.
    pub fn serve_request(&self, request: ResultRequest) -> Vec<u8> {
        self.results.serve_request(request)
    }

    /// See [`Results::list_block_holdings`].
    pub fn list_block_holdings(&self, index: u64) -> Result<Vec<crate::BlockHolding>, String> {
        self.results.list_block_holdings(index).map_err(|error| error.to_string())
    }

    /// Blocks on the disk. Returns `None` if the results or their requested proof are lacking.
    pub fn read_ready_results(
        &self,
        query: &ResultQuery,
        accepts_retired_keys: bool,
    ) -> Option<ResultSection> {
        match self.results.read_results(query, self.check_results().ok()?.unwrap_or(0)) {
            ResultState::Answered(section) => section.ok(),
            ResultState::Unproven(section) if accepts_retired_keys && section.proven.is_some() => {
                Some(section)
            }
            _ => None,
        }
    }

    pub async fn wait_for_new_signatures(&self, index: u64) {
        if matches!(self.check_results(), Ok(Ok(_))) {
            self.results.wait_for_new_signatures(index).await;
        }
    }

    /// Returns the results of one block from the start of `indexes`, up to the one that reaches `max_bytes`. `run_read`
    /// runs its argument on a thread that may block.
    pub async fn wait_for_results<E: From<ServiceCallError>, F: Future<Output = Result<ResultState, E>>>(
        &self,
        (indexes, max_bytes): (Range<u64>, usize),
        proof_need: ProofNeed,
        run_read: impl Fn(ResultRead) -> F,
    ) -> Result<ResultSection, E> {
        let Results { store, reader, changes, arrivals, .. } = &*self.results;
        let index = indexes.start;
        let (mut changes, mut state, mut demand) = (changes.subscribe(), None, DemandProgress::default());
        let mut arrivals = arrivals.subscribe();
        let wait = async {
            if proof_need != ProofNeed::None {
                self.wait_for_new_signatures(index).await;
            }
            loop {
                changes.mark_unchanged();
                arrivals.mark_unchanged();
                let attachment = self.check_results()?;
                let applied_height = *attachment.as_ref().unwrap_or(&0);
                let is_readable = match state {
                    None => index < reader.get_message_count() || attachment.map(|_| false)?,
                    Some(ResultState::Unapplied(height)) => height <= attachment?,
                    Some(ResultState::Unsynced(height)) => height <= store.get_durable_height(),
                    Some(_) => true,
                };
                if is_readable {
                    demand.has_finished_attempt |= demand
                        .height
                        .take_if(|height| !self.results.fetch_queue.has_demand(*height))
                        .is_some();
                    let (results, query) = (
                        self.results.clone(),
                        ResultQuery { indexes: indexes.clone(), max_bytes, proof_need },
                    );
                    let read = Box::new(move || results.read_results(&query, applied_height));
                    match (state.insert(run_read(read).await?), demand.has_finished_attempt) {
                        (ResultState::Answered(section), _) => return Ok(section.clone()?),
                        (ResultState::Damaged(_, error), true) => return Err(error.clone().into()),
                        (ResultState::Lacking(height) | ResultState::Damaged(height, _), _) => {
                            self.check_denial(&demand, *height, index)?;
                            self.demand_block(&mut demand, *height, Duration::ZERO)
                        }
                        (ResultState::Unproven(section), true)
                            if section.proven.is_some()
                                || (proof_need == ProofNeed::Optional
                                    && !self.results.requires_proof(section.height)) =>
                        {
                            return Ok(section.clone());
                        }
                        (ResultState::Unproven(section), _) => {
                            self.check_denial(&demand, section.height, index)?;
                            let is_new =
                                section.height + MAX_NEW_BLOCKS > self.progress.get_delivered_height();
                            let delay = if is_new && section.proven.is_none() {
                                SIGNATURE_TIMEOUT
                            } else {
                                Duration::ZERO
                            };
                            self.demand_block(&mut demand, section.height, delay);
                        }
                        (ResultState::Unapplied(_) | ResultState::Unsynced(_), _) => continue,
                        (ResultState::Suspended(_) | ResultState::Uncompared(_), _) => {}
                    }
                } else if matches!(state, Some(ResultState::Unsynced(_))) {
                    self.results.request_sync();
                }
                match is_readable {
                    true => _ = tokio::time::timeout(PROOF_POLL_INTERVAL, arrivals.changed()).await,
                    false => changes.changed().await.expect("the gateway keeps the sender"),
                }
            }
        };
        let outcome = tokio::time::timeout(CALL_TIMEOUT, wait).await;
        outcome.map_err(|_| match state {
            Some(ResultState::Unproven(_) | ResultState::Lacking(_) | ResultState::Damaged(..)) => ServiceCallError::Unavailable(format!(
                "f + 1 members have not signed or supplied the result at index {index} within {CALL_TIMEOUT:?}; a \
                 member that may have it is down, or the services are down or behind"
            )),
            Some(ResultState::Suspended(height)) => ServiceCallError::Unavailable(format!(
                "the result at index {index} is suspended after a divergence, and too few members have stated their \
                 results at height {height} to confirm or withdraw it; ask other members"
            )),
            Some(ResultState::Uncompared(height)) => ServiceCallError::Unavailable(format!(
                "no quorum has signed the result at index {index}, and this follower has yet to compare its results at \
                 height {height} with the members' since its start; retry, or ask the members"
            )),
            _ => self.create_timeout_error(format!("applied the message at index {index}")),
        })?
    }

    fn check_denial(&self, demand: &DemandProgress, height: u64, index: u64) -> Result<(), ServiceCallError> {
        self.results.find_denial(height, index).filter(|_| demand.has_finished_attempt).map_or(Ok(()), Err)
    }

    /// Asks the peers about `height` if that is due: `first_delay` after the first call, and then at intervals.
    fn demand_block(&self, demand: &mut DemandProgress, height: u64, first_delay: Duration) {
        let now = Instant::now();
        if demand.height.is_none() && now >= *demand.next_attempt_at.get_or_insert(now + first_delay) {
            demand.height = self.results.fetch_queue.add_demand(height).then_some(height);
            demand.next_attempt_at = Some(now + SIGNATURE_TIMEOUT);
        }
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
        } else if !self.has_service {
            return Err(ServiceCallError::Unsupported("queries, since the follower runs none"));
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
