//! One round in which the members sign the results and roots that they have in a range of heights.
//!
//! Invariant: only verified signatures of the newest epoch's members are kept, one per member.
//! Memory: one window of blocks per member.

use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

use stockade_types::{
    BlockResults, Digest, MemberSet, Membership, ReplicaId, ResultCertificate, ResultRequest, ResultStatement,
};

use super::targets::{Target, Targets};
use crate::{ResultProver, certificates::CertifiedBlocks, serving::SignedBlocks};

pub(super) struct SigningRound {
    pub heights: RangeInclusive<u64>,
    pub awaited: MemberSet,
    membership: Arc<Membership>,
    own_blocks: Vec<BlockResults>,
    own_root: Digest,
    /// Some have too few signatures.
    candidates: BTreeMap<ResultStatement, CertifiedBlocks>,
}

impl SigningRound {
    pub fn start(
        prover: &ResultProver,
        heights: RangeInclusive<u64>,
        holders: MemberSet,
    ) -> io::Result<Self> {
        // A member that has only the statement of a window signs it for a requester that states its root.
        let valid = prover.get_valid_roots();
        let mut stated_blocks = None;
        if let Some(valid) = &valid
            && let Some(statement) = valid.find_statement(&heights)?
        {
            stated_blocks = Some(valid.list_blocks(&heights)?)
                .filter(|blocks| ResultStatement::from_blocks(blocks) == statement);
        }
        let own_blocks =
            stated_blocks.map_or_else(|| prover.list_known_blocks(heights.clone(), valid.as_ref()), Ok)?;
        let own_root = ResultStatement::from_blocks(&own_blocks).root;
        let own = prover.sign_blocks(heights.clone(), own_root)?;
        let mut round = Self {
            heights,
            awaited: holders,
            membership: prover.get_epochs().get_newest().clone(),
            own_root,
            own_blocks,
            candidates: BTreeMap::new(),
        };
        prover.get_signer().zip(own).into_iter().for_each(|(signer, own)| round.add_signature(signer, own));
        Ok(round)
    }

    pub fn get_request(&self, holder: ReplicaId) -> ResultRequest {
        let (first_height, last_height) = self.heights.clone().into_inner();
        ResultRequest::Signature { first_height, last_height, known_root: self.own_root, holder }
    }

    pub fn handle_response(&mut self, peer: ReplicaId, body: &[u8]) {
        self.awaited.remove(peer);
        if let Ok(Some(signed)) = borsh::from_slice(body) {
            self.add_signature(peer, signed);
        }
    }

    fn add_signature(&mut self, signer: ReplicaId, SignedBlocks { blocks, signature }: SignedBlocks) {
        let blocks = if blocks.is_empty() { self.own_blocks.clone() } else { blocks };
        let is_in_range = blocks.is_sorted_by(|left, right| left.height < right.height)
            && blocks.iter().all(|block| self.heights.contains(&block.height));
        let Some(statement) =
            (is_in_range && !blocks.is_empty()).then(|| ResultStatement::from_blocks(&blocks))
        else {
            return;
        };
        if self.membership.verify_statement(signer, &statement, &signature) {
            let certificate =
                ResultCertificate { epoch: self.membership.epoch.number, statement, signatures: Vec::new() };
            let candidate =
                self.candidates.entry(statement).or_insert(CertifiedBlocks { blocks, certificate });
            candidate.certificate.signatures.push((signer, signature));
        }
    }

    /// Returns the statements with `f + 1` signatures, those with the most blocks first.
    pub fn list_certificates(&self) -> impl Iterator<Item = &CertifiedBlocks> {
        let required = self.membership.thresholds.one_honest;
        self.candidates
            .values()
            .rev()
            .filter(move |candidate| candidate.certificate.signatures.len() >= required)
    }

    /// Returns whether `f + 1` members, or the quorum that `target` seeks, have signed the same results of it, in any
    /// statements. They would sign one statement for a shorter range.
    pub fn has_agreement(&self, target: &Target) -> bool {
        let mut signer_counts = BTreeMap::new();
        for candidate in self.candidates.values() {
            if let Some((_, block)) = candidate.find_block(target.summary.height) {
                *signer_counts.entry(block).or_insert(0) += candidate.certificate.signatures.len();
            }
        }
        let thresholds = &self.membership.thresholds;
        let required = if target.seeks_quorum { thresholds.quorum } else { thresholds.one_honest };
        signer_counts
            .iter()
            .any(|(block, &signer_count)| signer_count >= required && target.accepts_block(block))
    }

    /// Returns whether further responses can only add signatures.
    pub fn is_decided(&self, targets: &Targets) -> bool {
        targets.iter_uncertified(self.heights.clone()).all(|target| self.has_agreement(target))
    }
}
