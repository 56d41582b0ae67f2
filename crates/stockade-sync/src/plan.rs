//! Chooses how a replica reaches the group's height: by the live data path, by a replay, or by a snapshot.
//!
//! Invariants:
//! - [`choose_plan`] is a pure function of the previous mode, the local log and the peers' statements.
//! - It selects a download only if a correct peer lacks a block that the replay needs, if the replay is slow, or if the disk
//!   cannot hold the replay. With a link to a correct peer, a claim delays it only while its blocks arrive.
//! - An archive may be the only one. While a peer that prunes claims the block in question, it downloads only if the replay
//!   is slow, and either a correct peer lacks a needed block or is an archive, or one peer does and at most `f` claim it.
//!
//! A restore deletes no block, so the replay and the download can both run, and the first to finish is used.
//! Memory: none.

use stockade_types::{Instant, MemberSet};

use crate::tuning::plan::{DOWNLOAD_RETRY_DELAY, MAX_CAUGHT_UP_LAG_BLOCKS, STALL_TIMEOUT};
use crate::{CatchUpBlocker, PeerInventory, SnapshotId, replay_rate::ReplayRate};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Mode {
    /// The live data path supplies the blocks.
    #[default]
    Live,
    /// Whole blocks are fetched from the peers' logs. The delivered height has been `height` from `since` on.
    Replay { height: u64, since: Instant },
    /// The log continues after the snapshot, unless the replay reaches its height first.
    Download { id: SnapshotId, cause: DownloadCause },
    /// The replay makes no progress that can be relied on, and no download runs. Blocks are still requested.
    Blocked(BlockedReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DownloadCause {
    /// `f + 1` peers lack a block between the head and the snapshot.
    UnavailableBlock,
    /// The replay was slow in one window. The download outlasts that, or a hostile holder could cancel it periodically.
    SlowReplay,
    /// Only a restore allows pruning. No block is replayed meanwhile.
    LowSpace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockedReason {
    /// `f + 1` peers lack the block after `height`, and no certified snapshot includes it.
    NoSnapshot { height: u64 },
    /// The disk has failed to store the snapshot at `height`.
    DownloadFailed { height: u64, failed_at: Instant },
}

impl Mode {
    /// Panics unless the state diagram in the crate's `README.md` has the transition. No input can cause that.
    pub fn enter_mode(&mut self, next: Self) {
        use {BlockedReason::*, Mode::*};
        let is_allowed = match next {
            Live | Replay { .. } | Download { .. } => true,
            Blocked(NoSnapshot { .. }) => matches!(self, Replay { .. }) || *self == next,
            Blocked(DownloadFailed { .. }) => matches!(self, Download { .. }) || *self == next,
        };
        assert!(is_allowed, "mode {next:?} cannot follow mode {self:?}");
        if std::mem::discriminant(self) != std::mem::discriminant(&next) {
            tracing::debug!(previous = ?*self, ?next, "changed the catch-up mode");
        }
        *self = next;
    }

    pub fn get_snapshot(self) -> Option<SnapshotId> {
        if let Self::Download { id, .. } = self { Some(id) } else { None }
    }

    pub fn get_blocker(self) -> Option<CatchUpBlocker> {
        match self {
            Self::Live | Self::Replay { .. } => None,
            Self::Download { id, .. } => Some(CatchUpBlocker::Download(id.height)),
            Self::Blocked(BlockedReason::NoSnapshot { height }) => Some(CatchUpBlocker::NoSnapshot(height)),
            Self::Blocked(BlockedReason::DownloadFailed { height, .. }) => {
                Some(CatchUpBlocker::DownloadFailed(height))
            }
        }
    }

    /// Returns the peers that are not asked for the block after `height`. Each refusal lowers a correct holder's rank,
    /// so a download that makes progress spares the peers that lack the block.
    pub fn select_excluded_peers(self, height: u64, offers: &Offers, linked: MemberSet) -> MemberSet {
        match self {
            Self::Download { id, cause } if offers.progressing_download == Some(id) => match cause {
                DownloadCause::UnavailableBlock | DownloadCause::SlowReplay => {
                    offers.peers.get_block_non_holders(height + 1)
                }
                DownloadCause::LowSpace => linked,
            },
            _ => MemberSet::EMPTY,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LocalLog {
    /// The delivered height.
    pub height: u64,
    /// A height that a correct member has reached.
    pub group_height: u64,
    pub replay_rate: ReplayRate,
    /// `false` at an archive.
    pub has_retention: bool,
    /// See [`crate::CatchUp::is_lagging`].
    pub is_lagging: bool,
    /// Whether space is low, and the held snapshots do not allow pruning all expired blocks.
    pub needs_snapshot_to_prune: bool,
    /// See [`crate::gap_priority`].
    pub is_group_stalled: bool,
}

/// What the replica can fetch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offers<'a> {
    pub peers: &'a PeerInventory,
    /// The certified snapshots that a peer offers, newest first.
    pub snapshots: &'a [SnapshotId],
    /// The snapshot in download, unless that has timed out.
    pub progressing_download: Option<SnapshotId>,
    /// `f + 1`.
    pub one_honest: usize,
}

impl Offers<'_> {
    /// Returns the newest snapshot of at least `min_height`, or the one in download while that can be relied on. Once the
    /// correct members have deleted a snapshot, its remaining holders would set the rate.
    pub fn select_snapshot(&self, min_height: u64) -> Option<SnapshotId> {
        let newest = *self.snapshots.first().filter(|id| id.height >= min_height)?;
        let has_correct_holder = |id| self.peers.get_snapshot_holders(id).len() >= self.one_honest;
        let current = self.progressing_download.filter(|&id| {
            id.height >= min_height
                && self.snapshots.contains(&id)
                && (has_correct_holder(id) || !has_correct_holder(newest))
        });
        Some(current.unwrap_or(newest))
    }
}

/// Returns the lowest needed height at which `f + 1` peers lack the block. Some of them may lie, so an archive ignores them
/// while it replays at a sufficient rate and a peer that will prune the block claims it.
fn find_unavailable_height(log: LocalLog, offers: &Offers) -> Option<u64> {
    let prefers_replay = !log.has_retention && matches!(log.replay_rate, ReplayRate::Sufficient(_));
    let height = offers.peers.find_unavailable_heights(log.height + 1, offers.one_honest).get_first_height();
    height.filter(|&height| !prefers_replay || offers.peers.get_pruning_holders(height).is_empty())
}

/// Returns the peers that lack the block after `height`, and the archives that have reached the newest snapshot.
/// Every correct peer at the group's height is eventually one of them.
fn select_archives_and_non_holders(height: u64, offers: &Offers) -> MemberSet {
    let (peers, snapshot_height) = (offers.peers, offers.snapshots.first().map_or(0, |id| id.height));
    let archives = peers.list_heights(peers.select_peers(|inventory| !inventory.has_retention));
    let archives = archives.filter(|&(_, height)| height >= snapshot_height).map(|(peer, _)| peer);
    peers.get_block_non_holders(height + 1) | archives.collect::<MemberSet>()
}

/// Returns whether an archive continues a slow replay, because the block after `height` may exist only at peers that prune.
/// Beside a peer that contradicts them, `f` claims do not suffice: the members without a link cannot settle the question.
fn can_rely_on_pruning_holders(height: u64, offers: &Offers) -> bool {
    let others = select_archives_and_non_holders(height, offers);
    let claimants = offers.peers.get_stating_peers() - others;
    others.is_empty() || (others.len() < offers.one_honest && claimants.len() >= offers.one_honest)
}

/// Returns whether the rate of the replay starts or continues a download.
fn is_replay_too_slow(previous: Mode, log: LocalLog, offers: &Offers) -> bool {
    matches!(previous, Mode::Download { id, cause: DownloadCause::SlowReplay } if id.height > log.height)
        || (log.is_group_stalled && log.is_lagging)
        || (matches!(log.replay_rate, ReplayRate::Slow(_))
            && (log.has_retention || !can_rely_on_pruning_holders(log.height, offers)))
}

/// Returns the mode that follows `previous`.
pub(crate) fn choose_plan(now: Instant, previous: Mode, log: LocalLog, offers: &Offers) -> Mode {
    let height = log.height;
    let unavailable_height = find_unavailable_height(log, offers);
    // Peers keep two snapshots, so once both are above `height`, they confirm none that the replica could take.
    let lacks_space =
        log.needs_snapshot_to_prune && offers.snapshots.get(1).is_some_and(|id| id.height > height);
    let download = match lacks_space {
        true => Some((height + 1, DownloadCause::LowSpace)),
        false if is_replay_too_slow(previous, log, offers) => Some((height + 1, DownloadCause::SlowReplay)),
        false => unavailable_height.map(|min_height| (min_height, DownloadCause::UnavailableBlock)),
    };
    let download = download.and_then(|(min_height, cause)| {
        Some(Mode::Download { id: offers.select_snapshot(min_height)?, cause })
    });
    let is_next_block_unavailable = unavailable_height == Some(height + 1);
    let is_behind = log.is_lagging
        || is_next_block_unavailable
        || (previous != Mode::Live && log.group_height > height + MAX_CAUGHT_UP_LAG_BLOCKS);
    let no_snapshot = Mode::Blocked(BlockedReason::NoSnapshot { height });
    match (previous, download) {
        (Mode::Blocked(BlockedReason::DownloadFailed { failed_at, .. }), Some(_))
            if now - failed_at < DOWNLOAD_RETRY_DELAY =>
        {
            previous
        }
        (_, Some(download)) => download,
        _ if !is_behind => Mode::Live,
        _ if previous == no_snapshot && is_next_block_unavailable => previous,
        (Mode::Replay { height: previous_height, since }, None) if previous_height == height => {
            if is_next_block_unavailable && now - since >= STALL_TIMEOUT {
                no_snapshot
            } else {
                previous
            }
        }
        _ => Mode::Replay { height, since: now },
    }
}
