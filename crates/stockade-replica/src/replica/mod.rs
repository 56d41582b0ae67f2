//! The replica: it routes inputs to its components, runs their rules in order, and holds effects until they are synced.
//!
//! Inputs only record facts. [`Protocol::make_progress`] then derives every action from the current state, so a
//! lost, repeated or reordered frame needs no special handling. [`ingress`] routes frames, and [`log`] follows the
//! final blocks, snapshots and epochs.

mod filler;
mod ingress;
mod log;
mod reads;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use stockade_accountability::{Governance, Reporter};
use stockade_consensus::{
    BlockBody, Cause, LIMITED_BYTES_PER_S, LaneObservation, LeaderMonitor, OrderEvent, Orderer, PeerState,
    Signed, Vote, is_large_message,
};
use stockade_gossip::{FetchSpec, LaneCollector, Transmit, Urgency};
use stockade_sync::CatchUp;
use stockade_types::{
    Channel, Instant, LaneId, LogRecord, MemberSet, Message, Now, Proof, Reason, Record, ReplicaId, encode,
    is_bug_planted,
};

use crate::{
    Admission, Input, Output, Protocol, RecordRejection, ReplicaStatus, Role, UnreadyCause,
    durability::{Durability, Effect, Synced},
    group::Group,
    join_sender::JoinSender,
    lag::SkippedMembers,
    misbehavior::MisbehaviorDetector,
    overdue::OverdueBatches,
    own_lanes::{AdmissionControl, OwnLanes},
    proposal_latency::ProposalLatencies,
    read_barrier::ReadBarrier,
    read_lease::{ReadLease, has_signed_pending_recovery},
    readiness::Readiness,
    recoding::{relay_proposal, send_recoded_slices},
    signing_guard::{RoleStep, SigningGuard},
    statements::StatementTable,
    status_sender::{StatusContent, StatusSender},
    tuning::*,
    vote_monitor::VoteMonitor,
    wire::{Artifact, Control, Gossip},
};

/// One member of a group, as a deterministic state machine. See [`Protocol`] for the order of calls.
pub struct Replica {
    group: Group,
    ticked_at: Instant,
    /// Drained by the driver after each call of `make_progress`.
    outputs: VecDeque<Output>,
    durability: Durability,

    gossip: Gossip,
    statuses: StatusSender,
    own_lanes: OwnLanes,
    proposal_latencies: ProposalLatencies,
    collector: LaneCollector,
    overdue: OverdueBatches,

    orderer: Orderer,
    /// At most [`MAX_EARLY_BODIES`].
    early_bodies: VecDeque<BlockBody>,
    monitor: LeaderMonitor,
    catch_up: CatchUp,

    guard: SigningGuard,
    join_sender: JoinSender,
    readiness: Readiness,
    read_barrier: ReadBarrier,
    read_lease: ReadLease,
    vote_monitor: VoteMonitor,
    /// See [`PeerState::missing_voters`]. Updated at each tick.
    missing_voters: MemberSet,
    has_service_outage: bool,
    skipped_members: SkippedMembers,
    statements: StatementTable,
    misbehavior_detector: MisbehaviorDetector,
    reporter: Reporter,
}

impl Replica {
    fn get_leader(&self) -> ReplicaId {
        self.orderer.get_leader(&self.group.membership)
    }

    fn is_lagging(&self) -> bool {
        self.catch_up.is_lagging(&self.group.to_catch_up_context(&self.orderer))
    }

    fn is_lane_limited(&self) -> bool {
        self.group.to_context().limited_members.contains(self.group.id)
    }

    /// Returns whether the own lanes are limited, and would hold more than a second of their share with `message`.
    fn exceeds_lane_limit(&self, message: &Message) -> bool {
        self.is_lane_limited() && {
            let [main_bytes, _] =
                self.own_lanes.sealer.get_unordered_bytes(&self.group.to_context(), &self.orderer);
            main_bytes + message.get_encoding().len() as u64 > LIMITED_BYTES_PER_S
        }
    }

    fn get_unready_cause(&self, now: Now) -> Option<UnreadyCause> {
        self.readiness.get_unready_cause(&self.group, now.instant)
    }

