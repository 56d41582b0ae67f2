//! Selects the sources that stream the blocks above the head. It performs no I/O.
//!
//! Invariants:
//! - A stream ends only when it fails, when a second one has kept up with it for a *trial*, or when it is late and `f + 1`
//!   members have pruned the next block. So no source is awaited exclusively, and no attempt interrupts a working one.
//! - A trial starts when the source is late, or when a configured upstream that precedes it is due.
//! - A source is late after [`PERIOD`] without a block, or once the head is [`PERIOD`] behind the confirmed block, unless it
//!   advances at twice the speed of block time. Once a correct member must have missed that speed too, the link is the
//!   limit, and a trial would only take half of it. The source is then late only if the lag grows.
//!
//! Times are durations for which the follower has waited for its sources. Memory: three entries per source.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use stockade_types::{ReplicaId, is_bug_planted};

/// Half of the lag at which a follower is unready. An idle group makes a block every second.
const PERIOD: Duration = Duration::from_millis(1_500);
/// On a link that is too slow for one block, the duration of a trial doubles up to this many times.
const MAX_TRIAL_DOUBLINGS: usize = 6;
/// The delay before a failed source is preferred again doubles between these. The longer one is also the time after which a
/// source on a slow link is compared with another.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub height: u64,
    pub timestamp_ms: u64,
}

impl Position {
    fn measure_lead(self, timestamp_ms: u64) -> Duration {
        Duration::from_millis(self.timestamp_ms.saturating_sub(timestamp_ms))
    }
}

/// What [`HeadSources::update_streams`] reads.
pub struct GroupState {
    /// The configured upstreams in order, and then the members in random order.
    pub sources: Vec<ReplicaId>,
    pub one_honest: usize,
    pub confirmed: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeadEvent {
    /// The stream was closed, since it was too slow.
    Timeout(ReplicaId),
    /// Every source has failed at the head. `is_pruned` if `f + 1` members have pruned the next block.
    RoundFailed { is_pruned: bool },
}

#[derive(Clone, Copy)]
struct Stream {
    source: ReplicaId,
    opened_at: Duration,
    /// Its newest block, and when that arrived.
    received: Option<(Position, Duration)>,
}

struct Trial {
    stream: Stream,
    /// Whether the current source was late, and not merely less preferred.
    is_replacement: bool,
    start_timestamp_ms: u64,
}

#[derive(Clone, Copy)]
struct Failure {
    head_height: u64,
    is_pruned: bool,
}

#[derive(Default)]
pub struct HeadSources {
    head: Position,
    current: Option<Stream>,
    trial: Option<Trial>,
    /// The time and the head's timestamp from which its speed is measured. `None` once it has caught up.
    sample: Option<(Duration, u64)>,
    late_since: Option<Duration>,
    /// When each failed source is preferred again, and the delay before that.
    retries: BTreeMap<ReplicaId, (Duration, Duration)>,
    /// Since the head last made sufficient progress.
    failures: BTreeMap<ReplicaId, Failure>,
    /// The members that have been too slow since the head last caught up. Any number of upstreams can be hostile.
    slow_members: BTreeSet<ReplicaId>,
    /// The consecutive trials in which a member has sent no block.
    empty_trial_count: usize,
}

fn is_member(source: ReplicaId) -> bool {
    source.to_follower_index().is_none()
}

impl HeadSources {
    /// Closes all streams.
    pub fn restart_at(&mut self, head: Position) {
        (self.head, self.current, self.trial) = (head, None, None);
    }

    /// Yields the sources that must have a stream, each with the time that identifies it. A new stream starts above the head.
    pub fn iter_streams(&self) -> impl Iterator<Item = (ReplicaId, Duration)> {
        let streams = self.current.iter().chain(self.trial.iter().map(|trial| &trial.stream));
        streams.map(|stream| (stream.source, stream.opened_at))
    }

