//! Streams the blocks above the head from one source at a time.
//!
//! Invariants:
//! - A block is passed on only if it continues the previous summary and each lane, so its execution yields its summary.
//! - A source is replaced when it sends anything invalid, and after a timeout in which the log neither reaches the height
//!   that the members had confirmed before, nor advances at twice the speed of block time. Once a correct source must have
//!   missed that speed too, the link is the limit, and [`StreamProgress::is_sufficient_on_slow_link`] suffices.
//! - A snapshot replaces blocks only after every source has failed or given no inventory, and `f + 1` members have said `pruned`.
//!
//! Memory: one entry per source.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use stockade_client::{BlockStream, ErrorCode, FailureKind, ReplicaFailure, VerifiedBlock};
use stockade_consensus::LedgerState;
use stockade_types::{FinalBlock, ReplicaId, is_bug_planted};
use tokio::time::{Instant, sleep, timeout};

use super::{
    inventories::Inventories,
    snapshots::download_snapshot,
    stream_proofs::StreamProofs,
    upstream::{LogInput, Report, Upstream},
};

/// An idle group makes a block every second.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// On a link that is too slow for one block, the timeout doubles up to this many times.
const MAX_TIMEOUT_DOUBLINGS: usize = 6;
/// The bounds of [`compute_retry_delay`].
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// Pause after every source has failed.
const ROUND_DELAY: Duration = Duration::from_millis(200);
/// On a slow link, a source below twice the speed of block time is replaced after this long, since another may be faster.
const MAX_SLOW_STREAM_DURATION: Duration = Duration::from_secs(60);

/// Why a stream has ended.
enum StreamEnd {
    Failed(ReplicaFailure),
    /// The confirmation is outdated, the head pauses, or a configured upstream that precedes the source is due for another
    /// attempt.
    Interrupted,
    Conflict {
        height: u64,
    },
}

/// What the source must achieve within `remaining`, which runs only while the follower waits for it.
struct Deadline {
    remaining: Duration,
    start_height: u64,
    confirmed_height: u64,
    sufficient_timestamp_ms: u64,
    progress: StreamProgress,
}

/// Covers all deadlines of one stream.
#[derive(Clone, Copy)]
struct StreamProgress {
    start_timestamp_ms: u64,
    wait_duration: Duration,
}

impl StreamProgress {
    /// Returns whether the lag has grown by at most [`STALL_TIMEOUT`]. That margin covers the previous stream's bytes in
    /// flight, which occupy the link at first. The lag can grow by one more timeout before the next check.
    fn is_sufficient_on_slow_link(&self, timestamp_ms: u64) -> bool {
        let block_time = Duration::from_millis(timestamp_ms.saturating_sub(self.start_timestamp_ms));
        self.wait_duration < MAX_SLOW_STREAM_DURATION && self.wait_duration <= block_time + STALL_TIMEOUT
    }
}

struct HeadCopy {
    upstream: Arc<Upstream>,
    /// When each failed source is preferred again, and the delay before that.
    retries: BTreeMap<ReplicaId, (Instant, Duration)>,
    /// The failures since the last block, in this round of all sources.
    failures: BTreeMap<ReplicaId, FailureKind>,
    /// The timeouts without a block since the log last reached a confirmed height.
    timeout_count: usize,
    /// The sources that have sent blocks too slowly since then.
    slow_sources: BTreeSet<ReplicaId>,
    proofs: StreamProofs,
}

pub async fn follow_head(upstream: Arc<Upstream>) {
    let (retries, failures, slow_sources, proofs) = Default::default();
    let mut copy =
        HeadCopy { upstream: upstream.clone(), retries, failures, timeout_count: 0, slow_sources, proofs };
    loop {
        upstream.is_head_paused.subscribe().wait_for(|is_paused| !is_paused).await.ok();
        upstream.wait_for_confirmation().await;
        let mut state = upstream.ask_event_loop(LogInput::GetState).await;
        let Some(source) = copy.choose_source() else {
            copy.finish_round(state.head.height).await;
            continue;
        };
        let started_at = Instant::now();
        let Err(end) = copy.copy_blocks(source, &mut state).await;
        match end {
            StreamEnd::Failed(failure) => copy.record_failure(failure, started_at).await,
            StreamEnd::Interrupted => {}
            StreamEnd::Conflict { height } => return upstream.send_report(Report::Conflict { height }).await,
        }
    }
}

/// Returns whether the first batch of each lane in `record` follows that lane's tip in `state`.
fn continues_lanes(state: &LedgerState, record: &FinalBlock) -> bool {
    let mut ranges = record.batches.chunk_by(|left, right| left.lane == right.lane);
    ranges.all(|range| range[0].sequence == state.lane_tips[range[0].lane.to_index()].sequence + 1)
        || is_bug_planted("follower_accepts_any_lane_range")
}

