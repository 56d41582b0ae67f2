//! Fetches the record of the next block of a replay, if the members have lost one of its entries.
//!
//! Invariant: `f + 1` members have returned the same record. The replica takes the delivery's result from it, which no digest
//! covers completely.
//! Memory: one record, and one digest per member.

use std::collections::BTreeMap;

use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{
    Digest, Epoch, EpochChain, FinalBlock, HistoryRequest, MemberSet, MerkleTree, ReplicaId,
};

use super::{
    encoding::MAX_CHUNK_BYTES,
    record_parts::{RecordAssembler, compute_record_digest, decode_final_block, decode_part},
};
use crate::tuning::record_job::EXPECTED_RECORD_BYTES;

#[derive(Debug, Default)]
pub(super) struct RecordJob {
    /// The digest of each member's record, without its certificate.
    record_digests: BTreeMap<ReplicaId, Digest>,
    /// Set while the parts of a record whose digest `f + 1` members returned are being fetched.
    assembler: Option<RecordAssembler>,
    /// The record that `f + 1` members returned.
    block: Option<FinalBlock>,
}

fn is_header_consistent(FinalBlock { header, summary, certificate, .. }: &FinalBlock, height: u64) -> bool {
    (header.height, summary.height, summary.block) == (height, height, header.compute_digest())
        && (header.next_epoch.is_none() || certificate.is_some())
}

/// Checks everything else in `block` that its summary determines.
pub(super) fn is_consistent(block: &FinalBlock) -> bool {
    let FinalBlock { header, summary, .. } = block;
    let ids = block.messages.iter().map(|message| message.id).collect();
    let last_tips = block.batches.chunk_by(|left, right| left.lane == right.lane).filter_map(<[_]>::last);
    (summary.message_count as usize, summary.root)
        == (block.messages.len(), MerkleTree::from_leaves(ids).get_root())
        && last_tips.eq(&header.cut)
        && header.next_epoch == block.next_epoch.as_ref().map(Epoch::compute_digest)
}

fn create_spec(fallback: MemberSet, expected_bytes: u64) -> FetchSpec {
    FetchSpec { holders: MemberSet::EMPTY, fallback, urgency: Urgency::Background, expected_bytes }
}

impl RecordJob {
    /// Returns the record that `f + 1` members returned.
    pub fn get_record(&self) -> Option<&FinalBlock> {
        self.block.as_ref()
    }

    /// Returns the next request for a record that is not yet complete.
    pub fn get_record_need(&self, height: u64, peers: MemberSet) -> (HistoryRequest, FetchSpec) {
        if let Some(assembler) = &self.assembler {
            let request = HistoryRequest::RecordPart { height, part_index: assembler.get_part_count() };
            return (request, create_spec(peers, MAX_CHUNK_BYTES));
        }
        let unasked = peers - self.record_digests.keys().copied().collect();
        (HistoryRequest::FinalBlock { height }, create_spec(unasked, EXPECTED_RECORD_BYTES))
    }

    pub fn accept_record(
        &mut self,
        epochs: &EpochChain,
        peer: ReplicaId,
        height: u64,
        body: &[u8],
    ) -> Outcome {
        let response = decode_final_block(body).filter(|(block, stated_digest)| {
            is_header_consistent(block, height) && (stated_digest.is_some() || is_consistent(block))
        });
        // Blamable: a correct member serves a record that it computed or verified, and whose checksum it has checked.
        let Some((block, stated_digest)) = response else { return Outcome::Invalid };
        let (digest, membership) =
            (stated_digest.unwrap_or_else(|| compute_record_digest(&block)), epochs.get_newest());
        self.record_digests.insert(peer, digest);
        let agreeing = (self.record_digests.iter())
            .filter(|&(&member, &other)| other == digest && membership.members.contains(member));
        if self.block.is_none() && agreeing.count() >= membership.thresholds.one_honest {
            match stated_digest {
                Some(digest) => _ = self.assembler.get_or_insert_with(|| RecordAssembler::new(digest)),
                None => self.block = Some(FinalBlock { certificate: None, ..block }),
            }
        }
        Outcome::Delivered
    }

    pub fn accept_part(&mut self, part_index: u32, body: &[u8]) -> Outcome {
        let is_next = |assembler: &&mut RecordAssembler| {
            self.block.is_none() && assembler.get_part_count() == part_index
        };
        let Some(assembler) = self.assembler.as_mut().filter(is_next) else { return Outcome::Missing };
        let Ok(block) = assembler.append_part(body) else {
            // A correct member can have restored another record from a backup. Only a malformed part is blamable.
            return if decode_part(body).is_ok() { Outcome::Missing } else { Outcome::Invalid };
        };
        self.block = block;
        Outcome::Delivered
    }
}
