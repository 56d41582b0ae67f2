//! Starts and stops one replica process: storage, transport, the API runtime and the event loop.
//!
//! Invariant: every check of configuration, identity, directory and ports precedes the first signature.

use std::{
    io,
    net::TcpListener,
    path::Path,
    sync::{Arc, OnceLock, mpsc},
    time,
};

use stockade_replica::{Protocol, Replica, ReplicaConfig};
use stockade_storage::Storage;
use stockade_transport::{Limits, Transport, TransportConfig, TransportError};
use stockade_types::{Epoch, EpochChain, PublicKey, SecretKey, WIRE_VERSION};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::watch,
};

use crate::{
    ConfigError, MemoryBudget, NodeConfig, NodeHandle, NodeStatus, TlsConfig,
    admin::{AdminResources, AdminSocket, drain_before_stop},
    api::{ApiResources, TlsContext, serve_api},
    descriptors::limit_connections,
    driver::{Clock, Driver, DriverState, LoopEnd},
    error::{ABANDONED_FILE, NodeError},
    generate_seed,
    group_file_monitor::start_group_file_monitor,
    handle::create_handles,
    history_server::HistoryServer,
    identity::{check_member_key, read_key_and_group, read_stored_membership},
    latency::StageLatencies,
    memory::get_max_event_bytes,
    notifier::{Notification, Notifier},
    service::{Application, SNAPSHOT_DIRECTORY, ServiceHandle, ServiceHost, SnapshotStore},
};

/// Bounds the wait for a read that hangs on the disk.
pub(crate) const SHUTDOWN_TIMEOUT: time::Duration = time::Duration::from_secs(2);

/// Runs a replica on the calling thread until SIGTERM or SIGINT, or until storage or the API fails. SIGTERM drains
/// the replica first. SIGHUP reloads the TLS files.
///
/// `wrap_replica` lets a program put its own [`Protocol`] around the started replica. It is called again if the replica
/// starts again after the repair of a checkpoint.
pub fn run_node<P: Protocol>(
    config: &NodeConfig,
    wrap_replica: impl FnMut(Replica, &ReplicaConfig) -> P,
) -> Result<(), NodeError> {
    run_wrapped_service(config, None, wrap_replica)
}

/// Runs a replica with an embedded service on the calling thread, until SIGTERM, SIGINT or
/// [`ServiceHandle::stop_node`], or until storage or the API fails. The crate's documentation has an example.
pub fn run_service(
    config: &NodeConfig,
    application: Arc<dyn Application>,
    handle: &ServiceHandle,
) -> Result<(), NodeError> {
    run_wrapped_service(config, Some((application, handle.clone())), |replica, _| replica)
}

/// A new volume has the directory `lost+found`.
fn is_bound_to_key(data_directory: &Path) -> bool {
    data_directory.read_dir().into_iter().flatten().flatten().any(|entry| entry.file_name() != "lost+found")
}

/// Combines [`run_service`] and [`run_node`].
pub fn run_wrapped_service<P: Protocol>(
    config: &NodeConfig,
    service: Option<(Arc<dyn Application>, ServiceHandle)>,
    mut wrap_replica: impl FnMut(Replica, &ReplicaConfig) -> P,
) -> Result<(), NodeError> {
    let result = loop {
        match run_replica(config, service.clone(), &mut wrap_replica) {
            Ok(LoopEnd::Restart) => {
                tracing::warn!("the newest checkpoint is usable again, so the replica starts from it")
            }
            result => break result.map(|_| tracing::info!("stopped")),
        }
    };
    service.inspect(|(_, handle)| handle.close_subscriptions());
    result
}

