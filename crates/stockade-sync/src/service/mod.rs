//! What a replica does for its service: certified snapshots, state sync, and service-defined artifacts.
//!
//! Invariant: a replica without snapshots and artifact kinds sends none of these frames, and nothing that a service
//! says or omits makes a member blamable.

mod artifacts;
mod certifier;
mod divergence;
mod download;
mod downloader;
mod group_runtime;
mod group_space;
mod kinds;
mod manifest;
mod pin;
mod results;
mod schedule;
#[cfg(test)]
mod snapshot_tests;
#[cfg(test)]
mod tests;

use std::{num::NonZeroU64, sync::Arc};

use bytes::Bytes;
use stockade_types::{
    Checkpoint, DeliverySummary, Digest, EpochProof, GapPins, HeightRanges, MemberSet, ReplicaId,
    ResultRequest, Signature,
};

use crate::CatchUpStatus;

pub(crate) use self::{
    artifacts::ArtifactPool,
    certifier::Certifier,
    divergence::DivergenceMonitor,
    downloader::Downloader,
    group_space::evaluate_group_space,
    results::{MAX_SENT_SIGNATURES, ResultExchange},
    schedule::SnapshotSchedule,
};
pub use self::{
    certifier::SnapshotCertification,
    divergence::StateSample,
    download::Download,
    group_runtime::GroupRuntime,
    group_space::GroupSpace,
    kinds::{
        ArtifactError, ArtifactKind, ArtifactKinds, ArtifactPriority, ArtifactVerdict, MAX_ARTIFACT_BYTES,
        MAX_ARTIFACT_BYTES_PER_MEMBER, MAX_ARTIFACT_BYTES_PER_S, MAX_ARTIFACT_KINDS, MAX_ARTIFACT_SLOTS,
        MIN_ARTIFACT_CHARGE_BYTES, SlotId,
    },
    manifest::{
        MAX_REPLICA_STATE_BYTES, MAX_SNAPSHOT_BYTES, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_FORMAT_VERSION,
        SnapshotId, SnapshotManifest, compute_chunk_digest,
    },
    results::{ResultGroup, create_result_need},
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

/// The service's calls, and the driver's reports about it.
#[derive(Clone, Debug)]
pub enum ServiceInput {
    /// The height after the service's state, or after the newest certified snapshot on the disk that has a later one.
    /// It is 1 if the certified snapshots have no service state. The blocks from this height on are fetched, and are not pruned.
    FirstNeededHeight(u64),
    /// The service has yet to apply the blocks up to this height, or the driver to fetch their results.
    AwaitedResultHeight(Option<u64>),
    /// `departing_members` have answered that they have no result and no proof at `heights` that the driver needs.
    ReleasedResults { departing_members: MemberSet, heights: HeightRanges },
    /// The service cannot continue without a snapshot of at least this height, which the disk lacks. `None` retracts
    /// the request, and so does the end of a download.
    NeedSnapshot(Option<u64>),
    /// All drivers sample the same heights, in ascending order.
    StateSample(StateSample),
    /// The service's state no longer follows from the one that was sampled.
    ServiceReset,
    /// Sent at start: earlier processes have stored results up to this height.
    ResultsLoaded { last_height: u64 },
    /// Sent at start: an earlier process found that the service had diverged at `height`.
    ServiceDiverged { height: u64, refuted_height: Option<u64> },
    /// Includes the indexes whose results the driver can serve. A last range that ends at `u64::MAX` includes future results.
    ResultIndexes(HeightRanges),
    /// The replica's signature of the results of the block at `height`, for every peer.
    ResultSignature { height: u64, signature: Signature },
    /// The replica orders it once as a record of its own lane, in place of an earlier one that it has not sealed yet.
    ResultDigests(Bytes),
    /// Replaces the requests that should be in flight, each with the peers that may answer it.
    ResultNeeds(Vec<(ResultRequest, MemberSet)>),
    /// Replaces the artifact kinds. If they differ, every artifact is dropped.
    RegisterKinds(ArtifactKinds),
    /// Overwrites one of the replica's own slots; `None` retracts its artifact.
    Publish { kind: u16, slot: u16, body: Option<Bytes> },
    /// Answers every [`ServiceOutput::ValidateArtifact`].
    Verdict { slot: SlotId, digest: Digest, verdict: ArtifactVerdict },
}

#[derive(Clone, Debug)]
pub enum ServiceOutput {
    /// Precedes the delivery of the block at the source's height. The driver may skip the snapshot.
    CreateSnapshot(Arc<SnapshotSource>),
    DeleteSnapshot(SnapshotId),
    /// The driver stores it durably with the snapshot, in place of the previous one.
    StoreCertification(SnapshotCertification),
    /// The driver stores it, and states it in [`crate::SnapshotSettings`] at the next start.
    StoreInheritedInterval(Option<NonZeroU64>),
    /// The driver stores `pins` in place of the previous ones, with the summaries of their windows. `summaries` are verified.
    StorePins {
        pins: GapPins,
        summaries: Vec<DeliverySummary>,
    },
    /// Snapshots on this disk make the blocks below `height` unnecessary. It replaces the previous height, even a greater one.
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
    /// Emitted on each change.
    Status(CatchUpStatus),
    /// Emitted on each change, if the replica has a service.
    ResultGroup(Box<ResultGroup>),
    /// What `peer` states to be its signatures of the results at some heights.
    ResultSignatures {
        peer: ReplicaId,
        signatures: Vec<(u64, Signature)>,
    },
    /// Ends a need of [`ServiceInput::ResultNeeds`]. The body is not verified.
    ResultResponse {
        peer: ReplicaId,
        request: ResultRequest,
        body: Bytes,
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
