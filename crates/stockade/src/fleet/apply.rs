//! `fleet apply`: a host's configurations, certificates and systemd units.
//!
//! Invariant: it can be repeated. It never deletes data, never restarts a replica, and creates a voting data directory
//! only for a key that has never had one.

use std::{
    fs,
    net::{Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use stockade_client::Client;
use stockade_node::{ApiConfig, NodeConfig, TlsConfig, initialize_data_directory, read_key_file};
use stockade_types::{EpochChain, GroupFile, PublicKey, SecretKey};

use super::{
    HostOptions,
    certificates::{ROLES, get_authority_path, get_certificate_path, get_denied_keys_path, read_pem},
    changes::list_changes,
    followers::get_instance_name,
    manifest::{Follower, Instance, Manifest, get_group_name},
    state_directory::{StateDirectory, UNUSED_KEY_MARKER, format_unused_key_marker},
    tls_files::{DENIED_KEYS_FILE, TLS_DIRECTORY, TLS_KEY_FILE, TlsMode, create_tls_options},
    units::{TARGET_NAME, create_host_units, create_instance_units, get_drop_in_path, list_unit_names},
};
use crate::{
    client::{MAX_CONCURRENT_GROUPS, TlsOptions},
    files::update_file,
    group_update::format_group_file,
    member::{confirm_changes, find_learner},
    output::OutputFormat,
    profile::Profile,
    replica_init::{is_ipv6_only, parse_port},
    resources::{DiskEstimate, ExpectedLoad, check_host_limits, find_start_membership},
    setup::parse_public_key,
};

/// Write this host's configurations, data directories, certificates and systemd units
///
/// It never restarts a replica; it names those whose files changed. A new key confirms an approved change that waits for it.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade fleet apply --manifest fleet/fleet.toml --host host0 --start")]
pub struct ApplyArguments {
    #[command(flatten)]
    host: HostOptions,
    /// Receives the systemd units
    #[arg(long, value_name = "DIR", default_value = "/etc/systemd/system")]
    unit_directory: PathBuf,
    /// Also enable the units and start the replicas that do not run
    #[arg(long)]
    start: bool,
    #[command(flatten)]
    load: ExpectedLoad,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

struct Installer<'a> {
    manifest: &'a Manifest,
    state: StateDirectory,
    tls: TlsOptions,
    unit_directory: &'a Path,
}

impl Installer<'_> {
    /// Also writes the profile for commands on this host.
    fn install_certificates(&self, host_name: &str) -> anyhow::Result<()> {
        let (manifest, directory) = (self.manifest, self.state.get_tls_path());
        let authorities = ROLES.map(|role| (get_authority_path(manifest, role), format!("{role}-ca.pem")));
        let certificates = ["server", "client"]
            .map(|usage| (get_certificate_path(manifest, host_name, usage), format!("{usage}.pem")));
        let read_file = |(source, name): &(PathBuf, String)| Ok((directory.join(name), read_pem(source)?));
        let files: anyhow::Result<Vec<_>> = certificates.iter().chain(&authorities).map(read_file).collect();
        let mut files = files.context("`stockade fleet create` issues the certificates")?;
        let denied_keys = TlsConfig::read_denied_keys_file(&get_denied_keys_path(manifest))?;
        files.push((directory.join(DENIED_KEYS_FILE), denied_keys));
        // All replicas of the host need these files to start, so none is replaced unless all of them load.
        for (source, _) in &certificates {
            let [_, client_ca_file, read_client_ca_file, monitor_client_ca_file] =
                authorities.clone().map(|(path, _)| Some(path));
            let (certificate_file, key_file) = (source.clone(), directory.join(TLS_KEY_FILE));
            let tls = TlsConfig {
                certificate_file,
                key_file,
                client_ca_file,
                read_client_ca_file,
                monitor_client_ca_file,
                denied_client_keys_file: None,
            };
            ApiConfig { tls: Some(tls), ..ApiConfig::default() }.check_tls_files().with_context(|| {
                format!("the certificates of --host {host_name} do not fit this host; run `stockade fleet keygen` and `create`")
            })?;
        }
        for (path, text) in files {
            self.state.update_file(&path, &text)?;
        }
        let TlsOptions { tls_ca_file, tls_certificate_file, tls_key_file } =
            create_tls_options(manifest.tls, Path::new(TLS_DIRECTORY));
        let profile = Profile { group: None, tls_ca_file, tls_certificate_file, tls_key_file };
        self.state.update_file(&self.state.path.join("profile.toml"), &toml::to_string(&profile)?).map(drop)
    }

    /// Returns whether the installed instance `name`, which the manifest does not list, is still a member of a group
    /// of the manifest. Its quorum may need it until the change takes effect.
    async fn is_departing_member(&self, name: &str) -> anyhow::Result<bool> {
        let Some((group_name, group)) = self.manifest.groups.get_key_value(get_group_name(name)) else {
            return Ok(false);
        };
        let instance = Instance { name: name.into(), host_name: "", group_name, group };
        let config = NodeConfig::read_from(&self.state.get_instance_path(&instance).join("config.toml"))?;
        let public_key = read_key_file(&config.key_file)?.get_public_key();
        let epochs = self.read_epochs(&instance, &config.group_file)?;
        let has_key = |epochs: &EpochChain| {
            epochs.get_newest().epoch.members.iter().any(|member| member.public_key == public_key)
        };
        // A removed replica does not store the epoch that lacks it.
        Ok(has_key(&epochs)
            && has_key(&Client::new(epochs, self.tls.to_client_config()?).refresh_epochs().await?))
    }

    /// Returns the chain of the instance's group file if it has a later recovery than the fleet's, or else the longer
    /// of the two.
    fn read_epochs(&self, instance: &Instance<'_>, own_path: &Path) -> anyhow::Result<EpochChain> {
        let fleet_path = self.manifest.get_group_path(instance.group_name);
        let mut epochs = GroupFile::read_from(&fleet_path)?.epochs;
        if own_path.exists() {
            let own_epochs = GroupFile::read_from(own_path)?.epochs;
            ensure!(
                own_epochs.get_group_id() == epochs.get_group_id(),
                "{} describes another group than {}; restore the fleet's file from this one",
                fleet_path.display(),
                own_path.display()
            );
            // A recovery can discard epochs of the other file.
            if own_epochs.get_newest().last_recovery > epochs.get_newest().last_recovery {
                epochs = own_epochs;
            } else {
                let mut proofs = own_epochs.get_proofs().iter();
                proofs.try_for_each(|proof| epochs.append_proof(proof.clone())).with_context(|| {
                        format!(
                            "{} has epochs that {} has discarded; run `stockade recovery apply` for this replica, or \
                             `stockade group update --group {0}`",
                            own_path.display(),
                            fleet_path.display()
                        )
})?;
            }
        }
        Ok(epochs)
    }

    /// Like [`Self::read_epochs`]. If that chain lacks `key`, the members are asked for newer epochs, and `key` confirms
    /// the manifest's changes if their adoption waits for that.
    async fn load_epochs(
        &self,
        instance: &Instance<'_>,
        own_path: &Path,
        key: &SecretKey,
    ) -> anyhow::Result<EpochChain> {
        let epochs = self.read_epochs(instance, own_path)?;
        let has_key = |epochs: &EpochChain| {
            epochs.get_newest().epoch.members.iter().any(|member| member.public_key == key.get_public_key())
        };
        if has_key(&epochs) {
            return Ok(epochs);
        }
        let client = Client::new(epochs, self.tls.to_client_config()?);
        let epochs = client
            .refresh_epochs()
            .await
            .context("the group file lacks this replica's key, and no newer epoch is available")?;
        // `fleet approve` reports a manifest that yields no proposal.
        if !has_key(&epochs)
            && let Ok(changes) = list_changes(self.manifest, instance.group_name, &epochs)
            && let Some(outcome) = confirm_changes(&client, key, &changes).await?
        {
            ensure!(
                has_key(&client.get_epochs()),
                "{}\nThen repeat `stockade fleet apply` here",
                outcome.text
            );
        }
        Ok(client.get_epochs())
    }

    /// Returns the configuration with resolved paths, and what has happened to the instance.
    async fn install_instance(&self, instance: &Instance<'_>) -> anyhow::Result<(NodeConfig, &'static str)> {
        let directory = self.state.get_instance_path(instance);
        let [config_path, group_path, marker_path] =
            ["config.toml", "group.toml", UNUSED_KEY_MARKER].map(|name| directory.join(name));
        let key = read_key_file(&directory.join("replica.key"))
            .context("`stockade fleet keygen` generates the keys")?;
        let epochs = self.load_epochs(instance, &group_path, &key).await?;
        let membership = epochs.get_newest().clone();
        let listed = membership.epoch.members.iter().find(|member| member.public_key == key.get_public_key());
        let member = match listed {
            Some(member) => Some(member.clone()),
            None => {
                find_learner(&Client::new(epochs.clone(), self.tls.to_client_config()?), key.get_public_key())
                    .await?
            }
        };
        let member = member.with_context(|| {
            let number = membership.epoch.number;
            format!("its key is no member's in epoch {number}; run `stockade fleet approve` on the members' hosts first")
        })?;
        let ports = [parse_port(&member.peer_address)?, parse_port(&member.api_address)?];
        let mut config = self.manifest.create_config(instance, membership.group_id, member.replica, ports)?;
        let old = NodeConfig::read_from(&config_path).ok();
        // Only here is the host's name resolved. A failed lookup keeps the address family of the installed file.
        let was_ipv6 = old.as_ref().is_some_and(|old| old.peer_listen_address.is_ipv6());
        if self.manifest.get_host(instance.host_name)?.listen_ip.is_none()
            && is_ipv6_only(&member.peer_address).unwrap_or(was_ipv6)
        {
            for address in [&mut config.peer_listen_address, &mut config.api_listen_address] {
                if address.ip().is_unspecified() {
                    address.set_ip(Ipv6Addr::UNSPECIFIED.into());
                }
            }
        }
        // The flag has no effect on a member, and clearing it would call for a restart.
        config.is_learner = listed.is_none() || old.is_some_and(|old| old.is_learner);
        let resolved = config.clone().resolve_paths(&config_path);
        check_host_limits(&resolved, &*find_start_membership(&resolved, &membership)?)?;
        resolved.api.check_tls_files()?;

        self.state.update_file(&group_path, &format_group_file(epochs)?)?;
        let is_new = !config_path.try_exists()?;
        if marker_path.try_exists()? {
            if is_new && is_key_unused(&marker_path, key.get_public_key())? {
                match initialize_data_directory(&resolved) {
                    // An interrupted command has created it.
                    Err(error) if error.is_already_initialized() => {}
                    result => result?,
                }
                self.state.assign_tree_owner(&resolved.data_directory)?;
            }
            fs::remove_file(&marker_path)?;
            fs::File::open(&directory)?.sync_all()?;
        }
        let state =
            self.write_config_and_units(instance, &config.to_toml()?, Some(config.max_memory_bytes))?;
        Ok((resolved, state))
    }

    /// Returns what has happened to the instance.
    fn write_config_and_units(
        &self,
        instance: &Instance<'_>,
        config: &str,
        max_memory_bytes: Option<u64>,
    ) -> anyhow::Result<&'static str> {
        let directory = self.state.get_instance_path(instance);
        let config_path = directory.join("config.toml");
        let is_new = !config_path.try_exists()?;
        let mut is_changed = self.state.update_file(&config_path, config)?;
        for (name, text) in
            create_instance_units(&self.manifest.user, instance, &directory, max_memory_bytes)?
        {
            is_changed |= update_file(&self.unit_directory.join(name), &text)?;
        }
        Ok(match (is_new, is_changed) {
            (true, _) => "created",
            (false, true) => "changed",
            (false, false) => "unchanged",
        })
    }

    /// Returns the follower's units, and what has happened to it.
    fn install_follower(
        &self,
        name: &str,
        follower: &Follower,
    ) -> anyhow::Result<(Vec<String>, &'static str)> {
        let mut listen_address = follower.get_listen_address(self.manifest)?;
        let ipv6_address = SocketAddr::from((Ipv6Addr::UNSPECIFIED, listen_address.port()));
        // As for a member, a failed lookup keeps the address family of the installed file.
        let unit = fs::read_to_string(self.unit_directory.join(get_drop_in_path(&get_instance_name(name))));
        let was_ipv6 = unit.is_ok_and(|unit| unit.contains(&ipv6_address.to_string()));
        if self.manifest.get_host(&follower.host)?.listen_ip.is_none()
            && listen_address.ip().is_unspecified()
            && is_ipv6_only(&follower.format_address(self.manifest)?).unwrap_or(was_ipv6)
        {
            listen_address = ipv6_address;
        }
        let units = follower.create_unit_settings(self.manifest, listen_address, &self.tls)?;
        let instance = follower.to_instance(name, &units);
        let entries = self.manifest.read_host_file(&follower.host)?.instances;
        if let Some((member, _)) = entries.iter().find(|(_, entry)| entry.port == follower.port.get()) {
            anyhow::bail!("port {} is that of {member} in hosts/{}.toml", follower.port, follower.host);
        }
        let directory = self.state.get_instance_path(&instance);
        let epochs = self.read_epochs(&instance, &directory.join("group.toml"))?;
        self.state.create_subdirectory(&directory)?;
        self.state.update_file(&directory.join("group.toml"), &format_group_file(epochs)?)?;
        let state =
            self.write_config_and_units(&instance, &follower.format_settings(self.manifest)?, None)?;
        Ok((list_unit_names(&instance), state))
    }
}

