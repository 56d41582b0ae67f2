//! Describes what a plan keeps, what it may lose, and which signatures it needs.

use stockade_recovery::{Recovery, RecoveryReport, Round, RoundKind};

use crate::{
    backup::format_time,
    member::describe_change,
    output::{OutputFormat, format_ids, format_replicas},
};

pub fn describe_loss(report: &RecoveryReport) -> String {
    let mut text = describe_lost_end(report);
    text.extend((!report.missing_ranges.is_empty()).then(|| {
        format!(
            "\nMissing: blocks {} are pruned or damaged in every backup. Their messages are lost too, unless a \
             surviving disk has them",
            report.missing_ranges
        )
    }));
    text
}

fn describe_lost_end(report: &RecoveryReport) -> String {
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

pub fn describe_recovery(recovery: &Recovery, report: &RecoveryReport) -> String {
    let mut lines = vec![
        format!(
            "Kept: every message below index {}{}, in blocks up to height {}, of which {} were not yet stored as final",
            report.end_index,
            if report.missing_ranges.is_empty() { "" } else { " that is not missing" },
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
    lines.extend(report.unverified_parts.iter().map(|part| format!("Unverified: {part}")));
    let epoch = &recovery.get_base_membership().epoch;
    lines.extend(report.changes.iter().map(|change| format!("Change: {}", describe_change(change, epoch))));
    lines.push(describe_round(report.round.as_ref()));
    lines.join("\n")
}

pub fn print_recovery(recovery: &Recovery, format: OutputFormat) -> anyhow::Result<()> {
    let report = recovery.build_report();
    format.print_result(&report, describe_recovery(recovery, &report))
}
