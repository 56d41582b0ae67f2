//! Checks that every replica returns the same log, and that it agrees with every receipt.
//!
//! Rationale: an id is the hash of its message, so all ids are read from every replica, but each payload from only
//! one. That keeps the check of a large group short.
//! Memory: 8 bytes per saved message.

use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use stockade_client::{Client, ClientConfig};
use stockade_types::{Digest, EpochChain, Member, ReplicaId};
use tokio::task::JoinSet;

/// A replica fails the check if it returns no further message for this long.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What the verified receipts say about the log.
#[derive(Default)]
pub struct Receipts {
    /// A prefix of the message id at each index that has a receipt.
    id_prefixes: Vec<Option<NonZeroU64>>,
    /// The first index that has receipts for two messages.
    conflicting_index: Option<u64>,
}

fn get_id_prefix(message_id: Digest) -> NonZeroU64 {
    NonZeroU64::MIN | u64::from_le_bytes(std::array::from_fn(|index| message_id.0[index]))
}

impl Receipts {
    pub fn record_receipt(&mut self, index: u64, message_id: Digest) {
        self.id_prefixes.resize(self.id_prefixes.len().max(index as usize + 1), None);
        if self.id_prefixes[index as usize].replace(get_id_prefix(message_id)).is_some() {
            self.conflicting_index.get_or_insert(index);
        }
    }

    fn check_message(&self, index: u64, message_id: Digest) -> anyhow::Result<()> {
        let expected = self.id_prefixes.get(index as usize).copied().flatten();
        ensure!(
            expected.is_none_or(|prefix| prefix == get_id_prefix(message_id)),
            "index {index} holds message {message_id}, but its receipt is for another message"
        );
        Ok(())
    }
}

/// Returns a digest of the first `message_count` ids that `replica` lists.
async fn read_ids(
    client: &Client,
    replica: ReplicaId,
    message_count: u64,
    receipts: &Receipts,
) -> anyhow::Result<Digest> {
    let (mut index, mut digest, mut deadline) = (0, Digest::ZERO, Instant::now() + PAGE_TIMEOUT);
    while index < message_count {
        let message_ids = match client.read_message_ids(replica, index).await {
            // A replica that is still catching up after an overload refuses reads, but reports its status.
            Err(_) if Instant::now() < deadline && client.get_status(replica).await.is_ok() => Vec::new(),
            result => result?,
        };
        if message_ids.is_empty() {
            ensure!(Instant::now() < deadline, "it has no message at index {index} after {PAGE_TIMEOUT:?}");
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        }
        for message_id in message_ids.into_iter().take((message_count - index) as usize) {
            receipts.check_message(index, message_id)?;
            digest = Digest::of_parts("stockade/dev-audit", [&digest.0[..], &message_id.0]);
            index += 1;
        }
        deadline = Instant::now() + PAGE_TIMEOUT;
    }
    Ok(digest)
}

/// Reads the messages at `indexes` from `member` alone. The client verifies each payload against its proof.
async fn read_payloads(
    epochs: EpochChain,
    member: &Member,
    indexes: Range<u64>,
    receipts: &Receipts,
) -> anyhow::Result<()> {
    let members = epochs.get_newest().members.iter();
    let api_addresses = members.map(|replica| (replica, member.api_address.clone())).collect();
    let client = Client::new(epochs, ClientConfig { api_addresses, ..ClientConfig::default() });
    let mut subscription = client.subscribe(indexes.start);
    while subscription.get_next_index() < indexes.end {
        let index = subscription.get_next_index();
        let messages =
            tokio::time::timeout(PAGE_TIMEOUT, subscription.receive_messages()).await.with_context(
                || format!("it returns no proven message at index {index} within {PAGE_TIMEOUT:?}"),
            )??;
        messages.iter().try_for_each(|entry| receipts.check_message(entry.index, entry.message.get_id()))?;
    }
    Ok(())
}

/// Returns the number of compared messages, and a description of each failure.
pub async fn audit_logs(client: &Client, receipts: Receipts) -> (u64, Vec<String>) {
    let epochs = client.refresh_epochs().await.unwrap_or_else(|_| client.get_epochs());
    let members = &epochs.get_newest().epoch.members;
    let mut message_count = receipts.id_prefixes.len() as u64;
    for member in members {
        let status = client.get_status(member.replica).await.unwrap_or_default();
        message_count = message_count.max(status["message_count"].as_u64().unwrap_or(0));
    }
    let mut failures =
        Vec::from_iter(receipts.conflicting_index.map(|index| format!("two receipts have index {index}")));
    let (receipts, share_count) = (Arc::new(receipts), members.len() as u64);
    let reads = (0..).zip(members.clone()).map(|(share, member)| {
        let (client, receipts) = (client.clone(), receipts.clone());
        let indexes = message_count * share / share_count..message_count * (share + 1) / share_count;
        let context = format!("log of replica {}", member.replica);
        let read_log = async move {
            let digest = read_ids(&client, member.replica, message_count, &receipts).await?;
            read_payloads(client.get_epochs(), &member, indexes, &receipts).await.map(|()| digest)
        };
        async { read_log.await.context(context) }
    });
    let mut digests = BTreeSet::new();
    for result in reads.collect::<JoinSet<_>>().join_all().await {
        match result {
            Ok(digest) => drop(digests.insert(digest)),
            Err(error) => failures.push(format!("{error:#}")),
        }
    }
    if digests.len() > 1 {
        failures.push(format!("the replicas hold {} different logs", digests.len()));
    }
    (message_count, failures)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_a_log_or_a_receipt_that_contradicts_a_receipt() {
        let (first, second) = (Digest([2; 32]), Digest([4; 32]));
        let mut receipts = Receipts::default();
        receipts.record_receipt(3, first);
        assert!(receipts.check_message(3, first).is_ok() && receipts.check_message(2, second).is_ok());
        assert!(receipts.check_message(3, second).is_err());
        assert_eq!(receipts.conflicting_index, None);
        receipts.record_receipt(3, second);
        assert_eq!(receipts.conflicting_index, Some(3));
    }
}
