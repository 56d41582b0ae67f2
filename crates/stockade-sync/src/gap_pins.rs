//! Decides which windows of heights a member keeps for the archives, and obtains them on a new disk.
//!
//! Invariants:
//! - The windows around the last height of an archive that is unlinked or behind are pinned. A pin ends only when that
//!   archive holds the whole window, or has [`MAX_WINDOWS_PER_ARCHIVE`] higher ones. Neither time nor low space ends it.
//! - An archive's statements change only its own pins. A pin or a digest of the peers needs `f + 1` statements, and then a
//!   final block of their epoch with a later timestamp, since a retired key could be among them otherwise.
//!
//! Memory: [`MAX_WINDOWS_PER_ARCHIVE`] windows and two sets of ranges per replica id.

mod statements;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use stockade_gossip::{FetchSpec, Outcome, Urgency};
use stockade_types::{
    DeliverySummary, Digest, EpochChain, GapPins, HeightRanges, Instant, MemberSet, PINNED_WINDOW_BLOCKS,
    ReplicaId, get_pinned_window, is_bug_planted, verify_window_summaries,
};

use self::statements::{AgreedItems, PinStatements};
use crate::{
    CatchUpRequest, MAX_STATED_RANGES, PeerInventory, ServiceOutput, tuning::inventory::REPEAT_INTERVAL,
};

/// Two remain for each gap of an archive that has returned.
const MAX_WINDOWS_PER_ARCHIVE: usize = MAX_STATED_RANGES;
const MAX_FETCHED_WINDOWS: usize = 16;
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

/// The replica's state, as of one tick.
#[derive(Clone, Copy)]
pub(crate) struct PinContext<'a> {
    pub now: Instant,
    pub replica: ReplicaId,
    pub peers: &'a PeerInventory,
    /// The other members of the newest known epoch.
    pub members: MemberSet,
    pub epochs: &'a EpochChain,
    /// The digest of the newest of those, if the delivered log has reached it.
    pub epoch_digest: Option<Digest>,
    pub height: u64,
    pub group_height: u64,
    /// From the timestamp of the block at `height` to `now`, by the replica's clock.
    pub head_age: Duration,
    pub has_retention: bool,
}

/// What an archive has stated last.
#[derive(Clone, Copy, Debug, Default)]
struct ArchiveEnds {
    /// It never decreases, so an archive gets at most one new pin per window of the log.
    head_height: u64,
    /// Of the range below that of the head, which a backfill extends.
    lower_height: Option<u64>,
    /// The last height of the window around which the head is pinned.
    pinned_height: Option<u64>,
}

/// Awaits a final block with a timestamp after `stated_at`.
#[derive(Debug)]
struct Adoption {
    stated_at: Instant,
    epoch_digest: Digest,
    items: AgreedItems,
}

#[derive(Debug, Default)]
pub(crate) struct GapPinner {
    /// `None` until the driver has reported the stored ones.
    pins: Option<GapPins>,
    has_unstored_changes: bool,
    fetched_summaries: Vec<DeliverySummary>,
    archives: BTreeMap<ReplicaId, ArchiveEnds>,
    /// The heights that each archive held at `sampled_at`.
    held_heights: BTreeMap<ReplicaId, HeightRanges>,
    sampled_at: Instant,
    compared_at: Instant,
    adoption: Option<Adoption>,
    /// The delivered height at the last output.
    stored_height: u64,
    pub statements: PinStatements,
    /// Whether the next statement is due at once, so that a new disk soon counts for the next one.
    has_adopted_items: bool,
    needs: Vec<(u64, MemberSet)>,
}

