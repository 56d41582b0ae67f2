//! The `[service]` and `[snapshots]` tables of the configuration file.

use std::{
    io,
    num::NonZeroU64,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use stockade_replica::{SnapshotPolicy, SnapshotSettings};
use stockade_types::ReplicaId;

const DEFAULT_SNAPSHOT_INTERVAL_BLOCKS: u64 = 16_384;
const MIN_SNAPSHOT_INTERVAL_BLOCKS: u64 = 16;
const MAX_SNAPSHOT_INTERVAL_BLOCKS: u64 = 1 << 32;
const MIN_SEGMENT_BYTES: u64 = 1 << 20;
const MAX_SEGMENT_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServiceConfig {
    /// The Unix socket on which a separate process serves the gRPC service `Application`.
    pub socket_path: Option<PathBuf>,
    /// The Unix socket on which the replica serves the gRPC service `Artifacts`.
    pub artifact_socket_path: Option<PathBuf>,
    /// The replica replies busy while its service is further behind the log.
    pub max_lag_blocks: NonZeroU64,
    /// The same in block time. The replica also refuses the messages that would wait longer than a quarter of it for
    /// the service, at the service's measured speed.
    pub max_lag_ms: NonZeroU64,
}

impl Default for ServiceConfig {
    fn default() -> Self {
        Self {
            socket_path: None,
            artifact_socket_path: None,
            max_lag_blocks: const { NonZeroU64::new(200).unwrap() },
            max_lag_ms: const { NonZeroU64::new(8_000).unwrap() },
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotConfig {
    /// Snapshots are taken at the multiples of this height, so all members need the same value. The default is
    /// 16,384 with a service or `retention_s`, and otherwise the value of `f + 1` members without a service, if any.
    pub interval_blocks: Option<u64>,
    /// Enables pruning: blocks that are older than this are deleted once a certified snapshot covers them.
    pub retention_s: Option<u64>,
    /// Size of a log segment, which is the unit of pruning. Default: 64 MiB.
    pub segment_bytes: Option<u64>,
    /// A learner without `retention_s` replaces these members although it has no link with them and lacks block 1.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_members: Vec<ReplicaId>,
}

#[derive(Debug, thiserror::Error)]
pub enum ServiceSetupError {
    #[error("snapshots.{name} {value} is outside the range {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("service.socket_path {0} is set, but this program embeds its own service")]
    TwoServices(PathBuf),
    #[error("service.artifact_socket_path {0} needs service.socket_path, with another path")]
    ArtifactSocket(PathBuf),
    #[error("service.{name} {path} is not usable: {cause}")]
    Socket { name: &'static str, path: PathBuf, cause: io::Error },
    #[error("cannot use the snapshot directory {path}: {cause}")]
    SnapshotDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot use the results in {path}: {cause}")]
    ResultDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot read {path}: {cause}; delete it, and reset the service's state")]
    Findings { path: PathBuf, cause: io::Error },
    #[error(
        "cannot read {path}: {cause}. Repair it, or delete the whole directory {directory} to start. Without that directory, \
         this member cannot recompute the results that it has missed, and they are lost unless another member has them \
         or f + 1 others list them in missed_result_heights"
    )]
    MissedResults { path: PathBuf, directory: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Marker { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Artifacts(#[from] super::ArtifactError),
    #[error("cannot start a thread for the service: {0}")]
    Thread(#[from] io::Error),
}

impl ServiceConfig {
    pub(crate) fn resolve_paths(&mut self, directory: &Path) {
        for path in [&mut self.socket_path, &mut self.artifact_socket_path].into_iter().flatten() {
            *path = directory.join(&*path);
        }
    }

    pub(crate) fn validate(&self) -> Result<(), ServiceSetupError> {
        match &self.artifact_socket_path {
            Some(path) if self.socket_path.as_ref().is_none_or(|socket_path| socket_path == path) => {
                Err(ServiceSetupError::ArtifactSocket(path.clone()))
            }
            _ => Ok(()),
        }
    }
}

impl SnapshotConfig {
    pub(crate) fn validate(&self) -> Result<(), ServiceSetupError> {
        for (name, value, minimum, maximum) in [
            (
                "interval_blocks",
                self.interval_blocks,
                MIN_SNAPSHOT_INTERVAL_BLOCKS,
                MAX_SNAPSHOT_INTERVAL_BLOCKS,
            ),
            ("segment_bytes", self.segment_bytes, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES),
        ] {
            if let Some(value) = value.filter(|value| !(minimum..=maximum).contains(value)) {
                return Err(ServiceSetupError::OutOfRange { name, value, minimum, maximum });
            }
        }
        Ok(())
    }

    /// `inherited_interval` applies only to a replica that has no interval of its own.
    pub(crate) fn to_settings(
        &self,
        has_service: bool,
        inherited_interval: Option<NonZeroU64>,
    ) -> SnapshotSettings {
        let has_retention = self.retention_s.is_some();
        let default_interval = (has_service || has_retention).then_some(DEFAULT_SNAPSHOT_INTERVAL_BLOCKS);
        let policy = match self.interval_blocks.or(default_interval).and_then(NonZeroU64::new) {
            Some(interval_blocks) => SnapshotPolicy::Configured { interval_blocks, has_service },
            None => SnapshotPolicy::from_inherited_interval(inherited_interval),
        };
        SnapshotSettings { policy, has_retention, lost_members: self.lost_members.iter().copied().collect() }
    }
}
