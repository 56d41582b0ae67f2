//! The task that owns every pending submission: it sends, hedges, retries and completes them.
//!
//! Invariant: each submission completes exactly once. Every attempt carries the same message, so retries get
//! one index. A final refusal needs `f + 1` members, except for busy, which promises nothing.
//! Rationale: one task and coarse timers cost about a microsecond per message; a task per message would not.
//! Memory: `max_pending_bytes` of messages, and one timer entry per attempt.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use stockade_types::{MAX_INLINE_MESSAGE_BYTES, MAX_MEMBERS, MemberSet, Membership, Message, ReplicaId};
use tokio::{sync::mpsc, time::Instant};

use crate::{
    ClientError, ErrorCode, SavedMessage, SubmitOutcome,
    entries::{Candidates, EntrySelector, RETRY_INTERVAL},
    error::Failure,
    group::Group,
    link::{Attempt, LinkEvent, LinkHandle, start_link},
    pending::{HedgeBudget, Pending, PendingTable},
    submission::Submission,
    window::CongestionWindow,
};

const TIMER_TICK_MS: u64 = 8;
/// Charged per pending message in addition to its encoding.
const PENDING_OVERHEAD_BYTES: usize = 384;
/// With fewer pending messages than this, no later receipt may come to show that the group is working.
const SPARSE_PENDING_COUNT: usize = 8;

fn get_pending_charge(message: &Message) -> usize {
    message.get_encoding().len() + PENDING_OVERHEAD_BYTES
}

pub(crate) enum Command {
    Submit(Vec<Submission>),
    /// Opens a stream to every member.
    Connect,
}

pub(crate) struct Dispatcher {
    group: Arc<Group>,
    membership: Arc<Membership>,
    selector: EntrySelector,
    candidates: Candidates,
    pending: PendingTable,
    pending_bytes: usize,
    timers: BTreeMap<u64, Vec<u64>>,
    started_at: Instant,
    now: Instant,
    /// Indexed by replica id, like `unsent` and `windows`.
    links: Vec<Option<LinkHandle>>,
    unsent: Vec<Vec<Attempt>>,
    windows: Vec<CongestionWindow>,
    events: mpsc::UnboundedSender<LinkEvent>,
    /// The newest failure of each replica.
    failures: BTreeMap<ReplicaId, Failure>,
    has_reached_group: bool,
    /// When the most recently submitted message that has a receipt was sent.
    newest_saved_sent_at: Instant,
    /// When receipts last resumed after all pending ones were overdue.
    resumed_at: Instant,
    hedge_budget: HedgeBudget,
}

/// Runs until every sender of `commands` is dropped and nothing is pending.
pub(crate) async fn run_dispatcher(group: Arc<Group>, mut commands: mpsc::UnboundedReceiver<Command>) {
    let (event_sender, mut events) = mpsc::unbounded_channel();
    let mut dispatcher = Dispatcher::new(group, event_sender);
    let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
    let (mut is_open, mut ready_commands, mut ready_events) = (true, Vec::new(), Vec::new());
    while is_open || dispatcher.pending.get_count() > 0 {
        let deadline = dispatcher.get_deadline();
        if let Some(deadline) = deadline.filter(|&deadline| deadline != timer.deadline()) {
            timer.as_mut().reset(deadline);
        }
        tokio::select! {
            biased;
            _ = events.recv_many(&mut ready_events, 1024) => {}
            count = commands.recv_many(&mut ready_commands, 1024), if is_open => is_open = count > 0,
            () = &mut timer, if deadline.is_some() => {}
        }
        ready_commands.extend(std::iter::from_fn(|| commands.try_recv().ok()).take(1024));
        dispatcher.begin_step();
        ready_events.drain(..).for_each(|event| dispatcher.handle_event(event));
        dispatcher.update_candidates();
        ready_commands.drain(..).for_each(|command| dispatcher.handle_command(command));
        dispatcher.handle_due_timers();
        dispatcher.flush_attempts();
    }
}

