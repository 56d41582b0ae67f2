//! The view change: from suspicions to leave votes, and from reports to the start of the next view.
//!
//! Invariant: a replica enters a view only after a quorum voted to leave the views below it. Leave votes are
//! irrevocable, synced and part of every status, and `f + 1` of them make a replica add its own. So once one honest
//! replica enters a view, all do, even if the attackers then go silent.

use std::sync::Arc;

use stockade_consensus::{NewView, Report, ReportCollector, select_largest};
use stockade_types::{Reason, ReplicaId};

use super::{Replica, durability::Effect, ingress::Verdict};
use crate::{Role, pipeline::CommitVote, wire::Control};

#[derive(Debug, Default)]
pub(super) struct ViewState {
    /// The synced value of the voter's next view.
    pub published_next_view: u64,
    /// Whether a suspicion or a leave vote changed since the rules last ran.
    pub has_news: bool,
    /// The height from which the current view continues.
    pub base_height: u64,
    collector: ReportCollector,
    /// The replica's synced report for the current view.
    report: Option<Report>,
    /// The start of the current view, if this replica leads it.
    new_view: Option<Arc<NewView>>,
}

impl Replica {
    pub(super) fn advance_view(&mut self) {
        if std::mem::take(&mut self.views.has_news) {
            self.count_leave_votes();
        }
        let is_unstarted = self.voter.get_anchor(self.get_final_block()).is_none();
        if is_unstarted && self.get_leader() == self.id && self.role == Role::Voter {
            self.start_own_view();
        }
    }

    fn count_leave_votes(&mut self) {
        let (epoch, thresholds) = (self.membership.epoch.number, self.membership.thresholds);
        let others = self.get_other_members().iter().map(|member| self.get_peer(member).position);
        let positions: Vec<_> = others
            .chain([self.get_position()])
            .filter(|position| position.epoch == epoch && position.is_voter)
            .collect();
        let next_views = || positions.iter().map(|position| position.next_view);
        let suspicions = positions.iter().map(|position| position.suspected_until.max(position.next_view));
        let next_view = select_largest(suspicions, thresholds.quorum)
            .max(select_largest(next_views(), thresholds.one_honest));
        if let Some(next_view) =
            next_view.filter(|&view| self.role == Role::Voter && view > self.voter.get_next_view())
        {
            self.voter.vote_to_leave(next_view);
            self.run_after_sync(Effect::Leave(next_view));
        }
        self.enter_view(select_largest(next_views(), thresholds.quorum).unwrap_or(0));
    }

    pub(super) fn publish_leave(&mut self, next_view: u64) {
        self.views.published_next_view = self.views.published_next_view.max(next_view);
        self.views.has_news = true;
        self.outbox.mark_urgent();
    }

    pub(super) fn enter_view(&mut self, view: u64) {
        let previous_leader = self.get_leader();
        if self.voter.enter_view(view) {
            tracing::debug!(view, cause = ?self.suspicion.cause, "entered a view");
            self.record_view_end(previous_leader);
            self.reset_view_state();
            self.announce_view();
        }
    }

    /// Drops everything that belongs to the previous view.
    pub(super) fn reset_view_state(&mut self) {
        self.votes.enter_view(self.voter.get_view());
        self.outbox.clear_votes();
        self.outbox.mark_urgent();
        self.pipeline.blocks.iter_mut().for_each(|block| block.commit_vote = CommitVote::Unsigned);
        self.views.base_height =
            self.voter.get_anchor(self.get_final_block()).map_or(0, |anchor| anchor.height);
        (self.views.report, self.views.new_view, self.views.has_news) = (None, None, true);
        self.peers.iter_mut().filter_map(|peer| peer.link.as_mut()).for_each(|link| link.repeated_at = None);
        self.suspicion.start_view(self.now.instant);
    }

    /// Publishes what the signing state says about the current view: after entering it, and after a restart.
    pub(super) fn announce_view(&mut self) {
        if self.role != Role::Voter {
            return;
        }
        self.run_after_sync(Effect::Leave(self.voter.get_next_view()));
        if let Some(report) = self.voter.sign_report() {
            self.run_after_sync(Effect::Report(report));
        }
        if let Some(vote) = self.voter.repeat_last_prepare() {
            self.run_after_sync(Effect::Vote(vote));
        }
    }

    pub(super) fn publish_report(&mut self, report: Report) {
        self.views.collector.insert_report(self.id, report.clone());
        self.views.report = Some(report);
        self.repeat_view_start();
    }

    /// Sends the report to the leader, or the view's start to the voters, until they show that they have started.
    pub(super) fn repeat_view_start(&mut self) {
        let (position, leader) = (self.get_position(), self.get_leader());
        if let Some(report) = self.views.report.clone().filter(|_| !position.has_anchor)
            && self.take_repeat_turn(leader)
        {
            self.send_control(leader, Control::Report(report));
        }
        if let Some(new_view) = self.views.new_view.clone() {
            let unstarted = self.select_members(|peer| {
                peer.position.epoch == position.epoch
                    && (peer.position.view, peer.position.has_anchor) < (position.view, true)
            });
            for peer in unstarted.iter() {
                if self.take_repeat_turn(peer) {
                    self.send_control(peer, Control::NewView(new_view.clone()));
                }
            }
        }
    }

    pub(super) fn handle_report(&mut self, peer: ReplicaId, report: Report) {
        let signature_count = report.prepared.as_ref().map_or(0, |certificate| certificate.signatures.len());
        if self.is_current_member(peer, report.epoch)
            && report.view >= self.voter.get_view()
            && signature_count <= self.membership.thresholds.member_count
            && self.charge_consensus_checks(peer, 1 + signature_count / 2)
        {
            self.views.collector.insert_report(peer, report);
        }
    }

    fn start_own_view(&mut self) {
        let mut forgers = Vec::new();
        let new_view =
            self.views.collector.form_new_view(self.voter.get_view(), &self.membership, &mut forgers);
        forgers.into_iter().for_each(|forger| self.blame_member(forger, Reason::InvalidSignature));
        if let Some(new_view) = new_view {
            self.adopt_new_view(&new_view);
            self.views.new_view = Some(Arc::new(new_view));
            self.repeat_view_start();
        }
    }

    pub(super) fn handle_new_view(&mut self, peer: ReplicaId, new_view: &NewView) -> Verdict {
        let position = self.get_position();
        // Another member could attach a higher certificate to the same reports, and so split the voters.
        if peer == self.membership.get_leader(new_view.view)
            && self.is_current_member(peer, new_view.epoch)
            && (position.view, position.has_anchor) < (new_view.view, true)
            && self.charge_consensus_checks(peer, self.membership.thresholds.member_count)
        {
            new_view.verify(&self.membership).map_err(|_| Reason::InvalidSignature)?;
            self.enter_view(new_view.view);
            self.adopt_new_view(new_view);
        }
        Ok(())
    }

    fn adopt_new_view(&mut self, new_view: &NewView) {
        self.voter.observe_new_view(new_view);
        self.views.base_height = new_view.prepared.as_ref().map_or(0, |certificate| certificate.block.height);
    }
}
