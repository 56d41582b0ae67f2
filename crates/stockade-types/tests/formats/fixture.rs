//! A group of seven with three epochs, which close at heights 10 and 20.

use std::sync::Arc;

use stockade_types::{testing::TestGroup, *};

pub const START_MS: u64 = 1_800_000_000_000;

pub struct Fixture {
    pub group_id: Digest,
    pub genesis_chain: EpochChain,
    pub epochs: EpochChain,
    keys: Vec<SecretKey>,
    second_key: SecretKey,
}

pub fn to_replica(index: usize) -> ReplicaId {
    ReplicaId::from_index(index)
}

impl Fixture {
    pub fn new() -> Self {
        let TestGroup { keys, epochs, .. } = TestGroup::new(7);
        let (group_id, second_key) = (epochs.get_group_id(), SecretKey::from_seed([1; 32]));
        let mut fixture = Self { group_id, genesis_chain: epochs.clone(), epochs, keys, second_key };

        let mut epoch = fixture.create_successor(0);
        epoch.members.remove(0);
        epoch.leader_order.remove(0);
        fixture.epochs.append_proof(Arc::new(fixture.create_epoch_proof(epoch))).unwrap();

        let mut epoch = fixture.create_successor(1);
        (epoch.members[0].incarnation, epoch.members[0].public_key) =
            (2, fixture.second_key.get_public_key());
        (epoch.members[1].incarnation, epoch.members[1].rejoin_nonce) = (2, Some(Digest([2; 32])));
        fixture.epochs.append_proof(Arc::new(fixture.create_epoch_proof(epoch))).unwrap();
        fixture
    }

    pub fn get_key(&self, epoch: u64, signer: usize) -> &SecretKey {
        if signer == 1 && epoch >= 2 { &self.second_key } else { &self.keys[signer] }
    }

    pub fn sign_statement<S: Statement>(&self, epoch: u64, signer: usize, statement: S) -> (S, Signature) {
        let signature = self.get_key(epoch, signer).sign_statement(self.group_id, &statement);
        (statement, signature)
    }

    pub fn create_message(&self, number: u8) -> Message {
        Message::new(self.group_id, &[number], START_MS + 120_000, &[number; 3]).unwrap()
    }

    pub fn create_successor(&self, number: u64) -> Epoch {
        let membership = self.epochs.get_membership(number).unwrap();
        Epoch { number: number + 1, previous: membership.epoch_digest, ..membership.epoch.clone() }
    }

    pub fn create_header(&self, epoch: u64, height: u64) -> BlockHeader {
        BlockHeader {
            format_version: FORMAT_VERSION,
            group_id: self.group_id,
            epoch,
            view: 3,
            height,
            parent: Digest([height as u8; 32]),
            timestamp_ms: START_MS + height,
            backlog_bytes: 4096,
            cut: Vec::new(),
            next_epoch: None,
        }
    }

    /// The first `attester_count` of `signers` attest `summary`.
    pub fn create_certificate(
        &self,
        block: BlockRef,
        summary: Digest,
        signers: &[usize],
        attester_count: usize,
    ) -> Certificate {
        let signatures = signers.iter().enumerate().map(|(position, &signer)| {
            let attests_summary = position < attester_count;
            let statement = CommitStatement { block, summary: attests_summary.then_some(summary) };
            let (_, signature) = self.sign_statement(block.epoch, signer, statement);
            CommitSignature { signer: to_replica(signer), attests_summary, signature }
        });
        Certificate { block, summary, signatures: signatures.collect() }
    }

    pub fn create_epoch_proof(&self, epoch: Epoch) -> EpochProof {
        let header = self.create_header(epoch.number - 1, 10 * epoch.number);
        // The first closing block has an empty cut, and the second has two tips.
        let lanes = LaneId::both_of(to_replica(1)).into_iter().filter(|_| epoch.number > 1);
        let cut =
            lanes.map(|lane| LaneTip { lane, sequence: 2, offset: 2048, digest: Digest([7; 32]) }).collect();
        let closing_header = BlockHeader { cut, next_epoch: Some(epoch.compute_digest()), ..header };
        let digest = closing_header.compute_digest();
        let block = BlockRef { epoch: closing_header.epoch, view: 4, height: closing_header.height, digest };
        let certificate = self.create_certificate(block, Digest([9; 32]), &[1, 2, 3, 4, 5], 3);
        EpochProof { closing_header, certificate, epoch }
    }
}

/// Returns a copy of `value` after `edit`.
pub fn edit_copy<T: Clone>(value: &T, edit: impl FnOnce(&mut T)) -> T {
    let mut copy = value.clone();
    edit(&mut copy);
    copy
}

/// Checks `result` against `expected_error`, a part of the error's message, and returns whether it is `Ok`.
pub fn check_result<T, E: ToString>(name: &str, result: &Result<T, E>, expected_error: Option<&str>) -> bool {
    match (result.as_ref().err().map(ToString::to_string), expected_error) {
        (None, None) => true,
        (Some(actual), Some(expected)) if actual.contains(expected) => false,
        (actual, expected) => panic!("case {name:?} has error {actual:?}, expected {expected:?}"),
    }
}
