//! `replica init`.
//!
//! Invariant: unless forced, a member that joins a running group gets the TLS, service and retention settings of
//! another member, or is refused if it lacks one that the members show, or has another value.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use stockade_node::{NodeConfig, initialize_replica, read_key_file};
use stockade_types::{Epoch, Member, PublicKey, read_toml_file};

use crate::{
    client::ClientOptions,
    files::{create_all_or_none, lock_output_directory},
    group_update::store_newer_epochs,
    member::find_learner,
    options::ConfigSettings,
    output::{OutputFormat, print_progress},
    resources::{DiskEstimate, ExpectedLoad},
    status::query_current_members,
};

pub const REPLICA_INIT_EXAMPLE: &str = "Example:
  stockade replica init --group group.toml --key-file replica.key --output-directory /var/lib/stockade/payments \\
    --api-listen-address 0.0.0.0:7000 --set api.tls.certificate_file=api.pem --set api.tls.key_file=api.key";

/// Write a member's config.toml and create its data directory
///
/// Run it once per key. A replica that has lost its data directory must start with an empty one instead, so
/// that it rejoins and cannot contradict its earlier votes.
#[derive(clap::Args)]
#[command(after_help = REPLICA_INIT_EXAMPLE)]
pub struct ReplicaInitArguments {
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
    /// Copy the limits and the TLS, service and snapshot settings of another member's config.toml
    #[arg(long, value_name = "FILE")]
    settings_from: Option<PathBuf>,
    /// Set up a replica that `member propose --add-learner` names: it fetches the log, and is then added
    #[arg(long)]
    learner: bool,
    /// Do not compare the settings of a joining member with those of the running members
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    config: ConfigSettings,
    #[command(flatten)]
    load: ExpectedLoad,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn parse_port(advertised: &str) -> anyhow::Result<u16> {
    let port = advertised.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    port.with_context(|| format!("advertised address {advertised:?} has no port"))
}

/// Returns whether `advertised` is an IPv6 address or resolves to no other, or `None` if it does not resolve.
pub fn is_ipv6_only(advertised: &str) -> Option<bool> {
    Some(advertised.to_socket_addrs().ok()?.all(|address| address.is_ipv6()))
}

/// Returns the port of `advertised`, with whichever of the two IP addresses has its address family.
fn derive_listen_address(advertised: &str, ipv4: Ipv4Addr, ipv6: Ipv6Addr) -> anyhow::Result<SocketAddr> {
    let ip = if is_ipv6_only(advertised).unwrap_or(advertised.starts_with('[')) {
        IpAddr::from(ipv6)
    } else {
        ipv4.into()
    };
    Ok(SocketAddr::new(ip, parse_port(advertised)?))
}

/// Returns a relative `path` as seen from `directory`, so that the files can be moved together. An absolute one stays.
fn rebase_path(path: &Path, directory: &Path) -> anyhow::Result<PathBuf> {
    if path.is_absolute() {
        return Ok(path.into());
    }
    // The file itself may be a symbolic link whose target changes.
    let absolute = path::absolute(path)?;
    let (parent, name) = absolute.parent().zip(absolute.file_name()).context("the path names no file")?;
    let resolved = fs::canonicalize(parent)?.join(name);
    Ok(pathdiff::diff_paths(&resolved, fs::canonicalize(directory)?).unwrap_or(resolved))
}

/// Checks that `config` lacks no setting that `f + 1` running members have, and has their snapshot settings.
async fn compare_with_members(config: &NodeConfig, options: &ClientOptions) -> anyhow::Result<()> {
    let client = options.create_client(|_| {})?;
    let members = query_current_members(&client).await;
    let witness_count = client.get_epochs().get_newest().thresholds.one_honest;
    let is_attested = |has_setting: &dyn Fn(&Value) -> bool| {
        members.iter().filter(|member| has_setting(&member.status)).count() >= witness_count
    };
    ensure!(
        is_attested(&Value::is_object),
        "fewer than {witness_count} members answered, so their settings are unknown; pass the TLS options if they use TLS"
    );
    let missing_settings = [
        ("api.tls", options.tls.tls_ca_file.is_some() && config.api.tls.is_none()),
        (
            "service.socket_path",
            is_attested(&|status| status["is_service_current"].is_boolean())
                && config.service.socket_path.is_none(),
        ),
        (
            "snapshots.retention_s",
            is_attested(&|status| status["retention_s"].is_u64()) && config.snapshots.retention_s.is_none(),
        ),
    ];
    let names: Vec<_> =
        missing_settings.iter().filter(|setting| setting.1).map(|setting| setting.0).collect();
    ensure!(names.is_empty(), "this configuration lacks {}, which the members use", names.join(" and "));
    for (name, field, own) in [
        ("snapshots.retention_s", "retention_s", config.snapshots.retention_s),
        ("snapshots.interval_blocks", "snapshot_interval_blocks", config.snapshots.interval_blocks),
    ] {
        let is_shared = |value: &Value| is_attested(&|status| status.get(field) == Some(value));
        let mut values = members.iter().filter_map(|member| member.status.get(field));
        if let Some(shared) = values.find(|value| is_shared(value)).filter(|_| !is_shared(&json!(own))) {
            bail!("this configuration has {name} = {}, but the members have {shared}", json!(own));
        }
    }
    Ok(())
}

/// Returns the learner with `public_key` that an open proposal names. `epoch` is the newest of the group file.
async fn fetch_learner(
    arguments: &ReplicaInitArguments,
    public_key: PublicKey,
    epoch: &Epoch,
) -> anyhow::Result<Member> {
    let (group_file, key_file) = (&arguments.client.group.group, arguments.key_file.display());
    let client = arguments.client.create_client(|_| {})?;
    let learner = find_learner(&client, public_key).await?.with_context(|| {
        format!(
            "--key-file {key_file} has public key {public_key}, which no open proposal names as a learner; \
             run `stockade member propose --add-learner` on a member's host"
        )
    })?;
    // A learner does not start while the newest epoch of its group file gives its id to another key.
    if epoch.get_member(learner.replica).is_some() {
        store_newer_epochs(group_file, client.get_epochs()).with_context(|| {
            format!(
                "cannot update --group {}, which lists a removed replica {}",
                group_file.display(),
                learner.replica
            )
        })?;
    }
    Ok(learner)
}

pub async fn run_replica_init(arguments: ReplicaInitArguments) -> anyhow::Result<()> {
    let (group_file, directory) = (&arguments.client.group.group, &arguments.output_directory);
    let epochs = arguments.client.group.read_epochs()?;
    let public_key = read_key_file(&arguments.key_file)?.get_public_key();
    let epoch = &epochs.get_newest().epoch;
    let key_file = arguments.key_file.display();
    let listed = epoch.members.iter().find(|member| member.public_key == public_key);
    let member = match listed {
        Some(member) => member.clone(),
        None if arguments.learner => fetch_learner(&arguments, public_key, epoch).await?,
        None => bail!(
            "--key-file {key_file} has public key {public_key}, which is no member's key in epoch {} of --group {}; \
             if the group has since added it, run `stockade group update`, and for a learner pass --learner. \
             `stockade member pending` shows whether a proposal waits for `stockade member confirm`",
            epoch.number,
            group_file.display()
        ),
    };
    let is_learner = listed.is_none();
    let peer_listen_address = match arguments.peer_listen_address {
        Some(address) => address,
        None => derive_listen_address(&member.peer_address, Ipv4Addr::UNSPECIFIED, Ipv6Addr::UNSPECIFIED)?,
    };
    let api_listen_address = match arguments.api_listen_address {
        Some(address) => address,
        None => derive_listen_address(&member.api_address, Ipv4Addr::LOCALHOST, Ipv6Addr::LOCALHOST)?,
    };
    let mut config =
        NodeConfig::new(epochs.get_group_id(), member.replica, peer_listen_address, api_listen_address);
    if let Some(path) = &arguments.settings_from {
        let NodeConfig { group_id, replica, data_directory, admin_socket, .. } = config;
        let other = read_toml_file(path).context("--settings-from")?;
        config = NodeConfig {
            group_id,
            replica,
            data_directory,
            admin_socket,
            peer_listen_address,
            api_listen_address,
            ..other
        };
        // It concerns an earlier replacement, whose ids may have been reused.
        config.snapshots.lost_members.clear();
    } else if (is_learner || member.incarnation > 0) && !arguments.force {
        compare_with_members(&arguments.config.override_config(config.clone())?, &arguments.client).await.map_err(
            |error| {
                anyhow::anyhow!(
                    "replica {} joins a running group, and {error:#}. Pass --settings-from with another member's \
                     config.toml, add the settings with --set, or pass --force",
                    member.replica
                )
            },
        )?;
    }
    config.is_learner = is_learner;
    let config_path = directory.join("config.toml");
    let _lock = lock_output_directory(directory, 0o700)?;
    let config = create_all_or_none(&[config_path.clone(), directory.join("data")], || {
        config.group_file = rebase_path(group_file, directory)?;
        config.key_file = rebase_path(&arguments.key_file, directory)?;
        let config = arguments.config.override_config(config)?;
        initialize_replica(&config_path, &config)?;
        Ok(config.resolve_paths(&config_path))
    })?;
    let disk = DiskEstimate::measure(&config, arguments.load, 1)?;

    let (listened, advertised) = (config.api_listen_address, &member.api_address);
    if listened.ip().is_loopback() && listened.to_string() != *advertised {
        print_progress(format_args!(
            "note: the API listens on {listened}, but clients connect to {advertised:?}; \
             to serve other hosts, change api_listen_address and add [api.tls] in config.toml"
        ));
    }
    let (replica, path) = (config.replica, config_path.display());
    arguments.format.print_result(
        &json!({"replica": replica, "group_id": config.group_id, "config_file": path.to_string(), "disk": disk}),
        format_args!(
            "Initialized replica {replica} of group {}\n{disk}\nStart it:\n  stockade run --config {path}",
            config.group_id
        ),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A host without brackets goes through the resolver like a DNS name, but needs no name server.
    #[test]
    fn listens_on_ipv6_if_the_advertised_host_resolves_only_to_ipv6() {
        for (advertised, expected) in
            [("::1:7", "[::]:7"), ("[::1]:7", "[::]:7"), ("localhost:7", "0.0.0.0:7")]
        {
            let address = derive_listen_address(advertised, Ipv4Addr::UNSPECIFIED, Ipv6Addr::UNSPECIFIED);
            assert_eq!(address.unwrap().to_string(), expected);
        }
    }
}
