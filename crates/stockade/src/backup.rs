//! `backup create`, `backup verify` and `backup restore`.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_node::{NodeConfig, read_key_file};
use stockade_recovery::{
    Backup, BackupReport, LocalMember, create_backup, restore_backup, restore_trusted_backup,
};
use stockade_types::{EpochChain, GroupFile, PublicKey};

use crate::{files::lock_output_directory, options::GroupOption, output::OutputFormat};

const CREATE_EXAMPLE: &str =
    "Example:\n  stockade backup create --config config.toml --output-directory backup-1";

/// Back up a replica's log, verify a backup, or restore one
#[derive(clap::Args)]
#[command(after_help = CREATE_EXAMPLE)]
pub struct BackupArguments {
    #[command(subcommand)]
    command: BackupCommand,
}

#[derive(clap::Subcommand)]
enum BackupCommand {
    /// Copy the log and the snapshots of a running or stopped replica, and verify the copy
    #[command(after_help = CREATE_EXAMPLE)]
    Create {
        /// The replica's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// A new or empty directory
        #[arg(long, value_name = "DIR")]
        output_directory: PathBuf,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Verify every block, certificate and snapshot of a backup offline
    #[command(after_help = "Example:\n  stockade backup verify --group group.toml --backup backup-1")]
    Verify {
        #[command(flatten)]
        group: GroupOption,
        /// The backup's directory
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Fill an empty data directory from any member's backup; the replica then catches up and rejoins
    #[command(after_help = "Example:\n  stockade backup restore --config config.toml --backup backup-1")]
    Restore {
        /// The configuration file of the replica to restore
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The backup's directory
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// Accept a pruned backup although the replica has no snapshots.retention_s
        #[arg(long)]
        allow_pruned: bool,
        /// Accept a checkpoint that cannot be verified; use it only for a trusted member's backup
        #[arg(long)]
        allow_unverified_state: bool,
        #[command(flatten)]
        format: OutputFormat,
    },
}

fn read_config_and_epochs(config_path: &Path) -> anyhow::Result<(NodeConfig, EpochChain)> {
    let config = NodeConfig::read_from(config_path)?;
    let epochs = GroupFile::read_from(&config.group_file)?.epochs;
    let (path, actual, expected) = (config.group_file.display(), epochs.get_group_id(), config.group_id);
    ensure!(
        actual == expected,
        "group file {path} has group_id {actual}, but the configuration has {expected}"
    );
    Ok((config, epochs))
}

/// The group file need not list the key, which a recovery can introduce.
pub fn load_member(config_path: &Path) -> anyhow::Result<(NodeConfig, LocalMember)> {
    let (config, known_epochs) = read_config_and_epochs(config_path)?;
    let key = read_key_file(&config.key_file)?;
    let storage = config.to_storage_config(key.get_public_key());
    let clock_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let retention_s = config.snapshots.retention_s;
    let has_service = config.service.socket_path.is_some().then_some(true);
    let member = LocalMember {
        replica: config.replica,
        key,
        storage,
        retention_s,
        has_service,
        known_epochs,
        clock_ms,
    };
    Ok((config, member))
}

/// Runs `create` with `directory` locked. If it fails, deletes what it has added to the directory.
pub fn fill_backup_directory<T>(
    directory: &Path,
    create: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let _lock = lock_output_directory(directory, 0o700)?;
    let list_paths =
        || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
    let earlier_paths = list_paths().with_context(|| format!("cannot list {}", directory.display()))?;
    create().inspect_err(|_| {
        for path in list_paths().into_iter().flatten().filter(|path| !earlier_paths.contains(path)) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).ok();
        }
    })
}

pub fn open_backup(directory: &Path, epochs: &EpochChain) -> anyhow::Result<Backup> {
    Backup::open(directory, epochs).with_context(|| format!("--backup {}", directory.display()))
}

pub fn format_time(timestamp_ms: u64) -> String {
    time::UtcDateTime::from_unix_timestamp((timestamp_ms / 1_000) as i64)
        .map_or(format!("{timestamp_ms} ms"), |time| {
            format!("{} {:02}:{:02}:{:02} UTC", time.date(), time.hour(), time.minute(), time.second())
        })
}

