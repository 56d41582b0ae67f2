//! Attaches a service to the replica, and keeps the snapshots that retention and state sync need.
//!
//! Invariant: the event loop never waits for the service. Blocks reach it from storage on a thread of its own, so a
//! slow service holds no memory, and replay after a crash is the normal path.

mod admission;
mod application;
mod applier;
mod config;
mod grpc;
mod handle;
mod host;
mod snapshots;

use std::sync::{Mutex, MutexGuard};

pub use application::*;
pub use config::*;
pub use handle::*;
pub use host::ServiceStatus;
pub(crate) use host::{ServiceHost, ServiceNotification};
pub use stockade_replica::{ArtifactError, ArtifactKind, ArtifactPriority, ArtifactVerdict, SlotId};
pub use stockade_types::Message;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds a service lock")
}

fn spawn_thread(
    name: &str,
    run: impl FnOnce() + Send + 'static,
) -> std::io::Result<std::thread::JoinHandle<()>> {
    std::thread::Builder::new().name(name.into()).spawn(run)
}
