//! The memory that a replica can be made to hold: the sum of every queue's and table's bound.
//!
//! Rationale: no allocation is refused at run time, because each is already limited by a quota. `max_memory_bytes`
//! is therefore enforced once, against this sum. Kernel socket buffers and the page cache are not included.

use serde::Serialize;
use stockade_consensus::PEAK_DEDUPLICATION_ENTRY_BYTES;
use stockade_replica::get_max_data_path_bytes;
use stockade_results::get_max_proof_memory_bytes;
use stockade_storage::BACK_PRESSURE_BYTES;
use stockade_transport::MemoryBound;
use stockade_types::{Membership, Parameters, Thresholds};

use crate::{ApiConfig, ConfigError, NodeConfig, handle::MAX_QUEUED_SUBMISSION_BYTES};

/// Code, stacks, storage indexes, votes and proposals.
const BASE_BYTES: u64 = 64 << 20;
/// Headers and batches that are buffered during catch-up.
const CATCH_UP_BYTES: u64 = 32 << 20;
/// The results of one block, the responses to the other calls, and the queued queries of a service.
const SERVICE_BYTES: u64 = 56 << 20;
/// Further API connections, up to `api.max_connections`, get only memory that nothing else needs.
const MIN_CONNECTIONS: usize = 256;
/// A slot holds an accepted artifact, one in validation, and one that a subscriber has not read.
const ARTIFACT_COPY_COUNT: u64 = 3;

/// Returns the size of the events for the API beyond which the event loop waits. It is about a quarter of a second of
/// the smallest messages at the capacity.
pub(crate) fn get_max_event_bytes(parameters: &Parameters) -> usize {
    (parameters.capacity_bytes_per_s / 8).clamp(4 << 20, 32 << 20) as usize
}

/// Worst-case memory by component, with `f` hostile members and hostile clients.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MemoryBudget {
    pub base_bytes: u64,
    /// The lanes at the leader, each member's symbols, and the bodies of recent blocks.
    pub lane_bytes: u64,
    /// The table, and its copies while a snapshot is restored.
    pub deduplication_bytes: u64,
    pub transport_bytes: u64,
    /// Submissions, delivered blocks, storage writes, catch-up, service calls, and the proofs and the fetch of results.
    pub queue_bytes: u64,
    pub api_bytes: u64,
    /// `api.max_connections`, or as many as `max_memory_bytes` has space for.
    pub max_connections: usize,
    /// The limit that all links share, if `max_memory_bytes` has no space for a full send queue on each.
    #[serde(skip)]
    pub(crate) total_queue_bytes: Option<usize>,
}

impl MemoryBudget {
    /// Does not know of a service that a program embeds. The start of that program counts it.
    pub fn from_config(config: &NodeConfig, membership: &Membership) -> Self {
        Self::from_parts(config, membership, config.service.socket_path.is_some())
    }

    pub(crate) fn from_parts(config: &NodeConfig, membership: &Membership, has_service: bool) -> Self {
        let Thresholds { member_count, max_faulty, .. } = membership.thresholds;
        let parameters = &membership.epoch.parameters;
        let limits = config.to_transport_limits(parameters, member_count);
        let receive_bytes = MemoryBound::get_group_receive_bytes(&limits, member_count, max_faulty);
        let queue_bytes =
            MAX_QUEUED_SUBMISSION_BYTES + 2 * get_max_event_bytes(parameters) + BACK_PRESSURE_BYTES;
        let service_bytes = SERVICE_BYTES + get_max_proof_memory_bytes(member_count);
        let api = ApiConfig {
            max_connections: config.api.max_connections.min(MIN_CONNECTIONS),
            ..config.api.clone()
        };
        let mut budget = Self {
            base_bytes: BASE_BYTES,
            lane_bytes: get_max_data_path_bytes(membership),
            deduplication_bytes: parameters.max_live_messages * PEAK_DEDUPLICATION_ENTRY_BYTES,
            transport_bytes: receive_bytes as u64,
            queue_bytes: queue_bytes as u64 + CATCH_UP_BYTES + u64::from(has_service) * service_bytes,
            api_bytes: api.get_memory_bound_bytes(),
            max_connections: api.max_connections,
            total_queue_bytes: None,
        };
        // A correct member on a slow link fills its queue as a hostile one does. A shared limit must leave one full
        // queue to the correct members.
        let link_bytes = MemoryBound::from_limits(&limits).send_bytes_per_peer as u64;
        let link_count = member_count as u64 - 1;
        let reserve_bytes = link_count * MemoryBound::RESERVE_BYTES_PER_PEER as u64;
        let spare_bytes = config.max_memory_bytes.saturating_sub(budget.get_total_bytes());
        let send_bytes = spare_bytes
            .max((max_faulty as u64 + 1) * link_bytes + reserve_bytes)
            .min(link_count * link_bytes);
        budget.transport_bytes += send_bytes;
        budget.total_queue_bytes =
            (send_bytes < link_count * link_bytes).then(|| (send_bytes - reserve_bytes) as usize);
        let spare_count =
            config.max_memory_bytes.saturating_sub(budget.get_total_bytes()) / api.get_connection_bytes();
        let missing_count = (config.api.max_connections - api.max_connections) as u64;
        // A limit that was chosen for fewer connections may have been meant for a service's artifacts, so they keep half.
        let extra_count = if missing_count <= spare_count { missing_count } else { spare_count / 2 };
        budget.max_connections += extra_count as usize;
        budget.api_bytes += extra_count * api.get_connection_bytes();
        budget
    }

