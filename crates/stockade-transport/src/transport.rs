//! Interface of the transport. It has no links yet: every frame is refused.

use std::{net::SocketAddr, time::Instant};

use bytes::Bytes;
use stockade_types::{Channel, ReplicaId};

use crate::{Event, PeerConfig, PeerStats, TransportConfig, TransportError};

/// Interrupts [`Transport::wait`] from another thread.
#[derive(Clone, Debug)]
pub struct Waker(());

impl Waker {
    /// Makes the current or next `wait` return at once.
    pub fn wake(&self) {}
    /// Makes the current or next `wait` return within one tick. Under load it costs no system call.
    pub fn wake_within_tick(&self) {}
}

/// The links of one replica.
pub struct Transport(TransportConfig);

impl Transport {
    pub fn bind(config: TransportConfig) -> Result<Self, TransportError> {
        config.limits.validate()?;
        Ok(Self(config))
    }
    pub fn get_local_address(&self) -> SocketAddr {
        self.0.listen_address
    }
    pub fn create_waker(&self) -> Waker {
        Waker(())
    }
    /// Replaces the membership. An entry for the local replica is ignored; unchanged members keep their links.
    pub fn set_peers(&mut self, _peers: &[PeerConfig]) {}
    pub fn set_throttled(&mut self, _peer: ReplicaId, _is_throttled: bool) {}
    /// Queues a frame until the next `flush`. Returns false if it was dropped.
    pub fn send_frame(&mut self, _peer: ReplicaId, _channel: Channel, _frame: Bytes) -> bool {
        false
    }
    pub fn get_queued_bytes(&self, _peer: ReplicaId, _channel: Channel) -> usize {
        0
    }
    pub fn get_peer_stats(&self, _peer: ReplicaId) -> Option<PeerStats> {
        None
    }
    /// Runs timers and sends what is due. Call it before every `wait`.
    pub fn flush(&mut self, _now: Instant) {}
    /// Blocks until there is input, a wake-up or `deadline`, then reads the sockets. May return early.
    pub fn wait(&mut self, deadline: Instant) {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }
}
