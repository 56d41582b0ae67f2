//! What an open directory reports to its caller.

use crate::error::StorageError;

/// Passed to the callback of [`crate::open`], on any thread. The callback must not block.
#[derive(Debug)]
pub enum StorageEvent {
    /// Everything up to the [`crate::Writer::sync`] with this token is durable.
    Synced { token: u64 },
    /// Reported on each change; the initial value is `false`.
    SpaceLow(bool),
    /// Reported on each change. While `true`, the reserve is nearly used and the caller must not append.
    SpaceExhausted(bool),
    /// Damage has set the start back below a gap, and the blocks that the newest checkpoint needs are now repaired. Opening
    /// the directory again continues the log. Repeated until then, or until the final height reaches that checkpoint.
    CheckpointRepaired,
    /// A write or a sync failed, or the directory was deleted or moved. Nothing is written or reported as synced afterwards, so the process must stop.
    Failed(StorageError),
}
