//! `init`, `keygen`, `group create` and `replica init`.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde_json::json;
use stockade_node::{
    GroupSpec, LocalGroup, LocalReplicaSpec, MemberSpec, NodeConfig, generate_seed, initialize_replica,
    read_key_file, write_group_file, write_key_file,
};
use stockade_types::{EpochChain, Parameters, SecretKey, Thresholds};

use crate::{
    options::{ConfigSettings, GroupOption, GroupSettings, check_base_port, parse_replica_count},
    output::{OutputFormat, print_progress},
};

/// Write the files of a group that runs on this machine
#[derive(clap::Args)]
#[command(after_help = "Example:
  stockade init --replicas 4 --output-directory local --base-port 7000
  stockade run --config local/replica-0/config.toml")]
pub struct InitArguments {
    /// Number of replicas
    #[arg(long, value_name = "N", value_parser = parse_replica_count)]
    replicas: usize,
    /// Receives group.toml and replica-K/
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Replica K serves its API on TCP port P+K and listens for peers on UDP port P+N+K
    #[arg(long, value_name = "P", default_value_t = 7000)]
    base_port: u16,
    /// One address per replica at which its peers reach it, such as a proxy's [default: its listen address]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    advertised_peer_addresses: Vec<String>,
    #[command(flatten)]
    group: GroupSettings,
    #[command(flatten)]
    config: ConfigSettings,
    #[command(flatten)]
    format: OutputFormat,
}

pub fn run_init(arguments: InitArguments) -> anyhow::Result<()> {
    let InitArguments { replicas, output_directory, base_port, advertised_peer_addresses, .. } = &arguments;
    check_base_port(*base_port, *replicas)?;
    let address_count = advertised_peer_addresses.len();
    ensure!(
        [0, *replicas].contains(&address_count),
        "--advertised-peer-addresses has {address_count} entries, but --replicas is {replicas}"
    );
    let get_address = |offset: usize| SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + offset as u16));
    let specs = (0..*replicas).map(|index| {
        let peer_listen_address = get_address(replicas + index);
        LocalReplicaSpec {
            key: SecretKey::from_seed(generate_seed()),
            peer_listen_address,
            peer_address: advertised_peer_addresses
                .get(index)
                .cloned()
                .unwrap_or(peer_listen_address.to_string()),
            api_address: get_address(index),
        }
    });
    let GroupSettings { name, leader_order, .. } = &arguments.group;
    let parameters = arguments.group.override_parameters(Parameters::for_new_group())?;
    let mut group = LocalGroup::new(name.clone(), parameters, leader_order.clone(), specs.collect())?;
    for config in &mut group.configs {
        *config = arguments.config.override_config(config.clone())?;
    }
    let config_paths = group.write_to(output_directory)?;

    let (mut result, mut text) =
        describe_group(&output_directory.join("group.toml"), &group.group_file.epochs);
    result["config_files"] = serde_json::to_value(&config_paths)?;
    text += "\nStart each replica:";
    for (path, config) in config_paths.iter().zip(&group.configs) {
        text +=
            &format!("\n  stockade run --config {}  # http://{}", path.display(), config.api_listen_address);
    }
    arguments.format.print_result(&result, text)
}

fn describe_group(path: &Path, epochs: &EpochChain) -> (serde_json::Value, String) {
    let (group_id, thresholds, path) =
        (epochs.get_group_id(), epochs.get_newest().thresholds, path.display());
    let Thresholds { member_count, max_faulty, quorum, complaint, .. } = thresholds;
    let text = format!(
        "Wrote {path}\nFingerprint (group_id): {group_id}\n\
         {member_count} members: tolerates {max_faulty} faulty, quorum {quorum}, complaint threshold {complaint}"
    );
    (json!({"group_file": path.to_string(), "group_id": group_id, "thresholds": thresholds}), text)
}

/// Generate a member's private key and print its public key
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade keygen --output-file replica.key")]
pub struct KeygenArguments {
    /// Receives the private key, with mode 0600
    #[arg(long, value_name = "FILE", default_value = "replica.key")]
    output_file: PathBuf,
    /// Print the public key of an existing key file instead
    #[arg(long, value_name = "FILE", conflicts_with = "output_file")]
    show: Option<PathBuf>,
    #[command(flatten)]
    format: OutputFormat,
}

pub fn run_keygen(arguments: KeygenArguments) -> anyhow::Result<()> {
    if arguments.show.is_none() {
        write_key_file(&arguments.output_file, &SecretKey::from_seed(generate_seed()))?;
    }
    let path = arguments.show.unwrap_or(arguments.output_file);
    let public_key = read_key_file(&path)?.get_public_key();
    arguments
        .format
        .print_result(&json!({"key_file": path.display().to_string(), "public_key": public_key}), public_key)
}

/// Write the group file of a new group from its members' public keys and addresses
#[derive(clap::Args)]
#[command(after_help = "Example:
  stockade group create --name payments --output-file group.toml \\
    --member $KEY_0,host0:7100,host0:7000 --member $KEY_1,host1:7100,host1:7000 \\
    --member $KEY_2,host2:7100,host2:7000 --member $KEY_3,host3:7100,host3:7000")]
