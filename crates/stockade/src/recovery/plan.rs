//! `recovery plan`: verifies and merges the backups, and writes an unsigned plan.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use stockade_recovery::{
    Backup, OpenedBackup, PlanOptions, Recovery, RecoveryError, StatelessBackup, UnverifiedPart, create_plan,
    describe_losses, merge_with_stateless_backups, select_backup,
};
use stockade_types::{Change, EpochChain, HeightRanges, Member};

use super::report::describe_recovery;
use crate::{
    backup::{
        describe_damage, describe_lost_blocks, describe_retired_keys, fill_backup_directory,
        list_damaged_state, select_unverified_policy,
    },
    member::ChangeOptions,
    options::GroupOption,
    output::{OutputFormat, print_progress},
    parameters::check_changed_parameters,
};

#[derive(clap::Args)]
pub struct PlanArguments {
    #[command(flatten)]
    group: GroupOption,
    /// A backup; give one of every surviving disk, made after its replica stopped
    #[arg(long = "backup", value_name = "DIR", required = true, num_args = 1..)]
    backups: Vec<PathBuf>,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    /// Continue from backups that end before the group file's newest epoch
    #[arg(long)]
    discard_later_epochs: bool,
    /// What to do if no backup has the messages of a block above the newest snapshot, or a snapshot in place of
    /// pruned blocks [default: refuse if a snapshot has a service's state, and otherwise keep]
    #[arg(long, value_name = "ACTION")]
    damaged_blocks: Option<DamageAction>,
    /// Keep data that no signature verifies, and that a backup's member could have edited; use it only if you trust that member
    #[arg(long)]
    allow_unverified_state: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten, next_help_heading = "Changes in the new epoch")]
    changes: ChangeOptions,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum DamageAction {
    /// Keep the later blocks. Only a service that has already applied the damaged block can continue
    Keep,
    /// End the log below the damaged block, and lose every later message
    Discard,
}

/// Returns the backups from which a log can be continued, and those that can only add blocks to them.
fn open_backups(
    directories: &[PathBuf],
    epochs: &EpochChain,
) -> anyhow::Result<(Vec<Backup>, Vec<StatelessBackup>)> {
    let (mut backups, mut stateless_backups) = (Vec::new(), Vec::new());
    let mut canonical_paths = BTreeSet::new();
    for directory in directories {
        // Each backup counts as another member's when it confirms a snapshot.
        if !canonical_paths.insert(fs::canonicalize(directory).unwrap_or_else(|_| directory.clone())) {
            continue;
        }
        print_progress(format_args!("Verifying backup {}", directory.display()));
        match OpenedBackup::open(directory, epochs)
            .with_context(|| format!("--backup {}", directory.display()))?
        {
            OpenedBackup::Usable(backup) => {
                let report = backup.verify()?;
                let damage = describe_damage(&report).map(|damage| format!("; damaged: {damage}"));
                print_progress(format_args!(
                    "It holds blocks {}{}",
                    report.held_ranges,
                    damage.unwrap_or_default()
                ));
                backups.push(backup);
            }
            OpenedBackup::Stateless(backup) => {
                print_progress(format_args!("Used only to add blocks to another backup: {}", backup.cause));
                stateless_backups.push(backup);
            }
        }
    }
    Ok((backups, stateless_backups))
}

/// Returns the copy that replaces `backup`, if `action` discards a damaged block.
fn apply_damage_action(
    backup: &Backup,
    action: Option<DamageAction>,
    output_directory: &Path,
) -> Result<Option<Backup>, RecoveryError> {
    match (action, backup.find_unappliable_height()?) {
        (None, _) => backup.check_service_replay().map(|()| None),
        (Some(DamageAction::Discard), Some(height)) => {
            backup.copy_blocks_below(height, output_directory).map(Some)
        }
        _ => Ok(None),
    }
}

fn create_changes(options: ChangeOptions, epochs: &EpochChain) -> anyhow::Result<Vec<Change>> {
    let changes = options.into_changes(&epochs.get_newest().epoch)?;
    let has_learner = changes.iter().any(|change| matches!(change, Change::AddLearner { .. }));
    ensure!(
        !has_learner,
        "--add-learner needs a running group; use --add, or add the learner after the recovery"
    );
    Ok(changes)
}