/// Returns whether that changes `pins`.
fn add_pin(pins: &mut GapPins, last_height: u64, owner: ReplicaId) -> bool {
    let owned = pins.windows.iter().filter(|(_, window)| window.owners.contains(owner));
    let owned_heights = BTreeSet::from_iter(owned.map(|(&height, _)| height));
    let evicted_height = owned_heights.first().filter(|_| owned_heights.len() >= MAX_WINDOWS_PER_ARCHIVE);
    if owned_heights.contains(&last_height) || evicted_height.is_some_and(|&height| last_height < height) {
        return false;
    }
    pins.windows.entry(last_height).or_default().owners.insert(owner);
    remove_pins(pins, owner, |height| Some(&height) == evicted_height);
    true
}

/// Returns whether that changes `pins`.
fn remove_pins(pins: &mut GapPins, owner: ReplicaId, is_removed: impl Fn(u64) -> bool) -> bool {
    let mut has_changed = false;
    pins.windows.retain(|&last_height, window| {
        if window.owners.contains(owner) && is_removed(last_height) {
            (window.owners, has_changed) = (window.owners.without(owner), true);
        }
        !window.owners.is_empty()
    });
    has_changed
}

/// An archive can have lost its newest blocks in a crash, or have stored more than it has stated.
fn pin_around_height(pins: &mut GapPins, height: u64, owner: ReplicaId) -> bool {
    let heights = [height.saturating_sub(PINNED_WINDOW_BLOCKS).max(1), height, height + PINNED_WINDOW_BLOCKS];
    (heights.into_iter()).fold(false, |has_changed, height| {
        add_pin(pins, *get_pinned_window(height).end(), owner) | has_changed
    })
}

impl GapPinner {
    /// The first call gives the pins of the previous process, and each later one what the disk has of their windows.
    pub fn handle_stored_pins(&mut self, stored: &GapPins, height: u64) {
        let Some(pins) = &mut self.pins else {
            // Those archives were near the end of this log when the previous process ended.
            let ends = ArchiveEnds { head_height: height, ..ArchiveEnds::default() };
            self.archives = stored.current_archives.iter().map(|archive| (archive, ends)).collect();
            (self.pins, self.has_adopted_items) = (Some(stored.clone()), true);
            return;
        };
        if stored.signing_id != pins.signing_id {
            return;
        }
        for (last_height, window) in &mut pins.windows {
            let stored = stored.windows.get(last_height).copied().unwrap_or_default();
            self.has_adopted_items |=
                window.digest.is_some() && !window.has_summaries && stored.has_summaries;
            (window.digest, window.has_summaries) = (stored.digest.or(window.digest), stored.has_summaries);
        }
    }

    /// `list_own_heights` returns the heights whose blocks the replica can read.
    pub fn run_tick(
        &mut self,
        context: PinContext,
        list_own_heights: impl FnOnce() -> HeightRanges,
    ) -> Option<ServiceOutput> {
        let mut pins = self.pins.take()?;
        // Until the log has reached a known recovery, the disk could compute the abandoned digests again.
        if context.epoch_digest.is_some() {
            self.discard_abandoned_windows(context, &mut pins);
        }
        self.record_archives(context);
        self.pin_stopped_archives(context, &mut pins);
        self.adopt_agreed_items(context, &mut pins);
        if context.now - self.sampled_at >= REPEAT_INTERVAL {
            self.release_held_windows(context, &mut pins, list_own_heights());
            // The driver may have failed to store a window.
            self.has_unstored_changes |= pins.windows.values().any(|window| !window.has_summaries);
        }
        if context.now - self.compared_at >= COMPARISON_INTERVAL {
            self.compared_at = context.now;
            self.adoption = self.adoption.take().or_else(|| self.find_agreed_items(context, &pins));
            self.needs = list_fetchable_windows(&self.statements, &pins);
        }
        let new_heights = self.stored_height + 1..=context.height.max(self.stored_height + 1);
        let has_ended_window = pins.windows.range(new_heights).any(|(&height, _)| height <= context.height);
        let output = (std::mem::take(&mut self.has_unstored_changes) || has_ended_window).then(|| {
            self.stored_height = context.height;
            ServiceOutput::StorePins {
                pins: pins.clone(),
                summaries: std::mem::take(&mut self.fetched_summaries),
            }
        });
        self.statements.state_pins(context.now, &pins, std::mem::take(&mut self.has_adopted_items));
        self.pins = Some(pins);
        output
    }

