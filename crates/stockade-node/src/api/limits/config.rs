//! The `[api]` table of the configuration file.

use std::{
    collections::BTreeMap,
    io,
    net::IpAddr,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::{
    identity::{ClientKey, ClientPolicy},
    sizes::{
        CONNECTION_BYTES, MAX_SHARED_PAGE_BYTES, MAX_SHARED_PAGES, MONITORING_BYTES, TLS_CONNECTION_BYTES,
    },
    usage::USAGE_TABLE_BYTES,
};

/// Each byte limit must admit the largest request or page.
const MIN_LIMIT_BYTES: usize = 4 << 20;
/// A shorter timeout expires during a single round trip between regions.
const MIN_TIMEOUT_MS: u64 = 400;

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("api.{name} {value} is outside the range {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("api.clients.{client:?}.{name} is 0, but must be positive")]
    ZeroPolicy { client: String, name: &'static str },
    #[error("api.clients.{client:?} and another entry with other values are both the client {name}")]
    AmbiguousPolicy { client: String, name: String },
    #[error("api.tls.{name} {path} is not usable: {cause}")]
    Tls { name: &'static str, path: PathBuf, cause: String },
    #[error("cannot use the listening socket: {0}")]
    Listener(#[from] io::Error),
    #[error("cannot start the read threads: {0}")]
    ReadThreads(io::Error),
}

/// A client is a client certificate, or else an IPv4 address or an IPv6 /64 prefix. Every limit is answered
/// with `busy`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Lowered at start to what `max_memory_bytes` and the limit on file descriptors have space for. At the limit, a new
    /// connection displaces an idle one.
    pub max_connections: usize,
    pub client_max_connections: usize,
    /// Request bodies being received, and messages waiting for a receipt. The HTTP/2 library's state for
    /// streams has a separate budget of the same size, and so have the requests of certificates that may not submit.
    pub max_in_flight_bytes: usize,
    pub client_max_in_flight_bytes: usize,
    /// Response bytes that clients have not taken yet. At the limit no read starts.
    pub max_unsent_bytes: usize,
    pub client_max_unsent_bytes: usize,
    /// Storage reads that run at a time for one client; further ones wait.
    pub client_max_reads: usize,
    pub max_subscriptions: usize,
    pub client_max_subscriptions: usize,
    /// A submission without a receipt by then gets `outcome_unknown`.
    pub submit_timeout_ms: u64,
    /// For the handshakes and the first request's headers, and for each request body or streamed message, which
    /// gets 1 s more per 100 kB that has arrived. Also for a large response that is not read while
    /// `max_unsent_bytes` refuses requests.
    pub request_timeout_ms: u64,
    /// Closes a connection that has no request. It must exceed the timeout of a proxy in front, which could otherwise send
    /// a request into the closure. Those are 60 to 600 s by default.
    pub idle_timeout_ms: u64,
    /// Closes a connection whose client takes no response data.
    pub send_timeout_ms: u64,
    /// Permits an `api_listen_address` beyond loopback without `tls`, which lets everyone who reaches it read and
    /// submit messages.
    pub allow_plaintext: bool,
    /// Addresses of proxies. The client of a request from one is the last address of its header `X-Forwarded-For`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted_proxies: Vec<IpAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
    /// By the common name of the client's certificate, or else by its address.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub clients: BTreeMap<String, ClientPolicy>,
}

/// PEM files. Relative paths are relative to the configuration file. If any authority is set, every client must
/// present a certificate, whose issuer decides its role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// Authorities of the role `write`, which may make every request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_ca_file: Option<PathBuf>,
    /// Authorities of the role `read`, which may not submit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub read_client_ca_file: Option<PathBuf>,
    /// Authorities of the role `monitor`, which may neither submit nor read messages.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monitor_client_ca_file: Option<PathBuf>,
    /// Public keys and certificates, possibly none. A client whose chain has one of these keys is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub denied_client_keys_file: Option<PathBuf>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            max_connections: 12_288,
            client_max_connections: 10_240,
            max_in_flight_bytes: 32 << 20,
            client_max_in_flight_bytes: 16 << 20,
            max_unsent_bytes: 16 << 20,
            client_max_unsent_bytes: 8 << 20,
            client_max_reads: 2,
            max_subscriptions: 128,
            client_max_subscriptions: 64,
            submit_timeout_ms: 10_000,
            request_timeout_ms: 10_000,
            idle_timeout_ms: 620_000,
            send_timeout_ms: 60_000,
            allow_plaintext: false,
            trusted_proxies: Vec::new(),
            tls: None,
            clients: BTreeMap::new(),
        }
    }
}