/// Fails if the marker may be a copy from before the key's first vote.
fn is_key_unused(marker_path: &Path, public_key: PublicKey) -> anyhow::Result<bool> {
    let (text, expected) =
        (fs::read_to_string(marker_path)?, format_unused_key_marker(marker_path, public_key)?);
    let marked_key = text.split_whitespace().next().and_then(|word| parse_public_key(word).ok());
    if marked_key.is_some_and(|marked_key| marked_key != public_key) {
        return Ok(false);
    }
    ensure!(
        text.trim() == expected,
        "{path} is not the file that `fleet keygen` wrote. If replica.key has ever run a replica, on any disk, delete \
         that file; otherwise run `echo '{expected}' > {path}`",
        path = marker_path.display()
    );
    Ok(true)
}

fn run_systemctl(arguments: &[&str]) -> anyhow::Result<()> {
    let status = Command::new("systemctl")
        .args(arguments)
        .stdout(Stdio::null())
        .status()
        .context("cannot run systemctl")?;
    ensure!(status.success(), "`systemctl {}` ended with {status}", arguments.join(" "));
    Ok(())
}

fn record_error(name: &str, error: &anyhow::Error, (errors, results): (&mut Vec<String>, &mut Vec<Value>)) {
    errors.push(format!("{name}: {error:#}"));
    results.push(json!({"instance": name, "state": "failed", "error": format!("{error:#}")}));
}

