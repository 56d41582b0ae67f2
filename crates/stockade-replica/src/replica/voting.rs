//! Receives proposals and votes, keeps the pipeline on the best chain, and decides when to vote.
//!
//! Invariant: a prepare needs, for every unfinalized tip, the data or `f + 1` adverts, so an honest member holds it.
//! A commit needs the data or adverts from a majority, so at least two honest disks hold it.

use std::sync::Arc;

use stockade_consensus::{BlockId, PathError, Phase, Vote, VoteTable};
use stockade_types::{LaneId, LogRecord, PrepareStatement, Proof, Proposal, Reason, ReplicaId};

use super::{Replica, durability::Effect, ingress::Verdict};
use crate::{
    Output, Role,
    group_clock::to_clock_offset,
    outbox::VOTES_PER_PHASE,
    pipeline::{CommitVote, Entry},
};

/// Proposals and votes are accepted up to this many blocks above the final block or the start of the view.
const MAX_HEIGHT_AHEAD: u64 = 96;

impl Replica {
    pub(super) fn is_height_in_window(&self, height: u64) -> bool {
        let base_height = self.views.base_height.max(self.ledger.get_head().height);
        (VoteTable::get_lowest_height(base_height)..=base_height + MAX_HEIGHT_AHEAD).contains(&height)
    }

    pub(super) fn handle_vote(&mut self, signer: ReplicaId, view: u64, vote: Vote) {
        if view == self.voter.get_view() {
            self.insert_vote(signer, vote, false);
        } else if view == self.previous_view_votes.get_view()
            && vote.phase == Phase::Commit
            && self.is_height_in_window(vote.height)
        {
            self.previous_view_votes.insert_vote(signer, vote, false);
        }
    }

    fn insert_vote(&mut self, signer: ReplicaId, vote: Vote, is_verified: bool) {
        if self.is_height_in_window(vote.height)
            && let Some(stored) = self.votes.insert_vote(signer, vote, is_verified)
        {
            self.compare_votes(signer, signer, [stored, vote]);
        }
        self.answer_conflicting_prepare(signer, vote);
    }

    pub(super) fn publish_vote(&mut self, vote: Vote) {
        self.votes.insert_vote(self.id, vote, true);
        self.outbox.push_vote(vote);
    }

    pub(super) fn handle_proposal(&mut self, peer: ReplicaId, proposal: Arc<Proposal>) -> Verdict {
        let (view, height) = (self.voter.get_view(), proposal.header.height);
        let is_expected = self.is_current_member(peer, proposal.header.epoch)
            && proposal.view == view
            && (peer == self.get_leader() || self.is_proposal_relay(peer))
            && self.is_height_in_window(height)
            && !self.get_peer(peer).is_hostile;
        // After one proof, a further proposal for a known height is stored only if votes cause a request for it.
        let is_surplus = self.complaints.convicted.contains(self.get_leader())
            && self.blocks.get_proposals_at(view, height).next().is_some();
        if !is_expected || is_surplus {
            return Ok(());
        }
        if peer == self.get_leader() && height > self.pipeline.end.height {
            let (round_trip, interval) = (self.get_peer(peer).base_round_trip, self.get_block_interval());
            let timestamp_ms = proposal.header.timestamp_ms;
            self.own_lanes.cadence.observe_proposal(self.now.instant, timestamp_ms, round_trip, interval);
        }
        if peer != self.get_leader() {
            self.record_relayed_proposal(peer, height);
        }
        self.accept_proposal(proposal)
    }

    /// Stores a proposal that the leader sent or that the replica requested.
    pub(super) fn accept_proposal(&mut self, proposal: Arc<Proposal>) -> Verdict {
        let (block, header) = (proposal.to_block_ref(), &proposal.header);
        let is_known = self.blocks.get_proposal(block.into()).is_some_and(|stored| stored.view >= block.view);
        if is_known
            || block.epoch != self.membership.epoch.number
            || block.view > self.voter.get_view()
            || block.height <= self.ledger.get_head().height
        {
            return Ok(());
        }
        let leader = self.membership.get_leader(block.view);
        let is_view_valid =
            header.view == block.view || (header.view < block.view && header.next_epoch.is_some());
        if !is_view_valid || header.cut.len() > 2 * self.membership.thresholds.member_count {
            return Err(Reason::MalformedFrame);
        }
        if !self.membership.verify_statement(leader, &PrepareStatement { block }, &proposal.signature) {
            return Err(Reason::InvalidSignature);
        }
        // The vote table cannot be relied on for this proof, because it may hold an invalid vote of the leader.
        let conflicting = self.blocks.get_proposals_at(block.view, block.height).next().cloned();
        if let Some(stored) = conflicting.filter(|_| leader != self.id) {
            let [first, second] = [&stored, &proposal]
                .map(|signed| (PrepareStatement { block: signed.to_block_ref() }, signed.signature));
            self.file_proof(leader, Proof::Prepare { signer: leader, first, second });
        }
        if block.view == self.voter.get_view() && leader != self.id {
            let vote = Vote {
                phase: Phase::Prepare,
                height: block.height,
                digest: block.digest,
                summary: None,
                signature: proposal.signature,
            };
            self.record_vote_statement(leader, block.epoch, block.view, vote);
            self.insert_vote(leader, vote, true);
            self.relay_proposal(&proposal);
        }
        self.store_proposal(proposal);
        Ok(())
    }

