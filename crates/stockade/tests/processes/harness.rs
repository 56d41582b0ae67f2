//! A local group of four replica processes.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::{Value, json};
use stockade_test_support::PortReservation;
pub use stockade_test_support::{TIMEOUT, wait_until};
use stockade_types::{EpochChain, GroupFile};
use tempfile::TempDir;

pub const REPLICA_COUNT: usize = 4;

/// `STOCKADE_TEST_BINARY` selects another build, to confirm that a regression test fails on it.
pub fn get_binary_path() -> PathBuf {
    std::env::var_os("STOCKADE_TEST_BINARY").unwrap_or(env!("CARGO_BIN_EXE_stockade").into()).into()
}

/// Returns a command for the binary. `arguments` is split at spaces.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(get_binary_path());
    command.current_dir(directory).args(arguments.split_whitespace());
    command
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub fn run_command(directory: &Path, arguments: &str) -> String {
    let output = create_command(directory, arguments).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn run_json_command(directory: &Path, arguments: &str) -> Value {
    serde_json::from_str(&run_command(directory, &format!("{arguments} --json"))).unwrap()
}

#[track_caller]
pub fn assert_command_fails(directory: &Path, arguments: &str, expected: &str) {
    let output = create_command(directory, arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(matches!(output.status.code(), Some(1 | 2)), "{arguments}: {}: {message}", output.status);
    assert!(message.contains(expected), "{arguments}: expected {expected:?} in {message}");
}

/// Returns the first port of a [`PortReservation`] that lasts until this process ends.
pub fn reserve_base_port() -> u16 {
    PortReservation::reserve_ports().into_base_port()
}

pub fn create_request(payload: &[u8]) -> Value {
    json!({"payload": BASE64_STANDARD.encode(payload)})
}

pub struct Group {
    pub directory: TempDir,
    pub base_port: u16,
    replicas: [Option<Child>; REPLICA_COUNT],
    _ports: PortReservation,
}

impl Group {
    /// Returns a group without files.
    pub fn new() -> Self {
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let ports = PortReservation::reserve_ports();
        Self { directory, base_port: ports.get_base_port(), replicas: Default::default(), _ports: ports }
    }

    pub fn initialize(options: &str) -> Self {
        let group = Self::new();
        let base_port = group.base_port;
        run_command(
            group.get_path(),
            &format!("init --replicas 4 --output-directory . --base-port {base_port} {options}"),
        );
        group
    }

    pub fn start(options: &str) -> Self {
        let mut group = Self::initialize(options);
        group.start_all();
        group
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_log_path(&self, replica: usize) -> PathBuf {
        self.get_path().join(format!("replica-{replica}.log"))
    }

    pub fn read_epochs(&self) -> EpochChain {
        GroupFile::read_from(&self.get_path().join("group.toml")).unwrap().epochs
    }

    pub fn start_replica(&mut self, replica: usize) {
        let log = File::options().create(true).append(true).open(self.get_log_path(replica)).unwrap();
        self.start_replica_with_stderr(replica, log.into());
    }

    pub fn start_replica_with_stderr(&mut self, replica: usize, log: Stdio) {
        let arguments = format!("run --stop-on-stdin-close --config replica-{replica}/config.toml");
        let child =
            create_command(self.get_path(), &arguments).stdin(Stdio::piped()).stderr(log).spawn().unwrap();
        assert!(self.replicas[replica].replace(child).is_none(), "replica {replica} is already running");
    }

    pub fn start_all(&mut self) {
        (0..REPLICA_COUNT).for_each(|replica| self.start_replica(replica));
        self.wait_until_ready();
    }

    pub fn wait_until_ready(&self) {
        wait_until("all replicas are ready", || {
            (0..REPLICA_COUNT).all(|replica| self.get(replica, "/readyz").0 == 200)
        });
    }

    pub fn get_pid(&self, replica: usize) -> Pid {
        Pid::from_raw(self.replicas[replica].as_ref().unwrap().id() as i32)
    }

    pub fn signal_replica(&self, replica: usize, signal: Signal) {
        kill(self.get_pid(replica), signal).unwrap();
    }

    /// Sends `signal` and returns whether the replica then exited with status 0.
    pub fn stop_replica(&mut self, replica: usize, signal: Signal) -> bool {
        self.signal_replica(replica, signal);
        let mut child = self.replicas[replica].take().unwrap();
        // `wait` would close standard input, which also stops the replica.
        let _stdin = child.stdin.take();
        child.wait().unwrap().success()
    }

    /// Returns the HTTP status, or 0 without a reply, and the body if it is JSON.
    pub fn send_request(&self, replica: usize, path: &str, body: Option<&[u8]>) -> (u16, Value) {
        let config = ureq::Agent::config_builder()
            .http_status_as_error(false)
            .proxy(None)
            .timeout_global(Some(TIMEOUT));
        let agent = config.build().new_agent();
        let url = format!("http://127.0.0.1:{}{path}", self.base_port + replica as u16);
        let response = match body {
            Some(body) => agent.post(url).content_type("application/json").send(body),
            None => agent.get(url).call(),
        };
        let Ok(mut response) = response else { return (0, Value::Null) };
        let body = response.body_mut().with_config().read_to_vec().unwrap_or_default();
        (response.status().as_u16(), serde_json::from_slice(&body).unwrap_or_default())
    }

    pub fn get(&self, replica: usize, path: &str) -> (u16, Value) {
        self.send_request(replica, path, None)
    }

    pub fn post_message(&self, replica: usize, request: &Value) -> (u16, Value) {
        self.send_request(replica, "/v1/messages", Some(request.to_string().as_bytes()))
    }

    #[track_caller]
    pub fn save_message(&self, replica: usize, request: &Value) -> Value {
        let (status, reply) = self.post_message(replica, request);
        assert_eq!(status, 200, "{reply}");
        reply
    }

    /// Checks that `changes` take effect with the approval of the last of `quorum` members, and not before.
    #[track_caller]
    pub fn adopt_changes(&self, changes: &str, quorum: usize) {
        self.adopt_changes_with_options(changes, "", quorum);
    }

    /// Every signer passes `options`.
    #[track_caller]
    pub fn adopt_changes_with_options(&self, changes: &str, options: &str, quorum: usize) {
        let path = self.get_path();
        let mut result = run_json_command(
            path,
            &format!("member propose --config replica-0/config.toml {changes} {options}"),
        );
        for approver in 1..quorum {
            assert_eq!(result["state"], "pending", "{result}");
            let id = result["id"].as_str().unwrap();
            result = run_json_command(
                path,
                &format!("member approve --config replica-{approver}/config.toml {id} {options}"),
            );
        }
        assert_eq!(result["state"], "adopted", "{result}");
    }

    /// Waits until every replica returns `message_count` messages, checks that they are equal, and returns them.
    pub fn read_common_log(&self, message_count: usize) -> Vec<Value> {
        let read_log = |replica| {
            let mut messages = Vec::new();
            wait_until("the replica returns the whole log", || {
                let (_, page) =
                    self.get(replica, &format!("/v1/messages?from_index={}&limit=1000", messages.len()));
                messages.extend(page["messages"].as_array().into_iter().flatten().cloned());
                messages.len() >= message_count
            });
            messages.truncate(message_count);
            messages
        };
        let expected = read_log(0);
        for replica in 1..REPLICA_COUNT {
            assert!(read_log(replica) == expected, "the logs of replicas 0 and {replica} differ");
        }
        expected
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        for mut child in self.replicas.iter_mut().filter_map(Option::take) {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        for replica in (0..REPLICA_COUNT).filter(|_| std::thread::panicking()) {
            eprintln!(
                "log of replica {replica}:\n{}",
                fs::read_to_string(self.get_log_path(replica)).unwrap_or_default()
            );
        }
    }
}
