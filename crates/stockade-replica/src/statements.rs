//! The newest statements that each member has signed, which expose a member that restarts from a stale disk.
//!
//! The signatures are not verified here; a member verifies those that are shown to it as its own.
//! Memory: four statements per replica id.

use stockade_consensus::{Phase, Vote};
use stockade_types::{
    BatchStatement, Certificate, CommitStatement, MAX_MEMBERS, PrepareCertificate, PrepareStatement,
    ReplicaId, Signature,
};

use crate::wire::NewestStatements;

#[derive(Debug)]
pub(crate) struct StatementTable {
    /// Indexed by replica id.
    members: Vec<NewestStatements>,
}

fn keep_newer<T, K: Ord>(slot: &mut Option<T>, value: T, get_rank: impl Fn(&T) -> K) {
    if slot.as_ref().is_none_or(|stored| get_rank(stored) < get_rank(&value)) {
        *slot = Some(value);
    }
}

impl StatementTable {
    pub fn new() -> Self {
        Self { members: vec![NewestStatements::default(); MAX_MEMBERS] }
    }

    pub fn get_statements(&self, member: ReplicaId) -> &NewestStatements {
        &self.members[member.to_index()]
    }

    pub fn reset_member(&mut self, member: ReplicaId) {
        self.members[member.to_index()] = NewestStatements::default();
    }

    pub fn record_vote(&mut self, signer: ReplicaId, epoch: u64, view: u64, vote: Vote) {
        let block = vote.to_block_ref(epoch, view);
        match vote.phase {
            Phase::Prepare => self.record_prepare(signer, PrepareStatement { block }, vote.signature),
            Phase::Commit => {
                self.record_commit(signer, CommitStatement { block, summary: vote.summary }, vote.signature)
            }
        }
    }

    fn record_prepare(&mut self, signer: ReplicaId, statement: PrepareStatement, signature: Signature) {
        keep_newer(&mut self.members[signer.to_index()].prepare, (statement, signature), |signed| {
            signed.0.block
        });
    }

    fn record_commit(&mut self, signer: ReplicaId, statement: CommitStatement, signature: Signature) {
        keep_newer(&mut self.members[signer.to_index()].commit, (statement, signature), |signed| {
            signed.0.block
        });
    }

    pub fn record_certificate(&mut self, certificate: &Certificate) {
        for vote in &certificate.signatures {
            let summary = vote.attests_summary.then_some(certificate.summary);
            self.record_commit(
                vote.signer,
                CommitStatement { block: certificate.block, summary },
                vote.signature,
            );
        }
    }

    pub fn record_prepare_certificate(&mut self, certificate: &PrepareCertificate) {
        for &(signer, signature) in &certificate.signatures {
            self.record_prepare(signer, PrepareStatement { block: certificate.block }, signature);
        }
    }

    pub fn record_batch(&mut self, statement: BatchStatement, signature: Signature) {
        let slot = &mut self.members[statement.lane.get_owner().to_index()].batches
            [usize::from(statement.lane.is_bulk())];
        keep_newer(slot, (statement, signature), |signed| (signed.0.incarnation, signed.0.sequence));
    }
}
