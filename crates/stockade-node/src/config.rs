//! A replica's configuration file.
//!
//! Invariant: every key is known and every value is in range, or loading fails with an error that names the key.

use std::{
    io,
    net::SocketAddr,
    num::{NonZeroU64, NonZeroUsize},
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use stockade_storage::StorageConfig;
use stockade_transport::{Limits, TransportError};
use stockade_types::{
    Digest, Epoch, MAX_MEMBERS, MAX_TOML_FILE_BYTES, Parameters, PublicKey, ReplicaId, Thresholds, TomlError,
    parse_toml, read_text_file,
};

use crate::{ApiConfig, ServeError, ServiceConfig, ServiceSetupError, SnapshotConfig};

pub const MAX_UPSTREAMS: usize = 16;

/// By default the links share one second of the capacity as their windows, and at least this much.
const MIN_GROUP_WINDOW_BYTES: u64 = 12 << 20;
const MAX_DEFAULT_WINDOW_BYTES: u64 = 8 << 20;
/// At this multiple, `f` members fetch two minutes of the reference load that they have missed in about 15 s.
const BUDGET_PER_BASE_HISTORY_RATE: u64 = 8;

/// Below it, the log cannot hold its preallocated segments and its reserve.
const MIN_DISK_BYTES: u64 = if cfg!(feature = "testing") { 16 << 20 } else { 512 << 20 };
/// The log prunes whole segments, and keeps the active one, a preallocated one and a reserve.
const MIN_SEGMENT_COUNT: u64 = 8;
const MAX_API_THREADS: usize = 256;
/// No link works beyond this.
const ROUND_TRIP_LIMIT_MS: u64 = 10_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The group that `group_file` must describe.
    pub group_id: Digest,
    pub replica: ReplicaId,
    /// Lets the replica start although no epoch lists it, to fetch the log before the group adds it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_learner: bool,
    pub group_file: PathBuf,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    /// The Unix socket for `stockade drain`.
    #[serde(default = "get_default_admin_socket")]
    pub admin_socket: PathBuf,
    /// UDP. Peers connect to the `peer_address` of the group file, which may differ.
    pub peer_listen_address: SocketAddr,
    /// TCP. Clients connect to the `api_address` of the group file, which may differ.
    pub api_listen_address: SocketAddr,
    #[serde(default = "get_default_api_thread_count")]
    pub api_thread_count: NonZeroUsize,
    /// The replica does not start if its quotas allow more memory than this.
    #[serde(default = "get_default_max_memory_bytes")]
    pub max_memory_bytes: u64,
    /// Size of the log at which the replica replies busy. `None` leaves only the file system's limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_disk_bytes: Option<u64>,
    /// Read rate of the background check of the log. `None` selects a rate that keeps up with the log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scrub_bytes_per_s: Option<NonZeroU64>,
    #[serde(default = "get_default_peer_bytes_per_s", skip_serializing_if = "is_default_peer_bytes_per_s")]
    pub peer_bytes_per_s: u64,
    #[serde(
        default = "get_default_uplink_bytes_per_s",
        skip_serializing_if = "is_default_uplink_bytes_per_s"
    )]
    pub uplink_bytes_per_s: u64,
    /// The longest round trip between two members, which the deadlines of the leader then allow for. 0 if unknown.
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_round_trip_ms: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub transport: TransportOverrides,
    #[serde(default, skip_serializing_if = "is_default")]
    pub api: ApiConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub service: ServiceConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub snapshots: SnapshotConfig,
}

fn get_default_admin_socket() -> PathBuf {
    "admin.sock".into()
}

fn get_default_api_thread_count() -> NonZeroUsize {
    NonZeroUsize::MIN
}

fn get_default_max_memory_bytes() -> u64 {
    4 << 30
}

fn get_default_peer_bytes_per_s() -> u64 {
    Limits::default().peer_bytes_per_s
}

fn get_default_uplink_bytes_per_s() -> u64 {
    Limits::default().uplink_bytes_per_s
}

fn is_default_peer_bytes_per_s(value: &u64) -> bool {
    *value == get_default_peer_bytes_per_s()
}

