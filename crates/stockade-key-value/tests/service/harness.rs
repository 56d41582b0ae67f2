//! The files and the API of a local group, and replicas that run on threads of the test.

use std::{
    net::SocketAddr,
    ops::Deref,
    path::PathBuf,
    sync::Arc,
    thread::{self, JoinHandle},
};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde_json::{Value, json};
use stockade_accountability::Governance;
use stockade_node::{
    Application, LocalGroup, LocalReplicaSpec, NodeConfig, NodeError, ServiceHandle, run_wrapped_service,
};
use stockade_replica::{
    Admission, Input, Output, Precedence, Protocol, RecordRejection, Replica, ReplicaStatus,
};
pub use stockade_test_support::wait_until;
use stockade_test_support::{Launcher, RESERVED_PORT_COUNT};
use stockade_types::{Message, Now, Parameters, ReplicaId, SecretKey};

/// Retries while the replica is starting, busy or unavailable, and returns the first other reply.
#[track_caller]
pub fn retry_until_answered(send_request: impl Fn() -> (u16, Value)) -> (u16, Value) {
    let mut reply = (0, Value::Null);
    wait_until("the replica answers", || {
        reply = send_request();
        ![0, 429, 503, 504].contains(&reply.0)
    });
    reply
}

pub fn create_request(payload: &str, lifetime_ms: u64) -> Value {
    let expires_at_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + lifetime_ms;
    json!({"payload": BASE64_STANDARD.encode(payload), "nonce": "", "expires_at_ms": expires_at_ms})
}

#[track_caller]
pub fn decode_result(reply: &Value) -> String {
    let text = reply["result"].as_str().unwrap_or_else(|| panic!("{reply}"));
    String::from_utf8(BASE64_STANDARD.decode(text).unwrap()).unwrap()
}

pub struct Group {
    pub config_paths: Vec<PathBuf>,
    pub configs: Vec<NodeConfig>,
    /// If false, the replicas get no [`Input::CpuWait`], so other programs do not lengthen the block interval.
    pub is_pace_enabled: bool,
    launcher: Launcher,
}

impl Deref for Group {
    type Target = Launcher;

    fn deref(&self) -> &Launcher {
        &self.launcher
    }
}

impl Group {
    pub fn create(replica_count: usize, configure: impl Fn(&mut NodeConfig)) -> Self {
        assert!(
            replica_count <= RESERVED_PORT_COUNT.into(),
            "replica_count {replica_count} exceeds the reserved ports"
        );
        // Filling a disk takes hundreds of consecutive syncs, which exceed the timeout if other programs slow the disk.
        let launcher = Launcher::new_in_memory(env!("CARGO_TARGET_TMPDIR"));
        let replicas = (0..replica_count).map(|index| {
            let key = SecretKey::from_seed([index as u8; 32]);
            let address = SocketAddr::from(([127, 0, 0, 1], launcher.base_port + index as u16));
            LocalReplicaSpec {
                key,
                peer_listen_address: address,
                peer_address: address.to_string(),
                api_address: address,
            }
        });
        let parameters = Parameters { block_interval_ms: 5, ..Parameters::default() };
        let leader_order = (0..replica_count).map(ReplicaId::from_index).collect();
        let mut group = LocalGroup::new("test".into(), parameters, leader_order, replicas.collect()).unwrap();
        group.configs.iter_mut().for_each(configure);
        let config_paths = group.write_to(launcher.get_path()).unwrap();
        let configs = config_paths.iter().map(|path| NodeConfig::read_from(path).unwrap()).collect();
        Self { config_paths, configs, is_pace_enabled: true, launcher }
    }

    pub fn get_status(&self, replica: usize) -> Value {
        self.get(replica, "/v1/status").1
    }

    pub fn post_query(&self, replica: usize, query: &str, min_height: u64) -> (u16, Value) {
        let body = json!({"query": BASE64_STANDARD.encode(query), "min_height": min_height});
        self.post(replica, "/v1/queries", &body)
    }

    #[track_caller]
    pub fn query_until_answered(&self, replica: usize, query: &str, min_height: u64) -> (u16, Value) {
        retry_until_answered(|| self.post_query(replica, query, min_height))
    }

    #[track_caller]
    pub fn wait_for_result(&self, replica: usize, index: &Value) -> String {
        decode_result(&retry_until_answered(|| self.get(replica, &format!("/v1/results/{index}"))).1)
    }

