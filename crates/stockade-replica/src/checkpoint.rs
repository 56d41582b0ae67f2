//! The stored form of the replica's derived state, and its replay at a start.

use std::{collections::VecDeque, io, sync::Arc};

use stockade_accountability::Governance;
use stockade_consensus::{Allocation, Ledger, LedgerState, compute_allocation};
use stockade_sync::SnapshotSource;
use stockade_types::{
    Certificate, Checkpoint, CheckpointHead, EpochChain, EpochChainError, FinalBlock, HistoryReader,
    ReceiptError, RecoveredState, encode,
};

/// Version of the encoding of [`Checkpoint::state`].
const CHECKPOINT_VERSION: u16 = 1;
/// Each certificate has only a quorum's signatures, so it takes several to expose any member's stale backup.
const RESTORED_CERTIFICATE_COUNT: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the stored epochs do not match the group file: {0}")]
    Epochs(#[from] EpochChainError),
    #[error(
        "a recovery has abandoned the stored log, as the group file shows: {0}; move the data directory away, reset a \
         service that stores its state, and the replica rejoins"
    )]
    AbandonedLog(ReceiptError),
    #[error("the checkpoint at height {0} is malformed or has an unsupported version")]
    Checkpoint(u64),
    #[error("the stored block at height {height} does not follow the block at height {previous_height}")]
    LogGap { height: u64, previous_height: u64 },
}

pub(crate) fn create_checkpoint(ledger: &Ledger, governance: &Governance) -> Checkpoint {
    let state = encode(&(CHECKPOINT_VERSION, ledger.get_state(), governance));
    Checkpoint {
        height: ledger.get_head().height,
        replay_from_height: ledger.get_replay_height(),
        state: state.into(),
    }
}

pub(crate) fn create_snapshot_source(ledger: &Ledger, governance: &Governance) -> SnapshotSource {
    let Checkpoint { height, replay_from_height, state } = create_checkpoint(ledger, governance);
    let replay_from_height = (!ledger.has_restored_entries()).then_some(replay_from_height);
    SnapshotSource { height, state, replay_from_height, is_required: false }
}

/// Reads a checkpoint's state up to its deduplication entries.
fn read_state(unread: &mut impl io::Read) -> Option<(LedgerState, Governance)> {
    let (version, state, governance) = borsh::BorshDeserialize::deserialize_reader(unread).ok()?;
    matches!(version, CHECKPOINT_VERSION).then_some((state, governance))
}

/// The checkpoint of a snapshot ends with the deduplication table.
pub(crate) fn decode_checkpoint(checkpoint: &Checkpoint) -> Result<(Ledger, Governance), StartError> {
    let mut unread = &checkpoint.state[..];
    read_state(&mut unread)
        .and_then(|(state, governance)| {
            Ledger::restore(state, governance.has_version_2_rules(), unread).zip(Some(governance))
        })
        .ok_or(StartError::Checkpoint(checkpoint.height))
}

fn decode_head(checkpoint: &Checkpoint) -> Option<CheckpointHead> {
    let (LedgerState { head, .. }, governance) = read_state(&mut &checkpoint.state[..])?;
    let next_epoch = governance.build_proposal_report().epoch;
    Some(CheckpointHead {
        next_epoch,
        height: head.height,
        digest: head.digest,
        timestamp_ms: head.timestamp_ms,
        signing_ids: governance.get_signing_ids().clone(),
    })
}

/// The state after the last stored final block.
pub(crate) struct ReplayedLog {
    pub ledger: Ledger,
    /// From the replayed blocks, which span at least the lifetime of the live messages.
    pub allocation: Allocation,
    pub governance: Arc<Governance>,
    pub epochs: EpochChain,
    pub newest_certificates: VecDeque<Arc<Certificate>>,
    /// Of [`RecoveredState::unreplayed_checkpoints`].
    pub unreplayed_heads: Vec<CheckpointHead>,
    /// Of the last two blocks, as far as a recovery created them.
    pub recovery_snapshots: Vec<SnapshotSource>,
}

