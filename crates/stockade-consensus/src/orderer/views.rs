//! The view change: from suspicions to leave votes, and from reports to the start of the next view.
//!
//! Invariants:
//! - A replica enters a view only after a quorum voted to leave the views below it. Leave votes are irrevocable,
//!   synced and part of every status, and `f + 1` of them make a replica add its own. So once one honest replica
//!   enters a view, all do, even if the attackers then go silent.
//! - A leader starts its view once it holds the chain of any certificate that ranks at least as high as `q` reports.
//!   It fetches all such chains at once, so a report whose chain does not exist delays nothing.
//!
//! Memory: two reports per member.

use std::sync::Arc;

use stockade_types::{BlockRef, Instant, MemberSet, Reason, ReplicaId};

use super::{Need, OrderEvent, Orderer, Signed};
use crate::{
    BlockId, Cause, Context, NewView, PathError, Report, Suspicion, pipeline::Pipeline, select_largest,
    view_change::ReportCollector,
};

#[derive(Debug, Default)]
pub(super) struct ViewState {
    /// The synced value of the voter's next view.
    published_next_view: u64,
    /// The height from which the current view continues.
    pub base_height: u64,
    /// Until when the replica waits for a quorum on the highest view that an honest member voted for.
    entry_deadline: Option<Instant>,
    collector: ReportCollector,
    /// The replica's synced report for the current view.
    report: Option<Report>,
    /// The verified start of the current view.
    new_view: Option<Arc<NewView>>,
    /// What the leader lacks to start its view.
    pub anchor_needs: Vec<Need>,
}

impl ViewState {
    pub fn publish_report(&mut self, id: ReplicaId, report: Report) {
        self.collector.insert_report(id, report.clone());
        self.report = Some(report);
    }

    pub fn publish_leave(&mut self, next_view: u64) {
        self.published_next_view = self.published_next_view.max(next_view);
    }

    /// Returns the block of each verified report for the current view.
    pub fn list_reported_blocks(&self) -> impl Iterator<Item = BlockId> {
        let started = self.new_view.iter().flat_map(|new_view| &new_view.reports).map(|report| report.1);
        let collected =
            self.collector.list_reported_blocks().filter(|_| self.new_view.is_none()).map(|report| report.1);
        started.chain(collected).flatten().map(BlockId::from)
    }

    /// Returns the lowest block with which the leader could start its view, which ranks no higher than an honest report
    /// once all of those have arrived.
    pub fn get_lowest_anchor(&self, context: &Context) -> Option<BlockId> {
        self.collector.list_anchors(context.membership.thresholds.quorum).pop()?.map(BlockId::from)
    }

    pub fn is_reported(&self, block: BlockId) -> bool {
        self.list_reported_blocks().any(|reported| reported == block)
    }
}

impl Orderer {
    /// Returns the lowest view that this replica has not voted to leave, as far as that is synced.
    pub fn get_next_view(&self) -> u64 {
        self.views.published_next_view
    }

    /// Returns the report to send to the leader until the view has started.
    pub fn get_report(&self) -> Option<&Report> {
        self.views.report.as_ref().filter(|_| !self.has_anchor())
    }

    /// Returns the start of the current view, which its leader sends until each member shows that it has started.
    pub fn get_new_view(&self) -> Option<&Arc<NewView>> {
        self.views.new_view.as_ref()
    }

    /// Returns the timestamp that the view's blocks must exceed: that of the final block, or of the certified block from
    /// which the view continues.
    pub fn get_base_timestamp_ms(&self) -> u64 {
        let certificate = self.views.new_view.as_ref().and_then(|new_view| new_view.prepared.as_ref());
        let index = certificate.and_then(|certificate| self.pipeline.find_index(certificate.block.into()));
        index.map_or(self.ledger.get_head().timestamp_ms, |index| {
            self.pipeline.blocks[index].proposal.header.timestamp_ms
        })
    }

