//! Whether the services can follow a change of `service_version`.
//!
//! Invariant: only a member's own statement counts. A service that lacks the version stops, and its replica admits nothing.

use anyhow::ensure;
use serde::Deserialize;
use stockade_client::Client;
use stockade_types::{Epoch, Membership, ReplicaId};
use tokio::task::JoinSet;

use crate::output::format_replicas;

#[derive(Deserialize)]
struct VersionStatement {
    supported_service_versions: Option<Vec<u64>>,
}

async fn is_version_supported(client: Client, replica: ReplicaId, version: u64) -> bool {
    let status = client.get_status(replica).await.ok();
    let statement = status.and_then(|status| serde_json::from_value::<VersionStatement>(status).ok());
    statement
        .and_then(|statement| statement.supported_service_versions)
        .is_some_and(|list| list.contains(&version))
}

/// Fails unless a quorum of `next` supports a changed version, and returns a warning about the other members.
pub async fn check_service_version(
    client: &Client,
    current: &Epoch,
    next: &Membership,
) -> anyhow::Result<Option<String>> {
    let version = next.epoch.parameters.service_version;
    if version == current.parameters.service_version {
        return Ok(None);
    }
    let start_check = |replica| {
        let check = is_version_supported(client.clone(), replica, version);
        async move { (replica, check.await) }
    };
    let mut answers = next.members.iter().map(start_check).collect::<JoinSet<_>>().join_all().await;
    answers.sort_unstable();
    let others: Vec<_> = answers.iter().filter(|answer| !answer.1).map(|answer| answer.0).collect();
    let (supporter_count, quorum) = (answers.len() - others.len(), next.thresholds.quorum);
    let cause = format!(
        "replicas {} do not answer, or have no service that supports service_version {version}",
        format_replicas(&others)
    );
    ensure!(
        supporter_count >= quorum,
        "{cause}. That leaves {supporter_count} members, but the quorum is {quorum}; upgrade their services first"
    );
    Ok((!others.is_empty()).then(|| format!("{cause}; their services stop until they are upgraded")))
}
