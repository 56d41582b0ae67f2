//! Fetches the summaries of each gap that has a held block below it. After a change of keys, a client accepts that
//! block only with the summaries that link it to the end of its epoch.
//!
//! Invariant: a summary is stored only if the proven one above it states its digest.
//! Memory: [`MAX_DESCENDANT_COUNT`] summaries, and one range per gap.

use std::{ops::RangeInclusive, sync::Arc};

use stockade_client::proto::MAX_DESCENDANT_COUNT;
use stockade_types::{HeightRanges, HistoryItem};
use tokio::task::block_in_place;

use super::{
    backfill::RoundTimer,
    upstream::{LogInput, Upstream},
};

pub async fn link_gaps(upstream: Arc<Upstream>) {
    let (mut timer, mut linked_heights) = (RoundTimer::new(&upstream), HeightRanges::default());
    loop {
        let needed_heights = timer.wait_for_round(&upstream).await;
        linked_heights = linked_heights.compute_intersection(&needed_heights);
        let (linked_count, lowest_height) =
            (linked_heights.count_heights(), upstream.reader.get_lowest_height());
        let gaps = needed_heights.compute_difference(&linked_heights);
        for heights in gaps.iter_ranges().rev().filter(|heights| *heights.start() > lowest_height) {
            link_heights(&upstream, heights, &mut linked_heights).await;
        }
        timer.record_round(linked_heights.count_heights() > linked_count);
    }
}

/// Descends from the record or the linked summary above `heights`, until no source has the next summaries.
async fn link_heights(
    upstream: &Upstream,
    heights: RangeInclusive<u64>,
    linked_heights: &mut HeightRanges,
) -> Option<()> {
    let (reader, child_height, mut sources) = (&upstream.reader, heights.end() + 1, upstream.list_sources());
    let mut child = block_in_place(|| match linked_heights.contains_height(child_height) {
        true => reader.read_unverified_summary(child_height),
        false => reader.read_block(child_height).ok().map(|block| block.summary),
    })?;
    while child.height > *heights.start() {
        let last_height = child.height - 1;
        let first_height = last_height.saturating_sub(MAX_DESCENDANT_COUNT.into()).max(*heights.start());
        let stored = block_in_place(|| {
            (first_height..=last_height).try_fold(child, |child, _| reader.read_parent_summary(&child).ok())
        });
        child = match stored {
            Some(summary) => summary,
            None => {
                let anchor = (last_height, child.previous);
                let summaries =
                    upstream.client.fetch_ancestors(&mut sources, first_height, anchor).await.ok()?;
                let first_summary = summaries[0];
                upstream
                    .send_input(LogInput::Items(summaries.into_iter().map(HistoryItem::Summary).collect()))
                    .await;
                upstream.ask_event_loop(LogInput::Flush).await;
                first_summary
            }
        };
        linked_heights.insert_range(first_height..=last_height);
    }
    Some(())
}
