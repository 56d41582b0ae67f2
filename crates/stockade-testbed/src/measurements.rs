//! What one host measured in one run. A report is a function of the scenario and of these values from all hosts.
//!
//! Size: proportional to the host's replicas times the time bins. Only `--timeline` adds samples of blocks and messages.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stockade_types::{Digest, ReplicaId};

use crate::{adversary::plan::AdversaryResult, histogram::DurationHistogram};

pub const MEASUREMENTS_FORMAT_VERSION: u16 = 6;
/// Resolution of [`ReceiptTimes`].
const SLOT_MS: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum RunKind {
    /// All members are honest.
    Baseline,
    /// The hostile members follow the scenario's strategies.
    Attack,
    /// The hostile members send nothing.
    Control,
}

impl std::fmt::Display for RunKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    Active,
    Demoted,
    Disconnected,
    Removed,
}

impl std::fmt::Display for MemberState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The five promises, and what a scenario asserts beyond them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Durability,
    Performance,
    Resources,
    Accountability,
    Overload,
    Expectation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostMeasurements {
    pub format_version: u16,
    pub scenario_digest: Digest,
    pub host: String,
    pub run: RunKind,
    pub start_unix_ms: u64,
    pub bin_edges_s: Vec<u64>,
    pub machine: MachineMeasurements,
    /// Only the groups that have a member on this host.
    pub groups: BTreeMap<usize, GroupMeasurements>,
}

/// Covers the measured interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineMeasurements {
    pub core_count: usize,
    /// `None` if the kernel does not report pressure.
    pub cpu_pressure_percent: Option<f64>,
    pub steal_percent: f64,
    /// Time in which the cores were not idle, for any process or the kernel.
    pub cpu_busy_percent: f64,
    /// One value per time bin.
    pub bins: Vec<MachineBin>,
    /// Time from when each message was scheduled until the generator submitted it.
    pub generator_lag: DurationHistogram,
    pub emulator: Option<EmulatorMeasurements>,
}

