//! What each client has written and read recently, which decides whom the replica refuses first. No I/O.
//!
//! Invariant: the client with the highest usage per weight has precedence 0, and one without usage has 100. Usage counts
//! saved and waiting messages, and no refused ones, so backlogged clients converge to shares in proportion to their weights.
//! Rationale: the replica's limits change with the load, so a share of a fixed limit would apply too late.
//! Memory: [`MAX_CLIENTS`] entries.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use stockade_proto::ErrorCode;
use stockade_replica::Precedence;
use tokio::time::Instant;

use super::{
    budget::{Budget, Charge},
    error::ApiError,
    identity::{ClientIdentity, ClientKey},
};

/// A further client is judged by its waiting messages alone, until a sweep has removed an entry.
const MAX_CLIENTS: usize = 1 << 15;
/// Bounds the table's memory, at twice its capacity.
pub const USAGE_TABLE_BYTES: usize = 2 * MAX_CLIENTS * size_of::<(ClientKey, Entry)>();
/// The time in which usage decays to 1/e.
const AVERAGING_TIME_S: f64 = 4.0;
/// An entry with less usage, in bytes, is removed.
const MIN_USAGE_BYTES: f64 = 16.0;
/// The entries of the deduplication table count for this long after it has refused a message.
const TABLE_CONTENTION_LIFETIME: Duration = Duration::from_secs(30);
/// A client with a rate may send this much of it at once.
const RATE_BURST: Duration = Duration::from_secs(1);
const MAX_LISTED_CLIENTS: usize = 5;

/// An amount of each resource that a limit of the replica can bind.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    pub small_bytes: f64,
    pub large_bytes: f64,
    /// The sum of the messages' lifetimes, for which each has an entry in the deduplication table.
    pub table_ms: f64,
}

impl Demand {
    fn combine(self, other: Self, combine: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            small_bytes: combine(self.small_bytes, other.small_bytes),
            large_bytes: combine(self.large_bytes, other.large_bytes),
            table_ms: combine(self.table_ms, other.table_ms),
        }
    }

    fn scale_by(self, factor: f64) -> Self {
        self.combine(self, |amount, _| amount * factor)
    }

    fn get_bytes(self) -> f64 {
        self.small_bytes + self.large_bytes
    }
}

impl std::ops::AddAssign for Demand {
    fn add_assign(&mut self, other: Self) {
        *self = self.combine(other, |own, other| own + other);
    }
}

/// The bytes of one client's messages that have no reply yet. A clone shares the counts.
#[derive(Clone)]
pub struct WaitingBytes {
    small: Arc<Budget>,
    large: Arc<Budget>,
}

impl Default for WaitingBytes {
    fn default() -> Self {
        let create_counter = || Budget::new("waiting_bytes", usize::MAX, None);
        Self { small: create_counter(), large: create_counter() }
    }
}

impl WaitingBytes {
    /// `demand` is that of one message, which is either small or large.
    pub fn charge_demand(&self, demand: Demand) -> Charge {
        let counter = if demand.large_bytes > 0.0 { &self.large } else { &self.small };
        counter.force_charge(demand.get_bytes() as usize)
    }

    fn get_demand(&self) -> Demand {
        let [small_bytes, large_bytes] = [&self.small, &self.large].map(|counter| counter.get_used() as f64);
        Demand { small_bytes, large_bytes, table_ms: 0.0 }
    }
}

struct Entry {
    identity: Arc<ClientIdentity>,
    saved: Demand,
    read_bytes: f64,
    busy_count: f64,
    /// When the client's rates will have paid for everything that it has submitted.
    paid_at: Option<Instant>,
}

/// One of the heaviest clients, by the replica's own measurement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientLoad {
    /// The common name of its certificate, or else its address.
    pub client: String,
    /// Of saved messages for a writer, and of responses for a reader.
    pub bytes_per_s: u64,
    /// Its messages that got `busy`, including retries.
    pub busy_per_s: u64,
}

/// Averages of the last few seconds, in descending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HeaviestClients {
    /// By the bytes of their saved messages.
    pub heaviest_writers: Vec<ClientLoad>,
    /// By the bytes of their responses.
    pub heaviest_readers: Vec<ClientLoad>,
    /// The cause of the newest `busy`. It is set while a listed writer has a `busy_per_s`.
    pub last_busy_cause: Option<String>,
}

