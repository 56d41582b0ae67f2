//! Per-client and replica-wide limits.
//!
//! Invariant: buffered bytes are charged to their client and to the replica for as long as they exist, and a
//! client's quota outlives its connections, so reconnecting resets nothing.
//! Memory: one quota per client that has a connection or a charge.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::{Arc, Mutex, Weak},
};

use stockade_proto::ErrorCode;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    budget::Budget,
    config::ApiConfig,
    error::ApiError,
    identity::{ClientIdentity, ClientKey},
    sizes::{MONITORING_BYTES, QUERY_CHARGE_BYTES},
    usage::{UsageTable, WaitingBytes},
};
use crate::mutex::lock;

/// Submissions that ended with an error, by its code and its cause. The replica's source has a fixed set of causes.
#[derive(Default)]
pub struct RefusalCounts(Mutex<BTreeMap<(ErrorCode, String), u64>>);

impl RefusalCounts {
    pub fn add_refusals(&self, error: &ApiError, message_count: usize) {
        let cause = error.get_cause().unwrap_or_default().to_owned();
        *lock(&self.0).entry((error.code, cause)).or_default() += message_count as u64;
    }

    pub fn list_cause_counts(&self, code: ErrorCode) -> BTreeMap<String, u64> {
        let counts = lock(&self.0);
        counts
            .iter()
            .filter(|(key, _)| key.0 == code)
            .map(|((_, cause), &count)| (cause.clone(), count))
            .collect()
    }

    pub fn get_count(&self, code: ErrorCode) -> u64 {
        self.list_cause_counts(code).values().sum()
    }
}

/// Monitoring has limits of its own, so that the load which it should explain cannot exclude it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Pool {
    General,
    Monitoring,
}

pub struct ClientQuota {
    pub identity: Arc<ClientIdentity>,
    pub connections: Arc<Budget>,
    pub in_flight_bytes: Arc<Budget>,
    pub waiting_bytes: WaitingBytes,
    pub unsent_bytes: Arc<Budget>,
    /// The part of `unsent_bytes` that subscriptions may use. A subscriber may need a response before it reads on.
    pub subscription_bytes: Arc<Budget>,
    /// When the HTTP library last took a chunk of a slow page of any subscription.
    pub slow_page_read_at: Mutex<Option<Instant>>,
    pub subscriptions: Arc<Budget>,
    pub http2_bytes: Arc<Budget>,
    pub reads: Arc<Semaphore>,
    pub queries: Semaphore,
    /// Shared by all clients.
    pub refusals: Arc<RefusalCounts>,
    /// Shared by all clients.
    pub usage: Arc<Mutex<UsageTable>>,
}

pub struct Quotas {
    config: ApiConfig,
    pub connections: Arc<Budget>,
    in_flight_bytes: Arc<Budget>,
    /// Separate, so that clients that may not submit cannot block submissions.
    read_only_in_flight_bytes: Arc<Budget>,
    pub usage: Arc<Mutex<UsageTable>>,
    unsent_bytes: Arc<Budget>,
    subscriptions: Arc<Budget>,
    pub refusals: Arc<RefusalCounts>,
    http2_bytes: Arc<Budget>,
    monitoring_in_flight_bytes: Arc<Budget>,
    monitoring_unsent_bytes: Arc<Budget>,
    clients: Mutex<HashMap<(ClientKey, Pool), Weak<ClientQuota>>>,
}

impl Quotas {
    pub fn new(config: &ApiConfig) -> Self {
        Self {
            config: ApiConfig { clients: config.list_policies(), ..config.clone() },
            connections: Budget::new("max_connections", config.max_connections, None),
            in_flight_bytes: Budget::new("max_in_flight_bytes", config.max_in_flight_bytes, None),
            read_only_in_flight_bytes: Budget::new("max_in_flight_bytes", config.max_in_flight_bytes, None),
            usage: Arc::default(),
            unsent_bytes: Budget::new("max_unsent_bytes", config.max_unsent_bytes, None),
            subscriptions: Budget::new("max_subscriptions", config.max_subscriptions, None),
            refusals: Arc::default(),
            http2_bytes: Budget::new("max_in_flight_bytes", config.max_in_flight_bytes, None),
            monitoring_in_flight_bytes: Budget::new("monitoring_bytes", MONITORING_BYTES, None),
            monitoring_unsent_bytes: Budget::new("monitoring_bytes", MONITORING_BYTES, None),
            clients: Mutex::default(),
        }
    }

    /// `common_name` is that of the client's certificate.
    pub fn get_client(&self, key: ClientKey, common_name: Option<&str>) -> Arc<ClientQuota> {
        self.get_quota(key, common_name, Pool::General)
    }

    pub fn get_address_client(&self, address: IpAddr) -> Arc<ClientQuota> {
        self.get_client(ClientKey::from_address(address), None)
    }

    pub fn get_monitoring_client(&self, identity: &ClientIdentity) -> Arc<ClientQuota> {
        self.get_quota(identity.key, Some(&identity.name), Pool::Monitoring)
    }

    fn get_quota(&self, key: ClientKey, common_name: Option<&str>, pool: Pool) -> Arc<ClientQuota> {
        let mut clients = lock(&self.clients);
        if let Some(client) = clients.get(&(key, pool)).and_then(Weak::upgrade) {
            return client;
        }
        if clients.len() == clients.capacity() {
            clients.retain(|_, client| client.strong_count() > 0);
        }
        let mut client = self.create_quota(key, key.format_name(common_name));
        if pool == Pool::Monitoring {
            let create_budget =
                |parent| Budget::new("client_monitoring_bytes", MONITORING_BYTES / 2, Some(parent));
            client.in_flight_bytes = create_budget(&self.monitoring_in_flight_bytes);
            client.unsent_bytes = create_budget(&self.monitoring_unsent_bytes);
        }
        let client = Arc::new(client);
        clients.insert((key, pool), Arc::downgrade(&client));
        client
    }

    fn create_quota(&self, key: ClientKey, name: String) -> ClientQuota {
        let config = &self.config;
        let policy = config.clients.get(&name).copied().unwrap_or_default();
        ClientQuota {
            identity: Arc::new(ClientIdentity { key, name, policy }),
            connections: Budget::new(
                "client_max_connections",
                config.client_max_connections,
                Some(&self.connections),
            ),
            http2_bytes: Budget::new(
                "client_max_in_flight_bytes",
                config.client_max_in_flight_bytes,
                Some(&self.http2_bytes),
            ),
            in_flight_bytes: Budget::new(
                "client_max_in_flight_bytes",
                config.client_max_in_flight_bytes,
                Some(match key {
                    ClientKey::ReadOnlyCertificate(_) => &self.read_only_in_flight_bytes,
                    _ => &self.in_flight_bytes,
                }),
            ),
            waiting_bytes: WaitingBytes::default(),
            unsent_bytes: Budget::new(
                "client_max_unsent_bytes",
                config.client_max_unsent_bytes,
                Some(&self.unsent_bytes),
            ),
            slow_page_read_at: Mutex::default(),
            subscription_bytes: Budget::new(
                "client_max_unsent_bytes",
                config.client_max_unsent_bytes / 8 * 7,
                None,
            ),
            subscriptions: Budget::new(
                "client_max_subscriptions",
                config.client_max_subscriptions,
                Some(&self.subscriptions),
            ),
            refusals: self.refusals.clone(),
            usage: self.usage.clone(),
            reads: Arc::new(Semaphore::new(config.client_max_reads)),
            queries: Semaphore::new((config.client_max_in_flight_bytes / 2 / QUERY_CHARGE_BYTES).max(1)),
        }
    }
}
