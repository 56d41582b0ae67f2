//! Fetches the record of the next block of a replay, if the members have lost one of its entries.
//!
//! Invariant: `f + 1` members have returned the same record. The replica takes the delivery's result from it, which no digest
//! covers completely.
//! Memory: one record, and one digest per member.

use std::collections::BTreeMap;

use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{Digest, EpochChain, FinalBlock, HistoryRequest, MemberSet, ReplicaId};

use super::{
    encoding::MAX_CHUNK_BYTES,
    record_parts::{RecordAssembler, compute_part_digest, decode_part, find_agreed_digest},
};
use crate::tuning::record_job::EXPECTED_RECORD_BYTES;

#[derive(Debug, Default)]
pub(super) struct RecordJob {
    /// The digest of each member's first part, which covers its whole record.
    record_digests: BTreeMap<ReplicaId, Digest>,
    /// Set once `f + 1` members have returned the same first part.
    assembler: Option<RecordAssembler>,
    block: Option<FinalBlock>,
}

impl RecordJob {
    /// Returns the record that `f + 1` members returned.
    pub fn get_record(&self) -> Option<&FinalBlock> {
        self.block.as_ref()
    }

    /// Returns the next request for a record that is not yet complete.
    pub fn get_record_need(&self, height: u64, peers: MemberSet) -> (HistoryRequest, FetchSpec) {
        let (part_index, fallback, expected_bytes) = match &self.assembler {
            Some(assembler) => (assembler.get_part_count(), peers, MAX_CHUNK_BYTES),
            None => (0, peers - self.record_digests.keys().copied().collect(), EXPECTED_RECORD_BYTES),
        };
        let spec =
            FetchSpec { holders: MemberSet::EMPTY, fallback, urgency: Urgency::Background, expected_bytes };
        (HistoryRequest::RecordPart { height, part_index }, spec)
    }

    /// Only a malformed part is blamable, since a correct member can have restored another record from a backup.
    pub fn accept_part(
        &mut self,
        epochs: &EpochChain,
        peer: ReplicaId,
        part_index: u32,
        body: &[u8],
    ) -> Outcome {
        if decode_part(body).is_err() {
            return Outcome::Invalid;
        }
        if self.assembler.is_none() && part_index == 0 {
            self.record_digests.insert(peer, compute_part_digest(body));
            let digests = self.record_digests.iter().map(|(&peer, &digest)| (peer, digest));
            let Some(digest) = find_agreed_digest(digests, epochs) else { return Outcome::Delivered };
            self.assembler = Some(RecordAssembler::new(digest));
        }
        let Some(Ok(block)) = self.assembler.as_mut().map(|assembler| assembler.append_part(body)) else {
            return Outcome::Missing;
        };
        self.block = block;
        Outcome::Delivered
    }
}
