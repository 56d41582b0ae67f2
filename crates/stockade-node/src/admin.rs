//! The administrative Unix socket, and the drain that precedes a stop.
//!
//! A connection carries one request and one reply, each a line of JSON. Only the replica's user and root may call.
//! Memory: connections are served one at a time, each within [`CALL_TIMEOUT`] and [`MAX_LINE_BYTES`].

use std::{
    fs::{self, File, Permissions},
    io::{self, BufRead, BufReader, Read, Write},
    os::{
        fd::AsRawFd,
        unix::{
            fs::{FileTypeExt, MetadataExt, PermissionsExt},
            net::{UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    time::Duration,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use stockade_replica::{PeerStatus, ReplicaStatus};
use stockade_types::{Epoch, MemberSet, ReplicaId};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};

use crate::{
    NodeHandle, NodeSnapshot,
    driver::{Notification, Notifier},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Holds an epoch of the largest group.
const MAX_LINE_BYTES: u64 = 256 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// SIGTERM stops the replica after this time even if it has not drained.
const STOP_DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for the last receipts to reach their sockets.
const REPLY_FLUSH_DELAY: Duration = Duration::from_millis(50);

/// The serialized names carry the version of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    #[serde(rename = "v1/drain")]
    Drain,
    #[serde(rename = "v1/undo_drain")]
    UndoDrain,
    #[serde(rename = "v1/get_drain_report")]
    GetDrainReport,
    /// The reply is the newest [`Epoch`] that the replica knows.
    #[serde(rename = "v1/get_epoch")]
    GetEpoch,
}

/// The reply to every request about a drain. It shows the effect of a request only once the event loop has taken it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainReport {
    pub replica: ReplicaId,
    pub is_draining: bool,
    pub leader: ReplicaId,
    /// Charged bytes that the replica admitted and that are not ordered yet.
    pub unordered_bytes: u64,
    /// Votes beyond the quorum that remain without this replica. Negative if the group needs its vote.
    pub spare_vote_count: i64,
    /// The other members that are not voting, lack retained history, are draining, or have violated the protocol.
    pub uncounted_members: Vec<ReplicaId>,
    /// Height of this replica's newest delivered block.
    #[serde(default)]
    pub height: u64,
    /// Each counted member, with its [`Self::get_evidence_height`]. That is 0 unless the member has said that it has
    /// links to a quorum of the counted ones, and a current service.
    #[serde(default)]
    pub counted_heights: Vec<(ReplicaId, u64)>,
    /// How many counted members have said that they lack links or their service.
    #[serde(default)]
    pub unavailable_count: i64,
    /// The other members that are draining.
    #[serde(default)]
    pub draining_members: Vec<ReplicaId>,
    /// The linked members that claim to store this replica's oldest block and every later one that another member has
    /// pruned. Empty if this replica has `retention_s`.
    #[serde(default)]
    pub archive_members: Vec<ReplicaId>,
    /// Whether this replica has no `retention_s`, and `archive_members` is empty. `drain` also sets it if it counts none of them.
    #[serde(default)]
    pub is_only_archive: bool,
}

impl DrainReport {
    /// Returns whether an operation may rely on `peer` for a quorum.
    pub fn is_counted(peer: &PeerStatus) -> bool {
        peer.is_voting() && peer.has_retained_history && !peer.is_draining && !peer.has_violated_protocol
    }

    /// Returns the height at which `peer` has both voted and sent its newest status. A member whose disk hangs still
    /// delivers blocks, so its status alone does not show that it votes.
    pub fn get_evidence_height(status: &ReplicaStatus, peer: &PeerStatus) -> u64 {
        peer.height.min(status.height.saturating_sub(peer.vote_lag_blocks))
    }

    fn from_snapshot(snapshot: &NodeSnapshot) -> Self {
        let (status, is_fresh) = (&snapshot.status, snapshot.is_fresh());
        let (counted, uncounted): (Vec<_>, Vec<_>) =
            status.peers.iter().partition(|peer| is_fresh && Self::is_counted(peer));
        let counted_members: MemberSet = counted.iter().map(|peer| peer.replica).collect();
        let quorum = snapshot.epochs.get_newest().thresholds.quorum;
        // Stopping a replica whose own service is down loses no entry replica.
        let has_own_outage = snapshot.service.is_service_current == Some(false);
        let is_available = |peer: &PeerStatus| {
            peer.availability.is_some_and(|claim| {
                let reached_count = (claim.heard_members.with(peer.replica) & counted_members).len();
                reached_count >= quorum.min(counted_members.len())
                    && (has_own_outage || !claim.has_service_outage)
            })
        };
        // A learner gets neither votes nor claims, and the members do not depend on it.
        let is_member = snapshot.epochs.get_newest().members.contains(status.replica);
        let get_height = |peer: &PeerStatus| match (is_member, is_available(peer)) {
            (false, _) => peer.height,
            (true, true) => Self::get_evidence_height(status, peer),
            (true, false) => 0,
        };
        Self {
            replica: status.replica,
            is_draining: status.is_draining,
            leader: status.leader,
            unordered_bytes: status.unordered_bytes,
            spare_vote_count: counted.len() as i64 - quorum as i64,
            uncounted_members: uncounted.iter().map(|peer| peer.replica).collect(),
            height: status.height,
            archive_members: snapshot.service.archive_peers.unwrap_or(MemberSet::EMPTY).iter().collect(),
            is_only_archive: snapshot.service.archive_peers == Some(MemberSet::EMPTY),
            counted_heights: counted.iter().map(|peer| (peer.replica, get_height(peer))).collect(),
            unavailable_count: counted
                .iter()
                .filter(|peer| peer.availability.is_some() && !is_available(peer))
                .count() as i64,
            draining_members: uncounted
                .iter()
                .filter(|peer| peer.is_draining && !peer.is_silent())
                .map(|peer| peer.replica)
                .collect(),
        }
    }

    pub fn is_drained(&self) -> bool {
        self.is_draining && self.leader != self.replica && self.unordered_bytes == 0
    }
}

/// Calls `use_path` with a short alias of `path`, since a socket address holds only 107 bytes.
fn with_short_path<T>(path: &Path, use_path: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let path = std::path::absolute(path)?;
    let (directory, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    let directory = File::open(directory)?;
    use_path(&Path::new(&format!("/proc/self/fd/{}", directory.as_raw_fd())).join(name))
}

/// Sends one request to the replica that listens on the socket at `path`.
pub fn call_admin_socket(path: &Path, request: AdminRequest) -> io::Result<DrainReport> {
    send_request(path, request)
}

/// Returns the newest epoch that the replica at the socket `path` knows, which a start would read from its disk.
pub fn fetch_running_epoch(path: &Path) -> io::Result<Epoch> {
    send_request(path, AdminRequest::GetEpoch)
}

fn send_request<T: DeserializeOwned>(path: &Path, request: AdminRequest) -> io::Result<T> {
    let mut stream = with_short_path(path, |path| UnixStream::connect(path))?;
    stream.set_read_timeout(Some(2 * CALL_TIMEOUT))?;
    stream.write_all(format!("{}\n", serde_json::to_string(&request)?).as_bytes())?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE_BYTES)).read_line(&mut line)?;
    serde_json::from_str::<Result<_, String>>(&line)?.map_err(io::Error::other)
}

/// Deletes its file when it is dropped.
pub(crate) struct AdminSocket {
    path: PathBuf,
    listener: UnixListener,
    owner_id: u32,
}

impl AdminSocket {
    /// Replaces a socket that a killed process left behind, but no other file.
    pub fn bind(path: &Path) -> io::Result<Self> {
        let listener = with_short_path(path, |path| {
            let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
            if is_socket && UnixStream::connect(path).is_err() {
                fs::remove_file(path)?;
            }
            UnixListener::bind(path)
        })?;
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        listener.set_nonblocking(true)?;
        Ok(Self { path: path.into(), listener, owner_id: fs::metadata(path)?.uid() })
    }

    pub fn spawn_server(
        &self,
        runtime: &tokio::runtime::Runtime,
        node: NodeHandle,
        notifier: Notifier,
    ) -> io::Result<()> {
        let _context = runtime.enter();
        let (listener, owner_id) =
            (tokio::net::UnixListener::from_std(self.listener.try_clone()?)?, self.owner_id);
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    // The caller reports a call that failed.
                    Ok((stream, _)) => {
                        let call = handle_call(stream, owner_id, &node, &notifier);
                        tokio::time::timeout(CALL_TIMEOUT, call).await.ok();
                    }
                    Err(_) => tokio::time::sleep(10 * POLL_INTERVAL).await,
                }
            }
        });
        Ok(())
    }
}

