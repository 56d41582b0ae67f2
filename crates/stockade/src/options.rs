//! Options that several commands share.

use std::{
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use stockade_node::NodeConfig;
use stockade_types::{EpochChain, GroupFile, MAX_MEMBERS, MIN_MEMBERS, Parameters, ReplicaId};

use crate::assignments::apply_assignments;

#[derive(clap::Args)]
pub struct GroupOption {
    /// The group file
    #[arg(long, value_name = "FILE", env = "STOCKADE_GROUP")]
    pub group: PathBuf,
}

impl GroupOption {
    pub fn read_epochs(&self) -> anyhow::Result<EpochChain> {
        Ok(GroupFile::read_from(&self.group)?.epochs)
    }
}

#[derive(clap::Args)]
pub struct GroupsOption {
    /// One or more group files
    #[arg(long = "group", value_name = "FILE", env = "STOCKADE_GROUP", required = true, num_args = 1..)]
    pub groups: Vec<PathBuf>,
}

/// What all members of a new group agree on, besides each other's keys and addresses.
#[derive(clap::Args)]
pub struct GroupSettings {
    /// Name of the group, shown by `status`
    #[arg(long, default_value = "stockade")]
    pub name: String,
    /// A group parameter, such as block_interval_ms=10; repeatable
    #[arg(long = "parameter", value_name = "KEY=VALUE")]
    parameters: Vec<String>,
    /// Replicas in the order in which they lead [default: ascending ids]
    #[arg(long, value_name = "ID,ID,...", value_delimiter = ',', value_parser = parse_replica_id)]
    pub leader_order: Vec<ReplicaId>,
}

impl GroupSettings {
    pub fn override_parameters(&self, parameters: Parameters) -> anyhow::Result<Parameters> {
        crate::parameters::override_parameters(&parameters, &self.parameters)
    }
}

#[derive(clap::Args)]
pub struct ConfigSettings {
    /// A key of config.toml, such as max_disk_bytes=10_000_000_000 or transport.tick_us=1000; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
}

impl ConfigSettings {
    pub fn override_config(&self, config: NodeConfig) -> anyhow::Result<NodeConfig> {
        apply_assignments(config, "--set", &self.assignments)
    }
}

pub fn parse_replica_id(text: &str) -> anyhow::Result<ReplicaId> {
    Ok(text.trim().parse::<u64>()?.try_into()?)
}

pub fn parse_replica_count(text: &str) -> anyhow::Result<usize> {
    let replica_count = text.parse()?;
    ensure!(
        (MIN_MEMBERS..=MAX_MEMBERS).contains(&replica_count),
        "a group has {MIN_MEMBERS} to {MAX_MEMBERS} replicas"
    );
    Ok(replica_count)
}

pub fn check_base_port(base_port: u16, replica_count: usize) -> anyhow::Result<()> {
    let max_base_port = (1 << 16) - 2 * replica_count;
    ensure!(
        (1..=max_base_port).contains(&usize::from(base_port)),
        "--base-port {base_port} is outside the range 1 to {max_base_port} for --replicas {replica_count}"
    );
    Ok(())
}

/// Reads the file at `path`, or standard input if `path` is `-`.
pub fn read_input(path: &Path, max_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let read_bytes = || {
        let source: Box<dyn Read> =
            if path == "-" { Box::new(std::io::stdin()) } else { Box::new(std::fs::File::open(path)?) };
        let mut bytes = Vec::new();
        source.take(max_bytes as u64 + 1).read_to_end(&mut bytes).map(|_| bytes)
    };
    let bytes = read_bytes().with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.len() <= max_bytes, "{} exceeds the limit of {max_bytes} bytes", path.display());
    Ok(bytes)
}

pub fn parse_rate(text: &str) -> anyhow::Result<f64> {
    let rate = text.parse()?;
    ensure!((0.001..=1e8).contains(&rate), "expected 0.001 to 100000000 messages per second");
    Ok(rate)
}
