//! Streams the blocks above the head from the sources that [`HeadSources`] selects.
//!
//! Invariants:
//! - A block is passed on only if it continues the previous summary and each lane, so its execution yields its summary.
//! - A snapshot replaces blocks only after every source has failed or given no inventory, and `f + 1` members have said `pruned`.
//!
//! Memory: two streams, and one more block.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use stockade_client::{Client, ErrorCode, FailureKind, ReplicaFailure, VerifiedBlock};
use stockade_consensus::LedgerState;
use stockade_types::{FinalBlock, ReplicaId, is_bug_planted};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use super::{
    head_sources::{GroupState, HeadEvent, HeadSources, Position},
    inventories::Inventories,
    snapshots::{Consumer, download_snapshot},
    stream_proofs::StreamProofs,
    upstream::{LogInput, Report, Upstream},
};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// It exceeds the reconciler's timeout for a silent holder.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(15);
/// Pause after every source has failed.
const ROUND_DELAY: Duration = Duration::from_millis(200);

/// See [`HeadSources::iter_streams`].
type StreamId = (ReplicaId, Duration);
type StreamItem = (StreamId, Result<VerifiedBlock, ReplicaFailure>);

/// Why all streams have ended.
enum CopyEnd {
    /// The confirmation is outdated.
    Unconfirmed,
    RoundFailed {
        is_pruned: bool,
    },
    Conflict,
}

struct HeadCopy {
    upstream: Arc<Upstream>,
    sources: HeadSources,
    /// The clock of `sources`.
    wait_duration: Duration,
    reported_source: Option<ReplicaId>,
    proofs: StreamProofs,
}

pub async fn follow_head(upstream: Arc<Upstream>) {
    let (sources, wait_duration, reported_source, proofs) = Default::default();
    let mut copy = HeadCopy { upstream: upstream.clone(), sources, wait_duration, reported_source, proofs };
    wait_for_repair(&upstream).await;
    loop {
        upstream.wait_for_confirmation().await;
        let mut state = upstream.fetch_state().await;
        let (end, height) = (copy.copy_blocks(&mut state).await, state.head.height + 1);
        match end {
            CopyEnd::Unconfirmed => continue,
            CopyEnd::Conflict => return upstream.send_report(Report::Conflict { height }).await,
            CopyEnd::RoundFailed { is_pruned: false } => {}
            CopyEnd::RoundFailed { is_pruned: true } => {
                match download_snapshot(&upstream, height, Consumer::Log).await {
                    Ok((checkpoint, epoch)) => {
                        (copy.sources, copy.proofs) = Default::default();
                        upstream.send_input(LogInput::Snapshot(checkpoint, epoch)).await;
                        continue;
                    }
                    Err(cause) => {
                        let cause =
                            format!("the members have pruned the block at height {height}, and {cause}");
                        upstream.send_report(Report::Failure(cause)).await;
                    }
                }
            }
        }
        sleep(ROUND_DELAY).await;
        copy.wait_duration += ROUND_DELAY;
    }
}

/// Damage can set the log back below the blocks that the follower has pruned. It could not prune them a second time, so it
/// first awaits the repair, which restarts it.
async fn wait_for_repair(upstream: &Upstream) {
    let reader = &upstream.reader;
    let next_height = reader.get_final_height() + 1;
    if !upstream.is_archive && reader.get_held_ranges().find_next_height(next_height) > Some(next_height) {
        upstream.wait_for_confirmation().await;
        sleep(REPAIR_TIMEOUT).await;
    }
}

/// Returns whether the first batch of each lane in `record` follows that lane's tip in `state`.
fn continues_lanes(state: &LedgerState, record: &FinalBlock) -> bool {
    let mut ranges = record.batches.chunk_by(|left, right| left.lane == right.lane);
    ranges.all(|range| range[0].sequence == state.lane_tips[range[0].lane.to_index()].sequence + 1)
        || is_bug_planted("follower_accepts_any_lane_range")
}

/// Sends consecutive blocks from `first_height` on, and then a failure.
async fn stream_blocks(client: Client, id: StreamId, first_height: u64, items: mpsc::Sender<StreamItem>) {
    let failure = match client.subscribe_blocks(id.0, first_height..=u64::MAX).await {
        Ok(mut stream) => loop {
            match stream.receive_block().await {
                Ok(block) => _ = items.send((id, Ok(block))).await,
                Err(failure) => break failure,
            }
        },
        Err(failure) => failure,
    };
    items.send((id, Err(failure))).await.ok();
}

