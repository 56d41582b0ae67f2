//! Per-client and replica-wide limits.
//!
//! Invariant: buffered bytes are charged to their client and to the replica for as long as they exist, and a
//! client's quota outlives its connections, so reconnecting resets nothing. A quarter of each replica-wide limit is
//! reserved for clients that use at most 1/64 of it, so exhausting a limit takes more than 16 clients.
//! Memory: one quota per client that has a connection or a charge.

use std::{
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use stockade_proto::ErrorCode;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    config::ApiConfig,
    error::ApiError,
    identity::{ClientIdentity, ClientKey},
    mutex::lock,
    sizes::{MONITORING_BYTES, QUERY_CHARGE_BYTES},
    usage::UsageTable,
};

const RESERVE_DIVISOR: usize = 4;
const BASIC_SHARE_DIVISOR: usize = 64;

/// A counted resource with an optional replica-wide parent.
pub struct Budget {
    /// The configuration key of `limit`.
    name: &'static str,
    limit: usize,
    used: AtomicUsize,
    /// The checks of child budgets that this limit has failed.
    refusal_count: AtomicUsize,
    parent: Option<Arc<Budget>>,
}

impl Budget {
    pub fn new(name: &'static str, limit: usize, parent: Option<&Arc<Self>>) -> Arc<Self> {
        Arc::new(Self {
            name,
            limit,
            used: AtomicUsize::new(0),
            refusal_count: AtomicUsize::new(0),
            parent: parent.cloned(),
        })
    }

    fn list_levels(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.parent.as_deref())
    }

    pub fn get_limit(&self) -> usize {
        self.limit
    }

    pub fn get_used(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn record_refusal(&self) -> ApiError {
        self.refusal_count.fetch_add(1, Relaxed);
        ApiError::at_limit(self.name, self.limit)
    }

    /// Returns how often the parent's limit has refused any client.
    pub fn get_shared_refusal_count(&self) -> usize {
        self.parent.as_ref().map_or(0, |parent| parent.refusal_count.load(Relaxed))
    }

    /// Returns whether more than `percent` of the limit or of the parent's limit is used.
    pub fn is_used_beyond(&self, percent: usize) -> bool {
        self.list_levels().any(|level| level.get_used() > level.limit.saturating_mul(percent) / 100)
    }

    /// Fails unless `amount` more fits within `percent` of the limit, and of the part of the parent's limit that is
    /// open to this client. Concurrent callers may overshoot by one charge per thread.
    pub fn check_capacity(&self, amount: usize, percent: usize) -> Result<(), ApiError> {
        let (used, apply_percent) =
            (self.get_used() + amount, |limit: usize| limit.saturating_mul(percent) / 100);
        if used > apply_percent(self.limit) {
            return Err(ApiError::at_limit(self.name, self.limit));
        }
        let Some(parent) = &self.parent else { return Ok(()) };
        let open_limit = if used <= parent.limit.div_ceil(BASIC_SHARE_DIVISOR) {
            parent.limit
        } else {
            apply_percent(self.get_unreserved_limit(parent))
        };
        if parent.get_used() + amount > open_limit {
            return Err(parent.record_refusal());
        }
        Ok(())
    }

    /// A configuration that gives one client more than the unreserved part takes precedence.
    fn get_unreserved_limit(&self, parent: &Self) -> usize {
        (parent.limit - parent.limit / RESERVE_DIVISOR).max(self.limit).min(parent.limit)
    }

    /// Returns how much more of the parent's limit is open to this client.
    pub fn get_shared_capacity(&self) -> usize {
        let Some(parent) = &self.parent else { return usize::MAX };
        let free_basic_amount = parent.limit.div_ceil(BASIC_SHARE_DIVISOR).saturating_sub(self.get_used());
        let get_free_amount = |limit: usize| limit.saturating_sub(parent.get_used());
        get_free_amount(self.get_unreserved_limit(parent))
            .max(get_free_amount(parent.limit).min(free_basic_amount))
    }

    /// Returns how much more the client may charge.
    pub fn get_capacity(&self) -> usize {
        self.limit.saturating_sub(self.get_used()).min(self.get_shared_capacity())
    }

    /// For a response whose size is known only once it is built. It may exceed the client's own limit, but may not
    /// take the reserve of other clients.
    pub fn check_shared_capacity(&self, amount: usize) -> Result<(), ApiError> {
        match &self.parent {
            Some(parent) if amount.min(parent.limit / 2) > self.get_shared_capacity() => {
                Err(parent.record_refusal())
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `amount` more is within the client's own limit and its share of the reserve.
    pub fn is_within_basic_share(&self, amount: usize) -> bool {
        let share = self.parent.as_ref().map_or(0, |parent| parent.limit.div_ceil(BASIC_SHARE_DIVISOR));
        self.get_used() + amount <= share.min(self.limit)
    }

    pub fn try_charge(self: &Arc<Self>, amount: usize) -> Result<Charge, ApiError> {
        self.check_capacity(amount, 100).map(|()| self.force_charge(amount))
    }

    /// For data that already exists.
    pub fn force_charge(self: &Arc<Self>, amount: usize) -> Charge {
        self.list_levels().for_each(|level| _ = level.used.fetch_add(amount, Relaxed));
        Charge { budget: self.clone(), amount }
    }
}

/// Released when dropped.
pub struct Charge {
    budget: Arc<Budget>,
    amount: usize,
}

impl Charge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    pub fn force_increase(&mut self, amount: usize) {
        if amount > 0 {
            self.budget.list_levels().for_each(|level| _ = level.used.fetch_add(amount, Relaxed));
            self.amount += amount;
        }
    }

    /// Passes the charge to another client, within that client's own limit. The shared limit has admitted it already.
    pub fn try_move_to(&mut self, budget: &Arc<Budget>) -> Result<(), ApiError> {
        if budget.get_used() + self.amount > budget.limit {
            return Err(ApiError::at_limit(budget.name, budget.limit));
        }
        *self = budget.force_charge(self.amount);
        Ok(())
    }

    /// Makes the charge at least `amount`, within `percent` of the limits.
    pub fn try_raise_to(&mut self, amount: usize, percent: usize) -> Result<(), ApiError> {
        if amount > self.amount {
            self.budget.check_capacity(amount - self.amount, percent)?;
            self.force_increase(amount - self.amount);
        }
        Ok(())
    }

    pub fn release_all(&mut self) {
        let amount = std::mem::take(&mut self.amount);
        if amount > 0 {
            self.budget.list_levels().for_each(|level| _ = level.used.fetch_sub(amount, Relaxed));
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release_all();
    }
}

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
    /// The part of the main lane's window that the client's waiting messages occupy. It has no limit of its own.
    pub lane_bytes: Arc<Budget>,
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
            config: config.clone(),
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
            lane_bytes: Budget::new("lane_window_bytes", usize::MAX, None),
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
