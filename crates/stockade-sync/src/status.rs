//! What [`crate::CatchUp`] reports to its driver.

use std::num::NonZeroU64;

use stockade_types::{MemberSet, ReplicaId};

use crate::SnapshotId;

/// Why a replica lacks blocks that it cannot fetch by an ordinary catch-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatchUpBlocker {
    #[error(
        "peers have pruned or lost the block after height {0}, and none offers a certified snapshot above it"
    )]
    NoSnapshot(u64),
    #[error("the replica is downloading the snapshot at height {0}")]
    Download(u64),
    #[error(
        "the disk cannot store the snapshot at height {0}, which the replica needs; its log names the cause"
    )]
    DownloadFailed(u64),
    #[error("the replica is fetching the retained blocks below height {0}")]
    Backfill(u64),
    #[error(
        "the learner lacks blocks or results and has no link with replica {0}, which its promotion removes and which may be the only \
         archive; start replica {0}, and free space if its disk is full. If its disk is lost or it cannot catch up, \
         restart the learner with snapshots.lost_members = [{0}], which abandons the blocks that only it has"
    )]
    UnlinkedDepartingMember(ReplicaId),
    #[error("the learner is verifying its stored blocks, since its promotion may remove the only other copy")]
    Scrub,
    #[error(
        "the learner is fetching the block at height {0}, since its promotion may remove the only intact copy; if the \
         departing member cannot supply it, keep that member's disk, and restart the learner with its id in \
         snapshots.lost_members"
    )]
    Repair(u64),
    #[error(
        "the learner waits for its service and for the results up to height {0}, since its promotion may remove their \
         only other copy. If a departing member cannot supply one, for example because the keys of its proof are retired, \
         keep that member's disk, and restart the learner with its id in snapshots.lost_members"
    )]
    Results(u64),
    #[error(
        "the learner has no service, so it cannot fetch the results of replica {0}, which its promotion removes; give it \
         the service, or if other archives have those results, restart it with snapshots.lost_members = [{0}]"
    )]
    NoService(ReplicaId),
    #[error(
        "replica {member}, which the learner's promotion removes, offers the block at height {height}, but the learner \
         cannot verify it; its certificate may rest on retired keys. Stop the learner and run `stockade backup restore` \
         with a backup of replica {member}, or keep that member's disk, and restart the learner with \
         snapshots.lost_members = [{member}]"
    )]
    Unverifiable { member: ReplicaId, height: u64 },
    #[error(
        "replica {member}, which the learner's promotion removes, has had read errors, so its block at height {height} may \
         be intact. Repair that disk and restart replica {member}. If the errors are permanent, keep the disk, and \
         restart the learner with snapshots.lost_members = [{member}]"
    )]
    Unreadable { member: ReplicaId, height: u64 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatchUpStatus {
    pub blocker: Option<CatchUpBlocker>,
    /// The required blocks that are not held, whether or not a peer claims them.
    pub missing_retained_block_count: u64,
    /// The linked peers that claim every block of this replica that another peer lacks. `None` if it has retention.
    pub archive_peers: Option<MemberSet>,
    /// The configured or inherited interval.
    pub snapshot_interval_blocks: Option<NonZeroU64>,
    /// The stored snapshots that a service may restore, best first.
    pub certified_snapshots: Vec<SnapshotId>,
    /// Whether a quorum has signed the first of them.
    pub has_confirmed_snapshot: bool,
    /// A height at which `f + 1` members signed another snapshot than this replica, with no agreement since.
    pub disputed_snapshot_height: Option<u64>,
    /// A height at which `f + 1` services had another state than this replica's, with no agreement since.
    pub diverged_height: Option<u64>,
    /// A quorum of other members agrees on other results than this replica's, at this height or later.
    pub refuted_height: Option<u64>,
}
