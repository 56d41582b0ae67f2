//! Whether the deduplication table can hold the live messages after a change of `max_live_messages`.

use anyhow::{Context, ensure};
use stockade_client::Client;
use stockade_types::{Epoch, ReplicaId};

/// The count is the claim of `replica`, normally the signer's own.
pub async fn check_live_messages(
    client: &Client,
    replica: ReplicaId,
    current: &Epoch,
    next: &Epoch,
) -> anyhow::Result<()> {
    let limit = next.parameters.max_live_messages;
    if limit >= current.parameters.max_live_messages {
        return Ok(());
    }
    let live_count = (client.get_status(replica).await?["live_message_count"].as_u64())
        .with_context(|| format!("replica {replica} sent a status without live_message_count"))?;
    ensure!(
        live_count < limit,
        "max_live_messages {limit} does not exceed the {live_count} unexpired messages at replica {replica}, so the group \
         would refuse messages for up to max_lifetime_ms = {}. Reduce the load and wait until they expire, or lower it in steps",
        current.parameters.max_lifetime_ms
    );
    Ok(())
}
