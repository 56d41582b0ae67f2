//! The manifest, and the public files beside it.
//!
//! Invariant: in a loaded manifest, every name is safe in a path and a unit name, no host has more than `f` members of
//! a group, and the settings of every replica form a valid configuration.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::NonZeroU16,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use stockade_node::{MemberSpec, NodeConfig, merge_tables};
use stockade_types::{
    Digest, MAX_MEMBERS, MIN_MEMBERS, Parameters, PublicKey, ReplicaId, Thresholds, is_advertisable,
    read_toml_file,
};

use super::{
    limits::format_limits,
    tls_files::{TlsMode, create_tls_settings},
    unit_syntax::{check_text, format_command},
};
use crate::parameters::check_changed_parameters;

const FORMAT_VERSION: u16 = 1;
const MAX_NAME_BYTES: usize = 64;
/// Keys of `config.toml` that identify one replica.
const GENERATED_KEYS: [&str; 8] = [
    "group_id",
    "replica",
    "group_file",
    "key_file",
    "data_directory",
    "admin_socket",
    "peer_listen_address",
    "api_listen_address",
];

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Manifest {
    format_version: u16,
    /// Owns the state directory and runs the replicas.
    pub user: String,
    /// `{host}` stands for the host's name.
    state_directory: String,
    pub base_port: NonZeroU16,
    pub tls: TlsMode,
    pub hosts: BTreeMap<String, Host>,
    /// Loading copies these values into each group that lacks them.
    defaults: Group,
    pub groups: BTreeMap<String, Group>,
    pub followers: BTreeMap<String, Follower>,
    #[serde(skip)]
    pub directory: PathBuf,
}

impl Default for Manifest {
    fn default() -> Self {
        Self {
            format_version: FORMAT_VERSION,
            user: "stockade".into(),
            state_directory: "/var/lib/stockade".into(),
            base_port: const { NonZeroU16::new(7000).unwrap() },
            tls: TlsMode::Mutual,
            hosts: BTreeMap::new(),
            defaults: Group::default(),
            groups: BTreeMap::new(),
            followers: BTreeMap::new(),
            directory: PathBuf::new(),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// The IP address or DNS name that peers and clients use.
    pub address: String,
    pub listen_ip: Option<IpAddr>,
    /// These override the group's settings.
    #[serde(default)]
    settings: toml::Table,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Group {
    pub hosts: Vec<String>,
    pub parameters: toml::Table,
    pub leader_order: Vec<ReplicaId>,
    pub settings: toml::Table,
    /// Replaces `stockade run`, for an embedded service.
    pub command: Vec<String>,
    pub service_command: Vec<String>,
    /// systemd directives of the replica's unit, and of the service's.
    pub limits: toml::Table,
    pub service_limits: toml::Table,
}

/// One replica on one host.
pub struct Instance<'a> {
    /// The group's name; a second member on the same host has the suffix `.2`.
    pub name: String,
    pub host_name: &'a str,
    pub group_name: &'a str,
    pub group: &'a Group,
}

/// `hosts/HOST.toml`: what `fleet keygen` has chosen on a host.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostFile {
    pub format_version: u16,
    /// An uncompressed P-256 point.
    #[serde(with = "hex")]
    pub tls_public_key: Vec<u8>,
    pub instances: BTreeMap<String, InstanceEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InstanceEntry {
    pub public_key: PublicKey,
    /// UDP for peers and TCP for clients.
    pub port: u16,
}

impl HostFile {
    pub fn new(tls_public_key: Vec<u8>, instances: BTreeMap<String, InstanceEntry>) -> Self {
        Self { format_version: FORMAT_VERSION, tls_public_key, instances }
    }
}

fn check_format_version(format_version: u16) -> anyhow::Result<()> {
    ensure!(
        format_version == FORMAT_VERSION,
        "format_version {format_version} is not supported; this release reads version {FORMAT_VERSION}"
    );
    Ok(())
}

/// Removes the suffix that a second member on one host has.
pub fn get_group_name(instance_name: &str) -> &str {
    let (group_name, suffix) = instance_name.rsplit_once('.').unwrap_or_default();
    if suffix.parse::<u8>().is_ok() { group_name } else { instance_name }
}

pub fn check_name(name: &str) -> anyhow::Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"-_".contains(&byte);
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) && !name.starts_with('-'),
        "name {name:?} must have 1 to {MAX_NAME_BYTES} lowercase letters, digits, `-` or `_`, and not start with `-`"
    );
    Ok(())
}

