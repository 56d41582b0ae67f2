//! A verified, gap-free stream of the log that fails over between replicas.
//!
//! Invariant: messages are returned in index order, each exactly once. A replica can withhold or trickle the log
//! without sending anything invalid, so it is replaced after `STALL_TIMEOUT` without a proof of
//! a recent block. An idle group makes a block every second. A subscriber that is far behind therefore changes
//! replicas until it has caught up, and a hostile replica delays a message by at most twice `STALL_TIMEOUT`.
//! The configured followers are tried before the members, and again after `FOLLOWER_RETRY_DELAY`. One is also kept while it
//! replays at twice the speed of block time. Its failures establish nothing, but it may be an archive.
//! A recovery that abandons a block below `next_index` ends the subscription.
//! Memory: two pages and one HTTP/2 stream window.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use stockade_types::{MemberSet, Membership, RecoveryId, ReplicaId};
use tokio::{sync::mpsc, task::JoinSet, time::Instant};

use crate::{
    Client, ClientError, ErrorCode, FailureKind, Failures, LogMessage, ReplicaFailure,
    epochs::EPOCH_CHECK_LIFETIME,
    follower_answers::FollowerAnswers,
    group::{Group, get_unix_ms},
    log_position::{BlockStatus, LogPosition},
    proto,
    query::{find_established_refusal, shuffle_followers, shuffle_members},
    reads::{VerifiedPage, verify_page},
};

/// Also the greatest age of a recent block.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit of the timeout while members do not open the stream, as during an outage.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(24);
/// The limit while they open it, but no page arrives. It suffices for the largest message at 11 kB/s.
const MAX_TRANSFER_TIMEOUT: Duration = MAX_STALL_TIMEOUT.saturating_mul(8);
/// A page of a possible archive gets up to that limit while it arrives at this rate.
const MIN_TRANSFER_BYTES_PER_S: u64 = 11_000;
/// How long a member or follower that fails is retried for history that others have pruned. It may be an archive that restarts.
const ARCHIVE_TIMEOUT: Duration = MAX_STALL_TIMEOUT.saturating_mul(3);
/// The messages per page after each round of timeouts of at least `MAX_STALL_TIMEOUT`. 0 selects full pages.
const PAGE_LIMITS: [u32; 6] = [0, 256, 64, 16, 4, 1];
/// A stream that delivers this many pages per timeout returns to the previous limit.
const GROWTH_PAGE_COUNT: u32 = 16;
/// Pause before the next round after every member has failed.
const ROUND_DELAY: Duration = Duration::from_millis(200);

/// How long the members serve a subscription after every follower has failed.
pub(crate) const FOLLOWER_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The messages of a verified page, and the block up to which the reader then has the log.
type PageResult = Result<(Vec<LogMessage>, Option<LogPosition>), ReplicaFailure>;

/// What the task of a [`Source`] has reached without a page.
#[derive(Default)]
struct ReaderProgress {
    is_open: AtomicBool,
    /// Proving a block of retired keys can take longer than the stall timeout.
    is_verifying: AtomicBool,
}

/// The stream of one replica. A task reads it, so a cancelled call loses nothing.
struct Source {
    replica: ReplicaId,
    /// Each with the time of its arrival.
    pages: mpsc::Receiver<(Instant, PageResult)>,
    /// Since the last recent block. A slow consumer adds nothing to it.
    waited: Duration,
    /// When the consumer first asked for the next page. The wait continues between cancelled calls.
    waiting_since: Option<Instant>,
    /// When the stream was opened, or last proved a recent block.
    current_at: Instant,
    /// Since `current_at`.
    message_count: usize,
    has_sent_page: bool,
    /// What the connection had received before the next page.
    page_offset_bytes: u64,
    progress: Arc<ReaderProgress>,
    /// Dropping it ends the stream.
    _reader: JoinSet<()>,
}

