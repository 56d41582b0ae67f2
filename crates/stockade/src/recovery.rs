//! `recovery plan`, `sign`, `merge`, `show` and `apply`: restarts a group that has lost more than `f` disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, bail, ensure};
use serde_json::json;
use stockade_client::{Client, ClientConfig};
use stockade_node::{ABANDONED_FILE, generate_seed};
use stockade_recovery::{
    ApplyOutcome, Backup, OpenedBackup, Plan, Recovery, RecoveryError, RecoveryReport, Round, RoundKind,
    StatelessBackup, apply_plan, create_plan, merge_with_stateless_backups, select_backup, sign_plan,
};
use stockade_types::{Change, Digest, EpochChain, Membership, READ_LEASE_DURATION};
use tokio::{net::TcpStream, task::JoinSet};

use crate::{
    backup::{describe_damage, fill_backup_directory, format_time, load_member, open_backup},
    client::{TlsOptions, block_on},
    diagnosis::format_ids,
    group_update::store_recovered_epochs,
    member::{ChangeOptions, describe_change, format_replicas},
    options::GroupOption,
    output::{OutputFormat, print_progress},
    parameters::check_changed_parameters,
    resources::check_epoch_limits,
};

const EXAMPLE: &str = "Example, with every replica stopped:
  stockade recovery plan --group group.toml --backup backup-0 --backup backup-1 --plan recovery.plan
  stockade recovery sign --config config.toml --backup backup-0 --plan recovery.plan    # a quorum, twice
  stockade recovery apply --config config.toml --backup backup-0 --plan recovery.plan   # every member";

/// Restart a group that has lost more than f disks, from backups and a quorum's keys
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct RecoveryArguments {
    #[command(subcommand)]
    command: RecoveryCommand,
}

#[derive(clap::Subcommand)]
enum RecoveryCommand {
    /// Verify the backups, select or merge the most complete log, and write an unsigned plan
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
        options: PlanOptions,
    },
    /// Add this member's signature to the plan's current round
    #[command(after_help = EXAMPLE)]
    Sign {
        /// The configuration file of the stopped replica whose key signs
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        options: PlanOptions,
        /// Sign although this member has signed the closing block of another plan, or a running member proves a
        /// complete one. That plan must have been destroyed
        #[arg(long)]
        force: bool,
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
        options: PlanOptions,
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
        options: PlanOptions,
        /// Whether this member embeds a service; needed only if the whole log exceeds its space and no snapshot has service state
        #[arg(long, value_name = "BOOL")]
        embedded_service: Option<bool>,
    },
}

