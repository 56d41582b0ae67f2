//! Fetches the missing and damaged blocks below the head, highest first, from any source that claims them.
//!
//! Invariant: their records are stored as unconfirmed, since no state precedes them from which they could be executed.
//! Bound: a source delays a round by at most [`WINDOW_TIMEOUT`] per window that it supplies, and once more.
//! Memory: one block.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use stockade_client::{ReplicaFailure, VerifiedBlock};
use stockade_types::{HeightRanges, HistoryItem, ReplicaId};
use tokio::time::{sleep, timeout};

use super::upstream::{LogInput, Upstream};

const WINDOW_BLOCKS: u64 = 256;
const WINDOW_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after a round of all sources doubles between these, while no block arrives.
const MIN_ROUND_DELAY: Duration = Duration::from_millis(500);
const MAX_ROUND_DELAY: Duration = Duration::from_secs(30);

pub async fn fill_gaps(upstream: Arc<Upstream>) {
    let (mut needed_heights, mut delay) = (upstream.needed_heights.subscribe(), MIN_ROUND_DELAY);
    while needed_heights.wait_for(|heights| !heights.is_empty()).await.is_ok() {
        let mut fetched_heights = HeightRanges::default();
        for source in upstream.list_sources() {
            if let Err(failure) = fetch_claimed_blocks(&upstream, source, &mut fetched_heights).await {
                tracing::debug!(cause = upstream.describe_failure(&failure), "cannot fill a gap");
            }
        }
        delay = if fetched_heights.is_empty() { MAX_ROUND_DELAY.min(2 * delay) } else { MIN_ROUND_DELAY };
        sleep(delay).await;
    }
}

/// Adds to `fetched_heights`, which the needed heights reflect only later.
async fn fetch_claimed_blocks(
    upstream: &Upstream,
    source: ReplicaId,
    fetched_heights: &mut HeightRanges,
) -> Result<(), ReplicaFailure> {
    let list_needed = |fetched: &HeightRanges| upstream.needed_heights.borrow().compute_difference(fetched);
    if list_needed(fetched_heights).is_empty() {
        return Ok(());
    }
    let claimed_heights = upstream.client.get_inventory(source).await?.intact_heights;
    loop {
        upstream.wait_for_confirmation().await;
        let highest =
            list_needed(fetched_heights).compute_intersection(&claimed_heights).iter_ranges().next_back();
        let Some((first_height, last_height)) = highest.map(RangeInclusive::into_inner) else {
            return Ok(());
        };
        let heights = first_height.max(last_height.saturating_sub(WINDOW_BLOCKS - 1))..=last_height;
        let result = timeout(WINDOW_TIMEOUT, fetch_window(upstream, source, heights, fetched_heights)).await;
        upstream.ask_event_loop(LogInput::Flush).await;
        let Ok(result) = result else { return Ok(()) };
        result?;
    }
}

async fn fetch_window(
    upstream: &Upstream,
    source: ReplicaId,
    heights: RangeInclusive<u64>,
    fetched_heights: &mut HeightRanges,
) -> Result<(), ReplicaFailure> {
    let (mut stream, mut proven_height) =
        (upstream.client.subscribe_blocks(source, heights.clone()).await?, 0);
    for height in heights {
        let VerifiedBlock { record, batches, proof } = stream.receive_block().await?;
        let is_new_proof = std::mem::replace(&mut proven_height, proof.certificate.block.height) < height;
        // The stream may fail before the certified block.
        let proof = (is_new_proof && record.certificate.is_none()).then_some(HistoryItem::Proof(proof));
        let items = HistoryItem::list_block_items(Arc::new(record.to_unconfirmed()), batches);
        upstream.send_input(LogInput::Items(proof.into_iter().chain(items).collect())).await;
        fetched_heights.insert_range(height..=height);
    }
    Ok(())
}