pub struct GroupCreateArguments {
    /// A member's public key and its advertised UDP and TCP host:port; repeatable, in the order of replica ids
    #[arg(long = "member", value_name = "KEY,PEER_ADDRESS,API_ADDRESS", value_parser = parse_member)]
    #[arg(required_unless_present = "members_file")]
    members: Vec<MemberSpec>,
    /// TOML with one `[[members]]` table of public_key, peer_address and api_address per member
    #[arg(long, value_name = "FILE", conflicts_with = "members")]
    members_file: Option<PathBuf>,
    /// Receives the group file
    #[arg(long, value_name = "FILE", default_value = "group.toml")]
    output_file: PathBuf,
    #[command(flatten)]
    group: GroupSettings,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MembersFile {
    members: Vec<MemberSpec>,
}

pub fn parse_public_key(text: &str) -> anyhow::Result<stockade_types::PublicKey> {
    text.trim().parse().context("KEY is not the 64 hex digits that `stockade keygen` prints")
}

pub fn parse_member(text: &str) -> anyhow::Result<MemberSpec> {
    let [public_key, peer_address, api_address] = text.split(',').map(str::trim).collect::<Vec<_>>()[..]
    else {
        bail!("expected three comma-separated fields");
    };
    let public_key = parse_public_key(public_key)?;
    Ok(MemberSpec { public_key, peer_address: peer_address.into(), api_address: api_address.into() })
}

pub fn run_group_create(arguments: GroupCreateArguments) -> anyhow::Result<()> {
    let read_members =
        |path| anyhow::Ok(toml::from_str::<MembersFile>(&std::fs::read_to_string(path)?)?.members);
    let members = match &arguments.members_file {
        Some(path) => read_members(path).with_context(|| format!("--members-file {}", path.display()))?,
        None => arguments.members,
    };
    let parameters = arguments.group.override_parameters(Parameters::for_new_group())?;
    let GroupSettings { name, leader_order, .. } = arguments.group;
    let group_file = GroupSpec { name, parameters, leader_order, members }.create_group_file()?;
    write_group_file(&arguments.output_file, &group_file)?;
    let (result, text) = describe_group(&arguments.output_file, &group_file.epochs);
    arguments.format.print_result(&result, text)
}

pub const REPLICA_INIT_EXAMPLE: &str = "Example:
  stockade replica init --group group.toml --key-file replica.key --output-directory /var/lib/stockade/payments \\
    --api-listen-address 0.0.0.0:7000";

/// Write a member's config.toml and create its data directory
///
/// Run it once per key. A replica that has lost its data directory must start with an empty one instead, so
/// that it rejoins and cannot contradict its earlier votes.
#[derive(clap::Args)]
#[command(after_help = REPLICA_INIT_EXAMPLE)]
pub struct ReplicaInitArguments {
    #[command(flatten)]
    group: GroupOption,
    /// The member's private key; it determines the replica id
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Receives config.toml and data/
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// UDP address for peers [default: every interface, at the advertised port]
    #[arg(long, value_name = "IP:PORT")]
    peer_listen_address: Option<SocketAddr>,
    /// TCP address for clients [default: loopback, at the advertised port]
    #[arg(long, value_name = "IP:PORT")]
    api_listen_address: Option<SocketAddr>,
    #[command(flatten)]
    config: ConfigSettings,
    #[command(flatten)]
    format: OutputFormat,
}

/// Returns the port of `advertised`, with whichever of the two IP addresses has its address family.
fn derive_listen_address(advertised: &str, ipv4: Ipv4Addr, ipv6: Ipv6Addr) -> anyhow::Result<SocketAddr> {
    let port = advertised.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    let ip = if advertised.starts_with('[') { IpAddr::from(ipv6) } else { ipv4.into() };
    Ok(SocketAddr::new(ip, port.with_context(|| format!("advertised address {advertised:?} has no port"))?))
}

pub fn run_replica_init(arguments: ReplicaInitArguments) -> anyhow::Result<()> {
    let epochs = arguments.group.read_epochs()?;
    let public_key = read_key_file(&arguments.key_file)?.get_public_key();
    let epoch = &epochs.get_newest().epoch;
    let member = epoch.members.iter().find(|member| member.public_key == public_key).with_context(|| {
        format!(
            "--key-file {} has public key {public_key}, which is no member's key in epoch {} of --group {}; \
             if the group has since added it, run `stockade group update`",
            arguments.key_file.display(),
            epoch.number,
            arguments.group.group.display()
        )
    })?;
    let peer_listen_address = match arguments.peer_listen_address {
        Some(address) => address,
        None => derive_listen_address(&member.peer_address, Ipv4Addr::UNSPECIFIED, Ipv6Addr::UNSPECIFIED)?,
    };
    let api_listen_address = match arguments.api_listen_address {
        Some(address) => address,
        None => derive_listen_address(&member.api_address, Ipv4Addr::LOCALHOST, Ipv6Addr::LOCALHOST)?,
    };
    let config = arguments.config.override_config(NodeConfig {
        group_file: path::absolute(&arguments.group.group)?,
        key_file: path::absolute(&arguments.key_file)?,
        ..NodeConfig::new(epochs.get_group_id(), member.replica, peer_listen_address, api_listen_address)
    })?;
    let config_path = arguments.output_directory.join("config.toml");
    initialize_replica(&config_path, &config)?;

    let (listened, advertised) = (config.api_listen_address, &member.api_address);
    if listened.ip().is_loopback() && listened.to_string() != *advertised {
        print_progress(format_args!(
            "note: the API listens on {listened}, but clients connect to {advertised:?}; \
             change api_listen_address in config.toml to serve other hosts"
        ));
    }
    let (replica, path) = (config.replica, config_path.display());
    arguments.format.print_result(
        &json!({"replica": replica, "group_id": config.group_id, "config_file": path.to_string()}),
        format_args!(
            "Initialized replica {replica} of group {}\nStart it:\n  stockade run --config {path}",
            config.group_id
        ),
    )
}