pub(crate) fn replay_log(
    known_epochs: &EpochChain,
    recovered: &mut RecoveredState,
    blocks: impl Iterator<Item = Arc<FinalBlock>>,
) -> Result<ReplayedLog, StartError> {
    // Their deduplication entries are freed before the table is built.
    let heads: Vec<_> =
        std::mem::take(&mut recovered.unreplayed_checkpoints).iter().filter_map(decode_head).collect();
    let genesis = known_epochs.get_genesis();
    let (mut ledger, governance) = match &recovered.checkpoint {
        Some(checkpoint) => decode_checkpoint(checkpoint)?,
        None => (Ledger::new(LedgerState::from_group_id(genesis.group_id)), Governance::new(genesis)),
    };
    let mut epochs = EpochChain::from_genesis(genesis.epoch.clone()).map_err(EpochChainError::from)?;
    for proof in
        recovered.epoch_proofs.iter().filter(|proof| proof.closing_header.height <= ledger.get_head().height)
    {
        epochs.append_proof(proof.clone())?;
    }
    let (mut governance, mut newest_certificates) = (Arc::new(governance), VecDeque::new());
    let (mut recovery_snapshots, mut allocation) = ([None, None], Allocation::new(epochs.get_newest()));
    for block in blocks {
        let (height, previous) = (block.header.height, ledger.get_head());
        (known_epochs.check_block(block.header.epoch, height, block.summary.block))
            .map_err(StartError::AbandonedLog)?;
        if height > previous.height {
            if (height, block.header.parent) != (previous.height + 1, previous.digest) {
                return Err(StartError::LogGap { height, previous_height: previous.height });
            }
            if let Some(proof) = block.to_epoch_proof() {
                epochs.append_proof(Arc::new(proof))?;
            }
            Governance::apply_block(&mut governance, &epochs, &block.header, &block.records);
        }
        ledger.replay_block(&block);
        allocation = compute_allocation(&allocation, &block.header, epochs.get_newest());
        let source = (height > previous.height && block.header.is_of_recovery())
            .then(|| SnapshotSource { is_required: true, ..create_snapshot_source(&ledger, &governance) });
        recovery_snapshots = [recovery_snapshots[1].take(), source];
        newest_certificates.extend(block.certificate.clone());
        if newest_certificates.len() > RESTORED_CERTIFICATE_COUNT {
            newest_certificates.pop_front();
        }
    }
    let head = ledger.get_head();
    known_epochs.check_log_end(&epochs, head.height, head.digest).map_err(StartError::AbandonedLog)?;
    (recovered.unreplayed_headers.iter().try_for_each(|header| known_epochs.check_header(header)))
        .map_err(StartError::AbandonedLog)?;
    // Earlier releases left such files behind in a log that they had recovered, and that log must still open.
    let unreplayed_heads: Vec<_> = heads
        .into_iter()
        .filter(|head| {
            head.next_epoch >= epochs.get_newest().epoch.number && epochs.check_checkpoint_head(head).is_ok()
        })
        .collect();
    (unreplayed_heads.iter().try_for_each(|head| known_epochs.check_checkpoint_head(head)))
        .map_err(StartError::AbandonedLog)?;
    let recovery_snapshots = recovery_snapshots.into_iter().flatten().collect();
    Ok(ReplayedLog {
        ledger,
        allocation,
        governance,
        epochs,
        newest_certificates,
        unreplayed_heads,
        recovery_snapshots,
    })
}

/// Reads the replica's part of a snapshot up to its deduplication entries, and returns its height and their reader.
/// Returns `None` unless a confirmed block follows the snapshot, so one of an abandoned log is never used.
fn open_snapshot_entries(
    state: impl io::Read,
    reader: &dyn HistoryReader,
) -> Option<(u64, impl io::BufRead)> {
    let mut unread = io::BufReader::new(state);
    let (LedgerState { head, .. }, _) = read_state(&mut unread)?;
    let child = reader.read_final_block(head.height.checked_add(1)?)?;
    (child.summary.previous == head.summary && !child.is_unconfirmed()).then_some((head.height, unread))
}

/// Writes the replica's part of a snapshot: the ledger state and governance, then the deduplication
/// table, which is rebuilt from stored blocks. Returns the epoch of the next block.
///
/// `earlier_states` yields the replica's part of each intact snapshot below `source.height`, newest first. Restored
/// entries are streamed from the first usable one. If there is none, the error has the kind `NotFound`.
pub fn write_replica_state(
    source: &SnapshotSource,
    reader: &dyn HistoryReader,
    mut earlier_states: impl Iterator<Item = impl io::Read>,
    output: &mut dyn io::Write,
) -> io::Result<u64> {
    let read_block = |height| {
        let block = reader.read_final_block(height).filter(|block| !block.is_unconfirmed());
        block.ok_or_else(|| io::Error::other(format!("the block at height {height} is not readable")))
    };
    let header = read_block(source.height)?.header.clone();
    output.write_all(&source.state)?;
    let replay_from_height = match source.replay_from_height {
        Some(height) => height,
        None => {
            let message = "no intact earlier snapshot lists the restored deduplication entries";
            let (height, entries) = earlier_states
                .find_map(|state| open_snapshot_entries(state, reader))
                .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, message))?;
            Ledger::write_live_entries(entries, header.timestamp_ms, output)?;
            height + 1
        }
    };
    for height in replay_from_height..=source.height {
        output.write_all(&Ledger::encode_live_entries(&*read_block(height)?, header.timestamp_ms))?;
    }
    Ok(header.epoch + u64::from(header.next_epoch.is_some()))
}
