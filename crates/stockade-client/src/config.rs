//! The settings of a client.

use std::{collections::BTreeMap, time::Duration};

use stockade_types::ReplicaId;

use crate::ClientTlsConfig;

/// The options of a [`crate::Client`].
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// Time from [`crate::Client::create_message`] to the message's expiry, at most half of the group's
    /// `max_lifetime_ms`. Default: 30 s.
    pub message_lifetime: Duration,
    /// A submission without a result by then ends as [`crate::ClientError::OutcomeUnknown`]. Default: 40 s, which
    /// leaves time to establish that a message has expired. It also limits the wait for the service's answers.
    pub submit_timeout: Duration,
    /// Timeout of every other call to one replica. Default: 5 s.
    pub request_timeout: Duration,
    /// Whether a submission waits for capacity until `submit_timeout`, instead of ending as
    /// [`crate::ClientError::Busy`] once no member has capacity and `f + 1` are busy. Default: `false`.
    pub retries_busy: bool,
    /// Whether reads accept a replica's own disk, without a read lease and without a quorum for a negative answer. The log
    /// may then be incomplete, or abandoned by a recovery. Proofs are still verified. Default: `false`.
    pub allow_stale: bool,
    /// Submissions beyond this many pending bytes end as [`crate::ClientError::Busy`]. Default: 1 GiB.
    pub max_pending_bytes: usize,
    /// `host:port` values that replace the members' `api_address`.
    pub api_addresses: BTreeMap<ReplicaId, String>,
    /// The `host:port` of up to 128 followers. Reads and subscriptions ask them first, and verify their answers like a
    /// member's. Only members establish an answer without a proof, but history is `pruned` only if every follower lacks it too.
    pub followers: Vec<String>,
    /// `None` connects without TLS. Answers are verified either way; without TLS, members sign those that have no proof.
    pub tls: Option<ClientTlsConfig>,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            message_lifetime: Duration::from_secs(30),
            submit_timeout: Duration::from_secs(40),
            request_timeout: Duration::from_secs(5),
            retries_busy: false,
            allow_stale: false,
            max_pending_bytes: 1 << 30,
            api_addresses: BTreeMap::new(),
            followers: Vec::new(),
            tls: None,
        }
    }
}
