//! Asks members until an answer is established.
//!
//! Invariant: a proven answer is taken from any one replica. Claims are counted among the members of one epoch, and
//! only once that epoch is confirmed as current. `pruned` is believed only after every member was asked, because
//! members can retain different histories.
//! Bound: one call per member and round. Silent members cost one `HEDGE_DELAY` for each doubling of their number.

use std::{sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use stockade_types::{Membership, ReplicaId, Thresholds};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    ClientError, ErrorCode, FailureKind, Failures, ReplicaFailure, epochs::EPOCH_CHECK_LIFETIME, group::Group,
};

/// Time without an answer after which the number of open calls doubles.
const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Pause before the members are asked again, if some answered but too few agree.
const ROUND_DELAY: Duration = Duration::from_millis(100);

pub(crate) enum Answer<Output, Claim> {
    Proven(Output),
    Claimed(Claim),
}

/// The result that enough claims establish.
pub(crate) enum Verdict<Output> {
    /// A later call may get another result.
    Provisional(Output),
    /// Callers act on it irreversibly, so it needs an epoch check that starts after the claims.
    Final(Output),
}

/// A call that any member can answer.
pub(crate) trait Query: Clone + Send + Sync + 'static {
    type Output: Send + 'static;
    type Claim: Send + 'static;

    fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> impl Future<Output = Result<Answer<Self::Output, Self::Claim>, ReplicaFailure>> + Send;

    /// Each claim is from another member.
    fn evaluate_claims(claims: &[Self::Claim], thresholds: &Thresholds) -> Option<Verdict<Self::Output>>;

    /// Returns the least number of claims that can give a verdict.
    fn get_claim_target(thresholds: &Thresholds) -> usize {
        thresholds.quorum
    }
}

enum RoundResult<Output> {
    Proven(Output),
    Established(Verdict<Output>),
    Undecided { claim_count: usize, failures: Failures },
}

pub(crate) fn shuffle_members(membership: &Membership) -> Vec<ReplicaId> {
    let mut members: Vec<_> = membership.members.iter().collect();
    members.shuffle(&mut rand::rng());
    members
}

/// Returns `Pruned` if a quorum lacks the data and a correct member has deleted it. Every member must have been asked.
pub(crate) fn find_pruned_error(
    failures: &Failures,
    claim_count: usize,
    thresholds: &Thresholds,
) -> Option<ClientError> {
    let pruned_count = failures.count_refusals(ErrorCode::Pruned);
    (pruned_count >= thresholds.one_honest && pruned_count + claim_count >= thresholds.quorum)
        .then(|| ClientError::Pruned(failures.select_refusals(ErrorCode::Pruned)))
}

async fn run_round<Q: Query>(
    group: &Arc<Group>,
    membership: &Membership,
    query: &Q,
) -> RoundResult<Q::Output> {
    let mut unasked = shuffle_members(membership);
    let (mut calls, mut claims, mut failures) = (JoinSet::new(), Vec::new(), Failures::default());
    let mut hedge_at = Instant::now() + HEDGE_DELAY;
    loop {
        // One claim is often from a replica that lags, and the next replica has a proof.
        let claim_target = if claims.len() < 2 { 0 } else { Q::get_claim_target(&membership.thresholds) };
        let mut call_target = claim_target.saturating_sub(claims.len()).max(1);
        if Instant::now() >= hedge_at {
            call_target = call_target.max(2 * calls.len());
            hedge_at = Instant::now() + HEDGE_DELAY;
        }
        while calls.len() < call_target
            && let Some(replica) = unasked.pop()
        {
            let (group, query) = (group.clone(), query.clone());
            calls.spawn(async move { query.ask_replica(&group, replica).await });
        }
        match tokio::time::timeout_at(hedge_at, calls.join_next()).await {
            Ok(Some(Ok(Ok(Answer::Proven(output))))) => return RoundResult::Proven(output),
            Ok(Some(Ok(Ok(Answer::Claimed(claim))))) => {
                claims.push(claim);
                if let Some(verdict) = Q::evaluate_claims(&claims, &membership.thresholds) {
                    return RoundResult::Established(verdict);
                }
            }
            Ok(Some(Ok(Err(failure)))) => failures.record_failure(failure),
            Ok(None) => return RoundResult::Undecided { claim_count: claims.len(), failures },
            Ok(Some(Err(_))) | Err(_) => {}
        }
    }
}

/// Starts no further round after `timeout`, except in a newly learned epoch.
pub(crate) async fn run_query<Q: Query>(
    group: &Arc<Group>,
    query: Q,
    timeout: Duration,
) -> Result<Q::Output, ClientError> {
    let started_at = Instant::now();
    loop {
        let membership = group.get_membership();
        let (result, max_check_age) = match run_round(group, &membership, &query).await {
            RoundResult::Proven(output) => return Ok(output),
            RoundResult::Established(Verdict::Provisional(output)) => (Ok(output), EPOCH_CHECK_LIFETIME),
            RoundResult::Established(Verdict::Final(output)) => (Ok(output), Duration::ZERO),
            RoundResult::Undecided { claim_count, failures } => {
                if let Some(error) = find_pruned_error(&failures, claim_count, &membership.thresholds) {
                    (Err(error), Duration::ZERO)
                } else {
                    let is_answer = |failure: &ReplicaFailure| {
                        !matches!(failure.kind, FailureKind::Connection | FailureKind::Timeout)
                    };
                    // Replaced members refuse calls, but can prove the epoch that names their successors.
                    if claim_count > 0 || failures.iter().any(is_answer) {
                        let _ = group.confirm_epoch(EPOCH_CHECK_LIFETIME).await;
                    }
                    let may_converge =
                        claim_count > 0 || failures.iter().any(|failure| failure.kind == FailureKind::Behind);
                    if group.get_epoch_number() == membership.epoch.number {
                        if !may_converge || started_at.elapsed() >= timeout {
                            return Err(failures.to_error(&membership));
                        }
                        tokio::time::sleep(ROUND_DELAY).await;
                    }
                    continue;
                }
            }
        };
        let confirmation = group.confirm_epoch(max_check_age).await;
        if group.get_epoch_number() == membership.epoch.number {
            confirmation.map_err(ClientError::Unavailable)?;
            return result;
        }
    }
}
