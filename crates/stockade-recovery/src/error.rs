//! The errors of backups and recoveries.

use std::{
    fmt, io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use stockade_accountability::ChangeError;
use stockade_storage::{ReadError, StorageError};
use stockade_types::{Digest, EpochChainError, HeightRanges, MAX_RECORD_BYTES, ReceiptError, ReplicaId};

fn join_items(items: impl IntoIterator<Item: ToString>, separator: &str) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(separator)
}

/// The part of a backup that has false data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupPart {
    /// A block, or the structure of the log.
    Block,
    /// The checkpoint, or a snapshot without signatures.
    State,
}

/// Why a backup or a recovery step failed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum RecoveryError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(
        "{cause}; data directory {directory} may hold blocks or votes that this command must check. If the error repeats, \
         back the directory up with `stockade backup create`, give that backup to any `recovery plan`, and move the \
         directory away. It then counts as a lost disk"
    )]
    UnreadableDisk { directory: PathBuf, cause: StorageError },
    #[error("output directory {0} is not empty")]
    OutputNotEmpty(PathBuf),
    #[error("{path} is not an intact {kind} of format version {version}")]
    MalformedDocument { path: PathBuf, kind: &'static str, version: u16 },
    #[error("backup {directory} is invalid at height {height}: {cause}")]
    InvalidBackup { directory: PathBuf, part: BackupPart, height: u64, cause: String },
    #[error(
        "the other backups refute backup {} at height {height}: {cause}; plan without it",
        join_items(directories.iter().map(|directory| directory.display()), " or ")
    )]
    RefutedBackup { directories: Vec<PathBuf>, height: u64, cause: String },
    #[error(
        "backup {directory} has no certified block at or above its checkpoint at height {height}, as when its replica \
         has just restored a snapshot; keep it, since `recovery plan` and a restore onto an existing log use its \
         blocks, and create another once that replica is ready"
    )]
    NoCertifiedBlock { directory: PathBuf, height: u64 },
    #[error(
        "backup {directory} has data that a member could have edited: {}. Use the backups of other members, or pass \
         --allow-unverified-state if you trust the member whose backup has that data",
        join_items(parts, "; ")
    )]
    Unverified { directory: PathBuf, parts: Vec<UnverifiedPart> },
    #[error(
        "backup {directory} is not the one that `recovery plan` named: {cause}. Copy that backup again, or repeat \
         `recovery plan` with another --plan to write it again"
    )]
    UnplannedBackup { directory: PathBuf, cause: String },
    #[error(
        "backup {directory} has a certified block at height {height} that differs from the log that continues"
    )]
    ConflictingBlock { directory: PathBuf, height: u64 },
    #[error(
        "another process has changed the log in data directory {directory}; stop it, and repeat the command"
    )]
    ConcurrentChange { directory: PathBuf },
    #[error("the logs in {first} and {second} have different blocks at height {height}")]
    ConflictingLogs { first: PathBuf, second: PathBuf, height: u64 },
    #[error("a recovery needs at least one backup whose checkpoint or snapshot reaches a certified block")]
    NoBackup,
    #[error(
        "the group file or a discarded block has epoch {known_epoch}, but the kept log ends in epoch {backup_epoch}; use a newer \
         backup, or accept the loss of the later epochs with --discard-later-epochs"
    )]
    LaterEpochs { known_epoch: u64, backup_epoch: u64 },
    #[error(
        "this group file has epoch {epoch}, but the plan was made with epoch {plan_epoch}; plan again with this file"
    )]
    NewerGroupFile { epoch: u64, plan_epoch: u64 },
    #[error(
        "a recovery that the planner did not know has started epoch {epoch}, and a second one would fork the group; \
         plan again with a group file that has that epoch, and with a backup of every surviving disk"
    )]
    AlreadyRecovered { epoch: u64 },
    #[error(
        "no backup has the messages of block {height} or a later snapshot, so no service could continue and the group \
         would stay busy. Add a backup that has them, or pass --damaged-blocks discard to lose the blocks {height} to \
         {certified_height}. If the services have stored their state after that block, pass --damaged-blocks keep"
    )]
    UnappliableBlock { height: u64, certified_height: u64 },
    #[error(
        "the blocks below height {first_height} are pruned, and no intact, certified snapshot in the backups covers \
         them, so no service could restore its state. Add a backup that has such a snapshot. If the services have stored \
         their state after those blocks, or the group has no service, pass --damaged-blocks keep"
    )]
    MissingServiceSnapshot { first_height: u64 },
    #[error(
        "the log would end at height {last_height}, its last certified block below the damage, and no usable snapshot \
         up to that height covers the pruned blocks, so no service could restore its state. Add a backup that has such \
         a snapshot or the damaged block. If the services have already applied that block, pass --damaged-blocks keep"
    )]
    DiscardedSnapshot { last_height: u64 },
    #[error(
        "this group file has a later recovery, which started epoch {epoch} and abandoned this plan; apply that recovery's plan"
    )]
    SupersededPlan { epoch: u64 },
    #[error(
        "data directory {directory} is a file copy, and its original may have voted in epoch {epoch}. If the copy was \
         made after the last use of the original, run `stockade replica adopt-directory` and repeat the command. \
         Otherwise move it away and repeat the command; the replica then rejoins"
    )]
    FileCopy { directory: PathBuf, epoch: u64 },
    #[error(
        "a recovery has abandoned the log in data directory {directory}: {cause}; move that directory away, and \
         repeat the command"
    )]
    AbandonedLog { directory: PathBuf, cause: ReceiptError },
    #[error("the plan is for group {actual}, not for group {expected}")]
    OtherGroup { actual: Digest, expected: Digest },
    #[error(
        "backup {directory} ends at height {height}, and is not the log of height {plan_height} that the plan continues"
    )]
    WrongBackup { directory: PathBuf, height: u64, plan_height: u64 },
    #[error("the plan is invalid: {0}")]
    InvalidPlan(&'static str),
    #[error("the plans are not copies of one plan")]
    DifferentPlans,
    #[error("the changes do not apply: {0}")]
    Change(#[from] ChangeError),
    #[error("the group's governance did not adopt the approved change; plan again with fewer changes")]
    NotAdopted,
    #[error(
        "the changes do not fit in an approval: it has {0} bytes, which exceeds the limit of {MAX_RECORD_BYTES}; plan with fewer changes or shorter addresses"
    )]
    OversizedChanges(usize),
    #[error(transparent)]
    Epochs(#[from] EpochChainError),
    #[error("the key of replica {replica} is not the key of a member that may sign in epoch {epoch}")]
    NotSigner { replica: ReplicaId, epoch: u64 },
    #[error(
        "the key of replica {replica} is not the key of a member in epoch {epoch}; see key_file and `stockade group update`"
    )]
    NotMember { replica: ReplicaId, epoch: u64 },
    #[error(
        "data directory {directory} holds a block at height {height} that the plan lacks; back it up and plan again \
         with that backup too, or move the directory away to discard the block. Only the second helps if `recovery plan` \
         has printed `Omitted` for that backup"
    )]
    UncoveredBlock { directory: PathBuf, height: u64 },
    #[error(
        "the backup's log has {log_bytes} bytes, but this member has space for {headroom_bytes}, and an embedded service \
         would need the blocks below height {prunable_height}, since no snapshot has service state; pass \
         --embedded-service false to omit them, or --embedded-service true to import them"
    )]
    UnknownService { prunable_height: u64, log_bytes: u64, headroom_bytes: u64 },
    #[error(
        "this member has signed another closing block for epoch {0}, and two complete plans would fork the group; \
         pass --force only if the other plan is destroyed"
    )]
    OtherPlanSigned(u64),
    #[error("the plan has {signer_count} of {quorum} signatures in its current round; sign it first")]
    Incomplete { signer_count: usize, quorum: usize },
    #[error(
        "no block at heights {heights:?} is readable both in data directory {directory} and in the backup, so the logs \
         cannot be compared; repeat the command, or move the directory away"
    )]
    IncomparableLog { directory: PathBuf, heights: RangeInclusive<u64> },
    #[error(
        "backup {directory} and the group file are on different histories, of which a recovery abandoned one: {cause}"
    )]
    AbandonedBackup { directory: PathBuf, cause: ReceiptError },
    #[error(
        "the plan's timestamp is {ahead_ms} ms ahead of this host's clock, and the group would save nothing for that \
         long; correct the clock that is wrong, and plan again if it is the planner's"
    )]
    FuturePlan { ahead_ms: u64 },
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, RecoveryError>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T, RecoveryError> {
        self.map_err(|cause| RecoveryError::Io { operation, path: path.to_owned(), cause })
    }
}

/// Data that no signature and no replay verifies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the `Display` implementation documents each variant")]
pub enum UnverifiedPart {
    Checkpoint,
    Snapshot { height: u64, digest: Digest },
    Batches { heights: HeightRanges },
    Blocks { heights: HeightRanges },
}

impl fmt::Display for UnverifiedPart {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Checkpoint => formatter.write_str(
                "the checkpoint's sanctions, open proposals and live messages, because no signed snapshot follows the \
                 damaged or pruned blocks",
            ),
            Self::Snapshot { height, .. } => write!(
                formatter,
                "the snapshot at height {height}, which lacks the signatures of f + 1 current keys, and which fewer than f + 1 backups have"
            ),
            Self::Batches { heights } => write!(
                formatter,
                "the batches that precede a lost batch of their lane, at heights {heights}"
            ),
            Self::Blocks { heights } => write!(
                formatter,
                "the blocks at heights {heights}, whose certificates rest on retired keys or on a smaller group, and from which no summaries lead \
                 to a block that those keys cannot forge"
            ),
        }
    }
}
