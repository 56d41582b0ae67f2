//! The members' signatures of the newest blocks, which prove a result before a certificate is stored.
//!
//! Invariant: a member's signatures displace nobody else's, and each is verified at most twice, once a client asks for
//! its block or its proof is stored.
//! Memory: one signature per member for each of [`PAST_BLOCKS`] and [`FUTURE_BLOCKS`] heights.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use stockade_types::{
    BlockResults, Membership, ReplicaId, ResultCertificate, ResultStatement, Signature, Statement,
};

/// Below and above the replica's delivered height.
pub(crate) const PAST_BLOCKS: u64 = 1_024;
pub(crate) const FUTURE_BLOCKS: u64 = 64;

#[derive(Default)]
struct BlockSignatures {
    /// In the order of arrival. `None` replaces an invalid one.
    signatures: Vec<(ReplicaId, Option<Signature>)>,
    /// How many a waiting client needs.
    awaited_count: Option<usize>,
    /// Whether the store has a certificate of the block.
    is_stored: bool,
}

impl BlockSignatures {
    fn iter_candidates(&self) -> impl Iterator<Item = (ReplicaId, Signature)> {
        self.signatures.iter().filter_map(|&(signer, signature)| Some((signer, signature?)))
    }
}

#[derive(Default)]
struct Table {
    blocks: BTreeMap<u64, BlockSignatures>,
    delivered_height: u64,
    /// Members with fewer invalid signatures are tried first, so that one batch verification usually suffices.
    invalid_counts: BTreeMap<ReplicaId, u64>,
}

impl Table {
    fn get_block(&mut self, height: u64) -> Option<&mut BlockSignatures> {
        let heights =
            self.delivered_height.saturating_sub(PAST_BLOCKS)..self.delivered_height + FUTURE_BLOCKS;
        heights.contains(&height).then(|| self.blocks.entry(height).or_default())
    }
}

/// The lock is never held during a verification, so the event loop may add signatures.
#[derive(Default)]
pub(crate) struct RecentSignatures(Mutex<Table>);

impl RecentSignatures {
    /// Returns whether a waiting client may now get a certificate.
    pub fn add_signature(
        &self,
        delivered_height: u64,
        signer: ReplicaId,
        height: u64,
        signature: Signature,
    ) -> bool {
        let mut table = self.0.lock();
        table.delivered_height = table.delivered_height.max(delivered_height);
        let first_height = table.delivered_height.saturating_sub(PAST_BLOCKS);
        while let Some(oldest) = table.blocks.first_entry().filter(|oldest| *oldest.key() < first_height) {
            oldest.remove();
        }
        let Some(block) = table.get_block(height) else { return false };
        if block.signatures.iter().all(|(other, _)| *other != signer) {
            block.signatures.push((signer, Some(signature)));
        }
        let candidate_count = block.iter_candidates().count();
        block.awaited_count.take_if(|awaited_count| candidate_count >= *awaited_count).is_some()
    }

    /// Returns up to `max_count` signatures that are most likely valid, or registers the wait for `count`.
    fn select_signatures(
        &self,
        height: u64,
        count: usize,
        max_count: usize,
    ) -> Option<Vec<(ReplicaId, Signature)>> {
        let mut table = self.0.lock();
        let block = table.get_block(height)?;
        let mut candidates = Vec::from_iter(block.iter_candidates());
        if candidates.len() < count {
            block.awaited_count = Some(block.awaited_count.unwrap_or(count).min(count));
            return None;
        }
        candidates.sort_by_key(|(signer, _)| table.invalid_counts.get(signer).copied());
        candidates.truncate(max_count);
        Some(candidates)
    }

    /// Returns whether the block at `height` has `count` signatures, and otherwise registers the wait for them.
    pub fn await_signatures(&self, height: u64, count: usize) -> bool {
        self.select_signatures(height, count, 0).is_some()
    }

    /// Returns the heights of the blocks with `count` signatures whose proofs may not be stored: those up to `max_height`,
    /// and those in the oldest quarter of the table.
    pub fn list_unstored_heights(&self, max_height: u64, count: usize) -> Vec<u64> {
        let table = self.0.lock();
        let max_height = max_height.max(table.delivered_height.saturating_sub(PAST_BLOCKS * 3 / 4));
        let blocks = table.blocks.range(..=max_height);
        let unstored =
            blocks.filter(|(_, block)| !block.is_stored && block.iter_candidates().count() >= count);
        unstored.map(|(&height, _)| height).collect()
    }

    pub fn mark_stored(&self, height: u64) {
        self.0.lock().blocks.entry(height).and_modify(|block| block.is_stored = true);
    }

    fn has_invalid_signer(&self, signatures: &[(ReplicaId, Signature)]) -> bool {
        let table = self.0.lock();
        signatures.iter().any(|(signer, _)| table.invalid_counts.contains_key(signer))
    }

    fn discard_signature(&self, height: u64, signer: ReplicaId) {
        let mut table = self.0.lock();
        *table.invalid_counts.entry(signer).or_default() += 1;
        let signatures = table.blocks.get_mut(&height).into_iter().flat_map(|block| &mut block.signatures);
        signatures.filter(|(other, _)| *other == signer).for_each(|(_, signature)| *signature = None);
    }

    /// Returns a certificate of `block` alone with up to a quorum of signatures, if enough of `membership` have signed it
    /// for `goal`, and whether it is verified.
    pub fn build_certificate(
        &self,
        block: BlockResults,
        membership: &Membership,
        goal: SignerGoal,
    ) -> Option<(ResultCertificate, bool)> {
        let (statement, min_count) = (ResultStatement::from_blocks(&[block]), goal.count_signers(membership));
        let (signed_bytes, mut valid_signers) =
            (statement.to_signed_bytes(membership.signing_id), Vec::new());
        loop {
            let signatures = self.select_signatures(block.height, min_count, membership.thresholds.quorum)?;
            let unverified = signatures.iter().filter(|(signer, _)| !valid_signers.contains(signer));
            let checks =
                Vec::from_iter(unverified.map(|&(signer, signature)| (signer, &signed_bytes[..], signature)));
            let is_verified = goal != SignerGoal::UnverifiedQuorum || self.has_invalid_signer(&signatures);
            if !is_verified || checks.is_empty() || membership.verify_signatures(&checks) {
                let certificate = ResultCertificate { epoch: membership.epoch.number, statement, signatures };
                return Some((certificate, is_verified));
            }
            for check in checks {
                match membership.verify_signature(&check) {
                    true => valid_signers.push(check.0),
                    false => self.discard_signature(block.height, check.0),
                }
            }
        }
    }
}

/// How many signatures of a new block suffice. `f + 1` prove a result, but a client then checks that its epoch is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignerGoal {
    OneHonest,
    Quorum,
    /// The caller verifies them. Only those of a member that has sent an invalid one before are verified here.
    UnverifiedQuorum,
}

impl SignerGoal {
    pub(crate) fn count_signers(self, membership: &Membership) -> usize {
        match self {
            Self::OneHonest => membership.thresholds.one_honest,
            Self::Quorum | Self::UnverifiedQuorum => membership.thresholds.quorum,
        }
    }
}
