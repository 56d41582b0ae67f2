//! Invariants over the outputs of honest hosts, one file each. Liveness is in `recovery.rs`.

mod accountability;
mod agreement;
mod barriers;
mod delivery;
mod durability;
mod retention;
mod signing;

use std::{collections::BTreeMap, fmt};

pub(crate) use accountability::check_proven_faults;
pub(crate) use durability::check_receipts;
use stockade_replica::Output;
use stockade_types::{Digest, EpochChain, Instant, LogRecord};

use crate::{Disk, HostId, driver::Host};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// Honest replicas deliver one certified chain of blocks.
    Agreement,
    /// Receipts verify, the data of a final block is synced on honest disks, a ready replica has it, and only pruning
    /// deletes it.
    Durability,
    /// Each valid, ordered message has exactly one index, and indexes are dense.
    ExactlyOnce,
    /// Each signature is covered by synced state before it is sent, and no honest key equivocates.
    Signing,
    /// No honest replica blames, proves faulty, throttles, disconnects or removes an honest one.
    Accountability,
    /// The group recovers within 30 s of a heal, and then saves messages without delay.
    Liveness,
    /// A seed determines its execution.
    Determinism,
    /// A replica respects the contract with its driver, and does not panic.
    Contract,
}

#[derive(Clone, thiserror::Error)]
#[error("{invariant:?} violated: {message}{context}")]
pub struct Violation {
    pub invariant: Invariant,
    pub message: String,
    /// The seed, the simulated time and the state of each host.
    pub context: String,
}

impl Violation {
    pub(crate) fn new(invariant: Invariant, message: String) -> Self {
        Self { invariant, message, context: String::new() }
    }
}

impl fmt::Debug for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Returns a violation of the named invariant unless the condition holds.
macro_rules! require {
    ($condition:expr, $invariant:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Violation::new($crate::Invariant::$invariant, format!($($message)+)));
        }
    };
}
pub(crate) use require;

pub(crate) struct Checkers {
    pub history: agreement::History,
    pub barriers: barriers::BarrierChecker,
    pub delivery: delivery::DeliveryChecker,
    pub accountability: accountability::AccountabilityChecker,
    pub retention: retention::RetentionChecker,
    signing: signing::SigningChecker,
    /// The manifest digest of each height's snapshot.
    pub snapshot_digests: BTreeMap<u64, Digest>,
    /// The disks that were erased or replaced by a backup, as they were at that moment.
    pub lost_disks: BTreeMap<HostId, Vec<Disk>>,
}

impl Checkers {
    pub fn new(epochs: EpochChain) -> Self {
        Self {
            history: agreement::History::new(epochs),
            barriers: Default::default(),
            delivery: Default::default(),
            accountability: Default::default(),
            retention: Default::default(),
            signing: Default::default(),
            snapshot_digests: BTreeMap::new(),
            lost_disks: BTreeMap::new(),
        }
    }

    pub fn check_output(
        &mut self,
        hosts: &[Host],
        host: HostId,
        time: Instant,
        output: &Output,
    ) -> Result<(), Violation> {
        let disk = &hosts[host].disk;
        match output {
            Output::Append(LogRecord::Final(block)) => {
                durability::check_final_append(host, disk, block)?;
                if self.history.record_block(host, time, block)? {
                    let membership = self.history.get_membership(block)?;
                    self.delivery.record_block(membership, disk, block)?;
                    durability::check_replication(hosts, &self.lost_disks, membership, &self.history.blocks)?;
                }
            }
            Output::Append(LogRecord::Batch(batch)) => self.signing.record_logged_batch(&hosts[host], batch),
            Output::Append(LogRecord::Checkpoint(checkpoint)) => {
                retention::check_replay_height(host, checkpoint, &self.history.blocks)?
            }
            Output::StoreItems(items) => durability::check_stored_items(host, items, &self.history.blocks)?,
            Output::Deliver(delivered) => delivery::check_delivered_block(host, disk, delivered)?,
            Output::Send { frame, .. } => {
                self.signing.check_frame(host, &hosts[host], &self.history.epochs, frame)?
            }
            _ => {}
        }
        self.barriers.check_output(host, output)?;
        self.accountability.check_output(hosts, host, &self.history.epochs, output)
    }
}
