//! The memory that proofs and the fetch of results can hold.

use stockade_types::{BlockResults, DeliverySummary, Digest, ReplicaId, Signature};

use crate::{
    certificates::{SPAN_BLOCKS, WINDOW_BLOCKS},
    prover::{MAX_CACHED_BLOCKS, MAX_CACHED_RESULTS},
    reconciler::{MAX_BACKGROUND_JOBS, MAX_DEMANDED_JOBS},
    records::MAX_CACHED_FILES,
    root_report::MAX_LISTED_WINDOWS,
    roots::PAGE_BLOCKS,
    serving::MAX_RESPONSE_BYTES,
    signatures::{FUTURE_BLOCKS, PAST_BLOCKS},
};

/// Returns the bound of a [`crate::ResultProver`], a [`crate::ResultReconciler`] and the responses that await it, with one
/// stored certificate per block. A cached block with more than 32,768 results takes 96 bytes more for each further one.
pub fn get_max_proof_memory_bytes(member_count: usize) -> u64 {
    let signatures_bytes = (member_count * size_of::<(ReplicaId, Option<Signature>)>()) as u64;
    let block_bytes = size_of::<BlockResults>() as u64;
    // A result has a message id, a leaf and on average one inner node.
    let tree_bytes = MAX_CACHED_RESULTS * 3 * size_of::<Digest>() as u64;
    // The capacity of a list of recent signatures is up to twice its length.
    let prover_bytes =
        tree_bytes + (MAX_CACHED_BLOCKS as u64 + 2 * (PAST_BLOCKS + FUTURE_BLOCKS)) * signatures_bytes;
    let certificate_bytes = MAX_CACHED_FILES as u64 * SPAN_BLOCKS * (block_bytes + signatures_bytes);
    // Each peer has one queued response and one signed list. The own share is the buffer of a partial block.
    let member_bytes = MAX_RESPONSE_BYTES as u64 + WINDOW_BLOCKS * block_bytes;
    let target_bytes = WINDOW_BLOCKS * (size_of::<DeliverySummary>() as u64 + 3 * block_bytes);
    let job_bytes = member_count as u64 * member_bytes + target_bytes;
    // A kept root or statement takes up to three times a block's size, with its record or in the map of a comparison.
    let (statement_count, item_bytes) = (PAGE_BLOCKS / WINDOW_BLOCKS, 3 * block_bytes);
    let report_bytes =
        MAX_RESPONSE_BYTES as u64 + (statement_count + MAX_LISTED_WINDOWS * WINDOW_BLOCKS) * item_bytes;
    let root_bytes = MAX_CACHED_FILES as u64 * (SPAN_BLOCKS + statement_count) * item_bytes
        + member_count as u64 * report_bytes;
    // The check for contradictions has one response per member, and its roots.
    prover_bytes
        + member_count as u64 * member_bytes
        + certificate_bytes
        + root_bytes
        + (MAX_BACKGROUND_JOBS + MAX_DEMANDED_JOBS) as u64 * job_bytes
}
