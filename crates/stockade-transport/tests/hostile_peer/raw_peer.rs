//! A member that completes a real handshake, and then writes its own QUIC frames with the logged keys.

use std::{
    net::UdpSocket,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use quinn_proto::{
    ClientConfig, ConnectionId, DatagramEvent, Endpoint, EndpointConfig, crypto::rustls::QuicClientConfig,
    rustls,
};
use ring::{aead, hkdf};
use stockade_transport::{Event, Limits, PeerConfig, Transport, TransportConfig};
use stockade_types::ReplicaId;

use crate::tls::Identity;

pub const PEER: ReplicaId = ReplicaId::from_index(1);
const CONNECTION_ID_BYTES: usize = 7;

#[derive(Debug, Default)]
struct SecretLog(OnceLock<Vec<u8>>);

impl rustls::KeyLog for SecretLog {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        if label == "CLIENT_TRAFFIC_SECRET_0" {
            self.0.set(secret.to_vec()).unwrap();
        }
    }
}

struct OutputLength(usize);

impl hkdf::KeyType for OutputLength {
    fn len(&self) -> usize {
        self.0
    }
}

/// HKDF-Expand-Label of RFC 8446.
fn expand_label<const N: usize>(secret: &[u8], label: &str) -> [u8; N] {
    let info = [&[0, N as u8, 6 + label.len() as u8][..], b"tls13 ", label.as_bytes(), &[0]];
    let mut output = [0; N];
    let key = hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, secret);
    key.expand(&info, OutputLength(N)).unwrap().fill(&mut output).unwrap();
    output
}

fn create_config(index: u8, limits: &Limits) -> TransportConfig {
    TransportConfig {
        local_id: ReplicaId::from_index(index.into()),
        secret_key: [index; 32],
        group_id: [7; 32],
        wire_version: 1,
        listen_address: "127.0.0.1:0".parse().unwrap(),
        limits: limits.clone(),
    }
}

fn get_public_key(index: u8) -> [u8; 32] {
    VerificationKeyBytes::from(&SigningKey::from([index; 32])).into()
}

/// Encodes QUIC variable-length integers, each in four bytes.
pub fn encode_integers(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|value| (value | 1 << 31).to_be_bytes()).collect()
}

/// The transport under test, and the raw member 1 that is linked to it.
pub struct RawPeer {
    pub target: Transport,
    pub is_connected: bool,
    socket: UdpSocket,
    connection_id: Vec<u8>,
    secret: Vec<u8>,
    packet_number: u32,
}

impl RawPeer {
    pub fn connect(limits: &Limits) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut target = Transport::bind(create_config(0, limits)).unwrap();
        let address = target.get_local_address();
        socket.connect(address).unwrap();
        socket.set_nonblocking(true).unwrap();
        let own_address = socket.local_addr().unwrap().to_string();
        target.set_peers(&[PeerConfig { id: PEER, public_key: get_public_key(1), address: own_address }]);

        let secret_log = Arc::new(SecretLog::default());
        let mut tls = Identity::new(&create_config(1, limits)).create_client_config(&get_public_key(0));
        tls.key_log = secret_log.clone();
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        config.initial_dst_cid_provider(Arc::new(|| ConnectionId::new(&[1; 16])));
        let mut endpoint = Endpoint::new(Arc::new(EndpointConfig::default()), None, false, None);
        let (_, mut connection) = endpoint.connect(Instant::now(), config, address, "stockade").unwrap();

        let (connection_id, secret) = (Vec::new(), Vec::new());
        let mut peer =
            Self { target, is_connected: false, socket, connection_id, secret, packet_number: 1000 };
        let (deadline, mut buffer) = (Instant::now() + Duration::from_secs(60), Vec::new());
        while !peer.is_connected {
            assert!(Instant::now() < deadline, "the handshake did not complete within 60 s");
            connection.handle_timeout(Instant::now());
            while connection.poll_transmit(Instant::now(), 1, &mut buffer).is_some() {
                if buffer[0] & 0x80 != 0 && usize::from(buffer[5]) == CONNECTION_ID_BYTES {
                    peer.connection_id = buffer[6..][..CONNECTION_ID_BYTES].to_vec();
                }
                peer.socket.send(&std::mem::take(&mut buffer)).unwrap();
            }
            peer.run_target();
            let mut packet = [0; 2000];
            while let Ok(size_bytes) = peer.socket.recv(&mut packet) {
                let packet = packet[..size_bytes].into();
                let event = endpoint.handle(Instant::now(), address, None, None, packet, &mut Vec::new());
                if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
                    connection.handle_event(event);
                }
            }
        }
        peer.secret = secret_log.0.get().unwrap().clone();
        peer
    }

    pub fn run_target(&mut self) {
        self.target.wait(Instant::now());
        while let Some(event) = self.target.poll_event() {
            match event {
                Event::Connected { .. } => self.is_connected = true,
                Event::Disconnected { .. } => self.is_connected = false,
                _ => {}
            }
        }
        self.target.flush(Instant::now());
    }

    /// Sends `frames` in one packet, and lets the target handle it.
    pub fn send_packet(&mut self, frames: &[u8]) {
        self.send_sequenced_packet(0, frames);
    }

    /// A `sequence_field` of 0 stands for no sequence number.
    pub fn send_sequenced_packet(&mut self, sequence_field: u32, frames: &[u8]) {
        self.packet_number += 1;
        let number = self.packet_number.to_be_bytes();
        let mut packet = [&[0x43], &self.connection_id[..], &number].concat();
        let mut nonce = expand_label::<12>(&self.secret, "quic iv");
        nonce[8..].iter_mut().zip(number).for_each(|(byte, number_byte)| *byte ^= number_byte);
        let key = aead::UnboundKey::new(&aead::AES_128_GCM, &expand_label::<16>(&self.secret, "quic key"));
        let (nonce, mut payload) = (aead::Nonce::assume_unique_for_key(nonce), frames.to_vec());
        let key = aead::LessSafeKey::new(key.unwrap());
        key.seal_in_place_append_tag(nonce, aead::Aad::from(&packet), &mut payload).unwrap();

        let header_key = expand_label::<16>(&self.secret, "quic hp");
        let header_key = aead::quic::HeaderProtectionKey::new(&aead::quic::AES_128, &header_key).unwrap();
        let mask = header_key.new_mask(&payload[..16]).unwrap();
        packet[0] ^= mask[0] & 0x1f;
        packet[1 + CONNECTION_ID_BYTES..].iter_mut().zip(&mask[1..]).for_each(|(byte, mask)| *byte ^= mask);
        packet[CONNECTION_ID_BYTES - 2..][..3].copy_from_slice(&sequence_field.to_le_bytes()[..3]);
        packet.extend(payload);
        self.socket.send(&packet).unwrap();
        self.run_target();
    }
}
