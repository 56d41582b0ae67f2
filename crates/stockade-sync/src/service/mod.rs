//! What a replica does for its service: certified snapshots, state sync, and service-defined artifacts.
//!
//! Invariant: a replica without snapshots and artifact kinds sends none of these frames, and nothing that a service
//! says or omits makes a member blamable.

mod artifacts;
mod certifier;
mod divergence;
mod download;
mod group_space;
mod kinds;
mod manifest;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use stockade_types::{Checkpoint, Digest, EpochProof, MemberSet, ReplicaId};

pub use self::{
    artifacts::ArtifactContent,
    certifier::{MAX_HELD_SNAPSHOTS, SnapshotStanding},
    divergence::StateSample,
    group_space::{GroupSpace, SpaceReport},
    kinds::*,
    manifest::*,
};
pub(crate) use self::{
    artifacts::ArtifactPool,
    certifier::{Certifier, MAX_SNAPSHOTS_AFTER_RECOVERY},
    divergence::DivergenceMonitor,
    download::Download,
};

/// The input from which the replica's part of the snapshot at `height` is written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotSource {
    pub height: u64,
    /// See [`Checkpoint::state`].
    pub state: Bytes,
    /// The stored blocks from this height list all deduplication entries. `None` while the table has restored entries,
    /// which only an earlier snapshot lists.
    pub replay_from_height: Option<u64>,
    /// The driver must not skip it while it writes the previous snapshot. At most two per process are required.
    pub is_required: bool,
}

/// Why a replica lacks blocks that it cannot fetch by an ordinary catch-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyncBlocker {
    #[error(
        "peers have pruned the block after height {0}, and restoring a snapshot would delete this replica's complete \
         history; set snapshots.retention_s, or move the data directory away"
    )]
    CompleteHistory(u64),
    #[error("peers have pruned the block after height {0}, and none offers a certified snapshot above it")]
    NoSnapshot(u64),
    #[error("the replica is downloading the snapshot at height {0}")]
    Download(u64),
    #[error("the replica is fetching the retained blocks below height {0}")]
    Backfill(u64),
    #[error(
        "the learner lacks blocks and has no link with replica {0}, which its promotion removes and which may be the only \
         archive; start replica {0}, or if its disk is lost or it cannot catch up, restart the learner with \
         snapshots.lost_members = [{0}]"
    )]
    UnlinkedDepartingMember(ReplicaId),
    #[error("the learner is verifying its stored blocks, since its promotion may remove the only other copy")]
    Scrub,
    #[error(
        "the learner is repairing the block at height {0}, since its promotion may remove the only intact copy; if the \
         departing member cannot supply it, keep that member's disk, and restart the learner with its id in \
         snapshots.lost_members"
    )]
    Repair(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncStatus {
    pub blocker: Option<SyncBlocker>,
    /// An upper bound while the blocker is [`SyncBlocker::Backfill`], and otherwise 0.
    pub missing_retained_block_count: u64,
    /// The undamaged linked peers that claim this replica's first block and all later pruned ones. `None` if it has retention.
    pub archive_peers: Option<MemberSet>,
    /// The stored snapshots that a service may restore, best first.
    pub certified_snapshots: Vec<SnapshotId>,
    /// A height at which `f + 1` members signed another snapshot than this replica, with no agreement since.
    pub disputed_snapshot_height: Option<u64>,
    /// A height at which `f + 1` services had another state than this replica's, with no agreement since.
    pub diverged_height: Option<u64>,
}

/// The driver's reports about snapshots on its disk, and the service's calls.
#[derive(Clone, Debug)]
pub enum ServiceInput {
    /// `interval_blocks` enables [`ServiceOutput::CreateSnapshot`]. Unless `has_retention`, the replica does not
    /// replace stored blocks with a snapshot.
    ConfigureSnapshots {
        interval_blocks: Option<u64>,
        has_retention: bool,
    },
    /// The members whose disks the operator has declared lost. A learner that replaces one does not wait for its link.
    LostMembers(MemberSet),
    /// Sent at start and periodically. `is_pending` until the driver has read every block that it stored at the start.
    Scrub {
        is_pending: bool,
        damaged_heights: Vec<u64>,
    },
    /// The replica has a service, which may be down.
    ServiceConfigured,
    /// Sent at start, and soon after each change other than a new block.
    StoredHistory(crate::StoredHistory),
    /// The service cannot continue without a snapshot of at least this height, which the disk lacks. `None` retracts
    /// the request, and so does the end of a download.
    NeedSnapshot(Option<u64>),
    /// All drivers sample the same heights, in ascending order.
    StateSample(StateSample),
    /// The service's state no longer follows from the one that was sampled.
    ServiceReset,
    /// Sent at start: an earlier process found that the service had diverged at `height`.
    ServiceDiverged {
        height: u64,
    },
    /// The snapshot is durable and can be served.
    SnapshotStored(SnapshotId),
    /// Replaces [`Self::SnapshotStored`] at a start, with the snapshot's last [`ServiceOutput::StoreStanding`].
    StandingLoaded(SnapshotStanding),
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
    /// Precedes [`Self::DownloadFailed`] if the snapshot would fit on the disk in place of older ones.
    DownloadLacksSpace,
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
    /// Precedes the delivery of the block at the source's height. The driver may skip the snapshot.
    CreateSnapshot(Arc<SnapshotSource>),
    DeleteSnapshot(SnapshotId),
    /// The driver stores it durably with the snapshot, in place of the previous one.
    StoreStanding(SnapshotStanding),
    /// Snapshots on this disk on which a quorum agrees make the blocks below `height` unnecessary.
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
    /// The verified block below the first stored one, or below the previous output of this kind. A confirmed one may
    /// instead replace the newest unconfirmed block.
    PrependBlock(crate::RepairedBlock),
    /// Emitted on each change.
    Status(SyncStatus),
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
