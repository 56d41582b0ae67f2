//! Keeps the client's epoch chain current.
//!
//! Invariant: an answer that rests on counting members is returned only after a quorum of those members has
//! confirmed, with a read barrier, that there is no later epoch, or has signed that answer.
//! Rationale: the bound of `f` hostile members holds for the current epoch only. In an older one, replaced members
//! add to it. One correct member suffices to prove a later epoch.
//! Bound: a client runs one check at a time, with one call per member. Concurrent callers share its result.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use stockade_types::{Digest, ReplicaId};
use tokio::{task::JoinSet, time::Instant};

use crate::{
    ClientError, ErrorCode, Failures, ReplicaFailure,
    connections::Stub,
    group::{EpochCheck, Group, get_local_time},
    mutex::lock,
    proto,
    recovered_chain::{append_proofs, has_signing_id, report_other_history},
};

/// The interval between the searches for a later epoch while members fail. No answer rests on a check that old.
pub(crate) const EPOCH_CHECK_LIFETIME: Duration = Duration::from_secs(2);

enum EpochAnswer {
    /// The client now knows the replica's epochs. The replica claims this block time; an earlier release claims 0.
    Known { block_time_ms: u64 },
    /// The replica's epochs do not lead from the known ones to this signing id.
    OtherHistory(Digest),
}

impl Group {
    /// Appends the epochs that `replica` can prove within one `request_timeout`.
    pub async fn fetch_epochs(&self, replica: ReplicaId) -> Result<(), ReplicaFailure> {
        match self.request_epochs(replica, proto::EpochsRequest::default()).await? {
            EpochAnswer::Known { .. } => Ok(()),
            EpochAnswer::OtherHistory(_) => Err(report_other_history(replica)),
        }
    }

