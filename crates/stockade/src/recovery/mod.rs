//! `recovery plan`, `sign`, `merge`, `show` and `apply`: restarts a group that has lost more than `f` disks.

mod apply;
mod plan;
mod report;
mod sign;

use std::path::PathBuf;

use anyhow::Context;
use stockade_recovery::{Backup, Plan, Recovery};
use stockade_types::EpochChain;

use self::plan::PlanArguments;
use crate::{client::TlsOptions, options::GroupOption, output::OutputFormat};

const EXAMPLE: &str = "Example, with every replica stopped:
  stockade recovery plan --group group.toml --backup backup-0 --backup backup-1 --plan recovery.plan
  stockade recovery sign --config config.toml --backup BACKUP --plan recovery.plan    # a quorum, twice
  stockade recovery apply --config config.toml --backup BACKUP --plan recovery.plan   # every member
BACKUP is the directory that `recovery plan` prints.";

/// Restart a group that has lost more than f disks, from backups and a quorum's keys
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct RecoveryArguments {
    #[command(subcommand)]
    command: RecoveryCommand,
}

#[derive(clap::Subcommand)]
enum RecoveryCommand {
    /// Verify the backups, merge their blocks, and write an unsigned plan
    #[command(after_help = EXAMPLE, mut_group("ChangeOptions", |group| group.required(false)))]
    Plan(Box<PlanArguments>),
    /// Print what a plan keeps and which signatures it needs
    #[command(
        after_help = "Example:\n  stockade recovery show --group group.toml --backup backup-0 --plan recovery.plan"
    )]
    Show {
        #[command(flatten)]
        group: GroupOption,
        #[command(flatten)]
        files: PlanFiles,
    },
    /// Add this member's signature to the plan's current round
    #[command(after_help = EXAMPLE)]
    Sign {
        /// The configuration file of the stopped replica whose key signs
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        files: PlanFiles,
        /// Sign although this member has signed the closing block of another plan, or a running member proves a
        /// complete one. That plan must have been destroyed
        #[arg(long)]
        force: bool,
        /// Do not ask the member with this api_address for a later recovery, because it is hostile and cannot be stopped
        #[arg(long, value_name = "ADDRESS")]
        ignore_address: Vec<String>,
        #[command(flatten)]
        tls: TlsOptions,
    },
    /// Add the signatures of copies that members signed in parallel
    #[command(
        after_help = "Example:\n  stockade recovery merge --group group.toml --backup backup-0 --plan recovery.plan copies/*"
    )]
    Merge {
        #[command(flatten)]
        group: GroupOption,
        #[command(flatten)]
        files: PlanFiles,
        /// Signed copies of the plan
        #[arg(value_name = "COPY", required = true)]
        copies: Vec<PathBuf>,
    },
    /// Write the recovered log to this member's data directory, and the new epoch to its group file
    #[command(after_help = EXAMPLE)]
    Apply {
        /// The configuration file of the stopped replica
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        files: PlanFiles,
        /// Whether this member embeds a service; needed only if the whole log exceeds its space and no snapshot has service state
        #[arg(long, value_name = "BOOL")]
        embedded_service: Option<bool>,
    },
}

#[derive(clap::Args)]
struct PlanFiles {
    /// The backup that `recovery plan` selected
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    /// The plan
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

impl PlanFiles {
    fn resume_recovery(&self, epochs: &EpochChain) -> anyhow::Result<(Backup, Recovery)> {
        let plan = Plan::read_from(&self.plan)?;
        let backup = Backup::open_for_plan(&self.backup, epochs, &plan)
            .with_context(|| format!("--backup {}", self.backup.display()))?;
        let recovery = Recovery::resume(&backup, plan)?;
        Ok((backup, recovery))
    }
}

pub fn run_recovery(arguments: RecoveryArguments) -> anyhow::Result<()> {
    match arguments.command {
        RecoveryCommand::Plan(arguments) => plan::run_plan(*arguments),
        RecoveryCommand::Show { group, files } => {
            report::print_recovery(&files.resume_recovery(&group.read_epochs()?)?.1, files.format)
        }
        RecoveryCommand::Sign { config, files, force, ignore_address, tls } => {
            sign::run_sign(&config, &files, force, &ignore_address, &tls)
        }
        RecoveryCommand::Merge { group, files, copies } => {
            sign::run_merge(&group.read_epochs()?, &files, &copies)
        }
        RecoveryCommand::Apply { config, files, embedded_service } => {
            apply::run_apply(&config, &files, embedded_service)
        }
    }
}
