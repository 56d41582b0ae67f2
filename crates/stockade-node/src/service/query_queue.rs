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

#[derive(Debug)]
pub(super) struct PendingQuery {
    pub query: Bytes,
    pub min_height: u64,
    pub reply: oneshot::Sender<Result<ServiceAnswer, ServiceCallError>>,
}

#[derive(Debug, Default)]
pub(super) struct QueryQueue {
    queries: VecDeque<PendingQuery>,
    /// When the time that queries have used is repaid.
    repaid_at: Option<Instant>,
}

impl QueryQueue {
    pub fn push_query(&mut self, query: PendingQuery) -> Result<(), ServiceCallError> {
        self.queries.retain(|query| !query.reply.is_closed());
        if self.queries.len() >= MAX_QUEUED_QUERIES {
            return Err(ServiceCallError::QueueFull { limit: MAX_QUEUED_QUERIES });
        }
        self.queries.push_back(query);
        Ok(())
    }

    /// Returns how long queries must still pause.
    pub fn get_pause(&self, now: Instant) -> Duration {
        self.repaid_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now + BURST_DURATION))
    }

    /// Returns the oldest query that the state at `height` can answer.
    pub fn pop_query(&mut self, now: Instant, height: u64) -> Option<PendingQuery> {
        let is_due = |query: &PendingQuery| query.min_height <= height && !query.reply.is_closed();
        let index = self.queries.iter().position(is_due).filter(|_| self.get_pause(now).is_zero())?;
        self.queries.remove(index)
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
        queue.push_query(PendingQuery { query: Bytes::new(), min_height: 5, reply }).unwrap();
        let duration = Duration::from_secs(1);
        queue.charge_time(start, duration);
        assert!(queue.pop_query(start + duration * 3 / 2, 5).is_none());
        assert!(queue.pop_query(start + duration * 2, 4).is_none());
        assert!(queue.pop_query(start + duration * 2, 5).is_some());
    }
}