pub async fn run_apply(arguments: ApplyArguments) -> anyhow::Result<()> {
    let (manifest, host_name) =
        (&Manifest::read_from(&arguments.host.manifest.manifest)?, &arguments.host.host);
    let (state, instances) =
        (StateDirectory::open(manifest, host_name)?, manifest.list_instances(host_name)?);
    let tls = state.select_tls_options(manifest.tls, arguments.tls);
    let installer = Installer { manifest, state, tls, unit_directory: &arguments.unit_directory };
    let followers = Vec::from_iter(manifest.list_followers(host_name));
    // An instance that the manifest no longer lists may still serve clients, so it needs the denied keys too.
    let has_instances = !(instances.is_empty()
        && followers.is_empty()
        && installer.state.list_installed_instances()?.is_empty());
    if manifest.tls != TlsMode::Manual && has_instances {
        installer.install_certificates(host_name)?;
    }
    let (mut results, mut lines, mut errors) = (Vec::<Value>::new(), Vec::new(), Vec::new());
    let mut unit_names = Vec::new();
    for instance in &instances {
        let name = &instance.name;
        match installer.install_instance(instance).await {
            Ok((config, state)) => {
                unit_names.extend(list_unit_names(instance));
                let (replica, port) = (config.replica, config.api_listen_address.port());
                let disk = DiskEstimate::measure(&config, arguments.load, instances.len())?;
                let advice = if state == "changed" { "; drain and restart it" } else { "" };
                lines.push(format!("{name}: replica {replica} on port {port}, {state}{advice}\n  {disk}"));
                results.push(
                    json!({"instance": name, "state": state, "replica": replica, "port": port, "disk": disk}),
                );
            }
            Err(error) => record_error(name, &error, (&mut errors, &mut results)),
        }
    }
    let mut names = Vec::from_iter(instances.iter().map(|instance| instance.name.clone()));
    for (follower_name, follower) in followers {
        let (name, port) = (get_instance_name(follower_name), follower.port);
        match installer.install_follower(follower_name, follower) {
            Ok((units, state)) => {
                unit_names.extend(units);
                let advice = if state == "changed" { "; restart it" } else { "" };
                lines.push(format!("{name}: follower of {} on port {port}, {state}{advice}", follower.group));
                results.push(json!({"instance": name, "state": state, "port": port}));
            }
            Err(error) => record_error(&name, &error, (&mut errors, &mut results)),
        }
        names.push(name);
    }
    // An instance that failed now keeps its earlier configuration, and must still start after a reboot.
    let (mut enabled_names, unlisted_names): (Vec<_>, Vec<_>) =
        installer.state.list_installed_instances()?.into_iter().partition(|name| names.contains(name));
    let check_instance = async |name: String| (installer.is_departing_member(&name).await, name);
    let mut checks = stream::iter(unlisted_names).map(check_instance).buffered(MAX_CONCURRENT_GROUPS);
    while let Some((is_member, name)) = checks.next().await {
        match is_member {
            Ok(false) => {
                lines.push(format!("{name}: no longer in the manifest; stop its unit"));
                continue;
            }
            Ok(true) => lines.push(format!("{name}: still a member; repeat this command once it has left")),
            Err(error) => {
                lines.push(format!("{name}: stays enabled, since it may still be a member: {error:#}"))
            }
        }
        enabled_names.push(name);
    }
    for (name, text) in create_host_units(&Vec::from_iter(enabled_names.iter().map(String::as_str))) {
        update_file(&arguments.unit_directory.join(name), &text)?;
    }
    lines.push(format!(
        "Wrote {} and the units in {}",
        installer.state.path.display(),
        arguments.unit_directory.display()
    ));
    arguments.format.print_result(&json!({"instances": results}), lines.join("\n"))?;
    if arguments.start {
        run_systemctl(&["daemon-reload"])?;
        run_systemctl(&["enable", "--now", TARGET_NAME])?;
        // A target starts even if the units that it wants fail.
        let arguments: Vec<_> =
            ["start", TARGET_NAME].into_iter().chain(unit_names.iter().map(String::as_str)).collect();
        run_systemctl(&arguments).context("a unit did not start; systemd finds a command only by its absolute path or in /usr/local/bin or /usr/bin")?;
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}
