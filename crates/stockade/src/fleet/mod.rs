//! `fleet`: sets up and changes many groups on many hosts from one manifest.
//!
//! Invariant: the manifest's directory holds no private key, so it can be copied to every host or kept in version
//! control. A host's keys are in its state directory, and the authorities' keys are in `--authority-directory`.

mod apply;
mod approve;
mod certificates;
mod changes;
mod create;
mod followers;
mod keygen;
mod limits;
mod manifest;
mod state_directory;
mod tls_files;
mod unit_syntax;
mod units;

use std::path::PathBuf;

use crate::client::block_on;

/// Set up and change many groups from one manifest
#[derive(clap::Args)]
#[command(after_help = "Example:
  stockade fleet keygen --manifest fleet/fleet.toml --host host0                   # on each host
  stockade fleet create --manifest fleet/fleet.toml --authority-directory private  # once
  stockade fleet apply --manifest fleet/fleet.toml --host host0 --start            # on each host")]
pub struct FleetArguments {
    #[command(subcommand)]
    command: FleetCommand,
}

#[derive(clap::Subcommand)]
enum FleetCommand {
    Keygen(keygen::KeygenArguments),
    Create(create::CreateArguments),
    Apply(apply::ApplyArguments),
    Approve(approve::ApproveArguments),
    IssueClient(certificates::IssueClientArguments),
}

#[derive(clap::Args)]
struct ManifestOption {
    /// The fleet's manifest; the public files are in its directory
    #[arg(long, value_name = "FILE", env = "STOCKADE_MANIFEST")]
    manifest: PathBuf,
}

#[derive(clap::Args)]
struct HostOptions {
    #[command(flatten)]
    manifest: ManifestOption,
    /// This host's name in the manifest
    #[arg(long, value_name = "NAME", env = "STOCKADE_HOST")]
    host: String,
}

pub fn run_fleet(arguments: FleetArguments) -> anyhow::Result<()> {
    match arguments.command {
        FleetCommand::Keygen(arguments) => keygen::run_keygen(arguments),
        FleetCommand::Create(arguments) => create::run_create(arguments),
        FleetCommand::Apply(arguments) => block_on(apply::run_apply(arguments)),
        FleetCommand::Approve(arguments) => block_on(approve::run_approve(arguments)),
        FleetCommand::IssueClient(arguments) => certificates::run_issue_client(arguments),
    }
}
