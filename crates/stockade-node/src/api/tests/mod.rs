//! The API against real storage and a scripted replica.

mod access;
mod connections;
mod denied_keys;
mod evidence;
mod exhaustion;
mod fairness;
mod gaps;
mod http2;
mod lateness;
mod lease;
mod limits;
mod protocols;
mod receipts;
mod subscriptions;

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use serde_json::{Value, json};
use stockade_accountability::Governance;
use stockade_client::{Client, ClientConfig, proto::stockade_client::StockadeClient};
use stockade_replica::{Admission, Precedence, RecordRejection, ReplicaStatus, Role};
use stockade_storage::{StorageConfig, Writer};
use stockade_types::{testing::TestGroup, *};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::watch,
};
use tonic::transport::{Channel, Endpoint};

use super::{ApiConfig, ApiResources, operations::encode_base64, serve_api};
use crate::{
    DriverHandle, NodeConfig, NodeEvent, NodeStatus, Submission, handle::create_handles,
    health_monitor::HealthMonitor, node_status::get_boot_time,
};

const REPLICA: ReplicaId = ReplicaId::from_index(0);
/// Far after every block timestamp that a test does not set itself.
const LATE_EXPIRY_MS: u64 = 1 << 50;

struct MockReplica {
    group: TestGroup,
    driver: DriverHandle,
    writer: Writer,
    tip: LaneTip,
    summary: Option<DeliverySummary>,
    indexes: HashMap<Digest, u64>,
    admitted: Vec<Message>,
    timestamp_ms: u64,
    certified_height: u64,
    /// Replaces the admission of every new message.
    refusal: Option<Admission>,
    /// Whether admitted messages are delivered without a call of `deliver_block`.
    is_delivering: bool,
    /// Whether delivered blocks reach storage.
    is_storing: bool,
    is_ready: bool,
    /// A hard limit on the admitted messages that wait, with its cause.
    limit: Option<(u64, stockade_replica::BusyCause)>,
    /// A paused replica publishes no status.
    is_paused: bool,
    /// Makes the service reject every message for this reason.
    rejection: Option<String>,
    /// Whether read barriers pass, at the certified height.
    is_passing_barriers: bool,
    /// While `false`, submissions stay in their queue.
    is_judging: bool,
    /// The age of the echoes behind each node status's read lease.
    lease_lag: Duration,
    timeliness: stockade_replica::Timeliness,
}

fn create_node_status(group: &TestGroup, is_ready: bool) -> NodeStatus {
    let status = ReplicaStatus {
        key_state: Default::default(),
        is_file_copy: false,
        read_lease_expiry: Default::default(),
        unready_cause: (!is_ready).then_some(stockade_replica::UnreadyCause::CatchingUp),
        view_change_cause: None,
        view_change_code: None,
        timeliness: Default::default(),
        is_deduplication_full: false,
        is_group_space_low: false,
        deduplication_used_percent: 0,
        clock_offset_ms: 0,
        block_interval_ms: 40,
        limit_bytes_per_s: None,
        ordered_bytes: 0,
        replica: REPLICA,
        role: Role::Voter,
        is_ready,
        is_draining: false,
        epoch: 0,
        view: 0,
        leader: REPLICA,
        height: 0,
        certified_height: 0,
        group_height: 0,
        block_timestamp_ms: 0,
        message_count: 0,
        live_message_count: 0,
        has_restored_messages: false,
        unordered_bytes: 0,
        suspicion: None,
        peers: Vec::new(),
    };
    let governance = Arc::new(Governance::new(&group.membership));
    let mut node_status = NodeStatus::new(status, group.epochs.clone(), governance);
    node_status.read_lease_expiry = get_boot_time() + READ_LEASE_DURATION;
    node_status.health = HealthMonitor::default().assess_health(Now::default(), &node_status);
    node_status
}

impl MockReplica {
    fn admit_message(&mut self, message: Message, precedence: Precedence) -> Admission {
        if message.get_expiry_ms() < self.summary.map_or(0, |summary| summary.timestamp_ms) {
            Admission::PastExpiry
        } else if let Some(&index) = self.indexes.get(&message.get_id()) {
            Admission::Duplicate { index }
        } else if let Some(refusal) = self.refusal {
            refusal
        } else if let Some((count, cause)) = self.limit
            && self.admitted.len() as u64 >= precedence.scale_hard_limit(count)
        {
            Admission::Busy { cause, retry_after: Duration::from_millis(100) }
        } else {
            self.admitted.push(message);
            Admission::Admitted
        }
    }

    fn set_ready(&mut self, is_ready: bool) {
        self.is_ready = is_ready;
        let mut node_status = create_node_status(&self.group, is_ready);
        node_status.status.timeliness = self.timeliness;
        node_status.read_lease_expiry -= self.lease_lag;
        self.driver.set_node_status(node_status);
    }