#[derive(Default)]
pub struct UsageTable {
    entries: HashMap<ClientKey, Entry>,
    /// The highest saved amount per weight, for each resource.
    highest: Demand,
    /// A client that starts to flood has saved nothing yet, and may pause after its first refusals. Its usage is measured
    /// again for each comparison, so a message ceases to count when it is refused.
    heaviest_submitter: Option<(Arc<ClientIdentity>, WaitingBytes)>,
    table_refused_at: Option<Instant>,
    last_busy_cause: Option<String>,
    decayed_at: Option<Instant>,
    pub heaviest: HeaviestClients,
}

impl UsageTable {
    /// A client with a rate always gets an entry. The configuration and its authorities bound their number.
    fn get_entry(&mut self, identity: &Arc<ClientIdentity>) -> Option<&mut Entry> {
        if self.entries.len() >= MAX_CLIENTS && !identity.policy.has_rate() {
            return self.entries.get_mut(&identity.key);
        }
        let create_entry = || Entry {
            identity: identity.clone(),
            saved: Demand::default(),
            read_bytes: 0.0,
            busy_count: 0.0,
            paid_at: None,
        };
        Some(self.entries.entry(identity.key).or_insert_with(create_entry))
    }

    pub fn record_saved(&mut self, identity: &Arc<ClientIdentity>, demand: Demand) {
        let Some(entry) = self.get_entry(identity) else { return };
        entry.saved += demand;
        let weighted = entry.saved.scale_by(1.0 / f64::from(identity.policy.weight));
        self.highest = self.highest.combine(weighted, f64::max);
    }

    pub fn record_read(&mut self, identity: &Arc<ClientIdentity>, size_bytes: usize) {
        self.get_entry(identity).into_iter().for_each(|entry| entry.read_bytes += size_bytes as f64);
    }

    pub fn record_busy(&mut self, identity: &Arc<ClientIdentity>, error: &ApiError, message_count: usize) {
        self.last_busy_cause = error.get_cause().map(str::to_owned);
        self.get_entry(identity).into_iter().for_each(|entry| entry.busy_count += message_count as f64);
    }

    pub fn record_table_refusal(&mut self, now: Instant) {
        self.table_refused_at = Some(now);
    }

    /// Charges one message to the client's configured rates.
    pub fn consume_rate(
        &mut self,
        now: Instant,
        identity: &Arc<ClientIdentity>,
        size_bytes: u64,
    ) -> Result<(), ApiError> {
        let Some((cost, name, value)) = identity.policy.find_cost(size_bytes) else { return Ok(()) };
        let Some(entry) = self.get_entry(identity) else { return Ok(()) };
        let paid_at = entry.paid_at.map_or(now, |paid_at| paid_at.max(now));
        if paid_at >= now + RATE_BURST {
            let message = format!("the client {:?} exceeds its {name} = {value}", identity.name);
            let error = ApiError::new(ErrorCode::Busy, message).with_cause("client_rate");
            let retry_after = Some(paid_at - (now + RATE_BURST)).max(error.retry_after);
            return Err(ApiError { retry_after, ..error });
        }
        entry.paid_at = Some(paid_at + cost);
        Ok(())
    }

    /// Returns the client's saved usage plus `unsaved`, per weight.
    fn measure_usage(&self, identity: &ClientIdentity, unsaved: Demand) -> Demand {
        let mut usage = self.entries.get(&identity.key).map(|entry| entry.saved).unwrap_or_default();
        usage += unsaved;
        usage.scale_by(1.0 / f64::from(identity.policy.weight))
    }

