//! What a replica needs from its host: memory, bandwidth and disk space.

use std::{fmt, fs, path::Path, sync::Arc};

use anyhow::{Context, ensure};
use serde::Serialize;
use stockade_node::{AdminRequest, MemoryBudget, NodeConfig, call_admin_socket, read_stored_membership};
use stockade_types::Membership;

use crate::options::parse_rate;

/// Stored bytes of a message besides its payload: its framing, its id, and its share of batches and blocks.
const MESSAGE_OVERHEAD_BYTES: u64 = 116;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// Returns the membership with which the replica would start: `known`, or a later one that it reports or has stored.
pub fn find_start_membership(
    config: &NodeConfig,
    known: &Arc<Membership>,
) -> anyhow::Result<Arc<Membership>> {
    match call_admin_socket::<stockade_types::Epoch>(&config.admin_socket, AdminRequest::GetEpoch) {
        Ok(epoch) if epoch.number > known.epoch.number => {
            Ok(Arc::new(Membership::new(known.group_id, epoch)?))
        }
        Ok(_) => Ok(known.clone()),
        // The replica is stopped, or does not know the request.
        Err(_) => Ok(read_stored_membership(config, known)),
    }
}

/// Checks that a replica with `config` can carry the parameters and members of `membership`.
pub fn check_host_limits(config: &NodeConfig, membership: &Membership) -> anyhow::Result<()> {
    MemoryBudget::from_config(config, membership).check_limit(config.max_memory_bytes)?;
    // Every member sends about twice the ordered bytes, and a quarter of the link is left for repairs and clients.
    let max_capacity = config.uplink_bytes_per_s / 8 * 3;
    let capacity = membership.epoch.parameters.capacity_bytes_per_s;
    ensure!(
        capacity <= max_capacity,
        "the group's capacity_bytes_per_s {capacity} exceeds {max_capacity}, which is 3/8 of uplink_bytes_per_s {}; \
         lower the capacity, or raise uplink_bytes_per_s if the link is faster",
        config.uplink_bytes_per_s
    );
    Ok(())
}

/// Checks the epoch after `current` against the limits on parameters and those of a replica with `config`.
pub fn check_epoch_limits(
    config: &NodeConfig,
    current: &Membership,
    next: &Membership,
) -> anyhow::Result<()> {
    crate::parameters::check_changed_parameters(&current.epoch.parameters, &next.epoch.parameters)?;
    // A limit that is already exceeded must not block a replacement or a removal.
    if check_host_limits(config, current).is_ok() || current.epoch.parameters != next.epoch.parameters {
        check_host_limits(config, next).context("the new epoch exceeds this replica's limits")?;
    }
    Ok(())
}

/// The load for which the disk use is estimated.
#[derive(Clone, Copy, clap::Args, Serialize)]
pub struct ExpectedLoad {
    /// Messages per second of a group, for the estimate of how long the disk lasts
    #[arg(long = "rate", value_name = "R", default_value_t = 4000.0, value_parser = parse_rate)]
    rate_per_s: f64,
    /// Mean payload size, for the same estimate
    #[arg(long, value_name = "B", default_value_t = 512)]
    payload_bytes: u32,
}

#[derive(Serialize)]
pub struct DiskEstimate {
    #[serde(flatten)]
    load: ExpectedLoad,
    bytes_per_day: u64,
    /// What the log may grow to: its size plus its share of the free space, within `max_disk_bytes`.
    usable_bytes: u64,
    /// What `retention_s` keeps; `None` if the replica keeps everything.
    retained_bytes: Option<u64>,
    /// `None` if the retained history fits.
    seconds_until_full: Option<u64>,
}

/// A file that is deleted meanwhile, like a missing directory, counts as empty.
fn measure_directory_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { measure_directory_bytes(&entry.path()) } else { metadata.len() })
    });
    sizes.sum()
}

impl DiskEstimate {
    /// `config` has resolved paths, and `replica_count` replicas share its file system.
    pub fn measure(config: &NodeConfig, load: ExpectedLoad, replica_count: usize) -> anyhow::Result<Self> {
        let directory = std::path::absolute(&config.data_directory)?;
        let file_system = (directory.ancestors().find_map(|path| nix::sys::statvfs::statvfs(path).ok()))
            .with_context(|| format!("cannot measure the free space of {}", directory.display()))?;
        let free_bytes = file_system.blocks_available() * file_system.fragment_size() / replica_count as u64;
        let used_bytes = measure_directory_bytes(&directory);
        let usable_bytes = (used_bytes + free_bytes).min(config.max_disk_bytes.unwrap_or(u64::MAX));
        let bytes_per_s = load.rate_per_s * (u64::from(load.payload_bytes) + MESSAGE_OVERHEAD_BYTES) as f64;
        let retained_bytes =
            config.snapshots.retention_s.map(|seconds| (seconds as f64 * bytes_per_s) as u64);
        let seconds_until_full = (retained_bytes.is_none_or(|bytes| bytes > usable_bytes))
            .then(|| (usable_bytes.saturating_sub(used_bytes) as f64 / bytes_per_s) as u64);
        let bytes_per_day = (bytes_per_s * SECONDS_PER_DAY) as u64;
        Ok(Self { load, bytes_per_day, usable_bytes, retained_bytes, seconds_until_full })
    }
}

fn format_gigabytes(bytes: u64) -> String {
    format!("{:.1} GB", bytes as f64 / 1e9)
}

fn format_duration(seconds: u64) -> String {
    match seconds {
        ..7_200 => format!("{} minutes", seconds / 60),
        7_200..172_800 => format!("{} hours", seconds / 3_600),
        _ => format!("{} days", seconds / 86_400),
    }
}

impl fmt::Display for DiskEstimate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ExpectedLoad { rate_per_s, payload_bytes } = self.load;
        let (daily, usable) = (format_gigabytes(self.bytes_per_day), format_gigabytes(self.usable_bytes));
        write!(formatter, "Disk: {rate_per_s} messages/s of {payload_bytes} B write {daily} a day; ")?;
        match self.retained_bytes {
            Some(bytes) => write!(formatter, "snapshots.retention_s keeps {}", format_gigabytes(bytes))?,
            None => write!(formatter, "without snapshots.retention_s nothing is deleted")?,
        }
        match self.seconds_until_full {
            Some(seconds) => {
                write!(formatter, ", so the usable {usable} are full in {}", format_duration(seconds))
            }
            None => write!(formatter, " of the usable {usable}"),
        }
    }
}
