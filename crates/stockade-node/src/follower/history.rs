//! Connects the members' reconciler, which verifies every response, to the sources and to the follower's disk.
//!
//! Invariant: no response is accepted without a recent confirmation of the epochs.
//! Memory: that of the reconciler, which also bounds its unstored items, and of one [`SourceFetcher`].

use std::{sync::Arc, time::Duration};

use stockade_gossip::Outcome;
use stockade_sync::{CatchUpEvent, CatchUpRequest, DiskReport, FollowerHistory, Inventory};
use stockade_types::{MAX_MEMBERS, ReplicaId};
use tokio::{sync::mpsc, task::block_in_place, time::sleep};

use super::{
    source_fetcher::SourceFetcher,
    upstream::{Report, Upstream},
};

/// Of the reconciler's timeouts, while it has targets.
const TICK_INTERVAL: Duration = Duration::from_millis(25);

pub async fn reconcile_history(upstream: Arc<Upstream>) {
    let ((event_sender, events), (report_sender, reports)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    tokio::spawn(execute_events(upstream.clone(), events, report_sender));
    run_reconciler(&upstream, event_sender, reports).await;
}

/// It has its own task, so that no source is charged for a wait for the disk.
async fn execute_events(
    upstream: Arc<Upstream>,
    mut events: mpsc::UnboundedReceiver<CatchUpEvent>,
    reports: mpsc::UnboundedSender<DiskReport>,
) {
    while let Some(event) = events.recv().await {
        if let CatchUpEvent::StoreItems(items) = event {
            upstream.send_report(Report::Items(items)).await;
        } else if let CatchUpEvent::QueryDisk(query) = event {
            upstream.flush_items().await;
            reports.send(block_in_place(|| query.read_report(&upstream.reader))).ok();
        }
    }
}

/// Returns `None` for a source of an earlier release, which cannot answer the reconciler.
fn convert_inventory(inventory: &stockade_client::Inventory) -> Option<Inventory> {
    Some(Inventory {
        damaged_ranges: inventory.damaged_heights.clone()?,
        held_ranges: inventory.intact_heights.clone(),
        unconfirmed_ranges: inventory.unconfirmed_heights.clone(),
        has_retention: !inventory.keeps_all_results,
        ..Inventory::default()
    })
}

fn update_pin(upstream: &Upstream, history: &FollowerHistory) {
    let group_height = upstream.get_confirmed_block().map_or(0, |block| block.height);
    let height = history.find_first_needed_height(group_height, *upstream.awaited_result_height.borrow());
    let height = height.filter(|_| upstream.is_archive);
    upstream.pins.send_if_modified(|pins| std::mem::replace(&mut pins.first_needed_height, height) != height);
}

async fn run_reconciler(
    upstream: &Arc<Upstream>,
    events: mpsc::UnboundedSender<CatchUpEvent>,
    mut reports: mpsc::UnboundedReceiver<DiskReport>,
) {
    let (mut history, mut fetcher) = (FollowerHistory::default(), SourceFetcher::new(upstream.clone()));
    let (mut stored_updates, mut inventories) =
        (upstream.stored_history.subscribe(), upstream.inventories.subscribe());
    let (mut epochs, get_now) = (upstream.client.get_epochs(), || upstream.clock.get_now().instant);
    loop {
        tokio::select! {
            Ok(()) = stored_updates.changed() => {
                history.set_stored_history(stored_updates.borrow_and_update().clone());
                update_pin(upstream, &history);
            }
            // The code below takes the inventories.
            Ok(()) = inventories.changed() => inventories.mark_changed(),
            Some(report) = reports.recv() => history.handle_report(&epochs, report),
            response = fetcher.receive_response() => {
                let outcome = match (response.request, &response.body) {
                    (CatchUpRequest::Blocks(request), Some(body)) if upstream.is_confirmed() => {
                        let epochs = upstream.client.get_epochs();
                        history.handle_response((get_now(), &epochs), response.holder, request, body)
                    }
                    _ => Outcome::Missing,
                };
                fetcher.record_outcome(&response, outcome);
            }
            () = sleep(TICK_INTERVAL), if !history.is_idle() => {}
        }
        let previous_epochs = std::mem::replace(&mut epochs, upstream.client.get_epochs());
        if previous_epochs.get_newest().epoch != epochs.get_newest().epoch {
            (0..MAX_MEMBERS).for_each(|index| history.reset_holder(ReplicaId::from_index(index)));
            inventories.mark_changed();
        }
        if inventories.has_changed().is_ok_and(|has_changed| has_changed) {
            let inventories = inventories.borrow_and_update().clone();
            for (holder, source) in upstream.list_holders() {
                history.set_inventory(
                    holder,
                    inventories.get(&source).and_then(|stated| convert_inventory(stated)),
                );
            }
            update_pin(upstream, &history);
        }
        fetcher.set_needs(if upstream.is_confirmed() {
            history.collect_needs(get_now(), &epochs)
        } else {
            Vec::new()
        });
        std::iter::from_fn(|| history.poll_event()).for_each(|event| _ = events.send(event));
    }
}