    fn send_control(&mut self, peer: ReplicaId, channel: Channel, body: &Control) {
        self.gossip.send_control(self.group.now.instant, peer, channel, body);
    }

    /// An observation alone never disconnects a member. It lowers the member's quota and rank here, and the sanction
    /// follows from the log.
    fn report_member(&mut self, member: ReplicaId, reason: Reason) {
        tracing::debug!(%member, ?reason, "reported a member");
        if reason.get_class() == stockade_types::Class::Blamable {
            if self.group.violators.insert(member) {
                tracing::warn!(%member, ?reason, "a member violated the protocol");
                self.collector.reset_member(member);
            }
            let is_due = self.misbehavior_detector.record_violation(self.group.now.instant, member);
            self.outputs.extend(is_due.then_some(Output::Throttle { peer: member }));
        }
        self.reporter.report_misbehavior(self.get_record_time(), member, reason);
    }

    /// Returns the time for complaints. They expire by block time, which can be ahead of the clock.
    fn get_record_time(&self) -> Now {
        let block_time_ms = self.orderer.get_ledger().get_head().timestamp_ms;
        Now { unix_ms: self.group.now.unix_ms.max(block_time_ms), ..self.group.now }
    }

    fn file_proofs(&mut self, proofs: impl IntoIterator<Item = Proof>) {
        for proof in proofs {
            if self.group.proven_faulty.insert(proof.get_culprit()) {
                self.reporter.queue_record(self.group.id, Record::Proof(proof));
                // A proven-faulty leader is suspected at once.
                self.ticked_at = Instant::default();
            }
        }
    }

    fn admit_record(&mut self, source: ReplicaId, encoding: &[u8]) -> Result<(), RecordRejection> {
        if self.group.role != Role::Voter {
            return Err(RecordRejection(format!("replica {} is not a voter", self.group.id)));
        }
        let record = Record::decode(encoding).map_err(|error| RecordRejection(error.to_string()))?;
        (self.group.governance.check_record(&self.group.delivered_epochs, &record))
            .map_err(|error| RecordRejection(error.to_string()))?;
        self.reporter.queue_record(source, record);
        Ok(())
    }

    /// Runs the rules that scan all peers.
    fn run_tick(&mut self) {
        let (now, group) = (self.group.now, &mut self.group);
        self.ticked_at = now.instant;
        let needed_relays =
            self.gossip.take_needed_relays().without(self.orderer.get_leader(&group.membership));
        group.timing.record_needed_relays(now.instant, &group.peers, needed_relays);
        group.timing.update_estimates(now.instant, &group.peers, group.membership.thresholds);
        group.clock.record_block_time(now, self.orderer.get_base_timestamp_ms());
        group.clock.update_bounds(now, &group.peers, group.membership.thresholds);
        self.catch_up.run_tick(&self.group.to_catch_up_context(&self.orderer));
        self.handle_catch_up_events();
        let (group_space, is_lagging) = (self.catch_up.get_group_space(), self.is_lagging());
        let Group { id, membership, space_limit, .. } = &mut self.group;
        space_limit.update_limits(now.instant, (*id, membership), &self.orderer, group_space, is_lagging);
        if self.group.learners != self.group.list_learners() {
            self.update_linked_members();
        }
        self.update_role();
        self.gossip
            .set_lagging(self.skipped_members.update_members(&self.group, self.orderer.get_final_height()));
        self.watch_leader();
        self.watch_votes();
        // What a replica misses while it suspects the leader may be the leader's doing.
        let can_observe = self.get_unready_cause(now).is_none()
            && !self.readiness.may_be_skipped(now.instant)
            && self.monitor.get_suspicion().cause.is_none();
        for (member, reason) in
            self.misbehavior_detector.watch_members(&self.group, &self.orderer, &self.gossip, can_observe)
        {
            self.report_member(member, reason);
        }
        if !self.may_lead_soon() {
            self.collector.clear_lanes();
        }
        self.reporter.set_spacing(self.group.timing.round_trip.max(MIN_RECORD_SPACING).as_millis() as u64);
    }