    pub(super) fn advance_view(&mut self, context: &Context, suspicion: Suspicion) {
        self.count_leave_votes(context, suspicion);
        if !self.has_anchor() && self.get_leader(context.membership) == context.id && context.is_voter {
            self.start_own_view(context);
        }
    }

    fn count_leave_votes(&mut self, context: &Context, suspicion: Suspicion) {
        let (epoch, thresholds, view) =
            (context.membership.epoch.number, context.membership.thresholds, self.get_view());
        // Early suspicions travel while the timeout runs out, which takes one round off the view change.
        let is_timed_out = suspicion.cause == Some(Cause::Silent);
        let voters = context
            .peers
            .iter()
            .map(|peer| &peer.position)
            .filter(|position| position.epoch == epoch && position.is_voter);
        let own =
            context.is_voter.then_some((self.get_next_view(), suspicion.until_view, suspicion.is_early()));
        let (next_views, suspected_views): (Vec<_>, Vec<_>) = voters
            .map(|position| (position.next_view, position.suspected_until, position.is_suspicion_early))
            .chain(own)
            .map(|(next_view, suspected_until, is_early)| match is_early && !is_timed_out {
                true => (next_view, next_view),
                false => (next_view, suspected_until.max(next_view)),
            })
            .filter(|&(_, suspected_until)| suspected_until > view)
            .unzip();
        // Among a quorum's choices, the `f + 1`-th highest lies between honest ones, so colluders cannot name a leader.
        let is_suspected = suspected_views.len() >= thresholds.quorum;
        let joined_view = select_largest(next_views.iter().copied(), thresholds.one_honest);
        // A proof convinces every member, so it needs no round of suspicions.
        let is_proved = suspicion.is_proved && self.voter.get_next_view() == view;
        let next_view = (select_largest(suspected_views, thresholds.one_honest).filter(|_| is_suspected))
            .max(joined_view)
            .max(is_proved.then_some(suspicion.until_view));
        if let Some(next_view) =
            next_view.filter(|&view| context.is_voter && view > self.voter.get_next_view())
        {
            self.voter.vote_to_leave(next_view);
            self.push_statement(Signed::Leave(next_view));
        }
        let allowed_view = select_largest(next_views, thresholds.quorum).unwrap_or(0);
        if allowed_view > view && joined_view > Some(allowed_view) {
            // Colluders can complete a quorum for a lower view than the one for which more votes are on their way.
            let timeout = context.timing.round_trip + 2 * context.timing.get_host_delay();
            if !context.poll_deadline(*self.views.entry_deadline.get_or_insert(context.now.instant + timeout))
            {
                return;
            }
        }
        self.enter_view(context, allowed_view);
    }

    pub(super) fn enter_view(&mut self, context: &Context, view: u64) {
        let previous_view = self.get_view();
        if self.voter.enter_view(view) {
            self.events.push_back(OrderEvent::LeftView { view: previous_view });
            self.reset_view_state();
            if context.is_voter {
                self.announce_view();
            }
        }
    }

    /// Drops everything that belongs to the previous view.
    pub(super) fn reset_view_state(&mut self) {
        self.previous_view_votes = self.votes.enter_view(self.get_view());
        for block in &mut self.pipeline.blocks {
            (block.has_commit_vote, block.is_body_logged) = (false, false);
        }
        self.views = ViewState {
            published_next_view: self.views.published_next_view,
            base_height: self.get_anchor().map_or(0, |anchor| anchor.height),
            collector: std::mem::take(&mut self.views.collector),
            ..ViewState::default()
        };
        self.views.collector.discard_verified();
        (self.proposer, self.starvation, self.proposed_at, self.recoded_height) = Default::default();
        self.starvation.excuse_blocks(self.pipeline.end.height);
        (self.anchored_height, self.committed_height, self.has_new_data) = (0, 0, true);
    }

    /// Publishes what the signing state says about the current view: after entering it, and on becoming a voter.
    pub fn announce_view(&mut self) {
        self.push_statement(Signed::Leave(self.voter.get_next_view()));
        if let Some(report) = self.voter.sign_report() {
            self.push_statement(Signed::Report(report));
        }
        if let Some(vote) = self.voter.repeat_last_prepare() {
            self.push_statement(Signed::Vote(vote));
        }
    }

