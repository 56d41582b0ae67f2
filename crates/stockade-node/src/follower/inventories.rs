//! Asks the sources what they store: periodically, which also renews the follower's pins, and all at once on demand.
//!
//! Bound: a silent source delays the others' answers by [`STRAGGLER_TIMEOUT`].
//! Memory: one inventory per source.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use stockade_client::{Inventory, proto::InventoryRequest};
use stockade_sync::StoredHistory;
use stockade_types::{HeightRanges, ReplicaId};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::upstream::Upstream;

/// How long the remaining sources are awaited once a quorum of members has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The height in `pins` covers only what the known inventories list. A source without one may hold any missing block, and
/// would prune it after one failed call.
fn include_missing_blocks(mut pins: InventoryRequest, stored: &StoredHistory) -> InventoryRequest {
    let missing_ranges = HeightRanges::from(1..=stored.final_height).compute_difference(&stored.held_ranges);
    pins.first_needed_height =
        pins.first_needed_height.into_iter().chain(missing_ranges.get_first_height()).min();
    pins
}

fn create_request(upstream: &Upstream, source: ReplicaId) -> InventoryRequest {
    let has_inventory = upstream.inventories.borrow().contains_key(&source);
    let pins = *upstream.pins.borrow();
    match upstream.is_archive && !has_inventory {
        true => include_missing_blocks(pins, &upstream.stored_history.borrow()),
        false => pins,
    }
}

/// Keeps at most one call open per source. A source that does not answer loses its inventory, so that nothing waits for it.
pub async fn poll_inventories(upstream: Arc<Upstream>) {
    let (mut pin_updates, mut calls, mut asked_sources) =
        (upstream.pins.subscribe(), JoinSet::new(), BTreeSet::new());
    loop {
        let (sources, pins, due_at) =
            (upstream.list_sources(), *pin_updates.borrow_and_update(), Instant::now() + POLL_INTERVAL);
        upstream
            .inventories
            .send_modify(|inventories| inventories.retain(|source, _| sources.contains(source)));
        for source in sources.into_iter().filter(|&source| asked_sources.insert(source)) {
            let (client, request) = (upstream.client.clone(), create_request(&upstream, source));
            calls.spawn(async move { (source, client.get_inventory(source, request).await) });
        }
        // A new pin must not wait for the next interval.
        let has_new_pin = |newest: &InventoryRequest| {
            newest.snapshot_height.is_some_and(|height| pins.snapshot_height != Some(height))
                || newest.first_needed_height.is_some() && pins.first_needed_height.is_none()
        };
        loop {
            tokio::select! {
                Some(Ok((source, inventory))) = calls.join_next() => {
                    asked_sources.remove(&source);
                    upstream.inventories.send_modify(|inventories| match inventory {
                        Ok(inventory) => _ = inventories.insert(source, Arc::new(inventory)),
                        Err(_) => _ = inventories.remove(&source),
                    });
                }
                _ = pin_updates.wait_for(has_new_pin) => break,
                () = sleep_until(due_at) => break,
            }
        }
    }
}

pub struct Inventories {
    pub answers: BTreeMap<ReplicaId, Inventory>,
    calls: JoinSet<Option<(ReplicaId, Inventory)>>,
}

impl Inventories {
    pub async fn fetch_from_sources(upstream: &Upstream) -> Self {
        let start_call = |source| {
            let (client, request) = (upstream.client.clone(), create_request(upstream, source));
            async move { Some((source, client.get_inventory(source, request).await.ok()?)) }
        };
        let calls = upstream.list_sources().into_iter().map(start_call).collect();
        let mut inventories = Self { answers: BTreeMap::new(), calls };
        let quorum = upstream.client.get_epochs().get_newest().thresholds.quorum;
        while inventories.iter_member_answers().count() < quorum && inventories.receive_answer().await {}
        timeout(STRAGGLER_TIMEOUT, async { while inventories.receive_answer().await {} }).await.ok();
        inventories
    }

    fn iter_member_answers(&self) -> impl Iterator<Item = &Inventory> {
        let answers = self.answers.iter().filter(|(source, _)| source.to_follower_index().is_none());
        answers.map(|(_, inventory)| inventory)
    }

    /// Waits until a call ends. Returns `false` if none is open.
    pub async fn receive_answer(&mut self) -> bool {
        let result = self.calls.join_next().await;
        result.map(|result| self.answers.extend(result.ok().flatten())).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_to_a_source_without_an_inventory_states_the_first_missing_height() {
        for (held_ranges, height, expected) in [
            (vec![1..=900], None, None),
            (vec![1..=23, 511..=900], None, Some(24)),
            (vec![1..=23, 511..=900], Some(500), Some(24)),
            (vec![1..=23, 511..=900], Some(7), Some(7)),
        ] {
            let held_ranges = HeightRanges::from_iter(held_ranges);
            let stored = StoredHistory { final_height: 900, held_ranges, ..StoredHistory::default() };
            let pins = InventoryRequest { first_needed_height: height, ..Default::default() };
            assert_eq!(include_missing_blocks(pins, &stored).first_needed_height, expected);
        }
    }
}
