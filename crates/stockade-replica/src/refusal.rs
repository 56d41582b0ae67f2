//! Why a replica replies busy, and whose messages it refuses first.

/// The limit that a refused message has met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum BusyCause {
    #[error(
        "this replica's lane carries its share of the group's rate; spread the load over more replicas, or raise \
         provisioned_bytes_per_s"
    )]
    LaneRate,
    #[error("the group orders capacity_bytes_per_s, and this replica's lane carries its share of that")]
    GroupCapacity,
    #[error("this replica's unordered messages fill lane_window_bytes")]
    LaneWindow,
    #[error(
        "the large messages that wait at this replica exceed its share of the group's rate, which \
         provisioned_bytes_per_s raises"
    )]
    BulkRate,
    #[error("this replica has used its share of max_live_messages; shorter lifetimes need less of it")]
    DeduplicationTable,
    #[error("a pending epoch lowers max_lifetime_ms below the message's lifetime")]
    PendingLifetime,
    #[error("services have reported this replica, so its lanes are limited; submit to another replica")]
    LaneLimited,
    #[error("this replica's disk space is low")]
    DiskSpace,
    #[error("the disk space of more than a third of the members is low")]
    GroupDiskSpace,
    #[error("this replica's batches become final late; submit to another replica")]
    Late,
    #[error("this replica's earlier batches are not being ordered; submit to another replica")]
    LaneStalled,
    #[error("this replica's disk or event loop is behind")]
    HostQueue,
    #[error(
        "this replica's messages use its share of the services' time, or its service is not current or has not judged \
         the message in time"
    )]
    Service,
}

impl BusyCause {
    /// Returns the name in replies and metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::LaneRate => "lane_rate",
            Self::GroupCapacity => "group_capacity",
            Self::LaneWindow => "lane_window",
            Self::BulkRate => "bulk_rate",
            Self::DeduplicationTable => "deduplication_table",
            Self::PendingLifetime => "pending_lifetime",
            Self::LaneLimited => "lane_limited",
            Self::DiskSpace => "disk_space",
            Self::GroupDiskSpace => "group_disk_space",
            Self::Late => "late",
            Self::LaneStalled => "lane_stalled",
            Self::HostQueue => "host_queue",
            Self::Service => "service",
        }
    }
}

/// How much of each limit a message may use, from 0 to 100. The API gives its heaviest client 0, which is the default,
/// so that client is refused first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Precedence(u8);

impl Precedence {
    pub const MAX: Self = Self(100);

    /// A `percent` above 100 counts as 100.
    pub fn from_percent(percent: u64) -> Self {
        Self(percent.min(Self::MAX.0.into()) as u8)
    }

    /// Returns a value from 0 to 1.
    pub fn to_fraction(self) -> f64 {
        f64::from(self.0) / f64::from(Self::MAX.0)
    }

    /// Returns between one and two times a `limit` that only keeps a queue short.
    pub fn scale_soft_limit(self, limit: u64) -> u64 {
        limit.saturating_add(limit / 100 * u64::from(self.0))
    }

    /// Returns between seven eighths and all of a `limit` that must not be exceeded.
    pub fn scale_hard_limit(self, limit: u64) -> u64 {
        limit - (u128::from(limit) * u128::from(Self::MAX.0 - self.0) / 800) as u64
    }
}
