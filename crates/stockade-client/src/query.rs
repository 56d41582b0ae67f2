//! Asks members until an answer is established.
//!
//! Invariant: a proven answer is taken from any one replica, once [`Group::confirm_read`] has passed.
//! Claims are counted among the members of one epoch, and
//! only once a check that started after them has confirmed that epoch as current. History is `pruned` only if every member
//! and every configured follower states that it lacks it, because any of them can be an archive.
//! Bound: one call per member and round. Silent members cost one `HEDGE_DELAY` for each doubling of their number.

use std::{pin::pin, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use stockade_types::{Membership, ReplicaId, Thresholds};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    ClientError, ErrorCode, FailureKind, Failures, Rejection, ReplicaFailure, epochs::EPOCH_CHECK_LIFETIME,
    follower_answers::FollowerAnswers, group::Group, mutex::lock,
};

/// Time without an answer after which the number of open calls doubles.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// Replaces it after a large answer has timed out at `f + 1` members, of which one is correct.
const SLOW_LINK_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// Pause before the members are asked again, if some answered but too few agree.
pub(crate) const ROUND_DELAY: Duration = Duration::from_millis(100);

pub(crate) enum Answer<Output, Claim> {
    Proven(Output),
    Claimed(Claim),
}

/// A call that any member can answer.
pub(crate) trait Query: Clone + Send + Sync + 'static {
    type Output: Send + Sync + 'static;
    type Claim: Send + 'static;

    /// The refusals that a retry does not cure.
    const REFUSAL_CODES: &[ErrorCode] = &[ErrorCode::Pruned];
    /// Whether one member can answer. If not, the members outside a refusing quorum are too few to wait for.
    const HAS_PROOFS: bool = true;
    /// Whether concurrent answers can saturate the client's link, so that all of them time out.
    const HAS_LARGE_ANSWERS: bool = false;

    /// Whether calls are frequent and urgent, so that one member that answers serves all of them.
    const PREFERS_LAST_REPLICA: bool = false;

    fn ask_replica(
        &self,
        group: &Group,
        replica: ReplicaId,
    ) -> impl Future<Output = Result<Answer<Self::Output, Self::Claim>, ReplicaFailure>> + Send;

    /// Returns the member that is asked first, if one is known to have the answer.
    fn get_first_replica(&self) -> Option<ReplicaId> {
        None
    }

    /// Called after each new claim, which is the last. Each claim is from another member.
    fn evaluate_claims(claims: &[Self::Claim], thresholds: &Thresholds) -> Option<Self::Output>;

    /// Returns the number of claims to request. A correct replica takes one commit for a claim, so they are requested together.
    fn get_claim_target(&self, claim_count: usize, thresholds: &Thresholds) -> usize {
        if claim_count == 0 { 0 } else { thresholds.quorum }
    }

    /// Returns the number of claims that ends a round without a verdict.
    fn get_max_claim_count(thresholds: &Thresholds) -> usize {
        thresholds.quorum
    }

    /// Returns whether `failure` justifies another round, even if no member has made a claim.
    fn is_transient(failure: &ReplicaFailure) -> bool {
        matches!(failure.kind, FailureKind::Behind | FailureKind::Refused(ErrorCode::Busy))
    }

    /// Adjusts the query, before each round, to what the client has learned about the log.
    fn prepare_round(&mut self, _group: &Group) {}

    /// Returns when the next round may start.
    fn wait_for_turn(&mut self, _group: &Group) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    /// Receives the failures of a round without a result.
    fn record_failures(&mut self, _failures: &Failures) {}

    /// Adjusts the query after a round without a result, and returns the pause before the next one.
    fn prepare_retry(&mut self, _claims: &[Self::Claim], _thresholds: &Thresholds) -> Duration {
        ROUND_DELAY
    }
}

enum RoundResult<Q: Query> {
    Proven(Q::Output),
    Established(Q::Output),
    /// `failures` also names the claimants.
    Undecided {
        claims: Vec<Q::Claim>,
        failures: Failures,
    },
}

pub(crate) fn shuffle_members(membership: &Membership) -> Vec<ReplicaId> {
    let mut members: Vec<_> = membership.members.iter().collect();
    members.shuffle(&mut rand::rng());
    members
}

/// The last one is asked first, so the silent ones come first.
pub(crate) fn shuffle_followers(group: &Group) -> Vec<ReplicaId> {
    let mut followers = group.list_followers();
    followers.shuffle(&mut rand::rng());
    let silent_followers = lock(&group.silent_followers);
    followers.sort_by_cached_key(|&follower| !silent_followers.is_silent(follower));
    followers
}