    #[track_caller]
    pub fn post_until_answered(&self, replica: usize, request: &Value) -> (u16, Value) {
        retry_until_answered(|| self.post_message(replica, request))
    }

    /// The lifetime is short, since blocks are not pruned while their messages are live.
    #[track_caller]
    pub fn save_message(&self, replica: usize, payload: &str) -> Value {
        loop {
            let request = create_request(payload, 1_500);
            let (status, reply) = self.post_until_answered(replica, &request);
            // A replica that has pruned part of the lifetime cannot call the message expired.
            if !matches!(reply["error"]["code"].as_str(), Some("expired" | "pruned")) {
                assert_eq!(status, 200, "{reply}");
                return reply;
            }
            let status = self.get_status(replica);
            assert!(
                status["block_timestamp_ms"].as_u64() > request["expires_at_ms"].as_u64(),
                "a live message got {reply}"
            );
        }
    }

    /// Saves small messages until every one of `replicas` has pruned the message at `index`.
    pub fn write_until_pruned(&self, replicas: std::ops::Range<usize>, index: u64) {
        wait_until("the replicas have pruned", || {
            let saved = self.save_message(replicas.start, &format!("set filler {}", "x".repeat(10_000)));
            saved["index"].as_u64() > Some(index)
                && replicas
                    .clone()
                    .all(|replica| self.get_status(replica)["first_index"].as_u64() > Some(index))
        });
    }

    pub fn start_node(&self, replica: usize, application: Arc<dyn Application>) -> Node {
        self.start_filtered_node(replica, application, Some)
    }

    /// `filter_output` can drop or replace each output of the replica.
    pub fn start_filtered_node(
        &self,
        replica: usize,
        application: Arc<dyn Application>,
        filter_output: impl FnMut(Output) -> Option<Output> + Send + 'static,
    ) -> Node {
        let (config, handle) = (self.configs[replica].clone(), ServiceHandle::default());
        let (service, is_pace_enabled) = (Some((application, handle.clone())), self.is_pace_enabled);
        let run = move || {
            let mut filter_output = Some(filter_output);
            run_wrapped_service(&config, service, |replica, _| FilteredReplica {
                replica,
                is_pace_enabled,
                filter_output: filter_output.take().expect("the replica starts once"),
            })
        };
        Node { handle, thread: Some(thread::spawn(run)) }
    }
}

pub fn enable_retention(config: &mut NodeConfig) {
    config.snapshots.interval_blocks = Some(32);
    config.snapshots.retention_s = Some(0);
    config.snapshots.segment_bytes = Some(1 << 20);
}

pub struct Node {
    pub handle: ServiceHandle,
    pub thread: Option<JoinHandle<Result<(), NodeError>>>,
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.stop_node();
        let result = self.thread.take().unwrap().join();
        if !matches!(result, Ok(Ok(()))) {
            // A test that waits for this node has only a timeout to report.
            eprintln!("a node has failed: {result:?}");
            assert!(thread::panicking(), "{result:?}");
        }
    }
}

struct FilteredReplica<F> {
    replica: Replica,
    is_pace_enabled: bool,
    filter_output: F,
}

impl<F: FnMut(Output) -> Option<Output>> Protocol for FilteredReplica<F> {
    fn handle_input(&mut self, now: Now, input: Input) {
        if self.is_pace_enabled || !matches!(input, Input::CpuWait(_)) {
            self.replica.handle_input(now, input);
        }
    }

    fn submit_message(&mut self, now: Now, message: Message, precedence: Precedence) -> Admission {
        self.replica.submit_message(now, message, precedence)
    }

    fn find_refusal(&self, now: Now, message: &Message) -> Option<Admission> {
        self.replica.find_refusal(now, message)
    }

    fn count_service_allowance(&self, precedence: Precedence) -> usize {
        self.replica.count_service_allowance(precedence)
    }

    fn submit_record(&mut self, now: Now, record: Bytes) -> Result<(), RecordRejection> {
        self.replica.submit_record(now, record)
    }

    fn make_progress(&mut self, now: Now) {
        self.replica.make_progress(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        std::iter::from_fn(|| self.replica.poll_output()).find_map(&mut self.filter_output)
    }

    fn get_deadline(&self) -> stockade_types::Instant {
        self.replica.get_deadline()
    }

    fn get_governance(&self) -> &Arc<Governance> {
        self.replica.get_governance()
    }

    fn get_status(&self, now: Now) -> ReplicaStatus {
        self.replica.get_status(now)
    }
}
