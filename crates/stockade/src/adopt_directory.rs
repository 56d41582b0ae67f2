//! `replica adopt-directory`: lets a replica vote on a data directory that was moved by copying its files.

use std::path::PathBuf;

use serde_json::json;

use crate::{backup::load_member, output::OutputFormat};

/// Accept a stopped replica's data directory after a move to another disk or host
///
/// A replica that starts on a file copy rejoins, which needs a quorum without it, unless f + 2 members are copies.
/// After this command it votes with the copied signing state instead. Run it only if the copy was made after the
/// replica's last stop, and the original never starts again: on an older copy, the replica can contradict a vote and
/// be removed.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  mv /old-disk/payments /new-disk/\n  stockade replica adopt-directory --config /new-disk/payments/config.toml"
)]
pub struct AdoptDirectoryArguments {
    /// The replica's configuration file, whose data_directory is the copy
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

pub fn run_adopt_directory(arguments: AdoptDirectoryArguments) -> anyhow::Result<()> {
    let (_, member) = load_member(&arguments.config)?;
    let is_changed = stockade_storage::adopt_directory(&member.storage)?;
    let directory = member.storage.directory.display();
    let outcome = if is_changed { "is adopted" } else { "needs no adoption" };
    arguments.format.print_result(
        &json!({"data_directory": directory.to_string(), "is_changed": is_changed}),
        format_args!("Data directory {directory} {outcome}; start the replica"),
    )
}