fn is_default_uplink_bytes_per_s(value: &u64) -> bool {
    *value == get_default_uplink_bytes_per_s()
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The `[transport]` table. Each value replaces the default of the same field of [`Limits`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransportOverrides {
    pub peer_packets_per_s: Option<u64>,
    pub peer_datagrams_per_s: Option<u64>,
    pub peer_handshakes_per_s: Option<u64>,
    pub extra_duplicates_per_s: Option<u64>,
    pub throttled_bytes_per_s: Option<u64>,
    pub throttled_packets_per_s: Option<u64>,
    pub sync_bytes_per_s: Option<u64>,
    pub queue_bytes: Option<usize>,
    pub window_bytes: Option<usize>,
    pub socket_buffer_bytes: Option<usize>,
    pub max_udp_payload_bytes: Option<u16>,
    pub tick_us: Option<u64>,
    pub max_queue_delay_ms: Option<u64>,
    pub idle_timeout_ms: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read configuration file {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("configuration file {path}: {cause}")]
    Invalid { path: PathBuf, cause: Box<ConfigError> },
    #[error(transparent)]
    Syntax(#[from] TomlError),
    #[error(transparent)]
    Unrepresentable(#[from] toml::ser::Error),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Api(#[from] ServeError),
    #[error(transparent)]
    Service(#[from] ServiceSetupError),
    #[error("max_disk_bytes {0} is below the minimum {MIN_DISK_BYTES}")]
    DiskLimitTooLow(u64),
    #[error(
        "max_memory_bytes {max_memory_bytes} is below {required_bytes}, the sum of this replica's quotas; raise it, \
         or lower the limits that `stockade config check` lists"
    )]
    MemoryLimitTooLow { max_memory_bytes: u64, required_bytes: u64 },
    #[error("api_thread_count {0} exceeds the limit {MAX_API_THREADS}")]
    TooManyApiThreads(NonZeroUsize),
    #[error("{0} is set, but only a member can use it")]
    MemberSetting(&'static str),
    #[error("the number of upstreams, {0}, exceeds the limit {limit}", limit = crate::follower::MAX_UPSTREAMS)]
    TooManyUpstreams(usize),
    #[error("max_round_trip_ms {0} exceeds {ROUND_TRIP_LIMIT_MS}")]
    RoundTripTooLong(u64),
    #[error(
        "api_listen_address {0} is not a loopback address, so anyone who reaches it could read and submit messages; \
         configure [api.tls], or set `allow_plaintext = true` under [api]"
    )]
    PlaintextApi(SocketAddr),
    #[error(
        "snapshots.segment_bytes {segment_bytes} exceeds 1/{MIN_SEGMENT_COUNT} of max_disk_bytes {max_disk_bytes}"
    )]
    SegmentTooLarge { segment_bytes: u64, max_disk_bytes: u64 },
}

impl NodeConfig {
    /// Returns the default configuration for the layout that `stockade init` writes.
    pub fn new(
        group_id: Digest,
        replica: ReplicaId,
        peer_listen_address: SocketAddr,
        api_listen_address: SocketAddr,
    ) -> Self {
        Self {
            group_id,
            replica,
            is_learner: false,
            group_file: "../group.toml".into(),
            key_file: "replica.key".into(),
            data_directory: "data".into(),
            admin_socket: get_default_admin_socket(),
            peer_listen_address,
            api_listen_address,
            api_thread_count: get_default_api_thread_count(),
            max_memory_bytes: get_default_max_memory_bytes(),
            max_disk_bytes: None,
            scrub_bytes_per_s: None,
            max_round_trip_ms: 0,
            peer_bytes_per_s: get_default_peer_bytes_per_s(),
            uplink_bytes_per_s: get_default_uplink_bytes_per_s(),
            transport: TransportOverrides::default(),
            api: ApiConfig::default(),
            service: ServiceConfig::default(),
            snapshots: SnapshotConfig::default(),
        }
    }

    /// Reads and validates the file at `path`, and resolves its paths against the file's directory.
    pub fn read_from(path: &Path) -> Result<Self, ConfigError> {
        let text = read_text_file(path, MAX_TOML_FILE_BYTES)
            .map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
        let config = Self::from_toml(&text)
            .map_err(|cause| ConfigError::Invalid { path: path.into(), cause: cause.into() })?;
        Ok(config.resolve_paths(path))
    }