impl Host {
    pub fn format_address(&self, port: u16) -> String {
        match self.address.parse::<IpAddr>() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.address),
        }
    }

    /// The default is every interface, since the address may be that of a NAT gateway.
    pub fn get_listen_ip(&self) -> IpAddr {
        self.listen_ip.unwrap_or(match self.address.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        })
    }
}

impl Group {
    fn inherit_defaults(&mut self, defaults: &Self) {
        for (table, default) in [
            (&mut self.parameters, &defaults.parameters),
            (&mut self.settings, &defaults.settings),
            (&mut self.limits, &defaults.limits),
            (&mut self.service_limits, &defaults.service_limits),
        ] {
            let overrides = std::mem::replace(table, default.clone());
            merge_tables(table, &overrides);
        }
        for (list, default) in [
            (&mut self.hosts, &defaults.hosts),
            (&mut self.command, &defaults.command),
            (&mut self.service_command, &defaults.service_command),
        ] {
            if list.is_empty() {
                list.clone_from(default);
            }
        }
        if self.leader_order.is_empty() {
            self.leader_order.clone_from(&defaults.leader_order);
        }
    }

    /// Returns `current` with the parameters that the manifest states.
    pub fn override_parameters(&self, current: &Parameters) -> anyhow::Result<Parameters> {
        let mut table = toml::Table::try_from(current)?;
        merge_tables(&mut table, &self.parameters);
        let parameters = table.try_into().context("parameters")?;
        check_changed_parameters(current, &parameters)?;
        Ok(parameters)
    }
}

impl Manifest {
    pub fn read_from(path: &Path) -> anyhow::Result<Self> {
        let mut manifest: Self = read_toml_file(path).context("--manifest")?;
        manifest.directory = std::fs::canonicalize(std::path::absolute(path)?.parent().unwrap_or(path))?;
        manifest.groups.values_mut().for_each(|group| group.inherit_defaults(&manifest.defaults));
        manifest.validate().with_context(|| format!("--manifest {}", path.display()))?;
        Ok(manifest)
    }

    fn validate(&self) -> anyhow::Result<()> {
        check_format_version(self.format_version)?;
        ensure!(!self.groups.is_empty(), "there is no [groups.NAME] table");
        check_text(&self.state_directory).context("state_directory")?;
        let mut names_by_address = BTreeMap::new();
        for (name, host) in &self.hosts {
            check_name(name).context("hosts")?;
            let address = &host.address;
            ensure!(
                is_advertisable(&host.format_address(1)) && !address.contains('['),
                "hosts.{name}.address {address:?} is not a routable IP address or a DNS name, without a port"
            );
            if let Some(other) = names_by_address.insert(host.format_address(1).to_ascii_lowercase(), name) {
                anyhow::bail!("hosts {other} and {name} have the same address {address:?}");
            }
        }
        for (name, group) in &self.groups {
            check_name(name).context("groups")?;
            self.validate_group(name, group).with_context(|| format!("groups.{name}"))?;
        }
        for (name, follower) in &self.followers {
            check_name(name).context("followers")?;
            follower.validate(self, name).with_context(|| format!("followers.{name}"))?;
        }
        Ok(())
    }

    fn validate_group(&self, name: &str, group: &Group) -> anyhow::Result<()> {
        let member_count = group.hosts.len();
        ensure!(
            (MIN_MEMBERS..=MAX_MEMBERS).contains(&member_count),
            "hosts has {member_count} entries, but a group has {MIN_MEMBERS} to {MAX_MEMBERS} members"
        );
        check_group(group)?;
        group.override_parameters(&Parameters::for_new_group())?;
        let max_faulty = Thresholds::from_member_count(member_count).max_faulty;
        for instance in self.list_members(name) {
            let host = instance.host_name;
            let count = group.hosts.iter().filter(|other| *other == host).count();
            ensure!(
                count <= max_faulty,
                "host {host:?} has {count} members, but the group tolerates the loss of {max_faulty}"
            );
            self.create_config(&instance, Digest::ZERO, ReplicaId::from_index(0), [self.base_port.get(); 2])?;
        }
        Ok(())
    }

    pub fn get_host(&self, name: &str) -> anyhow::Result<&Host> {
        self.hosts.get(name).with_context(|| format!("host {name:?} is not in the manifest's [hosts]"))
    }

    pub fn get_state_directory(&self, host_name: &str) -> PathBuf {
        self.directory.join(self.state_directory.replace("{host}", host_name))
    }

