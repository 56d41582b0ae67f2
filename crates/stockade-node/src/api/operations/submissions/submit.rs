//! Takes submissions from sessions to the replica, and the replica's events back to the waiters.
//!
//! Invariant: `expired` comes only from stored history, so a retry of a saved message gets its receipt however
//! late it is. `invalid` for a reason that depends on state comes only from a second verdict, after the replica and its
//! service have passed a read barrier. Messages are hashed before they get here, on the API's threads.

use std::{
    collections::BTreeMap,
    convert::identity,
    sync::{Arc, Mutex},
    time::Duration,
};

use stockade_proto::ErrorCode;
use stockade_replica::{Admission, BusyCause};
use stockade_types::{
    Digest, FORMAT_VERSION, Inclusion, MAX_INLINE_MESSAGE_BYTES, Message, Receipt, get_message_charge,
};
use tokio::time::{Instant, MissedTickBehavior};

use super::waiters::{HistoryWaiter, Refusals, Reply, Session, SessionLeaves, Waiter, Waiters};
use crate::{
    EventReceiver, NodeEvent, NodeHandle,
    api::{
        limits::{ApiError, ClientQuota, Demand, Quotas, WAITER_PERCENT},
        operations::{
            encoding::encode_base64,
            latency_recorder::LatencyRecorder,
            log_progress::{LogProgress, ReadMode},
            reads::{Evidence, History, Location, PendingMessages, Reads, withhold_pruned},
        },
    },
    latency::StageLatencies,
    mutex::lock,
    node_status::get_unix_ms,
};

/// Of a message whose expiry the replica chooses.
const DEFAULT_LIFETIME_MS: u64 = 30_000;
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// Charged per waiter in addition to its message.
const WAITER_OVERHEAD_BYTES: usize = 192;
/// Waiters per storage job, which bounds how long one client occupies a read thread.
const MAX_HISTORY_JOB_WAITERS: usize = 256;

pub struct Submissions {
    node: NodeHandle,
    group_id: Digest,
    submit_timeout_ms: u64,
    quotas: Arc<Quotas>,
    latencies: StageLatencies,
    progress: Arc<LogProgress>,
    reads: Arc<Reads>,
    waiters: Mutex<Waiters>,
}

impl PendingMessages for Submissions {
    fn is_pending(&self, message_id: &Digest) -> bool {
        lock(&self.waiters).is_pending(message_id)
    }

    fn is_admitted(&self, message_id: &Digest) -> bool {
        lock(&self.waiters).is_admitted(message_id)
    }
}

impl Submissions {
    pub fn new(
        node: NodeHandle,
        reads: Arc<Reads>,
        quotas: Arc<Quotas>,
        latencies: StageLatencies,
        submit_timeout_ms: u64,
    ) -> Self {
        Self {
            group_id: node.get_node_status().epochs.get_group_id(),
            node,
            submit_timeout_ms,
            quotas,
            latencies,
            progress: reads.progress.clone(),
            reads,
            waiters: Mutex::default(),
        }
    }

    pub fn get_group_id(&self) -> Digest {
        self.group_id
    }

    /// Returns whether clients should prefer other members.
    pub fn is_late(&self) -> bool {
        self.node.get_node_status().status.timeliness.is_avoided()
    }

    /// Returns the latencies of the messages that were saved since the previous call.
    pub fn take_latencies(&self) -> LatencyRecorder {
        std::mem::take(&mut lock(&self.waiters).latencies)
    }

    /// Submits messages with their tags. Each gets one reply on `session`.
    pub fn submit_messages(&self, session: &Arc<Session>, messages: Vec<(u64, Message)>) {
        self.queue_messages(session, messages, false);
    }

