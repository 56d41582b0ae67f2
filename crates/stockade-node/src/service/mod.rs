//! Attaches a service to the replica, and keeps the snapshots that retention and state sync need.
//!
//! Invariant: the event loop never waits for the service. Blocks reach it from storage on a thread of its own, so a
//! slow service holds no memory, and replay after a crash is the normal path.

mod admission;
mod application;
mod applier;
mod attachment;
mod call;
mod config;
mod findings;
mod gateway;
mod grpc;
mod handle;
mod host;
mod notification;
mod pin_writer;
mod progress;
mod query_queue;
mod result_mirror;
mod results;
mod screener;
mod screening;
mod snapshots;
mod state;
mod status;

use crate::mutex::lock;
pub use application::{
    Application, BlockOutcome, MAX_QUERY_BYTES, MAX_QUERY_RESULT_BYTES, QueryError, ServiceBlock,
    ServiceError,
};
pub use applier::mark_service_unchecked;
pub use bytes::Bytes;
pub(crate) use call::{ProofNeed, ServiceAnswer, ServiceCallError};
pub use config::{ServiceConfig, ServiceSetupError, SnapshotConfig};
pub(crate) use gateway::{ResultRead, ServiceGateway};
pub use handle::{ArtifactEvent, ArtifactSubscription, ServiceHandle};
pub(crate) use host::ServiceHost;
pub(crate) use notification::ServiceNotification;
pub(crate) use results::StatedResults;
pub(crate) use results::{ResultQuery, ResultSection};
pub(crate) use snapshots::{PartialSnapshot, SNAPSHOT_DIRECTORY, SnapshotStore};
pub use state::{HeldResults, ServiceState};
pub use status::ServiceStatus;
pub use stockade_replica::{ArtifactError, ArtifactKind, ArtifactPriority, ArtifactVerdict, SlotId};
pub use stockade_types::{Digest, MAX_RESULT_BYTES, Membership, Message, ReplicaId};

fn spawn_thread(
    name: &str,
    run: impl FnOnce() + Send + 'static,
) -> std::io::Result<std::thread::JoinHandle<()>> {
    std::thread::Builder::new().name(name.into()).spawn(run)
}
