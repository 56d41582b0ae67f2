//! The [`Protocol`] of a hostile member.
//!
//! Invariant: outside the intervals of its strategies, the member sends what its replica sends.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use stockade_accountability::Governance;
use stockade_replica::{
    Admission, Input, Output, Precedence, Protocol, RecordRejection, Replica, ReplicaConfig, ReplicaStatus,
    wire::{Control, Frame, Status},
};
use stockade_types::{Channel, Instant, MemberSet, Message, Now, ReplicaId};

use super::{
    collusion::{Collusion, is_conflicting_vote},
    context::{Context, Delayed, FIRST_STRATEGY_REQUEST_ID, Outgoing},
    link::Link,
    plan::{AdversaryPlan, AdversaryResult},
    schedule::ScheduledStrategy,
    strategies::Strategy,
};

/// Active strategies run at least this often.
const STRATEGY_TICK: Duration = Duration::from_millis(10);

/// Receives the result when the [`Adversary`] is dropped.
pub type SharedResult = Rc<RefCell<AdversaryResult>>;

pub struct Adversary {
    context: Context,
    start_unix_ms: u64,
    strategies: Vec<ScheduledStrategy>,
    /// The index and the targets of each strategy whose interval contains the last wake-up.
    active: Vec<(usize, MemberSet)>,
    collusion: Collusion,
    led_block_count: u64,
    result: SharedResult,
}

impl Adversary {
    pub fn new(
        replica: Replica,
        config: &ReplicaConfig,
        plan: &AdversaryPlan,
        result: SharedResult,
    ) -> anyhow::Result<Self> {
        let context = Context {
            now: Now::default(),
            id: config.replica,
            key: config.key.clone(),
            replica,
            membership: config.epochs.get_newest().clone(),
            colluders: plan.colluders.iter().copied().chain([config.replica]).collect(),
            targets: MemberSet::EMPTY,
            position: Default::default(),
            final_tips: Default::default(),
            recent_block: None,
            rng: Xoshiro256PlusPlus::seed_from_u64(plan.seed << 8 | config.replica.to_index() as u64),
            links: Default::default(),
            outputs: Default::default(),
            delayed: Default::default(),
            next_number: 0,
        };
        Ok(Self {
            context,
            start_unix_ms: plan.start_unix_ms,
            strategies: plan
                .strategies
                .iter()
                .cloned()
                .map(ScheduledStrategy::new)
                .collect::<Result<_, _>>()?,
            active: Vec::new(),
            collusion: Collusion::default(),
            led_block_count: 0,
            result,
        })
    }

    /// Calls each active strategy until one returns `false`.
    fn apply_strategies(&mut self, mut call: impl FnMut(&mut dyn Strategy, &mut Context) -> bool) -> bool {
        self.active.iter().all(|&(index, targets)| {
            self.context.targets = targets;
            call(self.strategies[index].strategy.as_mut(), &mut self.context)
        })
    }

    fn update_active_strategies(&mut self) {
        let time_s = (self.context.now.unix_ms as f64 - self.start_unix_ms as f64) / 1e3;
        let active = self.strategies.iter_mut().enumerate().filter(|(_, entry)| entry.contains_time(time_s));
        self.active =
            active.map(|(index, entry)| (index, entry.update_targets(time_s, &self.context))).collect();
    }

    /// Returns `encoding` if the replica gets it.
    fn filter_frame(&mut self, peer: ReplicaId, encoding: Bytes) -> Option<Bytes> {
        let Ok(mut frame) = Frame::decode(encoding.clone()) else { return Some(encoding) };
        self.context.links.get_mut(&peer)?.record_incoming(&mut frame);
        if matches!(frame, Frame::Response { request_id: FIRST_STRATEGY_REQUEST_ID.., .. }) {
            self.apply_strategies(|strategy, _| {
                strategy.observe_response(encoding.len());
                true
            });
            return None;
        }
        if self.active.is_empty() {
            return Some(encoding);
        }
        let is_kept = !is_conflicting_vote(&frame)
            && self.apply_strategies(|strategy, context| strategy.filter_incoming(context, peer, &frame));
        is_kept.then_some(encoding)
    }

