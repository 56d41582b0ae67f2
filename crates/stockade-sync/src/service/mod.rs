//! What a replica does for its service: certified snapshots, state sync, and service-defined artifacts.
//!
//! Invariant: a replica without snapshots and artifact kinds sends none of these frames, and nothing that a service
//! says or omits makes a member blamable.

mod artifacts;
mod certifier;
mod download;
mod kinds;
mod manifest;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use stockade_types::{Checkpoint, Digest, EpochProof};

pub use self::{
    artifacts::ArtifactContent,
    certifier::{Inventory, MAX_HELD_SNAPSHOTS, SnapshotOffer},
    kinds::*,
    manifest::*,
};
pub(crate) use self::{artifacts::ArtifactPool, certifier::Certifier, download::Download};

/// The driver's reports about snapshots on its disk, and the service's calls.
#[derive(Clone, Debug)]
pub enum ServiceInput {
    /// `interval_blocks` enables [`ServiceOutput::CreateSnapshot`]. Unless `has_retention`, the replica does not
    /// replace a complete history with a snapshot.
    ConfigureSnapshots {
        interval_blocks: Option<u64>,
        has_retention: bool,
    },
    /// The lowest height that is not pruned.
    FirstHeight(u64),
    /// The snapshot is durable and can be served.
    SnapshotStored(SnapshotId),
    /// Answers [`ServiceOutput::OpenDownload`] with the chunks that are not on disk yet.
    DownloadOpened {
        digest: Digest,
        missing_chunks: Vec<u32>,
    },
    /// Answers every [`ServiceOutput::StoreChunk`], also a failed one.
    ChunkStored,
    /// Answers [`ServiceOutput::FinishDownload`], after [`Self::SnapshotStored`].
    DownloadFinished {
        digest: Digest,
        replica_state: Bytes,
    },
    DownloadFailed,
    /// Replaces the artifact kinds. If they differ, every artifact is dropped.
    RegisterKinds(ArtifactKinds),
    /// Overwrites one of the replica's own slots; `None` retracts its artifact.
    Publish {
        kind: u16,
        slot: u16,
        body: Option<Bytes>,
    },
    /// Answers every [`ServiceOutput::ValidateArtifact`].
    Verdict {
        slot: SlotId,
        digest: Digest,
        verdict: ArtifactVerdict,
    },
}

#[derive(Clone, Debug)]
pub enum ServiceOutput {
    /// Precedes the delivery of the block at the checkpoint's height. The driver may skip the snapshot.
    CreateSnapshot(Arc<Checkpoint>),
    DeleteSnapshot(SnapshotId),
    /// Certified snapshots on this disk make the blocks below `height` unnecessary.
    AllowPruning {
        height: u64,
    },
    /// Replaces any earlier download.
    OpenDownload(Arc<SnapshotManifest>),
    /// The chunk is verified.
    StoreChunk {
        index: u32,
        chunk: Bytes,
    },
    FinishDownload,
    /// The log continues after this checkpoint, whose successor's first message has `first_index`.
    InstallCheckpoint {
        checkpoint: Arc<Checkpoint>,
        epoch_proofs: Vec<Arc<EpochProof>>,
        first_index: u64,
    },
    /// At most one validation per slot is outstanding.
    ValidateArtifact {
        slot: SlotId,
        digest: Digest,
        body: Bytes,
    },
    /// The slot has a new accepted artifact, or none.
    ArtifactChanged {
        slot: SlotId,
        body: Option<Bytes>,
    },
}