    /// Returns the size of each member's artifacts for which `max_memory_bytes` has space beside the budget.
    pub(crate) fn get_spare_artifact_bytes(config: &NodeConfig, membership: &Membership) -> u64 {
        let budget_bytes = Self::from_parts(config, membership, true).get_total_bytes();
        config.max_memory_bytes.saturating_sub(budget_bytes)
            / ARTIFACT_COPY_COUNT
            / membership.members.len() as u64
    }

    pub fn get_total_bytes(&self) -> u64 {
        let Self {
            base_bytes, lane_bytes, deduplication_bytes, transport_bytes, queue_bytes, api_bytes, ..
        } = self;
        base_bytes + lane_bytes + deduplication_bytes + transport_bytes + queue_bytes + api_bytes
    }

    pub fn check_limit(&self, max_memory_bytes: u64) -> Result<(), ConfigError> {
        let required_bytes = self.get_total_bytes();
        (required_bytes <= max_memory_bytes)
            .then_some(())
            .ok_or(ConfigError::MemoryLimitTooLow { max_memory_bytes, required_bytes })
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::{MAX_MEMBERS, ReplicaId, testing::TestGroup};

    use super::*;

    #[test]
    fn transport_budget_covers_the_send_queues_of_all_links() {
        let membership = TestGroup::with_parameters(40, Parameters::for_new_group()).membership;
        let address = "127.0.0.1:1".parse().unwrap();
        let config = NodeConfig::new(membership.group_id, ReplicaId::from_index(0), address, address);
        let limits = config.to_transport_limits(&membership.epoch.parameters, 40);
        let expected_bytes = MemoryBound::get_group_receive_bytes(&limits, 40, 13)
            + 39 * MemoryBound::from_limits(&limits).send_bytes_per_peer;
        let transport_bytes = MemoryBudget::from_config(&config, &membership).transport_bytes;
        assert!(
            transport_bytes >= expected_bytes as u64,
            "transport_bytes {transport_bytes} omits the frames to correct members, with which it is {expected_bytes}"
        );
    }

    /// This sum exceeds the target of 768 MiB, so it has no margin for growth.
    #[test]
    fn default_configuration_of_40_members_declares_1640_mib() {
        let membership = TestGroup::with_parameters(40, Parameters::for_new_group()).membership;
        let address = "127.0.0.1:1".parse().unwrap();
        let config = NodeConfig::new(membership.group_id, ReplicaId::from_index(0), address, address);
        let budget = MemoryBudget::from_config(&config, &membership);
        assert_eq!(budget.get_total_bytes(), 1_719_184_334, "{budget:?}");
    }

    #[test]
    fn service_budget_covers_the_queued_result_responses_of_hostile_members() {
        let membership = TestGroup::with_parameters(100, Parameters::for_new_group()).membership;
        let address = "127.0.0.1:1".parse().unwrap();
        let config = NodeConfig::new(membership.group_id, ReplicaId::from_index(0), address, address);
        let get_queue_bytes =
            |has_service| MemoryBudget::from_parts(&config, &membership, has_service).queue_bytes;
        // Each of six jobs can await a response of each member.
        let response_bytes = 6 * 33 * stockade_results::MAX_RESPONSE_BYTES as u64;
        assert!(get_queue_bytes(true) - get_queue_bytes(false) > SERVICE_BYTES + response_bytes);
    }

    #[test]
    fn tight_limit_lowers_max_connections() {
        let membership = TestGroup::with_parameters(40, Parameters::for_new_group()).membership;
        let address = "127.0.0.1:1".parse().unwrap();
        let mut config = NodeConfig::new(membership.group_id, ReplicaId::from_index(0), address, address);
        config.max_memory_bytes = 1_107_982_650;
        let budget = MemoryBudget::from_config(&config, &membership);
        budget.check_limit(config.max_memory_bytes).unwrap();
        assert!(
            (MIN_CONNECTIONS..config.api.max_connections).contains(&budget.max_connections),
            "{budget:?}"
        );
    }

    #[test]
    fn links_share_a_limit_if_max_memory_bytes_has_no_space_for_all_send_queues() {
        let parameters = Parameters { lane_window_bytes: 64 << 20, ..Parameters::for_new_group() };
        let membership = TestGroup::with_parameters(40, parameters).membership;
        let address = "127.0.0.1:1".parse().unwrap();
        let config = NodeConfig::new(membership.group_id, ReplicaId::from_index(0), address, address);
        let budget = MemoryBudget::from_config(&config, &membership);
        assert_eq!(budget.get_total_bytes(), config.max_memory_bytes);
        let limits = config.to_transport_limits(&membership.epoch.parameters, 40);
        let total_queue_bytes = budget.total_queue_bytes.unwrap();
        assert!(total_queue_bytes >= 14 * MemoryBound::from_limits(&limits).send_bytes_per_peer);
        let receive_bytes = MemoryBound::get_group_receive_bytes(&limits, 40, 13);
        let expected_bytes = receive_bytes + total_queue_bytes + 39 * MemoryBound::RESERVE_BYTES_PER_PEER;
        assert_eq!(budget.transport_bytes, expected_bytes as u64);
    }

    #[test]
    fn default_limit_admits_the_largest_group_with_a_service() {
        let membership = TestGroup::with_parameters(MAX_MEMBERS, Parameters::for_new_group()).membership;
        let address = "127.0.0.1:1".parse().unwrap();
        let config = NodeConfig::new(membership.group_id, ReplicaId::from_index(0), address, address);
        MemoryBudget::from_parts(&config, &membership, true).check_limit(config.max_memory_bytes).unwrap();
    }
}