impl Dispatcher {
    fn new(group: Arc<Group>, events: mpsc::UnboundedSender<LinkEvent>) -> Self {
        let (now, membership) = (Instant::now(), group.get_membership());
        let selector = EntrySelector::new(now, membership.members);
        Self {
            candidates: selector.get_candidates(now, MemberSet::EMPTY),
            group,
            membership,
            selector,
            pending: PendingTable::default(),
            pending_bytes: 0,
            timers: BTreeMap::new(),
            started_at: now,
            now,
            links: vec![None; MAX_MEMBERS],
            unsent: std::iter::repeat_with(Vec::new).take(MAX_MEMBERS).collect(),
            windows: vec![CongestionWindow::default(); MAX_MEMBERS],
            events,
            failures: BTreeMap::new(),
            has_reached_group: false,
            newest_saved_sent_at: now,
            resumed_at: now,
            hedge_budget: HedgeBudget::new(now),
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.timers
            .first_key_value()
            .map(|(tick, _)| self.started_at + Duration::from_millis(tick * TIMER_TICK_MS))
    }

    fn begin_step(&mut self) {
        self.now = Instant::now();
        self.hedge_budget.refill_balance(self.now, 0);
        let newest = self.group.get_membership();
        if newest.epoch.number != self.membership.epoch.number {
            for member in &self.membership.epoch.members {
                if newest
                    .epoch
                    .get_member(member.replica)
                    .is_none_or(|new| new.api_address != member.api_address)
                {
                    // The link ends and reports its attempts as failed.
                    self.links[member.replica.to_index()] = None;
                }
            }
            self.selector.set_members(newest.members);
            self.membership = newest;
        }
    }

    fn update_candidates(&mut self) {
        let is_backlogged = |member: &ReplicaId| {
            self.links[member.to_index()].as_ref().is_some_and(LinkHandle::is_backlogged)
                || self.windows[member.to_index()].is_full(self.now)
        };
        let backlogged = self.membership.members.iter().filter(is_backlogged).collect();
        self.candidates = self.selector.get_candidates(self.now, backlogged);
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Submit(submissions) => {
                submissions.into_iter().for_each(|submission| self.admit_submission(submission));
            }
            Command::Connect => self.membership.members.iter().for_each(|member| _ = self.open_link(member)),
        }
    }

    fn admit_submission(&mut self, submission: Submission) {
        self.pending_bytes += get_pending_charge(&submission.message);
        self.hedge_budget.record_submission();
        let options = submission.options;
        let mut pending = Pending {
            submission,
            tag: self.pending.allocate_tag(),
            suspects: MemberSet::EMPTY,
            deadline: self.now + self.group.config.submit_timeout,
            outstanding: MemberSet::EMPTY,
            first_entry: None,
            last_attempt: None,
            attempt_count: 0,
            refusals: Vec::new(),
        };
        if self.pending_bytes > self.group.config.max_pending_bytes {
            return self.complete_submission(pending, Err(ClientError::Busy { retry_after: RETRY_INTERVAL }));
        }
        for _ in 0..options.duplicate_count {
            self.send_attempt(&mut pending);
        }
        self.send_or_wait(pending);
    }

    fn complete_submission(&mut self, pending: Pending, result: Result<SavedMessage, ClientError>) {
        self.pending.release_tag(pending.tag);
        let Pending { submission, first_entry, attempt_count, refusals, .. } = pending;
        let Submission { message, handle_outcome, .. } = submission;
        self.pending_bytes -= get_pending_charge(&message);
        handle_outcome(SubmitOutcome { message, result, first_entry, attempt_count, refusals });
    }

