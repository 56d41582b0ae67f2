//! `backup create`, `backup verify` and `backup restore`.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_node::{FollowerSettings, NodeConfig, mark_service_unchecked, read_key_file};
use stockade_recovery::{
    Backup, BackupReport, LocalMember, OpenedBackup, RestoreReport, ResultReport, UnverifiedPolicy,
    create_backup, create_follower_backup, describe_losses, list_unreadable_heights, mark_backup_complete,
    mark_backup_incomplete, read_held_ranges, restore_stateless_backup, restore_with_policy,
};
use stockade_storage::StorageConfig;
use stockade_types::{EpochChain, GroupFile, HeightRanges, PublicKey};

use crate::{
    files::lock_output_directory,
    options::GroupOption,
    output::{OutputFormat, print_progress},
};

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
    /// Copy the log and the snapshots of a running or stopped replica or follower, and verify the copy
    #[command(after_help = CREATE_EXAMPLE)]
    Create {
        /// The replica's configuration file
        #[arg(long, value_name = "FILE", required_unless_present = "data_directory")]
        config: Option<PathBuf>,
        /// A follower's data directory, instead of --config
        #[arg(long, value_name = "DIR", conflicts_with = "config", requires = "group")]
        data_directory: Option<PathBuf>,
        /// The group file, for --data-directory
        #[arg(long, value_name = "FILE", env = "STOCKADE_GROUP")]
        group: Option<PathBuf>,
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
    /// Fill an empty data directory from any backup, or add the backup's blocks to the gaps and the damage of a stopped replica's or follower's log
    #[command(after_help = "Example:\n  stockade backup restore --config config.toml --backup backup-1")]
    Restore {
        /// The configuration file of the replica to restore, or with --data-directory the follower's settings
        #[arg(long, value_name = "FILE", required_unless_present = "data_directory")]
        config: Option<PathBuf>,
        /// The data directory of the follower to restore
        #[arg(long, value_name = "DIR", requires = "group")]
        data_directory: Option<PathBuf>,
        /// The group file, for --data-directory
        #[arg(long, value_name = "FILE", env = "STOCKADE_GROUP")]
        group: Option<PathBuf>,
        /// The backup's directory
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// Fill an empty directory from a backup that lacks earlier blocks, although the replica has no snapshots.retention_s
        #[arg(long)]
        allow_pruned: bool,
        /// Accept a checkpoint, blocks and results that cannot be verified; use it only for a trusted member's backup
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

/// Runs `create` with `directory` locked. If it fails, deletes what it has added to the directory. If it is killed, the
/// next call does.
pub fn fill_backup_directory<T>(
    directory: &Path,
    create: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let _lock = lock_output_directory(directory, 0o700)?;
    let is_marked = mark_backup_incomplete(directory)?;
    let list_paths =
        || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
    let earlier_paths = list_paths().with_context(|| format!("cannot list {}", directory.display()))?;
    let result = create().inspect_err(|_| {
        for path in list_paths().into_iter().flatten().filter(|path| !earlier_paths.contains(path)) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).ok();
        }
    });
    if is_marked {
        mark_backup_complete(directory)?;
    }
    result
}

pub fn open_backup(directory: &Path, epochs: &EpochChain) -> anyhow::Result<Backup> {
    Backup::open(directory, epochs).with_context(|| format!("--backup {}", directory.display()))
}

pub fn select_unverified_policy(allow_unverified_state: bool) -> UnverifiedPolicy {
    if allow_unverified_state { UnverifiedPolicy::Allow } else { UnverifiedPolicy::Refuse }
}

pub fn format_time(timestamp_ms: u64) -> String {
    time::UtcDateTime::from_unix_timestamp((timestamp_ms / 1_000) as i64)
        .map_or(format!("{timestamp_ms} ms"), |time| {
            format!("{} {:02}:{:02}:{:02} UTC", time.date(), time.hour(), time.minute(), time.second())
        })
}

/// Returns one phrase for each damaged part of a backup, other than its blocks and its results.
pub fn list_damaged_state(report: &BackupReport) -> Vec<String> {
    let snapshots =
        report.damaged_snapshot_heights.iter().map(|height| format!("the snapshot at height {height}"));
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
        format!("the certificates of {} blocks (no replica can fetch them)", report.unsyncable_block_count)
    });
    certificates.into_iter().chain(start).chain(end).chain(snapshots).chain(missing).collect()
}

