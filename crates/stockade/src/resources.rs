//! What a replica needs from its host: memory, bandwidth and disk space.

use std::{fmt, fs, path::Path, sync::Arc};

use anyhow::{Context, ensure};
use serde::Serialize;
use stockade_node::{AdminRequest, MemoryBudget, NodeConfig, call_admin_socket, read_stored_membership};
use stockade_types::{MAX_DATAGRAM_FRAME_BYTES, Membership, Parameters};

use crate::options::parse_rate;

/// Stored bytes of a message besides its payload: its framing, its id, and its share of batches and blocks.
const MESSAGE_OVERHEAD_BYTES: u64 = 116;
const PROPOSAL_BASE_BYTES: u64 = 300;
/// A tip, its share of the aggregated signature, and their share of the packet headers.
const PROPOSAL_BYTES_PER_TIP: u64 = 84;
const PROPOSAL_PARITY_SHARDS: u64 = 3;
/// Two statuses, and the part of a slice that does not depend on the payload.
const LINK_BYTES_PER_BLOCK: u64 = 2_000;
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

/// What a member must be able to send while it leads.
struct UplinkRequirement {
    /// About twice the ordered bytes, and a quarter of the link for repairs and clients.
    payload_bytes_per_s: u64,
    /// What each block sends to each member whatever its size, while every member's lane is active.
    block_bytes_per_s: u64,
}

impl UplinkRequirement {
    fn compute(parameters: &Parameters, member_count: usize) -> Self {
        let proposal_bytes = PROPOSAL_BASE_BYTES + member_count as u64 * PROPOSAL_BYTES_PER_TIP;
        let parity_bytes = PROPOSAL_PARITY_SHARDS * proposal_bytes.min(MAX_DATAGRAM_FRAME_BYTES as u64);
        let link_bytes = proposal_bytes + parity_bytes + LINK_BYTES_PER_BLOCK;
        Self {
            payload_bytes_per_s: parameters.capacity_bytes_per_s * 8 / 3,
            block_bytes_per_s: (member_count as u64 - 1) * link_bytes * 1_000 / parameters.block_interval_ms,
        }
    }
}

/// Checks that a replica with `config` can carry the parameters and members of `membership`.
pub fn check_host_limits(config: &NodeConfig, membership: &Membership) -> anyhow::Result<()> {
    MemoryBudget::from_config(config, membership).check_limit(config.max_memory_bytes)?;
    let (parameters, member_count) = (&membership.epoch.parameters, membership.thresholds.member_count);
    let UplinkRequirement { payload_bytes_per_s, block_bytes_per_s } =
        UplinkRequirement::compute(parameters, member_count);
    let required_bytes_per_s = payload_bytes_per_s + block_bytes_per_s;
    ensure!(
        required_bytes_per_s <= config.uplink_bytes_per_s,
        "uplink_bytes_per_s {} is below the {required_bytes_per_s} that a leader needs: {payload_bytes_per_s} for \
         capacity_bytes_per_s {}, and {block_bytes_per_s} for {member_count} members at block_interval_ms {}; lower the \
         capacity, lengthen the interval, or raise uplink_bytes_per_s if the link is faster",
        config.uplink_bytes_per_s,
        parameters.capacity_bytes_per_s,
        parameters.block_interval_ms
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

#[cfg(test)]
mod tests {
    use stockade_types::{ReplicaId, testing::TestGroup};

    use super::*;

    fn check_uplink(
        member_count: usize,
        parameters: Parameters,
        uplink_bytes_per_s: u64,
    ) -> Result<(), String> {
        let membership = TestGroup::with_parameters(member_count, parameters).membership;
        let address = "127.0.0.1:1".parse().unwrap();
        let mut config = NodeConfig::new(membership.group_id, ReplicaId::from_index(0), address, address);
        (config.uplink_bytes_per_s, config.max_memory_bytes) = (uplink_bytes_per_s, 1 << 40);
        check_host_limits(&config, &membership).map_err(|error| error.to_string())
    }

    #[test]
    fn uplink_must_carry_the_proposals_beside_the_payload() {
        let parameters =
            Parameters { block_interval_ms: 100, capacity_bytes_per_s: 2_250_000, ..Parameters::default() };
        let error = check_uplink(40, parameters.clone(), 6_000_000).unwrap_err();
        assert!(error.contains("6000000 for capacity_bytes_per_s 2250000"), "{error}");
        assert!(error.contains("for 40 members at block_interval_ms 100"), "{error}");
        assert_eq!(check_uplink(40, parameters.clone(), 10_000_000), Ok(()));
        assert!(check_uplink(100, parameters.clone(), 10_000_000).is_err());
        assert!(check_uplink(40, Parameters { block_interval_ms: 40, ..parameters }, 10_000_000).is_err());
    }

    #[test]
    fn default_uplink_carries_100_members_at_the_default_parameters() {
        assert_eq!(check_uplink(100, Parameters::for_new_group(), 125_000_000), Ok(()));
    }
}
