//! `member propose`, `approve` and `pending`: operator changes of the membership.
//!
//! Invariant: a proposal is signed only if its own digest is the id that the operator gave, and every preview is
//! computed from verified epochs. Lists of proposals and approvers are one replica's claim.

mod changes;

use std::{
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail, ensure};
use changes::{ChangeOptions, Preview, build_preview, format_replicas};
use serde_json::json;
use stockade_accountability::{AdoptedProposal, PROPOSAL_INTERVAL_MS, PendingProposal, ProposalReport};
use stockade_client::Client;
use stockade_node::{NodeConfig, load_identity};
use stockade_types::{ChangeProposal, Digest, EpochChain, Record, ReplicaId, SecretKey, encode};

use crate::{
    client::{ClientOptions, TlsOptions, check_member, parse_seconds},
    options::parse_replica_id,
    output::{OutputFormat, print_progress},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a replica may take to show what another member has already confirmed.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(3);

/// Change the members, their keys or addresses, or the group's parameters
#[derive(clap::Args)]
#[command(after_help = "Example:
  stockade member propose --config replica-0/config.toml --remove 6
  stockade member approve --config replica-1/config.toml $PROPOSAL_ID")]
pub struct MemberArguments {
    #[command(subcommand)]
    command: MemberCommand,
}

#[derive(clap::Subcommand)]
enum MemberCommand {
    /// Propose changes that take effect together once a quorum has approved them
    #[command(after_help = "Example:
  stockade member propose --config replica-0/config.toml --add 7,$KEY,host7:7100,host7:7000 --remove 6")]
    Propose {
        #[command(flatten)]
        changes: ChangeOptions,
        #[command(flatten)]
        signer: SignerOptions,
    },
    /// Approve another member's proposal
    #[command(after_help = "Example:\n  stockade member approve --config replica-1/config.toml $PROPOSAL_ID")]
    Approve {
        /// The id that `member propose` printed
        #[arg(value_parser = parse_proposal_id)]
        proposal_id: Digest,
        #[command(flatten)]
        signer: SignerOptions,
    },
    /// List the open proposals and their approvals
    #[command(after_help = "Example:\n  stockade member pending --group group.toml")]
    Pending {
        /// The member to ask [default: the first that is ready]
        #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
        replica: Option<ReplicaId>,
        #[command(flatten)]
        format: OutputFormat,
        #[command(flatten)]
        client: ClientOptions,
    },
}

#[derive(clap::Args)]
struct SignerOptions {
    /// Configuration of the replica whose key signs
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print the preview and sign nothing
    #[arg(long)]
    dry_run: bool,
    /// The member to submit through [default: the signer, or else the first that is ready]
    #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
    replica: Option<ReplicaId>,
    /// Time to wait for the log to contain the approval
    #[arg(long = "timeout-s", value_name = "S", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

fn parse_proposal_id(text: &str) -> anyhow::Result<Digest> {
    text.trim().parse().context("expected the 64 hex digits that `stockade member propose` prints")
}

pub async fn run_member(arguments: MemberArguments) -> anyhow::Result<()> {
    match arguments.command {
        MemberCommand::Propose { changes, signer } => {
            Signer::connect(signer).await?.propose_changes(changes).await
        }
        MemberCommand::Approve { proposal_id, signer } => {
            Signer::connect(signer).await?.approve_proposal(proposal_id).await
        }
        MemberCommand::Pending { replica, format, client } => {
            list_proposals(&client.create_client(|_| {})?, replica, format).await
        }
    }
}

/// Returns `required`, or else the first ready member, starting with `preferred`.
async fn choose_replica(
    client: &Client,
    required: Option<ReplicaId>,
    preferred: Option<ReplicaId>,
) -> anyhow::Result<ReplicaId> {
    check_member(client, required)?;
    if let Some(replica) = required {
        return Ok(replica);
    }
    let members = client.get_epochs().get_newest().members;
    for replica in preferred.into_iter().chain(members.iter().filter(|&replica| Some(replica) != preferred)) {
        if client.get_status(replica).await.is_ok_and(|status| status["is_ready"] == true) {
            return Ok(replica);
        }
    }
    bail!("none of the {} members is ready; a change needs a running quorum", members.len())
}

async fn fetch_report(client: &Client, replica: ReplicaId) -> anyhow::Result<ProposalReport> {
    serde_json::from_value(client.get_proposals(replica).await?)
        .with_context(|| format!("replica {replica} sent a malformed list of proposals"))
}

fn find_proposal(report: &ProposalReport, id: Digest) -> Option<&PendingProposal> {
    report.proposals.iter().find(|pending| pending.proposal.compute_digest() == id)
}

fn find_adoption(report: &ProposalReport, id: Digest) -> Option<AdoptedProposal> {
    report.last_adopted.filter(|adopted| adopted.id == id)
}

fn append_approvers(preview: &mut Preview, approvers: &[ReplicaId], quorum: usize) {
    (preview.json["state"], preview.json["approvers"]) = ("pending".into(), json!(approvers));
    let (approver_count, approvers) = (approvers.len(), format_replicas(approvers));
    preview.text += &format!("\nApprovals: {approver_count} of {quorum} (replicas {approvers})");
}

async fn list_proposals(
    client: &Client,
    replica: Option<ReplicaId>,
    format: OutputFormat,
) -> anyhow::Result<()> {
    let epochs = client.refresh_epochs().await?;
    let report = fetch_report(client, choose_replica(client, replica, None).await?).await?;
    let mut documents = Vec::new();
    let mut paragraphs =
        vec![format!("Open proposals in epoch {}: {}", report.epoch, report.proposals.len())];
    for PendingProposal { proposal, approvers, .. } in &report.proposals {
        match build_preview(proposal, &epochs) {
            Ok(mut preview) => {
                append_approvers(&mut preview, approvers, report.quorum);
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

/// A current member's key, and the replica through which its approvals enter the log.
struct Signer {
    options: SignerOptions,
    replica: ReplicaId,
    key: SecretKey,
    epochs: EpochChain,
    client: Client,
    entry_replica: ReplicaId,
}

impl Signer {
    async fn connect(options: SignerOptions) -> anyhow::Result<Self> {
        let config = NodeConfig::read_from(&options.config)?;
        let (key, stored_epochs) = load_identity(&config)?;
        let (replica, mut client_config) = (config.replica, options.tls.to_client_config()?);
        // An API that listens on loopback is not reachable at its advertised address, whose name TLS needs.
        if config.api_listen_address.ip().is_loopback() && client_config.tls.is_none() {
            client_config.api_addresses.insert(replica, config.api_listen_address.to_string());
        }
        let client = Client::new(stored_epochs, client_config);
        client.refresh_epochs().await?;
        let entry_replica = choose_replica(&client, options.replica, Some(replica)).await?;
        // The members that answer first may not have entered the entry replica's epoch yet.
        let entry_epoch = fetch_report(&client, entry_replica).await?.epoch;
        let deadline = Instant::now() + PROPAGATION_TIMEOUT;
        while client.get_epochs().get_membership(entry_epoch).is_none() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            client.refresh_epochs().await?;
        }
        let epochs = client.get_epochs();
        let epoch = &epochs.get_newest().epoch;
        ensure!(
            epoch.get_member(replica).is_some_and(|member| member.public_key == key.get_public_key()),
            "the key of --config {} is not the key of a member in epoch {}",
            options.config.display(),
            epoch.number
        );
        Ok(Self { options, replica, key, epochs, client, entry_replica })
    }

    /// Returns the first report that satisfies `is_current`, or the last one within [`PROPAGATION_TIMEOUT`].
    async fn wait_for_report(
        &self,
        is_current: impl Fn(&ProposalReport) -> bool,
    ) -> anyhow::Result<ProposalReport> {
        let deadline = Instant::now() + PROPAGATION_TIMEOUT;
        loop {
            let report = fetch_report(&self.client, self.entry_replica).await?;
            if is_current(&report) || Instant::now() >= deadline {
                return Ok(report);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn propose_changes(self, changes: ChangeOptions) -> anyhow::Result<()> {
        let epoch = &self.epochs.get_newest().epoch;
        let mut proposal = ChangeProposal {
            base_epoch: epoch.number,
            proposer: self.replica,
            created_at_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            changes: changes.into_changes(epoch)?,
        };
        let report = self.wait_for_report(|report| report.epoch >= epoch.number).await?;
        if let Some(open) = report.proposals.iter().find(|open| open.proposal.proposer == self.replica) {
            if open.proposal.changes == proposal.changes {
                // A repeated command keeps the approvals that the proposal has collected.
                proposal.clone_from(&open.proposal);
            } else {
                let earliest_ms = open.proposal.created_at_ms.saturating_add(PROPOSAL_INTERVAL_MS);
                proposal.created_at_ms =
                    earliest_ms.clamp(proposal.created_at_ms, proposal.created_at_ms + PROPOSAL_INTERVAL_MS);
                print_progress(format_args!("note: this proposal replaces proposal {}", open.id));
            }
        }
        self.submit_approval(proposal, report).await
    }

    async fn approve_proposal(self, id: Digest) -> anyhow::Result<()> {
        let report = self
            .wait_for_report(|report| {
                find_proposal(report, id).is_some() || find_adoption(report, id).is_some()
            })
            .await?;
        if let Some(adopted) = find_adoption(&report, id) {
            let result = json!({"id": id, "state": "adopted", "epoch": adopted.epoch});
            return self
                .options
                .format
                .print_result(&result, format_args!("Proposal {id} was adopted in epoch {}", adopted.epoch));
        }
        let pending = find_proposal(&report, id).with_context(|| {
            format!(
                "proposal {id} is not open at replica {}; see `stockade member pending`",
                self.entry_replica
            )
        })?;
        self.submit_approval(pending.proposal.clone(), report).await
    }

    async fn submit_approval(&self, proposal: ChangeProposal, report: ProposalReport) -> anyhow::Result<()> {
        let (id, mut preview) = (proposal.compute_digest(), build_preview(&proposal, &self.epochs)?);
        if self.options.dry_run {
            preview.json["state"] = "not_signed".into();
            return self
                .options
                .format
                .print_result(&preview.json, preview.text + "\nNothing was signed (--dry-run)");
        }
        if !find_proposal(&report, id).is_some_and(|pending| pending.approvers.contains(&self.replica)) {
            let record = Record::create_approval(
                &self.key,
                self.epochs.get_group_id(),
                self.replica,
                proposal.clone(),
            );
            let submission = self.client.submit_record(self.entry_replica, encode(&record).into()).await;
            // The other members' approvals may have completed the quorum meanwhile.
            if submission.is_err()
                && find_adoption(
                    &self.wait_for_report(|report| find_adoption(report, id).is_some()).await?,
                    id,
                )
                .is_none()
            {
                submission?;
            }
        }
        let timeout = self.options.timeout;
        tokio::time::timeout(timeout, self.wait_for_approval(&proposal, &mut preview)).await.with_context(
            || {
                format!(
                    "replica {} did not confirm the approval of proposal {id} within --timeout-s {}; \
                 check this host's clock and `stockade member pending`",
                    self.entry_replica,
                    timeout.as_secs_f64()
                )
            },
        )??;
        self.options.format.print_result(&preview.json, &preview.text)
    }

    /// Waits until the log contains the approval and, if a quorum has approved, until the new epoch has begun.
    async fn wait_for_approval(
        &self,
        proposal: &ChangeProposal,
        preview: &mut Preview,
    ) -> anyhow::Result<()> {
        let id = proposal.compute_digest();
        loop {
            let report = fetch_report(&self.client, self.entry_replica).await?;
            if let Some(adopted) = report.last_adopted.filter(|adopted| adopted.epoch > proposal.base_epoch) {
                ensure!(
                    adopted.id == id,
                    "proposal {id} was cancelled by the adoption of proposal {}",
                    adopted.id
                );
                if self.client.refresh_epochs().await?.get_membership(adopted.epoch).is_some() {
                    (preview.json["state"], preview.json["epoch"]) = ("adopted".into(), adopted.epoch.into());
                    preview.text += &format!(
                        "\nAdopted in epoch {}; run `stockade group update` to store it",
                        adopted.epoch
                    );
                    return Ok(());
                }
            } else if let Some(PendingProposal { approvers, .. }) = find_proposal(&report, id)
                && approvers.contains(&self.replica)
                && approvers.len() < report.quorum
            {
                append_approvers(preview, approvers, report.quorum);
                preview.text +=
                    &format!("\nOther members approve with:\n  stockade member approve --config FILE {id}");
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
