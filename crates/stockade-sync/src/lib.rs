//! Everything that a replica fetches outside the live data path: final blocks that it has missed, replacements for
//! damaged blocks, epoch proofs, certified snapshots and its service's artifacts. The crate performs no I/O.
//!
//! [`CatchUp`] is the only component that a replica calls. A follower calls [`FollowerHistory`] and [`Download`].

mod block_clock;
mod catch_up;
mod epochs;
mod follower;
mod gap_pins;
mod gap_priority;
mod gap_wait;
mod history;
mod history_pin;
mod inventory;
mod inventory_sender;
mod plan;
mod promotion;
mod protocol;
mod recovery_claims;
mod recovery_notices;
mod removal;
mod replay;
mod replay_rate;
mod service;
mod snapshot_limits;
mod status;
mod storage_input;
mod tuning;

pub use block_clock::BlockClock;
pub use catch_up::CatchUp;
pub use follower::{FollowerHistory, FollowerNeeds};
pub use history::{
    BlockContent, BlockRequest, DiskQuery, DiskReport, FetchedBlock, HistoryFetcher, HistoryPosition,
    MAX_HEADERS_PER_RESPONSE, Purpose, StoredHistory, build_history_response,
};
pub use history_pin::HistoryPin;
pub use inventory::{
    Inventory, MAX_STATED_RANGES, PeerInventory, SnapshotOffer, SnapshotPolicy, SnapshotUse, SpaceReport,
};
pub use protocol::{
    ArtifactContent, CatchUpContext, CatchUpEvent, CatchUpFrame, CatchUpRequest, CatchUpResponse,
};
pub use recovery_notices::create_recovery_notification;
pub use service::{
    ArtifactError, ArtifactKind, ArtifactKinds, ArtifactPriority, ArtifactVerdict, Download, GroupRuntime,
    GroupSpace, MAX_ARTIFACT_BYTES, MAX_ARTIFACT_BYTES_PER_MEMBER, MAX_ARTIFACT_BYTES_PER_S,
    MAX_ARTIFACT_KINDS, MAX_ARTIFACT_SLOTS, MAX_REPLICA_STATE_BYTES, MAX_SNAPSHOT_BYTES,
    MIN_ARTIFACT_CHARGE_BYTES, ResultGroup, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_FORMAT_VERSION, ServiceInput,
    ServiceOutput, SlotId, SnapshotCertification, SnapshotId, SnapshotManifest, SnapshotSource, StateSample,
    compute_chunk_digest, create_result_need,
};
pub use snapshot_limits::MAX_HELD_SNAPSHOTS;
pub use status::{CatchUpBlocker, CatchUpStatus};
pub use storage_input::{SnapshotSettings, StorageInput};