/// Returns the heights that are intact in an input and that the recovery lacks, by the input's directory.
fn list_omissions(
    backups: &[Backup],
    stateless_backups: &[StatelessBackup],
    kept: &Backup,
    kept_height: u64,
) -> Result<BTreeMap<String, HeightRanges>, RecoveryError> {
    let usable =
        backups.iter().map(|backup| (backup.get_directory(), backup.list_omitted_heights(kept, kept_height)));
    let stateless = stateless_backups
        .iter()
        .map(|backup| (backup.get_directory(), backup.list_omitted_heights(kept, kept_height)));
    let mut omissions = BTreeMap::new();
    for (directory, heights) in usable.chain(stateless) {
        omissions.insert(directory.display().to_string(), heights?);
    }
    omissions.retain(|_, heights| !heights.is_empty());
    Ok(omissions)
}

/// Returns one phrase for each part that is damaged or uncertified in the inputs, and that `recovery` from `kept` lacks.
/// `action` accepts the loss of blocks and snapshots.
fn list_losses(
    backups: &[Backup],
    stateless_backups: &[StatelessBackup],
    (recovery, kept): (&Recovery, &Backup),
    action: Option<DamageAction>,
) -> Result<Vec<String>, RecoveryError> {
    let kept_report = kept.verify()?;
    let mut heights = HeightRanges::default();
    let mut lost_results = kept_report.contents.lost_results.clone();
    for backup in backups.iter().chain([kept]) {
        let report = backup.verify()?;
        heights.extend(report.list_unusable_heights().iter_ranges());
        lost_results.add_loss(&stockade_results::ResultLoss {
            root_files: BTreeSet::new(),
            ..report.contents.lost_results
        });
    }
    stateless_backups.iter().for_each(|backup| heights.extend(backup.list_damaged_heights().iter_ranges()));
    lost_results.remove_held_results(&kept_report.contents.result_indexes);
    let report = recovery.build_report();
    heights
        .remove_range(report.certified_height + 1..=report.kept_height + report.uncertain_block_count as u64);
    let blocks = describe_lost_blocks(&heights.compute_difference(&kept_report.verified_ranges));
    let unaccepted = blocks.into_iter().chain(list_damaged_state(&kept_report)).filter(|_| action.is_none());
    Ok(unaccepted.chain(describe_losses(&lost_results, &kept_report.contents.missing_files)).collect())
}

/// Returns the options that give each member of the proposed epoch its key of the newest epoch of `known_epochs`, if a discarded
/// epoch has retired its proposed one.
fn format_rekey_options(recovery: &Recovery, known_epochs: &EpochChain) -> String {
    let known = &known_epochs.get_newest().epoch;
    let proposed = recovery.get_proposed_epoch().filter(|proposed| proposed.number <= known.number);
    let format_option = |member: &Member| {
        let current_key = known.get_member(member.replica)?.public_key;
        (current_key != member.public_key && known_epochs.has_member_key(member.replica, member.public_key))
            .then(|| format!("--rekey {},{current_key}", member.replica))
    };
    Vec::from_iter(proposed.iter().flat_map(|epoch| &epoch.members).filter_map(format_option)).join(" ")
}