    fn queue_messages(&self, session: &Arc<Session>, messages: Vec<(u64, Message)>, is_after_barrier: bool) {
        let (client, now, mut refusals) = (&session.client, Instant::now(), Refusals::default());
        let max_lifetime_ms =
            self.node.get_node_status().epochs.get_newest().epoch.parameters.max_lifetime_ms;
        // The lock is held across the submission, so the events find the waiters registered.
        let mut waiters = lock(&self.waiters);
        let (token, unix_ms) = (waiters.next_serial, get_unix_ms());
        let (mut new_waiters, mut admitted) =
            (Vec::with_capacity(messages.len()), Vec::with_capacity(messages.len()));
        let mut offered = Demand::default();
        let (mut usage, mut refusal) = (lock(&client.usage), None);
        for (tag, message) in messages {
            let size_bytes = message.get_encoding().len() + WAITER_OVERHEAD_BYTES;
            let demand = measure_demand(&message, unix_ms, max_lifetime_ms);
            refusal = refusal.or_else(|| {
                let capacity = client.in_flight_bytes.check_capacity(size_bytes, WAITER_PERCENT);
                let rate_bytes = message.get_encoding().len() as u64;
                let mut consume_rate = || usage.consume_rate(now, &client.identity, rate_bytes);
                capacity.and_then(|()| if is_after_barrier { Ok(()) } else { consume_rate() }).err()
            });
            if let Some(error) = &refusal {
                refusals.add_refusal(session, tag, error);
                continue;
            }
            new_waiters.push(Waiter {
                session: session.clone(),
                tag,
                id: message.get_id(),
                expires_at_ms: message.get_expiry_ms(),
                arrived_at: now,
                admitted_at: None,
                is_admitted: false,
                is_queued: false,
                message: (!is_after_barrier).then(|| message.clone()),
                serial: token + admitted.len() as u64,
                rejection: None,
                demand,
                _charges: [
                    client.in_flight_bytes.force_charge(size_bytes),
                    client.waiting_bytes.charge_demand(demand),
                ],
            });
            admitted.push(message);
            offered += demand;
        }
        let precedence = usage.compute_precedence(now, &client.identity, offered, &client.waiting_bytes);
        drop(usage);
        if admitted.is_empty() {
            return;
        }
        waiters.next_serial += admitted.len() as u64;
        match self.node.submit_messages(token, admitted, precedence).map_err(ApiError::from) {
            Ok(()) => new_waiters.into_iter().for_each(|waiter| waiters.add_waiter(waiter)),
            Err(error) => {
                new_waiters.iter().for_each(|waiter| refusals.add_refusal(session, waiter.tag, &error))
            }
        }
    }

    /// Submits one message and waits for its receipt. An error that invites a retry names the message's inputs.
    pub async fn save_message(
        &self,
        client: &Arc<ClientQuota>,
        payload: impl AsRef<[u8]>,
        nonce: Option<&[u8]>,
        expires_at_ms: Option<u64>,
    ) -> Result<SavedMessage, ApiError> {
        let nonce = nonce.map_or_else(|| rand::random::<[u8; 16]>().to_vec(), <[u8]>::to_vec);
        let expires_at_ms = expires_at_ms.unwrap_or_else(|| self.choose_expiry_ms());
        let message = Message::new(self.group_id, &nonce, expires_at_ms, payload.as_ref())?;
        drop(payload);
        let message_id = message.get_id();
        let (session, mut replies) = Session::new(client.clone(), client.in_flight_bytes.clone());
        self.submit_messages(&session, vec![(0, message)]);
        let mut error = match replies.recv().await.map(|(reply, _)| reply) {
            Some(Reply::Saved { proof, leaves }) => {
                let index = proof.proof.summaries[0].first_index + u64::from(leaves.leaf_indexes[0]);
                // The multiproof of one leaf is its path.
                let inclusion = Inclusion { message_id, index, path: leaves.siblings };
                let receipt =
                    Receipt { format_version: FORMAT_VERSION, inclusion, proof: proof.proof.clone() };
                return Ok(SavedMessage { receipt, nonce, expires_at_ms, is_late: self.is_late() });
            }
            Some(Reply::Refused { error, .. } | Reply::Expired { error, .. }) => error,
            None => self.create_timeout_error(),
        };
        error.details.push(("message_id", message_id.to_string().into()));
        error.details.push(("nonce", encode_base64(&nonce).into()));
        error.details.push(("expires_at_ms", expires_at_ms.into()));
        error.details.extend(self.is_late().then(|| ("is_late", true.into())));
        Err(error)
    }

    fn choose_expiry_ms(&self) -> u64 {
        let max_lifetime_ms =
            self.node.get_node_status().epochs.get_newest().epoch.parameters.max_lifetime_ms;
        // A clock that is behind the block time would choose an expiry that has already passed.
        get_unix_ms().max(self.node.get_node_status().status.block_timestamp_ms)
            + DEFAULT_LIFETIME_MS.min(max_lifetime_ms / 2)
    }

    fn create_timeout_error(&self) -> ApiError {
        let timeout_ms = self.submit_timeout_ms;
        let (cause, details) = match self.progress.check_ready() {
            Ok(()) => (String::new(), Vec::new()),
            Err(error) => (format!(" ({error})"), error.details),
        };
        let message = format!(
            "no receipt within submit_timeout_ms = {timeout_ms}{cause}; retry with the same payload, nonce and \
             expires_at_ms"
        );
        ApiError { details, ..ApiError::new(ErrorCode::OutcomeUnknown, message) }
    }

