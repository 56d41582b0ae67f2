//! The simulated clock and its pending events.
//!
//! Invariant: events leave in order of time, then of scheduling, so an execution depends only on its seed.

use std::collections::BTreeMap;

use bytes::Bytes;
use stockade_types::{Channel, Instant};

use crate::{Fault, HostId};

pub(crate) enum Event {
    Wake { host: HostId },
    SyncDone { host: HostId, start_count: u64 },
    BackgroundSync { host: HostId, start_count: u64, record_count: usize },
    Datagram { sender: HostId, receiver: HostId, link: u64, frame: Bytes, send_count: u32 },
    FrameRead { sender: HostId, receiver: HostId, link: u64, frame: Bytes },
    StreamReady { sender: HostId, receiver: HostId, channel: Channel },
    HandshakeDone { first: HostId, second: HostId },
    LinkTick,
    CpuReport,
    Inspection,
    NewMessage,
    OperatorRetry,
    Retry { request_index: usize },
    Fault(Box<Fault>),
}

#[derive(Default)]
pub(crate) struct EventQueue {
    pub now: Instant,
    scheduled_count: u64,
    events: BTreeMap<(Instant, u64), Event>,
}

impl EventQueue {
    pub fn schedule_event(&mut self, time: Instant, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((time.max(self.now), self.scheduled_count), event);
    }

    /// Advances the clock to the next event and returns it, or advances to `limit` if that is earlier.
    pub fn pop_event(&mut self, limit: Instant) -> Option<Event> {
        let entry = self.events.first_entry().filter(|entry| entry.key().0 <= limit);
        self.now = entry.as_ref().map_or(limit, |entry| entry.key().0);
        entry.map(|entry| entry.remove())
    }
}
