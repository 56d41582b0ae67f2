//! Accepts connections, and finds the client and the role of each.
//!
//! Invariant: a connection counts against its address from the moment it is accepted, and against its certificate from
//! the end of its handshake.
//! Memory: `CONNECTION_BYTES` per connection, besides what is charged to the client.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures_util::FutureExt;
use stockade_proto::ErrorCode;
use stockade_types::Digest;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};

use super::{
    connection_table::{ConnectionCell, ConnectionTable, Entry},
    http::serve_http,
    request::Router,
    socket::{configure_listener, configure_socket},
    subscriber_threads::{SubscriberThreads, run_connection},
};
use crate::{
    NodeConfig,
    api::{
        limits::{
            ApiError, BUFFER_BYTES, Charge, ClientKey, ClientQuota, ClientRole, Connection, ServeError,
            TlsContext, find_common_name, find_earliest_expiry_ms,
        },
        operations::{Api, ApiResources},
    },
};

/// Pause after a failed `accept`, which usually means that file descriptors have run out.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const ACCEPT_WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// The precision of the connections' timeouts.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

/// Serves clients until the event loop stops.
pub async fn serve_api(config: NodeConfig, resources: ApiResources) -> Result<(), ServeError> {
    let (_subscriber_threads, subscriber_runtime) =
        SubscriberThreads::start(config.api_thread_count).map_err(ServeError::ReadThreads)?;
    let api = Arc::new(Api::start(config, &resources)?);
    let ApiResources { listener, tls, events, .. } = resources;
    let listener = configure_listener(listener, api.config.max_connections)?;
    subscriber_runtime.spawn(api.progress.clone().relay_heads());
    let server =
        Arc::new(Server { api: api.clone(), router: Router::new(api.clone(), subscriber_runtime), tls });
    // A task of its own, so that a sweep or a burst of connections delays no receipt on another thread.
    let mut acceptor = JoinSet::new();
    acceptor.spawn(server.accept_connections(listener));
    tokio::select! {
        () = api.handle_events(events) => Ok(()),
        Some(Err(error)) = acceptor.join_next() => match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            Err(_) => Ok(()),
        },
    }
}

struct Server {
    api: Arc<Api>,
    router: Arc<Router>,
    /// The current content of the TLS files.
    tls: Option<watch::Receiver<Arc<TlsContext>>>,
}

/// A socket, with the verdict of its address's limit.
struct Accepted {
    socket: TcpStream,
    address_client: Arc<ClientQuota>,
    admission: Result<Charge, ApiError>,
    cell: ConnectionCell,
    is_proxy: bool,
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) -> Infallible {
        // Dropping the set closes every connection.
        let (mut tasks, mut table) = (JoinSet::new(), ConnectionTable::default());
        let mut sweeps = interval(SWEEP_INTERVAL);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut next_warning_at = Instant::now();
        loop {
            while tasks.try_join_next().is_some() {}
            let result = tokio::select! {
                biased;
                _ = sweeps.tick() => {
                    table.sweep_connections(&self.api.config);
                    continue;
                }
                result = listener.accept() => result,
            };
            let (socket, address) = match result {
                Ok(accepted) => accepted,
                Err(error) => {
                    if Instant::now() >= next_warning_at {
                        next_warning_at = Instant::now() + ACCEPT_WARNING_INTERVAL;
                        tracing::warn!(%error, "cannot accept an API connection");
                    }
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            if configure_socket(&socket).is_err() {
                continue;
            }
            let address_client = self.api.quotas.get_address_client(address.ip());
            let admission = table.admit_connection(&address_client).await;
            let (is_admitted, cell) = (admission.is_ok(), ConnectionCell::default());
            let is_proxy = self.api.config.trusted_proxies.contains(&address.ip().to_canonical());
            let accepted = Accepted { socket, address_client, admission, cell: cell.clone(), is_proxy };
            // Boxed, so that a plaintext connection has no space for TLS, and an ended task keeps no memory.
            let serving = match self.tls.clone() {
                Some(tls) => self.clone().serve_tls(accepted, tls).boxed(),
                None => self.clone().serve_plaintext(accepted).boxed(),
            };
            let serving = run_connection(serving, cell.clone(), self.router.subscriber_runtime.clone());
            let entry = Entry { task: tasks.spawn(serving), connection: cell };
            if is_admitted { table.add_admitted(entry, self.tls.is_some()) } else { table.add_refused(entry) }
        }
    }

    async fn serve_plaintext(self: Arc<Self>, accepted: Accepted) {
        let Accepted { socket, address_client, admission, cell, is_proxy } = accepted;
        let refusal = admission.as_ref().err().cloned();
        let connection = Connection::new(address_client, ClientRole::Write, is_proxy, u64::MAX, refusal);
        serve_http(&self.router, socket, cell.get_or_init(|| connection).clone()).await;
    }

    async fn serve_tls(self: Arc<Self>, accepted: Accepted, mut tls: watch::Receiver<Arc<TlsContext>>) {
        let Accepted { socket, address_client, admission, cell, is_proxy } = accepted;
        let (mut refusal, mut charge) = (admission.as_ref().err().cloned(), admission.ok());
        let acceptor = tls.borrow().acceptor.clone();
        let request_timeout = Duration::from_millis(self.api.config.request_timeout_ms);
        let mut stream = match timeout(request_timeout, acceptor.accept(socket)).boxed().await {
            Ok(Ok(stream)) => Box::new(stream),
            Ok(Err(error)) => return tracing::debug!(%error, "TLS handshake failed"),
            Err(_) => return,
        };
        // The library's default is 64 KiB of records that the socket has not taken.
        stream.get_mut().1.set_buffer_limit(Some(BUFFER_BYTES as usize));
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        // The files may have been reloaded during the handshake.
        let context = tls.borrow_and_update().clone();
        let Some(role) = context.find_role(&chain) else {
            let message =
                "the client's key is in api.tls.denied_client_keys_file, or its certificate has expired";
            let refusal = Some(ApiError::new(ErrorCode::Forbidden, message));
            let connection = Connection::new(address_client, ClientRole::Monitor, false, u64::MAX, refusal);
            return serve_http(&self.router, stream, cell.get_or_init(|| connection).clone()).boxed().await;
        };
        drop((context, acceptor));
        let create_key =
            if role == ClientRole::Write { ClientKey::Certificate } else { ClientKey::ReadOnlyCertificate };
        let key = chain.first().map(|der| create_key(Digest::of_parts("stockade/client", [&der[..]])));
        let client = key.map_or_else(
            || address_client.clone(),
            |key| self.api.quotas.get_client(key, chain.first().and_then(find_common_name).as_deref()),
        );
        // The address pays for the handshake, and for the brief life of a connection that the certificate cannot pay for.
        if key.is_some()
            && let Some(address_charge) = &mut charge
        {
            refusal = address_charge.try_move_to(&client.connections).err();
        }
        let connection =
            Connection::new(client, role, is_proxy, find_earliest_expiry_ms(&chain).unwrap_or(0), refusal);
        let wait_for_role_change = async {
            while tls.changed().await.is_ok() && tls.borrow_and_update().find_role(&chain) == Some(role) {}
        };
        tokio::select! {
            biased;
            () = wait_for_role_change => {}
            () = serve_http(&self.router, stream, cell.get_or_init(|| connection).clone()) => {}
        }
    }
}