    pub(super) fn store_proposal(&mut self, proposal: Arc<Proposal>) {
        let anchor = self.voter.get_anchor(self.get_final_block());
        let prepared = self.voter.get_state().prepared.as_ref().map(|certificate| certificate.block.into());
        let certified = self.certificates.last_key_value().map(|(_, certificate)| certificate.block.into());
        self.blocks.insert_proposal(proposal, |stored| {
            [anchor, prepared, certified].contains(&Some(stored))
                || self.pipeline.find_index(stored).is_some()
        });
    }

    pub(super) fn form_certificates(&mut self) {
        let final_height = self.ledger.get_head().height;
        let prepared_height =
            self.voter.get_prepared_in_view().map_or(0, |block| block.height).max(final_height);
        if let Some(certificate) = self.votes.form_prepare_certificate(prepared_height, &self.membership) {
            self.spare_votes.observe_certificate(
                self.now.instant,
                certificate.block.into(),
                self.timing.noise,
            );
            self.voter.observe_prepare_certificate(Arc::new(certificate));
        }
        self.spare_votes.count_votes(self.now.instant, &self.votes, self.membership.thresholds);
        let certified_height = self.certificates.last_key_value().map_or(final_height, |(&height, _)| height);
        if let Some(certificate) = self.votes.form_certificate(certified_height, &self.membership) {
            self.voter.observe_certified_block(certificate.block);
            let signers = certificate.signatures.iter().map(|vote| vote.signer).collect();
            self.spare_votes.record_signers(self.now.instant, signers);
            self.certificates.insert(certificate.block.height, Arc::new(certificate));
            self.suspicion.record_progress(self.now.instant);
        } else if let Some(certificate) =
            self.previous_view_votes.form_certificate(certified_height, &self.membership)
        {
            self.certificates.insert(certificate.block.height, Arc::new(certificate));
        }
    }

    /// Returns the best known chain: through the highest certificate, then the anchor, then this view's proposals.
    fn choose_route(&mut self) -> Vec<Arc<Proposal>> {
        let (mut end, view) = (self.get_final_block(), self.voter.get_view());
        let certified = self.certificates.last_key_value().map(|(_, certificate)| certificate.block.into());
        let prepared = self.voter.get_state().prepared.as_ref().map(|certificate| certificate.block.into());
        let mut route = Vec::new();
        let mut missing_block = None;
        for target in [certified, self.voter.get_anchor(end).or(prepared)].into_iter().flatten() {
            match self.blocks.resolve_path(end, target) {
                Ok(path) if !path.is_empty() => (end, _) = (target, route.extend(path)),
                Err(PathError::Missing(block)) => missing_block = missing_block.or(Some(block)),
                _ => {}
            }
        }
        while let Some(child) =
            self.blocks.get_proposals_at(view, end.height + 1).find(|child| child.header.parent == end.digest)
        {
            end = child.to_block_ref().into();
            route.push(child.clone());
        }
        if let Some(highest) = self.blocks.get_highest(view)
            && let Err(PathError::Missing(block)) =
                self.blocks.resolve_path(end, highest.to_block_ref().into())
        {
            missing_block = missing_block.or(Some(block));
        }
        self.fetching.missing_block = missing_block;
        route
    }

    pub(super) fn update_pipeline(&mut self) {
        let route = self.choose_route();
        let kept_count =
            self.pipeline.follow_route(self.now.instant, route, &mut self.ledger, &self.membership);
        let parameters = &self.membership.epoch.parameters;
        for (index, block) in self.pipeline.blocks.iter_mut().enumerate() {
            if index >= kept_count {
                self.outputs.push_back(Output::Append(LogRecord::Proposal(block.proposal.clone())));
            }
            for entry in block.entries.iter_mut().filter(|entry| entry.batches.is_err()) {
                let lane = entry.tip.lane;
                entry.batches = self.lanes[lane.to_index()].collect_range(
                    entry.previous.sequence,
                    entry.tip,
                    parameters.get_window_bytes(lane),
                );
                if entry.batches.is_ok() {
                    self.lane_watch.end_blocking(self.now.instant, entry, &self.timing);
                }
            }
        }
        if kept_count < self.pipeline.blocks.len() {
            self.measure_turnaround();
            let own_tip = self.pipeline.end.lane_tips[LaneId::main_of(self.id).to_index()];
            let interval = self.get_block_interval();
            self.own_lanes.cadence.observe_proposed_sequence(own_tip.sequence, interval);
        }
        self.pipeline.execute_held_blocks(&mut self.ledger, &self.membership);
    }