/// Returns how long a failed source is avoided. The delay doubles, unless the stream has worked for the longest delay.
/// On a slow link a long stream shows no speed, so the other sources then get at least as much time.
fn compute_retry_delay(
    previous: Option<Duration>,
    stream_duration: Duration,
    is_link_slow: bool,
) -> Duration {
    let doubled = previous.map_or(MIN_RETRY_DELAY, |delay| 2 * delay);
    if is_link_slow {
        doubled.max(stream_duration).min(MAX_RETRY_DELAY)
    } else if stream_duration >= MAX_RETRY_DELAY {
        MIN_RETRY_DELAY
    } else {
        doubled.min(MAX_RETRY_DELAY)
    }
}

/// Returns whether `slow_sources` must include a correct member. Any number of upstreams can be hostile.
fn is_link_slow(slow_sources: &BTreeSet<ReplicaId>, one_honest: usize) -> bool {
    slow_sources.iter().filter(|source| source.to_follower_index().is_none()).count() >= one_honest
}

impl HeadCopy {
    fn is_due(&self, source: ReplicaId) -> bool {
        self.retries.get(&source).is_none_or(|&(retry_at, _)| retry_at <= Instant::now())
    }

    /// Returns `None` once every source has failed in this round.
    fn choose_source(&self) -> Option<ReplicaId> {
        let sources = self.upstream.list_sources().into_iter();
        sources
            .filter(|source| !self.failures.contains_key(source))
            .min_by_key(|&source| !self.is_due(source))
    }

    async fn record_failure(&mut self, failure: ReplicaFailure, started_at: Instant) {
        let previous = self.retries.get(&failure.replica).map(|&(_, delay)| delay);
        let delay = compute_retry_delay(previous, started_at.elapsed(), self.is_link_slow());
        // A source that has delayed the log is avoided for longer than that.
        let retry_at = Instant::now() + delay + started_at.elapsed().min(STALL_TIMEOUT);
        self.retries.insert(failure.replica, (retry_at, delay));
        let is_pruned = |kind: &FailureKind| *kind == FailureKind::Refused(ErrorCode::Pruned);
        let is_first_refusal = is_pruned(&failure.kind) && !self.failures.values().any(is_pruned);
        self.failures.insert(failure.replica, failure.kind);
        self.upstream.send_report(Report::Failure(self.upstream.describe_failure(&failure))).await;
        if is_first_refusal {
            // The members keep pruning, so the silent sources are awaited together.
            let answers = Inventories::fetch_from_sources(&self.upstream).await.answers;
            for source in
                self.upstream.list_sources().into_iter().filter(|source| !answers.contains_key(source))
            {
                self.failures.entry(source).or_insert(FailureKind::Timeout);
            }
        }
    }

    async fn finish_round(&mut self, height: u64) {
        let pruned_count = (std::mem::take(&mut self.failures).into_iter())
            .filter(|(source, kind)| {
                source.to_follower_index().is_none() && *kind == FailureKind::Refused(ErrorCode::Pruned)
            })
            .count();
        if pruned_count >= self.upstream.client.get_epochs().get_newest().thresholds.one_honest {
            match download_snapshot(&self.upstream, height + 1).await {
                Ok((checkpoint, epoch)) => {
                    (self.retries, self.proofs) = Default::default();
                    return self.upstream.send_input(LogInput::Snapshot(checkpoint, epoch)).await;
                }
                Err(cause) => {
                    let cause =
                        format!("the members have pruned the block at height {}, and {cause}", height + 1);
                    self.upstream.send_report(Report::Failure(cause)).await;
                }
            }
        }
        sleep(ROUND_DELAY).await;
    }

    /// It doubles only once a correct source must have timed out too.
    fn get_timeout(&self) -> Duration {
        let client = &self.upstream.client;
        let source_count =
            client.list_followers().len() + client.get_epochs().get_newest().thresholds.one_honest;
        STALL_TIMEOUT * (1 << (self.timeout_count / source_count).min(MAX_TIMEOUT_DOUBLINGS))
    }

    fn is_link_slow(&self) -> bool {
        is_link_slow(&self.slow_sources, self.upstream.client.get_epochs().get_newest().thresholds.one_honest)
    }

    fn start_deadline(&self, state: &LedgerState, progress: StreamProgress) -> Deadline {
        let remaining = self.get_timeout();
        Deadline {
            remaining,
            start_height: state.head.height,
            confirmed_height: self.upstream.get_confirmed_height(),
            sufficient_timestamp_ms: state.head.timestamp_ms.saturating_add(2 * remaining.as_millis() as u64),
            progress,
        }
    }

