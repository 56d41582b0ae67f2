//! One replica's outbox of governance records.
//!
//! Invariant: an entry is offered again, with backoff, until the log makes it redundant or it expires. The output
//! rate stays within the lane's budget of signature checks, and no source can displace or starve another.
//! Memory: three observations per member, and [`MAX_RECORDS_PER_SOURCE`] records per source.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
};

use bytes::Bytes;
use stockade_types::{
    Class, ComplaintStatement, EpochChain, EvidenceError, Membership, Now, Reason, Record, ReplicaId,
    SecretKey, encode,
};

use crate::{Governance, RecordError, rate_limit::RateLimit};

/// Further records of a source are dropped until one of its records is ordered.
const MAX_RECORDS_PER_SOURCE: usize = 48;
/// Time from the first offer of an entry to the second. It doubles with each offer.
const BASE_RETRY_MS: u64 = 2_000;
const MAX_RETRY_DOUBLINGS: u32 = 3;
/// Marks an observation that the log covers, until the next epoch or observation.
const TALLIED_DUE_AT_MS: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Default)]
struct Retry {
    due_at_ms: u64,
    attempt_count: u32,
}

impl Retry {
    fn record_attempt(&mut self, time_ms: u64) {
        self.due_at_ms = time_ms + (BASE_RETRY_MS << self.attempt_count.min(MAX_RETRY_DOUBLINGS));
        self.attempt_count = self.attempt_count.saturating_add(1);
    }
}

#[derive(Debug)]
struct Observation {
    reason: Reason,
    unix_ms: u64,
    retry: Retry,
}

#[derive(Debug)]
struct QueuedRecord {
    record: Record,
    retry: Retry,
}

#[derive(Debug, Default)]
pub struct Reporter {
    /// By accused and class.
    observations: BTreeMap<(ReplicaId, Class), Observation>,
    /// The governance epoch at the last poll.
    epoch: u64,
    /// By source; no queue is empty.
    queues: BTreeMap<ReplicaId, Vec<QueuedRecord>>,
    /// The source that was served last.
    last_source: Option<ReplicaId>,
    is_complaint_turn: bool,
    output_limit: RateLimit<250, 24>,
    /// Records of other members, which can create valid complaints and proposals at will.
    relay_limit: RateLimit<1_000, 16>,
    /// The least time between two records, and when it has next passed.
    spacing_ms: u64,
    next_record_at_ms: u64,
    /// See [`Self::set_ignored_entry`].
    ignored_entry: Option<Bytes>,
}

/// Returns whether the log keeps only one of the two records.
fn has_same_subject(first: &Record, second: &Record) -> bool {
    match (first, second) {
        (Record::Proof(first), Record::Proof(second)) => first.get_culprit() == second.get_culprit(),
        (Record::Join(first), Record::Join(second)) => first.statement.replica == second.statement.replica,
        (Record::Complaint(first), Record::Complaint(second)) => {
            let [first, second] = [first.statement, second.statement];
            (first.accuser, first.accused, first.class) == (second.accuser, second.accused, second.class)
        }
        (Record::Approval(first), Record::Approval(second)) => {
            let [first, second] = [&first.statement, &second.statement];
            (first.approver, first.proposal.proposer) == (second.approver, second.proposal.proposer)
        }
        (Record::Confirmation(first), Record::Confirmation(second)) => {
            let [first, second] = [first.statement, second.statement];
            (first.replica, first.proposer) == (second.replica, second.proposer)
        }
        _ => false,
    }
}

impl Reporter {
    /// Spreads a burst of records out, at one per `spacing_ms`.
    pub fn set_spacing(&mut self, spacing_ms: u64) {
        self.spacing_ms = spacing_ms;
    }

    /// Offers `entry`, which governance ignores, once and after the due records. It replaces an earlier one.
    pub fn set_ignored_entry(&mut self, entry: Bytes) {
        self.ignored_entry = Some(entry);
    }

    /// Notes an observation; a complaint follows unless the log already covers it.
    pub fn report_misbehavior(&mut self, now: Now, accused: ReplicaId, reason: Reason) {
        let observation = Observation { reason, unix_ms: now.unix_ms, retry: Retry::default() };
        (self.observations.entry((accused, reason.get_class())))
            .and_modify(|earlier| {
                (earlier.reason, earlier.unix_ms) = (reason, now.unix_ms);
                if earlier.retry.due_at_ms == TALLIED_DUE_AT_MS {
                    earlier.retry = Retry::default();
                }
            })
            .or_insert(observation);
    }

    /// Queues a proof that was found here, or a record from `source` that passed [`Governance::check_record`].
    /// It replaces a queued record of `source` about the same subject.
    pub fn queue_record(&mut self, source: ReplicaId, record: Record) {
        // An invalid proof must not replace a valid one against the same signer.
        let is_invalid = matches!(&record, Record::Proof(proof) if proof.check_view().is_err());
        if is_invalid || self.queues.values().flatten().any(|queued| queued.record == record) {
            return;
        }
        let queue = self.queues.entry(source).or_default();
        if let Some(queued) = queue.iter_mut().find(|queued| has_same_subject(&queued.record, &record)) {
            // A signer can sign any number of conflicting pairs, so a further proof gets no earlier offer.
            if !matches!(record, Record::Proof(_)) {
                queued.retry = Retry::default();
            }
            queued.record = record;
        } else if queue.len() < MAX_RECORDS_PER_SOURCE {
            queue.push(QueuedRecord { record, retry: Retry::default() });
        }
    }

