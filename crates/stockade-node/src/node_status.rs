//! The state that the event loop publishes for other threads.
//!
//! Invariant: a status supports a claim about the present only for [`MAX_NODE_STATUS_AGE`] after the protocol last
//! ran, so a replica that was paused, or whose event loop is blocked, is neither ready nor caught up.

use std::{
    borrow::Cow,
    sync::Arc,
    time::{Duration, SystemTime},
};

use nix::time::ClockId;
use stockade_accountability::Governance;
use stockade_replica::ReplicaStatus;
use stockade_transport::PeerStats;
use stockade_types::{EpochChain, ReplicaId};

use crate::{
    ServiceStatus,
    health::Health,
    problem::{Cause, Problem},
};

/// Five times the interval between status updates.
pub(crate) const MAX_NODE_STATUS_AGE: Duration = Duration::from_secs(1);
/// An idle group delivers a block every second. Without one, others may hold a certificate that this replica never sees.
const MAX_DELIVERY_AGE: Duration = Duration::from_millis(2_500);

/// A reading of both clocks. The boot time can stop while a hypervisor pauses the machine, and the wall clock can be set
/// back, so an age is the larger of their differences.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timestamp {
    pub boot_time: Duration,
    pub unix_ms: u64,
}

/// Reads the monotonic clock that also counts while the machine is suspended.
pub(crate) fn get_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::CLOCK_BOOTTIME;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::CLOCK_MONOTONIC;
    clock.now().expect("the kernel supports the clock").into()
}

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Timestamp {
    pub fn now() -> Self {
        Self { boot_time: get_boot_time(), unix_ms: get_unix_ms() }
    }

    fn get_age(self) -> Duration {
        get_boot_time()
            .saturating_sub(self.boot_time)
            .max(Duration::from_millis(get_unix_ms().saturating_sub(self.unix_ms)))
    }
}

/// It is replaced a few times per second, so the newest delivered block may be ahead of it.
#[derive(Clone, Debug)]
pub(crate) struct NodeStatus {
    /// `status.is_ready` covers only the protocol. [`Self::get_health`] has the node's readiness.
    pub status: ReplicaStatus,
    /// When the protocol last ran its timers.
    pub observed_at: Timestamp,
    /// When `status.height` last rose.
    pub delivered_at: Timestamp,
    /// `status.read_lease_expiry`, as a boot time.
    pub read_lease_expiry: Duration,
    pub health: Health,
    /// The epochs of the delivered log. Replaced before the delivery of each closing block.
    pub epochs: EpochChain,
    /// Sanctions and tallies at the delivered height.
    pub governance: Arc<Governance>,
    /// Transport counters of each peer.
    pub links: Vec<(ReplicaId, PeerStats)>,
    pub is_space_low: bool,
    pub damaged_block_count: usize,
    pub service: ServiceStatus,
}

impl NodeStatus {
    /// Returns the status of a replica whose event loop has not started.
    pub fn new(status: ReplicaStatus, epochs: EpochChain, governance: Arc<Governance>) -> Self {
        let observed_at = Timestamp::now();
        let message = "the replica is starting".into();
        let problem = Problem { cause: Cause::CatchingUp, message, since_unix_ms: observed_at.unix_ms };
        Self {
            status,
            observed_at,
            delivered_at: observed_at,
            read_lease_expiry: Duration::ZERO,
            health: Health::from_problem(problem, Vec::new()),
            epochs,
            governance,
            links: Vec::new(),
            is_space_low: false,
            damaged_block_count: 0,
            service: ServiceStatus::default(),
        }
    }

    pub fn is_fresh(&self) -> bool {
        self.observed_at.get_age() <= MAX_NODE_STATUS_AGE
    }

    pub fn get_health(&self) -> Cow<'_, Health> {
        // The event loop suspends the protocol while it waits for the disk.
        if self.is_fresh() || matches!(self.health.get_cause(), Some(Cause::DiskFull | Cause::SyncStalled)) {
            return Cow::Borrowed(&self.health);
        }
        let age_s = self.observed_at.get_age().as_secs();
        let message =
            format!("the replica has not processed input for {age_s} s: it was paused or is overloaded");
        let problem =
            Problem { cause: Cause::Unresponsive, message, since_unix_ms: self.observed_at.unix_ms };
        let Health { problem, verdict, .. } = Health::from_problem(problem, Vec::new());
        // The event loop's wait for a core may be the cause.
        let later_load = self.health.load_reading.as_ref().and_then(|reading| reading.measure_later_load());
        let event_loop = later_load.or(self.health.event_loop);
        Cow::Owned(Health { problem, verdict, event_loop, ..self.health.clone() })
    }

    /// Returns the time since the newest block, if an idle group would have delivered another.
    pub fn get_stall_duration(&self) -> Option<Duration> {
        Some(self.delivered_at.get_age()).filter(|age| *age > MAX_DELIVERY_AGE)
    }

    /// Returns whether the replica has recently delivered a block. It may be an old one.
    pub fn is_delivering(&self) -> bool {
        self.is_fresh() && self.delivered_at.get_age() <= MAX_DELIVERY_AGE
    }

    /// Returns the group's height as far as the replica knows, or `None` if it knows that it may be behind. This is
    /// an estimate; a negative answer also needs a read barrier.
    pub fn get_complete_height(&self) -> Option<u64> {
        (self.status.is_ready && self.is_delivering())
            .then(|| self.status.group_height.max(self.status.height))
    }
}