async fn read_pages(
    group: &Arc<Group>,
    replica: ReplicaId,
    mut request: proto::ReadRequest,
    progress: &ReaderProgress,
    sender: &mpsc::Sender<(Instant, PageResult)>,
) -> Result<(), ReplicaFailure> {
    let mut pages =
        group.call_replica(replica, |mut stub| async move { stub.subscribe(request).await }).await?;
    progress.is_open.store(true, Ordering::Relaxed);
    let mut confirmed_end_index = 0;
    while let Some(page) =
        pages.message().await.map_err(|status| ReplicaFailure::from_status(replica, &status))?
    {
        progress.is_verifying.store(true, Ordering::Relaxed);
        let (membership, block_proof) = (group.get_membership(), page.block_proof.clone());
        let VerifiedPage { messages, position, result_proofs } =
            verify_page(group, replica, request, page).await?;
        // An empty page also sets the subscription's position, if it proves more of the log.
        let end_index = position.map_or(0, |position| position.summary.get_end_index());
        if !messages.is_empty() || end_index > confirmed_end_index {
            group.confirm_read(replica).await?;
            confirmed_end_index = end_index;
            // The subscription itself discards the pages that precede a recovery.
            if !group.is_newest_epoch(&membership)
                && group.get_membership().last_recovery == membership.last_recovery
            {
                group.verify_encoded_proof(replica, &block_proof).await?;
            }
        }
        let confirmation = group.confirm_page_results(&result_proofs).await;
        if confirmation != Ok(true) {
            let cause = confirmation
                .map_or_else(|failures| failures.to_string(), |_| "their keys are retired".into());
            let detail = format!(
                "fewer than a quorum have signed the page's results, and no quorum confirms them: {cause}"
            );
            return Err(ReplicaFailure::new(replica, FailureKind::Unconfirmed, detail));
        }
        progress.is_verifying.store(false, Ordering::Relaxed);
        request.from_index += messages.len() as u64;
        // The receiver is dropped only together with this task.
        let _ = sender.send((Instant::now(), Ok((messages, position)))).await;
    }
    Ok(())
}

impl Source {
    fn open(group: Arc<Group>, replica: ReplicaId, request: proto::ReadRequest) -> Self {
        let ((sender, pages), mut reader) = (mpsc::channel(1), JoinSet::new());
        let progress = Arc::<ReaderProgress>::default();
        let (reader_progress, page_offset_bytes) =
            (progress.clone(), group.connections.get_received_bytes(replica));
        reader.spawn(async move {
            if let Err(failure) = read_pages(&group, replica, request, &reader_progress, &sender).await {
                let _ = sender.send((Instant::now(), Err(failure))).await;
            }
        });
        Self {
            replica,
            pages,
            waited: Duration::ZERO,
            waiting_since: None,
            current_at: Instant::now(),
            message_count: 0,
            has_sent_page: false,
            page_offset_bytes,
            progress,
            _reader: reader,
        }
    }

    /// Returns how much longer than `timeout` the page that is arriving may take.
    fn compute_transfer_allowance(&self, group: &Group, timeout: Duration) -> Duration {
        let page_bytes =
            group.connections.get_received_bytes(self.replica).saturating_sub(self.page_offset_bytes);
        Duration::from_secs(page_bytes / MIN_TRANSFER_BYTES_PER_S)
            .min(MAX_TRANSFER_TIMEOUT.saturating_sub(timeout))
    }

    /// No other member may have the page, so it is not abandoned while it arrives.
    async fn receive_archive_page(&mut self, group: &Group, timeout: Duration) -> PageResult {
        let mut allowance = Duration::ZERO;
        loop {
            match self.receive_page(timeout + allowance).await {
                Err(failure) if failure.kind == FailureKind::Timeout => {
                    let previous =
                        std::mem::replace(&mut allowance, self.compute_transfer_allowance(group, timeout));
                    if allowance <= previous {
                        return Err(failure);
                    }
                }
                result => {
                    self.page_offset_bytes = group.connections.get_received_bytes(self.replica);
                    return result;
                }
            }
        }
    }

    async fn receive_page(&mut self, timeout: Duration) -> PageResult {
        let replica = self.replica;
        let report_stall = || {
            if !self.has_sent_page && self.progress.is_verifying.load(Ordering::Relaxed) {
                let detail = format!("the replica has not proved its page within {timeout:?}");
                return ReplicaFailure::new(replica, FailureKind::Unproven, detail);
            }
            ReplicaFailure::new(replica, FailureKind::Timeout, format!("no recent block within {timeout:?}"))
        };
        let remaining = timeout.checked_sub(self.waited).ok_or_else(report_stall)?;
        let waiting_since = *self.waiting_since.get_or_insert_with(Instant::now);
        let stall_at = waiting_since + remaining;
        // The timer may never fire for a caller that polls once.
        if self.pages.is_empty() && Instant::now() >= stall_at {
            return Err(report_stall());
        }
        let received =
            tokio::time::timeout_at(stall_at, self.pages.recv()).await.map_err(|_| report_stall())?;
        let report_end =
            || ReplicaFailure::new(replica, FailureKind::Connection, "the replica ended the stream");
        let (received_at, result) = received.ok_or_else(report_end)?;
        self.waited += received_at.saturating_duration_since(waiting_since);
        self.waiting_since = None;
        result.inspect(|_| self.has_sent_page = true)
    }
}

