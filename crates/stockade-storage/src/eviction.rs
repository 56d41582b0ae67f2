//! Removes abandoned batches and proposals from the manifest. A fork that no block finalizes would otherwise stay
//! there, and be read at every start, until its lane passes it.
//!
//! Invariants: the chain of the synced `SigningState::prepared` and the replica's own lanes are never evicted.
//! Any other batch stays for `EVICTION_DISTANCE_BYTES - REWRITE_DISTANCE_BYTES` of log after each append of it, which
//! covers the bodies of a chain that the next signing state names.
//! Rationale: eviction runs only after a sync, with that sync's state, and never during recovery.

use std::collections::{BTreeMap, BTreeSet};

use stockade_types::{Batch, BlockRef, Proposal, SigningState};

use crate::{
    block_store::BlockStore,
    manifest::{BatchKey, Manifest, get_batch_key},
    record::{Location, RecordKind},
};

/// Tests scale the limits down.
const UNIT_BYTES: u64 = if cfg!(test) { 16 << 10 } else { 1 << 20 };
/// Appending a stored batch writes a new copy only if the stored one is further than this from the end of the log.
pub const REWRITE_DISTANCE_BYTES: u64 = 16 * UNIT_BYTES;
/// Only a batch that is further than this from the end of the log can be evicted.
const EVICTION_DISTANCE_BYTES: u64 = 96 * UNIT_BYTES;
/// Of the evictable batches, the newest are kept up to this size. A start loads as much beside the promised ones.
pub const MAX_EVICTABLE_BYTES: u64 = 16 * UNIT_BYTES;
/// Minimum growth of the log between two searches for evictable batches.
pub const EVICTION_INTERVAL_BYTES: u64 = 8 * UNIT_BYTES;
/// Beyond it, the older half of the proposals is evicted.
pub const MAX_PROPOSALS: usize = if cfg!(test) { 128 } else { 1 << 14 };

/// Returns the stored proposals of `block` and of its ancestors, newest first, until one is missing.
fn read_chain(blocks: &BlockStore, manifest: &Manifest, block: BlockRef) -> Vec<(Location, Proposal)> {
    let mut proposals = manifest.proposals.clone();
    proposals.sort_unstable();
    let (mut chain, mut expected) = (Vec::new(), (block.height, block.digest));
    for (height, location) in proposals.into_iter().rev() {
        if height == expected.0
            && let Some(body) = blocks.segments.read_record(location, RecordKind::Proposal)
            && let Ok(proposal) = borsh::from_slice::<Proposal>(&body)
            && proposal.digest == expected.1
        {
            expected = (height.saturating_sub(1), proposal.header.parent);
            chain.push((location, proposal));
        }
    }
    chain
}

/// Returns whether every proposal and batch of the chain of `block` above the stored final blocks is readable.
pub fn is_chain_readable(blocks: &BlockStore, manifest: &Manifest, block: BlockRef) -> bool {
    let mut chain = read_chain(blocks, manifest, block);
    chain.retain(|(_, proposal)| proposal.header.height > manifest.stored_height);
    let find_final_tip = |lane| {
        let heights = (manifest.get_last_range_height()..=manifest.stored_height).rev();
        let mut stored_blocks = heights.filter_map(|height| blocks.read_uncached_block(height).ok());
        stored_blocks
            .find_map(|stored| stored.block.header.cut.iter().find(|tip| tip.lane == lane).map(get_batch_key))
    };
    let read_parent_key = |key: &BatchKey| {
        let header = Batch::decode_header(&blocks.read_batch_at(*manifest.batches.get(key)?)?.1).ok()?;
        Some((header.lane, header.sequence.checked_sub(1)?, header.parent))
    };
    let is_lane_readable = |tip: BatchKey| {
        let keys: Vec<_> = std::iter::successors(Some(tip), read_parent_key).collect();
        keys.iter().any(|key| key.1 == 0) || find_final_tip(tip.0).is_some_and(|key| keys.contains(&key))
    };
    block.height - chain.len() as u64 <= manifest.stored_height
        && list_newest_tips(&chain).all(is_lane_readable)
}

/// Returns the last batch that `chain` orders in each lane.
fn list_newest_tips(chain: &[(Location, Proposal)]) -> impl Iterator<Item = BatchKey> {
    let tips = chain.iter().rev().flat_map(|(_, proposal)| &proposal.header.cut);
    tips.map(|tip| (tip.lane, get_batch_key(tip))).collect::<BTreeMap<_, _>>().into_values()
}

