//! Executes the decisions of the [`crate::signing_guard`]: becoming a voter or an observer, and rejoining.

use stockade_types::Channel;

use super::Replica;
use crate::{Role, outbox::Action, proposal_latency::ProposalLatencies, signing_guard::RoleStep};

impl Replica {
    pub(super) fn update_role(&mut self) {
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
                RoleStep::Vote(start) => {
                    tracing::debug!(start.incarnation, "became a voter");
                    self.group.role = Role::Voter;
                    self.own_lanes.start_writing(&self.group.to_context(), self.group.key.clone(), start);
                    self.orderer.record_lanes(start.incarnation, start.tips);
                    self.orderer.announce_view();
                    self.monitor.start_voting(self.group.now.instant);
                    self.collect_own_batches();
                }
                RoleStep::Observe => self.become_observer(),
                RoleStep::DiscardState => self.discard_signing_state(),
                RoleStep::RequestRejoin(nonce) => {
                    self.orderer.record_lane_restart(nonce);
                    self.outbox.push_action(Action::RejoinNonce(nonce));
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
            self.own_lanes.sealer.get_unsigned_sequence(),
        );
    }

    fn request_join(&mut self) {
        if !self.is_lagging()
            && let Some((carriers, request)) = self.join_sender.poll_request(&self.group, &self.orderer)
        {
            carriers.iter().for_each(|carrier| self.send_control(carrier, Channel::Control, &request));
        }
    }

    pub(super) fn discard_signing_state(&mut self) {
        tracing::warn!("the signing state is lost or stale; the replica stops signing until it has rejoined");
        let nonce = self.guard.discard_state();
        self.orderer.record_rejoin(nonce);
        self.outbox.push_action(Action::RejoinNonce(nonce));
        self.become_observer();
    }

    fn become_observer(&mut self) {
        self.group.role = Role::Observer;
        self.own_lanes.stop_writing(self.group.id);
        self.proposal_latencies = ProposalLatencies::default();
        self.statuses.stop_voting();
    }
}