fn run_replica<P: Protocol>(
    config: &NodeConfig,
    service: Option<(Arc<dyn Application>, ServiceHandle)>,
    wrap_replica: impl FnOnce(Replica, &ReplicaConfig) -> P,
) -> Result<LoopEnd, NodeError> {
    config.validate()?;
    let (key, mut epochs) = read_checked_identity(config)?;
    let (sender, notifications) = mpsc::channel();
    let notifier = Notifier { sender, waker: Arc::default(), latencies: StageLatencies::default() };
    let started_node = Arc::new(OnceLock::new());
    let runtime = start_runtime(config, notifier.clone(), started_node.clone())?;
    let tls_config = config.api.tls.clone();
    let tls =
        start_tls_reloader(&runtime, move || tls_config.as_ref().map(TlsConfig::load_context).transpose())?;
    let has_service = service.is_some() || config.service.socket_path.is_some();
    let Storage { recovered, mut replay, writer, reader } =
        open_storage(config, key.get_public_key(), &mut epochs, has_service, &notifier)?;
    check_member_key(config, &key, &epochs)?;
    let memory = MemoryBudget::from_parts(config, epochs.get_newest(), has_service);
    memory.check_limit(config.max_memory_bytes)?;

    let latencies = notifier.latencies.clone();
    let api_config = limit_api_config(config, &memory, epochs.get_newest().members.len())?;
    let address = config.api_listen_address;
    let listener = TcpListener::bind(address).map_err(|cause| NodeError::ApiListen { address, cause })?;
    let limits = get_transport_limits(config, &epochs.get_newest().epoch, &memory);
    let service = ServiceHost::start(config, (Some(&key), &epochs), service, reader.clone(), &notifier)?;
    crate::setup::record_embedded_service(
        &config.data_directory,
        has_service && config.service.socket_path.is_none(),
    );
    let thresholds = epochs.get_newest().thresholds;
    let history =
        HistoryServer::start(service.create_history_reader(), &limits, thresholds, notifier.clone())?;
    let inspector = crate::disk_inspector::DiskInspector::start(reader.clone(), notifier.clone())?;
    let _group_file_monitor = start_group_file_monitor(config.group_file.clone(), notifier.clone())?;
    let (transport, keys) = (bind_transport(config, &key, limits)?, vec![key.clone()]);
    let admin_socket = AdminSocket::bind(&config.admin_socket)
        .map_err(|cause| NodeError::AdminListen { path: config.admin_socket.clone(), cause })?;
    let waker = notifier.waker.get_or_init(|| transport.create_waker()).clone();

    let replica_config = ReplicaConfig {
        replica: config.replica,
        key,
        epochs: epochs.clone(),
        seed: generate_seed(),
        is_first_start: crate::setup::record_first_start(&config.data_directory),
        max_round_trip: std::time::Duration::from_millis(config.max_round_trip_ms),
        is_small_host: std::thread::available_parallelism().is_ok_and(|core_count| core_count.get() <= 2),
    };
    let clock = Clock { origin: crate::node_status::get_boot_time() };
    let replica = Replica::start(clock.get_now(), replica_config.clone(), recovered, &mut replay);
    replay.check_reads()?;
    let protocol = wrap_replica(replica?, &replica_config);

    let status = protocol.get_status(clock.get_now());
    let node_status = NodeStatus::new(status, epochs.clone(), protocol.get_governance().clone());
    let height = node_status.status.height;
    let (node, events, api) =
        create_handles(node_status, Some(waker), get_max_event_bytes(&epochs.get_newest().epoch.parameters));
    started_node.get_or_init(|| node.clone());
    admin_socket.spawn_server(
        &runtime,
        AdminResources {
            node: node.clone(),
            notifier: notifier.clone(),
            reader: reader.clone(),
            retention_s: config.snapshots.retention_s,
        },
    )?;
    let resources = ApiResources { listener, tls, node, events, reader, latencies: latencies.clone(), keys };
    spawn_api_server(&runtime, api_config, resources, notifier);
    log_start(config, height);
    let state = DriverState::default();
    let result = Driver {
        protocol,
        clock,
        transport,
        service,
        writer,
        history,
        inspector,
        api,
        notifications,
        epochs,
        latencies,
        state,
    }
    .run_event_loop();
    // The API's listener closes with its task, and the caller may bind its address again at once.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    if matches!(result, Err(NodeError::HistoryAbandoned)) {
        mark_abandoned(&config.data_directory);
    }
    result
}

/// Returns `config` with the connections that `memory` and the descriptor limit allow.
fn limit_api_config(
    config: &NodeConfig,
    memory: &MemoryBudget,
    member_count: usize,
) -> Result<NodeConfig, NodeError> {
    let mut api_config = config.clone();
    if memory.max_connections < config.api.max_connections {
        tracing::warn!(
            connection_count = memory.max_connections,
            "max_memory_bytes lowers api.max_connections"
        );
    }
    api_config.api.max_connections = limit_connections(memory.max_connections, member_count)?;
    Ok(api_config)
}

/// Reads the key and the group file, and refuses a foreign key for a new directory, or an abandoned log.
fn read_checked_identity(config: &NodeConfig) -> Result<(SecretKey, EpochChain), NodeError> {
    let (key, epochs) = read_key_and_group(config)?;
    // Opening creates a missing directory and binds it to the key, so a wrong key must be refused first.
    let key_check = check_member_key(config, &key, &epochs);
    if !is_bound_to_key(&config.data_directory) {
        key_check?;
    }

    if config.data_directory.join(ABANDONED_FILE).exists() {
        return Err(NodeError::HistoryAbandoned);
    }
    Ok((key, epochs))
}

