//! Several transports on loopback, driven by the test's thread.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use stockade_test_support::{Conditions, Relay};
use stockade_transport::{Event, Limits, PeerConfig, PeerStats, Transport, TransportConfig};
use stockade_types::{Channel, ReplicaId};

pub fn create_config(index: usize, limits: &Limits) -> TransportConfig {
    TransportConfig {
        local_id: ReplicaId::from_index(index),
        secret_key: [index as u8; 32],
        group_id: [7; 32],
        wire_version: 1,
        listen_address: "127.0.0.1:0".parse().unwrap(),
        limits: limits.clone(),
    }
}

pub fn create_members(addresses: &[SocketAddr]) -> Vec<PeerConfig> {
    let create_member = |(index, address): (usize, &SocketAddr)| PeerConfig {
        id: ReplicaId::from_index(index),
        public_key: VerificationKeyBytes::from(&SigningKey::from([index as u8; 32])).into(),
        address: address.to_string(),
    };
    addresses.iter().enumerate().map(create_member).collect()
}

pub fn create_frame(seed: usize, size_bytes: usize) -> Bytes {
    let mut frame: Vec<u8> =
        (0..size_bytes).map(|index| ((index + seed).wrapping_mul(2654435761) >> 13) as u8).collect();
    frame.iter_mut().zip(seed.to_le_bytes()).for_each(|(byte, seed_byte)| *byte = seed_byte);
    frame.into()
}

pub struct Replica {
    pub transport: Transport,
    pub is_paused: bool,
    /// By peer, the number of the current link among all links of this replica.
    pub link_numbers: Vec<Option<usize>>,
    link_count: usize,
    pub frames: Vec<(usize, Channel, Bytes)>,
    pub longest_flush_duration: Duration,
}

impl Replica {
    pub fn bind(config: TransportConfig) -> Self {
        let transport = Transport::bind(config).unwrap();
        Self {
            transport,
            is_paused: false,
            link_numbers: vec![None; 8],
            link_count: 0,
            frames: Vec::new(),
            longest_flush_duration: Duration::ZERO,
        }
    }

    /// Also checks the documented order of events.
    fn run_once(&mut self) {
        self.transport.wait(Instant::now());
        while let Some(event) = self.transport.poll_event() {
            match event {
                Event::Connected { peer, .. } => {
                    self.link_count += 1;
                    assert_eq!(self.link_numbers[peer.to_index()].replace(self.link_count), None);
                }
                Event::Disconnected { peer } => assert!(self.link_numbers[peer.to_index()].take().is_some()),
                Event::RoundTrip { peer, .. } => assert!(self.link_numbers[peer.to_index()].is_some()),
                Event::Frame { peer, channel, bytes } => {
                    assert!(self.link_numbers[peer.to_index()].is_some());
                    self.frames.push((peer.to_index(), channel, bytes));
                }
            }
        }
        let now = Instant::now();
        self.transport.flush(now);
        self.longest_flush_duration = self.longest_flush_duration.max(now.elapsed());
    }
}

pub struct Group {
    pub replicas: Vec<Replica>,
    pub members: Vec<PeerConfig>,
    pub relay: Option<Relay>,
}

impl Group {
    pub fn start(configs: Vec<TransportConfig>, conditions: Option<Conditions>) -> Self {
        let mut replicas: Vec<Replica> = configs.into_iter().map(Replica::bind).collect();
        let addresses: Vec<_> =
            replicas.iter().map(|replica| replica.transport.get_local_address()).collect();
        let relay = conditions.map(|conditions| Relay::start(addresses.clone(), conditions));
        let members = create_members(relay.as_ref().map_or(&addresses, |relay| &relay.advertised_addresses));
        replicas.iter_mut().for_each(|replica| replica.transport.set_peers(&members));
        Self { replicas, members, relay }
    }

    pub fn connect(limits: &[&Limits], conditions: Option<Conditions>) -> Self {
        let configs = limits.iter().enumerate().map(|(index, limits)| create_config(index, limits)).collect();
        let mut group = Self::start(configs, conditions);
        group.run_until(|group| group.is_connected());
        group
    }

    pub fn is_connected(&self) -> bool {
        (0..self.replicas.len()).all(|left| (0..left).all(|right| self.has_link(left, right)))
    }

    pub fn has_link(&self, left: usize, right: usize) -> bool {
        self.replicas[left].link_numbers[right].is_some() && self.replicas[right].link_numbers[left].is_some()
    }

    /// Calls `step` between iterations until it returns true.
    #[track_caller]
    pub fn run_until(&mut self, mut step: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !step(self) {
            assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
            self.replicas.iter_mut().filter(|replica| !replica.is_paused).for_each(Replica::run_once);
            std::thread::sleep(Duration::from_micros(500));
        }
    }

    pub fn run_for(&mut self, duration: Duration, mut step: impl FnMut(&mut Self)) {
        let deadline = Instant::now() + duration;
        self.run_until(|group| {
            step(group);
            Instant::now() >= deadline
        });
    }

    pub fn send_frame(&mut self, source: usize, destination: usize, channel: Channel, frame: Bytes) -> bool {
        self.replicas[source].transport.send_frame(ReplicaId::from_index(destination), channel, frame)
    }

    pub fn get_stats(&self, observer: usize, peer: usize) -> PeerStats {
        self.replicas[observer].transport.get_peer_stats(ReplicaId::from_index(peer)).unwrap()
    }

    pub fn get_frames(&self, index: usize, channel: Channel) -> Vec<Bytes> {
        let frames = self.replicas[index].frames.iter();
        frames.filter(|frame| frame.1 == channel).map(|frame| frame.2.clone()).collect()
    }

    pub fn set_loss(&self, loss_probability: f64) {
        self.relay.as_ref().unwrap().lock_state().conditions.loss_probability = loss_probability;
    }

    /// Checks that a new frame arrives in each direction.
    #[track_caller]
    pub fn exchange_frames(&mut self, left: usize, right: usize) {
        for (source, destination) in [(left, right), (right, left)] {
            self.replicas[destination].frames.clear();
            let expected = (source, Channel::Control, create_frame(source, 100));
            assert!(self.send_frame(source, destination, Channel::Control, expected.2.clone()));
            self.run_until(|group| group.replicas[destination].frames.contains(&expected));
        }
    }
}
