//! A follower: a verifying client with a member's storage, read API and service host.
//!
//! | Task | Job |
//! |---|---|
//! | [`confirmation`] | Asks a quorum for the end of the log, which yields the read lease and the read barriers |
//! | [`inventories`] | Asks each source what it stores, and tells it what to keep |
//! | [`head`] | Streams the next blocks from the sources that [`head_sources`] selects |
//! | [`history`] | Runs the members' reconciler for the missing and damaged blocks below the head |
//! | [`unproven_blocks`] | Fetches the proofs that `0b23896e` dropped below a gap |
//! | [`snapshots`] | Downloads a certified snapshot, if the next block of the log or of the service is pruned |
//! | [`results`] | Sends the requests of the result reconciler |
//! | [`event_loop`] | Executes and stores what they have verified, and publishes the status |
//!
//! Invariant: the tasks pass on only verified data, and only the members' answers support a lease or a negative answer.

mod call_limits;
mod config;
mod confirmation;
mod event_loop;
mod head;
mod head_sources;
mod health;
mod history;
mod inventories;
mod results;
mod snapshots;
mod source_fetcher;
mod stream_proofs;
mod tls;
mod unproven_blocks;
mod upstream;

use std::{
    net::TcpListener,
    path::Path,
    sync::{Arc, mpsc},
};

use stockade_client::{Client, ClientConfig};
use stockade_replica::{Follower, Protocol, StartError};
use stockade_storage::{Storage, StorageError, read_epoch_proofs};
use stockade_types::{EpochChain, GroupFile};
use tokio::{runtime::Runtime, task::JoinSet};

pub(crate) use self::config::FOLLOWER_KEY;
pub use self::config::{FollowerConfig, FollowerSettings};
use self::{event_loop::EventLoop, upstream::Upstream};
use crate::{
    ABANDONED_FILE, Application, IdentityError, NodeError, NodeStatus, ServiceHandle,
    api::ApiResources,
    descriptors::limit_connections,
    driver::{Clock, LoopEnd},
    group_file_monitor::start_group_file_monitor,
    handle::create_handles,
    latency::StageLatencies,
    memory::get_max_event_bytes,
    node::{
        SHUTDOWN_TIMEOUT, mark_abandoned, open_storage, spawn_api_server, start_runtime, start_tls_reloader,
    },
    node_status::get_boot_time,
    notifier::Notifier,
    service::ServiceHost,
};
pub(crate) use crate::{config::MAX_UPSTREAMS, health::FollowerStatus};

/// One decodes the connection while another verifies, and a third fills a gap.
const UPSTREAM_THREAD_COUNT: usize = 3;

/// Runs a follower on the calling thread until SIGTERM, SIGINT or [`ServiceHandle::stop_node`], or until storage or the
/// API fails, or a recovery abandons its log. `service` is an embedded one.
pub fn run_follower(
    config: &FollowerConfig,
    service: Option<(Arc<dyn Application>, ServiceHandle)>,
) -> Result<(), NodeError> {
    let result = loop {
        match start_and_follow(config, service.clone()) {
            Ok(LoopEnd::Restart) => {
                tracing::warn!("the newest checkpoint is usable again, so the follower starts from it")
            }
            result => break result.map(drop),
        }
    };
    let result = result.map_err(|error| match error {
        NodeError::Start(StartError::AbandonedLog(_)) => {
            mark_abandoned(&config.data_directory);
            NodeError::FollowerAbandoned(config.data_directory.clone())
        }
        NodeError::Storage(StorageError::WrongKey { directory, .. }) => NodeError::MemberDirectory(directory),
        error => error,
    });
    service.inspect(|(_, handle)| handle.close_subscriptions());
    result.inspect(|()| tracing::info!("stopped"))
}

