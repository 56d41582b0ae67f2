//! Results of messages, and queries of the group's service.
//!
//! Invariant: an answer has no proof, so it is returned only if `f + 1` members give the same bytes.

use std::time::Duration;

use bytes::Bytes;
use stockade_types::{ReplicaId, Thresholds};

use crate::{
    Client, ClientError, ErrorCode, FailureKind, ReplicaFailure,
    connections::Stub,
    group::Group,
    proto,
    query::{Answer, Query, ROUND_DELAY, run_query},
};

/// How far ahead of the members a repeated query asks. It then asks for twice the blocks that the last round took,
/// until every member passes its read barrier before that height.
const MIN_HEIGHT_MARGIN: u64 = 4;
const MAX_HEIGHT_MARGIN: u64 = 2048;

/// What a correct member's service has answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueryResult {
    /// The service's answer.
    pub result: Bytes,
    /// The state that was read is that of this height or a later one.
    pub height: u64,
}

struct ServiceClaim {
    answer: QueryResult,
    /// Whether the member states the client's newest epoch and its signing id.
    is_epoch_equal: bool,
}

#[derive(Clone)]
enum ServiceQuery {
    MessageResult {
        index: u64,
    },
    State {
        query: Bytes,
        min_height: u64,
        is_default_height: bool,
        requested_height: u64,
        height_margin: u64,
    },
}

fn get_verified_height(group: &Group) -> u64 {
    group.get_newest_summary().map_or(0, |summary| summary.height)
}

impl Query for ServiceQuery {
    type Output = QueryResult;
    type Claim = ServiceClaim;

    const HAS_PROOFS: bool = false;
    const REFUSAL_CODES: &[ErrorCode] =
        &[ErrorCode::Pruned, ErrorCode::NotFound, ErrorCode::Invalid, ErrorCode::TooLarge];

    async fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> Result<Answer<QueryResult, ServiceClaim>, ReplicaFailure> {
        let claim = match self.clone() {
            Self::MessageResult { index } => {
                let request = proto::ResultRequest { index, allow_stale: group.config.allow_stale };
                let call = |mut stub: Stub| async move { stub.get_result(request).await };
                let proto::ResultResponse { result, height, newest_epoch, signing_id } =
                    group.call_replica(replica, call).await?;
                let membership = group.get_membership();
                let is_epoch_equal = newest_epoch == membership.epoch.number
                    && signing_id == proto::encode_digests(&[membership.signing_id]);
                ServiceClaim { answer: QueryResult { result, height }, is_epoch_equal }
            }
            Self::State { query, requested_height, .. } => {
                let request = proto::QueryRequest {
                    query,
                    min_height: requested_height,
                    allow_stale: group.config.allow_stale,
                };
                let call = |mut stub: Stub| async move { stub.query(request).await };
                let proto::QueryResponse { result, height } = group.call_replica(replica, call).await?;
                if height < requested_height {
                    let detail =
                        format!("the answer's height {height} is below min_height {requested_height}");
                    return Err(ReplicaFailure::new(replica, FailureKind::Behind, detail));
                }
                ServiceClaim { answer: QueryResult { result, height }, is_epoch_equal: false }
            }
        };
        Ok(Answer::Claimed(claim))
    }

    fn evaluate_claims(claims: &[ServiceClaim], thresholds: &Thresholds) -> Option<QueryResult> {
        let newest = &claims.last()?.answer;
        let agreeing: Vec<_> =
            claims.iter().map(|claim| &claim.answer).filter(|claim| claim.result == newest.result).collect();
        let lowest = agreeing.iter().copied().min_by_key(|claim| claim.height)?;
        (agreeing.len() >= thresholds.one_honest).then(|| lowest.clone())
    }

    fn count_immutable_claims(&self, claims: &[ServiceClaim], verdict: &QueryResult) -> Option<usize> {
        let equal_claims =
            claims.iter().filter(|claim| claim.is_epoch_equal && claim.answer.result == verdict.result);
        matches!(self, Self::MessageResult { .. }).then(|| equal_claims.count())
    }

    fn get_claim_target(&self, claim_count: usize, thresholds: &Thresholds) -> usize {
        // A member that is asked late can pass a common height, so silent members must not delay that call.
        let is_any_height = matches!(self, Self::State { min_height, requested_height, .. } if requested_height == min_height);
        if is_any_height && claim_count < thresholds.one_honest {
            thresholds.one_honest
        } else {
            thresholds.quorum
        }
    }

    /// A service can lag behind its replica.
    fn is_transient(failure: &ReplicaFailure) -> bool {
        matches!(
            failure.kind,
            FailureKind::Behind
                | FailureKind::Timeout
                | FailureKind::Refused(ErrorCode::Busy | ErrorCode::Unavailable)
        )
    }

    /// A recovery discards the verified blocks, and the log may now end below their height.
    fn prepare_round(&mut self, group: &Group) {
        if let Self::State { min_height, requested_height, is_default_height: true, .. } = self
            && let verified_height = get_verified_height(group)
            && verified_height < *min_height
        {
            (*min_height, *requested_height) = (verified_height, verified_height);
        }
    }

    /// A value that changes often differs between heights. A service below `min_height` answers at exactly it.
    fn prepare_retry(&mut self, claims: &[ServiceClaim], thresholds: &Thresholds) -> Duration {
        let Self::State { min_height, requested_height, height_margin, .. } = self else {
            return ROUND_DELAY;
        };
        if claims.len() < thresholds.quorum {
            *requested_height = *min_height;
            return ROUND_DELAY;
        }
        let mut heights: Vec<_> = claims.iter().map(|claim| claim.answer.height).collect();
        heights.sort_unstable();
        let reached_height = heights[heights.len() - thresholds.one_honest];
        if requested_height > min_height {
            let round_block_count = height_margin.saturating_add(reached_height - *requested_height);
            *height_margin = round_block_count.saturating_mul(2).min(MAX_HEIGHT_MARGIN);
        }
        *requested_height = reached_height.saturating_add(*height_margin);
        Duration::ZERO
    }
}

impl Client {
    /// Returns what the group's service answered to the message at `index`, which is in the message's receipt.
    /// It waits for up to `submit_timeout` until `f + 1` members agree.
    pub async fn wait_for_result(&self, index: u64) -> Result<Bytes, ClientError> {
        let query = ServiceQuery::MessageResult { index };
        Ok(run_query(&self.group, query, self.group.config.submit_timeout).await?.result)
    }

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
        let query = ServiceQuery::State {
            query: query.into(),
            min_height,
            is_default_height,
            requested_height: min_height,
            height_margin: MIN_HEIGHT_MARGIN,
        };
        run_query(&self.group, query, self.group.config.submit_timeout).await
    }
}
