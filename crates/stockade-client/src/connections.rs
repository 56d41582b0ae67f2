//! One channel per member, which is replaced when its connection is silent.
//!
//! Invariant: a replacement ends no call, since each call keeps its own channel. So a wrong verdict costs only a handshake.
//! Rationale: all connections of a client share its NAT or load balancer. If none of them receives anything, all are
//! replaced together, instead of each after a timeout of its own.
//! Memory: one channel per member, and those that calls still use.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use stockade_types::{Digest, ReplicaId};
use tokio::{sync::watch, time::Instant};
use tonic::{
    Request, Status,
    metadata::AsciiMetadataValue,
    service::{Interceptor, interceptor::InterceptedService},
    transport::{ClientTlsConfig, Error},
};

use crate::{
    activity::{Arrivals, ChannelActivity},
    channel::{MAX_HANDSHAKE_TIME, MemberChannel, create_channel},
    mutex::lock,
    proto::{self, replication_client::ReplicationClient, stockade_client::StockadeClient},
    signed_answers::{RecordingChannel, SignatureRequest},
};

/// A call that is abandoned after this long without a byte on its connection shows that the connection is silent.
const MIN_SILENCE: Duration = Duration::from_secs(2);

pub(crate) type Stub = StockadeClient<InterceptedService<RecordingChannel, GroupHeader>>;
pub(crate) type ReplicationStub = ReplicationClient<InterceptedService<MemberChannel, GroupHeader>>;

#[derive(Clone)]
pub(crate) struct GroupHeader(AsciiMetadataValue);

impl Interceptor for GroupHeader {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert(proto::GROUP_ID_HEADER, self.0.clone());
        Ok(request)
    }
}

/// It connects on first use, and reconnects after a failure.
pub(crate) struct Connection {
    address: String,
    channel: MemberChannel,
    header: GroupHeader,
    pub replication_stub: ReplicationStub,
    pub activity: Arc<ChannelActivity>,
}

impl Connection {
    /// With `signature_request`, the stub serves one call.
    pub fn create_stub(&self, signature_request: Option<SignatureRequest>) -> Stub {
        let channel = RecordingChannel { channel: self.channel.clone(), signature_request };
        StockadeClient::with_interceptor(channel, self.header.clone())
            .max_decoding_message_size(proto::MAX_RESPONSE_BYTES)
    }

    fn is_silent_since(&self, since: Instant) -> bool {
        match self.activity.get_arrivals().received_at {
            Some(received_at) => received_at <= since,
            None => self.activity.get_lookup_end().elapsed() > MAX_HANDSHAKE_TIME,
        }
    }
}

#[derive(Default)]
pub(crate) struct Connections {
    by_replica: Mutex<BTreeMap<ReplicaId, Arc<Connection>>>,
    /// The settings of the channels in `by_replica`.
    tls: Mutex<Option<Arc<ClientTlsConfig>>>,
    arrivals: Arc<Mutex<Arrivals>>,
    /// Notified when a submission stream has found every connection silent.
    pub total_silence: watch::Sender<()>,
}

impl Connections {
    pub fn get_connection(
        &self,
        group_id: Digest,
        (replica, address): (ReplicaId, &str),
        tls: Option<&Arc<ClientTlsConfig>>,
    ) -> Result<Arc<Connection>, Error> {
        let mut by_replica = lock(&self.by_replica);
        let previous_tls = std::mem::replace(&mut *lock(&self.tls), tls.cloned());
        if previous_tls.as_ref().map(Arc::as_ptr) != tls.map(Arc::as_ptr) {
            by_replica.clear();
        }
        if let Some(connection) = by_replica.get(&replica).filter(|connection| connection.address == address)
        {
            return Ok(connection.clone());
        }
        let activity = Arc::new(ChannelActivity::new(self.arrivals.clone()));
        let header = GroupHeader(group_id.to_string().parse().expect("hex is a valid header value"));
        let channel = create_channel(address, tls.map(Arc::as_ref), activity.clone())?;
        let replication_stub = ReplicationClient::with_interceptor(channel.clone(), header.clone());
        let connection =
            Arc::new(Connection { address: address.into(), channel, header, replication_stub, activity });
        by_replica.insert(replica, connection.clone());
        Ok(connection)
    }

    /// Returns how many members have ever answered on their current channel.
    pub fn count_reached_members(&self) -> usize {
        let has_received =
            |connection: &&Arc<Connection>| connection.activity.get_arrivals().received_at.is_some();
        lock(&self.by_replica).values().filter(has_received).count()
    }

    /// Returns the bytes that the member's current channel has received.
    pub fn get_received_bytes(&self, replica: ReplicaId) -> u64 {
        lock(&self.by_replica)
            .get(&replica)
            .map_or(0, |connection| connection.activity.get_arrivals().received_bytes)
    }

    /// Records that a request of `connection` has been unanswered `since` that time. Returns whether no connection has
    /// received anything meanwhile.
    pub fn record_unanswered(&self, connection: &Arc<Connection>, since: Instant) -> bool {
        if since.elapsed() < MIN_SILENCE || !connection.is_silent_since(since) {
            return false;
        }
        let is_total = lock(&self.arrivals).received_at.is_some_and(|received_at| received_at <= since);
        lock(&self.by_replica)
            .retain(|_, other| !(Arc::ptr_eq(other, connection) || is_total && other.is_silent_since(since)));
        is_total
    }
}

/// Judges the connection when a call ends, however it ends. A hedged call is dropped before its timeout.
pub(crate) struct CallMonitor<'a> {
    pub connections: &'a Connections,
    pub connection: &'a Arc<Connection>,
    pub started_at: Instant,
}

impl Drop for CallMonitor<'_> {
    fn drop(&mut self) {
        self.connections.record_unanswered(self.connection, self.started_at);
    }
}
