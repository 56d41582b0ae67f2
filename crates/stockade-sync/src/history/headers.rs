//! The verified headers above the delivered height.
//!
//! Invariant: each stored header lies on a hash chain that ends in a certified header of the newest known epoch, or
//! else in the closing header of its epoch ([`super::anchors`]). Ranges are fetched in parallel and may arrive in any order.
//! A closed epoch's certificate may state a false summary, which only the delivery shows. Its range is then fetched from
//! another holder, so a holder of retired keys cannot leave the log without certificates.
//! A range's summaries are stored before its first block, so a replay that stalls within it leaves no block without a proof.
//! Memory: the window of [`get_window_length`] headers, plus one response that starts inside it, and one
//! proof for each of its ranges.

use std::{collections::BTreeMap, sync::Arc};

use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{
    BlockHeader, BlockProof, Certificate, EpochProof, HistoryRequest, LaneTip, MemberSet, ReceiptError,
    ReplicaId,
};

use super::{
    HistoryPosition,
    anchors::Anchors,
    claims::HeightClaims,
    encoding::{HEADERS_PER_RANGE, MAX_HEADERS_PER_RESPONSE},
};
use crate::tuning::headers::{BLOCKING_HEADER_COUNT, HEAD_TOLERANCE_BLOCKS, MAX_WINDOW_LENGTH, WINDOW_BYTES};

type CertifiedHeader = (BlockHeader, Option<Arc<Certificate>>);

/// The response that a certificate came with.
#[derive(Clone, Copy, Debug)]
struct CertificateSource {
    peer: ReplicaId,
    first_height: u64,
}

#[derive(Debug, Default)]
pub(super) struct HeaderWindow {
    blocks: BTreeMap<u64, CertifiedHeader>,
    anchors: Anchors,
    /// By height. They came with a range that ends above its anchor, and wait for their header.
    early_certificates: BTreeMap<u64, (Arc<Certificate>, CertificateSource)>,
    /// By the height of their certificate. Each is taken for the first block that needs it.
    proofs: BTreeMap<u64, BlockProof>,
    /// Of the certificates in `blocks`, by height.
    sources: BTreeMap<u64, CertificateSource>,
    /// The senders of forged certificates, which are not asked again: at most `f`.
    forgers: MemberSet,
    /// The first height of the range that is fetched again before the next block is delivered.
    pub disputed_range: Option<u64>,
    pub certified_height: u64,
}

/// Returns the proof that ends the epoch of `height`, if one is known.
fn find_closing_proof<'a>(position: &HistoryPosition<'a>, height: u64) -> Option<&'a Arc<EpochProof>> {
    let proofs = position.epochs.get_proofs();
    proofs.get(proofs.partition_point(|proof| proof.closing_header.height < height))
}

/// Returns the size of a header in which one lane of each member advances.
fn estimate_header_bytes(position: &HistoryPosition) -> usize {
    size_of::<BlockHeader>() + position.epochs.get_newest().members.len() * size_of::<LaneTip>()
}

/// Returns how far above the delivered height headers are requested. Each member has two lanes.
fn get_window_length(position: &HistoryPosition) -> u64 {
    (WINDOW_BYTES / (2 * estimate_header_bytes(position))).min(MAX_WINDOW_LENGTH) as u64
}

/// Returns the height that a useful response to a request for `first_height` reaches.
fn get_expected_last_height(first_height: u64, claims: &HeightClaims) -> u64 {
    let settled_height = claims.claimed_group_height.saturating_sub(HEAD_TOLERANCE_BLOCKS);
    settled_height.clamp(first_height, first_height.saturating_add(HEADERS_PER_RANGE - 1))
}

impl HeaderWindow {
    pub fn get_block(&self, height: u64) -> Option<&CertifiedHeader> {
        self.blocks.get(&height)
    }

    pub fn get_header(&self, height: u64) -> Option<&BlockHeader> {
        self.get_block(height).map(|(header, _)| header)
    }

    /// Removes the proof of the range that includes `height`.
    pub fn take_proof(&mut self, height: u64) -> Option<BlockProof> {
        let includes_height = |_: &u64, proof: &mut BlockProof| proof.summaries[0].height <= height;
        self.proofs.extract_if(height.., includes_height).next().map(|(_, proof)| proof)
    }