pub fn describe_lost_blocks(heights: &HeightRanges) -> Option<String> {
    (!heights.is_empty()).then(|| format!("an intact, certified copy of the blocks {heights}"))
}

/// Returns `None` for an intact backup.
pub fn describe_damage(report: &BackupReport) -> Option<String> {
    let ranges = report
        .damaged_heights
        .iter()
        .map(|heights| format!("blocks {} to {}", heights.start(), heights.end()));
    let rebuilt = report
        .rebuilt_heights
        .iter()
        .map(|height| format!("the record of block {height} (a restore rebuilds it)"));
    let block_count = report.contents.damaged_result_block_count;
    Some(
        ranges
            .chain(rebuilt)
            .chain(list_damaged_state(report))
            .chain((block_count > 0).then(|| format!("the results of {block_count} blocks")))
            .chain(describe_losses(&report.contents.lost_results, &report.contents.missing_files))
            .collect::<Vec<_>>()
            .join(", "),
    )
    .filter(|text| !text.is_empty())
}

/// Returns `None` if the current keys can sign a recovery from the backup.
pub fn describe_retired_keys(report: &BackupReport) -> Option<String> {
    report.needs_retired_keys.then(|| {
        format!(
            "ends in epoch {}, of which fewer than a quorum's keys are still in use, so only retired keys can complete a \
             recovery from it",
            report.epoch
        )
    })
}

fn describe_content(directory: &Path, report: &BackupReport) -> String {
    if report.certified_height == 0 {
        return format!(
            "Backup {} holds no certified block, because its source had none yet",
            directory.display()
        );
    }
    let mut lines = vec![format!(
        "Backup {} holds {} messages from index {}, in blocks {} to {}, and {} snapshots. It ends in epoch {} at {}",
        directory.display(),
        report.end_index - report.first_index,
        report.first_index,
        report.first_height,
        report.certified_height,
        report.snapshot_heights.len(),
        report.epoch,
        format_time(report.timestamp_ms),
    )];
    let mut earlier_heights = report.verified_ranges.clone();
    earlier_heights.remove_range(report.first_height..=u64::MAX);
    lines.extend(
        (!earlier_heights.is_empty()).then(|| format!("Below a gap, it also holds blocks {earlier_heights}")),
    );
    lines.extend((!report.uncertified_ranges.is_empty()).then(|| {
        format!(
            "Uncertified: blocks {}, with {} messages. They are stored, but are used only together with a log that has \
             the next certificate",
            report.uncertified_ranges, report.uncertified_message_count
        )
    }));
    let contents = &report.contents;
    let (stored, proven) = (&contents.result_indexes.stored, &contents.result_indexes.proven);
    lines.extend((!stored.is_empty()).then(|| format!("It holds the results at indexes {stored}")));
    let unproven = stored.compute_difference(proven);
    lines.extend((!unproven.is_empty()).then(|| {
        format!("Unproven: the results at indexes {unproven}; `restore` copies them only with --allow-unverified-state")
    }));
    let suspended = &contents.suspended_result_indexes;
    lines.extend((!suspended.is_empty()).then(|| {
        format!(
            "Suspended: the results at indexes {suspended}, since its source's service may have been wrong there. A restore \
             or a recovery serves only those that a quorum has signed; back up another member too"
        )
    }));
    lines.extend(report.retired_key_snapshot_heights.iter().map(|height| {
        format!("Unverified: the snapshot at height {height}, whose signatures need retired keys; `restore` omits it")
    }));
    lines.extend((!contents.is_completeness_checked).then(|| {
        "Unchecked: an earlier release created it, so a missing file of its results or snapshots can go unnoticed".to_owned()
    }));
    lines.join("\n")
}

/// Returns one line for each cause for which a data directory lacks intact results of a backup.
pub fn describe_omitted_results(report: &ResultReport) -> Vec<String> {
    let omissions = &report.omitted_results;
    let causes = [
        (&omissions.unproven_indexes, "for which the backup has no proof"),
        (&omissions.retired_key_indexes, "whose proofs need retired keys"),
        (&omissions.unheld_indexes, "whose blocks this log lacks"),
    ];
    let causes = causes.into_iter().filter(|(indexes, _)| !indexes.is_empty());
    let roots = (!omissions.root_heights.is_empty()).then(|| {
        format!(
            "Omitted: the digests of the pruned results at heights {}, which neither a signature nor the log covers. Unless f + 1 members have \
             them, an archive's proofs of those results do not outlast a change of keys; add that archive's backup to the \
             plan, or run `backup restore --allow-unverified-state` on f + 1 members",
            omissions.root_heights
        )
    });
    causes
        .map(|(indexes, cause)| format!("Omitted: the results at indexes {indexes}, {cause}"))
        .chain(roots)
        .collect()
}