    fn handle_submissions(&mut self) {
        if !self.is_paused {
            self.set_ready(self.is_ready);
        }
        for submission in self.is_judging.then(|| self.driver.take_submissions()).into_iter().flatten() {
            match submission {
                Submission::Messages { token, messages, .. } if let Some(reason) = &self.rejection => {
                    let rejections =
                        (token..).zip(messages).map(|(serial, new)| (serial, new.get_id(), reason.clone()));
                    self.driver.push_event(NodeEvent::Rejections(rejections.collect()));
                }
                Submission::Messages { token, messages, precedence } => {
                    let admissions = messages
                        .into_iter()
                        .map(|new| (new.get_id(), self.admit_message(new, precedence)))
                        .collect();
                    self.driver.push_event(NodeEvent::Admissions { token, admissions });
                }
                Submission::Record { record, reply } => {
                    let _ = reply.send(if record == "valid" {
                        Ok(())
                    } else {
                        Err(RecordRejection("forged".into()))
                    });
                }
            }
        }
        if self.is_delivering && !self.admitted.is_empty() {
            self.deliver_block(true);
        }
        if self.is_passing_barriers
            && !self.is_paused
            && let Some(token) = self.driver.take_barrier_request()
        {
            let height = self.certified_height;
            self.driver.push_event(NodeEvent::ReadBarrier { token, height });
        }
    }

    /// Delivers the admitted messages, each in a batch of its own.
    fn deliver_block(&mut self, is_certified: bool) {
        let (group_id, parent) = (self.group.membership.group_id, self.summary);
        let (mut messages, mut entries, mut batches) = (Vec::new(), Vec::new(), Vec::new());
        for message in std::mem::take(&mut self.admitted) {
            let (id, expires_at_ms, index) =
                (message.get_id(), message.get_expiry_ms(), self.indexes.len() as u64);
            if expires_at_ms < self.timestamp_ms || *self.indexes.entry(id).or_insert(index) != index {
                continue;
            }
            let content = BatchContent::Messages(vec![message.clone()]);
            let batch = Batch::seal(group_id, &self.group.keys[0], 0, self.tip, content);
            self.tip = batch.to_tip();
            self.writer.append(LogRecord::Batch(batch.into()));
            entries.push(DeliveredMessage {
                id,
                expires_at_ms,
                batch_index: batches.len() as u32,
                entry_index: 0,
            });
            batches.push(self.tip);
            messages.push(message);
        }
        let (height, tree) = (
            parent.map_or(1, |parent| parent.height + 1),
            MerkleTree::from_leaves(entries.iter().map(|entry| entry.id).collect()),
        );
        let header = BlockHeader {
            format_version: FORMAT_VERSION,
            group_id,
            epoch: 0,
            view: 0,
            height,
            parent: parent.map_or(group_id, |parent| parent.block),
            timestamp_ms: self.timestamp_ms,
            backlog_bytes: 0,
            cut: batches.last().copied().into_iter().collect(),
            next_epoch: None,
        };
        let summary = DeliverySummary {
            previous: parent.map_or(group_id, |parent| parent.compute_digest()),
            height,
            block: header.compute_digest(),
            timestamp_ms: self.timestamp_ms,
            first_index: parent.map_or(0, |parent| parent.get_end_index()),
            message_count: entries.len() as u32,
            root: tree.get_root(),
        };
        let block_ref = BlockRef { epoch: 0, view: 0, height, digest: summary.block };
        let certificate =
            is_certified.then(|| self.group.create_certificate(block_ref, summary.compute_digest()).into());
        let block = Arc::new(FinalBlock {
            header,
            summary,
            certificate,
            batches,
            messages: entries,
            records: Vec::new(),
            next_epoch: None,
        });
        self.summary = Some(summary);
        if is_certified {
            self.certified_height = height;
        }
        if self.is_storing {
            self.writer.append(LogRecord::Final(block.clone()));
        }
        self.driver.push_event(NodeEvent::Delivered(DeliveredBlock { block, tree }.into()));
    }
}

struct TestServer {
    address: SocketAddr,
    epochs: EpochChain,
    replica: Arc<Mutex<MockReplica>>,
    tls: Option<watch::Sender<Arc<super::TlsContext>>>,
    _directory: tempfile::TempDir,
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll_condition).await.expect("the condition becomes true");
}

/// Returns the first reply with `expected_status`.
async fn call_until_status(server: &TestServer, target: &str, body: &str, expected_status: u16) -> Value {
    for _ in 0..3000 {
        match server.call_json(target, body).await {
            (status, reply) if status == expected_status => return reply,
            _ => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
    panic!("{target} never returned status {expected_status}");
}

fn create_body(payload: &[u8], nonce: u8, expires_at_ms: u64) -> String {
    json!({"payload": encode_base64(payload), "nonce": encode_base64(&[nonce]), "expires_at_ms": expires_at_ms}).to_string()
}

/// Returns the status, the headers and the document of the only response on `stream`.
async fn read_response(mut stream: TcpStream) -> (u16, String, Value) {
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), head.into(), serde_json::from_str(body).unwrap())
}

