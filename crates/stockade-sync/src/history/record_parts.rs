//! Divides the record of a final block, which can exceed a frame, into parts that are verified one by one.
//!
//! A part is Borsh `(Option<Digest>, Vec<u8>)`: the digest of the next part, and up to [`MAX_CHUNK_BYTES`] of the
//! record's encoding. The record's digest is that of its first part.
//! Invariant: the encoding leaves out the certificate and the unconfirmed mark, in which correct members differ.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use bytes::Bytes;
use stockade_types::{
    BlockHeader, DeliverySummary, Digest, EpochChain, FinalBlock, ReplicaId, encode, is_bug_planted,
};

use super::encoding::MAX_CHUNK_BYTES;

pub(super) fn compute_part_digest(part: &[u8]) -> Digest {
    Digest::of_parts("stockade/block-record", [part])
}

/// Returns at least one part.
pub(super) fn split_record(block: &FinalBlock) -> Vec<Bytes> {
    let encoding = encode(&FinalBlock { certificate: None, ..block.to_unmarked() });
    let mut parts: Vec<Bytes> = Vec::new();
    for content in encoding.chunks(MAX_CHUNK_BYTES as usize).rev() {
        let next_digest = parts.last().map(|part| compute_part_digest(part));
        parts.push(encode(&(next_digest, content)).into());
    }
    parts.reverse();
    parts
}

pub(super) fn compute_record_digest(block: &FinalBlock) -> Digest {
    compute_part_digest(&split_record(block)[0])
}

/// Returns the value that `f + 1` members of the newest epoch have stated.
pub(super) fn find_agreed_digest(
    statements: impl Iterator<Item = (ReplicaId, Digest)>,
    epochs: &EpochChain,
) -> Option<Digest> {
    let (membership, mut counts) = (epochs.get_newest(), BTreeMap::new());
    let mut digests =
        statements.filter(|(peer, _)| membership.members.contains(*peer)).map(|(_, digest)| digest);
    digests.find(|&digest| {
        *counts.entry(digest).and_modify(|count| *count += 1).or_insert(1) >= membership.thresholds.one_honest
            || is_bug_planted("one_holder_confirms_record")
    })
}

#[derive(Debug)]
pub(super) struct InvalidPart;

/// Collects the parts of the record with a known digest, in order.
#[derive(Debug)]
pub(super) struct RecordAssembler {
    /// `None` after the last part.
    next_digest: Option<Digest>,
    part_count: u32,
    encoding: Vec<u8>,
}

/// Returns the digest of the next part, and the content.
pub(super) fn decode_part(part: &[u8]) -> Result<(Option<Digest>, Vec<u8>), InvalidPart> {
    borsh::from_slice(part).map_err(|_| InvalidPart)
}

impl RecordAssembler {
    pub fn new(record_digest: Digest) -> Self {
        Self { next_digest: Some(record_digest), part_count: 0, encoding: Vec::new() }
    }

    pub fn get_part_count(&self) -> u32 {
        self.part_count
    }

    /// Returns the first two fields of an incomplete record.
    pub fn read_header(&self) -> Option<(BlockHeader, DeliverySummary)> {
        BorshDeserialize::deserialize(&mut &self.encoding[..]).ok()
    }

    /// Returns the record after its last part. An error changes nothing.
    pub fn append_part(&mut self, part: &[u8]) -> Result<Option<FinalBlock>, InvalidPart> {
        if self.next_digest != Some(compute_part_digest(part)) {
            return Err(InvalidPart);
        }
        let (next_digest, content) = decode_part(part)?;
        self.next_digest = next_digest;
        self.part_count += 1;
        self.encoding.extend(content);
        if self.next_digest.is_some() {
            return Ok(None);
        }
        Ok(borsh::from_slice(&std::mem::take(&mut self.encoding)).ok())
    }
}