    fn watch_votes(&mut self) {
        let now = self.group.now;
        let is_live = matches!(self.get_unready_cause(now), None | Some(UnreadyCause::Draining));
        self.vote_monitor.record_final_height(now.instant, self.orderer.get_final_height(), is_live);
        let missing_voters = self.build_peer_statuses(now).filter(|peer| !peer.is_voting());
        self.missing_voters = missing_voters.map(|peer| peer.replica).collect();
    }

    /// Owners may reach the next view or epoch, and send their batches, just before its leader does.
    fn may_lead_soon(&self) -> bool {
        self.get_leader() == self.group.id
            || self.orderer.get_next_view() > self.orderer.get_view()
            || self
                .group
                .governance
                .get_pending_epoch()
                .is_some_and(|epoch| epoch.leader_order.first() == Some(&self.group.id))
    }

    fn get_lane_observation(&self) -> LaneObservation {
        // A correct leader makes limited lanes wait, so their delays say nothing about it.
        let observation = match self.is_lane_limited() {
            true => LaneObservation::default(),
            false => self.own_lanes.get_observation(&self.group.to_context(), &self.orderer),
        };
        LaneObservation {
            is_current: !self.is_lagging(),
            proven_faulty: self.group.proven_faulty,
            ..observation
        }
    }

    fn watch_leader(&mut self) {
        if self.group.is_in_newest_epoch(&self.orderer) {
            let context = self.group.to_context();
            self.own_lanes.forwarder.relay_backlog(&context, &self.orderer, &mut self.gossip);
            let (relayed_at, observation) = (
                self.overdue.relay_batches(&context, &self.orderer, &mut self.gossip),
                self.get_lane_observation(),
            );
            let omitted_since = relayed_at.into_iter().chain(observation.omitted_since).min();
            self.monitor.watch_leader(
                &context,
                &self.orderer,
                &LaneObservation { omitted_since, ..observation },
            );
        }
    }

    fn update_role(&mut self) {
        let departing = self.group.is_own_learner().then(|| self.group.governance.get_departing_members());
        self.catch_up.set_departing_members(departing.unwrap_or_default());
        if self.group.is_in_newest_epoch(&self.orderer) {
            let has_lane_gap = self.readiness.get_barrier_sequence().is_some()
                && self.own_lanes.sealer.has_gap(
                    &self.group.to_context(),
                    &self.orderer,
                    &self.own_lanes.forwarder,
                );
            match self.guard.choose_step(&self.group, &self.orderer, self.is_lagging(), has_lane_gap) {
                RoleStep::Keep => {}
                RoleStep::Confirm(peers, query) => {
                    self.group.role = Role::Recovering;
                    peers.iter().for_each(|peer| self.send_repeated(peer, &query));
                }
                RoleStep::Query(peers, query) => {
                    peers.iter().for_each(|peer| self.send_repeated(peer, &query))
                }
                RoleStep::Vote { incarnation, tips } => {
                    tracing::debug!(incarnation, "became a voter");
                    self.group.role = Role::Voter;
                    self.own_lanes.start_writing(
                        &self.group.to_context(),
                        self.group.key.clone(),
                        incarnation,
                        self.guard.get_start_id(),
                        tips,
                    );
                    self.orderer.record_lanes(incarnation, tips);
                    self.orderer.announce_view();
                    self.monitor.start_grace(self.group.now.instant);
                    self.collect_own_batches();
                }
                RoleStep::Observe => self.become_observer(),
                RoleStep::DiscardState => self.discard_signing_state(),
                RoleStep::RequestRejoin(nonce) => {
                    self.orderer.record_lane_restart(nonce);
                    self.durability.push_effect(Effect::RejoinNonce(nonce));
                }
            }
            self.request_join();
        } else if !self.group.known_epochs.get_newest().members.contains(self.group.id) {
            self.become_observer();
            if !self.is_lagging() && self.group.is_own_learner() {
                // The disk is from an earlier membership of this id, so its incarnation has ended.
                if self.orderer.get_signing_state().incarnation.is_some() {
                    self.discard_signing_state();
                }
                if self.catch_up.has_retained_history() {
                    self.request_join();
                }
            }
        }
        self.readiness.update_barrier(
            &self.group,
            self.orderer.get_final_height(),
            self.catch_up.get_group_height(),
            self.own_lanes.sealer.get_signed_tips().map(|tips| tips[0].sequence),
        );
    }

