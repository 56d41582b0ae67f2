//! The plan: everything besides the longest backup from which each member computes the same recovery blocks.

use std::{cmp::Reverse, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_types::{Change, Digest, EpochChain, ReplicaId, Signature, encode};

use crate::{
    Backup, RecoveryError,
    chain_state::ChainState,
    document::{read_document, write_document},
    tail::{Candidates, StoredTail, Tail},
};

const PLAN_KIND: &str = "Stockade recovery plan";
/// Bound on the batches that a plan takes from the longest backup: a quarter of a plan's maximum size.
const MAX_CARRIED_BYTES: usize = 128 << 20;

/// The part of a plan that signing does not change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlanContent {
    pub group_id: Digest,
    /// The height and the summary digest of the newest certified block.
    pub base: (u64, Digest),
    pub tail: StoredTail,
    pub is_tail_complete: bool,
    /// The newest epoch of the planner's group file.
    pub known_epoch: u64,
    /// The earliest time of the block that orders the approvals.
    pub timestamp_ms: u64,
    /// Applied after every member has got a new incarnation.
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlanSignature {
    pub signer: ReplicaId,
    pub signature: Signature,
    /// Whether the signer had its signing state, and the plan covered its votes. Only the report uses it.
    pub has_intact_disk: bool,
}

/// A recovery plan with the signatures that it has collected.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    pub(crate) content: PlanContent,
    /// In the order of adding, which determines the rounds.
    pub(crate) signatures: Vec<PlanSignature>,
}

impl Plan {
    /// Reads a plan. [`crate::Recovery::resume`] verifies it.
    pub fn read_from(path: &Path) -> Result<Self, RecoveryError> {
        read_document(path, PLAN_KIND)
    }

    /// Creates or replaces the file at `path` atomically.
    pub fn write_to(&self, path: &Path) -> Result<(), RecoveryError> {
        write_document(path, PLAN_KIND, self)
    }
}

/// Returns the state of `base` and the tail above it, or `None` if they lack a certified block of `longest`.
fn extend_backup(
    base: &Backup,
    longest: &Backup,
    backups: &[Backup],
) -> Result<Option<(ChainState, Tail)>, RecoveryError> {
    let (mut candidates, mut carried_bytes, mut required_header) = (Candidates::default(), 0, None);
    for height in base.get_certified_height() + 1..=longest.get_certified_height() {
        let Ok((block, batches)) = longest.read_intact_parts(height) else { return Ok(None) };
        carried_bytes +=
            encode(&block.header).len() + batches.iter().map(|batch| batch.encoding.len()).sum::<usize>();
        if carried_bytes > MAX_CARRIED_BYTES || block.next_epoch.is_some() {
            return Ok(None);
        }
        candidates.add_block((block.header.clone(), batches));
        required_header = Some(block.header.clone());
    }
    backups.iter().for_each(|backup| candidates.add_disk(&backup.recovered, backup.prepared.clone()));
    let state = base.replay_certified_blocks()?;
    let tail = candidates.select_tail(state.ledger.get_state(), state.epochs.get_newest());
    let is_covered =
        required_header.is_none_or(|required| tail.blocks.iter().any(|(header, _)| *header == required));
    Ok(is_covered.then_some((state, tail)))
}

/// Verifies `backups`, and returns an unsigned plan with the backup that it continues. Among the backups that the plan
/// can extend to the longest certified log, that is the one with a usable snapshot and the fewest missing blocks.
///
/// `create_changes` gets that backup's epochs. `known_epochs` may go beyond them only with `discards_later_epochs`.
pub fn create_plan<'a, E: From<RecoveryError>>(
    backups: &'a [Backup],
    known_epochs: &EpochChain,
    discards_later_epochs: bool,
    timestamp_ms: u64,
    create_changes: impl FnOnce(&EpochChain) -> Result<Vec<Change>, E>,
) -> Result<(Plan, &'a Backup), E> {
    let longest = backups.iter().rev().max_by_key(|backup| backup.get_certified_height());
    let longest = longest.ok_or(RecoveryError::NoBackup)?;
    let mut ranked_backups = Vec::new();
    for backup in backups {
        let height = backup.get_certified_height();
        if let [Ok(first), Ok(second)] = [longest, backup].map(|backup| backup.read_block(height))
            && first.summary != second.summary
        {
            let (first, second) = (longest.directory.clone(), backup.directory.clone());
            return Err(RecoveryError::ConflictingLogs { first, second, height }.into());
        }
        let report = backup.verify()?;
        let rank = (report.lacks_snapshot, report.list_missing_heights().count(), Reverse(height));
        ranked_backups.push((rank, backup));
    }
    ranked_backups.sort_by_key(|&(rank, _)| rank);
    let (selected, extension) = (ranked_backups.into_iter())
        .find_map(|(_, backup)| Some((backup, extend_backup(backup, longest, backups).transpose()?)))
        .expect("the longest backup needs no extension");
    let (state, tail) = extension?;
    let (head, membership) = (state.ledger.get_head(), state.epochs.get_newest());
    let (known_epoch, backup_epoch) = (known_epochs.get_newest().epoch.number, membership.epoch.number);
    let is_known = |epoch| {
        state.epochs.get_membership(epoch).map(|stored| stored.epoch_digest)
            == known_epochs.get_membership(epoch).map(|known| known.epoch_digest)
    };
    if !is_known(known_epoch) && !discards_later_epochs {
        return Err(RecoveryError::LaterEpochs { known_epoch, backup_epoch }.into());
    }
    let content = PlanContent {
        group_id: membership.group_id,
        base: (head.height, head.summary),
        tail: tail.stored,
        is_tail_complete: tail.is_complete,
        known_epoch,
        timestamp_ms,
        changes: create_changes(&state.epochs)?,
    };
    Ok((Plan { content, signatures: Vec::new() }, selected))
}
