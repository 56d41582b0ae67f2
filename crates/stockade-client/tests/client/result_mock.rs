//! The results of the mock replicas, each in a block of its own.

use std::ops::Range;

use stockade_client::proto;
use stockade_types::{testing::TestGroup, *};

use crate::mock::{Behavior, Log};

/// `AlterPayload` signs with its key of the first epoch. It adds that of replica 3 once it is retired, and otherwise a
/// forged signature. `WrongIndex` proves the result of the next index.
pub fn create_result_response(log: &Log, replica: usize, index: u64) -> proto::ResultResponse {
    let (behavior, genesis) = (log.behaviors[replica], TestGroup::new(4));
    let is_altered = matches!(behavior, Behavior::AlterPayload | Behavior::RepeatResultSignature);
    let index = index + u64::from(behavior == Behavior::WrongIndex);
    let result = if is_altered { "altered".to_owned() } else { format!("result {index}") };
    let result = if behavior == Behavior::RunOtherRules { "other rules".into() } else { result };
    let saved_id = log.list_messages().get(index as usize).map(Message::get_id);
    let (message_id, digest) = (saved_id.unwrap_or(Digest::of_value("test", &index)), Digest::ZERO);
    let root = compute_result_leaf(index, message_id, result.as_bytes());
    let height = if is_altered { 1 } else { 1000 + index };
    let summary = DeliverySummary {
        previous: digest,
        height,
        block: digest,
        timestamp_ms: 0,
        first_index: index,
        message_count: 1,
        root: message_id,
    };
    let statement = ResultStatement::from_blocks(&[BlockResults::new(&summary, root)]);
    let (signers, key_indexes) = match is_altered {
        true if behavior == Behavior::RepeatResultSignature => (&genesis, vec![(replica, replica); 3]),
        true if log.signers.membership.epoch.number > 0 => (&genesis, vec![(0, 0), (3, 3)]),
        true => (&genesis, vec![(replica, replica), ((replica + 1) % 4, replica)]),
        false if behavior == Behavior::RunOtherRules => (&log.signers, vec![(2, 2), (3, 3)]),
        false => (&log.signers, Vec::from_iter((0..log.result_signer_count).map(|signer| (signer, signer)))),
    };
    let signatures = key_indexes.into_iter().map(|(signer, key_index)| {
        (
            ReplicaId::from_index(signer),
            signers.keys[key_index].sign_statement(signers.membership.signing_id, &statement),
        )
    });
    let certificate = ResultCertificate {
        epoch: signers.membership.epoch.number,
        statement,
        signatures: signatures.collect(),
    };
    let proof = ResultProof {
        format_version: FORMAT_VERSION,
        inclusion: Inclusion { message_id, index, path: Vec::new() },
        proof: BlockResultProof { summary, root, position: 0, path: Vec::new(), certificate }.into(),
    };
    proto::ResultResponse {
        height,
        result: result.into(),
        result_proof: encode(&proof).into(),
        ..Default::default()
    }
}

/// Returns the reply of `GetResults` that has only the result of `response`.
pub fn to_results_response(response: proto::ResultResponse) -> proto::ResultsResponse {
    let proof = borsh::from_slice::<ResultProof>(&response.result_proof).unwrap();
    let block = proto::BlockResults {
        results: vec![response.result],
        block_result_proof: encode(&proof.proof).into(),
        leaf_indexes: vec![0],
        message_ids: proto::encode_digests(&[proof.inclusion.message_id]),
        ..Default::default()
    };
    proto::ResultsResponse { blocks: vec![block] }
}

/// The page starts with a whole block. A hostile replica uses the first epoch's keys: two for a forged proof, and a quorum
/// for a true one.
pub fn add_page_results(log: &Log, replica: usize, mut page: proto::Page) -> proto::Page {
    let Some(section) = page.sections.drain(..).next() else { return page };
    let summary = borsh::from_slice::<BlockProof>(&page.block_proof).unwrap().summaries[0];
    let ids = Vec::from_iter(
        log.list_messages()[summary.first_index as usize..]
            .iter()
            .take(section.messages.len())
            .map(Message::get_id),
    );
    let genesis = TestGroup::new(4);
    let keys = if log.behaviors[replica] == Behavior::Honest { &log.signers } else { &genesis };
    let create_section = |leaves: Range<u32>, result: &[u8], signers: &[usize]| {
        let result_leaves =
            (summary.first_index..).zip(&ids).map(|(index, &id)| compute_result_leaf(index, id, result));
        let tree = MerkleTree::from_leaves(result_leaves.collect());
        let statement = ResultStatement::from_blocks(&[BlockResults::new(&summary, tree.get_root())]);
        let sign = |&signer: &usize| {
            (
                ReplicaId::from_index(signer),
                keys.keys[signer].sign_statement(keys.membership.signing_id, &statement),
            )
        };
        let certificate = ResultCertificate {
            epoch: keys.membership.epoch.number,
            statement,
            signatures: signers.iter().map(sign).collect(),
        };
        let proof =
            BlockResultProof { summary, root: tree.get_root(), position: 0, path: Vec::new(), certificate };
        let results = proto::BlockResults {
            results: leaves.clone().map(|_| result.to_vec().into()).collect(),
            block_result_proof: encode(&proof).into(),
            siblings: proto::encode_digests(&tree.get_multiproof(leaves.clone())),
            ..Default::default()
        };
        proto::PageSection {
            height: summary.height,
            messages: section.messages[leaves.start as usize..leaves.end as usize].to_vec(),
            siblings: proto::encode_digests(&MerkleTree::from_leaves(ids.clone()).get_multiproof(leaves)),
            results: Some(results),
        }
    };
    let message_count = summary.message_count;
    page.sections = match log.behaviors[replica] {
        Behavior::SplitResultSections => {
            vec![
                create_section(0..1, b"true", &[0, 1, 2]),
                create_section(1..message_count, b"forged", &[0, 3]),
            ]
        }
        Behavior::ForgeOversizedResults => {
            vec![create_section(0..message_count, &[0; MAX_RESULT_BYTES + 1], &[0, 3])]
        }
        _ => vec![create_section(0..message_count, b"true", &[0, 1, 2])],
    };
    page
}