    /// Returns the precedence of `offered`, from the resource of which the client has the largest share. `waiting` includes
    /// the bytes of `offered`.
    pub fn compute_precedence(
        &mut self,
        now: Instant,
        identity: &Arc<ClientIdentity>,
        offered: Demand,
        waiting: &WaitingBytes,
    ) -> Precedence {
        let usage =
            self.measure_usage(identity, Demand { table_ms: offered.table_ms, ..waiting.get_demand() });
        let other_usage = (self.heaviest_submitter.as_ref())
            .filter(|(other, _)| other.key != identity.key)
            .map_or_else(Demand::default, |(other, waiting)| self.measure_usage(other, waiting.get_demand()));
        if usage.get_bytes() > other_usage.get_bytes() {
            self.heaviest_submitter = Some((identity.clone(), waiting.clone()));
        }
        let shares =
            usage.combine(self.highest.combine(other_usage, f64::max), |own, highest| own / highest.max(1.0));
        let is_table_contended = self.table_refused_at.is_some_and(|at| now - at < TABLE_CONTENTION_LIFETIME);
        let share = [
            (offered.small_bytes > 0.0, shares.small_bytes),
            (offered.large_bytes > 0.0, shares.large_bytes),
            (is_table_contended, shares.table_ms),
        ]
        .into_iter()
        .filter_map(|(is_needed, share)| is_needed.then_some(share))
        .fold(0.0, f64::max);
        // Steep near 0, which separates light clients from the rest, and near 1, which equalizes the backlogged ones.
        Precedence::from_percent((100.0 - 50.0 * (share.sqrt() + share.powi(8))).round() as u64)
    }

