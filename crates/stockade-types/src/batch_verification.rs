//! Batch verification of Ed25519 signatures under keys that are decompressed once per epoch.
//!
//! Invariant: it evaluates the cofactored batch equation of ZIP-215, so it accepts the same signatures as
//! `ed25519_zebra::VerificationKey::verify`.
//! Rationale: the batch verifier of `ed25519-zebra` decompresses every key in every call, which is half of its
//! square roots. A replica verifies two quorums per block under the same keys.

use curve25519_dalek::{
    EdwardsPoint, Scalar,
    constants::ED25519_BASEPOINT_POINT,
    edwards::CompressedEdwardsY,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use sha2::{Digest as _, Sha512};

use crate::{Digest, PublicKey, Signature};

#[derive(Clone, Copy, Debug)]
pub(crate) struct DecompressedKey {
    pub encoding: PublicKey,
    point: EdwardsPoint,
}

impl DecompressedKey {
    pub fn decompress_key(encoding: PublicKey) -> Option<Self> {
        Some(Self { encoding, point: CompressedEdwardsY(encoding.0).decompress()? })
    }
}

/// Returns the commitment `R` and the response `s`.
pub(crate) fn split_signature(signature: &Signature) -> [[u8; 32]; 2] {
    [0, 32].map(|start| std::array::from_fn(|index| signature.0[start + index]))
}

/// The part `R + k A` of one signature's equation.
pub(crate) struct Term<'a> {
    key: &'a DecompressedKey,
    commitment: CompressedEdwardsY,
    /// It binds the commitment, the key and the message.
    challenge: Scalar,
}

impl<'a> Term<'a> {
    pub fn new(key: &'a DecompressedKey, message: &[u8], commitment: [u8; 32]) -> Self {
        let hasher =
            Sha512::new().chain_update(commitment).chain_update(key.encoding.0).chain_update(message);
        let challenge = Scalar::from_bytes_mod_order_wide(&hasher.finalize().into());
        Self { key, commitment: CompressedEdwardsY(commitment), challenge }
    }
}

/// Returns a coefficient of 128 bits.
pub(crate) fn derive_coefficient(seed: Digest, index: u64) -> Scalar {
    let digest = Digest::of_parts("stockade/batch-coefficient", [&seed.0[..], &index.to_le_bytes()]);
    Scalar::from(u128::from_le_bytes(std::array::from_fn(|index| digest.0[index])))
}

/// Returns whether `8 · (Σ zᵢ (Rᵢ + kᵢ Aᵢ) − response · B)` is the identity, for `terms` with their coefficients `zᵢ`.
pub(crate) fn verify_terms(terms: Vec<(Term, Scalar)>, response: Scalar) -> bool {
    let mut scalars = Vec::with_capacity(2 * terms.len() + 1);
    let mut points = Vec::with_capacity(2 * terms.len() + 1);
    for (term, coefficient) in terms {
        let Some(commitment) = term.commitment.decompress() else { return false };
        scalars.extend([coefficient, coefficient * term.challenge]);
        points.extend([commitment, term.key.point]);
    }
    scalars.push(-response);
    points.push(ED25519_BASEPOINT_POINT);
    EdwardsPoint::vartime_multiscalar_mul(&scalars, &points).mul_by_cofactor().is_identity()
}

