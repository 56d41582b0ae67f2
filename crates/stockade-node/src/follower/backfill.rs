//! Fetches the blocks below the head that are missing, damaged or without a proof, in the order of a [`BackfillPlan`].
//!
//! Invariant: their records are stored as unconfirmed, since no state precedes them from which they could be executed.
//! Bound: while another source has a needed block, a slow or silent one delays a round by [`RATE_PERIOD`].
//! Memory: one block, and one inventory per source.

use std::{ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use stockade_client::{BlockStream, FailureKind, ReplicaFailure, VerifiedBlock};
use stockade_replica::LaneCheck;
use stockade_storage::Reader;
use stockade_types::{HeightRanges, HistoryItem, ReplicaId, is_bug_planted};
use tokio::{
    sync::watch,
    task::block_in_place,
    time::{Instant, timeout},
};

use super::{
    backfill_plan::BackfillPlan,
    inventories::{Inventories, STRAGGLER_TIMEOUT},
    pruning_race::PruningRace,
    stream_proofs::StreamProofs,
    upstream::{LogInput, Upstream},
};

/// A source's rate is compared with the others' after each such time of waiting for it.
const RATE_PERIOD: Duration = Duration::from_secs(2);
/// A window that fails sooner says nothing about its source's rate.
const MAX_PROMPT_FAILURE_WAIT: Duration = Duration::from_millis(500);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// A round keeps its rates and failures for at most this long, and one window.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(120);
/// The pause after a round doubles between these, while nothing arrives.
const MIN_ROUND_DELAY: Duration = Duration::from_millis(500);
const MAX_ROUND_DELAY: Duration = Duration::from_secs(30);

/// Paces the attempts to obtain the needed heights.
pub struct RoundTimer {
    updates: watch::Receiver<HeightRanges>,
    /// At the start of the last round.
    needed_heights: HeightRanges,
    delay: Duration,
}

impl RoundTimer {
    pub fn new(upstream: &Upstream) -> Self {
        let updates = upstream.needed_heights.subscribe();
        Self { updates, needed_heights: HeightRanges::default(), delay: MIN_ROUND_DELAY }
    }

    fn has_new_heights(&self) -> bool {
        !self.updates.borrow().compute_difference(&self.needed_heights).is_empty()
    }

    /// Returns the heights that have been stored or have expired since the start of the round.
    fn list_obsolete_heights(&self) -> HeightRanges {
        self.needed_heights.compute_difference(&self.updates.borrow())
    }

    /// Returns the needed heights after the pause, which a new one ends.
    pub async fn wait_for_round(&mut self, upstream: &Upstream) -> HeightRanges {
        let has_grown = |heights: &HeightRanges| !heights.compute_difference(&self.needed_heights).is_empty();
        if timeout(self.delay, self.updates.wait_for(has_grown)).await.is_ok() {
            self.delay = MIN_ROUND_DELAY;
        }
        self.updates
            .wait_for(|heights| !heights.is_empty())
            .await
            .map(drop)
            .expect("`upstream` owns the sender");
        upstream.wait_for_confirmation().await;
        self.needed_heights = self.updates.borrow().clone();
        self.needed_heights.clone()
    }

    pub fn record_round(&mut self, has_progressed: bool) {
        self.delay = if has_progressed { MIN_ROUND_DELAY } else { MAX_ROUND_DELAY.min(2 * self.delay) };
    }
}

struct Backfill {
    upstream: Arc<Upstream>,
    proofs: StreamProofs,
    lane_check: LaneCheck,
    race: PruningRace,
}

pub async fn fill_gaps(upstream: Arc<Upstream>) {
    let (mut timer, (proofs, lane_check)) = (RoundTimer::new(&upstream), Default::default());
    let mut backfill =
        Backfill { upstream: upstream.clone(), proofs, lane_check, race: PruningRace::new(Instant::now()) };
    loop {
        let needed_heights = timer.wait_for_round(&upstream).await;
        let unproven_heights = block_in_place(|| list_unproven_heights(&upstream.reader, &needed_heights));
        let has_progressed =
            backfill.run_round(needed_heights.compute_union(&unproven_heights), &timer).await;
        timer.record_round(has_progressed);
    }
}

/// Returns the held blocks without a proof. Each run of them ends below one of the missing or damaged `needed_heights`.
fn list_unproven_heights(reader: &Reader, needed_heights: &HeightRanges) -> HeightRanges {
    let is_uncertified =
        |&height: &u64| reader.read_block(height).is_ok_and(|block| block.certificate.is_none());
    (needed_heights.iter_ranges().map(|heights| heights.start() - 1))
        .filter(|&height| is_uncertified(&height) && reader.read_block_proof(height).is_err())
        .flat_map(|height| (1..=height).rev().take_while(is_uncertified))
        .filter(|&height| reader.read_block_proof(height).is_err())
        .collect()
}

impl Backfill {
    /// Returns whether fewer heights are needed afterwards.
    async fn run_round(&mut self, needed_heights: HeightRanges, timer: &RoundTimer) -> bool {
        let (upstream, needed_count) = (self.upstream.clone(), needed_heights.count_heights());
        let block_interval_ms = upstream.client.get_epochs().get_newest().epoch.parameters.block_interval_ms;
        let mut plan = BackfillPlan::new(upstream.list_sources(), needed_heights, block_interval_ms);
        let (mut inventories, started_at) =
            (Inventories::fetch_from_sources(&upstream).await, Instant::now());
        self.race = PruningRace::new(started_at);
        while started_at.elapsed() < MAX_ROUND_DURATION
            && !plan.needed_heights.is_empty()
            && !timer.has_new_heights()
        {
            plan.needed_heights = plan.needed_heights.compute_difference(&timer.list_obsolete_heights());
            inventories.collect_late_answers();
            for (source, inventory) in std::mem::take(&mut inventories.answers) {
                plan.set_claim(source, inventory.intact_heights);
            }
            match plan.choose_window() {
                Some((source, heights)) => {
                    self.fetch_window(&mut plan, source, heights).await;
                    self.update_race(&plan, source);
                }
                None if inventories.receive_answer().await => {}
                None => break,
            }
        }
        upstream.is_head_paused.send_replace(false);
        upstream.ask_event_loop(LogInput::Flush).await;
        plan.needed_heights.count_heights() < needed_count
    }

    /// Does nothing if `source` is too slow, so that no hostile one sets the rate.
    fn update_race(&mut self, plan: &BackfillPlan, source: ReplicaId) {
        if !plan.is_pruned_by_members(self.upstream.client.get_epochs().get_newest().thresholds.one_honest) {
            self.race = PruningRace::new(Instant::now());
        } else if !plan.is_too_slow(source) {
            self.race.update_link_use(Instant::now());
        }
        let is_paused = self.race.is_head_paused();
        if !self.upstream.is_head_paused.send_replace(is_paused) && is_paused {
            tracing::warn!(
                "copying the gap before new blocks, since the members prune it faster than it arrives"
            );
        }
    }

    /// Records the outcome in `plan`.
    async fn fetch_window(
        &mut self,
        plan: &mut BackfillPlan,
        source: ReplicaId,
        mut heights: RangeInclusive<u64>,
    ) {
        self.upstream.wait_for_confirmation().await;
        let Err(failure) = self.copy_blocks(plan, source, &mut heights).await else { return };
        tracing::debug!(cause = self.upstream.describe_failure(&failure), "cannot fill a gap");
        match failure.kind {
            FailureKind::Refused(_) | FailureKind::Unproven => {
                plan.record_failure(source, *heights.start());
                // It may have pruned since its claim, or have just found damage.
                let started_at = Instant::now();
                match timeout(STRAGGLER_TIMEOUT, self.upstream.client.get_inventory(source)).await {
                    Ok(Ok(inventory)) => plan.set_claim(source, inventory.intact_heights),
                    _ => plan.record_rate(source, 0, started_at.elapsed()),
                }
            }
            // A correct source can pass on a false unconfirmed record.
            FailureKind::InvalidAnswer => {
                plan.record_failure(source, *heights.start());
                plan.record_rate(source, 0, RATE_PERIOD);
            }
            _ => plan.remove_source(source),
        }
    }

    /// Removes each stored block from `heights`. It ends early without an error if the source is too slow.
    async fn copy_blocks(
        &mut self,
        plan: &mut BackfillPlan,
        source: ReplicaId,
        heights: &mut RangeInclusive<u64>,
    ) -> Result<(), ReplicaFailure> {
        let upstream = self.upstream.clone();
        let receive_block = |mut stream: BlockStream| async move {
            stream.receive_block().await.map(|block| Some((block, stream)))
        };
        let subscription = stream::once(upstream.client.subscribe_blocks(source, heights.clone()));
        let mut blocks =
            pin!(subscription.map_ok(|stream| stream::try_unfold(stream, receive_block)).try_flatten());
        // The times exclude the waits for the own disk.
        let (mut window_wait, mut period_wait, mut block_wait) =
            (Duration::ZERO, Duration::ZERO, Duration::ZERO);
        let first_height = *heights.start();
        while !heights.is_empty() {
            let started_at = Instant::now();
            let result = timeout(RATE_PERIOD - period_wait, blocks.next()).await.ok().flatten();
            let elapsed = started_at.elapsed();
            (window_wait, period_wait, block_wait) =
                (window_wait + elapsed, period_wait + elapsed, block_wait + elapsed);
            let height = *heights.start();
            match result {
                Some(Ok(block)) => {
                    self.store_block(source, block).await?;
                    plan.record_blocks(source, height..=height);
                    (*heights, block_wait) = (height + 1..=*heights.end(), Duration::ZERO);
                }
                Some(Err(failure)) => {
                    if window_wait >= MAX_PROMPT_FAILURE_WAIT {
                        plan.record_rate(source, height - first_height, window_wait);
                    }
                    return Err(failure);
                }
                None if block_wait >= BLOCK_TIMEOUT => {
                    let detail = format!("it has not sent height {height} within {BLOCK_TIMEOUT:?}").into();
                    return Err(ReplicaFailure { replica: source, kind: FailureKind::Timeout, detail });
                }
                None => {}
            }
            if period_wait >= RATE_PERIOD || heights.is_empty() {
                plan.record_rate(source, heights.start() - first_height, window_wait);
                if plan.is_too_slow(source) {
                    break;
                }
                period_wait = Duration::ZERO;
            }
        }
        Ok(())
    }

    async fn store_block(
        &mut self,
        source: ReplicaId,
        mut block: VerifiedBlock,
    ) -> Result<(), ReplicaFailure> {
        let upstream = &self.upstream;
        let (now, epochs) = (upstream.clock.get_now().instant, upstream.client.get_epochs());
        if !self.lane_check.accept_block(
            (now, &epochs, &upstream.reader),
            source,
            &block.record,
            &block.batches,
        ) && !is_bug_planted("backfill_accepts_any_lane_range")
        {
            let height = block.record.header.height;
            let detail = format!("the batches at height {height} do not continue their lanes").into();
            return Err(ReplicaFailure { replica: source, kind: FailureKind::InvalidAnswer, detail });
        }
        self.race.record_block(block.record.header.height, block.record.header.timestamp_ms);
        let mut items = self.proofs.certify_block(&mut block);
        items.extend(HistoryItem::list_block_items(Arc::new(block.record.to_unconfirmed()), block.batches));
        upstream.send_input(LogInput::Items(items)).await;
        Ok(())
    }
}