    fn request_join(&mut self) {
        if !self.is_lagging()
            && let Some((carriers, request)) = self.join_sender.poll_request(&self.group, &self.orderer)
        {
            carriers.iter().for_each(|carrier| self.send_control(carrier, Channel::Control, &request));
        }
    }

    fn discard_signing_state(&mut self) {
        tracing::warn!("the signing state is lost or stale; the replica stops signing until it has rejoined");
        let nonce = self.guard.discard_state();
        self.orderer.record_rejoin(nonce);
        self.durability.push_effect(Effect::RejoinNonce(nonce));
        self.become_observer();
    }

    fn become_observer(&mut self) {
        self.group.role = Role::Observer;
        self.own_lanes.stop_writing(self.group.id);
        self.proposal_latencies = ProposalLatencies::default();
        self.statuses.stop_voting();
    }

    /// Sends a frame that is repeated until `peer` reacts. With `f` members silent each one is needed, so it has parity.
    fn send_repeated(&mut self, peer: ReplicaId, body: &Control) {
        if self.statuses.take_repeat_turn(&self.group.to_context(), peer) {
            self.send_control(peer, Channel::Protected, body);
        }
    }

    fn seal_batches(&mut self) {
        let (barrier_sequence, group) = (self.choose_barrier_sequence(), &self.group);
        let record_time = self.get_record_time();
        let may_seal_record = self.ticked_at == group.now.instant && barrier_sequence.is_some();
        let poll_record = || {
            may_seal_record.then(|| {
                self.reporter.poll_record(
                    record_time,
                    &group.governance,
                    &group.delivered_epochs,
                    group.id,
                    &group.key,
                )
            })?
        };
        let batches = self.own_lanes.sealer.seal_batches(
            &group.to_context(),
            &self.orderer,
            &mut self.own_lanes.forwarder,
            barrier_sequence,
            poll_record,
        );
        if let Some((batch, tips)) = batches.first().zip(self.own_lanes.sealer.get_signed_tips()) {
            self.orderer.record_lanes(batch.header.incarnation, tips);
        }
        for batch in batches {
            self.proposal_latencies.record_sealed_batch(&batch);
            self.guard.record_sealed_batch(&self.orderer, batch.to_tip());
            self.read_barrier.record_sealed_batch(self.group.now.instant, batch.to_tip());
            self.outputs.push_back(Output::Append(LogRecord::Batch(batch.clone())));
            // The leader may propose its own batch at once, because the proposal waits for the same sync or a later one.
            self.collect_own_batch(batch.clone());
            self.durability.push_effect(Effect::OwnBatch(batch));
        }
    }

    fn collect_own_batch(&mut self, batch: Arc<stockade_types::Batch>) {
        if self.get_leader() == self.group.id {
            let lane = batch.header.lane;
            self.collector.insert_batch(
                batch,
                self.orderer.get_proposed_tip(lane),
                self.group.membership.epoch.parameters.get_window_bytes(lane),
            );
        }
    }

    /// Passes every unordered own batch to the collector, if this replica has just become the leader.
    fn collect_own_batches(&mut self) {
        let tips = LaneId::both_of(self.group.id).map(|lane| self.orderer.get_final_tip(lane));
        let batches: Vec<_> = tips
            .into_iter()
            .flat_map(|tip| self.own_lanes.forwarder.get_batches_after(tip))
            .cloned()
            .collect();
        batches.into_iter().for_each(|batch| self.collect_own_batch(batch));
    }

    fn order_blocks(&mut self) {
        while let Some((_, body)) = self.gossip.poll_body(self.group.now.instant) {
            BlockBody::decode(body).into_iter().for_each(|body| self.handle_body(body));
        }
        self.finish_closed_epoch();
        if !self.group.is_in_newest_epoch(&self.orderer) {
            return;
        }
        self.orderer.make_progress(&self.group.to_context(), self.monitor.get_suspicion());
        self.handle_order_events();
        send_recoded_slices(&self.group.to_context(), &mut self.orderer, &mut self.gossip);
        if self.deliver_certified_blocks() {
            // A final block can admit a deferred proposal, or start an epoch.
            self.orderer.make_progress(&self.group.to_context(), self.monitor.get_suspicion());
            self.handle_order_events();
        }
        if self.guard.may_propose(&self.group, &self.orderer) {
            self.orderer.propose_block(
                &self.group.to_context(),
                |tip| self.overdue.get_chain(tip),
                |tip| self.collector.get_chain(tip),
            );
        }
        self.handle_order_events();
    }

