//! `member propose`, `approve`, `confirm` and `pending`: operator changes of the membership.
//!
//! Invariant: a proposal is signed only if its own digest is the id that the operator gave, and every preview is
//! computed from verified epochs. Lists of proposals and approvers are one replica's claim.

mod changes;
mod confirmation;
mod history;
mod quorum;
mod service_version;
mod signer;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use changes::build_preview;
pub use changes::{ChangeOptions, Preview, describe_change};
pub use confirmation::confirm_changes;
use confirmation::confirm_proposal;
use serde_json::json;
pub use signer::{ApprovalOptions, Signer};
use stockade_accountability::{AdoptedProposal, PendingProposal, ProposalReport};
use stockade_client::Client;
use stockade_node::read_key_file;
use stockade_types::{CONFIRMATION_LIFETIME_MS, Digest, Member, PublicKey, ReplicaId};

use crate::{
    client::{ClientOptions, TlsOptions, check_member},
    options::parse_replica_id,
    output::{OutputFormat, escape_text, format_replicas},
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
    /// Let an approved proposal that is older than 15 minutes take effect, just before starting the member that it adds,
    /// replaces, rekeys or reinstates
    #[command(
        after_help = "Example:\n  stockade member confirm --group group.toml --key-file new.key $PROPOSAL_ID"
    )]
    Confirm {
        /// The id that `member propose` printed
        #[arg(value_parser = parse_proposal_id)]
        proposal_id: Digest,
        /// The key that the member has after the change
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
        #[command(flatten)]
        approval: ApprovalOptions,
        /// The member to submit through [default: the first that is ready]
        #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
        replica: Option<ReplicaId>,
        #[command(flatten)]
        format: OutputFormat,
        #[command(flatten)]
        client: ClientOptions,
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
    #[command(flatten)]
    approval: ApprovalOptions,
    /// The member to submit through [default: the signer, or else the first that is ready]
    #[arg(long, value_name = "ID", value_parser = parse_replica_id)]
    replica: Option<ReplicaId>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

impl SignerOptions {
    async fn connect_signer(&self) -> anyhow::Result<Signer> {
        Signer::connect(&self.config, self.approval, self.replica, &self.tls).await
    }

    fn print_outcome(&self, Preview { json, mut text }: Preview) -> anyhow::Result<()> {
        if let Some(id) = json["id"].as_str().filter(|_| json["state"] == "pending") {
            text += &format!("\nOther members approve with:\n  stockade member approve --config FILE {id}");
        }
        self.format.print_result(&json, text)
    }
}

fn parse_proposal_id(text: &str) -> anyhow::Result<Digest> {
    text.trim().parse().context("expected the 64 hex digits that `stockade member propose` prints")
}

pub async fn run_member(arguments: MemberArguments) -> anyhow::Result<()> {
    match arguments.command {
        MemberCommand::Propose { changes, signer: options } => {
            let signer = options.connect_signer().await?;
            let changes = changes.into_changes(&signer.epochs.get_newest().epoch)?;
            options.print_outcome(signer.propose_changes(changes).await?)
        }
        MemberCommand::Approve { proposal_id, signer: options } => {
            options.print_outcome(options.connect_signer().await?.approve_proposal(proposal_id).await?)
        }
        MemberCommand::Confirm { proposal_id, key_file, approval, replica, format, client } => {
            let (key, client) = (read_key_file(&key_file)?, client.create_client(|_| {})?);
            let entry_replica = connect_entry_replica(&client, replica, None).await?;
            let Preview { json, text } =
                confirm_proposal(&client, entry_replica, &key, proposal_id, approval).await?;
            format.print_result(&json, text)
        }
        MemberCommand::Pending { replica, format, client } => {
            list_proposals(&client.create_client(|_| {})?, replica, format).await
        }
    }
}

/// Returns `required`, or else the first ready member, starting with `preferred`. Without one, any voter serves,
/// since a change may be what makes the members ready again.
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
    let (mut first_voter, mut reasons) = (None, String::new());
    for replica in preferred.into_iter().chain(members.iter().filter(|&replica| Some(replica) != preferred)) {
        let status = match client.get_status(replica).await {
            Ok(status) => status,
            Err(error) => {
                reasons += &format!("\n{error}");
                continue;
            }
        };
        if status["is_ready"] == true {
            return Ok(replica);
        }
        reasons += &format!(
            "\nreplica {replica}: {}",
            escape_text(status["problem"]["message"].as_str().unwrap_or("not ready"))
        );
        first_voter =
            first_voter.or((status["role"] == "voter" && status["is_draining"] == false).then_some(replica));
    }
    let Some(replica) = first_voter else {
        bail!("none of the {} members is ready; a change needs a running quorum{reasons}", members.len())
    };
    Ok(replica)
}

