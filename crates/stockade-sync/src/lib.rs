//! Everything that a replica fetches outside the live data path: final blocks that it has missed, replacements for
//! damaged blocks, epoch proofs, certified snapshots and its service's artifacts. The crate performs no I/O.
//!
//! [`CatchUp`] is the only component that a replica calls.

mod catch_up;
mod epochs;
mod gap_wait;
mod history;
mod inventory;
mod inventory_sender;
mod plan;
mod promotion;
mod protocol;
mod recovery_claims;
mod recovery_notices;
mod removal;
mod replay;
mod service;
mod status;
mod storage_input;
mod tuning;

pub use catch_up::CatchUp;
pub use history::*;
pub use inventory::{
    Inventory, MAX_STATED_RANGES, PeerInventory, SnapshotOffer, SnapshotPolicy, SnapshotUse,
};
pub use protocol::*;
pub use recovery_notices::create_recovery_prompt;
pub use service::*;
pub use status::{SyncBlocker, SyncStatus};
pub use storage_input::{SnapshotSettings, StorageInput};
