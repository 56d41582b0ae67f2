//! Selects the unfinalized blocks that a recovery keeps.
//!
//! Rationale: a receipt is issued before its block is stored as final, and perhaps by a replica whose disk is lost.
//! Each of its `q` voters has stored a prepare certificate that ranks at least as high, and every such certificate
//! extends the block. As in a view change, the highest one among more than `n - q` disks therefore covers every receipt.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use stockade_consensus::LedgerState;
use stockade_types::{Batch, BlockHeader, Digest, LaneTip, Membership, PrepareCertificate, RecoveredState};

/// A header with the batches that it orders, by lane and sequence.
pub type BlockContent = (BlockHeader, Vec<Arc<Batch>>);

/// The part of [`Candidates`] that was selected, as a plan stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredTail {
    certificate: Option<Arc<PrepareCertificate>>,
    headers: Vec<BlockHeader>,
    batches: Vec<Bytes>,
}

pub struct Tail {
    pub stored: StoredTail,
    /// The longest prefix of the selected chain whose batches all survive.
    pub blocks: Vec<BlockContent>,
    /// Whether `blocks` is the whole chain of the highest certificate that may extend the final block.
    pub is_complete: bool,
}

/// Unverified certificates, headers and batches from several disks. The maps are keyed by digest.
#[derive(Default)]
pub struct Candidates {
    certificates: Vec<Arc<PrepareCertificate>>,
    headers: BTreeMap<Digest, BlockHeader>,
    batches: BTreeMap<Digest, Arc<Batch>>,
}

impl Candidates {
    pub fn from_stored(group_id: Digest, stored: &StoredTail) -> Self {
        let batches =
            stored.batches.iter().filter_map(|encoding| Batch::decode(group_id, encoding.clone()).ok());
        Self {
            certificates: stored.certificate.iter().cloned().collect(),
            headers: stored.headers.iter().map(|header| (header.compute_digest(), header.clone())).collect(),
            batches: batches.map(|batch| (batch.digest, Arc::new(batch))).collect(),
        }
    }

    pub fn add_disk(&mut self, recovered: &RecoveredState, prepared: Option<Arc<PrepareCertificate>>) {
        self.certificates.extend(prepared);
        self.headers
            .extend(recovered.proposals.iter().map(|proposal| (proposal.digest, proposal.header.clone())));
        self.add_batches(&recovered.batches);
    }

    pub fn add_batches(&mut self, batches: &[Arc<Batch>]) {
        self.batches.extend(batches.iter().map(|batch| (batch.digest, batch.clone())));
    }

    pub fn get_header(&self, digest: Digest) -> Option<&BlockHeader> {
        self.headers.get(&digest)
    }

    /// Returns the batches that `header` orders above `lane_tips`, which it advances, or `None` if one is missing.
    pub fn resolve_cut(
        &self,
        header: &BlockHeader,
        lane_tips: &mut [LaneTip],
        membership: &Membership,
    ) -> Option<Vec<Arc<Batch>>> {
        let ranges = header.cut.iter().map(|&tip| {
            self.resolve_batches(std::mem::replace(&mut lane_tips[tip.lane.to_index()], tip), tip, membership)
        });
        ranges.collect::<Option<Vec<_>>>().map(|ranges| ranges.concat())
    }

    /// Returns the headers from `first_height` up to the certified one, or `None` if one is missing.
    fn resolve_headers(
        &self,
        certificate: &PrepareCertificate,
        first_height: u64,
    ) -> Option<Vec<BlockHeader>> {
        let mut digest = certificate.block.digest;
        let resolve_header = |height| {
            let header = self.headers.get(&digest).filter(|header| header.height == height)?;
            digest = header.parent;
            Some(header.clone())
        };
        let headers: Vec<_> =
            (first_height..=certificate.block.height).rev().map(resolve_header).collect::<Option<_>>()?;
        Some(headers.into_iter().rev().collect())
    }

    /// Returns the batches above `previous` up to `tip`, or `None` if one is missing or they are no valid range.
    fn resolve_batches(
        &self,
        previous: LaneTip,
        tip: LaneTip,
        membership: &Membership,
    ) -> Option<Vec<Arc<Batch>>> {
        let incarnation = membership.epoch.get_member(tip.lane.get_owner())?.incarnation;
        let mut digest = tip.digest;
        let resolve_batch = |sequence| {
            let batch = self.batches.get(&digest)?;
            digest = batch.header.parent;
            let header = batch.header;
            ((header.lane, header.incarnation, header.sequence) == (tip.lane, incarnation, sequence))
                .then(|| batch.clone())
        };
        let batches: Vec<_> =
            (previous.sequence + 1..=tip.sequence).rev().map(resolve_batch).collect::<Option<_>>()?;
        let is_valid = batches.first().is_some_and(|last| last.to_tip() == tip && last.is_message_boundary());
        (is_valid && digest == previous.digest).then(|| batches.into_iter().rev().collect())
    }

    /// Selects the chain of the highest valid certificate that extends the final `state`.
    pub fn select_tail(mut self, state: &LedgerState, membership: &Membership) -> Tail {
        self.certificates.retain(|certificate| {
            certificate.block.height > state.head.height && certificate.verify(membership).is_ok()
        });
        self.certificates.sort_by_key(|certificate| certificate.block);
        let mut tail = Tail { stored: StoredTail::default(), blocks: Vec::new(), is_complete: true };
        for certificate in self.certificates.iter().rev() {
            match self.resolve_headers(certificate, state.head.height + 1) {
                Some(headers) if headers[0].parent == state.head.digest => {
                    (tail.stored.certificate, tail.stored.headers) = (Some(certificate.clone()), headers);
                    break;
                }
                Some(_) => {}
                None => tail.is_complete = false,
            }
        }
        let mut lane_tips = state.lane_tips;
        for header in &tail.stored.headers {
            let Some(batches) = self.resolve_cut(header, &mut lane_tips, membership) else {
                tail.is_complete = false;
                break;
            };
            tail.stored.batches.extend(batches.iter().map(|batch| batch.encoding.clone()));
            tail.blocks.push((header.clone(), batches));
        }
        tail
    }
}
