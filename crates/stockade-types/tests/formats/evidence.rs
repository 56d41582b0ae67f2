//! Vectors of proofs, complaint certificates and records.

use serde_json::{Value, json};
use stockade_types::*;

use crate::fixture::{Fixture, START_MS, check_result, edit_copy, to_replica};

type Case = (&'static str, Evidence, Option<&'static str>);

fn create_block_ref(epoch: u64, view: u64, height: u64, digest_byte: u8) -> BlockRef {
    BlockRef { epoch, view, height, digest: Digest([digest_byte; 32]) }
}

fn create_prepare_proof(fixture: &Fixture, signer: usize, key_epoch: u64, blocks: [BlockRef; 2]) -> Proof {
    let [first, second] =
        blocks.map(|block| fixture.sign_statement(key_epoch, signer, PrepareStatement { block }));
    Proof::Prepare { signer: to_replica(signer), first, second }
}

fn create_proof_cases(fixture: &Fixture) -> Vec<Case> {
    let create_fork = |epoch| [1, 2].map(|digest_byte| create_block_ref(epoch, 1, 25, digest_byte));
    let [block, sibling] = create_fork(0);
    let pair_prepares = |second| create_prepare_proof(fixture, 3, 0, [block, second]);
    let pair_commits = |second| {
        let first = fixture.sign_statement(0, 3, CommitStatement { block, summary: None });
        let second =
            fixture.sign_statement(0, 3, CommitStatement { block: second, summary: Some(Digest([7; 32])) });
        Proof::Commit { signer: to_replica(3), first, second }
    };
    let lane = LaneId::main_of(to_replica(2));
    let batch = BatchStatement { lane, incarnation: 0, start_id: 0, sequence: 9, digest: Digest([1; 32]) };
    let fork = BatchStatement { digest: Digest([2; 32]), ..batch };
    let pair_batches = |first, second| Proof::Batch {
        first: fixture.sign_statement(0, 2, first),
        second: fixture.sign_statement(0, 2, second),
    };
    let [first, second] = [block, sibling].map(|block| {
        fixture.sign_statement(
            0,
            3,
            CommitStatement { block: BlockRef { view: RECOVERY_VIEW, ..block }, summary: None },
        )
    });
    let recovery_commits = Proof::Commit { signer: to_replica(3), first, second };
    let conflict = Some("do not conflict");
    let cases = [
        ("conflicting prepares", pair_prepares(sibling), None),
        ("conflicting prepares with a new key", create_prepare_proof(fixture, 1, 2, create_fork(2)), None),
        ("conflicting commits", pair_commits(sibling), None),
        ("conflicting batches", pair_batches(batch, fork), None),
        ("one prepare twice", pair_prepares(block), conflict),
        ("prepares of different views", pair_prepares(BlockRef { view: 2, ..sibling }), conflict),
        ("prepares of different heights", pair_prepares(BlockRef { height: 26, ..sibling }), conflict),
        ("prepares of different epochs", pair_prepares(BlockRef { epoch: 1, ..sibling }), conflict),
        ("commits that differ only in the summary", pair_commits(block), conflict),
        ("commits of two recoveries", recovery_commits, Some("belongs to recoveries")),
        (
            "batches of different sequences",
            pair_batches(batch, BatchStatement { sequence: 10, ..fork }),
            conflict,
        ),
        (
            "batches of different incarnations",
            pair_batches(batch, BatchStatement { incarnation: 2, ..fork }),
            conflict,
        ),
        (
            "batches of different lanes",
            pair_batches(batch, BatchStatement { lane: LaneId(lane.0 + 1), ..fork }),
            conflict,
        ),
        (
            "batches of an incarnation that never existed",
            pair_batches(
                BatchStatement { incarnation: 1, ..batch },
                BatchStatement { incarnation: 1, ..fork },
            ),
            conflict,
        ),
        (
            "prepares with a replaced key",
            create_prepare_proof(fixture, 1, 0, create_fork(2)),
            Some("signature"),
        ),
        (
            "prepares of a removed member",
            create_prepare_proof(fixture, 0, 0, create_fork(1)),
            Some("not a member"),
        ),
    ];
    cases.into_iter().map(|(name, proof, error)| (name, Evidence::Proof(Box::new(proof)), error)).collect()
}

fn sign_complaint(fixture: &Fixture, statement: ComplaintStatement) -> Complaint {
    let (statement, signature) =
        fixture.sign_statement(statement.epoch, statement.accuser.to_index(), statement);
    Complaint { statement, signature }
}