/// Returns the error for `code` if a quorum cannot answer and a correct member gives that code.
pub(crate) fn find_established_refusal(
    code: ErrorCode,
    failures: &Failures,
    claim_count: usize,
    thresholds: &Thresholds,
) -> Option<ClientError> {
    let refusals = failures.select_refusals(code);
    let refusal_count = refusals.iter().len();
    if refusal_count < thresholds.one_honest || refusal_count + claim_count < thresholds.quorum {
        return None;
    }
    Some(match code {
        ErrorCode::Pruned => ClientError::Pruned(refusals),
        ErrorCode::NotFound => ClientError::NotFound(refusals),
        ErrorCode::TooLarge => ClientError::TooLarge(Rejection::Members(refusals)),
        _ => ClientError::Invalid(Rejection::Members(refusals)),
    })
}

/// How a round reacts to calls without an answer.
#[derive(Clone, Copy)]
struct Hedging {
    delay: Duration,
    /// Limits the calls that are open or have timed out, besides those that claims need.
    max_unanswered_count: usize,
}

fn count_timeouts(failures: &Failures) -> usize {
    failures.iter().filter(|failure| failure.kind == FailureKind::Timeout).count()
}

type CallResult<Q> = Result<Answer<<Q as Query>::Output, <Q as Query>::Claim>, ReplicaFailure>;

async fn fetch_confirmed_answer<Q: Query>(
    group: &Arc<Group>,
    query: &Q,
    replica: ReplicaId,
) -> CallResult<Q> {
    loop {
        let membership = group.get_membership();
        let answer = query.ask_replica(group, replica).await?;
        if matches!(answer, Answer::Claimed(_)) {
            return Ok(answer);
        }
        group.confirm_read(replica).await?;
        if group.is_newest_epoch(&membership) {
            return Ok(answer);
        }
    }
}

/// The calls of one round, at most one per member.
struct RoundCalls<Q: Query> {
    tasks: JoinSet<(ReplicaId, CallResult<Q>)>,
    /// The last one is asked next.
    unasked: Vec<ReplicaId>,
}

impl<Q: Query> RoundCalls<Q> {
    fn new(group: &Group, membership: &Membership, query: &Q) -> Self {
        let last_replica = lock(&group.last_replica).filter(|_| Q::PREFERS_LAST_REPLICA);
        let (mut unasked, first_replica) =
            (shuffle_members(membership), query.get_first_replica().or(last_replica));
        unasked.sort_by_key(|&replica| Some(replica) == first_replica);
        Self { tasks: JoinSet::new(), unasked }
    }

    fn start_calls(&mut self, group: &Arc<Group>, query: &Q, open_count: usize) {
        while self.tasks.len() < open_count
            && let Some(replica) = self.unasked.pop()
        {
            let (group, query) = (group.clone(), query.clone());
            self.tasks.spawn(async move { (replica, fetch_confirmed_answer(&group, &query, replica).await) });
        }
    }

    /// Returns `None` if no call is open.
    async fn receive_result(&mut self) -> Option<(ReplicaId, CallResult<Q>)> {
        loop {
            if let Ok((replica, result)) = self.tasks.join_next().await? {
                return Some((replica, result));
            }
        }
    }
}

async fn run_round<Q: Query>(
    group: &Arc<Group>,
    membership: &Arc<Membership>,
    query: &Q,
    hedging: Hedging,
) -> RoundResult<Q> {
    let (mut calls, thresholds) = (RoundCalls::new(group, membership, query), &membership.thresholds);
    let (mut claims, mut failures) = (Vec::new(), Failures::default());
    let mut hedge_at = Instant::now() + hedging.delay;
    while claims.len() < Q::get_max_claim_count(thresholds) {
        let missing_count = query.get_claim_target(claims.len(), thresholds).saturating_sub(claims.len());
        let mut call_target = missing_count.max(failures.iter().len() - claims.len()).max(1);
        if Instant::now() >= hedge_at {
            call_target = call_target.max(2 * calls.tasks.len());
            hedge_at = Instant::now() + hedging.delay;
        }
        let max_call_count = hedging.max_unanswered_count.saturating_sub(count_timeouts(&failures));
        calls.start_calls(group, query, call_target.min(max_call_count + missing_count));
        match tokio::time::timeout_at(hedge_at, calls.receive_result()).await {
            Ok(Some((replica, Ok(Answer::Proven(output))))) => {
                if Q::PREFERS_LAST_REPLICA {
                    *lock(&group.last_replica) = Some(replica);
                }
                return RoundResult::Proven(output);
            }
            Ok(Some((replica, Ok(Answer::Claimed(claim))))) => {
                claims.push(claim);
                if let Some(verdict) = Q::evaluate_claims(&claims, thresholds) {
                    return RoundResult::Established(verdict);
                }
                let detail = "too few members give the same answer";
                failures.record_failure(ReplicaFailure::new(replica, FailureKind::Unconfirmed, detail));
            }
            Ok(Some((_, Err(failure)))) => {
                let code = failure.get_code();
                failures.record_failure(failure);
                // Any member can be an archive, but none has what a quorum refuses for another reason.
                let is_final =
                    !Q::HAS_PROOFS || (code != ErrorCode::Pruned && Q::REFUSAL_CODES.contains(&code));
                if is_final && failures.count_refusals(code) >= thresholds.quorum {
                    break;
                }
            }
            Ok(None) => break,
            Err(_) => {}
        }
    }
    RoundResult::Undecided { claims, failures }
}