/// Opens the data directory, and extends `epochs` by the stored epoch proofs.
pub(crate) fn open_storage(
    config: &NodeConfig,
    public_key: PublicKey,
    epochs: &mut EpochChain,
    has_service: bool,
    notifier: &Notifier,
) -> Result<Storage, NodeError> {
    let storage_config = config.to_storage_config(public_key);
    // An earlier release refuses a converted directory, so a start that is known to fail must not convert it.
    if stockade_storage::needs_conversion(&storage_config) {
        MemoryBudget::from_parts(config, &read_stored_membership(config, epochs.get_newest()), has_service)
            .check_limit(config.max_memory_bytes)?;
    }
    let read_snapshot = |heights| {
        SnapshotStore::open(config.data_directory.join(SNAPSHOT_DIRECTORY))?.read_checkpoint(heights)
    };
    let mut storage = stockade_storage::open_with_snapshots(&storage_config, read_snapshot, {
        let notifier = notifier.clone();
        move |event| notifier.send_notification(Notification::Storage(event))
    })?;
    match read_snapshot(storage.reader.get_final_height() + 1..=u64::MAX) {
        Ok(checkpoint) => storage.recovered.unreplayed_checkpoints.extend(checkpoint),
        Err(error) => tracing::warn!(%error, "cannot read a snapshot above the final height"),
    }
    for proof in &storage.recovered.epoch_proofs {
        epochs.append_proof(proof.clone()).map_err(|cause| NodeError::EpochConflict {
            data_directory: config.data_directory.clone(),
            group_file: config.group_file.clone(),
            cause,
        })?;
    }
    Ok(storage)
}

/// Also warns if the uplink is too slow for the epoch's capacity.
fn get_transport_limits(config: &NodeConfig, epoch: &Epoch, memory: &MemoryBudget) -> Limits {
    if let Some(warning) = config.describe_bandwidth_shortfall(epoch) {
        tracing::warn!("{warning}");
    }
    let mut limits = config.to_transport_limits(&epoch.parameters, epoch.members.len());
    limits.total_queue_bytes = memory.total_queue_bytes;
    limits
}

fn bind_transport(config: &NodeConfig, key: &SecretKey, limits: Limits) -> Result<Transport, TransportError> {
    Transport::bind(TransportConfig {
        local_id: config.replica,
        secret_key: key.to_seed(),
        group_id: config.group_id.0,
        wire_version: WIRE_VERSION,
        listen_address: config.peer_listen_address,
        limits,
    })
}

/// The event loop stops when the server ends.
pub(crate) fn spawn_api_server(
    runtime: &tokio::runtime::Runtime,
    config: NodeConfig,
    resources: ApiResources,
    notifier: Notifier,
) {
    let server = runtime.spawn(serve_api(config, resources));
    runtime.spawn(async move {
        let result = match server.await {
            Ok(result) => result.map_err(NodeError::Api),
            Err(panic) => Err(NodeError::ApiPanic(panic)),
        };
        notifier.send_notification(Notification::Stop(result));
    });
}

fn log_start(config: &NodeConfig, height: u64) {
    tracing::info!(
        replica = %config.replica,
        group_id = %config.group_id,
        peer_listen_address = %config.peer_listen_address,
        api_listen_address = %config.api_listen_address,
        height,
        "started"
    );
}

pub(crate) fn mark_abandoned(data_directory: &Path) {
    let path = data_directory.join(ABANDONED_FILE);
    if let Err(error) = std::fs::File::create(&path) {
        tracing::warn!(%error, path = %path.display(), "cannot mark the data directory as abandoned");
    }
}

/// Starts the API's threads and the signal handlers. A signal during start-up takes effect when that has finished.
pub(crate) fn start_runtime(
    config: &NodeConfig,
    notifier: Notifier,
    started_node: Arc<OnceLock<NodeHandle>>,
) -> io::Result<tokio::runtime::Runtime> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.api_thread_count.get())
        .thread_name("api")
        .enable_all()
        .build()?;
    let _context = runtime.enter();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, notifier) = (signal(kind)?, notifier.clone());
        let started_node = started_node.clone();
        runtime.spawn(async move {
            signals.recv().await;
            if let Some(node) = started_node.get().filter(|_| kind == SignalKind::terminate()) {
                drain_before_stop(node, &notifier).await;
            }
            notifier.send_notification(Notification::Stop(Ok(())));
        });
    }
    Ok(runtime)
}

/// Calls `load_context`, and calls it again on each SIGHUP. Files that are not usable then leave the previous ones
/// in effect. It returns `None` if the API has no TLS.
pub(crate) fn start_tls_reloader(
    runtime: &tokio::runtime::Runtime,
    load_context: impl Fn() -> Result<Option<TlsContext>, crate::ServeError> + Send + 'static,
) -> Result<Option<watch::Receiver<Arc<TlsContext>>>, NodeError> {
    let _context = runtime.enter();
    // The handler stays installed after the stream is dropped, so SIGHUP never stops a replica.
    let mut signals = signal(SignalKind::hangup())?;
    let sender = load_context().map_err(ConfigError::Api)?.map(Arc::new).map(watch::Sender::new);
    let receiver = sender.as_ref().map(watch::Sender::subscribe);
    runtime.spawn(async move {
        while signals.recv().await.is_some() {
            match load_context() {
                Ok(context) => {
                    if let Some((sender, context)) = sender.as_ref().zip(context) {
                        sender.send_replace(context.into());
                    }
                    tracing::info!("reloaded the TLS files");
                }
                Err(error) => tracing::error!(%error, "keeping the previous TLS files"),
            }
        }
    });
    Ok(receiver)
}
