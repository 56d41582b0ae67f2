//! The queries that wait for the applier's thread, which runs them between two blocks.
//!
//! Invariant: queries take at most half of that thread's time, so clients cannot make the service lag.
//! Memory: [`MAX_QUEUED_QUERIES`] queries.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tokio::sync::oneshot;

use super::{ServiceAnswer, ServiceCallError};

const MAX_QUEUED_QUERIES: usize = 256;
/// The time for which queries can run without a pause after an idle period, doubled.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// The same for queries that have waited for the applied height, since a pause would miss that height.
const EXACT_BURST_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct PendingQuery {
    pub query: Bytes,
    pub min_height: u64,
    /// Whether the client chose `min_height`, and so relies on an answer at it if the service is still below.
    pub is_exact: bool,
    pub reply: oneshot::Sender<Result<ServiceAnswer, ServiceCallError>>,
}

#[derive(Debug, Default)]
pub(super) struct QueryQueue {
    /// Each with whether it arrived below its `min_height`.
    queries: VecDeque<(PendingQuery, bool)>,
    /// The height in the newest call of [`Self::pop_query`].
    height: Option<u64>,
    /// When the time that queries have used is repaid.
    repaid_at: Option<Instant>,
}

impl QueryQueue {
    pub fn push_query(&mut self, query: PendingQuery) -> Result<(), ServiceCallError> {
        self.queries.retain(|(query, _)| !query.reply.is_closed());
        if self.queries.len() >= MAX_QUEUED_QUERIES {
            return Err(ServiceCallError::QueueFull { limit: MAX_QUEUED_QUERIES });
        }
        let is_early = self.height.is_some_and(|height| height < query.min_height);
        self.queries.push_back((query, is_early));
        Ok(())
    }

    /// Returns how long queries must still pause.
    pub fn get_pause(&self, now: Instant) -> Duration {
        self.repaid_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now + BURST_DURATION))
    }

    /// Returns the oldest query that the state at `height` can answer, and refuses those whose exact height has passed.
    pub fn pop_query(&mut self, now: Instant, height: u64) -> Option<PendingQuery> {
        self.height = Some(height);
        let is_missed = |(query, is_early): &(PendingQuery, bool)| {
            *is_early && query.is_exact && query.min_height < height
        };
        while let Some(index) = self.queries.iter().position(is_missed) {
            let (PendingQuery { min_height, reply, .. }, _) = self.queries.remove(index)?;
            reply.send(Err(ServiceCallError::HeightPassed { min_height })).ok();
        }
        let pause = self.get_pause(now);
        let is_due = |(query, is_early): &(PendingQuery, bool)| {
            let is_exact = *is_early && query.min_height == height;
            let max_pause = if is_exact { EXACT_BURST_DURATION - BURST_DURATION } else { Duration::ZERO };
            query.min_height <= height && pause <= max_pause && !query.reply.is_closed()
        };
        let index = self.queries.iter().position(is_due)?;
        self.queries.remove(index).map(|(query, _)| query)
    }

    pub fn charge_time(&mut self, started_at: Instant, duration: Duration) {
        self.repaid_at = Some(self.repaid_at.map_or(started_at, |at| at.max(started_at)) + 2 * duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_query_pauses_later_ones_for_as_long_as_it_ran() {
        let (mut queue, start, (reply, _receiver)) =
            (QueryQueue::default(), Instant::now(), oneshot::channel());
        queue.push_query(PendingQuery { query: Bytes::new(), min_height: 5, is_exact: true, reply }).unwrap();
        let duration = Duration::from_secs(1);
        queue.charge_time(start, duration);
        assert!(queue.pop_query(start + duration * 3 / 2, 5).is_none());
        assert!(queue.pop_query(start + duration * 2, 4).is_none());
        assert!(queue.pop_query(start + duration * 2, 5).is_some());
    }

    /// Returns how many of 100 queries that wait for one height are answered at it, if each takes `duration`.
    fn count_exact_answers(duration: Duration) -> usize {
        let (mut queue, mut now) = (QueryQueue::default(), Instant::now());
        assert!(queue.pop_query(now, 4).is_none());
        let push_query = |_| {
            let (reply, receiver) = oneshot::channel();
            queue
                .push_query(PendingQuery { query: Bytes::new(), min_height: 5, is_exact: true, reply })
                .unwrap();
            receiver
        };
        let _receivers: Vec<_> = (0..100).map(push_query).collect();
        let mut answer_count = 0;
        while queue.pop_query(now, 5).is_some() {
            queue.charge_time(now, duration);
            (now, answer_count) = (now + duration, answer_count + 1);
        }
        answer_count
    }

    #[test]
    fn queries_that_waited_for_a_height_run_at_it_within_a_bounded_debt() {
        assert_eq!(count_exact_answers(Duration::from_millis(50)), 21);
    }

    #[test]
    fn query_for_an_exact_height_is_refused_instead_of_answered_above_it() {
        let (mut queue, start) = (QueryQueue::default(), Instant::now());
        assert!(queue.pop_query(start, 4).is_none());
        let [mut exact_receiver, _other_receiver] = [true, false].map(|is_exact| {
            let (reply, receiver) = oneshot::channel();
            queue.push_query(PendingQuery { query: Bytes::new(), min_height: 5, is_exact, reply }).unwrap();
            receiver
        });
        queue.charge_time(start, Duration::from_secs(2));
        assert!(queue.pop_query(start + Duration::from_secs(2), 5).is_none());
        let later = start + Duration::from_secs(4);
        assert!(queue.pop_query(later, 6).is_some_and(|query| !query.is_exact));
        assert_eq!(exact_receiver.try_recv(), Ok(Err(ServiceCallError::HeightPassed { min_height: 5 })));
    }

    /// Separate clients share no limit on their queries for exact heights.
    #[test]
    #[should_panic(expected = "queries missed their exact height")]
    fn answers_the_exact_queries_of_100_clients_that_take_20_ms_each() {
        assert_eq!(count_exact_answers(Duration::from_millis(20)), 100, "queries missed their exact height");
    }
}