/// Returns the negative answer of the members that made `claims`, unless another one may still give a proof.
fn evaluate_stale_claims<Q: Query>(
    claims: &[Q::Claim],
    failures: &Failures,
    membership: &Membership,
) -> Option<Q::Output> {
    let may_prove =
        |failure: &ReplicaFailure| Q::is_transient(failure) || failure.get_code() == ErrorCode::Pruned;
    if !Q::HAS_PROOFS || claims.is_empty() || failures.iter().any(may_prove) {
        return None;
    }
    Q::evaluate_claims(claims, &Thresholds { quorum: claims.len(), ..membership.thresholds })
}

/// Returns the first proven answer of a follower that is a possible archive according to `answers`.
async fn ask_followers<Q: Query>(
    group: &Arc<Group>,
    query: &Q,
    answers: &mut FollowerAnswers,
) -> Option<Q::Output> {
    for follower in shuffle_followers(group).into_iter().rev() {
        if !answers.is_possible_archive(follower) {
            continue;
        }
        lock(&group.silent_followers).record_call(follower);
        let result = fetch_confirmed_answer(group, query, follower).await;
        if !result.as_ref().is_err_and(|failure| failure.kind == FailureKind::Timeout) {
            lock(&group.silent_followers).record_answer(follower);
        }
        match result {
            Ok(Answer::Proven(output)) => return Some(output),
            Ok(Answer::Claimed(_)) => answers.record_claim(follower),
            Err(failure) => answers.record_failure(failure),
        }
    }
    None
}

/// Asks the followers, and the members once those have failed or `HEDGE_DELAY` has passed, or at once if all are silent.
async fn ask_followers_and_members<Q: Query>(
    group: &Arc<Group>,
    query: &Q,
    timeout: Duration,
    answers: &mut FollowerAnswers,
) -> Result<Q::Output, ClientError> {
    let mut followers = pin!(ask_followers(group, query, answers));
    let mut members = pin!(ask_members(group, query.clone(), timeout));
    let is_silent = |follower| lock(&group.silent_followers).is_silent(follower);
    let delay = if group.list_followers().into_iter().all(is_silent) { Duration::ZERO } else { HEDGE_DELAY };
    let output = match tokio::time::timeout(delay, &mut followers).await {
        Ok(output) => output,
        Err(_) => tokio::select! {
            output = &mut followers => output,
            result = &mut members => return match result {
                // A follower may have what the members have pruned.
                Err(error) => followers.await.ok_or(error),
                result => result,
            },
        },
    };
    match output {
        Some(output) => Ok(output),
        None => members.await,
    }
}

/// Repeats the query, beyond `timeout`, while each attempt extends the chain of summaries that an unproven block needs.
pub(crate) async fn run_query<Q: Query>(
    group: &Arc<Group>,
    query: Q,
    timeout: Duration,
) -> Result<Q::Output, ClientError> {
    loop {
        let range_count = group.get_new_range_count();
        match attempt_query(group, query.clone(), timeout).await {
            Err(ClientError::Unavailable(failures)) if group.is_proof_advancing(&failures, range_count) => {}
            result => return result,
        }
    }
}

/// For history that the members have pruned, a busy follower is retried until `timeout`, like a busy member.
async fn attempt_query<Q: Query>(
    group: &Arc<Group>,
    query: Q,
    timeout: Duration,
) -> Result<Q::Output, ClientError> {
    if !Q::HAS_PROOFS || group.config.followers.is_empty() {
        return ask_members(group, query, timeout).await;
    }
    let (started_at, mut answers) = (Instant::now(), FollowerAnswers::default());
    let result = ask_followers_and_members(group, &query, timeout, &mut answers).await;
    while matches!(result, Err(ClientError::Pruned(_)))
        && let Some(failures) = answers.find_archive_failures(group)
    {
        if failures.count_refusals(ErrorCode::Busy) == 0 || started_at.elapsed() >= timeout {
            return Err(ClientError::Unavailable(failures));
        }
        tokio::time::sleep(ROUND_DELAY).await;
        if let Some(output) = ask_followers(group, &query, &mut answers).await {
            return Ok(output);
        }
    }
    result.map_err(|error| group.add_history_failure(error))
}