#[derive(clap::Args)]
struct PlanArguments {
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

#[derive(clap::Args)]
struct PlanOptions {
    /// The backup that `recovery plan` selected
    #[arg(long, value_name = "DIR")]
    backup: PathBuf,
    /// The plan
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

impl PlanOptions {
    fn resume_recovery(&self, epochs: &EpochChain) -> anyhow::Result<(Backup, Recovery)> {
        let backup = open_backup(&self.backup, epochs)?;
        let recovery = Recovery::resume(&backup, Plan::read_from(&self.plan)?)?;
        Ok((backup, recovery))
    }
}

fn describe_loss(report: &RecoveryReport) -> String {
    let RecoveryReport { end_index, required_intact_count, intact_members, .. } = report;
    let (intact_count, intact_members) = (intact_members.len(), format_replicas(intact_members));
    if report.is_lossless && report.is_provisional {
        return format!(
            "Expected loss: no message with a receipt, if replicas {intact_members} close the old epoch on the same disks"
        );
    }
    if report.is_lossless {
        return format!(
            "Lost: no message with a receipt, provided that replicas {intact_members} are honest and signed on the \
             disks on which they last ran"
        );
    }
    format!(
        "May be lost: every message with index {end_index} or more, which was saved after {}. Signers with an intact \
         disk: {intact_count}; excluding a loss takes {required_intact_count}, and all data that they voted for",
        format_time(report.kept_timestamp_ms)
    )
}

fn describe_round(round: Option<&Round>) -> String {
    let Some(Round { kind, epoch, signers, quorum }) = round else {
        return "The plan is complete. Next: every member runs `stockade recovery apply`".into();
    };
    let subject = match kind {
        RoundKind::Approval => "approve the new epoch",
        RoundKind::Commit => "close the old epoch, and can never vote in it again",
    };
    let (missing_count, signers) = (quorum - signers.len(), format_ids(signers));
    format!(
        "Next: {missing_count} more of the members of epoch {epoch} must run `stockade recovery sign` to {subject} (signed so far: {signers})"
    )
}

fn describe_recovery(recovery: &Recovery, report: &RecoveryReport) -> String {
    let mut lines = vec![
        format!(
            "Kept: every message below index {}, in blocks up to height {}, of which {} were not yet stored as final",
            report.end_index,
            report.kept_height,
            report.kept_height - report.certified_height
        ),
        describe_loss(report),
    ];
    lines.extend((report.uncertain_block_count > 0).then(|| {
        format!(
            "Uncertain: the plan appends {} prepared blocks, which the group may have replaced on the lost disks",
            report.uncertain_block_count
        )
    }));
    lines.extend(report.discarded_epoch.map(|epoch| {
        format!(
            "Discarded: the epochs up to {epoch} that the backup lacks. Give every client the new group file"
        )
    }));
    let epoch = &recovery.get_base_membership().epoch;
    lines.extend(report.changes.iter().map(|change| format!("Change: {}", describe_change(change, epoch))));
    lines.push(describe_round(report.round.as_ref()));
    lines.join("\n")
}

fn print_recovery(recovery: &Recovery, format: OutputFormat) -> anyhow::Result<()> {
    let report = recovery.build_report();
    format.print_result(&report, describe_recovery(recovery, &report))
}

/// Returns the backups from which a log can be continued, and those that can only add blocks to them.
fn open_backups(
    directories: &[PathBuf],
    epochs: &EpochChain,
) -> anyhow::Result<(Vec<Backup>, Vec<StatelessBackup>)> {
    let (mut backups, mut stateless_backups) = (Vec::new(), Vec::new());
    for directory in directories {
        match OpenedBackup::open(directory, epochs)
            .with_context(|| format!("--backup {}", directory.display()))?
        {
            OpenedBackup::Usable(backup) => backups.push(backup),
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

fn run_plan(arguments: PlanArguments) -> anyhow::Result<()> {
    let PlanArguments {
        group,
        backups,
        plan: plan_path,
        discard_later_epochs,
        damaged_blocks,
        format,
        changes,
    } = arguments;
    ensure!(!plan_path.exists(), "--plan {} already exists, and is not overwritten", plan_path.display());
    let epochs = group.read_epochs()?;
    let (mut backups, stateless_backups) = open_backups(&backups, &epochs)?;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let create_changes = |epochs: &EpochChain| {
        let changes = changes.into_changes(&epochs.get_newest().epoch)?;
        let has_learner = changes.iter().any(|change| matches!(change, Change::AddLearner { .. }));
        ensure!(
            !has_learner,
            "--add-learner needs a running group; use --add, or add the learner after the recovery"
        );
        Ok(changes)
    };
    let merged_directory = plan_path.with_added_extension("backup");
    let backup_count = backups.len();
    let truncated_directory = plan_path.with_added_extension("truncated");
    let write_plan = || {
        backups.extend(merge_with_stateless_backups(
            &backups,
            &stateless_backups,
            &epochs,
            &merged_directory,
        )?);
        let selected = select_backup(&backups)?;
        if damaged_blocks != Some(DamageAction::Keep) {
            selected.check_service_snapshot(&backups)?;
        }
        let truncated = apply_damage_action(selected, damaged_blocks, &truncated_directory)?;
        let candidates = truncated.as_ref().map_or(&backups[..], std::slice::from_ref);
        let (plan, backup) = create_plan(candidates, &epochs, discard_later_epochs, now_ms, create_changes)?;
        let recovery = Recovery::resume(backup, plan)?;
        if let Some(next) = recovery.get_proposed_epoch() {
            check_changed_parameters(&recovery.get_epochs().get_newest().epoch.parameters, &next.parameters)?;
        }
        recovery.get_plan().write_to(&plan_path)?;
        let keeps_unconfirmed_snapshot = backup.keeps_unconfirmed_snapshot(&backups[..backup_count])?;
        let unappliable_height = backup.find_unappliable_height()?;
        Ok((
            backup.get_directory().to_owned(),
            backup.verify()?,
            keeps_unconfirmed_snapshot,
            unappliable_height,
            recovery,
        ))
    };
    let (directory, backup_report, keeps_unconfirmed_snapshot, unappliable_height, recovery) =
        fill_backup_directory(&merged_directory, || fill_backup_directory(&truncated_directory, write_plan))?;

    let report = recovery.build_report();
    let mut text = format!("Every member needs the plan and backup {}\n", directory.display());
    if let Some(damage) = describe_damage(&backup_report) {
        text += &format!(
            "Damaged in that backup, and repaired only if f + 1 surviving disks have them: {damage}\n"
        );
    }
    if let Some(height) = unappliable_height {
        text += &format!(
            "No service can apply block {height}. If the group has one that needs it, plan again with --damaged-blocks discard\n"
        );
    }
    if !backup_report.is_state_replayed {
        text += "Unverified: the sanctions, open proposals and live messages in that backup, which its member could have \
                 edited; plan with another backup too, unless you trust that member\n";
    }
    if keeps_unconfirmed_snapshot {
        text += "Unverified: the snapshots in that backup, which an earlier release took without signatures; plan with \
                 the backups of f + 1 members, unless you trust that member\n";
    }
    let mut omissions = serde_json::Map::new();
    let mut omitted_counts = Vec::new();
    for other in &backups {
        let block_count = backup_report.count_omitted_blocks(&other.verify()?);
        omitted_counts.push((
            other.get_directory(),
            block_count,
            other.count_intact_blocks_above(report.kept_height),
        ));
    }
    for other in &stateless_backups {
        let block_count = other.count_omitted_blocks(&backup_report);
        omitted_counts.push((
            other.get_directory(),
            block_count,
            other.count_intact_blocks_above(report.kept_height),
        ));
    }
    for (directory, block_count, later_count) in omitted_counts {
        let (directory, block_count) = (directory.display(), block_count + later_count);
        if block_count > 0 {
            text += &format!(
                "Omitted: {block_count} blocks that are intact in backup {directory}; keep that backup\n"
            );
            if later_count > 0 {
                text += &format!(
                    "{later_count} of them follow damage that no backup repairs. If `sign` refuses their data directory, move it away\n"
                );
            }
            omissions.insert(directory.to_string(), block_count.into());
        }
    }
    let mut result = json!(report);
    result["omitted_block_counts"] = omissions.into();
    result["keeps_unconfirmed_snapshot"] = keeps_unconfirmed_snapshot.into();
    (result["backup"], result["backup_report"]) = (json!(directory.to_string_lossy()), json!(backup_report));
    format.print_result(&result, text + &describe_recovery(&recovery, &report))
}

/// Fails if a reachable member proves a recovery that the planner did not know, or cannot be asked. A signer that has lost
/// its disk and its updated group file has no other record of the plan that it signed.
async fn check_running_members(
    epochs: &EpochChain,
    addresses: &[String],
    plan: &Plan,
    tls: &TlsOptions,
    has_api_tls: bool,
) -> anyhow::Result<()> {
    let client_config = tls.to_client_config()?;
    let (members, timeout) = (epochs.get_newest().members, client_config.request_timeout);
    if has_api_tls && client_config.tls.is_none() {
        return find_listener(addresses.iter(), timeout).await.map_or(Ok(()), |address| {
            bail!("a member is listening at api_address {address}; stop every replica, or pass --tls-ca-file and any client certificate so that it can be asked for a later recovery")
        });
    }
    // A client has one address per member. A chain is verified from the genesis, so the id of its sender is irrelevant.
    let start_fetch = |addresses: &[String]| {
        let api_addresses: BTreeMap<_, _> = members.iter().zip(addresses.iter().cloned().cycle()).collect();
        let config = ClientConfig { api_addresses: api_addresses.clone(), ..client_config.clone() };
        let client = Client::new(epochs.clone(), config);
        async move { (api_addresses, client.fetch_recovered_chains().await) }
    };
    let fetches: JoinSet<_> = addresses.chunks(members.len()).map(start_fetch).collect();
    let mut failures_by_address = BTreeMap::new();
    for (api_addresses, (chains, failures)) in fetches.join_all().await {
        for epochs in chains {
            plan.check_known_recovery(&epochs)
                .context("a running member has other epochs, which its group file lists")?;
        }
        failures_by_address.extend(
            failures.iter().map(|failure| (api_addresses[&failure.replica].clone(), failure.detail.clone())),
        );
    }
    // Normally every replica is stopped, so each call fails and no address accepts a connection.
    find_listener(failures_by_address.keys(), timeout).await.map_or(Ok(()), |address| {
        let failure = &failures_by_address[&address];
        bail!("a member is listening at api_address {address}, but could not be asked for a later recovery ({failure}); stop it, or correct --tls-ca-file, --tls-certificate-file and --tls-key-file")
    })
}

/// Returns each `api_address` that the plan, or the newest epoch of its backup or of `known_epochs`, gives a member.
fn list_api_addresses(recovery: &Recovery, known_epochs: &EpochChain) -> Vec<String> {
    let memberships =
        [recovery.get_base_membership(), recovery.get_epochs().get_newest(), known_epochs.get_newest()];
    let epochs =
        memberships.into_iter().map(|membership| &membership.epoch).chain(recovery.get_proposed_epoch());
    let addresses = epochs.flat_map(|epoch| &epoch.members).map(|member| member.api_address.clone());
    // No epoch has the changes while the round of a pending epoch precedes their approval.
    let changed_addresses = recovery.build_report().changes.into_iter().filter_map(|change| match change {
        Change::Add { api_address, .. }
        | Change::Replace { api_address, .. }
        | Change::SetAddresses { api_address, .. } => Some(api_address),
        _ => None,
    });
    addresses.chain(changed_addresses).collect::<BTreeSet<_>>().into_iter().collect()
}

/// Returns one of `addresses` that accepts a TCP connection within `timeout`.
async fn find_listener(addresses: impl Iterator<Item = &String>, timeout: Duration) -> Option<String> {
    let start_connection = |address: String| {
        tokio::time::timeout(timeout, async move { TcpStream::connect(&address).await.map(|_| address) })
    };
    let connections: JoinSet<_> = addresses.cloned().map(start_connection).collect();
    connections.join_all().await.into_iter().flatten().flatten().next()
}

/// A lease needs the echoes of a quorum, and the signers of a complete plan have stopped. After the wait, no member of the
/// old epoch therefore answers a plain read, wherever it runs.
fn write_signed_plan(recovery: &Recovery, path: &Path) -> anyhow::Result<()> {
    if recovery.get_round().is_none() {
        print_progress(format_args!(
            "Waiting {READ_LEASE_DURATION:?} for the read leases of the old epoch to end"
        ));
        std::thread::sleep(READ_LEASE_DURATION);
    }
    Ok(recovery.get_plan().write_to(path)?)
}

fn run_apply(
    config_path: &Path,
    options: &PlanOptions,
    has_embedded_service: Option<bool>,
) -> anyhow::Result<()> {
    let (config, mut member) = load_member(config_path)?;
    member.has_service = member.has_service.or(has_embedded_service);
    let (backup, recovery) = options.resume_recovery(&member.known_epochs)?;
    let damage = describe_damage(&backup.verify()?);
    let outcome = apply_plan(&recovery, &backup, &member)?;
    let (epochs, replica) = (recovery.get_epochs().clone(), member.replica);
    let epoch = epochs.get_newest().epoch.number;
    store_recovered_epochs(&config.group_file, &member.known_epochs, epochs)?;
    // The log now ends with the plan, and the group file agrees with it.
    let abandoned_path = config.data_directory.join(ABANDONED_FILE);
    if outcome != ApplyOutcome::Unchanged && abandoned_path.exists() {
        fs::remove_file(&abandoned_path)
            .with_context(|| format!("cannot delete {}", abandoned_path.display()))?;
    }
    let report = recovery.build_report();
    let (mut loss, kept_height) = (describe_loss(&report), report.kept_height);
    loss.extend(damage.map(|damage| format!("\nExcept for damage in the backup: {damage}")));
    let replaced_logs = member.list_replaced_logs();
    let replaced_logs: Vec<_> = replaced_logs.iter().map(|path| path.to_string_lossy()).collect();
    let replacement_notes = replaced_logs.iter().map(|path| {
        format!("Replaced: an earlier log of this member is in {path}, and may have blocks that the backup lacks\n")
    });
    let first_height = member.read_first_height()?;
    let pruning_note = (member.retention_s.is_none() && first_height > 1).then(|| {
        format!(
            "Pruned: this member has no snapshots.retention_s, but lacks the blocks below height {first_height}. It fetches \
             them only from a running archive, so keep every disk and backup that has them until its first_height is 1\n"
        )
    });
    let notes: String = replacement_notes.chain(pruning_note).collect();
    let service_step = format!(
        "If its service has applied a block above height {kept_height} from before the recovery, reset the service first"
    );
    let text = match outcome {
        ApplyOutcome::Recovered => {
            format!("{loss}\nReplica {replica} is ready for epoch {epoch}; start it. {service_step}")
        }
        ApplyOutcome::RecoveredWithoutSigningState => format!(
            "Replica {replica} has the log up to epoch {epoch}, but no signing state: this disk is not the one \
             on which it signed or applied the plan, so its key may have voted since. If more than f disks are lost again, make a new plan. \
             Otherwise start it, and it rejoins. {service_step}"
        ),
        ApplyOutcome::Unchanged => {
            format!(
                "{loss}\nReplica {replica} has already run in epoch {epoch}; its data directory is unchanged"
            )
        }
    };
    let mut result = json!(report);
    (result["epoch"], result["is_changed"]) = (epoch.into(), (outcome != ApplyOutcome::Unchanged).into());
    result["must_rejoin"] = (outcome == ApplyOutcome::RecoveredWithoutSigningState).into();
    result["replaced_logs"] = json!(replaced_logs);
    result["first_height"] = first_height.into();
    options.format.print_result(&result, notes + &text)
}

pub fn run_recovery(arguments: RecoveryArguments) -> anyhow::Result<()> {
    match arguments.command {
        RecoveryCommand::Plan(arguments) => run_plan(*arguments),
        RecoveryCommand::Show { group, options } => {
            print_recovery(&options.resume_recovery(&group.read_epochs()?)?.1, options.format)
        }
        RecoveryCommand::Sign { config, options, force, tls } => {
            let (config, member) = load_member(&config)?;
            let (backup, mut recovery) = options.resume_recovery(&member.known_epochs)?;
            if let Some(next) = recovery.get_proposed_epoch() {
                let current = recovery.get_epochs().get_newest();
                check_epoch_limits(&config, current, &Membership::new(current.group_id, next.clone())?)?;
            }
            if !force && recovery.get_round().is_some() {
                block_on(check_running_members(
                    backup.get_epochs(),
                    &list_api_addresses(&recovery, &member.known_epochs),
                    recovery.get_plan(),
                    &tls,
                    config.api.tls.is_some(),
                ))?;
            }
            if sign_plan(&mut recovery, &backup, &member, Digest(generate_seed()), force)? {
                write_signed_plan(&recovery, &options.plan)?;
            }
            print_recovery(&recovery, options.format)
        }
        RecoveryCommand::Merge { group, options, copies } => {
            let (_, mut recovery) = options.resume_recovery(&group.read_epochs()?)?;
            for path in copies {
                recovery
                    .merge_signatures(&Plan::read_from(&path)?)
                    .with_context(|| format!("COPY {}", path.display()))?;
            }
            write_signed_plan(&recovery, &options.plan)?;
            print_recovery(&recovery, options.format)
        }
        RecoveryCommand::Apply { config, options, embedded_service } => {
            run_apply(&config, &options, embedded_service)
        }
    }
}
