//! The format of a snapshot: the replica's state, then the service's, divided into chunks that a manifest lists.
//!
//! Invariant: every byte is a function of the log, so correct replicas compute the same manifest for a height.

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Digest, Statement, encode};

pub const SNAPSHOT_FORMAT_VERSION: u16 = 1;
pub const SNAPSHOT_CHUNK_BYTES: usize = 512 << 10;
/// The manifest of a snapshot of this size fits the smallest frame limit.
pub const MAX_SNAPSHOT_BYTES: u64 = 32 << 30;
/// The replica's state becomes one log record.
pub const MAX_REPLICA_STATE_BYTES: u64 = 1_000 << 20;

/// What members sign. Ordered by height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SnapshotId {
    pub height: u64,
    /// Digest of the manifest.
    pub digest: Digest,
}

impl Statement for SnapshotId {
    const DOMAIN: &'static str = "stockade/snapshot";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotManifest {
    pub format_version: u16,
    /// The snapshot is the state after the block at this height.
    pub height: u64,
    /// The epoch of the next block.
    pub epoch: u64,
    pub replica_bytes: u64,
    /// `None` if no service was attached.
    pub service_bytes: Option<u64>,
    pub chunk_digests: Vec<Digest>,
}

pub(super) fn compute_manifest_digest(encoding: &[u8]) -> Digest {
    Digest::of_parts("stockade/snapshot-manifest", [encoding])
}

pub fn compute_chunk_digest(chunk: &[u8]) -> Digest {
    Digest::of_parts("stockade/snapshot-chunk", [chunk])
}

impl SnapshotManifest {
    /// Returns `None` for another format version and for inconsistent sizes.
    pub fn decode(encoding: &[u8]) -> Option<Self> {
        borsh::from_slice(encoding).ok().filter(|manifest: &Self| {
            manifest.format_version == SNAPSHOT_FORMAT_VERSION
                && manifest.replica_bytes <= MAX_REPLICA_STATE_BYTES
                && manifest.get_total_bytes().div_ceil(SNAPSHOT_CHUNK_BYTES as u64)
                    == manifest.chunk_digests.len() as u64
        })
    }

    pub fn compute_id(&self) -> SnapshotId {
        SnapshotId { height: self.height, digest: compute_manifest_digest(&encode(self)) }
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.replica_bytes.saturating_add(self.service_bytes.unwrap_or(0))
    }

    pub fn verify_chunk(&self, index: u32, chunk: &[u8]) -> bool {
        self.chunk_digests.get(index as usize) == Some(&compute_chunk_digest(chunk))
    }
}
