//! The `[followers.NAME]` tables of the manifest.
//!
//! Invariant: a follower inherits no settings, since those of a member would make it prune what it should keep.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_node::{FollowerConfig, FollowerSettings, merge_tables};
use stockade_types::Digest;

use super::{
    manifest::{Follower, Group, Instance, Manifest, check_group},
    tls_files::create_tls_settings,
};
use crate::{client::TlsOptions, files::update_file};

/// A member's instance has no dot, or a number after it.
pub fn get_instance_name(follower_name: &str) -> String {
    format!("{follower_name}.follower")
}

/// Writes the group's followers to a file for Prometheus's `file_sd_configs`, if it has or had any.
pub fn write_follower_targets(manifest: &Manifest, group_name: &str) -> anyhow::Result<()> {
    let (path, mut targets) =
        (manifest.directory.join(format!("targets/followers/{group_name}.json")), Vec::new());
    for (name, follower) in manifest.followers.iter().filter(|(_, follower)| follower.group == group_name) {
        let labels = json!({"group": group_name, "follower": name});
        targets.push(json!({"targets": [follower.format_address(manifest)?], "labels": labels}));
    }
    if !targets.is_empty() || path.exists() {
        update_file(&path, &format!("{:#}\n", json!(targets)))?;
    }
    Ok(())
}

impl Manifest {
    pub fn list_followers(&self, host_name: &str) -> impl Iterator<Item = (&String, &Follower)> {
        self.followers.iter().filter(move |(_, follower)| follower.host == host_name)
    }
}

impl Follower {
    pub fn validate(&self, manifest: &Manifest, name: &str) -> anyhow::Result<()> {
        let (group, port) = (&self.group, self.port);
        ensure!(manifest.groups.contains_key(group), "group {group:?} is not in the manifest's [groups]");
        for upstream in &self.upstreams {
            let is_valid = upstream != name
                && manifest.followers.get(upstream).is_some_and(|other| other.group == *group);
            ensure!(is_valid, "upstream {upstream:?} is not another follower of group {group:?}");
        }
        let mut others = manifest.list_followers(&self.host).filter(|(other_name, _)| *other_name != name);
        if let Some((other_name, _)) = others.find(|(_, other)| other.port == port) {
            anyhow::bail!("port {port} is also that of follower {other_name} on host {}", self.host);
        }
        check_group(&self.create_unit_settings(
            manifest,
            self.get_listen_address(manifest)?,
            &TlsOptions::default(),
        )?)?;
        let config = FollowerConfig {
            group_file: Default::default(),
            data_directory: Default::default(),
            api_listen_address: self.get_listen_address(manifest)?,
            upstreams: self.upstreams.clone(),
            upstream_tls: None,
            settings: FollowerSettings::from_toml(&self.format_settings(manifest)?).context("settings")?,
        };
        config.to_node_config(Digest::ZERO).map(drop).context("settings")
    }

    pub fn format_address(&self, manifest: &Manifest) -> anyhow::Result<String> {
        Ok(manifest.get_host(&self.host)?.format_address(self.port.get()))
    }

    pub fn get_listen_address(&self, manifest: &Manifest) -> anyhow::Result<SocketAddr> {
        Ok((manifest.get_host(&self.host)?.get_listen_ip(), self.port.get()).into())
    }

    /// Returns the content of the follower's `config.toml`.
    pub fn format_settings(&self, manifest: &Manifest) -> anyhow::Result<String> {
        let mut table = toml::Table::new();
        if let Some(tls) = create_tls_settings(manifest.tls) {
            table.insert(
                "api".into(),
                toml::Table::from_iter([("tls".into(), toml::Value::try_from(tls)?)]).into(),
            );
        }
        if !self.service_command.is_empty() {
            table.insert("service".into(), toml::toml! { socket_path = "service.sock" }.into());
        }
        merge_tables(&mut table, &self.settings);
        Ok(format!("# Stockade follower. Relative paths start at this file's directory.\n{table}"))
    }

    /// Returns the commands and limits of the follower's units. It calls its sources with `tls`.
    pub fn create_unit_settings(
        &self,
        manifest: &Manifest,
        listen_address: SocketAddr,
        tls: &TlsOptions,
    ) -> anyhow::Result<Group> {
        let words = "stockade follow --log-json --config config.toml --group group.toml --data-directory data --listen";
        let mut command = Vec::from_iter(words.split(' ').map(String::from));
        command.push(listen_address.to_string());
        for upstream in self.upstreams.iter().filter_map(|name| manifest.followers.get(name)) {
            command.extend(["--upstream".into(), upstream.format_address(manifest)?]);
        }
        for (option, path) in [
            ("--tls-ca-file", &tls.tls_ca_file),
            ("--tls-certificate-file", &tls.tls_certificate_file),
            ("--tls-key-file", &tls.tls_key_file),
        ] {
            if let Some(path) = path {
                command.extend([option.into(), std::path::absolute(path)?.display().to_string()]);
            }
        }
        let (service_command, limits, service_limits) =
            (self.service_command.clone(), self.limits.clone(), self.service_limits.clone());
        Ok(Group { command, service_command, limits, service_limits, ..Group::default() })
    }

    /// `units` is the result of [`Self::create_unit_settings`].
    pub fn to_instance<'a>(&'a self, name: &str, units: &'a Group) -> Instance<'a> {
        Instance {
            name: get_instance_name(name),
            host_name: &self.host,
            group_name: &self.group,
            group: units,
        }
    }
}