    fn discard_abandoned_windows(&mut self, context: PinContext, pins: &mut GapPins) {
        let signing_id = context.epochs.get_newest().signing_id;
        if let Some(previous_id) = pins.signing_id.replace(signing_id).filter(|&id| id != signing_id) {
            let last_height = context.epochs.list_last_kept_heights().get(&previous_id).copied().unwrap_or(0);
            // A window that the recovery has only shortened keeps its pin.
            for (_, window) in pins.windows.range_mut(last_height + 1..) {
                (window.digest, window.has_summaries) = (None, false);
            }
            (self.needs, self.fetched_summaries) = Default::default();
            (self.has_unstored_changes, self.has_adopted_items) = (true, true);
        }
    }

    fn record_archives(&mut self, context: PinContext) {
        let PinContext { peers, members, .. } = context;
        if !context.has_retention && peers.select_peers(|inventory| inventory.has_retention).is_empty() {
            return;
        }
        for (peer, inventory) in peers.iter_inventories().filter(|(peer, _)| members.contains(*peer)) {
            if inventory.has_retention {
                self.archives.remove(&peer);
                continue;
            }
            let (ends, max_height) =
                (self.archives.entry(peer).or_default(), context.group_height.max(context.height));
            ends.head_height = ends.head_height.max(peers.get_head(peer).height.min(max_height));
            ends.lower_height = (inventory.held_ranges.iter_ranges().nth_back(1))
                .map(|heights| *heights.end())
                .filter(|&height| height < ends.head_height);
        }
    }

    fn pin_stopped_archives(&mut self, context: PinContext, pins: &mut GapPins) {
        let mut current_archives = MemberSet::EMPTY;
        for (&archive, ends) in &mut self.archives {
            let is_linked = context.peers.get_inventory(archive).is_some();
            if is_linked && ends.head_height + PINNED_WINDOW_BLOCKS >= context.height {
                ends.pinned_height = None;
                current_archives.insert(archive);
                continue;
            }
            let last_height = *get_pinned_window(ends.head_height).end();
            let is_new = ends.head_height > 0 && ends.pinned_height.replace(last_height) != Some(last_height);
            let heights = [is_new.then_some(ends.head_height), ends.lower_height.take_if(|_| !is_linked)];
            for height in heights.into_iter().flatten().filter(|_| !is_bug_planted("archive_gets_no_pin")) {
                self.has_unstored_changes |= pin_around_height(pins, height, archive);
            }
        }
        self.has_unstored_changes |=
            std::mem::replace(&mut pins.current_archives, current_archives) != current_archives;
    }

    /// After a restore, an archive's height can arrive before the inventory with its gap. So a release needs two samples.
    fn release_held_windows(&mut self, context: PinContext, pins: &mut GapPins, own_heights: HeightRanges) {
        let owners = pins.windows.values().fold(MemberSet::EMPTY, |owners, window| owners | window.owners);
        let sample_heights = |owner| {
            let (mut heights, head_height) = match owner == context.replica {
                true => (own_heights.clone(), context.height),
                false => (context.peers.get_exact_ranges(owner), context.peers.get_head(owner).height),
            };
            heights.remove_range(head_height.saturating_sub(PINNED_WINDOW_BLOCKS)..=u64::MAX);
            (owner, heights)
        };
        let samples = BTreeMap::from_iter(owners.iter().map(sample_heights));
        for (&owner, heights) in &samples {
            let Some(previous) = self.held_heights.get(&owner) else { continue };
            let heights = heights.compute_intersection(previous);
            self.has_unstored_changes |= remove_pins(pins, owner, |last_height| {
                heights.contains_range(get_pinned_window(last_height))
            });
        }
        (self.held_heights, self.sampled_at) = (samples, context.now);
    }