    /// Runs until the event loop stops.
    pub async fn handle_events(self: &Arc<Self>, mut events: EventReceiver) {
        let mut sweeps = tokio::time::interval(SWEEP_INTERVAL);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let timeout = Duration::from_millis(self.submit_timeout_ms);
        loop {
            tokio::select! {
                received = events.receive_events() => match received {
                    Some(received) => received.into_iter().for_each(|(time, event)| self.handle_event(time, event)),
                    None => return,
                },
                _ = sweeps.tick() => {
                    lock(&self.quotas.usage).decay_usage(Instant::now());
                    let timeout_error = self.create_timeout_error();
                    let expired = lock(&self.waiters).remove_overdue(Instant::now(), timeout, &timeout_error);
                    self.answer_from_history(expired, describe_history_failure);
                }
            }
        }
    }

    fn handle_event(self: &Arc<Self>, time: Instant, event: NodeEvent) {
        match event {
            NodeEvent::Admissions { token, admissions } => {
                let is_table_refusal = |(_, admission): &(_, Admission)| {
                    matches!(admission, Admission::Busy { cause: BusyCause::DeduplicationTable, .. })
                };
                if admissions.iter().any(is_table_refusal) {
                    lock(&self.quotas.usage).record_table_refusal(time);
                }
                let node_status = self.node.get_node_status();
                let mut waiters = lock(&self.waiters);
                waiters.time_admission(time, &admissions, &self.latencies);
                let history_waiters = waiters.handle_admissions(token, admissions, &node_status);
                drop(waiters);
                self.answer_from_history(history_waiters, identity);
            }
            NodeEvent::Rejections(rejections) => {
                let history_waiters = lock(&self.waiters).handle_rejections(rejections);
                self.answer_from_history(history_waiters, identity);
            }
            NodeEvent::Dropped { cause, message_ids } => {
                lock(&self.waiters).handle_drops(cause, &message_ids)
            }
            NodeEvent::ReadBarrier { token, height } => self.progress.record_barrier(token, height),
            NodeEvent::Delivered(delivered) => {
                // A request that has seen the new head must not see the waiters of the earlier one.
                let mut waiters = lock(&self.waiters);
                // The head moves first, so that a client that has a receipt can read its message.
                self.progress.record_delivery(&delivered.block);
                waiters.handle_delivery(Instant::now(), &delivered, &self.latencies);
            }
        }
    }

    /// `describe_missing_lease` adapts the error for waiters that may have been admitted.
    fn answer_from_history(
        self: &Arc<Self>,
        mut history_waiters: Vec<HistoryWaiter>,
        describe_missing_lease: fn(ApiError) -> ApiError,
    ) {
        while let Some((last, _)) = history_waiters.last() {
            let session = last.session.clone();
            let mut job: Vec<_> = std::iter::from_fn(|| {
                history_waiters.pop_if(|(waiter, _)| Arc::ptr_eq(&waiter.session, &session))
            })
            .take(MAX_HISTORY_JOB_WAITERS)
            .collect();
            let (submissions, height) = (self.clone(), self.progress.get_delivered_height());
            tokio::spawn(async move {
                if let Err(error) = submissions.progress.wait_for_lease(ReadMode::Confirmed).await {
                    let tags = job.iter().map(|(waiter, _)| waiter.tag).collect();
                    return session.send_reply(Reply::Refused { tags, error: describe_missing_lease(error) });
                }
                let needs_barrier =
                    |(waiter, _): &HistoryWaiter| waiter.rejection.is_some() && waiter.message.is_some();
                let complete_height = if job.iter().any(needs_barrier) {
                    submissions.progress.wait_for_current_state().await
                } else {
                    submissions.progress.get_complete_height().map(|_| height)
                };
                if complete_height.is_ok() {
                    let rejected = job.extract_if(.., |waiter| needs_barrier(waiter));
                    let messages =
                        rejected.filter_map(|(waiter, _)| Some((waiter.tag, waiter.message?))).collect();
                    submissions.queue_messages(&session, messages, true);
                }
                if job.is_empty() {
                    return;
                }
                // The message's block may be delivered and still lack a certificate.
                submissions.progress.wait_for_head(height).await;
                // The replica can name the index of a duplicate before the API learns of its block.
                if let Some(index) = job.iter().filter_map(|&(_, index)| index).max() {
                    submissions.progress.wait_for_index(index).await;
                }
                let tags = job.iter().map(|(waiter, _)| waiter.tag).collect();
                let read = move |history: &History, evidence| Ok(read_answers(history, &evidence, &job));
                match submissions.reads.read_once(&session.client, complete_height, read).await {
                    Ok((replies, errors)) => {
                        replies.into_iter().for_each(|reply| session.send_reply(reply));
                        let mut refusals = Refusals::default();
                        errors.iter().for_each(|(tag, error)| refusals.add_refusal(&session, *tag, error));
                    }
                    Err(error) => {
                        session.send_reply(Reply::Refused { tags, error: describe_history_failure(error) })
                    }
                }
            });
        }
    }
}