/// The log from one index on. See [`Client::subscribe`].
pub struct Subscription {
    group: Arc<Group>,
    next_index: u64,
    has_results: bool,
    /// The value of `next_index` when this round began.
    round_index: u64,
    /// The group's `new_range_count` when this round began.
    round_range_count: u64,
    /// The value of `next_index` for which a possible archive is retried, and when those retries end.
    archive_deadline: Option<(u64, Instant)>,
    /// A block that holds the message before `next_index`, or follows it.
    position: Option<LogPosition>,
    /// The recoveries up to this one are known to have kept `position`.
    checked_recovery: Option<RecoveryId>,
    /// Returns the newest recovery at its start, and whether the log holds `position`.
    position_check: JoinSet<(Option<RecoveryId>, Result<BlockStatus, ClientError>)>,
    source: Option<Source>,
    /// The epoch of this round, in which each member is tried once.
    membership: Arc<Membership>,
    /// The next one is last.
    untried: Vec<ReplicaId>,
    /// They precede `untried`.
    untried_followers: Vec<ReplicaId>,
    /// For `next_index`.
    follower_answers: FollowerAnswers,
    /// When a follower was last the source.
    follower_left_at: Instant,
    /// The block time at which a follower's replay earns it another timeout.
    sufficient_timestamp_ms: u64,
    /// Since the last progress.
    failures: Failures,
    /// Runs between two rounds, and returns whether the epoch is confirmed.
    epoch_check: JoinSet<bool>,
    has_reached_group: bool,
    /// The block time up to which the subscription has the log.
    timestamp_ms: u64,
    /// When the first replica failed since the last progress.
    failing_since: Option<Instant>,
    stall_timeout: Duration,
    /// In `PAGE_LIMITS`.
    limit_index: usize,
    /// The replicas in a row that have timed out without a page.
    silent_members: MemberSet,
    /// The replicas in a row that have opened the stream, and have timed out without a page.
    slow_members: MemberSet,
    outage: Option<ClientError>,
}