    pub fn discard_through(&mut self, height: u64) {
        self.proofs.retain(|&certified_height, _| certified_height > height);
        while let Some(block) = self.blocks.first_entry().filter(|block| *block.key() <= height) {
            block.remove();
        }
        self.anchors.discard_through(height);
        self.early_certificates.retain(|&certified_height, _| certified_height > height);
        while let Some(source) = self.sources.first_entry().filter(|source| *source.key() <= height) {
            source.remove();
            self.disputed_range = None;
        }
    }

    /// Drops the certificate of the next block, whose summary differs from the computed one. If more than `f` senders
    /// disagree, the replica's own result is wrong, and the closing block's certificate will stop it.
    pub fn reject_certificate(&mut self, position: &HistoryPosition) {
        let height = position.height + 1;
        self.blocks.entry(height).and_modify(|(_, certificate)| *certificate = None);
        if let Some(source) = self.sources.get(&height)
            && self.forgers.with(source.peer).len() <= position.epochs.get_newest().thresholds.max_faulty
        {
            (self.forgers, self.disputed_range) = (self.forgers.with(source.peer), Some(source.first_height));
        }
    }

    /// Requests the lowest missing height of each aligned range, so that keys are stable as the window moves.
    pub fn get_needs(
        &self,
        position: &HistoryPosition,
        claims: &HeightClaims,
    ) -> Vec<(HistoryRequest, FetchSpec)> {
        let newest_epoch = position.epochs.get_newest().epoch.number;
        let target_height = claims.claimed_group_height.max(self.certified_height);
        let mut needs = Vec::from_iter(self.disputed_range.map(|first_height| {
            let expected_bytes = HEADERS_PER_RANGE * estimate_header_bytes(position) as u64;
            let spec = claims.create_spec(position.height + 1, Urgency::Blocking, expected_bytes);
            (HistoryRequest::Headers { first_height }, spec)
        }));
        let mut later_blocks = self.blocks.iter().peekable();
        let mut height = position.height + 1;
        while height <= position.height + get_window_length(position) {
            if let Some((&stored_height, (header, _))) =
                later_blocks.next_if(|(stored, _)| **stored <= height)
            {
                if header.next_epoch.is_some() && header.epoch >= newest_epoch {
                    // Later certificates cannot be verified before this block is delivered.
                    break;
                }
                height = height.max(stored_height + 1);
                continue;
            }
            // Claims that `f` peers can make on their own cause only the request for the next block.
            let is_next_block = height == position.height + 1;
            if height > target_height && !is_next_block {
                break;
            }
            let unanchored = find_closing_proof(position, height)
                .map_or(Vec::new(), |proof| self.anchors.list_missing_ranges(height, &proof.closing_header));
            if !unanchored.is_empty() {
                let expected_bytes = HEADERS_PER_RANGE * estimate_header_bytes(position) as u64;
                needs.extend(unanchored.into_iter().enumerate().map(|(index, first_height)| {
                    let urgency =
                        if is_next_block && index == 0 { Urgency::Blocking } else { Urgency::Background };
                    let spec = claims.create_spec(
                        get_expected_last_height(first_height, claims),
                        urgency,
                        expected_bytes,
                    );
                    (HistoryRequest::Headers { first_height }, spec)
                }));
                break;
            }
            let is_blocking =
                is_next_block || (needs.is_empty() && later_blocks.len() >= BLOCKING_HEADER_COUNT);
            let header_count = (target_height.saturating_sub(height) + 1).min(HEADERS_PER_RANGE);
            let spec = claims.create_spec(
                get_expected_last_height(height, claims),
                if is_blocking { Urgency::Blocking } else { Urgency::Background },
                header_count * estimate_header_bytes(position) as u64,
            );
            needs.push((HistoryRequest::Headers { first_height: height }, spec));
            height = if height + HEADERS_PER_RANGE > target_height {
                height + HEADERS_PER_RANGE
            } else {
                height.next_multiple_of(HEADERS_PER_RANGE) + 1
            };
        }
        for (_, spec) in &mut needs {
            (spec.holders, spec.fallback) = (spec.holders - self.forgers, spec.fallback - self.forgers);
        }
        needs
    }