    /// Call it about twice a second.
    pub fn decay_usage(&mut self, now: Instant) {
        let elapsed_s = self.decayed_at.replace(now).map_or(0.0, |at| (now - at).as_secs_f64());
        if elapsed_s == 0.0 {
            return;
        }
        let factor = (-elapsed_s / AVERAGING_TIME_S).exp();
        let to_rate = |amount: f64| (amount * (1.0 - factor) / elapsed_s).round() as u64;
        let list_heaviest = |get_bytes: fn(&Entry) -> f64| {
            let mut entries: Vec<_> =
                self.entries.values().filter(|entry| to_rate(get_bytes(entry)) > 0).collect();
            let compare = |left: &&Entry, right: &&Entry| get_bytes(right).total_cmp(&get_bytes(left));
            if entries.len() > MAX_LISTED_CLIENTS {
                entries.select_nth_unstable_by(MAX_LISTED_CLIENTS, compare);
                entries.truncate(MAX_LISTED_CLIENTS);
            }
            entries.sort_by(compare);
            let describe_entry = |entry: &Entry| ClientLoad {
                client: entry.identity.name.clone(),
                bytes_per_s: to_rate(get_bytes(entry)),
                busy_per_s: to_rate(entry.busy_count),
            };
            entries.into_iter().map(describe_entry).collect()
        };
        let heaviest_writers: Vec<_> = list_heaviest(|entry| entry.saved.get_bytes());
        let is_refusing = heaviest_writers.iter().any(|writer: &ClientLoad| writer.busy_per_s > 0);
        self.heaviest = HeaviestClients {
            last_busy_cause: self.last_busy_cause.clone().filter(|_| is_refusing),
            heaviest_writers,
            heaviest_readers: list_heaviest(|entry| entry.read_bytes),
        };
        self.highest = self.highest.scale_by(factor);
        self.entries.retain(|_, entry| {
            entry.saved = entry.saved.scale_by(factor);
            entry.read_bytes *= factor;
            entry.busy_count *= factor;
            entry.saved.get_bytes() + entry.read_bytes >= MIN_USAGE_BYTES || entry.paid_at > Some(now)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::{super::identity::ClientPolicy, *};

    const TICK: Duration = Duration::from_millis(10);
    const MESSAGE: Demand = Demand { small_bytes: 500.0, large_bytes: 0.0, table_ms: 30_000.0 };

    fn create_identity(host: u32, policy: ClientPolicy) -> Arc<ClientIdentity> {
        let address = std::net::Ipv4Addr::from_bits(host);
        Arc::new(ClientIdentity {
            key: ClientKey::from_address(address.into()),
            name: address.to_string(),
            policy,
        })
    }

    #[test]
    fn states_the_cause_for_as_long_as_the_refusals_of_a_writer() {
        let (mut table, mut now) = (UsageTable::default(), Instant::now());
        let identity = create_identity(1, ClientPolicy::default());
        table.decay_usage(now);
        table.record_busy(&identity, &ApiError::new(ErrorCode::Busy, "busy").with_cause("lane_rate"), 100);
        for second in 1..=20 {
            table.record_saved(&identity, MESSAGE);
            now += Duration::from_secs(1);
            table.decay_usage(now);
            let is_refused = table.heaviest.heaviest_writers[0].busy_per_s > 0;
            assert_eq!(is_refused, second <= 16, "second={second}");
            assert_eq!(table.heaviest.last_busy_cause.as_deref(), is_refused.then_some("lane_rate"));
        }
    }

    /// Returns the precedence of `offered` beside the earlier `waiting`, and the charge of both.
    fn offer_demand(
        table: &mut UsageTable,
        now: Instant,
        client: &Arc<ClientIdentity>,
        offered: Demand,
        waiting: Demand,
    ) -> (Precedence, [Charge; 2]) {
        let waiting_bytes = WaitingBytes::default();
        let charges = [offered, waiting].map(|demand| waiting_bytes.charge_demand(demand));
        (table.compute_precedence(now, client, offered, &waiting_bytes), charges)
    }

    /// Models a replica that saves 5,000 messages/s, with a hard limit of 1,000 waiting ones. Each client has a weight and
    /// an offered rate. Returns the saved rates of the last 10 of 30 s.
    fn simulate_rates(clients: &[(u32, u32)]) -> Vec<u32> {
        let identities: Vec<_> = (0..)
            .zip(clients)
            .map(|(host, &(weight, _))| create_identity(host, ClientPolicy { weight, ..Default::default() }))
            .collect();
        let (mut table, mut now) = (UsageTable::default(), Instant::now());
        let mut queue = std::collections::VecDeque::<(usize, Charge)>::new();
        let waiting: Vec<_> = clients.iter().map(|_| WaitingBytes::default()).collect();
        let mut saved_counts = vec![0; clients.len()];
        for tick in 0..3_000 {
            now += TICK;
            if tick % 50 == 0 {
                table.decay_usage(now);
            }
            for (index, _) in queue.drain(..queue.len().min(50)) {
                table.record_saved(&identities[index], MESSAGE);
                saved_counts[index] += u32::from(tick >= 2_000);
            }
            for (index, &(_, rate)) in clients.iter().enumerate() {
                let count = (tick + 1) * rate / 100 - tick * rate / 100;
                let charges: Vec<_> =
                    (0..count).map(|_| (index, waiting[index].charge_demand(MESSAGE))).collect();
                let limit = table
                    .compute_precedence(
                        now,
                        &identities[index],
                        MESSAGE.scale_by(count.into()),
                        &waiting[index],
                    )
                    .scale_hard_limit(1_000);
                let admitted_count = count.min((limit as u32).saturating_sub(queue.len() as u32));
                queue.extend(charges.into_iter().take(admitted_count as usize));
            }
        }
        saved_counts.into_iter().map(|count| count / 10).collect()
    }

    #[test]
    fn light_clients_are_not_refused_beside_greedy_ones() {
        for greedy_count in [1, 10] {
            let rates = simulate_rates(&[vec![(1, 20_000); greedy_count], vec![(1, 5); 40]].concat());
            assert_eq!(rates[greedy_count..], [5; 40]);
            assert!(rates.iter().sum::<u32>() >= 4_990, "{rates:?}");
        }
    }

    #[test]
    fn backlogged_clients_get_shares_in_proportion_to_their_weights() {
        let rates = simulate_rates(&[(1, 50_000), (1, 2_000), (3, 5_000)]);
        for (rate, expected) in rates.iter().zip([1_000, 1_000, 3_000]) {
            assert!(rate.abs_diff(expected) < expected / 8, "{rates:?}");
        }
    }

    #[test]
    fn client_is_heavy_only_in_the_resources_that_it_needs() {
        let (mut table, now) = (UsageTable::default(), Instant::now());
        let [uploader, streamer, frequent_writer] =
            [0, 1, 2].map(|host| create_identity(host, ClientPolicy::default()));
        let upload = Demand { large_bytes: 1e6, table_ms: 30_000.0, ..Demand::default() };
        table.record_saved(&uploader, upload.scale_by(100.0));
        table.record_saved(&streamer, Demand { small_bytes: 1e7, ..MESSAGE.scale_by(400.0) });
        table.record_saved(&frequent_writer, Demand { small_bytes: 1e6, ..MESSAGE.scale_by(20_000.0) });
        let list_percents = |table: &mut UsageTable, offered| {
            [&uploader, &streamer, &frequent_writer]
                .map(|client| offer_demand(table, now, client, offered, Demand::default()).0)
        };
        assert_eq!(list_percents(&mut table, MESSAGE), [100, 0, 84].map(Precedence::from_percent));
        assert_eq!(list_percents(&mut table, upload), [0, 95, 95].map(Precedence::from_percent));
        table.record_table_refusal(now);
        assert_eq!(list_percents(&mut table, MESSAGE), [96, 0, 0].map(Precedence::from_percent));
    }

    #[test]
    fn light_client_has_precedence_while_a_flood_that_has_saved_nothing_pauses() {
        let (mut table, now) = (UsageTable::default(), Instant::now());
        let [light, greedy] = [0, 1].map(|host| create_identity(host, ClientPolicy::default()));
        table.decay_usage(now);
        let _flood = offer_demand(&mut table, now, &greedy, MESSAGE, MESSAGE.scale_by(1_000.0));
        let later = now + Duration::from_millis(500);
        table.decay_usage(later);
        let (precedence, _) = offer_demand(&mut table, later, &light, MESSAGE, Demand::default());
        assert!(precedence >= Precedence::from_percent(95), "{precedence:?}");
    }

    #[test]
    fn light_client_has_precedence_before_a_flood_has_saved_anything() {
        let (mut table, now) = (UsageTable::default(), Instant::now());
        let [light, greedy] = [0, 1].map(|host| create_identity(host, ClientPolicy::default()));
        table.record_saved(&light, MESSAGE.scale_by(19.0));
        let mut offer = |client, offered| offer_demand(&mut table, now, client, offered, Demand::default());
        let (precedence, _charges) = offer(&greedy, MESSAGE.scale_by(2_000.0));
        assert_eq!(precedence, Precedence::default());
        assert_eq!(offer(&light, MESSAGE).0, Precedence::from_percent(95));
    }

    #[test]
    fn rates_admit_a_burst_of_one_second_and_any_single_message() {
        let (mut table, now) = (UsageTable::default(), Instant::now());
        let policy =
            ClientPolicy { max_messages_per_s: Some(100), max_bytes_per_s: Some(1_000_000), weight: 1 };
        let client = create_identity(0, policy);
        let mut count_admitted = |now, size_bytes| {
            (0..1_000).take_while(|_| table.consume_rate(now, &client, size_bytes).is_ok()).count()
        };
        assert_eq!(count_admitted(now, 100), 100);
        assert_eq!(count_admitted(now + RATE_BURST / 2, 100), 50);
        assert_eq!(count_admitted(now + 10 * RATE_BURST, 2_000_000), 1);
        let error = table.consume_rate(now + 10 * RATE_BURST, &client, 100).unwrap_err();
        assert_eq!((error.get_cause(), error.retry_after), (Some("client_rate"), Some(RATE_BURST)));
    }

    #[test]
    fn table_is_bounded_and_lists_the_heaviest_rates() {
        let (mut table, mut now) = (UsageTable::default(), Instant::now());
        let heavy = create_identity(u32::MAX, ClientPolicy::default());
        for _ in 0..80 {
            table.decay_usage(now);
            table.record_saved(&heavy, MESSAGE.scale_by(100.0));
            now += Duration::from_millis(500);
        }
        for host in 0..2 * MAX_CLIENTS as u32 {
            table.record_saved(&create_identity(host, ClientPolicy::default()), MESSAGE);
        }
        assert_eq!(table.entries.len(), MAX_CLIENTS);
        table.decay_usage(now);
        let writers = &table.heaviest.heaviest_writers;
        assert_eq!((writers.len(), &writers[0].client), (MAX_LISTED_CLIENTS, &heavy.name));
        assert!(writers[0].bytes_per_s.abs_diff(100_000) < 100, "{writers:?}");
        table.decay_usage(now + Duration::from_secs(60));
        assert!(table.entries.is_empty());
    }
}
