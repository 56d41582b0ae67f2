//! A follower's arguments, and its optional file of settings.
//!
//! Invariant: a setting that only a member can use is refused, with an error that names it.

use std::{
    net::SocketAddr,
    num::{NonZeroU64, NonZeroUsize},
    path::{Path, PathBuf},
};

use serde::Deserialize;
use stockade_storage::StorageConfig;
use stockade_types::{Digest, MAX_TOML_FILE_BYTES, PublicKey, ReplicaId, parse_toml, read_text_file};

use crate::{
    ApiConfig, ConfigError, NodeConfig, ServiceConfig, SnapshotConfig, UpstreamTlsConfig,
    config::MAX_UPSTREAMS, merge_tables,
};

/// Binds a data directory to followers. It is neither a member's key, nor the zeros of a backup.
pub const FOLLOWER_KEY: PublicKey = PublicKey([0xff; 32]);
/// Replaces a member's defaults, which protect its submissions from readers.
const DEFAULT_SETTINGS: &str = "
[api]
max_subscriptions = 4096
client_max_subscriptions = 2048
max_unsent_bytes = 536870912
client_max_unsent_bytes = 268435456
";

fn get_default_api_thread_count() -> NonZeroUsize {
    NonZeroUsize::new(4).expect("4 is not zero")
}

/// The keys have the meaning that they have in a [`NodeConfig`].
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowerSettings {
    #[serde(default = "get_default_api_thread_count")]
    pub api_thread_count: NonZeroUsize,
    pub max_disk_bytes: Option<u64>,
    pub scrub_bytes_per_s: Option<NonZeroU64>,
    #[serde(default)]
    pub api: ApiConfig,
    #[serde(default)]
    pub service: ServiceConfig,
    #[serde(default)]
    pub snapshots: SnapshotConfig,
}

impl Default for FollowerSettings {
    fn default() -> Self {
        Self::from_toml("").expect("the default settings are valid")
    }
}

impl FollowerSettings {
    pub fn from_toml(text: &str) -> Result<Self, ConfigError> {
        // An error in the merged text would state a line and a column of that text.
        parse_toml::<Self>(text)?;
        let mut table: toml::Table = parse_toml(DEFAULT_SETTINGS)?;
        merge_tables(&mut table, &parse_toml(text)?);
        Ok(parse_toml(&toml::to_string(&table)?)?)
    }

    /// Returns the storage of a follower with these settings, for a tool that opens it while the follower is stopped.
    pub fn to_storage_config(
        &self,
        data_directory: PathBuf,
        group_id: Digest,
    ) -> Result<StorageConfig, ConfigError> {
        let config = FollowerConfig {
            group_file: PathBuf::new(),
            data_directory,
            api_listen_address: SocketAddr::from(([127, 0, 0, 1], 1)),
            upstreams: Vec::new(),
            upstream_tls: None,
            settings: self.clone(),
        };
        Ok(config.to_node_config(group_id)?.to_storage_config(FOLLOWER_KEY))
    }

    /// Resolves the paths in the file against its directory.
    pub fn read_from(path: &Path) -> Result<Self, ConfigError> {
        let text = read_text_file(path, MAX_TOML_FILE_BYTES)
            .map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
        let mut settings = Self::from_toml(&text)
            .map_err(|cause| ConfigError::Invalid { path: path.into(), cause: cause.into() })?;
        let directory = path.parent().unwrap_or(Path::new(""));
        settings.api.resolve_paths(directory);
        settings.service.resolve_paths(directory);
        Ok(settings)
    }
}

#[derive(Clone, Debug)]
pub struct FollowerConfig {
    pub group_file: PathBuf,
    pub data_directory: PathBuf,
    pub api_listen_address: SocketAddr,
    /// The `host:port` of each follower or member that is preferred as the source of blocks, in order.
    pub upstreams: Vec<String>,
    /// For the calls to the upstreams and the members. SIGHUP reloads the files.
    pub upstream_tls: Option<UpstreamTlsConfig>,
    pub settings: FollowerSettings,
}

impl FollowerConfig {
    /// Returns the valid configuration of the parts that a follower shares with a member. None of those reads the replica
    /// id, the key file or the peer address.
    pub fn to_node_config(&self, group_id: Digest) -> Result<NodeConfig, ConfigError> {
        let FollowerSettings { api_thread_count, max_disk_bytes, scrub_bytes_per_s, api, service, snapshots } =
            self.settings.clone();
        for (name, is_set) in [
            ("service.artifact_socket_path", service.artifact_socket_path.is_some()),
            ("snapshots.interval_blocks", snapshots.interval_blocks.is_some()),
            ("snapshots.lost_members", !snapshots.lost_members.is_empty()),
        ] {
            if is_set {
                return Err(ConfigError::MemberSetting(name));
            }
        }
        if self.upstreams.len() > MAX_UPSTREAMS {
            return Err(ConfigError::TooManyUpstreams(self.upstreams.len()));
        }
        let address = self.api_listen_address;
        let config = NodeConfig {
            group_file: self.group_file.clone(),
            data_directory: self.data_directory.clone(),
            api_thread_count,
            max_disk_bytes,
            scrub_bytes_per_s,
            api,
            service,
            snapshots,
            ..NodeConfig::new(group_id, ReplicaId::from_index(0), address, address)
        };
        config.validate().map(|()| config)
    }
}
