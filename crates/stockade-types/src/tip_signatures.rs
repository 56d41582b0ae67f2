//! The owners' signatures of the tips of a cut, half-aggregated.
//!
//! An Ed25519 signature is a commitment `R` and a response `s`. The aggregate keeps each `R`, and replaces the responses
//! by `Σ zᵢ sᵢ`, which almost halves its size.
//!
//! Invariant: it verifies only if each owner has signed its tip. The coefficients `zᵢ` are a hash of every key, statement
//! and commitment, so no choice of one of those cancels the term of another. It is no evidence against an owner, and is
//! never stored. `journal/proposal-size.md` has the alternatives.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::Scalar;

use crate::{
    BatchStatement, Digest, LaneTip, Membership, Signature, Statement, TipSignature,
    batch_verification::{DecompressedKey, Term, derive_coefficient, split_signature, verify_terms},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipCommitment {
    pub start_id: u32,
    commitment: [u8; 32],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipSignatures {
    /// Parallel to the cut.
    pub commitments: Vec<TipCommitment>,
    pub response: [u8; 32],
}

impl LaneTip {
    /// Returns what the owner signs for this tip in the start `start_id`. `None` if the owner is no member.
    pub fn to_statement(&self, membership: &Membership, start_id: u32) -> Option<BatchStatement> {
        let incarnation = membership.epoch.get_member(self.lane.get_owner())?.incarnation;
        Some(BatchStatement {
            lane: self.lane,
            incarnation,
            start_id,
            sequence: self.sequence,
            digest: self.digest,
        })
    }
}

impl TipCommitment {
    /// Returns whether `signature` has this commitment. It is then either the aggregated signature or invalid.
    pub fn matches_signature(&self, signature: &Signature) -> bool {
        split_signature(signature)[0] == self.commitment
    }
}

impl TipSignatures {
    /// `signatures` is parallel to `cut`. If one of them is invalid, so is the result.
    pub fn aggregate(membership: &Membership, cut: &[LaneTip], signatures: &[TipSignature]) -> Self {
        let to_commitment = |signed: &TipSignature| TipCommitment {
            start_id: signed.start_id,
            commitment: split_signature(&signed.signature)[0],
        };
        let mut aggregate =
            Self { commitments: signatures.iter().map(to_commitment).collect(), response: [0; 32] };
        let terms = aggregate.list_terms(membership, cut).unwrap_or_default();
        let responses =
            terms.iter().zip(signatures).map(|(term, signed)| term.2 * get_response(&signed.signature));
        aggregate.response = responses.sum::<Scalar>().to_bytes();
        aggregate
    }

    /// Returns each tip's key, signed bytes and coefficient.
    fn list_terms<'a>(
        &self,
        membership: &'a Membership,
        cut: &[LaneTip],
    ) -> Option<Vec<(&'a DecompressedKey, Vec<u8>, Scalar)>> {
        (cut.len() == self.commitments.len()).then_some(())?;
        let (mut signed_tips, mut transcript) = (Vec::new(), Vec::new());
        for (tip, TipCommitment { start_id, commitment }) in cut.iter().zip(&self.commitments) {
            let key = membership.get_decompressed_key(tip.lane.get_owner())?;
            let signed_bytes =
                tip.to_statement(membership, *start_id)?.to_signed_bytes(membership.signing_id);
            (commitment, key.encoding, &signed_bytes).serialize(&mut transcript).ok()?;
            signed_tips.push((key, signed_bytes));
        }
        let seed = Digest::of_parts("stockade/tip-aggregation", [transcript.as_slice()]);
        let terms = signed_tips.into_iter().zip(0..);
        Some(
            terms
                .map(|((key, signed_bytes), index)| (key, signed_bytes, derive_coefficient(seed, index)))
                .collect(),
        )
    }

    /// Returns whether the owners signed the tips of `cut` for which `get_known_signature` has no value.
    ///
    /// The known signatures are subtracted, so their tips cost no curve arithmetic. They are not verified, and cannot
    /// make another tip pass. One that is not the aggregated signature makes the check fail.
    pub fn verify_unknown_tips(
        &self,
        membership: &Membership,
        cut: &[LaneTip],
        get_known_signature: impl Fn(usize) -> Option<Signature>,
    ) -> bool {
        let Some(terms) = self.list_terms(membership, cut) else { return false };
        let (mut response, mut unknown_terms) = (Scalar::from_bytes_mod_order(self.response), Vec::new());
        for (index, (key, signed_bytes, coefficient)) in terms.into_iter().enumerate() {
            match get_known_signature(index) {
                Some(signature) => response -= coefficient * get_response(&signature),
                None => unknown_terms
                    .push((Term::new(key, &signed_bytes, self.commitments[index].commitment), coefficient)),
            }
        }
        verify_terms(unknown_terms, response)
    }
}

fn get_response(signature: &Signature) -> Scalar {
    Scalar::from_bytes_mod_order(split_signature(signature)[1])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Batch, BatchContent, LaneId, ReplicaId, encode, testing::TestGroup};

    /// Returns a tip of each of four main lanes, which the members at `signer_indexes` have signed.
    fn sign_cut(group: &TestGroup, signer_indexes: [usize; 4]) -> (Vec<LaneTip>, Vec<TipSignature>) {
        let seal_batch = |(owner, signer): (usize, usize)| {
            let parent = LaneTip::empty(LaneId::main_of(ReplicaId::from_index(owner)));
            let (signing_id, content) = (group.membership.signing_id, BatchContent::Messages(Vec::new()));
            let batch = Batch::seal_with_start_id(signing_id, &group.keys[signer], 0, 7, parent, content);
            (batch.to_tip(), batch.to_tip_signature())
        };
        signer_indexes.into_iter().enumerate().map(seal_batch).unzip()
    }

    #[test]
    fn valid_aggregate_verifies_with_any_known_subset() {
        let group = TestGroup::new(4);
        let (cut, signatures) = sign_cut(&group, [0, 1, 2, 3]);
        let aggregate = TipSignatures::aggregate(&group.membership, &cut, &signatures);
        for mask in 0..16 {
            let get_known = |index: usize| (mask >> index & 1 == 1).then_some(signatures[index].signature);
            assert!(aggregate.verify_unknown_tips(&group.membership, &cut, get_known), "mask={mask}");
        }
    }

    #[test]
    fn tip_that_another_member_signed_fails_with_any_known_subset_of_the_others() {
        let group = TestGroup::new(4);
        let (cut, signatures) = sign_cut(&group, [0, 1, 2, 0]);
        let aggregate = TipSignatures::aggregate(&group.membership, &cut, &signatures);
        for mask in 0..8 {
            let get_known = |index: usize| (mask >> index & 1 == 1).then_some(signatures[index].signature);
            assert!(!aggregate.verify_unknown_tips(&group.membership, &cut, get_known), "mask={mask}");
        }
    }

    #[test]
    fn change_of_any_byte_or_tip_fails() {
        let group = TestGroup::new(4);
        let (mut cut, signatures) = sign_cut(&group, [0, 1, 2, 3]);
        let aggregate = TipSignatures::aggregate(&group.membership, &cut, &signatures);
        for index in 0..encode(&aggregate).len() {
            let mut encoding = encode(&aggregate);
            encoding[index] ^= 1;
            let verify =
                |changed: TipSignatures| changed.verify_unknown_tips(&group.membership, &cut, |_| None);
            assert!(!borsh::from_slice(&encoding).is_ok_and(verify), "index={index}");
        }
        assert!(!aggregate.verify_unknown_tips(&group.membership, &cut[1..], |_| None));
        cut[2].digest = Digest::ZERO;
        assert!(!aggregate.verify_unknown_tips(&group.membership, &cut, |_| None));
    }

    /// With fixed coefficients, a signer could choose its commitment so that it cancels a forged term.
    #[test]
    fn each_coefficient_depends_on_the_other_tips_and_commitments() {
        let group = TestGroup::new(4);
        let (cut, signatures) = sign_cut(&group, [0, 1, 2, 3]);
        let aggregate = TipSignatures::aggregate(&group.membership, &cut, &signatures);
        let get_first = |aggregate: &TipSignatures, cut: &[LaneTip]| {
            aggregate.list_terms(&group.membership, cut).unwrap()[0].2
        };
        let (mut other_aggregate, mut other_cut) = (aggregate.clone(), cut.clone());
        other_aggregate.commitments[3].commitment[0] ^= 1;
        other_cut[3].sequence += 1;
        assert_ne!(get_first(&aggregate, &cut), get_first(&other_aggregate, &cut));
        assert_ne!(get_first(&aggregate, &cut), get_first(&aggregate, &other_cut));
    }
}
