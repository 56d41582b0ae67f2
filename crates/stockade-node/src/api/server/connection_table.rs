//! The accept loop's record of the open connections: it applies their timeouts, and finds space for new ones.
//!
//! Invariant: at most [`MAX_REFUSED_CONNECTIONS`] connections exceed the limits, each for a bounded time.
//! Memory: one entry per connection; those of ended ones are removed before a queue grows.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use tokio::{
    task::AbortHandle,
    time::{Instant, sleep},
};

use crate::{
    api::limits::{ApiConfig, ApiError, Charge, ClientQuota, Connection},
    node_status::get_unix_ms,
};

/// Connections beyond a limit that are kept briefly, to be displaced, or to get a busy reply or a monitoring document.
pub const MAX_REFUSED_CONNECTIONS: usize = 64;
/// While all slots are taken. Refused connections that send nothing then cannot hold the accept rate below
/// `MAX_REFUSED_CONNECTIONS` per this time.
const MIN_REFUSED_CONNECTION_LIFETIME: Duration = Duration::from_millis(100);
/// Bounds the work per accepted connection. The search continues where the previous one ended.
const MAX_DISPLACEMENT_CANDIDATES: usize = 256;

/// Set by a connection's task when its TLS handshake, if any, is complete.
pub type ConnectionCell = Arc<OnceLock<Arc<Connection>>>;

#[derive(Clone)]
pub struct Entry {
    pub task: AbortHandle,
    pub connection: ConnectionCell,
}

impl Entry {
    fn is_in_handshake(&self) -> bool {
        self.connection.get().is_none() && !self.task.is_finished()
    }
}

fn push_entry(entries: &mut VecDeque<Entry>, entry: Entry, is_live: fn(&Entry) -> bool) {
    if entries.len() == entries.capacity() {
        entries.retain(is_live);
        entries.reserve(entries.len());
    }
    entries.push_back(entry);
}

#[derive(Default)]
pub struct ConnectionTable {
    /// Every connection, in the order in which they are candidates for displacement.
    entries: VecDeque<Entry>,
    /// The admitted connections that began with a TLS handshake, oldest first.
    handshakes: VecDeque<Entry>,
    /// Oldest first.
    refused: VecDeque<(Instant, AbortHandle)>,
}

impl ConnectionTable {
    /// Charges a new connection to `client`. At a limit it displaces an incomplete handshake or an idle connection.
    pub async fn admit_connection(&mut self, client: &Arc<ClientQuota>) -> Result<Charge, ApiError> {
        let refusal = match client.connections.try_charge(1) {
            Ok(charge) => return Ok(charge),
            Err(refusal) => refusal,
        };
        // Otherwise addresses without a certificate could hold every connection.
        if client.connections.is_within_basic_share(1)
            && let Some(oldest) =
                std::iter::from_fn(|| self.handshakes.pop_front()).find(Entry::is_in_handshake)
        {
            oldest.task.abort();
            return Ok(client.connections.force_charge(1));
        }
        self.wait_for_refusal_slot().await;
        let displaced = self.displace_connection(client, &refusal).ok_or(refusal)?;
        self.refused.push_back((Instant::now(), displaced));
        Ok(client.connections.force_charge(1))
    }

    /// A client displaces only its own connections, or those of a client that has at least as many.
    fn displace_connection(&mut self, client: &Arc<ClientQuota>, refusal: &ApiError) -> Option<AbortHandle> {
        let (now, own_count) = (Instant::now(), client.connections.get_used());
        let is_at_own_limit = own_count >= client.connections.get_limit();
        let may_displace = |other: &Arc<ClientQuota>| {
            Arc::ptr_eq(other, client) || (!is_at_own_limit && other.connections.get_used() >= own_count)
        };
        (0..self.entries.len().min(MAX_DISPLACEMENT_CANDIDATES)).find_map(|_| {
            self.entries.rotate_left(1);
            let Entry { task, connection } = self.entries.back()?;
            let connection = connection.get().filter(|_| !task.is_finished())?;
            (may_displace(&connection.client) && connection.try_displace(now, refusal)).then(|| task.clone())
        })
    }

    /// Closes the oldest refused connections if none finishes in time. New ones wait in the listen queue meanwhile.
    async fn wait_for_refusal_slot(&mut self) {
        loop {
            self.refused.retain(|(_, task)| !task.is_finished());
            if self.refused.len() < MAX_REFUSED_CONNECTIONS {
                return;
            }
            let is_old =
                |(refused_at, _): &&(Instant, _)| refused_at.elapsed() >= MIN_REFUSED_CONNECTION_LIFETIME;
            (self.refused.iter().take_while(is_old))
                .take(MAX_REFUSED_CONNECTIONS / 4)
                .for_each(|(_, task)| task.abort());
            sleep(Duration::from_millis(1)).await;
        }
    }

    pub fn add_admitted(&mut self, entry: Entry, has_handshake: bool) {
        if has_handshake {
            push_entry(&mut self.handshakes, entry.clone(), Entry::is_in_handshake);
        }
        self.add_entry(entry);
    }

    pub fn add_refused(&mut self, entry: Entry) {
        self.refused.push_back((Instant::now(), entry.task.clone()));
        self.add_entry(entry);
    }

    fn add_entry(&mut self, entry: Entry) {
        push_entry(&mut self.entries, entry, |entry| !entry.task.is_finished());
    }

    /// Applies the timeouts of every connection, and wakes only those that have something to do.
    pub fn sweep_connections(&mut self, config: &ApiConfig) {
        self.handshakes.retain(Entry::is_in_handshake);
        self.entries.retain(|entry| !entry.task.is_finished());
        let (now, unix_ms) = (Instant::now(), get_unix_ms());
        for connection in self.entries.iter().filter_map(|entry| entry.connection.get()) {
            connection.handle_sweep(now, unix_ms, config);
        }
    }
}
