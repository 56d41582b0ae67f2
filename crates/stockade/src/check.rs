//! `group check` and `config check`: what can be known about a deployment before it starts.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf, sync::Arc};

use anyhow::ensure;
use serde_json::{Value, json};
use stockade_node::{MemoryBudget, NodeConfig, load_identity};
use stockade_types::{GroupFile, Membership, ReplicaId, Thresholds};

use crate::{
    options::GroupsOption,
    output::OutputFormat,
    resources::{DiskEstimate, ExpectedLoad, check_host_limits, find_start_membership},
};

/// Check that no host has more members of a group than the group tolerates
///
/// Also prints the worst-case memory and bandwidth of a replica with the default configuration. Hosts are
/// compared by the name or IP address in peer_address, without a DNS lookup.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade group check --group groups/*.toml")]
pub struct GroupCheckArguments {
    #[command(flatten)]
    groups: GroupsOption,
    #[command(flatten)]
    format: OutputFormat,
}

/// Check a replica's configuration, key, group file and TLS files, and print its use of memory, bandwidth and disk
///
/// It checks the newest epoch of the group file and of the replica, which may be running or stopped.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade config check --config local/replica-0/config.toml")]
pub struct ConfigCheckArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    load: ExpectedLoad,
    #[command(flatten)]
    format: OutputFormat,
}

fn get_host(address: &str) -> String {
    let host = match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().to_canonical().is_loopback() => "localhost".to_owned(),
        Ok(address) => address.ip().to_canonical().to_string(),
        Err(_) => address.rsplit_once(':').map_or(address, |(host, _)| host).to_ascii_lowercase(),
    };
    host.trim_end_matches('.').to_owned()
}

/// Describes each host whose loss would stop the group.
fn find_overloaded_hosts(membership: &Membership) -> Vec<String> {
    let mut hosts = BTreeMap::<_, Vec<_>>::new();
    for member in &membership.epoch.members {
        hosts.entry(get_host(&member.peer_address)).or_default().push(member.replica.to_index());
    }
    let max_faulty = membership.thresholds.max_faulty;
    let overloaded = hosts.into_iter().filter(|(_, replicas)| replicas.len() > max_faulty);
    let describe_host = |(host, replicas)| {
        format!("host {host:?} has replicas {replicas:?}, but the group tolerates the loss of {max_faulty}")
    };
    overloaded.map(describe_host).collect()
}

fn describe_worst_case(config: &NodeConfig, membership: &Membership) -> (Value, String) {
    let memory = MemoryBudget::from_config(config, membership);
    let inbound_bytes_per_s = config.peer_bytes_per_s.saturating_mul(membership.members.len() as u64 - 1);
    let outbound_bytes_per_s = inbound_bytes_per_s.min(config.uplink_bytes_per_s);
    let text = format!(
        "Worst-case memory {} MiB: base {}, lanes {}, deduplication {}, transport {}, queues {}, API {}\n\
         Worst-case peer traffic: {} Mbit/s read, {} Mbit/s sent, {} Mbit/s per peer and direction",
        memory.get_total_bytes() >> 20,
        memory.base_bytes >> 20,
        memory.lane_bytes >> 20,
        memory.deduplication_bytes >> 20,
        memory.transport_bytes >> 20,
        memory.queue_bytes >> 20,
        memory.api_bytes >> 20,
        inbound_bytes_per_s / 125_000,
        outbound_bytes_per_s / 125_000,
        config.peer_bytes_per_s / 125_000,
    );
    let result = json!({
        "memory_bytes": memory.get_total_bytes(), "memory": memory, "peer_bytes_per_s": config.peer_bytes_per_s,
        "inbound_bytes_per_s": inbound_bytes_per_s, "outbound_bytes_per_s": outbound_bytes_per_s,
    });
    (result, text)
}

