//! Serves [`ServiceHandle`]'s artifact calls on a Unix socket that only the replica's user can open.

use std::{
    fs, io,
    os::unix::fs::{FileTypeExt, PermissionsExt},
    path::Path,
    time::Duration,
};

use futures_util::stream::{self, BoxStream, StreamExt};
use hyper_util::rt::TokioIo;
use prost::Message;
use tokio::net::UnixListener;
use tonic::{Request, Response, Status};
use tower::ServiceExt;

use super::{
    http2,
    proto::{
        self,
        artifacts_server::{Artifacts, ArtifactsServer},
    },
    to_proto_artifact,
};
use crate::{ArtifactError, ArtifactKind, ArtifactPriority, ServiceHandle};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Replaces the socket file of a process that has ended, but no other file.
pub fn bind_socket(path: &Path) -> io::Result<UnixListener> {
    let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if path.metadata().is_ok_and(|file| file.file_type().is_socket())
        && std::os::unix::net::UnixStream::connect(path).is_err_and(is_refused)
    {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
    Ok(listener)
}

pub async fn serve_artifacts(listener: UnixListener, handle: ServiceHandle) {
    let server = ArtifactsServer::new(handle);
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let server = server.clone();
        let service = hyper::service::service_fn(move |request| server.clone().oneshot(request));
        tokio::spawn(http2::create_server_builder().serve_connection(TokioIo::new(stream), service));
    }
}

fn to_u16(name: &'static str, value: u32) -> Result<u16, ArtifactError> {
    let error = ArtifactError::OutOfRange { name, value: value.into(), minimum: 0, maximum: u16::MAX.into() };
    value.try_into().map_err(|_| error)
}

fn to_status(error: ArtifactError) -> Status {
    match error {
        ArtifactError::UnknownKind(_) => Status::failed_precondition(error.to_string()),
        _ => Status::invalid_argument(error.to_string()),
    }
}

type Reply = Result<Response<proto::ArtifactsResponse>, Status>;

fn create_reply(call: impl FnOnce() -> Result<(), ArtifactError>) -> Reply {
    call().map(|()| Response::new(proto::ArtifactsResponse {})).map_err(to_status)
}

#[tonic::async_trait]
impl Artifacts for ServiceHandle {
    type SubscribeArtifactsStream = BoxStream<'static, Result<proto::Artifact, Status>>;

    async fn register_kinds(&self, request: Request<proto::RegisterKindsRequest>) -> Reply {
        let kinds = request.into_inner().kinds.into_iter().map(|kind| {
            Ok(ArtifactKind {
                id: to_u16("id", kind.id)?,
                max_bytes: kind.max_bytes as usize,
                slot_count: to_u16("slot_count", kind.slot_count)?,
                priority: if kind.is_high_priority { ArtifactPriority::High } else { ArtifactPriority::Low },
                bytes_per_s: kind.bytes_per_s,
            })
        });
        create_reply(|| self.register_artifact_kinds(kinds.collect::<Result<_, _>>()?))
    }

    async fn publish(&self, request: Request<proto::PublishRequest>) -> Reply {
        let proto::PublishRequest { kind, slot, body } = request.into_inner();
        create_reply(|| self.publish_artifact(to_u16("kind", kind)?, to_u16("slot", slot)?, body))
    }

    async fn retract(&self, request: Request<proto::RetractRequest>) -> Reply {
        let proto::RetractRequest { kind, slot } = request.into_inner();
        create_reply(|| self.retract_artifact(to_u16("kind", kind)?, to_u16("slot", slot)?))
    }

    async fn subscribe_artifacts(
        &self,
        request: Request<proto::SubscribeArtifactsRequest>,
    ) -> Result<Response<Self::SubscribeArtifactsStream>, Status> {
        let subscription =
            to_u16("kind", request.into_inner().kind).and_then(|kind| self.subscribe_artifacts(kind));
        let events = stream::unfold(subscription.map_err(to_status)?, async |mut subscription| {
            let event = subscription.receive_event().await?;
            let mut artifact = to_proto_artifact(event.slot, event.body);
            artifact.padding = http2::create_padding(artifact.encoded_len());
            Some((Ok(artifact), subscription))
        });
        Ok(Response::new(events.boxed()))
    }
}
