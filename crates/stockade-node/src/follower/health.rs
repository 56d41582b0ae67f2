//! Decides whether a follower serves the current log, and if not, why.

use std::time::Duration;

use stockade_replica::UnreadyCause;
use stockade_types::{Instant, READ_LEASE_DURATION};

use crate::{
    Cause, NodeStatus,
    health::{FollowerStatus, describe_position},
};

/// As long as a member waits for a sync.
const MAX_STORAGE_STALL: Duration = Duration::from_secs(3);

/// Detects a disk that stores none of the delivered blocks.
#[derive(Default)]
pub struct StorageMonitor {
    /// The stored height, and since when a higher block has waited at it.
    wait: Option<(u64, Instant)>,
}

impl StorageMonitor {
    pub fn find_stall(
        &mut self,
        now: Instant,
        delivered_height: u64,
        stored_height: u64,
    ) -> Option<Duration> {
        self.wait.take_if(|(height, _)| *height != stored_height);
        let (_, since) =
            *(stored_height < delivered_height).then(|| self.wait.get_or_insert((stored_height, now)))?;
        Some(now - since).filter(|duration| *duration > MAX_STORAGE_STALL)
    }
}

impl FollowerStatus {
    pub fn list_warnings(&self, node_status: &NodeStatus) -> Vec<String> {
        let gap = (!self.missing_ranges.is_empty()).then(|| {
            format!("the log has a gap at heights {}, which no source has supplied yet", self.missing_ranges)
        });
        let damage = (node_status.damaged_block_count > 0)
            .then(|| format!("{} stored blocks are damaged", node_status.damaged_block_count));
        let indexes = &self.missing_result_ranges;
        let results = (!indexes.is_empty())
            .then(|| format!("the results at indexes {indexes} exist, and no source has supplied them"));
        let member = self
            .upstream
            .as_ref()
            .filter(|source| self.has_configured_upstreams && source.starts_with("member "));
        let fallback = member.zip(self.upstream_error.as_ref()).map(|(member, error)| {
            format!("it copies from {member} instead of a configured upstream (the last failure was {error})")
        });
        gap.into_iter().chain(damage).chain(results).chain(fallback).collect()
    }

    pub fn find_cause(
        &self,
        node_status: &NodeStatus,
        storage_stall: Option<Duration>,
    ) -> Option<(Cause, String)> {
        let status = &node_status.status;
        let describe_error =
            |error: &Option<String>| error.as_ref().map(|error| format!("; {error}")).unwrap_or_default();
        let upstream_error =
            describe_error(&self.upstream_error.clone().filter(|_| self.is_upstream_error_current));
        let height = status.height;
        Some(if node_status.is_space_low {
            (
                Cause::DiskFull,
                "the disk or max_disk_bytes is down to its reserve, so the follower stores no block".into(),
            )
        } else if let Some(duration) = storage_stall {
            (
                Cause::SyncStalled,
                format!("the data directory has stored no block for {} s", duration.as_secs()),
            )
        } else if status.unready_cause == Some(UnreadyCause::NoQuorum) {
            let error = describe_error(&self.confirmation_error);
            (
                Cause::NoQuorum,
                format!("no quorum has confirmed the follower's log within {READ_LEASE_DURATION:?}{error}"),
            )
        } else if status.unready_cause.is_some() {
            (
                Cause::CatchingUp,
                format!("the follower is behind, {}{upstream_error}", describe_position(status)),
            )
        } else if let Some(error) = &node_status.service.service_error {
            (Cause::ServiceUnavailable, error.clone())
        } else {
            node_status.get_stall_duration()?;
            (
                Cause::NoProgress,
                format!("the follower has received no block after height {height}{upstream_error}"),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn storage_stalls_only_if_a_delivered_block_waits_without_progress() {
        let mut monitor = StorageMonitor::default();
        // The time, the delivered and the stored height, and the expected stall.
        for (time_s, delivered_height, stored_height, stall_s) in [
            (0, 5, 5, None),
            (10, 6, 5, None),
            (14, 9, 5, Some(4)),
            (15, 9, 6, None),
            (19, 9, 9, None),
            (30, 9, 9, None),
        ] {
            let stall = monitor.find_stall(Instant(time_s * 1_000_000), delivered_height, stored_height);
            assert_eq!(stall, stall_s.map(Duration::from_secs), "time_s={time_s}");
        }
    }
}