/// Returns the pending batches from `tips` down to a damaged or final one, and whether none is damaged.
fn list_ancestor_batches(
    blocks: &BlockStore,
    manifest: &Manifest,
    tips: impl Iterator<Item = BatchKey>,
) -> (BTreeSet<BatchKey>, bool) {
    let (mut keys, mut is_complete) = (BTreeSet::new(), true);
    for mut key in tips {
        while let Some(&location) = manifest.batches.get(&key)
            && keys.insert(key)
        {
            match blocks
                .read_batch_at(location)
                .and_then(|(_, encoding)| Batch::decode_header(&encoding).ok())
            {
                Some(header) => key = (header.lane, header.sequence.saturating_sub(1), header.parent),
                None => is_complete = false,
            }
        }
    }
    (keys, is_complete)
}

/// Returns the pending batches that the readable part of the chain of `block` orders, and whether that is all of it.
fn list_chain_batches(
    blocks: &BlockStore,
    manifest: &Manifest,
    block: BlockRef,
) -> (BTreeSet<BatchKey>, bool) {
    let chain = read_chain(blocks, manifest, block);
    let tips = chain.iter().flat_map(|(_, proposal)| &proposal.header.cut).map(get_batch_key);
    let (keys, is_complete) = list_ancestor_batches(blocks, manifest, tips);
    (keys, is_complete && block.height - chain.len() as u64 <= blocks.get_extent().final_height)
}

/// Returns the pending batches that no readable proposal leads to, with their ancestors.
fn list_hidden_batches(blocks: &BlockStore, manifest: &Manifest) -> BTreeSet<BatchKey> {
    let read_proposal = |&(_, location): &(u64, Location)| {
        borsh::from_slice::<Proposal>(&blocks.segments.read_record(location, RecordKind::Proposal)?).ok()
    };
    let tips = manifest.proposals.iter().filter_map(read_proposal).flat_map(|proposal| proposal.header.cut);
    let ordered_keys = list_ancestor_batches(blocks, manifest, tips.map(|tip| get_batch_key(&tip))).0;
    let hidden_keys = manifest.batches.keys().copied().filter(|key| !ordered_keys.contains(key));
    list_ancestor_batches(blocks, manifest, hidden_keys).0
}

/// Returns the pending batches of the own lanes and of the chain of `state.prepared`. If part of that chain is unreadable, it
/// adds those that damage may hide. Any other is ordered by a fork too, and is loaded by the peer that supplies that part.
pub fn list_promised_batches(
    blocks: &BlockStore,
    manifest: &Manifest,
    state: &SigningState,
) -> BTreeSet<BatchKey> {
    let chain_batches =
        state.prepared.as_ref().map(|prepared| list_chain_batches(blocks, manifest, prepared.block));
    let (mut keys, is_complete) = chain_batches.unwrap_or((BTreeSet::new(), true));
    if !is_complete {
        keys.append(&mut list_hidden_batches(blocks, manifest));
    }
    keys.extend(manifest.batches.keys().filter(|key| state.lane_tips.iter().any(|tip| tip.lane == key.0)));
    keys
}

/// Evicts old batches. `end_position` is the end of the log, and `state` is synced.
pub fn evict_batches(blocks: &BlockStore, manifest: &mut Manifest, state: &SigningState, end_position: u64) {
    let is_evictable = |((lane, ..), location): &(&BatchKey, &Location)| {
        location.position + EVICTION_DISTANCE_BYTES < end_position
            && state.lane_tips.iter().all(|own_tip| own_tip.lane != *lane)
    };
    let mut candidates: Vec<_> =
        manifest.batches.iter().filter(is_evictable).map(|(&key, &location)| (location, key)).collect();
    if candidates.iter().map(|(location, _)| u64::from(location.length)).sum::<u64>() <= MAX_EVICTABLE_BYTES {
        return;
    }
    let prepared = state.prepared.as_ref();
    let Some((exempt_keys, true)) =
        prepared.map(|prepared| list_chain_batches(blocks, manifest, prepared.block))
    else {
        return;
    };
    candidates.retain(|(_, key)| !exempt_keys.contains(key));
    candidates.sort_unstable();
    let mut newer_bytes = 0;
    for (location, key) in candidates.into_iter().rev() {
        newer_bytes += u64::from(location.length);
        if newer_bytes > MAX_EVICTABLE_BYTES {
            manifest.batches.remove(&key);
        }
    }
}

/// Evicts the older half of the proposals if there are more than [`MAX_PROPOSALS`]. `prepared` is synced.
pub fn evict_proposals(blocks: &BlockStore, manifest: &mut Manifest, prepared: Option<BlockRef>) {
    if manifest.proposals.len() <= MAX_PROPOSALS {
        return;
    }
    let chain = prepared.map_or(Vec::new(), |block| read_chain(blocks, manifest, block));
    let exempt_locations: BTreeSet<_> = chain.into_iter().map(|(location, _)| location).collect();
    let older_range = ..manifest.proposals.len() - MAX_PROPOSALS / 2;
    let is_evicted = |(_, location): &mut (u64, Location)| !exempt_locations.contains(location);
    manifest.proposals.extract_if(older_range, is_evicted).for_each(drop);
}
