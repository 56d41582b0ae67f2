//! Why a replica process does not start, or stops.

use std::{io, net::SocketAddr, path::PathBuf};

use stockade_replica::StartError;
use stockade_storage::StorageError;
use stockade_transport::TransportError;
use stockade_types::EpochChainError;

use crate::{ConfigError, IdentityError, ServeError, ServiceSetupError};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Identity(#[from] IdentityError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Start(#[from] StartError),
    #[error(transparent)]
    Service(#[from] ServiceSetupError),
    #[error("the log in {data_directory} contradicts group file {group_file}: {cause}")]
    EpochConflict { data_directory: PathBuf, group_file: PathBuf, cause: EpochChainError },
    #[error("cannot listen on api_listen_address {address}: {cause}")]
    ApiListen { address: SocketAddr, cause: io::Error },
    #[error("cannot listen on admin_socket {path}: {cause}")]
    AdminListen { path: PathBuf, cause: io::Error },
    #[error(
        "the limit of {limit} open files is below the {required_count} that this replica needs; raise `ulimit -n`"
    )]
    TooFewDescriptors { limit: u64, required_count: u64 },
    #[error("cannot start a thread or a signal handler: {0}")]
    Thread(#[from] io::Error),
    #[error("stopping, because a replica must not vote after a failed write or sync: {0}")]
    StorageFailed(StorageError),
    #[error("stopping, because no result can be stored until a restart: {0}")]
    ResultSyncFailed(String),
    #[error(
        "f + 1 members know a recovery that abandoned this replica's log or the newest epochs of its group file; move \
         the data directory away, reset a service that stores its state, and copy a recovered member's group file, and the replica rejoins. To use the \
         directory for another recovery, delete its file `{ABANDONED_FILE}`"
    )]
    HistoryAbandoned,
    #[error(
        "a recovery has abandoned blocks in the follower's data directory {0}, which is kept since it may have their only \
         copy; move it away, reset a service that stores its state, and start the follower again"
    )]
    FollowerAbandoned(PathBuf),
    #[error(
        "data directory {0} belongs to a member, or is a backup; a follower needs a directory of its own"
    )]
    MemberDirectory(PathBuf),
    #[error("the API server failed: {0}")]
    Api(ServeError),
    #[error("the API server failed: {0}")]
    ApiPanic(tokio::task::JoinError),
}

/// In a data directory, it keeps a restarted replica from serving an abandoned log until its peers have answered.
pub const ABANDONED_FILE: &str = "abandoned";
