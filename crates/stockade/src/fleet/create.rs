//! `fleet create`: group files, certificates and Prometheus targets.
//!
//! Invariant: an existing group file is never replaced, since a new one would define another group.

use std::{collections::BTreeSet, fs, path::PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_node::{GroupSpec, write_group_file};
use stockade_types::{EpochChain, GroupFile, Parameters, ReplicaId};

use super::{
    ManifestOption,
    certificates::{get_certificate_path, issue_host_certificates},
    changes::list_changes,
    followers::write_follower_targets,
    manifest::Manifest,
    tls_files::TlsMode,
};
use crate::{
    files::update_file,
    output::{OutputFormat, format_table},
    resources::check_host_limits,
};

/// Write the missing group files, the hosts' certificates and the Prometheus targets
///
/// It needs hosts/HOST.toml of every host. Repeat it after changing the manifest, and to renew the certificates.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  stockade fleet create --manifest fleet/fleet.toml --authority-directory private"
)]
pub struct CreateArguments {
    #[command(flatten)]
    manifest: ManifestOption,
    /// Holds the keys of the fleet's certificate authorities, which the first run generates
    #[arg(long, value_name = "DIR")]
    authority_directory: Option<PathBuf>,
    #[command(flatten)]
    format: OutputFormat,
}

/// Returns the group's file, which may not be written yet, and its state.
fn plan_group(manifest: &Manifest, name: &str) -> anyhow::Result<(GroupFile, &'static str)> {
    let (group, path) = (&manifest.groups[name], manifest.get_group_path(name));
    if path.exists() {
        let file = GroupFile::read_from(&path)?;
        let state = if list_changes(manifest, name, &file.epochs)?.is_empty() {
            "unchanged"
        } else {
            "needs_approval"
        };
        return Ok((file, state));
    }
    let spec = GroupSpec {
        name: name.into(),
        parameters: group.override_parameters(&Parameters::for_new_group())?,
        leader_order: group.leader_order.clone(),
        members: manifest.read_member_specs(name)?,
    };
    let file = spec.create_group_file()?;
    for instance in manifest.list_members(name) {
        let config = manifest.create_config(
            &instance,
            file.epochs.get_group_id(),
            ReplicaId::from_index(0),
            [1; 2],
        )?;
        check_host_limits(&config, file.epochs.get_newest())
            .with_context(|| format!("host {}", instance.host_name))?;
    }
    Ok((file, "created"))
}

/// Returns the content of a file for Prometheus's `file_sd_configs`.
fn format_targets(name: &str, epochs: &EpochChain) -> String {
    let targets = epochs.get_newest().epoch.members.iter().map(|member| {
        json!({"targets": [member.api_address], "labels": {"group": name, "replica": member.replica.to_string()}})
    });
    format!("{:#}\n", targets.collect::<serde_json::Value>())
}

/// Empties the target files of the groups that have left the manifest. Their group files stay.
fn clear_targets_of_removed_groups(manifest: &Manifest) -> anyhow::Result<()> {
    for entry in manifest.directory.join("targets").read_dir()? {
        let (path, file_name) = entry.map(|entry| (entry.path(), entry.file_name()))?;
        let Some(name) = file_name.to_str().and_then(|name| name.strip_suffix(".json")) else { continue };
        // Another file in that directory may be the operator's.
        let has_group_label = |targets: serde_json::Value| targets[0]["labels"]["group"] == name;
        if !manifest.groups.contains_key(name)
            && serde_json::from_slice(&fs::read(&path)?).is_ok_and(has_group_label)
        {
            write_follower_targets(manifest, name)?;
            update_file(&path, "[]\n")?;
        }
    }
    Ok(())
}

pub fn run_create(arguments: CreateArguments) -> anyhow::Result<()> {
    let manifest = Manifest::read_from(&arguments.manifest.manifest)?;
    let plan_named_group =
        |name| Ok((name, plan_group(&manifest, name).with_context(|| format!("groups.{name}"))?));
    let plans = manifest
        .groups
        .keys()
        .map(String::as_str)
        .map(plan_named_group)
        .collect::<anyhow::Result<Vec<_>>>()?;
    let follower_hosts = manifest.followers.values().map(|follower| &follower.host);
    // A departing host serves clients until its change takes effect.
    let is_installed = |name: &&String| {
        get_certificate_path(&manifest, name, "server").exists() && manifest.get_host_path(name).exists()
    };
    let host_names: BTreeSet<_> = manifest
        .groups
        .values()
        .flat_map(|group| &group.hosts)
        .chain(follower_hosts)
        .chain(manifest.hosts.keys().filter(is_installed))
        .map(String::as_str)
        .collect();
    match &arguments.authority_directory {
        Some(directory) if manifest.tls != TlsMode::Manual => {
            issue_host_certificates(&manifest, directory, &Vec::from_iter(host_names))?
        }
        _ => ensure!(
            manifest.tls == TlsMode::Manual,
            "--authority-directory is needed to issue the TLS certificates"
        ),
    }
    let (mut results, mut rows) = (Vec::new(), Vec::new());
    for (name, (file, state)) in &plans {
        if *state == "created" {
            write_group_file(&manifest.get_group_path(name), file)?;
        }
        update_file(
            &manifest.directory.join(format!("targets/{name}.json")),
            &format_targets(name, &file.epochs),
        )?;
        write_follower_targets(&manifest, name)?;
        let (group_id, thresholds) = (file.epochs.get_group_id(), file.epochs.get_newest().thresholds);
        results.push(json!({"name": name, "state": state, "group_id": group_id, "thresholds": thresholds}));
        let counts = [thresholds.member_count, thresholds.max_faulty].map(|count| count.to_string());
        rows.push([&[name.to_string(), state.to_string()][..], &counts, &[group_id.to_string()]].concat());
    }
    clear_targets_of_removed_groups(&manifest)?;
    let mut text = format_table(&["GROUP", "STATE", "MEMBERS", "TOLERATES", "FINGERPRINT"], rows.into_iter());
    text +=
        &format!("\nCopy {} to each host and run `stockade fleet apply` there", manifest.directory.display());
    if plans.iter().any(|(_, (_, state))| *state == "needs_approval") {
        text += ", after `stockade fleet approve`";
    }
    arguments.format.print_result(&json!({"groups": results}), text)
}
