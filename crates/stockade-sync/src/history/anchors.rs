//! The digests that a hash chain connects to the closing header of their epoch.
//!
//! Invariant: an anchor is the digest of an ancestor of a closing header in the known chain. A closed epoch's certificates
//! prove nothing by themselves: its keys may have been retired and leaked, and a recovery may have abandoned its blocks.
//! The anchors are found by fetching the headers downward from the closing one, many ranges at once.
//! Memory: [`MAX_ANCHORS`] digests, and twice [`PARALLEL_RANGES`] links.

use std::collections::BTreeMap;

use stockade_types::{BlockHeader, Digest};

use super::encoding::HEADERS_PER_RANGE;

/// Beyond this many, every second anchor is dropped.
const MAX_ANCHORS: usize = if cfg!(test) { 64 } else { 16_384 };
/// The ranges that are requested at once below the lowest anchor.
const PARALLEL_RANGES: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Anchors {
    /// By height, which is the last of an aligned range.
    digests: BTreeMap<u64, Digest>,
    /// Ranges that arrived before the anchor above them. By their last height: its digest, and the parent of the first.
    links: BTreeMap<u64, (Digest, Digest)>,
}

/// A header contradicts an anchor.
#[derive(Debug)]
pub(super) struct AnchorConflict;

fn get_range_start(height: u64) -> u64 {
    height - (height - 1) % HEADERS_PER_RANGE
}

impl Anchors {
    pub fn discard_through(&mut self, height: u64) {
        while let Some(anchor) = self.digests.first_entry().filter(|anchor| *anchor.key() <= height) {
            anchor.remove();
        }
    }

    /// Returns the first heights of the ranges to fetch, highest first, before the range of `height` can be verified.
    pub fn list_missing_ranges(&self, height: u64, closing: &BlockHeader) -> Vec<u64> {
        let anchored_height =
            self.digests.range(height..closing.height).next().map_or(closing.height, |anchor| *anchor.0);
        let first_heights =
            (height + 1..=get_range_start(anchored_height)).rev().step_by(HEADERS_PER_RANGE as usize);
        let is_missing =
            |first_height: &u64| !self.links.contains_key(&(first_height + HEADERS_PER_RANGE - 1));
        first_heights.take(PARALLEL_RANGES).filter(is_missing).collect()
    }

    /// Takes `headers`, which form a hash chain at or below `closing`. Returns the length of the prefix that is anchored.
    pub fn verify_headers(
        &mut self,
        headers: &[BlockHeader],
        closing: &BlockHeader,
    ) -> Result<usize, AnchorConflict> {
        let get_anchor = |header: &BlockHeader| match header.height == closing.height {
            true => Some(closing.compute_digest()),
            false => self.digests.get(&header.height).copied(),
        };
        let is_range_start = |header: &&BlockHeader| header.height == get_range_start(header.height);
        let Some(index) = headers.iter().rposition(|header| get_anchor(header).is_some()) else {
            if let Some((first, last)) =
                headers.first().filter(is_range_start).zip(headers.get(HEADERS_PER_RANGE as usize - 1))
            {
                if self.links.len() >= 2 * PARALLEL_RANGES {
                    self.links.clear();
                }
                self.links.insert(last.height, (last.compute_digest(), first.parent));
            }
            return Ok(0);
        };
        if get_anchor(&headers[index]) != Some(headers[index].compute_digest()) {
            return Err(AnchorConflict);
        }
        for header in headers[..=index].iter().filter(is_range_start) {
            self.insert_anchor(header.height - 1, header.parent);
        }
        Ok(index + 1)
    }

    fn insert_anchor(&mut self, mut height: u64, mut digest: Digest) {
        if self.digests.len() >= MAX_ANCHORS {
            // The ranges below a dropped anchor are fetched once more.
            let mut is_kept = false;
            self.digests.retain(|_, _| {
                is_kept = !is_kept;
                is_kept
            });
        }
        self.digests.insert(height, digest);
        while let Some((_, parent)) = self.links.remove(&height).filter(|link| link.0 == digest) {
            (height, digest) = (height - HEADERS_PER_RANGE, parent);
            self.digests.insert(height, digest);
        }
    }
}
