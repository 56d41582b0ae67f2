//! `fleet approve`: signs, in every group of a host, the proposal that makes the group match the manifest.

use std::{path::PathBuf, sync::Arc};

use anyhow::ensure;
use serde_json::json;
use tokio::{sync::Semaphore, task::JoinSet};

use super::{HostOptions, changes::list_changes, manifest::Manifest, state_directory::StateDirectory};
use crate::{
    client::{MAX_CONCURRENT_GROUPS, TlsOptions},
    member::{ApprovalOptions, Preview, Signer},
    output::OutputFormat,
};

/// Approve the manifest's members, addresses, parameters and leader order in every group of this host
///
/// Run it on the hosts in any order, or at once. A group changes when a quorum of its members has approved.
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

impl Approver {
    async fn approve_manifest(&self, group_name: &str, config_path: PathBuf) -> anyhow::Result<Preview> {
        let _permit = self.permits.acquire().await?;
        if !config_path.exists() {
            return Ok(create_outcome(
                "not_member",
                "This replica is not set up yet, so it has nothing to approve",
            ));
        }
        let signer = Signer::connect(&config_path, self.options, None, &self.tls).await?;
        match list_changes(&self.manifest, group_name, &signer.epochs)? {
            changes if changes.is_empty() => {
                Ok(create_outcome("unchanged", "The group matches the manifest"))
            }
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
    for instance in approver.manifest.list_instances(host_name)? {
        let config_path = state.get_instance_path(&instance).join("config.toml");
        let (approver, group_name) = (approver.clone(), instance.group_name.to_owned());
        tasks
            .spawn(async move { (instance.name, approver.approve_manifest(&group_name, config_path).await) });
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
