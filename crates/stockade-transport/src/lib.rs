//! Authenticated QUIC links between the replicas of one group, with per-member quotas.
//!
//! One thread owns the [`Transport`] and repeats: [`wait`](Transport::wait), [`poll_event`](Transport::poll_event)
//! until it returns `None`, any number of [`send_frame`](Transport::send_frame), then [`flush`](Transport::flush).
//!
//! ```
//! use std::time::{Duration, Instant};
//!
//! use stockade_transport::{Event, Limits, PeerConfig, Transport, TransportConfig};
//! use stockade_types::{Channel, ReplicaId, testing::TestGroup};
//!
//! let (mut transports, mut members) = (Vec::new(), Vec::new());
//! for (index, key) in TestGroup::new(4).keys[..2].iter().enumerate() {
//!     let id = ReplicaId::from_index(index);
//!     let transport = Transport::bind(TransportConfig {
//!         local_id: id,
//!         secret_key: key.to_seed(),
//!         group_id: [7; 32],
//!         wire_version: stockade_types::WIRE_VERSION,
//!         listen_address: "127.0.0.1:0".parse()?,
//!         limits: Limits::default(),
//!     })?;
//!     let address = transport.get_local_address().to_string();
//!     members.push(PeerConfig { id, public_key: key.get_public_key().0, address });
//!     transports.push(transport);
//! }
//! transports[0].set_peers(&members[1..]);
//! transports[1].set_peers(&members[..1]);
//!
//! let deadline = Instant::now() + Duration::from_secs(60);
//! let mut received = Vec::new();
//! while received.len() < 2 && Instant::now() < deadline {
//!     for transport in &mut transports {
//!         transport.wait(Instant::now() + Duration::from_millis(1));
//!         while let Some(event) = transport.poll_event() {
//!             match event {
//!                 Event::Connected { peer, .. } => _ = transport.send_frame(peer, Channel::Control, "hello".into()),
//!                 Event::Frame { bytes, .. } => received.push(bytes),
//!                 _ => {}
//!             }
//!         }
//!         transport.flush(Instant::now());
//!     }
//! }
//! assert_eq!(received, ["hello", "hello"]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod arrivals;
mod catch_up_budget;
mod cipher;
mod config;
mod context;
mod datagram;
mod dial_tag;
mod erasure;
mod event;
mod feedback;
mod index_set;
mod link;
mod link_error;
mod listen_filter;
mod live_share;
mod memory;
mod notice;
mod pacing;
mod packing;
mod peer;
mod poller;
mod quic;
mod quota;
mod read_batch;
mod reassembly;
mod redundancy;
mod resolver;
mod route;
mod scheduler;
mod segmentation;
mod sequencer;
mod shard;
mod socket;
mod stream;
mod stream_input;
mod tls;
mod token_bucket;
mod transport;

pub use config::{
    Limits, MAX_URGENT_FRAME_BYTES, PeerConfig, STREAM_RESERVE_BYTES, TransportConfig, TransportError,
};
pub use event::{Event, PeerStats};
pub use memory::MemoryBound;
pub use poller::ReadDeferral;
pub use poller::Waker;
pub use transport::Transport;