    async fn request_epochs(
        &self,
        replica: ReplicaId,
        template: proto::EpochsRequest,
    ) -> Result<EpochAnswer, ReplicaFailure> {
        let fetch_pages = async {
            loop {
                let from_epoch = self.get_epoch_number() + 1;
                let request = proto::EpochsRequest { from_epoch, ..template };
                let call = |mut stub: Stub| async move { stub.get_epochs(request).await };
                let (response, signature) = self.call_for_claim(replica, call).await?;
                let result = append_proofs(replica, &response, |proof| self.append_epoch(proof));
                if result.is_err() || !(from_epoch..response.newest_epoch).contains(&self.get_epoch_number())
                {
                    let signing_id = borsh::from_slice(&response.signing_id).ok();
                    let other_id = signing_id.filter(|&id| !has_signing_id(&self.get_epochs(), id));
                    return match other_id {
                        Some(id) => Ok(EpochAnswer::OtherHistory(id)),
                        None if template.is_confirmation_required
                            && result.is_ok()
                            && let Err(failure) = signature.check_answer() =>
                        {
                            Err(failure)
                        }
                        None => result.map(|()| EpochAnswer::Known { block_time_ms: response.block_time_ms }),
                    };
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
        // A check with the same timestamp may have started before this call.
        if let Some(check) = newest_check.as_ref().filter(|check| {
            called_at < check.started_at + if check.result.is_ok() { max_age } else { Duration::ZERO }
        }) {
            return check.result.clone();
        }
        let start = get_local_time();
        let started_at = start.instant;
        let result = self.check_epoch().await.map(|block_time_ms| {
            let block_time_ms = if block_time_ms == 0 { start.unix_ms } else { block_time_ms };
            lock(&self.block_clock).set_calibration(block_time_ms, start);
            *lock(&self.confirmed_at) = Some(started_at);
        });
        *newest_check = Some(EpochCheck { started_at, result: result.clone() });
        result
    }

    /// Looks for a later epoch in the background, unless a check is running or recent.
    pub fn start_epoch_refresh(self: &Arc<Self>) {
        let is_recent = |check: &EpochCheck| check.started_at.elapsed() < EPOCH_CHECK_LIFETIME;
        if self.epoch_check.try_lock().is_ok_and(|check| !check.as_ref().is_some_and(is_recent)) {
            let group = self.clone();
            tokio::spawn(async move { group.confirm_epoch(EPOCH_CHECK_LIFETIME).await });
        }
    }

    /// Looks for later epochs, and fails only if no member answers.
    pub async fn refresh_epochs(self: &Arc<Self>) -> Result<(), ClientError> {
        let known = self.get_membership();
        let Err(failures) = self.confirm_epoch(Duration::ZERO).await else { return Ok(()) };
        let membership = self.get_membership();
        // `unavailable` states that the replica knows no later epoch.
        let failure_count = failures.iter().len() - failures.count_refusals(ErrorCode::Unavailable);
        if failure_count == membership.members.len() && self.is_newest_epoch(&known) {
            return Err(failures.to_error(&membership));
        }
        Ok(())
    }

    /// Returns the median of the quorum's block times, which lies between those of two correct members.
    async fn check_epoch(self: &Arc<Self>) -> Result<u64, Failures> {
        loop {
            let membership = self.get_membership();
            let start_fetch = |replica| {
                let group = self.clone();
                let request = proto::EpochsRequest { is_confirmation_required: true, ..Default::default() };
                async move { (replica, group.request_epochs(replica, request).await) }
            };
            let mut fetches: JoinSet<_> = membership.members.iter().map(start_fetch).collect();
            let (mut block_times_ms, mut failures) = (Vec::new(), Failures::default());
            let mut claimants: BTreeMap<Digest, Vec<ReplicaId>> = BTreeMap::new();
            let is_current = || self.is_newest_epoch(&membership);
            while block_times_ms.len() < membership.thresholds.quorum
                && is_current()
                && let Some(Ok((replica, result))) = fetches.join_next().await
            {
                match result {
                    Ok(EpochAnswer::Known { block_time_ms }) => block_times_ms.push(block_time_ms),
                    Ok(EpochAnswer::OtherHistory(signing_id)) => {
                        failures.record_failure(report_other_history(replica));
                        let claimants = claimants.entry(signing_id).or_default();
                        claimants.push(replica);
                        if claimants.len() == membership.thresholds.one_honest {
                            self.adopt_recovered_chain(signing_id, claimants).await;
                        }
                    }
                    Err(failure) => failures.record_failure(failure),
                }
            }
            if is_current() {
                block_times_ms.sort_unstable();
                let has_quorum = block_times_ms.len() >= membership.thresholds.quorum;
                return if has_quorum { Ok(block_times_ms[block_times_ms.len() / 2]) } else { Err(failures) };
            }
        }
    }
}

/// The epoch checks of a dispatcher, which run beside it.
pub(crate) struct EpochChecks {
    group: Arc<Group>,
    /// At most one. It returns the tags that waited for it, and whether the epoch is confirmed.
    pub running: JoinSet<(Vec<u64>, bool)>,
    started_at: Option<Instant>,
    /// Pending messages whose final refusal waits for the next check.
    tags: Vec<u64>,
    /// Whether one of them has expired earlier than the client's estimate of the block time implies.
    is_block_time_ahead: bool,
    is_refresh_requested: bool,
}

impl EpochChecks {
    pub fn new(group: Arc<Group>) -> Self {
        Self {
            group,
            running: JoinSet::new(),
            started_at: None,
            tags: Vec::new(),
            is_block_time_ahead: false,
            is_refresh_requested: false,
        }
    }

    pub fn queue_tag(&mut self, tag: u64, is_block_time_ahead: bool) {
        self.tags.push(tag);
        self.is_block_time_ahead |= is_block_time_ahead;
    }

    /// Call it when a message has failed at `f + 1` members, which a stale membership can cause.
    pub fn request_refresh(&mut self) {
        self.is_refresh_requested = true;
    }

    pub fn start_check_if_due(&mut self, now: Instant) {
        let is_refresh_due = std::mem::take(&mut self.is_refresh_requested)
            && self.started_at.is_none_or(|started_at| now - started_at > EPOCH_CHECK_LIFETIME);
        if self.running.is_empty() && (is_refresh_due || !self.tags.is_empty()) {
            self.started_at = Some(now);
            let (group, tags) = (self.group.clone(), std::mem::take(&mut self.tags));
            let max_age = if tags.is_empty() { EPOCH_CHECK_LIFETIME } else { Duration::ZERO };
            let is_block_time_ahead = std::mem::take(&mut self.is_block_time_ahead);
            self.running.spawn(async move {
                let is_confirmed = group.confirm_epoch(max_age).await.is_ok();
                if is_confirmed && is_block_time_ahead {
                    group.fetch_newest_block().await.ok();
                }
                (tags, is_confirmed)
            });
        }
    }
}
