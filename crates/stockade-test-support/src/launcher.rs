//! The directory, the ports and the replica processes of one local group.
//!
//! Invariant: replica `k` serves its API at `base_port + k`. The processes end before the directory is deleted and
//! the ports are released.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use nix::{
    sys::{
        signal::Signal,
        statvfs::{FsFlags, statvfs},
    },
    unistd::Pid,
};
use serde_json::Value;
use tempfile::TempDir;

use crate::{ChildProcess, PortReservation, RESERVED_PORT_COUNT, TIMEOUT, send_request};

const MEMORY_DIRECTORY: &str = "/dev/shm";
/// A replica replies `busy` below 512 MiB of free space, and concurrent tests share the rest. Containers often have 64 MiB.
const MIN_FREE_MEMORY_BYTES: u64 = 4 << 30;

/// Runs replicas, and prints their logs if the test fails.
pub struct Launcher {
    pub base_port: u16,
    replicas: BTreeMap<usize, ChildProcess>,
    directory: TempDir,
    _ports: PortReservation,
}

impl Launcher {
    /// Reserves ports and creates an empty directory in `parent_directory`, which is usually `CARGO_TARGET_TMPDIR`.
    pub fn new(parent_directory: &str) -> Self {
        let (directory, ports) =
            (TempDir::new_in(parent_directory).unwrap(), PortReservation::reserve_ports());
        Self { base_port: ports.get_base_port(), replicas: BTreeMap::new(), directory, _ports: ports }
    }

    /// Like [`Self::new`], but uses `/dev/shm` instead of `fallback_directory` if it has 4 GiB of free space and allows
    /// the programs and libraries that tests write.
    pub fn new_in_memory(fallback_directory: &str) -> Self {
        let is_usable = statvfs(MEMORY_DIRECTORY).is_ok_and(|status| {
            status.blocks_available() * status.fragment_size() >= MIN_FREE_MEMORY_BYTES
                && !status.flags().contains(FsFlags::ST_NOEXEC)
        });
        Self::new(if is_usable { MEMORY_DIRECTORY } else { fallback_directory })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_log_path(&self, replica: usize) -> PathBuf {
        self.get_path().join(format!("replica-{replica}.log"))
    }

    /// Opens the log of `replica` for appending.
    pub fn open_log(&self, replica: usize) -> File {
        File::options().create(true).append(true).open(self.get_log_path(replica)).unwrap()
    }

    /// Runs `command` as the process of `replica`.
    #[track_caller]
    pub fn launch_replica(&mut self, replica: usize, command: &mut Command) {
        let previous = self.replicas.insert(replica, ChildProcess::start(command));
        assert!(previous.is_none(), "replica {replica} is already running");
    }

    pub fn get_pid(&self, replica: usize) -> Pid {
        self.replicas[&replica].get_pid()
    }

    pub fn signal_replica(&self, replica: usize, signal: Signal) {
        self.replicas[&replica].send_signal(signal);
    }

    /// Sends `signal` and returns whether the replica then exited with status 0.
    #[track_caller]
    pub fn stop_replica(&mut self, replica: usize, signal: Signal) -> bool {
        let Some(process) = self.replicas.remove(&replica) else {
            panic!("replica {replica} is not running")
        };
        process.stop_with_signal(signal).success()
    }

    /// Returns the HTTP status, or 0 without a reply, and the body if it is JSON.
    pub fn send_request(&self, replica: usize, path: &str, body: Option<&[u8]>) -> (u16, Value) {
        send_request(self.base_port + replica as u16, path, body, TIMEOUT)
    }

    pub fn get(&self, replica: usize, path: &str) -> (u16, Value) {
        self.send_request(replica, path, None)
    }

    pub fn post(&self, replica: usize, path: &str, body: &Value) -> (u16, Value) {
        self.send_request(replica, path, Some(body.to_string().as_bytes()))
    }

    pub fn post_message(&self, replica: usize, request: &Value) -> (u16, Value) {
        self.post(replica, "/v1/messages", request)
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        self.replicas.clear();
        for replica in (0..RESERVED_PORT_COUNT.into()).filter(|_| std::thread::panicking()) {
            if let Ok(log) = fs::read_to_string(self.get_log_path(replica)) {
                eprintln!("log of replica {replica}:\n{log}");
            }
        }
    }
}