/// Prints the report, and fails if the backup is damaged, cannot prove one of its messages, no replay yields its state, or
/// the current keys cannot recover it.
fn verify_backup(directory: &Path, epochs: &EpochChain, format: OutputFormat) -> anyhow::Result<()> {
    let backup = open_backup(directory, epochs)?;
    let (report, unverified_parts) = (backup.verify()?, backup.list_unverified_restore_parts()?);
    let notes = unverified_parts
        .iter()
        .map(|part| format!("\nUnverified: {part}; `restore` needs --allow-unverified-state"));
    let mut result = json!(report);
    result["unverified_parts"] = json!(unverified_parts);
    format.print_result(&result, describe_content(directory, &report) + &String::from_iter(notes))?;
    let damage = describe_damage(&report).map(|damage| format!("is usable except for damage to {damage}"));
    let uncertified = (report.uncertified_message_count > 0).then(|| {
        format!(
            "has no certificate for the {} messages in blocks {}; keep it, and create another once the replica has caught up",
            report.uncertified_message_count, report.uncertified_ranges
        )
    });
    let unverified = (!report.is_state_replayed).then(|| {
        "has a checkpoint that no replay verifies, so `restore` needs --allow-unverified-state".to_owned()
    });
    let retired_keys = describe_retired_keys(&report).map(|cause| format!("{cause}; create a new backup"));
    let failures =
        Vec::from_iter(damage.into_iter().chain(uncertified).chain(unverified).chain(retired_keys));
    ensure!(failures.is_empty(), "backup {} {}", directory.display(), failures.join("; it "));
    Ok(())
}

/// A stopped replica or follower.
struct RestoreTarget {
    storage: StorageConfig,
    retention_s: Option<u64>,
    known_epochs: EpochChain,
    is_follower: bool,
}

/// `follower` is a data directory and a group file.
fn read_target(
    config_path: Option<&Path>,
    follower: Option<(PathBuf, PathBuf)>,
) -> anyhow::Result<RestoreTarget> {
    if let Some((data_directory, group_file)) = follower {
        let settings = config_path.map(FollowerSettings::read_from).transpose()?.unwrap_or_default();
        let known_epochs = GroupFile::read_from(&group_file)?.epochs;
        let storage = settings.to_storage_config(data_directory, known_epochs.get_group_id())?;
        return Ok(RestoreTarget {
            storage,
            retention_s: settings.snapshots.retention_s,
            known_epochs,
            is_follower: true,
        });
    }
    let config_path = config_path.context("--config or --data-directory is required")?;
    ensure!(
        FollowerSettings::read_from(config_path).is_err(),
        "--config {} has the settings of a follower; also pass its --data-directory and --group",
        config_path.display()
    );
    let LocalMember { storage, retention_s, known_epochs, .. } = load_member(config_path)?.1;
    Ok(RestoreTarget { storage, retention_s, known_epochs, is_follower: false })
}

/// Also returns the heights that the backup cannot supply, and its damaged state.
fn restore_target(
    target: &RestoreTarget,
    directory: &Path,
    allows_pruned: bool,
    policy: UnverifiedPolicy,
) -> anyhow::Result<(RestoreReport, HeightRanges, Vec<String>)> {
    let mark_new_log = |restored: &RestoreReport| match target.is_follower && restored.was_empty {
        true => mark_service_unchecked(&target.storage.directory),
        false => Ok(()),
    };
    let opened = OpenedBackup::open(directory, &target.known_epochs);
    let backup = match opened.with_context(|| format!("--backup {}", directory.display()))? {
        OpenedBackup::Usable(backup) => backup,
        OpenedBackup::Stateless(backup) => {
            let damaged_heights = backup.list_damaged_heights();
            let restored = restore_stateless_backup(backup, &target.storage, target.retention_s, policy)?;
            mark_new_log(&restored)?;
            return Ok((restored, damaged_heights, Vec::new()));
        }
    };
    let report = backup.verify()?;
    if let Some(damage) = describe_damage(&report) {
        print_progress(format_args!("Damaged in the backup: {damage}"));
    }
    let first_height = report.first_height;
    // An empty replica fetches the history from one holder, but those below a stored log then stay unconfirmed.
    ensure!(
        first_height == 1
            || target.retention_s.is_some()
            || allows_pruned
            || !read_held_ranges(&target.storage)?.is_empty(),
        "the backup starts at height {first_height}, or has a gap below it, but the replica has no snapshots.retention_s \
         and must keep every block; it would be ready before it has the earlier ones. Restore a complete backup, or \
         start the replica on an empty directory while a member with the complete history runs. \
         --allow-pruned accepts the gap"
    );
    let restored = restore_with_policy(&backup, &target.storage, target.retention_s, policy)?;
    mark_new_log(&restored)?;
    Ok((restored, report.list_unusable_heights(), list_damaged_state(&report)))
}

