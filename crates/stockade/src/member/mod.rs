//! `member propose`, `approve`, `confirm` and `pending`: operator changes of the membership.
//!
//! Invariant: a proposal is signed only if its own digest is the id that the operator gave, and every preview is
//! computed from verified epochs. Lists of proposals and approvers are one replica's claim.

mod changes;
mod confirmation;
mod entry;
mod history;
mod live_messages;
mod proposals;
mod quorum;
mod service_version;
mod signer;

use std::path::PathBuf;

use anyhow::Context;
pub use changes::{ChangeOptions, Preview, describe_change};
pub use confirmation::confirm_changes;
use confirmation::confirm_proposal;
pub use signer::{ApprovalOptions, Signer};
use stockade_node::read_key_file;
use stockade_types::{Digest, ReplicaId};

use crate::{
    client::{ClientOptions, TlsOptions},
    options::parse_replica_id,
    output::OutputFormat,
};
use entry::{POLL_INTERVAL, PROPAGATION_TIMEOUT, connect_entry_replica, fetch_report, wait_for_report};
pub use proposals::find_learner;
use proposals::{
    append_adoption, append_approvers, describe_adoption, find_adoption, find_proposal, list_proposals,
    require_proposal,
};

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