    fn handle_body(&mut self, body: BlockBody) {
        let position = (self.group.membership.epoch.number, self.orderer.get_view());
        if (body.proposal.header.epoch, body.proposal.view) > position
            || self.orderer.is_awaiting_proposal(&body)
        {
            if self.early_bodies.len() == MAX_EARLY_BODIES {
                self.early_bodies.pop_front();
            }
            self.early_bodies.push_back(body);
        } else if self.group.is_in_newest_epoch(&self.orderer) {
            self.orderer.handle_body(&self.group.to_context(), body);
        }
    }

    fn handle_early_bodies(&mut self) {
        std::mem::take(&mut self.early_bodies).into_iter().for_each(|body| self.handle_body(body));
    }

    fn handle_order_events(&mut self) {
        while let Some(event) = self.orderer.poll_event() {
            let now = self.group.now.instant;
            match event {
                OrderEvent::Append(record) => self.outputs.push_back(Output::Append(record)),
                OrderEvent::Signed { epoch, view, mut statement } => {
                    let body =
                        if let Signed::Proposal(_, body) = &mut statement { body.take() } else { None };
                    let coded_body = body.and_then(|body| self.gossip.encode_body(encode(&body)));
                    self.durability.push_effect(Effect::Statement { epoch, view, statement, coded_body });
                }
                OrderEvent::Blame(member, reason) => self.report_member(member, reason),
                OrderEvent::Proof(proof) => self.file_proofs([proof]),
                OrderEvent::Proposed(proposal) => {
                    let own_tip = self.orderer.get_proposed_tip(LaneId::main_of(self.group.id));
                    self.proposal_latencies.record_proposed_sequence(now, own_tip.sequence);
                    self.statements.record_vote(
                        self.get_leader(),
                        proposal.header.epoch,
                        proposal.view,
                        Vote::from_proposal(&proposal),
                    );
                    let (context, observation) = (self.group.to_context(), self.get_lane_observation());
                    self.own_lanes.record_proposed_block(
                        &context,
                        &self.orderer,
                        &mut self.gossip,
                        self.monitor.get_fair_round(&context),
                    );
                    self.monitor.measure_delays(&context, &self.orderer, &observation);
                    relay_proposal(&context, &self.orderer, &mut self.gossip, &proposal);
                    let proofs = self.misbehavior_detector.compare_tips(
                        &self.group,
                        &self.orderer,
                        &mut self.gossip,
                        &proposal,
                    );
                    self.file_proofs(proofs);
                }
                OrderEvent::Certified { height } => {
                    self.group.timing.record_certified_block(now, height);
                    self.monitor.record_progress(now);
                }
                OrderEvent::Held(block_age) => self.monitor.record_body(block_age),
                OrderEvent::LeftView { view } => {
                    let cause = self.monitor.get_suspicion().cause;
                    // A view ends only with a quorum's votes, so no peer can raise the rate of this line.
                    tracing::info!(
                        view,
                        leader = %self.group.membership.get_leader(view),
                        cause = cause.map_or("other members suspected the leader".into(), |cause| cause.to_string()),
                        "left view"
                    );
                    if matches!(cause, Some(Cause::SlowTurnaround | Cause::OmittedLane)) {
                        self.own_lanes.sealer.reset_cadence();
                    }
                    self.monitor.record_view_end(&self.group.to_context(), view);
                    self.start_view();
                }
            }
        }
    }

    /// Resets what the components keep per view.
    fn start_view(&mut self) {
        self.gossip.set_leader(self.get_leader());
        self.monitor.start_view(self.group.now.instant);
        self.statuses.start_view();
        self.own_lanes.start_view(self.group.now.instant);
        self.overdue.clear_batches();
        self.collect_own_batches();
        self.handle_early_bodies();
        // The new view's rules have not run yet.
        self.group.request_wake_up(Some(self.group.now.instant));
    }

