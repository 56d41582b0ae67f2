//! The gRPC encoding of results and their proofs.

use stockade_proto as proto;
use stockade_types::encode;

use crate::service::ResultSection;

/// `runs` are results of one block, in ascending order. A reader that has the messages needs no `has_ids`.
pub fn encode_results(runs: &[ResultSection], has_ids: bool) -> proto::BlockResults {
    let results = runs.iter().flat_map(|run| run.results.iter().cloned()).collect();
    let Some(proven) = runs.first().and_then(|run| run.proven.as_ref()) else {
        return proto::BlockResults { results, ..Default::default() };
    };
    let indexes = runs.iter().flat_map(|run| (run.first_index..).take(run.results.len()));
    let leaf_indexes = Vec::from_iter(indexes.map(|index| (index - proven.proof.summary.first_index) as u32));
    let siblings = proto::encode_digests(&proven.tree.get_multiproof(leaf_indexes.iter().copied()));
    let leaf_indexes = if has_ids { leaf_indexes } else { Vec::new() };
    let message_ids =
        Vec::from_iter(leaf_indexes.iter().map(|&leaf_index| proven.message_ids[leaf_index as usize]));
    proto::BlockResults {
        results,
        block_result_proof: encode(&proven.proof).into(),
        siblings,
        leaf_indexes,
        message_ids: proto::encode_digests(&message_ids),
    }
}