    fn send_frame(&mut self, peer: ReplicaId, channel: Channel, encoding: Bytes) {
        let mut frame = Frame::decode(encoding).expect("the replica encodes valid frames");
        let Some(link) = self.context.links.get_mut(&peer) else { return };
        link.record_outgoing(&mut frame);
        if let Frame::Control { body: Control::Status(status), .. } = &frame {
            self.context.position = status.position;
        }
        let mut outgoing = Outgoing { peer, channel, frame, delay: Duration::ZERO };
        self.apply_strategies(|strategy, _| {
            strategy.observe_outgoing(&outgoing);
            true
        });
        if !self.active.is_empty() && !self.context.colluders.contains(peer) {
            let votes = self.active.iter().all(|&(index, _)| self.strategies[index].plan.votes);
            if !self.collusion.edit_outgoing(&self.context, &mut outgoing, votes)
                || !self.apply_strategies(|strategy, context| strategy.edit_outgoing(context, &mut outgoing))
            {
                return;
            }
        }
        if let (Some(status), Some(link)) = (outgoing.get_status_mut(), self.context.links.get_mut(&peer)) {
            link.status = Status { votes: Vec::new(), batch: None, ..status.clone() };
        }
        self.context.send_frame(outgoing);
    }

    fn handle_output(&mut self, output: Output) {
        match &output {
            Output::Send { peer, channel, frame } => return self.send_frame(*peer, *channel, frame.clone()),
            Output::SetEpochs(epochs) => self.context.membership = epochs.get_newest().clone(),
            Output::Deliver(delivered) => {
                let (header, context) = (&delivered.block.header, &mut self.context);
                context.record_final_block(&delivered.block);
                let is_own = context.membership.get_leader(header.view) == context.id;
                self.led_block_count += u64::from(is_own && !self.active.is_empty());
            }
            _ => {}
        }
        if self.apply_strategies(|strategy, context| strategy.filter_output(context, &output)) {
            self.context.outputs.push_back(output);
        }
    }
}

impl Protocol for Adversary {
    fn handle_input(&mut self, now: Now, mut input: Input) {
        self.context.now = now;
        match &mut input {
            Input::Frame { peer, frame } => match self.filter_frame(*peer, frame.clone()) {
                Some(filtered) => *frame = filtered,
                None => return,
            },
            &mut Input::Connected { peer, .. } => {
                self.context.delayed.retain(|_, delayed| delayed.0 != peer);
                self.context.links.insert(peer, Link::new());
            }
            Input::Disconnected { peer } => _ = self.context.links.remove(peer),
            _ => {}
        }
        self.context.replica.handle_input(now, input);
    }

    fn submit_message(&mut self, now: Now, message: Message, precedence: Precedence) -> Admission {
        let mut admission = None;
        self.apply_strategies(|strategy, context| {
            admission = strategy.answer_submission(context);
            admission.is_none()
        });
        admission.unwrap_or_else(|| self.context.replica.submit_message(now, message, precedence))
    }

    fn submit_record(&mut self, now: Now, record: Bytes) -> Result<(), RecordRejection> {
        self.context.replica.submit_record(now, record)
    }

    fn make_progress(&mut self, now: Now) {
        self.context.now = now;
        self.update_active_strategies();
        self.apply_strategies(|strategy, context| {
            strategy.make_progress(context);
            true
        });
        while let Some(entry) =
            self.context.delayed.first_entry().filter(|entry| entry.key().0 <= now.instant)
        {
            match entry.remove().1 {
                Delayed::Frame(outgoing) => self.context.send_frame(*outgoing),
                Delayed::Output(output) => self.context.outputs.push_back(output),
            }
        }
        self.context.replica.make_progress(now);
        while let Some(output) = self.context.replica.poll_output() {
            self.handle_output(output);
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    fn get_deadline(&self) -> Instant {
        let tick = (!self.active.is_empty()).then(|| self.context.now.instant + STRATEGY_TICK);
        let release = self.context.delayed.first_key_value().map(|(key, _)| key.0);
        tick.into_iter().chain(release).fold(self.context.replica.get_deadline(), Instant::min)
    }

    fn get_governance(&self) -> &Arc<Governance> {
        self.context.replica.get_governance()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.context.replica.get_status(now)
    }
}

impl Drop for Adversary {
    fn drop(&mut self) {
        let mut result = self.result.borrow_mut();
        let mut counters = vec![
            ("led_block_count".to_owned(), self.led_block_count as f64),
            ("withheld_vote_count".to_owned(), self.collusion.withheld_vote_count as f64),
        ];
        for (index, entry) in self.strategies.iter().enumerate() {
            let achievement = entry.strategy.get_achievement();
            *result.execution_shares.entry(index).or_default() += achievement.execution_share;
            let prefix = format!("{index}.{}", entry.plan.name);
            counters.extend(
                achievement.counters.iter().map(|(name, value)| (format!("{prefix}.{name}"), *value)),
            );
        }
        for (name, value) in counters {
            *result.counters.entry(name).or_default() += value;
        }
    }
}