pub fn run_group_check(arguments: GroupCheckArguments) -> anyhow::Result<()> {
    let (mut results, mut texts, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    for path in &arguments.groups.groups {
        let membership = GroupFile::read_from(path)?.epochs.get_newest().clone();
        let (path, group_id, epoch) = (path.display(), membership.group_id, membership.epoch.number);
        let address = SocketAddr::from(([0; 4], 0));
        let default_config = NodeConfig::new(group_id, ReplicaId::from_index(0), address, address);
        let (worst_case, worst_case_text) = describe_worst_case(&default_config, &membership);
        let mut problems = find_overloaded_hosts(&membership);
        let key_check = membership.epoch.check_key_orders(0);
        problems
            .extend(key_check.err().map(|error| format!("{error}; change it with `member propose --rekey`")));
        let verdict = if problems.is_empty() { "passed" } else { "failed" };
        let Thresholds { member_count, max_faulty, quorum, .. } = membership.thresholds;
        texts.push(format!(
            "Check {verdict} for {path}: group {group_id}, epoch {epoch}\n\
             {member_count} members: tolerates {max_faulty} faulty, quorum {quorum}\n{worst_case_text}"
        ));
        failures.extend(problems.iter().map(|problem| format!("{path}: {problem}")));
        results.push(json!({
            "group_file": path.to_string(), "group_id": group_id, "epoch": epoch, "thresholds": membership.thresholds,
            "worst_case": worst_case, "problems": problems, "verdict": verdict,
        }));
    }
    arguments.format.print_result(&json!({"groups": results}), texts.join("\n\n"))?;
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Returns the newest membership of the group file or the replica, if a replica with `config` can be a member of it.
pub fn check_config(config: &NodeConfig) -> anyhow::Result<Arc<Membership>> {
    let (key, epochs) = load_identity(config)?;
    let (membership, replica, public_key) =
        (find_start_membership(config, epochs.get_newest())?, config.replica, key.get_public_key());
    // A removed member keeps its key for a reinstatement, so only another key under its id is an error.
    if let Some(member) = membership.epoch.get_member(replica) {
        ensure!(
            member.public_key == public_key,
            "key_file {} has public key {public_key}, but replica {replica} has {} in epoch {}",
            config.key_file.display(),
            member.public_key,
            membership.epoch.number
        );
    }
    config.api.check_tls_files()?;
    Ok(membership)
}

pub fn run_config_check(arguments: ConfigCheckArguments) -> anyhow::Result<()> {
    let config = NodeConfig::read_from(&arguments.config)?;
    let membership = check_config(&config)?;
    let (worst_case, worst_case_text) = describe_worst_case(&config, &membership);
    let (replica, group_id, epoch) = (config.replica, config.group_id, membership.epoch.number);
    let disk = DiskEstimate::measure(&config, arguments.load, 1)?;
    let warnings = Vec::from_iter(config.describe_bandwidth_shortfall(&membership.epoch));
    let warning_lines: String = warnings.iter().map(|warning| format!("\nWarning: {warning}")).collect();
    let limits = check_host_limits(&config, &membership);
    let verdict = if limits.is_ok() { "passed" } else { "failed" };
    arguments.format.print_result(
        &json!({"verdict": verdict, "replica": replica, "group_id": group_id, "epoch": epoch, "worst_case": worst_case, "disk": disk, "warnings": warnings}),
        format_args!("Check {verdict} for replica {replica} of group {group_id}, epoch {epoch}\n{worst_case_text}\n{disk}{warning_lines}"),
    )?;
    limits
}

#[cfg(test)]
mod tests {
    use stockade_types::testing::TestGroup;

    use super::*;

    #[test]
    fn counts_every_spelling_of_a_host_together() {
        let count_overloaded = |addresses: [&str; 4]| {
            let mut epoch = TestGroup::new(4).membership.epoch.clone();
            epoch
                .members
                .iter_mut()
                .zip(addresses)
                .for_each(|(member, address)| member.peer_address = address.into());
            find_overloaded_hosts(&Membership::from_genesis(epoch).unwrap()).len()
        };
        assert_eq!(count_overloaded(["a:1", "b:1", "192.0.2.1:1", "[2001:db8::1]:1"]), 0);
        assert_eq!(
            count_overloaded(["a.example:1", "A.Example.:2", "192.0.2.1:1", "[::ffff:192.0.2.1]:2"]),
            2
        );
    }
}
