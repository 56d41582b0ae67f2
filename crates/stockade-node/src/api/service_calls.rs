//! The calls that reach the attached service: a message's result, and queries.
//!
//! Invariant: a query reads a state that includes every block that the group had saved when it arrived.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::Deserialize;
use stockade_client::proto::ErrorCode;

use super::{
    Api,
    error::ApiError,
    quota::{ClientQuota, QUERY_CHARGE_BYTES},
};
use crate::service::{ServiceAnswer, ServiceCallError, ServiceGateway};

/// How long a query waits for the client's earlier ones. One read barrier releases many queries at once.
const QUERY_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct QueryBody {
    pub query: String,
    #[serde(default)]
    pub min_height: u64,
}

impl From<ServiceCallError> for ApiError {
    fn from(error: ServiceCallError) -> Self {
        let code = match error {
            ServiceCallError::Unavailable(_) => ErrorCode::Unavailable,
            ServiceCallError::Unsupported(_) => ErrorCode::NotFound,
            ServiceCallError::ResultDropped { .. } => ErrorCode::Pruned,
            ServiceCallError::TooLarge { .. } => ErrorCode::TooLarge,
            ServiceCallError::QueueFull { .. } | ServiceCallError::HeightPassed { .. } => ErrorCode::Busy,
            ServiceCallError::InvalidQuery(_) => ErrorCode::Invalid,
        };
        Self::new(code, error)
    }
}

impl Api {
    fn get_gateway(&self) -> Result<ServiceGateway, ApiError> {
        let gateway = self.node.get_snapshot().service.gateway.clone();
        gateway.ok_or_else(|| {
            // A replica that is starting has not published its service yet.
            let create_error = || ApiError::new(ErrorCode::NotFound, "the replica has no service");
            self.check_ready().err().unwrap_or_else(create_error)
        })
    }

    pub async fn wait_for_result(&self, client: &ClientQuota, index: u64) -> Result<ServiceAnswer, ApiError> {
        let answer = self.get_gateway()?.wait_for_result(index).await?;
        client.unsent_bytes.check_room(0, 100).map(|()| answer)
    }

    pub async fn query_service(
        &self,
        client: &Arc<ClientQuota>,
        query: Bytes,
        min_height: u64,
    ) -> Result<ServiceAnswer, ApiError> {
        let gateway = self.get_gateway()?;
        let complete_height = self.wait_for_complete_log().await?;
        let _permit =
            tokio::time::timeout(QUERY_PERMIT_TIMEOUT, client.queries.acquire()).await.map_err(|_| {
                ApiError::at_limit("client_max_in_flight_bytes", self.config.client_max_in_flight_bytes)
            })?;
        let _charge = client.in_flight_bytes.try_charge(QUERY_CHARGE_BYTES)?;
        let log_height = complete_height.max(self.get_delivered_height());
        let answer = gateway.query_state(query, min_height.max(log_height), min_height >= log_height).await?;
        client.unsent_bytes.check_shared_room(answer.result.len())?;
        client.unsent_bytes.check_room(0, 100).map(|()| answer)
    }
}