    async fn copy_blocks(
        &mut self,
        source: ReplicaId,
        state: &mut LedgerState,
    ) -> Result<std::convert::Infallible, StreamEnd> {
        let (upstream, first_height) = (self.upstream.clone(), state.head.height + 1);
        let stream = upstream.client.subscribe_blocks(source, first_height..=u64::MAX).await;
        let progress =
            StreamProgress { start_timestamp_ms: state.head.timestamp_ms, wait_duration: Duration::ZERO };
        let (mut stream, mut deadline) =
            (stream.map_err(StreamEnd::Failed)?, self.start_deadline(state, progress));
        let preferred =
            Vec::from_iter(upstream.client.list_followers().into_iter().take_while(|&id| id != source));
        loop {
            let mut block = self.receive_block((source, &mut stream), state, &mut deadline).await?;
            if !upstream.is_confirmed() {
                return Err(StreamEnd::Interrupted);
            }
            let (record, height) = (&block.record, state.head.height + 1);
            if record.summary.previous != state.head.summary {
                return Err(StreamEnd::Conflict { height });
            } else if !continues_lanes(state, record) {
                let detail = format!("the batches at height {height} do not continue their lanes").into();
                let failure = ReplicaFailure { replica: source, kind: FailureKind::InvalidAnswer, detail };
                return Err(StreamEnd::Failed(failure));
            }
            state.advance(record);
            let items = self.proofs.certify_block(&mut block);
            if !items.is_empty() {
                upstream.send_input(LogInput::Items(items)).await;
            }
            self.failures.clear();
            if height == first_height {
                upstream.send_report(Report::Source(upstream.describe_source(source))).await;
            }
            upstream.send_input(LogInput::Block(block.into())).await;
            if *upstream.is_head_paused.borrow() || preferred.iter().any(|&upstream| self.is_due(upstream)) {
                return Err(StreamEnd::Interrupted);
            }
        }
    }

    async fn receive_block(
        &mut self,
        (source, stream): (ReplicaId, &mut BlockStream),
        state: &LedgerState,
        deadline: &mut Deadline,
    ) -> Result<VerifiedBlock, StreamEnd> {
        let (mut block, head) = (std::pin::pin!(stream.receive_block()), &state.head);
        loop {
            if deadline.remaining.is_zero() {
                let (has_block, is_current) =
                    (head.height > deadline.start_height, head.height >= deadline.confirmed_height);
                let is_fast_enough = head.timestamp_ms >= deadline.sufficient_timestamp_ms
                    || (self.is_link_slow()
                        && deadline.progress.is_sufficient_on_slow_link(head.timestamp_ms));
                if !(has_block && (is_current || is_fast_enough)) {
                    let detail = format!(
                        "it has reached only height {} of at least {} within {:?}",
                        head.height,
                        deadline.confirmed_height.max(head.height + 1),
                        self.get_timeout()
                    );
                    self.timeout_count += usize::from(!has_block);
                    self.slow_sources.extend(has_block.then_some(source));
                    let failure =
                        ReplicaFailure { replica: source, kind: FailureKind::Timeout, detail: detail.into() };
                    return Err(StreamEnd::Failed(failure));
                }
                if is_current {
                    (self.timeout_count, self.slow_sources) = Default::default();
                }
                *deadline = self.start_deadline(state, deadline.progress);
            }
            let started_at = Instant::now();
            let result = timeout(deadline.remaining, &mut block).await;
            let elapsed = started_at.elapsed();
            deadline.remaining = deadline.remaining.saturating_sub(elapsed);
            deadline.progress.wait_duration += elapsed;
            if let Ok(result) = result {
                return result.map_err(StreamEnd::Failed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many seconds a source is replaced that sends `block_time_ms` per second. The previous stream
    /// occupies the link for the first 2 s.
    fn compute_stream_duration_s(block_time_ms: u64) -> Option<u64> {
        (3..600).step_by(3).find(|&second| {
            let progress =
                StreamProgress { start_timestamp_ms: 9_000, wait_duration: Duration::from_secs(second) };
            !progress.is_sufficient_on_slow_link(9_000 + (second - 2) * block_time_ms)
        })
    }

    #[test]
    fn slow_link_keeps_a_source_that_is_faster_than_block_time_for_a_bounded_time() {
        assert_eq!(compute_stream_duration_s(1_300), Some(60));
        assert_eq!(compute_stream_duration_s(1_000), Some(60));
        assert_eq!(compute_stream_duration_s(500), Some(6));
    }

    #[test]
    fn source_that_held_the_head_on_a_slow_link_is_avoided_for_as_long() {
        let compute_delay_s = |previous_s: Option<u64>, stream_s, is_link_slow| {
            let previous = previous_s.map(Duration::from_secs);
            compute_retry_delay(previous, Duration::from_secs(stream_s), is_link_slow).as_secs()
        };
        assert_eq!(compute_delay_s(None, MAX_SLOW_STREAM_DURATION.as_secs() + 3, true), 60);
        assert_eq!(compute_delay_s(Some(1), 57, true), 57);
        assert_eq!(compute_delay_s(Some(8), 3, true), 16);
        assert_eq!(compute_delay_s(Some(8), 57, false), 16);
        assert_eq!(compute_delay_s(Some(40), 3, false), 60);
        assert_eq!(compute_delay_s(Some(40), 60, false), 1);
    }

    #[test]
    fn link_is_slow_only_once_a_correct_member_must_have_been_slow() {
        let mut slow_sources = BTreeSet::from_iter((0..3).filter_map(ReplicaId::from_follower_index));
        slow_sources.insert(ReplicaId::from_index(0));
        assert_eq!(slow_sources.len(), 4);
        assert!(!is_link_slow(&slow_sources, 2));
        slow_sources.insert(ReplicaId::from_index(1));
        assert!(is_link_slow(&slow_sources, 2));
    }
}