    pub fn from_toml(text: &str) -> Result<Self, ConfigError> {
        let config: Self = parse_toml(text)?;
        config.validate()?;
        Ok(config)
    }

    pub fn to_toml(&self) -> Result<String, ConfigError> {
        Ok(format!(
            "# Stockade replica. Relative paths start at this file's directory.\n{}",
            toml::to_string(self)?
        ))
    }

    pub fn resolve_paths(mut self, config_path: &Path) -> Self {
        let directory = config_path.parent().unwrap_or(Path::new(""));
        for path in
            [&mut self.group_file, &mut self.key_file, &mut self.data_directory, &mut self.admin_socket]
        {
            *path = directory.join(&*path);
        }
        self.api.resolve_paths(directory);
        self.service.resolve_paths(directory);
        self
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        if let Some(max_disk_bytes) = self.max_disk_bytes.filter(|&bytes| bytes < MIN_DISK_BYTES) {
            return Err(ConfigError::DiskLimitTooLow(max_disk_bytes));
        }
        if self.max_round_trip_ms > ROUND_TRIP_LIMIT_MS {
            return Err(ConfigError::RoundTripTooLong(self.max_round_trip_ms));
        }
        if self.api_thread_count.get() > MAX_API_THREADS {
            return Err(ConfigError::TooManyApiThreads(self.api_thread_count));
        }
        if let Some((segment_bytes, max_disk_bytes)) = self.snapshots.segment_bytes.zip(self.max_disk_bytes)
            && segment_bytes > max_disk_bytes / MIN_SEGMENT_COUNT
        {
            return Err(ConfigError::SegmentTooLarge { segment_bytes, max_disk_bytes });
        }
        let is_loopback = self.api_listen_address.ip().to_canonical().is_loopback();
        if !is_loopback && self.api.tls.is_none() && !self.api.allow_plaintext {
            return Err(ConfigError::PlaintextApi(self.api_listen_address));
        }
        self.api.validate()?;
        self.service.validate()?;
        self.snapshots.validate()?;
        Ok(self.to_transport_limits(&Parameters::default(), MAX_MEMBERS).validate()?)
    }

    /// Returns a warning if `peer_bytes_per_s` cannot carry the group's capacity.
    pub fn describe_bandwidth_shortfall(&self, epoch: &Epoch) -> Option<String> {
        let (peer_bytes_per_s, capacity_bytes_per_s) =
            (self.peer_bytes_per_s, epoch.parameters.capacity_bytes_per_s);
        // A link carries one slice of every block, and the batches of one entry replica at its largest share.
        let link_share = 2.1 / (epoch.members.len() - 1) as f64 + 0.4;
        let required_bytes_per_s = (capacity_bytes_per_s as f64 * link_share) as u64;
        (peer_bytes_per_s < required_bytes_per_s).then(|| {
            format!(
                "peer_bytes_per_s {peer_bytes_per_s} is below the {required_bytes_per_s} that a link needs at \
                 capacity_bytes_per_s {capacity_bytes_per_s}; raise it, or latency grows under that load"
            )
        })
    }

    /// Lifts the memory and bandwidth caps far enough that only the hardware limits a saturation run.
    pub fn raise_caps(&mut self) {
        self.max_memory_bytes = 1 << 40;
        self.peer_bytes_per_s = 2_000_000_000;
        self.uplink_bytes_per_s = 100_000_000_000;
        self.transport.peer_packets_per_s = Some(1_000_000);
        self.transport.peer_datagrams_per_s = Some(1_000_000);
        self.transport.sync_bytes_per_s = Some(2_000_000_000);
        self.transport.queue_bytes = Some(32 << 20);
        self.transport.window_bytes = Some(4 << 20);
        self.transport.max_queue_delay_ms = Some(500);
        self.transport.socket_buffer_bytes = Some(16 << 20);
        self.api.max_in_flight_bytes = 1 << 30;
        self.api.client_max_in_flight_bytes = 1 << 30;
    }

    pub fn to_storage_config(&self, public_key: PublicKey) -> StorageConfig {
        let default = StorageConfig::new(&self.data_directory, self.group_id, public_key);
        StorageConfig {
            max_disk_bytes: self.max_disk_bytes.unwrap_or(default.max_disk_bytes),
            scrub_bytes_per_s: self.scrub_bytes_per_s.map(u64::from),
            segment_bytes: self.snapshots.segment_bytes.unwrap_or(default.segment_bytes),
            ..default
        }
    }