    /// Returns the end of the run of blocks in `indexes` whose tips are held or have `advert_count` adverts.
    fn find_available_end(&mut self, indexes: std::ops::Range<usize>, advert_count: usize) -> usize {
        let (now, members) = (self.now.instant, self.get_other_members());
        for index in indexes.clone() {
            let mut is_available = true;
            for entry in self.pipeline.blocks[index].entries.iter_mut().filter(|entry| entry.batches.is_err())
            {
                if members
                    .iter()
                    .filter(|member| self.peers[member.to_index()].has_advertised(&entry.tip))
                    .count()
                    >= advert_count
                {
                    self.lane_watch.end_blocking(now, entry, &self.timing);
                } else {
                    entry.blocking_since.get_or_insert(now);
                    is_available = false;
                }
            }
            if !is_available {
                return index;
            }
        }
        indexes.end
    }

    pub(super) fn update_group_clock(&mut self) {
        let peers = self.get_other_members().iter().map(|member| &self.peers[member.to_index()]);
        let offsets = peers.filter(|peer| peer.is_responsive(self.now.instant)).filter_map(|peer| {
            Some(
                to_clock_offset(peer.heard_at?, peer.position.clock_ms)
                    + peer.round_trip.as_millis() as i128 / 2,
            )
        });
        self.group_clock.update_bounds(self.now, offsets, self.membership.thresholds);
    }

    pub(super) fn cast_votes(&mut self) {
        if self.role == Role::Voter {
            self.cast_prepares();
            self.cast_commits();
        }
    }

    fn cast_prepares(&mut self) {
        let (final_block, view, one_honest) =
            (self.get_final_block(), self.voter.get_view(), self.membership.thresholds.one_honest);
        let Some(anchor) = self.voter.get_anchor(final_block) else { return };
        let last_height = self.voter.get_last_prepare_in_view().map_or(0, |block| block.height);
        if self.pipeline.end.height <= last_height || self.get_leader() == self.id {
            return;
        }
        // An honest member has checked the data and the timestamps of these blocks.
        let is_endorsed = |block: BlockId| {
            block == anchor || self.votes.get_preparers(block.height, block.digest).len() >= one_honest
        };
        let endorsed_count = self
            .pipeline
            .blocks
            .iter()
            .rposition(|block| is_endorsed(block.get_id()))
            .map_or(0, |index| index + 1);
        let unendorsed = self.pipeline.blocks.iter().skip(endorsed_count);
        let valid_count = endorsed_count
            + unendorsed.take_while(|block| !block.entries.iter().any(Entry::is_misstated)).count();
        let available_count = self.find_available_end(endorsed_count..valid_count, one_honest);
        // Certificates need a quorum on one height, so every recent height gets a vote, not only the highest.
        for index in available_count.saturating_sub(VOTES_PER_PHASE)..available_count {
            let proposal = self.pipeline.blocks[index].proposal.clone();
            let header = &proposal.header;
            // Block time cannot go back, so the faulty members and one wrong clock must not suffice to advance it.
            let is_timely = self.group_clock.is_timestamp_acceptable(self.now, header.timestamp_ms)
                || (index < endorsed_count && header.timestamp_ms < self.now.unix_ms)
                || proposal.digest == anchor.digest
                || self.votes.get_preparers(header.height, proposal.digest).without(self.get_leader()).len()
                    >= one_honest;
            let is_justified = |digest| {
                self.governance.get_pending_epoch().is_some_and(|epoch| epoch.compute_digest() == digest)
            };
            if proposal.view == view
                && header.height > last_height
                && is_timely
                && header.next_epoch.is_none_or(is_justified)
                && let Some(vote) = self.voter.sign_prepare(
                    proposal.to_block_ref().into(),
                    header.parent,
                    final_block,
                    &self.blocks,
                )
            {
                self.run_after_sync(Effect::Vote(vote));
            }
        }
    }

    fn cast_commits(&mut self) {
        let Some(prepared) = self.voter.get_prepared_in_view() else { return };
        let Some(prepared_index) = self.pipeline.find_index(prepared.into()) else { return };
        let available_count =
            self.find_available_end(0..prepared_index + 1, self.membership.thresholds.majority);
        for index in available_count.saturating_sub(VOTES_PER_PHASE)..available_count {
            let block = &mut self.pipeline.blocks[index];
            let summary = self.ledger.get_executed_summary(block.get_id().height);
            let commit_vote =
                if summary.is_some() { CommitVote::WithSummary } else { CommitVote::WithoutSummary };
            if block.commit_vote < commit_vote
                && (index == prepared_index || block.proposal.view == prepared.view)
                && let Some(vote) = self.voter.sign_commit(block.get_id(), summary, &self.blocks)
            {
                block.commit_vote = commit_vote;
                self.run_after_sync(Effect::Vote(vote));
            }
        }
    }
}