    /// Stores a report of the current epoch. The caller charges `peer` for the signatures of its certificate.
    pub fn handle_report(&mut self, peer: ReplicaId, report: Report) {
        if report.view >= self.get_view() {
            self.views.collector.insert_report(peer, report);
        }
    }

    fn start_own_view(&mut self, context: &Context) {
        // A correct member signs its report itself, and names a certificate of an earlier view that it verified.
        match self.views.collector.verify_reports(self.get_view(), context.membership) {
            Some(forgers) => self.events.extend(
                forgers.into_iter().map(|forger| OrderEvent::Blame(forger, Reason::InvalidSignature)),
            ),
            None if !self.has_new_data => return,
            None => {}
        }
        let mut needs = Vec::new();
        // The lowest candidate is most likely to be an honest member's, so its requests come first.
        for anchor in self.views.collector.list_anchors(context.membership.thresholds.quorum) {
            match anchor.map_or(Ok(()), |anchor| self.check_chain(context, anchor)) {
                Ok(()) => {
                    return self
                        .views
                        .collector
                        .form_new_view(anchor)
                        .into_iter()
                        .for_each(|start| self.adopt_new_view(Arc::new(start)));
                }
                Err(chain_needs) => _ = needs.splice(0..0, chain_needs),
            }
        }
        self.views.anchor_needs = needs;
    }

    /// Succeeds if the whole unfinalized chain of `anchor` is held and valid. Otherwise returns what may complete it.
    fn check_chain(&mut self, context: &Context, anchor: BlockRef) -> Result<(), Vec<Need>> {
        let reports = self.views.collector.list_reported_blocks();
        let holders: MemberSet =
            reports.filter(|report| report.1 >= Some(anchor)).map(|report| report.0).collect();
        let route =
            self.blocks.resolve_path(self.get_final_block(), anchor.into()).map_err(|error| match error {
                PathError::Missing(block) => vec![self.create_proposal_need(context, block, holders)],
                PathError::Conflict => Vec::new(),
            })?;
        let mut chain = Pipeline::new(&self.ledger);
        if !route
            .into_iter()
            .all(|proposal| chain.append_block(context.now.instant, proposal, context.membership))
        {
            return Err(Vec::new());
        }
        let accepted_count = self.count_accepted_blocks(context, &chain);
        chain.resolve_bodies(&mut self.bodies, context.membership, accepted_count);
        if chain.count_held_blocks() == chain.blocks.len() {
            return Ok(());
        }
        Err(chain.blocks.iter().flat_map(|block| Need::for_body(block, holders)).collect())
    }

    /// Returns whether [`Self::handle_new_view`] would verify `new_view`, so that the caller can charge `peer` first.
    pub fn is_new_view_useful(&self, context: &Context, peer: ReplicaId, new_view: &NewView) -> bool {
        // Another member could attach a higher certificate to the same reports, and so split the voters.
        peer == context.membership.get_leader(new_view.view)
            && (self.get_view(), self.has_anchor()) < (new_view.view, true)
    }

    /// Handles a useful start of a view of the current epoch. `Err` names what its leader is blamed for.
    pub fn handle_new_view(&mut self, context: &Context, new_view: Arc<NewView>) -> Result<(), Reason> {
        // A correct leader has verified every report and the certificate against the same epoch.
        new_view.verify(context.membership).map_err(|_| Reason::InvalidSignature)?;
        self.enter_view(context, new_view.view);
        self.adopt_new_view(new_view);
        Ok(())
    }

    fn adopt_new_view(&mut self, new_view: Arc<NewView>) {
        self.voter.observe_new_view(&new_view);
        self.views.base_height = new_view.prepared.as_ref().map_or(0, |certificate| certificate.block.height);
        (self.views.new_view, self.views.anchor_needs, self.has_new_data) =
            (Some(new_view), Vec::new(), true);
    }
}
