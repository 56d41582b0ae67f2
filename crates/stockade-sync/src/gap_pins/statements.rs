//! What the members state of their pinned windows.
//!
//! Invariant: hostile members can fill their quotas and change them at will, so the interval of a statement grows with its
//! size. Their own statements cost one linear pass per comparison, and no count unless a correct member states the same.
//! Memory: [`MAX_STATED_WINDOWS`] windows per link.

use std::collections::{BTreeMap, BTreeSet};

use stockade_types::{Digest, GapPins, Instant, MemberSet, PinnedWindow, ReplicaId, is_bug_planted};

use super::MAX_WINDOWS_PER_ARCHIVE;
use crate::{CatchUpFrame, tuning::inventory::REPEAT_INTERVAL};

/// A statement has the highest ones.
const MAX_STATED_WINDOWS: usize = 64 * MAX_WINDOWS_PER_ARCHIVE;

/// Each follows its last height. They ascend.
type Windows = Vec<(u64, PinnedWindow)>;

#[derive(Debug, Default)]
pub(crate) struct PinStatements {
    pub(super) own: Windows,
    signing_id: Option<Digest>,
    stated_at: Instant,
    /// The peers that have `own`.
    informed: MemberSet,
    /// Whether `own` has ever had a window. Otherwise nothing is sent.
    has_stated: bool,
    /// On their current links, with the signing id of their history.
    by_peer: BTreeMap<ReplicaId, (Option<Digest>, Windows)>,
}

/// What `f + 1` members state, and the replica lacks.
#[derive(Debug, Default)]
pub(super) struct AgreedItems {
    pub owners: Vec<(u64, ReplicaId)>,
    pub digests: Vec<(u64, Digest)>,
}

fn find_window(windows: &Windows, last_height: u64) -> Option<PinnedWindow> {
    windows.binary_search_by_key(&last_height, |(height, _)| *height).ok().map(|position| windows[position].1)
}

/// Returns the owners and digests of `windows` that `pins` lacks.
fn list_lacking_items(windows: &Windows, pins: &GapPins) -> Windows {
    let mut own_windows = pins.windows.iter().peekable();
    let remove_own_items = |&(last_height, window): &(u64, PinnedWindow)| {
        while own_windows.next_if(|(height, _)| **height < last_height).is_some() {}
        let own = own_windows
            .next_if(|(height, _)| **height == last_height)
            .map(|(_, own)| *own)
            .unwrap_or_default();
        let (owners, digest) = (window.owners - own.owners, window.digest.filter(|_| own.digest.is_none()));
        (!owners.is_empty() || digest.is_some())
            .then_some((last_height, PinnedWindow { owners, digest, ..window }))
    };
    windows.iter().filter_map(remove_own_items).collect()
}

impl PinStatements {
    pub fn reset_link(&mut self, peer: ReplicaId) {
        self.informed.remove(peer);
        self.by_peer.remove(&peer);
    }

    /// Ignores a statement that is too long or not ascending.
    pub fn handle_windows(&mut self, peer: ReplicaId, signing_id: Option<Digest>, windows: Windows) {
        if windows.len() <= MAX_STATED_WINDOWS && windows.is_sorted_by(|left, right| left.0 < right.0) {
            self.by_peer.insert(peer, (signing_id, windows));
        }
    }

    /// It also repeats an equal statement, because a full queue drops frames.
    pub(super) fn state_pins(&mut self, now: Instant, pins: &GapPins, is_urgent: bool) {
        let interval = REPEAT_INTERVAL * (1 + self.own.len() / MAX_WINDOWS_PER_ARCHIVE) as u32;
        if is_urgent || now - self.stated_at >= interval {
            let windows = pins.windows.iter().skip(pins.windows.len().saturating_sub(MAX_STATED_WINDOWS));
            self.own = windows.map(|(&last_height, &window)| (last_height, window)).collect();
            (self.signing_id, self.stated_at, self.informed) = (pins.signing_id, now, MemberSet::EMPTY);
            self.has_stated |= !self.own.is_empty();
        }
    }

    /// `send_frame` returns whether the peer's frame credit allowed the frame.
    pub fn send_windows(
        &mut self,
        linked: MemberSet,
        mut send_frame: impl FnMut(ReplicaId, CatchUpFrame) -> bool,
    ) {
        if self.has_stated {
            let create_frame =
                || CatchUpFrame::PinnedWindows { signing_id: self.signing_id, windows: self.own.clone() };
            let sent = (linked - self.informed).iter().filter(|&peer| send_frame(peer, create_frame()));
            self.informed = self.informed | sent.collect();
        }
    }

    pub(super) fn find_agreed_items(
        &self,
        pins: &GapPins,
        members: MemberSet,
        one_honest: usize,
    ) -> AgreedItems {
        let required = one_honest - usize::from(is_bug_planted("pins_of_f_peers"));
        // A correct member that has missed a recovery would complete the statements of the hostile ones.
        let statements = self
            .by_peer
            .iter()
            .filter(|(peer, (signing_id, _))| members.contains(**peer) && *signing_id == pins.signing_id);
        let mut lacking =
            Vec::from_iter(statements.map(|(_, (_, windows))| list_lacking_items(windows, pins)));
        // An item with `required` statements is in one that is not among the `required - 1` longest.
        lacking.sort_by_key(|windows| std::cmp::Reverse(windows.len()));
        let heights =
            BTreeSet::from_iter(lacking.iter().skip(required - 1).flatten().map(|(height, _)| *height));
        let mut items = AgreedItems::default();
        for last_height in heights {
            let stated =
                Vec::from_iter(lacking.iter().filter_map(|windows| find_window(windows, last_height)));
            if stated.len() < required {
                continue;
            }
            let is_agreed = |is_stated: &dyn Fn(&PinnedWindow) -> bool| {
                stated.iter().filter(|window| is_stated(window)).count() >= required
            };
            let owners = stated.iter().fold(MemberSet::EMPTY, |owners, window| owners | window.owners).iter();
            let owners = owners.filter(|&owner| is_agreed(&|window| window.owners.contains(owner)));
            items.owners.extend(owners.map(|owner| (last_height, owner)));
            let mut digests = stated.iter().filter_map(|window| window.digest);
            let digest = digests.find(|&digest| is_agreed(&|window| window.digest == Some(digest)));
            items.digests.extend(digest.map(|digest| (last_height, digest)));
        }
        items
    }

    /// Returns the peers that claim the summaries of the window that ends at `last_height`.
    pub(super) fn list_holders(&self, last_height: u64) -> MemberSet {
        let has_summaries =
            |windows| find_window(windows, last_height).is_some_and(|window| window.has_summaries);
        self.by_peer
            .iter()
            .filter(|(_, (_, windows))| has_summaries(windows))
            .map(|(&peer, _)| peer)
            .collect()
    }
}
