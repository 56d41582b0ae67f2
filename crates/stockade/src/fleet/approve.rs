//! `fleet approve`: signs, in every group of a host, the proposal that makes the group match the manifest.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{bail, ensure};
use serde_json::json;
use stockade_client::Client;
use stockade_node::{NodeConfig, read_key_file};
use stockade_types::{Change, GroupFile};
use tokio::{sync::Semaphore, task::JoinSet};

use super::{
    HostOptions,
    changes::list_changes,
    manifest::{Manifest, get_group_name},
    state_directory::StateDirectory,
};
use crate::{
    client::{MAX_CONCURRENT_GROUPS, TlsOptions},
    member::{ApprovalOptions, Preview, Signer},
    output::OutputFormat,
};

/// Approve the manifest's members, addresses, parameters and leader order in every group of this host
///
/// Run it on the hosts in any order, or at once. A group changes when a quorum of its members has approved. If it
/// already matches the manifest, they cancel open proposals that add another host.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  stockade fleet approve --manifest fleet/fleet.toml --host host0 --dry-run"
)]
pub struct ApproveArguments {
    #[command(flatten)]
    host: HostOptions,
    #[command(flatten)]
    approval: ApprovalOptions,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    tls: TlsOptions,
}

struct Approver {
    manifest: Manifest,
    options: ApprovalOptions,
    tls: TlsOptions,
    permits: Semaphore,
}

fn create_outcome(state: &str, text: &str) -> Preview {
    Preview { json: json!({"state": state}), text: text.into() }
}

/// Returns whether the entry replica lists a proposal that could still add a host to a group that matches the manifest.
/// Hostile members can neither make a proposal with `f + 1` approvals, nor complete the quorum of one with fewer.
async fn has_unlisted_addition(signer: &Signer) -> anyhow::Result<bool> {
    let one_honest = signer.epochs.get_newest().thresholds.one_honest;
    let is_addition = |change: &Change| {
        matches!(change, Change::Add { .. } | Change::AddLearner { .. } | Change::Replace { .. })
    };
    let mut proposals = signer.fetch_open_proposals().await?.into_iter();
    Ok(proposals
        .any(|open| open.approvers.len() >= one_honest && open.proposal.changes.iter().any(is_addition)))
}

impl Approver {
    /// Approves with a replica that the manifest no longer lists, since the quorum may need it.
    async fn approve_departure(&self, group_name: &str, config_path: &Path) -> anyhow::Result<Preview> {
        let error = match self.approve_manifest(group_name, config_path).await {
            Ok(preview) => return Ok(preview),
            Err(error) => error,
        };
        let public_key = read_key_file(&NodeConfig::read_from(config_path)?.key_file)?.get_public_key();
        let epochs = GroupFile::read_from(&self.manifest.get_group_path(group_name))?.epochs;
        let epochs = Client::new(epochs, self.tls.to_client_config()?).refresh_epochs().await?;
        match epochs.get_newest().epoch.members.iter().any(|member| member.public_key == public_key) {
            true => Err(error),
            false => Ok(create_outcome("not_member", "This replica has left its group")),
        }
    }

    async fn approve_manifest(&self, group_name: &str, config_path: &Path) -> anyhow::Result<Preview> {
        let _permit = self.permits.acquire().await?;
        if !config_path.exists() {
            return Ok(create_outcome(
                "not_member",
                "This replica is not set up yet, so it has nothing to approve",
            ));
        }
        let signer = Signer::connect(config_path, self.options, None, &self.tls).await?;
        match list_changes(&self.manifest, group_name, &signer.epochs)? {
            changes if changes.is_empty() && !has_unlisted_addition(&signer).await? => {
                Ok(create_outcome("unchanged", "The group matches the manifest"))
            }
            // Another replica could invent the addition, so that the cancellation replaces this member's open proposal.
            changes if changes.is_empty() && !signer.is_own_replica_the_entry() => bail!(
                "another member reports an open proposal of a host that the manifest lacks; nothing was signed. Repeat this \
                 command once this host's replica is ready"
            ),
            // A proposal without changes cancels the open ones.
            changes => signer.approve_changes(changes).await,
        }
    }
}

pub async fn run_approve(arguments: ApproveArguments) -> anyhow::Result<()> {
    let (manifest, host_name) =
        (Manifest::read_from(&arguments.host.manifest.manifest)?, &arguments.host.host);
    let state = StateDirectory::open(&manifest, host_name)?;
    let tls = state.select_tls_options(manifest.tls, arguments.tls);
    let permits = Semaphore::new(MAX_CONCURRENT_GROUPS);
    let approver = Arc::new(Approver { manifest, options: arguments.approval, tls, permits });
    let mut tasks = JoinSet::new();
    let listed_names: BTreeSet<_> =
        approver.manifest.list_instances(host_name)?.into_iter().map(|instance| instance.name).collect();
    let mut names = listed_names.clone();
    names.extend(state.list_installed_instances()?);
    for name in names {
        let (approver, config_path) = (approver.clone(), state.path.join(&name).join("config.toml"));
        let (group_name, is_listed) = (get_group_name(&name).to_owned(), listed_names.contains(&name));
        if is_listed {
            tasks.spawn(async move { (name, approver.approve_manifest(&group_name, &config_path).await) });
        } else if approver.manifest.groups.contains_key(&group_name) {
            tasks.spawn(async move { (name, approver.approve_departure(&group_name, &config_path).await) });
        }
    }
    let mut outcomes = tasks.join_all().await;
    outcomes.sort_by(|first, second| first.0.cmp(&second.0));

    let (mut results, mut paragraphs, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for (name, outcome) in outcomes {
        let Preview { mut json, text } = outcome.unwrap_or_else(|error| {
            errors.push(format!("{name}: {error:#}"));
            Preview { json: json!({"state": "failed", "error": format!("{error:#}")}), text: "Failed".into() }
        });
        paragraphs.push(format!("{name}: {text}"));
        json["instance"] = name.into();
        results.push(json);
    }
    arguments.format.print_result(&json!({"instances": results}), paragraphs.join("\n"))?;
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(())
}
