//! Chooses the replica through which a command submits, and reads its report.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use stockade_accountability::ProposalReport;
use stockade_client::Client;
use stockade_types::ReplicaId;

use crate::{client::check_member, output::escape_text};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long a replica may take to show what another member has already confirmed.
pub(super) const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns `required`, or else the first ready member, starting with `preferred`. Without one, any voter serves,
/// since a change may be what makes the members ready again.
pub(super) async fn choose_replica(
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
pub(super) async fn connect_entry_replica(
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
pub(super) async fn wait_for_report(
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

pub(super) async fn fetch_report(client: &Client, replica: ReplicaId) -> anyhow::Result<ProposalReport> {
    serde_json::from_value(client.get_proposals(replica).await?)
        .with_context(|| format!("replica {replica} sent a malformed list of proposals"))
}
