//! The replica's part of a snapshot.

use std::io;

use stockade_consensus::Ledger;
use stockade_types::{Checkpoint, HistoryReader};

/// Writes the replica's part of a snapshot: the checkpoint's ledger state and governance, then the deduplication
/// table, which is rebuilt from stored blocks. Returns the epoch of the next block.
pub fn write_replica_state(
    checkpoint: &Checkpoint,
    reader: &dyn HistoryReader,
    output: &mut dyn io::Write,
) -> io::Result<u64> {
    let read_block = |height| {
        let block = reader.read_final_block(height);
        block.ok_or_else(|| io::Error::other(format!("the block at height {height} is not readable")))
    };
    let header = read_block(checkpoint.height)?.header.clone();
    output.write_all(&checkpoint.state)?;
    for height in checkpoint.replay_from_height..=checkpoint.height {
        output.write_all(&Ledger::encode_live_entries(&*read_block(height)?, header.timestamp_ms))?;
    }
    Ok(header.epoch + u64::from(header.next_epoch.is_some()))
}
