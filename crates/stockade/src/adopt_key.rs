//! `replica adopt-key`: lets a data directory continue under the member's new key.

use std::path::PathBuf;

use serde_json::json;
use stockade_recovery::adopt_key;

use crate::{backup::load_member, output::OutputFormat};

/// Bind a stopped replica's data directory to its new key, once the group has adopted that key
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  mv replica.key former.key && mv new.key replica.key\n  stockade replica adopt-key --config config.toml"
)]
pub struct AdoptKeyArguments {
    /// The replica's configuration file, whose key_file holds the new key
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

pub fn run_adopt_key(arguments: AdoptKeyArguments) -> anyhow::Result<()> {
    let (_, member) = load_member(&arguments.config)?;
    let is_changed = adopt_key(&member)?;
    let (directory, public_key) = (member.storage.directory.display(), member.key.get_public_key());
    let adverb = if is_changed { "now" } else { "already" };
    arguments.format.print_result(
        &json!({"public_key": public_key, "is_changed": is_changed}),
        format_args!(
            "Data directory {directory} {adverb} belongs to public key {public_key}; start the replica"
        ),
    )
}