    /// Queues the message for one more replica, and returns how long to wait for its receipt.
    fn send_attempt(&mut self, pending: &mut Pending) -> Option<Duration> {
        let Submission { message, options, .. } = &pending.submission;
        let final_refusers =
            pending.get_refusers(&[ErrorCode::Expired, ErrorCode::Invalid, ErrorCode::TooLarge]);
        let all_refusers = pending.refusals.iter().map(|&(replica, _)| replica).collect();
        let mut candidates = self.candidates;
        if let Some(entry) = options.entry.filter(|&entry| !candidates.is_trusted(entry)) {
            // A third of the members that this client has never used may be hostile.
            let recent_start = self.now.checked_sub(3 * self.selector.get_hedge_delay(entry));
            let recent_start = recent_start.unwrap_or(self.started_at).max(self.started_at);
            candidates = candidates.prefer_members(self.selector.get_serving_members(recent_start));
        }
        if let Some((_, sent_at)) = pending.last_attempt.filter(|_| !pending.outstanding.is_empty()) {
            candidates = candidates.prefer_members(self.selector.get_serving_members(sent_at));
        }
        let replica = [all_refusers, final_refusers]
            .into_iter()
            .find_map(|excluded| candidates.choose_entry(options.entry, pending.outstanding | excluded))?;
        let is_first = pending.outstanding.is_empty();
        self.unsent[replica.to_index()].push(Attempt {
            tag: pending.tag,
            message: message.clone(),
            is_first,
        });
        let window = &mut self.windows[replica.to_index()];
        window.record_attempt();
        if self.selector.record_attempt(self.now, replica) || window.is_full(self.now) {
            self.update_candidates();
        }
        pending.outstanding.insert(replica);
        pending.first_entry.get_or_insert(replica);
        pending.last_attempt = Some((replica, self.now));
        pending.attempt_count += 1;
        // Disseminating a large message takes up to about a microsecond per byte.
        let large_bytes = Some(message.get_encoding().len()).filter(|&size| size > MAX_INLINE_MESSAGE_BYTES);
        let delay =
            self.selector.get_hedge_delay(replica) + Duration::from_micros(large_bytes.unwrap_or(0) as u64);
        // Each unanswered hedge makes it likelier that the whole group is stalled.
        let excess_count = pending.outstanding.len().saturating_sub(2).min(4);
        Some(delay * (1 << excess_count))
    }

    fn send_or_wait(&mut self, mut pending: Pending) {
        if let Some(delay) = self.send_attempt(&mut pending) {
            return self.wait_for_timer(pending, delay);
        }
        let is_busy = self.candidates.busy.len() >= self.membership.thresholds.one_honest;
        let retry_after = self.candidates.retry_after;
        if is_busy && pending.is_unadmitted() && !self.group.config.retries_busy {
            return self.complete_submission(pending, Err(ClientError::Busy { retry_after }));
        }
        // The jitter spreads waiting messages, so that they do not all return at once.
        let delay = retry_after + rand::random_range(Duration::ZERO..2 * RETRY_INTERVAL);
        self.wait_for_timer(pending, delay);
    }

    fn wait_for_timer(&mut self, pending: Pending, delay: Duration) {
        let due_ms = ((self.now + delay).min(pending.deadline) - self.started_at).as_millis() as u64;
        let tick = due_ms / TIMER_TICK_MS + 1;
        self.timers.entry(tick).or_default().push(pending.tag);
        self.pending.set_timer(pending.tag, tick);
        self.pending.store_pending(pending);
    }

    fn handle_due_timers(&mut self) {
        while self.get_deadline().is_some_and(|deadline| deadline <= self.now)
            && let Some((tick, tags)) = self.timers.pop_first()
        {
            for tag in tags {
                if let Some(pending) = self.pending.take_if_due(tag, tick) {
                    self.handle_timeout(pending);
                }
            }
        }
    }

    fn handle_timeout(&mut self, mut pending: Pending) {
        if self.now >= pending.deadline {
            let error = self.describe_timeout(&pending);
            return self.complete_submission(pending, Err(error));
        }
        if let Some((replica, sent_at)) =
            pending.last_attempt.filter(|&(last, _)| pending.outstanding.contains(last))
        {
            let hedge_delay = self.selector.get_hedge_delay(replica);
            // After a stall of the group, the first replica to answer seems to overtake all others.
            let grace = (self.resumed_at + hedge_delay / 3).saturating_duration_since(self.now);
            if !grace.is_zero() && sent_at < self.resumed_at {
                return self.wait_for_timer(pending, grace);
            }
            // The margin covers messages that merely caught an earlier block.
            let is_overtaken = self.newest_saved_sent_at > sent_at + hedge_delay / 8;
            let is_small = pending.submission.message.get_encoding().len() <= MAX_INLINE_MESSAGE_BYTES;
            if is_overtaken && is_small && self.selector.record_suspicion(self.now, replica) {
                self.update_candidates();
            }
            if !self.hedge_budget.try_consume(!is_overtaken) {
                return self.wait_for_timer(pending, ((self.now - sent_at) / 2).min(2 * hedge_delay));
            }
            if is_small && (is_overtaken || self.pending.get_count() < SPARSE_PENDING_COUNT) {
                pending.suspects.insert(replica);
            }
        }
        self.send_or_wait(pending);
    }

