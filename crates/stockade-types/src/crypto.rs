//! Digests, keys and signed statements.
//!
//! Invariant: every hash and signature input starts with a length-prefixed domain, and every signature also
//! binds the format version and the group, so no value is valid in two roles or in two groups.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{FORMAT_VERSION, encode};

macro_rules! define_hex_bytes {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(&self.0[..4]))
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

define_hex_bytes!(
    /// A SHA-256 digest.
    Digest, 32
);
define_hex_bytes!(
    /// An Ed25519 public key.
    PublicKey, 32
);
define_hex_bytes!(
    /// An Ed25519 signature.
    Signature, 64
);

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes the one-byte length of `domain`, `domain`, and the concatenation of `parts`.
    pub fn of_parts<'a>(domain: &'static str, parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut hasher = Sha256::new();
        hasher.update([domain.len() as u8]);
        hasher.update(domain);
        parts.into_iter().for_each(|part| hasher.update(part));
        Self(hasher.finalize().into())
    }

    /// Hashes the Borsh encoding of `value` in `domain`.
    pub fn of_value<T: BorshSerialize>(domain: &'static str, value: &T) -> Self {
        Self::of_parts(domain, [encode(value).as_slice()])
    }
}

/// A value that a member can sign.
pub trait Statement: BorshSerialize {
    /// Distinguishes this statement type from every other.
    const DOMAIN: &'static str;

    /// Returns the signature input: domain length, domain, format version, signing id and the encoded statement.
    fn to_signed_bytes(&self, signing_id: Digest) -> Vec<u8> {
        let body = encode(&(FORMAT_VERSION, signing_id, self));
        [&[Self::DOMAIN.len() as u8], Self::DOMAIN.as_bytes(), &body].concat()
    }
}

/// A member's Ed25519 private key.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    pub fn sign_statement(&self, signing_id: Digest, statement: &impl Statement) -> Signature {
        Signature(self.0.sign(&statement.to_signed_bytes(signing_id)).to_bytes())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(public_key = {:?})", self.get_public_key())
    }
}

impl PublicKey {
    /// Returns whether the key is a point of order 1, 2, 4 or 8, for which anyone can create valid signatures.
    pub fn has_small_order(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| point.is_small_order())
    }

    /// Verifies one signature. [`crate::Membership`] caches the parsed keys of an epoch's members.
    pub fn verify_statement(
        &self,
        signing_id: Digest,
        statement: &impl Statement,
        signature: &Signature,
    ) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &statement.to_signed_bytes(signing_id)))
            .is_ok()
    }
}
