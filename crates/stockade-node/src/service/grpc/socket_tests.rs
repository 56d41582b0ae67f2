//! Both sockets against peers whose frames are small, or that cancel calls.

use std::{convert::Infallible, io::Write, thread};

use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{HeaderMap, Request, Response, body::Frame, server::conn::http2::Builder, service::service_fn};
use hyper_util::rt::TokioExecutor;
use prost::Message as _;
use stockade_storage::StorageConfig;
use stockade_types::PublicKey;
use tempfile::TempDir;

use super::{proto::artifacts_client::ArtifactsClient, *};
use crate::{ArtifactEvent, ArtifactKind, ArtifactPriority};

const CHUNK_COUNT: usize = 15_000;
/// The peer sends all that flow control allows in this time.
const READ_PAUSE: Duration = Duration::from_secs(1);

struct Sockets {
    application: RemoteApplication,
    handle: ServiceHandle,
    directory: TempDir,
}

impl Sockets {
    fn start() -> Self {
        let (directory, handle) = (tempfile::tempdir().unwrap(), ServiceHandle::default());
        let path = directory.path();
        let config = StorageConfig::new(path, Digest::ZERO, PublicKey([0; 32]));
        let reader = stockade_storage::open(&config, drop).unwrap().reader;
        let (socket_path, artifact_path) = (path.join("service.sock"), path.join("artifacts.sock"));
        let application = RemoteApplication::start(
            &socket_path,
            Some(&artifact_path),
            (path, Some(ReplicaId::from_index(0))),
            &handle,
            reader,
        )
        .unwrap();
        let priority = ArtifactPriority::Low;
        let kind = ArtifactKind { id: 0, max_bytes: 100_000, slot_count: 1, priority, bytes_per_s: 100_000 };
        handle.register_artifact_kinds(vec![kind]).unwrap();
        Self { application, handle, directory }
    }

    /// Connects to a service that sends DATA frames of at most `frame_bytes`. Each snapshot chunk is the byte 7.
    fn connect_service(&self, frame_bytes: usize) {
        let runtime = &self.application.runtime;
        let socket_path = &self.application.socket_path;
        let listener = runtime.block_on(async { tokio::net::UnixListener::bind(socket_path) }).unwrap();
        let answer_call = move |request: Request<hyper::body::Incoming>| async move {
            let content = match request.uri().path().ends_with("CreateSnapshot") {
                true => add_prefix(&proto::SnapshotChunk { data: vec![7].into() }.encode_to_vec())
                    .repeat(CHUNK_COUNT),
                false => add_prefix(&[]),
            };
            request.into_body().collect().await.unwrap();
            let frames = content.chunks(frame_bytes).map(|data| Frame::data(Bytes::copy_from_slice(data)));
            let trailers = HeaderMap::from_iter([(Status::GRPC_STATUS, 0.into())]);
            let frames = Vec::from_iter(frames.chain([Frame::trailers(trailers)]));
            Ok::<_, Infallible>(Response::new(StreamBody::new(stream::iter(frames).map(Ok::<_, Infallible>))))
        };
        runtime.spawn(async move {
            let stream = TokioIo::new(listener.accept().await.unwrap().0);
            Builder::new(TokioExecutor::new()).serve_connection(stream, service_fn(answer_call)).await
        });
        self.application.bind_group(Digest::ZERO).unwrap();
    }

    fn connect_artifact_socket(&self) -> std::os::unix::net::UnixStream {
        std::os::unix::net::UnixStream::connect(self.directory.path().join("artifacts.sock")).unwrap()
    }
}

fn add_prefix(encoding: &[u8]) -> Vec<u8> {
    [&[0][..], &(encoding.len() as u32).to_be_bytes(), encoding].concat()
}