fn start_and_follow(
    follower_config: &FollowerConfig,
    service: Option<(Arc<dyn Application>, ServiceHandle)>,
) -> Result<LoopEnd, NodeError> {
    let mut epochs = GroupFile::read_from(&follower_config.group_file).map_err(IdentityError::from)?.epochs;
    let mut config = follower_config.to_node_config(epochs.get_group_id())?;
    if config.data_directory.join(ABANDONED_FILE).exists() {
        return Err(NodeError::FollowerAbandoned(config.data_directory));
    }
    let (sender, notifications) = mpsc::channel();
    let notifier = Notifier { sender, waker: Arc::default(), latencies: StageLatencies::default() };
    let api_runtime = start_runtime(&config, notifier.clone(), Arc::default())?;
    let (load_context, upstream_tls) = tls::create_tls_loader(follower_config);
    let tls = start_tls_reloader(&api_runtime, load_context)?;
    let address = config.api_listen_address;
    let listener = TcpListener::bind(address).map_err(|cause| NodeError::ApiListen { address, cause })?;
    config.api.max_connections =
        limit_connections(config.api.max_connections, epochs.get_newest().members.len())?;

    if let Some(stored_epochs) = read_recovered_epochs(&config.data_directory, &epochs) {
        epochs = stored_epochs;
    }
    let Storage { recovered, mut replay, writer, reader } =
        open_storage(&config, FOLLOWER_KEY, &mut epochs, false, &notifier)?;
    let follower = Follower::start(epochs.clone(), recovered, &mut replay);
    replay.check_reads()?;
    let (follower, clock) = (follower?, Clock { origin: get_boot_time() });
    let service = ServiceHost::start(&config, (None, &epochs), service, reader.clone(), &notifier)?;

    let status = follower.get_status(clock.get_now());
    tracing::info!(group_id = %config.group_id, api_listen_address = %address, height = status.height, "started");
    let mut node_status =
        NodeStatus::new(status, follower.get_delivered_epochs().clone(), follower.get_governance().clone());
    node_status.health.follower = Some(FollowerStatus::default());
    let (node, events, api) =
        create_handles(node_status, None, get_max_event_bytes(&epochs.get_newest().epoch.parameters));
    let (upstream_runtime, client) = start_client(follower_config, epochs, upstream_tls)?;
    let (upstream, inputs) =
        Upstream::new(client, follower_config, clock, reader.clone(), &service, &notifier);
    let resources = ApiResources {
        listener,
        tls,
        node,
        events,
        reader: reader.clone(),
        latencies: notifier.latencies.clone(),
        keys: Vec::new(),
    };
    let _group_file_monitor = start_group_file_monitor(follower_config.group_file.clone(), notifier.clone())?;
    spawn_api_server(&api_runtime, config, resources, notifier);
    let mut event_loop = EventLoop::new(follower, (service, writer, api), upstream.clone());
    let result = upstream_runtime.block_on(async {
        let mut tasks = start_tasks(&upstream);
        tokio::select! {
            result = event_loop.run_until_stopped(inputs, notifications) => result,
            Some(Err(error)) = tasks.join_next() => std::panic::resume_unwind(error.into_panic()),
        }
    });
    // The tasks must not write to the data directory after its lock is released.
    upstream_runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    drop(event_loop);
    api_runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

/// Returns the epochs in `data_directory` if they have a later recovery than `file_epochs`, which it may have discarded.
/// The opening of the storage reports any error.
fn read_recovered_epochs(data_directory: &Path, file_epochs: &EpochChain) -> Option<EpochChain> {
    let mut epochs = EpochChain::from_genesis(file_epochs.get_genesis().epoch.clone()).ok()?;
    for proof in read_epoch_proofs(data_directory, epochs.get_group_id()).ok()? {
        epochs.append_proof(proof).ok()?;
    }
    (epochs.get_newest().last_recovery > file_epochs.get_newest().last_recovery).then_some(epochs)
}

/// The client has its own threads, so that neither it nor the API delays the other.
fn start_client(
    config: &FollowerConfig,
    epochs: EpochChain,
    mut tls: tls::UpstreamTlsReceiver,
) -> Result<(Runtime, Client), NodeError> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(UPSTREAM_THREAD_COUNT)
        .thread_name("upstream")
        .enable_all()
        .build()?;
    let client_config = ClientConfig {
        followers: config.upstreams.clone(),
        tls: tls.borrow_and_update().clone(),
        ..Default::default()
    };
    let client = runtime.block_on(async { Client::new(epochs, client_config) });
    runtime.spawn(tls::forward_reloads(tls, client.clone()));
    Ok((runtime, client))
}

fn start_tasks(upstream: &Arc<Upstream>) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    tasks.spawn(confirmation::confirm_periodically(upstream.clone()));
    tasks.spawn(confirmation::search_later_epochs(upstream.clone()));
    tasks.spawn(head::follow_head(upstream.clone()));
    tasks.spawn(inventories::poll_inventories(upstream.clone()));
    tasks.spawn(history::reconcile_history(upstream.clone()));
    tasks.spawn(unproven_blocks::fetch_missing_proofs(upstream.clone()));
    tasks.spawn(snapshots::supply_service(upstream.clone()));
    tasks.spawn(results::exchange_results(upstream.clone()));
    tasks
}