/// Returns `None` for an intact backup.
pub fn describe_damage(report: &BackupReport) -> Option<String> {
    let ranges = report
        .damaged_heights
        .iter()
        .map(|heights| format!("blocks {} to {}", heights.start(), heights.end()));
    let snapshots =
        report.damaged_snapshot_heights.iter().map(|height| format!("the snapshot at height {height}"));
    let rebuilt = report
        .rebuilt_heights
        .iter()
        .map(|height| format!("the record of block {height} (a restore rebuilds it)"));
    let missing = report.lacks_snapshot.then(|| {
        format!(
            "the service's state (no intact, certified snapshot covers the pruned blocks below height {})",
            report.first_height
        )
    });
    let start = report.is_start_unread.then(|| {
        format!("any blocks below height {} (that part of its source was unreadable)", report.first_height)
    });
    let end = report.is_end_unread.then(|| {
        format!(
            "any blocks and votes above height {} (that part of its source was unreadable)",
            report.certified_height
        )
    });
    let certificates = (report.unsyncable_block_count > 0).then(|| {
        format!("the certificates of {} blocks (no replica can sync them)", report.unsyncable_block_count)
    });
    Some(
        ranges
            .chain(certificates)
            .chain(start)
            .chain(end)
            .chain(rebuilt)
            .chain(snapshots)
            .chain(missing)
            .collect::<Vec<_>>()
            .join(", "),
    )
    .filter(|text| !text.is_empty())
}

/// Prints the report, and fails if the backup is damaged or no replay yields its state.
fn verify_backup(directory: &Path, epochs: &EpochChain, format: OutputFormat) -> anyhow::Result<()> {
    let report = open_backup(directory, epochs)?.verify()?;
    let mut text = format!(
        "Backup {} holds {} messages from index {}, in blocks {} to {}, and {} snapshots. It ends in epoch {} at {}",
        directory.display(),
        report.end_index - report.first_index,
        report.first_index,
        report.first_height,
        report.certified_height,
        report.snapshot_heights.len(),
        report.epoch,
        format_time(report.timestamp_ms),
    );
    if report.is_state_replayed && !report.is_state_verified {
        text += "\nUnverified: its checkpoint, because an earlier release took its snapshots without signatures; \
                 `restore` needs --allow-unverified-state";
    }
    format.print_result(&report, text)?;
    let damage = describe_damage(&report).map(|damage| format!("is usable except for damage to {damage}"));
    let unverified = (!report.is_state_replayed).then(|| {
        "has a checkpoint that no replay verifies, so `restore` needs --allow-unverified-state".to_owned()
    });
    let failures = Vec::from_iter(damage.into_iter().chain(unverified));
    ensure!(failures.is_empty(), "backup {} {}", directory.display(), failures.join("; it "));
    Ok(())
}

pub fn run_backup(arguments: BackupArguments) -> anyhow::Result<()> {
    match arguments.command {
        BackupCommand::Create { config, output_directory, format } => {
            // A backup needs no key, and is bound to none.
            let (config, epochs) = read_config_and_epochs(&config)?;
            let source = config.to_storage_config(PublicKey([0; 32]));
            fill_backup_directory(&output_directory, || Ok(create_backup(&source, &output_directory)?))?;
            verify_backup(&output_directory, &epochs, format)
        }
        BackupCommand::Verify { group, backup, format } => {
            verify_backup(&backup, &group.read_epochs()?, format)
        }
        BackupCommand::Restore { config, backup, allow_pruned, allow_unverified_state, format } => {
            let (_, member) = load_member(&config)?;
            let backup = open_backup(&backup, &member.known_epochs)?;
            let report = backup.verify()?;
            let (first_height, height) = (report.first_height, report.certified_height);
            // An empty replica fetches the history from one holder, but those below a stored log then stay unconfirmed.
            ensure!(
                first_height == 1 || member.retention_s.is_some() || allow_pruned,
                "the backup starts at height {first_height}, but the replica has no snapshots.retention_s and must keep \
                 every block; it would be ready before it has the earlier ones. Restore a complete backup, or \
                 start the replica on an empty directory while a member with the complete history runs. \
                 --allow-pruned accepts the gap"
            );
            let import_backup = if allow_unverified_state { restore_trusted_backup } else { restore_backup };
            import_backup(&backup, &member.storage)?;
            let directory = &member.storage.directory;
            format.print_result(
                &json!({"data_directory": directory, "height": height}),
                format_args!("Restored {} up to height {height}; start the replica", directory.display()),
            )
        }
    }
}
