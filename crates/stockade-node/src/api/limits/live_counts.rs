//! Counts each client's entries in the deduplication table, so that one client cannot fill it for the others. No I/O.
//!
//! Memory: [`MAX_CLIENTS`] clients, each with one count per [`BUCKET_MS`] of `max_lifetime_ms`.

use std::collections::BTreeMap;

use foldhash::HashMap;
use stockade_proto::ErrorCode;

use super::{error::ApiError, quota::ClientKey};
use crate::Cause;

/// Further clients are not counted until an earlier one's messages have expired.
const MAX_CLIENTS: usize = 256;
const BUCKET_MS: u64 = 10_000;
/// From this use of the replica's share on, the clients that hold most of it get `busy`.
const CONTENDED_PERCENT: u64 = 87;

#[derive(Default)]
struct ClientCounts {
    by_expiry_bucket: BTreeMap<u64, u64>,
    total_count: u64,
}

#[derive(Default)]
pub struct LiveCounts {
    clients: HashMap<ClientKey, ClientCounts>,
    total_count: u64,
}

impl LiveCounts {
    pub fn add_messages(&mut self, client: ClientKey, expires_at_ms: u64, message_count: u64) {
        if self.clients.len() < MAX_CLIENTS || self.clients.contains_key(&client) {
            let counts = self.clients.entry(client).or_default();
            *counts.by_expiry_bucket.entry(expires_at_ms / BUCKET_MS).or_default() += message_count;
            counts.total_count += message_count;
            self.total_count += message_count;
        }
    }

    pub fn remove_expired(&mut self, timestamp_ms: u64) {
        self.clients.retain(|_, counts| {
            for (_, count) in counts.by_expiry_bucket.extract_if(..timestamp_ms / BUCKET_MS, |_, _| true) {
                counts.total_count -= count;
                self.total_count -= count;
            }
            counts.total_count > 0
        });
    }

    /// Refuses a client that holds more than half of an equal share while the table is contended. `client_count` is the
    /// number of clients that are submitting.
    pub fn check_share(
        &self,
        client: ClientKey,
        client_count: usize,
        used_percent: u64,
        max_live_messages: u64,
    ) -> Result<(), ApiError> {
        if client_count < 2 || used_percent < CONTENDED_PERCENT {
            return Ok(());
        }
        let own_count = self.clients.get(&client).map_or(0, |counts| counts.total_count);
        if 2 * own_count * client_count as u64 <= self.total_count {
            return Ok(());
        }
        let message = format!(
            "the client's {own_count} unexpired messages exceed its share of max_live_messages = {max_live_messages}"
        );
        let details = vec![("cause", Cause::DeduplicationFull.get_name().into())];
        Err(ApiError { details, ..ApiError::new(ErrorCode::Busy, message) })
    }
}