fn measure_demand(message: &Message, unix_ms: u64, max_lifetime_ms: u64) -> Demand {
    let charge_bytes = get_message_charge(message) as f64;
    let is_small = message.get_encoding().len() <= MAX_INLINE_MESSAGE_BYTES;
    Demand {
        small_bytes: if is_small { charge_bytes } else { 0.0 },
        large_bytes: if is_small { 0.0 } else { charge_bytes },
        table_ms: message.get_expiry_ms().saturating_sub(unix_ms).min(max_lifetime_ms) as f64,
    }
}

pub struct SavedMessage {
    pub receipt: Receipt,
    pub nonce: Vec<u8>,
    pub expires_at_ms: u64,
    pub is_late: bool,
}

/// The message may be saved, so `unavailable`, which means not admitted, would be wrong.
fn describe_history_failure(error: ApiError) -> ApiError {
    match error.code {
        ErrorCode::Pruned => error,
        _ => ApiError::new(ErrorCode::OutcomeUnknown, format!("{error}; retry with the same inputs")),
    }
}

/// Returns the replies for the saved and the expired messages of one session's waiters, and the error of each other tag.
fn read_answers(
    history: &History,
    evidence: &Evidence,
    job: &[HistoryWaiter],
) -> (Vec<Reply>, Vec<(u64, ApiError)>) {
    let (mut replies, mut errors) = (Vec::new(), Vec::new());
    let mut leaves_by_height = BTreeMap::<u64, Vec<(u64, u64)>>::new();
    let mut expired_by_time = BTreeMap::<u64, Vec<_>>::new();
    for (waiter, index) in job {
        let location = match *index {
            Some(index) => history.locate_index(index),
            None => history.locate_message(waiter.id, Some(waiter.expires_at_ms)),
        };
        let error = match location {
            Ok(Location::Saved { height, index }) => {
                leaves_by_height.entry(height).or_default().push((index, waiter.tag));
                continue;
            }
            Ok(Location::Expired { timestamp_ms }) => {
                history.store_expiry(waiter.id, waiter.expires_at_ms);
                expired_by_time.entry(timestamp_ms).or_default().push((waiter.tag, waiter.id));
                continue;
            }
            Ok(Location::Absent) if let Some(rejection) = &waiter.rejection => {
                evidence.clone().err().unwrap_or_else(|| ApiError::invalid(rejection))
            }
            Ok(Location::Absent) => {
                ApiError::new(ErrorCode::OutcomeUnknown, "stored history has not reached the expiry")
            }
            Err(error) => {
                let mut error = withhold_pruned(error, evidence);
                // A replica that restored a snapshot knows the index of a message whose block it lacks.
                error.details.extend(index.map(|index| ("index", index.into())));
                describe_history_failure(error)
            }
        };
        errors.push((waiter.tag, error));
    }
    for (height, mut leaves) in leaves_by_height {
        leaves.sort_unstable();
        match history
            .read_proven_tree(height)
            .map_err(|error| describe_history_failure(withhold_pruned(error, evidence)))
        {
            Ok((proof, tree)) => {
                let first_index = proof.proof.summaries[0].first_index;
                let leaves: Vec<_> =
                    leaves.iter().map(|&(index, tag)| ((index - first_index) as u32, tag)).collect();
                SessionLeaves::prove_leaves(&tree, &leaves)
                    .for_each(|leaves| replies.push(Reply::Saved { proof: proof.clone(), leaves }));
            }
            Err(error) => errors.extend(leaves.iter().map(|&(_, tag)| (tag, error.clone()))),
        }
    }
    for (timestamp_ms, messages) in expired_by_time {
        replies.extend(Reply::from_expired_messages(&messages, timestamp_ms));
    }
    (replies, errors)
}