fn create_complaint_cases(fixture: &Fixture) -> Vec<Case> {
    let create_certificate = |epoch, accused, reason: Reason| {
        let (accused, timestamp_ms) = (to_replica(accused), START_MS);
        let statements = [3, 4, 5]
            .map(|accuser| ComplaintStatement::new(0, to_replica(accuser), accused, reason, START_MS));
        let complaints = statements.map(|statement| sign_complaint(fixture, statement)).into();
        ComplaintCertificate { epoch, timestamp_ms, accused, class: reason.get_class(), complaints }
    };
    let valid = create_certificate(0, 6, Reason::WrongDigest);
    let resign_first = |certificate: &ComplaintCertificate, edit: &dyn Fn(&mut ComplaintStatement)| {
        let statement = edit_copy(&certificate.complaints[0].statement, edit);
        edit_copy(certificate, |certificate| certificate.complaints[0] = sign_complaint(fixture, statement))
    };
    let later = create_certificate(1, 6, Reason::Withholding);
    let cases = [
        ("blamable complaints", valid.clone(), None),
        ("statistical complaints of an earlier epoch", later.clone(), None),
        (
            "two of three complaints",
            edit_copy(&valid, |certificate| certificate.complaints.truncate(2)),
            Some("threshold"),
        ),
        (
            "repeated accuser",
            resign_first(&valid, &|statement| statement.accuser = to_replica(4)),
            Some("repeated"),
        ),
        (
            "complaint about itself",
            resign_first(&valid, &|statement| statement.accuser = to_replica(6)),
            Some("itself"),
        ),
        (
            "complaint about another member",
            resign_first(&valid, &|statement| statement.accused = to_replica(1)),
            Some("differs"),
        ),
        (
            "statistical reason in the blamable class",
            resign_first(&valid, &|statement| {
                (statement.reason, statement.expires_at_ms) = (Reason::Withholding, START_MS + 1);
            }),
            Some("class"),
        ),
        (
            "lifetime too long",
            resign_first(&valid, &|statement| statement.expires_at_ms += 1),
            Some("lifetime"),
        ),
        (
            "expired complaints",
            edit_copy(&valid, |certificate| certificate.timestamp_ms += 3_600_000),
            Some("outside"),
        ),
        (
            "postdated complaints",
            edit_copy(&valid, |certificate| certificate.timestamp_ms -= 10_001),
            Some("outside"),
        ),
        ("complaint of a later epoch", resign_first(&valid, &|statement| statement.epoch = 1), Some("after")),
        (
            "edited complaint",
            edit_copy(&valid, |certificate| certificate.complaints[1].statement.timestamp_ms += 1),
            Some("signature"),
        ),
        (
            "removed accuser",
            resign_first(&later, &|statement| statement.accuser = to_replica(0)),
            Some("not a member"),
        ),
        (
            "earlier incarnation of the accused",
            create_certificate(2, 2, Reason::WrongDigest),
            Some("incarnation"),
        ),
    ];
    cases
        .into_iter()
        .map(|(name, certificate, error)| (name, Evidence::ComplaintCertificate(certificate), error))
        .collect()
}

pub fn create_evidence_vectors(fixture: &Fixture) -> Vec<Value> {
    let mut cases: Vec<_> = (create_proof_cases(fixture).into_iter().chain(create_complaint_cases(fixture)))
        .map(|(name, evidence, error)| (name, EvidenceDocument::new(evidence, &fixture.epochs), error))
        .collect();
    let other_group = edit_copy(&cases[0].1, |document| document.group_id = Digest::ZERO);
    let without_epochs = edit_copy(&cases[1].1, |document| document.epochs.clear());
    cases.extend([
        ("another group", other_group, Some("group_id")),
        ("missing epoch proofs", without_epochs, Some("newest known")),
    ]);
    (cases.into_iter())
        .map(|(name, document, expected_error)| {
            let parsed: EvidenceDocument = serde_json::from_value(json!(document)).unwrap();
            let result = parsed.verify(&fixture.genesis_chain);
            let is_valid = check_result(name, &result, expected_error);
            json!({"name": name, "is_valid": is_valid, "document": document, "verdict": result.ok()})
        })
        .collect()
}

pub fn create_record_vectors(fixture: &Fixture) -> Vec<Value> {
    let (replica, key) = (to_replica(3), fixture.get_key(0, 3));
    let (public_key, address) = (key.get_public_key(), || "host.example:7000".to_owned());
    let changes = vec![
        Change::Add { replica, public_key, peer_address: address(), api_address: address() },
        Change::Remove { replica },
        Change::Replace { replica, public_key, peer_address: address(), api_address: address() },
        Change::Reinstate { replica },
        Change::Rekey { replica, public_key },
        Change::SetAddresses { replica, peer_address: address(), api_address: address() },
        Change::SetParameters { parameters: Parameters::default() },
        Change::SetLeaderOrder { leader_order: vec![replica] },
    ];
    let proposal = ChangeProposal { base_epoch: 0, proposer: replica, created_at_ms: START_MS, changes };
    let proposal_id = proposal.compute_digest();
    let records = [
        Record::Proof(create_prepare_proof(
            fixture,
            3,
            0,
            [1, 2].map(|digest_byte| create_block_ref(0, 1, 2, digest_byte)),
        )),
        Record::Complaint(sign_complaint(
            fixture,
            ComplaintStatement::new(0, replica, to_replica(6), Reason::MissingVotes, START_MS),
        )),
        Record::create_rejoin(key, fixture.epochs.get_genesis(), replica, Digest([5; 32])),
        Record::create_approval(key, fixture.group_id, replica, proposal),
    ];
    (records.into_iter())
        .map(|record| {
            assert_eq!(Record::decode(&encode(&record)).as_ref(), Ok(&record));
            let proposal_id = matches!(record, Record::Approval(_)).then_some(proposal_id);
            json!({"record": record, "encoding": hex::encode(encode(&record)), "proposal_id": proposal_id})
        })
        .collect()
}