/// Sums over the bin's sampled seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineBin {
    pub second_count: u64,
    pub busy_permille_sum: u64,
    pub pressure_permille_sum: u64,
    pub steal_permille_sum: u64,
    pub user_permille_sum: u64,
    /// In the kernel, including interrupts.
    pub system_permille_sum: u64,
    pub io_wait_permille_sum: u64,
    pub runner_cpu_ms: u64,
    pub hostile_cpu_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EmulatorMeasurements {
    pub lateness: DurationHistogram,
    pub packet_count: u64,
    pub queue_drop_count: u64,
    pub oversized_count: u64,
    pub kernel_drop_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupMeasurements {
    pub member_count: usize,
    /// The scenario's hostile members, also in the baseline run.
    pub hostile: BTreeSet<ReplicaId>,
    pub load: LoadMeasurements,
    /// The members that run on the host. Those that misbehave in this run have no measurements.
    pub replicas: BTreeMap<ReplicaId, Option<ReplicaMeasurements>>,
    /// By index into the scenario's faults.
    pub faults: BTreeMap<usize, ExecutedFault>,
    /// The harshest state that an honest replica ever reported for each member.
    pub states: BTreeMap<ReplicaId, MemberState>,
    /// The second in which each member was first reported as not active.
    pub sanction_seconds: BTreeMap<ReplicaId, u64>,
    /// The first report of each view during the load, in ascending order of (epoch, view).
    pub leaders: Vec<ObservedLeader>,
    /// Each (epoch, view) that an honest replica reported. View changes skip numbers.
    pub views: BTreeSet<(u64, u64)>,
    /// From the publication of an artifact at an honest member to its arrival at another.
    pub artifact_latency: DurationHistogram,
    /// From a receipt to its proven result.
    pub result_latency: DurationHistogram,
    pub adversaries: Vec<AdversaryResult>,
    /// Violations that the host could establish by itself.
    pub violations: Vec<(Promise, String)>,
    pub invalid_causes: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObservedLeader {
    pub epoch: u64,
    pub view: u64,
    pub second: u64,
    pub leader: ReplicaId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadMeasurements {
    /// One value per time bin for each entry replica.
    pub entries: BTreeMap<ReplicaId, Vec<LoadBin>>,
    pub receipt_times: ReceiptTimes,
    /// One more than the greatest index of a receipt.
    pub end_index: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadBin {
    /// Of the messages that were scheduled in the bin, for clients that are near every replica.
    pub latency: DurationHistogram,
    /// The same for clients that are located at the entry replica, and so pay the round trip to any other.
    pub located_latency: DurationHistogram,
    /// Time until the outcome, of those messages that ended as busy.
    pub busy_latency: DurationHistogram,
    /// Busy replies to those messages.
    pub busy_count: u64,
    /// Those messages that ended with neither a receipt nor an explicit refusal.
    pub unanswered_count: u64,
    /// Those messages whose first receipt came from another replica, after a duplicate, a hedge or a failover.
    pub redirected_count: u64,
    /// Receipts that were verified during the bin, whenever their messages were scheduled.
    pub saved_count: u64,
}

/// A bit set of the time slots in which a receipt showed that the group made progress.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReceiptTimes(#[serde(with = "hex")] Vec<u8>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaMeasurements {
    /// One value per time bin.
    pub bins: Vec<ResourceBin>,
    /// The kernel's high-water mark over all of the replica's processes, start-up and catch-up included.
    pub peak_rss_bytes: u64,
    pub peer_bytes_per_s_limit: u64,
    pub disk_bytes: u64,
    pub log_bytes: u64,
    /// The length of the log, with its pruned part. `None` if the replica was not audited.
    pub audited_message_count: Option<u64>,
    /// For some lengths, the digest of the log's message ids up to that length. Empty if the log is pruned.
    pub history_digests: BTreeMap<u64, Digest>,
    /// In a group that prunes, the digests of the newest equal ranges of indexes, by their first index.
    pub range_digests: BTreeMap<u64, Digest>,
    /// Only with `--timeline`.
    pub samples: Option<ReplicaSamples>,
}

/// All times are in units of 0.1 ms on the host's clock. The samples are tuples, because there are many.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaSamples {
    /// Of each member of the group.
    pub regions: Vec<String>,
    pub blocks: Vec<BlockSample>,
    pub messages: Vec<MessageSample>,
}

/// The height, the leader, the time of the proposal since the start of the load, and from there the times until the
/// prepare, the body, the signed commit vote, the sent commit vote and the delivery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSample(pub u64, pub usize, pub i64, pub [Option<i64>; 5]);

/// The height, the scheduled time since the start of the load, and from there the times until the submission, the
/// seal and the receipt. A message that another replica saved has no seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageSample(pub u64, pub i64, pub i64, pub Option<i64>, pub i64);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceBin {
    pub cpu_ms: u64,
    /// The time over which `cpu_ms` was measured.
    pub running_ms: u64,
    pub rss_bytes: u64,
    /// The most that the replica sent to one peer in one second.
    pub peer_bytes_per_s: u64,
    pub sent_bytes: u64,
    pub sent_packet_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExecutedFault {
    pub kind: String,
    pub start_s: f64,
    /// `None` if the fault was never undone.
    pub end_s: Option<f64>,
    pub replicas: BTreeSet<ReplicaId>,
}

impl LoadBin {
    pub fn record_saved_message(&mut self, latency_us: u64, failover_delay_us: u64) {
        self.latency.record_us(latency_us);
        self.located_latency.record_us(latency_us + failover_delay_us);
    }

    pub fn record_unsaved_message(&mut self) {
        self.latency.record_infinite();
        self.located_latency.record_infinite();
    }

    pub fn get_latency(&self, charges_failover: bool) -> &DurationHistogram {
        if charges_failover { &self.located_latency } else { &self.latency }
    }

    pub fn add_bin(&mut self, other: &Self) {
        self.latency.add_histogram(&other.latency);
        self.located_latency.add_histogram(&other.located_latency);
        self.busy_latency.add_histogram(&other.busy_latency);
        self.busy_count += other.busy_count;
        self.unanswered_count += other.unanswered_count;
        self.redirected_count += other.redirected_count;
        self.saved_count += other.saved_count;
    }
}

impl ResourceBin {
    pub fn add_bin(&mut self, other: &Self) {
        self.cpu_ms += other.cpu_ms;
        self.running_ms += other.running_ms;
        self.rss_bytes = self.rss_bytes.max(other.rss_bytes);
        self.peer_bytes_per_s = self.peer_bytes_per_s.max(other.peer_bytes_per_s);
        self.sent_bytes += other.sent_bytes;
        self.sent_packet_count += other.sent_packet_count;
    }
}

impl ReceiptTimes {
    pub fn record_receipt(&mut self, time_ms: u64) {
        let slot = (time_ms / SLOT_MS) as usize;
        self.0.resize(self.0.len().max(slot / 8 + 1), 0);
        self.0[slot / 8] |= 1 << (slot % 8);
    }

    fn add_times(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(byte, other_byte)| *byte |= other_byte);
    }

    /// Returns the longest time without a receipt between `start_ms` and `end_ms`, rounded up to the resolution.
    pub fn get_longest_gap_ms(&self, start_ms: u64, end_ms: u64) -> u64 {
        let (mut gap_slots, mut longest_gap_slots) = (0, 0);
        for slot in (start_ms / SLOT_MS) as usize..(end_ms / SLOT_MS) as usize {
            gap_slots += 1;
            longest_gap_slots = longest_gap_slots.max(gap_slots);
            if self.0.get(slot / 8).is_some_and(|byte| byte & (1 << (slot % 8)) != 0) {
                gap_slots = 0;
            }
        }
        longest_gap_slots * SLOT_MS
    }
}

impl LoadMeasurements {
    pub fn add_measurements(&mut self, other: &Self) {
        for (&entry, other_bins) in &other.entries {
            let bins =
                self.entries.entry(entry).or_insert_with(|| vec![LoadBin::default(); other_bins.len()]);
            bins.iter_mut().zip(other_bins).for_each(|(bin, other_bin)| bin.add_bin(other_bin));
        }
        self.receipt_times.add_times(&other.receipt_times);
        self.end_index = self.end_index.max(other.end_index);
    }
}

impl GroupMeasurements {
    pub fn record_state(&mut self, replica: ReplicaId, state: MemberState) {
        let harshest_state = self.states.entry(replica).or_insert(state);
        *harshest_state = state.max(*harshest_state);
    }

    pub fn record_sanction_second(&mut self, replica: ReplicaId, second: u64) {
        let first_second = self.sanction_seconds.entry(replica).or_insert(second);
        *first_second = second.min(*first_second);
    }

    pub fn record_leader(&mut self, observed: ObservedLeader) {
        match self
            .leaders
            .binary_search_by_key(&(observed.epoch, observed.view), |known| (known.epoch, known.view))
        {
            Ok(index) => self.leaders[index] = observed.min(self.leaders[index]),
            Err(index) => self.leaders.insert(index, observed),
        }
    }

    /// Adds another host's part of the same group.
    pub fn add_host(&mut self, other: Self) {
        (self.member_count, self.hostile) = (other.member_count, other.hostile);
        self.load.add_measurements(&other.load);
        self.replicas.extend(other.replicas);
        for (index, other_fault) in other.faults {
            let fault = self.faults.entry(index).or_insert_with(|| other_fault.clone());
            fault.start_s = fault.start_s.min(other_fault.start_s);
            fault.end_s = fault.end_s.into_iter().chain(other_fault.end_s).reduce(f64::max);
            fault.replicas.extend(other_fault.replicas);
        }
        other.states.into_iter().for_each(|(replica, state)| self.record_state(replica, state));
        other
            .sanction_seconds
            .into_iter()
            .for_each(|(replica, second)| self.record_sanction_second(replica, second));
        other.leaders.into_iter().for_each(|observed| self.record_leader(observed));
        self.views.extend(other.views);
        self.artifact_latency.add_histogram(&other.artifact_latency);
        self.result_latency.add_histogram(&other.result_latency);
        self.adversaries.extend(other.adversaries);
        self.violations.extend(other.violations);
        self.invalid_causes.extend(other.invalid_causes);
    }

    /// Returns the replicas that were honest in this run.
    pub fn iter_measured_replicas(&self) -> impl Iterator<Item = (ReplicaId, &ReplicaMeasurements)> {
        self.replicas.iter().filter_map(|(&id, replica)| Some((id, replica.as_ref()?)))
    }

    /// Returns the first leader if another member led later in the run.
    pub fn get_replaced_leader(&self) -> Option<ReplicaId> {
        let first = self.leaders.first()?.leader;
        self.leaders.iter().any(|observed| observed.leader != first).then_some(first)
    }

    /// Returns the members that the scenario's operators removed or replaced.
    pub fn get_removed_by_operators(&self) -> BTreeSet<ReplicaId> {
        let faults =
            self.faults.values().filter(|fault| matches!(&*fault.kind, "remove_member" | "replace_member"));
        faults.flat_map(|fault| fault.replicas.iter().copied()).collect()
    }
}

/// Returns the index of the bin that contains `time_s`.
pub fn find_bin(bin_edges_s: &[u64], time_s: u64) -> Option<usize> {
    let index = bin_edges_s.partition_point(|&edge_s| edge_s <= time_s);
    (1..bin_edges_s.len()).contains(&index).then(|| index - 1)
}