    /// Returns the selected source, once it has sent a block.
    pub fn get_source(&self) -> Option<ReplicaId> {
        self.current.filter(|stream| stream.received.is_some()).map(|stream| stream.source)
    }

    /// Call it for each valid block, also if the other stream has sent it before.
    pub fn record_block(&mut self, now: Duration, source: ReplicaId, block: Position) {
        let streams = self.current.iter_mut().chain(self.trial.iter_mut().map(|trial| &mut trial.stream));
        streams
            .filter(|stream| stream.source == source)
            .for_each(|stream| stream.received = Some((block, now)));
        if block.height > self.head.height {
            self.head = block;
        }
    }

    /// Measures the head's speed anew, as after a wait for the own disk, which no source has caused.
    pub fn restart_sample(&mut self, now: Duration) {
        self.sample = Some((now, self.head.timestamp_ms));
    }

    /// Closes the stream of `source`, if it has one.
    pub fn record_failure(&mut self, now: Duration, source: ReplicaId, is_pruned: bool) {
        self.failures.insert(source, Failure { head_height: self.head.height, is_pruned });
        let mut stream = self.trial.take_if(|trial| trial.stream.source == source).map(|trial| trial.stream);
        if self.current.is_some_and(|current| current.source == source) {
            stream = std::mem::replace(&mut self.current, self.trial.take().map(|trial| trial.stream));
            self.restart_sample(now);
        }
        let has_worked = stream.is_some_and(|stream| now - stream.opened_at >= MAX_RETRY_DELAY);
        let previous = self.retries.get(&source).filter(|_| !has_worked);
        let delay = previous.map_or(MIN_RETRY_DELAY, |&(_, delay)| MAX_RETRY_DELAY.min(2 * delay));
        self.retries.insert(source, (now + delay, delay));
    }

    /// Returns whether `source` has failed at the head's height.
    pub fn has_failed(&self, source: ReplicaId) -> bool {
        self.failures.get(&source).is_some_and(|failure| failure.head_height == self.head.height)
    }

    pub fn count_pruned_refusals(&self) -> usize {
        self.failures.iter().filter(|&(&source, failure)| is_member(source) && failure.is_pruned).count()
    }

    /// Call it after each failure, and several times per second.
    pub fn update_streams(&mut self, now: Duration, group: &GroupState) -> Option<HeadEvent> {
        let Some(current) = self.current else { return self.open_first_stream(now, group) };
        let is_late = self.check_progress(now, current, group);
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        if self.trial.is_some() {
            return self.finish_trial(now, current, group);
        }
        let mut others = group.sources.iter().copied().filter(|&source| source != current.source);
        let source = if is_late {
            // Upstreams tend to stall together, and get their trials beside the member.
            (others.filter(|source| !self.failures.contains_key(source)))
                .min_by_key(|&source| (!self.is_due(now, source), !is_member(source)))
        } else {
            let precedes =
                |source| !is_member(source) && (is_member(current.source) || source < current.source);
            others.find(|&source| self.sample.is_none() && precedes(source) && self.is_due(now, source))
        };
        if let Some(source) = source {
            let stream = Stream { source, opened_at: now, received: None };
            self.trial =
                Some(Trial { stream, is_replacement: is_late, start_timestamp_ms: self.head.timestamp_ms });
        } else if self.late_since.take_if(|since| now - *since >= PERIOD).is_some() {
            if self.count_pruned_refusals() >= group.one_honest {
                self.record_failure(now, current.source, false);
                return Some(HeadEvent::Timeout(current.source));
            }
            self.failures.clear();
        }
        None
    }

    fn is_due(&self, now: Duration, source: ReplicaId) -> bool {
        self.retries.get(&source).is_none_or(|&(retry_at, _)| retry_at <= now)
    }

    fn is_link_slow(&self, group: &GroupState) -> bool {
        self.slow_members.len() >= group.one_honest
    }

