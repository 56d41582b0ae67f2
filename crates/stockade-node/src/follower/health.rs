//! Decides whether a follower serves the current log, and if not, why.

use stockade_replica::UnreadyCause;
use stockade_types::READ_LEASE_DURATION;

use crate::{Cause, NodeStatus, health::FollowerStatus};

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
        gap.into_iter().chain(damage).chain(results).collect()
    }

    pub fn find_cause(&self, node_status: &NodeStatus) -> Option<(Cause, String)> {
        let status = &node_status.status;
        let describe_error =
            |error: &Option<String>| error.as_ref().map(|error| format!("; {error}")).unwrap_or_default();
        let (height, group_height, upstream_error) =
            (status.height, status.group_height, describe_error(&self.upstream_error));
        Some(if node_status.is_space_low {
            (
                Cause::DiskFull,
                "the disk or max_disk_bytes is down to its reserve, so the follower stores no block".into(),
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
                format!(
                    "the follower is behind, at height {height} of at least {group_height}{upstream_error}"
                ),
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
