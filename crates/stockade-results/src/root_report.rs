//! A member's signed response to [`ResultRequest::Roots`].
//!
//! Bound: the statements of one page, and the roots of [`MAX_LISTED_WINDOWS`] windows.

use std::{io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{
    BlockResults, Membership, ReplicaId, ResultRequest, ResultStatement, Signature, Statement,
    get_window_start,
};

use crate::{
    ResultProver,
    certificates::{WINDOW_BLOCKS, get_window, iter_windows},
    roots::PAGE_BLOCKS,
};

/// The peers have yet to keep the statement of the last window, and possibly of the one before it.
pub(crate) const MAX_LISTED_WINDOWS: u64 = 2;
/// The members' statements of this many newest windows can still be missing or partial.
pub(crate) const RECENT_WINDOWS: u64 = if cfg!(test) { 1 } else { 64 };

/// The heights of a request, limited to those that a response covers.
#[derive(Clone, Debug)]
pub(crate) struct RootQuery {
    /// From the start of a window, in one page. The statements are those of the whole windows among them.
    pub heights: RangeInclusive<u64>,
    /// The heights whose roots are listed. They end with `heights`, and can be empty.
    pub listed_heights: RangeInclusive<u64>,
}

impl RootQuery {
    pub fn new(first_height: u64, last_height: u64, first_listed_height: u64) -> Self {
        let page_end = get_window_start(PAGE_BLOCKS, first_height).saturating_add(PAGE_BLOCKS - 1);
        let last_height = last_height.min(page_end);
        let lowest_listed_height =
            *get_window(last_height.saturating_sub((MAX_LISTED_WINDOWS - 1) * WINDOW_BLOCKS)).start();
        Self {
            heights: *get_window(first_height).start()..=last_height,
            listed_heights: first_listed_height.max(lowest_listed_height)..=last_height,
        }
    }

    pub fn to_request(&self, holder: ReplicaId) -> ResultRequest {
        let (first_height, last_height) = self.heights.clone().into_inner();
        let first_listed_height = *self.listed_heights.start();
        ResultRequest::Roots { first_height, last_height, first_listed_height, holder }
    }
}

/// The response is an `Option` of this and its signature.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RootReport {
    /// Each follows the first height of its window. They ascend, like `blocks`.
    pub statements: Vec<(u64, ResultStatement)>,
    pub blocks: Vec<BlockResults>,
}

impl Statement for RootReport {
    const DOMAIN: &'static str = "stockade/result-roots";
}

impl RootReport {
    /// Returns `None` unless `signer` has signed it, and it has at most one item for each window and block of `query`.
    pub fn decode_response(
        body: &[u8],
        query: &RootQuery,
        signer: ReplicaId,
        membership: &Membership,
    ) -> Option<Self> {
        let (report, signature) = borsh::from_slice::<Option<(Self, Signature)>>(body).ok()??;
        let is_whole_window = |&(first_height, _): &(u64, _)| {
            let window = get_window(first_height);
            *window.start() == first_height
                && query.heights.contains(window.start())
                && query.heights.contains(window.end())
        };
        let is_valid = report.statements.is_sorted_by(|left, right| left.0 < right.0)
            && report.statements.iter().all(is_whole_window)
            && report.blocks.is_sorted_by(|left, right| left.height < right.height)
            && report.blocks.iter().all(|block| query.listed_heights.contains(&block.height))
            && membership.verify_statement(signer, &report, &signature);
        is_valid.then_some(report)
    }
}

impl ResultProver {
    pub(crate) fn report_roots(&self, query: &RootQuery) -> io::Result<Option<(RootReport, Signature)>> {
        let Some(valid) = self.get_valid_roots() else { return Ok(None) };
        let (first_height, last_height) = query.heights.clone().into_inner();
        let mut statements = Vec::from_iter(valid.list_statements(&query.heights)?);
        statements.retain(|&(height, _)| *get_window(height).end() <= last_height);
        let recent_height = first_height.max(last_height.saturating_sub(RECENT_WINDOWS * WINDOW_BLOCKS));
        statements.extend(valid.compute_missing_statements(&(recent_height..=last_height))?);
        statements.sort();
        statements.dedup_by_key(|(height, _)| *height);
        let mut blocks = Vec::new();
        for window in iter_windows(query.listed_heights.clone()) {
            blocks.extend(valid.list_blocks(&window)?);
        }
        blocks.retain(|block| query.listed_heights.contains(&block.height));
        let report = RootReport { statements, blocks };
        Ok(self.sign_under_id(valid.signing_id, &report).map(|signature| (report, signature)))
    }
}
