//! Everything that determines an execution, apart from the faults applied to it.

use std::{collections::BTreeMap, ops::RangeInclusive, rc::Rc, time::Duration};

use stockade_replica::{Protocol, Replica, ReplicaConfig};
use stockade_types::Parameters;

use crate::adversaries::StrategyFactory;

/// Index of a simulated machine. Host `i` runs replica `i`, except for twins and hosts that are added later.
pub type HostId = usize;
/// Called at each start of a host.
pub type WrapperFactory = Rc<dyn Fn(Replica, &ReplicaConfig) -> Box<dyn Protocol>>;

#[derive(Clone)]
pub struct Config {
    pub seed: u64,
    pub member_count: usize,
    pub parameters: Parameters,
    pub network: NetworkConfig,
    pub disk: DiskConfig,
    pub load: LoadConfig,
    /// The same on every host but the archives. `None` keeps the complete history and creates no snapshots.
    pub retention: Option<RetentionConfig>,
    /// The hosts that have neither `retention` nor a snapshot interval of their own.
    pub archives: Vec<HostId>,
    /// A replica runs at most once per `tick`, as under the server's polling loop.
    pub tick: Duration,
    /// Every host's `max_round_trip_ms`.
    pub max_round_trip: Duration,
    /// See [`stockade_replica::ReplicaConfig::is_small_host`].
    pub has_small_hosts: bool,
    /// Hostile members: each runs a correct replica behind its strategy.
    pub adversaries: BTreeMap<HostId, StrategyFactory>,
    /// Hostile members whose replica runs inside a [`Protocol`] from another crate.
    pub wrappers: BTreeMap<HostId, WrapperFactory>,
    /// Each of these members gets a second host with the same key.
    pub twins: Vec<HostId>,
}

impl Config {
    /// Returns a cheap configuration: 20 ms round trips, no loss, a block every 100 ms and 10 messages/s.
    pub fn new(member_count: usize, seed: u64) -> Self {
        Self {
            seed,
            member_count,
            parameters: Parameters { block_interval_ms: 100, ..Parameters::default() },
            network: NetworkConfig {
                round_trip: Duration::from_millis(20)..=Duration::from_millis(20),
                jitter: Duration::from_millis(1),
                loss_probability: 0.0,
                uplink_bytes_per_s: None,
            },
            disk: DiskConfig {
                sync_latency: Duration::from_micros(500)..=Duration::from_micros(1500),
                stall_probability: 0.0,
                stall: Duration::ZERO,
                acknowledges_without_sync: false,
                deletes_blocks_at_restore: false,
            },
            load: LoadConfig {
                messages_per_s: 10.0,
                payload_bytes: 256,
                zipf_exponent: 0.0,
                large_probability: 0.0,
                duplicate_probability: 0.0,
                short_lifetime_probability: 0.0,
                has_mixed_lifetimes: false,
                uses_hostile_entries: true,
                has_retry_backoff: false,
            },
            max_round_trip: Duration::ZERO,
            has_small_hosts: false,
            retention: None,
            archives: Vec::new(),
            tick: Duration::from_micros(2500),
            adversaries: BTreeMap::new(),
            wrappers: BTreeMap::new(),
            twins: Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct NetworkConfig {
    /// Each pair of hosts draws its round-trip time from this range once.
    pub round_trip: RangeInclusive<Duration>,
    /// Each frame is delayed by up to this much more, which reorders datagrams.
    pub jitter: Duration,
    /// Per packet, in each direction. Below 1.
    pub loss_probability: f64,
    /// `None` is unlimited.
    pub uplink_bytes_per_s: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct DiskConfig {
    pub sync_latency: RangeInclusive<Duration>,
    /// Probability that a sync takes up to `stall` longer.
    pub stall_probability: f64,
    pub stall: Duration,
    /// A planted driver bug that tests the checkers: syncs are acknowledged but make nothing durable.
    pub acknowledges_without_sync: bool,
    /// Another planted driver bug: a restored snapshot replaces the stored blocks.
    pub deletes_blocks_at_restore: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct RetentionConfig {
    pub snapshot_interval_blocks: u64,
    /// A block stays readable until block time is this far past its timestamp.
    pub duration: Duration,
    /// Size of the service's part of each snapshot.
    pub service_bytes: usize,
}

/// An open-loop Poisson load.
#[derive(Clone, Debug)]
pub struct LoadConfig {
    pub messages_per_s: f64,
    pub payload_bytes: usize,
    /// The entry replica of rank `k` is chosen with weight `k^-zipf_exponent`. The last host has rank 1.
    pub zipf_exponent: f64,
    /// Probability of a payload between 16 KiB and 2 MiB, log-uniformly distributed.
    pub large_probability: f64,
    /// Probability that a message is submitted to a second replica at the same time.
    pub duplicate_probability: f64,
    /// Probability that a message expires within a second.
    pub short_lifetime_probability: f64,
    /// Whether the other lifetimes range from a tenth to 1.6 times the default one.
    pub has_mixed_lifetimes: bool,
    pub uses_hostile_entries: bool,
    /// Without it, a client sends an admitted message to a further replica every second.
    pub has_retry_backoff: bool,
}

pub(crate) fn draw_duration(rng: &mut fastrand::Rng, range: &RangeInclusive<Duration>) -> Duration {
    Duration::from_micros(rng.u64(range.start().as_micros() as u64..=range.end().as_micros() as u64))
}
