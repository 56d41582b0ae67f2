//! `group update`: adds the group's newer epochs to a group file.
//!
//! Invariant: the file is replaced atomically, and only by a verified extension of its own chain.

use std::{fs, io::Write, path::Path};

use anyhow::Context;
use serde_json::json;
use stockade_types::GroupFile;

use crate::{client::ClientOptions, output::OutputFormat};

/// Fetch newer epochs from the members, verify them and add them to the group file
#[derive(clap::Args)]
#[command(after_help = "Example:\n  stockade group update --group group.toml")]
pub struct GroupUpdateArguments {
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    client: ClientOptions,
}

fn replace_file(path: &Path, text: &str) -> std::io::Result<()> {
    let path = fs::canonicalize(path)?;
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    file.write_all(text.as_bytes())?;
    file.as_file().set_permissions(fs::metadata(&path)?.permissions())?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    Ok(())
}

pub async fn run_group_update(arguments: GroupUpdateArguments) -> anyhow::Result<()> {
    let (client, path) = (arguments.client.create_client(|_| {})?, &arguments.client.group.group);
    let previous_epoch = client.get_epochs().get_newest().epoch.number;
    let epochs = client.refresh_epochs().await?;
    let newest = epochs.get_newest().clone();
    let (epoch, member_count) = (newest.epoch.number, newest.members.len());
    if epoch > previous_epoch {
        replace_file(path, &GroupFile { epochs }.to_toml())
            .with_context(|| format!("cannot replace --group {}", path.display()))?;
    }
    arguments.format.print_result(
        &json!({"previous_epoch": previous_epoch, "epoch": epoch, "thresholds": newest.thresholds, "members": newest.epoch.members}),
        format_args!("{} had epoch {previous_epoch} and now has epoch {epoch}, with {member_count} members", path.display()),
    )
}
