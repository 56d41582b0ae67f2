//! The checks that only a forged vote, certificate or view start exercises. Each has a planted bug.

use std::sync::Arc;

use stockade_consensus::{
    BlockId, BlockStore, NewView, Phase, RESERVED_HEIGHT_COUNT, ReportStatement, ViewChangeError, Vote,
    VoteTable, Voter,
};
use stockade_types::{
    BlockRef, CertificateError, Digest, PrepareCertificate, PrepareStatement, ReplicaId, Signature,
    SigningState, Statement, testing::TestGroup,
};

const BLOCK: BlockRef = BlockRef { epoch: 0, view: 0, height: 1, digest: Digest([1; 32]) };
const QUORUM: usize = 3;

fn sign_as_member(group: &TestGroup, member: usize, statement: &impl Statement) -> Signature {
    group.keys[member].sign_statement(group.membership.signing_id, statement)
}

fn create_prepare_certificate(group: &TestGroup, block: BlockRef) -> PrepareCertificate {
    let sign_prepare =
        |member| (ReplicaId::from_index(member), sign_as_member(group, member, &PrepareStatement { block }));
    PrepareCertificate { block, signatures: (0..QUORUM).map(sign_prepare).collect() }
}

/// Returns a valid start of view 1, whose reports name no block and whose anchor is [`BLOCK`].
fn create_new_view(group: &TestGroup) -> NewView {
    let statement = ReportStatement { epoch: 0, view: 1, prepared: None };
    let sign_report =
        |member| (ReplicaId::from_index(member), None, sign_as_member(group, member, &statement));
    let new_view = NewView {
        view: 1,
        epoch: 0,
        reports: (0..QUORUM).map(sign_report).collect(),
        prepared: Some(create_prepare_certificate(group, BLOCK).into()),
    };
    assert_eq!(new_view.verify(&group.membership), Ok(()));
    new_view
}

#[test]
fn view_start_needs_the_reports_of_a_quorum() {
    let group = TestGroup::new(4);
    let mut new_view = create_new_view(&group);
    new_view.reports.pop();
    let expected = CertificateError::TooFewSignatures { signer_count: QUORUM - 1, quorum: QUORUM };
    assert_eq!(new_view.verify(&group.membership), Err(ViewChangeError::Certificate(expected)));
}

#[test]
fn view_start_cannot_alter_a_report() {
    let group = TestGroup::new(4);
    let mut new_view = create_new_view(&group);
    new_view.reports[0].1 = Some(BLOCK);
    assert_eq!(new_view.verify(&group.membership), Err(CertificateError::InvalidSignature.into()));
}

#[test]
fn view_start_needs_a_valid_certificate_for_its_anchor() {
    let group = TestGroup::new(4);
    let mut new_view = create_new_view(&group);
    Arc::make_mut(new_view.prepared.as_mut().unwrap()).block.digest = Digest([2; 32]);
    assert_eq!(new_view.verify(&group.membership), Err(CertificateError::InvalidSignature.into()));
}

/// Keys usually outlast an epoch, so the signatures alone do not tell the epochs apart.
#[test]
fn certificate_of_another_epoch_is_refused_although_its_signatures_are_valid() {
    let group = TestGroup::new(4);
    let certificate = create_prepare_certificate(&group, BlockRef { epoch: 1, ..BLOCK });
    assert_eq!(
        certificate.verify(&group.membership),
        Err(CertificateError::WrongEpoch { actual: 1, expected: 0 })
    );
}

#[test]
fn forged_vote_does_not_complete_a_certificate() {
    let (group, mut votes) = (TestGroup::new(4), VoteTable::default());
    let mut insert_prepare = |member, key_owner| {
        let signature = sign_as_member(&group, key_owner, &PrepareStatement { block: BLOCK });
        let vote = Vote {
            phase: Phase::Prepare,
            height: BLOCK.height,
            digest: BLOCK.digest,
            summary: None,
            signature,
        };
        votes.insert_vote(ReplicaId::from_index(member), vote, false);
        votes.form_prepare_certificate(1..=1, &group.membership)
    };
    for (member, key_owner) in [(0, 0), (1, 1), (2, 0)] {
        assert_eq!(insert_prepare(member, key_owner), None, "member={member}");
    }
    assert_eq!(insert_prepare(3, 3).unwrap().verify(&group.membership), Ok(()));
}

