//! The parameters of an epoch, and their encoding.
//!
//! Invariant: parameters whose extended values are the defaults have the binary, TOML and JSON forms of format version 1.

use std::io;

use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};

use crate::{EXTENDED_EPOCH_VERSION, EpochError, FORMAT_VERSION, LaneId};

/// Window of a bulk lane: the largest message and some smaller ones.
pub const BULK_WINDOW_BYTES: u64 = 2304 << 10;

/// The version of a service that states none, and the one with which a group starts.
pub const INITIAL_SERVICE_VERSION: u64 = 1;
const DEFAULT_PROVISIONED_BYTES_PER_S: u64 = 4_500_000;

/// Limits on which all members must agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// Minimum time between blocks. A lower value reduces latency and increases CPU use.
    pub block_interval_ms: u64,
    /// Charged bytes that the group orders per second, divided max-min fairly among lanes.
    pub capacity_bytes_per_s: u64,
    /// Unordered charged bytes that a main lane may hold; beyond it the entry replica replies busy.
    pub lane_window_bytes: u64,
    /// A message whose expiry is further than this after its block's timestamp is not delivered.
    pub max_lifetime_ms: u64,
    /// Upper bound on delivered, unexpired messages, which is the size of the deduplication table.
    pub max_live_messages: u64,
    /// Charged bytes per second that the group orders without earlier load, up to `capacity_bytes_per_s`.
    #[serde(skip_serializing_if = "is_equal::<DEFAULT_PROVISIONED_BYTES_PER_S>")]
    pub provisioned_bytes_per_s: u64,
    /// The version of the rules under which services apply the epoch's blocks.
    #[serde(skip_serializing_if = "is_equal::<INITIAL_SERVICE_VERSION>")]
    pub service_version: u64,
}

fn is_equal<const EXPECTED: u64>(value: &u64) -> bool {
    *value == EXPECTED
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            block_interval_ms: 40,
            capacity_bytes_per_s: 32_000_000,
            provisioned_bytes_per_s: DEFAULT_PROVISIONED_BYTES_PER_S,
            service_version: INITIAL_SERVICE_VERSION,
            lane_window_bytes: 2 << 20,
            max_lifetime_ms: 180_000,
            max_live_messages: 2_000_000,
        }
    }
}

impl Parameters {
    /// Returns the values of a new group. [`Self::default`] is fixed, because it completes the group files that omit a key.
    pub fn for_new_group() -> Self {
        Self { lane_window_bytes: 4 << 20, ..Self::default() }
    }

    /// Returns the bound on the unordered charged bytes of `lane`.
    pub fn get_window_bytes(&self, lane: LaneId) -> u64 {
        if lane.is_bulk() { BULK_WINDOW_BYTES } else { self.lane_window_bytes }
    }

    /// Returns what remains of `backlog_bytes` after `elapsed_ms` at the group's capacity.
    pub fn drain_backlog(&self, backlog_bytes: u64, elapsed_ms: u64) -> u64 {
        backlog_bytes.saturating_sub(self.capacity_bytes_per_s.saturating_mul(elapsed_ms) / 1_000)
    }

    /// Returns the size of the largest frame that a correct member sends: a window of batches and its framing.
    pub fn get_max_frame_bytes(&self) -> usize {
        self.lane_window_bytes.max(BULK_WINDOW_BYTES) as usize + (768 << 10)
    }

    /// Returns whether a parameter that format versions 1 and 2 lack differs from its default.
    pub fn is_extended(&self) -> bool {
        self.get_extended_values() != Self::default().get_extended_values()
    }

    /// Returns the lowest `format_version` of an epoch with these parameters.
    pub fn get_min_epoch_version(&self) -> u16 {
        if self.is_extended() { EXTENDED_EPOCH_VERSION } else { FORMAT_VERSION }
    }

    /// Returns the name and value of every parameter, including those that TOML and JSON omit.
    pub fn list_values(&self) -> [(&'static str, u64); 7] {
        self.list_ranges().map(|(name, value, ..)| (name, value))
    }

    pub(crate) fn get_base_values(&self) -> [u64; 5] {
        let values = self.list_values();
        std::array::from_fn(|index| values[index].1)
    }

    pub(crate) fn get_extended_values(&self) -> [u64; 2] {
        [self.provisioned_bytes_per_s, self.service_version]
    }

    /// Completes `base_values` with the extended values of `reader` if `is_extended`, and otherwise with the defaults.
    pub(crate) fn read_values(
        base_values: [u64; 5],
        is_extended: bool,
        reader: &mut impl io::Read,
    ) -> io::Result<Self> {
        let [block_interval_ms, capacity_bytes_per_s, lane_window_bytes, max_lifetime_ms, max_live_messages] =
            base_values;
        let [provisioned_bytes_per_s, service_version] = match is_extended {
            true => BorshDeserialize::deserialize_reader(reader)?,
            false => Self::default().get_extended_values(),
        };
        Ok(Self {
            block_interval_ms,
            capacity_bytes_per_s,
            lane_window_bytes,
            max_lifetime_ms,
            max_live_messages,
            provisioned_bytes_per_s,
            service_version,
        })
    }

    /// Returns the name, value, minimum and maximum of every parameter, in encoding order.
    fn list_ranges(&self) -> [(&'static str, u64, u64, u64); 7] {
        [
            ("block_interval_ms", self.block_interval_ms, 5, 1_000),
            ("capacity_bytes_per_s", self.capacity_bytes_per_s, 100_000, 10_000_000_000),
            ("lane_window_bytes", self.lane_window_bytes, 512 << 10, 64 << 20),
            ("max_lifetime_ms", self.max_lifetime_ms, 10_000, 3_600_000),
            ("max_live_messages", self.max_live_messages, 1_000, 1_000_000_000),
            ("provisioned_bytes_per_s", self.provisioned_bytes_per_s, 100_000, 10_000_000_000),
            ("service_version", self.service_version, INITIAL_SERVICE_VERSION, u32::MAX.into()),
        ]
    }

    pub(crate) fn validate(&self) -> Result<(), EpochError> {
        let mut ranges = self.list_ranges().into_iter();
        match ranges.find(|(_, value, minimum, maximum)| !(minimum..=maximum).contains(&value)) {
            Some((name, value, minimum, maximum)) => {
                Err(EpochError::OutOfRange { name, value, minimum, maximum })
            }
            None => Ok(()),
        }
    }
}