    pub fn to_transport_limits(&self, parameters: &Parameters, member_count: usize) -> Limits {
        let (overrides, default) = (&self.transport, Limits::default());
        // A member that catches up must receive history faster than the capacity. On a lossy path, a holder sends
        // about 0.4 windows per round trip, so two thirds of the links suffice up to a round trip of 250 ms.
        let group_window_bytes = parameters.capacity_bytes_per_s.max(MIN_GROUP_WINDOW_BYTES);
        let window_bytes = (group_window_bytes / member_count.saturating_sub(1).max(1) as u64)
            .clamp(default.window_bytes as u64, MAX_DEFAULT_WINDOW_BYTES) as usize;
        // The slices that `f` lagging members are not sent, and get history for, are about half of the capacity.
        let sync_bytes_per_s = default.sync_bytes_per_s.max(parameters.capacity_bytes_per_s / 16 * 15);
        // The holders together offer at least 3/2 of the default to one member, in a group of any size.
        let max_faulty = Thresholds::from_member_count(member_count).max_faulty.max(1) as u64;
        let base_history_bytes_per_s = default.sync_bytes_per_s / (2 * max_faulty - 1);
        let budget_bytes_per_s =
            default.sync_bytes_per_s.min(BUDGET_PER_BASE_HISTORY_RATE * base_history_bytes_per_s);
        Limits {
            peer_bytes_per_s: self.peer_bytes_per_s,
            uplink_bytes_per_s: self.uplink_bytes_per_s,
            max_frame_bytes: parameters.get_max_frame_bytes(),
            peer_packets_per_s: overrides.peer_packets_per_s.unwrap_or(default.peer_packets_per_s),
            peer_datagrams_per_s: overrides.peer_datagrams_per_s.unwrap_or(default.peer_datagrams_per_s),
            peer_handshakes_per_s: overrides.peer_handshakes_per_s.unwrap_or(default.peer_handshakes_per_s),
            extra_duplicates_per_s: overrides
                .extra_duplicates_per_s
                .unwrap_or(default.extra_duplicates_per_s),
            throttled_bytes_per_s: overrides.throttled_bytes_per_s.unwrap_or(default.throttled_bytes_per_s),
            throttled_packets_per_s: overrides
                .throttled_packets_per_s
                .unwrap_or(default.throttled_packets_per_s),
            sync_bytes_per_s: overrides.sync_bytes_per_s.unwrap_or(sync_bytes_per_s),
            catch_up_budget_bytes_per_s: overrides.sync_bytes_per_s.unwrap_or(budget_bytes_per_s),
            base_history_bytes_per_s: overrides.sync_bytes_per_s.unwrap_or(base_history_bytes_per_s),
            queue_bytes: overrides.queue_bytes.unwrap_or(default.queue_bytes),
            total_queue_bytes: None,
            window_bytes: overrides.window_bytes.unwrap_or(window_bytes),
            socket_buffer_bytes: overrides.socket_buffer_bytes.unwrap_or(default.socket_buffer_bytes),
            max_udp_payload_bytes: overrides.max_udp_payload_bytes.unwrap_or(default.max_udp_payload_bytes),
            tick: overrides.tick_us.map_or(default.tick, Duration::from_micros),
            max_queue_delay: overrides
                .max_queue_delay_ms
                .map_or(default.max_queue_delay, Duration::from_millis),
            idle_timeout: overrides.idle_timeout_ms.map_or(default.idle_timeout, Duration::from_millis),
        }
    }
}