/// Returns the result of [`choose_replica`], once `client` has verified that replica's epoch or [`PROPAGATION_TIMEOUT`] has passed.
async fn connect_entry_replica(
    client: &Client,
    required: Option<ReplicaId>,
    preferred: Option<ReplicaId>,
) -> anyhow::Result<ReplicaId> {
    client.refresh_epochs().await?;
    let entry_replica = choose_replica(client, required, preferred).await?;
    // The members that answer first may not have entered the entry replica's epoch yet.
    let entry_epoch = fetch_report(client, entry_replica).await?.epoch;
    let deadline = Instant::now() + PROPAGATION_TIMEOUT;
    while client.get_epochs().get_membership(entry_epoch).is_none() && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        client.refresh_epochs().await?;
    }
    Ok(entry_replica)
}

/// Returns the first report that satisfies `is_current`, or the last one within [`PROPAGATION_TIMEOUT`].
async fn wait_for_report(
    client: &Client,
    replica: ReplicaId,
    is_current: impl Fn(&ProposalReport) -> bool,
) -> anyhow::Result<ProposalReport> {
    let deadline = Instant::now() + PROPAGATION_TIMEOUT;
    loop {
        let report = fetch_report(client, replica).await?;
        if is_current(&report) || Instant::now() >= deadline {
            return Ok(report);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn fetch_report(client: &Client, replica: ReplicaId) -> anyhow::Result<ProposalReport> {
    serde_json::from_value(client.get_proposals(replica).await?)
        .with_context(|| format!("replica {replica} sent a malformed list of proposals"))
}

/// Returns the entry of the learner with `public_key` in the open proposal that has the most approvals.
pub async fn find_learner(client: &Client, public_key: PublicKey) -> anyhow::Result<Option<Member>> {
    client.refresh_epochs().await?;
    let mut proposals = fetch_report(client, choose_replica(client, None, None).await?).await?.proposals;
    proposals.sort_by_key(|open| std::cmp::Reverse(open.approvers.len()));
    let mut learners = proposals.iter().flat_map(|open| open.proposal.list_learners());
    Ok(learners.find(|learner| learner.public_key == public_key))
}

fn find_proposal(report: &ProposalReport, id: Digest) -> Option<&PendingProposal> {
    report.proposals.iter().find(|pending| pending.proposal.compute_digest() == id)
}

fn require_proposal(
    report: &ProposalReport,
    id: Digest,
    replica: ReplicaId,
) -> anyhow::Result<&PendingProposal> {
    find_proposal(report, id).with_context(|| {
        format!("proposal {id} is not open at replica {replica}; see `stockade member pending`")
    })
}

fn find_adoption(report: &ProposalReport, id: Digest) -> Option<AdoptedProposal> {
    report.last_adopted.filter(|adopted| adopted.id == id)
}

fn describe_adoption(AdoptedProposal { id, epoch }: AdoptedProposal) -> Preview {
    let json = json!({"id": id, "state": "adopted", "epoch": epoch});
    Preview { json, text: format!("Proposal {id} was adopted in epoch {epoch}") }
}

fn append_adoption(preview: &mut Preview, epoch: u64) {
    (preview.json["state"], preview.json["epoch"]) = ("adopted".into(), epoch.into());
    preview.text += &format!("\nAdopted in epoch {epoch}; run `stockade group update` to store it");
}

fn append_approvers(preview: &mut Preview, pending: &PendingProposal, quorum: usize) {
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
