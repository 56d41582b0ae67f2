//! The value by which a member's dial is recognized before its handshake, from any address.
//!
//! Invariant: only the two members can compute a tag, from the Diffie-Hellman secret of their keys. It selects a quota and
//! authenticates nothing, since an observer of the path can copy it.

use curve25519_dalek::edwards::CompressedEdwardsY;
use ring::digest::{SHA512, digest};
use stockade_types::{Digest, ReplicaId};

use crate::TransportConfig;

pub(crate) const LONG_HEADER_SENDER_OFFSET: usize = 6;

pub(crate) const DIAL_TAG_BYTES: usize = 8;
/// The tag follows the sender's id in the first destination connection id of a dial.
pub(crate) const DIAL_TAG_OFFSET: usize = LONG_HEADER_SENDER_OFFSET + 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct DialTag(pub [u8; DIAL_TAG_BYTES]);

impl DialTag {
    pub fn matches_packet(&self, packet: &[u8]) -> bool {
        packet.get(DIAL_TAG_OFFSET..).and_then(<[u8]>::first_chunk) == Some(&self.0)
    }
}

pub(crate) struct DialTagKey {
    /// The Ed25519 scalar of the member key, before clamping (RFC 8032, section 5.1.5).
    scalar: [u8; 32],
    group_id: [u8; 32],
}

impl DialTagKey {
    pub fn new(config: &TransportConfig) -> Self {
        let hash = digest(&SHA512, &config.secret_key);
        Self { scalar: std::array::from_fn(|index| hash.as_ref()[index]), group_id: config.group_id }
    }

    /// Returns the tag of each of `dialers`, for dials between the local member and the one with `public_key`. A key that is
    /// no curve point completes no handshake, so its tags need not be secret.
    pub fn derive_tags(&self, public_key: &[u8; 32], dialers: [ReplicaId; 2]) -> [DialTag; 2] {
        let point = CompressedEdwardsY(*public_key).decompress().unwrap_or_default();
        let secret = point.mul_clamped(self.scalar).compress().0;
        dialers.map(|dialer| {
            let parts = [&secret[..], &self.group_id, &[dialer.to_index() as u8]];
            let hash = Digest::of_parts("stockade/dial-tag", parts);
            DialTag(std::array::from_fn(|index| hash.0[index]))
        })
    }
}
