//! `recovery apply`: writes the recovered log to a member's data directory, and the new epoch to its group file.

use std::{fs, path::Path};

use anyhow::{Context, ensure};
use serde_json::json;
use stockade_node::ABANDONED_FILE;
use stockade_recovery::{ApplyOutcome, apply_plan_with_report, describe_losses, list_unreadable_heights};
use stockade_types::{EpochChain, HeightRanges};

use super::{PlanFiles, report::describe_loss};
use crate::{
    backup::{
        describe_damage, describe_lost_blocks, describe_omitted_results, list_damaged_state, load_member,
    },
    group_update::store_recovered_epochs,
};

fn has_one_service_version(epochs: &EpochChain) -> bool {
    let first_version = epochs.get_genesis().epoch.parameters.service_version;
    epochs.get_proofs().iter().all(|proof| proof.epoch.parameters.service_version == first_version)
}

pub fn run_apply(
    config_path: &Path,
    files: &PlanFiles,
    has_embedded_service: Option<bool>,
) -> anyhow::Result<()> {
    let (config, mut member) = load_member(config_path)?;
    member.has_service = member.has_service.or(has_embedded_service);
    let (backup, recovery) = files.resume_recovery(&member.known_epochs)?;
    let backup_report = backup.verify()?;
    let damage = describe_damage(&backup_report);
    let (outcome, results) = apply_plan_with_report(&recovery, &backup, &member)?;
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
        format!("Replaced: an earlier log of this member is in {path}, and may have blocks that no certificate proves, or that its retention_s omits\n")
    });
    let held_ranges = member.read_held_ranges()?;
    let missing_heights = HeightRanges::from(1..=report.certified_height).compute_difference(&held_ranges);
    let pruning_note = (member.retention_s.is_none() && !missing_heights.is_empty()).then(|| {
        format!(
            "Pruned: this member has no snapshots.retention_s, but lacks the blocks at heights {missing_heights}. It gets \
             them only from a running archive or by `backup restore`, so keep every disk and backup that has them\n"
        )
    });
    let lost_results =
        describe_losses(&results.lost_results, &[]).into_iter().map(|loss| format!("Missing: {loss}"));
    let result_notes = lost_results.chain(describe_omitted_results(&results)).map(|line| line + "\n");
    let notes: String = replacement_notes.chain(pruning_note).chain(result_notes).collect();
    // With a snapshot, the replica recomputes them by itself. A reset would lose the service's state if the log is pruned,
    // or has blocks of a `service_version` that the service may have dropped.
    let must_reset_service = !results.omitted_results.unproven_indexes.is_empty()
        && backup_report.snapshot_heights.is_empty()
        && missing_heights.is_empty()
        && has_one_service_version(recovery.get_epochs())
        && backup_report.damaged_heights.is_empty();
    let service_step = match must_reset_service {
        true => "Reset its service first, so that it recomputes the results without a proof. Keep a copy of its state until it has replayed the log".to_owned(),
        false => format!(
            "If its service has applied a block above height {kept_height} from before the recovery, reset the service first"
        ),
    };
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
    result["must_reset_service"] = must_reset_service.into();
    result["replaced_logs"] = json!(replaced_logs);
    result["first_height"] = (missing_heights.get_last_height().unwrap_or(0) + 1).into();
    result["held_ranges"] = json!(held_ranges);
    (result["omitted_results"], result["lost_results"]) =
        (json!(results.omitted_results), json!(results.lost_results));
    files.format.print_result(&result, notes + &text)?;
    let damaged_heights = backup_report.damaged_heights.iter().cloned().collect();
    let mut losses =
        Vec::from_iter(describe_lost_blocks(&list_unreadable_heights(&member.storage, &damaged_heights)?));
    losses.extend(list_damaged_state(&backup_report));
    losses.extend(describe_losses(&results.lost_results, &backup_report.contents.missing_files));
    ensure!(
        losses.is_empty(),
        "backup {} lacks {}. The rest of the plan is applied, and the replica can start; run `backup restore` with another \
         copy or backup unless the members have what it lacks",
        files.backup.display(),
        losses.join(", ")
    );
    Ok(())
}
