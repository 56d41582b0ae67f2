//! What a replica has of the results of each block, and what follows from the answers of all replicas.
//!
//! Invariant: a result is denied, or its holder released, only on explicit answers. A replica that is silent, late or
//! unable to read counts as [`ResultHolding::Unknown`]. A claim is a superset, so it only selects whom to ask.
//! Memory: one window of answers per replica.

use std::{cell::Cell, io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use stockade_types::{HeightRanges, Membership, ReplicaId, ResultRequest, encode, is_bug_planted};

use crate::{
    ResultProver,
    certificates::get_window,
    entry::Entry,
    prover::covers_height,
    segment::{StoredBlock, require_readable_slots},
};

/// The response to [`ResultRequest::Holdings`] is a `Vec` of this, with one element per height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResultHolding {
    /// The results and a certificate of them are stored. Its keys may be retired.
    Proven,
    /// The results are stored without a certificate.
    Unproven,
    /// The results are not stored, but the replica may be able to sign their root.
    Root,
    /// The service gave no results, or the replica has no service.
    Resultless,
    /// Nothing is stored, and the service has passed the block.
    Absent,
    /// Nothing is stored, and the service has yet to apply or repeat the block.
    Pending,
    Unknown,
}

/// Why no replica will supply a result with a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// The services gave none.
    Resultless,
    /// No replica has it, or at most `f` members can sign it.
    Lost,
}

/// The state of a replica beside its store of results.
#[derive(Clone, Copy)]
pub struct LogPosition<'a> {
    /// The heights whose blocks the log has, and whose results the replica keeps.
    pub held_heights: &'a HeightRanges,
    /// The service has applied or skipped the blocks up to this height, and will not repeat them.
    pub applied_height: u64,
}

impl ResultHolding {
    pub fn has_results(self) -> bool {
        matches!(self, Self::Proven | Self::Unproven)
    }

    /// Returns one element for each of `heights`, which lie in one window. Any other `body` is no answer.
    pub fn decode_response(body: &[u8], heights: &RangeInclusive<u64>) -> Vec<Self> {
        let height_count = heights.clone().count();
        let default =
            if is_bug_planted("failed_listing_denies_results") { Self::Absent } else { Self::Unknown };
        let holdings =
            borsh::from_slice(body).ok().filter(|holdings: &Vec<_>| holdings.len() == height_count);
        holdings.unwrap_or_else(|| vec![default; height_count])
    }
}

/// Returns the response of a member without a service, which answers only [`ResultRequest::Holdings`].
pub fn serve_request_without_service(request: ResultRequest) -> Option<Vec<u8>> {
    let ResultRequest::Holdings { first_height, last_height, .. } = request else { return None };
    let heights = first_height..=last_height.min(*get_window(first_height).end());
    Some(encode(&vec![ResultHolding::Resultless; heights.count()]))
}

/// `answers` has one element for each member of `membership`, and for each other replica that may have the block's results.
/// `own` is the element of the replica that decides.
pub fn decide_denial(
    membership: &Membership,
    own: ResultHolding,
    answers: &[(Option<ReplicaId>, ResultHolding)],
) -> Option<Denial> {
    use ResultHolding::{Absent, Pending, Proven, Resultless, Root, Unknown, Unproven};
    let is_any = |holdings: &[_]| answers.iter().any(|(_, holding)| holdings.contains(holding));
    let count_members = |holdings: &[_]| {
        let of_members =
            answers.iter().filter(|(id, _)| id.is_some_and(|id| membership.members.contains(id)));
        of_members.filter(|(_, holding)| holdings.contains(holding)).count()
    };
    let (thresholds, resultless_count) = (membership.thresholds, count_members(&[Resultless]));
    let is_provable = is_any(&[Unproven])
        && count_members(&[Unproven, Root]) >= thresholds.one_honest
        && !is_bug_planted("provable_result_is_denied");
    if is_any(&[Proven]) || is_provable {
        None
    } else if resultless_count >= thresholds.quorum
        || (own == Resultless && count_members(&[Resultless, Absent]) >= thresholds.quorum)
    {
        Some(Denial::Resultless)
    } else if is_any(&[Unknown]) || (is_any(&[Pending]) && !is_bug_planted("pending_result_is_denied")) {
        None
    } else {
        Some(if resultless_count >= thresholds.one_honest { Denial::Resultless } else { Denial::Lost })
    }
}

impl ResultProver {
    /// Like [`Self::list_own_blocks`], but fails instead of omitting an entry after a failed read.
    fn list_entries_in_log(&self, heights: RangeInclusive<u64>) -> io::Result<Vec<StoredBlock>> {
        let (has_recovery, failure) =
            (self.get_epochs().get_newest().last_recovery.is_some(), Cell::new(None));
        let is_in_log = |entry: &Entry| {
            let read_summary =
                || self.log.read_summary(entry.get_height()).map_err(|error| failure.set(Some(error)));
            !has_recovery
                || read_summary()
                    .ok()
                    .flatten()
                    .is_some_and(|block| block.compute_digest() == entry.summary_digest)
        };
        let blocks = require_readable_slots(|| self.store.list_blocks(heights, is_in_log))?;
        failure.take().map_or(Ok(blocks), Err)
    }

    /// Returns one element for each of `heights`, which lie in one window.
    pub fn list_holdings(
        &self,
        heights: RangeInclusive<u64>,
        position: LogPosition,
    ) -> io::Result<Vec<ResultHolding>> {
        let window = get_window(*heights.start());
        let suspended_heights = self.store.list_suspended_heights();
        // The store only appends, and serves what is durable. These heights are read before the entries that they cover.
        let (last_height, durable_height) = (self.store.get_last_height(), self.store.get_durable_height());
        let passed_height = match last_height > durable_height {
            true => durable_height,
            false => position.applied_height.max(durable_height),
        };
        let passed_height = passed_height.max(self.store.get_pruned_height().saturating_sub(1));
        let Some(valid) = self.get_valid_roots().filter(|_| !heights.is_empty()) else {
            return Ok(vec![ResultHolding::Unknown; heights.count()]);
        };
        let (epochs, blocks) = (self.get_epochs(), self.list_entries_in_log(heights.clone())?);
        let (certificates, roots) = (self.store.list_certificates(&heights)?, valid.list_blocks(&heights)?);
        let resultless_heights = self.list_resultless_heights(*heights.start())?;
        // A statement whose roots are pruned may cover any block of its window.
        let statement = valid.find_statement(&window)?;
        let has_pruned_roots = statement.is_some() && statement != valid.compute_statement(&window)?;
        let get_holding = |height| {
            let stored = blocks
                .iter()
                .map(|block| block.entry.to_block_results())
                .find(|block| block.height == height);
            let has_root = stored.is_some() || roots.iter().any(|root| root.height == height);
            if let Some(block) = stored.filter(|_| position.held_heights.contains_height(height)) {
                let is_proven = certificates.iter().any(|certified| {
                    certified.blocks.binary_search(&block).is_ok()
                        && covers_height(&certified.certificate, &epochs, height)
                });
                if is_proven { ResultHolding::Proven } else { ResultHolding::Unproven }
            } else if suspended_heights.contains_height(height) {
                ResultHolding::Unknown
            } else if resultless_heights.contains_height(height) && !has_root {
                ResultHolding::Resultless
            } else if height > passed_height {
                ResultHolding::Pending
            } else if has_root || has_pruned_roots {
                ResultHolding::Root
            } else {
                ResultHolding::Absent
            }
        };
        Ok(heights.map(get_holding).collect())
    }
}