fn print_restore_report(
    directory: &Path,
    report: &RestoreReport,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let RestoreReport { added_ranges, held_ranges, omitted_ranges, .. } = report;
    let (path, height) = (directory.display(), held_ranges.get_last_height().unwrap_or(0));
    let mut text = match report.was_empty {
        true => {
            format!("Restored {path} up to height {height}, with blocks {held_ranges}; start the replica")
        }
        false => format!(
            "{path} already had a log, whose newest block and signing state are unchanged. Added or repaired blocks: \
             {added_ranges}. It holds blocks {held_ranges}"
        ),
    };
    if !omitted_ranges.is_empty() {
        text += &format!(
            "\nOmitted: blocks {omitted_ranges}, which are above height {height}, older than snapshots.retention_s or \
             without a proof; keep the backup"
        );
    }
    if report.results.result_block_count > 0 {
        text += &format!("\nCopied the results of {} blocks", report.results.result_block_count);
    }
    text.extend(describe_omitted_results(&report.results).iter().map(|line| format!("\n{line}")));
    let mut result = json!(report);
    (result["data_directory"], result["height"]) = (json!(directory), height.into());
    format.print_result(&result, text)
}

/// `follower` is a data directory and a group file.
fn read_source(
    config_path: Option<PathBuf>,
    follower: Option<(PathBuf, PathBuf)>,
) -> anyhow::Result<(StorageConfig, EpochChain)> {
    // A backup needs no key, and is bound to none.
    let public_key = PublicKey([0; 32]);
    if let Some((data_directory, group_file)) = follower {
        let epochs = GroupFile::read_from(&group_file)?.epochs;
        return Ok((StorageConfig::new(data_directory, epochs.get_group_id(), public_key), epochs));
    }
    let (config, epochs) =
        read_config_and_epochs(&config_path.context("--config or --data-directory is required")?)?;
    Ok((config.to_storage_config(public_key), epochs))
}

pub fn run_backup(arguments: BackupArguments) -> anyhow::Result<()> {
    match arguments.command {
        BackupCommand::Create { config, data_directory, group, output_directory, format } => {
            let create = if data_directory.is_some() { create_follower_backup } else { create_backup };
            let (source, epochs) = read_source(config, data_directory.zip(group))?;
            fill_backup_directory(&output_directory, || Ok(create(&source, &output_directory)?))?;
            verify_backup(&output_directory, &epochs, format)
        }
        BackupCommand::Verify { group, backup, format } => {
            verify_backup(&backup, &group.read_epochs()?, format)
        }
        BackupCommand::Restore {
            config,
            data_directory,
            group,
            backup,
            allow_pruned,
            allow_unverified_state,
            format,
        } => {
            let target = read_target(config.as_deref(), data_directory.zip(group))?;
            let policy = select_unverified_policy(allow_unverified_state);
            let (report, unusable_heights, damaged_state) =
                restore_target(&target, &backup, allow_pruned, policy)?;
            print_restore_report(&target.storage.directory, &report, format)?;
            let lost_heights = list_unreadable_heights(&target.storage, &unusable_heights)?;
            let mut losses = Vec::from_iter(describe_lost_blocks(&lost_heights));
            // A directory with a log keeps its own state.
            losses.extend(damaged_state.into_iter().filter(|_| report.was_empty));
            losses.extend(describe_losses(&report.results.lost_results, &report.missing_files));
            ensure!(
                losses.is_empty(),
                "backup {} lacks {}. The rest is restored, and the replica can start; repeat the restore with another \
                 copy or backup unless the members have what it lacks",
                backup.display(),
                losses.join(", ")
            );
            Ok(())
        }
    }
}