    pub fn handle_response(
        &mut self,
        position: &HistoryPosition,
        claims: &HeightClaims,
        peer: ReplicaId,
        first_height: u64,
        body: &[u8],
    ) -> Outcome {
        if self.forgers.contains(peer) {
            return Outcome::Missing;
        }
        // Blamable: `append_headers` writes this encoding or no body.
        let Ok((mut headers, mut proof)) = borsh::from_slice::<(Vec<BlockHeader>, BlockProof)>(body) else {
            return Outcome::Invalid;
        };
        // Blamable: a correct member's stored headers are the one final chain, and it ends a response at a certified
        // block, at the latest at a closing one. Neither depends on what this replica has delivered.
        if !is_chain_to_certificate(first_height, &headers, &proof)
            || headers.iter().any(|header| is_branch(position, header))
        {
            return Outcome::Invalid;
        }
        match position.epochs.verify_certificate(&proof.certificate) {
            Ok(()) => {}
            Err(ReceiptError::UnknownEpoch { .. }) => return Outcome::Missing,
            // Blamable: the epoch is known, and a correct member verifies a certificate before it stores it.
            Err(_) => return Outcome::Invalid,
        }
        let last_height = proof.certificate.block.height;
        let is_complete = last_height >= get_expected_last_height(first_height, claims)
            || headers.last().is_some_and(|header| header.next_epoch.is_some());
        if let Some(closing) = find_closing_proof(position, last_height) {
            // Blamable: a correct member stores the ancestors of the closing header.
            let Ok(anchored_count) = self.anchors.verify_headers(&headers, &closing.closing_header) else {
                return Outcome::Invalid;
            };
            headers.truncate(anchored_count);
            if last_height == closing.closing_header.height {
                proof.certificate = closing.certificate.clone();
            }
        }
        self.certified_height = self.certified_height.max(headers.last().map_or(0, |header| header.height));
        // The anchor of a disputed range may have been discarded, but its headers are stored or delivered.
        let is_replacement =
            self.disputed_range.take_if(|&mut disputed| is_complete && disputed == first_height).is_some();
        if is_replacement
            || (first_height <= position.height + get_window_length(position) && !headers.is_empty())
        {
            for header in headers.into_iter().filter(|header| header.height > position.height) {
                self.blocks.entry(header.height).or_insert((header, None));
            }
            self.early_certificates.insert(
                last_height,
                (Arc::new(proof.certificate.clone()), CertificateSource { peer, first_height }),
            );
            if self
                .proofs
                .get(&last_height)
                .is_none_or(|other| is_replacement || first_height < other.summaries[0].height)
            {
                self.proofs.insert(last_height, proof);
            }
            self.attach_certificates(position.epochs.get_newest().thresholds.max_faulty);
        }
        if is_complete { Outcome::Delivered } else { Outcome::Missing }
    }

    fn attach_certificates(&mut self, max_faulty: usize) {
        self.early_certificates.retain(|height, (certificate, source)| {
            let Some((header, stored_certificate)) = self.blocks.get_mut(height) else { return true };
            if header.compute_digest() != certificate.block.digest {
                // Retired keys have certified a branch that starts above the response's last anchor.
                if self.forgers.len() < max_faulty {
                    self.forgers.insert(source.peer);
                }
            } else if stored_certificate.is_none() {
                *stored_certificate = Some(certificate.clone());
                self.sources.insert(*height, *source);
            }
            false
        });
    }
}

/// Returns whether `header` contradicts the known end of its epoch, which takes a quorum of that epoch's keys.
fn is_branch(position: &HistoryPosition, header: &BlockHeader) -> bool {
    let proof = usize::try_from(header.epoch).ok().and_then(|epoch| position.epochs.get_proofs().get(epoch));
    proof.is_some_and(|proof| {
        (header.next_epoch.is_some() || header.height == proof.closing_header.height)
            && *header != proof.closing_header
    })
}

/// Checks that `headers` start at `first_height`, close no epoch before the last one, and are those of the summaries of
/// `proof`, which lead to its certificate.
fn is_chain_to_certificate(first_height: u64, headers: &[BlockHeader], proof: &BlockProof) -> bool {
    headers.len() as u64 <= MAX_HEADERS_PER_RESPONSE
        && headers.first().is_some_and(|first| first.height == first_height)
        && proof.verify_summary_chain().is_ok()
        && (headers.iter().map(|header| (header.height, header.compute_digest())))
            .eq(proof.summaries.iter().map(|summary| (summary.height, summary.block)))
        && headers.array_windows().all(|[parent, child]| {
            parent.next_epoch.is_none()
                && parent.height.checked_add(1) == Some(child.height)
                && parent.compute_digest() == child.parent
        })
}