impl Drop for AdminSocket {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

async fn handle_call(
    mut stream: tokio::net::UnixStream,
    owner_id: u32,
    node: &NodeHandle,
    notifier: &Notifier,
) -> io::Result<()> {
    // The file's mode is set only after it exists, so it does not suffice.
    let user_id = stream.peer_cred()?.uid();
    let mut line = String::new();
    tokio::io::BufReader::new((&mut stream).take(MAX_LINE_BYTES)).read_line(&mut line).await?;
    let reply = match serde_json::from_str::<AdminRequest>(&line) {
        _ if user_id != owner_id && user_id != 0 => Err(format!("user {user_id} does not own the replica")),
        Err(error) => Err(format!("the request is not valid: {error}")),
        Ok(AdminRequest::GetEpoch) => {
            Ok(serde_json::to_value(&node.get_snapshot().epochs.get_newest().epoch)?)
        }
        Ok(request) => {
            if request != AdminRequest::GetDrainReport {
                notifier.send_notification(Notification::Drain(request == AdminRequest::Drain));
            }
            Ok(serde_json::to_value(DrainReport::from_snapshot(&node.get_snapshot()))?)
        }
    };
    stream.write_all(format!("{}\n", serde_json::to_string(&reply)?).as_bytes()).await
}

/// Drains the replica as far as the rest of the group allows, within [`STOP_DRAIN_TIMEOUT`].
pub(crate) async fn drain_before_stop(node: &NodeHandle, notifier: &Notifier) {
    notifier.send_notification(Notification::Drain(true));
    let is_finished = || {
        let snapshot = node.get_snapshot();
        let (report, status) = (DrainReport::from_snapshot(&snapshot), &snapshot.status);
        let has_quorum = status.list_voters().count() >= snapshot.epochs.get_newest().thresholds.quorum;
        // A handover is useless if the group loses its quorum with this replica, as when all members stop.
        let is_last_step = report.is_draining && report.unordered_bytes == 0 && report.spare_vote_count < 0;
        report.is_drained() || is_last_step || !has_quorum
    };
    let wait_until_finished = async {
        while !is_finished() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    if tokio::time::timeout(STOP_DRAIN_TIMEOUT, wait_until_finished).await.is_err() {
        let DrainReport { leader, unordered_bytes, .. } = DrainReport::from_snapshot(&node.get_snapshot());
        tracing::warn!(%leader, unordered_bytes, "stopping before the drain has finished");
    }
    tokio::time::sleep(REPLY_FLUSH_DELAY).await;
}