    fn find_agreed_items(&self, context: PinContext, pins: &GapPins) -> Option<Adoption> {
        let one_honest = context.epochs.get_newest().thresholds.one_honest;
        let mut items = self.statements.find_agreed_items(pins, context.members, one_honest);
        items.owners.retain(|(last_height, owner)| {
            self.held_heights
                .get(owner)
                .is_none_or(|heights| !heights.contains_range(get_pinned_window(*last_height)))
        });
        // The digest of a later block could be of a history that a recovery abandons while it keeps this log.
        items.digests.retain(|(last_height, _)| *last_height <= context.height);
        let epoch_digest =
            context.epoch_digest.filter(|_| !items.owners.is_empty() || !items.digests.is_empty())?;
        Some(Adoption { stated_at: context.now, epoch_digest, items })
    }

    fn adopt_agreed_items(&mut self, context: PinContext, pins: &mut GapPins) {
        self.adoption.take_if(|adoption| Some(adoption.epoch_digest) != context.epoch_digest);
        let is_confirmed = |adoption: &mut Adoption| {
            context.now - adoption.stated_at > context.head_age
                || is_bug_planted("pins_of_an_unconfirmed_epoch")
        };
        let Some(Adoption { items, .. }) = self.adoption.take_if(is_confirmed) else { return };
        let mut has_changed = false;
        for (last_height, owner) in items.owners {
            has_changed |= add_pin(pins, last_height, owner);
        }
        for (last_height, digest) in items.digests {
            if let Some(window) = pins.windows.get_mut(&last_height).filter(|window| window.digest.is_none())
            {
                (window.digest, has_changed) = (Some(digest), true);
            }
        }
        self.has_unstored_changes |= has_changed;
        self.has_adopted_items |= has_changed;
        self.needs = list_fetchable_windows(&self.statements, pins);
    }

    pub fn collect_needs(&self) -> impl Iterator<Item = (CatchUpRequest, FetchSpec)> {
        self.needs.iter().map(|&(last_height, holders)| {
            let expected_bytes = PINNED_WINDOW_BLOCKS * size_of::<DeliverySummary>() as u64;
            let spec = FetchSpec {
                holders,
                fallback: MemberSet::EMPTY,
                urgency: Urgency::Background,
                expected_bytes,
            };
            (CatchUpRequest::PinnedSummaries { last_height }, spec)
        })
    }

    /// A false body is not blamable, since the holder does not verify its copies at each read.
    pub fn handle_response(&mut self, last_height: u64, body: &[u8]) -> Outcome {
        let digest = self.pins.as_ref().and_then(|pins| pins.windows.get(&last_height)?.digest);
        let position = self.needs.iter().position(|(height, _)| *height == last_height);
        let Some((digest, position)) = digest.zip(position) else { return Outcome::Missing };
        match borsh::from_slice::<Vec<DeliverySummary>>(body) {
            Ok(summaries) if verify_window_summaries(&summaries, last_height, digest) => {
                self.needs.remove(position);
                self.fetched_summaries.extend(summaries);
                self.has_unstored_changes = true;
                Outcome::Delivered
            }
            _ => Outcome::Missing,
        }
    }
}

/// Returns windows without summaries and their holders. Those with the most holders go first, so false claims delay none
/// that `f + 1` members have.
fn list_fetchable_windows(statements: &PinStatements, pins: &GapPins) -> Vec<(u64, MemberSet)> {
    let lacking = pins.windows.iter().filter(|(_, window)| window.digest.is_some() && !window.has_summaries);
    let mut needs =
        Vec::from_iter(lacking.map(|(&last_height, _)| (last_height, statements.list_holders(last_height))));
    needs.retain(|(_, holders)| !holders.is_empty());
    needs.sort_by_key(|(_, holders)| std::cmp::Reverse(holders.len()));
    needs.truncate(MAX_FETCHED_WINDOWS);
    needs
}

#[cfg(test)]
mod tests;
