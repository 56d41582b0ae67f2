//! The options of a run that its scenario does not state.

use std::{num::NonZeroUsize, path::PathBuf};

use crate::inventory::Inventory;

#[derive(Clone)]
pub struct RunOptions {
    pub testbed_binary: PathBuf,
    pub stockade_binary: PathBuf,
    /// What each replica runs until an `upgrade` fault.
    pub previous_binary: Option<PathBuf>,
    /// Parent of the replicas' directories. `None` selects one by the scenario's `storage`.
    pub work_directory: Option<PathBuf>,
    pub records_directory: Option<PathBuf>,
    pub logs_directory: Option<PathBuf>,
    /// Whether the measurements include samples of the steps of blocks and messages.
    pub has_timeline: bool,
    pub base_port: u16,
    /// The hostile members get this many cores to themselves. It separates the protocol's share of a miss from the attackers' own
    /// CPU use. Reported figures leave it off, because they would look better than on shared hosts; see `journal/attack-search.md`.
    pub hostile_core_count: Option<NonZeroUsize>,
    pub fleet: Option<FleetOptions>,
}

/// This host's part in a run on several hosts.
#[derive(Clone)]
pub struct FleetOptions {
    pub inventory: Inventory,
    pub host: String,
    /// When the load of this run starts on all hosts.
    pub start_unix_ms: u64,
    pub output_directory: PathBuf,
}