    /// Returns the members of a group of this manifest, in the order of its `hosts`.
    pub fn list_members(&self, group_name: &str) -> Vec<Instance<'_>> {
        let Some((group_name, group)) = self.groups.get_key_value(group_name) else { return Vec::new() };
        let instances = group.hosts.iter().enumerate().map(|(index, host_name)| {
            let name = match group.hosts[..index].iter().filter(|other| *other == host_name).count() {
                0 => group_name.clone(),
                earlier_count => format!("{group_name}.{}", earlier_count + 1),
            };
            Instance { name, host_name, group_name, group }
        });
        instances.collect()
    }

    pub fn list_instances(&self, host_name: &str) -> anyhow::Result<Vec<Instance<'_>>> {
        self.get_host(host_name)?;
        let instances = self.groups.keys().flat_map(|name| self.list_members(name));
        Ok(instances.filter(|instance| instance.host_name == host_name).collect())
    }

    /// Returns the configuration of `instance`, with paths relative to its directory.
    pub fn create_config(
        &self,
        instance: &Instance,
        group_id: Digest,
        replica: ReplicaId,
        [peer_port, api_port]: [u16; 2],
    ) -> anyhow::Result<NodeConfig> {
        let host = self.get_host(instance.host_name)?;
        let ip = host.get_listen_ip();
        let mut config = NodeConfig::new(group_id, replica, (ip, peer_port).into(), (ip, api_port).into());
        config.group_file = "group.toml".into();
        config.api.tls = create_tls_settings(self.tls);
        config.service.socket_path =
            (!instance.group.service_command.is_empty()).then(|| "service.sock".into());
        let mut table = toml::Table::try_from(config)?;
        for settings in [&instance.group.settings, &host.settings] {
            if let Some(key) = GENERATED_KEYS.iter().find(|key| settings.contains_key(**key)) {
                anyhow::bail!("settings.{key} is generated for each replica, and cannot be set");
            }
            merge_tables(&mut table, settings);
        }
        let describe_settings = || format!("settings on host {}", instance.host_name);
        let config: NodeConfig = table.try_into().with_context(describe_settings)?;
        config.validate().with_context(describe_settings)?;
        Ok(config)
    }

    pub fn get_group_path(&self, group_name: &str) -> PathBuf {
        self.directory.join(format!("groups/{group_name}.toml"))
    }

    pub fn get_host_path(&self, host_name: &str) -> PathBuf {
        self.directory.join(format!("hosts/{host_name}.toml"))
    }

    pub fn read_host_file(&self, host_name: &str) -> anyhow::Result<HostFile> {
        let host_file: HostFile = read_toml_file(&self.get_host_path(host_name))
            .with_context(|| format!("`stockade fleet keygen` on host {host_name} writes its file"))?;
        check_format_version(host_file.format_version).with_context(|| format!("hosts/{host_name}.toml"))?;
        Ok(host_file)
    }

    /// Returns the key and addresses that each member of the group should have.
    pub fn read_member_specs(&self, group_name: &str) -> anyhow::Result<Vec<MemberSpec>> {
        let read_spec = |Instance { name, host_name, .. }: Instance| {
            let entry = self.read_host_file(host_name)?.instances.remove(&name).with_context(|| {
                format!(
                    "hosts/{host_name}.toml has no key for {name}; run `stockade fleet keygen` on that host"
                )
            })?;
            let address = self.get_host(host_name)?.format_address(entry.port);
            Ok(MemberSpec {
                public_key: entry.public_key,
                peer_address: address.clone(),
                api_address: address,
            })
        };
        self.list_members(group_name).into_iter().map(read_spec).collect()
    }

    /// Refuses a directory for private keys that would be copied along with the manifest. It need not exist yet.
    pub fn check_private_directory(&self, name: &str, directory: &Path) -> anyhow::Result<()> {
        let absolute = std::path::absolute(directory)?;
        let existing = absolute.ancestors().find_map(|path| path.canonicalize().ok());
        ensure!(
            !existing.is_some_and(|path| path.starts_with(&self.directory)),
            "{name} {} is inside the manifest's directory, which is copied to every host and must hold no private key",
            directory.display()
        );
        Ok(())
    }
}

pub fn check_group(group: &Group) -> anyhow::Result<()> {
    format_command(&group.command).context("command")?;
    format_command(&group.service_command).context("service_command")?;
    format_limits(&group.limits).context("limits")?;
    format_limits(&group.service_limits).context("service_limits")?;
    Ok(())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Follower {
    pub group: String,
    pub host: String,
    pub port: NonZeroU16,
    /// Other followers of the group, in order of preference.
    #[serde(default)]
    pub(crate) upstreams: Vec<String>,
    #[serde(default)]
    pub(crate) settings: toml::Table,
    #[serde(default)]
    pub(crate) service_command: Vec<String>,
    #[serde(default)]
    pub(crate) limits: toml::Table,
    #[serde(default)]
    pub(crate) service_limits: toml::Table,
}
