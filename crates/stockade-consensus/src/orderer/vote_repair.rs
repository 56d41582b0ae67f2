//! Takes certificates from the leader's collection, and fetches one that other members have and this replica lacks.
//!
//! Rationale: while `f` members do not vote, every link between two honest members is needed for every block. One stalled
//! link would otherwise stop its receiver's commit vote, and with it the group.
//! Invariants:
//! - A received certificate counts only once it is verified. Each verification raises a certified height or proves its
//!   sender faulty, so it replaces the verification of the same height's votes, and needs no quota.
//! - A replica sends at most one request per block interval, and none unless `f + 1` members show the certificate.
//!
//! Memory: one certificate.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Certificate, Instant, MemberSet, PrepareCertificate, Reason, ReplicaId};

use super::Orderer;
use crate::{Context, tuning::ARRIVAL_MARGIN};

/// Asks for certificates of `view` above these heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertificateRequest {
    pub epoch: u64,
    pub view: u64,
    pub prepared_height: u64,
    pub certified_height: u64,
}

#[derive(Debug, Default)]
pub(super) struct VoteRepair {
    /// The highest commit certificate that was formed or received, which may be of an earlier epoch.
    pub newest_certificate: Option<Arc<Certificate>>,
    /// The request that became necessary, and when.
    pending: Option<(CertificateRequest, Instant)>,
    requested_at: Instant,
    /// The members that have supplied no useful certificate since their last request.
    unanswering_members: MemberSet,
}

impl Orderer {
    fn get_prepared_height(&self) -> u64 {
        self.anchored_height.max(self.get_certified_height())
    }

    /// Returns `f + 1` or more members that show a certificate which this replica lacks for a block of its pipeline.
    fn find_certificate_holders(&self, context: &Context) -> Option<MemberSet> {
        let certified_height = self.get_certified_height();
        (self.pipeline.end.height > certified_height).then_some(())?;
        let blocks = self.pipeline.blocks.iter().rev().map(|block| block.get_id());
        let committers = (blocks.take_while(|block| block.height > self.get_prepared_height()))
            .map(|block| self.votes.get_committers(block.height, block.digest) & context.peers.members);
        let finalizers = context.peers.select_members(|peer| peer.position.height > certified_height);
        committers
            .chain([finalizers])
            .find(|holders| holders.len() >= context.membership.thresholds.one_honest)
    }

    /// Returns the request that is due, and its receiver.
    pub fn poll_certificate_request(&mut self, context: &Context) -> Option<(ReplicaId, CertificateRequest)> {
        let Some(holders) = self.find_certificate_holders(context) else {
            self.vote_repair.pending = None;
            return None;
        };
        let request = CertificateRequest {
            epoch: context.membership.epoch.number,
            view: self.get_view(),
            prepared_height: self.get_prepared_height(),
            certified_height: self.get_certified_height(),
        };
        let (now, repair) = (context.now.instant, &mut self.vote_repair);
        // The timer restarts with each certificate, so a replica that only trails the others requests nothing.
        repair.pending = repair.pending.filter(|pending| pending.0 == request);
        let (_, since) = *repair.pending.get_or_insert((request, now));
        let due_at =
            since + ARRIVAL_MARGIN + context.timing.processing_delay.min(context.get_block_interval());
        if !context.poll_deadline(due_at.max(repair.requested_at + context.get_block_interval())) {
            return None;
        }
        if (holders - repair.unanswering_members).is_empty() {
            repair.unanswering_members = MemberSet::EMPTY;
        }
        let candidates = (holders - repair.unanswering_members).iter();
        let holder = candidates.min_by_key(|&holder| context.peers[holder].round_trip)?;
        repair.unanswering_members.insert(holder);
        repair.requested_at = now;
        Some((holder, request))
    }

    /// Records that a verified certificate of `peer` has raised a height.
    pub fn record_certificate_sender(&mut self, peer: ReplicaId) {
        self.vote_repair.unanswering_members.remove(peer);
    }

    /// Returns the highest commit certificate of the current epoch, if it is above `height`.
    pub fn get_certificate_above(&self, height: u64) -> Option<&Arc<Certificate>> {
        let epoch = self.voter.get_state().epoch;
        (self.vote_repair.newest_certificate.as_ref())
            .filter(|certificate| certificate.block.epoch == epoch && certificate.block.height > height)
    }

    /// Returns the highest available prepare certificate of `view`, if it is above `height`. Like the vote table from which
    /// it was formed, it has no own vote that is not synced.
    pub fn get_prepare_certificate_above(&self, view: u64, height: u64) -> Option<&Arc<PrepareCertificate>> {
        (self.voter.get_state().prepared.as_ref())
            .filter(|certificate| certificate.block.view == view && certificate.block.height > height)
    }

    /// Handles a prepare certificate of the current epoch. `Err` names what its sender is blamed for.
    pub fn handle_prepare_certificate(
        &mut self,
        context: &Context,
        peer: ReplicaId,
        certificate: &PrepareCertificate,
    ) -> Result<(), Reason> {
        let block = certificate.block;
        if block.view == self.get_view()
            && block.height > self.get_prepared_height()
            && self.is_height_in_window(block.height)
        {
            // A correct member sends only a certificate that it verified against the same epoch.
            certificate.verify(context.membership).map_err(|_| Reason::InvalidSignature)?;
            self.votes.insert_prepare_certificate(certificate);
            let previous_height = self.get_prepared_height();
            self.form_certificates(context);
            if self.get_prepared_height() > previous_height {
                self.record_certificate_sender(peer);
            }
        }
        Ok(())
    }
}
