//! What has arrived on a channel, as evidence that its connection is alive. No I/O.

use std::sync::{Arc, Mutex};

use tokio::time::Instant;

use crate::mutex::lock;

#[derive(Clone, Copy, Default)]
pub(crate) struct Arrivals {
    /// When bytes last arrived, including those of pings and of incomplete frames.
    pub received_at: Option<Instant>,
    pub received_bytes: u64,
}

#[derive(Clone, Copy)]
enum Lookup {
    Pending,
    /// Also the channel's creation, since an IP address needs no lookup.
    EndedAt(Instant),
}

pub(crate) struct ChannelActivity {
    arrivals: Mutex<Arrivals>,
    /// Of all channels of the client.
    client_arrivals: Arc<Mutex<Arrivals>>,
    lookup: Mutex<Lookup>,
}

impl ChannelActivity {
    pub fn new(client_arrivals: Arc<Mutex<Arrivals>>) -> Self {
        Self {
            arrivals: Mutex::default(),
            client_arrivals,
            lookup: Mutex::new(Lookup::EndedAt(Instant::now())),
        }
    }

    pub fn record_received(&self, byte_count: usize) {
        let now = Instant::now();
        for arrivals in [&self.arrivals, &*self.client_arrivals].into_iter().filter(|_| byte_count > 0) {
            let mut arrivals = lock(arrivals);
            arrivals.received_at = Some(now);
            arrivals.received_bytes += byte_count as u64;
        }
    }

    pub fn get_arrivals(&self) -> Arrivals {
        *lock(&self.arrivals)
    }

    pub async fn time_lookup<T>(&self, lookup: impl Future<Output = T>) -> T {
        *lock(&self.lookup) = Lookup::Pending;
        let result = lookup.await;
        *lock(&self.lookup) = Lookup::EndedAt(Instant::now());
        result
    }

    /// Returns the current time while a name lookup is pending.
    pub fn get_lookup_end(&self) -> Instant {
        match *lock(&self.lookup) {
            Lookup::Pending => Instant::now(),
            Lookup::EndedAt(ended_at) => ended_at,
        }
    }
}
