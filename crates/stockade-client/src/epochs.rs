//! Keeps the client's epoch chain current.
//!
//! Invariant: an answer that rests on counting members is returned only after a quorum of those members has shown
//! no later epoch.
//! Rationale: the bound of `f` hostile members holds for the current epoch only. In an older one, replaced members
//! add to it. One correct member suffices to prove a later epoch.
//! Bound: a client runs one check at a time, with one call per member. Concurrent callers share its result.

use std::{sync::Arc, time::Duration};

use stockade_types::{EpochChain, EpochProof, ReplicaId};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    Client, ClientError, Failures, ReplicaFailure,
    group::{Group, Stub},
    proto,
};

/// How long a check waits for the remaining members after a quorum has answered, since some of those may lag.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(400);
/// How long one check serves answers that may change anyway, such as the end of the log.
pub(crate) const EPOCH_CHECK_LIFETIME: Duration = Duration::from_secs(2);

pub(crate) struct EpochCheck {
    started_at: Instant,
    /// The members that did not answer, if too few did.
    result: Result<(), Failures>,
}

impl Group {
    /// Appends the epochs that `replica` can prove within one `request_timeout`.
    pub async fn fetch_epochs(&self, replica: ReplicaId) -> Result<(), ReplicaFailure> {
        let fetch_pages = async {
            loop {
                let from_epoch = self.get_epoch_number() + 1;
                let request = proto::EpochsRequest { from_epoch };
                let call = |mut stub: Stub| async move { stub.get_epochs(request).await };
                let response = self.call_replica(replica, call).await?;
                for encoding in &response.proofs {
                    let proof: EpochProof = borsh::from_slice(encoding).map_err(|error| {
                        let detail = format!("epoch proof is malformed: {error}");
                        ReplicaFailure::from_invalid_answer(replica, detail)
                    })?;
                    self.append_epoch(proof)
                        .map_err(|error| ReplicaFailure::from_invalid_answer(replica, error))?;
                }
                if !(from_epoch..response.newest_epoch).contains(&self.get_epoch_number()) {
                    return Ok(());
                }
            }
        };
        let timeout = self.config.request_timeout;
        let result = tokio::time::timeout(timeout, fetch_pages).await;
        result.unwrap_or_else(|_| Err(ReplicaFailure::from_timeout(replica, timeout)))
    }

    /// Succeeds if, within `max_age` before this call or later, a quorum of the newest known epoch had no later one.
    /// The newest known epoch may change during the call.
    pub async fn confirm_epoch(self: &Arc<Self>, max_age: Duration) -> Result<(), Failures> {
        let called_at = Instant::now();
        let mut newest_check = self.epoch_check.lock().await;
        if let Some(check) = newest_check.as_ref().filter(|check| {
            called_at <= check.started_at + if check.result.is_ok() { max_age } else { Duration::ZERO }
        }) {
            return check.result.clone();
        }
        let started_at = Instant::now();
        let result = self.check_epoch().await;
        *newest_check = Some(EpochCheck { started_at, result: result.clone() });
        result
    }

    async fn check_epoch(self: &Arc<Self>) -> Result<(), Failures> {
        loop {
            let membership = self.get_membership();
            let start_fetch = |replica| {
                let group = self.clone();
                async move { group.fetch_epochs(replica).await }
            };
            let mut fetches: JoinSet<_> = membership.members.iter().map(start_fetch).collect();
            let (mut answer_count, mut failures) = (0, Failures::default());
            let is_current = || self.get_epoch_number() == membership.epoch.number;
            while answer_count < membership.thresholds.quorum
                && is_current()
                && let Some(Ok(result)) = fetches.join_next().await
            {
                match result {
                    Ok(()) => answer_count += 1,
                    Err(failure) => failures.record_failure(failure),
                }
            }
            let join_stragglers = async { while is_current() && fetches.join_next().await.is_some() {} };
            let _ = tokio::time::timeout(STRAGGLER_TIMEOUT, join_stragglers).await;
            if is_current() {
                return if answer_count >= membership.thresholds.quorum { Ok(()) } else { Err(failures) };
            }
        }
    }
}

impl Client {
    /// Fetches and verifies the epochs that a quorum of members knows, or as many members as are reachable.
    pub async fn refresh_epochs(&self) -> Result<EpochChain, ClientError> {
        let known_number = self.group.get_epoch_number();
        let result = self.group.confirm_epoch(Duration::ZERO).await;
        let membership = self.group.get_membership();
        match result {
            Err(failures)
                if failures.iter().len() == membership.members.len()
                    && membership.epoch.number == known_number =>
            {
                Err(failures.to_error(&membership))
            }
            _ => Ok(self.get_epochs()),
        }
    }
}
