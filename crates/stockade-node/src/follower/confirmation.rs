//! Asks a quorum for the end of the log: periodically for the read lease, and on request for a read barrier.
//!
//! Invariant: a confirmation passes only the barriers that were requested before it started.
//! Bound: two calls per member and round, and one round per [`MIN_INTERVAL`], whatever the follower's clients request.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep_until, timeout_at};

use super::upstream::{Report, Upstream};

const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// The lease outlasts two further rounds.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(1_500);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub async fn confirm_periodically(upstream: Arc<Upstream>) {
    let mut tokens = upstream.barrier_token.subscribe();
    loop {
        let (token, round_start) = (*tokens.borrow_and_update(), Instant::now());
        let started_at = upstream.clock.get_now().instant;
        let result = upstream.client.confirm_log_end().await;
        let interval = if result.is_ok() { RENEWAL_INTERVAL } else { RETRY_INTERVAL };
        upstream.send_report(Report::Confirmation { token, started_at, result }).await;
        sleep_until(round_start + MIN_INTERVAL).await;
        timeout_at(round_start + interval, tokens.changed()).await.ok();
    }
}
