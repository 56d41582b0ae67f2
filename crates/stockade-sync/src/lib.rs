//! Everything that a replica fetches outside the live data path: final blocks that it has missed, replacements for
//! damaged blocks, epoch proofs, certified snapshots and its service's artifacts. The crate performs no I/O.
//!
//! [`CatchUp`] is the only component that a replica calls.

mod catch_up;
mod history;
mod inventory;
mod protocol;
mod recovery_claims;
mod recovery_notices;
mod removal;
mod service;
mod state_sync;
mod tuning;

pub use catch_up::CatchUp;
pub use history::*;
pub use inventory::{Inventory, MAX_STATED_RANGES, PeerInventory, SnapshotOffer, SnapshotUse};
pub use protocol::*;
pub use recovery_notices::create_recovery_prompt;
pub use service::*;
