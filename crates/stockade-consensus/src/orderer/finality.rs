//! Makes certified blocks final, and continues after a block from history, a snapshot or an epoch change.
//!
//! Invariant: a block is delivered only if a verified certificate covers it, and only with the summary that the
//! certificate attests.

use std::sync::Arc;

use stockade_types::{
    Batch, BlockHeader, Certificate, DeliveredBlock, FinalBlock, LogRecord, Membership, Reason,
};

use super::{OrderEvent, Orderer, voting::log_body};
use crate::{BlockStore, Context, Ledger, VoteTable, pipeline::Pipeline};

impl Orderer {
    /// Returns the next block that a certificate has made final. The caller appends it after the pending events.
    pub fn poll_final_block(&mut self, context: &Context) -> Option<DeliveredBlock> {
        let mut certificates = self.certificates.range(..=self.ledger.get_executed_head().height);
        certificates.find(|(_, certificate)| self.pipeline.find_index(certificate.block.into()).is_some())?;
        let mut block = self.pipeline.blocks.pop_front()?;
        self.events.extend(log_body(&mut block));
        self.record_final_load(context, &block);
        self.starvation.record_final_block(context, block.get_id().height);
        let certificate = self.certificates.remove(&block.get_id().height);
        self.finalize_executed_block(context, certificate, &block.proposal.header)
    }

    /// Delivers the verified child of the final block, which was fetched from history.
    ///
    /// If `is_epoch_closed`, a hash chain to the closing header proves the block. Retired keys may then have made
    /// `certificate`, so its view is ignored, and nothing is delivered unless it has the computed summary. `record` is
    /// the verified delivery result of a block whose `batches` are incomplete.
    pub fn finalize_synced_block(
        &mut self,
        context: &Context,
        header: &BlockHeader,
        certificate: Option<Arc<Certificate>>,
        batches: &[Arc<Batch>],
        record: Option<FinalBlock>,
        is_epoch_closed: bool,
    ) -> Option<DeliveredBlock> {
        if let Some(certificate) = certificate
            .as_ref()
            .filter(|certificate| !is_epoch_closed && certificate.block.epoch == self.voter.get_state().epoch)
        {
            self.enter_view(context, certificate.block.view);
            self.observe_commit_certificate(certificate.block);
        }
        let digest = header.compute_digest();
        let is_executed = self
            .pipeline
            .blocks
            .front()
            .is_some_and(|block| block.proposal.digest == digest && block.body.is_ok());
        if !is_executed {
            self.ledger.undo_above(self.get_final_height());
            match record {
                Some(record) => self.ledger.execute_record(record),
                None => self.ledger.execute_block(header, digest, batches, context.membership),
            }
        }
        // The certificate of the closing block is that of the epoch's proof, so a wrong result still stops the replica there.
        let summary = self.ledger.get_executed_summary(header.height);
        if is_epoch_closed
            && header.next_epoch.is_none()
            && certificate.as_ref().is_some_and(|certificate| Some(certificate.summary) != summary)
        {
            self.ledger.undo_above(self.get_final_height());
            (self.pipeline, self.has_new_data) = (Pipeline::new(&self.ledger), true);
            return None;
        }
        self.events.extend(batches.iter().map(|batch| OrderEvent::Append(LogRecord::Batch(batch.clone()))));
        self.certificates.remove(&header.height);
        self.starvation.excuse_blocks(header.height);
        let delivered = self.finalize_executed_block(context, certificate, header);
        if self.pipeline.blocks.pop_front_if(|block| block.proposal.digest == digest).is_none() {
            self.pipeline = Pipeline::new(&self.ledger);
        }
        delivered
    }

    fn finalize_executed_block(
        &mut self,
        context: &Context,
        certificate: Option<Arc<Certificate>>,
        header: &BlockHeader,
    ) -> Option<DeliveredBlock> {
        let next_epoch = context.pending_epoch.filter(|_| header.next_epoch.is_some());
        let delivered = self.ledger.finalize_block(certificate, next_epoch.cloned())?;
        let head = self.ledger.get_head();
        // Both assertions need an honest signature on a wrong value, so they fail only beyond the fault budget or on
        // a hardware fault. Stopping is then the only way to avoid a wrong answer.
        assert!(
            delivered
                .block
                .certificate
                .as_ref()
                .is_none_or(|certificate| certificate.summary == head.summary),
            "the certified summary at height {} differs from the computed one",
            head.height
        );
        let next_epoch_digest = next_epoch.map(|epoch| epoch.compute_digest());
        assert_eq!(
            header.next_epoch, next_epoch_digest,
            "the block at height {} names an unknown epoch",
            head.height
        );
        self.prune_final_heights();
        Some(delivered)
    }

    fn prune_final_heights(&mut self) {
        let final_block = self.get_final_block();
        self.bodies.finalize_block(final_block, &self.ledger.get_state().lane_tips);
        self.blocks.prune_below(final_block.height);
        self.votes.prune_below(VoteTable::get_lowest_height(final_block.height));
        self.previous_view_votes.prune_below(final_block.height + 1);
        self.has_new_data = true;
    }

    /// Continues from a certified snapshot above the final block.
    pub fn restore_ledger(&mut self, ledger: Ledger) {
        self.pipeline = Pipeline::new(&ledger);
        self.certificates.retain(|&height, _| height > ledger.get_head().height);
        self.ledger = ledger;
        self.prune_final_heights();
    }

    /// Starts the epoch of `membership`, after its predecessor's closing block or a snapshot.
    pub fn enter_epoch(&mut self, membership: &Membership) {
        self.voter.enter_epoch(membership.epoch.number, membership.signing_id);
        (self.blocks, self.votes) = (BlockStore::default(), VoteTable::default());
        self.bodies.enter_epoch(self.get_final_height());
        self.pipeline = Pipeline::new(&self.ledger);
        self.certificates.clear();
        self.unsynced_proposals.clear();
        self.views = Default::default();
        self.reset_view_state();
    }

    /// Returns whether [`Self::handle_certificate`] would verify `certificate`, so that the caller can charge first.
    pub fn is_certificate_useful(&self, certificate: &Certificate) -> bool {
        certificate.block.height > self.get_certified_height()
            && self.is_height_in_window(certificate.block.height)
    }

    /// Handles a useful certificate of the current epoch. `Err` names what its sender is blamed for.
    pub fn handle_certificate(
        &mut self,
        context: &Context,
        certificate: Arc<Certificate>,
    ) -> Result<(), Reason> {
        // A correct member sends only a certificate that it verified against the same epoch.
        certificate.verify(context.membership).map_err(|_| Reason::InvalidSignature)?;
        self.enter_view(context, certificate.block.view);
        self.insert_certificate(certificate);
        self.update_pipeline(context);
        Ok(())
    }
}
