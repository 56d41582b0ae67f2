//! Deterministic groups and certificates for tests and simulations. The keys are public knowledge.

use std::sync::Arc;

use crate::{
    BlockHeader, BlockRef, Certificate, CommitSignature, CommitStatement, Digest, Epoch, EpochChain,
    EpochProof, FORMAT_VERSION, Member, Membership, Parameters, ReplicaId, SecretKey,
};

pub struct TestGroup {
    /// Indexed by replica id.
    pub keys: Vec<SecretKey>,
    pub epochs: EpochChain,
    pub membership: Arc<Membership>,
}

impl TestGroup {
    pub fn new(member_count: usize) -> Self {
        Self::with_parameters(member_count, Parameters::default())
    }

    /// # Panics
    /// If `member_count` or `parameters` is outside its limits.
    pub fn with_parameters(member_count: usize, parameters: Parameters) -> Self {
        let keys: Vec<_> = (0..member_count)
            .map(|index| SecretKey::from_seed(Digest::of_value("stockade/test-key", &index).0))
            .collect();
        let members = keys.iter().enumerate().map(|(index, key)| Member {
            replica: ReplicaId::from_index(index),
            public_key: key.get_public_key(),
            peer_address: format!("127.0.0.1:{}", 2000 + index),
            api_address: format!("127.0.0.1:{}", 1000 + index),
            incarnation: 0,
            rejoin_nonce: None,
        });
        let genesis = Epoch {
            format_version: parameters.get_min_epoch_version(),
            name: "test".into(),
            number: 0,
            previous: Digest::ZERO,
            leader_order: (0..member_count).map(ReplicaId::from_index).collect(),
            parameters,
            members: members.collect(),
            kept_blocks: Vec::new(),
        };
        let epochs =
            EpochChain::from_genesis(genesis).expect("member_count and parameters are within their limits");
        Self { membership: epochs.get_newest().clone(), keys, epochs }
    }

    /// Returns a certificate in which the first quorum of members attests `summary`.
    pub fn create_certificate(&self, block: BlockRef, summary: Digest) -> Certificate {
        let statement = CommitStatement { block, summary: Some(summary) };
        let signatures = (0..self.membership.thresholds.quorum).map(|index| CommitSignature {
            signer: ReplicaId::from_index(index),
            attests_summary: true,
            signature: self.keys[index].sign_statement(self.membership.signing_id, &statement),
        });
        Certificate { block, summary, signatures: signatures.collect() }
    }

    /// Returns the proof that an empty first block closes the genesis epoch and starts `epoch`.
    pub fn create_epoch_proof(&self, epoch: Epoch) -> EpochProof {
        let group_id = self.membership.group_id;
        let closing_header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id,
            epoch: 0,
            view: 0,
            height: 1,
            parent: group_id,
            timestamp_ms: 1,
            backlog_bytes: 0,
            cut: Vec::new(),
            next_epoch: Some(epoch.compute_digest()),
        };
        let block = BlockRef { epoch: 0, view: 0, height: 1, digest: closing_header.compute_digest() };
        EpochProof { closing_header, certificate: self.create_certificate(block, Digest::ZERO), epoch }
    }
}
