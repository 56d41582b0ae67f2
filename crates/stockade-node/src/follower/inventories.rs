//! Asks all sources at once what they store.
//!
//! Bound: a silent source delays the others' answers by [`STRAGGLER_TIMEOUT`].
//! Memory: one inventory per source.

use std::{collections::BTreeMap, time::Duration};

use stockade_client::Inventory;
use stockade_types::ReplicaId;
use tokio::{task::JoinSet, time::timeout};

use super::upstream::Upstream;

/// How long the remaining sources are awaited once a quorum of members has answered.
pub const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Inventories {
    pub answers: BTreeMap<ReplicaId, Inventory>,
    calls: JoinSet<Option<(ReplicaId, Inventory)>>,
}

impl Inventories {
    pub async fn fetch_from_sources(upstream: &Upstream) -> Self {
        let start_call = |source| {
            let client = upstream.client.clone();
            async move { Some((source, client.get_inventory(source).await.ok()?)) }
        };
        let calls = upstream.list_sources().into_iter().map(start_call).collect();
        let mut inventories = Self { answers: BTreeMap::new(), calls };
        let quorum = upstream.client.get_epochs().get_newest().thresholds.quorum;
        while inventories.iter_member_answers().count() < quorum && inventories.receive_answer().await {}
        timeout(STRAGGLER_TIMEOUT, async { while inventories.receive_answer().await {} }).await.ok();
        inventories
    }

    pub fn iter_member_answers(&self) -> impl Iterator<Item = &Inventory> {
        let answers = self.answers.iter().filter(|(source, _)| source.to_follower_index().is_none());
        answers.map(|(_, inventory)| inventory)
    }

    /// Waits until a call ends. Returns `false` if none is open.
    pub async fn receive_answer(&mut self) -> bool {
        let result = self.calls.join_next().await;
        result.map(|result| self.answers.extend(result.ok().flatten())).is_some()
    }

    /// Adds the answers that have arrived since the last call.
    pub fn collect_late_answers(&mut self) {
        let results = std::iter::from_fn(|| self.calls.try_join_next());
        self.answers.extend(results.filter_map(|result| result.ok().flatten()));
    }
}
