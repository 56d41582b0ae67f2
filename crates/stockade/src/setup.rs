//! `init`, `keygen` and `group create`.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde_json::json;
use stockade_node::{
    GroupSpec, LocalGroup, LocalReplicaSpec, MemberSpec, generate_seed, read_key_file, write_group_file,
    write_key_file,
};
use stockade_types::{EpochChain, Parameters, SecretKey, Thresholds, read_toml_file};

use crate::{
    files::{create_all_or_none, lock_output_directory},
    options::{ConfigSettings, GroupSettings, check_base_port, parse_replica_count},
    output::OutputFormat,
    resources::{DiskEstimate, ExpectedLoad},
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
    load: ExpectedLoad,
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
    let directories = (0..*replicas).map(|replica| output_directory.join(format!("replica-{replica}")));
    let replica_files =
        directories.flat_map(|path| ["replica.key", "config.toml", "data"].map(|name| path.join(name)));
    let new_paths: Vec<_> = replica_files.chain([output_directory.join("group.toml")]).collect();
    let _lock = lock_output_directory(output_directory, 0o755)?;
    let config_paths = create_all_or_none(&new_paths, || Ok(group.write_to(output_directory)?))?;
    let first_config = group.configs[0].clone().resolve_paths(&config_paths[0]);
    let disk = DiskEstimate::measure(&first_config, arguments.load, *replicas)?;

    let (mut result, mut text) =
        describe_group(&output_directory.join("group.toml"), &group.group_file.epochs);
    result["config_files"] = serde_json::to_value(&config_paths)?;
    result["disk"] = json!(disk);
    text += &format!("\n{disk}\nStart each replica:");
    for (path, config) in config_paths.iter().zip(&group.configs) {
        text += &format!(
            "\n  stockade run --config {}  # http://{}",
            quote_path(path),
            config.api_listen_address
        );
    }
    arguments.format.print_result(&result, text)
}

/// Returns `path` as one word of a POSIX shell.
fn quote_path(path: &Path) -> String {
    let text = path.display().to_string();
    match text.chars().all(|character| character.is_alphanumeric() || "/._-".contains(character)) {
        true => text,
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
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
    let members = match &arguments.members_file {
        Some(path) => read_toml_file::<MembersFile>(path).context("--members-file")?.members,
        None => arguments.members,
    };
    let parameters = arguments.group.override_parameters(Parameters::for_new_group())?;
    let GroupSettings { name, leader_order, .. } = arguments.group;
    let group_file = GroupSpec { name, parameters, leader_order, members }.create_group_file()?;
    write_group_file(&arguments.output_file, &group_file)?;
    let (result, text) = describe_group(&arguments.output_file, &group_file.epochs);
    arguments.format.print_result(&result, text)
}
