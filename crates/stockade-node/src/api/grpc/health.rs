//! The gRPC health service. It evaluates readiness for each reply, so a status never outlives its evidence.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use stockade_proto::stockade_server::SERVICE_NAME;
use tonic::{Request, Response, Status, metadata::AsciiMetadataValue};
use tonic_health::pb::{
    HealthCheckRequest, HealthCheckResponse, health_check_response::ServingStatus, health_server::Health,
};

use super::caller::split_request;
use crate::api::operations::Api;

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Response header of `Check` with the cause for which the replica is not ready.
const CAUSE_HEADER: &str = "stockade-cause";

pub struct HealthService(pub Arc<Api>);

fn check_service_name(request: Request<HealthCheckRequest>) -> Result<(), Status> {
    match split_request(request).1.service.as_str() {
        "" | SERVICE_NAME => Ok(()),
        _ => Err(Status::not_found(format!("service must be empty or {SERVICE_NAME}"))),
    }
}

fn create_response(is_ready: bool) -> HealthCheckResponse {
    let status = if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
    HealthCheckResponse { status: status.into() }
}

#[tonic::async_trait]
impl Health for HealthService {
    type WatchStream = stream::BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        check_service_name(request)?;
        let cause = self.0.progress.get_node_status().get_health().get_cause();
        let mut response = Response::new(create_response(cause.is_none()));
        if let Some(cause) = cause {
            response.metadata_mut().insert(CAUSE_HEADER, AsciiMetadataValue::from_static(cause.get_name()));
        }
        Ok(response)
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        check_service_name(request)?;
        let changes = stream::unfold((self.0.clone(), None), async |(api, was_ready)| {
            loop {
                let is_ready = api.progress.check_ready().is_ok();
                if was_ready != Some(is_ready) {
                    return Some((Ok(create_response(is_ready)), (api, Some(is_ready))));
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}