    fn is_behind(&self, group: &GroupState) -> bool {
        group.confirmed.measure_lead(self.head.timestamp_ms) >= PERIOD
            && !is_bug_planted("follower_ignores_its_lag")
    }

    fn open_first_stream(&mut self, now: Duration, group: &GroupState) -> Option<HeadEvent> {
        self.failures.retain(|_, failure| failure.head_height == self.head.height);
        let sources = group.sources.iter().copied().filter(|&source| !self.has_failed(source));
        let Some(source) = sources.min_by_key(|&source| !self.is_due(now, source)) else {
            let is_pruned = self.count_pruned_refusals() >= group.one_honest;
            self.failures.clear();
            return Some(HeadEvent::RoundFailed { is_pruned });
        };
        (self.current, self.late_since) = (Some(Stream { source, opened_at: now, received: None }), None);
        self.restart_sample(now);
        None
    }

    /// Returns whether `current` is late.
    fn check_progress(&mut self, now: Duration, current: Stream, group: &GroupState) -> bool {
        if !self.is_behind(group) {
            let is_silent = now - current.received.map_or(current.opened_at, |(_, at)| at) >= PERIOD;
            if !is_silent && current.received.is_some() {
                (self.failures, self.empty_trial_count) = Default::default();
            }
            if self.head.height >= group.confirmed.height {
                self.slow_members.clear();
            }
            self.sample = self.is_link_slow(group).then_some((now, self.head.timestamp_ms));
            return is_silent;
        }
        let Some((sampled_at, timestamp_ms)) = self.sample else { return true };
        let (elapsed, block_time) = (now - sampled_at, self.head.measure_lead(timestamp_ms));
        if elapsed >= PERIOD && block_time >= 2 * elapsed {
            self.failures.clear();
            self.restart_sample(now);
            false
        } else if self.is_link_slow(group) {
            // The margin covers the bytes in flight of the stream that the last trial has closed.
            elapsed >= MAX_RETRY_DELAY || elapsed > block_time + 2 * PERIOD
        } else {
            elapsed >= PERIOD
        }
    }

    fn finish_trial(&mut self, now: Duration, current: Stream, group: &GroupState) -> Option<HeadEvent> {
        let duration = PERIOD * (1 << (self.empty_trial_count / group.one_honest).min(MAX_TRIAL_DOUBLINGS));
        let is_late = self.late_since.is_some();
        let is_over = |trial: &mut Trial| {
            let is_needed_for_replacement =
                is_late && !trial.is_replacement && trial.stream.received.is_none();
            now - trial.stream.opened_at >= duration || is_needed_for_replacement
        };
        let Trial { stream, is_replacement, start_timestamp_ms } = self.trial.take_if(is_over)?;
        let Some((block, _)) = stream.received else {
            self.empty_trial_count += usize::from(is_member(stream.source));
            self.record_failure(now, stream.source, false);
            return Some(HeadEvent::Timeout(stream.source));
        };
        let is_behind = self.is_behind(group);
        if is_behind && self.head.measure_lead(start_timestamp_ms) < 2 * (now - stream.opened_at) {
            let senders = [current, stream].into_iter().filter(|stream| stream.received.is_some());
            self.slow_members.extend(senders.map(|stream| stream.source).filter(|&source| is_member(source)));
        }
        self.empty_trial_count = 0;
        self.restart_sample(now);
        // An upstream receives each block a little later than the members.
        let is_near_head =
            block.height + 1 == self.head.height || self.head.measure_lead(block.timestamp_ms) < PERIOD / 3;
        let has_kept_up = block.height == self.head.height || (!is_behind && is_near_head);
        let loser = if has_kept_up { current } else { stream };
        self.trial = Some(Trial { stream, is_replacement, start_timestamp_ms });
        if has_kept_up && !is_replacement {
            (self.current, self.trial) = (Some(stream), None);
            return None;
        }
        self.record_failure(now, loser.source, false);
        Some(HeadEvent::Timeout(loser.source))
    }
}

#[cfg(test)]
mod tests;