#[test]
fn blocks_are_applied_beside_an_unread_snapshot_of_small_frames() {
    for frame_bytes in [1, 8] {
        let sockets = Sockets::start();
        sockets.connect_service(frame_bytes);
        let mut snapshot = sockets.application.create_snapshot(0).unwrap();
        thread::sleep(READ_PAUSE);
        let (messages, entry_replicas) = Default::default();
        let membership = stockade_types::testing::TestGroup::new(4).membership;
        let block = ServiceBlock {
            height: 1,
            timestamp_ms: 0,
            first_index: 0,
            messages,
            entry_replicas,
            service_version: 1,
            membership,
        };
        sockets.application.execute_block_streaming(&block, &mut |_| Ok(())).unwrap();
        let mut state = Vec::new();
        snapshot.read_to_end(&mut state).unwrap();
        assert!(state == [7; CHUNK_COUNT], "frame_bytes={frame_bytes}");
    }
}

#[test]
fn subscriber_with_default_settings_keeps_its_connection_while_it_does_not_read() {
    let sockets = Sockets::start();
    let (runtime, path) = (&sockets.application.runtime, sockets.directory.path().join("artifacts.sock"));
    let connector = tower::service_fn(move |_| {
        let path = path.clone();
        async { UnixStream::connect(path).await.map(TokioIo::new) }
    });
    runtime.block_on(async {
        let endpoint = tonic::transport::Endpoint::from_static("http://localhost");
        let mut client = ArtifactsClient::new(endpoint.connect_with_connector(connector).await.unwrap());
        let request = proto::SubscribeArtifactsRequest { kind: 0 };
        let mut artifacts = client.subscribe_artifacts(request).await.unwrap().into_inner();
        let slot = SlotId { kind: 0, origin: ReplicaId::from_index(0), slot: 0 };
        for version in 1..=CHUNK_COUNT {
            sockets.handle.record_change(ArtifactEvent { slot, body: Some(version.to_string().into()) });
            // The replica's only worker sends the change before it answers this call.
            client.retract(proto::RetractRequest { kind: 0, slot: 0 }).await.unwrap();
        }
        let expected = Some(Bytes::from(CHUNK_COUNT.to_string()));
        while artifacts.message().await.unwrap().unwrap().body != expected {}
    });
}

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

#[test]
fn artifact_socket_answers_a_call_of_small_frames_after_cancelled_calls() {
    let [data, headers, reset, settings, go_away] = [0, 1, 3, 4, 7];
    let (end_stream, end_headers, cancel) = (1, 4, 8u32);
    let path = b"/stockade.v1.Artifacts/Publish";
    // HPACK: the indexed fields `:method: POST` and `:scheme: http`, and a literal `:path`.
    let fields = [&[0x83, 0x86, 0x04, path.len() as u8][..], path].concat();
    let mut output = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &encode_frame(settings, 0, 0, &[])].concat();
    for stream_id in (1..101).step_by(2) {
        output.extend(encode_frame(headers, end_headers, stream_id, &fields));
        output.extend(encode_frame(reset, 0, stream_id, &cancel.to_be_bytes()));
    }
    output.extend(encode_frame(headers, end_headers, 101, &fields));
    let request = proto::PublishRequest { kind: 0, slot: 0, body: vec![7; CHUNK_COUNT].into() };
    output.extend(
        add_prefix(&request.encode_to_vec()).chunks(1).flat_map(|byte| encode_frame(data, 0, 101, byte)),
    );
    output.extend(encode_frame(data, end_stream, 101, &[]));

    let sockets = Sockets::start();
    let mut stream = sockets.connect_artifact_socket();
    stream.write_all(&output).unwrap();
    loop {
        let mut header = [0; 9];
        stream.read_exact(&mut header).unwrap();
        let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
        stream.read_exact(&mut payload).unwrap();
        assert_ne!(header[3], go_away, "{}", payload.escape_ascii());
        if header[3] == data && header[8] == 101 {
            break;
        }
    }
    let inputs = sockets.handle.take_inputs();
    let Some(stockade_replica::ServiceInput::Publish { body, .. }) = inputs.last() else {
        panic!("{inputs:?}")
    };
    assert!(*body == Some(request.body));
}