    fn publish_effect(&mut self, effect: Synced<Effect>) {
        if let Some(batch) =
            effect.select_part(|effect| if let Effect::OwnBatch(batch) = effect { Some(batch) } else { None })
            && self.own_lanes.publish_batch(self.group.now.instant, &batch)
        {
            self.statuses.push_batch(&batch);
            self.collect_own_batch(Arc::clone(&batch));
            if !batch.header.lane.is_bulk() && !self.is_lane_limited() {
                self.monitor.record_batch(self.group.now.instant, batch.header.sequence);
            }
        }
        if let Effect::RejoinNonce(nonce) = *effect {
            self.join_sender.record_synced_nonce(nonce);
        }
        let Effect::Statement { epoch, view, statement, coded_body } = &*effect else { return };
        if self.group.role != Role::Voter
            || !self.orderer.publish_statement(self.group.id, (*epoch, *view), statement)
        {
            return;
        }
        if let Some(vote) =
            effect.select_part(|_| if let Signed::Vote(vote) = statement { Some(*vote) } else { None })
        {
            self.statuses.push_vote(vote);
        }
        if let Signed::Proposal(proposal, _) = statement {
            let proposal = Control::Proposal(proposal.clone());
            self.group
                .peers
                .members
                .iter()
                .for_each(|peer| self.send_control(peer, Channel::Protected, &proposal));
            coded_body.iter().for_each(|coded_body| self.gossip.disperse_body(coded_body));
        }
    }

    fn request_artifacts(&mut self) {
        let (now, members) = (self.group.now.instant, self.group.peers.members);
        let catch_up_needs = self.catch_up.collect_needs(&self.group.to_catch_up_context(&self.orderer));
        self.handle_catch_up_events();
        let is_live = !self.catch_up.is_catching_up() && self.group.is_in_newest_epoch(&self.orderer);
        let block_needs =
            if is_live { self.orderer.collect_needs(&self.group.to_context()) } else { Vec::new() };
        let block_needs = block_needs.into_iter().map(|need| {
            let (holders, fallback) = (need.holders & members, members - need.holders);
            (
                Artifact::Block(need.artifact),
                FetchSpec {
                    holders,
                    fallback,
                    urgency: Urgency::Blocking,
                    expected_bytes: need.expected_bytes,
                },
            )
        });
        let needs = block_needs
            .chain(catch_up_needs.into_iter().map(|(request, spec)| (Artifact::CatchUp(request), spec)));
        self.gossip.request_artifacts(now, needs.collect(), self.group.to_context().ineligible_members);
        self.group.request_wake_up(self.gossip.get_request_deadline());
        self.send_catch_up_frames();
    }

    /// Sends the report to the leader, or the view's start to the voters, until they show that they have started.
    fn send_view_frames(&mut self) {
        let (leader, view) =
            (self.get_leader(), (self.group.membership.epoch.number, self.orderer.get_view()));
        if leader != self.group.id {
            return self
                .orderer
                .get_report()
                .cloned()
                .into_iter()
                .for_each(|report| self.send_repeated(leader, &Control::Report(report)));
        }
        let Some(new_view) = self.orderer.get_new_view().cloned().map(Control::NewView) else { return };
        let unstarted = self.group.peers.select_members(|peer| {
            peer.position.epoch == view.0 && (peer.position.view, peer.position.has_anchor) < (view.1, true)
        });
        unstarted.iter().for_each(|peer| self.send_repeated(peer, &new_view));
    }

