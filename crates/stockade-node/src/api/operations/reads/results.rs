//! Adds the service's results to pages, and reads the results of listed messages.
//!
//! Invariant: a page has a result for each of its messages, so it ends before the first one whose result or requested
//! proof is lacking.
//! Memory: half of a page's size for results and proofs, plus one result.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use stockade_proto::ErrorCode;
use stockade_types::{BlockResultProof, encode, is_bug_planted};

use super::history::Page;
use crate::{
    api::limits::ApiError,
    mutex::lock,
    service::{ProofNeed, ResultQuery, ResultSection, ServiceGateway},
};

/// With 40 members they are as large as the two chunks that an evicted page keeps anyway.
const MAX_PINNED_PROOFS: usize = 16;

/// The results that a reader has asked for.
#[derive(Clone)]
pub struct ResultSource {
    pub gateway: ServiceGateway,
    pub proof_need: ProofNeed,
    /// Set once the peers have been asked for a better proof of the first result, in vain.
    pub accepts_retired_keys: bool,
    pub pinned_proofs: Option<PinnedProofs>,
}

/// The result proofs of a page that may be read again after a part of it is sent. A block's proof changes when a
/// certificate is stored or replaced, and the page must not.
#[derive(Clone, Debug, Default)]
pub struct PinnedProofs(Arc<Mutex<Vec<Arc<BlockResultProof>>>>);

impl PinnedProofs {
    pub fn count_bytes(&self) -> usize {
        lock(&self.0).iter().map(|proof| encode(proof).len()).sum()
    }

    /// Gives `section` the first proof that its block had. Returns `None` if the page has no space for another block's.
    fn pin_section(&self, mut section: ResultSection) -> Option<ResultSection> {
        let Some(proven) = &mut section.proven else { return Some(section) };
        let mut proofs = lock(&self.0);
        match proofs.iter().find(|proof| proof.summary.height == section.height) {
            Some(proof)
                if *proof != proven.proof && !is_bug_planted("page_changes_with_its_result_proofs") =>
            {
                Arc::make_mut(proven).proof = proof.clone()
            }
            Some(_) => {}
            None if proofs.len() == MAX_PINNED_PROOFS => return None,
            None => proofs.push(proven.proof.clone()),
        }
        Some(section)
    }
}

impl ApiError {
    /// The reader must wait for the result at `index`, and read again.
    pub fn from_lacking_result(index: u64) -> Self {
        Self::new(
            ErrorCode::Unavailable,
            format!("the result at index {index} or its proof is not readable yet"),
        )
    }
}

fn count_bytes(section: &ResultSection) -> usize {
    let proof_bytes = section.proven.as_ref().map_or(0, |proven| encode(&proven.proof).len());
    proof_bytes + section.results.iter().map(|result| result.len() + 48).sum::<usize>()
}

impl ResultSource {
    pub fn new(gateway: ServiceGateway, proof_need: ProofNeed) -> Self {
        Self { gateway, proof_need, accepts_retired_keys: false, pinned_proofs: None }
    }

    pub fn pin_proofs(self, proofs: &PinnedProofs) -> Self {
        Self { pinned_proofs: Some(proofs.clone()), ..self }
    }

    fn read_section(&self, indexes: Range<u64>, max_bytes: usize) -> Option<ResultSection> {
        let query = ResultQuery { indexes, max_bytes, proof_need: self.proof_need };
        let section = self.gateway.read_ready_results(&query, self.accepts_retired_keys)?;
        match &self.pinned_proofs {
            Some(proofs) => proofs.pin_section(section),
            None => Some(section),
        }
    }

    /// Shortens `page` to the messages whose results are readable and fit `max_bytes`, and returns those of each section.
    /// Fails with [`ApiError::from_lacking_result`] if that would leave no message.
    pub fn read_page_results(
        &self,
        page: &mut Page,
        max_bytes: usize,
    ) -> Result<Vec<ResultSection>, ApiError> {
        let (mut sections, mut remaining_bytes) = (Vec::new(), max_bytes / 2);
        for messages in &mut page.sections {
            let first_index = messages.block.summary.first_index + messages.first_leaf_index as u64;
            let indexes = first_index..first_index + messages.messages.len() as u64;
            let section = match self.read_section(indexes, remaining_bytes) {
                Some(section) => section,
                None if sections.is_empty() => return Err(ApiError::from_lacking_result(first_index)),
                None => break,
            };
            let is_complete = section.results.len() == messages.messages.len();
            messages.messages.truncate(section.results.len());
            remaining_bytes = remaining_bytes.saturating_sub(count_bytes(&section));
            sections.push(section);
            if !is_complete || remaining_bytes == 0 {
                break;
            }
        }
        page.sections.truncate(sections.len());
        Ok(sections)
    }

    /// Returns runs of the results at `indexes`, which ascend. It ends at one that is lacking, or at `max_bytes`.
    pub fn read_listed_results(&self, indexes: &[u64], max_bytes: usize) -> Vec<ResultSection> {
        let (mut sections, mut remaining_bytes) = (Vec::<ResultSection>::new(), max_bytes / 2);
        for run in indexes.chunk_by(|&left, &right| left + 1 == right) {
            let mut run = run[0]..run[run.len() - 1].saturating_add(1);
            while !run.is_empty() {
                let section = self.read_section(run.clone(), remaining_bytes);
                let Some(section) = section.filter(|_| sections.is_empty() || remaining_bytes > 0) else {
                    return sections;
                };
                run.start += section.results.len() as u64;
                remaining_bytes = remaining_bytes.saturating_sub(count_bytes(&section));
                sections.push(section);
            }
        }
        sections
    }
}
