//! Encryption and replay protection of datagram packets, with secrets that the link's TLS session exports.
//!
//! ```text
//! copy_number u8 | sender u8 | packet_number u48 | AES-128-GCM ciphertext | tag     (little endian)
//! ```
//!
//! Invariant: each direction of each link has its own secret and uses a packet number once. The nonce is that
//! number XOR a secret value, as in TLS, so that one key search cannot cover many links. A key
//! protects 2^22 packets, half of the limit in RFC 9001, section 6.6. A packet is accepted at most once.

use std::time::Instant;

use ring::{aead, hkdf};
use stockade_types::{PACKET_OVERHEAD_BYTES, ReplicaId};

use crate::arrivals::{Arrivals, Novelty, ReorderingWindow};

pub(crate) const HEADER_BYTES: usize = 8;
const TAG_BYTES: usize = 16;
const KEY_BYTES: usize = 16;
const _: () = assert!(PACKET_OVERHEAD_BYTES == HEADER_BYTES + TAG_BYTES);
/// By copy number, the packet's index among those with the same duplicated frames, and their count.
const COPIES: [(usize, usize); 6] = [(0, 0), (0, 3), (1, 3), (2, 3), (0, 2), (1, 2)];
const KEY_PHASE_SHIFT: u32 = 22;

pub(crate) type Secret = [u8; 32];

/// A QUIC packet has one of its two highest bits set (RFC 9443).
pub(crate) fn is_datagram_packet(packet: &[u8]) -> bool {
    packet.first().is_some_and(|byte| usize::from(*byte) < COPIES.len())
}

/// Returns the copy number of a send's packet, if its first `copy_count` packets carry duplicated frames.
pub(crate) fn find_copy_number(packet_index: usize, copy_count: usize) -> usize {
    COPIES.iter().position(|copy| *copy == (packet_index, copy_count)).unwrap_or(0)
}

struct PhaseKey {
    phase: u64,
    key: aead::LessSafeKey,
    nonce_mask: [u8; aead::NONCE_LEN],
}

impl PhaseKey {
    fn derive(secret: &Secret, phase: u64) -> Self {
        let pseudorandom_key = hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, secret);
        let mut output = [0; 32];
        (pseudorandom_key
            .expand(&[&phase.to_le_bytes()], hkdf::HKDF_SHA256)
            .and_then(|okm| okm.fill(&mut output)))
        .expect("HKDF can output one hash");
        let key =
            aead::UnboundKey::new(&aead::AES_128_GCM, &output[..KEY_BYTES]).expect("the key has 16 bytes");
        let nonce_mask = std::array::from_fn(|index| output[KEY_BYTES + index]);
        Self { phase, key: aead::LessSafeKey::new(key), nonce_mask }
    }

    fn create_nonce(&self, packet_number: u64) -> aead::Nonce {
        let mut nonce = self.nonce_mask;
        nonce
            .iter_mut()
            .zip(packet_number.to_le_bytes())
            .for_each(|(byte, number_byte)| *byte ^= number_byte);
        aead::Nonce::assume_unique_for_key(nonce)
    }
}

pub(crate) struct Sealer {
    sender: ReplicaId,
    secret: Secret,
    key: PhaseKey,
    /// The header's 48 bits last for nine years at a million packets per second. The nonce has all 64.
    next_packet_number: u64,
}

impl Sealer {
    pub fn new(sender: ReplicaId, secret: Secret) -> Self {
        Self { sender, secret, key: PhaseKey::derive(&secret, 0), next_packet_number: 0 }
    }

    /// Writes the header and the tag of `packet`, and encrypts the bytes between them.
    pub fn seal_packet(&mut self, copy_number: usize, packet: &mut [u8]) {
        let packet_number = self.next_packet_number;
        self.next_packet_number += 1;
        if packet_number >> KEY_PHASE_SHIFT != self.key.phase {
            self.key = PhaseKey::derive(&self.secret, packet_number >> KEY_PHASE_SHIFT);
        }
        let header = (packet_number << 16 | (self.sender.to_index() << 8 | copy_number) as u64).to_le_bytes();
        let tag_offset = packet.len() - TAG_BYTES;
        let (nonce, payload) = (self.key.create_nonce(packet_number), &mut packet[HEADER_BYTES..tag_offset]);
        let tag = self.key.key.seal_in_place_separate_tag(nonce, aead::Aad::from(header), payload);
        packet[..HEADER_BYTES].copy_from_slice(&header);
        packet[tag_offset..].copy_from_slice(tag.expect("a packet is below AES-GCM's size limit").as_ref());
    }
}

pub(crate) struct OpenedPacket<'a> {
    pub payload: &'a [u8],
    /// No other packet with the same duplicated frames was accepted.
    pub is_first_copy: bool,
    pub packet_number: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum OpenError {
    /// A packet with the same number was accepted. This one was not decrypted.
    Duplicate,
    /// The packet is forged or too old.
    Invalid,
}