    fn describe_timeout(&self, pending: &Pending) -> ClientError {
        if pending.is_unadmitted() && !self.candidates.busy.is_empty() {
            return ClientError::Busy { retry_after: self.candidates.retry_after };
        }
        let detail = match pending.refusals.last().and_then(|(replica, _)| self.failures.get(replica)) {
            Some(failure) => failure.to_string(),
            None => format!("replicas {:?} have not answered", pending.outstanding),
        };
        let (message_id, timeout) = (pending.submission.message.get_id(), self.group.config.submit_timeout);
        ClientError::OutcomeUnknown { message_id, timeout, detail }
    }

    fn handle_event(&mut self, event: LinkEvent) {
        match event {
            LinkEvent::Opened => self.has_reached_group = true,
            LinkEvent::Saved { replica, messages, latency, newest_sent_at } => {
                let hedge_delay = self.selector.get_hedge_delay(replica);
                self.windows[replica.to_index()].release_attempts(messages.len());
                self.windows[replica.to_index()].record_receipts(messages.len());
                self.hedge_budget.refill_balance(self.now, messages.len());
                self.selector.record_receipts(self.now, replica, newest_sent_at);
                if let Some(latency) = latency {
                    self.selector.record_latency(self.now, replica, latency);
                }
                if newest_sent_at > Some(self.newest_saved_sent_at)
                    && self.now - self.newest_saved_sent_at > hedge_delay
                    && self.pending.get_count() >= SPARSE_PENDING_COUNT
                    && self.now - self.resumed_at > 2 * hedge_delay
                {
                    self.resumed_at = self.now;
                }
                self.newest_saved_sent_at =
                    self.newest_saved_sent_at.max(newest_sent_at.unwrap_or(self.started_at));
                messages.into_iter().for_each(|(tag, saved)| self.handle_receipt(tag, saved));
            }
            LinkEvent::Refused { tags, failure, retry_after } => {
                match failure.code {
                    ErrorCode::Busy => self.selector.record_busy(self.now, failure.replica, retry_after),
                    // These may be the message's fault. They count once another replica saves it.
                    ErrorCode::Expired | ErrorCode::Invalid | ErrorCode::TooLarge => {}
                    _ => self.selector.record_failure(self.now, failure.replica),
                }
                self.handle_refusals(&tags, failure.code, failure);
            }
            LinkEvent::Failed { tags, failure } => {
                tracing::debug!(%failure, "submission stream ended");
                self.selector.record_failure(self.now, failure.replica);
                self.handle_refusals(&tags, ErrorCode::Unspecified, failure);
            }
        }
    }

    fn handle_receipt(&mut self, tag: u64, saved: SavedMessage) {
        let Some(pending) = self.pending.take_pending(tag) else { return };
        // An expiry claim that a receipt contradicts is a lie.
        let mut offenders = pending.get_refusers(&[ErrorCode::Expired, ErrorCode::TooLarge]);
        // A receipt that comes too soon to be the hedge's shows that the suspect was merely late.
        let is_saved_by_hedge =
            |(_, hedged_at)| self.now - hedged_at >= self.selector.get_typical_latency() / 2;
        if !pending.suspects.is_empty() && pending.last_attempt.is_some_and(is_saved_by_hedge) {
            offenders = offenders | pending.suspects;
        }
        for replica in offenders.iter() {
            if self.selector.record_stall(self.now, replica) {
                tracing::debug!(%replica, "backing off from an entry replica");
                self.update_candidates();
            }
        }
        self.complete_submission(pending, Ok(saved));
    }

