//! A member whose replica is stopped: its key, its group file and its data directory.
//!
//! Invariant: a data directory is bound to a new key only if the epochs list both keys for its member.

use std::path::PathBuf;

use stockade_storage::StorageConfig;
use stockade_types::{EpochChain, HeightRanges, Member, ReplicaId, SecretKey, SigningState};

use crate::{RecoveryError, locked_disk::LockedDisk};

/// A member whose replica is stopped.
pub struct LocalMember {
    /// The member's id.
    pub replica: ReplicaId,
    /// The member's key.
    pub key: SecretKey,
    /// The member's data directory, which may be missing.
    pub storage: StorageConfig,
    /// The member's `snapshots.retention_s`, which permits the removal of old blocks from its log.
    pub retention_s: Option<u64>,
    /// Whether the member runs a service. `None` if unknown, since no configuration shows an embedded one.
    pub has_service: Option<bool>,
    /// The epochs of the member's group file.
    pub known_epochs: EpochChain,
    /// The time of the member's host, in milliseconds since the Unix epoch.
    pub clock_ms: u64,
}

impl LocalMember {
    /// Returns the directories to which [`crate::apply_plan`] has moved a log of this member, oldest first.
    pub fn list_replaced_logs(&self) -> Vec<PathBuf> {
        stockade_storage::list_replaced_logs(&self.storage.directory)
    }

    /// Returns the heights that the member's log holds.
    pub fn read_held_ranges(&self) -> Result<HeightRanges, RecoveryError> {
        read_held_ranges(&self.storage)
    }

    /// Returns the member's entry in the newest of `epochs`, which must have its key.
    pub(crate) fn require_entry<'a>(&self, epochs: &'a EpochChain) -> Result<&'a Member, RecoveryError> {
        let (epoch, replica) = (&epochs.get_newest().epoch, self.replica);
        let entry = epoch.get_member(replica).filter(|entry| entry.public_key == self.key.get_public_key());
        entry.ok_or(RecoveryError::NotMember { replica, epoch: epoch.number })
    }

    /// Binds the data directory to the member's key if `epochs` list its current key for the same member. Returns
    /// whether the key changed.
    pub(crate) fn rebind_directory(&self, epochs: &EpochChain) -> Result<bool, RecoveryError> {
        stockade_storage::finish_import(&self.storage.directory)?;
        let epochs =
            epochs.get_proofs().iter().map(|proof| &proof.epoch).chain([&epochs.get_genesis().epoch]);
        let former_keys: Vec<_> =
            epochs.filter_map(|epoch| Some(epoch.get_member(self.replica)?.public_key)).collect();
        Ok(stockade_storage::rebind_key(&self.storage, &former_keys)?)
    }
}

/// Returns the heights that the log of a stopped replica or follower holds.
pub fn read_held_ranges(storage: &StorageConfig) -> Result<HeightRanges, RecoveryError> {
    Ok(LockedDisk::open(storage)?.storage.reader.get_held_ranges())
}

/// Returns those of `heights` whose messages the log of a stopped replica or follower lacks, or has damaged.
pub fn list_unreadable_heights(
    storage: &StorageConfig,
    heights: &HeightRanges,
) -> Result<HeightRanges, RecoveryError> {
    let disk = LockedDisk::open(storage)?;
    let reader = &disk.storage.reader;
    let held_heights = heights.compute_intersection(&reader.get_held_ranges());
    let is_intact = |&height: &u64| reader.read_messages(height, 0..usize::MAX, usize::MAX).is_ok();
    Ok(heights.compute_difference(&held_heights.iter_ranges().flatten().filter(is_intact).collect()))
}

/// Lets the data directory of the member's former key vote with the key of the newest known epoch. Returns `false` if
/// the directory already belongs to that key.
pub fn adopt_key(member: &LocalMember) -> Result<bool, RecoveryError> {
    let entry = member.require_entry(&member.known_epochs)?;
    // After a crash between the two steps, the replica finds the state of an ended incarnation, and rejoins.
    if !member.rebind_directory(&member.known_epochs)? {
        return Ok(false);
    }
    let disk = LockedDisk::open(&member.storage)?;
    // A group file that ends before the directory's incarnation may list a key that has voted since.
    let incarnation = disk.storage.recovered.signing_state.as_ref().and_then(|state| state.incarnation);
    // A directory without an incarnation, such as a restored one, may have replaced a disk on which that key has voted.
    if incarnation.is_some_and(|incarnation| incarnation < entry.incarnation) {
        disk.sync_state(Some(SigningState::default()))?;
    }
    Ok(true)
}
