//! Authenticated QUIC links between the replicas of one group, with per-member quotas.
//!
//! One thread owns the [`Transport`] and repeats: [`wait`](Transport::wait), [`poll_event`](Transport::poll_event)
//! until it returns `None`, any number of [`send_frame`](Transport::send_frame), then [`flush`](Transport::flush).

mod config;
mod event;
mod transport;

pub use config::{Limits, MAX_URGENT_FRAME_BYTES, PeerConfig, TransportConfig, TransportError};
pub use event::{Event, PeerStats};
pub use transport::{Transport, Waker};