impl ApiConfig {
    /// Returns `clients`, with each address also under the name that the status shows.
    pub(super) fn list_policies(&self) -> BTreeMap<String, ClientPolicy> {
        let by_address = self
            .clients
            .iter()
            .filter_map(|(client, policy)| Some((ClientKey::find_address_name(client)?, *policy)));
        by_address.chain(self.clients.clone()).collect()
    }

    /// Checks the ranges of the values. It does not read the TLS files.
    pub fn validate(&self) -> Result<(), ServeError> {
        let policies = self.list_policies();
        for (client, policy) in &self.clients {
            if let Some(name) = ClientKey::find_address_name(client).filter(|name| policies[name] != *policy)
            {
                return Err(ServeError::AmbiguousPolicy { client: client.clone(), name });
            }
            let values = [
                ("weight", Some(policy.weight.into())),
                ("max_messages_per_s", policy.max_messages_per_s),
                ("max_bytes_per_s", policy.max_bytes_per_s),
            ];
            if let Some((name, _)) = values.into_iter().find(|(_, value)| *value == Some(0)) {
                return Err(ServeError::ZeroPolicy { client: client.clone(), name });
            }
        }
        let (min_bytes, max_bytes) = (MIN_LIMIT_BYTES as u64, 1 << 40);
        let ranges = [
            ("max_connections", self.max_connections as u64, 1, 1 << 20),
            ("client_max_connections", self.client_max_connections as u64, 1, 1 << 20),
            ("max_in_flight_bytes", self.max_in_flight_bytes as u64, min_bytes, max_bytes),
            ("client_max_in_flight_bytes", self.client_max_in_flight_bytes as u64, min_bytes, max_bytes),
            ("max_unsent_bytes", self.max_unsent_bytes as u64, min_bytes, max_bytes),
            ("client_max_unsent_bytes", self.client_max_unsent_bytes as u64, min_bytes, max_bytes),
            ("client_max_reads", self.client_max_reads as u64, 1, 64),
            ("max_subscriptions", self.max_subscriptions as u64, 0, 1 << 20),
            ("client_max_subscriptions", self.client_max_subscriptions as u64, 0, 1 << 20),
            ("submit_timeout_ms", self.submit_timeout_ms, MIN_TIMEOUT_MS, 50_000),
            ("request_timeout_ms", self.request_timeout_ms, MIN_TIMEOUT_MS, 3_600_000),
            ("idle_timeout_ms", self.idle_timeout_ms, MIN_TIMEOUT_MS, 86_400_000),
            ("send_timeout_ms", self.send_timeout_ms, MIN_TIMEOUT_MS, 86_400_000),
        ];
        match ranges.into_iter().find(|(_, value, minimum, maximum)| !(minimum..=maximum).contains(&value)) {
            Some((name, value, minimum, maximum)) => {
                Err(ServeError::OutOfRange { name, value, minimum, maximum })
            }
            None => Ok(()),
        }
    }

    pub(crate) fn resolve_paths(&mut self, directory: &Path) {
        let Some(tls) = &mut self.tls else { return };
        let authorities =
            [&mut tls.client_ca_file, &mut tls.read_client_ca_file, &mut tls.monitor_client_ca_file];
        for path in [&mut tls.certificate_file, &mut tls.key_file]
            .into_iter()
            .chain(authorities.into_iter().flatten())
            .chain(&mut tls.denied_client_keys_file)
        {
            *path = directory.join(&*path);
        }
    }

    pub(crate) fn get_connection_bytes(&self) -> u64 {
        (CONNECTION_BYTES + self.tls.as_ref().map_or(0, |_| TLS_CONNECTION_BYTES)) as u64
    }

    /// Returns the memory that clients can make the API hold under a valid configuration.
    pub fn get_memory_bound_bytes(&self) -> u64 {
        let connection_bytes = self.max_connections * self.get_connection_bytes() as usize;
        let has_read_only_role =
            |tls: &TlsConfig| tls.read_client_ca_file.is_some() || tls.monitor_client_ca_file.is_some();
        let budget_count = 2 + usize::from(self.tls.as_ref().is_some_and(has_read_only_role));
        (budget_count * self.max_in_flight_bytes
            + self.max_unsent_bytes
            + 2 * MONITORING_BYTES
            + USAGE_TABLE_BYTES
            + MAX_SHARED_PAGES * MAX_SHARED_PAGE_BYTES
            + connection_bytes) as u64
    }
}
