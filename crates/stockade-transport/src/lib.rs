//! Authenticated QUIC links between the replicas of one group, with per-member quotas.
//!
//! One thread owns the [`Transport`] and repeats: [`wait`](Transport::wait), [`poll_event`](Transport::poll_event)
//! until it returns `None`, any number of [`send_frame`](Transport::send_frame), then [`flush`](Transport::flush).

mod config;
mod context;
mod datagram;
mod erasure;
mod event;
mod link;
mod memory;
mod pacing;
mod peer;
mod poller;
mod quic;
mod quota;
mod resolver;
mod scheduler;
mod socket;
mod stream;
mod tls;
mod token_bucket;
mod transport;

pub use config::{Limits, MAX_URGENT_FRAME_BYTES, PeerConfig, TransportConfig, TransportError};
pub use event::{Event, PeerStats};
pub use memory::MemoryBound;
pub use poller::Waker;
pub use transport::Transport;
