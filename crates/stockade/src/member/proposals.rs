//! Finds and describes the proposals of a replica's report.

use anyhow::Context;
use serde_json::json;
use stockade_accountability::{AdoptedProposal, PendingProposal, ProposalReport};
use stockade_client::Client;
use stockade_types::{CONFIRMATION_LIFETIME_MS, Digest, Member, PublicKey, ReplicaId};

use super::{
    changes::{Preview, build_preview},
    entry::{choose_replica, fetch_report},
};
use crate::output::{OutputFormat, format_replicas};

/// Returns the entry of the learner with `public_key` in the open proposal that has the most approvals.
pub async fn find_learner(client: &Client, public_key: PublicKey) -> anyhow::Result<Option<Member>> {
    client.refresh_epochs().await?;
    let mut proposals = fetch_report(client, choose_replica(client, None, None).await?).await?.proposals;
    proposals.sort_by_key(|open| std::cmp::Reverse(open.approvers.len()));
    let mut learners = proposals.iter().flat_map(|open| open.proposal.list_learners());
    Ok(learners.find(|learner| learner.public_key == public_key))
}

pub(super) fn find_proposal(report: &ProposalReport, id: Digest) -> Option<&PendingProposal> {
    report.proposals.iter().find(|pending| pending.proposal.compute_digest() == id)
}

pub(super) fn require_proposal(
    report: &ProposalReport,
    id: Digest,
    replica: ReplicaId,
) -> anyhow::Result<&PendingProposal> {
    find_proposal(report, id).with_context(|| {
        format!("proposal {id} is not open at replica {replica}; see `stockade member pending`")
    })
}

pub(super) fn find_adoption(report: &ProposalReport, id: Digest) -> Option<AdoptedProposal> {
    report.last_adopted.filter(|adopted| adopted.id == id)
}

pub(super) fn describe_adoption(AdoptedProposal { id, epoch }: AdoptedProposal) -> Preview {
    let json = json!({"id": id, "state": "adopted", "epoch": epoch});
    Preview { json, text: format!("Proposal {id} was adopted in epoch {epoch}") }
}

pub(super) fn append_adoption(preview: &mut Preview, epoch: u64) {
    (preview.json["state"], preview.json["epoch"]) = ("adopted".into(), epoch.into());
    preview.text += &format!("\nAdopted in epoch {epoch}; run `stockade group update` to store it");
}

pub(super) fn append_approvers(preview: &mut Preview, pending: &PendingProposal, quorum: usize) {
    let PendingProposal { approvers, awaited_learners, awaited_confirmations, .. } = pending;
    let is_learning = approvers.len() >= quorum && !awaited_learners.is_empty();
    preview.json["state"] = if is_learning { "learning" } else { "pending" }.into();
    (preview.json["approvers"], preview.json["awaited_learners"]) =
        (json!(approvers), json!(awaited_learners));
    let (approver_count, approvers) = (approvers.len(), format_replicas(approvers));
    preview.text += &format!("\nApprovals: {approver_count} of {quorum} (replicas {approvers})");
    if is_learning {
        preview.text += &format!(
            "\nThe proposal is adopted once learners {} have caught up. Set each one up with `stockade replica init \
             --learner`, and start it",
            format_replicas(awaited_learners)
        );
    }
    preview.json["awaited_confirmations"] = json!(awaited_confirmations);
    if !awaited_confirmations.is_empty() {
        preview.json["state"] = "confirming".into();
        preview.text += &format!(
            "\nThe proposal is older than {} minutes, so it is adopted once replicas {} have confirmed it. Just before starting \
             each one, run `stockade fleet apply` on its host, or with the key that it has after the change:\n  \
             stockade member confirm --group FILE --key-file FILE {}",
            CONFIRMATION_LIFETIME_MS / 60_000,
            format_replicas(awaited_confirmations),
            pending.proposal.compute_digest()
        );
    }
}

pub(super) async fn list_proposals(
    client: &Client,
    replica: Option<ReplicaId>,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let epochs = client.refresh_epochs().await?;
    let report = fetch_report(client, choose_replica(client, replica, None).await?).await?;
    let mut documents = Vec::new();
    let mut paragraphs =
        vec![format!("Open proposals in epoch {}: {}", report.epoch, report.proposals.len())];
    for pending @ PendingProposal { proposal, .. } in &report.proposals {
        match build_preview(proposal, &epochs) {
            Ok((mut preview, _)) => {
                append_approvers(&mut preview, pending, report.quorum);
                documents.push(preview.json);
                paragraphs.push(preview.text);
            }
            Err(error) => {
                let (id, proposer, error) =
                    (proposal.compute_digest(), proposal.proposer, format!("{error:#}"));
                paragraphs.push(format!("Proposal {id} of replica {proposer}: {error}"));
                documents
                    .push(json!({"id": id, "proposer": proposer, "state": "inapplicable", "error": error}));
            }
        }
    }
    if !report.rejoining.is_empty() {
        paragraphs.push(format!("Waiting to rejoin: replicas {}", format_replicas(&report.rejoining)));
    }
    let result = json!({
        "epoch": report.epoch, "quorum": report.quorum, "proposals": documents, "rejoining": report.rejoining,
        "last_adopted": report.last_adopted,
    });
    format.print_result(&result, paragraphs.join("\n\n"))
}