impl TestServer {
    fn start(config: ApiConfig) -> Self {
        let (group, directory) = (TestGroup::new(4), tempfile::tempdir().unwrap());
        let storage_config = StorageConfig {
            segment_bytes: 1 << 20,
            ..StorageConfig::new(directory.path(), group.membership.group_id, group.keys[0].get_public_key())
        };
        let storage = stockade_storage::open(&storage_config, |_| {}).unwrap();
        let (node, events, driver) = create_handles(create_node_status(&group, true), None, usize::MAX);
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, epochs) = (listener.local_addr().unwrap(), group.epochs.clone());
        let tls = config.tls.as_ref().map(|tls| watch::Sender::new(Arc::new(tls.load_context().unwrap())));
        let resources = ApiResources {
            listener,
            tls: tls.as_ref().map(watch::Sender::subscribe),
            node,
            events,
            reader: storage.reader,
            latencies: Default::default(),
            keys: group.keys.clone(),
        };
        let config =
            NodeConfig { api: config, ..NodeConfig::new(epochs.get_group_id(), REPLICA, address, address) };
        tokio::spawn(async { serve_api(config, resources).await.unwrap() });
        let replica = Arc::new(Mutex::new(MockReplica {
            group,
            driver,
            writer: storage.writer,
            tip: LaneTip::empty(LaneId::main_of(REPLICA)),
            summary: None,
            indexes: HashMap::new(),
            admitted: Vec::new(),
            timestamp_ms: 1000,
            certified_height: 0,
            refusal: None,
            is_delivering: true,
            is_storing: true,
            is_ready: true,
            limit: None,
            is_paused: false,
            rejection: None,
            is_passing_barriers: true,
            is_judging: true,
            lease_lag: Duration::ZERO,
            timeliness: Default::default(),
        }));
        let weak_replica = Arc::downgrade(&replica);
        tokio::spawn(async move {
            while weak_replica.upgrade().map(|replica| replica.lock().unwrap().handle_submissions()).is_some()
            {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        });
        Self { address, epochs, replica, tls, _directory: directory }
    }

    fn lock_replica(&self) -> MutexGuard<'_, MockReplica> {
        self.replica.lock().unwrap()
    }

    /// Returns the token of the next read barrier. It needs `is_passing_barriers = false`.
    async fn wait_for_barrier_request(&self) -> u64 {
        let mut token = None;
        wait_until(|| {
            token = self.lock_replica().driver.take_barrier_request();
            token.is_some()
        })
        .await;
        token.unwrap()
    }

    /// Every member's address leads to this server.
    fn create_client_config(&self) -> ClientConfig {
        let members = self.epochs.get_newest().members.iter();
        let api_addresses: BTreeMap<_, _> =
            members.map(|member| (member, self.address.to_string())).collect();
        ClientConfig { api_addresses, ..ClientConfig::default() }
    }

    fn create_client(&self) -> Client {
        Client::new(self.epochs.clone(), self.create_client_config())
    }

    fn create_channel(&self) -> Channel {
        Endpoint::from_shared(format!("http://{}", self.address)).unwrap().connect_lazy()
    }

    fn create_stub(&self) -> StockadeClient<Channel> {
        StockadeClient::new(self.create_channel())
    }

    /// Connects from the loopback address `127.0.0.{host}`, which makes it a client of its own.
    async fn connect_from(&self, host: u8) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        socket.connect(self.address).await.unwrap()
    }

    /// `target` is a method and a path.
    async fn send_request(&self, host: u8, target: &str, body: &str) -> TcpStream {
        let request =
            format!("{target} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        let mut stream = self.connect_from(host).await;
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    async fn call_json(&self, target: &str, body: &str) -> (u16, Value) {
        let (status, _, document) = read_response(self.send_request(1, target, body).await).await;
        (status, document)
    }

    /// Returns the verified receipt of a JSON reply.
    fn verify_reply(&self, reply: &Value) -> Receipt {
        let encoding =
            base64::Engine::decode(&base64::prelude::BASE64_STANDARD, reply["receipt"].as_str().unwrap());
        let receipt: Receipt = borsh::from_slice(&encoding.unwrap()).unwrap();
        let (height, inclusion) = (receipt.verify(&self.epochs).unwrap().height, &receipt.inclusion);
        assert_eq!(
            json!([reply["message_id"], reply["index"], reply["height"]]),
            json!([inclusion.message_id, inclusion.index, height])
        );
        receipt
    }
}
