//! Agreement: all honest replicas append the same chain of blocks, and its certificates and epochs verify.

use std::sync::Arc;

use stockade_types::{Certificate, EpochChain, FinalBlock, Instant, Membership};

use super::require;
use crate::{HostId, Invariant, Violation, driver::START_UNIX_MS};

/// Bound on how far a block's timestamp may lead true time. It exceeds every generated clock offset.
const MAX_TIMESTAMP_LEAD_MS: u64 = 600_000;

/// The chain as the first honest replica to reach each height appended it.
pub(crate) struct History {
    pub blocks: Vec<Arc<FinalBlock>>,
    pub epochs: EpochChain,
}

impl History {
    pub fn new(epochs: EpochChain) -> Self {
        Self { blocks: Vec::new(), epochs }
    }

    pub fn get_membership(&self, block: &FinalBlock) -> Result<&Membership, Violation> {
        let epoch = block.header.epoch;
        let error = || Violation::new(Invariant::Agreement, format!("a block has the unknown epoch {epoch}"));
        self.epochs.get_membership(epoch).map(Arc::as_ref).ok_or_else(error)
    }

    /// Returns whether `block` extends the chain. The caller has checked that `host` holds its parent.
    pub fn record_block(
        &mut self,
        host: HostId,
        time: Instant,
        block: &Arc<FinalBlock>,
    ) -> Result<bool, Violation> {
        let height = block.header.height;
        let agreed = self.blocks.get(height as usize - 1);
        // Verifying the certificate of every replica would double the cost of a simulation.
        let is_sampled = agreed.is_none() || (height as usize + host).is_multiple_of(16);
        if let Some(certificate) = &block.certificate {
            self.check_certificate(block, certificate, is_sampled)?;
        }
        if let Some(agreed) = agreed {
            let is_equal =
                (&agreed.header, agreed.summary, &agreed.batches, &agreed.messages, &agreed.records)
                    == (&block.header, block.summary, &block.batches, &block.messages, &block.records);
            require!(
                is_equal && agreed.next_epoch == block.next_epoch,
                Agreement,
                "host {host} appended {:?} with {:?} at height {height}, but another host appended {:?} with {:?}",
                block.header,
                block.summary,
                agreed.header,
                agreed.summary
            );
            return Ok(false);
        }
        self.check_extension(time, block)?;
        if block.header.next_epoch.is_some() {
            let result = block.to_epoch_proof().map(|proof| self.epochs.append_proof(Arc::new(proof)));
            require!(
                result == Some(Ok(())),
                Agreement,
                "the closing block at height {height} proves no epoch: {result:?}"
            );
        }
        self.blocks.push(block.clone());
        Ok(true)
    }

    fn check_certificate(
        &self,
        block: &FinalBlock,
        certificate: &Certificate,
        is_sampled: bool,
    ) -> Result<(), Violation> {
        let height = block.header.height;
        require!(
            (certificate.block.height, certificate.block.digest, certificate.summary)
                == (height, block.summary.block, block.summary.compute_digest()),
            Agreement,
            "the certificate at height {height} is for another block or summary: {:?}",
            certificate.block
        );
        // Computed here, so that a wrong threshold in the product does not hide itself.
        let member_count = self.get_membership(block)?.members.len();
        let signer_count = certificate.signatures.len();
        require!(
            3 * signer_count > 2 * member_count,
            Agreement,
            "the certificate at height {height} has {signer_count} signatures of {member_count} members"
        );
        let result = if is_sampled { self.epochs.verify_certificate(certificate) } else { Ok(()) };
        require!(result.is_ok(), Agreement, "the certificate at height {height} is invalid: {result:?}");
        Ok(())
    }

    fn check_extension(&self, time: Instant, block: &FinalBlock) -> Result<(), Violation> {
        let (header, summary, group_id) = (&block.header, &block.summary, self.epochs.get_group_id());
        let height = header.height;
        let parent = self.blocks.last().map(|parent| &parent.summary);
        let expected_links =
            parent.map_or((group_id, group_id), |parent| (parent.block, parent.compute_digest()));
        require!(
            (header.parent, summary.previous) == expected_links
                && (summary.block, summary.height, summary.timestamp_ms)
                    == (header.compute_digest(), height, header.timestamp_ms),
            Agreement,
            "the header or summary at height {height} does not link to its parent"
        );
        let epoch = self.epochs.get_newest().epoch.number;
        require!(header.epoch == epoch, Agreement, "height {height} has epoch {}, not {epoch}", header.epoch);
        let timestamps = parent.map_or(0, |parent| parent.timestamp_ms)
            ..=START_UNIX_MS + time.0 / 1000 + MAX_TIMESTAMP_LEAD_MS;
        require!(
            timestamps.contains(&header.timestamp_ms),
            Agreement,
            "timestamp_ms {} at height {height} is outside {timestamps:?}",
            header.timestamp_ms
        );
        Ok(())
    }
}
