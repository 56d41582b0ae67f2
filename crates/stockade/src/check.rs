//! `group check` and `config check`: what can be known about a deployment before it starts.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf};

use anyhow::ensure;
use serde_json::{Value, json};
use stockade_node::{MemoryBudget, NodeConfig, load_identity};
use stockade_types::{GroupFile, Membership, ReplicaId, Thresholds};

use crate::output::OutputFormat;

/// Check that no host has more members of a group than the group tolerates
///
/// Also prints the worst-case memory and bandwidth of a replica with the default configuration. Hosts are
/// compared by the name or IP address in peer_address, without a DNS lookup.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade group check --group groups/*.toml")]
pub struct GroupCheckArguments {
    /// One or more group files
    #[arg(long = "group", value_name = "FILE", required = true, num_args = 1..)]
    groups: Vec<PathBuf>,
    #[command(flatten)]
    format: OutputFormat,
}

/// Check a replica's configuration, key and group file, and print its worst-case memory and bandwidth
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade config check --config local/replica-0/config.toml")]
pub struct ConfigCheckArguments {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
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
    for path in &arguments.groups {
        let membership = GroupFile::read_from(path)?.epochs.get_newest().clone();
        let (path, group_id, epoch) = (path.display(), membership.group_id, membership.epoch.number);
        let address = SocketAddr::from(([0; 4], 0));
        let default_config = NodeConfig::new(group_id, ReplicaId::from_index(0), address, address);
        let (worst_case, worst_case_text) = describe_worst_case(&default_config, &membership);
        let problems = find_overloaded_hosts(&membership);
        let Thresholds { member_count, max_faulty, quorum, .. } = membership.thresholds;
        texts.push(format!(
            "{path}: group {group_id}, epoch {epoch}\n\
             {member_count} members: tolerates {max_faulty} faulty, quorum {quorum}\n{worst_case_text}"
        ));
        failures.extend(problems.iter().map(|problem| format!("{path}: {problem}")));
        results.push(json!({
            "group_file": path.to_string(), "group_id": group_id, "epoch": epoch, "thresholds": membership.thresholds,
            "worst_case": worst_case, "problems": problems,
        }));
    }
    arguments.format.print_result(&json!({"groups": results}), texts.join("\n\n"))?;
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

pub fn run_config_check(arguments: ConfigCheckArguments) -> anyhow::Result<()> {
    let config = NodeConfig::read_from(&arguments.config)?;
    let membership = load_identity(&config)?.1.get_newest().clone();
    let (worst_case, worst_case_text) = describe_worst_case(&config, &membership);
    let (replica, group_id) = (config.replica, config.group_id);
    arguments.format.print_result(
        &json!({"replica": replica, "group_id": group_id, "worst_case": worst_case}),
        format_args!(
            "Replica {replica} of group {group_id}: the key and the group file match\n{worst_case_text}"
        ),
    )?;
    Ok(MemoryBudget::from_config(&config, &membership).check_limit(config.max_memory_bytes)?)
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