/// The certificate moves the anchor to the other block, so only the height of the last prepare prevents an equivocation.
#[test]
fn voter_does_not_prepare_a_certified_block_that_conflicts_with_its_own_prepare() {
    let group = TestGroup::new(4);
    let mut voter = Voter::new(group.membership.signing_id, group.keys[3].clone(), SigningState::default());
    let base = BlockId { height: 0, digest: group.membership.group_id };
    let conflicting_block = BlockId { height: BLOCK.height, digest: Digest([2; 32]) };
    assert!(voter.sign_prepare(conflicting_block, base.digest, base, &BlockStore::default()).is_some());
    voter.observe_certified_block(BLOCK);
    assert_eq!(voter.sign_anchor_prepare(), None);
    assert_eq!(voter.sign_prepare(BLOCK.into(), base.digest, base, &BlockStore::default()), None);
}

/// Returns a voter that starts after it has prepared [`BLOCK`], and the height that this prepare has reserved.
fn restart_after_prepare(group: &TestGroup) -> (Voter, u64) {
    let start_voter = |state| Voter::new(group.membership.signing_id, group.keys[3].clone(), state);
    let (mut voter, base) =
        (start_voter(SigningState::default()), BlockId { height: 0, digest: Digest::ZERO });
    assert!(voter.sign_prepare(BLOCK.into(), base.digest, base, &BlockStore::default()).is_some());
    (start_voter(voter.get_state().clone()), BLOCK.height + RESERVED_HEIGHT_COUNT)
}

/// The earlier start may have prepared another block at that height.
#[test]
fn restarted_voter_prepares_a_certified_block_only_above_its_reservation() {
    let (mut voter, reserved_height) = restart_after_prepare(&TestGroup::new(4));
    for height in 2..=reserved_height + 1 {
        voter.observe_certified_block(BlockRef { height, ..BLOCK });
        assert_eq!(voter.sign_anchor_prepare().is_some(), height > reserved_height, "height={height}");
    }
}

/// The earlier start may have helped to certify a fork of that chain, so only a certificate makes the chain safe.
#[test]
fn restarted_voter_prepares_a_chain_across_its_reservation_only_after_a_certificate() {
    let group = TestGroup::new(4);
    let ((mut voter, reserved_height), mut blocks) = (restart_after_prepare(&group), BlockStore::default());
    let mut chain = vec![BlockId::from(BLOCK)];
    for height in 2..=reserved_height + 1 {
        let header = stockade_types::BlockHeader {
            format_version: stockade_types::RULES_VERSION,
            group_id: group.membership.group_id,
            epoch: 0,
            view: 0,
            height,
            parent: chain.last().unwrap().digest,
            timestamp_ms: height,
            backlog_bytes: 0,
            cut: Vec::new(),
            next_epoch: None,
        };
        let (digest, signature) = (header.compute_digest(), Signature([0; 64]));
        blocks
            .insert_proposal(stockade_types::Proposal { view: 0, digest, header, signature }.into(), |_| {
                true
            });
        chain.push(BlockId { height, digest });
    }
    let &[.., parent, block] = &chain[..] else { unreachable!("the chain has several blocks") };
    assert_eq!(voter.sign_prepare(block, parent.digest, BLOCK.into(), &blocks), None);
    voter.observe_certified_block(BlockRef { height: parent.height, digest: parent.digest, ..BLOCK });
    assert!(voter.sign_prepare(block, parent.digest, BLOCK.into(), &blocks).is_some());
}