    fn send_statuses(&mut self) {
        let (group, orderer, suspicion) = (&self.group, &self.orderer, self.monitor.get_suspicion());
        let is_live = group.is_in_newest_epoch(orderer);
        let position = PeerState {
            epoch: group.membership.epoch.number,
            view: if is_live { orderer.get_view() } else { 0 },
            height: orderer.get_final_height(),
            clock_ms: group.now.unix_ms,
            is_voter: group.role == Role::Voter,
            is_draining: group.is_draining,
            has_anchor: orderer.has_anchor(),
            has_retained_history: self.catch_up.has_retained_history(),
            is_starved: orderer.is_starved(),
            is_limiting: orderer.is_limiting(&group.to_context()),
            next_view: orderer.get_next_view(),
            suspected_until: suspicion.until_view,
            suspicion_kind: suspicion.get_kind(),
            missing_voters: self.missing_voters,
            has_service_outage: self.has_service_outage,
            last_recovery: self.get_last_recovery(),
            ..group.timing.to_position()
        };
        if !is_live {
            // The receiver verifies votes for the position's view.
            self.statuses.start_view();
        }
        let content = StatusContent {
            position,
            forwarded_count: self.gossip.get_symbol_count(group.id) as u16,
            may_echo: !has_signed_pending_recovery(orderer.get_signing_state(), &group.known_epochs),
            is_leader: is_live && self.get_leader() == group.id,
            block_interval: orderer
                .has_unfinalized_blocks()
                .then(|| orderer.get_paced_interval(&group.to_context())),
            final_sequences: LaneId::both_of(group.id).map(|lane| orderer.get_final_tip(lane).sequence),
        };
        let acknowledge_batches = |peer| {
            LaneId::both_of(peer)
                .map(|lane| self.collector.acknowledge_batches(orderer.get_proposed_tip(lane)))
        };
        let context = group.to_context();
        let has_updates = self.statuses.send_statuses(
            &context,
            &mut self.gossip,
            group.linked_members,
            content,
            acknowledge_batches,
        );
        if self
            .gossip
            .get_forwarding_deadline()
            .is_some_and(|deadline| has_updates || context.poll_deadline(deadline))
        {
            self.gossip.forward_slices();
        }
    }
}