/// Starts no further round after `timeout`, except in a newly learned epoch.
async fn ask_members<Q: Query>(
    group: &Arc<Group>,
    mut query: Q,
    timeout: Duration,
) -> Result<Q::Output, ClientError> {
    let (started_at, mut is_link_slow) = (Instant::now(), false);
    loop {
        let _ =
            tokio::time::timeout(timeout.saturating_sub(started_at.elapsed()), query.wait_for_turn(group))
                .await;
        let membership = group.get_membership();
        query.prepare_round(group);
        let is_epoch_unchanged = || group.is_newest_epoch(&membership);
        let is_limited = Q::HAS_LARGE_ANSWERS && !is_link_slow;
        let hedging = Hedging {
            delay: if is_link_slow { SLOW_LINK_HEDGE_DELAY } else { HEDGE_DELAY },
            max_unanswered_count: if is_limited {
                membership.thresholds.one_honest
            } else {
                membership.members.len()
            },
        };
        let result = match run_round(group, &membership, &query, hedging).await {
            RoundResult::Proven(output) => return Ok(output),
            RoundResult::Established(output) if group.config.allow_stale => return Ok(output),
            RoundResult::Established(output) => Ok(output),
            RoundResult::Undecided { claims, failures }
                if group.config.allow_stale
                    && let Some(output) = evaluate_stale_claims::<Q>(&claims, &failures, &membership) =>
            {
                return Ok(output);
            }
            RoundResult::Undecided { claims, failures } => {
                let thresholds = &membership.thresholds;
                // Without proofs a claim is an answer, and only a refusing quorum excludes `f + 1` equal ones.
                let negative_count = if Q::HAS_PROOFS { claims.len() } else { 0 };
                let find_refusal =
                    |&code| find_established_refusal(code, &failures, negative_count, thresholds);
                if let Some(error) = Q::REFUSAL_CODES.iter().find_map(find_refusal) {
                    let may_be_retained = Q::HAS_PROOFS
                        && matches!(error, ClientError::Pruned(_))
                        && failures.count_refusals(ErrorCode::Pruned) < thresholds.member_count;
                    if may_be_retained
                        && failures.count_refusals(ErrorCode::Busy) > 0
                        && started_at.elapsed() < timeout
                    {
                        tokio::time::sleep(ROUND_DELAY).await;
                        continue;
                    }
                    Err(if may_be_retained { ClientError::Unavailable(failures) } else { error })
                } else if is_limited && count_timeouts(&failures) >= thresholds.one_honest {
                    // Small answers distinguish a slow link from an outage.
                    group.refresh_epochs().await?;
                    is_link_slow = true;
                    continue;
                } else {
                    // Replaced members refuse calls, but can prove the epoch that names their successors.
                    // Members also time out on a query that waits for a height which a recovery has abandoned.
                    if !Q::HAS_PROOFS && claims.len() >= thresholds.quorum {
                        // The heights of the claims determine the next request, and would be outdated after a check.
                        group.start_epoch_refresh();
                    } else if failures.iter().any(|failure| failure.is_answer() || Q::is_transient(failure)) {
                        let _ = group.confirm_epoch(EPOCH_CHECK_LIFETIME).await;
                    }
                    let may_converge = !claims.is_empty() || failures.iter().any(Q::is_transient);
                    if is_epoch_unchanged() {
                        if !may_converge || started_at.elapsed() >= timeout {
                            return Err(failures.to_error(&membership));
                        }
                        query.record_failures(&failures);
                        tokio::time::sleep(query.prepare_retry(&claims, thresholds)).await;
                    }
                    continue;
                }
            }
        };
        let confirmation = group.confirm_epoch(Duration::ZERO).await;
        if is_epoch_unchanged() {
            let may_succeed = |failures: &Failures| {
                failures.count_refusals(ErrorCode::Busy) > 0 || failures.iter().any(Q::is_transient)
            };
            if !confirmation.as_ref().is_err_and(may_succeed) || started_at.elapsed() >= timeout {
                return confirmation.map_err(ClientError::Unavailable).and(result);
            }
            tokio::time::sleep(ROUND_DELAY).await;
        }
    }
}
