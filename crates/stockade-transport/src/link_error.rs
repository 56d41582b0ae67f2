//! Why a link is closed.

use std::time::Duration;

use quinn_proto::ConnectionError;
use stockade_types::Channel;

use crate::{config::MIN_UDP_PAYLOAD_BYTES, stream::OversizedFrame};

#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error(transparent)]
    Connection(#[from] ConnectionError),
    #[error(transparent)]
    OversizedFrame(#[from] OversizedFrame),
    #[error("the peer caused {count} {resource}, above the limit of {limit}")]
    LimitExceeded { resource: &'static str, count: usize, limit: usize },
    #[error("the peer closed the stream of channel {0:?}")]
    StreamClosed(Channel),
    #[error("the peer acknowledged nothing for idle_timeout {0:?}")]
    TimedOut(Duration),
    #[error(
        "the peer acknowledged no packet of {MIN_UDP_PAYLOAD_BYTES} bytes for idle_timeout {0:?}; check the path's MTU"
    )]
    FullPacketsLost(Duration),
    #[error("a newer connection replaced it")]
    Replaced,
    #[error("the peer left the membership or changed its key, or the transport stopped")]
    Removed,
}

pub(crate) fn check_limit(resource: &'static str, count: usize, limit: usize) -> Result<(), LinkError> {
    if count <= limit { Ok(()) } else { Err(LinkError::LimitExceeded { resource, count, limit }) }
}