    fn handle_refusals(&mut self, tags: &[u64], code: ErrorCode, failure: Failure) {
        let window = &mut self.windows[failure.replica.to_index()];
        window.release_attempts(tags.len());
        if code == ErrorCode::Busy {
            window.record_busy(self.now);
        }
        self.update_candidates();
        self.failures.insert(failure.replica, failure.clone());
        for &tag in tags {
            let Some(mut pending) = self.pending.take_pending(tag) else { continue };
            pending.outstanding.remove(failure.replica);
            if !pending.refusals.contains(&(failure.replica, code)) {
                pending.refusals.push((failure.replica, code));
            }
            let was_last_attempt = pending.last_attempt.is_some_and(|(last, _)| last == failure.replica);
            if let Some(error) = self.find_final_error(&pending, code, &failure) {
                self.complete_submission(pending, Err(error));
            } else if was_last_attempt || pending.outstanding.is_empty() {
                self.send_or_wait(pending);
            } else {
                self.pending.store_pending(pending);
            }
        }
    }

    fn find_final_error(&self, pending: &Pending, code: ErrorCode, failure: &Failure) -> Option<ClientError> {
        let members = self.membership.members;
        if !self.has_reached_group && members.iter().all(|member| self.failures.contains_key(&member)) {
            let is_any_attempt_open = !pending.outstanding.is_empty();
            let failures: Vec<_> = self.failures.values().cloned().collect();
            return (!is_any_attempt_open).then(|| Failure::summarize_failures(&failures));
        }
        if (pending.get_refusers(&[code]) & members).len() < self.membership.thresholds.one_honest {
            return None;
        }
        let message = &pending.submission.message;
        match code {
            ErrorCode::Expired => Some(ClientError::Expired {
                message_id: message.get_id(),
                expires_at_ms: message.get_expiry_ms(),
            }),
            ErrorCode::Invalid => Some(ClientError::Invalid(failure.to_string())),
            ErrorCode::TooLarge => Some(ClientError::TooLarge(failure.to_string())),
            ErrorCode::Busy if pending.is_unadmitted() && !self.group.config.retries_busy => {
                Some(ClientError::Busy { retry_after: self.candidates.retry_after })
            }
            _ => None,
        }
    }

    fn open_link(&mut self, replica: ReplicaId) -> &LinkHandle {
        let link = &mut self.links[replica.to_index()];
        link.take_if(|link| link.attempts.is_closed());
        link.get_or_insert_with(|| start_link(self.group.clone(), replica, self.events.clone()))
    }

    fn flush_attempts(&mut self) {
        for replica in self.membership.members.iter() {
            let attempts = std::mem::take(&mut self.unsent[replica.to_index()]);
            if !attempts.is_empty()
                && let Err(unsent) = self.open_link(replica).attempts.send(attempts)
            {
                let tags = unsent.0.iter().map(|attempt| attempt.tag).collect();
                let failure = Failure::new(replica, "the stream has ended");
                let _ = self.events.send(LinkEvent::Failed { tags, failure });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::testing::TestGroup;

    use super::*;
    use crate::{Client, ClientConfig, SubmitOptions};

    /// The attempts are never flushed, so no connection is opened.
    #[tokio::test]
    async fn message_for_an_avoided_entry_goes_to_a_member_with_recent_receipts() {
        let epochs = TestGroup::new(13).epochs;
        let message =
            Client::new(epochs.clone(), ClientConfig::default()).create_message(b"payload").unwrap();
        let group = Arc::new(Group::new(epochs, ClientConfig::default()));
        let mut dispatcher = Dispatcher::new(group, mpsc::unbounded_channel().0);
        let [preferred, stale, recent] = [0, 1, 2].map(ReplicaId::from_index);
        for replica in [stale, recent] {
            dispatcher.now += Duration::from_secs(10);
            dispatcher.selector.record_receipts(dispatcher.now, replica, Some(dispatcher.now));
        }
        dispatcher.selector.record_stall(dispatcher.now, preferred);
        dispatcher.update_candidates();
        let options = SubmitOptions { entry: Some(preferred), duplicate_count: 0 };
        for _ in 0..16 {
            let handle_outcome = Box::new(|_| {});
            dispatcher.admit_submission(Submission { message: message.clone(), options, handle_outcome });
        }
        assert_eq!(dispatcher.unsent[recent.to_index()].len(), 16);
    }
}
