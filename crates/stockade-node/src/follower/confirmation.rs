//! Asks a quorum for the end of the log: periodically for the read lease, and on request for a read barrier.
//!
//! Invariant: a confirmation passes only the barriers that were requested before it started.
//! Bound: two calls per member and round, and one round per [`MIN_INTERVAL`], whatever the follower's clients request.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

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

/// While no quorum answers, asks the configured upstreams for later epochs, since the members' addresses may have changed.
pub async fn search_later_epochs(upstream: Arc<Upstream>) {
    let client = &upstream.client;
    loop {
        sleep(RENEWAL_INTERVAL).await;
        if !upstream.is_confirmed() {
            join_all(client.list_followers().into_iter().map(|source| client.fetch_epochs(source))).await;
        }
    }
}
