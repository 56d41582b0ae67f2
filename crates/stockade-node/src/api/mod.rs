//! The client API: gRPC and its JSON mapping on one port.
//!
//! Invariant: the only acknowledgement is a receipt, and every answer comes from verified history.
//! Memory: [`ApiConfig::get_memory_bound_bytes`].

mod access;
mod barrier;
mod body;
mod config;
mod connection;
mod error;
mod grpc;
mod grpc_health;
mod history;
mod json;
mod live_counts;
mod metered_stream;
mod monitoring;
mod page_buffer;
mod queries;
mod quota;
mod read_pool;
mod result_stream;
mod service_calls;
mod submit;
#[cfg(test)]
mod tests;
mod tls;
mod waiters;

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
};

pub use config::{ApiConfig, TlsConfig};
pub(crate) use connection::MAX_REFUSED_CONNECTIONS;
use stockade_storage::Reader;
use stockade_types::{Digest, PublicKey};
pub(crate) use tls::TlsContext;
use tokio::sync::watch;

use crate::{EventReceiver, NodeConfig, NodeHandle, latency::StageLatencies};

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("api.{name} {value} is outside the range {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("api.tls.{name} {path} is not usable: {cause}")]
    Tls { name: &'static str, path: PathBuf, cause: String },
    #[error("cannot use the listening socket: {0}")]
    Listener(#[from] io::Error),
    #[error("cannot start the read threads: {0}")]
    ReadThreads(io::Error),
}

/// The newest certified block.
#[derive(Clone, Copy)]
struct Head {
    height: u64,
    message_count: u64,
}

/// The state that all requests share.
struct Api {
    config: ApiConfig,
    settings: queries::Settings,
    tls: Option<watch::Receiver<Arc<TlsContext>>>,
    latencies: StageLatencies,
    group_id: Digest,
    learner_key: Option<PublicKey>,
    node: NodeHandle,
    quotas: quota::Quotas,
    waiters: Mutex<waiters::Waiters>,
    samples: Mutex<monitoring::SampleLog>,
    history: Arc<history::History>,
    read_pool: read_pool::ReadPool,
    head: watch::Sender<Head>,
    passed_barrier: watch::Sender<barrier::PassedBarrier>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds an API lock")
}

/// What the API gets from the rest of the node.
pub(crate) struct ApiResources {
    pub listener: std::net::TcpListener,
    /// The current content of the TLS files.
    pub tls: Option<watch::Receiver<Arc<TlsContext>>>,
    pub node: NodeHandle,
    pub events: EventReceiver,
    pub reader: Reader,
    pub latencies: StageLatencies,
    /// The key of a replica that started as a learner.
    pub learner_key: Option<PublicKey>,
}

/// Serves clients until the event loop stops.
pub(crate) async fn serve_api(config: NodeConfig, resources: ApiResources) -> Result<(), ServeError> {
    let ApiResources { listener, tls, node, events, reader, latencies, learner_key } = resources;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let height = reader.get_certified_height();
    let message_count = reader.read_block(height).map_or(0, |block| block.summary.get_end_index());
    let head = Head { height, message_count };
    let api = Arc::new(Api {
        group_id: node.get_snapshot().epochs.get_group_id(),
        quotas: quota::Quotas::new(&config.api),
        waiters: Mutex::default(),
        samples: Mutex::default(),
        history: Arc::new(history::History::new(reader, node.clone())),
        read_pool: read_pool::ReadPool::start().map_err(ServeError::ReadThreads)?,
        head: watch::Sender::new(head),
        passed_barrier: watch::Sender::default(),
        settings: queries::Settings::from_config(&config),
        config: config.api,
        tls,
        latencies,
        learner_key,
        node,
    });
    let server = connection::Server { api: api.clone(), grpc: grpc::GrpcRouter::new(api.clone()) };
    tokio::select! {
        () = api.handle_events(events) => Ok(()),
        never = api.record_samples() => match never {},
        never = Arc::new(server).accept_connections(listener) => match never {},
    }
}
