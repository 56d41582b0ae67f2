//! What the driver reports about its disk: stored blocks and snapshot files.

use std::sync::Arc;

use bytes::Bytes;
use stockade_types::{Digest, GapPins, MemberSet};

use crate::{DiskReport, FollowerNeeds, SnapshotCertification, SnapshotId, SnapshotPolicy, StoredHistory};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SnapshotSettings {
    pub policy: SnapshotPolicy,
    /// `false` for an archive, which prunes nothing.
    pub has_retention: bool,
    /// The members whose disks the operator has declared lost. A learner that replaces one does not wait for it.
    pub lost_members: MemberSet,
}

#[derive(Clone, Debug)]
pub enum StorageInput {
    /// The first input at a start.
    Settings(SnapshotSettings),
    /// Sent at start, after the stored snapshots, and soon after each change other than a new block.
    History(StoredHistory),
    /// Sent at start and periodically. `is_pending` until the driver has read every block that it stored at the start.
    Scrub { is_pending: bool },
    /// A read has failed since the start. It precedes the [`Self::History`] that lists its block as damaged.
    ReadFailed,
    /// Sent at start, and after [`crate::ServiceOutput::StorePins`]. A replica that never gets it pins nothing.
    Pins(Arc<GapPins>),
    /// Answers every [`crate::CatchUpEvent::QueryDisk`].
    Report(DiskReport),
    /// Whether at least twice the reserve is free, as is assumed at a start. Otherwise no snapshot is kept for a peer.
    SpareSpace(bool),
    /// What followers have asked the driver to keep since the last such input. Anyone with the role `read` can ask.
    FollowerNeeds(FollowerNeeds),
    /// The height of the snapshot that the driver has begun to write, or `None` once it has stored or abandoned it.
    SnapshotInProgress(Option<u64>),
    /// The snapshot is durable and can be served. At a start, it has its last [`crate::ServiceOutput::StoreCertification`].
    SnapshotStored { id: SnapshotId, size_bytes: u64, certification: Option<SnapshotCertification> },
    /// Answers [`crate::ServiceOutput::OpenDownload`] with the chunks that are not on disk yet.
    DownloadOpened { digest: Digest, missing_chunks: Vec<u32> },
    /// Answers every [`crate::ServiceOutput::StoreChunk`], also a failed one.
    ChunkStored,
    /// Answers [`crate::ServiceOutput::FinishDownload`], after [`Self::SnapshotStored`].
    DownloadFinished { digest: Digest, replica_state: Bytes },
    /// `needs_older_space` if the snapshot would fit on the disk in place of older ones.
    DownloadFailed { needs_older_space: bool },
}

impl StorageInput {
    /// Describes a snapshot that was just written or downloaded.
    pub fn from_new_snapshot(manifest: &crate::SnapshotManifest) -> Self {
        Self::SnapshotStored {
            id: manifest.compute_id(),
            size_bytes: manifest.get_total_bytes(),
            certification: None,
        }
    }
}
