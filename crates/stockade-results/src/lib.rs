//! The results that a service has returned for the blocks of a log.
//!
//! A [`ResultRecorder`] stores or compares each applied block's results, and any thread reads them from the
//! [`ResultStore`]. A [`ResultProver`] signs them and builds their proofs, and a [`ResultReconciler`] fetches the
//! results, signatures and roots that the store lacks. The crate's `README.md` specifies the format.
//!
//! Invariant: a read returns a result only once it is durable, and never returns two results for one message of a log.
//! Memory: a few words per file, and the bounds of those three and of [`ResultBuffer`].

mod appended;
mod buffer;
mod certificates;
mod copy;
mod entry;
mod files;
mod holdings;
mod inserted;
mod inspection;
mod memory;
mod proven_copy;
mod prover;
mod reconciler;
mod recorder;
mod records;
mod resultless;
mod root_report;
mod root_retention;
mod roots;
mod segment;
mod serving;
mod signatures;
mod stated_digests;
mod store;
mod stored_roots;
#[cfg(test)]
mod tests;
mod valid_roots;
mod withdrawal;

pub use appended::StoredIndexes;
pub use buffer::ResultBuffer;
pub use certificates::get_window;
pub use copy::{ResultCopyReport, ResultOmissions, TargetLog, copy_results, copy_trusted_results};
pub use holdings::{Denial, LogPosition, ResultHolding, decide_denial, serve_request_without_service};
pub use inspection::{ResultIndexes, ResultInspection, ResultLoss, inspect_results};
pub use memory::get_max_proof_memory_bytes;
pub use proven_copy::copy_proven_results;
pub use prover::{ProvenResults, ResultLog, ResultProver};
pub use reconciler::{Contradiction, FinalHead, ReconcilerContext, ResultClaims, ResultReconciler};
pub use recorder::{MAX_UNSYNCED_BLOCKS, Recording, ResultRecorder};
pub use serving::{FAILED_RESPONSE, MAX_RESPONSE_BYTES};
pub use signatures::SignerGoal;
pub use stated_digests::{OrderedEntry, adopt_stated_roots, is_digest_entry};
pub use store::{ResultLookup, ResultStore};

/// In the data directory, while the replica has found its service to be wrong. Its JSON field `contradiction` is a
/// [`Contradiction`].
pub const FINDINGS_FILE: &str = "service-findings.json";
/// Below the data directory. It exists only if a service has returned results.
pub const RESULT_DIRECTORY: &str = "results";
