//! Checks that every replica returns the same log, and that it agrees with every receipt.
//!
//! Memory: 8 bytes per saved message.

use std::{collections::BTreeSet, num::NonZeroU64, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use stockade_client::{Client, ClientConfig};
use stockade_types::{Digest, EpochChain, Member};
use tokio::task::JoinSet;

/// A replica fails the check if it returns no further message for this long.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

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

/// Reads the first `message_count` messages from `member` alone, and returns a digest of their ids.
async fn read_log(
    epochs: EpochChain,
    member: &Member,
    message_count: u64,
    receipts: &Receipts,
) -> anyhow::Result<Digest> {
    let members = epochs.get_newest().members.iter();
    let api_addresses = members.map(|replica| (replica, member.api_address.clone())).collect();
    let client = Client::new(epochs, ClientConfig { api_addresses, ..ClientConfig::default() });
    let (mut subscription, mut digest) = (client.subscribe(0), Digest::ZERO);
    while subscription.get_next_index() < message_count {
        let next_index = subscription.get_next_index();
        let messages = tokio::time::timeout(PAGE_TIMEOUT, subscription.receive_messages())
            .await
            .with_context(|| format!("it has no message at index {next_index} after {PAGE_TIMEOUT:?}"))??;
        for entry in messages.iter().take_while(|entry| entry.index < message_count) {
            receipts.check_message(entry.index, entry.message.get_id())?;
            digest = Digest::of_parts("stockade/dev-audit", [&digest.0[..], &entry.message.get_id().0]);
        }
    }
    Ok(digest)
}

/// Returns the number of compared messages, and a description of each failure.
pub async fn audit_logs(client: &Client, receipts: Receipts) -> (u64, Vec<String>) {
    let epochs = client.get_epochs();
    let members = &epochs.get_newest().epoch.members;
    let mut message_count = receipts.id_prefixes.len() as u64;
    for member in members {
        let status = client.get_status(member.replica).await.unwrap_or_default();
        message_count = message_count.max(status["message_count"].as_u64().unwrap_or(0));
    }
    let mut failures =
        Vec::from_iter(receipts.conflicting_index.map(|index| format!("two receipts have index {index}")));
    let receipts = Arc::new(receipts);
    let reads = members.iter().cloned().map(|member| {
        let (epochs, receipts) = (epochs.clone(), receipts.clone());
        async move {
            let result = read_log(epochs, &member, message_count, &receipts).await;
            result.with_context(|| format!("log of replica {}", member.replica))
        }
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