fn describe_plan(
    recovery: &Recovery,
    known_epochs: &EpochChain,
    backup: &Backup,
    omissions: &BTreeMap<String, HeightRanges>,
) -> anyhow::Result<(Value, String)> {
    let (report, backup_report, directory) =
        (recovery.build_report(), backup.verify()?, backup.get_directory());
    let mut lines = vec![
        format!("Every member needs the plan and backup {}", directory.display()),
        format!("Verified in that backup: the blocks at heights {}", backup_report.verified_ranges),
    ];
    lines.extend(describe_damage(&backup_report).map(|damage| {
        format!("Damaged in that backup, and repaired only if a surviving disk has them: {damage}")
    }));
    lines.extend(describe_retired_keys(&backup_report).map(|cause| format!("That backup {cause}")));
    lines.extend(backup.find_unappliable_height()?.map(|height| {
        format!("No service can apply block {height}. If the group has one that needs it, plan again with --damaged-blocks discard")
    }));
    lines.extend(backup_report.retired_key_snapshot_heights.iter().map(|height| {
        format!("The snapshot at height {height} has signatures that need retired keys, and is kept only in place of missing blocks")
    }));
    for (directory, heights) in omissions {
        lines.push(format!(
            "Omitted: {} blocks that are intact in backup {directory}, at heights {heights}; keep that backup",
            heights.count_heights()
        ));
        lines.extend((heights.get_last_height() > Some(report.kept_height)).then(|| {
            format!(
                "Those above height {} follow damage that no backup repairs, or precede no certificate. If `sign` \
                 refuses their data directory, move it away",
                report.kept_height
            )
        }));
    }
    let rekey_options = format_rekey_options(recovery, known_epochs);
    lines.extend((!rekey_options.is_empty()).then(|| {
        format!(
            "Retired keys: the new epoch has keys that the discarded epochs replaced. To keep the current ones, plan again with \
             {rekey_options}; those members sign with their former keys, if a quorum needs them, and apply with the current ones"
        )
    }));
    lines.push(describe_recovery(recovery, &report));
    let mut result = json!(report);
    result["rekey_options"] = rekey_options.into();
    let counts = omissions.iter().map(|(directory, heights)| (directory, heights.count_heights()));
    result["omitted_block_counts"] = json!(BTreeMap::from_iter(counts));
    result["omitted_ranges"] = json!(omissions);
    result["keeps_unconfirmed_snapshot"] =
        report.unverified_parts.iter().any(|part| matches!(part, UnverifiedPart::Snapshot { .. })).into();
    (result["backup"], result["backup_report"]) = (json!(directory.to_string_lossy()), json!(backup_report));
    Ok((result, lines.join("\n")))
}

/// Writes the plan, and the merged and the truncated backup if it needs them. Returns the command's result, and [`list_losses`].
fn write_plan(
    arguments: PlanArguments,
    merged_directory: &Path,
    truncated_directory: &Path,
) -> anyhow::Result<((Value, String), Vec<String>)> {
    let epochs = arguments.group.read_epochs()?;
    let (mut backups, stateless_backups) = open_backups(&arguments.backups, &epochs)?;
    let member_count = backups.len();
    backups.extend(merge_with_stateless_backups(&backups, &stateless_backups, &epochs, merged_directory)?);
    let selected = select_backup(&backups)?;
    if arguments.damaged_blocks != Some(DamageAction::Keep) {
        selected.check_service_snapshot(&backups)?;
    }
    let truncated = apply_damage_action(selected, arguments.damaged_blocks, truncated_directory)?;
    let options = PlanOptions {
        known_epochs: &epochs,
        discards_later_epochs: arguments.discard_later_epochs,
        unverified_policy: select_unverified_policy(arguments.allow_unverified_state),
        member_backups: &backups[..member_count],
        timestamp_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
    };
    let candidates = truncated.as_ref().map_or(&backups[..], std::slice::from_ref);
    let (plan, backup) =
        create_plan(candidates, options, |epochs| create_changes(arguments.changes, epochs))?;
    let recovery = Recovery::resume(backup, plan)?;
    if let Some(next) = recovery.get_proposed_epoch() {
        check_changed_parameters(&recovery.get_epochs().get_newest().epoch.parameters, &next.parameters)?;
    }
    let kept_height = recovery.build_report().kept_height;
    let omissions = list_omissions(options.member_backups, &stateless_backups, backup, kept_height)?;
    let description = describe_plan(&recovery, &epochs, backup, &omissions)?;
    let losses = list_losses(
        options.member_backups,
        &stateless_backups,
        (&recovery, backup),
        arguments.damaged_blocks,
    )?;
    recovery.get_plan().write_to(&arguments.plan)?;
    Ok((description, losses))
}

pub fn run_plan(arguments: PlanArguments) -> anyhow::Result<()> {
    let (path, format) = (arguments.plan.clone(), arguments.format);
    ensure!(!path.exists(), "--plan {} already exists, and is not overwritten", path.display());
    let [merged, truncated] = ["backup", "truncated"].map(|extension| path.with_added_extension(extension));
    let ((result, text), losses) = fill_backup_directory(&merged, || {
        fill_backup_directory(&truncated, || write_plan(arguments, &merged, &truncated))
    })?;
    format.print_result(&result, text)?;
    ensure!(
        losses.is_empty(),
        "the backups are damaged or incomplete, and the recovery lacks {}. --plan {} is written and recovers the rest; sign it only if no \
         other copy or backup has what it lacks",
        losses.join(", "),
        path.display()
    );
    Ok(())
}
