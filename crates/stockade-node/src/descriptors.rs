//! Divides the process's file descriptors.
//!
//! Invariant: API connections get only what storage, the transport and the service do not need, so clients cannot
//! keep the replica from opening a segment or a link.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use stockade_storage::MAX_OPEN_FILES;

use crate::{NodeError, api::MAX_REFUSED_CONNECTIONS};

/// Standard streams, listeners, pollers, the service's sockets, snapshot files and name resolution.
const BASE_DESCRIPTOR_COUNT: u64 = 40;
/// A link's socket, and its replacement after a change of address or membership.
const DESCRIPTORS_PER_MEMBER: u64 = 2;
const MIN_CONNECTION_COUNT: u64 = 8;

/// Raises the soft limit on open files to the hard one, and returns `max_connections` or as many as fit.
pub(crate) fn limit_connections(max_connections: usize, member_count: usize) -> Result<usize, NodeError> {
    let (_, limit) = getrlimit(Resource::RLIMIT_NOFILE).map_err(std::io::Error::from)?;
    setrlimit(Resource::RLIMIT_NOFILE, limit, limit).map_err(std::io::Error::from)?;
    let reserved_count = BASE_DESCRIPTOR_COUNT
        + DESCRIPTORS_PER_MEMBER * member_count as u64
        + (MAX_OPEN_FILES + MAX_REFUSED_CONNECTIONS) as u64;
    let required_count = reserved_count + MIN_CONNECTION_COUNT;
    if limit < required_count {
        return Err(NodeError::TooFewDescriptors { limit, required_count });
    }
    let connection_count = (limit - reserved_count).min(max_connections as u64) as usize;
    if connection_count < max_connections {
        tracing::warn!(limit, connection_count, "the limit on open files lowers api.max_connections");
    }
    Ok(connection_count)
}