impl HeadCopy {
    async fn copy_blocks(&mut self, state: &mut LedgerState) -> CopyEnd {
        self.sources
            .restart_at(Position { height: state.head.height, timestamp_ms: state.head.timestamp_ms });
        // Dropping a set cancels its task.
        let mut streams = BTreeMap::<StreamId, JoinSet<()>>::new();
        let ((sender, mut items), mut tick_at) = (mpsc::channel(1), Instant::now());
        loop {
            if Instant::now() >= tick_at {
                if let Some(end) = self.update_sources(state.head.height).await {
                    return end;
                }
                streams.retain(|id, _| self.sources.iter_streams().any(|other| other == *id));
                for id in self.sources.iter_streams() {
                    let stream = stream_blocks(
                        self.upstream.client.clone(),
                        id,
                        state.head.height + 1,
                        sender.clone(),
                    );
                    streams.entry(id).or_insert_with(|| JoinSet::from_iter([stream]));
                }
                tick_at = Instant::now() + TICK_INTERVAL;
            }
            let started_at = Instant::now();
            let item = timeout_at(tick_at, items.recv()).await.ok().flatten();
            // A pause of the process is no delay of a source.
            self.wait_duration += started_at.elapsed().min(2 * TICK_INTERVAL);
            if !self.upstream.is_confirmed() {
                return CopyEnd::Unconfirmed;
            }
            let Some((id, result)) = item.filter(|(id, _)| streams.contains_key(id)) else { continue };
            let failure = match result {
                Ok(block)
                    if block.record.header.height > state.head.height
                        && block.record.summary.previous != state.head.summary =>
                {
                    return CopyEnd::Conflict;
                }
                Ok(block) => self.accept_block(id.0, block, state).await.err(),
                Err(failure) => Some(failure),
            };
            if let Some(failure) = failure {
                streams.remove(&id);
                self.record_failure(failure).await;
                tick_at = Instant::now();
            }
            if started_at.elapsed() > 2 * TICK_INTERVAL {
                self.sources.restart_sample(self.wait_duration);
            }
        }
    }

    /// Returns `Some` if no stream is left.
    async fn update_sources(&mut self, height: u64) -> Option<CopyEnd> {
        let confirmed = self.upstream.get_confirmed_block();
        let group = GroupState {
            sources: self.upstream.list_sources(),
            one_honest: self.upstream.client.get_epochs().get_newest().thresholds.one_honest,
            confirmed: confirmed
                .map(|block| Position { height: block.height, timestamp_ms: block.timestamp_ms })
                .unwrap_or_default(),
        };
        while let Some(event) = self.sources.update_streams(self.wait_duration, &group) {
            match event {
                HeadEvent::RoundFailed { is_pruned } => return Some(CopyEnd::RoundFailed { is_pruned }),
                HeadEvent::Timeout(source) => {
                    let (source, group_height) =
                        (self.upstream.describe_source(source), group.confirmed.height.max(height));
                    let cause = format!(
                        "{source}: its blocks are late, at height {height} of at least {group_height}"
                    );
                    self.upstream.send_report(Report::Failure(cause)).await;
                }
            }
        }
        self.report_source().await;
        None
    }

    async fn report_source(&mut self) {
        if let Some(source) = self.sources.get_source().filter(|&source| self.reported_source != Some(source))
        {
            self.reported_source = Some(source);
            self.upstream.send_report(Report::Source(self.upstream.describe_source(source))).await;
        }
    }

    /// `block` follows the head, or the other stream has sent it before.
    async fn accept_block(
        &mut self,
        source: ReplicaId,
        mut block: VerifiedBlock,
        state: &mut LedgerState,
    ) -> Result<(), ReplicaFailure> {
        let (height, timestamp_ms) = (block.record.header.height, block.record.header.timestamp_ms);
        if height > state.head.height && !continues_lanes(state, &block.record) {
            let detail = format!("the batches at height {height} do not continue their lanes").into();
            return Err(ReplicaFailure { replica: source, kind: FailureKind::InvalidAnswer, detail });
        }
        self.sources.record_block(self.wait_duration, source, Position { height, timestamp_ms });
        self.report_source().await;
        if height > state.head.height {
            state.advance(&block.record);
            let items = self.proofs.certify_block(&mut block);
            if !items.is_empty() {
                self.upstream.send_input(LogInput::Items(items)).await;
            }
            self.upstream.send_input(LogInput::Block(block.into())).await;
        }
        Ok(())
    }

    async fn record_failure(&mut self, failure: ReplicaFailure) {
        let (is_pruned, previous_count) =
            (failure.kind == FailureKind::Refused(ErrorCode::Pruned), self.sources.count_pruned_refusals());
        self.sources.record_failure(self.wait_duration, failure.replica, is_pruned);
        self.upstream.send_report(Report::Failure(self.upstream.describe_failure(&failure))).await;
        if (previous_count, self.sources.count_pruned_refusals()) == (0, 1)
            && self.sources.iter_streams().next().is_none()
        {
            // The members keep pruning, so the silent sources are awaited together.
            let answers = Inventories::fetch_from_sources(&self.upstream).await.answers;
            for source in self.upstream.list_sources() {
                if !answers.contains_key(&source) && !self.sources.has_failed(source) {
                    self.sources.record_failure(self.wait_duration, source, false);
                }
            }
        }
    }
}
