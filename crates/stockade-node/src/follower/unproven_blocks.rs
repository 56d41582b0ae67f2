//! Fetches a proof of the held blocks that have none. A follower of `0b23896e` left up to 31 of them below each gap.
//!
//! Invariant: it stores only proofs, summaries, and certificates of the stored records.
//! Memory: one block.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use stockade_storage::Reader;
use stockade_types::{FinalBlock, HeightRanges, HistoryItem, ReplicaId};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};

use super::{
    stream_proofs::StreamProofs,
    upstream::{Report, Upstream},
};

const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after a round doubles between these.
const ROUND_DELAYS: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(30);

pub async fn fetch_missing_proofs(upstream: Arc<Upstream>) {
    let mut delay = *ROUND_DELAYS.start();
    loop {
        upstream.wait_for_confirmation().await;
        for source in upstream.list_sources() {
            let inventory = upstream.inventories.borrow().get(&source).cloned();
            let Some(inventory) = inventory else { continue };
            let unproven_heights = block_in_place(|| list_unproven_heights(&upstream.reader));
            if unproven_heights.is_empty() {
                break;
            }
            for heights in unproven_heights.compute_intersection(&inventory.intact_heights).iter_ranges() {
                copy_proofs(&upstream, source, heights).await;
                upstream.flush_items().await;
            }
        }
        sleep(delay).await;
        delay = (2 * delay).min(*ROUND_DELAYS.end());
    }
}

/// Each run of them ends below a missing or damaged height.
fn list_unproven_heights(reader: &Reader) -> HeightRanges {
    let is_uncertified =
        |&height: &u64| reader.read_block(height).is_ok_and(|block| block.certificate.is_none());
    let intact_heights = reader.get_held_ranges().compute_difference(&reader.get_damaged_ranges());
    (intact_heights.iter_ranges().map(|heights| *heights.end()))
        .filter(|&height| height < reader.get_final_height())
        .filter(|&height| is_uncertified(&height) && reader.read_block_proof(height).is_err())
        .flat_map(|height| (1..=height).rev().take_while(is_uncertified))
        .filter(|&height| reader.read_block_proof(height).is_err())
        .collect()
}

/// Returns `None` after a failure.
async fn copy_proofs(upstream: &Upstream, source: ReplicaId, heights: RangeInclusive<u64>) -> Option<()> {
    let mut stream = upstream.client.subscribe_blocks(source, heights.clone()).await.ok()?;
    let mut proofs = StreamProofs::default();
    for height in heights {
        let mut block = timeout(BLOCK_TIMEOUT, stream.receive_block()).await.ok()?.ok()?;
        let stored = block_in_place(|| upstream.reader.read_block(height)).ok()?;
        (upstream.is_confirmed() && stored.summary == block.record.summary).then_some(())?;
        let mut items = proofs.certify_block(&mut block);
        if let certificate @ Some(_) = block.record.certificate {
            let record = FinalBlock { certificate, ..Arc::unwrap_or_clone(stored) };
            items.extend(HistoryItem::list_block_items(Arc::new(record), Vec::new()));
        }
        upstream.send_report(Report::Items(items)).await;
    }
    Some(())
}
