//! Checks that the owners have signed the tips of a block.
//!
//! Invariant: a tip counts as signed if its owner has stated it on its own link or signed its proposal, or if a signature
//! of it verifies. A statement convinces no third party, so the check precedes the prepare vote: a prepare certificate
//! then proves it to all.
//! Cost: none if every tip was stated, and otherwise one signature per other tip. An invalid statement costs a check of
//! every tip, once per member.

use stockade_types::{
    LaneTip, MemberSet, Membership, Proposal, Reason, ReplicaId, Signature, SignatureCheck, Statement,
    TipSignatures, is_bug_planted,
};

use super::{OrderEvent, Orderer};
use crate::{BlockId, Context};

/// A signer, the bytes that it has signed, and its signature.
pub(super) type SignedTip = (ReplicaId, Vec<u8>, Signature);

/// Returns the signers of the invalid ones among `tips`.
pub(super) fn find_forgers(membership: &Membership, tips: impl Iterator<Item = SignedTip>) -> MemberSet {
    let tips: Vec<_> = tips.collect();
    let checks: Vec<SignatureCheck> = tips.iter().map(|tip| (tip.0, tip.1.as_slice(), tip.2)).collect();
    if checks.is_empty() || membership.verify_signatures(&checks) {
        return MemberSet::EMPTY;
    }
    checks.iter().filter(|check| !membership.verify_signature(check)).map(|check| check.0).collect()
}

fn to_signed_tip(
    membership: &Membership,
    tip: &LaneTip,
    start_id: u32,
    signature: Signature,
) -> Option<SignedTip> {
    let signed_bytes = tip.to_statement(membership, start_id)?.to_signed_bytes(membership.signing_id);
    Some((tip.lane.get_owner(), signed_bytes, signature))
}

/// Returns the start id and the signature, not verified, with which the owner has stated `tip`.
fn find_statement(context: &Context, tip: &LaneTip) -> Option<(u32, Signature)> {
    let mut stated = context.peers[tip.lane.get_owner()].recent_batches.iter().rev();
    let (statement, signature) = stated.find(|(statement, _)| {
        statement.sequence == tip.sequence
            && tip.to_statement(context.membership, statement.start_id) == Some(*statement)
    })?;
    Some((statement.start_id, *signature))
}

/// Returns whether `aggregate` covers the tips that were not stated, and the owners whose statements are invalid.
fn verify_aggregate(context: &Context, cut: &[LaneTip], aggregate: &TipSignatures) -> (bool, MemberSet) {
    let membership = context.membership;
    let find_known_signature = |(tip, aggregated): (&LaneTip, &stockade_types::TipCommitment)| {
        let (start_id, signature) = find_statement(context, tip)?;
        let is_usable = !context.ineligible_members.contains(tip.lane.get_owner())
            && start_id == aggregated.start_id
            && aggregated.matches_signature(&signature);
        is_usable.then_some(signature)
    };
    let known: Vec<_> = cut.iter().zip(&aggregate.commitments).map(find_known_signature).collect();
    if aggregate.verify_unknown_tips(membership, cut, |index| known[index]) {
        return (true, MemberSet::EMPTY);
    }
    let stated = cut.iter().zip(&aggregate.commitments).zip(&known);
    let stated = stated.filter_map(|((tip, aggregated), known)| {
        to_signed_tip(membership, tip, aggregated.start_id, (*known)?)
    });
    let forgers = find_forgers(membership, stated);
    let get_valid_signature =
        |index: usize| known[index].filter(|_| !forgers.contains(cut[index].lane.get_owner()));
    (!forgers.is_empty() && aggregate.verify_unknown_tips(membership, cut, get_valid_signature), forgers)
}

impl Orderer {
    /// Returns whether the owners signed the tips of the pipeline's block at `index`.
    pub(super) fn verify_tips(&mut self, context: &Context, index: usize) -> bool {
        let block = &self.pipeline.blocks[index];
        let (id, proposal) = (block.get_id(), block.proposal.clone());
        let is_authentic = block.is_authentic.or_else(|| self.judge_tips(context, id, &proposal));
        self.pipeline.blocks[index].is_authentic = is_authentic;
        is_authentic == Some(true) || is_bug_planted("unverified_tips")
    }

    /// Returns `None` while a signature is unknown.
    fn judge_tips(&mut self, context: &Context, block: BlockId, proposal: &Proposal) -> Option<bool> {
        let (cut, signer) = (&proposal.header.cut, context.membership.get_leader(proposal.view));
        let is_stated =
            |tip: &LaneTip| tip.lane.get_owner() == signer || find_statement(context, tip).is_some();
        let mut unstated = cut.iter().filter(|tip| !is_stated(tip)).peekable();
        if unstated.peek().is_some()
            && let Some(aggregate) = self.bodies.get_tip_signatures(block)
        {
            let (is_authentic, forgers) = verify_aggregate(context, cut, aggregate);
            // A correct member states only batches that it signed with the key of their incarnation.
            self.events
                .extend(forgers.iter().map(|forger| OrderEvent::Blame(forger, Reason::InvalidSignature)));
            return Some(is_authentic);
        }
        let find_signed_tip = |tip| {
            let signed = self.bodies.get_tip_signature(block, tip)?;
            to_signed_tip(context.membership, tip, signed.start_id, signed.signature)
        };
        let tips: Vec<_> = unstated.map(find_signed_tip).collect::<Option<_>>()?;
        Some(find_forgers(context.membership, tips.into_iter()).is_empty())
    }
}
