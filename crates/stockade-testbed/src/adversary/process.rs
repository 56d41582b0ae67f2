//! Runs one hostile member as a process, with the server's own event loop, transport and storage.

use std::{fs, path::PathBuf};

use anyhow::Context;
use stockade_node::{NodeConfig, run_wrapped_service};

use super::{Adversary, SharedResult, plan::AdversaryPlan, validate_strategy};
use crate::artifact_service::start_service;

#[derive(clap::Args)]
pub struct AdversaryArguments {
    /// The member's config.toml
    #[arg(long)]
    config: PathBuf,
    /// JSON file with the colluders and their strategies
    #[arg(long)]
    plan: PathBuf,
    /// JSON file to which the achievements are written on SIGTERM
    #[arg(long)]
    result: PathBuf,
}

/// Lifts every limit that the member's own transport would put on what it sends.
fn remove_rate_limits(config: &mut NodeConfig) {
    config.max_memory_bytes = u64::MAX;
    (config.peer_bytes_per_s, config.uplink_bytes_per_s) = (1 << 40, 1 << 40);
    let transport = &mut config.transport;
    transport.peer_packets_per_s = Some(1 << 30);
    transport.peer_datagrams_per_s = Some(1 << 30);
    transport.peer_handshakes_per_s = Some(1 << 20);
    transport.sync_bytes_per_s = Some(1 << 40);
}

pub fn run_adversary(arguments: &AdversaryArguments) -> anyhow::Result<()> {
    let read_plan = || anyhow::Ok(serde_json::from_slice::<AdversaryPlan>(&fs::read(&arguments.plan)?)?);
    let plan = read_plan().with_context(|| format!("--plan {}", arguments.plan.display()))?;
    plan.strategies
        .iter()
        .try_for_each(|strategy| validate_strategy(&strategy.name, &strategy.parameters))?;
    let mut config = NodeConfig::read_from(&arguments.config)?;
    remove_rate_limits(&mut config);
    let result = SharedResult::default();
    run_wrapped_service(&config, start_service(&arguments.config, config.replica)?, |replica, config| {
        Adversary::new(replica, config, &plan, result.clone()).expect("the strategies are validated")
    })?;
    fs::write(&arguments.result, serde_json::to_vec(&result.take())?)
        .with_context(|| format!("--result {}", arguments.result.display()))
}
