//! A service in another process: [`Application`] as a gRPC client.
//!
//! Invariant: only [`Application::bind_group`] opens a connection, and a connection is never reopened. A
//! service that restarts with an older state therefore gets no block before it has reported its height.

mod artifacts;
mod block_call;
mod call_record;
mod http2;
mod proto;
#[cfg(test)]
mod socket_tests;

use std::{
    collections::BTreeMap,
    io::{self, Read},
    os::unix::net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::{Buf, Bytes};
use hyper_util::rt::TokioIo;
use stockade_storage::Reader;
use stockade_types::{INITIAL_SERVICE_VERSION, MemberSet, ReplicaId};
use tokio::{net::UnixStream, runtime::Runtime};
use tonic::{Code, Status, Streaming, transport::Channel};

use self::{
    block_call::{call_apply_block, describe_status},
    call_record::CallRecord,
    proto::{application_client::ApplicationClient, validate_artifact_response::Verdict},
};
use super::{
    Application, ArtifactVerdict, BlockOutcome, Digest, Message, QueryError, ServiceBlock, ServiceError,
    ServiceHandle, ServiceSetupError, SlotId, applier::OVERSIZED_ANSWER, lock,
};

/// After this time, an admission is busy, a validation is deferred and a query is unavailable.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(2);
/// Of the calls other than `ApplyBlock`.
const MAX_RESPONSE_BYTES: usize = 16 << 20;
const RESTORE_CHUNK_BYTES: u64 = 1 << 20;

pub(super) struct RemoteApplication {
    socket_path: PathBuf,
    /// Separate from the API's, so that clients cannot delay the service.
    runtime: Arc<Runtime>,
    channel: Mutex<Option<Channel>>,
    /// What the service reported when the current connection was opened.
    report: Mutex<proto::AppliedHeightResponse>,
    call_record: CallRecord,
    reader: Reader,
    first_header_version: OnceLock<u32>,
    /// `None` at a follower.
    replica: Option<ReplicaId>,
    service_version: AtomicU64,
}

fn to_proto_message(message: &Message) -> proto::ServiceMessage {
    proto::ServiceMessage {
        message_id: Bytes::copy_from_slice(&message.get_id().0),
        payload: message.get_payload(),
        nonce: message.get_encoding().slice_ref(message.get_nonce()),
        expires_at_ms: message.get_expiry_ms(),
        entry_replica: None,
    }
}

fn create_client(channel: Channel) -> ApplicationClient<Channel> {
    ApplicationClient::new(channel).max_decoding_message_size(MAX_RESPONSE_BYTES)
}

/// A service can return the same code, but the gRPC library's text names the limit.
fn exceeds_decoding_limit(status: &Status) -> bool {
    status.code() == Code::OutOfRange && status.message().ends_with(&format!("{MAX_RESPONSE_BYTES} bytes"))
}

fn to_proto_artifact(SlotId { kind, origin, slot }: SlotId, body: Option<Bytes>) -> proto::Artifact {
    let origin = origin.to_index() as u32;
    proto::Artifact { kind: kind.into(), origin, slot: slot.into(), body, padding: Bytes::new() }
}

impl RemoteApplication {
    pub fn start(
        socket_path: &Path,
        artifact_path: Option<&Path>,
        (data_directory, replica): (&Path, Option<ReplicaId>),
        handle: &ServiceHandle,
        reader: Reader,
    ) -> Result<Self, ServiceSetupError> {
        let create_error =
            |name, path: &Path, cause| ServiceSetupError::Socket { name, path: path.into(), cause };
        SocketAddr::from_pathname(socket_path)
            .map_err(|cause| create_error("socket_path", socket_path, cause))?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("service-grpc")
            .enable_all()
            .build()?;
        if let Some(path) = artifact_path {
            let _context = runtime.enter();
            let listener = artifacts::bind_socket(path)
                .map_err(|cause| create_error("artifact_socket_path", path, cause))?;
            runtime.spawn(artifacts::serve_artifacts(listener, handle.clone()));
        }
        Ok(Self {
            socket_path: socket_path.into(),
            runtime: Arc::new(runtime),
            channel: Mutex::default(),
            report: Mutex::default(),
            call_record: CallRecord::open_in(data_directory),
            reader,
            first_header_version: OnceLock::new(),
            replica,
            service_version: INITIAL_SERVICE_VERSION.into(),
        })
    }

    /// Returns the header version of block 1, or 0 if that block is not yet stored, pruned or damaged.
    fn read_first_header_version(&self) -> u32 {
        self.first_header_version.get().copied().unwrap_or_else(|| {
            let Ok(block) = self.reader.read_block(1) else { return 0 };
            *self.first_header_version.get_or_init(|| block.header.format_version.into())
        })
    }

    async fn connect_once(&self) -> Result<Channel, ServiceError> {
        let stream = UnixStream::connect(&self.socket_path).await;
        let path = self.socket_path.display();
        let mut stream =
            Some(stream.map_err(|cause| format!("cannot connect to service.socket_path {path}: {cause}"))?);
        let connector = tower::service_fn(move |_| {
            std::future::ready(
                stream.take().map(TokioIo::new).ok_or(io::Error::from(io::ErrorKind::ConnectionReset)),
            )
        });
        Ok(http2::create_endpoint().connect_with_connector(connector).await?)
    }

    fn get_channel(&self) -> Result<Channel, Status> {
        lock(&self.channel).clone().ok_or_else(|| Status::unavailable("the service is not connected"))
    }

    fn get_client(&self) -> Result<ApplicationClient<Channel>, Status> {
        self.get_channel().map(create_client)
    }

    fn run_call<T>(
        &self,
        call: impl Future<Output = Result<tonic::Response<T>, Status>>,
    ) -> Result<T, ServiceError> {
        Ok(self.runtime.block_on(call).map_err(describe_status)?.into_inner())
    }

    /// Returns `None` if the service does not implement the call.
    fn call_optional<T>(
        &self,
        call: impl Future<Output = Result<tonic::Response<T>, Status>>,
    ) -> Result<Option<T>, ServiceError> {
        match self.runtime.block_on(async { tokio::time::timeout(VERDICT_TIMEOUT, call).await })? {
            Err(status) if status.code() == Code::Unimplemented => Ok(None),
            result => Ok(Some(result.map_err(describe_status)?.into_inner())),
        }
    }
}

impl Application for RemoteApplication {
    fn bind_group(&self, group_id: Digest) -> Result<Digest, ServiceError> {
        *lock(&self.channel) = None;
        let channel = self.runtime.block_on(self.connect_once())?;
        let request = proto::AppliedHeightRequest {
            group_id: Bytes::copy_from_slice(&group_id.0),
            replica: self.replica.map(|replica| replica.to_index() as u32),
        };
        let response = self.run_call(create_client(channel.clone()).get_applied_height(request))?;
        self.call_record.check_previous_call(response.height)?;
        *lock(&self.channel) = Some(channel);
        *lock(&self.report) = response.clone();
        let size_bytes = response.group_id.len();
        match response.group_id[..].try_into() {
            Ok(bytes) => Ok(Digest(bytes)),
            Err(_) if size_bytes == 0 => Ok(group_id),
            Err(_) => {
                Err(format!("AppliedHeightResponse.group_id has {size_bytes} bytes instead of 32").into())
            }
        }
    }

    fn get_applied_height(&self) -> Result<u64, ServiceError> {
        Ok(lock(&self.report).height)
    }

    fn list_supported_versions(&self) -> Vec<u64> {
        let versions = lock(&self.report).supported_versions.clone();
        if versions.is_empty() { vec![INITIAL_SERVICE_VERSION] } else { versions }
    }

    fn set_service_version(&self, version: u64) {
        self.service_version.store(version, Ordering::Relaxed);
    }

    fn count_repeatable_blocks(&self) -> u64 {
        lock(&self.report).repeatable_block_count
    }

    fn get_runtime_version(&self) -> Option<String> {
        Some(lock(&self.report).runtime_version.clone()).filter(|version| !version.is_empty())
    }

    fn execute_block_streaming(
        &self,
        block: &ServiceBlock,
        push_result: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> Result<BlockOutcome, ServiceError> {
        let ServiceBlock { height, timestamp_ms, first_index, service_version, .. } = *block;
        let messages = block.messages.iter().zip(&block.entry_replicas).map(|(message, replica)| {
            proto::ServiceMessage {
                entry_replica: Some(replica.to_index() as u32),
                ..to_proto_message(message)
            }
        });
        let members = block.membership.epoch.members.iter().map(|member| proto::ServiceMember {
            replica: member.replica.to_index() as u32,
            public_key: Bytes::copy_from_slice(&member.public_key.0),
        });
        let (epoch, messages, members) =
            (block.membership.epoch.number, messages.collect(), members.collect());
        let request = proto::ServiceBlock {
            height,
            timestamp_ms,
            first_index,
            messages,
            service_version,
            epoch,
            members,
        };
        let channel = self.get_channel()?;
        self.call_record.record_call(height);
        let proto::ApplyBlockResponse { results, state_digest, reported_replicas } =
            call_apply_block(&self.runtime, channel, &request, push_result)?;
        let is_reported = |replica: &ReplicaId| reported_replicas.contains(&(replica.to_index() as u32));
        let entry_replicas: MemberSet = block.entry_replicas.iter().copied().collect();
        Ok(BlockOutcome {
            results,
            state_digest: Some(state_digest).filter(|digest| !digest.is_empty()),
            reported_replicas: entry_replicas.iter().filter(is_reported).collect(),
        })
    }

    fn query_state(&self, query: &[u8]) -> Result<Bytes, QueryError> {
        let mut client = self.get_client().map_err(ServiceError::from)?;
        let request = proto::QueryStateRequest {
            query: Bytes::copy_from_slice(query),
            first_header_version: self.read_first_header_version(),
            service_version: self.service_version.load(Ordering::Relaxed),
        };
        let mut is_oversized = false;
        let response = self.call_optional(async {
            client
                .query_state(request)
                .await
                .inspect_err(|status| is_oversized = exceeds_decoding_limit(status))
        });
        if is_oversized {
            return Err(QueryError::Failed(OVERSIZED_ANSWER.into()));
        }
        let response = response?.ok_or(QueryError::Unsupported)?;
        response.rejection.map_or(Ok(response.result), |reason| Err(QueryError::Invalid(reason)))
    }

    fn create_snapshot(&self, height: u64) -> Result<Box<dyn Read + Send>, ServiceError> {
        let response = self
            .runtime
            .block_on(self.get_client()?.create_snapshot(proto::CreateSnapshotRequest { height }))
            .map_err(describe_status)?;
        let mut reader = SnapshotReader {
            runtime: self.runtime.clone(),
            chunks: response.into_inner(),
            unread: Bytes::new(),
        };
        reader.receive_chunk()?;
        Ok(Box::new(reader))
    }

    fn restore_snapshot(
        &self,
        height: u64,
        size_bytes: u64,
        snapshot: &mut dyn Read,
    ) -> Result<(), ServiceError> {
        let (mut client, (sender, mut receiver)) = (self.get_client()?, tokio::sync::mpsc::channel(2));
        let requests = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
        let call = self.runtime.spawn(async move { client.restore_snapshot(requests).await });
        let mut send_chunks = || {
            for _ in 0..size_bytes.div_ceil(RESTORE_CHUNK_BYTES).max(1) {
                let mut data = Vec::new();
                snapshot.take(RESTORE_CHUNK_BYTES).read_to_end(&mut data)?;
                let request = proto::RestoreSnapshotRequest { height, size_bytes, data: data.into() };
                if sender.blocking_send(request).is_err() {
                    break;
                }
            }
            io::Result::Ok(())
        };
        let read_result = send_chunks();
        drop(sender);
        // The next call must not overlap this one, also if the snapshot is unreadable.
        let call_result = self.runtime.block_on(call)?;
        read_result?;
        Ok(call_result.map(drop).map_err(describe_status)?)
    }

    fn admit_messages(&self, messages: &[Message]) -> Result<BTreeMap<usize, String>, ServiceError> {
        let request = proto::AdmitMessagesRequest {
            messages: messages.iter().map(to_proto_message).collect(),
            first_header_version: self.read_first_header_version(),
            service_version: self.service_version.load(Ordering::Relaxed),
        };
        let rejections =
            self.call_optional(self.get_client()?.admit_messages(request))?.unwrap_or_default().rejections;
        Ok(rejections.into_iter().map(|(index, reason)| (index as usize, reason)).collect())
    }

    fn validate_artifact(&self, slot: SlotId, body: &Bytes) -> ArtifactVerdict {
        let Ok(mut client) = self.get_client() else { return ArtifactVerdict::Defer };
        let response =
            self.call_optional(client.validate_artifact(to_proto_artifact(slot, Some(body.clone()))));
        match response.map(|response| response.map(|response| response.verdict())) {
            Ok(None | Some(Verdict::Accept)) => ArtifactVerdict::Accept,
            Ok(Some(Verdict::Reject)) => ArtifactVerdict::Reject,
            Ok(Some(Verdict::Defer)) | Err(_) => ArtifactVerdict::Defer,
        }
    }
}

struct SnapshotReader {
    chunks: Streaming<proto::SnapshotChunk>,
    unread: Bytes,
    runtime: Arc<Runtime>,
}

impl SnapshotReader {
    /// Returns `false` at the end of the stream.
    fn receive_chunk(&mut self) -> Result<bool, String> {
        let chunk = self.runtime.block_on(self.chunks.message()).map_err(describe_status)?;
        Ok(chunk.map(|chunk| self.unread = chunk.data).is_some())
    }
}

impl Read for SnapshotReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() && self.receive_chunk().map_err(io::Error::other)? {}
        (&mut self.unread).reader().read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use stockade_storage::StorageConfig;
    use stockade_types::{Checkpoint, FORMAT_VERSION, LogRecord, PublicKey};

    use super::*;
    use crate::service::applier::tests::{create_first_block, create_second_block};

    #[test]
    fn reads_the_first_header_version_after_block_1_is_backfilled() {
        const TIMEOUT: Duration = Duration::from_secs(60);
        let directory = tempfile::tempdir().unwrap();
        let config = StorageConfig::new(directory.path(), Digest::ZERO, PublicKey([0; 32]));
        let storage = stockade_storage::open(&config, drop).unwrap();
        let checkpoint = Checkpoint { height: 1, replay_from_height: 2, state: Bytes::new() };
        storage.writer.install_checkpoint(checkpoint.into(), Vec::new(), 0);
        storage.writer.append(LogRecord::Final(create_second_block().into()));
        assert!(storage.reader.wait_for_height(2, TIMEOUT));
        let (handle, reader) = (ServiceHandle::default(), storage.reader.clone());
        let application = RemoteApplication::start(
            Path::new("unused"),
            None,
            (directory.path(), Some(ReplicaId::from_index(0))),
            &handle,
            reader,
        )
        .unwrap();
        assert_eq!(application.read_first_header_version(), 0);
        storage.writer.store_items(vec![stockade_types::HistoryItem::Record(create_first_block().into())]);
        let started_at = Instant::now();
        while storage.reader.read_block(1).is_err() {
            assert!(started_at.elapsed() < TIMEOUT, "block 1 is unreadable after {TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(application.read_first_header_version(), u32::from(FORMAT_VERSION));
    }
}
