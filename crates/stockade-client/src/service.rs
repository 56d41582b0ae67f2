//! Queries of the group's service.
//!
//! Invariant: an answer has no proof, so it is returned only if `f + 1` members give the same bytes.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_types::{ReplicaId, Thresholds};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Client, ClientError, ErrorCode, FailureKind, Failures, ReplicaFailure,
    connections::Stub,
    group::Group,
    proto,
    query::{Answer, Query, ROUND_DELAY, run_query},
};

/// How far ahead of the members a repeated query asks. It then asks for twice the blocks that the last round took,
/// until every member passes its read barrier before that height.
const MIN_HEIGHT_MARGIN: u64 = 4;
const MAX_HEIGHT_MARGIN: u64 = 2048;
/// How much later a query asks after members had no time for it at the exact height. The range spreads the callers.
const BUSY_HEIGHT_DELAYS: RangeInclusive<u64> = 25..=75;

/// What a correct member's service has answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryResult {
    /// The service's answer.
    pub result: Bytes,
    /// The state that was read is that of this height or a later one.
    pub height: u64,
}

#[derive(Clone)]
struct StateQuery {
    query: Bytes,
    min_height: u64,
    is_default_height: bool,
    requested_height: u64,
    height_margin: u64,
    /// Of the previous round.
    busy_count: usize,
    permit: Option<Arc<OwnedSemaphorePermit>>,
}

pub(crate) const SERVICE_REFUSAL_CODES: &[ErrorCode] =
    &[ErrorCode::Pruned, ErrorCode::NotFound, ErrorCode::Invalid, ErrorCode::TooLarge];

/// A service can lag behind its replica, and the whole group can restart.
pub(crate) fn is_service_failure_transient(failure: &ReplicaFailure) -> bool {
    matches!(
        failure.kind,
        FailureKind::Behind
            | FailureKind::Timeout
            | FailureKind::Connection
            | FailureKind::Refused(ErrorCode::Busy | ErrorCode::Unavailable)
    )
}

fn get_verified_height(group: &Group) -> u64 {
    group.get_newest_summary().map_or(0, |summary| summary.height)
}

impl Query for StateQuery {
    type Output = QueryResult;
    type Claim = QueryResult;

    const HAS_PROOFS: bool = false;
    const REFUSAL_CODES: &[ErrorCode] = SERVICE_REFUSAL_CODES;

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<QueryResult, QueryResult>, ReplicaFailure> {
        let (query, min_height) = (self.query.clone(), self.requested_height);
        let request = proto::QueryRequest { query, min_height, allow_stale: group.config.allow_stale };
        let call = |mut stub: Stub| async move { stub.query(request).await };
        let (proto::QueryResponse { result, height }, signature) =
            group.call_for_claim(replica, call).await?;
        signature.check_answer()?;
        if height < min_height {
            let detail = format!("the answer's height {height} is below min_height {min_height}");
            return Err(ReplicaFailure::new(replica, FailureKind::Behind, detail));
        }
        Ok(Answer::Claimed(QueryResult { result, height }))
    }

    fn evaluate_claims(claims: &[QueryResult], thresholds: &Thresholds) -> Option<QueryResult> {
        let newest = claims.last()?;
        let agreeing: Vec<_> = claims.iter().filter(|claim| claim.result == newest.result).collect();
        let lowest = agreeing.iter().copied().min_by_key(|claim| claim.height)?;
        (agreeing.len() >= thresholds.one_honest).then(|| lowest.clone())
    }

    fn get_claim_target(&self, claim_count: usize, thresholds: &Thresholds) -> usize {
        // A member that is asked late can pass a common height, so silent members must not delay that call.
        if self.requested_height == self.min_height && claim_count < thresholds.one_honest {
            thresholds.one_honest
        } else {
            thresholds.quorum
        }
    }

    fn is_transient(failure: &ReplicaFailure) -> bool {
        is_service_failure_transient(failure)
    }

    /// A recovery discards the verified blocks, and the log may now end below their height.
    fn prepare_round(&mut self, group: &Group) {
        let verified_height = get_verified_height(group);
        if self.is_default_height && verified_height < self.min_height {
            (self.min_height, self.requested_height) = (verified_height, verified_height);
        }
    }

    /// A value that changes often differs between heights. A service below `min_height` answers at exactly it.
    fn prepare_retry(&mut self, claims: &[QueryResult], thresholds: &Thresholds) -> Duration {
        let is_exact = self.requested_height > self.min_height;
        if is_exact && (claims.len() + 1..=claims.len() + self.busy_count).contains(&thresholds.quorum) {
            self.requested_height =
                self.requested_height.saturating_add(rand::random_range(BUSY_HEIGHT_DELAYS));
            return Duration::ZERO;
        }
        if claims.len() < thresholds.quorum {
            self.requested_height = self.min_height;
            return ROUND_DELAY;
        }
        let mut heights: Vec<_> = claims.iter().map(|claim| claim.height).collect();
        heights.sort_unstable();
        let reached_height = heights[heights.len() - thresholds.one_honest];
        if is_exact {
            let round_block_count = self.height_margin.saturating_add(reached_height - self.requested_height);
            self.height_margin = round_block_count.saturating_mul(2).min(MAX_HEIGHT_MARGIN);
        }
        self.requested_height = reached_height.saturating_add(self.height_margin);
        Duration::ZERO
    }

    /// A service answers few queries at one height, so more rounds at once would all fail.
    async fn wait_for_turn(&mut self, group: &Group) {
        if self.permit.is_some() || self.requested_height == self.min_height {
            return;
        }
        let mut permit = group.exact_query_permits.clone().try_acquire_owned().ok();
        if permit.is_none() {
            // The height is outdated after the wait.
            self.requested_height = self.min_height;
            permit = group.exact_query_permits.clone().acquire_owned().await.ok();
        }
        self.permit = permit.map(Arc::new);
    }

    fn record_failures(&mut self, failures: &Failures) {
        self.busy_count = failures.count_refusals(ErrorCode::Busy);
    }
}

impl Client {
    /// Reads the state of the group's service at `min_height` or later. `None` selects the highest block that this
    /// client has verified, so the answer reflects its own messages. It waits for up to `submit_timeout` until
    /// `f + 1` members agree.
    pub async fn query_service(
        &self,
        query: impl Into<Bytes>,
        min_height: Option<u64>,
    ) -> Result<QueryResult, ClientError> {
        let is_default_height = min_height.is_none();
        let min_height = min_height.unwrap_or_else(|| get_verified_height(&self.group));
        let query = StateQuery {
            query: query.into(),
            min_height,
            is_default_height,
            requested_height: min_height,
            height_margin: MIN_HEIGHT_MARGIN,
            busy_count: 0,
            permit: None,
        };
        run_query(&self.group, query, self.group.config.submit_timeout).await
    }
}