    /// Returns the next record for the lane of `replica`, whose key is `key`.
    pub fn poll_record(
        &mut self,
        now: Now,
        governance: &Governance,
        epochs: &EpochChain,
        replica: ReplicaId,
        key: &SecretKey,
    ) -> Option<Bytes> {
        let membership = epochs.get_membership(governance.epoch)?;
        if self.epoch != governance.epoch {
            let observed_epoch = std::mem::replace(&mut self.epoch, governance.epoch);
            self.observations.retain(|&(accused, class), _| {
                membership.check_incarnation(accused, observed_epoch).is_ok()
                    || (class != Class::Statistical
                        && governance.is_liable_after_rejoin(accused, observed_epoch))
            });
            self.observations.values_mut().for_each(|observation| observation.retry = Retry::default());
        }
        let time_ms = now.instant.0 / 1_000;
        if time_ms < self.output_limit.get_available_at_ms(1).max(self.next_record_at_ms) {
            return None;
        }
        if governance.schedule.is_removal_delayed(membership, &governance.sanctions) {
            self.queue_record(replica, Record::RemovalRequest { epoch: governance.epoch });
        }
        let record = [self.is_complaint_turn, !self.is_complaint_turn].into_iter().find_map(|is_complaint| {
            self.is_complaint_turn = !is_complaint;
            if is_complaint {
                self.poll_complaint(now, governance, membership, replica, key)
            } else {
                self.poll_queues(now, governance, epochs, replica)
            }
        });
        let entry = record.map(|record| encode(&record).into()).or_else(|| self.ignored_entry.take())?;
        self.output_limit.consume_tokens(time_ms, 1);
        self.next_record_at_ms = time_ms.saturating_add(self.spacing_ms);
        Some(entry)
    }

    fn poll_complaint(
        &mut self,
        now: Now,
        governance: &Governance,
        membership: &Membership,
        accuser: ReplicaId,
        key: &SecretKey,
    ) -> Option<Record> {
        let time_ms = now.instant.0 / 1_000;
        let create_statement = |accused, observation: &Observation| {
            ComplaintStatement::new(
                governance.epoch,
                accuser,
                accused,
                observation.reason,
                observation.unix_ms,
            )
        };
        self.observations.retain(|&(accused, class), observation| {
            observation.retry.due_at_ms > time_ms
                || match governance.check_complaint(
                    membership,
                    &create_statement(accused, observation),
                    Some(now.unix_ms),
                ) {
                    Ok(()) => true,
                    // A rejoin of either member erases the tallied complaint, so the next epoch checks it again.
                    Err(RecordError::Redundant) if class != Class::Statistical => {
                        observation.retry.due_at_ms = TALLIED_DUE_AT_MS;
                        true
                    }
                    Err(_) => false,
                }
        });
        let (&(accused, _), observation) = (self.observations.iter_mut())
            .filter(|(_, observation)| observation.retry.due_at_ms <= time_ms)
            .min_by_key(|((_, class), observation)| (observation.retry.due_at_ms, *class))?;
        observation.retry.record_attempt(time_ms);
        Some(Record::Complaint(create_statement(accused, observation).sign_with(key, membership)))
    }

    /// Serves the sources in round-robin order.
    fn poll_queues(
        &mut self,
        now: Now,
        governance: &Governance,
        epochs: &EpochChain,
        replica: ReplicaId,
    ) -> Option<Record> {
        let time_ms = now.instant.0 / 1_000;
        let can_relay = time_ms >= self.relay_limit.get_available_at_ms(1);
        loop {
            let later_queues = self.queues.range((self.last_source.map_or(Unbounded, Excluded), Unbounded));
            let (source, index) = (later_queues.chain(&self.queues))
                .filter(|(source, _)| can_relay || **source == replica)
                .find_map(|(&source, queue)| {
                    Some((source, queue.iter().position(|queued| queued.retry.due_at_ms <= time_ms)?))
                })?;
            let queue = self.queues.get_mut(&source)?;
            let queued = &mut queue[index];
            let relevance = governance.check_relevance(epochs, &queued.record, Some(now.unix_ms));
            match relevance.and_then(|()| governance.verify_record(epochs, &queued.record)) {
                Ok(()) => {
                    queued.retry.record_attempt(time_ms);
                    self.last_source = Some(source);
                    self.relay_limit.consume_tokens(time_ms, u64::from(source != replica));
                    let record = queued.record.clone();
                    // Its author repeats a join request for as long as it needs one, each time with a newer block time.
                    if matches!(record, Record::Join(_)) {
                        queue.remove(index);
                        self.queues.retain(|_, queue| !queue.is_empty());
                    }
                    return Some(record);
                }
                // The local log has not reached the record's epoch yet.
                Err(RecordError::Evidence(EvidenceError::UnknownEpoch { .. })) => {
                    queued.retry.record_attempt(time_ms)
                }
                Err(_) if queue.len() == 1 => drop(self.queues.remove(&source)),
                Err(_) => drop(queue.remove(index)),
            }
        }
    }
}