/// Returns whether every signature is valid.
///
/// The coefficients are a hash of all inputs, so they are deterministic and no signer can choose them.
pub(crate) fn verify_batch(checks: &[(&DecompressedKey, &[u8], Signature)]) -> bool {
    if checks.is_empty() {
        return true;
    }
    let mut parsed = Vec::with_capacity(checks.len());
    let mut transcript = Vec::with_capacity(checks.len() * 64);
    for (key, message, signature) in checks {
        let [commitment, response] = split_signature(signature);
        let term = Term::new(key, message, commitment);
        let Some(response) = Scalar::from_canonical_bytes(response).into_option() else { return false };
        transcript.extend_from_slice(term.challenge.as_bytes());
        transcript.extend_from_slice(response.as_bytes());
        parsed.push((term, response));
    }
    let seed = Digest::of_parts("stockade/batch-verification", [transcript.as_slice()]);
    let mut total_response = Scalar::ZERO;
    let weigh_term = |((term, response), index)| {
        let coefficient = derive_coefficient(seed, index);
        total_response += coefficient * response;
        (term, coefficient)
    };
    let terms = parsed.into_iter().zip(0..).map(weigh_term).collect();
    verify_terms(terms, total_response)
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use ed25519_zebra::{SigningKey, VerificationKey};

    use super::*;

    type Check = (PublicKey, Vec<u8>, Signature);

    fn create_check(seed: u8) -> Check {
        let (key, message) = (SigningKey::from([seed; 32]), vec![seed; 100]);
        let signature = Signature(key.sign(&message).to_bytes());
        (PublicKey(key.verification_key().into()), message, signature)
    }

    fn verify_together(checks: &[Check]) -> bool {
        let keys: Option<Vec<_>> =
            checks.iter().map(|check| DecompressedKey::decompress_key(check.0)).collect();
        keys.is_some_and(|keys| {
            let checks = keys.iter().zip(checks).map(|(key, check)| (key, check.1.as_slice(), check.2));
            verify_batch(&checks.collect::<Vec<_>>())
        })
    }

    fn verify_alone((key, message, signature): &Check) -> bool {
        VerificationKey::try_from(key.0).and_then(|key| key.verify(&signature.0.into(), message)).is_ok()
    }

    fn add_to_response(check: &mut Check, addend: Scalar) {
        let response = Scalar::from_bytes_mod_order(check.2.0[32..].try_into().unwrap()) + addend;
        check.2.0[32..].copy_from_slice(response.as_bytes());
    }

    #[test]
    fn accepts_valid_signatures_and_rejects_a_change_of_any_byte() {
        let checks: Vec<_> = (0..3).map(create_check).collect();
        assert!(verify_together(&checks) && verify_together(&[]));
        for byte_index in 0..97 {
            let mut changed = checks.clone();
            let (key, message, signature) = &mut changed[byte_index % 3];
            *signature.0.iter_mut().chain(&mut key.0).chain(message).nth(byte_index).unwrap() ^= 0x10;
            assert!(!verify_together(&changed), "byte_index {byte_index}");
        }
    }

    #[test]
    fn rejects_errors_that_cancel_in_an_unweighted_sum() {
        let mut checks = [create_check(1), create_check(2)];
        add_to_response(&mut checks[0], Scalar::ONE);
        add_to_response(&mut checks[1], -Scalar::ONE);
        assert!(!verify_together(&checks));
    }

    /// A member can add a small-order point to its key or commitment, which an equation without the cofactor detects
    /// only for some coefficients.
    #[test]
    fn agrees_with_single_verification_on_mixed_order_points() {
        let (secret, nonce, message) = (Scalar::from(3u64), Scalar::from(5u64), b"message".to_vec());
        for (key_torsion, commitment_torsion) in
            EIGHT_TORSION.iter().flat_map(|first| EIGHT_TORSION.iter().map(move |second| (first, second)))
        {
            let key = (ED25519_BASEPOINT_POINT * secret + key_torsion).compress().0;
            let commitment = (ED25519_BASEPOINT_POINT * nonce + commitment_torsion).compress().0;
            let hash = Sha512::digest([&commitment[..], &key, &message].concat());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            for (response, expected) in [(response, true), (response + Scalar::ONE, false)] {
                let signature = Signature([commitment, response.to_bytes()].concat().try_into().unwrap());
                let check = (PublicKey(key), message.clone(), signature);
                assert_eq!(verify_alone(&check), expected);
                assert_eq!(verify_together(&[create_check(1), check]), expected);
            }
        }
    }

    #[test]
    fn agrees_with_single_verification_on_small_order_points_and_non_canonical_encodings() {
        let mut encodings: Vec<_> = EIGHT_TORSION.iter().map(|point| point.compress().0).collect();
        // The y coordinates p and p + 1, and the identity with a sign bit.
        for (first_byte, other_bytes, last_byte) in [(0xed, 0xff, 0x7f), (0xee, 0xff, 0x7f), (1, 0, 0x80)] {
            let mut encoding = [other_bytes; 32];
            (encoding[0], encoding[31]) = (first_byte, last_byte);
            encodings.push(encoding);
        }
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        for (key, commitment) in
            encodings.iter().flat_map(|key| encodings.iter().map(move |other| (key, other)))
        {
            for (response, expected) in [([0; 32], true), (group_order, false)] {
                let signature = Signature([*commitment, response].concat().try_into().unwrap());
                let check = (PublicKey(*key), b"message".to_vec(), signature);
                assert_eq!(verify_alone(&check), expected);
                assert_eq!(verify_together(&[check]), expected);
            }
        }
    }
}