pub(crate) struct Opener {
    secret: Secret,
    key: PhaseKey,
    /// Of authenticated packets only.
    arrivals: Arrivals,
}

impl Opener {
    pub fn new(secret: Secret) -> Self {
        Self { secret, key: PhaseKey::derive(&secret, 0), arrivals: Arrivals::default() }
    }

    pub fn get_lost_count(&self) -> u64 {
        self.arrivals.get_lost_count()
    }

    /// Decrypts `packet` in place.
    pub fn open_packet<'a>(
        &mut self,
        packet: &'a mut [u8],
        arrived_at: Instant,
        window: &mut ReorderingWindow,
    ) -> Result<OpenedPacket<'a>, OpenError> {
        let (&mut header, ciphertext) =
            packet.split_first_chunk_mut::<HEADER_BYTES>().ok_or(OpenError::Invalid)?;
        let packet_number = u64::from_le_bytes(header) >> 16;
        let (copy_index, copy_count) = *COPIES.get(usize::from(header[0])).ok_or(OpenError::Invalid)?;
        match self.arrivals.classify_number(packet_number) {
            Novelty::New => {}
            Novelty::Duplicate => return Err(OpenError::Duplicate),
            Novelty::Expired => return Err(OpenError::Invalid),
        }
        let phase = packet_number >> KEY_PHASE_SHIFT;
        let other_key = (phase != self.key.phase).then(|| Box::new(PhaseKey::derive(&self.secret, phase)));
        let key = other_key.as_deref().unwrap_or(&self.key);
        let payload = key
            .key
            .open_in_place(key.create_nonce(packet_number), aead::Aad::from(header), ciphertext)
            .map_err(|_| OpenError::Invalid)?;
        if let Some(key) = other_key {
            self.key = *key;
        }
        let first_copy = packet_number.saturating_sub(copy_index as u64);
        let is_first_copy = (first_copy..first_copy + copy_count as u64)
            .all(|copy| self.arrivals.classify_number(copy) == Novelty::New);
        self.arrivals.record_number(packet_number, arrived_at, window);
        Ok(OpenedPacket { payload, is_first_copy, packet_number })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pair() -> (Sealer, Opener) {
        (Sealer::new(ReplicaId::from_index(5), [1; 32]), Opener::new([1; 32]))
    }

    /// All packets arrive at `now`.
    fn open_payload(opener: &mut Opener, packet: &[u8], now: Instant) -> Option<Vec<u8>> {
        let mut packet = packet.to_vec();
        Some(opener.open_packet(&mut packet, now, &mut ReorderingWindow::new(now)).ok()?.payload.to_vec())
    }

    fn create_packet(sealer: &mut Sealer) -> Vec<u8> {
        let mut packet = vec![7; PACKET_OVERHEAD_BYTES + 20];
        sealer.seal_packet(0, &mut packet);
        packet
    }

    /// The expected bytes were computed from `docs/protocol.md` with Python's `cryptography` package.
    #[test]
    fn sealed_packet_matches_the_specification() {
        let (mut sealer, _) = create_pair();
        sealer.next_packet_number = (1 << KEY_PHASE_SHIFT) + 3;
        let mut packet = [7; PACKET_OVERHEAD_BYTES + 4];
        sealer.seal_packet(2, &mut packet);
        let expected = b"\x02\x05\x03\x00\x40\x00\x00\x00\x2c\x64\xb4\xed\x8d\x62\x6c\x14\x41\x24\x76\x0e\x88\x0f\x5a\xfb\xea\xc0\x17\xdc";
        assert_eq!(&packet, expected);
    }

    #[test]
    fn modified_truncated_and_foreign_packets_are_rejected() {
        let (mut sealer, mut opener) = create_pair();
        let (packet, now) = (create_packet(&mut sealer), Instant::now());
        assert!(!packet.windows(4).any(|window| window == [7; 4]));
        for bit_index in 0..8 * packet.len() {
            let mut modified = packet.clone();
            modified[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(open_payload(&mut opener, &modified, now).is_none(), "bit_index={bit_index}");
            assert!(open_payload(&mut opener, &packet[..bit_index / 8], now).is_none());
        }
        assert!(open_payload(&mut Opener::new([2; 32]), &packet, now).is_none());
        assert_eq!(open_payload(&mut opener, &packet, now).unwrap(), [7; 20]);
    }

    #[test]
    fn reordered_packets_are_accepted_once_across_a_key_change() {
        let (mut sealer, mut opener) = create_pair();
        sealer.next_packet_number = (1 << KEY_PHASE_SHIFT) - 100;
        let packets: Vec<_> = (0..200).map(|_| create_packet(&mut sealer)).collect();
        assert_eq!(sealer.key.phase, 1);
        let now = Instant::now();
        let mut count_accepted = || {
            let is_accepted = |packet: &&Vec<u8>| open_payload(&mut opener, packet, now).is_some();
            packets.iter().rev().filter(is_accepted).count()
        };
        assert_eq!([count_accepted(), count_accepted()], [200, 0]);
    }
}