impl Protocol for Replica {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.group.now = now;
        match input {
            Input::Connected { peer, public_key } => {
                self.replace_link(peer, self.group.linked_keys.contains(&(peer, public_key)))
            }
            Input::Disconnected { peer } => self.replace_link(peer, false),
            Input::RoundTrip { peer, round_trip } => {
                self.group.peers.set_round_trip(peer, round_trip, self.group.membership.thresholds);
                self.gossip.set_round_trip(peer, self.group.peers[peer].round_trip);
            }
            Input::Frame { peer, frame } => self.handle_frame(peer, frame),
            Input::Backlog(duration) => {
                self.group.timing.record_delay(now.instant, duration.min(MAX_BACKLOG_DELAY))
            }
            Input::CpuWait(waiting_share) => self.group.timing.pace.record_cpu_wait(waiting_share),
            Input::Synced { token } => {
                let Some((requested_at, effects)) = self.durability.finish_sync(token) else { return };
                self.group.timing.record_delay(now.instant, now.instant - requested_at);
                effects.into_iter().for_each(|effect| self.publish_effect(effect));
            }
            Input::GroupFile(epochs) => {
                self.catch_up.extend_epochs(&self.group.to_catch_up_context(&self.orderer), &epochs);
                self.handle_catch_up_events();
            }
            Input::Storage(input) => {
                self.catch_up.handle_storage_input(&self.group.to_catch_up_context(&self.orderer), input);
                self.handle_catch_up_events();
            }
            Input::Service(input) => {
                self.catch_up.handle_input(&self.group.to_catch_up_context(&self.orderer), input);
                self.handle_catch_up_events();
            }
            Input::InadmissibleMessage { member, epoch, timestamp_ms } => {
                if self.group.membership.check_incarnation(member, epoch).is_ok() {
                    let observed_at = Now { unix_ms: timestamp_ms, ..now };
                    self.reporter.report_misbehavior(observed_at, member, Reason::InadmissibleMessages);
                }
            }
            Input::ServiceOutage(has_outage) => self.has_service_outage = has_outage,
            Input::ReadBarrier { token } => self.read_barrier.record_request(token),
            Input::Drain(is_draining) => self.group.is_draining = is_draining,
            Input::SpaceLow(is_space_low) => {
                self.own_lanes.admission.set_space_low(is_space_low);
                self.catch_up.set_space_low(is_space_low);
            }
        }
    }

    fn submit_message(&mut self, now: Now, message: Message) -> Admission {
        self.group.now = now;
        let (is_ready, is_large) = (self.get_unready_cause(now).is_none(), is_large_message(&message));
        let has_capacity = !self.exceeds_lane_limit(&message) && !self.group.space_limit.is_space_low();
        match self.own_lanes.admission.admit_message(
            &self.group.to_context(),
            &self.orderer,
            &mut self.own_lanes.sealer,
            is_ready && has_capacity && !self.readiness.is_stalled(now.instant),
            message,
        ) {
            Admission::Unavailable if is_ready && !has_capacity => {
                Admission::Busy { retry_after: Duration::from_secs(1) }
            }
            Admission::Admitted if !is_large && self.own_lanes.sealer.has_unsealed_messages() => {
                self.proposal_latencies.record_admission(now.instant);
                Admission::Admitted
            }
            admission => admission,
        }
    }

    fn find_refusal(&self, now: Now, message: &Message) -> Option<Admission> {
        AdmissionControl::find_final_admission(&self.orderer, message)
            .or_else(|| self.get_unready_cause(now).map(|_| Admission::Unavailable))
    }

    fn submit_record(&mut self, now: Now, record: Bytes) -> Result<(), RecordRejection> {
        self.group.now = now;
        self.admit_record(self.group.id, &record)
    }

    fn make_progress(&mut self, now: Now) {
        self.group.now = now;
        let lateness = now.instant - self.group.deadline.replace(now.instant + MAX_TICK_INTERVAL);
        self.group.timing.record_delay(now.instant, lateness);
        if now.instant - self.ticked_at >= MIN_TICK_INTERVAL {
            self.run_tick();
        } else if self.monitor.get_deadline().is_some_and(|deadline| deadline <= now.instant) {
            self.watch_leader();
        }
        self.deliver_fetched_blocks();
        self.seal_batches();
        self.orderer.supply_anchor_batches(|lane, sequence| {
            if lane.get_owner() == self.group.id {
                self.own_lanes.forwarder.get_batch(lane, sequence)
            } else {
                self.collector.get_batch(lane, sequence)
            }
        });
        self.order_blocks();
        let final_sequence = self.orderer.get_final_tip(LaneId::main_of(self.group.id)).sequence;
        self.readiness.record_progress(final_sequence, self.catch_up.has_retained_history());
        self.request_artifacts();
        self.handle_order_events();
        if let Some(token) = self.durability.start_sync(now.instant) {
            let signing_state =
                self.orderer.take_changed_state().filter(|_| !is_bug_planted("unsaved_signing_state"));
            self.outputs.push_back(Output::Sync { token, signing_state });
            if is_bug_planted("publish_before_sync") {
                self.handle_input(now, Input::Synced { token });
            }
        }
        if self.group.is_in_newest_epoch(&self.orderer) {
            self.send_view_frames();
        }
        let resend_deadline = (!self.overdue.is_waiting_for_credit())
            .then(|| {
                self.own_lanes.forwarder.send_batches(
                    &self.group.to_context(),
                    &self.orderer,
                    &mut self.gossip,
                )
            })
            .flatten();
        self.send_statuses();
        self.group.request_wake_up(resend_deadline);
        self.group.request_wake_up(self.monitor.get_deadline().filter(|&deadline| deadline > now.instant));
    }

    fn run_snapshot_transfer(&mut self, now: Now) {
        self.transfer_snapshots(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        let to_output = |Transmit { peer, channel, frame }| Output::Send { peer, channel, frame };
        self.outputs
            .pop_front()
            .or_else(|| self.own_lanes.sealer.poll_dropped_messages())
            .or_else(|| self.gossip.poll_transmit().map(to_output))
    }

    fn create_dial_notice(&self) -> Option<Vec<u8>> {
        self.catch_up.create_dial_notice(&self.group.to_catch_up_context(&self.orderer))
    }

    fn handle_notice(&mut self, notice: &[u8]) -> Option<Vec<u8>> {
        self.catch_up.handle_notice(&self.group.to_catch_up_context(&self.orderer), notice)
    }

    fn get_deadline(&self) -> Instant {
        self.group.deadline.get()
    }

    fn has_unsealed_messages(&self) -> bool {
        self.own_lanes.sealer.has_unsealed_messages()
    }

    fn take_proposal_latencies(&mut self) -> Vec<Duration> {
        self.proposal_latencies.take_latencies()
    }

    fn get_governance(&self) -> &Arc<Governance> {
        &self.group.governance
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.build_status(now)
    }
}
