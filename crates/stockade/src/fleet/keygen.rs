//! `fleet keygen`: a host's keys and ports.
//!
//! Invariant: an existing key is never replaced, and an instance keeps its port, so the command can be repeated. A
//! published key gives way only to a member's key or on request, because `fleet approve` would then remove its member.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_node::{generate_seed, read_key_file, write_key_file};
use stockade_types::{GroupFile, SecretKey};

use super::{
    HostOptions,
    certificates::read_or_generate_key,
    manifest::{HostFile, Instance, InstanceEntry, Manifest},
    state_directory::{StateDirectory, UNUSED_KEY_MARKER},
    tls_files::TLS_KEY_FILE,
};
use crate::{files::update_file, output::OutputFormat};

/// Generate this host's missing keys, and write their public parts and ports to hosts/HOST.toml
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade fleet keygen --manifest fleet/fleet.toml --host host0")]
pub struct KeygenArguments {
    #[command(flatten)]
    host: HostOptions,
    /// Publish new keys in place of lost ones; `fleet approve` then replaces this host's members
    #[arg(long)]
    replace_keys: bool,
    #[command(flatten)]
    format: OutputFormat,
}

/// Returns whether `instance` has its `published` key, or one that its group has adopted.
fn has_current_key(
    manifest: &Manifest,
    state: &StateDirectory,
    instance: &Instance,
    published: &InstanceEntry,
) -> anyhow::Result<bool> {
    let key_path = state.get_instance_path(instance).join("replica.key");
    if !key_path.try_exists()? {
        return Ok(false);
    }
    let public_key = read_key_file(&key_path)?.get_public_key();
    let is_member = |path: &PathBuf| {
        GroupFile::read_from(path).is_ok_and(|file| {
            file.epochs.get_newest().epoch.members.iter().any(|member| member.public_key == public_key)
        })
    };
    let group_paths = [manifest.get_group_path(instance.group_name), key_path.with_file_name("group.toml")];
    Ok(public_key == published.public_key || group_paths.iter().any(is_member))
}

pub fn run_keygen(arguments: KeygenArguments) -> anyhow::Result<()> {
    let (manifest, host_name) =
        (Manifest::read_from(&arguments.host.manifest.manifest)?, &arguments.host.host);
    let (state, host_path) = (StateDirectory::open(&manifest, host_name)?, manifest.get_host_path(host_name));
    let mut entries = match host_path.try_exists()? {
        true => manifest.read_host_file(host_name)?.instances,
        false => BTreeMap::new(),
    };
    let instances = manifest.list_instances(host_name)?;
    for instance in instances.iter().filter(|_| !arguments.replace_keys) {
        let Some(published) = entries.get(&instance.name) else { continue };
        ensure!(
            has_current_key(&manifest, &state, instance, published)?,
            "hosts/{host_name}.toml publishes a key for {} that {} does not hold. Check --host and the mounts, restore \
             replica.key, or after a rotation run `stockade group update`. If the key is lost, pass --replace-keys",
            instance.name,
            state.get_instance_path(instance).display()
        );
    }
    let is_follower_port =
        |port| manifest.list_followers(host_name).any(|(_, follower)| follower.port.get() == port);
    let mut generated = Vec::new();
    for instance in instances {
        let directory = state.get_instance_path(&instance);
        let key_path = directory.join("replica.key");
        if !key_path.try_exists()? {
            state.create_subdirectory(&directory)?;
            let key = SecretKey::from_seed(generate_seed());
            state.create_unused_key_marker(&directory.join(UNUSED_KEY_MARKER), key.get_public_key())?;
            write_key_file(&key_path, &key)?;
            generated.push(instance.name.clone());
        }
        state.assign_owner(&key_path)?;
        let find_free_port = || {
            (manifest.base_port.get()..=u16::MAX)
                .find(|&port| entries.values().all(|entry| entry.port != port) && !is_follower_port(port))
        };
        let port = (entries.get(&instance.name).map(|entry| entry.port).or_else(find_free_port))
            .with_context(|| format!("no port from base_port {} on is left", manifest.base_port))?;
        entries.insert(
            instance.name,
            InstanceEntry { public_key: read_key_file(&key_path)?.get_public_key(), port },
        );
    }
    state.create_subdirectory(&state.get_tls_path())?;
    let tls_key_path = state.get_tls_path().join(TLS_KEY_FILE);
    let tls_key = read_or_generate_key(&tls_key_path)?;
    state.assign_owner(&tls_key_path)?;

    let host_file = HostFile::new(tls_key.public_key_raw().into(), entries);
    let comment = "# Written by `stockade fleet keygen`. It holds no secret.";
    update_file(&host_path, &format!("{comment}\n{}", toml::to_string(&host_file)?))?;
    let (state_path, host_path) = (state.path.display(), host_path.display());
    arguments.format.print_result(
        &json!({"host_file": host_path.to_string(), "generated": generated, "instances": host_file.instances}),
        format_args!("Generated {} replica keys in {state_path}\n`stockade fleet create` needs {host_path}", generated.len()),
    )
}
