//! Connects the operations to each other and to the node.

use std::sync::Arc;

use stockade_replica::Role;
use stockade_storage::Reader;
use stockade_types::{Digest, SecretKey};
use tokio::sync::watch;

use super::{
    governance::GovernanceCalls,
    log_progress::LogProgress,
    monitoring::{Sampler, Settings, StatusSource, encode_metrics},
    reads::Reads,
    service_calls::ServiceCalls,
    submissions::Submissions,
};
use crate::{
    EventReceiver, NodeConfig, NodeHandle,
    api::limits::{ApiConfig, Quotas, ServeError, TlsContext},
    latency::StageLatencies,
};

/// What the API gets from the rest of the node.
pub struct ApiResources {
    pub listener: std::net::TcpListener,
    /// The current content of the TLS files.
    pub tls: Option<watch::Receiver<Arc<TlsContext>>>,
    pub node: NodeHandle,
    pub events: EventReceiver,
    pub reader: Reader,
    pub latencies: StageLatencies,
    /// The keys with which it signs answers. A follower has none.
    pub keys: Vec<SecretKey>,
}

/// The state that all requests share.
pub struct Api {
    pub config: ApiConfig,
    pub group_id: Digest,
    pub is_follower: bool,
    pub keys: Vec<SecretKey>,
    pub quotas: Arc<Quotas>,
    pub progress: Arc<LogProgress>,
    pub reads: Arc<Reads>,
    pub submissions: Arc<Submissions>,
    pub service: ServiceCalls,
    pub governance: GovernanceCalls,
    pub status: StatusSource,
    pub sampler: Sampler,
    latencies: StageLatencies,
}

impl Api {
    pub fn start(config: NodeConfig, resources: &ApiResources) -> Result<Self, ServeError> {
        let ApiResources { tls, node, reader, latencies, .. } = resources;
        let (settings, config) = (Settings::from_config(&config), config.api);
        let ApiConfig { submit_timeout_ms, client_max_in_flight_bytes, .. } = config;
        let quotas = Arc::new(Quotas::new(&config));
        let progress = Arc::new(LogProgress::new(node.clone(), reader, submit_timeout_ms));
        let reads =
            Arc::new(Reads::start(reader.clone(), progress.clone()).map_err(ServeError::ReadThreads)?);
        let submissions = Submissions::new(
            node.clone(),
            reads.clone(),
            quotas.clone(),
            latencies.clone(),
            submit_timeout_ms,
        );
        Ok(Self {
            config,
            group_id: submissions.get_group_id(),
            is_follower: node.get_node_status().status.role == Role::Follower,
            keys: resources.keys.clone(),
            submissions: Arc::new(submissions),
            service: ServiceCalls {
                progress: progress.clone(),
                reads: reads.clone(),
                client_max_in_flight_bytes,
            },
            governance: GovernanceCalls { node: node.clone(), reads: reads.clone(), submit_timeout_ms },
            status: StatusSource {
                settings,
                tls: tls.clone(),
                progress: progress.clone(),
                reader: reader.clone(),
                quotas: quotas.clone(),
                events: Default::default(),
            },
            sampler: Sampler::default(),
            latencies: latencies.clone(),
            quotas,
            progress,
            reads,
        })
    }

    /// Runs until the event loop stops.
    pub async fn handle_events(&self, events: EventReceiver) {
        tokio::select! {
            () = self.submissions.handle_events(events) => {}
            never = self.sampler.record_samples(&self.status, &self.submissions, &self.latencies) => match never {},
        }
    }

    pub fn encode_metrics(&self) -> String {
        encode_metrics(&self.status, &self.sampler, &self.latencies)
    }
}
