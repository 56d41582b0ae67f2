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
use stockade_storage::Reader;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};

use crate::{
    DrainReport, HeldHistory, NodeHandle,
    notifier::{Notification, Notifier},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Holds an epoch of the largest group, and the ranges of a log.
const MAX_LINE_BYTES: u64 = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// SIGTERM stops the replica after this time even if it has not drained.
const STOP_DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// Time for the last receipts to reach their sockets.
const REPLY_FLUSH_DELAY: Duration = Duration::from_millis(50);

/// The reply is a [`DrainReport`] unless stated otherwise. The serialized names carry the version of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    #[serde(rename = "v1/drain")]
    Drain,
    #[serde(rename = "v1/undo_drain")]
    UndoDrain,
    #[serde(rename = "v1/get_drain_report")]
    GetDrainReport,
    /// The reply is the newest [`stockade_types::Epoch`] that the replica knows, which a start would read from its disk.
    #[serde(rename = "v1/get_epoch")]
    GetEpoch,
    /// The reply is a [`HeldHistory`].
    #[serde(rename = "v1/get_history")]
    GetHistory,
    /// The reply is a list of [`crate::BlockHolding`]: the blocks with messages from the one that delivers `first_index` to
    /// the end of its window. It is empty if that block is pruned.
    #[serde(rename = "v1/list_results")]
    ListResults { first_index: u64 },
}

/// Calls `use_path` with a short alias of `path`, since a socket address holds only 107 bytes.
fn with_short_path<T>(path: &Path, use_path: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let path = std::path::absolute(path)?;
    let (directory, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    let directory = File::open(directory)?;
    use_path(&Path::new(&format!("/proc/self/fd/{}", directory.as_raw_fd())).join(name))
}

/// Sends one request to the replica that listens on the socket at `path`. Each request states the type of its reply.
pub fn call_admin_socket<T: DeserializeOwned>(path: &Path, request: AdminRequest) -> io::Result<T> {
    let mut stream = with_short_path(path, |path| UnixStream::connect(path))?;
    stream.set_read_timeout(Some(2 * CALL_TIMEOUT))?;
    stream.write_all(format!("{}\n", serde_json::to_string(&request)?).as_bytes())?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE_BYTES)).read_line(&mut line)?;
    serde_json::from_str::<Result<_, String>>(&line)?.map_err(io::Error::other)
}

/// What the socket's server reads and controls.
pub(crate) struct AdminResources {
    pub node: NodeHandle,
    pub notifier: Notifier,
    pub reader: Reader,
    pub retention_s: Option<u64>,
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
        resources: AdminResources,
    ) -> io::Result<()> {
        let _context = runtime.enter();
        let (listener, owner_id) =
            (tokio::net::UnixListener::from_std(self.listener.try_clone()?)?, self.owner_id);
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    // The caller reports a call that failed.
                    Ok((stream, _)) => {
                        let call = handle_call(stream, owner_id, &resources);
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
    AdminResources { node, notifier, reader, retention_s }: &AdminResources,
) -> io::Result<()> {
    // The file's mode is set only after it exists, so it does not suffice.
    let user_id = stream.peer_cred()?.uid();
    let mut line = String::new();
    tokio::io::BufReader::new((&mut stream).take(MAX_LINE_BYTES)).read_line(&mut line).await?;
    let reply = match serde_json::from_str::<AdminRequest>(&line) {
        _ if user_id != owner_id && user_id != 0 => Err(format!("user {user_id} does not own the replica")),
        Err(error) => Err(format!("the request is not valid: {error}")),
        Ok(AdminRequest::GetEpoch) => {
            Ok(serde_json::to_value(&node.get_node_status().epochs.get_newest().epoch)?)
        }
        Ok(AdminRequest::GetHistory) => Ok(serde_json::to_value(HeldHistory::from_node_status(
            &node.get_node_status(),
            reader,
            *retention_s,
        ))?),
        Ok(AdminRequest::ListResults { first_index }) => {
            let gateway = node.get_node_status().service.gateway.clone();
            let list_blocks =
                move || gateway.ok_or("the replica has no service")?.list_block_holdings(first_index);
            match tokio::task::spawn_blocking(list_blocks).await? {
                Ok(blocks) => Ok(serde_json::to_value(blocks)?),
                Err(message) => Err(message),
            }
        }
        Ok(request) => {
            if request != AdminRequest::GetDrainReport {
                notifier.send_notification(Notification::Drain(request == AdminRequest::Drain));
            }
            Ok(serde_json::to_value(DrainReport::from_node_status(&node.get_node_status()))?)
        }
    };
    stream.write_all(format!("{}\n", serde_json::to_string(&reply)?).as_bytes()).await
}

/// Drains the replica as far as the rest of the group allows, within [`STOP_DRAIN_TIMEOUT`].
pub(crate) async fn drain_before_stop(node: &NodeHandle, notifier: &Notifier) {
    notifier.send_notification(Notification::Drain(true));
    let is_finished = || {
        let node_status = node.get_node_status();
        let (report, status) = (DrainReport::from_node_status(&node_status), &node_status.status);
        let has_quorum = status.list_voters().count() >= node_status.epochs.get_newest().thresholds.quorum;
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
        let DrainReport { leader, unordered_bytes, .. } =
            DrainReport::from_node_status(&node.get_node_status());
        tracing::warn!(%leader, unordered_bytes, "stopping before the drain has finished");
    }
    tokio::time::sleep(REPLY_FLUSH_DELAY).await;
}