impl Client {
    /// Follows the log. To resume after a restart, store [`Subscription::get_next_index`] and pass it as `from_index`.
    pub fn subscribe(&self, from_index: u64) -> Subscription {
        let membership = self.group.get_membership();
        Subscription {
            group: self.group.clone(),
            next_index: from_index,
            has_results: false,
            round_index: from_index,
            round_range_count: self.group.get_new_range_count(),
            archive_deadline: None,
            position: None,
            checked_recovery: membership.last_recovery,
            position_check: JoinSet::new(),
            source: None,
            untried: shuffle_members(&membership),
            untried_followers: shuffle_followers(&self.group),
            follower_answers: FollowerAnswers::default(),
            follower_left_at: Instant::now(),
            sufficient_timestamp_ms: 0,
            membership,
            failures: Failures::default(),
            epoch_check: JoinSet::new(),
            has_reached_group: false,
            timestamp_ms: 0,
            failing_since: None,
            stall_timeout: STALL_TIMEOUT,
            limit_index: 0,
            silent_members: MemberSet::EMPTY,
            slow_members: MemberSet::EMPTY,
            outage: None,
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

    /// Adds each message's proven result. A message is then returned only once the service has answered it.
    #[must_use]
    pub fn with_results(mut self) -> Self {
        (self.has_results, self.source) = (true, None);
        self
    }

    fn create_request(&self) -> proto::ReadRequest {
        let request = self.group.create_read_request(self.next_index, PAGE_LIMITS[self.limit_index]);
        proto::ReadRequest { results: self.has_results, proofs: self.has_results, ..request }
    }

    /// Returns the index of the next message that [`Self::receive_messages`] returns.
    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    /// Returns the replicas' failures while none delivers a message or a new block: once all have failed, or
    /// several over more than 3 s. Poll it between cancelled calls of [`Self::receive_messages`].
    pub fn get_outage(&self) -> Option<&ClientError> {
        self.outage.as_ref()
    }

    /// Waits for at least one message. It is safe to cancel, and to call again after an error.
    ///
    /// # Errors
    /// If the history is pruned, replaced, unverifiable, or served only without sufficient proof, `f + 1` members refuse the client, or every
    /// member has failed and the handshakes of `f + 1` never succeeded. History that members have pruned is unavailable once
    /// another member or a configured follower has failed for 72 s. Otherwise the subscription waits through outages.
    pub async fn receive_messages(&mut self) -> Result<Vec<LogMessage>, ClientError> {
        loop {
            self.check_position().await?;
            self.return_to_followers();
            let Some(source) = &mut self.source else {
                match self.untried_followers.pop().or_else(|| self.untried.pop()) {
                    Some(replica) => {
                        self.source = Some(Source::open(self.group.clone(), replica, self.create_request()))
                    }
                    None => self.end_round().await?,
                }
                continue;
            };
            let page = match self.archive_deadline {
                Some((index, _)) if index == self.next_index => {
                    source.receive_archive_page(&self.group, self.stall_timeout).await
                }
                _ => source.receive_page(self.stall_timeout).await,
            };
            match page {
                // Verifying the page may have revealed a recovery.
                Ok(_) if self.has_unchecked_recovery() => {}
                Ok((messages, position)) => {
                    self.record_page(messages.len(), position);
                    // Queued pages delay a consumer that never waits. A slow consumer looks the same, so this is no failure.
                    self.source.take_if(|source| {
                        source.waited < self.stall_timeout
                            && source.current_at.elapsed() >= self.stall_timeout
                    });
                    if !messages.is_empty() {
                        return Ok(messages);
                    }
                }
                Err(failure) if failure.replica.to_follower_index().is_some() => {
                    self.follower_answers.record_failure(failure);
                    (self.source, self.follower_left_at) = (None, Instant::now());
                }
                Err(failure) => self.record_failure(failure),
            }
        }
    }

    fn has_follower_source(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.replica.to_follower_index().is_some())
    }

    /// Leaves a member only between two pages, which may be slow to arrive.
    fn return_to_followers(&mut self) {
        if self.has_follower_source() {
            self.follower_left_at = Instant::now();
        } else if !self.group.config.followers.is_empty()
            && self.follower_left_at.elapsed() >= FOLLOWER_RETRY_DELAY
            && self.source.as_ref().is_none_or(|source| source.waiting_since.is_none())
        {
            self.untried.extend(self.source.take().map(|source| source.replica));
            self.untried_followers = shuffle_followers(&self.group);
        }
    }

    fn has_unchecked_recovery(&self) -> bool {
        self.group.get_membership().last_recovery != self.checked_recovery
    }

    /// After a recovery, waits until the recovered log is known to hold the subscription's position.
    async fn check_position(&mut self) -> Result<(), ClientError> {
        while self.has_unchecked_recovery() {
            // Its pages may be from the abandoned history.
            self.source = None;
            let Some(position) = self.position else {
                self.checked_recovery = self.group.get_membership().last_recovery;
                continue;
            };
            let (height, next_index) = (position.summary.height, self.next_index);
            let error = ClientError::HistoryReplaced { height, next_index };
            if position.is_abandoned(&self.group.get_epochs()) {
                return Err(error);
            }
            if self.position_check.is_empty() {
                let (group, recovery) = (self.group.clone(), self.group.get_membership().last_recovery);
                self.position_check.spawn(async move {
                    tokio::time::sleep(ROUND_DELAY).await;
                    (recovery, position.confirm_block(group).await)
                });
            }
            match self.position_check.join_next().await {
                Some(Ok((recovery, Ok(BlockStatus::Kept)))) => {
                    (self.checked_recovery, self.archive_deadline) = (recovery, None)
                }
                Some(Ok((_, Ok(BlockStatus::Replaced)))) => return Err(error),
                Some(Ok((_, Ok(BlockStatus::Pruned)))) => {
                    return Err(ClientError::HistoryUnverifiable { height, next_index });
                }
                Some(Ok((_, Ok(BlockStatus::Undecided(failures))))) => {
                    self.check_archive_deadline(failures)?
                }
                Some(Ok((_, Err(error @ ClientError::Unavailable(_))))) => self.outage = Some(error),
                Some(Ok((_, Err(error)))) => return Err(error),
                _ => return Err(ClientError::Closed),
            }
        }
        Ok(())
    }

    /// Fails once possible archives have been retried for `ARCHIVE_TIMEOUT`, so that a hostile member cannot hold the caller.
    fn check_archive_deadline(&mut self, failures: Failures) -> Result<(), ClientError> {
        self.archive_deadline.take_if(|(index, _)| *index != self.next_index);
        let (_, deadline) =
            *self.archive_deadline.get_or_insert((self.next_index, Instant::now() + ARCHIVE_TIMEOUT));
        let error = self.outage.insert(ClientError::Unavailable(failures));
        if Instant::now() < deadline { Ok(()) } else { Err(error.clone()) }
    }

    fn record_page(&mut self, message_count: usize, position: Option<LogPosition>) {
        let timestamp_ms = position.map_or(0, |position| position.summary.timestamp_ms);
        self.has_reached_group = true;
        (self.silent_members, self.slow_members) = (MemberSet::EMPTY, MemberSet::EMPTY);
        self.next_index += message_count as u64;
        if message_count > 0 {
            self.follower_answers = FollowerAnswers::default();
        }
        let get_end_index =
            |position: Option<LogPosition>| position.map_or(0, |position| position.summary.get_end_index());
        if message_count > 0 || get_end_index(position) > get_end_index(self.position) {
            self.position = position;
        }
        if message_count == 0 && timestamp_ms <= self.timestamp_ms {
            return;
        }
        (self.failing_since, self.outage) = (None, None);
        // An empty block does not show that the next message is still available.
        self.failures =
            if message_count == 0 { self.failures.select_history_failures() } else { Failures::default() };
        self.timestamp_ms = self.timestamp_ms.max(timestamp_ms);
        // Verified blocks correct a local clock that is behind.
        let now_ms =
            get_unix_ms().max(self.group.get_newest_summary().map_or(0, |summary| summary.timestamp_ms));
        let is_current = Duration::from_millis(now_ms.saturating_sub(timestamp_ms)) < STALL_TIMEOUT;
        if (is_current || (self.has_follower_source() && timestamp_ms >= self.sufficient_timestamp_ms))
            && let Some(source) = &mut self.source
        {
            (source.waited, source.current_at) = (Duration::ZERO, Instant::now());
            self.sufficient_timestamp_ms =
                timestamp_ms.saturating_add(2 * self.stall_timeout.as_millis() as u64);
        }
        if is_current {
            self.stall_timeout = STALL_TIMEOUT;
        }
        self.raise_page_limit(message_count, is_current);
    }

    /// An outage causes the same timeouts as a slow link. The replica's timeout continues on the new stream.
    fn raise_page_limit(&mut self, message_count: usize, is_current: bool) {
        let Some(source) = self.source.as_mut().filter(|_| self.limit_index > 0) else { return };
        source.message_count += message_count;
        let Source { replica, waited, current_at, message_count, has_sent_page, .. } = *source;
        let growth_rate =
            f64::from(GROWTH_PAGE_COUNT * PAGE_LIMITS[self.limit_index]) / self.stall_timeout.as_secs_f64();
        if is_current || message_count as f64 > growth_rate * current_at.elapsed().as_secs_f64() {
            self.limit_index = if is_current { 0 } else { self.limit_index - 1 };
            let reopened = Source::open(self.group.clone(), replica, self.create_request());
            self.source = Some(Source { waited, current_at, message_count, has_sent_page, ..reopened });
        }
    }

    fn record_failure(&mut self, failure: ReplicaFailure) {
        tracing::debug!(%failure, "subscription fails over");
        let source = self.source.take();
        let has_sent_page = source.as_ref().is_some_and(|source| source.has_sent_page);
        let is_open = source.is_some_and(|source| source.progress.is_open.load(Ordering::Relaxed));
        self.has_reached_group |= failure.is_answer() || is_open;
        if matches!(failure.kind, FailureKind::Timeout | FailureKind::Unproven) && !has_sent_page {
            self.silent_members.insert(failure.replica);
            // The member may have moved or been replaced.
            self.group.start_epoch_refresh();
        }
        if self.silent_members.len() >= self.membership.thresholds.one_honest {
            // A correct replica has timed out too, so the link may be too slow for a page.
            if failure.kind == FailureKind::Timeout && self.stall_timeout >= MAX_STALL_TIMEOUT {
                self.limit_index = (self.limit_index + 1).min(PAGE_LIMITS.len() - 1);
            }
            self.double_timeout(MAX_STALL_TIMEOUT);
            self.silent_members = MemberSet::EMPTY;
        }
        if failure.kind == FailureKind::Timeout && is_open && !has_sent_page {
            self.slow_members.insert(failure.replica);
        }
        if self.slow_members.len() >= self.membership.thresholds.one_honest {
            // During an outage, a correct replica ends an open stream.
            self.double_timeout(MAX_TRANSFER_TIMEOUT);
            if self.stall_timeout > MAX_STALL_TIMEOUT {
                self.limit_index = self.limit_index.max(1);
            }
            self.slow_members = MemberSet::EMPTY;
        }
        self.failures.record_failure(failure);
        let failing_since = *self.failing_since.get_or_insert_with(Instant::now);
        if failing_since.elapsed() >= STALL_TIMEOUT || self.has_every_member_failed() {
            self.outage =
                Some(self.group.add_history_failure(ClientError::Unavailable(self.failures.clone())));
        }
    }

    fn double_timeout(&mut self, limit: Duration) {
        self.stall_timeout = (2 * self.stall_timeout).min(limit).max(self.stall_timeout);
    }

    fn has_every_member_failed(&self) -> bool {
        self.membership.members.iter().all(|member| self.failures.get_failure(member).is_some())
    }

    async fn end_round(&mut self) -> Result<(), ClientError> {
        let mut error = None;
        // Every member has been asked for this index. One that sends only empty pages has no failure.
        let pruned_error =
            find_established_refusal(ErrorCode::Pruned, &self.failures, 0, &self.membership.thresholds)
                .filter(|_| self.round_index == self.next_index);
        let archive_failures =
            if self.failures.count_refusals(ErrorCode::Pruned) < self.membership.members.len() {
                Some(self.failures.clone())
            } else {
                self.follower_answers.find_archive_failures(&self.group)
            };
        if self.has_every_member_failed() || pruned_error.is_some() {
            // Members that accept connections but never serve this client show a wrong configuration, as of TLS.
            let is_retried = self.has_reached_group
                || self.group.connections.count_reached_members() < self.membership.thresholds.one_honest;
            if is_retried && self.epoch_check.is_empty() {
                let max_age = if archive_failures.is_some() { EPOCH_CHECK_LIFETIME } else { Duration::ZERO };
                let group = self.group.clone();
                self.epoch_check.spawn(async move {
                    tokio::time::sleep(ROUND_DELAY).await;
                    group.confirm_epoch(max_age).await.is_ok()
                });
            }
            let is_confirmed = matches!(self.epoch_check.join_next().await, Some(Ok(true)));
            error = match self.failures.to_error(&self.membership) {
                ClientError::Unavailable(_) if is_retried => {
                    let thresholds = &self.membership.thresholds;
                    let resultless_error =
                        find_established_refusal(ErrorCode::NotFound, &self.failures, 0, thresholds);
                    pruned_error.or(resultless_error).filter(|_| is_confirmed)
                }
                error => Some(self.group.add_history_failure(error)),
            };
        }
        let membership = self.group.get_membership();
        if !Arc::ptr_eq(&membership, &self.membership) {
            (error, self.failures) = Default::default();
        }
        if matches!(error, Some(ClientError::Pruned(_)))
            && let Some(failures) = archive_failures
        {
            if self.group.is_proof_advancing(&failures, self.round_range_count) {
                error = None;
            } else if failures.iter().any(|failure| failure.kind == FailureKind::Unproven) {
                error = Some(ClientError::Unavailable(failures));
            } else {
                // An archive may be behind a slow link.
                self.stall_timeout = self.stall_timeout.max(MAX_STALL_TIMEOUT);
                self.limit_index = PAGE_LIMITS.len() - 1;
                error = self.check_archive_deadline(failures).err();
            }
        }
        (self.untried, self.untried_followers) =
            (shuffle_members(&membership), shuffle_followers(&self.group));
        self.membership = membership;
        self.round_index = self.next_index;
        self.round_range_count = self.group.get_new_range_count();
        error.map_or(Ok(()), Err)
    }
}
