//! `group update`: adds the group's newer epochs to a group file.
//!
//! Invariant: the file is replaced atomically, and only by a verified extension of its own chain.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_client::Client;
use stockade_types::GroupFile;

use crate::{
    client::{TlsOptions, query_groups},
    files::replace_file,
    options::GroupsOption,
    output::OutputFormat,
};

/// Fetch newer epochs from the members, verify them and add them to the group files
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade group update --group groups/*.toml")]
pub struct GroupUpdateArguments {
    #[command(flatten)]
    groups: GroupsOption,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

/// `client` was created from the file at `path`. Returns the number of the file's previous newest epoch.
pub async fn update_group_file(path: &Path, client: &Client) -> anyhow::Result<u64> {
    let previous_epoch = client.get_epochs().get_newest().epoch.number;
    let epochs = client.refresh_epochs().await?;
    if epochs.get_newest().epoch.number > previous_epoch {
        let path = fs::canonicalize(path)?;
        replace_file(&path, fs::metadata(&path)?.permissions().mode(), &GroupFile { epochs }.to_toml())?;
    }
    Ok(previous_epoch)
}

pub async fn run_group_update(arguments: GroupUpdateArguments) -> anyhow::Result<()> {
    let format = arguments.format;
    let update_group = |path: PathBuf, client: Client| async move {
        let previous_epoch =
            update_group_file(&path, &client).await.with_context(|| format!("--group {}", path.display()))?;
        let (newest, path) = (client.get_epochs().get_newest().clone(), path.display());
        let (epoch, member_count) = (newest.epoch.number, newest.members.len());
        let result = json!({
            "group_file": path.to_string(), "previous_epoch": previous_epoch, "epoch": epoch,
            "thresholds": newest.thresholds, "members": newest.epoch.members,
        });
        let text = format!(
            "{path} had epoch {previous_epoch} and now has epoch {epoch}, with {member_count} members"
        );
        format.print_result(&result, text)
    };
    let results =
        query_groups(&arguments.groups.groups, &arguments.tls.to_client_config()?, update_group).await?;
    let errors: Vec<_> =
        results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}
