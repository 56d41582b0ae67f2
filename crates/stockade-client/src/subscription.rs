//! A verified, gap-free stream of the log that fails over between replicas.
//!
//! Invariant: messages are returned in index order, each exactly once. A replica can withhold the tail without
//! sending anything invalid, so it must also keep proving newer block timestamps: once the caller has waited
//! `MAX_TIME_DEFICIT` longer than block time has advanced, the subscription moves to another replica.
//! Memory: one page and one HTTP/2 stream window.

use std::{sync::Arc, time::Duration};

use stockade_types::ReplicaId;
use tokio::time::Instant;

use crate::{
    Client, ClientError, LogMessage,
    error::Failure,
    group::Group,
    proto,
    reads::{shuffle_members, verify_page},
};

/// An idle group makes a block every second.
const MAX_TIME_DEFICIT: Duration = Duration::from_secs(3);
/// Pause before the next round after every member has failed.
const ROUND_DELAY: Duration = Duration::from_millis(200);

struct Source {
    replica: ReplicaId,
    pages: tonic::Streaming<proto::Page>,
    time_deficit: Duration,
    timestamp_ms: u64,
    /// Kept during verification, so that a cancelled call loses nothing.
    unverified_page: Option<proto::Page>,
}

/// Adds the time until it is dropped to `total`, so that the waits of cancelled calls count too.
struct WaitTimer<'a> {
    started_at: Instant,
    total: &'a mut Duration,
}

impl Drop for WaitTimer<'_> {
    fn drop(&mut self) {
        *self.total += self.started_at.elapsed();
    }
}

impl Source {
    async fn receive_page(&mut self, group: &Group, from_index: u64) -> Result<Vec<LogMessage>, Failure> {
        let replica = self.replica;
        if self.unverified_page.is_none() {
            let report_stall =
                || Failure::new(replica, format!("block time fell behind by {MAX_TIME_DEFICIT:?}"));
            let timeout = MAX_TIME_DEFICIT.checked_sub(self.time_deficit).ok_or_else(report_stall)?;
            let _timer = WaitTimer { started_at: Instant::now(), total: &mut self.time_deficit };
            let received =
                tokio::time::timeout(timeout, self.pages.message()).await.map_err(|_| report_stall())?;
            self.unverified_page = received.map_err(|status| Failure::from_status(replica, &status))?;
        }
        let page = self
            .unverified_page
            .clone()
            .ok_or_else(|| Failure::new(replica, "the replica ended the stream"))?;
        let (messages, summary) = verify_page(group, replica, from_index, page).await?;
        self.unverified_page = None;
        if let Some(timestamp_ms) = summary.map(|summary| summary.timestamp_ms) {
            let advance_ms = timestamp_ms.saturating_sub(self.timestamp_ms);
            self.time_deficit = self.time_deficit.saturating_sub(Duration::from_millis(advance_ms));
            self.timestamp_ms = self.timestamp_ms.max(timestamp_ms);
        }
        Ok(messages)
    }
}

pub struct Subscription {
    group: Arc<Group>,
    next_index: u64,
    source: Option<Source>,
    /// The members not tried in this round; the next one is last.
    untried: Vec<ReplicaId>,
    /// Since the last verified page; at most one per member.
    failures: Vec<Failure>,
    has_reached_group: bool,
}

impl Client {
    /// To resume after a restart, store [`Subscription::get_next_index`] and pass it as `from_index`.
    pub fn subscribe(&self, from_index: u64) -> Subscription {
        Subscription {
            group: self.group.clone(),
            next_index: from_index,
            source: None,
            untried: shuffle_members(&self.group),
            failures: Vec::new(),
            has_reached_group: false,
        }
    }
}

impl Subscription {
    /// Selects the replica that is tried first.
    #[must_use]
    pub fn with_preferred_replica(mut self, replica: ReplicaId) -> Self {
        self.untried.sort_by_key(|&member| member == replica);
        self
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    /// Waits for at least one message. It is safe to cancel, and to call again after an error.
    ///
    /// # Errors
    /// If every member has failed in a row and the group was never reached, or the history is pruned. Once the
    /// group was reached, the subscription waits through outages.
    pub async fn receive_messages(&mut self) -> Result<Vec<LogMessage>, ClientError> {
        loop {
            let result = match &mut self.source {
                Some(source) => source.receive_page(&self.group, self.next_index).await.inspect(|messages| {
                    self.next_index += messages.len() as u64;
                    self.failures.clear();
                }),
                None => match self.untried.pop() {
                    Some(replica) => self.open_source(replica).await.map(|()| Vec::new()),
                    None => {
                        self.end_round().await?;
                        continue;
                    }
                },
            };
            match result {
                Ok(messages) if messages.is_empty() => {}
                Ok(messages) => return Ok(messages),
                Err(failure) => {
                    tracing::debug!(%failure, "subscription fails over");
                    self.source = None;
                    self.failures.push(failure);
                }
            }
        }
    }

    async fn end_round(&mut self) -> Result<(), ClientError> {
        self.untried = shuffle_members(&self.group);
        let failures = std::mem::take(&mut self.failures);
        if failures.len() >= self.untried.len() {
            let pruned_count =
                failures.iter().filter(|failure| failure.code == proto::ErrorCode::Pruned).count();
            if !self.has_reached_group || pruned_count >= self.group.get_membership().thresholds.one_honest {
                return Err(Failure::summarize_failures(&failures));
            }
            tokio::time::sleep(ROUND_DELAY).await;
        }
        Ok(())
    }

    async fn open_source(&mut self, replica: ReplicaId) -> Result<(), Failure> {
        let request = proto::ReadRequest { from_index: self.next_index, limit: 0 };
        let pages =
            self.group.call_replica(replica, |mut stub| async move { stub.subscribe(request).await }).await?;
        self.has_reached_group = true;
        self.source = Some(Source {
            replica,
            pages,
            time_deficit: Duration::ZERO,
            timestamp_ms: 0,
            unverified_page: None,
        });
        Ok(())
    }
}
