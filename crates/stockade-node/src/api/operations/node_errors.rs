//! The errors that describe the replica's state to a client.

use stockade_proto::ErrorCode;
use stockade_replica::BusyCause;

use crate::{NodeStatus, SubmitError, api::limits::ApiError};

impl ApiError {
    /// For a replica that is not caught up. `node_status` may not show the cause yet, or no longer.
    pub fn from_unready_status(node_status: &NodeStatus) -> Self {
        match &node_status.get_health().problem {
            Some(problem) => Self::from_problem(ErrorCode::Unavailable, problem),
            None => Self::new(
                ErrorCode::Unavailable,
                "the replica is catching up, is not a voter, has no quorum, has had no recent block, or lacks \
                 the link to the leader that a message above 32 KiB needs",
            ),
        }
    }
}

impl From<SubmitError> for ApiError {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::QueueFull => {
                Self::new(ErrorCode::Busy, error).with_cause(BusyCause::HostQueue.get_name())
            }
            SubmitError::Stopped => Self::new(ErrorCode::Unavailable, error),
        }
    }
}
