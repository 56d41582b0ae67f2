//! Waits until the log holds everything that the group had saved when a request arrived.
//!
//! Invariant: only the replica's read barrier ends the wait with success. Timers and the snapshot can only refuse.
//! Memory: nothing besides the waiting request, which is charged to its client.

use std::time::Duration;

use stockade_client::proto::ErrorCode;
use stockade_replica::Role;
use tokio::time::Instant;

use super::{Api, error::ApiError};
use crate::NodeSnapshot;

/// How often a waiting request checks whether its barrier can still pass.
const STATUS_CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
pub(super) struct PassedBarrier {
    pub token: u64,
    pub height: u64,
}

impl Api {
    /// Returns a certified height that covers every receipt that any replica had issued before this call.
    pub async fn wait_for_complete_log(&self) -> Result<u64, ApiError> {
        self.wait_for_barrier(|snapshot| snapshot.get_complete_height().is_some()).await
    }

    /// Like [`Self::wait_for_complete_log`], and also waits until the service has applied that height.
    pub async fn wait_for_current_state(&self) -> Result<u64, ApiError> {
        let height = self.wait_for_complete_log().await?;
        let gateway = self.node.get_snapshot().service.gateway.clone();
        if let Some(gateway) = gateway {
            gateway.wait_for_height(height).await?;
        }
        Ok(height)
    }

    /// Succeeds once the snapshot has epoch `number`, or every epoch that had started before this call. Unlike other
    /// negative answers, this needs no old history, and works during a drain.
    pub async fn wait_for_epoch_if_started(&self, number: u64) -> Result<(), ApiError> {
        let has_epoch = || self.node.get_snapshot().epochs.get_newest().epoch.number >= number;
        let is_eligible =
            |snapshot: &NodeSnapshot| snapshot.status.role == Role::Voter && snapshot.is_delivering();
        if !has_epoch()
            && let Err(error) = self.wait_for_barrier(is_eligible).await
            && !has_epoch()
        {
            return Err(error);
        }
        Ok(())
    }

    async fn wait_for_barrier(&self, is_eligible: fn(&NodeSnapshot) -> bool) -> Result<u64, ApiError> {
        let wait_for_refusal = async {
            let (started_at, timeout_ms) = (Instant::now(), self.config.submit_timeout_ms);
            while started_at.elapsed() < Duration::from_millis(timeout_ms) {
                if let Some(snapshot) =
                    Some(self.node.get_snapshot()).filter(|snapshot| !is_eligible(snapshot))
                {
                    return ApiError::from_unready_snapshot(&snapshot);
                }
                tokio::time::sleep(STATUS_CHECK_INTERVAL).await;
            }
            let message = format!(
                "the group has not confirmed the replica's log within submit_timeout_ms = {timeout_ms}"
            );
            ApiError::new(ErrorCode::Unavailable, message)
        };
        let wait_for_block = async {
            let (token, mut barriers) = (self.node.request_barrier(), self.passed_barrier.subscribe());
            let height = barriers
                .wait_for(|passed| passed.token >= token)
                .await
                .expect("`self` owns the sender")
                .height;
            self.head
                .subscribe()
                .wait_for(|head| head.height >= height)
                .await
                .expect("`self` owns the sender");
            height
        };
        tokio::select! {
            biased;
            error = wait_for_refusal => Err(error),
            height = wait_for_block => Ok(height),
        }
    }
}