/// Copies `overrides` into `base`, descending into the tables that both have.
pub fn merge_tables(base: &mut toml::Table, overrides: &toml::Table) {
    for (key, value) in overrides {
        match (base.get_mut(key), value) {
            (Some(toml::Value::Table(nested_base)), toml::Value::Table(nested)) => {
                merge_tables(nested_base, nested)
            }
            _ => drop(base.insert(key.clone(), value.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_text() -> String {
        let address = "127.0.0.1:1".parse().unwrap();
        NodeConfig::new(Digest::ZERO, ReplicaId::from_index(1), address, address).to_toml().unwrap()
    }

    #[test]
    fn resolves_only_relative_paths_against_the_file() {
        let text =
            format!("\u{feff}{}", create_text().replace('\n', "\r\n").replace("\"data\"", "\"/srv/data\""));
        let config =
            NodeConfig::from_toml(&text).unwrap().resolve_paths(Path::new("/etc/replica/config.toml"));
        assert_eq!(config.key_file, Path::new("/etc/replica/replica.key"));
        assert_eq!(config.data_directory, Path::new("/srv/data"));
    }

    #[test]
    fn windows_of_the_correct_members_carry_the_catch_up_rate_at_a_round_trip_of_100_ms() {
        let config = NodeConfig::from_toml(&create_text()).unwrap();
        for member_count in 5..=MAX_MEMBERS {
            let limits = config.to_transport_limits(&Parameters::default(), member_count);
            let holder_count = member_count - 1 - (member_count - 1) / 3;
            // A stream gets three quarters of the window, and uses about four fifths of that.
            let bytes_per_s = 10 * holder_count * limits.window_bytes * 3 / 5;
            assert!(bytes_per_s as u64 >= limits.sync_bytes_per_s, "member_count is {member_count}");
        }
    }

    fn check_windows_on_lossy_path(round_trip_ms: usize) {
        let (config, parameters) =
            (NodeConfig::from_toml(&create_text()).unwrap(), Parameters::for_new_group());
        for member_count in 4..=MAX_MEMBERS {
            let limits = config.to_transport_limits(&parameters, member_count);
            let holder_count = member_count - 1 - (member_count - 1) / 3;
            // A stream has three quarters of the window, which a lost packet holds for a second round trip.
            let bytes_per_s = 1_000 * holder_count * limits.window_bytes * 2 / 5 / round_trip_ms;
            assert!(
                bytes_per_s as u64 >= parameters.capacity_bytes_per_s,
                "the windows carry less than the capacity: member_count is {member_count}"
            );
        }
    }

    #[test]
    fn windows_of_the_correct_members_exceed_the_capacity_on_a_lossy_round_trip_of_200_ms() {
        check_windows_on_lossy_path(200);
    }

    /// The default windows do not depend on the measured round trip.
    #[test]
    #[should_panic(expected = "the windows carry less than the capacity")]
    fn windows_of_the_correct_members_exceed_the_capacity_on_a_lossy_round_trip_of_400_ms() {
        check_windows_on_lossy_path(400);
    }

    #[test]
    fn serves_plaintext_beyond_loopback_only_by_choice() {
        let parse = |address: &str, line: &str| {
            let key = "api_listen_address = ";
            NodeConfig::from_toml(
                &(create_text().replace(&format!("{key}\"127.0.0.1:1"), &format!("{key}\"{address}")) + line),
            )
        };
        for address in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"] {
            assert!(matches!(parse(address, ""), Err(ConfigError::PlaintextApi(_))), "{address}");
            parse(address, "api.allow_plaintext = true").unwrap();
            parse(address, "api.tls = { certificate_file = 'a', key_file = 'b' }").unwrap();
        }
        parse("[::1]:1", "").unwrap();
    }

    #[test]
    fn does_not_quote_a_key_file() {
        let error =
            NodeConfig::from_toml(&format!("stockade-secret-key-v1:{}", "ab".repeat(32))).unwrap_err();
        assert!(!error.to_string().contains("abab"), "{error}");
    }

    #[test]
    fn names_unknown_keys_and_values_out_of_range() {
        for (line, expected) in [
            ("max_disc_bytes = 1", "max_disc_bytes"),
            ("max_disk_bytes = 1", "max_disk_bytes 1"),
            ("max_round_trip_ms = 10_001", "max_round_trip_ms 10001"),
            ("scrub_bytes_per_s = 0", "scrub_bytes_per_s"),
            ("transport.windows_bytes = 1", "windows_bytes"),
            ("transport.window_bytes = 1", "window_bytes is 1"),
            ("api.submit_timeout_ms = 1", "api.submit_timeout_ms 1"),
            (
                "max_disk_bytes = 600_000_000\nsnapshots.segment_bytes = 700_000_000",
                "segment_bytes 700000000",
            ),
        ] {
            let error = NodeConfig::from_toml(&(create_text() + line)).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
